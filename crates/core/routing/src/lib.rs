//! Link-state routing and admission control, on the graph of sites (not of relays).
//!
//! The crate is a pipeline:
//!
//! 1. A few [`Gateways`] measure each link. If it is congested, [`Shedding`] decides how many calls must leave.
//! 2. The site leader merges their readings in a [`Survey`], and publishes a link-state advertisement ([`Lsa`]).
//! 3. Every relay stores the LSAs in its link-state database, the [`Table`].
//! 4. An edge's [`Planner`] chooses each call's primary and backup path (`planner/primary_and_backup.rs`).
//! 5. The [`ReservationTable`] of each site on the route grants or refuses the bandwidth (`reservation_table/`).
//! 6. The edge's [`LocalReservations`] refresh the reservation for as long as the call lasts.

mod bandwidth_model;
mod demand;
mod gateways;
mod link_metrics;
mod local_reservations;
mod paths;
mod placement;
mod planner;
mod reading;
mod refused;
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
pub use placement::Placement;
pub use planner::{FallbackSite, Planner, Trip, may_leave_drained};
pub use reading::Reading;
pub use refused::Refused;
pub use request::{Requester, ReservationRequest, Shortage, Stream};
pub use reservation_table::{Balance, GRANT_LIFETIME, Holdings, Overbooking, Remainder, ReservationTable};
pub use shedding::{BANDS, Offered, Pressure, Shedding};
pub use survey::Survey;
pub use table::{Change, Delta, Lsa, Table, Urgency};
pub use topology::Topology;
