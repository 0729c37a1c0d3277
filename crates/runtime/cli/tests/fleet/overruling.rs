//! A confirmed denial or removal is undone only by a command that names it, also when voters or a directory are overruled.

use std::fs;
use std::sync::{Arc, Mutex};
use std::time::UNIX_EPOCH;

use daemon::{Listing, secrets};
use directory::{Head, Signed};
use nix::sys::signal::Signal::SIGKILL;
use wire::{Identity, Issuer, PublicKey};

use crate::amending::file;
use crate::confirming::{copy_the_folder, denies, edit_hosts, in_force, start};
use crate::deployment::{Deployment, eventually, ipv4};
use crate::joining::Registrar;

/// Changes every relay's `publishers`, and waits until that is in force.
pub fn believe(fleet: &Deployment, relays: &[&str], change: impl Fn(&mut Vec<PublicKey>)) {
    for relay in relays {
        let reloads = fleet.report(relay).reloads.accepted;
        fleet.configure(relay, |config| change(&mut config.publishers));
        eventually("it has reloaded", || fleet.report(relay).reloads.accepted > reloads);
    }
}

/// The first step of a rotation. The key is in `next.key`.
pub fn add_a_publisher(fleet: &Deployment, relays: &[&str]) -> PublicKey {
    let key = Identity::new(&secrets::create(&fleet.shared("next.key")).unwrap()).signing_key();
    believe(fleet, relays, |keys| keys.push(key));
    key
}

pub fn agree(fleet: &Deployment, relays: &[&str]) {
    let held = |relay: &&str| fleet.admin(relay).directory(Default::default()).ok();
    eventually("the relays agree", || {
        let files = Vec::from_iter(relays.iter().map(held));
        files.iter().all(|it| it.is_some() && *it == files[0])
            && relays.iter().all(|it| fleet.admin(it).is_ready())
    });
}

fn held(fleet: &Deployment) -> wire::Directory {
    Listing::parse("directory", in_force(fleet, "london/0")).unwrap().directory
}

fn refuses(fleet: &Deployment, command: &str, words: &str) {
    let (before, said) = (in_force(fleet, "london/0"), fleet.attempt(command));
    assert!(!said.status.success() && String::from_utf8_lossy(&said.stderr).contains(words), "{said:?}");
    assert_eq!(in_force(fleet, "london/0"), before);
}

fn remove(fleet: &Deployment, site: &str) {
    edit_hosts(fleet, |hosts| hosts.split_inclusive('\n').filter(|it| !it.contains(site)).collect());
    fleet.run("fleet hosts");
    fleet.run("publish");
}

/// Returns the key that it has replaced.
fn replace_the_issuer(fleet: &Deployment) -> PublicKey {
    let (old, secret) = (fleet.listing().directory.issuers[0], secrets::random());
    crate::amending::edit(fleet, &String::from(old), &String::from(Issuer::new(&secret).public_key()));
    fs::write(fleet.shared("issuer.key"), String::from(secret)).unwrap();
    fleet.run("publish");
    old
}

/// Puts the `old` file's contents under the present head and record.
fn put_back(fleet: &Deployment, old: &str) {
    let now = file(fleet);
    let start = now.split_inclusive('\n').take_while(|it| it.starts_with('#'));
    let rest = old.split_inclusive('\n').skip_while(|it| it.starts_with('#'));
    fs::write(fleet.shared("directory.toml"), String::from_iter(start.chain(rest))).unwrap();
}

#[test]
fn a_file_that_is_ahead_of_a_restored_fleet_keeps_the_denials_of_both() {
    for command in ["publish", "deny --user trudy", "drain --undo --site london", "publish --sign-only"] {
        let mut fleet = start(&["london"]);
        let backup = file(&fleet);
        copy_the_folder(&fleet, "other");
        ["eve", "oscar"].iter().for_each(|user| drop(fleet.run(&format!("deny --user {user}"))));
        fleet.stop("london/0", SIGKILL);
        fs::write(fleet.file("london/0", "directory.toml"), backup).unwrap();
        fs::remove_file(fleet.file("london/0", "directory.toml.promise")).ok();
        fleet.start();
        fleet.run("deny --user mallory --directory other/directory.toml");

        fleet.run(&format!("{command} --serial 100"));
        let published =
            if command.contains("sign-only") { file(&fleet) } else { in_force(&fleet, "london/0") };
        assert!(denies(published.clone(), "mallory") && denies(published, "eve"), "{command}");
    }
}

