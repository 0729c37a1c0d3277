//! Sending less over a way that is overflowing.

use wire::{Instant, Span};

/// A tail-drop queue can turn away the same stream for seconds, if its packets always come just after another's.
/// Bundles that leave out of step with audio's 20 ms mix the streams, and halve what each costs on a thin trunk.
pub(crate) const BUNDLING: Span = Span::from_millis(27);

/// A run of probes would be most of what a tiny link is sent.
pub(crate) const PROBE_SPACING: Span = Span::from_millis(600);

/// What a trunk's owner asks it to do without, and until when.
#[derive(Clone, Copy, Debug, Default)]
pub struct Thrift {
    /// Parcels wait longer to share a datagram, and probes are few.
    pub unhurried_until: Instant,
    /// Nothing is repaired, since that would only push out something else.
    pub unrepaired_until: Instant,
}
