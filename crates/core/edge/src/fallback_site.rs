//! Choosing a fallback site: where a caller should attach while its home site is dark.
//!
//! A caller with no other relay at home turns to the nearest site on the map, knowing nothing of the links or of the
//! other party. From there the call may be too slow. Its edge has the link state, so it advises a better site: in
//! advance while the caller is at home, or afterwards if the caller had to choose without advice.

use routing::{FallbackSite, SiteBandwidthModel, Trip};
use wire::access::Down;
use wire::{Directory, SiteId, Span};

use super::{CallLeg, Context};
use forward::view::View;

/// The share of a link that callers may fill when they fail over together. Their replays need the rest.
const FITTING: f64 = 0.7;

/// The time between repeats of the advice: enough for a caller to dial that site, and to report it.
const REPEAT: Span = Span::from_secs(1);

impl CallLeg {
    /// Whether this edge's callers would overload this leg's fallback site or the link to it, if they all failed over to it.
    pub fn is_fallback_site_narrow(&self, cx: &Context) -> bool {
        let usable = |site| {
            let link = cx.view.directory.capacity(self.pass.homes[0], site);
            // A move to a sibling adds nothing to this site.
            let relays = (site != cx.view.me.site).then(|| SiteBandwidthModel::of(&cx.view.directory, site));
            relays.map_or(link, |it| link.min(it.site.capacity)).scaled(FITTING)
        };
        self.fallback_site(cx)
            .is_some_and(|site| cx.edge_state.load.staying() * cx.view.lanes() > usable(site))
    }

    /// Advises the caller of a better fallback site, repeatedly until its edge and standby show that it has moved.
    pub fn advise_fallback_site(&mut self, cx: &mut Context) {
        let ([home, far_home], here) = (self.pass.homes, cx.view.me.site);
        let is_new = self.awaits_remote_access().is_some();
        if !(is_new || self.route_state.is_some()) || cx.now < self.next_advice {
            return;
        }
        let next = self.fallback_site(cx).filter(|_| !is_new);
        let mut chosen = Some(here).filter(|&here| here != home).into_iter().chain(next).peekable();
        if chosen.peek().is_none() {
            return self.has_no_fallback_site &= self.location.standby.is_none();
        }
        let last_mile = self.access_delay(cx) - cx.view.table.said(home, here).delay();
        let (to, access) = match self.contact.peer.map(|peer| (peer.location.edge.site, peer.last_mile_delay))
        {
            Some((site, access)) if far_home != home && site != home => (site, last_mile + access),
            _ => (far_home, last_mile * 2),
        };
        let trip = Trip { from: home, access, age_error: self.age_error(cx), ..self.trip(cx, to) };
        let trip = trip.within(self.call_deadline());
        let mut others: Vec<_> = self.other_sites(&cx.view.directory).collect();
        others.retain(|&site| site == to || cx.view.signal_paths().cost_to(site).is_some());
        for site in chosen {
            let Some(fallback_site) = cx.view.planner().fallback_site(trip, site, others.iter().copied())
            else {
                continue;
            };
            self.has_no_fallback_site = fallback_site == FallbackSite::Hopeless && here == home;
            if let FallbackSite::Rather(site) = fallback_site {
                // A new call is held back the first time, so that it can begin at the better site.
                if is_new && self.next_advice == self.started {
                    self.postpone_remote_access(cx.now + REPEAT);
                }
                self.next_advice = cx.now + REPEAT;
                return cx.out.tell_caller(self.id, Down::FallbackSite(site));
            }
        }
    }

    /// The site that the caller would turn to, unless that is its home. A young call may have no standby yet.
    fn fallback_site(&self, cx: &Context) -> Option<SiteId> {
        let (home, View { me, directory, table, .. }) = (self.pass.homes[0], &*cx.view);
        match self.location.standby {
            Some(standby) => Some(standby.site).filter(|&site| site != home),
            None if me.site != home || !cx.neighbours.siblings.is_empty() => None,
            None => self.other_sites(directory).find(|&site| table.said(home, site).works()),
        }
    }

    /// The sites that the caller's credential offers, other than its home.
    fn other_sites(&self, directory: &Directory) -> impl Iterator<Item = SiteId> {
        let offered = directory.edge_sites(self.pass.guessed_home, self.pass.leg.call);
        offered.filter(|&site| site != self.pass.homes[0])
    }
}
