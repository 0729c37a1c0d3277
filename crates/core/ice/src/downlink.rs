//! The last things that an edge does to a packet for its party: once, in time, and in order.

use wire::{Instant, Kind};

use crate::media::{Classifier, RecentPackets};
use crate::resequencer::{LONGEST_HOLD, Resequencer};

#[derive(Default)]
pub struct Downlink {
    pub recent: RecentPackets,
    pub resequencer: Resequencer,
    classifier: Classifier,
}

impl Downlink {
    /// Passes `packet` to `send`, unless it is a repeat. It may wait, if there is time before it `expires`.
    pub fn push(
        &mut self,
        now: Instant,
        packet: &[u8],
        expires: Instant,
        mut send: impl FnMut(&[u8], Instant),
    ) {
        if !self.recent.insert(packet) {
            return;
        }
        // Audio is too far apart to be overtaken, so a gap in it is a loss.
        if self.classifier.classify(packet) == Some(Kind::Video) && now + LONGEST_HOLD < expires {
            self.resequencer.push(now, packet, expires, send);
        } else {
            send(packet, expires);
        }
    }
}
