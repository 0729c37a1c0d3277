//! The lies of a stolen relay. Its siblings believe it more than other sites do, and none of that may outlive its removal.

use attack::{Handle, World, address, directory, identity, relay};
use routing::{LinkMetrics, LinkStatus};
use serde::Serialize;
use wire::{
    Address, Credential, Directory, Header, IceClaims, IceKey, Invitation, Issuer, Kind, Path, Rate, RelayId,
    Secret, SiteId, Span, TrafficClass, VideoRate,
};

use crate::abuse::pair;
use crate::ms;
use crate::webrtc::lost;

/// Their places among the signals, and among those that stay inside a site.
const LOCAL: u8 = 1;
const DELTAS: u8 = 2;
const BANDWIDTH: u8 = 6;

const THIEF: RelayId = relay(0, 2);
const SIBLINGS: [RelayId; 2] = [relay(0, 0), relay(0, 1)];

#[derive(Serialize)]
struct Delta {
    site: SiteId,
    base: u64,
    seq: u64,
    links: Vec<(SiteId, LinkMetrics)>,
}

#[derive(Serialize)]
struct Report<E> {
    needs: [Rate; TrafficClass::ALL.len()],
    sent: Rate,
    estimate: E,
    load: Option<u8>,
    wants_answer: bool,
}

/// London's third relay is stolen, and tells some `siblings` these `lies`.
fn tell(world: &mut World, siblings: &[RelayId], lies: &[impl Serialize]) {
    let rogue = world.pose(THIEF, &identity(THIEF));
    world.run(Span::from_secs(3));
    for (lie, to) in lies.iter().flat_map(|lie| siblings.iter().map(move |&to| (lie, to))) {
        let header = Header::new(Kind::Signal, Address::Relay(to.index), Path::new([to.site]).unwrap());
        world.rogue(rogue).pass(to, header, &wire::encode(&pair(THIEF, (LOCAL, lie))));
        world.run(ms(1));
    }
    world.kill(rogue);
}

fn remove_the_thief(world: &mut World) {
    remove_the_thief_and_wait(world, Span::from_secs(30));
}

fn remove_the_thief_and_wait(world: &mut World, wait: Span) {
    let mut directory = Directory::clone(&world.directory);
    directory.sites.get_mut(&THIEF.site).unwrap().relays.remove(&THIEF.index);
    world.reload(directory);
    world.run(wait);
}

/// The false changes keep the sequence number, so no digest shows them.
#[test]
fn link_state_that_a_sibling_falsified_is_put_right() {
    let (paris, madrid) = (SiteId(1), SiteId(2));
    let lie = |seq| Delta { site: paris, base: seq, seq, links: vec![(madrid, LinkMetrics::DOWN)] };
    let lies = (0..60).map(|count| (DELTAS, vec![lie(count << 8), lie(count << 8 | 1)]));
    for victim in SIBLINGS {
        let mut world = World::new(directory(&[3, 2, 2], 100.0));
        tell(&mut world, &[victim], &lies.clone().collect::<Vec<_>>());
        assert_eq!(world.relay(victim).link(paris, madrid).link_status, LinkStatus::Down);
        remove_the_thief(&mut world);
        assert_eq!(world.relay(victim).link(paris, madrid).link_status, LinkStatus::Up);
    }
}

/// Paris's only relay lies between London and Madrid. Only hops can measure a packet's age, so it can hide a second of that.
#[test]
fn a_packet_whose_age_a_stolen_relay_hides_still_comes_once_and_whole() {
    let mut fleet = directory(&[1, 1, 1], 100.0);
    fleet.links.insert((SiteId(0), SiteId(2)), Rate::ZERO);
    let (mut world, thief) = (World::new(fleet), relay(1, 0));
    let parties = world.call(VideoRate::NONE, [0, 2]);
    let rogue = world.pose(thief, &identity(thief));
    world.run(Span::from_secs(1));
    world.phone(parties[0]).is_behind_a_thief = true;
    world.phone(parties[1]).is_behind_a_thief = true;
    let before = world.phone(parties[1]).heard.len();
    for packet in [(); 2].map(|()| world.rogue(rogue).heard.clone()).concat() {
        let (header, sealed) = Header::decode(&packet).unwrap();
        for to in [relay(0, 0), relay(2, 0)].into_iter().filter(|_| header.kind == Kind::Audio) {
            let path = Path::new([thief.site, to.site]).unwrap();
            world.rogue(rogue).pass(to, Header::new(Kind::Audio, header.to, path), sealed);
        }
    }
    world.run(Span::from_secs(1));
    assert!(world.phone(parties[1]).heard.len() > before);
}

