//! A pair: one local allocation and one other allocation of the fleet, and the way of each packet between them.
//!
//! ICE tries many pairs to use one. So its checks go by [post](super::post), and reserve nothing. The first other packet
//! opens a [`call`], for audio alone. The plain start of a DTLS handshake goes by post too, which hides most of the wait for
//! admission. All that is encrypted waits, so no handshake finishes on a call that is refused.

mod call;
mod far_end;
mod handover;

use std::collections::VecDeque;
use std::mem::offset_of;
use std::net::SocketAddr;

use party::{Media, Shaped};
use rand::Rng;
use rtp::{Classifier, Handshake};
use wire::embedded::{self, Envelope, ToEdge};
use wire::prefetch::Pass;
use wire::{CallId, Claims, Instant, Kind, Leg, Party, RelayId, Span};

use self::call::Call;
use super::choice::{Check, Sites};
use super::framing::{self, Deframed, Deframer, Framer};
use super::hello::Meant;
use super::last_mile::LastMile;
use super::post::Author;
use super::usage::{Side, is_plain_handshake};
use super::{Context, Dated, Far, Near, Packet, SharedState, Verdict};
use crate::room::Gate;
use crate::users::{ASSURED_CHECKS, CallQuotas, Permit};

/// The most packets and bytes that wait for admission: no more than an edge then accepts in one burst. A call that
/// begins with video may keep two key frames more.
const MOST_WAITING: (usize, usize) = (64, 24_000);

/// The same once the call is admitted: a large key frame.
const MOST_WAITING_IN_CALL: (usize, usize) = (256, 300_000);

/// A held packet is dated by the next of its stream after the client's answer. That is overdue this long after an RTT.
const NEXT_PACKET: Span = Span::from_millis(50);

/// A little more than the time between two packets of audio.
const ABOUT_TO_RING: Span = Span::from_millis(30);

/// A packet from the client that waits for admission, for its video's reservation, or to be dated.
struct Waiting {
    /// The earliest that it was sent. Until it `is_dated`, that takes no account of a queue.
    sent_at: Instant,
    is_dated: bool,
    kind: Kind,
    payload: Vec<u8>,
}

/// The fields are in the order in which packets need them, so that little has to be fetched.
#[repr(C)]
pub struct Pair {
    // For packets from the client.
    waiting: VecDeque<Waiting>,
    /// Its unit of the local user's quota, held from that user's first use until the call ends.
    permit: Option<Permit>,
    framer: Framer,
    /// When it is due for all but its last mile.
    own_alarm: Instant,

    // For both directions.
    /// When [`Self::review`] is next due.
    pub alarm: Instant,
    call: Option<Box<Call>>,
    /// Its allocation has ended, and its call is kept until then for another pair to take over.
    kept_until: Option<Instant>,
    pub far: Far,
    /// The far server has sent a hello.
    has_had_hello: bool,
    /// Its latest call was refused. Until one is admitted nothing goes by post, so that ICE finds the pair broken.
    is_refused: bool,
    pub leg: Leg,
    /// The far end's relay, and what that has said of itself by post.
    far_end: Option<(RelayId, Author)>,
    handshake: Handshake,
    pub last_mile: LastMile,

    // Only the start of each is needed: by packets to the client, and by those from it.
    deframer: Deframer,
    classifier: Classifier,

    pub near: Near,
    /// The sites of all its allocation's peers.
    pub far_sites: Sites,
    /// Which allocation at the far address it is for, so that a client that keeps sending can't reach the port's next owner.
    meant: Meant,
    /// The session of its client's latest check, and the priority in that.
    session: Option<u64>,
    priority: u32,
    /// Its peer's latest check that came by post, and when the first of that session did.
    pub far_check: Option<(Check, Instant)>,
    /// What became of the latest attempt. A pair that was once admitted stays so, since later requests are refreshes.
    verdict: Verdict,
    /// Whether its client's checks and answers pass.
    gate: Gate,
    not_before: Instant,
}

