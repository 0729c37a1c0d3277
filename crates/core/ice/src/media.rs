//! Classifies encrypted packets as audio, video or DTLS, and detects duplicates.

use rtp::{Header, Protocol};
use rustc_hash::FxHashSet;
use wire::{Instant, Kind, LIFETIME, mix};

/// A frame that needs several packets is cut into equal parts of at least this size. Speech is far smaller.
const FRAME_PART: usize = 600;

/// The most SSRCs tracked: audio, three video layers and their retransmissions, and a few more.
const MOST_STREAMS: usize = 10;

/// A stream is video from this score on, so that the marker which starts a talk spurt does not make it so.
const VIDEO_SCORE: u8 = 2;
const TOP_SCORE: u8 = 8;

/// The SSRC and the sequence number of an RTP packet.
pub fn rtp_position(packet: &[u8]) -> Option<(u32, u16)> {
    Header::of(packet).map(|it| (it.ssrc, it.sequence))
}

/// Tells audio from video. A payload type means nothing without the SDP, which relays never see.
///
/// Nearly every video packet is large, or has the marker bit that ends a frame, or is padding, and hardly any audio
/// packet does. Each stream keeps a score of these signs. Rates are no guide, since a stall makes audio arrive in a
/// burst.
///
/// Padding is of its stream's kind. In a call without video, libwebrtc probes the path with padding on the audio's SSRC.
#[derive(Default)]
pub struct Classifier {
    /// Each SSRC and its signs, latest first.
    streams: Vec<(u32, Signs)>,
}

#[derive(Clone, Copy, Default)]
struct Signs {
    score: u8,
    /// Its last packet was taken for audio.
    is_audio: bool,
}

/// Whether `packet` is RTP that is too long to be speech, which needs no state to tell.
pub fn is_frame_part(packet: &[u8]) -> bool {
    packet.len() >= FRAME_PART && rtp_position(packet).is_some()
}

impl Classifier {
    /// By RFC 7983 and RFC 5761. RTCP goes as audio, since the sender needs it most when video is being dropped.
    pub fn classify(&mut self, packet: &[u8]) -> Option<Kind> {
        match Protocol::of(packet) {
            Protocol::Dtls => Some(Kind::Control),
            Protocol::Rtcp => Some(Kind::Audio),
            Protocol::Rtp(Header { is_padded, is_marked, ssrc, .. }) => {
                let is_large = packet.len() >= FRAME_PART;
                let Signs { score, is_audio } = self.signs(ssrc);
                if is_padded && !is_large && *is_audio {
                    return Some(Kind::Audio);
                }
                let looks_like_video = is_large || is_padded || is_marked;
                *score = if looks_like_video { TOP_SCORE.min(*score + 1) } else { score.saturating_sub(1) };
                *is_audio = !(is_large || is_padded || *score >= VIDEO_SCORE);
                Some(if *is_audio { Kind::Audio } else { Kind::Video })
            }
            _ => None,
        }
    }

    /// Whether `packet` is RTP of a stream that has been seen, or RTCP from its sender.
    pub fn knows(&self, packet: &[u8]) -> bool {
        let ssrc = rtp::sender(packet);
        self.streams.iter().any(|&(known, _)| Some(known) == ssrc)
    }

    /// The SSRCs of those streams, latest first.
    pub fn streams(&self) -> Vec<u32> {
        self.streams.iter().map(|&(ssrc, _)| ssrc).collect()
    }

    /// Adds the `streams` that another relay has seen.
    pub fn learn(&mut self, streams: &[u32]) {
        streams.iter().take(MOST_STREAMS).rev().for_each(|&ssrc| _ = self.signs(ssrc));
    }

    fn signs(&mut self, ssrc: u32) -> &mut Signs {
        let index = self.streams.iter().position(|&(known, _)| known == ssrc).unwrap_or_else(|| {
            self.streams.truncate(MOST_STREAMS - 1);
            self.streams.push((ssrc, Signs::default()));
            self.streams.len() - 1
        });
        self.streams[..=index].rotate_right(1);
        &mut self.streams[0].1
    }
}

/// Digests of the packets recently sent to a party. Each is kept for at least a lifetime, after which a copy is late.
#[derive(Default)]
pub struct RecentPackets {
    /// Those since `turned`, and those of the period before.
    digests: [FxHashSet<u64>; 2],
    turned: Instant,
}

