//! Hosts that come and go with nobody at the keyboard, under calls.
//!
//! `MESHLINE_HOSTS=1000` has so many pass through one site.

use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use directory::Head;
use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP, SIGTERM};

use crate::confirming::{hosts, in_force, start};
use crate::conversation::Conversation;
use crate::deployment::{Deployment, PATIENCE, eventually, ipv4, succeed};
use crate::joining::Registrar;

/// Places one new call after another, each of which must be admitted without a refusal.
struct Dialler(Arc<AtomicBool>, JoinHandle<(usize, Duration)>);

impl Dialler {
    fn start(fleet: &Deployment, from: &str, to: &str) -> Self {
        let mut mint = fleet.command(&format!("mint --from {from} --to {to} c.json d.json"));
        let (files, is_over) =
            (["c.json", "d.json"].map(|it| fleet.folder.path().join(it)), Arc::<AtomicBool>::default());
        let seen = is_over.clone();
        let dial = move || {
            let (mut calls, mut slowest) = (0, Duration::ZERO);
            while !seen.load(Relaxed) {
                succeed(&mut mint);
                let join =
                    |file| sdk::Call::join(&sdk::read_credential(file).unwrap(), Default::default()).unwrap();
                let (began, parties) = (Instant::now(), files.each_ref().map(join));
                for party in &parties {
                    let mut events = std::iter::from_fn(|| party.next_event(Some(PATIENCE)));
                    let verdict =
                        events.find(|it| matches!(it, sdk::Event::Admitted(_) | sdk::Event::Refused(_)));
                    assert!(matches!(verdict, Some(sdk::Event::Admitted(_))), "call {calls}: {verdict:?}");
                }
                (calls, slowest) = (calls + 1, slowest.max(began.elapsed()));
                parties.iter().for_each(sdk::Call::hang_up);
                thread::sleep(Duration::from_millis(200));
            }
            (calls, slowest)
        };
        Self(is_over, thread::spawn(dial))
    }

    fn finish(self) {
        self.0.store(true, Relaxed);
        let (calls, slowest) = self.1.join().unwrap();
        println!("{calls} new calls were admitted, the slowest in {slowest:?}");
        assert!(calls > 0);
    }
}

/// Has a host join at each of `sites`, all at once, and returns their relays' names.
pub fn join_all(fleet: &mut Deployment, registrar: &Registrar, options: &str, sites: &[&str]) -> Vec<String> {
    let begin = |site| {
        let address = ipv4();
        let mut command =
            fleet.command(&format!("{} {options} --out {address} {address} {site}", registrar.1));
        (address, command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap())
    };
    let mut names = Vec::new();
    for (address, child) in Vec::from_iter(sites.iter().map(begin)) {
        let said = child.wait_with_output().unwrap();
        assert!(said.status.success(), "{said:?}");
        let name = String::from_utf8(said.stdout).unwrap().trim().to_owned();
        let home = fleet.move_home(&name);
        fs::remove_dir_all(&home).ok();
        fs::create_dir_all(&home)
            .and_then(|()| fs::rename(fleet.folder.path().join(address.to_string()), home))
            .unwrap();
        names.push(name);
    }
    names
}

fn terminate(fleet: &mut Deployment, relays: &[String]) {
    relays.iter().for_each(|relay| fleet.signal(relay, SIGTERM));
    assert!(relays.iter().all(|relay| fleet.stop(relay, SIGCONT)));
}

/// Records that each of `site`'s numbers from the `first` on has had a relay.
pub fn use_up_numbers(fleet: &Deployment, site: &str, first: u8) {
    let (id, path) = (fleet.listing().site(site).unwrap().0, fleet.shared("directory.toml"));
    let line = |number| {
        format!(
            "# fleet.removed.\"{site}/{number}\".{:016x} = {id}\n",
            wire::mix(id.into(), u64::from(number))
        )
    };
    let lines: String = (first..=u8::MAX).map(line).collect();
    fs::write(&path, fs::read_to_string(&path).unwrap() + &lines).unwrap();
    fleet.run("publish");
}

fn serial(fleet: &Deployment) -> u64 {
    Head::split(&fs::read_to_string(fleet.shared("directory.toml")).unwrap()).0.unwrap().version.serial
}

