//! Two or three disks go back, in random ways. Whenever anything is left that could tell, the cell does.
//!
//! `STORE_SEED` and `STORE_ROUNDS` pick another run, or a longer one.

use wire::mail::Assurance;

use super::losses::{collect, overtake, quick, remembering, ring, token, wait_for_mark, witnessed};
use super::*;

/// How the disks go back.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Snapshots,
    CopiedWhileStopped,
    CopiedWhileWaiting,
    CopiedWhileRunning,
}

/// What becomes of the proxy that knows how far the cell had come.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Memory {
    Runs,
    ReturnsLate,
    IsLost,
}

#[derive(Debug)]
struct Restore {
    way: Way,
    disks: usize,
    memory: Memory,
    has_witnesses: bool,
    has_waiting_puts: bool,
}

impl Restore {
    fn draw(seed: u64) -> Self {
        let draw = |what, choices| (mix(seed, what) % choices) as usize;
        let ways = [Way::CopiedWhileStopped, Way::CopiedWhileWaiting, Way::CopiedWhileRunning];
        let way = ways.get(draw(0, 5)).copied().unwrap_or(Way::Snapshots);
        let memory = [Memory::Runs, Memory::ReturnsLate, Memory::IsLost][draw(1, 3)];
        let has_witnesses = draw(2, 2) == 0 || (way, memory) == (Way::Snapshots, Memory::IsLost);
        Self { way, disks: 2 + draw(3, 2), memory, has_witnesses, has_waiting_puts: draw(4, 2) == 0 }
    }

    /// Puts the backups in place, and leaves all three stores stopped.
    fn carry_out(&self, rig: &mut Rig) {
        if self.way == Way::CopiedWhileWaiting {
            (0..3).for_each(|place| rig.crash(place, Disk::Kept));
            (0..2).for_each(|place| rig.start(place));
            std::thread::sleep(Duration::from_millis(500));
        }
        for place in 0..self.disks {
            let data_dir = rig.cell.config(place).data_dir.clone();
            match self.way {
                Way::Snapshots => rig.crash(place, Disk::Old),
                Way::CopiedWhileStopped => rig.crash(place, Disk::Copied),
                Way::CopiedWhileWaiting | Way::CopiedWhileRunning => {
                    std::fs::rename(&data_dir, data_dir.with_extension("replaced")).unwrap();
                    std::fs::rename(rig.old_disk(place), data_dir).unwrap();
                }
            }
        }
        // A store that still runs has time to take the backup for its own.
        std::thread::sleep(Duration::from_millis(600));
        (0..3).for_each(|place| rig.crash(place, Disk::Kept));
    }

    fn is_told(&self) -> bool {
        let mut rig = Rig::serving(if self.has_witnesses { witnessed } else { quick });
        let proxy = remembering(&rig.cell, &rig);
        ring(&proxy, 0);
        (0..3).for_each(|place| rig.back_up(place));
        if self.disks == 2 {
            rig.settle();
            rig.crash(2, Disk::Kept);
        }
        let lost = ring(&rig.proxy(0, 3), 1);
        // Each write of the witness follows a look at etcd, so the second is later than the fragment.
        for (file, call) in rig.cell.config(0).witness.iter().flat_map(|file| [(file, 10), (file, 11)]) {
            let before = std::fs::read(file).unwrap();
            ring(&rig.proxy(0, 3), call);
            wait_until("the witness to be written", || std::fs::read(file).unwrap() != before);
        }
        (0..2).for_each(|_| wait_for_mark(&rig));

        let running = Some(proxy).filter(|_| self.memory == Memory::Runs);
        self.carry_out(&mut rig);
        let writer = running.clone().unwrap_or_else(|| rig.proxy(1, 3));
        std::thread::scope(|scope| {
            if self.has_waiting_puts {
                scope.spawn(|| overtake(&writer));
            }
            (0..3).for_each(|place| rig.start(place));
        });
        rig.settle();
        let proxy = if self.memory == Memory::ReturnsLate { remembering(&rig.cell, &rig) } else { writer };
        let told = collect(&proxy, 1, lost);
        wait_until("new calls to be known", || collect(&proxy, 2, token()).1 == Assurance::Replicated);
        told == (false, Assurance::Unknown)
    }
}

#[test]
fn a_restore_is_told_whenever_anything_is_left_that_could_tell() {
    let setting = |name, usual| std::env::var(name).map_or(usual, |value| value.parse().unwrap());
    for seed in (setting("STORE_SEED", 1)..).take(setting("STORE_ROUNDS", 3) as usize) {
        let restore = Restore::draw(seed);
        assert!(restore.is_told(), "seed {seed}: a store that has lost mail says so after {restore:?}");
    }
}
