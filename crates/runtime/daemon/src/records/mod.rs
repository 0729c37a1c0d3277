//! What this relay knows of past calls: it logs their admissions, stretches and refusals, counts them, and keeps them on disk.
//!
//! - `lines`: their form in a log, and the reading of logs
//! - `query`: which lines are sought
//! - `archive`: the threads that write and search the files
//! - `series`: numbered files of bounded size
//! - `histograms`: set-up times and gaps, for Prometheus
//! - `halves`: the file that release `61ee3f41` left

mod archive;
mod halves;
mod histograms;
mod lines;
mod query;
mod series;

use std::collections::VecDeque;
use std::sync::Arc;

use documented::DocumentedFields;
use relay::{AdmissionRecord, Blame, Line, RefusalRecord, Stretch};
use serde::Serialize;

use self::archive::Archive;
pub use config::RecordsConfig;

pub use self::archive::Found;
pub(crate) use self::archive::{SEARCH_LIMIT, search};
pub(crate) use self::halves::log_halves;
pub(crate) use self::histograms::Histograms;
pub use self::lines::read_log;
pub use self::query::Query;
use crate::{Config, Problem};

/// The most stretches remembered, in about 1 kB each. These are found quickly, and also if the disk fails.
const KEPT: usize = 32_768;

/// Counts of the legs that have ended here, each by what its own party received. A call has two legs.
#[derive(Clone, Debug, Default, Serialize, DocumentedFields)]
pub(crate) struct Totals {
    /// Legs that ended here. A call has two.
    ended: u64,
    /// Legs that ended here, whose party received usable media.
    usable: u64,
    /// Legs that ended here, and that a failure in the overlay had hit.
    hit: u64,
    /// Legs that ended here, and were usable although a failure had hit them.
    hit_usable: u64,
    /// Legs that were unusable, and hit by a failure.
    bad_overlay: u64,
    /// Legs that their party's own downlink made unusable.
    bad_last_mile: u64,
    /// Legs that were unusable before their edge, with no failure: by the other party's uplink, or by the overlay.
    bad_unknown: u64,
    /// Legs whose own party's media was unusable when it came here. The far edge has counted most as `bad_unknown`.
    bad_uplink: u64,
}

impl Totals {
    fn count(&mut self, stretch: &Stretch, verdict: &relay::CallRecord) {
        self.ended += 1;
        self.hit += u64::from(verdict.is_hit);
        self.hit_usable += u64::from(verdict.is_hit && verdict.blame.is_none());
        self.bad_uplink += u64::from(stretch.before.then(stretch.carried).from_party.harm() >= 1.0);
        *match verdict.blame {
            None => &mut self.usable,
            Some(Blame::Overlay) => &mut self.bad_overlay,
            Some(Blame::LastMile(_)) => &mut self.bad_last_mile,
            Some(Blame::Unknown) => &mut self.bad_unknown,
        } += 1;
    }
}

pub(crate) struct Records {
    /// Oldest first.
    stretches: VecDeque<Line>,
    pub totals: Totals,
    pub histograms: Histograms,
    pub archive: Arc<Archive>,
}

impl Records {
    pub fn open(config: &Config, is_ephemeral: bool) -> Result<Self, Problem> {
        let (stretches, totals, histograms) = Default::default();
        Ok(Self { stretches, totals, histograms, archive: Archive::start(config, is_ephemeral)?.into() })
    }

    /// Logs and remembers a stretch. Only a leg's last is counted, since that has the totals of the earlier ones.
    pub fn add(&mut self, stretch: Stretch) {
        if stretch.is_last() {
            let verdict = stretch.verdict();
            self.totals.count(&stretch, &verdict);
            self.histograms.note_gaps(&verdict);
        }
        self.keep(stretch);
    }

    pub fn add_admission(&mut self, admission: AdmissionRecord) {
        self.write(&Line::Admission(admission));
    }

    pub fn add_refusal(&mut self, refusal: RefusalRecord) {
        self.write(&Line::Refusal(refusal));
    }

    fn keep(&mut self, stretch: Stretch) {
        let line = Line::Stretch(stretch.into());
        self.write(&line);
        if self.stretches.len() == KEPT {
            self.stretches.pop_front();
        }
        self.stretches.push_back(line);
    }

    fn write(&self, line: &Line) {
        self.archive.append(line, lines::log(line));
    }

    fn remembered<'a>(&'a self, query: &'a Query) -> impl DoubleEndedIterator<Item = &'a Line> {
        self.stretches.iter().filter(|it| query.matches(it))
    }

    /// The stretches in memory of the call that has this `name`, or this identifier.
    pub fn find(&self, name: &str) -> Vec<Stretch> {
        let stretch =
            |line: &Line| if let Line::Stretch(it) = line { Some(Stretch::clone(it)) } else { None };
        self.remembered(&Query::of_call(name)).filter_map(stretch).collect()
    }
}
