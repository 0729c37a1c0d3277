//! Estimates the sender's clock offset, to tell when each packet was sent by the receiver's clock.
//!
//! The hops give the earliest time at which each packet can have been sent, and the packet carries its sender's
//! timestamp. Together they bound the offset between the two callers' clocks. No failover or queue changes that offset,
//! so the best bound so far gives the age of every packet, even one whose hops have large clock errors.

use trunk::ClockFilter;
use wire::{Deadline, Instant, LIFETIME, Span, Timestamp};

use crate::Stream;

/// The sender's clock, in [`TICK`]s. It wraps every 8.4 s.
pub type Stamp = [u8; 2];
const TICK: u64 = 128;

/// A stamp is unambiguous only within half of its range.
const STAMP_REACH: Span = Span(TICK << 15);

/// The stamp for a packet that is sent at `time`, and the time that it stands for exactly.
pub fn stamp(time: Instant) -> (Stamp, Instant) {
    let ticks = time.0 / TICK;
    ((ticks as u16).to_be_bytes(), Instant(ticks * TICK))
}

/// What is known of the clock of one incarnation of the other party.
#[derive(Default)]
pub struct SenderClock {
    deadline: Deadline,
    offset: ClockFilter,
    /// For audio and for video: the sequence number and stamp of the newest packet that was in time, and when it was sent.
    newest: [Option<(u32, Stamp, Instant)>; 2],
}

impl SenderClock {
    pub fn new(deadline: Deadline) -> Self {
        Self { deadline, ..Self::default() }
    }

    /// The earliest that a packet can have been sent, given what the `hops` say and its `stamp`.
    pub fn earliest(&mut self, now: Instant, hops: Timestamp, stamp: Stamp) -> Instant {
        // Trunks understate ages of over 2 s, so a very old packet says nothing of the offset.
        if now - hops.at > LIFETIME + self.deadline.span() || hops.error >= STAMP_REACH {
            return hops.earliest();
        }
        let earliest = hops.earliest().0 as i64;
        let sent = widen(stamp, earliest - self.offset.lower(now).unwrap_or(0));
        // The upper bound only serves to discard a wrong lower bound. Hops round their errors, so it may discard a
        // right one, which costs a millisecond or two. Any tolerance here would let one bad packet skew all later ages.
        self.offset.at_most(now, (hops.at + hops.error).0 as i64 - sent);
        self.offset.at_least(now, earliest - sent);
        Instant(self.offset.lower(now).map_or(earliest, |offset| sent + offset) as u64).min(now)
    }

    /// Corrects the earliest time at which a packet is `said` to have been sent. If a later packet has
    /// overtaken it, their stamps show how much older it is, whatever a stolen relay says. The newest packet is never
    /// affected, so this silences no stream.
    pub fn in_order(
        &mut self,
        now: Instant,
        stream: Stream,
        sequence: u32,
        stamp: Stamp,
        said: Instant,
    ) -> Instant {
        let newest = &mut self.newest[stream as usize];
        if let Some((_, later, sent)) = newest.filter(|it| it.0 > sequence) {
            // A packet may have waited at its sender, so the later one's stamp can be up to a lifetime the lower.
            let slack = self.deadline.span().0 / TICK + 1;
            let ticks =
                u16::from_be_bytes(later).wrapping_sub(u16::from_be_bytes(stamp)).wrapping_add(slack as u16);
            return said.min(sent + Span(slack * TICK) - Span(u64::from(ticks) * TICK));
        }
        if now - said <= self.deadline.span() {
            *newest = Some((sequence, stamp, said));
        }
        said
    }
}

