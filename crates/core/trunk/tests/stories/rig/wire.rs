//! One direction of a network path, with all that can go wrong on it.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::{IP_UDP_OVERHEAD, Instant, Purpose, Rate, Span};

use super::ms;

#[derive(Clone, Copy, Default)]
pub struct Conditions {
    pub delay: Span,
    /// A uniform extra delay of up to this much.
    pub jitter: Span,
    pub loss: f64,
    /// The mean length of a burst of loss, or zero if losses are independent.
    pub burst: Span,
    /// The shares that are held 10 ms longer, sent twice, and damaged.
    pub reorder: f64,
    pub duplicate: f64,
    pub corrupt: f64,
    /// The capacity, and what happens beyond it.
    pub rate: Option<Rate>,
    /// Longer IP packets vanish.
    pub mtu: Option<u64>,
    /// A bit for each source port whose route is dead.
    pub dead_ports: u8,
    pub queue: Queue,
}

#[derive(Clone, Copy, Debug)]
pub enum Queue {
    TailDrop(Span),
    /// A token bucket this deep, in which nothing waits.
    Policer(Span),
}

impl Default for Queue {
    fn default() -> Self {
        Self::TailDrop(ms(100))
    }
}

pub struct Wire {
    pub conditions: Conditions,
    /// What was offered to it, headers included.
    pub bytes: u64,
    pub datagrams: u64,
    pub by_purpose: [u64; 4],
    /// Copies of what was offered and where to, while this is `Some`.
    pub tap: Option<Vec<(SocketAddr, Vec<u8>)>>,
    pub(super) travelling: BTreeMap<(Instant, u64), (SocketAddr, SocketAddr, Vec<u8>)>,
    rng: ChaCha8Rng,
    burst: (Instant, Instant),
    free_at_nanos: u64,
}

impl Wire {
    pub fn new(conditions: Conditions, seed: u64) -> Self {
        Self {
            conditions,
            bytes: 0,
            datagrams: 0,
            by_purpose: [0; 4],
            tap: None,
            travelling: BTreeMap::new(),
            rng: ChaCha8Rng::seed_from_u64(seed),
            burst: Default::default(),
            free_at_nanos: 0,
        }
    }

    pub fn carry(&mut self, now: Instant, from: SocketAddr, to: SocketAddr, datagram: &[u8]) {
        assert!(datagram.len() <= wire::MAX_DATAGRAM);
        let (size, conditions) = ((datagram.len() + IP_UDP_OVERHEAD) as u64, self.conditions);
        self.bytes += size;
        self.datagrams += 1;
        self.by_purpose[Purpose::of(datagram) as usize] += 1;
        self.tap.iter_mut().for_each(|tap| tap.push((to, datagram.to_vec())));
        if conditions.mtu.is_some_and(|mtu| size > mtu) {
            return;
        }
        let mut leaves = now;
        if let Some(rate) = conditions.rate {
            let (Queue::TailDrop(depth) | Queue::Policer(depth)) = conditions.queue;
            if Instant(self.free_at_nanos / 1_000) - now > depth {
                return;
            }
            self.free_at_nanos = self.free_at_nanos.max(now.0 * 1_000) + size * 8_000_000_000 / rate.0;
            if let Queue::TailDrop(_) = conditions.queue {
                leaves = Instant(self.free_at_nanos / 1_000);
            }
        }
        if self.loses(now) {
            return;
        }
        for copy in 0..=u64::from(self.rng.random_bool(conditions.duplicate)) {
            let mut datagram = datagram.to_vec();
            if self.rng.random_bool(conditions.corrupt) {
                let at = self.rng.random_range(0..datagram.len());
                datagram[at] ^= 1 << self.rng.random_range(0..8);
            }
            let held = ms(10) * self.rng.random_bool(conditions.reorder).into();
            let arrives = leaves + conditions.delay + conditions.jitter.scaled(self.rng.random()) + held;
            self.travelling.insert((arrives, self.datagrams * 2 + copy), (from, to, datagram));
        }
    }

    fn loses(&mut self, now: Instant) -> bool {
        let Conditions { loss, burst, .. } = self.conditions;
        if burst == Span::ZERO {
            return self.rng.random_bool(loss);
        }
        while now >= self.burst.1 {
            let mut exponential = |mean: Span| mean.scaled(-self.rng.random::<f64>().ln());
            let begins = self.burst.1 + exponential(burst.scaled((1.0 - loss) / loss));
            self.burst = (begins, begins + exponential(burst));
        }
        now >= self.burst.0
    }
}
