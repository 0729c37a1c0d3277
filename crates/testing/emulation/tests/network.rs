//! The network does what the scenario format says.

use std::net::SocketAddrV4;
use std::path::Path;

use meshline_emulation::{Change, Flow, Harm, Host, SiteNet};
use scenario::{Atlas, BufferKeys, Capacity, Degradation, Discipline, LinkHarm, Scenario};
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

fn flow(source_port: u16) -> Flow {
    [SocketAddrV4::new([10, 0, 0, 1].into(), source_port), SocketAddrV4::new([10, 1, 0, 1].into(), 7_400)]
}

fn send(net: &mut SiteNet, now: Instant, from: Host, to: Host) -> Vec<Instant> {
    net.send(now, from, to, flow(0), &mut [0; SIZE]).collect()
}

fn cross(net: &mut SiteNet, now: Instant) -> Vec<Instant> {
    send(net, now, Host::Caller(LONDON), relay(PARIS, 0))
}

/// The fates of 50,000 datagrams sent 2 ms apart.
fn stream(net: &mut SiteNet) -> Vec<Vec<Instant>> {
    (0..50_000).map(|n| cross(net, ms(2 * n))).collect()
}

fn begin(net: &mut SiteNet, now: Instant, fault: usize, harm: LinkHarm) {
    net.apply(now, &Change::Begin(fault, Harm::Link([LONDON, PARIS], harm), Instant::NEVER));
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
        assert_eq!(net.send(ms(2 * n), relay(LONDON, 0), relay(PARIS, 0), flow(0), &mut datagram).count(), 1);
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

    back.apply(ms(1), &Change::Begin(1, Harm::Partition([vec![LONDON], vec![PARIS]]), Instant::NEVER));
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
    begin(&mut net, ms(100_000), 7, LinkHarm::Congest(Capacity::LoadShare(0.5), BufferKeys::default()));
    assert_eq!(net.fell_to(7), Some(Rate::from_mbps(2.0)));
    assert_eq!((0..100).flat_map(|_| cross(&mut net, ms(100_000))).count(), 25);
}

#[test]
fn nothing_reaches_or_leaves_an_isolated_relay() {
    let mut net = net(LONDON, "");
    net.apply(ms(0), &Change::Begin(0, Harm::Relay(RelayId { site: LONDON, index: 0 }, 1.0), Instant::NEVER));
    net.apply(ms(0), &Change::Begin(1, Harm::Relay(RelayId { site: PARIS, index: 0 }, 1.0), Instant::NEVER));
    assert_eq!(send(&mut net, ms(0), relay(LONDON, 0), relay(LONDON, 1)), []);
    assert_eq!(send(&mut net, ms(0), Host::Caller(LONDON), relay(LONDON, 0)), []);
    assert_eq!(send(&mut net, ms(0), relay(LONDON, 1), relay(PARIS, 0)), []);
    assert_eq!(send(&mut net, ms(0), relay(LONDON, 1), relay(PARIS, 1)).len(), 1);
}

fn congest(mbps: f64, discipline: Option<Discipline>, depth_ms: Option<u64>) -> Harm {
    let keys = BufferKeys { discipline, depth: depth_ms.map(Span::from_millis) };
    Harm::Link([LONDON, PARIS], LinkHarm::Congest(Capacity::Rate(Rate::from_mbps(mbps)), keys))
}

fn burst(net: &mut SiteNet, now: Instant) -> Vec<Instant> {
    (0..3_000).flat_map(|_| cross(net, now)).collect()
}

#[test]
fn congestion_keeps_the_links_queue_unless_it_brings_its_own() {
    let held = |harm| {
        let mut net = net(LONDON, "queue_ms = 500");
        net.apply(ms(0), &Change::Begin(0, harm, ms(5_000)));
        let during = burst(&mut net, ms(0)).len();
        net.apply(ms(5_000), &Change::Undo(0));
        [during, burst(&mut net, ms(5_000)).len()]
    };
    assert_eq!(held(congest(4.0, None, None)), [250, 500]);
    assert_eq!(held(congest(4.0, None, Some(2_000))), [1_000, 500]);
}

#[test]
fn what_is_queued_when_congestion_ends_drains_at_the_full_rate() {
    let mut net = net(LONDON, "");
    net.apply(ms(0), &Change::Begin(0, congest(0.8, None, Some(1_000)), ms(500)));
    let expected: Vec<_> = (10..=500).step_by(10).chain(501..=550).map(|left| ms(left + 10)).collect();
    assert_eq!(burst(&mut net, ms(0)), expected);
    net.apply(ms(500), &Change::Undo(0));
    assert_eq!(cross(&mut net, ms(500)), [ms(561)]);
}

