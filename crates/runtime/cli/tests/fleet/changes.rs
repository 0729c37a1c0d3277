//! The changes of docs/operate/runbook.md, made while a call goes on.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use daemon::secrets;
use nix::sys::signal::Signal::{SIGHUP, SIGKILL, SIGTERM};
use wire::{Credential, Identity, Issuer};

use crate::confirming::{edit_hosts, hosts};
use crate::conversation::Conversation;
use crate::deployment::{Deployment, PATIENCE, eventually, ipv4};

const SITES: [&str; 4] = ["paris", "london", "london", "london"];

/// Makes a change on each relay's host, and waits until that relay has taken it up.
fn everywhere(fleet: &Deployment, change: impl Fn(&str)) {
    for name in fleet.names() {
        let before = fleet.report(&name).reloads.accepted;
        change(&name);
        fleet.signal(&name, SIGHUP);
        eventually("the reload is accepted", || fleet.report(&name).reloads.accepted > before);
    }
}

#[test]
fn a_site_joins_and_leaves_with_no_signal_and_no_loss() {
    let mut fleet = Deployment::plan(&["london", "paris"], ipv4, "");
    fleet.start();
    let call = Conversation::start(fleet.mint("london", "paris"));
    let before = hosts(&fleet);
    let knows_toronto =
        |fleet: &Deployment| ["london/0", "paris/0"].map(|name| fleet.admin(name).route("toronto").is_ok());

    edit_hosts(&fleet, |hosts| format!("{hosts}{} toronto\n", ipv4()));
    fleet.run("fleet hosts");
    fleet.run("publish");
    eventually("the others know the new site", || knows_toronto(&fleet) == [true; 2]);
    fleet.start();
    assert_eq!(Conversation::start(fleet.mint("toronto", "london")).finish().lost, 0);

    assert!(fleet.stop("toronto/0", SIGTERM));
    edit_hosts(&fleet, |_| before);
    fleet.run("fleet hosts");
    fleet.run("publish");
    eventually("they have forgotten it", || knows_toronto(&fleet) == [false; 2]);
    assert_eq!(call.finish().lost, 0);
}

#[test]
fn a_bad_reload_is_rejected_with_its_reason_and_the_old_files_stay_in_force() {
    let mut fleet = Deployment::plan(&["london", "paris"], ipv4, "");
    fleet.start();
    let call = Conversation::start(fleet.mint("london", "paris"));
    let config = fleet.file("london/0", "relay.toml");
    let sound = fs::read_to_string(&config).unwrap();
    let problem = || fleet.report("london/0").reloads.problem;

    for (wrong, reason) in [("log = many", "relay.toml:8: "), ("log = 'json'", "`log` can't change")] {
        fs::write(&config, sound.replace("log = \"text\"", wrong)).unwrap();
        eventually("it is rejected", || problem().is_some_and(|said| said.contains(reason)));
        eventually("that is logged", || fleet.log("london/0").contains(reason));
        assert!(fleet.run("status").contains(reason));
    }
    assert_eq!(Conversation::start(fleet.mint("london", "paris")).finish().lost, 0);

    fs::write(&config, sound).unwrap();
    eventually("the mended file is accepted", || problem().is_none());
    assert_eq!(call.finish().lost, 0);
}

#[test]
fn a_call_from_before_the_fleet_secret_changed_still_resumes_from_its_ticket() {
    let mut fleet = Deployment::plan(&SITES, ipv4, "");
    fleet.start();
    let call = Conversation::start(fleet.mint("london", "paris"));
    let next = fleet.shared("next.key");
    secrets::create(&next).unwrap();
    let list = |files: &[&std::path::Path]| {
        everywhere(&fleet, |name| {
            fleet.configure(name, |config| config.fleet_secret_files = files.iter().map(Into::into).collect())
        });
    };
    list(&["fleet.key".as_ref(), &next]);
    list(&[&next, "fleet.key".as_ref()]);
    // An edge reviews each call at least every 1.5 s.
    sleep(Duration::from_secs(3));
    list(&[&next]);

    let killed = call.edge();
    fleet.stop(&killed, SIGKILL);
    eventually("the call has moved", || call.edge() != killed);
    let edge = call.edge();
    assert!(call.finish().longest_gap < Duration::from_secs(1));
    let counters = fleet.report(&edge).status.counters;
    assert_eq!((counters.bad_tickets, counters.resumed > 0), (0, true));
}

