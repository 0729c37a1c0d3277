//! What a gate tells the others about itself.

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::node::Start;
use super::plan::Disk;
use super::wal::Log;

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
    /// Whether etcd has exited by itself again and again, so that its database is taken to be damaged. A store
    /// also says so to keep an earlier gate from standing down.
    #[serde(default)]
    pub is_unfit: bool,
    /// Whether its version lends the whole log of such a disk, and copies it from another.
    #[serde(default)]
    pub can_salvage: bool,
    /// Whether it has left the gate, and is fetching what it needs before it can take part in an election.
    #[serde(default)]
    pub copying: bool,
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
    pub uptime_ms: Option<u64>,
    /// What gates of earlier versions are told while it waits. There is none unless its last look found all three waiting.
    #[serde(skip)]
    pub decision: Option<Decision>,
    /// The truth, if `history`, `is_stale` or the log in `phase` is disguised for those gates. It is set only on the wire.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub undisguised: Option<(u64, bool, Phase)>,
    /// Whether its disk [may be a backup](super::age), and it has not served since.
    #[serde(default)]
    pub is_stale: bool,
    /// Whether its file system is nearly full.
    #[serde(default)]
    pub is_short_of_space: bool,
    /// Whether its database may have come as a snapshot, with no sign since that all three are the same.
    #[serde(default)]
    pub is_copy: bool,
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

/// What a waiting gate has decided to show to gates of earlier versions, beside the two disks that it saw.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Decision {
    pub disguise: Option<Disguise>,
    /// When it lapses, if other disks could make it wrong. A paused gate's port answers before that gate looks again.
    pub until: Option<Instant>,
}

/// A way to make a gate of an earlier version come to the right plan.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Disguise {
    /// It leaves the log out.
    NoLog,
    /// The same, but the disk still counts as one that is no backup.
    EarlierHistory,
    /// It takes a disk that may be a backup for one that is not.
    Fresh,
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
    /// When that begins by the latest of the three clocks, if the other two are well behind it. Otherwise 0.
    #[serde(default)]
    pub latest_start: u64,
    /// Whether that begins with a loss.
    #[serde(default)]
    pub is_loss: bool,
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
    /// What goes on the wire `now`.
    ///
    /// No version hosts until two polls give the same reports. So while there is no decision, no two are alike. Those gates
    /// still see that this one waits, and so come to the gate themselves.
    pub fn told_at(mut self, now: Instant) -> Self {
        let truth = (self.history, self.is_stale, self.phase.clone());
        let Phase::Waiting { log: shown @ Some(_), .. } = &mut self.phase else { return self };
        match self.decision.filter(|it| it.until.is_none_or(|until| now < until)).map(|it| it.disguise) {
            None => shown.iter_mut().for_each(|log| _ = log.strangers.insert(rand::random())),
            Some(None) => return self,
            Some(Some(Disguise::EarlierHistory)) if self.history > 0 => self.history -= 1,
            Some(Some(Disguise::EarlierHistory | Disguise::NoLog)) => *shown = None,
            Some(Some(Disguise::Fresh)) => self.is_stale = false,
        }
        Self { undisguised: Some(truth), ..self }
    }

    /// The report that a gate has [told](Self::told_at) as this one.
    pub fn without_disguise(mut self) -> Self {
        if let Some(truth) = self.undisguised.take() {
            (self.history, self.is_stale, self.phase) = truth;
        }
        self
    }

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
        Disk { log: self.log(), history: self.history, is_unfit: self.is_unfit }
    }

    /// Whether it last left the gate as the host.
    pub fn is_host(&self) -> bool {
        matches!(self.phase, Phase::Inside { invitation: Some(_) })
    }

    /// Whether it lends its log beyond what that knows to be committed: etcd can't start from it, and it waits or hosts.
    pub fn lends_all(&self) -> bool {
        self.is_unfit && (self.visit().is_some() || self.is_host())
    }

    /// The latest history, and commit index, that it has seen the cell of `log` reach.
    pub fn furthest(&self, log: Option<&Log>) -> (u64, u64) {
        let is_of_cell = |note: &&[u64; 3]| log.is_some_and(|log| log.cluster == note[0]);
        let notes = self.progress.iter().filter(is_of_cell).map(|note| (note[1], note[2]));
        notes.fold(self.witnessed, Ord::max)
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
