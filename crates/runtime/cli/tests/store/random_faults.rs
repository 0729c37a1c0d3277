//! Crashes, pauses and bad disks under load. Every acknowledged fragment is fetched through another
//! proxy at once, and again at the end.
//!
//! `STORE_SEED` and `STORE_ROUNDS` pick another run, or a longer one.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};

use super::*;

/// Each round has one bad disk at most, which is what the gate is for.
#[derive(Clone, Copy, Debug)]
enum Fault {
    CrashLeader,
    PauseLeader,
    CrashAll,
    /// The leader crashes, then a second while the third is left running.
    CrashTwo,
    /// One store crashes again while it rejoins.
    CrashRejoiner,
    /// All three crash while one rejoins.
    CrashAllDuringRejoin,
    /// Another crashes while one rejoins.
    CrashOtherDuringRejoin,
    /// All three crash, and then again while they start.
    CrashAllTwice,
}

const FAULTS: [Fault; 8] = [
    Fault::CrashLeader,
    Fault::PauseLeader,
    Fault::CrashAll,
    Fault::CrashTwo,
    Fault::CrashRejoiner,
    Fault::CrashAllDuringRejoin,
    Fault::CrashOtherDuringRejoin,
    Fault::CrashAllTwice,
];

fn inflict(rig: &mut Rig, fault: Fault, disk: Disk, mut draw: impl FnMut(u64) -> u64) {
    let leader = rig.settle();
    let one = draw(3) as usize;
    let other = (one + 1 + draw(2) as usize) % 3;
    // A rejoin takes a few hundred milliseconds, so this lands on each of its steps.
    let (moment, down) = (Duration::from_millis(draw(500)), Duration::from_millis(draw(2_000)));
    let all = [other, one, 3 - one - other];
    // Crashes `places` at once, the first of them with `disk`, and starts them again.
    let mut bounce = |places: &[usize], disk, down| {
        places.iter().for_each(|&place| rig.cell.crash(place));
        rig.crash(places[0], disk);
        sleep(down);
        places.iter().for_each(|&place| rig.start(place));
    };
    let (first, second): (&[usize], &[usize]) = match fault {
        Fault::CrashLeader => (&[], &[leader]),
        Fault::CrashAll => (&[], &all),
        Fault::CrashTwo => (&[], &[leader, (leader + 1) % 3]),
        Fault::CrashRejoiner => (&[one], &[one]),
        Fault::CrashAllDuringRejoin => (&[one], &all),
        Fault::CrashOtherDuringRejoin => (&[one], &[other]),
        Fault::CrashAllTwice => (&all, &all),
        Fault::PauseLeader => {
            rig.cell.pause(leader);
            sleep(Duration::from_secs(4) + down);
            return rig.cell.resume(leader);
        }
    };
    if !first.is_empty() {
        bounce(first, Disk::Kept, Duration::ZERO);
        sleep(moment * first.len() as u32);
    }
    bounce(second, disk, down);
}

/// Stores fragments through one proxy until `stop`, and checks each through the next.
/// Gives those that were acknowledged, and when.
fn write(proxies: &[Mailbox; 3], writer: u64, stop: &AtomicBool) -> (Fragments, Vec<Instant>) {
    let [own, next] = [writer, writer + 1].map(|place| &proxies[place as usize % 3]);
    let (mut acknowledged, mut times) = (Fragments::new(), Vec::new());
    for wave in (0..).take_while(|_| !stop.load(Relaxed)) {
        let wave = (0..20).map(|call| (mix(writer, wave / 4 * 20 + call), wave % 4 + 1)).collect();
        let stored = put(own, &wave);
        times.extend(stored.first().map(|_| Instant::now()));
        assert_eq!(fetch(next, &stored).1, Fragments::new(), "a fetch missed acknowledged fragments");
        acknowledged.extend(stored);
    }
    (acknowledged, times)
}

/// Stops the writers even if the test fails.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn no_acknowledged_fragment_is_ever_missing() {
    let setting = |name, usual| std::env::var(name).map_or(usual, |value| value.parse().unwrap());
    let (seed, rounds) = (setting("STORE_SEED", 1), setting("STORE_ROUNDS", FAULTS.len() as u64));
    let mut state = seed;
    let mut draw = |below| {
        state = mix(state, seed);
        state % below
    };
    let mut rig = Rig::serving(|config| config);
    let limits = mailbox::Limits { retention_s: 86_400, ..Default::default() };
    let open = |place| {
        Mailbox::open(&mailbox::Config { limits, ..mailbox::Config::etcd(rig.cell.endpoints(place)) })
    };
    let (proxies, stop) = (&[0, 1, 2].map(|place| open(place).unwrap()), &AtomicBool::new(false));
    (0..3).for_each(|place| rig.back_up(place));

    let mut history = Vec::new();
    let written = scope(|scope| {
        let writers = [0, 1, 2].map(|writer| scope.spawn(move || write(proxies, writer, stop)));
        let stop = Stop(stop);
        for fault in FAULTS.into_iter().cycle().take(rounds as usize) {
            let (began, disk) = (Instant::now(), [Disk::Kept, Disk::Empty, Disk::Old][draw(3) as usize]);
            println!("{fault:?}, disk {disk:?}");
            inflict(&mut rig, fault, disk, &mut draw);
            let undone = Instant::now();
            rig.settle();
            let healing = undone.elapsed();
            sleep(Duration::from_secs(1));
            history.push((fault, disk, began, undone, healing, Instant::now()));
            rig.back_up(draw(3) as usize);
        }
        drop(stop);
        writers.map(|writer| writer.join().unwrap())
    });

    let times: BTreeSet<_> = written.iter().flat_map(|(_, times)| times).copied().collect();
    for (fault, disk, began, undone, healing, ended) in history {
        let moments: Vec<_> = [&began].into_iter().chain(times.range(began..ended)).chain([&ended]).collect();
        let gap = moments.windows(2).map(|pair| *pair[1] - *pair[0]).max().unwrap();
        let lasted = undone - began;
        println!(
            "{fault:?} {disk:?}: lasted {lasted:.2?}, longest silence {gap:.2?}, whole {healing:.2?} after"
        );
    }
    let acknowledged: Fragments = written.into_iter().flat_map(|(fragments, _)| fragments).collect();
    println!("seed {seed}: {} fragments were acknowledged", acknowledged.len());
    assert!(acknowledged.len() as u64 > 100 * rounds, "there was hardly any load");
    assert_eq!(count_lost(&proxies[0], &acknowledged), 0);
}

#[test]
fn fragments_are_stored_while_the_leader_is_paused() {
    let rig = Rig::serving(|config| config);
    let leader = rig.settle();
    let proxy = rig.proxy(leader, 3);
    store(&proxy, &[(1, 1)].into());
    rig.cell.pause(leader);
    store(&proxy, &[(1, 2)].into());
    assert_eq!(count_lost(&proxy, &[(1, 1), (1, 2)].into()), 0);
}
