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

/// Whether the next bytes on `stream` begin so.
fn begins_with(stream: &TcpStream, start: &[u8]) -> bool {
    let mut buffer = [0; 64];
    stream.peek(&mut buffer).is_ok_and(|length| buffer[..length].starts_with(start))
}

/// Carries a connection that a node has accepted. It counts among its `outlets` while that node sends its messages on it.
fn connect(near: TcpStream, far: TcpStream, outlets: &AtomicUsize, is_cut: impl Fn() -> bool + Sync) {
    let is_asked = begins_with(&near, b"GET /raft/stream/message/");
    std::thread::scope(|scope| {
        scope.spawn(|| carry(near.try_clone()?, far.try_clone()?, &is_cut));
        let count = usize::from(is_asked && begins_with(&far, b"HTTP/1.1 200"));
        outlets.fetch_add(count, Relaxed);
        _ = carry(far.try_clone().unwrap(), near.try_clone().unwrap(), &is_cut);
        outlets.fetch_sub(count, Relaxed);
    });
}

#[test]
fn a_proxy_passes_over_a_follower_that_answers_no_request() {
    let unheard = Arc::new(AtomicUsize::new(usize::MAX));
    let outlets = Arc::new([0; 3].map(AtomicUsize::new));
    // etcd sends on the connections that it accepts, and receives on those that it makes.
    let rig = Rig::serving(|mut config| {
        let place = config.nodes.iter().position(|node| node.name == config.name).unwrap();
        let (known, unheard) = (TcpListener::bind(config.listen.peer).unwrap(), unheard.clone());
        config.listen.peer.set_port(config.listen.peer.port() + 100);
        let (moved, outlets) = (config.listen.peer, outlets.clone());
        spawn(move || {
            let is_cut = move || unheard.load(Relaxed) == place;
            for near in known.incoming().flatten().filter(|_| !is_cut()) {
                let Ok(far) = TcpStream::connect(moved) else { continue };
                let (is_cut, outlets) = (is_cut.clone(), outlets.clone());
                spawn(move || connect(near, far, &outlets[place], is_cut));
            }
        });
        config
    });
    let follower = (rig.settle() + 1) % 3;
    let proxy = rig.proxy(follower, 3);
    store(&proxy, &[(1, 1)].into());
    // Until both others have connected, it sends on connections of its own, and would still be heard.
    wait_until("both others to connect", || outlets[follower].load(Relaxed) == 2);
    unheard.store(follower, Relaxed);
    store(&proxy, &[(1, 2)].into());
    wait_until("its gate to say so", || !rig.cell.store_status(follower).serving);
}
