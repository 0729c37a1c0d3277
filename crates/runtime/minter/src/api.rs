//! The HTTP API, which `openapi.json` describes.

use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use axum::body::to_bytes;
use axum::extract::{FromRequest, Request, State};
use axum::http::{HeaderName, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use daemon::Problem;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::sync::watch;
use wire::{Claims, Credential, UserId};

use crate::follower::Snapshot;
use crate::request::{self, Entrance, MOST_IN_A_ROOM, NewCall, Renewal, TurnClient};
use crate::{Mint, names, unix_time};

/// The longest body: several times the longest credential.
const MOST_BYTES: usize = 64 * 1_024;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);

/// Room for two credentials with all their spares.
const ANSWER_BYTES: usize = 16 * 1_024;

const IS_JSON: [(HeaderName, &str); 1] = [(header::CONTENT_TYPE, "application/json")];

type Latest = watch::Receiver<Arc<Snapshot>>;
type Answer<T> = Result<Json<T>, Refusal>;

pub fn router(latest: Latest) -> Router {
    let unknown = |status, what| Refusal(status, format!("there is no such {what} here; see /openapi.json"));
    Router::new()
        .route("/v1/calls", post(call))
        .route("/v1/rooms", post(room))
        .route("/v1/renewals", post(renewal))
        .route("/v1/turn", post(turn))
        // These two need no token: they tell no secret, and load balancers send none.
        .route("/readyz", get(readiness))
        .route("/openapi.json", get((IS_JSON, include_str!("openapi.json"))))
        .fallback(async move || unknown(StatusCode::NOT_FOUND, "path"))
        .method_not_allowed_fallback(async move || unknown(StatusCode::METHOD_NOT_ALLOWED, "method"))
        .with_state(latest)
}

#[derive(Serialize)]
struct Minted {
    call: String,
    expires: u64,
    a: Credential,
    b: Credential,
}

async fn call(Authorized(snapshot, request): Authorized<NewCall>) -> Result<impl IntoResponse, Refusal> {
    let (mint, now) = (ready(&snapshot)?, unix_time());
    let order = request.order(&mint.listing, &snapshot.places)?;
    order.users.iter().flatten().try_for_each(|user| check_user(mint, user))?;
    let [a, b] = mint.call(&order, now)?;
    let minted = Minted { call: a.call.clone(), expires: now + u64::from(order.valid_s), a, b };
    // Not by way of `Json`, whose writer is slow for an answer of so many small pieces.
    let mut body = Vec::with_capacity(ANSWER_BYTES);
    serde_json::to_writer(&mut body, &minted).expect("it is plain data");
    Ok((IS_JSON, body))
}

async fn room(Authorized(snapshot, request): Authorized<Entrance>) -> Answer<Value> {
    let (mint, now) = (ready(&snapshot)?, unix_time());
    if request.is_room_full() {
        return Err(Refusal(StatusCode::CONFLICT, format!("the room is full: it holds {MOST_IN_A_ROOM}")));
    }
    let orders = request.orders(&mint.listing, &snapshot.places)?;
    request.users().try_for_each(|user| check_user(mint, user))?;
    let mut entries = Vec::new();
    for order in orders {
        let ([a, b], [member, newcomer]) = (mint.call(&order, now)?, order.users);
        entries.push(json!({ "user": member, "peer": newcomer, "credential": a }));
        entries.push(json!({ "user": newcomer, "peer": member, "credential": b }));
    }
    Ok(Json(json!({ "expires": request.valid_s.end(now), "entries": entries })))
}

async fn renewal(
    Authorized(snapshot, Renewal { credential, valid_s }): Authorized<Renewal>,
) -> Answer<Value> {
    let mint = ready(&snapshot)?;
    let directory = &mint.listing.directory;
    // A former issuer's tokens are not renewed: its key may have been stolen.
    let claims =
        directory.verify(credential.token.as_bytes()).map_err(|why| format!("credential.token: {why}"))?;
    if names::is_of_another(&claims.call, &credential.secret) {
        return Err(String::from("credential.secret: it is not the secret of this token's call").into());
    }
    if directory.denied.lists(claims.leg().call, claims.user()) {
        return Err(Refusal(StatusCode::FORBIDDEN, "the operator has denied this call, or its user".into()));
    }
    if !directory.sites.contains_key(&claims.home) {
        return Err(Problem::new("this party's home has left the fleet", "mint a new call").into());
    }
    let exp = valid_s.end(unix_time());
    Ok(Json(
        json!({ "expires": exp, "credential": mint.credential(Claims { exp, ..claims }, credential.secret)? }),
    ))
}

