//! Admission by CPU time: what a lane will need for its callers, and for those that a failure would bring.
//!
//! The shell measures how busy the lane is, so no cost of a packet is assumed. Each reading is scaled to the [`Work`]
//! that has been admitted since, so that a surge is refused at the limit, and not a second later.

use rustc_hash::FxHashMap;
use wire::{Instant, Leg, Span, VideoRate};

use super::Work;

/// How often the shell reports CPU use.
pub const BUSY_EVERY: Span = Span::from_millis(250);

/// The readings of one second. Their least counts, since a replay, or a takeover, is over sooner.
const RECENT: usize = 4;

/// The readings of four seconds. Their lower quartile counts if it is more. A core's speed varies by a quarter with what its
/// neighbours do, and calls that were admitted in its best second would stay for minutes.
const KEPT: usize = 16;

/// The share of a core that periodic wake-ups cost, however many calls there are.
pub const WAKING: f64 = 0.05;

/// Callers that fail over are counted at this many times their steady work. The excess is the time in which the lane
/// catches up with their replays. See journal/decisions/admission/admitting-against-the-burst.md.
const BURST: f64 = 1.2;

/// Every lane keeps time for at least this much more work, so that by default none admits beyond 62% busy. A rented core may
/// slow by a third, and a large site may lose a sixth of its relays at once. See journal/decisions/admission/slack-by-default.md.
const LEAST_SLACK: f64 = 0.41;

/// A relay with no sibling stands by for another site, whose callers are taken to be like its own. Bundling pays for most
/// of their audio, and this share of it is kept for their takeover. See journal/decisions/admission/own-calls-before-guests.md.
const FOR_GUESTS: f64 = 0.4;

/// A reading says nothing of a load that has grown by more than this many times itself.
const MOST_GROWTH: f64 = 2.0;

/// The quartile is of readings that it has outgrown by no more than this. Others overstate it, as some work is fixed.
const LIKE_LOAD: f64 = 0.25;

/// Callers that move here by choice may use the time that is kept for failures, up to this share of `most_busy`.
const MOST_BY_CHOICE: f64 = 0.95;

/// Callers count as sending at least this share of the packets that they have reserved, whatever they send now. The time
/// that is kept for failures covers the rest.
const LEAST_SENT: f64 = 0.85;

/// Fewer packets a second than this don't show what one costs, since most of the time is then spent on other work.
const TELLING_PACKETS: f64 = 20_000.0;

/// So many packets a second are about a hundredth of a core's work.
const FEW_PACKETS: f64 = 2_500.0;

/// How long room is kept for a caller that is about to come.
const PROMISED_FOR: Span = Span::from_secs(2);

/// One reading of CPU use, as it would have been without bundling.
#[derive(Clone, Copy)]
struct Reading {
    share: f64,
    callers: Work,
    packets: Packets,
}

/// The packets a second that a lane has carried.
#[derive(Clone, Copy)]
pub struct Packets {
    /// Those that it passed to other relays, which include transit.
    pub forwarded: f64,
    /// Those from and to its own callers, and what was reserved for them all the while.
    pub of_callers: f64,
    pub reserved: f64,
}

impl Reading {
    /// By how much the work has grown with these `callers`. Those that came since cost as much for each packet.
    fn growth(self, callers: Work) -> f64 {
        (callers - self.callers).packets() / self.packets.forwarded.max(self.callers.packets()).max(1.0)
    }

    fn with(self, callers: Work) -> f64 {
        scaled(self.share, 1.0 + self.growth(callers).min(MOST_GROWTH))
    }

    /// The reading as it would be if callers that are muted, or have their cameras off, sent what they have reserved.
    fn at_full_rates(self) -> Self {
        let Packets { forwarded, of_callers, reserved } = self.packets;
        let unsent = (reserved * LEAST_SENT - of_callers).max(0.0);
        Self {
            share: scaled(self.share, 1.0 + unsent / forwarded.max(of_callers).max(TELLING_PACKETS)),
            ..self
        }
    }
}

/// How busy a lane is with so many `times` the work that makes it this `busy`.
fn scaled(busy: f64, times: f64) -> f64 {
    busy + (busy - WAKING).max(0.0) * (times - 1.0)
}

/// Why a caller with an admitted call would move here.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Motive {
    /// Its home site has failed, and it has shown a ticket. It has the benefit of any doubt.
    Flight,
    /// Its edge works, but this one is better. Anyone with a token can say so.
    Choice,
}

