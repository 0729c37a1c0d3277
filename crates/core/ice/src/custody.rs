//! Who may send a party a packet, so that no two relays ever send it the same one. A stock client drops no copies.
//!
//! Every copy of a packet names the same edge and standby. The edge lets one copy go on, whether it sends it itself or
//! hands it to a successor. That alone would lose all that is sent to a dead edge until the far edge hears of the next.
//! So the standby may take a packet, if the edge can't have had it and will not use it:
//!
//! - The edge holds a *lease* for as long as its standby, or a third sibling that is their *witness*, acknowledges it.
//! - The standby takes packets only just after neither of those two has heard the edge for a whole lease.
//! - It takes only packets that would have been younger than the edge's *floor* when that lease ended.
//! - So the edge sends only packets that will be older than that when its lease ends. Others wait until it is renewed.
//! - After a lapse, the edge *lends* the standby each packet that it may have taken. That hands it back unless it has.
//!
//! What is lost with an edge is what its lease covered, and it never got. So its floor is well above its packets' age, and
//! it renews the lease as they come.
//!
//! A backlog at either relay makes the lease lapse, and lending would then triple their work. So the edge asks for a
//! *waiver*: the standby's promise to take no packet of the next second.
//!
//! A site of two relays has no witness, so there the standby takes nothing. Nor does a standby at another site.

use std::collections::BTreeMap;
use std::ops::Range;

use wire::{Directory, Instant, Lane, LaneId, RelayId, Span, Timestamp};

/// The witness's trunk is read every 20 ms, and probed if nothing of the last 10 is confirmed. So this just lasts.
const LEASE: Span = Span::from_millis(52);

/// How long the standby takes packets after it has last found the lease lapsed.
const TAKING: Span = Span::from_millis(100);

/// A lease covers the quickest packets for only so long after it was asked for.
const COVER: Span = Span::from_millis(20);

/// It is renewed this long before a packet would have to wait, which is time for a busy sibling to answer.
const RENEWAL: Span = Span::from_millis(6);

/// The edge repeats its request at this interval while it needs a waiver.
const REPEAT: Span = Span::from_millis(200);

/// How long a waiver lasts. A relay that starts honours any that it may have given before.
const WAIVER: Span = Span::from_secs(1);

/// The sibling after the `edge` that is not its `standby`.
pub fn witness(directory: &Directory, edge: RelayId, standby: RelayId) -> Option<RelayId> {
    let others = directory.relays_at(edge.site).filter(|&it| it != edge && it != standby);
    others.min_by_key(|it| it.index.wrapping_sub(edge.index)).filter(|_| standby.site == edge.site)
}

/// What is known of when a packet was `sent`, given that it is here `now`.
pub fn sent_by(now: Instant, sent: Timestamp) -> Timestamp {
    let error = sent.error.min(Span((now - sent.earliest()).0.div_ceil(2)));
    Timestamp { at: sent.earliest() + error, error }
}

/// What an edge may do with a packet.
#[derive(Clone, Copy, PartialEq)]
pub enum Right {
    Send,
    Wait,
    Lend,
}

/// What an edge holds from one standby and their witness.
struct Lease {
    witness: RelayId,
    until: Instant,
    /// The standby has taken no packet that was sent since then.
    clear_since: Instant,
    /// When their trunks were last asked to be probed.
    watched: Instant,
    /// The standby takes no packet that is sent in this time, and was last asked for that then.
    waived: Range<Instant>,
    asked: Instant,
    /// The waiver of each of its lanes that shares calls with this one. `waived` is the time that all of them cover.
    waivers: Vec<(Lane, Range<Instant>)>,
}

impl Lease {
    fn new(now: Instant, witness: RelayId) -> Self {
        let (clear_since, asked, waivers) = (Instant::NEVER, Instant(0), Vec::new());
        Self { witness, until: now, clear_since, watched: now, waived: now..now, asked, waivers }
    }
}

/// The lease from each standby, by its index at this site. Every packet looks its own up.
#[derive(Default)]
struct Leases(Vec<Option<(RelayId, Lease)>>);

impl Leases {
    #[inline]
    fn get(&self, standby: RelayId) -> Option<&Lease> {
        self.0.get(usize::from(standby.index))?.as_ref().filter(|it| it.0 == standby).map(|it| &it.1)
    }

    fn insert(&mut self, standby: RelayId, lease: Lease) {
        let index = usize::from(standby.index);
        self.0.resize_with(self.0.len().max(index + 1), || None);
        self.0[index] = Some((standby, lease));
    }

    fn remove(&mut self, standby: RelayId) -> Option<Lease> {
        self.0.get_mut(usize::from(standby.index))?.take_if(|it| it.0 == standby).map(|it| it.1)
    }

    fn iter_mut(&mut self) -> impl Iterator<Item = (RelayId, &mut Lease)> {
        self.0.iter_mut().flatten().map(|(standby, lease)| (*standby, lease))
    }
}

