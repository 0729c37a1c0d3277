//! A recorded last mile, in the format of Mahimahi (Netravali et al., USENIX ATC 2015).

use std::path::Path;

use serde::{Deserialize, Serialize};
use wire::{Rate, Span};

use crate::error::{Key, Mistake};

/// The bytes that one line of a trace may deliver.
const OPPORTUNITY: u64 = 1_500;

/// The times, in milliseconds and in order, of the chances to deliver. It begins again at the last one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trace(Vec<u32>);

impl Trace {
    pub(crate) fn read(path: &Path, key: &Key) -> Result<Self, Mistake> {
        let remedy =
            "put NAME.up and NAME.down beside the scenario, with a time in ms on each line, in order";
        let wrong = |problem: String| key.mistake(format!("{}: {problem}", path.display()), remedy);
        let text = std::fs::read_to_string(path).map_err(|error| wrong(error.to_string()))?;
        let mut times = Vec::new();
        for (number, line) in
            (1..).zip(text.trim_start_matches('\u{feff}').lines()).filter(|(_, line)| !line.trim().is_empty())
        {
            let time = line.trim().parse().ok().filter(|time| times.last().is_none_or(|last| last <= time));
            times.push(time.ok_or_else(|| wrong(format!("line {number} is not the next time")))?);
        }
        if times.last().is_none_or(|&last| last == 0) {
            return Err(wrong("it lasts no time".into()));
        }
        Ok(Self(times))
    }

    /// Its rate over one whole round.
    pub fn mean(&self) -> Rate {
        Rate::of(self.0.len() as u64 * OPPORTUNITY, self.period())
    }

    pub(crate) fn bytes_before(&self, position: Span) -> u64 {
        let Some(last) = position.0.checked_sub(1) else { return 0 };
        let (rounds, rest) = (last / self.period().0, Span(last % self.period().0));
        let in_this_round = self.0.partition_point(|&time| Span::from_millis(time.into()) <= rest);
        (rounds * self.0.len() as u64 + in_this_round as u64) * OPPORTUNITY
    }

    pub(crate) fn position_of(&self, bytes: u64) -> Span {
        let (line, lines) = (bytes.saturating_sub(1) / OPPORTUNITY, self.0.len() as u64);
        self.period() * (line / lines) + Span::from_millis(self.0[(line % lines) as usize].into())
    }

    fn period(&self) -> Span {
        Span::from_millis(self.0[self.0.len() - 1].into())
    }
}
