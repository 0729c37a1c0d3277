//! `meshline trace`

mod explanation;
mod sources;

use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;
use std::time::{SystemTime, UNIX_EPOCH};

use daemon::Problem;
use daemon::admin::Console;
use daemon::records::Query;
use relay::{CallReport, CallStatus, TroubleStatus};
use serde_json::json;
use wire::{SiteId, UserId};

use self::explanation::explain;
use self::sources::Source;
use crate::deny::parse_user_hash;
use crate::operator::{Fleet, print_path, sites};
use crate::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// The app's name for the call, or its id from a relay's log
    #[arg(required_unless_present_any = ["log", "user", "user_hash"])]
    call: Option<String>,
    /// Or explain the past calls of a user: the `sub` of their tokens, or the name in their TURN credentials
    #[arg(long, value_name = "NAME", conflicts_with = "call")]
    user: Option<String>,
    /// The same, by the user's hash in a record
    #[arg(long, value_name = "HASH", conflicts_with_all = ["call", "user"], value_parser = parse_user_hash)]
    user_hash: Option<UserId>,
    /// Only calls from then on, in UTC: 2027-01-07, "2027-01-07 18:30", today, yesterday, or an age such as 36h
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<u64>,
    /// Only calls before then
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<u64>,
    /// Print words, and not JSON, even if the output is no terminal
    #[arg(long, conflicts_with = "json")]
    explain: bool,
    /// Look only at this site, which is quicker in a large fleet (may be repeated)
    #[arg(long)]
    site: Vec<String>,
    /// Read these logs or files of records, or - for standard input, and ask no relay. With no call or user, print each call's record as one line
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with = "site")]
    log: Vec<PathBuf>,
    #[command(flatten)]
    fleet: Fleet,
}

/// A time in seconds since 1970.
fn parse_time(text: &str) -> Result<u64, &'static str> {
    const DAY_S: u64 = 86_400;
    let seconds = |time: SystemTime| time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    let (now, text) = (seconds(SystemTime::now()), text.trim());
    let day = ["today", "yesterday"].iter().position(|it| it.eq_ignore_ascii_case(text));
    let date = |rest| humantime::parse_rfc3339_weak(&format!("{text}{rest}")).ok();
    day.map(|ago| (now / DAY_S).saturating_sub(ago as u64) * DAY_S)
        .or_else(|| ["", ":00", " 00:00:00"].into_iter().find_map(date).map(seconds))
        .or_else(|| Some(now.saturating_sub(humantime::parse_duration(text).ok()?.as_secs())))
        .ok_or(
            "give a time in UTC such as 2027-01-07, \"2027-01-07 18:30\" or yesterday, or an age such as 36h",
        )
}

impl Args {
    pub fn run(self) -> Outcome {
        let user = self.user.as_deref().map(UserId::named).or(self.user_hash);
        let source = if self.log.is_empty() {
            let console = self.fleet.console()?;
            let sites = sites(&console, &self.site)?;
            Source::Relays(console.into(), sites)
        } else {
            Source::of_logs(&self.log, user.is_some())?
        };
        let timed = |query| Query { since: self.since, until: self.until, ..query };
        match (&self.call, user) {
            (Some(call), _) => self.trace_call(&source, call, &timed(Query::of_call(call))),
            (None, Some(user)) => {
                let query = timed(Query::of_user(user));
                let reports = source.calls_of_user(&query)?;
                if reports.is_empty() {
                    eprintln!(
                        "No call of this user was found. Only calls that have ended, and whose credentials name their users, can be. A relay that has left the fleet took its records along."
                    );
                }
                let name = |hash: &str| {
                    self.user.as_deref().filter(|_| query.users.contains(hash)).unwrap_or(hash).to_owned()
                };
                print_all(
                    reports.iter().map(|it| if self.fleet.json { as_json(it) } else { explain(it, name) }),
                )?;
                Ok(Exit::passed(!reports.is_empty()))
            }
            (None, None) => {
                let reports = source.calls(&timed(Query::default()))?.into_iter();
                print_all(reports.filter_map(|it| match self.explain {
                    true => Some(explain(&it, str::to_owned)),
                    false => it.record.map(|it| json!(it).to_string()),
                }))?;
                Ok(Exit::OK)
            }
        }
    }

