//! The registrar's port. Requests wait in a queue, and all that wait are served together.

use std::collections::BTreeSet;
use std::future::ready;
use std::net::{IpAddr, TcpListener};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::thread;
use std::time::Duration;

use axum::Router;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use daemon::registrar::Departure;
use nix::sys::resource::{Resource, getrlimit};
use tokio::sync::oneshot;
use wire::PublicKey;

use super::challenges::Challenges;
use super::message::Application;
use super::{Registrar, upkeep};
use crate::fleet::with_key;
use crate::publish::{Edition, Newest};
use crate::{Problem, admin, publish};
use config::DIRECTORY_FILE;
use config::record::Record;

/// The longest request.
const MOST_BYTES: usize = 4_096;

/// Something for the registrar to do, and where its answer goes.
pub(super) enum Request {
    Join(Bytes, oneshot::Sender<Option<Vec<u8>>>),
    /// The relay is named by its key for handshakes.
    Leave(PublicKey, oneshot::Sender<Result<(), Problem>>),
    /// Only what every change does: it chooses the voters anew, and merges overruled directories.
    Republish,
}

pub(super) struct Desk {
    pub registrar: Registrar,
    pub queue: mpsc::Sender<Request>,
    challenges: Mutex<Challenges>,
    /// The newest directory that has been seen, by which those who ask to leave are known.
    fleet: Mutex<Option<Arc<(Edition, Record)>>>,
    /// The operator's file as it last could be read.
    last_valid_file: Mutex<Option<Arc<Edition>>>,
    /// The keys whose removal it has seen confirmed. Anyone can ask for that again, which must not hold up joins.
    gone: Mutex<BTreeSet<PublicKey>>,
}

impl Registrar {
    /// Serves hosts for ever. It also replaces silent voters, and takes out an ephemeral relay that has been silent for
    /// the `longest_silence`.
    pub fn serve(self, listener: TcpListener, longest_silence: Duration) -> Result<(), Problem> {
        let (queue, requests) = mpsc::channel();
        let desk = Arc::new(Desk {
            last_valid_file: publish::last_valid::read(&self.out.join(DIRECTORY_FILE)).map(Arc::new).into(),
            registrar: self,
            queue,
            challenges: Challenges::new().into(),
            fleet: None.into(),
            gone: Mutex::default(),
        });
        let [server, keeper] = [desk.clone(), desk.clone()];
        thread::spawn(move || server.work(&requests));
        thread::spawn(move || upkeep::run(&keeper, longest_silence));
        let issue = |State(desk): State<Arc<Desk>>| ready(lock(&desk.challenges).issue());
        let router = Router::new().route("/v1/join", post(join).get(issue)).route("/v1/leave", post(leave));
        let router = router.layer(DefaultBodyLimit::max(MOST_BYTES)).with_state(desk);
        // A host behind a one-to-one NAT does not know its public address.
        let router = |from: IpAddr| router.clone().route("/v1/address", get(from.to_canonical().to_string()));
        let serve = || {
            listener.set_nonblocking(true)?;
            tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
                admin::serve_each(most_connections(), listener.try_into()?, router).await;
                Ok(())
            })
        };
        serve().map_err(Problem::exhausted)
    }
}

impl Desk {
    /// Asks the fleet where it stands, and notes that.
    pub fn survey(&self) -> Result<Newest, Problem> {
        let newest =
            publish::newest(&self.registrar.out.join(DIRECTORY_FILE), self.last_valid_file().as_deref())?;
        *lock(&self.last_valid_file) = Some(newest.draft.clone().into());
        self.note(newest.edition.clone());
        Ok(newest)
    }

    pub fn last_valid_file(&self) -> Option<Arc<Edition>> {
        lock(&self.last_valid_file).clone()
    }

    /// Notes a directory that the fleet has.
    pub fn note(&self, edition: Edition) {
        let is_news =
            |it: &Option<Arc<(Edition, _)>>| it.as_ref().is_none_or(|it| it.0.version < edition.version);
        if is_news(&lock(&self.fleet)) {
            let (record, mut fleet) = (Record::read(&edition.file).unwrap_or_default(), lock(&self.fleet));
            if is_news(&fleet) {
                *fleet = Some((edition, record).into());
            }
        }
    }

