//! Capacity planning: which of the expected calls a fleet would admit.
//!
//! It has no model of its own. The calls of a [table](read_table) are offered, evenly mixed, to the planner and the
//! ledgers that relays use (`fleet`). The table is then offered again and again, until a call is refused.

mod cores;
mod fleet;
mod report;
mod table;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::Arc;

use forward::Policy;
use wire::{Directory, SiteId, Span, mix};

pub use crate::cores::Cores;
use crate::fleet::{Fleet, Refusal};
pub use crate::report::{Ledger, Limit, Pair, Plan, Traffic};
pub use crate::table::{Calls, MOST_CALLS, Table, TableError, read_table};

/// Calls are offered in about this many bundles, so that millions take no longer than thousands.
const BUNDLES: u64 = 4_000;

/// The largest bundle. Its video then fits a ledger's counters.
const LARGEST_BUNDLE: u64 = 2_000;

/// A guess at a link's one-way delay: its cable is half as long again as the great circle, and routers add 1 ms.
pub fn delay_by_distance(directory: &Directory, from: SiteId, to: SiteId) -> Option<Span> {
    Some(directory.light_round_trip(from, to)?.scaled(0.75) + Span::from_millis(1))
}

/// Offers the `calls` to the fleet of `directory`, whose links and last miles have these one-way delays. A link
/// that has none is down. A call is routed by the policy of the site that it is from, or by the default one.
pub fn plan(
    directory: Arc<Directory>,
    delay: impl Fn(SiteId, SiteId) -> Option<Span>,
    last_mile: Span,
    policies: BTreeMap<SiteId, Policy>,
    calls: &[Calls],
) -> Plan {
    let mut filling = Filling {
        fleet: Fleet::new(directory, delay, last_mile, policies),
        rows: calls
            .iter()
            .map(|&calls| Row { calls, admitted: 0, without_backup: 0, refusal: None })
            .collect(),
        admitted: 0,
        limit: None,
    };
    filling.offer(1);
    let mut plan = Plan::new(&filling.fleet, &filling.rows);
    let mut times = 1;
    while filling.limit.is_none() && (1..MOST_CALLS).contains(&filling.admitted) {
        times *= 2;
        filling.offer(times);
    }
    plan.limit = filling.limit;
    plan
}

/// The relays at `site` that are not drained.
fn relays_in_use(directory: &Directory, site: SiteId) -> usize {
    directory.relays_at(site).filter(|&it| !directory.drained.has_relay(it)).count()
}

/// One row of the table, and what has become of its calls.
struct Row {
    calls: Calls,
    admitted: u64,
    without_backup: u64,
    /// No call ends, so once one is refused, all its later ones would be.
    refusal: Option<Refusal>,
}

struct Filling {
    fleet: Fleet,
    rows: Vec<Row>,
    admitted: u64,
    limit: Option<Limit>,
}

impl Filling {
    /// Offers each row until it has so many `times` its calls. Beyond the table itself, it stops at the first refusal.
    fn offer(&mut self, times: u64) {
        let all = self.rows.iter().map(|row| row.calls.count * times).sum::<u64>();
        let bundle = (all / BUNDLES).clamp(1, LARGEST_BUNDLE);
        // The row that is furthest behind goes next. A fixed offset for each keeps small rows from all going first.
        let turn = |index: usize, row: &Row, bundle: u64| {
            let wanted = row.calls.count * times;
            let bundle = bundle.min(wanted - row.admitted);
            let offset = mix(index as u64, times) % (1 << 16);
            (bundle > 0 && row.refusal.is_none())
                .then(|| Reverse(((((row.admitted << 16) + offset * bundle) << 16) / wanted, index, bundle)))
        };
        let mut queue: BinaryHeap<_> =
            self.rows.iter().enumerate().filter_map(|(index, row)| turn(index, row, bundle)).collect();
        while let Some(Reverse((_, index, mut bundle))) = queue.pop() {
            let row = &mut self.rows[index];
            match self.fleet.admit(Calls { count: bundle, ..row.calls }) {
                Ok(route) => {
                    row.admitted += bundle;
                    self.admitted += bundle;
                    if !self.fleet.is_protected(route, row.calls) && row.calls.from != row.calls.to {
                        row.without_backup += bundle;
                    }
                }
                Err(Refusal::Full(_)) if bundle > 1 => bundle /= 2,
                Err(refusal) => {
                    row.refusal = Some(refusal);
                    if let (Refusal::Full(resource), None) = (refusal, &self.limit) {
                        self.limit = Some(Limit { calls: self.admitted, full: self.fleet.name(resource) });
                    }
                }
            }
            if times > 1 && self.limit.is_some() {
                return;
            }
            queue.extend(turn(index, row, bundle));
        }
    }
}
