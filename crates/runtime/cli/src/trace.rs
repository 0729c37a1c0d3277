//! `meshline trace`

use std::fs::File;
use std::io::{self, BufReader, Write};
use std::path::{Path, PathBuf};

use daemon::{Problem, records};
use relay::{CallRecord, CallStatus, Stretch, TroubleStatus};

use crate::operator::{Fleet, print_path, sites};
use crate::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// The app's name for the call, or its id from a relay's log
    #[arg(required_unless_present = "log")]
    call: Option<String>,
    /// Look only at this site, which is quicker in a large fleet (may be repeated)
    #[arg(long)]
    site: Vec<String>,
    /// Read these relays' logs, or - for standard input, and ask no relay. With no call, print each call's record as one line
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with = "site")]
    log: Vec<PathBuf>,
    #[command(flatten)]
    fleet: Fleet,
}

impl Args {
    pub fn run(self) -> Outcome {
        match &self.call {
            Some(call) if self.log.is_empty() => self.ask_relays(call),
            Some(call) => {
                let record = relay::merge(&read_logs(&self.log, records::is_named(call))?).pop();
                print_record(record, "These logs have no stretch of this call.")
            }
            None => {
                let mut out = io::BufWriter::new(io::stdout().lock());
                let records = relay::merge(&read_logs(&self.log, |_| true)?);
                let written = records.iter().try_for_each(|it| writeln!(out, "{}", serde_json::json!(it)));
                match written.and_then(|()| out.flush()) {
                    Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
                    _ => Ok(Exit::OK),
                }
            }
        }
    }

    fn ask_relays(&self, call: &str) -> Outcome {
        let console = self.fleet.console()?;
        let sites = sites(&console, &self.site)?;
        let (mut legs, mut troubles) = (Vec::new(), Vec::new());
        // A relay of `61ee3f41` does not know the second question.
        let answers = console
            .ask_all(&sites, |it| Ok::<_, Problem>((it.call(call)?, it.troubles(call).unwrap_or_default())));
        for (relay, answer) in answers {
            match answer {
                Ok(found) => {
                    legs.extend(found.0);
                    troubles.extend(
                        found.1.into_iter().map(|it| (console.listing.directory.relay_name(relay), it)),
                    );
                }
                Err(problem) => eprintln!("{}", problem.in_full()),
            }
        }
        print_troubles(troubles);
        legs.sort_by_key(|leg| leg.party);
        if legs.is_empty() {
            let none =
                "No relay that answered has this call or its record. Try `trace --log` on the relays' logs.";
            return print_record(console.record(&sites, call), none);
        }
        if self.fleet.json {
            println!("{}", serde_json::to_string_pretty(&legs)?);
        } else {
            legs.iter().for_each(print_leg);
        }
        Ok(Exit::OK)
    }
}

/// The stretches in these `logs` that are wanted.
fn read_logs(logs: &[PathBuf], is_wanted: impl Fn(&Stretch) -> bool) -> Result<Vec<Stretch>, Problem> {
    let mut stretches = Vec::new();
    for log in logs {
        let take = |stretch| stretches.extend(Some(stretch).filter(&is_wanted));
        let damaged = match log == Path::new("-") {
            true => records::read_log(io::stdin().lock(), take),
            false => File::open(log).and_then(|file| records::read_log(BufReader::new(file), take)),
        };
        let remedy =
            "give a relay's log as plain text, or pipe it in, as in `zcat -f FILE | meshline trace --log -`";
        let damaged =
            damaged.map_err(|why| Problem::new(format!("cannot read {}: {why}", log.display()), remedy))?;
        if damaged > 0 {
            eprintln!("{}: left out {damaged} stretches that are cut short or damaged.", log.display());
        }
    }
    Ok(stretches)
}

fn print_record(record: Option<CallRecord>, if_none: &str) -> Outcome {
    match &record {
        Some(record) => println!("{}", serde_json::to_string_pretty(record)?),
        None => eprintln!("{if_none}"),
    }
    if record.as_ref().is_some_and(|it| !it.is_complete) {
        eprintln!(
            "A party's last stretch is missing. The call goes on, or that stretch is in another relay's log."
        );
    }
    Ok(Exit::passed(record.is_some()))
}

/// Prints each trouble once, with the relay that saw it last. The standard output may be JSON, so they go beside it.
fn print_troubles(mut troubles: Vec<(String, TroubleStatus)>) {
    troubles.sort_by(|(_, a), (_, b)| {
        (a.party, &a.trouble).cmp(&(b.party, &b.trouble)).then(a.ago_s.total_cmp(&b.ago_s))
    });
    troubles.dedup_by(|(_, a), (_, b)| (a.party, &a.trouble) == (b.party, &b.trouble));
    for (relay, TroubleStatus { party, trouble, ago_s }) in troubles {
        eprintln!("party {party:?}, {ago_s:.0} s ago at {relay}: {trouble}");
    }
}

fn print_leg(leg: &CallStatus) {
    let or_none = |relay: &Option<String>| relay.clone().unwrap_or("none".into());
    println!("party {:?} of call {}: {}, {:.0} s at this edge", leg.party, leg.call, leg.stage, leg.seconds);
    println!("  edge {}, standby {}, far edge {}", leg.edge, or_none(&leg.standby), or_none(&leg.far_edge));
    println!("  access: {:.1} ms round trip, {:.1}% loss", leg.access_rtt_ms, leg.access_loss * 100.0);
    if !leg.deadline.is_usual() {
        println!("  deadline: {} ms", leg.deadline.millis());
    }
    if leg.stage == "admitted" {
        print_path("primary", Some(&leg.path));
        print_path("backup", leg.backup.as_deref());
    }
    println!(
        "  packets: {} up, {} down, {} over its rate; {} changes of edge or path",
        leg.packets_up, leg.packets_down, leg.packets_policed, leg.moves
    );
}
