//! What a lane that suspends calls asks, so that it can drop datagrams unread.

use std::net::SocketAddr;

use wire::VideoRate;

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

    /// Each address that a party has validated, with the slot of that party's flow, and whether it may send video.
    pub fn addresses(&self) -> impl Iterator<Item = (SocketAddr, usize, bool)> {
        let sessions = self.sessions.slots().filter_map(|it| self.sessions.get(it));
        sessions.filter(|it| it.is_announced).flat_map(|session| {
            let is_own = |&address: &SocketAddr| self.sessions.at(address) == Some(session.slot);
            let has_video = session.claims.video_limit != VideoRate::NONE;
            session.paths.addresses().filter(is_own).map(move |it| (it, session.flow as usize, has_video))
        })
    }
}
