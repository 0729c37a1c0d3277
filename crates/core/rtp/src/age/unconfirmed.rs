//! Finds how long a client's packets were held up on their way here, from their RTP timestamps.
//!
//! A packet that follows a silence has waited for as much of it as its timestamp does not explain. But the sender may
//! have let its timestamps stand still, and this is for a client that answers no challenge with which to tell. So such a
//! wait counts only while it drains, as it does when the packets that were held behind the first come in a rush. One
//! that has grown little by little counts for as long as it stands, or until the client is seen to answer promptly.

use wire::{Instant, Span};

use crate::classifier::AUDIO_TICKS;
use crate::packet::{Header, OPUS_KHZ, TELEPHONE_KHZ, VIDEO_KHZ};

/// Other audio than a telephone's is taken to count 48 kHz, as Opus does (RFC 7587), until it shows another rate.
const RATES_KHZ: [u64; 6] = [8, 12, 16, 24, 32, OPUS_KHZ];

/// Audio whose packets are a multiple of 441 ticks long counts 44.1 kHz, or a half or a quarter of that. Its ticks are
/// scaled to 48 kHz.
const COMPACT_DISC: (u64, u64) = (441, 480);

/// A rate gets a vote for each period in which the timestamps have kept within a tenth of it.
const PERIOD: Span = Span::from_millis(300);

/// Opus in a growing queue seems to have a lower rate. So packets of its usual length begin with so many votes for it.
const HEAD_START: u32 = 8;

/// Packets of audio are this long, or a multiple.
const SHORTEST_PACKET: Span = Span::from_millis(10);

/// Packets of audio are seldom longer, and a telephone's keys are further apart.
const USUAL_PACKETS: Span = Span::from_millis(60);

/// A smaller change of the wait is jitter.
const JITTER: Span = Span::from_millis(10);

/// A wait that has not fallen for this long is forgiven.
const PATIENCE: Span = Span::from_millis(100);

/// A sender's clock may be slow by one part in this many. A wait that grows no faster is forgiven.
const DRIFT: u64 = 1_000;

/// Video whose timestamps have fallen this far behind does not keep time. No more than a second beyond it is remembered.
const MOST_LAG: Span = Span::from_secs(5);

/// One pause adds no more than this to that lag, since the sender may have been muted, or its uplink stopped.
const MOST_LAG_AT_ONCE: Span = Span::from_secs(3);

/// Frames that are sent out of order (B-frames) are no further behind than this. More is a step back of the timestamps.
const MOST_REORDERING: Span = Span::from_secs(1);

/// A stream that has been silent for this long gives way to another.
const ENDED: Span = Span::from_secs(5);

/// One client's audio and video.
#[derive(Default)]
pub struct Unconfirmed {
    audio: Audio,
    video: Video,
    /// When the last RTP packet arrived.
    arrived: Instant,
}

/// Video also waits for its pacer, which never stops. So only a wait that began with a stop of all streams counts.
#[derive(Default)]
struct Video {
    /// Its timestamps have moved. Until then they tell nothing of a wait.
    has_clock: bool,
    /// How far they have fallen behind three quarters of their pace.
    lag: Span,
    /// The SSRC and timestamp of the latest, and when it arrived.
    latest: Option<(u32, u32, Instant)>,
    /// How far the latest timestamp is behind the highest, and the furthest that any has been.
    behind: Span,
    reordering: Span,
    /// The stop with which its wait began.
    stop: Span,
    wait: Span,
    /// The wait when it began or last fell, and when that was.
    mark: (Span, Instant),
}

#[derive(Default)]
struct Audio {
    /// The SSRC, sequence number and timestamp of the newest audio, and when it arrived.
    newest: Option<(u32, u16, u32, Instant)>,
    rate: Rate,
    is_followed: bool,
    /// The newest came long after the one before it.
    is_sparse: bool,
    wait: Span,
    /// The wait when it began or last fell, and when that was.
    mark: (Span, Instant),
    /// The wait that has grown in steps of under `PATIENCE`.
    standing: Span,
    /// How much more of it has been taken for drift, since the last answer.
    drift: Span,
}

/// The rate of one payload type's timestamps. One that is too high would silence it, so none is ever final.
#[derive(Default)]
struct Rate {
    kind: u8,
    is_telephone: bool,
    /// What counts until there is a vote: the rate that it last kept, or that of the type before it.
    guess: Option<u64>,
    /// The type before it had a lower rate than Opus. So it may be a telephone's keys, whose steps are of any length.
    follows_lower: bool,
    /// The ticks and the time of this period so far.
    period: (u64, Span),
    /// The shortest step of the timestamps.
    shortest: Option<u64>,
    votes: [u32; RATES_KHZ.len()],
}

impl Rate {
    fn of(header: Header) -> Self {
        Self { kind: header.payload_type, is_telephone: header.is_telephone(), ..Self::default() }
    }

