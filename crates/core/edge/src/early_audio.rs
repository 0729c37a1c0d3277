//! Forwarding audio for a caller that has not moved here, but suspects that its home site is dark.
//!
//! It takes the caller an RTT to this relay to tell that from a stall of its own network, which would be heard. So it sends
//! copies meanwhile. They go as best effort to where the other party should be by its ticket, and nobody else is told.

use forward::flow::{Copies, Entitlement, MediaPlan, Plan};
use wire::access::Ticket;
use wire::{Instant, Route, Span, VideoRate};

use super::{ClientSession, Context};

/// By then the caller has moved, or has stopped sending copies.
const FORWARDS_FOR: Span = Span::from_millis(500);

pub(super) struct EarlyAudio {
    pub plan: Plan,
    until: Instant,
}

impl ClientSession {
    /// Begins to forward the caller's audio, if its `ticket` would let it move here.
    pub(super) fn forward_early(&mut self, cx: &mut Context, ticket: &Ticket) {
        if self.call_leg.is_some() || self.pass.is_stray || self.is_void(cx) || self.is_unwelcome(cx) {
            return;
        }
        let Some(admission) = cx.edge_state.seal.open(ticket, self.pass.leg) else { return };
        let is_current = !admission.has_lapsed(cx.unix_time())
            && !self.lacks_standing(cx, Some(ticket))
            && !self.has_ended_for_good(cx, Some(admission.written));
        let Some(peer) = admission.peer.filter(|_| is_current).map(|peer| peer.location) else { return };
        let peer = self.pass.meeting(cx.view.me, peer).unwrap_or(peer);
        let media = MediaPlan {
            route: Route { primary: cx.view.path_to(peer.edge.site), backup: None },
            video: VideoRate::NONE,
            is_minimal: true,
            entitlement: Entitlement::Lapsed,
            copies: Copies::None,
            copies_video: false,
            startup_copies: Default::default(),
            hedge: None,
        };
        let plan = Plan { peer, is_assured: false, media: Some(media) };
        self.early_audio = Some(Box::new(EarlyAudio { plan, until: cx.now + FORWARDS_FOR }));
        self.review_early_audio(cx.now);
    }

    /// Stops forwarding when its time is up.
    pub(super) fn review_early_audio(&mut self, now: Instant) {
        self.early_audio.take_if(|it| now >= it.until || self.call_leg.is_some());
        if let Some(it) = self.early_audio.as_ref().filter(|it| self.alarm <= now || it.until < self.alarm) {
            self.alarm = it.until;
        }
    }
}
