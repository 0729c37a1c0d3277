//! `meshline fleet`, run again when the list of hosts, the directory or the folders have changed.

use std::fs;

use daemon::Config;

use crate::amending::{edit, file};
use crate::confirming::edit_hosts;
use crate::deployment::{Deployment, eventually, ipv4};

const THREE: &str = "192.0.2.1 london\n192.0.2.2 london mbps=100\n192.0.2.3 paris\n";
const STORES: &str = "192.0.2.7 london store=0\n192.0.2.8 london store=0\n192.0.2.9 london store=0\n";

fn plan(hosts: &str, options: &str) -> Deployment {
    let fleet = Deployment::empty();
    fs::write(fleet.folder.path().join("hosts"), hosts).unwrap();
    fleet.run(&format!("fleet hosts {options}"));
    fleet
}

/// Whether it succeeded, and what it said, on one line.
fn run(fleet: &Deployment, options: &str) -> (bool, String) {
    let said = fleet.attempt(&format!("fleet hosts {options}"));
    let text = String::from_utf8(said.stderr).unwrap();
    (said.status.success(), text.split_whitespace().filter(|&it| it != "│").collect::<Vec<_>>().join(" "))
}

fn config(fleet: &Deployment, relay: &str) -> Config {
    Config::read(&fleet.file(relay, "relay.toml")).unwrap()
}

/// Leaves the files as a version left them that kept no record.
fn forget_the_record(fleet: &Deployment) {
    fs::remove_file(fleet.shared("hosts.applied")).ok();
    let text: String = file(fleet).split_inclusive('\n').filter(|it| !it.starts_with("# fleet.")).collect();
    fs::write(fleet.shared("directory.toml"), text).unwrap();
}

#[test]
fn only_what_has_changed_in_the_list_is_applied_and_each_change_is_printed() {
    for is_of_an_earlier_version in [false, true] {
        let options = "--relay-mbps 900 --link-mbps 500";
        let fleet = plan(&format!("{THREE}192.0.2.4 rome\n"), options);
        if is_of_an_earlier_version {
            forget_the_record(&fleet);
        }
        let edits = [
            ("mbps = 100.0", "mbps = 40.0 # For now.\nprivate = \"10.0.0.2\""),
            ("mbps = 900.0", "mbps = 800.0"),
            ("link_mbps = 500.0", "link_mbps = 50.0"),
            ("192.0.2.3:7400", "192.0.2.33:7400"),
        ];
        edits.iter().for_each(|(from, to)| edit(&fleet, from, to));
        edit_hosts(&fleet, |hosts| hosts.replace("paris", "paris lanes=2").replace("4 rome", "5 oslo"));

        let (_, said) = run(&fleet, options);
        assert_eq!(fleet.names(), ["london/0", "london/1", "paris/0", "oslo/0"]);
        edits.iter().for_each(|(_, to)| assert!(file(&fleet).contains(to), "{to}"));
        for change in
            ["paris/0 lanes: 1 -> 2", "rome/0 is removed", "oslo/0 is added", "london/1 keeps mbps=40"]
        {
            assert!(said.contains(change), "{said}");
        }
    }
}

#[test]
fn a_setting_that_has_changed_in_both_files_is_refused_until_they_agree() {
    let fleet = plan(THREE, "");
    edit(&fleet, "mbps = 100.0", "mbps = 40.0");
    edit_hosts(&fleet, |hosts| hosts.replace("mbps=100", "mbps=70"));
    let (before, (has_succeeded, said)) = (file(&fleet), run(&fleet, ""));
    assert!(!has_succeeded && said.contains("mbps=40") && file(&fleet) == before, "{said}");
    edit(&fleet, "mbps = 40.0", "mbps = 70.0");
    fleet.run("fleet hosts");
}

#[test]
fn a_list_whose_past_is_not_known_removes_nobody_and_undoes_nothing() {
    let fleet = plan(THREE, "");
    fs::remove_file(fleet.shared("hosts.applied")).ok();
    edit(&fleet, "mbps = 100.0", "mbps = 40.0");
    assert!(!run(&fleet, "").0);
    edit_hosts(&fleet, |hosts| hosts.replace(" mbps=100", "").replace("192.0.2.3 paris", ""));
    assert!(run(&fleet, "").1.contains("paris/0 has no line"));
    edit_hosts(&fleet, |hosts| hosts + "192.0.2.3 paris\n");
    fleet.run("fleet hosts");
    assert!(fleet.names().len() == 3 && file(&fleet).contains("mbps = 40.0"));
}

