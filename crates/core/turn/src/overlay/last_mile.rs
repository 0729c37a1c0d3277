//! How a TURN client is asked for what its [last mile](party::LastMile) needs. Admission and every packet's age both ask here.
//!
//! TURN has no exchange that the server can begin, so the RTT is known from the best of these that the client gives:
//!
//! | evidence | from | |
//! |---|---|---|
//! | echoes of challenges | browsers, libwebrtc, libnice, aiortc | An ICE agent must reject an unsigned Binding request from its peer, and that error comes back through this server |
//! | [answers to its peer's checks](super::peer_checks) | any other client of ICE | |
//! | a new nonce | any client | Only the answer to a request can bring one, and requests may be minutes apart |
//!
//! A client with a format of its own shows no sending times. But a packet that follows an echo was sent after that
//! echo's challenge. So such a client is challenged all the time. So is any other while it sends no RTP, since only a
//! missing echo can then show that its reports, or its data channel, have met a stall.

use std::mem::offset_of;
use std::ops::RangeInclusive;

use party::{ClockReading, Habits, Pairing};
use rtp::age::{NOTABLE, PAUSE, STOPPED, Stalls, Uplink};
use rtp::{Challenge, Protocol};
use wire::prefetch::Pass;
use wire::reception::Echoes;
use wire::{Instant, Kind, LIFETIME, MAX_AGE, Span};

use super::first_packets::FirstPackets;
use super::peer_checks::{PeerChecks, is_check};

/// The interval between challenges while there seems to be a queue or samples are lacking, and otherwise.
const INTERVALS: (Span, Span) = (Span::from_millis(80), Span::from_secs(2));

/// A client that has answered none of so many is challenged only at the longer interval. It may have lost them all.
const MOST_UNANSWERED: u8 = 12;

/// A client is silenced once all its packets have been late for this long, with no answer and no sign of catching up.
const LONGEST_UNHEARD: Span = Span::from_secs(10);

/// The fields are in the order in which packets need them, so that little has to be fetched.
#[repr(C)]
pub struct LastMile {
    // For both directions.
    /// The age at which a packet is late.
    pub max_age: Span,
    summary: Summary,
    stalls: Stalls,
    is_ice: bool,
    has_answered_check: bool,
    /// A check of its own has been answered.
    has_succeeded: bool,
    /// It has answered one of its peer's with success.
    has_accepted: bool,
    has_sent_data: bool,
    /// This call has had a packet that is neither STUN, DTLS nor RTP.
    has_own_format: bool,
    peer_checks: PeerChecks,

    // For packets from the client.
    /// The RTT that its allocation's nonce has shown.
    by_nonce: Span,
    /// When its last packet of RTP came.
    last_rtp: Instant,
    /// How many challenges it has been sent, and when the last was.
    challenges: (u8, Instant),
    first_packets: FirstPackets,
    /// None of those was sent before this.
    pub first_sent_after: Instant,
    /// When the latest challenge that has been answered since a packet of its own format was sent.
    answered: Option<Instant>,
    /// When this call had its first data from the client.
    data_since: Option<Instant>,
    /// Until then it is asked with its peer's checks though no packet comes, since its frames seem to have waited.
    polled_until: Instant,
    /// When it is asked once, since its RTP has stopped, or since it has moved here with no clock.
    stop_query: Option<Instant>,
    /// The earliest arrival that the shell gave for the last packet, and when it first gave that.
    stamp: (Instant, Instant),
    unheard: Option<Unheard>,
    /// The wait of its last packet of RTP.
    wait: Span,
    measured: Measured,

    /// How each challenge's identifier begins. It ends in when it was sent, in ms.
    prefix: [u8; 8],
    /// How it has answered since the call's record last took that.
    echoes: Echoes,
}

/// What is known of a client's uplink, as one pair hands it to another.
#[derive(Clone, Default)]
#[repr(C)]
pub struct Measured {
    /// When the latest request that has been answered was sent.
    asked: Instant,
    /// The client has echoed a challenge.
    echoes: bool,
    uplink: Uplink,
    delays: party::LastMile,
}

/// What a client's RTTs come to. Every packet needs this, and it changes only with an answer or a nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Summary {
    /// The RTT with no queue. All of it counts in a packet's age, since one direction may be much the slower.
    least: Span,
    /// The present RTT. It is the least of three, so that one stall is not taken for it.
    round_trip: Span,
    /// The same without what is known to be a wait on the uplink.
    way_down: Span,
    has_answered: bool,
    echoes: bool,
    lacks_samples: bool,
    /// The latest answer met a queue, or all have. Packets may be dropped for it until one shows that it has drained.
    has_queue: bool,
}

