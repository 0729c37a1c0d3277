use crate::rig::*;
#[test]
fn calls_cross_a_lossy_hop() {
    for (mut rig, calls, video) in [
        (Rig::relays(Conditions { loss: 0.1, ..path(72) }, 1), 150, 37),
        (Rig::relays(Conditions { loss: 0.05, ..path(290) }, 1), 150, 37),
        (Rig::access(path(20), 1), 1, 0),
    ] {
        assert!(rig.health(0) <= meshline_trunk::Health::Lossy);
        let since = rig.now;
        rig.start_calls(calls, video);
        rig.run(ms(5_000));
        let tally = rig.finish(since);
        println!(
            "{tally:?} {} {:?} {:?}",
            rig.bytes() as f64 / tally.payload as f64,
            rig.ends[0].endpoint.counters(),
            rig.ends[0].events
        );
        assert!(tally.lost < 0.001);
    }
}
