//! A last mile does what the scenario format says.

use std::net::SocketAddr;

use meshline_emulation::{Dice, LastMile, Use};
use scenario::{Atlas, ProfileId, Scenario, World};
use wire::{Instant, Span};

/// With its headers, a datagram of this size takes 1 ms at 8 Mbit/s.
const SIZE: usize = 972;

struct Rig {
    world: World,
    last_mile: LastMile,
    /// When each datagram came out, upwards and downwards.
    out: [Vec<Instant>; 2],
}

fn ms(millis: u64) -> Instant {
    Instant(millis * 1_000)
}

impl Rig {
    /// A party with the first of these profiles. The runner's own delay of 10 ms is not included in any time.
    fn new(profiles: &[&str], seed: u64) -> Self {
        let folder = tempfile::tempdir().unwrap();
        // In each second: up, 6,000 bytes at once and then 1,500; down, 1,500 bytes twice.
        std::fs::write(folder.path().join("drive.up"), "100\n100\n100\n100\n1000\n").unwrap();
        std::fs::write(folder.path().join("drive.down"), "500\n1000\n").unwrap();
        let tables = (0..).zip(profiles).map(|(name, keys)| format!("{{ name = '{name}', {keys} }},"));
        let text = format!(
            "duration_s = 10\naccess = [{}]\n\
             world = {{ sites = ['london'], relays_per_site = 1, relay_mbps = 1, link_mbps = 1 }}",
            tables.collect::<String>()
        );
        let world =
            Scenario::parse(&text, &folder.path().join("test.toml"), Atlas::built_in()).unwrap().world;
        let last_mile = LastMile::new(ms(0), ProfileId(0), &mut Dice::new(seed, Use::LastMile, 0));
        Self { world, last_mile, out: Default::default() }
    }

    fn run_until(&mut self, end: Instant) {
        while let now = self.last_mile.deadline()
            && now <= end
        {
            self.out[0].extend(std::iter::from_fn(|| self.last_mile.poll_up(now, &self.world)).map(|_| now));
            self.out[1]
                .extend(std::iter::from_fn(|| self.last_mile.poll_down(now, &self.world)).map(|_| now));
        }
    }

    /// Sends so many datagrams each way.
    fn send(&mut self, now: Instant, count: usize) {
        self.run_until(now);
        let relay = SocketAddr::from(([10, 0, 0, 1], 7_400));
        for _ in 0..count {
            self.last_mile.send_up(now, relay, &[0; SIZE], &self.world);
            self.last_mile.send_down(now, relay, &[0; SIZE], &self.world);
        }
    }

    fn finish(mut self) -> [Vec<Instant>; 2] {
        self.run_until(ms(1_000_000));
        self.out
    }
}

fn burst(keys: &str, count: usize) -> [Vec<Instant>; 2] {
    let mut rig = Rig::new(&[keys], 1);
    rig.send(ms(0), count);
    rig.finish()
}

/// One datagram each way in every millisecond of so many seconds.
fn stream(keys: &str, seconds: u64, seed: u64) -> [Vec<Instant>; 2] {
    let mut rig = Rig::new(&[keys], seed);
    (0..seconds * 1_000).for_each(|now| rig.send(ms(now), 1));
    rig.finish()
}

/// To the nearest millisecond, since a party's place in time is not a whole number of bytes.
fn millis(times: &[Instant]) -> Vec<u64> {
    times.iter().map(|time| (time.0 + 500) / 1_000).collect()
}

#[test]
fn each_direction_has_its_own_rate_and_queue_and_the_delay_comes_on_top() {
    let [up, down] = burst("delay_ms = 30, up_mbps = 0.8, down_mbps = 8, queue_ms = 50", 100);
    assert_eq!(millis(&up), [30, 40, 50, 60, 70]);
    assert_eq!(millis(&down), (21..=70).collect::<Vec<_>>());
}

