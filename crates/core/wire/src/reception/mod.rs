//! How well a stream of media arrives at some point on its way: its loss, its delay and its worst gap.
//!
//! Loss is found from sequence numbers, as in RTCP's receiver reports (RFC 3550). Nothing needs decrypting.

mod echoes;
mod series;

use std::num::NonZeroU32;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

pub use self::echoes::Echoes;
use self::series::Series;
use crate::{Instant, Kind, LIFETIME, Span};

/// A stream is usable if it had no gap this long, lost at most 1% or 5 packets, and had at most 1% take `SLOW`.
pub const AUDIBLE_GAP_MS: u32 = 200;
const SLOW: Span = Span::from_millis(300);

/// So many packets may be lost of however short a stream.
pub const TOLERABLE_LOSS: u32 = 5;

/// The usual time between two packets of a stream that is being sent. A meter learns a longer one from the stream.
pub const PACKET_MS: u32 = 20;

/// Audio has paused if it is silent for this long: more than its longest packets last.
const PAUSE: Span = Span::from_millis(150);

/// Video that sends less than one packet in this time is not moving, and so can't freeze.
const SLOWEST_VIDEO_MS: u32 = 1_000;

/// How many series a meter follows, besides the latest of each kind.
const MOST_OTHERS: usize = 16;

/// What has arrived of all the streams of one kind.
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
        let share = |part: u32, limit: u32| part as f32 / limit as f32;
        share(self.worst_gap_ms, AUDIBLE_GAP_MS)
            .max(share(self.lost, self.least_unusable_loss()))
            .max(share(self.slow, self.received / 100 + 1))
    }

    /// The fewest lost packets that make a stream of this length unusable.
    pub fn least_unusable_loss(&self) -> u32 {
        (self.received.saturating_add(self.lost) / 100).max(TOLERABLE_LOSS) + 1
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
    /// The longest audible time without video in which packets were lost, too few to explain it. The rest was either a pause,
    /// or the pace of a sender that had slowed, and then the picture froze.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub possible_freeze_ms: Option<NonZeroU32>,
}

impl Reception {
    /// How near it is to being unusable, which it is from 1 on.
    pub fn harm(&self) -> f32 {
        self.audio.harm().max(self.video.harm())
    }

    /// The total of this period and a `later` one.
    pub fn then(self, later: Self) -> Self {
        let (audio, video) = (self.audio.then(later.audio), self.video.then(later.video));
        Self {
            audio,
            video,
            possible_freeze_ms: self.possible_freeze_ms.max(later.possible_freeze_ms),
            ..later
        }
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
    fn from(Packed(Reception { audio, video, final_silence_ms, possible_freeze_ms }): Packed) -> Self {
        let pack = |it: Tally| {
            [it.bytes, it.received.into(), it.worst_gap_ms.into(), it.lost.into(), it.slow.into()]
        };
        let mut numbers = [audio, video].map(pack).concat();
        numbers.extend([final_silence_ms, possible_freeze_ms.map_or(0, NonZeroU32::get)].map(u64::from));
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
        let [final_silence_ms, freeze_ms] = [10, 11].map(|at| numbers.get(at).map_or(0, |&it| it as u32));
        Self(Reception { audio, video, final_silence_ms, possible_freeze_ms: NonZeroU32::new(freeze_ms) })
    }
}

/// What a meter needs to know of a packet.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// Audio or video.
    pub kind: Kind,
    /// The stream, if the packet names it.
    pub source: u32,
    /// Its number in that stream.
    pub sequence: u32,
    /// How many of that number's low bits it shows.
    pub bits: u8,
    /// Its own timestamp, if it shows one, and the ticks of that clock in a millisecond.
    pub clock: Option<(u32, u32)>,
    /// The earliest that it can have been sent, by the meter's clock.
    pub made: Instant,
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
        let sample = Self { source: 0, bits: 29, ..Self::numbered(kind, sent_at, packet)? };
        let is_short = sample.sequence >> 30 == 0;
        Some(if is_short { Self { sequence: sample.sequence >> 16, bits: 14, ..sample } } else { sample })
    }

    /// Of media that begins with a sequence number of four bytes, and then two that name its sender's run.
    pub fn numbered(kind: Kind, sent_at: Instant, packet: &[u8]) -> Option<Self> {
        let (&number, rest) = packet.split_first_chunk().filter(|_| kind.is_media())?;
        Some(Self {
            kind,
            source: rest.first_chunk().map_or(0, |&run| u16::from_be_bytes(run).into()),
            sequence: u32::from_be_bytes(number),
            bits: 16,
            clock: None,
            made: sent_at,
            sent_at,
            bytes: packet.len(),
        })
    }

    fn is_video(&self) -> bool {
        self.kind != Kind::Audio
    }
}

