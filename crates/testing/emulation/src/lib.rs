//! What the lab and the simulator share: the fleet, the network, the calls and the faults of a scenario.
//!
//! Nothing here has a socket, a clock or a thread. Times are [`wire::Instant`]s on the one clock of the
//! observer, which is real in the lab and virtual in the simulator.

mod actor;
mod client;
mod clock;
mod dice;
mod edge_watch;
mod faults;
mod fleet;
mod glimpse;
mod handset;
mod network;
mod pattern;
mod plain;
pub mod tcp;
mod timetable;
mod turn;
mod webrtc;
mod workload;

pub use actor::{Actor, COLLECTION, Log, Script};
pub use client::Client;
pub use clock::Clock;
pub use dice::{Dice, Use};
pub use faults::{Act, Action, CENSUS, Faults, StoreNode, Trail, Unresolved, Witness};
pub use fleet::{Fleet, Minted};
pub use glimpse::{Glimpse, Sight};
pub use handset::Handset;
pub use network::{
    Arrivals, Change, Crossing, Flow, Harm, Host, LastMile, Link, LossyRelays, Port, Queue, SiteNet,
};
pub use plain::Forwarder;
pub use timetable::{Nobody, Timetable};
pub use turn::signalling::Signal;
pub use turn::{IceServers, PATIENCE, TurnClient};
pub use webrtc::{CHECK_SPACING, ServerAgent, ServerKind, Signer, WebRtcClient};
pub use workload::{Call, News, RETRY, Workload};

/// The relays' settings in a scenario's `[policy]`.
pub fn policy(scenario: &scenario::Scenario) -> Result<relay::Policy, toml::de::Error> {
    scenario.policy.clone().try_into()
}
