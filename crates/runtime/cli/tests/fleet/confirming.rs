//! A change to the directory that a command has confirmed is in force, and is never lost.

use std::collections::BTreeSet;
use std::fs;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use daemon::Listing;
use daemon::admin::Client;
use directory::{Ballot, Version};
use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP};
use wire::{Identity, UserId};

use crate::deployment::{Deployment, eventually, ipv4, succeed};

pub fn start(sites: &[&str]) -> Deployment {
    let mut fleet = Deployment::plan(sites, ipv4, "");
    fleet.leave_home();
    fleet.start();
    fleet
}

pub fn in_force(fleet: &Deployment, relay: &str) -> String {
    fleet.admin(relay).directory(Default::default()).unwrap().unwrap()
}

pub fn denies(file: String, user: &str) -> bool {
    Listing::parse("directory", file).unwrap().directory.denied.users.contains(&UserId::named(user))
}

pub fn copy_the_folder(fleet: &Deployment, to: &str) {
    succeed(Command::new("cp").args(["-rT", "fleet", to]).current_dir(&fleet.folder));
}

/// The line of the list that names its serial, and the hosts' lines.
fn split_the_list(fleet: &Deployment) -> (String, String) {
    let text = fs::read_to_string(fleet.folder.path().join("hosts")).unwrap();
    text.split_inclusive('\n').partition(|line| line.starts_with("# meshline-hosts"))
}

pub fn hosts(fleet: &Deployment) -> String {
    split_the_list(fleet).1
}

/// Edits the hosts' lines, and keeps the serial.
pub fn edit_hosts(fleet: &Deployment, edit: impl FnOnce(String) -> String) {
    let (serial, hosts) = split_the_list(fleet);
    fs::write(fleet.folder.path().join("hosts"), serial + &edit(hosts)).unwrap();
}

fn shows(fleet: &Deployment, problem: &str) {
    eventually(problem, || String::from_utf8(fleet.attempt("status").stdout).unwrap().contains(problem));
}

#[test]
fn an_old_folder_undoes_no_denial_and_lists_no_stolen_relay_again() {
    let fleet = start(&["london", "paris", "rome"]);
    copy_the_folder(&fleet, "old");
    let all = fs::read_to_string(fleet.folder.path().join("hosts")).unwrap();
    edit_hosts(&fleet, |hosts| hosts.lines().take(2).map(|line| format!("{line}\n")).collect());
    fleet.run("fleet hosts");
    fleet.run("publish");
    fleet.run("deny --user eve --wait");

    // However often the old folder is used, it does not catch up.
    for more in ["madrid", "dublin", "oslo"] {
        edit_hosts(&fleet, |_| format!("{all}{} {more}\n", ipv4()));
        fleet.run("fleet hosts --out old");
        assert!(!fleet.attempt("publish --directory old/directory.toml").status.success());
    }
    // A denial needs nothing from it but the key.
    fleet.run("deny --user mallory --directory old/directory.toml");
    assert!(!fleet.attempt("publish --directory old/directory.toml").status.success());
    for relay in ["london/0", "paris/0"] {
        assert!(!in_force(&fleet, relay).contains("name = \"rome\""));
        assert_eq!(["eve", "mallory", "ada"].map(|user| fleet.admits(relay, user)), [false, false, true]);
    }
}

#[test]
fn a_serial_that_reached_no_relay_overrules_nothing_later() {
    let mut fleet = Deployment::plan(&["london"], ipv4, "");
    fleet.leave_home();
    copy_the_folder(&fleet, "other");
    assert!(!fleet.attempt("publish --serial 100 --directory other/directory.toml").status.success());

    fleet.start();
    fleet.run("deny --user eve");
    assert!(!fleet.attempt("publish --directory other/directory.toml").status.success(), "it undid a denial");
    fleet.run("deny --user mallory --directory other/directory.toml");
    assert_eq!(["eve", "mallory", "ada"].map(|user| fleet.admits("london/0", user)), [false, false, true]);
}

