//! How a link's gateways divide its rate.
//!
//! Their loads are uneven: in a small site each carries its own callers. So a gateway that lacks bandwidth reports what
//! each traffic class needs, the others answer with their own needs, and each computes the same division, with the
//! scheduler's priorities. While none lacks bandwidth, no reports are needed.

use wire::{Instant, Rate, TrafficClass};

/// The rate that each class needs, highest class first.
pub(super) type Needs = [Rate; TrafficClass::ALL.len()];

/// What the other gateways know of this one's needs.
#[derive(Default)]
pub(super) struct Declared {
    known: Needs,
    /// What they have been told since, and when.
    unconfirmed: Option<(Instant, Needs)>,
}

impl Declared {
    pub fn is_confirmed(&self) -> bool {
        self.unconfirmed.is_none()
    }

    /// Notes that the others are being told of `needs`. A smaller share is taken at once.
    pub fn declare(&mut self, now: Instant, needs: Needs) {
        self.known = std::array::from_fn(|class| self.known[class].min(needs[class]));
        self.unconfirmed = Some((now, needs));
    }

    /// The needs to divide by. A share grows only once the others have `acknowledged` what was sent up to then, so
    /// gateways that are held up and can't hear each other never take the same capacity.
    pub fn needs(&mut self, acknowledged: Instant) -> Needs {
        if let Some((_, needs)) = self.unconfirmed.take_if(|(told, _)| acknowledged >= *told) {
            self.known = needs;
        }
        self.known
    }
}

/// Classes get what they need in order, in proportion if it runs out. What is left is divided equally.
pub(super) fn share(rate: Rate, mine: Needs, theirs: Needs, gateways: usize) -> Rate {
    let (mut share, mut left) = (Rate::ZERO, rate);
    for (mine, theirs) in mine.into_iter().zip(theirs) {
        let all = mine + theirs;
        share += if all <= left { mine } else { left.scaled(mine.0 as f64 / all.0 as f64) };
        left -= all;
    }
    share + left / gateways as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The shares of 900 for three gateways, each with so much audio and so much video.
    fn shares(loads: [(u64, u64); 3]) -> [u64; 3] {
        let needs = |audio, video| [0, audio, 0, video, 0, 0].map(Rate);
        let (audio, video) = loads.iter().fold((0, 0), |sum, load| (sum.0 + load.0, sum.1 + load.1));
        loads.map(|(a, v)| share(Rate(900), needs(a, v), needs(audio - a, video - v), 3).0)
    }

    #[test]
    fn the_shares_add_up_to_the_link_and_no_gateways_video_takes_anothers_audio() {
        assert_eq!(shares([(0, 0); 3]), [300, 300, 300]);
        assert_eq!(shares([(100, 400), (100, 0), (0, 0)]), [600, 200, 100]);
        assert_eq!(shares([(0, 3_000), (300, 0), (0, 1_000)]), [450, 300, 150]);
    }

    #[test]
    fn a_share_grows_only_when_the_others_have_heard() {
        let mut declared = Declared::default();
        declared.declare(Instant(10), [Rate(5); 6]);
        assert_eq!([9, 10].map(|acknowledged| declared.needs(Instant(acknowledged))[0]), [Rate(0), Rate(5)]);
    }
}
