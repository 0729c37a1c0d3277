//! A server on a floating address: it copies each allocation to the heir, and carries on those of a former holder.
//!
//! Such a server lasts for one term. It sends to clients only under the lease, and answers a request only once the heir has
//! its effect. Windows of copies begin afresh, and a former holder's nonce is good only for an Allocate or a Refresh.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use floating::{Holding, Key, Lease, Record, Shard, Term, Write};
use party::{Proof, State, TurnProof};
use serde::Deserialize;
use wire::{Bucket, Instant, Rate, Span};

use crate::allocation::Allocation;
use crate::authenticator::Login;
use crate::overlay::Far;
use crate::peers::Way;
use crate::ports::{self, Grant};
use crate::{Client, Server, Sockets, is_barred, worker_of};

/// The time of writing, in a record's own times. It is later than any allocation is old.
const WRITTEN: Instant = Instant(Span::from_secs(7 * 24 * 3_600).0);

/// How many allocations are adopted in one turn. Each takes 10 to 30 µs, and peers suspect a lane that is held up for 20 ms.
const ADOPTED_AT_ONCE: usize = 128;

/// How many relayed ports are opened in one turn. All at once would delay the calls by 50 µs each, and few need theirs.
const OPENED_AT_ONCE: usize = 16;

/// The most answers that wait. A client on UDP asks again.
const MOST_ANSWERS: usize = 4_096;

/// The same for one allocation's next record: enough for a permission and a channel for each peer.
const MOST_UNRECORDED: usize = 2 * party::MOST_PEERS;

/// The rate of the records that one allocation's requests cause, and for how long it may be ahead.
const MOST_COPIED: (Rate, Span) = (Rate::from_kbps(256), Span::from_secs(8));

/// How often a server with no lease looks for one.
const LOOK_EVERY: Span = Span::from_millis(2);

/// What a server on a floating address has left to do.
#[derive(Default)]
pub struct Handover {
    /// Each with the mark of the write that it waits for.
    answers: VecDeque<(u64, Client, Vec<u8>)>,
    /// The records that it has yet to adopt, and the order for that. The last is first, unless another's client is heard.
    unadopted: BTreeMap<SocketAddr, Record>,
    order: Vec<SocketAddr>,
    /// The inherited allocations whose ports are not open yet. The last is opened first.
    unopened: VecDeque<u16>,
    /// The ports that have a record though they are not in use, each with when that was written. The oldest is first.
    resting: VecDeque<(Instant, u16)>,
    /// When it last found that it had no lease.
    unleased_at: Option<Instant>,
    /// A lease has come for which packets were waiting.
    has_news: bool,
}

/// The start of a [`State`], which says whose worker must read the rest.
#[derive(Deserialize)]
struct Head {
    address: SocketAddr,
}

/// The answers to one client whose effects are not in its record yet.
///
/// Each write copies the whole record, which a flood of requests must not multiply. So beyond a rate they share one write.
#[derive(Default)]
pub struct Unrecorded {
    answers: Vec<Vec<u8>>,
    copied: Bucket,
    /// No record is written for them before this.
    next: Instant,
}

impl Unrecorded {
    pub fn deadline(&self) -> Instant {
        if self.answers.is_empty() { Instant::NEVER } else { self.next }
    }
}

impl Server {
    /// Makes a new server that of a floating address, as this `worker` of so many. It carries on the allocations of its clients.
    pub fn begin_term(&mut self, now: Instant, term: &Term, (worker, workers): (u8, u8)) {
        self.peers.float_at(term.floating.address);
        self.authenticator.float_at((now, self.wall_clock.unix_time(now)), term.floating.address);
        self.overlay.begin_term(Holding::new(term, Shard::Turn(worker)));
        self.handover.unleased_at = Some(now);
        self.commons.ports.lock().inherit(&term.records);
        let resting = term.records.iter().filter(|_| worker == 0).filter_map(|it| match it.key {
            Key::Port(port) => Some((it.written, port)),
            _ => None,
        });
        self.handover.resting = resting.collect();
        self.handover.resting.make_contiguous().sort_unstable();
        for record in term.records.iter() {
            let Key::Allocation(port) = record.key else { continue };
            let address = wire::decode::<Head>(&record.bytes).ok().map(|it| it.address);
            match address.filter(|it| !self.handover.unadopted.contains_key(it)) {
                _ if address.map_or(0, |it| worker_of(it, workers)) != worker => {}
                Some(address) => _ = self.handover.unadopted.insert(address, record.clone()),
                None => self.rest_port(now, port),
            }
        }
        // Those with calls have the longest records.
        let Handover { unadopted, order, .. } = &mut self.handover;
        order.extend(unadopted.keys());
        order.sort_by_cached_key(|it| unadopted[it].bytes.len());
        self.adopt_some(now);
    }

