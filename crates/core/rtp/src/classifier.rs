//! Tells audio from video. SRTP hides a packet's content, and a payload type means nothing without the SDP.
//!
//! "Video" is whatever needs more than audio's reservation, so a busy data channel counts too.
//!
//! | sign of video | in a stream with an audio clock | in any other RTP stream | in other data |
//! |---|---|---|---|
//! | size | over 700 bytes | 600 bytes or more | |
//! | rate, with headers | over 384 kbit/s for a second | over 160 kbit/s | over 160 kbit/s |
//! | the marker that ends a frame | none: pion and aiortc mark all their audio | on most packets | |
//! | padding | none: libwebrtc probes the path with it | unless it follows audio | |

use std::ops::RangeInclusive;

use wire::prefetch::Pass;
use wire::{Bucket, Few, Instant, Kind, Rate, Span};

use crate::resends::Resends;
use crate::{Header, Protocol};

/// A frame that needs several packets is cut into parts of at least this size.
const FRAME_PART: usize = 600;

/// No packet of speech is larger: this is 60 ms of Opus at 64 kbit/s with redundancy.
pub const LARGEST_AUDIO: usize = 700;

/// What a packet costs the overlay beyond its own bytes, at most.
const OVERHEAD: usize = 105;

/// No speech is faster, with every header: G.711 costs 111 kbit/s. The burst lets a DTLS handshake by.
const FASTEST_SPEECH: Rate = Rate::from_kbps(160);
const BURST: Span = Span::from_millis(400);

/// An edge carries this much beyond a reservation, as best effort. Faster audio needs that of video.
const FASTEST_AUDIO: Rate = Rate::from_kbps(384);

/// Audio comes in a burst after any stall. So a stream of small packets stays video only if it is too fast for this long.
const LONGEST_BURST: Span = Span::from_secs(1);

/// How long a flow stays video after it was last large or fast. A still screen sends little.
pub const VIDEO_MEMORY: Span = Span::from_secs(15);

/// A step of the timestamps by so many ticks is a packet of audio: from 10 ms at 8 kHz to 25 ms at 48. So is any multiple
/// of 20 ms at 48 kHz. A frame of video takes 1,500 or more.
pub(crate) const AUDIO_TICKS: RangeInclusive<u64> = 80..=1_200;
pub(crate) const OPUS_TICKS: u64 = 960;

/// The most SSRCs tracked: those that an SFU sends of twenty speakers.
pub(crate) const MOST_STREAMS: usize = 64;

/// So many lie in the record itself: audio, video, and its retransmissions.
pub(crate) const USUAL_STREAMS: usize = 3;

/// The most that are named to another relay: audio, three video layers and their retransmissions, and a few more.
const MOST_NAMED: usize = 10;

/// A stream is video from this score on, so that the marker which starts a talk spurt does not make it so.
const VIDEO_SCORE: u8 = 2;

/// Classifies one client's packets, and remembers its streams. What a usual packet needs comes first.
#[derive(Default)]
#[repr(C, align(64))]
pub struct Classifier {
    /// The client is known to send RTP. Other data may look like it, and have any marker or padding bit.
    sends_rtp: bool,
    /// RTCP and STUN. They have their own pace, so that a busy data channel can't get them shed.
    upkeep: Pace,
    resends: Resends,
    /// Latest first.
    streams: Few<Stream, USUAL_STREAMS>,
    /// All else. Until `sends_rtp`, also each SSRC's first packet, since other data may seem to have a new one each time.
    other: Pace,
}

#[derive(Default)]
struct Stream {
    ssrc: u32,
    /// The sequence number and timestamp of its last packet.
    last: Option<(u16, u32)>,
    /// Its last packet was taken for audio.
    was_audio: bool,
    video_signs: Score,
    audio_steps: Score,
    pace: Pace,
}

/// How often something has been seen lately, from 0 to 8.
#[derive(Default)]
struct Score(u8);

#[derive(Default)]
struct Pace {
    bucket: Bucket,
    /// When it last kept well within its rate.
    calm: Instant,
    video_until: Instant,
}

/// Whether `packet` is RTP that is too long to be speech, which needs no state to tell.
pub fn is_surely_video(packet: &[u8]) -> bool {
    packet.len() > LARGEST_AUDIO && Header::of(packet).is_some()
}

impl Classifier {
    /// A client with one stream needs only so many of its first bytes.
    pub const USUAL_BYTES: usize =
        std::mem::offset_of!(Self, streams) + Few::<Stream, 1>::HEAD + size_of::<Stream>();

    /// One for a client that is known to be of WebRTC. The default finds that out.
    pub fn of_webrtc() -> Self {
        Self { sends_rtp: true, ..Self::default() }
    }

    /// Audio or video. RTCP goes as audio, since the sender needs it most when video is being dropped.
    #[inline(always)]
    pub fn classify(&mut self, now: Instant, packet: &[u8]) -> Kind {
        let (bytes, limit) = (packet.len(), (FASTEST_SPEECH, Span::ZERO));
        // WebRTC begins with a handshake of DTLS.
        self.sends_rtp |= packet.starts_with(&[22, 0xfe]);
        let is_video = match Protocol::of(packet) {
            Protocol::Rtp(header) => self.is_video(now, header, bytes),
            Protocol::Rtcp | Protocol::Stun => {
                self.upkeep.exceeds(now, bytes, limit) || self.upkeep.is_video(now)
            }
            Protocol::Dtls | Protocol::Other => {
                self.other.exceeds(now, bytes, limit) || self.other.is_video(now)
            }
        };
        if is_video { Kind::Video } else { Kind::Audio }
    }

