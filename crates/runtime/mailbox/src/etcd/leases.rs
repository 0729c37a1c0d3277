//! Expiry in etcd: keys that are written at about the same time share a lease.
//!
//! A lease is never renewed. It takes keys for a short while, and is granted for that much longer
//! than they must live. Only durations are involved, on monotonic clocks.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::Instant;
use tonic::Status;

use super::Client;
use crate::Limits;
use crate::job::PATIENCE;

/// etcd deletes a lease's keys in one step, and takes no writes meanwhile: 300,000 stall it for 3 s.
const MAX_KEYS: usize = 2_000;

/// A lease takes keys for this fraction of their lifetime, which is how much too long they may be kept.
const WINDOWS_IN_A_LIFETIME: u32 = 16;

/// Hands out leases for keys that must live for one given time.
pub struct Leases {
    lifetime: Duration,
    window: Duration,
    open: Mutex<Option<(Lease, usize)>>,
}

#[derive(Clone, Copy)]
pub struct Lease {
    pub id: i64,
    /// It takes no keys after this.
    closes: Instant,
}

impl Lease {
    /// Whether a key acknowledged now gets its full lifetime. It doesn't if the proxy stalled meanwhile.
    pub fn is_fresh(self) -> bool {
        Instant::now() < self.closes + PATIENCE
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

    /// A fragment can outstay its lifetime by a window, and its ledger must outlast it all the same.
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
        let lease = Lease { id: client.grant(self.lifetime + self.window + PATIENCE).await?, closes };
        *open = Some((lease, keys));
        Ok(lease)
    }

    /// Gives up the open lease, which the cell doesn't know.
    pub async fn forget(&self) {
        *self.open.lock().await = None;
    }
}
