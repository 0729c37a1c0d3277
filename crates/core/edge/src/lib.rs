//! The edge role: the relay as callers see it. All state per call is kept here, at the call's two ends.
//!
//! - `client`, `pass`: a caller's session; this relay is its standby until it attaches
//! - `call_leg`, `phase`: an attached caller's leg, and its states
//! - `edge_state`: what all legs share
//! - `admission`, `shortages`: admitting or refusing a new call, and its first primary and backup
//! - `failover`, `route_state`: switching to the backup path, choosing a new one, and moving back
//! - `absence`: the reservations of callers that have fallen silent
//! - `rejoining`: giving those to a party that has restarted without its ticket
//! - `sightings`: telling a party's incarnations of each other
//! - `preemption`: giving way when more is reserved than fits
//! - `flow`: what the forwarding plane is told of a leg
//! - `contact`: signalling with the other party's edge
//! - `request_window`: flow control for the reservation requests of admitted calls
//! - `rate`: raising and lowering a leg's video rate
//! - `rich_audio`: room for audio that is over its reservation
//! - `startup_copies`: copies of a new leg's media, on its backup
//! - `video_copies`: copies of its video, where a hop is too long for repair
//! - `balance`: moving callers to a sibling that has less load
//! - `island`: being cut off together with a few other relays
//! - `stand_ins`: which relays take a call whose first choices are stopped or drained
//! - `drain`: moving all callers away, while the operator has drained this relay
//! - `moves`: asking the next edge for room, before a call moves by choice
//! - `room`: CPU time for admitted calls that move here
//! - `remote_access`: bandwidth for a caller that is attached away from its home site
//! - `way_in`: room on the other direction of that caller's link
//! - `place_at_home`: what such a caller keeps of its home site, or must ask for before it goes there
//! - `way_back`: what a displaced leg claims of the path that it had
//! - `fallback_site`: where a caller should go if its site goes dark
//! - `webrtc`, `home`: legs of stock WebRTC clients, and a change of their home site
//! - `embedded`: legs of the relay's own TURN server
//! - `standby_watch`: telling callers that their edge has failed
//! - `history`: a leg's moves and the quality of its media, for the call's record
//! - `stretch_end`, `orphans`: logging that history, at the leg's edge or at the standby of one that has died
//! - `ticket`: proof of admission, with which another edge resumes a call
//! - `clocks`: the wall clocks by which tickets are dated
//! - `succession`: asking a ticket's edge whether its reservation is still there
//! - `rekeying`: telling callers of new relays, addresses and keys
//! - `vouching`: the tokens of admitted calls whose issuer has been removed

#![allow(missing_docs, reason = "its users are the relay's other crates, and plain fields need no comment")]

mod absence;
mod admission;
mod balance;
mod call_leg;
mod client;
mod clocks;
mod contact;
mod dispatch;
mod drain;
mod early_audio;
mod edge_state;
mod embedded;
mod failover;
mod failover_loss;
mod fallback_site;
mod flow;
mod goodbyes;
mod history;
mod home;
mod island;
mod moves;
mod origins;
mod orphans;
mod pass;
mod phase;
mod place_at_home;
mod preemption;
mod rate;
mod rejoining;
mod rekeying;
mod remote_access;
mod request_window;
mod rich_audio;
mod room;
mod route_state;
mod shortages;
mod sightings;
mod stand_ins;
mod standby_watch;
mod startup_copies;
mod stretch_end;
mod succession;
mod ticket;
mod video_copies;
mod vouching;
mod way_back;
mod way_in;
mod webrtc;

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};

use routing::{Change, ReservationRequest, Shortage};
use trunk::AccessId;
use wire::{CallId, Instant, Kind, Leg, Party, Secret, Span, Timestamp, WallClock, mail};

use self::call_leg::CallLeg;
use self::client::ClientSession;
pub use self::dispatch::Dispatch;
use self::edge_state::{Context, EdgeState};
pub use self::vouching::HangUp;
use forward::flow::{Access, FromParty, Grade};
use forward::load::CpuOverload;
use forward::parts::Parts;
use forward::signal::LegState;
use forward::signal::Signal;
use forward::{CallStatus, Notice, TICK};
use record::Ending;

/// The most legs that run in one batch, so that moving 40,000 calls does not delay their media.
const BATCH: usize = 32;

/// How long a session with a void token is kept, so that its caller can be told and can try another edge.
const VOID_STAY: Span = Span::from_secs(4);

