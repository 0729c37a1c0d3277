//! A store whose database was found to differ from both others, and stays for its operator to decide.
//!
//! Revisions have no checksums, so such a database may only seem to be the later one. Once a second store has a copy of
//! it, no comparison could tell. So the store notes the finding on its disk until all three agree, and says so in its
//! report. etcd takes snapshots from the leader, so it does not lead, and at a cold start it stands down for a fit disk.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use tokio::time::sleep;
use tracing::warn;

use super::rejoin::step;
use super::scrub::Scrubber;
use super::{Config, port};

/// How often it looks whether it leads. A follower must fall thousands of entries behind to be sent a snapshot.
const LOOK: Duration = Duration::from_millis(250);

impl Config {
    /// It lies beside the database, and so goes when that is set aside.
    fn outvoted_mark(&self) -> PathBuf {
        self.member_dir().join("outvoted")
    }

    pub(super) fn is_outvoted(&self) -> bool {
        self.outvoted_mark().exists()
    }

    fn mark_as_outvoted(&self) -> io::Result<()> {
        File::create(self.outvoted_mark())?.sync_all()?;
        File::open(self.member_dir())?.sync_all()
    }
}

impl Scrubber {
    /// Notes the finding, or that it holds no longer.
    pub(super) fn note_outvoted(&self, is_outvoted: bool) {
        if !is_outvoted {
            _ = fs::remove_file(self.config.outvoted_mark());
        } else if let Err(error) = self.config.mark_as_outvoted() {
            warn!(%error, "this store can't note that its database was outvoted, and forgets that if it restarts");
        }
        self.report.send_modify(|report| report.is_outvoted = is_outvoted);
    }

    /// Whether each of the other two stores was outvoted.
    pub(super) async fn are_others_outvoted(&self) -> io::Result<[bool; 2]> {
        let ask = |other: usize| port::ask(&self.gates[other], self.tls.as_ref());
        let ((one, _), (other, _)) = tokio::try_join!(ask(0), ask(1))?;
        Ok([one.is_outvoted, other.is_outvoted])
    }

    /// Hands the lead to each other store in turn, whenever this one has it and was outvoted.
    pub(super) async fn decline_the_lead(&self) -> ! {
        let mut heir = 0;
        loop {
            sleep(LOOK).await;
            if self.report.borrow().is_outvoted && self.report.borrow().store_status.leader {
                _ = self.hand_over_to(heir).await;
                heir = 1 - heir;
            }
        }
    }

    async fn hand_over_to(&self, heir: usize) -> Option<()> {
        let (report, _) = port::ask(&self.gates[heir], self.tls.as_ref()).await.ok()?;
        let status = step(self.others[heir].status()).await.ok();
        let member = status.filter(|it| it.is_serving() && !report.is_outvoted)?.header.member;
        warn!("this store's database was outvoted, so another is to lead");
        step(self.own.hand_over(member)).await.ok().map(drop)
    }
}