#[test]
fn two_halves_of_a_fleet_can_not_each_remove_a_relay_of_the_other() {
    let mut fleet = start(&["london", "paris", "rome", "madrid"]);
    let [one, other] = [["london/0", "paris/0"], ["rome/0", "madrid/0"]];
    copy_the_folder(&fleet, "other");
    let all = fs::read_to_string(fleet.folder.path().join("hosts")).unwrap();
    let removes = |fleet: &Deployment, site: &str, folder: &str| {
        edit_hosts(fleet, |_| all.split_inclusive('\n').filter(|line| !line.contains(site)).collect());
        fleet.run(&format!("fleet hosts --out {folder}"));
        fleet.attempt(&format!("publish --directory {folder}/directory.toml")).status.success()
    };
    other.iter().for_each(|relay| fleet.signal(relay, SIGSTOP));
    let first = removes(&fleet, "madrid", "fleet");
    one.iter().for_each(|relay| _ = fleet.stop(relay, SIGKILL));
    other.iter().for_each(|relay| fleet.signal(relay, SIGCONT));
    let second = removes(&fleet, "paris", "other");
    assert!(!(first && second), "of two changes, both take effect or one is refused");

    one.iter().for_each(|relay| fleet.spawn(relay));
    eventually("they are ready", || one.iter().all(|relay| fleet.admin(relay).is_ready()));
    assert!(removes(&fleet, "paris", "other"));
}

#[test]
fn new_voters_confirm_nothing_without_the_old_ones_however_often_the_command_is_run() {
    let mut fleet = start(&["london"]);
    edit_hosts(&fleet, |hosts| format!("{hosts}{} paris\n{} rome\n", ipv4(), ipv4()));
    fleet.run("fleet hosts");
    fleet.run("publish");
    fleet.start();
    // London's disk does not take the directory that makes the others voters.
    let obstacle = fleet.file("london/0", "directory.toml.new");
    fs::create_dir(&obstacle).unwrap();
    assert!(!fleet.attempt("publish").status.success());
    assert!(!fleet.attempt("deny --user eve").status.success(), "London alone could confirm another change");

    fs::remove_dir(obstacle).unwrap();
    fleet.run("deny --user eve");
    fleet.stop("london/0", SIGKILL);
    fleet.run("deny --user mallory");
    assert_eq!(["eve", "mallory", "ada"].map(|user| fleet.admits("paris/0", user)), [false, false, true]);
}

#[test]
fn a_relay_of_two_confirms_its_own_removal() {
    let mut fleet = start(&["london", "paris"]);
    edit_hosts(&fleet, |hosts| hosts.split_inclusive('\n').take(1).collect());
    fleet.run("fleet hosts");
    fleet.run("publish");
    ["london/0", "paris/0"].iter().for_each(|relay| _ = fleet.stop(relay, SIGKILL));
    fleet.start();
    fleet.run("deny --user eve");
    assert_eq!(["eve", "ada"].map(|user| fleet.admits("london/0", user)), [false, true]);
}

/// As the runbook says. The first relay has the one-file mailbox, which `meshline fleet` will not leave without a proxy.
#[test]
fn the_first_relay_can_be_removed_at_once_if_it_is_stolen() {
    let fleet = start(&["london", "paris", "rome"]);
    edit_hosts(&fleet, |hosts| hosts.split_inclusive('\n').skip(1).collect());
    assert!(String::from_utf8(fleet.attempt("fleet hosts").stderr).unwrap().contains("stolen"));

    let mut listing = fleet.listing();
    listing.directory.retiring.insert(wire::CellId(0));
    fleet.publish(&listing);
    let mut listing = fleet.listing();
    (listing.directory.cells, listing.directory.retiring, listing.directory.one_file) = Default::default();
    listing.write(&fleet.shared("directory.toml")).unwrap();
    fleet.run("fleet hosts");
    fleet.run("publish");
    assert!(!in_force(&fleet, "paris/0").contains("name = \"london\""));
    assert!(fleet.admits("paris/0", "ada"));
}

