//! The report, and the three forms that it takes: JSON, a summary and a page.

mod keys;
mod page;
mod plot;
mod summary;
mod words;

use std::path::Path;

use scenario::{Expectation, Wanted};
use serde_json::Value;

use crate::records::folder::{BROKEN, REPORT_HTML, REPORT_JSON, VERDICTS, write};
use crate::{Error, Mode};
pub use keys::*;

impl Report {
    /// 2 if the run is invalid, 1 if a promise was broken or an expectation missed, and otherwise 0.
    pub fn exit_status(&self) -> u8 {
        let broken = self.promises.each().iter().any(|&(_, verdict)| verdict == Verdict::Broken);
        if self.valid { u8::from(broken || self.missed() > 0) } else { 2 }
    }

    /// The value of a key such as `faults.0.usable_share`.
    pub fn get(&self, key: &str) -> Option<Value> {
        find(&self.to_value(), key).cloned()
    }

    /// The text of `report.json`. The same records always give the same bytes.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("a report is plain data") + "\n"
    }

    /// Writes `report.json`, `report.html` and `verdicts.jsonl` in `dir`, and `broken.txt` if there is anything to show in it.
    pub fn write(&self, dir: &Path) -> Result<(), Error> {
        self.close_ups.iter().try_for_each(|text| write(&dir.join(BROKEN), text.as_bytes()))?;
        let verdicts = self.verdicts.iter().map(|it| format!("{}\n", serde_json::json!(it)));
        write(&dir.join(VERDICTS), String::from_iter(verdicts).as_bytes())?;
        write(&dir.join(REPORT_JSON), self.to_json().as_bytes())?;
        write(&dir.join(REPORT_HTML), page::Page(self).to_string().as_bytes())
    }

    /// The report with a verdict on each of `expectations`.
    pub(crate) fn held_to(self, expectations: &[Expectation]) -> Self {
        if expectations.is_empty() {
            return self;
        }
        let values = self.to_value();
        let verdict = |expectation: &Expectation| {
            let value = find(&values, &expectation.key).cloned().unwrap_or_default();
            let met = match &expectation.wanted {
                Wanted::Word(word) => words::value(&value) == *word,
                Wanted::Number(bound) => (value.as_f64().and_then(|value| value.partial_cmp(bound)))
                    .is_some_and(|order| expectation.comparison.allows(order)),
            };
            let applies = self.mode != Mode::Sim || !expectation.key.starts_with("cpu.");
            let (key, bound) = (expectation.key.clone(), expectation.to_string());
            Expected { key, bound, value, met: applies.then_some(met) }
        };
        Self { expect: expectations.iter().map(verdict).collect(), ..self }
    }

    fn missed(&self) -> usize {
        self.expect.iter().filter(|expected| expected.met == Some(false)).count()
    }

    fn to_value(&self) -> Value {
        serde_json::to_value(self).expect("a report is plain data")
    }
}

impl Promises {
    /// Each one's key and verdict.
    pub fn each(&self) -> [(&'static str, Verdict); 4] {
        let Self { recovery, at_most_once, control, admission } = *self;
        [
            ("recovery", recovery),
            ("at_most_once", at_most_once),
            ("control", control),
            ("admission", admission),
        ]
    }
}

fn find<'a>(report: &'a Value, key: &str) -> Option<&'a Value> {
    key.split('.')
        .try_fold(report, |value, step| value.get(step).or_else(|| value.get(step.parse::<usize>().ok()?)))
}
