//! Callers from outside the lab, each of which the relays see at an address that the emulator owns.

use std::net::SocketAddrV4;

use rustc_hash::FxHashMap;
use wire::SiteId;

/// A program outside the lab that has sent to a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Guest {
    /// Its real address.
    pub address: SocketAddrV4,
    /// The home that its credential's aliases stand for. One that uses no alias is at the relay's site.
    pub home: Option<SiteId>,
}

/// The latest 65,536 guests, by number. One that is forgotten gets a new number, as behind any NAT.
#[derive(Default)]
pub struct Guests {
    numbers: FxHashMap<Guest, u16>,
    guests: FxHashMap<u16, Guest>,
    latest: u16,
}

impl Guests {
    pub fn number(&mut self, guest: Guest) -> u16 {
        if let Some(&number) = self.numbers.get(&guest) {
            return number;
        }
        self.latest = self.latest.wrapping_add(1);
        if let Some(forgotten) = self.guests.insert(self.latest, guest) {
            self.numbers.remove(&forgotten);
        }
        self.numbers.insert(guest, self.latest);
        self.latest
    }

    pub fn get(&self, number: u16) -> Option<Guest> {
        self.guests.get(&number).copied()
    }
}
