//! Scrubbing: a node compares its database with the other two, since etcd has no checksums and never repairs one.
//!
//! A database that came as a snapshot is a *copy*: it has any damage that its sender had, and so is no second opinion
//! until all three have been seen to agree. Only then, too, is a disk that was set aside deleted.
//!
//! An [audit] says which of two databases has lost something. One that fails says nothing, and is made again.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tonic::Status;
use tracing::{info, warn};

use super::rejoin::step;
use super::report::Report;
use super::wal::Wal;
use super::{Config, copy, hashes, janitor, port};
use crate::etcd::audit::Evidence;
use crate::etcd::history::Recorded;
use crate::etcd::proto::{Operation, Range, Txn};
use crate::etcd::{Client, audit, history};
use crate::job::REQUEST_TIMEOUT;
use crate::tls::GateTls;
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
    pub tls: Option<GateTls>,
    pub report: watch::Sender<Report>,
    /// Whether this node's last start ended before it served.
    pub has_failed: bool,
}

impl Scrubber {
    /// Returns, with the reason, when this node must give up its database.
    pub async fn differs(self) -> &'static str {
        let (received, mut snapshots) = watch::channel(0);
        let comparing = async {
            // That is forgotten once the node serves, which may be before its log has been read.
            let may_be_backup = self.report.borrow().may_be_backup;
            _ = snapshots.changed().await;
            let is_copy = self.report.borrow().is_copy;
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
            never = self.decline_the_lead() => never,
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
                    self.note_outvoted(false);
                    self.mend_history().await;
                    self.tell_proxies(false).await;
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
                if !std::mem::replace(&mut has_differed, true) {
                    sleep(self.config.election()).await;
                    continue;
                }
                match self.verdict(hashes).await {
                    Ok(None) => {
                        self.tell_proxies(true).await;
                        return None;
                    }
                    Ok(verdict) => return verdict,
                    Err(status) => warn_of_failed_audit(status),
                }
            }
            // A pause makes a comparison seem long, and often ends in a snapshot. That must not wait.
            _ = timeout(self.rest(began), snapshots.changed()).await;
        }
    }

    /// Notes in the cell whether its nodes `are_apart`, for the alerts. A store has no metrics of its own.
    async fn tell_proxies(&self, are_apart: bool) {
        if step(janitor::is_flagged(&self.own, keys::APART)).await.ok() != Some(are_apart) {
            _ = step(janitor::set_flag(&self.own, keys::APART, are_apart)).await;
        }
    }

    /// Begins a new epoch if the history is damaged, as it then is on all three nodes. No proxy could answer from them.
    async fn mend_history(&self) {
        if let Ok(Recorded::Damaged) = step(history::read(&self.own)).await {
            warn!("the cell's history is damaged in all three databases, so the cell may have lost mail");
            _ = timeout(self.config.election() * FIRST, history::record_loss(&self.own)).await;
        }
    }

    /// Why this node must give up its database, if it must, when the three are not all the same.
    async fn verdict(&self, hashes: [u32; 3]) -> Result<Option<&'static str>, Status> {
        let Some(reason) = self.judge(hashes).await? else { return Ok(None) };
        Ok(self.may_give_way(hashes).await?.then_some(reason))
    }

    /// Whether this node is the one to give way.
    async fn judge(&self, [own, one, other]: [u32; 3]) -> Result<Option<&'static str>, Status> {
        if one != other {
            if !self.report.borrow().is_copy {
                return Ok(None);
            }
            let are_outvoted = self.are_others_outvoted().await?;
            if (0..2).any(|twin| [one, other][twin] == own && are_outvoted[twin]) {
                return Ok(Some("this store's database is a copy of one that was outvoted"));
            }
            for odd in (0..2).filter(|&odd| [one, other][odd] != own && !are_outvoted[odd]) {
                if let [true, _] = audit::losses([&self.own, &self.others[odd]]).await? {
                    return Ok(Some("this store's database is a copy of one that may be damaged"));
                }
            }
            let gate = &self.gates[usize::from(own == one)];
            warn!(gate, "another store's database differs, and has nothing more, so this copy stays");
            return Ok(None);
        }
        if self.are_others_outvoted().await?.contains(&true) {
            warn!("the other two databases are alike, but one was outvoted, so this one stays");
            return Ok(None);
        }
        for gate in &self.gates {
            let report = port::ask(gate, self.tls.as_ref()).await;
            if !report.is_ok_and(|(report, _)| report.visit().is_none() && !report.is_copy) {
                if audit::worse([&self.own, &self.others[0]]).await? == Some(0) {
                    return Ok(Some("this store's database is damaged"));
                }
                warn!("the other two databases are not like this one, but one may be a copy of the other");
                return Ok(None);
            }
        }
        Ok(Some("this store's database differs from the other two"))
    }

    /// Whether this node's database can be spared, whatever the majority. One that is only better than both others stays.
    /// If it may have mail that both lack, though it has lost something too, its disk is marked so that it is never deleted.
    async fn may_give_way(&self, [own, one, other]: [u32; 3]) -> Result<bool, Status> {
        if [one, other].contains(&own) {
            return Ok(true);
        }
        let (mut is_better, mut is_proven) = (true, true);
        for node in &self.others[..if one == other { 1 } else { 2 }] {
            let [own, other] = audit::evidence([&self.own, node]).await?;
            if other == Evidence::None {
                return Ok(true);
            }
            is_better &= own == Evidence::None;
            is_proven &= other == Evidence::OwnKeys;
        }
        if is_better && is_proven {
            warn!(
                "the other two databases lack what this one has, so it stays: \
                 start the cell from this disk alone"
            );
        } else if is_better {
            self.note_outvoted(true);
            warn!(
                "this database may be damaged, or have what the other two lack, so it stays: \
                 stop this store, move its data_dir away and keep that, and start it"
            );
        }
        Ok(!is_better && fs::File::create(self.config.sole_copy_mark()).is_ok())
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
                let will_do = match is_confirmed && one_will_do {
                    true => self.let_the_better_lead().await.map_err(warn_of_failed_audit).ok(),
                    false => Some(one == other),
                };
                if will_do == Some(true) {
                    // Each comparison reads their whole databases, so an etcd that keeps failing must not keep them at it.
                    if self.has_failed {
                        sleep(began.elapsed() * REST_PER_COMPARISON).await;
                    }
                    return;
                }
                if is_confirmed && will_do.is_some() {
                    warn!(
                        "the databases of the other two stores differ, so this one copies neither: \
                         if you know which is damaged, stop that store, move its data_dir away, and start it"
                    );
                    sleep(self.config.election() * FIRST).await;
                }
            }
            sleep(self.rest(began)).await;
        }
    }

    /// Which of the other two nodes must not be copied, if the other may be.
    async fn worse_of_the_others(&self) -> Result<Option<usize>, Status> {
        let (nodes, are_outvoted) = (self.others.each_ref(), self.are_others_outvoted().await?);
        let Some(outvoted) = (0..2).find(|&node| are_outvoted[node]) else {
            return audit::worse(nodes).await;
        };
        // Its revisions say nothing against the other.
        let is_other_sound = audit::evidence(nodes).await?[1 - outvoted] != Evidence::OwnKeys;
        Ok((is_other_sound && !are_outvoted[1 - outvoted]).then_some(outvoted))
    }

    /// Returns whether one of the other two nodes is shown to be damaged, and the other leads.
    async fn let_the_better_lead(&self) -> Result<bool, Status> {
        let Some(worse) = self.worse_of_the_others().await? else { return Ok(false) };
        warn!(gate = self.gates[worse], "another store's database is damaged, so this one copies the third");
        for _ in 0..HAND_OVERS {
            match step(self.others[1 - worse].status()).await {
                Ok(better) if better.is_leader() => return Ok(true),
                Ok(better) => _ = step(self.others[worse].hand_over(better.header.member)).await,
                Err(_) => {}
            }
            sleep(self.config.election()).await;
        }
        Ok(false)
    }

    /// The time until a comparison that `began` then is repeated.
    fn rest(&self, began: Instant) -> Duration {
        let election = self.config.election();
        (began.elapsed() * REST_PER_COMPARISON).clamp(election, election * FIRST)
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

    async fn hashes<const N: usize>(&self, nodes: [&Client; N]) -> Option<[u32; N]> {
        timeout(self.config.election() * EVERY, hashes::of(nodes)).await.ok()?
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
                // etcd may delete a file of the log while that is read.
                let Ok(wal) = try_to_read(&self.config).await else {
                    self.report.send_modify(|report| report.is_copy = true);
                    sleep(self.config.election()).await;
                    continue;
                };
                let received = wal.map_or(0, |wal| wal.received).max(noted);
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

fn warn_of_failed_audit(status: Status) {
    warn!(%status, "the databases differ, and could not be read to the end, so they are compared again");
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
    try_to_read(disk).await.ok()?
}

async fn try_to_read(disk: &Config) -> io::Result<Option<Wal>> {
    let member_dir = disk.member_dir();
    spawn_blocking(move || Wal::read(&member_dir)).await?
}
