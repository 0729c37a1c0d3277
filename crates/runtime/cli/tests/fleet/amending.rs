//! A command changes only what it names, in the fleet's directory and in the operator's file.

use std::fs;
use std::process::{Output, Stdio};

use daemon::{Config, Listing};
use nix::sys::signal::Signal::{SIGKILL, SIGSTOP};

use crate::confirming::{copy_the_folder, denies, edit_hosts, in_force, start};
use crate::deployment::{Deployment, eventually, ipv4};
use crate::joining::Registrar;

pub fn file(fleet: &Deployment) -> String {
    fs::read_to_string(fleet.shared("directory.toml")).unwrap()
}

pub fn edit(fleet: &Deployment, from: &str, to: &str) {
    assert!(file(fleet).contains(from), "{from}");
    fs::write(fleet.shared("directory.toml"), file(fleet).replacen(from, to, 1)).unwrap();
}

/// As the runbook says for a file that is behind.
fn fetch(fleet: &Deployment) {
    fs::write(fleet.shared("directory.toml"), in_force(fleet, "london/0")).unwrap();
}

fn listing(fleet: &Deployment) -> Listing {
    Listing::parse("directory", in_force(fleet, "london/0")).unwrap()
}

fn join(fleet: &Deployment, home: &str, line: &str) -> Output {
    let registrar = Registrar::with(fleet, "--link-mbps 500");
    fleet.attempt(&format!("{} --out {home} {line}", registrar.1))
}

/// Has a host join London, which must be all that changes. Returns its name.
fn join_changes_nothing_else(fleet: &Deployment) -> String {
    let (before, address) = (listing(fleet), ipv4());
    let said = join(fleet, &address.to_string(), &format!("{address} london"));
    assert!(said.status.success(), "{said:?}");
    let (mut after, name) = (listing(fleet), String::from_utf8(said.stdout).unwrap().trim().to_owned());
    let id = after.directory.relay_named(&name).unwrap();
    after.directory.sites.get_mut(&id.site).unwrap().relays.remove(&id.index);
    after.admin.remove(&id);
    assert_eq!(after, before);
    name
}

/// Makes the disks of these relays refuse a directory, until the result is called.
pub fn break_disks(fleet: &Deployment, relays: &[&str]) -> impl FnOnce() + use<> {
    let obstacles: Vec<_> = relays.iter().map(|it| fleet.file(it, "directory.toml.new")).collect();
    obstacles.iter().for_each(|it| eventually("it is not writing", || fs::create_dir(it).is_ok()));
    move || obstacles.iter().for_each(|it| fs::remove_dir(it).unwrap())
}

#[test]
fn a_join_undoes_no_published_edit_and_publishes_no_other() {
    let fleet = start(&["london", "paris at=48.9,2.3 mbps=100"]);
    let paris = fleet.listing().directory.relays().last().unwrap();
    let private = fleet.listing().directory.member(paris).unwrap().address.ip();
    edit(
        &fleet,
        "mbps = 100.0",
        &format!("mbps = 40.0 # Until the new cable is lit.\nprivate = \"{private}\""),
    );
    edit(&fleet, "[48.9, 2.3]", "[45.8, 4.8]");
    edit(&fleet, "link_mbps = 1000.0", "link_mbps = 100.0");
    fleet.run("publish --wait");
    edit(&fleet, "lanes = 1", "lanes = 2");

    let name = join_changes_nothing_else(&fleet);
    assert!(fleet.names().contains(&name));
    assert!(["lanes = 2", "40.0 # Until the new cable"].iter().all(|it| file(&fleet).contains(it)));
}

#[test]
fn an_old_list_of_hosts_undoes_nothing_and_a_removed_key_and_name_stay_out() {
    let mut fleet = start(&["london", "london", "paris"]);
    copy_the_folder(&fleet, "other");
    let hosts = fs::read_to_string(fleet.folder.path().join("hosts")).unwrap();
    let stolen = hosts.lines().filter(|it| !it.starts_with('#')).nth(1).unwrap();
    fs::write(fleet.folder.path().join("theirs"), hosts.replace(stolen, &format!("{} rome", ipv4())))
        .unwrap();
    fleet.run("fleet theirs --out other");
    fleet.run("publish --directory other/directory.toml");
    fleet.stop("london/1", SIGKILL);
    fs::remove_dir_all(fleet.shared("london-1")).unwrap();

    assert_eq!(join_changes_nothing_else(&fleet), "london/2");
    let (before, home) = (listing(&fleet), fleet.file("london/1", ""));
    let said = join(&fleet, home.to_str().unwrap(), stolen);
    assert!(String::from_utf8_lossy(&said.stderr).contains("was london/1's") && listing(&fleet) == before);
    fetch(&fleet);
    fleet.run("fleet hosts");
    assert_eq!(fleet.listing(), before);
}

