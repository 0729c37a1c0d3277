//! HTTP endpoints of the admin API.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, Path, Query, State};
use axum::http::{StatusCode, header};
use axum::middleware;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use relay::{CallRecord, CallStatus, Hop, Refused, Relay, Shortage, Stretch};
use serde::Deserialize;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};
use wire::{CallId, SiteId};

use super::fingerprints::Fingerprints;
use super::guard::{check_host, guard, warn_of_a_token};
use super::{Bulletin, Report, RouteReport, census, listener, metrics, publication, report, tls, voting};
use crate::node::Node;
use crate::records;

/// Timeout for a query to a lane. Peers have already declared a lane down if it is this slow.
const LANE_TIMEOUT: Duration = Duration::from_secs(1);

/// A census that is not collected ends after this long, since it costs memory for each call.
const LONGEST_CENSUS: Duration = Duration::from_secs(60);

/// Most call legs in one listing: enough to find a call to look at, and too few to delay media.
const LEGS_LISTED: usize = 64;

type Shared = State<Arc<Node>>;
type Answer<T> = Result<T, (StatusCode, String)>;
type CensusTimer = Arc<Mutex<Option<AbortHandle>>>;

/// Serves the relay's API for ever. A token that has come in clear still counts, since to refuse it would not call it back.
pub(crate) async fn serve_relay(port: tokio::net::TcpListener, node: Arc<Node>) {
    let router = router(node.clone());
    let tls = tls::tls_by_token(move |name| match name {
        tls::METRICS_NAME => node.settings().metrics_token,
        _ => node.settings().admin_token,
    });
    let in_clear = router.clone().layer(middleware::from_fn(warn_of_a_token));
    listener::serve_with_tls(listener::MOST_CONNECTIONS, port, (router, tls), in_clear).await;
}

fn router(node: Arc<Node>) -> Router {
    Router::new()
        .route("/metrics", get(scrape))
        .route(
            "/openapi.json",
            get(([(header::CONTENT_TYPE, "application/json")], include_str!("openapi.json"))),
        )
        .route("/v1/status", get(status))
        .route("/v1/links", get(links))
        .route("/v1/notices", get(notices))
        .route("/v1/route", get(route).post(route))
        .route("/v1/shortages", post(shortages))
        .route("/v1/calls", get(some_calls))
        .route("/v1/calls/{call}", get(call))
        .route("/v1/troubles/{call}", get(troubles))
        .route("/v1/records/{call}", get(record))
        .route("/v1/stretches/{call}", get(stretches))
        .route("/v1/history", post(history))
        .route("/v1/census/start", post(start_census).layer(Extension(CensusTimer::default())))
        .route("/v1/census/take", post(take_census))
        .layer(middleware::from_fn_with_state(node.clone(), guard))
        // The directory is signed and holds no secret, and a backend that fetches it should not hold a token.
        .route("/v1/directory", get(publication::serve).put(publication::accept))
        .route("/v1/directory/newest", get(voting::newest))
        .route("/v1/directory/overruled", get(voting::overruled))
        .route("/v1/directory/vote", post(voting::vote).layer(DefaultBodyLimit::max(voting::MOST_BYTES)))
        .layer(middleware::from_fn_with_state(node.clone(), check_host))
        // These two need no token: they reveal next to nothing, and load balancers send none.
        .route("/healthz", get(health))
        .route("/readyz", get(readiness))
        .with_state(node)
}

async fn promptly<T>(asking: impl Future<Output = Option<T>>) -> Answer<T> {
    let stuck = || (StatusCode::SERVICE_UNAVAILABLE, "a lane or a TURN worker does not answer\n".into());
    timeout(LANE_TIMEOUT, asking).await.ok().flatten().ok_or_else(stuck)
}

fn site(node: &Node, name: &str) -> Answer<SiteId> {
    node.settings().listing.site(name).map_err(|problem| (StatusCode::NOT_FOUND, problem.in_full()))
}

async fn health(State(node): Shared) -> Answer<&'static str> {
    tokio::try_join!(promptly(node.lanes.ask(|_, _| ())), turn_figures(&node)).map(|_| "ok\n")
}

/// The figures of the TURN server, if there is one.
async fn turn_figures(node: &Node) -> Answer<Option<(turn::Counters, turn::Population)>> {
    match &node.turn {
        Some(turn) => promptly(turn.figures()).await.map(Some),
        None => Ok(None),
    }
}

/// The header in which `/readyz` says whether the relay serves TURN, as `on` or `off`.
pub const TURN_HEADER: &str = "meshline-turn";

