//! Audits the site leaders' reservation tables, which the callers' records can't show.

use std::collections::BTreeMap;

use relay::Ledger;
use scenario::{Fault, Scenario};
use wire::{RelayId, Span};

use crate::simulation::Simulation;
use crate::world::World;

/// An edge holds a silent caller's reservation for 75 s, and a reservation that is not refreshed takes a few more to
/// lapse.
const LONGEST_RETURN: Span = Span::from_secs(90);

/// How long a ledger may stay over its capacity once no fault is in force. A dead edge's refreshes take 4.5 s to lapse.
const LONGEST_EXCESS: Span = Span::from_secs(5);

/// Follows the ledgers of one run.
pub struct Audit<'a> {
    scenario: &'a Scenario,
    last_seen: BTreeMap<(RelayId, Option<String>), f64>,
    /// The ledgers that are over their capacity after a fault, and since when.
    over_since: BTreeMap<(RelayId, Option<String>), Span>,
    /// What was wrong.
    pub findings: Vec<String>,
}

impl<'a> Audit<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        Self { scenario, last_seen: BTreeMap::new(), over_since: BTreeMap::new(), findings: Vec::new() }
    }

    /// Checks that admission never takes a ledger beyond its capacity.
    ///
    /// Once a fault has begun, admitted calls move and resume without being refused, so a ledger may rightly
    /// be over for a while.
    pub fn check_capacity(&mut self, simulation: &mut Simulation) {
        let now = simulation.since_zero();
        if !self.findings.is_empty() {
            return;
        } else if self.scenario.faults.first().is_some_and(|fault| now > fault.at) {
            return self.check_after_faults(simulation);
        }
        for (leader, ledger) in ledgers(&mut simulation.world) {
            let before =
                self.last_seen.insert((leader, ledger.to.clone()), ledger.peak_mbps).unwrap_or_default();
            if ledger.peak_mbps > ledger.capacity_mbps.max(before) {
                let (at, ledger) = (now.as_millis_f64() / 1e3, self.describe(leader, &ledger));
                self.findings.push(format!("ledgers: overbooked at {at:.1} s: {ledger}"));
            }
        }
    }

    /// Checks that no ledger stays over its capacity when the faults so far are over.
    fn check_after_faults(&mut self, simulation: &mut Simulation) {
        let (now, before) = (simulation.since_zero(), std::mem::take(&mut self.over_since));
        let is_in_force =
            |fault: &Fault| now >= fault.at && fault.lasts.is_none_or(|lasts| now < fault.at + lasts);
        if self.scenario.faults.iter().any(is_in_force) {
            return;
        }
        // A site lends its redundant relay to backups, and calls that have moved to theirs may stay there.
        let is_over = |(leader, it): &(RelayId, Ledger)| {
            let relays = f64::from(self.scenario.world.sites[leader.site.index()].relays);
            let loan = if it.to.is_none() && relays > 1.0 { it.capacity_mbps / (relays - 1.0) } else { 0.0 };
            it.peak_mbps > it.capacity_mbps.max(it.primary_mbps.min(it.capacity_mbps + loan))
        };
        for (leader, ledger) in ledgers(&mut simulation.world).into_iter().filter(is_over) {
            let key = (leader, ledger.to.clone());
            let since = before.get(&key).copied().unwrap_or(now);
            self.over_since.insert(key, since);
            if now >= since + LONGEST_EXCESS {
                let (at, ledger) = (now.as_millis_f64() / 1e3, self.describe(leader, &ledger));
                self.findings.push(format!("ledgers: still overbooked at {at:.1} s: {ledger}"));
            }
        }
    }

    /// Checks that all capacity is released once every call has ended.
    pub fn check_return(&mut self, simulation: &mut Simulation) {
        let patience = simulation.world.now() + LONGEST_RETURN;
        while let Some((leader, ledger)) = ledgers(&mut simulation.world).first() {
            let now = simulation.world.now();
            if now >= patience {
                let ledger = self.describe(*leader, ledger);
                return self.findings.push(format!("ledgers: room never came back: {ledger}"));
            }
            simulation.run_until(now + Span::from_millis(500));
        }
    }

    fn describe(&self, leader: RelayId, ledger: &Ledger) -> String {
        let (leader, Ledger { peak_mbps, capacity_mbps, to, .. }) =
            (self.scenario.world.relay_name(leader), ledger);
        let resource = to.as_ref().map_or("its site's relays".into(), |to| format!("the link to {to}"));
        format!("{leader} holds {peak_mbps:.2} of {capacity_mbps:.2} Mbit/s on {resource}")
    }
}

/// The ledgers that hold anything, with their site leaders. One that holds only claims has a total of zero.
fn ledgers(world: &mut World) -> Vec<(RelayId, Ledger)> {
    let ledgers = world.running().flat_map(|(id, relay, reading)| {
        relay.status(reading).ledgers.into_iter().map(move |ledger| (id, ledger))
    });
    ledgers.collect()
}
