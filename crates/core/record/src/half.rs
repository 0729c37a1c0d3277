//! Release `61ee3f41` sent a leg's last stretch to two other relays, as *half* of a record, and those kept some on disk
//! across a restart. This is the only reader of that form.

use serde::{Deserialize, Serialize};
use wire::access::Epoch;
use wire::reception::Reception;
use wire::{Directory, Leg};

use super::Stretch;
use crate::Ending;
use crate::History;

/// The longest for which that release waited for a silent party.
const LONGEST_WAIT_MS: u32 = 30_000;

/// The fields that a stretch needs. Those after them are skipped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Half {
    leg: Leg,
    epoch: Epoch,
    peer_epoch: Option<Epoch>,
    ending: Ending,
    ended: u64,
    history: History,
    at_party: Option<Reception>,
    /// It is the second of the two copies.
    pub is_spare: bool,
}

impl Half {
    /// The same in today's form.
    pub fn stretch(&self, directory: &Directory) -> Stretch {
        let Self { leg, epoch, ending, ended, ref history, at_party, .. } = *self;
        let idle_ms = Some(history.from_party.0.final_silence_ms).filter(|&it| it != u32::MAX);
        Stretch {
            gone_ms: idle_ms.filter(|_| ending == Ending::Vanished).unwrap_or(0).min(LONGEST_WAIT_MS),
            idle_ms,
            missed_at_edge_ms: history.for_party.0.final_silence_ms,
            at_party,
            ..Stretch::of_history(leg, epoch, history, (ending, ended), directory)
        }
    }
}