#[test]
fn one_issuer_replaces_another() {
    let mut fleet = Deployment::plan(&["london", "paris"], ipv4, "");
    fleet.start();
    let old_call = Conversation::start(fleet.mint("london", "paris"));
    let [unused, _] = fleet.mint("london", "paris");

    let (mut listing, key_file) = (fleet.listing(), fleet.shared("issuer.key"));
    fs::remove_file(&key_file).unwrap();
    listing.directory.issuers.push(Issuer::new(&secrets::create(&key_file).unwrap()).public_key());
    fleet.publish(&listing);
    let new_call = Conversation::start(fleet.mint("london", "paris"));
    assert_eq!(old_call.finish().lost, 0);

    listing.directory.issuers.remove(0);
    fleet.publish(&listing);
    assert_eq!(fleet.report("london/0").status.counters.bad_tokens, 0);
    let _latecomer = sdk::Call::join(&unused, sdk::Config::default()).unwrap();
    eventually("the old token is turned away", || fleet.report("london/0").status.counters.bad_tokens > 0);
    assert_eq!(new_call.finish().lost, 0);
}

/// The operator's file is written afresh each time, so the publisher must carry the former issuer over.
#[test]
fn a_call_whose_issuer_was_removed_moves_to_relays_that_have_restarted() {
    let mut fleet = Deployment::plan(&SITES, ipv4, "");
    fleet.start();
    let call = Conversation::start(fleet.mint("london", "paris"));
    let mut listing = fleet.listing();
    for _ in 0..2 {
        listing.directory.issuers = vec![Issuer::new(&secrets::random()).public_key()];
        fleet.publish(&listing);
    }
    let edge = call.edge();
    for name in fleet.names().into_iter().filter(|it| it.starts_with("london") && *it != edge) {
        assert!(fleet.stop(&name, SIGTERM));
        fleet.start();
    }
    assert!(fleet.stop(&edge, SIGTERM));
    eventually("the call is at another relay of its site", || {
        call.edge() != edge && call.edge().starts_with("london")
    });
    call.finish();
}

/// The relay's disk goes back to before an issuer that the operator's file knows to have been removed.
#[test]
fn a_file_that_overrules_an_old_disk_keeps_its_former_issuers() {
    let mut fleet = Deployment::plan(&["london"], ipv4, "");
    let (disk, own) = (fleet.file("london/0", "directory.toml"), fleet.shared("directory.toml"));
    let (old, mut listing) = (std::fs::read(&disk).unwrap(), fleet.listing());
    let keys = [(); 2].map(|()| Issuer::new(&secrets::random()).public_key());
    fleet.start();
    for key in keys {
        listing.directory.issuers = vec![key];
        fleet.publish(&listing);
    }
    assert!(fleet.stop("london/0", SIGTERM));
    std::fs::write(&disk, old).unwrap();
    fleet.start();
    fleet.run("publish --serial 9");
    let file = std::fs::read_to_string(own).unwrap();
    let former = file.lines().find_map(|line| line.strip_prefix("# former-issuers ")).unwrap();
    assert_eq!(former.split(' ').filter(|it| *it == String::from(keys[0])).count(), 1, "{former}");
    assert_eq!(former.split(' ').count(), 2, "{former}");
}

