//! Synthetic media for the benchmark's calls, and the check of every packet received.
//!
//! Voices `2n` and `2n + 1` are the two parties of call `n`. Each has its own phase and its own rate, and
//! paces its packets.

use std::ops::Range;
use std::sync::LazyLock;

use hdrhistogram::Histogram;
use wire::{Instant, Span, mix};

/// Voices wait for their next packet in a timing wheel, whose slots are this long.
const SLOT: Span = Span::from_micros(100);

/// A packet starts with its voice's name, its number, its length and when it was sent, in eight bytes each.
const HEAD: usize = 32;
const LONGEST_PACKET: usize = 1_200;

/// As in the scenario format, every sixtieth video frame is five times the size.
const KEY_FRAME: (u64, u64) = (60, 5);

/// A frame's packets leave one by one, at this multiple of the voice's mean rate. It is libwebrtc's pacing factor.
const PACING: f64 = 2.5;

/// The rest of each packet is a stretch of this, which its name and number choose.
static NOISE: LazyLock<Vec<u8>> =
    LazyLock::new(|| (0..256 + LONGEST_PACKET as u64).map(|at| mix(at, 0) as u8).collect());

/// What the parties send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Media {
    /// 50 packets a second, of 40 to 160 bytes.
    Audio,
    /// 30 frames a second, at 0.5 to 1.5 Mbit/s, in packets of up to 1,200 bytes.
    Video,
    /// One audio packet a second. Such a caller also probes its edge twenty times a second.
    Murmur,
}

impl Media {
    /// The time between frames, and the range of their usual sizes.
    fn frames(self) -> (Span, Range<u64>) {
        match self {
            Self::Audio => (Span::from_millis(20), 40..161),
            Self::Video => (Span::from_micros(33_300), 1_950..5_850),
            Self::Murmur => (Span::from_secs(1), 40..161),
        }
    }
}

/// What became of the packets that were sent in some window of time.
#[derive(Clone, Debug)]
pub struct Tally {
    /// The packets that all calls together should send in a second.
    pub nominal_rate: f64,
    /// How many were sent. A generator that falls behind leaves some out.
    pub sent: u64,
    /// How many arrived whole, once, where they should.
    pub heard: u64,
    /// Packets of any time that were damaged, repeated or of another call.
    pub wrong: u64,
    /// How late the generator was with the latest of them.
    pub lag: Span,
    delays: Histogram<u64>,
}

impl Default for Tally {
    fn default() -> Self {
        let delays = Histogram::new(2).expect("two figures are allowed");
        Self { nominal_rate: 0.0, sent: 0, heard: 0, wrong: 0, lag: Span::ZERO, delays }
    }
}

impl Tally {
    /// The share that did not arrive.
    pub fn loss(&self) -> f64 {
        1.0 - self.heard as f64 / self.sent.max(1) as f64
    }

    /// The delay from sender to receiver that this `share` of them did not exceed.
    pub fn delay(&self, share: f64) -> Span {
        Span(self.delays.value_at_quantile(share))
    }

    pub(crate) fn merge(mut self, other: Self) -> Self {
        self.delays += other.delays;
        self.nominal_rate += other.nominal_rate;
        let (sent, heard, wrong) =
            (self.sent + other.sent, self.heard + other.heard, self.wrong + other.wrong);
        Self { sent, heard, wrong, lag: self.lag.max(other.lag), ..self }
    }
}

#[derive(Default)]
struct Voice {
    packets: u64,
    frames: u64,
    /// The bytes of the present frame that have yet to be sent.
    unsent: usize,
    /// The slots from its next packet until the next frame. A key frame leaves it behind, and this below zero.
    until_frame: i64,
    /// The highest number heard of it, and which of the 128 up to that were.
    newest: u64,
    heard: u128,
}

impl Voice {
    /// Says whether packet `number` is new, if it is recent enough to tell.
    fn hear(&mut self, number: u64) -> Option<bool> {
        let ahead = number.saturating_sub(self.newest);
        self.heard = self.heard.unbounded_shl(ahead.min(128) as u32);
        self.newest += ahead;
        let bit = 1_u128.checked_shl((self.newest - number).min(128) as u32)?;
        let is_new = self.heard & bit == 0;
        self.heard |= bit;
        Some(is_new)
    }
}

