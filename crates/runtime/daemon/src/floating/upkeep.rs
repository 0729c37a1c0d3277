//! The thread that reads and changes the kernel's tables. A request can wait long for their lock, and no probe may.

use std::io;
use std::net::IpAddr;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use net::{Macs, Segment};

use super::driver::Remote;

/// How often the tables are looked at, and how often while a router has yet to answer.
const LOOK_EVERY: Duration = Duration::from_secs(1);
const RESOLVE_EVERY: Duration = Duration::from_millis(50);

/// What the kernel should know.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct Wanted {
    /// The addresses that this relay may hold.
    pub addresses: Vec<IpAddr>,
    pub held: Vec<IpAddr>,
    pub siblings: Vec<IpAddr>,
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
    driver: &Remote,
) {
    let (mut macs, mut failure) = (Macs::default(), None);
    loop {
        let before = (macs.clone(), failure);
        failure =
            wanted.apply(segment).and(segment.resolve(routers, &mut macs)).err().map(|it| it.to_string());
        if before != (macs.clone(), failure.clone()) {
            failure.iter().for_each(|error| tracing::error!(error, "cannot set up floating addresses"));
            let (macs, failure) = (macs.clone(), failure.clone());
            driver.tell(move |driver, _| driver.follow_host(macs, failure));
        }
        match changes.recv_timeout(if macs.routers() < routers.len() { RESOLVE_EVERY } else { LOOK_EVERY }) {
            Ok(next) => wanted = changes.try_iter().last().unwrap_or(next),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return drop(Wanted::default().apply(segment)),
        }
    }
}
