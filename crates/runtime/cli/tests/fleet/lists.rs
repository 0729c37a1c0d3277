//! Denials and drains, which a relay takes without parsing the rest of the directory.

use std::fs;

use daemon::Listing;
use nix::sys::signal::Signal::SIGKILL;

use crate::confirming::{denies, in_force, start};
use crate::deployment::eventually;

#[test]
fn relays_links_and_sites_are_drained_and_put_back() {
    let fleet = start(&["london", "london", "paris"]);
    let held = || Listing::parse("directory", in_force(&fleet, "paris/0")).unwrap();
    fleet.run("drain --relay london/1 --link paris london --site paris");
    let (listing, [london, paris]) = (held(), ["london", "paris"].map(|it| held().site(it).unwrap()));
    let drained = &listing.directory.drained;
    assert_eq!(
        Vec::from_iter(listing.directory.relays().map(|id| drained.has_relay(id))),
        [false, true, true]
    );
    assert!(drained.has_link(london, paris) && fleet.listing() == listing);
    for mistake in ["--relay london/2", "--site rome", "--link paris paris"] {
        assert!(!fleet.attempt(&format!("drain {mistake}")).status.success() && held() == listing);
    }
    fleet.run("drain --undo --relay london/1 --link london paris --site paris");
    assert_eq!(held().directory.drained, Default::default());
}

#[test]
fn a_large_directory_is_stored_whole_with_each_denial_and_every_relay_restarts_with_it() {
    let mut fleet = start(&["london", "paris", "rome"]);
    let (path, padding) =
        (fleet.shared("directory.toml"), (0..9_000).map(|n| format!("# {:x}\n", wire::mix(n, 0))));
    fs::write(&path, fs::read_to_string(&path).unwrap() + &String::from_iter(padding)).unwrap();
    fleet.run("publish");
    let (copy, whole) = (fleet.file("rome/0", "directory.toml"), in_force(&fleet, "rome/0"));
    eventually("it is stored", || fs::read_to_string(&copy).unwrap() == whole);
    fleet.run("deny --user eve");
    // Damage to the file does not outlast a change.
    fs::write(&copy, &whole[..whole.len() / 2]).unwrap();
    fleet.run("deny --user mallory");
    eventually("it is stored", || fs::read_to_string(&copy).unwrap() == in_force(&fleet, "rome/0"));
    fleet.names().iter().for_each(|relay| _ = fleet.stop(relay, SIGKILL));
    assert!(fs::read_to_string(&copy).unwrap() == fs::read_to_string(&path).unwrap());

    // One disk is old, and has a damaged patch.
    fs::write(&copy, whole).unwrap();
    fs::write(fleet.file("rome/0", "directory.toml.patch"), "junk").unwrap();
    fleet.start();
    assert!(denies(in_force(&fleet, "rome/0"), "mallory") && !fleet.admits("rome/0", "eve"));
}

/// A relay must not take such a change for one of the list alone.
#[test]
fn a_denial_that_comes_with_another_edit_hides_none_of_that() {
    let fleet = start(&["london", "paris"]);
    let mut listing = fleet.listing();
    listing.directory.denied.users.insert(wire::UserId::named("eve"));
    listing.directory.audience = Some("another".into());
    fleet.publish(&listing);
    assert_eq!(["eve", "ada"].map(|user| fleet.admits("paris/0", user)), [false, true]);
}
