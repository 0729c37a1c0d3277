//! The steward's summary of what its site's gateways measure.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wire::{Instant, Rate, RelayId, STALL, SiteId, Span};

use crate::{Condition, Row, Standing};

/// Gateways report each second, so a reading this old comes from one that has gone.
const READING_LIFE: Span = Span::from_millis(3_500);

/// How long a link is unsettled after it fails. Each further failure doubles it, until a long calm.
const FIRST_HOLD: Span = Span::from_secs(5);
const LONGEST_HOLD: Span = Span::from_secs(80);

/// Getting this much worse counts as failing.
const RELAPSE: Span = Span::from_millis(25);

/// A change of this much is published at once. A smaller one waits for the next edition...
const URGENT: Span = Span::from_millis(10);
/// ...and one under this much is noise, which would only make every relay work out its paths again.
const NOISE: Span = Span::from_micros(1_250);

/// With more sites, hundreds of links settle together after a start or an outage, and hurrying that is a flood.
const LARGE_WORLD: usize = 40;

/// What one gateway makes of one link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    /// The far site.
    pub far: SiteId,
    /// Its condition, but for load.
    pub condition: Condition,
    /// What this gateway sends over it.
    pub sent: Rate,
}

impl Reading {
    /// The reading in the middle by traffic. Busy trunks know best, and one sick relay can't outvote them.
    pub fn median(readings: &mut [Self]) -> Option<Self> {
        readings.sort_by_key(|reading| reading.condition.badness());
        let weight = |reading: &Self| reading.sent.0.min(1 << 50) + 1;
        let mut half = readings.iter().map(weight).sum::<u64>().div_ceil(2);
        let sent = readings.iter().map(|reading| reading.sent).sum();
        let shed = readings.iter().map(|reading| reading.condition.shed).max()?;
        let mut middle = *readings.iter().find(|reading| {
            half = half.saturating_sub(weight(reading));
            half == 0
        })?;
        (middle.sent, middle.condition.shed) = (sent, shed);
        Some(middle)
    }

    /// Whether news can wait after all, in a world of so many `sites`: it only says that a link has settled.
    pub(crate) fn can_wait(is: Condition, before: Condition, sites: usize) -> bool {
        let settled = Condition::settled(before);
        sites > LARGE_WORLD && before != settled && !Self::is_news(is, settled)
    }

    /// Whether others should hear at once that this follows `before`.
    pub fn is_news(is: Condition, before: Condition) -> bool {
        is.standing != before.standing || is.shed != before.shed || distance(is, before) >= URGENT
    }
}

#[derive(Debug, Default)]
struct Link {
    readings: BTreeMap<RelayId, (Reading, Instant)>,
    published: Condition,
    /// Since when some gateway has been unable to cross it.
    failing_since: Option<Instant>,
    hold: Span,
    unsettled_until: Instant,
}

/// The site's links, as its gateways last read them.
#[derive(Debug, Default)]
pub struct Survey {
    links: BTreeMap<SiteId, Link>,
    next_verdict: Option<Instant>,
}

impl Survey {
    /// Carries on from what an earlier steward published.
    pub fn resume(now: Instant, row: &Row) -> Self {
        let link = |&published: &Condition| {
            let hold = if published.standing == Standing::Unsettled { FIRST_HOLD } else { Span::ZERO };
            Link { published, hold, unsettled_until: now + hold, ..Link::default() }
        };
        Self {
            links: (0..=u8::MAX).map(SiteId).zip(row.links.iter().map(link)).collect(),
            next_verdict: None,
        }
    }

    /// Takes a reading. If it is bad news, returns the other gateways, who should look for themselves.
    pub fn record(&mut self, now: Instant, gateway: RelayId, reading: Reading) -> Vec<RelayId> {
        let link = self.links.entry(reading.far).or_default();
        let before = link.readings.insert(gateway, (reading, now));
        if !before.is_some_and(|(before, _)| has_failed(before.condition, reading.condition)) {
            return Vec::new();
        }
        let unaware =
            link.readings.iter().filter(|(_, (other, _))| has_failed(other.condition, reading.condition));
        unaware.map(|(&other, _)| other).collect()
    }

    /// Brings the row up to date, and says whether it must be published at once.
    ///
    /// `credit` ranks the gateways and what each says (less is better, `None` is silent); only the best are believed.
    pub fn update(
        &mut self,
        now: Instant,
        credit: impl Fn(RelayId, Condition) -> Option<u8>,
        capacity: impl Fn(SiteId) -> Rate,
    ) -> bool {
        let (mut urgent, sites) = (false, self.links.len());
        self.next_verdict = None;
        for (&far, link) in &mut self.links {
            // What a gateway said before it fell silent must not count again when it returns.
            link.readings.retain(|&gateway, (reading, at)| {
                now - *at < READING_LIFE && credit(gateway, reading.condition).is_some()
            });
            let verdict = link.verdict(now);
            let (before, Some(condition)) = (link.published, link.merge(&credit, capacity(far))) else {
                continue;
            };
            if before.works() && !condition.works() && now < verdict {
                self.next_verdict = Some(self.next_verdict.map_or(verdict, |next| next.min(verdict)));
            } else {
                urgent |= link.publish(now, condition) && !Reading::can_wait(link.published, before, sites);
            }
        }
        urgent
    }

