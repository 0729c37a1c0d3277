//! What a packet costs the real relay and the real caller, with no kernel: one thread, in virtual time.
//!
//! `cargo run --release -p meshline-emulation --example packet_cost -- audio 500`
//!
//! The arguments are `audio` or `video`, the callers at each of two edges, and perhaps the virtual seconds to measure.
//! The callers run between the edges' turns, and so empty the caches as a kernel would.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant as Stopwatch};

use caller::{Caller, Event, Options, Stream};
use meshline_emulation::Fleet;
use relay::{Policy, Relay};
use scenario::{Atlas, Scenario};
use wire::{Batch, Instant, Outbox, Secret, SiteId, Span, VideoRate};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A turn of each relay and caller. Every hop takes `HOP` of them.
const STEP: Span = Span::from_millis(1);
const HOP: usize = 5;

/// The datagrams that a relay reads at once.
const READ: usize = 64;

/// Datagrams on their way, each with the places of its sender and its receiver: the two edges, and then the callers.
type InFlight = Batch<(usize, usize)>;

struct World {
    now: Instant,
    edges: Vec<Relay>,
    callers: Vec<Caller>,
    deadlines: Vec<Instant>,
    /// What was sent in each of the last steps.
    network: VecDeque<InFlight>,
    outbox: Outbox,
    inbox: Vec<(usize, Vec<u8>)>,
    streams: &'static [Stream],
    totals: Totals,
}

#[derive(Default)]
struct Totals {
    sent: u64,
    heard: u64,
    at_edges: Duration,
    at_callers: Duration,
}

fn address(place: usize) -> SocketAddr {
    (std::net::Ipv4Addr::from_bits((place as u32 + 1) << 8 | 20 << 24), 7_000).into()
}

fn place(address: SocketAddr) -> usize {
    let SocketAddr::V4(address) = address else { unreachable!("all addresses are IPv4") };
    ((address.ip().to_bits() ^ 20 << 24) >> 8) as usize - 1
}

impl World {
    fn with_calls(calls: usize, video: VideoRate) -> Self {
        let text = "duration_s = 10\n[world]\nsites = ['london', 'paris']\nrelays_per_site = 1\n\
                    relay_mbps = 100000\nlink_mbps = 100000";
        let scenario = Scenario::parse(text, Path::new("packet_cost"), Atlas::built_in()).unwrap();
        let mut fleet = Fleet::new(&scenario, Secret([1; 32]), |_| 1, |id| address(id.site.index()));
        // No store runs here, and callers would keep asking for one.
        std::sync::Arc::make_mut(&mut fleet.directory).cells.clear();
        let now = Instant(60_000_000);
        let start = |id: wire::RelayId| Relay::new(now, fleet.setup(id, Policy::default(), [id.site.0; 32]));
        let mut world = Self {
            now,
            edges: fleet.directory.relays().map(start).collect(),
            callers: Vec::with_capacity(calls * 2),
            deadlines: Vec::new(),
            network: vec![InFlight::default(); HOP + 1].into(),
            outbox: Outbox::default(),
            inbox: vec![(0, Vec::new()); READ],
            streams: &[],
            totals: Totals::default(),
        };
        world.run(5_000);
        for call in 0..calls {
            for credential in fleet.mint(&call.to_string(), video, [SiteId(0), SiteId(1)], [0, 1_000]) {
                let seed = Secret([2; 32]).derive(&world.callers.len().to_le_bytes());
                world.callers.push(Caller::new(world.now, &credential, Options::default(), seed.0));
                world.deadlines.push(world.now);
            }
            // An edge answers 4,000 hellos a second, and each caller dials both.
            world.run(u64::from(call % 3 > 0));
        }
        world.run(1_000);
        world
    }

    fn run(&mut self, steps: u64) -> Totals {
        for _ in 0..steps {
            self.now += STEP;
            let mut arriving = self.network.pop_front().unwrap();
            (0..self.edges.len()).for_each(|edge| self.run_edge(edge, &arriving));
            let began = Stopwatch::now();
            self.run_callers(&arriving);
            self.totals.at_callers += began.elapsed();
            arriving.clear();
            self.network.push_back(arriving);
        }
        std::mem::take(&mut self.totals)
    }

