//! The parts of a client's packet that are not encrypted.

use wire::reception::Sample;
use wire::{Instant, Kind, Span};

/// The rate of the timestamps of G.711, G.722, G.729 and their comfort noise (RFC 3551), of Opus (RFC 7587), and of video.
pub(crate) const TELEPHONE_KHZ: u64 = 8;
pub(crate) const OPUS_KHZ: u64 = 48;
pub(crate) const VIDEO_KHZ: u64 = 90;

/// The protocols that share a client's port, told apart as the client itself does (RFC 7983, RFC 5761).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// A check or its response.
    Stun,
    /// A handshake, or a data channel.
    Dtls,
    /// Media.
    Rtp(Header),
    /// Feedback on media.
    Rtcp,
    /// Anything else. TURN carries any format.
    Other,
}

impl Protocol {
    /// The protocol of `packet`.
    #[inline(always)]
    pub fn of(packet: &[u8]) -> Self {
        match *packet {
            [128..=191, 192..=223, ..] => Self::Rtcp,
            [first @ 128..=191, second, s0, s1, t0, t1, t2, t3, a, b, c, d, ..] => Self::Rtp(Header {
                is_padded: first & 0x20 != 0,
                has_extension: first & 0x10 != 0,
                is_marked: second & 0x80 != 0,
                payload_type: second & 0x7f,
                sequence: u16::from_be_bytes([s0, s1]),
                timestamp: u32::from_be_bytes([t0, t1, t2, t3]),
                ssrc: u32::from_be_bytes([a, b, c, d]),
            }),
            [0..=3, _, _, _, 0x21, 0x12, 0xa4, 0x42, ..] => Self::Stun,
            [20..=63, ..] => Self::Dtls,
            _ => Self::Other,
        }
    }

    /// Whether it is RTP or RTCP.
    #[inline]
    pub fn is_media(self) -> bool {
        matches!(self, Self::Rtp(_) | Self::Rtcp)
    }
}

/// The fixed header of RTP (RFC 3550, section 5.1).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// It ends in padding, as a bandwidth probe does.
    pub is_padded: bool,
    /// It has header extensions, which a bandwidth estimator needs.
    pub has_extension: bool,
    /// It ends a frame of video, or begins a talk spurt.
    pub is_marked: bool,
    /// The codec. Most numbers mean nothing without the SDP, which relays never see.
    pub payload_type: u8,
    /// Its number in its stream.
    pub sequence: u16,
    /// When its content was captured.
    pub timestamp: u32,
    /// Its stream.
    pub ssrc: u32,
}

impl Header {
    /// The header of `packet`, if that is RTP.
    #[inline(always)]
    pub fn of(packet: &[u8]) -> Option<Self> {
        let Protocol::Rtp(header) = Protocol::of(packet) else { return None };
        Some(header)
    }

    /// Its timestamp as a time, if it is video.
    pub fn video_time(self) -> Span {
        Span(u64::from(self.timestamp) * 1_000 / VIDEO_KHZ)
    }

    /// Whether it has one of the fixed payload types that count 8 kHz.
    pub(crate) fn is_telephone(self) -> bool {
        matches!(self.payload_type, 0 | 8 | 9 | 13 | 18)
    }

    /// The rate of its timestamps if it is audio, and its stream has not been measured.
    pub(crate) fn usual_khz(self) -> u64 {
        if self.is_telephone() { TELEPHONE_KHZ } else { OPUS_KHZ }
    }
}

/// Whether `datagram` is STUN, and not media or a trunk's.
#[inline]
pub fn is_stun(datagram: &[u8]) -> bool {
    Protocol::of(datagram) == Protocol::Stun
}

/// Whether `packet` begins with a DTLS handshake record that is not encrypted, as the first from each end does.
#[inline]
pub fn is_handshake(packet: &[u8]) -> bool {
    packet.first() == Some(&22)
}

/// Whether `packet` is whole records of application data, in DTLS 1.0 or 1.2, or encrypted records of 1.3.
pub fn is_dtls_data(packet: &[u8]) -> bool {
    std::iter::successors(after_record(packet), |rest| after_record(rest)).any(<[u8]>::is_empty)
}