pub struct Edge {
    /// The sessions, indexed by the slot of their trunk.
    clients: Vec<Option<ClientSession>>,
    alarms: BinaryHeap<Reverse<(Instant, AccessId)>>,
    /// Sessions with void tokens, and when to close them. They replace no earlier session, so they could pile up.
    void_sessions: VecDeque<(Instant, AccessId)>,
    edge_state: EdgeState,
    ticks: u64,
    /// When it last told its callers that it is lossy.
    reported: Instant,
    /// The counts of reroutes and resumptions at the last notice.
    noticed: (u64, u64),
}

impl Edge {
    pub fn new(now: Instant, unix_time: u64, fleet_secrets: &[Secret], random: u64) -> Self {
        Self {
            clients: Vec::new(),
            alarms: BinaryHeap::new(),
            void_sessions: VecDeque::new(),
            edge_state: EdgeState::new(now, WallClock::read(now, unix_time), fleet_secrets, random),
            ticks: random >> 8,
            reported: Instant::default(),
            noticed: (0, 0),
        }
    }

    pub fn wall_clock(&self) -> wire::WallClock {
        self.edge_state.wall_clock
    }

    /// Each caller gets a fresh ticket at its next review, so that an old secret can soon be retired.
    pub fn set_fleet_secrets(&mut self, secrets: &[Secret]) {
        self.edge_state.set_fleet_secrets(secrets);
        self.renew_tickets();
    }

    fn renew_tickets(&mut self) {
        for call_leg in self.clients.iter_mut().flatten().filter_map(|client| client.call_leg.as_mut()) {
            call_leg.has_news = true;
        }
    }

    /// Opens a session for a caller that has presented a token, if that is authentic and the relay is serving.
    pub fn on_greeting(&mut self, now: Instant, parts: &mut Parts, id: AccessId, token: &[u8]) {
        let client = ClientSession::greet(now, parts, &mut self.edge_state, id, token);
        let is_open = self.edge_state.draining_since.is_none() && !parts.view.is_catching_up;
        let Some(mut client) =
            client.filter(|it| is_open && !it.is_unwelcome(&Context::new(now, parts, &mut self.edge_state)))
        else {
            return parts.neighbours.endpoint.close(id);
        };
        if client.evict_if_void(&mut Context::new(now, parts, &mut self.edge_state)) {
            self.void_sessions.push_back((now + VOID_STAY, id));
        }
        parts.neighbours.endpoint.accept(now, id);
        self.register(now, parts, client, Access::Trunk);
    }

    fn register(&mut self, now: Instant, parts: &mut Parts, client: ClientSession, access: Access) {
        let (id, leg, deadline) = (client.id, client.pass.leg, client.pass.deadline);
        if let Some(earlier) = id.place_in(&mut self.clients).replace(client) {
            earlier.depart(&mut Context::new(now, parts, &mut self.edge_state), Ending::Vanished);
        }
        parts.flows.insert(id, leg, access, deadline);
    }

    /// A caller has proved its address and keys, so packets may be sent to it. Any earlier session
    /// of its leg is closed.
    pub fn on_proof(&mut self, now: Instant, parts: &mut Parts, id: AccessId) {
        let earlier = self.with(now, parts, id, |client, cx| client.open_flow(cx)).flatten();
        if let Some(earlier) = earlier {
            self.on_closed(now, parts, earlier, Ending::Moved);
        }
        self.with(now, parts, id, |client, cx| client.inherit(cx));
        self.with(now, parts, id, ClientSession::turn_away_if_drained);
        if self.edge_state.isolation != wire::access::Isolation::None {
            self.with(now, parts, id, |client, cx| {
                client.owes_isolation = true;
                client.report_on_edge(cx);
            });
        }
    }

    pub fn on_closed(&mut self, now: Instant, parts: &mut Parts, id: AccessId, ending: Ending) {
        if let Some(client) =
            self.clients.get_mut(id.slot()).and_then(|slot| slot.take_if(|client| client.id == id))
        {
            client.depart(&mut Context::new(now, parts, &mut self.edge_state), ending);
        }
    }

    /// Takes a payload from a caller's trunk: a packet behind its kind.
    pub fn on_payload(
        &mut self,
        now: Instant,
        parts: &mut Parts,
        id: AccessId,
        sent_at: Timestamp,
        payload: &[u8],
    ) {
        match payload.split_first().and_then(|(&kind, body)| Some((Kind::from_byte(kind)?, body))) {
            Some((kind, body)) => {
                self.on_packet(now, parts, id, &FromParty { kind, sent_at, body, grade: Grade::Usual })
            }
            None => parts.out.counters.malformed += 1,
        }
    }