    /// Once the lease lets calls be served, those without any are adopted only as fast as their ports are opened.
    fn adopt_some(&mut self, now: Instant) {
        let is_leased = self.overlay.holding().is_some_and(|it| it.is_leased(now));
        let mut without_calls = 0;
        for _ in 0..ADOPTED_AT_ONCE {
            let Some(address) = self.handover.order.pop_if(|_| without_calls < OPENED_AT_ONCE) else {
                return;
            };
            without_calls += usize::from(self.adopt_record(now, address) == Some(false) && is_leased);
        }
    }

    /// Adopts the allocation of the client at this `address`, if that is still to be done.
    #[inline]
    pub(crate) fn adopt_client(&mut self, now: Instant, address: SocketAddr) {
        if !self.handover.unadopted.is_empty() {
            self.adopt_record(now, address);
        }
    }

    /// The same. If there was one, says whether it has a call.
    fn adopt_record(&mut self, now: Instant, address: SocketAddr) -> Option<bool> {
        let record @ Record { key: Key::Allocation(port), .. } = self.handover.unadopted.remove(&address)?
        else {
            return None;
        };
        let state = wire::decode::<State>(&record.bytes).ok();
        // An allocation with no call may have a peer outside the fleet, which needs its port.
        let has_call = state.as_ref().is_some_and(|it| !it.calls.is_empty());
        match state.and_then(|state| self.adopt(now, port, &record, state)) {
            Some(()) if has_call => self.handover.unopened.push_front(port),
            Some(()) => self.handover.unopened.push_back(port),
            None => self.rest_port(now, port),
        }
        Some(has_call)
    }

    /// How many allocations it has yet to adopt.
    pub(crate) fn unadopted(&self) -> usize {
        self.handover.unadopted.len()
    }

    fn adopt(&mut self, now: Instant, port: u16, record: &Record, state: State) -> Option<()> {
        let State { address, proof: Proof::Turn(proof), least_round_trip, calls, grants } = state else {
            return None;
        };
        let own_time = |time: Instant| record.written + (time - WRITTEN) - (WRITTEN - time);
        let client = Client { address, connection: None };
        let login =
            Login { signer: proof.issuer, ..Login::new(&proof.username, proof.password, &proof.realm)? };
        if is_barred(&self.authenticator, &self.rules, &login)
            || now >= own_time(proof.expires)
            || self.serves(client)
        {
            return None;
        }
        let user = self.commons.users.lock().get_or_insert(now, login.user());
        let permits = [user.readmit(), self.commons.allocations(0).take_anyway()];
        let grant = Grant { port, token: proof.reservation, is_second: proof.is_second };
        let made_by = (u128::from(proof.made_by.0) << 64 | u128::from(proof.made_by.1)).into();
        let mut allocation =
            Allocation::new(now, client, login, grant, made_by, proof.incarnation, (user, permits));
        allocation.resume(own_time(proof.made_at)..own_time(proof.expires), least_round_trip, proof.is_timed);
        (*allocation.routes.grants_mut(), allocation.is_in_doubt) =
            (grants.with_times(own_time), proof.is_in_doubt);
        allocation.presence.on_heard(now);
        (allocation.has_carried, allocation.has_sent_direct) = (!calls.is_empty(), true);
        (allocation.presence.attendance, allocation.has_lagged) = (proof.attendance, proof.has_lagged);
        self.overlay.reserve(port, proof.pairs.len());
        for pairing in proof.pairs {
            let Way::Overlay(site) = self.peers.way_to(pairing.far) else { continue };
            let (ends, quotas) =
                ((allocation.near(), Far { address: pairing.far, site }), allocation.user.calls(&self.rules));
            self.overlay.resume(now, ends, (pairing, &calls, record), quotas, &mut self.counters);
        }
        self.allocations.insert(allocation);
        self.counters.inherited += 1;
        Some(())
    }