impl RecentPackets {
    pub fn contains(&self, packet: &[u8]) -> bool {
        let digest = digest(packet);
        self.digests.iter().any(|digests| digests.contains(&digest))
    }

    pub fn remove(&mut self, packet: &[u8]) {
        self.digests.iter_mut().for_each(|digests| _ = digests.remove(&digest(packet)));
    }

    pub fn is_idle(&self, now: Instant) -> bool {
        now >= self.turned + LIFETIME * 2
    }

    /// Remembers `packet`, and says whether it is new.
    pub fn insert(&mut self, now: Instant, packet: &[u8]) -> bool {
        if now >= self.turned + LIFETIME {
            self.digests.swap(0, 1);
            self.digests[0].clear();
            self.turned = now;
        }
        !self.contains(packet) && self.digests[0].insert(digest(packet))
    }
}

/// SRTP is numbered in its first eight bytes, and DTLS in its first eleven. A tag at the end is as good as random.
fn digest(packet: &[u8]) -> u64 {
    let word = |bytes: Option<&[u8; 8]>| bytes.copied().map_or(0, u64::from_le_bytes);
    let header = mix(word(packet.first_chunk()), word(packet.get(8..).and_then(<[u8]>::first_chunk)));
    mix(header, word(packet.last_chunk()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_resent_dtls_flight_is_no_repeat_though_only_its_sequence_number_differs() {
        let flight =
            |sequence| [&[22, 254, 253, 0, 0, 0, 0, 0, 0, 0, sequence, 0, 99][..], &[7; 99]].concat();
        let mut recent = RecentPackets::default();
        assert_eq!(
            [0, 0, 1].map(|sequence| recent.insert(Instant(0), &flight(sequence))),
            [true, false, true]
        );
    }

    #[test]
    fn no_packet_is_forgotten_within_its_lifetime_however_many_follow_it() {
        let (mut recent, packet) = (RecentPackets::default(), |n: u64| n.to_be_bytes().repeat(3));
        for n in 0..2_000 {
            assert!(recent.insert(Instant(n * 1_000), &packet(n)));
            assert!(recent.contains(&packet(n.saturating_sub(399))), "{n}");
        }
        assert!(!recent.contains(&packet(0)));
    }

    /// Classifies a stream of packets, each given by its size and whether it is marked.
    fn kinds(packets: &[(usize, bool)]) -> String {
        let mut classifier = Classifier::default();
        let mut classify = |&(size, is_marked): &(usize, bool)| {
            let mut packet = vec![0; size];
            packet[..2].copy_from_slice(&[0x80, u8::from(is_marked) << 7 | 96]);
            if classifier.classify(&packet) == Some(Kind::Video) { 'v' } else { 'a' }
        };
        packets.iter().map(&mut classify).collect()
    }

    #[test]
    fn speech_stays_audio_through_the_markers_that_begin_its_spurts() {
        assert_eq!(kinds(&[(120, true), (120, false), (30, true), (160, false), (120, true)]), "aaaaa");
    }

    #[test]
    fn padding_is_audio_in_a_stream_of_speech_and_video_in_a_stream_of_its_own() {
        let mut classifier = Classifier::default();
        let mut kinds = |ssrc, padded: &[u8]| {
            let packet = |&it: &u8| [&[0x80 | it << 5, 111][..], &[0; 9], &[ssrc], &[0; 72]].concat();
            Vec::from_iter(padded.iter().map(|it| classifier.classify(&packet(it)).unwrap()))
        };
        assert_eq!(kinds(1, &[0, 1, 1, 1, 1, 0, 0]), [Kind::Audio; 7]);
        assert_eq!(kinds(2, &[1, 1, 1, 0, 1]), [Kind::Video; 5]);
    }

    #[test]
    fn a_still_picture_is_video_from_its_second_small_frame_on() {
        assert_eq!(kinds(&[(90, true), (90, true), (90, true), (400, false), (90, true)]), "avvvv");
    }

    #[test]
    fn the_short_end_of_a_frame_is_video_even_without_a_marker() {
        assert_eq!(kinds(&[(1_200, false), (1_200, false), (1_200, false), (200, false)]), "vvvv");
    }
}
