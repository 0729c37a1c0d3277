//! The most load that a world could admit and still survive any single failure, as a linear programme.
//!
//! It reads the scenario and nothing else. It is generous: it picks which calls to admit, splits them over
//! any paths, fills links and relays to the brim, and may move every call anew after each failure.

use microlp::{ComparisonOp, OptimizationDirection, Problem, Variable};
use scenario::{Group, Scenario, World};
use wire::{SiteId, Span};

/// A call is usable only if its packets take less than this.
const DELAY_LIMIT: Span = Span::from_millis(300);

/// What must be survived.
#[derive(Clone, Copy, PartialEq)]
enum Failure {
    Nothing,
    Link(SiteId, SiteId),
    RelayAt(SiteId),
}

/// What one direction of one of a group's calls puts on a link, in Mbit/s. It is the payload times the wire
/// ratio that the simulator reports for such calls in these worlds, rounded down.
pub fn call_rate(group: &Group) -> f64 {
    if group.video_share > 0.0 { (group.video_rate.payload().as_mbps() + 0.04) * 1.12 } else { 0.04 * 1.79 }
}

/// The ceiling, in Mbit/s each way. Each group must be all audio or all video, and join one site to one other.
pub fn ceiling(scenario: &Scenario) -> f64 {
    let world = &scenario.world;
    let mut problem = Problem::new(OptimizationDirection::Maximize);
    let offered = |group| (0.0, call_rate(group) * f64::from(group.count));
    let admitted: Vec<_> = scenario.groups.iter().map(|group| problem.add_var(1.0, offered(group))).collect();
    let links = pairs(world).map(|(a, b)| Failure::Link(a, b));
    for failure in [Failure::Nothing].into_iter().chain(links).chain(world.ids().map(Failure::RelayAt)) {
        must_fit(&mut problem, scenario, &admitted, failure);
    }
    problem
        .solve()
        .expect("admitting nothing is a solution")
        .solution()
        .expect("it has no time limit")
        .objective()
}

/// Requires that what is `admitted` of each group can be routed after `failure`. Links and calls are the
/// same in both directions, so one flow stands for both.
fn must_fit(problem: &mut Problem, scenario: &Scenario, admitted: &[Variable], failure: Failure) {
    let world = &scenario.world;
    let mut flows = Vec::new();
    for (group, &load) in scenario.groups.iter().zip(admitted) {
        let (from, to) = ends(group);
        let mut sum = vec![(load, -1.0)];
        for path in paths(world, vec![from], to, world.access * 2) {
            let flow = problem.add_var(0.0, (0.0, f64::INFINITY));
            sum.push((flow, 1.0));
            flows.push((flow, path));
        }
        problem.add_constraint(sum, ComparisonOp::Eq, 0.0);
    }
    let mut limit = |uses: &dyn Fn(&[SiteId]) -> bool, mbps: f64| {
        let users = flows.iter().filter(|(_, path)| uses(path)).map(|&(flow, _)| (flow, 1.0));
        problem.add_constraint(users.collect::<Vec<_>>(), ComparisonOp::Le, mbps);
    };
    for (a, b) in pairs(world) {
        // Nothing is expected to survive the loss of a world's only link.
        let mbps = if failure == Failure::Link(a, b) && world.sites.len() > 2 {
            0.0
        } else {
            world.link(a, b).rate.0 as f64 / 1e6
        };
        limit(&|path| path.windows(2).any(|hop| hop == [a, b] || hop == [b, a]), mbps);
    }
    for id in world.ids() {
        let site = world.site(id);
        let relays = site.relays - u8::from(failure == Failure::RelayAt(id));
        // A site on a call's path sends each of its two directions once.
        limit(&|path| path.contains(&id), f64::from(relays) * site.relay_rate.0 as f64 / 1e6 / 2.0);
    }
}

/// Every way, with no loop and within the limit, to finish a `path` that has taken `delay` so far.
fn paths(world: &World, path: Vec<SiteId>, to: SiteId, delay: Span) -> Vec<Vec<SiteId>> {
    let here = path[path.len() - 1];
    if delay >= DELAY_LIMIT {
        return vec![];
    }
    if here == to {
        return vec![path];
    }
    let onward = |next| paths(world, [&path[..], &[next]].concat(), to, delay + world.link(here, next).delay);
    world.ids().filter(|next| !path.contains(next)).flat_map(onward).collect()
}

fn pairs(world: &World) -> impl Iterator<Item = (SiteId, SiteId)> {
    world.ids().flat_map(|a| world.ids().filter(move |&b| a < b).map(move |b| (a, b)))
}

fn ends(group: &Group) -> (SiteId, SiteId) {
    match (&group.from[..], &group.to) {
        ([from], scenario::Destination::Among(to)) if to.len() == 1 => (*from, to[0]),
        _ => panic!("{} must join one site to one other", group.name),
    }
}
