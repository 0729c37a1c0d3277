//! One link of a call's path, as a status report shows it.

use wire::SiteId;

use crate::Hop;
use crate::view::View;

/// What link state says of the link between two sites.
pub fn hop(view: &View, from: SiteId, to: SiteId) -> Hop {
    let (link, name) = (view.table.link(from, to), |site| view.directory.site_name(site).to_owned());
    Hop {
        from: name(from),
        to: name(to),
        link_status: link.link_status,
        delay_ms: link.delay().as_millis_f64(),
        slower_ms: 0,
        loss: link.loss(),
        load: link.load(),
        shed: link.shed,
    }
}
