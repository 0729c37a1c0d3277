//! Estimates what a WebRTC party missed when its edge failed, for its [record](record::Failovers).

use wire::reception::{Meter, Reception};
use wire::{Instant, Span};

use super::stretch_end::as_ms;
use super::{CallLeg, Context};
use record::Failovers;

/// What a failover has lost is counted this long after it, when all that was replayed has come.
pub(super) const LOSS_COUNTED_AFTER: Span = Span::from_secs(1);

/// The far site sends to a dead edge for a round trip of the path, and for at most this much longer.
const DETECTION: Span = Span::from_millis(300);

impl CallLeg {
    /// Counts the media that went to the party's failed edge, once audio has come again.
    pub(super) fn count_failover_loss(&mut self, cx: &Context) -> Option<()> {
        let meter = &cx.flows.get(&self.pass.leg)?.meter.as_ref()?.meter;
        let longest = self.recorder.round_trips.overlay() + DETECTION;
        let failover = estimate(meter, self.recorder.lost_since?, longest)?;
        let history = &mut self.recorder.history;
        let Reception { audio, video, .. } = &mut history.for_party.0;
        audio.lost = audio.lost.saturating_add(failover.audio_lost);
        video.lost = video.lost.saturating_add(failover.video_lost);
        history.failovers = Some(history.failovers.unwrap_or_default().then(failover));
        self.recorder.lost_since = None;
        Some(())
    }
}

/// What the `meter` has missed `since` the failed edge last passed on anything. A failover takes at most the `longest` time.
fn estimate(meter: &Meter, since: Instant, longest: Span) -> Option<Failovers> {
    let (audio_time, Reception { audio, video, .. }) = (meter.audio_time()?, meter.reception());
    let (silence, packet_ms) = (*audio_time.start() - since, meter.packet_ms());
    if silence > longest {
        return Some(Failovers { unexplained_ms: as_ms(silence), ..Failovers::default() });
    }
    let accounted = audio.received.saturating_add(audio.lost);
    let audio_lost = (as_ms(*audio_time.end() - since).div_ceil(packet_ms)).saturating_sub(accounted);
    // With more packets missing, the sender has paused.
    if audio_lost > as_ms(longest) / packet_ms {
        return Some(Failovers::default());
    }
    Some(Failovers {
        audio_lost,
        video_lost: audio_lost.saturating_mul(video.received.saturating_add(video.lost)) / accounted.max(1),
        // The edge may have passed its last packet on just before it was last heard, or just after.
        gap_ms: as_ms(silence),
        unexplained_ms: 0,
    })
}
