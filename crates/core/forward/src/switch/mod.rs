//! The choice of a packet's next hop. Its header says where it is going, so the switch has no state of its own.
//!
//! It is given packets by the trunks, the edge and `reroute`, and hands each to a trunk's scheduler.
//!
//! - `ingress`: a party's packets, which get their headers from its flow
//! - `forward`, `packet`: the next hop for one packet, and its deadline
//! - `drops`: the reasons for dropping a packet, and their counters
//! - `detour`: fast reroute round a suspect, failed or congested link
//! - `webrtc`: the last hop to a stock WebRTC client

mod detour;
mod drops;
mod forward;
mod ingress;
mod packet;
mod webrtc;

use trunk::{AccessId, Content, Payload, Peer};
use wire::access::{Down, State};
use wire::{Address, Header, Instant, Kind, Path, RelayId, SiteId, Span, TrafficClass};

pub use self::ingress::Punt;
pub use self::packet::Packet;
use crate::flow::{Access, Flows};
use crate::ice_agent::WebRtc;
use crate::links::Links;
use crate::load::CpuOverload;
use crate::neighbours::Neighbours;
use crate::outputs::{Outputs, To};
use crate::signal::{Envelope, Signal};
use crate::view::View;

/// How long a hop goes on repairing a packet that has no lifetime of its own: two tries on the longest link.
pub const SIGNAL_PATIENCE: Span = Span::from_millis(900);

/// What the choice of a next hop reads and changes.
pub struct Switch<'a> {
    pub view: &'a mut View,
    pub neighbours: &'a mut Neighbours,
    pub links: &'a mut Links,
    pub flows: &'a mut Flows,
    pub webrtc: &'a mut WebRtc,
    pub cpu_overload: &'a CpuOverload,
    pub out: &'a mut Outputs,
}

impl Switch<'_> {
    pub fn send_signal(&mut self, now: Instant, to: To, signal: Signal) {
        let me = self.view.me;
        if matches!(to, To::Routed(site, Address::Relay(index)) if me == RelayId { site, index }) {
            return self.out.inbox.push_back(Envelope { from: me, signal, lane: self.view.lane });
        }
        let Some((address, path)) = self.route(to) else { return };
        let mut header = Header::new(Kind::Signal, address, path);
        header.class =
            if matches!(to, To::Unassured(..)) { TrafficClass::BestEffort } else { signal.class() };
        header.link_state = signal.is_link_state() && !matches!(to, To::Neighbour(_));
        // Control for a neighbour is repeated anyway. Best effort has to wait its turn.
        let deadline = if header.class == TrafficClass::Control { now } else { now + SIGNAL_PATIENCE };
        let body = wire::encode(&Envelope { from: me, signal, lane: self.view.lane });
        let packet = Packet { header, sent_at: now.into(), body: &body, via: me };
        let fate = match to {
            To::Neighbour(neighbour) => self.pass(now, neighbour, &packet, deadline),
            To::Routed(..) | To::Unassured(..) | To::Direct(..) | To::Round(..) => self.step(now, &packet),
        };
        self.count(fate);
    }

    /// Sends another relay's signal on to a `sibling`.
    pub fn pass_on(&mut self, now: Instant, sibling: RelayId, envelope: &Envelope) {
        let header = Header::new(Kind::Signal, Address::Relay(sibling.index), Path::at(sibling.site));
        let (header, body) = (Header { class: envelope.signal.class(), ..header }, &wire::encode(envelope));
        self.forward(now, Packet { header, sent_at: now.into(), body, via: self.view.me });
    }

    pub fn send_to_caller(&mut self, now: Instant, id: AccessId, message: &Down) {
        match self.flows.at(id) {
            Some(flow) if flow.access == Access::Ice => {
                return self.webrtc.agent.handle_signal(now, flow.leg, message);
            }
            Some(flow) if flow.access == Access::Turn => {
                return self.out.embedded.tell(flow, message.clone());
            }
            _ => {}
        }
        let class = match message {
            Down::Mail(_) | Down::Status { state: State::Waiting | State::Refused(_), .. } => {
                TrafficClass::BestEffort
            }
            _ => TrafficClass::Control,
        };
        let (head, body) = (&[Kind::Signal as u8], &wire::encode(message));
        let payload = Payload {
            sent_at: now.into(),
            deadline: now + SIGNAL_PATIENCE,
            class,
            flow: id.slot() as u32,
            content: Content::Control,
            head,
            body,
        };
        self.neighbours.endpoint.send(now, Peer::Access(id), payload);
    }

    fn route(&mut self, to: To) -> Option<(Address, Path)> {
        let here = self.view.me.site;
        let direct = |site| {
            if site == here { Path::at(here) } else { Path::new([here, site]).expect("two sites fit") }
        };
        let is_sound = |site: SiteId| {
            let link = self.view.table.link(here, site);
            link.works() && link.shed == 0 && link.penalty() == link.delay()
        };
        Some(match to {
            To::Round(site, address) => (address, self.links.way_round(self.view, site, site, 0)?),
            To::Neighbour(relay) => (Address::Relay(relay.index), direct(relay.site)),
            To::Direct(site, address) if is_sound(site) => (address, direct(site)),
            To::Routed(site, address) | To::Unassured(site, address) if site == here => {
                (address, direct(site))
            }
            To::Routed(site, address) | To::Unassured(site, address) | To::Direct(site, address) => {
                (address, self.view.path_to(site))
            }
        })
    }
}
