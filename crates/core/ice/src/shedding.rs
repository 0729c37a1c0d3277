//! What a lane that suspends calls asks, so that it can drop datagrams unread.

use std::net::SocketAddr;

use crate::stun::Incoming;
use crate::{Agent, Source};

impl Agent {
    /// Whether `datagram` claims to be a check of a party that no edge is known to have admitted. Nothing is verified.
    pub fn is_check_of_new_party(&self, from: Source, datagram: &[u8]) -> bool {
        let is_admitted = |slot: usize| self.sessions[slot].election.ticket().is_some();
        rtp::is_stun(datagram)
            && self.sessions.slot_of(from).is_none()
            && matches!(Incoming::parse(datagram), Some(Incoming::Check(check))
                if !self.sessions.of(check.claims.leg).is_some_and(is_admitted))
    }

    /// Each address that a party has validated, with the slot of that party's flow.
    pub fn addresses(&self) -> impl Iterator<Item = (SocketAddr, usize)> {
        let sessions = &self.sessions;
        let addresses = sessions.slots().filter_map(|it| sessions.get(it)).flat_map(|it| it.paths.addresses());
        addresses.filter_map(|address| Some((address, sessions.flow_of(sessions.source(address))?.0)))
    }
}
