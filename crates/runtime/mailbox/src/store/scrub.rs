//! Scrubbing: a node compares its database with the other two, since etcd has no checksums and never repairs one.
//!
//! A database that came as a snapshot is a *copy*: it has any damage that its sender had, and so is no second opinion
//! until all three have been seen to agree. Only then, too, is a disk that was set aside deleted.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use tonic::Status;
use tracing::{info, warn};

use super::rejoin::step;
use super::report::Report;
use super::wal::Wal;
use super::{Config, copy, port};
use crate::etcd::history::Recorded;
use crate::etcd::proto::{Operation, Range, Txn};
use crate::etcd::{Client, audit, history};
use crate::job::REQUEST_TIMEOUT;
use crate::{keys, note};

/// The wait for the first comparison, in election timeouts. A node that has just started has enough to do.
const FIRST: u32 = 100;
/// The interval, in election timeouts: ten minutes by default, since each comparison reads three whole databases.
const EVERY: u32 = 600;
/// A comparison that must be repeated is followed by a rest this many times as long.
const REST_PER_COMPARISON: u32 = 3;
/// How often the database is looked at, to see whether a snapshot has replaced it.
const LOOK: Duration = Duration::from_millis(100);
/// How often a damaged leader is asked to hand over. It gives up on that after one election timeout.
const HAND_OVERS: u32 = 10;

#[derive(Clone)]
pub struct Scrubber {
    pub config: Config,
    pub own: Client,
    pub others: [Client; 2],
    /// The addresses of the other two gates.
    pub gates: [String; 2],
    pub tls: Option<TlsConnector>,
    pub report: watch::Sender<Report>,
    /// Whether this node's last start ended before it served.
    pub has_failed: bool,
}

