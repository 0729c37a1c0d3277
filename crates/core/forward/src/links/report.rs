//! The message in which a link's gateways share their load and their bandwidth estimate.

use routing::Offered;
use serde::{Deserialize, Serialize};
use trunk::{Overflow, SharedEstimate};
use wire::Rate;

use super::bandwidth::Testimony;
use super::shares::Needs;

/// What a gateway tells the link's other gateways at its site.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub(super) needs: Needs,
    pub(super) sent: Rate,
    pub(super) estimate: SharedEstimate,
    /// While congestion is suspected or known: the load by hash bucket, and the audio that could not leave.
    pub(super) load: Option<Box<(Offered, Rate)>>,
    pub(super) wants_answer: bool,
    /// While its brake is on, and shortly after: the rate at which its bytes have left the link's queue.
    #[serde(default)]
    pub(super) delivered: Option<Rate>,
    /// One of its own trunks sees the queue overflow.
    #[serde(default)]
    pub(super) overflow: Option<Overflow>,
    /// It or its far gateway is overloaded, so it sends no padding.
    #[serde(default)]
    pub(super) is_strained: bool,
    /// Whether it sees congestion too. It reports a first sign at once.
    #[serde(default)]
    pub(super) testimony: Testimony,
}