#[test]
fn a_new_publishers_key_drops_denials_only_after_a_theft() {
    for (flag, is_kept) in [("", true), ("--after-theft", false)] {
        let fleet = start(&["london"]);
        copy_the_folder(&fleet, "other");
        let new = add_a_publisher(&fleet, &["london/0"]);
        fleet.run("deny --user mallory --directory other/directory.toml");
        fs::rename(fleet.shared("next.key"), fleet.shared("publisher.key")).unwrap();
        copy_the_folder(&fleet, "hasty");
        fs::write(fleet.shared("../hasty/publisher.pub"), String::from(new)).unwrap();
        refuses(&fleet, "publish --serial 100 --directory hasty/directory.toml", "--after-theft");

        fleet.run(&format!("publish --serial 100 {flag}"));
        fleet.run("deny --user eve");
        assert_eq!(fleet.admits("london/0", "mallory"), !is_kept);
    }
}

#[test]
fn what_a_thief_has_published_is_not_merged_though_the_stolen_key_is_still_listed() {
    let fleet = start(&["london"]);
    let issuers = held(&fleet).issuers;
    let good = file(&fleet);
    replace_the_issuer(&fleet);
    fleet.run("deny --user ada");
    fs::write(fleet.shared("directory.toml"), good).unwrap();
    for command in ["publish --serial 1 --after-theft", "deny --user eve", "publish --serial 1", "publish"] {
        fleet.run(command);
        assert_eq!(held(&fleet).issuers, issuers, "{command}");
        assert!(!denies(in_force(&fleet, "london/0"), "ada"), "{command}");
    }
    assert!(denies(in_force(&fleet, "london/0"), "eve"));
}

#[test]
fn a_removed_key_is_listed_again_only_by_name() {
    let fleet = start(&["london", "paris", "rome"]);
    let old = file(&fleet);
    copy_the_folder(&fleet, "old");
    remove(&fleet, "rome");
    let issuer = replace_the_issuer(&fleet);
    put_back(&fleet, &old);
    for options in
        ["", "--serial 50", "--serial 50 --sign-only", "--serial 50 --directory old/directory.toml"]
    {
        refuses(&fleet, &format!("publish {options}"), "lists rome/0 again");
        refuses(&fleet, &format!("publish --readmit rome/0 {options}"), &String::from(issuer));
    }
    fleet.run(&format!("publish --readmit rome/0 --readmit {}", String::from(issuer)));
    for command in ["publish", "deny --user eve --serial 50", "publish --serial 50"] {
        fleet.run(command);
        assert!(held(&fleet).relay_named("rome/0").is_some() && held(&fleet).issuers == [issuer]);
    }
}

const RUNNING: [&str; 3] = ["london/0", "paris/0", "rome/0"];

/// Rome misses some changes. A colleague who finds only Rome overrules the rest with the next serial, and they come back.
fn overrule_unseen_changes() -> (Deployment, PublicKey) {
    let mut fleet = start(&["london", "paris", "rome", "oslo"]);
    copy_the_folder(&fleet, "other");
    fleet.stop("rome/0", SIGKILL);
    remove(&fleet, "oslo");
    fleet.stop("oslo/0", SIGKILL);
    let issuer = replace_the_issuer(&fleet);
    fleet.run("deny --user eve");
    RUNNING[..2].iter().for_each(|relay| _ = fleet.stop(relay, SIGKILL));
    fleet.spawn("rome/0");
    eventually("it runs", || fleet.admin("rome/0").status().is_ok());
    fleet.run("deny --user mallory --serial 2 --directory other/directory.toml");
    RUNNING.iter().for_each(|relay| fleet.spawn(relay));
    agree(&fleet, &RUNNING);
    assert!(denies(in_force(&fleet, "london/0"), "mallory"), "those that return erase no denial");
    (fleet, issuer)
}

