//! A pair: the overlay calls between one local allocation and one other allocation of the fleet.
//!
//! TURN does not say what a client will send, and ICE tries many pairs to use one. So a pair opens an
//! *audio* call, which is cheap. When it sees video it opens a *video* call as well, and once that is
//! admitted sends everything there, so that one path keeps the packets in order.

use std::collections::VecDeque;
use std::net::SocketAddr;

use caller::{Event, Stream};
use serde::{Deserialize, Serialize};
use wire::{Instant, MAX_AGE, Span};

use super::call::{Call, Stage};
use super::classifier::{self, Classifier};
use super::slot::Slot;
use super::{Context, Far, Near, News, Packet, PairId, Verdict};
use crate::Counters;
use crate::users::CallQuotas;

/// A pair releases its reservation after this long without a packet. ICE checks a backup pair every 25 s.
const IDLE: Span = Span::from_secs(60);

/// The interval at which a hello is retransmitted.
const HELLO_EVERY: Span = Span::from_millis(250);

/// The limits on packets queued for admission: no more than an edge then accepts in one burst.
const MOST_WAITING_BYTES: usize = 24_000;
const MOST_WAITING: usize = 64;

/// What the two servers say to each other, as control messages of the audio call.
#[derive(Serialize, Deserialize)]
enum Note {
    /// The incarnation of the sender's allocation.
    Incarnation(u64),
    /// A request to join the video call of this number. If both ends ask at once, the higher number wins.
    Video(u64),
}

pub struct Pair {
    near: Near,
    far: Far,
    /// The incarnation of the allocation at the far address. Later hellos are valid only for that one, so a client that
    /// keeps sending can't reach the port's next owner.
    met: Option<u64>,
    audio: Slot,
    video: Slot,
    video_number: u64,
    /// Video calls that were replaced, while they hang up.
    replaced: Vec<Call>,
    waiting: VecDeque<(Instant, Stream, Vec<u8>)>,
    classifier: Classifier,
    hello_at: Instant,
    was_admitted: bool,
    is_released: bool,
    pub alarm: Instant,
}

impl Pair {
    pub fn new(near: Near, far: Far) -> Self {
        Self {
            near,
            far,
            met: None,
            audio: Slot::default(),
            video: Slot::default(),
            video_number: 0,
            replaced: Vec::new(),
            waiting: VecDeque::new(),
            classifier: Classifier::default(),
            hello_at: Instant::NEVER,
            was_admitted: false,
            is_released: false,
            alarm: Instant::NEVER,
        }
    }

    pub fn id(&self) -> PairId {
        PairId { port: self.near.port, peer: self.far.address }
    }

    /// The admission verdict. A pair that was once admitted stays so, since its later requests are only refreshes.
    pub fn verdict(&self) -> Verdict {
        if self.was_admitted {
            Verdict::Admitted
        } else if self.audio.is_refused && self.audio.call.is_none() && !self.audio.is_wanted {
            Verdict::Refused
        } else {
            Verdict::Pending
        }
    }

    pub fn is_idle(&self) -> bool {
        self.alarm == Instant::NEVER && !self.audio.is_wanted
    }

    pub fn is_released(&self) -> bool {
        self.is_released
    }

    /// Prepares an audio call, unless the pair has had one: clients refresh permissions long after they stop using
    /// them.
    pub fn expect(&mut self, now: Instant, quotas: CallQuotas) {
        if !self.was_admitted && !self.audio.acquire(now, quotas.audio) {
            self.audio.is_refused = true;
        }
    }

    /// Joins the call after a hello from the far end. It counts against the far user's quota, so that nobody can use up
    /// another's.
    pub fn want(&mut self, now: Instant) {
        self.audio.want(now);
    }

    pub fn release(&mut self, now: Instant) {
        self.is_released = true;
        self.audio.hang_up(now);
        self.video.hang_up(now);
    }

    pub fn send(
        &mut self,
        now: Instant,
        Packet { sent_at, payload }: Packet,
        quotas: CallQuotas,
        counters: &mut Counters,
    ) {
        if now - sent_at >= MAX_AGE {
            counters.late_dropped += 1;
            return;
        }
        let stream = self.classifier.classify(now, payload);
        if !self.audio.acquire(now, quotas.audio)
            || (stream == Stream::Video && !self.video.acquire(now, quotas.video))
        {
            counters.over_quota += 1;
            return;
        }
        if let Some(call) = self.call_for(stream) {
            return call.send(now, sent_at, stream, payload, counters);
        } else if self.audio.admitted().is_some() {
            counters.unadmitted += 1;
            return;
        }
        self.waiting.push_back((sent_at, stream, payload.to_vec()));
        while self.waiting.len() > MOST_WAITING
            || self.waiting.iter().map(|(_, _, payload)| payload.len()).sum::<usize>() > MOST_WAITING_BYTES
        {
            self.waiting.pop_front();
            counters.unadmitted += 1;
        }
    }

    /// The call to send `stream` on. While its own call opens, video uses the audio call as best effort. After a
    /// refusal it is dropped.
    fn call_for(&mut self, stream: Stream) -> Option<&mut Call> {
        let may_borrow = stream == Stream::Audio || !self.video.is_refused;
        self.video.admitted().or(self.audio.admitted().filter(|_| may_borrow))
    }

