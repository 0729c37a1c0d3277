//! Scenarios: one TOML file describes a world, its calls and its faults.
//!
//! [`file::File`] is what was written. [`Scenario`] is what it means: names are numbers, defaults are
//! filled in and repeats are spelled out. A moment is always a [`Span`] since time 0.

mod access;
mod atlas;
mod buffer;
mod calls;
mod city;
mod error;
mod expect;
mod fault;
mod fault_keys;
pub mod file;
mod modelled;
mod stall;
mod trace;
mod world;

use std::path::Path;

use serde::{Deserialize, Serialize};
use wire::Span;

pub use access::{Bandwidth, Profile};
pub use atlas::Atlas;
pub use buffer::{Buffer, BufferKeys, Discipline, QUEUE};
pub use calls::{Destination, Group};
pub use city::City;
pub use error::Error;
pub use expect::{Comparison, Expectation, Wanted, report_keys};
pub use fault::{
    Action, CallerHarm, Capacity, Degradation, Disk, Fault, LinkHarm, LinkTarget, Peers, Ration, RelayHarm,
    RelayTarget, Severance, SiteTarget, StoreHarm, StoreTarget, Upkeep,
};
pub use file::{Client, Stalled, Transport};
pub use stall::Stall;
pub use trace::Trace;
pub use world::{CELL_NODES, INSIDE_SITE, Link, ProfileId, Risk, Site, World};

use error::{Key, Mistake};
use file::File;

/// A scenario that has been checked against an atlas.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scenario {
    /// The file's name, without its folder or extension.
    pub name: String,
    /// Fixes every random choice.
    pub seed: u64,
    /// When sending stops and faults are undone.
    pub duration: Span,
    /// The sites and the links between them.
    pub world: World,
    /// The groups of calls.
    pub groups: Vec<Group>,
    /// One for each start, repeats included, in order of time.
    pub faults: Vec<Fault>,
    /// How the simulator's hosts stall.
    #[serde(default)]
    pub stalls: Vec<Stall>,
    /// Bounds on the report, in the order written.
    pub expect: Vec<Expectation>,
    /// The relays' settings, which mean nothing at this layer.
    pub policy: toml::Table,
    /// Whether its calls run with no overlay. This comes from `--plain`, not from the file.
    pub plain: bool,
}

impl Scenario {
    /// Whether any of its calls go by TURN. With no overlay none do.
    pub fn has_turn(&self) -> bool {
        !self.plain && self.groups.iter().any(|group| group.client == Client::Turn)
    }

    /// This scenario with only the faults that are `wanted`. A fault and its repeats must be wanted alike.
    pub fn with_faults(&self, wanted: impl Fn(&Fault) -> bool) -> Self {
        let count_before = |first| self.faults[..first].iter().filter(|it| wanted(it)).count();
        let renumber =
            |it: &Fault| Fault { same_target_as: it.same_target_as.map(count_before), ..it.clone() };
        Self { faults: self.faults.iter().filter(|it| wanted(it)).map(renumber).collect(), ..self.clone() }
    }

    /// Reads the scenario at `path`, set in the world folder `world` or else in the built-in world.
    pub fn load(path: &Path, world: Option<&Path>) -> Result<Self, Error> {
        let text = error::read(path, "give the path of a scenario, such as scenarios/steady.toml")?;
        Self::parse(&text, path, &Atlas::open(world)?)
    }

    /// Makes sense of `text`, which errors will say came from `path`. Traces are read from beside that.
    pub fn parse(text: &str, path: &Path, atlas: &Atlas) -> Result<Self, Error> {
        let file: File = toml::from_str(text).map_err(|error| Error::of_toml(path, text, &error))?;
        let name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        Self::resolve(name, &file, atlas, path.parent().unwrap_or(path))
            .map_err(|mistake| mistake.locate(path, text))
    }

    /// Makes sense of one fault, to start now: `kind = "cut", target = ["a", "b"], for_s = 2`.
    ///
    /// There is one result for each repeat. Times, and `same_target_as`, count from the first.
    pub fn parse_fault(&self, line: &str) -> Result<Vec<Fault>, Error> {
        #[derive(Deserialize)]
        struct Line {
            fault: file::Fault,
        }

        let path = Path::new("the fault");
        let text = format!("fault = {{ {} }}", line.trim().trim_start_matches('{').trim_end_matches('}'));
        let Line { fault } = toml::from_str(&text).map_err(|error| Error::of_toml(path, &text, &error))?;
        fault_keys::starts(&fault, &Key::top("fault"), &self.world, &self.groups, Span(u64::MAX))
            .map_err(|mistake| mistake.locate(path, &text))
    }

    /// Reads the `[[fault]]`s of the file at `path` as if they were this scenario's, and ignores the rest.
    pub fn load_faults(&self, path: &Path) -> Result<Vec<Fault>, Error> {
        #[derive(Deserialize)]
        struct List {
            #[serde(default, alias = "faults")]
            fault: Vec<file::Fault>,
        }

        let text = error::read(path, "give the path of a file with a [[fault]] for each fault")?;
        let List { fault } = toml::from_str(&text).map_err(|error| Error::of_toml(path, &text, &error))?;
        fault_keys::timeline(&fault, &self.world, &self.groups, self.duration)
            .map_err(|mistake| mistake.locate(path, &text))
    }

    fn resolve(name: String, file: &File, atlas: &Atlas, folder: &Path) -> Result<Self, Mistake> {
        let duration = Key::top("duration_s").period(file.duration_s)?;
        let mut world = World::resolve(&file.world, atlas)?;
        world.profiles = Profile::resolve_all(&file.profiles, world.access, folder)?;
        let groups = Group::resolve_all(&file.calls, &world)?;
        let faults = fault_keys::timeline(&file.faults, &world, &groups, duration)?;
        let stalls = Stall::resolve_all(&file.stalls)?;
        let expect = Expectation::resolve_all(&file.expect, &groups, faults.len())?;
        let policy = file.policy.clone();
        Ok(Self {
            name,
            seed: file.seed,
            duration,
            world,
            groups,
            faults,
            stalls,
            expect,
            policy,
            plain: false,
        })
    }
}