async fn turn(Authorized(snapshot, request): Authorized<TurnClient>) -> Answer<Value> {
    let mint = ready(&snapshot)?;
    let not_set_up = |why| Refusal(StatusCode::NOT_IMPLEMENTED, format!("TURN is not set up: {why}"));
    if mint.turn.is_none() {
        return Err(not_set_up("put the fleet's turn.secret beside the service's issuer.key"));
    }
    check_user(mint, &request.user.0)?;
    let expires = request.valid_s.end(unix_time());
    let terms = request.terms(expires)?;
    let servers =
        mint.ice_servers_near(request.site(&mint.listing, &snapshot.places)?, &request.user.0, terms);
    if servers.is_empty() {
        return Err(not_set_up("no relay's configuration has a [turn] table"));
    }
    // Without either, ICE would choose a pair with one relayed end, and no call would ride the overlay.
    let policy = if request.fleet_only { "all" } else { "relay" };
    Ok(Json(json!({ "expires": expires, "iceServers": servers, "iceTransportPolicy": policy })))
}

async fn readiness(State(latest): State<Latest>) -> Answer<Value> {
    let snapshot = latest.borrow().clone();
    Ok(Json(json!({ "serial": snapshot.serial, "out_of_service": ready(&snapshot)?.out_of_service.len() })))
}

fn ready(snapshot: &Snapshot) -> Result<&Mint, Refusal> {
    snapshot.mint.as_ref().map_err(|problem| Refusal(StatusCode::SERVICE_UNAVAILABLE, problem.in_full()))
}

fn check_user(mint: &Mint, user: &str) -> Result<(), Refusal> {
    match mint.listing.directory.denied.users.contains(&UserId::named(user)) {
        true => Err(Refusal(StatusCode::FORBIDDEN, format!("the operator has denied the user {user:?}"))),
        false => Ok(()),
    }
}

/// The body of a request that bears the token (RFC 6750). No other's body is read.
struct Authorized<T>(Arc<Snapshot>, T);

impl<T: DeserializeOwned> FromRequest<Latest> for Authorized<T> {
    type Rejection = Refusal;

    async fn from_request(request: Request, latest: &Latest) -> Result<Self, Refusal> {
        let snapshot = latest.borrow().clone();
        let given =
            request.headers().get(header::AUTHORIZATION).and_then(|it| it.to_str().ok()?.split_once(' '));
        let is_right = |(scheme, token): (&str, &str)| {
            scheme.eq_ignore_ascii_case("bearer")
                && verify_slices_are_equal(token.trim().as_bytes(), snapshot.token.as_bytes()).is_ok()
        };
        if !given.is_some_and(is_right) {
            let why = "send the text of the service's --token-file as `Authorization: Bearer TOKEN`";
            return Err(Refusal(StatusCode::UNAUTHORIZED, why.into()));
        }
        let too_slow =
            |_| Refusal(StatusCode::REQUEST_TIMEOUT, format!("the body took over {BODY_TIMEOUT:?}"));
        let too_long = |_| {
            Refusal(
                StatusCode::PAYLOAD_TOO_LARGE,
                format!("the body has over {MOST_BYTES} bytes, or broke off"),
            )
        };
        let reading = tokio::time::timeout(BODY_TIMEOUT, to_bytes(request.into_body(), MOST_BYTES));
        Ok(Self(snapshot, request::parse(&reading.await.map_err(too_slow)?.map_err(too_long)?)?))
    }
}

/// An error, and why. Plain text or a [`Problem`] converts to a bad request.
struct Refusal(StatusCode, String);

impl From<String> for Refusal {
    fn from(why: String) -> Self {
        Self(StatusCode::BAD_REQUEST, why)
    }
}

impl From<Problem> for Refusal {
    fn from(problem: Problem) -> Self {
        problem.in_full().into()
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let challenge =
            (self.0 == StatusCode::UNAUTHORIZED).then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        (self.0, challenge, Json(json!({ "error": self.1 }))).into_response()
    }
}
