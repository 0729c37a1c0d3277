//! Choosing how to reach one edge: IPv6 or IPv4, and UDP or else TLS. It follows Happy Eyeballs (RFC 8305), but
//! races whenever the edge stops answering, not only at the start. It has no sockets or clock of its own.

use std::net::SocketAddr;

use wire::{EdgeHint, Instant, Span};

/// A race begins this long after a second datagram has gone unanswered; one alone may have needed no answer. A hello is
/// repeated after 150 ms, so at the start this gives the first address the 250 ms that RFC 8305 recommends.
const DOUBT: Span = Span::from_millis(100);

/// Interval between the rounds of a race. The first tries every UDP address, and each later one adds a TLS address.
const ROUND: Span = Span::from_millis(250);

/// A race ends when the caller has sent this edge nothing for this long. While it retries, it sends twice a second.
const ABANDONED: Span = Span::from_secs(1);

/// How often UDP is tried while TLS is in use, and for how long a pong shows that UDP is not blocked.
const UDP_CHECK: Span = Span::from_secs(2);

/// Longest hold-down before UDP is retried. It doubles with each fallback to TLS, since users can hear each fallback.
const LONGEST_HOLD_DOWN: Span = Span::from_secs(64);

/// A protocol, and the edge's address for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transport {
    Udp(SocketAddr),
    Tls(SocketAddr),
}

/// What the sockets must do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attempt {
    /// Probe the edge over this transport.
    Try(Transport),
    /// Ping the other edges. If one answers, UDP is not blocked, and it is this edge that has failed.
    AskWitnesses,
}

pub struct Race {
    /// The transport that the caller's datagrams take.
    pub current: Transport,
    pub udp: Vec<SocketAddr>,
    tcp: Vec<SocketAddr>,
    last_sent: Instant,
    /// Datagrams sent since the edge was last heard.
    unanswered: u32,
    /// When the race begins or began, and how many rounds it has had.
    racing: Option<(Instant, u64)>,
    next_udp_check: Instant,
    hold_down: Span,
}

impl Race {
    /// Starts with UDP, in the family that last worked.
    pub fn new(edge: &EdgeHint, prefers_ipv6: bool) -> Self {
        let mut race = Self {
            current: Transport::Udp(edge.address),
            udp: edge.udp().collect(),
            tcp: edge.tcp().collect(),
            last_sent: Instant(0),
            unanswered: 0,
            racing: None,
            next_udp_check: Instant::NEVER,
            hold_down: UDP_CHECK,
        };
        race.restart(prefers_ipv6);
        race
    }

    /// Puts one address family first, for both protocols, and switches to UDP in that family.
    pub fn restart(&mut self, prefers_ipv6: bool) {
        for addresses in [&mut self.udp, &mut self.tcp] {
            addresses.sort_by_key(|address| address.is_ipv6() != prefers_ipv6);
        }
        self.current = Transport::Udp(self.udp[0]);
    }

    pub fn is_racing(&self) -> bool {
        self.racing.is_some()
    }

    /// Whether the caller has sent to the edge lately.
    pub fn is_wanted(&self, now: Instant) -> bool {
        now < self.last_sent + ABANDONED
    }

    pub fn on_sent(&mut self, now: Instant) {
        (self.last_sent, self.unanswered) = (now, self.unanswered.saturating_add(1));
        if self.unanswered >= 2 && self.udp.len() + self.tcp.len() > 1 {
            self.racing.get_or_insert((now + DOUBT, 0));
        }
    }

    pub fn on_heard(&mut self, by: Transport) {
        if by == self.current {
            (self.unanswered, self.racing) = (0, None);
        }
    }

    /// Handles the answer to an [`Attempt::Try`]. Returns whether the transport has changed.
    pub fn on_answer(&mut self, now: Instant, by: Transport) -> bool {
        let is_return = matches!((self.current, by), (Transport::Tls(_), Transport::Udp(_)));
        let has_begun = self.racing.is_some_and(|(_, rounds)| rounds > 0);
        if !has_begun && !is_return {
            return false;
        }
        if let (Transport::Udp(_), Transport::Tls(_)) = (self.current, by) {
            self.next_udp_check = now + self.hold_down;
            self.hold_down = (self.hold_down * 2).min(LONGEST_HOLD_DOWN);
        }
        let old = std::mem::replace(&mut self.current, by);
        self.on_heard(by);
        old != by
    }

    /// Handles the end of the TLS connection in use.
    pub fn on_closed(&mut self, now: Instant) {
        if let Transport::Tls(address) = self.current {
            self.restart(address.is_ipv6());
            self.racing.get_or_insert((now, 0));
        }
    }