    /// When [`Self::update`] may find a link down with no further reading.
    pub fn deadline(&self) -> Instant {
        self.next_verdict.unwrap_or(Instant::NEVER)
    }

    /// The row, by far site.
    pub fn conditions(&self) -> Vec<Condition> {
        let sites = self.links.last_key_value().map_or(0, |(last, _)| last.index() + 1);
        let published =
            |far| self.links.get(&SiteId(far)).map_or_else(Condition::default, |link| link.published);
        (0..=u8::MAX).take(sites).map(published).collect()
    }
}

impl Link {
    /// When its trouble will have outlasted a stall. News of a failure moves every call, and can't be taken back.
    fn verdict(&mut self, now: Instant) -> Instant {
        let is_failing = self.readings.values().any(|(reading, _)| !reading.condition.works());
        self.failing_since = is_failing.then(|| self.failing_since.unwrap_or(now));
        self.failing_since.unwrap_or(now) + STALL
    }

    /// A link is down only when no gateway can cross it: evict slowly.
    fn merge(&self, credit: impl Fn(RelayId, Condition) -> Option<u8>, capacity: Rate) -> Option<Condition> {
        let heard = || {
            self.readings
                .iter()
                .filter_map(|(&from, (reading, _))| Some((credit(from, reading.condition)?, *reading)))
        };
        let working = || heard().filter(|(_, reading)| reading.condition.works());
        let Some(best) = working().map(|(credit, _)| credit).min() else {
            return heard().next().map(|_| Condition::DOWN);
        };
        let mut believed: Vec<_> = working().filter(|&(credit, _)| credit == best).map(|(_, r)| r).collect();
        let Reading { condition, sent, .. } = Reading::median(&mut believed)?;
        Some(condition.with_load_of(Condition::up(Span::ZERO, 0.0, sent.0 as f32 / capacity.0 as f32)))
    }

    fn publish(&mut self, now: Instant, mut condition: Condition) -> bool {
        let before = self.published;
        if has_failed(before, condition) {
            let calm = self.hold == Span::ZERO || now > self.unsettled_until + LONGEST_HOLD;
            self.hold = if calm { FIRST_HOLD } else { LONGEST_HOLD.min(self.hold * 2) };
            self.unsettled_until = now + self.hold;
        } else if before.standing == Standing::Down {
            self.hold = self.hold.max(FIRST_HOLD);
            self.unsettled_until = now + self.hold;
        }
        if condition.works() && now < self.unsettled_until {
            condition.standing = Standing::Unsettled;
        }
        let urgent = Reading::is_news(condition, before);
        let moved = distance(condition, before) >= NOISE || (condition.loss() - before.loss()).abs() > 0.007;
        self.published = if urgent || moved { condition } else { before.with_load_of(condition) };
        urgent
    }
}

fn has_failed(before: Condition, is: Condition) -> bool {
    before.works() && (!is.works() || is.badness() > before.badness() + RELAPSE)
}

fn distance(a: Condition, b: Condition) -> Span {
    Span(a.badness().0.abs_diff(b.badness().0))
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAR: SiteId = SiteId(1);

    struct Site(Survey);

    impl Site {
        /// Gateway `index` reads the link at `second`; gives the standing that is then published.
        fn reads(&mut self, second: u64, index: u8, up: bool) -> Standing {
            let now = Instant(second * 1_000_000);
            let standing = self.reads_at(now, index, up);
            if up { standing } else { self.reads_at(now + STALL, index, up) }
        }

        fn reads_at(&mut self, now: Instant, index: u8, up: bool) -> Standing {
            let condition = if up { Condition::up(Span::from_millis(30), 0.0, 0.0) } else { Condition::DOWN };
            self.0.record(
                now,
                RelayId { site: SiteId(0), index },
                Reading { far: FAR, condition, sent: Rate(0) },
            );
            self.0.update(now, |_, _| Some(0), |_| Rate(1_000));
            self.0.conditions()[FAR.index()].standing
        }
    }

    #[test]
    fn one_gateway_alone_can_not_take_a_link_down() {
        let mut site = Site(Survey::default());
        site.reads(0, 0, true);
        site.reads(0, 1, true);
        assert_eq!(site.reads(1, 0, false), Standing::Up);
        assert_eq!(site.reads(1, 1, false), Standing::Down);
    }

    #[test]
    fn a_silence_no_longer_than_a_stall_is_no_news() {
        let mut site = Site(Survey::default());
        let story = [(0, true), (1_000, false), (1_110, true), (1_200, false), (1_319, false)];
        assert_eq!(story.map(|(ms, up)| site.reads_at(Instant(ms * 1_000), 0, up)), [Standing::Up; 5]);
        assert_eq!(site.0.deadline(), Instant(1_320_000));
    }

    #[test]
    fn a_link_that_flaps_is_trusted_later_each_time() {
        let mut site = Site(Survey::default());
        let story = [
            (0, true),
            (1, false),
            (2, true),
            (6, true),
            (7, true),
            (8, false),
            (9, true),
            (18, true),
            (19, true),
        ];
        use Standing::{Down, Unsettled, Up};
        assert_eq!(
            story.map(|(second, up)| site.reads(second, 0, up)),
            [Up, Down, Unsettled, Unsettled, Up, Down, Unsettled, Unsettled, Up]
        );
    }
}
