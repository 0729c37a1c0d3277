//! What a trunk carries for its owner.

use wire::{Batch, Instant, Timestamp, TrafficClass};

/// Something to send. `head` and `body` arrive joined, and together are at most [`wire::MAX_PAYLOAD`].
#[derive(Clone, Copy, Debug)]
pub struct Payload<'a> {
    /// When the original sender sent it. The far end gets this by its own clock, with this hop's error added.
    pub sent_at: Timestamp,
    /// The last moment at which it is of use at the far end of this hop.
    pub deadline: Instant,
    /// Its priority at a bottleneck.
    pub class: TrafficClass,
    /// A hash of its stream. Streams of one class share a bottleneck equally.
    ///
    /// Towards a relay, its upper half is the key that picks the [lane](wire::Lane).
    pub flow: u32,
    /// Whether it is link state, which matters only to [`wire::Purpose`].
    pub link_state: bool,
    /// Its first part.
    pub head: &'a [u8],
    /// The rest.
    pub body: &'a [u8],
}

/// Payloads that were received or reclaimed, each with its send time.
pub type Payloads = Batch<Timestamp>;
