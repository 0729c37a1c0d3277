//! Parity across the bundles of a trunk.
//!
//! Bundles are gathered for a while, then dealt into blocks by length. That wastes little on padding,
//! and spreads each block over the whole while, so that a burst of loss costs each only a part.

use std::collections::VecDeque;

use reed_solomon_erasure::galois_8;
use wire::{Instant, Span};

use super::{MAX_MEMBERS, MAX_ROWS, Need, coefficient};
use crate::format::put_varint;
use crate::session::Store;

/// How long bundles are gathered: three packets of a lone call. With the parity spread over a quarter
/// as long again, a rebuilt packet is at most 53 ms late.
const GATHER: Span = Span::from_millis(42);
/// The same when loss comes in bursts, which must be short beside it.
const GATHER_IN_BURSTS: Span = Span::from_millis(110);
/// Members are this close in number, so that each takes at most two bytes to name.
const WIDEST: u64 = 8_000;

#[derive(Clone, Copy, Default)]
struct Member {
    number: u64,
    bundle: u32,
    len: u16,
}

/// A parity datagram that is yet to be sent.
pub struct Row {
    at: Instant,
    row: u8,
    count: u8,
    members: [Member; MAX_MEMBERS],
}

#[derive(Default)]
pub struct Encoder {
    gathered: Vec<Member>,
    opened: Instant,
    closes: Instant,
    residual: f32,
    rows: VecDeque<Row>,
}

impl Encoder {
    /// How long after its sending a bundle may still be read for parity.
    pub const REACH: Span = Span::from_millis(200);

    /// Covers a bundle that has just been sent in the datagram with this `number`.
    pub fn add(&mut self, now: Instant, number: u64, bundle: u32, len: u16, need: Need, bursts: bool) {
        if self.gathered.is_empty() {
            let gather = if bursts { GATHER_IN_BURSTS } else { GATHER };
            (self.opened, self.closes, self.residual) = (now, now + gather, 1.0);
        }
        // One bundle that is nearly out of time must not make the blocks small for all the others.
        self.closes = self.closes.min((now + need.slack * 3 / 4).max(self.opened + GATHER / 4));
        self.residual = self.residual.min(need.residual);
        self.gathered.push(Member { number, bundle, len });
        if number - self.gathered[0].number > WIDEST {
            self.closes = now;
        }
    }

    pub fn deadline(&self) -> Instant {
        let closes = if self.gathered.is_empty() { Instant::NEVER } else { self.closes };
        self.rows.front().map_or(closes, |row| row.at.min(closes))
    }

    /// The next parity that is due.
    pub fn poll(&mut self, now: Instant, loss: f32) -> Option<Row> {
        if !self.gathered.is_empty() && now >= self.closes {
            self.close(now, loss);
        }
        self.rows.pop_front_if(|row| row.at <= now)
    }

    fn close(&mut self, now: Instant, loss: f32) {
        let blocks = self.gathered.len().div_ceil(MAX_MEMBERS);
        let size = self.gathered.len().div_ceil(blocks);
        // Scrambled within each length, or a block of equal bundles would be neighbours in time.
        self.gathered.sort_unstable_by_key(|member| (member.len / 128, wire::mix(member.number, 0)));
        self.gathered.chunks_mut(size).for_each(|block| block.sort_unstable_by_key(|member| member.number));
        let rows = rows_for(size, loss, self.residual);
        let spread = (self.closes - self.opened) / 4;
        for row in 0..rows {
            for block in self.gathered.chunks(size) {
                let mut members = [Member::default(); MAX_MEMBERS];
                members[..block.len()].copy_from_slice(block);
                let at = now + spread * (row as u64 + 1) / rows as u64;
                self.rows.push_back(Row { at, row: row as u8, count: block.len() as u8, members });
            }
        }
        self.gathered.clear();
    }
}

impl Row {
    /// Writes it to `out`, unless it is no longer of use.
    pub fn write(&self, store: &Store, out: &mut Vec<u8>) -> Option<()> {
        let members = &self.members[..self.count.into()];
        if members.iter().all(|member| store.get(member.bundle).is_none_or(|bundle| bundle.settled)) {
            return None;
        }
        out.extend([self.row, self.count]);
        out.extend((members[0].number as u32).to_le_bytes());
        for pair in members.windows(2) {
            put_varint(out, pair[1].number - pair[0].number);
        }
        let start = out.len();
        out.resize(start + usize::from(members.iter().map(|member| member.len).max()?), 0);
        for (column, member) in members.iter().enumerate() {
            let mut at = start;
            for part in store.bytes(store.get(member.bundle)?) {
                galois_8::mul_slice_xor(coefficient(self.row, column), part, &mut out[at..at + part.len()]);
                at += part.len();
            }
        }
        (out.len() <= wire::MAX_DATAGRAM - crate::format::FRAME).then_some(())
    }
}

/// The fewest rows that leave a member of a block of `size` lost with no more than `residual` chance.
fn rows_for(size: usize, loss: f32, residual: f32) -> usize {
    let loss = f64::from(loss.min(0.5));
    let most = MAX_ROWS.min(size / 2 + 2);
    let enough = |&rows: &usize| {
        // A lost member is rebuilt if fewer than `rows` of the others are lost too.
        let others = size + rows - 1;
        let mut exactly = (0..others).fold(1.0, |chance, _| chance * (1.0 - loss));
        let mut rebuilt = 0.0;
        for lost in 0..rows {
            rebuilt += exactly;
            exactly *= (others - lost) as f64 / (lost + 1) as f64 * loss / (1.0 - loss);
        }
        loss * (1.0 - rebuilt) <= f64::from(residual)
    };
    (1..most).find(enough).unwrap_or(most)
}
