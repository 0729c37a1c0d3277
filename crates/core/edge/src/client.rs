//! A client session: one authenticated caller at this relay.
//!
//! Until the caller attaches, this relay is its standby: it delivers packets that reach it, and has no call leg.

use trunk::AccessId;
use wire::access::{Down, Epoch, Greeting, LONGEST_WAIT_S, Reason, Refusal, State, Ticket, Up, VideoRequest};
use wire::{BaseRtt, Claims, IceClaims, Instant, LIFETIME, RelayId, Span, Trouble, VideoRate, mail};

use super::history::Account;
use super::pass::Pass;
use super::phase::Phase;
use super::ticket::TicketSealer;
use super::vouching::Unvouched;
use super::{CallLeg, Context, EdgeState, LegState};
use forward::flow::{Access, Flow, FromParty};
use forward::load::Chore;
use forward::outputs::Message;
use forward::parts::Parts;
use forward::signal::Signal;
use forward::signal::TokenDigest;
use forward::switch::Punt;
use record::Ending;

/// The least time between `Detached` messages to a caller that sends through the wrong relay.
const DETACHED_EVERY: Span = Span::from_millis(50);

/// So many seconds after a call began, a relay with a lease on its directory has heard of the call's cell. It is two leases,
/// which leaves some for the backend's clock.
const CELL_KNOWN_AFTER_S: u32 = 10;

pub(super) struct ClientSession {
    pub id: AccessId,
    pub call_leg: Option<Box<CallLeg>>,
    pub early_audio: Option<Box<super::early_audio::EarlyAudio>>,
    pub alarm: Instant,
    /// The sibling that is the caller's edge, while this relay is its standby.
    pub watches: Option<RelayId>,
    /// The first relay that its token names, which is most likely that edge.
    pub first_edge: Option<RelayId>,
    /// The caller has yet to be told that this relay is lossy.
    pub owes_report: bool,
    /// It has yet to be told how far this relay is cut off from the others.
    pub owes_isolation: bool,
    /// It has not been told all, while the other party has a head start.
    pub is_held_back: bool,
    /// When it was last told what has changed in the fleet.
    pub told_changes: Instant,
    /// When it was last sent a list of edges, and a digest of that.
    pub told_edges: (Instant, u32),
    /// A digest of the relays that its token names, if it names any.
    pub named: Option<u32>,
    /// Its call's first token is older than this run of the relay, which can't know what has moved since.
    pub predates_start: bool,
    /// The present or former issuer that signed its token.
    pub issuer: Option<wire::PublicKey>,
    /// Its token is void, and its session is about to be closed.
    is_evicted: bool,
    /// Present if its issuer was removed, and no edge vouches for its token.
    pub unvouched: Option<Unvouched>,
    pub pass: Pass,
    pub token: Option<TokenDigest>,
    epoch: Option<Epoch>,
    /// The incarnation that has introduced itself in this session.
    pub introduced: Option<u32>,
    revision: u32,
    /// The other party's latest location, kept by a standby in case both parties move at once.
    overheard: Option<Box<LegState>>,
    told_detached: Instant,
    pub is_sent_away: bool,
    /// Its status is among the lane's chores.
    is_status_queued: bool,
}

#[derive(PartialEq, Eq)]
pub(super) enum Stay {
    Yes,
    No,
}

