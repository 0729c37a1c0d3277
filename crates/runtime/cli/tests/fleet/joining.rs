//! Hosts that make their own keys, and join with one command.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};

use nix::sys::signal::Signal::SIGKILL;

use crate::confirming::{edit_hosts, hosts, start};
use crate::conversation::Conversation;
use crate::deployment::{Deployment, eventually, ipv4};
use crate::overruling::{add_a_publisher, believe};

/// A running `meshline enrol`, and the arguments of the command that it printed.
pub struct Registrar(pub Child, pub String);

impl Registrar {
    fn start(fleet: &Deployment) -> Self {
        Self::with(fleet, "--open-admin")
    }

    pub fn with(fleet: &Deployment, options: &str) -> Self {
        Self::at(fleet, &format!("hosts {options}"))
    }

    pub fn at(fleet: &Deployment, arguments: &str) -> Self {
        Self::spawn(&mut fleet.command(&format!("enrol {arguments} --listen 127.0.0.1:0")))
    }

    pub fn spawn(command: &mut Command) -> Self {
        let (mut child, mut line) = (command.stdout(Stdio::piped()).spawn().unwrap(), String::new());
        BufReader::new(child.stdout.take().unwrap()).read_line(&mut line).unwrap();
        Self(child, line.trim().strip_prefix("meshline ").unwrap().into())
    }
}

impl Drop for Registrar {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

fn holds(path: &Path, secret: &str) -> bool {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().any(|entry| holds(&entry.path(), secret)),
        Err(_) => fs::read_to_string(path).is_ok_and(|text| text.contains(secret.trim())),
    }
}

#[test]
fn a_fleet_grows_from_nothing_and_no_private_key_leaves_its_host() {
    let mut fleet = Deployment::empty();
    let registrar = Registrar::start(&fleet);
    let join = |fleet: &mut Deployment, name: &str, line: &str| {
        let home = fleet.move_home(name);
        assert_eq!(fleet.run(&format!("{} --out {} {line}", registrar.1, home.display())).trim(), name);
        let key = fs::read_to_string(home.join("relay.key")).unwrap();
        assert!(
            holds(&home, &key) && !holds(&fleet.shared(""), &key) && !holds(&fleet.shared("../hosts"), &key)
        );
        for secret in ["publisher.key", "issuer.key", "admin.key"] {
            assert!(!holds(&home, &fs::read_to_string(fleet.shared(secret)).unwrap()), "{secret}");
        }
        fleet.start();
    };
    let rome = format!("{} rome mbps=250", ipv4());
    join(&mut fleet, "london/0", &format!("{} london", ipv4()));
    join(&mut fleet, "paris/0", &format!("{} paris", ipv4()));
    let call = Conversation::start(fleet.mint("london", "paris"));
    join(&mut fleet, "rome/0", &rome);
    assert_eq!(Conversation::start(fleet.mint("rome", "london")).finish().lost, 0);

    // Rome loses its disk, key and all.
    fleet.stop("rome/0", SIGKILL);
    fs::remove_dir_all(fleet.file("rome/0", "")).unwrap();
    let before = fleet.listing();
    let wrong_token = format!("{}={}", registrar.1.split_once('=').unwrap().0, "A".repeat(43));
    let mistakes = [
        (&registrar.1, rome.clone(), "other keys"),
        (&registrar.1, format!("{} rome store=0", ipv4()), "not a relay's line"),
        (&registrar.1, format!("{} rome mbps=fast", ipv4()), "mbps=fast"),
        (&wrong_token, format!("{} rome", ipv4()), "403"),
    ];
    for (command, line, reason) in mistakes {
        let said =
            String::from_utf8(fleet.attempt(&format!("{command} --out stranger {line}")).stderr).unwrap();
        assert!(said.contains(reason) && fleet.listing() == before, "{said}");
    }
    join(&mut fleet, "rome/0", &format!("--replace {rome}"));
    assert_eq!(Conversation::start(fleet.mint("rome", "paris")).finish().lost, 0);
    fleet.run("status");
    assert_eq!(call.finish().lost, 0);
}

