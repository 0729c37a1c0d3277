//! The way onto a link, at one gateway.
//!
//! A backlog that a stall has released, a key frame, a replay or a second copy would fill the link's own queue,
//! where it holds up audio and acknowledgements, looks like congestion, and in the end overflows. So that queue is
//! kept short, and video waits here instead. The length of the wait says who may still join it, so what a
//! failure or a false alarm adds can delay an admitted call by a bounded time, and can't cost it a packet.

use wire::{Header, Instant, Rate, RelayId, Span};

use super::Frame;
use super::line::Line;

/// What the gateways together let into the link's queue: half of the least that a trunk calls congestion.
const DEPTH: Span = Span::from_millis(10);

/// A gateway that comes late for its turn may make up for this long. Otherwise each stall would cost a share of the
/// link for good, and a line on a full link would never clear. With [`DEPTH`] it is well under a long queue.
const MOST_MADE_UP: Span = Span::from_millis(30);

/// On a thin link, each may still send a small video frame in one go.
const LEAST_DEPTH: u64 = 4_000;

/// What went ahead of its turn is held against the gateway only as far as a link's queue could have kept it.
const MEMORY: Span = Span::from_millis(100);

/// After this long a frame goes whether or not there is room. Then more was admitted than the link has, and
/// its own queue must show that, so that calls are moved.
const LONGEST_WAIT: Span = Span::from_millis(150);

/// Frames that a failure has brought are older, and would all go first. But once a frame that was admitted here is
/// this old it lets none of them by: with a key frame of its own to send, it is then still heard in time.
const COURTESY: Span = Span::from_millis(60);

/// Frames that can't be kept waiting go straight into the link's queue. What a failure adds may fill it this far:
/// video, and audio.
const CROWDED: [Span; 2] = [Span::from_millis(40), Span::from_millis(70)];

/// On a caller's trunk, a frame has a datagram to itself.
const DATAGRAM: u64 = 60;

/// No key frame keeps the line waiting for this long. More is being sent than fits, and repair is first to go.
const SWAMPED: Span = Span::from_millis(200);

/// A replay lets by what is sent in this long after it: with the way from the caller, one frame of every
/// video stream. So each gap ends first, and is filled afterwards.
const GIVING_WAY: Span = Span::from_millis(25);

/// But it lets by nothing that is this much newer, or a second gate would make it late.
const OVERTAKEN_BY: Span = Span::from_millis(110);

/// A frame's header, and that of its parcel. Its part of a full datagram's is one byte in so many.
const HEADERS: u64 = 36;
const BYTES_PER_DATAGRAM_BYTE: u64 = 20;

/// What it reckons to have sent is put right this often.
const AUDIT_EVERY: Span = Span::from_millis(5);

/// Waiting frames leave in batches, this far apart.
const TURN: Span = Span::from_millis(1);

/// What right a frame has to a link, from the best down.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Right {
    /// Its call was admitted there.
    Admitted,
    /// It is on its backup, whose room is held for one failure at a time. False alarms come several at once.
    Backup,
    /// It has none, but is sent round a link on which it had.
    Rescued,
    Replayed,
    Spare,
}

impl Right {
    /// It is turned away when the wait is this long. Audio and the trickle of video are the last to yield.
    fn patience(self, header: &Header) -> Span {
        let video = match self {
            Self::Admitted => return Span(u64::MAX),
            // Beside a replay, there is room for a stall of the usual length.
            Self::Backup => Span::from_millis(110),
            Self::Rescued => Span::from_millis(100),
            // A cut loses half a round trip of frames, and the time taken to notice it.
            Self::Replayed => Span::from_millis(75),
            Self::Spare => Span::from_millis(15),
        };
        if header.is_dispensable() { video } else { video + Span::from_millis(15) }
    }
}

/// A frame that waits for its turn.
pub(super) struct Waiting {
    header: Header,
    born: Instant,
    body: Vec<u8>,
    via: RelayId,
    since: Instant,
    /// No copy of it went another way.
    pub is_only_copy: bool,
}