impl ClientSession {
    pub fn greet(
        now: Instant,
        parts: &mut Parts,
        edge_state: &mut EdgeState,
        id: AccessId,
        greeting: &[u8],
    ) -> Option<Self> {
        let Greeting { token, home: measured, voucher } = Greeting::parse(greeting);
        let wire::Directory { issuers, audience, .. } = &*parts.view.directory;
        let signed_by = |&key| Some((key, Claims::verify(token, &[key], audience.as_deref()).ok()?));
        let (issuer, claims) = issuers.iter().find_map(signed_by).unzip();
        let claims = claims.or_else(|| {
            let (token_digest, unix_time) = (TokenDigest::of(token), edge_state.wall_clock.unix_time(now));
            if voucher.is_some_and(|it| edge_state.seal.honours(it, token_digest, unix_time)) {
                edge_state.vouched.note(now, token_digest);
            }
            edge_state.vouched.claims(now, parts, token, measured)
        });
        let unvouched = claims.is_none().then(Unvouched::default);
        let claims = claims
            .or_else(|| edge_state.vouched.unvouched_claims(now, &parts.view.directory, token, voucher));
        let claims = claims.filter(|claims| !claims.call.starts_with(Claims::FLEET_CALLS));
        parts.out.counters.bad_tokens += u64::from(claims.is_none());
        let Claims { video_kbps, home, peer_home, cell, exp: expires, deadline, .. } = *claims.as_ref()?;
        let (claims, issuer) = (claims?, issuer.or_else(|| parts.view.directory.signer(token)));
        let (leg, user, guessed_home) = (claims.leg(), claims.user(), home);
        let cell = cell.map(|cell| (cell, claims.term()));
        let is_offered = |site: &_| parts.view.directory.edge_sites(home, leg.call).any(|it| it == *site);
        let homes = [measured.filter(is_offered).unwrap_or(home), peer_home];
        // The credential is from before this relay changed its number of lanes. No media would reach the caller here.
        if !parts.view.lane.carries(leg.call) {
            parts.out.counters.strays += 1;
            return None;
        }
        let is_stray = !claims.names(parts.view.me)
            && !parts.view.directory.is_near(home, leg.call, parts.view.me)
            && !super::stand_ins::stands_in(now, parts, home, leg.call);
        let video_limit = video_kbps.min(VideoRate::MOST);
        let pass = Pass { leg, video_limit, deadline, homes, guessed_home, cell, expires, user, is_stray };
        let named = (!claims.edges.is_empty()).then(|| super::rekeying::digest(claims.edges.iter().copied()));
        let age_s =
            claims.since.map_or(0, |since| edge_state.wall_clock.unix_time(now).saturating_sub(since));
        let predates_start = age_s > (now - parts.neighbours.started).0 / Span::from_secs(1).0;
        Some(Self {
            token: Some(TokenDigest::of(token)),
            named,
            first_edge: claims.first_edge(),
            predates_start,
            issuer,
            unvouched,
            ..Self::new(id, pass)
        })
    }

    pub fn of_webrtc(parts: &Parts, id: AccessId, claims: IceClaims) -> Self {
        let IceClaims { leg, video_limit, homes, expires, user, deadline } = claims;
        let video_limit = video_limit.min(VideoRate::MOST);
        let (directory, me) = (&parts.view.directory, parts.view.me);
        let is_stray = !directory.is_near(homes[0], leg.call, me)
            && !directory.ice_candidates(homes[0], leg.call).contains(&me);
        let (guessed_home, cell) = (homes[0], None);
        Self::new(id, Pass { leg, video_limit, deadline, homes, guessed_home, cell, expires, user, is_stray })
    }

    /// Takes the claims of a WebRTC party's new credential.
    pub fn renew(&mut self, cx: &mut Context, claims: IceClaims) {
        let IceClaims { video_limit, expires, user, deadline, .. } = claims;
        let video_limit = video_limit.min(VideoRate::MOST);
        self.call_leg
            .iter_mut()
            .filter(|it| it.pass.expires != expires)
            .for_each(|it| it.note_new_credential(cx));
        self.set_pass(Pass { video_limit, expires, user, deadline, ..self.pass });
        if let Some(flow) = cx.flows.at_mut(self.id).filter(|flow| flow.deadline != deadline) {
            flow.deadline = deadline;
            self.call_leg.iter_mut().for_each(|it| it.contact.changed(cx.now));
        }
    }

    pub fn set_user(&mut self, user: wire::UserId) {
        self.set_pass(Pass { user: Some(user), ..self.pass });
    }

    /// The only way to change its pass, so that its leg always has the same.
    pub(super) fn set_pass(&mut self, pass: Pass) {
        self.pass = pass;
        self.call_leg.iter_mut().for_each(|it| it.pass = pass);
    }

