//! Hosts that join again and again, and what the operator's commands must keep and tell meanwhile.

use std::fs;
use std::net::SocketAddr;

use daemon::secrets;
use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP, SIGTERM};

use crate::churn::join_all;
use crate::confirming::start;
use crate::deployment::{Deployment, eventually, ipv4};
use crate::joining::Registrar;

fn address(fleet: &Deployment, relay: &str) -> SocketAddr {
    let listing = fleet.listing();
    listing.directory.member(listing.relay(relay).unwrap()).unwrap().address
}

/// The command with which the host of an ephemeral `relay` joins at each start.
fn join_again(fleet: &Deployment, registrar: &Registrar, relay: &str) -> String {
    let (home, site) = (fleet.file(relay, ""), relay.split_once('/').unwrap().0);
    format!("{} --ephemeral --out {} {} {site}", registrar.1, home.display(), address(fleet, relay))
}

/// Has a denial confirmed, and then overruled from disks that have gone back. Only the `keeper`, which is down, still has it.
fn overrule_a_denial(fleet: &mut Deployment, keeper: &str) {
    fleet.run("publish --wait");
    let others = Vec::from_iter(fleet.names().into_iter().filter(|it| it != keeper));
    let copies =
        others.iter().map(|it| fleet.file(it, "directory.toml")).chain([fleet.shared("directory.toml")]);
    let (copies, before) = (Vec::from_iter(copies), fs::read(fleet.shared("directory.toml")).unwrap());
    fleet.run("deny --user eve --wait");
    eventually("it is stored", || {
        crate::confirming::denies(fs::read_to_string(fleet.file(keeper, "directory.toml")).unwrap(), "eve")
    });
    fleet.names().iter().for_each(|it| _ = fleet.stop(it, SIGKILL));
    copies.iter().for_each(|it| fs::write(it, &before).unwrap());
    others.iter().for_each(|it| fleet.spawn(it));
    others.iter().for_each(|it| eventually("it runs", || fleet.admin(it).status().is_ok()));
    fleet.run("publish --serial 1");
    others.iter().for_each(|it| eventually("it is ready", || fleet.admin(it).is_ready()));
    assert!(fleet.admits("london/0", "eve"));
}

#[test]
fn a_host_that_joins_again_keeps_a_denial_that_was_overruled() {
    let mut fleet = start(&["london", "paris", "rome"]);
    let registrar = Registrar::with(&fleet, "");
    let keeper = join_all(&mut fleet, &registrar, "--ephemeral", &["paris"]).remove(0);
    drop(registrar);
    fleet.start();
    overrule_a_denial(&mut fleet, &keeper);
    let registrar = Registrar::with(&fleet, "");
    fleet.run(&join_again(&fleet, &registrar, &keeper));
    fleet.start();
    fleet.run("publish --wait");
    assert!(!fleet.admits("london/0", "eve"));
}

#[test]
fn a_folder_that_is_written_again_keeps_a_denial_that_was_overruled() {
    let mut fleet = Deployment::plan(&["london", "paris", "rome"], ipv4, "");
    fleet.start();
    overrule_a_denial(&mut fleet, "rome/0");
    fleet.run("fleet hosts");
    fleet.start();
    fleet.run("publish --wait");
    assert!(!fleet.admits("london/0", "eve"));
}

#[test]
fn a_denial_is_not_reported_as_everywhere_while_a_relay_that_was_removed_unheard_may_run() {
    let mut fleet = start(&["london", "paris", "rome"]);
    let registrar = Registrar::with(&fleet, "--forget-after 2");
    let [paused, dead] = join_all(&mut fleet, &registrar, "--ephemeral", &["paris"; 2]).try_into().unwrap();
    fleet.start();
    fleet.signal(&paused, SIGSTOP);
    fleet.stop(&dead, SIGKILL);
    for relay in [&paused, &dead] {
        eventually("it is taken out", || !fleet.names().contains(relay));
    }
    let output = fleet.attempt("deny --user eve --wait");
    let said = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.code() == Some(1) && said.contains(&paused) && !said.contains(&dead), "{said}");
    fleet.stop(&paused, SIGKILL);
    fleet.run("deny --user eve --wait");
}

