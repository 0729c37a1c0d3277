//! An honest caller, which sends media once it is admitted and checks what it receives.

use std::collections::BTreeSet;

use caller::{Caller, Event, Placement, Stream};
use wire::{CallId, Instant, LIFETIME, Leg, Outbox, Span, VideoRate};

/// A scenario's audio: 100 bytes, 50 times a second.
pub(crate) const FRAME: Span = Span::from_millis(20);
pub(crate) const AUDIO_BYTES: usize = 100;

/// Three of these with each frame of audio are 1.44 Mbit/s.
pub(crate) const VIDEO_BYTES: usize = 1_200;

/// A real caller, and a record of what it has observed.
pub struct Phone {
    /// The caller itself.
    pub caller: Caller,
    /// Where its media goes, once it is admitted.
    pub placement: Option<Placement>,
    /// What it last asked to have saved, if it is durable.
    pub saved: Option<caller::Checkpoint>,
    /// Whether it was refused.
    pub is_refused: bool,
    /// The control messages that it was given.
    pub messages: Vec<Vec<u8>>,
    /// The number of the last of its own that was acknowledged.
    pub acked: u64,
    /// How it has ended, if it has.
    pub ended: Option<caller::Summary>,
    /// The video that it was last told it may send. It takes no notice.
    pub allowed: VideoRate,
    /// The answers to its requests for video, and its refusal.
    pub answers: Vec<Event>,
    /// How many of its packets it was told were over its rate.
    pub over_rate: u64,
    /// The longest that it has heard nothing, since it first heard something.
    pub longest_gap: Span,
    last_heard: Option<Instant>,
    /// The send time of each packet that it has sent, and the packet's index in its frame.
    pub(crate) said: Vec<(Instant, u8)>,
    /// The packets that it has been given.
    pub heard: BTreeSet<(Instant, u8)>,
    /// Of audio and of video: how many packets it has sent, and has been given.
    pub counts: [[u64; 2]; 2],
    /// Whether it sends video.
    pub has_video: bool,
    /// The size of each of its three packets of video in a frame.
    pub video_bytes: usize,
    /// The size of each packet of audio.
    pub audio_bytes: usize,
    /// It sends no audio.
    pub is_muted: bool,
    /// Which frames of the other party's audio a stolen relay passed off as new, and when.
    lies: Vec<(u32, Instant)>,
    /// A relay on its path may hide the age of any packet.
    pub is_behind_a_thief: bool,
    /// Its leg.
    pub leg: Leg,
    frames: u32,
    next_frame: Instant,
}

impl Phone {
    pub(crate) fn new(caller: Caller, leg: Leg, has_video: bool) -> Self {
        let (said, heard, next_frame) = (Vec::new(), BTreeSet::new(), Instant::NEVER);
        Self {
            caller,
            placement: None,
            saved: None,
            is_refused: false,
            messages: Vec::new(),
            acked: 0,
            ended: None,
            allowed: VideoRate::NONE,
            answers: Vec::new(),
            over_rate: 0,
            longest_gap: Span::ZERO,
            last_heard: None,
            said,
            heard,
            counts: [[0; 2]; 2],
            lies: Vec::new(),
            is_behind_a_thief: false,
            leg,
            frames: 0,
            has_video,
            video_bytes: VIDEO_BYTES,
            audio_bytes: AUDIO_BYTES,
            is_muted: false,
            next_frame,
        }
    }

    /// Whether any media has come.
    pub fn has_heard(&self) -> bool {
        self.last_heard.is_some()
    }

    /// Notes that a stolen relay has said that this `sealed` audio, meant for `to`, was sent `now`.
    pub(crate) fn note_lie(&mut self, now: Instant, to: Leg, sealed: &[u8]) {
        // Each frame is one packet of audio, whose number is in the clear after three flags.
        let frame = sealed.first_chunk().map(|head| u32::from_be_bytes(*head) << 3 >> 3);
        self.lies.extend(frame.filter(|_| to == self.leg).map(|frame| (frame, now)));
    }

    pub(crate) fn deadline(&self) -> Instant {
        self.caller.deadline().min(self.next_frame)
    }

    pub(crate) fn advance(&mut self, now: Instant, out: &mut Outbox) {
        if now >= self.next_frame {
            self.next_frame = now + FRAME;
            self.longest_gap = self.longest_gap.max(now - self.last_heard.unwrap_or(now));
            if !self.is_muted {
                self.say(now, Stream::Audio, 0, self.audio_bytes);
            }
            (1..if self.has_video { 4 } else { 0 })
                .for_each(|n| self.say(now, Stream::Video, n, self.video_bytes));
            self.frames += 1;
        }
        self.caller.advance(now, out);
        while let Some(event) = self.caller.poll_event() {
            match event {
                Event::Admitted(at) => (self.placement, self.next_frame) = (Some(at), now + FRAME),
                Event::Route(at) => self.placement = Some(at),
                Event::Refused(_) => {
                    self.is_refused = true;
                    self.answers.push(event);
                }
                Event::Rate(allowed) => self.allowed = allowed.video,
                Event::VideoGranted(_) | Event::VideoRefused(_) => self.answers.push(event),
                Event::OverRate { packets } => self.over_rate += u64::from(packets),
                Event::Control { body, .. } => self.messages.push(body),
                Event::Acked { seq } => self.acked = seq,
                Event::Ended(summary) => self.ended = Some(summary),
                Event::Save => self.saved = Some(self.caller.checkpoint()),
                Event::Media { payload, .. } => self.hear(now, &payload),
                _ => {}
            }
        }
    }

    fn say(&mut self, now: Instant, stream: Stream, number: u8, bytes: usize) {
        let mut payload = wire::encode(&(self.leg.call, now, self.frames, number));
        payload.resize(bytes, 0);
        if self.caller.send_media(now, stream, &payload).is_ok() {
            self.said.push((now, number));
            self.counts[usize::from(number > 0)][0] += 1;
        }
    }

    fn hear(&mut self, now: Instant, payload: &[u8]) {
        let (call, sent_at, frame, number): (CallId, Instant, u32, u8) =
            wire::decode(payload).expect("a packet is whole");
        self.last_heard = Some(now);
        self.counts[usize::from(number > 0)][1] += 1;
        assert_eq!(call, self.leg.call, "a packet came from another call");
        assert!(self.heard.insert((sent_at, number)), "a packet came twice");
        // A forged timestamp hides the age that the packet had then, but not the delay since.
        let is_excused =
            |&(about, at): &(u32, Instant)| (about, 0) == (frame, number) && now - at <= LIFETIME;
        let is_in_time = now - sent_at <= self.caller.media_deadline().span();
        assert!(
            is_in_time || self.is_behind_a_thief || self.lies.iter().any(is_excused),
            "a packet came late"
        );
    }
}
