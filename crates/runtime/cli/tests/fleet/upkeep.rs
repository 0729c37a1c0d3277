//! A registrar that is cut off, or whose operator has made a typo, and ephemeral hosts that return after a crash.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::thread::sleep;
use std::time::{Duration, Instant};

use daemon::Listing;
use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP};
use wire::{Member, Rate};

use crate::amending::{edit, file};
use crate::churn::join_all;
use crate::confirming::{in_force, start};
use crate::deployment::{Deployment, PATIENCE, eventually, ipv4};
use crate::joining::Registrar;

/// A registrar, and a way to read its log.
fn logging_registrar(fleet: &Deployment) -> (Registrar, impl Fn() -> String + use<>) {
    let log = fleet.folder.path().join("enrol.log");
    let mut command = fleet.command("enrol hosts --forget-after 6 --listen 127.0.0.1:0");
    (Registrar::spawn(command.stderr(File::create(&log).unwrap())), move || fs::read_to_string(&log).unwrap())
}

/// A running fleet, and the name of one more relay, which is ephemeral and at Paris.
fn start_with_an_ephemeral(sites: &[&str], words: &str) -> (Deployment, String) {
    let mut fleet = start(sites);
    let registrar = Registrar::with(&fleet, "");
    let name = join_all(&mut fleet, &registrar, "--ephemeral", &[format!("paris {words}").trim()]).remove(0);
    drop(registrar);
    fleet.start();
    fleet.run("publish --wait");
    (fleet, name)
}

fn member(fleet: &Deployment, name: &str) -> Member {
    let listing = fleet.listing();
    listing.directory.member(listing.relay(name).unwrap()).unwrap().clone()
}

/// To London and its registrar, a pause of all the others is the same as a cut.
#[test]
fn a_registrar_that_hears_only_a_minority_takes_nobody_out() {
    let (fleet, _) = start_with_an_ephemeral(&["london", "paris", "rome"].repeat(2), "");
    let (_registrar, before) = (logging_registrar(&fleet), fleet.names());
    let beyond = || before.iter().filter(|it| !it.starts_with("london"));
    beyond().for_each(|relay| fleet.signal(relay, SIGSTOP));
    sleep(PATIENCE + Duration::from_secs(15));
    assert_eq!(fleet.names(), before);
    beyond().for_each(|relay| fleet.signal(relay, SIGCONT));
    fleet.wait_until_ready();
    fleet.run("publish --wait");
    assert_eq!(fleet.names(), before);
}

#[test]
fn a_removal_that_was_not_published_does_not_wait_in_the_operators_file() {
    let (mut fleet, name) = start_with_an_ephemeral(&["london", "paris", "rome"].repeat(2), "");
    let obstacles =
        Vec::from_iter(fleet.names().iter().map(|it| fleet.file(it, "directory.toml.promise.new")));
    obstacles.iter().for_each(|it| eventually("it is not writing", || fs::create_dir(it).is_ok()));
    fleet.stop(&name, SIGKILL);
    let (registrar, log) = logging_registrar(&fleet);
    // Each failure takes some 15 s. The second shows that the registrar has finished with the first.
    let began = Instant::now();
    while log().matches("WARN").count() < 2 {
        assert!(began.elapsed() < 4 * PATIENCE, "no removal was tried: {}", log());
        sleep(Duration::from_millis(100));
    }
    drop(registrar);
    assert!(fleet.names().contains(&name), "{}", log());
}

#[test]
fn a_typo_in_the_operators_file_stops_no_upkeep_and_no_join() {
    let (mut fleet, dead) = start_with_an_ephemeral(&["paris"; 7], "");
    let (registrar, log) = logging_registrar(&fleet);
    let join = |fleet: &Deployment, out| fleet.run(&format!("{} --out {out} {} paris", registrar.1, ipv4()));
    let follows = |file: &str, name: &str| {
        let mut followers = file.lines().filter_map(|line| line.strip_prefix("# non-voters "));
        followers.any(|line| line.split(' ').any(|it| it == name))
    };
    join(&fleet, "first");
    let voters = Vec::from_iter(fleet.names().into_iter().filter(|it| !follows(&file(&fleet), it)));
    let witness = fleet.admin(&voters[0]);
    let in_force = || witness.directory(Default::default()).unwrap().unwrap();
    let lists = |name: &str| Listing::parse("directory", in_force()).unwrap().relay(name).is_ok();

    edit(&fleet, "link_mbps = 1000.0", "link_mbps = 2,000");
    let saved = file(&fleet);
    fleet.stop(&voters[1], SIGKILL);
    eventually("the voter is replaced", || follows(&in_force(), &voters[1]));
    fleet.stop(&dead, SIGKILL);
    eventually("the ephemeral relay is taken out", || !lists(&dead));
    assert!(lists(join(&fleet, "second").trim()));
    assert_eq!(file(&fleet), saved);
    assert!(log().contains("directory.toml:"), "{}", log());

    // The corrected file lacks those changes, and must not undo them.
    edit(&fleet, "2,000", "2000");
    assert!(String::from_utf8(fleet.attempt("publish").stderr).unwrap().contains("newer"));
}