    pub fn handle_datagram(&mut self, now: Instant, session: u32, from: SocketAddr, datagram: &mut [u8]) {
        let mut calls =
            self.video.call.iter_mut().chain(&mut self.audio.call).map(Box::as_mut).chain(&mut self.replaced);
        if let Some(call) = calls.find(|call| call.owns(session)) {
            call.caller.handle_datagram(now, from, datagram);
        }
    }

    /// Does whatever is due, and sets the alarm.
    pub fn advance(&mut self, cx: &mut Context) {
        let verdict = self.verdict();
        self.take_events(cx);
        self.open_calls(cx);
        self.send_waiting(cx);
        self.hello(cx);
        self.audio.advance(cx, IDLE);
        self.video.advance(cx, classifier::MEMORY);
        self.replaced.iter_mut().for_each(|call| call.advance(cx));
        self.take_events(cx);
        if verdict != self.verdict() {
            self.tell(cx, News::Verdict);
        }
        let calls = self.audio.call.iter().chain(&self.video.call).map(Box::as_ref).chain(&self.replaced);
        let stale_at = self.waiting.front().map_or(Instant::NEVER, |(sent_at, ..)| *sent_at + MAX_AGE);
        let timers =
            [self.hello_at, stale_at, self.audio.idle_at(IDLE), self.video.idle_at(classifier::MEMORY)];
        self.alarm = calls.map(|call| call.deadline()).chain(timers).fold(Instant::NEVER, Instant::min);
    }

    fn open_calls(&mut self, cx: &mut Context) {
        if self.audio.is_wanted {
            let call = self.open(cx, None);
            self.audio.fill(cx.now, call);
            self.hello_at = cx.now;
            self.say(cx.now, &Note::Incarnation(self.near.incarnation));
        }
        if self.video.is_wanted && self.audio.admitted().is_some() {
            // Number it by the clock, so that it exceeds any number that the far end remembers and this end has
            // forgotten.
            self.join_video(cx, cx.unix_time.max(self.video_number + 1));
            if self.video.call.is_some() {
                self.say(cx.now, &Note::Video(self.video_number));
            }
        }
    }

    fn join_video(&mut self, cx: &mut Context, number: u64) {
        self.video.hang_up(cx.now);
        self.replaced.extend(self.video.call.take().map(|call| *call));
        let call = self.open(cx, Some(number));
        self.video.fill(cx.now, call);
        self.video_number = number;
    }

    fn open(&self, cx: &mut Context, video: Option<u64>) -> Option<Box<Call>> {
        let credential =
            cx.shared_state.credentials.credential(cx.unix_time, self.near.port, self.far, video);
        Call::open(cx, self.id(), &credential)
    }

    fn send_waiting(&mut self, cx: &mut Context) {
        while let Some((sent_at, stream, payload)) = self.waiting.pop_front() {
            match self.call_for(stream) {
                _ if cx.now >= sent_at + MAX_AGE => cx.counters.unadmitted += 1,
                Some(call) => call.send(cx.now, sent_at, stream, &payload, cx.counters),
                None => return self.waiting.push_front((sent_at, stream, payload)),
            }
        }
    }

    fn hello(&mut self, cx: &mut Context) {
        if !self.audio.call.as_ref().is_some_and(|call| call.is_opening()) {
            self.hello_at = Instant::NEVER;
        } else if cx.now >= self.hello_at {
            self.hello_at = cx.now + HELLO_EVERY;
            let hello = cx.shared_state.credentials.hello(self.near.port, self.far.address, self.met);
            self.tell(cx, News::Hello(hello));
        }
    }

    fn take_events(&mut self, cx: &mut Context) {
        while let Some(event) = self
            .audio
            .poll_event(cx)
            .or_else(|| self.video.poll_event(cx))
            .or_else(|| self.replaced.iter_mut().find_map(|call| call.poll_event(cx)))
        {
            match event {
                Event::Admitted(_) => self.was_admitted = true,
                // After a stall, a long backlog is read before any of it is handed over.
                Event::Media { sent_at, .. } if cx.now - sent_at > MAX_AGE => cx.counters.late_dropped += 1,
                Event::Media { stream, payload, .. } => {
                    self.audio.used = cx.now;
                    if stream == Stream::Video {
                        self.video.used = cx.now;
                    }
                    self.tell(cx, News::Data(payload));
                }
                Event::Control { body, .. } => match wire::decode(&body) {
                    Ok(Note::Incarnation(incarnation)) => self.met = Some(incarnation),
                    Ok(Note::Video(number)) if number > self.video_number && !self.is_released => {
                        self.join_video(cx, number);
                    }
                    _ => {}
                },
                _ => {}
            }
        }
        self.replaced.retain(|call| call.stage != Stage::Ended);
    }

    /// Sends a note. One that can't be sent belongs to a call that is ending, and the next call repeats it.
    fn say(&mut self, now: Instant, note: &Note) {
        if let Some(call) = &mut self.audio.call {
            call.caller.send_control(now, &wire::encode(note)).ok();
        }
    }

    fn tell(&self, cx: &mut Context, news: News) {
        if !self.is_released {
            cx.shared_state.news.push_back((self.near.port, self.far.address, news));
        }
    }
}
