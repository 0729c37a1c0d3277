//! Finds how long a stock client's packets wait in a queue on its uplink, from their RTP timestamps.
//!
//! A packet's arrival less its timestamp is constant while nothing waits, so whatever is above the least is a wait. But
//! a sender may also let its timestamps stand still. So while there seems to be a wait the client is challenged, and an
//! echo, which has been through the same queue, says how much of it is real.
//!
//! Timestamps can't show a queue that a stream was already in when it came here, as after a change of edge. But a packet
//! that follows an echo was sent after that echo's challenge. So a stream begins as old as that, until the next echo.
//! The same bound dates any packet whose timestamp is of no use, such as a B-frame's.

use crate::{Instant, Span};

/// A shorter wait needs no challenge: it is jitter.
pub const NOTABLE: Span = Span::from_millis(40);

/// Video always counts 90 kHz, and Opus 48 (RFC 7587), usually in packets of 20 ms or a multiple.
const VIDEO_KHZ: u64 = 90;
const OPUS_KHZ: u64 = 48;
const OPUS_PACKET: Span = Span::from_millis(20);

/// Any other stream's rate is measured, for at least this long, and is one of these.
const MEASURING: Span = Span::from_millis(300);
const RATES_KHZ: [u64; 5] = [8, 16, 32, OPUS_KHZ, VIDEO_KHZ];

/// The rate of G.711, G.722, G.729 and their comfort noise, which have fixed payload types (RFC 3551).
pub const TELEPHONE_KHZ: u64 = 8;

/// Whether an RTP `packet` has one of those types.
pub fn is_telephone(packet: &[u8]) -> bool {
    packet.get(1).is_some_and(|kind| matches!(kind & 0x7f, 0 | 8 | 9 | 13 | 18))
}

/// The rate of the timestamps of a `packet` of audio, if its stream has not been measured.
pub fn usual_khz(packet: &[u8]) -> u64 {
    if is_telephone(packet) { TELEPHONE_KHZ } else { OPUS_KHZ }
}

/// A longer silence, or step of the timestamps, says nothing of the rate.
const PAUSE: Span = Span::from_millis(150);

/// A queue that keeps its order falls by no more than the time between two challenges, which is less than this
/// while they follow one.
pub const DRAINING: Span = Span::from_millis(100);

/// A packet may have been overtaken by so many others. It may have been by more if its stream has had its timestamp.
pub const MOST_OVERTAKING: i16 = 4_096;

/// No sender resends a packet after this long, so one that is older has been overtaken, even if the numbers have wrapped.
const OLDEST_RESENT: Span = Span::from_secs(10);

/// But a stream has begun again if such a packet's number is ahead by at most this, too soon for them to have wrapped.
const JUST_AHEAD: i16 = 100;

/// A stream that has had only such packets for this long has begun again.
pub const RESTART: Span = Span::from_secs(1);

/// Audio that has been silent for this long says nothing of the present queue. Muted Opus sends a packet every 400 ms.
const STOPPED: Span = Span::from_millis(500);

/// The most SSRCs followed: audio, three video layers and their retransmissions, and one more.
pub const MOST_STREAMS: usize = 8;

/// One client's streams.
#[derive(Clone, Default)]
pub struct Uplink {
    streams: Vec<Stream>,
    /// The queue that the latest echo met.
    queue: Span,
}

#[derive(Clone, Default)]
struct Stream {
    ssrc: u32,
    /// Those of its newest packet.
    sequence: u16,
    timestamp: u32,
    arrived: Instant,
    /// How far its timestamps, and its numbers, have gone since its first packet.
    ticks: u64,
    numbers: u64,
    /// Its rate, if that needs no measuring; and else so many ticks in so long.
    khz: Option<u64>,
    measured: (u64, Span),
    /// Its wait at each of `RATES_KHZ`, and at the one that counts.
    waits: [Span; RATES_KHZ.len()],
    wait: Span,
    /// The shortest queue that an echo has met since its newest packet.
    echoed: Option<Span>,
    /// The part of its wait that its own timestamps have shown, without what was assumed when it began.
    shown: Span,
    /// Since when only packets have come that its newest has overtaken.
    behind_since: Option<Instant>,
}