    pub fn new(id: AccessId, pass: Pass) -> Self {
        Self {
            id,
            call_leg: None,
            early_audio: None,
            alarm: Instant::NEVER,
            watches: None,
            first_edge: None,
            owes_report: false,
            owes_isolation: false,
            is_held_back: false,
            told_changes: Instant(0),
            told_edges: (Instant(0), 0),
            named: None,
            predates_start: false,
            issuer: None,
            is_evicted: false,
            unvouched: None,
            pass,
            token: None,
            epoch: None,
            introduced: None,
            revision: 0,
            overheard: None,
            told_detached: Instant(0),
            is_sent_away: false,
            is_status_queued: false,
        }
    }

    /// Whether the caller uses the library, and so has shown a token.
    pub fn has_token(&self) -> bool {
        self.token.is_some()
    }

    /// Whether the holder of `token` is in an admitted call here, or was until it hung up.
    pub fn vouches_for(&self, token: TokenDigest) -> bool {
        self.token == Some(token) && self.call_leg.as_deref().is_some_and(CallLeg::was_admitted)
    }

    /// Directs the leg's packets to this session, and returns the session that had them before.
    pub fn open_flow(&self, cx: &mut Context) -> Option<AccessId> {
        if self.is_void(cx) || cx.flows.get(&self.pass.leg).is_some_and(|flow| flow.id == self.id) {
            return None;
        }
        self.note_way_home(cx);
        let crosses_link = self.pass.is_away(cx);
        cx.flows.open(cx.now, self.id, crosses_link)
    }

    /// Tells the forwarding plane whether the caller's packets cross the link to its home.
    pub(super) fn note_way_home(&self, cx: &mut Context) {
        if let Some(link) = self.describe_path(cx, None) {
            cx.out.tell_caller(self.id, Down::Away { link });
            cx.out.messages.push_back(Message::ShareLink(self.id, self.pass.homes[0]));
        }
        if let Some(flow) = cx.flows.at_mut(self.id) {
            flow.is_guest = !self.pass.homes.contains(&cx.view.me.site);
        }
    }

    /// Tells the caller's trunk what is known of its path. If the caller is away from home, returns
    /// that link's base RTT.
    fn describe_path(&self, cx: &mut Context, last_mile: Option<BaseRtt>) -> Option<BaseRtt> {
        let (here, home) = (cx.view.me.site, self.pass.homes[0]);
        let link = (here != home).then(|| {
            // Link state gives the present delay, which may include queueing. For a dark site it may give none.
            let advertised = Some(cx.view.table.said(here, home).delay() * 2).filter(|&rtt| rtt > Span::ZERO);
            cx.neighbours
                .endpoint
                .even_rtt_to(cx.now, home)
                .unwrap_or(BaseRtt::unproven(advertised.unwrap_or(LIFETIME)))
        });
        link.inspect(|link| cx.webrtc.agent.set_link(self.pass.leg, link.shortest));
        cx.neighbours.endpoint.describe_path(cx.now, self.id, link.unwrap_or_default(), last_mile);
        link
    }

    /// The other party's site, and its edge and standby if those are known.
    pub fn other_party(&self) -> (wire::SiteId, Option<wire::Location>) {
        let known = self.call_leg.as_ref().map_or(self.overheard.as_deref().copied(), |it| it.contact.peer);
        let location = known.map(|peer| peer.location);
        (location.map_or(self.pass.homes[1], |it| it.edge.site), location)
    }

    /// Takes over the token buckets of the leg's previous session.
    pub fn inherit(&self, cx: &mut Context) {
        if let Some((flow, policer)) =
            cx.flows.at_mut(self.id).zip(cx.edge_state.debts.remove(&self.pass.leg))
        {
            flow.policer = policer;
        }
    }

