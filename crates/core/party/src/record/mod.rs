//! The media record: all that a party's usual packet reads or writes at its edge, but for the proof of its address.
//!
//! It decides about packets, and about nothing else. It sends no message and has no timer, but for packets that it holds.

mod from_party;
mod to_party;

use std::mem::offset_of;

use rtp::age::{Stalls, Uplink};
use rtp::{Classifier, Handshake, Protocol, RecentPackets};
use wire::access::VideoStatus;
use wire::prefetch::{Pass, Way, find_page};
use wire::{Deadline, Instant, Kind, Span, VideoRate};

pub use self::from_party::{Dated, Media, News, Verdict};
pub use self::to_party::{MOST_HELD, Sending};
use crate::downlink::Downlink;
use crate::shaper::Shaper;
use crate::{AudioClock, ClockReading, Floor, Follower, LastMile, Terms};

/// A handshake is repeated if it is lost. A packet that is older may belong to an earlier one, and would end a new one.
pub const DTLS_LIFETIME: Span = Span::from_secs(1);

/// One party's media at one relay.
///
/// It holds all that a usual packet needs, and points to none of it, since each further page of memory costs a packet more
/// than all its rules. Its fields lie in groups, so that a packet fetches few cache lines: those of a packet from the party,
/// of both directions, of a packet for the party, and of no usual packet.
#[repr(C, align(64))]
pub struct MediaRecord {
    uplink: Uplink,
    /// The party's own latest packets. The other party's edge drops copies too, but it may change between the two.
    passed_on: RecentPackets,
    /// The party's streams.
    pub classifier: Classifier,
    /// The SSRC and the sequence number of its latest audio, or of video while it sends none.
    pub position: Option<(u32, u16)>,
    /// When that came.
    positioned: Instant,
    /// When its media began to come here, since it last had another edge. This relay knows none of its earlier packets.
    pub heard_since: Option<Instant>,
    /// Its reservation of video.
    pub follower: Follower,
    /// Its downlink may have packets that wait for the party to prove itself.
    withholds: bool,

    /// Control's terms, while the party is *settled*: it is admitted, this relay is its edge, and nothing is in question.
    /// Whatever may change any of that must void them first.
    pub settled: Option<Terms>,
    handshake: Handshake,
    stalls: Stalls,
    /// The deadlines of its shaper and of its resequencer. They are kept here so that a packet need not read the other direction's.
    shaped_until: Instant,
    reordered_until: Instant,

    /// When the last packet came that this relay is to send it.
    pub last_delivery: Instant,
    /// When this relay last became its edge. A packet that was sent before then is part of a replay of that length.
    pub took_over: Instant,
    /// The first and the last of the latest packets for the party, if all of those were too late to send.
    pub late: Option<(Instant, Instant)>,
    /// Its part of the lease under which this relay sends it packets.
    pub floor: Floor,
    /// Only the edge uses it, and a relay that still gets packets for the party.
    downlink: Downlink,

    shaper: Shaper,
    /// How far its audio had got at that edge.
    pub audio_clock: AudioClock,
}

/// What control does with it.
impl MediaRecord {
    /// That of a party with this `deadline`, which begins by asking for `video`.
    pub fn new(now: Instant, deadline: Deadline, video: VideoRate) -> Self {
        Self {
            settled: None,
            classifier: Classifier::of_webrtc(),
            position: None,
            positioned: Instant(0),
            handshake: Handshake::default(),
            stalls: Stalls::default(),
            uplink: Uplink::default(),
            passed_on: RecentPackets::of_webrtc(deadline.span()),
            heard_since: None,
            audio_clock: AudioClock::default(),
            follower: Follower::new(now, video),
            shaper: Shaper::default(),
            last_delivery: now,
            withholds: false,
            took_over: Instant(0),
            late: None,
            floor: Floor::default(),
            downlink: Downlink::new(deadline.span()),
            shaped_until: Instant::NEVER,
            reordered_until: Instant::NEVER,
        }
    }

    /// Takes the party's latest `deadline`. A longer one needs a longer memory for copies.
    pub fn allow_for(&mut self, deadline: Deadline) {
        self.passed_on.lengthen(deadline.span());
        self.downlink.allow_for(deadline);
    }

