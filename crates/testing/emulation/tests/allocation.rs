//! A relay allocates memory for its periodic work, and never for a media packet.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::net::SocketAddr;
use std::path::Path;

use caller::{Caller, Event, Options, Stream};
use meshline_emulation::{Fleet, WebRtcClient};
use relay::{Policy, Relay, Setup};
use scenario::{Atlas, Scenario};
use wire::{Identity, Instant, Outbox, RelayId, Secret, SiteId, Span, VideoRate};

const CALLS: usize = 10;

thread_local! {
    static ALLOCATIONS: Cell<u64> = const { Cell::new(0) };
}

struct Counting;

// SAFETY: every request goes to the system's allocator as it is.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
        // SAFETY: the caller has promised what this needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: likewise.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

/// Relays, and then callers, on a wire that takes a millisecond. The port of each is its place in that order.
struct World {
    now: Instant,
    relays: Vec<Relay>,
    callers: Vec<Caller>,
    /// A world has either these or callers.
    browsers: Vec<WebRtcClient>,
    in_flight: Vec<(SocketAddr, SocketAddr, Vec<u8>)>,
    outbox: Outbox,
    /// Made by the relays.
    allocations: u64,
    heard: u64,
}

fn address(place: usize) -> SocketAddr {
    ([127, 0, 0, 1], place as u16).into()
}

impl World {
    /// Two sites of six relays, so that packets pass gateways as well as edges.
    fn with_calls(is_webrtc: bool) -> Self {
        let text = "duration_s = 10\n[world]\nsites = ['london', 'paris']\nrelays_per_site = 6\n\
                    relay_mbps = 1000\nlink_mbps = 1000";
        let scenario = Scenario::parse(text, Path::new("test"), Atlas::built_in()).unwrap();
        let place = |id: RelayId| id.site.index() * 6 + usize::from(id.index);
        let (fleet, now) =
            (Fleet::new(&scenario, Secret([1; 32]), |_| 1, |id| address(place(id))), Instant(60_000_000));
        let start = |id| {
            let (identity, directory) = (Identity::new(&fleet.secret(id)), fleet.directory.clone());
            let (fleet_secrets, policy, seed) =
                (vec![fleet.fleet_secret()], Policy::default(), [place(id) as u8; 32]);
            Relay::new(
                now,
                Setup {
                    id,
                    lane: Default::default(),
                    identity,
                    directory,
                    fleet_secrets,
                    policy,
                    unix_time: 0,
                    seed,
                },
            )
        };
        let (relays, (callers, in_flight, outbox)) =
            (fleet.directory.relays().map(start).collect(), Default::default());
        let mut world =
            Self { now, relays, callers, browsers: Vec::new(), in_flight, outbox, allocations: 0, heard: 0 };
        world.run(5_000, 0);
        let mint =
            |call: usize| fleet.mint(&call.to_string(), VideoRate::USUAL, [SiteId(0), SiteId(1)], [0, 100]);
        for (credential, seed) in (0..CALLS).flat_map(mint).zip(100..) {
            if is_webrtc {
                let credential = credential.with_ice(&fleet.ice_key(), &fleet.issuer);
                world.browsers.push(WebRtcClient::new(
                    world.now,
                    &credential,
                    "far",
                    seed % 2 == 0,
                    seed.into(),
                ));
            } else {
                world.callers.push(Caller::new(world.now, &credential, Options::default(), [seed; 32]));
            }
        }
        world
    }

    /// Has each caller send so many packets every 20 ms. Says how many were heard, and the allocations.
    fn run(&mut self, millis: u64, packets: usize) -> (u64, u64) {
        (self.heard, self.allocations) = (0, 0);
        for step in 0..millis {
            self.now += Span::from_millis(1);
            for caller in self.callers.iter_mut().filter(|_| step % 20 == 0) {
                (0..packets).for_each(|_| caller.send_media(self.now, Stream::Video, &[7; 300]).unwrap());
            }
            for browser in self.browsers.iter_mut().filter(|_| step % 20 == 0) {
                (0..packets).for_each(|_| browser.send_media(self.now, Stream::Video, &[7; 300]));
            }
            let mut arriving = std::mem::take(&mut self.in_flight);
            for place in 0..self.relays.len() + self.callers.len() + self.browsers.len() {
                let input = arriving.iter_mut().filter(|(_, to, _)| *to == address(place));
                self.turn(place, input.map(|(from, _, datagram)| (*from, &mut datagram[..])));
                self.in_flight
                    .extend(self.outbox.iter().map(|(to, bytes)| (address(place), to, bytes.to_vec())));
                self.outbox.clear();
            }
        }
        (self.heard, self.allocations)
    }

    fn turn<'a>(&mut self, place: usize, input: impl Iterator<Item = (SocketAddr, &'a mut [u8])>) {
        if let Some(relay) = self.relays.get_mut(place) {
            let before = ALLOCATIONS.get();
            input.for_each(|(from, datagram)| relay.handle_datagram(self.now, from, datagram));
            relay.advance(self.now, &mut self.outbox);
            self.allocations += ALLOCATIONS.get() - before;
        } else if let Some(browser) = self.browsers.get_mut(place - self.relays.len()) {
            input.for_each(|(from, datagram)| browser.handle_datagram(self.now, from, datagram));
            browser.advance(self.now, &mut self.outbox);
            self.heard += std::iter::from_fn(|| browser.poll_event())
                .filter(|event| matches!(event, Event::Media { .. }))
                .count() as u64;
        } else {
            let caller = &mut self.callers[place - self.relays.len()];
            input.for_each(|(from, datagram)| caller.handle_datagram(self.now, from, datagram));
            caller.advance(self.now, &mut self.outbox);
            let events = std::iter::from_fn(|| caller.poll_event());
            self.heard += events.filter(|event| matches!(event, Event::Media { .. })).count() as u64;
        }
    }
}

#[test]
fn eight_times_the_frames_cost_the_relays_no_more_allocations() {
    compare(World::with_calls(false), 200);
}

/// Their candidates signal at random times, so the periodic work varies more.
#[test]
fn nor_do_they_from_webrtc_parties() {
    compare(World::with_calls(true), 20);
}

/// Twin worlds do the same periodic work in the same seconds, so only the frames differ.
#[test]
fn webrtc_frames_cost_under_one_allocation_in_200_beside_a_quieter_twin() {
    let [(few, chores), (many, allocations)] = [1, 8].map(|packets| {
        let mut world = World::with_calls(true);
        world.run(1_000, 0);
        world.run(8_000, 8);
        world.run(10_000, 1);
        world.run(10_000, packets)
    });

    assert_eq!((few, many), (10_000, 80_000));
    assert!(
        allocations.saturating_sub(chores) < (many - few) / 200,
        "{chores} allocations with {few} frames, and {allocations} with {many}"
    );
}

/// The further frames must cost less than one allocation in so many `frames`.
fn compare(mut world: World, frames: u64) {
    world.run(1_000, 0);
    world.run(8_000, 8);
    let (few, chores) = world.run(10_000, 1);
    let (many, allocations) = world.run(10_000, 8);

    assert_eq!((few, many), (10_000, 80_000));
    let more = allocations.saturating_sub(chores);
    assert!(
        more < (many - few) / frames,
        "{chores} allocations with {few} frames, and {allocations} with {many}"
    );
}
