//! How a site leader merges its gateways' link measurements into the site's LSA, with flap damping.

use std::collections::BTreeMap;

use wire::{Instant, LaneId, Rate, RelayId, STALL, SiteId, Span};

use crate::reading::{Reading, distance};
use crate::{LinkMetrics, LinkStatus, Lsa};

/// Gateways report each second, so a reading this old comes from one that has gone.
const READING_LIFETIME: Span = Span::from_millis(3_500);

/// The hold-down: how long a link is unsettled after a failure. It doubles with each failure, until a long stable time.
const FIRST_HOLD: Span = Span::from_secs(5);
const LONGEST_HOLD: Span = Span::from_secs(80);

/// A rise in a link's penalty of more than this counts as a failure.
const RELAPSE: Span = Span::from_millis(25);

/// A change in penalty under this much is noise. Publishing it would only make every relay recompute its paths.
const NOISE: Span = Span::from_micros(1_250);

#[derive(Debug, Default)]
struct Link {
    readings: BTreeMap<LaneId, (Reading, Instant)>,
    published: LinkMetrics,
    /// Since when some gateway has been unable to cross it.
    failing_since: Option<Instant>,
    hold: Span,
    unsettled_until: Instant,
    /// It is not updated before then, unless a reading comes.
    next_update: Instant,
    news: News,
}

/// How a link's last large change was announced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum News {
    /// By the next LSA that was due anyway.
    #[default]
    Routine,
    /// Not yet, since no call needs the link.
    Held,
    /// At once, and it was a failure. So its end is announced at once too, though the calls have left by then.
    Alarm,
}

/// The latest readings of each of the site's links, and the metrics published from them.
#[derive(Debug, Default)]
pub struct Survey {
    links: BTreeMap<SiteId, Link>,
    next_verdict: Option<Instant>,
}

impl Survey {
    /// Starts from the LSA that the previous site leader published.
    pub fn resume(now: Instant, lsa: &Lsa) -> Self {
        let link = |&published: &LinkMetrics| {
            let hold = if published.link_status == LinkStatus::Unsettled { FIRST_HOLD } else { Span::ZERO };
            Link { published, hold, unsettled_until: now + hold, ..Link::default() }
        };
        Self {
            links: (0..=u8::MAX).map(SiteId).zip(lsa.links.iter().map(link)).collect(),
            next_verdict: None,
        }
    }

    /// Records a reading. If it shows a failure, returns the gateways that have not reported one, and should check.
    pub fn record(&mut self, now: Instant, gateway: impl Into<LaneId>, reading: Reading) -> Vec<RelayId> {
        let link = self.links.entry(reading.far).or_default();
        link.next_update = now;
        let before = link.readings.insert(gateway.into(), (reading, now));
        if !before.is_some_and(|(before, _)| has_failed(before.link_metrics, reading.link_metrics)) {
            return Vec::new();
        }
        let unaware = link
            .readings
            .iter()
            .filter(|(_, (other, _))| has_failed(other.link_metrics, reading.link_metrics));
        let mut relays: Vec<_> = unaware.map(|(other, _)| other.relay).collect();
        relays.dedup();
        relays
    }

    /// Updates the published metrics, and returns whether an LSA must be sent at once.
    ///
    /// `credit` ranks each gateway's reading (lower is better, `None` if it is silent). Only the best rank is used.
    /// A link that has had no reading since its last update is left alone for the `idle_review`. News of a link that
    /// is not `needed` waits for the next LSA.
    pub fn update(
        &mut self,
        now: Instant,
        idle_review: Span,
        credit: impl Fn(RelayId, LinkMetrics) -> Option<u8>,
        capacity: impl Fn(SiteId) -> Rate,
        needed: impl Fn(SiteId) -> bool,
    ) -> bool {
        let (mut urgent, sites) = (false, self.links.len());
        self.next_verdict = None;
        for (&far, link) in self.links.iter_mut().filter(|(_, link)| now >= link.next_update) {
            link.next_update = now + idle_review;
            // What a gateway said before it fell silent must not count again when it returns.
            link.readings.retain(|&gateway, (reading, at)| {
                now - *at < READING_LIFETIME && credit(gateway.relay, reading.link_metrics).is_some()
            });
            let verdict = link.verdict(now);
            let (before, Some(link_metrics)) = (link.published, link.merge(&credit, capacity(far))) else {
                continue;
            };
            if before.works() && !link_metrics.works() && now < verdict {
                link.next_update = now;
                self.next_verdict = Some(self.next_verdict.map_or(verdict, |next| next.min(verdict)));
            } else {
                let was_alarm = link.news == News::Alarm;
                let is_news =
                    link.publish(now, link_metrics) && !Reading::can_wait(link.published, before, sites);
                if is_news || link.news == News::Held {
                    link.news = match was_alarm || needed(far) {
                        false => News::Held,
                        true if link.published.works() => News::Routine,
                        true => News::Alarm,
                    };
                    urgent |= link.news != News::Held;
                }
            }
        }
        urgent
    }

    /// Notes that an LSA has gone out with all the news so far.
    pub fn note_published(&mut self) {
        self.links.values_mut().filter(|it| it.news == News::Held).for_each(|it| it.news = News::Routine);
    }

    /// When [`Self::update`] may find a link down with no further reading.
    pub fn deadline(&self) -> Instant {
        self.next_verdict.unwrap_or(Instant::NEVER)
    }

    /// The metrics for the site's LSA, indexed by far site.
    pub fn all_link_metrics(&self) -> Vec<LinkMetrics> {
        let sites = self.links.last_key_value().map_or(0, |(last, _)| last.index() + 1);
        let published =
            |far| self.links.get(&SiteId(far)).map_or_else(LinkMetrics::default, |link| link.published);
        (0..=u8::MAX).take(sites).map(published).collect()
    }
}