fn assert_merged(fleet: &Deployment, removed_issuer: PublicKey) {
    assert_eq!(["eve", "mallory", "ada"].map(|user| fleet.admits("london/0", user)), [false, false, true]);
    assert!(held(fleet).relay_named("oslo/0").is_none() && !held(fleet).issuers.contains(&removed_issuer));
}

#[test]
fn overruled_voters_that_return_erase_nothing_and_the_next_command_takes_what_only_they_had() {
    let (mut fleet, issuer) = overrule_unseen_changes();
    eventually("it says so", || {
        fleet.report("london/0").directory.problem.is_some_and(|it| it.contains("overruled"))
    });
    RUNNING.iter().for_each(|relay| _ = fleet.stop(relay, SIGKILL));
    fleet.start();
    fleet.run("publish --directory other/directory.toml");
    assert_merged(&fleet, issuer);
    eventually("that is over", || fleet.report("london/0").directory.problem.is_none());

    // It is merged only once, also from the folder that still has it.
    fleet.run("deny --undo --user eve --directory other/directory.toml");
    fleet.run("deny --user trudy");
    assert!(fleet.admits("london/0", "eve"));
}

#[test]
fn what_was_set_aside_follows_a_directory_that_a_reload_moves() {
    let (fleet, issuer) = overrule_unseen_changes();
    for relay in RUNNING {
        // It must have replaced the overruled copy at its first place.
        let stored = || fs::read_to_string(fleet.file(relay, "directory.toml")).unwrap();
        eventually("it is on disk", || denies(stored(), "mallory"));
        let moved = fleet.file(relay, "new-disk/directory.toml");
        fs::create_dir(moved.parent().unwrap()).unwrap();
        fleet.configure(relay, |config| config.directory = moved.clone());
        eventually("it is written there", || moved.exists());
    }
    eventually("it says so", || {
        fleet.report("london/0").directory.problem.is_some_and(|it| it.contains("overruled"))
    });
    fleet.run("publish --directory other/directory.toml");
    assert_merged(&fleet, issuer);
}

#[test]
fn a_registrar_takes_it_with_no_command() {
    let (fleet, issuer) = overrule_unseen_changes();
    let _registrar = Registrar::at(&fleet, "theirs --out other");
    eventually("it is merged", || denies(in_force(&fleet, "london/0"), "eve"));
    assert_merged(&fleet, issuer);
}

#[test]
fn two_histories_that_have_each_removed_the_others_issuer_stop_no_denial() {
    let mut fleet = start(&["london"]);
    let mut listing = fleet.listing();
    listing.directory.issuers.push(Issuer::new(&secrets::random()).public_key());
    fleet.publish(&listing);
    let backup = file(&fleet);
    copy_the_folder(&fleet, "other");
    for (folder, &issuer) in ["other", "fleet"].iter().zip(&listing.directory.issuers.clone()) {
        fleet.stop("london/0", SIGKILL);
        fs::write(fleet.file("london/0", "directory.toml"), &backup).unwrap();
        fs::remove_file(fleet.file("london/0", "directory.toml.promise")).ok();
        fleet.start();
        listing.directory.issuers = vec![issuer];
        listing.write(&fleet.shared(&format!("../{folder}/directory.toml"))).unwrap();
        fleet.run(&format!("publish --directory {folder}/directory.toml"));
    }
    let said = fleet.attempt("deny --user eve --serial 9 --directory other/directory.toml");
    assert!(
        said.status.success() && String::from_utf8_lossy(&said.stderr).contains("STILL listed"),
        "{said:?}"
    );
}

/// Kills the relay that runs, and starts the `next`.
fn swap(fleet: &mut Deployment, running: &str, next: &str) {
    fleet.stop(running, SIGKILL);
    fleet.spawn(next);
    eventually("it runs", || fleet.admin(next).status().is_ok());
}