    /// Takes a packet from a party of any kind. The usual one needs only its flow, and no state of the edge's.
    pub fn on_packet(&mut self, now: Instant, parts: &mut Parts, id: AccessId, packet: &FromParty) {
        if let Some(punt) = parts.switch().originate(now, id, packet) {
            if self.with(now, parts, id, |client, cx| client.on_punt(cx, punt, packet))
                == Some(client::Stay::No)
            {
                self.on_closed(now, parts, id, Ending::Left);
            }
            parts.send_messages(now);
        }
    }

    pub fn on_leg_state(&mut self, now: Instant, parts: &mut Parts, leg_state: LegState, first_hand: bool) {
        if first_hand {
            self.answer_for_absent(now, parts, &leg_state);
        }
        if let Some(id) = parts.flows.session_of(leg_state.leg.other()) {
            self.with(now, parts, id, |client, cx| client.on_leg_state(cx, leg_state, first_hand));
        }
    }

    /// What the caller's downlink can carry has changed.
    pub fn on_video_limit(&mut self, now: Instant, parts: &mut Parts, id: AccessId) {
        self.with_call_leg(now, parts, id, |_, _| {});
    }

    /// Sends a caller the status that was put off.
    pub fn on_status_turn(&mut self, now: Instant, parts: &mut Parts, id: AccessId) {
        self.with(now, parts, id, |client, cx| client.send_status(cx));
    }

    pub fn on_mail(&mut self, now: Instant, parts: &mut Parts, leg: Leg, reply: mail::Reply) {
        self.edge_state.goodbyes.handle_reply(leg, &reply);
        // An answer does not say who asked, and a void token's successor may be here too.
        let (live, parting) = (parts.flows.session_of(leg), self.parting(leg));
        if let Some(id) = parting.filter(|&it| Some(it) != live) {
            self.with(now, parts, id, |client, cx| client.on_mail(cx, reply.clone()));
        }
        if let Some(id) = live {
            self.with(now, parts, id, |client, cx| client.on_mail(cx, reply));
        }
    }

    /// The session of a party whose token is void, and which is settling its messages.
    pub fn parting(&self, leg: Leg) -> Option<AccessId> {
        self.edge_state.parting.get(&leg).copied()
    }

    pub fn on_answer(
        &mut self,
        now: Instant,
        parts: &mut Parts,
        from: wire::SiteId,
        request: &ReservationRequest,
        short: &[Shortage],
    ) {
        let back = request.back.map(|back| back.video);
        self.edge_state.shortages.note(now, request.reservation(), back, short);
        if let Some(id) = parts.flows.session_of(request.leg) {
            self.with_call_leg(now, parts, id, |call_leg, cx| {
                call_leg.on_answer(cx, from, request, short.is_empty())
            });
        }
    }

    /// Wakes the legs that a change in the link state may have harmed, and the late ones that a link's return may help.
    pub fn on_changes(&mut self, now: Instant, changes: &[Change]) {
        let worse = changes.iter().filter(|change| change.is_for_the_worse());
        let links: BTreeSet<_> = worse.flat_map(|Change { link: (a, b), .. }| [(*a, *b), (*b, *a)]).collect();
        if !links.is_empty() {
            self.wake(now, |call_leg| {
                call_leg.crosses(|link| links.contains(&link) || links.contains(&(link.0, link.0)))
            });
        }
        if changes.iter().any(|change| change.is.works() && !change.was.works()) {
            self.wake(now, |call_leg| call_leg.route_state.is_some_and(|it| it.is_late));
        }
    }

    /// Wakes the legs whose video must now fall to the minimum for lack of CPU time, or may rise again.
    pub fn on_overload(&mut self, now: Instant, cpu_overload: &CpuOverload) {
        self.wake(now, |call_leg| {
            match cpu_overload.sheds(call_leg.pass.leg.call, call_leg.has_lost_edge()) {
                true => call_leg.has_full_video(),
                false => call_leg.load.is_throttled(),
            }
        });
    }

    /// When each admitted leg came to this edge, with its call and its caller's slot. If a `rush` began at some
    /// time, only those that have failed over since.
    pub fn arrivals(&self, rush: Option<Instant>) -> impl Iterator<Item = (Instant, wire::CallId, usize)> {
        let legs = self.clients.iter().flatten().filter_map(|client| client.call_leg.as_deref());
        let legs = legs.filter(move |it| rush.is_none_or(|since| it.load.has_fled && it.started >= since));
        legs.filter(|it| it.route_state.is_some()).map(|it| (it.started, it.pass.leg.call, it.id.slot()))
    }

