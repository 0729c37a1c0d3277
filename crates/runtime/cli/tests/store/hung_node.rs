//! A follower that names its leader, and yet can do nothing. So it is when its disk hangs, or when nobody hears it.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::spawn;

use super::*;

/// Passes bytes on until `is_cut`. From then on it swallows them, and tells neither end.
fn carry(mut from: TcpStream, mut to: TcpStream, is_cut: impl Fn() -> bool) -> io::Result<()> {
    let mut buffer = [0; 16_384];
    while let Ok(length @ 1..) = from.read(&mut buffer) {
        if !is_cut() {
            to.write_all(&buffer[..length])?;
        }
    }
    if is_cut() { Ok(()) } else { to.shutdown(Shutdown::Both) }
}

#[test]
fn a_proxy_passes_over_a_follower_that_answers_no_request() {
    let unheard = Arc::new(AtomicUsize::new(usize::MAX));
    // etcd sends on the connections that it accepts, and receives on those that it makes.
    let rig = Rig::serving(|mut config| {
        let place = config.nodes.iter().position(|node| node.name == config.name).unwrap();
        let (known, unheard) = (TcpListener::bind(config.listen.peer).unwrap(), unheard.clone());
        config.listen.peer.set_port(config.listen.peer.port() + 100);
        let moved = config.listen.peer;
        spawn(move || {
            let is_cut = move || unheard.load(Relaxed) == place;
            for near in known.incoming().flatten().filter(|_| !is_cut()) {
                let Ok(far) = TcpStream::connect(moved) else { continue };
                for (from, to) in [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)] {
                    let is_cut = is_cut.clone();
                    spawn(move || carry(from, to, is_cut));
                }
            }
        });
        config
    });
    let follower = (rig.settle() + 1) % 3;
    let proxy = rig.proxy(follower, 3);
    store(&proxy, &[(1, 1)].into());
    unheard.store(follower, Relaxed);
    store(&proxy, &[(1, 2)].into());
    wait_until("its gate to say so", || !rig.cell.store_status(follower).serving);
}
