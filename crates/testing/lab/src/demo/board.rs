//! Recent statistics of the demo's calls.

use std::collections::BTreeMap;
use std::fmt::Write;

use caller::{Placement, Stream};
use emulation::{Glimpse, Sight};
use wire::{Instant, Party, Span};

/// One call, since the board was last wiped.
#[derive(Default)]
struct Row {
    placements: [Option<Placement>; 2],
    /// Kept across wipes, so that no gap is missed.
    last_heard: BTreeMap<(Party, Stream), Instant>,
    delays: Vec<Span>,
    longest_gap: Span,
}

#[derive(Default)]
pub struct Board {
    rows: BTreeMap<u32, Row>,
}

impl Board {
    pub fn note(&mut self, Glimpse { call, party, at, sight }: Glimpse) {
        let row = self.rows.entry(call).or_default();
        match sight {
            Sight::Placed(placement) => row.placements[party as usize] = Some(placement),
            Sight::Heard { stream, delay } => {
                let before = row.last_heard.insert((party, stream), at).unwrap_or(at);
                row.longest_gap = row.longest_gap.max(at - before);
                row.delays.push(delay);
            }
            Sight::Ended => drop(self.rows.remove(&call)),
        }
    }

    pub fn wipe(&mut self) {
        for row in self.rows.values_mut() {
            row.delays.clear();
            row.longest_gap = Span::ZERO;
        }
    }

    pub fn calls(&self) -> impl Iterator<Item = u32> {
        self.rows.keys().copied()
    }

    /// The longest that either party of `call` went without a packet, a silence that lasts until `now` included.
    pub fn longest_gap(&self, call: u32, now: Instant) -> Span {
        let Some(row) = self.rows.get(&call) else { return Span::ZERO };
        row.last_heard.values().map(|&last| now - last).fold(row.longest_gap, Span::max)
    }

    /// One line on all the calls, which were watched for `period` until `now`.
    pub fn summary(&self, period: Span, now: Instant) -> String {
        let delays: Vec<_> = self.rows.values().flat_map(|row| &row.delays).copied().collect();
        format!(
            "{} calls, {:.0} packets/s, median delay {:.0} ms, longest gap {:.0} ms",
            self.rows.values().filter(|row| !row.delays.is_empty()).count(),
            delays.len() as f64 * 1e3 / period.as_millis_f64(),
            median(delays).as_millis_f64(),
            self.calls().map(|call| self.longest_gap(call, now)).max().unwrap_or_default().as_millis_f64(),
        )
    }

    pub fn table(&self, calls: impl Iterator<Item = u32>, now: Instant) -> String {
        let mut table =
            format!("  {:>4}  {:>6}  {:>11}  edge > transit sites > edge\n", "call", "delay", "longest gap");
        for (call, row) in calls.filter_map(|call| Some((call, self.rows.get(&call)?))) {
            let [Some(near), Some(far)] = &row.placements else { continue };
            let transit = near.path.iter().skip(1).take(near.path.len().saturating_sub(2));
            let way: Vec<&str> =
                [&near.edge].into_iter().chain(transit).chain([&far.edge]).map(|name| &**name).collect();
            let (delay, gap) =
                (median(row.delays.clone()).as_millis_f64(), self.longest_gap(call, now).as_millis_f64());
            writeln!(table, "  {call:>4}  {delay:>3.0} ms  {gap:>8.0} ms  {}", way.join(" > "))
                .expect("a string takes all");
        }
        table
    }
}

fn median(mut spans: Vec<Span>) -> Span {
    spans.sort_unstable();
    spans.get(spans.len() / 2).copied().unwrap_or_default()
}
