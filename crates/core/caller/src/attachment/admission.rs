//! The conversation with the edge: `Attach` until it says where the call stands.

use wire::access::{AllowedVideo, Bottleneck, Epoch, Reason, Refusal, State, Ticket, Up};
use wire::{Instant, Span, VideoRate};

use super::edges::Edge;
use super::{Attachment, Video};
use crate::backoff::Backoff;
use crate::event::{Event, Events, Placement};
use crate::frames::FramePolicer;

/// Pauses before an unanswered `Attach` is repeated. Media is being dropped meanwhile.
const UNANSWERED: [Span; 2] = [Span::from_millis(60), Span::from_millis(250)];

/// Pauses while the call waits for admission. The edge announces it unasked, but that may be lost.
const WAITING: [Span; 2] = [Span::from_millis(100), Span::from_secs(8)];

/// The pause once all is well, which bounds the life of a stale ticket.
const REFRESH: Span = Span::from_secs(10);

/// The wait for a second edge's opinion that the token has expired: a dial, and a slow answer.
const SECOND_OPINION: Span = Span::from_secs(2);

/// The advice given with a refusal that no edge put into words. Room is freed about this fast.
pub const RETRY_AFTER: Span = Span::from_secs(5);

/// Where the call stands with the edge.
pub struct AdmissionState {
    pub epoch: Epoch,
    pub ticket: Option<Ticket>,
    pub hung_up: bool,
    pub refusal: Option<Refusal>,
    pub placement: Option<Placement>,
    /// The epoch's count when the present edge was first asked.
    edge_since: u32,
    /// The count and revision of the present edge's latest status.
    latest: Option<(u32, u32)>,
    /// Whether that status answers the present epoch, and if so whether it is final.
    answer: Option<bool>,
    ask: Backoff,
    pub video: Video,
    /// As the edge last said.
    pub is_fallback_site_narrow: bool,
    pub round_trip_beyond_edge: Span,
    /// The way to the edge is so long or so narrow that video waits for its word.
    pub holds_video: bool,
    /// The other party's audio has just shown the path to be too long for video.
    pub is_path_too_long: bool,
    /// Little or nothing arrives in time through the edge, by its own word, or by presumption until it has spoken.
    pub is_late: bool,
    /// The most video that fits on the way to the edge, if there is such a limit.
    pub uplink: Option<VideoRate>,
    policer: FramePolicer,
}

impl AdmissionState {
    pub fn new(incarnation: u32, ticket: Option<Ticket>, video: Video) -> Self {
        Self {
            epoch: Epoch { incarnation, moves: 0 },
            ticket,
            hung_up: false,
            refusal: None,
            placement: None,
            edge_since: 0,
            latest: None,
            answer: None,
            ask: Backoff::default(),
            video,
            is_fallback_site_narrow: false,
            round_trip_beyond_edge: Span::ZERO,
            holds_video: false,
            is_path_too_long: false,
            is_late: false,
            uplink: None,
            policer: FramePolicer::default(),
        }
    }

    pub fn is_video_shed(&self) -> bool {
        self.video.allowed_by_edge().is_some_and(|allowed| allowed.reason == Bottleneck::Overlay)
    }

    /// The video that may be sent now, once the call is admitted: the least of the edge's limits and our own.
    fn allowed_video(&self) -> Option<AllowedVideo> {
        let is_held = self.is_path_too_long || (self.holds_video && !self.is_attached());
        let on_the_way = if is_held { VideoRate::LEAST } else { VideoRate::MOST };
        let allowed = self.video.allowed_by_edge()?.at_most(on_the_way, Bottleneck::Overlay);
        Some(allowed.at_most(self.uplink.unwrap_or(VideoRate::MOST), Bottleneck::Access))
    }

    /// Whether it is a last mile, ours or the other party's, that holds video below its reservation.
    pub fn is_access_limited(&self) -> bool {
        self.allowed_video().is_some_and(|allowed| allowed.reason == Bottleneck::Access)
    }

    /// Tells the owner of any change in [`Self::allowed_video`].
    pub fn announce_rate(&mut self, now: Instant, events: &mut Events) {
        self.allowed_video().inspect(|&allowed| self.video.announce(now, allowed, events));
    }

    /// Whether a packet of video may be sent. If not, the app will be told.
    pub fn admits_video(&mut self, now: Instant, sent_at: Instant, bytes: usize) -> bool {
        let allowed = self.allowed_video().unwrap_or_default();
        let passes = self.policer.passes(now, sent_at, bytes, allowed);
        self.video.note_over_rate((!passes).into());
        passes
    }

    /// Has the other party limit its video, or no longer.
    pub fn set_receivable(&mut self, now: Instant, limit: Option<VideoRate>) {
        if std::mem::replace(&mut self.video.request.receivable, limit) != limit {
            self.moved(now, false);
        }
    }

    /// Whether the edge has answered, and the call waits for the other party.
    pub fn is_waiting(&self) -> bool {
        self.is_attached() && self.is_open()
    }

    /// Whether any edge was asked yet.
    pub fn has_asked(&self) -> bool {
        self.edge_since > 0
    }

