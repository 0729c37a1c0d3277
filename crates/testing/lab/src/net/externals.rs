//! Callers from outside the lab, each of which the relays see at an address that the emulator owns.

use std::net::SocketAddrV4;

use rustc_hash::FxHashMap;
use wire::SiteId;

/// A program outside the lab that has sent to a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ExternalCaller {
    /// Its real address.
    pub address: SocketAddrV4,
    /// The home that its credential's aliases stand for. One that uses no alias is at the relay's site.
    pub home: Option<SiteId>,
}

/// The latest 65,536 external callers, by number. One that is forgotten gets a new number, as behind any NAT.
#[derive(Default)]
pub struct ExternalCallers {
    numbers: FxHashMap<ExternalCaller, u16>,
    externals: FxHashMap<u16, ExternalCaller>,
    latest: u16,
}

impl ExternalCallers {
    pub fn number(&mut self, external: ExternalCaller) -> u16 {
        if let Some(&number) = self.numbers.get(&external) {
            return number;
        }
        self.latest = self.latest.wrapping_add(1);
        if let Some(forgotten) = self.externals.insert(self.latest, external) {
            self.numbers.remove(&forgotten);
        }
        self.numbers.insert(external, self.latest);
        self.latest
    }

    pub fn get(&self, number: u16) -> Option<ExternalCaller> {
        self.externals.get(&number).copied()
    }
}
