//! What a trunk carries for its owner.

use wire::{Batch, Instant, Kind, Timestamp, TrafficClass};

use crate::format::{PAYLOAD_HEADER, TAG, payload_header, unbundle};

/// What a payload is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    /// Audio or video.
    Media,
    /// A signal, or a caller's message.
    Control,
    /// A signal that carries link state.
    LinkState,
}

impl Content {
    /// That of a packet of this `kind`, unless it is link state.
    pub fn of(kind: Kind) -> Self {
        if kind.is_media() { Self::Media } else { Self::Control }
    }
}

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
    /// What it is, which matters to the counts of bytes and to [`wire::Purpose`].
    pub content: Content,
    /// Its first part.
    pub head: &'a [u8],
    /// The rest.
    pub body: &'a [u8],
}

impl Payload<'_> {
    /// The bytes that it takes in a bundle.
    pub(crate) fn bundled_len(&self) -> usize {
        PAYLOAD_HEADER + self.head.len() + self.body.len()
    }

    /// Writes those bytes, which must fill `place`.
    #[inline]
    pub(crate) fn write_bundled(&self, now: Instant, place: &mut [u8]) {
        let (header, rest) = place.split_at_mut(PAYLOAD_HEADER);
        header.copy_from_slice(&payload_header(rest.len(), self.sent_at, now));
        let (head, body) = rest.split_at_mut(self.head.len());
        head.copy_from_slice(self.head);
        body.copy_from_slice(self.body);
    }
}

/// Payloads that were received or reclaimed, each with its send time.
pub type Payloads = Batch<Timestamp>;

/// A bundle that is left in the datagram that brought it, which spares its payloads a copy.
#[derive(Clone, Copy, Debug)]
pub struct InPlace {
    pub(crate) len: usize,
    /// When the datagram was sent, by its sender's clock and by ours.
    pub(crate) stamp: u32,
    pub(crate) sent: Timestamp,
}

impl InPlace {
    /// Its payloads, each with its send time, given that `datagram` as it was left.
    #[inline]
    pub fn payloads(self, datagram: &[u8]) -> impl Iterator<Item = (Timestamp, &[u8])> {
        let end = datagram.len() - TAG;
        unbundle(&datagram[end - self.len..end], self.stamp, self.sent)
    }
}
