//! An edge with real trunks and a scripted mind, and the overlay behind it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use trunk::{AccessId, Endpoint, Health, Payload, Payloads, Peer};
use wire::access::{Down, Epoch, Reason, Refusal, State, Ticket, Up, VideoStatus};
use wire::mail::Request;
use wire::sightings::Sightings;
use wire::{Claims, Directory, Identity, Instant, Kind, LIFETIME, Party, RelayId, Secret, Span, Timestamp};

pub fn identity(id: RelayId) -> Identity {
    Identity::new(&Secret([id.site.0 * 16 + id.index; 32]))
}

/// A payload on its way across the overlay.
#[derive(Clone)]
pub struct Packet {
    pub to: Party,
    pub sent_at: Timestamp,
    pub payload: Vec<u8>,
}

/// What all edges know at once, since there is no overlay here to spread it.
#[derive(Default)]
pub struct Fleet {
    /// What is reserved for each party.
    pub video: wire::VideoRate,
    /// The most video that each has asked to be sent.
    pub receivable: [Option<wire::VideoRate>; 2],
    /// Each party's edge and standby.
    pub locations: [Option<(RelayId, Option<RelayId>)>; 2],
    pub hung_up: [bool; 2],
    pub denied: [bool; 2],
    /// Until then, edges do not tell a party unasked that it is denied.
    pub sweeps_at: Instant,
    /// Only a ticket lets such a party in, but it can still use the mailbox.
    pub expired: [bool; 2],
    pub packets: Vec<Packet>,
    pub requests: Vec<(Party, Request)>,
    /// The proxy that each party last asked, and one that passes nothing on.
    pub proxies: [u8; 2],
    pub stopped_proxy: Option<u8>,
    /// No relay tells an incarnation of another, as none of 0.2.0 does.
    pub ignores_introductions: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Mood {
    #[default]
    Willing,
    /// Draining or full.
    Elsewhere,
    Refusing(Reason),
    /// It keeps callers waiting.
    Undecided,
}

struct ClientSession {
    party: Party,
    /// Present while this is its edge.
    epoch: Option<Epoch>,
    admitted: bool,
    dismissed: bool,
    introduced: Option<u32>,
}

pub struct Edge {
    pub id: RelayId,
    pub trunks: Endpoint,
    pub mood: Mood,
    clients: BTreeMap<AccessId, ClientSession>,
    revision: u32,
    sightings: [Sightings; 2],
}

impl Edge {
    pub fn new(now: Instant, id: RelayId, directory: Arc<Directory>, seed: [u8; 32]) -> Self {
        let trunks = Endpoint::for_relay(now, id, &identity(id), directory, Default::default(), seed);
        Self {
            id,
            trunks,
            mood: Mood::Willing,
            clients: BTreeMap::new(),
            revision: 0,
            sightings: Default::default(),
        }
    }

    pub fn clients(&self) -> usize {
        self.clients.len()
    }

    pub fn handle_datagram(
        &mut self,
        now: Instant,
        from: SocketAddr,
        datagram: &mut [u8],
        fleet: &mut Fleet,
    ) {
        let mut payloads = Payloads::default();
        let peer = self.trunks.handle_datagram(now, from, datagram, &mut payloads);
        self.handle_events(now);
        let Some(Peer::Access(id)) = peer else { return };
        for (sent_at, payload) in payloads.iter() {
            let Some(client) = self.clients.get(&id) else { return };
            if payload[0] == Kind::Signal as u8 {
                self.handle_signal(
                    [now, sent_at.latest(now)],
                    id,
                    wire::decode(&payload[1..]).unwrap(),
                    fleet,
                );
            } else if fleet.denied[client.party as usize] && now < fleet.sweeps_at {
                continue;
            } else if client.epoch.is_none() || fleet.denied[client.party as usize] {
                self.tell(now, id, &Down::Detached);
            } else if client.admitted || payload[0] == Kind::Control as u8 {
                fleet.packets.push(Packet { to: client.party.other(), sent_at, payload: payload.to_vec() });
            }
        }
    }

    fn handle_events(&mut self, now: Instant) {
        while let Some(event) = self.trunks.poll_event() {
            match event {
                trunk::Event::Greeted { id, greeting } => {
                    let token = wire::access::Greeting::parse(&greeting).token;
                    let party = Claims::peek(str::from_utf8(token).unwrap()).unwrap().party;
                    self.clients.insert(
                        id,
                        ClientSession {
                            party,
                            epoch: None,
                            admitted: false,
                            dismissed: false,
                            introduced: None,
                        },
                    );
                    self.trunks.accept(now, id);
                }
                trunk::Event::Closed(id) => drop(self.clients.remove(&id)),
                _ => {}
            }
        }
    }

