//! The runbook's procedures can be finished, also after a command has stopped halfway.

use std::fs;
use std::net::TcpListener;
use std::process::Stdio;

use daemon::secrets;
use directory::{Ballot, Head, Signed, Version};
use nix::sys::signal::Signal::SIGKILL;
use wire::Identity;

use crate::amending::{break_disks, edit, file};
use crate::confirming::{copy_the_folder, denies, edit_hosts, in_force, start};
use crate::deployment::{Deployment, eventually, ipv4, repository};
use crate::joining::Registrar;

fn publisher(fleet: &Deployment) -> Identity {
    Identity::new(&secrets::read(&fleet.shared("publisher.key")).unwrap())
}

fn non_voters(fleet: &Deployment) -> String {
    in_force(fleet, "london/0").lines().find_map(|it| it.strip_prefix("# non-voters ")).unwrap_or("").into()
}

#[test]
fn a_removal_that_stops_halfway_can_be_run_again() {
    let fleet = start(&["london", "paris"]);
    let mend = break_disks(&fleet, &["paris/0"]);
    edit_hosts(&fleet, |hosts| hosts.split_inclusive('\n').take(1).collect());
    fleet.run("fleet hosts");
    let mut command = fleet.command("publish").stdout(Stdio::null()).spawn().unwrap();
    eventually("it has begun", || fleet.report("london/0").directory_serial > 1);
    command.kill().and_then(|()| command.wait()).unwrap();
    mend();

    fleet.run("publish");
    assert!(!in_force(&fleet, "london/0").contains("name = \"paris\""));
    assert!(fleet.admits("london/0", "ada"));
}

#[test]
fn a_relay_becomes_a_voter_only_once_it_reaches_the_others() {
    let mut fleet = start(&["london"]);
    edit_hosts(&fleet, |hosts| format!("{hosts}{} paris\n{} rome\n", ipv4(), ipv4()));
    fleet.run("fleet hosts");
    fleet.run("publish");
    // Rome answers over HTTP, and nothing reaches it over UDP.
    fleet.configure("rome/0", |config| config.listen = ipv4());
    ["paris/0", "rome/0"].iter().for_each(|relay| fleet.spawn(relay));
    eventually("they run", || fleet.admin("paris/0").is_ready() && fleet.admin("rome/0").status().is_ok());
    fleet.run("publish");
    assert_eq!(non_voters(&fleet), "rome/0");
}

/// They have all the places of gateways, so the voters reach each other only as stand-ins.
#[test]
fn many_relays_that_have_never_run_stop_no_voter_from_restarting() {
    let mut fleet = start(&["london", "london", "paris"]);
    let voters = fleet.names();
    let more: String = (0..12).map(|_| format!("{} london\n{} paris\n", ipv4(), ipv4())).collect();
    edit_hosts(&fleet, |hosts| hosts + &more);
    fleet.run("fleet hosts");
    fleet.run("publish");
    for relay in &voters {
        fleet.stop(relay, SIGKILL);
        fleet.spawn(relay);
        eventually("it is ready", || fleet.admin(relay).is_ready());
    }
}

#[test]
fn a_relay_that_has_never_run_is_no_voter_whatever_its_site_is_called() {
    let fleet = start(&["london"]);
    edit_hosts(&fleet, |hosts| format!("{hosts}{0} york at=54,-1\n{1} york\n", ipv4(), ipv4()));
    fleet.run("fleet hosts");
    fs::write(fleet.shared("directory.toml"), file(&fleet).replace("york", "new york")).unwrap();
    fleet.run("publish");
    fleet.run("deny --user eve");
}

