//! Which of a socket's datagrams may be fragmented.
//!
//! A stock client chooses the size of its packets, and does not discover the path's MTU. So long ones must leave without
//! "don't fragment". But Linux gives each such IPv4 packet an identifier, from a hash and a counter that all cores share,
//! and that is a tenth of the cost of sending. Short ones therefore leave with the flag (RFC 6864, section 4.1).
//! The option is the socket's, so it is switched between the short and the long datagrams of a batch.

use std::io;
use std::os::fd::AsFd;

use libc::{IP_PMTUDISC_OMIT, IP_PMTUDISC_PROBE, IPV6_PMTUDISC_PROBE, IPV6_PMTUDISC_WANT};

use super::{Socket, set_option};

/// The longest datagram that fits the least MTU of IPv6 (RFC 8200, section 5).
const FITS_IPV6: usize = 1_232;

/// The longest that fits 552 bytes, which is the least MTU that Linux accepts for a path of IPv4.
const FITS_IPV4: usize = 524;

/// The rule for one socket.
#[derive(Clone, Copy, Debug)]
pub(super) struct Fragments {
    /// A stock client's packet may be fragmented if it is longer than this.
    pub above: usize,
    /// Whether all its other datagrams may be.
    pub are_usual: bool,
    /// Whether the option of IPv6 is switched too. A socket of IPv6 serves IPv4 as well, and has one for each.
    has_ipv6: bool,
}

impl Socket {
    /// Sets "don't fragment", for a sender that discovers the path MTU itself. The kernel then also ignores ICMP's
    /// reports of the MTU, which anyone can forge. Long datagrams of [`Sender::send_in_time`](super::Sender::send_in_time)
    /// are excepted, so only one thread may send those.
    pub fn forbid_fragments(self) -> io::Result<Self> {
        let has_ipv6 = self.local_addr()?.is_ipv6();
        self.with_rule(Fragments { above: FITS_IPV6, are_usual: false, has_ipv6 })
    }

    /// Does as [`allow_fragments`], but for short datagrams of [`Sender::send_in_time`](super::Sender::send_in_time).
    /// Only one thread may send.
    pub fn allow_needed_fragments(self) -> io::Result<Self> {
        self.with_rule(Fragments { above: FITS_IPV4, are_usual: true, has_ipv6: false })
    }

    fn with_rule(mut self, rule: Fragments) -> io::Result<Self> {
        self.fragments = Some(rule);
        self.set_fragments(rule, rule.are_usual).map(|()| self)
    }

    /// Runs `send` while fragments `are_allowed`, or are not.
    pub(super) fn with_fragments<T>(&self, are_allowed: bool, send: impl FnOnce() -> T) -> T {
        let Some(rule) = self.fragments.filter(|it| it.are_usual != are_allowed) else { return send() };
        self.set_fragments(rule, are_allowed).ok();
        let outcome = send();
        self.set_fragments(rule, rule.are_usual).ok();
        outcome
    }

    /// No router of IPv6 fragments, so there ICMP's reports count while fragments are allowed. A forged one can cause only
    /// fragments.
    fn set_fragments(&self, rule: Fragments, are_allowed: bool) -> io::Result<()> {
        let (ipv4, ipv6) = match are_allowed {
            true => (IP_PMTUDISC_OMIT, IPV6_PMTUDISC_WANT),
            false => (IP_PMTUDISC_PROBE, IPV6_PMTUDISC_PROBE),
        };
        if rule.has_ipv6 {
            self.set_option(libc::IPPROTO_IPV6, libc::IPV6_MTU_DISCOVER, ipv6)?;
        }
        self.set_option(libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, ipv4)
    }
}

/// Lets routers fragment the IPv4 that a `socket` sends. Linux would wait for ICMP to report the path's MTU, and takes none
/// for a floating address.
pub fn allow_fragments(socket: &impl AsFd) -> io::Result<()> {
    set_option(socket.as_fd(), libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, IP_PMTUDISC_OMIT)
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::UdpSocket;
    use std::time::Duration;

    use socket2::{Domain, Protocol, Type};

    use super::*;
    use crate::{Sender, since_boot};

    /// It needs the right to make a network namespace.
    #[test]
    fn only_a_peer_that_is_sent_a_long_packet_gets_any_without_the_flag_and_it_gets_them_in_order() {
        if nix::sched::unshare(nix::sched::CloneFlags::CLONE_NEWNET).is_err() {
            return skip::for_lack_of("a network namespace");
        }
        let raised = std::process::Command::new("ip").args(["link", "set", "lo", "up"]).status();
        assert!(raised.unwrap().success());
        let mut tap = socket2::Socket::new(Domain::IPV4, Type::RAW, Some(Protocol::UDP)).unwrap();
        tap.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
        let peers = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let [audio, video] = peers.each_ref().map(|it| it.local_addr().unwrap());
        for listen in ["127.0.0.1:0", "[::]:0"] {
            let bind = || Socket::bind(listen.parse().unwrap()).unwrap();
            for (socket, short, is_usually_flagged) in [
                (bind().forbid_fragments().unwrap(), FITS_IPV6, true),
                (bind().allow_needed_fragments().unwrap(), FITS_IPV4, false),
            ] {
                socket.segments.store(false, std::sync::atomic::Ordering::Relaxed);
                let (mut sender, later) = (Sender::default(), since_boot() + Duration::from_secs(60));
                let batch = [(video, 10), (video, short + 1), (audio, short), (video, 20)];
                sender.send_in_time(&socket, batch.map(|(to, len)| (to, &[0; 2_000][..len], later)));
                sender.send(&socket, [(audio, &[0; 30][..])]);
                let seen = [(); 5].map(|()| {
                    let mut packet = [0; 2_000];
                    (tap.read(&mut packet).unwrap() - 28, packet[6] & 0x40 != 0)
                });
                let expected = [(short, true), (10, false), (short + 1, false), (20, false)];
                assert_eq!((&seen[..4], seen[4]), (&expected[..], (30, is_usually_flagged)));
            }
        }
    }
}
