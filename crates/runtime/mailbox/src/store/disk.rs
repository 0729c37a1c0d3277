//! A store's watch on its own disk.
//!
//! etcd exits when its file system is full, and a cell that is down can neither hand out its mail nor say why. So each
//! store holds a reserve of space, which it gives up when little else is left. If the cell can't do without such a
//! node, it refuses further mail, as it does at its quota. Whatever has filled the file system may take that reserve too,
//! so the space that etcd will write next is allocated to its own files beforehand.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use nix::fcntl::{FallocateFlags, fallocate};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tonic::Status;
use tracing::warn;

use super::report::Report;
use super::{Config, janitor, port, wal};
use crate::etcd::Client;
use crate::keys::FULL_FILE_SYSTEMS;
use crate::reserve::Space;
use crate::tls::GateTls;

/// Space for records, and for what is written until the cell says that it is full, if something else has filled the file system at once.
const RESERVE: u64 = 16 << 20;
/// How far beyond its end etcd's database has space allocated.
const DATABASE_SLACK: u64 = 4 << 20;
/// The size at which etcd begins another file of its log.
const LOG_FILE: u64 = 64_000_000;
/// Less free space than this, or than a sixteenth of the file system, is too little: etcd's log grows 64 MB at a time.
const LEAST_FREE: u64 = 256 << 20;
const LOOK: Duration = Duration::from_millis(250);
const LONGEST_ROUND: Duration = Duration::from_secs(10);

/// Keeps the reserve, for ever.
pub async fn watch(config: Config, report: watch::Sender<Report>) {
    loop {
        let (data_dir, is_serving) = (config.data_dir.clone(), report.borrow().store_status.serving);
        let look = tokio::task::spawn_blocking(move || {
            let is_short = is_short_of_space(&data_dir).unwrap_or(false);
            if !is_short {
                // There may be no database yet, or the file system may be unable to.
                _ = allocate_database(&data_dir);
            }
            // A gate that waits takes any change to its log's file for a restore.
            if is_serving {
                _ = allocate_log(&data_dir);
            }
            is_short
        });
        let is_short = look.await.unwrap_or(false);
        if is_short && !report.borrow().is_short_of_space {
            warn!("the store's file system is nearly full");
        }
        report.send_modify(|report| report.is_short_of_space = is_short);
        sleep(LOOK).await;
    }
}

/// Gives up the reserve if space is short, and takes it back once there is plenty.
fn is_short_of_space(data_dir: &Path) -> io::Result<bool> {
    let space = Space::at(data_dir)?;
    space.keep_reserve(&data_dir.join("reserve"), RESERVE, LEAST_FREE.min(space.size / 16))
}

/// etcd's database is a sparse file.
fn allocate_database(data_dir: &Path) -> io::Result<()> {
    let database = data_dir.join("member/snap/db");
    allocate(&database, fs::metadata(&database)?.len() + DATABASE_SLACK)
}

/// etcd allocates each file of its log only as it makes it. One that the gate has written to ends with its last record.
fn allocate_log(data_dir: &Path) -> io::Result<()> {
    wal::files(&data_dir.join("member"))?.last().map_or(Ok(()), |last| allocate(last, LOG_FILE))
}

/// Allocates the first so many `bytes` of a file, as far as that leaves the reserve's space free. This changes neither its contents
/// nor its length.
fn allocate(path: &Path, bytes: u64) -> io::Result<()> {
    let allocated = fs::metadata(path)?.blocks() * 512;
    let wanted = bytes.min(allocated + Space::at(path)?.free.saturating_sub(RESERVE));
    if allocated < wanted {
        let file = File::options().write(true).open(path)?;
        fallocate(file, FallocateFlags::FALLOC_FL_KEEP_SIZE, 0, wanted as i64)?;
    }
    Ok(())
}

/// Has the cell refuse mail while it needs a node that is short of space, for ever.
pub async fn stop_writes(
    own: Client,
    gates: [String; 2],
    tls: Option<GateTls>,
    report: watch::Receiver<Report>,
) {
    loop {
        sleep(LOOK).await;
        let report = report.borrow().clone();
        if report.store_status.serving && (report.is_short_of_space || report.store_status.leader) {
            _ = timeout(LONGEST_ROUND, keep_flag(&own, &gates, tls.as_ref(), report)).await;
        }
    }
}

async fn keep_flag(
    own: &Client,
    gates: &[String; 2],
    tls: Option<&GateTls>,
    report: Report,
) -> Result<(), Status> {
    let is_up = janitor::is_flagged(own, FULL_FILE_SYSTEMS).await?;
    if !is_up && !report.is_short_of_space {
        return Ok(());
    }
    let ask = async |gate| port::ask(gate, tls).await.ok().map(|(report, _)| report);
    let (one, other) = tokio::join!(ask(&gates[0]), ask(&gates[1]));
    let answered = || [&one, &other].into_iter().flatten().chain([&report]);
    let fit = answered().filter(|it| it.store_status.serving && !it.is_short_of_space).count();
    let is_due = fit < 2 && answered().any(|it| it.is_short_of_space);
    if is_due != is_up {
        janitor::set_flag(own, FULL_FILE_SYSTEMS, is_due).await?;
    }
    Ok(())
}
