//! Tells a queue that is filling from random loss, jitter and a step in delay.
//!
//! Only a queue makes the one-way delay climb steadily. So the least delay is taken over successive
//! stretches of the receiver's time, and a ramp is four rises in a row that are large even without the
//! largest of them (which a step would explain) and large beside the falls (which jitter causes).

use wire::{Instant, Rate, Span};

use super::overflow::{Ground, Overflow};

/// Lengths of stretch, in µs. A 100 ms queue fills in 0.1 s when capacity falls to a tenth and in 5 s
/// under 2% of overload; for any pace between, five stretches of one of these lengths fit in the ramp.
const STRETCHES: [i64; 6] = [8_000, 20_000, 32_000, 50_000, 100_000, 170_000];
const POINTS: usize = 5;
/// On a thin trunk a stretch is drawn out until it has this many samples.
const FEWEST_SAMPLES: u32 = 2;
/// What the three lesser rises must add up to, in µs, and in mean falls. Uniform jitter has a mean
/// fall of a sixth of its range, so it can never reach eight.
const LEAST_CLIMB: i64 = 9_000;
const FALLS_PER_CLIMB: i64 = 8;
/// In the shortest stretches a ramp counts only if less than this share gets through. Calls that begin together
/// make a gentler one, and if that goes on, longer stretches find it well before the queue is full.
const STEEP: f32 = 0.6;

/// A shorter queue, in µs, harms nobody; under half of it, congestion is over.
const LEAST_QUEUE: i64 = 20_000;
/// The least delays of long stretches lag behind the queue, so their rise need not be as much.
const LEAST_CREEP: i64 = 16_000;
/// No one stretch counts for more than this, so a creep takes three.
const LONGEST_RISE: i64 = LEAST_QUEUE / 3;
/// One that is still rising is reported at this: midway between what a gate lets into a link and a harmful queue.
const FORESEEN_CREEP: i64 = 15_000;
/// A rise of this many µs in each longest stretch is forgiven: an overload of a thousandth.
const DRIFT: i64 = 170;
/// From some thirty video streams on, no key frame raises the least delay of even a short stretch. The rush after a
/// stall does, and a machine that has had one within the second span is likely to have more.
const CROWDED: Rate = Rate::from_kbps(50_000);
const SETTLING: Span = Span::from_secs(2);
/// After so long without a sample, in µs, the delays before and after can't be compared.
const LONGEST_GAP: i64 = 300_000;
/// Beyond a round trip, the time for the owner's remedy to reach this hop.
const REACTION: Span = Span::from_millis(50);
/// The least time over which a full queue is judged again.
const SECOND_LOOK: Span = Span::from_millis(60);
/// A delay that stays high this long, with nothing lost to it, is the path's own.
const LONGEST_CALM: Span = Span::from_secs(2);
/// A queue that overflows holds at least this much, in µs, even at its lowest.
const LEAST_FULL_QUEUE: i64 = 50_000;
/// A queue that is only guessed at is reported so many times: once to move calls, and once to drop video.
const GUESSES: u8 = 2;
/// How far the load during a ramp is taken to have differed by chance from the usual.
const CHANCE_LOAD: (f32, f32) = (0.85, 1.4);

/// What else the session knows when it takes a sample.
#[derive(Clone, Copy)]
pub struct Setting {
    pub rtt: Span,
    /// By how much the session's least round trip is longer than the shortest known.
    pub excess: Span,
    pub loss: f32,
    /// What it has lately been sending.
    pub rate: Rate,
}

/// One datagram's way to the peer.
#[derive(Clone, Copy, Default)]
pub struct Passage {
    pub sent: Instant,
    /// By the peer's clock.
    pub arrived: i64,
    /// The low bits of three running totals: datagrams sent, bytes sent, and datagrams that came.
    pub number: u32,
    pub bytes: u32,
    pub count: u16,
    /// How far datagrams were being overtaken at the time.
    pub reordering: Span,
}

impl Passage {
    pub(super) fn delay(&self) -> i64 {
        self.arrived - self.sent.0 as i64
    }

    pub(super) fn lost_since(&self, earlier: &Self) -> f32 {
        let sent = self.number.wrapping_sub(earlier.number) as u16;
        sent.wrapping_sub(self.count.wrapping_sub(earlier.count)).cast_signed().into()
    }

    /// Delivered rate over sent rate since `earlier`. Loss counts only where it is clearly (by three
    /// standard deviations) more than the `background`.
    fn delivered_since(&self, earlier: &Self, background: f32) -> f32 {
        let pace = (self.sent - earlier.sent).0 as f32 / (self.arrived - earlier.arrived).max(1) as f32;
        let sent = self.number.wrapping_sub(earlier.number) as f32;
        let (expected, came) = (sent * (1.0 - background), f32::from(self.count.wrapping_sub(earlier.count)));
        let dropped = sent < 32_768.0 && expected - came > 3.0 * (sent * background + 1.0).sqrt();
        if dropped { pace * came / expected } else { pace }
    }
}

/// How far the delay usually falls from one sample to the next, which it does only by jitter.
#[derive(Default)]
struct Falls {
    mean: i64,
}

