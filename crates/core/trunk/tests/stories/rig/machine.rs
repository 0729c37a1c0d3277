//! One end: an endpoint with a clock of its own, and what its shell does in a turn.

use std::net::SocketAddr;

use ::wire::{Instant, Outbox, Rate, Span};
use meshline_trunk::{Endpoint, Estimator, Event, Health, Load, Payloads, Peer};

use super::{GREETING, LINK, Rig, Wire};

pub struct Machine {
    pub endpoint: Endpoint,
    /// The other end, as this one knows it.
    pub peer: Option<Peer>,
    pub address: SocketAddr,
    /// Until then it does nothing, and datagrams wait for it.
    pub paused_until: Instant,
    /// While it is short of processor time: how many datagrams it reads in a turn, and how long a turn takes.
    pub turns: Option<(usize, Span)>,
    /// What comes to it is read only this long after its arrival. The way there must be given that much more delay.
    pub backlog: Span,
    /// It sees what waits in that backlog, as a lane does that has moved its input to a queue.
    pub looks_ahead: bool,
    /// Its clock's lead over true time, and how many parts per million fast it runs.
    pub lead: Span,
    pub drift: u64,
    pub events: Vec<(Instant, Event)>,
    /// If it is there, it sets the rate of the way out.
    pub estimator: Option<Estimator>,
    /// The way out of it.
    pub wire: Wire,
}

impl Machine {
    pub fn clock(&self, now: Instant) -> Instant {
        now + self.lead + Span(now.0 * self.drift / 1_000_000)
    }

    pub(super) fn wakes(&self) -> Instant {
        let local = u128::from((self.endpoint.deadline() - self.lead).0);
        Instant(
            (local * 1_000_000).div_ceil(u128::from(1_000_000 + self.drift)).try_into().unwrap_or(u64::MAX),
        )
    }
}

impl Rig {
    fn look_ahead(&mut self, end: usize) {
        let Ok([machine, other]) = self.ends.get_disjoint_mut([end, 1 - end]) else { unreachable!() };
        if machine.looks_ahead {
            let (now, seen) = (machine.clock(self.now), self.now + machine.backlog);
            for (&(read, _), (.., datagram)) in other.wire.travelling.iter().take_while(|it| it.0.0 <= seen) {
                machine.endpoint.note_queued(machine.clock(read) - machine.backlog, datagram);
            }
            machine.endpoint.review_queued(now, now);
        }
    }

    pub(super) fn run_machine(&mut self, end: usize) {
        let (now, mut payloads) = (self.ends[end].clock(self.now), Payloads::default());
        let (most, takes) = self.ends[end].turns.unwrap_or((usize::MAX, Span::ZERO));
        self.pause(end, takes);
        for _ in 0..most {
            let first = self.ends[1 - end].wire.travelling.first_entry();
            let Some(next) = first.filter(|next| next.key().0 <= self.now) else { break };
            let ((arrived, _), (from, to, mut datagram)) = next.remove_entry();
            if to == self.ends[end].address {
                let arrived = self.ends[end].clock(arrived) - self.ends[end].backlog;
                self.ends[end].endpoint.handle_waited(now, arrived, from, &mut datagram, &mut payloads);
            }
        }
        if self.ends[1 - end].wire.travelling.keys().next().is_some_and(|key| key.0 <= self.now) {
            self.ends[end].endpoint.note_backlog(now);
        }
        self.look_ahead(end);
        payloads.iter().for_each(|(sent_at, payload)| self.check(now - sent_at.earliest(), payload));

        let (machine, mut out) = (&mut self.ends[end], Outbox::default());
        if let Some(estimator) = &mut machine.estimator {
            estimator.lift_limit(now, Rate(u64::MAX));
            let probed = machine.peer.filter(|_| estimator.is_probing(now));
            machine.endpoint.set_link_rate(now, LINK, estimator.sending_rate(now), probed);
        }
        if machine.endpoint.deadline() <= now {
            machine.endpoint.advance(now, &mut out);
            assert!(machine.endpoint.deadline() > now, "an advance must do all that is due");
        }
        for (port, to, datagram) in out.with_ports() {
            let from = SocketAddr::new(machine.address.ip(), machine.address.port() + u16::from(port.0));
            if machine.wire.conditions.dead_ports & 1 << port.0 == 0 {
                machine.wire.carry(self.now, from, to, datagram);
            }
        }
        while let Some(event) = machine.endpoint.poll_event() {
            if let (Event::Feedback(_, feedback), Some(estimator)) = (&event, &mut machine.estimator) {
                estimator.handle_feedback(now, feedback, || Load {
                    own: machine.endpoint.link_load(now, LINK).sent,
                    ..Load::default()
                });
                continue;
            }
            if let Event::Greeted { id, greeting } = &event
                && greeting == GREETING
            {
                machine.endpoint.accept(now, *id);
            } else if let Event::Health(peer, Health::Good) = event {
                machine.peer = Some(peer);
            }
            machine.events.push((self.now, event));
        }
    }
}
