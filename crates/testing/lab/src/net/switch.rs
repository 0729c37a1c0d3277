//! A thread that carries the datagrams for the lanes of one number, between relays, and between relays and outside callers.
//! One more is every site's router, for what relays say of floating addresses.

use std::sync::Arc;

use emulation::Host;
use wire::{Instant, Span};

use super::externals::ExternalCaller;
use super::{Arrival, Batch, Ends, Entrance, Network, Pace, Socket, Trip, Wheel};
use crate::addresses::{Name, external_ip, relay_ip};
use crate::threads::Stop;
use crate::time;

/// Each datagram leaves within half of this of its time. A busy switch wakes once a tick and not once a
/// datagram, which also spares the sending relay the cost of waking it.
const TICK: Span = Span::from_micros(250);

/// An idle switch looks this often whether it should stop.
const IDLE: Span = Span::from_millis(50);

pub struct Switch {
    network: Arc<Network>,
    /// The router has none.
    lane: Option<u8>,
    socket: Socket,
    entrance: Entrance,
    held: Wheel<Batch>,
}

impl Switch {
    pub fn bind(network: Arc<Network>, lane: u8, is_large: bool) -> std::io::Result<Self> {
        let socket = Socket::bind(network.addresses.switch_port(lane))?;
        // A large run needs the longer batches more than the precision.
        let tick = if is_large { TICK * 4 } else { TICK };
        let held = Wheel::new(time::now(), tick);
        Ok(Self { network, lane: Some(lane), socket, entrance: Entrance::default(), held })
    }

    pub fn router(network: Arc<Network>) -> std::io::Result<Self> {
        let (socket, held) = (Socket::bind(network.addresses.router_port())?, Wheel::new(time::now(), TICK));
        Ok(Self { network, lane: None, socket, entrance: Entrance::default(), held })
    }

    pub fn run(mut self, stop: &Stop) {
        while !stop.is_asked() {
            let mut pace = Pace::default();
            let busy = self.take_in();
            self.let_out(&mut pace);
            self.network.switches_pace.lock().merge(pace);
            if busy {
                time::sleep_until(self.held.next_tick());
            } else {
                self.socket.wait(self.held.deadline().min(time::now() + IDLE));
            }
        }
    }

    /// Puts what is waiting into the wheel, and says whether there was any.
    fn take_in(&mut self) -> bool {
        let Self { network, lane, socket, entrance, held } = self;
        let mut any = !entrance.is_empty();
        socket.drain(|Arrival { ends, sent, datagrams }| {
            any = true;
            let way = match *lane {
                Some(lane) => route(network, lane, ends),
                None => route_probe(network, ends, datagrams.len() == 0),
            };
            let Some((from, to, onward)) = way else { return };
            let trip = Trip { sent, from, to, flow: [ends.remote, onward.remote], ends: onward };
            datagrams.for_each(|datagram| entrance.push(trip, datagram));
        });
        entrance.enter(network, held);
        any
    }

    fn let_out(&mut self, pace: &mut Pace) {
        let now: Instant = time::now();
        while let Some((due, mut batch)) = self.held.take(now) {
            batch.sort_by_key(|ends, _| ends.key());
            self.socket.send(&batch);
            pace.note(batch.len(), time::now() - due);
            self.held.hand_back(batch);
        }
        pace.lost += self.socket.take_losses();
    }
}

/// Who sent a datagram that came with these `ends`, whom it is for, and the ends with which it goes on.
fn route(network: &Network, lane: u8, ends: Ends) -> Option<(Host, Host, Ends)> {
    let addresses = &network.addresses;
    let sender = addresses.sender(ends.remote).filter(|&relay| network.has(relay));
    match (sender, Name::of(ends.local)?) {
        (_, Name::Relay(to, home))
            if !network.has(to) || home.is_some_and(|home| !network.has_site(home)) =>
        {
            None
        }
        (Some(from), Name::Relay(to, _)) => {
            let onward = Ends { local: relay_ip(from, None), remote: addresses.private(to, lane) };
            Some((Host::Relay(from), Host::Relay(to), onward))
        }
        (Some(from), Name::ExternalCaller(number)) => {
            let ExternalCaller { address, home } = network.externals.lock().get(number)?;
            let onward = Ends { local: relay_ip(from, home), remote: address };
            Some((Host::Relay(from), Host::Caller(home.unwrap_or(from.site)), onward))
        }
        (None, Name::Relay(to, home)) => {
            let number = network.externals.lock().number(ExternalCaller { address: ends.remote, home });
            let onward = Ends { local: external_ip(number), remote: addresses.private(to, lane) };
            Some((Host::Caller(home.unwrap_or(to.site)), Host::Relay(to), onward))
        }
        (None, Name::ExternalCaller(_)) => None,
    }
}

/// The same for the router. A datagram that `is_empty` claims the floating address that it is sent to.
fn route_probe(network: &Network, ends: Ends, is_empty: bool) -> Option<(Host, Host, Ends)> {
    let from = network.addresses.sender(ends.remote)?;
    if is_empty {
        network.claim(ends.local, from);
        return None;
    }
    let to = network.relay_at(ends.local)?;
    let onward = Ends { local: relay_ip(from, None), remote: network.addresses.probes(to) };
    Some((Host::Relay(from), Host::Relay(to), onward))
}
