//! The second sweep's scenarios: real queues, late hosts, shared risks, and networks that are not even meshes.

use emulation::{Dice, Use};
use scenario::file::{Calls, Fault, File, Link, Names, Site, Stall, World};
use scenario::{Atlas, Discipline, Stalled};

use super::invent::{Inventor, round};

/// The name of a world's one shared risk.
const RISK: &str = "cable";

/// How the sites are joined.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shape {
    /// As in the first sweep, with capacity for every call.
    Mesh,
    /// The same, with capacity for only some.
    TightMesh,
    /// A mesh of gigabit links, on which a sender can overrun a bottleneck a thousand times.
    Gigabit,
    /// Two hubs with wide links to every site, and thin links between all other pairs.
    Hubs,
    /// One site fills several links, and each of its relays can serve only about one.
    FullLinks,
    /// One site has many small relays.
    ManyRelays,
}

impl Shape {
    const DRAWN: [Self; 10] = [
        Self::Mesh,
        Self::Mesh,
        Self::TightMesh,
        Self::TightMesh,
        Self::Gigabit,
        Self::Gigabit,
        Self::Hubs,
        Self::Hubs,
        Self::FullLinks,
        Self::ManyRelays,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Mesh => "mesh",
            Self::TightMesh => "tight-mesh",
            Self::Gigabit => "gigabit",
            Self::Hubs => "hubs",
            Self::FullLinks => "full-links",
            Self::ManyRelays => "many-relays",
        }
    }
}

/// The second sweep's scenario for `seed`, and its shape.
pub fn realistic(seed: u64, atlas: &Atlas) -> (File, Shape) {
    let mut inventor = Inventor::new(Dice::new(seed, Use::Sweep, 1));
    let shape = inventor.pick(&Shape::DRAWN);
    let (mut world, calls) = match shape {
        Shape::Mesh | Shape::TightMesh | Shape::Gigabit => inventor.mesh(atlas, shape),
        Shape::Hubs => inventor.hubs(atlas),
        Shape::FullLinks => inventor.full_links(atlas),
        Shape::ManyRelays => inventor.many_relays(atlas),
    };
    if inventor.dice.chance(0.6) {
        (world.queue, world.queue_ms) = inventor.queue();
    }
    let landing = if shape == Shape::Hubs { inventor.sites.len() - 1 } else { 0 };
    let risk = inventor.shared_risk(landing);
    let has_risk = !risk.is_empty();
    world.links.extend(risk);
    let stalls = inventor.dice.chance(0.3).then(|| inventor.stall()).into_iter().collect();
    let (faults, duration_s) = inventor.timeline(|inventor, at_s| inventor.realistic_fault(at_s, has_risk));
    (File { seed, duration_s, world, calls, faults, stalls, ..File::default() }, shape)
}

impl Inventor {
    fn mesh(&mut self, atlas: &Atlas, shape: Shape) -> (World, Vec<Calls>) {
        self.choose_sites(atlas, 0.5, &[2, 3, 4, 4, 5, 5]);
        let tight = shape == Shape::TightMesh;
        let mut world = self.world(tight);
        if shape == Shape::Gigabit {
            (world.relay_mbps, world.link_mbps) = self.pick(&[(2e3, 1e3), (25e3, 10e3)]);
        }
        (world, self.calls(tight))
    }

    /// The last two sites are the hubs. All lie on one continent, so that a way through either is short enough.
    fn hubs(&mut self, atlas: &Atlas) -> (World, Vec<Calls>) {
        self.choose_sites(atlas, 0.0, &[4, 5, 6]);
        let hubs = self.sites.len() - 2..self.sites.len();
        let uplinks = hubs.flat_map(|hub| (0..hub).map(move |site| (site, hub)));
        let links = uplinks.map(|(site, hub)| Link { mbps: Some(100.0), ..self.link(site, hub) }).collect();
        (World { link_mbps: self.between(0.5, 5.0), links, ..self.world(false) }, self.calls(false))
    }

