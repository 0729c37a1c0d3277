//! A pair's call on the overlay: when it opens, what the edge says of it, and when it ends.

use std::mem::offset_of;

use rand::Rng;
use rtp::RecentPackets;
use serde::{Deserialize, Serialize};
use wire::access::{Down, Epoch, Reason, Refusal, State, Up};
use wire::embedded::ToEdge;
use wire::prefetch::Pass;
use wire::{Bucket, Instant, Kind, Span, Trouble};

use super::Pair;
use super::handover::Succession;
use crate::overlay::hello::Meant;
use crate::overlay::post::Author;
use crate::overlay::takeover::Tenure;
use crate::overlay::usage::{Side, Usage};
use crate::overlay::video::{Outcome, Video};
use crate::overlay::wills::Will;
use crate::overlay::{Context, News, Verdict};
use crate::users::{CallQuotas, Permit, Quota};

/// The interval at which an invitation is retransmitted, and the one at which an admitted call is reviewed.
const INVITE_EVERY: Span = Span::from_millis(250);
const REVIEW_EVERY: Span = Span::from_secs(1);

/// A call that is not admitted is given up after this long: admission decides within 6 s.
const PATIENCE: Span = Span::from_secs(10);

/// The far server sends a note at each review. After this long without one it may have closed its end, and is invited
/// again. The call stays admitted for as long as its client uses it, since a new one could be refused.
const UNHEARD: Span = Span::from_secs(3);

/// The least time between a call's end and the next one's opening, in which the last call's packets grow too old.
const PAUSE: Span = Span::from_millis(500);

/// The pause when this server is at its call limit, or its edge is draining: as long as after a refusal.
const FULL_PAUSE: Span = Span::from_secs(5);

/// How long the call of a client of ICE outlives its allocation. pion releases its allocations before it restarts ICE, and
/// a connection may break at any time. It is less than a port's shortest quarantine.
const KEPT: Span = Span::from_secs(8);

/// How long a packet is remembered. A later copy is dropped for its age.
const COPY_MEMORY: Span = Span::from_secs(1);

/// What the two servers say to each other, as control packets of the call. Any may be lost.
#[derive(Serialize, Deserialize)]
enum Note {
    /// The incarnation of the sender's allocation, which is still there.
    Here(u64),
    Goodbye,
}

/// A call, from its opening to its end. The fields are in the order in which packets need them.
#[repr(C)]
pub struct Call {
    // For packets to the client.
    /// What the client has lately been handed.
    pub handed: RecentPackets,
    pub succession: Option<Box<Succession>>,
    /// When it opened, or the far server was last heard.
    pub heard: Instant,
    /// When an admitted call repeats its invitation. It is never once the far server has been heard.
    pub next_invitation: Instant,

    // For both directions.
    pub usage: Usage,

    // For packets from the client.
    pub is_admitted: bool,
    pub tenure: Tenure,
    pub video: Video,

    pub epoch: Epoch,
    /// Its client's ChannelBind waits for the video in its terms.
    pub awaits_video: bool,
    /// When the far server is next sent a note or an invitation.
    next_note: Instant,
    /// Another pair has had its place at some time.
    pub has_yielded: bool,
    /// The will that it last left, and when.
    pub will: Option<Box<(Will, Instant)>>,
    /// The limit on its checks that go by post.
    pub checks: Bucket,
    /// Its unit of the server's limit.
    _permit: Permit,
}

impl Call {
    #[inline(always)]
    pub fn prefetch(&self, pass: Pass) -> Option<()> {
        if pass.receives() {
            pass.fetch_part(self, offset_of!(Self, usage)..offset_of!(Self, video) + Video::BYTES_FOR_AUDIO);
            return None;
        }
        pass.fetch_part(&self.handed, 0..RecentPackets::USUAL_BYTES);
        pass.fetch_part(self, offset_of!(Self, succession)..offset_of!(Self, usage) + Usage::USUAL_BYTES);
        let pass = pass.deeper()?;
        self.handed.prefetch(pass);
        self.succession.as_ref().map(|it| pass.fetch(&it.floor))
    }
}