/// It says that each link must be drained for ever, under a version that no other exceeds.
#[test]
fn a_link_that_a_sibling_said_was_narrow_is_used_again() {
    for version in [1_000, i32::MAX as u32, u32::MAX] {
        let estimate = || pair(version, Some((Rate::from_kbps(80), Span(u64::MAX), Span(u64::MAX), true)));
        let report = || Report {
            needs: Default::default(),
            sent: Rate::ZERO,
            estimate: estimate(),
            load: None,
            wants_answer: false,
        };
        let lies = [1, 2].map(|far| (BANDWIDTH, SiteId(far), report()));
        let mut world = World::new(directory(&[3, 2, 2], 100.0));
        world.call(VideoRate::NONE, [0, 1]);
        tell(&mut world, &SIBLINGS, &lies);
        remove_the_thief(&mut world);
        for _ in 0..3 {
            let call = world.call(VideoRate::USUAL, [0, 1]);
            world.run(Span::from_secs(2));
            assert_eq!(world.lost(call), 0, "version {version}");
        }
    }
}

/// The first call between two Londoners that `mint` gives, of those whose edge is the thief.
fn at_the_thief(mint: impl FnMut() -> [Credential; 2]) -> [Credential; 2] {
    std::iter::repeat_with(mint).find(|it| it[0].edges[0].id == THIEF).unwrap()
}

/// The thief admits a call whose tokens it has signed itself, and vouches for those to its siblings.
#[test]
fn a_call_whose_tokens_a_thief_forged_ends_with_its_removal() {
    let (mut world, forger) = (World::new(directory(&[3, 2, 2], 100.0)), Issuer::new(&Secret([66; 32])));
    let (mut own, now, mut count) = (Directory::clone(&world.directory), world.now, 0);
    own.issuers.push(forger.public_key());
    world.relay(THIEF).set_directory(now, own.into());
    let forged = at_the_thief(|| {
        count += 1;
        let (call, secret) = (format!("forged-{count}"), Secret([count; 32]));
        let (video, homes) = ([VideoRate::NONE; 2], [THIEF.site; 2]);
        forger.mint(&world.directory, &Invitation { call, video, homes, since: 0, expires: 1 << 40, secret })
    });
    let honest = at_the_thief(|| world.mint(VideoRate::NONE, [0, 0]));
    let [forged, honest] = [forged, honest].map(|call| call.map(|it| world.join(&it, VideoRate::NONE)));
    world.run(Span::from_secs(10));
    assert!(world.phone(forged[0]).has_heard());

    remove_the_thief(&mut world);
    world.kill(address(THIEF));
    world.run(Span::from_secs(5));
    let before = [forged, honest].map(|call| world.phone(call[0]).heard.len());
    world.run(Span::from_secs(2));
    let after = [forged, honest].map(|call| world.phone(call[0]).heard.len());
    assert_eq!([after[0] - before[0], after[1] - before[1]], [0, 100]);
}

/// A page's edge tells its candidates of its token unasked.
#[test]
fn a_thief_can_not_vouch_for_the_forged_token_of_a_page() {
    let mut world = World::new(directory(&[3, 2, 2], 100.0));
    let call = at_the_thief(|| world.mint_ice(VideoRate::NONE, [0, 0]));
    let _ = call.each_ref().map(|it| world.browse(it));
    world.run(Span::from_secs(4));
    let (genuine, leg) = (&call[0].token, wire::Claims::peek(&call[0].token).unwrap().leg());
    let forged = format!("{}.{}", genuine.rsplit_once('.').unwrap().0, "A".repeat(86));
    let is_believed = [genuine, &forged].map(|token| {
        let now = world.now;
        world.relay(THIEF).note_page_token(now, leg, token.as_bytes());
        let mut ask = || {
            world.run(ms(200));
            let now = world.now;
            world.relay(call[0].edges[1].id).is_page_vouched_for(now, leg, token.as_bytes())
        };
        (0..50).any(|_| ask())
    });
    assert_eq!(is_believed, [true, false]);
}

