//! What earlier releases stored for a fleet still opens, whole. `tests/formats/fleet` says what the samples hold.

use std::fs;
use std::process::Command;

use daemon::{Config, secrets};
use directory::{Ballot, Version};
use wire::{Identity, SiteId};

use crate::confirming::{edit_hosts, in_force};
use crate::deployment::{Deployment, eventually, repository, succeed};

const RAN: [&str; 4] = ["london/0", "london/1", "paris/0", "paris/1"];

fn unpack(commit: &str, part: &str) -> Deployment {
    unpack_from(&format!("{commit}/files"), part)
}

fn unpack_from(archive: &str, part: &str) -> Deployment {
    let (fleet, archive) =
        (Deployment::empty(), repository(&format!("tests/formats/fleet/{archive}.tar.gz")));
    let mut tar = Command::new("tar");
    succeed(
        tar.args(["--no-same-owner", "--strip-components=1", "-xzf"])
            .arg(archive)
            .arg(part)
            .current_dir(&fleet.folder),
    );
    fleet
}

/// Starts the relays from their disks, publishes what was left unconfirmed, and adds a host where one was removed.
fn carry_on(commit: &str, has_promises: bool) {
    let mut fleet = unpack(commit, "running");
    for name in fleet.names() {
        let home = fleet.move_home(&name);
        fs::create_dir_all(home.parent().unwrap()).unwrap();
        fs::rename(fleet.folder.path().join("on").join(name.replace('/', "-")), home).unwrap();
    }
    RAN.iter().for_each(|name| fleet.spawn(name));
    RAN.iter().for_each(|name| eventually("it is ready", || fleet.admin(name).is_ready()));
    assert_eq!(["eve", "ada"].map(|user| fleet.admits("paris/1", user)), [false, true]);
    let publisher = Identity::new(&secrets::read(&fleet.shared("publisher.key")).unwrap());
    let vote =
        fleet.admin("london/0").vote(&Ballot::new(Version::default(), &publisher), false).unwrap().remove(0);
    assert_eq!(vote.promised.version > vote.held, has_promises);

    let before = fleet.listing().directory;
    fleet.spawn("london/2");
    fleet.run("fleet hosts");
    // Its `join` signed a directory that no relay got, and that does not say what it replaces.
    fleet.run(if has_promises { "publish --wait" } else { "publish --wait --serial 9" });
    fleet.wait_until_ready();
    let published = daemon::Listing::parse("directory", in_force(&fleet, "london/2")).unwrap().directory;
    assert_eq!((published.link_rate, published.sites), (before.link_rate, before.sites));
    assert!(!fleet.admits("london/2", "eve"));

    edit_hosts(&fleet, |hosts| hosts + "127.61.0.9 rome\n");
    fleet.run("fleet hosts");
    assert_eq!(fleet.listing().directory.relay_named("rome/1").map(|it| it.site), Some(SiteId(3)));
    let config = Config::read(&fleet.file("rome/1", "relay.toml")).unwrap();
    assert!(config.admin.token_file.is_some() && !config.turn.unwrap().rules.signed_names);
    fleet.run("publish");
}

#[test]
fn a_fleet_of_61ee3f41_carries_on() {
    carry_on("61ee3f41", true);
}

#[test]
fn a_fleet_of_857a11e_carries_on() {
    carry_on("857a11e", true);
}

#[test]
fn a_fleet_of_84367a9_carries_on() {
    carry_on("84367a9", false);
}

#[test]
fn the_cell_of_each_release_gets_a_new_proxy_from_its_authority() {
    for commit in ["84367a9", "857a11e", "61ee3f41"] {
        let fleet = unpack(commit, "with-a-cell");
        edit_hosts(&fleet, |hosts| hosts.replace("192.0.2.2 ", "192.0.2.3 "));
        fleet.run("fleet hosts");
        let [old, new] = ["london/0", "london/2"].map(|relay| {
            fleet.run(&format!("relay --check --config {}", fleet.file(relay, "relay.toml").display()));
            let config = Config::read(&fleet.file(relay, "relay.toml")).unwrap();
            (
                config.mailbox,
                config.directory,
                fs::read_to_string(fleet.file(relay, "cell-0-ca.pem")).unwrap().trim().to_owned(),
            )
        });
        assert!(old == new && old.0.len() == 1, "{commit}");
        assert!(mailbox::store::Config::read(&fleet.shared("store-0-0/store.toml")).unwrap().tls.is_some());
    }
}

/// The program of `61ee3f41` reads only that file.
#[test]
fn a_patch_of_cc437d93_on_a_former_publishers_file_opens_and_is_stored_whole() {
    let mut fleet = unpack_from("cc437d93/patched", "patched");
    let [whole, patch] = ["directory.toml", "directory.toml.patch"].map(|it| fleet.file("london/0", it));
    assert!(patch.exists());
    fleet.start();
    assert_eq!(["eve", "ada"].map(|user| fleet.admits("london/0", user)), [false, true]);
    eventually("the patch is gone", || !patch.exists());
    assert_eq!(fs::read_to_string(whole).unwrap(), crate::amending::file(&fleet));
}
