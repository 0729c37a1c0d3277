//! Tracks a party's video rate. A WebRTC client can't request a reservation, so the edge requests what it measures.

use rtp::Reservation;
use wire::access::{VideoRequest, VideoStatus};
use wire::{Instant, Kind, Rate, Span, VideoRate};

/// The rate is measured over this long, which evens out a key frame.
const WINDOW: Span = Span::from_secs(1);

/// The reservation is kept this far above the rate, so that the party's estimator can grow and probe unhindered.
const HEADROOM: f64 = 1.5;

/// A larger reservation is requested when the party uses this share of the current one.
const NEARLY_FULL: f64 = 0.85;

/// Bandwidth that is unused for this long is released. It outlasts a bandwidth estimator's recovery from a drop.
const HOLD: Span = Span::from_secs(15);

/// What a `packet` adds to the rate. Every reservation provides for one stream of audio, but an SFU sends several.
/// So audio counts too, with its headers, if it is not of the same stream as the `last`.
#[inline]
pub fn bytes_to_reserve(kind: Kind, packet: &[u8], last: Option<u32>) -> usize {
    match (kind, rtp::position(packet).zip(last)) {
        (Kind::Video, _) => packet.len(),
        (_, Some(((ssrc, _), last))) if ssrc != last => crate::shaper::cost(packet),
        _ => 0,
    }
}

/// Follows what one party sends with its reservation.
pub struct Follower {
    reservation: Reservation,
    window_began: Instant,
    window_bytes: u64,
    hold_began: Instant,
    peak: Rate,
}

impl Follower {
    /// Begins by asking for `video`.
    pub fn new(now: Instant, video: VideoRate) -> Self {
        Self {
            reservation: Reservation::of(video),
            window_began: now,
            window_bytes: 0,
            hold_began: now,
            peak: Rate::ZERO,
        }
    }

    /// Carries on with the `video` that was reserved at another edge.
    pub fn resume(&mut self, now: Instant, video: VideoRate) {
        self.reservation.resume(video);
        *self = Self { reservation: std::mem::take(&mut self.reservation), ..Self::new(now, video) };
    }

    /// What the edge is asked for.
    pub fn request(&self) -> VideoRequest {
        self.reservation.request()
    }

    /// Takes the edge's answer.
    pub fn on_status(&mut self, now: Instant, status: VideoStatus) {
        if self.reservation.reserved().is_none() && self.reservation.on_status(now, status) {
            (self.hold_began, self.peak) = (now, Rate::ZERO);
        }
    }

    /// Whether the last request has no answer yet.
    pub fn is_asking(&self) -> bool {
        self.reservation.reserved().is_none()
    }

    /// Whether the last request was refused.
    pub fn is_refused(&self) -> bool {
        self.reservation.retry_at().is_some()
    }

    /// Whether the party is held back: by a limit in this `status` that is below its reservation, or by a refusal of more.
    pub fn is_held_by(&self, status: VideoStatus) -> bool {
        status.allowed.video < status.reserved || self.is_refused()
    }

    /// Counts a packet with so many bytes of video, and says whether there is a new request.
    /// A party that `has_outgrown` its reservation can't wait for the window to show it.
    #[inline]
    pub fn on_packet(
        &mut self,
        now: Instant,
        video_bytes: usize,
        has_outgrown: bool,
        limit: VideoRate,
    ) -> bool {
        if now >= self.window_began + WINDOW {
            (self.window_began, self.window_bytes) = (now, 0);
        }
        self.window_bytes += video_bytes as u64;
        // The window is not over, so the rate is at least this.
        let rate = Rate::of(self.window_bytes, WINDOW);
        self.peak = self.peak.max(rate);
        let Some(reserved) = self.reservation.reserved() else { return false };
        let wanted = self.wanted(now, reserved, rate, has_outgrown).min(limit);
        if wanted != reserved {
            self.reservation.ask(wanted);
        }
        wanted != reserved
    }

    #[inline]
    fn wanted(&mut self, now: Instant, reserved: VideoRate, rate: Rate, has_outgrown: bool) -> VideoRate {
        let with_headroom = |rate: Rate| VideoRate((rate.scaled(HEADROOM).0 / 1_000) as u32);
        let more = with_headroom(reserved.payload());
        if has_outgrown || rate > reserved.payload().scaled(NEARLY_FULL) {
            return match self.reservation.retry_at() {
                // A camera has come on, or its picture has grown, and nothing says yet to what rate.
                None if has_outgrown || reserved < VideoRate::LEAST => VideoRate::MOST,
                None => more.max(VideoRate::USUAL),
                // The next request after a refusal is small.
                Some(until) if now >= until => more.max(VideoRate(VideoRate::USUAL.0 / 5)),
                Some(_) => reserved,
            };
        }
        if now < self.hold_began + HOLD {
            return reserved;
        }
        self.hold_began = now;
        let enough = with_headroom(std::mem::take(&mut self.peak));
        if enough.payload() < reserved.payload().scaled(NEARLY_FULL) { enough } else { reserved }
    }
}
