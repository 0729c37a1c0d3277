//! A leader that has lost the gateways of a link advertises it as down. If the far site goes on advertising it as up, the
//! gateways work, and this relay is the one at fault. It then stands aside for a sibling that hears them.

use wire::{Instant, SiteId};

use super::has_no_gateway;
use super::time_to_notice_a_cut;
use forward::parts::Control;

#[derive(Default)]
pub(super) struct Fitness {
    lost: Option<Lost>,
}

/// A link whose gateways this relay does not hear.
struct Lost {
    far: SiteId,
    /// By then the far site would have noticed their death.
    noticed_by: Instant,
    /// The sequence number of its LSA at that time.
    seq: u64,
}

impl Fitness {
    /// Whether this relay should stand aside. Only one that `is_leading` begins to.
    pub fn review(&mut self, now: Instant, cx: &Control, is_leading: bool) -> bool {
        let table = &cx.view.table;
        let is_lost =
            |&far: &SiteId| table.said(far, cx.view.me.site).works() && has_no_gateway(now, cx, far);
        self.lost.take_if(|it| !is_lost(&it.far));
        if self.lost.is_none() && is_leading {
            let lost = |far| Lost {
                far,
                noticed_by: now + time_to_notice_a_cut(&cx.view.directory),
                seq: table.seq(far),
            };
            self.lost = cx.links.iter().map(|(far, _)| far).find(is_lost).map(lost);
        }
        let Some(lost) = &mut self.lost else { return false };
        if now < lost.noticed_by {
            lost.seq = table.seq(lost.far);
        }
        table.seq(lost.far) > lost.seq
    }
}
