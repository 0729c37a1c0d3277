//! Signalling between a call's two edges, by which each tracks the other party's location and state.
//!
//! Each edge sends its leg's state at every change, and retransmits it until it is acknowledged. It uses the
//! rendezvous points only if it has no reliable address for the other, or gets no answer there.

use trunk::{Health, Peer, Quality};
use wire::access::{Reason, Refusal};
use wire::{Address, Deadline, Instant, Location, Rate, RelayId, STALL, SiteId, Span, mix};

use super::phase::Phase;
use super::{CallLeg, Context};
use forward::flow::Access;
use forward::signal::Signal;
use forward::signal::leg_state::{LegState, Stage};

/// The first retransmission timeouts are a little over the longest usual RTT; later ones are longer.
const FIRST_RETRY: Span = Span::from_millis(350);
const LATER_RETRIES: Span = Span::from_secs(1);

/// A caller sends something each second, so after this long without packets the other party may have moved.
const STARVED: Span = Span::from_secs(3);

/// The other party's packets flow if one has come within this time. A muted Opus sender sends one every 400 ms.
const FLOWING: Span = Span::from_millis(500);

/// Leg state is sent only for a caller that has been heard within this time, and that has not been silent for longer
/// than a stall. Otherwise the caller may have moved on, or restarted.
const PRESENT: Span = Span::from_secs(2);

/// A caller can change its state at will, and signals go ahead of media. So beyond four times a second, after a burst
/// of twenty, leg state is best effort. Each time is charged as one byte.
const ASSURED: (Rate, Span) = (Rate(4 * 8), Span::from_secs(5));

/// A last mile that counts for this much in a packet's age may only have had a slow first sample, as when a handshake
/// falls back to TLS. It is measured again at this interval until the call is admitted.
const SLOW_LAST_MILE: Span = Span::from_millis(100);

/// A WebRTC party's edge that has lost an election repeats its leg state until it lets go, which takes about a second.
const LINGERING: Span = Span::from_secs(5);

/// Where the other leg's state came from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Source {
    /// The other edge, which speaks only for a party that it hears. Nothing else admits a call.
    Edge,
    /// A ticket, a rendezvous point, or what this relay heard as a standby. The party may have left since.
    Hearsay,
    /// Hearsay that the other edge did not confirm while a reservation waited. No more is reserved on it.
    Doubted,
}

pub(super) struct Contact {
    pub peer: Option<LegState>,
    /// The other party's last incarnation that another has replaced, and when.
    replaced: Option<(u32, Instant)>,
    version: u32,
    /// The other edge has acknowledged this version.
    pub is_known: bool,
    pub source: Source,
    /// When leg state last came from the other edge itself.
    pub last_word: Instant,
    owes_answer: bool,
    /// When this edge learned that the other party is the other kind of client. An acknowledgement then refuses the call.
    /// A party that has gone must not cause that, so nothing is sent until this one has been heard again.
    mixed_since: Option<Instant>,
    /// The other party is a WebRTC client whose edge has forgotten it, and it has not been admitted since.
    is_peer_gone: bool,
    /// What the last mile counted for in the leg state that was last sent.
    told_last_mile: Span,
    next_measurement: Instant,
    tries: u8,
    next_try: Instant,
}

impl Contact {
    pub fn new(cx: &mut Context, peer: Option<LegState>) -> Self {
        Self {
            peer,
            replaced: None,
            version: cx.roll() as u32,
            is_known: false,
            source: Source::Hearsay,
            last_word: Instant(0),
            owes_answer: false,
            mixed_since: None,
            is_peer_gone: false,
            told_last_mile: Span::ZERO,
            next_measurement: cx.now,
            tries: 0,
            next_try: cx.now,
        }
    }

    pub fn is_hearsay(&self) -> bool {
        self.source != Source::Edge
    }

    /// Starts a new version, to be sent at once.
    pub fn changed(&mut self, now: Instant) {
        self.version = self.version.wrapping_add(1);
        (self.is_known, self.tries, self.next_try) = (false, 0, now);
    }
}

