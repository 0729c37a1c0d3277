//! When a packet was sent, by the receiver's clock.
//!
//! The hops tell an age for each packet. A hop that has only known its path with a queue on it takes half of
//! that queue for distance, so its ages are too low: but by no more than half of what the packet itself queued.
//! A queue that stands either wanders or overflows. So in a *calm* spell, in which most packets take the same
//! time and none is missing, ages are true. (Small packets can slip through a full queue, so hops
//! that may have begun behind one still err old.)
//!
//! Each packet also bears its sender's clock. One calm spell gives the offset between the two callers' clocks,
//! which no failover changes, and from then on packets are dated by that, whatever new hops may think.
//!
//! A failure may come before a call's first calm. But most hops are older than the call and have had calms of their
//! own, so they *vouch* for their ages. Until the calm, a packet for which all of them did gives the offset.

use wire::access::SHORT_ACCESS;
use wire::{Instant, LIFETIME, MAX_AGE, Span};

use crate::Stream;

/// The sender's clock in ticks of 2^6 µs, which comes round in 4.2 s. The hops are never that far out.
pub type Stamp = [u8; 2];
const TICK_BITS: u32 = 6;

/// Until the offset is known, this much is added to what the hops tell: half of a full queue.
const DOUBT: Span = Span::from_millis(50);

/// What jitter may have put into an offset: the first after one calm, and as little as the second once more agree.
const MARGIN: [Span; 2] = [Span(LIFETIME.0 - MAX_AGE.0), Span::from_millis(1)];

/// Two crystals drift apart by at most one part in this many, so an offset's doubt grows that fast.
const DRIFT: u64 = 10_000;

/// No queues hide this much, in µs. If the hops differ from the offset by more, a clock has stood still.
const WILD: u64 = 250_000;

/// Packets take the same time if they differ by no more, in µs: the jitter of a few sound links.
const CLOSE: i64 = 5_000;

/// A spell needs so many packets that are close. It ends when those that are not lead by `UNEASY`.
const WITNESSES: u32 = 12;
const UNEASY: u32 = 8;

/// How long a spell must last; and how long, if it contradicts an earlier one: more
/// than a new hop takes to lose its doubts.
const SPELL: Span = Span::from_millis(600);
const SPELL_IN_DISPUTE: Span = Span::from_secs(8);

/// Offsets agree if they differ by no more, in µs.
const AGREEMENT: u64 = 1_000;

/// A spell may begin with a change of path, which a hop has measured only one way's delay later.
const SETTLING: Span = Span::from_millis(400);

pub fn stamp(time: Instant) -> Stamp {
    ((time.0 >> TICK_BITS) as u16).to_be_bytes()
}

/// What the hops say of a packet.
#[derive(Clone, Copy)]
pub struct Told {
    pub born: Instant,
    /// None of them can have taken a queue for distance.
    pub is_vouched: bool,
}

/// The time between a reading of the sender's clock and one of ours, as far as stamps can tell it.
#[derive(Clone, Copy)]
struct Lead(u16);

impl Lead {
    fn of(ours: Instant, theirs: Stamp) -> Self {
        Self(u16::from_be_bytes(stamp(ours)).wrapping_sub(u16::from_be_bytes(theirs)))
    }

    /// The lesser of this and what `other` can have become by drifting so far.
    fn at_most(self, other: Self, drift: Span) -> Self {
        let most = Self(other.0.wrapping_add((drift.0 >> TICK_BITS) as u16 + 1));
        if self.over(most) > 0 { most } else { self }
    }

    /// By how many µs it is more than `other`.
    fn over(self, other: Self) -> i64 {
        i64::from(self.0.wrapping_sub(other.0).cast_signed()) << TICK_BITS
    }
}

/// What one packet shows.
#[derive(Clone, Copy)]
struct Sample {
    at: Instant,
    /// Its delay, plus the offset.
    transit: Lead,
    /// The offset, if the hops told its age truly.
    offset: Lead,
}

/// Packets of one stream that have come in turn.
#[derive(Clone, Copy)]
struct Spell {
    first: Sample,
    next: u32,
    close: u32,
    far: u32,
    /// The best that a close one showed, after settling. A hop that is unsure errs old, so that is the greatest.
    offset: Lead,
}