    fn trace_call(&self, source: &Source, call: &str, query: &Query) -> Outcome {
        let in_words = self.explain || !self.fleet.json && io::stdout().is_terminal();
        if let (Source::Relays(console, sites), None) = (source, self.until)
            && Self::print_live(console, sites, call, in_words && !self.fleet.json)?
        {
            return Ok(Exit::OK);
        }
        let Some(report) = source.calls(query)?.pop() else {
            eprintln!(
                "No record of this call was found. If it is old, try `trace --log` on all relays' logs. A relay that has left the fleet took its records along."
            );
            return Ok(Exit::passed(false));
        };
        match &report.record {
            _ if in_words => println!("{}", explain(&report, str::to_owned)),
            None => eprintln!("{}", explain(&report, str::to_owned)),
            Some(record) => {
                println!("{}", serde_json::to_string_pretty(record)?);
                if !record.is_complete {
                    eprintln!("{}", explanation::INCOMPLETE);
                }
            }
        }
        Ok(Exit::passed(in_words || report.record.is_some()))
    }

    /// Prints a call's present troubles and legs, and says whether it has any legs.
    fn print_live(
        console: &Console,
        sites: &[SiteId],
        call: &str,
        in_words: bool,
    ) -> serde_json::Result<bool> {
        let (mut legs, mut troubles) = (Vec::new(), Vec::new());
        let answers = console.ask_all(sites, |it| Ok::<_, Problem>((it.call(call)?, it.troubles(call)?)));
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
        if !in_words && !legs.is_empty() {
            println!("{}", serde_json::to_string_pretty(&legs)?);
        } else {
            legs.iter().for_each(print_leg);
        }
        Ok(!legs.is_empty())
    }
}

/// A call's record with its `refusals`. One that was never admitted has only `call` and `began` besides.
fn as_json(report: &CallReport) -> String {
    let unadmitted = json!({ "call": report.call, "began": report.period.start() });
    let mut object = report.record.as_ref().map_or(unadmitted, |it| json!(it));
    object["refusals"] = json!(report.refusals);
    object.to_string()
}

/// Prints `lines` until their reader has had enough.
fn print_all(mut lines: impl Iterator<Item = String>) -> io::Result<()> {
    let mut out = io::BufWriter::new(io::stdout().lock());
    match lines.try_for_each(|it| writeln!(out, "{it}")).and_then(|()| out.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        outcome => outcome,
    }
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
    let loss = match leg.echoes {
        Some(echoes) => format!("loss not measured; {}", explanation::answers(echoes)),
        None => format!("{:.1}% loss", leg.access_loss * 100.0),
    };
    println!("  access: {:.1} ms round trip, {loss}", leg.access_rtt_ms);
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

#[cfg(test)]
mod tests {
    use super::parse_time;

    #[test]
    fn times_are_read_as_people_type_them_and_no_other_zone_is_taken_for_utc() {
        let typed = ["2027-01-07", "2027-01-07 18:30", " 2027-01-07T18:30:05Z"];
        assert_eq!(typed.map(parse_time), [1_799_280_000, 1_799_346_600, 1_799_346_605].map(Ok));
        assert!(["49h", "Yesterday", "today", "0s"].map(|it| parse_time(it).unwrap()).is_sorted());
        for text in [
            "",
            "7.1.2027",
            "20270107",
            "2027-02-30",
            "2027-01-07T18:30:05+01:00",
            "2027-01-07T18:30:05.5-05:00",
        ] {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }
}