impl Pair {
    /// Prepares a call, unless the pair has had one: clients refresh channels long after they stop using them.
    ///
    /// If the channel `is_new` and the peer has opened the call but sent nothing, that is yet to be admitted with this client's video.
    pub fn expect(&mut self, cx: &mut Context, is_new: bool, quotas: CallQuotas) {
        let is_first_use = is_new && self.permit.is_none();
        if self.verdict != Verdict::Admitted && !self.acquire(cx, quotas) {
            cx.shared.note_refusal(cx.now, self.leg, self.near.user, Trouble::OverQuota);
            self.decide(cx, Verdict::Refused);
        } else if let Some(call) =
            self.call.as_mut().filter(|it| is_first_use && it.usage.last_from(Side::Far).is_none())
            && call.video.ask_for_terms(cx.now, quotas.video)
        {
            (call.awaits_video, self.verdict) = (true, Verdict::Pending);
            self.attach(cx, false);
        }
    }

    /// Opens the call if it is not open. After an invitation it counts against the far user's quota alone, so that nobody
    /// can use up another's.
    pub(super) fn want(&mut self, cx: &mut Context, video_quota: Option<Quota>) {
        if self.call.is_some() || cx.now < self.not_before {
            return;
        }
        let Some(_permit) = cx.shared.commons.calls(cx.shared.most_calls).take() else {
            (self.not_before, self.is_refused) = (cx.now + FULL_PAUSE, true);
            cx.shared.note_refusal(cx.now, self.leg, self.near.user, Trouble::Refused(Reason::Capacity));
            return self.decide(cx, Verdict::Refused);
        };
        let epoch = Epoch { incarnation: cx.shared.random.random(), moves: 0 };
        self.open(cx, epoch, video_quota, _permit);
        self.attach(cx, false);
        if let Some((edge, Author { last_mile, deadline, video, .. })) = self.far_end {
            self.tell_edge(cx, ToEdge::Expect { edge, last_mile, deadline, video });
        }
    }

    /// Opens the call, and its session at the edge.
    pub(super) fn open(
        &mut self,
        cx: &mut Context,
        epoch: Epoch,
        video_quota: Option<Quota>,
        _permit: Permit,
    ) -> &mut Call {
        let (terms, id) = (self.near.terms, (self.near.port, self.far.address));
        let call = Box::new(Call {
            epoch,
            is_admitted: false,
            awaits_video: false,
            heard: cx.now,
            next_note: cx.now,
            next_invitation: cx.now + INVITE_EVERY,
            usage: Usage::new(cx.now),
            tenure: Tenure::default(),
            has_yielded: false,
            video: Video::new(cx.now, terms, video_quota),
            handed: RecentPackets::new(COPY_MEMORY + terms.deadline.extra()),
            succession: Succession::new(cx),
            will: None,
            checks: Bucket::default(),
            _permit,
        });
        cx.shared.commons.room.lock().on_opened(cx.now, self.near.owner);
        cx.shared.calls.insert(self.leg, self.near.port);
        cx.shared.calls_by_owner.insert((self.near.owner, id));
        self.decide(cx, Verdict::Pending);
        self.tell_edge(
            cx,
            ToEdge::Join {
                video_limit: terms.video_limit(),
                homes: [cx.shared.site, self.far.site],
                last_mile: self.last_mile.least(),
                user: self.near.user,
                deadline: terms.deadline,
            },
        );
        self.review_by(cx.now);
        self.call.insert(call)
    }

    /// Wants the call for the local user. Returns false if that would exceed the quota.
    pub(super) fn acquire(&mut self, cx: &mut Context, quotas: CallQuotas) -> bool {
        if self.permit.is_some() && self.call.is_some() {
            return true;
        }
        // During a pause no call opens, so nothing is charged.
        let is_paused = self.call.is_none() && cx.now < self.not_before;
        let take = || if is_paused { quotas.audio.take() } else { quotas.open(cx.now) };
        let Some(permit) = self.permit.take().or_else(take) else { return false };
        self.want(cx, Some(quotas.video));
        self.permit = self.call.is_some().then_some(permit);
        true
    }

    pub fn on_signal(&mut self, cx: &mut Context, signal: Down) {
        let Some(call) = &self.call else { return };
        match signal {
            Down::Status { epoch, state, .. } if epoch == call.epoch => self.on_status(cx, state),
            Down::Elsewhere if !call.is_admitted => {
                self.on_refusal(cx, Refusal { reason: Reason::Capacity, retry_after: FULL_PAUSE })
            }
            _ => {}
        }
    }