/// The one in which it says whether the relay has floating addresses, and each of them has a holder.
pub const FLOATING_HEADER: &str = "meshline-floating";

/// The one in which a relay that is ready lists its site's hot spots by their numbers, as `3,17`. It may be empty.
pub const HOT_HEADER: &str = "meshline-hot";

async fn readiness(State(node): Shared) -> impl IntoResponse {
    let word = |is_on| if is_on { "on" } else { "off" };
    let headers =
        [(TURN_HEADER, word(node.turn.is_some())), (FLOATING_HEADER, word(node.floats.are_served()))];
    (headers, hot_spots_if_ready(&node).await.map(|hot| ([(HOT_HEADER, hot)], "ready\n")))
}

async fn hot_spots_if_ready(node: &Node) -> Answer<String> {
    let ask = node.lanes.ask(|lane, now| lane.relay.is_ready().then(|| lane.relay.hot_spots(now)));
    let lanes: Option<Vec<_>> = promptly(ask).await?.into_iter().collect();
    // Calls are spread evenly over lanes, and the first has the most other work.
    let Some(hot) = lanes.and_then(|it| it.into_iter().next()).filter(|_| !node.is_stopping()) else {
        return Err((StatusCode::SERVICE_UNAVAILABLE, "starting, cut off or draining\n".into()));
    };
    Ok(Vec::from_iter(hot.iter().map(|it| it.index.to_string())).join(","))
}

async fn status(State(node): Shared) -> Answer<Json<Report>> {
    let lanes = promptly(node.lanes.ask(|lane, now| (lane.relay.status(now), lane.traffic()))).await?;
    let (lanes, traffic): (Vec<_>, Vec<_>) = lanes.into_iter().unzip();
    // The lanes go on serving while the TURN server drains.
    let (mut status, is_stopping) = (report::merge(lanes), node.is_stopping());
    (status.ready, status.draining) = (status.ready && !is_stopping, status.draining || is_stopping);
    let floating = promptly(node.floats.report(&node.settings())).await?;
    let cells: Vec<_> = crate::proxy::listed(&node.settings(), &node.services.mailboxes).collect();
    Ok(Json(Report {
        floating,
        version: env!("CARGO_PKG_VERSION").into(),
        lanes: traffic.len() as u8,
        status,
        cpu_s: report::cpu_s(),
        traffic: traffic.iter().fold(Default::default(), |all, lane| report::sum(&all, lane)),
        reloads: node.reloads(),
        directory_serial: node.settings().signed.version().serial,
        directory: node.spread.report(&node.settings()),
        limits: node.settings().config.mailbox.iter().map(|it| (it.cell, it.store.limits)).collect(),
        stores_out: cells.iter().map(|(cell, it)| (*cell, it.stores_out())).collect(),
        silent_stores: cells
            .iter()
            .flat_map(|(cell, it)| it.silent_stores().into_iter().map(|it| (*cell, it)))
            .collect(),
        cells_down: cells.iter().filter(|(_, it)| it.is_down()).map(|(cell, _)| *cell).collect(),
        epochs: crate::proxy::epochs(&node.settings(), &node.services.mailboxes),
        price_ms: Some(node.settings().config.policy.price_ms),
        secrets: Fingerprints::of(&node.settings()),
    }))
}

async fn scrape(State(node): Shared) -> Answer<impl IntoResponse> {
    let Json(report) = status(State(node.clone())).await?;
    // Only the site leader exports its site's links. If every relay did, there would be 3 million series.
    let links =
        if report.status.leader { links_from(&node, node.settings().id.site).await? } else { Vec::new() };
    let turn = turn_figures(&node).await.unwrap_or_default();
    Ok((
        [(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)],
        metrics::render(&report, &links, &node.records(), &node.settings(), &node.services, turn),
    ))
}

#[derive(Deserialize)]
struct Origin {
    from: Option<String>,
}

async fn links(State(node): Shared, Query(Origin { from }): Query<Origin>) -> Answer<Json<Vec<Hop>>> {
    let sites = match from {
        Some(name) => vec![site(&node, &name)?],
        None => node.settings().listing.directory.sites.keys().copied().collect(),
    };
    // One site at a time, so that a lane never delays media to build the whole table.
    let mut links = Vec::new();
    for from in sites {
        links.extend(links_from(&node, from).await?);
    }
    Ok(Json(links))
}

async fn links_from(node: &Node, from: SiteId) -> Answer<Vec<Hop>> {
    promptly(node.lanes.first().ask(move |lane, _| lane.relay.links_from(from))).await
}

