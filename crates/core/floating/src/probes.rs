//! The lease on one address. The routers are its only arbiter, so it needs no third relay.
//!
//! A relay sends a *probe* to the address through each router. One that comes back shows that the router sent the address
//! here at some moment in between.
//!
//! - To **get** the lease, a relay needs every router to do so for a whole [`LEASE`], and no claim of its own may take effect there meanwhile.
//! - To **keep** it, one router is enough. It lasts until a [`LEASE`] after the last such probe left.
//!
//! While one relay gets the lease, no probe of another comes back, so that one's lease has ended. This holds however the
//! routers disagree, and however late a claim takes effect. For a router to go away and come back unseen, this relay would
//! need a claim that takes effect after it was reported to be over.
//!
//! A router that is silent here may be serving a relay that this one has never heard of. So only the relay with the *title* may
//! leave it out. That is the last one to have had the lease, while it can show that no other has had every router since.

use std::net::IpAddr;

use wire::{Instant, Span};

/// How often a relay probes.
pub const INTERVAL: Span = Span::from_millis(10);

/// How long a probe is good for. Two in a row may be lost.
pub const LEASE: Span = Span::from_millis(40);

/// A probe vouches for the packets that come until this long after it left, by when the next is usually back. Later ones wait.
/// So an heir need drop only what came this long after its claim, and not a whole [`LEASE`].
pub const HORIZON: Span = Span::from_millis(15);

/// A router has shown something once it has done so for this long: four messages.
const SHOWN: Span = Span(3 * INTERVAL.0);

/// Messages that have come back with no gap of a [`LEASE`].
#[derive(Clone, Copy)]
struct Series {
    /// When the first arrived, and when the last was sent.
    began: Instant,
    last: Instant,
}

fn extend(series: &mut Option<Series>, now: Instant, sent: Instant) {
    *series = Some(match series.filter(|it| it.is_alive(now)) {
        Some(it) => Series { last: it.last.max(sent), ..it },
        None => Series { began: now, last: sent },
    });
}

impl Series {
    fn is_alive(self, now: Instant) -> bool {
        now < self.last + LEASE
    }
}

struct Router {
    ip: IpAddr,
    probes: Option<Series>,
    loops: Option<Series>,
    /// A probe that left before this may have come back before a claim took effect.
    counted_from: Instant,
    /// When the last probe left that has come back, whether or not it counts.
    returned: Option<Instant>,
}

impl Router {
    fn is_elsewhere(&self, now: Instant) -> bool {
        self.worked_at(now).is_some_and(|at| self.returned.is_none_or(|returned| at >= returned + SHOWN))
    }

    fn works(&self, now: Instant) -> bool {
        self.loops.is_some_and(|it| it.is_alive(now))
    }

    /// When the last loop was sent, if it has worked for long enough to have brought any sibling's reports too.
    fn worked_at(&self, now: Instant) -> Option<Instant> {
        self.loops.filter(|it| it.is_alive(now) && it.last + INTERVAL > it.began + SHOWN).map(|it| it.last)
    }
}

/// A time in which no other relay can have had the address from every router for a [`LEASE`]. It lasts while probes come back,
/// and through a gap in which this relay claims nothing: a router that sends the address here afterwards has never turned away.
#[derive(Clone, Copy)]
struct Tenure {
    since: Instant,
    has_title: bool,
}

#[derive(Default)]
pub struct Probes {
    routers: Vec<Router>,
    tenure: Option<Tenure>,
    /// When the latest probe that has come back stops being good.
    until: Instant,
    /// Since when it has had the lease, with no lapse.
    leased_from: Option<Instant>,
    /// The reports to which every sibling has answered with a [promise](crate::promises).
    promised: Option<Series>,
}

impl Probes {
    pub fn set_routers(&mut self, ips: impl Iterator<Item = IpAddr>) {
        let mut former = std::mem::take(&mut self.routers);
        for ip in ips {
            let known = former.iter().position(|it| it.ip == ip).map(|index| former.swap_remove(index));
            self.routers.push(known.unwrap_or(Router {
                ip,
                probes: None,
                loops: None,
                counted_from: Instant(0),
                returned: None,
            }));
        }
    }

    pub fn routers(&self) -> impl Iterator<Item = IpAddr> {
        self.routers.iter().map(|it| it.ip)
    }

    pub fn silent_routers(&self, now: Instant) -> impl Iterator<Item = IpAddr> {
        self.routers.iter().filter(move |it| !it.works(now)).map(|it| it.ip)
    }

    pub fn working_router(&self, now: Instant) -> Option<IpAddr> {
        self.routers.iter().find(|it| it.works(now)).map(|it| it.ip)
    }

