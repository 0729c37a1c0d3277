//! Site selection: measures which of the credential's sites is nearest, since the backend can only guess.
//!
//! Every edge at the guessed home, and one at each other site, is pinged beside the first hellos. If the guessed home answers about as soon as any, that is all, and
//! nothing has waited. If another site is nearer in every round, it becomes the caller's home for the whole call.
//!
//! What goes to another site may cross a link where nothing can rank it below admitted calls. So in a surge the home
//! answers "busy": the guess then stands, and for a while no other site is dialled.

use std::net::SocketAddr;

use wire::{EdgeHint, Instant, Outbox, SiteId, Span, WORTH_A_CHANGE};

/// Each round begins when the guessed home has answered the last, so one stall there can spoil only one of them.
const ROUNDS: u32 = 3;

/// The guess stands if the rounds have not ended by then, because pings were lost.
const LONGEST_SEARCH: Span = Span::from_secs(1);

/// How long a home that is busy is waited for. In that time each of its relays can answer 10,000 hellos.
const BUSY_FOR: Span = Span::from_millis(2_500);

/// The search, from the first ping until it is over.
pub struct NearestSite {
    /// In the credential's order, so the first is at the guessed home.
    targets: Vec<Target>,
    /// The rounds that the guessed home has answered.
    rounds: u32,
    /// When the present round was sent, or else fell due.
    began: Instant,
    is_sent: bool,
    /// Hard to guess, so that nobody off the path can answer for a site.
    nonce: u32,
    ends: Instant,
    busy_until: Instant,
}

struct Target {
    site: SiteId,
    address: SocketAddr,
    least_rtt: Option<Span>,
}

impl NearestSite {
    /// Starts a search among the sites of these `edges`, if there are several.
    pub fn new(now: Instant, edges: &[EdgeHint], nonce: u32) -> Self {
        let target = |edge: &EdgeHint| Target { site: edge.id.site, address: edge.address, least_rtt: None };
        let has_choice = edges.iter().any(|edge| edge.id.site != edges[0].id.site);
        let mut targets: Vec<_> = edges.iter().filter(|_| has_choice).map(target).collect();
        // Pings to another site cross a link where nothing can rank them below admitted calls, so one each must do.
        targets.dedup_by(|next, kept| next.site == kept.site && next.site != edges[0].id.site);
        Self {
            targets,
            rounds: 0,
            began: now,
            is_sent: false,
            nonce,
            ends: now + LONGEST_SEARCH,
            busy_until: now,
        }
    }

    /// Writes the round of pings that is due, if one is.
    pub fn send(&mut self, now: Instant, out: &mut Outbox) {
        if now >= self.ends {
            self.stop();
        } else if !self.is_sent {
            (self.began, self.is_sent) = (now, true);
            for (index, target) in self.targets.iter().enumerate() {
                out.push(target.address, &self.ping_and_pong(index)[0]);
            }
        }
    }

    /// When [`Self::send`] should next be called.
    pub fn deadline(&self) -> Instant {
        match self.is_sent {
            _ if self.targets.is_empty() => Instant::NEVER,
            false => self.began,
            true => self.ends,
        }
    }

    /// Takes a datagram that may be a pong. If it proves the guess wrong, gives all the sites, nearest first.
    pub fn handle_datagram(&mut self, now: Instant, datagram: &[u8]) -> Option<Vec<SiteId>> {
        let is_busy = |index| trunk::busy_pong(self.nonce(index)) == datagram;
        let index =
            (0..self.targets.len()).find(|&it| self.ping_and_pong(it)[1] == datagram || is_busy(it))?;
        if is_busy(index) && self.targets[index].site == self.targets[0].site {
            self.busy_until = now + BUSY_FOR;
            self.stop();
            return None;
        }
        let (guess, rtt, target) = (self.targets[0].site, now - self.began, &mut self.targets[index]);
        target.least_rtt = Some(target.least_rtt.map_or(rtt, |least| least.min(rtt)));
        if target.site != guess {
            return None;
        }
        (self.rounds, self.began, self.is_sent) = (self.rounds + 1, now, false);
        let at_guess = self.least_rtt(guess)?;
        let mut sites: Vec<_> = self.targets.iter().map(|target| target.site).collect();
        sites.dedup();
        sites.sort_by_key(|&site| self.least_rtt(site).unwrap_or(LONGEST_SEARCH));
        let is_wrong = self.least_rtt(sites[0]).is_some_and(|rtt| rtt + WORTH_A_CHANGE < at_guess);
        if !is_wrong || self.rounds == ROUNDS {
            self.stop();
        }
        (is_wrong && self.rounds == ROUNDS).then_some(sites)
    }

