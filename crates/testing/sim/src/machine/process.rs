//! A relay's process: its socket, and the core that reads it.

use std::collections::BTreeMap;

use emulation::Clock;
use relay::{MAX_READ_TIME, Relay, ReplyTo};
use wire::{Instant, Span};

use super::Costs;
use crate::cell::Answer;
use crate::engine::{Envelope, Sack};
use crate::layout::Address;

/// The daemon reads so many datagrams at once.
const BATCH: usize = 32;

/// Memory for so many bytes of datagrams is kept from tick to tick.
const USUAL_BATCH: usize = 8 << 10;

/// A running relay, and all that dies with it.
pub struct Process {
    pub relay: Relay,
    pub clock: Clock,
    pub paused: bool,
    /// What has come since it last ran.
    pub socket: Sack,
    pub turn_began: Option<Instant>,
    pub costs: Costs,
    pub cores: u64,
    pub busy_until: Instant,
    /// Work that is too little to share among its cores.
    pub owed: Span,
    /// Its questions to stores that have not been answered.
    pub asked: BTreeMap<u64, ReplyTo>,
    /// A paused process gets its SIGTERM when it wakes.
    pub told_to_drain: bool,
    pub draining: bool,
}

impl Process {
    pub fn spend(&mut self, now: Instant, time: Span) {
        self.owed += time;
        let whole = self.owed / self.cores;
        self.owed -= whole * self.cores;
        self.busy_until = self.busy_until.max(now) + whole;
    }

    /// Reads from its socket. Says whether it will read more before it does anything else.
    pub fn read(&mut self, now: Instant) -> bool {
        let most = if self.costs.is_starved { BATCH } else { usize::MAX };
        let mut socket = std::mem::take(&mut self.socket);
        socket.drain_oldest(most, |envelope, datagram| self.take_in(now, envelope, datagram));
        self.socket = socket;
        if self.socket.is_empty() {
            self.socket.trim(USUAL_BATCH);
        } else if now < *self.turn_began.get_or_insert(now) + MAX_READ_TIME {
            return true;
        } else {
            self.relay.note_backlog(self.clock.read(now));
        }
        self.turn_began = None;
        false
    }

    fn take_in(&mut self, now: Instant, envelope: Envelope, datagram: &mut [u8]) {
        let reading = self.clock.read(now);
        let Address::Cell(_) = envelope.from.into() else {
            let before = self.relay.signals_handled();
            self.relay.handle_datagram(reading, envelope.from.into(), datagram);
            let signals = self.relay.signals_handled() - before;
            return self.spend(now, self.costs.datagram + self.costs.signal * signals);
        };
        let Answer { id, replies } = wire::decode(datagram).expect("cells are not reached by lossy links");
        if let Some(to) = self.asked.remove(&id) {
            replies.into_iter().for_each(|reply| self.relay.handle_mail(reading, to, reply));
        }
    }
}
