//! Forwarding: picks one packet's next hop and deadline, or drops it if it is already too late.

use routing::Table;
use trunk::{Content, Health, LinkId, Payload, Peer};
use wire::{
    Address, Header, Instant, Kind, LIFETIME, Leg, Location, MAX_HEADER, RelayId, SiteId, Span, Timestamp,
    TrafficClass,
};

use super::drops::Fate;
use super::{Packet, SIGNAL_PATIENCE, Switch};
use crate::flow::Access;
use crate::links::Trust;
use crate::signal::{Envelope, Local, Signal};

/// The latency assumed from the far edge to its caller.
const ACCESS_DELAY: Span = Span::from_millis(15);

/// The age at which the switch drops media as late. It has a margin, since the estimate of an age may be too high; the
/// receiver makes the final check.
const SURELY_LATE: Span = Span(LIFETIME.0 + Span::from_millis(100).0);

/// The multiplier of Fibonacci hashing.
const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

impl Packet<'_> {
    /// The flow hash that picks gateways. It is the same for all packets of a call, so that they keep to the same ones.
    pub fn flow(&self) -> u64 {
        let key = match self.header.to {
            Address::Caller(leg, _) => leg.call.0,
            Address::Relay(_) | Address::Role(_) => self.sent_at.at.0,
        };
        routing::flow(key, self.header.path.sites()[0])
    }

    /// The trunk's [flow](Payload::flow). It is the same for all packets of one stream.
    fn stream(&self) -> u32 {
        let (lane_key, sender) = match self.header.to {
            Address::Caller(leg, _) => (leg.call.lane_key(), leg.call.0 ^ leg.party as u64),
            Address::Relay(index) => (0, index.into()),
            Address::Role(key) => (0, key),
        };
        u32::from(lane_key) << 16
            | (sender.wrapping_add((self.header.kind as u64) << 8).wrapping_mul(GOLDEN) >> 48) as u32
    }

    /// This packet in its protection class, for a second copy or a path where nothing is reserved for it.
    pub fn demoted(mut self) -> Self {
        self.header.class = self.header.class.protection();
        self
    }

    /// Whether it is part of a transfer on one trunk, which no other way can deliver.
    pub fn is_one_hop(&self) -> bool {
        (self.header.kind, self.header.class) == (Kind::Signal, TrafficClass::BestEffort)
            && Envelope::first_hand_author(self.body).is_some()
    }

    /// Whether another relay of the same site handed it to `me`.
    pub fn is_second_hand(&self, me: RelayId) -> bool {
        self.via.site == me.site && self.via != me
    }

    /// The latest time at which the packet is still useful at the site `ahead` places along its path.
    pub fn deadline(&self, now: Instant, table: &Table, ahead: usize) -> Instant {
        if !self.header.kind.is_media() {
            return now + SIGNAL_PATIENCE;
        }
        let beyond = self.header.path.links().skip(ahead).map(|(from, to)| table.said(from, to).delay());
        self.sent_at.at + LIFETIME - ACCESS_DELAY - beyond.sum::<Span>()
    }

    /// This packet with one more detour counted, unless it has had too many. The count stops loops, as a TTL does.
    pub(super) fn diverted(mut self) -> Option<Self> {
        self.header.detours += 1;
        (self.header.detours <= Header::MAX_DETOURS).then_some(self)
    }
}