impl Pair {
    /// Both servers derive the call's name from the two addresses, so they need no prior contact.
    pub fn new(now: Instant, shared: &mut SharedState, near: Near, far: Far) -> Self {
        let (own, peer) = (SocketAddr::new(shared.hellos.own, near.port), far.address);
        let call = CallId::named(&format!("{}{}/{}", Claims::FLEET_CALLS, own.min(peer), own.max(peer)));
        Self {
            near,
            far,
            far_sites: Sites::default(),
            leg: Leg { call, party: if own < peer { Party::A } else { Party::B } },
            alarm: Instant::NEVER,
            own_alarm: Instant::NEVER,
            call: None,
            meant: Meant::MadeBy(now),
            far_end: None,
            has_had_hello: false,
            session: None,
            priority: 0,
            far_check: None,
            verdict: Verdict::Pending,
            is_refused: false,
            gate: Gate::default(),
            not_before: Instant(0),
            kept_until: None,
            permit: None,
            waiting: VecDeque::new(),
            classifier: Classifier::default(),
            handshake: Handshake::default(),
            last_mile: LastMile::new(
                now,
                near.round_trip,
                near.terms.deadline.max_age(),
                shared.random.random(),
            ),
            framer: Framer::new(shared.random.random()),
            deframer: Deframer::default(),
        }
    }

    pub fn verdict(&self) -> Verdict {
        self.verdict
    }

    pub fn is_deciding(&self) -> bool {
        self.call.is_some() && self.far_end.is_some()
    }

    pub fn is_idle(&self) -> bool {
        self.alarm == Instant::NEVER
    }

    /// Whether its allocation and its call have both ended.
    pub fn is_over(&self) -> bool {
        self.kept_until.is_some() && self.call.is_none()
    }

    /// Whether ICE may be using it.
    pub fn has_worked(&self) -> bool {
        self.call.is_some() || self.last_mile.has_passed_check()
    }

    pub fn has_video(&self) -> bool {
        self.call.as_ref().is_some_and(|call| call.video.request().video.is_some())
    }

    pub fn is_admitted(&self) -> bool {
        self.call.as_ref().is_some_and(|call| call.is_admitted)
    }

    fn max_age(&self) -> wire::Span {
        self.last_mile.max_age
    }

    /// Takes a packet from the client, with what it says if it is a check. Returns a request for the client, if one is due.
    pub fn send(
        &mut self,
        cx: &mut Context,
        (packet, check): (Packet, Option<Check>),
        quotas: CallQuotas,
    ) -> Option<Vec<u8>> {
        let is_echo = self.last_mile.on_echo(cx.now, packet.payload);
        let request = if is_echo { None } else { self.date_and_pass_on(cx, (packet, check), quotas) };
        if self.call.is_none() {
            self.last_mile.end_call();
        }
        // Each packet puts off the question that would follow a stop. The alarm follows only when it is about to ring.
        let due = self.own_alarm.min(self.last_mile.deadline());
        if due < self.alarm || self.alarm < cx.now + ABOUT_TO_RING {
            self.alarm = due;
        }
        request
    }

    /// Has it reviewed by this `time`.
    fn review_by(&mut self, time: Instant) {
        (self.alarm, self.own_alarm) = (self.alarm.min(time), self.own_alarm.min(time));
    }

    /// Notes a `packet` from the client that there is no time for. Returns false if that must be read, since it opens a call.
    pub fn shed(&mut self, now: Instant, packet: &[u8]) -> bool {
        if self.is_admitted() {
            self.last_mile.on_shed(now, packet);
            self.note_use(now, Side::Near, packet);
        }
        self.is_admitted()
    }

