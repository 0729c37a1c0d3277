//! A server keeps the route of a client's channel. Whatever happens, packets must go where a fresh look would send them.

use std::net::{Ipv4Addr, SocketAddr};

use meshline_turn::Rules;
use party::Grants;
use proptest::prelude::*;
use wire::Span;

use crate::client::{CHANNEL, User};
use crate::world::{LONDON, World};

/// Peers and channels go by their numbers, of which there are few.
#[derive(Clone, Copy, Debug)]
enum Step {
    Permit(u8),
    Bind(u8, u8),
    Wait(u64),
    /// The operator denies this peer, and no other.
    Deny(u8),
    SendOn(u8),
    HearFrom(u8),
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        1 => (0..3_u8).prop_map(Step::Permit),
        2 => (0..3_u8, 0..3_u8).prop_map(|(channel, peer)| Step::Bind(channel, peer)),
        2 => (100..320_u64).prop_map(Step::Wait),
        1 => (0..4_u8).prop_map(Step::Deny),
        4 => (0..3_u8).prop_map(Step::SendOn),
        4 => (0..3_u8).prop_map(Step::HearFrom),
    ]
}

fn peer(number: u8) -> SocketAddr {
    (Ipv4Addr::new(203, 0, 113, number + 1), 6_000).into()
}

fn channel_data(channel: u16) -> Vec<u8> {
    [&channel.to_be_bytes()[..], &[0, 2], b"hi"].concat()
}

fn play(steps: &[Step]) {
    let (mut world, mut grants, mut denied) = (World::lone(Rules::default()), Grants::default(), None);
    let mut user = User::allocated(&mut world, LONDON, 1);
    for &step in steps {
        user.refresh(&mut world, 3_600).unwrap();
        let now = world.now;
        match step {
            Step::Permit(to) if user.permit(&mut world, peer(to)).is_ok() => {
                grants.permit(now, &[peer(to)]).unwrap()
            }
            Step::Bind(on, to) if user.bind(&mut world, CHANNEL + u16::from(on), peer(to)).is_ok() => {
                grants.bind(now, CHANNEL + u16::from(on), peer(to)).unwrap()
            }
            Step::Permit(_) | Step::Bind(..) => {}
            // No sum of these comes as near to an expiry as requests take.
            Step::Wait(seconds) => world.run(Span::from_secs(seconds / 7 * 7)),
            Step::Deny(number) => {
                let host = world.host(LONDON);
                host.settings.rules.deny_peers = vec![peer(number).ip().into()];
                host.server.follow(host.settings.clone());
                denied = Some(peer(number));
            }
            Step::SendOn(on) => {
                let channel = CHANNEL + u16::from(on);
                world.client_sends(user.client, LONDON, &channel_data(channel));
                world.run(Span::from_millis(1));
                let expected = grants.peer_of(now, channel).map(|it| it.0).filter(|&it| Some(it) != denied);
                assert_eq!(world.outside.extract_if(.., |it| it.2 == b"hi").last().map(|it| it.1), expected);
            }
            Step::HearFrom(number) => {
                let from = peer(number);
                world.arrive(from, user.relayed, b"hi".into());
                world.run(Span::from_millis(1));
                let heard = world.inboxes.remove(&user.client.address).and_then(|mut it| it.pop());
                assert_eq!(heard.is_some(), grants.permits(now, from) && Some(from) != denied);
                if let Some((_, message)) = heard {
                    let on_channel = (message[0] >> 6 == 1).then_some(message);
                    assert_eq!(on_channel, grants.channel_of(now, from).map(channel_data));
                }
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn packets_go_where_the_grants_and_the_rules_of_the_moment_say(steps in prop::collection::vec(step(), 40..60)) {
        play(&steps);
    }
}
