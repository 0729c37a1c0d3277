//! Where a caller should go if its site goes dark.
//!
//! A caller with no other relay at home keeps its standby at the nearest site, knowing nothing of the other
//! party. From there the call may be too slow. Its edge knows, and says so while there is still time.

use wire::access::Down;

use super::{Context, Host};

impl Host {
    /// The advice is repeated at each review, until the caller's standby shows that it was taken.
    pub fn advise_refuge(&self, cx: &mut Context) {
        let [home, far] = self.pass.homes;
        let standby =
            self.location.standby.filter(|standby| standby.site != home && cx.switch.me.site == home);
        let Some(standby) = standby.filter(|_| self.course.is_some() && far != home) else { return };
        let others = cx.switch.directory.edge_sites(home).skip(1);
        if let Some(site) = cx.switch.planner().refuge(self.trip(cx, far), standby.site, others) {
            cx.switch.tell_caller(cx.now, self.id, &Down::Refuge(site));
        }
    }
}
