//! The FEC encoder: Reed-Solomon parity across the bundles of a trunk.
//!
//! Bundles are gathered for a short time, then interleaved into blocks by length. That wastes little on padding, and a
//! burst of loss costs each block only some of its members. A row is one parity datagram of a block: one row of the
//! coding matrix.

use std::collections::VecDeque;

use reed_solomon_erasure::galois_8;
use wire::{Instant, Span};

use super::{MAX_MEMBERS, MAX_ROWS, ParityNeed, coefficient};
use crate::format::put_varint;
use crate::session::{Bundle, Store};

/// How long bundles are gathered: three packets of a lone call. With the parity spread over a quarter
/// as long again, a rebuilt packet is at most 53 ms late.
const GATHER: Span = Span::from_millis(42);
/// The gathering time when loss is bursty. A block survives a burst of about half this length.
const GATHER_IN_BURSTS: Span = Span::from_millis(140);
/// The shape of a full block when loss is bursty: as many rows as keep the total within 1.9 times the payload. Speech
/// gets more parity, since it is a tenth of the bytes and all that most calls have.
const IN_BURSTS: Shape = Shape { members: MAX_MEMBERS, rows: 17 };
const SPEECH_IN_BURSTS: Shape = Shape { members: 21, rows: MAX_ROWS };
/// The rows of a block this small are sent `ROW_SPACING` apart, if there is time, which is longer than most bursts. A
/// low-rate trunk loses too few consecutive datagrams to detect bursty loss.
const SMALL_BLOCK: usize = 4;
const ROW_SPACING: Span = Span::from_millis(28);
/// A bundle of a few audio packets is shorter than this, and most with video are longer.
const SHORT: u16 = 640;
/// The most that members' numbers may differ, so that each difference fits in a two-byte varint.
const WIDEST: u64 = 8_000;

#[derive(Clone, Copy)]
struct Shape {
    members: usize,
    rows: usize,
}

#[derive(Clone, Copy, Default)]
struct Member {
    number: u64,
    bundle: u32,
    len: u16,
    /// The bundle is speech, or short. These get their own blocks, since parity is as long as the longest member.
    is_light: bool,
}

/// A parity datagram that is yet to be sent.
#[derive(Clone, Copy)]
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
    in_bursts: bool,
    /// The latest time at which parity helps every member.
    useful_until: Instant,
    rows: VecDeque<Row>,
}

impl Encoder {
    /// How long after its sending a bundle may still be read for parity.
    pub const REACH: Span = Span::from_millis(240);

    /// Covers a bundle that has just been sent in the datagram with this `number`.
    pub fn add(&mut self, now: Instant, number: u64, index: u32, bundle: &Bundle, need: ParityNeed) {
        if self.gathered.is_empty() {
            let gather = if need.in_bursts { GATHER_IN_BURSTS } else { GATHER };
            (self.opened, self.closes, self.residual) = (now, now + gather, 1.0);
            (self.in_bursts, self.useful_until) = (need.in_bursts, Instant::NEVER);
        }
        // One bundle that is nearly out of time must not make the blocks small for all the others.
        // Against bursts all the slack is used: only the few that are lost at a block's very start come late.
        let slack = if self.in_bursts { need.slack } else { need.slack * 3 / 4 };
        self.closes = self.closes.min((now + slack).max(self.opened + GATHER / 4));
        self.useful_until = self.useful_until.min(now + need.slack);
        self.residual = self.residual.min(need.residual);
        let is_light = if self.in_bursts { bundle.only_speech } else { bundle.len < SHORT };
        self.gathered.push(Member { number, bundle: index, len: bundle.len, is_light });
        if number - self.gathered[0].number > WIDEST {
            self.closes = now;
        }
    }

    /// Whether speech-only bundles now get more parity, so that speech should be bundled separately.
    pub fn favours_speech(&self, now: Instant) -> bool {
        self.in_bursts && now < self.opened + Self::REACH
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
        self.gathered
            .sort_unstable_by_key(|member| (!member.is_light, member.len / 128, wire::mix(member.number, 0)));
        let light = self.gathered.partition_point(|member| member.is_light);
        let mut gathered = std::mem::take(&mut self.gathered);
        let (light, heavy) = gathered.split_at_mut(light);
        for members in [light, heavy].into_iter().filter(|members| !members.is_empty()) {
            let shape = if self.in_bursts && members[0].is_light { SPEECH_IN_BURSTS } else { IN_BURSTS };
            self.plan_rows(now, loss, &interleave(members, shape.members), shape);
        }
        self.rows.make_contiguous().sort_by_key(|row| row.at);
        gathered.clear();
        self.gathered = gathered;
    }

    fn plan_rows(&mut self, now: Instant, loss: f32, blocks: &[Row], shape: Shape) {
        let size = usize::from(blocks[0].count);
        let rows = if self.in_bursts {
            rows_in_bursts(size, shape, blocks.len())
        } else {
            rows_for(size, loss, self.residual)
        } as u64;
        let spread = (self.closes - self.opened) / if self.in_bursts { 2 } else { 4 };
        let apart =
            if size <= SMALL_BLOCK { ROW_SPACING.min((self.useful_until - now) / 2) } else { Span::ZERO };
        for row in 0..rows {
            // Most losses need only the first few rows, so those come closer together.
            let wait = spread * ((row + 1) * (row + 1 + rows)) / (2 * rows * rows);
            let at = now + wait.max(apart * row);
            self.rows.extend(blocks.iter().map(|block| Row { at, row: row as u8, ..*block }));
        }
    }
}

/// Interleaves bundles, sorted by length, into blocks of at `most` so many. Each length class fills as many blocks as
/// it can, round robin in sending order, so that a burst costs each block the same. Leftovers join the next class.
fn interleave(mut members: &mut [Member], most: usize) -> Vec<Row> {
    let size = members.len().div_ceil(members.len().div_ceil(most));
    let empty = Row { at: Instant(0), row: 0, count: 0, members: [Member::default(); MAX_MEMBERS] };
    let mut blocks = Vec::new();
    while let Some(first) = members.first() {
        let alike = members.partition_point(|member| member.len / 128 == first.len / 128);
        let (start, new_blocks) = (blocks.len(), (alike / size).max(1));
        let (taken, rest) = members.split_at_mut((new_blocks * size).min(members.len()));
        taken.sort_unstable_by_key(|member| member.number);
        blocks.resize(start + new_blocks, empty);
        for (turn, &member) in taken.iter().enumerate() {
            let block = &mut blocks[start + turn % new_blocks];
            block.members[usize::from(block.count)] = member;
            block.count += 1;
        }
        members = rest;
    }
    blocks
}

impl Row {
    /// Writes this row's parity to `out`. `None` if it is no longer needed, or can't be built.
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
            let bytes = store.bytes(store.get(member.bundle)?);
            galois_8::mul_slice_xor(coefficient(self.row, column), bytes, &mut out[start..][..bytes.len()]);
        }
        (out.len() <= wire::MAX_DATAGRAM - crate::format::DATAGRAM_OVERHEAD).then_some(())
    }
}

/// The rows per block for bursty loss. A lone block needs more: it holds a few video frames, which are lost whole.
fn rows_in_bursts(size: usize, shape: Shape, blocks: usize) -> usize {
    let share = (size * shape.rows).div_ceil(shape.members);
    if blocks == 1 { share.max((size * 3).div_ceil(4)).min(MAX_ROWS) } else { share }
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
