//! The fleet of a run, and those of its relays that are processes.

use std::fs::File;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use wire::{CallId, Cell, CellId, Credential, Directory, Lane, Rate, RelayId, SiteId};

use super::herd::{self, Bottleneck};
use super::rings::Rings;
use super::timesheet::{self, Timesheets};
use super::{Fault, Setting, Victim};
use crate::fleet::{CAPACITY, Fleet};
use crate::network::{Host, Network, Wiring};
use crate::process::Process;
use crate::seed;

pub const VICTIM: RelayId = RelayId { site: SiteId(0), index: 0 };

/// It has the mailbox, and is the only voter, since a relay inside the rig can be neither.
pub const POST_OFFICE: RelayId = RelayId { site: SiteId(1), index: 0 };

/// The sites of the two parties of a call in transit. Each has a link only to the victim's, unless there is a [`herd`].
pub const ENDS: [SiteId; 2] = [SiteId(2), SiteId(3)];

pub struct World<'a> {
    pub setting: &'a Setting,
    pub fleet: Fleet,
    /// The machine's.
    pub cores: Vec<usize>,
    /// How many of the last are for the siblings' lanes, one each, as on hosts of their own. A small machine keeps none.
    kept_cores: usize,
    /// The last miles of each relay at the victim's site. In transit they stay empty.
    pub rings: Vec<Rings>,
    /// The two directions of the link that a herd leaves.
    pub bottlenecks: [Arc<Bottleneck>; 2],
    /// Of each sibling, and of each edge of the calls in transit.
    pub sibling_sheets: Vec<Timesheets>,
    pub edge_sheets: Vec<Timesheets>,
}

/// They are killed when this is dropped.
pub struct Relays {
    /// The victim, and those of its siblings that have started.
    pub site: Vec<Process>,
    others: Vec<Process>,
}

impl<'a> World<'a> {
    pub fn new(setting: &'a Setting) -> Result<Self> {
        let mut lanes = vec![vec![1]; setting.sites.into()];
        lanes[0] = vec![setting.sibling_lanes(); setting.relays().into()];
        lanes[0][0] = setting.lanes;
        let ends = if setting.victim == Victim::Transit { &ENDS[..] } else { &[] };
        ends.iter().for_each(|end| lanes[end.index()] = vec![setting.threads]);
        let round = if setting.fault == Fault::HalvedLink { &herd::ROUND[..] } else { &[] };
        round.iter().for_each(|site| lanes[site.index()] = vec![setting.sibling_lanes()]);
        let [main, way_round] = if round.is_empty() { [CAPACITY * 2; 2] } else { herd::capacities(setting) };
        let amend = |directory: &mut Directory| {
            directory.cells.insert(CellId(0), Cell { proxies: vec![POST_OFFICE] });
            directory.one_file.insert(CellId(0));
            directory.links.insert((VICTIM.site, POST_OFFICE.site), CAPACITY * 2);
            for (&end, other) in
                ends.iter().flat_map(|end| (0..setting.sites).map(move |it| (end, SiteId(it))))
            {
                let rate = match other {
                    _ if other == VICTIM.site => main,
                    _ if round.contains(&other) => way_round,
                    _ => Rate::ZERO,
                };
                directory.links.extend((end != other).then_some(((end.min(other), end.max(other)), rate)));
            }
        };
        let cores = lab::usable_cores()?;
        let kept_cores = usize::from(setting.sibling_lanes()) * usize::from(setting.relays() - 1);
        let may_keep = setting.fault != Fault::HalvedLink && kept_cores * 8 <= cores.len() * 5;
        let kept_cores = if may_keep { kept_cores } else { 0 };
        let network = Network::new(Wiring::Loopback, &cores, 0, 1)?;
        let mut fleet = Fleet::amended(&lanes, |number| network.server_ip(number), amend, Some(POST_OFFICE))?;
        fleet.refuses_calls = setting.refuses_calls;
        let rings = lanes[0].iter().map(|&it| Rings::create(it, setting.threads)).collect::<Result<_>>()?;
        let edge_sheets = ends.iter().map(|_| Timesheets::create(setting.threads)).collect::<Result<_>>()?;
        let sibling_sheets = lanes[0][1..].iter().map(|&it| Timesheets::create(it)).collect::<Result<_>>()?;
        setting.logs.iter().try_for_each(std::fs::create_dir_all)?;
        Ok(Self {
            setting,
            fleet,
            cores,
            kept_cores,
            rings,
            bottlenecks: Default::default(),
            sibling_sheets,
            edge_sheets,
        })
    }

