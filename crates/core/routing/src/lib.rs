//! Link state, paths and capacity, between sites rather than relays.
//!
//! It is a pipeline. A few [`Gateways`] measure each link, and say with a [`Shedding`] how many calls
//! must leave it. Their site's leader merges what they read in a [`Survey`], and publishes it as a
//! [`Lsa`] of everyone's [`Table`]. An edge's [`Planner`] picks routes from the table, the site leaders'
//! [`ReservationTable`] grant room on them, and the edge's [`LocalReservations`] keep it.

mod bandwidth_model;
mod demand;
mod gateways;
mod link_metrics;
mod local_reservations;
mod paths;
mod planner;
mod reading;
mod request;
mod reservation_table;
mod sequence;
mod shedding;
mod survey;
mod table;
mod topology;

pub use bandwidth_model::{BandwidthModel, SiteBandwidthModel};
pub use demand::{Demand, Load, Reservation, Resource, Risk, Role, resources};
pub use gateways::{Gateways, flow};
pub use link_metrics::{LinkMetrics, LinkStatus};
pub use local_reservations::{HANDOVER, LocalReservations, REFRESH, Refresh};
pub use paths::Tree;
pub use planner::{FallbackSite, Planner, Trip};
pub use reading::Reading;
pub use request::{Requester, ReservationRequest, Shortage, Stream};
pub use reservation_table::{Balance, ReservationTable};
pub use shedding::{BANDS, Offered, Pressure, Shedding};
pub use survey::Survey;
pub use table::{Change, Delta, Lsa, Table};
pub use topology::Topology;