impl Waiting {
    pub fn frame(&self) -> Frame<'_> {
        Frame { header: self.header, born: self.born, body: &self.body, via: self.via }
    }
}

#[derive(Default)]
pub(super) struct Gate {
    /// Most of the link's load is offloaded, and passes no gate. So nothing waits here; spare frames are only kept out.
    pub is_blind: bool,
    /// This gateway's share of the link just now, and what it would be if all had the same.
    share: Rate,
    even: Rate,
    /// The bytes that it reckons to have in the link's queue, and as of when.
    level: u64,
    drained: Instant,
    /// The bytes that it could have sent, had it been on time for its turns.
    missed: u64,
    /// The frames of calls that were admitted here, and all others.
    admitted: Line<Waiting>,
    guests: Line<Waiting>,
    /// When nothing last waited.
    formed: Instant,
    /// When its trunks' bytes were last counted, that count, and what it reckons to have sent since.
    audited: (Instant, u32),
    reckoned: u64,
    next_turn: Instant,
}

impl Gate {
    pub fn resize(&mut self, now: Instant, share: Rate, even: Rate) {
        self.drain(now);
        (self.share, self.even) = (share, even);
    }

    /// Whether a frame may cross, now or in its turn.
    pub fn admits(&mut self, now: Instant, header: &Header) -> bool {
        self.drain(now);
        let right = self.right(header);
        right == Right::Admitted || self.wait() < right.patience(header)
    }

    /// Lets a frame through at once, or else keeps it. One that must go soon to be `comfortable` gets an earlier place.
    pub fn lets_through(
        &mut self,
        now: Instant,
        frame: &Frame,
        is_only_copy: bool,
        comfortable: impl FnOnce() -> Instant,
    ) -> bool {
        let &Frame { header, born, body, via } = frame;
        let right = self.right(&header);
        let has_room = self.is_empty() && self.level < self.depth();
        let goes_ahead =
            !header.is_dispensable() && (right == Right::Admitted || self.level < 2 * self.depth());
        if has_room || goes_ahead || self.is_blind {
            self.spend(body);
            return true;
        }
        if self.is_empty() {
            (self.formed, self.missed) = (now, 0);
        }
        // Oldest first: a backlog comes caller by caller, and the last would wait for all of everyone else's.
        let place = born.min(comfortable() - LONGEST_WAIT);
        let place = match right {
            Right::Replayed => (place + OVERTAKEN_BY).min(now + GIVING_WAY),
            Right::Spare => now + GIVING_WAY,
            _ => place,
        };
        let line = if right == Right::Admitted { &mut self.admitted } else { &mut self.guests };
        line.join(
            place,
            Waiting { header, born, body: body.to_vec(), via, since: now, is_only_copy },
            cost(body),
        );
        false
    }

    /// A frame crosses the link on a caller's own trunk, and can't be kept waiting. Others wait for it instead.
    pub fn note_bypass(&mut self, now: Instant, body: &[u8]) {
        self.drain(now);
        self.level += cost(body) + DATAGRAM;
    }

    /// Whether one more such frame should go only if it was admitted.
    pub fn is_crowded(&mut self, now: Instant, header: &Header) -> bool {
        self.drain(now);
        !self.is_blind && self.wait() >= if header.is_dispensable() { CROWDED[0] } else { CROWDED[1] }
    }

    pub fn is_audit_due(&self, now: Instant) -> bool {
        now >= self.audited.0 + AUDIT_EVERY
    }

    /// Its trunks have `sent` so many bytes in all. Returns how many it had not foreseen: repair, as a rule.
    pub fn audit(&mut self, now: Instant, sent: u32) -> u64 {
        self.drain(now);
        let (then, before) = std::mem::replace(&mut self.audited, (now, sent));
        let (truth, reckoned) = (u64::from(sent.wrapping_sub(before)), std::mem::take(&mut self.reckoned));
        // A trunk with a new session counts from nothing again.
        if now - then > MEMORY || truth > u64::from(u32::MAX / 2) {
            return 0;
        }
        self.level = (self.level + truth).saturating_sub(reckoned);
        truth.saturating_sub(reckoned)
    }