    fn state(&mut self, now: Instant, port: u16) -> Option<State> {
        let it = self.allocations.at(port)?;
        let record_time = |time: Instant| WRITTEN + (time - now) - (now - time);
        let (made_by, near) = (u128::from(it.made_by), it.near());
        let (pairs, calls) = self.overlay.state(now, port);
        let proof = TurnProof {
            username: it.login.username.clone(),
            realm: it.login.realm.clone(),
            password: it.login.password.clone(),
            issuer: it.login.signer,
            made_by: ((made_by >> 64) as u64, made_by as u64),
            incarnation: near.incarnation,
            is_second: it.grant.is_second,
            reservation: it.grant.token,
            made_at: record_time(near.made_at),
            expires: record_time(it.expires),
            is_timed: it.is_timed(),
            is_in_doubt: it.is_in_doubt,
            pairs,
            attendance: it.presence.attendance,
            has_lagged: it.has_lagged,
        };
        let (address, least_round_trip, grants) =
            (it.client.address, it.round_trip, it.routes.grants().with_times(record_time));
        Some(State { address, proof: Proof::Turn(proof), least_round_trip, calls, grants })
    }

    /// Forgets every allocation and tells no far server, since another relay may have them. Empty its outboxes, and drop it.
    pub fn end_term(&mut self, now: Instant, sockets: &mut dyn Sockets) {
        for port in self.allocations.ports() {
            self.allocations.remove(port);
            self.close_port(port, sockets);
        }
        self.overlay.end_term(now, &mut self.counters);
        self.handover = Handover::default();
    }

    /// Takes the relay's latest lease on its address.
    pub fn set_lease(&mut self, lease: Lease) {
        let is_new = self.overlay.holding_mut().is_some_and(|it| it.set_lease(lease));
        self.handover.has_news |= is_new && self.overlay.has_unleased();
    }

    /// Sends what has waited for the latest lease.
    pub(crate) fn release_unleased(&mut self, now: Instant, sockets: &mut dyn Sockets) {
        if std::mem::take(&mut self.handover.has_news)
            && let Some(waiting) = self.overlay.take_unleased()
        {
            waiting.iter().for_each(|(packet, body)| self.handle_overlay(now, packet, body, sockets));
        }
    }

    /// The heir has its writes up to this `mark`. [`Self::advance`] must follow.
    pub fn handle_saved(&mut self, mark: u64) {
        self.overlay.holding_mut().into_iter().for_each(|it| it.on_saved(mark));
    }

    /// The next change for the heir. Take them all after [`Self::advance`].
    pub fn poll_write(&mut self) -> Option<Write> {
        self.overlay.holding_mut()?.poll_write()
    }

    /// Sends a client a `message` that rests on no state.
    pub(crate) fn reply(&self, client: Client, message: &[u8], sockets: &mut dyn Sockets) {
        match self.overlay.holding() {
            None => sockets.send_to_client(client, message),
            Some(holding) => sockets.relay_to_client(client, &[message], holding.lease().until),
        }
    }

    /// Sends a client the answer to a request that may have changed its allocation, once the heir knows of that.
    pub(crate) fn answer(
        &mut self,
        now: Instant,
        client: Client,
        message: Vec<u8>,
        sockets: &mut dyn Sockets,
    ) {
        if self.overlay.holding().is_none() {
            return sockets.send_to_client(client, &message);
        }
        match self.allocations.of(client) {
            Some(it) if it.unrecorded.answers.len() == MOST_UNRECORDED => self.counters.rationed += 1,
            Some(it) => {
                it.unrecorded.answers.push(message);
                let port = it.grant.port;
                self.record_answers(now, port);
                self.allocations.set_alarm(port);
            }
            None => {
                self.write_records(now);
                self.answer_once_saved(client, message);
            }
        }
    }

