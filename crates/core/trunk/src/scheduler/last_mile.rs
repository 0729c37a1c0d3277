//! Congestion control and pacing for one direction of a caller's last mile, with its own [`Estimator`].
//!
//! Audio is charged but never waits, so it fares at least as well as it would alone. Video takes what is left. It is
//! paced only while the estimator has found a limit, and it stops while acknowledgements are overdue, as with a
//! congestion window. Probing is done by the video itself, since padding would cost the caller money.

use wire::{FrameDropper, Instant, Rate, Span, TrafficClass, VideoRate};

use super::link::Link;
use super::{BULK, Queued, URGENT};
use crate::measure::{Meter, Peak};
use crate::{Estimator, Feedback, Load, Payload, Payloads, Peer};

/// The last mile limits nothing if it carries this multiple of what it is offered.
const HEADROOM: f64 = 1.2;

/// The peak of what is offered fades over this long.
const DEMAND_MEMORY: Span = Span::from_secs(10);

/// The app is told to fill this share of the estimate. The rest clears key frames, and is left for repair.
const FILL: f64 = 0.8;

/// Video stops below this share of its least rate, with audio. Any cut at that rate goes a little below it, even
/// if the queue is someone else's.
const AUDIO_ONLY_BELOW: f64 = 0.75;

/// The app is told of a change only beyond these ratios, since each change is also signalled across the overlay.
const STEP_DOWN: f64 = 0.95;
const STEP_UP: f64 = 1.15;

/// The video between two audio packets is at most this long of the demand. If bandwidth has fallen unnoticed, a whole
/// key frame ahead of audio would cause an audible gap.
const LONGEST_BURST: Span = Span::from_millis(60);
const LEAST_BURST_BYTES: u64 = 16_000;

/// The rest of a burst waits for the next audio packet until this long after the last: 20 ms, and some jitter.
const AUDIO_INTERVAL: Span = Span::from_millis(25);

/// Bursts are cut only on a leg that has lately shown this much queue. A usual key frame causes it at 50 Mbit/s.
const NARROW: Span = Span::from_millis(4);

/// A frame that has waited this long would arrive too late to be shown. It is dropped whole.
const LONGEST_WAIT: Span = Span::from_millis(150);

/// With more random loss than this, only frames of one packet arrive whole.
const BEYOND_REPAIR: f32 = 0.33;

/// The rate is not raised while the network's queue is longer than this, or while less than `LEAST_USE` of the rate is
/// used, since an unused rate is not validated (as in RFC 7661).
const STANDING_QUEUE: Span = Span::from_millis(50);
const LEAST_USE: f64 = 0.4;

/// A low rate is mostly kept for audio, which may be muted. So it is also in use if this share of the video limit is.
const LEAST_USE_OF_LIMIT: f64 = 0.55;

/// Delay that remains after our video has drained is added to the base delay, at 1/8 of the elapsed time.
const BASE_DELAY_PACE: u64 = 8;

#[derive(Default)]
pub struct LastMile {
    estimator: Estimator,
    link: Link,
    dropper: FrameDropper,
    offered: Meter<500>,
    /// The recent peak of `offered`, times `HEADROOM`.
    demand: Rate,
    /// The bytes sent and delivered, according to recent feedback.
    sent: Meter<200>,
    delivered: Meter<200>,
    last_feedback: Instant,
    video_limit: Option<VideoRate>,
    /// When audio last left, and the bytes of video since.
    burst: (Instant, u64),
    /// The longest recent `network_queue`.
    longest_queue: Peak<4>,
    /// When video last left.
    last_sent: Instant,
    /// The extra delay in the latest feedback, and the part of it that our own video did not cause.
    delay: Span,
    base_delay: Span,
}

impl LastMile {
    pub fn new(now: Instant) -> Box<Self> {
        Box::new(Self { estimator: Estimator::for_one_call(), last_feedback: now, ..Self::default() })
    }