    /// Whether the present edge has answered.
    pub fn is_attached(&self) -> bool {
        self.latest.is_some()
    }

    /// There is something new to say, to a `new_edge` or to the same one.
    pub fn moved(&mut self, now: Instant, new_edge: bool) {
        self.epoch.moves += 1;
        (self.answer, self.ask) = (None, Backoff::starting(now));
        if new_edge {
            (self.edge_since, self.latest) = (self.epoch.moves, None);
            self.video.on_new_edge();
        }
    }

    /// The edge has forgotten us. It says so for each packet in flight, and one `Attach` answers them all.
    pub fn detached(&mut self, now: Instant) {
        if self.is_attached() {
            self.moved(now, true);
        }
    }

    /// The edge can be heard again.
    pub fn hurry(&mut self, now: Instant) {
        if self.answer != Some(true) {
            self.ask = Backoff::starting(now);
        }
    }

    pub fn deadline(&self) -> Instant {
        self.ask.at
    }

    /// Whether a refusal can still end the call.
    fn is_open(&self) -> bool {
        self.ticket.is_none() && !self.hung_up
    }
}

impl Attachment {
    /// Sends `Attach`, if it is due.
    pub(super) fn ask(&mut self, now: Instant) {
        let admission = &mut self.admission;
        let Some(edge) = self.edge.filter(|_| admission.ask.is_due(now)) else { return };
        admission.ask.tried(now, if admission.answer.is_none() { UNANSWERED } else { WAITING });
        let attach = Up::Attach {
            epoch: admission.epoch,
            standby: self.standby.map(|at| self.edges[at].hint.id),
            ticket: admission.ticket.clone(),
            hung_up: admission.hung_up,
            video: admission.video.request,
            last_mile: self.last_mile,
        };
        self.tell(now, edge, &attach);
    }

    /// Takes in a status from the edge, which is number `at`.
    pub(super) fn handle_status(
        &mut self,
        now: Instant,
        at: usize,
        (epoch, revision): (Epoch, u32),
        state: State,
        events: &mut Events,
    ) {
        let admission = &mut self.admission;
        let order = Some((epoch.moves, revision));
        if epoch.incarnation != admission.epoch.incarnation
            || epoch.moves < admission.edge_since
            || order < admission.latest
        {
            return;
        }
        admission.latest = order;
        if epoch == admission.epoch {
            let is_final = admission.hung_up
                || matches!(&state, State::Admitted { video, .. } if admission.video.is_answered_by(video));
            if is_final || admission.answer != Some(false) {
                admission.ask = Backoff::starting(now + if is_final { REFRESH } else { WAITING[0] });
            }
            admission.answer = Some(is_final);
        }
        match state {
            State::Admitted { ticket, path, backup, video, is_late, is_fallback_site_narrow, round_trip }
                if !admission.hung_up =>
            {
                (admission.ticket, admission.round_trip_beyond_edge) = (Some(ticket), round_trip);
                (admission.is_late, admission.is_fallback_site_narrow) = (is_late, is_fallback_site_narrow);
                let name = |at: usize| self.edges[at].hint.name.clone();
                let placement = Placement { edge: name(at), standby: self.standby.map(name), path, backup };
                match admission.placement.replace(placement.clone()) {
                    None => events.push_back(Event::Admitted(placement)),
                    Some(old) if old != placement => events.push_back(Event::Route(placement)),
                    Some(_) => {}
                }
                admission.video.handle_status(video, events);
                admission.announce_rate(now, events);
            }
            State::Refused(refusal) if admission.is_open() && refusal.reason != Reason::Expired => {
                admission.refusal = Some(refusal);
            }
            State::Refused(refusal) if admission.refusal != Some(refusal) => {
                self.dismiss(now, at, refusal.reason)
            }
            State::Admitted { .. } | State::Waiting | State::Refused(_) => {}
        }
    }

    /// The relay numbered `at` would rather that we used another.
    pub(super) fn dismiss(&mut self, now: Instant, at: usize, reason: Reason) {
        self.session_mut(at).dismissed.get_or_insert(now);
        self.edges[at].refused = Some(reason);
    }

    /// Gives up once enough edges have turned the call away.
    pub(super) fn judge_dismissals(&mut self, now: Instant) {
        if !self.admission.is_open() {
            return;
        }
        let Some(at) = self.edge else { return };
        let (Some(reason), Some(since)) = (self.edges[at].refused, self.session(at).dismissed) else {
            return;
        };
        let agrees = |edge: &&Edge| edge.refused == Some(reason);
        let is_final = match reason {
            // One edge that finds the token expired may only have a wrong clock.
            Reason::Expired => self.edges.iter().filter(agrees).count() > 1 || now - since >= SECOND_OPINION,
            _ => self.edges.iter().filter(|edge| edge.distance == 0).all(|edge| agrees(&edge)),
        };
        self.admission.refusal =
            self.admission.refusal.or(is_final.then_some(Refusal { reason, retry_after: RETRY_AFTER }));
    }
}