#[test]
fn a_join_that_is_refused_leaves_nothing_to_be_published_later() {
    let fleet = start(&["london", "paris"]);
    copy_the_folder(&fleet, "other");
    fleet.run("deny --user eve --directory other/directory.toml");
    let hosts = fs::read_to_string(fleet.folder.path().join("hosts")).unwrap();
    assert!(!join(&fleet, "new", &format!("--replace {}", hosts.lines().last().unwrap())).status.success());
    fetch(&fleet);
    fleet.run("fleet hosts");
    assert_eq!(fleet.listing(), listing(&fleet));
}

#[test]
fn a_change_of_the_list_is_made_again_until_it_is_published_and_then_never() {
    let fleet = start(&["london", "paris", "rome"]);
    let old = file(&fleet);
    edit_hosts(&fleet, |hosts| hosts.split_inclusive('\n').take(2).collect());
    fleet.run("fleet hosts");
    fetch(&fleet);
    fleet.run("fleet hosts");
    fleet.run("publish");
    assert_eq!(listing(&fleet).directory.relays().count(), 2);

    let undone = format!("{}\n{}", file(&fleet).lines().next().unwrap(), old.split_once('\n').unwrap().1);
    fs::write(fleet.shared("directory.toml"), undone).unwrap();
    fleet.run("fleet hosts");
    assert_eq!(fleet.names().len(), 3);
}

#[test]
fn a_denial_publishes_no_edit_in_a_fleet_that_was_written_twice() {
    let mut fleet = Deployment::plan(&["london"], ipv4, "");
    edit_hosts(&fleet, |hosts| format!("{hosts}{} paris\n", ipv4()));
    fleet.run("fleet hosts");
    fleet.leave_home();
    fleet.start();
    edit(&fleet, "lanes = 1", "lanes = 2");
    fleet.run("deny --user eve");
    let published = in_force(&fleet, "paris/0");
    assert!(!published.contains("lanes = 2") && denies(published, "eve"));
    assert!(file(&fleet).contains("lanes = 2") && denies(file(&fleet), "eve"));
}

#[test]
fn no_command_puts_an_older_directory_in_the_place_of_a_relays_own() {
    let mut fleet = Deployment::empty();
    let (home, line) = (fleet.move_home("london/0"), format!("{} london", ipv4()));
    assert!(join(&fleet, home.to_str().unwrap(), &line).status.success());
    let mut in_place = Deployment::plan(&["london"], ipv4, "");
    for fleet in [&mut fleet, &mut in_place] {
        fleet.start();
        copy_the_folder(fleet, "other");
        fleet.run("deny --user eve --directory other/directory.toml");
    }
    join(&fleet, home.to_str().unwrap(), &line);
    in_place.run("fleet hosts");
    for fleet in [fleet, in_place] {
        assert!(denies(fs::read_to_string(fleet.file("london/0", "directory.toml")).unwrap(), "eve"));
    }
}

#[test]
fn a_file_that_is_ahead_is_refused_unless_it_shows_what_it_was_made_from() {
    let mut fleet = start(&["london"]);
    let first = file(&fleet);
    copy_the_folder(&fleet, "other");
    ["a", "b", "c"].iter().for_each(|user| drop(fleet.run(&format!("deny --user {user}"))));
    fleet.stop("london/0", SIGKILL);
    fs::write(fleet.file("london/0", "directory.toml"), first).unwrap();
    fs::remove_file(fleet.file("london/0", "directory.toml.promise")).ok();
    fleet.start();
    fleet.run("deny --user eve --directory other/directory.toml");

    assert!(!join(&fleet, "new", &format!("{} paris", ipv4())).status.success());
    fleet.listing().write(&fleet.shared("directory.toml")).unwrap();
    assert!(!fleet.attempt("publish").status.success());
    assert!(denies(in_force(&fleet, "london/0"), "eve"));
}