/// Those of the operator's file, unless one set of them is replacing another.
fn voters(fleet: &Deployment) -> Option<Vec<String>> {
    let file = fs::read_to_string(fleet.shared("directory.toml")).unwrap();
    let others = file.lines().find_map(|line| line.strip_prefix("# non-voters ")).unwrap_or_default();
    let voters = fleet.names().into_iter().filter(|name| !others.split(' ').any(|it| it == name));
    (!file.contains("# former-voters")).then(|| voters.collect())
}

fn refuses_the_key_in(fleet: &Deployment, registrar: &Registrar, key: &str) -> bool {
    let (address, home): (SocketAddr, PathBuf) = (ipv4(), fleet.folder.path().join("returner"));
    fs::create_dir_all(&home).and_then(|()| fs::write(home.join("relay.key"), key)).unwrap();
    let said = fleet.attempt(&format!("{} --out returner {address} paris", registrar.1));
    String::from_utf8(said.stderr).unwrap().contains("has been removed")
}

fn assert_unbroken(calls: impl IntoIterator<Item = Conversation>) {
    for outcome in calls.into_iter().map(Conversation::finish) {
        println!("{outcome:?}");
        assert!(outcome.longest_gap < Duration::from_secs(1), "{outcome:?}");
    }
}

#[test]
fn calls_go_on_and_begin_though_all_the_edges_in_their_credentials_are_stopped() {
    let sites = ["london", "paris", "rome"].repeat(2);
    let mut fleet = start(&sites);
    let registrar = Registrar::with(&fleet, "");
    let new = join_all(&mut fleet, &registrar, "", &sites.repeat(2));
    fleet.start();
    fleet.run("publish");
    let is_doomed = |it: &sdk::Credential| it.edges.iter().all(|it| new.contains(&it.name));
    let mut pairs = std::iter::repeat_with(|| fleet.mint("london", "paris")).take(2_000);
    let [earlier, later] = [(); 2].map(|()| pairs.find(|pair| pair.iter().any(is_doomed)).unwrap());
    // An admitted call needs no spares.
    let call = Conversation::start(earlier.map(|it| sdk::Credential { spares: Vec::new(), ..it }));
    terminate(&mut fleet, &new);
    assert_unbroken([Conversation::start(later), call]);
}

/// Hosts that are not ephemeral stay listed. They get no votes that the fleet would miss.
#[test]
fn a_fleet_trebles_and_shrinks_back() {
    for (options, each) in [("--ephemeral", 1), ("", 2)] {
        let sites = ["london", "paris", "rome"].repeat(each);
        let mut fleet = start(&sites);
        let (registrar, before) = (Registrar::with(&fleet, ""), (fleet.names(), hosts(&fleet)));
        let (first, dialler) =
            (Conversation::start(fleet.mint("london", "rome")), Dialler::start(&fleet, "paris", "rome"));
        let new = join_all(&mut fleet, &registrar, options, &sites.repeat(2));
        fleet.start();
        fleet.run("publish");
        let later = [(); 3].map(|()| Conversation::start(fleet.mint("london", "paris")));
        terminate(&mut fleet, &new);
        fleet.run("deny --user eve");
        assert!(
            !fleet.admits("rome/0", "eve")
                && (options.is_empty() || (fleet.names(), hosts(&fleet)) == before)
        );
        assert_unbroken(later.into_iter().chain([first]));
        dialler.finish();
    }
}

#[test]
fn hosts_pass_through_a_site_and_use_its_numbers_again() {
    const WAVE: usize = 10;
    let count = std::env::var("MESHLINE_HOSTS").map_or(2 * WAVE, |it| it.parse().unwrap());
    let mut fleet = Deployment::plan(&["london", "paris", "rome"], ipv4, "--open-admin");
    fleet.leave_home();
    fleet.start();
    if count < 256 {
        use_up_numbers(&fleet, "paris", 1 + WAVE as u8);
    }
    let registrar = Registrar::with(&fleet, "");
    let (first, dialler) =
        (Conversation::start(fleet.mint("paris", "london")), Dialler::start(&fleet, "paris", "rome"));
    let (mut names, mut tokens, mut keys) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
    for _ in 0..count / WAVE {
        let wave = join_all(&mut fleet, &registrar, "--ephemeral", &["paris"; WAVE]);
        fleet.start();
        let call = Conversation::start(fleet.mint("paris", "london"));
        for name in &wave {
            assert_eq!(fleet.report(name).status.name, *name);
            assert!(
                tokens.insert(fs::read(fleet.file(name, "admin.key")).unwrap()),
                "a former host knows this token"
            );
            keys.push(fs::read_to_string(fleet.file(name, "relay.key")).unwrap());
        }
        terminate(&mut fleet, &wave);
        assert_eq!(fleet.names().len(), 3);
        assert_unbroken([call]);
        names.extend(wave);
    }
    assert_unbroken([first]);
    dialler.finish();
    assert!(names.len() < count && keys.iter().all(|key| refuses_the_key_in(&fleet, &registrar, key)));
}

