//! `meshline relay --join`

use std::fs::{self, File};
use std::net::SocketAddr;
use std::process::Child;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::confirming::start;
use crate::conversation::Conversation;
use crate::deployment::{Deployment, eventually, ipv4};
use crate::joining::Registrar;

pub struct Container(pub Child);

impl Drop for Container {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

/// A registrar, and the start of the command that joins at it.
fn registrar(fleet: &Deployment) -> (Registrar, String) {
    let registrar = Registrar::with(fleet, "");
    let (url, token) = registrar.1.strip_prefix("join ").unwrap().split_once(" --token=").unwrap();
    fs::write(fleet.folder.path().join("token"), token).unwrap();
    let command = format!("relay --join {url} --token-file token --dir container --site oslo");
    (registrar, command)
}

#[test]
fn a_relay_joins_by_itself_returns_from_a_crash_without_the_registrar_and_leaves() {
    let fleet = start(&["london", "paris", "rome"]);
    let (registrar, command) = registrar(&fleet);
    let (command, log) =
        (format!("{command} --address {} mbps=250", ipv4()), fleet.folder.path().join("log"));
    let run = |words: &str| {
        let container =
            Container(fleet.command(&command).stderr(File::create(&log).unwrap()).spawn().unwrap());
        eventually(words, || fs::read_to_string(&log).unwrap().contains(words));
        let name = fleet.names().into_iter().find(|it| it.starts_with("oslo/")).unwrap();
        eventually("it is ready", || fleet.admin(&name).is_ready());
        container
    };
    let mut container = run("Joined as oslo/0.");
    Conversation::start(fleet.mint("oslo", "london")).finish();
    kill(Pid::from_raw(container.0.id() as i32), Signal::SIGTERM).unwrap();
    assert!(container.0.wait().unwrap().success() && fleet.listing().relay("oslo/0").is_err());

    drop(run("Joined as oslo/1."));
    drop(run("Joined as oslo/1."));
    drop(registrar);
    let _container = run("Going on with the last configuration.");
    Conversation::start(fleet.mint("oslo", "paris")).finish();
}

#[test]
fn a_relay_that_can_not_join_says_why_and_changes_nothing() {
    let fleet = start(&["london"]);
    let ((registrar, command), before) = (registrar(&fleet), fleet.listing());
    let fails = |command: &str, words: &str| {
        let output = fleet.attempt(command);
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && said.contains(words) && fleet.listing() == before, "{said}");
    };
    fails(&command, "sees this host at 127.0.0.1, which is not public");
    fails(&format!("{command} --address {} mbps=fast", ipv4()), "mbps=fast");
    fails(&format!("{command} --config relay.toml"), "cannot be used with");
    fails(command.strip_suffix(" --site oslo").unwrap(), "--site");
    drop(registrar);
    fails(&format!("{command} --address {}", ipv4()), "did not answer");
}

/// Starts a container of its own at `site`, which logs to a file of that name.
fn run_at(fleet: &Deployment, command: &str, (site, address): &(&str, SocketAddr)) -> Container {
    let command = command.replace("--dir container --site oslo", &format!("--dir {site} --site {site}"));
    let log = File::create(fleet.folder.path().join(format!("{site}.log"))).unwrap();
    Container(fleet.command(&format!("{command} --address {address}")).stderr(log).spawn().unwrap())
}

fn wait_for_words(fleet: &Deployment, site: &str, words: &str) {
    let log = fleet.folder.path().join(format!("{site}.log"));
    eventually(words, || fs::read_to_string(&log).unwrap().contains(words));
}

#[test]
fn voters_that_crash_together_start_again_though_no_join_can_be_confirmed_without_them() {
    let fleet = start(&["london"]);
    let ((_registrar, command), hosts) = (registrar(&fleet), [("paris", ipv4()), ("rome", ipv4())]);
    let containers = hosts.each_ref().map(|it| run_at(&fleet, &command, it));
    hosts.iter().for_each(|it| wait_for_words(&fleet, it.0, "Joined as"));
    fleet.wait_until_ready();
    fleet.run("publish --wait");
    assert_eq!(fleet.run("status").matches("voter").count(), 3);
    drop(containers);

    let _containers = hosts.each_ref().map(|it| run_at(&fleet, &command, it));
    hosts.iter().for_each(|it| wait_for_words(&fleet, it.0, "started"));
    fleet.wait_until_ready();
    Conversation::start(fleet.mint("rome", "paris")).finish();
}

#[test]
fn a_relay_whose_join_was_never_confirmed_exits_with_1_until_it_is() {
    let fleet = Deployment::plan(&["london", "paris", "rome"], ipv4, "");
    let ((registrar, command), host) = (registrar(&fleet), ("oslo", ipv4()));
    let fails = |words| {
        let mut container = run_at(&fleet, &command, &host);
        eventually("it exits", || container.0.try_wait().unwrap().is_some());
        assert_eq!(container.0.wait().unwrap().code(), Some(1));
        wait_for_words(&fleet, "oslo", words);
    };
    fails("has not confirmed");
    drop(registrar);
    fails("did not answer");
}

/// Without a handler the signal would kill it here, and be lost if it were process 1.
#[test]
fn a_sigterm_during_a_join_ends_the_relay_cleanly() {
    let fleet = start(&["london"]);
    let (registrar, command) = registrar(&fleet);
    let signal = |child: &Child, signal| kill(Pid::from_raw(child.id() as i32), signal).unwrap();
    signal(&registrar.0, Signal::SIGSTOP);
    let mut container = run_at(&fleet, &command, &("oslo", ipv4()));
    eventually("it joins", || fleet.folder.path().join("oslo/relay.key").exists());
    signal(&container.0, Signal::SIGTERM);
    signal(&registrar.0, Signal::SIGCONT);
    assert!(container.0.wait().unwrap().success());
}

#[test]
fn a_listed_relay_starts_though_the_registrar_refuses_it_or_is_paused() {
    let fleet = start(&["london", "paris", "rome"]);
    let ((registrar, command), host) = (registrar(&fleet), ("oslo", ipv4()));
    let starts = |words| {
        let _container = run_at(&fleet, &command, &host);
        wait_for_words(&fleet, "oslo", words);
        eventually("it is ready", || fleet.admin("oslo/0").is_ready());
    };
    starts("Joined as oslo/0.");
    fs::remove_file(fleet.shared("fleet.key")).unwrap();
    starts("fleet.key is missing");
    kill(Pid::from_raw(registrar.0.id() as i32), Signal::SIGSTOP).unwrap();
    starts("did not answer");
}
