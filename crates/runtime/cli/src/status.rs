//! `meshline status`

use daemon::Problem;
use daemon::admin::{Client, Report};
use serde_json::json;

use crate::operator::{Fleet, has_moved, sites};
use crate::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// Only the relays at these sites
    sites: Vec<String>,
    #[command(flatten)]
    fleet: Fleet,
}

impl Args {
    pub fn run(self) -> Outcome {
        let (console, is_whole) = self.fleet.current_console()?;
        let (sites, directory) = (sites(&console, &self.sites)?, &console.listing.directory);
        let mut answers = console.ask_all(&sites, Client::status);
        // A relay may have been configured for a cell that was then dropped from the draft.
        for report in answers.values_mut().flatten() {
            report.stores_out.retain(|(cell, _)| directory.cells.contains_key(cell));
        }
        let unasked = |id| match console.moved.contains(&id) {
            true => has_moved(),
            false => Problem::new("its admin API is not listed", "give it an `admin` URL in the directory"),
        };
        let relays = directory.relays().filter(|id| sites.is_empty() || sites.contains(&id.site));
        let answers: Vec<_> = relays
            .map(|id| (directory.relay_name(id), answers.remove(&id).unwrap_or_else(|| Err(unasked(id)))))
            .collect();
        let ready = answers
            .iter()
            .filter(|(_, answer)| answer.as_ref().is_ok_and(|report| report.status.ready))
            .count();
        let all: Vec<_> = answers.iter().flat_map(|(_, answer)| answer).collect();
        if self.fleet.json {
            let entry = |(name, answer): &(String, Result<Report, Problem>)| match answer {
                Ok(report) => json!(report),
                Err(problem) => json!({ "name": name, "ready": false, "error": problem.in_full() }),
            };
            println!("{:#}", answers.iter().map(entry).collect::<serde_json::Value>());
        } else {
            println!(
                "{:<20} {:<9} {:>9} {:>9} {:>8} {:>8} {:>8} {:>8}",
                "RELAY", "STATE", "DIRECTORY", "UP (s)", "CALLERS", "STANDBYS", "TRUNKS", "MBIT/S"
            );
            answers.iter().for_each(|(name, answer)| print_relay(name, answer, &all));
            println!("{ready} of {} relays are ready", answers.len());
        }
        let is_well = !is_a_cell_down(&all) && all.iter().all(|it| it.floating.problem.is_none());
        Ok(Exit::passed(is_whole && ready > 0 && ready == answers.len() && is_well))
    }
}

/// Whether a cell is down at some of `all` these relays, and serves at none.
fn is_a_cell_down(all: &[&Report]) -> bool {
    let serves = |cell| all.iter().flat_map(|report| &report.epochs).any(|it| it.cell == cell);
    all.iter().flat_map(|report| &report.cells_down).any(|&cell| !serves(cell))
}

fn print_relay(name: &str, answer: &Result<Report, Problem>, all: &[&Report]) {
    let report @ Report { status, reloads, .. } = match answer {
        Ok(report) => report,
        Err(problem) => return println!("{name:<20} {:<9} {}", "unknown", problem.in_full()),
    };
    let (state, mbps) = (report.state(), report.mbps());
    let trunks = format!("{}/{}", report.good_trunks(), status.trunks.len());
    let vote = if report.directory.is_voter { "  voter" } else { "" };
    let role = if status.leader { "  leader" } else { "" };
    println!(
        "{name:<20} {state:<9} {:>9} {:>9.0} {:>8} {:>8} {trunks:>8} {mbps:>8.1}{vote}{role}",
        report.directory_serial, status.uptime_s, status.callers, status.standbys
    );
    if let Some(problem) = &reloads.problem {
        println!("  reload rejected: {problem}");
    }
    if let Some(problem) = &report.directory.problem {
        println!("  {problem}");
    }
    for file in report.secrets.unshared(all) {
        println!("  its {file} is not one that most relays have");
    }
    for file in report.secrets.lacking(all).filter(|&file| report.secrets.unshared(all).all(|it| it != file))
    {
        println!("  it lacks a {file} that most relays have");
    }
    for it in report.floating.addresses.iter().filter(|it| it.is_held()) {
        let (heir, whose) =
            (it.heir.as_deref().unwrap_or("none"), if it.is_own { "" } else { " for a sibling" });
        println!("  holds {}{whose}: {} clients, heir {heir}", it.address, it.clients);
    }
    report.floating.troubles().iter().for_each(|trouble| println!("  {trouble}"));
    report.cell_troubles().iter().for_each(|(_, trouble)| println!("  {trouble}"));
}
