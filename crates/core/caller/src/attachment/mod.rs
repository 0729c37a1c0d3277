//! The caller's attachment to the overlay: an edge to send through, and a standby to fail over to.
//!
//! The logic is level-triggered. Whenever something changes, `failure_detection` decides whether the edge has failed,
//! `failover` assigns the roles among the existing trunks, `dialling` opens the missing trunks, and `admission` tells
//! the edge. Before all that, `nearest_site` checks the credential's guess of the caller's home.
//! A move by choice first asks for `room`, and every move ends with a `replay`. `hearsay` keeps the credential's relays up to date,
//! and `spares` finds others if they are all stopped. `witnesses` asks them about the party's other incarnations.

mod admission;
mod dialling;
mod edges;
mod failover;
mod failure_detection;
mod fallback;
mod hearsay;
mod isolation;
mod nearest_site;
mod rate;
mod replay;
mod room;
mod spares;
mod witnesses;

use trunk::{AccessId, Endpoint, Health, Payload, Peer};
use wire::access::{Down, Greeting, Isolation, Reason, STAY_AWAY_FOR, Up, Voucher};
use wire::prefetch::Pass;
use wire::reception::Meter;
use wire::{BaseRtt, Credential, Deadline, Instant, Kind, Span, TrafficClass};

pub use self::admission::{ASK_AGAIN, AdmissionState, RETRY_AFTER};
use self::dialling::Need;
use self::edges::{Edge, Fitness, Session};
pub use self::hearsay::Hearsay;
use self::nearest_site::NearestSite;
pub use self::rate::Video;
use self::replay::HeldVideo;
use self::spares::Spares;
use self::witnesses::Introductions;
use crate::backoff::Backoff;
use crate::event::Events;

/// The age up to which a payload is retransmitted or replayed. It is under 400 ms, as the rest of the path takes time
/// too.
const USEFUL_FOR: Span = Span::from_millis(370);

/// The interval between reviews of the roles while they are not ideal. Failover does not wait for a review.
const REVIEW: Span = Span::from_millis(50);

/// The same interval while an edge is about to be chosen or left, and while all is well.
const QUICK_REVIEW: Span = Span::from_millis(5);
const CALM_REVIEW: Span = Span::from_secs(1);

/// Splits a payload into its kind and its body.
pub fn split(payload: &[u8]) -> Option<(Kind, &[u8])> {
    let (&kind, body) = payload.split_first()?;
    Some((Kind::from_byte(kind)?, body))
}

/// A caller's trunks and their roles.
pub struct Attachment {
    pub trunks: Endpoint,
    pub admission: AdmissionState,
    /// Measures the other party's media. `Attach` reports it.
    pub meter: Meter,
    /// The token's.
    pub media_deadline: Deadline,
    pub nearest_site: NearestSite,
    pub spares: Spares,
    /// The encoded [`Greeting`] for its hellos.
    greeting: Vec<u8>,
    voucher: Option<Voucher>,
    /// The relays that the credential names, in its order, and then any that an edge has named.
    candidates: Vec<Edge>,
    /// Those that a new credential would name, if an edge has listed them.
    listed: Vec<wire::RelayId>,
    /// The edge in use and its standby, as indexes into `candidates`. Both have a session.
    active: Option<usize>,
    standby: Option<usize>,
    /// When the standby last reported that the edge is failing.
    reported: Instant,
    /// Since when another relay has been answering while the edge has not.
    overtaken: Option<Instant>,
    /// Relays at two sites have been silent together, which most likely means that the caller's own network stalled.
    has_stalled: bool,
    /// Until this time a silent relay is assumed to be slow, rather than dead.
    tolerant_until: Instant,
    /// Until this time the home site is known to have no place for the call.
    stays_away_until: Instant,
    /// Until when the edge wants the caller to go home without the usual wait.
    sent_home_until: Instant,
    /// The relay that the edge has asked us to move to.
    recommended: Option<usize>,
    /// This caller's random number from 0 to 1, used as timer jitter so that callers do not all act at once.
    jitter: f64,
    /// The RTT to the last edge at the home site.
    last_mile: Option<BaseRtt>,
    held_video: Option<HeldVideo>,
    /// The count of video packets dropped for lack of uplink bandwidth.
    video_dropped: u64,
    need: Need,
    rounds: Backoff,
    /// When the caller last lost contact with every relay.
    stranded: Instant,
    probed: Instant,
    /// When audio was last copied to another site.
    copied: Instant,
    /// When the caller may next leave an edge because of packet loss.
    loss_move_backoff: Backoff,
    review_at: Instant,
    introductions: Option<Introductions>,
}

