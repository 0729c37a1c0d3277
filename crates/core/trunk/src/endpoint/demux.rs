//! Demultiplexing: passes each incoming datagram to its session, or to the handshake.

use std::net::SocketAddr;

use wire::{Instant, LaneId, MAX_DATAGRAM, Purpose};

use super::{Endpoint, Trunk};
use crate::format::{DATAGRAM_OVERHEAD, Unsealed, session_of};
use crate::session::{Rejected, Session, Side};
use crate::short_header::alias_of;
use crate::{Counters, Event, InPlace, Payloads, Peer};

impl Endpoint {
    /// Handles a datagram, and appends its payloads to `into`, each at most once. Returns the sender, if the datagram
    /// belongs to a session and is authentic.
    pub fn handle_datagram(
        &mut self,
        now: Instant,
        from: SocketAddr,
        datagram: &mut [u8],
        into: &mut Payloads,
    ) -> Option<Peer> {
        self.handle_waited(now, now, from, datagram, into)
    }

    /// The same for a datagram that may have waited in this host since it `arrived`. That wait is no delay of its link.
    pub fn handle_waited(
        &mut self,
        now: Instant,
        arrived: Instant,
        from: SocketAddr,
        datagram: &mut [u8],
        into: &mut Payloads,
    ) -> Option<Peer> {
        let (peer, bundle) = self.handle_in_place(now, arrived, from, datagram, into)?;
        if let Some(bundle) = bundle {
            bundle.payloads(datagram).for_each(|(sent_at, payload)| into.push(sent_at, payload));
        }
        Some(peer)
    }

    /// The same, but a usual bundle is left in its datagram. Only other payloads are appended to `into`.
    pub fn handle_in_place(
        &mut self,
        now: Instant,
        arrived: Instant,
        from: SocketAddr,
        datagram: &mut [u8],
        into: &mut Payloads,
    ) -> Option<(Peer, Option<InPlace>)> {
        self.tick(now);
        if let Some(alias) = alias_of(datagram).filter(|_| datagram.len() <= MAX_DATAGRAM) {
            let slot = self.slot_of_alias(alias);
            if let Some(outcome) = slot.and_then(|slot| self.receive_fast(now, from, slot, datagram, into)) {
                return Some((outcome?, None));
            }
            let trunk = slot.map(|slot| &self.trunks[slot]);
            let id = trunk.filter(|it| !it.closing).and_then(|it| Some(it.session.as_ref()?.id));
            self.shared.counters.strangers += u64::from(id.is_none());
            let received = self.handle_sealed(now, arrived, from, (id?, slot), datagram, into)?;
            self.schedule_last_heard();
            if let Some(fast_path) = self.trunks.try_fast_path(now, slot?) {
                self.timers.set(slot?, fast_path.deadline());
            }
            return Some(received);
        }
        let is_opening = Purpose::of(datagram) == Purpose::Handshake;
        let shortest = if is_opening { 0 } else { DATAGRAM_OVERHEAD };
        match session_of(datagram).filter(|_| (shortest..=MAX_DATAGRAM).contains(&datagram.len())) {
            Some(id) if !is_opening => {
                let is_last = self.trunks.fast_path(self.last_slot).is_some_and(|it| it.session() == id);
                let slot = if is_last { Some(self.last_slot) } else { self.slot_of_session(id) };
                if let Some(outcome) =
                    slot.and_then(|slot| self.receive_fast(now, from, slot, datagram, into))
                {
                    return Some((outcome?, None));
                }
                return self.handle_sealed(now, arrived, from, (id, slot), datagram, into);
            }
            Some(id) => match Unsealed::read(datagram) {
                Ok((Unsealed::Hello(relay), message)) => self.handle_hello((from, None), id, relay, message),
                Ok((Unsealed::Cookie(cookie), _)) => self.handle_cookie(now, id, cookie),
                Ok((Unsealed::HelloWithCookie(cookie), hello)) => match Unsealed::read(hello) {
                    Ok((Unsealed::Hello(relay), message)) => {
                        self.handle_hello((from, Some(cookie)), id, relay, message)
                    }
                    _ => self.shared.counters.malformed += 1,
                },
                Ok((Unsealed::Welcome, message)) => self.handle_welcome(now, id, message),
                Ok((Unsealed::UnknownSession(number), _)) => self.handle_unknown(now, id, number),
                Ok((Unsealed::Ping, _)) if self.relay.is_some() => self.responder.answer_ping(now, from, id),
                Ok((Unsealed::Ping | Unsealed::Pong | Unsealed::Busy, _)) | Err(_) => {
                    self.shared.counters.malformed += 1
                }
            },
            None => self.shared.counters.malformed += 1,
        }
        None
    }

    /// The datagrams of a run need only one lookup.
    #[inline]
    fn slot_of_session(&self, id: u32) -> Option<u32> {
        let has_it = |trunk: &Trunk| !trunk.closing && trunk.session.as_ref().is_some_and(|it| it.id == id);
        let last = self.unscheduled.map(|(_, slot)| slot).filter(|&slot| has_it(&self.trunks[slot]));
        last.or_else(|| self.sessions.get(&id).copied())
    }

    /// A caller hears nearly everything from one edge, and is spared the lookup.
    #[inline]
    fn slot_of_alias(&mut self, alias: u16) -> Option<u32> {
        if self.trunks.fast_path(self.last_slot).is_none_or(|it| it.alias() != alias) {
            self.last_slot = *self.aliases.get(&alias.into())?;
        }
        Some(self.last_slot)
    }