impl Uplink {
    /// How much longer a `packet` has waited than the newest of its stream, if that has overtaken it, or is the same.
    /// It must be asked before [`Self::wait`].
    pub fn lag(&mut self, arrived: Instant, packet: &[u8]) -> Span {
        let Some((ssrc, sequence, timestamp)) = header(packet) else { return Span::ZERO };
        let Some(stream) = self.streams.iter_mut().find(|it| it.ssrc == ssrc) else { return Span::ZERO };
        let behind = stream.sequence.wrapping_sub(sequence).cast_signed();
        let khz = stream.rate().unwrap_or(usual_khz(packet));
        let is_behind = |&ticks: &u64| {
            (0..MOST_OVERTAKING).contains(&behind)
                || (ticks <= stream.ticks && (behind > 0 || Span(ticks * 1_000 / khz) >= OLDEST_RESENT))
        };
        let ticks = u64::try_from(stream.timestamp.wrapping_sub(timestamp).cast_signed()).ok();
        // Until it has shown a rate it may be other data that looks like RTP, unless its numbers and timestamps agree.
        let is_timed = |&ticks: &u64| {
            let most = u64::try_from(behind).unwrap_or(0) * PAUSE.0 * khz / 1_000;
            stream.rate().is_some() || (1..=most).contains(&ticks)
        };
        let Some(ticks) = ticks.filter(is_behind).filter(is_timed) else {
            stream.behind_since = None;
            return Span::ZERO;
        };
        let lag = arrived - stream.arrived + Span(ticks * 1_000 / khz);
        let may_have_wrapped = ticks.saturating_mul(stream.numbers) >> 15 >= stream.ticks;
        let goes_on = (-JUST_AHEAD..0).contains(&behind) && !may_have_wrapped;
        if goes_on || arrived > *stream.behind_since.get_or_insert(arrived) + RESTART {
            self.streams.retain(|it| it.ssrc != ssrc);
        }
        if goes_on { Span::ZERO } else { lag }
    }

    /// How long a `packet` that `arrived` then has waited. It has been in the same queue as the audio before it.
    ///
    /// `longest` is the most that it can have waited, by the latest echo, if there has been one.
    pub fn wait(&mut self, arrived: Instant, packet: &[u8], is_video: bool, longest: Option<Span>) -> Span {
        let own = self.follow(arrived, packet, is_video, longest);
        self.beside_audio(arrived, own)
    }

    /// The same for a packet whose `own` wait is only a guess.
    pub fn beside_audio(&self, arrived: Instant, own: Span) -> Span {
        // Video also waits for its encoder and its pacer, so its own wait counts only as far as audio is overdue.
        self.audio()
            .map_or(own, |audio| own.clamp(audio.wait, audio.wait + (arrived - audio.arrived - OPUS_PACKET)))
    }

    /// How much of the RTT of an echo that has just been taken is known to be a wait on the uplink. That part does not
    /// delay what is sent to the client. Only audio shows it, since video also waits for its encoder and its pacer.
    pub fn wait_of_echo(&self, now: Instant) -> Span {
        self.audio().filter(|it| now < it.arrived + STOPPED).map_or(Span::ZERO, |it| it.shown.min(it.wait))
    }

    /// The stream of audio that was heard last.
    fn audio(&self) -> Option<&Stream> {
        let is_audio = |it: &&Stream| it.rate().is_some_and(|khz| khz < VIDEO_KHZ);
        self.streams.iter().filter(is_audio).max_by_key(|it| it.arrived)
    }

