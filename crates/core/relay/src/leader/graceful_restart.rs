//! What lets a new site leader admit calls before it has heard all claims again.
//!
//! A copy of the ledgers would lack the last moment's grants. But a site leader can say which of its ledgers are over
//! half full, and say so at the moment that one becomes so. Its successor may then give out a quarter of any other.

use std::collections::BTreeSet;

use routing::{REFRESH, Resource};
use wire::{Instant, Span};

use crate::parts::Control;
use crate::signal::{Local, Signal};

/// A site leader's word holds for a successor that takes office within this long: the next word, and finding out.
const LIFETIME: Span = Span(REFRESH.0 * 5 / 2);

#[derive(Default)]
pub(super) struct GracefulRestart {
    heard: Option<(Instant, BTreeSet<Resource>)>,
    /// How many ledgers this relay last called tight, and when it must speak again.
    said: usize,
    next_word: Instant,
}

impl GracefulRestart {
    pub fn hear(&mut self, now: Instant, tight: BTreeSet<Resource>) {
        self.heard = Some((now, tight));
    }

    pub fn forget(&mut self) {
        self.heard = None;
    }

    /// The ledgers that may have been over half full for a site leader that took office `since`, if that is known.
    pub fn tight(&self, since: Instant) -> Option<&BTreeSet<Resource>> {
        self.heard.as_ref().filter(|(at, _)| since < *at + LIFETIME).map(|(_, tight)| tight)
    }

    /// Whether the siblings should be told again.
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
        for &sibling in &cx.neighbours.siblings {
            cx.out.tell(sibling, Signal::Local(Local::Tight(tight.clone())));
        }
    }
}