#[test]
fn an_overruling_outranks_two_earlier_ones_that_it_has_not_seen() {
    let mut fleet = start(&["london", "paris"]);
    copy_the_folder(&fleet, "other");
    fleet.stop("london/0", SIGKILL);
    (0..2).for_each(|_| drop(fleet.run("deny --user eve --serial 1 --directory other/directory.toml")));
    swap(&mut fleet, "paris/0", "london/0");
    fleet.run("deny --user mallory --serial 1");
    fleet.spawn("paris/0");
    agree(&fleet, &RUNNING[..2]);
    assert!(denies(in_force(&fleet, "paris/0"), "mallory"));
}

#[test]
fn a_denial_under_a_serial_that_was_used_twice_outlasts_an_overruling() {
    let mut fleet = start(&["london", "paris", "rome"]);
    copy_the_folder(&fleet, "other");
    // As if the relays' disks had gone back from this one.
    operator::publish::sign(&fleet.shared("directory.toml"), Some(7)).unwrap();
    fleet.stop("rome/0", SIGKILL);
    fleet.run("deny --user mallory --directory other/directory.toml");
    fleet.stop("london/0", SIGKILL);
    swap(&mut fleet, "paris/0", "rome/0");
    fleet.run("publish --serial 1");
    fleet.start();
    eventually("it is set aside", || {
        fleet.report("london/0").directory.problem.is_some_and(|it| it.contains("overruled"))
    });
    fleet.run("publish");
    assert!(denies(in_force(&fleet, "rome/0"), "mallory"));
}

#[test]
fn a_merge_shuts_out_a_removed_relay_though_it_is_a_cells_only_proxy() {
    let mut fleet = start(&["oslo", "london", "paris"]);
    let (mut listing, id) = (fleet.listing(), fleet.listing().relay("oslo/0").unwrap());
    copy_the_folder(&fleet, "other");
    operator::publish::sign(&fleet.shared("../other/directory.toml"), Some(50)).unwrap();
    listing.directory.retiring.insert(wire::CellId(0));
    fleet.publish(&listing);
    (listing.directory.cells, listing.directory.retiring, listing.directory.one_file) = Default::default();
    listing.write(&fleet.shared("directory.toml")).unwrap();
    remove(&fleet, "oslo");
    fleet.stop("oslo/0", SIGKILL);

    fleet.run("deny --user eve --serial 1 --directory other/directory.toml");
    assert_ne!(
        held(&fleet).member(id).unwrap().exchange_key,
        listing.directory.member(id).unwrap().exchange_key
    );
    assert_eq!(["eve", "ada"].map(|user| fleet.admits("london/0", user)), [false, true]);
}

#[test]
fn a_thiefs_serial_can_always_be_followed_with_no_restart() {
    let fleet = start(&["london", "paris"]);
    let stolen = Identity::new(&secrets::read(&fleet.shared("publisher.key")).unwrap());
    let offer = |serial| {
        let file = Signed::new(Head::split(&file(&fleet)).1, serial, &stolen).file();
        fleet.admin("london/0").publish(&file).unwrap().is_ok()
    };
    assert!(!offer(u64::MAX));
    assert!(offer(directory::highest_serial(UNIX_EPOCH.elapsed().unwrap().as_micros() as u64)));
    agree(&fleet, &RUNNING[..2]);

    let key = add_a_publisher(&fleet, &RUNNING[..2]);
    believe(&fleet, &RUNNING[..2], |keys| *keys = vec![key]);
    fs::rename(fleet.shared("next.key"), fleet.shared("publisher.key")).unwrap();
    fleet.run("publish --serial 1 --after-theft");
    fleet.run("deny --user eve");
    assert_eq!(["eve", "ada"].map(|user| fleet.admits("paris/0", user)), [false, true]);
}

/// Stands in for the admin port of a `relay` of 0.2.0, whose directory is `held`. It overwrites that with any that it is given.
fn serve_as_released(fleet: &Deployment, relay: &str, held: Arc<Mutex<String>>) {
    let server = tiny_http::Server::http(fleet.url(relay).trim_start_matches("http://")).unwrap();
    std::thread::spawn(move || {
        for mut request in server.incoming_requests().filter(|it| it.url() == "/v1/directory") {
            if *request.method() == tiny_http::Method::Put {
                *held.lock().unwrap() = std::io::read_to_string(request.as_reader()).unwrap();
            }
            let file = held.lock().unwrap().clone();
            let tag = format!("etag: \"{}-0\"", Head::split(&file).0.unwrap().version.serial);
            let tag: tiny_http::Header = tag.parse().unwrap();
            request.respond(tiny_http::Response::from_string(file).with_header(tag)).ok();
        }
    });
}

