//! Access control. Any web page can make a browser send requests to loopback, so listening on loopback is not enough.

use std::net::IpAddr;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use axum::Router;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use daemon::Problem;
use daemon::admin::is_loopback;

/// A header that API requests must carry, against CSRF. Another origin would need a CORS preflight, which is never
/// granted.
const OWN_PAGE: &str = "x-meshline-dashboard";

/// The Content-Security-Policy: nothing is loaded from outside, and no other page can frame this one (clickjacking).
pub const CONTENT_POLICY: &str = "default-src 'self'; base-uri 'none'; frame-ancestors 'none'";

/// The policy in a lab, where the page also places calls and so opens WebSockets to relays.
pub const LAB_POLICY: &str =
    "default-src 'self'; connect-src 'self' ws:; base-uri 'none'; frame-ancestors 'none'";

#[derive(Clone)]
pub enum Guard {
    /// On loopback, the `Host` header must name loopback too. That prevents DNS rebinding.
    Local,
    /// Elsewhere, a visitor gives the dashboard's own token as a password.
    Password(String),
}

impl Guard {
    pub fn new(listen: IpAddr, token: Option<&str>) -> Result<Self, Problem> {
        match token {
            _ if listen.is_loopback() => Ok(Self::Local),
            Some(token) => Ok(Self::Password(token.into())),
            None => Err(Problem::new(
                format!("at {listen} the dashboard would show the fleet's calls to anyone"),
                "listen on loopback, or give --token-file: visitors' password is derived from it",
            )),
        }
    }

    pub fn protect(self, app: Router, content_policy: &'static str) -> Router {
        app.layer(middleware::from_fn_with_state((self, content_policy), screen))
    }

    fn admits(&self, headers: &HeaderMap) -> bool {
        let text = |name| headers.get(name)?.to_str().ok();
        match self {
            Self::Local => text(header::HOST).is_some_and(is_loopback),
            Self::Password(token) => text(header::AUTHORIZATION)
                .and_then(password)
                .is_some_and(|given| verify_slices_are_equal(given.as_bytes(), token.as_bytes()).is_ok()),
        }
    }

    fn refusal(&self) -> Response {
        match self {
            Self::Local => (StatusCode::FORBIDDEN, "open the dashboard as localhost\n").into_response(),
            Self::Password(_) => {
                let challenge = [(header::WWW_AUTHENTICATE, r#"Basic realm="Meshline""#)];
                (
                    StatusCode::UNAUTHORIZED,
                    challenge,
                    "the password is what the dashboard printed when it started\n",
                )
                    .into_response()
            }
        }
    }
}

async fn screen(
    State((guard, content_policy)): State<(Guard, &'static str)>,
    request: Request,
    next: Next,
) -> Response {
    if !guard.admits(request.headers()) {
        return guard.refusal();
    }
    if request.uri().path().starts_with("/api/") && !request.headers().contains_key(OWN_PAGE) {
        return (StatusCode::FORBIDDEN, format!("send the header {OWN_PAGE}\n")).into_response();
    }
    let headers = [
        (header::CONTENT_SECURITY_POLICY, content_policy),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    (headers, next.run(request).await).into_response()
}

/// The password of HTTP Basic authentication (RFC 7617). The user's name is ignored.
fn password(authorization: &str) -> Option<String> {
    let pair = String::from_utf8(BASE64_STANDARD.decode(authorization.strip_prefix("Basic ")?).ok()?).ok()?;
    Some(pair.split_once(':')?.1.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admits(guard: &Guard, name: header::HeaderName, value: &str) -> bool {
        guard.admits(&HeaderMap::from_iter([(name, value.parse().unwrap())]))
    }

    #[test]
    fn on_loopback_a_name_that_a_stranger_could_own_is_refused() {
        let guard = Guard::new([127, 0, 0, 1].into(), Some("token")).unwrap();
        for host in ["localhost", "localhost:8080", "127.0.0.1:8080", "[::1]:8080"] {
            assert!(admits(&guard, header::HOST, host), "{host}");
        }
        for host in ["example.com", "localhost.example.com", "127.0.0.1.example.com:8080", ""] {
            assert!(!admits(&guard, header::HOST, host), "{host}");
        }
    }

    #[test]
    fn beyond_loopback_the_token_is_the_password() {
        assert!(Guard::new([0; 4].into(), None).is_err());
        let guard = Guard::new([0; 4].into(), Some("token")).unwrap();
        let logs_in =
            |pair| admits(&guard, header::AUTHORIZATION, &format!("Basic {}", BASE64_STANDARD.encode(pair)));
        assert_eq!(["ann:token", "ann:toke", "ann:", "token"].map(logs_in), [true, false, false, false]);
        assert!(!admits(&guard, header::HOST, "localhost"));
    }
}
