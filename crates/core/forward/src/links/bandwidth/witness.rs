//! Whether a queue or loss that one of a link's many gateways sees is the link's.
//!
//! Among a dozen hosts one is often slow to send, and its own trunks can't tell that from a queue on the link. So each
//! gateway reports its first sign of congestion at once, the others answer, and a cut needs half of them.

use serde::{Deserialize, Serialize};
use trunk::Witnesses;
use wire::{Instant, Rate, Span};

/// With fewer relays than this, one host's trouble is much of the link's anyway.
const MANY_RELAYS: usize = 4;

/// How long a sign or an answer counts. A sign that lasts is reported again after half of this.
const LIFETIME: Span = Span::from_millis(150);

/// A gateway has too few samples to judge by unless it has had so many, with no longer pause than this.
const LEAST_SAMPLES: u8 = 8;
const LONGEST_PAUSE: Span = Span::from_millis(25);

/// A gateway that saw what the others did not is taken for a slow host for this long.
const DISTRUST: Span = Span::from_secs(5);

/// Whether a link whose gateways are so many running `relays` is cut only with witnesses.
pub fn are_needed(relays: usize) -> bool {
    relays >= MANY_RELAYS
}

/// What a gateway's own trunks have lately shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Testimony {
    /// A sign of congestion. A relay of 0.3.0, which does not say, never holds up a cut.
    #[default]
    Sign,
    /// None.
    Calm,
    /// Too little to tell.
    Idle,
}

/// One gateway's part.
#[derive(Default)]
pub struct Witness {
    calm_from: Instant,
    /// Its last sample, and how many came before that without a pause.
    samples: (Instant, u8),
    distrusted_until: Instant,
}

impl Witness {
    /// Notes feedback, and says whether it `is_a_sign` that the others lack since the gateway last `reported`.
    pub fn note(&mut self, now: Instant, is_a_sign: bool, reported: Instant) -> bool {
        let (last, count) = self.samples;
        self.samples = (now, if now < last + LONGEST_PAUSE { count.saturating_add(1) } else { 0 });
        is_a_sign
            && now >= std::mem::replace(&mut self.calm_from, now + LIFETIME).min(reported + LIFETIME / 2)
    }

    pub fn testimony(&self, now: Instant) -> Testimony {
        match self.samples {
            _ if now < self.calm_from => Testimony::Sign,
            (last, LEAST_SAMPLES..) if now < last + LONGEST_PAUSE => Testimony::Calm,
            _ => Testimony::Idle,
        }
    }

    /// Whether this gateway, which sends at the rate `own`, may cut the link's rate. It has `heard` at some time what
    /// others say and send, and the link has so many `others`. One that has not answered counts against a cut.
    ///
    /// A queue delays all senders alike, so they count alike: on an idle link a slow host's detours are most of the
    /// load. Loss falls on those that send much, so for that they count by their load.
    pub fn weigh(
        &mut self,
        now: Instant,
        (own, is_loss): (Rate, bool),
        heard: impl Iterator<Item = (Instant, Testimony, Rate)>,
        others: usize,
    ) -> Witnesses {
        let weight = |sent: Rate| if is_loss { sent.0 } else { 1 };
        let (mut unheard, mut signs, mut calm) = (others as u64, weight(own), 0);
        for (_, testimony, sent) in heard.filter(|&(at, ..)| now < at + LIFETIME) {
            unheard = unheard.saturating_sub(1);
            match testimony {
                Testimony::Sign => signs += weight(sent),
                Testimony::Calm => calm += weight(sent),
                Testimony::Idle => {}
            }
        }
        if signs < calm + unheard * weight(own) {
            self.distrusted_until = now + DISTRUST;
            return Witnesses::Lacking;
        }
        // The first to cut also measures and tests the link for all. So a slow host leaves that to another, once.
        let yields = now < std::mem::take(&mut self.distrusted_until) && signs > weight(own);
        if yields { Witnesses::Lacking } else { Witnesses::Enough }
    }
}