    /// Takes the `round_trip` of an echo, and the path's `least` before it.
    ///
    /// Waits are counted above the least. If that falls, it had a queue in it, in which every stream has waited too.
    ///
    /// The echo may have overtaken packets that are still in a queue of this length, `behind`.
    pub fn on_echo(&mut self, round_trip: Span, least: Span, behind: Span) {
        let (queue, fall) = (round_trip - least, least - round_trip);
        // An echo that has taken a quicker way than the last may have overtaken packets, whose waits it does not limit.
        let last = std::mem::replace(&mut self.queue, queue) + fall;
        let queue = behind.max(if last > queue + DRAINING { last } else { queue });
        for stream in &mut self.streams {
            stream.waits.iter_mut().for_each(|wait| *wait += fall);
            (stream.wait, stream.shown) = (stream.wait.min(queue), stream.shown.min(queue));
            stream.echoed = Some(stream.echoed.map_or(queue, |before| before.min(queue)));
        }
    }

    fn follow(&mut self, arrived: Instant, packet: &[u8], is_video: bool, longest: Option<Span>) -> Span {
        let Some((ssrc, sequence, timestamp)) = header(packet) else { return Span::ZERO };
        self.streams.retain(|it| it.ssrc != ssrc || !it.is_out_of_step(arrived, sequence, timestamp));
        match self.streams.iter_mut().find(|it| it.ssrc == ssrc) {
            Some(stream) if stream.is_mixed(sequence, timestamp) => return self.bound(arrived, longest),
            Some(stream) => {
                stream.step(arrived, (sequence, timestamp), is_video, is_telephone(packet), longest);
                return stream.wait;
            }
            None => {}
        }
        self.streams.sort_by_key(|it| std::cmp::Reverse(it.arrived));
        self.streams.truncate(MOST_STREAMS - 1);
        let wait = self.bound(arrived, longest);
        let waits = [wait; RATES_KHZ.len()];
        self.streams.push(Stream { ssrc, sequence, timestamp, arrived, waits, wait, ..Stream::default() });
        wait
    }

    /// The wait of a packet that can't be dated. It is the `longest` that the last echo allows, but the packet was not
    /// sent before one that has been dated.
    fn bound(&self, arrived: Instant, longest: Option<Span>) -> Span {
        let timed = self.streams.iter().filter(|it| it.rate().is_some());
        timed.map(|it| it.wait + (arrived - it.arrived)).fold(longest.unwrap_or_default(), Span::min)
    }
}

/// The SSRC, the sequence number and the timestamp of an RTP packet.
pub fn header(packet: &[u8]) -> Option<(u32, u16, u32)> {
    let &[128..=191, 0..192 | 224.., s0, s1, t0, t1, t2, t3, a, b, c, d, ..] = packet else { return None };
    Some((
        u32::from_be_bytes([a, b, c, d]),
        u16::from_be_bytes([s0, s1]),
        u32::from_be_bytes([t0, t1, t2, t3]),
    ))
}

impl Stream {
    /// Whether a packet is ahead of its newest by one count, and behind it by the other. Its timestamp then does not say
    /// when it was sent. So it is with a B-frame, a retransmission under a new number, and after a step back.
    fn is_mixed(&self, sequence: u16, timestamp: u32) -> bool {
        let step = sequence.wrapping_sub(self.sequence).cast_signed();
        let ticks = timestamp.wrapping_sub(self.timestamp).cast_signed();
        (step > 0 && ticks < 0) || (step < 0 && ticks > 0)
    }

    /// Whether it must begin anew, since its packets are ahead by one count and behind by the other, so that none is
    /// timed. Its numbers may have wrapped while it was elsewhere, or its timestamps have stepped back.
    fn is_out_of_step(&self, arrived: Instant, sequence: u16, timestamp: u32) -> bool {
        let ticks = timestamp.wrapping_sub(self.timestamp).cast_signed();
        // Video that is not sent in the order of its frames is so too, but not by as much.
        let khz = self.rate().unwrap_or(VIDEO_KHZ);
        let far = if khz < VIDEO_KHZ { RESTART } else { OLDEST_RESENT };
        let is_far = Span(u64::from(ticks.unsigned_abs()) * 1_000 / khz) >= far;
        self.is_mixed(sequence, timestamp)
            && is_far
            && self.behind_since.is_none()
            && arrived >= self.arrived + PAUSE
    }