impl Falls {
    fn note(&mut self, earlier: &Passage, later: &Passage) {
        let fall = (earlier.delay() - later.delay()).clamp(0, LEAST_QUEUE);
        self.mean += (fall - self.mean) / if fall > self.mean { 8 } else { 16 };
    }
}

/// The quickest passage in each of the last few stretches of one length.
#[derive(Default)]
struct Series {
    points: [Passage; POINTS],
    filled: usize,
    open: Option<(i64, Passage)>,
    samples: u32,
    falls: Falls,
}

impl Series {
    /// Says whether a stretch has just ended.
    fn add(&mut self, passage: Passage, stretch: i64, learn_jitter: bool) -> bool {
        let (began, best) = self.open.get_or_insert((passage.arrived, passage));
        self.samples += 1;
        if passage.arrived - *began < stretch || self.samples <= FEWEST_SAMPLES {
            if passage.delay() < best.delay() {
                *best = passage;
            }
            return false;
        }
        if self.filled > 0 && learn_jitter {
            self.falls.note(&self.points[POINTS - 1], best);
        }
        self.points.rotate_left(1);
        self.points[POINTS - 1] = *best;
        self.filled = POINTS.min(self.filled + 1);
        (self.open, self.samples) = (Some((passage.arrived, passage)), 1);
        true
    }

    /// Whether the delay has climbed evenly, and by more than `jitter` µs.
    fn is_ramp(&self, jitter: i64) -> bool {
        let mut rises: [i64; POINTS - 1] =
            std::array::from_fn(|i| self.points[i + 1].delay() - self.points[i].delay());
        rises.sort_unstable();
        let climb: i64 = rises[..POINTS - 2].iter().sum();
        self.filled == POINTS
            && climb >= LEAST_CLIMB.max(jitter).max(FALLS_PER_CLIMB * self.falls.mean)
            && rises[0] >= climb / 12
            && rises[POINTS - 2] <= climb * 3 / 2
    }

    fn is_steep(&self, loss: f32) -> bool {
        self.points[POINTS - 1].delivered_since(&self.points[0], loss) < STEEP
    }

    /// Whether the delay has ended up no higher than it began.
    fn is_level(&self) -> bool {
        self.filled == POINTS && self.points[POINTS - 1].delay() - self.points[0].delay() < LEAST_CLIMB / 3
    }

    /// The share of the `usual` rate that got through during the ramp. A ramp is most likely to be found
    /// where key frames happened to meet, so the share of what was sent just then would be too low.
    fn delivered(&self, usual: Rate, loss: f32) -> f32 {
        let (first, last) = (&self.points[1], &self.points[POINTS - 1]);
        let load = last.bytes.wrapping_sub(first.bytes) as f32
            / usual.bytes_in(last.sent - first.sent).max(1) as f32;
        (last.delivered_since(first, loss) * load.clamp(CHANCE_LOAD.0, CHANCE_LOAD.1)).min(0.99)
    }

    /// Whether the ramp was our own burst, such as a key frame, passing through a narrow place.
    fn is_burst(&self, usual: Rate) -> bool {
        let (first, last) = (&self.points[1], &self.points[POINTS - 1]);
        let bytes = u64::from(last.bytes.wrapping_sub(first.bytes));
        2 * bytes > 3 * usual.bytes_in(last.sent - first.sent + Span::from_millis(2))
    }
}

/// A queue that has been reported and has not drained.
struct Standing {
    /// Random loss, as it was before the queue overflowed.
    background: f32,
    reported: Instant,
    /// The first passage that can show the owner's remedy.
    mark: Option<Passage>,
    is_guess: bool,
}

#[derive(Default)]
pub struct Congestion {
    series: [Series; STRETCHES.len()],
    /// The delay with no queue.
    empty: Option<i64>,
    /// How far it has risen by small degrees.
    creep: i64,
    latest: Passage,
    falls: Falls,
    standing: Option<Standing>,
    overflow: Overflow,
    guesses: u8,
    stalled: Instant,
}

impl Congestion {
    /// Takes a sample. Gives delivered rate over sent rate, if there is congestion to report.
    pub fn sample(&mut self, now: Instant, passage: Passage, setting: Setting) -> Option<f32> {
        let Setting { rtt, excess, loss, rate } = setting;
        if passage.arrived - self.latest.arrived > LONGEST_GAP && self.standing.is_none() {
            self.start_afresh();
        }
        if self.empty.is_some() && self.standing.is_none() {
            self.falls.note(&self.latest, &passage);
        }
        self.latest = passage;
        let empty =
            *self.empty.insert(self.empty.map_or(passage.delay(), |empty| empty.min(passage.delay())));
        // Jitter that has only just begun shows first as reordering.
        let jitter = (FALLS_PER_CLIMB * self.falls.mean).max(passage.reordering.0 as i64);
        let (calm, mut ramp, mut ended) = (self.standing.is_none(), None, false);
        for (series, stretch) in self.series.iter_mut().zip(STRETCHES) {
            ended = series.add(passage, stretch, calm) && calm;
            let queue = series.points[POINTS - 1].delay().min(passage.delay()) - empty;
            let is_ramp = ended && queue >= LEAST_QUEUE && series.is_ramp(jitter) && !series.is_burst(rate);
            if is_ramp && (stretch > STRETCHES[0] || series.is_steep(loss)) {
                ramp = ramp.or(Some(series.delivered(rate, loss)));
            }
        }
        // The last series is the one with the longest stretches.
        if ended && ramp.is_none() {
            ramp = self.follow_creep(loss);
        }
        if calm && ramp.is_none() && rate >= CROWDED && now >= self.stalled + SETTLING {
            ramp = self.foresee_creep(loss);
        }
        if ramp.is_some() {
            self.standing = Some(Standing { background: loss, reported: now, mark: None, is_guess: false });
        }
        if self.standing.is_none() {
            return self.look_for_overflow(now, excess);
        }
        self.overflow.skip();
        ramp.or_else(|| self.look_again(now, rtt))
    }

