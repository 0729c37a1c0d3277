//! Hellos that wait to be answered: whose turn it is, and when.
//!
//! They are worked off at a pace that leaves time for media. The newest goes first: in a crowd, those that have
//! waited longest are the ones whose senders have given up.
//!
//! A crowd and a flood send the same hellos, but a crowd takes up its offers. So each answer is a debt, which is
//! forgiven when its offer is taken up and otherwise paid off slowly. A flood soon reaches the limit of its credit,
//! and from then on takes little time. Hellos that are likelier to be honest go first, and have more credit.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, SocketAddr};

use wire::{Instant, RelayId, Span};

/// The time allowed for each hello: 4,000 a second, which is about all that a core can answer.
const PACE: Span = Span::from_micros(250);
/// A machine that is behind may have far less than a core. It answers one hello in each turn, at most.
const PACE_WHEN_BEHIND: Span = Span::from_millis(6);
/// At most so many are answered in one go.
const BATCH: u64 = 4;
/// The time in which one fruitless answer is paid off: 500 a second, which is under a fifth of a core.
const PACE_IN_VAIN: Span = Span::from_millis(2);
/// How many answers may be owed when a hello of each rank is served. Each has a quarter of a second's more than
/// the next, so a crowd from no further away keeps the full pace while a flood of a lower rank goes on.
const CREDIT: [u64; 4] = [5_120, 4_096, 3_072, 2_048];
/// So many may wait in each rank, of relays and of callers, and for so long. By then they have been repeated.
const QUEUE: [usize; 2] = [1_024, 4_096];
const PATIENCE: Span = Span::from_secs(1);
/// A network that has this many waiting is served after the others, so that its flood shuts nobody out.
const FAIR_SHARE: usize = 8;

/// Where a hello came from.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Source {
    /// What one host can claim: an IPv4 address, or the /64 of an IPv6 one.
    network: u64,
    /// It bore a cookie, so its address is not forged.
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
    /// Proven and then unproven; of each, within its share and then beyond; of each, relays and callers.
    ranks: [[VecDeque<PendingHello>; 2]; CREDIT.len()],
    waiting: BTreeMap<Source, usize>,
    /// Whose turn it is, so that neither relays nor callers can starve the other.
    turn: usize,
    busy_until: Instant,
    /// When the answers that are owed will have been paid off.
    in_debt_until: Instant,
    overrun_until: Instant,
}

impl AcceptQueue {
    /// Whether hellos have lately been turned away.
    pub fn is_overrun(&self, now: Instant) -> bool {
        now < self.overrun_until
    }

    /// Whether another hello from `source` would be more than its share.
    pub fn is_crowding(&self, source: Source) -> bool {
        self.waiting.get(&source).is_some_and(|&waiting| waiting >= FAIR_SHARE)
    }

    /// Queues a hello. An older one may have to make way for it.
    pub fn enter(&mut self, pending_hello: PendingHello, turned_away: &mut u64) {
        let rank = 2 * usize::from(!pending_hello.source.is_proven)
            + usize::from(self.is_crowding(pending_hello.source));
        let kind = usize::from(pending_hello.relay.is_none());
        if self.ranks[rank][kind].len() == QUEUE[kind] {
            self.turn_away(pending_hello.at, (rank, kind), turned_away);
        }
        *self.waiting.entry(pending_hello.source).or_default() += 1;
        self.ranks[rank][kind].push_back(pending_hello);
    }

    /// When the next hello may be answered.
    pub fn deadline(&self) -> Instant {
        let when = |rank: usize| self.busy_until.max(self.in_debt_until - PACE_IN_VAIN * CREDIT[rank]);
        self.first_rank().map_or(Instant::NEVER, when)
    }

    /// The hello whose turn has come, if any.
    pub fn next(&mut self, now: Instant, turned_away: &mut u64) -> Option<PendingHello> {
        if now < self.deadline() {
            return None;
        }
        for (rank, kind) in (0..CREDIT.len()).flat_map(|rank| [(rank, 0), (rank, 1)]) {
            while self.ranks[rank][kind].front().is_some_and(|oldest| now - oldest.at > PATIENCE) {
                self.turn_away(now, (rank, kind), turned_away);
            }
        }
        let kinds = &mut self.ranks[self.first_rank().filter(|_| now >= self.deadline())?];
        self.turn ^= 1;
        let pending_hello = [self.turn, self.turn ^ 1].into_iter().find_map(|kind| kinds[kind].pop_back())?;
        self.count_out(pending_hello.source);
        Some(pending_hello)
    }

    /// Notes that a hello has cost a key exchange, on a machine that may be behind with its work.
    pub fn charge(&mut self, now: Instant, is_behind: bool) {
        let pace = if is_behind { PACE_WHEN_BEHIND } else { PACE };
        self.busy_until = self.busy_until.max(now - PACE * (BATCH - 1)) + pace;
        self.in_debt_until = self.in_debt_until.max(now) + PACE_IN_VAIN;
    }

    /// Answers nothing before `until`.
    pub fn defer(&mut self, until: Instant) {
        self.busy_until = self.busy_until.max(until);
    }

    /// Notes that an offer was taken up.
    pub fn forgive(&mut self) {
        self.in_debt_until = self.in_debt_until - PACE_IN_VAIN;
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
            self.overrun_until = now + PATIENCE;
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
