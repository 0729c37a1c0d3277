//! The choice of a packet's next hop. Its header says where it is going, so the switch has no state of its own.
//!
//! It is given packets by the trunks, the edge and `reroute`, and hands each to a trunk's scheduler.
//!
//! - `forward`, `packet`: the next hop for one packet, and its deadline
//! - `drops`: the reasons for dropping a packet, and their counters
//! - `detour`: fast reroute round a suspect, failed or congested link
//! - `duplicates`: filtering second copies on the way to a caller
//! - `webrtc`: the last hop to a stock WebRTC client

mod detour;
mod drops;
mod duplicates;
mod forward;
mod packet;
mod webrtc;

use rustc_hash::FxHashMap;
use trunk::{AccessId, Payload, Peer};
use wire::access::{Down, State};
use wire::embedded::FromEdge;
use wire::reception::{Meter, Sample};
use wire::{Address, Header, Instant, Kind, Leg, Path, RelayId, SiteId, Span, Timestamp, TrafficClass};

pub use self::duplicates::Repeats;
pub use self::packet::Packet;
use crate::ice_agent::WebRtc;
use crate::links::Links;
use crate::load::CpuOverload;
use crate::neighbours::Neighbours;
use crate::outputs::{Outputs, To};
use crate::signal::{Envelope, Signal};
use crate::view::View;

/// How long a hop goes on repairing a packet that has no lifetime of its own: two tries on the longest link.
pub const SIGNAL_PATIENCE: Span = Span::from_millis(900);

pub type Ports = FxHashMap<Leg, Port>;

/// A caller that packets can be delivered to.
#[derive(Debug)]
pub struct Port {
    pub id: AccessId,
    /// It is reached through the ICE agent, and has no trunk.
    pub is_webrtc: bool,
    /// It runs in this process, and has no trunk.
    pub is_embedded: bool,
    pub last_packet: Instant,
    pub packets: u64,
    /// Only the edge of an admitted leg has one.
    pub meter: Option<PortMeter>,
    /// The duplicate filter. It is kept while the caller is sent video or copies, or if the way to it crosses a link.
    pub repeats: Option<Box<Repeats>>,
    /// The link to the caller has no capacity for its video, except at the minimum rate.
    pub is_thinned: bool,
    /// This relay has no capacity for the caller, so its video has lower priority.
    pub is_surplus: bool,
}

/// Measures the media that has crossed the overlay to a caller's edge.
#[derive(Debug, Default)]
pub struct PortMeter {
    pub meter: Meter,
    /// Some audio came only by fast reroute.
    pub is_rerouted: bool,
}

impl Port {
    fn measure(&mut self, now: Instant, Packet { header, sent_at, body, .. }: &Packet) {
        let Some(port) = &mut self.meter else { return };
        let read = match (self.is_webrtc, self.is_embedded) {
            (true, _) => Sample::rtp,
            (_, true) => Sample::numbered,
            _ => Sample::sealed,
        };
        let sample = read(header.kind, sent_at.at, body);
        let is_new = sample.is_some_and(|sample| port.meter.note(now, sample));
        let is_rerouted = header.class == TrafficClass::AudioProtection || header.detours > 0;
        port.is_rerouted |= is_new && header.kind == Kind::Audio && is_rerouted;
    }
}

/// What the choice of a next hop reads and changes.
pub struct Switch<'a> {
    pub view: &'a mut View,
    pub neighbours: &'a mut Neighbours,
    pub links: &'a mut Links,
    pub ports: &'a mut Ports,
    pub webrtc: &'a mut WebRtc,
    pub cpu_overload: &'a CpuOverload,
    pub out: &'a mut Outputs,
}

impl Switch<'_> {
    /// Sends a caller's packet, once for each header that the edge has written.
    pub fn originate(&mut self, now: Instant, sent_at: Timestamp, body: &[u8]) {
        for index in 0..self.out.headers.len() {
            self.forward(now, Packet { header: self.out.headers[index], sent_at, body, via: self.view.me });
        }
        self.out.headers.clear();
    }

    pub fn send_signal(&mut self, now: Instant, to: To, signal: Signal) {
        let me = self.view.me;
        let (address, path) = self.route(to);
        let mut header = Header::new(Kind::Signal, address, path);
        header.class =
            if matches!(to, To::Unassured(..)) { TrafficClass::BestEffort } else { signal.class() };
        header.link_state = signal.is_link_state() && !matches!(to, To::Neighbour(_));
        // Control for a neighbour is repeated anyway. Best effort has to wait its turn.
        let deadline = if header.class == TrafficClass::Control { now } else { now + SIGNAL_PATIENCE };
        let body = wire::encode(&Envelope { from: me, signal, lane: self.view.lane });
        let packet = Packet { header, sent_at: now.into(), body: &body, via: me };
        let fate = match to {
            To::Neighbour(neighbour) => self.pass(now, neighbour, packet, deadline),
            To::Routed(..) | To::Unassured(..) | To::Direct(..) => self.step(now, packet),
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
        if let Some(&leg) = self.webrtc.legs.get(&id) {
            return self.webrtc.agent.handle_signal(now, leg, message);
        } else if self.out.embedded.sessions.contains_key(&id) {
            return self.out.embedded.tell(id, FromEdge::Signal(message.clone()));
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
            link_state: false,
            head,
            body,
        };
        self.neighbours.endpoint.send(now, Peer::Access(id), payload);
    }

    fn route(&mut self, to: To) -> (Address, Path) {
        let here = self.view.me.site;
        let direct = |site| {
            if site == here { Path::at(here) } else { Path::new([here, site]).expect("two sites fit") }
        };
        let is_sound = |site: SiteId| {
            let link = self.view.table.link(here, site);
            link.works() && link.shed == 0 && link.penalty() == link.delay()
        };
        match to {
            To::Neighbour(relay) => (Address::Relay(relay.index), direct(relay.site)),
            To::Direct(site, address) if is_sound(site) => (address, direct(site)),
            To::Routed(site, address) | To::Unassured(site, address) if site == here => {
                (address, direct(site))
            }
            To::Routed(site, address) | To::Unassured(site, address) | To::Direct(site, address) => {
                (address, self.view.path_to(site))
            }
        }
    }
}