#[test]
fn new_relays_get_the_fleets_options_and_secrets_and_no_name_that_was_used() {
    for is_of_an_earlier_version in [false, true] {
        let fleet = plan(THREE, "--open-admin --turn --state /var/lib/meshline");
        if is_of_an_earlier_version {
            forget_the_record(&fleet);
        }
        edit_hosts(&fleet, |hosts| hosts.replace("192.0.2.3 paris", ""));
        fleet.run("fleet hosts");
        ["london-0", "london-1", "paris-0"]
            .iter()
            .for_each(|it| fs::remove_dir_all(fleet.shared(it)).unwrap());
        edit_hosts(&fleet, |hosts| hosts + "192.0.2.4 paris\n");
        fs::rename(fleet.shared("turn.secret"), fleet.shared("away")).unwrap();
        assert!(run(&fleet, "").1.contains("turn.secret is missing"));
        fs::rename(fleet.shared("away"), fleet.shared("turn.secret")).unwrap();
        fleet.run("fleet hosts");

        let config = config(&fleet, "paris/1");
        assert!(config.turn.is_some() && config.directory.starts_with("/var/lib/meshline"));
        assert_eq!(fleet.url("paris/1"), "http://192.0.2.4:9400");
    }
}

#[test]
fn a_new_proxy_gets_its_cells_limits_though_the_folders_are_gone() {
    let fleet = plan(&format!("{THREE}{STORES}"), "");
    fleet.configure("london/0", |config| config.mailbox[0].store.limits.retention_s = 86_400);
    for (leaver, newcomer, relay) in [("2.1 ", "2.4 ", "london/2"), ("2.2 ", "2.5 ", "london/3")] {
        edit_hosts(&fleet, |hosts| hosts.replace(leaver, newcomer));
        fleet.run("fleet hosts");
        assert_eq!(config(&fleet, relay).mailbox[0].store.limits.retention_s, 86_400);
        let folders = fs::read_dir(fleet.shared("")).unwrap().map(|it| it.unwrap().path());
        folders.filter(|it| it.is_dir()).for_each(|it| fs::remove_dir_all(it).unwrap());
    }
}

#[test]
fn a_cell_that_was_never_published_is_added_again_with_the_same_files() {
    let fleet = plan(THREE, "");
    let (theirs, stores) = (file(&fleet), STORES.replace("store=0", "store=1"));
    edit_hosts(&fleet, |hosts| format!("{hosts}{stores}192.0.2.4 london\n192.0.2.5 london\n"));
    fleet.run("fleet hosts");
    let state = || (fleet.listing(), fs::read(fleet.shared("store-1-0/cell-1.pem")).unwrap());
    let before = state();
    fs::write(fleet.shared("directory.toml"), theirs).unwrap();
    fleet.run("fleet hosts");
    assert_eq!(state(), before);
}

#[test]
fn turn_demands_signed_names_unless_the_fleet_was_told_not_to() {
    for (options, is_demanded) in [("--turn", true), ("--turn --unsigned-names", false)] {
        let fleet = plan(THREE, options);
        edit_hosts(&fleet, |hosts| hosts + "192.0.2.4 rome\n");
        fleet.run("fleet hosts --turn");
        for relay in ["london/0", "rome/0"] {
            assert_eq!(config(&fleet, relay).turn.unwrap().rules.signed_names, is_demanded, "{options}");
        }
    }
}

#[test]
fn an_option_that_reaches_only_new_relays_says_so_and_a_mistake_is_shown_in_the_list() {
    let fleet = plan(THREE, "");
    assert!(run(&fleet, "--turn --unsigned-names").1.contains("--turn does NOT change the 3 relays"));
    for lines in ["192.0.2.4 rome web=rome.example\n", "192.0.2.4 rome floating=192.0.2.9,192.0.2.9\n"] {
        edit_hosts(&fleet, |_| format!("{THREE}{lines}"));
        let (has_run, said) = run(&fleet, "");
        assert!(!has_run && said.contains("[hosts:5:1]"), "{said}");
    }
}

#[test]
fn ufrags_must_be_signed_unless_the_directory_says_otherwise() {
    let fleet = plan(THREE, "");
    edit(&fleet, "signed_ufrags = true", "signed_ufrags = false");
    assert!(!fleet.listing().directory.signed_ufrags);
    edit(&fleet, "signed_ufrags = false", "");
    assert!(fleet.listing().directory.signed_ufrags);
}

#[test]
fn a_new_relay_gets_a_turn_secret_of_any_text() {
    let fleet = plan(THREE, "--turn");
    fs::write(fleet.shared("turn.secret"), "from another server\n").unwrap();
    edit_hosts(&fleet, |hosts| hosts + "192.0.2.4 paris\n");
    fleet.run("fleet hosts --turn");
    assert_eq!(fs::read_to_string(fleet.file("paris/1", "turn.secret")).unwrap(), "from another server\n");
}