impl CallLeg {
    pub fn on_leg_state(&mut self, cx: &mut Context, leg_state: LegState, first_hand: bool) {
        let known = self.contact.peer;
        if known.is_some_and(|known| leg_state.is_before(&known) || self.is_rival(cx, &leg_state, &known)) {
            return;
        }
        // An entry at the rendezvous point may be seconds old, so it must not replace leg state from the edge itself.
        let is_in_touch =
            (self.contact.is_known && !self.is_starved(cx)) || cx.now < self.contact.last_word + FIRST_RETRY;
        if !first_hand && known.is_some_and(|known| is_in_touch || known.epoch == leg_state.epoch) {
            return;
        }
        let has_moved =
            known.is_none_or(|known| (known.location, known.epoch) != (leg_state.location, leg_state.epoch));
        let is_mixed = leg_state.is_webrtc == Some(!self.is_webrtc(cx));
        let contact = &mut self.contact;
        contact.peer = Some(leg_state);
        contact.source = if first_hand { Source::Edge } else { Source::Hearsay };
        if first_hand {
            contact.last_word = cx.now;
            let former = known.map(|it| it.epoch.incarnation).filter(|&it| it != leg_state.epoch.incarnation);
            contact.replaced = former.map(|it| (it, cx.now)).or(contact.replaced);
        }
        if first_hand && leg_state.acked_version == Some(contact.version) {
            contact.is_known = true;
        } else if has_moved {
            (contact.is_known, contact.tries, contact.next_try) = (false, 0, cx.now);
        }
        if !is_mixed {
            contact.mixed_since = None;
        } else if has_moved || contact.mixed_since.is_none() {
            // The new version says this party's kind, which an earlier one may have left out.
            contact.mixed_since = Some(cx.now);
            contact.changed(cx.now);
        }
        contact.owes_answer |= first_hand && leg_state.wants_answer;
        // A party that has restarted without its ticket reports the rate that it wants, which is not yet reserved.
        let is_reserved = matches!(leg_state.stage, Stage::Admitted(_));
        let far = if is_reserved || self.route_state.is_none() { leg_state.video } else { self.rates.far };
        let has_new_rate = std::mem::replace(&mut self.rates.far, far) != far
            || known.is_some_and(|known| known.receivable != leg_state.receivable);
        self.has_news |= (has_moved || has_new_rate) && self.route_state.is_some();
        self.has_news |= self.peer_denial().is_some();
    }

    /// Whether a `new` state is from a candidate that has taken the other party's call for a new one, while the `known`
    /// edge still brings its packets. A party that has really begun anew stops those, and the state is repeated.
    ///
    /// Or whether that candidate was admitted too, and has just lost the election to the known edge, whose count is higher.
    fn is_rival(&self, cx: &Context, new: &LegState, known: &LegState) -> bool {
        let is_denial = matches!(new.stage, Stage::Refused(Refusal { reason: Reason::Denied, .. }));
        let is_flowing = || cx.flows.get(&self.pass.leg).is_some_and(|it| cx.now < it.last_packet + FLOWING);
        let has_lost = |(incarnation, at): (u32, Instant)| {
            incarnation == new.epoch.incarnation
                && cx.now < at + LINGERING
                && new.epoch.moves < known.epoch.moves
        };
        (known.is_webrtc == Some(true) && known.is_admitted() && known.location.edge != new.location.edge)
            && (known.epoch.incarnation != new.epoch.incarnation && !is_denial)
            && if new.is_admitted() { self.contact.replaced.is_some_and(has_lost) } else { is_flowing() }
    }

    /// Tells the other party's edge and standby that this party of an admitted call is denied. Its app may be dead or
    /// asleep, and then no goodbye would say so.
    pub fn announce_denial(&mut self, cx: &mut Context) {
        if self.route_state.is_none() {
            return;
        }
        self.contact.changed(cx.now);
        let stage = Stage::Refused(Refusal { reason: Reason::Denied, retry_after: Span::ZERO });
        let signal = LegState { stage, wants_answer: false, ..self.leg_state(cx) };
        for relay in self.addressees(cx) {
            cx.out.signal_of_call(relay.site, Address::Relay(relay.index), Signal::LegState(signal), true);
        }
    }

    /// The other party's denial, which ends this party's admitted call too.
    pub fn peer_denial(&self) -> Option<Refusal> {
        let Stage::Refused(refusal) = self.contact.peer?.stage else { return None };
        (refusal.reason == Reason::Denied && self.route_state.is_some()).then_some(refusal)
    }

