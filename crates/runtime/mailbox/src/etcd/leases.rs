//! Expiry in etcd: keys that are written at about the same time share a lease.
//!
//! A lease is never renewed. It accepts keys during a short window, and its TTL is their lifetime plus that window.
//! Only durations are involved, on monotonic clocks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::Instant;
use tonic::Status;

use super::Client;
use crate::Limits;
use crate::job::REQUEST_TIMEOUT;

/// Most keys on one lease. etcd deletes them in one step and takes no writes meanwhile: 300,000 stall it for 3 s.
const MAX_KEYS: usize = 2_000;

/// A lease accepts keys for 1/16 of their lifetime, so a key may be kept that much too long.
const WINDOWS_IN_A_LIFETIME: u32 = 16;

/// The leases for fragments and for ledgers, for each lifetime of a token.
pub struct LeasePool {
    limits: Limits,
    by_token_s: Mutex<BTreeMap<u64, Arc<[Leases; 2]>>>,
}

impl LeasePool {
    pub fn new(limits: Limits) -> Self {
        Self { limits, by_token_s: Mutex::default() }
    }

    /// A lease for so many `fragments` and one for so many `ledgers`, of senders whose tokens last `token_s`.
    pub async fn take(
        &self,
        client: &Client,
        token_s: u64,
        [fragments, ledgers]: [usize; 2],
    ) -> Result<[Lease; 2], Status> {
        let limits = self.limits.outlasting(token_s);
        let new = || Arc::new([Leases::for_fragments(limits), Leases::for_ledgers(limits)]);
        let leases = self.by_token_s.lock().await.entry(token_s).or_insert_with(new).clone();
        tokio::try_join!(leases[0].take(client, fragments), leases[1].take(client, ledgers)).map(Into::into)
    }

    /// Discards the open leases, after the cell has reported one unknown.
    pub async fn forget(&self) {
        self.by_token_s.lock().await.clear();
    }
}

/// Hands out leases for keys that must live for one given time.
struct Leases {
    lifetime: Duration,
    window: Duration,
    open: Mutex<Option<(Lease, usize)>>,
}

#[derive(Clone, Copy)]
pub struct Lease {
    pub id: i64,
    /// The lease accepts no keys after this.
    closes: Instant,
}

impl Lease {
    /// Whether a key acknowledged now gets its full lifetime. It doesn't if the proxy stalled meanwhile.
    pub fn is_fresh(self) -> bool {
        Instant::now() < self.closes + REQUEST_TIMEOUT
    }
}

impl Leases {
    pub fn for_fragments(limits: Limits) -> Self {
        let lifetime = limits.fragment_lifetime();
        Self {
            lifetime,
            window: (lifetime / WINDOWS_IN_A_LIFETIME).max(Duration::from_secs(1)),
            open: Mutex::default(),
        }
    }

    /// Leases for ledgers. A fragment may be kept one window too long, so its ledger's lifetime is extended by as much.
    pub fn for_ledgers(limits: Limits) -> Self {
        let fragments = Self::for_fragments(limits);
        Self { lifetime: limits.ledger_lifetime() + fragments.window, ..fragments }
    }

    /// A lease that can take `keys`.
    pub async fn take(&self, client: &Client, keys: usize) -> Result<Lease, Status> {
        let mut open = self.open.lock().await;
        if let Some((lease, taken)) = &mut *open
            && *taken + keys <= MAX_KEYS
            && Instant::now() < lease.closes
        {
            *taken += keys;
            return Ok(*lease);
        }
        let closes = Instant::now() + self.window;
        let lease = Lease { id: client.grant(self.lifetime + self.window + REQUEST_TIMEOUT).await?, closes };
        *open = Some((lease, keys));
        Ok(lease)
    }
}