/// What a thief can mint with the ICE key: no signature, its own, or that of a call which it was shown.
fn forgeries(world: &mut World) -> [[Credential; 2]; 3] {
    let (key, forger) = (IceKey::of_fleet(&attack::FLEET_SECRET), Issuer::new(&Secret([66; 32])));
    let [shown, _] = world.mint_ice(VideoRate::NONE, [1, 2]).map(|it| it.ice.unwrap().ufrag);
    [Some(""), None, Some(&shown[IceClaims::LENGTH..])].map(|signature| {
        world.mint(VideoRate::NONE, [1, 2]).map(|credential| {
            let mut credential = credential.with_ice(&key, &forger);
            let ufrag = &mut credential.ice.as_mut().unwrap().ufrag;
            signature.inspect(|it| ufrag.replace_range(IceClaims::LENGTH.., it));
            credential
        })
    })
}

/// Which of these calls are heard in the next 2 s.
fn are_heard<const N: usize>(world: &mut World, calls: [[Handle; 2]; N]) -> [bool; N] {
    let before = calls.map(|call| world.browser(call[0]).heard[0]);
    world.run(Span::from_secs(2));
    std::array::from_fn(|call| world.browser(calls[call][0]).heard[0] > before[call])
}

/// The honest call comes first.
fn start_webrtc_calls(world: &mut World) -> [[Handle; 2]; 4] {
    let ([a, b, c], honest) = (forgeries(world), world.mint_ice(VideoRate::NONE, [1, 2]));
    let calls = [honest, a, b, c].map(|call| call.map(|it| world.browse(&it)));
    world.run(Span::from_secs(4));
    calls
}

fn remove_the_thief_and_its_secret(world: &mut World) {
    remove_the_thief(world);
    for relay in world.directory.clone().relays() {
        world.relay(relay).set_fleet_secrets(vec![Secret([77; 32])]);
    }
    world.run(Span::from_secs(30));
}

#[test]
fn no_webrtc_call_that_a_thief_minted_outlives_its_removal() {
    let mut world = World::new(directory(&[3, 2, 2], 100.0));
    let calls = start_webrtc_calls(&mut world);
    remove_the_thief_and_its_secret(&mut world);
    assert_eq!(are_heard(&mut world, calls), [true, false, false, false]);
    assert_eq!((world.total(|status| status.callers), lost(&mut world, calls[0])), (2, [0, 0]));
}

/// Its place among the signals.
const ICE: u8 = 15;

/// A restarted candidate is told the password of an admitted call in this way.
#[test]
fn a_password_that_a_thief_tells_its_siblings_starts_no_call() {
    for signed_ufrags in [false, true] {
        let mut world = World::new(Directory { signed_ufrags, ..directory(&[3, 2, 2], 100.0) });
        let rogue = world.pose(THIEF, &identity(THIEF));
        world.run(Span::from_secs(3));
        let call = world.mint(VideoRate::NONE, [0, 0]).map(|credential| {
            let claims = IceClaims::from(&wire::Claims::peek(&credential.token).unwrap());
            let ice = IceKey(Secret([66; 32])).mint(&claims, &credential.edges);
            let (leg, ufrag, password) = (claims.leg, ice.ufrag.clone(), ice.pwd.clone());
            let lie = wire::encode(&pair(THIEF, (ICE, ice::Message::Password { leg, ufrag, password })));
            for to in SIBLINGS {
                let header =
                    Header::new(Kind::Signal, Address::Relay(to.index), Path::new([to.site]).unwrap());
                world.rogue(rogue).pass(to, header, &lie);
            }
            world.run(ms(10));
            Credential { ice: Some(ice), ..credential }
        });
        world.kill(rogue);
        remove_the_thief_and_wait(&mut world, Span::from_secs(3));
        let call = call.map(|it| world.browse(&it));
        world.run(Span::from_secs(8));
        assert_eq!(are_heard(&mut world, [call]), [!signed_ufrags]);
    }
}

