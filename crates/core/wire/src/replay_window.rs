//! An anti-replay window: which sequence numbers were seen recently.

/// 1,024 numbers: a packet's whole lifetime at 2,500 a second, which is over ten times a video call's rate.
const WORDS: u32 = 16;

/// What a [`Window`] knows of a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seen {
    /// It is new.
    Never,
    /// It is a duplicate.
    Before,
    /// It is too far behind to tell.
    Unknown,
}

/// A ring of bits that slides a word at a time (as in RFC 6479).
#[derive(Default)]
pub struct Window {
    newest_word: u32,
    bits: [u64; WORDS as usize],
}

impl Window {
    /// The highest number seen, or up to 63 less.
    pub fn newest(&self) -> u32 {
        self.newest_word * 64
    }

    /// Records `number`, and says whether it was seen before.
    pub fn mark(&mut self, number: u32) -> Seen {
        let (word, bit) = (number / 64, 1 << (number % 64));
        if word + WORDS <= self.newest_word {
            return Seen::Unknown;
        }
        for entered in (self.newest_word + 1..=word).take(WORDS as usize) {
            self.bits[(entered % WORDS) as usize] = 0;
        }
        self.newest_word = self.newest_word.max(word);
        let bits = &mut self.bits[(word % WORDS) as usize];
        let seen = if *bits & bit == 0 { Seen::Never } else { Seen::Before };
        *bits |= bit;
        seen
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_agrees_with_a_set_about_every_recent_number(steps in prop::collection::vec(-1_100..1_200, 0..400)) {
            let (mut window, mut set, mut number) = (Window::default(), BTreeSet::new(), 0_u32);
            for step in steps {
                number = number.saturating_add_signed(step / 32 * 32);
                let truth = if set.insert(number) { Seen::Never } else { Seen::Before };
                let behind = set.last().unwrap() - number;
                let seen = window.mark(number);
                prop_assert!(seen == truth || seen == Seen::Unknown && behind > 64 * (WORDS - 1));
            }
        }
    }
}