impl Summary {
    /// Until there are enough samples of the delays, the RTT `by_nonce` counts too.
    fn of(&Measured { ref delays, echoes, .. }: &Measured, by_nonce: Span) -> Self {
        let (least, lacks_samples) = (delays.least().unwrap_or(by_nonce), delays.lacks_samples());
        let once_sampled = |delay| if lacks_samples { least.min(by_nonce) } else { delay };
        Self {
            least,
            round_trip: once_sampled(delays.round_trip()),
            // The time matters only to a path that crosses a link.
            way_down: once_sampled(delays.downlink_delay(Instant(0), None)),
            has_answered: delays.latest().is_some(),
            echoes,
            lacks_samples,
            has_queue: delays.last_queue() >= NOTABLE || least >= by_nonce + PAUSE,
        }
    }
}

/// A run of packets that were all late.
struct Unheard {
    /// When the last came, and how long the client has been sending them since their age last reached a new low.
    last: Instant,
    length: Span,
    least_age: Span,
}

impl LastMile {
    /// A usual packet in each direction needs only so many of its first bytes.
    pub const BYTES_TO_CLIENT: usize = offset_of!(Self, by_nonce);
    pub const BYTES_FROM_CLIENT: usize = offset_of!(Self, measured.uplink) + Uplink::USUAL_BYTES;

    pub fn new(now: Instant, by_nonce: Span, max_age: Span, prefix: [u8; 8]) -> Self {
        Self {
            by_nonce,
            max_age,
            summary: Summary::of(&Measured::default(), by_nonce),
            prefix,
            is_ice: false,
            has_answered_check: false,
            has_succeeded: false,
            has_accepted: false,
            has_sent_data: false,
            last_rtp: Instant(0),
            challenges: Default::default(),
            echoes: Echoes::default(),
            measured: Measured::default(),
            first_packets: FirstPackets::Awaited(now),
            first_sent_after: Instant(0),
            has_own_format: false,
            answered: None,
            data_since: None,
            peer_checks: PeerChecks::default(),
            polled_until: Instant(0),
            stop_query: None,
            stamp: Default::default(),
            unheard: None,
            wait: Span::ZERO,
            stalls: Stalls::default(),
        }
    }

    /// The RTT with no queue.
    #[inline]
    pub fn least(&self) -> Span {
        self.summary().least
    }

    /// Takes the RTT that its allocation's nonces have shown.
    #[inline]
    pub fn set_by_nonce(&mut self, round_trip: Span) {
        if std::mem::replace(&mut self.by_nonce, round_trip) != round_trip {
            self.summarise();
        }
    }

    #[inline]
    fn summary(&self) -> Summary {
        debug_assert_eq!(self.summary, Summary::of(&self.measured, self.by_nonce));
        self.summary
    }

    /// Must follow any change of the RTTs.
    fn summarise(&mut self) {
        self.summary = Summary::of(&self.measured, self.by_nonce);
    }

    /// Takes any `packet` from the client. Says whether it answers this server, and so goes no further.
    #[inline]
    pub fn on_echo(&mut self, now: Instant, packet: &[u8]) -> bool {
        matches!(packet, [0 | 1, ..]) && self.on_stun(now, packet)
    }

    fn on_stun(&mut self, now: Instant, packet: &[u8]) -> bool {
        self.is_ice |= is_check(packet);
        let Some((head @ [1, ..], &[a, b, c, d, ..])) = packet.split_at_checked(16) else { return false };
        if head[8..] != self.prefix {
            let Some(answer) = self.peer_checks.on_response(now, packet) else { return false };
            self.has_answered_check = true;
            self.has_accepted |= head[1] == 1;
            self.stop_query.take_if(|_| *answer.asked.end() >= self.last_rtp + PAUSE);
            // An agent that is still connecting may put off its answers.
            if self.has_sent_data && !self.measured.echoes {
                self.measured.delays.begin_with(self.by_nonce);
                self.on_round_trip(now, answer.asked);
            }
            return !answer.is_for_peer;
        }
        let (id, delays) = (u32::from_be_bytes([a, b, c, d]), &mut self.measured.delays);
        let sent =
            now - Span::from_millis(millis(now).wrapping_sub(id).cast_signed().try_into().unwrap_or(0));
        self.echoes = self.echoes.then(delays.echoes_with(now, id.into()).unwrap_or_default());
        delays.close(id.into());
        (self.measured.echoes, self.peer_checks, self.polled_until) =
            (true, PeerChecks::default(), Instant(0));
        self.stop_query = None;
        self.on_round_trip(now, sent..=sent);
        self.answered = self.answered.max(self.has_own_format.then_some(sent));
        true
    }