/// What a standby knows of one edge.
#[derive(Default)]
struct Lapse {
    /// When the edge was last heard here.
    heard: Instant,
    /// When its lease ended, and until when its packets may be taken.
    ended: Instant,
    taking_until: Instant,
    /// No packet that was sent before then may be taken.
    waived_until: Instant,
}

/// All of one lane's leases, and the lapses of its siblings'.
pub struct Custody {
    started: Instant,
    leases: Leases,
    lapses: BTreeMap<RelayId, Lapse>,
    /// A standby with which this edge has no witness, by the directory of this count.
    unwitnessed: Option<(RelayId, u32)>,
    /// The siblings that have been asked for a renewal, and when.
    renewals: Vec<(RelayId, Instant)>,
    /// Counts the readings of trunks. After each, the packets that wait must ask again, before any other.
    pub readings: u64,
}

impl Custody {
    pub fn new(now: Instant) -> Self {
        Self {
            started: now,
            leases: Leases::default(),
            lapses: BTreeMap::new(),
            unwitnessed: None,
            renewals: Vec::new(),
            readings: 0,
        }
    }

    /// Begins a lease, or keeps it. Returns the siblings whose trunks must be probed for it, once a second.
    /// The directory comes with the `count` of its changes.
    #[inline]
    pub fn keep(
        &mut self,
        now: Instant,
        (directory, count): (&Directory, u32),
        me: RelayId,
        standby: RelayId,
    ) -> Option<[RelayId; 2]> {
        if self.unwitnessed == Some((standby, count))
            || self.leases.get(standby).is_some_and(|lease| now < lease.watched + Span::from_secs(1))
        {
            return None;
        }
        let before = self.leases.remove(standby);
        let witness = witness(directory, me, standby);
        self.unwitnessed = witness.is_none().then_some((standby, count));
        let witness = witness?;
        let new = Lease::new(now, witness);
        self.leases.insert(standby, Lease { witness, watched: now, ..before.unwrap_or(new) });
        Some([standby, witness])
    }

    /// Whether it needs a lease from this `standby`. It does not if they have no witness.
    #[inline]
    pub fn needs_lease(&self, standby: RelayId) -> bool {
        self.leases.get(standby).is_some()
    }

    /// The right to a packet that was `sent` then, for a party with this `standby` and `floor`. Also gives the sibling to
    /// probe, if a renewal is due. That is the witness unless it `has_failed`, since most leases share it.
    #[inline]
    pub fn right(
        &mut self,
        now: Instant,
        (standby, floor): (RelayId, Span),
        sent: Timestamp,
        has_failed: impl FnOnce(RelayId) -> bool,
    ) -> (Right, Option<RelayId>) {
        let is_clear = |lease: &&Lease| now < lease.until && sent.earliest() >= lease.clear_since;
        let Some(lease) = self.leases.get(standby).filter(is_clear) else { return (Right::Lend, None) };
        let spare = lease.until - (sent.at + sent.error + floor);
        if spare >= RENEWAL {
            return (Right::Send, None);
        }
        let sibling = if has_failed(lease.witness) { standby } else { lease.witness };
        let is_due = lease.until < now + LEASE && self.await_renewal(now, sibling);
        (if spare > Span::ZERO { Right::Send } else { Right::Wait }, is_due.then_some(sibling))
    }

    /// Notes that a `sibling` is asked for a renewal, unless it has been. Returns whether that is new.
    pub fn await_renewal(&mut self, now: Instant, sibling: RelayId) -> bool {
        let is_new = self.renewals.iter().all(|&(it, _)| it != sibling);
        self.renewals.extend(is_new.then_some((sibling, now)));
        is_new
    }

    /// A sibling that has answered its renewal, by when the newest datagram that it has `confirmed` was sent.
    pub fn renewed_by(&self, confirmed: impl Fn(RelayId) -> Option<Instant>) -> Option<RelayId> {
        self.renewals.iter().find(|&&(it, asked)| confirmed(it) >= Some(asked)).map(|&(it, _)| it)
    }

    /// The standbys to ask for a waiver now, of those from which one `is_wanted`.
    pub fn ask_for_waivers(&mut self, now: Instant, is_wanted: impl Fn(RelayId) -> bool) -> Vec<RelayId> {
        let mut standbys = Vec::new();
        for (standby, lease) in self.leases.iter_mut() {
            if is_wanted(standby) && now >= lease.asked + REPEAT {
                lease.asked = now;
                standbys.push(standby);
            }
        }
        standbys
    }

    /// Gives an `edge` a waiver. Returns for how long this standby has already taken none of its packets.
    pub fn waive(&mut self, now: Instant, edge: RelayId) -> Span {
        let lapse = self.lapses.entry(edge).or_default();
        lapse.waived_until = now + WAIVER;
        now - lapse.taking_until.max(self.started)
    }

