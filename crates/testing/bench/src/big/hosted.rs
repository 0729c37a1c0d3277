//! One lane of a relay, inside the rig: the shipped state machine, behind its [`Links`].

use std::net::SocketAddr;
use std::time::SystemTime;

use anyhow::{Context, Result};
use daemon::secrets;
use relay::{Event, Notice, Policy, Relay, Setup};
use wire::{Instant, Lane, Outbox, RelayId};

use super::links::{Distances, Links, Outlets, Way};
use crate::fleet::Fleet;
use crate::now;

pub struct Hosted {
    pub relay: Relay,
    coming: Outlets,
    going: Way,
}

impl Hosted {
    pub fn new(fleet: &Fleet, id: RelayId, lane: Lane, distances: Distances) -> Result<(Self, Links)> {
        let unlimited = Policy { most_busy: f64::INFINITY, ..Policy::default() };
        let setup = Setup {
            id,
            lane,
            identity: fleet.identity(id),
            directory: fleet.directory.clone(),
            fleet_secrets: vec![fleet.shared_secret()],
            policy: if fleet.refuses_calls { Policy::default() } else { unlimited },
            unix_time: SystemTime::UNIX_EPOCH.elapsed()?.as_secs(),
            seed: secrets::random().0,
        };
        let address = fleet.directory.member(id).context("no such relay")?.lane_address(lane.index());
        let (links, coming, going) = Links::open(address, distances)?;
        let mut relay = Relay::new(now(), setup);
        relay.use_wall_clock();
        Ok((Self { relay, coming, going }, links))
    }

    /// When the oldest datagram from other relays came, if one waits `now`.
    pub fn oldest(&mut self, now: Instant) -> Option<Instant> {
        self.coming.iter_mut().filter_map(|it| it.due(now)).min()
    }

    /// Hands the relay a batch that had come `by` then, and says whether there was any.
    pub fn receive(&mut self, by: Instant) -> bool {
        self.coming.iter_mut().any(|outlet| {
            outlet.take(by, |due, batch| {
                self.relay.handle_datagrams(now(), batch.drain().map(|(from, it)| (due, from, it)));
            })
        })
    }

    /// Advances the relay. Each of its datagrams goes to other relays, unless `divert` says that it has taken it.
    pub fn advance(&mut self, outbox: &mut Outbox, mut divert: impl FnMut(SocketAddr, &[u8]) -> bool) {
        self.relay.advance(now(), outbox);
        let sent = now();
        for (to, datagram) in outbox.iter().filter(|&(to, datagram)| !divert(to, datagram)) {
            self.going.push(sent, to, datagram);
        }
        self.going.flush();
        outbox.clear();
    }

    /// Takes the relay's events, and says whether it has found the trunk to this `relay` silent.
    pub fn has_found_silent(&mut self, relay: &str) -> bool {
        let is_it = |event| matches!(event, Event::Notice(Notice::Trunk { peer, health }) if health == "silent" && peer == relay);
        std::iter::from_fn(|| self.relay.poll_event()).map(is_it).fold(false, |any, it| any | it)
    }
}