#[test]
fn an_edit_that_is_saved_while_a_denial_runs_is_kept() {
    let fleet = start(&["london", "paris", "rome"]);
    let buffer = file(&fleet).replace("link_mbps = 1000.0", "link_mbps = 200.0") + "# To be done: Oslo.\n";
    // The command is not confirmed until the edit has been saved.
    fleet.signal("rome/0", SIGSTOP);
    let mend = break_disks(&fleet, &["paris/0"]);
    let mut denial = fleet.command("deny --user eve").stdout(Stdio::null()).spawn().unwrap();
    eventually("it is in force", || denies(in_force(&fleet, "london/0"), "eve"));
    fs::write(fleet.shared("directory.toml"), buffer).unwrap();
    mend();
    assert!(denial.wait().unwrap().success());
    assert!(file(&fleet).contains("link_mbps = 200.0") && file(&fleet).ends_with("Oslo.\n"));

    fleet.run("publish");
    let published = in_force(&fleet, "london/0");
    assert!(published.contains("link_mbps = 200.0") && denies(published, "eve"));
}

#[test]
fn an_old_buffer_undoes_no_denial_that_a_colleague_has_confirmed() {
    let fleet = start(&["london"]);
    let (buffer, mend) = (file(&fleet), break_disks(&fleet, &["london/0"]));
    copy_the_folder(&fleet, "other");
    assert!(!fleet.attempt("deny --user eve").status.success());
    mend();
    fleet.run("deny --user eve --directory other/directory.toml");

    fs::write(fleet.shared("directory.toml"), buffer + "# An edit.\n").unwrap();
    assert!(!fleet.attempt("publish").status.success(), "it undid a denial");
}

#[test]
fn status_does_not_pass_over_a_relay_that_it_can_not_ask() {
    let fleet = start(&["london", "paris"]);
    edit(&fleet, &format!("admin = \"{}\"", fleet.url("paris/0")), "");
    let said = fleet.attempt("status");
    assert!(!said.status.success() && String::from_utf8_lossy(&said.stdout).contains("1 of 2 relays"));
}

#[test]
fn a_change_that_is_not_confirmed_can_be_undone() {
    let fleet = start(&["london"]);
    let (old, mend) = (file(&fleet), break_disks(&fleet, &["london/0"]));
    edit(&fleet, "link_mbps = 1000.0", "link_mbps = 0.1");
    assert!(!fleet.attempt("publish").status.success());
    mend();
    fs::write(fleet.shared("directory.toml"), old).unwrap();
    fleet.run("publish");
    assert!(in_force(&fleet, "london/0").contains("link_mbps = 1000.0"));
}

/// Adds to the fleet in `out` a cell that has one proxy, and stores that only TLS may reach.
fn draft_a_short_cell(fleet: &Deployment, out: &str) {
    let hosts = fs::read_to_string(fleet.folder.path().join("hosts")).unwrap();
    let stores: String = (1..4).map(|n| format!("192.0.2.{n} london store=1\n")).collect();
    fs::write(fleet.folder.path().join("more"), format!("{hosts}{} london\n{stores}", ipv4())).unwrap();
    fleet.run(&format!("fleet more --out {out}"));
}

fn config_at(fleet: &Deployment, home: &str) -> Config {
    Config::read(&fleet.folder.path().join(home).join("relay.toml")).unwrap()
}

#[test]
fn a_join_makes_no_proxy_of_a_cell_that_is_only_drafted() {
    let fleet = start(&["london"]);
    draft_a_short_cell(&fleet, "fleet");
    let cells = fleet.listing().directory.cells;
    fs::rename(fleet.folder.path().join("more"), fleet.folder.path().join("hosts")).unwrap();
    join_changes_nothing_else(&fleet);
    assert_eq!(fleet.listing().directory.cells, cells);
}

#[test]
fn a_join_follows_the_fleets_record_and_lists_no_host_that_it_can_not_furnish() {
    let fleet = start(&["london"]);
    copy_the_folder(&fleet, "other");
    draft_a_short_cell(&fleet, "other");
    fleet.run("fleet more --out other --turn");
    let theirs = fleet.folder.path().join("other");
    let text = fs::read_to_string(theirs.join("directory.toml")).unwrap();
    fs::write(theirs.join("directory.toml"), text.replace("retention_s = 600", "retention_s = 86400"))
        .unwrap();
    fleet.run("publish --directory other/directory.toml");

    let (before, line) = (listing(&fleet), format!("{} london", ipv4()));
    for needed in ["turn.secret", "cell-1-ca.pem", "cell-1-ca.key"] {
        assert!(!join(&fleet, "new", &line).status.success() && listing(&fleet) == before, "{needed}");
        fs::copy(theirs.join(needed), fleet.shared(needed)).unwrap();
    }
    assert!(join(&fleet, "new", &line).status.success());
    let config = config_at(&fleet, "new");
    assert!(config.turn.is_some() && config.mailbox[0].store.limits.retention_s == 86_400);
}