    /// Takes the waiver that was `asked` for then, of a lane of a `standby` that had been `idle` for so long. This lane is `own`.
    pub fn on_waiver(&mut self, now: Instant, own: Lane, standby: LaneId, asked: Instant, idle: Span) {
        let Some((_, lease)) =
            self.leases.iter_mut().find(|(to, it)| *to == standby.relay && asked <= it.asked)
        else {
            return;
        };
        let (waivers, count) = (&mut lease.waivers, standby.lane.count());
        if waivers.first().is_none_or(|(lane, _)| lane.count() != count) {
            *waivers = Lane::covering(own.keys(), count).map(|lane| (lane, now..now)).collect();
        }
        if let Some((_, waived)) = waivers.iter_mut().find(|(lane, _)| *lane == standby.lane) {
            let start = if now < waived.end { waived.start.min(now - idle) } else { now - idle };
            *waived = start..waived.end.max(asked + WAIVER);
        }
        let always = Instant(0)..Instant::NEVER;
        lease.waived =
            waivers.iter().fold(always, |all, (_, it)| all.start.max(it.start)..all.end.min(it.end));
    }

    /// Whether the `standby` has promised not to take a packet that was `sent` then.
    #[inline]
    pub fn is_waived(&self, now: Instant, standby: RelayId, sent: Timestamp) -> bool {
        self.leases.get(standby).is_some_and(|it| it.waived.start <= sent.earliest() && now < it.waived.end)
    }

    /// Takes a reading of the trunk to a `sibling`.
    pub fn on_trunk(&mut self, now: Instant, sibling: RelayId, heard: Instant, confirmed: Instant) {
        self.readings += 1;
        self.renewals.retain(|&(it, asked)| (it != sibling || confirmed < asked) && now < asked + LEASE);
        for (_, lease) in self.leases.iter_mut().filter(|(to, it)| [*to, it.witness].contains(&sibling)) {
            if now >= lease.until {
                lease.clear_since = now + TAKING;
            }
            lease.until = lease.until.max(confirmed + LEASE);
        }
        self.lapses.entry(sibling).or_default().heard = heard;
    }

    /// Whether an `edge` has been silent for a whole lease, by the last reading of its trunk.
    pub fn has_missed(&self, now: Instant, edge: RelayId) -> bool {
        self.lapses.get(&edge).is_some_and(|it| now >= it.heard + LEASE)
    }

    /// The witness was `asked` then, and had not heard the `edge` for this long a `silence`.
    pub fn on_testimony(&mut self, now: Instant, edge: RelayId, asked: Instant, silence: Span) {
        let Some(lapse) = self.lapses.get_mut(&edge) else { return };
        let ended = lapse.heard.max(now - silence) + LEASE;
        if ended <= asked && asked <= now {
            lapse.ended = lapse.ended.max(ended);
            lapse.taking_until = lapse.taking_until.max(asked + TAKING);
        }
    }

    /// Whether this standby may take a packet that names an `edge` with this `floor`.
    pub fn may_take(&self, now: Instant, edge: RelayId, sent: Timestamp, floor: Span) -> bool {
        self.lapses.get(&edge).is_some_and(|it| {
            now < it.taking_until
                && sent.earliest() + floor >= it.ended
                && sent.earliest() >= it.waived_until.max(self.started + WAIVER)
        })
    }
}

/// The [floor](party::Floor) that would just let a packet pass that was `sent` then.
pub fn fitting_floor(now: Instant, sent: Timestamp) -> Span {
    now - (sent.at + sent.error) + (LEASE - COVER)
}

#[cfg(test)]
mod tests {
    use wire::SiteId;

    use super::*;

    #[test]
    fn a_waiver_holds_only_while_every_lane_that_shares_calls_has_given_one() {
        let (standby, at) = (RelayId { site: SiteId(0), index: 1 }, |ms| Instant(0) + Span::from_millis(ms));
        let mut custody = Custody::new(at(0));
        custody.leases.insert(standby, Lease { asked: at(5_500), ..Lease::new(at(0), standby) });
        let own = Lane::new(0, 2).unwrap();
        let mut answer = |index, asked, now| {
            let lane = LaneId { relay: standby, lane: Lane::new(index, 3).unwrap() };
            custody.on_waiver(at(now), own, lane, at(asked), Span::from_millis(100));
            [5_450, 5_600]
                .map(|sent| [5_700, 6_100].map(|now| custody.is_waived(at(now), standby, at(sent).into())))
        };
        assert_eq!(answer(0, 5_000, 5_001), [[false; 2]; 2]);
        assert_eq!(answer(2, 5_500, 5_600), [[false; 2]; 2], "that lane has none of these calls");
        assert_eq!(answer(1, 5_500, 5_600), [[false; 2], [true, false]]);
    }
}