impl Attachment {
    /// Dials the credential's first two edges.
    pub fn new(
        now: Instant,
        credential: &Credential,
        trunks: Endpoint,
        admission: AdmissionState,
        hearsay: Hearsay,
    ) -> Self {
        let mut attachment = Self {
            trunks,
            jitter: f64::from(admission.epoch.incarnation) / f64::from(u32::MAX),
            nearest_site: NearestSite::new(now, &credential.edges, admission.epoch.incarnation),
            spares: Spares::new(&credential.spares, !admission.epoch.incarnation),
            admission,
            meter: Meter::default(),
            media_deadline: Deadline::USUAL,
            greeting: credential.token.clone().into_bytes(),
            voucher: None,
            candidates: Edge::all(&credential.edges),
            listed: Vec::new(),
            active: None,
            standby: None,
            reported: Instant::default(),
            overtaken: None,
            has_stalled: false,
            tolerant_until: Instant::default(),
            stays_away_until: Instant::default(),
            sent_home_until: Instant::default(),
            recommended: None,
            last_mile: None,
            held_video: None,
            video_dropped: 0,
            need: Need::Anything,
            rounds: Backoff::default(),
            stranded: now,
            probed: now,
            copied: Instant::default(),
            loss_move_backoff: Backoff::default(),
            review_at: now,
            introductions: None,
        };
        attachment.recall(now, hearsay);
        attachment.dial_home(now);
        attachment
    }

    fn dial_home(&mut self, now: Instant) {
        (0..2).for_each(|_| self.dial_first(now, |_| true));
        self.dialled(now);
    }

    /// Handles a datagram that may answer a ping, and starts afresh if it shows that another site is nearer.
    pub fn handle_pong(&mut self, now: Instant, datagram: &[u8]) {
        if self.spares.handle_datagram(datagram) {
            self.review_at = now;
        }
        let Some(sites) = self.nearest_site.handle_datagram(now, datagram) else { return };
        if self.admission.has_asked() {
            return;
        }
        self.leave(now);
        let hearsay = self.hearsay();
        self.candidates.iter_mut().for_each(|edge| edge.hint.set_addresses(edge.own));
        let mut hints: Vec<_> =
            self.candidates.iter().filter(|edge| !edge.is_hearsay).map(|edge| edge.hint.clone()).collect();
        hints.sort_by_key(|hint| sites.iter().position(|&site| site == hint.id.site));
        self.candidates = Edge::all(&hints);
        self.recall(now, hearsay);
        Greeting::add_home(&mut self.greeting, sites[0]);
        self.dial_home(now);
    }

    /// Whether there is an edge that answers, and knows that it is the edge.
    pub fn is_online(&self) -> bool {
        self.active.is_some_and(|index| self.session(index).health < Health::Silent)
            && self.admission.is_attached()
    }

    /// Whether the edge has acknowledged a datagram sent at or after `time`.
    pub fn has_confirmed(&self, time: Instant) -> bool {
        self.edge_quality().is_some_and(|quality| quality.confirmed >= time)
    }

    /// The measurements of the trunk to the edge.
    pub fn edge_quality(&self) -> Option<trunk::Quality> {
        self.quality(self.active?)
    }

    #[inline]
    pub fn prefetch(&self, pass: Pass) {
        self.trunks.prefetch(pass);
        self.active.inspect(|&index| pass.fetch(&self.candidates[index].session));
    }

    /// Sends a payload through the edge. Without one it is lost, like any other packet.
    pub fn send(&mut self, now: Instant, sent_at: Instant, kind: Kind, body: &[u8]) {
        if let Some(index) = self.active {
            if kind == Kind::Audio {
                self.copy_abroad(now, sent_at, body);
            }
            self.send_to(now, index, sent_at, kind, body);
        }
    }

    /// Whether any video is queued for the uplink.
    pub fn is_video_waiting(&self) -> bool {
        self.active.is_some_and(|index| self.trunks.is_video_waiting(self.session(index).id))
    }

    /// Releases the call's reservation, but stays attached.
    pub fn hang_up(&mut self, now: Instant) {
        self.admission.hung_up = true;
        self.admission.start_epoch(now);
    }

    /// Closes the trunk to every relay.
    pub fn leave(&mut self, now: Instant) {
        (0..self.candidates.len()).for_each(|index| self.drop_session(now, index, false));
    }