    /// Whether another site has been nearer in each round so far, so that the caller should not attach yet.
    ///
    /// A guess that does not answer at all is not in doubt. The site may be dark, with the caller right beside it.
    pub fn is_in_doubt(&self) -> bool {
        self.rounds > 0 && !self.targets.is_empty()
    }

    /// Whether the guessed home is known to be alive, and only slow to answer its hellos.
    pub fn is_home_busy(&self, now: Instant) -> bool {
        now < self.busy_until
    }

    fn stop(&mut self) {
        self.targets = Vec::new();
    }

    fn least_rtt(&self, site: SiteId) -> Option<Span> {
        self.targets.iter().filter(|target| target.site == site).filter_map(|target| target.least_rtt).min()
    }

    fn ping_and_pong(&self, index: usize) -> [Vec<u8>; 2] {
        trunk::ping_and_pong(self.nonce(index))
    }

    fn nonce(&self, index: usize) -> u32 {
        self.nonce.wrapping_add(index as u32 * ROUNDS + self.rounds)
    }
}

#[cfg(test)]
mod tests {
    use wire::{PublicKey, RelayId};

    use super::*;

    /// Searches among sites 0, 1 and 2, which answer each round after so many milliseconds, or never.
    /// Gives the number of rounds that were sent, and the sites if the guess was found wrong.
    fn search(rounds: &[[Option<u64>; 3]]) -> (usize, Option<Vec<u8>>) {
        let edge = |site| EdgeHint {
            name: String::new(),
            id: RelayId { site: SiteId(site), index: 0 },
            address: ([192, 0, 2, site], 7400).into(),
            ipv6: None,
            tcp_port: None,
            web: None,
            key: PublicKey([0; 32]),
        };
        let (mut now, mut found) = (Instant(0), None);
        let mut search = NearestSite::new(now, &[0, 1, 2].map(edge), 7);
        for (round, delays) in rounds.iter().chain([&[None; 3]]).enumerate() {
            let mut out = Outbox::default();
            search.send(now, &mut out);
            if out.iter().count() == 0 {
                return (round, found.map(|sites: Vec<SiteId>| sites.iter().map(|site| site.0).collect()));
            }
            let pong = |(site, ms): (_, &Option<_>)| Some(((*ms)?, search.ping_and_pong(site)[1].clone()));
            let mut pongs: Vec<_> = delays.iter().enumerate().filter_map(pong).collect();
            pongs.sort();
            let sent = now;
            for (ms, pong) in pongs {
                now = sent + Span::from_millis(ms);
                found = search.handle_datagram(now, &pong).or(found);
            }
        }
        panic!("it went on pinging")
    }

    #[test]
    fn a_guess_that_is_right_or_nearly_costs_one_round() {
        assert_eq!(search(&[[20, 30, 40].map(Some)]), (1, None));
        assert_eq!(search(&[[24, 20, 40].map(Some)]), (1, None));
    }

    #[test]
    fn a_site_that_is_nearer_in_three_rounds_comes_first() {
        assert_eq!(search(&[[50, 35, 20].map(Some); 3]), (3, Some(vec![2, 1, 0])));
        assert_eq!(search(&[[Some(50), None, Some(20)]; 3]), (3, Some(vec![2, 0, 1])));
    }

    #[test]
    fn a_home_that_stalls_or_is_dark_is_still_home() {
        assert_eq!(search(&[[300, 30, 40], [90, 30, 40], [20, 30, 40]].map(|it| it.map(Some))), (3, None));
        assert_eq!(search(&[[None, Some(30), Some(40)]]), (1, None));
    }
}
