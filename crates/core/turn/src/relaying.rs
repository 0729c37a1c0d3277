//! The packet path, from a client to its peer and back.

use std::net::SocketAddr;

use rand::Rng;
use stun_types::message::Message;
use turn_types::attribute::Data;
use turn_types::channel::ChannelData;
use wire::embedded::{self, Postmark};
use wire::{CallId, IP_UDP_OVERHEAD, Instant, Kind, Rate};

use crate::allocation::Allocation;
use crate::direct::BURST;
use crate::message::{self, MAX_PAYLOAD};
use crate::overlay::{Far, Packet, Post, is_check};
use crate::peers::{Way, is_webrtc};
use crate::routes::Route;
use crate::{Client, Server, Sockets};

impl Server {
    pub(crate) fn handle_channel_data(
        &mut self,
        now: Instant,
        sent_at: Instant,
        client: Client,
        data: &ChannelData,
        sockets: &mut dyn Sockets,
    ) {
        let allocation = self.allocations.of(client);
        match allocation
            .and_then(|it| Some((it.grant.port, it.routes.of_channel(now, data.id(), &self.peers)?)))
        {
            Some((port, Route { peer, way, .. })) => {
                self.forward(now, port, (peer, way), Packet { sent_at, payload: data.data() }, sockets)
            }
            None => self.counters.unpermitted += 1,
        }
    }

    /// Drops a `datagram` if it is RTP or RTCP of a call that `is_shed`. That costs far less than dating it would.
    pub(crate) fn sheds(
        &mut self,
        now: Instant,
        client: Client,
        datagram: &[u8],
        is_shed: impl Fn(CallId) -> bool,
    ) -> bool {
        if let Ok(data) = ChannelData::parse(datagram)
            && matches!(data.data(), [128..=191, ..])
            && let Some(allocation) = self.allocations.of(client)
            && let Some(Route { peer, .. }) = allocation.routes.of_channel(now, data.id(), &self.peers)
            && self.overlay.sheds(
                now,
                (allocation.grant.port, self.peers.canonical(peer)),
                data.data(),
                is_shed,
            )
        {
            if allocation.note_data(now, data.data()) {
                self.overlay.touch(allocation.grant.port);
            }
            self.counters.shed += 1;
            return true;
        }
        false
    }

    pub(crate) fn handle_send(
        &mut self,
        now: Instant,
        sent_at: Instant,
        client: Client,
        send: &Message,
        sockets: &mut dyn Sockets,
    ) {
        let (Some(Ok(peer)), Ok(data), None) =
            (message::peers(send).next(), send.attribute::<Data>(), message::not_understood(send).next())
        else {
            return self.counters.malformed += 1;
        };
        match self.allocations.of(client).filter(|it| it.routes.grants().permits(now, peer)) {
            Some(allocation) => {
                let (port, packet) = (allocation.grant.port, Packet { sent_at, payload: data.data() });
                self.forward(now, port, (peer, self.peers.way_to(peer)), packet, sockets)
            }
            None => self.counters.unpermitted += 1,
        }
    }

    /// Sends a `packet` of the client at `port` to a `peer` that it has permitted.
    fn forward(
        &mut self,
        now: Instant,
        port: u16,
        (peer, way): (SocketAddr, Way),
        packet: Packet,
        sockets: &mut dyn Sockets,
    ) {
        let Some(allocation) = self.allocations.at(port) else { return };
        if allocation.note_data(now, packet.payload) {
            self.overlay.touch(allocation.grant.port);
        }
        let payload = packet.payload;
        let way = match way {
            Way::Edge if !is_webrtc(payload) => Way::Forbidden,
            way => way,
        };
        if !self.police(now, port, way, payload) {
            return;
        }
        match way {
            Way::Forbidden => self.counters.forbidden += 1,
            Way::Overlay(_) if self.peers.canonical(peer) == (self.peers.own, port).into() => {
                self.deliver(now, port, peer, packet, sockets)
            }
            Way::Overlay(site) => {
                let Some(allocation) = self.allocations.at(port) else { return };
                let far = Far { address: self.peers.canonical(peer), site };
                if let Some(payload) =
                    &self.overlay.send(now, (allocation, far), packet, &self.rules, &mut self.counters)
                {
                    self.deliver(now, port, peer, Packet { sent_at: now, payload }, sockets);
                }
            }
            Way::Edge | Way::Direct => {
                self.counters.sent_direct += 1;
                self.allocations
                    .at(port)
                    .into_iter()
                    .for_each(|it| it.has_sent_direct |= !rtp::is_stun(payload));
                sockets.send_to_peer(port, peer, payload);
            }
        }
    }

