//! How a stock client has answered its edge's challenges. Its own reports are encrypted, so this is the only evidence of
//! its downlink. A challenge crosses that, and its echo crosses the uplink.

use serde::{Deserialize, Serialize};

use super::millis;
use crate::{Instant, Span};

/// Challenges that are missed in a row show an outage if there are so many, and they were at most this far apart.
const OUTAGE: (u32, Span) = (3, Span::from_millis(200));

/// The challenges whose fate is known. One is missed only once a later one is answered, so a party that leaves misses none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Echoes {
    /// Those that were answered.
    pub answered: u32,
    /// Those that were not.
    pub missed: u32,
    /// The longest time from the first to the last of several that were missed in a row.
    pub worst_outage_ms: u32,
    /// The most by which an echo was slower than the quickest.
    pub worst_delay_ms: u32,
}

impl Echoes {
    /// Of one echo, with this `delay` beyond the least RTT. The challenges that it has `skipped` began to be sent
    /// `since_first` before its own.
    pub fn of_one(skipped: u32, since_first: Span, delay: Span) -> Self {
        let apart = since_first / u64::from(skipped.max(1));
        let is_outage = skipped >= OUTAGE.0 && apart <= OUTAGE.1;
        Self {
            answered: 1,
            missed: skipped,
            worst_outage_ms: if is_outage { millis(since_first - apart) } else { 0 },
            worst_delay_ms: millis(delay),
        }
    }

    /// Of challenges that were `sent` then, and whose echoes are overdue. They may yet be counted, so this has only their outage.
    pub fn of_overdue(sent: impl Iterator<Item = Instant>) -> Self {
        let (count, first, last) = sent
            .fold((0, Instant::NEVER, Instant(0)), |(count, first, _), it| (count + 1, it.min(first), it));
        let is_outage = count >= OUTAGE.0 && last - first <= OUTAGE.1 * u64::from(count - 1);
        Self { worst_outage_ms: if is_outage { millis(last - first) } else { 0 }, ..Self::default() }
    }

    /// Whether it shows nothing.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// The total of this period and a `later` one.
    pub fn then(self, later: Self) -> Self {
        Self {
            answered: self.answered.saturating_add(later.answered),
            missed: self.missed.saturating_add(later.missed),
            worst_outage_ms: self.worst_outage_ms.max(later.worst_outage_ms),
            worst_delay_ms: self.worst_delay_ms.max(later.worst_delay_ms),
        }
    }
}

#[test]
fn only_close_challenges_that_are_missed_in_a_row_show_an_outage() {
    let outage = |skipped, since_first_ms| {
        let echoes = Echoes::of_one(skipped, Span::from_millis(since_first_ms), Span::ZERO);
        assert_eq!((echoes.answered, echoes.missed), (1, skipped));
        echoes.worst_outage_ms
    };
    assert_eq!([outage(0, 0), outage(2, 300), outage(3, 6_000), outage(5, 500)], [0, 0, 0, 400]);
}
