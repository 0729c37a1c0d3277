//! One lane of a relay: its socket, and the core that reads it.

use std::collections::BTreeMap;
use std::net::{SocketAddr, SocketAddrV4};

use emulation::Clock;
use relay::{BUSY_EVERY, Event, LaneMessage, MAX_READ_TIME, Relay, ReplyTo, WAKING};
use scenario::Ration;
use wire::embedded::{Batch, ToEdge};
use wire::{Instant, Outbox, Purpose, RelayId, Span};

use super::socket::Socket;
use super::{Cores, Costs};
use crate::cell::{Answer, Question};
use crate::engine::{Envelope, TICK};
use crate::layout::Address;

/// The daemon reads so many datagrams at once.
const BATCH: usize = 32;

/// A shorter part of a handshake, such as a cookie, took no key exchange.
const KEY_BYTES: usize = 32;

pub struct Thread {
    pub relay: Relay,
    /// When it next has something to do.
    pub wakes: Instant,
    pub draining: bool,
    /// Its neighbours' messages about the directory, for the process's replica.
    pub directory_messages: Vec<(RelayId, wire::Channel, Vec<u8>)>,
    /// What modelled calls take of the relay's cores.
    pub cores: Cores,
    clock: Clock,
    /// What has come since it last ran, from the network and from the other lanes.
    socket: Socket,
    messages: Vec<LaneMessage>,
    turn_began: Option<Instant>,
    costs: Costs,
    /// What it has spent on the packets and takeovers that the relay counts.
    counted: Span,
    /// How many of them do its other work.
    control_cores: u64,
    busy_until: Instant,
    /// The work on all but handshakes since the relay was last told how busy it is, and when that was.
    worked: (Span, Instant),
    /// The share of a whole core that this work took, when it was last told.
    used: f64,
    /// Work that is too little to share among those cores.
    owed: Span,
    /// Its questions to stores that have not been answered, and how many it has put.
    asked: BTreeMap<u64, ReplyTo>,
    questions: u64,
}

impl Thread {
    /// A lane that starts `now`.
    pub fn new(
        now: Instant,
        relay: Relay,
        clock: Clock,
        costs: Costs,
        cores: Cores,
        control_cores: u64,
    ) -> Self {
        Self {
            relay,
            wakes: now,
            draining: false,
            directory_messages: Vec::new(),
            clock,
            socket: Socket::new(costs.buffer),
            messages: Vec::new(),
            turn_began: None,
            costs,
            cores,
            counted: Span::ZERO,
            control_cores,
            busy_until: now,
            worked: (Span::ZERO, now),
            used: 0.0,
            owed: Span::ZERO,
            asked: BTreeMap::new(),
            // An answer to the last process on this host must not be taken for one to this.
            questions: now.0 << 16,
        }
    }

    pub fn deliver(&mut self, envelope: Envelope, datagram: &[u8]) {
        if self.socket.deliver(envelope, datagram) {
            self.wakes = Instant(0);
        }
    }

    pub fn tell(&mut self, now: Instant, message: LaneMessage) {
        if message.is_urgent {
            self.wakes = self.wakes.min(now);
        }
        self.messages.push(message);
    }

    /// Takes all of a `batch` from the TURN server, unless it is busy.
    pub fn take_embedded(&mut self, now: Instant, batch: &mut Batch<ToEdge>) {
        if !batch.is_empty() && self.busy_until < now + TICK {
            self.relay.handle_embedded_batch(self.clock.read(now), batch);
            self.wakes = Instant(0);
        }
    }

    /// The TURN server has used its core for so many of its clients' `datagrams`.
    pub fn spend_on_callers(&mut self, now: Instant, datagrams: u64) {
        self.spend(now, self.costs.callers_datagram * datagrams);
    }

    /// Leaves it this much of its cores, or all of them.
    pub fn starve(&mut self, now: Instant, ration: Option<Ration>) {
        let used = self.used + self.cores.busy() * self.cores.left();
        self.cores.leave(now, ration.map_or(1.0, |ration| ration.left_to(used)));
    }

    pub fn spend(&mut self, now: Instant, time: Span) {
        self.worked.0 += time;
        self.owed += self.cores.stretch(time);
        let whole = self.owed / self.control_cores;
        self.owed -= whole * self.control_cores;
        self.busy_until = self.busy_until.max(now) + whole;
    }

