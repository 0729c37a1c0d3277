//! What a WebRTC party missed when its edge failed. No meter saw the packet before that gap, so its next edge goes by the
//! time from the failed edge's last datagram to its own first packet for the party.

use serde::{Deserialize, Serialize};
use wire::Span;
use wire::reception::{PACKET_MS, Reception, TOLERABLE_LOSS};

/// The estimates of all of a leg's failovers. Their lost packets are also in its totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failovers {
    /// The packets of audio that went to a failed edge.
    pub audio_lost: u32,
    /// Those of video, at the rate that it had afterwards.
    pub video_lost: u32,
    /// The longest time without audio.
    pub gap_ms: u32,
    /// The longest such time that was more than a failover explains. Only the sender's edge knows if it had paused.
    pub unexplained_ms: u32,
}

/// What is known of a sender's audio throughout its call.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Pace {
    /// It never paused, and its edge counted so many packets.
    Steady(u32),
    /// It paused at times, so a silence may be its own.
    Pausing,
    Unknown,
}

impl Failovers {
    /// These and `later` ones.
    pub fn then(self, later: Self) -> Self {
        Self {
            audio_lost: self.audio_lost.saturating_add(later.audio_lost),
            video_lost: self.video_lost.saturating_add(later.video_lost),
            gap_ms: self.gap_ms.max(later.gap_ms),
            unexplained_ms: self.unexplained_ms.max(later.unexplained_ms),
        }
    }

    /// What came to the party's edges, given their `totals` and the sender's `pace`: the least harm that is likely, the
    /// best estimate, and the most. The time of an edge's death is known to within one packet. If the call
    /// `has_ended_soon` after it, less may have been sent.
    pub(super) fn applied(
        mut self,
        mut totals: Reception,
        pace: Pace,
        has_ended_soon: bool,
    ) -> [Reception; 3] {
        let mut without = totals;
        // An edge that wakes passes on old copies, which are metered and then dropped.
        without.audio.slow = totals.audio.slow.saturating_sub(TOLERABLE_LOSS);
        without.audio.lost = totals.audio.lost.saturating_sub(self.audio_lost);
        without.video.lost = totals.video.lost.saturating_sub(self.video_lost);
        let accounted = without.audio.received.saturating_add(without.audio.lost);
        // No more were lost than were sent. The call may have been connecting, and the time before its first packet is no gap.
        if let Pace::Steady(sent) = pace {
            let unsent = self.audio_lost.saturating_sub(sent.saturating_sub(accounted));
            totals.audio.lost = totals.audio.lost.saturating_sub(unsent);
            self.gap_ms = self.gap_ms.saturating_sub(unsent.saturating_mul(PACKET_MS));
            self.unexplained_ms =
                self.unexplained_ms.min(sent.saturating_sub(accounted).saturating_mul(PACKET_MS));
        }
        let with = |gap_ms: u32, packets: i32| {
            let mut it = totals;
            let video = (self.video_lost / self.audio_lost.max(1)).saturating_add(1).cast_signed();
            it.audio.lost = it.audio.lost.saturating_add_signed(packets);
            it.video.lost = it
                .video
                .lost
                .saturating_add_signed(packets.saturating_mul(video) * i32::from(self.video_lost > 0));
            it.audio.note_gap(Span::from_millis(gap_ms.into()));
            it
        };
        let usual = [
            with(self.gap_ms.saturating_sub(PACKET_MS), -1),
            with(self.gap_ms, 0),
            with(self.gap_ms.saturating_add(PACKET_MS), 1),
        ];
        let unexplained =
            with(self.gap_ms.max(self.unexplained_ms), (self.unexplained_ms / PACKET_MS).cast_signed());
        match pace {
            Pace::Pausing => [without, usual[1], usual[2]],
            _ if has_ended_soon && self.unexplained_ms == 0 => [without, usual[1], usual[2]],
            _ if self.unexplained_ms == 0 => usual,
            Pace::Steady(_) => [unexplained; 3],
            Pace::Unknown => [usual[0], usual[1], unexplained],
        }
    }
}