    fn note(&mut self, ticks: u64, interval: Span) {
        self.shortest = self.shortest.into_iter().chain([ticks]).filter(|&it| it > 0).min();
        self.period = (self.period.0 + self.scaled(ticks), self.period.1 + interval);
        let (ticks, time) = self.period;
        let is_kept = |khz: u64| ticks > 0 && (ticks * 1_000 / khz).abs_diff(time.0) <= time.0 / 10;
        self.guess = RATES_KHZ.into_iter().find(|&khz| is_kept(khz)).or(self.guess);
        if time >= PERIOD {
            self.period = Default::default();
            for (khz, votes) in RATES_KHZ.into_iter().zip(&mut self.votes) {
                *votes += u32::from(is_kept(khz));
            }
        }
    }

    fn scaled(&self, ticks: u64) -> u64 {
        let (from, to) = COMPACT_DISC;
        if self.shortest.is_some_and(|it| it.is_multiple_of(from)) { ticks * to / from } else { ticks }
    }

    fn is_like_audio(&self) -> bool {
        self.shortest.is_some_and(|ticks| ticks * 1_000 / self.khz() <= USUAL_PACKETS.0)
    }

    fn is_like_opus(&self) -> bool {
        !self.follows_lower && self.shortest.is_some_and(|ticks| ticks.is_multiple_of(20 * OPUS_KHZ))
    }

    /// The rate with the most votes, and in a tie the lower.
    fn khz(&self) -> u64 {
        if self.is_telephone {
            return TELEPHONE_KHZ;
        }
        let start = |khz| if khz == OPUS_KHZ && self.is_like_opus() { HEAD_START } else { 0 };
        let rates = RATES_KHZ.into_iter().zip(self.votes).map(|(khz, votes)| (khz, votes + start(khz)));
        rates
            .rev()
            .filter(|it| it.1 > 0)
            .max_by_key(|it| it.1)
            .map(|it| it.0)
            .or(self.guess)
            .unwrap_or(OPUS_KHZ)
    }
}

impl Unconfirmed {
    /// The client has answered a request so much `later` than in its usual RTT. Whatever more its audio has seemed to
    /// wait came from a slow clock.
    pub fn on_answer(&mut self, later: Span) {
        self.audio.standing = (self.audio.standing + std::mem::take(&mut self.audio.drift)).min(later);
    }

    /// How long a `packet` that `arrived` then has waited. All streams have been in the same queue.
    pub fn wait(&mut self, arrived: Instant, packet: &[u8], is_audio: bool) -> Span {
        let Some(header @ Header { ssrc, sequence, timestamp, .. }) = Header::of(packet) else {
            return Span::ZERO;
        };
        let Self { audio, video, .. } = self;
        for (wait, mark) in [(&mut audio.wait, &mut audio.mark), (&mut video.wait, &mut video.mark)] {
            if arrived >= mark.1 + PATIENCE {
                (*wait, *mark) = (Span::ZERO, (Span::ZERO, arrived));
            }
        }
        let stop = arrived - std::mem::replace(&mut self.arrived, arrived);
        // The end of a long rush of audio is classified as video.
        let is_of_audio = audio.newest.is_some_and(|it| it.0 == ssrc);
        let is_video = match is_of_audio {
            true => !audio.is_followed && (!is_audio || audio.is_thin_video()),
            false => !is_audio,
        };
        if is_video {
            video.on_packet(arrived, ssrc, timestamp, stop);
        }
        if is_audio || is_of_audio {
            audio.on_packet(arrived, ssrc, sequence, timestamp, Rate::of(header), stop);
        }
        audio.wait.max(audio.standing).max(video.longest_wait())
    }
}

impl Video {
    /// A frame that is sent ahead of others seems to have waited less than it has: by their number, and one more.
    fn longest_wait(&self) -> Span {
        let error = if self.wait > Span::ZERO { self.reordering * 2 } else { Span::ZERO };
        self.wait.max((self.wait + error).min(self.stop))
    }

    /// No packet of any stream has come for the length of `stop`.
    fn on_packet(&mut self, arrived: Instant, ssrc: u32, timestamp: u32, stop: Span) {
        let latest = self.latest.filter(|it| it.0 == ssrc);
        if latest.is_some() || self.latest.is_none_or(|it| arrived > it.2 + ENDED) {
            self.latest = Some((ssrc, timestamp, arrived));
        }
        let Some((_, last_timestamp, last_arrived)) = latest else { return };
        let sending =
            i64::from(timestamp.wrapping_sub(last_timestamp).cast_signed()) * 1_000 / VIDEO_KHZ as i64;
        let wait = Span((self.wait + (arrived - last_arrived)).0.saturating_add_signed(-sending));
        let behind = Span(self.behind.0.saturating_add_signed(-sending));
        self.behind = if behind <= MOST_REORDERING { behind } else { Span::ZERO };
        self.reordering = self.reordering.max(self.behind);
        self.has_clock |= timestamp != last_timestamp;
        let keeps_time = self.has_clock && self.lag < MOST_LAG;
        self.lag = (self.lag + (arrived - last_arrived) - Span(sending.max(0) as u64) * 4 / 3)
            .min(self.lag + MOST_LAG_AT_ONCE)
            .min(MOST_LAG + Span::from_secs(1));
        if stop >= PATIENCE && keeps_time {
            (self.wait, self.mark, self.stop) = (wait.min(stop), (wait.min(stop), arrived), stop);
        } else if self.wait > Span::ZERO {
            self.wait = wait;
        }
        if self.wait + JITTER <= self.mark.0 {
            self.mark = (self.wait, arrived);
        }
    }
}