/// As in a directory that `857a11e` published, which kept no record.
fn remove_a_host_and_drop_the_record() -> (Deployment, String) {
    let fleet = start(&["london", "paris", "rome"]);
    let line = format!("{} london", ipv4());
    assert!(join(&fleet, "stolen", &line).status.success());
    edit_hosts(&fleet, |hosts| hosts.split_inclusive('\n').filter(|it| !it.contains("keys=")).collect());
    fleet.run("fleet hosts");
    let text: String = file(&fleet).split_inclusive('\n').filter(|it| !it.starts_with("# ")).collect();
    fs::write(fleet.shared("directory.toml"), text).unwrap();
    let signed = operator::publish::sign(&fleet.shared("directory.toml"), Some(9)).unwrap();
    fleet.admin("london/0").publish(&signed.file()).unwrap().unwrap();
    eventually("it is in force", || fleet.names().iter().all(|it| in_force(&fleet, it) == signed.file()));
    (fleet, line)
}

#[test]
fn a_removed_host_that_has_kept_only_its_key_does_not_join_though_the_record_is_gone() {
    let (fleet, line) = remove_a_host_and_drop_the_record();
    let home = fleet.folder.path().join("bare");
    fs::create_dir(&home).unwrap();
    fs::copy(fleet.folder.path().join("stolen/relay.key"), home.join("relay.key")).unwrap();
    assert!(!join(&fleet, "bare", &line).status.success(), "a removed key stays out");
}

#[test]
fn a_removed_host_does_not_join_with_its_key_though_the_record_is_gone() {
    let (fleet, line) = remove_a_host_and_drop_the_record();
    let said = String::from_utf8(join(&fleet, "stolen", &line).stderr).unwrap();
    assert!(said.contains("no longer is") && listing(&fleet).directory.relays().count() == 3, "{said}");
    fs::remove_file(fleet.folder.path().join("stolen/relay.key")).unwrap();
    assert!(join(&fleet, "stolen", &line).status.success());
}

#[test]
fn a_join_does_not_make_an_old_list_pass_for_an_edit() {
    let fleet = start(&["london", "paris"]);
    edit_hosts(&fleet, |hosts| format!("{hosts}{} rome\n", ipv4()));
    let hosts = fs::File::open(fleet.folder.path().join("hosts")).unwrap();
    hosts.set_modified(std::time::UNIX_EPOCH).unwrap();
    join_changes_nothing_else(&fleet);
    assert!(!fleet.attempt("fleet hosts").status.success());
}

#[test]
fn a_site_keeps_its_settings_if_a_host_joins_it_while_its_last_is_being_removed() {
    let fleet = start(&["london", "paris", "basement at=48.9,2.3"]);
    let link = "\n[[link]]\nbetween = [\"london\", \"basement\"]\nmbps = 5.0\n";
    fs::write(fleet.shared("directory.toml"), file(&fleet) + link).unwrap();
    fleet.run("publish");
    edit_hosts(&fleet, |hosts| hosts.split_inclusive('\n').filter(|it| !it.contains("basement")).collect());
    fleet.run("fleet hosts");
    assert!(join(&fleet, "successor", &format!("{} basement", ipv4())).status.success());
    let directory = fleet.listing().directory;
    assert_eq!(directory.sites[&directory.site_named("basement").unwrap()].position, (48.9, 2.3));
    assert_eq!(directory.links, listing(&fleet).directory.links);
}

#[test]
fn a_line_that_is_put_back_after_a_denial_keeps_its_relay() {
    let fleet = start(&["london", "paris", "rome"]);
    let (names, hosts) = (fleet.names(), fs::read_to_string(fleet.folder.path().join("hosts")).unwrap());
    edit_hosts(&fleet, |hosts| hosts.split_inclusive('\n').filter(|it| !it.contains("rome")).collect());
    fleet.run("fleet hosts");
    fleet.run("deny --user eve");
    edit_hosts(&fleet, |_| hosts);
    fleet.run("fleet hosts");
    assert_eq!(fleet.names(), names);
}
