//! Live events from a party, for those who watch a run as it goes instead of reading its records.

use caller::{Event, Placement, Stream};
use wire::{Instant, Party, Span};

/// One thing that happened to one party.
#[derive(Clone, Debug)]
pub struct Glimpse {
    /// The number of its call.
    pub call: u32,
    /// The party.
    pub party: Party,
    /// When, on the observer's clock.
    pub at: Instant,
    /// What.
    pub sight: Sight,
}

/// What a [`Glimpse`] shows.
#[derive(Clone, Debug)]
pub enum Sight {
    /// It was admitted, or its route changed.
    Placed(Placement),
    /// A packet of media was delivered to it.
    Heard {
        /// The packet's stream.
        stream: Stream,
        /// How long it took, by the caller's own reckoning.
        delay: Span,
    },
    /// Its call is over.
    Ended,
}

impl Sight {
    /// What `event` shows, if anything, when the caller's own clock says `reading`.
    pub(crate) fn of(event: &Event, reading: Instant) -> Option<Self> {
        match event {
            Event::Admitted(placement) | Event::Route(placement) => Some(Self::Placed(placement.clone())),
            &Event::Media { stream, sent_at, .. } => Some(Self::Heard { stream, delay: reading - sent_at }),
            Event::Ended(_) => Some(Self::Ended),
            _ => None,
        }
    }
}
