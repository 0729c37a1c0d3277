//! The first phase of the start-up gate: etcd stays stopped until the other two nodes show that it is safe to start.

use std::io::{self, ErrorKind};

use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use super::{Entry, LOOK, StartupGate};
use crate::Error;
use crate::store::node::Start;
use crate::store::plan::plan;
use crate::store::rejoin;
use crate::store::report::{Invitation, Phase, Report};
use crate::store::wal::{Log, Wal};

impl StartupGate {
    /// One visit to the gate. Returns the role in which to start, or `None` if preparing for that role failed.
    pub(super) async fn wait(&mut self) -> Result<Option<Entry>, Error> {
        let mut wal = self.read_disk()?;
        let (visit, log) = (rand::random(), wal.as_ref().map(|wal| wal.log.clone()));
        info!(log = ?log.as_ref().map(|log| (log.term, log.index)), "waiting at the gate");
        self.announce(Phase::Waiting { visit, log });
        let (mut before, mut told) = (None, "");
        loop {
            let witness = self.config.witness.as_ref().is_some_and(|file| file.exists());
            let rejoining = self.config.rejoining_mark().exists();
            self.report.send_modify(|report| (report.witness, report.rejoining) = (witness, rejoining));
            let others = self.look().await;
            if let (Some(wal), Some(others)) = (&wal, &others) {
                let memberships = others.iter().filter_map(Report::log).flat_map(Log::memberships);
                let strangers = memberships.filter(|&membership| !wal.has_heard_of(membership)).collect();
                self.announce(Phase::Waiting { visit, log: Some(Log { strangers, ..wal.log.clone() }) });
            }
            if others.iter().flatten().any(Report::is_founder) {
                self.membership_after = Instant::now();
            } else if before.is_none() && others.iter().flatten().any(|other| !other.store_status.serving) {
                self.membership_after = rejoin::when_identifiers_are_new();
            }
            let hindrance = match &others {
                None => "both of the other stores must be up before this one can start",
                Some(others) if others.iter().any(|other| other.invites(visit).is_some()) => {
                    return Ok(self.accept(visit).await);
                }
                Some(others) if others.iter().all(|other| other.store_status.serving) => {
                    if rejoin::prove_unneeded(&self.clients[self.others[0]]).await.is_ok() {
                        let entry = self.enter_as_learner().await;
                        return Ok(self.unless_failed(entry));
                    }
                    "the other stores can't commit a write yet"
                }
                // Two polls that find the same visits prove that all three nodes waited at the same moment.
                Some(both) if both.iter().all(|other| other.visit().is_some()) && others == before => {
                    match self.host(both) {
                        Ok(entry) => {
                            if let (Entry::Host { start: Start::Resume, .. }, Some(wal)) = (&entry, &mut wal)
                            {
                                wal.settle_membership().map_err(Error::file(&self.config.data_dir))?;
                            }
                            return Ok(Some(entry));
                        }
                        Err(hindrance) => hindrance,
                    }
                }
                Some(_) => told,
            };
            if std::mem::replace(&mut told, hindrance) != hindrance {
                info!("{hindrance}");
            }
            before = others;
            sleep(LOOK).await;
        }
    }

    /// Reads the log. A corrupt one counts as a lost disk, which the other two nodes make up for.
    fn read_disk(&self) -> Result<Option<Wal>, Error> {
        let read = Wal::read(&self.config.member_dir());
        self.report.send_modify(|report| report.unreadable = read.is_err());
        match read {
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                warn!(%error, "this store's log can't be read");
                Ok(None)
            }
            read => read.map_err(Error::file(&self.config.data_dir)),
        }
    }

    /// Invites a guest if this node has the highest log. Otherwise returns the reason to go on waiting.
    fn host(&self, others: &[Report; 2]) -> Result<Entry, &'static str> {
        let own = self.report.borrow().clone();
        let mut all = [&own, &others[0], &others[1]];
        all.rotate_right(self.place);
        let plan = plan(all.map(Report::log), all.map(|report| report.rejoining), self.failures_as_host)?;
        let is_founding = matches!(plan.host_start, Start::Found(_));
        // An unreadable log would be wiped, yet it may be intact: a later etcd may write another format.
        let unreadable = all.iter().filter(|report| report.unreadable).count();
        if unreadable > 1 || (unreadable == 1 && is_founding) {
            return Err(
                "fragments may be only in logs that can't be read: restore those disks, or empty them",
            );
        }
        if is_founding && all.iter().any(|report| report.witness) {
            return Err("all three disks are empty, yet this cell has served: restore a disk, \
                        or delete the witness files to start an empty cell");
        }
        if plan.host != self.place {
            return Err("all three are at the gate, and another store starts first");
        }
        let visit = all[plan.guest].visit().expect("all three are waiting");
        let invitation = Invitation { visit, start: plan.guest_start };
        self.announce(Phase::Inside { invitation: Some(invitation) });
        // A new cell's first entries name its founders, and are of term 1.
        Ok(Entry::Host { start: plan.host_start, term: own.log().map_or(1, |log| log.term) })
    }

    /// Accepts an invitation. The node leaves the gate first, and then checks that the invitation still stands. From
    /// then on the host can't see all three waiting, and so can't invite the third node as well.
    async fn accept(&mut self, visit: u64) -> Option<Entry> {
        self.announce(Phase::Inside { invitation: None });
        let invitation = |other: Report| Some((other.place, other.invites(visit)?));
        let (host, start) = self.look().await?.into_iter().find_map(invitation)?;
        let entry = self.enter_as_guest(host, start).await;
        self.unless_failed(entry)
    }

    fn unless_failed(&mut self, entry: io::Result<Entry>) -> Option<Entry> {
        if let Err(error) = &entry {
            warn!(%error, "could not get ready to start etcd");
            self.doubts_disk |= error.kind() == ErrorKind::StorageFull;
        }
        entry.ok()
    }
}
