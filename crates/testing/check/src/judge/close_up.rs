//! A text chart of the seconds in which a promise broke: one call's streams, above the queues on its path.

use std::fmt::{self, Display, Formatter};

use super::call::{Examination, Flow};
use super::paths::Paths;
use super::queues::{Queue, window};
use super::story::PARTIES;
use super::stream::AUDIBLE_GAP;
use super::time::{MS, Period, SECOND, Time, seconds, time};
use crate::WINDOW;

/// The time that the chart covers, at one character for each window, from a little before the trouble.
const SHOWN: Time = 10 * SECOND;
const BEFORE: Time = 2 * SECOND;

pub const LEGEND: &str = "One character is 100 ms.
Streams, by when packets were sent: . all came, s some were slow, 1-9 so many were lost, # all were,
w all came but the sender had been told to send less.
Queues: 0-9 tenths of the capacity in use, F full, X dropping.
";

pub struct CloseUp<'a> {
    pub call: &'a Examination<'a>,
    pub queues: &'a [Queue<'a>],
    pub world: &'a scenario::World,
    pub paths: &'a Paths,
    /// When the trouble began, if it is known better than from the call's own packets.
    pub trouble: Option<Time>,
}

impl CloseUp<'_> {
    /// When an audible gap began, or else when the middle one of the packets that were lost or slow was sent.
    fn trouble(&self) -> Time {
        let flows = || self.call.flows.iter().filter(|flow| !flow.findings.is_usable(None));
        let gap =
            flows().filter_map(|flow| flow.findings.longest_gap(None)).find(|gap| gap.len() >= AUDIBLE_GAP);
        let fates = flows().flat_map(|flow| &flow.trace.fates);
        let mut harmed: Vec<_> = fates
            .filter(|fate| fate.delay.is_none_or(|delay| delay >= self.call.slow()))
            .map(|fate| fate.sent)
            .collect();
        harmed.sort_unstable();
        let withheld = || flows().find_map(|flow| flow.findings.lost.first().copied());
        let middle = harmed.get(harmed.len() / 2).copied().or_else(withheld);
        self.trouble.or(gap.map(|gap| gap.0.start)).or(middle).unwrap_or(self.call.terms.lifetime.start)
    }

    fn routes(&self, f: &mut Formatter<'_>, until: Time) -> fmt::Result {
        for (party, side) in PARTIES.iter().zip(&self.call.story.sides) {
            let mut routes: Vec<_> = side.routes.iter().filter(|route| route.since < until).collect();
            routes.dedup_by_key(|route| (route.edge, &route.path));
            for route in routes {
                let edge = route.edge.map(|edge| self.world.relay_name(edge)).unwrap_or_default();
                let path: Vec<_> = route.path.iter().map(|&site| self.world.name(site)).collect();
                writeln!(f, "  {party:?} from {} at {edge} by {}", seconds(route.since), path.join(" › "))?;
            }
        }
        Ok(())
    }
}

impl Display for CloseUp<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (story, lifetime) = (&self.call.story, self.call.terms.lifetime);
        let [a, b] = story.call.homes.map(|site| self.world.name(site));
        let (from, to) = (seconds(lifetime.start), seconds(lifetime.end));
        writeln!(f, "Call {}, {a} and {b}, up from {from} to {to}", story.call.number)?;
        let case = self.call.case(None);
        let stream = format!("{:?}", case.stream).to_lowercase();
        writeln!(f, "  {:?}'s {stream}: {}", case.sender, case.unusable_because.join("; "))?;

        let trouble = self.trouble();
        let during = Period { start: trouble, end: trouble + AUDIBLE_GAP };
        let best = self.call.terms.best + self.paths.lengthening(story.call.homes, during);
        writeln!(f, "  The best path at {} took {:.1} ms", seconds(trouble), best as f64 / MS as f64)?;

        let start = (trouble - BEFORE).max(0) / SECOND * SECOND;
        self.routes(f, start + SHOWN)?;
        let windows = || (start / time(WINDOW)) as usize..((start + SHOWN) / time(WINDOW)) as usize;
        let mut line = |name: String, marks: String| writeln!(f, "  {name:<34} {}", marks.trim_end());
        line(
            String::new(),
            (start / SECOND..(start + SHOWN) / SECOND).map(|s| format!("|{s:<9}")).collect(),
        )?;
        for flow in self.call.flows.iter().filter(|flow| !flow.trace.fates.is_empty()) {
            let marks = windows().map(|index| stream_mark(flow, window(index), self.call.slow())).collect();
            line(format!("{:?}'s {}", flow.sender, format!("{:?}", flow.stream).to_lowercase()), marks)?;
        }
        for queue in self.queues.iter().filter(|queue| self.call.might_cross(queue.place.sites())) {
            let marks: String = windows().map(|index| queue_mark(queue, index)).collect();
            if marks.contains(['F', 'X']) {
                line(queue.place.name(self.world), marks)?;
            }
        }
        Ok(())
    }
}

fn stream_mark(flow: &Flow, period: Period, slow: Time) -> char {
    let fates = || flow.trace.fates.iter().filter(|fate| period.contains(fate.sent));
    match (fates().count(), fates().filter(|fate| fate.in_time().is_none()).count()) {
        (0, _) => ' ',
        (_, 0) if fates().any(|fate| fate.delay >= Some(slow)) => 's',
        (_, 0) if flow.trace.withheld.iter().any(|&(at, _)| period.contains(at)) => 'w',
        (_, 0) => '.',
        (sent, lost) if lost == sent => '#',
        (_, lost) => digit(lost as u64),
    }
}

fn queue_mark(queue: &Queue, index: usize) -> char {
    match queue.meter.bytes.at(index) * 10 / queue.capacity(window(index)).bytes_in(WINDOW).max(1) {
        _ if queue.meter.drops.at(index) > 0 => 'X',
        10.. => 'F',
        tenths => digit(tenths),
    }
}

fn digit(number: u64) -> char {
    char::from(b'0' + number.min(9) as u8)
}