impl Audio {
    /// Whether its packets come often, in steps that are too long for audio.
    fn is_thin_video(&self) -> bool {
        !self.is_sparse && self.rate.shortest.is_some_and(|ticks| ticks > *AUDIO_TICKS.end())
    }

    /// No packet of any stream has come for the length of `stop`.
    fn on_packet(
        &mut self,
        arrived: Instant,
        ssrc: u32,
        sequence: u16,
        timestamp: u32,
        rate: Rate,
        stop: Span,
    ) {
        let Some((_, last_sequence, last_timestamp, last_arrived)) = self.newest.filter(|it| it.0 == ssrc)
        else {
            // Padding and retransmissions of video are small too, and must not displace the audio.
            if !self.is_followed || self.newest.is_none_or(|it| arrived > it.3 + ENDED) {
                *self = Self { newest: Some((ssrc, sequence, timestamp, arrived)), rate, ..Self::default() };
            }
            return;
        };
        let step = sequence.wrapping_sub(last_sequence).cast_signed();
        if step <= 0 {
            // Its numbers may have wrapped while it went another way.
            if timestamp.wrapping_sub(last_timestamp).cast_signed() > 0 && arrived > last_arrived + PATIENCE {
                *self = Self { newest: Some((ssrc, sequence, timestamp, arrived)), rate, ..Self::default() };
            }
            return;
        }
        // All the packets of a telephone's key have the timestamp of its first (RFC 4733), and audio may go on
        // between them. A key lasts for under 2^16 ticks.
        if last_timestamp.wrapping_sub(timestamp) < 1 << 16 && self.rate.guess.is_some() {
            // Nothing dates this packet, so it has waited for all of a stop. The next one must not count that again.
            if stop >= PATIENCE {
                (self.wait, self.mark) = (self.wait + stop, (self.wait + stop, arrived));
                self.newest = Some((ssrc, last_sequence, last_timestamp, last_arrived + stop));
            }
            // If the audio's own timestamps have gone back, it is timed from there on.
            if timestamp != last_timestamp && rate.kind == self.rate.kind && self.rate.is_like_audio() {
                self.newest = Some((ssrc, sequence, timestamp, arrived));
            }
            return;
        }
        self.newest = Some((ssrc, sequence, timestamp, arrived));
        let (ticks, interval) = (u64::from(timestamp.wrapping_sub(last_timestamp)), arrived - last_arrived);
        // A packet of another type, such as a telephone's key, still has the clock of the one before it.
        let khz = self.rate.khz();
        let sending = Span(self.rate.scaled(ticks) * 1_000 / khz);
        if rate.kind == self.rate.kind {
            self.rate.note(ticks, interval);
        } else {
            self.rate = Rate { guess: Some(khz), follows_lower: khz < OPUS_KHZ, ..rate };
        }
        let is_on_pace = interval.0.abs_diff(sending.0) < sending.0 / 4;
        self.is_followed = sending >= SHORTEST_PACKET && (self.is_followed || is_on_pace);
        let is_regular = self.is_followed && sending.0.is_multiple_of(SHORTEST_PACKET.0);
        let step = if interval < sending + PATIENCE { interval } else { sending };
        self.standing =
            if is_regular { self.standing + step - sending - sending / DRIFT } else { Span::ZERO };
        self.drift = if self.standing > Span::ZERO { self.drift + sending / DRIFT } else { Span::ZERO };
        let was_waiting = self.mark.0 > JITTER;
        // What always comes seldom, such as text, has not been held up.
        let was_sparse = std::mem::replace(&mut self.is_sparse, interval >= PATIENCE);
        let may_be_audio = AUDIO_TICKS.contains(&ticks) && !(was_sparse && self.is_sparse);
        // A rate that is too high costs little here, since a wait that does not drain is soon forgiven.
        self.wait = if self.is_followed || self.rate.is_like_opus() || may_be_audio {
            self.wait + interval - sending
        } else {
            Span::ZERO
        };
        if self.wait + JITTER <= self.mark.0 || (!was_waiting && self.wait > JITTER) {
            self.mark = (self.wait, arrived);
        }
        if self.rate.khz() != khz {
            (self.is_followed, self.wait, self.standing) = (false, Span::ZERO, Span::ZERO);
        }
    }
}
