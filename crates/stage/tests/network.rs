//! The network does what the scenario format says.

use std::path::Path;

use meshline_stage::{Change, Harm, Host, SiteNet};
use scenario::{Atlas, Degradation, LinkHarm, Scenario};
use wire::{Instant, Rate, RelayId, SiteId, Span};

const LONDON: SiteId = SiteId(0);
const PARIS: SiteId = SiteId(1);

/// With its headers, a datagram of this size takes 1 ms on the 8 Mbit/s link.
const SIZE: usize = 972;

fn net(site: SiteId, more: &str) -> SiteNet {
    let text = format!(
        "duration_s = 10\n[world]\nsites = ['london', 'paris']\nrelays_per_site = 2\nrelay_mbps = 80\n\
         link_mbps = 8\n{more}\n[[world.link]]\nbetween = ['london', 'paris']\nrtt_ms = 20"
    );
    SiteNet::new(&Scenario::parse(&text, Path::new("test"), Atlas::built_in()).unwrap(), site)
}

fn relay(site: SiteId, index: u8) -> Host {
    Host::Relay(RelayId { site, index })
}

fn ms(millis: u64) -> Instant {
    Instant(millis * 1_000)
}

fn send(net: &mut SiteNet, now: Instant, from: Host, to: Host) -> Vec<Instant> {
    net.send(now, from, to, &mut [0; SIZE]).collect()
}

fn cross(net: &mut SiteNet, now: Instant) -> Vec<Instant> {
    send(net, now, Host::Caller(LONDON), relay(PARIS, 0))
}

/// The fates of 50,000 datagrams sent 2 ms apart.
fn stream(net: &mut SiteNet) -> Vec<Vec<Instant>> {
    (0..50_000).map(|n| cross(net, ms(2 * n))).collect()
}

fn begin(net: &mut SiteNet, now: Instant, fault: usize, harm: LinkHarm) {
    net.apply(now, &Change::Begin(fault, Harm::Link([LONDON, PARIS], harm)));
}

fn degraded(worse: Degradation) -> SiteNet {
    let mut net = net(LONDON, "");
    begin(&mut net, ms(0), 0, LinkHarm::Degrade(worse));
    net
}

fn assert_near(count: usize, expected: usize, percent: usize) {
    assert!(count.abs_diff(expected) * 100 <= expected * percent, "{count} is not near {expected}");
}

#[test]
fn a_link_queues_100_ms_of_its_rate_with_headers_and_drops_the_rest() {
    let mut net = net(LONDON, "");
    let arrivals: Vec<_> = (0..300).flat_map(|_| cross(&mut net, ms(0))).collect();
    assert_eq!(arrivals, (11..=110).map(ms).collect::<Vec<_>>());
    assert_eq!(cross(&mut net, ms(50)), [ms(111)]);
}

#[test]
fn a_relay_has_a_queue_of_its_own_even_inside_its_site() {
    let mut net = net(LONDON, "");
    let (first, second) = (relay(LONDON, 0), relay(LONDON, 1));
    assert_eq!((0..3_000).flat_map(|_| send(&mut net, ms(0), first, second)).count(), 1_000);
    assert_eq!(send(&mut net, ms(0), second, first), [Instant(100 + 200)]);
}

#[test]
fn loss_is_on_links_and_not_inside_a_site() {
    let mut net = net(LONDON, "loss_percent = 10");
    assert_near(stream(&mut net).iter().filter(|fate| fate.is_empty()).count(), 5_000, 5);
    assert!((0..1_000).all(|n| send(&mut net, ms(n), relay(LONDON, 0), Host::Caller(LONDON)).len() == 1));
}

#[test]
fn bursts_keep_the_share_lost_and_have_the_mean_length_asked_for() {
    let fates =
        stream(&mut degraded(Degradation { loss: 0.2, burst: Span::from_millis(20), ..<_>::default() }));
    let lost = fates.iter().filter(|fate| fate.is_empty()).count();
    let bursts = fates.windows(2).filter(|pair| !pair[0].is_empty() && pair[1].is_empty()).count();
    assert_near(lost, 10_000, 10);
    assert_near(lost * 2 / bursts, 20, 15);
}