#[test]
fn sixty_joins_at_once_take_few_changes_and_a_bad_one_holds_up_none() {
    let mut fleet = start(&["london", "paris", "rome"]);
    let (registrar, before, began) = (Registrar::with(&fleet, ""), serial(&fleet), Instant::now());
    let mut bad = fleet.command(&format!("{} --out bad 127.0.0.1:65535 paris lanes=2", registrar.1));
    let bad = thread::spawn(move || (0..5).all(|_| !bad.output().unwrap().status.success()));
    let names = join_all(&mut fleet, &registrar, "", &["paris"; 60]);
    println!("sixty joins took {:?}, and {} changes", began.elapsed(), serial(&fleet) - before);
    assert!(bad.join().unwrap() && serial(&fleet) - before <= 20);
    assert_eq!(
        (BTreeSet::from_iter(names).len(), fleet.names().len(), hosts(&fleet).lines().count()),
        (60, 63, 63)
    );
}

#[test]
fn silent_voters_are_replaced_so_that_a_fleet_outlives_most_of_its_first_ones() {
    let mut fleet = start(&["london"; 9]);
    let _registrar = Registrar::with(&fleet, "");
    let mut first = voters(&fleet).unwrap();
    assert_eq!((first.len(), fleet.run("status").matches("voter").count()), (5, 5));
    first.retain(|it| it != "london/0");
    for pair in first[..4].chunks(2) {
        pair.iter().for_each(|relay| _ = fleet.stop(relay, SIGKILL));
        eventually("they are replaced", || {
            voters(&fleet).is_some_and(|now| pair.iter().all(|it| !now.contains(it)))
        });
    }
    fleet.run("deny --user eve");
    assert_eq!(["eve", "ada"].map(|user| fleet.admits("london/0", user)), [false, true]);
}

/// Four of the five voters are ephemeral, since there are no others.
#[test]
fn most_voters_can_leave_at_once() {
    let mut fleet = start(&["london"]);
    let registrar = Registrar::with(&fleet, "");
    let new = join_all(&mut fleet, &registrar, "--ephemeral", &["paris", "rome"].repeat(3));
    fleet.start();
    eventually("they vote", || voters(&fleet).is_some_and(|it| it.len() == 5));
    let dialler = Dialler::start(&fleet, "london", "london");
    terminate(&mut fleet, &new);
    assert_eq!((fleet.names(), voters(&fleet)), (vec!["london/0".into()], Some(vec!["london/0".into()])));
    // A site that has no relays left is served by its neighbours.
    assert_unbroken([Conversation::start_alone(fleet.mint("paris", "london"))]);
    dialler.finish();
}

#[test]
fn an_ephemeral_relay_that_is_silent_is_taken_out_and_its_host_can_join_again() {
    let mut fleet = start(&["london", "london", "paris"]);
    let registrar = Registrar::with(&fleet, "--forget-after 6");
    let new = join_all(&mut fleet, &registrar, "--ephemeral", &["paris"; 3]);
    fleet.start();
    let address =
        |name| fleet.listing().directory.member(fleet.listing().relay(name).unwrap()).unwrap().address;
    let [paused, dead] = [&new[0], &new[1]].map(|name| address(name));
    fleet.signal(&new[0], SIGSTOP);
    fleet.stop(&new[1], SIGKILL);
    fleet.stop("london/1", SIGKILL);
    // The next host gets the dead one's address.
    let successor = fleet.run(&format!("{} --ephemeral --out successor {dead} paris", registrar.1));
    assert!(successor.trim() == "paris/4" && !fleet.names().contains(&new[1]));
    eventually("they are taken out", || fleet.names() == ["london/0", "london/1", "paris/0", &new[2]]);

    let (home, key) =
        (fleet.file(&new[0], ""), fs::read_to_string(fleet.file(&new[0], "relay.key")).unwrap());
    fleet.signal(&new[0], SIGCONT);
    assert!(!fleet.wait(&new[0]) && refuses_the_key_in(&fleet, &registrar, &key));
    assert_eq!(
        fleet.run(&format!("{} --ephemeral --out {} {paused} paris", registrar.1, home.display())).trim(),
        "paris/5"
    );
}

