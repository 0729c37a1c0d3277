//! An index of sessions by address.
//!
//! Every datagram is looked up in one. An entry for IPv4 has 12 bytes, and not a socket address's 40, so that it stays in the cache.

use std::net::SocketAddr;

use rustc_hash::FxHashMap;

/// An address of IPv4, and then its port and whether it is mapped into IPv6.
type Short = (u32, u32);

#[derive(Default)]
pub struct Addresses {
    short: FxHashMap<Short, u32>,
    long: FxHashMap<SocketAddr, u32>,
}

#[inline]
fn short(address: SocketAddr) -> Option<Short> {
    match address {
        SocketAddr::V4(it) => Some((it.ip().to_bits(), it.port().into())),
        SocketAddr::V6(it) if it.flowinfo() == 0 && it.scope_id() == 0 => {
            Some((it.ip().to_ipv4_mapped()?.to_bits(), u32::from(it.port()) | 1 << 16))
        }
        SocketAddr::V6(_) => None,
    }
}

impl Addresses {
    #[inline]
    pub fn get(&self, address: SocketAddr) -> Option<usize> {
        short(address)
            .map_or_else(|| self.long.get(&address), |key| self.short.get(&key))
            .map(|&it| it as usize)
    }

    /// Gives `address` to the session in `slot`, and says whether that is a change.
    pub fn insert(&mut self, address: SocketAddr, slot: usize) -> bool {
        let slot = slot as u32;
        let before = match short(address) {
            Some(key) => self.short.insert(key, slot),
            None => self.long.insert(address, slot),
        };
        before != Some(slot)
    }

    /// Forgets `address`, if the session in `slot` has it.
    pub fn remove(&mut self, address: SocketAddr, slot: usize) {
        match short(address) {
            _ if self.get(address) != Some(slot) => {}
            Some(key) => _ = self.short.remove(&key),
            None => _ = self.long.remove(&address),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, SocketAddrV6};

    use super::*;

    #[test]
    fn addresses_that_differ_in_any_way_are_kept_apart() {
        let ip = Ipv4Addr::new(192, 0, 2, 1);
        let v6 = |ip, flow, scope| SocketAddr::V6(SocketAddrV6::new(ip, 1, flow, scope));
        let mapped = [(0, 0), (1, 0), (0, 1)].map(|(flow, scope)| v6(ip.to_ipv6_mapped(), flow, scope));
        let all = [mapped, [(ip, 1).into(), (ip, 2).into(), v6(ip.to_ipv6_compatible(), 0, 0)]].concat();
        let mut index = Addresses::default();
        assert!(all.iter().enumerate().all(|(slot, &address)| index.insert(address, slot)));
        for (slot, &address) in all.iter().enumerate() {
            index.remove(address, slot + 1);
            assert_eq!((index.get(address), index.insert(address, slot)), (Some(slot), false));
            index.remove(address, slot);
            assert_eq!(index.get(address), None);
        }
    }
}
