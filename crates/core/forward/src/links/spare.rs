//! Spare capacity for the copies of video that edges send on backup paths.
//!
//! Nothing is reserved for those copies, but they count in the loads by which new calls are refused. So as a link or
//! its gateway fills, the gateway drops the copies of more and more calls, by their hash buckets. It does so long before
//! its scheduler would, which would drop a part of every frame.

use wire::CallId;

use super::Links;
use super::link::{Link, trunks};
use crate::load::LoadReport;
use crate::neighbours::Neighbours;
use crate::view::View;

/// Copies get more room under the first load, and less over the second. New calls are refused from 0.9.
const LOADS: [f64; 2] = [0.7, 0.8];

/// The percentage of calls that is let in again with each tick, and the share that is barred (AIMD).
const INCREASE: u8 = 1;
const DECREASE: f64 = 0.1;

/// Which calls' copies a link carries.
#[derive(Default)]
pub struct Spare {
    /// Those in the hash buckets below this are dropped. They are also the first to be shed onto their backups.
    barred_percent: u8,
    /// A copy has been offered since the last review.
    is_wanted: bool,
}

impl Spare {
    pub fn admits(&mut self, call: CallId) -> bool {
        self.is_wanted = true;
        call.hash_bucket() >= self.barred_percent
    }

    fn review(&mut self, load: f64) {
        if load > LOADS[1] {
            self.barred_percent += (f64::from(100 - self.barred_percent) * DECREASE).ceil() as u8;
        } else if load < LOADS[0] {
            self.barred_percent = self.barred_percent.saturating_sub(INCREASE);
        }
    }
}

impl Links {
    /// Reviews, once a tick, the room for copies on each link that is offered some. `own` is this relay's load.
    pub fn review_spare(&mut self, own: LoadReport, view: &View, neighbours: &Neighbours) {
        for link in &mut self.by_site {
            if std::mem::take(&mut link.spare.is_wanted) {
                link.spare.review(own.load().max(link.share_in_use(view, neighbours)));
            }
        }
    }
}

impl Link {
    /// How much this lane sends, of its even share of the link. A link that is limited has nothing to spare.
    fn share_in_use(&self, view: &View, neighbours: &Neighbours) -> f64 {
        if self.is_limited() {
            return 1.0;
        }
        let sent: u64 = trunks(&self.far, neighbours).map(|trunk| trunk.sent.0).sum();
        let senders = (self.active_siblings() as u64 + 1) * view.lanes();
        (sent * senders) as f64 / self.capacity.0.max(1) as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The greatest and least load of the last seconds, if calls make `calls` of it and all copies would add `copies`.
    fn settled_loads(calls: f64, copies: f64) -> (f64, f64) {
        let (mut spare, mut measured) = (Spare::default(), calls);
        let loads = (0..300).map(|_| {
            let load = calls + copies * f64::from(100 - spare.barred_percent) / 100.0;
            measured += (load - measured) / 5.0;
            spare.review(measured);
            load
        });
        loads.skip(200).fold((0.0, f64::MAX), |(most, least), load| (load.max(most), load.min(least)))
    }

    #[test]
    fn copies_fill_what_calls_leave_and_never_so_far_that_calls_are_refused() {
        assert_eq!(settled_loads(0.25, 0.25), (0.5, 0.5));
        assert_eq!(settled_loads(0.85, 0.5), (0.85, 0.85));
        for (calls, copies) in [(0.5, 0.5), (0.1, 1.0), (0.4, 2.0)] {
            let (most, least) = settled_loads(calls, copies);
            assert!(most < 0.9 && least > 0.6, "{calls} and {copies}: {least} to {most}");
        }
    }
}
