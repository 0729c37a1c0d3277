//! The states of a call leg: how far its admission has come, and what has become of its reservation.

use forward::signal::leg_state::Stage;
use wire::Route;
use wire::access::Refusal;

/// How far a leg's admission has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    Waiting,
    /// It waits, at an edge that has no capacity for it.
    EdgeFull,
    /// With the route on which it was admitted.
    Admitted(Route),
    /// It is refused, but the other party is not told yet: the caller may be moving to another edge, and be admitted there.
    Refusing(Refusal),
    Refused(Refusal),
    HungUp,
}

impl Phase {
    pub fn is_waiting(self) -> bool {
        matches!(self, Self::Waiting | Self::EdgeFull)
    }

    /// What the other party's edge is told.
    pub fn shown(self) -> Stage {
        match self {
            Self::Waiting | Self::Refusing(_) => Stage::Waiting,
            Self::EdgeFull => Stage::EdgeFull,
            Self::Admitted(route) => Stage::Admitted(route),
            Self::Refused(refusal) => Stage::Refused(refusal),
            Self::HungUp => Stage::HungUp,
        }
    }
}

/// Whether the bandwidth that a leg was admitted with is still its own. If not, all its media ranks below that of other
/// calls until it is granted a reservation again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Tenure {
    Held,
    /// Its ticket claimed what it no longer had.
    Lapsed,
    /// A site leader chose it to give way.
    Preempted,
}

impl Tenure {
    pub fn lapsed_if(has_lapsed: bool) -> Self {
        if has_lapsed { Self::Lapsed } else { Self::Held }
    }

    pub fn is_held(self) -> bool {
        self == Self::Held
    }
}

/// What a leg that has no reservation knows of the capacity on its present path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Prospect {
    Unknown,
    /// A party has just gone home, which frees what it had of the link to its fallback site. Or the leg has yielded to another
    /// pair, whose bandwidth is unused while the client still sends here. So until this leg has an answer of its own, it does not
    /// give up its video because others were denied.
    Homecoming,
    /// The path was found full.
    Denied,
}
