//! Whether an edge has the CPU time for an admitted call that would move here.
//!
//! A caller that fails over from a sibling is always taken, since time was kept for it. Any other could cost the edge its
//! own calls. So a caller asks before it moves by choice, and a *guest*, whose home is another site, is turned away.

use wire::access::Down;
use wire::{Span, VideoRate};

use super::balance::price;
use super::{ClientSession, Context};
use forward::load::Motive;

/// A guest that is turned away is the first of many, whose packets must still be read. So for this long the lane says
/// that it is overloaded, before it falls behind. Its own callers would otherwise take that for its death, and flee too.
const RUSH: Span = Span::from_millis(500);

impl ClientSession {
    /// Answers a caller that would like to move here with this `video`. Silence means yes.
    pub(super) fn answer_for_room(&self, cx: &mut Context, video: VideoRate) {
        if !self.pass.is_stray && !self.claim_room(cx, video, Motive::Choice) {
            cx.out.tell_caller(self.id, Down::NoRoom);
        }
    }

    /// Whether to close the session of a guest that comes with a ticket for this `video`. Nothing less would stop its
    /// packets, and acknowledging them costs nearly as much as carrying them.
    pub(super) fn is_turned_away(&self, cx: &mut Context, video: VideoRate) -> bool {
        let is_turned_away =
            self.has_token() && self.pass.is_away(cx) && !self.claim_room(cx, video, Motive::Flight);
        if is_turned_away {
            cx.out.counters.guests_turned_away += 1;
            cx.neighbours.endpoint.note_overload(cx.now + RUSH);
        }
        is_turned_away
    }

    /// Whether to leave a guest's hello unanswered, since it would only be turned away.
    pub(super) fn is_unwelcome(&self, cx: &Context) -> bool {
        self.pass.is_away(cx)
            && !cx.load.processor.is_promised(self.pass.leg)
            && !cx.load.has_room(cx.now, price(cx, VideoRate::NONE) * 2, Motive::Flight, cx.view)
    }

    /// Keeps room for the caller, if there is any. A party with the same home will come too, and one is no use without
    /// the other. So the first claims room for both.
    fn claim_room(&self, cx: &mut Context, video: VideoRate, motive: Motive) -> bool {
        let (leg, [home, far_home]) = (self.pass.leg, self.pass.homes);
        if cx.load.processor.is_promised(leg) {
            return true;
        }
        let work = price(cx, video.min(self.pass.video_limit)) * 2;
        // Only the edge of an admitted leg has a meter.
        let is_followed =
            home == far_home && cx.flows.get(&leg.other()).is_some_and(|flow| flow.meter.is_none());
        let parties = &[leg, leg.other()][..1 + usize::from(is_followed)];
        if !cx.load.has_room(cx.now, work * parties.len() as u64, motive, cx.view) {
            return false;
        }
        parties.iter().for_each(|&party| cx.load.processor.promise(cx.now, party, work));
        true
    }
}
