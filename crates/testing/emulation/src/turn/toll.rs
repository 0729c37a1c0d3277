//! Finds what a party's last mile did to each of its packets, by watching the datagrams that cross it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use wire::{Instant, Span};

use super::framing;
use crate::network::Crossing;
use crate::tcp::Segment;
use crate::webrtc::srtp;

/// The media that a `datagram` of UDP or TCP carries, if any.
pub fn media_in(datagram: &[u8]) -> Option<&[u8]> {
    let message = if Segment::is_marked(datagram) { Segment::read(datagram)?.message } else { datagram };
    framing::unwrap(message).map(|(_, packet)| packet).filter(|it| matches!(it, [128..=191, ..]))
}

/// One direction of a connection. TCP turns a loss into a delay: of that segment, and of all that wait behind it.
#[derive(Default)]
struct Stream {
    /// The segments that the last mile has lost, and not yet carried.
    missing: BTreeSet<u32>,
    /// Those that it has carried since: when each came out, how long it had been held by then, and its payload.
    blocked: BTreeMap<u32, (Instant, Span, Vec<u8>)>,
    /// The latest time in which some were missing.
    repair: Option<[Instant; 2]>,
    /// One more than the highest number that has been carried with none missing.
    carried: u32,
}

/// Watches one last mile.
#[derive(Default)]
pub struct Toll {
    /// By connection, and whether they go up.
    streams: BTreeMap<(SocketAddr, bool), Stream>,
}

impl Toll {
    /// Takes a datagram that was `held` for so long, or else lost. It gives the same for each payload to `note`.
    pub fn watch(
        &mut self,
        now: Instant,
        (crossing, is_uplink): (&Crossing, bool),
        held: Option<Span>,
        mut note: impl FnMut(&[u8], Option<Span>),
    ) {
        let payload = media_in(&crossing.datagram).and_then(srtp::payload);
        let Some(segment) = Segment::read(&crossing.datagram) else {
            return payload.into_iter().for_each(|payload| note(payload, held));
        };
        let stream = self.streams.entry((crossing.remote, is_uplink)).or_default();
        let number = segment.number;
        if segment.message.is_empty() || stream.blocked.contains_key(&number) {
            return;
        }
        let Some(held) = held else {
            if number >= stream.carried {
                let since =
                    stream.repair.filter(|_| !stream.missing.is_empty()).map_or(crossing.entered, |it| it[0]);
                stream.repair = Some([since, Instant::NEVER]);
                stream.missing.insert(number);
            }
            return;
        };
        // Of its wait at the sender, only the part in which the last mile's losses were being repaired counts.
        let written = crossing.entered - segment.wait;
        let waited =
            stream.repair.map_or(Span::ZERO, |[from, until]| until.min(crossing.entered) - from.max(written));
        stream.missing.remove(&number);
        stream.blocked.insert(number, (now, held + waited, payload.unwrap_or_default().to_vec()));
        let first_missing = stream.missing.first().copied().unwrap_or(u32::MAX);
        for (number, (came, held, payload)) in stream.blocked.extract_if(..first_missing, |_, _| true) {
            stream.carried = stream.carried.max(number + 1);
            note(&payload, Some(held + (now - came)));
        }
        if let Some([_, until]) = stream.repair.as_mut().filter(|_| stream.missing.is_empty()) {
            *until = now.min(*until);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tcp::Connection;
    use crate::webrtc::srtp::Srtp;

    /// What is noted of three packets, sent 20 ms apart, of which the first is lost and sent again after a second.
    fn holds(is_lost_on_last_mile: bool) -> Vec<(u8, Option<Span>)> {
        let at = |millis| Instant(0) + Span::from_millis(millis);
        let (mut tcp, mut srtp, mut segments) = (Connection::default(), Srtp::new(1), Vec::new());
        for number in 0..3 {
            let (now, mut packet) = (at(20 * u64::from(number)), Vec::new());
            srtp.seal(now, caller::Stream::Audio, &[number], &mut packet);
            tcp.write(now, framing::on_channel(0x4000, &packet, true), Instant::NEVER);
            tcp.advance(now, |it| segments.push(it.to_vec()));
        }
        tcp.advance(at(1_000), |it| segments.push(it.to_vec()));
        let (mut toll, mut notes) = (Toll::default(), Vec::new());
        let crossings =
            [(0, None), (20, Some(Span::ZERO)), (40, Some(Span::ZERO)), (1_000, Some(Span::ZERO))];
        for (datagram, (millis, held)) in segments.into_iter().zip(crossings) {
            let remote = ([10, 0, 0, 1], 3_478).into();
            let crossing = Crossing { remote, datagram, held: Span::ZERO, entered: at(millis) };
            if held.is_some() || is_lost_on_last_mile {
                toll.watch(at(millis), (&crossing, false), held, |payload, held| {
                    notes.push((payload[0], held))
                });
            }
        }
        notes.sort();
        notes
    }

    #[test]
    fn a_wait_for_a_retransmission_is_the_last_miles_only_if_the_loss_was() {
        let notes =
            |millis: [u64; 3]| Vec::from_iter((0..).zip(millis.map(|it| Some(Span::from_millis(it)))));
        assert_eq!(holds(true), notes([1_000, 980, 960]));
        assert_eq!(holds(false), notes([0, 0, 0]));
    }
}
