//! A proxy's watch on its cell: each answer is compared with what the proxy has seen before.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout_at};
use tonic::Status;
use tracing::warn;

use super::check::{self, Voter};
use super::confirm::{Opinions, Reading, read};
use super::contact::Nodes;
use super::history::{History, Recorded};
use super::watermark::Progress;
use super::{Proxy, Sight};
use crate::job::REQUEST_TIMEOUT;

/// How often even an idle proxy sees how far the cell has come.
const WATCH: Duration = Duration::from_millis(250);

impl Proxy {
    /// Saves the watermark, for ever. A write is given up when the file is moved, since its old disk may have hung.
    pub(super) async fn remember(self: Arc<Self>) {
        let (mut role, mut has_failed) = (self.role.clone(), false);
        loop {
            _ = timeout_at(Instant::now() + WATCH, role.changed()).await;
            let Some(path) = role.borrow_and_update().mark.clone() else { continue };
            let outcome = tokio::select! {
                outcome = self.save(path.clone()) => outcome,
                _ = role.wait_for(|role| role.mark.as_ref() != Some(&path)) => continue,
            };
            if let (false, Err(error)) = (std::mem::replace(&mut has_failed, outcome.is_err()), outcome) {
                warn!(file = %path.display(), %error, "this proxy can't save how far its cell has come");
            }
        }
    }

    async fn save(&self, mark: PathBuf) -> std::io::Result<()> {
        self.watermark.save(mark.clone()).await?;
        let memory = self.memory;
        tokio::task::spawn_blocking(move || memory.save(&mark)).await?
    }

    /// Looks at the cell, for ever. It takes the nodes in turn while that fails, since one may be damaged.
    pub(super) async fn watch(self: Arc<Self>) {
        let mut rank = 0;
        loop {
            let look = self.contact.with_node(rank, async |nodes| self.look(&nodes).await);
            let outcome = timeout_at(Instant::now() + REQUEST_TIMEOUT, look).await;
            if matches!(outcome, Ok(Some(Ok(())))) {
                rank = 0;
            } else {
                rank = (rank + 1) % 3;
                self.sight.send_modify(Sight::note_failed_look);
            }
            sleep(WATCH).await;
        }
    }

    /// Compares the cell with the watermark.
    pub(super) async fn look(&self, nodes: &Nodes) -> Result<(), Status> {
        let before = self.watermark.get();
        let mut others = Opinions::<1>::ask(&nodes.others, Vec::new(), before.stamp);
        let first = read::<1>(nodes.chosen.clone(), Vec::new(), before.stamp).await?;
        while let Some(second) = others.next().await {
            let Some(recorded) = self.compare(nodes, before, &first, &second).await? else { continue };
            if let Recorded::History(history @ History { first_date: None, .. }) = recorded {
                // A cell that takes no write must still hand out its mail.
                _ = history.note_first_date(&nodes.chosen).await;
            }
            return Ok(());
        }
        Err(Status::data_loss("no other node has the same history"))
    }

    /// What the cell has recorded, if two nodes agree on it. Both were asked when the watermark was at `before`.
    ///
    /// It is an error if the cell may answer no caller yet: it has a loss to record, or a check is open.
    pub(super) async fn compare<const N: usize>(
        &self,
        nodes: &Nodes,
        before: Progress,
        first: &Reading<N>,
        second: &Reading<N>,
    ) -> Result<Option<Recorded>, Status> {
        let answers = [first.position, second.position];
        let history = match answers.map(|it| it.recorded) {
            [Recorded::Nothing, Recorded::Nothing] => {
                self.sight.send_replace(Sight::confirmed(None));
                return Ok(Some(Recorded::Nothing));
            }
            [Recorded::History(one), Recorded::History(other)] if one == other => one,
            _ => return Ok(None),
        };
        if !answers.iter().any(|answer| before.is_explained_by(answer)) {
            self.record_loss(nodes, before, history).await?;
            return Err(Status::aborted("the cell has begun a new epoch"));
        }
        if !self.watermark.raise(before, history, answers) {
            return Err(Status::aborted("the answer is from an earlier epoch"));
        }
        if let Some(id) = history.check {
            self.sight.send_modify(Sight::withdraw);
            self.vote(nodes, history, id).await?;
            return Err(Status::aborted("the proxies have yet to check the cell"));
        }
        // Under a first number the date alone tells earlier calls, and new ones need no renewal.
        if history.has_date_moved() && (history.epoch.losses() > 0 || self.role.borrow().is_renewed) {
            self.sight.send_modify(Sight::withdraw);
            warn!("a program of an earlier release has found that the cell may have lost mail");
            history.end(&nodes.chosen, history.epoch, None).await?;
            return Err(Status::aborted("the cell has begun a new epoch"));
        }
        // Only a founding begins an epoch that counts no loss.
        let witnessed = self.role.borrow().witnessed;
        if let Some(witnessed) = witnessed.filter(|&it| history.epoch.losses() == 0 && history.epoch != it) {
            self.sight.send_modify(Sight::withdraw);
            warn!("the cell was founded as new for a second time, so it may have lost mail");
            history.end(&nodes.chosen, witnessed, None).await?;
            return Err(Status::aborted("the cell has begun a new epoch"));
        }
        self.voters.store(self.role.borrow().voters.unwrap_or(0), Relaxed);
        self.sight.send_replace(Sight::confirmed(Some(history)));
        Ok(Some(Recorded::History(history)))
    }

    /// Begins a new epoch in a cell of which two nodes lack what this proxy had seen `before`.
    async fn record_loss(&self, nodes: &Nodes, before: Progress, history: History) -> Result<(), Status> {
        // One of the two may be a snapshot of the other's damage. All three have the same log, so a loss is on each.
        let mut others = Opinions::<1>::ask(&nodes.others, Vec::new(), before.stamp);
        while let Some(third) = others.next().await {
            if before.is_explained_by(&third.position) {
                return Err(Status::data_loss("two nodes lack a write that the third has"));
            }
        }
        self.watermark.doubt();
        self.sight.send_modify(Sight::withdraw);
        warn!("the cell was restored or replaced, so it may have lost mail");
        history.end(&nodes.chosen, before.epoch, None).await
    }

    async fn vote(&self, nodes: &Nodes, history: History, check: u64) -> Result<(), Status> {
        let Some(proxies) = self.role.borrow().voters else { return Ok(()) };
        // One that was taken out while the cell was down may have acknowledged its last write.
        let proxies = proxies.max(self.voters.load(Relaxed));
        let waited =
            self.open_check.lock().expect("nothing panics under this lock").note(check, Instant::now());
        let says_yes = self.watermark.get().watched.is_some_and(|it| it.epoch == history.epoch);
        check::vote(&nodes.chosen, history, Voter { name: self.name, says_yes, proxies, waited }).await
    }
}