    /// Takes an answer to what the client was `asked` at some time in this range. The RTT changes as little as that allows.
    fn on_round_trip(&mut self, now: Instant, asked: RangeInclusive<Instant>) {
        let (Measured { delays, uplink, .. }, (asked, last)) = (&mut self.measured, asked.into_inner());
        let round_trip = delays.latest().unwrap_or(self.by_nonce).clamp(now - last, now - asked);
        let least = delays.least().unwrap_or(round_trip);
        delays.note_round_trip(now, round_trip);
        delays.compare_with(now, uplink, now - asked, least);
        (self.measured.asked, self.unheard) = (self.measured.asked.max(asked), None);
        self.summarise();
    }

    /// When a `packet` from the client can first have been due at this host, unless that makes it late.
    ///
    /// The shell says that it was not before `earliest`. That stands still for a connection that may have a backlog, until
    /// it is seen to have none. An echo shows as much, and so do timestamps that have kept time.
    pub fn arrival(&mut self, now: Instant, earliest: Instant, packet: &[u8]) -> Option<Instant> {
        if self.stamp.0 != earliest {
            self.stamp = (earliest, now);
        }
        let is_dated = now >= self.stamp.1 + self.max_age && self.measured.uplink.keeps_time(packet);
        let arrived = if is_dated { now } else { earliest.max(self.measured.asked) };
        if now - arrived < self.max_age {
            return Some(arrived);
        }
        self.note_age(now, now - arrived, packet);
        None
    }

    /// If a `packet` can't be dated [until the client has answered](super::first_packets), the request that it is due, if any.
    pub fn doubt(&mut self, now: Instant, packet: &[u8]) -> Option<Option<Vec<u8>>> {
        // What the inherited clock shows is as good as an answer.
        if let Some(wait) = self.measured.uplink.inherited_wait(now, packet) {
            (self.measured.asked, self.first_packets) =
                (now - wait - self.least(), FirstPackets::Answered(now));
        }
        let (&Measured { asked, echoes, ref uplink, .. }, least) = (&self.measured, self.least());
        if let FirstPackets::Awaited(since) = self.first_packets {
            self.first_sent_after = since.max(asked);
        }
        let can_answer = echoes || (self.has_answered_check && !self.peer_checks.is_empty());
        let is_held = !uplink.has_streams()
            && (self.is_ice || uplink.has_inherited())
            && rtp::Header::of(packet).is_some()
            && self.first_packets.holds(now, (asked, least), can_answer);
        self.has_sent_data |= is_held;
        is_held.then(|| self.request(now, true))
    }

    /// How long before a `packet` that has just been dated an `earlier` one was sent, if they are of one stream.
    pub fn time_between(&self, earlier: &[u8], packet: &[u8]) -> Option<Span> {
        self.measured.uplink.time_between(earlier, packet)
    }

