//! Audits the site leaders' reservation tables, which the callers' records can't show.

use std::collections::BTreeMap;

use relay::Ledger;
use scenario::Scenario;
use wire::{RelayId, Span};

use crate::simulation::Simulation;
use crate::world::World;

/// An edge holds a silent caller's reservation for 30 s, and a reservation that is not refreshed takes a few more to
/// lapse.
const LONGEST_RETURN: Span = Span::from_secs(45);

/// Follows the ledgers of one run.
pub struct Audit<'a> {
    scenario: &'a Scenario,
    last_seen: BTreeMap<(RelayId, Option<String>), f64>,
    /// What was wrong.
    pub findings: Vec<String>,
}

impl<'a> Audit<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        Self { scenario, last_seen: BTreeMap::new(), findings: Vec::new() }
    }

    /// Checks that admission never takes a ledger beyond its capacity.
    ///
    /// Once a fault has begun, admitted calls move and resume without being refused, so a ledger may rightly
    /// be over. From then on it is the promise of admission that judges.
    pub fn check_capacity(&mut self, simulation: &mut Simulation) {
        let now = simulation.since_zero();
        if !self.findings.is_empty() || self.scenario.faults.first().is_some_and(|fault| now > fault.at) {
            return;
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

/// The ledgers that hold anything, with their site leaders.
fn ledgers(world: &mut World) -> Vec<(RelayId, Ledger)> {
    let ledgers = world.running().flat_map(|(id, relay, reading)| {
        relay.status(reading).ledgers.into_iter().map(move |ledger| (id, ledger))
    });
    ledgers.filter(|(_, ledger)| ledger.peak_mbps > 0.0).collect()
}
