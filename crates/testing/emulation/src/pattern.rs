//! A party's traffic pattern: packet sizes and send times, as the scenario format defines them.

use check::{MIN_PAYLOAD, Stream};
use wire::{Instant, Span, VideoRate};

use crate::Dice;

const AUDIO_BYTES: usize = 100;
const AUDIO_EVERY: Span = Span::from_millis(20);

const VIDEO_PACKET: usize = 1_200;

/// Video repeats itself this often: one large frame, then usual ones.
const CYCLE: Span = Span::from_secs(2);
const FRAMES_PER_CYCLE: u64 = 60;
const LARGE_FRAME_TIMES: usize = 5;

/// What a party does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Output {
    /// It sends a packet of so many bytes.
    Packet(Stream, usize),
    /// It makes a frame smaller by so many bytes than at its full rate.
    Withheld(usize),
}

/// One party's media.
#[derive(Debug)]
pub struct Pattern {
    next_audio: Instant,
    video: Option<Video>,
    /// The rate that its caller last told it.
    allowed: VideoRate,
}

#[derive(Debug)]
struct Video {
    full_rate: VideoRate,
    start: Instant,
    /// How far through its cycle it was at the start, in frames.
    phase: u64,
    frames_sent: u64,
    /// What is left to send of the current frame.
    bytes_left: usize,
}

impl Video {
    fn due(&self) -> Instant {
        self.start + CYCLE * self.frames_sent / FRAMES_PER_CYCLE
    }

    /// A cycle's bytes are shared among its usual frames and the large one.
    fn frame_bytes(&self, rate: VideoRate) -> usize {
        let usual =
            rate.payload().bytes_in(CYCLE) as usize / (FRAMES_PER_CYCLE as usize - 1 + LARGE_FRAME_TIMES);
        let is_large = (self.phase + self.frames_sent).is_multiple_of(FRAMES_PER_CYCLE);
        usual * if is_large { LARGE_FRAME_TIMES } else { 1 }
    }

    /// As in an encoder, a new rate applies from the next frame on.
    fn next_output(&mut self, allowed: VideoRate) -> Output {
        if self.bytes_left == 0 {
            let rate = if allowed < VideoRate::LEAST { VideoRate::NONE } else { allowed.min(self.full_rate) };
            self.bytes_left = self.frame_bytes(rate);
            let withheld = self.frame_bytes(self.full_rate) - self.bytes_left;
            if withheld > 0 {
                self.frames_sent += u64::from(self.bytes_left == 0);
                return Output::Withheld(withheld);
            }
        }
        // The last packet of a frame must have space for its label.
        let is_short_tail = (VIDEO_PACKET + 1..VIDEO_PACKET + MIN_PAYLOAD).contains(&self.bytes_left);
        let bytes =
            if is_short_tail { self.bytes_left - MIN_PAYLOAD } else { self.bytes_left.min(VIDEO_PACKET) };
        self.bytes_left -= bytes;
        self.frames_sent += u64::from(self.bytes_left == 0);
        Output::Packet(Stream::Video, bytes)
    }
}

impl Pattern {
    /// Media that starts `now`, each stream at a random phase.
    pub fn new(now: Instant, video: VideoRate, dice: &mut Dice) -> Self {
        let mut pattern = Self { next_audio: now + dice.within(AUDIO_EVERY), video: None, allowed: video };
        pattern.start_video(now, video, dice);
        pattern
    }

    /// Turns the camera on `now`.
    pub fn start_video(&mut self, now: Instant, full_rate: VideoRate, dice: &mut Dice) {
        self.video = full_rate.is_some().then(|| Video {
            full_rate,
            start: now + dice.within(CYCLE / FRAMES_PER_CYCLE),
            phase: dice.below(FRAMES_PER_CYCLE as usize) as u64,
            frames_sent: 0,
            bytes_left: 0,
        });
    }

    /// Shrinks the frames to fit `allowed`, or lets them grow back.
    pub fn follow(&mut self, allowed: VideoRate) {
        self.allowed = allowed;
    }

    /// When the next packet is due.
    pub fn deadline(&self) -> Instant {
        self.next_audio.min(self.video.as_ref().map_or(Instant::NEVER, Video::due))
    }

    /// The next thing that is due.
    pub fn pop(&mut self, now: Instant) -> Option<Output> {
        if self.next_audio <= now {
            self.next_audio += AUDIO_EVERY;
            return Some(Output::Packet(Stream::Audio, AUDIO_BYTES));
        }
        Some(self.video.as_mut().filter(|video| video.due() <= now)?.next_output(self.allowed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Use;

    #[test]
    fn two_seconds_hold_a_hundred_audio_packets_and_three_megabits_of_video_in_sixty_bursts() {
        let mut pattern = Pattern::new(Instant(0), VideoRate::USUAL, &mut Dice::new(1, Use::Party, 0));
        let (mut audio, mut frames) = (Vec::new(), Vec::new());
        while pattern.deadline() < Instant(0) + CYCLE {
            let now = pattern.deadline();
            let mut frame = 0;
            while let Some(Output::Packet(stream, bytes)) = pattern.pop(now) {
                assert!(bytes <= 1_200);
                if stream == Stream::Audio { audio.push(bytes) } else { frame += bytes }
            }
            frames.extend((frame > 0).then_some(frame));
        }
        frames.sort_unstable();
        assert_eq!(audio, [100; 100]);
        assert_eq!((frames.len(), frames[0] * 5, frames[58] * 5), (60, frames[59], frames[59]));
        assert_eq!((frames.iter().sum::<usize>() * 8).next_multiple_of(1_000), 3_000_000);
    }

    #[test]
    fn no_rate_makes_a_packet_too_short_for_its_label() {
        for told in VideoRate::LEAST.0..VideoRate::USUAL.0 {
            let mut pattern = Pattern::new(Instant(0), VideoRate(told), &mut Dice::new(1, Use::Party, 0));
            while let Some(Output::Packet(_, bytes)) = pattern.pop(Instant(0) + CYCLE) {
                assert!(bytes >= MIN_PAYLOAD, "{bytes} bytes at {told} kbit/s");
            }
        }
    }

    #[test]
    fn frames_shrink_to_the_rate_that_is_told_and_stop_under_fifty_kilobits() {
        for (told, sent) in [(4_000, 2_500), (1_000, 1_000), (50, 50), (49, 0)] {
            let mut pattern = Pattern::new(Instant(0), VideoRate(2_500), &mut Dice::new(1, Use::Party, 0));
            pattern.follow(VideoRate(told));
            let (start, mut bytes) = (pattern.video.as_ref().unwrap().start, [0; 2]);
            while let Some(output) = pattern.pop(start + CYCLE - Span(1)) {
                match output {
                    Output::Packet(Stream::Video, size) => bytes[0] += size,
                    Output::Withheld(size) => bytes[1] += size,
                    Output::Packet(..) => {}
                }
            }
            assert_eq!(bytes.map(|bytes| (bytes + 125) / 250), [sent, 2_500 - sent]);
        }
    }
}
