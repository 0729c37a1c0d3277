//! What trunks cost without sockets: time for each payload and handshake, and memory for each trunk.
//!
//! `cargo run --release -p meshline-trunk --example throughput`

#[allow(dead_code)]
#[path = "../tests/stories/rig/mod.rs"]
mod rig;

use std::time::{Duration, Instant as Stopwatch};

use meshline_trunk::{Endpoint, Event, Health, Payload, Payloads, Peer, Settings, session_of};
use rig::*;
use wire::{Instant, LIFETIME, Outbox, Span};

fn main() {
    edge(40_000);
    transit("audio", 140, 300, 0);
    transit("video", 1_240, 40, 0);
    transit("video, 5% lost and no time to resend", 1_240, 40, 20);
}

fn relay(end: usize, now: Instant) -> Endpoint {
    let (directory, seed) = (directory().into(), secret_seed(end as u64));
    Endpoint::for_relay(now, relay_id(end), &identity(end), directory, Settings::default(), seed)
}

/// Two relays send each other `batch` payloads every 250 µs. Each payload is sent once and received once,
/// which is the work of passing it through one relay. One datagram in `lose_one_in` is dropped.
fn transit(name: &str, size: usize, batch: usize, lose_one_in: u64) {
    let mut now = Instant(10_000_000);
    let mut ends = [relay(NEAR, now), relay(FAR, now)];
    ends[NEAR].link(now, relay_id(FAR), ms(1_000));
    let (mut out, mut payloads, mut buffer) = (Outbox::default(), Payloads::default(), Vec::new());
    let (mut carried, mut datagrams, began) = (0, 0, Stopwatch::now());
    for step in 0..24_000 {
        let (from, to) = (step % 2, 1 - step % 2);
        now += Span(125);
        // With repair by parity alone, as on a hop too long for a resend.
        let deadline = now + if lose_one_in > 0 { ms(11) } else { LIFETIME };
        let payload = Payload {
            sent_at: now.into(),
            deadline,
            class: wire::TrafficClass::Audio,
            flow: 0,
            content: meshline_trunk::Content::Media,
            head: &[1; 24],
            body: &[2; 1_300][..size - 24],
        };
        for _ in 0..batch {
            ends[from].send(now, Peer::Relay(relay_id(to)), payload);
        }
        ends[from].advance(now, &mut out);
        for (_, datagram) in out.iter() {
            datagrams += 1;
            if lose_one_in == 0 || !wire::mix(datagrams, 0).is_multiple_of(lose_one_in) {
                datagram.clone_into(&mut buffer);
                ends[to].handle_datagram(now, address(from), &mut buffer, &mut payloads);
            }
        }
        carried += payloads.len();
        payloads.clear();
        out.clear();
    }
    println!(
        "transit, {name}: {:.2} million payloads a second",
        carried as f64 / began.elapsed().as_secs_f64() / 1e6
    );
}

fn resident_kib() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let field = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.split_whitespace().next());
    field.and_then(|kib| kib.parse().ok()).unwrap_or(f64::NAN)
}

/// An edge with `count` callers, which echoes their audio.
struct LoadGenerator {
    now: Instant,
    edge: Endpoint,
    callers: Vec<(Endpoint, Peer)>,
    by_session: std::collections::BTreeMap<Option<u32>, usize>,
    edge_time: Duration,
}

fn edge(count: usize) {
    let (now, key, empty) = (Instant(10_000_000), identity(FAR).exchange_key(), resident_kib());
    let mut load = LoadGenerator {
        now,
        edge: relay(FAR, now),
        callers: vec![],
        by_session: [].into(),
        edge_time: Duration::ZERO,
    };
    for index in 0..count {
        let mut caller = Endpoint::for_caller(load.now, Settings::default(), secret_seed(9 + index as u64));
        let id = caller.dial(load.now, address(FAR), key, GREETING);
        load.callers.push((caller, Peer::Access(id)));
        load.now += Span(250);
        (0..5).for_each(|_| load.exchange(index..index + 1, false));
    }
    let each = |since: f64| (resident_kib() - since) / count as f64;
    let micros = load.edge_time.as_secs_f64() * 1e6 / count as f64;
    println!(
        "edge: {micros:.0} µs a handshake; {:.1} KiB for an idle caller and its trunk at the edge",
        each(empty)
    );

    load.edge_time = Duration::ZERO;
    for _ in 0..100 {
        for first in (0..count).step_by(50) {
            load.now += ms(20) * 50 / count as u64;
            load.exchange(first..first + 50, true);
        }
    }
    assert!(load.callers.iter().all(|(caller, peer)| caller.health(*peer) == Health::Good));
    let rate = (100 * count) as f64 / load.edge_time.as_secs_f64() / 1e6;
    println!(
        "edge: {rate:.2} million packets in and out a second; {:.1} KiB for both ends of a call",
        each(empty)
    );
}

impl LoadGenerator {
    fn exchange(&mut self, callers: std::ops::Range<usize>, speak: bool) {
        let (now, mut up, mut down, mut payloads) =
            (self.now, Outbox::default(), Outbox::default(), Payloads::default());
        let audio = Payload {
            sent_at: now.into(),
            deadline: now + LIFETIME,
            class: wire::TrafficClass::Audio,
            flow: 0,
            content: meshline_trunk::Content::Media,
            head: &[],
            body: &[0; 125],
        };
        for (caller, peer) in &mut self.callers[callers.clone()] {
            if speak {
                caller.send(now, *peer, audio);
            }
            caller.advance(now, &mut up);
        }
        if !speak {
            self.by_session.extend(up.iter().map(|(_, datagram)| (session_of(datagram), callers.start)));
        }
        let mut datagrams: Vec<_> = up.iter().map(|(_, datagram)| datagram.to_vec()).collect();
        let began = Stopwatch::now();
        for datagram in &mut datagrams {
            if let Some(peer) =
                self.edge.handle_datagram(now, address(NEAR), datagram, &mut payloads).filter(|_| speak)
            {
                self.edge.send(now, peer, audio);
            }
        }
        self.edge.advance(now, &mut down);
        while let Some(event) = self.edge.poll_event() {
            if let Event::Greeted { id, .. } = event {
                self.edge.accept(now, id);
            }
        }
        self.edge_time += began.elapsed();
        for (_, datagram) in down.iter() {
            let (caller, _) = &mut self.callers[self.by_session[&session_of(datagram)]];
            caller.handle_datagram(now, address(FAR), &mut datagram.to_vec(), &mut payloads);
        }
    }
}
