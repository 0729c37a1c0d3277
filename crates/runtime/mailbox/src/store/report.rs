//! What a gate tells the others about itself. Gates of earlier releases read it too, so a new field needs a default.

use serde::{Deserialize, Serialize};

use super::node::Start;
use super::plan::{Disk, Fitness};
use super::wal::Log;

/// A commit index that no log reaches. See [`Report::warn_earlier_gates`].
const BEYOND_ANY_LOG: u64 = u64::MAX;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub cell: String,
    /// The node's index in the cell.
    pub place: usize,
    /// Whether it has a witness file.
    pub witness: bool,
    /// Whether it has begun to rejoin as a learner, and has not served since. Only a hint.
    pub rejoining: bool,
    /// Whether its disk has a log that it could not read, and that `phase` therefore omits.
    #[serde(default)]
    pub unreadable: bool,
    /// Whether etcd can't start from its disk as it is: it has `exits`, or its database is ahead of its log or of its index.
    /// A disk that was outvoted says so too, and so does [a slow one](Self::should_stand_back).
    #[serde(default)]
    pub is_unfit: bool,
    /// How often its etcd has exited by itself since it last started.
    #[serde(default)]
    pub exits: u32,
    /// Whether its disk was slow as it came to the gate.
    #[serde(default)]
    pub is_slow: bool,
    /// Whether its disk is [marked as new](super::Config::mark_as_new).
    #[serde(default)]
    pub is_new: bool,
    /// Whether it keeps a disk [aside](super::aside).
    #[serde(default)]
    pub has_disk_aside: bool,
    /// Whether it has left the gate, and is fetching what it needs before it can take part in an election.
    #[serde(default)]
    pub copying: bool,
    /// Whether its etcd runs, and it has yet to have the cell record what their cold start has shown.
    #[serde(default)]
    pub is_recording: bool,
    /// The history that its disk is of.
    #[serde(default)]
    pub history: u64,
    /// Whether it knows of a loss that the cell may not have recorded.
    #[serde(default)]
    pub is_loss_untold: bool,
    /// The history and the commit index in its witness file.
    #[serde(default)]
    pub witnessed: (u64, u64),
    /// The same from its other notes, each after the identifier of the cell that it is about.
    #[serde(default)]
    pub progress: Vec<[u64; 3]>,
    /// Its wall clock while it waits, in seconds since 1970.
    #[serde(default)]
    pub clock: u64,
    /// Its monotonic clock, as it answers.
    #[serde(default)]
    pub uptime_ms: u64,
    /// Whether nothing in memory shows that its disk is as its etcd left it.
    #[serde(default, rename = "is_stale")]
    pub may_be_backup: bool,
    /// Whether its file system is nearly full.
    #[serde(default)]
    pub is_short_of_space: bool,
    /// Whether its database may have come as a snapshot, with no sign since that all three are the same.
    #[serde(default)]
    pub is_copy: bool,
    /// Whether its database was [found to differ from both others](super::outvoted), and stays.
    #[serde(default)]
    pub is_outvoted: bool,
    /// How long a sync of its etcd's log has lately taken.
    #[serde(default)]
    pub sync_ms: Option<u64>,
    pub phase: Phase,
    pub store_status: StoreStatus,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Phase {
    /// etcd may be running.
    Inside { invitation: Option<Invitation> },
    /// etcd is stopped, and its disk holds `log`. `visit` is a random number, new each time the node starts to wait.
    Waiting { visit: u64, log: Option<Log> },
}

/// The host's permission for one waiting node to start with it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Invitation {
    /// The guest's visit. The invitation is not valid for a later visit, when the disk may have changed.
    pub visit: u64,
    pub start: Start,
    /// The history that the two start in.
    #[serde(default)]
    pub history: u64,
    /// Whether that begins with a loss.
    #[serde(default)]
    pub is_loss: bool,
    /// Whether the proxies must [check](crate::etcd::check) the cell before it answers callers.
    #[serde(default)]
    pub is_unchecked: bool,
}

/// The status of a store node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreStatus {
    /// It is a voter, knows a leader, and answers reads.
    pub serving: bool,
    /// It is the leader.
    pub leader: bool,
    /// The size of its database file.
    pub bytes: u64,
    /// How much of that is in use.
    pub used_bytes: u64,
}

impl Report {
    /// Its visit, if it is waiting.
    pub fn visit(&self) -> Option<u64> {
        match self.phase {
            Phase::Waiting { visit, .. } => Some(visit),
            Phase::Inside { .. } => None,
        }
    }

    pub fn log(&self) -> Option<&Log> {
        match &self.phase {
            Phase::Waiting { log, .. } => log.as_ref(),
            Phase::Inside { .. } => None,
        }
    }

    pub fn disk(&self) -> Disk<'_> {
        let is_ahead = self.exits == 0 && self.log().is_some_and(Log::is_overtaken);
        let fitness = match (self.is_unfit, is_ahead) {
            (false, _) => Fitness::Fit,
            (true, true) => Fitness::NeedsPadding,
            (true, false) => Fitness::Failed(self.exits),
        };
        Disk { log: self.log(), history: self.history, fitness }
    }

    /// Whether its disk is slow, and both `others` can start without it. A cold start takes its host and guest a hundred syncs.
    pub fn should_stand_back(&self, others: &[Self; 2]) -> bool {
        let is_peer = |log: &Log| {
            log.voters.contains(&log.member) && self.log().is_some_and(|own| own.voters == log.voters)
        };
        let will_do = |it: &Self| {
            !it.is_slow && !it.is_unfit && it.history == self.history && it.log().is_some_and(is_peer)
        };
        self.is_slow && others.iter().all(will_do)
    }

    /// Whether it lends its log beyond what that knows to be committed: etcd can't start from it, and it waits.
    pub fn lends_all(&self) -> bool {
        self.is_unfit && self.visit().is_some()
    }

    /// The latest history, and commit index, that it has seen the cell of `log` reach.
    pub fn furthest(&self, log: Option<&Log>) -> (u64, u64) {
        let is_of_cell = |note: &&[u64; 3]| log.is_some_and(|log| log.cluster == note[0]);
        let notes = self.progress.iter().filter(is_of_cell).map(|note| (note[1], note[2]));
        notes.filter(|&(_, index)| index != BEYOND_ANY_LOG).fold(self.witnessed, Ord::max)
    }

    /// Has a host of 0.2.0 record a loss, if the database beside this `log` has a wrong index. That host's own copy may
    /// have the same tear, which it can't see. It takes a note that is ahead of its log for a loss.
    pub fn warn_earlier_gates(&mut self, log: &Log) {
        if log.has_wrong_index && self.may_be_backup {
            self.progress.push([log.cluster, self.history, BEYOND_ANY_LOG]);
        }
    }

    /// Whether it founded the cell, and has not waited at the gate since.
    pub fn is_founder(&self) -> bool {
        matches!(self.phase, Phase::Inside { invitation: Some(Invitation { start: Start::Found(_), .. }) })
    }

    /// Its invitation to `visit`, if there is one.
    pub fn invites(&self, visit: u64) -> Option<Invitation> {
        match self.phase {
            Phase::Inside { invitation: Some(invitation) } if invitation.visit == visit => Some(invitation),
            _ => None,
        }
    }
}
