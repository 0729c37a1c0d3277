//! Which of this site's relays take a call whose first choices are listed, but stopped or drained.

use trunk::Health;
use wire::{CallId, Directory, Instant, RelayId, SiteId};

use super::Context;
use forward::neighbours::Neighbours;
use forward::parts::Parts;

/// Whether a `relay` of this site runs, and will go on taking callers.
fn is_in_service(now: Instant, neighbours: &Neighbours, relay: RelayId) -> bool {
    neighbours.health(relay) < Health::Silent
        && !neighbours.is_leaving(now, relay)
        && !neighbours.drained.contains(&relay)
}

/// Whether this relay would be [near](Directory::is_near) a `call` from `home`, if only those in service were listed.
pub(super) fn stands_in(
    now: Instant,
    Parts { view, neighbours, .. }: &Parts,
    home: SiteId,
    call: CallId,
) -> bool {
    let better = view.directory.ranked(home, call).take_while(|&it| it != view.me);
    home == view.me.site
        && better.filter(|&it| is_in_service(now, neighbours, it)).count() < Directory::NEAREST
}

/// Puts the best relays in service in place of this site's `edges` for `call`, if most of those are out of service.
pub(super) fn substitute(cx: &Context, call: CallId, edges: &mut Vec<RelayId>) {
    let (site, serves) = (cx.view.me.site, |it: &RelayId| is_in_service(cx.now, cx.neighbours, *it));
    let start = edges.iter().take_while(|it| it.site != site).count();
    let own = start..start + edges.iter().filter(|it| it.site == site).count();
    if edges[own.clone()].iter().copied().filter(serves).count() * 2 < own.len() {
        let best = Vec::from_iter(cx.view.directory.ranked(site, call).filter(serves).take(own.len()));
        if best.iter().any(|it| !edges.contains(it)) {
            edges.splice(own, best);
        }
    }
}
