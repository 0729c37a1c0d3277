//! What a party sends and when, from the scenario format.

use check::Stream;
use wire::{Instant, Span, VideoRate};

use crate::Dice;

const AUDIO_BYTES: usize = 100;
const AUDIO_EVERY: Span = Span::from_millis(20);

const VIDEO_PACKET: usize = 1_200;

/// Video repeats itself this often: one large frame, then usual ones.
const CYCLE: Span = Span::from_secs(2);
const FRAMES_PER_CYCLE: u64 = 60;
const LARGE_FRAME_TIMES: usize = 5;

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
    /// Of the frame being sent.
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

    /// Nothing if the whole frame is withheld. As in an encoder, a new rate applies from the next frame on.
    fn next_packet(&mut self, allowed: VideoRate) -> Option<usize> {
        if self.bytes_left == 0 && allowed >= VideoRate::LEAST.min(self.full_rate) {
            self.bytes_left = self.frame_bytes(allowed.min(self.full_rate));
        }
        let bytes = self.bytes_left.min(VIDEO_PACKET);
        self.bytes_left -= bytes;
        self.frames_sent += u64::from(self.bytes_left == 0);
        (bytes > 0).then_some(bytes)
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

    /// The stream and size of the next packet that is due.
    pub fn pop(&mut self, now: Instant) -> Option<(Stream, usize)> {
        if self.next_audio <= now {
            self.next_audio += AUDIO_EVERY;
            return Some((Stream::Audio, AUDIO_BYTES));
        }
        while let Some(video) = self.video.as_mut().filter(|video| video.due() <= now) {
            if let Some(bytes) = video.next_packet(self.allowed) {
                return Some((Stream::Video, bytes));
            }
        }
        None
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
            while let Some((stream, bytes)) = pattern.pop(now) {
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
}
