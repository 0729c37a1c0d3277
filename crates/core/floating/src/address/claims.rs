//! When a relay asks the routers for an address.

use std::cmp::Ordering;

use wire::Instant;

use super::{Address, Role, SLOWEST_REPEAT};
use crate::holder::Holder;
use crate::probes::{INTERVAL, LEASE};
use crate::{Context, Event};

impl Address {
    fn wants_address(&self, now: Instant, connected: Instant, cx: &Context) -> bool {
        match &self.role {
            Role::Holder(holder) => {
                // If every router has turned away, the heir may have taken over unheard.
                let is_here = self.probes.leased_from().is_some() && self.probes.is_partly_here(now);
                // With no lease, the probes of one router may still come back.
                let until =
                    self.probes.leased_from().map_or(now, |_| Instant::NEVER).min(self.probes.until());
                let since = until.max(self.sure_until) - INTERVAL * 2;
                let may_take_back =
                    holder.trial.is_none() && holder.is_unchallenged(now, &self.siblings, since);
                !holder.is_superseded && (is_here || may_take_back)
            }
            // A claim can't be taken back, and a holder that fought it would only lengthen the gap.
            Role::Heir(heir) if heir.is_ready(now) => {
                cx.is_fit
                    && (heir.is_due(connected) || (self.is_claiming && self.claims.over == Instant::NEVER))
            }
            _ => self.is_vacant(now, cx),
        }
    }

    pub(super) fn claim(&mut self, now: Instant, cx: &mut Context) {
        self.is_claiming = self.probes.connected_at(now).is_some_and(|at| self.wants_address(now, at, cx));
        if self.claims.over != Instant::NEVER
            && std::mem::take(&mut self.claims.is_owed)
            && self.probes.leased_from().is_some()
        {
            self.make_claim(now, cx);
        }
        if !self.is_claiming || self.probes.here_since(now).is_some() {
            self.claims.lacking_since = None;
        }
        if !self.is_claiming || !self.probes.is_elsewhere(now) || self.yields_to_heir(now, cx) {
            return;
        }
        // It could not get the lease, and would only end the tenure of a holder that may come back.
        let may_have_title = match &self.role {
            Role::Holder(_) => self.probes.leased_from().is_some(),
            Role::Heir(heir) => heir.appointment.is_asked,
            Role::Spare => false,
        };
        if !may_have_title && self.probes.fully_connected_at(now).is_none() {
            self.claims.lacking_since = None;
            return;
        }
        let since = *self.claims.lacking_since.get_or_insert(now);
        if now >= self.claims.over + ((now - since) / 4).clamp(INTERVAL, SLOWEST_REPEAT) {
            self.make_claim(now, cx);
        }
    }

    fn make_claim(&mut self, now: Instant, cx: &mut Context) {
        self.probes.on_claim(now, std::mem::replace(&mut self.claims.over, Instant::NEVER));
        self.claims.began = now;
        cx.counters.claims += 1;
        cx.events.push_back(Event::Claim(self.floating));
    }

    /// Whether this relay is a holder whose heir is taking the address, or has been asked to. A silent heir may be doing that unheard,
    /// one router after another. A holder on trial yields to anybody.
    fn yields_to_heir(&self, now: Instant, cx: &Context) -> bool {
        let Role::Holder(holder) = &self.role else { return false };
        if holder.trial.is_some() {
            return true;
        }
        holder.claimants().any(|heir| match heir.heard(&self.siblings) {
            Some(it) if now >= it.at + LEASE && !heir.keeps_holder => true,
            Some(it) => it.is_recent(now) && (it.report.is_claiming || self.wants_to_leave(now, holder, cx)),
            None => false,
        })
    }

    /// Whether the heir should take the address. While a router is silent a move may lose the title, so none is made only to go back.
    pub(super) fn wants_to_leave(&self, now: Instant, holder: &Holder, cx: &Context) -> bool {
        let may_go_back = self.probes.fully_connected_at(now).is_some();
        holder.ready_heir().is_some_and(|heir| match self.siblings.fitness(heir).cmp(&self.fitness(cx)) {
            Ordering::Equal => {
                may_go_back && holder.is_outranked(now, heir, (&self.siblings, &self.stalls), cx)
            }
            other => other.is_gt(),
        })
    }
}
