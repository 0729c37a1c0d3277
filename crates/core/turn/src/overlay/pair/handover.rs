//! A pair on a floating address: what its heir is told of it, and how that carries its call on.

use floating::{Floor, Record, Right};
use party::{Carried, ClockReading, FarEnd, Habits, Pairing};
use rand::Rng;
use wire::access::{Epoch, Ticket, Up};
use wire::embedded::{self, ToEdge};
use wire::{Instant, RelayId, Span};

use super::Pair;
use crate::overlay::hello::Meant;
use crate::overlay::post::Author;
use crate::overlay::takeover::Tenure;
use crate::overlay::{Context, Verdict};
use crate::users::CallQuotas;

/// How often a call asks for a new ticket, as the library does.
const TICKET_EVERY: Span = Span::from_secs(10);

/// Its client's clock is recorded again once it is off by this much.
const MOST_DRIFT: Span = Span::from_millis(30);

/// What a call keeps so that another relay can carry it on.
pub struct Succession {
    pub ticket: Option<Ticket>,
    /// The heir that its edge was last told of, and when.
    pub standby: Option<RelayId>,
    attached: Instant,
    pub floor: Floor,
    /// What its record says of its client and of its [disuse](Pair::disuse), and its clock.
    recorded: ((Habits, (bool, bool)), Option<ClockReading>),
}

impl Succession {
    /// There is none unless the server is on a floating address.
    pub fn new(cx: &Context) -> Option<Box<Self>> {
        let standby = cx.shared.holding.as_ref()?.lease().heir;
        let (floor, recorded) = Default::default();
        Some(Box::new(Self { ticket: None, standby, attached: cx.now, floor, recorded }))
    }
}

impl Pair {
    pub fn is_released(&self) -> bool {
        self.kept_until.is_some()
    }

    pub fn pairing(&self, now: Instant) -> Pairing {
        let far_end = |(relay, Author { owner, last_mile, deadline, video, .. })| FarEnd {
            relay,
            owner,
            last_mile,
            deadline,
            video,
        };
        let (far_incarnation, far_age) = match self.meant {
            Meant::Incarnation(incarnation) => (Some(incarnation), Span::ZERO),
            Meant::MadeBy(time) => (None, now - time),
        };
        Pairing {
            far: self.far.address,
            far_incarnation,
            far_age,
            far_end: self.far_end.map(far_end),
            session: self.session,
            was_admitted: self.verdict == Verdict::Admitted,
            is_used: self.permit.is_some(),
            idle: self.call.as_ref().and_then(|it| it.usage.idle(now)),
            habits: self.last_mile.habits(),
            least_round_trip: self.last_mile.least(),
            clock: self.last_mile.clock(now),
        }
    }

    /// Whether its call is idle, and whether its client of ICE has left it. An heir would only prolong the record of such a call.
    fn disuse(&self, now: Instant) -> (bool, bool) {
        let usage = self.call.as_ref().map(|it| &it.usage);
        usage.map_or((false, false), |it| {
            (it.idle(now).is_some(), it.has_missed_consent(now) && self.last_mile.is_ice())
        })
    }

    pub fn carried(&self, now: Instant) -> Option<Carried> {
        let call = self.call.as_ref().filter(|_| !self.disuse(now).1)?;
        let succession = call.succession.as_ref()?;
        Some(Carried {
            leg: self.leg,
            epoch: call.epoch,
            ticket: succession.ticket.clone()?,
            video: call.video.reserved(),
            least_age: succession.floor.named(),
            streams: call.usage.streams().into(),
            repeats_within: Span::ZERO,
        })
    }

    pub fn on_written(&mut self, mark: u64) {
        self.succession().into_iter().for_each(|it| it.floor.on_written(mark));
    }

    fn succession(&mut self) -> Option<&mut Succession> {
        self.call.as_mut()?.succession.as_deref_mut()
    }

