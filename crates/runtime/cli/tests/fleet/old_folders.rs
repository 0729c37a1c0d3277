//! Commands that are run from a folder which has missed a colleague's changes.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use daemon::admin::Client;
use daemon::secrets;
use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP};

use crate::confirming::{copy_the_folder, edit_hosts, in_force, start};
use crate::deployment::{Deployment, eventually, ipv4};
use crate::joining::Registrar;

/// Replaces the secret in `file` at the `relays`, and in the operator's folder.
fn rotate(fleet: &Deployment, file: &str, relays: &[&str]) {
    let secret = secrets::random();
    fs::write(fleet.shared(file), String::from(secret)).unwrap();
    for relay in relays {
        let own = if file == "admin.key" { daemon::admin::token_of(&secret, relay) } else { secret };
        fs::write(fleet.file(relay, file), String::from(own)).unwrap();
    }
}

#[test]
fn no_host_is_given_a_secret_that_has_been_rotated() {
    let mut fleet = Deployment::plan(&["london"], ipv4, "--open-admin --turn");
    let files = ["fleet.key", "turn.secret", "metrics.key", "admin.key"];
    copy_the_folder(&fleet, "old");
    files.iter().for_each(|file| rotate(&fleet, file, &["london/0"]));
    fleet.start();
    fleet.run("publish");
    let registrar = Registrar::with(&fleet, "");
    let join = format!("{} --out new {} paris", registrar.1, ipv4());
    edit_hosts(&fleet, |hosts| format!("{hosts}{} rome\n", ipv4()));
    for file in files {
        let present = fs::read(fleet.shared(file)).unwrap();
        fs::copy(fleet.shared(&format!("../old/{file}")), fleet.shared(file)).unwrap();
        for said in [&join, "fleet hosts"].map(|it| fleet.attempt(it)) {
            assert!(
                !said.status.success() && String::from_utf8_lossy(&said.stderr).contains(file),
                "{said:?}"
            );
        }
        fs::write(fleet.shared(file), present).unwrap();
    }
    assert!(!in_force(&fleet, "london/0").contains("paris"));
    fleet.run(&join);
    fleet.run("fleet hosts");
}

/// No command has run since the rotation, and the relays are reached only through a tunnel.
#[test]
fn a_rotation_is_learnt_from_the_votes() {
    let fleet = start(&["london", "paris", "rome"]);
    let mut listing = fleet.listing();
    let tunnel = std::mem::take(&mut listing.admin).into_inner().into_values().next().unwrap();
    listing.write(&fleet.shared("directory.toml")).unwrap();
    fleet.run(&format!("publish --to {tunnel}"));
    copy_the_folder(&fleet, "old");
    rotate(&fleet, "fleet.key", &["london/0", "paris/0"]);
    let before = fs::read_to_string(fleet.shared("directory.toml")).unwrap();
    let refuses = |command: &str, file: &str| {
        let said = fleet.attempt(command);
        !said.status.success() && String::from_utf8_lossy(&said.stderr).contains(file)
    };

    // The old file can't know of it, so the new relay's folder is written. It is not published.
    edit_hosts(&fleet, |hosts| format!("{hosts}{} oslo\n", ipv4()));
    fleet.run("fleet hosts --out old");
    for relay in ["london/0", "paris/0"] {
        eventually("it has reloaded", || fleet.log(relay).contains("reloaded"));
    }
    assert!(refuses(&format!("publish --to {tunnel} --directory old/directory.toml"), "oslo-0/fleet.key"));
    fs::remove_dir_all(fleet.shared("../old/oslo-0")).unwrap();
    assert!(refuses(&format!("publish --to {tunnel} --directory old/directory.toml"), "old/fleet.key"));

    // Any command records the present secret, whichever folder it is run from.
    fleet.run(&format!("deny --user eve --to {tunnel} --directory old/directory.toml"));
    let published = Client::new(&tunnel, None).directory(Default::default()).unwrap().unwrap();
    let secrets = |file: &str| file.lines().find(|it| it.starts_with("# fleet.secret.")).unwrap().to_owned();
    assert_ne!(secrets(&published), secrets(&before));
    for folder in ["old", "fleet"] {
        fs::write(fleet.shared(&format!("../{folder}/directory.toml")), &published).unwrap();
    }
    assert!(refuses("fleet hosts --out old", "old/fleet.key"));
    fleet.run("fleet hosts");
    fleet.run(&format!("publish --to {tunnel}"));
}

#[test]
fn a_join_gives_out_no_secret_that_was_rotated_after_the_last_command() {
    let fleet = start(&["london"]);
    fleet.run("publish");
    let old = fs::read(fleet.shared("fleet.key")).unwrap();
    rotate(&fleet, "fleet.key", &["london/0"]);
    eventually("it has reloaded", || fleet.report("london/0").reloads.accepted > 0);
    let present = fs::read(fleet.shared("fleet.key")).unwrap();
    let registrar = Registrar::with(&fleet, "");
    let joins = [old, present].map(|secret| {
        fs::write(fleet.shared("fleet.key"), secret).unwrap();
        fleet.attempt(&format!("{} --out new {} paris", registrar.1, ipv4())).status.success()
    });
    assert_eq!(joins, [false, true]);
}