/// The voices of one thread.
pub struct Talk {
    pub media: Media,
    /// Packets that are sent in this window are tallied.
    pub window: Range<Instant>,
    tally: Tally,
    seed: u64,
    voices: Vec<Voice>,
    slots: Vec<Vec<u32>>,
    /// The slot that is being worked off.
    due: Vec<u32>,
    next_slot: u64,
    packet: Vec<u8>,
}

impl Talk {
    pub fn new(now: Instant, media: Media, seed: u64) -> Self {
        Self {
            media,
            window: now..now,
            tally: Tally::default(),
            seed,
            voices: Vec::new(),
            slots: vec![Vec::new(); (media.frames().0.0 / SLOT.0) as usize],
            due: Vec::new(),
            next_slot: now.0 / SLOT.0,
            packet: Vec::new(),
        }
    }

    pub fn calls(&self) -> usize {
        self.voices.len() / 2
    }

    pub fn add_call(&mut self) {
        for _ in 0..2 {
            let slot = self.name(self.voices.len()) as usize % self.slots.len();
            self.slots[slot].push(self.voices.len() as u32);
            self.voices.push(Voice::default());
        }
    }

    /// The tally since the last one was taken.
    pub fn take_tally(&mut self) -> Tally {
        let nominal_rate = (0..self.voices.len()).map(|voice| self.nominal_rate(voice)).sum();
        Tally { nominal_rate, ..std::mem::take(&mut self.tally) }
    }

    /// The packets that a voice sends in a second, on average.
    fn nominal_rate(&self, voice: usize) -> f64 {
        let packets = |factor: u64| (self.usual_frame(voice) * factor).div_ceil(LONGEST_PACKET as u64);
        let key_frame = packets(if self.media == Media::Video { KEY_FRAME.1 } else { 1 });
        let cycle = self.media.frames().0 * KEY_FRAME.0;
        (packets(1) * (KEY_FRAME.0 - 1) + key_frame) as f64 * 1e3 / cycle.as_millis_f64()
    }

    /// The bytes in each of a voice's frames, but for key frames.
    fn usual_frame(&self, voice: usize) -> u64 {
        let sizes = self.media.frames().1;
        sizes.start + (self.name(voice) >> 24) % (sizes.end - sizes.start)
    }

    /// Hands `send` each packet that is due, with its voice. It makes up for no more than one frame's time.
    pub fn speak(&mut self, now: Instant, mut send: impl FnMut(usize, &[u8])) {
        let (slots, counts) = (self.slots.len() as u64, self.window.contains(&now));
        if counts {
            self.tally.lag = self.tally.lag.max(now - Instant(self.next_slot * SLOT.0));
        }
        let end = now.0 / SLOT.0 + 1;
        for slot in std::mem::replace(&mut self.next_slot, end).max(end - slots)..end {
            std::mem::swap(&mut self.due, &mut self.slots[(slot % slots) as usize]);
            while let Some(voice) = self.due.pop() {
                let wait = self.write_next(now, voice as usize);
                self.slots[((slot + wait) % slots) as usize].push(voice);
                self.tally.sent += u64::from(counts);
                send(voice as usize, &self.packet);
            }
        }
    }

    /// Writes a voice's next packet, and returns the number of slots until the one after it.
    fn write_next(&mut self, now: Instant, voice: usize) -> u64 {
        let (name, usual, interval) = (self.name(voice), self.usual_frame(voice), self.slots.len() as i64);
        let voice = &mut self.voices[voice];
        if voice.unsent == 0 {
            let is_key =
                self.media == Media::Video && (voice.frames + (name >> 48)).is_multiple_of(KEY_FRAME.0);
            voice.unsent = (usual * if is_key { KEY_FRAME.1 } else { 1 }) as usize;
            (voice.frames, voice.until_frame) = (voice.frames + 1, voice.until_frame + interval);
        }
        let len = voice.unsent.min(LONGEST_PACKET);
        write(&mut self.packet, name, voice.packets, len.max(HEAD), now);
        (voice.packets, voice.unsent) = (voice.packets + 1, voice.unsent - len);

        let paced = (interval as f64 * len as f64 / (usual as f64 * PACING)).ceil() as i64;
        let wait = if voice.unsent == 0 { paced.max(voice.until_frame) } else { paced };
        voice.until_frame -= wait;
        wait as u64
    }

