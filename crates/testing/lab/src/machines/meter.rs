//! Reads once a second where a host's time goes, from the kernel's counters in proc(5).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fs, io};

use serde::{Deserialize, Serialize};
use wire::{Instant, Span};

use super::account::rounded;
use crate::cores::{confine, usable_cores};
use crate::hosts::{Host, Hosts, own_cpu};
use crate::operator::seconds;
use crate::threads::{Stop, Threads, go_first};
use crate::time;

const EVERY: Span = Span::from_secs(1);

/// How often each core's sentinel wakes. It can miss that much of a stall.
const SENTINEL: Span = Span::from_millis(10);

/// The unit of /proc/stat.
const TICK: Span = Span::from_millis(10);

/// A line of `seconds.csv`: what one host did between two readings. Shares of time are in cores.
#[derive(Default, Serialize, Deserialize)]
pub struct Second {
    pub host: usize,
    /// Since time 0.
    pub until_s: f64,
    pub cores: usize,
    /// These five add up to `cores`. A hypervisor withholds a core that has work, to run another machine.
    pub user: f64,
    pub kernel: f64,
    pub disk: f64,
    pub withheld: f64,
    pub idle: f64,
    /// Who had the user and kernel time. The rest is other programs', such as a tunnel's. The lab plays the callers.
    pub relays: f64,
    pub stores: f64,
    pub lab: f64,
    /// The share of the time in which some thread waited for a core (pressure stall information).
    pub queued: f64,
    /// The longest that any core did not run even its most urgent thread.
    pub stall_ms: f64,
    pub memory_mib: u64,
    /// Datagrams a second: read by programs, and dropped at their full sockets.
    pub udp_read: u64,
    pub udp_overflows: u64,
}

impl Second {
    pub fn busy(&self) -> f64 {
        1.0 - (self.idle + self.disk) / self.cores as f64
    }
}

pub struct Meter {
    host: usize,
    zero: Instant,
    last: Totals,
    seconds: Vec<Second>,
    /// The longest stall since the last reading, in microseconds.
    stall: Arc<AtomicU64>,
    _sentinels: Threads,
}

/// The counters at one moment.
struct Totals {
    at: Instant,
    stat: String,
    programs: [Span; 3],
    queued: Span,
    udp: Vec<u64>,
}

impl Meter {
    /// Begins to measure this `host`, before its programs start.
    pub fn start(host: usize, zero: Instant) -> io::Result<Self> {
        let (stall, mut sentinels) = (Arc::<AtomicU64>::default(), Threads::new());
        for core in usable_cores()? {
            let stall = stall.clone();
            sentinels.spawn("sentinel", move |stop| watch_core(core, &stall, stop))?;
        }
        let last = Totals::read(Span::ZERO, Span::ZERO);
        Ok(Self { host, zero, last, seconds: Vec::new(), stall, _sentinels: sentinels })
    }

    /// Takes a reading, if one is due.
    pub fn tend(&mut self, hosts: &mut Hosts) {
        if time::now() < self.last.at + EVERY {
            return;
        }
        let relays = hosts.relays.values_mut().map(Host::cpu).sum();
        let now = Totals::read(relays, hosts.stores.values_mut().map(Host::cpu).sum());
        let [all, free] =
            ["MemTotal:", "MemAvailable:"].map(|it| numbers(&read("/proc/meminfo"), it).iter().sum::<u64>());
        self.seconds.push(Second {
            host: self.host,
            until_s: rounded(seconds(now.at - self.zero) - seconds(self.zero - now.at)),
            stall_ms: Span(self.stall.swap(0, Ordering::Relaxed)).as_millis_f64(),
            memory_mib: all.saturating_sub(free) >> 10,
            ..now.since(&self.last)
        });
        self.last = now;
    }

    pub fn finish(self) -> Vec<Second> {
        self.seconds
    }
}