    fn handle_signal(&mut self, [now, sent_by]: [Instant; 2], id: AccessId, up: Up, fleet: &mut Fleet) {
        let client = self.clients.get_mut(&id).unwrap();
        match up {
            Up::Attach { epoch, .. } | Up::StandBy { epoch, .. }
                if client.epoch.is_some_and(|it| epoch.is_before(it)) => {}
            Up::Attach { .. } if self.mood == Mood::Elsewhere && !client.admitted => {
                self.tell(now, id, &Down::Elsewhere)
            }
            Up::Attach { epoch, ticket: None, .. }
                if fleet.expired[client.party as usize]
                    && !fleet.denied[client.party as usize]
                    && client.epoch.is_none() =>
            {
                let state = State::Refused(Refusal { reason: Reason::Expired, retry_after: Span::ZERO });
                self.revision += 1;
                self.tell(now, id, &Down::Status { epoch, revision: self.revision, state });
            }
            Up::Attach { epoch, standby, ticket, hung_up, video, .. } => {
                fleet.receivable[client.party as usize] = video.receivable;
                (client.epoch, client.admitted) = (Some(epoch), client.admitted || ticket.is_some());
                fleet.locations[client.party as usize] = Some((self.id, standby));
                fleet.hung_up[client.party as usize] = hung_up;
                self.tell_status(now, id, fleet);
            }
            Up::StandBy { .. } => client.epoch = None,
            // It is no witness, so callers must manage by their own probes.
            Up::Watch(_) | Up::CheckKey { .. } | Up::CheckPort { .. } | Up::CheckEdges => {}
            // Like a relay of an earlier version, it forwards only for a caller that has attached.
            Up::Forward(_) => {}
            Up::Introduce(_) if fleet.ignores_introductions => {}
            Up::Introduce(it) => {
                client.introduced = Some(it.incarnation);
                let (party, sightings) = (client.party, &mut self.sightings[client.party as usize]);
                // A relay notes this as it closes the party's other sessions.
                for (&other, client) in self.clients.iter().filter(|it| it.1.party == party) {
                    let seen = client.introduced.zip(self.trunks.quality(Peer::Access(other)));
                    seen.inspect(|(incarnation, trunk)| sightings.note_heard(*incarnation, trunk.heard));
                }
                let answer = sightings.handle_introduction(sent_by, it);
                answer.inspect(|answer| self.tell(now, id, answer));
            }
            Up::Leave => {
                self.clients.remove(&id);
                self.trunks.close(id);
            }
            Up::Mail { request, .. } if fleet.denied[client.party as usize] && !request.is_parting() => {}
            Up::Mail { request, attempt } => {
                if client.epoch.is_none() && fleet.expired[client.party as usize] {
                    fleet.locations[client.party as usize] = Some((self.id, None));
                }
                fleet.proxies[client.party as usize] = attempt;
                fleet
                    .requests
                    .extend((fleet.stopped_proxy != Some(attempt)).then_some((client.party, request)));
            }
        }
    }

    /// Tells the guests what they have not asked about.
    pub fn volunteer(&mut self, now: Instant, fleet: &Fleet) {
        self.handle_events(now);
        for id in self.clients.keys().copied().collect::<Vec<_>>() {
            let connected = self.trunks.health(Peer::Access(id)) < Health::Down;
            let client = self.clients.get_mut(&id).unwrap();
            if self.mood == Mood::Elsewhere && connected && !std::mem::replace(&mut client.dismissed, true) {
                self.tell(now, id, &Down::Elsewhere);
            } else if fleet.denied[client.party as usize] {
                if client.epoch.is_some()
                    && now >= fleet.sweeps_at
                    && !std::mem::replace(&mut client.dismissed, true)
                {
                    self.tell_status(now, id, fleet);
                }
            } else if self.mood == Mood::Willing
                && client.epoch.is_some()
                && !client.admitted
                && fleet.can_admit()
            {
                self.tell_status(now, id, fleet);
            }
        }
    }

    fn tell_status(&mut self, now: Instant, id: AccessId, fleet: &Fleet) {
        let client = self.clients.get_mut(&id).unwrap();
        client.admitted |= self.mood == Mood::Willing && fleet.can_admit();
        let state = match self.mood {
            _ if fleet.denied[client.party as usize] => {
                State::Refused(Refusal { reason: Reason::Denied, retry_after: Span::ZERO })
            }
            Mood::Refusing(reason) => State::Refused(Refusal { reason, retry_after: Span::from_secs(3) }),
            _ if !client.admitted || fleet.hung_up[client.party as usize] => State::Waiting,
            _ => {
                let path = vec![format!("site{}", self.id.site.0)];
                State::Admitted {
                    ticket: Ticket(vec![1]),
                    path,
                    backup: None,
                    video: VideoStatus {
                        answered: Some(0),
                        reserved: fleet.video,
                        allowed: wire::access::AllowedVideo::all_of(fleet.video),
                        over_rate: 0,
                    },
                    is_late: false,
                    is_fallback_site_narrow: false,
                    round_trip: Span::from_millis(80),
                }
            }
        };
        self.revision += 1;
        let status = Down::Status { epoch: client.epoch.unwrap(), revision: self.revision, state };
        self.tell(now, id, &status);
    }

    fn tell(&mut self, now: Instant, id: AccessId, down: &Down) {
        self.send(now, id, now.into(), &signal(down));
    }

    /// Hands a packet to its party, if that has a session here.
    pub fn deliver(&mut self, now: Instant, packet: &Packet) -> bool {
        let heard = |id: &AccessId| self.trunks.quality(Peer::Access(*id)).map(|quality| quality.heard);
        let sessions = self.clients.iter().filter(|(_, client)| client.party == packet.to).map(|(&id, _)| id);
        sessions.max_by_key(heard).is_some_and(|id| self.send(now, id, packet.sent_at, &packet.payload))
    }

    fn send(&mut self, now: Instant, id: AccessId, sent_at: Timestamp, body: &[u8]) -> bool {
        // Unlike a relay it passes on what is late, to see what the caller does.
        let payload = Payload {
            sent_at,
            deadline: now + LIFETIME / 2,
            class: wire::TrafficClass::Audio,
            flow: 0,
            content: trunk::Content::Media,
            head: &[],
            body,
        };
        self.trunks.send(now, Peer::Access(id), payload)
    }
}

impl Fleet {
    fn can_admit(&self) -> bool {
        self.locations.iter().all(Option::is_some) && self.hung_up == [false; 2]
    }
}

pub fn signal(down: &Down) -> Vec<u8> {
    [&[Kind::Signal as u8], wire::encode(down).as_slice()].concat()
}
