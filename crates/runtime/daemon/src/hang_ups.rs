//! Keeps on disk the hang-ups of calls whose issuer has been removed. Their vouchers are good for five minutes more, and a
//! relay that had restarted would otherwise admit them again. There are none unless an issuer is removed during calls.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use relay::HangUp;
use tracing::warn;

use crate::clock::next_period;
use crate::document;
use crate::node::Node;
use crate::problem::off_thread;

/// A relay that is killed may forget a hang-up of this last moment.
const SAVE_EVERY: Duration = Duration::from_millis(250);

/// How long after a failure it writes again.
const RETRY: Duration = Duration::from_secs(5);

fn path(node: &Node) -> PathBuf {
    node.settings().config.directory.with_added_extension("hang-ups")
}

/// Gives each lane all that the last run saved, since the number of lanes may have changed. No caller may be served before.
pub(crate) async fn restore(node: &Node) {
    let saved = document::read_text(&path(node)).ok().and_then(|text| serde_json::from_str(&text).ok());
    let saved: Arc<Vec<HangUp>> = Arc::new(saved.unwrap_or_default());
    for lane in node.lanes.iter() {
        let saved = saved.clone();
        lane.ask(move |lane, now| lane.relay.restore_hang_ups(now, &saved)).await;
    }
}

/// Writes the file again whenever a lane has heard of another.
pub(crate) async fn keep(node: Arc<Node>) {
    let (mut by_lane, mut is_saved) = (vec![Vec::new(); node.lanes.iter().count()], true);
    while let Some(news) = node.lanes.ask(|lane, _| lane.relay.take_hang_ups()).await {
        for (known, news) in by_lane.iter_mut().zip(news).filter_map(|(known, news)| Some((known, news?))) {
            (*known, is_saved) = (news, false);
        }
        if !is_saved {
            let (path, all) = (path(&node), BTreeSet::from_iter(by_lane.concat()));
            let write =
                move || document::write_text(&path, &serde_json::to_string(&all).expect("it is plain data"));
            is_saved = off_thread(write).await.inspect_err(|problem| warn!("{problem}")).is_ok();
        }
        next_period(if is_saved { SAVE_EVERY } else { RETRY }).await;
    }
}
