//! A herd: the link from the victim to one edge is halved, and its calls have two ways round.
//!
//! ```text
//!            ┌─ 40 ms ── relay ── 40 ms ─┐
//!  edge ═════╪═ 35 ms ══ victim ═ 35 ms ═╪═ edge     halved: victim ═ east, both ways
//!            └─ 40 ms ── relay ── 40 ms ─┘
//! ```
//!
//! About the excess should move, each call once, and nothing should swing back.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use wire::{Instant, Rate, SiteId, Span};

use super::Setting;
use super::world::POST_OFFICE;

/// The sites of the two ways round, and how much longer each of their links is.
pub const ROUND: [SiteId; 2] = [POST_OFFICE.site, SiteId(4)];
pub const LONGER: Span = Span::from_millis(5);

/// The queue of the halved link. What does not fit is dropped.
const BUFFER: Span = Span::from_millis(100);

/// The headers of UDP and IPv4.
const HEADERS: u64 = 28;

/// The steps in which the link's load is reported, and the time after the fault from which it must be steady.
pub const STEP: Span = Span::from_secs(1);
const SETTLED_AFTER: usize = 3;

/// The share of the legs that should have moved in the end. Half is the excess, and a link is not filled to the brim.
const ABOUT_THE_EXCESS: std::ops::RangeInclusive<f64> = 0.45..=0.7;

/// The share of the legs that may move more than once, and of the load that may go to and fro.
const MOST_AGAIN: f64 = 0.01;
const MOST_SWING: f64 = 0.1;

/// The rate that the directory gives a link of the victim's, and one of a way round. Neither way could take all the calls.
pub fn capacities(setting: &Setting) -> [Rate; 2] {
    let rate =
        Rate::from_kbps(((200.0 + 2_500.0 * setting.video) * setting.all_calls().max(200) as f64) as u64);
    [rate, rate.scaled(0.6)]
}

/// One direction of the link, which all the rig's threads share: a queue that drops at its tail.
#[derive(Default)]
pub struct Bottleneck {
    /// Bytes a second, or zero for no limit.
    rate: AtomicU64,
    /// When all that is queued will have left, in ns.
    free_at: AtomicU64,
    offered: AtomicU64,
    dropped: AtomicU64,
}

impl Bottleneck {
    /// When a datagram that comes `now` leaves, unless it is dropped.
    pub fn pass(&self, now: Instant, len: usize) -> Option<Instant> {
        let bytes = len as u64 + HEADERS;
        self.offered.fetch_add(bytes, Relaxed);
        let Some(takes) = (bytes * 1_000_000_000).checked_div(self.rate.load(Relaxed)) else {
            return Some(now);
        };
        let leaves = |free_at: u64| {
            Some(free_at.max(now.0 * 1_000) + takes).filter(|&it| it <= (now + BUFFER).0 * 1_000)
        };
        let before = self.free_at.fetch_update(Relaxed, Relaxed, leaves).ok();
        self.dropped.fetch_add(before.map_or(bytes, |_| 0), Relaxed);
        // In steps, so that datagrams still come in batches.
        Some(Instant((leaves(before?)? / 1_000).next_multiple_of(200)))
    }

    pub fn limit(&self, bytes_a_second: u64) {
        self.rate.store(bytes_a_second.max(1), Relaxed);
    }

    /// The bytes that it has been offered, and has dropped.
    pub fn totals(&self) -> [u64; 2] {
        [&self.offered, &self.dropped].map(|it| it.load(Relaxed))
    }
}

/// Where the legs have gone.
#[derive(Default)]
pub struct Legs {
    /// How many have changed their path so many times.
    pub by_moves: BTreeMap<u64, usize>,
    /// How many cross the halved link in the end, and take each way round.
    pub by_way: [usize; 3],
}

