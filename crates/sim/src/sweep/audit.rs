//! Looking into the stewards' ledgers, which the callers' records can't show.

use std::collections::BTreeMap;

use routing::{Balance, Resource};
use scenario::Scenario;
use wire::{Rate, RelayId, Span};

use crate::simulation::Simulation;
use crate::world::World;

/// An edge holds a silent caller's room for 30 s, and a claim that is not repeated takes a few more to lapse.
const LONGEST_RETURN: Span = Span::from_secs(45);

/// Follows the ledgers of one run.
pub struct Audit<'a> {
    scenario: &'a Scenario,
    last_seen: BTreeMap<(RelayId, Resource), Rate>,
    /// What was wrong.
    pub findings: Vec<String>,
}

impl<'a> Audit<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        Self { scenario, last_seen: BTreeMap::new(), findings: Vec::new() }
    }

    /// No ledger grows beyond its capacity by admission.
    ///
    /// Once a fault has begun, admitted calls move and resume without being refused, so a ledger may rightly
    /// be over. From then on it is the promise of admission that judges.
    pub fn check_room(&mut self, simulation: &mut Simulation) {
        let now = simulation.since_zero();
        if !self.findings.is_empty() || self.scenario.faults.first().is_some_and(|fault| now > fault.at) {
            return;
        }
        for (steward, balance) in balances(&mut simulation.world) {
            let before = self.last_seen.insert((steward, balance.resource), balance.peak).unwrap_or_default();
            if balance.peak > balance.capacity.max(before) {
                let (at, ledger) = (now.as_millis_f64() / 1e3, self.describe(steward, &balance));
                self.findings.push(format!("ledgers: overbooked at {at:.1} s: {ledger}"));
            }
        }
    }

    /// Once every call has ended, all room comes back.
    pub fn check_return(&mut self, simulation: &mut Simulation) {
        let patience = simulation.world.now() + LONGEST_RETURN;
        while let Some((steward, balance)) = balances(&mut simulation.world).first() {
            let now = simulation.world.now();
            if now >= patience {
                let ledger = self.describe(*steward, balance);
                return self.findings.push(format!("ledgers: room never came back: {ledger}"));
            }
            simulation.run_until(now + Span::from_millis(500));
        }
    }

    fn describe(&self, steward: RelayId, balance: &Balance) -> String {
        let world = &self.scenario.world;
        let resource = match balance.resource {
            Resource::Site(site) => world.name(site).to_owned(),
            Resource::Link(from, to) => format!("{} to {}", world.name(from), world.name(to)),
        };
        let (steward, held, capacity) = (world.relay_name(steward), balance.peak.as_mbps(), balance.capacity.as_mbps());
        format!("{steward} holds {held:.2} of {capacity:.2} Mbit/s for {resource}")
    }
}

/// The ledgers that hold anything.
fn balances(world: &mut World) -> Vec<(RelayId, Balance)> {
    let ledgers = world.running().flat_map(|(id, relay, reading)| {
        relay.status(reading).ledgers.into_iter().map(move |balance| (id, balance))
    });
    ledgers.filter(|(_, balance)| balance.peak > Rate::ZERO).collect()
}
