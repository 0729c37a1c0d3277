//! The caller's side of admission: it repeats `Attach` until the edge admits or refuses the call.

use wire::access::{AllowedVideo, Bottleneck, Epoch, Reason, Refusal, State, Ticket, Up};
use wire::reception::Packed;
use wire::{Instant, Span, VideoRate};

use super::edges::Edge;
use super::{Attachment, Video};
use crate::backoff::Backoff;
use crate::event::{Event, Events, Placement};
use crate::frame_policer::FramePolicer;
use crate::wire_cost::WireCost;

/// The backoff before an unanswered `Attach` is retransmitted. It is short, because media is dropped meanwhile.
const UNANSWERED: [Span; 2] = [Span::from_millis(60), Span::from_millis(250)];

/// The same after a failover, if the trunk loses nothing. Its edge has most likely put the answer off, being busy with
/// other callers' failovers, and a repeat would add to that. The trunk itself resends what was lost.
const POSTPONED: [Span; 2] = [Span::from_millis(250); 2];

/// The backoff while the call waits for admission. The edge announces admission by itself, but that may be lost.
const WAITING: [Span; 2] = [Span::from_millis(100), Span::from_secs(8)];

/// The interval between `Attach` refreshes once the call is admitted. It bounds how stale the ticket can be.
const REFRESH: Span = Span::from_secs(10);

/// How long to wait for a second edge to confirm that the token has expired: a handshake, and a slow reply.
const SECOND_OPINION: Span = Span::from_secs(2);

/// How long a caller that its home site has sent away looks for another that answers: time to wait for the siblings,
/// and for one dial that fails.
const LOOK_ELSEWHERE: Span = Span::from_secs(5);

/// If it has found none after this long, it asks the same ones again.
pub const ASK_AGAIN: Span = Span::from_secs(2);

/// A failure can harm all of an edge's callers at once, and their reports must not hold up its repair.
const HARM_REPORTED_AFTER: Span = Span::from_secs(1);

/// The retry delay for a refusal that did not come with one from an edge. Capacity is freed about this fast.
pub const RETRY_AFTER: Span = Span::from_secs(5);

/// The call's admission state, as the edge last reported it.
pub struct AdmissionState {
    pub epoch: Epoch,
    pub ticket: Option<Ticket>,
    /// What it shows instead until the call is admitted: see [`wire::access::Down::Joined`].
    pub joined: Option<Ticket>,
    pub hung_up: bool,
    /// One of the parties has said goodbye, so the call can't go on later.
    pub is_goodbye: bool,
    /// An edge has answered with something other than that the token has expired.
    pub was_let_in: bool,
    /// Since when every edge that has answered has turned it away.
    turned_away: Option<Instant>,
    /// The last edge was left because it had failed.
    pub is_failover: bool,
    pub refusal: Option<Refusal>,
    pub placement: Option<Placement>,
    /// The epoch's move count when `Attach` was first sent to the current edge.
    edge_since: u32,
    /// The move count and revision of the current edge's latest status.
    latest: Option<(u32, u32)>,
    /// That status said that the token has expired.
    pub is_expired_here: bool,
    /// `Some` if that status answers the current epoch, and `Some(true)` if the answer is final.
    answer: Option<bool>,
    retry: Backoff,
    pub video: Video,
    /// Whether the path through the fallback site is too narrow for video, as the edge last reported.
    pub is_fallback_site_narrow: bool,
    pub round_trip_beyond_edge: Span,
    /// The path to the edge is so long or so narrow that video stays at the minimum until the edge replies.
    pub caps_video: bool,
    /// The other party's audio has just shown the path to be too long for video.
    pub is_path_too_long: bool,
    /// Little or no media meets its deadline through this edge: as the edge reports, or as assumed until it does.
    pub is_late: bool,
    /// The highest video rate that the uplink can carry, if it is limited.
    pub uplink: Option<VideoRate>,
    policer: FramePolicer,
    pub cost: WireCost,
}

