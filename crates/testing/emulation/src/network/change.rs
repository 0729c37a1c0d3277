//! What faults do to the network, and how each part of it remembers the ones that concern it.

use scenario::{LinkHarm, Risk, Severance};
use wire::{Instant, RelayId, SiteId};

/// A fault on the network begins or is undone. Every part is told, and ignores what is not its business.
#[derive(Clone, Debug, PartialEq)]
pub enum Change {
    /// The fault with this number begins, and is due to be undone at that time.
    Begin(usize, Harm, Instant),
    /// It is undone. Other faults on the same link or relay go on.
    Undo(usize),
}

/// What one fault does to the network.
#[derive(Clone, Debug, PartialEq)]
pub enum Harm {
    /// To the link between two sites.
    Link([SiteId; 2], LinkHarm),
    /// Every link that shares the risk is cut.
    Risk(Risk),
    /// Every link between the two sides is cut.
    Partition([Vec<SiteId>; 2]),
    /// A relay loses this share of what it sends and receives. At 1 it is isolated.
    Relay(RelayId, f64),
    /// A relay is cut off from other relays.
    Sever(RelayId, Severance),
}

impl Harm {
    /// What it does to the link from one site to another.
    pub fn to_link(&self, from: SiteId, to: SiteId) -> Option<LinkHarm> {
        match *self {
            Self::Link(ends, harm) => {
                let both_ways = harm != LinkHarm::Cut { one_way: true };
                (ends == [from, to] || (both_ways && ends == [to, from])).then_some(harm)
            }
            Self::Risk(ref risk) => risk.covers(from, to).then_some(LinkHarm::Cut { one_way: false }),
            Self::Partition([ref one, ref other]) => {
                let parts = |a, b| one.contains(&a) && other.contains(&b);
                (parts(from, to) || parts(to, from)).then_some(LinkHarm::Cut { one_way: false })
            }
            Self::Relay(..) | Self::Sever(..) => None,
        }
    }
}
