//! The earliest that the bytes which are read from a connection can have been due at this host.
//!
//! SRTP carries no send time, so what waited through a pause must not look fresh. The kernel's timestamps don't serve:
//! TCP merges buffers and keeps the later stamp, and what a full window held back at the client arrives only after the
//! pause. So input is dated by when its connection last had nothing waiting at either end.

use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use crate::clock::since_boot;

/// How often a thread that has connections looks at them all. Ages are too high by up to two of these.
const HEARTBEAT: Duration = Duration::from_millis(4);

/// So many bytes that have waited for so long may have had others behind them, which the client could not send.
const BACKLOG: (usize, Duration) = (4_096, Duration::from_millis(100));

/// A client that has a backlog sends whole segments, which are at least this long. A shorter one shows that it has none.
const SEGMENT: usize = 1_100;

/// Nor does such a client fall silent for longer than a round trip, unless it waits to retransmit. So this many such
/// silences show that it has none.
const SILENCES: u8 = 3;

/// A time that the connections of one thread share.
type Shared = Mutex<Duration>;

/// Finds the time before which no input has come to any of this thread's connections without waking its task.
#[derive(Default)]
pub(super) struct Heartbeat(Weak<Shared>);

impl Heartbeat {
    /// Its time, which advances for as long as anyone holds it.
    fn hold(&mut self) -> Arc<Shared> {
        self.0.upgrade().unwrap_or_else(|| {
            let polled = Arc::new(Mutex::new(since_boot()));
            self.0 = Arc::downgrade(&polled);
            tokio::spawn(beat(self.0.clone()));
            polled
        })
    }
}

async fn beat(polled: Weak<Shared>) {
    loop {
        // The runtime polls the sockets before it fires a timer, and runs its tasks in the order that they woke.
        let before = since_boot();
        tokio::time::sleep(HEARTBEAT).await;
        super::threads::note_heartbeat(since_boot().saturating_sub(before + HEARTBEAT).into());
        let Some(polled) = polled.upgrade() else { return };
        *polled.lock().expect("one thread uses it") = before;
    }
}

/// The date of what was last read from a connection, counted from boot.
#[derive(Clone, Default)]
pub(crate) struct Arrival(Arc<Shared>);

impl Arrival {
    pub fn get(&self) -> Duration {
        *self.0.lock().expect("one thread uses it")
    }
}

/// Keeps one connection's [`Arrival`].
pub(super) struct Dating {
    polled: Arc<Shared>,
    arrival: Arrival,
    /// The bytes read since the socket was last empty.
    run: usize,
    /// The client may have a backlog, and has not shown that it is through it.
    is_behind: bool,
    /// When the last run ended, and the long silences since it fell behind.
    emptied: Duration,
    silences: u8,
}

impl Dating {
    pub fn new(heartbeat: &mut Heartbeat, arrival: Arrival) -> Self {
        Self {
            polled: heartbeat.hold(),
            arrival,
            run: 0,
            is_behind: false,
            emptied: Duration::ZERO,
            silences: 0,
        }
    }

    /// Notes that so many `bytes` were read, from a connection with this `round_trip`.
    pub fn on_read(&mut self, bytes: usize, round_trip: impl FnOnce() -> Duration) {
        let polled = *self.polled.lock().expect("one thread uses it");
        if self.run == 0 && self.is_behind {
            self.silences += u8::from(polled.saturating_sub(self.emptied) > round_trip() + HEARTBEAT);
        }
        if self.run == 0 && (!self.is_behind || self.silences >= SILENCES) {
            *self.arrival.0.lock().expect("one thread uses it") = polled;
            (self.is_behind, self.silences) = (false, 0);
        }
        self.run += bytes;
    }

    /// Notes that there was nothing to read.
    pub fn on_empty(&mut self) {
        let (run, now) = (std::mem::take(&mut self.run), since_boot());
        if run > 0 {
            self.emptied = now;
        }
        if (1..SEGMENT).contains(&run) {
            self.is_behind = false;
        } else if run >= BACKLOG.0 && now > self.arrival.get() + BACKLOG.1 {
            self.is_behind = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_follows_a_backlog_is_as_old_until_the_client_sends_less_than_a_segment() {
        let paused = since_boot() - Duration::from_secs(1);
        let polled = Arc::new(Mutex::new(paused));
        let mut dating = Dating {
            polled: polled.clone(),
            arrival: Arrival::default(),
            run: 0,
            is_behind: false,
            emptied: Duration::ZERO,
            silences: 0,
        };
        let is_old = [60_000, 1_448, 2_896, 120, 1_448, 2_896].map(|bytes| {
            dating.on_read(bytes, || Duration::from_secs(9));
            dating.on_empty();
            *polled.lock().unwrap() = since_boot();
            dating.arrival.get() == paused
        });
        assert_eq!(is_old, [true, true, true, true, false, false]);
    }

    #[test]
    fn time_alone_does_not_end_a_backlog() {
        let paused = since_boot() - Duration::from_secs(1);
        let polled = Arc::new(Mutex::new(paused));
        let mut dating = Dating::new(&mut Heartbeat(Arc::downgrade(&polled)), Arrival::default());
        for bytes in [60_000, 1_448, 1_448] {
            dating.on_read(bytes, || Duration::from_secs(600));
            dating.on_empty();
            *polled.lock().unwrap() = since_boot() + Duration::from_secs(60);
        }
        assert_eq!(dating.arrival.get(), paused);
    }

    /// After a pause, a client with this round trip sends a frame every 33 ms. Which is the first that counts as fresh?
    fn first_fresh_frame(round_trip_ms: u64) -> Option<usize> {
        let paused = since_boot() - Duration::from_secs(1);
        let polled = Arc::new(Mutex::new(paused));
        let mut dating = Dating::new(&mut Heartbeat(Arc::downgrade(&polled)), Arrival::default());
        [60_000, 5_770, 5_770, 5_770, 5_770].into_iter().position(|bytes| {
            dating.on_read(bytes, || Duration::from_millis(round_trip_ms));
            dating.on_empty();
            *polled.lock().unwrap() = dating.emptied + Duration::from_millis(33);
            dating.arrival.get() != paused
        })
    }

    #[test]
    fn a_client_that_sends_only_whole_segments_has_caught_up_once_it_pauses_between_them() {
        assert_eq!([10, 100].map(first_fresh_frame), [Some(3), None]);
    }

    /// Its frames come more often than its round trip, as the bursts of a backlog would.
    #[test]
    #[should_panic(expected = "its video is heard again")]
    fn known_issue_a_distant_client_that_sends_only_whole_segments_never_shows_that_it_has_caught_up() {
        assert!(first_fresh_frame(100).is_some(), "its video is heard again");
    }
}