    #[inline(never)]
    fn run_edge(&mut self, edge: usize, arriving: &InFlight) {
        let (now, mut input) = (self.now, arriving.iter().filter(|&((_, to), _)| to == edge).peekable());
        loop {
            let read =
                self.inbox.iter_mut().zip(&mut input).map(|((sender, buffer), ((from, _), datagram))| {
                    *sender = from;
                    datagram.clone_into(buffer);
                });
            let (read, is_last, began) = (read.count(), input.peek().is_none(), Stopwatch::now());
            let datagrams =
                self.inbox[..read].iter_mut().map(|(from, it)| (now, address(*from), &mut it[..]));
            self.edges[edge].handle_datagrams(now, datagrams);
            if is_last {
                self.edges[edge].advance(now, &mut self.outbox);
                while self.edges[edge].poll_event().is_some() {}
            }
            self.totals.at_edges += began.elapsed();
            if is_last {
                return self.transmit(edge);
            }
        }
    }

    #[inline(never)]
    fn run_callers(&mut self, arriving: &InFlight) {
        let (now, first) = (self.now, self.edges.len());
        for ((from, to), datagram) in arriving.iter().filter(|&((_, to), _)| to >= first) {
            datagram.clone_into(&mut self.inbox[0].1);
            self.callers[to - first].handle_datagram(now, address(from), &mut self.inbox[0].1);
            self.advance_caller(to - first);
        }
        for index in 0..self.callers.len() {
            // Audio is 100 bytes every 20 ms, and video a frame of five packets every 33.
            let phase = now.0 / STEP.0 + wire::mix(index as u64, 0) % 1_000;
            for &stream in self.streams {
                let (every, packets, bytes) =
                    if stream == Stream::Audio { (20, 1, 100) } else { (33, 5, 1_200) };
                for _ in 0..packets * u64::from(phase.is_multiple_of(every)) {
                    self.callers[index]
                        .send_media(now, stream, &[7; 1_200][..bytes])
                        .expect("it is admitted");
                    (self.totals.sent, self.deadlines[index]) = (self.totals.sent + 1, now);
                }
            }
            if self.deadlines[index] <= now {
                self.advance_caller(index);
            }
        }
    }

    fn advance_caller(&mut self, index: usize) {
        let caller = &mut self.callers[index];
        caller.advance(self.now, &mut self.outbox);
        let events = std::iter::from_fn(|| caller.poll_event());
        self.totals.heard += events.filter(|event| matches!(event, Event::Media { .. })).count() as u64;
        self.deadlines[index] = caller.deadline();
        self.transmit(self.edges.len() + index);
    }

    fn transmit(&mut self, from: usize) {
        let sent = self.network.back_mut().unwrap();
        self.outbox.iter().for_each(|(to, datagram)| sent.push((from, place(to)), datagram));
        self.outbox.clear();
    }
}

fn main() {
    // As in a relay's process, unless they are wanted for comparison.
    nix::sys::prctl::set_thp_disable(std::env::var_os("HUGE_PAGES").is_none()).ok();
    let argument = |nth| std::env::args().nth(nth);
    let number = |nth, default| argument(nth).map_or(default, |it| it.parse().expect("a whole number"));
    let (name, video, streams) = match argument(1).as_deref() {
        Some("video") => ("video", VideoRate::USUAL, &[Stream::Audio, Stream::Video][..]),
        _ => ("audio", VideoRate::NONE, &[Stream::Audio][..]),
    };
    let mut world = World::with_calls(number(2, 500), video);
    world.streams = streams;
    let warm_up = world.run(1_500);
    let windows: Vec<_> = (0..number(3, 3)).map(|_| world.run(1_000)).collect();
    world.streams = &[];
    let rest = world.run(100);

    let all = || windows.iter().chain([&warm_up, &rest]);
    let (sent, heard) = (all().map(|it| it.sent).sum::<u64>(), all().map(|it| it.heard).sum::<u64>());
    // Each packet passes two edges and two callers.
    let median = |time: fn(&Totals) -> Duration| {
        let mut costs: Vec<_> =
            windows.iter().map(|it| time(it).as_nanos() as u64 / (it.heard * 2)).collect();
        *costs.select_nth_unstable(windows.len() / 2).1
    };
    let (callers, edge, caller) = (number(2, 500), median(|it| it.at_edges), median(|it| it.at_callers));
    println!(
        "{name}, {callers} callers: {edge} ns a packet at an edge, {caller} at a caller; {heard} of {sent} heard"
    );
    assert_eq!(heard, sent, "a cost means nothing if packets were lost");
}
