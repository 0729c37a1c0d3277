//! Structured logs, on standard error. If the reader is slow, lines are dropped and the program does not block.

use std::io::{IsTerminal, stderr};
use std::sync::Arc;
use std::time::Duration;

use relay::{Event, RefusalRecord};
use tokio::sync::mpsc;
use tracing::info;
use tracing::level_filters::LevelFilter;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;

use crate::LogFormat;
use crate::admin::Bulletin;
use crate::node::Node;

/// Length of the log queue. When a large event ends, tens of thousands of calls do so at once.
pub(crate) const WAITING_NEWS: usize = 65_536;

/// How long the log's reader may hold up an exit.
const FLUSH_LIMIT: Duration = Duration::from_secs(1);

/// Flushes the log when it is dropped.
#[must_use]
pub struct Log(Option<WorkerGuard>);

impl Log {
    /// Runs a last `write` to standard error, and gives it up if the reader is stuck.
    pub fn write_within(limit: Duration, write: impl FnOnce() + Send + 'static) {
        let (done, wait) = std::sync::mpsc::channel();
        let finish = move || {
            write();
            done.send(())
        };
        std::thread::Builder::new().spawn(finish).ok();
        wait.recv_timeout(limit).ok();
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        let guard = self.0.take();
        Self::write_within(FLUSH_LIMIT, || drop(guard));
    }
}

/// Starts logging, at the level that `MESHLINE_LOG` gives.
pub fn start(format: LogFormat) -> Log {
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
    Log(Some(guard))
}

/// Logs the lanes' notices and call records, for as long as the lanes run.
pub(crate) async fn record(node: Arc<Node>, mut news: mpsc::Receiver<(u8, Event)>) {
    let clock = node.services.clock;
    while let Some((lane, event)) = news.recv().await {
        match event {
            Event::Notice(notice) => {
                info!(target: "notice", lane, "{notice}");
                let unix_ms = clock.unix().as_millis() as u64;
                node.remember(Bulletin { unix_ms, lane, text: notice.to_string(), notice });
            }
            Event::Stretch(stretch) => node.records().add(*stretch),
            Event::Admission(leg, user) => {
                let edge = node.settings().config.name.clone();
                let admission = relay::AdmissionRecord::new(leg, user, edge, clock.unix().as_secs());
                node.records().add_admission(admission);
            }
            Event::Refusal(leg, user, trouble) => {
                let edge = node.settings().config.name.clone();
                let refusal = RefusalRecord::new(leg, user, trouble, edge, clock.unix().as_secs());
                refusal.into_iter().for_each(|it| node.records().add_refusal(it));
            }
            Event::SetUp(time) => node.records().histograms.note_set_up(time),
            Event::Mail(_) | Event::Page(..) | Event::Directory(..) => {
                unreachable!("lanes pass these on themselves")
            }
        }
    }
}

/// Logs the legs that a drain has left here, and waits until the lanes' earlier news is logged too.
pub(crate) async fn close_records(node: &Node) {
    let last = node.lanes.ask(|lane, now| lane.relay.take_last_stretches(now)).await;
    last.into_iter().flatten().flatten().for_each(|stretch| node.records().add(stretch));
    while node.services.news.capacity() < WAITING_NEWS {
        tokio::task::yield_now().await;
    }
}
