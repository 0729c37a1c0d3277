//! Audio that is over its reservation, in a leg that has no video to give up for it.
//!
//! No relay knows a call's codec before it has heard the call. So the excess goes as best effort, and the leg claims it on
//! its path, where new calls then leave room for it. Until a leg has been heard, it claims what the edge's other legs have needed.

use std::collections::VecDeque;

use routing::Load;
use wire::Path;

use super::{CallLeg, Context};

/// The excess is measured over so many packets. The lesser of two measurements in a row counts, so a replay does not.
const SAMPLE: u64 = 50;

/// A leg has shown its excess by this many packets, when the policer's burst has long been used up.
const HEARD: u64 = 6 * SAMPLE;

/// The most that is claimed, in kbit/s on the wire: what Opus at 128 kbit/s has beyond its reservation.
const MOST_KBPS: u64 = 90;

#[derive(Default)]
pub(super) struct RichAudio {
    /// The counts of all packets and of those over the reservation, and the excess in kbit/s, at the last measurement.
    last: (u64, u64, u64),
    /// The greatest excess so far, since a party that is silent will speak again.
    kbps: u64,
    claimed: Option<(Path, u64)>,
}

/// The excess of the last legs that were heard at this edge, in kbit/s.
#[derive(Default)]
pub(super) struct UsualExcess {
    last: VecDeque<u64>,
    median: u64,
}

impl UsualExcess {
    const LEGS: usize = 15;

    fn note(&mut self, kbps: u64) {
        self.last.push_front(kbps);
        self.last.truncate(Self::LEGS);
        self.median = *Vec::from(self.last.clone()).select_nth_unstable((self.last.len() - 1) / 2).1;
    }

    /// The median, so that a few odd calls keep nobody out.
    fn kbps(&self) -> u64 {
        self.median
    }
}

impl CallLeg {
    /// Measures the excess, and keeps the claim up to date.
    pub fn claim_rich_audio(&mut self, cx: &mut Context) {
        let counts = self.uplink(cx.flows).map(|uplink| (uplink.packets, uplink.policed));
        let (held, audio) = (self.refreshed.filter(|it| !it.video.is_some()), &mut self.rich_audio);
        if let Some((packets, policed)) = counts.filter(|it| it.0 >= audio.last.0 + SAMPLE) {
            let (all, over) = (packets - audio.last.0, policed.saturating_sub(audio.last.1));
            let kbps =
                held.map_or(0, |it| it.video.wire_rate().0 / 1_000 * over / all.saturating_sub(over).max(1));
            audio.kbps = audio.kbps.max(kbps.min(audio.last.2)).min(MOST_KBPS);
            if held.is_some() && (audio.last.0 + 1..=packets).contains(&HEARD) {
                cx.edge_state.usual_excess.note(audio.kbps);
            }
            audio.last = (packets, policed, kbps);
        }
        let kbps = audio.kbps.max(if audio.last.0 < HEARD { cx.edge_state.usual_excess.kbps() } else { 0 });
        let claim = held.filter(|_| kbps > 0).map(|it| (it.route.primary, kbps));
        let before = std::mem::replace(&mut audio.claimed, claim);
        for (claim, sign) in [(before, -1), (claim, 1)].into_iter().filter(|_| before != claim) {
            if let Some((path, kbps)) = claim {
                let load = Load { video_kbps: kbps as i32, ..Load::default() };
                let resources = Vec::from_iter(routing::resources(&path));
                cx.edge_state.local_reservations.claim_load(&resources, load, sign);
            }
        }
    }
}
