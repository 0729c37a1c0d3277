//! Structured logs, on standard error. If the reader is slow, lines are dropped and the relay does not block.

use std::io::{IsTerminal, stderr};
use std::sync::Arc;

use relay::{CallRecord, Event, Hop};
use tokio::sync::mpsc;
use tracing::info;
use tracing::level_filters::LevelFilter;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;

use crate::LogFormat;
use crate::admin::Bulletin;
use crate::node::Node;

/// Length of the log queue. A drain ends the call legs of 40,000 callers at once, and logs each one.
pub(crate) const WAITING_NEWS: usize = 65_536;

/// Starts logging, at the level that `MESHLINE_LOG` gives. Dropping the result flushes the log.
pub(crate) fn start(format: LogFormat) -> WorkerGuard {
    let (writer, guard) = NonBlockingBuilder::default().buffered_lines_limit(WAITING_NEWS).finish(stderr());
    let filter =
        EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).with_env_var("MESHLINE_LOG");
    // The STUN codec warns of each bad packet, which would let anyone fill the log. They are counted instead.
    let filter = filter.from_env_lossy().add_directive("stun_types=off".parse().expect("a directive"));
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
    // A program that embeds a relay may have a logger of its own, and then keeps it.
    match format {
        LogFormat::Text => logger.with_ansi(stderr().is_terminal()).try_init().ok(),
        LogFormat::Json => logger.json().flatten_event(true).try_init().ok(),
    };
    guard
}

/// Logs the lanes' notices and call records, for as long as the lanes run.
pub(crate) async fn record(node: Arc<Node>, mut news: mpsc::Receiver<(u8, Event)>) {
    while let Some((lane, event)) = news.recv().await {
        match event {
            Event::Notice(notice) => {
                info!(target: "notice", lane, "{notice}");
                let unix_ms = node.services.clock.unix().as_millis() as u64;
                node.remember(Bulletin { unix_ms, lane, text: notice.to_string(), notice });
            }
            Event::CallEnded(record) => log_quality(&record),
            Event::Mail(_) | Event::Page(..) | Event::Directory(..) => {
                unreachable!("lanes pass these on themselves")
            }
        }
    }
}

fn log_quality(CallRecord { status: leg, ending }: &CallRecord) {
    info!(
        target: "call",
        call = leg.call,
        party = ?leg.party,
        video_kbps = leg.video_kbps.0,
        ending = ending.name(),
        seconds = leg.seconds,
        far_edge = leg.far_edge,
        path = sites(&leg.path),
        backup = leg.backup.as_deref().map(sites),
        path_delay_ms = leg.path.iter().fold(0.0, |sum, hop| sum + hop.delay_ms),
        reroutes = leg.reroutes,
        access_rtt_ms = leg.access_rtt_ms,
        access_loss = leg.access_loss,
        packets_up = leg.packets_up,
        packets_down = leg.packets_down,
        packets_policed = leg.packets_policed,
        "call ended"
    );
}

fn sites(path: &[Hop]) -> String {
    let first = path.first().map(|hop| hop.from.as_str());
    first.into_iter().chain(path.iter().map(|hop| hop.to.as_str())).collect::<Vec<_>>().join(">")
}