    fn look_for_overflow(&mut self, now: Instant, excess: Span) -> Option<f32> {
        let excess = if self.guesses < GUESSES { excess } else { Span::ZERO };
        let verdict = self.overflow.sample(self.latest, excess)?;
        let is_guess = verdict.ground == Ground::Longer;
        self.guesses += u8::from(is_guess);
        self.empty = self.empty.map(|empty| empty.min(verdict.least_delay - LEAST_FULL_QUEUE));
        self.standing = Some(Standing { background: 0.0, reported: now, mark: None, is_guess });
        Some(verdict.delivered)
    }

    /// A slight overload is a ragged ramp, since the load itself varies. So the rises of the longest
    /// stretches are summed too, each capped, and leaving out any that is a step by itself.
    fn follow_creep(&mut self, loss: f32) -> Option<f32> {
        let series = self.series.last().filter(|series| series.filled > 1)?;
        let (last, first) = (series.points[POINTS - 1], series.points[POINTS - series.filled]);
        let rise = last.delay() - series.points[POINTS - 2].delay();
        let credible = if rise < LEAST_CREEP { rise.min(LONGEST_RISE) } else { 0 };
        self.creep = (self.creep + credible - DRIFT).max(0);
        if self.creep >= LEAST_CREEP.max(FALLS_PER_CLIMB * self.falls.mean) {
            return Some(last.delivered_since(&first, loss).min(0.99));
        }
        if series.is_level() {
            self.empty = Some(self.latest.delay().min(last.delay() - self.creep));
        }
        None
    }

    /// The longest stretches tell of a rise up to two of them late. So where short ones can be believed, the last
    /// rise of a creep that is well under way is taken from those.
    fn foresee_creep(&self, loss: f32) -> Option<f32> {
        let [_, short, .., long] = &self.series;
        let (latest, last) = (short.points[POINTS - 1], long.points[POINTS - 1]);
        let rise = latest.delay().min(self.latest.delay()) - last.delay();
        let is_under_way = self.creep > LONGEST_RISE && rise < LEAST_CREEP;
        (is_under_way && self.creep + rise >= FORESEEN_CREEP.max(FALLS_PER_CLIMB * self.falls.mean))
            .then(|| latest.delivered_since(&long.points[POINTS - long.filled], loss).min(0.99))
    }

    /// Notes that one of the two machines is behind, so that no sample can be taken.
    pub fn note_stall(&mut self, now: Instant) {
        self.stalled = now;
    }

    fn look_again(&mut self, now: Instant, rtt: Span) -> Option<f32> {
        let (queue, passage) = (self.queue().0 as i64, self.latest);
        let standing = self.standing.as_mut()?;
        let is_given_up = standing.is_guess && self.guesses >= GUESSES;
        if is_given_up || queue < LEAST_QUEUE / 2 || now - standing.reported > LONGEST_CALM + rtt {
            self.start_afresh();
            return None;
        }
        if passage.sent < standing.reported + rtt + REACTION {
            return None;
        }
        let mark = *standing.mark.get_or_insert(passage);
        let delivered = passage.delivered_since(&mark, standing.background);
        // The shortfall must amount to more time than jitter could: that of a climb.
        let shortfall = (1.0 - delivered) * (passage.arrived - mark.arrived) as f32;
        let worse = passage.sent - mark.sent >= SECOND_LOOK && shortfall >= LEAST_CLIMB as f32;
        if worse {
            (standing.reported, standing.mark) = (now, None);
            self.guesses += u8::from(standing.is_guess);
        }
        worse.then_some(delivered)
    }

    /// Forgets the delays, but not how they jitter.
    fn start_afresh(&mut self) {
        (self.empty, self.creep, self.standing) = (None, 0, None);
        self.overflow.skip();
        self.series.iter_mut().for_each(|series| (series.filled, series.open, series.samples) = (0, None, 0));
    }

    /// The queue, if one has been reported and has not drained.
    pub fn queue(&self) -> Span {
        match (&self.standing, self.empty) {
            (Some(_), Some(empty)) => Span((self.latest.delay() - empty) as u64),
            _ => Span::ZERO,
        }
    }

    pub fn is_standing(&self) -> bool {
        self.standing.is_some()
    }
}
