//! A packet's way through the agent, from a party and to one.

use std::net::SocketAddr;

use wire::prefetch::{Pass, Way};
use wire::{Instant, Leg, RelayId, Timestamp, Trouble};

use crate::stun::Incoming;
use crate::{Agent, Delivery, Handle, Media, Source, Title};

/// Whose state a datagram needs, and how much of it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Sender {
    slot: u32,
    is_stun: bool,
}

impl Agent {
    /// Gives the slot of a party's `flow` in the relay's table, and returns its own here.
    pub fn link_flow(&mut self, leg: Leg, flow: u32) -> Option<u32> {
        let slot = self.sessions.of(leg)?;
        self.sessions.link_flow(slot, flow);
        Some(slot as u32)
    }

    /// Looks up the `address` that a datagram has come from. Nothing after this has to do so again.
    #[inline]
    pub fn source(&self, address: SocketAddr) -> Source {
        self.sessions.source(address)
    }

    /// The slot of the flow whose party has validated that address, and its leg.
    #[inline]
    pub fn flow_of(&self, from: Source) -> Option<(usize, Leg)> {
        self.sessions.flow_of(from)
    }

    /// Prefetches the party of the `flow` in this slot, and says whether it is one of the agent's.
    #[inline(always)]
    pub fn prefetch(&self, pass: Pass, flow: usize) -> bool {
        self.sessions.of_flow(flow).inspect(|&slot| _ = self.sessions.prefetch(pass, slot)).is_some()
    }

    /// [Finds the pages](wire::prefetch::find_page) that a packet for that party needs, if it is one of the agent's.
    #[inline(always)]
    pub fn find_pages(&self, flow: usize) {
        self.sessions.of_flow(flow).into_iter().for_each(|slot| self.sessions.find_pages(slot, Way::Out));
    }

    /// The same for a datagram from a `sender`.
    #[inline(always)]
    pub fn find_pages_of(&self, sender: Sender) {
        self.sessions.find_pages(sender.slot as usize, Way::In);
    }

    /// The party that a `datagram` seems to be from.
    #[inline]
    pub fn sender_of(&self, from: Source, datagram: &[u8]) -> Option<Sender> {
        Some(Sender { slot: self.sessions.slot_of(from)? as u32, is_stun: rtp::is_stun(datagram) })
    }

    /// Prefetches what [`Self::handle_datagram`] will need for that.
    #[inline(always)]
    pub fn prefetch_sender(&self, pass: Pass, Sender { slot, is_stun }: Sender) {
        let (sessions, slot) = (&self.sessions, slot as usize);
        _ = if is_stun { sessions.prefetch_control(pass, slot, true) } else { sessions.prefetch(pass, slot) };
    }

    /// Whether [`Self::poll_action`] has any.
    #[inline]
    pub fn has_actions(&self) -> bool {
        !self.shared.actions.is_empty()
    }

    /// Whether a datagram is for the agent, and not for the trunks that share its port.
    #[inline]
    pub fn accepts(&self, from: Source, datagram: &[u8]) -> bool {
        rtp::is_stun(datagram) || self.sessions.slot_of(from).is_some()
    }

    /// Whether `datagram` is video from the party at `from`, as far as can be told without changing anything.
    pub fn is_video(&self, from: Source, datagram: &[u8]) -> bool {
        let may_send_video = |slot| self.sessions[slot].claims.video_limit != wire::VideoRate::NONE;
        rtp::is_surely_video(datagram) && self.sessions.slot_of(from).is_some_and(may_send_video)
    }

    /// Handles a datagram that it [accepts](Self::accepts). `arrived` is its earliest possible arrival time. The
    /// resulting actions must be carried out before the media is forwarded.
    pub fn handle_datagram(
        &mut self,
        now: Instant,
        arrived: Instant,
        from: Source,
        datagram: &[u8],
    ) -> Option<Media> {
        if rtp::is_stun(datagram) {
            self.handle_stun(now, arrived, from.address, datagram);
            return None;
        }
        let slot = self.sessions.slot_of(from)?;
        if datagram.len() > rtp::pieces::MAX_PACKET {
            self.shared.report(self.sessions[slot].leg(), Trouble::TooLarge);
            return None;
        }
        self.shared.attend_to(&self.sessions[slot]);
        let (times, before) = ((now, arrived), self.sessions[slot].media.ssrc());
        let usual = self.sessions.carry(slot, |carrier| {
            let place = carrier.recognise(arrived, from.address, datagram)?;
            let dated = carrier.date(times, &mut self.shared, place, datagram);
            Some(dated.map_or((None, None), |it| carrier.judge(times, &mut self.shared, it, datagram)))
        });
        let (media, news) =
            usual.unwrap_or_else(|| (self.handle_unusual(times, slot, from.address, datagram), None));
        if let Some(news) = news {
            self.with(Some(slot), |session, shared| session.on_news(now, shared, news));
        }
        let after = self.sessions[slot].media.ssrc();
        if before != after {
            self.sessions.change_ssrc(slot, before, after);
        }
        media
    }