    /// Sends the leg's state, if due, to the other edge and the rendezvous points, and returns the next deadline.
    pub fn keep_in_touch(&mut self, cx: &mut Context) -> Instant {
        self.review_absence(cx);
        let is_lost = !self.contact.is_known || self.is_starved(cx);
        let is_due = is_lost && cx.now >= self.contact.next_try;
        let owes_answer = std::mem::take(&mut self.contact.owes_answer);
        if is_due {
            self.contact.next_try = cx.now + if self.contact.tries < 3 { FIRST_RETRY } else { LATER_RETRIES };
            self.contact.tries = self.contact.tries.saturating_add(1);
        }
        if (is_due || owes_answer) && self.is_present(cx) && self.is_heard_since_mixed(cx) {
            let leg_state = self.leg_state(cx);
            let sent = cx.edge_state.states_sent.entry(self.pass.leg).or_default();
            let is_assured = !self.pass.is_stray && sent.take(cx.now, 1, ASSURED.0, ASSURED.1);
            self.contact.told_last_mile = self.last_mile_bound(cx);
            // A mere acknowledgement is no news to a standby. A whole site's calls may be exchanging them at once.
            let is_in_a_herd = self.is_webrtc(cx) || self.pass.is_away(cx);
            // Nor need it hear that both parties have come here in a mass takeover, as their next tickets will say.
            let is_peer_here = self.contact.peer.is_some_and(|peer| peer.location.edge == cx.view.me);
            let is_in_ticket = is_peer_here && cx.load.chores.are_waiting() && self.may_wait(cx);
            let count = if is_in_ticket || !is_lost && is_in_a_herd { 1 } else { usize::MAX };
            for relay in self.addressees(cx).into_iter().take(count) {
                cx.out.signal_of_call(
                    relay.site,
                    Address::Relay(relay.index),
                    Signal::LegState(leg_state),
                    is_assured,
                );
            }
            // A failure that moved this party from a site moved the other too, and a party that was
            // away may have gone home.
            let may_have_moved = |LegState { location: Location { edge, .. }, .. }| {
                (self.contact.is_hearsay() && edge.site != self.pass.homes[1])
                    || (self.pass.is_away(cx) && edge.site == self.home())
            };
            let is_unsure = self.contact.peer.is_none_or(may_have_moved) && !self.expects_peer_here(cx);
            if is_due && (is_unsure || self.contact.tries > 1) {
                for site in self.rendezvous_sites(cx) {
                    cx.out.signal_of_call(
                        site,
                        Address::Role(leg_state.leg.call.0),
                        Signal::Seek(leg_state),
                        is_assured,
                    );
                }
            }
        }
        if is_lost { self.contact.next_try } else { Instant::NEVER }
    }

    /// Notes whether the other party's reservation has ended for its silence. One that uses the library is given up first.
    fn review_absence(&mut self, cx: &Context) {
        let flow = cx
            .flows
            .get(&self.pass.leg)
            .filter(|flow| flow.access == Access::Ice && self.route_state.is_some());
        let is_silent =
            flow.is_some_and(|flow| cx.now >= flow.last_packet.max(self.phase_since) + ice::FORGOTTEN);
        // Its handshake comes through before it is admitted.
        let is_waiting = self.contact.peer.is_some_and(|peer| !peer.is_admitted());
        self.contact.is_peer_gone = is_silent || self.contact.is_peer_gone && is_waiting;
    }

    /// Keeps a slow sample of the last mile from refusing the call, and returns the next deadline.
    pub fn review_last_mile(&mut self, cx: &Context) -> Instant {
        let (bound, told) = (self.last_mile_bound(cx), self.contact.told_last_mile);
        if told >= SLOW_LAST_MILE && bound + SLOW_LAST_MILE / 2 < told {
            self.contact.told_last_mile = bound;
            self.contact.changed(cx.now);
        }
        let is_wanted = self.contact.peer.is_some() || cx.now < self.started + PRESENT;
        if self.phase != Phase::Waiting || bound < SLOW_LAST_MILE || !is_wanted {
            return Instant::NEVER;
        }
        // An edge sends no probes, but a status is acknowledged.
        if cx.now >= self.contact.next_measurement {
            (self.has_news, self.contact.next_measurement) = (true, cx.now + SLOW_LAST_MILE);
        }
        self.contact.next_measurement
    }

    fn last_mile_bound(&self, cx: &Context) -> Span {
        self.access_delay(cx) + Span::from_millis(self.age_errors_ms(cx).0.into())
    }