    fn work(&self, requests: &mpsc::Receiver<Request>) {
        for first in requests {
            let (mut joins, mut leaves) = (Vec::new(), Vec::new());
            for request in [first].into_iter().chain(requests.try_iter()) {
                match request {
                    Request::Join(request, reply) => joins.push((request, reply)),
                    Request::Leave(key, reply) => leaves.push((key, reply)),
                    Request::Republish => {}
                }
            }
            let (sealed, keys) = (
                Vec::from_iter(joins.iter().map(|it| &it.0[..])),
                Vec::from_iter(leaves.iter().map(|it| it.0)),
            );
            let (answers, departures) = self.registrar.answer_all(&sealed, &keys, Some(self));
            joins.into_iter().zip(answers).for_each(|((_, reply), answer)| _ = reply.send(answer));
            leaves.into_iter().zip(departures).for_each(|((_, reply), outcome)| _ = reply.send(outcome));
        }
    }

    /// The first request to leave may come before the fleet has been asked.
    async fn fleet(self: &Arc<Self>) -> Option<Arc<(Edition, Record)>> {
        if lock(&self.fleet).is_none() {
            let desk = self.clone();
            tokio::task::spawn_blocking(move || drop(desk.survey())).await.ok();
        }
        lock(&self.fleet).clone()
    }
}

async fn join(State(desk): State<Arc<Desk>>, request: Bytes) -> Result<Vec<u8>, StatusCode> {
    // Strangers are turned away before they can take a place in the queue.
    let is_fresh = |(_, it): &(_, Application)| lock(&desk.challenges).redeem(&it.challenge, &request);
    desk.registrar.open(&request).filter(is_fresh).ok_or(StatusCode::FORBIDDEN)?;
    let (reply, answer) = oneshot::channel();
    desk.queue.send(Request::Join(request, reply)).ok();
    answer.await.ok().flatten().ok_or(StatusCode::INTERNAL_SERVER_ERROR)
}

/// A refusal says why, and on its last line what to do.
async fn leave(State(desk): State<Arc<Desk>>, request: Bytes) -> (StatusCode, String) {
    match take_out(&desk, &request).await {
        Ok(()) => (StatusCode::NO_CONTENT, String::new()),
        Err(problem) => (StatusCode::FORBIDDEN, format!("{problem}\n{}\n", problem.remedy())),
    }
}

async fn take_out(desk: &Arc<Desk>, request: &[u8]) -> Result<(), Problem> {
    let unknown = || {
        Problem::new(
            "the registrar knows no such relay",
            "check its URL; if the relay has only just joined, try again",
        )
    };
    let departure: Departure = serde_json::from_slice(request).map_err(|_| unknown())?;
    let fleet = desk.fleet().await.ok_or_else(unknown)?;
    let (directory, record) = (&fleet.0.listing.directory, &fleet.1);
    match with_key(directory, departure.key).and_then(|id| directory.member(id)) {
        // A key leaves only once, so a request may be repeated.
        Some(member) => {
            let issued = lock(&desk.challenges).issued(&departure.challenge);
            let forged = || Problem::new("the request to leave is forged, or too old", "run this again");
            issued.filter(|_| departure.is_signed_by(member.signing_key)).ok_or_else(forged)?;
        }
        None if lock(&desk.gone).contains(&departure.key) => return Ok(()),
        // Its removal may have been published and not confirmed, so it still takes its turn.
        None => _ = record.former_owner(departure.key, directory).ok_or_else(unknown)?,
    }
    let (reply, outcome) = oneshot::channel();
    desk.queue.send(Request::Leave(departure.key, reply)).ok();
    outcome.await.map_err(|_| Problem::new("the registrar has crashed", "restart it"))??;
    lock(&desk.gone).insert(departure.key);
    Ok(())
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds this lock")
}

/// Each host holds a connection while it waits for its turn, so they may have most of the descriptors that are to be had.
fn most_connections() -> usize {
    /// More than a fleet has relays.
    const ENOUGH: u64 = 16_384;
    net::open_more_files().ok();
    let limit = getrlimit(Resource::RLIMIT_NOFILE).map_or(1_024, |(soft, _)| soft);
    (limit.min(ENOUGH) * 3 / 4) as usize
}