    fn step(
        &mut self,
        arrived: Instant,
        (sequence, timestamp): (u16, u32),
        is_video: bool,
        is_telephone: bool,
        longest: Option<Span>,
    ) {
        let step = sequence.wrapping_sub(self.sequence).cast_signed();
        // An overtaken packet is dated by its lag.
        let Ok(ticks) = u64::try_from(timestamp.wrapping_sub(self.timestamp).cast_signed()) else { return };
        if step <= 0 {
            return;
        }
        let (interval, sending) = (arrived - self.arrived, |khz| Span(ticks * 1_000 / khz));
        (self.sequence, self.timestamp, self.arrived) = (sequence, timestamp, arrived);
        self.ticks += ticks;
        self.numbers += u64::from(step.unsigned_abs());
        if interval < PAUSE && sending(VIDEO_KHZ) < PAUSE {
            self.measured = (self.measured.0 + ticks, self.measured.1 + interval);
        }
        self.khz = match self.khz {
            // A silence in audio of 8 or 16 kHz may happen to be as long as a packet of Opus.
            Some(OPUS_KHZ) if matches!(ticks, 160 | 240 | 320) => None,
            Some(TELEPHONE_KHZ) if !is_telephone => None,
            None if is_telephone && matches!(ticks, 80 | 160 | 240 | 320) => Some(TELEPHONE_KHZ),
            None if is_video => Some(VIDEO_KHZ),
            None if step == 1 && ticks > 0 && ticks % (20 * OPUS_KHZ) == 0 => Some(OPUS_KHZ),
            khz => khz,
        };
        // Until its rate is known, what may be audio has the highest, at which it has waited longest.
        let khz = self.rate().or((ticks > 0 && sending(TELEPHONE_KHZ) < PAUSE).then_some(OPUS_KHZ));
        // An echo's queue counts for the packet before it only if no others came between. Otherwise the stream may
        // have been elsewhere, while one queue drained and the next began.
        let (before, after) = match self.echoed.take() {
            Some(_) if step > 1 => (None, longest),
            echoed => (echoed, None),
        };
        let at_most = |wait: Span, most: Option<Span>| most.map_or(wait, |most| wait.min(most));
        // A stream that can't be timed keeps its wait until an echo comes, and begins anew after such a gap.
        let has_gap = step > 1 && ticks > 0 && interval >= PAUSE;
        self.wait = longest.map_or(Span::ZERO, |longest| if has_gap { longest } else { self.wait });
        for (rate, wait) in RATES_KHZ.into_iter().zip(&mut self.waits) {
            *wait = at_most(at_most(*wait, before) + interval - sending(rate), after);
            if Some(rate) == khz {
                (self.wait, self.shown) = (*wait, (self.shown + interval - sending(rate)).min(*wait));
            }
        }
    }

