//! The queue of hellos that wait for a key exchange, with rate limits against handshake floods.
//!
//! Hellos are answered at a rate that leaves CPU time for media. The newest goes first (LIFO), because under overload
//! the senders of the oldest have probably given up.
//!
//! An attacker's hellos look like those of real callers, but real callers complete their handshakes. Each answer
//! therefore adds a debt, which is cancelled if the handshake completes and otherwise decays slowly. A flood soon
//! reaches its credit limit, and then costs little CPU. Hellos that are more likely to be honest have a higher priority
//! (rank) and more credit.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, SocketAddr};

use wire::{Instant, RelayId, Span};

/// The time allowed for each hello: 4,000 a second, which is about all that a core can answer.
const PACE: Span = Span::from_micros(250);
/// The time per hello on a machine with a backlog, which may have far less than a core: at most one per turn.
const PACE_WHEN_BEHIND: Span = Span::from_millis(6);
/// The most hellos answered in one batch.
const BATCH: u64 = 4;
/// The time per handshake that is never completed: 500 a second, which is under a fifth of a core.
const PACE_IF_INCOMPLETE: Span = Span::from_millis(2);
/// The credit limit of each rank, in incomplete handshakes. Adjacent ranks differ by a quarter of a second of answers,
/// so that callers within that RTT keep the full rate during a flood of a lower rank.
const CREDIT: [u64; 4] = [5_120, 4_096, 3_072, 2_048];
/// Queue length per rank, for relays and for callers.
const QUEUE: [usize; 2] = [1_024, 4_096];
/// With this many waiting, later ones may overtake the first for long.
const LONG: usize = 48;
/// The longest that a hello may wait. By then its sender has retransmitted it.
const QUEUE_TIMEOUT: Span = Span::from_secs(1);
/// Hellos from a network that has this many waiting get a lower rank, so that one flood cannot block others.
const FAIR_SHARE: usize = 8;

/// Where a hello came from.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Source {
    /// The addresses that one host can use: an IPv4 address, or the /64 of an IPv6 one.
    network: u64,
    /// The hello carried a valid cookie, so its address is not spoofed.
    pub is_proven: bool,
}

impl Source {
    pub fn new(address: SocketAddr, is_proven: bool) -> Self {
        let network = match address.ip().to_canonical() {
            IpAddr::V4(ip) => ip.to_bits().into(),
            IpAddr::V6(ip) => (ip.to_bits() >> 64) as u64,
        };
        Self { network, is_proven }
    }
}

pub struct PendingHello {
    pub at: Instant,
    pub from: SocketAddr,
    pub source: Source,
    pub session: u32,
    pub relay: Option<RelayId>,
    pub message: Vec<u8>,
}

#[derive(Default)]
pub struct AcceptQueue {
    /// Four ranks: proven address before unproven, then within fair share before beyond it. Each has one queue for
    /// relays and one for callers.
    ranks: [[VecDeque<PendingHello>; 2]; CREDIT.len()],
    waiting: BTreeMap<Source, usize>,
    /// Alternates between relays and callers, so that neither can starve the other.
    turn: usize,
    busy_until: Instant,
    /// When the debt of incomplete handshakes will have decayed to zero.
    in_debt_until: Instant,
    overrun_until: Instant,
}

impl AcceptQueue {
    /// Whether hellos have recently been dropped from the queue.
    pub fn is_overrun(&self, now: Instant) -> bool {
        now < self.overrun_until
    }

    /// Whether another hello from `source` would exceed its fair share.
    pub fn is_over_share(&self, source: Source) -> bool {
        self.waiting.get(&source).is_some_and(|&waiting| waiting >= FAIR_SHARE)
    }

    /// Queues a hello. If its queue is full, the oldest one there is dropped.
    pub fn enter(&mut self, pending_hello: PendingHello, turned_away: &mut u64) {
        let rank = 2 * usize::from(!pending_hello.source.is_proven)
            + usize::from(self.is_over_share(pending_hello.source));
        let kind = usize::from(pending_hello.relay.is_none());
        if self.ranks[rank][kind].len() == QUEUE[kind] {
            self.turn_away(pending_hello.at, (rank, kind), turned_away);
        }
        *self.waiting.entry(pending_hello.source).or_default() += 1;
        self.ranks[rank][kind].push_back(pending_hello);
    }

    /// Whether so many hellos wait that some may wait for long.
    pub fn is_long(&self) -> bool {
        self.ranks.iter().flatten().map(VecDeque::len).sum::<usize>() > LONG
    }

    /// When the next hello may be answered.
    pub fn deadline(&self) -> Instant {
        let when = |rank: usize| self.busy_until.max(self.in_debt_until - PACE_IF_INCOMPLETE * CREDIT[rank]);
        self.first_rank().map_or(Instant::NEVER, when)
    }

    /// The hello whose turn has come, if any.
    pub fn next(&mut self, now: Instant, turned_away: &mut u64) -> Option<PendingHello> {
        if now < self.deadline() {
            return None;
        }
        for (rank, kind) in (0..CREDIT.len()).flat_map(|rank| [(rank, 0), (rank, 1)]) {
            while self.ranks[rank][kind].front().is_some_and(|oldest| now - oldest.at > QUEUE_TIMEOUT) {
                self.turn_away(now, (rank, kind), turned_away);
            }
        }
        let kinds = &mut self.ranks[self.first_rank().filter(|_| now >= self.deadline())?];
        self.turn ^= 1;
        let pending_hello = [self.turn, self.turn ^ 1].into_iter().find_map(|kind| kinds[kind].pop_back())?;
        self.count_out(pending_hello.source);
        Some(pending_hello)
    }

    /// Charges for one key exchange. `is_behind` says that this machine has a backlog.
    pub fn charge(&mut self, now: Instant, is_behind: bool) {
        let pace = if is_behind { PACE_WHEN_BEHIND } else { PACE };
        self.busy_until = self.busy_until.max(now - PACE * (BATCH - 1)) + pace;
        self.in_debt_until = self.in_debt_until.max(now) + PACE_IF_INCOMPLETE;
    }

    /// Answers nothing before `until`.
    pub fn defer(&mut self, until: Instant) {
        self.busy_until = self.busy_until.max(until);
    }

    /// Cancels the debt of one answer, because its handshake has completed.
    pub fn forgive(&mut self) {
        self.in_debt_until = self.in_debt_until - PACE_IF_INCOMPLETE;
    }

    fn first_rank(&self) -> Option<usize> {
        if self.waiting.is_empty() {
            return None;
        }
        self.ranks.iter().position(|kinds| kinds.iter().any(|queue| !queue.is_empty()))
    }

    fn turn_away(&mut self, now: Instant, (rank, kind): (usize, usize), turned_away: &mut u64) {
        if let Some(oldest) = self.ranks[rank][kind].pop_front() {
            self.count_out(oldest.source);
            self.overrun_until = now + QUEUE_TIMEOUT;
            *turned_away += 1;
        }
    }

    fn count_out(&mut self, source: Source) {
        match self.waiting.get_mut(&source) {
            Some(waiting @ 2..) => *waiting -= 1,
            _ => _ = self.waiting.remove(&source),
        }
    }
}
