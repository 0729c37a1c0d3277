//! A lane's part in the relay's floating addresses.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use floating::Shard;
use wire::{Floating, Instant};

use super::Lane;
use crate::floating::{Feed, News};

/// What a lane keeps once the relay has floating addresses.
pub(super) struct Floated {
    feed: Feed,
    listed: Arc<[Floating]>,
    /// The addresses that the relay holds, each with its term.
    terms: Vec<(IpAddr, u64)>,
    /// The STUN of this turn. It waits until the socket is free to say where each was sent.
    stun: Vec<(Instant, SocketAddr, Vec<u8>)>,
}

/// Whether a datagram goes straight to the relay. Otherwise it is kept for [`Lane::handle_stun`].
#[inline]
pub(super) fn passes(
    floated: &mut Option<Floated>,
    (arrived, from, datagram): &(Instant, SocketAddr, &mut [u8]),
) -> bool {
    let Some(floated) = floated.as_mut().filter(|_| ice::is_stun(datagram)) else { return true };
    floated.stun.push((*arrived, *from, datagram.to_vec()));
    false
}

impl Lane {
    /// Readies its sockets for floating addresses, of which it will hear by this `feed`. They `are_foreign` to the host
    /// everywhere but in the lab.
    pub(crate) fn serve_floating(&mut self, feed: Feed, are_foreign: bool) -> io::Result<()> {
        let mut sockets = self.turn.iter().map(|it| it.listener()).chain([self.io.kernel.socket()]);
        sockets.try_for_each(|it| it.allow_floating(are_foreign))?;
        self.floated = Some(Floated { feed, listed: [].into(), terms: Vec::new(), stun: Vec::new() });
        Ok(())
    }

    /// About how many more bytes it would need at once, if a sibling failed.
    pub(super) fn memory_for_takeover(&self, now: Instant) -> usize {
        self.relay.memory_for_takeover(now) + self.turn.as_ref().map_or(0, |it| it.memory_for_takeover())
    }

    pub(super) fn read_feed(&mut self) {
        let Some(Floated { feed, listed, terms, .. }) = &mut self.floated else { return };
        while let Some(news) = feed.poll() {
            if matches!(&news, News::Began(term, _) if !term.records.is_empty()) {
                self.services.reserve.release();
            }
            self.turn.iter_mut().for_each(|it| it.handle_news(&news));
            match news {
                News::Listed(all) => {
                    self.io.kernel.set_floating(all.iter().flat_map(|it| it.ips()).collect());
                    *listed = all;
                }
                News::Began(term, lease) => {
                    for party in self.relay.begin_term(self.services.clock.now(), &term) {
                        let source = term.floating.ips().find(|it| it.is_ipv4() == party.is_ipv4());
                        source.into_iter().for_each(|it| self.io.kernel.socket().answer_from(party, it));
                    }
                    self.relay.set_lease(self.services.clock.now(), term.floating.address, lease);
                    terms.push((term.floating.address, term.number));
                }
                News::Lease(address, lease) => {
                    _ = self.relay.set_lease(self.services.clock.now(), address, lease)
                }
                News::Saved { address, term, shard: Shard::Lane(_), mark }
                    if terms.contains(&(address, term)) =>
                {
                    self.relay.handle_saved(address, mark)
                }
                News::Saved { .. } => {}
                News::Ended(address) => {
                    self.relay.end_term(self.services.clock.now(), address);
                    terms.retain(|it| it.0 != address);
                }
            }
        }
    }

    pub(super) fn handle_stun(&mut self, now: Instant) {
        let Some(Floated { listed, stun, .. }) = &mut self.floated else { return };
        for (arrived, from, mut datagram) in stun.drain(..) {
            let asked = self.io.kernel.socket().asked_by(from);
            match listed.iter().find(|it| it.ips().any(|ip| Some(ip) == asked)) {
                Some(it) => {
                    self.relay.handle_floating_datagram(now, arrived, it.address, from, &mut datagram)
                }
                None => self.relay.handle_waited(now, arrived, from, &mut datagram),
            }
        }
    }

    pub(super) fn write_feed(&mut self) {
        let Some(Floated { feed, .. }) = &self.floated else { return };
        let mut writes = Vec::from_iter(std::iter::from_fn(|| self.relay.poll_write()));
        self.turn.iter_mut().for_each(|it| it.take_writes(&mut writes));
        feed.write(writes);
    }
}