/// Whether `packet` is a data channel's. DTLS 1.3 also encrypts the end of its handshake, in epoch 2.
#[inline]
pub fn is_channel_data(packet: &[u8]) -> bool {
    matches!(packet, [first @ 20..=63, ..] if first & 0xe3 != 0x22) && is_dtls_data(packet)
}

/// What follows the first such record in `bytes`.
fn after_record(bytes: &[u8]) -> Option<&[u8]> {
    // That of 1.3 has one or two bytes of its number, and then its length (RFC 9147, section 4).
    let ([0x24..=0x27, _, high, low, rest @ ..]
    | [0x2c..=0x2f, _, _, high, low, rest @ ..]
    | [23, 0xfe, 0xfd | 0xff, _, _, _, _, _, _, _, _, high, low, rest @ ..]) = bytes
    else {
        return None;
    };
    rest.get(usize::from(u16::from_be_bytes([*high, *low]))..)
}

/// The epoch and the sequence number of the first record in `packet`, in DTLS 1.0 or 1.2. Those of 1.3 are encrypted.
pub fn record_number(packet: &[u8]) -> Option<(u16, u64)> {
    let [20..=23, 0xfe, 0xfd | 0xff, high, low, a, b, c, d, e, f, ..] = *packet else { return None };
    Some((u16::from_be_bytes([high, low]), u64::from_be_bytes([0, 0, a, b, c, d, e, f])))
}

/// The SSRC and the sequence number of a packet of RTP.
#[inline]
pub fn position(packet: &[u8]) -> Option<(u32, u16)> {
    Header::of(packet).map(|it| (it.ssrc, it.sequence))
}

/// The SSRC of a packet of RTP, or of the sender of RTCP.
#[inline]
pub fn sender(packet: &[u8]) -> Option<u32> {
    match Protocol::of(packet) {
        Protocol::Rtp(header) => Some(header.ssrc),
        Protocol::Rtcp => Some(u32::from_be_bytes(*packet.get(4..)?.first_chunk()?)),
        _ => None,
    }
}

/// What a meter needs to know of a `packet` of this `kind`, if that is RTP or its first piece.
pub fn sample(kind: Kind, sent_at: Instant, packet: &[u8]) -> Option<Sample> {
    let (packet, bytes) = crate::pieces::start_of(packet);
    let header @ Header { ssrc: source, sequence, timestamp, .. } = Header::of(packet)?;
    let khz = if kind == Kind::Audio { header.usual_khz() } else { VIDEO_KHZ };
    Some(Sample {
        kind,
        source,
        sequence: sequence.into(),
        bits: 16,
        clock: Some((timestamp, khz as u32)),
        made: sent_at,
        sent_at,
        bytes,
    })
}

#[cfg(test)]
mod tests {
    use wire::reception::{Meter, PACKET_MS};

    use super::*;

    fn at(ms: u64) -> Instant {
        Instant(ms * 1_000)
    }

    #[test]
    fn a_stall_of_rtp_is_a_gap_and_rtcp_is_left_out() {
        let mut meter = Meter::default();
        let mut note = |ms, kind: u8, sequence: u8, ticks: u32, ssrc| {
            let packet = [&[0x80, kind, 0, sequence][..], &ticks.to_be_bytes(), &[0, 0, 0, ssrc]].concat();
            let sent_at = at((ticks / 48).into());
            sample(Kind::Audio, sent_at, &packet).is_some_and(|sample| meter.note(at(ms), sample))
        };
        let counted =
            [note(0, 111, 1, 0, 7), note(9, 200, 2, 0, 7), note(9, 111, 2, 0, 8), note(250, 111, 2, 960, 7)];
        assert_eq!(counted, [true, false, true, true]);
        assert_eq!(meter.reception().audio.worst_gap_ms, 250);
    }

