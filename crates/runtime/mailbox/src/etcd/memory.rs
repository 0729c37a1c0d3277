//! For how long a call's ledgers are sure to have been kept.
//!
//! That is the `memory_s` under which they were written, which may have been lower than it is now. So the cell keeps the
//! latest call of each value. Earlier versions did not write that, so a proxy also notes beside its mark when its own was raised.

use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;
use tonic::Status;

use super::confirm::Opinions;
use super::contact::Nodes;
use super::proto::{Compare, KeyValue, Operation, Put, Range, Txn};
use super::watermark::Stamp;
use crate::{keys, note};

/// How long a reading of the cell's [`Uses`] is good. No ledger expires so soon after it was written.
const FRESH: Duration = Duration::from_secs(1);

/// Each `memory_s` under which a ledger of the cell was written, with the start of the latest call that had one.
#[derive(Clone, Default)]
pub struct Uses(Vec<(u64, u64)>);

impl Uses {
    /// What goes with each write of ledgers, of calls that began no later than `since`.
    pub fn put(memory_s: u64, since: u64) -> Operation {
        let (key, value) = (keys::memory(memory_s), since.to_be_bytes().to_vec());
        let has_later = Compare::exceeds(key.clone(), value.clone());
        Operation::Txn(Txn::new(Some(has_later), []).or_else([Operation::Put(Put { key, value })]))
    }

    /// The least for a call that began at `since`.
    pub fn of_call(&self, since: u64) -> u64 {
        let during_call = self.0.iter().filter(|(_, used)| since <= used.saturating_add(super::SKEW_S));
        during_call.map(|&(memory_s, _)| memory_s).min().unwrap_or(u64::MAX)
    }
}

/// The last reading of the cell's [`Uses`], and when it was asked for.
#[derive(Default)]
pub struct RecentUses(Mutex<Option<(Instant, Uses)>>);

impl RecentUses {
    /// It has the entries of two nodes, so a damaged one can only add doubt.
    pub async fn get(&self, nodes: &Nodes) -> Result<Uses, Status> {
        let last = self.0.lock().unwrap().clone();
        if let Some((_, uses)) = last.filter(|(asked, _)| asked.elapsed() < FRESH) {
            return Ok(uses);
        }
        let (asked, all) =
            (Instant::now(), Range { end: keys::memory(u64::MAX), ..Range::of(keys::memory(0)) });
        let parse = |it: &KeyValue| (keys::number(&it.key), keys::number(&it.value));
        let mut others = Opinions::ask(&nodes.others, vec![[Some(all.clone())]], Stamp::default());
        let first = nodes.chosen.range(all).await?;
        let second = others.next().await.ok_or(Status::unavailable("no other node answers"))?;
        let both = second.items.iter().flatten().chain([&first]);
        let uses = Uses(both.flat_map(|it| &it.found).map(parse).collect());
        *self.0.lock().unwrap() = Some((asked, uses.clone()));
        Ok(uses)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Memory {
    present_s: u64,
    /// What it was before it was last raised.
    former_s: u64,
    raised: u64,
    /// When it was raised before that, and the least that it had been until then.
    raised_before: u64,
    least_s: u64,
}

impl Memory {
    /// That of a proxy which starts `now` with `present_s`, and has its `mark` there.
    pub fn load(mark: Option<&Path>, present_s: u64, now: u64) -> Self {
        let [last_s, former_s, raised, raised_before, least_s] = mark
            .and_then(|it| note::read(&it.with_extension("memory")))
            .unwrap_or([present_s, u64::MAX, 0, 0, u64::MAX]);
        match last_s < present_s {
            true => Self {
                present_s,
                former_s: last_s,
                raised: now.max(raised),
                raised_before: raised,
                least_s: least_s.min(former_s),
            },
            false => Self { present_s, former_s, raised, raised_before, least_s },
        }
    }

    pub fn save(self, mark: &Path) -> std::io::Result<()> {
        let Self { present_s, former_s, raised, raised_before, least_s } = self;
        note::update(&mark.with_extension("memory"), [present_s, former_s, raised, raised_before, least_s])
    }

    /// For a call that began at `since`.
    pub fn of_call(self, since: u64) -> u64 {
        let was_before = |time| time > 0 && since <= time + super::SKEW_S;
        match (was_before(self.raised_before), was_before(self.raised)) {
            (true, _) => self.least_s.min(self.former_s).min(self.present_s),
            (false, true) => self.former_s.min(self.present_s),
            (false, false) => self.present_s,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_is_judged_by_the_least_memory_that_it_may_have_had() {
        let dir = tempfile::tempdir().unwrap();
        let mark = dir.path().join("cell-0.mark");
        let start = |memory_s, now| {
            let memory = Memory::load(Some(&mark), memory_s, now);
            memory.save(&mark).unwrap();
            [500, 1_500, 2_500, 9_000].map(|since| memory.of_call(since))
        };
        assert_eq!(start(40, 100), [40; 4]);
        assert_eq!(start(70, 1_000), [40, 70, 70, 70]);
        assert_eq!(start(70, 1_800), [40, 70, 70, 70]);
        assert_eq!(start(60, 1_900), [40, 60, 60, 60]);
        assert_eq!(start(90, 2_000), [40, 60, 90, 90]);
    }
}
