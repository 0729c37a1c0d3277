//! Where `meshline trace` looks for past calls: at the relays, or in their logs.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::{Path, PathBuf};

use daemon::Problem;
use daemon::admin::Console;
use daemon::records::{Query, read_log};
use relay::{CallReport, Line};
use tempfile::NamedTempFile;
use wire::SiteId;

/// A call's other lines are sought so far beyond the times of a query. No call outlasts its token by more.
const MARGIN_S: u64 = 86_400;

pub enum Source {
    /// Those at these sites, or all if there are none.
    Relays(Box<Console>, Vec<SiteId>),
    /// Each with a copy, if it is a pipe that must be read twice.
    Logs(Vec<(PathBuf, Option<NamedTempFile>)>),
}

impl Source {
    pub fn of_logs(logs: &[PathBuf], is_read_twice: bool) -> Result<Self, Problem> {
        let copy = |log: &Path| {
            let mut copy = NamedTempFile::new()?;
            io::copy(&mut open(log)?, &mut copy).map(|_| copy)
        };
        let with_copy = |log: &PathBuf| {
            let copy = (is_read_twice && !log.is_file()).then(|| copy(log)).transpose();
            Ok((log.clone(), copy.map_err(|why| unreadable(log, &why))?))
        };
        logs.iter().map(with_copy).collect::<Result<_, _>>().map(Self::Logs)
    }

    /// The whole of each call that a `query` names, or of all calls, within its times.
    pub fn calls(&self, query: &Query) -> Result<Vec<CallReport>, Problem> {
        self.whole_calls(query, Vec::new(), &Warnings::default())
    }

    /// The whole of each call of the user that a `query` names, oldest first.
    pub fn calls_of_user(&self, query: &Query) -> Result<Vec<CallReport>, Problem> {
        let (mut own, warnings) = (BTreeMap::<String, Vec<Line>>::new(), Warnings::default());
        let lines = self.lines(query, &warnings)?;
        for line in &lines {
            own.entry(line.ids().0.into()).or_default().push(line.clone());
        }
        if own.is_empty() {
            return Ok(Vec::new());
        }
        let query = Query { calls: own.keys().cloned().collect(), users: BTreeSet::new(), ..*query };
        let mut reports = self.whole_calls(&query, lines, &warnings)?;
        reports.retain(|report| own[&report.call].iter().any(|line| report.covers(line)));
        reports.sort_by_key(|it| *it.period.start());
        Ok(reports)
    }

    fn whole_calls(
        &self,
        query: &Query,
        known: Vec<Line>,
        warnings: &Warnings,
    ) -> Result<Vec<CallReport>, Problem> {
        let since = query.since.map(|it| it.saturating_sub(MARGIN_S));
        let wider = Query { since, until: query.until.map(|it| it + MARGIN_S), ..query.clone() };
        let mut reports = relay::reports(self.lines(&wider, warnings)?.into_iter().chain(known));
        reports.retain(|it| {
            query.overlaps(&it.period) && (query.calls.is_empty() || query.calls.contains(&it.call))
        });
        let unlogged =
            Vec::from_iter(reports.iter().filter(|it| has_no_stretch(it)).map(|it| it.call.clone()));
        let live = self.live_among(&unlogged);
        reports.retain(|it| !(has_no_stretch(it) && live.contains(&it.call)));
        Ok(reports)
    }

    /// Those `calls` that a relay carries. Logs can't tell that from their relays' having died.
    fn live_among(&self, calls: &[String]) -> BTreeSet<String> {
        let Self::Relays(console, sites) = self else { return BTreeSet::new() };
        let carried = console.ask_all(sites, |relay| {
            let answers = calls.iter().map_while(|call| Some((call, relay.call(call).ok()?)));
            Vec::from_iter(answers.filter(|(_, legs)| !legs.is_empty()).map(|(call, _)| call.clone()))
        });
        carried.into_values().flatten().collect()
    }

    fn lines(&self, query: &Query, warnings: &Warnings) -> Result<Vec<Line>, Problem> {
        let mut lines = Vec::new();
        match self {
            Self::Relays(console, sites) => {
                let daemon::Listing { directory, admin } = &console.listing;
                let wanted = directory.relays().filter(|it| sites.is_empty() || sites.contains(&it.site));
                for relay in wanted.filter(|it| !admin.contains_key(it)).map(|it| directory.relay_name(it)) {
                    warnings.give(format!("Calls at {relay} may be missing: it has no `admin` URL"));
                }
                for (relay, answer) in console.ask_all(sites, |it| it.history(query)) {
                    let problem = answer.map_or_else(
                        |problem| Some(problem.to_string()),
                        |found| {
                            lines.extend(found.lines);
                            found.problem
                        },
                    );
                    let relay = console.listing.directory.relay_name(relay);
                    problem.inspect(|it| warnings.give(format!("Calls at {relay} may be missing: {it}")));
                }
            }
            Self::Logs(logs) => {
                for (log, copy) in logs {
                    let read = |file| read_log(BufReader::new(file), query, |line| lines.push(line));
                    let damaged = open(copy.as_ref().map_or(log, |it| it.path())).and_then(read);
                    if let damaged @ 1.. = damaged.map_err(|why| unreadable(log, &why))? {
                        warnings.give(format!(
                            "{}: left out {damaged} lines that are cut short or damaged.",
                            log.display()
                        ));
                    }
                }
            }
        }
        Ok(lines)
    }
}

/// Prints each warning once.
#[derive(Default)]
struct Warnings(RefCell<BTreeSet<String>>);

impl Warnings {
    fn give(&self, warning: String) {
        if self.0.borrow_mut().insert(warning.clone()) {
            eprintln!("{warning}");
        }
    }
}

fn open(log: &Path) -> io::Result<Box<dyn Read>> {
    Ok(if log == Path::new("-") { Box::new(io::stdin()) } else { Box::new(File::open(log)?) })
}

fn unreadable(log: &Path, why: &io::Error) -> Problem {
    let remedy =
        "give a relay's log as plain text, or pipe it in, as in `zcat -f FILE | meshline trace --log -`";
    Problem::new(format!("cannot read {}: {why}", log.display()), remedy)
}

fn has_no_stretch(report: &CallReport) -> bool {
    report.record.as_ref().is_some_and(|it| it.parties.is_empty())
}
