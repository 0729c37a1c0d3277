//! Relays on AF_XDP, one at each end of a veth, with calls whose parties are both beside the second. It needs root.

use std::fs::File;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::process::Command;
use std::sync::atomic::{AtomicU8, Ordering};

use nix::sched::{CloneFlags, setns, unshare};
use nix::sys::signal::Signal::SIGKILL;

use crate::conversation::Conversation;
use crate::deployment::{Deployment, succeed};

/// Moves this thread to a new network namespace. `None` if this is not the host's root, who alone may load BPF.
fn new_namespace() -> Option<File> {
    std::fs::read_to_string("/proc/self/uid_map").ok().filter(|users| users.contains("4294967295"))?;
    unshare(CloneFlags::CLONE_NEWNET).ok()?;
    File::open("/proc/thread-self/ns/net").ok()
}

/// The addresses that end in 1 and in 2, in turn.
fn next_address(counter: &AtomicU8, before: &str, after: &str) -> SocketAddr {
    format!("{before}{}{after}:7400", 1 + counter.fetch_add(1, Ordering::Relaxed) % 2).parse().unwrap()
}

fn carries_calls_before_and_after_a_crash(address: fn() -> SocketAddr, prefix: &str) {
    let Some((london, paris)) = new_namespace().zip(new_namespace()) else {
        return skip::for_lack_of("root, for AF_XDP");
    };
    let ip = |arguments: String| succeed(Command::new("ip").args(arguments.split(' ')));
    let (queues, path) =
        ("numtxqueues 3 numrxqueues 3", format!("/proc/{}/fd/{}", std::process::id(), london.as_raw_fd()));
    ip(format!("link add wan {queues} type veth peer name wan {queues} netns {path}"));
    for namespace in [&london, &paris] {
        setns(namespace, CloneFlags::CLONE_NEWNET).unwrap();
        ip(format!("address add dev wan {}/{prefix}", address().ip()));
        ["wan", "lo"].iter().for_each(|device| drop(ip(format!("link set {device} up"))));
    }

    let mut fleet = Deployment::plan(&["london", "paris"], address, "--lanes 2 --open-admin");
    fleet.names().iter().for_each(|name| fleet.configure(name, |config| config.device = Some("wan".into())));
    for _ in 0..2 {
        setns(&london, CloneFlags::CLONE_NEWNET).unwrap();
        fleet.spawn("london/0");
        setns(&paris, CloneFlags::CLONE_NEWNET).unwrap();
        fleet.start();
        let on_lane = |lane| {
            let mut calls = std::iter::repeat_with(|| fleet.mint("london", "paris"));
            calls.find(|[a, _]| wire::CallId::named(&a.call).lane(2) == lane).unwrap()
        };
        assert_eq!([0, 1].map(on_lane).map(Conversation::start).map(|call| call.finish().lost), [0; 2]);
        let traffic = fleet.report("london/0").traffic;
        assert!(
            traffic.received_by_xdp * 10 > traffic.received * 9 && traffic.sent_by_xdp * 4 > traffic.sent * 3,
            "{traffic:?}"
        );
        fleet.stop("london/0", SIGKILL);
    }
}

#[test]
fn relays_on_af_xdp_carry_calls_over_ipv4() {
    static COUNTER: AtomicU8 = AtomicU8::new(0);
    carries_calls_before_and_after_a_crash(|| next_address(&COUNTER, "198.18.0.", ""), "24");
}

#[test]
fn relays_on_af_xdp_carry_calls_over_ipv6() {
    static COUNTER: AtomicU8 = AtomicU8::new(0);
    carries_calls_before_and_after_a_crash(|| next_address(&COUNTER, "[2001:db8::", "]"), "64 nodad");
}

#[test]
fn a_relay_that_cannot_use_its_device_says_why_and_does_not_start() {
    let mut fleet = Deployment::plan(&["london"], crate::deployment::ipv4, "");
    fleet.configure("london/0", |config| config.device = Some("missing0".into()));
    fleet.spawn("london/0");
    assert!(!fleet.wait("london/0"));
    let log = fleet.log("london/0");
    assert!(
        log.contains("cannot use AF_XDP on missing0") && log.contains("name an Ethernet device"),
        "{log}"
    );
}
