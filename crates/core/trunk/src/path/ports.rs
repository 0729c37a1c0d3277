//! ECMP failover: escapes one dead route among parallel ones by changing the UDP source port.
//!
//! This is Protective ReRoute (Wetherall et al., SIGCOMM 2023), with the UDP port in place of IPv6's flow label.
//! Each end repairs its own direction, and always sends to the other's directory address.

use wire::SourcePort;

/// The port for the `n`th try at reaching a peer that does not answer.
///
/// Every second try uses the listening port. Only that port receives an unknown-session notice, and a firewall may
/// block the others.
pub fn nth_try(n: u64) -> SourcePort {
    let alternate = 1 + (n / 2 % u64::from(SourcePort::SPARES)) as u8;
    if n.is_multiple_of(2) { SourcePort::LISTENING } else { SourcePort(alternate) }
}

/// The source port of one session. While the peer is silent, datagrams that would be sent anyway rotate through the
/// ports, so the search adds no traffic. The session moves only to a port that was acknowledged.
#[derive(Default)]
pub struct Ports {
    current: SourcePort,
    /// The number of the first datagram of the search, while there is one.
    search: Option<u64>,
    /// One more than the number of the last datagram that tried a port.
    tried_until: u64,
}

impl Ports {
    /// The port for the datagram with this `number`.
    pub fn choose(&mut self, number: u64, is_silent: bool) -> SourcePort {
        if is_silent {
            self.search.get_or_insert(number);
            self.tried_until = number + 1;
        }
        if self.search.is_some() { nth_try(number) } else { self.current }
    }

    /// Notes that the datagram with this `number` has arrived, which ends a search. Says whether the port changed.
    pub fn confirm(&mut self, number: u64) -> bool {
        let Some(first) = self.search.take() else { return false };
        if number < first {
            self.tried_until = 0;
        }
        number >= first && std::mem::replace(&mut self.current, nth_try(number)) != self.current
    }

    /// Whether datagrams from this `number` on may have been lost in trying ports, and not to the path now in use.
    pub fn explains_loss(&self, number: u64) -> bool {
        self.search.is_none() && number < self.tried_until
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_search_tries_every_port_and_keeps_the_one_that_was_acknowledged() {
        let mut ports = Ports::default();
        assert_eq!(ports.choose(9, false), SourcePort::LISTENING);
        let tried: Vec<_> = (10..24).map(|number| ports.choose(number, true)).collect();
        assert_eq!(tried.iter().collect::<BTreeSet<_>>().len(), 1 + usize::from(SourcePort::SPARES));
        assert!(ports.confirm(13));
        assert!(!ports.confirm(15));
        assert!(ports.explains_loss(23) && !ports.explains_loss(24));
        assert_eq!([ports.choose(24, false), ports.choose(25, false)], [tried[3]; 2]);
    }

    #[test]
    fn a_false_alarm_changes_nothing() {
        let mut ports = Ports::default();
        assert_ne!(ports.choose(11, true), SourcePort::LISTENING);
        assert!(!ports.confirm(9) && !ports.explains_loss(10));
        assert_eq!(ports.choose(13, false), SourcePort::LISTENING);
    }
}
