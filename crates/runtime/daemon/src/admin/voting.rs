//! What a publisher asks of a relay before and after it publishes.

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{RawQuery, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::IntoResponse;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use directory::{Ballot, Vote};
use wire::{Identity, PublicKey};

use super::publication::REFUSED;
use crate::node::Node;

/// More than a ballot takes.
pub(super) const MOST_BYTES: usize = 1_024;

/// The query that asks for the neighbours' votes too.
pub(super) const GATHER: &str = "neighbours";

/// The request's header with a text that was never used before, and the answer's with the relay's signature of both.
pub(super) const CHALLENGE_HEADER: &str = "meshline-challenge";
pub(super) const SIGNATURE_HEADER: &str = "meshline-signature";

/// Votes as they came over HTTP. The first is that of the relay which was asked.
pub struct SignedVotes {
    /// The votes.
    pub votes: Vec<Vote>,
    pub(super) statement: Vec<u8>,
    /// A relay of 0.3.0 gives none.
    pub(super) signature: Vec<u8>,
}

impl SignedVotes {
    /// Whether the holder of this key for link state has just given them.
    pub fn are_signed_by(&self, key: PublicKey) -> bool {
        key.signed(&self.statement, &self.signature)
    }
}

/// What a relay signs. The challenge is hashed, so that it can't take in a part of the `body`.
pub(super) fn statement(challenge: &[u8], body: &[u8]) -> Vec<u8> {
    [b"meshline votes", &wire::Secret([0; 32]).derive(challenge).0[..], body].concat()
}

pub(super) async fn vote(
    State(node): State<Arc<Node>>,
    RawQuery(query): RawQuery,
    headers: HeaderMap,
    Json(ballot): Json<Ballot>,
) -> Result<impl IntoResponse, (StatusCode, &'static str)> {
    let forged = (REFUSED, "the ballot was not signed by one of the fleet's publishers\n");
    let own = node.spread.vote(&ballot).ok_or(forged)?;
    let others =
        if query.as_deref() == Some(GATHER) { node.spread.gather(&ballot).await } else { Vec::new() };
    let body =
        serde_json::to_vec(&Vec::from_iter([own].into_iter().chain(others))).expect("it is plain data");
    let challenge = headers.get(CHALLENGE_HEADER).map_or(&[][..], |it| it.as_bytes());
    let signature = Identity::new(&node.settings().key).sign(&statement(challenge, &body));
    let json = [(header::CONTENT_TYPE, "application/json")];
    Ok((json, [(SIGNATURE_HEADER, BASE64_URL_SAFE_NO_PAD.encode(signature))], body))
}

/// The newest directory that is here, even if it is not in force.
pub(super) async fn newest(State(node): State<Arc<Node>>) -> Bytes {
    node.spread.held_file()
}

/// A directory that was overruled without being seen, and that the fleet has yet to merge.
pub(super) async fn overruled(State(node): State<Arc<Node>>) -> Result<Bytes, StatusCode> {
    node.spread.overruled_file().ok_or(StatusCode::NO_CONTENT)
}
