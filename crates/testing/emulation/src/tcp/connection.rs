//! One end of a modelled connection.

use std::collections::{BTreeMap, VecDeque};

use wire::{Instant, Span};

use super::segment::{ACK, DATA, RESET, Segment};

/// The most segments in flight: one for each bit of a selective acknowledgement.
const WINDOW: usize = 64;

/// The most messages that wait to be sent: a second of video.
const SEND_BUFFER: usize = 256;

/// As in Linux.
const DELAYED_ACK: Span = Span::from_millis(40);
const FIRST_TIMEOUT: Span = Span::from_secs(1);
const LEAST_TIMEOUT: Span = Span::from_millis(200);
const MOST_DOUBLINGS: u8 = 8;

/// A message that has been written, and not yet acknowledged in order.
struct Outgoing {
    message: Vec<u8>,
    written: Instant,
    /// When it is too late to send it for the first time.
    expires: Instant,
    first_sent: Instant,
    /// Which of the connection's transmissions was its latest.
    transmission: u64,
    is_resent: bool,
    is_lost: bool,
    is_received: bool,
}

/// One end of a connection.
#[derive(Default)]
pub struct Connection {
    is_opening: bool,
    is_closed: bool,
    unsent: VecDeque<Outgoing>,
    in_flight: VecDeque<Outgoing>,
    /// The number of the first of those.
    first: u32,
    transmissions: u64,
    /// The smoothed RTT, and its variation.
    round_trip: Option<(Span, Span)>,
    /// When the timeout began to run, and how often it has run out since there was progress.
    timer: (Instant, u8),
    next_expected: u32,
    out_of_order: BTreeMap<u32, Vec<u8>>,
    received: VecDeque<Vec<u8>>,
    ack_due: Option<Instant>,
}

impl Connection {
    /// The end that dials. The other is made by [`Self::default`], when a segment [opens it](Segment::is_syn).
    pub fn dial(now: Instant) -> Self {
        let mut connection = Self { is_opening: true, ..Self::default() };
        connection.write(now, Vec::new(), Instant::NEVER);
        connection
    }

    /// Queues a message, if there is room. One that `expires` also waits while an acknowledgement is overdue, as at a relay.
    pub fn write(&mut self, now: Instant, message: Vec<u8>, expires: Instant) {
        if self.unsent.len() < SEND_BUFFER {
            self.unsent.push_back(Outgoing {
                message,
                written: now,
                expires,
                first_sent: now,
                transmission: 0,
                is_resent: false,
                is_lost: false,
                is_received: false,
            });
        }
    }

    /// The next message that has arrived in order.
    pub fn read(&mut self) -> Option<Vec<u8>> {
        self.received.pop_front()
    }

    /// Whether either end has closed it.
    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// Closes it, and gives the one segment that says so.
    pub fn close(&mut self) -> Vec<u8> {
        self.is_closed = true;
        Segment::RESET.write()
    }

    /// Takes a segment. [`Self::advance`] must follow.
    pub fn handle(&mut self, now: Instant, segment: Segment) {
        self.is_closed |= segment.mark == RESET;
        if self.is_closed {
            return;
        }
        self.on_ack(now, segment);
        if segment.mark != DATA {
            return;
        }
        let is_usual =
            segment.number == self.next_expected && self.out_of_order.is_empty() && !segment.is_syn();
        self.ack_due = Some(if is_usual && self.ack_due.is_none() { now + DELAYED_ACK } else { now });
        if segment.number >= self.next_expected {
            self.out_of_order.insert(segment.number, segment.message.to_vec());
        }
        while let Some(message) = self.out_of_order.remove(&self.next_expected) {
            self.next_expected += 1;
            self.received.extend((!message.is_empty()).then_some(message));
        }
    }

    /// Sends what is due.
    pub fn advance(&mut self, now: Instant, mut send: impl FnMut(&[u8])) {
        if self.is_closed {
            return;
        }
        if now >= self.timeout() {
            self.timer = (now, MOST_DOUBLINGS.min(self.timer.1 + 1));
            self.in_flight[0].is_lost = true;
        }
        for index in 0..self.in_flight.len() {
            if std::mem::take(&mut self.in_flight[index].is_lost) {
                self.in_flight[index].is_resent = true;
                send(&self.transmit(now, index));
            }
        }
        loop {
            while self.unsent.pop_front_if(|it| now >= it.expires).is_some() {}
            let Some(next) = self.may_send(now).then(|| self.unsent.pop_front()).flatten() else { break };
            if self.in_flight.is_empty() {
                self.timer.0 = now;
            }
            self.in_flight.push_back(Outgoing { first_sent: now, ..next });
            send(&self.transmit(now, self.in_flight.len() - 1));
        }
        if self.ack_due.take_if(|due| now >= *due).is_some() {
            send(&self.ack().write());
        }
    }

    /// When [`Self::advance`] is next needed, unless something is written or arrives.
    pub fn deadline(&self) -> Instant {
        let expiry = self.unsent.front().map_or(Instant::NEVER, |it| it.expires);
        if self.is_closed {
            Instant::NEVER
        } else {
            self.timeout().min(self.ack_due.unwrap_or(expiry).min(expiry))
        }
    }

    fn timeout(&self) -> Instant {
        let wait =
            self.round_trip.map_or(FIRST_TIMEOUT, |(mean, spread)| mean + LEAST_TIMEOUT.max(spread * 4));
        if self.in_flight.is_empty() { Instant::NEVER } else { self.timer.0 + wait * (1 << self.timer.1) }
    }

