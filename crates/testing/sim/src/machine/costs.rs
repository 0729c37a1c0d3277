//! The CPU cost of a relay's work, in the runs that count it.

use relay::Counters;
use scenario::{Action, Fault, RelayHarm, Scenario};
use wire::Span;

use super::socket::Buffer;
use crate::Sample;

/// How long a relay's core is busy with things. Meanwhile its timers wait, and so do datagrams.
#[derive(Clone, Copy, Debug, Default)]
pub struct Costs {
    /// To receive or to send one datagram, if the other end is a relay or a store.
    pub(super) datagram: Span,
    /// The same if it is a caller, whose state has left the cache, and whose datagrams the kernel can't join in runs.
    pub(super) callers_datagram: Span,
    /// To receive one, and drop it before it is decrypted.
    pub(super) unread: Span,
    /// On top of that: to pass on one packet, to act on one signal, and to take over one caller from another edge.
    pub(super) packet: Span,
    pub(super) signal: Span,
    pub(super) takeover: Span,
    /// For its half of one handshake.
    pub(super) handshake: Span,
    /// What can wait meanwhile.
    pub(super) buffer: Buffer,
    /// Its socket may hold more than it can read in a turn, so it reads in batches, as the daemon does.
    pub(crate) is_starved: bool,
}

impl Costs {
    /// The costs of the relay's own code, without the kernel. `docs/test/scale.md` says how they were measured.
    pub const MEASURED: Self = Self {
        datagram: Span::from_micros(3),
        callers_datagram: Span::from_micros(3),
        unread: Span::from_micros(1),
        packet: Span::ZERO,
        signal: Span::from_micros(6),
        takeover: Span::ZERO,
        handshake: Span::from_micros(370),
        buffer: Buffer::Ample,
        is_starved: false,
    };

    /// The costs of a real lane near its limit, kernel included. `docs/test/simulator.md` says how they were fitted.
    const REAL_LANE: Self = Self {
        datagram: Span::from_micros(1),
        callers_datagram: Span::from_micros(4),
        unread: Span::from_micros(1),
        packet: Span::from_micros(1),
        signal: Span::from_micros(6),
        takeover: Span::from_micros(30),
        handshake: Span::from_micros(370),
        buffer: Buffer::Linux(1.0),
        is_starved: true,
    };

    /// What a run counts. Computing takes no time unless the scenario is about that, or has modelled calls.
    pub fn of(scenario: &Scenario, sample: &Sample) -> Self {
        let starves = |fault: &Fault| matches!(fault.action, Action::Relay(_, RelayHarm::Starve(_)));
        match (scenario.world.host_scale, scenario.world.core_share) {
            (Some(scale), _) => Self { buffer: Buffer::Linux(scale), ..Self::REAL_LANE.on_a_share(scale) },
            (_, Some(share)) => Self::MEASURED.on_a_share(share),
            _ if !sample.is_all() => Self::MEASURED,
            _ if scenario.faults.iter().any(starves) => Self::REAL_LANE,
            _ => Self::default(),
        }
    }

    /// The cost of all the packets and takeovers that a relay has counted.
    pub(super) fn of_counted(&self, counters: &Counters) -> Span {
        self.packet * (counters.forwarded + counters.delivered) + self.takeover * counters.resumed
    }

    /// What they come to for a relay that gets only this `share` of a core.
    fn on_a_share(self, share: f64) -> Self {
        let slowed = |cost: Span| cost.scaled(1.0 / share);
        Self {
            datagram: slowed(self.datagram),
            callers_datagram: slowed(self.callers_datagram),
            unread: slowed(self.unread),
            packet: slowed(self.packet),
            signal: slowed(self.signal),
            takeover: slowed(self.takeover),
            handshake: slowed(self.handshake),
            buffer: self.buffer,
            is_starved: true,
        }
    }
}
