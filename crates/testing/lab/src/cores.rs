//! Shares out the machine's cores: one for each lane of a pinned relay, and the rest for everything else.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;
use scenario::World;
use wire::RelayId;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cores {
    /// For each pinned relay, the core of each lane.
    pub pinned: BTreeMap<RelayId, Vec<usize>>,
    /// For the callers, the emulated network, the stores, the other relays, and pinned relays' other threads.
    pub shared: Vec<usize>,
}

impl Cores {
    /// Gives the first of the `usable` cores to the relays that `names` mean. A site's name means all of its relays.
    pub fn share_out(world: &World, names: &[String], usable: &[usize]) -> Result<Self> {
        Self::share_out_among(world, names, usable, |_| true)
    }

    /// The same on a host that runs only some of the relays.
    pub fn share_out_among(
        world: &World,
        names: &[String],
        usable: &[usize],
        is_here: impl Fn(RelayId) -> bool,
    ) -> Result<Self> {
        let is_meant =
            |name: &str, relay: RelayId| name == world.name(relay.site) || name == world.relay_name(relay);
        for name in names {
            let is_known = world.relays().any(|relay| is_meant(name, relay));
            ensure!(is_known, "\"{name}\" can't be pinned: name a site of the scenario, or SITE/NUMBER");
        }
        let relays =
            world.relays().filter(|&relay| is_here(relay) && names.iter().any(|name| is_meant(name, relay)));
        let relays: Vec<_> = relays.map(|it| (it, usize::from(world.lanes(it).unwrap_or(1)))).collect();
        let (lanes, cores) = (relays.iter().map(|(_, lanes)| lanes).sum::<usize>(), usable.len());
        ensure!(lanes < cores, "{lanes} pinned lanes leave none of {cores} cores for the callers: pin fewer");

        let mut free = usable.iter().copied();
        let pinned =
            relays.into_iter().map(|(it, lanes)| (it, free.by_ref().take(lanes).collect())).collect();
        Ok(Self { pinned, shared: free.collect() })
    }
}

/// The cores on which the calling thread may run.
pub fn usable_cores() -> std::io::Result<Vec<usize>> {
    let set = sched_getaffinity(Pid::from_raw(0))?;
    Ok((0..CpuSet::count()).filter(|&core| set.is_set(core) == Ok(true)).collect())
}

/// Keeps the calling thread on these `cores`, with the threads and processes that it starts from now on.
pub fn confine(cores: &[usize]) -> std::io::Result<()> {
    confine_thread(Pid::from_raw(0), cores)
}

/// Keeps any `thread` on these `cores`.
pub fn confine_thread(thread: Pid, cores: &[usize]) -> std::io::Result<()> {
    let mut set = CpuSet::new();
    cores.iter().try_for_each(|&core| set.set(core))?;
    Ok(sched_setaffinity(thread, &set)?)
}

#[cfg(test)]
mod tests {
    use scenario::{Atlas, Scenario};

    use super::*;

    fn share_out(names: &[&str], usable: &[usize]) -> Result<Cores> {
        let text = "duration_s = 1\n[world]\nsites = ['london', 'paris']\nrelays_per_site = 2\n\
                    relay_mbps = 100\nlink_mbps = 100\n[[world.site]]\nname = 'paris'\nlanes = [1, 2]";
        let scenario = Scenario::parse(text, "a.toml".as_ref(), Atlas::built_in()).unwrap();
        let names: Vec<_> = names.iter().map(|&name| name.to_owned()).collect();
        Cores::share_out(&scenario.world, &names, usable)
    }

    #[test]
    fn each_pinned_lane_has_its_own_core_and_one_is_left() {
        let cores = share_out(&["paris/1", "london"], &[2, 3, 5, 7, 8]).unwrap();
        assert_eq!(cores.pinned.into_values().collect::<Vec<_>>(), [vec![2], vec![3], vec![5, 7]]);
        assert_eq!(cores.shared, [8]);

        let error = |names: &[&str]| share_out(names, &[0, 1, 2]).unwrap_err().to_string();
        assert!(error(&["paris"]).contains("3 pinned lanes leave none of 3 cores"));
        assert!(error(&["london/2"]).contains("can't be pinned"));
    }
}