    /// Starts the relays that run from the beginning, and waits until calls can be placed.
    pub fn start(&self) -> Result<Relays> {
        let others = self.others().into_iter().map(|id| self.start_relay(id)).collect::<Result<_>>()?;
        let mut relays = Relays { site: vec![self.start_relay(VICTIM)?], others };
        if self.setting.victim != Victim::Transit {
            self.start_siblings(&mut relays)?;
        }
        for (id, process) in
            self.site().zip(&mut relays.site).chain(self.others().into_iter().zip(&mut relays.others))
        {
            let said = || std::fs::read_to_string(self.log(id)).unwrap_or_default();
            self.fleet.await_ready(id, process).with_context(|| format!("{id:?} said: {}", said()))?;
        }
        // Its sibling is idle for as long as it lives. It began on all cores, so that each lane has a thread.
        if self.setting.victim == Victim::Transit && self.kept_cores > 1 {
            relays.site[0].confine(&self.cores[self.rig_cores().len()..])?;
        }
        Ok(relays)
    }

    pub fn start_siblings(&self, relays: &mut Relays) -> Result<()> {
        self.site().skip(1).try_for_each(|id| self.start_relay(id).map(|it| relays.site.push(it)))
    }

    /// The cores of the rig's threads, and of the relays at other sites.
    pub fn rig_cores(&self) -> &[usize] {
        &self.cores[..self.cores.len() - self.kept_cores]
    }

    /// Those of one `lane` of the edge at this `side`. It has one that no other lane has, if there are enough.
    pub fn edge_cores(&self, side: usize, lane: Lane) -> &[usize] {
        let (all, lanes) = (self.rig_cores(), usize::from(lane.count()));
        if self.kept_cores > 0 && lanes * 2 < all.len() {
            &all[side * lanes + usize::from(lane.index())..][..1]
        } else {
            all
        }
    }

    fn cores_of(&self, relay: RelayId) -> &[usize] {
        if relay.site != VICTIM.site {
            return self.rig_cores();
        }
        let kept = &self.cores[self.rig_cores().len()..];
        let mut kept = kept.chunks(self.setting.sibling_lanes().into());
        relay.index.checked_sub(1).and_then(|nth| kept.nth(nth.into())).unwrap_or(&self.cores)
    }

    /// Gives each lane of the siblings its core. The kernel leaves two on one core for tens of milliseconds.
    pub fn pin_siblings(&self, relays: &Relays) -> Result<()> {
        relays.site[1..].iter().filter(|_| self.kept_cores > 0).try_for_each(Process::pin_lanes)
    }

    /// The relays at other sites that are processes.
    pub fn others(&self) -> Vec<RelayId> {
        match self.setting.fault {
            Fault::HalvedLink => herd::ROUND.map(|site| RelayId { site, index: 0 }).into(),
            _ => vec![POST_OFFICE],
        }
    }

    /// The victim, and then its siblings.
    pub fn site(&self) -> impl Iterator<Item = RelayId> {
        self.fleet.directory.relays_at(VICTIM.site)
    }

