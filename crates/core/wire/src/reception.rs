//! How well a stream of media arrives at some point on its way: its loss, its delay and its worst gap.
//!
//! Loss is found from sequence numbers, as in RTCP's receiver reports (RFC 3550). Nothing needs decrypting.

use serde::{Deserialize, Serialize};

use crate::{Instant, Kind, LIFETIME, Span};

/// A stream is usable if it had no gap this long, lost at most 1% or 5 packets, and had at most 1% take `SLOW`.
const AUDIBLE_GAP_MS: u32 = 200;
const SLOW: Span = Span::from_millis(300);

/// The usual time between two packets of a stream that is being sent. Any more is a pause of the sender's.
pub const PACKET_MS: u32 = 20;

/// A larger step in sequence numbers is a new stream, and not a loss: RFC 3550's `MAX_DROPOUT`.
const MAX_DROPOUT: i32 = 3_000;

/// A meter follows one stream, and changes to another only after this long without it.
const ABANDONED: Span = Span::from_secs(1);

/// What has arrived of one stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// The bytes of the packets received, as their sender encrypted them.
    pub bytes: u64,
    /// Packets that came in time, each counted once.
    pub received: u32,
    /// Packets that came late or never.
    pub lost: u32,
    /// Received packets that took 300 ms or more.
    pub slow: u32,
    /// The longest time between two arrivals, less any pause in sending.
    pub worst_gap_ms: u32,
}

impl Tally {
    /// The worst of its gap, loss and delay, each as a share of what makes a stream unusable.
    fn harm(&self) -> f32 {
        let tolerable_loss = (self.received.saturating_add(self.lost) / 100).max(5);
        let share = |part: u32, limit: u32| part as f32 / limit as f32;
        share(self.worst_gap_ms, AUDIBLE_GAP_MS)
            .max(share(self.lost, tolerable_loss + 1))
            .max(share(self.slow, self.received / 100 + 1))
    }

    /// Notes a gap that no meter saw both ends of.
    pub fn note_gap(&mut self, gap: Span) {
        self.worst_gap_ms = self.worst_gap_ms.max(millis(gap));
    }

    fn then(self, later: Self) -> Self {
        Self {
            bytes: self.bytes.saturating_add(later.bytes),
            received: self.received.saturating_add(later.received),
            lost: self.lost.saturating_add(later.lost),
            slow: self.slow.saturating_add(later.slow),
            worst_gap_ms: self.worst_gap_ms.max(later.worst_gap_ms),
        }
    }
}

/// What has arrived of one party's media.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reception {
    /// Its audio.
    pub audio: Tally,
    /// Its video.
    pub video: Tally,
    /// For how long nothing had come when the call ended. Only [`Packed`] carries it.
    #[serde(skip)]
    pub final_silence_ms: u32,
}

impl Reception {
    /// How near it is to being unusable, which it is from 1 on.
    pub fn harm(&self) -> f32 {
        self.audio.harm().max(self.video.harm())
    }

    /// The total of this period and a `later` one.
    pub fn then(self, later: Self) -> Self {
        Self { audio: self.audio.then(later.audio), video: self.video.then(later.video), ..later }
    }

    /// Notes a silence that lasted until the call ended.
    pub fn note_silence(&mut self, silence: Span) {
        self.audio.note_gap(silence);
        self.final_silence_ms = millis(silence);
    }

    /// That silence.
    pub fn final_silence(&self) -> Span {
        Span::from_millis(self.final_silence_ms.into())
    }
}

/// A [`Reception`] as it crosses a last mile: a list of numbers, less the zeros at its end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<u64>", into = "Vec<u64>")]
pub struct Packed(pub Reception);

impl From<Packed> for Vec<u64> {
    fn from(Packed(Reception { audio, video, final_silence_ms }): Packed) -> Self {
        let pack = |it: Tally| {
            [it.bytes, it.received.into(), it.worst_gap_ms.into(), it.lost.into(), it.slow.into()]
        };
        let mut numbers = [audio, video].map(pack).concat();
        numbers.push(final_silence_ms.into());
        while numbers.pop_if(|last| *last == 0).is_some() {}
        numbers
    }
}

impl From<Vec<u64>> for Packed {
    fn from(numbers: Vec<u64>) -> Self {
        let [audio, video] = [0, 5].map(|first| {
            let [bytes, rest @ ..] = [0, 1, 2, 3, 4].map(|at| numbers.get(first + at).copied().unwrap_or(0));
            let [received, worst_gap_ms, lost, slow] = rest.map(|number| number as u32);
            Tally { bytes, received, lost, slow, worst_gap_ms }
        });
        Self(Reception { audio, video, final_silence_ms: numbers.get(10).map_or(0, |&it| it as u32) })
    }
}