/// Measures one party's audio and video as they pass.
#[derive(Debug, Default)]
pub struct Meter {
    /// Of audio, and of video.
    tallies: [Tally; 2],
    /// The series of each kind that was heard last.
    latest: [Series; 2],
    others: Vec<Series>,
    last_arrival: Option<Instant>,
    last_audio: Instant,
    /// When audio last came after a pause, and how many packets of it had come before.
    resumed: (Instant, u32),
    final_silence: Span,
    /// When the first audio came.
    first_audio: Option<Instant>,
    /// The sender of its audio has paused.
    has_paused: bool,
    /// See [`Self::of_held`].
    was_held: bool,
    /// See [`Reception::possible_freeze_ms`].
    possible_freeze_ms: Option<NonZeroU32>,
    /// See [`Self::restart_ms`].
    restart_ms: u32,
    /// See [`Self::note_handshake`].
    last_handshake: Instant,
    /// The loss and the gaps across handshakes, of audio and of video. A usual packet does not read them.
    handshakes: Option<Box<[Tally; 2]>>,
}

impl Meter {
    /// A meter that goes on from the totals of an `earlier` one.
    pub fn after(earlier: Reception) -> Self {
        let Reception { audio, video, possible_freeze_ms, .. } = earlier;
        Self { tallies: [audio, video], possible_freeze_ms, ..Self::default() }
    }

    /// A meter for packets that their sender's TURN server has held until the call was admitted. That wait was part of the
    /// call's set-up, so no time before the first audio came makes a packet slow.
    pub fn of_held() -> Self {
        Self { was_held: true, ..Self::default() }
    }

    /// Notes an arrival. Returns whether it counted, which a duplicate or a late packet does not.
    pub fn note(&mut self, now: Instant, sample: Sample) -> bool {
        if now - sample.sent_at > LIFETIME {
            return false;
        }
        let latest = &mut self.latest[usize::from(sample.is_video())];
        if latest.is_followed_by(&sample) && !latest.may_be_probes(&sample) {
            self.count(now, &sample, Some(1), false)
        } else {
            self.search_and_count(now, &sample)
        }
    }

    #[inline(never)]
    fn search_and_count(&mut self, now: Instant, sample: &Sample) -> bool {
        let (kind, is_followed) = (usize::from(sample.is_video()), self.turn_to_series_of(now, sample));
        let is_probe = self.is_probe(kind, sample);
        self.count(now, sample, is_followed.then(|| self.latest[kind].step_to(sample)), is_probe)
    }