/// Each of the silent relays takes a second to give up on, and so many are asked at once that all take eleven.
#[test]
fn a_promise_that_is_left_over_stops_no_denial_however_long_it_takes_to_ask_the_relays() {
    let fleet = start(&["london"]);
    let (silence, mut listing) = (TcpListener::bind("127.0.0.1:0").unwrap(), fleet.listing());
    let london = listing.directory.sites.values().next().unwrap().clone();
    for (site, index) in (1..=6).flat_map(|site| (0..220).map(move |index| (wire::SiteId(site), index))) {
        let address = ([127, 1, site.0, index + 1], 7_400).into();
        let member = wire::Member::new(address, &Identity::new(&secrets::random()), london.relays[&0].rate);
        let blank = wire::Site::new(format!("town{}", site.0), Default::default());
        listing.directory.sites.entry(site).or_insert(blank).relays.insert(index, member);
        listing
            .admin
            .insert(wire::RelayId { site, index }, format!("http://{}", silence.local_addr().unwrap()));
    }
    // They are only in the operator's file, so nobody waits for their leases.
    listing.write(&fleet.shared("directory.toml")).unwrap();
    let ballot = Ballot::new(Version { serial: 2, ..Default::default() }, &publisher(&fleet));
    fleet.admin("london/0").vote(&ballot, false).unwrap();
    fleet.run("deny --user eve");
}

#[test]
fn a_publishers_key_that_has_been_replaced_signs_nothing_and_a_relay_says_if_it_did() {
    let fleet = start(&["london"]);
    copy_the_folder(&fleet, "other");
    let old = publisher(&fleet).signing_key();
    fs::remove_file(fleet.shared("publisher.key")).unwrap();
    let new = Identity::new(&secrets::create(&fleet.shared("publisher.key")).unwrap()).signing_key();
    let believe = |keys: &[_]| {
        let before = fleet.report("london/0").reloads.accepted;
        fleet.configure("london/0", |config| config.publishers = keys.into());
        eventually("it has reloaded", || fleet.report("london/0").reloads.accepted > before);
    };
    believe(&[new]);
    assert!(fleet.run("status").contains("could not restart"));

    believe(&[old, new]);
    fleet.run("publish --wait");
    fs::write(fleet.folder.path().join("other/directory.toml"), in_force(&fleet, "london/0")).unwrap();
    assert!(!fleet.attempt("deny --user eve --directory other/directory.toml").status.success());
    believe(&[new]);
    assert!(!fleet.run("status").contains("could not restart"));
}

#[test]
fn a_fleet_comes_back_from_a_thiefs_last_serial() {
    let mut fleet = start(&["london"]);
    fleet.stop("london/0", SIGKILL);
    // As a relay of 0.2.0 would have taken it.
    let last = Signed::new(&fleet.listing().text(), u64::MAX, &publisher(&fleet));
    fs::write(fleet.file("london/0", "directory.toml"), last.file()).unwrap();
    plant_promise(&fleet, last.version());
    fleet.start();
    assert_eq!(fleet.report("london/0").directory_serial, u64::MAX);
    fleet.stop("london/0", SIGKILL);
    let stolen = publisher(&fleet).signing_key();
    fs::remove_file(fleet.shared("publisher.key")).unwrap();
    let new = Identity::new(&secrets::create(&fleet.shared("publisher.key")).unwrap()).signing_key();
    fleet.configure("london/0", |config| config.publishers = vec![stolen, new]);
    fleet.start();
    let said = fleet.attempt("publish --serial 10");
    assert!(String::from_utf8_lossy(&said.stderr).contains("too high to be followed"), "{said:?}");
    fleet.stop("london/0", SIGKILL);

    fleet.configure("london/0", |config| config.publishers = vec![new]);
    come_back_and_deny(&mut fleet);
}

#[test]
fn a_promise_and_a_patch_above_the_ceiling_do_not_outlive_their_directory() {
    let mut fleet = start(&["london"]);
    fleet.stop("london/0", SIGKILL);
    fleet.run("publish --serial 1 --sign-only");
    let (text, key) = (file(&fleet), publisher(&fleet));
    let low = Signed::open(&text, &[key.signing_key()]).unwrap();
    let [high, higher] = [0, 1].map(|more| Signed::new(Head::split(&text).1, 10_u64.pow(19) + more, &key));
    let stored = fleet.file("london/0", "directory.toml");
    for (base, expected) in [(&high, &higher), (&low, &low)] {
        fs::write(&stored, base.file()).unwrap();
        fs::write(stored.with_added_extension("patch"), higher.patch_for(&high)).unwrap();
        plant_promise(&fleet, higher.version());
        fleet.start();
        assert_eq!(fleet.report("london/0").directory_serial, expected.version().serial);
        fleet.stop("london/0", SIGKILL);
    }
    come_back_and_deny(&mut fleet);
}