    /// Takes a datagram that came to a relayed port.
    pub fn handle_peer(
        &mut self,
        now: Instant,
        port: u16,
        peer: SocketAddr,
        datagram: &[u8],
        sockets: &mut dyn Sockets,
    ) {
        let Some(allocation) = self.allocations.at(port) else { return };
        match self.peers.way_to(peer) {
            // A hello is repeated, and admission needs the client's last mile.
            Way::Overlay(_) if !allocation.is_timed() => {}
            // Data from the fleet comes only by the overlay, so a forged source address gets nothing in.
            Way::Overlay(site) => {
                let far = Far { address: peer, site };
                self.overlay.handle_hello(now, allocation.near(), far, datagram, &mut self.counters)
            }
            Way::Forbidden => self.counters.forbidden += 1,
            Way::Edge | Way::Direct
                if !allocation.routes.grants().permits(now, peer) || allocation.presence.is_absent() =>
            {
                self.counters.unpermitted += 1
            }
            Way::Edge | Way::Direct => {
                if self.police(now, port, Way::Direct, datagram) {
                    self.deliver(now, port, peer, Packet { sent_at: now, payload: datagram }, sockets);
                }
            }
        }
    }

    /// Takes a packet that the overlay has brought, and when that was.
    pub(crate) fn handle_overlay(
        &mut self,
        now: Instant,
        (arrived, packet): (Instant, embedded::Packet),
        body: &[u8],
        sockets: &mut dyn Sockets,
    ) {
        let brought = match packet.kind {
            Kind::Signal => {
                self.handle_post(now, body).map(|(port, peer, it)| (port, peer, (now, it.into())))
            }
            _ => self.overlay.handle_packet(now, (arrived, packet), body, &mut self.counters),
        };
        if let Some((port, peer, (sent_at, payload))) = brought
            // A check is counted as owed an answer, and asks whether the client is back.
            && (self.is_still_there(now, port, peer, sockets) || is_check(&payload))
        {
            self.deliver(now, port, peer, Packet { sent_at, payload: &payload }, sockets);
        }
    }

    /// Takes a post from another server. If it brings a packet for a client, returns that one's port, its source and its payload.
    fn handle_post(&mut self, now: Instant, body: &[u8]) -> Option<(u16, SocketAddr, Vec<u8>)> {
        let (Postmark { relay, .. }, body) = Postmark::split(body)?;
        if !self.overlay.is_addressee(body) {
            return None;
        }
        let letter = match wire::decode(body) {
            Ok(Post::Letter(letter)) => letter,
            Ok(Post::Claim(claim)) => {
                self.overlay.handle_claim(now, relay, &claim, &mut self.counters);
                return None;
            }
            Ok(Post::Refusal(session, priority)) => {
                self.overlay.handle_refusal(now, session, (relay.site, priority));
                return None;
            }
            Ok(Post::Will(will)) => {
                self.overlay.handle_will(now, relay, will);
                return None;
            }
            Err(_) => {
                self.counters.malformed += 1;
                return None;
            }
        };
        // An invitation is repeated, and admission needs the client's last mile.
        let allocation = self.allocations.at(letter.to).filter(|it| it.is_timed())?;
        let (near, quotas) = (allocation.near(), allocation.user.calls(&self.rules));
        let far = self.overlay.author_of(relay, &letter)?;
        if self.peers.way_to(far.address) != Way::Overlay(far.site)
            || far.address == (self.peers.own, near.port).into()
        {
            self.counters.forbidden += 1;
            return None;
        }
        let payload =
            self.overlay.handle_letter(now, near, (relay, far), letter, quotas, &mut self.counters)?;
        Some((near.port, far.address, payload))
    }