#[test]
fn a_file_whose_change_was_lost_unconfirmed_undoes_no_later_one() {
    let mut fleet = start(&["london"]);
    copy_the_folder(&fleet, "other");
    let obstacles = ["directory.toml.new", "directory.toml.promise.new"].map(|it| fleet.file("london/0", it));
    obstacles.iter().for_each(|it| fs::create_dir(it).unwrap());
    for user in ["x", "y"] {
        assert!(
            !fleet.attempt(&format!("deny --user {user} --directory other/directory.toml")).status.success()
        );
    }
    assert!(!fleet.admits("london/0", "y"));
    copy_the_folder(&fleet, "copied");
    fs::write(fleet.folder.path().join("copied/directory.toml"), in_force(&fleet, "london/0")).unwrap();
    fleet.stop("london/0", SIGKILL);
    obstacles.iter().for_each(|it| fs::remove_dir(it).unwrap());
    fleet.start();

    fleet.run("deny --user eve");
    assert!(!fleet.attempt("publish --directory other/directory.toml").status.success(), "it undid a denial");
    assert!(!fleet.attempt("publish --directory copied/directory.toml").status.success(), "so did a copy");
    assert_eq!(["eve", "ada"].map(|user| fleet.admits("london/0", user)), [false, true]);
}

#[test]
fn a_relay_says_which_promise_it_has_stored() {
    let mut fleet = start(&["london"]);
    let publisher = Identity::new(&daemon::secrets::read(&fleet.shared("publisher.key")).unwrap());
    let promised = |fleet: &Deployment, serial| {
        let ballot = Ballot::new(Version { serial, ..Default::default() }, &publisher);
        fleet.admin("london/0").vote(&ballot, false).unwrap()[0].stored_promise.serial
    };
    eventually("it is stored", || promised(&fleet, 5) == 5);
    fs::create_dir(fleet.file("london/0", "directory.toml.promise.new")).unwrap();
    let given = promised(&fleet, 7);
    fleet.stop("london/0", SIGKILL);
    fleet.start();
    assert_eq!(promised(&fleet, 0), given, "a promise outlives a restart");
}

/// Paris is no voter, so London would not wait for it after a restart, and might never hear of what it had promised.
#[test]
fn nothing_is_published_on_promises_that_a_restart_could_lose() {
    let fleet = start(&["london"]);
    edit_hosts(&fleet, |hosts| format!("{hosts}{} paris\n", ipv4()));
    fleet.run("fleet hosts");
    let obstacle = fleet.file("london/0", "directory.toml.promise.new");
    fs::create_dir(&obstacle).unwrap();
    let before = in_force(&fleet, "london/0");
    assert!(!fleet.attempt("publish").status.success(), "a promise outlives a restart");
    assert_eq!(in_force(&fleet, "london/0"), before);

    fs::remove_dir(obstacle).unwrap();
    fleet.run("publish");
}

#[test]
fn of_denials_made_together_each_that_is_confirmed_takes_effect() {
    let fleet = start(&["london", "london", "paris", "paris"]);
    let mut confirmed = BTreeSet::new();
    for round in 0..4 {
        fs::write(fleet.shared("directory.toml"), in_force(&fleet, "london/0")).unwrap();
        copy_the_folder(&fleet, "other");
        let operators = [("fleet", "london/0"), ("fleet", "london/0"), ("other", "paris/1")].iter().zip(0..);
        let deny = |(&(folder, relay), number)| {
            let (user, url) = (format!("eve-{round}-{number}"), fleet.url(relay));
            let arguments = format!("deny --user {user} --directory {folder}/directory.toml --to {url}");
            (user, fleet.command(&arguments).stdout(Stdio::null()).spawn().unwrap())
        };
        let (running, before): (Vec<_>, _) = (operators.map(deny).collect(), confirmed.len());
        confirmed.extend(
            running.into_iter().filter_map(|(user, mut it)| it.wait().unwrap().success().then_some(user)),
        );
        assert!(confirmed.len() > before, "all three were refused");
        eventually("the relays agree", || {
            fleet.names().iter().all(|it| in_force(&fleet, it) == in_force(&fleet, "paris/0"))
        });
        for user in &confirmed {
            assert!(denies(in_force(&fleet, "paris/0"), user), "the confirmed denial of {user} is lost");
        }
    }
}