    /// Whether a `packet` that was just classified should be dropped, to end a storm of retransmissions.
    #[inline]
    pub fn is_surplus_resend(&mut self, now: Instant, packet: &[u8]) -> bool {
        self.resends.is_surplus(now, packet)
    }

    /// Whether `packet` is RTP of a stream that has been seen, or RTCP from its sender.
    #[inline]
    pub fn knows(&self, packet: &[u8]) -> bool {
        let ssrc = crate::sender(packet);
        self.streams.iter().any(|it| Some(it.ssrc) == ssrc)
    }

    /// The SSRCs of those streams, latest first.
    pub fn streams(&self) -> Vec<u32> {
        self.streams.iter().take(MOST_NAMED).map(|it| it.ssrc).collect()
    }

    /// A number that changes with the set of those streams, but not with their order.
    pub fn digest(&self) -> u32 {
        self.streams.iter().take(MOST_NAMED).fold(0, |sum, it| sum.wrapping_add(it.ssrc).wrapping_add(1))
    }

    /// Adds the `streams` that another relay has seen.
    pub fn learn(&mut self, streams: &[u32]) {
        streams.iter().take(MOST_NAMED).rev().for_each(|&ssrc| self.put_first(ssrc));
    }

    /// Forgets `streams` that were another client's.
    pub fn forget(&mut self, streams: &[u32]) {
        self.streams.retain(|it| !streams.contains(&it.ssrc));
    }

    /// Prefetches what [`Self::classify`] will need beyond the [usual bytes](Self::USUAL_BYTES).
    #[inline(always)]
    pub fn prefetch(&self, pass: Pass) {
        self.streams.prefetch_rest(pass);
    }

    #[inline(always)]
    fn is_video(&mut self, now: Instant, header: Header, bytes: usize) -> bool {
        if self.streams.first().is_none_or(|it| it.ssrc != header.ssrc) {
            self.put_first(header.ssrc);
        }
        let stream = &mut self.streams[0];
        let last = stream.last.replace((header.sequence, header.timestamp));
        if let Some((_, before)) = last.filter(|last| header.sequence == last.0.wrapping_add(1)) {
            let ticks = u64::from(header.timestamp.wrapping_sub(before));
            // Firefox probes the path with padding in its stream of audio, which repeats the last timestamp.
            if !(ticks == 0 && header.is_padded) {
                stream
                    .audio_steps
                    .note(AUDIO_TICKS.contains(&ticks) || (ticks > 0 && ticks % OPUS_TICKS == 0));
            }
            self.sends_rtp = true;
            if !stream.was_audio {
                self.resends.note(now, header, before);
            }
        }
        let is_video = stream.is_video(now, header, bytes, self.sends_rtp);
        is_video
            || (last.is_none()
                && !self.sends_rtp
                && self.other.exceeds(now, bytes, (FASTEST_SPEECH, Span::ZERO)))
    }

    fn put_first(&mut self, ssrc: u32) {
        match self.streams.iter().position(|it| it.ssrc == ssrc) {
            Some(index) => (0..index).rev().for_each(|it| self.streams.swap(it, it + 1)),
            None => {
                if self.streams.len() == MOST_STREAMS {
                    self.streams.remove(MOST_STREAMS - 1);
                }
                self.streams.insert(0, Stream { ssrc, ..Stream::default() });
            }
        }
    }
}

const _: () = assert!(Classifier::USUAL_BYTES <= 128, "two cache lines");

impl Stream {
    /// Its header's flags count only if it `is_rtp` for sure.
    #[inline(always)]
    fn is_video(&mut self, now: Instant, header: Header, bytes: usize, is_rtp: bool) -> bool {
        // A frame of video now and then takes as many ticks as a packet of audio.
        let has_audio_clock = self.audio_steps.0 >= self.video_signs.0.max(1);
        let rate = if has_audio_clock { FASTEST_AUDIO } else { FASTEST_SPEECH };
        let is_fast = self.pace.exceeds(now, bytes, (rate, LONGEST_BURST));
        let is_video = if has_audio_clock {
            self.video_signs.note(false);
            bytes > LARGEST_AUDIO
        } else {
            let is_large = bytes >= FRAME_PART;
            let is_probe = is_rtp && header.is_padded && !self.was_audio;
            self.video_signs.note(is_large || is_probe || (is_rtp && header.is_marked));
            if bytes > LARGEST_AUDIO {
                self.pace.video_until = now + VIDEO_MEMORY;
            }
            is_large || is_probe || is_fast || self.video_signs.0 >= VIDEO_SCORE
        };
        self.was_audio = !is_video && !self.pace.is_video(now);
        !self.was_audio
    }
}

impl Score {
    fn note(&mut self, is_seen: bool) {
        self.0 = if is_seen { 8.min(self.0 + 1) } else { self.0.saturating_sub(1) };
    }
}

impl Pace {
    /// Counts a packet, and says whether it is beyond `rate`. A flow that is so for longer than `patience` becomes video.
    #[inline(always)]
    fn exceeds(&mut self, now: Instant, bytes: usize, (rate, patience): (Rate, Span)) -> bool {
        if self.bucket.debt(now) <= BURST / 2 {
            self.calm = now;
        }
        let is_fast = !self.bucket.take(now, bytes + OVERHEAD, rate, BURST);
        if is_fast && now >= self.calm + patience {
            self.video_until = now + VIDEO_MEMORY;
        }
        is_fast
    }

    fn is_video(&self, now: Instant) -> bool {
        now < self.video_until
    }
}

#[cfg(test)]
mod tests;