    #[test]
    fn each_stream_is_metered() {
        let mut meter = Meter::default();
        for (sequence, ssrc) in (0..200).flat_map(|it| [(it, 7), (it, 8)]) {
            let ms = u32::from(sequence) * 20;
            let packet = [&[0x80, 96, 0, sequence][..], &(ms * 90).to_be_bytes(), &[0, 0, 0, ssrc]].concat();
            if ssrc == 7 || !(50..150).contains(&sequence) {
                meter.note(at(ms.into()), sample(Kind::Video, at(ms.into()), &packet).unwrap());
            }
        }
        let video = meter.reception().video;
        assert_eq!((video.received, video.lost, video.worst_gap_ms), (300, 100, 2_020));
    }

    #[test]
    fn resends_that_an_edge_has_dropped_are_no_loss() {
        let mut meter = Meter::default();
        let mut note = |ms: u32, sequence: u8, ticks: u32, ssrc| {
            let packet = [&[0x80, 96, 0, sequence][..], &ticks.to_be_bytes(), &[0, 0, 0, ssrc]].concat();
            meter.note(at(ms.into()), sample(Kind::Video, at(ms.into()), &packet).unwrap());
        };
        (0..200).for_each(|it| note(u32::from(it) * 20, it, u32::from(it) * 1_800, 7));
        for (ms, sequence, ticks) in [(4_000, 1, 360_000), (4_001, 2, 90_000), (4_300, 33, 387_000)] {
            note(ms, sequence, ticks, 8);
        }
        let video = meter.reception().video;
        assert_eq!((video.received, video.lost, video.worst_gap_ms), (203, 0, 20));
    }

    #[test]
    fn nor_are_probes_that_are_taken_now_for_audio_and_now_for_video() {
        let mut meter = Meter::default();
        let media = (0..200).flat_map(|it| [(Kind::Audio, it, 6), (Kind::Video, it, 7)]);
        let probes = (0..60).map(|it| (if it % 10 == 0 { Kind::Video } else { Kind::Audio }, it, 8));
        for (kind, sequence, ssrc) in media.chain(probes) {
            meter.note(
                at(0),
                sample(kind, at(0), &[0x80, 96, 0, sequence, 0, 0, 0, 0, 0, 0, 0, ssrc]).unwrap(),
            );
        }
        let both = meter.reception();
        assert_eq!(
            (both.audio.received + both.video.received, both.audio.lost, both.video.lost),
            (460, 0, 0)
        );
    }

    #[test]
    fn a_stream_that_is_taken_for_both_kinds_loses_only_what_is_missing() {
        let mut meter = Meter::default();
        for sequence in (0..200).filter(|it| !(100..103).contains(it)) {
            let kind = if sequence % 30 == 0 { Kind::Video } else { Kind::Audio };
            meter.note(at(0), sample(kind, at(0), &[0x80, 96, 0, sequence, 0, 0, 0, 0, 0, 0, 0, 7]).unwrap());
        }
        let both = meter.reception();
        assert_eq!((both.audio.received + both.video.received, both.audio.lost + both.video.lost), (197, 3));
    }

    #[test]
    fn a_mute_leaves_no_gap_whatever_its_timestamps_do() {
        for ticks in [960_u32, 16 * 3_000] {
            let mut meter = Meter::default();
            for (sequence, ticks, ms) in [(1, 0, 0), (2, ticks, 3_000)] {
                let packet = [&[0x80, 111, 0, sequence][..], &ticks.to_be_bytes(), &[0; 4]].concat();
                meter.note(at(ms), sample(Kind::Audio, at(ms), &packet).unwrap());
            }
            assert_eq!(meter.reception().audio.worst_gap_ms, PACKET_MS);
        }
    }

    #[test]
    fn a_telephone_that_is_silent_leaves_no_gap() {
        let mut meter = Meter::default();
        for (sequence, ms) in [(1, 0_u32), (2, 1_000)] {
            let packet = [&[0x80, 0, 0, sequence][..], &(ms * 8).to_be_bytes(), &[0; 4]].concat();
            meter.note(at(ms.into()), sample(Kind::Audio, at(ms.into()), &packet).unwrap());
        }
        assert_eq!(meter.reception().audio.worst_gap_ms, PACKET_MS);
    }
}
