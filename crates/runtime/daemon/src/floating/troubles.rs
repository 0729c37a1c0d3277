//! Logs what keeps a floating address from being served, once when it has lasted and once when it is over.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use floating::Status;
use tracing::{info, warn};

/// A trouble that is over sooner is a stall, or a move.
const LASTING: Duration = Duration::from_secs(1);

/// Each trouble that is current, with when it began, unless it has been logged.
#[derive(Default)]
pub(super) struct Troubles(BTreeMap<String, Option<Instant>>);

impl Troubles {
    pub fn log(&mut self, now: Instant, addresses: &[Status], problem: Option<String>) {
        let routers = addresses.iter().flat_map(|it| &it.silent_routers);
        let unheld = addresses.iter().filter(|it| it.holder.is_none());
        let current = routers
            .map(|it| format!("the probes of floating addresses do not come back through the router {it}"))
            .chain(unheld.map(|it| format!("no relay is known to hold {}", it.floating)))
            .chain(problem);
        let mut former = std::mem::take(&mut self.0);
        for trouble in current {
            self.0.entry(trouble).or_insert_with_key(|it| former.remove(it).unwrap_or(Some(now)));
        }
        for (trouble, since) in &mut self.0 {
            if since.take_if(|since| now >= *since + LASTING).is_some() {
                warn!("{trouble}");
            }
        }
        former.iter().filter(|it| it.1.is_none()).for_each(|(trouble, _)| info!("no longer true: {trouble}"));
    }
}