    pub(super) fn on_note(&mut self, cx: &mut Context, note: &[u8]) {
        match wire::decode(note) {
            Ok(Note::Here(incarnation)) => self.meant = Meant::Incarnation(incarnation),
            Ok(Note::Goodbye) => self.leave(cx, PAUSE),
            Err(_) => {}
        }
    }

    fn on_status(&mut self, cx: &mut Context, state: State) {
        let (video, ticket, round_trip, call) = match (state, &mut self.call) {
            (State::Refused(refusal), _) => return self.on_refusal(cx, refusal),
            (State::Admitted { video, ticket, round_trip, .. }, Some(call)) => {
                (video, ticket, round_trip, call)
            }
            _ => return,
        };
        let is_news = !std::mem::replace(&mut call.is_admitted, true);
        if is_news {
            (call.heard, call.next_note, self.is_refused) = (cx.now, cx.now, false);
            call.usage.on_admitted(cx.now);
            self.last_mile.on_admitted(cx.now);
        }
        match call.video.on_status(cx.now, video, round_trip / 2) {
            Some(Outcome::Refused) => cx.counters.calls_refused += 1,
            Some(Outcome::Inherited) => self.attach(cx, false),
            None => {}
        }
        self.on_ticket(cx, ticket);
        match self.call.as_mut().map(|it| if it.awaits_video { it.video.is_granted() } else { Some(true) }) {
            Some(Some(false)) => {
                return self.on_refusal(cx, Refusal { reason: Reason::Capacity, retry_after: FULL_PAUSE });
            }
            Some(Some(true)) => {
                self.call.iter_mut().for_each(|it| it.awaits_video = false);
                self.decide(cx, Verdict::Admitted);
            }
            _ => {}
        }
        if is_news {
            cx.counters.calls_admitted += 1;
            self.review(cx);
        }
        self.forward_waiting(cx);
    }

    fn on_refusal(&mut self, cx: &mut Context, Refusal { reason, retry_after }: Refusal) {
        cx.counters.calls_refused += 1;
        self.is_refused = true;
        self.tell_of_refusal(cx, reason);
        self.leave(cx, retry_after.max(PAUSE));
        self.decide(cx, reason.age_ms().map_or(Verdict::Refused, |age_ms| Verdict::Slow { age_ms }));
    }

    /// When the call is over, if nothing more comes.
    pub(super) fn end(&self) -> Instant {
        let Some(call) = &self.call else { return Instant::NEVER };
        let checks_show_use = self.last_mile.is_ice() && !self.is_far_end_without_posts();
        let end = match call.is_admitted {
            true => call.tenure.end(&call.usage).unwrap_or(call.usage.end(checks_show_use)),
            false => call.heard + PATIENCE,
        };
        end.min(self.kept_until.unwrap_or(end))
    }

    /// Does what is due, and sets the alarm.
    pub fn review(&mut self, cx: &mut Context) {
        // The stamps are not in order: a worker that finds a backlog dates what it reads next from before that.
        let (waiting, max_age) = (self.waiting.len(), self.max_age());
        self.waiting.retain(|it| cx.now < it.sent_at + max_age);
        cx.counters.unadmitted += (waiting - self.waiting.len()) as u64;
        if cx.now >= self.end() {
            if self.is_deciding() {
                self.decide(cx, Verdict::Refused);
            }
            self.hang_up(cx, false);
        }
        if let Some(challenge) = self.last_mile.poll_request(cx.now) {
            cx.shared.news.push_back((self.near.port, News::Challenge(self.far.address, challenge)));
        }
        let held = self.date_overdue(cx).min(self.release_shaped(cx)).min(self.repeat_invitation(cx));
        let next = match &mut self.call {
            None => self.waiting.back().map_or(Instant::NEVER, |it| it.sent_at + max_age),
            Some(call) if cx.now < call.next_note => call.next_note,
            Some(call) if call.is_admitted => {
                let (is_unheard, has_asked) = (cx.now >= call.heard + UNHEARD, call.video.review(cx.now));
                if is_unheard && self.kept_until.is_none() {
                    self.invite(cx, None);
                }
                self.say(cx, &Note::Here(self.near.incarnation));
                if self.review_succession(cx) | has_asked {
                    self.attach(cx, false);
                }
                self.report_echoes(cx);
                self.leave_will(cx);
                cx.now + REVIEW_EVERY
            }
            Some(_) => {
                self.invite(cx, None);
                cx.now + INVITE_EVERY
            }
        };
        self.call.iter_mut().for_each(|call| call.next_note = next);
        self.own_alarm = next.min(held).min(self.end());
        self.alarm = self.own_alarm.min(self.last_mile.deadline());
    }