#[test]
fn jitter_varies_the_delay_and_keeps_the_order() {
    let arrivals = stream(&mut net(LONDON, "jitter_ms = 5")).concat();
    let extras: Vec<_> = (0..).zip(&arrivals).map(|(n, &at)| (at - ms(2 * n + 11)).0).collect();
    assert!(arrivals.is_sorted());
    assert!(*extras.iter().min().unwrap() < 100 && (4_900..5_000).contains(extras.iter().max().unwrap()));
}

#[test]
fn datagrams_are_reordered_duplicated_and_corrupted_in_the_shares_asked_for() {
    let fates = stream(&mut degraded(Degradation { reorder: 0.05, duplicate: 0.1, ..<_>::default() }));
    assert_near(fates.iter().filter(|fate| fate.len() == 2).count(), 5_000, 5);
    assert_near(fates.windows(2).filter(|pair| pair[0][0] > pair[1][0]).count(), 2_375, 10);

    let mut net = degraded(Degradation { corrupt: 0.1, ..<_>::default() });
    let changed = |n: &u64| {
        let mut datagram = [0; SIZE];
        assert_eq!(net.send(ms(2 * n), relay(LONDON, 0), relay(PARIS, 0), &mut datagram).count(), 1);
        datagram != [0; SIZE]
    };
    assert_near((0..50_000).filter(changed).count(), 5_000, 5);
}

#[test]
fn a_one_way_cut_spares_the_way_back_and_a_partition_does_not() {
    let (mut out, mut back) = (net(LONDON, ""), net(PARIS, ""));
    begin(&mut out, ms(0), 0, LinkHarm::Cut { one_way: true });
    begin(&mut back, ms(0), 0, LinkHarm::Cut { one_way: true });
    assert_eq!(cross(&mut out, ms(0)), []);
    assert_eq!(send(&mut back, ms(0), relay(PARIS, 0), Host::Caller(LONDON)).len(), 1);

    back.apply(ms(1), &Change::Begin(1, Harm::Partition([vec![LONDON], vec![PARIS]])));
    assert_eq!(send(&mut back, ms(1), relay(PARIS, 0), Host::Caller(LONDON)), []);
    assert_eq!(back.transit(ms(1), LONDON), None);
}

#[test]
fn undoing_one_fault_leaves_the_others_on_the_same_link() {
    let mut net = degraded(Degradation { add_delay: Span::from_millis(300), ..<_>::default() });
    begin(&mut net, ms(0), 1, LinkHarm::Cut { one_way: false });
    assert_eq!(cross(&mut net, ms(0)), []);
    net.apply(ms(10), &Change::Undo(1));
    assert_eq!(cross(&mut net, ms(10)), [ms(321)]);
    net.apply(ms(20), &Change::Undo(0));
    assert_eq!(cross(&mut net, ms(20)), [ms(31)]);
}

#[test]
fn congestion_to_a_share_is_of_what_the_link_was_carrying() {
    let mut net = net(LONDON, "");
    stream(&mut net);
    begin(&mut net, ms(100_000), 7, LinkHarm::CongestToShare(0.5));
    assert_eq!(net.fell_to(7), Some(Rate::from_mbps(2.0)));
    assert_eq!((0..100).flat_map(|_| cross(&mut net, ms(100_000))).count(), 25);
}

#[test]
fn nothing_reaches_or_leaves_an_isolated_relay() {
    let mut net = net(LONDON, "");
    net.apply(ms(0), &Change::Begin(0, Harm::Relay(RelayId { site: LONDON, index: 0 }, 1.0)));
    net.apply(ms(0), &Change::Begin(1, Harm::Relay(RelayId { site: PARIS, index: 0 }, 1.0)));
    assert_eq!(send(&mut net, ms(0), relay(LONDON, 0), relay(LONDON, 1)), []);
    assert_eq!(send(&mut net, ms(0), Host::Caller(LONDON), relay(LONDON, 0)), []);
    assert_eq!(send(&mut net, ms(0), relay(LONDON, 1), relay(PARIS, 0)), []);
    assert_eq!(send(&mut net, ms(0), relay(LONDON, 1), relay(PARIS, 1)).len(), 1);
}
