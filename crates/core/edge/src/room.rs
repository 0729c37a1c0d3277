//! Whether an edge has the CPU time for an admitted call that would move here.
//!
//! A caller that fails over from a sibling is always taken, since time was kept for it. Any other could cost the edge its
//! own calls. So a caller asks before it moves by choice, and a *guest*, whose home is another site, is turned away.
//! A guest needs room only for its audio and the minimum video. It gets the rest when there is time for that too.

use wire::VideoRate;
use wire::access::{Down, Ticket};

use super::{CallLeg, ClientSession, Context};
use forward::flow::Access;
use forward::load::{Motive, Work};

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
        let is_turned_away = admission.is_some_and(|it| {
            !self.claim_room(cx, it.route_state.video.min(VideoRate::LEAST), Motive::Flight)
        });
        cx.out.counters.guests_turned_away += u64::from(is_turned_away);
        is_turned_away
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
        Self::claim_room_for(cx, (self.pass.leg, self.pass.homes), video.min(self.pass.video_limit), motive)
    }

    /// The same for the party of any `leg`, whose call has these homes.
    pub(super) fn claim_room_for(
        cx: &mut Context,
        (leg, [home, far_home]): (wire::Leg, [wire::SiteId; 2]),
        video: VideoRate,
        motive: Motive,
    ) -> bool {
        let work = Work::of([video; 2], true);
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

impl CallLeg {
    /// The CPU time that the leg takes. A guest has only the minimum video, until this edge has time for the rest.
    pub fn work(&mut self, cx: &Context) -> Work {
        if self.route_state.is_none() {
            return Work::default();
        }
        let has_trunk = cx.flows.has_access(self.id, Access::Trunk);
        let [least, full] = [VideoRate::LEAST, VideoRate::MOST]
            .map(|most| Work::of([self.video(), self.rates.far].map(|it| it.min(most)), has_trunk));
        self.load.lacks_room &=
            has_trunk && full != least && !cx.load.has_room(cx.now, full - least, Motive::Choice, cx.view);
        if self.load.lacks_room { least } else { full }
    }
}