    pub fn depart(mut self, cx: &mut Context, ending: Ending) {
        self.note_departure(cx);
        self.detach(cx, ending);
        if cx.edge_state.parting.get(&self.pass.leg) == Some(&self.id) {
            cx.edge_state.parting.remove(&self.pass.leg);
        }
        let Some(Flow { leg, access, policer, .. }) = cx.flows.remove(self.id) else { return };
        // The leg of a user who was denied may have another's session by now.
        if access == Access::Ice && cx.flows.get(&leg).is_none_or(|flow| flow.access != Access::Ice) {
            cx.webrtc.agent.close(leg);
        }
        cx.out.embedded.round_trips.remove(&self.id);
        match access {
            Access::Trunk => cx.out.messages.push_back(Message::Close(self.id)),
            Access::Ice | Access::Turn => cx.neighbours.endpoint.release(self.id),
        }
        if policer.is_in_debt(cx.now) {
            cx.edge_state.debts.insert(leg, policer);
        }
    }

    /// Handles a packet that the switch has left to the edge.
    pub fn on_punt(&mut self, cx: &mut Context, punt: Punt, packet: &FromParty) -> Stay {
        let mut may_attach = || cx.flows.at_mut(self.id).is_some_and(|it| it.policer.accepts_attach(cx.now));
        match punt {
            Punt::Signal => match wire::decode(packet.body) {
                Ok(Up::Attach { .. }) if !may_attach() => {
                    cx.out.counters.policed += 1;
                    cx.out.counters.over_limit += 1;
                }
                Ok(message) if self.unvouched.is_some() => return self.on_unvouched_message(cx, message),
                Ok(Up::Introduce(it)) => self.on_introduction(cx, packet.sent_at.latest(cx.now), it),
                Ok(message) => return self.on_message(cx, message),
                Err(_) => cx.out.counters.malformed += 1,
            },
            // It would attach again at once, without end.
            Punt::Detached if self.unvouched.is_some() => {}
            Punt::Detached if cx.now >= self.told_detached + DETACHED_EVERY => {
                self.told_detached = cx.now;
                cx.out.tell_caller(self.id, Down::Detached);
            }
            Punt::Detached => {}
        }
        Stay::Yes
    }

    pub fn on_message(&mut self, cx: &mut Context, message: Up) -> Stay {
        match message {
            // It must greet again, which is where such a token is judged.
            Up::Attach { ref ticket, hung_up: false, .. } if self.lacks_standing(cx, ticket.as_ref()) => {
                cx.out.counters.bad_tokens += 1;
                return Stay::No;
            }
            Up::Attach { ticket: Some(ref ticket), hung_up: false, .. }
                if self.call_leg.is_none() && self.is_turned_away(cx, ticket) =>
            {
                return Stay::No;
            }
            Up::Attach {
                epoch,
                standby,
                ticket,
                hung_up,
                video,
                last_mile,
                reception,
                is_failover,
                is_goodbye,
            } if self.advance_to(epoch) => {
                self.describe_path(cx, last_mile);
                self.attach(
                    cx,
                    epoch,
                    standby,
                    ticket.as_ref(),
                    hung_up,
                    (video, Account { reception, is_failover }),
                );
                if is_goodbye {
                    self.announce_ended(cx);
                }
            }
            Up::StandBy { epoch, wants_room } if self.advance_to(epoch) => {
                self.detach(cx, Ending::Moved);
                wants_room.into_iter().for_each(|video| self.answer_for_room(cx, video));
            }
            Up::Mail { attempt, request } => self.post(cx, attempt, request),
            Up::Forward(ticket) => self.forward_early(cx, &ticket),
            Up::Watch(edge) => self.watch(cx, edge),
            Up::CheckKey { relay, key } => self.check_key(cx, relay, key),
            Up::CheckPort { relay, port } => self.check_port(cx, self.pass.leg.call, relay, port),
            Up::CheckEdges => self.tell_edges(cx),
            Up::Leave => {
                self.call_leg.iter_mut().for_each(|call_leg| call_leg.pass_on_refusal(cx));
                return Stay::No;
            }
            Up::Attach { .. } | Up::StandBy { .. } | Up::Introduce(_) => {}
        }
        Stay::Yes
    }

