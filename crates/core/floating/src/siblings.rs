//! What the other relays of an address have reported.

use std::collections::BTreeMap;

use wire::{Drained, Instant, RelayId, Span};

use crate::message::{Fitness, Report, Stamp, Standing};

/// A relay that has not been heard for this long has failed. It outlasts the stalls of a noisy machine.
const SILENCE: Span = Span::from_millis(150);

/// A new run is believed once it echoes a report that is at most this old. Before that it may be a replay.
const FRESH: Span = Span::from_secs(1);

/// A relay that the directory does not list for the address is forgotten after this silence.
const FORGOTTEN: Span = Span::from_secs(10);

/// A sibling's latest report.
#[derive(Clone, Copy)]
pub struct Heard {
    pub run: u64,
    sent: Instant,
    pub report: Report,
    /// It was written between these two times, by this relay's clock.
    pub after: Instant,
    pub at: Instant,
    /// When this relay sent the last report that it has answered with a promise.
    promised: Option<Instant>,
    /// Since when it has been as fit as now, with no silence.
    pub steady_since: Instant,
}

impl Heard {
    pub fn is_recent(&self, now: Instant) -> bool {
        now < self.at + SILENCE
    }

    pub fn is_leased(&self) -> bool {
        matches!(self.report.standing, Standing::Holder { is_leased: true, .. })
    }

    pub fn is_on_trial(&self) -> bool {
        matches!(self.report.standing, Standing::Holder { is_on_trial: true, .. })
    }

    /// Whether it could take an appointment as the heir.
    pub fn is_free(&self) -> bool {
        !matches!(self.report.standing, Standing::Holder { .. })
    }

    /// A time by this relay's clock that is no earlier than `theirs`, by the sibling's.
    pub fn at_latest(&self, theirs: Instant) -> Instant {
        self.at - (self.sent - theirs)
    }
}

#[derive(Default)]
pub struct Sibling {
    pub heard: Option<Heard>,
    /// What to echo to it.
    pub stamp: Option<Stamp>,
    pub last_told: Option<Instant>,
    /// Its last report that this relay has answered with a [promise](crate::promises).
    pub promised: Option<Stamp>,
    /// An earlier directory listed it, so it may have the records. It is asked until then, even if it does not answer.
    asked_until: Instant,
}

/// The relays of one address.
#[derive(Default)]
pub struct Siblings {
    /// As the directory lists them, best first. This relay is usually one.
    order: Vec<RelayId>,
    drained: Vec<RelayId>,
    /// The listed ones, without this relay, and any that still holds the address from an earlier directory.
    pub all: BTreeMap<RelayId, Sibling>,
}

impl Siblings {
    pub fn follow(&mut self, me: RelayId, order: Vec<RelayId>, drained: &Drained) {
        self.drained = order.iter().copied().filter(|&it| drained.has_relay(it)).collect();
        order.iter().filter(|&&it| it != me).for_each(|&it| _ = self.all.entry(it).or_default());
        self.order = order;
    }

    /// Adds the relays that the last directory listed for the address.
    pub fn ask_former(&mut self, now: Instant, relays: impl Iterator<Item = RelayId>) {
        relays.for_each(|it| self.all.entry(it).or_default().asked_until = now + FORGOTTEN);
    }

    pub fn forget_unlisted(&mut self, now: Instant) {
        let is_heard =
            |it: &Sibling| now < it.asked_until || it.heard.is_some_and(|it| now < it.at + FORGOTTEN);
        self.all.retain(|relay, it| self.order.contains(relay) || is_heard(it) || it.stamp.take().is_some());
    }

    /// Has each get a report at once.
    pub fn tell_all(&mut self) {
        self.all.values_mut().for_each(|it| it.last_told = None);
    }

    /// A relay's place in the succession. One that is not listed comes last.
    pub fn rank(&self, relay: RelayId) -> usize {
        self.order.iter().position(|&it| it == relay).unwrap_or(self.order.len())
    }

    pub fn is_listed(&self, relay: RelayId) -> bool {
        self.order.contains(&relay)
    }

    /// Takes a report, and returns it unless it is old or may be a replay.
    pub fn on_report(
        &mut self,
        now: Instant,
        own_run: u64,
        from: RelayId,
        (run, sent): Stamp,
        mut report: Report,
    ) -> Option<Heard> {
        if report.is_fit {
            report.fitness = Fitness::Fit;
        }
        let sibling = self.all.entry(from).or_default();
        let before = sibling.heard.filter(|it| it.run == run);
        if before.is_some_and(|it| sent <= it.sent) {
            return None;
        }
        sibling.stamp = Some((run, sent));
        let echoed = report.echo.filter(|&(run, at)| run == own_run && at <= now).map(|(_, at)| at);
        let after = match before {
            Some(before) => echoed.unwrap_or_default().max(before.after),
            // A late report of a run that has ended must not displace the next run's.
            None => echoed.filter(|&at| now < at + FRESH && sibling.heard.is_none_or(|it| at >= it.at))?,
        };
        let steady_since = before
            .filter(|it| it.is_recent(now) && it.report.fitness == report.fitness)
            .map_or(now, |it| it.steady_since);
        let promised = echoed.filter(|_| report.promises).or(before.and_then(|it| it.promised));
        sibling.heard = Some(Heard { run, sent, report, after, at: now, promised, steady_since });
        sibling.heard
    }

    pub fn heard(&self, relay: RelayId) -> Option<&Heard> {
        self.all.get(&relay)?.heard.as_ref()
    }

    /// The latest time by which this relay had sent a report that each sibling has answered with a promise.
    pub fn promised_at(&self) -> Option<Instant> {
        self.all.values().map(|it| it.heard?.promised).min()?
    }

    /// Those that have not failed.
    pub fn recent(&self, now: Instant) -> impl Iterator<Item = (RelayId, &Heard)> {
        self.all
            .iter()
            .filter_map(move |(&relay, it)| Some((relay, it.heard.as_ref().filter(|it| it.is_recent(now))?)))
    }

    /// The highest fitness that the directory allows a relay.
    pub fn listed_fitness(&self, relay: RelayId) -> Fitness {
        match (self.is_listed(relay), self.drained.contains(&relay)) {
            (false, _) => Fitness::Leaving,
            (true, true) => Fitness::Drained,
            (true, false) => Fitness::Fit,
        }
    }

    /// A sibling's fitness, by its own word and by this relay's directory.
    pub fn fitness(&self, relay: RelayId) -> Fitness {
        self.heard(relay).map_or(Fitness::Unfit, |it| it.report.fitness.min(self.listed_fitness(relay)))
    }

    /// Those that could be heirs, best first.
    pub fn candidates(&self, now: Instant) -> impl Iterator<Item = (RelayId, &Heard)> {
        [Fitness::Fit, Fitness::Drained, Fitness::Leaving].into_iter().flat_map(move |fitness| {
            let heard = self.order.iter().filter_map(|&relay| Some((relay, self.heard(relay)?)));
            heard.filter(move |&(relay, it)| it.is_recent(now) && self.fitness(relay) == fitness)
        })
    }
}