/// What a meter needs to know of a packet.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// Audio or video.
    pub kind: Kind,
    /// The stream, of which a meter follows one for each kind.
    pub source: u32,
    /// Only its low 14 bits are used.
    pub sequence: u16,
    /// When its sender made it, and the ticks of that clock in a millisecond.
    pub clock: (u32, u32),
    /// When it was sent, by the meter's clock.
    pub sent_at: Instant,
    /// Its length.
    pub bytes: usize,
}

/// Whether the caller library's sealed `packet` is a piece of a larger one that has more. Only the last is not full.
pub fn has_more_pieces(kind: Kind, packet: &[u8]) -> bool {
    let Some(&flags) = packet.first() else { return false };
    let (is_salted, is_piece) = (flags & 0x80 != 0, flags >= 0x40 && flags & 0x20 != 0);
    let unused = if is_salted { 0 } else { 8 } + usize::from(kind != Kind::Audio);
    is_piece && packet.len() + unused == crate::MAX_SEALED
}

impl Sample {
    /// Of media that the caller library has sealed. Its short form has the sequence number in its first two bytes.
    pub fn sealed(kind: Kind, sent_at: Instant, packet: &[u8]) -> Option<Self> {
        let sample = Self::numbered(kind, sent_at, packet)?;
        Some(match *packet {
            [high @ ..0x40, low, ..] => Self { sequence: u16::from_be_bytes([high, low]), ..sample },
            _ => sample,
        })
    }

    /// Of media that begins with a sequence number of four bytes.
    pub fn numbered(kind: Kind, sent_at: Instant, packet: &[u8]) -> Option<Self> {
        let &[_, _, high, low, ..] = packet else { return None };
        let (sequence, clock) = (u16::from_be_bytes([high, low]), ((sent_at.0 / 1_000) as u32, 1));
        kind.is_media().then_some(Self { kind, source: 0, sequence, clock, sent_at, bytes: packet.len() })
    }
}

/// Measures one party's audio and video as they pass.
#[derive(Debug, Default)]
pub struct Meter(Option<[StreamMeter; 2]>);

impl Meter {
    /// A meter that goes on from the totals of an `earlier` one.
    pub fn after(earlier: Reception) -> Self {
        let stream = |tally| StreamMeter { tally, ..StreamMeter::default() };
        Self((earlier != Reception::default()).then(|| [earlier.audio, earlier.video].map(stream)))
    }

    /// Notes an arrival. Returns whether it counted, which a duplicate or a late packet does not.
    pub fn note(&mut self, now: Instant, sample: Sample) -> bool {
        now - sample.sent_at <= LIFETIME && self.stream(sample.kind).note(now, sample)
    }

    /// Starts again from the next packet, so that nothing until then counts as a gap or a loss.
    pub fn skip(&mut self) {
        self.0.iter_mut().flat_map(|streams| streams.iter_mut()).for_each(|stream| stream.window = 0);
    }

    /// Notes a silence that lasted until the call ended.
    pub fn note_silence(&mut self, silence: Span) {
        self.stream(Kind::Audio).final_silence = silence;
    }

    /// For how long nothing has counted, if anything has.
    pub fn idle(&self, now: Instant) -> Option<Span> {
        self.0.as_ref()?.iter().map(|it| now - it.last_arrival).min()
    }

    /// The totals so far.
    pub fn reception(&self) -> Reception {
        let totals = |[audio, video]: &[StreamMeter; 2]| {
            let mut totals = Reception { audio: audio.tally, video: video.tally, final_silence_ms: 0 };
            totals.note_silence(audio.final_silence);
            totals
        };
        self.0.as_ref().map(totals).unwrap_or_default()
    }

    fn stream(&mut self, kind: Kind) -> &mut StreamMeter {
        &mut self.0.get_or_insert_default()[usize::from(kind != Kind::Audio)]
    }
}

#[derive(Debug, Default)]
struct StreamMeter {
    source: u32,
    /// The highest sequence number seen, and that packet's clock.
    highest: u16,
    clock: u32,
    /// Bit `n` is set if the packet `n` before the highest has been counted. None is, until a stream is followed.
    window: u128,
    last_arrival: Instant,
    final_silence: Span,
    tally: Tally,
}