fn plant_promise(fleet: &Deployment, version: Version) {
    let ballot = serde_json::to_string(&Ballot::new(version, &publisher(fleet))).unwrap();
    fs::write(fleet.file("london/0", "directory.toml.promise"), ballot).unwrap();
}

fn come_back_and_deny(fleet: &mut Deployment) {
    fleet.run("publish --serial 10 --sign-only");
    fs::copy(fleet.shared("directory.toml"), fleet.file("london/0", "directory.toml")).unwrap();
    fleet.start();
    fleet.run("deny --user eve");
    assert_eq!(["eve", "ada"].map(|user| fleet.admits("london/0", user)), [false, true]);
}

#[test]
fn a_relay_with_a_directory_that_was_never_confirmed_can_be_given_the_fleets() {
    let mut fleet = start(&["london", "paris", "rome"]);
    let lost = Signed::new(&fleet.listing().text(), 2, &publisher(&fleet));
    fleet.stop("rome/0", SIGKILL);
    let ballot = Ballot::new(lost.version(), &publisher(&fleet));
    ["london/0", "paris/0"].iter().for_each(|it| drop(fleet.admin(it).vote(&ballot, false).unwrap()));
    fleet.run("deny --user eve");

    // Only the operator reaches it, and it is offered nothing.
    fs::write(fleet.file("rome/0", "directory.toml"), lost.file()).unwrap();
    fleet.configure("rome/0", |config| (config.listen, config.seeds) = (ipv4(), Vec::new()));
    fleet.spawn("rome/0");
    eventually("it runs", || fleet.admin("rome/0").status().is_ok());
    fleet.run(&format!("publish --to {}", fleet.url("rome/0")));
    assert!(denies(in_force(&fleet, "rome/0"), "eve"));
}

#[test]
fn in_a_fleet_of_two_new_lanes_are_published_before_their_relay_stops() {
    let mut fleet = start(&["london", "paris"]);
    edit(&fleet, "lanes = 1", "lanes = 2");
    fleet.run("publish");
    fleet.stop("london/0", SIGKILL);
    fleet.start();
    assert_eq!(fleet.report("london/0").lanes, 2);
}

/// The folder's lock keeps them all waiting, until each has sent its request.
#[test]
fn more_hosts_can_wait_to_join_than_an_admin_port_takes() {
    const HOSTS: usize = 140;
    let fleet = Deployment::plan(&["london"], ipv4, "");
    let (registrar, lock) =
        (Registrar::with(&fleet, ""), operator::publish::lock(&fleet.shared("directory.toml")));
    let join = |number| {
        let mut command = fleet.command(&format!("{} --out host-{number} {} paris", registrar.1, ipv4()));
        command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap()
    };
    let descriptors = || fs::read_dir(format!("/proc/{}/fd", registrar.0.id())).unwrap().flatten();
    let is_socket = |it: &fs::DirEntry| {
        fs::read_link(it.path()).is_ok_and(|it| it.to_string_lossy().starts_with("socket:"))
    };
    let mut joins: Vec<_> = (0..HOSTS).map(join).collect();
    eventually("all wait", || {
        descriptors().filter(is_socket).count() > HOSTS
            || joins.iter_mut().any(|it| it.try_wait().unwrap().is_some())
    });
    drop(lock);
    // No relay runs to confirm the directory, so the exit status says nothing.
    assert!(joins.into_iter().all(|it| it.wait_with_output().unwrap().stdout.starts_with(b"paris/")));
}

#[test]
fn undoing_a_change_undoes_no_denial_and_says_what_it_does() {
    let fleet = start(&["london"]);
    let old = file(&fleet);
    edit(&fleet, "link_mbps = 1000.0", "link_mbps = 500.0");
    fleet.run("publish");
    fleet.run("deny --user eve");
    let undone = format!("{}\n{}", file(&fleet).lines().next().unwrap(), old.split_once('\n').unwrap().1);
    fs::write(fleet.shared("directory.toml"), undone).unwrap();
    let said = String::from_utf8(fleet.attempt("publish").stderr).unwrap();
    assert!(denies(in_force(&fleet, "london/0"), "eve") && file(&fleet) == in_force(&fleet, "london/0"));
    assert!(said.contains("link_mbps: 500.0 -> 1000.0") && said.contains("keeps denials"), "{said}");

    fleet.run(&format!("deny --undo --user-hash {:016x}", wire::UserId::named("eve").0));
    assert!(!denies(in_force(&fleet, "london/0"), "eve"));
}

