//! A change of a WebRTC party's home, which its candidates measure while the call goes on.
//!
//! A caller with the library measures before it attaches, and so has one home for the whole call.

use wire::SiteId;

use super::pass::Pass;
use super::remote_access::RemoteAccess;
use super::{CallLeg, ClientSession, Context};

impl ClientSession {
    /// Makes `home` the party's home, if its credential offers that site.
    pub(super) fn set_home(&mut self, cx: &mut Context, home: SiteId) {
        let Pass { leg, guessed_home, homes: [_, far_home], .. } = self.pass;
        if !cx.view.directory.edge_sites(guessed_home, leg.call).any(|it| it == home) {
            return;
        }
        self.call_leg.iter_mut().for_each(|it| it.end_remote_access(cx));
        self.set_pass(Pass { homes: [home, far_home], ..self.pass });
        self.note_way_home(cx);
        self.call_leg.iter_mut().for_each(|it| it.follow_home(cx));
        self.attend(cx);
    }
}

impl CallLeg {
    fn follow_home(&mut self, cx: &mut Context) {
        self.remote_access = RemoteAccess::needed(cx, self.id, &self.pass, self.call_video(), None);
        if self.route_state.is_some() {
            self.remote_access.iter_mut().for_each(|it| it.note_use(cx.now));
        }
        self.update_refresh(cx);
    }
}
