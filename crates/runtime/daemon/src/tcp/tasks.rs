//! A bounded set of tasks, one for each connection.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;

use tokio::task::AbortHandle;

use super::Source;

/// The set of tasks. When it is full, the source with most connections loses its oldest. Refusing the new connection
/// instead would let an attacker fill the set and keep everyone else out.
pub(crate) struct BoundedTasks {
    most: usize,
    /// Oldest first.
    tasks: VecDeque<(Source, AbortHandle)>,
}

impl BoundedTasks {
    pub fn new(most: usize) -> Self {
        Self { most, tasks: VecDeque::new() }
    }

    /// Runs `task`, for a connection from `from`, on the current runtime.
    pub fn spawn(&mut self, from: IpAddr, task: impl Future<Output: Send> + Send + 'static) {
        if self.tasks.len() >= self.most {
            self.tasks.retain(|(_, task)| !task.is_finished());
        }
        if self.tasks.len() >= self.most {
            self.evict();
        }
        self.tasks.push_back((from.into(), tokio::spawn(crate::panics::expendable(task)).abort_handle()));
    }

    /// Ends the oldest task of the source that has most.
    pub fn evict(&mut self) -> Option<()> {
        self.tasks.retain(|(_, task)| !task.is_finished());
        let mut counts = HashMap::<Source, usize>::new();
        self.tasks.iter().for_each(|(source, _)| *counts.entry(*source).or_default() += 1);
        let most = *counts.values().max()?;
        let oldest = self.tasks.iter().position(|(source, _)| counts[source] == most)?;
        self.tasks.remove(oldest).map(|(_, task)| task.abort())
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn a_flood_from_one_network_evicts_only_its_own_connections() {
        let mut tasks = BoundedTasks::new(3);
        let connections = ["192.0.2.1", "2001:db8::1", "2001:db8::2", "2001:db8::3", "192.0.2.2"].map(|ip| {
            let (ours, theirs) = oneshot::channel::<()>();
            tasks.spawn(ip.parse().unwrap(), theirs);
            ours
        });
        tokio::task::yield_now().await;
        assert_eq!(connections.map(|it| !it.is_closed()), [true, false, false, true, true]);
    }
}
