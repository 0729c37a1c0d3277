//! State that the app's threads share with the call's own threads.

use std::collections::VecDeque;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use caller::Caller;

use crate::clock::uptime;
use crate::{EndReason, Event, Packet, Stream};

/// The caller's state machine, and its output that the app has not taken yet.
pub struct Inner {
    pub caller: Caller,
    /// Received packets, each with its send time by the state machine's clock.
    media: VecDeque<(wire::Instant, Stream, Vec<u8>)>,
    pub events: VecDeque<Event>,
    /// Set at admission, whether or not the app has taken that event.
    pub admitted: bool,
    pub must_save: bool,
    /// The last try to write the state file failed, so it may lack a message that the app has had.
    pub cannot_save: bool,
    /// The app has asked to confirm its message itself, and has not yet.
    pub awaits_confirmation: bool,
    /// A message waits for room in the send window.
    pub awaits_room: bool,
    /// The app has asked for a message that it [may not take](Caller::may_take) yet.
    pub awaits_lease: bool,
    /// The call has ended, or was dropped.
    pub over: bool,
}

impl Inner {
    /// The next event for the app. Deliveries wait while the last is unconfirmed or unrecorded, or while it may be replaced. The rest overtake them.
    pub fn take_event(&mut self, now: wire::Instant) -> Option<Event> {
        let reason = self.caller.summary().reason;
        if reason == EndReason::Superseded || self.over && reason == EndReason::Lost {
            // They have had no receipt, so a later incarnation gets them.
            self.events.retain(|event| !event.is_delivery());
        }
        let is_busy = self.cannot_save || self.awaits_confirmation;
        self.awaits_lease =
            !is_busy && self.events.front().is_some_and(Event::is_delivery) && !self.caller.may_take(now);
        let is_held = is_busy || self.awaits_lease;
        let next = self.events.iter().position(|event| !(is_held && event.is_delivery()))?;
        let event = self.events.remove(next)?;
        if matches!(event, Event::Ended(_)) {
            // The remaining deliveries were not confirmed to the sender, and are left to the next incarnation.
            self.events.clear();
        }
        Some(event)
    }

    /// Drops the packets at the front that can no longer be handed over in time.
    fn expire_media(&mut self, now: wire::Instant) {
        let max_age = self.caller.media_deadline().max_age();
        while self.media.pop_front_if(|(sent_at, ..)| now - *sent_at > max_age).is_some() {
            self.caller.count_as_late();
        }
    }
}

pub struct Shared {
    inner: Mutex<Inner>,
    origin: Duration,
    /// Notified when there is media.
    pub media_came: Condvar,
    /// Notified on any other change.
    pub news_came: Condvar,
    /// Ends the network thread's sleep.
    pub waker: mio::Waker,
}

/// The state machine's clock starts here, so that a packet can have a send time before the call was joined.
pub const START: wire::Instant = wire::Instant(3_600_000_000);

impl Shared {
    /// Wraps a caller that was made at [`START`].
    pub fn new(caller: Caller, waker: mio::Waker) -> Self {
        let (media, events) = Default::default();
        let (admitted, must_save, cannot_save, awaits_confirmation, awaits_room, over) = Default::default();
        let inner = Mutex::new(Inner {
            caller,
            media,
            events,
            admitted,
            must_save,
            cannot_save,
            awaits_confirmation,
            awaits_room,
            awaits_lease: false,
            over,
        });
        Self { inner, origin: uptime(), media_came: Condvar::new(), news_came: Condvar::new(), waker }
    }

