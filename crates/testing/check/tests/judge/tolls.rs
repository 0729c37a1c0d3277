//! No relay is blamed for the packets that a party's own last mile lost or held, and those hide nothing else.

use std::ops::Range;

use meshline_check::{Datagram, Report, Stream, Verdict};
use scenario::Client;
use wire::Span;

use crate::play::*;

/// What becomes of one of A's packets.
#[derive(Clone, Copy)]
enum Lot {
    Prompt,
    LostOnUplink,
    LostOnDownlink,
    LostByRelays,
    /// The uplink holds it for the first time. Relays add the second, or lose it.
    Held(u64, Option<u64>),
    /// Relays lose it, while both last miles lose a datagram that goes the other way.
    LostBesideOthers,
}

/// Whether recovery and admission are broken by a call whose packets have this `lot` in a `period`.
fn broken(client: Client, period: Range<u64>, lot: impl Fn(u64) -> Lot) -> [bool; 2] {
    let mut play = Play::with("[[access]]\nname = 'wifi'\nloss_percent = 4\nburst_ms = 50");
    play.run.scenario.groups[0].client = client;
    play.run.scenario.groups[0].access = [scenario::ProfileId(0); 2];
    let [a, b] = play.admit();
    a.measured(at(0), 1.0);
    b.measured(at(0), 1.0);
    for sent in (START..END).step_by(20) {
        let (payload, answer) = (packet(a, sent, Stream::Audio), packet(b, sent, Stream::Audio));
        a.receive(at(sent + BEST), Stream::Audio, &answer);
        let note = |record: &mut meshline_check::PartyRecord,
                    payload: &[u8],
                    is_uplink,
                    held: Option<u64>| match (client, held.map(Span::from_millis)) {
            (Client::Webrtc, Some(by)) => record.held(at(sent), payload, by),
            (Client::Webrtc, None) => record.lost(at(sent), payload),
            (_, held) => record.crossed(at(sent), Datagram { is_uplink, size: 150, age: Span::ZERO, held }),
        };
        match if period.contains(&sent) { lot(sent / 20) } else { Lot::Prompt } {
            Lot::Prompt => b.receive(at(sent + BEST), Stream::Audio, &payload),
            Lot::LostOnUplink => note(a, &payload, true, None),
            Lot::LostOnDownlink => note(b, &payload, false, None),
            Lot::LostByRelays => {}
            Lot::Held(by, more) => {
                note(a, &payload, true, Some(by));
                more.into_iter()
                    .for_each(|more| b.receive(at(sent + BEST + by + more), Stream::Audio, &payload));
            }
            Lot::LostBesideOthers => {
                note(a, &answer, false, None);
                note(b, &answer, true, None);
            }
        }
    }
    let Report { promises, all, .. } = play.report();
    assert_eq!(all.calls.usable_share, Some(0.0), "the parties heard it, whoever is to blame");
    [promises.recovery, promises.admission].map(|verdict| verdict == Verdict::Broken)
}

#[test]
fn what_a_last_mile_loses_breaks_no_promise_but_the_library_must_recover_from_it() {
    for lot in [Lot::LostOnUplink, Lot::LostOnDownlink] {
        assert_eq!(broken(Client::Webrtc, 5_000..7_000, |_| lot), [false, false]);
        assert_eq!(broken(Client::Library, 5_000..7_000, |_| lot), [true, false]);
    }
}

#[test]
fn a_lossy_last_mile_excuses_no_packet_that_it_did_not_lose_and_nor_does_its_other_direction() {
    for client in [Client::Webrtc, Client::Library] {
        let one_in_fifty = |n| if n % 50 == 0 { Lot::LostByRelays } else { Lot::Prompt };
        assert_eq!(broken(client, START..END, one_in_fifty), [false, true]);
        assert_eq!(broken(client, 5_000..5_220, |_| Lot::LostByRelays), [false, true]);
        assert_eq!(broken(client, 5_000..6_020, |_| Lot::LostBesideOthers), [true, true]);
    }
}

#[test]
fn a_packet_that_the_uplink_loses_shortens_a_gap_by_its_own_interval_and_does_not_end_it() {
    let mixed = |n| if n % 5 == 0 { Lot::LostOnUplink } else { Lot::LostByRelays };
    assert_eq!(broken(Client::Webrtc, 5_000..6_300, mixed), [true, true]);
    assert_eq!(broken(Client::Webrtc, 5_000..6_200, mixed), [false, true]);
    assert_eq!(broken(Client::Library, 5_000..5_300, mixed), [false, true]);
}

#[test]
fn relays_may_drop_a_held_packet_only_if_no_path_would_have_been_in_time() {
    assert_eq!(broken(Client::Webrtc, 5_000..7_000, |_| Lot::Held(401 - BEST, None)), [false, false]);
    assert_eq!(broken(Client::Webrtc, 5_000..7_000, |_| Lot::Held(400 - BEST, None)), [true, true]);
}

#[test]
fn a_held_packet_is_judged_by_the_rest_of_its_delay() {
    for client in [Client::Webrtc, Client::Library] {
        // The relays' part grows slowly, so that it makes no gap.
        let slowed_by = |most: u64| move |n: u64| Lot::Held(90, Some(most.min(n - 250)));
        assert_eq!(broken(client, 5_000..END, slowed_by(299 - BEST)), [false, false]);
        assert_eq!(broken(client, 5_000..END, slowed_by(300 - BEST)), [false, true]);
    }
}
