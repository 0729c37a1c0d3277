//! A split site: relays that can't hear each other, but still hear the world, follow different leaders.
//!
//! Each leader then knows only some of the reservations. To tell that from a sibling's death, a leader that misses a
//! sibling announces itself to its own site by way of another. Leaders that so learn of each other grant only up to half
//! of a ledger, and nothing of one that the other has half filled.

use std::collections::{BTreeMap, BTreeSet};

use routing::{ReservationRequest, Resource};
use wire::{Instant, RelayId, Span};

use super::{Leader, RESYNC};
use forward::neighbours::Neighbours;
use forward::parts::Control;
use forward::signal::{Audit, Signal};

/// The time between announcements. By the first, all siblings have replaced a leader that has really died.
const ANNOUNCE_EVERY: Span = Span::from_millis(500);

#[derive(Default)]
pub(super) struct Rivals {
    /// Until when there may be another leader, or reservations that only it has heard of.
    until: Instant,
    /// The same, for each ledger that it has half filled.
    tight: BTreeMap<Resource, Instant>,
    next_announcement: Option<Instant>,
    announcements: usize,
}

impl Rivals {
    /// Whether the site may have another leader.
    pub fn exist(&self, now: Instant) -> bool {
        now < self.until
    }

    /// Notes that it has one, which has half filled the `tight` ledgers.
    pub fn note(&mut self, now: Instant, tight: impl IntoIterator<Item = Resource>) {
        self.until = now + RESYNC;
        self.tight.extend(tight.into_iter().map(|resource| (resource, now + RESYNC)));
    }

    /// Whether `request` might be given what another leader has granted. The ledgers that are `tight` here include it.
    pub fn may_clash(&self, now: Instant, request: &ReservationRequest, tight: &BTreeSet<Resource>) -> bool {
        let is_tight = |it| tight.contains(&it) || self.tight.get(&it).is_some_and(|&until| now < until);
        self.exist(now) && request.resources().any(is_tight)
    }

    /// Announces this leader if that is due, through each far gateway in turn. One that has none uses its site's
    /// gateways, or else any sibling.
    pub fn announce(&mut self, now: Instant, cx: &mut Control, tight: &BTreeSet<Resource>) {
        let neighbours = cx.neighbours;
        if neighbours.siblings.iter().all(|&sibling| neighbours.tier(now, sibling).answers()) {
            self.next_announcement = None;
        } else if now >= *self.next_announcement.get_or_insert(now + ANNOUNCE_EVERY) {
            (self.next_announcement, self.announcements) =
                (Some(now + ANNOUNCE_EVERY), self.announcements + 1);
            let in_turn = |relays: &[RelayId]| in_turn(now, neighbours, relays, self.announcements);
            let near = || {
                let gateways = cx.links.iter().flat_map(|(_, link)| &link.near.ranked);
                Vec::from_iter(gateways.copied().filter(|&it| it != cx.view.me).collect::<BTreeSet<_>>())
            };
            let witness = in_turn(&neighbours.far_gateways).or_else(|| in_turn(&near()));
            if let Some(witness) = witness.or_else(|| in_turn(&neighbours.siblings)) {
                let leading = Audit::Leading { leader: cx.view.me, tight: tight.clone() };
                cx.out.tell_neighbour(witness, Signal::Audit(leading));
            }
        }
    }
}

/// The one of the `relays` that answer whose `turn` it is.
fn in_turn(now: Instant, neighbours: &Neighbours, relays: &[RelayId], turn: usize) -> Option<RelayId> {
    let answering = relays.iter().copied().filter(|&it| neighbours.tier(now, it).answers());
    answering.clone().nth(turn % answering.count().max(1))
}

impl Leader {
    /// Passes on the announcement of another site's `leader`, or of the one that this relay follows. If it is of another
    /// at this site, tells both.
    pub fn on_leading(
        &mut self,
        now: Instant,
        cx: &mut Control,
        from: RelayId,
        leader: RelayId,
        tight: BTreeSet<Resource>,
    ) {
        let own = cx.neighbours.leader(now);
        if leader.site != own.site {
            let others =
                cx.neighbours.far_gateways.iter().filter(|it| it.site == leader.site && **it != leader);
            for &other in others.filter(|&&it| from.site == leader.site && it != from) {
                cx.out.tell_neighbour(other, Signal::Audit(Audit::Leading { leader, tight: tight.clone() }));
            }
        } else if leader != own {
            cx.out.tell(own, Signal::Audit(Audit::Rival { of: own, tight }));
            let known = match &self.term {
                Some(term) if !self.is_resync(now) => Some(term.reservation_table.tight()),
                _ => self.graceful_restart.tight(now),
            };
            if let Some(tight) = known.cloned() {
                cx.out.tell_neighbour(from, Signal::Audit(Audit::Rival { of: leader, tight }));
            }
        } else if from == leader
            && let Some(far) = in_turn(now, cx.neighbours, &cx.neighbours.far_gateways, now.0 as usize)
        {
            cx.out.tell_neighbour(far, Signal::Audit(Audit::Leading { leader, tight }));
        }
    }

    /// Notes that this leader has a rival, or passes that on to the one that has.
    pub fn on_rival(&mut self, now: Instant, cx: &mut Control, of: RelayId, tight: BTreeSet<Resource>) {
        if of != cx.view.me {
            cx.out.tell_neighbour(of, Signal::Audit(Audit::Rival { of, tight }));
        } else if let Some(term) = &mut self.term {
            term.rivals.note(now, tight);
        }
    }
}