    /// What [`Self::handle_datagram`] returns, if the trunk is on its fast path and that takes the datagram.
    #[inline]
    fn receive_fast(
        &mut self,
        now: Instant,
        from: SocketAddr,
        slot: u32,
        datagram: &mut [u8],
        into: &mut Payloads,
    ) -> Option<Option<Peer>> {
        let fast_path = self.trunks.fast_path_mut(slot)?;
        let outcome = fast_path.receive(now, from, datagram, into, &self.shared)?;
        self.timers.set(slot, fast_path.deadline());
        self.shared.counters.fast_path += u64::from(outcome.is_ok());
        Some(count(outcome, &mut self.shared.counters).map(|()| Peer::Access(fast_path.id())))
    }

    fn handle_sealed(
        &mut self,
        now: Instant,
        arrived: Instant,
        from: SocketAddr,
        (id, slot): (u32, Option<u32>),
        datagram: &mut [u8],
        into: &mut Payloads,
    ) -> Option<(Peer, Option<InPlace>)> {
        let session = match slot {
            Some(slot) => self.trunks[slot].session.as_mut().filter(|session| session.id == id),
            None if self.offer_stands(id) => {
                self.responder.offers.get_mut(&id).map(|offer| &mut offer.session)
            }
            None => None,
        };
        let Some(session) = session else {
            self.shared.counters.strangers += 1;
            if self.relay.is_some() {
                let number = datagram[5..9].try_into().expect("the length was checked");
                self.responder.disown(now, from, id, u32::from_le_bytes(number));
            }
            return None;
        };
        let outcome = session.receive(now, now - arrived, datagram, into, &mut self.shared);
        let arrival = count(outcome, &mut self.shared.counters)?;

        let slot = slot.or_else(|| self.take_up_offer(now, id))?;
        let trunk = &mut self.trunks[slot];
        let (peer, session) = (trunk.peer, trunk.session.as_mut()?);
        if trunk.side == Side::Edge && arrival.is_newest && from != session.address {
            self.shared.counters.roams += 1;
            session.roam(from, self.rng.bytes(), datagram.len());
        }
        if let Some(way) = trunk.public_way.as_mut().filter(|_| arrival.is_newest) {
            way.note_heard(now, session, from);
        }
        if let Peer::Relay(_) = peer {
            self.last_heard = now;
        }
        let news = arrival.feedback.and_then(|feedback| match peer {
            Peer::Relay(_) => Some(Event::Feedback(peer, feedback)),
            Peer::Access(id) => {
                let is_excused = now < self.loss_excused_until;
                let has_changed = session.last_mile_mut()?.handle_feedback(now, &feedback, is_excused);
                has_changed.then_some(Event::VideoLimit(id))
            }
        });
        trunk.report_health(now, &mut self.events);
        if let Some(news) = news {
            self.events.push_back(news);
        }
        if arrival.shows_overflow {
            self.events.push_back(Event::Overflow(peer));
        }
        let has_roamed = arrival.is_challenge && trunk.side == Side::Caller;
        self.schedule_heard(now, slot);
        // The caller has a new address. Its standby would not learn that until the next idle probe.
        if has_roamed {
            self.probe_all_but(now, slot);
        }
        Some((peer, arrival.bundle))
    }

    fn probe_all_but(&mut self, now: Instant, slot: u32) {
        for other in self.trunks.slots().filter(|&other| other != slot) {
            if let Some(peer) = self.trunks.get(other).map(|trunk| trunk.peer) {
                self.probe(now, peer);
            }
        }
    }

    /// Completes a handshake: installs the offered session, now that the peer has sent a datagram under its keys.
    fn take_up_offer(&mut self, now: Instant, id: u32) -> Option<u32> {
        let offer = self.responder.offers.remove(&id)?;
        self.responder.accept_queue.forgive();
        let slot = match offer.peer {
            Peer::Relay(relay) => {
                self.add_trunks_to(now, relay);
                self.trunks.find_lane(LaneId { relay, lane: offer.lane })?
            }
            Peer::Access(access) => access.slot,
        };
        self.install(now, slot, offer.session);
        Some(slot)
    }

    pub(super) fn install(&mut self, now: Instant, slot: u32, mut session: Session) {
        self.end_dial(slot);
        self.sessions.insert(session.id, slot);
        let trunk = &mut self.trunks[slot];
        (session.link, session.compression.alias) = (trunk.link, trunk.alias);
        (trunk.began, trunk.since, trunk.offer) = (now, now, None);
        if let Some(mut old) = trunk.session.take() {
            session.inherit(&old);
            self.sessions.remove(&old.id);
            trunk.stranded = old.store().map(|store| Box::new(std::mem::take(store)));
            self.events.push_back(Event::Restarted(trunk.peer));
        }
        trunk.session = Some(session);
        trunk.set_idle_probe(trunk.idle_probe);
        trunk.report_health(now, &mut self.events);
        self.schedule(now, slot);
    }
}

/// Counts what has become of a datagram.
fn count<T>(outcome: Result<T, Rejected>, counters: &mut Counters) -> Option<T> {
    *match outcome {
        Ok(_) => &mut counters.received,
        Err(Rejected::Malformed) => &mut counters.malformed,
        Err(Rejected::Forged) => &mut counters.forged,
        Err(Rejected::Replayed) => &mut counters.replayed,
    } += 1;
    outcome.ok()
}
