//! What operators are told of links. Link state has only a link's present delay, and is `Unsettled` for some seconds after
//! any change for the worse. So this remembers what delay a link had before, and what has been said of it.

use std::collections::BTreeMap;

use routing::{Change, LinkStatus, Table};
use wire::{Instant, SiteId, Span};

/// A rise of a link's delay is followed from the first span on, and makes the link slow from the second until it has gone.
const RISES: (Span, Span) = (Span::from_millis(5), Span::from_millis(20));

/// A delay that has been higher for this long is the link's usual one, as after a cable is rerouted.
const NEW_USUAL: Span = Span::from_secs(3_600);

/// Loss that is announced by itself. It ends where routing ignores it, so noise about that level makes no notices.
const NOTABLE_LOSS: f32 = 0.05;

struct Rise {
    usual: Span,
    since: Instant,
    is_slow: bool,
}

/// What is wrong with a link that works, by its worse direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Impairment {
    pub slower_ms: u32,
    pub loss_percent: u8,
}

#[derive(Default)]
pub(crate) struct LinkWatch {
    /// Only the links whose delay has risen.
    rises: BTreeMap<(SiteId, SiteId), Rise>,
    /// What the last notice said of each of this site's links that is impaired.
    told: BTreeMap<SiteId, Impairment>,
}

impl LinkWatch {
    pub fn note(&mut self, now: Instant, &Change { link, was, is }: &Change) {
        let known = self.rises.remove(&link).filter(|it| now < it.since + NEW_USUAL);
        let Some(rise) =
            known.or(was.works().then(|| Rise { usual: was.delay(), since: now, is_slow: false }))
        else {
            return;
        };
        let more = is.delay() - rise.usual;
        if more >= RISES.0 || (rise.is_slow && !is.works()) {
            self.rises.insert(link, Rise { is_slow: rise.is_slow || more >= RISES.1, ..rise });
        }
    }

    /// By how much a link is slower than it usually is, in ms, if it is slow.
    pub fn slower_ms(&self, now: Instant, table: &Table, from: SiteId, to: SiteId) -> u32 {
        let rise = self.rises.get(&(from, to)).filter(|it| it.is_slow && now < it.since + NEW_USUAL);
        rise.map_or(0, |it| (table.said(from, to).delay() - it.usual).as_millis_f64().round() as u32)
    }

    /// What to say of the link between the site `here` and another, if a `change` of either direction is news.
    pub fn news(
        &mut self,
        now: Instant,
        table: &Table,
        here: SiteId,
        change: &Change,
    ) -> Option<(SiteId, Impairment)> {
        let Change { link: (from, to), was, is } = *change;
        let far = if from == here { to } else { Some(from).filter(|_| to == here)? };
        let is_own_news = from == here && (was.link_status, was.shed) != (is.link_status, is.shed);
        let (ways, told) = ([(here, far), (far, here)], self.told.remove(&far).unwrap_or_default());
        let lossy = ways.map(|(from, to)| table.said(from, to)).into_iter().filter(|it| it.is_lossy());
        let loss = lossy.map(|it| it.loss()).fold(0.0, f32::max);
        let is_told = loss >= NOTABLE_LOSS || told.loss_percent > 0 || is_own_news;
        let impairment = Impairment {
            slower_ms: ways.map(|(from, to)| self.slower_ms(now, table, from, to)).into_iter().max()?,
            loss_percent: if is_told { (loss * 100.0).round() as u8 } else { 0 },
        };
        if impairment != Impairment::default() {
            self.told.insert(far, impairment);
        }
        let kinds = |it: Impairment| (it.slower_ms > 0, it.loss_percent > 0);
        let is_known = table.said(here, far).link_status != LinkStatus::Unknown;
        (is_own_news || (is_known && kinds(impairment) != kinds(told))).then_some((far, impairment))
    }
}

#[cfg(test)]
mod tests {
    use routing::{LinkMetrics, Lsa};

    use super::*;

    /// The notices of a link whose metrics are, at each second: its delay in ms, its loss, and whether it is settled.
    fn notices(story: &[(u64, u64, f32, bool)]) -> Vec<(u64, u32, u8)> {
        let (mut watch, mut table, mut notices) = (LinkWatch::default(), Table::new(2), Vec::new());
        for &(second, delay_ms, loss, is_settled) in story {
            let (now, mut link) =
                (Instant(second * 1_000_000), LinkMetrics::up(Span::from_millis(delay_ms), loss, 0.0));
            link.link_status = if is_settled { LinkStatus::Up } else { LinkStatus::Unsettled };
            table.insert(&Lsa {
                site: SiteId(0),
                seq: second + 1,
                links: vec![LinkMetrics::default(), link],
            });
            for change in table.take_changes() {
                watch.note(now, &change);
                let news = watch.news(now, &table, SiteId(0), &change);
                notices.extend(news.map(|(_, it)| (second, it.slower_ms, it.loss_percent)));
            }
        }
        notices
    }

    #[test]
    fn a_link_is_slow_until_its_delay_falls_or_has_lasted_for_an_hour() {
        let slowed = [(0, 38, 0.0, true), (1, 118, 0.0, false), (6, 118, 0.0, true), (7, 120, 0.0, true)];
        for last in [(20, 39, 0.0, true), (4_000, 118, 0.0, true)] {
            assert_eq!(notices(&[&slowed[..], &[last]].concat()), [(1, 80, 0), (6, 80, 0), (last.0, 0, 0)]);
        }
    }

    #[test]
    fn loss_is_told_once_and_so_is_its_end() {
        let losses = [0.0, 0.03, 0.01, 0.06, 0.04, 0.06, 0.03, 0.01, 0.03];
        let story = Vec::from_iter((0..).zip(losses).map(|(second, loss)| (second, 38, loss, true)));
        assert_eq!(notices(&story), [(3, 0, 6), (7, 0, 0)]);
    }
}
