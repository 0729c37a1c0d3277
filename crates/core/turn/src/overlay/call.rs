//! One end of one overlay call. All of a server's callers share a socket.

use std::collections::VecDeque;

use caller::{Caller, Event, Options, Stream};
use rand::Rng;
use wire::{Credential, Instant, Span};

use super::{Context, PairId};
use crate::Counters;

/// The admission timeout. Admission decides within 6 s once both parties have joined, so after this the other is not
/// coming.
const ADMISSION_TIMEOUT: Span = Span::from_secs(10);

/// No message needs settling, so a hang-up that goes unanswered is soon given up.
const LINGER: Span = Span::from_secs(2);

/// A caller has a session with each of two edges, and takes a new one each time that it dials.
const MOST_SESSIONS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Opening { until: Instant },
    Admitted,
    Leaving,
    Ended,
}

pub struct Call {
    pub caller: Caller,
    pub stage: Stage,
    pair: PairId,
    /// Its trunk session numbers, the most recently used first.
    sessions: VecDeque<u32>,
}

impl Call {
    /// Opens a call, or returns `None` if the server is at its call limit.
    pub fn open(cx: &mut Context, pair: PairId, credential: &Credential) -> Option<Box<Self>> {
        if cx.shared_state.calls >= cx.shared_state.most_calls {
            return None;
        }
        cx.shared_state.calls += 1;
        let options = Options {
            // All calls share one socket, and aliases from different edges can collide. Bytes inside a site are free.
            trunk: trunk::Settings { compresses: false, ..cx.shared_state.credentials.trunk },
            linger: LINGER,
            enforce_rate: false,
            ..Options::default()
        };
        Some(Box::new(Self {
            caller: Caller::new(cx.now, credential, options, cx.shared_state.random.random()),
            stage: Stage::Opening { until: cx.now + ADMISSION_TIMEOUT },
            pair,
            sessions: VecDeque::new(),
        }))
    }

    pub fn is_opening(&self) -> bool {
        matches!(self.stage, Stage::Opening { .. })
    }

    pub fn is_admitted(&self) -> bool {
        self.stage == Stage::Admitted
    }

    pub fn owns(&self, session: u32) -> bool {
        self.sessions.contains(&session)
    }

    pub fn send(
        &mut self,
        now: Instant,
        sent_at: Instant,
        stream: Stream,
        payload: &[u8],
        counters: &mut Counters,
    ) {
        match self.caller.send_media_stamped(now, sent_at, stream, payload) {
            Ok(()) => counters.sent_overlay += 1,
            Err(_) => counters.unadmitted += 1,
        }
    }

    pub fn hang_up(&mut self, now: Instant) {
        if self.stage != Stage::Ended {
            self.caller.hang_up(now);
            self.stage = Stage::Leaving;
        }
    }

    /// Writes out its datagrams, and notes their sessions so that the answers find it.
    pub fn advance(&mut self, cx: &mut Context) {
        if matches!(self.stage, Stage::Opening { until } if cx.now >= until) {
            self.hang_up(cx.now);
        }
        let before = cx.out.len();
        self.caller.advance(cx.now, cx.out);
        for session in cx.out.since(before).filter_map(|(_, datagram)| trunk::session_of(datagram)) {
            if let Some(at) = self.sessions.iter().position(|&known| known == session) {
                self.sessions.remove(at);
            } else if *cx.shared_state.sessions.entry(session).or_insert(self.pair) != self.pair {
                // Two calls picked the same number. The later one gets no reply, and soon dials with another.
                continue;
            }
            self.sessions.push_front(session);
        }
        self.forget_sessions(cx, MOST_SESSIONS);
    }

    /// The next thing that happened. A call at [`Stage::Ended`] holds nothing, and may be dropped.
    pub fn poll_event(&mut self, cx: &mut Context) -> Option<Event> {
        let event = self.caller.poll_event()?;
        match &event {
            Event::Admitted(_) if self.is_opening() => {
                self.stage = Stage::Admitted;
                cx.counters.calls_admitted += 1;
            }
            Event::Refused(_) => cx.counters.calls_refused += 1,
            Event::PeerHungUp => self.stage = Stage::Leaving,
            Event::Ended(summary) => {
                self.stage = Stage::Ended;
                cx.counters.late_dropped += summary.late_dropped;
                cx.counters.duplicates_dropped += summary.duplicates_dropped;
                cx.shared_state.calls -= 1;
                self.forget_sessions(cx, 0);
            }
            _ => {}
        }
        Some(event)
    }

    pub fn deadline(&self) -> Instant {
        match self.stage {
            Stage::Opening { until } => self.caller.deadline().min(until),
            _ => self.caller.deadline(),
        }
    }

    fn forget_sessions(&mut self, cx: &mut Context, keep: usize) {
        for session in self.sessions.drain(keep.min(self.sessions.len())..) {
            cx.shared_state.sessions.remove(&session);
        }
    }
}