impl Scrubber {
    /// Returns, with the reason, when this node must give up its database.
    pub async fn differs(self) -> &'static str {
        let (received, mut snapshots) = watch::channel(0);
        let comparing = async {
            _ = snapshots.changed().await;
            let Report { is_copy, may_be_backup, .. } = *self.report.borrow();
            let is_urgent = is_copy || may_be_backup || !self.config.disks_aside().is_empty();
            let mut rest = if is_urgent { 0 } else { FIRST };
            loop {
                _ = timeout(self.config.election() * rest, snapshots.changed()).await;
                if let Some(reason) = self.scrub(&mut snapshots).await {
                    return reason;
                }
                rest = EVERY;
            }
        };
        tokio::select! {
            reason = comparing => reason,
            never = self.watch_for_snapshots(received) => never,
        }
    }

    /// One comparison, as soon as all three serve. A difference counts once it has been seen twice.
    async fn scrub(&self, snapshots: &mut watch::Receiver<u64>) -> Option<&'static str> {
        let mut has_differed = false;
        loop {
            // The wait for an etcd that is starting is no work, and must not lengthen the rest.
            _ = self.report.subscribe().wait_for(|report| report.store_status.serving).await;
            let (began, received) = (Instant::now(), *snapshots.borrow_and_update());
            let all = [&self.own, &self.others[0], &self.others[1]];
            if let Some(hashes @ [own, one, other]) = self.compare(all).await {
                if own == one && one == other {
                    if *snapshots.borrow() == received {
                        _ = note::update(&self.copy_note(), [received, received]);
                        self.report.send_modify(|report| report.is_copy = false);
                    }
                    // Until the proxies have checked the cell, a disk may have mail that no log shows to be missing.
                    while !self.config.disks_aside().is_empty() && checked_date(&self.own).await.is_none() {
                        sleep(self.config.election()).await;
                    }
                    self.delete_what_the_cell_has(read(&self.config).await.as_ref()).await;
                    return None;
                }
                if std::mem::replace(&mut has_differed, true) {
                    let reason = self.judge(hashes).await?;
                    return self.may_give_way(hashes).await.then_some(reason);
                }
            }
            self.rest(began).await;
        }
    }

    /// Whether this node is the one to give way, when the three databases are not all the same.
    async fn judge(&self, [own, one, other]: [u32; 3]) -> Option<&'static str> {
        if one != other {
            if !self.report.borrow().is_copy {
                return None;
            }
            let odd = usize::from(own == one);
            if [one, other].contains(&own) && self.is_worse(&self.others[odd], &self.own).await {
                warn!(gate = self.gates[odd], "another store's database is damaged, so this copy stays");
                return None;
            }
            return Some("this store's database is a copy of one that may be damaged");
        }
        for gate in &self.gates {
            let report = port::ask(gate, self.tls.as_ref()).await;
            if !report.is_ok_and(|(report, _)| report.visit().is_none() && !report.is_copy) {
                if self.is_worse(&self.own, &self.others[0]).await {
                    return Some("this store's database is damaged");
                }
                warn!("the other two databases are not like this one, but one may be a copy of the other");
                return None;
            }
        }
        Some("this store's database differs from the other two")
    }

    /// Whether this node's database can be spared, whatever the majority. One that is only better than both others stays.
    /// If it may have mail that both lack, though it has lost something too, its disk is marked so that it is never deleted.
    async fn may_give_way(&self, [own, one, other]: [u32; 3]) -> bool {
        if [one, other].contains(&own) {
            return true;
        }
        let mut is_better = true;
        for node in &self.others[..if one == other { 1 } else { 2 }] {
            let losses = timeout(self.config.election() * FIRST, audit::losses([&self.own, node])).await;
            match losses.ok().and_then(Result::ok) {
                Some([_, false]) => return true,
                losses => is_better &= losses == Some([false, true]),
            }
        }
        if is_better {
            warn!(
                "the other two databases lack what this one has, so it stays: \
                 start the cell from this disk alone"
            );
        }
        !is_better && fs::File::create(self.config.sole_copy_mark()).is_ok()
    }

    /// Whether `suspect` is shown to have lost something that `witness` has, and not the other way round.
    async fn is_worse(&self, suspect: &Client, witness: &Client) -> bool {
        self.worse([suspect, witness]).await == Some(0)
    }

    async fn worse(&self, nodes: [&Client; 2]) -> Option<usize> {
        timeout(self.config.election() * FIRST, audit::worse(nodes)).await.ok()?.ok()?
    }

    /// Returns once a snapshot from the leader, which is where etcd takes one, has no damage that the other node lacks.
    pub async fn until_leader_is_sound(&self) {
        self.until_others_agree(true).await;
    }

    /// Returns once the other two nodes have the same database, or if `one_will_do`, once the better one leads.
    async fn until_others_agree(&self, one_will_do: bool) {
        let mut has_differed = false;
        loop {
            let began = Instant::now();
            if let Some([one, other]) = self.compare(self.others.each_ref()).await {
                let is_confirmed = one != other && std::mem::replace(&mut has_differed, true);
                if one == other || is_confirmed && one_will_do && self.let_the_better_lead().await {
                    // A node applies no write while it hashes, so an etcd that keeps failing must not keep them at it.
                    if self.has_failed {
                        sleep(began.elapsed() * REST_PER_COMPARISON).await;
                    }
                    return;
                }
                if is_confirmed {
                    warn!(
                        "the databases of the other two stores differ, so this one copies neither: \
                         if you know which is damaged, stop that store, move its data_dir away, and start it"
                    );
                    sleep(self.config.election() * FIRST).await;
                }
            }
            self.rest(began).await;
        }
    }

    /// Returns whether one of the other two nodes is shown to be damaged, and the other leads.
    async fn let_the_better_lead(&self) -> bool {
        let Some(worse) = self.worse(self.others.each_ref()).await else { return false };
        warn!(gate = self.gates[worse], "another store's database is damaged, so this one copies the third");
        for _ in 0..HAND_OVERS {
            match step(self.others[1 - worse].status()).await {
                Ok(better) if better.is_leader() => return true,
                Ok(better) => _ = step(self.others[worse].hand_over(better.header.member)).await,
                Err(_) => {}
            }
            sleep(self.config.election()).await;
        }
        false
    }

    async fn rest(&self, began: Instant) {
        sleep((began.elapsed() * REST_PER_COMPARISON).max(self.config.election())).await;
    }

    /// A number for each of these `nodes`, which is the same where their databases are. Two whose revisions are out of
    /// step may have no hashes to compare, and differ all the same.
    async fn compare<const N: usize>(&self, nodes: [&Client; N]) -> Option<[u32; N]> {
        if let Some(hashes) = self.hashes(nodes).await {
            return Some(hashes);
        }
        let (mut in_step, mut is_any_odd) = (Vec::new(), false);
        for (one, other) in (0..N).flat_map(|other| (0..other).map(move |one| (one, other))) {
            match timeout(REQUEST_TIMEOUT, is_out_of_step(nodes[one], nodes[other])).await.ok()?.ok()? {
                true => is_any_odd = true,
                false => in_step.push((one, other)),
            }
        }
        let mut numbers = is_any_odd.then(|| std::array::from_fn(|node| node as u32))?;
        for (one, other) in in_step {
            let hashes = self.hashes([nodes[one], nodes[other]]).await?;
            if hashes[0] == hashes[1] {
                numbers[other] = numbers[one];
            }
        }
        Some(numbers)
    }

    /// The hashes of these `nodes`, if all serve and can be compared just now.
    async fn hashes<const N: usize>(&self, nodes: [&Client; N]) -> Option<[u32; N]> {
        let compare = async {
            let mut latest = i64::MAX;
            for node in nodes {
                latest = latest.min(node.status().await.ok().filter(|it| it.is_serving())?.header.revision);
            }
            // An idle cell has compacted its latest revision. etcd hashes that afresh only as revision 0.
            for revision in [latest, 0] {
                let ask = |node: &Client| {
                    let node = node.clone();
                    tokio::spawn(async move { node.hash(revision).await })
                };
                let mut answers = Vec::new();
                for answer in nodes.map(ask) {
                    answers.extend(answer.await.into_iter().flatten());
                }
                let is_idle = answers.iter().all(|it| it.header.revision == latest);
                let is_level = answers.windows(2).all(|two| two[0].compacted == two[1].compacted);
                if answers.len() == N && is_level && is_idle == (revision == 0) {
                    return Some(std::array::from_fn(|node| answers[node].hash));
                }
            }
            None
        };
        timeout(self.config.election() * EVERY, compare).await.ok()?
    }

    /// The index of the last snapshot that the disk has received, and of the last that all three agreed after.
    fn copy_note(&self) -> PathBuf {
        self.config.member_dir().join("copied")
    }

    /// Reports whether the database is a copy. etcd logs a snapshot, and then puts its file in place of the database.
    async fn watch_for_snapshots(&self, snapshots: watch::Sender<u64>) -> &'static str {
        let mut known = None;
        loop {
            let file = fs::metadata(self.config.member_dir().join("snap/db")).ok().map(|file| file.ino());
            if known != Some(file) {
                let [noted, compared] = note::read(&self.copy_note()).unwrap_or_default();
                let received = read(&self.config).await.map_or(0, |wal| wal.received).max(noted);
                // The log forgets its oldest files.
                if received > noted {
                    _ = note::update(&self.copy_note(), [received, compared]);
                }
                self.report.send_modify(|report| report.is_copy = received > compared);
                if known.replace(file).is_none() || received > noted {
                    snapshots.send_replace(received);
                }
            }
            sleep(LOOK).await;
        }
    }

    /// Makes room to set this store's disk aside, or deletes that instead. The other two must have just committed a write
    /// without this node.
    pub async fn make_room(&self) -> io::Result<()> {
        self.until_others_agree(false).await;
        self.delete_what_the_cell_has(None).await;
        if !self.config.has_room_aside() && self.cell_has_all_of(&self.config, None).await {
            self.config.delete(self.config.member_dir())?;
        }
        Ok(())
    }

    async fn delete_what_the_cell_has(&self, cell: Option<&Wal>) {
        for disk in self.config.disks_aside() {
            let folder = disk.data_dir.display();
            if !self.cell_has_all_of(&disk, cell).await {
                warn!(%folder, "a disk that was set aside may hold mail that the cell lacks, so it is kept");
            } else if self.config.delete(disk.data_dir.clone()).is_ok() {
                info!(%folder, "the cell has all of a disk that was set aside, so that is deleted");
            }
        }
    }

    /// Whether the cell's log goes on from that of `disk`. `cell` is this node's own log, if it serves.
    async fn cell_has_all_of(&self, disk: &Config, cell: Option<&Wal>) -> bool {
        let Some(wal) = read(disk).await.filter(|_| !disk.sole_copy_mark().exists()) else { return false };
        for (gate, node) in self.gates.iter().zip(&self.others) {
            let Ok((report, lender)) = port::ask(gate, self.tls.as_ref()).await else { continue };
            if report.cell != self.config.cell || report.visit().is_some() {
                continue;
            }
            // Within one history nothing acknowledged is lost. After a loss, any entry may be one that was.
            let date = checked_date(node).await;
            let is_of_history = disk.history() == report.history && disk.may_have_served_under(date);
            let is_behind = disk.blank_mark().exists() || cell.is_some_and(|cell| cell.descends_from(&wal));
            let landmark = if is_of_history { wal.landmark() } else { wal.last_landmark() };
            if wal.log.is_overtaken() {
                // Its database has more than its log can show.
                let has_all = |cell: &Wal| cell.descends_from(&wal) && cell.log.index >= wal.log.applied;
                return is_of_history && cell.is_some_and(has_all);
            }
            if is_of_history && is_behind || copy::has(lender, landmark).await {
                return true;
            }
        }
        false
    }
}

/// The date of the cell's history, unless a check is open. It changes with each loss.
async fn checked_date(node: &Client) -> Option<u64> {
    let Recorded::History(history) = step(history::read(node)).await.ok()? else { return None };
    history.check.is_none().then_some(history.date)
}

/// Whether two nodes have made different revisions of the same log. If not, no read shows a lower one than the last.
async fn is_out_of_step(one: &Client, other: &Client) -> Result<bool, Status> {
    let mut revisions = Vec::new();
    for node in [one, other, one] {
        let read = Txn::new(None, [Operation::Range(Range::of(keys::DATE))]);
        revisions.push(node.transact(read).await?.header.revision);
    }
    Ok(!revisions.is_sorted())
}

async fn read(disk: &Config) -> Option<Wal> {
    let member_dir = disk.member_dir();
    spawn_blocking(move || Wal::read(&member_dir)).await.ok()?.ok()?
}
