//! The thread that reads and changes the kernel's tables. A request can wait long for their lock, and no probe may.

use std::io;
use std::net::IpAddr;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use net::{Macs, Segment};

use super::driver::Remote;
use super::firewall::Firewall;

/// How often the tables are looked at, and how often while a router has yet to answer.
const LOOK_EVERY: Duration = Duration::from_millis(250);
const RESOLVE_EVERY: Duration = Duration::from_millis(50);

/// What the kernel should know.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct Wanted {
    /// The addresses that this relay may hold.
    pub addresses: Vec<IpAddr>,
    pub held: Vec<IpAddr>,
    pub siblings: Vec<IpAddr>,
    /// Each address that it may hold, with each sibling that may too, in the same family.
    pub shared: Vec<(IpAddr, IpAddr)>,
}

impl Wanted {
    pub fn apply(&self, segment: &Segment) -> io::Result<()> {
        segment.deliver(&self.addresses, &self.held)?;
        segment.listen_to(self.siblings.iter().copied())
    }
}

/// Keeps the kernel's tables as they are `wanted`, and tells the `driver` where the `routers` are.
pub(super) fn run(
    segment: &Segment,
    routers: &[IpAddr],
    (mut wanted, changes): (Wanted, Receiver<Wanted>),
    mut firewall: Option<Firewall>,
    driver: &Remote,
) {
    let (mut macs, mut failure, mut routed) = (Macs::default(), None, [false; 2]);
    loop {
        let before = (macs.clone(), failure);
        let outcome =
            segment.follow_device().and(wanted.apply(segment)).and(segment.resolve(routers, &mut macs));
        failure = outcome.and(check_routes(segment, &mut routed)).err().map(|it| it.to_string());
        if before != (macs.clone(), failure.clone()) {
            failure.iter().for_each(|error| tracing::error!(error, "cannot serve floating addresses"));
            let (macs, failure) = (macs.clone(), failure.clone());
            driver.tell(move |driver, _| driver.follow_host(macs, failure));
        }
        if let Some(firewall) = &mut firewall {
            let before = firewall.blocked();
            firewall.check(segment, (&macs, routers), &wanted);
            if let Some(blocked) = Some(firewall.blocked()).filter(|it| *it != before) {
                driver.tell(|driver, _| driver.set_blocked(blocked));
            }
        }
        match changes.recv_timeout(if macs.routers() < routers.len() { RESOLVE_EVERY } else { LOOK_EVERY }) {
            Ok(next) => wanted = changes.try_iter().last().unwrap_or(next),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return drop(Wanted::default().apply(segment)),
        }
    }
}

/// Fails if the host has lost the default route of a family that has been `routed`. Probes need none, but clients' packets do.
fn check_routes(segment: &Segment, routed: &mut [bool; 2]) -> io::Result<()> {
    for (was_routed, is_routed) in routed.iter_mut().zip(segment.default_routes()?) {
        if *was_routed && !is_routed {
            return Err(io::Error::other("the host has lost its default route"));
        }
        *was_routed = is_routed;
    }
    Ok(())
}
