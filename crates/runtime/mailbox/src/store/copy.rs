//! Log transfer: one gate (the lender) copies its Raft log to another (the borrower), whose etcd is stopped.
//!
//! etcd could catch up by itself, but does so badly at a high RTT. Until a follower has accepted its first entries, the
//! leader retransmits up to a megabyte of them at every heartbeat, and all new entries queue behind those.
//!
//! After the lender's report, the borrower sends a line with its log's [`Landmark`]. If the lender has that entry, it
//! sends the cell's identifier, then each later committed entry with a length prefix, and then a zero.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::connection::{Connection, read_line, write_line};
use super::wal::{Landmark, Wal};

/// Timeout for one entry, or for the lender to read a log of the largest size.
const SILENCE: Duration = Duration::from_secs(10);
/// Bytes between syncs, and so the most that an interrupted copy wastes: a second or two of a long path.
const BATCH: usize = 1 << 20;
/// Largest accepted entry: above the 1.5 MiB that etcd allows a request.
const LONGEST_ENTRY: u32 = 4 << 20;
/// Most concurrent transfers. Each reads the whole log, from the disk that etcd syncs to. Four allow for both of the
/// other gates, each with a dead connection left over from a power failure.
const LOANS: usize = 4;

/// Serves the log in one folder to other gates. etcd may be running on that folder.
#[derive(Clone)]
pub struct Lender {
    member_dir: PathBuf,
    loans: Arc<Semaphore>,
}

impl Lender {
    pub fn new(member_dir: PathBuf) -> Self {
        Self { member_dir, loans: Arc::new(Semaphore::new(LOANS)) }
    }

    /// Serves one borrower, once a transfer slot is free. If none frees up, the borrower is left to time out: it would
    /// take a refusal to mean that its log can't be continued, and set its disk aside.
    ///
    /// A log that `is_bequeathed`, since etcd can't start from its disk, is lent beyond what it knows to be committed.
    pub async fn lend(
        self,
        mut borrower: Connection,
        landmark: Option<Landmark>,
        is_bequeathed: bool,
    ) -> io::Result<()> {
        let _loan = timeout(SILENCE * 2, self.loans.acquire()).await?;
        let wal = spawn_blocking(move || Wal::read(&self.member_dir)).await?.ok().flatten();
        let wal = if is_bequeathed { wal.map(Wal::all_committed) } else { wal };
        let entries = wal.as_ref().and_then(|wal| wal.after(landmark));
        let cluster = wal.as_ref().filter(|_| entries.is_some()).map(|wal| wal.log.cluster);
        timeout(SILENCE, write_line(&mut borrower, &cluster)).await??;
        for entry in entries.into_iter().flatten().chain([Ok(Vec::new())]) {
            let entry = entry?;
            let frame = [&(entry.len() as u32).to_be_bytes()[..], &entry].concat();
            timeout(SILENCE, borrower.write_all(&frame)).await??;
        }
        timeout(SILENCE, borrower.shutdown()).await?
    }
}

/// Appends to `wal`, or to a new log in `member_dir`, the entries that the `lender` has committed since. Returns the
/// bytes received, or `None` if the lender can't confirm that this log is a prefix of its own.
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
        // A lender that hangs up has nothing to lend.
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

/// Whether the `lender`'s log has the entry at `landmark`.
pub async fn has(mut lender: Connection, landmark: Option<Landmark>) -> bool {
    let ask = async {
        write_line(&mut lender, &landmark).await?;
        read_line::<Option<u64>>(&mut lender).await
    };
    landmark.is_some() && matches!(timeout(SILENCE, ask).await, Ok(Ok(Some(_))))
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

#[cfg(test)]
mod tests {
    use std::task::{Context, Waker};

    use tokio::io::duplex;

    use super::*;

    #[tokio::test]
    async fn a_borrower_too_many_is_neither_served_nor_refused_until_another_has_gone() {
        let folder = tempfile::tempdir().unwrap();
        let lender = Lender::new(folder.path().into());
        // A connection that holds one byte keeps its loan open until it is read.
        let mut borrowers = [(); LOANS + 1].map(|()| {
            let (ours, theirs) = duplex(1);
            let mut loan = Box::pin(lender.clone().lend(Connection::new(Box::new(theirs)), None, false));
            assert!(loan.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
            tokio::spawn(loan);
            ours
        });
        let [served @ .., last] = &mut borrowers;
        for borrower in &mut *served {
            borrower.read_u8().await.unwrap();
        }
        assert!(timeout(Duration::from_millis(300), last.read_u8()).await.is_err());

        served[0].read_to_end(&mut Vec::new()).await.unwrap();
        last.read_u8().await.unwrap();
    }
}
