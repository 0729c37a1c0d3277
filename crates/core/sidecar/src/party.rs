//! One party: its two ICE agents, and the forwarding between them.
//!
//! It is on the overlay only while its server is connected. So a server that dies frees its calls' reservations.

use std::net::{IpAddr, SocketAddr};

use rtp::age::Stalls;
use rtp::{Protocol, RecentPackets};
use wire::{IceClaims, IceCredential, Instant, Leg, Span};

use crate::echoes::Echoes;
use crate::edges::Edges;
use crate::flight::FirstFlight;
use crate::renewal::Renewal;
use crate::request::reachable;
use crate::saved::{Learned, SavedParty};
use crate::server::Server;
use crate::stun::{Binding, Signer};
use crate::{Context, Error, Request, Side, State, Status};

/// A party whose server has not answered for this long is removed. It is as long as a call may ring.
const ABANDONED: Span = Span::from_secs(600);

/// A DTLS handshake has no deadline, but a packet that is older than this may be of an earlier one.
const HANDSHAKE_WAIT: Span = Span::from_secs(1);

/// A server with one port may sort packets by their source, and give a new connection's checks to the one before it. So
/// if nothing comes from the new one for this long, the party takes another port.
const TAKEOVER: Span = Span::from_millis(500);

pub struct Party {
    server: Server,
    edges: Edges,
    echoes: Echoes,
    /// The packets lately sent to the server. The network may copy one after its edge.
    delivered: RecentPackets,
    /// The packets passed to each side.
    passed: [u64; 2],
    /// There is one until the other party is heard.
    first_flight: Option<FirstFlight>,
    /// When the app last spoke of it, or its server was last heard.
    wanted: Instant,
    /// See [`TAKEOVER`].
    leaves_port: Instant,
    /// What the app has said, and what was learned before the last start.
    given: Box<SavedParty>,
    renewal: Option<Box<Renewal>>,
    claims: IceClaims,
    ips: [IpAddr; 2],
}

impl Party {
    pub fn new(now: Instant, given: SavedParty, ips: [IpAddr; 2]) -> Result<Self, Error> {
        let (credential, server) = (Some(given.credential.clone()), given.server.clone());
        Request { credential, server, generation: None }.check(&given.name, ips)?;
        let (claims, signer, addresses) = read_credential(&given.credential, &given.dial(), ips[1]);
        let mut party = Self {
            server: Server::new(&given.own_parameters()[1]),
            edges: Edges::new(now, signer, &addresses, given.learned.edge),
            echoes: Echoes::default(),
            delivered: RecentPackets::new(claims.deadline.span()),
            passed: [0; 2],
            first_flight: Some(FirstFlight::default()),
            wanted: now,
            leaves_port: Instant::NEVER,
            given: given.into(),
            renewal: None,
            claims,
            ips,
        };
        party.server.is_controlling = !party.given.learned.server_controls;
        party.edges.is_admitted = party.given.learned.is_admitted;
        if party.given.learned.is_denied {
            party.edges.restore_denial();
        }
        party.describe_server(now);
        Ok(party)
    }

    pub fn name(&self) -> &str {
        &self.given.name
    }

    pub fn leg(&self) -> Leg {
        self.claims.leg
    }

    pub fn save(&self) -> SavedParty {
        let learned = Learned {
            server: self.server.selected().map(|it| it.address).or(self.given.learned.server),
            edge: self.edges.edge(),
            server_controls: !self.server.is_controlling,
            is_admitted: self.edges.is_admitted,
            is_denied: self.edges.is_denied(),
            redials: self.given.learned.redials,
        };
        SavedParty { learned, ..(*self.given).clone() }
    }

    /// Takes a `request` that has been checked. Unless its call was refused, a credential is not given up for one that may not work.
    pub fn update(&mut self, cx: &mut Context, request: Request) -> Result<(), Error> {
        let old = &self.given.credential;
        let may_work = self.edges.is_admitted || self.edges.refusal().is_none();
        match &request.credential {
            Some(_) if self.renewal.is_some() => return Err(Error::Renewing),
            Some(new) if may_work && (&new.ufrag, &new.pwd) != (&old.ufrag, &old.pwd) => {
                let (_, signer, candidates) = read_credential(new, &self.given.dial(), self.ips[1]);
                self.renewal = Some(Renewal::new(cx, request, signer, candidates).into());
            }
            _ => self.carry_out(cx, request),
        }
        Ok(())
    }

