//! Random WebRTC calls with one fault each. Whenever a record is read, it says what the parties had, or that it can't tell.

use attack::{Handle, World, address, directory};
use meshline_relay::{Blame, CallRecord, merge};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::{CallId, Leg, Party, Span, VideoRate};

use crate::webrtc::edge_of;

const STEP_MS: u64 = 5;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Pause { ms: u64 },
    Lossy { ms: u64, percent: u32 },
    Drain,
}

/// The packets that each party has not had, those under way included.
fn missed(world: &mut World, [a, b]: [Handle; 2]) -> [u64; 2] {
    [[a, b], [b, a]].map(|[to, from]| world.browser(from).said[0].saturating_sub(world.browser(to).heard[0]))
}

/// Whether the call was usable, unless it was too near the bar to tell; what happened; and its record after each second.
fn history(seed: u64) -> (Option<bool>, String, Vec<CallRecord>) {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut world = World::new(directory(&[random.random_range(2..=3); 2], 100.0));
    (0..seed % 7).for_each(|_| drop(world.mint(VideoRate::NONE, [0, 1])));
    let credentials = world.mint_ice(VideoRate::NONE, [0, random.random_range(0..=1)]);
    let parties = credentials.each_ref().map(|it| world.browse(it));
    while parties.iter().any(|&it| world.browser(it).heard[0] < 3) {
        world.run(Span::from_millis(STEP_MS));
    }
    let mut span = |most: u64| {
        let most = if random.random() { 1_000 } else { most };
        random.random_range(0..most / STEP_MS) * STEP_MS
    };
    let (before_ms, after_ms, ms) = (span(12_000), span(8_000), span(4_000));
    let lossy = Fault::Lossy { ms, percent: random.random_range(5..50) };
    let fault = [Fault::Kill, Fault::Pause { ms }, lossy, Fault::Drain][random.random_range(0..4)];
    world.run(Span::from_millis(before_ms));

    let (under_way, edge) = (missed(&mut world, parties), edge_of(&mut world, parties[0]));
    let others = Vec::from_iter(world.directory.relays().map(address).chain(parties));
    let (victim, now) = (address(edge), world.now);
    match fault {
        Fault::Kill => world.kill(victim),
        Fault::Pause { .. } => world.pause(victim),
        Fault::Drain => world.relay(edge).drain(now),
        Fault::Lossy { .. } => {}
    }
    let (mut truth, mut records) = (None, Vec::new());
    let is_page = random.random();
    for at in (0..after_ms + 30_000).step_by(STEP_MS as usize) {
        world.broken_paths.clear();
        match fault {
            Fault::Pause { ms } if at == ms => world.wake(victim),
            Fault::Lossy { ms, percent } if at < ms => {
                let paths = others.iter().flat_map(|&it| [[it, victim], [victim, it]]);
                world.broken_paths.extend(paths.filter(|_| random.random_ratio(percent, 100)));
            }
            _ => {}
        }
        if at == after_ms {
            let (missed, now) = (missed(&mut world, parties), world.now);
            let had = [0, 1].map(|side| {
                let it = world.browser(parties[side]);
                (
                    missed[side].saturating_sub(under_way[side]),
                    (it.heard[0] / 100).max(5),
                    it.longest_gap.0 / 1_000,
                )
            });
            truth = Some((had, parties.iter().any(|&it| world.browser(it).longest_delay.0 >= 280_000)));
            for (party, handle) in [Party::A, Party::B].into_iter().zip(parties) {
                let (edge, call) = (edge_of(&mut world, handle), CallId::named(&credentials[0].call));
                if is_page && (address(edge) != victim || !matches!(fault, Fault::Kill | Fault::Pause { .. }))
                {
                    world.relay(edge).note_page_goodbye(now, Leg { call, party });
                }
                world.kill(handle);
            }
        }
        if at >= after_ms && (at - after_ms) % 1_000 == 0 {
            records.extend(merge(&world.stretches));
        }
        world.run(Span::from_millis(STEP_MS));
    }
    let (had, was_slow) = truth.unwrap();
    let is_unusable = had.iter().any(|&(lost, bar, gap_ms)| lost > bar + 2 || gap_ms >= 230);
    let is_usable = !was_slow && had.iter().all(|&(lost, bar, gap_ms)| lost + 2 <= bar && gap_ms < 170);
    // A relay that loses packets too briefly to find that out can't be told from its parties' last miles.
    records.retain(|it| it.is_hit || !matches!(fault, Fault::Lossy { .. }));
    let story = format!(
        "seed {seed}: {fault:?} after {before_ms} ms, {after_ms} before the end; (lost, bar, gap): {had:?}"
    );
    ((is_usable != is_unusable).then_some(is_usable), story, records)
}

#[test]
fn no_record_has_a_verdict_that_its_parties_would_deny() {
    let (mut decided, mut read) = (0, 0);
    // The last three are rare: a woken edge's old copies, twice, and a lossy edge that went on delivering.
    for seed in (0..60).chain([238, 1_129, 711]) {
        let (Some(is_usable), story, records) = history(seed) else { continue };
        for record in &records {
            let allowed = [Some(Blame::Unknown), (!is_usable).then_some(Blame::Overlay)];
            assert!(allowed.contains(&record.blame), "{story}: {record:#?}");
        }
        read += u32::from(!records.is_empty());
        decided += u32::from(records.last().is_some_and(|it| it.blame != Some(Blame::Unknown)));
    }
    assert!(read >= 50 && decided * 100 >= read * 85, "only {decided} of {read} records have a verdict");
}

#[test]
fn the_record_of_two_pages_is_complete_two_seconds_after_they_hang_up() {
    let mut world = World::new(directory(&[2, 2], 100.0));
    let credentials = world.mint_ice(VideoRate::NONE, [0, 1]);
    let parties = credentials.each_ref().map(|it| world.browse(it));
    world.run(Span::from_secs(9));
    let (now, call) = (world.now, CallId::named(&credentials[0].call));
    for (party, handle) in [Party::A, Party::B].into_iter().zip(parties) {
        let edge = edge_of(&mut world, handle);
        world.relay(edge).note_page_goodbye(now, Leg { call, party });
        world.kill(handle);
    }
    for seconds in [2, 30] {
        world.run(Span::from_secs(seconds));
        let [record] = merge(&world.stretches).try_into().unwrap();
        assert_eq!((record.is_complete, record.blame, record.seconds), (true, None, 9), "{record:#?}");
    }
    assert_eq!(world.stretches.iter().filter(|it| it.is_last()).count(), 2, "each leg is counted once");
}
