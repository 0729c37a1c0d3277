//! A fleet that may still have relays of `61ee3f41`. They keep their leases by link state, and so for longer.

use directory::{LEASE, LEASES_END, Votes};
use wire::Span;

use super::{Edition, preamble};

/// Whether no relay of the `next` directory runs that release, as far as the `newest` and the `votes` show.
pub(super) fn is_over(newest: &Edition, next: &Edition, votes: &Votes) -> bool {
    let mut remaining = newest.listing.directory.relays().filter(|&id| next.key(id).is_some());
    votes.iter().all(|vote| vote.incarnation != 0)
        && (preamble::is_upgraded(&newest.file) || remaining.all(|id| votes.has(id)))
}

/// How long after a confirmation every earlier lease has ended, in the fleet of this `edition`.
pub(super) fn leases_end(edition: &Edition) -> Span {
    if preamble::is_upgraded(&edition.file) {
        return LEASES_END;
    }
    // This is what the commands of that release wait: for probes in the largest site, two LSAs, a new leader and a lease.
    let sites = &edition.listing.directory.sites;
    let largest = sites.values().map(|site| site.relays.len()).max().unwrap_or(0);
    let old_lease = Span::from_millis(125 * largest as u64 + 60 * sites.len() as u64 + 5_000);
    // An upgraded relay may have renewed its own from such a relay.
    old_lease + LEASE
}
