//! A list that nearly always has only a few items, which then lie in the record that holds it.
//!
//! Unlike a `SmallVec`, it begins with its length. So that comes in one cache line with its first item.

use std::ops::{Deref, DerefMut};

use arrayvec::ArrayVec;

use crate::prefetch::Pass;

/// It moves to the heap when it has more than `N` items, and back when [`Self::retain`] leaves none.
#[derive(Clone)]
#[repr(C)]
pub struct Few<T, const N: usize> {
    #[expect(clippy::box_collection, reason = "it is rare, and each packet reads what lies beside it")]
    spilled: Option<Box<Vec<T>>>,
    inline: ArrayVec<T, N>,
}

impl<T, const N: usize> Default for Few<T, N> {
    fn default() -> Self {
        Self { spilled: None, inline: ArrayVec::new() }
    }
}

impl<T, const N: usize> Few<T, N> {
    /// Where its first item begins.
    pub const HEAD: usize = size_of::<Self>() - size_of::<[T; N]>();

    /// Adds an `item` at the end.
    pub fn push(&mut self, item: T) {
        self.insert(self.len(), item);
    }

    /// Adds an `item` before the one at `index`.
    pub fn insert(&mut self, index: usize, item: T) {
        if self.inline.is_full() {
            self.spilled = Some(Box::new(self.inline.drain(..).collect()));
        }
        match &mut self.spilled {
            Some(items) => items.insert(index, item),
            None => self.inline.insert(index, item),
        }
    }

    /// Takes out the item at `index`.
    pub fn remove(&mut self, index: usize) -> T {
        match &mut self.spilled {
            Some(items) => items.remove(index),
            None => self.inline.remove(index),
        }
    }

    /// Keeps the items that `stay`.
    pub fn retain(&mut self, mut stay: impl FnMut(&T) -> bool) {
        self.spilled.iter_mut().for_each(|items| items.retain(&mut stay));
        self.spilled.take_if(|items| items.is_empty());
        self.inline.retain(|item| stay(item));
    }

    /// Prefetches the items that do not lie just behind its head.
    #[inline(always)]
    pub fn prefetch_rest(&self, pass: Pass) {
        match &self.spilled {
            Some(items) => pass.fetch(&items[..]),
            None if self.inline.len() > 1 => pass.fetch(&self.inline[1..]),
            None => {}
        }
    }
}

impl<T, const N: usize> Deref for Few<T, N> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        self.spilled.as_deref().map_or(&self.inline, |items| items)
    }
}

impl<T, const N: usize> DerefMut for Few<T, N> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [T] {
        self.spilled.as_deref_mut().map_or(&mut self.inline, |items| items)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn its_first_item_lies_just_behind_its_head() {
        let mut few = Few::<u64, 3>::default();
        few.push(7);
        assert_eq!(few.as_ptr().addr() - std::ptr::from_ref(&few).addr(), Few::<u64, 3>::HEAD);
    }

    proptest::proptest! {
        #[test]
        fn it_does_what_a_vector_does(changes: Vec<(u8, u8)>) {
            let (mut few, mut model) = (Few::<u8, 2>::default(), Vec::new());
            for (change, item) in changes {
                let index = usize::from(item) % (model.len() + 1);
                match change % 4 {
                    0 if index < model.len() => assert_eq!(few.remove(index), model.remove(index)),
                    1 => _ = (few.retain(|&it| it > item), model.retain(|&it| it > item)),
                    _ => _ = (few.insert(index, item), model.insert(index, item)),
                }
                assert_eq!(&few[..], model);
            }
        }
    }
}
