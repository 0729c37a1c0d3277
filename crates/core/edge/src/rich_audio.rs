//! Audio that is over its reservation, in a leg that has no video to give up for it.
//!
//! No relay knows a call's codec before it has heard the call. So the excess goes as best effort, and the leg claims it on
//! its path, where new calls then leave room for it. Until a leg has been heard, it claims what the edge's other legs have needed.
//! A stock client's leg claims what its first packets show instead, if that is more, since calls may come a second apart.

use std::collections::VecDeque;

use forward::flow::AudioCost;
use routing::Load;
use wire::{Instant, Path, Rate, Span, VideoRate};

use super::{CallLeg, Context};

/// The excess is measured over so many packets. The lesser of two measurements in a row counts, so a replay does not.
const SAMPLE: u64 = 50;

/// A leg has shown its excess by this many packets, when the policer's burst has long been used up.
const HEARD: u64 = 6 * SAMPLE;

/// The most that is claimed, in kbit/s on the wire: what Opus at 128 kbit/s has beyond its reservation.
const MOST_KBPS: u64 = 90;

/// The first packets show an excess once there are so many, if it is over so many kbit/s. Less is reports, which best effort carries.
const FIRST: (u32, u64) = (10, 10);

/// The usual length of a packet of audio.
const PACKET_TIME: Span = Span::from_millis(20);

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

/// The excess that a leg's first packets show, in kbit/s. Those that waited for admission come in a burst, so each counts for at
/// least its own length.
fn first_excess(now: Instant, AudioCost { since, bytes, packets }: AudioCost) -> u64 {
    if packets < FIRST.0 {
        return 0;
    }
    let rate = Rate::of(bytes.into(), (now - since).max(PACKET_TIME * packets.into()));
    let kbps = rate.0.saturating_sub(VideoRate::NONE.wire_rate().0) / 1_000;
    if kbps > FIRST.1 { kbps.min(MOST_KBPS) } else { 0 }
}

impl CallLeg {
    /// Measures the excess, and keeps the claim up to date.
    pub fn claim_rich_audio(&mut self, cx: &mut Context) {
        let counts = self.uplink(cx.flows).map(|uplink| (uplink.packets, uplink.policed));
        let first = self.uplink(cx.flows).map_or(0, |uplink| first_excess(cx.now, uplink.audio));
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
        let kbps = audio.kbps.max(if audio.last.0 < HEARD {
            cx.edge_state.usual_excess.kbps().max(first)
        } else {
            0
        });
        let claim = held.filter(|_| kbps > 0).map(|it| (it.route.primary, kbps));
        let before = std::mem::replace(&mut audio.claimed, claim);
        if let Some(held) = held.filter(|_| before.is_none() && first > 0) {
            cx.edge_state.local_reservations.hurry(held);
        }
        for (claim, sign) in [(before, -1), (claim, 1)].into_iter().filter(|_| before != claim) {
            if let Some((path, kbps)) = claim {
                let load = Load { video_kbps: kbps as i32, ..Load::default() };
                let resources = Vec::from_iter(routing::resources(&path));
                cx.edge_state.local_reservations.claim_load(&resources, load, sign);
            }
        }
    }
}
