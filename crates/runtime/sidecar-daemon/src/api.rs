//! The local API. `docs/use/sidecar.md` describes it.

use std::collections::BTreeMap;
use std::time::SystemTime;

use axum::body::Bytes;
use axum::extract::rejection::BytesRejection;
use axum::extract::{DefaultBodyLimit, Path, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use daemon::admin::{MetricsPage, is_loopback};
use serde::Deserialize;
use serde_json::json;
use sidecar::{Error, ServerIce, Status};
use wire::IceCredential;

use crate::media::{Handle, Media};

/// The longest request. An SFU's description has a few kilobytes for each track.
const MOST_BYTES: usize = 1 << 20;

/// No new party is taken while the media thread uses more of its core than this, so that the others lose nothing.
const MOST_BUSY: f64 = 0.9;

/// All of the API.
pub(crate) fn for_apps(media: &Handle) -> Router {
    Router::new()
        .route("/v1/parties", get(list))
        .route("/v1/parties/{name}", get(inspect).put(put).delete(remove))
        .layer(DefaultBodyLimit::max(MOST_BYTES))
        .with_state(media.clone())
        .merge(for_monitors(media))
        .fallback(async || Failure::new(StatusCode::NOT_FOUND, "parties are at /v1/parties/NAME"))
}

/// The same, closed to web pages on this host.
pub(crate) fn for_loopback(media: &Handle) -> Router {
    for_apps(media).layer(middleware::from_fn(keep_pages_out))
}

/// The part that changes nothing, and names no party.
pub(crate) fn for_monitors(media: &Handle) -> Router {
    let health = async |State(media): State<Handle>| media.ask(|_, _| "ok\n").await;
    Router::new().route("/metrics", get(metrics)).route("/healthz", get(health)).with_state(media.clone())
}

/// A browser marks a page's requests with one of two headers, unless the page's own name points here (DNS rebinding).
async fn keep_pages_out(request: Request, next: Next) -> Response {
    let headers = request.headers();
    let is_local = headers.get(header::HOST).and_then(|it| it.to_str().ok()).is_some_and(is_loopback);
    if is_local && !headers.contains_key(header::ORIGIN) && !headers.contains_key("sec-fetch-site") {
        return next.run(request).await;
    }
    Failure::new(StatusCode::FORBIDDEN, "this API is not for browsers, and must be asked for as localhost")
        .into_response()
}

struct Failure(StatusCode, String);

impl Failure {
    fn new(status: StatusCode, message: impl ToString) -> Self {
        Self(status, message.to_string())
    }

    fn no_party() -> Self {
        Self::new(StatusCode::NOT_FOUND, "there is no such party")
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let status = match error {
            Error::NoCredential => StatusCode::NOT_FOUND,
            Error::OtherLeg | Error::LegTaken(_) | Error::Renewing => StatusCode::CONFLICT,
            Error::NotTaken => StatusCode::UNPROCESSABLE_ENTITY,
            Error::Full(_) => {
                return Self::new(StatusCode::SERVICE_UNAVAILABLE, format!("{error} (`--parties`)"));
            }
            Error::NoPort(_) => StatusCode::SERVICE_UNAVAILABLE,
            _ => StatusCode::BAD_REQUEST,
        };
        Self::new(status, error)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (self.0, Json(json!({ "error": self.1 }))).into_response()
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Body {
    credential: Option<Credential>,
    server: Option<ServerIce>,
    /// The server's own session description, in place of `server`.
    description: Option<String>,
    generation: Option<u32>,
}

/// The rest of a credential is not needed, and is not kept.
#[derive(Deserialize)]
struct Credential {
    ice: IceCredential,
}

fn parse(body: Result<Bytes, BytesRejection>) -> Result<sidecar::Request, Failure> {
    let bad = |message| Failure(StatusCode::BAD_REQUEST, message);
    let body =
        body.map_err(|it| Failure(it.status(), format!("send a whole body of at most {MOST_BYTES} bytes")))?;
    let text = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&body);
    let Body { credential, server, description, generation } = serde_json::from_slice(text)
        .map_err(|error| bad(format!("cannot read the body as a party's JSON: {error}")))?;
    let server = match (server, description) {
        (Some(_), Some(_)) => return Err(bad("give `server` or `description`, but not both".into())),
        (None, Some(sdp)) => Some(ServerIce::from_description(&sdp)?),
        (server, None) => server,
    };
    Ok(sidecar::Request { credential: credential.map(|it| it.ice), server, generation })
}

async fn put(
    State(media): State<Handle>,
    Path(name): Path<String>,
    body: Result<Bytes, BytesRejection>,
) -> Result<Json<Status>, Failure> {
    let request = parse(body)?;
    let (credential, mut request) = (request.credential.clone(), Some(request));
    let mut outcome = move |media: &mut Media, now| {
        if let Some(request) = request.take() {
            if media.busy > MOST_BUSY && media.sidecar.status(now, 0, &name).is_none() {
                return Err(Failure::new(StatusCode::SERVICE_UNAVAILABLE, "the sidecar's core is full"));
            }
            media.sidecar.put(now, &name, request, &mut media.ports)?;
        }
        let verdict = credential.as_ref().map_or(Some(Ok(())), |it| media.sidecar.verdict(&name, it));
        let status = |()| media.sidecar.status(now, unix_time(), &name).ok_or_else(Failure::no_party);
        verdict.transpose()?.map(status).transpose()
    };
    media.ask_until(move |media, now| outcome(media, now).transpose()).await.map(Json)
}

async fn inspect(State(media): State<Handle>, Path(name): Path<String>) -> Result<Json<Status>, Failure> {
    let status = media.ask(move |it, now| it.sidecar.status(now, unix_time(), &name)).await;
    status.map(Json).ok_or_else(Failure::no_party)
}

async fn remove(State(media): State<Handle>, Path(name): Path<String>) -> Result<StatusCode, Failure> {
    let was_there = media.ask(move |it, now| it.sidecar.remove(now, &name)).await;
    was_there.then_some(StatusCode::NO_CONTENT).ok_or_else(Failure::no_party)
}

async fn list(State(media): State<Handle>) -> Json<BTreeMap<String, sidecar::State>> {
    let own = |(name, state): (&str, _)| (name.to_owned(), state);
    let all: Vec<_> = media.ask(move |it, now| it.sidecar.states(now, unix_time()).map(own).collect()).await;
    Json(all.into_iter().collect())
}

async fn metrics(State(media): State<Handle>) -> String {
    let read = |it: &mut Media, now| {
        let states: Vec<_> = it.sidecar.states(now, unix_time()).map(|(_, state)| state).collect();
        let unsaved = it.unsaved.load(std::sync::atomic::Ordering::Relaxed);
        (states, it.sidecar.counters(), it.ports.unsent, unsaved, it.busy)
    };
    let (states, counters, unsent, unsaved, busy) = media.ask(read).await;
    let page = MetricsPage::of_process();
    page.counters("sidecar", &counters);
    page.counter(
        "sidecar_unsent",
        "Datagrams that the kernel refused, or that expired on their way to it.",
        unsent,
    );
    page.counter("sidecar_unsaved", "Times that a party could not be saved.", unsaved);
    page.gauge("sidecar_busy_ratio", "The share of a core that the media thread uses.", busy);
    let census =
        sidecar::State::ALL.map(|state| (json!(state), states.iter().filter(|&&it| it == state).count()));
    let census = census.iter().filter_map(|(state, count)| Some((state.as_str()?, *count as f64)));
    page.gauges("sidecar_parties", "The server's parties.", "state", census);
    page.render()
}

fn unix_time() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