impl Totals {
    fn read(relays: Span, stores: Span) -> Self {
        let queued = read("/proc/pressure/cpu")
            .split_whitespace()
            .find_map(|it| it.strip_prefix("total=")?.parse().ok());
        Self {
            at: time::now(),
            stat: read("/proc/stat"),
            programs: [relays, stores, own_cpu()],
            queued: Span(queued.unwrap_or(0)),
            udp: numbers(&read("/proc/net/snmp"), "Udp:"),
        }
    }

    fn since(&self, before: &Self) -> Second {
        let length = seconds(self.at - before.at);
        let share = |span: Span| rounded(seconds(span) / length);
        let more = |now: &[u64], then: &[u64], field: usize| {
            now.get(field).zip(then.get(field)).map_or(0, |(now, then)| now.saturating_sub(*then))
        };
        let [now, then] = [self, before].map(|it| numbers(&it.stat, "cpu "));
        let spent =
            |fields: &[usize]| share(TICK * fields.iter().map(|&it| more(&now, &then, it)).sum::<u64>());
        let rate = |field| (more(&self.udp, &before.udp, field) as f64 / length) as u64;
        let [relays, stores, lab] = [0, 1, 2].map(|it| share(self.programs[it] - before.programs[it]));
        let cores = self.stat.lines().filter(|it| it.starts_with("cpu") && !it.starts_with("cpu ")).count();
        let (idle, disk, withheld) = (spent(&[3]), spent(&[4]), spent(&[7]));
        // Idle time is measured, but user and kernel time are only sampled at each tick. So they give only the ratio.
        let (user, kernel) = (spent(&[0, 1]), spent(&[2, 5, 6]));
        let scale = (cores as f64 - idle - disk - withheld).max(0.0) / (user + kernel).max(f64::EPSILON);
        Second {
            cores,
            user: rounded(user * scale),
            kernel: rounded(kernel * scale),
            disk,
            withheld,
            idle,
            relays,
            stores,
            lab,
            queued: share(self.queued - before.queued),
            udp_read: rate(0),
            udp_overflows: rate(4),
            ..Second::default()
        }
    }
}

/// Notes how late an urgent thread wakes on one `core`, as cyclictest(8) does.
fn watch_core(core: usize, longest: &AtomicU64, stop: &Stop) {
    // If it can't be confined, it still sees a stall of the whole machine.
    let _ = confine(&[core]);
    go_first();
    let mut due = time::now();
    while !stop.is_asked() {
        due += SENTINEL;
        time::sleep_until(due);
        let now = time::now();
        longest.fetch_max((now - due).0, Ordering::Relaxed);
        due = now;
    }
}

fn read(file: &str) -> String {
    fs::read_to_string(file).unwrap_or_default()
}

/// The numbers on the lines that begin with `heading`.
fn numbers(text: &str, heading: &str) -> Vec<u64> {
    let lines = text.lines().filter(|line| line.starts_with(heading));
    lines.flat_map(str::split_whitespace).filter_map(|it| it.parse().ok()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shares_of_a_second_add_up_to_the_cores() {
        let totals = |at_s, ticks: &str, relays_ms, udp: [u64; 5]| Totals {
            at: Instant::default() + Span::from_secs(at_s),
            stat: format!("cpu  {ticks}\ncpu0 1\ncpu1 1\nintr 7\n"),
            programs: [Span::from_millis(relays_ms), Span::ZERO, Span::ZERO],
            queued: Span::ZERO,
            udp: udp.into(),
        };
        let before = totals(1, "10 0 10 10 0 0 0 0 0 0", 100, [5, 0, 0, 0, 1]);
        let it = totals(3, "60 10 20 130 20 0 10 100 0 0", 1_100, [205, 0, 0, 0, 7]).since(&before);
        assert_eq!([it.user, it.kernel, it.disk, it.withheld, it.idle], [0.6, 0.2, 0.1, 0.5, 0.6]);
        assert_eq!((it.cores, it.relays, it.udp_read, it.udp_overflows), (2, 0.5, 100, 3));
    }
}