    fn may_send(&self, now: Instant) -> bool {
        let Some((next, oldest)) = self.unsent.front().zip(self.in_flight.front()) else { return true };
        let (mean, spread) = self.round_trip.unwrap_or((FIRST_TIMEOUT, Span::ZERO));
        let is_overdue = now > oldest.first_sent + DELAYED_ACK + mean + spread * 4;
        let is_open = !self.is_opening && self.timer.1 == 0 && self.in_flight.len() < WINDOW;
        is_open && (next.expires == Instant::NEVER || !is_overdue)
    }

    fn transmit(&mut self, now: Instant, index: usize) -> Vec<u8> {
        (self.transmissions, self.ack_due) = (self.transmissions + 1, None);
        self.in_flight[index].transmission = self.transmissions;
        let Outgoing { message, written, .. } = &self.in_flight[index];
        Segment { mark: DATA, number: self.first + index as u32, wait: now - *written, message, ..self.ack() }
            .write()
    }

    fn ack(&self) -> Segment<'static> {
        let bit = |number: &u32| 1_u64.checked_shl(number - self.next_expected).unwrap_or(0);
        let later = self.out_of_order.keys().map(bit).sum();
        Segment { mark: ACK, next_expected: self.next_expected, later, ..Segment::RESET }
    }

    fn on_ack(&mut self, now: Instant, Segment { next_expected, later, .. }: Segment) {
        let (mut latest, mut sample) = (0, None);
        for (number, it) in (self.first..).zip(&mut self.in_flight).filter(|(_, it)| !it.is_received) {
            let ahead = number.checked_sub(next_expected);
            if ahead.is_none_or(|ahead| later.checked_shr(ahead).unwrap_or(0) & 1 == 1) {
                (it.is_received, it.is_lost, latest) = (true, false, latest.max(it.transmission));
                // Karn's rule. And one that has waited behind a loss shows that loss, and not the path.
                sample = sample.or((!it.is_resent && self.timer.1 == 0).then(|| now - it.first_sent));
            }
        }
        self.in_flight.iter_mut().for_each(|it| it.is_lost |= !it.is_received && it.transmission < latest);
        while self.first < next_expected && self.in_flight.pop_front().is_some() {
            (self.first, self.timer, self.is_opening) = (self.first + 1, (now, 0), false);
        }
        if let Some(sample) = sample {
            let (mean, spread) = self.round_trip.unwrap_or((sample, sample / 2));
            self.round_trip =
                Some(((mean * 7 + sample) / 8, (spread * 3 + Span(mean.0.abs_diff(sample.0))) / 4));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Dice, Use};

    const ONE_WAY: Span = Span::from_millis(10);

    /// Writes a message each 20 ms for 10 s, and gives the delays of those that were read. They must be in order.
    fn delays(lifetime: Option<Span>, mut loses: impl FnMut(Instant) -> bool) -> Vec<Span> {
        let mut ends = [Connection::dial(Instant(0)), Connection::default()];
        let (mut wire, mut delays, mut last) = (VecDeque::<(Instant, usize, Vec<u8>)>::new(), Vec::new(), 0);
        for millis in 0..20_000 {
            let now = Instant(0) + Span::from_millis(millis);
            if (1_000..11_000).contains(&millis) && millis % 20 == 0 {
                ends[0].write(
                    now,
                    millis.to_be_bytes().into(),
                    lifetime.map_or(Instant::NEVER, |it| now + it),
                );
            }
            while let Some((_, to, datagram)) = wire.pop_front_if(|it| it.0 <= now) {
                ends[to].handle(now, Segment::read(&datagram).unwrap());
            }
            for (from, end) in ends.iter_mut().enumerate() {
                end.advance(now, |it| {
                    wire.extend((!loses(now)).then(|| (now + ONE_WAY, 1 - from, it.to_vec())))
                });
            }
            while let Some(message) = ends[1].read() {
                let written = u64::from_be_bytes(message.try_into().unwrap());
                assert!(written > std::mem::replace(&mut last, written));
                delays.push(Span::from_millis(millis - written));
            }
        }
        delays
    }

    #[test]
    fn loss_costs_time_and_no_message() {
        assert_eq!(delays(None, |_| false), [ONE_WAY; 500]);
        let mut dice = Dice::new(1, Use::Link, 0);
        let mut lossy = delays(None, |_| dice.chance(0.05));
        lossy.sort();
        assert_eq!((lossy.len(), lossy[250]), (500, ONE_WAY));
        assert!((ONE_WAY * 4..LEAST_TIMEOUT).contains(&lossy[475]), "{:?}", lossy[475]);
    }

    #[test]
    fn after_an_outage_only_what_was_in_flight_comes_late_if_messages_expire() {
        let is_cut = |now: Instant| (3_000_000..5_000_000).contains(&now.0);
        let late = |lifetime| delays(lifetime, is_cut).iter().filter(|&&it| it > Span::from_secs(1)).count();
        assert!(late(None) > 100);
        assert!((1..10).contains(&late(Some(Span::from_millis(400)))));
    }

    #[test]
    fn a_damaged_segment_is_not_read() {
        let datagram = Segment { mark: DATA, message: b"hello", ..Segment::RESET }.write();
        for at in 0..datagram.len() {
            let mut damaged = datagram.clone();
            damaged[at] ^= 4;
            assert!(Segment::read(&damaged).is_none());
        }
    }
}
