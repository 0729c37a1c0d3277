//! Generates small random scenarios, each from one seed.

use emulation::{Dice, Use};
use scenario::Atlas;
use scenario::file::{Calls, Fault, File, Link, Names, World};

/// Every `kind` of the format. Those that the first promise is about come twice.
const KINDS: [&str; 17] = [
    "crash",
    "crash",
    "pause",
    "drain",
    "isolate",
    "lossy",
    "clock",
    "cut",
    "cut",
    "degrade",
    "congest",
    "outage",
    "partition",
    "store-crash",
    "store-pause",
    "caller-offline",
    "caller-roam",
];

/// Calls have arrived by then, and relays that were new at time 0 have come to be trusted.
const FIRST_FAULT_S: f64 = 4.0;

/// The first sweep's scenario for `seed`. Results are compared across versions by seed, so it must never change.
pub fn basic(seed: u64, atlas: &Atlas) -> File {
    let mut inventor = Inventor::new(Dice::new(seed, Use::Sweep, 0));
    inventor.choose_sites(atlas, 0.5, &[2, 3, 3, 4, 4, 5, 6]);
    let tight = inventor.dice.chance(0.3);
    let world = inventor.world(tight);
    let calls = inventor.calls(tight);
    let (faults, duration_s) = inventor.timeline(Inventor::fault);
    File { seed, duration_s, world, calls, faults, ..File::default() }
}

/// Draws the parts of one scenario.
pub(super) struct Inventor {
    pub dice: Dice,
    pub sites: Vec<String>,
    /// A cell promises to survive one lost disk at a time, so a scenario harms only one.
    disk_harmed: bool,
}

impl Inventor {
    pub fn new(dice: Dice) -> Self {
        Self { dice, sites: Vec::new(), disk_harmed: false }
    }

    /// One to three faults, each made by `draw` from its start, and the seconds that the run must last.
    pub fn timeline(&mut self, mut draw: impl FnMut(&mut Self, f64) -> Fault) -> (Vec<Fault>, f64) {
        let (mut faults, mut at_s) = (Vec::new(), FIRST_FAULT_S + self.between(0.0, 2.0));
        for _ in 0..=self.dice.below(3) {
            let fault = draw(self, at_s);
            let lasts = fault.for_s.unwrap_or(0.0) + fault.every_s.unwrap_or(0.0) * 2.0;
            // Mostly far enough apart to be single failures, for which recovery is promised.
            let overlaps = self.dice.chance(0.2);
            at_s += if overlaps { self.between(0.0, 2.0) } else { lasts + self.between(3.2, 4.0) };
            faults.push(fault);
        }
        (faults, (at_s + 1.0).ceil())
    }

    /// As many sites as one of `counts`. With the chance `spread` they lie anywhere, and otherwise on one continent.
    pub fn choose_sites(&mut self, atlas: &Atlas, spread: f64, counts: &[usize]) {
        let home = &atlas.cities[self.dice.below(atlas.cities.len())].continent;
        let anywhere = self.dice.chance(spread);
        let mut cities: Vec<_> =
            atlas.cities.iter().filter(|city| anywhere || city.continent == *home).collect();
        for _ in 0..self.pick(counts).min(cities.len()) {
            self.sites.push(cities.swap_remove(self.dice.below(cities.len())).name.clone());
        }
    }

    /// In a `tight` world, links or relays have capacity for only some of the calls.
    pub fn world(&mut self, tight: bool) -> World {
        let (relay_mbps, link_mbps) = match (tight, self.dice.chance(0.7)) {
            (false, _) => (200.0, 100.0),
            (true, true) => (200.0, self.between(4.0, 12.0)),
            (true, false) => (self.between(10.0, 25.0), 100.0),
        };
        let slow = Link { between: self.pair(), rtt_ms: Some(self.between(200.0, 700.0)), ..Link::default() };
        World {
            sites: self.sites.iter().collect(),
            relays_per_site: self.pick(&[1, 2, 2, 3, 3]),
            relay_mbps,
            link_mbps,
            loss_percent: self.pick(&[None, Some(0.1), Some(1.0)]),
            jitter_ms: self.pick(&[None, Some(1.0), Some(3.0)]),
            access_ms: self.pick(&[None, None, Some(1.0), Some(25.0)]),
            links: if self.sites.len() > 2 && self.dice.chance(0.3) { vec![slow] } else { vec![] },
            ..World::default()
        }
    }

