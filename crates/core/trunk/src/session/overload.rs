//! What a session does when either end is short of CPU time. Each end says so in its acknowledgements, as with ECN.
//!
//! | when | the session |
//! |---|---|
//! | either end is overloaded | sends no parity and few retransmissions, and waits longer before it probes or goes silent |
//! | the peer is | also takes no samples of loss, so neither the trunk nor its link is blamed |
//! | a relay is overloaded | it says how long each datagram waited, so that its peer still sees the link's own queue |
//! | an edge is overloaded | it and its caller put three packets of audio in each datagram |
//! | an edge has suspended its caller | the caller sends no media, and probes seldom |

use wire::{Instant, Purpose, Span, TrafficClass};

use super::{LAZY_ACK_DELAY, Session, Side, Stall, observed};
use crate::format::Pressure;

/// What is added to the liveness margin while either end is overloaded, which still allows repair well within a second.
/// The traffic of a false failover would add to the overload.
const PATIENCE: Span = Span::from_millis(200);

/// While an edge is overloaded, audio leaves with the first packet that comes this long after the last datagram: three
/// packets of 20 ms, of which the oldest has waited 40. Most of a packet's cost is its datagram's.
const BUNDLE_AFTER: Span = Span::from_millis(50);

/// It leaves after this long if no such packet comes. Acknowledgements wait as long, so that they travel with it.
pub(super) const LONGEST_BUNDLE: Span = Span::from_millis(70);

/// The time between a suspended caller's probes. At the usual rate they would cost its edge 40% of what its bundled
/// audio did.
const SUSPENDED_PROBE: Span = Span::from_millis(450);

/// Its patience with them. With the delay of acknowledgements, that outlasts the longest backlog.
const SUSPENDED_PATIENCE: Span = Span::from_millis(260);

/// A relay whose input waits this long may be dropping some unread, which must not pass for the link's loss.
const DROPS_FROM: Span = Span::from_millis(200);

impl Session {
    /// Whether this is a caller whose edge is overloaded.
    pub(super) fn wants_bundling(&self) -> bool {
        self.side == Side::Caller && self.is_peer_overloaded()
    }

    /// Whether an access trunk bundles its audio. Each end begins once it has told the other to wait for its
    /// acknowledgements. An edge stops if the caller's answer shows that it will not, being of an earlier version.
    pub(super) fn is_bundling(&self) -> bool {
        self.is_strained
            && match self.side {
                Side::Caller => self.receipts.delays_acks,
                Side::Edge => self.told_overload.is_some_and(|told| {
                    self.flight.confirmed < told || self.flight.ack_delay == LAZY_ACK_DELAY
                }),
                Side::Relay { .. } => false,
            }
    }

    /// Whether this edge has told its caller of its overload since it sent a probe that `arrived` then. A backlog holds several of each
    /// caller's probes, and one answer is enough.
    pub(super) fn has_answered(&self, arrived: Instant) -> bool {
        self.side == Side::Edge && self.told_overload.is_some_and(|told| arrived < told + self.rtt.path)
    }

    /// Lets the first media after a gap leave at once, although a signal may only just have left.
    pub(super) fn end_gap(&mut self, now: Instant) {
        if self.is_bundling() && now >= self.spoke + BUNDLE_AFTER {
            self.outflow.iter_mut().for_each(|outflow| outflow.flushed = Instant(0));
        }
    }

    /// Flushes the open bundle, unless the payload of this `class` that has joined it is audio, or a copy, that may wait.
    /// Returns whether it did.
    pub(super) fn complete_bundle(&mut self, now: Instant, class: TrafficClass) -> bool {
        if !self.is_bundling() {
            return false;
        }
        // With so few datagrams, a run of losses would look like a dead edge.
        let may_be_lost = self.side == Side::Caller && self.overdue(now) > Some(Span::ZERO);
        let may_wait =
            matches!(class, TrafficClass::Audio | TrafficClass::AudioProtection | TrafficClass::BestEffort);
        let is_due = |flushed| !may_wait || may_be_lost || now >= flushed + BUNDLE_AFTER;
        let outflow = self.outflow.as_mut().filter(|outflow| is_due(outflow.flushed));
        outflow.map(|outflow| outflow.flushed = Instant(0)).is_some()
    }

    pub fn is_peer_overloaded(&self) -> bool {
        self.peers_pressure >= Pressure::Overloaded
    }

