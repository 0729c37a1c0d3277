//! Stand-ins for the relays on either side of a transit relay: real trunks, with nothing behind them.

use anyhow::{Context, Result};
use net::{Inbox, Sender, Socket};
use trunk::{Endpoint, Health, Payload, Payloads, Peer, Settings};
use wire::{
    Address, CallId, Header, Kind, LIFETIME, Lane, LaneId, Leg, Location, MAX_HEADER, Outbox, Party, Path,
    RelayId, SiteId, Span, TrafficClass,
};

use crate::fleet::Fleet;
use crate::load::Crew;
use crate::now;
use crate::talk::{Talk, Track, Tracks};

/// The relay under measurement, which is alone at its site.
pub const MIDDLE: RelayId = RelayId { site: SiteId(1), index: 0 };
const SIDES: [SiteId; 2] = [SiteId(0), SiteId(2)];

/// Stands for what a caller's seal adds to a packet.
const SEAL: [u8; 24] = [0; _];

struct StandIn {
    id: RelayId,
    trunks: Endpoint,
    socket: Socket,
}

/// One lane of a relay at each side. Every call has a party behind each.
pub struct Neighbours {
    sides: [StandIn; 2],
    calls: usize,
    inbox: Inbox,
    outbox: Outbox,
    sender: Sender,
    payloads: Payloads,
}

impl Neighbours {
    pub fn new(fleet: &Fleet, index: u8, lane: Lane) -> Result<Self> {
        let directory = &fleet.directory;
        let stand_in = |site| -> Result<_> {
            let (id, seed) = (RelayId { site, index }, daemon::secrets::random().0);
            let socket =
                Socket::bind(directory.member(id).context("no such relay")?.lane_address(lane.index()))?;
            let mut trunks = Endpoint::for_relay(
                now(),
                LaneId { relay: id, lane },
                &fleet.identity(id),
                directory.clone(),
                Settings::default(),
                seed,
            );
            trunks.link(now(), MIDDLE, Span::from_millis(200));
            Ok(StandIn { id, trunks, socket })
        };
        let (inbox, outbox, sender, payloads) = Default::default();
        Ok(Self {
            sides: [stand_in(SIDES[0])?, stand_in(SIDES[1])?],
            calls: 0,
            inbox,
            outbox,
            sender,
            payloads,
        })
    }

    fn listen(&mut self, side: usize, talk: &mut Talk) {
        let StandIn { id, trunks, socket } = &mut self.sides[side];
        while socket.receive(&mut self.inbox) > 0 {
            let now = now();
            for (from, datagram) in self.inbox.datagrams() {
                self.payloads.clear();
                trunks.handle_datagram(now, from, datagram, &mut self.payloads);
                for (_, packet) in self.payloads.iter() {
                    // What the relay replays or sends to a sibling, once it takes us for silent, counts as lost.
                    if let Ok((
                        Header {
                            to: Address::Caller(leg, at),
                            class: TrafficClass::Audio | TrafficClass::Video,
                            ..
                        },
                        body,
                    )) = Header::decode(packet)
                        && at.edge == *id
                    {
                        // The side says which party it reached, whatever the header claims.
                        talk.hear(
                            now,
                            leg.call.0 as usize * 2 + side,
                            body.get(SEAL.len()..).unwrap_or_default(),
                        );
                    }
                }
            }
            if !self.inbox.is_full() {
                break;
            }
        }
    }
}

impl Crew for Neighbours {
    fn place(&mut self, tracks: Tracks) -> Tracks {
        self.calls += 1;
        tracks
    }

    fn calls_up(&self) -> usize {
        let is_up = |side: &StandIn| side.trunks.health(Peer::Relay(MIDDLE)) < Health::Silent;
        if self.sides.iter().all(is_up) { self.calls } else { 0 }
    }

    fn round(&mut self, talk: &mut Talk) {
        (0..2).for_each(|side| self.listen(side, talk));
        let (sent_at, mut head) = (now(), [0; MAX_HEADER + SEAL.len()]);
        talk.speak(sent_at, |voice, said| {
            let kind = if said.track == Track::Video { Kind::Video } else { Kind::Audio };
            let edge = self.sides[!voice % 2].id;
            let near = &mut self.sides[voice % 2];
            let leg = Leg { call: CallId(voice as u64 / 2), party: [Party::B, Party::A][voice % 2] };
            let path = Path::new([near.id.site, MIDDLE.site, edge.site]).expect("three sites fit");
            let header = Header::new(kind, Address::Caller(leg, Location { edge, standby: None }), path);
            let len = header.encode(head.first_chunk_mut().expect("there is room")).len();
            let payload = Payload {
                class: header.class,
                flow: 0,
                sent_at: sent_at.into(),
                deadline: sent_at + LIFETIME,
                content: trunk::Content::Media,
                head: &head[..len + SEAL.len()],
                body: said.bytes,
            };
            near.trunks.send(sent_at, Peer::Relay(MIDDLE), payload);
        });
        for StandIn { trunks, socket, .. } in &mut self.sides {
            trunks.advance(now(), &mut self.outbox);
            self.sender.send(socket, self.outbox.iter());
            self.outbox.clear();
            while trunks.poll_event().is_some() {}
        }
    }
}
