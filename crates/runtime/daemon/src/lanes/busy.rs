//! CPU utilisation of a lane's thread.
//!
//! Utilisation is CPU time divided by CPU time plus sleep. Time in the run queue counts as neither. So a noisy machine
//! does not make a lightly loaded lane look busy, and a lane that is too starved ever to sleep looks full.
//!
//! The kernel's [receiving](super::receiving) takes some of the time in which it sleeps, and so do the threads of its TCP
//! connections. With those added, utilisation is over all the time that has passed. The greater of the two figures counts.
//!
//! Time spent on handshakes counts as sleep, since anyone can send a hello and calls have priority over them.

use nix::time::{ClockId, clock_gettime};
use relay::BUSY_EVERY;
use wire::{Instant, Span};

/// The measure of one thread.
#[derive(Default)]
pub struct Busy {
    since: Instant,
    used_before: Span,
    slept: Span,
    excused: Span,
    /// What the kernel spends for the thread, as a share of the thread's own time.
    pub receiving: f64,
    /// What the threads of TCP connections have spent for it so far.
    pub connections: Span,
    connections_before: Span,
}

impl Busy {
    /// Records CPU time that was `used` for handshakes.
    pub fn excuse(&mut self, used: Span) {
        self.excused += used;
    }

    /// Records a sleep that ended `now`. Returns the utilisation once in each measuring period.
    pub fn note(&mut self, now: Instant, slept: Span, used: impl FnOnce() -> Span) -> Option<f64> {
        self.slept += slept;
        if now < self.since + BUSY_EVERY {
            return None;
        }
        let total = used();
        let (used, slept) = (total - self.used_before - self.excused, self.slept + self.excused);
        let others = used.scaled(self.receiving) + (self.connections - self.connections_before);
        let with_others = (used + others).0 as f64 / (now - self.since).0 as f64;
        (self.since, self.used_before, self.connections_before) = (now, total, self.connections);
        (self.slept, self.excused) = (Span::ZERO, Span::ZERO);
        Some((used.0 as f64 / (used + slept).0.max(1) as f64).max(with_others.min(1.0)))
    }
}

/// The CPU time that this thread has used so far.
pub fn thread_time() -> Span {
    clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID)
        .map_or(Span::ZERO, |time| std::time::Duration::from(time).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waiting_for_a_core_is_not_work_but_leaves_less_time_for_it() {
        let (mut busy, mut now, mut total) = (Busy::default(), Instant(0), Span::ZERO);
        let mut after = |used, waited, slept| {
            now += Span::from_millis(used + waited + slept);
            total += Span::from_millis(used);
            busy.note(now, Span::from_millis(slept), || total)
        };
        assert_eq!(after(10, 0, 90), None);
        assert_eq!(after(15, 0, 135), Some(0.1));
        assert_eq!(after(25, 150, 100), Some(0.2));
        assert_eq!(after(25, 225, 0), Some(1.0));
    }

    #[test]
    fn the_kernels_receiving_is_work_whether_the_lane_sleeps_or_waits_meanwhile() {
        let (mut busy, ms) = (Busy { receiving: 0.25, ..Busy::default() }, Span::from_millis);
        assert_eq!(busy.note(Instant(0) + ms(250), ms(150), || ms(100)), Some(0.5));
        assert_eq!(busy.note(Instant(0) + ms(500), ms(125), || ms(200)), Some(0.5));
        assert_eq!(busy.note(Instant(0) + ms(750), ms(10), || ms(440)), Some(1.0));
    }

    #[test]
    fn so_is_the_time_of_the_threads_that_serve_its_connections() {
        let (mut busy, ms) =
            (Busy { connections: Span::from_millis(100), ..Busy::default() }, Span::from_millis);
        assert_eq!(busy.note(Instant(0) + ms(250), ms(200), || ms(50)), Some(0.6));
        assert_eq!(busy.note(Instant(0) + ms(500), ms(200), || ms(100)), Some(0.2));
    }

    #[test]
    fn a_lane_that_fills_its_spare_time_with_hellos_is_no_busier() {
        let (mut busy, ms) = (Busy::default(), Span::from_millis);
        busy.excuse(ms(90));
        assert_eq!(busy.note(Instant(0) + ms(250), ms(0), || ms(100)), Some(0.1));
        assert_eq!(busy.note(Instant(0) + ms(500), ms(0), || ms(200)), Some(1.0));
    }
}