    pub fn verdict(&self, credential: &IceCredential) -> Option<Result<(), Error>> {
        let is_tried =
            self.renewal.as_ref().is_some_and(|it| it.request.credential.as_ref() == Some(credential));
        (!is_tried).then(|| if self.given.credential == *credential { Ok(()) } else { Err(Error::NotTaken) })
    }

    fn carry_out(&mut self, cx: &mut Context, request: Request) {
        (self.wanted, cx.has_changed) = (cx.now, true);
        self.renewal.iter_mut().for_each(|earlier| earlier.give_way_to(&request));
        if let Some(credential) = request.credential {
            self.given.credential = credential;
            let redials = &mut self.given.learned.redials;
            *redials = redials.wrapping_add(self.edges.has_given_up().into());
            let (claims, signer, addresses) =
                read_credential(&self.given.credential, &self.given.dial(), self.ips[1]);
            self.claims = claims;
            self.delivered.lengthen(claims.deadline.span());
            self.edges.renew(cx.now, signer, &addresses);
        }
        let given = &mut *self.given;
        let servers = given.server.as_ref().zip(request.server.as_ref());
        let change = servers.filter(|(old, new)| (&old.ufrag, &old.pwd) != (&new.ufrag, &new.pwd));
        let is_restart = request.generation.is_some_and(|it| it != given.generation) || change.is_some();
        if let Some((old, new)) = change {
            let [old, new] = [old, new].map(|it| reachable(&it.candidates, self.ips[0]));
            let shares_port = new.iter().any(|it| old.contains(it));
            self.leaves_port = if shares_port { cx.now + TAKEOVER } else { Instant::NEVER };
        }
        given.generation = request.generation.unwrap_or(given.generation);
        given.server = request.server.or(given.server.take());
        if is_restart {
            given.learned.server = None;
            self.server = Server::new(&given.own_parameters()[1]);
            (self.first_flight, self.echoes) = (Some(FirstFlight::default()), Echoes::default());
        }
        self.describe_server(cx.now);
    }

    /// Whether it must now have another port towards its server. It says so once, and checks the server again.
    pub fn leaves_port(&mut self, now: Instant) -> bool {
        let is_due = now >= self.leaves_port;
        if is_due {
            self.leaves_port = Instant::NEVER;
            self.describe_server(now);
        }
        is_due
    }

    fn describe_server(&mut self, now: Instant) {
        let Some(server) = &self.given.server else { return };
        let signer = Signer::new(&server.ufrag, &server.pwd, &self.given.own_parameters()[0]);
        let listed = reachable(&server.candidates, self.ips[0]);
        self.server.describe(now, signer, self.given.learned.server.into_iter().chain(listed));
    }

    pub fn handle_datagram(
        &mut self,
        cx: &mut Context,
        arrived: Instant,
        side: Side,
        from: SocketAddr,
        datagram: &[u8],
    ) {
        let is_remote = |own: &[IpAddr]| !own.contains(&from.ip()) && !from.ip().is_loopback();
        let taken = match (Protocol::of(datagram), side) {
            (_, Side::Server) if cx.only_from.is_some_and(is_remote) && !self.edges.is_admitted => None,
            (Protocol::Stun, _) => self.on_stun(cx, side, from, datagram),
            _ if datagram.len() > rtp::pieces::MAX_PACKET => return cx.counters.too_large += 1,
            (_, Side::Server) => self.on_server_data(cx, arrived, from, datagram),
            (_, Side::Overlay) => self.on_edge_data(cx, arrived, from, datagram),
        };
        cx.counters.strays += u64::from(taken.is_none());
    }

