//! A trunk group: the trunks from this lane to each lane of a neighbour that shares calls with it.
//!
//! As in link aggregation (IEEE 802.1AX), the owner sees one peer, and a packet's flow picks the member. The group is as
//! healthy as its worst member, because its lanes are threads of one process, and calls can't move between them.

use wire::Lane;

use crate::{Health, Quality};

/// The slots of a group's members, in the order of their far lanes. Between relays of one size there is only one.
pub struct Group {
    pub first: u32,
    others: Vec<u32>,
    /// The far lane of the first.
    first_lane: Lane,
    /// The health that the owner was last told of.
    pub reported: Health,
}

impl Group {
    pub fn new(first_lane: Lane, first: u32) -> Self {
        Self { first, others: Vec::new(), first_lane, reported: Health::Down }
    }

    pub fn push(&mut self, slot: u32) {
        self.others.push(slot);
    }

    pub fn has_several(&self) -> bool {
        !self.others.is_empty()
    }

    pub fn slots(&self) -> impl Iterator<Item = u32> {
        [self.first].into_iter().chain(self.others.iter().copied())
    }

    /// The member for a [flow](crate::Payload::flow). A key outside this lane's range takes the nearest.
    pub fn pick(&self, flow: u32) -> u32 {
        if !self.has_several() {
            return self.first;
        }
        let lane = Lane::of((flow >> 16) as u16, self.first_lane.count());
        let place = usize::from(lane.index().saturating_sub(self.first_lane.index())).min(self.others.len());
        place.checked_sub(1).map_or(self.first, |place| self.others[place])
    }
}

impl Quality {
    /// The quality of two members together. The path is measured by the worse, or else by the busier.
    pub(super) fn merge(self, other: Self) -> Self {
        let path = std::cmp::max_by_key(self, other, |it| (it.health, it.sent));
        Self {
            since: self.since.max(other.since),
            silent_since: self.silent_since.min(other.silent_since),
            false_alarm: self.false_alarm.max(other.false_alarm),
            sent: self.sent + other.sent,
            in_flight: self.in_flight.saturating_add(other.in_flight),
            heard: self.heard.max(other.heard),
            heard_promptly: self.heard_promptly.max(other.heard_promptly),
            confirmed: self.confirmed.max(other.confirmed),
            is_delay_rising: self.is_delay_rising || other.is_delay_rising,
            overflow: self.overflow.or(other.overflow),
            is_overloaded: self.is_overloaded || other.is_overloaded,
            ..path
        }
    }
}