    /// The relays to send leg state to: the other party's edge and standby, and once to all its edges at home.
    ///
    /// That wider sending comes first if there is no address, as after a restart without a ticket: the other edge won't
    /// use a rendezvous point until it misses packets. It also comes first if a ticket places the other party away from
    /// home, since it may have gone back; and second, for any other ticket whose edge has not answered.
    fn addressees(&self, cx: &Context) -> Vec<RelayId> {
        let (location, home) = (self.contact.peer.map(|peer| peer.location), self.pass.homes[1]);
        let mut relays: Vec<_> =
            location.iter().flat_map(|it| [it.edge].into_iter().chain(it.standby)).collect();
        if self.expects_peer_here(cx) {
            relays.extend(Some(cx.view.me).filter(|me| !relays.contains(me)));
            return relays;
        }
        let is_time = match location {
            Some(_) if !self.contact.is_hearsay() => false,
            Some(Location { edge, .. }) if edge.site == home => self.contact.tries == 2,
            _ => self.contact.tries == 1,
        };
        if is_time && !self.pass.is_stray {
            let others = cx.view.directory.edges_for(home, self.pass.leg.call);
            relays.extend(others.filter(|relay| !relays.contains(relay)).collect::<Vec<_>>());
        }
        // A party that had just moved with its floating address has no standby in the ticket, and may be moving again. Its old
        // edge would answer for a moment, so the next must be told now.
        let is_news = self.contact.is_hearsay() && self.contact.tries == 1 && self.route_state.is_some();
        if let Some(Location { edge, standby: None }) = location
            && is_news
            && (self.is_turn(cx) || self.is_webrtc(cx))
        {
            for relay in cx.view.directory.floating_of(edge).into_iter().flat_map(|it| it.relays) {
                relays.extend(Some(relay).filter(|it| !relays.contains(it)));
            }
        }
        // Both parties may be at one floating address, and have come here together. Their old edge would answer for a moment.
        let floats = cx.view.directory.member(cx.view.me).is_some_and(|it| !it.floating.is_empty());
        // So may they if their edge and its standby have failed one after the other.
        let is_gone = |it: RelayId| it.site == cx.view.me.site && cx.neighbours.health(it) >= Health::Silent;
        let are_both_gone = location.is_some_and(|it| it.standby.is_some_and(is_gone) && is_gone(it.edge));
        if (floats || are_both_gone)
            && !relays.contains(&cx.view.me)
            && cx.flows.get(&self.pass.leg.other()).is_some()
        {
            relays.push(cx.view.me);
        }
        relays
    }

    /// Whether the other party has fled to this relay too, or is about to. A search for it would be
    /// most of the work of taking over a dark site's calls, so the first try does without.
    fn expects_peer_here(&self, cx: &Context) -> bool {
        let is_near = |it: Location| it.edge == cx.view.me || self.pass.meeting(cx.view.me, it).is_some();
        self.contact.tries <= 1
            && self.contact.is_hearsay()
            && self.route_state.is_some()
            && self.contact.peer.is_some_and(|peer| is_near(peer.location))
            && cx.flows.get(&self.pass.leg.other()).is_some()
    }

    fn leg_state(&self, cx: &Context) -> LegState {
        let Contact { peer, version, is_known, .. } = self.contact;
        let (leg, acked_version) = (self.pass.leg, peer.map(|peer| peer.version));
        let has_webrtc_peer = peer.is_some_and(|peer| peer.is_webrtc == Some(true));
        let deadline = self.pass.deadline;
        let is_webrtc = Some(self.is_webrtc(cx)).filter(|&it| it || has_webrtc_peer || !deadline.is_usual());
        LegState {
            leg,
            location: self.location,
            epoch: self.epoch,
            stage: self.shown_stage(),
            video: self.video(),
            peer_video: if self.contact.is_peer_gone { LegState::RELEASED } else { self.rates.far },
            receivable: self.rates.receivable,
            joint_request: self.joint_request(),
            joint_reply: self.rates.joint_reply,
            version,
            last_mile_delay: self.access_delay(cx),
            acked_version,
            wants_answer: !is_known,
            age_errors_ms: self.age_errors_ms(cx),
            remote_increase: self.rates.remote_increase.or(is_webrtc.map(|_| Default::default())),
            is_webrtc,
            deadline,
        }
    }

    /// The shorter of the two parties' deadlines, by which the call is admitted and routed.
    pub fn call_deadline(&self) -> Deadline {
        self.contact.peer.map_or(self.pass.deadline, |peer| peer.deadline.min(self.pass.deadline))
    }

    /// Whether both parties are WebRTC clients, or neither is. `None` until the other edge has had its say.
    pub fn is_compatible(&self, cx: &Context) -> Option<bool> {
        let (Contact { peer, is_known, .. }, own) = (&self.contact, self.is_webrtc(cx));
        match peer.as_ref()?.is_webrtc {
            Some(far) if far == own => Some(true),
            // The other party may have gone, and join again as this kind. Only an acknowledgement shows that it is there.
            Some(_) => (!self.contact.is_hearsay() && *is_known).then_some(false),
            None => (!own || *is_known).then_some(true),
        }
    }

    /// See [`Contact::mixed_since`].
    fn is_heard_since_mixed(&self, cx: &Context) -> bool {
        let Some(since) = self.contact.mixed_since else { return true };
        match cx.neighbours.endpoint.quality(Peer::Access(self.id)) {
            Some(trunk) => trunk.heard >= since,
            None => cx.webrtc.agent.silence(cx.now, self.pass.leg).is_some_and(|it| it <= cx.now - since),
        }
    }