/// As if it had been killed between its two writes.
#[test]
fn a_run_that_stopped_halfway_loses_no_change_when_the_file_is_then_replaced() {
    let fleet = plan(THREE, "");
    let (theirs, applied) = (file(&fleet), fs::read(fleet.shared("hosts.applied")).unwrap());
    edit_hosts(&fleet, |hosts| hosts.replace("mbps=100", "mbps=70") + "192.0.2.4 paris\n");
    fleet.run("fleet hosts");
    let wanted = fleet.listing();
    fs::write(fleet.shared("hosts.applied"), applied).unwrap();
    fleet.run("fleet hosts");
    fs::write(fleet.shared("directory.toml"), theirs).unwrap();
    fleet.run("fleet hosts");
    assert_eq!(fleet.listing(), wanted);
}

#[test]
fn a_new_proxy_gets_limits_that_were_set_only_on_a_running_one() {
    let (leaver, sites) = (ipv4(), ["london", "london store=0", "london store=0", "london store=0"]);
    let others: String = sites.iter().map(|site| format!("{} {site}\n", ipv4())).collect();
    let mut fleet = plan(&format!("{leaver} london\n{others}"), "--open-admin");
    fleet.leave_home();
    fleet.configure("london/1", |config| config.mailbox[0].store.limits.retention_s = 86_400);
    fleet.spawn("london/1");
    eventually("it runs", || fleet.admin("london/1").status().is_ok());
    edit_hosts(&fleet, |hosts| hosts.replace(&leaver.to_string(), &ipv4().to_string()));
    fleet.run("fleet hosts");
    assert_eq!(config(&fleet, "london/2").mailbox[0].store.limits.retention_s, 86_400);
}