    /// Returns whether `payload` may go at once. If not, it is queued, and [`Self::poll`] returns it later.
    pub fn submit(&mut self, now: Instant, to: Peer, payload: &Payload, is_window_open: bool) -> bool {
        let is_clear = is_window_open
            && !self.is_limited()
            && self.link.first_waiting().is_none()
            && now >= self.next_turn(now);
        if is_clear {
            self.note_sent(now, payload.head.len() + payload.body.len());
        } else {
            self.offered.add(now, payload.head.len() + payload.body.len());
            self.link.queue(payload.class).push(Queued::new(to, payload, now + LONGEST_WAIT));
        }
        is_clear
    }

    /// The next packet whose turn has come. Frames that have waited too long are counted as `dropped`, by class.
    pub fn poll(&mut self, now: Instant, dropped: &mut [u64]) -> Option<Queued> {
        loop {
            let class = self.link.first_waiting().filter(|_| now >= self.next_turn(now))?;
            let packet = self.link.queue(class).pop(now)?;
            if class != TrafficClass::Video || self.dropper.passes(packet.sent_at.at, now <= packet.expires) {
                self.note_sent(now, packet.payload.len());
                return Some(packet);
            }
            dropped[class as usize] += 1;
        }
    }

    /// When [`Self::poll`] will next give something.
    pub fn deadline(&self, now: Instant) -> Instant {
        self.link.first_waiting().map_or(Instant::NEVER, |_| self.next_turn(now))
    }

    /// Whether the last mile has been found to carry less than is offered.
    pub fn is_limited(&self) -> bool {
        self.estimator.is_limited()
    }

    /// Whether a retransmission may be sent now. It goes before the video that waits.
    pub fn allows_resend(&mut self, now: Instant) -> bool {
        !self.is_limited() || self.link.shaper.is_within(now, URGENT)
    }

    /// Charges for a datagram.
    pub fn charge(&mut self, now: Instant, bytes: usize) {
        if self.is_limited() {
            self.link.shaper.charge(now, bytes);
        } else if self.link.first_waiting().is_none() {
            self.offered.add(now, bytes);
        }
    }

    /// Takes feedback, and says whether [`Self::video_limit`] has changed.
    pub fn handle_feedback(&mut self, now: Instant, feedback: &Feedback, is_loss_excused: bool) -> bool {
        let elapsed = now - std::mem::replace(&mut self.last_feedback, now);
        self.update_demand(now, elapsed);
        self.update_delay(now, elapsed, feedback);
        let sent = self.sent.rate(now);
        let is_unused = sent < self.estimator.sending_rate(now).scaled(LEAST_USE)
            && self.video_limit.is_none_or(|limit| sent < limit.payload().scaled(LEAST_USE_OF_LIMIT));
        if self.network_queue() > STANDING_QUEUE || is_unused {
            self.estimator.postpone_probing(now, elapsed);
        }
        self.sent.add(now, feedback.bytes_sent as usize);
        self.delivered.add(now, feedback.bytes_delivered as usize);
        if is_loss_excused {
            let delivered = self.delivered.rate(now).0 as f32 / self.sent.rate(now).0.max(1) as f32;
            self.estimator.excuse_loss(now, 1.0 - delivered);
        }
        self.estimator.handle_feedback(now, feedback, Load::default);
        self.estimator.lift_limit(now, self.demand);
        let rate =
            if self.is_limited() { self.estimator.sending_rate(now) } else { Rate::from_mbps(10_000.0) };
        self.link.set_rate(now, rate.max(VideoRate::LEAST.wire_rate()));
        let limit = self.next_video_limit(now);
        std::mem::replace(&mut self.video_limit, limit) != limit
    }

    /// The most video that fits beside audio, if there is such a limit.
    pub fn video_limit(&self) -> Option<VideoRate> {
        self.video_limit
    }

    /// The queue in the network, at the latest feedback.
    pub fn network_queue(&self) -> Span {
        self.delay - self.base_delay
    }

