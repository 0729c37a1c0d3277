//! The CPU cost of a relay's work, in the runs that count it.

use scenario::{Action, Fault, RelayHarm, Scenario};
use wire::Span;

use crate::Sample;

/// How long a relay's core is busy with things. Meanwhile its timers wait, and so do datagrams.
#[derive(Clone, Copy, Debug, Default)]
pub struct Costs {
    /// To receive or to send one datagram.
    pub(super) datagram: Span,
    /// To act on one signal, on top of that.
    pub(super) signal: Span,
    /// For its half of one handshake.
    pub(super) handshake: Span,
    /// Its socket may hold more than it can read in a turn, so it reads in batches, as the daemon does.
    pub(crate) is_starved: bool,
}

impl Costs {
    /// The costs of the real relay. `docs/test/scale.md` says how they were measured.
    pub const MEASURED: Self = Self {
        datagram: Span::from_micros(3),
        signal: Span::from_micros(6),
        handshake: Span::from_micros(370),
        is_starved: false,
    };

    /// What a run counts. Computing takes no time unless the scenario is about that, or has modelled calls.
    pub fn of(scenario: &Scenario, sample: &Sample) -> Self {
        let starves = |fault: &Fault| matches!(fault.action, Action::Relay(_, RelayHarm::Starve(_)));
        match scenario.world.core_share {
            Some(share) => Self::starved(share),
            None if !sample.is_all() => Self::MEASURED,
            None if scenario.faults.iter().any(starves) => Self::starved(1.0),
            None => Self::default(),
        }
    }

    /// What they come to for a relay that gets only this `share` of a core.
    fn starved(share: f64) -> Self {
        let Self { datagram, signal, handshake, .. } = Self::MEASURED;
        let [datagram, signal, handshake] =
            [datagram, signal, handshake].map(|cost| cost.scaled(1.0 / share));
        Self { datagram, signal, handshake, is_starved: true }
    }
}