    /// The earliest that a `packet` which `arrived` then was sent, and whether it seems to have met a queue.
    pub fn on_packet(
        &mut self,
        now: Instant,
        arrived: Instant,
        packet: &[u8],
        kind: Kind,
    ) -> (Instant, bool) {
        let Summary { least, round_trip, way_down, has_answered, has_queue, .. } = self.summary();
        let protocol = Protocol::of(packet);
        self.data_since = self.data_since.or(is_data(packet).then_some(now));
        if is_data(packet) {
            self.stalls.on_packet(arrived);
        }
        let is_overdue = self
            .heartbeat_after(self.measured.asked)
            .is_some_and(|it| now >= it + least + NOTABLE)
            || (!matches!(protocol, Protocol::Rtp(_)) && self.peer_checks.is_overdue(now - least - NOTABLE));
        let Measured { uplink, asked, echoes, delays, .. } = &mut self.measured;
        // Timestamps are compared with the present. An arrival that is too early would make later packets seem to wait.
        let lag = uplink.lag(now, packet);
        let sent_after = match self.first_packets {
            _ if *echoes => Some(*asked),
            // An answer that a stall holds up can't date the packets ahead of it.
            FirstPackets::Fresh(since) if self.has_answered_check && !has_answered => Some(since),
            first => (first.is_just_answered(now) && uplink.is_new(packet)).then_some(*asked),
        };
        let mut wait = uplink.wait(now, packet, kind == Kind::Video, sent_after.map(|it| now - it - least));
        // Only its peer's answer to a check may show that the peer is there, and so let this client be asked again.
        let wakes_peer = protocol == Protocol::Stun && !*echoes && self.peer_checks.is_peer_silent(now);
        match protocol {
            Protocol::Rtp(_) => {
                (self.last_rtp, self.wait) = (now, wait);
                self.stop_query = uplink.stop_query().filter(|_| self.has_answered_check && !*echoes);
            }
            _ if wakes_peer => wait = Span::ZERO,
            // Nothing would end the doubt of a client that can't be asked.
            _ if is_data(packet) && has_answered && (*echoes || self.peer_checks.can_ask(now)) => {
                wait = wait.max(uplink.wait_of_data(now, now - *asked - least, is_overdue));
            }
            // Its next report may have waited for all of a stop.
            Protocol::Rtcp if has_answered && *asked < self.last_rtp && now >= self.last_rtp + STOPPED => {
                wait = wait.max(now - self.last_rtp);
            }
            _ => {}
        }
        let seems_to_wait = wait >= NOTABLE;
        // An app may give each frame a fixed duration, and send one a second. Only an answer just before it can date that.
        if !*echoes && kind == Kind::Video && wait >= self.max_age / 2 {
            self.polled_until = now + LONGEST_UNHEARD;
            // The latest answer may have overtaken packets that are as slow as the one before it.
            wait = delays.previous().map_or(wait, |before| wait.min(now - *asked - least + (before - least)));
        }
        // Its next answer may be seconds away. Timestamps that have shown a queue also show when that has gone.
        // If they have been followed since an answer met no queue, all that they do not show is on the downlink.
        let way_up = match !*echoes && !seems_to_wait && uplink.keeps_time(packet) {
            _ if wakes_peer => least,
            true if uplink.is_anchored(packet) => least,
            true => way_down,
            false => round_trip,
        };
        let sent = (arrived - way_up).min(now - wait - least) - lag;
        let sent = self.answered.map_or(sent, |answered| sent.min(answered));
        if lag == Span::ZERO {
            self.note_age(now, now - sent, packet);
        }
        // Other data is dated only by the RTT, which must not stay high for want of a check.
        if self.last_rtp == now || (has_queue && now >= self.last_rtp + LONGEST_UNHEARD) {
            self.peer_checks.on_packet(now, sent);
        }
        self.has_own_format |= matches!(packet, [64..=127 | 192..=255, ..]);
        self.has_sent_data |= is_data(packet);
        (sent, seems_to_wait || has_queue)
    }

    /// The request that a client which sends data is due, if any. They come more often while it `seems_to_wait`.
    pub fn ask(&mut self, now: Instant, seems_to_wait: bool) -> Option<Vec<u8>> {
        self.has_sent_data.then(|| self.request(now, seems_to_wait))?
    }

    /// Notes a `packet` that is dropped undated. A client whose RTP still comes needs no more challenges.
    pub fn on_shed(&mut self, now: Instant, packet: &[u8]) {
        if rtp::Header::of(packet).is_some() {
            self.last_rtp = now;
        }
    }

    /// A challenge, or a check of its peer's, if one is due.
    fn request(&mut self, now: Instant, seems_to_wait: bool) -> Option<Vec<u8>> {
        let echoes = self.measured.echoes;
        let is_urgent = match echoes {
            true => seems_to_wait || self.summary().lacks_samples,
            false => self.challenges.0 < MOST_UNANSWERED,
        };
        if self.is_ice && now >= self.challenges.1 + if is_urgent { INTERVALS.0 } else { INTERVALS.1 } {
            return Some(self.challenge(now).into());
        }
        let is_due = seems_to_wait && !echoes && now >= self.peer_checks.next_repeat(INTERVALS.0);
        is_due.then(|| self.peer_checks.repeat(now))?
    }