    /// Handles a caller that may at most finish its party's record, and collect. Its token counts as expired.
    fn on_unvouched_message(&mut self, cx: &mut Context, message: Up) -> Stay {
        match message {
            Up::Attach { epoch, ticket, .. } if self.advance_to(epoch) => {
                let ticket = ticket.filter(|it| TicketSealer::read(it, self.pass.leg).is_some());
                let opens = ticket.map(|it| cx.edge_state.seal.open(&it, self.pass.leg).is_some());
                if let Some(unvouched) = &mut self.unvouched {
                    unvouched.has_ticket |= opens == Some(true);
                    unvouched.has_unknown_ticket |= opens == Some(false);
                }
                self.ask_for_origin(cx);
                self.refuse(cx, Reason::Expired);
            }
            Up::Mail { attempt, request } => {
                self.ask_for_origin(cx);
                self.post(cx, attempt, request);
            }
            Up::Leave => return Stay::No,
            _ => {}
        }
        Stay::Yes
    }

    /// Lets the party's record stand in for a ticket whose seal has gone.
    fn ask_for_origin(&mut self, cx: &mut Context) {
        if let Some(unvouched) = self.unvouched.as_mut().filter(|it| it.has_unknown_ticket && !it.has_ticket)
            && let Some((token, cell)) = self.token.zip(self.pass.cell)
        {
            let party = (self.pass.leg, token);
            unvouched.has_ticket = cx.edge_state.has_outlived_its_seal(cx.now, cx.view, cx.out, party, cell);
        }
    }

    /// Records the caller's epoch. Returns false if the message is older than one already seen.
    fn advance_to(&mut self, epoch: Epoch) -> bool {
        let is_current = !self.epoch.is_some_and(|latest| epoch.is_before(latest));
        if is_current {
            self.epoch = Some(epoch);
        }
        is_current
    }

    fn attach(
        &mut self,
        cx: &mut Context,
        epoch: Epoch,
        standby: Option<RelayId>,
        ticket: Option<&Ticket>,
        hung_up: bool,
        (video, account): (VideoRequest, Account),
    ) {
        if self.call_leg.is_none() {
            let admission = ticket.and_then(|ticket| cx.edge_state.seal.open(ticket, self.pass.leg));
            let Pass { leg, expires, .. } = self.pass;
            let has_joined = admission.is_none()
                && ticket.is_some_and(|proof| cx.edge_state.seal.proves_joining(proof, leg, expires));
            cx.out.counters.bad_tickets += u64::from(ticket.is_some() && admission.is_none() && !has_joined);
            let may_wait = has_joined && cx.unix_time() < expires.saturating_add(LONGEST_WAIT_S);
            if let Some(reason) = self.objection(cx, admission.is_some() || may_wait) {
                return self.refuse(cx, reason);
            }
            if !hung_up && self.has_ended_for_good(cx, admission.as_ref().map(|it| it.written)) {
                return self.refuse(cx, Reason::Expired);
            }
            cx.out.counters.strays += u64::from(self.pass.is_stray);
            // A new caller may give up when it is sent away, so this attach must not get the other party admitted.
            if (self.pass.is_stray || (self.is_sent_away && !hung_up)) && admission.is_none() {
                return self.send_away(cx);
            }
            let is_new = admission.is_none() && super::rejoining::left_by(cx, leg).is_none();
            if is_new && cx.now >= cx.view.current_until {
                // A WebRTC party that is sent away never returns, not even in a failure. It can wait for the lease.
                return match cx.flows.has_access(self.id, Access::Ice) {
                    true => cx.out.tell_caller(self.id, Down::Detached),
                    false => {
                        cx.out.counters.refused += 1;
                        cx.out.note_trouble(cx.now, leg, self.pass.user, Trouble::CutOff);
                        self.send_away(cx)
                    }
                };
            }
            let overheard = self.overheard.take().map(|leg_state| *leg_state);
            let has_ticket = admission.is_some();
            let mut call_leg = CallLeg::new(cx, self.id, self.pass, epoch, admission, overheard, video.video);
            // Its ticket got it past those checks, but was too old to admit it.
            if has_ticket && !call_leg.was_admitted() && self.has_token() {
                call_leg.bar = match cx.edge_state.wall_clock.earliest(cx.now) >= expires {
                    true => Some(Reason::Expired),
                    false => (cx.now >= cx.view.current_until).then_some(Reason::Unreachable),
                };
            }
            self.call_leg = Some(Box::new(call_leg));
            cx.load.processor.redeem(leg);
        }
        // A party may hear of its denial from the other's edge, and leave before this one has come to evict it.
        let ending = hung_up.then(|| match self.objection(cx, true) {
            Some(Reason::Denied) => Ending::Denied,
            _ => Ending::HungUp,
        });
        if let Some(call_leg) = &mut self.call_leg {
            let standby = standby.filter(|&standby| cx.view.directory.member(standby).is_some());
            call_leg.rates.caller_receivable = video.receivable;
            call_leg.recorder.note_account(account);
            call_leg.on_attach(cx, epoch, standby, ending);
            call_leg.on_video_request(cx, video);
            let Pass { leg, expires, .. } = self.pass;
            let may_outwait_token = cx.unix_time() + LONGEST_WAIT_S >= expires;
            if call_leg.phase == Phase::Waiting && may_outwait_token && self.token.is_some() {
                let (seal, proof) = (&cx.edge_state.seal, cx.edge_state.seal.prove_joining(leg, expires));
                // A proof of a secret that is on its way out is replaced, as a ticket is.
                if ticket.is_none_or(|shown| *shown != proof && seal.proves_joining(shown, leg, expires)) {
                    cx.out.tell_caller(self.id, Down::Joined(proof));
                }
            }
        }
        self.repeat_changes(cx);
        if let Some(since) = cx.edge_state.draining_since {
            self.leave_stopping_relay(cx, since);
        }
        self.attend_or_put_off(cx);
    }