    /// Handles a signal from a relay. One that is for call control is returned.
    pub fn handle_signal(
        &mut self,
        now: Instant,
        from: Peer,
        down: Down,
        events: &mut Events,
    ) -> Option<Down> {
        let Peer::Access(id) = from else { return None };
        // The signal may have come in the datagram that completed the handshake.
        self.handle_trunk_events(now);
        let index = self.index_of(id)?;
        let from_edge = self.active == Some(index);
        match down {
            Down::Mail(_) | Down::Rivals { .. } => return Some(down),
            Down::Status { epoch, revision, state } if from_edge => {
                self.handle_status(now, index, (epoch, revision), state, events);
            }
            Down::Status { .. } => {
                self.tell(now, index, &Up::StandBy { epoch: self.admission.epoch, wants_room: None })
            }
            Down::Detached if from_edge => self.admission.detached(now),
            Down::Detached => {}
            Down::Joined(proof) if from_edge => self.admission.joined = Some(proof),
            Down::NoRoom => self.handle_no_room(now, index),
            Down::Elsewhere => self.note_rejection(now, index, Reason::Unreachable),
            Down::Prefer(sibling) if from_edge => self.prefer(now, sibling),
            Down::FallbackSite(site) if from_edge => self.fall_back_to(now, site),
            Down::Away { link } => {
                self.session_mut(index).link = Some(link);
                self.describe_path(now, index);
            }
            Down::Failing(relay)
                if self.active.is_some_and(|index| self.candidates[index].hint.id == relay) =>
            {
                self.handle_report(now);
            }
            Down::Isolated(isolation) => self.handle_isolation(now, index, isolation),
            Down::Resized { relay, port } if from_edge => self.change_port(now, relay, port),
            Down::Rekeyed { relay, key } if from_edge => self.change_key(now, relay, key),
            Down::Edges(list) if from_edge => self.handle_list(now, list),
            Down::Vouched(voucher) if from_edge => self.voucher = Some(voucher),
            Down::StayAway(stays) if from_edge => {
                self.stays_away_until = if stays { now + STAY_AWAY_FOR } else { now };
            }
            Down::GoHome if from_edge => self.sent_home_until = now + STAY_AWAY_FOR,
            Down::Prefer(_)
            | Down::GoHome
            | Down::Joined(_)
            | Down::FallbackSite(_)
            | Down::Failing(_)
            | Down::Resized { .. }
            | Down::Rekeyed { .. }
            | Down::Edges(_)
            | Down::Vouched(_)
            | Down::StayAway(_) => {}
        }
        self.review_at = now;
        None
    }

    /// Acts on what the trunks have reported, and on the timers.
    pub fn advance(&mut self, now: Instant) {
        self.handle_trunk_events(now);
        self.finish_replay(now);
        if now >= self.review_at || self.is_edge_overdue(now) {
            self.weigh_answers(now);
            self.choose(now);
            self.judge_rejections(now);
            self.tend_sessions(now);
            self.tend_spares(now);
            self.set_idle_probes(now);
            self.appoint_witness(now);
            self.probe_witnesses(now);
            self.probe_escape(now);
            self.review_at = now + self.next_review(now);
        }
        let dropped = self.trunks.expired(TrafficClass::Video);
        let dropped = dropped - std::mem::replace(&mut self.video_dropped, dropped);
        // Video also expires in an outage, however little is sent.
        if self.admission.uplink.is_some() && self.is_online() {
            self.admission.video.note_over_rate(self.admission.cost.packets_in(dropped) as u32);
        }
        self.admission.uplink = self.active.and_then(|index| self.trunks.video_limit(self.session(index).id));
        self.send_attach(now);
    }

    pub fn deadline(&self) -> Instant {
        let admission = self.active.map_or(Instant::NEVER, |_| self.admission.deadline());
        let replay = self.held_video.as_ref().map_or(Instant::NEVER, |held| held.due);
        self.review_at
            .min(admission)
            .min(replay)
            .min(self.nearest_site.deadline())
            .min(self.spares.deadline())
    }

    /// Notes what the trunks have reported. Whatever follows from it is left to [`Self::advance`].
    pub fn handle_trunk_events(&mut self, now: Instant) {
        while let Some(event) = self.trunks.poll_event() {
            let (id, health) = match event {
                trunk::Event::Health(Peer::Access(id), health) => (id, Some(health)),
                trunk::Event::Closed(id) => (id, None),
                _ => continue,
            };
            let Some(index) = self.index_of(id) else { continue };
            // The relays have held their roles until now, however long ago the last review was.
            let fallback = self.fallback().filter(|&index| self.candidates[index].session.is_some());
            for role in [self.active, self.standby, fallback].into_iter().flatten() {
                self.session_mut(role).needed = now;
            }
            match health {
                Some(health) => self.handle_health(now, index, health),
                None => self.handle_closed(now, index),
            }
            self.review_at = now;
        }
    }

