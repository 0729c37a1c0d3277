//! Any caller with a token has keys, and can put what it likes in a short header.

use proptest::collection::vec;
use proptest::prelude::*;
use wire::{Kind, LIFETIME, Outbox, Secret, TrafficClass};

use super::*;
use crate::cipher::Cipher;
use crate::noise::Keys;
use crate::session::{Session, Shared};
use crate::short_header::{AckForm, ShortHeader, alias_of};
use crate::{Content, Payload, Payloads};

const KEY: Secret = Secret([1; 32]);
const ID: AccessId = AccessId { slot: 0, generation: 1 };

/// An edge's session, driven as its endpoint would.
struct Edge {
    now: Instant,
    session: Session,
    fast_path: Option<Box<FastPath>>,
    shared: Shared,
    /// The numbers of the next datagrams that it sends, and that its caller does.
    numbers: (u64, u64),
}

/// One exchange, by how it differs from an honest one.
#[derive(Clone, Copy, Debug, Default)]
struct Step {
    wait: i64,
    skipped: i64,
    stamp: i64,
    acked: i64,
    fields: [u8; 3],
    longer: usize,
    more: isize,
}

impl Edge {
    fn new() -> Self {
        let (now, keys) = (Instant(10_000_000), Keys { sending: Secret([2; 32]), receiving: KEY });
        let mut session = Session::new(now, 1 << 20, Side::Edge, ([0; 4], 0).into(), keys, Span(25_000));
        session.compression.alias = Some(7);
        session.clock.heard(now, now.0 as u32, 0);
        Self { now, session, fast_path: None, shared: Shared::default(), numbers: (0, 1) }
    }

    fn session(&mut self) -> (&mut Session, &mut Shared) {
        self.fast_path.take().into_iter().for_each(|it| self.session.leave_fast_path(it));
        (&mut self.session, &mut self.shared)
    }

    fn send(&mut self, count: usize, len: usize) {
        let (now, out, body) = (self.now, &mut Outbox::default(), &vec![7; len]);
        let (sent_at, deadline, class) = (now.into(), now + LIFETIME, TrafficClass::Audio);
        let payload =
            Payload { sent_at, deadline, class, flow: 0, content: Content::Media, head: &[0], body };
        for _ in 0..count {
            if !self.fast_path.as_mut().is_some_and(|it| it.send(now, &payload)) {
                self.session().0.send(now, crate::Peer::Access(ID), &payload);
            }
        }
        let is_done = |it: &mut Box<FastPath>| it.advance(now, out, &mut self.shared).is_some();
        if !self.fast_path.as_mut().is_some_and(is_done) {
            let (session, shared) = self.session();
            session.advance(now, false, out, shared);
        }
        for (_, datagram) in out.iter() {
            let low_bits = datagram[if alias_of(datagram).is_some() { 3 } else { 5 }] % 64;
            assert_eq!(u64::from(low_bits), self.numbers.0 % 64, "a nonce was skipped or used twice");
            self.numbers.0 += 1;
        }
    }

    /// Returns how many payloads it delivered.
    fn receive(&mut self, mut datagram: Vec<u8>) -> usize {
        let (now, from, into) = (self.now, self.session.address, &mut Payloads::default());
        if self
            .fast_path
            .as_mut()
            .and_then(|it| it.receive(now, from, &mut datagram, into, &self.shared))
            .is_none()
        {
            let (session, shared) = self.session();
            if session.receive(now, Span::ZERO, &mut datagram, into, shared).is_ok() {
                self.fast_path = session.take_fast_path(now, ID);
            }
        }
        into.len()
    }

    fn exchange(&mut self, step: Step) {
        self.send(1_usize.saturating_add_signed(step.more), 100 + step.longer);
        self.now += Span(20_000_u64.saturating_add_signed(step.wait));
        let header = ShortHeader {
            kind: Kind::Audio,
            alias: 7,
            number: self.numbers.1.saturating_add_signed(step.skipped),
            stamp: ShortHeader::stamp_at(Instant(self.now.0.saturating_add_signed(step.stamp - 10_000))),
            ack: AckForm::Brief(self.numbers.0.saturating_add_signed(step.acked - 1)),
        };
        self.numbers.1 = self.numbers.1.max(header.number + 1);
        let mut datagram = Vec::new();
        header.write(&mut datagram);
        datagram.extend(step.fields);
        Cipher::new(KEY).seal(header.framing(), &mut datagram, 0);
        self.receive(datagram.clone());
        if step.fields[1] != 0 {
            assert_eq!(self.receive(datagram), 0, "a copy was delivered");
        }
    }
}

fn rarely<T: Strategy<Value: Default + Clone> + 'static>(odd: T) -> impl Strategy<Value = T::Value> {
    prop_oneof![40 => Just(T::Value::default()), 1 => odd]
}

fn step() -> impl Strategy<Value = Step> {
    let times = (rarely(-20_000..600_000_i64), rarely(-600_000..600_000_i64));
    let numbers = (rarely(-3..30_i64), rarely(-30..30_i64));
    (
        times,
        numbers,
        rarely(any::<[u8; 3]>()),
        rarely(0..1_100_usize),
        prop_oneof![3 => Just(0), 1 => -2..4_isize],
    )
        .prop_map(|((wait, stamp), (skipped, acked), fields, longer, more)| Step {
            wait,
            skipped,
            stamp,
            acked,
            fields,
            longer,
            more,
        })
}

proptest! {
    #[test]
    fn no_authentic_nonsense_panics_it_or_repeats_a_nonce_or_a_payload(steps in vec(step(), 1..200)) {
        let mut edge = Edge::new();
        (0..40).for_each(|_| edge.exchange(Step::default()));
        prop_assert!(edge.fast_path.is_some());
        steps.into_iter().for_each(|step| edge.exchange(step));
    }
}
