//! Calls on a fleet, as its relays are stopped, killed and paused.

use std::net::{Ipv4Addr, Ipv6Addr, UdpSocket};
use std::time::{Duration, Instant};

use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP, SIGTERM};
use sdk::{Call, Config, Event};

use crate::conversation::Conversation;
use crate::deployment::{Deployment, PATIENCE, eventually, ipv4, ipv6};

const SITES: [&str; 4] = ["paris", "london", "london", "london"];

#[test]
fn a_call_crosses_a_fleet_on_ipv6() {
    let mut fleet = Deployment::plan(&["london", "paris"], ipv6, "");
    fleet.start();
    assert_eq!(Conversation::start(fleet.mint("london", "paris")).finish().lost, 0);
}

#[test]
fn a_relay_may_listen_elsewhere_than_it_advertises() {
    let mut fleet =
        Deployment::plan(&["london", "paris"], || (Ipv4Addr::LOCALHOST, ipv6().port()).into(), "");
    fleet.configure("london/0", |config| config.listen.set_ip(Ipv6Addr::UNSPECIFIED.into()));
    fleet.configure("paris/0", |config| config.listen.set_ip(Ipv4Addr::UNSPECIFIED.into()));
    fleet.start();
    assert_eq!(Conversation::start(fleet.mint("london", "paris")).finish().lost, 0);
}

#[test]
fn every_lane_carries_calls_even_when_lanes_share_a_thread() {
    let mut fleet = Deployment::plan(&["london", "paris"], ipv4, "--lanes 3");
    fleet.configure("london/0", |config| config.threads = Some(2.try_into().unwrap()));
    fleet.start();
    let on_lane = |lane| {
        let mut calls = std::iter::repeat_with(|| fleet.mint("london", "paris"));
        calls.find(|[a, _]| wire::CallId::named(&a.call).lane(3) == lane).unwrap()
    };
    let calls = [0, 1, 2].map(on_lane).map(Conversation::start);
    assert_eq!(fleet.report("london/0").status.callers, 3);
    assert_eq!(calls.map(|call| call.finish().lost), [0; 3]);
}

#[test]
fn sigterm_moves_calls_away_without_loss_and_exits_within_five_seconds() {
    let mut fleet = Deployment::plan(&SITES, ipv4, "--lanes 2");
    fleet.start();
    let call = Conversation::start(fleet.mint("london", "paris"));
    let (edge, told) = (call.edge(), Instant::now());
    assert!(fleet.stop(&edge, SIGTERM));
    assert!(told.elapsed() < Duration::from_secs(5));
    assert_ne!(call.edge(), edge);
    assert_eq!(call.finish().lost, 0);
}

#[test]
fn a_call_outlives_a_killed_edge_and_then_a_paused_one() {
    let mut fleet = Deployment::plan(&SITES, ipv4, "");
    fleet.start();
    let call = Conversation::start(fleet.mint("london", "paris"));
    let killed = call.edge();
    fleet.stop(&killed, SIGKILL);
    eventually("the call has moved", || call.edge() != killed);

    fleet.start();
    call.wait_for_standbys();
    let paused = call.edge();
    fleet.signal(&paused, SIGSTOP);
    eventually("the call has moved again", || call.edge() != paused);
    fleet.signal(&paused, SIGCONT);

    let outcome = call.finish();
    assert!(outcome.longest_gap < Duration::from_secs(1), "{outcome:?}");
}

#[test]
fn a_message_waits_in_the_mailbox_while_its_proxy_is_killed() {
    let mut fleet = Deployment::plan(&["paris", "london"], ipv4, "--lanes 2");
    fleet.start();
    let [a, b] = fleet.mint("london", "london");
    let awaits = |call: &Call, wanted: Event| {
        std::iter::from_fn(|| call.next_event(Some(PATIENCE))).any(|got| got == wanted)
    };

    let sender = Call::join(&a, Config::default()).unwrap();
    sender.send_message(b"ring").unwrap();
    // The default mailbox is one file, which carries the message but can't acknowledge it.
    sender.hang_up();
    let events: Vec<_> = std::iter::from_fn(|| sender.next_event(Some(PATIENCE))).collect();
    assert!(
        matches!(events.last(), Some(Event::Ended(_))) && !events.contains(&Event::Acked(1)),
        "{events:?}"
    );
    fleet.stop("paris/0", SIGKILL);
    fleet.start();

    let receiver = Call::join(&b, Config::default()).unwrap();
    assert!(awaits(&receiver, Event::Message { seq: 1, body: b"ring".into() }));
}

#[test]
fn a_new_call_is_admitted_while_the_relay_with_the_mailboxs_file_is_down_and_has_messages_once_that_is_back()
{
    let mut fleet = Deployment::plan(&["paris", "london"], ipv4, "");
    fleet.start();
    fleet.stop("paris/0", SIGKILL);
    let [a, b] = fleet.mint("london", "london").map(|it| Call::join(&it, Config::default()).unwrap());
    a.send_message(b"hello").unwrap();
    assert!(b.is_admitted_within(Some(PATIENCE)));
    fleet.start();
    let mut events = std::iter::from_fn(|| b.next_event(Some(PATIENCE)));
    assert!(events.any(|event| event == Event::Message { seq: 1, body: b"hello".into() }));
}

#[test]
fn rubbish_is_counted_and_harms_nothing() {
    let mut fleet = Deployment::plan(&["london", "paris"], ipv4, "");
    fleet.start();
    let credentials = fleet.mint("london", "paris");
    let (edge, vandal) = (credentials[0].edges[0].address, UdpSocket::bind("127.0.0.1:0").unwrap());
    let call = Conversation::start(credentials);
    for size in [0, 1, 2, 40, 100, 1_400, 1_401, 60_000] {
        (0..8).for_each(|byte| assert_eq!(vandal.send_to(&vec![byte; size], edge).unwrap(), size));
    }
    assert_eq!(call.finish().lost, 0);
    let counters = fleet.report("london/0").status.trunk_counters;
    assert!(counters.malformed + counters.strangers + counters.forged > 0);
}
