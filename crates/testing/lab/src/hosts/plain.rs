//! The program that stands in for a relay in a run with no overlay.

use std::net::{SocketAddr, UdpSocket};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use daemon::{Config, Listing};
use emulation::Forwarder;
use net::BUFFER_BYTES;
use wire::Outbox;

/// Forwards datagrams on each lane of the relay that `config` describes, until it is killed.
///
/// It prints one line once it listens.
pub fn forward(config: &Path) -> Result<()> {
    let (folder, config) = (config.parent().unwrap_or(config), Config::read(config)?);
    let directory = Arc::new(Listing::read(&folder.join("directory.toml"))?.directory);
    let me = directory.relay_named(&config.name).context("the directory does not list this relay")?;
    let lanes = (0..u16::from(directory.lanes(me))).map(|lane| {
        let socket = UdpSocket::bind(SocketAddr::new(config.listen.ip(), config.listen.port() + lane))?;
        socket2::SockRef::from(&socket).set_recv_buffer_size(BUFFER_BYTES)?;
        Ok(socket)
    });
    let sockets = lanes.collect::<std::io::Result<Vec<_>>>()?;
    println!("{} is forwarding", config.name);
    std::thread::scope(|scope| {
        for socket in &sockets {
            scope.spawn(|| serve(socket, Forwarder::new(me.site, directory.clone())));
        }
    });
    Ok(())
}

fn serve(socket: &UdpSocket, mut forwarder: Forwarder) {
    let (mut buffer, mut out) = ([0; 2_048], Outbox::default());
    while let Ok((len, from)) = socket.recv_from(&mut buffer) {
        forwarder.handle_datagram(from, &buffer[..len], &mut out);
        // What the kernel refuses is lost, like any other datagram.
        out.iter().for_each(|(to, datagram)| drop(socket.send_to(datagram, to)));
        out.clear();
    }
}