impl Spell {
    fn begin(first: Sample, sequence: u32) -> Self {
        Self { first, next: sequence, close: 0, far: 0, offset: first.offset }
    }

    /// The spell with one more packet, unless that ends it.
    fn extended(mut self, sample: Sample, sequence: u32) -> Option<Self> {
        let later = sample.transit.over(self.first.transit);
        if later > CLOSE {
            self.far += 1;
        } else {
            self.close += 1;
            if sample.at - self.first.at < SETTLING || sample.offset.over(self.offset) > 0 {
                self.offset = sample.offset;
            }
        }
        let goes_on = sequence == self.next && later >= -CLOSE && self.far < self.close + UNEASY;
        goes_on.then_some(Self { next: sequence + 1, ..self })
    }
}

/// What calm spells have shown.
#[derive(Clone, Copy)]
struct Calm {
    at: Instant,
    offset: Lead,
    /// The least delay of the spells that agreed on it, in µs.
    quickest: i64,
    /// How many they were.
    spells: u64,
    /// It was the first, and nothing has shown that the callers' own trunks had stopped counting their ways twice.
    is_early: bool,
}

impl Calm {
    fn doubt(&self, now: Instant) -> Span {
        (now - self.at) / DRIFT
    }

    /// Whether it still knows better than the hops.
    fn outweighs(&self, sample: Sample) -> bool {
        self.doubt(sample.at) < DOUBT && self.offset.over(sample.offset).unsigned_abs() < WILD
    }

    fn agrees_with(&self, other: &Self) -> bool {
        other.offset.over(self.offset).unsigned_abs() <= AGREEMENT + self.doubt(other.at).0
    }

    /// What this and a `later` one that agrees show together. The offset that makes packets older is the safer.
    fn confirmed(self, later: Self) -> Self {
        let offset = later.offset.at_most(self.offset, self.doubt(later.at));
        Self { offset, quickest: later.quickest.min(self.quickest), spells: self.spells + 1, ..later }
    }

    /// Whether a packet that was vouched for is younger than this makes it, because a hop has lost its doubts.
    /// It is so if it met no new queue, or if the callers' trunks account for all of the difference.
    fn erred_old(&self, sample: Sample) -> bool {
        let younger_by = sample.offset.over(self.offset);
        let is_as_quick = sample.transit.over(self.offset) - self.quickest <= CLOSE;
        let counted_twice = AGREEMENT as i64..2 * SHORT_ACCESS.0 as i64;
        (is_as_quick && younger_by > CLOSE) || (self.is_early && counted_twice.contains(&younger_by))
    }
}

/// What is known of the clock of one life of the other party.
#[derive(Default)]
pub struct Dating {
    spells: [Option<Spell>; 2],
    calm: Option<Calm>,
    /// What the hops' own calms last showed. A hop that vouches may still err old.
    vouched: Option<Calm>,
}

impl Dating {
    /// The earliest that a packet can have been sent, and a margin for the jitter in that.
    pub fn date(&mut self, now: Instant, told: Told, stamp: Stamp, place: (Stream, u32)) -> (Instant, Span) {
        let Told { born, is_vouched } = told;
        let sample = Sample { at: now, transit: Lead::of(now, stamp), offset: Lead::of(born, stamp) };
        self.watch(sample, place);
        if is_vouched {
            self.take_word(sample);
        }
        let Some(calm) = self.best_known(sample) else { return (born - DOUBT, MARGIN[0]) };
        let born = Instant(born.0.saturating_add_signed(calm.offset.over(sample.offset))).min(now);
        (born - calm.doubt(now), (MARGIN[0] / calm.spells.max(1)).max(MARGIN[1]))
    }

    /// The call's own calms come first. But a lossy path has few, and the hops may have said the same for longer.
    fn best_known(&self, sample: Sample) -> Option<Calm> {
        match [self.calm, self.vouched].map(|known| known.filter(|it| it.outweighs(sample))) {
            [Some(calm), Some(vouched)] if vouched.spells > calm.spells && calm.agrees_with(&vouched) => {
                Some(vouched)
            }
            [calm, vouched] => calm.or(vouched),
        }
    }

