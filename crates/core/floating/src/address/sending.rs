//! What a relay sends about an address: probes, reports and records.

use wire::{Instant, RelayId, Span};

use super::{Address, Role};
use crate::message::{Body, Fitness, Message, Report, Standing};
use crate::{Context, GRACE, To};

/// How often a report goes to a sibling, unless one of the two is the other's heir.
const SLOW_INTERVAL: Span = Span::from_millis(40);

impl Address {
    pub(super) fn probe(&mut self, now: Instant, cx: &mut Context) {
        let message = |body| Message { address: self.floating.address, sent: now, body };
        // A spare has nothing to learn while a sibling serves the address.
        if matches!(self.role, Role::Spare) && self.siblings.recent(now).any(|it| it.1.is_leased()) {
            return;
        }
        for router in self.probes.routers() {
            cx.send(Some(router), To::Floating(self.floating), &message(Body::Probe { router }));
            cx.send(Some(router), To::Relay(cx.me), &message(Body::Loop { router }));
        }
        self.promises.on_loops_sent(now);
    }

    pub(super) fn report(&mut self, now: Instant, is_tick: bool, cx: &mut Context) {
        let (has_news, asks_promise) = (std::mem::take(&mut self.has_news), self.asks_promise(now));
        if asks_promise {
            self.promises.on_asked(now);
        }
        let is_partner = |relay| match &self.role {
            Role::Holder(holder) => holder.appointees().any(|it| it.relay == relay),
            Role::Heir(heir) => heir.holder == relay,
            Role::Spare => false,
        };
        let is_due = |relay, last: Option<Instant>| match last {
            Some(_) if is_partner(relay) => is_tick || has_news,
            Some(last) => is_tick && (asks_promise || now >= last + SLOW_INTERVAL),
            None => true,
        };
        let due = self.siblings.all.iter().filter(|&(&relay, it)| is_due(relay, it.last_told));
        for (relay, echo, last) in Vec::from_iter(due.map(|(&relay, it)| (relay, it.stamp, it.last_told))) {
            // Reports are ordered by their times, so no two may have the same.
            if last == Some(now) {
                self.has_news = true;
                continue;
            }
            let report = Report {
                echo,
                is_fit: self.fitness(cx) == Fitness::Fit,
                fitness: self.fitness(cx),
                seniority: self.seniority(now),
                resigned: self.resigned,
                asks_promise,
                promises: echo.is_some() && self.siblings.all[&relay].promised == echo,
                claim_took: self.claims.took,
                is_claiming: self.is_claiming,
                left: self.probes.until() - now,
                held: self.held,
                yielded_to: self.yielded_to,
                tenure: self.probes.tenure(),
                passed_to: self.passed_to,
                standing: self.standing(now, relay, cx),
            };
            let message = Message { address: self.floating.address, sent: now, body: Body::Report(report) };
            let ways = self.probes.routers().map(Some).chain(self.promises.is_direct(now).then_some(None));
            ways.for_each(|router| cx.send(router, To::Relay(relay), &message));
            self.siblings.all.entry(relay).or_default().last_told = Some(now);
        }
        if is_tick {
            self.siblings.forget_unlisted(now);
        }
    }

    fn standing(&self, now: Instant, to: RelayId, cx: &Context) -> Standing {
        match &self.role {
            Role::Spare => Standing::Spare,
            Role::Heir(heir) => heir.standing(now),
            Role::Holder(holder) => {
                let is_asked = self.wants_to_leave(now, holder, cx);
                let is_leased = self.probes.leased_from().is_some() && !holder.is_superseded;
                let is_overdue = is_leased && self.siblings.heard(to).is_none_or(|it| !it.is_recent(now));
                let appointment = holder.appointment(now, to, is_asked, is_overdue);
                Standing::Holder { is_leased, appointment, is_on_trial: holder.trial.is_some() }
            }
        }
    }

    pub(super) fn send_records(&mut self, now: Instant, cx: &mut Context) {
        let Role::Holder(holder) = &mut self.role else { return };
        let is_direct = self.promises.are_loops_lost(now)
            && self.siblings.promised_at().is_some_and(|it| now < it + GRACE);
        let router = self.probes.working_router(now).filter(|_| !is_direct);
        if router.is_none() && !is_direct {
            return;
        }
        for heir in holder.appointees_mut().filter(|it| it.has_answered) {
            while let Some(segment) = heir.stream.poll_segment(now) {
                let message =
                    Message { address: self.floating.address, sent: now, body: Body::Segment(segment) };
                cx.send(router, To::Relay(heir.relay), &message);
            }
        }
    }
}
