//! A stock client's media as a relay sees it: the clear headers of SRTP and SRTCP (RFC 3711), and a tag.

use wire::mix;

use crate::talk::{Said, Track};

const TAG: usize = 10;

/// The payload types that libwebrtc gives to Opus and VP8, and the rates of their clocks in kHz.
const AUDIO: (u8, u64) = (111, 48);
const VIDEO: (u8, u64) = (96, 90);

/// The start of a report of transport feedback (RFC 4585, section 6.1).
const FEEDBACK: [u8; 2] = [0x8f, 205];

/// One party's sending side.
pub struct Srtp {
    /// Of its audio. Its video has the next.
    ssrc: u32,
    sequences: [u16; 2],
    reports: u32,
}

impl Srtp {
    pub fn new(seed: u64) -> Self {
        Self { ssrc: seed as u32 & !1, sequences: [(seed >> 32) as u16, (seed >> 48) as u16], reports: 0 }
    }

    /// Appends the packet to `out`.
    pub fn seal(&mut self, said: Said, out: &mut Vec<u8>) {
        let start = out.len();
        if said.track.is_rtcp() {
            self.reports += 1;
            let words = (said.bytes.len() / 4 + 1) as u16;
            let index = (1 << 31 | self.reports).to_be_bytes();
            for part in [&FEEDBACK, &words.to_be_bytes(), &self.ssrc.to_be_bytes()[..], said.bytes, &index] {
                out.extend_from_slice(part);
            }
        } else {
            let is_video = said.track == Track::Video;
            let (kind, khz) = if is_video { VIDEO } else { AUDIO };
            let sequence = &mut self.sequences[usize::from(is_video)];
            *sequence = sequence.wrapping_add(1);
            out.extend_from_slice(&[0x80, kind | u8::from(is_video && said.ends_frame) << 7]);
            out.extend_from_slice(&sequence.to_be_bytes());
            out.extend_from_slice(&((said.captured.0 * khz / 1_000) as u32).to_be_bytes());
            out.extend_from_slice(&(self.ssrc | u32::from(is_video)).to_be_bytes());
            out.extend_from_slice(said.bytes);
        }
        let tag = tag(&out[start..]).expect("it has a header");
        out.extend_from_slice(&tag);
    }
}

/// What `packet` carries, if it is a party's and its header is as it was sent.
pub fn open(packet: &[u8]) -> Option<&[u8]> {
    let (signed, _) = packet.split_last_chunk().filter(|(signed, end)| Some(**end) == tag(signed))?;
    if signed.starts_with(&FEEDBACK) { signed.get(8..signed.len() - 4) } else { signed.get(12..) }
}

/// It covers only the ends, where the headers are. The payload has its own check.
fn tag(signed: &[u8]) -> Option<[u8; TAG]> {
    let (head, end) =
        (u128::from_le_bytes(*signed.first_chunk()?), u64::from_le_bytes(*signed.last_chunk()?));
    let digest = mix(mix(head as u64, (head >> 64) as u64), end).to_le_bytes();
    Some(std::array::from_fn(|at| digest[at % digest.len()]))
}

#[cfg(test)]
mod tests {
    use rtp::Protocol;
    use wire::Instant;

    use super::*;

    #[test]
    fn a_relay_takes_each_track_for_what_it_is_and_the_other_party_gets_its_payload() {
        let mut srtp = Srtp::new(7);
        for track in Track::ALL {
            let (mut packet, bytes) = (Vec::new(), &[9; 40][..]);
            srtp.seal(Said { track, captured: Instant(5_000), ends_frame: true, bytes }, &mut packet);
            assert_eq!(Protocol::of(&packet) == Protocol::Rtcp, track.is_rtcp());
            assert_eq!(rtp::sender(&packet), Some(6 + u32::from(track == Track::Video)));
            assert_eq!(open(&packet), Some(bytes));
            packet[3] ^= 1;
            assert_eq!(open(&packet), None);
        }
    }
}