    pub fn calls(&mut self, tight: bool) -> Vec<Calls> {
        let everyone = Calls {
            name: "everyone".into(),
            count: 5 + self.dice.below(20) as u32,
            from: "any".into(),
            to: "any".into(),
            video_share: self.pick(&[None, Some(0.2)]),
            ramp_s: Some(self.between(0.0, 2.0)),
            mean_length_s: self.pick(&[None, Some(6.0), Some(20.0)]),
            control_per_s: self.pick(&[None, Some(1.0), Some(4.0)]),
            ..Calls::default()
        };
        let crossing = Calls {
            name: "crossing".into(),
            count: if tight { 15 + self.dice.below(25) as u32 } else { 4 },
            from: self.sites[0].as_str().into(),
            to: self.sites[1].as_str().into(),
            video_share: Some(0.3),
            start_s: Some(self.between(0.0, 2.0)),
            ramp_s: self.pick(&[Some(0.0), Some(1.0)]),
            ..Calls::default()
        };
        vec![everyone, crossing]
    }

    pub fn fault(&mut self, at_s: f64) -> Fault {
        let kind = self.pick(&KINDS);
        let for_s = Some(self.between(0.3, 4.0));
        let mut fault = Fault { at_s: Some(round(at_s)), kind: kind.into(), for_s, ..Fault::default() };
        match kind {
            "cut" | "degrade" | "congest" => self.on_link(&mut fault),
            "store-crash" | "store-pause" => self.on_store(&mut fault),
            "outage" => fault.target = Some(self.site()),
            "partition" => {
                let (one, other) = self.sites.split_at(1 + self.dice.below(self.sites.len() - 1));
                fault.sides = Some(vec![one.iter().collect(), other.iter().collect()]);
            }
            "caller-offline" | "caller-roam" => {
                (fault.target, fault.share) = (Some("everyone".into()), Some(self.between(0.1, 1.0)));
                fault.for_s = for_s.filter(|_| kind == "caller-offline");
            }
            _ => self.on_relay(&mut fault),
        }
        fault
    }

    fn on_relay(&mut self, fault: &mut Fault) {
        fault.target = Some(self.pick(&["any", "busiest-edge", "busiest-edge", "busiest-transit"]).into());
        match fault.kind.as_str() {
            "crash" => {
                fault.disk = Some(self.pick(&["kept", "empty", "old"]).into());
                fault.for_s = fault.for_s.filter(|_| self.dice.chance(0.8));
            }
            "lossy" => fault.loss_percent = Some(self.between(5.0, 60.0)),
            "clock" => fault.offset_s = Some(self.pick(&[-86_400.0, -5.0, 5.0, 86_400.0])),
            _ => {}
        }
    }

    fn on_link(&mut self, fault: &mut Fault) {
        fault.target =
            Some(if self.dice.chance(0.2) { self.pair() } else { self.pick(&["any", "busiest"]).into() });
        match fault.kind.as_str() {
            "cut" => {
                fault.one_way = Some(self.dice.chance(0.3));
                if self.dice.chance(0.2) {
                    (fault.for_s, fault.every_s) =
                        (Some(self.between(0.2, 1.0)), Some(self.between(1.1, 2.0)));
                    (fault.repeat, fault.same_target) = (Some(3), Some(true));
                }
            }
            "congest" => fault.load_share = Some(self.between(0.3, 0.9)),
            _ => {
                fault.loss_percent = Some(self.between(0.5, 30.0));
                fault.burst_ms = self.perhaps(5.0, 60.0);
                fault.add_delay_ms = self.perhaps(10.0, 350.0);
                fault.jitter_ms = self.perhaps(2.0, 30.0);
                fault.reorder_percent = self.perhaps(1.0, 20.0);
                fault.duplicate_percent = self.perhaps(1.0, 20.0);
                fault.corrupt_percent = self.perhaps(1.0, 10.0);
            }
        }
    }

    fn on_store(&mut self, fault: &mut Fault) {
        let target = self.pick(&["leader", "leader", "any", "all"]);
        fault.target = Some(target.into());
        if fault.kind == "store-crash" && target != "all" && self.sites.len() > 2 && !self.disk_harmed {
            fault.disk = Some(self.pick(&["empty", "old"]).into());
            self.disk_harmed = true;
        }
    }

    fn site(&mut self) -> Names {
        self.sites[self.dice.below(self.sites.len())].as_str().into()
    }

    pub fn pair(&mut self) -> Names {
        let first = self.dice.below(self.sites.len());
        let second = (first + 1 + self.dice.below(self.sites.len() - 1)) % self.sites.len();
        [first, second].into_iter().map(|site| &self.sites[site]).collect()
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        self.dice.pick(choices).expect("there are choices")
    }

    pub fn between(&mut self, least: f64, most: f64) -> f64 {
        round(least + (most - least) * self.dice.fraction())
    }

    fn perhaps(&mut self, least: f64, most: f64) -> Option<f64> {
        self.dice.chance(0.3).then(|| self.between(least, most))
    }
}

/// To two decimals, so that the file is easy to read.
pub(super) fn round(number: f64) -> f64 {
    (number * 100.0).round() / 100.0
}
