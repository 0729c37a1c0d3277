//! The signed directory on real processes: it spreads, bad ones are refused, and relays that missed it catch up.

use std::fs;
use std::process::Command;

use daemon::secrets;
use directory::{Head, Signed};
use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP};
use wire::Identity;

use crate::conversation::Conversation;
use crate::deployment::{Deployment, PATIENCE, eventually, ipv4, succeed};

fn file(fleet: &Deployment) -> String {
    fs::read_to_string(fleet.shared("directory.toml")).unwrap()
}

/// The fleet's directory with `more` at its end, signed by its publisher.
fn signed(fleet: &Deployment, more: &str, serial: u64) -> Signed {
    let publisher = Identity::new(&secrets::read(&fleet.shared("publisher.key")).unwrap());
    Signed::new(&format!("{}{more}", Head::split(&file(fleet)).1), serial, &publisher)
}

/// Comments that are as long as the directory of 8,400 relays, and that no two calls share.
fn bulk() -> String {
    (0..41_000).map(|_| format!("# {}\n", String::from(secrets::random()))).collect()
}

fn give(fleet: &Deployment, relay: &str, file: &str) -> Result<(), String> {
    fleet.admin(relay).publish(file).unwrap().map_err(|problem| problem.to_string())
}

fn all_come_to(fleet: &Deployment, relays: &[String], signed: &Signed) {
    for relay in relays {
        let has_it = |report: daemon::admin::Report| report.directory.version == signed.version().to_string();
        eventually("it has the directory", || fleet.admin(relay).status().is_ok_and(has_it));
        let on_disk =
            || fs::read_to_string(fleet.file(relay, "directory.toml")).is_ok_and(|it| it == signed.file());
        eventually("it is on disk", on_disk);
    }
}

#[test]
fn a_directory_that_is_forged_older_or_invalid_is_refused_with_its_reason_and_calls_go_on() {
    let mut fleet = Deployment::plan(&["london", "paris"], ipv4, "");
    fleet.start();
    let (call, first) = (Conversation::start(fleet.mint("london", "paris")), file(&fleet));
    fs::write(fleet.shared("directory.toml"), format!("{first}# changed\n")).unwrap();
    assert!(fleet.run("publish --wait").contains("in force at 2 of 2 relays"));

    let (text, third) = (Head::split(&first).1, signed(&fleet, "", 3).file());
    let bad = [
        (text.to_owned(), "is not signed"),
        (Signed::new(&bulk(), 3, &Identity::new(&secrets::random())).file(), "not signed by one of"),
        (third.replace("serial=3", "serial=4"), "not signed by one of"),
        (third.replace("london", "lisbon"), "changed after it was signed"),
        (first.clone(), "is not newer than 2"),
        (signed(&fleet, "# another second\n", 2).file(), "is not newer than 2"),
        (signed(&fleet, "[[link]]\nbetween = ['london', 'rome']\n", 3).file(), "no site called `rome`"),
    ];
    for (file, reason) in &bad {
        let said = give(&fleet, "london/0", file).unwrap_err();
        assert!(said.contains(reason), "{said}");
        eventually("it is logged", || fleet.log("london/0").contains(reason));
    }
    let report = fleet.report("london/0");
    assert_eq!((report.directory_serial, report.directory.refused), (2, bad.len() as u64));

    // This one does not fit Paris, which says so until the next.
    let mut listing = fleet.listing();
    let sound = listing.clone();
    let paris = listing.directory.site_named("paris").unwrap();
    listing.directory.sites.get_mut(&paris).unwrap().relays.get_mut(&0).unwrap().tcp_port = Some(443);
    listing.write(&fleet.shared("directory.toml")).unwrap();
    let output = fleet.attempt("publish --wait");
    assert!(!output.status.success() && String::from_utf8(output.stdout).unwrap().contains("`tcp_port`"));
    assert!(fleet.run("status").contains("`tcp_port`"));
    assert_eq!(Conversation::start(fleet.mint("london", "paris")).finish().lost, 0);
    fleet.publish(&sound);
    assert_eq!(fleet.report("paris/0").directory.problem, None);
    assert_eq!(call.finish().lost, 0);
}

