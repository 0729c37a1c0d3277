//! A relay that starts serves nobody, on any port, until it knows that its directory is current.

use std::fs;
use std::net::{TcpStream, UdpSocket};
use std::thread::sleep;
use std::time::{Duration, Instant};

use daemon::secrets;
use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP};
use tungstenite::Message;
use wire::{Credential, Identity};

use crate::conversation::Conversation;
use crate::deployment::{Deployment, PATIENCE, eventually, ipv4};

/// Twice the time after which a relay is content with a quorum.
const LONG_ENOUGH: Duration = Duration::from_secs(4);

/// Whether the TURN server of the credential's edge answers an Allocate request at all.
fn turn_answers(credential: &Credential) -> bool {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(300))).unwrap();
    let allocate = [&[0, 3, 0, 0, 0x21, 0x12, 0xa4, 0x42][..], &[7; 12]].concat();
    socket.send_to(&allocate, (credential.edges[0].address.ip(), 3478)).unwrap();
    socket.recv(&mut [0; 512]).is_ok()
}

/// A page that is denied keeps its socket, for its mail, and is told so in its status.
fn page_is_served(credential: &Credential) -> bool {
    page_status(credential).is_some_and(|it| !it.contains("denied"))
}

fn page_status(credential: &Credential) -> Option<String> {
    let tcp = TcpStream::connect((credential.edges[0].address.ip(), 7443)).unwrap();
    tcp.set_read_timeout(Some(PATIENCE)).unwrap();
    let (mut socket, _) = tungstenite::client("ws://relay.example", tcp).unwrap();
    socket.send(Message::text(&credential.token)).unwrap();
    socket.send(Message::text(r#"{"type": "status", "stand_by": false}"#)).ok();
    socket.read().ok().filter(Message::is_text).map(|answer| answer.to_string())
}

#[test]
fn a_site_that_returns_to_silence_serves_nobody_on_any_port_until_it_is_answered() {
    let mut fleet = Deployment::plan(
        &["london tcp=7443", "london", "paris", "paris", "paris"],
        ipv4,
        "--turn --unsigned-names",
    );
    let (london, paris) = (["london/0", "london/1"], ["paris/0", "paris/1", "paris/2"]);
    fleet.start();
    london.iter().for_each(|relay| _ = fleet.stop(relay, SIGKILL));
    fleet.run("deny --user eve");
    paris.iter().for_each(|relay| fleet.signal(relay, SIGSTOP));
    london.iter().for_each(|relay| fleet.spawn(relay));
    eventually("it runs", || fleet.admin("london/0").status().is_ok());

    let [eve, _] = fleet.mint_at("london/0", "eve");
    let _caller = sdk::Call::join(&eve, sdk::Config::default()).unwrap();
    sleep(LONG_ENOUGH);
    let status = fleet.report("london/0").status;
    let served = (status.callers + status.standbys, status.ready, turn_answers(&eve), page_is_served(&eve));
    assert_eq!(served, (0, false, false, false));

    paris.iter().for_each(|relay| fleet.signal(relay, SIGCONT));
    fleet.wait_until_ready();
    assert_eq!(["eve", "ada"].map(|user| fleet.admits("london/0", user)), [false, true]);
    let [ada, _] = fleet.mint_at("london/0", "ada");
    assert!(page_is_served(&ada) && !page_is_served(&eve));
    eventually("TURN answers", || turn_answers(&ada));
}

#[test]
fn a_relay_that_missed_a_new_publishers_key_serves_nobody_until_it_is_given_it() {
    let mut fleet = Deployment::plan(&["london", "paris", "rome"], ipv4, "");
    let (key, others) = (fleet.shared("publisher.key"), ["london/0", "paris/0"]);
    fs::remove_file(&key).unwrap();
    let next = Identity::new(&secrets::create(&key).unwrap()).signing_key();
    for relay in others {
        fleet.configure(relay, |config| config.publishers.push(next));
    }
    fleet.start();
    fleet.stop("rome/0", SIGKILL);
    fleet.run("deny --user eve");

    fleet.spawn("rome/0");
    eventually("it runs", || fleet.admin("rome/0").status().is_ok());
    let _caller = sdk::Call::join(&fleet.mint_at("rome/0", "eve")[0], sdk::Config::default()).unwrap();
    sleep(LONG_ENOUGH);
    let status = fleet.report("rome/0").status;
    assert_eq!((status.callers + status.standbys, status.ready), (0, false));

    fleet.configure("rome/0", |config| config.publishers.push(next));
    fleet.wait_until_ready();
    assert_eq!(["eve", "ada"].map(|user| fleet.admits("rome/0", user)), [false, true]);
}

#[test]
fn a_running_relay_that_can_not_check_a_denial_starts_no_call() {
    let mut fleet = Deployment::plan(&["london", "paris", "rome"], ipv4, "");
    fs::remove_file(fleet.shared("publisher.key")).unwrap();
    let next = Identity::new(&secrets::create(&fleet.shared("publisher.key")).unwrap()).signing_key();
    ["london/0", "paris/0"].iter().for_each(|it| fleet.configure(it, |config| config.publishers.push(next)));
    fleet.start();
    fleet.run("deny --user eve");
    assert!(!starts_a_call(&fleet, "rome/0", "eve"), "a denied user was admitted");

    fleet.configure("rome/0", |config| config.publishers.push(next));
    eventually("it is sure", || fleet.report("rome/0").directory.problem.is_none());
    assert_eq!(["eve", "ada"].map(|user| fleet.admits("rome/0", user)), [false, true]);
}

#[test]
fn the_first_relay_returns_with_a_directory_that_lists_nobody_else() {
    let mut fleet = Deployment::plan(&["london"], ipv4, "");
    fleet.leave_home();
    fleet.start();
    let (copy, hosts) = (fleet.file("london/0", "directory.toml"), fleet.folder.path().join("hosts"));
    let first = fs::read_to_string(&copy).unwrap();
    fs::write(&hosts, format!("{}{} paris\n", fs::read_to_string(&hosts).unwrap(), ipv4())).unwrap();
    fleet.run("fleet hosts");
    fleet.run("publish");
    fleet.start();
    fleet.run("deny --user eve");

    fleet.stop("london/0", SIGKILL);
    fs::write(copy, first).unwrap();
    fleet.start();
    eventually("it has caught up", || !fleet.admits("london/0", "eve"));
    assert!(fleet.admits("london/0", "ada"));
}

/// Its only seed is dead, and is the first of every other relay's silent neighbours.
#[test]
fn a_relay_that_returns_with_its_first_directory_is_offered_the_newest_though_another_is_silent() {
    let mut fleet = Deployment::plan(&["london", "paris"], ipv4, "");
    fleet.leave_home();
    fleet.start();
    let (copy, hosts) = (fleet.file("paris/0", "directory.toml"), fleet.folder.path().join("hosts"));
    let (first, seeds) = (fs::read_to_string(&copy).unwrap(), vec![fleet.url("london/0")]);
    let more = ["rome", "madrid", "berlin"].map(|site| format!("{} {site}\n", ipv4())).concat();
    fs::write(&hosts, fs::read_to_string(&hosts).unwrap() + &more).unwrap();
    fleet.run("fleet hosts");
    fleet.run("publish");
    fleet.start();
    fleet.run("deny --user eve");

    ["london/0", "paris/0"].iter().for_each(|it| _ = fleet.stop(it, SIGKILL));
    fleet.configure("paris/0", |config| config.seeds = seeds);
    fs::write(copy, first).unwrap();
    fleet.spawn("paris/0");
    eventually("it has caught up", || fleet.admin("paris/0").is_ready());
    assert_eq!(["eve", "ada"].map(|user| fleet.admits("paris/0", user)), [false, true]);
}

#[test]
fn a_relay_that_has_no_copy_and_can_store_none_runs_with_that_of_its_seeds() {
    let mut fleet = Deployment::plan(&["london", "paris"], ipv4, "");
    fleet.start();
    fleet.stop("paris/0", SIGKILL);
    fs::remove_file(fleet.file("paris/0", "directory.toml")).unwrap();
    fs::create_dir(fleet.file("paris/0", "directory.toml.new")).unwrap();
    fleet.start();
    assert!(fleet.admits("paris/0", "ada"));
    assert!(fleet.report("paris/0").directory.problem.unwrap().contains("not on disk"));
}

#[test]
fn a_relay_that_wakes_from_a_pause_starts_no_call_until_it_is_answered() {
    let mut fleet = Deployment::plan(&["london", "paris", "rome"], ipv4, "");
    let others = ["paris/0", "rome/0"];
    fleet.start();
    fleet.signal("london/0", SIGSTOP);
    fleet.run("deny --user eve");
    // It loses what was sent to it meanwhile, since its neighbours die.
    others.iter().for_each(|relay| _ = fleet.stop(relay, SIGKILL));
    sleep(Duration::from_secs(2));
    let [eve, mut bob] = fleet.mint_at("london/0", "eve");
    bob.edges.clone_from(&eve.edges);
    let parties = [eve, bob].map(|it| sdk::Call::join(&it, sdk::Config::default()).unwrap());
    fleet.signal("london/0", SIGCONT);
    let mut events = std::iter::from_fn(|| parties[0].next_event(Some(2 * LONG_ENOUGH)));
    assert!(!events.any(|event| matches!(event, sdk::Event::Admitted(_))), "a denied user was admitted");

    fleet.start();
    eventually("it is sure", || fleet.report("london/0").directory.problem.is_none());
    sleep(Duration::from_secs(1));
    assert_eq!(["eve", "ada"].map(|user| fleet.admits("london/0", user)), [false, true]);
}

/// London is cut off by having no links and no seeds, under a call of Eve's there. The operator may still reach it.
fn cut_off_london(is_reached: bool) -> (Deployment, [sdk::Call; 2]) {
    let mut fleet = Deployment::plan(&["london", "london", "paris", "paris", "paris"], ipv4, "");
    fleet.names().iter().for_each(|relay| fleet.configure(relay, |config| config.seeds.clear()));
    fleet.start();
    let parties =
        fleet.mint_at("london/0", "eve").map(|it| sdk::Call::join(&it, sdk::Config::default()).unwrap());
    assert!(sees(&parties[0], |event| matches!(event, sdk::Event::Admitted(_))));
    let mut listing = fleet.listing();
    let link = (listing.site("london").unwrap(), listing.site("paris").unwrap());
    listing.directory.links.insert(link, wire::Rate::ZERO);
    let (london, url) = (fleet.admin("london/0"), fleet.url("london/0"));
    listing.admin.retain(|relay, _| is_reached || relay.site != link.0);
    listing.write(&fleet.shared("directory.toml")).unwrap();
    fleet.run(&format!("publish --to {url}"));
    eventually("the trunks are gone", || london.status().unwrap().status.trunks.len() == 1);
    (fleet, parties)
}

/// Eve is then denied at Paris. London's lease is still good as that begins.
fn deny_behind_a_cut(is_reached: bool) -> (Deployment, [sdk::Call; 2]) {
    let (fleet, parties) = cut_off_london(is_reached);
    fleet.run(&format!("deny --user eve --to {}", fleet.url("paris/0")));
    (fleet, parties)
}

/// Whether `relay` admits both parties of a call of `user` in the next few seconds.
fn starts_a_call(fleet: &Deployment, relay: &str, user: &str) -> bool {
    let [a, mut b] = fleet.mint_at(relay, user);
    b.edges.clone_from(&a.edges);
    let parties = [a, b].map(|it| sdk::Call::join(&it, sdk::Config::default()).unwrap());
    sees(&parties[0], |event| matches!(event, sdk::Event::Admitted(_)))
}

/// Whether such an event comes in the next few seconds.
fn sees(party: &sdk::Call, is_it: impl FnMut(sdk::Event) -> bool) -> bool {
    let deadline = Instant::now() + 2 * LONG_ENOUGH;
    std::iter::from_fn(|| party.next_event(Some(deadline.checked_duration_since(Instant::now())?))).any(is_it)
}

/// It is cut off the moment that it has caught up, before its first renewal.
#[test]
fn a_relay_that_has_never_held_a_lease_starts_no_call() {
    let mut fleet = Deployment::plan(&["london", "paris", "rome"], ipv4, "");
    fleet.start();
    fleet.stop("london/0", SIGKILL);
    fleet.spawn("london/0");
    let problem = || fleet.admin("london/0").status().map(|it| it.directory.problem.unwrap_or_default());
    while !problem().is_ok_and(|it| !it.contains("serves nobody")) {}
    ["paris/0", "rome/0"].iter().for_each(|it| fleet.signal(it, SIGSTOP));
    sleep(LONG_ENOUGH + LONG_ENOUGH / 2);
    assert!(!starts_a_call(&fleet, "london/0", "ada"), "it has a lease without end");
    assert!(!fleet.admin("london/0").is_ready());
}

#[test]
fn a_running_site_that_is_cut_off_from_most_relays_starts_no_call() {
    let (fleet, _admitted) = deny_behind_a_cut(false);
    assert!(!starts_a_call(&fleet, "london/0", "eve"), "a denied user was admitted");
    assert_eq!(["eve", "ada"].map(|user| fleet.admits("paris/0", user)), [false, true]);
}

/// London's only neighbour is Paris, which can't check the denial and so announces nothing new.
#[test]
fn a_relay_that_sees_a_denial_only_in_link_state_starts_no_call() {
    let mut fleet = Deployment::plan(&["london", "paris", "rome", "rome", "rome"], ipv4, "");
    let next = Identity::new(&secrets::create(&fleet.shared("next.key")).unwrap()).signing_key();
    for relay in fleet.names() {
        fleet.configure(&relay, |config| {
            config.seeds.clear();
            config.publishers.extend(relay.starts_with("rome").then_some(next));
        });
    }
    fleet.start();
    let mut listing = fleet.listing();
    let link = (listing.site("london").unwrap(), listing.site("rome").unwrap());
    listing.directory.links.insert(link, wire::Rate::ZERO);
    fleet.publish(&listing);
    eventually("one trunk is left", || fleet.report("london/0").status.trunks.len() == 1);
    eventually("it starts calls", || starts_a_call(&fleet, "london/0", "eve"));

    fs::rename(fleet.shared("next.key"), fleet.shared("publisher.key")).unwrap();
    fleet.run(&format!("deny --user eve --to {}", fleet.url("rome/0")));
    assert!(!starts_a_call(&fleet, "london/0", "eve"), "a denied user was admitted");
}

/// London reaches three of the five voters only by way of Paris, so no trunk of its own shows their death.
#[test]
fn a_relay_counts_only_the_far_voters_that_are_still_there() {
    let mut fleet = Deployment::plan(&["london", "paris", "rome", "madrid", "dublin"], ipv4, "");
    fleet.start();
    let mut listing = fleet.listing();
    for far in ["rome", "madrid", "dublin"] {
        let link = (listing.site("london").unwrap(), listing.site(far).unwrap());
        listing.directory.links.insert(link, wire::Rate::ZERO);
    }
    fleet.publish(&listing);
    ["madrid/0", "dublin/0"].into_iter().for_each(|name| _ = fleet.stop(name, SIGKILL));
    let starts_none = |fleet: &Deployment| fleet.report("london/0").directory.problem.is_some();
    eventually("three of five start calls", || starts_a_call(&fleet, "london/0", "ada"));

    fleet.stop("rome/0", SIGKILL);
    eventually("two of five start none", || starts_none(&fleet));
    fleet.start();
    eventually("it starts calls again", || starts_a_call(&fleet, "london/0", "ada"));
}

#[test]
fn a_denial_that_is_edited_into_the_file_holds_at_a_site_that_is_cut_off() {
    let (fleet, _admitted) = cut_off_london(false);
    let mut listing = fleet.listing();
    listing.directory.denied.users.insert(wire::UserId::named("eve"));
    listing.write(&fleet.shared("directory.toml")).unwrap();
    let said = fleet.run("publish");
    assert!(!starts_a_call(&fleet, "london/0", "eve"), "a denied user was admitted");
    assert!(said.contains("2 relays were not reached"));
    assert!(fleet.admits("paris/0", "ada"));
}

#[test]
fn a_denial_ends_a_call_at_a_site_that_only_the_operator_reaches() {
    let (_fleet, [eve, _bob]) = deny_behind_a_cut(true);
    let is_denied = |event| matches!(event, sdk::Event::Refused(it) if it.reason == sdk::Reason::Denied);
    assert!(sees(&eve, is_denied), "a denial ends its user's calls");
}

#[test]
fn a_call_goes_on_at_a_site_that_is_cut_off_and_a_wait_for_its_denial_fails() {
    let (fleet, [eve, _bob]) = cut_off_london(false);
    let waited = fleet.attempt(&format!("deny --user eve --wait --to {}", fleet.url("paris/0")));
    let said = String::from_utf8_lossy(&[waited.stdout, waited.stderr].concat()).into_owned();
    assert!(!waited.status.success() && said.contains("london/0") && said.contains("london/1"), "{said}");
    assert!(!sees(&eve, |event| matches!(event, sdk::Event::Refused(_) | sdk::Event::Ended(_))));
}

#[test]
fn a_page_opens_a_socket_after_its_issuer_is_removed() {
    let mut fleet = Deployment::plan(&["london tcp=7443"], ipv4, "");
    fleet.start();
    let credentials = fleet.mint("london", "london");
    assert!(page_is_served(&credentials[0]));
    let _call = Conversation::start_alone(credentials.clone());
    let mut listing = fleet.listing();
    listing.directory.issuers = vec![wire::Issuer::new(&secrets::random()).public_key()];
    fleet.publish(&listing);
    assert!(page_is_served(&credentials[0]), "an admitted call outlives its issuer");
}

#[test]
fn the_denial_of_a_former_issuer_ends_its_calls_and_its_pages() {
    let mut fleet = Deployment::plan(&["london tcp=7443"], ipv4, "");
    fleet.start();
    let (credentials, mut listing) = (fleet.mint("london", "london"), fleet.listing());
    let call = credentials.each_ref().map(|it| sdk::Call::join(it, sdk::Config::default()).unwrap());
    assert!(call.iter().all(|it| sees(it, |event| matches!(event, sdk::Event::Admitted(_)))));
    let keys = [listing.directory.issuers[0], wire::Issuer::new(&secrets::random()).public_key()];
    let denials = keys.map(|key| format!("deny --wait --issuer {}", String::from(key)));
    assert!(denials.iter().all(|it| !fleet.attempt(it).status.success()), "neither is a former issuer");
    listing.directory.issuers = vec![keys[1]];
    fleet.publish(&listing);
    assert!(page_is_served(&credentials[0]));

    fleet.run(&denials[0]);
    assert!(!page_is_served(&credentials[0]));
    let is_denied = |event| matches!(event, sdk::Event::Refused(it) if it.reason == sdk::Reason::Denied);
    assert!(call.iter().all(|it| sees(it, is_denied)));
}

/// By the new clock its token has expired, so only the relay's file shows that it is in a call.
#[test]
fn a_relay_that_restarts_with_its_clock_ahead_remembers_its_calls() {
    let mut fleet = Deployment::plan(&["london tcp=7443"], ipv4, "");
    let (behind, file) =
        (fleet.folder.path().join("behind"), fleet.file("london/0", "directory.toml.admissions"));
    fleet.preload(CLOCK_BEHIND);
    fs::write(&behind, "").unwrap();
    fleet.start();
    let [admitted, unused] = [(); 2].map(|()| fleet.mint("london", "london"));
    let call = admitted.each_ref().map(|it| sdk::Call::join(it, sdk::Config::default()).unwrap());
    assert!(call.iter().all(|it| sees(it, |event| matches!(event, sdk::Event::Admitted(_)))));
    eventually("the call is saved", || file.exists());
    sleep(LONG_ENOUGH);
    fleet.stop("london/0", SIGKILL);

    fs::remove_file(behind).unwrap();
    fleet.start();
    let is_expired = |it| page_status(it).unwrap().contains("expired\":true");
    assert_eq!([&admitted[0], &unused[0]].map(is_expired), [false, true]);
}

#[test]
fn a_relay_that_starts_beside_siblings_that_are_cut_off_does_not_take_their_word() {
    let sites = ["london tcp=7443", "london", "london", "paris", "paris", "paris", "paris"];
    let mut fleet = Deployment::plan(&sites, ipv4, "");
    fleet.start();
    fleet.stop("london/0", SIGKILL);
    (0..4).for_each(|index| _ = fleet.stop(&format!("paris/{index}"), SIGKILL));
    let is_cut_off = |relay| fleet.report(relay).directory.problem.is_some();
    eventually("they notice", || is_cut_off("london/1") && is_cut_off("london/2"));

    fleet.spawn("london/0");
    eventually("it runs", || fleet.admin("london/0").status().is_ok());
    sleep(LONG_ENOUGH);
    let [ada, _] = fleet.mint_at("london/0", "ada");
    assert!(!page_is_served(&ada), "it serves with a directory that most voters may have replaced");

    fleet.start();
    assert!(page_is_served(&ada));
}

/// Sets the wall clock two hours back, while there is a file called `behind`.
const CLOCK_BEHIND: &str = r#"
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && access("behind", F_OK) == 0) time->tv_sec -= 7200;
    return result;
}
"#;

#[test]
fn a_relay_that_starts_with_a_wrong_clock_believes_it_once_it_is_put_right() {
    let mut fleet = Deployment::plan(&["london"], ipv4, "");
    let behind = fleet.folder.path().join("behind");
    fleet.preload(CLOCK_BEHIND);
    fs::write(&behind, "").unwrap();
    fleet.start();
    let (call, [stale, _]) =
        (Conversation::start_alone(fleet.mint("london", "london")), fleet.mint("london", "london"));

    fs::remove_file(behind).unwrap();
    eventually("an expired token is refused", || {
        let party = sdk::Call::join(&stale, sdk::Config::default()).unwrap();
        let mut events = std::iter::from_fn(|| party.next_event(Some(LONG_ENOUGH)));
        events.any(|event| matches!(event, sdk::Event::Refused(it) if it.reason == sdk::Reason::Expired))
    });
    assert!(fleet.admits("london/0", "ada"));
    assert_eq!(call.finish().lost, 0);
}
