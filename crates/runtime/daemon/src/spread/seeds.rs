//! Fetches the directory over HTTP, for a relay whose own is missing, or so old that it reaches no neighbour.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use directory::{Signed, Version};
use tokio::time::sleep;

use super::disk;
use crate::admin::Client;
use crate::document::Document;
use crate::node::Node;
use crate::problem::off_thread;
use crate::{Config, Listing};

/// How long a seed has to send the whole directory.
const TIMEOUT: Duration = Duration::from_secs(5);

/// How often a relay that no neighbour has answered asks its seeds.
const ASK_EVERY: Duration = Duration::from_secs(2);

/// For a relay that can't start: stores a newer directory from its seeds, and says whether there was one.
pub fn restore(path: &Path) -> bool {
    let Ok(document) = Document::read(path) else { return false };
    let Ok(config) = Config::parse(&document).map(|config| config.anchored(path)) else { return false };
    let known = disk::read(&document, &config).map(|signed| signed.version()).unwrap_or_default();
    newest(&config, known).map(|signed| signed.file()).is_some_and(|file| {
        Listing::parse("directory", file.clone()).is_ok() && disk::write(&config, &file).is_ok()
    })
}

/// Asks the seeds for as long as no neighbour has answered.
pub(crate) async fn consult(node: Arc<Node>) {
    sleep(ASK_EVERY).await;
    while node.spread.state().replica.is_cut_off() {
        let (settings, known) = (node.settings(), node.spread.held().version());
        if let Ok(Some(signed)) = off_thread(move || Ok(newest(&settings.config, known))).await {
            node.spread.hold(signed);
        }
        sleep(ASK_EVERY).await;
    }
}

/// Asks all the seeds at once, since any may be dead, out of date or stolen.
fn newest(config: &Config, known: Version) -> Option<Signed> {
    let ask = |url| {
        let file = Client::new(url, None).with_timeout(TIMEOUT).directory(known).ok()??;
        Signed::open(&file, &config.publishers).ok().filter(|signed| signed.version() > known)
    };
    std::thread::scope(|scope| {
        let asking: Vec<_> = config.seeds.iter().map(|url| scope.spawn(move || ask(url))).collect();
        asking.into_iter().filter_map(|thread| thread.join().ok()?).max_by_key(Signed::version)
    })
}