    /// Counts a packet whose number is a `step` from the latest series' highest, unless it has begun that series. This is
    /// inlined so that the usual packet, whose step is 1, pays for no other case.
    #[inline(always)]
    fn count(&mut self, now: Instant, sample: &Sample, step: Option<i32>, is_probe: bool) -> bool {
        let kind = usize::from(sample.is_video());
        let (tally, mut unweighed) = (&mut self.tallies[kind], Tally::default());
        let series = &mut self.latest[kind];
        let (lost, silence_ms) = (tally.lost, millis(now - series.arrived));
        let harmed = match &mut self.handshakes {
            _ if is_probe => &mut unweighed,
            Some(handshakes) if series.arrived <= self.last_handshake => &mut handshakes[kind],
            _ => &mut *tally,
        };
        if step.is_some_and(|step| !series.note(now, sample, step, harmed)) {
            return false;
        }
        if tally.lost > lost
            && sample.is_video()
            && (AUDIBLE_GAP_MS..(tally.lost - lost + 1).saturating_mul(SLOWEST_VIDEO_MS))
                .contains(&silence_ms)
            && series.has_flowed()
        {
            self.possible_freeze_ms = self.possible_freeze_ms.max(NonZeroU32::new(silence_ms));
        }
        if !sample.is_video() && now >= std::mem::replace(&mut self.last_audio, now) + PAUSE {
            self.resumed = (now, tally.received);
        }
        if !sample.is_video() {
            self.first_audio.get_or_insert(now);
            self.has_paused |= self.latest[0].has_paused;
        }
        let released = self.first_audio.filter(|_| self.was_held);
        let slow = u32::from(now - sample.sent_at.max(released.unwrap_or_default()) >= SLOW);
        tally.bytes = tally.bytes.saturating_add(sample.bytes as u64);
        (tally.received, tally.slow) = (tally.received.saturating_add(1), tally.slow.saturating_add(slow));
        self.last_arrival = Some(now);
        true
    }

    /// Whether a packet is of a lesser stream that looks like a browser's probes, which are resends and padding. Edges drop
    /// the surplus, and take some for audio, so its numbers show no real loss.
    fn is_probe(&mut self, kind: usize, sample: &Sample) -> bool {
        let may_be_probes = self.latest[kind].may_be_probes(sample);
        let (series, mut all) = (&self.latest[kind], self.others.iter().chain(&self.latest));
        may_be_probes && all.any(|it| it.is_video == sample.is_video() && it.advance > series.advance)
    }

    /// Makes the series that is nearest to a packet the latest. Returns false if the packet has to begin a new one.
    fn turn_to_series_of(&mut self, now: Instant, sample: &Sample) -> bool {
        let [audio, video] = &mut self.latest;
        let (latest, of_other_kind) = if sample.is_video() { (video, audio) } else { (audio, video) };
        let distance = latest.distance_to(now, sample);
        if distance == Some(0) {
            return true;
        }
        let candidates = self.others.iter_mut().chain([of_other_kind]);
        let candidates = candidates.filter_map(|it| Some((it.distance_to(now, sample)?, it)));
        let nearer = candidates.filter(|(other, _)| distance.is_none_or(|it| *other < it));
        if let Some((_, nearest)) = nearer.min_by_key(|(distance, it)| (*distance, now - it.arrived)) {
            std::mem::swap(latest, nearest);
            return true;
        }
        if distance.is_none() {
            let former = std::mem::replace(latest, Series::beginning_with(now, sample));
            if !sample.is_video() && !former.is_empty() {
                self.restart_ms = self.restart_ms.max(millis(now - self.last_audio));
            }
            if self.others.len() < MOST_OTHERS {
                self.others.extend(Some(former).filter(|it| !it.is_empty()));
            } else if let Some(oldest) = self.others.iter_mut().min_by_key(|it| it.arrived) {
                *oldest = former;
            }
        }
        distance.is_some()
    }

    /// Starts again from the next packet, so that nothing until then counts as a gap or a loss.
    pub fn skip(&mut self) {
        self.latest = Default::default();
        self.others.clear();
    }

    /// Notes a packet of a DTLS handshake from the sender. A browser goes on numbering its packets, and sends none, while
    /// it makes a new one. So a gap around it says nothing of the way to this meter.
    pub fn note_handshake(&mut self, now: Instant) {
        self.handshakes.get_or_insert_default();
        self.last_handshake = now;
    }

    /// The totals without the loss and the gaps around handshakes, if there has been one.
    pub fn besides_handshakes(&self) -> Option<Reception> {
        let [audio, video] = self.tallies;
        self.handshakes.is_some().then_some(Reception { audio, video, ..Reception::default() })
    }