/// Each copy is restored by itself, and gets a new date.
#[test]
fn an_old_list_of_hosts_undoes_no_confirmed_change() {
    let fleet = start(&["london"]);
    let hosts = fleet.folder.path().join("hosts");
    let add_a_line = || {
        edit_hosts(&fleet, |hosts| format!("{hosts}{} rome\n", ipv4()));
        fleet.run("fleet hosts");
        fleet.run("publish");
    };
    let join = || {
        let registrar = Registrar::with(&fleet, "");
        fleet.run(&format!("{} --out new {} paris", registrar.1, ipv4()));
    };
    for change in [&add_a_line as &dyn Fn(), &join] {
        let old = fs::read(&hosts).unwrap();
        change();
        let (present, names) = (fs::read(&hosts).unwrap(), fleet.names());
        fs::write(&hosts, old).unwrap();
        let said = fleet.attempt("fleet hosts");
        assert!(
            String::from_utf8_lossy(&said.stderr).contains("is older than") && fleet.names() == names,
            "{said:?}"
        );
        fs::write(&hosts, present).unwrap();
        fleet.run("fleet hosts");
    }
}

#[test]
fn the_status_shows_a_relay_that_has_missed_a_rotation() {
    let mut fleet = Deployment::plan(&["london", "paris", "rome"], ipv4, "");
    rotate(&fleet, "fleet.key", &["london/0", "paris/0"]);
    fleet.start();
    eventually("it shows", || {
        let said = String::from_utf8(fleet.attempt("status").stdout).unwrap();
        said.contains("3 of 3") && said.find("its fleet.key is not") > said.find("rome/0")
    });
}

#[test]
fn the_status_has_the_relays_that_the_file_lacks() {
    let fleet = start(&["london"]);
    copy_the_folder(&fleet, "old");
    edit_hosts(&fleet, |hosts| format!("{hosts}{} rome\n", ipv4()));
    fleet.run("fleet hosts");
    fleet.run("publish");
    let status = || fleet.attempt("status --directory old/directory.toml");
    eventually("it has them", || String::from_utf8(status().stdout).unwrap().contains("rome/0"));
    assert!(!status().status.success());
    let said = fleet.attempt("status rome --directory old/directory.toml");
    assert!(String::from_utf8_lossy(&said.stdout).contains("rome/0"), "{said:?}");

    // No token is sent to a URL that nothing vouches for.
    fs::remove_file(fleet.shared("../old/publisher.pub")).unwrap();
    let said = status();
    assert!(!said.status.success() && !String::from_utf8(said.stdout).unwrap().contains("rome/0"));
}

#[test]
fn the_status_shows_a_relay_that_still_takes_an_old_secret() {
    let mut fleet = Deployment::plan(&["london", "paris", "rome"], ipv4, "");
    fs::write(fleet.file("rome/0", "old.key"), String::from(secrets::random())).unwrap();
    let (config, files) = (fleet.file("rome/0", "relay.toml"), "fleet_secret_files = [");
    let text = fs::read_to_string(&config).unwrap().replace(files, &format!("{files}\"old.key\", "));
    fs::write(config, text).unwrap();
    fleet.start();
    eventually("it shows", || {
        let said = String::from_utf8(fleet.attempt("status").stdout).unwrap();
        said.contains("3 of 3") && said.find("its fleet.key is not") > said.find("rome/0")
    });
}

/// Listens at `address`, as a host's next owner might, and counts the requests that bear a token.
fn count_tokens(address: &str) -> Arc<AtomicUsize> {
    let (server, tokens) = (tiny_http::Server::http(address).unwrap(), Arc::new(AtomicUsize::new(0)));
    let counter = tokens.clone();
    std::thread::spawn(move || {
        for request in server.incoming_requests() {
            counter.fetch_add(
                request.headers().iter().filter(|it| it.field.equiv("authorization")).count(),
                SeqCst,
            );
            request.respond(tiny_http::Response::empty(304)).ok();
        }
    });
    tokens
}