/// A fleet whose backend has not always signed. Its relays can't tell those credentials from a thief's.
#[test]
fn unsigned_ufrags_are_good_until_the_directory_asks_for_signatures() {
    let mut world = World::new(Directory { signed_ufrags: false, ..directory(&[3, 2, 2], 100.0) });
    let calls = start_webrtc_calls(&mut world);
    assert_eq!(are_heard(&mut world, calls), [true; 4]);
    world.reload(directory(&[3, 2, 2], 100.0));
    world.run(Span::from_secs(1));
    assert_eq!(are_heard(&mut world, calls), [true, false, false, false]);
    assert_eq!((world.total(|status| status.callers), lost(&mut world, calls[0])), (2, [0, 0]));
}

/// The password does not cover the signature, so any user can send false ones: here for 1,200 legs, each second.
#[test]
fn a_user_with_many_credentials_keeps_nobody_from_having_a_signature_verified() {
    let mut world = World::new(directory(&[1, 1, 1], 100.0));
    let (key, forger) = (IceKey::of_fleet(&attack::FLEET_SECRET), Issuer::new(&Secret([66; 32])));
    let credentials = (0..600).flat_map(|_| world.mint(VideoRate::NONE, [0, 0]));
    let checks: Vec<_> = credentials
        .map(|it| emulation::Signer::new(&it.with_ice(&key, &forger).ice.unwrap(), 1).check(1, false))
        .collect();
    let flood = |world: &mut World, seconds| {
        for _ in 0..seconds {
            for (check, relay) in checks.iter().flat_map(|it| [0, 1, 2].map(|site| (it, relay(site, 0)))) {
                world.inject(([10, 200, 0, 1], 9).into(), address(relay), check);
            }
            world.run(Span::from_secs(1));
        }
    };
    flood(&mut world, 3);
    let call = world.mint_ice(VideoRate::NONE, [0, 0]).map(|it| world.browse(&it));
    flood(&mut world, 4);
    assert!(call.iter().all(|&party| world.browser(party).heard[0] > 0));
}

/// The rest of the runbook: the backend gets a new key, and the old one is removed and then denied.
#[test]
fn no_call_with_credentials_that_a_thief_was_shown_outlives_the_denial_of_their_issuer() {
    let (mut world, none) = (World::new(directory(&[3, 2, 2], 100.0)), VideoRate::NONE);
    let shown = at_the_thief(|| world.mint_ice(none, [0, 0]));
    let by_ice = shown.each_ref().map(|it| world.browse(it));
    let by_token = at_the_thief(|| world.mint(none, [0, 0])).map(|it| world.join(&it, none));
    world.run(Span::from_secs(4));
    remove_the_thief_and_wait(&mut world, Span::from_secs(5));
    world.kill(address(THIEF));
    let (old, mut next) = (world.directory.issuers[0], Directory::clone(&world.directory));
    world.app_key = Secret([88; 32]);
    next.issuers = vec![Issuer::new(&world.app_key).public_key()];
    world.reload(next.clone());
    // These never saw the tokens while their issuer was listed.
    for sibling in SIBLINGS {
        world.restart(sibling, true);
        world.run(Span::from_secs(10));
    }
    let (key, issuer) = (IceKey::of_fleet(&attack::FLEET_SECRET), Issuer::new(&world.app_key));
    let honest = world.mint(none, [0, 0]).map(|it| world.browse(&it.with_ice(&key, &issuer)));
    world.run(Span::from_secs(4));
    let hear = |world: &mut World, by_ice| {
        let before = world.phone(by_token[0]).heard.len();
        (are_heard(world, [honest, by_ice]), world.phone(by_token[0]).heard.len() > before)
    };
    assert_eq!(hear(&mut world, by_ice), ([true, true], true));

    next.denied.users.insert(wire::UserId::of_issuer(old));
    world.reload(next);
    world.run(Span::from_secs(2));
    assert_eq!(hear(&mut world, by_ice), ([true, false], false));
    let again = shown.each_ref().map(|it| world.browse(it));
    world.run(Span::from_secs(8));
    assert_eq!(hear(&mut world, again), ([true, false], false));
    assert_eq!((world.total(|status| status.callers), lost(&mut world, honest)), (2, [0, 0]));
}