    /// The longest time without audio that a new stream has ended. The sender had either paused, or been away.
    pub fn restart_ms(&self) -> u32 {
        self.restart_ms
    }

    /// Notes a silence that lasted until the call ended.
    pub fn note_silence(&mut self, silence: Span) {
        self.final_silence = silence;
    }

    /// For how long nothing has counted, if anything has.
    pub fn idle(&self, now: Instant) -> Option<Span> {
        self.last_arrival.map(|at| now - at)
    }

    /// From when the first audio came to when the last did.
    pub fn audio_time(&self) -> Option<RangeInclusive<Instant>> {
        Some(self.first_audio?..=self.last_audio)
    }

    /// Whether the sender has paused its audio, as one does that is muted or sends no silence.
    pub fn has_paused(&self) -> bool {
        self.has_paused
    }

    /// The time between two packets of the latest audio, while it is being sent.
    pub fn packet_ms(&self) -> u32 {
        self.latest[0].packet_ms()
    }

    /// How many packets of audio had come by a recent `time`, given their `count` at an `earlier` one.
    pub fn audio_by(&self, time: Instant, (earlier, count): (Instant, u32)) -> u32 {
        let packets = |span: Span| millis(span) / self.packet_ms();
        match self.resumed {
            (resumed, before) if resumed > time => before.min(count.saturating_add(packets(time - earlier))),
            _ => count.max(self.tallies[0].received.saturating_sub(packets(self.last_audio - time))),
        }
    }

