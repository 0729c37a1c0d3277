//! Two or three disks go back, in random ways. The cell says so, whatever else is lost with them.
//!
//! `STORE_SEED` and `STORE_ROUNDS` pick another run, or a longer one.

use wire::mail::Assurance;

use super::calls::*;
use super::*;

/// What the stores do while their backups are copied back.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Stopped,
    Waiting,
    Running,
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
        let ways = [Way::Stopped, Way::Waiting, Way::Running];
        let way = ways.get(draw(0, 5)).copied().unwrap_or(Way::Stopped);
        let memory = [Memory::Runs, Memory::ReturnsLate, Memory::IsLost][draw(1, 3)];
        let has_witnesses = draw(2, 2) == 0;
        Self { way, disks: 2 + draw(3, 2), memory, has_witnesses, has_waiting_puts: draw(4, 2) == 0 }
    }

    /// Puts the backups in place, and leaves all three stores stopped.
    fn carry_out(&self, rig: &mut Rig) {
        if self.way == Way::Waiting {
            (0..3).for_each(|place| rig.crash(place, Disk::Kept));
            (0..2).for_each(|place| rig.start(place));
            std::thread::sleep(Duration::from_millis(500));
        }
        for place in 0..self.disks {
            let data_dir = rig.cell.config(place).data_dir.clone();
            match self.way {
                Way::Stopped => rig.crash(place, Disk::Old),
                Way::Waiting | Way::Running => {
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
        rig.cell.config(0).witness.iter().for_each(|file| wait_for_note(&rig, file));
        wait_for_note(&rig, &rig.dir.path().join("mark"));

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
        ring_with(&proxy, 2, renewed(&proxy));
        told == (false, Assurance::Unknown)
    }
}

#[test]
fn every_restore_is_told() {
    let setting = |name, usual| std::env::var(name).map_or(usual, |value| value.parse().unwrap());
    for seed in (setting("STORE_SEED", 1)..).take(setting("STORE_ROUNDS", 3) as usize) {
        let restore = Restore::draw(seed);
        assert!(restore.is_told(), "seed {seed}: a store that has lost mail says so after {restore:?}");
    }
}