impl AdmissionState {
    pub fn new(incarnation: u32, ticket: Option<Ticket>, video: Video) -> Self {
        Self {
            epoch: Epoch { incarnation, moves: 0 },
            ticket,
            joined: None,
            hung_up: false,
            is_goodbye: false,
            was_let_in: false,
            turned_away: None,
            is_failover: false,
            refusal: None,
            placement: None,
            edge_since: 0,
            latest: None,
            is_expired_here: false,
            answer: None,
            retry: Backoff::default(),
            video,
            is_fallback_site_narrow: false,
            round_trip_beyond_edge: Span::ZERO,
            caps_video: false,
            is_path_too_long: false,
            is_late: false,
            uplink: None,
            policer: FramePolicer::default(),
            cost: WireCost::default(),
        }
    }

    pub fn is_video_shed(&self) -> bool {
        self.video.allowed_by_edge().is_some_and(|allowed| allowed.reason == Bottleneck::Overlay)
    }

    /// The video that may be sent now, once the call is admitted: the least of the edge's limits and our own.
    fn allowed_video(&self) -> Option<AllowedVideo> {
        let is_held = self.is_path_too_long || (self.caps_video && !self.is_attached());
        let on_the_way = if is_held { VideoRate::LEAST } else { VideoRate::MOST };
        let allowed = self.video.allowed_by_edge()?.at_most(on_the_way, Bottleneck::Overlay);
        let allowed = allowed.at_most(self.cost.fitting(), allowed.reason);
        Some(allowed.at_most(self.uplink.unwrap_or(VideoRate::MOST), Bottleneck::Access))
    }

    /// Whether a last mile, ours or the other party's, is what keeps video below its reservation.
    pub fn is_access_limited(&self) -> bool {
        self.allowed_video().is_some_and(|allowed| allowed.reason == Bottleneck::Access)
    }

    /// Whether anything but the reservation limits video.
    pub fn is_video_limited(&self) -> bool {
        self.allowed_video().is_some_and(|allowed| allowed.reason != Bottleneck::None)
    }

    /// Tells the owner of any change in [`Self::allowed_video`].
    pub fn announce_rate(&mut self, now: Instant, events: &mut Events) {
        self.allowed_video().inspect(|&allowed| self.video.announce(now, allowed, events));
    }

    /// Whether a packet of video may be sent. If not, the app will be told.
    pub fn admits_video(&mut self, now: Instant, sent_at: Instant, bytes: usize) -> bool {
        let allowed = self.allowed_video().unwrap_or_default();
        let passes = self.policer.passes(now, sent_at, bytes, allowed, self.cost.would_be_torn(now, bytes));
        self.cost.note(now, true, bytes, passes);
        self.video.note_over_rate((!passes).into());
        passes
    }

    /// Sets or clears the limit on the video rate that the other party should send us.
    pub fn set_receivable(&mut self, now: Instant, limit: Option<VideoRate>) {
        if std::mem::replace(&mut self.video.request.receivable, limit) != limit {
            self.start_epoch(now);
        }
    }

    /// Whether the edge has answered, and the call waits for the other party.
    pub fn is_waiting(&self) -> bool {
        self.is_attached() && self.is_open()
    }

    /// Whether `Attach` has been sent to any edge yet.
    pub fn has_asked(&self) -> bool {
        self.edge_since > 0
    }

    /// Whether the present edge has answered.
    pub fn is_attached(&self) -> bool {
        self.latest.is_some()
    }

    /// Whether the edge has given its final answer to the present epoch.
    pub fn is_answered(&self) -> bool {
        self.answer == Some(true)
    }

    /// Starts a new epoch, so that a new `Attach` goes to the edge at once.
    pub fn start_epoch(&mut self, now: Instant) {
        self.epoch.moves += 1;
        (self.answer, self.retry) = (None, Backoff::starting(now));
    }

    /// Starts a new epoch at an edge that has no state for us, and forgets the last edge's status.
    pub fn start_epoch_at_new_edge(&mut self, now: Instant) {
        self.start_epoch(now);
        (self.edge_since, self.latest) = (self.epoch.moves, None);
        self.video.on_new_edge();
    }

    /// Handles the edge's notice that it has no state for us. One comes for each packet in flight, and one `Attach`
    /// answers them all. No edge keeps state for a party whose token is void, and attaching again would never end.
    pub fn detached(&mut self, now: Instant) {
        let is_denied = self.refusal.is_some_and(|refusal| refusal.reason == Reason::Denied);
        if self.is_attached() && !is_denied && !self.is_collecting_after_expiry() {
            self.start_epoch_at_new_edge(now);
        }
    }