#[test]
fn an_edge_changes_its_key_without_loss_and_then_takes_calls_again() {
    let mut fleet = Deployment::plan(&SITES, ipv4, "--lanes 2");
    fleet.start();
    let call = Conversation::start(fleet.mint("london", "paris"));
    let (edge, mut listing) = (call.edge(), fleet.listing());

    let identity = Identity::new(&secrets::create(&fleet.file(&edge, "next.key")).unwrap());
    let id = listing.directory.relay_named(&edge).unwrap();
    let member = listing.directory.sites.get_mut(&id.site).unwrap().relays.get_mut(&id.index).unwrap();
    (member.exchange_key, member.signing_key) = (identity.exchange_key(), identity.signing_key());
    assert!(fleet.stop(&edge, SIGTERM));
    fleet.configure(&edge, |config| config.key_file = "next.key".into());
    fleet.publish(&listing);
    fleet.start();
    assert_eq!(call.finish().lost, 0);

    let mut calls = std::iter::repeat_with(|| fleet.mint("london", "paris"));
    let call = Conversation::start(calls.find(|[a, _]| a.edges[0].name == edge).unwrap());
    let bound = admitted_by(&edge, fleet.mint("london", "paris"));
    eventually("it has carried the call", || call.edges().contains(&edge));
    assert_eq!([call, bound].map(|call| call.finish().lost), [0; 2]);
}

#[test]
fn a_call_moves_to_a_relay_whose_key_has_changed() {
    let mut fleet = Deployment::plan(&["london"; 3], ipv4, "");
    fleet.start();
    let mut credentials = fleet.mint("london", "london");
    credentials[0].edges.retain(|edge| edge.name != "london/2");
    let [a, _b] = credentials.map(|it| sdk::Call::join(&it, sdk::Config::default()).unwrap());
    let comes_to = |edge: &str, patience: Duration| {
        let deadline = Instant::now() + patience;
        std::iter::from_fn(|| a.next_event(Some(deadline.checked_duration_since(Instant::now())?))).any(|event| {
            matches!(event, sdk::Event::Admitted(at) | sdk::Event::Route(at) if at.edge.starts_with(edge))
        })
    };
    assert!(comes_to("london", PATIENCE), "it is admitted");

    let mut listing = fleet.listing();
    let identity = Identity::new(&secrets::create(&fleet.file("london/1", "next.key")).unwrap());
    let id = listing.directory.relay_named("london/1").unwrap();
    let member = listing.directory.sites.get_mut(&id.site).unwrap().relays.get_mut(&id.index).unwrap();
    (member.exchange_key, member.signing_key) = (identity.exchange_key(), identity.signing_key());
    fleet.stop("london/1", SIGTERM);
    fleet.configure("london/1", |config| config.key_file = "next.key".into());
    fleet.publish(&listing);
    fleet.start();
    sleep(Duration::from_secs(3));

    while a.next_event(Some(Duration::ZERO)).is_some() {}
    fleet.stop("london/0", SIGKILL);
    assert!(comes_to("london/1", Duration::from_secs(5)), "a call outlives its edge");
}

/// A call whose party A knows only `edge`, which must admit it. A party with a choice could be admitted elsewhere and move there.
fn admitted_by(edge: &str, mut credentials: [Credential; 2]) -> Conversation {
    credentials[0].edges.retain(|it| it.name == edge);
    let call = Conversation::start_alone(credentials);
    assert_eq!(call.edges()[0], edge);
    call
}

/// Drains a relay of London, gives it so many `lanes`, and starts it again.
fn resize(fleet: &mut Deployment, relay: &str, lanes: u8) {
    let (directory, hosts) = (fleet.listing().directory, fleet.folder.path().join("hosts"));
    let member = directory.member(directory.relay_named(relay).unwrap()).unwrap();
    let line = |lanes| format!("{} london lanes={lanes}", member.address);

    assert!(fleet.stop(relay, SIGTERM));
    fs::write(&hosts, fs::read_to_string(&hosts).unwrap().replace(&line(member.lanes), &line(lanes)))
        .unwrap();
    fleet.run("fleet hosts");
    fleet.run("publish --wait");
    fs::copy(fleet.shared("directory.toml"), fleet.file(relay, "directory.toml")).unwrap();
    fleet.start();
    assert_eq!(fleet.report(relay).lanes, lanes);
}

