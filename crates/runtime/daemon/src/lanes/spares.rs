//! Sockets for a relay's extra [`SourcePort`]s, which select other ECMP paths. They only send, so all lanes share them.

use std::net::SocketAddr;

use wire::{Instant, Outbox, SourcePort};

use crate::tunnel::is_tunnelled;
use crate::{Config, Problem};
use net::{Sender, Socket};

pub(super) struct Spares(Vec<Socket>);

impl Spares {
    pub fn bind(config: &Config) -> Result<Self, Problem> {
        let open = |&port: &u16| {
            let address = SocketAddr::new(config.listen.ip(), port);
            let socket = Socket::bind(address).and_then(Socket::forbid_fragments).and_then(Socket::send_only);
            socket.map_err(|error| Problem::listening("spare_ports", address, &error))
        };
        let ports = config.spare_ports.as_deref().unwrap_or(&[0; SourcePort::SPARES as usize]);
        ports.iter().take(SourcePort::SPARES.into()).map(open).collect::<Result<_, _>>().map(Self)
    }

    /// Sends each UDP datagram that never expires from its source port, or from `listening` if that port has no socket.
    /// Returns how many the kernel refused.
    pub fn send(&self, listening: &Socket, outbox: &Outbox, sender: &mut Sender) -> usize {
        let place = |port: SourcePort| if usize::from(port.0) <= self.0.len() { port.0.into() } else { 0 };
        let used = outbox.with_ports().fold(0_u8, |used, (port, ..)| used | 1 << place(port));
        let sockets = [listening].into_iter().chain(&self.0).enumerate();
        let send = |(index, socket): (usize, &Socket)| {
            let own = outbox.with_expiry().filter(|&(port, to, _, expires)| {
                place(port) == index && !is_tunnelled(to) && expires == Instant::NEVER
            });
            sender.send(socket, own.map(|(_, to, datagram, _)| (to, datagram)))
        };
        sockets.filter(|(index, _)| used & 1 << index != 0).map(send).sum()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::net::UdpSocket;

    use super::*;

    /// How many distinct source ports a peer sees, if a datagram is sent from every `SourcePort`.
    fn ports_seen(spare_ports: Option<Vec<u16>>) -> usize {
        let usual = Config::new("london/0", ([127, 0, 0, 1], 0).into(), wire::PublicKey([0; 32]));
        let config = Config { spare_ports, ..usual };
        let (listening, peer) =
            (Socket::bind(config.listen).unwrap(), UdpSocket::bind(config.listen).unwrap());
        peer.set_read_timeout(Some(std::time::Duration::from_secs(10))).unwrap();
        let (spares, mut outbox) = (Spares::bind(&config).unwrap(), Outbox::default());
        for port in 0..=SourcePort::SPARES {
            outbox.push_from(SourcePort(port), peer.local_addr().unwrap(), b"hello");
        }
        assert_eq!(spares.send(&listening, &outbox, &mut Sender::default()), 0);
        outbox.iter().map(|_| peer.recv_from(&mut [0; 8]).unwrap().1).collect::<BTreeSet<_>>().len()
    }

    #[test]
    fn each_spare_is_a_port_of_its_own_and_the_listening_one_stands_in_for_any_that_is_missing() {
        assert_eq!([None, Some(vec![0, 0]), Some(Vec::new())].map(ports_seen), [8, 3, 1]);
    }
}