#[test]
fn a_denial_is_in_force_whatever_the_disks_do_but_is_confirmed_only_from_most_of_them() {
    let mut fleet = start(&["london", "paris", "rome"]);
    let draft = |fleet: &Deployment, relay| fleet.file(relay, "directory.toml.new");
    // One disk hangs, and one refuses.
    succeed(Command::new("mkfifo").arg(draft(&fleet, "paris/0")));
    fs::create_dir(draft(&fleet, "rome/0")).unwrap();
    assert!(!fleet.attempt("deny --user eve").status.success(), "one disk confirmed it");
    assert!(fleet.names().iter().all(|relay| !fleet.admits(relay, "eve")));
    shows(&fleet, "the disk does not answer");
    shows(&fleet, "not on disk: cannot write");

    fs::remove_dir(draft(&fleet, "rome/0")).unwrap();
    fleet.run("deny --user mallory");
    fleet.stop("london/0", SIGKILL);
    assert!(denies(fs::read_to_string(fleet.file("rome/0", "directory.toml")).unwrap(), "mallory"));
    eventually("it is in force", || denies(in_force(&fleet, "paris/0"), "mallory"));
    assert_eq!(["mallory", "ada"].map(|user| fleet.admits("paris/0", user)), [false, true]);
}

#[test]
fn a_relay_that_is_alone_confirms_nothing_until_the_operator_overrules_the_rest() {
    let mut fleet = start(&["london", "paris", "rome"]);
    fleet.stop("paris/0", SIGKILL);
    fleet.stop("rome/0", SIGKILL);
    assert!(!fleet.attempt("deny --user eve").status.success(), "one of three confirmed it");
    fleet.run("deny --user eve --serial 7");
    assert_eq!(["eve", "ada"].map(|user| fleet.admits("london/0", user)), [false, true]);
}

#[test]
fn a_relay_whose_directory_is_moved_by_a_reload_keeps_its_denials() {
    let mut fleet = start(&["london"]);
    let first = in_force(&fleet, "london/0");
    fleet.run("deny --user eve");
    let moved = fleet.file("london/0", "new-disk/directory.toml");
    fs::create_dir(moved.parent().unwrap()).unwrap();
    fleet.configure("london/0", |config| config.directory = moved.clone());
    eventually("it is written there", || moved.exists());

    fleet.stop("london/0", SIGKILL);
    fs::write(fleet.file("london/0", "directory.toml"), first).unwrap();
    fleet.start();
    assert_eq!(["eve", "ada"].map(|user| fleet.admits("london/0", user)), [false, true]);
}

/// No node of the cell runs, so the mark stays as it was read.
#[test]
fn a_proxys_mark_follows_its_directory_and_a_check_finds_what_a_start_would() {
    let mut fleet = Deployment::plan(&["london"], crate::deployment::ipv4, "");
    let list = |fleet: &Deployment, nodes: usize| {
        let endpoints = (0..nodes).map(|_| crate::deployment::ipv4().to_string()).collect();
        fleet.configure("london/0", |config| config.mailbox[0].store = mailbox::Config::etcd(endpoints));
        let config = fleet.file("london/0", "relay.toml");
        fleet.command("relay --check --config").arg(config).output().unwrap().status.success()
    };
    assert_eq!([0, 1, 3].map(|nodes| list(&fleet, nodes)), [false, false, true]);

    fleet.start();
    let moved = fleet.file("london/0", "new-disk/directory.toml");
    fs::create_dir(moved.parent().unwrap()).unwrap();
    let mark = moved.with_file_name("cell-0.mark");
    fs::write(&mark, "left from an earlier move").unwrap();
    fleet.configure("london/0", |config| config.directory = moved.clone());
    eventually("it is written there", || fs::read(&mark).unwrap().starts_with(b"0"));
    fs::remove_file(&mark).unwrap();
    eventually("it is kept up", || mark.exists());
}

/// By its own directory it is still half of the voters.
#[test]
fn no_later_command_vouches_for_a_relay_that_was_overruled() {
    let mut fleet = start(&["london", "paris"]);
    fleet.stop("paris/0", SIGKILL);
    for command in ["deny --user eve --serial 7", "deny --user mallory"] {
        let said = fleet.run(command);
        assert!(said.contains("NOT in force") && !said.contains("start no calls"), "{said}");
    }
}

