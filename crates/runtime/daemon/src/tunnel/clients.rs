//! The authenticated connections, and which one gives way when there are too many.

use std::collections::HashMap;
use std::hash::Hash;
use std::net::IpAddr;

use tokio::task::AbortHandle;
use wire::CallId;

use crate::tcp::Source;

/// What a call may keep of a full port: for each party, one connection and its successor.
const SHARE_OF_A_CALL: usize = 4;

/// One source may keep this fraction of a full port. Many honest clients may share a NAT.
const SOURCE_DIVISOR: usize = 8;

pub(super) struct Clients {
    most: usize,
    /// Oldest first.
    all: Vec<Client>,
}

struct Client {
    call: CallId,
    source: Source,
    task: AbortHandle,
}

impl Clients {
    pub fn new(most: usize) -> Self {
        Self { most, all: Vec::new() }
    }

    /// Runs the `task` of a new connection. If the port is full, a call or a source with more than its share loses its oldest.
    /// If there is none, the new one is closed, so that no number of credentials can displace an admitted call.
    pub fn spawn(&mut self, call: CallId, from: IpAddr, task: impl Future<Output: Send> + Send + 'static) {
        let task = tokio::spawn(crate::panics::expendable(task)).abort_handle();
        self.all.push(Client { call, source: from.into(), task });
        if self.all.len() > self.most {
            self.all.retain(|it| !it.task.is_finished());
        }
        if self.all.len() > self.most {
            let greedy = self.oldest_beyond(SHARE_OF_A_CALL, |it| it.call);
            let greedy = greedy.or_else(|| self.oldest_beyond(self.most / SOURCE_DIVISOR, |it| it.source));
            self.all.remove(greedy.unwrap_or(self.most)).task.abort();
        }
    }

    /// The place of the oldest connection of the `owner` that has most, if that is more than its `share`.
    fn oldest_beyond<K: Eq + Hash>(&self, share: usize, owner: fn(&Client) -> K) -> Option<usize> {
        let mut counts = HashMap::<K, usize>::new();
        self.all.iter().for_each(|it| *counts.entry(owner(it)).or_default() += 1);
        let most = counts.values().copied().max().filter(|&it| it > share)?;
        self.all.iter().position(|it| counts[&owner(it)] == most)
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use tokio::sync::oneshot;

    use super::*;

    async fn connect(clients: &mut Clients, call: u32, address: u32) -> oneshot::Sender<()> {
        let (ours, theirs) = oneshot::channel();
        clients.spawn(CallId(call.into()), Ipv4Addr::from(address).into(), theirs);
        tokio::task::yield_now().await;
        ours
    }

    #[tokio::test]
    async fn no_flood_displaces_an_admitted_call_and_only_many_calls_from_many_sources_keep_a_new_one_out() {
        for (calls, sources, has_room) in [(5, 200, true), (200, 1, true), (200, 200, false)] {
            let (mut clients, mut flood) = (Clients::new(64), Vec::new());
            let admitted =
                [connect(&mut clients, 1_000, 1_000).await, connect(&mut clients, 1_001, 1_000).await];
            for n in 0..200 {
                flood.push(connect(&mut clients, n % calls, n % sources).await);
            }
            assert!(admitted.iter().all(|it| !it.is_closed()), "{calls} calls from {sources} sources");
            assert_eq!(!connect(&mut clients, 2_000, 2_000).await.is_closed(), has_room);
            assert!(flood.iter().filter(|it| !it.is_closed()).count() <= 62);
        }
    }
}
