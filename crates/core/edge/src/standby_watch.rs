//! Detecting a failed edge: a standby watches its callers' edge, and tells them when it fails.
//!
//! A caller can't tell its edge's death from a stall of its own network. The standby has a trunk to that edge across
//! the site's own network, so it knows sooner and more surely.

use std::cmp::Reverse;

use trunk::{Health, Peer};
use wire::access::{Down, FAILING_FOR, Isolation};
use wire::{Instant, RelayId, Span};

use super::{CallLeg, ClientSession, Context, Edge};
use forward::parts::Parts;

/// How long a report is delayed, less the caller's RTT, in case the edge's machine has only stalled.
const PATIENCE: Span = Span::from_millis(50);

/// How often a report is repeated while the failure lasts.
const REPEAT: Span = Span(FAILING_FOR.0 / 2);

/// How long the party that is to move first has to arrive. It may be unable to, so the other is then sent away too.
const HEAD_START: Span = Span::from_millis(600);

/// From so many sessions on, a takeover makes a backlog of several milliseconds.
const CROWD: usize = 256;

impl Edge {
    /// The trunk to `sibling` has become silent or lossy.
    pub fn on_sibling_failure(&mut self, now: Instant, parts: &mut Parts, sibling: RelayId) {
        if self.session_slots() >= CROWD && parts.neighbours.health(sibling) == Health::Silent {
            self.warn_wired_callers(parts, sibling);
        }
        for client in self.clients.iter_mut().flatten().filter(|client| client.watched() == Some(sibling)) {
            let access = parts.neighbours.endpoint.quality(Peer::Access(client.id));
            client.alarm = now + (PATIENCE - access.map_or(Span::ZERO, |trunk| trunk.rtt));
            self.alarms.push(Reverse((client.alarm, client.id)));
        }
    }

    /// A wired caller asks for no watch, and moves when this relay has answered its probe. That answer would wait in the
    /// takeover's backlog, and so would its `Attach`. It needs no patience, since it waits out a short stall by itself.
    fn warn_wired_callers(&self, parts: &mut Parts, sibling: RelayId) {
        let unwatched =
            self.clients.iter().flatten().filter(|it| it.watches.is_none() && it.call_leg.is_none());
        for client in unwatched.filter(|it| it.first_edge == Some(sibling)) {
            parts.out.tell_caller(client.id, Down::Failing(sibling));
        }
    }

    /// Tells this relay's own callers if it is losing packets, since they would otherwise blame their last miles.
    pub fn review_own_loss(&mut self, now: Instant, parts: &mut Parts) {
        if now < self.reported + REPEAT || !parts.neighbours.is_lossy(|| self.are_most_callers_lossy(parts)) {
            return;
        }
        (self.reported, self.edge_state.lossy_until) = (now, now + FAILING_FOR);
        parts.neighbours.endpoint.excuse_loss(now + FAILING_FOR);
        for client in self.clients.iter_mut().flatten().filter(|client| client.call_leg.is_some()) {
            (client.alarm, client.owes_report) = (now, true);
            self.alarms.push(Reverse((now, client.id)));
        }
    }

    /// Whether packets are being lost to most of its callers at home, whose last miles share nothing but this relay.
    fn are_most_callers_lossy(&self, parts: &Parts) -> bool {
        let is_home = |leg: &CallLeg| leg.pass.homes[0] == parts.view.me.site;
        let own =
            self.clients.iter().flatten().filter(|client| client.call_leg.as_deref().is_some_and(is_home));
        let trunks = own.filter_map(|client| parts.neighbours.endpoint.quality(Peer::Access(client.id)));
        let lossy = trunks.clone().filter(|trunk| trunk.health == Health::Lossy).count();
        lossy > 1 && lossy * 2 > trunks.count()
    }

    /// Tells every caller, standbys' too, how far this relay is cut off from the others.
    pub fn on_isolation(&mut self, now: Instant, isolation: Isolation) {
        if std::mem::replace(&mut self.edge_state.isolation, isolation) < Isolation::Relay {
            self.edge_state.isolated_since = now;
        }
        for client in self.clients.iter_mut().flatten() {
            (client.alarm, client.owes_isolation) = (now, true);
            self.alarms.push(Reverse((now, client.id)));
        }
    }

    /// Stops probing the siblings that no caller wants watched any more.
    pub(super) fn review_watches(&self, now: Instant, parts: &mut Parts) {
        parts.neighbours.watch_only(now, self.clients.iter().flatten().filter_map(ClientSession::watched));
    }
}

impl ClientSession {
    /// The caller names its `edge`, and asks to be told if that fails.
    pub(super) fn watch(&mut self, cx: &mut Context, edge: RelayId) {
        if cx.neighbours.siblings.contains(&edge) {
            self.watches = Some(edge);
            cx.neighbours.watch(cx.now, edge);
        }
    }

    fn watched(&self) -> Option<RelayId> {
        self.watches.filter(|_| self.call_leg.is_none())
    }

    /// Tells the caller if its edge is failing, whether that is this relay or one that it watches.
    pub(super) fn report_on_edge(&mut self, cx: &mut Context) {
        if std::mem::take(&mut self.owes_report) {
            cx.out.tell_caller(self.id, Down::Failing(cx.view.me));
        }
        let its_turn = cx.edge_state.isolated_since + HEAD_START;
        if std::mem::take(&mut self.owes_isolation) || self.is_held_back && cx.now >= its_turn {
            let (isolation, (site, location)) = (cx.edge_state.isolation, self.other_party());
            let waits_in_vain = cx.now >= cx.view.current_until
                && location.is_none()
                && self.call_leg.as_ref().is_none_or(|it| !it.was_admitted());
            let isolation = match isolation {
                _ if self.call_leg.is_some() && location.is_some_and(|it| it.edge == cx.view.me) => {
                    Isolation::None
                }
                // A call inside the site needs no link. But with no lease, a party that has yet to join is sent elsewhere.
                Isolation::Site if site == cx.view.me.site && !waits_in_vain => Isolation::None,
                Isolation::Relay if site == cx.view.me.site => Isolation::Siblings,
                Isolation::None | Isolation::Siblings if super::island::is_beyond(cx, (site, location)) => {
                    Isolation::Relay
                }
                _ => isolation,
            };
            // Two sites of one relay each find themselves cut off at the same moment.
            let is_lone = |site| cx.view.directory.relays_at(site).count() == 1;
            let may_be_mutual = isolation == Isolation::Site
                || isolation == Isolation::Relay && is_lone(cx.view.me.site) && is_lone(site);
            self.is_held_back = may_be_mutual && cx.now < its_turn && !self.pass.is_the_one_to_move(cx, site);
            cx.out.tell_caller(
                self.id,
                Down::Isolated(if self.is_held_back { Isolation::None } else { isolation }),
            );
        }
        if let Some(edge) = self.watched().filter(|&edge| cx.neighbours.has_failed(edge)) {
            cx.out.tell_caller(self.id, Down::Failing(edge));
            self.alarm = cx.now + REPEAT;
        }
        if self.is_held_back && (self.alarm <= cx.now || its_turn < self.alarm) {
            self.alarm = its_turn;
        }
    }
}
