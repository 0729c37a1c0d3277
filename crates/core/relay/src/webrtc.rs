//! Stock WebRTC parties. The [`ice::Agent`] speaks for each as the caller library would, and this connects it
//! to the edge, to the trunks' liveness detection, and to the agents of other relays.

use ice::{Action, Message};
use wire::{Address, Instant, Leg, RelayId, SiteId};

use crate::{Ending, Relay, sibling_watch, site_watch};
use forward::load::Chore;
use forward::parts::Parts;
use forward::signal::Signal;

impl Relay {
    /// What another relay would need in order to carry on the WebRTC party of `leg`, if this is its edge.
    pub fn party_state(&self, now: Instant, leg: Leg) -> Option<party::State> {
        self.parts.webrtc.agent.state(now, leg)
    }

    /// Takes a message from another relay's agent.
    pub(super) fn handle_ice_message(&mut self, now: Instant, from: RelayId, message: Message) {
        let parts = &mut self.parts;
        match message {
            Message::Missed { edge, asked } => {
                if let Some(trunk) = parts.neighbours.quality(edge) {
                    let answer = Message::Unheard { edge, asked, silence: now - trunk.heard };
                    parts.out.tell(from, Signal::Ice(answer));
                }
                return;
            }
            Message::Offer { leg, .. } => self.edge.share_page(now, parts, from, leg),
            Message::Ping(target) => return site_watch::answer_ping(parts, from, target),
            Message::Pong(target) => {
                self.edge.on_pong(now, from);
                return self.site_watch.on_pong(now, parts, target);
            }
            _ => {}
        }
        parts.webrtc.agent.handle_message(now, from, message);
    }

    /// Tells the agent which siblings have failed, and the callers too if their edge is the one that has `changed`.
    pub(super) fn review_siblings(&mut self, now: Instant, changed: RelayId) {
        let Parts { neighbours, webrtc, view, load, .. } = &mut self.parts;
        if load.own.is_busy() && neighbours.siblings.contains(&changed) && neighbours.has_failed(changed) {
            webrtc.agent.expect_backlog(now, view.lane.count(), |it| it != changed);
        }
        for &sibling in &neighbours.siblings {
            webrtc.agent.handle_sibling(now, sibling, neighbours.has_failed(sibling));
        }
        if neighbours.siblings.contains(&changed) && neighbours.has_failed(changed) {
            self.edge.on_sibling_failure(now, &mut self.parts, changed);
        }
    }

    /// Passes on the acknowledgements for which packets to parties may be waiting.
    pub(super) fn take_lease_renewals(&mut self, now: Instant) {
        while let Some(sibling) =
            self.parts.webrtc.agent.renewed_by(|it| Some(self.parts.neighbours.quality(it)?.confirmed))
        {
            self.parts.switch().read_trunk_for_agent(now, sibling);
            self.handle_signals(now);
        }
    }

    fn send_for_agent(&mut self, site: SiteId, to: Address, message: Message) {
        // One credential can be shown at every relay of the fleet.
        let is_assured = !self.parts.webrtc.agent.is_stray(site, to, &message);
        self.parts.out.signal_of_call(site, to, Signal::Ice(message), is_assured);
    }

    /// Carries out the agent's next action, and says whether there was one.
    #[inline(never)]
    pub(super) fn act_for_agent(&mut self, now: Instant) -> bool {
        let Self { edge, parts, .. } = self;
        match parts.webrtc.agent.poll_action() {
            None => return false,
            Some(Action::Arrived(claims)) => {
                for site in parts.view.directory.edge_sites(claims.homes[0], claims.leg.call) {
                    let link = parts.view.table.said(parts.view.me.site, site);
                    if link.works() {
                        parts.webrtc.agent.set_round_trip(site, link.delay() * 2);
                    }
                }
                edge.on_webrtc_arrival(now, parts, claims);
            }
            Some(Action::Troubled(leg, user, trouble)) => parts.out.note_trouble(now, leg, user, trouble),
            Some(Action::Renewed(claims)) => edge.on_webrtc_renewal(now, parts, claims),
            Some(Action::Home(leg, home)) => edge.on_webrtc_home(now, parts, leg, home),
            Some(Action::Denied(leg, user)) => edge.on_webrtc_denial(now, parts, leg, user),
            Some(Action::Signal(leg, signal)) => edge.on_webrtc_signal(now, parts, leg, signal),
            Some(Action::Release(media, packet)) => edge.on_webrtc_media(now, parts, media, &packet),
            Some(Action::WantsRoom(leg, successor)) => edge.ask_for_room(now, parts, leg, successor),
            Some(Action::Superseded(leg)) => edge.on_webrtc_superseded(now, parts, leg),
            Some(Action::Vanished(leg)) => edge.on_webrtc_departure(now, parts, leg, Ending::Vanished),
            Some(Action::Forgotten(claims, lead)) => edge.on_forgotten_lead(now, parts, claims, lead),
            Some(Action::Send { site, to, message }) => self.send_for_agent(site, to, message),
            Some(Action::Owes(leg)) => match parts.load.chores.try_now() {
                true => parts.webrtc.agent.send_owed_leads(leg),
                false => parts.load.chores.postpone(now, Chore::Leads(leg)),
            },
            Some(Action::Probe { sibling, unless_since }) => {
                sibling_watch::check_edge(now, parts, sibling, unless_since);
                self.sibling_watch.wake(now, parts);
            }
        }
        true
    }
}
