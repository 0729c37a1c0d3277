//! One thread's entry into the emulated network, whose queues and links it shares with other threads.
//!
//! It never sleeps on a site's lock. Threads that do form a lock convoy, in which each turn costs a wake-up, and they
//! never catch up. A datagram carries its send time, so it can just as well enter a round later.

use emulation::{Arrivals, Flow, Host};
use wire::{Instant, SiteId, Span};

use super::{Batch, Ends, Network, Slot, Wheel};
use crate::time;

/// How long it goes on trying a lock in one round: several times as long as a running thread holds one.
const PATIENCE: Span = Span::from_micros(30);

/// A datagram's way through the network.
#[derive(Clone, Copy)]
pub struct Trip {
    pub sent: Instant,
    pub from: Host,
    pub to: Host,
    /// The addresses of the sender's and the receiver's own sockets.
    pub flow: Flow,
    /// The ends with which it comes out.
    pub ends: Ends,
}

#[derive(Default)]
pub struct Entrance {
    /// By the site that they leave.
    waiting: Vec<Batch<Trip>>,
    /// The sites for which there are any.
    sites: Vec<SiteId>,
    fates: Vec<Arrivals>,
}

impl Entrance {
    pub fn push(&mut self, trip: Trip, datagram: &[u8]) {
        let site = trip.from.site();
        if self.waiting.len() <= site.index() {
            self.waiting.resize_with(site.index() + 1, Batch::default);
        }
        if self.waiting[site.index()].is_empty() {
            self.sites.push(site);
        }
        self.waiting[site.index()].push(trip, datagram);
    }

    pub fn is_empty(&self) -> bool {
        self.sites.is_empty()
    }

    /// Puts what can enter now into `wheel`, at the times when it comes out. Its bytes may be corrupted.
    pub fn enter(&mut self, network: &Network, wheel: &mut Wheel<Batch>) {
        let Self { waiting, sites, fates } = self;
        let until = time::now() + PATIENCE;
        sites.retain(|&site| {
            let batch = &mut waiting[site.index()];
            let Some(mut net) = network.try_site(site, until) else { return true };
            // Only arithmetic is done under the lock: copying could fault, and hold up every other thread.
            fates.extend((0..batch.len()).map(|index| {
                let (Trip { sent, from, to, flow, .. }, datagram) = batch.get_mut(index);
                let has_caller = matches!(from, Host::Caller(_)) || matches!(to, Host::Caller(_));
                let access = if has_caller { net.access() } else { Span::ZERO };
                net.send(sent, from, to, flow, datagram).later(access)
            }));
            drop(net);
            for (index, fate) in fates.drain(..).enumerate() {
                let (trip, datagram) = batch.get(index);
                for due in fate {
                    wheel.near(due).push(trip.ends, datagram);
                }
            }
            batch.clear();
            false
        });
    }
}