    /// Ends the lease if it has run out, and says whether it just has. Call this before all else that happens `now`.
    /// A claim of this relay may take effect until `claiming_until`.
    pub fn lapse(&mut self, now: Instant, claiming_until: Instant) -> bool {
        self.tenure.take_if(|_| now.min(claiming_until) >= self.until);
        now >= self.until && self.leased_from.take().is_some()
    }

    pub fn on_probe(&mut self, now: Instant, router: IpAddr, sent: Instant) {
        if let Some(router) = self.routers.iter_mut().find(|it| it.ip == router)
            && (sent..sent + LEASE).contains(&now)
        {
            router.returned = router.returned.max(Some(sent));
            if sent >= router.counted_from {
                extend(&mut router.probes, now, sent);
            }
            self.until = self.until.max(sent + LEASE);
            self.tenure.get_or_insert(Tenure { since: now, has_title: false });
        }
    }

    /// Every sibling has promised, in answer to what this relay had `sent` by then.
    pub fn on_promised(&mut self, now: Instant, sent: Instant) {
        if (sent..sent + LEASE).contains(&now) {
            extend(&mut self.promised, now, sent);
            // Without the lease that would hide a gap in its tenure, and keep the heir waiting.
            self.leased_from.inspect(|_| self.until = self.until.max(sent + LEASE));
        }
    }

    /// Since when its siblings have promised, if that is long enough for any lease of theirs to have ended.
    pub fn promised_since(&self, now: Instant) -> Option<Instant> {
        self.promised.filter(|it| it.is_alive(now) && it.last >= it.began + LEASE).map(|it| it.began)
    }

    /// Gets the lease by promises that began `since`.
    pub fn lease_by_promises(&mut self, now: Instant, since: Instant) {
        (self.leased_from, self.tenure) = (Some(since + LEASE), Some(Tenure { since: now, has_title: true }));
        self.until = self.promised.map_or(self.until, |it| self.until.max(it.last + LEASE));
    }

    /// Whether the last probes have failed to come back, from every router.
    pub fn are_lost(&self, now: Instant) -> bool {
        self.routers.iter().all(|it| it.returned.is_none_or(|sent| now >= sent + HORIZON))
    }

    pub fn on_loop(&mut self, now: Instant, router: IpAddr, sent: Instant) {
        if let Some(router) = self.routers.iter_mut().find(|it| it.ip == router)
            && (sent..sent + LEASE).contains(&now)
        {
            extend(&mut router.loops, now, sent);
        }
    }

    /// This relay asks the routers for the address, which could hide a time in which it was another's.
    ///
    /// A router that sends it elsewhere shows when the claim has taken effect. Any other counts only once the claim is over.
    /// So do all if the `last` claim was over less than a lease ago: that may have worked though its probes were lost, and the
    /// former holder's lease may still run.
    pub fn on_claim(&mut self, now: Instant, last: Instant) {
        for router in &mut self.routers {
            let shows_effect = router.is_elsewhere(now) && now >= last + LEASE;
            router.counted_from = if shows_effect { now } else { Instant::NEVER };
            router.probes = None;
        }
    }

    pub fn on_claimed(&mut self, now: Instant) {
        self.routers.iter_mut().for_each(|it| it.counted_from = it.counted_from.min(now));
    }

    /// Forgets the lease and the probes, so that a later term must get its own.
    pub fn forget(&mut self, now: Instant) {
        (self.leased_from, self.tenure, self.promised, self.until) = (None, None, None, self.until.min(now));
        self.routers
            .iter_mut()
            .for_each(|it| (it.probes, it.counted_from) = (None, it.counted_from.max(now)));
    }

    /// Since when every router that works has sent the address here, and until when that is known.
    fn agreement(&self, now: Instant) -> Option<Series> {
        let here = |it: &Router| it.probes.filter(|it| it.is_alive(now));
        let counted = self.routers.iter().filter(|it| it.works(now) || here(it).is_some());
        counted
            .map(here)
            .reduce(|a, b| Some(Series { began: a?.began.max(b?.began), last: a?.last.min(b?.last) }))?
    }

    /// Since when the address has been here, by every router that works.
    pub fn here_since(&self, now: Instant) -> Option<Instant> {
        self.agreement(now).map(|it| it.began)
    }

    /// Whether the address is here, and no silent router can be keeping another relay's lease alive.
    pub fn is_undisputed(&self, now: Instant) -> bool {
        self.here_since(now).is_some() && (self.is_unanimous(now) || self.has_title())
    }

    fn has_title(&self) -> bool {
        self.tenure.is_some_and(|it| it.has_title)
    }