    /// Whether it is leaving, and needs its edge only for the mailbox, which an expired token can still reach.
    fn is_collecting_after_expiry(&self) -> bool {
        let is_decided = self.was_let_in || self.refusal.is_some();
        self.hung_up && self.ticket.is_none() && self.is_expired_here && is_decided
    }

    /// Whether it may yet turn out that the party has not joined, because its token has expired.
    pub fn is_outside(&self) -> bool {
        self.ticket.is_none() && !self.was_let_in
    }

    /// Resets the `Attach` backoff, because the edge is reachable again.
    pub fn hurry(&mut self, now: Instant) {
        if self.answer != Some(true) {
            self.retry = Backoff::starting(now);
        }
    }

    /// Brings the next `Attach` forward, since what the party has received must outlive it.
    pub fn report_harm(&mut self, now: Instant) {
        self.retry.at = self.retry.at.min(now + HARM_REPORTED_AFTER);
    }

    pub fn deadline(&self) -> Instant {
        self.retry.at
    }

    /// Whether a refusal can still end the call.
    fn is_open(&self) -> bool {
        self.ticket.is_none() && !self.hung_up
    }
}

impl Attachment {
    /// Sends `Attach`, if it is due.
    pub(super) fn send_attach(&mut self, now: Instant) {
        let Some(edge) = self.active.filter(|_| self.admission.retry.is_due(now)) else { return };
        // No answer can come sooner, and a site's callers would fill the link to a far edge with repeats.
        let round_trip = self.edge_quality().map_or(Span::ZERO, |trunk| trunk.rtt);
        let is_lossless = self.edge_quality().is_some_and(|trunk| trunk.loss == 0.0) && !self.has_stalled;
        let admission = &mut self.admission;
        let backoff = match admission.answer {
            None if is_lossless && admission.is_failover && admission.ticket.is_some() => POSTPONED,
            None => UNANSWERED,
            Some(_) => WAITING,
        };
        admission.retry.tried(now, backoff.map(|wait| wait.max(round_trip)));
        let attach = Up::Attach {
            epoch: admission.epoch,
            standby: self.standby.map(|index| self.candidates[index].hint.id),
            ticket: admission.ticket.as_ref().or(admission.joined.as_ref()).cloned(),
            hung_up: admission.hung_up,
            video: admission.video.request,
            last_mile: self.last_mile,
            reception: (admission.answer.is_some() || admission.hung_up)
                .then(|| Packed(self.meter.reception())),
            is_failover: admission.is_failover,
            is_goodbye: admission.is_goodbye && self.voucher.is_some(),
        };
        self.tell(now, edge, &attach);
        self.check_hearsay(now, edge);
    }

    /// Handles a status from the edge, which is the candidate at `index`.
    pub(super) fn handle_status(
        &mut self,
        now: Instant,
        index: usize,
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
        admission.turned_away.take_if(|_| !matches!(state, State::Refused(_)));
        admission.is_expired_here = matches!(state, State::Refused(Refusal { reason: Reason::Expired, .. }));
        admission.was_let_in |= !admission.is_expired_here;
        if epoch == admission.epoch {
            let is_final = admission.hung_up
                || matches!(&state, State::Admitted { video, .. } if admission.video.is_answered_by(video));
            if is_final || admission.answer != Some(false) {
                admission.retry = Backoff::starting(now + if is_final { REFRESH } else { WAITING[0] });
            }
            admission.answer = Some(is_final);
        }
        match state {
            State::Admitted { ticket, path, backup, video, is_late, is_fallback_site_narrow, round_trip }
                if !admission.hung_up =>
            {
                admission.refusal.take_if(|it| it.reason != Reason::Denied);
                (admission.ticket, admission.round_trip_beyond_edge) = (Some(ticket), round_trip);
                (admission.is_late, admission.is_fallback_site_narrow) = (is_late, is_fallback_site_narrow);
                let name = |index: usize| self.candidates[index].hint.name.clone();
                let placement =
                    Placement { edge: name(index), standby: self.standby.map(name), path, backup };
                match admission.placement.replace(placement.clone()) {
                    None => events.push_back(Event::Admitted(placement)),
                    Some(old) if old != placement => events.push_back(Event::Route(placement)),
                    Some(_) => {}
                }
                admission.cost.set_reserved(video.reserved);
                admission.video.handle_status(video, events);
                admission.announce_rate(now, events);
            }
            State::Refused(refusal) if refusal.reason == Reason::Denied => admission.refusal = Some(refusal),
            State::Refused(refusal) if admission.is_open() && refusal.reason != Reason::Expired => {
                admission.refusal = Some(refusal);
            }
            State::Refused(refusal)
                if admission.refusal != Some(refusal) && !admission.is_collecting_after_expiry() =>
            {
                self.note_rejection(now, index, refusal.reason)
            }
            State::Admitted { .. } | State::Waiting | State::Refused(_) => {}
        }
    }

