//! A claim on a port's number, which outlives its process by a minute and needs no disk.
//!
//! A server goes on sending to a lost party's port for 30 s, and no new party of any sidecar may have it meanwhile.
//! UDP has no TIME-WAIT, so this borrows TCP's: a connection from that number to itself, which carries nothing.

use std::io;
use std::net::SocketAddr;

use socket2::{Domain, Socket, Type};

pub(crate) struct Claim {
    _connection: Socket,
}

impl Claim {
    /// Fails with `AddrInUse` if the number has lately been claimed, unless it `is_restored` to the party that had it.
    pub fn new(address: SocketAddr, is_restored: bool) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        socket.set_reuse_address(is_restored)?;
        socket.bind(&address.into())?;
        // A port in TIME-WAIT can be bound only if its last socket allowed that too.
        socket.set_reuse_address(true)?;
        match socket.connect(&address.into()) {
            Err(error) if error.raw_os_error() != Some(nix::libc::EINPROGRESS) => Err(error),
            _ => Ok(Self { _connection: socket }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claim_outlives_its_socket_and_yields_only_to_the_party_that_had_it() {
        let address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        for is_restored in [false, true] {
            let Claim { _connection: socket } = Claim::new(address, is_restored).unwrap();
            while socket.peer_addr().is_err() {
                std::thread::yield_now();
            }
            drop(socket);
            assert_eq!(Claim::new(address, false).err().map(|it| it.kind()), Some(io::ErrorKind::AddrInUse));
        }
    }
}