#[derive(Default)]
pub struct Processor {
    /// The newest first.
    readings: [Option<Reading>; KEPT],
    /// How many siblings work, and the mean work of their callers.
    siblings: (u32, Work),
    /// The share of a sibling's stock clients that would come with floating addresses, if the site has any.
    pub inherited: Option<f64>,
    /// How many WebRTC parties would come as guests if the only relay of another site failed.
    pub stock_guests: u64,
    /// The callers for which room is kept, and until when.
    promises: FxHashMap<Leg, (Motive, Work, Instant)>,
    /// Their sum for each motive.
    promised: [Work; 2],
}

impl Processor {
    /// Takes the `share` of its time for which the lane has lately been busy, and whether it `was_overloaded`, and so bundled.
    pub fn note_busy(&mut self, mut share: f64, was_overloaded: bool, callers: Work, packets: Packets) {
        if was_overloaded {
            // A lane that is kept waiting for its core seems to sleep, which must not pass for time to spare.
            share = scaled(share, 1.0 / callers.share_if_bundled())
                .max(self.usual_busy(callers, |it| it).min(1.0));
        }
        self.readings.rotate_right(1);
        self.readings[0] = Some(Reading { share, callers, packets });
    }

    pub fn is_measured(&self) -> bool {
        self.readings[0].is_some()
    }

    /// Whether its calls take less time than its wake-ups, and so few packets that this is no error of measurement.
    pub fn is_nearly_idle(&self, callers: Work) -> bool {
        let forwarded = self.readings.iter().flatten().map(|it| it.packets.forwarded).fold(0.0, f64::max);
        self.is_measured()
            && self.usual_busy(callers, |it| it) < 2.0 * WAKING
            && forwarded.max(callers.packets()) < FEW_PACKETS
    }

    /// Takes the work of each sibling that answers.
    pub fn note_siblings(&mut self, siblings: impl Iterator<Item = Work>) {
        let (count, sum) = siblings.fold((0, Work::default()), |(count, sum), it| (count + 1, sum + it));
        self.siblings = (count, sum.scaled(1.0 / f64::from(count.max(1))));
    }

    /// The share of its time that the lane would need in a failure, with these `callers`. A sibling that dies leaves
    /// each of the others an equal part. It is taken to be as busy as this lane, or busier if siblings have more callers.
    pub fn needed(&self, callers: Work) -> f64 {
        let (busy, (siblings, theirs)) = (self.usual_busy(callers, Reading::at_full_rates), self.siblings);
        let sibling = busy.max(self.least_busy(theirs));
        let part = match siblings {
            0 => (busy - WAKING) * (callers.bundled_share() * FOR_GUESTS + self.stock_guests_share(callers)),
            _ => (sibling - WAKING) / f64::from(siblings) * self.concentration(callers),
        };
        busy + part.max((busy - WAKING) * LEAST_SLACK).max(0.0) * BURST
    }

    /// The audio of its WebRTC guests, which can't be bundled, as a share of these `callers`' work. It counts for no more
    /// than that work, or a full neighbour could keep this lane from having calls of its own.
    fn stock_guests_share(&self, callers: Work) -> f64 {
        let audio = Work::of([VideoRate::NONE; 2], false).packets() * self.stock_guests as f64;
        (audio / callers.packets().max(FEW_PACKETS)).min(1.0)
    }

    /// How many times an equal part of a sibling's callers would come here, if they are like these `callers`.
    fn concentration(&self, callers: Work) -> f64 {
        let times = self.inherited.map_or(1.0, |share| share * f64::from(self.siblings.0));
        1.0 + (times - 1.0) * callers.stock_share()
    }

    /// Whether there is time for `more` beside these `callers`, and beside those that are about to come. A caller in
    /// flight is taken even if the lane must then bundle its audio, and comes before any that has only asked.
    pub fn has_room(&self, callers: Work, more: Work, motive: Motive, most_busy: f64) -> bool {
        let [in_flight, by_choice] = self.promised;
        let all = callers + in_flight + more;
        match motive {
            Motive::Flight => scaled(self.least_busy(all), all.share_if_bundled()) <= most_busy,
            Motive::Choice => self.usual_busy(all + by_choice, |it| it) <= most_busy * MOST_BY_CHOICE,
        }
    }

