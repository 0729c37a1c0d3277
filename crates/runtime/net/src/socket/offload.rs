//! The destinations to which datagrams must go singly, and not in runs (GSO).
//!
//! A run needs a device that computes checksums. Older kernels refuse one on any other device, with EIO. Newer ones take it,
//! but spoil the checksum of each of its datagrams if this host's NAT rewrites it. Single datagrams pass, so no probe shows
//! that loss. A thread follows the kernel's routes, since a tunnel may come up at any time.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::RangeInclusive;
use std::os::fd::AsFd;
use std::sync::{Arc, Once};
use std::time::Duration;

use parking_lot::RwLock;

use crate::Waiter;
use crate::host::{device, netlink, routes};

/// The least and the most time between two readings of the kernel's tables.
const INTERVAL: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(60));

/// There is none on most hosts.
static LATEST: RwLock<Option<Arc<WithoutOffload>>> = RwLock::new(None);

/// The prefixes of all routes by a device that computes no checksums, even where another route wins.
#[derive(Debug, PartialEq, Eq)]
pub struct WithoutOffload(Vec<RangeInclusive<IpAddr>>);

impl WithoutOffload {
    /// Begins to follow the routes, unless this process does already.
    pub fn follow() {
        static BEGUN: Once = Once::new();
        BEGUN.call_once(|| {
            let changes = netlink::subscribe(&[netlink::DEVICES, netlink::ROUTES]);
            publish(Self::read());
            let thread = std::thread::Builder::new().name("offload".into());
            if let Err(error) = changes.and_then(|changes| thread.spawn(move || keep_up(&changes))) {
                publish(Err(error));
            }
        });
    }

    pub fn latest() -> Option<Arc<Self>> {
        LATEST.read().clone()
    }

    pub fn contains(&self, to: IpAddr) -> bool {
        let to = to.to_canonical();
        !to.is_loopback() && self.0.iter().any(|prefix| prefix.contains(&to))
    }

    fn read() -> io::Result<Self> {
        let devices = device::without_checksum_offload()?;
        let prefixes = if devices.is_empty() { Vec::new() } else { netlink::prefixes_by(&devices)? };
        Ok(Self(prefixes.into_iter().map(routes::range).collect()))
    }

    fn everywhere() -> Self {
        Self(
            [Ipv4Addr::UNSPECIFIED.into(), Ipv6Addr::UNSPECIFIED.into()]
                .map(|ip| routes::range((ip, 0)))
                .into(),
        )
    }
}

fn keep_up(changes: &netlink_sys::Socket) {
    loop {
        Waiter::new([changes.as_fd()]).wait(INTERVAL.1);
        while changes.recv(&mut [0], 0).is_ok() {}
        publish(WithoutOffload::read());
        std::thread::sleep(INTERVAL.0);
    }
}

/// Puts a reading in force, and logs it if it is news.
fn publish(reading: io::Result<WithoutOffload>) {
    let error = reading.as_ref().err().map(ToString::to_string);
    let next = Some(reading.unwrap_or_else(|_| WithoutOffload::everywhere()))
        .filter(|it| !it.0.is_empty())
        .map(Arc::new);
    if std::mem::replace(&mut *LATEST.write(), next.clone()) == next {
        return;
    }
    match (error, next) {
        (Some(error), _) => {
            tracing::warn!(error, "cannot read the routes, so datagrams go singly, which takes more CPU time")
        }
        (None, Some(it)) => tracing::info!(
            routes = it.0.len(),
            "datagrams go singly on routes whose device computes no checksums; `ethtool -K DEVICE tx on` may save CPU time"
        ),
        (None, None) => {}
    }
}
