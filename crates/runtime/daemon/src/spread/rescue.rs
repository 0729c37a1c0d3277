//! Keeps the overruled directories of relays that would not keep their own.
//!
//! A relay of 0.2.0 overwrites its directory with any newer one. If it was overruled unseen, that may be the last copy of a
//! confirmed denial. So this relay fetches the copy, and sets it aside, before it gives out its own.

use std::sync::Arc;
use std::time::Duration;

use directory::Signed;
use futures_util::future::join_all;
use tokio::time::Instant;
use wire::RelayId;

use super::disk;
use crate::admin::Client;
use crate::clock::next_period;
use crate::node::Node;
use crate::problem::off_thread;
use config::{eras, preamble};

/// How often it looks for neighbours that are waiting.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// How long a relay has to say which directory it has, and then to send it.
const SERIAL_TIMEOUT: Duration = Duration::from_secs(1);
const FILE_TIMEOUT: Duration = Duration::from_secs(10);

/// The most voters that are asked, and the most directories that wait to be merged. A stolen relay can show any number.
const MOST: usize = 16;

/// One turn of asking the overruled voters.
pub(super) struct Round {
    began: Instant,
    is_safe: bool,
}

/// Asks the neighbours from which the replica withholds its pieces.
pub(crate) async fn run(node: Arc<Node>) {
    loop {
        next_period(LOOK_EVERY).await;
        let waiting = Vec::from_iter(node.spread.state().replica.withheld(node.services.clock.now()));
        join_all(waiting.into_iter().map(|relay| from(&node, relay))).await;
    }
}

/// A request over HTTP names no relay, so all that are known to have been overruled are asked. Requests that wait together
/// share a round.
pub(crate) async fn from_overruled_voters(node: Arc<Node>) -> bool {
    let (arrived, mut last) = (Instant::now(), node.spread.last_rescue.clone().lock_owned().await);
    if let Some(round) = last.as_ref().filter(|it| it.began > arrived) {
        return round.is_safe;
    }
    // A round outlives its request, so that a stranger who hangs up can't start many at once.
    let round = tokio::spawn(async move {
        let (began, settings) = (Instant::now(), node.settings());
        let relays = preamble::overruled(settings.signed.top(), &settings.listing.directory);
        let outcomes = join_all(relays.into_iter().take(MOST).map(|relay| from(&node, relay))).await;
        last.insert(Round { began, is_safe: !outcomes.contains(&false) }).is_safe
    });
    round.await.unwrap_or(false)
}

/// Sets aside the directory of `relay`, if that was overruled. False if it has shown one that could not be kept.
pub(super) async fn from(node: &Node, relay: RelayId) -> bool {
    let (settings, own) = (node.settings(), node.spread.state().valid.clone());
    let era = eras::of(own.top());
    let Some(url) = settings.listing.admin.get(&relay).filter(|_| era > 0) else { return true };
    let client = Client::new(url, None).with_timeout(SERIAL_TIMEOUT);
    let fetch = move || {
        if client.directory_serial(own.version()).is_none_or(|it| it >= era) {
            return Ok(None);
        }
        let file = client.with_timeout(FILE_TIMEOUT).directory(own.version())?;
        let lacking = file.filter(|it| eras::lacks(own.top(), it));
        Ok(lacking.and_then(|it| Signed::open(&it, &settings.config.publishers).ok()))
    };
    match off_thread(fetch).await {
        Ok(Some(overruled)) => keep(node, overruled).await,
        outcome => outcome.is_ok(),
    }
}

async fn keep(node: &Node, overruled: Signed) -> bool {
    let _turn = node.spread.setting_aside.lock().await;
    let (settings, kept) = (node.settings(), node.spread.state().set_aside.clone());
    if kept.contains(&overruled.version()) || kept.len() >= MOST {
        return kept.contains(&overruled.version());
    }
    let own = node.spread.state().valid.clone();
    let write = move || {
        disk::set_aside(&settings.config.directory, &overruled)
            .map(|()| disk::read_overruled(&settings.config, &own))
    };
    off_thread(write).await.map(|all| node.spread.state().set_overruled(&all)).is_ok()
}
