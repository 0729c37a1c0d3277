//! The roles' output queues. No role sends anything itself: the switch takes its messages from here.

use std::collections::VecDeque;

use trunk::AccessId;
use wire::access::Down;
use wire::{Address, Instant, RelayId, SiteId};

use crate::embedded::EmbeddedParties;
use crate::neighbours::LEADER;
use crate::signal::{Envelope, Signal};
use crate::{Census, Counters, Event, LaneMessage, Notice};

pub enum Message {
    Signal(To, Signal),
    ToCaller(AccessId, Down),
    /// What is sent to this caller from now on shares the link to its home site.
    ShareLink(AccessId, SiteId),
    /// The end of its session.
    Close(AccessId),
}

/// Whom a signal is for, and how it gets there.
#[derive(Clone, Copy)]
pub enum To {
    /// On the best path.
    Routed(SiteId, Address),
    /// The same, as best effort.
    Unassured(SiteId, Address),
    /// On the direct link, unless that is degraded. It is for signals that can wait and that every site sends to every
    /// other, which on the best paths would all load the same few links.
    Direct(SiteId, Address),
    /// On the best path that does not begin with the direct link, if there is one.
    Round(SiteId, Address),
    /// On the trunk to it, whatever the link state says.
    Neighbour(RelayId),
}

#[derive(Default)]
pub struct Outputs {
    pub messages: VecDeque<Message>,
    pub embedded: EmbeddedParties,
    /// Signals that have come for this relay's own roles.
    pub inbox: VecDeque<Envelope>,
    pub to_lanes: VecDeque<LaneMessage>,
    pub events: VecDeque<Event>,
    pub counters: Counters,
    pub troubles: crate::Troubles,
    pub census: Census,
    pub last_media: Instant,
    /// How many packets it has taken from its callers, or had for them.
    pub callers_packets: u64,
    /// The highest hash bucket of other relays' calls that it has dropped for lack of time, until that is reported.
    pub dropped_in_transit: Option<u8>,
}

impl Outputs {
    pub fn tell(&mut self, relay: RelayId, signal: Signal) {
        self.signal(relay.site, Address::Relay(relay.index), signal);
    }

    pub fn tell_leader(&mut self, site: SiteId, signal: Signal) {
        self.signal(site, Address::Role(LEADER), signal);
    }

    pub fn tell_leader_directly(&mut self, site: SiteId, signal: Signal) {
        self.messages.push_back(Message::Signal(To::Direct(site, Address::Role(LEADER)), signal));
    }

    pub fn tell_neighbour(&mut self, neighbour: RelayId, signal: Signal) {
        self.messages.push_back(Message::Signal(To::Neighbour(neighbour), signal));
    }

    pub fn signal(&mut self, site: SiteId, to: Address, signal: Signal) {
        self.messages.push_back(Message::Signal(To::Routed(site, to), signal));
    }

    pub fn signal_round(&mut self, site: SiteId, to: Address, signal: Signal) {
        self.messages.push_back(Message::Signal(To::Round(site, to), signal));
    }

    /// Sends a signal that a party has prompted. Unless it `is_assured`, it goes as best effort.
    pub fn signal_of_call(&mut self, site: SiteId, to: Address, signal: Signal, is_assured: bool) {
        let to = if is_assured { To::Routed(site, to) } else { To::Unassured(site, to) };
        self.messages.push_back(Message::Signal(to, signal));
    }

    pub fn tell_caller(&mut self, id: AccessId, message: Down) {
        self.messages.push_back(Message::ToCaller(id, message));
    }

    pub fn notice(&mut self, notice: Notice) {
        self.events.push_back(Event::Notice(notice));
    }
}