#[test]
fn a_large_change_reaches_every_relay_though_some_are_killed_paused_and_restarted_meanwhile() {
    let sites = ["rome", "rome", "rome", "london", "london", "paris", "paris"];
    let mut fleet = Deployment::plan(&["london"].into_iter().chain(sites).collect::<Vec<_>>(), ipv4, "");
    // Only the relay that will lose its disk may ask over HTTP.
    for name in fleet.names().iter().filter(|&name| name != "rome/2") {
        fleet.configure(name, |config| config.seeds.clear());
    }
    fleet.start();
    let call = Conversation::start(fleet.mint("london", "paris"));
    let next = signed(&fleet, &bulk(), 2);
    let fetched = |fleet: &Deployment, relay: &str| fleet.report(relay).directory.counters.fetched;

    fleet.signal("rome/1", SIGSTOP);
    give(&fleet, "rome/0", &next.file()).unwrap();
    // The relay that was given it dies as soon as one other has it whole, while the rest are still fetching.
    let others = ["rome/2", "london/0", "london/1", "london/2", "paris/0", "paris/1"];
    eventually("one has begun", || others.iter().any(|relay| fetched(&fleet, relay) > 0));
    fleet.stop("rome/2", SIGKILL);
    eventually("one has it", || others[1..].iter().any(|relay| fleet.report(relay).directory_serial == 2));
    fleet.stop("rome/0", SIGKILL);
    fs::remove_file(fleet.file("rome/2", "directory.toml")).unwrap();
    fleet.signal("rome/1", SIGCONT);
    fleet.start();
    all_come_to(&fleet, &fleet.names(), &next);

    // Of a small change, just the pieces that differ are fetched. How many do depends on the text, which is random.
    let before = fetched(&fleet, "paris/0");
    fs::write(fleet.shared("directory.toml"), next.file().replacen("mbps = 1000.0", "mbps = 999", 1))
        .unwrap();
    fleet.run("publish --wait");
    let differ = signed(&fleet, "", 3).pieces_beyond(&next).count();
    assert_eq!(fetched(&fleet, "paris/0") - before, differ as u64);
    assert!(differ <= 32, "{differ} pieces differ");
    assert_eq!(call.finish().lost, 0);
}

#[test]
fn a_relay_that_was_down_honours_no_token_that_the_new_directory_would_not() {
    let mut fleet = Deployment::plan(&["paris", "london", "rome"], ipv4, "");
    fleet.configure("london/0", |config| config.seeds.clear());
    fleet.start();
    let [mut stale, _] = fleet.mint("london", "paris");
    stale.edges.retain(|edge| edge.name == "london/0");
    fleet.stop("london/0", SIGKILL);
    let mut listing = fleet.listing();
    listing.directory.issuers = vec![wire::Issuer::new(&secrets::random()).public_key()];
    fleet.publish(&listing);

    // Its neighbours are slow to answer, and the caller is not.
    ["paris/0", "rome/0"].iter().for_each(|relay| fleet.signal(relay, SIGSTOP));
    fleet.spawn("london/0");
    eventually("it runs", || fleet.admin("london/0").status().is_ok());
    let _caller = sdk::Call::join(&stale, sdk::Config::default()).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(400));
    let early = fleet.report("london/0");
    ["paris/0", "rome/0"].iter().for_each(|relay| fleet.signal(relay, SIGCONT));
    assert_eq!((early.directory_serial, early.status.callers + early.status.standbys), (1, 0));

    eventually("it is ready", || fleet.admin("london/0").is_ready());
    assert_eq!(fleet.report("london/0").directory_serial, 2);
    eventually("the token is turned away", || fleet.report("london/0").status.counters.bad_tokens > 0);
}

#[test]
fn two_relays_of_three_come_up_at_the_operators_word_and_two_directories_with_one_serial_end_as_one() {
    let mut fleet = Deployment::plan(&["london", "paris", "rome"], ipv4, "");
    let rivals = ["# one\n", "# another\n"].map(|more| signed(&fleet, more, 2));
    fleet.spawn("london/0");
    eventually("it runs", || fleet.admin("london/0").status().is_ok());
    give(&fleet, "london/0", &rivals[0].file()).unwrap();

    fleet.signal("london/0", SIGSTOP);
    fleet.spawn("paris/0");
    eventually("it runs", || fleet.admin("paris/0").status().is_ok());
    give(&fleet, "paris/0", &rivals[1].file()).unwrap();
    fleet.signal("london/0", SIGCONT);
    let both = ["london/0", "paris/0"].map(String::from);
    all_come_to(&fleet, &both, rivals.iter().max_by_key(|it| it.version()).unwrap());
    fleet.run("publish --serial 3");
    eventually("both are ready", || both.iter().all(|it| fleet.admin(it).is_ready()));
    assert_eq!(Conversation::start_alone(fleet.mint("london", "london")).finish().lost, 0);
    fleet.start();
    let published = Head::split(&file(&fleet)).0.unwrap().version;
    assert!(published.serial >= 3);
    eventually("the third has it", || fleet.report("rome/0").directory.version == published.to_string());
}