    /// Invites the far server again if that is due, and says when it next is. A call that inherits another pair's place is admitted
    /// at once, so admission does not show that the invitation has arrived.
    fn repeat_invitation(&mut self, cx: &mut Context) -> Instant {
        let is_young = |it: &&mut Box<Call>| it.is_admitted && cx.now < it.heard + UNHEARD;
        let Some(call) = self.call.as_mut().filter(is_young).filter(|_| self.kept_until.is_none()) else {
            return Instant::NEVER;
        };
        if cx.now < call.next_invitation {
            return call.next_invitation;
        }
        call.next_invitation = cx.now + INVITE_EVERY;
        self.invite(cx, None);
        cx.now + INVITE_EVERY
    }

    /// The allocation has ended, perhaps because its user `is_denied`.
    pub fn release(&mut self, cx: &mut Context, is_denied: bool) {
        let may_go_on = |call: &Call| call.is_admitted && call.usage.is_open() && self.last_mile.is_ice();
        if is_denied || !self.call.as_deref().is_some_and(may_go_on) {
            self.hang_up(cx, is_denied);
        }
        self.last_mile.end_call();
        self.kept_until = Some(cx.now + KEPT);
    }

    fn hang_up(&mut self, cx: &mut Context, is_denied: bool) {
        if self.is_admitted() {
            self.say(cx, &Note::Goodbye);
        }
        if is_denied && self.call.is_some() {
            self.tell_edge(cx, ToEdge::Denied);
        }
        self.leave(cx, PAUSE);
    }

    /// Ends the call, and opens no other for the length of the `pause`.
    fn leave(&mut self, cx: &mut Context, pause: Span) {
        self.report_echoes(cx);
        self.attach(cx, true);
        self.last_mile.end_call();
        if self.call.take().is_some() {
            cx.shared.touch(self.near.port);
            self.tell_edge(cx, ToEdge::Signal(Up::Leave));
            cx.shared.calls.remove(&self.leg);
            cx.shared.calls_by_owner.remove(&(self.near.owner, (self.near.port, self.far.address)));
            (self.permit, self.not_before) = (None, cx.now + pause + self.near.terms.deadline.extra());
        }
    }

    fn decide(&mut self, cx: &mut Context, verdict: Verdict) {
        if self.verdict != Verdict::Admitted && std::mem::replace(&mut self.verdict, verdict) != verdict {
            cx.shared.news.push_back((self.near.port, News::Verdict));
        }
    }

    pub(super) fn attach(&self, cx: &mut Context, hung_up: bool) {
        self.attach_after(cx, hung_up, false);
    }

    /// The same, and says whether its last edge has failed.
    pub(super) fn attach_after(&self, cx: &mut Context, hung_up: bool, is_failover: bool) {
        let Some(call) = &self.call else { return };
        let attach = Up::Attach {
            epoch: call.epoch,
            standby: call.succession.as_ref().and_then(|it| it.standby),
            ticket: call.succession.as_ref().and_then(|it| it.ticket.clone()),
            hung_up,
            is_goodbye: false,
            last_mile: None,
            video: call.video.request(),
            reception: None,
            is_failover,
        };
        self.tell_edge(cx, ToEdge::Signal(attach));
    }

    fn report_echoes(&mut self, cx: &mut Context) {
        let echoes = self.last_mile.take_echoes();
        if !echoes.is_empty() {
            self.tell_edge(cx, ToEdge::Echoes(echoes));
        }
    }

    fn say(&mut self, cx: &mut Context, note: &Note) {
        self.write(cx, cx.now, Kind::Control, &wire::encode(note));
    }
}
