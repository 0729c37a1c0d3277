//! CPU cache prefetching for the packet path.
//!
//! With thousands of callers, each one's state has left the cache by its next packet, and cache misses take most of a
//! packet's time. The state is therefore prefetched for a batch of callers, in passes: each pass follows one more
//! pointer than the last. Prefetching never changes a result. See journal/decisions/speed/waiting-for-memory.md.

use std::collections::VecDeque;
use std::ops::Range;

use arrayvec::ArrayVec;

/// How many callers are prefetched together. Their state fits in the L1 cache; twelve were slower, as was one.
pub const BATCH: usize = 6;

/// The most items in one run of a pipeline.
const RUN: usize = 64;

/// The bytes of an audio packet, with its seal and headers.
pub const USUAL_PACKET: usize = 128;

const CACHE_LINE: usize = 64;

/// The direction of the next packet. Each direction has its own key to prefetch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// It will be received.
    In,
    /// It will be sent.
    Out,
    /// One will be received, and one sent.
    Both,
}

/// One pass over a batch. It prefetches what lies a given number of pointers away.
#[derive(Clone, Copy, Debug)]
pub struct Pass {
    way: Way,
    pointers: u8,
    /// It reads the memory, and so waits for it. Otherwise it only gives the CPU a hint.
    waits: bool,
}

impl Pass {
    /// The passes that reach so many `pointers` deep, in order.
    ///
    /// They are for a whole batch at once. AMD's CPUs drop most of the hints in so long a burst, so these passes read.
    pub fn all(way: Way, pointers: u8) -> impl Iterator<Item = Self> {
        (0..pointers).map(move |pointers| Self { way, pointers, waits: true })
    }

    /// The one pass that gives hints for what lies so many `pointers` away.
    pub fn hint(way: Way, pointers: u8) -> Self {
        Self { way, pointers, waits: false }
    }

    /// Whether it is for a packet that will be received.
    pub fn receives(self) -> bool {
        self.way != Way::Out
    }

    /// Whether it is for a packet that will be sent.
    pub fn sends(self) -> bool {
        self.way != Way::In
    }

    /// Prefetches the part of a `record` that its packet needs, and returns the pass for what that points to. A packet that
    /// is received needs the bytes before `shared.end`, and one that is sent those from `shared.start` up to `end`.
    #[inline(always)]
    pub fn follow_record<T>(self, record: &T, shared: Range<usize>, end: usize) -> Option<Self> {
        match self.way {
            Way::In => self.fetch_part(record, 0..shared.end),
            Way::Out => self.fetch_part(record, shared.start..end),
            Way::Both => self.fetch_part(record, 0..end),
        }
        self.deeper()
    }

    /// Prefetches `value` if this pass ends here. Otherwise returns the pass for what `value` points to.
    #[inline(always)]
    pub fn follow<T: ?Sized>(self, value: &T) -> Option<Self> {
        self.fetch(value);
        self.deeper()
    }

    /// The pass for what lies one pointer further, unless this one ends here.
    pub fn deeper(self) -> Option<Self> {
        Some(Self { pointers: self.pointers.checked_sub(1)?, ..self })
    }

    /// If this is the third pass, one that ends here. By then what the first has asked for has surely come, and can be read.
    #[inline(always)]
    pub fn third(self) -> Option<Self> {
        (self.pointers == 2).then_some(Self { pointers: 0, ..self })
    }

    /// Prefetches a `value` whose pointers are not followed.
    #[inline(always)]
    pub fn fetch<T: ?Sized>(self, value: &T) {
        self.fetch_part(value, 0..size_of_val(value));
    }

    /// Prefetches only these `bytes` of it.
    #[inline(always)]
    pub fn fetch_part<T: ?Sized>(self, value: &T, bytes: Range<usize>) {
        if !self.waits {
            self.lines(std::ptr::from_ref(value).addr() + bytes.start, bytes.len());
        } else if self.is_here() && !bytes.is_empty() {
            touch_all(value, bytes);
        }
    }

    /// Prefetches the last of `items`, and the space for so many `more`.
    pub fn fetch_end<T>(self, items: &[T], more: usize) {
        let last = &items[items.len().saturating_sub(1)..];
        self.lines(last.as_ptr().addr(), (last.len() + more) * size_of::<T>());
    }

    /// The same for a queue, and its first item too.
    #[inline]
    pub fn fetch_ends<T>(self, queue: &VecDeque<T>, more: usize) {
        let (front, back) = queue.as_slices();
        self.lines(front.as_ptr().addr(), size_of::<T>());
        self.fetch_end(if back.is_empty() { front } else { back }, more);
    }

    /// Whether this pass prefetches at the current depth.
    pub fn is_here(self) -> bool {
        self.pointers == 0
    }

