//! Links to a store's ports, which a test can slow or break.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::thread::spawn;

/// Moves a store's listening `address` to another port, and has the one that the others know lead there.
///
/// `lets_pass` is given the length of each piece, in either direction. It may hold that up, or break the connection.
pub fn divert(address: &mut SocketAddr, lets_pass: impl Fn(usize) -> bool + Clone + Send + 'static) {
    let known = TcpListener::bind(*address).unwrap();
    address.set_port(address.port() + 100);
    let moved = *address;
    spawn(move || {
        for near in known.incoming().flatten() {
            let Ok(far) = TcpStream::connect(moved) else { continue };
            for (from, to) in [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)] {
                let lets_pass = lets_pass.clone();
                spawn(move || _ = (carry(&from, &to, lets_pass), to.shutdown(Shutdown::Both)));
            }
        }
    });
}

fn carry(mut from: &TcpStream, mut to: &TcpStream, lets_pass: impl Fn(usize) -> bool) -> io::Result<()> {
    to.set_nodelay(true)?;
    let mut buffer = [0; 16_384];
    while let length @ 1.. = from.read(&mut buffer)?
        && lets_pass(length)
    {
        to.write_all(&buffer[..length])?;
    }
    Ok(())
}