    /// Checks a packet that was handed to the party whose own voice is `listener`.
    pub fn hear(&mut self, now: Instant, listener: usize, packet: &[u8]) {
        let (voice, name) = (listener ^ 1, self.name(listener ^ 1));
        let read = read(packet, name).zip(self.voices.get_mut(voice));
        match read.map(|((number, sent), voice)| (voice.hear(number), sent)) {
            Some((Some(true), sent)) if self.window.contains(&sent) => {
                self.tally.heard += 1;
                self.tally.delays += (now - sent).0;
            }
            Some((Some(true) | None, _)) => {}
            Some((Some(false), _)) | None => self.tally.wrong += 1,
        }
    }

    fn name(&self, voice: usize) -> u64 {
        mix(self.seed, voice as u64)
    }
}

fn noise(name: u64, number: u64) -> &'static [u8] {
    &NOISE[usize::from((name ^ number) as u8)..]
}

fn write(packet: &mut Vec<u8>, name: u64, number: u64, len: usize, sent: Instant) {
    packet.clear();
    packet.extend_from_slice([name, number, len as u64, sent.0].map(u64::to_le_bytes).as_flattened());
    packet.extend_from_slice(&noise(name, number)[..len - HEAD]);
}

/// A packet's number and when it was sent, if it is whole and of the voice with this `name`.
fn read(packet: &[u8], name: u64) -> Option<(u64, Instant)> {
    let (head, rest) = packet.split_first_chunk::<HEAD>()?;
    let [named, number, len, sent] = std::array::from_fn(|at| u64::from_le_bytes(head.as_chunks().0[at]));
    let is_whole = len == packet.len() as u64 && noise(name, number).starts_with(rest);
    (named == name && is_whole).then_some((number, Instant(sent)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn video_leaves_packet_by_packet_and_keeps_its_frame_rate() {
        let (start, mut times) = (Instant(1_000_000), Vec::new());
        let mut talk = Talk::new(start, Media::Video, 7);
        talk.add_call();
        for now in (0..40_000).map(|slot| start + SLOT * slot) {
            talk.speak(now, |voice, packet| times.extend((voice == 0).then_some((now, packet.len()))));
        }
        // At 2.5 times 1.5 Mbit/s, a full packet takes 2.6 ms.
        assert!(times.windows(2).all(|it| it[0].1 < LONGEST_PACKET || it[1].0 - it[0].0 > Span(2_500)));
        assert!((117..=121).contains(&talk.voices[0].frames), "{}", talk.voices[0].frames);
    }

    #[test]
    fn only_a_whole_packet_heard_once_by_the_other_party_counts() {
        let (start, mut said) = (Instant(1_000_000), Vec::new());
        let mut talk = Talk::new(start, Media::Audio, 7);
        (0..2).for_each(|_| talk.add_call());
        talk.window = start..Instant::NEVER;
        let now = start + Span::from_millis(20);
        talk.speak(now, |voice, packet| said.push((voice, packet.to_vec())));
        said.sort();
        let [first, second, third, fourth] = [0, 1, 2, 3].map(|voice| said[voice].1.clone());

        talk.hear(now + Span(90), 1, &first);
        talk.hear(now, 1, &first);
        talk.hear(now, 2, &second);
        talk.hear(now, 3, &third[..third.len() - 1]);
        talk.hear(now, 2, &[&fourth[..HEAD], &[!fourth[HEAD]], &fourth[HEAD + 1..]].concat());

        let tally = talk.tally;
        assert_eq!((tally.sent, tally.heard, tally.wrong, tally.delay(0.5)), (4, 1, 4, Span(90)));
    }
}
