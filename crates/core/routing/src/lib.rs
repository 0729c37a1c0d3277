//! Link state, paths and capacity, between sites rather than relays.
//!
//! It is a pipeline. A few [`Gateways`] measure each link, and say with a [`Shedding`] how many calls
//! must leave it. Their site's steward merges what they read in a [`Survey`], and publishes it as a
//! [`Row`] of everyone's [`Table`]. An edge's [`Planner`] picks routes from the table, the stewards'
//! [`Books`] grant room on them, and the edge's [`Holdings`] keep it.

mod ask;
mod books;
mod condition;
mod demand;
mod gateways;
mod holdings;
mod paths;
mod planner;
mod sequence;
mod shedding;
mod survey;
mod table;
mod tariff;
mod topology;

pub use ask::{Ask, Claimant, Shortage, Stream};
pub use books::{Balance, Books};
pub use condition::{Condition, Standing};
pub use demand::{Demand, Load, Reservation, Resource, Risk, Role, resources};
pub use gateways::{Gateways, flow};
pub use holdings::{Claims, HANDOVER, Holdings, REFRESH};
pub use paths::Tree;
pub use planner::{Planner, Refuge, Trip};
pub use shedding::{BANDS, Offered, Pressure, Shedding};
pub use survey::{Reading, Survey};
pub use table::{Change, Delta, Row, Table};
pub use tariff::{SiteTariff, Tariff};
pub use topology::Topology;