#[test]
fn a_relay_whose_directory_is_deleted_stores_it_again() {
    let fleet = start(&["london"]);
    fleet.run("deny --user eve");
    let path = fleet.file("london/0", "directory.toml");
    fs::remove_file(&path).unwrap();
    eventually("it is back", || fs::read_to_string(&path).is_ok_and(|it| denies(it, "eve")));
}

#[test]
fn so_does_one_whose_directory_is_damaged_or_replaced_by_an_older_one() {
    let fleet = start(&["london"]);
    let (path, first) = (fleet.file("london/0", "directory.toml"), in_force(&fleet, "london/0"));
    fleet.run("deny --user eve");
    let present = in_force(&fleet, "london/0");
    for other in [&first, &present[..present.len() - 9]] {
        fs::write(&path, other).unwrap();
        eventually("it is back", || fs::read_to_string(&path).unwrap() == present);
    }
}

#[test]
fn a_denial_reaches_relays_that_the_operators_file_has_yet_to_move() {
    let fleet = start(&["london", "paris", "rome"]);
    let london = fleet.admin("london/0");
    for relay in ["paris/0", "rome/0"] {
        crate::amending::edit(&fleet, &fleet.url(relay), &format!("http://{}:9400", ipv4().ip()));
    }
    assert!(!fleet.attempt("publish").status.success(), "the old hosts have voted for the new ones");
    fleet.run("deny --user eve");
    eventually("it is in force", || denies(london.directory(Default::default()).unwrap().unwrap(), "eve"));
}

#[test]
fn one_tunnel_is_enough_to_hear_from_the_other_disks() {
    let mut fleet = start(&["london", "paris", "rome"]);
    let (mut listing, rome) = (fleet.listing(), fleet.file("rome/0", "directory.toml"));
    let tunnel = std::mem::take(&mut listing.admin).into_inner().into_values().next().unwrap();
    listing.write(&fleet.shared("directory.toml")).unwrap();
    fleet.run(&format!("publish --to {tunnel}"));
    fleet.stop("paris/0", SIGKILL);

    fleet.run(&format!("deny --user eve --to {tunnel}"));
    assert!(denies(fs::read_to_string(rome).unwrap(), "eve"));
    eventually("one neighbour is enough", || Client::new(&tunnel, None).is_ready());
    fleet.stop("rome/0", SIGKILL);
    assert!(!fleet.attempt(&format!("deny --user mallory --to {tunnel}")).status.success());
    // The last relay can't tell that from being cut off, until the others are back.
    eventually("it is not ready", || !Client::new(&tunnel, None).is_ready());
    ["paris/0", "rome/0"].iter().for_each(|relay| fleet.spawn(relay));
    eventually("it is ready", || Client::new(&tunnel, None).is_ready());
}

#[test]
fn relays_that_have_never_run_hold_up_neither_a_change_nor_a_restart_of_the_fleet() {
    let mut fleet = start(&["london", "paris"]);
    edit_hosts(&fleet, |hosts| (0..3).fold(hosts, |hosts, _| format!("{hosts}{} rome\n", ipv4())));
    fleet.run("fleet hosts");
    fleet.run("publish");
    fleet.run("deny --user eve");

    let running = ["london/0", "paris/0"];
    running.iter().for_each(|relay| _ = fleet.stop(relay, SIGKILL));
    running.iter().for_each(|relay| fleet.spawn(relay));
    eventually("they are ready", || running.iter().all(|relay| fleet.admin(relay).is_ready()));
    assert_eq!(["eve", "ada"].map(|user| fleet.admits("paris/0", user)), [false, true]);
}

/// Its sixty siblings do not answer, and for all that the command knows they are running.
#[test]
fn a_denial_waits_until_the_leases_of_silent_relays_have_ended() {
    let fleet = start(&["london"]);
    let siblings: String = (0..60).map(|_| format!("{} london\n", ipv4())).collect();
    edit_hosts(&fleet, |hosts| hosts + &siblings);
    fleet.run("fleet hosts");
    fleet.run("publish");
    let began = Instant::now();
    fleet.run("deny --user eve");
    assert!(began.elapsed() >= Duration::from(directory::LEASES_END), "{:?}", began.elapsed());
}

