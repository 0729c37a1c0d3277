//! Whether this relay has the bandwidth for one more client's call.
//!
//! ICE moves a young call to the best of its user's servers, where it inherits its reservation and can't be refused. So a server
//! without room lets no check of a newcomer pass, and ICE keeps to the other server. A client that goes on checking at full pace,
//! or repeats one check, has no other. Its checks pass, since it may be restarting an admitted call. If not, the edge decides.

use std::collections::{BTreeMap, VecDeque};

use wire::embedded::Spare;
use wire::{Instant, Rate, Span, UserId, VideoRate};

/// A call opens within this long of its first check, unless it has gone to the other server.
const HELD_FOR: Span = Span::from_millis(1_500);

/// How often each lane says what it has left.
pub const TOLD_EVERY: Span = Span::from_millis(10);

/// An agent has connected by its other server within this long. It then checks a spare pair less often than this, if at all:
/// libwebrtc at most every 480 ms.
const INSISTS: (Span, Span) = (Span::from_millis(800), Span::from_millis(400));

/// Whether the checks and answers of one pair pass.
#[derive(Default)]
pub struct Gate {
    is_open: bool,
    /// When the first of its present run of quick or repeated checks was dropped, when the last was, and that one's transaction.
    dropped: Option<(Instant, Instant, [u8; 12])>,
}

impl Gate {
    /// Takes a `check`, by its transaction, or else an answer.
    pub fn passes(&mut self, now: Instant, check: Option<[u8; 12]>, has_room: impl FnOnce() -> bool) -> bool {
        self.is_open = self.is_open || has_room();
        if let Some(id) = check.filter(|_| !self.is_open) {
            let first = self.dropped.filter(|it| now < it.1 + INSISTS.1 || it.2 == id).map_or(now, |it| it.0);
            (self.dropped, self.is_open) = (Some((first, now, id)), now >= first + INSISTS.0);
        }
        self.is_open
    }
}

#[derive(Default)]
pub struct Room {
    /// By lane.
    spare: BTreeMap<u8, Spare>,
    /// What is held for each user whose checks pass, and the sum of that.
    held: BTreeMap<UserId, Rate>,
    total: Rate,
    /// When each of those ends, in order.
    ends: VecDeque<(Instant, UserId)>,
    /// The same for those whose calls have opened. What they held is free once their lanes have counted the calls.
    opened: VecDeque<(Instant, UserId)>,
}

impl Room {
    pub fn set_spare(&mut self, lane: u8, spare: Option<Spare>) {
        _ = match spare {
            Some(spare) => self.spare.insert(lane, spare),
            None => self.spare.remove(&lane),
        };
    }

    /// Whether a call of `owner` with this `video` fits. If so, its place is held for a while.
    pub fn hold(&mut self, now: Instant, owner: UserId, video: VideoRate) -> bool {
        self.expire(now);
        let Some(&Spare { prices: [audio, usual], .. }) = self.spare.values().next() else { return true };
        let price = audio + (usual - audio).scaled(f64::from(video.0) / f64::from(VideoRate::USUAL.0));
        if !self.held.contains_key(&owner)
            && self.total + price <= self.spare.values().map(|it| it.rate).sum()
        {
            self.held.insert(owner, price);
            self.ends.push_back((now + HELD_FOR, owner));
            self.total += price;
        }
        self.held.contains_key(&owner)
    }

    /// Notes that a call of `owner` has opened.
    pub fn on_opened(&mut self, now: Instant, owner: UserId) {
        self.expire(now);
        self.opened.extend(self.held.contains_key(&owner).then_some((now + TOLD_EVERY * 2, owner)));
    }

    fn expire(&mut self, now: Instant) {
        while let Some((_, owner)) = self.opened.pop_front_if(|it| now >= it.0) {
            self.total -= self.held.get_mut(&owner).map(std::mem::take).unwrap_or_default();
        }
        while let Some((_, owner)) = self.ends.pop_front_if(|it| now >= it.0) {
            self.total -= self.held.remove(&owner).unwrap_or_default();
        }
    }
}

#[test]
fn without_room_only_a_client_that_goes_on_checking_quickly_passes() {
    let first_to_pass = |every_ms: usize| {
        let mut gate = Gate::default();
        (0..10_000)
            .step_by(every_ms)
            .find(|&ms| gate.passes(Instant(ms * 1_000), Some([(ms / 50) as u8; 12]), || false))
    };
    assert_eq!([50, 200, 480].map(first_to_pass), [Some(800), Some(800), None]);
}

#[test]
fn without_room_a_check_passes_that_is_repeated_ever_more_slowly() {
    let mut gate = Gate::default();
    let passed = [0, 500, 1_500].map(|ms| gate.passes(Instant(ms * 1_000), Some([7; 12]), || false));
    assert_eq!(passed, [false, false, true]);
}