    fn wake(&mut self, now: Instant, is_concerned: impl Fn(&CallLeg) -> bool) {
        for client in self.clients.iter_mut().flatten() {
            if client.alarm > now && client.call_leg.as_deref().is_some_and(&is_concerned) {
                client.alarm = now;
                self.alarms.push(Reverse((now, client.id)));
            }
        }
    }

    pub fn deadline(&self) -> Instant {
        if self.edge_state.window.is_ready() {
            return Instant(0);
        }
        self.alarms.peek().map_or(Instant::NEVER, |Reverse((at, _))| *at)
    }

    /// Runs a batch of the legs whose timers have expired, or whose requests may now be sent.
    pub fn advance(&mut self, now: Instant, parts: &mut Parts) {
        for _ in 0..BATCH {
            let Some(id) = self.edge_state.window.poll_turn() else { break };
            self.with_call_leg(now, parts, id, CallLeg::take_turn);
        }
        // A standby's alarm sends only a report, which its caller is waiting for.
        let mut legs = 0;
        while legs < BATCH {
            let Some(&Reverse((at, id))) = self.alarms.peek().filter(|Reverse((at, _))| *at <= now) else {
                return;
            };
            self.alarms.pop();
            self.with(now, parts, id, |client, cx| {
                legs += usize::from(client.call_leg.is_some());
                if client.alarm == at {
                    client.alarm = Instant::NEVER;
                    client.attend(cx);
                }
            });
        }
    }

    pub fn tick(&mut self, now: Instant, parts: &mut Parts) {
        // Each tick refreshes the reservations at a different share of the sites, to spread the signals.
        let phases = routing::REFRESH.0 / TICK.0;
        self.ticks += 1;
        let on_time = &mut parts.flows.on_time;
        *on_time = if now < on_time.end { on_time.start } else { now + TICK }..now + TICK * 3 / 2;
        let phase = self.ticks % phases;
        for site in
            self.edge_state.local_reservations.sites_to_tell(|site| u64::from(site.0) % phases == phase)
        {
            for refresh in self.edge_state.local_reservations.refreshes(site) {
                parts.out.tell_leader(site, Signal::Refresh(refresh));
            }
        }
        self.review_own_loss(now, parts);
        self.review_island(now, parts);
        Context::new(now, parts, &mut self.edge_state).report_load();
        self.edge_state.shortages.forget(now);
        self.edge_state.load.invitations.expire(now);
        self.edge_state.vouched.forget(now);
        self.edge_state.origins.forget(now);
        self.edge_state.vouched.repeat_endings(now, parts);
        self.edge_state.changes.forget(now);
        self.edge_state.goodbyes.forget(now);
        self.edge_state.register.forget(now);
        self.edge_state.window.follow(&parts.view.directory);
        self.edge_state.debts.retain(|_, allowance| allowance.is_in_debt(now));
        self.edge_state.states_sent.retain(|_, bucket| bucket.debt(now) > Span::ZERO);
        // Each tick also looks at a different share of the sessions.
        for client in self.clients.iter_mut().skip(phase as usize).step_by(phases as usize).flatten() {
            debug_assert!(client.is_flow_current(&parts.flows), "a leg has changed, and its flow has not");
            if client.evict_if_void(&mut Context::new(now, parts, &mut self.edge_state)) {
                self.void_sessions.push_back((now + VOID_STAY, client.id));
            }
            client.review_drain(&mut Context::new(now, parts, &mut self.edge_state));
            if client.told_changes < self.edge_state.changes.latest {
                client.tell_changes(&mut Context::new(now, parts, &mut self.edge_state));
            }
        }
        while let Some((_, id)) = self.void_sessions.pop_front_if(|(until, _)| now >= *until) {
            self.on_closed(now, parts, id, Ending::Vanished);
        }
        if parts.neighbours.is_struck_off(now) {
            for client in self.clients.iter_mut().flatten() {
                client.send_away(&mut Context::new(now, parts, &mut self.edge_state));
            }
        } else if let Some(since) = self.edge_state.draining_since {
            for client in self.clients.iter_mut().skip(self.ticks as usize % 4).step_by(4).flatten() {
                client.leave_stopping_relay(&mut Context::new(now, parts, &mut self.edge_state), since);
            }
        }
        if phase == 0 {
            self.give_notice(parts);
            self.review_watches(now, parts);
            self.expire_absentees(now, parts);
            self.review_forgotten(now, parts);
        }
    }