    fn date_and_pass_on(
        &mut self,
        cx: &mut Context,
        (Packet { sent_at, payload }, check): (Packet, Option<Check>),
        quotas: CallQuotas,
    ) -> Option<Vec<u8>> {
        let Some(arrived) = self.last_mile.arrival(cx.now, sent_at, payload) else {
            cx.counters.late_dropped += 1;
            self.note_use(cx.now, Side::Near, payload);
            return None;
        };
        self.handshake.on_sent(payload);
        let kind = self.classifier.classify(cx.now, payload);
        let (sent_at, is_dated, request) = match self.last_mile.doubt(cx.now, payload) {
            Some(request) => (arrived - self.last_mile.least(), false, request),
            None => {
                let (sent_at, is_in_doubt) = self.last_mile.on_packet(cx.now, arrived, payload, kind);
                // A wait may be this lane's own, and to ask every client about it would add half to its work.
                let request = self.last_mile.ask(cx.now, is_in_doubt && !cx.shared.is_overloaded);
                if self.waiting.iter().any(|it| !it.is_dated) {
                    self.date_waiting(cx, sent_at, payload);
                }
                (sent_at, true, request)
            }
        };
        if self.classifier.is_surplus_resend(cx.now, payload) {
            cx.counters.duplicates_dropped += 1;
        } else if cx.now - sent_at >= self.max_age() {
            cx.counters.late_dropped += 1;
        } else {
            if let Some(check) = check {
                (self.session, self.priority) = (Some(check.session), check.priority);
            }
            self.pass_on(cx, (sent_at, is_dated), kind, payload, quotas);
        }
        self.note_use(cx.now, Side::Near, payload);
        request
    }

    fn note_use(&mut self, now: Instant, from: Side, payload: &[u8]) {
        self.call.iter_mut().for_each(|call| call.usage.on_packet(now, from, payload));
    }

    fn pass_on(
        &mut self,
        cx: &mut Context,
        (sent_at, is_dated): (Instant, bool),
        kind: Kind,
        payload: &[u8],
        quotas: CallQuotas,
    ) {
        // What comes faster than speech counts as video, whatever it looks like.
        let may_post = kind == Kind::Audio && !self.is_refused && !self.is_far_end_without_posts();
        let is_stun = rtp::is_stun(payload);
        if may_post && is_stun {
            if self.is_refused_elsewhere(cx) || !self.finds_room(cx, payload, quotas) {
                return cx.counters.unadmitted += 1;
            }
        } else {
            let is_within_quota = self.acquire(cx, quotas)
                && (kind != Kind::Video
                    || self.call.as_mut().is_none_or(|it| it.video.acquire(cx.now, quotas.video)));
            if !is_within_quota {
                return cx.counters.over_quota += 1;
            }
        }
        if !is_stun {
            self.claim(cx, payload);
        }
        let is_assured = may_post && is_stun && self.assures_check(cx.now, payload.len());
        let starts_handshake =
            || self.call.is_some() && self.far_end.is_some() && is_plain_handshake(payload);
        if is_assured {
            self.send_by_post(cx, payload, true);
        } else if self.is_admitted() && is_dated {
            self.forward(cx, sent_at, kind, payload);
        } else if may_post && (is_stun || starts_handshake()) {
            self.send_by_post(cx, payload, is_stun && quotas.assures_check(cx.now, payload.len()));
        } else {
            self.wait(cx, Waiting { sent_at, is_dated, kind, payload: payload.into() });
        }
    }

    /// Whether this relay has [room](crate::room) for its call. A user who has a call here may be moving that to this pair.
    fn finds_room(&mut self, cx: &Context, packet: &[u8], quotas: CallQuotas) -> bool {
        let (owner, video) = (self.near.owner, self.near.terms.video.unwrap_or_default());
        let has_room = || {
            self.call.is_some()
                || quotas.has_call()
                || cx.shared.commons.room.lock().hold(cx.now, owner, video)
        };
        let check = super::is_check(packet).then(|| packet[8..].first_chunk().copied()).flatten();
        self.gate.passes(cx.now, check, has_room)
    }

    /// Whether an admitted call's check of so many `bytes` goes by post, ahead of best effort. In the call it would be dropped
    /// with the media while a lane is overloaded. ICE would then check all its pairs, and leave this one.
    fn assures_check(&mut self, now: Instant, bytes: usize) -> bool {
        let call = self.call.as_mut().filter(|it| it.is_admitted && self.far_end.is_some());
        call.is_some_and(|it| it.checks.take(now, bytes, ASSURED_CHECKS.0, ASSURED_CHECKS.1))
    }

