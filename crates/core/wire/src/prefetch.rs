//! Asking the processor for memory before it is needed.
//!
//! Among thousands of callers, each one's state has left the cache by its next packet, and waiting for it piece
//! by piece takes most of the packet's time. So it is asked for ahead, for a batch of callers at once, in passes:
//! each pass follows one more pointer than the last. Nothing here can change a result.
//! See journal/waiting-for-memory.md.

use std::collections::VecDeque;

use arrayvec::ArrayVec;

/// So many callers' state fits in the nearest cache. Twelve were slower, and so was one.
pub const BATCH: usize = 6;

/// The bytes of an audio packet, with its seal and headers.
pub const USUAL_PACKET: usize = 128;

const CACHE_LINE: usize = 64;

/// Which way the next packet goes, since each needs a key of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// It will be received.
    In,
    /// It will be sent.
    Out,
}

/// One pass over a batch. It asks for what lies a given number of pointers away.
#[derive(Clone, Copy, Debug)]
pub struct Pass {
    /// What the memory is wanted for.
    pub way: Way,
    pointers: u8,
}

impl Pass {
    /// The passes that reach so many `pointers` deep, in order.
    pub fn all(way: Way, pointers: u8) -> impl Iterator<Item = Self> {
        (0..pointers).map(move |pointers| Self { way, pointers })
    }

    /// Asks for `value`. A later pass may read it, and goes on from there.
    pub fn follow<T: ?Sized>(self, value: &T) -> Option<Self> {
        self.fetch(value);
        Some(Self { pointers: self.pointers.checked_sub(1)?, ..self })
    }

    /// Asks for a `value` that leads no further.
    pub fn fetch<T: ?Sized>(self, value: &T) {
        self.lines(std::ptr::from_ref(value).addr(), size_of_val(value));
    }

    /// Asks for the last of `items`, and for the room that so many `more` would take.
    pub fn fetch_end<T>(self, items: &[T], more: usize) {
        let last = &items[items.len().saturating_sub(1)..];
        self.lines(last.as_ptr().addr(), (last.len() + more) * size_of::<T>());
    }

    /// The same for a queue, and its first item too.
    pub fn fetch_ends<T>(self, queue: &VecDeque<T>, more: usize) {
        let (front, back) = queue.as_slices();
        self.lines(front.as_ptr().addr(), size_of::<T>());
        self.fetch_end(if back.is_empty() { front } else { back }, more);
    }

    /// Whether this is the pass that asks for what it is given.
    pub fn is_here(self) -> bool {
        self.pointers == 0
    }

    fn lines(self, start: usize, bytes: usize) {
        if self.is_here() {
            (start / CACHE_LINE..(start + bytes).div_ceil(CACHE_LINE))
                .for_each(|line| hint(line * CACHE_LINE));
        }
    }
}

/// Hands `items` to `work` a batch at a time.
pub fn in_batches<T>(items: impl IntoIterator<Item = T>, mut work: impl FnMut(&mut [T])) {
    let mut items = items.into_iter().peekable();
    while items.peek().is_some() {
        work(&mut items.by_ref().take(BATCH).collect::<ArrayVec<_, BATCH>>());
    }
}

#[cfg(target_arch = "x86_64")]
fn hint(address: usize) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 has the instruction, which reads nothing and can't fault, whatever the address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(address)) }
}

#[cfg(target_arch = "aarch64")]
fn hint(address: usize) {
    // SAFETY: every arm64 has the instruction, which reads nothing and can't fault, whatever the address.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags))
    }
}

#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
fn hint(_: usize) {}