#[test]
fn a_relay_whose_directory_names_no_neighbour_that_is_left_asks_its_seeds() {
    let mut fleet = Deployment::plan(&["london", "paris"], ipv4, "");
    let (mut listing, key) = (fleet.listing(), fleet.file("paris/0", "next.key"));
    let (identity, paris) = (Identity::new(&secrets::create(&key).unwrap()), listing.site("paris").unwrap());
    let member = listing.directory.sites.get_mut(&paris).unwrap().relays.get_mut(&0).unwrap();
    (member.exchange_key, member.signing_key) = (identity.exchange_key(), identity.signing_key());
    listing.write(&fleet.shared("directory.toml")).unwrap();
    let next = operator::publish::sign(&fleet.shared("directory.toml"), None).unwrap();
    fs::write(fleet.file("paris/0", "directory.toml"), next.file()).unwrap();
    fleet.configure("paris/0", |config| config.key_file = key);

    fleet.start();
    all_come_to(&fleet, &fleet.names(), &next);
    assert_eq!(Conversation::start(fleet.mint("london", "paris")).finish().lost, 0);
}

#[test]
fn a_directory_that_cannot_be_stored_is_in_force_and_is_stored_later() {
    let mut fleet = Deployment::plan(&["london", "paris"], ipv4, "");
    fleet.start();
    let (next, pid) = (signed(&fleet, "", 2), format!("--pid={}", fleet.pid("paris/0")));
    let limit = |most: u32| succeed(Command::new("prlimit").args([&pid, &format!("--nofile={most}:")]));
    limit(3);
    give(&fleet, "london/0", &next.file()).unwrap();
    eventually("it is in force", || {
        ["Too many open", "new directory"].iter().all(|it| fleet.log("paris/0").contains(it))
    });
    limit(256);
    eventually("it is stored", || fleet.report("paris/0").directory.problem.is_none());
    all_come_to(&fleet, &fleet.names(), &next);
}

#[test]
fn one_command_ends_a_users_call_and_another_lets_them_back() {
    let mut fleet = Deployment::plan(&["london", "paris"], ipv4, "");
    fleet.start();
    let mint = || {
        fleet.run("mint --from london --to paris --users eve bob a.json b.json");
        fleet.credentials()
    };
    let bystanders = Conversation::start(fleet.mint("london", "paris"));
    let [eve, _bob] = mint().map(|credential| sdk::Call::join(&credential, sdk::Config::default()).unwrap());
    let mut events = std::iter::from_fn(|| eve.next_event(Some(PATIENCE)));
    assert!(events.any(|event| matches!(event, sdk::Event::Admitted(_))));

    fleet.run("deny --user eve");
    assert!(events.any(|event| matches!(event, sdk::Event::Refused(it) if it.reason == sdk::Reason::Denied)));
    assert!(events.any(|event| matches!(event, sdk::Event::Ended(_))));
    assert!(!file(&fleet).contains("\"eve\""));
    fleet.run("deny --undo --user eve --wait");
    assert_eq!(Conversation::start(mint()).finish().lost, 0);
    assert_eq!(bystanders.finish().lost, 0);
}

/// A stranger can copy a new directory's first line from one relay, and bring it to another ahead of the rest.
#[test]
fn a_good_head_with_junk_behind_it_takes_little_memory_and_few_lines_of_the_log() {
    let mut fleet = Deployment::plan(&["london"], ipv4, "");
    fleet.start();
    let (next, url, before) =
        (signed(&fleet, "", 2), fleet.url("london/0"), fleet.peak_memory_mb("london/0"));
    let mut junk = next.file().split_inclusive('\n').next().unwrap().as_bytes().to_vec();
    junk.resize(32 << 20, 0xff);
    let put = |body: &[u8]| {
        let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
        assert!(agent.put(format!("{url}/v1/directory")).send(body).is_err());
    };
    std::thread::scope(|scope| (0..12).for_each(|_| drop(scope.spawn(|| put(&junk)))));
    let grown = fleet.peak_memory_mb("london/0") - before;
    assert!(grown < 300, "the relay grew by {grown} MB");

    let began = std::time::Instant::now();
    (0..200).for_each(|_| put(b"junk"));
    let lines = fleet.log("london/0").matches("directory refused").count() as u64;
    assert!(lines <= 45 + began.elapsed().as_secs(), "{lines} refusals were logged");
    give(&fleet, "london/0", &next.file()).unwrap();
    all_come_to(&fleet, &fleet.names(), &next);
}
