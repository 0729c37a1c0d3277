//! Whose media an overloaded lane drops, for a shell that can have the kernel do that.

use std::net::SocketAddr;

use wire::CallId;

use crate::Relay;

/// How much of a stock client's RTP may be dropped unseen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shed {
    /// Its call is suspended.
    All,
    /// Only what is [longer than audio](Self::LARGEST_AUDIO).
    Video,
}

impl Shed {
    /// No packet of audio is longer.
    pub const LARGEST_AUDIO: usize = ice::LARGEST_AUDIO;
}

impl Relay {
    /// While there is any such client: a value that changes whenever the lane sheds otherwise.
    pub fn shedding(&self) -> Option<(u64, bool)> {
        let overload = &self.parts.load.cpu_overload;
        let is_on = overload.suspension.percent > 0.0 || overload.filters_video();
        is_on.then_some((overload.suspension.changes, overload.filters_video()))
    }

    /// What it sheds of an embedded party's `call`, given whether that `has_video`.
    pub fn shed_of(&self, call: CallId, has_video: bool) -> Option<Shed> {
        self.shed(self.parts.load.cpu_overload.suspension.has_call(call), has_video)
    }

    /// The same for each address of a party of ICE.
    pub fn shed_addresses(&self) -> impl Iterator<Item = (SocketAddr, Shed)> {
        let suspension = &self.parts.load.cpu_overload.suspension;
        let addresses = self.parts.webrtc.agent.addresses();
        addresses.filter_map(|(it, flow, has_video)| {
            Some((it, self.shed(suspension.has_caller(flow), has_video)?))
        })
    }

    fn shed(&self, is_suspended: bool, has_video: bool) -> Option<Shed> {
        let video = (has_video && self.parts.load.cpu_overload.filters_video()).then_some(Shed::Video);
        is_suspended.then_some(Shed::All).or(video)
    }

    /// Counts so many `more` datagrams that the kernel has dropped for this lane.
    pub fn note_filtered(&mut self, more: u64) {
        self.parts.out.counters.unread += more;
    }
}