    /// Takes the edge's word on its `video`, of which it may reserve up to a `limit`, and on the `delay` to the other party.
    pub fn on_status(
        &mut self,
        now: Instant,
        video: VideoStatus,
        limit: VideoRate,
        delay: Span,
        deadline: Deadline,
    ) {
        self.shaper.set_path_delay(delay, deadline);
        self.follower.on_status(now, video);
        let is_held = self.follower.is_held_by(video);
        self.shaper.set_rate(video.allowed.video, !is_held && video.reserved < limit);
    }

    /// Takes the latest echo on the `last_mile` that its media comes by, whose `least` RTT was this before.
    pub fn on_echo(&mut self, now: Instant, last_mile: &mut LastMile, least: Span) {
        last_mile.compare_with(now, &mut self.uplink, last_mile.latest().unwrap_or_default(), least);
    }

    /// Notes that its media is about to begin, and with it the probes of its bandwidth estimator.
    pub fn expect_probes(&mut self, now: Instant) {
        self.shaper.expect_probes(now);
    }

    /// The SSRC of its [position](Self::position).
    #[inline]
    pub fn ssrc(&self) -> Option<u32> {
        self.position.map(|(ssrc, _)| ssrc)
    }

    /// What stalls of its host add to the age of a packet from it, and of one for it.
    pub fn stall_margins(&self) -> [Span; 2] {
        [self.stalls.usual_wait(), self.stalls.margin()]
    }

    /// See [`Uplink::audio_clock`].
    pub fn audio_clock_at(&self, now: Instant) -> Option<[u32; 3]> {
        self.uplink.audio_clock(now)
    }

    /// Takes the `reading` of its audio's clock from the former holder of its floating address.
    pub fn inherit_clock(&mut self, reading: ClockReading) {
        self.audio_clock.on_message(reading.at, reading.clock);
        self.uplink.inherit(Some(reading));
    }

    /// See [`Uplink::stop_query`].
    pub fn stop_query(&self) -> Option<Instant> {
        self.uplink.stop_query()
    }

    /// When a packet that it holds is next due, in either direction.
    #[inline]
    pub fn deadline(&self) -> Instant {
        self.shaped_until.min(self.reordered_until)
    }

    /// [Finds the page](find_page) of the last line that a packet needs, if it goes this `way`.
    #[inline(always)]
    pub fn find_page(&self, way: Way) {
        if way == Way::In { find_page(&self.stalls) } else { find_page(&self.downlink.classifier) }
    }

    /// Prefetches what control reads at each review, and the streams too for an echo.
    #[inline(always)]
    pub fn prefetch_control(&self, pass: Pass, is_echo: bool) {
        pass.fetch_part(&self.uplink, 0..Uplink::USUAL_BYTES);
        pass.fetch_part(self, offset_of!(Self, settled)..offset_of!(Self, floor));
        if is_echo {
            pass.fetch(&self.withholds);
            self.uplink.prefetch_for_echo(pass);
        }
    }

    /// Prefetches what a usual packet needs.
    #[inline(always)]
    pub fn prefetch(&self, pass: Pass) {
        if pass.receives() {
            pass.fetch_part(&self.uplink, 0..Uplink::USUAL_BYTES);
            pass.fetch_part(&self.passed_on, 0..RecentPackets::USUAL_BYTES);
            pass.fetch_part(&self.classifier, 0..Classifier::USUAL_BYTES);
            pass.fetch_part(self, offset_of!(Self, position)..offset_of!(Self, last_delivery));
        }
        if pass.sends() {
            pass.fetch_part(self, offset_of!(Self, settled)..offset_of!(Self, floor) + Floor::USUAL_BYTES);
            self.downlink.prefetch(pass);
        }
        if let Some(pass) = pass.third().filter(|it| it.receives()) {
            self.classifier.prefetch(pass);
            self.uplink.prefetch(pass);
            self.passed_on.prefetch(pass);
            if self.settled.is_some_and(|it| it.video_limit != VideoRate::NONE) {
                pass.fetch(&self.shaper);
            }
        }
    }
}

/// The kind of a packet of WebRTC. DTLS goes as control, which the overlay repairs for longer.
#[inline(always)]
fn classify(classifier: &mut Classifier, now: Instant, packet: &[u8]) -> Option<Kind> {
    match Protocol::of(packet) {
        Protocol::Rtp(_) | Protocol::Rtcp => Some(classifier.classify(now, packet)),
        Protocol::Dtls => Some(Kind::Control),
        Protocol::Stun | Protocol::Other => None,
    }
}
