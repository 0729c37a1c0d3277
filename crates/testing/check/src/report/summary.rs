//! The few lines that a run prints when it ends.

use std::fmt;

use super::keys::{Case, Report};
use super::words::{count, number, percent, spread, value};

/// The report has more, but one screen should hold the summary.
const CASES: usize = 2;

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{} ({})\n", self.scenario, self.setting())?;
        for (topic, line) in self.topics() {
            writeln!(f, "  {topic:<9} {line}")?;
        }
        unusable(f, &self.worst_calls, "  unusable ")?;
        self.fault_table(f)?;
        let promises = self.promises.each().map(|(promise, verdict)| format!("{promise} {verdict}"));
        writeln!(f, "\n  promises  {}", promises.join(", "))?;
        self.broken.iter().try_for_each(|why| writeln!(f, "  BROKEN    {why}"))?;
        for expected in &self.expect {
            let verdict = if expected.met == Some(false) { "MISSED" } else { expected.verdict() };
            writeln!(
                f,
                "  {verdict:<9} {} {} (was {})",
                expected.key,
                expected.bound,
                value(&expected.value)
            )?;
        }
        self.invalid.iter().try_for_each(|why| writeln!(f, "  INVALID   {why}"))?;
        writeln!(f, "\n{}.", self.conclusion())
    }
}

impl Report {
    fn fault_table(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = self.faults.iter().map(|fault| format!("{} {}", fault.kind, value(&fault.target)));
        let names: Vec<_> = names.collect();
        let Some(width) = names.iter().map(|name| name.chars().count()).max() else { return Ok(()) };
        writeln!(
            f,
            "\n   #  at s  {:<width$}      hit  usable  others  lost  gap ms p50 / p99 / max",
            "fault"
        )?;
        for (index, (fault, name)) in self.faults.iter().zip(names).enumerate() {
            writeln!(
                f,
                "  {index:>2} {:>5.1}  {name:<width$} {:>8} {:>7} {:>7} {:>5}  {}",
                fault.at_ms / 1e3,
                count(fault.calls_hit),
                percent(fault.usable_share),
                percent(fault.bystanders_usable_share),
                number(fault.lost_per_call.max),
                spread(fault.gap_ms),
            )?;
            unusable(f, &fault.worst_calls, "           ")?;
        }
        Ok(())
    }
}

fn unusable(f: &mut fmt::Formatter<'_>, cases: &[Case], margin: &str) -> fmt::Result {
    let cases = cases.iter().filter(|case| !case.unusable_because.is_empty());
    cases.take(CASES).try_for_each(|case| writeln!(f, "{margin} {case}"))
}
