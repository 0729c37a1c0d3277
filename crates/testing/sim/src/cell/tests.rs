//! The modelled cell fails and recovers as a real one does.

use emulation::Harm;
use scenario::Atlas;
use wire::mail::MessageFragment;
use wire::{CallId, Party};

use super::*;

const SENDER: Leg = Leg { call: CallId(1), party: Party::A };

struct Trial {
    cell: Cell,
    now: Instant,
}

impl Trial {
    fn new() -> Self {
        let text = "duration_s = 9\n[world]\nsites = ['london', 'paris', 'tokyo']\n\
                    relays_per_site = 1\nrelay_mbps = 9\nlink_mbps = 9";
        let scenario = Scenario::parse(text, "test".as_ref(), Atlas::built_in()).unwrap();
        Self { cell: Cell { leader: 0, ..Cell::new(&scenario, 0) }, now: Instant(0) }
    }

    fn wait(&mut self, millis: u64) {
        for _ in 0..millis / 100 {
            self.now += Span::from_millis(100);
            self.cell.heartbeat(self.now);
        }
    }

    fn act(&mut self, node: usize, act: Act) {
        self.cell.act(self.now, Instant(0), node, act);
    }

    /// How long it takes to store a fragment from `site`, if it is stored.
    fn put(&mut self, site: u8, number: u64) -> Option<Span> {
        let put = Request::put(MessageFragment { number, body: vec![7] });
        self.cell.ask(self.now, SiteId(site), SENDER, put).map(|answer| answer.1)
    }

    fn fragments(&mut self) -> Option<usize> {
        let (replies, _) = self.cell.ask(self.now, SiteId(0), SENDER.other(), Request::fetch(1))?;
        Some(replies.iter().filter(|reply| matches!(reply, Reply::MessageFragment(_))).count())
    }
}

#[test]
fn a_cell_is_out_for_an_election_and_then_waits_for_its_farther_follower() {
    let mut trial = Trial::new();
    assert!(trial.put(0, 1).unwrap() < Span::from_millis(30));
    trial.act(0, Act::Kill);
    trial.wait(1_000);
    assert_eq!(trial.put(0, 2), None);
    trial.wait(300);
    assert!(trial.put(0, 2).unwrap() > Span::from_millis(100));
}

#[test]
fn the_minority_of_a_partition_is_not_answered() {
    let mut trial = Trial::new();
    let sides = [vec![SiteId(0)], vec![SiteId(1), SiteId(2)]];
    trial.cell.apply(trial.now, &Change::Begin(0, Harm::Partition(sides), Instant::NEVER));
    trial.wait(2_000);
    assert_eq!([0, 1, 2].map(|site| trial.put(site, 1).is_some()), [false, true, true]);
}

#[test]
fn a_node_with_an_empty_disk_waits_at_its_gate_for_the_one_that_has_the_fragment() {
    let mut trial = Trial::new();
    trial.act(2, Act::Stop);
    trial.put(0, 1).unwrap();
    for (node, act) in [(0, Act::Kill), (1, Act::Kill), (1, Act::Start(Disk::Empty)), (2, Act::Continue)] {
        trial.act(node, act);
    }
    trial.wait(10_000);
    assert_eq!(trial.fragments(), None);
    trial.act(0, Act::Start(Disk::Kept));
    trial.wait(2_000);
    assert_eq!(trial.fragments(), Some(1));
}

#[test]
fn fragments_that_are_on_no_disk_are_gone() {
    let mut trial = Trial::new();
    trial.put(0, 1).unwrap();
    trial.wait(1_000);
    trial.put(0, 2).unwrap();
    for act in [Act::Kill, Act::Start(Disk::Old)] {
        (0..3).for_each(|node| trial.act(node, act));
    }
    trial.wait(2_000);
    assert_eq!(trial.fragments(), Some(1));
}