    pub fn is_webrtc(&self, cx: &Context) -> bool {
        cx.flows.has_access(self.id, Access::Ice)
    }

    pub fn is_turn(&self, cx: &Context) -> bool {
        cx.flows.has_access(self.id, Access::Turn)
    }

    /// The sites at which to look for the other edge: both parties' homes, so that the later to join finds the other
    /// nearby. If neither can be reached, the call's hash picks a site.
    ///
    /// A large network takes seconds to learn that a site is dark, so a party that had to leave home also tries the
    /// fallback sites of both homes.
    fn rendezvous_sites(&self, cx: &mut Context) -> Vec<SiteId> {
        let (directory, is_away) = (cx.view.directory.clone(), self.pass.is_away(cx));
        let paths = cx.view.signal_paths();
        let is_reachable = |site: &SiteId| paths.cost_to(*site).is_some();
        let homes = [self.pass.guessed_home, self.pass.homes[1]];
        let mut places: Vec<_> = homes.into_iter().filter(is_reachable).collect();
        if is_away {
            let fallback = |home| directory.fallback_sites(home, self.pass.leg.call).find(is_reachable);
            places.extend(homes.into_iter().filter_map(fallback));
        }
        places.sort_unstable();
        places.dedup();
        if places.is_empty() {
            let sites = directory.sites.keys().copied().filter(is_reachable);
            places.extend(sites.max_by_key(|site| mix(self.pass.leg.call.0, site.0.into())));
        }
        places
    }

    fn home(&self) -> SiteId {
        self.pass.homes[0]
    }

    pub fn access_delay(&self, cx: &Context) -> Span {
        if let Some(round_trip) = cx.webrtc.agent.round_trip(cx.now, self.pass.leg) {
            return round_trip / 2;
        }
        let access = cx.neighbours.endpoint.quality(Peer::Access(self.id));
        access.map(|trunk| trunk.rtt / 2).or_else(|| cx.out.embedded.delay(self.id)).unwrap_or_default()
    }

    fn age_errors_ms(&self, cx: &Context) -> (u16, u16) {
        let of_trunk = || Some([cx.neighbours.endpoint.quality(Peer::Access(self.id))?.age_error; 2]);
        let errors = cx
            .webrtc
            .agent
            .age_errors(cx.now, self.pass.leg)
            .or_else(of_trunk)
            .or_else(|| Some([cx.out.embedded.delay(self.id)?; 2]))
            .unwrap_or_default();
        errors.map(|error| error.min(Deadline::LONGEST.span()).0.div_ceil(1_000) as u16).into()
    }

    /// What both last miles add to the bound on the age of this party's packets. Until the call is admitted, it is that
    /// of the worse direction.
    pub fn age_error(&self, cx: &Context) -> Span {
        let (own, far) =
            (self.age_errors_ms(cx), self.contact.peer.map_or((0, 0), |peer| peer.age_errors_ms));
        let back = if self.route_state.is_some() { 0 } else { far.0.saturating_add(own.1) };
        // What the last miles add counts towards a TURN server's margin for its client's stalls.
        let margin = if self.is_turn(cx) { rtp::age::Stalls::WORST[1] } else { Span::ZERO };
        Span::from_millis(own.0.saturating_add(far.1).max(back).into()).max(margin)
    }

    /// Whether packets from the other party are overdue. Suspended calls send none to keep in touch.
    fn is_starved(&self, cx: &Context) -> bool {
        let expects_packets = self.route_state.is_some() || self.phase == Phase::HungUp;
        // A client of TURN moves only with a floating address.
        let floats = |peer: LegState| {
            cx.view.directory.member(peer.location.edge).is_some_and(|it| !it.floating.is_empty())
        };
        expects_packets
            && !cx.load.cpu_overload.suspension.has_call(self.pass.leg.call)
            && cx.flows.get(&self.pass.leg).is_some_and(|flow| {
                cx.now >= flow.last_packet + STARVED
                    && (flow.access != Access::Turn || self.contact.peer.is_some_and(floats))
            })
    }

    pub fn is_present(&self, cx: &Context) -> bool {
        let access = cx.neighbours.endpoint.quality(Peer::Access(self.id));
        let answers = |trunk: Quality| cx.now < trunk.heard + PRESENT && cx.now - trunk.silent_since < STALL;
        self.is_turn(cx)
            || access.is_some_and(answers)
            || cx.webrtc.agent.round_trip(cx.now, self.pass.leg).is_some()
    }
}
