//! What one lane of a relay tells the others. The shell carries these messages between its threads; no media goes this way.

use std::sync::Arc;

use routing::Lsa;
use wire::{Lane, RelayId};

use crate::signal::Envelope;

/// A message for another lane of the same relay.
#[derive(Debug)]
pub struct LaneMessage {
    /// That lane's number.
    pub to: u8,
    /// Whether that lane must be woken. If not, it is enough that it reads this before its next datagram.
    pub is_urgent: bool,
    pub news: News,
}

#[derive(Clone, Debug)]
pub enum News {
    /// A signal that came on another lane's trunk.
    Signal(Box<Envelope>),
    /// From the first lane: the LSAs that have changed.
    LinkState(Arc<[Lsa]>),
    /// This neighbour has gone silent, which a lane that sends it nothing would not notice.
    Silent(RelayId),
    /// This lane uses so much of an even share of the relay's bandwidth.
    Uses(Lane, f64),
}
