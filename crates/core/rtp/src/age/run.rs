//! A *run*: packets of one stream that come in order, on a clock that is known, from a client that echoes.
//!
//! Of all the rules of a [`Stream`](super::stream::Stream), only the sum of its waits applies to such a packet. So the stream
//! says once how long that will be so, and its packets then change only this small record. The first packet that does not
//! fit ends the run, and so does an echo. The stream then takes the whole run as one step.

use wire::{Instant, Span};

use super::NOTABLE;
use super::clock_rate::Hertz;
use super::gain::Lead;
use super::stream::{Newest, shown_after, wait_by_echoes};
use crate::packet::Header;

/// What such packets read and write.
#[derive(Clone)]
pub struct Run {
    pub ssrc: u32,
    pub payload_type: u8,
    /// What the classifier takes its packets for, and what its clock shows.
    pub is_video: bool,
    pub is_audio: bool,
    pub is_anchored: bool,
    pub hertz: u32,
    pub slowness: u16,
    /// The number of the packet before it, and that of its newest.
    pub began: u16,
    pub sequence: u16,
    /// The latest step of the timestamps, and the least. There has been none while that is `u16::MAX`.
    pub step: u16,
    pub least_step: u16,
    pub timestamp: u32,
    pub arrived: Instant,
    /// It ends by then, when the stream's rate or gain is next measured.
    pub until: Instant,
    /// When the stream's history needs its next sample.
    pub next_sample: Instant,
    pub wait: Span,
    pub shown: Span,
    pub unlimited: Span,
    /// The shortest queue that echoes have met since its newest packet, or [`NO_ECHO`].
    pub echoed: Span,
    /// The longest wait before its newest packet's.
    pub longest_wait: Span,
    pub lead: Lead,
}

pub const NO_ECHO: Span = Span(u64::MAX);

impl Run {
    /// By how many ticks a packet is ahead, if it is the very next and its timestamp has not leapt.
    #[inline]
    pub fn ticks_to(&self, header: Header) -> Option<u16> {
        let ticks = u16::try_from(header.timestamp.wrapping_sub(self.timestamp)).ok()?;
        let most = u64::from(self.step) + self.rate().ticks_in(NOTABLE);
        let is_next = header.sequence == self.sequence.wrapping_add(1) && header.sequence != self.began;
        (is_next && u64::from(ticks) <= most && ticks < u16::MAX).then_some(ticks)
    }

    /// Takes a packet and gives its wait, if it fits. That wait is at most the `longest`.
    #[inline]
    pub fn step(&mut self, arrived: Instant, header: Header, is_video: bool, longest: Span) -> Option<Span> {
        let ticks = self.ticks_to(header)?;
        let is_alike = header.payload_type == self.payload_type && is_video == self.is_video;
        if !is_alike || !(self.arrived..self.until).contains(&arrived) {
            return None;
        }
        let (interval, sending) = (arrived - self.arrived, self.rate().time_of(ticks.into()));
        if ticks > 0 {
            (self.step, self.least_step) = (ticks, self.least_step.min(ticks));
        }
        (self.sequence, self.timestamp, self.arrived) = (header.sequence, header.timestamp, arrived);
        self.lead.on_packet(sending, interval);
        self.longest_wait = self.longest_wait.max(self.wait);
        let echoed = Some(self.echoed).filter(|&it| it != NO_ECHO);
        self.wait = wait_by_echoes((self.unlimited, echoed), (interval, sending), true, Some(longest));
        self.shown = shown_after(self.shown, (interval, sending), self.slowness.into()).min(self.wait);
        (self.unlimited, self.echoed) = (self.wait, NO_ECHO);
        Some(self.wait)
    }

    pub fn newest(&self) -> Newest {
        let Self { ssrc, timestamp, arrived, wait, shown, .. } = *self;
        Newest { ssrc, timestamp, arrived, wait, shown, rate: self.rate() }
    }

    #[inline]
    fn rate(&self) -> Hertz {
        Hertz(self.hertz.into())
    }
}