impl Switch<'_> {
    /// Takes a packet off the trunk from `via`.
    pub fn receive(&mut self, now: Instant, via: RelayId, sent_at: Timestamp, bytes: &[u8]) {
        let Ok((mut header, body)) = Header::decode(bytes) else {
            self.out.counters.malformed += 1;
            return;
        };
        if header.kind == Kind::Signal && Envelope::is_hearsay(body, via) {
            self.out.counters.bad_link_state += 1;
            return;
        }
        // The receiver removes the previous site from the path, so that the sender can replay a packet unchanged.
        if via.site != self.view.me.site {
            (header.path, header.backup) = (header.path.rest(), None);
        }
        if header.path.sites().first() == Some(&self.view.me.site) {
            self.forward(now, Packet { header, sent_at, body, via });
        } else {
            self.out.counters.malformed += 1;
        }
    }

    /// Sends a packet, whose path starts at this site, one step on.
    #[inline]
    pub fn forward(&mut self, now: Instant, packet: Packet) {
        let fate = self.step(now, &packet);
        self.count(fate);
    }

    /// Sends again a packet that may have been lost, as protection. It goes round the link that it `avoids`.
    pub fn replay(&mut self, now: Instant, packet: Packet, avoids: Option<SiteId>) {
        let fate = match avoids {
            Some(far) => self.detour(now, packet.demoted(), far),
            None => self.step(now, &packet.demoted()),
        };
        self.out.counters.replayed += u64::from(fate.is_sent());
        self.count(fate);
    }

    #[inline]
    pub(super) fn step(&mut self, now: Instant, packet: &Packet) -> Fate {
        if packet.header.kind.is_media() {
            self.out.last_media = now;
            if now - packet.sent_at.at >= SURELY_LATE {
                return Fate::Late;
            }
            if self.cpu_overload.is_on() && self.cpu_overload.drops(packet, self.view.me) {
                self.note_shed(packet);
                return Fate::Overloaded;
            }
        }
        match (packet.header.path.sites().get(1), packet.header.to) {
            (Some(&next), _) => self.cross(now, packet, next),
            (None, Address::Caller(leg, location)) => self.reach_caller(now, packet, leg, location),
            (None, Address::Relay(index)) => {
                self.reach_relay(now, *packet, RelayId { index, ..self.view.me })
            }
            (None, Address::Role(key)) => match packet.diverted() {
                Some(packet) => self.reach_relay(now, packet, self.neighbours.holder(now, key)),
                None => self.reach_relay(now, *packet, self.view.me),
            },
        }
    }

    #[inline(never)]
    fn cross(&mut self, now: Instant, packet: &Packet, next: SiteId) -> Fate {
        let Some(link) = self.links.get_mut(next).filter(|link| !link.far.ranked.is_empty()) else {
            return self.detour(now, *packet, next);
        };
        if let (true, Address::Caller(leg, _)) = (packet.header.is_spare_video(), packet.header.to)
            && !link.spare.admits(leg.call)
        {
            return Fate::Spared;
        }
        link.refresh(now, self.view.me, self.neighbours);
        if !link.is_served {
            return self.pass_to_gateway(now, packet, next).or_else(|| self.detour(now, *packet, next));
        }
        if (link.is_unconnected() || link.is_long_cut(now))
            && self.view.table.said(self.view.me.site, next).works()
            && self.leave_to_another_gateway(now, *packet, next).is_sent()
        {
            return Fate::Sent;
        }
        let (Header { to, class, .. }, bytes) = (packet.header, packet.body.len());
        // A link has no shaper until it is first reviewed, and the signals of new calls come before any media.
        if class == TrafficClass::BestEffort && self.links[next].bandwidth.is_none() {
            self.links.review(now, next, self.view, self.neighbours, self.out);
        }
        let Address::Caller(leg, _) = to else { return self.across_or_round(now, packet, next) };
        let link = &mut self.links[next];
        let is_new = link.bandwidth.is_none();
        let is_shed = class.is_admitted()
            && link.bandwidth().is_some_and(|it| it.offer(now, leg.call.hash_bucket(), class, bytes));
        if is_new
            || class >= TrafficClass::Video && self.links.is_behind(now, next, self.view, self.neighbours)
        {
            self.links.review(now, next, self.view, self.neighbours, self.out);
        }
        if !is_shed
            && class == TrafficClass::Video
            && self.links[next].onset.wants_copies(now)
            && self.links[next].trust(now, self.neighbours) == Trust::Clear
            && self.copy_to_backup(now, *packet, next).is_sent()
        {
            // With a copy on its way, this one is not worth retransmitting or replaying.
            return self.send_across_until(now, packet, next, now).max(Fate::Sent);
        }
        if is_shed { self.shed(now, *packet, next) } else { self.across_or_round(now, packet, next) }
    }

    /// Sends a packet whose call must leave the congested link to `next`.
    #[inline(never)]
    fn shed(&mut self, now: Instant, mut packet: Packet, next: SiteId) -> Fate {
        if self.relieve(now, packet, next).is_sent() {
            return Fate::Sent;
        } else if packet.header.class == TrafficClass::Video {
            packet = packet.demoted();
        } else {
            self.links[next].bandwidth.iter_mut().for_each(|it| it.note_stuck(now, packet.body.len()));
        }
        self.across_or_round(now, &packet, next)
    }

    /// Passes on a packet for a link that this gateway has lost, and that link state says still works.
    ///
    /// It tells the other gateways, which then pass it nothing, so no packet goes in a circle. If none is left, or link state
    /// is merely late, the packet takes a detour. A relay that has just started says nothing of mere signals.
    #[cold]
    fn leave_to_another_gateway(&mut self, now: Instant, packet: Packet, next: SiteId) -> Fate {
        let (me, link) = (self.view.me, &mut self.links[next]);
        let tells =
            packet.header.kind.is_media() || now >= self.neighbours.started + self.view.time_to_connect();
        if tells && link.lost.take_notice(now) {
            for &gateway in link.near.ranked.iter().filter(|&&it| it != me) {
                self.out.tell_neighbour(gateway, Signal::Local(Local::Lost(next)));
            }
        }
        let passed = match link.is_unconnected() {
            _ if !tells && packet.via != me && link.near.ranked.contains(&packet.via) => None,
            true => Some(packet),
            false => packet.diverted().filter(|_| packet.header.detours == 0),
        };
        passed.map_or(Fate::Stranded, |packet| self.pass_to_gateway(now, &packet, next))
    }

    /// A gateway's choice between its link and a detour, or both.
    #[inline(always)]
    fn across_or_round(&mut self, now: Instant, packet: &Packet, next: SiteId) -> Fate {
        match self.links[next].trust(now, self.neighbours) {
            Trust::Clear => self.send_across(now, packet, next),
            // Either another far gateway or the detour will deliver it, and waiting to learn which costs an RTT.
            Trust::Doubted => self.across_and_round(now, *packet, next),
            // If it is the far site that has died, its callers need the link to reach this one.
            Trust::Cut => {
                self.detour(now, *packet, next).or_else(|| self.send_across(now, &packet.demoted(), next))
            }
        }
    }

    #[cold]
    fn across_and_round(&mut self, now: Instant, packet: Packet, next: SiteId) -> Fate {
        match self.detour(now, packet, next) {
            Fate::Sent if packet.header.class > TrafficClass::Video => Fate::Sent,
            // With a copy on the detour, this one is not worth retransmitting or replaying.
            Fate::Sent => self.send_across_until(now, &packet, next, now).max(Fate::Sent),
            fate => fate.max(self.send_across(now, &packet, next)),
        }
    }

    #[inline(always)]
    fn send_across(&mut self, now: Instant, packet: &Packet, next: SiteId) -> Fate {
        self.send_across_until(now, packet, next, packet.deadline(now, &self.view.table, 1))
    }

    #[inline(always)]
    fn send_across_until(&mut self, now: Instant, packet: &Packet, next: SiteId, deadline: Instant) -> Fate {
        match self.links[next].far_gateway(packet, self.view.policy.braid) {
            (far, None) => self.pass(now, far, packet, deadline),
            (far, Some(to)) => {
                self.pass(now, far, &Packet { header: Header { to, ..packet.header }, ..*packet }, deadline)
            }
        }
    }

    #[inline(never)]
    fn pass_to_gateway(&mut self, now: Instant, packet: &Packet, next: SiteId) -> Fate {
        let Some(gateway) = self.links[next].near_gateway(now, packet, self.view.me, self.neighbours) else {
            return Fate::Stranded;
        };
        let health = self.neighbours.health(gateway);
        if health >= Health::Silent && self.pass_round(now, gateway, *packet).is_sent() {
            return Fate::Sent;
        } else if health == Health::Down {
            return Fate::Stranded;
        }
        let deadline = packet.deadline(now, &self.view.table, 0);
        // Relays can disagree on who the gateways are while a new directory spreads.
        match packet.is_second_hand(self.view.me) {
            true => packet.diverted().map_or(Fate::Stranded, |it| self.pass(now, gateway, &it, deadline)),
            false => self.pass(now, gateway, packet, deadline),
        }
    }

    /// Hands a packet to a third relay of the site, if the `sibling` that it is for has been given up. Only the way
    /// between the two may have failed. That is tried once.
    #[inline(never)]
    fn pass_round(&mut self, now: Instant, sibling: RelayId, packet: Packet) -> Fate {
        let neighbours = &*self.neighbours;
        if neighbours.health(sibling) < Health::Silent
            || now < neighbours.given_up_at(sibling)
            || packet.header.detours > 1
            || packet.is_second_hand(self.view.me) && packet.header.detours > 0
            || packet.header.kind == Kind::Signal && Envelope::first_hand_author(packet.body).is_some()
        {
            return Fate::Stranded;
        }
        let third = neighbours
            .siblings
            .iter()
            .filter(|&&it| it != packet.via && neighbours.health(it) < Health::Silent);
        match third.max_by_key(|it| it.weight(packet.flow())).copied().zip(packet.diverted()) {
            Some((third, packet)) => {
                self.pass(now, third, &packet, packet.deadline(now, &self.view.table, 0))
            }
            None => Fate::Stranded,
        }
    }

    /// Puts a packet on the trunk to a neighbour.
    pub(super) fn pass(&mut self, now: Instant, to: RelayId, packet: &Packet, deadline: Instant) -> Fate {
        let &Packet { ref header, sent_at, body, .. } = packet;
        let (mut buffer, class) = ([0; MAX_HEADER], self.class_on_link(header, to.site));
        let payload = Payload {
            sent_at,
            deadline,
            class,
            flow: packet.stream(),
            content: if header.link_state { Content::LinkState } else { Content::of(header.kind) },
            head: header.encode(&mut buffer),
            body,
        };
        if !self.neighbours.endpoint.send(now, Peer::Relay(to), payload) {
            return Fate::Stranded;
        }
        self.out.counters.forwarded += 1;
        self.out.census.saw(header, false, Some(to.site).filter(|&site| site != self.view.me.site));
        Fate::Sent
    }

    #[inline(never)]
    fn reach_caller(&mut self, now: Instant, packet: &Packet, leg: Leg, location: Location) -> Fate {
        if location.edge == self.view.me {
            return self.deliver(now, packet, leg).or_else(|| self.turn(now, *packet));
        }
        self.reach_other_edge(now, packet, leg, location)
    }

    #[inline(never)]
    fn reach_other_edge(&mut self, now: Instant, packet: &Packet, leg: Leg, location: Location) -> Fate {
        let Location { edge, standby } = location;
        let is_takeable =
            packet.header.is_pinned && packet.header.kind.is_media() && standby == Some(self.view.me);
        if is_takeable && self.webrtc.agent.may_take(now, leg, edge, packet.sent_at) {
            return self.deliver(now, packet, leg);
        }
        let health = |relay: RelayId| self.neighbours.health(relay);
        if health(edge) == Health::Good {
            return self.pass(now, edge, packet, packet.deadline(now, &self.view.table, 0));
        }
        // A standby that has been given up too is no better, whichever has been silent for longer.
        let is_lost = |it: RelayId| health(it) >= Health::Silent && now >= self.neighbours.given_up_at(it);
        let standby = standby.filter(|&it| it.site != self.view.me.site || !is_lost(it));
        let standby_is_fitter = standby.is_some_and(|standby| {
            let elsewhere = standby.site != self.view.me.site;
            if elsewhere { health(edge) >= Health::Silent } else { health(standby) < health(edge) }
        });
        if standby_is_fitter && self.turn(now, *packet).is_sent() {
            return Fate::Sent;
        }
        self.pass_to_sibling(now, edge, packet)
    }

    fn pass_to_sibling(&mut self, now: Instant, sibling: RelayId, packet: &Packet) -> Fate {
        let round = self.pass_round(now, sibling, *packet);
        round.or_else(|| self.pass(now, sibling, packet, packet.deadline(now, &self.view.table, 0)))
    }

    #[inline(always)]
    fn deliver(&mut self, now: Instant, packet: &Packet, leg: Leg) -> Fate {
        let &Packet { ref header, sent_at, body, .. } = packet;
        let Some(flow) = self.flows.get_mut(&leg).filter(|_| header.kind != Kind::Signal) else {
            return Fate::Stranded;
        };
        self.out.callers_packets += 1;
        // A duplicate counts as sent, so that it is not redirected to the standby.
        let Some(class) = flow.admit_down(now, packet) else {
            self.out.counters.repeats += 1;
            return Fate::Sent;
        };
        let deadline =
            if header.kind.is_media() { flow.deadline.expiry(sent_at) } else { now + SIGNAL_PATIENCE };
        let (id, head) = (flow.id, &[header.kind as u8]);
        let payload = Payload {
            sent_at,
            deadline,
            class,
            flow: packet.stream(),
            content: Content::of(header.kind),
            head,
            body,
        };
        let is_sent = match flow.access {
            Access::Trunk => self.neighbours.endpoint.send(now, Peer::Access(id), payload),
            Access::Ice => {
                let party = flow.in_agent();
                return self.deliver_to_webrtc(now, packet, (id, party), payload);
            }
            Access::Turn => {
                // The TURN server will send it through the same interface.
                if self.neighbours.endpoint.schedule_plain(now, id, LinkId::LOCAL, &payload) {
                    self.out.embedded.deliver(flow, payload);
                }
                true
            }
        };
        self.out.census.saw(header, true, None);
        self.out.counters.delivered += u64::from(is_sent);
        Fate::of(is_sent)
    }

    #[cold]
    fn reach_relay(&mut self, now: Instant, packet: Packet, relay: RelayId) -> Fate {
        if relay != self.view.me {
            return self.pass_to_sibling(now, relay, &packet);
        }
        match wire::decode(packet.body) {
            Ok(envelope) if packet.header.kind == Kind::Signal => self.out.inbox.push_back(envelope),
            _ => self.out.counters.malformed += 1,
        }
        Fate::Sent
    }
}