#[test]
fn a_sites_relays_change_their_lanes_in_turn_without_loss_and_then_use_them_all() {
    let mut fleet = Deployment::plan(&["paris lanes=3", "london lanes=1", "london lanes=2"], ipv4, "");
    fleet.start();
    // A call whose credential will have the wrong port for the first relay.
    let mut calls = std::iter::repeat_with(|| fleet.mint("london", "paris"));
    let call = Conversation::start(calls.find(|[a, _]| wire::CallId::named(&a.call).lane(4) == 3).unwrap());

    let edge = "london/0";
    resize(&mut fleet, edge, 4);
    eventually("the caller is back, at its new port", || {
        let status = fleet.report(edge).status;
        status.callers + status.standbys > 0
    });
    let present = call.edges().len() - 1;
    resize(&mut fleet, "london/1", 1);
    assert!(call.edges()[present..].contains(&edge.into()), "{:?} from {present}", call.edges());
    eventually("the call is at home", || call.edge().starts_with("london"));

    let in_lane = |lane| {
        let mut calls = std::iter::repeat_with(|| fleet.mint("london", "paris"));
        calls.find(|[a, _]| a.edges[0].name == edge && wire::CallId::named(&a.call).lane(4) == lane).unwrap()
    };
    let new_calls = [0, 1, 2, 3].map(in_lane).map(Conversation::start);
    let bound_calls = [0, 1, 2, 3].map(|lane| admitted_by(edge, in_lane(lane)));
    eventually("every lane has carried a call", || {
        new_calls.iter().all(|it| it.edges().contains(&edge.into()))
    });
    assert_eq!([new_calls, bound_calls].map(|calls| calls.map(|call| call.finish().lost)), [[0; 4]; 2]);
    assert_eq!(call.finish().lost, 0);
}

/// Nothing listens at the relays' public addresses here, so they can find each other only on the private ones.
#[test]
fn siblings_move_to_the_private_addresses_that_they_are_given() {
    let mut fleet = Deployment::plan(&["london", "london"], ipv4, "");
    let private = [ipv4(), ipv4()];
    for (name, address) in fleet.names().iter().zip(private) {
        fleet.configure(name, |config| config.listen = address);
        fleet.spawn(name);
    }
    let trunks = |name| fleet.admin(name).status().map(|report| report.status.trunks).unwrap_or_default();
    eventually("both run", || !trunks("london/0").is_empty() && !trunks("london/1").is_empty());
    assert_eq!(trunks("london/0")[0].health, "down");

    let before = hosts(&fleet);
    let lines =
        before.lines().zip(private).map(|(line, address)| format!("{line} private={}\n", address.ip()));
    edit_hosts(&fleet, |_| lines.collect());
    fleet.run("fleet hosts");
    fleet.names().iter().for_each(|name| drop(fleet.run(&format!("publish --to {}", fleet.url(name)))));
    eventually("they hear each other", || trunks("london/0")[0].health == "good");
}

#[test]
fn a_cell_is_dropped_only_once_it_is_retiring() {
    let mut fleet = Deployment::plan(&["london", "paris"], ipv4, "");
    fleet.start();
    let (mut retiring, mut dropped) = (fleet.listing(), fleet.listing());
    retiring.directory.retiring.insert(wire::CellId(0));
    dropped.directory.cells.clear();
    dropped.write(&fleet.shared("directory.toml")).unwrap();
    let refusal = fleet.attempt("publish --wait");
    assert!(
        !refusal.status.success() && String::from_utf8_lossy(&refusal.stderr).contains("cell 0 is in use")
    );

    let mut replaced = retiring.clone();
    let paris = replaced.directory.relay_named("paris/0").unwrap();
    replaced.directory.cells.insert(wire::CellId(0), wire::Cell { proxies: vec![paris] });
    replaced.write(&fleet.shared("directory.toml")).unwrap();
    assert!(String::from_utf8_lossy(&fleet.attempt("publish").stderr).contains("none of its proxies"));

    fleet.publish(&retiring);
    assert_eq!(wire::Claims::peek(&fleet.mint("london", "paris")[0].token).unwrap().cell, None);
    fleet.publish(&dropped);
}
