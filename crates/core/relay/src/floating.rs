//! The shell's interface for parties of ICE on floating addresses. [`::floating::Addresses`] decides who holds those.

use std::net::{IpAddr, SocketAddr};

use ::floating::{Lease, Term, Write};
use wire::Instant;

use crate::Relay;

impl Relay {
    /// Takes a datagram that has come to a floating `address`. Only STUN needs to come this way.
    pub fn handle_floating_datagram(
        &mut self,
        now: Instant,
        arrived: Instant,
        address: IpAddr,
        from: SocketAddr,
        datagram: &mut [u8],
    ) {
        if !ice::is_stun(datagram) || self.parts.webrtc.agent.note_floating(now, address, from) {
            self.handle_waited(now, arrived, from, datagram);
        }
    }

    /// Begins to serve an address, and carries on its parties in this lane. Returns their addresses, which must be sent to from it.
    pub fn begin_term(&mut self, now: Instant, term: &Term) -> Vec<SocketAddr> {
        let parties = self.parts.webrtc.agent.begin_term(now, term);
        self.handle_signals(now);
        parties
    }

    /// Forgets the parties on an `address`, without ending their calls.
    pub fn end_term(&mut self, now: Instant, address: IpAddr) {
        self.parts.webrtc.agent.end_term(now, address);
        self.handle_signals(now);
        self.parts.switch().forward_waiting(now);
    }

    /// Takes the relay's latest lease on an `address`. Says whether packets had waited for it, so that [`Self::advance`] is due.
    pub fn set_lease(&mut self, now: Instant, address: IpAddr, lease: Lease) -> bool {
        self.parts.webrtc.agent.set_lease(address, lease) && self.parts.switch().forward_waiting(now)
    }

    /// Whether this lane drops media of its own callers for lack of time.
    pub fn is_shedding(&self) -> bool {
        self.parts.load.cpu_overload.sheds_own_calls()
    }

    /// The heir of an `address` has this lane's writes up to this `mark`.
    pub fn handle_saved(&mut self, address: IpAddr, mark: u64) {
        self.parts.webrtc.agent.handle_saved(address, mark);
    }

    /// The next change for an heir. Take them all after [`Self::advance`].
    pub fn poll_write(&mut self) -> Option<Write> {
        self.parts.webrtc.agent.poll_write()
    }
}
