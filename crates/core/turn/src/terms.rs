//! The terms with which a user name begins: `EXPIRY[+DEADLINE][vKBPS][f]`. A bare expiry means what it does to coturn.

use std::fmt;

use wire::access::LONGEST_CALL_S;
use wire::{Claims, Deadline, VideoRate};

/// For a name that says nothing of video. A browser sends 720p at up to 2.5 Mbit/s, and probes at twice that.
const USUAL_VIDEO_LIMIT: VideoRate = VideoRate(5_000);

/// What the app's backend allows the holder of a TURN credential.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    /// The last moment to allocate, in seconds since 1970.
    pub expires: u64,
    /// The age at which its packets are late.
    pub deadline: Deadline,
    /// The video of each of its calls, if the backend knows. A call is then admitted with that much, as one by ICE is, and
    /// never has more. Otherwise it is admitted as audio.
    pub video: Option<VideoRate>,
    /// It may reach only the fleet's own allocations, and the networks of `allow_peers`. ICE prefers a pair with one
    /// relayed end, which has no overlay, and this leaves it none.
    ///
    /// It is off unless asked for, since a user who needs TURN then can't reach a peer that has no allocation. Ask for it
    /// whenever both parties get their servers from the fleet. See `journal/decisions/clients/peers-in-the-fleet-only.md`.
    pub is_fleet_only: bool,
}

impl Terms {
    /// The most video that may be reserved for each of its calls.
    pub fn video_limit(self) -> VideoRate {
        self.video.unwrap_or(USUAL_VIDEO_LIMIT)
    }

    /// Those of a name that says only when it `expires`.
    pub fn until(expires: u64) -> Self {
        Self { expires, deadline: Deadline::USUAL, video: None, is_fleet_only: false }
    }

    /// The user and the terms of the TURN servers in a call's credential. They reach only the fleet, and last as long as its token.
    pub fn of_party(claims: &Claims) -> (String, Self) {
        let user =
            claims.sub.clone().unwrap_or_else(|| format!("{:016x}/{:?}", claims.leg().call.0, claims.party));
        let video = Some(claims.video_kbps);
        (user, Self { expires: claims.exp, deadline: claims.deadline, video, is_fleet_only: true })
    }

    /// Those of `username`, if they are well formed.
    fn of(username: &str) -> Option<Self> {
        let head = username.split([':', '.']).next()?;
        let (head, is_fleet_only) = head.strip_suffix('f').map_or((head, false), |rest| (rest, true));
        let (head, video) = split_term(head, 'v')?;
        let (head, deadline) = split_term(head, '+')?;
        let (deadline, video) = (deadline.unwrap_or(Deadline::USUAL), video.map(VideoRate));
        Some(Self { expires: head.parse().ok()?, deadline, video, is_fleet_only })
            .filter(|it| it.video_limit() <= VideoRate::MOST)
    }
}

/// What comes before the `mark` in `head`, and the value after it. A head without the mark has none.
fn split_term<T: std::str::FromStr>(head: &str, mark: char) -> Option<(&str, Option<T>)> {
    head.split_once(mark).map_or(Some((head, None)), |(rest, value)| Some((rest, Some(value.parse().ok()?))))
}

/// The last moment at which `username`, which has these `terms`, may allocate. A relay may have [renewed](renew) it.
pub(crate) fn last_moment(username: &str, terms: Terms) -> u64 {
    let head = username.split(':').next().unwrap_or_default();
    let until = head.splitn(3, '.').nth(2).and_then(|it| it.parse::<u64>().ok());
    until.unwrap_or(0).clamp(terms.expires, terms.expires.saturating_add(LONGEST_CALL_S))
}

/// A name like `username` that may allocate `until` a later time, if that is just the name of `user` on these `terms`.
///
/// The time follows the signature, which a relay can't make. So it adds at most the length of a call.
pub fn renew(username: &str, (user, terms): (&str, Terms), until: u64) -> Option<String> {
    let head = username.strip_suffix(user)?.strip_suffix(':')?;
    let (written, signature) = head.split_once('.').unwrap_or((head, ""));
    let is_theirs = written == terms.to_string() && !signature.contains([':', '.']);
    is_theirs.then(|| format!("{written}.{signature}.{until}:{user}"))
}

/// The terms of `username`, and its user if it names one. As for coturn, those may come in either order.
pub(crate) fn split(username: &str) -> Option<(Terms, Option<&str>)> {
    let name_first = || {
        let (name, expiry) = username.split_once(':')?;
        Some((Terms::until(expiry.parse().ok()?), Some(name)))
    };
    Terms::of(username).map(|terms| (terms, username.split_once(':').map(|it| it.1))).or_else(name_first)
}

impl fmt::Display for Terms {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.expires)?;
        if !self.deadline.is_usual() {
            write!(f, "+{}", self.deadline.millis())?;
        }
        if let Some(video) = self.video {
            write!(f, "v{}", video.0)?;
        }
        f.write_str(if self.is_fleet_only { "f" } else { "" })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_may_come_before_a_bare_expiry() {
        let read = ["ada:7", "7:8", "7:ada", "7", "ada:7f", "ada"]
            .map(|it| split(it).map(|it| (it.0.expires, it.1)));
        let ada = Some((7, Some("ada")));
        assert_eq!(read, [ada, Some((7, Some("8"))), ada, Some((7, None)), None, None]);
    }

    #[test]
    fn only_a_partys_own_name_is_renewed_and_for_a_day_at_most() {
        let terms = Terms { is_fleet_only: true, ..Terms::until(7) };
        let renewed = |name, until| renew(name, ("a:b", terms), until);
        for (name, until, last) in
            [("7f:a:b", 60, 60), ("7f.sig:a:b", 3, 7), ("7f.sig:a:b", u64::MAX, 86_407)]
        {
            let name = renewed(name, until).unwrap();
            assert_eq!((split(&name), last_moment(&name, terms)), (Some((terms, Some("a:b"))), last));
        }
        for name in ["7:a:b", "8f:a:b", "7f:eve", "7f:eve:a:b", "7f.sig:eve:a:b", "7f.sig.9:a:b", "a:b", ""] {
            assert_eq!(renewed(name, 60), None, "{name}");
        }
        assert_eq!(["7:a..99", "7..x:a", "7...99:a"].map(|it| last_moment(it, terms)), [7; 3]);
    }

    #[test]
    fn terms_are_read_as_they_were_written_and_in_no_other_order() {
        for head in ["7", "7f", "7+800", "7+800f", "7v0", "7v100000f", "7+800v2500f"] {
            for rest in ["", ":jeff", ".signature:a+f"] {
                assert_eq!(Terms::of(&format!("{head}{rest}")).unwrap().to_string(), head);
            }
        }
        for head in ["", "f", "7ff", "7f+800", "7+", "7+399", "7x", "7v", "7v100001", "7v1+800", "7fv1"] {
            assert_eq!(Terms::of(head), None, "{head}");
        }
    }
}
