//! Keeps a party's goodbye that the mailbox has not answered, in case that party joins again.
//!
//! If the mailbox is down for as long as both parties linger, and neither keeps a state, only their edges know that the call
//! is over. So an edge puts that record again, ahead of each later request of the leg. It is a compare-and-swap, and does no
//! harm however late it comes. It is not retried on a timer, since a cell that returns would meet all of them at once.

use std::collections::BTreeMap;

use forward::signal::leg_state::Stage;
use wire::mail::{Claim, Rejection, Reply, Request};
use wire::{Instant, Leg, Span};

use super::CallLeg;
use super::phase::Phase;

/// The most that a lane keeps: 10 MB, and hours of a relay's hang-ups.
const MOST: usize = 1 << 14;

/// Tokens usually last an hour, and one that has expired is not admitted again.
const KEPT_FOR: Span = Span::from_secs(2 * 3_600);

/// How long a goodbye waits for the other party's hang-up: as long as its party lingers.
const ANSWERED_WITHIN: Span = Span::from_secs(60);

struct Goodbye {
    put: Request,
    until: Instant,
    /// The incarnation that had the leg when both parties had hung up. One alone may be a process that was replaced.
    ended_by: Option<u32>,
}

#[derive(Default)]
pub(super) struct Goodbyes(BTreeMap<Leg, Goodbye>);

impl Goodbyes {
    /// Notes a `request` of an `incarnation` of `leg`, whose call `is_over` or not. Returns the put that must go before it.
    pub fn handle_request(
        &mut self,
        now: Instant,
        (leg, incarnation): (Leg, u32),
        request: &Request,
        is_over: bool,
    ) -> Option<Request> {
        let kept = self.0.get(&leg);
        if let Some(Goodbye { put, ended_by: Some(ended_by), .. }) = kept
            && (!is_over || *ended_by != incarnation)
        {
            return Some(put.clone());
        }
        // A later process that has read no record tries to replace none.
        let version =
            |it: &Request| if let Request::Put(_, claim) = it { claim.map(|it| it.after) } else { None };
        let is_latest = kept.map_or(self.0.len() < MOST, |it| version(&it.put) <= version(request));
        if version(request).is_some() && request.is_parting() && is_latest {
            self.0
                .insert(leg, Goodbye { put: request.clone(), until: now + ANSWERED_WITHIN, ended_by: None });
        }
        if is_over {
            self.confirm(now, (leg, incarnation));
        }
        None
    }

    /// Notes that both parties have hung up. The process that wrote the goodbye of `leg` may not live to repeat it.
    pub fn confirm(&mut self, now: Instant, (leg, incarnation): (Leg, u32)) {
        if let Some(it) = self.0.get_mut(&leg) {
            (it.ended_by, it.until) = (it.ended_by.or(Some(incarnation)), now + KEPT_FOR);
        }
    }

    /// Forgets the put of `leg`, if this `reply` shows that it has been taken or never will be.
    pub fn handle_reply(&mut self, leg: Leg, reply: &Reply) {
        if let Some(Goodbye { put: Request::Put(record, Some(claim)), .. }) = self.0.get(&leg)
            && [
                record.stored(),
                record.carried(),
                Reply::Rejected(record.number, Rejection::Overtaken(Claim::new(claim.stream, claim.after))),
                Reply::Rejected(record.number, Rejection::Barred(claim.stream)),
                Reply::Rejected(record.number, Rejection::Void(claim.stream)),
            ]
            .contains(reply)
        {
            self.0.remove(&leg);
        }
    }

    pub fn forget(&mut self, now: Instant) {
        self.0.retain(|_, it| now < it.until);
    }
}

impl CallLeg {
    pub fn have_both_hung_up(&self) -> bool {
        self.phase == Phase::HungUp && self.contact.peer.is_some_and(|peer| peer.stage == Stage::HungUp)
    }
}
