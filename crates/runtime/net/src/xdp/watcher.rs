//! The thread that keeps the XDP program's addresses and the lanes' routes the same as the kernel's.

use std::io;
use std::net::IpAddr;
use std::os::fd::AsFd;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;

use super::program::Program;
use crate::Waiter;
use crate::host::device::Device;
use crate::host::netlink;
use crate::host::routes::{Facts, Routes};

/// The least and the most time between two readings of the kernel's tables.
const INTERVAL: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(5));

/// A lane's view of the routes. The thread ends, and the program is detached, when the last of these is dropped.
#[derive(Clone)]
pub struct Watcher {
    shared: Arc<Shared>,
    routes: Arc<Routes>,
}

struct Shared {
    device: Device,
    listen: IpAddr,
    program: Mutex<Program>,
    latest: Mutex<Arc<Routes>>,
}

impl Watcher {
    pub fn start(device: Device, listen: IpAddr, program: Program) -> io::Result<Self> {
        let shared = Arc::new(Shared { device, listen, program: program.into(), latest: Mutex::default() });
        let (changes, weak) = (
            netlink::subscribe(&[
                netlink::DEVICES,
                netlink::ADDRESSES,
                netlink::ROUTES,
                netlink::NEIGHBOURS,
            ])?,
            Arc::downgrade(&shared),
        );
        std::thread::Builder::new().name("routes".into()).spawn(move || follow(&changes, &weak))?;
        Ok(Self { shared, routes: Arc::default() })
    }

    /// The latest routes that can be had without waiting.
    pub fn routes(&mut self) -> Arc<Routes> {
        if let Some(latest) = self.shared.latest.try_lock() {
            self.routes.clone_from(&latest);
        }
        self.routes.clone()
    }
}

impl Shared {
    fn read(&self) -> io::Result<Routes> {
        let (device, addresses) = (&self.device, self.device.addresses(self.listen)?);
        self.program.lock().attach(addresses.clone())?;
        let (routes, neighbours) = (netlink::routes(device.index)?, netlink::neighbours(device.index)?);
        Ok(Routes::new(Facts { routes, neighbours, addresses, own_mac: device.mac()?, mtu: device.mtu()? }))
    }
}

fn follow(changes: &netlink_sys::Socket, shared: &Weak<Shared>) {
    let mut was_failing = false;
    while let Some(shared) = shared.upgrade() {
        let routes = shared.read();
        if let (false, Err(error)) = (std::mem::replace(&mut was_failing, routes.is_err()), &routes) {
            tracing::warn!(%error, "cannot read the routes, so output goes through sockets and not AF_XDP");
        }
        *shared.latest.lock() = Arc::new(routes.unwrap_or_default());
        drop(shared);
        std::thread::sleep(if was_failing { INTERVAL.1 } else { INTERVAL.0 });
        Waiter::new([changes.as_fd()]).wait(INTERVAL.1);
        while changes.recv(&mut [0], 0).is_ok() {}
    }
}