    /// Tells the caller to move to another edge.
    ///
    /// Not while it awaits admission: it might give up on a call that the other party is being told is admitted. Nor if
    /// it has nowhere to go, since a relay that drains may be only restarting. One that has only just been admitted may
    /// have missed that, and is told again in the same breath.
    pub fn send_away(&mut self, cx: &mut Context) {
        if let Some(call_leg) = self.call_leg.as_mut().filter(|it| it.is_newly_admitted(cx.now)) {
            call_leg.has_news = true;
            call_leg.news(cx).into_iter().for_each(|state| self.tell(cx, state));
        }
        if self
            .call_leg
            .as_ref()
            .is_none_or(|call_leg| call_leg.phase != Phase::Waiting && !call_leg.has_no_fallback_site)
        {
            self.is_sent_away = true;
            self.name_stand_ins(cx);
            cx.out.tell_caller(self.id, Down::Elsewhere);
        }
    }

    fn detach(&mut self, cx: &mut Context, ending: Ending) {
        if let Some(mut call_leg) = self.call_leg.take() {
            self.overheard = call_leg.contact.peer.map(Box::new);
            if !matches!(ending, Ending::Vanished | Ending::Denied) {
                call_leg.hand_over(cx);
                cx.edge_state
                    .handovers
                    .entry(self.pass.leg)
                    .and_modify(|it| it.was_sent_away = self.is_sent_away);
            }
            call_leg.end(cx, ending);
            call_leg.brief_successor(cx);
            self.write_flow(cx.flows);
        }
    }

    pub fn on_leg_state(&mut self, cx: &mut Context, leg_state: LegState, first_hand: bool) {
        if let Some(call_leg) = &mut self.call_leg {
            call_leg.on_leg_state(cx, leg_state, first_hand);
            if call_leg.have_both_hung_up() {
                cx.edge_state.goodbyes.confirm(cx.now, self.run());
            }
            self.attend_or_put_off(cx);
        } else if first_hand && !self.overheard.as_ref().is_some_and(|known| leg_state.is_before(known)) {
            self.overheard = Some(Box::new(leg_state));
        }
    }

