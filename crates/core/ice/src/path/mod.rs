//! A party's addresses: validation, consent, RTT, and which address to send to.
//!
//! A signed check can have a forged source. So an address is validated by a challenge, and until then it is sent
//! no more than came from it, much as in QUIC (RFC 9000, section 8).
//!
//! A check can also be replayed, by an observer that then answers the challenges itself. But that observer can't make
//! the party fall silent, so an older path that still works is kept (compare RFC 9000, section 9.3.3).

mod choice;
mod set;
mod signing;
#[cfg(test)]
mod tests;

use std::net::{IpAddr, SocketAddr};

use party::{AWAY_INTERVAL, LastMile};
use wire::{IP_UDP_OVERHEAD, Instant, Span, UserId};

pub use self::set::Paths;
use crate::stun::ChallengeSigner;

/// An address that has answered no challenge for this long gets no more media (RFC 7675).
const CONSENT: Span = Span::from_secs(30);

/// libwebrtc checks each of seven candidates in 3.4 s, or in twice that from two interfaces.
pub const CHECK_INTERVAL: Span = Span::from_secs(8);

/// The longest that an address stays its party's without a check: beyond when the party would forget the candidate.
const OWNED: Span = Span::from_secs(20);

/// The least, until a party has shown its pace. Its checks can be 12 s apart, and a newcomer at that address tries for 15.
const OWNED_AT_FIRST: Span = Span::from_secs(13);

/// A party whose checks all came within this time may be one that sends keepalives instead, as GStreamer does.
const CONNECTING: Span = Span::from_secs(4);

/// Those come every 25 s, and one may be lost.
const KEPT_ALIVE: Span = Span::from_secs(55);

/// Any party that answers challenges has done so by then.
const FIRST_ECHO: Span = Span::from_secs(2);

/// An address that is sent media is challenged once it has been silent for this long, and then at this interval.
const QUIET: (Span, Span) = (Span::from_millis(200), Span::from_millis(50));

/// After so many of those go unanswered, beyond one RTT, the party may have left, and its address gone to another.
const MOST_UNANSWERED: u64 = 8;

/// An address that is in doubt gets media only this long after the party last proved that it is there. A muted Opus
/// sender sends a packet every 400 ms.
const PROOF: Span = Span::from_millis(500);

/// A party that sends is challenged this long after its last answer, since the path may fail only towards it.
const HEARTBEAT: Span = Span::from_millis(150);

/// It has, if so many challenges in a row have had their time and got no answer. A queue only delays the answers.
const MISSED_HEARTBEATS: usize = 3;

/// What a check tells about the socket that it came from.
#[derive(Clone, Copy, PartialEq)]
pub struct Origin {
    /// A digest of the party's own ufrag, which changes when its page reloads or restarts ICE.
    pub generation: u64,
    /// The party's ICE priority for that interface.
    pub priority: u32,
}

/// One address of the party. What its usual packets need comes first, and ends with the start of its last mile.
#[repr(C)]
pub struct Path {
    pub address: SocketAddr,
    /// From when the address counts as another's, unless the party has signed by then. Usually that is never.
    disputed: Instant,
    /// When it loses consent, if no check has come from it. Otherwise that is never.
    lapses: Instant,
    /// When an echo or media last came. It is zero once the party has moved on, until either comes again.
    worked: Instant,
    /// When the party last showed that it, and no other, is here: by a check, or by a stream that it has sent before.
    proved: Instant,
    /// Since then the address has fallen silent, or another call has claimed it.
    is_in_doubt: bool,
    /// The party's media is known to have last come from here.
    is_source: bool,
    /// When another call's claim last stopped its media, or else zero.
    claimed: Instant,
    /// When media last came.
    sent: Instant,
    pub last_mile: LastMile,

    /// When a check or an echo last came.
    heard: Instant,
    /// The challenges of the present silence: how many, and when the last was sent.
    unanswered: (u64, Instant),
    pub origin: Origin,
    /// There is one if the party's own password was known at its last check.
    pub signer: Option<Box<ChallengeSigner>>,
    /// A signed echo has come from here.
    has_signed: bool,
    /// The users whose credentials have been shown from it. Only a check shows one.
    users: Vec<UserId>,
    /// The anti-amplification budget: bytes that may still be sent to it before it is validated.
    credit: usize,
    /// When the first check came, when the last did, and the longest time between two.
    checks: (Instant, Instant, Span),
    /// Until when echoes keep it for a party that sends keepalives, and no checks. Neither is proof, so they bring no media.
    kept_until: Instant,
    /// When it may next be challenged because a copy of it has been heard.
    next_challenge: Instant,
}

