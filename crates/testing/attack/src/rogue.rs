//! A hostile host: it follows the trunk protocol, but sends arbitrary payloads over it.

use std::net::SocketAddr;

use trunk::{Endpoint, Event, Health, Payload, Payloads, Peer};
use wire::access::{Down, Epoch, State, Ticket, Up, VideoRequest};
use wire::{Header, Instant, Kind, LIFETIME, MAX_HEADER, Outbox, RelayId, VideoRate};

/// A hand-made caller, or a host that passes for a relay.
pub struct Rogue {
    /// Its trunks.
    pub endpoint: Endpoint,
    /// Its edge, if it is a caller; its latest caller, if it is a relay.
    pub access: Option<Peer>,
    /// Every payload that has come.
    pub heard: Vec<Vec<u8>>,
    /// The time at which it sends.
    pub now: Instant,
    pub(crate) epoch: Epoch,
}

impl Rogue {
    /// One that is in no [`World`](crate::World), so its owner must drive it.
    pub fn new(now: Instant, endpoint: Endpoint, access: Option<Peer>, incarnation: u32) -> Self {
        Self { endpoint, access, heard: Vec::new(), now, epoch: Epoch { incarnation, moves: 0 } }
    }

    /// Takes a datagram, and keeps its payloads.
    pub fn handle_datagram(&mut self, now: Instant, from: SocketAddr, datagram: &mut [u8]) {
        let mut payloads = Payloads::default();
        self.endpoint.handle_datagram(now, from, datagram, &mut payloads);
        self.heard.extend(payloads.iter().map(|(_, payload)| payload.to_vec()));
    }

    /// Runs its timers.
    pub fn advance(&mut self, now: Instant, out: &mut Outbox) {
        self.endpoint.advance(now, out);
        while let Some(event) = self.endpoint.poll_event() {
            if let Event::Greeted { id, .. } = event {
                self.endpoint.accept(now, id);
                self.access = Some(Peer::Access(id));
            }
        }
    }

    /// Whether its trunk to its edge works.
    pub fn is_connected(&self) -> bool {
        self.access.is_some_and(|edge| self.endpoint.health(edge) < Health::Silent)
    }

    /// Sends any payload.
    pub fn send(&mut self, to: Peer, head: &[u8], body: &[u8]) {
        let payload = Payload {
            sent_at: self.now.into(),
            deadline: self.now + LIFETIME,
            class: wire::TrafficClass::Audio,
            flow: 0,
            content: trunk::Content::Media,
            head,
            body,
        };
        self.endpoint.send(self.now, to, payload);
    }

    /// Sends a packet to a relay.
    pub fn pass(&mut self, to: RelayId, header: Header, body: &[u8]) {
        self.send(Peer::Relay(to), header.encode(&mut [0; MAX_HEADER]), body);
    }

    /// Sends a payload between caller and edge.
    pub fn say(&mut self, kind: Kind, body: &[u8]) {
        self.access.into_iter().for_each(|peer| self.send(peer, &[kind as u8], body));
    }

    /// Sends a message to its edge.
    pub fn tell(&mut self, message: &Up) {
        self.say(Kind::Signal, &wire::encode(message));
    }

    /// Asks the relay to be this caller's edge.
    pub fn attach(&mut self, ticket: Option<Ticket>, standby: Option<RelayId>) {
        self.epoch.moves += 1;
        self.tell(&Up::Attach {
            reception: None,
            is_failover: false,
            epoch: self.epoch,
            standby,
            ticket,
            hung_up: false,
            is_goodbye: false,
            last_mile: None,
            video: VideoRequest { video: VideoRate::MOST, ..VideoRequest::default() },
        });
    }

    /// Asks the relay to be this caller's standby.
    pub fn stand_by(&mut self) {
        self.epoch.moves += 1;
        self.tell(&Up::StandBy { epoch: self.epoch, wants_room: None });
    }

    /// The bodies of the payloads of one kind that its edge has sent.
    pub fn payloads(&self, kind: Kind) -> impl DoubleEndedIterator<Item = &[u8]> {
        let split = self.heard.iter().filter_map(|payload| payload.split_first());
        split.filter_map(move |(&first, body)| (Kind::from_byte(first) == Some(kind)).then_some(body))
    }

    /// Its edge's messages.
    pub fn messages(&self) -> impl DoubleEndedIterator<Item = Down> {
        self.payloads(Kind::Signal).map(|body| wire::decode(body).expect("an edge makes sense"))
    }

    /// Where its edge last said that the call stands.
    pub fn state(&self) -> Option<State> {
        self.messages()
            .rev()
            .find_map(|down| if let Down::Status { state, .. } = down { Some(state) } else { None })
    }

    /// Its ticket, if that was "admitted".
    pub fn ticket(&self) -> Option<Ticket> {
        if let State::Admitted { ticket, .. } = self.state()? { Some(ticket) } else { None }
    }
}
