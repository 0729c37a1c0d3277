//! The state that a relay's roles share. Each part has its own rules, and a role is lent only those that it needs.

use std::sync::Arc;

use trunk::{Endpoint, LinkId, Peer};
use wire::prefetch::Pass;
use wire::{Directory, Instant, Outbox};

use crate::flow::{Access, Flows};
use crate::ice_agent::WebRtc;
use crate::layout::Layout;
use crate::links::{Link, Links};
use crate::load::Load;
use crate::neighbours::{Neighbours, ServedLink};
use crate::outputs::{Message, Outputs};
use crate::switch::Switch;
use crate::view::View;

pub struct Parts {
    pub view: View,
    pub neighbours: Neighbours,
    pub links: Links,
    pub flows: Flows,
    pub webrtc: WebRtc,
    pub load: Load,
    pub out: Outputs,
}

/// What the roles that measure and publish link state are lent. They change no trunk, link or caller.
pub struct Control<'a> {
    pub view: &'a mut View,
    pub neighbours: &'a Neighbours,
    pub links: &'a Links,
    pub load: &'a Load,
    pub out: &'a mut Outputs,
}

impl Parts {
    pub fn new(now: Instant, view: View, endpoint: Endpoint, webrtc: WebRtc) -> Self {
        let (neighbours, directory) = (Neighbours::new(now, view.me, endpoint), view.directory.clone());
        let (links, flows, load, out) = Default::default();
        let mut parts = Self { view, neighbours, links, flows, webrtc, load, out };
        let layout = Layout::new(&directory, parts.view.id());
        parts.follow(now, directory, Some(layout));
        parts
    }

    /// Follows a `directory`. It needs a `layout` unless its sites and links are those of the last.
    pub fn follow(&mut self, now: Instant, directory: Arc<Directory>, layout: Option<Layout>) {
        self.neighbours.drained.clone_from(&directory.drained.relays);
        let Some(Layout { topology, bandwidth_model, links }) = layout else {
            return self.view.amend(directory);
        };
        self.view.follow(directory, topology, bandwidth_model);
        self.links.follow(now, links, &self.view, &self.neighbours);
        self.neighbours.endpoint.set_rate(now, self.view.rate);
        self.link_neighbours(now);
    }

    /// Keeps substitutes for the gateways that are listed but not yet running.
    pub fn review_gateways(&mut self, now: Instant) {
        if self.links.review_gateways(now, &self.view, &self.neighbours) {
            self.link_neighbours(now);
        }
    }

    fn link_neighbours(&mut self, now: Instant) {
        let served = self.links.iter().map(|(_, link)| link).filter(|link| link.is_served);
        let served =
            served.map(|link| ServedLink { near: &link.near, far: &link.far, capacity: link.capacity });
        self.neighbours.follow(now, &self.view.directory, &served.collect::<Vec<_>>());
    }

    /// Sends the messages that the roles have queued.
    #[inline]
    pub fn send_messages(&mut self, now: Instant) {
        while let Some(message) = self.out.messages.pop_front() {
            self.send_message(now, message);
        }
    }

    #[inline(never)]
    fn send_message(&mut self, now: Instant, message: Message) {
        match message {
            Message::Signal(to, signal) => self.switch().send_signal(now, to, signal),
            Message::ToCaller(id, message) => self.switch().send_to_caller(now, id, &message),
            Message::ShareLink(id, home) => {
                if self.links.get_mut(home).and_then(Link::bandwidth).is_some() {
                    self.neighbours.endpoint.set_link(Peer::Access(id), LinkId::to_site(home));
                }
            }
            Message::Close(id) => self.neighbours.endpoint.close(id),
        }
    }

    /// Writes out the trunks' datagrams, and passes on the packets for parties without a trunk whose turn has come.
    pub fn transmit(&mut self, now: Instant, out: &mut Outbox) {
        let endpoint = &mut self.neighbours.endpoint;
        self.webrtc.transmit(now, endpoint, &mut self.out.counters, out, |it, out| it.advance(now, out));
        while let Some(packet) = endpoint.poll_plain() {
            let Peer::Access(id) = packet.to else { continue };
            match self.flows.at(id) {
                Some(flow) if flow.access == Access::Ice => {
                    self.webrtc.send(now, flow.in_agent(), packet.payload(), &mut self.out.counters)
                }
                Some(flow) if flow.access == Access::Turn => {
                    self.out.embedded.deliver(flow, packet.payload())
                }
                _ => {}
            }
        }
        self.webrtc.transmit(now, endpoint, &mut self.out.counters, out, |_, _| {});
    }

    /// Prefetches what a packet needs of the party in `slot`.
    #[inline(always)]
    pub fn prefetch(&self, pass: Pass, slot: usize) {
        self.flows.prefetch(pass, slot);
        if !self.webrtc.agent.prefetch(pass, slot) {
            self.neighbours.endpoint.prefetch_trunk(pass, slot);
        }
    }

    /// [Finds the pages](wire::prefetch::find_page) of the parties in these `slots`, which are about to be sent packets.
    #[inline]
    pub fn find_pages(&self, slots: &[Option<usize>]) {
        for &slot in slots.iter().flatten() {
            self.flows.in_slot(slot).into_iter().for_each(wire::prefetch::find_page);
            self.webrtc.agent.find_pages(slot);
        }
    }

    pub fn control(&mut self) -> Control<'_> {
        let Self { view, neighbours, links, load, out, .. } = self;
        Control { view, neighbours, links, load, out }
    }

    pub fn switch(&mut self) -> Switch<'_> {
        let Self { view, neighbours, links, flows, webrtc, load, out } = self;
        Switch { view, neighbours, links, flows, webrtc, cpu_overload: &load.cpu_overload, out }
    }
}