/// Adds a host, puts the list back as it was typed, and runs the command again. That list names no serial.
fn restore_the_list_alone(keeps_its_date: bool) -> (usize, String) {
    let fleet = plan(THREE, "");
    edit_hosts(&fleet, |hosts| hosts + "192.0.2.4 rome\n");
    fleet.run("fleet hosts");
    let path = fleet.folder.path().join("hosts");
    fs::write(&path, THREE).unwrap();
    if keeps_its_date {
        fs::File::open(path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    }
    let said = run(&fleet, "").1;
    (fleet.names().len(), said)
}

#[test]
fn a_list_that_is_older_than_the_last_is_refused() {
    assert_eq!(restore_the_list_alone(true).0, 4);
}

/// A program that writes the list afresh removes a host in just this way.
#[test]
fn a_list_with_no_serial_and_a_new_date_is_an_edit_whose_changes_are_printed() {
    let (relays, said) = restore_the_list_alone(false);
    assert!(relays == 3 && said.contains("Changed:") && said.contains("rome"), "{said}");
}

#[test]
fn the_serial_is_written_through_a_link_and_keeps_the_lists_permissions() {
    use std::os::unix::fs::{PermissionsExt, symlink};
    let fleet = Deployment::empty();
    let [link, real] = ["hosts", "real"].map(|name| fleet.folder.path().join(name));
    fs::write(&real, THREE).unwrap();
    fs::set_permissions(&real, fs::Permissions::from_mode(0o640)).unwrap();
    symlink(&real, &link).unwrap();
    (0..2).for_each(|_| _ = fleet.run("fleet hosts"));
    let text = fs::read_to_string(&real).unwrap();
    assert!(
        text.starts_with("# meshline-hosts serial=1 ") && text.split_once('\n').unwrap().1 == THREE,
        "{text}"
    );
    assert!(link.is_symlink() && real.metadata().unwrap().permissions().mode() & 0o777 == 0o640);
}

fn cells_of(fleet: &Deployment, relay: &str) -> Vec<u32> {
    config(fleet, relay).mailbox.iter().map(|it| it.cell.0.into()).collect()
}

/// The line of a host that has made its own keys.
fn joined(address: &str, site: &str) -> String {
    let identity = wire::Identity::new(&wire::Secret([7; 32]));
    let keys = [identity.exchange_key(), identity.signing_key()].map(String::from).join(",");
    format!("{address} {site} keys={keys}\n")
}

#[test]
fn a_relay_that_is_added_again_gets_the_mailboxes_that_it_needs_now() {
    let fleet = plan(THREE, "");
    let (theirs, hosts) = (file(&fleet), format!("{THREE}192.0.2.4 london\n192.0.2.5 london\n"));
    edit_hosts(&fleet, |_| hosts.clone());
    fleet.run("fleet hosts");
    let key = fs::read(fleet.file("london/2", "relay.key")).unwrap();
    for cell in [1, 2] {
        fs::write(fleet.shared("directory.toml"), &theirs).unwrap();
        edit_hosts(&fleet, |_| hosts.clone() + &STORES.replace("=0", &format!("={cell}")));
        let (_, said) = run(&fleet, "");
        assert_eq!(cells_of(&fleet, "london/2"), [cell]);
        assert!(said.contains("london-2 has CHANGED"), "{said}");
    }
    assert_eq!(fs::read(fleet.file("london/2", "relay.key")).unwrap(), key);
}

#[test]
fn a_host_with_its_own_keys_moves_and_does_so_again_in_a_fetched_file() {
    for (address, site, name) in [("192.0.2.4", "london", "london/2"), ("192.0.2.44", "rome", "rome/1")] {
        let fleet = plan(&(THREE.to_owned() + &joined("192.0.2.4", "rome")), "");
        let theirs = file(&fleet);
        edit_hosts(&fleet, |_| THREE.to_owned() + &joined(address, site));
        fleet.run("fleet hosts");
        let wanted = fleet.listing();
        assert!(fleet.names().len() == 4 && fleet.names().contains(&name.into()));
        fleet.run("fleet hosts");
        fs::write(fleet.shared("directory.toml"), theirs).unwrap();
        fleet.run("fleet hosts");
        assert_eq!(fleet.listing(), wanted);
    }
}

#[test]
fn an_option_that_was_never_published_is_applied_again() {
    let fleet = plan(THREE, "");
    let theirs = file(&fleet);
    fleet.run("fleet hosts --relay-mbps 200 --lanes 2");
    let wanted = fleet.listing();
    fs::write(fleet.shared("directory.toml"), theirs).unwrap();
    fleet.run("fleet hosts");
    assert_eq!(fleet.listing(), wanted);
}

#[test]
fn a_cell_whose_run_failed_halfway_is_finished_by_the_next() {
    let (fleet, stores) = (plan(THREE, ""), STORES.replace("store=0", "store=1"));
    edit_hosts(&fleet, |hosts| format!("{hosts}{stores}192.0.2.4 london\n192.0.2.5 london\n"));
    fs::rename(fleet.shared("publisher.key"), fleet.shared("away")).unwrap();
    assert!(!run(&fleet, "").0);
    fs::rename(fleet.shared("away"), fleet.shared("publisher.key")).unwrap();
    fs::remove_dir_all(fleet.shared("store-1-2")).unwrap();
    fleet.run("fleet hosts");
    let authority = |folder| fs::read_to_string(fleet.shared(folder).join("cell-1-ca.pem")).unwrap();
    assert!(
        ["store-1-2", "london-2"].into_iter().all(|it| authority(it).trim() == authority("store-1-0").trim())
    );
}

#[test]
fn a_line_that_is_put_back_undoes_its_removal() {
    for (line, is_fetched) in [
        (joined("192.0.2.4", "rome"), false),
        (joined("192.0.2.4", "rome"), true),
        ("192.0.2.4 rome\n".into(), false),
    ] {
        let hosts = THREE.to_owned() + &line;
        let fleet = plan(&hosts, "--open-admin");
        fs::write(
            fleet.shared("directory.toml"),
            file(&fleet) + "\n[[link]]\nbetween = [\"london\", \"rome\"]\nmbps = 7.0\n",
        )
        .unwrap();
        let (theirs, wanted) = (file(&fleet), fleet.listing());
        edit_hosts(&fleet, |_| THREE.into());
        fleet.run("fleet hosts");
        fleet.run("fleet hosts");
        edit_hosts(&fleet, |_| hosts.clone());
        if is_fetched {
            fs::write(fleet.shared("directory.toml"), &theirs).unwrap();
        }
        fleet.run("fleet hosts");
        assert_eq!(fleet.listing(), wanted);
        assert!(!is_fetched || file(&fleet) == theirs);
    }
}

#[test]
fn a_line_that_is_put_back_does_not_undo_a_colleagues_removal() {
    let hosts = THREE.to_owned() + &joined("192.0.2.4", "rome");
    let (fleet, colleague) = (plan(&hosts, ""), plan(&hosts, ""));
    for (it, hosts) in [(&fleet, THREE.to_owned()), (&colleague, THREE.replace("mbps=100", "mbps=90"))] {
        edit_hosts(it, |_| hosts.clone());
        it.run("fleet hosts");
    }
    fs::write(fleet.shared("directory.toml"), file(&colleague)).unwrap();
    edit_hosts(&fleet, |_| hosts.clone());
    assert!(run(&fleet, "").1.contains("was rome/0's"));
}

#[test]
fn a_change_that_is_undone_in_the_directory_is_not_made_again() {
    let fleet = plan(THREE, "--link-mbps 500");
    edit_hosts(&fleet, |hosts| hosts.replace("mbps=100", "mbps=900"));
    fleet.run("fleet hosts --link-mbps 600");
    edit(&fleet, "mbps = 900.0", "mbps = 100.0");
    edit(&fleet, "link_mbps = 600.0", "link_mbps = 500.0");
    let wanted = fleet.listing();
    assert!(run(&fleet, "").1.contains("keeps mbps=100"));
    assert_eq!(fleet.listing(), wanted);
}

#[test]
fn later_relays_get_an_option_that_was_never_published() {
    let fleet = plan(THREE, "");
    let theirs = file(&fleet);
    fleet.run("fleet hosts --turn --lanes 2");
    fs::write(fleet.shared("directory.toml"), theirs).unwrap();
    edit_hosts(&fleet, |hosts| hosts + "192.0.2.4 paris\n");
    fleet.run("fleet hosts");
    let directory = fleet.listing().directory;
    assert!(config(&fleet, "paris/1").turn.is_some());
    assert!(directory.relays().all(|id| directory.member(id).unwrap().lanes == 2));
}

/// An earlier version leaves no trace of a joined host's key when it removes that host.
#[test]
fn no_line_brings_a_key_that_is_not_listed() {
    let fleet = plan(THREE, "");
    edit_hosts(&fleet, |hosts| hosts + &joined("192.0.2.4", "rome"));
    assert!(run(&fleet, "").1.contains("may have been removed") && fleet.names().len() == 3);
}

#[test]
fn a_comment_on_the_fleets_key_is_no_record() {
    let fleet = plan(THREE, "");
    fs::write(fleet.shared("directory.toml"), file(&fleet) + "# fleet.key = rotated on Monday\n").unwrap();
    fleet.run("fleet hosts");
}

#[test]
fn a_line_whose_past_is_not_known_brings_no_relay_back() {
    let stolen = joined("192.0.2.4", "rome");
    for (line, has_record) in [(&*stolen, false), (&*stolen, true), ("192.0.2.4 rome\n", true)] {
        let fleet = plan(THREE, "");
        fs::remove_file(fleet.shared("hosts.applied")).unwrap();
        if !has_record {
            forget_the_record(&fleet);
            fleet.names().iter().for_each(|it| fs::remove_file(fleet.file(it, "relay.key")).unwrap());
        }
        edit_hosts(&fleet, |hosts| hosts + line);
        assert!(run(&fleet, "").1.contains("may have been removed") && fleet.names().len() == 3);
        for hosts in [THREE.into(), format!("{THREE}{line}")] {
            edit_hosts(&fleet, |_| hosts.clone());
            assert_eq!(run(&fleet, "").0, !hosts.contains("keys="));
        }
        assert_eq!(fleet.names().len(), if line == stolen { 3 } else { 4 });
    }
}

#[test]
fn a_key_that_an_earlier_version_removed_is_learnt_from_its_folder() {
    let fleet = plan(THREE, "");
    let directory = fleet.listing().directory;
    let member = directory.member(directory.relay_named("paris/0").unwrap()).unwrap();
    let keys = [member.exchange_key, member.signing_key].map(String::from).join(",");
    edit_hosts(&fleet, |hosts| hosts.replace("192.0.2.3 paris\n", ""));
    fleet.run("fleet hosts");
    forget_the_record(&fleet);
    fleet.run("fleet hosts");
    edit_hosts(&fleet, |hosts| format!("{hosts}192.0.2.3 paris keys={keys}\n"));
    assert!(run(&fleet, "").1.contains("was paris/0's"));
}

#[test]
fn a_list_is_not_refused_for_a_date_that_a_backup_or_a_wrong_clock_gave_it() {
    let fleet = plan(THREE, "");
    let date = |it| fs::File::open(fleet.folder.path().join("hosts")).unwrap().set_modified(it).unwrap();
    date(std::time::UNIX_EPOCH);
    fleet.run("fleet hosts");
    date(std::time::SystemTime::now() + std::time::Duration::from_secs(3_600));
    fleet.run("fleet hosts");
    edit_hosts(&fleet, |hosts| hosts + "192.0.2.4 rome\n");
    fleet.run("fleet hosts");
}

#[test]
fn a_proxy_that_is_added_again_gets_the_limits_that_the_fleet_has_now() {
    let fleet = plan(&format!("{THREE}{STORES}"), "");
    let theirs = file(&fleet).replace("retention_s = 600", "retention_s = 86400");
    edit_hosts(&fleet, |hosts| hosts.replace("2.1 ", "2.4 "));
    fleet.run("fleet hosts");
    fs::write(fleet.shared("directory.toml"), theirs).unwrap();
    fleet.run("fleet hosts");
    assert_eq!(config(&fleet, "london/2").mailbox[0].store.limits.retention_s, 86_400);
}

#[test]
fn no_proxy_is_certified_by_an_authority_that_is_not_its_cells() {
    let hosts = format!("{THREE}{STORES}");
    let (fleet, colleague) = (plan(&hosts, ""), plan(&hosts, ""));
    fs::write(fleet.shared("directory.toml"), file(&colleague)).unwrap();
    assert!(run(&fleet, "").1.contains("Do NOT use cell-0-ca"));
    edit_hosts(&fleet, |hosts| hosts.replace("2.1 ", "2.4 "));
    assert!(run(&fleet, "").1.contains("not the authority"));
    for file in ["cell-0-ca.pem", "cell-0-ca.key"] {
        fs::copy(colleague.shared(file), fleet.shared(file)).unwrap();
    }
    fleet.run("fleet hosts");
}

#[test]
fn a_folder_is_set_aside_if_a_colleagues_host_has_got_its_name() {
    let (fleet, colleague) = (plan(THREE, ""), plan(THREE, ""));
    for (it, line) in [(&fleet, "192.0.2.4 paris tcp=443\n"), (&colleague, "192.0.2.5 paris\n")] {
        edit_hosts(it, |hosts| hosts + line);
        it.run("fleet hosts");
    }
    fs::write(fleet.shared("directory.toml"), file(&colleague)).unwrap();
    fleet.run("fleet hosts");
    assert!(!fleet.shared("paris-1").exists() && config(&fleet, "paris/2").tcp.is_some());
}

#[test]
fn a_folder_that_has_not_changed_does_not_undo_a_colleagues_limits() {
    let fleet = plan(&format!("{THREE}{STORES}"), "");
    fleet.configure("london/0", |config| config.mailbox[0].store.limits.retention_s = 60);
    fleet.run("fleet hosts");
    edit(&fleet, "retention_s = 60,", "retention_s = 600,");
    fleet.run("fleet hosts");
    assert!(file(&fleet).contains("retention_s = 600,"));
}

#[test]
fn a_backup_of_a_draft_does_not_make_its_change_again_once_that_has_been_set_back() {
    let fleet = plan(THREE, "");
    edit_hosts(&fleet, |hosts| hosts.replace("mbps=100", "mbps=900"));
    fleet.run("fleet hosts");
    let applied = fs::read(fleet.shared("hosts.applied")).unwrap();
    edit_hosts(&fleet, |_| THREE.into());
    fleet.run("fleet hosts");
    let wanted = fleet.listing();
    fs::write(fleet.shared("hosts.applied"), applied).unwrap();
    edit_hosts(&fleet, |hosts| hosts.replace("mbps=100", "mbps=900"));
    fleet.run("fleet hosts");
    assert_eq!(fleet.listing(), wanted);
}

#[test]
fn a_secret_that_a_killed_run_left_empty_is_made_again() {
    let fleet = plan(THREE, "");
    fs::write(fleet.shared("turn.secret"), "").unwrap();
    fleet.run("fleet hosts --turn");
    assert!(fs::read(fleet.shared("turn.secret")).unwrap().len() > 32);
}

#[test]
fn limits_that_were_never_published_are_recorded_again_and_the_default_can_be_put_back() {
    let fleet = plan(&format!("{THREE}{STORES}"), "");
    let theirs = file(&fleet);
    let set =
        |seconds| fleet.configure("london/0", |config| config.mailbox[0].store.limits.retention_s = seconds);
    set(60);
    fleet.run("fleet hosts");
    fs::write(fleet.shared("directory.toml"), theirs).unwrap();
    fleet.run("fleet hosts");
    assert!(file(&fleet).contains("retention_s = 60,"));
    set(600);
    fleet.run("fleet hosts");
    assert!(file(&fleet).contains("retention_s = 600,"));
}

#[test]
fn two_sites_that_are_put_back_keep_the_link_between_them() {
    let hosts = format!("{THREE}192.0.2.4 rome\n");
    let fleet = plan(&hosts, "");
    fs::write(
        fleet.shared("directory.toml"),
        file(&fleet) + "\n[[link]]\nbetween = [\"paris\", \"rome\"]\nmbps = 7.0\n",
    )
    .unwrap();
    let links = fleet.listing().directory.links;
    for list in [hosts.replace("192.0.2.3 paris", ""), THREE.replace("192.0.2.3 paris", ""), hosts] {
        edit_hosts(&fleet, |_| list.clone());
        fleet.run("fleet hosts");
    }
    assert_eq!(fleet.listing().directory.links, links);
}

#[test]
fn two_sites_that_are_put_back_in_the_order_in_which_they_left_are_linked_as_before() {
    let hosts = format!("{THREE}192.0.2.4 rome\n192.0.2.5 oslo\n192.0.2.6 madrid\n");
    let fleet = plan(&hosts, "");
    let link = "\n[[link]]\nbetween = [\"paris\", \"rome\"]\nmbps = 7.0\n";
    fs::write(fleet.shared("directory.toml"), file(&fleet) + link).unwrap();
    let was = fleet.listing().directory;
    for absent in [&["paris"][..], &["paris", "rome"], &["rome"], &[]] {
        let stays = |line: &&str| !absent.iter().any(|it| line.contains(it));
        edit_hosts(&fleet, |_| hosts.split_inclusive('\n').filter(stays).collect());
        fleet.run("fleet hosts");
    }
    let now = fleet.listing().directory;
    assert_eq!(now.links, was.links);
    for (id, site) in (*was.sites).clone() {
        assert!(site.neighbours.iter().all(|it| now.sites[&id].neighbours.contains(it)), "{}", site.name);
    }
}

#[test]
fn a_run_that_can_not_note_a_change_does_not_make_it() {
    let fleet = plan(THREE, "");
    let theirs = file(&fleet);
    edit_hosts(&fleet, |hosts| hosts.replace("paris", "paris mbps=70"));
    fs::create_dir(fleet.shared("hosts.applied.new")).unwrap();
    assert!(!run(&fleet, "").0);
    fs::remove_dir(fleet.shared("hosts.applied.new")).unwrap();
    fleet.run("fleet hosts");
    fs::write(fleet.shared("directory.toml"), theirs).unwrap();
    fleet.run("fleet hosts");
    assert!(file(&fleet).contains("mbps = 70.0"));
}

#[test]
fn an_old_folder_lowers_no_limit_when_what_was_applied_is_lost() {
    let fleet = plan(&format!("{THREE}{STORES}"), "");
    fleet.configure("london/0", |config| config.mailbox[0].store.limits.retention_s = 60);
    fs::remove_file(fleet.shared("hosts.applied")).unwrap();
    for _ in 0..2 {
        fleet.run("fleet hosts");
        assert!(file(&fleet).contains("retention_s = 600,"));
    }
}

#[test]
fn a_new_proxy_gets_the_default_limits_if_a_running_one_has_gone_back_to_them() {
    let (leaver, sites) = (ipv4(), ["london", "london store=0", "london store=0", "london store=0"]);
    let others: String = sites.iter().map(|site| format!("{} {site}\n", ipv4())).collect();
    let mut fleet = plan(&format!("{leaver} london\n{others}"), "--open-admin");
    fleet.leave_home();
    fs::write(
        fleet.shared("directory.toml"),
        file(&fleet).replace("retention_s = 600,", "retention_s = 60,"),
    )
    .unwrap();
    fleet.spawn("london/1");
    eventually("it runs", || fleet.admin("london/1").status().is_ok());
    edit_hosts(&fleet, |hosts| hosts.replace(&leaver.to_string(), &ipv4().to_string()));
    fleet.run("fleet hosts");
    assert_eq!(config(&fleet, "london/2").mailbox[0].store.limits.retention_s, 600);
}

#[test]
fn a_new_cell_is_not_founded_on_the_stores_of_one_that_is_in_use() {
    let fleet = plan(&format!("{THREE}{STORES}"), "");
    edit_hosts(&fleet, |_| format!("{THREE}192.0.2.44 london\n{}", STORES.replace("store=0", "store=1")));
    let output = fleet.command("fleet hosts").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("a cell that is in use"), "{output:?}");
}