    /// Writes the record that the answers to the client at `port` wait for, if that is due.
    pub(crate) fn record_answers(&mut self, now: Instant, port: u16) {
        if self.allocations.at(port).is_none_or(|it| now < it.unrecorded.deadline()) {
            return;
        }
        let bytes = self.write_record(now, port);
        let Some(Allocation { client, unrecorded, .. }) = self.allocations.at(port) else { return };
        unrecorded.copied.charge(now, bytes, MOST_COPIED.0, MOST_COPIED.1 * 2);
        unrecorded.next = now + (unrecorded.copied.debt(now) - MOST_COPIED.1);
        let (client, answers) = (*client, std::mem::take(&mut unrecorded.answers));
        answers.into_iter().for_each(|it| self.answer_once_saved(client, it));
    }

    fn answer_once_saved(&mut self, client: Client, message: Vec<u8>) {
        match self.overlay.holding().filter(|_| self.handover.answers.len() < MOST_ANSWERS) {
            Some(holding) => self.handover.answers.push_back((holding.written(), client, message)),
            None => self.counters.rationed += 1,
        }
    }

    pub(crate) fn write_records(&mut self, now: Instant) {
        while let Some(port) = self.overlay.first_touched() {
            self.write_record(now, port);
        }
    }

    /// Returns its length.
    fn write_record(&mut self, now: Instant, port: u16) -> usize {
        let record = self.state(now, port).map(|it| wire::encode(&it));
        let bytes = record.as_ref().map_or(0, Vec::len);
        self.overlay.write(port, record);
        bytes
    }

    /// Does what a floating address needs at each turn, and says whether timers may run.
    ///
    /// With no lease they may not. The clients may be another relay's by now, and a timeout here would end their calls.
    pub(crate) fn attend_term(&mut self, now: Instant, sockets: &mut dyn Sockets) -> bool {
        self.release_unleased(now, sockets);
        self.adopt_some(now);
        let Some(holding) = self.overlay.holding() else { return true };
        let is_leased = holding.is_leased(now);
        self.handover.unleased_at = (!is_leased).then_some(now);
        while let Some((_, client, message)) =
            self.handover.answers.pop_front_if(|it| is_leased && holding.is_saved(it.0))
        {
            self.reply(client, &message, sockets);
        }
        self.forget_rested(now);
        for _ in 0..OPENED_AT_ONCE {
            let Some(port) = self.handover.unopened.pop_back() else { break };
            let is_second = self.allocations.at(port).is_some_and(|it| it.grant.is_second);
            let is_open = sockets.open(port) && (!is_second || sockets.open_second(port));
            self.counters.ports_lost += u64::from(!is_open);
        }
        is_leased
    }

    /// The deadline of a server whose timers are due `then`.
    pub(crate) fn deadline_in_term(&self, then: Instant) -> Instant {
        match self.handover.unleased_at {
            _ if self.handover.has_news || self.handover.order.len() + self.handover.unopened.len() > 0 => {
                Instant(0)
            }
            Some(at) => at + LOOK_EVERY,
            None => then,
        }
    }

    pub(crate) fn close_port(&mut self, port: u16, sockets: &mut dyn Sockets) {
        match self.handover.unopened.iter().position(|&it| it == port) {
            Some(index) => _ = self.handover.unopened.swap_remove_back(index),
            None => sockets.close(port),
        }
    }

    /// Begins the quarantine of a port whose allocation has gone, here and at the heir.
    pub(crate) fn rest_port(&mut self, now: Instant, port: u16) {
        self.commons.ports.lock().rest(now, port);
        self.record_port(now, port, None);
        self.overlay.touch(port);
    }

    /// Tells the heir that a port has been freed, or is kept under a `token`.
    pub(crate) fn record_port(&mut self, now: Instant, port: u16, token: Option<u64>) {
        if let Some(holding) = self.overlay.holding_mut() {
            holding.write(Key::Port(port), Some(wire::encode(&token)));
            self.handover.resting.push_back((now, port));
        }
    }

    /// Deletes the records of ports whose quarantine is over. A port that has been freed again has a newer one.
    fn forget_rested(&mut self, now: Instant) {
        let (resting, holding) = (&mut self.handover.resting, self.overlay.holding_mut());
        let Some(holding) = holding else { return };
        while let Some((_, port)) = resting.pop_front_if(|it| now >= it.0 + ports::REMEMBERED) {
            if !self.commons.ports.lock().is_resting(now, port) {
                holding.write(Key::Port(port), None);
            }
        }
    }
}