    fn forward(&mut self, cx: &mut Context, sent_at: Instant, kind: Kind, payload: &[u8]) {
        if let Some(call) = self.call.as_mut().filter(|_| kind == Kind::Video) {
            let is_behind = self.waiting.back().is_some_and(|it| it.is_dated);
            if call.video.must_wait(cx.now, payload.len(), is_behind) {
                return self.wait(cx, Waiting { sent_at, is_dated: true, kind, payload: payload.into() });
            }
            let (has_asked, is_refused) = (call.video.on_packet(cx.now, payload), call.video.is_refused());
            if has_asked {
                self.attach(cx, false);
            }
            if is_refused {
                return cx.counters.unadmitted += 1;
            }
        }
        if let Some(shaper) = self.call.as_mut().and_then(|it| it.video.shaper.as_mut()) {
            let media =
                Media { leg: self.leg, flow: 0, kind, sent: sent_at, is_excess: false, is_unreserved: false };
            match shaper.offer(cx.now, media, payload, false) {
                Shaped::Pass => {}
                Shaped::Held => {
                    let due = shaper.deadline();
                    return self.review_by(due);
                }
                Shaped::Excess | Shaped::Dropped => return cx.counters.policed += 1,
            }
        }
        cx.counters.sent_overlay += 1;
        self.write(cx, sent_at, kind, payload);
    }

    /// Sends what has waited long enough in the shaper, and says when more has.
    fn release_shaped(&mut self, cx: &mut Context) -> Instant {
        while let Some((media, payload)) =
            self.call.as_mut().and_then(|it| it.video.shaper.as_mut()?.release(cx.now))
        {
            cx.counters.sent_overlay += 1;
            self.write(cx, media.sent, media.kind, &payload);
        }
        self.call.as_mut().map_or(Instant::NEVER, |it| it.video.shaper_deadline())
    }

    fn wait(&mut self, cx: &mut Context, packet: Waiting) {
        self.review_by(packet.sent_at + self.max_age());
        self.waiting.push_back(packet);
        self.review_by(self.dating_overdue(cx.now));
        let (packets, bytes) = match self.near.terms.video.filter(|it| it.is_some()) {
            _ if self.is_admitted() => MOST_WAITING_IN_CALL,
            Some(video) => (
                MOST_WAITING_IN_CALL.0,
                MOST_WAITING_IN_CALL.1.min(MOST_WAITING.1 + video.key_frame_bits() as usize / 4),
            ),
            None => MOST_WAITING,
        };
        while self.waiting.len() > packets
            || self.waiting.iter().map(|it| it.payload.len()).sum::<usize>() > bytes
        {
            self.waiting.pop_front();
            cx.counters.unadmitted += 1;
        }
    }

    /// Dates the packets that wait by a later `packet` of their stream, which was sent then.
    fn date_waiting(&mut self, cx: &mut Context, sent_at: Instant, packet: &[u8]) {
        let mut has_dated = false;
        for waiting in self.waiting.iter_mut().filter(|it| !it.is_dated) {
            if let Some(lead) = self.last_mile.time_between(&waiting.payload, packet) {
                (waiting.sent_at, waiting.is_dated) = (waiting.sent_at.min(sent_at - lead), true);
                has_dated = true;
            }
        }
        if has_dated {
            self.forward_waiting(cx);
        }
    }

    /// When the packets that wait to be dated are given the earliest time at which they can have been sent. Their client may have
    /// gone on to another pair. It is never if that time leaves them less than a quarter of their life.
    fn dating_overdue(&self, now: Instant) -> Instant {
        let first = self.waiting.iter().find(|it| !it.is_dated);
        let due = first.map(|it| it.sent_at + self.last_mile.least() * 2 + NEXT_PACKET);
        let latest = self.last_mile.first_sent_after + self.max_age() * 3 / 4;
        due.filter(|&due| due.max(now) < latest).unwrap_or(Instant::NEVER)
    }

    /// Dates them so if that is due, and otherwise says when it is.
    fn date_overdue(&mut self, cx: &mut Context) -> Instant {
        let due = self.dating_overdue(cx.now);
        if cx.now < due {
            return due;
        }
        for waiting in self.waiting.iter_mut().filter(|it| !it.is_dated) {
            (waiting.sent_at, waiting.is_dated) =
                (waiting.sent_at.min(self.last_mile.first_sent_after), true);
        }
        self.forward_waiting(cx);
        Instant::NEVER
    }

