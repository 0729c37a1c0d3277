//! Commands that are run from a folder which has missed a colleague's changes.

use std::fs;

use daemon::secrets;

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

#[test]
#[should_panic(expected = "it has the present secret")]
fn known_issue_a_rotation_is_not_noticed_if_no_relay_can_be_asked() {
    let fleet = Deployment::plan(&["london"], ipv4, "");
    copy_the_folder(&fleet, "old");
    rotate(&fleet, "fleet.key", &["london/0"]);
    edit_hosts(&fleet, |hosts| format!("{hosts}{} rome\n", ipv4()));
    fleet.run("fleet hosts --out old");
    let [given, present] =
        ["../old/rome-0/fleet.key", "fleet.key"].map(|it| secrets::read(&fleet.shared(it)).unwrap());
    assert!(given == present, "it has the present secret");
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

#[test]
fn a_relay_is_asked_at_the_files_url_whatever_has_been_published() {
    let fleet = start(&["london"]);
    copy_the_folder(&fleet, "old");
    let url = fleet.url("london/0");
    crate::amending::edit(&fleet, &url, &format!("http://{}:9400", ipv4().ip()));
    fleet.run(&format!("publish --to {url}"));
    let succeeds = |it| fleet.attempt(&format!("{it} --directory old/directory.toml")).status.success();
    eventually("it is found", || succeeds("status"));
    assert!(succeeds("deny --user eve --wait"));
}
