//! The stretches of call legs that this relay has carried: it logs them, counts them, and remembers the latest.
//!
//! - `lines`: their form in a log, and the reading of logs
//! - `halves`: the file that release `61ee3f41` left

mod halves;
mod lines;

use std::collections::VecDeque;

use relay::{Blame, Stretch};
use serde::Serialize;

pub(crate) use self::halves::log_halves;
pub use self::lines::read_log;

/// The most stretches remembered, in about 1 kB each. The log has them all.
const KEPT: usize = 32_768;

/// Counts of the legs that have ended here, each by what its own party received. A call has two legs.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Totals {
    ended: u64,
    usable: u64,
    hit: u64,
    hit_usable: u64,
    bad_overlay: u64,
    bad_last_mile: u64,
    bad_unknown: u64,
    /// Legs whose own party's media was unusable when it came here. The far edge has counted most as `bad_unknown`.
    bad_uplink: u64,
}

impl Totals {
    fn count(&mut self, stretch: &Stretch) {
        let verdict = stretch.verdict();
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

#[derive(Default)]
pub(crate) struct Records {
    /// Oldest first.
    stretches: VecDeque<Stretch>,
    pub totals: Totals,
}

impl Records {
    /// Logs and remembers a stretch. Only a leg's last is counted, since that has the totals of the earlier ones.
    pub fn add(&mut self, stretch: Stretch) {
        if stretch.ending.is_final() {
            self.totals.count(&stretch);
        }
        self.keep(stretch);
    }

    fn keep(&mut self, stretch: Stretch) {
        lines::write(&stretch);
        if self.stretches.len() == KEPT {
            self.stretches.pop_front();
        }
        self.stretches.push_back(stretch);
    }

    /// Those of the call that has this `name`, or this identifier.
    pub fn find(&self, name: &str) -> Vec<Stretch> {
        let is_wanted = is_named(name);
        self.stretches.iter().filter(|it| is_wanted(it)).cloned().collect()
    }
}

/// A test for the stretches of one call. An app's name for a call may look like an identifier, so both are tried.
pub fn is_named(name: &str) -> impl Fn(&Stretch) -> bool + use<> {
    let ids = Vec::from_iter(crate::admin::calls_named(name).map(|it| it.to_string()));
    move |stretch| ids.contains(&stretch.call)
}
