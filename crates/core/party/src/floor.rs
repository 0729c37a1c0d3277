//! The least age of a party's packets, by which its edge and its standby divide them. `ice/src/custody.rs` has the rule.

use wire::{Instant, RelayId, Span};

/// A floor falls only by more than this.
const SLACK: Span = Span::from_millis(3);

/// The edge repeats its floor at this interval until that is confirmed.
const REPEAT: Span = Span::from_millis(200);

/// The age that a packet for one party must reach by the end of the lease, for the edge to send it. It only ever falls.
#[derive(Default)]
#[repr(C)]
pub struct Floor {
    /// As the edge: the latest that it has named, to which standby, and when it is due again.
    named: Option<(Span, RelayId, Instant)>,
    /// The highest that it has named, and the lowest that a standby has confirmed.
    highest: Span,
    confirmed: Option<(RelayId, Span)>,
    /// How many readings of trunks there had been when a packet last had to wait. Those that follow it must not overtake it.
    pub waited_at: Option<u64>,
    /// As the standby: the lowest that an edge has named.
    known: Option<(RelayId, Span)>,
}

impl Floor {
    /// A packet at the edge needs only so many of its first bytes.
    pub const USUAL_BYTES: usize = std::mem::offset_of!(Self, known);

    /// Notes a packet with a `fitting` floor. Gives the floor that is in force, and a new one if the `standby` must be told it.
    pub fn on_packet(&mut self, now: Instant, standby: RelayId, fitting: Span) -> (Span, Option<Span>) {
        let in_force = self.confirmed.filter(|&(by, _)| by == standby).map(|(_, floor)| floor);
        let floor = self.named.map(|it| it.0).filter(|&floor| floor <= fitting + SLACK).unwrap_or(fitting);
        let is_due = self.named.is_none_or(|(was, to, due)| (was, to) != (floor, standby) || now >= due);
        if is_due {
            (self.named, self.highest) = (Some((floor, standby, now + REPEAT)), self.highest.max(floor));
        }
        (in_force.unwrap_or(self.highest), is_due.then_some(floor))
    }

    /// As the edge: the latest that it has named.
    pub fn named(&self) -> Option<Span> {
        self.named.map(|(floor, ..)| floor)
    }

    /// The `standby` has confirmed this `floor`.
    pub fn confirm(&mut self, standby: RelayId, floor: Span) {
        self.confirmed = Some(lowest(self.confirmed, standby, floor));
        self.named
            .iter_mut()
            .filter(|it| (it.0, it.1) == (floor, standby))
            .for_each(|it| it.2 = Instant::NEVER);
    }

    /// A `candidate` has offered itself, and may have restarted.
    pub fn repeat_to(&mut self, candidate: RelayId) {
        self.named.iter_mut().filter(|it| it.1 == candidate).for_each(|it| it.2 = Instant(0));
    }

    /// As the standby: an `edge` has named this `floor`.
    pub fn learn(&mut self, edge: RelayId, floor: Span) {
        self.known = Some(lowest(self.known, edge, floor));
    }

    /// The lowest that it has named, or else zero.
    pub fn of(&self, edge: RelayId) -> Span {
        self.known.filter(|&(from, _)| from == edge).map_or(Span::ZERO, |(_, floor)| floor)
    }
}

fn lowest(before: Option<(RelayId, Span)>, relay: RelayId, floor: Span) -> (RelayId, Span) {
    (relay, before.filter(|&(same, _)| same == relay).map_or(floor, |(_, before)| before.min(floor)))
}
