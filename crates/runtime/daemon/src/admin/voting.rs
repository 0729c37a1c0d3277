//! What a publisher asks of a relay before and after it publishes.

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{RawQuery, State};
use axum::http::StatusCode;
use directory::{Ballot, Vote};

use super::publication::REFUSED;
use crate::node::Node;

/// More than a ballot takes.
pub(super) const MOST_BYTES: usize = 1_024;

/// The query that asks for the neighbours' votes too.
pub(super) const GATHER: &str = "neighbours";

pub(super) async fn vote(
    State(node): State<Arc<Node>>,
    RawQuery(query): RawQuery,
    Json(ballot): Json<Ballot>,
) -> Result<Json<Vec<Vote>>, (StatusCode, &'static str)> {
    let forged = (REFUSED, "the ballot was not signed by one of the fleet's publishers\n");
    let own = node.spread.vote(&ballot).ok_or(forged)?;
    let others =
        if query.as_deref() == Some(GATHER) { node.spread.gather(&ballot).await } else { Vec::new() };
    Ok(Json([own].into_iter().chain(others).collect()))
}

/// The newest directory that is here, even if it is not in force.
pub(super) async fn newest(State(node): State<Arc<Node>>) -> Bytes {
    node.spread.held_file()
}

/// A directory that was overruled without being seen, and that the fleet has yet to merge.
pub(super) async fn overruled(State(node): State<Arc<Node>>) -> Result<Bytes, StatusCode> {
    node.spread.overruled_file().ok_or(StatusCode::NO_CONTENT)
}
