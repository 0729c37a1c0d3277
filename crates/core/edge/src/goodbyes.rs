//! Keeps a party's goodbye that the mailbox has not answered, in case that party joins again.
//!
//! If the mailbox is down for as long as both parties linger, and neither keeps a state, only their edges know that the call
//! is over. So an edge puts that record again, ahead of each later request of the leg. It is a compare-and-swap, and does no
//! harm however late it comes. It is not retried on a timer, since a cell that returns would meet all of them at once.

use std::collections::BTreeMap;

use forward::signal::leg_state::Stage;
use wire::mail::{Rejection, Reply, Request};
use wire::{Instant, Leg, Span};

use super::CallLeg;
use super::phase::Phase;

/// The most that a lane keeps: 10 MB, and hours of a relay's hang-ups.
const MOST: usize = 1 << 14;

/// Tokens usually last an hour, and one that has expired is not admitted again.
const KEPT_FOR: Span = Span::from_secs(2 * 3_600);

/// Each leg's put, and until when it is kept.
#[derive(Default)]
pub(super) struct Goodbyes(BTreeMap<Leg, (Request, Instant)>);

impl Goodbyes {
    /// Notes a `request` of `leg`, whose call `is_over` or not. Returns the put that must go before it.
    pub fn handle_request(
        &mut self,
        now: Instant,
        leg: Leg,
        request: &Request,
        is_over: bool,
    ) -> Option<Request> {
        let kept = self.0.get(&leg).map(|it| &it.0);
        if !is_over {
            return kept.cloned();
        }
        // A later process that has read no record tries to replace none.
        let version =
            |it: &Request| if let Request::Put(_, claim) = it { claim.map(|it| it.after) } else { None };
        let is_latest = kept.map_or(self.0.len() < MOST, |it| version(it) <= version(request));
        if version(request).is_some() && request.is_parting() && is_latest {
            self.0.insert(leg, (request.clone(), now + KEPT_FOR));
        }
        None
    }

    /// Forgets the put of `leg`, if this `reply` shows that it has been taken or never will be.
    pub fn handle_reply(&mut self, leg: Leg, reply: &Reply) {
        if let Some((Request::Put(record, Some(claim)), _)) = self.0.get(&leg)
            && [
                record.stored(),
                record.carried(),
                Reply::Rejected(record.number, Rejection::Overtaken(*claim)),
            ]
            .contains(reply)
        {
            self.0.remove(&leg);
        }
    }

    pub fn forget(&mut self, now: Instant) {
        self.0.retain(|_, (_, until)| now < *until);
    }
}

impl CallLeg {
    /// Whether both parties have hung up. One alone may be a process that was replaced.
    pub fn have_both_hung_up(&self) -> bool {
        self.phase == Phase::HungUp && self.contact.peer.is_some_and(|peer| peer.stage == Stage::HungUp)
    }
}
