//! The FEC decoder: rebuilds lost bundles from parity and from copies of the bundles that arrived.

use std::collections::VecDeque;

use reed_solomon_erasure::galois_8;
use rustc_hash::FxHashMap;
use wire::{Instant, Malformed, Span};

use super::{MAX_MEMBERS, MAX_ROWS, coefficient};
use crate::format::{Reader, widen};

/// How long copies and parity are kept: the sender's `Encoder::REACH`, plus a margin for jitter.
const KEEP: Span = Span::from_millis(260);

/// A parity row that waits for more rows of its block. A block is identified by its first member.
struct Held {
    at: Instant,
    block: u64,
    row: u8,
    bytes: Vec<u8>,
}

#[derive(Default)]
pub struct Decoder {
    /// The most copies kept, whatever the peer sends. A quarter as many parity rows are kept.
    capacity: usize,
    copies: FxHashMap<u64, Vec<u8>>,
    arrivals: VecDeque<(Instant, u64)>,
    held: VecDeque<Held>,
    free_buffers: Vec<Vec<u8>>,
    /// The equations being solved: each one's factors for the missing members, and its right side.
    system: Vec<([u8; MAX_ROWS], Vec<u8>)>,
}

impl Decoder {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, ..Self::default() }
    }

    /// Keeps a copy of a bundle that parity will cover.
    pub fn keep(&mut self, now: Instant, number: u64, bundle: &[u8]) {
        self.forget(now);
        let copy = self.copy(bundle);
        self.copies.insert(number, copy);
        self.arrivals.push_back((now, number));
    }

    /// Whether it holds nothing that is still of use.
    pub fn is_idle(&self, now: Instant) -> bool {
        self.arrivals.back().is_none_or(|&(at, _)| now - at > KEEP)
            && self.held.back().is_none_or(|held| now - held.at > KEEP)
    }

    /// Handles the parity in datagram `number`, and passes each bundle that it recovers to `rebuilt`.
    pub fn parity(
        &mut self,
        now: Instant,
        number: u64,
        body: &[u8],
        mut rebuilt: impl FnMut(u64, &[u8]),
    ) -> Result<(), Malformed> {
        self.forget(now);
        let (mut reader, mut members) = (Reader(body), [0; MAX_MEMBERS]);
        let (row, members) = read_members(&mut reader, number, &mut members)?;
        let (block, len) = (members[0], reader.0.len());
        let missing = members.iter().filter(|member| !self.copies.contains_key(member)).count();
        if missing == 0 || self.held.iter().any(|held| held.block == block && held.row == row) {
            return Ok(());
        }
        let bytes = self.copy(reader.0);
        self.held.push_back(Held { at: now, block, row, bytes });
        if self.held.iter().filter(|held| held.block == block).count() < missing {
            return Ok(());
        }
        self.set_up(members, missing, len);
        solve(&mut self.system);
        let mut system = std::mem::take(&mut self.system);
        let mut solutions = system.drain(..);
        for &member in members {
            if !self.copies.contains_key(&member)
                && let Some((_, bundle)) = solutions.next()
            {
                rebuilt(member, &bundle);
                self.copies.insert(member, bundle);
                self.arrivals.push_back((now, member));
            }
        }
        drop(solutions);
        self.system = system;
        Ok(())
    }

    /// Turns the block's rows into equations in its missing members alone.
    fn set_up(&mut self, members: &[u64], missing: usize, len: usize) {
        for held in self.held.iter_mut().filter(|held| held.block == members[0]).take(missing) {
            let (mut factors, mut sum) = ([0; MAX_ROWS], std::mem::take(&mut held.bytes));
            sum.resize(len, 0);
            let mut unknowns = factors.iter_mut();
            for (column, member) in members.iter().enumerate() {
                let factor = coefficient(held.row, column);
                if let Some(copy) = self.copies.get(member) {
                    let len = len.min(copy.len());
                    galois_8::mul_slice_xor(factor, &copy[..len], &mut sum[..len]);
                } else if let Some(unknown) = unknowns.next() {
                    *unknown = factor;
                }
            }
            self.system.push((factors, sum));
        }
        self.held.retain(|held| held.block != members[0]);
    }

    fn copy(&mut self, bytes: &[u8]) -> Vec<u8> {
        let mut copy = self.free_buffers.pop().unwrap_or_default();
        copy.clear();
        copy.extend_from_slice(bytes);
        copy
    }

    fn forget(&mut self, now: Instant) {
        while let Some(&(at, number)) = self.arrivals.front()
            && (now - at > KEEP || self.arrivals.len() > self.capacity)
        {
            self.arrivals.pop_front();
            self.free_buffers.extend(self.copies.remove(&number));
        }
        while self.held.front().is_some_and(|held| now - held.at > KEEP)
            || self.held.len() > self.capacity / 4
        {
            self.free_buffers.extend(self.held.pop_front().map(|held| held.bytes));
        }
    }
}

/// Reads a parity datagram's row index, and the numbers of the bundles in its block.
fn read_members<'a>(
    reader: &mut Reader,
    number: u64,
    members: &'a mut [u64],
) -> Result<(u8, &'a [u64]), Malformed> {
    let [row, count] = reader.array()?;
    let members = members.get_mut(..count.into()).ok_or(Malformed)?;
    *members.first_mut().ok_or(Malformed)? = widen(u32::from_le_bytes(reader.array()?), number);
    for i in 1..members.len() {
        members[i] = members[i - 1] + reader.varint()?.max(1);
    }
    let sound = usize::from(row) < MAX_ROWS && members[members.len() - 1] < number;
    if sound { Ok((row, members)) } else { Err(Malformed) }
}

/// Gauss-Jordan elimination. No pivot of a Cauchy matrix is zero, so rows are never swapped.
fn solve(system: &mut [([u8; MAX_ROWS], Vec<u8>)]) {
    for pivot in 0..system.len() {
        let (mut factors, mut sum) = std::mem::take(&mut system[pivot]);
        let inverse = galois_8::div(1, factors[pivot]);
        factors.iter_mut().chain(&mut sum).for_each(|byte| *byte = galois_8::mul(*byte, inverse));
        for (other_factors, other_sum) in system.iter_mut().filter(|(factors, _)| factors[pivot] != 0) {
            let factor = other_factors[pivot];
            galois_8::mul_slice_xor(factor, &factors, other_factors);
            galois_8::mul_slice_xor(factor, &sum, other_sum);
        }
        system[pivot] = (factors, sum);
    }
}
