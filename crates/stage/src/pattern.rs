//! What a party sends and when, from the scenario format.

use check::Stream;
use wire::{Class, Instant, Span};

use crate::Dice;

const AUDIO_BYTES: usize = 100;
const AUDIO_EVERY: Span = Span::from_millis(20);

const VIDEO_PACKET: usize = 1_200;

/// Video repeats itself this often: one large frame, then usual ones.
const CYCLE: Span = Span::from_secs(2);
const FRAMES_PER_CYCLE: u64 = 60;
const LARGE_FRAME_TIMES: usize = 5;

/// 1.5 Mbit/s for two seconds, shared among 59 usual frames and the large one.
const USUAL_FRAME: usize = 375_000 / (FRAMES_PER_CYCLE as usize - 1 + LARGE_FRAME_TIMES);

/// One party's media.
#[derive(Debug)]
pub struct Pattern {
    next_audio: Instant,
    video: Option<Video>,
}

#[derive(Debug)]
struct Video {
    start: Instant,
    /// How far through its cycle it was at the start, in frames.
    phase: u64,
    frames_sent: u64,
    /// Of the frame being sent.
    bytes_sent: usize,
}

impl Video {
    fn due(&self) -> Instant {
        self.start + CYCLE * self.frames_sent / FRAMES_PER_CYCLE
    }

    fn next_packet(&mut self) -> usize {
        let large = (self.phase + self.frames_sent).is_multiple_of(FRAMES_PER_CYCLE);
        let left = USUAL_FRAME * if large { LARGE_FRAME_TIMES } else { 1 } - self.bytes_sent;
        if left > VIDEO_PACKET {
            self.bytes_sent += VIDEO_PACKET;
        } else {
            (self.frames_sent, self.bytes_sent) = (self.frames_sent + 1, 0);
        }
        left.min(VIDEO_PACKET)
    }
}

impl Pattern {
    /// Media that starts `now`, each stream at a random phase.
    pub fn new(now: Instant, class: Class, dice: &mut Dice) -> Self {
        let next_audio = now + dice.within(AUDIO_EVERY);
        let video = (class == Class::Video).then(|| Video {
            start: now + dice.within(CYCLE / FRAMES_PER_CYCLE),
            phase: dice.below(FRAMES_PER_CYCLE as usize) as u64,
            frames_sent: 0,
            bytes_sent: 0,
        });
        Self { next_audio, video }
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
        let video = self.video.as_mut().filter(|video| video.due() <= now)?;
        Some((Stream::Video, video.next_packet()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Use;

    #[test]
    fn two_seconds_hold_a_hundred_audio_packets_and_three_megabits_of_video_in_sixty_bursts() {
        let mut pattern = Pattern::new(Instant(0), Class::Video, &mut Dice::new(1, Use::Party, 0));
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
