//! The state of all links. Every relay holds the whole link table, so only one is queried: the witness.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use daemon::admin::Console;
use relay::Hop;
use routing::{LinkMetrics, LinkStatus};
use serde::Serialize;
use wire::{RelayId, Span};

use crate::news::ends;
use crate::rounds::FRESH;

/// Rate limit on reading the witness's table. The table of 140 sites is 2 MB of JSON, and is read every four seconds.
const HOPS_PER_SECOND: f64 = 5_000.0;

/// Most witnesses to try for one answer. Each dead one may cost a timeout.
const TRIES: usize = 3;

/// The table as last read.
#[derive(Default, Serialize)]
pub struct Links {
    witness: String,
    links: Vec<Link>,
    /// How often the page should poll for the table.
    period_ms: u128,
    /// The witness's index among the candidates.
    #[serde(skip)]
    turn: usize,
    #[serde(skip)]
    fresh_until: Option<Instant>,
}

/// A link between two sites. Each figure is the worse of its two directions.
#[derive(Debug, PartialEq, Serialize)]
struct Link {
    ends: [String; 2],
    link_status: LinkStatus,
    delay_ms: f64,
    slower_ms: u32,
    /// Left out if the link is idle and none has shown. Its probes are so few that a loss of 10% can take a minute to show.
    #[serde(skip_serializing_if = "Option::is_none")]
    loss: Option<f32>,
    load: f32,
    shed: u8,
}

impl Links {
    /// Reads the table again if it is stale. If the witness does not answer, or has no working link out of its site,
    /// the next of the `candidates` replaces it. The `busy` links were seen to carry media, though perhaps too little to show as load.
    pub fn refresh(
        &mut self,
        console: &Console,
        candidates: &[RelayId],
        busy: &BTreeSet<[String; 2]>,
    ) -> Result<&Self, String> {
        let began = Instant::now();
        if self.fresh_until.is_some_and(|until| began < until) {
            return Ok(self);
        }
        let (directory, mut found) = (&console.listing.directory, None);
        for _ in 0..TRIES.min(candidates.len()) {
            let witness = candidates[self.turn % candidates.len()];
            if let Some(hops) = console.client(witness).and_then(|relay| relay.links(None).ok()) {
                let sees_out = sees_out_of(directory.site_name(witness.site), &hops);
                found = Some((witness, hops));
                if sees_out {
                    break;
                }
            }
            self.turn += 1;
        }
        let (witness, hops) = found.ok_or("no relay has given its link table")?;
        let period = Duration::from_secs_f64(hops.len() as f64 / HOPS_PER_SECOND).max(FRESH);
        (self.fresh_until, self.period_ms) = (Some(began + period), period.as_millis());
        (self.witness, self.links) = (directory.relay_name(witness), pair_up(hops, busy));
        Ok(self)
    }
}

fn sees_out_of(site: &str, hops: &[Hop]) -> bool {
    hops.is_empty() || hops.iter().any(|hop| hop.from == site && hop.link_status == LinkStatus::Up)
}

fn pair_up(hops: Vec<Hop>, busy: &BTreeSet<[String; 2]>) -> Vec<Link> {
    let mut links = BTreeMap::new();
    for Hop { from, to, link_status, delay_ms, slower_ms, loss, load, shed } in hops {
        let ends = ends(from, to);
        let loss = Some(loss).filter(|_| {
            LinkMetrics::up(Span::ZERO, loss, 0.0).is_lossy() || load > 0.0 || busy.contains(&ends)
        });
        let link = links.entry(ends.clone()).or_insert(Link {
            ends,
            link_status,
            delay_ms,
            slower_ms,
            loss,
            load,
            shed,
        });
        link.link_status = std::cmp::max_by_key(link.link_status, link_status, gravity);
        link.delay_ms = link.delay_ms.max(delay_ms);
        link.slower_ms = link.slower_ms.max(slower_ms);
        link.loss = link.loss.into_iter().chain(loss).reduce(f32::max);
        link.load = link.load.max(load);
        link.shed = link.shed.max(shed);
    }
    links.into_values().collect()
}

fn gravity(link_status: &LinkStatus) -> u8 {
    match link_status {
        LinkStatus::Up => 0,
        LinkStatus::Unknown => 1,
        LinkStatus::Unsettled => 2,
        LinkStatus::Down => 3,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hop(from: &str, to: &str, link_status: LinkStatus, loss: f32, load: f32) -> Hop {
        Hop {
            from: from.into(),
            to: to.into(),
            link_status,
            delay_ms: 9.0,
            slower_ms: 0,
            loss,
            load,
            shed: 0,
        }
    }

    #[test]
    fn a_link_is_as_bad_as_its_worse_direction() {
        let hops =
            vec![hop("b", "a", LinkStatus::Up, 0.1, 0.2), hop("a", "b", LinkStatus::Unsettled, 0.0, 0.8)];
        let (ends, link_status) = (["a".into(), "b".into()], LinkStatus::Unsettled);
        assert_eq!(
            pair_up(hops, &BTreeSet::new()),
            [Link { ends, link_status, delay_ms: 9.0, slower_ms: 0, loss: Some(0.1), load: 0.8, shed: 0 }]
        );
    }

    #[test]
    fn an_idle_link_has_no_figure_for_its_loss_until_that_shows() {
        let loss = |loss, load, is_busy: bool| {
            let busy = BTreeSet::from_iter(is_busy.then(|| ends("b".into(), "a".into())));
            pair_up(
                vec![hop("a", "b", LinkStatus::Up, loss, load), hop("b", "a", LinkStatus::Up, 0.0, 0.0)],
                &busy,
            )[0]
            .loss
        };
        assert_eq!(
            [loss(0.0, 0.0, false), loss(0.01, 0.0, false), loss(0.05, 0.0, false)],
            [None, None, Some(0.05)]
        );
        assert_eq!([loss(0.0, 0.04, false), loss(0.01, 0.0, true)], [Some(0.0), Some(0.01)]);
    }

    #[test]
    fn a_relay_that_is_cut_off_is_no_witness_whatever_it_remembers() {
        let hops = [hop("a", "b", LinkStatus::Down, 0.0, 0.0), hop("b", "c", LinkStatus::Up, 0.0, 0.0)];
        assert!(!sees_out_of("a", &hops) && sees_out_of("b", &hops));
    }
}
