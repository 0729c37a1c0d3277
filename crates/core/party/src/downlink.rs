//! The edge's last checks on a packet for its party: drop duplicates, and put video back in order.

use std::mem::offset_of;

use rtp::age::Overtaking;
use rtp::{Classifier, RecentPackets};
use wire::prefetch::Pass;
use wire::{Deadline, Instant, Span};

use crate::resequencer::{LONGEST_HOLD, Resequencer};

/// A usual packet needs only the start of each of its first fields.
#[repr(C)]
pub struct Downlink {
    /// Those that were lent to the standby and have not come back. Most edges never lend any.
    pub lent: Option<Box<RecentPackets>>,
    /// It has been used since it was last cleared.
    pub is_used: bool,
    has_had_video: bool,
    pub overtaking: Overtaking,
    pub resequencer: Resequencer,
    /// Those that were sent or handed on.
    pub recent: RecentPackets,
    pub classifier: Classifier,
    pub joiner: rtp::pieces::Joiner,
    /// Those that wait, each with its send time, because another call has claimed the party's address.
    pub withheld: Vec<(Instant, Vec<u8>)>,
}

impl Downlink {
    /// One that has so long a `memory` for copies.
    pub fn new(memory: Span) -> Self {
        let (resequencer, overtaking, joiner, withheld) = Default::default();
        let (recent, lent) = (RecentPackets::of_webrtc(memory), None);
        Self {
            is_used: false,
            has_had_video: false,
            recent,
            lent,
            resequencer,
            classifier: Classifier::of_webrtc(),
            overtaking,
            joiner,
            withheld,
        }
    }

    /// Whether it holds no packet, and remembers none of which a copy could still be in time.
    pub fn is_idle(&self, now: Instant) -> bool {
        self.resequencer.deadline() == Instant::NEVER
            && self.recent.is_idle(now)
            && self.lent.iter().all(|it| it.is_idle(now))
    }

    /// Takes the party's latest `deadline`.
    pub fn allow_for(&mut self, deadline: Deadline) {
        let both = self.lent.as_deref_mut().into_iter().chain([&mut self.recent]);
        both.for_each(|it| it.lengthen(deadline.span()));
    }

    /// Notes a `packet` that is lent to the standby.
    pub fn lend(&mut self, now: Instant, packet: &[u8]) {
        self.lent
            .get_or_insert_with(|| RecentPackets::of_webrtc(self.recent.memory()).into())
            .insert(now, packet);
    }

    #[inline]
    pub fn is_lent(&self, packet: &[u8]) -> bool {
        self.lent.as_ref().is_some_and(|it| it.contains(packet))
    }

    /// Prefetches what a usual packet needs.
    #[inline(always)]
    pub fn prefetch(&self, pass: Pass) {
        pass.fetch_part(self, 0..offset_of!(Self, overtaking) + Overtaking::USUAL_BYTES);
        pass.fetch_part(&self.recent, 0..RecentPackets::USUAL_BYTES);
        pass.fetch_part(&self.classifier, 0..Classifier::USUAL_BYTES);
        if let Some(pass) = pass.third() {
            self.recent.prefetch(pass);
            self.classifier.prefetch(pass);
            self.overtaking.prefetch(pass);
            if self.has_had_video {
                pass.fetch(&self.resequencer);
            }
        }
    }

    /// Notes that `packet` is being sent, and says whether that is the first time.
    #[inline(always)]
    pub fn is_new(&mut self, now: Instant, packet: &[u8]) -> bool {
        // Another copy may have been lent while this one waited for its turn.
        !self.is_lent(packet) && self.recent.insert(now, packet)
    }

    /// Passes `packet` to `send`, unless it is a duplicate. Video may be held for reordering, if it `expires` late
    /// enough.
    #[inline(always)]
    pub fn push(
        &mut self,
        now: Instant,
        packet: &[u8],
        is_video: bool,
        expires: Instant,
        mut send: impl FnMut(&[u8], Instant),
    ) {
        if !self.is_new(now, packet) {
            return;
        }
        // Audio packets are too far apart to be reordered, so a gap in audio is a loss.
        if is_video && now + LONGEST_HOLD < expires {
            self.has_had_video = true;
            self.resequencer.push(now, packet, expires, send);
        } else {
            send(packet, expires);
        }
    }
}
