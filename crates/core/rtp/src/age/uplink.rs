//! Finds how long a stock client's packets wait in a queue on its uplink, from their RTP timestamps.
//!
//! A packet's arrival less its timestamp is constant while nothing waits, so whatever is above the least is a wait. But
//! a sender may also let its timestamps stand still. So while there seems to be a wait the client is challenged, and an
//! echo, which has been through the same queue, says how much of it is real.
//!
//! Timestamps can't show a queue that a stream was already in when it came here, as after a change of edge. But a packet
//! that follows an echo was sent after that echo's challenge. So a stream begins as old as that, until the next echo.
//! The same bound dates any packet whose timestamp is of no use, such as a B-frame's.

use wire::prefetch::Pass;
use wire::{Instant, Span};

use crate::packet::{Header, OPUS_KHZ, TELEPHONE_KHZ, VIDEO_KHZ};

/// A shorter wait needs no challenge: it is jitter.
pub const NOTABLE: Span = Span::from_millis(40);

/// Packets of Opus are usually this long, or a multiple.
const OPUS_PACKET: Span = Span::from_millis(20);

/// Any other stream's rate is measured, for at least this long, and is one of these.
const MEASURING: Span = Span::from_millis(300);
const RATES_KHZ: [u64; 5] = [8, 16, 32, OPUS_KHZ, VIDEO_KHZ];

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
        let Some(header @ Header { ssrc, sequence, timestamp, .. }) = Header::of(packet) else {
            return Span::ZERO;
        };
        let Some(stream) = self.streams.iter_mut().find(|it| it.ssrc == ssrc) else { return Span::ZERO };
        let behind = stream.sequence.wrapping_sub(sequence).cast_signed();
        let khz = stream.rate().unwrap_or(header.usual_khz());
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

    /// Prefetches what [`Self::wait`] will need.
    pub fn prefetch(&self, pass: Pass) {
        pass.fetch(&self.streams[..]);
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
            stream.echoed = Some(stream.echoed.map_or(queue, |before| (before + fall).min(queue)));
        }
    }

    fn follow(&mut self, arrived: Instant, packet: &[u8], is_video: bool, longest: Option<Span>) -> Span {
        let Some(header @ Header { ssrc, sequence, timestamp, .. }) = Header::of(packet) else {
            return Span::ZERO;
        };
        self.streams.retain(|it| it.ssrc != ssrc || !it.is_out_of_step(arrived, sequence, timestamp));
        match self.streams.iter_mut().find(|it| it.ssrc == ssrc) {
            Some(stream) if stream.is_mixed(sequence, timestamp) => return self.bound(arrived, longest),
            Some(stream) => {
                stream.step(arrived, (sequence, timestamp), is_video, header.is_telephone(), longest);
                return stream.wait;
            }
            None => {}
        }
        // An SFU sends more streams than are followed. If they replaced each other, none would stay long enough to be dated.
        if self.streams.len() == MOST_STREAMS && self.streams.iter().all(|it| arrived < it.arrived + PAUSE) {
            return self.bound(arrived, longest);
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
mod tests;
