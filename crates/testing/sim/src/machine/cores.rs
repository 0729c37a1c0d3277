//! The processor time that modelled calls take from a relay, as a fluid queue.

use wire::{Instant, Span};

/// However busy a relay is with media, control is taken to get this share of its time.
const LEAST_FREE: f64 = 0.1;

/// All of a relay's cores together. Work that they can't do at once delays every datagram that the relay receives.
#[derive(Clone, Copy, Debug)]
pub struct Cores {
    count: f64,
    /// The share of each that a `starve` fault leaves.
    left: f64,
    /// The share of their time that modelled media takes.
    busy: f64,
    /// How far behind they were, and when.
    behind: (Span, Instant),
    /// The most that `busy` has been, and the longest wait.
    pub worst: (f64, Span),
}

impl Cores {
    pub fn new(count: u64) -> Self {
        Self {
            count: count as f64,
            left: 1.0,
            busy: 0.0,
            behind: (Span::ZERO, Instant(0)),
            worst: (0.0, Span::ZERO),
        }
    }

    pub fn busy(&self) -> f64 {
        self.busy
    }

    /// The share of each core that the relay gets.
    pub fn left(&self) -> f64 {
        self.left
    }

    /// From now on the relay gets only this `share` of each.
    pub fn leave(&mut self, now: Instant, share: f64) {
        self.add(now, Span::ZERO);
        (self.busy, self.left) = (self.busy * self.left / share, share);
    }

    /// From now on, modelled media takes so much processor time in each second.
    pub fn set_media(&mut self, now: Instant, each_second: Span) {
        self.add(now, Span::ZERO);
        self.busy = each_second.0 as f64 / 1e6 / (self.count * self.left);
        self.worst.0 = self.worst.0.max(self.busy);
    }

    /// Adds `work` that is done only once, such as a handshake or a replay.
    pub fn add(&mut self, now: Instant, work: Span) {
        self.behind = (self.wait(now) + work.scaled(1.0 / (self.count * self.left)), now);
        self.worst.1 = self.worst.1.max(self.behind.0);
    }

    /// How long a datagram must wait before it is read.
    pub fn wait(&self, now: Instant) -> Span {
        let (behind, since) = self.behind;
        behind + (now - since).scaled(self.busy) - (now - since)
    }

    /// How long other `work` takes, beside the media.
    pub fn stretch(&self, work: Span) -> Span {
        work.scaled(1.0 / (self.left * (1.0 - self.busy).max(LEAST_FREE)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_worked_off_in_the_time_that_media_leaves_and_an_overload_never_is() {
        let (mut cores, ms) = (Cores::new(4), Span::from_millis);
        let at = |millis| Instant(0) + ms(millis);
        cores.set_media(at(0), ms(3_000));
        cores.add(at(100), ms(80));
        assert_eq!([100, 140, 180, 900].map(|millis| cores.wait(at(millis))), [20, 10, 0, 0].map(ms));
        cores.set_media(at(1_000), ms(6_000));
        assert_eq!(cores.wait(at(1_200)), ms(100));
    }
}
