//! Carries the directory over HTTP, for a relay whose own is missing, or so old that it reaches no neighbour.

use std::future::ready;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::routing::get;
use directory::{Head, Signed, Version};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use wire::RelayId;

use super::{disk, rescue};
use crate::admin::{self, Client};
use crate::clock::next_period;
use crate::document::Document;
use crate::node::Node;
use crate::problem::off_thread;
use crate::{Config, Listing, secrets};
use config::DIRECTORY_FILE;

/// How long a seed has to send the whole directory.
const TIMEOUT: Duration = Duration::from_secs(5);

/// How many relays of its directory stand in for its seeds.
const MORE_SEEDS: usize = 4;

/// How often a relay that may be out of date asks its seeds.
const ASK_EVERY: Duration = Duration::from_secs(2);

/// How often a silent neighbour is offered the directory, and how long it has to answer. Together they are less than a
/// relay without neighbours waits after a start.
const OFFER_EVERY: Duration = Duration::from_millis(500);
const OFFER_TIMEOUT: Duration = Duration::from_secs(1);

/// How many neighbours may offer a directory at once, to a relay that can't start.
const MOST_OFFERS: usize = 8;

/// For a relay that can't start: a newer directory from its seeds. It is not stored yet, since the disk may be full.
pub fn restore(path: &Path) -> Option<Signed> {
    let document = Document::read(path).ok()?;
    let config = Config::parse(&document).ok()?.anchored(path);
    let known = disk::read(&document, &config).map(|signed| signed.version()).unwrap_or_default();
    // A copy that only a former publisher signed still shows where to ask.
    let listed = || {
        Listing::read(&config.directory).or_else(|_| Listing::read(&path.with_file_name(DIRECTORY_FILE))).ok()
    };
    newest(&config, &config.seeds, known).or_else(|| newest(&config, &some_urls(&listed()?), known))
}

/// For a relay that has no seeds, and whose only copy a former publisher signed: it opens its admin port for a moment, to
/// take what a neighbour [offers](offer).
pub fn await_offer(path: &Path) -> Option<Signed> {
    let document = Document::read(path).ok()?;
    let config = Config::parse(&document).ok()?.anchored(path);
    let head = disk::head_of(&path.with_file_name(DIRECTORY_FILE))
        .filter(|it| !it.is_signed_by(&config.publishers))?;
    disk::read(&document, &config).err().filter(|_| config.seeds.is_empty())?;
    let ((taken, mut offered), publishers) = (mpsc::channel(1), config.publishers);
    let take =
        move |file: String| ready(Signed::open(&file, &publishers).map_or((), |it| _ = taken.try_send(it)));
    let router = Router::new().route("/v1/directory", get(move || ready(format!("{head}\n"))).put(take));
    tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?.block_on(async {
        let listener = TcpListener::bind(config.admin.listen).await.ok()?;
        tokio::spawn(admin::serve_at_most(
            MOST_OFFERS,
            listener,
            router.layer(DefaultBodyLimit::max(admin::LONGEST_DIRECTORY)),
        ));
        timeout(TIMEOUT, offered.recv()).await.ok()?
    })
}

/// Asks the seeds until the relay has caught up, and whenever it hears none of its siblings, or no other site.
pub(crate) async fn consult(node: Arc<Node>) {
    loop {
        next_period(ASK_EVERY).await;
        let heard = node.lanes.first().ask(|lane, _| lane.relay.hears_neighbours()).await.unwrap_or_default();
        if node.spread.is_serving() && heard != [None; 2] && !heard.contains(&Some(false)) {
            continue;
        }
        let (settings, known) = (node.settings(), node.spread.held().version());
        // A new relay, whose own directory is yet to be published, waits for one that lists it.
        let is_wanted = move |signed: &Signed, name: &str| {
            known.serial > 0
                || Listing::parse("directory", signed.file())
                    .is_ok_and(|it| it.directory.relay_named(name).is_some())
        };
        // Its seeds may have left the fleet, like its neighbours.
        let others = if heard.contains(&Some(true)) { Vec::new() } else { some_urls(&settings.listing) };
        let urls = [&settings.config.seeds[..], &others].concat();
        let ask = move || {
            Ok(newest(&settings.config, &urls, known).filter(|it| is_wanted(it, &settings.config.name)))
        };
        if let Ok(Some(signed)) = off_thread(ask).await {
            node.spread.hold(signed);
        }
    }
}

/// Offers the directory to each silent neighbour in turn. A fleet's first relay has no seeds, another's may all be gone,
/// and either may return with a directory that lists nobody else.
pub(crate) async fn offer(node: Arc<Node>) {
    // The first relay may take itself for the whole fleet, and soon serve, so it does not wait for its turn.
    let first = |silent: Vec<RelayId>| silent.into_iter().min();
    let mut last = None;
    let in_turn = |mut silent: Vec<RelayId>| {
        silent.sort();
        last = silent.into_iter().skip(1).min_by_key(|&it| (Some(it) <= last, it));
        last
    };
    tokio::join!(offer_to(&node, first), offer_to(&node, in_turn));
}

async fn offer_to(node: &Node, mut pick: impl FnMut(Vec<RelayId>) -> Option<RelayId>) {
    loop {
        next_period(OFFER_EVERY).await;
        let silent =
            node.lanes.first().ask(|lane, _| lane.relay.silent_neighbours()).await.unwrap_or_default();
        let settings = node.settings();
        let Some((&relay, url)) = pick(silent).and_then(|it| settings.listing.admin.get_key_value(&it))
        else {
            continue;
        };
        let (client, own) = (Client::new(url, None), settings.signed.clone());
        let (asker, version) = (client.clone().with_timeout(OFFER_TIMEOUT), own.version());
        let Ok(file) = off_thread(move || asker.directory(version)).await else { continue };
        let theirs = file.and_then(|file| Head::split(&file).0);
        let offer = move || client.with_timeout(TIMEOUT).publish(&own.file())?;
        if theirs.is_none_or(|it| it.version.serial >= version.serial)
            || rescue::from(node, relay).await && off_thread(offer).await.is_ok()
        {
            sleep(ASK_EVERY).await;
        }
    }
}

/// The admin URLs of a few relays, drawn at random.
fn some_urls(listing: &Listing) -> Vec<String> {
    let (mut all, salt) = (Vec::from_iter(&listing.admin), secrets::random_number());
    all.sort_by_key(|(relay, _)| relay.weight(salt));
    all.into_iter().take(MORE_SEEDS).map(|(_, url)| url.clone()).collect()
}

/// Asks all the `urls` at once, since any may be dead, out of date or stolen.
fn newest(config: &Config, urls: &[String], known: Version) -> Option<Signed> {
    let ask = |url| {
        let file = Client::new(url, None).with_timeout(TIMEOUT).directory(known).ok()??;
        Signed::open(&file, &config.publishers).ok().filter(|signed| signed.version() > known)
    };
    std::thread::scope(|scope| {
        let asking: Vec<_> = urls.iter().map(|url| scope.spawn(move || ask(url))).collect();
        asking.into_iter().filter_map(|thread| thread.join().ok()?).max_by_key(Signed::version)
    })
}
