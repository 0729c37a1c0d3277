//! A session that takes one timing for a run of datagrams, against one that measures each.

use proptest::collection::vec;
use proptest::prelude::*;
use wire::{LIFETIME, Outbox, RelayId, Secret, SiteId};

use super::*;
use crate::{Content, Payloads};

struct End {
    session: Session,
    shared: Shared,
}

impl End {
    fn new(now: Instant, side: Side, [sending, receiving]: [u8; 2]) -> Self {
        let keys = Keys { sending: Secret([sending; 32]), receiving: Secret([receiving; 32]) };
        let mut session = Session::new(now, 1 << 20, side, ([0; 4], 0).into(), keys, Span::from_millis(20));
        session.link = LinkId(1);
        Self { session, shared: Shared::default() }
    }

    fn send(&mut self, now: Instant, payloads: usize) -> Vec<Vec<u8>> {
        let (sent_at, deadline, class) = (now.into(), now + LIFETIME, TrafficClass::Audio);
        let payload = Payload {
            sent_at,
            deadline,
            class,
            flow: 0,
            content: Content::Media,
            head: &[],
            body: &[7; 900],
        };
        let (to, mut out) = (Peer::Relay(RelayId { site: SiteId(0), index: 0 }), Outbox::default());
        (0..payloads).for_each(|_| _ = self.session.send(now, to, &payload));
        self.session.advance(now, false, &mut out, &mut self.shared);
        out.iter().map(|(_, datagram)| datagram.to_vec()).collect()
    }

    /// Takes a datagram, and describes all that its owner can see afterwards.
    fn hear(&mut self, now: Instant, waited: Span, datagram: &[u8]) -> String {
        let (Self { session, shared }, mut datagram, mut copies) =
            (self, datagram.to_vec(), Payloads::default());
        let arrival = session.receive(now, waited, &mut datagram, &mut copies, shared).ok();
        let arrival = arrival.map(|it| (it.bundle, it.feedback, it.is_newest, it.shows_overflow));
        let (quality, arrivals) =
            (session.quality(now, session.health(now), now), session.arrivals.read(now));
        format!("{:?}", (arrival, copies, quality, arrivals, session.deadline(now), session.clock.base_rtt()))
    }
}

proptest! {
    #[test]
    fn one_timing_for_a_run_changes_nothing(
        is_relay: bool,
        turns in vec((prop_oneof![0..3_000_u64, 0..90_000_u64], vec(0..40_u8, 0..14), 0..3_usize), 1..120),
    ) {
        let mut now = Instant(9_000_000);
        let sides = if is_relay { [true, false].map(|leads| Side::Relay { leads }) } else { [Side::Caller, Side::Edge] };
        let mut sender = End::new(now, sides[0], [1, 2]);
        let [mut quick, mut slow] = [(); 2].map(|()| End::new(now, sides[1], [2, 1]));
        for (delay, fates, answers) in turns {
            let mut datagrams = sender.send(now, fates.len());
            if fates.first() == Some(&0) {
                datagrams.reverse();
            }
            now += Span(delay);
            for (datagram, fate) in datagrams.iter().zip(fates.into_iter().chain(std::iter::repeat(u8::MAX))) {
                // It is lost, repeated, late, has waited, or follows a turn of its receiver.
                let (copies, waited) = (usize::from(fate != 1) + usize::from(fate == 2), Span(u64::from(fate == 4)));
                now += Span(u64::from(fate == 3) * delay);
                if fate == 5 {
                    prop_assert_eq!(quick.send(now, 1), slow.send(now, 1));
                }
                for _ in 0..copies {
                    slow.session.run = None;
                    prop_assert_eq!(quick.hear(now, waited, datagram), slow.hear(now, waited, datagram));
                }
            }
            let answer = quick.send(now, answers);
            prop_assert_eq!(&answer, &slow.send(now, answers));
            now += Span(delay / 2);
            answer.iter().for_each(|datagram| _ = sender.hear(now, Span::ZERO, datagram));
        }
    }
}
