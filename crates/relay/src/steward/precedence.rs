//! Admitted calls come first.
//!
//! A failure leaves some of them without room of their own, and their asks trickle in over a second or so.
//! A ledger would meanwhile hand that room to new calls, and both would then be sent through it.

use std::collections::BTreeMap;

use routing::{Ask, Books, Claimant, Resource, Role, Shortage};
use wire::{Instant, Span};

use crate::switch::Switch;

/// Stranded calls have all asked within this long of the news, or of each other.
const TURMOIL: Span = Span::from_millis(1_200);

/// A warning holds up new calls until the gateway can have a verdict, but not often: a link that has only grown
/// longer gives many.
const WARNING: Span = Span::from_millis(500);
const BETWEEN_WARNINGS: Span = Span::from_secs(4);

/// Meanwhile a new call may still have what leaves a resource no fuller than this.
const SLACK_FILL: f64 = 0.55;

/// A stranded call that was denied asks again within this long.
const WAITING_LIST: Span = Span::from_millis(2_500);

/// Ledgers know only the list price of a call. A link that is measured to be this full has no room, whatever they say.
const FULL: f32 = 0.9;

/// What a new call that fits in the ledgers is told.
pub(super) enum Turn {
    Now,
    /// Nothing, so that it asks again.
    Later,
    Never(Vec<Shortage>),
}

#[derive(Default)]
pub(super) struct Precedence {
    turmoil_until: Instant,
    wanted: BTreeMap<Resource, Instant>,
    /// Links that take no new call for the moment. Gateways send frames round one that has only just healed, where a
    /// new call's would have no room; and one with a queue may be about to shed calls.
    closed: BTreeMap<Resource, Instant>,
}

impl Precedence {
    /// One of this site's links has failed, or has come back.
    pub fn on_upheaval(&mut self, now: Instant, link: Resource) {
        self.turmoil_until = now + TURMOIL;
        self.closed.insert(link, now + TURMOIL);
    }

    /// A gateway has seen the first sign of a queue on one of this site's links.
    pub fn on_warning(&mut self, now: Instant, link: Resource) {
        if self.closed.get(&link).is_none_or(|&until| now >= until + BETWEEN_WARNINGS) {
            self.closed.insert(link, now + WARNING);
        }
    }

    /// Notes what the ledgers made of `ask`, and says whether that stands.
    pub fn review(
        &mut self,
        now: Instant,
        ask: &Ask,
        mut short: Vec<Shortage>,
        books: &Books,
        switch: &Switch,
    ) -> Turn {
        match (ask.claimant, short.is_empty()) {
            (Claimant::New, true) => return self.turn_of_newcomer(now, ask, books, switch),
            (Claimant::Settled, true) => short.extend(moves_onto_strain(now, ask, switch)),
            (Claimant::Stranded, true) => self.turmoil_until = now + TURMOIL,
            (Claimant::Stranded, false) => {
                self.wanted.extend(short.iter().map(|shortage| (shortage.resource, now + WAITING_LIST)));
            }
            _ => {}
        }
        if short.is_empty() { Turn::Now } else { Turn::Never(short) }
    }

    fn turn_of_newcomer(&self, now: Instant, ask: &Ask, books: &Books, switch: &Switch) -> Turn {
        let here = switch.me.site;
        // The way back uses the same links the other way, and it is their near ends that answer for them.
        let used = routing::resources(&ask.route.primary).filter_map(|resource| match resource {
            Resource::Link(from, to) if to == here && ask.back.is_some() => {
                Some((resource, Resource::Link(to, from)))
            }
            _ => (resource.owner() == here).then_some((resource, resource)),
        });
        let used: Vec<_> = used.collect();
        let is_taken = |own: Resource| {
            self.wanted.get(&own).is_some_and(|&until| now < until)
                || matches!(own, Resource::Link(from, to) if switch.table.said(from, to).load() > FULL)
                || matches!(own, Resource::Link(_, to) if switch.is_strained_towards(now, to))
        };
        let taken = used.iter().filter(|&&(_, own)| is_taken(own));
        let short: Vec<_> = taken.map(|&(resource, _)| Shortage { resource, role: Role::Primary }).collect();
        let is_tight = || {
            let mut balances = books.balances(&switch.directory, &switch.table).into_iter();
            balances.any(|it| {
                it.primary > it.capacity.scaled(SLACK_FILL) && used.iter().any(|&(_, own)| own == it.resource)
            })
        };
        let is_closed = || used.iter().any(|(_, own)| self.closed.get(own).is_some_and(|&until| now < until));
        if !short.is_empty() {
            Turn::Never(short)
        } else if is_closed() || (now < self.turmoil_until && is_tight()) {
            Turn::Later
        } else {
            Turn::Now
        }
    }
}

/// A call that is well where it is may not move to gateways that have no processor time for it.
fn moves_onto_strain(now: Instant, ask: &Ask, switch: &Switch) -> Option<Shortage> {
    let (from, to) = ask.route.primary.links().find(|&(from, _)| from == switch.me.site)?;
    let is_new = ask.stream.held.is_none_or(|held| held.route.primary.links().all(|link| link != (from, to)));
    let shortage = Shortage { resource: Resource::Link(from, to), role: Role::Primary };
    (is_new && switch.is_strained_towards(now, to)).then_some(shortage)
}
