//! Denials and drains, which a relay takes without parsing the rest of the directory.

use std::fs;

use daemon::{Config, Listing};
use directory::Signed;
use nix::sys::signal::Signal::{SIGKILL, SIGTERM};

use crate::amending::file;
use crate::confirming::{denies, in_force, start};
use crate::deployment::{Deployment, eventually};
use crate::overruling::{add_a_publisher, believe};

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

fn start_with_a_large_directory(sites: &[&str]) -> Deployment {
    let fleet = start(sites);
    let (path, padding) =
        (fleet.shared("directory.toml"), (0..9_000).map(|n| format!("# {:x}\n", wire::mix(n, 0))));
    fs::write(&path, fs::read_to_string(&path).unwrap() + &String::from_iter(padding)).unwrap();
    fleet.run("publish");
    fleet
}

/// What 0.2.0 would start with. It takes a patch only if a present publisher has signed the file under it.
fn as_released(fleet: &Deployment, relay: &str) -> String {
    let publishers = Config::read(&fleet.file(relay, "relay.toml")).unwrap().publishers;
    let whole = fs::read_to_string(fleet.file(relay, "directory.toml")).unwrap();
    Signed::open(&whole, &publishers).unwrap();
    let patch = fs::read(fleet.file(relay, "directory.toml.patch"));
    patch.ok().and_then(|it| Signed::patched(&whole, &it, &publishers)).map_or(whole, |it| it.file())
}

#[test]
fn a_denial_or_a_drain_does_not_write_a_large_directory_again_until_its_relay_stops() {
    let mut fleet = start_with_a_large_directory(&["london"]);
    let copy = fleet.file("london/0", "directory.toml");
    for (user, signal) in [("eve", SIGKILL), ("mallory", SIGTERM), ("trudy", SIGTERM)] {
        let whole = file(&fleet);
        eventually("it is stored whole", || fs::read_to_string(&copy).unwrap() == whole);
        for command in ["drain --site london", "drain --undo --site london", &format!("deny --user {user}")] {
            fleet.run(command);
            assert!(fs::read_to_string(&copy).unwrap() == whole, "`{command}` wrote the whole directory");
            assert!(as_released(&fleet, "london/0") == file(&fleet));
        }
        fleet.stop("london/0", signal);
        assert_eq!(fs::read_to_string(&copy).unwrap() == file(&fleet), signal == SIGTERM);
        fleet.start();
        assert!(!fleet.admits("london/0", user));
    }
}

#[test]
fn the_units_last_step_leaves_a_killed_relays_directory_in_one_file() {
    let mut fleet = start_with_a_large_directory(&["london"]);
    let [copy, patch] = ["directory.toml", "directory.toml.patch"].map(|it| fleet.file("london/0", it));
    eventually("it is stored whole", || fs::read_to_string(&copy).unwrap() == file(&fleet));
    fleet.run("deny --user eve");
    let unit =
        fs::read_to_string(crate::deployment::repository("deploy/debian/meshline-relay.service")).unwrap();
    let step = unit.lines().find_map(|line| line.strip_prefix("ExecStopPost=-/usr/bin/meshline ")).unwrap();
    let step = step.replace("/etc/meshline", copy.parent().unwrap().to_str().unwrap());
    let refusal = String::from_utf8(fleet.attempt(&step).stderr).unwrap();
    assert!(refusal.contains("a relay is running") && patch.exists(), "{refusal}");
    fleet.stop("london/0", SIGKILL);
    fleet.run(&step);
    assert!(fs::read_to_string(&copy).unwrap() == file(&fleet) && !patch.exists());
}

#[test]
fn a_patch_never_rests_on_a_former_publishers_file_and_is_replaced_if_it_is_lost() {
    let fleet = start_with_a_large_directory(&["london"]);
    fleet.run("deny --user eve");
    let key = add_a_publisher(&fleet, &["london/0"]);
    fs::rename(fleet.shared("next.key"), fleet.shared("publisher.key")).unwrap();
    ["publish", "deny --user mallory"].iter().for_each(|command| drop(fleet.run(command)));
    believe(&fleet, &["london/0"], |keys| *keys = vec![key]);
    assert!(as_released(&fleet, "london/0") == file(&fleet));
    fs::remove_file(fleet.file("london/0", "directory.toml.patch")).unwrap();
    eventually("it is stored again", || as_released(&fleet, "london/0") == file(&fleet));
}

#[test]
fn a_large_directory_that_is_damaged_is_stored_whole_and_every_relay_restarts_with_it() {
    let mut fleet = start_with_a_large_directory(&["london", "paris", "rome"]);
    let (copy, whole) = (fleet.file("rome/0", "directory.toml"), in_force(&fleet, "rome/0"));
    eventually("it is stored", || fs::read_to_string(&copy).unwrap() == whole);
    fleet.run("deny --user eve");
    // Damage to the file does not outlast a change.
    fs::write(&copy, &whole[..whole.len() / 2]).unwrap();
    fleet.run("deny --user mallory");
    eventually("it is written again", || fs::read_to_string(&copy).unwrap().len() > whole.len());
    eventually("it is stored", || as_released(&fleet, "rome/0") == in_force(&fleet, "rome/0"));
    fleet.names().iter().for_each(|relay| _ = fleet.stop(relay, SIGKILL));
    assert!(as_released(&fleet, "rome/0") == file(&fleet));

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
