//! Streams that began after the party's last proof. They may be those of its address's next owner.
//!
//! They pass, since a muted party may turn on its camera, and its next check can be seconds away. But they are forgotten,
//! with the proof that they gave, if another call checks from that address first, or if that check does not come.

use std::net::SocketAddr;

use wire::{Instant, Span};

use super::{STOPPED, Session};

/// Bounds the list: a classifier knows no more.
const MOST: usize = 64;

pub struct NewStreams {
    address: SocketAddr,
    ssrcs: Vec<u32>,
    /// When the party last proved itself before them.
    proved: Instant,
    /// When their last packet came, and for how long they have flowed. No check can come while the party is cut off.
    flowed: (Instant, Span),
}

impl Session {
    /// Notes a `packet` that was taken for the party's. One of an earlier stream shows that the new ones are its own.
    pub(super) fn note_stream(&mut self, arrived: Instant, from: SocketAddr, packet: &[u8], is_known: bool) {
        if !is_known && rtp::position(packet).is_some() {
            self.note_unnamed_stream();
        }
        if is_known {
            self.new_streams.take_if(|it| rtp::sender(packet).is_none_or(|ssrc| !it.ssrcs.contains(&ssrc)));
        } else if let Some((ssrc, _)) = rtp::position(packet).filter(|_| arrived >= self.expects_media_until)
            && let Some(path) = self.paths.at(from).filter(|it| self.follows_media || it.keeps_checking())
        {
            let new = NewStreams {
                address: from,
                ssrcs: Vec::new(),
                proved: path.proved(),
                flowed: (arrived, Span::ZERO),
            };
            let ssrcs = &mut self.new_streams.get_or_insert_with(|| new.into()).ssrcs;
            ssrcs.extend((ssrcs.len() < MOST).then_some(ssrc));
        }
    }

    /// Counts the time up to a packet that `arrived` then, before that is judged.
    pub(super) fn review_new_streams(&mut self, arrived: Instant, from: SocketAddr) {
        // Only libwebrtc is known to check while it sends, and to hurry when a check is lost.
        let Some(new) = self.new_streams.as_mut().filter(|_| self.follows_media) else { return };
        new.flowed = (arrived, new.flowed.1 + STOPPED.min(arrived - new.flowed.0));
        if self.paths.at(from).is_some_and(|path| new.flowed.1 >= path.two_checks()) {
            self.revoke_new_streams(from);
        }
    }

    /// The party has checked, or signed an echo, from this `address`.
    pub fn confirm_new_streams(&mut self, address: SocketAddr) {
        let is_source = self.paths.source(address).is_some();
        self.new_streams.take_if(|it| it.address == address || is_source);
    }

    /// Notes a check of another call from this `address`.
    pub fn note_rival(&mut self, now: Instant, address: SocketAddr) {
        self.revoke_new_streams(address);
        self.paths.note_rival(now, address);
    }

    fn revoke_new_streams(&mut self, address: SocketAddr) {
        if let Some(new) = self.new_streams.take_if(|it| it.address == address) {
            self.media.classifier.forget(&new.ssrcs);
            self.paths.revoke_proof(new.proved, address);
        }
    }
}
