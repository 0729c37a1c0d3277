//! Flow control for the reservation requests of calls that are under way.
//!
//! A failure, or a hub's return, can make half a million legs want a new route at once. A fixed rate for each site does
//! not protect the hub's leader, which hears from all of them. So each edge keeps a window of outstanding requests,
//! like TCP's congestion window: it grows while answers are prompt, and its growth is halved when one is not. No media
//! waits for these requests, and new calls do not count against the window.

use std::collections::VecDeque;

use routing::Requester;
use trunk::AccessId;
use wire::{Directory, Span};

/// The initial windows of all edges add up to this. One leader answers so many requests in about 100 ms.
const WORLD_WINDOW: usize = 8_000;

/// The smallest window. With fewer, one unanswered request would block all the others.
const LEAST_WINDOW: usize = 2;

/// The window grows by a quarter in each RTT. If it doubled, the last step could stall a leader for so long that it
/// would be taken for dead.
const ANSWERS_TO_GROW: usize = 4;

/// An answer that takes this much longer than the RTT is a sign of congestion. The leader is an edge too, and at 50 ms
/// its own callers would take it for dead.
const LONGEST_QUEUE: Span = Span::from_millis(15);

/// Stranded legs may fill this many windows, since new calls are held back until they all have reservations again.
const STRANDED_WINDOWS: usize = 4;

#[derive(Default)]
pub(super) struct RequestWindow {
    open: usize,
    initial: usize,
    /// The requests that were answered promptly, less what congestion has cancelled.
    prompt: usize,
    waiting: VecDeque<(AccessId, Requester)>,
}

impl RequestWindow {
    /// Sets the initial window, which is this edge's share of the world's.
    pub fn follow(&mut self, directory: &Directory) {
        let relays: usize = directory.sites.values().map(|site| site.relays.len()).sum();
        self.initial = WORLD_WINDOW / relays.max(1);
    }

    /// Whether `leg` may send a request now. If not it is queued, and one that has no reservation goes first.
    pub fn admit(&mut self, leg: AccessId, requester: Requester) -> bool {
        match requester {
            _ if self.has_space(requester) && self.waiting.is_empty() => return true,
            Requester::Stranded => self.waiting.push_front((leg, requester)),
            Requester::Settled | Requester::New => self.waiting.push_back((leg, requester)),
        }
        false
    }

    /// Whether [`Self::poll_turn`] has a leg to give.
    pub fn is_ready(&self) -> bool {
        self.waiting.front().is_some_and(|&(_, requester)| self.has_space(requester))
    }

    /// The next queued leg that may send its request.
    pub fn poll_turn(&mut self) -> Option<AccessId> {
        if self.is_ready() { self.waiting.pop_front().map(|(leg, _)| leg) } else { None }
    }

    pub fn on_sent(&mut self) {
        self.open += 1;
    }

    /// A request was answered or given up.
    pub fn on_closed(&mut self) {
        self.open -= 1;
    }

    /// A leader has answered a request of this edge after a delay of `queued`. A window that is not in full use shrinks
    /// too, since its size has not been tested.
    pub fn on_answer(&mut self, queued: Span, is_last: bool) {
        if queued > LONGEST_QUEUE || self.waiting.is_empty() {
            self.on_congestion();
        } else if is_last {
            self.prompt += 1;
        }
    }

    /// Some leader is slow, or did not answer.
    pub fn on_congestion(&mut self) {
        self.prompt /= 2;
    }

    fn has_space(&self, requester: Requester) -> bool {
        let windows = if requester == Requester::Stranded { STRANDED_WINDOWS } else { 1 };
        self.open < self.initial.max(LEAST_WINDOW) * windows + self.prompt / ANSWERS_TO_GROW
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends every request that the window allows, and says how many that was.
    fn fill(window: &mut RequestWindow) -> usize {
        std::iter::from_fn(|| window.poll_turn().inspect(|_| window.on_sent())).count()
    }

    #[test]
    fn it_grows_while_answers_are_prompt_and_falls_back_when_they_are_late() {
        let leg: AccessId =
            wire::decode(&wire::encode(&wire::access::Epoch { incarnation: 0, moves: 0 })).unwrap();
        let mut window =
            RequestWindow { waiting: [(leg, Requester::Settled); 100].into(), ..Default::default() };
        window.initial = 8;
        let sizes = [10, 10, 10, 80, 10].map(|queued| {
            let sent = fill(&mut window);
            for _ in 0..sent {
                window.on_answer(Span::from_millis(queued), true);
                window.on_closed();
            }
            sent
        });
        assert_eq!(sizes, [8, 10, 12, 15, 8]);
    }
}
