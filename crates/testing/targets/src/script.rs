//! Reads a fuzzer's bytes as a list of steps: `verb(1) detail(1) length(1) bytes`.

use wire::{MAX_DATAGRAM, Span};

/// Most steps in one input: enough for a whole attack, and few enough that each input runs quickly.
const MOST_STEPS: usize = 200;

/// The bytes from this one up stand for whole words, which a fuzzer would seldom spell out by chance.
const FIRST_WORD: u8 = 0xf0;

pub struct Step {
    pub verb: u8,
    pub detail: u8,
    pub bytes: Vec<u8>,
}

impl Step {
    /// Its detail as a wait: up to a second, and finer when short.
    pub fn wait(&self) -> Span {
        Span::from_micros(u64::from(self.detail).pow(2) * 16)
    }

    /// The one of `items` that its detail names.
    pub fn pick<'a, T>(&self, items: &'a [T]) -> Option<&'a T> {
        items.iter().rev().nth(usize::from(self.detail) % items.len().max(1))
    }

    /// `original`, with its bytes written over it from the place that the first of them gives.
    pub fn patch(&self, original: &[u8]) -> Vec<u8> {
        let Some((&place, patch)) = self.bytes.split_first() else { return original.to_vec() };
        let (head, rest) = original.split_at(usize::from(place).min(original.len()));
        [head, patch, rest.get(patch.len().min(1)..).unwrap_or_default()].concat()
    }
}

/// The steps in `input`. The target's own `words` come first, and then some large numbers and a long run.
pub fn steps(mut input: &[u8], words: &[Vec<u8>]) -> impl Iterator<Item = Step> {
    let large = [u64::MAX, u64::MAX - 1, (1 << 48) - 1, u32::MAX.into(), (u32::MAX - 1).into()];
    let words = [words, &large.map(|number| word(&wire::encode(&number))), &[vec![1; 600]]].concat();
    let read = move || {
        let &[verb, detail, length] = input.split_off(..3)? else { return None };
        let text = input.split_off(..usize::from(length).min(input.len()))?;
        let spell = |byte: &u8| match byte.checked_sub(FIRST_WORD).and_then(|n| words.get(usize::from(n))) {
            Some(word) => word.clone(),
            None => vec![*byte],
        };
        Some(Step { verb, detail, bytes: text.iter().flat_map(spell).take(MAX_DATAGRAM + 1).collect() })
    };
    std::iter::from_fn(read).take(MOST_STEPS)
}

/// An encoded value as it stands inside a message: without the version.
pub fn word(encoded: &[u8]) -> Vec<u8> {
    encoded[1..].to_vec()
}