#[test]
fn fleet_takes_no_join_during_a_typo_for_a_removal_and_no_departure_for_a_missing_line() {
    let fleet = start(&["london", "paris", "rome"]);
    let (registrar, _) = logging_registrar(&fleet);
    let join = |out| fleet.run(&format!("{} --out {out} {} paris", registrar.1, ipv4()));
    join("leaver");
    edit(&fleet, "link_mbps = 1000.0", "link_mbps = 2,000");
    let joiner = join("joiner");
    fleet.run("leave --config leaver/relay.toml");
    edit(&fleet, "2,000", "2000");
    let notes = || String::from_utf8(fleet.attempt("fleet hosts").stderr).unwrap();
    let said = notes();
    assert!(said.contains("behind") && !said.contains("removed") && !said.contains("LISTED"), "{said}");

    fs::write(fleet.shared("directory.toml"), in_force(&fleet, "london/0")).unwrap();
    assert!(!notes().contains("behind"));
    fleet.run("publish");
    assert_eq!(fleet.names(), ["london/0", "paris/0", joiner.trim(), "rome/0"]);
}

#[test]
fn a_registrar_that_starts_with_a_typo_keeps_the_fleet_up_and_lets_hosts_join() {
    let (mut fleet, dead) = start_with_an_ephemeral(&["london", "paris", "rome"], "");
    let witness = fleet.admin("rome/0");
    let in_force = || witness.directory(Default::default()).unwrap().unwrap();
    edit(&fleet, "link_mbps = 1000.0", "link_mbps = 2,000");
    let (saved, (registrar, log)) = (file(&fleet), logging_registrar(&fleet));
    fleet.stop(&dead, SIGKILL);
    let lists = |name| Listing::parse("directory", in_force()).unwrap().relay(name).is_ok();
    eventually("the ephemeral relay is taken out", || !lists(&dead));
    let name = fleet.run(&format!("{} --out new {} paris", registrar.1, ipv4()));
    assert!(lists(name.trim()) && file(&fleet) == saved);
    assert!(log().contains("directory.toml:"), "{}", log());
}

#[test]
fn an_ephemeral_host_returns_at_its_address_with_another_site() {
    let (mut fleet, name) = start_with_an_ephemeral(&["london", "paris", "rome"], "");
    let (address, home) = (member(&fleet, &name).address, fleet.move_home(&name));
    fleet.stop(&name, SIGKILL);
    let registrar = Registrar::with(&fleet, "");
    fleet.run(&format!("{} --ephemeral --out {} {address} london", registrar.1, home.display()));
    assert_eq!(fleet.names(), ["london/0", "london/1", "paris/0", "rome/0"]);
}

/// Kills the relay `name`, and starts its host again as deploy.md says. Returns the name that it then has.
fn crash_and_return(fleet: &mut Deployment, name: &str, address: SocketAddr, words: &str) -> String {
    fleet.stop(name, SIGKILL);
    let (registrar, home) = (Registrar::with(fleet, ""), fleet.move_home(name));
    let said =
        fleet.run(&format!("{} --ephemeral --out {} {address} paris {words}", registrar.1, home.display()));
    let name = said.trim();
    fs::rename(home, fleet.move_home(name)).unwrap();
    fleet.spawn(name);
    eventually("it is ready", || fleet.admin(name).is_ready());
    name.into()
}

#[test]
fn an_ephemeral_host_returns_with_its_line_and_keeps_a_rate_that_was_lowered() {
    let words = "at=48.8,2.3 mbps=2000";
    let (mut fleet, name) = start_with_an_ephemeral(&["london", "paris", "rome"], words);
    edit(&fleet, "mbps = 2000", "mbps = 1500");
    fleet.run("publish --wait");
    let before = member(&fleet, &name);
    assert_eq!(crash_and_return(&mut fleet, &name, before.address, words), name);
    assert_eq!(member(&fleet, &name), before);
}

#[test]
fn an_ephemeral_host_that_has_changed_returns_as_a_new_relay() {
    let (mut fleet, first) = start_with_an_ephemeral(&["london", "paris", "rome"], "mbps=2000");
    let address = ipv4();
    let moved = crash_and_return(&mut fleet, &first, address, "mbps=2000");
    assert_eq!(member(&fleet, &moved).address, address);
    assert_ne!(member(&fleet, &moved).exchange_key, member(&fleet, &first).exchange_key);
    let smaller = crash_and_return(&mut fleet, &moved, address, "mbps=500");
    assert!(member(&fleet, &smaller).rate == Rate::from_mbps(500.0) && !fleet.names().contains(&moved));

    // The key of a host that is not ephemeral is never given up.
    let (registrar, key) = (Registrar::with(&fleet, ""), fleet.file("rome/0", "relay.key"));
    let (before, home) = (fs::read(&key).unwrap(), fleet.file("rome/0", ""));
    let said =
        fleet.attempt(&format!("{} --ephemeral --out {} {} rome", registrar.1, home.display(), ipv4()));
    assert!(!said.status.success() && fs::read(key).unwrap() == before);
}
