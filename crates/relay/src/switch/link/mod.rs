//! One link out of this site, as one relay sees it.
//!
//! - `choice`: which gateways to use at each end
//! - `trust`: whether it has failed, or only stalled
//! - `sounding`: what its trunks show, taken together
//! - `congestion`: what to make of a queue on it
//! - `lots`: which calls make up its load
//! - `triage`, `ration`: who goes without when it has lost capacity, and there is no way round

mod choice;
mod congestion;
mod lots;
mod ration;
mod sounding;
mod triage;
mod trust;

use routing::{Gateways, Relief, SiteTariff};
use trunk::{Quality, Totals};
use wire::{Directory, Instant, Rate, RelayId, SiteId};

use self::choice::Choice;
use self::lots::Lots;
use self::triage::Triage;
pub(super) use self::trust::Trust;
use super::gate::Gate;
use super::shares::Shares;
use super::{Cached, Neighbours};

/// The gateways pace their frames to this share of the link, so that its queue drains if they are a little out.
const FILL: f64 = 0.99;

/// How many different detours a link's traffic is spread over.
pub(super) const DETOURS: usize = 4;

#[derive(Default)]
pub(crate) struct Link {
    pub near: Gateways,
    pub far: Gateways,
    pub capacity: Rate,
    /// What each far gateway can give out, if they are their whole site.
    far_room: Rate,
    /// Whether this relay is one of its gateways.
    pub is_served: bool,
    pub relief: Relief,
    /// As given to [`crate::Relay::note_offloaded`].
    pub offloaded: (Rate, f64),
    /// How many of this relay's callers are from the far site, and so cross the link to reach it.
    pub lodgers: u32,
    choice: Choice,
    doubted_since: Option<Instant>,
    resting_until: Instant,
    pub(super) gate: Gate,
    pub(super) shares: Shares,
    /// From the first frame that this relay puts on it.
    lots: Option<Box<Lots>>,
    /// From the first sign of congestion until it is over.
    triage: Option<Box<Triage>>,
    /// When it was last sent video that no room was ever held for, and one that it had turned away.
    last_burst: Instant,
    pub(super) last_stuck: Instant,
    /// When frames last waited in numbers at its gate.
    pub(super) last_short: Instant,
    pub(super) detours: Option<Box<[Cached; DETOURS]>>,
}

impl Link {
    pub(super) fn follow(&mut self, directory: &Directory, me: RelayId, far: SiteId) {
        if far != me.site {
            self.near = Gateways::of(directory, me.site, far);
            let rank = self.near.ranked.iter().position(|&near| near == me);
            self.far = Gateways::of(directory, far, me.site).facing(rank.unwrap_or(0));
            self.capacity = directory.capacity(me.site, far);
            if self.far.whole_site {
                self.far_room = SiteTariff::of(directory, far).each;
            }
            self.is_served = rank.is_some() && !self.far.ranked.is_empty();
            self.reconsider();
        }
    }

    /// What the gateways together may put on it.
    fn usable(&self) -> Rate {
        self.capacity.scaled(FILL)
    }

    /// Works out this gateway's share again.
    pub(super) fn divide(&mut self, now: Instant, neighbours: &Neighbours) {
        let (usable, Choice { near, siblings, .. }) = (self.usable(), &self.choice);
        self.gate.is_blind = self.offloaded.0 > Rate::ZERO;
        match self.offloaded {
            (Rate::ZERO, _) => {
                let even = usable / self.near.width.min(siblings.len() + 1) as u64;
                self.gate.resize(now, self.shares.divide(usable, siblings, neighbours), even);
            }
            (sent, kept) => {
                let even = usable / near.len() as u64;
                let left = (even - sent).min(even.scaled(kept));
                self.gate.resize(now, left, left);
            }
        }
    }

    /// Charges the gate with what the trunks have really sent, if it is time to.
    pub(super) fn audit(&mut self, now: Instant, neighbours: &Neighbours) {
        if self.gate.is_audit_due(now) {
            let trunks = trunks(&self.far, neighbours);
            let unforeseen =
                self.gate.audit(now, trunks.map(|trunk| trunk.totals).sum::<Totals>().bytes_sent);
            self.note_taken(now, unforeseen);
        }
    }

    fn note_taken(&mut self, now: Instant, bytes: u64) {
        self.shares.note_taken(now, bytes);
        self.triage.iter_mut().for_each(|triage| triage.charge(now, bytes));
    }

    pub(super) fn siblings(&self) -> &[RelayId] {
        &self.choice.siblings
    }

    /// Whether it is time to tell the siblings of this gateway's need again.
    pub(super) fn may_ask(&mut self, now: Instant) -> bool {
        self.shares.may_ask(now, self.choice.siblings.len())
    }
}

/// The trunks to the `far` gateways that have a session.
fn trunks(far: &Gateways, neighbours: &Neighbours) -> impl Iterator<Item = Quality> + Clone {
    far.ranked.iter().filter_map(|&far| neighbours.quality(far))
}