#[test]
fn a_listed_host_that_changes_its_mind_about_being_ephemeral_is_refused() {
    let fleet = start(&["london", "paris", "rome"]);
    let registrar = Registrar::with(&fleet, "");
    for (first, then) in [("--ephemeral", ""), ("", "--ephemeral")] {
        let address = ipv4();
        let join = |flag| format!("{} {flag} --out {address} {address} paris", registrar.1);
        let (name, again) = (fleet.run(&join(first)), fleet.attempt(&join(then)));
        let said = String::from_utf8_lossy(&again.stderr);
        assert!(!again.status.success() && said.contains("--ephemeral"), "{said}");
        assert_eq!(fleet.run(&join(first)), name);
    }
}

#[test]
fn a_host_leaves_by_its_own_key_and_by_no_other() {
    let fleet = start(&["london", "paris", "rome"]);
    let registrar = Registrar::with(&fleet, "");
    let url = registrar.1.split(' ').nth(1).unwrap();
    let leave =
        |relay| fleet.attempt(&format!("leave {url} --config {}", fleet.file(relay, "relay.toml").display()));
    let rome =
        fleet.listing().directory.member(fleet.listing().relay("rome/0").unwrap()).unwrap().exchange_key;
    let challenge = ureq::get(format!("{url}/v1/join"))
        .config()
        .proxy(None)
        .build()
        .call()
        .unwrap()
        .into_body()
        .read_to_vec()
        .unwrap();
    let forgery =
        serde_json::json!({ "key": rome, "challenge": challenge, "signature": vec![0; 64] }).to_string();
    let answer = ureq::post(format!("{url}/v1/leave")).config().proxy(None).build().send(forgery);
    assert!(matches!(answer, Err(ureq::Error::StatusCode(403))));
    leave("london/0");
    assert!(
        String::from_utf8(leave("london/0").stderr).unwrap().contains("last proxy")
            && fleet.names().len() == 3
    );

    fleet.run("drain --relay rome/0");
    assert!(leave("rome/0").status.success() && leave("rome/0").status.success());
    assert!(!in_force(&fleet, "london/0").contains("drained") && !hosts(&fleet).contains("rome"));
    fleet.run("fleet hosts");
    assert_eq!(fleet.names(), ["london/0", "paris/0"]);
}

#[test]
fn a_departure_that_fails_leaves_nothing_to_be_published_later() {
    let mut fleet = start(&["london", "paris", "rome"]);
    let registrar = Registrar::with(&fleet, "");
    let (url, config) = (registrar.1.split(' ').nth(1).unwrap(), fleet.file("rome/0", "relay.toml"));
    fleet.names().iter().for_each(|name| _ = fleet.stop(name, SIGKILL));
    let output = fleet.attempt(&format!("leave {url} --config {}", config.display()));
    assert!(String::from_utf8(output.stderr).unwrap().contains("NOT confirmed"));
    assert!(fleet.names().len() == 3 && hosts(&fleet).contains("rome"));
    fleet.start();
    fleet.run("publish --wait");
    assert!(fleet.report("rome/0").status.ready);
}

#[test]
fn a_departure_that_fails_after_the_votes_is_completed_by_the_next_publish() {
    let fleet = start(&["london", "paris", "rome"]);
    let registrar = Registrar::with(&fleet, "");
    let (url, config) = (registrar.1.split(' ').nth(1).unwrap(), fleet.file("rome/0", "relay.toml"));
    fleet.names().iter().for_each(|name| fs::create_dir(fleet.file(name, "directory.toml.new")).unwrap());
    assert!(!fleet.attempt(&format!("leave {url} --config {}", config.display())).status.success());
    fleet.names().iter().for_each(|name| fs::remove_dir(fleet.file(name, "directory.toml.new")).unwrap());
    fleet.run("publish");
    assert!(fleet.listing().relay("rome/0").is_err());
}
