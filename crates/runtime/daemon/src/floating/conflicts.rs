//! Keeps a relay from taking an address that is another machine's, as after a typing mistake (RFC 5227).

use std::collections::BTreeMap;
use std::net::IpAddr;

use wire::{Floating, Instant, Span};

/// How long a machine has to say that an address is its own, and how often it is asked at least.
const WAIT: Span = Span::from_millis(150);
const QUESTIONS: usize = 3;

/// How long that answer, or its absence, is believed.
const BELIEVED: Span = Span::from_secs(5);

#[derive(Default)]
pub(super) struct Conflicts {
    /// The addresses that the host's own settings rule out.
    pub barred: Vec<IpAddr>,
    /// When the segment was first asked about each, in the latest round, and how often since.
    asked: BTreeMap<IpAddr, (Instant, usize)>,
    /// When each was last said to be another machine's, and that one's MAC address.
    answered: BTreeMap<IpAddr, (Instant, [u8; 6])>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Free,
    /// The segment must be asked, or asked again.
    Unknown,
    Taken,
}

impl Conflicts {
    pub fn is_barred(&self, floating: Floating) -> bool {
        floating.ips().any(|it| self.barred.contains(&it))
    }

    /// What is known of an address that no relay serves.
    pub fn verdict(&self, now: Instant, floating: Floating) -> Verdict {
        if self.owner(now, floating).is_some() {
            Verdict::Taken
        } else if self
            .asked
            .get(&floating.address)
            .is_some_and(|&(at, count)| count >= QUESTIONS && (at + WAIT..at + BELIEVED).contains(&now))
        {
            Verdict::Free
        } else {
            Verdict::Unknown
        }
    }

    pub fn note_question(&mut self, now: Instant, floating: Floating) {
        self.asked.retain(|_, it| now < it.0 + BELIEVED);
        self.asked.entry(floating.address).or_insert((now, 0)).1 += 1;
    }

    pub fn note_answer(&mut self, now: Instant, floating: Floating, mac: [u8; 6]) {
        if self.asked.remove(&floating.address).is_some() {
            self.answered.insert(floating.address, (now, mac));
        }
    }

    /// What is wrong with an address, in words. That outlasts the verdict, so as not to flicker while it is asked for again.
    pub fn problem(&self, now: Instant, floating: Floating) -> Option<String> {
        let mac = self.owner(now - BELIEVED, floating)?.map(|it| format!("{it:02x}")).join(":");
        Some(format!(
            "{floating} can't float, since the machine {mac} has it (give the relay a spare address)"
        ))
    }

    fn owner(&self, now: Instant, floating: Floating) -> Option<[u8; 6]> {
        self.answered.get(&floating.address).filter(|it| now < it.0 + BELIEVED).map(|it| it.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_is_free_only_after_a_question_that_nobody_has_answered() {
        let (mut conflicts, floating) = (Conflicts::default(), "192.0.2.9".parse().unwrap());
        let at = |ms| Instant(0) + Span::from_secs(60) + Span::from_millis(ms);
        conflicts.note_question(at(0), floating);
        conflicts.note_answer(at(1), floating, [2; 6]);
        assert_eq!(
            [1, 200, 5_100].map(|ms| conflicts.verdict(at(ms), floating)),
            [Verdict::Taken, Verdict::Taken, Verdict::Unknown]
        );
        assert!(conflicts.problem(at(5_100), floating).unwrap().contains("02:02:02:02:02:02"));
        [5_100, 5_150, 5_200].into_iter().for_each(|ms| conflicts.note_question(at(ms), floating));
        assert_eq!(
            [5_200, 5_300, 11_000].map(|ms| conflicts.verdict(at(ms), floating)),
            [Verdict::Unknown, Verdict::Free, Verdict::Unknown]
        );
    }
}
