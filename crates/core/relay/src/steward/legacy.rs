//! What lets a new steward admit calls before it has heard all claims again.
//!
//! A copy of the ledgers would lack the last moment's grants. But a steward can say which of its ledgers are over
//! half full, and say so at the moment that one becomes so. Its successor may then give out a quarter of any other.

use std::collections::BTreeSet;

use routing::{REFRESH, Resource};
use wire::{Instant, Span};

use crate::parts::Control;
use crate::signal::{Local, Signal};

/// A steward's word holds for a successor that takes office within this long: the next word, and finding out.
const LIFE: Span = Span(REFRESH.0 * 5 / 2);

#[derive(Default)]
pub(super) struct Legacy {
    heard: Option<(Instant, BTreeSet<Resource>)>,
    /// How many ledgers this relay last called tight, and when it must speak again.
    said: usize,
    next_word: Instant,
}

impl Legacy {
    pub fn hear(&mut self, now: Instant, tight: BTreeSet<Resource>) {
        self.heard = Some((now, tight));
    }

    pub fn forget(&mut self) {
        self.heard = None;
    }

    /// The ledgers that may have been over half full for a steward that took office `since`, if that is known.
    pub fn tight(&self, since: Instant) -> Option<&BTreeSet<Resource>> {
        self.heard.as_ref().filter(|(at, _)| since < *at + LIFE).map(|(_, tight)| tight)
    }

    /// Whether the mates should be told again.
    pub fn is_due(&self, now: Instant) -> bool {
        now >= self.next_word
    }

    /// Whether `tight`, which only grows between two words, has done so.
    pub fn is_news(&self, tight: &BTreeSet<Resource>) -> bool {
        tight.len() > self.said
    }

    /// Tells the site's other relays.
    pub fn leave(&mut self, now: Instant, cx: &mut Control, tight: &BTreeSet<Resource>) {
        (self.said, self.next_word) = (tight.len(), now + REFRESH);
        for &mate in &cx.neighbours.mates {
            cx.out.tell(mate, Signal::Local(Local::Tight(tight.clone())));
        }
    }
}