    /// Records that the relay at `index` has turned us away.
    pub(super) fn note_rejection(&mut self, now: Instant, index: usize, reason: Reason) {
        self.session_mut(index).rejected_at.get_or_insert(now);
        self.candidates[index].refused = Some(reason);
        if self.active == Some(index) {
            self.admission.turned_away.get_or_insert(now);
        }
    }

    /// Whether it came with a ticket, has not been admitted since, and was told that its token has expired. That is never
    /// final, since the edges' clocks may be wrong, but it is the reason to give if the call does not come back.
    pub fn is_ticket_refused(&self) -> bool {
        let AdmissionState { ticket, placement, is_expired_here, .. } = &self.admission;
        let refusals = || self.candidates.iter().filter(|edge| edge.refused == Some(Reason::Expired)).count();
        ticket.is_some() && placement.is_none() && (*is_expired_here || refusals() > 1)
    }

    /// Forgets a refusal, and starts afresh. A relay admits no call in a session in which it has refused it.
    pub fn ask_again(&mut self, now: Instant) {
        (self.admission.refusal, self.admission.turned_away, self.review_at) = (None, None, now);
        for index in 0..self.candidates.len() {
            if self.active == Some(index) || self.candidates[index].has_rejected() {
                self.drop_session(now, index, false);
            }
        }
    }

    /// Starts afresh without its ticket, so that the edges judge its token.
    pub fn give_up_ticket(&mut self, now: Instant) {
        (self.admission.ticket, self.admission.placement, self.admission.was_let_in) = (None, None, false);
        self.ask_again(now);
    }

    /// Refuses the call once enough edges have turned it away.
    pub(super) fn judge_rejections(&mut self, now: Instant) {
        let Some(index) = self.active else { return };
        let (Some(reason), Some(since)) = (self.candidates[index].refused, self.session(index).rejected_at)
        else {
            return;
        };
        // A hang-up does not get an expired token in.
        if !(self.admission.is_open() || self.admission.is_outside() && reason == Reason::Expired) {
            return;
        }
        let agrees = |edge: &&Edge| edge.refused == Some(reason);
        let is_final = match reason {
            // One edge that finds the token expired may only have a wrong clock, so its word alone ends no call.
            Reason::Expired => {
                self.candidates.iter().filter(agrees).count() >= self.candidates.len().min(2)
                    || !self.admission.was_let_in && now - since >= SECOND_OPINION
            }
            // A relay that drains, or has no lease, says nothing of the other sites.
            Reason::Unreachable => self.admission.turned_away.is_some_and(|at| now - at >= LOOK_ELSEWHERE),
            _ => self.candidates.iter().filter(|edge| edge.distance == 0).all(|edge| agrees(&edge)),
        };
        self.admission.refusal =
            self.admission.refusal.or(is_final.then_some(Refusal { reason, retry_after: RETRY_AFTER }));
        // A lease that lapsed in a pause is soon renewed, but a relay starts no call in a session that it has sent away.
        if reason == Reason::Unreachable && !is_final && now - since >= ASK_AGAIN {
            for index in 0..self.candidates.len() {
                if self.candidates[index].has_rejected() {
                    self.drop_session(now, index, true);
                }
            }
        }
    }
}
