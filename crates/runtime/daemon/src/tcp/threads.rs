//! The threads that read and write connections with media. There is one for each thread of lanes, so that they have as
//! many cores as those do.
//!
//! Like a lane, each lets its input gather for a [`Beat`]. What they spend on calls is charged to the lanes, so that
//! admission counts it. See journal/decisions/speed/the-other-ways-in.md.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tokio::runtime::Builder;
use wire::{Instant, Span};

use crate::Problem;
use crate::clock::since_boot;
use crate::lanes::{Beat, Intake, thread_time};

/// A thread reads its CPU time once in so many frames, since that takes a system call.
const FRAMES_IN_A_READING: u64 = 128;

/// No frame takes a thread longer, though its core is shared.
const SLOWEST_FRAME: Span = Span::from_micros(50);

/// A frame that a connection has carried.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Frame {
    /// It was written to a party of a call.
    ToParty,
    /// It was read, or was an answer. Any client can cause any number of these.
    Other,
}

/// How many threads a service gets, and what all of them have spent on calls.
#[derive(Clone)]
pub(crate) struct Threads {
    pub count: usize,
    spent_micros: Arc<AtomicU64>,
}

impl Threads {
    pub fn new(count: usize) -> Self {
        Self { count, spent_micros: Arc::default() }
    }

    /// One lane thread's share of the CPU time that they have spent on calls so far.
    pub fn spent_for_each(&self) -> Span {
        Span(self.spent_micros.load(Relaxed) / self.count as u64)
    }

    /// Starts those of one service. `serve` makes the task of each, given its number.
    pub fn spawn<T: Future<Output = ()> + Send + 'static>(
        &self,
        name: &str,
        serve: impl Fn(usize) -> T,
    ) -> Result<(), Problem> {
        (0..self.count).try_for_each(|number| {
            let mut builder = Builder::new_current_thread();
            builder.on_thread_park(let_input_gather);
            builder.on_thread_unpark(|| THIS.with_borrow_mut(|this| this.turn_began = now()));
            let (task, spent_micros) = (serve(number), self.spent_micros.clone());
            crate::watchdog::spawn_with(builder, name, || {
                Ok(async {
                    THIS.with_borrow_mut(|this| this.spent_micros = spent_micros);
                    task.await
                })
            })
        })
    }
}

/// The state of one such thread.
#[derive(Default)]
struct Thread {
    beat: Beat,
    turn_began: Instant,
    turn: Intake,
    meter: Meter,
    /// The frames that it has carried since its last heartbeat, and what that showed.
    frames_since_beat: u64,
    lag: Span,
    spent_micros: Arc<AtomicU64>,
}

thread_local! {
    static THIS: RefCell<Thread> = RefCell::default();
}

/// Counts a `frame` that this thread has carried.
pub(crate) fn count(frame: Frame) {
    THIS.with_borrow_mut(|this| {
        this.turn.datagrams += 1;
        this.frames_since_beat += 1;
        if let Some(spent) = this.meter.count(frame, thread_time) {
            this.spent_micros.fetch_add(spent.0, Relaxed);
        }
    });
}

/// Notes that this thread's heartbeat was so `late`, which is how long its tasks wait for their turn. It counts only as far as
/// the thread's frames explain it, since shedding calls would not help one that has few.
pub(super) fn note_heartbeat(late: Span) {
    THIS.with_borrow_mut(|it| it.lag = late.min(SLOWEST_FRAME * std::mem::take(&mut it.frames_since_beat)));
}

/// How far this thread is behind.
pub(super) fn lag() -> Span {
    THIS.with_borrow(|it| it.lag)
}

/// Has this thread be so far behind.
#[cfg(test)]
pub(crate) fn fall_behind(lag: Span) {
    THIS.with_borrow_mut(|it| it.lag = lag);
}

/// Runs when no task has anything to do, just before the thread would wait for input.
fn let_input_gather() {
    let next = THIS.with_borrow_mut(|it| it.beat.next(it.turn_began, std::mem::take(&mut it.turn)));
    next.into_iter().for_each(|next| std::thread::sleep((next - now()).into()));
}

fn now() -> Instant {
    Instant(0) + since_boot().into()
}

/// Finds the part of a thread's time that is for calls.
///
/// A party reads about as many frames as it sends, and what it is sent has been policed. So each frame to a party counts
/// as two, and no flood of input makes the relay refuse calls.
#[derive(Default)]
struct Meter {
    frames: u64,
    to_parties: u64,
    used_before: Span,
}

impl Meter {
    /// Now and then it asks how much CPU time the thread has `used`, and returns the calls' part since it last did.
    fn count(&mut self, frame: Frame, used: impl FnOnce() -> Span) -> Option<Span> {
        self.frames += 1;
        self.to_parties += u64::from(frame == Frame::ToParty);
        (self.frames == FRAMES_IN_A_READING).then(|| {
            let last = std::mem::replace(self, Self { used_before: used(), ..Self::default() });
            (self.used_before - last.used_before) * last.frames.min(2 * last.to_parties) / last.frames
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_lane_is_charged_its_share_of_what_all_the_threads_have_spent() {
        let (threads, each) = (Threads::new(2), Span::from_millis(5));
        let (done, mut finished) = tokio::sync::mpsc::unbounded_channel();
        let work = |_| {
            let done = done.clone();
            async move {
                while thread_time() < each {}
                (0..FRAMES_IN_A_READING).for_each(|_| count(Frame::ToParty));
                done.send(thread_time()).unwrap();
            }
        };
        threads.spawn("test", work).unwrap();
        let used = finished.recv().await.unwrap() + finished.recv().await.unwrap();
        assert!((each..=used / 2).contains(&threads.spent_for_each()));
    }

    #[test]
    fn a_late_heartbeat_is_a_lag_only_as_far_as_the_threads_frames_explain_it() {
        let lags = [2_000, 100, 0].map(|frames| {
            (0..frames).for_each(|_| count(Frame::Other));
            note_heartbeat(Span::from_millis(40));
            lag()
        });
        assert_eq!(lags, [40, 5, 0].map(Span::from_millis));
    }

    #[test]
    fn calls_are_charged_for_both_directions_and_not_for_a_flood() {
        // Each frame takes 5 µs, and 640 of them are to parties.
        let charged = |frames: u64| {
            let mut meter = Meter::default();
            let kind = |nth| if nth % (frames / 640) == 0 { Frame::ToParty } else { Frame::Other };
            (1..=frames)
                .filter_map(|nth| meter.count(kind(nth), || Span(nth * 5)))
                .map(|it| it.0)
                .sum::<u64>()
        };
        assert_eq!([640, 1_280, 20_480].map(charged), [3_200, 6_400, 6_400]);
    }
}