impl Legs {
    pub fn add(&mut self, other: &Self) {
        other.by_moves.iter().for_each(|(&moves, count)| *self.by_moves.entry(moves).or_default() += count);
        self.by_way.iter_mut().zip(other.by_way).for_each(|(own, it)| *own += it);
    }

    fn share(&self, count: usize) -> f64 {
        count as f64 / self.by_way.iter().sum::<usize>().max(1) as f64
    }
}

/// What became of a herd.
pub struct Herd<'a> {
    pub legs: &'a Legs,
    /// What the link was offered, and dropped, in each step from the fault on. They are shares of its load before.
    pub load: &'a [[f64; 2]],
}

impl Herd<'_> {
    /// The most by which the link's load rose or fell, once it should have settled, and then went the other way.
    fn swing(&self) -> f64 {
        let load: Vec<_> = self.load.iter().skip(SETTLED_AFTER).map(|it| it[0]).collect();
        let turn = |at: usize, sign: f64| {
            let beyond = |others: &[f64]| others.iter().map(|it| (load[at] - it) * sign).fold(0.0, f64::max);
            beyond(&load[..at]).min(beyond(&load[at..]))
        };
        (0..load.len()).flat_map(|at| [turn(at, 1.0), turn(at, -1.0)]).fold(0.0, f64::max)
    }

    /// The aims that it missed.
    pub fn misses(&self) -> impl Iterator<Item = String> {
        let moved = 1.0 - self.legs.share(self.legs.by_way[0]);
        let again = self.legs.share(self.legs.by_moves.range(2..).map(|it| it.1).sum());
        let all = [
            (!ABOUT_THE_EXCESS.contains(&moved), moved, "of the legs moved"),
            (again > MOST_AGAIN, again, "moved more than once"),
            (self.swing() > MOST_SWING, self.swing(), "of the load swung"),
        ];
        all.into_iter().filter(|it| it.0).map(|(_, share, what)| format!("{:.0}% {what}", share * 100.0))
    }
}

impl fmt::Display for Herd<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [stayed, first, second] = self.legs.by_way.map(|it| self.legs.share(it) * 100.0);
        let moves = &self.legs.by_moves;
        writeln!(
            f,
            "legs: {stayed:.1}% stayed, {first:.1}% and {second:.1}% went round; by their moves {moves:?}"
        )?;
        for (nth, name) in ["offered", "dropped"].into_iter().enumerate() {
            let shares: Vec<_> = self.load.iter().map(|it| format!("{:.0}", it[nth] * 100.0)).collect();
            writeln!(f, "% of the link's load {name} in each second: {}", shares.join(" "))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_link_queues_what_is_over_its_rate_and_drops_what_does_not_fit() {
        let (link, start) = (Bottleneck::default(), Instant(1_000_000));
        assert_eq!(link.pass(start, 972), Some(start));
        link.limit(1_000_000);
        let left: Vec<_> = (0..150).map(|_| link.pass(start, 972)).collect();
        assert_eq!((left[0], left[99], left[100]), (Some(start + Span(1_000)), Some(start + BUFFER), None));
        assert_eq!(link.totals(), [151_000, 50_000]);
    }

    #[test]
    fn a_herd_misses_its_aim_if_too_many_move_or_move_again_or_the_load_swings() {
        let misses = |by_way, again, load: &[f64]| {
            let legs = Legs { by_moves: [(2, again)].into(), by_way };
            Herd { legs: &legs, load: &load.iter().map(|&it| [it, 0.0]).collect::<Vec<_>>() }
                .misses()
                .collect::<Vec<_>>()
        };
        assert!(misses([45, 30, 25], 1, &[0.7, 0.2, 0.3, 0.3, 0.4, 0.45, 0.44]).is_empty());
        assert_eq!(
            misses([10, 90, 0], 5, &[0.7, 0.4, 0.4, 0.4, 0.1, 0.4]),
            ["90% of the legs moved", "5% moved more than once", "30% of the load swung"]
        );
    }
}
