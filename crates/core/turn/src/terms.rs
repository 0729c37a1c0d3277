//! The terms with which a user name begins: `EXPIRY[+DEADLINE][vKBPS][f]`. A bare expiry means what it does to coturn.

use std::fmt;

use wire::{Deadline, VideoRate};

/// What the app's backend allows the holder of a TURN credential.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    /// The last moment to allocate, in seconds since 1970.
    pub expires: u64,
    /// The age at which its packets are late.
    pub deadline: Deadline,
    /// The most video that may be reserved for each of its calls.
    pub video: VideoRate,
    /// It may reach only the fleet's own allocations, and the networks of `allow_peers`. ICE prefers a pair with one
    /// relayed end, which has no overlay, and this leaves it none.
    ///
    /// It is off unless asked for, since a user who needs TURN then can't reach a peer that has no allocation. Ask for it
    /// whenever both parties get their servers from the fleet. See `journal/decisions/clients/peers-in-the-fleet-only.md`.
    pub is_fleet_only: bool,
}

impl Terms {
    /// The video of a name that sets no limit. A browser sends 720p at up to 2.5 Mbit/s, and probes at twice that.
    pub const USUAL_VIDEO: VideoRate = VideoRate(5_000);

    /// Those of a name that says only when it `expires`.
    pub fn until(expires: u64) -> Self {
        Self { expires, deadline: Deadline::USUAL, video: Self::USUAL_VIDEO, is_fleet_only: false }
    }

    /// Those of `username`, if they are well formed.
    pub(crate) fn of(username: &str) -> Option<Self> {
        let head = username.split([':', '.']).next()?;
        let (head, is_fleet_only) = head.strip_suffix('f').map_or((head, false), |rest| (rest, true));
        let (head, video) = split_term(head, 'v', Self::USUAL_VIDEO.0)?;
        let video = Some(VideoRate(video)).filter(|&it| it <= VideoRate::MOST)?;
        let (head, deadline) = split_term(head, '+', Deadline::USUAL)?;
        Some(Self { expires: head.parse().ok()?, deadline, video, is_fleet_only })
    }
}

/// What comes before the `mark` in `head`, and the value after it. A head without the mark has the `usual` value.
fn split_term<T: std::str::FromStr>(head: &str, mark: char, usual: T) -> Option<(&str, T)> {
    head.split_once(mark).map_or(Some((head, usual)), |(rest, value)| Some((rest, value.parse().ok()?)))
}

impl fmt::Display for Terms {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.expires)?;
        if !self.deadline.is_usual() {
            write!(f, "+{}", self.deadline.millis())?;
        }
        if self.video != Self::USUAL_VIDEO {
            write!(f, "v{}", self.video.0)?;
        }
        f.write_str(if self.is_fleet_only { "f" } else { "" })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