#[test]
fn a_user_whose_name_is_anothers_hash_lifts_no_denial_of_theirs() {
    let (fleet, namesake) = (start(&["london"]), wire::UserId::named("ada").to_string());
    fleet.run(&format!("deny --user ada --user {namesake}"));
    let undo = format!("deny --undo --user {namesake}");
    fleet.run(&undo);
    let again = fleet.attempt(&undo);
    assert_eq!(["ada", &namesake].map(|user| denies(in_force(&fleet, "london/0"), user)), [true, false]);
    assert!(!again.status.success() && String::from_utf8_lossy(&again.stderr).contains("--user-hash"));
}

#[test]
fn a_join_that_was_killed_as_it_made_its_key_can_be_run_again() {
    let fleet = Deployment::empty();
    fs::write(fleet.folder.path().join("relay.key"), "").unwrap();
    let registrar = Registrar::with(&fleet, "");
    fleet.run(&format!("{} --out . {} london", registrar.1, ipv4()));
}

#[test]
fn systemd_never_gives_up_on_a_relay_or_a_store() {
    for unit in ["relay", "store"].map(|it| repository(&format!("deploy/debian/meshline-{it}.service"))) {
        let unit = fs::read_to_string(unit).unwrap();
        assert!(unit.split("[Service]").next().unwrap().contains("\nStartLimitIntervalSec=0\n"));
    }
}

#[test]
fn new_lanes_are_not_published_for_several_running_relays() {
    let fleet = start(&["london", "paris", "rome"]);
    fleet.run("fleet hosts --lanes 2");
    let said = fleet.attempt("publish");
    assert!(!said.status.success() && String::from_utf8_lossy(&said.stderr).contains("lanes"), "{said:?}");
    assert_eq!(fleet.report("london/0").directory_serial, 1);
    fleet.run("fleet hosts --lanes 1");
    fleet.run("publish");
}

#[test]
fn a_line_that_is_put_back_after_a_join_undoes_its_removal() {
    for is_running in [true, false] {
        let mut fleet = Deployment::plan(&["london", "paris"], ipv4, "");
        fleet.leave_home();
        if is_running {
            fleet.start();
        }
        let all = fs::read_to_string(fleet.folder.path().join("hosts")).unwrap();
        let line = all.lines().last().unwrap();
        edit_hosts(&fleet, |hosts| hosts.replace(line, ""));
        fleet.run("fleet hosts");
        let registrar = Registrar::with(&fleet, "");
        assert_eq!(
            fleet.attempt(&format!("{} --out new {} london", registrar.1, ipv4())).stdout,
            b"london/1\n"
        );
        edit_hosts(&fleet, |hosts| hosts + line);
        fleet.run("fleet hosts");
        assert_eq!(fleet.names(), ["london/0", "london/1", "paris/0"]);
    }
}

#[test]
fn a_directory_is_waited_for_through_a_tunnel() {
    let fleet = start(&["london"]);
    let (url, mut listing) = (fleet.url("london/0"), fleet.listing());
    listing.admin.clear();
    listing.write(&fleet.shared("directory.toml")).unwrap();
    assert!(fleet.run(&format!("publish --wait --to {url}")).contains("in force at 1 of 1"));
}

#[test]
fn lanes_that_the_relays_still_run_are_published_again() {
    let mut fleet = Deployment::plan(&["london", "paris", "rome"], ipv4, "--open-admin");
    fleet.leave_home();
    fleet.start();
    fleet.run("fleet hosts --lanes 2");
    fleet.run("publish --serial 2");
    fleet.run("fleet hosts --lanes 1");
    // No relay's status can be read without it.
    fs::remove_file(fleet.shared("admin.key")).unwrap();
    // It also fails while the relays have yet to catch up, which the lost trunks may delay.
    let said = fleet.attempt("publish");
    assert!(!String::from_utf8_lossy(&said.stderr).contains("other lanes"), "{said:?}");
}