    /// A measured rate is rounded up, since a growing queue makes it seem low. Too high a rate only costs challenges.
    fn rate(&self) -> Option<u64> {
        let (ticks, time) = self.measured;
        let is_enough = |&khz: &u64| khz * time.0 >= ticks * 800;
        self.khz.or_else(|| RATES_KHZ.into_iter().find(is_enough).filter(|_| time >= MEASURING && ticks > 0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wait_ms(uplink: &mut Uplink, ms: u64, sequence: u16, timestamp: u32, is_video: bool) -> u64 {
        let ssrc = [is_video.into(); 4];
        let packet = [&[0x80, 96][..], &sequence.to_be_bytes(), &timestamp.to_be_bytes(), &ssrc].concat();
        uplink.wait(Instant(ms * 1_000), &packet, is_video, None).0 / 1_000
    }

    /// The wait after a second on time, and then ten packets at this interval. Each has 20 ms in so many `ticks`.
    fn after_ten(ticks: u32, interval_ms: u64) -> u64 {
        let mut uplink = Uplink::default();
        let arrival = |n: u64| n.min(50) * 20 + n.saturating_sub(50) * interval_ms;
        let waits =
            (0..=60).map(|n| wait_ms(&mut uplink, arrival(n), n as u16, n as u32 * ticks, ticks == 1_800));
        waits.fold(0, |_, wait| wait)
    }

    #[test]
    fn any_stream_that_arrives_more_slowly_than_it_was_sent_has_waited() {
        for ticks in [160, 320, 640, 960, 1_800] {
            assert_eq!([20, 30, 5].map(|interval| after_ten(ticks, interval)), [0, 100, 0], "{ticks}");
        }
    }

    #[test]
    fn g711_is_followed_from_its_first_packet() {
        let mut uplink = Uplink::default();
        let waits = [(0, 0), (1, 20), (2, 540)].map(|(n, ms): (u8, u64)| {
            let packet = [&[0x80, 0, 0, n][..], &(u32::from(n) * 160).to_be_bytes(), &[0; 4]].concat();
            uplink.wait(Instant(ms * 1_000), &packet, false, None).0 / 1_000
        });
        assert_eq!(waits, [0, 0, 500]);
    }

    /// A queue holds the third packet for half a second, and stands.
    #[test]
    fn other_audio_has_waited_even_before_its_rate_is_known() {
        for ticks in [160, 320, 640] {
            let mut uplink = Uplink::default();
            for n in 0..50_u16 {
                let queue = if n < 2 { 0 } else { 500 };
                let wait = wait_ms(&mut uplink, u64::from(n) * 20 + queue, n, u32::from(n) * ticks, false);
                let slack = if n < 20 { u64::from(n) * 17 } else { 0 };
                assert!((queue..=queue + slack).contains(&wait), "packet {n} of {ticks} ticks: {wait}");
            }
        }
    }

    #[test]
    fn a_stream_that_begins_again_is_taken_for_overtaken_for_a_second() {
        let mut uplink = Uplink::default();
        let lags: Vec<_> = (0..200_u16)
            .map(|n| {
                let (arrived, sequence) = (Instant(u64::from(n) * 20_000), n % 100);
                let timestamp = (u32::from(sequence) * 960).to_be_bytes();
                let packet = [&[0x80, 96][..], &sequence.to_be_bytes(), &timestamp, &[0; 4]].concat();
                (uplink.lag(arrived, &packet).0 / 1_000, uplink.wait(arrived, &packet, false, None)).0
            })
            .collect();
        assert_eq!([lags[99], lags[100], lags[150], lags[152], lags[199]], [0, 2_000, 2_000, 0, 0]);
    }

    #[test]
    fn a_stream_whose_timestamps_step_far_back_goes_on() {
        step_back(550);
    }

    #[test]
    #[should_panic(expected = "assertion")]
    fn known_issue_a_step_back_of_a_whole_wrap_costs_a_second() {
        step_back(40_000);
    }

    /// After ten seconds its numbers or its timestamps jump, and a second later its uplink stalls for a second.
    #[test]
    fn a_stream_is_still_timed_after_one_of_its_counts_has_gone_back() {
        for (numbers, frames) in [(33_600, 33_600), (33_600, 0), (0, -3_000), (0, -100)] {
            let (mut uplink, mut wait) = (Uplink::default(), Span::ZERO);
            for n in 0..=550_i32 {
                let (sequence, frame) = if n < 500 { (n, n) } else { (n + numbers, n + frames) };
                let counts = [&sequence.to_be_bytes()[2..], &(frame * 960).to_be_bytes()].concat();
                let packet = [&[0x80, 96][..], &counts, &[0; 4]].concat();
                let arrived = Instant((n + if n == 550 { 50 } else { 0 }) as u64 * 20_000);
                wait = uplink.lag(arrived, &packet) + uplink.wait(arrived, &packet, false, None);
            }
            assert_eq!(wait, Span::from_secs(1), "{numbers} numbers, {frames} frames");
        }
    }

    #[test]
    fn a_b_frame_has_waited_since_the_last_echo_or_the_last_frame_that_was_dated() {
        // Five frames a second. Every eighth is sent ahead of the seven before it.
        let wait = |uplink: &mut Uplink, n: u16, stall_ms: u64, since_echo_ms: u64| {
            let frame = u32::from(n) + if n.is_multiple_of(8) { 8 } else { 0 };
            let packet =
                [&[0x80, 96][..], &n.to_be_bytes(), &(frame * 18_000).to_be_bytes(), &[0; 4]].concat();
            let arrived = Instant((u64::from(n) * 200 + stall_ms) * 1_000);
            uplink.wait(arrived, &packet, true, Some(Span::from_millis(since_echo_ms))).0 / 1_000
        };
        let mut uplink = Uplink::default();
        (0..16).for_each(|n| _ = wait(&mut uplink, n, 0, 0));
        let waits = [(16, 0, 2_000), (17, 0, 2_200), (18, 0, 200), (19, 1_500, 1_700), (24, 500, 1_700)];
        let waits = waits.map(|(n, stall_ms, since_echo_ms)| wait(&mut uplink, n, stall_ms, since_echo_ms));
        assert_eq!(waits, [0, 200, 200, 1_700, 500]);
    }

    /// The stream begins while echoes take a second too long, which may be on their way down. Then its uplink stops.
    #[test]
    fn only_a_wait_that_audio_has_shown_is_known_to_be_on_the_uplink() {
        let (mut uplink, second) = (Uplink::default(), Span::from_secs(1));
        let waits = [(0_u16, 0), (1, 20), (2, 340)].map(|(n, ms)| {
            let counts = [&n.to_be_bytes()[..], &(u32::from(n) * 960).to_be_bytes()].concat();
            uplink.wait(
                Instant(ms * 1_000),
                &[&[0x80, 96][..], &counts, &[0; 4]].concat(),
                false,
                Some(second),
            );
            uplink.on_echo(second, Span::ZERO, Span::ZERO);
            uplink.wait_of_echo(Instant(ms * 1_000)).0 / 1_000
        });
        assert_eq!(waits, [0, 0, 300]);
    }

    fn step_back(packets: u16) {
        let mut uplink = Uplink::default();
        for n in 0..packets + 300 {
            let timestamp = (u32::from(if n < packets + 50 { n } else { n - packets }) * 960).to_be_bytes();
            let packet = [&[0x80, 96][..], &n.to_be_bytes(), &timestamp, &[0; 4]].concat();
            let arrived = Instant(u64::from(n) * 20_000);
            assert_eq!(uplink.lag(arrived, &packet) + uplink.wait(arrived, &packet, false, None), Span::ZERO);
        }
    }

    #[test]
    fn a_packet_is_dated_however_many_have_overtaken_it() {
        let packet =
            |n: u32| [&[0x80, 96][..], &n.to_be_bytes()[2..], &(n * 960).to_be_bytes(), &[0; 4]].concat();
        for count in [5_000, 40_000, 65_540, 70_000] {
            let (mut uplink, at) = (Uplink::default(), |n: u32| Instant(u64::from(n) * 20_000));
            (0..=count).for_each(|n| _ = uplink.wait(at(n), &packet(n), false, None));
            assert_eq!(uplink.lag(at(count), &packet(5)), at(count) - at(5));
        }
    }

    #[test]
    fn one_silence_does_not_make_other_audio_count_as_opus() {
        let (mut uplink, mut wait) = (Uplink::default(), 0);
        for (sequence, frame) in (0..).zip([0].into_iter().chain(6..50)) {
            wait = wait_ms(&mut uplink, u64::from(frame) * 20, sequence, frame * 160_u32, false);
        }
        assert_eq!(wait, 0);
    }

    #[test]
    fn a_new_stream_is_no_older_than_one_that_is_flowing() {
        let mut uplink = Uplink::default();
        (0..3).for_each(|n| _ = wait_ms(&mut uplink, u64::from(n) * 30, n, u32::from(n) * 2_700, true));
        let wait = uplink.wait(
            Instant(70_000),
            &[[0x80, 97, 0, 0], [0; 4], [9; 4]].concat(),
            true,
            Some(Span::from_secs(2)),
        );
        assert_eq!(wait, Span::from_millis(10));
    }

    /// It begins behind a queue, and its next packets say nothing of its rate.
    #[test]
    fn a_new_stream_is_as_old_as_the_last_echo_allows() {
        let (mut uplink, queue) = (Uplink::default(), Span::from_secs(2));
        for (sequence, frame) in [(1_u16, 1_u32), (2, 1), (4, 4), (5, 5), (6, 6)] {
            let packet =
                [&[0x80, 96][..], &sequence.to_be_bytes(), &(frame * 960).to_be_bytes(), &[0; 4]].concat();
            assert_eq!(uplink.wait(Instant(u64::from(frame) * 20_000), &packet, false, Some(queue)), queue);
            uplink.on_echo(queue, Span::ZERO, Span::ZERO);
        }
    }

    /// The stream leaves behind a queue of a second, which drains. It comes back behind another.
    #[test]
    fn an_echo_does_not_hide_the_queue_of_a_stream_that_was_elsewhere_meanwhile() {
        let mut uplink = Uplink::default();
        let wait = |uplink: &mut Uplink, n: u16, queue: u64| {
            wait_ms(uplink, u64::from(n) * 20 + queue, n, u32::from(n) * 960, false)
        };
        assert_eq!([(0, 0), (1, 0), (2, 1_000)].map(|(n, queue)| wait(&mut uplink, n, queue)), [0, 0, 1_000]);
        uplink.on_echo(Span::ZERO, Span::ZERO, Span::ZERO);
        assert_eq!(wait(&mut uplink, 500, 900), 900);
    }

    /// The stream begins while the least RTT is a second. That queue drains while it is elsewhere, and another begins.
    #[test]
    fn a_stream_has_waited_for_as_long_as_the_least_round_trip_falls() {
        let mut uplink = Uplink::default();
        let wait = |uplink: &mut Uplink, n: u16, queue: u64| {
            wait_ms(uplink, u64::from(n) * 20 + queue, n, u32::from(n) * 960, false)
        };
        assert_eq!([0, 1].map(|n| wait(&mut uplink, n, 1_000)), [0, 0]);
        uplink.on_echo(Span::ZERO, Span::from_secs(1), Span::ZERO);
        assert_eq!(wait(&mut uplink, 500, 700), 700);
    }

    #[test]
    fn an_echo_that_has_overtaken_packets_does_not_shorten_their_wait() {
        let mut uplink = Uplink::default();
        let wait = |uplink: &mut Uplink, n: u16, queue: u64| {
            wait_ms(uplink, u64::from(n) * 20 + queue, n, u32::from(n) * 960, false)
        };
        assert_eq!([(0, 0), (1, 0), (2, 900)].map(|(n, queue)| wait(&mut uplink, n, queue)), [0, 0, 900]);
        [900, 0]
            .into_iter()
            .for_each(|queue| uplink.on_echo(Span::from_millis(queue), Span::ZERO, Span::ZERO));
        assert_eq!(wait(&mut uplink, 3, 900), 900);
        uplink.on_echo(Span::ZERO, Span::ZERO, Span::ZERO);
        assert_eq!(wait(&mut uplink, 4, 900), 0);
    }

    #[test]
    fn an_overtaken_packet_is_dated_before_its_streams_rate_is_known() {
        let packet = |n: u8| [&[0x80, 96, 0, n][..], &(u32::from(n) * 960).to_be_bytes(), &[0; 4]].concat();
        let mut uplink = Uplink::default();
        uplink.wait(Instant(0), &packet(30), false, None);
        assert_eq!(uplink.lag(Instant(0), &packet(0)), Span::from_millis(600));
    }

    #[test]
    fn video_has_waited_only_as_long_as_audio_is_overdue() {
        let waits = [0, 25].map(|more_audio: u16| {
            let mut uplink = Uplink::default();
            wait_ms(&mut uplink, 0, 0, 0, true);
            (0..=1 + more_audio)
                .for_each(|n| _ = wait_ms(&mut uplink, u64::from(n) * 20, n, u32::from(n) * 960, false));
            wait_ms(&mut uplink, 530, 1, 2_700, true)
        });
        assert_eq!(waits, [490, 0]);
    }
}