    /// Takes a `packet` for the client that was `sent` then. Unless it would be late, returns that time less the way down.
    ///
    /// That has ICE's margin for a stall of the client's host. The packet's age has the whole RTT of this last mile and of
    /// the `far` one, though it crosses each only once. The other halves count towards the margin.
    pub fn on_delivery(
        &mut self,
        now: Instant,
        (sent, far): (Instant, Span),
        packet: &[u8],
    ) -> Option<Instant> {
        let Summary { least, way_down, echoes, .. } = self.summary();
        let is_needed_check = !echoes && is_check(packet);
        // A queue on the uplink does not delay it. And only the answer to a check can show such a client's queue to be gone.
        let spare = (least + far) / 2 + (LIFETIME - MAX_AGE);
        let way_down = match is_needed_check {
            true => least,
            false if rtp::is_stun(packet) => way_down,
            false => way_down + (self.stalls.margin() - spare),
        };
        let is_in_time = now - sent + way_down <= self.max_age;
        self.peer_checks.on_peer_heard(now);
        let is_first_success =
            packet.starts_with(&[1, 1]) && !std::mem::replace(&mut self.has_succeeded, true);
        if is_first_success || rtp::is_handshake(packet) {
            self.first_packets.on_prerequisite(now);
        }
        if is_in_time && is_needed_check {
            self.peer_checks.on_delivery(now, packet);
        }
        is_in_time.then(|| sent - way_down)
    }

    /// Notes that the pair's call is admitted, which the ChannelBind of a client without ICE waits for.
    pub fn on_admitted(&mut self, now: Instant) {
        if !self.is_ice {
            self.first_packets.on_prerequisite(now);
        }
    }

    /// Notes the `age` that a `packet` from the client may have.
    fn note_age(&mut self, now: Instant, age: Span, packet: &[u8]) {
        if matches!(Protocol::of(packet), Protocol::Stun | Protocol::Rtcp) {
            return;
        }
        let run = self.unheard.take().filter(|it| age + NOTABLE > it.least_age);
        let run = run.map_or(Unheard { last: now, length: Span::ZERO, least_age: age }, |it| Unheard {
            last: now,
            length: it.length + (now - it.last).min(INTERVALS.1),
            ..it
        });
        self.unheard = (age >= self.max_age).then_some(run);
    }

    /// Whether the client's packets have all been late for longer than its ICE would take to refute that.
    pub fn is_unheard(&self) -> bool {
        self.unheard.as_ref().is_some_and(|it| !self.is_ice || it.length >= INTERVALS.1)
    }

    /// Whether the client's next request should be answered with a new nonce, since nothing else can time it.
    pub fn needs_nonce(&self) -> bool {
        self.is_unheard() || (!self.is_ice && self.wait >= self.max_age / 4)
    }

    /// Takes the `round_trip` of such a nonce.
    pub fn on_nonce(&mut self, now: Instant, round_trip: Span) {
        let queue = round_trip - self.least();
        self.measured.uplink.limit(queue);
        self.measured.asked = self.measured.asked.max(now - round_trip);
        (self.wait, self.unheard) = (self.wait.min(queue), None);
    }

    /// Whether the client's packets are all dropped as late, and nothing is left that could show them not to be.
    pub fn is_silenced(&self) -> bool {
        self.unheard.as_ref().is_some_and(|it| it.length >= LONGEST_UNHEARD)
    }

    /// Whether `packet` is the first data on a pair that a client of ICE has so far only checked.
    pub fn begins_with(&self, packet: &[u8]) -> bool {
        self.is_ice && !self.has_sent_data && is_data(packet)
    }