impl Path {
    #[inline]
    pub fn has_consent(&self, now: Instant) -> bool {
        self.last_mile.echoed().is_some_and(|echoed| now < echoed + CONSENT) && !self.has_lapsed(now)
    }

    fn has_lapsed(&self, now: Instant) -> bool {
        now >= self.lapses
    }

    fn is_unchecked(&self) -> bool {
        self.lapses != Instant::NEVER
    }

    pub fn ip(&self) -> IpAddr {
        self.address.ip().to_canonical()
    }

    /// Whether a challenge is due, to complete the RTT samples or to renew consent.
    pub fn needs_challenge(&self, now: Instant) -> bool {
        self.last_mile.lacks_samples()
            || self.last_mile.echoed().is_none_or(|echoed| now >= echoed + CONSENT / 3)
    }

    /// Whether a challenge is due to renew the consent of a party that sends no checks, as GStreamer does.
    #[inline]
    pub fn needs_consent(&self, now: Instant) -> bool {
        self.last_mile.echoed().is_some_and(|echoed| now >= echoed + CONSENT / 2)
            && self.last_mile.open().last().is_none_or(|it| now >= it.sent + PROOF)
    }

    /// Whether it has had time to answer a challenge, and never has.
    pub fn ignores_challenges(&self, now: Instant) -> bool {
        self.last_mile.echoed().is_none()
            && !self.last_mile.open().is_empty()
            && now >= self.checks.0 + FIRST_ECHO
    }

    /// Takes a check for what may be the party's last, unless its checks have gone on beyond connecting.
    pub fn expect_keepalives(&mut self) {
        let (first, last, _) = self.checks;
        self.kept_until = if last < first + CONNECTING { last + KEPT_ALIVE } else { Instant(0) };
    }

    pub fn is_kept_alive(&self, now: Instant) -> bool {
        now < self.kept_until && !self.is_unchecked()
    }

    /// Whether an idle party that is kept alive may be sent one packet, to make it prove itself. Until then it is in doubt.
    pub fn may_be_woken(&mut self, now: Instant) -> bool {
        self.is_kept_alive(now) && !std::mem::replace(&mut self.is_in_doubt, true)
    }

    /// Has its challenges nominate it, if the party waits for that. Says whether it still may.
    pub fn nominate(&mut self) -> bool {
        let signer = self.signer.as_mut().filter(|it| it.awaits_nomination && self.sent == Instant(0));
        signer.map(|signer| signer.nominates = true).is_some()
    }

    /// Whether a challenge is due, to show that what is sent to the party still arrives.
    pub fn needs_heartbeat(&self, now: Instant) -> bool {
        self.last_mile.echoed().is_none_or(|echoed| now + self.round_trip() >= echoed + HEARTBEAT)
    }

    /// Whether the party has stopped answering, though it may still send.
    pub fn is_deaf(&self, now: Instant) -> bool {
        let last =
            self.last_mile.open().get(MISSED_HEARTBEATS - 1).map(|it| it.sent).zip(self.last_mile.echoed());
        // A queue on its uplink loses echoes as well, and no other edge would do better.
        let patience = HEARTBEAT * 2 + self.last_mile.uplink_wait();
        last.is_some_and(|(sent, echoed)| now > sent + self.round_trip() && now >= echoed + patience)
    }

    /// Whether the party is still there: it has not let two challenges in a row go unanswered.
    fn answers(&self, now: Instant) -> bool {
        let is_overdue = |it: &party::Open| now > it.sent.max(self.sent) + self.round_trip() + AWAY_INTERVAL;
        self.worked > Instant(0)
            && !self.may_be_anothers(now)
            && !self.last_mile.open().get(1).is_some_and(is_overdue)
    }

    fn is_sent_on(&self, now: Instant) -> bool {
        now < self.sent + PROOF
    }

