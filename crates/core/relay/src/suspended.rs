//! Whose media an overloaded lane drops, for a shell that can have the kernel do that.

use std::net::SocketAddr;

use wire::CallId;

use crate::Relay;

impl Relay {
    /// While any calls are suspended: a number that changes whenever other callers are.
    pub fn suspension(&self) -> Option<u64> {
        let suspension = &self.parts.load.cpu_overload.suspension;
        (suspension.percent > 0.0).then_some(suspension.changes)
    }

    /// Whether this lane drops the media of `call`.
    pub fn is_suspended(&self, call: CallId) -> bool {
        self.parts.load.cpu_overload.suspension.has_call(call)
    }

    /// The addresses of the suspended parties of ICE.
    pub fn suspended_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        let suspension = &self.parts.load.cpu_overload.suspension;
        let addresses = self.parts.webrtc.agent.addresses();
        addresses.filter(|&(_, flow)| suspension.has_caller(flow)).map(|(address, _)| address)
    }

    /// Counts so many `more` datagrams that the kernel has dropped for this lane.
    pub fn note_filtered(&mut self, more: u64) {
        self.parts.out.counters.unread += more;
    }
}