    /// Runs the leg's timers, sends the caller any new status, and sets the next alarm.
    pub fn attend(&mut self, cx: &mut Context) {
        self.report_on_edge(cx);
        self.review_early_audio(cx.now);
        let Some(call_leg) = &mut self.call_leg else { return };
        let Some(next) = call_leg.attend(cx) else {
            call_leg.end(cx, Ending::Left);
            self.call_leg = None;
            return;
        };
        self.follow_up(cx, next);
    }

    /// The same, but in a mass takeover a leg that has just been resumed does only what its media needs. Its reviews wait
    /// with its status.
    fn attend_or_put_off(&mut self, cx: &mut Context) {
        let is_quiet =
            !self.owes_report && !self.owes_isolation && !self.is_held_back && self.early_audio.is_none();
        match self.call_leg.as_mut().filter(|it| is_quiet && cx.load.chores.are_waiting() && it.may_wait(cx))
        {
            Some(call_leg) => {
                call_leg.balance(cx);
                let next = call_leg.keep_in_touch(cx).min(call_leg.refresh_from);
                self.follow_up(cx, next);
            }
            None => self.attend(cx),
        }
    }

    /// Sets the alarm for the leg's `next` deadline, and sends its news, now or as a chore.
    fn follow_up(&mut self, cx: &mut Context, next: Instant) {
        if self.alarm <= cx.now || next < self.alarm {
            self.alarm = next;
        }
        if !self.call_leg.as_ref().is_some_and(|it| it.has_routine_news(cx.now)) || cx.load.chores.try_now() {
            self.send_news(cx);
        } else if !std::mem::replace(&mut self.is_status_queued, true) {
            cx.load.chores.postpone(cx.now, Chore::Status(self.id));
        }
    }

    /// Sends the status that was among the chores, unless something urgent has had it sent already.
    pub fn send_status(&mut self, cx: &mut Context) {
        if self.call_leg.as_ref().is_some_and(|it| it.is_just_resumed(cx.now)) {
            self.attend(cx);
        }
        self.is_status_queued = false;
        self.send_news(cx);
    }

    fn send_news(&mut self, cx: &mut Context) {
        if let Some(call_leg) = &mut self.call_leg
            && let Some(state) = call_leg.news(cx)
        {
            call_leg.correct_lowered(cx);
            // A stock client can't be told, and a page asks. A sidecar reads the reason in the answer to a check.
            let is_told = |_: &Refusal| self.token.is_some() || cx.webrtc.agent.is_sidecar(self.pass.leg);
            let denial = call_leg.peer_denial().filter(is_told);
            self.tell(cx, denial.map_or(state, State::Refused));
        }
    }

    fn tell(&mut self, cx: &mut Context, state: State) {
        let Some(epoch) = self.epoch else { return };
        self.revision += 1;
        cx.out.tell_caller(self.id, Down::Status { epoch, revision: self.revision, state });
    }

    /// Its leg, and the incarnation that has joined, or 0.
    fn run(&self) -> (wire::Leg, u32) {
        (self.pass.leg, self.epoch.map_or(0, |it| it.incarnation))
    }

