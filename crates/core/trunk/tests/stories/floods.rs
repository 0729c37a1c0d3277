//! A flood of hellos takes little of an edge's time, and keeps nobody out.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};

use meshline_trunk::{Endpoint, Event, Health, Payloads, Settings, session_of};
use wire::{Instant, Outbox, Span, mix};

use crate::rig::{FAR, GREETING, address, directory, identity, ms, relay_id};

const ONE_WAY: Span = ms(40);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flooder {
    OneHost,
    /// It repeats the cookies that it is given.
    OneCleverHost,
    ForgedAddresses,
}

/// An edge, a flooder beside it, and honest callers who each have an address of their own.
struct Attack {
    now: Instant,
    edge: Endpoint,
    callers: Endpoint,
    /// When each arrives, and whether at the edge.
    in_flight: VecDeque<(Instant, bool, Vec<u8>)>,
    flooder: Flooder,
    flooded: u32,
}

fn host(network: u8, number: u32) -> SocketAddr {
    (Ipv4Addr::from_bits(u32::from(network) << 24 | number >> 8), 5_000).into()
}

fn forged_hello(session: u32) -> Vec<u8> {
    [&[2 << 2], &session.to_le_bytes()[..], &[1], &[9; 48]].concat()
}

impl Attack {
    /// The flood has gone on for two seconds.
    fn new(flooder: Flooder) -> Self {
        let (now, settings) = (Instant(0) + Span::from_secs(60), Settings::default());
        let edge =
            Endpoint::for_relay(now, relay_id(FAR), &identity(FAR), directory().into(), settings, [1; 32]);
        let callers = Endpoint::for_caller(now, settings, [2; 32]);
        let mut this = Self { now, edge, callers, in_flight: VecDeque::new(), flooder, flooded: 0 };
        (0..2_000).for_each(|_| this.step());
        this
    }

    /// How long so many callers, who dial together, take until all are in.
    fn let_in(&mut self, mut callers: usize) -> Span {
        let (began, key) = (self.now, identity(FAR).exchange_key());
        (0..callers).for_each(|_| _ = self.callers.dial(began, address(FAR), key, GREETING));
        while callers > 0 && self.now < began + Span::from_secs(3) {
            self.step();
            let events = std::iter::from_fn(|| self.callers.poll_event());
            callers -= events.filter(|event| matches!(event, Event::Health(_, Health::Good))).count();
        }
        self.now - began
    }

    /// A millisecond, with 20 hellos of the flood.
    fn step(&mut self) {
        self.now += ms(1);
        let (now, mut out) = (self.now, Outbox::default());
        while let Some((_, is_for_edge, mut datagram)) = self.in_flight.pop_front_if(|it| it.0 <= now) {
            let (end, from) = match is_for_edge {
                true => (&mut self.edge, host(10, session_of(&datagram).unwrap())),
                false => (&mut self.callers, address(FAR)),
            };
            end.handle_datagram(now, from, &mut datagram, &mut Payloads::default());
        }
        for _ in 0..20 {
            self.flooded += 1;
            let forged = mix(self.flooded.into(), 0) as u32;
            let from = host(66, if self.flooder == Flooder::ForgedAddresses { forged } else { 0 });
            self.edge.handle_datagram(now, from, &mut forged_hello(self.flooded), &mut Payloads::default());
        }
        self.callers.advance(now, &mut out);
        self.in_flight.extend(out.iter().map(|(_, datagram)| (now + ONE_WAY, true, datagram.to_vec())));
        self.run_edge();
    }

    fn run_edge(&mut self) {
        let (now, mut out) = (self.now, Outbox::default());
        self.edge.advance(now, &mut out);
        while let Some(event) = self.edge.poll_event() {
            if let Event::Greeted { id, .. } = event {
                self.edge.accept(now, id);
            }
        }
        for (to, reply) in out.iter() {
            let session = session_of(reply).unwrap();
            if to == host(10, session) {
                self.in_flight.push_back((now + ONE_WAY, false, reply.to_vec()));
            } else if self.flooder == Flooder::OneCleverHost {
                let mut again = [&[6 << 2], &reply[1..], &forged_hello(session)].concat();
                self.edge.handle_datagram(now, to, &mut again, &mut Payloads::default());
            } else {
                assert!(reply.len() <= forged_hello(session).len());
            }
        }
    }
}

#[test]
fn a_flood_gets_500_key_exchanges_a_second_while_real_callers_get_the_full_pace() {
    for flooder in [Flooder::OneHost, Flooder::OneCleverHost, Flooder::ForgedAddresses] {
        let mut attack = Attack::new(flooder);
        let before = attack.edge.counters().forged;
        (0..1_000).for_each(|_| attack.step());
        assert!(attack.edge.counters().forged - before <= 500, "{flooder:?}");

        // One round trip for the handshake, and one for a cookie, if that is needed.
        let trips = if flooder == Flooder::OneHost { 1 } else { 2 };
        let took = attack.let_in(1);
        assert!(took < (ONE_WAY * 2 + ms(5)) * trips, "{flooder:?}: {took:?}");

        // The pace adds 600 ms for so many.
        let took = attack.let_in(2_400);
        assert!(took < (ONE_WAY * 2 + ms(5)) * trips + ms(600), "{flooder:?}: {took:?}");
    }
}

#[test]
fn a_cookie_is_good_only_from_the_address_that_it_was_sent_to() {
    let Attack { now, mut edge, .. } = Attack::new(Flooder::OneHost);
    let mut reply_to = |from: SocketAddr, mut datagram: Vec<u8>| {
        let mut out = Outbox::default();
        edge.handle_datagram(now, from, &mut datagram, &mut Payloads::default());
        edge.advance(now, &mut out);
        out.iter().find(|&(to, _)| to == from).map(|(_, reply)| reply.to_vec())
    };
    let cookie = reply_to(address(7), forged_hello(0)).expect("the edge is overrun");
    let again = [&[6 << 2], &cookie[1..], &forged_hello(0)].concat();
    assert_eq!(reply_to(address(7), again.clone()), None);
    assert!(reply_to(address(8), again).is_some_and(|another| another != cookie));
}