async fn notices(State(node): Shared) -> Json<Vec<Bulletin>> {
    Json(node.notices())
}

#[derive(Deserialize)]
struct Destination {
    to: String,
}

async fn route(
    State(node): Shared,
    Query(Destination { to }): Query<Destination>,
    refused: Option<Json<Refused>>,
) -> Answer<Json<RouteReport>> {
    let (to, Json(refused)) = (site(&node, &to)?, refused.unwrap_or_default());
    promptly(node.lanes.first().ask(move |lane, _| Json(describe_route(&lane.relay, to, &refused)))).await
}

async fn shortages(
    State(node): Shared,
    Json(route): Json<wire::Route>,
) -> Answer<Json<Option<Vec<Shortage>>>> {
    promptly(node.lanes.first().ask(move |lane, _| Json(lane.relay.shortages(route)))).await
}

fn describe_route(relay: &Relay, to: SiteId, refused: &Refused) -> RouteReport {
    let hops = |path: wire::Path| path.links().map(|(from, to)| relay.link(from, to)).collect();
    let route = relay.route_to(to, refused).filter(|_| relay.is_in_touch());
    RouteReport {
        sites: route,
        is_cut_off: !relay.is_in_touch(),
        primary: route.map(|route| hops(route.primary)),
        backup: route.and_then(|route| route.backup).map(hops),
    }
}

async fn some_calls(State(node): Shared) -> Answer<Json<Vec<CallStatus>>> {
    let each = LEGS_LISTED.div_ceil(node.settings().member().lanes.into());
    let lanes =
        promptly(node.lanes.ask(move |lane, now| lane.relay.legs(now).take(each).collect::<Vec<_>>()));
    Ok(Json(lanes.await?.concat()))
}

/// An app's name for a call may look like an id, so `name` is tried as both.
fn calls_named(name: &str) -> impl Iterator<Item = CallId> + use<> {
    [CallId::named(name)].into_iter().chain(u64::from_str_radix(name, 16).ok().map(CallId))
}

async fn record(State(node): Shared, Path(name): Path<String>) -> Json<Option<CallRecord>> {
    Json(relay::merge(&node.records().find(&name)).pop())
}

async fn stretches(State(node): Shared, Path(name): Path<String>) -> Json<Vec<Stretch>> {
    Json(node.records().find(&name))
}

async fn history(State(node): Shared, uri: axum::http::Uri, query: String) -> Answer<Json<records::Found>> {
    let query = serde_json::from_str(if query.is_empty() { "{}" } else { &query });
    let query = query.map_err(|error| (StatusCode::BAD_REQUEST, format!("this is no query: {error}\n")))?;
    let mut found = records::search(&node, query).await;
    // A client that does not ask for them may refuse an answer that has one.
    found.lines.retain(|it| uri.query() == Some("admissions") || !matches!(it, relay::Line::Admission(_)));
    Ok(Json(found))
}

/// The legs of one call.
async fn call(State(node): Shared, Path(name): Path<String>) -> Answer<Json<Vec<CallStatus>>> {
    let mut legs = Vec::new();
    for call in calls_named(&name) {
        legs.extend(promptly(node.lanes.of(call).ask(move |lane, now| lane.relay.call(now, call))).await?);
    }
    Ok(Json(legs))
}

async fn troubles(State(node): Shared, Path(name): Path<String>) -> Answer<Json<Vec<relay::TroubleStatus>>> {
    let mut all = Vec::new();
    for call in calls_named(&name) {
        all.extend(promptly(node.lanes.ask(move |lane, now| lane.relay.troubles(now, call))).await?.concat());
    }
    Ok(Json(all))
}

async fn start_census(State(node): Shared, Extension(timer): Extension<CensusTimer>) -> Answer<()> {
    let abandoned = node.clone();
    let ending = tokio::spawn(async move {
        sleep(LONGEST_CENSUS).await;
        abandoned.lanes.ask(|lane, _| lane.relay.take_census()).await;
    });
    if let Some(earlier) = timer.lock().ok().and_then(|mut timer| timer.replace(ending.abort_handle())) {
        earlier.abort();
    }
    promptly(node.lanes.ask(|lane, _| lane.relay.start_census())).await.map(drop)
}

async fn take_census(State(node): Shared) -> Answer<Json<Vec<census::Group>>> {
    let lanes = promptly(node.lanes.ask(|lane, _| lane.relay.take_census())).await?;
    Ok(Json(census::pack(lanes.into_iter().flat_map(relay::Census::sightings))))
}