    fn post(&self, cx: &mut Context, attempt: u8, request: mail::Request) {
        let holder = mail::Holder::new(&cx.view.directory, self.pass.user, self.issuer, self.pass.expires);
        let writes_record = matches!(request, mail::Request::Put(..)) && !request.stores_message();
        let holder =
            holder.with_origin(self.token.filter(|_| writes_record).map(|it| cx.edge_state.origin(it)));
        let request = request.held_by(if self.unvouched.is_some() { holder.unvouched() } else { holder });
        // A party that is denied must still record its goodbye, or the mailbox would go on acknowledging messages for
        // it, and must collect those that it has acknowledged. An expiry is no goodbye, so any record will do.
        let is_parting = match self.unvouched {
            Some(Unvouched { has_ticket, .. }) => has_ticket && !request.stores_message(),
            None => self.objection(cx, true) == Some(Reason::Denied) && request.is_parting(),
        };
        if is_parting {
            cx.edge_state.parting.insert(self.pass.leg, self.id);
        }
        let Some((cell, term)) = self.pass.cell.filter(|_| is_parting || !self.is_void(cx)) else { return };
        if let Some(proxy) = cx.view.store_proxy(cell, self.pass.leg.call, attempt) {
            let (leg, is_over) =
                (self.pass.leg, self.call_leg.as_ref().is_some_and(|it| it.have_both_hung_up()));
            let goodbye = cx.edge_state.goodbyes.handle_request(cx.now, self.run(), &request, is_over);
            for request in goodbye.into_iter().chain([request]) {
                let validity = Some(term.validity(&request, cx.unix_time()));
                cx.out.tell(proxy, Signal::Mail { cell, leg, request, validity, is_own: false });
            }
        } else if let mail::Request::Fetch { from, .. } = request
            && !cx.view.directory.cells.contains_key(&cx.view.directory.cell_named(cell).0)
            && let mail::Validity { since, lasts_s, .. } = term.validity(&request, cx.unix_time())
            && let known_after_s =
                if cx.now < cx.view.current_until { lasts_s.min(CELL_KNOWN_AFTER_S) } else { lasts_s }
            && since.saturating_add(known_after_s.into()) < cx.unix_time()
        {
            // The cell of so old a token is not one that this relay has yet to hear of. It was taken out, with its mail.
            let (assurance, records) = (mail::Assurance::Unknown, mail::Records::default());
            let (highest, own_highest, expired, found) = (0, 0, false, false);
            self.on_mail(
                cx,
                mail::Reply::Fetched { from, highest, expired, own_highest, found, assurance, records },
            );
        }
    }

    pub fn on_mail(&self, cx: &mut Context, reply: mail::Reply) {
        cx.out.tell_caller(self.id, Down::Mail(reply));
    }

    /// Stops all media to and from the caller if its token has become void, and says whether it did.
    pub fn evict_if_void(&mut self, cx: &mut Context) -> bool {
        let Some(reason) = self.objection(cx, true).filter(|_| !self.is_evicted) else {
            return false;
        };
        if let Some(call_leg) = self.call_leg.as_mut().filter(|it| it.page_goodbye(cx).is_none()) {
            if reason == Reason::Denied {
                call_leg.announce_denial(cx);
            }
            self.refuse(cx, reason);
        }
        self.detach(cx, if reason == Reason::Denied { Ending::Denied } else { Ending::Vanished });
        cx.flows.close(self.id);
        self.is_evicted = true;
        true
    }

    fn refuse(&mut self, cx: &mut Context, reason: Reason) {
        cx.out.counters.bad_tokens += 1;
        cx.out.note_trouble(cx.now, self.pass.leg, self.pass.user, Trouble::Refused(reason));
        self.tell(cx, State::Refused(Refusal { reason, retry_after: Span::ZERO }));
    }

    /// Whether its token is denied, or is too old even for a call that was admitted.
    pub(super) fn is_void(&self, cx: &Context) -> bool {
        self.objection(cx, true).is_some()
    }

    /// Why its token is not honoured, which for a call that was admitted is long after it expires.
    fn objection(&self, cx: &Context, is_admitted: bool) -> Option<Reason> {
        // The library takes a denial for its party's goodbye, and that party may have a token of a listed issuer.
        if self.unvouched.is_some() {
            return Some(Reason::Expired);
        }
        let directory = &cx.view.directory;
        if directory.denied.lists(self.pass.leg.call, self.pass.user) || directory.denies_issuer(self.issuer)
        {
            return Some(Reason::Denied);
        }
        let has_expired = match is_admitted {
            true => cx.edge_state.wall_clock.has_outlived_any_call(cx.now, self.pass.expires),
            false if !self.has_token() && cx.webrtc.agent.is_waiting(cx.now, self.pass.leg) => false,
            false => cx.unix_time() >= self.pass.expires,
        };
        has_expired.then_some(Reason::Expired)
    }
}