    /// Notes a packet that was vouched for. Each time that the hops have kept to their word for a spell counts as one.
    fn take_word(&mut self, sample: Sample) {
        let Sample { at, offset, transit } = sample;
        let new = Calm { at, offset, quickest: transit.over(offset), spells: 0, is_early: false };
        let word = *self.vouched.insert(match self.vouched.filter(|old| old.agrees_with(&new)) {
            Some(old) if at - old.at < SPELL => old,
            Some(old) => old.confirmed(new),
            None => new,
        });
        self.calm.take_if(|calm| calm.erred_old(sample));
        if let Some(calm) = self.calm.as_mut().filter(|calm| word.spells > 1 && calm.agrees_with(&word)) {
            calm.is_early = false;
        }
    }

    fn watch(&mut self, sample: Sample, (stream, sequence): (Stream, u32)) {
        let slot = &mut self.spells[stream as usize];
        let extend = |spell: Spell| spell.extended(sample, sequence);
        *slot = slot.and_then(extend).or_else(|| extend(Spell::begin(sample, sequence)));
        let Some(Spell { first, offset, close, far, .. }) = *slot else { return };
        let lasted = sample.at - first.at;
        if lasted < SPELL || close < WITNESSES.max(far) {
            return;
        }
        let (quickest, is_early) =
            (first.transit.over(offset), self.calm.is_none() && self.vouched.is_some());
        let mut new = Calm { at: sample.at, offset, quickest, spells: 1, is_early };
        if let Some(calm) = self.calm.filter(|calm| calm.outweighs(sample)) {
            // Slower packets may have met a queue. If they are as quick and only seem older, a hop has new doubts.
            let slower_by = first.transit.over(calm.offset) - calm.quickest;
            let is_disputed = slower_by > if offset.over(calm.offset) < 0 { -2 * CLOSE } else { 2 * CLOSE };
            if calm.agrees_with(&new) {
                new = calm.confirmed(new);
            } else if is_disputed && lasted < SPELL_IN_DISPUTE {
                return;
            }
        }
        (*slot, self.calm) = (None, Some(new));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A party's audio, and the errors in the ages found for it.
    struct Talk {
        dating: Dating,
        now: Instant,
        sequence: u32,
        /// The sender's clock less the receiver's, in µs, and what that gains with each packet.
        lead: u64,
        gain: i64,
        is_vouched: bool,
        margin: Span,
    }

    impl Talk {
        fn new() -> Self {
            Self {
                dating: Dating::default(),
                now: Instant(9_000_000),
                sequence: 0,
                lead: 1 << 40,
                gain: 0,
                is_vouched: false,
                margin: Span::ZERO,
            }
        }

        /// Talks for so many ms. `way` gives each packet's delay, and what the hops tell, unless it is lost.
        /// Returns the least and the most by which an age was too high, in whole ms.
        fn run(&mut self, millis: u64, way: impl Fn(u64) -> Option<(u64, u64)>) -> (i64, i64) {
            let mut errors = Vec::new();
            for _ in 0..millis / 20 {
                (self.now, self.sequence) = (self.now + Span::from_millis(20), self.sequence + 1);
                self.lead = self.lead.saturating_add_signed(self.gain);
                let Some((delay, told)) = way(self.sequence.into()) else { continue };
                let arrived = self.now + Span::from_millis(delay);
                let (born, stamp) = (arrived - Span::from_millis(told), stamp(self.now + Span(self.lead)));
                let (dated, margin) = self.dating.date(
                    arrived,
                    Told { born, is_vouched: self.is_vouched },
                    stamp,
                    (Stream::Audio, self.sequence),
                );
                self.margin = margin;
                errors.push((self.now.0 as i64 - dated.0 as i64) / 1_000);
            }
            (*errors.iter().min().unwrap(), *errors.iter().max().unwrap())
        }

        fn after_a_calm() -> Self {
            let mut talk = Self::new();
            talk.run(700, |n| Some((80 + n % 4, 80 + n % 4)));
            talk
        }
    }

    /// Paths of 280 ms with a queue of about 100, half of which the hops take for distance.
    fn overflowing(n: u64) -> Option<(u64, u64)> {
        (!n.is_multiple_of(20)).then_some((380, 330))
    }

    fn wandering(n: u64) -> Option<(u64, u64)> {
        let more = n * 7 % 19;
        Some((370 + more, 325 + more))
    }

    #[test]
    fn a_call_that_begins_behind_a_queue_is_never_flattered() {
        assert_eq!(Talk::new().run(60_000, overflowing), (0, 0));
        assert_eq!(Talk::new().run(60_000, wandering), (5, 5));
    }

    #[test]
    fn after_a_calm_it_does_not_matter_what_new_hops_think() {
        for way in [overflowing, wandering, |n| Some((390, 490 + n % 2)).filter(|_| n % 50 > 0)] {
            assert_eq!(Talk::after_a_calm().run(8_000, way), (0, 0));
        }
        assert_eq!(Talk::after_a_calm().run(7_900, |_| Some((380, 280))), (0, 0));
        assert_eq!(Talk::after_a_calm().run(7_900, |_| Some((80, 130))), (0, 0));
    }

    #[test]
    fn one_packet_that_every_hop_vouched_for_does_as_well_as_a_calm() {
        let mut talk = Talk { is_vouched: true, ..Talk::new() };
        assert_eq!(talk.run(20, |_| Some((80, 80))), (0, 0));
        talk.is_vouched = false;
        assert_eq!(talk.run(8_000, overflowing), (0, 0));
    }

    #[test]
    fn only_a_first_calm_yields_to_hops_that_vouch_for_a_slower_path() {
        for (calm_for, then_errs_by) in [(700, 0), (1_400, 20)] {
            let mut talk = Talk { is_vouched: true, ..Talk::new() };
            talk.run(calm_for, |_| Some((30, 50)));
            assert_eq!(talk.run(2_000, |_| Some((380, 380))), (then_errs_by, then_errs_by));
        }
        let mut never_vouched = Talk { is_vouched: true, ..Talk::after_a_calm() };
        let mut borne_out = Talk { is_vouched: true, ..Talk::new() };
        borne_out.run(700, |_| Some((80, 80)));
        borne_out.run(700, |n| Some((80, 80)).filter(|_| n % 10 > 0));
        for talk in [&mut never_vouched, &mut borne_out] {
            assert_eq!(talk.run(2_000, |_| Some((380, 360))), (0, 0));
        }
    }

    #[test]
    fn the_margin_narrows_only_while_calms_agree() {
        let mut talk = Talk::after_a_calm();
        assert_eq!(talk.margin, MARGIN[0]);
        talk.run(2_000, |_| Some((80, 80)));
        assert_eq!(talk.margin, MARGIN[1]);
        talk.run(700, |_| Some((80, 77)));
        assert_eq!(talk.margin, MARGIN[0]);
    }

    #[test]
    fn on_a_lossy_path_it_narrows_no_sooner_and_only_while_the_hops_keep_to_their_word() {
        let lossy = |told| move |n: u64| (!n.is_multiple_of(10)).then_some((80, told));
        let mut talk = Talk { is_vouched: true, ..Talk::new() };
        talk.run(1_100, lossy(80));
        assert_eq!(talk.margin, MARGIN[0]);
        talk.run(1_500, lossy(80));
        assert_eq!(talk.margin, MARGIN[1]);
        talk.run(40, lossy(77));
        assert_eq!(talk.margin, MARGIN[0]);
    }

    #[test]
    fn clocks_that_drift_make_no_age_too_low_and_are_followed_while_there_is_calm() {
        for gain in [-2, 2] {
            let mut talk = Talk { gain, ..Talk::after_a_calm() };
            assert_eq!(talk.run(600_000, |_| Some((390, 390))), (0, 0));
            let (least, most) = talk.run(3_600_000, overflowing);
            assert!(least == 0 && most <= 100, "{least} to {most}");
        }
    }

    #[test]
    fn a_sender_whose_clock_stood_still_is_soon_dated_truly_again() {
        for stood in [100_000, 3_000_000, 4_100_000, 60_000_000] {
            let mut talk = Talk::after_a_calm();
            talk.lead -= stood;
            talk.run(8_700, |_| Some((80, 80)));
            assert_eq!(talk.run(1_000, |_| Some((80, 80))), (0, 0));
        }
    }

    #[test]
    fn a_packet_that_waited_while_the_stamps_came_round_is_still_old() {
        assert_eq!(Talk::after_a_calm().run(100, |_| Some((4_300, 4_300))), (0, 0));
    }
}