    pub fn drain(&mut self, now: Instant) {
        self.edge_state.draining_since = Some(now);
    }

    /// The number of callers whose edge this relay is.
    pub fn caller_count(&self) -> u64 {
        self.clients.iter().flatten().filter(|client| client.call_leg.is_some()).count() as u64
    }

    /// The most sessions that it has had at once, which costs nothing to tell.
    pub fn session_slots(&self) -> usize {
        self.clients.len()
    }

    /// The number of callers whose standby this relay is.
    pub fn standby_count(&self) -> u64 {
        self.clients.iter().flatten().filter(|client| client.call_leg.is_none()).count() as u64
    }

    /// The call and the user of each party by TURN.
    pub fn turn_users(&self, parts: &Parts) -> impl Iterator<Item = (CallId, wire::UserId)> {
        let by_turn = self.clients.iter().flatten().filter(|it| parts.flows.has_access(it.id, Access::Turn));
        by_turn.filter_map(|it| Some((it.pass.leg.call, it.pass.user?)))
    }

    /// Where the media of an admitted `leg` goes.
    pub fn dispatch(&self, parts: &Parts, leg: Leg) -> Option<Dispatch> {
        let call_leg = self.clients.get(parts.flows.get(&leg)?.id.slot())?.as_ref()?.call_leg.as_ref()?;
        let (route_state, far) = call_leg.route_state.zip(call_leg.contact.peer)?;
        Some(Dispatch {
            route: route_state.route,
            far_edge: far.location.edge,
            is_reserved: route_state.is_reserved,
            video: call_leg.allowed_video().video,
            far_video: call_leg.rates.far,
            is_audio_doubled: route_state.is_audio_doubled,
        })
    }

    pub fn describe_all(&self, now: Instant, parts: &Parts) -> impl Iterator<Item = CallStatus> {
        self.clients.iter().flatten().filter_map(move |client| {
            Some(client.call_leg.as_ref()?.describe(
                now,
                &parts.view,
                &parts.neighbours,
                &parts.flows,
                &parts.webrtc,
            ))
        })
    }

    pub fn describe(&self, now: Instant, parts: &Parts, call: CallId) -> Vec<CallStatus> {
        let flows =
            [Party::A, Party::B].into_iter().filter_map(|party| parts.flows.get(&Leg { call, party }));
        let call_legs =
            flows.filter_map(|flow| self.clients.get(flow.id.slot())?.as_ref()?.call_leg.as_ref());
        call_legs
            .map(|call_leg| {
                call_leg.describe(now, &parts.view, &parts.neighbours, &parts.flows, &parts.webrtc)
            })
            .collect()
    }

    fn give_notice(&mut self, parts: &mut Parts) {
        let (reroutes, resumed) = (parts.out.counters.reroutes, parts.out.counters.resumed);
        let before = std::mem::replace(&mut self.noticed, (reroutes, resumed));
        if reroutes > before.0 {
            parts.out.notice(Notice::Rerouted { calls: reroutes - before.0 });
        }
        if resumed > before.1 {
            parts.out.notice(Notice::Resumed { calls: resumed - before.1 });
        }
    }

    fn with_call_leg(
        &mut self,
        now: Instant,
        parts: &mut Parts,
        id: AccessId,
        act: impl FnOnce(&mut CallLeg, &mut Context),
    ) {
        self.with(now, parts, id, |client, cx| {
            if let Some(call_leg) = &mut client.call_leg {
                act(call_leg, cx);
                client.attend(cx);
            }
        });
    }

    /// Runs `act` on one client session, and schedules its alarm if that has changed.
    fn with<T>(
        &mut self,
        now: Instant,
        parts: &mut Parts,
        id: AccessId,
        act: impl FnOnce(&mut ClientSession, &mut Context) -> T,
    ) -> Option<T> {
        let client = self.clients.get_mut(id.slot())?.as_mut().filter(|client| client.id == id)?;
        let alarm = client.alarm;
        let outcome = act(client, &mut Context::new(now, parts, &mut self.edge_state));
        client.write_flow(&mut parts.flows);
        if client.alarm != alarm && client.alarm != Instant::NEVER {
            self.alarms.push(Reverse((client.alarm, id)));
        }
        Some(outcome)
    }
}