/// The reading of the sender's clock, in µs, that has this stamp and is nearest to `near`.
///
/// With the earliest time for `near`, a wrong guess is a whole wrap too early: the packet seems older, never younger.
fn widen(stamp: Stamp, near: i64) -> i64 {
    let near = near.div_euclid(TICK as i64);
    (near + i64::from(u16::from_be_bytes(stamp).wrapping_sub(near as u16).cast_signed())) * TICK as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A party's audio, and the errors in the ages found for it.
    struct Talk {
        clock: SenderClock,
        now: Instant,
        /// The sender's clock less the receiver's, in µs, and what that gains with each packet.
        lead: u64,
        gain: i64,
    }

    /// A packet's true delay, the hops' estimate of it, and their error, in ms.
    type Way = (u64, u64, u64);

    impl Talk {
        /// Starts after one packet over hops with no clock error.
        fn new(gain: i64) -> Self {
            let mut talk =
                Self { clock: SenderClock::default(), now: Instant(90_000_000), lead: 1 << 40, gain };
            talk.run(20, (80, 80, 0));
            talk
        }

        /// Talks for so many ms. Returns the least and the most by which an age was too high, in ms, rounded down.
        fn run(&mut self, millis: u64, (delay, estimate, error): Way) -> (i64, i64) {
            let mut errors = Vec::new();
            for _ in 0..millis / 20 {
                self.now += Span::from_millis(20);
                self.lead = self.lead.saturating_add_signed(self.gain);
                let (stamp, stamped) = stamp(self.now + Span(self.lead));
                let (sent, arrived) = (stamped - Span(self.lead), self.now + Span::from_millis(delay));
                let at = sent + Span::from_millis(delay) - Span::from_millis(estimate);
                let earliest =
                    self.clock.earliest(arrived, Timestamp { at, error: Span::from_millis(error) }, stamp);
                // The filter counts drift in whole µs.
                errors.push((self.now.0 as i64 - earliest.0 as i64 + 2).div_euclid(1_000));
            }
            (*errors.iter().min().unwrap(), *errors.iter().max().unwrap())
        }
    }

    #[test]
    fn one_sure_packet_dates_those_that_come_behind_or_against_a_queue_of_any_depth() {
        for queue in [10, 100, 500, 2_000, 4_000] {
            assert_eq!(Talk::new(0).run(5_000, (80 + queue, 80, queue)), (0, 0), "behind {queue} ms");
            assert_eq!(Talk::new(0).run(5_000, (80, 80, queue)), (0, 0), "against {queue} ms");
        }
    }

    #[test]
    fn a_queue_as_long_as_the_wrap_of_the_stamp_does_not_hide() {
        for queue in (7_000..18_000).step_by(100) {
            assert!(Talk::new(0).run(100, (80 + queue, 80, queue)).0 >= 0, "{queue} ms");
        }
    }

    #[test]
    fn a_packet_whose_age_was_too_high_to_tell_does_not_move_the_offset() {
        let mut talk = Talk::new(0);
        talk.run(20, (3_000, 2_000, 0));
        assert_eq!(talk.run(20, (380, 80, 300)), (0, 0));
    }

    #[test]
    fn drift_makes_no_age_too_low_and_none_higher_than_the_hops_tell() {
        for gain in [-2, 2] {
            let mut talk = Talk::new(gain);
            assert_eq!(talk.run(600_000, (390, 390, 0)), (0, 0));
            let (least, most) = talk.run(3_600_000, (390, 390, 100));
            assert!(least == 0 && most <= 100, "{least} to {most}");
        }
    }

    #[test]
    fn an_offset_that_was_wrong_gives_way_to_hops_that_are_sure() {
        for wrong_by in [1, 3, 20] {
            let mut talk = Talk::new(0);
            talk.run(1_000, (80 + wrong_by, 80, 0));
            assert_eq!(talk.run(1_000, (390, 390, 0)), (0, 0), "{wrong_by} ms");
        }
    }

    #[test]
    fn a_sender_whose_clock_stood_still_is_dated_truly_at_once() {
        for stood in [100_000, 3_000_000, 4_200_000, 8_300_000, 60_000_000] {
            let mut talk = Talk::new(0);
            talk.lead -= stood;
            assert_eq!(talk.run(1_000, (80, 80, 0)), (0, 0));
        }
    }
}