    /// Drops the spare frames that have waited too long, and says how many. They must not overfill the link.
    pub fn expire(&mut self, now: Instant) -> u64 {
        let is_stale = |it: &Waiting| it.header.spare && now - it.since >= LONGEST_WAIT;
        std::iter::from_fn(|| self.guests.pop_if(is_stale)).count() as u64
    }

    /// The next frame whose turn has come.
    pub fn release(&mut self, now: Instant) -> Option<Waiting> {
        self.drain(now);
        self.next_turn = now + TURN;
        let has_room = self.level < self.depth() || self.missed > 0;
        let goes_first = self.admitted.first_place() <= self.guests.first_place().max(now - COURTESY);
        let line = if goes_first { &mut self.admitted } else { &mut self.guests };
        let is_overdue = |next: &Waiting| !next.header.spare && now - next.since >= LONGEST_WAIT;
        let next = line.pop_if(|next| has_room || is_overdue(next))?;
        self.spend(&next.body);
        let made_up = self.missed.min(cost(&next.body));
        (self.level, self.missed) = (self.level - made_up, self.missed - made_up);
        Some(next)
    }

    pub fn next_turn(&self) -> Instant {
        if self.is_empty() { Instant::NEVER } else { self.next_turn }
    }

    /// The bytes that it has taken on, beyond what the link's queue is meant to hold.
    pub fn backlog(&self) -> u64 {
        self.taken_on().saturating_sub(self.depth())
    }

    pub fn is_swamped(&self, now: Instant) -> bool {
        !self.is_empty() && now >= self.formed + SWAMPED
    }

    /// Whether a larger share would do much good.
    pub fn is_short(&self) -> bool {
        self.backlog() > self.share.bytes_in(DEPTH / 2)
    }

    fn is_empty(&self) -> bool {
        self.admitted.is_empty() && self.guests.is_empty()
    }

    fn taken_on(&self) -> u64 {
        self.admitted.bytes() + self.guests.bytes() + self.level
    }

    fn right(&self, header: &Header) -> Right {
        let is_displaced = header.kind.is_media() && header.is_displaced() && !self.is_blind;
        match (header.spare, is_displaced) {
            // At the limit of detours a frame has nowhere else to go.
            (false, true) if header.detours < Header::MAX_DETOURS => Right::Backup,
            (false, _) => Right::Admitted,
            (true, true) if header.replayed => Right::Replayed,
            (true, true) => Right::Rescued,
            (true, false) => Right::Spare,
        }
    }

    /// How long a frame that came now would take to be through. A small share grows as soon as it is used.
    fn wait(&self) -> Span {
        Span(self.taken_on() * 8_000_000 / self.share.max(self.even).0.max(1))
    }

    fn depth(&self) -> u64 {
        self.even.bytes_in(DEPTH).max(LEAST_DEPTH)
    }

    fn spend(&mut self, body: &[u8]) {
        self.level += cost(body);
        self.reckoned += cost(body);
    }

    fn drain(&mut self, now: Instant) {
        if now > self.drained {
            let most = self.share.max(self.even).bytes_in(MEMORY) + LEAST_DEPTH;
            let (level, gone) = (self.level.min(most), self.share.bytes_in(now - self.drained));
            if !self.is_empty() {
                self.missed =
                    (self.missed + gone.saturating_sub(level)).min(self.share.bytes_in(MOST_MADE_UP));
            }
            self.level = level.saturating_sub(gone);
            self.drained = now;
        }
    }
}

/// The bytes that a frame with this body takes on a busy link.
pub(super) fn cost(body: &[u8]) -> u64 {
    let bytes = body.len() as u64 + HEADERS;
    bytes + bytes / BYTES_PER_DATAGRAM_BYTE
}