    pub fn resume(
        &mut self,
        cx: &mut Context,
        pairing: Pairing,
        call: Option<&Carried>,
        record: &Record,
        quotas: CallQuotas,
    ) {
        let author = |FarEnd { relay, owner, last_mile, deadline, video }| {
            (
                relay,
                Author { worker: None, owner, last_mile, deadline, video, peer_sites: Default::default() },
            )
        };
        self.meant = pairing
            .far_incarnation
            .map_or(Meant::MadeBy(record.written - pairing.far_age), Meant::Incarnation);
        (self.far_end, self.session) = (pairing.far_end.map(author), pairing.session);
        self.last_mile.resume(cx.now, &pairing, record.written);
        if pairing.was_admitted {
            self.verdict = Verdict::Admitted;
        }
        let Some(carried) = call else { return };
        let permit = cx.shared.commons.calls(0).take_anyway();
        let moves = carried.epoch.moves.saturating_add(record.moves.try_into().unwrap_or(u32::MAX));
        let call = self.open(cx, Epoch { moves, ..carried.epoch }, None, permit);
        call.is_admitted = true;
        call.usage.resume(&carried.streams, pairing.idle.map(|idle| record.written - idle));
        call.video.resume(cx.now, carried.video, quotas.video);
        if pairing.is_used {
            call.tenure = Tenure::settled();
        }
        if let Some(succession) = &mut call.succession {
            (succession.ticket, succession.floor) =
                (Some(carried.ticket.clone()), Floor::inherit(carried.least_age));
            // An heir's calls all begin together, and must not ask for their tickets together.
            succession.attached = cx.now - Span(cx.shared.random.random_range(0..TICKET_EVERY.0));
        }
        self.permit = pairing.is_used.then(|| quotas.audio.take_anyway());
        let is_failover = cx.shared.holding.as_ref().is_some_and(|it| it.is_failover());
        self.attach_after(cx, false, is_failover);
    }

    /// Tells its edge that the call has moved, which keeps its reservation.
    pub fn abandon(&self, cx: &mut Context) {
        if let Some(call) = &self.call {
            self.tell_edge(cx, ToEdge::Signal(Up::StandBy { epoch: call.epoch, wants_room: None }));
            self.tell_edge(cx, ToEdge::Signal(Up::Leave));
        }
    }

    /// Takes the `ticket` in a status of its admitted call.
    pub(super) fn on_ticket(&mut self, cx: &mut Context, ticket: Ticket) {
        if let Some(succession) = self.succession() {
            succession.ticket = Some(ticket);
            cx.shared.touch(self.near.port);
        }
    }

    /// Keeps the record of an admitted call current, and says whether it must attach again, for a ticket or with a new heir.
    pub(super) fn review_succession(&mut self, cx: &mut Context) -> bool {
        let (heir, disuse) = (cx.shared.holding.as_ref().and_then(|it| it.lease().heir), self.disuse(cx.now));
        let Some(succession) = self.call.as_mut().and_then(|it| it.succession.as_deref_mut()) else {
            return false;
        };
        let (habits, clock) = ((self.last_mile.habits(), disuse), self.last_mile.clock(cx.now));
        let has_drifted = |clock| {
            succession.recorded.1.is_none_or(|it| it.error(cx.now, clock).is_none_or(|it| it > MOST_DRIFT))
        };
        if habits != succession.recorded.0 || clock.is_some_and(has_drifted) {
            succession.recorded = (habits, clock.map(|clock| ClockReading { clock, at: cx.now }));
            cx.shared.touch(self.near.port);
        }
        let is_due = succession.standby != heir || cx.now >= succession.attached + TICKET_EVERY;
        if is_due {
            (succession.standby, succession.attached) = (heir, cx.now);
        }
        is_due
    }

    /// Whether a `packet` for the client is this relay's to send now. One that may yet be is kept, with when it `arrived`.
    #[inline]
    pub(super) fn has_right_to(
        &mut self,
        cx: &mut Context,
        arrived: Instant,
        packet: embedded::Packet,
        body: &[u8],
    ) -> bool {
        let Some((holding, succession)) =
            cx.shared.holding.as_ref().and_then(|it| Some((it, self.succession()?)))
        else {
            return true;
        };
        let right = succession.floor.right((cx.now, arrived), packet.sent(), holding);
        if succession.floor.has_changed() {
            cx.shared.touch(self.near.port);
        }
        match right {
            Right::Send => {}
            Right::Wait => cx.shared.unleased.push((arrived, packet), body),
            Right::Drop => cx.counters.unleased += 1,
        }
        right == Right::Send
    }
}
