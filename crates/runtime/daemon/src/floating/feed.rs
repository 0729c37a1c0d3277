//! What passes between a lane and the thread that keeps the leases. Neither ever waits for the other.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};

use floating::{Lease, Shard, Term, Write};
use net::Bell;
use wire::Floating;

use super::driver::Remote;

/// What a lane is told, in order.
#[derive(Clone)]
pub(crate) enum News {
    /// The addresses that the relay may hold.
    Listed(Arc<[Floating]>),
    Began(Term, Lease),
    Lease(IpAddr, Lease),
    Saved {
        address: IpAddr,
        term: u64,
        shard: Shard,
        mark: u64,
    },
    Ended(IpAddr),
}

/// A lane's end.
pub(crate) struct Feed {
    news: Receiver<News>,
    driver: Remote,
}

/// The other end.
pub(super) struct ToLane {
    news: Sender<News>,
    bell: Arc<Bell>,
}

impl Feed {
    /// Both ends, for the lane that this `bell` wakes.
    pub(super) fn new(bell: Arc<Bell>, driver: Remote) -> (Self, ToLane) {
        let (sender, news) = mpsc::channel();
        (Self { news, driver }, ToLane { news: sender, bell })
    }

    pub fn poll(&self) -> Option<News> {
        self.news.try_recv().ok()
    }

    /// Passes on changes of records, for the heir.
    pub fn write(&self, writes: Vec<Write>) {
        if !writes.is_empty() {
            self.driver.tell(|driver, now| writes.into_iter().for_each(|it| driver.addresses.write(now, it)));
        }
    }
}

impl ToLane {
    pub fn tell(&self, news: News) {
        self.leave(news);
        self.bell.ring();
    }

    /// The same for `news` that can wait for the lane's next turn.
    pub fn leave(&self, news: News) {
        self.news.send(news).ok();
    }
}