    /// Whether this caller's edge drops its media, and still answers.
    pub(super) fn is_suspended(&self) -> bool {
        self.was_last_suspended() && self.liveness.silent_since.is_none()
    }

    /// Whether that was its last word. One that has fallen silent since is most likely swamped, and media would keep it so.
    pub(super) fn was_last_suspended(&self) -> bool {
        self.side == Side::Caller && self.peers_pressure == Pressure::Suspended
    }

    /// The earliest time for the next probe, if this caller is suspended and its edge is not overdue.
    pub(super) fn suspended_probe_at(&self, now: Instant) -> Instant {
        let is_calm = self.is_suspended() && self.overdue(now) < Some(SUSPENDED_PATIENCE);
        if is_calm { self.last_sent + SUSPENDED_PROBE } else { Instant(0) }
    }

    /// Tells the caller at once whether its media is dropped, which it is `until` then.
    pub fn announce_suspension(&mut self, now: Instant, until: Instant) {
        self.suspended_until = until;
        self.receipts.owe_at_once(now, Purpose::Probe);
    }

    /// Has an overloaded edge say so at once, unless its caller knows or is idle. Returns whether it will.
    pub fn announce_overload(&mut self, now: Instant) -> bool {
        let is_due = self.side == Side::Edge && self.told_overload.is_none() && self.worked.is_some();
        if is_due {
            self.receipts.owe_at_once(now, Purpose::Probe);
        }
        is_due
    }

    /// Whether this edge has yet to tell its caller of its overload. A standby that is sent replays has nothing to acknowledge,
    /// but must be told before they can be bundled.
    pub(super) fn has_untold_overload(&self) -> bool {
        self.side == Side::Edge && self.is_strained && self.told_overload.is_none()
    }

    /// What the acknowledgement that is being written must say.
    pub(super) fn tell_pressure(&mut self, now: Instant, stall: Stall) -> Pressure {
        self.told_overload = stall.is_overloaded(now).then(|| self.told_overload.unwrap_or(now));
        match stall.is_overloaded(now) {
            true if now < self.suspended_until => Pressure::Suspended,
            true => Pressure::Overloaded,
            false if stall.is_recent(now) => Pressure::Behind,
            false => Pressure::None,
        }
    }

    /// The [wait](crate::format::Ack::waited) to tell with that `pressure`.
    pub(super) fn wait_to_tell(&self, pressure: Pressure, stall: Stall) -> Option<Span> {
        let has_read_all = self.receipts.waited.max(stall.wait) < DROPS_FROM;
        (self.side.is_relay() && pressure >= Pressure::Overloaded && has_read_all)
            .then_some(self.receipts.waited)
    }

    /// Follows whether either end is overloaded.
    pub(super) fn review_strain(&mut self, now: Instant, stall: Stall) {
        self.is_strained = self.is_peer_overloaded() || stall.is_overloaded(now);
        // A relay knows how late it is itself, and must find a dead sibling while it takes over from that one.
        (self.liveness.own_wait, self.own_patience) = match stall.is_overloaded(now) {
            true if self.side.is_relay() => (stall.wait, Span::ZERO),
            true => (Span::ZERO, PATIENCE),
            false => Default::default(),
        };
        self.liveness.patience = self.liveness.patience.max(self.least_patience());
    }

    /// Whether so many datagrams have left too late to be answered by the `last` arrival that loss could not explain it.
    pub fn has_asked_since(&self, last: Instant) -> bool {
        let since = last - self.rtt.path;
        observed(self.side, &self.flight, &self.rtt, &self.loss).detect_time(since, 0) != Instant::NEVER
    }

    /// Judges a peer whose `last` datagram arrived then, and which has had this long to answer since. Returns whether
    /// it has just gone silent. A relay that may be dropping input can't tell.
    pub fn review_unanswered(&mut self, now: Instant, last: Instant, waited: Span, stall: Stall) -> bool {
        let lateness = waited - self.rtt.path - self.flight.ack_delay;
        stall.wait < DROPS_FROM && self.liveness.review_lateness(now, last, lateness)
    }

    pub(super) fn least_patience(&self) -> Span {
        match self.is_peer_overloaded() {
            true if self.is_suspended() => SUSPENDED_PATIENCE,
            // The longer wait of its acknowledgements is a part of it.
            true if self.side == Side::Caller => PATIENCE + self.side.ack_delay() - LONGEST_BUNDLE,
            true => PATIENCE,
            false => self.own_patience,
        }
    }
}
