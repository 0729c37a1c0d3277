//! Where a party's packets enter the overlay, whatever its access.

use trunk::AccessId;
use wire::{Header, Instant, Kind, MAX_SEALED, Path, TrafficClass};

use super::{Packet, Switch};
use crate::flow::{FromParty, Marked};

/// Why a party's packet is left to the edge's control.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Punt {
    /// It is a signal for the edge, within its rate limit.
    Signal,
    /// The party is not attached here, so the packet was dropped.
    Detached,
}

impl Switch<'_> {
    /// Sends a packet from the party of session `id`, and the copies that it gets, as its flow says.
    #[must_use]
    pub fn originate(&mut self, now: Instant, id: AccessId, packet: &FromParty) -> Option<Punt> {
        let (&FromParty { kind, sent_at, body, .. }, counters) = (packet, &mut self.out.counters);
        let (is_on_time, flow) = (self.flows.on_time.contains(&now), self.flows.at_mut(id)?);
        if body.len() > MAX_SEALED {
            counters.malformed += 1;
            return None;
        } else if !kind.is_media() && !flow.policer.accepts_control(now, body.len()) {
            counters.policed += 1;
            counters.over_limit += 1;
            return None;
        } else if kind == Kind::Signal {
            return Some(Punt::Signal);
        } else if flow.uplink.is_none() {
            counters.unadmitted += u64::from(kind.is_media());
            return Some(Punt::Detached);
        }
        let Marked { header, backup, hedge } = flow.admit_up(now, packet, is_on_time, self.view, counters)?;
        let sent_at = flow.deadline.at_ingress(now, sent_at);
        self.out.callers_packets += 1;
        self.out.census.saw(&header, true, None);
        let packet = Packet { header, sent_at, body, via: self.view.me };
        let fate = self.step(now, &packet);
        self.count(fate);
        if let Some(path) = backup {
            self.send_copy(now, &packet, path, 0);
        }
        // Forbid detours, so that gateways try even a broken link. A detour would only take the primary again.
        if let Some(path) = hedge {
            self.send_copy(now, &packet, path, Header::MAX_DETOURS);
        }
        None
    }

    #[inline(never)]
    fn send_copy(&mut self, now: Instant, packet: &Packet, path: Path, detours: u8) {
        let header = Header { path, backup: None, class: TrafficClass::BestEffort, detours, ..packet.header };
        self.forward(now, Packet { header, ..*packet });
    }
}
