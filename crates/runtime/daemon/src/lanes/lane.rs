//! One lane: its input and output, and the relay state machine between them.

use std::sync::Arc;

use net::{Inbox, Outgoing, Sender};
use relay::{Event, MAX_READ_TIME, MailJob, Relay, Setup};
use wire::framing::is_tunnelled;
use wire::{Instant, Outbox, Span};

use super::beat::Intake;
use super::busy::{Busy, thread_time};
use super::filters::Filters;
use super::floating::{Floated, passes};
use super::io::Io;
use super::spool::{Spool, arrivals};
use super::{LaneHandle, Plan, Services, Traffic};
use crate::secrets;
use crate::tunnel::Port;

/// If this long has passed since the socket was read, it is read again before timers run. Otherwise a short preemption
/// would make peers look silent while their packets wait in the socket buffer.
const STALE_AFTER: Span = Span::from_millis(2);

/// Output that a pause delayed by this long is dropped, since the trunks' peers have failed over by now.
const PAUSED: Span = Span::from_millis(200);

/// The lane's own socket is read no further ahead of TURN's than this. Its bundles are quick to read and slow to deliver, so
/// after a stall TURN's input would wait for all of them, and that would pass for a backlog that grows.
const MOST_AHEAD: Span = Span::from_millis(10);

/// I/O buffers, shared by the lanes of one thread.
#[derive(Default)]
pub(super) struct Buffers {
    inbox: Inbox,
    outbox: Outbox,
    sender: Sender,
}

pub(crate) struct Lane {
    pub relay: Relay,
    pub(super) io: Io,
    overflows_read: Instant,
    spool: Spool,
    filters: Filters,
    tunnel: Port,
    /// Its part of the TURN server, if there is one.
    pub turn: Option<crate::turn::Worker>,
    pub(super) floated: Option<Floated>,
    traffic: Traffic,
    me: wire::Lane,
    /// Of all the relay's lanes, this one included.
    lane_handles: Arc<[LaneHandle]>,
    pub(super) services: Services,
    plan: Plan,
}

impl Lane {
    pub(super) fn new(
        me: wire::Lane,
        io: Io,
        tunnel: Port,
        lane_handles: Arc<[LaneHandle]>,
        services: Services,
        plan: Plan,
    ) -> Self {
        let relay = start(me, &plan, &services);
        Self {
            relay,
            io,
            overflows_read: Instant::default(),
            spool: Spool::default(),
            filters: Filters::default(),
            tunnel,
            turn: None,
            floated: None,
            traffic: Traffic::default(),
            me,
            lane_handles,
            services,
            plan,
        }
    }

    /// One turn of the event loop: reads input, runs timers and sends output. Adds what it read to `intake`.
    pub(super) fn turn(&mut self, buffers: &mut Buffers, busy: &mut Busy, intake: &mut Intake) {
        let bytes_before = self.received_bytes();
        self.read_feed();
        let mut from_turn =
            self.turn.as_mut().map_or(0, |it| it.receive(&mut self.relay, &mut buffers.inbox, busy));
        let (now, received) = self.receive(&mut buffers.inbox);
        if self.relay.handshake_deadline() <= now {
            let before = thread_time();
            self.relay.answer_hellos(now);
            busy.excuse(thread_time() - before);
        }
        self.relay.advance(now, &mut buffers.outbox);
        self.send(now, buffers);
        from_turn += self.turn.as_mut().map_or(0, |it| it.send(&mut self.relay, &mut buffers.sender));
        self.write_feed();
        self.filters.review(now, &mut self.relay, self.io.kernel.socket(), self.turn.as_mut());
        self.tunnel.review(|call, address| self.relay.has_party_at(call, address));
        while let Some(message) = self.relay.poll_lane_message() {
            self.lane_handles[usize::from(message.to)].tell(message);
        }
        while let Some(event) = self.relay.poll_event() {
            match event {
                Event::Mail(job) => self.post(job),
                Event::Page(leg, message) => self.services.pages.deliver(leg, message),
                Event::Directory(from, channel, message) => {
                    drop(self.services.directory.try_send((from, channel, message)))
                }
                news => {
                    self.traffic.unlogged +=
                        u64::from(self.services.news.try_send((self.me.index(), news)).is_err())
                }
            }
        }
        intake.datagrams += (received + from_turn) as u64;
        intake.bytes += self.received_bytes() - bytes_before;
    }

    fn received_bytes(&self) -> u64 {
        self.traffic.received_bytes + self.turn.as_ref().map_or(0, |it| it.received_bytes)
    }