    /// Forwards the packets that need wait no longer.
    fn forward_waiting(&mut self, cx: &mut Context) {
        if !self.is_admitted() {
            return;
        }
        for packet in std::mem::take(&mut self.waiting) {
            match packet.is_dated {
                true if cx.now - packet.sent_at >= self.max_age() => cx.counters.late_dropped += 1,
                true => self.forward(cx, packet.sent_at, packet.kind, &packet.payload),
                false => self.waiting.push_back(packet),
            }
        }
    }

    #[inline(always)]
    pub fn prefetch(&self, pass: Pass) -> Option<()> {
        let last_mile = offset_of!(Self, last_mile);
        if pass.receives() {
            pass.fetch_part(self, 0..last_mile + LastMile::BYTES_FROM_CLIENT);
            pass.fetch_part(&self.classifier, 0..Classifier::USUAL_BYTES);
        } else {
            pass.fetch_part(self, offset_of!(Self, alarm)..last_mile + LastMile::BYTES_TO_CLIENT);
            pass.fetch_part(&self.deframer, 0..Deframer::USUAL_BYTES);
        }
        let pass = pass.deeper()?;
        if pass.receives() {
            self.classifier.prefetch(pass);
            self.last_mile.prefetch(pass);
        }
        self.call.as_deref()?.prefetch(pass)
    }

    /// Takes a packet from the edge, and returns the payload for the client if that is what it brought.
    pub fn on_packet<'a>(
        &mut self,
        cx: &mut Context,
        (arrived, packet): (Instant, embedded::Packet),
        body: &'a [u8],
    ) -> Option<Dated<'a>> {
        let is_late = cx.now - packet.sent_at > self.max_age();
        let call = self.call.as_mut()?;
        if is_late {
            cx.counters.late_dropped += u64::from(packet.kind.is_media());
            return None;
        }
        (call.heard, call.next_invitation) = (cx.now, Instant::NEVER);
        if packet.kind.is_media() && !self.has_right_to(cx, arrived, packet, body) {
            return None;
        }
        match self.deframer.deframe(packet.kind, body) {
            Deframed::Payload(payload) if packet.kind.is_media() => {
                return Some((self.hand_over(cx, packet.sent_at, &payload)?, payload));
            }
            Deframed::Payload(note) => self.on_note(cx, &note),
            Deframed::Duplicate => cx.counters.duplicates_dropped += 1,
            Deframed::Piece => {}
        }
        None
    }

    /// Takes a `payload` for the client that was sent then. Unless it is late or a copy, returns the time by which it expires.
    pub fn hand_over(&mut self, cx: &mut Context, sent_at: Instant, payload: &[u8]) -> Option<Instant> {
        self.note_use(cx.now, Side::Far, payload);
        let far = self.far_end.map_or(Span::ZERO, |(_, it)| it.last_mile);
        let Some(sent_at) = self.last_mile.on_delivery(cx.now, (sent_at, far), payload) else {
            cx.counters.late_dropped += 1;
            return None;
        };
        let is_copy = self.handshake.is_copy(payload)
            || self.call.as_mut().is_some_and(|call| call.handed.is_copy(cx.now, payload));
        cx.counters.duplicates_dropped += u64::from(is_copy);
        (!is_copy).then_some(sent_at)
    }

    fn write(&mut self, cx: &mut Context, sent_at: Instant, kind: Kind, payload: &[u8]) {
        let (packet, outbox) = (
            embedded::Packet { leg: self.leg, kind, sent_at, error: wire::Span::ZERO },
            cx.shared.outbox(self.leg),
        );
        self.framer
            .frame(kind, payload, framing::PIECE)
            .for_each(|(head, piece)| outbox.send(packet, &head, piece));
    }

    fn tell_edge(&self, cx: &mut Context, message: ToEdge) {
        let envelope = Envelope { worker: cx.shared.worker, leg: self.leg, message };
        cx.shared.outbox(self.leg).tell(envelope);
    }
}
