//! The cores that a site's callers need, by the figures of `docs/operate/sizing.md`.
//!
//! The ledgers know nothing of processor time, unless the relays have `packets_per_s`. A relay that is short of it refuses
//! calls all the same.

use std::collections::BTreeMap;

use serde::Serialize;
use wire::{Directory, SiteId};

use crate::Row;

/// How many WebRTC callers a core serves, with room for a sibling's failure: with audio alone, and with video.
const CALLERS_PER_CORE: [f64; 2] = [460.0, 268.0];

/// A site whose relays have fewer lanes than its callers need cores.
#[derive(Debug, Serialize)]
pub struct Cores {
    /// Its name.
    pub site: String,
    /// The parties of admitted calls that are at home there.
    pub callers: u64,
    /// The cores that they need.
    pub needed: u64,
    /// The lanes of its relays that are not drained.
    pub lanes: u64,
}

/// The sites that are short, the worst first.
pub(crate) fn shortages(directory: &Directory, rows: &[Row]) -> Vec<Cores> {
    let mut loads = BTreeMap::<SiteId, (u64, f64)>::new();
    for Row { calls, admitted, .. } in rows {
        for site in [calls.from, calls.to] {
            let (callers, cores) = loads.entry(site).or_default();
            *callers += admitted;
            *cores += *admitted as f64 / CALLERS_PER_CORE[usize::from(calls.video.is_some())];
        }
    }
    let shortage = |(site, (callers, cores)): (SiteId, (u64, f64))| {
        let in_use = directory.relays_at(site).filter(|&it| !directory.drained.has_relay(it));
        let members = Vec::from_iter(in_use.filter_map(|it| directory.member(it)));
        let (lanes, needed) = (members.iter().map(|it| u64::from(it.lanes)).sum(), cores.ceil() as u64);
        let is_short = needed > lanes && members.iter().any(|it| it.packets.is_none());
        is_short.then(|| Cores { site: directory.site_name(site).into(), callers, needed, lanes })
    };
    let mut all = Vec::from_iter(loads.into_iter().filter_map(shortage));
    all.sort_by_key(|it| std::cmp::Reverse(it.needed - it.lanes));
    all
}