    fn receive(&mut self, inbox: &mut Inbox) -> (Instant, usize) {
        let clock = self.services.clock;
        let began = clock.now();
        // Input can't overflow any sooner than this after it was read.
        if began >= self.overflows_read + MAX_READ_TIME {
            self.overflows_read = began;
            self.relay.note_overflows(began, self.io.overflows());
        }
        let (mut received, bytes) = self.tunnel.receive(clock, &mut self.relay);
        self.traffic.received_over_tcp += received as u64;
        self.traffic.received_bytes += bytes as u64;
        let limit = self.turn.as_ref().map(|it| it.read_until() + MOST_AHEAD).filter(|&it| it < began);
        if limit.is_some() {
            self.spool_input(inbox);
        }
        let now = loop {
            if limit.is_some() && self.spool.oldest() > limit {
                self.relay.note_backlog(clock.now());
                break clock.now();
            }
            let (asked, mut spooled) = (clock.now(), self.spool.pop());
            let mut fresh = spooled.is_none().then(|| self.io.receive(inbox));
            // Read the clock after the socket, so that no trunk's round trip seems too short.
            let read = clock.now();
            let mut count = |(.., datagram): &(_, _, &mut [u8])| {
                received += 1;
                self.traffic.received_bytes += datagram.len() as u64;
            };
            let passes = |datagram: &(_, _, &mut [u8])| passes(&mut self.floated, datagram);
            if let Some(batch) = &mut spooled {
                self.relay.handle_datagrams(read, batch.datagrams().inspect(&mut count).filter(passes));
            } else if let Some(batch) = &mut fresh {
                self.relay.handle_datagrams(
                    read,
                    arrivals(batch.datagrams(), clock).inspect(&mut count).filter(passes),
                );
                self.traffic.received_by_xdp += batch.kernel.by_xdp() as u64;
            }
            let is_emptied = fresh.is_some_and(|batch| !batch.is_full());
            self.handle_stun(read);
            let now = clock.now();
            if is_emptied && now - asked < STALE_AFTER {
                break now;
            }
            if now >= began + MAX_READ_TIME {
                self.relay.note_backlog(now);
                self.spool_input(inbox);
                break clock.now();
            }
        };
        self.traffic.received += received as u64;
        (now, received)
    }

    fn spool_input(&mut self, inbox: &mut Inbox) {
        let clock = self.services.clock;
        if self.spool.is_empty() {
            self.relay.forget_queued();
        }
        self.spool.fill(|spool| {
            let (asked, mut batch) = (clock.now(), self.io.receive(inbox));
            self.traffic.received_by_xdp += batch.kernel.by_xdp() as u64;
            let all = arrivals(batch.datagrams(), clock);
            spool.push(all.inspect(|(arrived, _, it)| self.relay.note_queued(*arrived, it)));
            if !batch.is_full() {
                self.relay.review_queued(clock.now(), asked);
            }
            batch.is_full()
        });
    }

    /// Whether input waits that the socket no longer shows.
    pub(super) fn has_spooled(&self) -> bool {
        !self.spool.is_empty() || self.tunnel.has_more || self.turn.as_ref().is_some_and(|it| it.has_more())
    }

    /// Whether output waits for room on the device.
    pub(super) fn has_unsent(&self) -> bool {
        self.io.kernel.has_unsent()
    }

    /// Whether input may come that wakes nobody.
    pub(super) fn has_rig(&self) -> bool {
        self.io.has_rig()
    }

    fn send(&mut self, now: Instant, Buffers { outbox, sender, .. }: &mut Buffers) {
        let clock = self.services.clock;
        let refused = if clock.now() - now >= PAUSED {
            outbox.len()
        } else {
            let tunnelled = outbox.with_expiry().filter(|&(_, to, ..)| is_tunnelled(to));
            let lost = tunnelled.filter(|&(_, to, it, expires)| !self.tunnel.send(now, to, it, expires));
            let lost = lost.count();
            let datagrams = outbox.with_expiry().filter(|&(_, to, ..)| !is_tunnelled(to)).map(
                |(port, to, bytes, expires)| {
                    let expires = (expires != Instant::NEVER).then(|| clock.since_boot_at(expires));
                    Outgoing { source: port.0, to, bytes, expires }
                },
            );
            let sent = self.io.send(sender, datagrams);
            self.traffic.sent_by_xdp += sent.by_xdp as u64;
            lost + sent.refused
        };
        self.traffic.refused += self.tunnel.take_dropped();
        self.traffic.sent_bytes += outbox.iter().map(|(_, datagram)| datagram.len() as u64).sum::<u64>();
        self.traffic.sent += outbox.len() as u64;
        self.traffic.refused += refused as u64;
        outbox.clear();
    }

    /// Passes a request to its cell's mailbox. If there is no store or a queue is full, it is dropped and the caller
    /// retries.
    fn post(&self, MailJob { cell, leg, request, validity, reply_to }: MailJob) {
        let (cell, numbering) = self.plan.directory.cell_named(cell);
        let Some(mailbox) = self.services.mailboxes.get(&cell) else { return };
        let lane_handle = self.lane_handles[usize::from(self.me.index())].clone();
        mailbox.ask(leg, numbering, validity, request, move |replies| {
            lane_handle.offer(move |lane, now| {
                replies.into_iter().for_each(|reply| lane.relay.handle_mail(now, reply_to, reply))
            });
        });
    }

    /// Applies reloaded settings.
    pub(super) fn follow(&mut self, now: Instant, plan: Plan, update: &mut relay::DirectoryUpdate) {
        self.relay.update_directory(now, update);
        if plan.fleet_secrets != self.plan.fleet_secrets {
            self.relay.set_fleet_secrets(plan.fleet_secrets.clone());
        }
        self.plan = plan;
    }

    pub fn traffic(&self) -> Traffic {
        Traffic { overflows: self.io.overflows(), ..self.traffic }
    }
}

fn start(lane: wire::Lane, plan: &Plan, services: &Services) -> Relay {
    let setup = Setup {
        id: plan.id,
        lane,
        identity: wire::Identity::new(&plan.key),
        directory: plan.directory.clone(),
        fleet_secrets: plan.fleet_secrets.clone(),
        policy: plan.policy,
        unix_time: services.clock.unix().as_secs(),
        // Always fresh: a relay that restarted with an old seed would repeat its nonces.
        seed: secrets::random().0,
    };
    let mut relay = Relay::new(services.clock.now(), setup);
    relay.use_wall_clock();
    relay.set_catching_up(true);
    relay.set_current_until(Instant::default());
    relay
}
