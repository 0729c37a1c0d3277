//! How a message about the signed directory travels.

/// One of three ways between two relays. Each may lose the message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    /// On the trunk to a neighbour, behind media.
    Spread,
    /// On the trunk to a neighbour, ahead of media, so that a full link costs no lease.
    Lease,
    /// Routed to any relay, ahead of media. Nothing proves who sent it.
    Voters,
}
