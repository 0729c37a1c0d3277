//! Access control of the admin API.

use std::net::IpAddr;
use std::sync::{Arc, Once};

use aws_lc_rs::constant_time::verify_slices_are_equal;
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use wire::Secret;

use crate::node::Node;

/// The token of the relay called `name`. Only the operator has the `secret`, so a stolen relay's token opens no other.
pub fn token_of(secret: &Secret, name: &str) -> Secret {
    secret.derive(format!("meshline admin {name}").as_bytes())
}

/// Whether a `Host` header names loopback, and so can't be a stranger's name that was pointed there (DNS rebinding).
pub fn is_loopback(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    })
}

/// Keeps other sites' pages out of a relay that has no token, and so listens only on loopback.
pub(super) async fn check_host(State(node): State<Arc<Node>>, request: Request, next: Next) -> Response {
    let host = request.headers().get(header::HOST).and_then(|host| host.to_str().ok());
    if node.settings().admin_token.is_some() || host.is_some_and(is_loopback) {
        return next.run(request).await;
    }
    (StatusCode::FORBIDDEN, "without a token, ask for this API as localhost\n").into_response()
}

/// For requests that have crossed the network in clear.
pub(super) async fn warn_of_a_token(request: Request, next: Next) -> Response {
    static TOLD: Once = Once::new();
    if request.headers().contains_key(header::AUTHORIZATION) {
        TOLD.call_once(|| {
            tracing::warn!("a token came in plain HTTP from another host; have its sender use HTTPS")
        });
    }
    next.run(request).await
}

pub(super) async fn guard(State(node): State<Arc<Node>>, request: Request, next: Next) -> Response {
    let (settings, headers) = (node.settings(), request.headers());
    let Some(admin_token) = settings.admin_token else { return next.run(request).await };
    let authorization = headers.get(header::AUTHORIZATION);
    let borne = authorization.and_then(|value| value.as_bytes().strip_prefix(b"Bearer ")).unwrap_or_default();
    let matches = |token: Secret| verify_slices_are_equal(String::from(token).as_bytes(), borne).is_ok();
    if matches(admin_token)
        || request.uri().path() == "/metrics" && settings.metrics_token.is_some_and(matches)
    {
        return next.run(request).await;
    }
    let remedy = "send the text of this relay's admin.token_file as a bearer token\n";
    (StatusCode::UNAUTHORIZED, [(header::WWW_AUTHENTICATE, "Bearer")], remedy).into_response()
}