    /// Gives control a `packet` from an address of the session in `slot`.
    fn handle_unusual(
        &mut self,
        (now, arrived): (Instant, Instant),
        slot: usize,
        from: SocketAddr,
        packet: &[u8],
    ) -> Option<Media> {
        if self.sessions[slot].rebinding.as_mut().is_some_and(|it| it.takes(arrived, from, packet)) {
            return None;
        } else if self.is_newcomers(now, slot, from, packet) {
            self.shared.counters.without_consent += 1;
            return None;
        }
        self.with(Some(slot), |session, shared| session.on_media((now, arrived), shared, from, packet))?
    }

    fn handle_stun(&mut self, now: Instant, arrived: Instant, from: SocketAddr, datagram: &[u8]) {
        match Incoming::parse(datagram) {
            Some(Incoming::Check(check)) => self.handle_check((now, arrived), from, &check, datagram.len()),
            // An echo that was queued here would give a false RTT, and is no proof that the party is still there.
            Some(Incoming::Echo(_)) if now - arrived > wire::STALL => {}
            Some(Incoming::Echo(echo)) => self.handle_echo((now, arrived), from, &echo),
            Some(Incoming::Keepalive) => self.handle_keepalive(now, from),
            None => self.shared.counters.malformed += 1,
        }
    }

    /// Whether this standby may take a packet for the party of `leg`, which was `sent` then to its `edge`.
    pub fn may_take(&self, now: Instant, leg: Leg, edge: RelayId, sent: Timestamp) -> bool {
        let Some((slot, session)) = self.sessions.of(leg).map(|slot| (slot, &self.sessions[slot])) else {
            return false;
        };
        if session.is_afloat(now) || session.election.lead().is_some_and(|it| it.has_heir) {
            return self.has_inherited(now, slot, edge, sent);
        }
        self.shared.custody.may_take(now, edge, sent, session.media.floor.of(edge))
    }

    /// Where a packet for a `party`, which was `sent` then, must go.
    pub fn route(
        &mut self,
        now: Instant,
        party: Handle,
        title: Title,
        sent: Timestamp,
        packet: &[u8],
    ) -> Delivery {
        self.route_waited((now, now), party, title, sent, packet)
    }

    /// The same for one that may have been kept for [later](Delivery::Later) since it `arrived`.
    #[inline]
    pub fn route_waited(
        &mut self,
        (now, arrived): (Instant, Instant),
        party: Handle,
        title: Title,
        sent: Timestamp,
        packet: &[u8],
    ) -> Delivery {
        // This relay may have passed it on before it restarted.
        if sent.earliest() < self.started {
            return Delivery::Repeat;
        }
        let Some(slot) = self.sessions.find(party) else { return Delivery::Unreachable };
        let title = match self.divide((now, arrived), slot, title, sent) {
            Ok(title) => title,
            Err(fate) => return fate,
        };
        let usual = self.sessions.carry(slot, |carrier| {
            (!carrier.media.would_resume(now)).then(|| {
                carrier.media.last_delivery = now;
                carrier.route(now, &mut self.shared, (title, sent), packet, None)
            })
        });
        usual
            .or_else(|| {
                self.with(Some(slot), |session, shared| session.route(now, shared, (title, sent), packet))
            })
            .unwrap_or(Delivery::Unreachable)
    }

    /// Sends a `party` a packet, whose earliest send time is `sent`. It is dropped if it would arrive late,
    /// since the party has no way to tell. Returns whether it is in time.
    pub fn send(&mut self, now: Instant, party: Handle, sent: Instant, packet: &[u8]) -> bool {
        let Some(slot) = self.sessions.find(party) else { return false };
        self.shared.attend_to(&self.sessions[slot]);
        let usual =
            self.sessions.carry(slot, |carrier| Some(carrier.send(now, &mut self.shared, sent, packet)));
        usual.or_else(|| self.with(Some(slot), |session, shared| session.send(now, shared, sent, packet)))
            == Some(true)
    }
}