#[test]
fn an_old_folder_that_gives_the_only_relay_a_new_key_undoes_no_denial() {
    let mut fleet = Deployment::plan(&["london"], ipv4, "--open-admin");
    fleet.leave_home();
    let home = fleet.file("london/0", "");
    fleet.start();
    let old = fs::read_to_string(fleet.shared("directory.toml")).unwrap();
    fleet.run("deny --user eve");
    let newest = fs::read_to_string(fleet.shared("directory.toml")).unwrap();
    fs::write(fleet.shared("directory.toml"), old).unwrap();

    fleet.stop("london/0", SIGKILL);
    fs::remove_file(home.join("relay.key")).unwrap();
    let (registrar, line) = (Registrar::start(&fleet), hosts(&fleet));
    let join = format!("{} --replace --out {} {line}", registrar.1, home.display());
    assert!(!fleet.attempt(&join).status.success(), "a directory without the denial was confirmed");
    fleet.spawn("london/0");
    eventually("it runs", || fleet.admin("london/0").status().is_ok());
    assert!(!fleet.attempt("publish").status.success(), "it undid a denial");

    fs::write(fleet.shared("directory.toml"), newest).unwrap();
    fleet.run("fleet hosts");
    fleet.run("publish");
    fleet.wait_until_ready();
    assert_eq!(["eve", "ada"].map(|user| fleet.admits("london/0", user)), [false, true]);
}

/// Passes connections on to `to`. Returns its address, and what clients have sent.
fn eavesdrop(to: &str) -> (String, Arc<Mutex<Vec<u8>>>) {
    let (listener, heard) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<Mutex<Vec<u8>>>::default());
    let (address, to, recording) = (listener.local_addr().unwrap().to_string(), to.to_owned(), heard.clone());
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let (mut server, mut part) = (TcpStream::connect(&to).unwrap(), [0; 4_096]);
            let (mut from, mut back) = (server.try_clone().unwrap(), client.try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut from, &mut back));
            while let Ok(length @ 1..) = client.read(&mut part) {
                recording.lock().unwrap().extend(&part[..length]);
                server.write_all(&part[..length]).unwrap();
            }
        }
    });
    (address, heard)
}

#[test]
fn a_recorded_join_lists_no_host_again() {
    let fleet = Deployment::empty();
    fs::write(fleet.folder.path().join("token"), String::from(daemon::secrets::random())).unwrap();
    let enrol = || {
        let mut command = fleet.command("enrol hosts --listen 127.0.0.1:0 --token-file token");
        let (mut child, mut line) = (command.stdout(Stdio::piped()).spawn().unwrap(), String::new());
        BufReader::new(child.stdout.take().unwrap()).read_line(&mut line).unwrap();
        Registrar(child, line.split(' ').nth(2).unwrap().replace("http://", ""))
    };
    let (first, list) = (enrol(), fleet.folder.path().join("hosts"));
    let (tap, heard) = eavesdrop(&first.1);
    let token = fs::read_to_string(fleet.folder.path().join("token")).unwrap();
    fleet.run(&format!("join http://{} --token={token} --out first {} london", first.1, ipv4()));
    let (before, line) = (fs::read_to_string(&list).unwrap(), format!("--out second {} paris", ipv4()));
    // No relay runs to confirm the directory, so the exit status says nothing.
    let join = |arguments: String| assert_eq!(fleet.attempt(&arguments).stdout, b"paris/0\n");
    join(format!("join http://{tap} --token={token} {line}"));
    let heard = heard.lock().unwrap().clone();
    let request = &heard[heard.windows(9).position(|it| it == b"POST /v1/").unwrap()..];

    // The host is taken off the list. Neither this registrar nor the next takes it back.
    fs::write(&list, &before).unwrap();
    for registrar in [&first, &enrol()] {
        let (mut stream, mut status) = (TcpStream::connect(&registrar.1).unwrap(), [0; 12]);
        stream.write_all(request).and_then(|()| stream.read_exact(&mut status)).unwrap();
        assert_eq!(String::from_utf8_lossy(&status), "HTTP/1.1 403");
        assert_eq!(fs::read_to_string(&list).unwrap(), before);
    }
    join(format!("join http://{} --token-file token {line}", first.1));
}

