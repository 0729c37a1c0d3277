//! `meshline netem`

use std::io::Write;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use daemon::Listing;
use lab::netem;
use scenario::{Discipline, World};

use crate::arguments::{ScenarioFile, USUAL_DIRECTORY};
use crate::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    scenario: ScenarioFile,
    /// The fleet's directory file
    #[arg(long, value_name = "FILE", default_value = USUAL_DIRECTORY)]
    directory: PathBuf,
    /// Where this host is
    #[arg(long)]
    site: String,
    /// The network device by which it reaches the others
    #[arg(long, default_value = "eth0")]
    device: String,
    /// A host that the directory does not list, such as a store or a load generator; may be repeated
    #[arg(long, value_name = "ADDRESS=SITE")]
    also: Vec<String>,
    /// Put the rules in place of the device's own, as root. `tc qdisc del dev DEVICE root` removes them
    #[arg(long)]
    apply: bool,
}

impl Args {
    pub fn run(self) -> Outcome {
        let world = self.scenario.load()?.world;
        refuse_other_queues(&world)?;
        let directory = Listing::read(&self.directory)?.directory;
        let site = |name: &str| world.find(name).with_context(|| format!("the scenario has no site {name}"));
        let other = |text: &String| {
            let parts = text.split_once('=').and_then(|(address, name)| Some((address.parse().ok()?, name)));
            let (address, name) = parts.with_context(|| format!("write `{text}` like 192.0.2.7=london"))?;
            Ok((address, site(name)?))
        };
        let hosts =
            netem::hosts(&world, &directory, &self.also.iter().map(other).collect::<Result<Vec<_>>>()?)?;
        let rules = netem::rules(&world, &hosts, site(&self.site)?, &self.device).join("\n") + "\n";
        if self.apply {
            apply(&rules, &self.device)?;
        } else {
            print!("{rules}");
        }
        Ok(Exit::OK)
    }
}

fn refuse_other_queues(world: &World) -> Result<()> {
    let is_tail_drop = |a, b| world.link(a, b).buffer.discipline == Discipline::TailDrop;
    let all_are = world.ids().all(|a| world.ids().all(|b| is_tail_drop(a, b)));
    ensure!(all_are, "these rules make only tail-drop queues: remove `queue` from the scenario");
    Ok(())
}

/// Applies all of the rules, or none.
fn apply(rules: &str, device: &str) -> Result<()> {
    // This fails if the device has only its default qdisc, which is the state that we want.
    let clear = || Command::new("tc").args(["qdisc", "del", "dev", device, "root"]).output();
    clear().context("running `tc`, which is in the package iproute2")?;
    let mut tc = Command::new("tc").args(["-batch", "-"]).stdin(Stdio::piped()).spawn()?;
    let written = tc.stdin.take().expect("it was piped").write_all(rules.as_bytes());
    let is_applied = tc.wait()?.success() && written.is_ok();
    if !is_applied {
        clear()?;
    }
    ensure!(
        is_applied,
        "`tc` refused the rules: it needs root, and a kernel with sch_htb, sch_netem and cls_u32"
    );
    Ok(())
}
