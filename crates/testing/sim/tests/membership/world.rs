//! Hosts, the network between them, and the faults.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use directory::{Ballot, LOOK_EVERY, Signed, Voters};
use emulation::{Dice, Use};
use wire::{Channel, Identity, Instant, RelayId, Secret, SiteId, Span};

use crate::checker::{Checker, Edition};
use crate::host::{Disk, Host};

const STEP: Span = Span::from_millis(10);

/// The first so many relays of each site have trunks to those of the others.
const GATEWAYS: u8 = 2;

pub fn publisher() -> &'static Identity {
    static KEY: LazyLock<Identity> = LazyLock::new(|| Identity::new(&Secret([9; 32])));
    &KEY
}

#[derive(Clone)]
pub struct Message {
    pub from: RelayId,
    pub channel: Channel,
    pub bytes: Vec<u8>,
}

pub struct World {
    pub now: Instant,
    pub dice: Dice,
    pub hosts: BTreeMap<RelayId, Host>,
    pub checker: Checker,
    pub lost_disks: usize,
    /// The side that the operators are on. By default they reach all.
    pub operators_side: Option<usize>,
    pub loss: f64,
    in_flight: BTreeMap<(Instant, u64), (RelayId, Message)>,
}

fn are_neighbours(a: RelayId, b: RelayId) -> bool {
    a != b && (a.site == b.site || a.index.max(b.index) < GATEWAYS)
}

impl World {
    pub fn new(seed: u64) -> Self {
        let fleets: [&[u8]; 7] = [&[1, 1, 1], &[2, 2], &[7], &[3, 3, 3], &[5, 5], &[2; 7], &[6, 1, 1, 4]];
        let sites = fleets[seed as usize % fleets.len()].iter().zip(0..);
        let ids =
            sites.flat_map(|(&size, site)| (0..size).map(move |index| RelayId { site: SiteId(site), index }));
        let signed = Signed::new("", 1, publisher());
        let (version, voters) = (signed.version(), Voters::first(ids.clone()));
        let disk = Disk { version, promise: Ballot::default() };
        let host = |id| Host {
            id,
            disk: disk.clone(),
            backups: vec![disk.clone()],
            has_forgotten: false,
            process: None,
            side: 0,
        };
        let editions = [(version, Edition { signed: signed.into(), voters, changes: [].into() })].into();
        let mut this = Self {
            now: Instant(100_000_000),
            dice: Dice::new(seed, Use::Sweep, 0),
            hosts: ids.map(|id| (id, host(id))).collect(),
            checker: Checker { seed, editions, confirmed: [version].into(), done: version },
            lost_disks: 0,
            operators_side: None,
            loss: 0.0,
            in_flight: BTreeMap::new(),
        };
        this.heal();
        this
    }

    pub fn heal(&mut self) {
        (self.loss, self.operators_side) = (0.0, None);
        self.hosts.values_mut().for_each(|host| host.side = 0);
        self.start_all();
    }

    pub fn perhaps_impose_a_fault(&mut self) {
        if !self.dice.chance([0.005, 0.015, 0.04][self.checker.seed as usize % 3]) {
            return;
        }
        // Half of the faults are aimed at voters.
        let voters = self.checker.editions[&self.checker.newest_confirmed()].voters.present.clone();
        let pool = if self.dice.chance(0.5) { Vec::from_iter(&voters) } else { self.hosts.keys().collect() };
        let id = *self.dice.pick(&pool).unwrap();
        // A change is lost with the last disk that has it, so fewer than a majority go back together.
        let may_forget =
            self.hosts.values().filter(|it| it.has_forgotten).count() < (voters.len() / 2).min(2);
        let (host, dice) = (self.hosts.get_mut(&id).unwrap(), &mut self.dice);
        match dice.below(24) {
            0..=2 => host.process = None,
            3..=5 => host
                .process
                .iter_mut()
                .for_each(|it| it.paused_until = self.now + dice.within(Span::from_secs(12))),
            6..=11 if may_forget => {
                let place =
                    if dice.chance(0.3) { 0 } else { host.backups.len().saturating_sub(1 + dice.below(3)) };
                (host.disk, host.has_forgotten) = (host.backups[place].clone(), true);
                host.side *= dice.below(2);
                host.start(self.now, &self.checker, dice);
                self.lost_disks += 1;
            }
            12 => host.side = 1 - host.side,
            13 | 14 => {
                self.hosts.values_mut().for_each(|host| host.side = usize::from(dice.chance(0.35)));
                self.operators_side = dice.chance(0.8).then_some(0);
            }
            15 => self.loss = 0.3 * dice.fraction(),
            16 if dice.chance(0.3) => self.hosts.values_mut().for_each(|host| host.process = None),
            17 | 18 => self.heal(),
            _ => self.start_all(),
        }
        self.look_at_trunks();
    }

    pub fn step(&mut self) {
        self.now += STEP;
        if self.now.0.is_multiple_of(LOOK_EVERY.0) {
            self.look_at_trunks();
        }
        while let Some(entry) = self.in_flight.first_entry().filter(|it| it.key().0 <= self.now) {
            let (to, message) = entry.remove();
            self.hosts.get_mut(&to).unwrap().process.iter_mut().for_each(|it| it.inbox.push(message.clone()));
        }
        for from in Vec::from_iter(self.hosts.keys().copied()) {
            let host = self.hosts.get_mut(&from).unwrap();
            let sent = host.advance(self.now, &self.checker, &mut self.dice);
            host.leased(self.now).inspect(|&in_force| self.checker.check_lease(in_force));
            sent.into_iter().for_each(|(to, channel, bytes)| self.send(to, Message { from, channel, bytes }));
        }
    }

    pub fn check_agreement(&self) {
        let leased = Vec::from_iter(self.hosts.values().map(|host| host.leased(self.now)));
        assert!(
            leased.iter().all(|it| it.is_some() && *it == leased[0]),
            "seed {}: {leased:?}",
            self.checker.seed
        );
    }

    /// While there is loss, a second copy sometimes comes after longer than a lease lasts.
    fn send(&mut self, to: RelayId, message: Message) {
        if self.hosts[&to].side != self.hosts[&message.from].side {
            return;
        }
        for (chance, longest) in [(1.0 - self.loss, 150), (self.loss / 5.0, 12_000)] {
            if self.dice.chance(chance) {
                let arrival = self.now + self.dice.within(Span::from_millis(longest));
                self.in_flight.insert((arrival, self.dice.bits()), (to, message.clone()));
            }
        }
    }

    fn start_all(&mut self) {
        for host in self.hosts.values_mut().filter(|it| it.process.is_none()) {
            host.start(self.now, &self.checker, &mut self.dice);
        }
        self.look_at_trunks();
    }

    fn look_at_trunks(&mut self) {
        let sides =
            Vec::from_iter(self.hosts.values().map(|it| (it.id, it.process.is_some().then_some(it.side))));
        for Host { id, side, process, .. } in self.hosts.values_mut() {
            let neighbours =
                sides.iter().filter(|it| are_neighbours(it.0, *id)).map(|it| (it.0, it.1 == Some(*side)));
            process.iter_mut().for_each(|it| it.replica.set_neighbours(&Vec::from_iter(neighbours.clone())));
        }
    }
}
