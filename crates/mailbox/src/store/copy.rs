//! One gate lends its log to another, whose etcd is stopped.
//!
//! etcd could catch up by itself, but is bad at it on a long path. Until a follower has taken its first entries,
//! the leader sends up to a megabyte of them again at every heartbeat, and all that is new queues behind those.
//!
//! After the lender's report, the borrower sends a line with its log's [`Landmark`]. If the lender has that
//! entry, it sends the cell's identifier, and then each later committed entry behind its length, and a zero.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::report::{Connection, read_line, write_line};
use super::wal::{Landmark, Wal};

/// The longest wait for one entry, or for the lender to read a log of the largest size.
const SILENCE: Duration = Duration::from_secs(10);
/// Bytes between syncs, and so the most that an interrupted copy wastes: a second or two of a long path.
const BATCH: usize = 1 << 20;
/// Above the 1.5 MiB that etcd allows a request.
const LONGEST_ENTRY: u32 = 4 << 20;

/// Answers a borrower from the log in `member_dir`, on which etcd may be running.
pub async fn lend(
    mut borrower: Connection,
    member_dir: PathBuf,
    landmark: Option<Landmark>,
) -> io::Result<()> {
    let wal = spawn_blocking(move || Wal::read(&member_dir)).await?.ok().flatten();
    let entries = wal.as_ref().and_then(|wal| wal.after(landmark));
    let cluster = wal.as_ref().filter(|_| entries.is_some()).map(|wal| wal.cluster);
    write_line(&mut borrower, &cluster).await?;
    for entry in entries.into_iter().flatten().chain([Ok(Vec::new())]) {
        let entry = entry?;
        let frame = [&(entry.len() as u32).to_be_bytes()[..], &entry].concat();
        timeout(SILENCE, borrower.write_all(&frame)).await??;
    }
    timeout(SILENCE, borrower.shutdown()).await?
}

/// Adds to `wal`, or to a new log in `member_dir`, what the `lender` has committed since. Gives the bytes
/// that came, or nothing if the lender's log does not show that this one is a part of it.
pub async fn borrow(
    mut lender: Connection,
    member_dir: &Path,
    wal: Option<Wal>,
) -> io::Result<Option<usize>> {
    let landmark = wal.as_ref().and_then(Wal::landmark);
    if wal.is_some() && landmark.is_none() {
        return Ok(None);
    }
    write_line(&mut lender, &landmark).await?;
    let cluster = match timeout(SILENCE, read_line(&mut lender)).await? {
        Ok(Some(cluster)) => cluster,
        // A gate of an earlier version hangs up after its report.
        Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => return Err(error),
        _ => return Ok(None),
    };
    let mut wal = wal.map_or_else(|| Wal::create(member_dir, cluster), Ok)?;
    let (mut batch, mut bytes, mut synced) = (Vec::new(), 0, 0);
    while let Some(entry) = timeout(SILENCE, next_entry(&mut lender)).await?? {
        bytes += entry.len();
        batch.push(entry);
        if bytes - synced >= BATCH {
            wal.extend(std::mem::take(&mut batch))?;
            synced = bytes;
        }
    }
    wal.extend(batch)?;
    Ok(Some(bytes))
}

async fn next_entry(lender: &mut Connection) -> io::Result<Option<Vec<u8>>> {
    match lender.read_u32().await? {
        0 => Ok(None),
        length @ ..=LONGEST_ENTRY => {
            let mut entry = vec![0; length as usize];
            lender.read_exact(&mut entry).await?;
            Ok(Some(entry))
        }
        _ => Err(io::Error::other("an entry is too long")),
    }
}
