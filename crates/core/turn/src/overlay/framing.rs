//! What one server puts around a client's packet, so that the other delivers it whole and at most once.
//!
//! ```text
//! number (4) | series (2) | index of the piece (4 bits), pieces less one (4 bits) | a piece of the payload
//! ```
//!
//! Each kind of packet is numbered by itself. A sender that starts from zero again does so in a new, random series.

use std::borrow::Cow;
use std::collections::VecDeque;

use wire::replay_window::{Seen, Window};
use wire::{Kind, MAX_SEALED};

use crate::MAX_PAYLOAD;

pub const HEADER: usize = wire::embedded::FRAMING;
pub const PIECE: usize = MAX_SEALED - HEADER;
const MOST_PIECES: usize = 16;
const _: () = assert!(MAX_PAYLOAD <= super::post::PIECE * MOST_PIECES);

/// The most pieces that wait for the rest of their packets. WebRTC sends nothing that needs two.
const MOST_HELD: usize = 4 * MOST_PIECES;

/// The index of a kind's own numbers.
fn stream_of(kind: Kind) -> usize {
    match kind {
        Kind::Audio => 0,
        Kind::Video => 1,
        Kind::Control | Kind::Signal => 2,
    }
}

pub struct Framer {
    series: u16,
    next: [u32; 3],
}

impl Framer {
    pub fn new(series: u16) -> Self {
        Self { series, next: [0; 3] }
    }

    /// The header and the piece of each body that carries `payload`, in pieces of at most `size` bytes.
    pub fn frame<'a>(
        &mut self,
        kind: Kind,
        payload: &'a [u8],
        size: usize,
    ) -> impl Iterator<Item = ([u8; HEADER], &'a [u8])> + use<'a> {
        let (count, series) = (payload.len().div_ceil(size).max(1), self.series.to_be_bytes());
        let next = &mut self.next[stream_of(kind)];
        let first = std::mem::replace(next, next.wrapping_add(count as u32));
        (0..count).map(move |index| {
            let piece = &payload[index * size..payload.len().min((index + 1) * size)];
            let [a, b, c, d] = first.wrapping_add(index as u32).to_be_bytes();
            ([a, b, c, d, series[0], series[1], (index << 4 | (count - 1)) as u8], piece)
        })
    }
}

#[derive(Default)]
#[repr(C)]
pub struct Deframer {
    has_series: bool,
    series: u16,
    windows: [Window; 3],
    /// Those of the series before. When an address moves, replays of its former holder's packets come among its heir's.
    former: Option<Box<(u16, [Window; 3])>>,
    /// Pieces with their number and kind, the oldest first.
    held: VecDeque<((u32, usize), Vec<u8>)>,
}

/// What a body turned out to be.
#[derive(Debug, PartialEq, Eq)]
pub enum Deframed<'a> {
    Payload(Cow<'a, [u8]>),
    /// It was seen before, or is too far behind to tell.
    Duplicate,
    /// It is not a whole packet.
    Piece,
}

impl Deframer {
    /// A packet of audio needs only so many of its first bytes.
    pub const USUAL_BYTES: usize = std::mem::offset_of!(Self, windows) + size_of::<Window>();

    pub fn deframe<'a>(&mut self, kind: Kind, body: &'a [u8]) -> Deframed<'a> {
        let Some((&[a, b, c, d, high, low, pieces], body)) = body.split_first_chunk() else {
            return Deframed::Piece;
        };
        let (number, series, stream) =
            (u32::from_be_bytes([a, b, c, d]), u16::from_be_bytes([high, low]), stream_of(kind));
        if series != self.series {
            let windows = self.former.take().filter(|it| it.0 == series).map(|it| it.1).unwrap_or_default();
            let former = (self.series, std::mem::replace(&mut self.windows, windows));
            (self.series, self.held) = (series, VecDeque::new());
            self.former = std::mem::replace(&mut self.has_series, true).then(|| former.into());
        }
        if self.windows[stream].mark(number) != Seen::Never {
            return Deframed::Duplicate;
        }
        if pieces == 0 {
            return Deframed::Payload(body.into());
        }
        if self.held.len() == MOST_HELD {
            self.held.pop_front();
        }
        self.held.push_back(((number, stream), body.into()));
        let first = number.wrapping_sub(u32::from(pieces >> 4));
        let keys = (0..=u32::from(pieces & 15)).map(|index| (first.wrapping_add(index), stream));
        if !keys.clone().all(|key| self.place_of(key).is_some()) {
            return Deframed::Piece;
        }
        let pieces = keys.filter_map(|key| self.held.remove(self.place_of(key)?));
        Deframed::Payload(pieces.flat_map(|(_, piece)| piece).collect())
    }

    fn place_of(&self, key: (u32, usize)) -> Option<usize> {
        self.held.iter().rposition(|(held, _)| *held == key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packet_of_any_size_comes_whole_and_once_though_its_pieces_are_reversed_and_repeated() {
        let (mut framer, mut deframer) = (Framer::new(7), Deframer::default());
        for size in [0, 1, PIECE, PIECE + 1, MAX_PAYLOAD] {
            let payload: Vec<_> = (0..size).map(|at| (at % 251) as u8).collect();
            let bodies: Vec<_> = framer
                .frame(Kind::Video, &payload, PIECE)
                .map(|(head, piece)| [&head, piece].concat())
                .collect();
            assert!(bodies.iter().all(|body| body.len() <= MAX_SEALED));
            let arrivals = bodies.iter().rev().chain(&bodies);
            let mut results: Vec<_> = arrivals.map(|body| deframer.deframe(Kind::Video, body)).collect();
            results.retain(|result| matches!(result, Deframed::Payload(_)));
            assert_eq!(results, [Deframed::Payload(payload.into())]);
        }
    }

    #[test]
    fn pieces_of_video_that_lost_their_fellows_keep_out_no_other_kind() {
        let (mut framer, mut deframer) = (Framer::new(7), Deframer::default());
        let mut pass = |kind, bytes, pieces| {
            let payload = vec![1; bytes];
            let mut bodies =
                framer.frame(kind, &payload, PIECE).take(pieces).map(|(head, piece)| [&head, piece].concat());
            bodies.any(|body| deframer.deframe(kind, &body) == Deframed::Payload((&payload).into()))
        };
        assert!(!(0..2 * MOST_HELD).any(|_| pass(Kind::Video, 1_400, 1)));
        assert!(pass(Kind::Audio, 3_000, 3));
    }

    #[test]
    fn a_former_holders_packet_is_known_again_after_one_of_its_heirs() {
        let mut deframer = Deframer::default();
        let bodies = [1, 2].map(|series| {
            Framer::new(series)
                .frame(Kind::Audio, b"hi", PIECE)
                .map(|(head, piece)| [&head, piece].concat())
                .next()
                .unwrap()
        });
        let is_new = [0, 1, 0, 1].map(|it| deframer.deframe(Kind::Audio, &bodies[it]) != Deframed::Duplicate);
        assert_eq!(is_new, [true, true, false, false]);
    }

    #[test]
    fn a_sender_that_starts_again_is_not_taken_to_repeat_itself() {
        let mut deframer = Deframer::default();
        for series in [1, 2] {
            let (head, piece) = Framer::new(series).frame(Kind::Audio, b"hi", PIECE).next().unwrap();
            assert_eq!(
                deframer.deframe(Kind::Audio, &[&head, piece].concat()),
                Deframed::Payload(b"hi".into())
            );
        }
    }
}