#[test]
fn a_site_that_is_put_back_is_again_the_neighbour_that_it_was() {
    let hosts = format!(
        "{THREE}192.0.2.4 rome\n192.0.2.5 oslo\n192.0.2.6 tokyo\n192.0.2.7 dublin\n192.0.2.8 madrid\n"
    );
    for leavers in [&["tokyo"][..], &["tokyo", "rome"], &["rome", "tokyo"]] {
        let fleet = plan(&hosts, "");
        let (mut listing, path) = (fleet.listing(), fleet.shared("directory.toml"));
        let [london, rome, tokyo, oslo] =
            ["london", "rome", "tokyo", "oslo"].map(|it| listing.site(it).unwrap());
        for (site, neighbours) in
            [(london, [tokyo, rome, oslo]), (tokyo, [rome, london, oslo]), (rome, [london, oslo, tokyo])]
        {
            listing.directory.sites.get_mut(&site).unwrap().neighbours = neighbours.into();
        }
        listing.write(&path).unwrap();
        for leaver in leavers {
            edit_hosts(&fleet, |it| it.split_inclusive('\n').filter(|it| !it.contains(leaver)).collect());
            fleet.run("fleet hosts");
        }
        edit_hosts(&fleet, |_| hosts.clone());
        fleet.run("fleet hosts");
        for (id, site) in (*fleet.listing().directory.sites).clone() {
            let was = &listing.directory.sites[&id].neighbours;
            assert!(
                site.neighbours.starts_with(was),
                "{leavers:?}, {}: {:?}, not {was:?}",
                site.name,
                site.neighbours
            );
        }
    }
}