    #[inline(always)]
    fn lines(self, start: usize, bytes: usize) {
        if self.is_here() {
            // The count depends only on the size, so that the loop is unrolled or at least predicted.
            (0..bytes.div_ceil(CACHE_LINE)).for_each(|line| hint(start + line * CACHE_LINE));
            hint((start + bytes).wrapping_sub(1));
        }
    }
}

/// A software pipeline over a list of items. While one is worked on, each of the next few gets one more pass.
#[derive(Clone, Copy)]
pub struct Pipeline {
    /// The direction of the items' packets.
    pub way: Way,
    /// How many passes an item needs.
    pub depth: u8,
    /// The items between two passes. The work on so many should take as long as a read from memory.
    pub stride: usize,
}

impl Pipeline {
    /// Has `owner` `work` on each of `items`. First it `find`s where their state is, which it `fetch`es a few items ahead.
    pub fn run<O: ?Sized, I, T: Copy>(
        self,
        owner: &mut O,
        items: impl Iterator<Item = I>,
        find: impl Fn(&O, &I) -> Option<T>,
        fetch: impl Fn(&O, Pass, T),
        work: impl FnMut(&mut O, I),
    ) {
        self.run_after(owner, items, (find, |_, _| ()), fetch, work);
    }

    /// The same, and the `owner` may first `glance` at the state of a whole run of items.
    pub fn run_after<O: ?Sized, I, T: Copy>(
        self,
        owner: &mut O,
        items: impl Iterator<Item = I>,
        (find, glance): (impl Fn(&O, &I) -> Option<T>, impl Fn(&O, &[Option<T>])),
        fetch: impl Fn(&O, Pass, T),
        mut work: impl FnMut(&mut O, I),
    ) {
        // The lists are filled and emptied where they lie, since a move would copy all of their room.
        let (mut items, mut run, mut places) =
            (items.fuse(), ArrayVec::<_, RUN>::new(), ArrayVec::<_, RUN>::new());
        loop {
            run.extend(items.by_ref().take(RUN));
            if run.is_empty() {
                return;
            }
            places.clear();
            places.extend(run.iter().map(|item| find(owner, item)));
            glance(owner, &places);
            for (index, item) in run.drain(..).enumerate() {
                self.step::<T>(&places, index, |pass, place| fetch(owner, pass, place));
                work(owner, item);
            }
        }
    }

    /// Makes the passes that are due before the work on `items[index]`.
    #[inline(always)]
    pub fn step<T>(self, items: &[impl Copy + Into<Option<T>>], index: usize, fetch: impl Fn(Pass, T)) {
        for pass in (0..self.depth).map(|pointers| Pass::hint(self.way, pointers)) {
            let ahead = index + usize::from(self.depth - pass.pointers) * self.stride;
            if index == 0 {
                items.iter().take(ahead).filter_map(|&item| item.into()).for_each(|item| fetch(pass, item));
            }
            if let Some(item) = items.get(ahead).and_then(|&item| item.into()) {
                fetch(pass, item);
            }
        }
    }
}

/// Reads the first byte of `value`, so that the CPU finds its page.
///
/// A hint stalls until its page is found, which in a virtual machine takes longer than the fetch. But a short loop of
/// these reads finds several pages at once. So each batch begins with one.
#[inline]
pub fn find_page<T>(value: &T) {
    touch(value, 0);
}

fn touch_all<T: ?Sized>(value: &T, bytes: Range<usize>) {
    (0..bytes.len().div_ceil(CACHE_LINE)).for_each(|line| touch(value, bytes.start + line * CACHE_LINE));
    touch(value, bytes.end - 1);
}

/// Reads the byte at `offset` of `value`, and ignores it.
#[inline]
fn touch<T: ?Sized>(value: &T, offset: usize) {
    assert!(offset < size_of_val(value));
    let byte = std::ptr::from_ref(value).cast::<u8>().wrapping_add(offset);
    #[cfg(target_arch = "x86_64")]
    // SAFETY: the byte is inside `value`. It may be padding, which Rust must not read but assembly may.
    unsafe {
        std::arch::asm!("movzx {:e}, byte ptr [{}]", lateout(reg) _, in(reg) byte, options(nostack, readonly, preserves_flags))
    }
    #[cfg(not(target_arch = "x86_64"))]
    hint(byte.addr());
}

#[cfg(target_arch = "x86_64")]
#[inline]
fn hint(address: usize) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 has the instruction, which reads nothing and can't fault, whatever the address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(address)) }
}

#[cfg(target_arch = "aarch64")]
#[inline]
fn hint(address: usize) {
    // SAFETY: every arm64 has the instruction, which reads nothing and can't fault, whatever the address.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags))
    }
}

#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
#[inline]
fn hint(_: usize) {}