    /// Like the next two, it returns nothing for a stray.
    fn on_stun(&mut self, cx: &mut Context, side: Side, from: SocketAddr, datagram: &[u8]) -> Option<()> {
        let (message, was_present) = (Binding::parse(datagram)?, self.is_present(cx.now));
        if let Some(renewal) = self.renewal.take_if(|it| side == Side::Overlay && it.is_taken_by(&message)) {
            self.carry_out(cx, renewal.request);
            return Some(());
        }
        let renewal = self.renewal.as_ref().filter(|_| side == Side::Overlay);
        if let Some(echo) = renewal.and_then(|it| it.echo(&message, from, self.edges.target(cx.now))) {
            return (echo.len() <= datagram.len()).then(|| cx.send(side, from, &echo));
        }
        match side {
            Side::Server if !message.is_request() && self.echoes.awaits(message.id()) => {
                self.server.has_signed(&message).then(|| self.echoes.release(cx, message.id()))?;
            }
            Side::Server => self.server.on_stun(cx, from, &message, datagram.len())?,
            Side::Overlay if !was_present => {}
            Side::Overlay if message.is_request() && !self.edges.has_given_up() => {
                let echo = self.edges.on_challenge(cx.now, from, &message, datagram.len())?;
                self.echoes.send(cx, from, echo).into_iter().for_each(|id| self.server.ask(cx, id));
            }
            Side::Overlay => self.edges.on_answer(cx, from, &message)?,
        }
        if side == Side::Server && (message.is_request() || self.is_present(cx.now)) {
            self.leaves_port = Instant::NEVER;
        }
        if self.is_present(cx.now) && side == Side::Server {
            self.wanted = cx.now;
            if !was_present {
                self.edges.check_all(cx.now);
            }
        }
        Some(())
    }

    fn on_server_data(
        &mut self,
        cx: &mut Context,
        arrived: Instant,
        from: SocketAddr,
        packet: &[u8],
    ) -> Option<()> {
        let is_servers = self.server.on_data(cx, from, packet.len());
        match self.first_flight.as_mut().filter(|_| rtp::is_handshake(packet)) {
            Some(flight) if is_servers || self.server.is_pending(from) => flight.add(cx.now, packet),
            _ if is_servers => {
                if rtp::position(packet).is_some() {
                    self.echoes.note_media(arrived, packet);
                }
                self.forward(cx, arrived, Side::Overlay, self.edges.target(cx.now), packet);
            }
            _ => {
                // It may have paid for a check of its address.
                self.server.advance(cx);
                return None;
            }
        }
        Some(())
    }

    fn on_edge_data(
        &mut self,
        cx: &mut Context,
        arrived: Instant,
        from: SocketAddr,
        packet: &[u8],
    ) -> Option<()> {
        self.edges.on_data(cx, from).then_some(())?;
        // A standby's bid is of no protocol, and only for the sidecar.
        if Protocol::of(packet) != Protocol::Other {
            self.first_flight = None;
            cx.has_changed |= !std::mem::replace(&mut self.edges.is_admitted, true);
            self.forward(cx, arrived, Side::Server, self.server.target(cx.now), packet);
        }
        Some(())
    }

    fn forward(
        &mut self,
        cx: &mut Context,
        arrived: Instant,
        side: Side,
        to: Option<SocketAddr>,
        packet: &[u8],
    ) {
        let Some(to) = to else { return cx.counters.undeliverable += 1 };
        let expires = arrived + longest_wait(side, packet);
        if cx.now >= expires {
            return cx.counters.late += 1;
        }
        match side {
            Side::Server if !self.delivered.insert(cx.now, packet) => return cx.counters.repeats += 1,
            Side::Server => cx.counters.to_server += 1,
            Side::Overlay if self.edges.went_elsewhere(cx.now, to, packet) => {
                return cx.counters.repeats += 1;
            }
            Side::Overlay => cx.counters.to_overlay += 1,
        }
        self.passed[side as usize] += 1;
        cx.sockets.send(cx.slot, side, to, packet, expires);
        if let Some((ssrc, _)) = rtp::position(packet).filter(|_| side == Side::Overlay) {
            self.edges.note_stream(cx, to, ssrc);
        }
    }

