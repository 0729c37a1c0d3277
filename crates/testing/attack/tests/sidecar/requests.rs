//! What the app may say of a party.

use emulation::ServerKind::Lite;
use sidecar::{Error, Request, ServerIce};
use wire::{IceCredential, VideoRate};

use crate::{HOMES, Stage, ms};

#[test]
fn a_request_that_is_rejected_says_why_and_changes_nothing() {
    let mut stage = Stage::new();
    let call = stage.call(Lite);
    let (name, ice) = (call.credential.call.as_str(), call.credential.ice.clone().unwrap());
    let other = stage.world.mint_ice(VideoRate::NONE, HOMES)[0].ice.clone().unwrap();
    let with = |ice| Request { credential: Some(ice), generation: Some(9), server: None };
    let at = |ip: &str, ports| {
        let candidates =
            (1..=ports).map(|port| format!("candidate:1 1 udp 1 {ip} {port} typ host")).collect();
        with(IceCredential { candidates, ..ice.clone() })
    };
    for (name, request, error) in [
        ("a/b", with(other.clone()), Error::Name),
        ("new", Request::default(), Error::NoCredential),
        ("new", with(ice.clone()), Error::LegTaken(name.into())),
        (name, with(other), Error::OtherLeg),
        (name, with(IceCredential { ufrag: "abcd".into(), ..ice.clone() }), Error::NotMeshlines),
        (
            name,
            with(IceCredential { ufrag: "a".repeat(600), ..ice.clone() }),
            Error::Parameters("credential"),
        ),
        (name, at("2001:db8::1", 1), Error::NoCandidate("credential", stage.sidecar.ip())),
        (name, at("192.0.2.1", 33), Error::TooManyCandidates("credential")),
    ] {
        assert_eq!(stage.put(name, request), Err(error));
    }
    assert!(stage.find("new").is_none() && stage.assert_heard(&call) < ms(25));
}

#[test]
fn a_description_gives_the_parameters_of_its_bundles_transport() {
    let section =
        |mid, port| format!("m=audio {port} RTP 0\na=mid:{mid}\na=ice-ufrag:{mid}\na=candidate:{mid}\n");
    let describe = |head: &str, ports: [u16; 2]| {
        format!("v=0\na=ice-pwd:secret\n{head}{}{}", section("one", ports[0]), section("two", ports[1]))
    };
    let expected =
        ServerIce { ufrag: "two".into(), pwd: "secret".into(), candidates: vec!["candidate:two".into()] };
    for sdp in [describe("a=group:BUNDLE two one\n", [9, 9]), describe("", [0, 9])] {
        for sdp in [sdp.replace('\n', "\r\n"), sdp] {
            assert_eq!(ServerIce::from_description(&sdp).as_ref(), Ok(&expected));
        }
    }
    for (sdp, words) in [
        (describe("", [9, 9]), "several transports"),
        (describe("a=ice-lite\n", [0, 9]).replace("a=candidate", "a=x"), "no candidate"),
        (describe("", [0, 9]).replace("a=ice-pwd", "a=x"), "lacks"),
        (String::new(), "no media"),
    ] {
        assert!(ServerIce::from_description(&sdp).unwrap_err().to_string().contains(words));
    }
}
