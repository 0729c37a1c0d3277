//! Floods from a host that has no session. `FLOOD_RATE=200000` and `--nocapture` show how much is withstood.

use std::net::UdpSocket;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use wire::{Credential, Outbox, mix};

use crate::conversation::Conversation;
use crate::deployment::{Deployment, ipv4};

/// Datagrams a second: more than a relay answers handshakes, and few enough for a small machine.
const RATE: u64 = 6_000;

/// Longer than an offer stands, so that the relay's memory reaches its peak.
const LENGTH: Duration = Duration::from_secs(7);

/// More than the 20,000 offers that can stand at once, so that a hello is new again when it is repeated.
const DATAGRAMS: u64 = 24_000;

/// Those offers take up to 70 MB.
const MOST_GROWTH_MB: u64 = 120;

fn noise(number: u64, bytes: usize) -> Vec<u8> {
    (0..).flat_map(|word| mix(number, word).to_le_bytes()).take(bytes).collect()
}

fn junk(_: &Credential) -> Vec<Vec<u8>> {
    (0..DATAGRAMS).map(|number| noise(number, mix(number, 0) as usize % 1_400)).collect()
}

/// A caller's hello can't be told from noise without a key exchange.
fn forged_hellos(_: &Credential) -> Vec<Vec<u8>> {
    (0..DATAGRAMS)
        .map(|number| [&[2 << 2], &noise(number, 4)[..], &[1], &noise(!number, 48)].concat())
        .collect()
}

/// Real hellos with a real token, whose welcomes are never taken up.
fn unfinished_joins(credential: &Credential) -> Vec<Vec<u8>> {
    let (now, edge, mut out) = (wire::Instant(0), &credential.edges[0], Outbox::default());
    let mut callers = trunk::Endpoint::for_caller(now, trunk::Settings::default(), [1; 32]);
    (0..DATAGRAMS).for_each(|_| _ = callers.dial(now, edge.address, edge.key, credential.token.as_bytes()));
    callers.advance(now, &mut out);
    out.iter().map(|(_, hello)| hello.to_vec()).collect()
}

#[test]
fn floods_leave_calls_usable_new_ones_possible_and_memory_bounded() {
    let rate = std::env::var("FLOOD_RATE").map_or(RATE, |rate| rate.parse().unwrap());
    let mut fleet = Deployment::plan(&["london", "paris"], ipv4, "");
    fleet.start();
    let [attacker, _] = fleet.mint("london", "paris");
    let (socket, at_rest) = (UdpSocket::bind("127.0.0.2:0").unwrap(), fleet.peak_memory_mb("london/0"));
    let kinds =
        [("junk", junk as fn(&_) -> _), ("forged hellos", forged_hellos), ("joins", unfinished_joins)];

    for (name, make) in kinds {
        let (datagrams, is_over) = (make(&attacker), AtomicBool::new(false));
        let (call, began) = (Conversation::start(fleet.mint("london", "paris")), Instant::now());
        let flood = || {
            let due = |sent: &(u64, _)| {
                while sent.0.is_multiple_of(32) && sent.0 as f64 > began.elapsed().as_secs_f64() * rate as f64
                {
                    sleep(Duration::from_micros(200));
                }
                // The limit is for a test that has failed, and will never say that it is over.
                !is_over.load(Relaxed) && began.elapsed() < LENGTH * 10
            };
            let paced = (0..).zip(datagrams.iter().cycle()).take_while(due);
            let sent = paced.filter(|(_, it)| socket.send_to(it, attacker.edges[0].address).is_ok()).count();
            sent as f64 / began.elapsed().as_secs_f64()
        };
        thread::scope(|scope| {
            let flood = scope.spawn(flood);
            sleep(LENGTH / 2);
            let (credentials, dialled) = (fleet.mint("london", "paris"), Instant::now());
            let (newcomer, wait) = (Conversation::start(credentials), dialled.elapsed());
            sleep(LENGTH.saturating_sub(began.elapsed()));
            let (outcome, frames) = (call.finish(), began.elapsed().as_millis() as usize / 20);
            is_over.store(true, Relaxed);

            let (sent, growth) = (flood.join().unwrap(), fleet.peak_memory_mb("london/0") - at_rest);
            println!(
                "{sent:.0} {name} a second: {outcome:?} of {frames}, +{growth} MB, a new call in {wait:?}"
            );
            assert!(outcome.lost <= frames / 100 && outcome.longest_gap < Duration::from_secs(1));
            assert!(growth < MOST_GROWTH_MB);
            newcomer.finish();
        });
    }
    let counters = fleet.report("london/0").status.trunk_counters;
    assert!(
        [counters.strangers, counters.forged, counters.handshakes, counters.turned_away]
            .iter()
            .all(|&n| n > 1_000)
    );
}