#[test]
fn a_host_that_the_operator_has_removed_stays_out_until_the_token_is_replaced() {
    let mut fleet = start(&["london", "paris", "rome"]);
    let replace_token = |fleet: &Deployment| {
        fs::write(fleet.shared("join.key"), String::from(secrets::random())).unwrap();
    };
    replace_token(&fleet);
    let registrar = Registrar::with(&fleet, "--token-file fleet/join.key");
    assert!(
        !registrar.1.contains(&fs::read_to_string(fleet.shared("join.key")).unwrap()),
        "it logs the token"
    );
    let stolen = join_all(&mut fleet, &registrar, "--ephemeral", &["paris"]).remove(0);
    let (again, mut listing) = (join_again(&fleet, &registrar, &stolen), fleet.listing());
    let id = listing.relay(&stolen).unwrap();
    listing.directory.sites.get_mut(&id.site).unwrap().relays.remove(&id.index);
    listing.admin.remove(&id);
    fleet.publish(&listing);

    for _with_its_disk in [true, false] {
        let said = String::from_utf8(fleet.attempt(&again).stderr).unwrap();
        assert!(said.contains("the operator has removed paris/1") && fleet.names().len() == 3, "{said}");
        fs::remove_dir_all(fleet.file(&stolen, "")).unwrap();
    }
    join_all(&mut fleet, &registrar, "--ephemeral", &["paris"]);
    replace_token(&fleet);
    fleet.run(&again);
}

#[test]
fn a_host_that_joins_again_keeps_its_settings_and_just_those_secrets_that_the_fleet_has() {
    let mut fleet = start(&["london", "paris", "rome"]);
    let registrar = Registrar::with(&fleet, "");
    let host = join_all(&mut fleet, &registrar, "--ephemeral", &["paris"]).remove(0);
    let (again, next) = (join_again(&fleet, &registrar, &host), secrets::random());
    let old = secrets::read(&fleet.shared("fleet.key")).unwrap();
    let list = |relay: &str, files: &[&str]| {
        fs::write(fleet.file(relay, "next.key"), String::from(next)).unwrap();
        fleet.configure(relay, |it| it.fleet_secret_files = files.iter().map(Into::into).collect());
    };
    let after_a_join = || {
        fleet.run(&again);
        let settings = daemon::Settings::load(&fleet.file(&host, "relay.toml")).unwrap();
        (settings.fleet_secrets, settings.config.log)
    };
    let give_the_voters = |files: &[&str]| {
        for relay in ["london/0", "paris/0"] {
            let reloads = fleet.report(relay).reloads.accepted;
            list(relay, files);
            eventually("it has reloaded", || fleet.report(relay).reloads.accepted > reloads);
        }
    };
    let json = daemon::LogFormat::Json;
    fleet.configure(&host, |it| it.log = json);
    list(&host, &["next.key", "fleet.key"]);
    assert_eq!(after_a_join(), (vec![old], json), "the voters do not have the other");

    give_the_voters(&["fleet.key", "next.key"]);
    eventually("status names the relay that lacks it", || {
        let said = String::from_utf8(fleet.attempt("status").stdout).unwrap();
        said.matches("it lacks a fleet.key that most relays have").count() == 1
    });
    list(&host, &["next.key", "fleet.key"]);
    assert_eq!(after_a_join(), (vec![next, old], json));
    fleet.run(&format!("leave --config {}", fleet.file(&host, "relay.toml").display()));
    assert_eq!(after_a_join(), (vec![next, old], json), "it has left, and has a new name");

    list(&host, &["fleet.key"]);
    fs::write(fleet.shared("fleet.key"), String::from(next)).unwrap();
    assert_eq!(after_a_join(), (vec![old, next], json), "it has missed the first step");
    give_the_voters(&["next.key"]);
    assert_eq!(after_a_join(), (vec![next], json), "it has missed the last");
}

#[test]
fn a_file_that_overrules_older_disks_keeps_its_record_of_how_relays_went() {
    let mut fleet = start(&["london", "paris", "rome"]);
    let registrar = Registrar::with(&fleet, "--forget-after 2");
    let [paused, leaver] = join_all(&mut fleet, &registrar, "--ephemeral", &["paris"; 2]).try_into().unwrap();
    fleet.start();
    let (again, old) =
        (join_again(&fleet, &registrar, &leaver), fs::read(fleet.shared("directory.toml")).unwrap());
    assert!(fleet.stop(&leaver, SIGTERM));
    fleet.signal(&paused, SIGSTOP);
    eventually("both have gone", || fleet.names().len() == 3);
    // The registrar has then finished with the file.
    fleet.run("publish");
    let signal =
        |it| nix::sys::signal::kill(nix::unistd::Pid::from_raw(registrar.0.id() as i32), it).unwrap();
    let lock = operator::publish::lock(&fleet.shared("directory.toml")).unwrap();
    signal(SIGSTOP);
    drop(lock);
    for relay in fleet.names() {
        fleet.stop(&relay, SIGKILL);
        fs::write(fleet.file(&relay, "directory.toml"), &old).unwrap();
        fs::remove_file(fleet.file(&relay, "directory.toml.promise")).ok();
    }
    fleet.start();
    fleet.run("publish --serial 1");
    let output = fleet.attempt("deny --user eve --wait");
    let said = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.code() == Some(1) && said.contains(&paused), "{said}");
    signal(SIGCONT);
    fleet.run(&again);
}
