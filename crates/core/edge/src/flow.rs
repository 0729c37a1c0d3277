//! What the edge writes in a leg's [flow](forward::flow), and reads back from it.

use forward::flow::{Copies, Entitlement, Flows, MediaPlan, Plan, Uplink};
use wire::VideoRate;

use super::phase::Tenure;
use super::route_state::RouteState;
use super::{CallLeg, ClientSession};

impl ClientSession {
    /// Brings the session's flow up to date. It must follow every change to the leg.
    pub fn write_flow(&self, flows: &mut Flows) {
        match (flows.at_mut(self.id), self.uplink_plan()) {
            (Some(flow), Some(plan)) => flow.uplink.get_or_insert_default().plan = plan,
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
        let route_state = self.route_state.as_ref().filter(|it| it.leads_to(peer.edge.site));
        let is_assured = !self.pass.is_stray && self.was_admitted();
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
            startup_copies: self.startup_copies,
            hedge: route_state.hedge(),
        }
    }
}