    /// What the latest measured of a client's `pairs` knows. They all share one uplink.
    pub fn latest<'a>(pairs: impl Iterator<Item = &'a Self>) -> Option<Measured> {
        pairs
            .map(|it| &it.measured)
            .filter(|it| it.delays.least().is_some())
            .max_by_key(|it| it.asked)
            .cloned()
    }

    pub fn inherit(&mut self, measured: Measured) {
        self.measured = measured;
        self.measured.delays.void_challenges();
        self.summarise();
    }

    pub fn habits(&self) -> Habits {
        let Self { is_ice, has_sent_data, has_answered_check, has_accepted, .. } = *self;
        Habits { is_ice, echoes: self.measured.echoes, has_sent_data, has_answered_check, has_accepted }
    }

    pub fn clock(&self, now: Instant) -> Option<[u32; 3]> {
        self.measured.uplink.clock(now)
    }

    /// Begins with what a former holder of its address had `written` then. The client has been sending all along, so its first
    /// packets here may have waited. They are dated by the clock of one of its streams, or else held until it has answered.
    pub fn resume(&mut self, now: Instant, pairing: &Pairing, written: Instant) {
        Habits {
            is_ice: self.is_ice,
            echoes: self.measured.echoes,
            has_sent_data: self.has_sent_data,
            has_answered_check: self.has_answered_check,
            has_accepted: self.has_accepted,
        } = pairing.habits;
        self.measured.delays.begin_with(pairing.least_round_trip);
        self.summarise();
        self.measured.asked = now - pairing.least_round_trip - self.max_age;
        self.measured.uplink.inherit(pairing.clock.map(|clock| ClockReading { clock, at: written }));
        (self.first_packets, self.has_succeeded) = (FirstPackets::Awaited(Instant(0)), self.has_sent_data);
        // No challenge can leave before the lease begins.
        self.challenges.1 = now + floating::LEASE + floating::INTERVAL / 2 - INTERVALS.0;
        // Nor does any timer run before then. So a client whose packets will be held is asked just as it begins.
        self.stop_query =
            (self.measured.echoes && self.has_sent_data && pairing.clock.is_none()).then_some(now);
    }

    /// When a request is next due though no packet comes.
    pub fn deadline(&self) -> Instant {
        let repeat = (self.polled_until > Instant(0)).then(|| self.peer_checks.next_repeat(INTERVALS.0));
        let repeat = repeat.filter(|&it| it < self.polled_until);
        let heartbeat =
            self.heartbeat_after(self.challenges.1).filter(|&it| it < self.measured.asked + LONGEST_UNHEARD);
        self.answered
            .map(|_| self.challenges.1 + INTERVALS.0)
            .or(heartbeat)
            .or(repeat)
            .or(self.stop_query)
            .unwrap_or(Instant::NEVER)
    }

    /// When a client whose RTP has stopped is due the challenge that follows the one of this `time`.
    fn heartbeat_after(&self, time: Instant) -> Option<Instant> {
        let since = self.data_since.filter(|_| self.measured.echoes)?;
        Some((time.max(since) + INTERVALS.0).max(self.last_rtp + PAUSE))
    }

    /// That request, if it is due.
    pub fn poll_request(&mut self, now: Instant) -> Option<Vec<u8>> {
        if now < self.deadline() {
            return None;
        }
        // A question or its answer may be lost.
        self.stop_query =
            self.stop_query.map(|_| now + LIFETIME).filter(|_| now < self.last_rtp + STOPPED * 2);
        if self.measured.echoes {
            return Some(self.challenge(now).into());
        }
        let check = self.peer_checks.repeat(now);
        if check.is_none() {
            self.polled_until = Instant(0);
        }
        check
    }

    fn challenge(&mut self, now: Instant) -> Challenge {
        self.challenges = (self.challenges.0.saturating_add(1), now);
        if self.measured.echoes {
            self.measured.delays.note_challenge(now, millis(now).into());
        }
        rtp::challenge((u128::from(u64::from_be_bytes(self.prefix)) << 32 | u128::from(millis(now))).into())
    }

    /// How the client has answered its challenges since this was last called.
    pub fn take_echoes(&mut self) -> Echoes {
        std::mem::take(&mut self.echoes)
    }

    /// The call has ended, and with it the challenges that need no packet.
    pub fn end_call(&mut self) {
        (self.has_own_format, self.answered, self.polled_until) = (false, None, Instant(0));
        (self.data_since, self.stop_query, self.echoes) = Default::default();
        self.measured.delays.void_challenges();
    }

    #[inline(always)]
    pub fn prefetch(&self, pass: Pass) {
        self.measured.uplink.prefetch(pass);
    }

    /// Whether a check has been answered, in either direction.
    pub fn has_passed_check(&self) -> bool {
        self.has_succeeded || self.has_accepted
    }

    pub fn has_accepted_check(&self) -> bool {
        self.has_accepted
    }

    /// Whether the client has sent a check of ICE.
    pub fn is_ice(&self) -> bool {
        self.is_ice
    }

    /// Whether a client that has been silent `since` then can be asked if it is still there. One that ignores challenges is
    /// asked only once it has missed a check of its peer's, since each repeat may trigger a check of its own.
    pub fn can_probe(&self, now: Instant, since: Instant) -> bool {
        self.measured.echoes
            || (self.has_answered_check && self.peer_checks.is_unanswered(now, since, self.least()))
    }

    /// The request that asks it.
    pub fn probe(&mut self, now: Instant) -> Option<Vec<u8>> {
        if self.measured.echoes { Some(self.challenge(now).into()) } else { self.peer_checks.probe(now) }
    }
}

/// Whether it is neither STUN nor a handshake of DTLS (RFC 7983).
fn is_data(packet: &[u8]) -> bool {
    !matches!(packet, [] | [0..=3 | 20..=22, ..])
}

fn millis(time: Instant) -> u32 {
    (time.0 / 1_000) as u32
}