    /// Does what is due, and returns when to come again.
    pub fn advance(&mut self, cx: &mut Context) -> Instant {
        self.server.advance(cx);
        // No edge is checked while the server is away, so any may have died.
        let edge = self.edges.prompt_target(cx.now).filter(|_| self.is_present(cx.now));
        self.renewal.take_if(|it| !it.advance(cx, edge));
        if self.is_present(cx.now) {
            self.edges.advance(cx);
            if let Some((flight, to)) = self.first_flight.as_mut().zip(self.edges.target(cx.now)) {
                flight.advance(cx, to);
            }
        }
        self.deadline(cx.now)
    }

    pub fn deadline(&self, now: Instant) -> Instant {
        let renewal = self.renewal.as_ref().map_or(Instant::NEVER, |it| it.due);
        let own = self.server.deadline().min(self.wanted + ABANDONED).min(self.leaves_port).min(renewal);
        if !self.is_present(now) {
            return own;
        }
        let flight = self.first_flight.as_ref().filter(|_| self.edges.target(now).is_some());
        own.min(self.edges.deadline()).min(flight.map_or(Instant::NEVER, FirstFlight::deadline))
    }

    fn is_present(&self, now: Instant) -> bool {
        self.server.address(now).is_some()
    }

    pub fn is_abandoned(&self, now: Instant) -> bool {
        now >= self.wanted + ABANDONED
    }

    pub fn state(&self, now: Instant, unix_time: u64) -> State {
        let has_edge = self.edges.answering(now).next().is_some();
        let is_admitted = self.edges.is_admitted;
        match () {
            () if self.given.server.is_none() => State::NeedsServer,
            () if self.edges.refusal().is_some() && !(is_admitted && has_edge) => State::Refused,
            () if !self.server.selected().is_some_and(|it| it.is_answering(now)) => State::SeekingServer,
            () if !has_edge && unix_time >= self.claims.expires => State::Expired,
            () if !has_edge => State::SeekingEdge,
            () if is_admitted => State::Admitted,
            () => State::Waiting,
        }
    }

    /// `own` is its address on the server's side.
    pub fn status(&self, now: Instant, unix_time: u64, own: SocketAddr) -> Status {
        let ([ufrag, pwd], state) = (self.given.own_parameters(), self.state(now, unix_time));
        let candidate = format!("candidate:1 1 udp 2130706431 {} {} typ host", own.ip(), own.port());
        let edge = self.edges.target(now);
        Status {
            ice: IceCredential { ufrag, pwd, candidates: vec![candidate] },
            state,
            why: state.why(),
            refusal: self.edges.refusal().filter(|_| state == State::Refused).map(String::from),
            server: self.server.address(now),
            edge,
            standbys: self.edges.answering(now).filter(|it| Some(it.address) != edge).count(),
            to_server: self.passed[0],
            to_overlay: self.passed[1],
        }
    }
}

/// The claims of a credential that has been checked, the signer of its checks, and the candidates that `own` can reach.
fn read_credential(
    credential: &IceCredential,
    own_ufrag: &str,
    own: IpAddr,
) -> (IceClaims, Signer, Vec<SocketAddr>) {
    let IceCredential { ufrag, pwd, candidates } = credential;
    let claims = IceClaims::parse(ufrag).expect("it has been checked");
    // Such a ufrag tells an edge that the credential's password is this end's too, so that it can ask for a signed echo.
    let signer = Signer::new(ufrag, pwd, &format!("sidecar+{own_ufrag}"));
    (claims, signer.following_media(), reachable(candidates, own))
}

/// How long a `packet` that is going to this `side` may wait in the sidecar.
///
/// The sidecar can't tell a packet's age. But edges allow for a stall of a party's host, and within that no packet is late.
fn longest_wait(side: Side, packet: &[u8]) -> Span {
    match side {
        _ if rtp::is_handshake(packet) => HANDSHAKE_WAIT,
        Side::Server => Stalls::default().margin(),
        Side::Overlay => Stalls::WORST[1],
    }
}