/// The name was wrong when cell 1 was drafted. That draft is dropped, and the cell is listed again under a new number.
#[test]
fn a_new_cell_does_not_get_the_address_that_a_stores_name_once_had() {
    let fleet = plan(THREE, "");
    let stores =
        "localhost:3000 london store=1\nlocalhost:3010 london store=1\nlocalhost:3020 london store=1\n";
    let (published, hosts) = (file(&fleet), format!("{THREE}192.0.2.4 london\n192.0.2.5 london\n{stores}"));
    edit_hosts(&fleet, |_| hosts.clone());
    fleet.run("fleet hosts");
    let applied = fs::read_to_string(fleet.shared("hosts.applied")).unwrap();
    assert!(applied.contains("127.0.0.1:3000"));
    fs::write(fleet.shared("hosts.applied"), applied.replace("127.0.0.1:3000", "127.0.0.9:3000")).unwrap();
    fs::write(fleet.shared("directory.toml"), published).unwrap();
    edit_hosts(&fleet, |_| hosts.replace("store=1", "store=2"));
    fleet.run("fleet hosts");
    assert!(file(&fleet).contains("127.0.0.1:3000") && !file(&fleet).contains("127.0.0.9"));
}

#[test]
fn a_check_refuses_an_empty_authority_and_a_node_that_is_listed_three_times() {
    let fleet = plan(&format!("{THREE}{STORES}"), "");
    let check = |relay| {
        let config = fleet.file(relay, "relay.toml");
        fleet.command("relay --check --config").arg(config).output().unwrap().status.success()
    };
    assert!(check("london/0") && check("london/1"));
    fs::write(fleet.file("london/0", "cell-0-ca.pem"), "").unwrap();
    fleet.configure("london/1", |it| {
        it.mailbox[0].store = mailbox::Config::etcd(vec!["192.0.2.7:2379".into(); 3])
    });
    assert_eq!([check("london/0"), check("london/1")], [false; 2]);
}

