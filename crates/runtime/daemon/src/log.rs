//! Structured logs, on standard error. If the reader is slow, lines are dropped and the relay does not block.

use std::fs::remove_file;
use std::io::{IsTerminal, stderr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use relay::{CallRecord, Event, LegReport};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;
use tracing::info;
use tracing::level_filters::LevelFilter;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;

use crate::LogFormat;
use crate::admin::Bulletin;
use crate::node::Node;

/// Length of the log queue. When a large event ends, tens of thousands of calls do so at once.
pub(crate) const WAITING_NEWS: usize = 65_536;

/// How often records that are overdue are looked for.
const SWEEP: Duration = Duration::from_secs(10);

/// The longest that the records wait for a lane or a disk.
const STOP_WAIT: Duration = Duration::from_secs(1);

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
    let (clock, mut sweep) = (node.services.clock, tokio::time::interval(SWEEP));
    loop {
        let (lane, event) = tokio::select! {
            Some(news) = news.recv() => news,
            _ = sweep.tick() => {
                return_halves(&node).await;
                log_overdue(&node, clock.now());
                continue;
            }
        };
        match event {
            Event::Notice(notice) => {
                info!(target: "notice", lane, "{notice}");
                let unix_ms = clock.unix().as_millis() as u64;
                node.remember(Bulletin { unix_ms, lane, text: notice.to_string(), notice });
            }
            Event::LegEnded(report) => {
                let record = node.records().add(clock.now(), *report, &node.settings().listing.directory);
                record.into_iter().for_each(log_call);
            }
            Event::Mail(_) | Event::Page(..) | Event::Directory(..) => {
                unreachable!("lanes pass these on themselves")
            }
        }
    }
}

/// Logs the records that have had only one party's report, and would wait for the other's no longer than `until`.
fn log_overdue(node: &Node, until: wire::Instant) {
    let settings = node.settings();
    std::iter::from_fn(|| node.records().give_up(until, &settings.listing.directory)).for_each(log_call);
}

/// Gives a keeper that is back the halves that came here in its absence. It has the other half, or will get it.
pub(crate) async fn return_halves(node: &Node) {
    let halves = node.records().open_halves();
    if halves.is_empty() {
        return;
    }
    let returned = node.lanes.first().ask(move |lane, now| {
        let is_returned = |half: LegReport| Some(half.call()).filter(|_| lane.relay.return_report(now, half));
        halves.into_iter().filter_map(is_returned).collect::<Vec<_>>()
    });
    for call in timeout(STOP_WAIT, returned).await.ok().flatten().unwrap_or_default() {
        node.records().note_returned(call);
    }
}

fn halves_file(node: &Node) -> PathBuf {
    node.settings().config.directory.with_added_extension("halves")
}

/// Reads which calls the last run logged lately.
pub(crate) fn restore_halves(node: &Node) {
    let halves = std::fs::read(halves_file(node)).ok().and_then(|bytes| wire::decode(&bytes).ok());
    node.records().restore(halves.unwrap_or_default(), node.services.clock.unix().as_secs());
}

/// Logs every record that is waiting, and notes those for the next run. The disk may hang, so that is not waited for long.
pub(crate) async fn close_records(node: &Node) {
    log_overdue(node, wire::Instant::NEVER);
    let (halves, file) = (node.records().save(node.services.clock.unix().as_secs()), halves_file(node));
    let (done, is_done) = oneshot::channel();
    let write = move || {
        done.send(if halves.is_empty() {
            remove_file(file)
        } else {
            std::fs::write(file, wire::encode(&halves))
        })
    };
    if std::thread::Builder::new().spawn(write).is_ok() {
        _ = timeout(STOP_WAIT, is_done).await;
    }
}

fn log_call(record: CallRecord) {
    let (call, json) = (&record.call, serde_json::to_string(&record).expect("a record is plain data"));
    info!(target: "call", call, usable = record.blame.is_none(), record = %json, "call ended");
}