    /// Does what is due, and says when it next needs to.
    pub fn advance(
        &mut self,
        now: Instant,
        must_drain: bool,
        out: &mut Outbox,
        mut log: impl FnMut(Event),
    ) -> Instant {
        if self.busy_until >= now + TICK || self.read(now) {
            return self.busy_until;
        }
        let reading = self.clock.read(now);
        if must_drain && !std::mem::replace(&mut self.draining, true) {
            self.relay.drain(reading);
        }
        self.relay.advance(reading, out);
        let handshake = self.costs.handshake;
        let has_key = |sent: &[u8]| Purpose::of(sent) == Purpose::Handshake && sent.len() > KEY_BYTES;
        let cost = |(to, sent)| if has_key(sent) { handshake } else { self.cost_of_datagram(to) };
        let work = out.iter().map(cost).sum::<Span>() + self.newly_counted();
        self.spend(now, work);
        if self.costs.is_starved {
            self.worked.0 -= handshake * out.iter().filter(|(_, sent)| has_key(sent)).count() as u64;
            self.tell_busy(now);
        }
        while let Some(event) = self.relay.poll_event() {
            match event {
                Event::Mail(job) => {
                    self.questions += 1;
                    self.asked.insert(self.questions, job.reply_to);
                    let question = Question { id: self.questions, asker: job.leg, request: job.request };
                    let cell = SocketAddrV4::from(Address::Cell(job.cell.0.into()));
                    out.push(cell.into(), &wire::encode(&question));
                }
                Event::Notice(_) | Event::Stretch(_) => log(event),
                Event::Admission(..) | Event::Refusal(..) | Event::SetUp(_) | Event::Page(..) => {}
                Event::Directory(from, channel, message) => {
                    self.directory_messages.push((from, channel, message))
                }
            }
        }
        let next_read =
            self.socket.arrivals().next().map(|at| self.busy_until.max(at.time() + self.cores.wait(now)));
        self.clock.when(self.relay.deadline()).min(next_read.unwrap_or(Instant::NEVER))
    }

    /// Tells the relay how busy it has been, if it is time, as the daemon does. A real core spends a part of its time on
    /// waking, which the relay allows for, and the modelled work has the rest.
    fn tell_busy(&mut self, now: Instant) {
        let (worked, since) = self.worked;
        if now >= since + BUSY_EVERY {
            self.used = worked.0 as f64 / (now - since).0 as f64;
            let share = (self.used / self.cores.left()).min(1.0);
            self.relay.note_busy(WAKING + (1.0 - WAKING) * share);
            self.worked = (Span::ZERO, now);
        }
    }

    /// Reads the other lanes' messages, and then its socket. Says whether it will read more before it does anything else.
    fn read(&mut self, now: Instant) -> bool {
        for message in std::mem::take(&mut self.messages) {
            self.relay.handle_lane_message(self.clock.read(now), message);
            self.spend(now, self.costs.signal);
        }
        self.relay.note_overflows(self.clock.read(now), self.socket.overflows());
        let (batch, wait) = (if self.costs.is_starved { BATCH } else { usize::MAX }, self.cores.wait(now));
        let most = self
            .socket
            .arrivals()
            .take(batch)
            .take_while(|at| wait < TICK || at.time() + wait <= now)
            .count();
        let mut socket = std::mem::take(&mut self.socket);
        socket.read(most, |envelope, datagram| self.take_in(now, envelope, datagram));
        self.socket = socket;
        if !self.socket.is_empty() {
            if most == batch && now < *self.turn_began.get_or_insert(now) + MAX_READ_TIME {
                return true;
            } else if most == batch || wait >= MAX_READ_TIME {
                self.relay.note_backlog(self.clock.read(now));
                self.socket.spool();
            }
        }
        self.turn_began = None;
        false
    }

    fn cost_of_datagram(&self, other_end: SocketAddr) -> Span {
        match other_end {
            SocketAddr::V4(it) if matches!(it.into(), Address::Caller(_)) => self.costs.callers_datagram,
            _ => self.costs.datagram,
        }
    }

    /// The cost of what the relay has counted since this was last asked.
    fn newly_counted(&mut self) -> Span {
        let total = self.costs.of_counted(self.relay.counters());
        total - std::mem::replace(&mut self.counted, total)
    }

    fn take_in(&mut self, now: Instant, envelope: Envelope, datagram: &mut [u8]) {
        let reading = self.clock.read(now);
        let Address::Cell(_) = envelope.from.into() else {
            let relay::Counters { signals, call_signals, unread, put_off, .. } = *self.relay.counters();
            let arrived = self.clock.read(envelope.at.time()).min(reading);
            let waiting = self.relay.held_datagrams() + 1;
            match crate::layout::floating(envelope.to) {
                Some(to) => self.relay.handle_floating_datagram(
                    reading,
                    arrived,
                    to.into(),
                    envelope.from.into(),
                    datagram,
                ),
                None => self.relay.handle_waited(reading, arrived, envelope.from.into(), datagram),
            }
            // It may have put this one off, and read some that it had put off before.
            let dropped = self.relay.counters().unread - unread;
            let read = (waiting - self.relay.held_datagrams()) as u64 - dropped;
            let sorting = self.costs.unread * (dropped + self.relay.counters().put_off - put_off);
            if read == 0 {
                return self.spend(now, sorting);
            }
            let mut signals = self.relay.counters().signals - signals;
            if !self.costs.is_starved {
                // This thread stands for all of a relay's lanes, and each has the signals of its own calls.
                let shared = self.relay.counters().call_signals - call_signals;
                self.cores.add(now, self.costs.signal * shared);
                signals -= shared;
            }
            let reads =
                self.cost_of_datagram(envelope.from.into()) + self.costs.callers_datagram * (read - 1);
            let work = sorting + reads + self.newly_counted();
            return self.spend(now, work + self.costs.signal * signals);
        };
        let Answer { id, replies } = wire::decode(datagram).expect("cells are not reached by lossy links");
        if let Some(to) = self.asked.remove(&id) {
            replies.into_iter().for_each(|reply| self.relay.handle_mail(reading, to, reply));
        }
    }
}
