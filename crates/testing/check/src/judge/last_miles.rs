//! The two last miles of one call, over time, and what they could carry.

use scenario::{Bandwidth, Profile, Scenario};
use wire::{IP_UDP_OVERHEAD, MAX_DATAGRAM, Party, Rate, Span, VideoRate};

use super::story::{PARTIES, Story};
use super::time::{LIFETIME, MS, Period, SECOND, Time, time};

/// Video may be withheld above this share of the narrowest last mile, from the scenario format...
const USABLE_SHARE: f64 = 0.7;

/// ...and for this long after that has widened.
const RAMP_UP: Time = 5 * SECOND;

/// All time, with headroom so that adding to either end can't overflow.
const ALWAYS: Period = Period { start: Time::MIN / 4, end: Time::MAX / 4 };

/// A time in which one party had one profile.
#[derive(Clone, Copy)]
struct Spell<'a> {
    period: Period,
    profile: &'a Profile,
    /// Added to a moment, it gives the place in the traces.
    shift: Time,
}

/// Party A's spells, then B's. Each party's cover all time.
pub struct LastMiles<'a> {
    spells: [Vec<Spell<'a>>; 2],
    /// How much longer than `access_ms` both are together, before any fault.
    pub extra_delay: Time,
    plain_delay: Time,
    /// How much longer than usual the call's deadline is. That time is for its last miles.
    pub extra_time: Time,
    joined: Time,
}

impl<'a> LastMiles<'a> {
    pub fn of(story: &Story, scenario: &'a Scenario) -> Self {
        let (world, usual) = (&scenario.world, scenario.groups[story.call.group].access);
        let spells = PARTIES.map(|party| {
            let mut spells =
                vec![Spell { period: ALWAYS, profile: world.profile(usual[party as usize]), shift: 0 }];
            for change in story.sides.get(party as usize).into_iter().flat_map(|side| &side.profiles) {
                spells.last_mut().expect("there is a first").period.end = change.since;
                let period = Period { start: change.since, ..ALWAYS };
                spells.push(Spell {
                    period,
                    profile: world.profile(change.profile),
                    shift: time(change.position) - change.since,
                });
            }
            spells
        });
        let plain_delay = 2 * time(world.access);
        let extra_delay = usual.map(|id| time(world.profile(id).delay)).iter().sum::<Time>() - plain_delay;
        let extra_time = Time::from(scenario.groups[story.call.group].deadline.millis()) * MS - LIFETIME;
        Self { spells, extra_delay, plain_delay, extra_time, joined: story.joined() }
    }

    /// When the uplink of `sender`, or the other party's downlink, may alone have spoiled a stream with this `video`.
    pub fn too_tight(&self, sender: Party, video: VideoRate) -> impl Iterator<Item = Period> {
        self.on_the_way(sender).filter_map(move |(spell, bandwidth)| spell.too_tight_for(bandwidth, video))
    }

    /// The spells of the uplink of `sender`, and of the other party's downlink.
    fn on_the_way(&self, sender: Party) -> impl Iterator<Item = (&Spell<'a>, &'a Bandwidth)> {
        let [own, far] = [sender, sender.other()].map(|party| self.spells[party as usize].iter());
        own.map(|spell| (spell, &spell.profile.up)).chain(far.map(|spell| (spell, &spell.profile.down)))
    }

    /// Periods that cover all time, each with how much longer than `access_ms` both were together, beyond the extra time.
    pub fn extra_delays(&self) -> impl Iterator<Item = (Period, Time)> + '_ {
        let pairs = self.spells[0].iter().flat_map(|a| self.spells[1].iter().map(move |b| (a, b)));
        pairs.map(|(a, b)| {
            let counted = (time(a.profile.delay + b.profile.delay) - self.extra_time).max(0);
            (a.period.within(b.period), counted - self.plain_delay)
        })
    }

    /// The share of its full `video` that `sender` may withhold `now`, since the last miles had no capacity for it.
    pub fn excused_share(&self, sender: Party, now: Time, video: VideoRate) -> f64 {
        let recently = Period { start: self.joined.max(now - RAMP_UP), end: now + 1 };
        let rates =
            self.on_the_way(sender).filter_map(|(spell, bandwidth)| spell.narrowest(bandwidth, recently));
        let fits = |narrowest: Rate| USABLE_SHARE * narrowest.0 as f64 / video.payload().0.max(1) as f64;
        rates.min().map_or(0.0, |narrowest| (1.0 - fits(narrowest)).max(0.0))
    }
}

impl Spell<'_> {
    /// The least rate of one direction in the part of `period` that this spell covers. A trace's is taken by seconds.
    fn narrowest(&self, bandwidth: &Bandwidth, period: Period) -> Option<Rate> {
        let period = Some(self.period.within(period)).filter(|period| period.len() > 0)?;
        let Bandwidth::Trace(_) = bandwidth else { return bandwidth.mean() };
        let before =
            |second: Time| bandwidth.bytes_before(Span((second * SECOND + self.shift).max(0) as u64));
        let seconds = period.start.max(0) / SECOND..=(period.end - 1).max(0) / SECOND;
        seconds.map(|second| Rate(8 * (before(second + 1) - before(second)))).min()
    }

    /// When one direction alone may have spoiled a stream with this `video`, by its rate, its buffer or its MTU.
    fn too_tight_for(&self, bandwidth: &Bandwidth, video: VideoRate) -> Option<Period> {
        let Profile { buffer, stall, mtu, .. } = self.profile;
        let burst = video.key_frame_bits() / 8 + video.wire_rate().bytes_in(*stall);
        let is_tight = match *bandwidth {
            Bandwidth::Unlimited => false,
            Bandwidth::Fixed(rate) => {
                rate.scaled(USABLE_SHARE) < video.wire_rate() || buffer.bytes(rate) < burst
            }
            Bandwidth::Trace(_) => true,
        };
        let is_small = mtu.is_some_and(|mtu| usize::from(mtu) < MAX_DATAGRAM + IP_UDP_OVERHEAD);
        (is_small || is_tight).then(|| self.period.widened(0, time(buffer.depth) + RAMP_UP))
    }
}