impl StreamMeter {
    fn note(&mut self, now: Instant, sample: Sample) -> bool {
        let (step, idle) =
            ((sample.sequence.wrapping_sub(self.highest) << 2).cast_signed() >> 2, now - self.last_arrival);
        let (step, (clock, ticks_per_ms), tally) = (i32::from(step), sample.clock, &mut self.tally);
        let is_same_stream = sample.source == self.source && (-127..MAX_DROPOUT).contains(&step);
        let (distance, mut gap_ms) = (step.unsigned_abs(), millis(idle));
        if self.window == 0 || !is_same_stream && idle >= ABANDONED {
            (self.source, self.highest, self.clock, self.window) =
                (sample.source, sample.sequence, clock, !0);
            gap_ms = 0;
        } else if is_same_stream && step > 0 {
            let sending_ms =
                clock.wrapping_sub(self.clock).cast_signed().max(0).cast_unsigned() / ticks_per_ms;
            gap_ms = gap_ms.saturating_sub(sending_ms.saturating_sub(distance * PACKET_MS));
            (self.highest, self.clock) = (sample.sequence, clock);
            self.window = self.window.unbounded_shl(distance) | 1;
            tally.lost = tally.lost.saturating_add(distance - 1);
        } else if is_same_stream && self.window >> distance & 1 == 0 {
            self.window |= 1 << distance;
            tally.lost -= 1;
        } else {
            return false;
        }
        let slow = u32::from(now - sample.sent_at >= SLOW);
        *tally = tally.then(Tally {
            bytes: sample.bytes as u64,
            received: 1,
            lost: 0,
            slow,
            worst_gap_ms: gap_ms,
        });
        self.last_arrival = now;
        true
    }
}

fn millis(span: Span) -> u32 {
    u32::try_from(span.0 / 1_000).unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Instant {
        Instant((10_000 + ms) * 1_000)
    }

    /// The packets received and lost, and the worst gap, given each packet's number and when it was sent and arrived.
    fn audio(packets: &[(u16, u64, u64)]) -> [u32; 3] {
        let mut meter = Meter::default();
        for &(sequence, sent, arrived) in packets {
            let packet = u32::from(sequence).to_be_bytes();
            meter.note(at(arrived), Sample::numbered(Kind::Audio, at(sent), &packet).unwrap());
        }
        let Tally { received, lost, worst_gap_ms, .. } = meter.reception().audio;
        [received, lost, worst_gap_ms]
    }

    #[test]
    fn a_stall_and_a_loss_are_gaps_and_a_muted_microphone_is_not() {
        assert_eq!(audio(&[(1, 0, 50), (2, 20, 300), (3, 40, 300)]), [3, 0, 250]);
        assert_eq!(audio(&[(1, 0, 50), (16, 300, 350)]), [2, 14, 300]);
        assert_eq!(audio(&[(1, 0, 50), (2, 5_000, 5_050)]), [2, 0, 20]);
    }

    #[test]
    fn a_reordered_packet_counts_once_and_a_late_one_is_lost() {
        assert_eq!(audio(&[(65_535, 0, 50), (1, 40, 90), (0, 20, 95), (0, 20, 99), (1, 40, 99)]), [3, 0, 40]);
        assert_eq!(audio(&[(1, 0, 50), (2, 20, 421), (3, 40, 430)]), [2, 1, 380]);
    }

    #[test]
    fn a_sender_that_restarts_has_lost_nothing() {
        assert_eq!(audio(&[(900, 0, 50), (0, 2_000, 2_050), (1, 2_020, 2_070)]), [3, 0, 20]);
    }

    #[test]
    fn packing_loses_nothing() {
        let tally = Tally { bytes: 1, received: 2, lost: 3, slow: 0, worst_gap_ms: 5 };
        for video in [Tally::default(), Tally { slow: 4, ..tally }] {
            let packed = Packed(Reception { audio: tally, video, final_silence_ms: video.lost });
            assert_eq!(crate::decode(&crate::encode(&packed)), Ok(packed));
        }
    }

    #[test]
    fn the_limits_of_a_usable_stream_are_exact() {
        let is_usable = |received, lost, slow, worst_gap_ms| {
            Tally { bytes: 0, received, lost, slow, worst_gap_ms }.harm() < 1.0
        };
        assert!(is_usable(100, 5, 1, 199) && is_usable(990, 10, 9, 0));
        assert!(!is_usable(100, 6, 0, 0) && !is_usable(100, 0, 2, 0) && !is_usable(100, 0, 0, 200));
    }
}