/// The relay may have left the old URL, and a thief of the publisher's key may have published the new one.
#[test]
fn no_token_goes_to_a_url_that_has_changed_until_the_directory_is_fetched() {
    let mut fleet = Deployment::plan(&["london", "paris", "rome"], ipv4, "--open-admin");
    fleet.start();
    copy_the_folder(&fleet, "old");
    let (old, new) = (fleet.url("rome/0"), format!("http://{}:9400", ipv4().ip()));
    fleet.stop("rome/0", SIGKILL);
    crate::amending::edit(&fleet, &old, &new);
    fleet.run("publish");
    let tokens = [old, new].map(|url| count_tokens(url.trim_start_matches("http://")));
    for command in ["status", "route rome london", "trace call", "deny --user eve --wait"] {
        let said = fleet.attempt(&format!("{command} --directory old/directory.toml"));
        assert!(
            String::from_utf8_lossy(&said.stderr).contains("rome/0: the fleet's directory gives it"),
            "{said:?}"
        );
    }
    fs::remove_file(fleet.shared("../old/publisher.pub")).unwrap();
    fleet.attempt("status --directory old/directory.toml");
    assert_eq!(tokens.each_ref().map(|it| it.load(SeqCst)), [0, 0]);
    fleet.attempt("status");
    assert_eq!(tokens.map(|it| it.load(SeqCst)), [0, 1]);
}

/// The listed URLs are out of reach, and the tunnel's relay wants a token.
#[test]
fn a_wait_through_a_tunnel_goes_by_the_votes() {
    let mut fleet = Deployment::plan(&["london", "paris", "rome"], ipv4, "--open-admin");
    fleet.start();
    let (tunnel, mut listing) = (fleet.url("london/0"), fleet.listing());
    listing.admin.values_mut().for_each(|url| *url = format!("http://{}:9400", ipv4().ip()));
    listing.write(&fleet.shared("directory.toml")).unwrap();
    assert!(fleet.run(&format!("publish --wait --to {tunnel}")).contains("in force at 3 of 3"));
}

#[test]
fn an_old_folder_writes_no_former_secret_for_a_new_host() {
    let mut fleet = Deployment::plan(&["london"], ipv4, "");
    let former = fs::read(fleet.shared("fleet.key")).unwrap();
    rotate(&fleet, "fleet.key", &["london/0"]);
    fleet.start();
    fs::write(fleet.shared("fleet.key"), former).unwrap();
    edit_hosts(&fleet, |hosts| format!("{hosts}{} oslo\n", ipv4()));
    let said = String::from_utf8(fleet.attempt("fleet hosts").stderr).unwrap();
    assert!(said.contains("not the secret") && !fleet.shared("oslo-0").exists(), "{said}");
}

/// An ephemeral relay has neither a folder nor a line by which to know its name.
#[test]
fn a_relay_that_is_taken_out_by_hand_leaves_its_name_to_no_new_host() {
    for can_ask in [true, false] {
        let fleet = start(&["london"]);
        let registrar = Registrar::with(&fleet, "");
        fleet.run(&format!("{} --ephemeral --out new {} london", registrar.1, ipv4()));
        drop(registrar);
        let mut listing = fleet.listing();
        let id = listing.relay("london/1").unwrap();
        listing.directory.sites.get_mut(&id.site).unwrap().relays.remove(&id.index);
        listing.write(&fleet.shared("directory.toml")).unwrap();
        edit_hosts(&fleet, |hosts| format!("{hosts}{} london\n", ipv4()));
        fleet.signal("london/0", if can_ask { SIGCONT } else { SIGSTOP });
        fleet.run("fleet hosts");
        fleet.signal("london/0", SIGCONT);
        let said = fleet.attempt("publish");
        assert_eq!(fleet.names()[1], if can_ask { "london/2" } else { "london/1" });
        assert_eq!(
            (said.status.success(), String::from_utf8_lossy(&said.stderr).contains("admin token")),
            (can_ask, !can_ask)
        );
    }
}

/// Rome's number goes to a host that does not run yet, and the former one runs on. Paris is down, so London is alone.
#[test]
fn a_former_host_casts_no_vote_for_the_relay_that_has_its_number() {
    let mut fleet = start(&["london", "paris", "rome"]);
    copy_the_folder(&fleet, "old");
    let (mut listing, address, keys) = (fleet.listing(), ipv4(), wire::Identity::new(&secrets::random()));
    let id = listing.relay("rome/0").unwrap();
    let rome = listing.directory.sites.get_mut(&id.site).unwrap().relays.get_mut(&0).unwrap();
    *rome = wire::Member { generation: 1, ..wire::Member::new(address, &keys, rome.rate) };
    listing.admin.insert(id, format!("http://{}:9400", address.ip()));
    listing.write(&fleet.shared("directory.toml")).unwrap();
    let next = operator::publish::sign(&fleet.shared("directory.toml"), None).unwrap().file();
    fleet.admin("london/0").publish(&next).unwrap().unwrap();
    eventually("it is in force", || in_force(&fleet, "paris/0") == next);
    fleet.stop("paris/0", SIGKILL);
    let said = fleet.attempt("deny --user eve --directory old/directory.toml");
    assert!(String::from_utf8_lossy(&said.stderr).contains("1 of 3 voters answer"), "{said:?}");
}
