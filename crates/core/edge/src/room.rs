//! Whether an edge has the CPU time for an admitted call that would move here.
//!
//! A caller that fails over from a sibling is always taken, since time was kept for it. Any other could cost the edge its
//! own calls. So a caller asks before it moves by choice, and a *guest*, whose home is another site, is turned away.

use wire::access::{Down, Ticket, Up};
use wire::{Instant, Span, VideoRate};

use super::client::Stay;
use super::{ClientSession, Context, Edge};
use forward::load::{Motive, Work};
use forward::parts::Parts;
use record::Ending;

/// The waiting guests that are taken over in one turn. That takes about as long as the turn's reading.
const GUESTS_PER_TURN: usize = 64;

/// A guest waits no longer than this for the backlog to shrink, since it must be heard within a second.
const LONGEST_WAIT: Span = Span::from_millis(300);

impl Edge {
    pub(super) fn guests_deadline(&self) -> Instant {
        self.edge_state.waiting_guests.front().map_or(Instant::NEVER, |&(came, _)| came + LONGEST_WAIT)
    }

    /// Takes over some of the guests that [had to wait](ClientSession::must_wait), unless they have gone elsewhere.
    pub(super) fn take_waiting_guests(&mut self, now: Instant, parts: &mut Parts) {
        let wait = if parts.load.cpu_overload.keeps_guests_waiting(now) { LONGEST_WAIT } else { Span::ZERO };
        for _ in 0..GUESTS_PER_TURN {
            let Some((_, id)) = self.edge_state.waiting_guests.pop_front_if(|it| now >= it.0 + wait) else {
                return;
            };
            let attach = |client: &mut ClientSession, cx: &mut Context| {
                client.waiting_attach.take().map(|attach| client.on_message(cx, *attach))
            };
            if self.with(now, parts, id, attach) == Some(Some(Stay::No)) {
                self.on_closed(now, parts, id, Ending::Left);
            }
        }
    }
}

impl ClientSession {
    /// Answers a caller that would like to move here with this `video`. Silence means yes.
    pub(super) fn answer_for_room(&self, cx: &mut Context, video: VideoRate) {
        if !self.pass.is_stray && !self.claim_room(cx, video, Motive::Choice) {
            cx.out.tell_caller(self.id, Down::NoRoom);
        }
    }

    /// Whether to close the session of a guest that comes with this `ticket`. Nothing less would stop its
    /// packets, and acknowledging them costs nearly as much as carrying them.
    pub(super) fn is_turned_away(&self, cx: &mut Context, ticket: &Ticket) -> bool {
        let is_guest = self.has_token() && self.pass.is_away(cx);
        let admission = is_guest.then(|| cx.edge_state.seal.open(ticket, self.pass.leg)).flatten();
        admission.is_some_and(|it| !self.claim_room(cx, it.route_state.video, Motive::Flight))
    }

    /// Whether `message` is from a guest for which there is room, but no time now. A whole site's takeovers at once would
    /// delay this edge's own calls audibly.
    pub(super) fn must_wait(&self, cx: &mut Context, message: &Up) -> bool {
        let Up::Attach { ticket: Some(ticket), hung_up: false, .. } = message else { return false };
        (self.waiting_attach.is_some() || cx.load.cpu_overload.keeps_guests_waiting(cx.now))
            && self.call_leg.is_none()
            && self.pass.is_away(cx)
            && !self.is_turned_away(cx, ticket)
    }

    /// Whether to leave a guest's hello unanswered, since it would only be turned away.
    pub(super) fn is_unwelcome(&self, cx: &Context) -> bool {
        self.pass.is_away(cx)
            && cx.load.processor.promised_to(self.pass.leg).is_none()
            && !cx.load.has_room(cx.now, Work::of([VideoRate::NONE; 2], true), Motive::Flight, cx.view)
    }

    /// Keeps room for the caller, if there is any. A party with the same home will come too, and one is no use without
    /// the other. So the first claims room for both.
    pub(super) fn claim_room(&self, cx: &mut Context, video: VideoRate, motive: Motive) -> bool {
        let (leg, [home, far_home]) = (self.pass.leg, self.pass.homes);
        let work = Work::of([video.min(self.pass.video_limit); 2], true);
        if cx.load.processor.promised_to(leg).is_some_and(|kept| kept.packets() >= work.packets()) {
            return true;
        }
        // Only the edge of an admitted leg has a meter.
        let is_followed =
            home == far_home && cx.flows.get(&leg.other()).is_some_and(|flow| flow.meter.is_none());
        let parties = &[leg, leg.other()][..1 + usize::from(is_followed)];
        if !cx.load.has_room(cx.now, work.scaled(parties.len() as f64), motive, cx.view) {
            return false;
        }
        parties.iter().for_each(|&party| cx.load.processor.promise(cx.now, party, motive, work));
        true
    }
}
