//! A host's process in a run with no overlay.

use std::sync::Arc;

use emulation::{Act, Forwarder};
use wire::{Directory, Outbox, SiteId};

use super::socket::Socket;
use crate::engine::Envelope;

/// A [`Forwarder`] that can be killed, paused and started.
pub struct PlainHost {
    site: SiteId,
    directory: Arc<Directory>,
    /// With its socket, while it runs.
    process: Option<(Forwarder, Socket)>,
    paused: bool,
}

impl PlainHost {
    /// A host whose forwarder is running.
    pub fn new(site: SiteId, directory: Arc<Directory>) -> Self {
        let mut host = Self { site, directory, process: None, paused: false };
        host.start();
        host
    }

    pub fn act(&mut self, act: Act) {
        match act {
            Act::Kill | Act::Terminate => self.process = None,
            Act::Start(_) => self.start(),
            Act::Stop | Act::Continue => self.paused = act == Act::Stop,
        }
    }

    pub fn deliver(&mut self, envelope: Envelope, datagram: &[u8]) {
        if let Some((_, socket)) = self.process.as_mut() {
            socket.deliver(envelope, datagram);
        }
    }

    pub fn advance(&mut self, out: &mut Outbox) {
        if let Some((forwarder, socket)) = self.process.as_mut().filter(|_| !self.paused) {
            socket.read(usize::MAX, |envelope, datagram| {
                forwarder.handle_datagram(envelope.from.into(), datagram, out)
            });
        }
    }

    fn start(&mut self) {
        self.process
            .get_or_insert_with(|| (Forwarder::new(self.site, self.directory.clone()), Socket::default()));
    }
}