#[test]
fn an_overruled_relay_that_sets_nothing_aside_gets_the_directory_only_once_its_own_is_kept() {
    for asks_its_seed in [true, false] {
        let mut fleet = start(&["london", "paris", "rome"]);
        copy_the_folder(&fleet, "other");
        fleet.stop("rome/0", SIGKILL);
        fleet.run("deny --user eve --directory other/directory.toml");
        let overruled = in_force(&fleet, "london/0");
        fleet.stop("london/0", SIGKILL);
        swap(&mut fleet, "paris/0", "rome/0");
        fleet.run("publish --serial 1");

        let held = Arc::new(Mutex::new(overruled.clone()));
        serve_as_released(&fleet, "london/0", held.clone());
        if asks_its_seed {
            let newer = fleet.admin("rome/0").directory(Head::split(&overruled).0.unwrap().version);
            *held.lock().unwrap() = newer.unwrap().unwrap();
        }
        eventually("its directory is replaced", || *held.lock().unwrap() != overruled);
        swap(&mut fleet, "rome/0", "rome/0");
        fleet.run("publish");
        assert!(denies(in_force(&fleet, "rome/0"), "eve"));
    }
}

/// Two relays are told of cell 1, whose proxy is the relay with this name, and the third is overruled without them. Returns
/// the fleet once they are back, and what the next command says.
fn overrule_a_cell(proxy: &str) -> (Deployment, String) {
    let mut fleet = start(&["london", "paris", "rome"]);
    copy_the_folder(&fleet, "other");
    fleet.stop("rome/0", SIGKILL);
    if fleet.listing().relay(proxy).is_err() {
        edit_hosts(&fleet, |hosts| format!("{hosts}{} paris\n", ipv4()));
        fleet.run("fleet hosts");
    }
    let mut listing = fleet.listing();
    let proxies = vec![listing.relay(proxy).unwrap()];
    listing.directory.cells.insert(wire::CellId(1), wire::Cell { proxies });
    listing.write(&fleet.shared("directory.toml")).unwrap();
    fleet.run("publish");
    RUNNING[..2].iter().for_each(|relay| _ = fleet.stop(relay, SIGKILL));
    fleet.spawn("rome/0");
    eventually("it runs", || fleet.admin("rome/0").status().is_ok());
    fleet.run("deny --user mallory --serial 2 --directory other/directory.toml");
    RUNNING.iter().for_each(|relay| fleet.spawn(relay));
    agree(&fleet, &RUNNING);
    let said = fleet.attempt("deny --user trudy --directory other/directory.toml");
    assert!(said.status.success(), "{said:?}");
    (fleet, String::from_utf8(said.stderr).unwrap())
}

#[test]
fn a_cell_that_only_overruled_relays_knew_is_kept_as_retiring_until_it_is_taken_out() {
    let ((fleet, said), cell) = (overrule_a_cell("paris/0"), wire::CellId(1));
    assert!(held(&fleet).cells.contains_key(&cell), "the cell's mail is within reach");
    assert!(held(&fleet).retiring.contains(&cell) && said.contains("Kept from another directory"), "{said}");

    let path = fleet.folder.path().join("other/directory.toml");
    let mut listing = Listing::read(&path).unwrap();
    assert!(listing.directory.cells.remove(&cell).is_some() && listing.directory.retiring.remove(&cell));
    listing.write(&path).unwrap();
    fleet.run("publish --wait --directory other/directory.toml");
    assert!(!held(&fleet).cells.contains_key(&cell));
}

#[test]
fn a_command_names_such_a_cell_if_none_of_its_proxies_is_listed() {
    let (fleet, said) = overrule_a_cell("paris/1");
    assert!(said.contains("has cell 1, and this one has none of its proxies: paris/1"), "{said}");
    assert!(!held(&fleet).cells.contains_key(&wire::CellId(1)));
}
