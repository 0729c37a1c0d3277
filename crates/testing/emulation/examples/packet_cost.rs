//! What a packet costs the real relay and the real caller, with no kernel: one thread, in virtual time.
//!
//! `cargo run --release -p meshline-emulation --example packet_cost -- audio 500`
//!
//! The arguments are the media, the callers at each of two sites, and perhaps the virtual seconds to measure and the relays
//! of each site. The media are `audio`, `video`, or `mixed`, in which a quarter of the calls have video. With `webrtc-`
//! before that, the callers are browsers.
//! Callgrind counts the edges alone with `--collect-atstart=no --toggle-collect='*measure_edge*'`.
//! The callers run between the edges' turns, and so empty the caches as a kernel would.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant as Stopwatch};

use caller::{Caller, Event, Options, Stream};
use meshline_emulation::{Fleet, WebRtcClient};
use relay::{Policy, Relay};
use scenario::{Atlas, Scenario};
use wire::{Batch, Credential, Instant, Outbox, Party, Secret, SiteId, Span, VideoRate};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A turn of each relay and caller. Every hop takes `HOP` of them.
const STEP: Span = Span::from_millis(1);
const HOP: usize = 5;

/// The datagrams that a relay reads at once.
const READ: usize = 64;

/// Datagrams on their way, each with the places of its sender and its receiver: the edges, and then the callers.
type InFlight = Batch<(usize, usize)>;

struct World {
    now: Instant,
    edges: Vec<Relay>,
    callers: Vec<Client>,
    has_video: Vec<bool>,
    deadlines: Vec<Instant>,
    /// What was sent in each of the last steps.
    network: VecDeque<InFlight>,
    outbox: Outbox,
    inbox: Vec<(usize, Vec<u8>)>,
    is_sending: bool,
    is_measured: bool,
    totals: Totals,
}

enum Client {
    Library(Box<Caller>),
    /// With the latest sequence number of its audio, its video and its reports.
    Browser(Box<WebRtcClient>, [u16; 3]),
}

#[derive(Clone, Copy, PartialEq)]
enum Track {
    Audio,
    Video,
    /// A browser's RTCP.
    Reports,
}

impl Track {
    /// The milliseconds between its frames, and the packets and bytes of each.
    fn shape(self, has_video: bool) -> (u64, u64, usize) {
        match self {
            Self::Audio => (20, 1, 100),
            Self::Video => (33, 4 * u64::from(has_video), 1_000),
            Self::Reports => (if has_video { 59 } else { 100 }, 1, 44),
        }
    }
}

