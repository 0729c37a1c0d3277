//! Cuts a WebRTC party's packet in two if the overlay can't carry it whole. GStreamer's have 1,400 bytes.
//!
//! ```text
//! 14 | index of the piece | length of the packet (2) | digest of the packet (4) | a part of the packet
//! ```
//!
//! RFC 7983 assigns that first byte to no protocol. So no party can send a piece, and one that an older edge sends it discards it.
//! TURN needs none of this, since all its packets have a frame, which numbers their pieces.

use std::collections::VecDeque;

use arrayvec::ArrayVec;
use wire::{Instant, LIFETIME, MAX_SEALED};

/// The longest packet that is carried: whatever fits in a frame of Ethernet.
pub const MAX_PACKET: usize = 1_500;

/// The bytes before each part.
pub const HEADER: usize = 8;

const MARK: u8 = 14;

/// The most pieces that wait for their other halves. The two may take different ways, for a whole key frame.
const MOST_HELD: usize = 128;

type Piece = ArrayVec<u8, MAX_SEALED>;

/// Gives `send` a `packet` of up to [`MAX_PACKET`] bytes, or else its two pieces.
#[inline]
pub fn split(packet: &[u8], mut send: impl FnMut(&[u8])) {
    if packet.len() <= MAX_SEALED {
        return send(packet);
    }
    let ([high, low], [a, b, c, d, ..]) =
        ((packet.len() as u16).to_be_bytes(), crate::duplicates::digest(packet).to_le_bytes());
    for (index, part) in (0..).zip(packet.chunks(MAX_SEALED - HEADER)) {
        let mut piece = Piece::from_iter([MARK, index, high, low, a, b, c, d]);
        piece.try_extend_from_slice(part).expect("it was cut to fit");
        send(&piece);
    }
}

/// Whether `body` is a piece, and not a whole packet.
#[inline]
pub fn is_piece(body: &[u8]) -> bool {
    body.len() > HEADER && body[0] == MARK
}

/// How the packet begins that `body` is, or is the first piece of, and its length.
pub(crate) fn start_of(body: &[u8]) -> (&[u8], usize) {
    match *body {
        [MARK, 0, high, low, _, _, _, _, ref part @ ..] => (part, u16::from_be_bytes([high, low]).into()),
        _ => (body, body.len()),
    }
}

/// Joins the pieces for one party. Each must be given only once.
#[derive(Default)]
pub struct Joiner {
    held: VecDeque<(Instant, Piece)>,
}

impl Joiner {
    /// The whole packet, if the other half of this [piece](is_piece) has come.
    pub fn join(&mut self, now: Instant, piece: &[u8]) -> Option<ArrayVec<u8, MAX_PACKET>> {
        while self.held.pop_front_if(|(came, _)| now > *came + LIFETIME).is_some() {}
        let is_other_half = |(_, it): &(_, Piece)| it[1] != piece[1] && it[2..HEADER] == piece[2..HEADER];
        let Some((_, other)) = self.held.iter().position(is_other_half).and_then(|at| self.held.remove(at))
        else {
            if self.held.len() == MOST_HELD {
                self.held.pop_front();
            }
            self.held.push_back((now, piece.try_into().ok()?));
            return None;
        };
        let mut packet = ArrayVec::new();
        for half in if piece[1] == 0 { [piece, &other] } else { [&other[..], piece] } {
            packet.try_extend_from_slice(&half[HEADER..]).ok()?;
        }
        Some(packet)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packets_come_whole_in_whatever_order_their_pieces_do_and_a_lost_piece_costs_only_its_own() {
        let packets = [MAX_SEALED + 1, 1_400, 1_400, MAX_PACKET];
        let packets: Vec<_> = (0x80..).zip(packets).map(|(byte, length)| vec![byte; length]).collect();
        let (mut pieces, mut joiner) = (Vec::new(), Joiner::default());
        packets.iter().for_each(|packet| split(packet, |piece| pieces.push(piece.to_vec())));
        let join = |at: usize| Some(joiner.join(Instant(0), &pieces[at])?.to_vec());
        let joined: Vec<_> = [2, 5, 7, 0, 4, 1, 6].into_iter().filter_map(join).collect();
        assert_eq!(joined, [2, 0, 3].map(|at| packets[at].clone()));
    }
}
