//! Set-up priorities, as in RSVP-TE (RFC 3209): stranded calls first, then those that would like to move,
//! then new ones.
//!
//! A failure leaves some admitted calls *stranded*, without a reservation, and their requests arrive over a second or
//! so. Nothing is pre-empted, so new calls are held back meanwhile from what the stranded ones may need.

use std::collections::BTreeMap;

use routing::{Requester, ReservationRequest, ReservationTable, Resource, Role, Shortage};
use wire::{Instant, Rate, SiteId, Span};

use forward::parts::Control;

/// How long new calls are held back. Stranded calls all send requests within this long of the news, or of each other.
const HOLD_DOWN: Span = Span::from_millis(1_200);

/// How long a resource is kept for a stranded call that was denied it. The call tries again within this time.
const WAITING_LIST: Span = Span::from_millis(2_500);

/// How long a gateway's limit is believed. It is repeated every second, and one repeat may be lost.
const LIMIT_LIFETIME: Span = Span::from_millis(2_500);

/// The answer to a request: granted now, left until later, or denied.
pub(super) enum Turn {
    Now,
    /// No answer is sent, so that the edge tries again.
    Later,
    Never(Vec<Shortage>),
}

#[derive(Default)]
pub(super) struct Priority {
    /// Until this time, new calls wait for any resource that is over half reserved.
    hold_down_until: Instant,
    /// Links that have just failed or healed. Gateways still send round them, where a new call has no reservation.
    unsettled: BTreeMap<Resource, Instant>,
    /// The resources that stranded calls were denied, and until when they are kept for them.
    wanted: BTreeMap<Resource, Instant>,
    /// What links are known to carry, and until when, if this relay is not one of their gateways.
    limits: BTreeMap<SiteId, (Option<Rate>, Instant)>,
}

impl Priority {
    pub fn on_limit(&mut self, now: Instant, far: SiteId, limit: Option<Rate>) {
        self.limits.insert(far, (limit, now + LIMIT_LIFETIME));
    }

    /// Whether a stranded call is waiting for any of this site's capacity.
    pub fn has_waiting_list(&self, now: Instant) -> bool {
        self.wanted.values().any(|&until| now < until)
    }

    /// One of this site's links has failed, or has come back.
    /// If it flaps, and no longer `carries_calls`, that strands none, and only new calls on that link wait.
    pub fn on_link_change(&mut self, now: Instant, link: Resource, carries_calls: bool) {
        let flaps = self.unsettled.insert(link, now + HOLD_DOWN).is_some_and(|until| now < until + HOLD_DOWN);
        if carries_calls || !flaps {
            self.hold_down_until = now + HOLD_DOWN;
        }
    }

    /// Decides the answer to `request`, given the resources that the reservation table found `short`, if any.
    pub fn review(
        &mut self,
        now: Instant,
        request: &ReservationRequest,
        short: Vec<Shortage>,
        reservation_table: &ReservationTable,
        cx: &Control,
    ) -> Turn {
        match (request.requester, short.is_empty()) {
            (Requester::Stranded, true) => self.hold_down_until = now + HOLD_DOWN,
            (Requester::Stranded, false) => {
                self.wanted.extend(short.iter().map(|it| (it.resource, now + WAITING_LIST)))
            }
            (_, true) => return self.turn_of(now, request, reservation_table, cx),
            (_, false) => {}
        }
        if short.is_empty() { Turn::Now } else { Turn::Never(short) }
    }

    /// Decides the answer to a request that fits, but is not that of a stranded call.
    fn turn_of(
        &self,
        now: Instant,
        request: &ReservationRequest,
        reservation_table: &ReservationTable,
        cx: &Control,
    ) -> Turn {
        let is_new = request.requester == Requester::New;
        let is_listed = |list: &BTreeMap<_, _>, own| list.get(&own).is_some_and(|&until| now < until);
        let needed: Vec<_> = request.primary_needs_at(cx.view.me.site).collect();
        // A ledger's capacity is the configured one. A link that is known to carry less takes only what fits in that.
        let exceeds_estimate = |own, to| {
            let reported = || self.limits.get(&to).filter(|&&(_, until)| now < until)?.0;
            let limit = cx.links.get(to).and_then(|link| link.bandwidth.as_ref()?.limit()).or_else(reported);
            limit.is_some_and(|limit| reservation_table.exceeds(own, limit, &cx.view.directory))
        };
        let is_taken = |own| {
            (is_new && is_listed(&self.wanted, own))
                || matches!(own, Resource::Link(_, to) if exceeds_estimate(own, to) || cx.load.is_full_towards(now, to, cx.view, cx.neighbours, cx.links))
        };
        // What is sent to a caller takes no detour, and the link to its home may flap for as long as that is in trouble.
        let may_detour = request.attempt != ReservationRequest::REMOTE_ACCESS;
        let must_wait = |own| {
            (may_detour && is_listed(&self.unsettled, own))
                || (now < self.hold_down_until && reservation_table.tight().contains(&own))
        };
        // A call that is well where it is loses nothing by waiting for the verdict on a link.
        let is_suspect = |own| matches!(own, Resource::Link(_, to) if cx.links.get(to).and_then(|link| link.bandwidth.as_deref()).is_some_and(|it| it.is_suspect()));
        let taken = needed.iter().filter(|&&(_, own)| is_taken(own));
        let short: Vec<_> = taken.map(|&(resource, _)| Shortage { resource, role: Role::Primary }).collect();
        if !short.is_empty() {
            Turn::Never(short)
        } else if needed.iter().any(|&(_, own)| if is_new { must_wait(own) } else { is_suspect(own) }) {
            Turn::Later
        } else {
            Turn::Now
        }
    }
}
