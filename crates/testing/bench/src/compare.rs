//! Times two servers against each other, on a machine whose cores change speed by the second.
//!
//! One run of a benchmark differs from the next by up to 40% on a shared host. So both rigs run at once, under the same
//! load, and all their servers move on to each other's cores ten times a second. Both then meet the same noise. See
//! `journal/decisions/speed/the-targets-calls-in-the-benchmark.md`.

use anyhow::{Result, ensure};
use wire::Span;

use crate::trials::moderate_load;
use crate::{Media, Reading, Rig, Role, Testbed, now, sleep_until};

/// How long a server stays on one core.
const STAY: Span = Span::from_millis(100);

/// Measures two rigs under so many `calls`, or a moderate load, for about `span`. They must have different cores, and
/// servers of one lane.
pub fn compare(
    rigs: [(&Testbed, Role); 2],
    media: Media,
    calls: Option<usize>,
    span: Span,
) -> Result<[Reading; 2]> {
    for (bed, role) in rigs {
        ensure!(role.threads() == 1, "only servers of one lane can be compared");
        let least = usize::from(role.servers()) + 1;
        ensure!(bed.cores.len() >= least, "comparing these servers takes at least {} cores", least * 2);
    }
    let calls = calls.unwrap_or(moderate_load(rigs[0].1, media) as usize);
    let [first, second] = std::thread::scope(|scope| {
        let start = |(bed, role)| Rig::start(bed, role, media).and_then(|mut it| it.grow(calls).map(|()| it));
        rigs.map(|rig| scope.spawn(move || start(rig))).map(|it| it.join().expect("a rig panicked"))
    });
    let (mut first, mut second) = (first?, second?);
    let mut cores: Vec<_> = first.servers().chain(second.servers()).map(|it| it.cores()[0]).collect();
    // Every server gets every core equally often.
    let moves = (span.0.div_ceil(STAY.0) as usize).next_multiple_of(cores.len());
    let start = now() + STAY;
    let end = start + STAY * moves as u64;
    [&first, &second].iter().for_each(|rig| rig.watch(start..end));
    let before = [first.cpu_at(start)?, second.cpu_at(start)?];
    for nth in 1..=moves {
        cores.rotate_left(1);
        first.servers().chain(second.servers()).zip(&cores).try_for_each(|(it, &core)| it.move_to(core))?;
        sleep_until(start + STAY * nth as u64);
    }
    let after = [first.cpu_at(end)?, second.cpu_at(end)?];
    Ok([first.reading(start..end, after[0] - before[0])?, second.reading(start..end, after[1] - before[1])?])
}