impl Link {
    /// The earliest time at which the link may be declared down. The failure must outlast a stall, because announcing
    /// it moves every call and cannot be undone.
    fn verdict(&mut self, now: Instant) -> Instant {
        let is_failing = self.readings.values().any(|(reading, _)| !reading.link_metrics.works());
        self.failing_since = is_failing.then(|| self.failing_since.unwrap_or(now));
        self.failing_since.unwrap_or(now) + STALL
    }

    /// Merges the gateways' readings. A link is down only when no gateway can cross it.
    fn merge(
        &self,
        credit: impl Fn(RelayId, LinkMetrics) -> Option<u8>,
        capacity: Rate,
    ) -> Option<LinkMetrics> {
        let heard = || {
            self.readings.iter().filter_map(|(&from, (reading, _))| {
                Some((credit(from.relay, reading.link_metrics)?, *reading))
            })
        };
        let working = || heard().filter(|(_, reading)| reading.link_metrics.works());
        let Some(best) = working().map(|(credit, _)| credit).min() else {
            return heard().next().map(|_| LinkMetrics::DOWN);
        };
        let mut believed: Vec<_> = working().filter(|&(credit, _)| credit == best).map(|(_, r)| r).collect();
        let Reading { link_metrics, sent, .. } = Reading::median(&mut believed)?;
        Some(link_metrics.with_load_of(LinkMetrics::up(Span::ZERO, 0.0, sent.0 as f32 / capacity.0 as f32)))
    }

    fn publish(&mut self, now: Instant, mut link_metrics: LinkMetrics) -> bool {
        let before = self.published;
        if has_failed(before, link_metrics) {
            let calm = self.hold == Span::ZERO || now > self.unsettled_until + LONGEST_HOLD;
            self.hold = if calm { FIRST_HOLD } else { LONGEST_HOLD.min(self.hold * 2) };
            self.unsettled_until = now + self.hold;
        } else if before.link_status == LinkStatus::Down {
            self.hold = self.hold.max(FIRST_HOLD);
            self.unsettled_until = now + self.hold;
        }
        if link_metrics.works() && now < self.unsettled_until {
            link_metrics.link_status = LinkStatus::Unsettled;
        }
        let urgent = Reading::is_news(link_metrics, before);
        let moved =
            distance(link_metrics, before) >= NOISE || (link_metrics.loss() - before.loss()).abs() > 0.007;
        self.published = if urgent || moved { link_metrics } else { before.with_load_of(link_metrics) };
        urgent
    }
}

fn has_failed(before: LinkMetrics, is: LinkMetrics) -> bool {
    before.works() && (!is.works() || is.penalty() > before.penalty() + RELAPSE)
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAR: SiteId = SiteId(1);

    struct Site(Survey);

    impl Site {
        /// Gateway `index` measures the link at `second`. Returns the link status that is then published.
        fn reads(&mut self, second: u64, index: u8, up: bool) -> LinkStatus {
            let now = Instant(second * 1_000_000);
            let link_status = self.reads_at(now, index, up);
            if up { link_status } else { self.reads_at(now + STALL, index, up) }
        }

        fn reads_at(&mut self, now: Instant, index: u8, up: bool) -> LinkStatus {
            let link_metrics =
                if up { LinkMetrics::up(Span::from_millis(30), 0.0, 0.0) } else { LinkMetrics::DOWN };
            self.0.record(
                now,
                RelayId { site: SiteId(0), index },
                Reading { far: FAR, link_metrics, sent: Rate(0) },
            );
            self.0.update(now, Span::from_millis(500), |_, _| Some(0), |_| Rate(1_000), |_| true);
            self.0.all_link_metrics()[FAR.index()].link_status
        }
    }

    #[test]
    fn one_gateway_alone_can_not_take_a_link_down() {
        let mut site = Site(Survey::default());
        site.reads(0, 0, true);
        site.reads(0, 1, true);
        assert_eq!(site.reads(1, 0, false), LinkStatus::Up);
        assert_eq!(site.reads(1, 1, false), LinkStatus::Down);
    }

    #[test]
    fn a_silence_no_longer_than_a_stall_is_no_news() {
        let mut site = Site(Survey::default());
        let story = [(0, true), (1_000, false), (1_110, true), (1_200, false), (1_319, false)];
        assert_eq!(story.map(|(ms, up)| site.reads_at(Instant(ms * 1_000), 0, up)), [LinkStatus::Up; 5]);
        assert_eq!(site.0.deadline(), Instant(1_320_000));
    }

    #[test]
    fn news_of_a_link_waits_until_a_call_needs_it_and_the_end_of_an_alarm_does_not() {
        let mut survey = Survey::default();
        let story =
            [(0, true, false), (1, false, false), (2, false, false), (3, false, true), (4, true, false)];
        let is_urgent = story.map(|(second, is_up, is_needed)| {
            let (now, up) = (Instant(second * 1_000_000), LinkMetrics::up(Span::from_millis(30), 0.0, 0.0));
            let link_metrics = if is_up { up } else { LinkMetrics::DOWN };
            survey.record(now, RelayId::default(), Reading { far: FAR, link_metrics, sent: Rate(0) });
            survey.update(now, Span::ZERO, |_, _| Some(0), |_| Rate(1_000), |_| is_needed)
        });
        assert_eq!(is_urgent, [false, false, false, true, true]);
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
        use LinkStatus::{Down, Unsettled, Up};
        assert_eq!(
            story.map(|(second, up)| site.reads(second, 0, up)),
            [Up, Down, Unsettled, Unsettled, Up, Down, Unsettled, Unsettled, Up]
        );
    }
}
