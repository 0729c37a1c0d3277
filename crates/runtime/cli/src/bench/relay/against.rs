//! `meshline bench relay --against`

use std::path::Path;

use anyhow::{Result, ensure};
use bench::{Reading, Role, Testbed};
use wire::Span;

use super::{Bench, Row, Trial, show};
use crate::{Exit, Outcome};

impl Bench<'_> {
    /// Times the `rows`, and those of transit if that was asked for, against the `other` program or coturn.
    pub(super) fn against(&self, other: &Path, mut rows: Vec<Row>) -> Outcome {
        if self.args.trials.contains(&Trial::Transit) {
            rows.extend(self.wirings.iter().flat_map(|&wiring| self.transit_rows(wiring)));
        }
        self.check(other, &rows)?;
        let mut all_carried = true;
        for row in rows {
            let mut gains = Vec::new();
            for _ in 0..self.args.runs {
                let [theirs, ours] = self.pair(other, row)?;
                show("  the other", &theirs);
                show(&format!("  {row}"), &ours);
                if theirs.is_carried() && ours.is_carried() {
                    gains.push(ours.calls_per_core() / theirs.calls_per_core());
                } else {
                    println!("  left out: the load was not carried. Try fewer --calls");
                    all_carried = false;
                }
            }
            gains.sort_by(f64::total_cmp);
            if let Some(median) = gains.get(gains.len().saturating_sub(1) / 2) {
                println!("{row}: {median:.3} times the other's calls for each core, of {gains:.3?}");
            }
        }
        Ok(if all_carried { Exit::OK } else { Exit::INVALID })
    }

    fn check(&self, other: &Path, rows: &[Row]) -> Result<()> {
        let can_be_timed = |trial: &Trial| trial.access().is_some() || *trial == Trial::Transit;
        ensure!(
            self.args.trials.iter().all(can_be_timed),
            "--against is for library, webrtc, turn and transit. For thin trunks, add --servers"
        );
        let has_transit = rows.iter().any(|row| matches!(row.role, Role::Transit(_)));
        ensure!(!(is_coturn(other) && has_transit), "coturn can't be a transit relay");
        Ok(())
    }

    /// The other's reading, and then ours.
    fn pair(&self, other: &Path, row: Row) -> Result<[Reading; 2]> {
        let each = usize::from(self.args.row_cores).max(usize::from(row.role.servers()) * 2);
        let (first, rest) = self.cores.split_at(each.min(self.cores.len() / 2));
        let their_row = if is_coturn(other) { row.yardstick() } else { row };
        let theirs = Testbed { program: other.into(), ..self.testbed(their_row.wiring, first) };
        let ours = self.testbed(row.wiring, &rest[..first.len()]);
        let (calls, span) = (self.args.calls.map(|it| it as usize), Span::from_secs(self.args.seconds));
        bench::compare([(&theirs, their_row.role), (&ours, row.role)], row.media, calls, span)
    }
}

pub(super) fn is_coturn(program: &Path) -> bool {
    program == Path::new("coturn")
}
