//! Long runs of B-frames in slow video, from a client that can't be asked.
//!
//! The frame that is sent ahead of such a run is a second or more ahead of it, so the run looks like a step back. But to time
//! the stream anew at each run would add the silence between two frames every time, and nothing would take that off.
//! So the frames that are sent ahead are dated by each other, as in a short run, and B-frames by how far they have come.

use wire::Span;

use super::clock_rate::Hertz;
use super::history::OLDEST_RESENT;
use super::stream::{RESTART, STOPPED};

/// The frames that a stream's newest has been sent ahead of.
#[derive(Clone, Copy, Default)]
pub struct BFrames {
    /// The ticks that the newest has left for them, and how far they have filled those in.
    room: u64,
    filled: u64,
    /// The most ticks by which one of them has been behind it.
    depth: u64,
    /// The frame before it had such a run. So this one is slow too, though it may come in a rush.
    follows_run: bool,
}

impl BFrames {
    /// Whether none has come since the newest.
    pub fn is_empty(&self) -> bool {
        self.filled == 0 && self.depth == 0
    }

    /// Notes a packet that is so many `ticks` ahead of the newest.
    pub fn on_step(&mut self, ticks: u64) {
        if ticks > 0 {
            *self = Self { room: ticks, filled: 0, depth: 0, follows_run: self.filled > 0 };
        }
    }

    /// Takes a packet that is so many `ticks` behind the newest, if it is one of them. There has been a `stop` since that.
    pub fn take(&mut self, ticks: u64, stop: Span, rate: Hertz) -> bool {
        let is_long = (RESTART..OLDEST_RESENT).contains(&rate.time_of(self.room));
        let is_one = is_long && (1..self.room).contains(&ticks) && (stop > Span::ZERO || self.follows_run);
        if is_one {
            self.filled = self.filled.max(self.room - ticks);
            self.depth = self.depth.max(ticks);
        }
        is_one
    }

    /// How far they have fallen behind their timestamps, in the `time` since the newest.
    pub fn slip(&self, time: Span, rate: Hertz) -> Span {
        time - rate.time_of(self.filled)
    }

    /// How many ticks the furthest of them is behind the newest, if that may be a stray one. It is not if all were close
    /// behind it: they are then a short run, and the room was left by a mute or a step.
    pub fn rest(&self, rate: Hertz) -> Option<u64> {
        (rate.time_of(self.depth) >= STOPPED).then(|| self.room - self.filled)
    }
}