    /// The totals so far.
    pub fn reception(&self) -> Reception {
        let around = self.handshakes.as_deref().copied().unwrap_or_default();
        let [audio, video] = [0, 1].map(|kind| self.tallies[kind].then(around[kind]));
        let possible_freeze_ms = self.possible_freeze_ms.filter(|_| video.worst_gap_ms < AUDIBLE_GAP_MS);
        let mut totals = Reception { audio, video, final_silence_ms: 0, possible_freeze_ms };
        totals.note_silence(self.final_silence);
        totals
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
    fn a_gap_has_its_length_with_long_packets_and_sparse_ones_are_not_taken_for_long() {
        for (ms, gap) in [(20, 160), (40, 320), (60, 480), (120, 960), (400, 160)] {
            let sent = |it: u16| u64::from(it) * ms + if it > 25 { 5_000 } else { 0 };
            let packets = Vec::from_iter((0..10).chain(17..30).map(|it| (it, sent(it), sent(it) + 50)));
            assert_eq!(audio(&packets), [23, 7, gap]);
        }
    }

    #[test]
    fn a_senders_jitter_does_not_lengthen_packets_that_have_a_clock() {
        let mut meter = Meter::default();
        for (number, sent) in (0u32..).zip([0, 20, 40, 67, 94]) {
            let sample = Sample::numbered(Kind::Audio, at(sent), &number.to_be_bytes()).unwrap();
            meter.note(at(sent), Sample { clock: Some((number * 960, 48)), ..sample });
        }
        assert_eq!(meter.packet_ms(), 20);
    }

    #[test]
    fn probes_that_are_numbered_among_audio_and_dropped_are_no_loss_of_audio() {
        let mut meter = Meter::default();
        // Five probes follow each packet from the tenth on, and the 20th and 21st packets are lost.
        for packet in (0..20).chain(22..30u32) {
            let number = packet + 5 * packet.saturating_sub(10);
            let sample =
                Sample::numbered(Kind::Audio, at(u64::from(packet) * 20), &number.to_be_bytes()).unwrap();
            meter.note(sample.sent_at, Sample { clock: Some((packet * 960, 48)), ..sample });
        }
        assert_eq!(meter.reception().audio.lost, 2);
    }

    #[test]
    fn a_reordered_packet_counts_once_and_a_late_one_is_lost() {
        assert_eq!(audio(&[(65_535, 0, 50), (1, 40, 90), (0, 20, 95), (0, 20, 99), (1, 40, 99)]), [3, 0, 40]);
        assert_eq!(audio(&[(1, 0, 50), (2, 20, 421), (3, 40, 430)]), [2, 1, 380]);
    }

    #[test]
    fn a_packet_from_before_the_first_counts_and_hides_no_loss() {
        assert_eq!(audio(&[(5, 80, 100), (7, 120, 140), (4, 60, 145), (4, 60, 146)]), [3, 1, 40]);
    }

    #[test]
    fn a_sender_that_restarts_has_lost_nothing() {
        assert_eq!(audio(&[(900, 0, 50), (0, 2_000, 2_050), (1, 2_020, 2_070)]), [3, 0, 20]);
    }

    /// The tally of the library's packets of one `kind`, given each one's number and when it was sent.
    fn sealed(kind: Kind, packets: impl Iterator<Item = (u32, u64)>) -> [u32; 3] {
        let mut meter = Meter::default();
        for (number, sent) in packets {
            let is_short = kind == Kind::Audio && number > 32 && number % 32 != 0;
            let head = if is_short { (number & 0x3fff) << 16 } else { 1 << 30 | number };
            meter.note(at(sent + 50), Sample::sealed(kind, at(sent), &head.to_be_bytes()).unwrap());
        }
        let Tally { received, lost, worst_gap_ms, .. } = meter.tallies[usize::from(kind == Kind::Video)];
        [received, lost, worst_gap_ms]
    }

    #[test]
    fn a_restart_is_no_loss_after_any_number_of_packets() {
        for kind in [Kind::Audio, Kind::Video] {
            for count in [1_000, 13_385, 14_000, 16_383, 16_384, 63_000] {
                let packets = (0..count).chain(0..500).zip((0..).step_by(20));
                assert_eq!(sealed(kind, packets), [count + 500, 0, 20], "{kind:?} {count}");
            }
        }
    }

    #[test]
    fn two_runs_that_send_at_once_lose_nothing() {
        let packets = (0..400).flat_map(|it| [(it + 700, u64::from(it) * 20), (it, u64::from(it) * 20 + 5)]);
        assert_eq!(sealed(Kind::Audio, packets), [800, 0, 20]);
    }

    #[test]
    fn a_long_outage_is_lost_and_a_leap_in_the_numbers_is_not() {
        let outage = (0..500).chain(4_500..5_000).map(|it| (it, u64::from(it) * 5));
        assert_eq!(sealed(Kind::Video, outage), [1_000, 4_000, 20_005]);
        let leap = (0..500).chain(20_500..21_000).zip((0..).step_by(5));
        assert_eq!(sealed(Kind::Video, leap), [1_000, 0, 5]);
    }

    #[test]
    fn a_silence_of_video_that_its_few_losses_do_not_explain_may_be_a_freeze() {
        let freeze = |before: u32, lost: u32, silence_ms: u64| {
            let mut meter = Meter::default();
            let resumed = (0..9).map(|it| (before + lost + it, u64::from(before - 1 + it) * 10 + silence_ms));
            for (number, sent) in (0..before).map(|it| (it, u64::from(it) * 10)).chain(resumed) {
                meter.note(at(sent), Sample::numbered(Kind::Video, at(sent), &number.to_be_bytes()).unwrap());
            }
            Meter::after(meter.reception()).reception().possible_freeze_ms.map_or(0, NonZeroU32::get)
        };
        assert_eq!([freeze(100, 5, 770), freeze(100, 2, 20_000)], [770, 0]);
        // A pause, a short loss, a certain gap, and a burst of probes.
        assert_eq!(
            [freeze(100, 0, 770), freeze(100, 5, 190), freeze(100, 50, 770), freeze(20, 5, 770)],
            [0; 4]
        );
    }

    #[test]
    fn packing_loses_nothing() {
        let tally = Tally { bytes: 1, received: 2, lost: 3, slow: 0, worst_gap_ms: 5 };
        for video in [Tally::default(), Tally { slow: 4, ..tally }] {
            let possible_freeze_ms = NonZeroU32::new(video.slow);
            let packed =
                Packed(Reception { audio: tally, video, final_silence_ms: video.lost, possible_freeze_ms });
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