    fn full_links(&mut self, atlas: &Atlas) -> (World, Vec<Calls>) {
        self.choose_sites(atlas, 0.5, &[4]);
        let link_mbps = self.between(6.0, 10.0);
        // A relay sends each packet twice, to a gateway or a caller and then over a link.
        let (relays, relay_mbps) = (self.pick(&[3, 4, 5]), round(link_mbps * self.between(1.5, 2.5)));
        let source = Site {
            name: self.sites[0].clone(),
            relays: Some(relays),
            relay_mbps: Some(relay_mbps),
            ..Site::default()
        };
        let world = World { link_mbps, site_overrides: vec![source], ..self.world(false) };
        let mut calls = self.calls(false);
        calls[0].count /= 3;
        (calls[1].count, calls[1].video_share) = (16, Some(0.8));
        calls[1].to = self.sites[1..].iter().collect();
        (world, calls)
    }

    fn many_relays(&mut self, atlas: &Atlas) -> (World, Vec<Calls>) {
        self.choose_sites(atlas, 0.5, &[2, 3]);
        let (relays, relay_mbps) = (Some(self.pick(&[8, 12, 16])), Some(self.between(8.0, 30.0)));
        let large = Site { name: self.sites[0].clone(), relays, relay_mbps, ..Site::default() };
        let world = World { site_overrides: vec![large], ..self.world(false) };
        let mut calls = self.calls(false);
        calls[1].count = 8 + self.dice.below(12) as u32;
        (world, calls)
    }

    /// A cable that lands at one site, and carries all its links but one or two. A small world has none.
    fn shared_risk(&mut self, landing: usize) -> Vec<Link> {
        let others = self.sites.len() - 1;
        if others < 3 {
            return Vec::new();
        }
        let (count, price) = (2 + self.dice.below(others - 2), self.pick(&[None, Some(0.5), Some(3.0)]));
        let far = (0..self.sites.len()).filter(|&site| site != landing).take(count);
        far.map(|site| Link { risks: vec![RISK.into()], price, ..self.link(landing, site) }).collect()
    }

    /// Each doubling of the depth is as likely as the last, from 10 ms to 2 s.
    pub(super) fn queue(&mut self) -> (Option<Discipline>, Option<f64>) {
        let kinds = [Discipline::TailDrop, Discipline::TailDrop, Discipline::Codel, Discipline::Policer];
        (Some(self.pick(&kinds)), Some((10.0 * 200_f64.powf(self.dice.fraction())).round()))
    }

    /// Up to what small virtual machines were seen to do: 50 ms, eight times a second.
    fn stall(&mut self) -> Stall {
        let kinds = [Stalled::Relay, Stalled::Relay, Stalled::Callers, Stalled::Network, Stalled::Everything];
        let (of, every_s) = (self.pick(&kinds), self.pick(&[0.125, 0.5, 2.0]));
        Stall { of, every_s, longest_ms: self.between(10.0, 50.0) }
    }

    /// Half are the first sweep's faults. The others last longer, since a deep queue takes seconds to fill.
    fn realistic_fault(&mut self, at_s: f64, has_risk: bool) -> Fault {
        if self.dice.chance(0.5) {
            return self.fault(at_s);
        }
        let (for_s, target) = (Some(self.between(1.0, 4.0)), Some(self.pick(&["any", "busiest"]).into()));
        let on_a_link = |kind: &str| Fault {
            at_s: Some(round(at_s)),
            kind: kind.into(),
            for_s,
            target,
            ..Fault::default()
        };
        match self.dice.below(if has_risk { 6 } else { 4 }) {
            0 | 1 => {
                let (queue, queue_ms) = self.queue();
                Fault { load_share: Some(self.between(0.3, 0.9)), queue, queue_ms, ..on_a_link("congest") }
            }
            2 => Fault { flows_percent: Some(self.between(10.0, 50.0)), ..on_a_link("degrade") },
            3 => Fault { mtu: Some(self.pick(&[1_200, 1_280, 1_280, 1_400])), ..on_a_link("degrade") },
            _ => Fault { target: Some(Names::One(format!("risk:{RISK}"))), ..on_a_link("cut") },
        }
    }

    fn link(&self, a: usize, b: usize) -> Link {
        Link { between: [&self.sites[a], &self.sites[b]].into_iter().collect(), ..Link::default() }
    }
}