    /// Whether any video waits.
    pub fn is_backlogged(&self) -> bool {
        self.link.first_waiting() == Some(TrafficClass::Video)
    }

    /// Takes back the packets that wait.
    pub fn reclaim(&mut self, now: Instant, into: &mut Payloads) {
        while let Some(packet) = self.link.first_waiting().and_then(|class| self.link.queue(class).pop(now)) {
            into.push(packet.sent_at, &packet.payload);
        }
    }

    /// Drops the packets that are past their deadline, and counts them by class.
    pub fn expire(&mut self, now: Instant, dropped: &mut [u64]) {
        if self.link.release_if_idle(now) {
            return;
        }
        for class in TrafficClass::ALL {
            self.link.queue(class).retain(|packet| {
                dropped[class as usize] += u64::from(now > packet.deadline);
                now <= packet.deadline
            });
        }
    }

    /// Notes a packet of audio, which ends a burst.
    pub fn note_audio(&mut self, now: Instant) {
        self.burst = (now, 0);
    }

    fn note_sent(&mut self, now: Instant, bytes: usize) {
        (self.burst.1, self.last_sent) = (self.burst.1 + bytes as u64, now);
    }

    /// When video may next leave.
    fn next_turn(&self, now: Instant) -> Instant {
        if self.is_limited() {
            return self.link.shaper.within_at(BULK);
        }
        let is_full = self.burst.1 >= self.demand.bytes_in(LONGEST_BURST).max(LEAST_BURST_BYTES);
        let is_narrow = self.longest_queue.get(now) >= NARROW;
        if is_full && is_narrow { self.burst.0 + AUDIO_INTERVAL } else { Instant(0) }
    }

    /// Delay that remains when all video has long arrived is a longer path, or someone else's queue.
    fn update_delay(&mut self, now: Instant, elapsed: Span, feedback: &Feedback) {
        self.delay = feedback.extra_delay.unwrap_or(self.base_delay);
        let is_drained = feedback.sent_at > self.last_sent + (now - feedback.sent_at);
        let rise = if is_drained { elapsed / BASE_DELAY_PACE } else { Span::ZERO };
        self.base_delay = self.delay.min(self.base_delay + rise);
        self.longest_queue.note(now, self.network_queue());
    }

    /// A limit lowers what is offered, so the demand from before it is kept.
    fn update_demand(&mut self, now: Instant, elapsed: Span) {
        let age = if self.is_limited() { Span::ZERO } else { elapsed };
        let faded = self.demand.scaled((DEMAND_MEMORY - age).0 as f64 / DEMAND_MEMORY.0 as f64);
        self.demand = faded.max(self.offered.rate(now).scaled(HEADROOM));
        self.estimator.set_capacity(self.demand);
    }

    fn next_video_limit(&self, now: Instant) -> Option<VideoRate> {
        if self.estimator.random_loss(now) > BEYOND_REPAIR {
            return Some(VideoRate::LEAST);
        } else if !self.estimator.is_confirmed(now) {
            return self.video_limit.filter(|_| self.estimator.is_limited());
        }
        let fitting = VideoRate::fitting(self.estimator.sending_rate(now).scaled(FILL));
        // A cut may rest on another sender's burst. Video that gets through now is not stopped for that.
        let needed = VideoRate::LEAST.wire_rate().scaled(AUDIO_ONLY_BELOW);
        let gets_through = self.video_limit != Some(VideoRate::NONE)
            && self.delivered.rate(now) >= needed
            && self.network_queue() <= STANDING_QUEUE;
        let has_capacity = gets_through || self.estimator.available(now) >= needed;
        let video = if has_capacity { fitting.max(VideoRate::LEAST) } else { VideoRate::NONE };
        let is_close = |told: &VideoRate| {
            (told.payload().scaled(STEP_DOWN)..=told.payload().scaled(STEP_UP)).contains(&video.payload())
        };
        self.video_limit.filter(is_close).or(Some(video))
    }
}
