//! A party as the network sees it: an [`Actor`] behind its last mile.

use std::net::SocketAddr;
use std::sync::Arc;

use check::Datagram;
use scenario::{Client, Profile, ProfileId};
use wire::prefetch::Pass;
use wire::{Instant, Outbox, RelayId, SourcePort, Span};

use crate::edge_watch::EdgeWatch;
use crate::network::Crossing;
use crate::turn::toll::{Toll, media_in};
use crate::turn::via::Via;
use crate::webrtc::srtp;
use crate::{Actor, Call, Dice, LastMile, Log, Minted, Script, Signal, Use};

/// What a runner drives. The runner itself imposes only [`scenario::World::shortest_access`].
pub struct Handset {
    actor: Actor,
    /// None for as long as the runner's delay is all there is.
    last_mile: Option<Box<LastMile>>,
    client: Client,
    watch: EdgeWatch,
    /// Only for a party by TURN.
    toll: Option<Box<Toll>>,
    /// The relays that its credential names.
    edges: Box<[(SocketAddr, RelayId)]>,
    script: Arc<Script>,
    dice: Dice,
}

impl Handset {
    /// How many passes [`Self::prefetch`] takes.
    pub const DEPTH: u8 = Actor::DEPTH;

    /// A party that joins `now`.
    pub fn new(now: Instant, call: Call, minted: &Minted, script: &Arc<Script>) -> Self {
        let (world, group, party) = (&script.world, &script.groups[call.group], minted.credential.party);
        let edges: Vec<_> = match &minted.ice_servers {
            Some(it) => it.named().collect(),
            None => minted.credential.edges.iter().map(|edge| (&edge.name, edge.address)).collect(),
        };
        let edges = edges.into_iter().filter_map(|(name, address)| Some((address, world.find_relay(name)?)));
        // With no overlay, a party by TURN is like any other stock client.
        let client = if call.client == Client::Turn && script.plain { Client::Webrtc } else { call.client };
        let mut handset = Self {
            actor: Actor::new(now, call, minted, script),
            last_mile: None,
            client,
            watch: EdgeWatch::new(client),
            toll: minted.ice_servers.as_ref().map(|_| Box::default()),
            edges: edges.collect(),
            script: script.clone(),
            dice: Dice::new(call.seed, Use::LastMile, party as u64),
        };
        let (id, plain) =
            (group.access[party as usize], Profile { delay: world.access, ..Profile::default() });
        if *world.profile(id) != plain || world.access > world.shortest_access() {
            handset.set_profile(now, id);
        }
        handset
    }

    /// Gives it another kind of last mile.
    pub fn set_profile(&mut self, now: Instant, profile: ProfileId) {
        let new = || Box::new(LastMile::new(now, profile, &mut self.dice));
        let last_mile = self.last_mile.get_or_insert_with(new);
        last_mile.set_profile(now, profile, &self.script.world);
        if let Some(party_record) = self.actor.party_record() {
            party_record.last_mile(now, profile, last_mile.position(now));
        }
    }

    /// Whether it acts on a datagram only as the library does, and at the time that it is told the datagram arrived.
    pub fn is_bare_library(&self) -> bool {
        self.client == Client::Library && !self.script.plain && self.last_mile.is_none()
    }

    /// Whether it has many sockets. The [`SourcePort`] of each datagram then says which it is from.
    pub fn has_many_sockets(&self) -> bool {
        self.client == Client::Turn
    }

    /// Takes in a signal from the other party. [`Self::advance`] must follow.
    pub fn handle_signal(&mut self, signal: Signal) {
        self.actor.handle_signal(signal);
    }

    /// The runner has given it another address. [`Self::advance`] must follow.
    pub fn roam(&mut self, now: Instant) {
        self.actor.roam(now);
    }

    /// Takes in a datagram that has come to a `socket`. [`Self::advance`] must follow.
    pub fn handle_datagram(
        &mut self,
        now: Instant,
        socket: SourcePort,
        from: SocketAddr,
        datagram: &mut [u8],
    ) {
        let from = if self.has_many_sockets() { Via { socket: socket.0, server: from }.into() } else { from };
        match &mut self.last_mile {
            Some(last_mile) => last_mile.send_down(now, from, datagram, &self.script.world),
            None => self.actor.handle_datagram(now, from, datagram),
        }
    }

    /// Takes in a datagram, and [listens](Self::listen) at once.
    pub fn receive(
        &mut self,
        now: Instant,
        (socket, from): (SourcePort, SocketAddr),
        datagram: &mut [u8],
        log: &mut Log,
    ) {
        self.actor.swap_buffers(log);
        self.handle_datagram(now, socket, from, datagram);
        self.listen(now, log);
        self.actor.swap_buffers(log);
    }

    /// Records that the runner hands over a `datagram` later than it was due, `by` so much.
    ///
    /// That is a stall of the access leg, after the last relay has let go. A party's own last mile keeps its own count.
    pub fn note_overdue(&mut self, now: Instant, datagram: &[u8], by: Span, log: &mut Log) {
        match self.client {
            _ if self.last_mile.is_some() => {}
            Client::Library => {}
            Client::Webrtc => self.note_packet(now, datagram, Some(by), log),
            Client::Turn => self.note_packet(now, media_in(datagram).unwrap_or_default(), Some(by), log),
        }
    }

