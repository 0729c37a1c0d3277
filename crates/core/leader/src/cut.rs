//! How soon link state shows a relay that it is cut off.

use wire::{Directory, Span};

use super::QUIET_GAP_PER_SITE;
use forward::neighbours::PROBES_INSIDE_SITE;

/// How long a relay of this fleet may take to notice that it is cut off. Idle trunks are probed less often in a large site,
/// and with many sites an idle link is tried only by each LSA. The news may then wait as long again for its own LSA.
pub fn time_to_notice_a_cut(directory: &Directory) -> Span {
    let largest = directory.sites.values().map(|site| site.relays.len()).max().unwrap_or(0);
    let between_lsas = QUIET_GAP_PER_SITE * directory.sites.len() as u64 * 6 / 5;
    let idle = Span::from_secs(largest as u64) / PROBES_INSIDE_SITE + between_lsas * 2;
    Span::from_secs(2).max(Span::from_millis(1_500) + idle)
}