#[test]
fn a_policer_delays_nothing_and_an_mtu_holds_both_ways() {
    assert_eq!(burst("up_mbps = 0.8, queue = 'policer'", 50), [vec![ms(0); 10], vec![ms(0); 50]]);
    assert_eq!(stream("up_mbps = 0.8, queue = 'policer'", 10, 1)[0].len(), 1_009);
    assert_eq!(["mtu = 1000", "mtu = 999"].map(|keys| burst(keys, 1).concat().len()), [2, 0]);
}

#[test]
fn codel_drops_from_the_head_of_a_standing_queue() {
    let carried = |queue| burst(&format!("up_mbps = 8, queue = '{queue}', queue_ms = 400"), 1_000)[0].len();
    assert_eq!(["tail-drop", "codel"].map(carried), [400, 395]);
}

#[test]
fn what_is_queued_drains_at_the_rate_of_a_new_profile() {
    let mut rig = Rig::new(&["up_mbps = 0.8, queue_ms = 2000", "up_mbps = 8"], 1);
    rig.send(ms(0), 5);
    rig.run_until(ms(21));
    rig.last_mile.set_profile(ms(21), ProfileId(1), &rig.world);
    assert_eq!(millis(&rig.finish()[0]), [10, 20, 22, 23, 24]);
}

#[test]
fn a_stall_holds_both_directions_at_once_in_each_period_and_loses_nothing() {
    let [up, down] = stream("stall_ms = 80, stall_every_s = 1", 20, 1);
    let silences: Vec<_> =
        up.windows(2).map(|pair| pair[1] - pair[0]).filter(|&gap| gap > Span(1_000)).collect();
    assert_eq!((up.len(), &up), (20_000, &down));
    assert!((19..=21).contains(&silences.len()), "{silences:?}");
    assert!(silences.iter().all(|silence| (80_000..=81_000).contains(&silence.0)), "{silences:?}");
    assert_ne!(
        up,
        stream("stall_ms = 80, stall_every_s = 1", 20, 2)[0],
        "another party stalls at other times"
    );
}

#[test]
fn what_waits_in_a_stall_counts_against_the_queue() {
    let [up, down] = stream("stall_ms = 80, stall_every_s = 1, up_mbps = 16, queue_ms = 15", 20, 1);
    assert!((19 * 49..=21 * 51).contains(&(down.len() - up.len())), "{}", up.len());
}

#[test]
fn the_directions_lose_independently_and_jitter_keeps_the_order() {
    let [up, down] = stream("loss_percent = 10, burst_ms = 20", 200, 1);
    let in_both = up.iter().filter(|time| down.binary_search(time).is_ok()).count();
    assert_eq!([up.len(), down.len(), in_both].map(|count| (count + 3_000) / 6_000), [30, 30, 27]);

    let [up, _] = stream("jitter_ms = 30", 20, 1);
    let extras: Vec<_> = (0..).zip(&up).map(|(sent, &at)| (at - ms(sent)).0 / 1_000).collect();
    assert_eq!((extras.iter().min(), extras.iter().max(), up.len()), (Some(&0), Some(&29), 20_000));
}

#[test]
fn a_trace_delivers_1500_bytes_at_each_of_its_times_from_a_random_place() {
    let [up, down] = stream("trace = 'drive', queue_ms = 2000", 10, 1);
    let in_eight_seconds =
        |times: &[Instant]| times.iter().filter(|at| (ms(1_000)..ms(9_000)).contains(at)).count();
    assert_eq!([in_eight_seconds(&up), in_eight_seconds(&down)], [60, 24]);

    let start = Rig::new(&["trace = 'drive'"], 1).last_mile.position(ms(0));
    assert!(up.iter().all(|at| [0, 100_000].contains(&((start.0 + at.0) % 1_000_000))));
    assert_ne!(up, stream("trace = 'drive', queue_ms = 2000", 10, 2)[0]);
}
