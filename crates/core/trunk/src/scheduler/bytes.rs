//! The bytes that have been sent over each link, by purpose.

use serde::{Deserialize, Serialize};

use super::LinkId;
use crate::{Content, Payload};

/// The bytes that have been sent over a link, with IP and UDP headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkBytes {
    /// Media in an admitted class, with each packet's headers.
    pub first_copy: u64,
    /// Media in a lower class: copies, replays, and whatever has no reservation.
    pub second_copy: u64,
    /// Retransmissions and parity.
    pub repair: u64,
    /// Signals, link state and callers' messages.
    pub control: u64,
    /// Datagrams' headers and tags, acknowledgements, probes and padding.
    pub framing: u64,
}

impl LinkBytes {
    pub(super) fn count(&mut self, payload: &Payload) {
        *match payload.content {
            Content::Media if payload.class.is_admitted() => &mut self.first_copy,
            Content::Media => &mut self.second_copy,
            Content::Control | Content::LinkState => &mut self.control,
        } += payload.bundled_len() as u64;
    }
}

#[derive(Default)]
pub struct BytesByLink {
    /// Kept apart, since it is all that a caller has.
    local: LinkBytes,
    others: Vec<LinkBytes>,
}

impl BytesByLink {
    #[inline]
    pub(super) fn of(&mut self, link: LinkId) -> &mut LinkBytes {
        let Some(index) = (link.0 as usize).checked_sub(1) else { return &mut self.local };
        if self.others.len() <= index {
            self.others.resize(index + 1, LinkBytes::default());
        }
        &mut self.others[index]
    }

    /// The links over which anything has been sent.
    pub fn iter(&self) -> impl Iterator<Item = (LinkId, LinkBytes)> {
        let all = std::iter::once(&self.local).chain(&self.others).copied();
        (0..).map(LinkId).zip(all).filter(|(_, bytes)| *bytes != LinkBytes::default())
    }
}
