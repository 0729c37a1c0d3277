//! The scenarios that the sweeps draw.

use std::collections::BTreeSet;
use std::path::Path;

use meshline_sim::sweep::Worlds;
use scenario::{Atlas, Scenario};

#[test]
fn the_first_sweeps_worlds_never_change() {
    let texts = (0..1_000).map(|seed| Worlds::Basic.invent(seed, Atlas::built_in()).0.to_string());
    let fingerprint = texts.collect::<String>().bytes().fold(0, |hash, byte| wire::mix(hash, byte.into()));
    assert_eq!(fingerprint, 9974611501212098311);
}

#[test]
fn the_second_sweeps_worlds_are_valid_and_have_every_feature() {
    let (mut all, mut shapes, mut depths) = (String::new(), BTreeSet::new(), Vec::new());
    for seed in 0..1_000 {
        let (file, shape) = Worlds::Realistic.invent(seed, Atlas::built_in());
        Scenario::parse(&file.to_string(), Path::new("sweep"), Atlas::built_in()).unwrap();
        all += &file.to_string();
        shapes.insert(shape);
        depths.extend(file.world.queue_ms.map(|depth| depth as u32));
    }
    assert!(all.contains("[[access]]") && all.contains("video_from_s"));
    for feature in
        ["codel", "policer", "[[stall]]", "risk:", "price", "flows_percent", "mtu", "link_mbps = 10000"]
    {
        assert!(all.contains(feature), "{feature}");
    }
    depths.sort_unstable();
    assert_eq!(shapes.len(), 6);
    assert!(depths[0] == 10 && (1_900..=2_000).contains(depths.last().unwrap()));
}

#[test]
fn last_miles_are_added_to_the_second_sweeps_worlds_and_change_nothing_else() {
    for seed in 0..300 {
        let [with, without] =
            [Worlds::LastMiles, Worlds::Realistic].map(|it| it.invent(seed, Atlas::built_in()).0);
        Scenario::parse(&with.to_string(), Path::new("sweep"), Atlas::built_in()).unwrap();
        assert_eq!((with.profiles.len(), &with.world), (3, &without.world));
        assert!(with.faults.starts_with(&without.faults));
    }
}