    pub fn lock(&self) -> MutexGuard<'_, Inner> {
        self.inner.lock().expect("no thread panics inside the call")
    }

    /// The state machine's time. Read it with the lock held, so that the state machine never sees it go back.
    pub fn now(&self) -> wire::Instant {
        START + (uptime() - self.origin).into()
    }

    /// The next packet that is still in time.
    pub fn take_media(&self, inner: &mut Inner) -> Option<Packet> {
        // In this order, a pause between the two readings can only make the packet seem older.
        let (apps_now, now) = (Instant::now(), self.now());
        inner.expire_media(now);
        let (sent_at, stream, payload) = inner.media.pop_front()?;
        let sent = apps_now - Duration::from(now - sent_at);
        // The last 4 ms before the deadline are for the app to be scheduled.
        let due = sent + Duration::from(inner.caller.media_deadline().max_age());
        Some(Packet { stream, payload, sent, due })
    }

    /// Gives the state machine some input, and has the network thread act on it.
    pub fn feed<T>(&self, input: impl FnOnce(&mut Caller, wire::Instant) -> T) -> T {
        let mut inner = self.lock();
        let result = input(&mut inner.caller, self.now());
        drop(inner);
        self.wake();
        result
    }

    pub fn wake(&self) {
        // It fails only if the thread is gone, with nothing left to do.
        self.waker.wake().ok();
    }

    /// Waits until `take` gives something, the call is over, or the `timeout` has passed.
    pub fn wait_for<T>(
        &self,
        signal: &Condvar,
        timeout: Option<Duration>,
        mut take: impl FnMut(&mut Inner) -> Option<T>,
    ) -> Option<T> {
        let mut taken = None;
        let lacking = |inner: &mut Inner| {
            taken = take(inner);
            taken.is_none() && !inner.over
        };
        drop(signal.wait_timeout_while(self.lock(), timeout.unwrap_or(Duration::MAX), lacking));
        taken
    }

    /// Moves the state machine's events to the app's queues, and wakes the threads that wait for them.
    pub fn publish(&self, inner: &mut Inner) {
        let (mut media, mut news) = (false, false);
        while let Some(event) = inner.caller.poll_event() {
            if let caller::Event::Media { stream, payload, sent_at } = event {
                inner.media.push_back((sent_at, stream, payload));
                media = true;
            } else {
                inner.admitted |= matches!(event, caller::Event::Admitted(_));
                inner.must_save |= event == caller::Event::Save;
                inner.over |= matches!(event, caller::Event::Ended(_));
                inner.events.extend(for_the_app(event));
                news = true;
            }
        }
        if inner.awaits_room && !inner.caller.is_control_full() {
            (inner.awaits_room, news) = (false, true);
        }
        if inner.awaits_lease && inner.caller.may_take(self.now()) {
            (inner.awaits_lease, news) = (false, true);
        }
        if media || inner.over {
            // This bounds the queue of an app that takes no media.
            inner.expire_media(self.now());
            self.media_came.notify_all();
        }
        if news || inner.over {
            self.news_came.notify_all();
        }
    }
}

fn for_the_app(event: caller::Event) -> Option<Event> {
    Some(match event {
        caller::Event::Admitted(placement) => Event::Admitted(placement),
        caller::Event::Route(placement) => Event::Route(placement),
        caller::Event::Refused(refusal) => Event::Refused(refusal),
        caller::Event::Rate(allowed) => Event::Rate(allowed),
        caller::Event::VideoGranted(video) => Event::VideoGranted(video),
        caller::Event::VideoRefused(video) => Event::VideoRefused(video),
        caller::Event::OverRate { packets } => Event::OverRate(packets),
        caller::Event::Interrupted(why) => Event::Interrupted(why),
        caller::Event::Restored => Event::Restored,
        caller::Event::Acked { seq } => Event::Acked(seq),
        caller::Event::Delivered { seq } => Event::Delivered(seq),
        caller::Event::Control { seq, body } => Event::Message { seq, body },
        caller::Event::ControlFailed(error) => Event::ControlFailed(error),
        caller::Event::PeerHungUp => Event::PeerHungUp,
        caller::Event::Ended(summary) => Event::Ended(summary),
        caller::Event::Media { .. } | caller::Event::Save => return None,
    })
}