#[test]
fn a_setting_that_does_not_fit_stops_neither_a_denial_nor_a_restart() {
    let mut fleet = start(&["london", "paris", "rome"]);
    edit_hosts(&fleet, |hosts| hosts.replace("paris", "paris tcp=7443"));
    fleet.run("fleet hosts");
    fleet.run("deny --user eve --wait");
    assert!(!in_force(&fleet, "paris/0").contains("tcp_port"), "a denial published an edit that was to wait");

    // Paris has no [tcp] table, and Rome needs a restart.
    edit_hosts(&fleet, |hosts| hosts.replace("rome", "rome lanes=2"));
    fleet.run("fleet hosts");
    fleet.run("publish");
    fleet.run("deny --user mallory");
    assert!(!fleet.admits("paris/0", "mallory"));
    shows(&fleet, "`tcp_port`");
    shows(&fleet, "`lanes` can't change");

    fleet.stop("paris/0", SIGKILL);
    fleet.stop("rome/0", SIGKILL);
    fleet.start();
    assert_eq!(["eve", "mallory", "ada"].map(|user| fleet.admits("paris/0", user)), [false, false, true]);
}

/// Notes the name of each file that is synced.
const NOTE_SYNCS: &str = r#"
#include <limits.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
    char link[32], path[PATH_MAX] = {0};
    sprintf(link, "/proc/self/fd/%d", file);
    FILE *notes = fopen("synced", "a");
    if (readlink(link, path, PATH_MAX - 1) > 0) fprintf(notes, "%s\n", path);
    fclose(notes);
    return syscall(SYS_fsync, file);
}
"#;

#[test]
fn keys_and_directories_are_synced_with_their_folders() {
    let mut fleet = Deployment::empty();
    fleet.preload(NOTE_SYNCS);
    let (root, hosts) = (fleet.folder.path().to_owned(), format!("{} london\n", ipv4()));
    let were_synced = |files: &[&str]| {
        let synced = fs::read_to_string(root.join("synced")).unwrap_or_default();
        files.iter().for_each(|it| assert!(synced.lines().any(|line| line.ends_with(it)), "{it}:\n{synced}"));
        fs::remove_file(root.join("synced")).unwrap();
    };
    fs::write(root.join("hosts"), hosts).unwrap();
    fleet.run("fleet hosts");
    were_synced(&["/publisher.key", "/issuer.key", "/fleet", "/london-0/relay.key", "/london-0"]);
    fleet.start();
    fleet.run("deny --user eve");
    were_synced(&["/fleet/directory.toml.new", "/fleet", "/london-0/directory.toml.new", "/london-0"]);
}

#[test]
fn a_relay_that_refuses_a_directory_does_not_keep_it_from_the_others() {
    let fleet = start(&["london", "paris", "rome"]);
    let thief = tiny_http::Server::http("127.0.0.1:0").unwrap();
    let url = format!("http://{}", thief.server_addr());
    std::thread::spawn(move || {
        for request in thief.incoming_requests() {
            request.respond(tiny_http::Response::from_string("no\nnever\n").with_status_code(422)).ok();
        }
    });
    fleet.run(&format!("deny --user eve --to {url} --to {}", fleet.url("paris/0")));
}

#[test]
fn a_file_that_overrules_the_fleet_keeps_its_denials() {
    let fleet = start(&["london", "paris"]);
    copy_the_folder(&fleet, "old");
    fleet.run("deny --user eve");
    fleet.run("publish --directory old/directory.toml --serial 9");
    assert!(denies(in_force(&fleet, "london/0"), "eve"));
}

#[test]
fn a_wait_for_a_denial_names_the_relays_that_may_lack_it_and_fails_unless_they_have_stopped() {
    let mut fleet = start(&["london", "paris", "rome"]);
    fleet.signal("rome/0", SIGSTOP);
    let said = fleet.attempt("deny --user eve --wait");
    assert!(said.status.code() == Some(1) && said.stdout.ends_with(b"until they do: rome/0\n"), "{said:?}");
    fleet.stop("rome/0", SIGKILL);
    assert!(fleet.run("deny --user eve --wait").ends_with("before they serve: rome/0\n"));
}