    /// When its tenure began.
    pub fn tenure(&self) -> Option<Instant> {
        self.tenure.map(|it| it.since)
    }

    /// Gives the title up, if the lease has ended and another relay's tenure had begun `by` a time before that.
    pub fn pass_title(&mut self, now: Instant, by: Instant) -> bool {
        self.tenure.take_if(|it| it.has_title && by < self.until && self.until <= now).is_some()
    }

    /// Takes the title that was passed to the tenure which began `since`, if that still lasts.
    pub fn take_title(&mut self, since: Instant) {
        self.tenure.iter_mut().for_each(|it| it.has_title |= it.since == since);
    }

    fn is_unanimous(&self, now: Instant) -> bool {
        self.routers.iter().all(|it| it.probes.is_some_and(|it| it.is_alive(now)))
    }

    /// Gets the lease on an address that [is undisputed](Self::is_undisputed), if it has been here for long enough.
    pub fn try_lease(&mut self, now: Instant) {
        let agreed = self.agreement(now).filter(|it| it.last >= it.began + LEASE);
        // A silent router may have kept another relay's lease alive until just now.
        let from = agreed.map(|it| if self.is_unanimous(now) { it.began + LEASE } else { now });
        self.leased_from = self.leased_from.or(from);
        self.tenure.iter_mut().for_each(|it| it.has_title |= from.is_some());
    }

    pub fn leased_from(&self) -> Option<Instant> {
        self.leased_from
    }

    pub fn until(&self) -> Instant {
        self.until
    }

    /// The latest moment at which this relay could hear a sibling that reaches any router, if it still can.
    pub fn fully_connected_at(&self, now: Instant) -> Option<Instant> {
        self.routers.iter().map(|it| it.worked_at(now)).min()?
    }

    /// The latest moment at which it could hear one that reaches them all.
    pub fn connected_at(&self, now: Instant) -> Option<Instant> {
        self.routers.iter().filter_map(|it| it.worked_at(now)).max()
    }

    /// Whether a router has just sent the address here.
    pub fn is_partly_here(&self, now: Instant) -> bool {
        now + LEASE < self.until + INTERVAL * 2
    }

    /// Whether a router that works does not send the address here.
    pub fn is_elsewhere(&self, now: Instant) -> bool {
        self.routers.iter().any(|it| it.is_elsewhere(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUTERS: [IpAddr; 2] =
        [IpAddr::V4(std::net::Ipv4Addr::new(10, 0, 0, 1)), IpAddr::V4(std::net::Ipv4Addr::new(10, 0, 0, 2))];

    /// The first router already sends the address here, and the second does from 60 ms on. A claim is made at 50 ms, and is
    /// over at 150. Until then the first could turn to another relay and back, between two probes.
    #[test]
    fn a_router_that_had_the_address_here_before_a_claim_counts_only_once_that_is_over() {
        let mut probes = Probes::default();
        probes.set_routers(ROUTERS.into_iter());
        for ms in (0..300).step_by(10) {
            let now = Instant(0) + Span::from_millis(ms);
            if ms == 150 {
                probes.on_claimed(now);
            }
            ROUTERS.into_iter().for_each(|it| probes.on_loop(now, it, now));
            ROUTERS
                .into_iter()
                .take(if ms < 60 { 1 } else { 2 })
                .for_each(|it| probes.on_probe(now, it, now));
            if ms == 50 {
                probes.on_claim(now, Instant(0));
            }
            if probes.is_undisputed(now) {
                probes.try_lease(now);
            }
        }
        assert_eq!(probes.leased_from(), Some(Instant(150_000) + LEASE));
    }

    /// A claim was over at 85 ms, and has worked, but the probes are lost. A second is made at 100, and is over at 150. The router
    /// turns to the former holder, which renews its lease, and back by that claim, between the probes of 110 and 140.
    #[test]
    fn a_claim_that_closely_follows_another_counts_only_once_it_is_over() {
        let (mut probes, at) = (Probes::default(), |ms| Instant(0) + Span::from_millis(ms));
        probes.set_routers(ROUTERS.into_iter().take(1));
        for ms in (0..300).step_by(10) {
            probes.on_loop(at(ms), ROUTERS[0], at(ms));
            match ms {
                100 => probes.on_claim(at(ms), at(85)),
                150 => probes.on_claimed(at(ms)),
                _ => {}
            }
            if ms == 110 || ms >= 140 {
                probes.on_probe(at(ms), ROUTERS[0], at(ms));
            }
            if probes.is_undisputed(at(ms)) {
                probes.try_lease(at(ms));
            }
        }
        assert_eq!(probes.leased_from(), Some(at(150) + LEASE));
    }
}
