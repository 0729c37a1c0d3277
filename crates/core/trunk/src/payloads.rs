//! What a trunk carries for its owner.

use wire::{Batch, Instant, Timestamp, TrafficClass};

/// Something to send. `head` and `body` arrive joined, and together are at most [`wire::MAX_PAYLOAD`].
#[derive(Clone, Copy, Debug)]
pub struct Payload<'a> {
    /// When its content came to be. The far end is told, in its own clock, and with this hop's error added.
    pub sent_at: Timestamp,
    /// The last moment at which it is of use at the far end of this hop.
    pub deadline: Instant,
    /// Its priority at a bottleneck.
    pub class: TrafficClass,
    /// A hash of its stream. Streams of one class share a bottleneck equally.
    pub flow: u32,
    /// Whether it is link state, which matters only to [`wire::Purpose`].
    pub link_state: bool,
    /// Its first part.
    pub head: &'a [u8],
    /// The rest.
    pub body: &'a [u8],
}

/// Payloads that arrived or were taken back, each with its time of birth.
pub type Payloads = Batch<Timestamp>;
