//! C is paused, A and B acknowledge, A dies, B returns with an empty or old disk, and C resumes.
//! B and C are now a majority, and neither has the fragments.

use serde_json::json;

use super::*;

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

/// Plays the case up to C's resuming, and gives the fragments that were acknowledged meanwhile.
fn play(rig: &mut Rig, disk: Disk) -> Fragments {
    store(&rig.proxy(C, 1), &[(0, 1)].into());
    rig.back_up(B);
    rig.cell.pause(C);
    // More than C's socket buffers hold, or it would find the fragments there on waking.
    let fragments = (1..=16_000).map(|call| (call, 1)).collect();
    store(&rig.proxy(A, 2), &fragments);
    rig.crash(A, Disk::Kept);
    rig.crash(B, disk);
    rig.start(B);
    rig.cell.resume(C);
    fragments
}

fn lost_without_the_gate(disk: Disk) -> usize {
    let mut rig = Rig::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/store/ungated"), |config| config);
    let configure = |config: &Config, state: &str| {
        let peers: Vec<_> =
            config.nodes.iter().map(|node| format!("{}=http://{}", node.name, node.peer)).collect();
        let [peer, client] =
            [config.listen.peer, config.listen.client].map(|address| format!("http://{address}"));
        let settings = json!({
            "name": config.name, "data-dir": config.data_dir,
            "listen-peer-urls": peer, "initial-advertise-peer-urls": peer,
            "listen-client-urls": client, "advertise-client-urls": client,
            "initial-cluster": peers.join(","), "initial-cluster-state": state,
        });
        std::fs::write(config.data_dir.with_extension("json"), settings.to_string()).unwrap();
    };
    (0..3).for_each(|place| configure(rig.cell.config(place), "new"));
    // As behind the gate, C starts last and so is not the leader.
    rig.start(A);
    rig.start(B);
    store(&rig.proxy(B, 1), &[(0, 1)].into());
    rig.start(C);
    configure(rig.cell.config(B), "existing");

    let fragments = play(&mut rig, disk);
    let lost = count_lost(&rig.proxy(B, 2), &fragments);
    println!("{disk:?} disk, no gate: lost {lost} of {}", fragments.len());
    lost
}

fn lost_with_the_gate(disk: Disk) -> usize {
    let mut rig = Rig::serving(|config| config);
    let fragments = play(&mut rig, disk);
    // Long enough for several elections. Without A, no answer could be the right one.
    let (proxy, last) = (rig.proxy(B, 2), fragments.last().copied().into_iter().collect());
    for _ in 0..2 {
        assert_eq!(fetch(&proxy, &last), Default::default());
    }
    rig.start(A);
    rig.settle();
    (0..3).map(|place| count_lost(&rig.proxy(place, 1), &fragments)).sum()
}

#[test]
fn an_empty_disk_loses_fragments_without_the_gate() {
    assert_ne!(lost_without_the_gate(Disk::Empty), 0);
}

#[test]
fn an_old_disk_loses_fragments_without_the_gate() {
    assert_ne!(lost_without_the_gate(Disk::Old), 0);
}

#[test]
fn an_empty_disk_loses_nothing_with_the_gate() {
    assert_eq!(lost_with_the_gate(Disk::Empty), 0);
}

#[test]
fn an_old_disk_loses_nothing_with_the_gate() {
    assert_eq!(lost_with_the_gate(Disk::Old), 0);
}