    /// The attempts to make now. `last_pong` is when any edge last answered a ping.
    pub fn poll(&mut self, now: Instant, last_pong: Instant) -> Vec<Attempt> {
        if now < self.deadline() {
            return Vec::new();
        }
        let pings = self.udp.iter().map(|&address| Attempt::Try(Transport::Udp(address)));
        let Some((began, rounds)) = self.racing else {
            self.next_udp_check = now + UDP_CHECK;
            return pings.filter(|_| now < self.last_sent + UDP_CHECK).collect();
        };
        self.racing = self.is_wanted(now).then_some((began, (now - began).0 / ROUND.0 + 1));
        let mut attempts: Vec<_> = pings.collect();
        if !self.tcp.is_empty() && (last_pong < began || now > last_pong + UDP_CHECK) {
            attempts.push(Attempt::AskWitnesses);
            attempts
                .extend(self.tcp.iter().take(rounds as usize).map(|&it| Attempt::Try(Transport::Tls(it))));
        }
        attempts
    }

    pub fn deadline(&self) -> Instant {
        match (self.racing, self.current) {
            (Some((began, rounds)), _) => began + ROUND * rounds,
            (None, Transport::Tls(_)) => self.next_udp_check,
            (None, Transport::Udp(_)) => Instant::NEVER,
        }
    }
}

#[cfg(test)]
mod tests {
    use wire::{PublicKey, RelayId};

    use super::Transport::{Tls, Udp};
    use super::*;

    const NO_PONG: Instant = Instant(0);

    fn at(ms: u64) -> Instant {
        Instant(0) + Span::from_secs(3_600) + Span::from_millis(ms)
    }

    /// A race, and the transports of its edge: IPv6 before IPv4, and UDP before TLS.
    fn dual_stack() -> (Race, [Transport; 4]) {
        let edge = EdgeHint {
            web: None,
            name: "london/0".into(),
            id: RelayId::default(),
            address: "192.0.2.1:7400".parse().unwrap(),
            ipv6: "2001:db8::1".parse().ok(),
            tcp_port: Some(443),
            key: PublicKey([0; 32]),
        };
        let transports: Vec<_> = edge.udp().map(Udp).chain(edge.tcp().map(Tls)).collect();
        (Race::new(&edge, true), transports.try_into().unwrap())
    }

    /// Sends every 50 ms with no answer, and says when `wanted` is first tried.
    fn first_try(race: &mut Race, ms: std::ops::Range<u64>, wanted: Transport, pong: Instant) -> Option<u64> {
        ms.step_by(50).find(|&ms| {
            race.on_sent(at(ms));
            race.poll(at(ms), pong).contains(&Attempt::Try(wanted))
        })
    }

    #[test]
    fn silence_tries_the_other_family_and_then_tls_in_each() {
        let tried = [1, 2, 3].map(|index| {
            let (mut race, transports) = dual_stack();
            first_try(&mut race, 0..5_000, transports[index], NO_PONG)
        });
        assert_eq!(tried, [Some(150), Some(400), Some(650)]);
    }

    #[test]
    fn an_edge_that_answers_is_never_raced_although_some_datagrams_need_no_answer() {
        let (mut race, [ipv6, ipv4, ..]) = dual_stack();
        for second in (0..10_000).step_by(1_000) {
            race.on_sent(at(second));
            assert_eq!(race.poll(at(second + 90), NO_PONG), []);
            race.on_heard(ipv6);
            race.on_sent(at(second + 90));
        }
        assert!(!race.on_answer(at(10_000), ipv4));
    }

    #[test]
    fn a_dead_edge_gets_no_connections_while_another_answers_over_udp() {
        let (mut race, [.., tls, _]) = dual_stack();
        assert_eq!(first_try(&mut race, 0..2_000, tls, at(160)), None);
        assert_eq!(first_try(&mut race, 2_000..5_000, tls, at(160)), Some(2_400));
    }

    #[test]
    fn a_race_ends_when_the_caller_gives_the_edge_up() {
        let (mut race, [.., tls]) = dual_stack();
        first_try(&mut race, 0..1_000, tls, NO_PONG);
        race.poll(at(2_000), NO_PONG);
        assert_eq!(race.deadline(), Instant::NEVER);
    }

    #[test]
    fn udp_is_taken_up_again_but_later_each_time_that_it_has_failed() {
        let (mut race, [udp, _, tls, _]) = dual_stack();
        let mut ms = 0;
        let waits = [(); 3].map(|()| {
            let fell = first_try(&mut race, ms..ms + 1_000, tls, NO_PONG).unwrap();
            assert!(race.on_answer(at(fell), tls));
            ms = (fell..fell + 60_000)
                .step_by(50)
                .find(|&ms| {
                    race.on_sent(at(ms));
                    race.on_heard(tls);
                    race.poll(at(ms), NO_PONG).contains(&Attempt::Try(udp))
                })
                .unwrap();
            assert!(race.on_answer(at(ms), udp));
            ms - fell
        });
        assert_eq!(waits, [2_000, 4_000, 8_000]);
    }
}