#[test]
fn a_policer_starts_full_delays_nothing_and_holds_at_least_one_packet() {
    let mut net = net(LONDON, "queue = 'policer'\nqueue_ms = 20");
    assert_eq!(burst(&mut net, ms(0)), [ms(10); 20]);
    assert_eq!(burst(&mut net, ms(5)), [ms(15); 5]);
    net.apply(ms(6), &Change::Begin(0, congest(0.008, None, None), Instant::NEVER));
    assert_eq!([6, 505, 506].map(|now| burst(&mut net, ms(now)).len()), [1, 0, 1]);
}

#[test]
fn codel_lets_a_burst_pass_and_drops_ever_faster_from_a_standing_queue() {
    let mut net = net(LONDON, "queue = 'codel'\nqueue_ms = 1000");
    assert_eq!((0..100).flat_map(|_| cross(&mut net, ms(0))).count(), 100);

    // One datagram leaves each millisecond, so a drop's time follows from the count of those before it.
    let kept: Vec<_> = (0..400).map(|_| cross(&mut net, ms(1_000)).len()).collect();
    let drops = (0..400).filter(|&n| kept[n] == 0).map(|n| kept[..n].iter().sum::<usize>());
    assert_eq!(drops.collect::<Vec<_>>(), [105, 205, 276, 334, 384]);
}

#[test]
fn a_share_of_flows_gets_nothing_through_and_the_others_lose_nothing() {
    let mut net = degraded(Degradation { dead_flows: 0.3, ..<_>::default() });
    let mut now = ms(0);
    let mut passes = |flow| {
        now += Span::from_millis(2);
        net.send(now, Host::Caller(LONDON), relay(PARIS, 0), flow, &mut [0; SIZE]).count() == 1
    };
    let by_source: Vec<_> = (0..5_000).map(|port| passes(flow(port))).collect();
    assert_eq!(by_source, (0..5_000).map(|port| passes(flow(port))).collect::<Vec<_>>());
    let by_destination: Vec<_> = (0..5_000).map(|port| passes([flow(port)[1], flow(port)[0]])).collect();
    assert_ne!(by_source, by_destination);
    for fates in [by_source, by_destination] {
        assert_near(fates.iter().filter(|&&passed| !passed).count(), 1_500, 7);
    }
}

#[test]
fn an_mtu_counts_the_headers() {
    let passes = |mtu| cross(&mut degraded(Degradation { mtu: Some(mtu), ..<_>::default() }), ms(0)).len();
    assert_eq!([1_000, 999].map(passes), [1, 0]);
}

/// Each kind of noise, on a link that nothing queues at.
fn noisy() -> SiteNet {
    let mut net = net(LONDON, "loss_percent = 5\njitter_ms = 5");
    let bursts = Degradation { loss: 0.1, burst: Span::from_millis(20), ..<_>::default() };
    begin(&mut net, ms(0), 0, LinkHarm::Degrade(bursts));
    begin(
        &mut net,
        ms(0),
        1,
        LinkHarm::Degrade(Degradation { reorder: 0.1, duplicate: 0.1, ..<_>::default() }),
    );
    net.apply(ms(0), &Change::Begin(2, Harm::Relay(RelayId { site: PARIS, index: 0 }, 0.1), Instant::NEVER));
    net
}

#[test]
fn one_more_datagram_changes_the_fate_of_none_that_is_sent_20_ms_later() {
    let mut busier = noisy();
    cross(&mut busier, ms(0));
    assert_eq!(stream(&mut busier)[10..], stream(&mut noisy())[10..]);
}

#[test]
fn datagrams_that_are_sent_at_one_instant_or_reported_out_of_order_are_lost_independently() {
    for times in [[0, 0, 0], [0, 20, 0]] {
        let mut net = net(LONDON, "loss_percent = 50");
        let mut patterns = [0; 8];
        for n in 0..8_000 {
            let fates = times.map(|at| cross(&mut net, ms(40 * n + at)).len());
            patterns[fates[0] + 2 * fates[1] + 4 * fates[2]] += 1;
        }
        patterns.into_iter().for_each(|count| assert_near(count, 1_000, 10));
    }
}
