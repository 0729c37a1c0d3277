//! What the edge writes in a leg's [flow](forward::flow), and reads back from it.

use forward::flow::{Copies, Entitlement, Flows, MediaPlan, Plan, Uplink};
use wire::{Location, Path, RelayId, Route, VideoRate};

use super::pass::Pass;
use super::phase::Tenure;
use super::route_state::RouteState;
use super::{CallLeg, ClientSession};

impl ClientSession {
    /// Brings the session's flow up to date. It must follow every change to the leg.
    pub fn write_flow(&self, flows: &mut Flows) {
        match (flows.at_mut(self.id), self.uplink_plan()) {
            (Some(flow), Some(plan)) => flow.follow(plan),
            (Some(flow), None) => flow.uplink = None,
            (None, _) => {}
        }
    }

    pub fn is_flow_current(&self, flows: &Flows) -> bool {
        let written = flows.at(self.id).map(|flow| flow.uplink.as_ref().map(|uplink| uplink.plan));
        written == Some(self.uplink_plan())
    }

    /// The plan of its flow's uplink, if it should have an uplink.
    fn uplink_plan(&self) -> Option<Option<Plan>> {
        self.call_leg
            .as_deref()
            .map(CallLeg::flow_plan)
            .or_else(|| Some(Some(self.early_audio.as_ref()?.plan)))
    }
}

impl Pass {
    /// Where to send for the other party, if it was `last` at the home of both, which this one has left for relay `me`.
    ///
    /// That home may be dark. Both parties have the same fallback relay, so the packet is delivered here. If the other party
    /// has no session here, it goes on to the edge at home.
    pub(super) fn meeting(&self, me: RelayId, last: Location) -> Option<Location> {
        let has_left_both = self.homes == [last.edge.site; 2] && me.site != last.edge.site;
        has_left_both.then_some(Location { edge: me, standby: Some(last.edge) })
    }
}

impl CallLeg {
    /// What the party has sent since it attached.
    pub fn uplink<'a>(&self, flows: &'a Flows) -> Option<&'a Uplink> {
        flows.at(self.id)?.uplink.as_ref()
    }

    /// Notes whether more of the party's packets have been policed, which it is told in its next status.
    pub fn read_flow(&mut self, flows: &Flows) {
        if let Some(uplink) = self.uplink(flows).filter(|uplink| uplink.policed != self.policed) {
            (self.policed, self.over_rate, self.has_news) = (uplink.policed, uplink.over_rate, true);
        }
    }

    fn flow_plan(&self) -> Option<Plan> {
        let peer = self.contact.peer.as_ref()?.location;
        let is_assured = !self.pass.is_stray && self.was_admitted();
        if let Some(peer) = self.pass.meeting(self.location.edge, peer).filter(|_| self.contact.is_hearsay())
        {
            let route = Route { primary: Path::at(peer.edge.site), backup: None };
            let media =
                self.route_state.as_ref().map(|it| MediaPlan { route, hedge: None, ..self.media_plan(it) });
            return Some(Plan { peer, is_assured, media });
        }
        let route_state = self.route_state.as_ref().filter(|it| it.leads_to(peer.edge.site));
        Some(Plan { peer, is_assured, media: route_state.map(|it| self.media_plan(it)) })
    }

    fn media_plan(&self, route_state: &RouteState) -> MediaPlan {
        MediaPlan {
            route: route_state.route,
            video: route_state.video,
            is_minimal: self.allowed_video().video <= VideoRate::LEAST,
            entitlement: match self.tenure {
                Tenure::Held if route_state.is_reserved => Entitlement::Reserved,
                Tenure::Held => Entitlement::Unreserved,
                Tenure::Lapsed => Entitlement::Lapsed,
                Tenure::Preempted => Entitlement::Preempted,
            },
            copies: match (route_state.is_audio_doubled, route_state.skips_copies) {
                (false, _) => Copies::None,
                (true, true) => Copies::EveryOther,
                (true, false) => Copies::All,
            },
            copies_video: route_state.is_video_doubled,
            startup_copies: self.startup_copies,
            hedge: route_state.hedge(),
        }
    }
}