    /// Keeps room for a caller that is about to come.
    pub fn promise(&mut self, now: Instant, leg: Leg, motive: Motive, work: Work) {
        self.redeem(leg);
        self.promises.insert(leg, (motive, work, now + PROMISED_FOR));
        self.promised[motive as usize] += work;
    }

    /// Stops keeping room for `leg`.
    pub fn redeem(&mut self, leg: Leg) {
        if let Some((motive, work, _)) = self.promises.remove(&leg) {
            self.promised[motive as usize] -= work;
        }
    }

    /// The room that is kept for `leg`.
    pub fn promised_to(&self, leg: Leg) -> Option<Work> {
        self.promises.get(&leg).map(|&(_, work, _)| work)
    }

    pub fn expire_promises(&mut self, now: Instant) {
        self.promises.retain(|_, &mut (motive, work, until)| {
            if now >= until {
                self.promised[motive as usize] -= work;
            }
            now < until
        });
    }

    /// How busy the lane will be at best.
    fn least_busy(&self, callers: Work) -> f64 {
        self.readings[..RECENT]
            .iter()
            .map(|it| it.map_or(0.0, |it| it.with(callers)))
            .fold(f64::MAX, f64::min)
    }

    /// How busy it will usually be, by its readings as they are `counted`. If even the newest is from a much lighter load,
    /// there is no better one.
    fn usual_busy(&self, callers: Work, counted: impl Fn(Reading) -> Reading) -> f64 {
        let within = |growth| move |it: &&Option<Reading>| it.is_none_or(|it| it.growth(callers) <= growth);
        let with_callers = |it: &Option<Reading>| it.map_or(0.0, |it| counted(it).with(callers));
        let recent = self.readings[1..RECENT].iter().filter(within(MOST_GROWTH));
        let least = recent.chain(&self.readings[..1]).map(with_callers).fold(f64::MAX, f64::min);
        let (mut shares, mut count) = ([0.0; KEPT], 0);
        for reading in self.readings.iter().filter(within(LIKE_LOAD)) {
            shares[count] = with_callers(reading);
            count += 1;
        }
        if count < RECENT {
            return least;
        }
        least.max(*shares[..count].select_nth_unstable_by(count / 4, f64::total_cmp).1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEG: Leg = Leg { call: wire::CallId(1), party: wire::Party::A };

    const NONE: Packets = Packets { forwarded: 0.0, of_callers: 0.0, reserved: 0.0 };

    /// So many stock clients with audio.
    fn callers(count: u32) -> Work {
        Work::of([VideoRate::NONE; 2], false).scaled(count.into())
    }

    /// A lane with 100 of them, that has been so `busy`.
    fn lane(busy: impl IntoIterator<Item = f64>) -> Processor {
        let mut processor = Processor::default();
        busy.into_iter().for_each(|share| processor.note_busy(share, false, callers(100), NONE));
        processor
    }

    /// The percentage of its time at which a lane stops admitting, beside siblings with so many callers.
    fn limit(siblings: &[u32]) -> Option<u8> {
        (0..100).find(|&percent| {
            let mut processor = lane([f64::from(percent) / 100.0; RECENT]);
            processor.note_siblings(siblings.iter().copied().map(callers));
            processor.needed(callers(100)) >= 0.9
        })
    }

    #[test]
    fn a_lane_keeps_time_for_its_part_of_a_sibling_and_never_less_than_a_slow_core_needs() {
        let limits = [1, 2, 3, 8, 60].map(|relays| limit(&vec![100; relays - 1]));
        assert_eq!(limits, [62, 44, 59, 62, 62].map(Some));
    }

    #[test]
    fn a_lane_keeps_time_for_the_stock_clients_that_would_come_with_a_floating_address() {
        let limit = |inherited, own: Work| {
            (0..100).find(|&percent| {
                let mut processor = Processor { inherited: Some(inherited), ..Processor::default() };
                (0..RECENT).for_each(|_| processor.note_busy(f64::from(percent) / 100.0, false, own, NONE));
                processor.note_siblings(std::iter::repeat_n(own, 59));
                processor.needed(own) >= 0.9
            })
        };
        assert_eq!([1.0, 0.5, 0.2].map(|it| limit(it, callers(100))), [44, 59, 62].map(Some));
        assert_eq!(limit(0.5, Work::of([VideoRate::NONE; 2], true).scaled(100.0)), Some(62));
    }

    #[test]
    fn a_sibling_with_more_callers_needs_more_time_and_one_that_has_said_nothing_no_less() {
        assert_eq!([300, 0].map(|callers| limit(&[callers])), [24, 44].map(Some));
    }

    #[test]
    fn neither_one_quick_second_nor_a_short_burst_changes_what_is_admitted() {
        let needed = |last: &[f64]| lane([&[0.7; KEPT], last].concat()).needed(callers(100));
        assert_eq!([needed(&[0.55; 4]), needed(&[1.0; 3])], [needed(&[]); 2]);
        assert!(needed(&[1.0; 4]) > 1.2 && needed(&[0.55; 8]) < 0.8);
    }

    #[test]
    fn the_time_that_bundling_saves_is_for_callers_in_flight_and_not_for_new_calls() {
        let (mut processor, own) = (Processor::default(), Work::of([VideoRate::NONE; 2], true).scaled(100.0));
        (0..KEPT).for_each(|_| processor.note_busy(0.6, true, own, NONE));
        let has_room = |motive| processor.has_room(own, own.scaled(0.3), motive, 0.9);
        assert!(processor.needed(own) > 0.9 && has_room(Motive::Flight) && !has_room(Motive::Choice));
    }

    #[test]
    fn a_lone_relay_keeps_more_time_if_its_callers_can_fail_over_at_once() {
        let is_full = |has_trunk, busy| {
            let own = Work::of([VideoRate::NONE; 2], has_trunk).scaled(100.0);
            let mut processor = Processor { stock_guests: 20, ..Processor::default() };
            (0..RECENT).for_each(|_| processor.note_busy(busy, false, own, NONE));
            processor.needed(own) >= 0.9
        };
        assert_eq!([is_full(true, 0.54), is_full(true, 0.55), is_full(false, 0.61)], [false, true, false]);
    }

    #[test]
    fn a_lone_relay_keeps_time_for_a_lone_neighbours_parties_but_no_more_than_for_a_siblings() {
        let limit = |stock_guests, siblings| {
            (0..100).find(|&percent| {
                let mut processor = Processor { stock_guests, ..lane([f64::from(percent) / 100.0; RECENT]) };
                processor.note_siblings(std::iter::repeat_n(callers(100), siblings));
                processor.needed(callers(100)) >= 0.9
            })
        };
        assert_eq!([0, 20, 50, 100, 900].map(|it| limit(it, 0)), [62, 62, 59, 44, 44].map(Some));
        assert_eq!(limit(100, 2), limit(0, 2));
    }

    #[test]
    fn a_full_lane_stays_full_while_it_is_overloaded_however_idle_it_seems() {
        let mut processor = lane([0.75; KEPT]);
        let needed = [true, false].map(|was_overloaded| {
            (0..KEPT).for_each(|_| processor.note_busy(0.3, was_overloaded, callers(100), NONE));
            processor.needed(callers(100))
        });
        assert!(needed[0] > 1.07 && needed[1] < 0.43, "{needed:?}");
    }

    #[test]
    fn time_is_kept_for_cameras_that_are_off_but_a_caller_in_flight_may_have_it() {
        let own = Work::of([VideoRate::USUAL; 2], true).scaled(400.0);
        let [on, off] = [own, callers(400)].map(|sent| {
            let (mut processor, packets) = (
                Processor::default(),
                Packets { of_callers: sent.packets(), reserved: own.packets(), ..NONE },
            );
            (0..KEPT).for_each(|_| processor.note_busy(0.3, false, own, packets));
            (processor.needed(own) < 0.9, processor.has_room(own, own, Motive::Flight, 0.9))
        });
        assert_eq!([on, off], [(true, true), (false, true)]);
    }

    #[test]
    fn room_that_was_promised_counts_until_it_is_taken_or_forgotten() {
        let (mut processor, now) = (lane([0.5; RECENT]), Instant(0));
        let has_room = |it: &Processor| it.has_room(callers(100), callers(50), Motive::Choice, 0.9);
        processor.promise(now, LEG, Motive::Choice, callers(50));
        assert!(!has_room(&processor));
        processor.redeem(LEG);
        assert!(has_room(&processor));
        processor.promise(now, LEG, Motive::Choice, callers(50));
        processor.expire_promises(now + PROMISED_FOR);
        assert!(has_room(&processor));
    }
}
