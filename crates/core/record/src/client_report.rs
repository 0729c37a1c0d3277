//! What a WebRTC party says that it has received. It is the only meter behind that party's downlink.
//!
//! A client can say anything. So its report is evidence about its own downlink and nothing else, and counts only for
//! packets that its edges passed on. See journal/decisions/operations/a-clients-own-report.md.

use serde::{Deserialize, Serialize};
use wire::reception::{Reception, Tally};

use crate::Downlink;

/// How many loads of one party a stretch keeps reports of.
const MOST_LOADS: usize = 8;

/// A client reports each second, and misses what comes while it connects. So a report covers a call if it lacks no more
/// than so many packets of audio, or this share of them.
const MAY_LACK: (u32, f64) = (150, 0.1);

/// A browser's `packetsReceived` and `packetsLost`, over all streams of one kind. They count from end to end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Packets {
    /// Those that came.
    pub received: u32,
    /// Those that did not.
    pub lost: u32,
}

/// A party's counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reported {
    /// Of audio.
    pub audio: Packets,
    /// Of video.
    pub video: Packets,
}

/// The counts of one load of a page, or one run of an app, since it joined. So a report that is lost or repeated does no harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientReport {
    /// A number that the load has drawn.
    pub load: u32,
    /// Its counts.
    pub packets: Reported,
}

/// The latest report of each of a party's longest loads.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ClientReports(Vec<ClientReport>);

impl ClientReports {
    /// Whether the party has said nothing.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes a report. The result does not depend on their order.
    pub fn note(&mut self, report: ClientReport) {
        match self.0.iter_mut().find(|it| it.load == report.load) {
            Some(known) => known.packets = known.packets.max(report.packets),
            None => {
                self.0.reserve_exact(1);
                self.0.push(report);
            }
        }
        self.0.sort_unstable_by_key(|it| std::cmp::Reverse((it.packets, it.load)));
        self.0.truncate(MOST_LOADS);
    }

    /// All that several edges were told.
    pub(super) fn merged<'a>(all: impl Iterator<Item = &'a Self>) -> Self {
        let mut loads = Self::default();
        all.flat_map(|it| &it.0).for_each(|&it| loads.note(it));
        loads
    }

    /// Whether the party says that it was loaded more than once.
    pub(super) fn has_reloaded(&self) -> bool {
        self.0.len() > 1
    }

    /// The sum over the loads.
    pub(super) fn total(&self) -> Option<Reported> {
        let add = |a: Reported, b: Reported| Reported {
            audio: a.audio.plus(b.audio),
            video: a.video.plus(b.video),
        };
        self.0.iter().map(|it| it.packets).reduce(add)
    }
}

impl Packets {
    fn all(self) -> u32 {
        self.received.saturating_add(self.lost)
    }

    fn plus(self, other: Self) -> Self {
        Self {
            received: self.received.saturating_add(other.received),
            lost: self.lost.saturating_add(other.lost),
        }
    }

    /// The harm of its loss, as [`Reception::harm`] counts that.
    fn harm(self, edge: Tally) -> f32 {
        self.lost as f32 / edge.least_unusable_loss() as f32
    }

    /// Whether the loss beyond that at `edge` made a stream unusable. If most of it came earlier, the client's word alone
    /// would tip the blame to others.
    fn downlink(self, edge: Tally) -> Downlink {
        let whole = if self.all() > edge.received.saturating_add(edge.lost) {
            Tally { received: self.received, lost: self.lost, ..edge }
        } else {
            edge
        };
        match self.lost.saturating_sub(edge.lost) {
            own if own == 0 || self.lost < whole.least_unusable_loss() => Downlink::Unsuspected,
            own if own > edge.lost => Downlink::Unusable,
            _ => Downlink::InDoubt,
        }
    }
}

impl Reported {
    /// These counts, cut down to what is possible if the party's `edges` counted all that they passed on: no more can have
    /// come, and what came was not lost. Edges only guess a packet's kind, so the bound is that of both kinds together.
    pub(super) fn within(self, edges: Reception) -> Self {
        let passed = edges.audio.received.saturating_add(edges.video.received);
        let missing = passed.saturating_sub(self.audio.plus(self.video).received);
        let cut = |it: Packets, edge: Tally| Packets {
            received: it.received.min(passed),
            lost: it.lost.min(edge.lost.saturating_add(missing)),
        };
        Self { audio: cut(self.audio, edges.audio), video: cut(self.video, edges.video) }
    }

    /// Whether it tells of nearly all that the party's `edges` had.
    pub(super) fn covers(self, edges: Reception) -> bool {
        let all = edges.audio.received.saturating_add(edges.audio.lost);
        let lacks = all.saturating_sub(self.audio.all());
        self.audio.all() > 0 && (lacks <= MAY_LACK.0 || f64::from(lacks) <= MAY_LACK.1 * f64::from(all))
    }

    /// Whether the downlink added more harm than all that had been done by the party's `edges`.
    pub(super) fn has_most_harm(self, edges: Reception) -> bool {
        self.audio.harm(edges.audio).max(self.video.harm(edges.video)) > 2.0 * edges.harm()
    }

    /// The verdict on the downlink behind those `edges`, by its loss.
    pub(super) fn downlink(self, edges: Reception) -> Downlink {
        self.audio.downlink(edges.audio).max(self.video.downlink(edges.video))
    }
}