    fn handle_closed(&mut self, now: Instant, index: usize) {
        let was_connected = self.candidates[index].is_connected();
        self.drop_session(now, index, !was_connected);
        // A relay that has lost our session has restarted, and may be the only one that works.
        if was_connected && self.need == Need::Anything {
            self.rounds.at = now;
        }
    }

    /// Tells a trunk the known RTTs of its path, unless it crosses a link that its relay has not yet reported.
    fn describe_path(&mut self, now: Instant, index: usize) {
        let Session { id, link, .. } = *self.session(index);
        if let Some(link) = link.or((self.candidates[index].distance == 0).then(BaseRtt::default)) {
            self.trunks.describe_path(now, id, link, self.last_mile);
        }
    }

    fn handle_health(&mut self, now: Instant, index: usize, health: Health) {
        let site = self.candidates[index].hint.id.site;
        let is_silent = |edge: &Edge| edge.session.as_ref().is_some_and(|it| it.health == Health::Silent);
        self.has_stalled |= health == Health::Silent
            && self.candidates.iter().any(|it| it.hint.id.site != site && is_silent(it));
        if health <= Health::Lossy && self.session(index).health == Health::Silent {
            self.note_return(now, index);
        }
        let session = self.session_mut(index);
        let returned = session.health > Health::Lossy && health <= Health::Lossy;
        (session.health, session.since) = (health, now);
        if returned {
            (session.connected, session.needed) = (session.connected.or(Some(now)), now);
            self.candidates[index].hint.key = self.session(index).key;
            self.candidates[index].own = self.candidates[index].hint.addresses();
            self.candidates[index].dials = 0;
            self.introduce(now, index, false);
            if self.active == Some(index) {
                self.admission.hurry(now);
            } else if self.session(index).attached {
                self.tell(now, index, &Up::StandBy { epoch: self.admission.epoch, wants_room: None });
            }
        }
    }

    fn next_review(&self, now: Instant) -> Span {
        if self.active.is_none() {
            let choosing = !self.admission.has_asked() && self.need < Need::Anything;
            return if choosing { QUICK_REVIEW } else { REVIEW };
        }
        let waits = |(edge, standby)| self.waits_for_videos_sake(now, edge, standby);
        if self.is_edge_in_doubt()
            || self.is_edge_overdue(now)
            || self.active.zip(self.standby).is_some_and(waits)
        {
            return QUICK_REVIEW;
        }
        // A fallback that is down needs a review only when its next dial is to begin or end.
        let missing = self.fallback().filter(|&index| !self.candidates[index].is_connected());
        let roles = [self.active, self.standby, self.fallback().xor(missing)].iter().flatten().count();
        let others = (0..self.candidates.len()).filter(|&index| Some(index) != missing);
        let mut connected = others.map(|index| &self.candidates[index]).filter(|edge| edge.session.is_some());
        let calm = self.need == Need::Nothing
            && self.active.is_some_and(|index| self.candidates[index].preference() == (0, 0))
            && connected.clone().count() == roles
            && connected
                .all(|edge| edge.fitness(now) == Fitness::Fit && edge.isolation(now) == Isolation::None);
        let next_dial = missing.map_or(Instant::NEVER, |index| self.dial_deadline(index));
        if calm { (next_dial - now).clamp(REVIEW, CALM_REVIEW) } else { REVIEW }
    }

    fn tell(&mut self, now: Instant, index: usize, up: &Up) {
        if self.candidates[index].session.is_some() {
            self.send_to(now, index, now, Kind::Signal, &wire::encode(up));
        }
    }

    fn send_to(&mut self, now: Instant, index: usize, sent_at: Instant, kind: Kind, body: &[u8]) {
        self.send_until(
            now,
            index,
            (sent_at, sent_at + USEFUL_FOR + self.media_deadline.extra()),
            kind,
            body,
        );
    }

    fn send_until(
        &mut self,
        now: Instant,
        index: usize,
        (sent_at, deadline): (Instant, Instant),
        kind: Kind,
        body: &[u8],
    ) {
        let payload = Payload {
            sent_at: sent_at.into(),
            deadline,
            class: kind.class(),
            flow: 0,
            content: trunk::Content::of(kind),
            head: &[kind as u8],
            body,
        };
        self.trunks.send(now, Peer::Access(self.session(index).id), payload);
    }

    fn index_of(&self, id: AccessId) -> Option<usize> {
        self.candidates.iter().position(|edge| edge.session.as_ref().is_some_and(|session| session.id == id))
    }

    fn session(&self, index: usize) -> &Session {
        self.candidates[index].session.as_ref().expect("only a relay with a session is given a role")
    }

    fn session_mut(&mut self, index: usize) -> &mut Session {
        self.candidates[index].session.as_mut().expect("only a relay with a session is given a role")
    }
}