    /// Whether the address may now belong to a party of another call, and so must get no media.
    #[inline]
    pub fn may_be_anothers(&self, now: Instant) -> bool {
        self.is_disowned(now) || now >= self.proved + if self.is_in_doubt { PROOF } else { OWNED }
    }

    /// Whether another call has claimed it since its party last proved itself.
    #[inline]
    pub fn is_claimed(&self) -> bool {
        self.claimed > self.proved
    }

    /// Whether its party has missed two checks, and has stopped even its reports.
    #[inline]
    pub fn is_deserted(&self, now: Instant) -> bool {
        let has_stopped = self.sent > Instant(0) && now >= self.sent + CHECK_INTERVAL;
        has_stopped && !self.is_owned(now) && !self.is_kept_alive(now)
    }

    /// Whether its party has been gone for so long that another call may be served there.
    pub fn is_given_up(&self, now: Instant) -> bool {
        self.may_be_anothers(now) && !self.is_owned(now)
    }

    /// Whether its party has been there too lately to have missed two checks, by its own pace.
    fn is_owned(&self, now: Instant) -> bool {
        now < self.proved + self.two_checks()
    }

    /// The time in which its party would have checked twice.
    pub fn two_checks(&self) -> Span {
        let least = if self.keeps_checking() { CHECK_INTERVAL } else { OWNED_AT_FIRST };
        (self.checks.2 * 2 + PROOF).clamp(least, OWNED)
    }

    /// Whether its party has checked for long enough to have shown its pace.
    pub fn keeps_checking(&self) -> bool {
        self.checks.1 - self.checks.0 >= OWNED_AT_FIRST
    }

    /// Whether nothing is in question about it, so that a known stream from there is its party's.
    #[inline]
    fn is_settled(&self, now: Instant) -> bool {
        !self.is_disputed() && !self.is_in_doubt && !self.is_claimed() && self.has_consent(now)
    }

    /// Whether that is so, and such a stream has come within this `time`.
    pub fn has_sent_within(&self, now: Instant, time: Span) -> bool {
        self.is_settled(now) && now < self.sent.min(self.proved) + time
    }

    fn note_proof(&mut self, time: Instant) {
        (self.proved, self.is_in_doubt) = (time.max(self.proved), false);
    }

    /// Takes the word of a former holder of the floating address that the party is here, with this `round_trip`. It has shown
    /// the credentials of these `users`. Its streams begin here as old as the `queue` that they were in, until it echoes.
    pub fn vouch(&mut self, now: Instant, (round_trip, queue): (Span, Span), users: &[u64]) {
        self.last_mile.note_round_trip(now - queue, round_trip);
        (self.worked, self.users) = (now, users.iter().copied().map(UserId).collect());
        self.note_proof(now);
    }

    /// When its party last proved itself.
    pub fn proved(&self) -> Instant {
        self.proved
    }

    /// Watches an address that is being sent media, and says whether to challenge it for its silence.
    #[inline]
    pub fn watch_silence(&mut self, now: Instant) -> bool {
        if now < self.worked + QUIET.0 {
            return false;
        }
        let ((count, last), active) = (self.unanswered, self.heard.max(self.worked));
        if self.is_in_doubt || now < active + QUIET.0 || now < last + QUIET.1 {
            return false;
        }
        self.unanswered = (if last < active { 1 } else { count + 1 }, now);
        self.is_in_doubt = self.unanswered.0 > MOST_UNANSWERED + self.round_trip().0 / QUIET.1.0;
        !self.is_in_doubt
    }

    /// Whether `datagram` may be sent without amplifying a forged check. If so it is counted.
    pub fn permits(&mut self, now: Instant, datagram: &[u8]) -> bool {
        let left = self.credit.checked_sub(datagram.len() + IP_UDP_OVERHEAD);
        self.credit = left.unwrap_or(self.credit);
        left.is_some() || self.has_consent(now)
    }

    /// Whether a challenge is sent twice. Only its first echo counts.
    pub fn doubles_challenges(&self, now: Instant) -> bool {
        self.last_mile.doubles_challenges(now) && self.has_consent(now)
    }

    /// For how long, beyond a round trip, neither an echo nor media has come.
    pub fn silence(&self, now: Instant) -> Span {
        now - self.worked - self.round_trip()
    }

    pub fn round_trip(&self) -> Span {
        self.last_mile.round_trip()
    }
}
