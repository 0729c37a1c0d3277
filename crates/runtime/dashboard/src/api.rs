//! The HTTP API that the dashboard's page calls.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use daemon::admin::Console;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};
use wire::{RelayId, UserId};

use crate::Playground;
use crate::links::Links;
use crate::rounds::{Rounds, Visit};

/// `meshline trace --user` has the rest.
const MOST_CALLS_OF_A_USER: usize = 50;

type Shared = State<Arc<Fleet>>;
type Answer = Result<Json<Value>, (StatusCode, String)>;

struct Fleet {
    console: Console,
    /// The relays that have an admin API, interleaved by site, so that one site's failure does not take out consecutive
    /// ones.
    relays: Vec<RelayId>,
    links: Mutex<Links>,
    rounds: Mutex<Rounds>,
    lab: Option<Box<dyn Playground>>,
}

impl Fleet {
    fn visit(&self, relays: &[RelayId]) {
        let visits = self.console.ask_each(relays.to_vec(), Visit::to);
        let mut rounds = self.rounds.lock();
        for (id, visit) in visits {
            rounds.note(id, self.console.listing.directory.relay_name(id), visit);
        }
    }

    fn lab(&self) -> Result<&dyn Playground, String> {
        self.lab.as_deref().ok_or_else(|| "this is a real fleet, which the dashboard only watches".into())
    }
}

pub fn router(console: Console, lab: Option<Box<dyn Playground>>) -> Router {
    let mut relays: Vec<_> = console.listing.admin.keys().copied().collect();
    relays.sort_by_key(|relay| (relay.index, relay.site));
    Router::new()
        .route("/api/world", get(world))
        .route("/api/links", get(links))
        .route("/api/overview", get(overview))
        .route("/api/sites/{site}", get(site))
        .route("/api/calls/{call}", get(call))
        .route("/api/records/{call}", get(record))
        .route("/api/users/{user}", get(user))
        .route("/api/lab/fault", post(fault))
        .route("/api/lab/call/{from}/{to}", post(new_call))
        .with_state(Arc::new(Fleet {
            console,
            relays,
            links: Mutex::default(),
            rounds: Mutex::default(),
            lab,
        }))
}

/// Runs `work` on a blocking thread, since admin clients block.
async fn answer(work: impl FnOnce() -> Result<Value, String> + Send + 'static) -> Answer {
    let done = tokio::task::spawn_blocking(work).await;
    let done = done.map_err(|panic| (StatusCode::INTERNAL_SERVER_ERROR, panic.to_string()))?;
    done.map(Json).map_err(|why| (StatusCode::UNPROCESSABLE_ENTITY, why))
}

async fn world(State(fleet): Shared) -> Json<Value> {
    let directory = &fleet.console.listing.directory;
    // A site stays listed after its last relay has left.
    let sites = directory.sites.iter().filter(|(_, site)| !site.relays.is_empty());
    let sites = sites.map(|(&id, site)| {
        let indices = Vec::from_iter(directory.relays_at(id).map(|it| it.index));
        json!({ "name": site.name, "position": site.position, "indices": indices })
    });
    Json(json!({ "sites": sites.collect::<Value>(), "lab": fleet.lab.is_some() }))
}

async fn links(State(fleet): Shared) -> Answer {
    answer(move || {
        let busy = fleet.rounds.lock().busy_links();
        Ok(json!(fleet.links.lock().refresh(&fleet.console, &fleet.relays, &busy)?))
    })
    .await
}

async fn overview(State(fleet): Shared) -> Answer {
    answer(move || {
        let due = fleet.rounds.lock().due(&fleet.relays);
        fleet.visit(&due);
        Ok(fleet.rounds.lock().overview(&fleet.console))
    })
    .await
}

async fn site(State(fleet): Shared, Path(name): Path<String>) -> Answer {
    answer(move || {
        let site = fleet.console.listing.site(&name).map_err(|problem| problem.in_full())?;
        let relays: Vec<_> = fleet.console.listing.directory.relays_at(site).collect();
        fleet.visit(&relays);
        Ok(fleet.rounds.lock().describe(&relays))
    })
    .await
}

#[derive(Deserialize)]
struct Whereabouts {
    /// The relays to query, as names separated by commas. By default every relay is queried.
    near: Option<String>,
}

async fn call(State(fleet): Shared, Path(call): Path<String>, Query(given): Query<Whereabouts>) -> Answer {
    answer(move || {
        let named = |name| fleet.console.listing.directory.relay_named(name);
        let relays: BTreeSet<_> = match &given.near {
            Some(names) => names.split(',').filter_map(named).collect(),
            None => fleet.relays.iter().copied().collect(),
        };
        let answers = fleet.console.ask_each(relays.into_iter().collect(), |relay| relay.call(&call));
        Ok(json!(answers.into_values().flatten().flatten().collect::<Vec<_>>()))
    })
    .await
}

async fn record(State(fleet): Shared, Path(call): Path<String>) -> Answer {
    answer(move || Ok(json!(fleet.console.record(&call)))).await
}

/// A user's latest calls, as far as relays have logged them.
async fn user(State(fleet): Shared, Path(user): Path<String>) -> Answer {
    answer(move || {
        let query = daemon::records::Query::of_user(UserId::named(&user));
        let answers = fleet.console.ask_all(&[], |relay| relay.history(&query)).into_values().flatten();
        let mut reports = relay::reports(answers.flat_map(|found| found.lines));
        reports.sort_by_key(|it| *it.period.start());
        let rows = reports.iter().rev().take(MOST_CALLS_OF_A_USER).map(|it| {
            let is_refused = it.record.is_none() && it.unlogged.is_empty();
            json!({ "call": it.call, "began": it.period.start(), "is_refused": is_refused })
        });
        Ok(rows.collect())
    })
    .await
}

async fn fault(State(fleet): Shared, line: String) -> Answer {
    answer(move || Ok(fleet.lab()?.fault(&line)?.into())).await
}

async fn new_call(State(fleet): Shared, Path((from, to)): Path<(String, String)>) -> Answer {
    answer(move || Ok(json!(fleet.lab()?.call(&from, &to)?))).await
}