/// The clear header of SRTP or SRTCP, and then bytes that differ from packet to packet.
fn srtp(now: Instant, ssrc: u32, track: Track, (number, is_last): (u16, bool), out: &mut Vec<u8>) {
    let (first, khz) = match track {
        Track::Audio => ([0x90, 111], 48),
        Track::Video => ([0x90, 96 | u8::from(is_last) << 7], 90),
        Track::Reports => ([0x8f, 205], 0),
    };
    let ssrc = ssrc | u32::from(track == Track::Video);
    let second = if track == Track::Reports { ssrc } else { (now.0 * khz / 1_000) as u32 };
    out.extend(first.into_iter().chain(number.to_be_bytes()).chain(second.to_be_bytes()));
    out.extend(ssrc.to_be_bytes());
    out.extend_from_slice(&[7; 1_200][..track.shape(true).2]);
    out.extend(wire::mix(now.0, number.into()).to_be_bytes());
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
    /// One call in every `video_in` has video.
    fn with_calls(calls: usize, is_webrtc: bool, video_in: Option<usize>, relays: usize) -> Self {
        let text = format!(
            "duration_s = 10\n[world]\nsites = ['london', 'paris']\nrelays_per_site = {relays}\n\
                    relay_mbps = 100000\nlink_mbps = 100000"
        );
        let scenario = Scenario::parse(&text, Path::new("packet_cost"), Atlas::built_in()).unwrap();
        let mut fleet = Fleet::new(
            &scenario,
            Secret([1; 32]),
            |_| 1,
            |id| address(id.site.index() * relays + usize::from(id.index)),
        );
        // No store runs here, and callers would keep asking for one.
        std::sync::Arc::make_mut(&mut fleet.directory).cells.clear();
        let now = Instant(60_000_000);
        let start = |id: wire::RelayId| {
            Relay::new(now, fleet.setup(id, Policy::default(), [id.site.0 * 16 + id.index; 32]))
        };
        let mut world = Self {
            now,
            edges: fleet.directory.relays().map(start).collect(),
            callers: Vec::with_capacity(calls * 2),
            deadlines: Vec::new(),
            network: vec![InFlight::default(); HOP + 1].into(),
            outbox: Outbox::default(),
            inbox: vec![(0, Vec::new()); READ],
            has_video: Vec::new(),
            is_sending: false,
            is_measured: false,
            totals: Totals::default(),
        };
        world.run(5_000);
        for call in 0..calls {
            let has_video = video_in.is_some_and(|it| call.is_multiple_of(it));
            let video = if has_video { VideoRate::USUAL } else { VideoRate::NONE };
            for credential in fleet.mint(&call.to_string(), video, [SiteId(0), SiteId(1)], [0, 1_000]) {
                let seed = Secret([2; 32]).derive(&world.callers.len().to_le_bytes());
                world.callers.push(match is_webrtc {
                    true => world.browser(fleet.with_ice(credential)),
                    false => Client::Library(
                        Caller::new(world.now, &credential, Options::default(), seed.0).into(),
                    ),
                });
                world.has_video.push(has_video);
                world.deadlines.push(world.now);
            }
            // An edge answers 4,000 hellos a second, and each caller dials both.
            world.run(u64::from(call % 3 > 0));
        }
        world.run(1_000);
        world
    }

    fn browser(&self, credential: Credential) -> Client {
        let (is_offerer, seed) = (credential.party == Party::A, self.callers.len() as u64);
        Client::Browser(WebRtcClient::new(self.now, &credential, "", is_offerer, seed).into(), [0; 3])
    }

    fn run(&mut self, steps: u64) -> Totals {
        for _ in 0..steps {
            self.now += STEP;
            let mut arriving = self.network.pop_front().unwrap();
            let run = if self.is_measured { Self::measure_edge } else { Self::run_edge };
            (0..self.edges.len()).for_each(|edge| run(self, edge, &arriving));
            let began = Stopwatch::now();
            self.run_callers(&arriving);
            self.totals.at_callers += began.elapsed();
            arriving.clear();
            self.network.push_back(arriving);
        }
        std::mem::take(&mut self.totals)
    }

    #[inline(never)]
    fn measure_edge(&mut self, edge: usize, arriving: &InFlight) {
        self.run_edge(edge, arriving);
        std::hint::black_box(edge);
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
            match &mut self.callers[to - first] {
                Client::Library(caller) => caller.handle_datagram(now, address(from), &mut self.inbox[0].1),
                Client::Browser(..) if matches!(datagram, [0x8f | 0x90, ..]) => self.totals.heard += 1,
                Client::Browser(browser, _) => browser.handle_datagram(now, address(from), datagram),
            }
            self.advance_caller(to - first);
        }
        for index in 0..self.callers.len() {
            let phase = now.0 / STEP.0 + wire::mix(index as u64, 0) % 1_000;
            for track in [Track::Audio, Track::Video, Track::Reports] {
                let (every, packets, bytes) = track.shape(self.has_video[index]);
                for nth in 0..packets * u64::from(self.is_sending && phase.is_multiple_of(every)) {
                    self.send(index, track, bytes, nth + 1 == packets);
                }
            }
            if self.deadlines[index] <= now {
                self.advance_caller(index);
            }
        }
    }

    fn send(&mut self, index: usize, track: Track, bytes: usize, is_last: bool) {
        let now = self.now;
        match &mut self.callers[index] {
            Client::Library(_) if track == Track::Reports => return,
            Client::Library(caller) => {
                let stream = if track == Track::Audio { Stream::Audio } else { Stream::Video };
                caller.send_media(now, stream, &[7; 1_200][..bytes]).expect("it is admitted");
            }
            Client::Browser(browser, numbers) => {
                let (edge, number) = (browser.edge().expect("it is connected"), &mut numbers[track as usize]);
                *number = number.wrapping_add(1);
                self.outbox.write(edge, |out| srtp(now, index as u32 * 2, track, (*number, is_last), out));
            }
        }
        (self.totals.sent, self.deadlines[index]) = (self.totals.sent + 1, now);
    }

    fn advance_caller(&mut self, index: usize) {
        self.deadlines[index] = match &mut self.callers[index] {
            Client::Library(caller) => {
                caller.advance(self.now, &mut self.outbox);
                let events = std::iter::from_fn(|| caller.poll_event());
                self.totals.heard +=
                    events.filter(|event| matches!(event, Event::Media { .. })).count() as u64;
                caller.deadline()
            }
            Client::Browser(browser, _) => {
                browser.advance(self.now, &mut self.outbox);
                while browser.poll_event().is_some() {}
                browser.deadline()
            }
        };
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
    let name = argument(1).unwrap_or("audio".into());
    let video_in = [("video", 1), ("mixed", 4)].into_iter().find(|it| name.ends_with(it.0)).map(|it| it.1);
    let mut world = World::with_calls(number(2, 500), name.starts_with("webrtc-"), video_in, number(4, 1));
    world.is_sending = true;
    let warm_up = world.run(3_500);
    world.is_measured = true;
    let windows: Vec<_> = (0..number(3, 3)).map(|_| world.run(1_000)).collect();
    (world.is_sending, world.is_measured) = (false, false);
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
    println!("{} packets at an edge were measured", windows.iter().map(|it| it.heard * 2).sum::<u64>());
    assert_eq!(heard, sent, "a cost means nothing if packets were lost");
}