    /// Does what is due, and writes out the datagrams that reach the network.
    pub fn advance(&mut self, now: Instant, out: &mut Outbox, log: &mut Log) {
        if !self.has_many_sockets() {
            return self.run(now, out, log);
        }
        let mut sent = Outbox::default();
        self.run(now, &mut sent, log);
        for (Via { socket, server }, datagram) in sent.iter().map(|(to, datagram)| (to.into(), datagram)) {
            out.push_from(SourcePort(socket), server, datagram);
        }
    }

    fn run(&mut self, now: Instant, out: &mut Outbox, log: &mut Log) {
        let Some(mut last_mile) = self.last_mile.take() else { return self.run_actor(now, out, log) };
        let mut is_due = self.actor.deadline() <= now;
        while let Some(mut crossing) = last_mile.poll_down(now, &self.script.world) {
            self.note_crossing(now, &crossing, false, Some(crossing.held), log);
            self.actor.handle_datagram(now, crossing.remote, &mut crossing.datagram);
            is_due = true;
        }
        if is_due {
            let mut sent = std::mem::take(&mut log.spare_outbox);
            self.run_actor(now, &mut sent, log);
            sent.iter().for_each(|(to, datagram)| last_mile.send_up(now, to, datagram, &self.script.world));
            sent.clear();
            log.spare_outbox = sent;
        }
        while let Some(crossing) = last_mile.poll_up(now, &self.script.world) {
            self.note_crossing(now, &crossing, true, Some(crossing.held), log);
            out.push(crossing.remote, &crossing.datagram);
        }
        for (crossing, is_uplink) in last_mile.take_lost() {
            self.note_crossing(now, &crossing, is_uplink, None, log);
            if let Some(party_record) = self.actor.party_record().filter(|_| is_uplink) {
                party_record.lost_on_uplink(now, crossing.wire_bytes());
            }
        }
        self.last_mile = Some(last_mile);
    }

    /// See [`Actor::listen`].
    pub fn listen(&mut self, now: Instant, log: &mut Log) {
        self.actor.listen(now, log);
    }

    /// When [`Self::advance`] is next needed.
    pub fn deadline(&self) -> Instant {
        self.actor.deadline().min(self.last_mile.as_ref().map_or(Instant::NEVER, |it| it.deadline()))
    }

    /// Prefetches the memory that its next packet will need.
    pub fn prefetch(&self, pass: Pass) {
        pass.fetch(&self.watch);
        pass.fetch(&self.last_mile);
        self.actor.prefetch(pass);
    }

    /// Whether its call is over, and its last datagrams have left.
    pub fn is_done(&self) -> bool {
        self.actor.is_done() && self.last_mile.as_ref().is_none_or(|last_mile| !last_mile.is_sending())
    }

    /// Cuts it off in both directions, or lets it back.
    pub fn set_offline(&mut self, now: Instant, offline: bool) {
        self.actor.set_offline(now, offline);
    }

    /// Closes its party record, whether or not its call is over.
    pub fn finish(&mut self, now: Instant, log: &mut Log) {
        self.actor.finish(now, log);
    }

    /// Advances the actor, and records any change of edge that its datagrams show.
    fn run_actor(&mut self, now: Instant, out: &mut Outbox, log: &mut Log) {
        let earlier = out.len();
        self.actor.advance(now, out, log);
        for (to, datagram) in out.since(earlier) {
            if let Some(since) = self.watch.note(now, to, datagram)
                && let Some(edge) = self.relay_at(to)
            {
                let is_first_choice =
                    self.actor.first_choice().or(self.edges.first().map(|it| it.1)) == Some(edge);
                self.actor
                    .party_record()
                    .into_iter()
                    .for_each(|party_record| party_record.edge(since, edge, is_first_choice));
            }
        }
    }

    /// Records how long the last mile `held` a datagram, or else that it lost it, so that no relay is blamed for that.
    fn note_crossing(
        &mut self,
        now: Instant,
        crossing: &Crossing,
        is_uplink: bool,
        held: Option<Span>,
        log: &mut Log,
    ) {
        if let Some(toll) = &mut self.toll {
            toll.watch(now, (crossing, is_uplink), held, |payload, held| {
                if held != Some(Span::ZERO) {
                    self.actor.note_last_mile(now, payload, held, log);
                }
            });
        } else if self.client == Client::Webrtc {
            self.note_packet(now, &crossing.datagram, held, log);
        } else if let Some(party_record) = self.actor.party_record().filter(|_| held != Some(Span::ZERO)) {
            let (size, age) = (crossing.datagram.len() as u16, now - crossing.entered);
            party_record.crossed(now, Datagram { is_uplink, size, age, held });
        }
    }

    /// The same for a WebRTC client, whose datagrams show which packet they hold.
    fn note_packet(&mut self, now: Instant, datagram: &[u8], held: Option<Span>, log: &mut Log) {
        if let Some(payload) = srtp::payload(datagram).filter(|_| held != Some(Span::ZERO)) {
            self.actor.note_last_mile(now, payload, held, log);
        }
    }

    /// A relay may listen on further ports than the one that a credential gives.
    fn relay_at(&self, address: SocketAddr) -> Option<RelayId> {
        let at_its_host = self.edges.iter().filter(|(known, _)| known.ip() == address.ip().to_canonical());
        at_its_host.min_by_key(|(known, _)| known.port().abs_diff(address.port())).map(|&(_, relay)| relay)
    }
}