#[test]
fn a_setting_that_is_taken_off_its_line_is_not_made_again() {
    let fleet = plan(THREE, "");
    let theirs = file(&fleet);
    edit_hosts(&fleet, |hosts| hosts.replace("paris", "paris lanes=4 mbps=200"));
    fleet.run("fleet hosts");
    edit_hosts(&fleet, |_| THREE.into());
    fs::write(fleet.shared("directory.toml"), theirs.replace("\nmbps = 1000.0", "\nmbps = 300.0")).unwrap();
    let wanted = fleet.listing();
    fleet.run("fleet hosts");
    assert_eq!(fleet.listing(), wanted);
}

#[test]
fn a_cell_whose_lines_are_taken_out_does_not_stay_in_the_draft_unnoticed() {
    let (fleet, stores) = (plan(THREE, ""), STORES.replace("store=0", "store=1"));
    let theirs = file(&fleet);
    edit_hosts(&fleet, |hosts| format!("{hosts}{stores}192.0.2.4 london\n192.0.2.5 london\n"));
    fleet.run("fleet hosts");
    edit_hosts(&fleet, |hosts| hosts.replace(&stores, ""));
    let (has_run, said) = run(&fleet, "");
    assert!(!has_run && said.contains("cell 1 has no lines"), "{said}");

    fs::write(fleet.shared("directory.toml"), theirs).unwrap();
    fleet.run("fleet hosts");
    assert!(fleet.listing().directory.retiring.is_empty() && cells_of(&fleet, "london/2").is_empty());
}

#[test]
fn a_setting_that_is_taken_off_its_line_gives_way_to_the_options() {
    let options = "--lanes 2 --relay-mbps 500";
    let fleet = plan(THREE, options);
    let wanted = fleet.listing();
    edit_hosts(&fleet, |hosts| hosts.replace("paris", "paris lanes=4 mbps=50"));
    fleet.run(&format!("fleet hosts {options}"));
    edit_hosts(&fleet, |_| THREE.into());
    fleet.run(&format!("fleet hosts {options}"));
    assert_eq!(fleet.listing(), wanted);
}
