//! Two live incarnations of the other party, while the mailbox can't say which is the later.
//!
//! Each takes the edge's port from the other, so both hear half of the media. One that has no stream yet takes over as soon
//! as it can write its record. So if that is the one that was met last, the other is told now that it is replaced.

use wire::{Instant, Span};

use super::AWAY;

/// How long a newcomer must have been heard without a stream. That is more than it waits for a mailbox of one file, and more
/// than the last packets of one that has died can be spread out.
const PROVEN_AFTER: Span = Span::from_millis(1_500);

/// The other party's incarnation that was met last.
#[derive(Default)]
pub struct Newcomer {
    salt: u64,
    /// When it was first and last heard.
    heard: (Instant, Instant),
    /// Whether any of its notes has named a stream, once one has come.
    has_stream: Option<bool>,
}

impl Newcomer {
    /// Notes a new packet from the incarnation with this `salt`. Returns whether the newcomer replaces that one.
    pub fn replaces(&mut self, now: Instant, salt: u64, is_first_packet: bool) -> bool {
        if is_first_packet {
            *self = Self { salt, heard: (now, now), has_stream: None };
        } else if salt == self.salt {
            self.heard.1 = now;
        }
        let (first, last) = self.heard;
        salt != self.salt
            && self.has_stream == Some(false)
            && last >= first + PROVEN_AFTER
            && now < last + AWAY
    }

    /// Notes whether a note from the incarnation with this `salt` names a stream.
    pub fn handle_note(&mut self, salt: Option<u64>, has_stream: bool) {
        if salt == Some(self.salt) {
            self.has_stream = self.has_stream.max(Some(has_stream));
        }
    }
}