    /// Whether the client at `port` may be sent what the overlay has brought from `peer`. A silent one is challenged.
    fn is_still_there(
        &mut self,
        now: Instant,
        port: u16,
        peer: SocketAddr,
        sockets: &mut dyn Sockets,
    ) -> bool {
        let may_have_left =
            |it: &&mut Allocation| it.client.connection.is_none() && !it.presence.is_fresh(now);
        let Some(allocation) = self.allocations.at(port).filter(may_have_left) else {
            return true;
        };
        let Some(last_mile) =
            self.overlay.last_mile(port, peer).filter(|it| it.can_probe(now, allocation.presence.heard()))
        else {
            return !allocation.presence.is_absent();
        };
        let was_absent = allocation.presence.is_absent();
        let is_due = allocation.presence.is_challenge_due(now, allocation.round_trip.min(allocation.max_age));
        let is_absent = allocation.presence.is_absent();
        if let Some(payload) = &is_due.then(|| last_mile.probe(now)).flatten() {
            self.deliver(now, port, peer, Packet { sent_at: now, payload }, sockets);
        }
        if is_absent != was_absent {
            self.overlay.touch(port);
        }
        self.counters.unpermitted += u64::from(is_absent);
        !is_absent
    }

    /// Hands a peer's packet to the client at `port`, if it has permitted that peer and still has its address.
    pub(crate) fn deliver(
        &mut self,
        now: Instant,
        port: u16,
        peer: SocketAddr,
        Packet { sent_at, payload }: Packet,
        sockets: &mut dyn Sockets,
    ) {
        let Some(allocation) = self.allocations.at(port).filter(|it| !it.is_in_doubt) else {
            return self.counters.unpermitted += 1;
        };
        let peer = self.peers.as_seen_from(allocation.grant, peer);
        let route = allocation.routes.of_peer(now, peer, &self.peers);
        if route.is_none() && !allocation.routes.grants().permits(now, peer) {
            return self.counters.unpermitted += 1;
        }
        let (client, expires) = (allocation.client, sent_at + allocation.max_age);
        let expires = expires.min(self.overlay.lease_end());
        self.counters.delivered += 1;
        allocation.note_use(payload);
        if let Some(Route { channel, .. }) = route {
            let (head, padding) =
                message::channel_framing(channel, payload.len(), client.connection.is_some());
            sockets.relay_to_client(client, &[&head, payload, padding], expires);
        } else {
            message::write_data_indication(
                &mut self.scratch,
                self.random.random::<u128>().into(),
                peer,
                payload,
            );
            sockets.relay_to_client(client, &[&self.scratch], expires);
        }
    }

    /// Sends a hello. A local one is delivered internally, since a host behind a NAT may not reach its own public
    /// address.
    pub(crate) fn hello(
        &mut self,
        now: Instant,
        port: u16,
        peer: SocketAddr,
        hello: &[u8],
        sockets: &mut dyn Sockets,
    ) {
        let source = (self.peers.own, port).into();
        if peer.ip() != self.peers.own {
            sockets.send_to_peer(port, peer, hello);
        } else if self.allocations.at(peer.port()).is_some() {
            self.handle_peer(now, peer.port(), source, hello, sockets);
        } else {
            sockets.pass_to_workers(peer.port(), source, hello);
        }
    }

    /// Whether a packet is within its user's rate and, if it goes direct, that user's share of the server's.
    /// On the overlay the edge has a stricter limit, but a flood should not get as far as a lane.
    fn police(&mut self, now: Instant, port: u16, way: Way, payload: &[u8]) -> bool {
        let Some(allocation) = self.allocations.at(port) else { return false };
        let (user, bytes) = (&allocation.user, payload.len() + IP_UDP_OVERHEAD);
        let (each, all) = (Rate::from_mbps(self.rules.user_mbps), || Rate::from_mbps(self.rules.direct_mbps));
        let fits = payload.len() <= MAX_PAYLOAD
            && user.traffic.take(now, bytes, each, BURST)
            && (!matches!(way, Way::Edge | Way::Direct)
                || self.commons.direct.lock().take(now, &mut user.rates.lock().direct, bytes, all()));
        self.counters.policed += u64::from(!fits);
        fits
    }
}
