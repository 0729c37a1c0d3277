//! The second phase of the start-up gate: the node copies the entries that its log lacks, before etcd starts.

use std::{fs, io};

use tokio::time::{Instant, sleep, sleep_until};
use tracing::{info, warn};

use super::{Entry, GLANCE, StartupGate};
use crate::store::node::Start;
use crate::store::report::Phase;
use crate::store::wal::{NO_MEMBERSHIP, Wal};
use crate::store::{copy, rejoin};

/// A gap in bytes that etcd can close by itself in a few RTTs, despite its retransmissions.
const SMALL_GAP: usize = 64 << 10;
/// How often a store with no room asks the cell again what it can delete, in election timeouts.
const ASK_FOR_ROOM: u32 = 60;
const NO_ROOM: &str = "there is no room to set this store's disk aside: \
                       make space, or move what is in data_dir/aside elsewhere";

impl StartupGate {
    /// Prepares to join as a learner. The other two nodes must have just committed a write without this one.
    pub(super) async fn enter_as_learner(&self, history: u64) -> io::Result<Entry> {
        _ = fs::write(self.config.rejoining_mark(), "");
        self.announce(Phase::Inside { invitation: None });
        self.while_inside(&self.others, async {
            let lenders = self.nearest_first().await;
            // Copy before the member is added, since the leader's first message starts from that point in the log.
            let mut has_log = self.keeps_disk(&lenders).await?;
            if !has_log {
                self.wait_for_room().await?;
                // Without its vote, this empty disk and one that is lost do not look like two lost disks.
                rejoin::resign(&self.clients[lenders[0]], &self.own_url()).await.map_err(io::Error::other)?;
                has_log = self.start_over(&lenders).await?;
            }
            if !has_log {
                self.scrubber().until_leader_is_sound().await;
            }
            self.set_history(history, false)?;
            sleep_until(self.membership_after).await;
            let others = lenders.map(|other| &self.clients[other]);
            let learner = rejoin::enrol(others, &self.own_url()).await.map_err(io::Error::other)?;
            if !has_log {
                return Ok(Entry::Learner(learner, Start::Blank { without: None }));
            }
            self.catch_up(&lenders).await?;
            self.read_log()?.assign_member(learner.id)?;
            Ok(Entry::Learner(learner, Start::Resume))
        })
        .await
    }

    /// Prepares to `start` as the guest of `host`.
    pub(super) async fn enter_as_guest(&self, host: usize, start: Start) -> io::Result<Entry> {
        self.while_inside(&[host], async {
            match start {
                Start::Found(_) => {}
                Start::Resume => _ = self.catch_up(&[host]).await?,
                Start::Blank { .. } => {
                    if self.keeps_disk(&[host]).await? || self.start_over(&[host]).await? {
                        let wal = self.read_log()?;
                        let membership = wal.membership_at(&self.config.nodes[self.place].peer);
                        let membership = membership.ok_or(io::Error::other("this store is no member"))?;
                        if membership != wal.log.member {
                            wal.assign_member(membership)?;
                        }
                        return Ok(Entry::Guest(Start::Resume));
                    }
                }
            }
            Ok(Entry::Guest(start))
        })
        .await
    }

    /// Runs `work`, and aborts it if one of the `lenders` returns to the gate: all three nodes are then needed there.
    async fn while_inside(
        &self,
        lenders: &[usize],
        work: impl Future<Output = io::Result<Entry>>,
    ) -> io::Result<Entry> {
        let recalled = async {
            loop {
                sleep(GLANCE).await;
                let others = self.look().await;
                if others
                    .iter()
                    .flatten()
                    .any(|other| lenders.contains(&other.place) && other.visit().is_some())
                {
                    return io::Error::other("another store has come to the gate");
                }
            }
        };
        self.report.send_modify(|report| report.copying = true);
        let entry = tokio::select! {
            entry = work => entry,
            error = recalled => Err(error),
        };
        self.report.send_modify(|report| report.copying = false);
        entry
    }

    /// Updates the log, and returns whether the node can start from its disk.
    async fn keeps_disk(&self, lenders: &[usize]) -> io::Result<bool> {
        // A log with no membership was copied after the doubted disk had been set aside.
        let is_sound = self.read_log().is_ok_and(|wal| !self.doubts_disk || wal.log.member == NO_MEMBERSHIP);
        Ok(is_sound && self.catch_up(lenders).await?)
    }

    /// Sets the disk aside, and copies a new log. Returns whether there is one now: if not, etcd must send a snapshot.
    async fn start_over(&self, lenders: &[usize]) -> io::Result<bool> {
        if self.is_mere_copy(lenders[0]).await {
            self.config.delete(self.config.member_dir())?;
        } else if self.lacks_room() {
            return Err(io::Error::other(NO_ROOM));
        }
        self.config.set_aside()?;
        let has_log = self.catch_up(lenders).await?;
        if has_log {
            fs::write(self.config.blank_mark(), "")?;
        }
        Ok(has_log)
    }

    /// Whether the disk has never served, and has nothing but entries that the `lender` has. An etcd that can't start for
    /// another reason would else fill the room with those.
    async fn is_mere_copy(&self, lender: usize) -> bool {
        let (true, Ok(wal)) = (self.config.blank_mark().exists(), self.read_log()) else { return false };
        let Ok((_, lender)) = self.call(lender).await else { return false };
        !wal.log.is_overtaken() && copy::has(lender, wal.last_landmark()).await
    }

    pub(super) fn lacks_room(&self) -> bool {
        !self.config.has_room_aside() && self.config.may_hold_mail()
    }

    /// Returns once the disk can be set aside. It is for a learner, whose cell can show what it has.
    async fn wait_for_room(&self) -> io::Result<()> {
        while !self.config.has_room_aside() {
            self.scrubber().make_room().await?;
            if !self.lacks_room() {
                break;
            }
            warn!("{NO_ROOM}");
            let again = Instant::now() + self.config.election() * ASK_FOR_ROOM;
            while !self.config.has_room_aside() && Instant::now() < again {
                sleep(GLANCE).await;
            }
        }
        Ok(())
    }

    /// Copies the missing entries. Returns whether any of the `lenders` could continue this node's log.
    pub(super) async fn catch_up(&self, lenders: &[usize]) -> io::Result<bool> {
        let member_dir = self.config.member_dir();
        for &lender in lenders {
            // The cell goes on writing, so each round leaves a gap. They shrink unless the path is too slow.
            let mut last_round = None;
            loop {
                let wal = Wal::read(&member_dir)?;
                if wal.as_ref().is_some_and(|wal| wal.log.is_overtaken()) {
                    return Ok(false);
                }
                let Some(bytes) = copy::borrow(self.call(lender).await?.1, &member_dir, wal).await? else {
                    break;
                };
                info!(bytes, from = self.config.nodes[lender].name, "copied what the log lacked");
                if bytes <= SMALL_GAP || last_round.replace(bytes).is_some_and(|last| bytes > last / 2) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    async fn nearest_first(&self) -> [usize; 2] {
        let [one, other] = self.others;
        tokio::select! {
            _ = self.call(one) => [one, other],
            _ = self.call(other) => [other, one],
        }
    }

    fn read_log(&self) -> io::Result<Wal> {
        Wal::read(&self.config.member_dir())?.ok_or(io::Error::other("the disk has no log"))
    }

    fn own_url(&self) -> String {
        self.config.url(&self.config.nodes[self.place].peer)
    }
}
