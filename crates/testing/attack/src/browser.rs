//! A stock WebRTC client, which sends media once it is connected and checks what it receives.

use caller::{Event, Stream};
use emulation::WebRtcClient;
use wire::{Claims, Credential, Deadline, Instant, Outbox, Party, Span};

use crate::phone::{AUDIO_BYTES, FRAME, VIDEO_BYTES};

/// The modelled client, and a record of what it has observed.
pub struct Browser {
    /// The client itself.
    pub client: WebRtcClient,
    /// How many packets of video it sends with each of audio. Each is 480 kbit/s.
    pub video_packets: usize,
    /// Whether it sends audio.
    pub has_microphone: bool,
    /// It sends no media at all.
    pub is_muted: bool,
    /// How many packets of audio and of video it has sent.
    pub said: [u64; 2],
    /// How many it has heard.
    pub heard: [u64; 2],
    /// The longest that any has taken.
    pub longest_delay: Span,
    /// The longest that it has heard nothing, since it first heard something.
    pub longest_gap: Span,
    /// Whether it was refused.
    pub is_refused: bool,
    /// Whether what it hears is checked. An attacker can replay its own call's packets.
    pub is_judged: bool,
    call: String,
    deadline: Deadline,
    last_heard: Option<Instant>,
    next_frame: Instant,
}

impl Browser {
    pub(crate) fn new(now: Instant, credential: &Credential, seed: u64) -> Self {
        Self {
            client: WebRtcClient::new(now, credential, "", credential.party == Party::A, seed),
            video_packets: 0,
            has_microphone: true,
            is_muted: false,
            said: [0; 2],
            heard: [0; 2],
            longest_delay: Span::ZERO,
            longest_gap: Span::ZERO,
            is_refused: false,
            is_judged: true,
            call: credential.call.clone(),
            deadline: Claims::peek(&credential.token).map_or(Deadline::USUAL, |it| it.deadline),
            last_heard: None,
            next_frame: Instant::NEVER,
        }
    }

    pub(crate) fn deadline(&self) -> Instant {
        self.client.deadline().min(self.next_frame)
    }

    pub(crate) fn advance(&mut self, now: Instant, out: &mut Outbox) {
        if now >= self.next_frame {
            self.next_frame = now + FRAME;
            self.longest_gap = self.longest_gap.max(now - self.last_heard.unwrap_or(now));
            self.say(now, Stream::Audio, AUDIO_BYTES);
            (0..self.video_packets).for_each(|_| self.say(now, Stream::Video, VIDEO_BYTES));
        }
        self.client.advance(now, out);
        while let Some(event) = self.client.poll_event() {
            match event {
                Event::Admitted(_) => self.next_frame = now + FRAME,
                Event::Refused(_) => self.is_refused = true,
                Event::Media { stream, payload, .. } if self.is_judged => self.hear(now, stream, &payload),
                _ => {}
            }
        }
    }

    fn say(&mut self, now: Instant, stream: Stream, bytes: usize) {
        if self.is_muted || (stream == Stream::Audio && !self.has_microphone) {
            return;
        }
        let mut payload = wire::encode(&(&self.call, now));
        payload.resize(bytes, 0);
        self.client.send_media(now, stream, &payload);
        self.said[stream as usize] += 1;
    }

    fn hear(&mut self, now: Instant, stream: Stream, payload: &[u8]) {
        let (call, sent_at): (String, Instant) = wire::decode(payload).expect("a packet is whole");
        assert_eq!(call, self.call, "a packet came from another call");
        assert!(now - sent_at <= self.deadline.span(), "a packet came late");
        (self.last_heard, self.longest_delay) = (Some(now), self.longest_delay.max(now - sent_at));
        self.heard[stream as usize] += 1;
    }
}
