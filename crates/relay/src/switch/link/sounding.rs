//! What a gateway's trunks over one link show, taken together.

use trunk::{Quality, Totals};
use wire::Span;

/// A link that is truly short ends with a queue at least this long.
const LONG_QUEUE: Span = Span::from_millis(60);

#[derive(Clone, Copy, Default)]
pub(super) struct Sounding {
    pub totals: Totals,
    /// The longest queue that there may be on the way, there or back.
    pub queue: Span,
    /// The round trip of the trunk that shows it.
    pub rtt: Span,
}

impl Sounding {
    pub fn of(trunks: impl Iterator<Item = Quality> + Clone) -> Self {
        // One that carries little would tell of a queue long after it has gone.
        let most = trunks.clone().map(|trunk| trunk.sent).max().unwrap_or_default();
        let busy = trunks.clone().filter(|trunk| trunk.sent >= most / 4);
        let (queue, rtt) =
            busy.map(|trunk| (trunk.queue.max(trunk.swelling), trunk.rtt)).max().unwrap_or_default();
        Self { totals: trunks.map(|trunk| trunk.totals).sum(), queue, rtt }
    }

    pub fn is_queued(&self) -> bool {
        self.queue >= LONG_QUEUE
    }
}
