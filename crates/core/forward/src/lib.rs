//! A relay's forwarding plane, and the state that its roles share. It knows nothing of the roles above it, `edge` and `leader`.
//!
//! - `flow`: the record of each party, from which its packets get their headers and classes
//! - `switch`: a packet's next hop, or its caller
//! - `reroute`: replaying what a silent hop has not acknowledged
//! - `neighbours`, `links`: the trunks, and the links between sites that they make up
//! - `load`: how full the relay is, and what it sheds under overload
//! - `view`, `layout`, `policy`: the directory, link state and settings
//! - `ice_agent`, `embedded`: parties that have no trunk
//! - `parts`: all of the above, as the roles borrow it
//! - `signal`, `lane_message`, `outputs`: messages for other relays and lanes, and their queues
//! - `observe`, `census`, `hop`: what the shell is told

#![allow(missing_docs, reason = "its users are the relay's other crates, and plain fields need no comment")]

mod census;
pub mod embedded;
pub mod flow;
mod hop;
pub mod ice_agent;
pub mod lane_message;
pub mod layout;
pub mod links;
pub mod load;
pub mod neighbours;
pub mod observe;
pub mod outputs;
pub mod parts;
mod policy;
pub mod reroute;
pub mod signal;
pub mod switch;
mod troubles;
pub mod view;

use wire::Span;

pub use self::census::Census;
pub use self::hop::hop;
pub use self::lane_message::LaneMessage;
pub use self::observe::*;
pub use self::policy::{Policy, Protection, VideoCopies};
pub use self::troubles::{TroubleStatus, Troubles};

/// The period of background work. Failure handling never waits for it.
pub const TICK: Span = Span::from_millis(100);