#[test]
fn a_host_that_replaces_another_is_given_no_key_that_has_since_been_changed() {
    let fleet = Deployment::plan(&["london"], ipv4, "--open-admin --turn");
    let [_, admin, metrics, turn] =
        ["publisher.key", "admin.key", "metrics.key", "turn.secret"].map(|name| {
            fs::remove_file(fleet.shared(name)).unwrap();
            daemon::secrets::create(&fleet.shared(name)).unwrap()
        });
    let line = hosts(&fleet);
    let registrar = Registrar::start(&fleet);
    // No relay runs to confirm the directory, so the exit status says nothing.
    assert_eq!(fleet.attempt(&format!("{} --replace --out new {line}", registrar.1)).stdout, b"london/0\n");

    let home = fleet.folder.path().join("new");
    let settings = daemon::Settings::load(&home.join("relay.toml")).unwrap();
    assert_eq!(settings.config.publishers.len(), 1);
    assert_eq!(settings.admin_token, Some(daemon::admin::token_of(&admin, "london/0")));
    assert_eq!(settings.metrics_token, Some(metrics));
    assert_eq!(daemon::secrets::read(&home.join("turn.secret")).unwrap(), turn);
}

#[test]
fn a_token_that_has_been_replaced_or_deleted_lets_nobody_join() {
    let fleet = start(&["london"]);
    ["old.key", "new.key"].iter().for_each(|it| _ = daemon::secrets::create(&fleet.shared(it)).unwrap());
    fs::copy(fleet.shared("old.key"), fleet.shared("join.key")).unwrap();
    let registrar = Registrar::with(&fleet, "--token-file fleet/join.key");
    let joins = |token: &str| {
        let (url, address) = (registrar.1.split(' ').nth(1).unwrap(), ipv4());
        let command = format!("join {url} --token-file fleet/{token} --out {address} {address} paris");
        fleet.attempt(&command).status.success()
    };
    fs::copy(fleet.shared("new.key"), fleet.shared("join.key")).unwrap();
    assert_eq!(["old.key", "new.key"].map(joins), [false, true]);
    fs::remove_file(fleet.shared("join.key")).unwrap();
    assert_eq!(["old.key", "new.key"].map(joins), [false, false]);
}

#[test]
fn a_new_host_believes_the_next_publisher_but_no_former_one_and_none_that_one_voter_names() {
    let (fleet, relays) = (start(&["london", "paris", "rome"]), ["london/0", "paris/0", "rome/0"]);
    let publishers =
        |home: &str| daemon::Config::read(&fleet.shared(home).join("relay.toml")).unwrap().publishers;
    let (old, new) = (publishers("london-0")[0], add_a_publisher(&fleet, &relays));
    believe(&fleet, &["rome/0"], |keys| {
        keys.push(wire::Identity::new(&daemon::secrets::random()).signing_key())
    });
    let registrar = Registrar::with(&fleet, "");
    let join = format!("{} --ephemeral --out new {} paris", registrar.1, ipv4());
    fleet.run(&join);
    edit_hosts(&fleet, |hosts| format!("{hosts}{} oslo\n", ipv4()));
    fleet.run("fleet hosts");
    assert_eq!(["../new", "oslo-0"].map(publishers), [[old, new]; 2]);

    fs::rename(fleet.shared("next.key"), fleet.shared("publisher.key")).unwrap();
    fleet.run("publish");
    fleet.run(&join);
    assert_eq!(publishers("../new"), [new]);
}