    /// The id and the credentials of a call between two `homes`. It belongs to this `thread`, and prefers the victim to its siblings.
    pub fn mint(&self, thread: Lane, homes: [SiteId; 2], has_video: bool) -> (CallId, [Credential; 2]) {
        let is_wanted = |call| {
            thread.carries(call) && self.fleet.directory.ranked(VICTIM.site, call).next() == Some(VICTIM)
        };
        let mut names = (seed() / 2..).map(|number| format!("{number:x}"));
        let name = names.find(|name| is_wanted(CallId::named(name))).expect("the names don't end");
        (CallId::named(&name), self.fleet.backend.mint(name, homes, has_video))
    }

    /// How many packets each relay at the victim's site has passed to other relays.
    pub fn forwarded(&self) -> Result<Vec<u64>> {
        let ask = |id| {
            let url = format!("http://{}/v1/status", self.fleet.admin_address(id));
            let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
            let status: serde_json::Value =
                serde_json::from_reader(agent.get(url).call()?.into_body().into_reader())?;
            status["counters"]["forwarded"].as_u64().context("a relay's status has no count of packets")
        };
        // A sibling that is still starting has forwarded nothing.
        self.site().map(|id| if id == VICTIM { ask(id) } else { ask(id).or(Ok(0)) }).collect()
    }

    /// What each relay at the victim's site has logged of the longest time for which a lane was held up.
    pub fn longest_stalls(&self) -> Vec<String> {
        let longest = |id| {
            let log = std::fs::read_to_string(self.log(id)).ok()?;
            let stalls = log.lines().filter_map(|line| Some(line.split_once("a lane was held up ")?.1));
            let ms = |it: &&str| it.strip_prefix("ms=")?.split(['.', ' ']).next()?.parse::<u64>().ok();
            Some(format!("{}: {}", self.fleet.directory.relay_name(id), stalls.max_by_key(ms)?))
        };
        self.site().filter_map(longest).collect()
    }

    /// The place among those of a `sibling`'s lane for a `call`.
    pub fn lane_of(&self, sibling: RelayId, call: CallId) -> Option<usize> {
        let (lanes, nth) = (self.setting.sibling_lanes(), sibling.index.checked_sub(1)?);
        (sibling.site == VICTIM.site)
            .then(|| usize::from(nth) * usize::from(lanes) + usize::from(call.lane(lanes)))
    }

    fn start_relay(&self, id: RelayId) -> Result<Process> {
        let mut command = Command::new(&self.setting.program);
        let sheets = id.index.checked_sub(1).and_then(|nth| self.sibling_sheets.get(usize::from(nth)));
        command.envs(sheets.map(Timesheets::paths).transpose()?.map(|it| (timesheet::VARIABLE, it)));
        // In transit a rig is only for the timesheets, and another program may be too old to have one.
        let is_timed = sheets.is_some() && self.setting.program == std::env::current_exe()?;
        let has_rig = id.site == VICTIM.site && (self.setting.victim != Victim::Transit || is_timed);
        match self.rings.get(usize::from(id.index)).filter(|_| has_rig) {
            Some(rings) => command
                .args(["bench", "big-edge", "--threads", &self.setting.threads.to_string(), "--rings"])
                .arg(rings.path()),
            None => command.arg("relay"),
        };
        command.arg("--config").arg(self.fleet.configure(id, None)?);
        command.env("MESHLINE_LOG", "warn").stderr(File::create(self.log(id))?);
        Process::start(Host::on(self.cores_of(id).to_vec()), &mut command)
    }

    fn log(&self, id: RelayId) -> PathBuf {
        let folder = self.setting.logs.as_deref().unwrap_or(self.fleet.folder.path());
        folder.join(format!("{}-{}.log", id.site.0, id.index))
    }
}

impl Relays {
    /// Fails if any but the victim has ended.
    pub fn check_survivors(&mut self) -> Result<()> {
        for relay in self.site[1..].iter_mut().chain(&mut self.others) {
            ensure!(relay.is_running()?, "a relay other than the victim has died: see its log, with --logs");
        }
        Ok(())
    }
}
