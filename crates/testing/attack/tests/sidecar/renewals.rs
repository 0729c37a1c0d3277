//! A renewal meets another request, or a fault.

use emulation::ServerKind::Lite;
use sidecar::{Error, Request};
use wire::{Credential, IceCredential, VideoRate};

use crate::{Call, HOMES, Stage, ms};

fn fresh(stage: &mut Stage, name: &str) -> IceCredential {
    let [credential, _] = stage.world.mint_named(name.into(), VideoRate::NONE, HOMES);
    meshline_attack::with_ice(credential).ice.unwrap()
}

fn renewal(ice: &IceCredential) -> Request {
    Request { credential: Some(ice.clone()), ..Request::default() }
}

fn restart(generation: u32) -> Request {
    Request { generation: Some(generation), ..Request::default() }
}

fn verdict(stage: &mut Stage, name: &str, ice: &IceCredential) -> Result<(), Error> {
    stage.world.run(ms(2_010));
    stage.world.sidecar(stage.sidecar).sidecar.verdict(name, ice).unwrap()
}

#[test]
fn a_bad_one_is_not_taken_during_an_ice_restart() {
    let mut stage = Stage::new();
    let name = stage.call(Lite).credential.call;
    let bad = IceCredential { pwd: "x".repeat(24), ..fresh(&mut stage, &name) };
    stage.put(&name, restart(1)).unwrap();
    stage.put(&name, renewal(&bad)).unwrap();
    assert_eq!(verdict(&mut stage, &name, &bad), Err(Error::NotTaken));
    // By then no edge consents any more.
    stage.world.run(ms(40_000));
    let good = fresh(&mut stage, &name);
    stage.put(&name, renewal(&good)).unwrap();
    assert_eq!(verdict(&mut stage, &name, &good), Ok(()));
}

#[test]
fn one_that_waits_undoes_no_later_request() {
    let mut stage = Stage::new();
    let name = stage.call(Lite).credential.call;
    let ice = fresh(&mut stage, &name);
    stage.put(&name, Request { generation: Some(0), ..renewal(&ice) }).unwrap();
    stage.put(&name, restart(1)).unwrap();
    let confirmed = stage.find(&name).unwrap().ice;
    assert_eq!(verdict(&mut stage, &name, &ice), Ok(()));
    assert_eq!(stage.find(&name).unwrap().ice, confirmed);
}

#[test]
fn a_good_one_is_taken_though_the_edge_of_a_ringing_call_has_just_died() {
    let mut stage = Stage::new();
    let [credential, _] = stage.world.mint_ice(VideoRate::NONE, HOMES);
    stage.world.serve(stage.sidecar, &credential, Lite);
    stage.world.run(ms(2_100));
    let name = &credential.call;
    let (edge, ice) = (stage.find(name).unwrap().edge.unwrap(), fresh(&mut stage, name));
    stage.world.kill(edge);
    stage.put(name, renewal(&ice)).unwrap();
    assert_eq!(verdict(&mut stage, name, &ice), Ok(()));
}

#[test]
fn so_it_is_while_the_server_is_away() {
    let mut stage = Stage::new();
    let name = stage.call(Lite).credential.call;
    let (edge, ice) = (stage.find(&name).unwrap().edge.unwrap(), fresh(&mut stage, &name));
    stage.put(&name, restart(1)).unwrap();
    stage.world.kill(edge);
    stage.put(&name, renewal(&ice)).unwrap();
    assert_eq!(verdict(&mut stage, &name, &ice), Ok(()));
}

#[test]
fn a_bad_one_does_not_replace_a_credential_that_has_yet_to_be_tried() {
    let mut stage = Stage::new();
    let [credential, _] = stage.world.mint_ice(VideoRate::NONE, HOMES);
    let name = &credential.call;
    stage.put(name, renewal(credential.ice.as_ref().unwrap())).unwrap();
    let bad = IceCredential { pwd: "x".repeat(24), ..fresh(&mut stage, name) };
    stage.put(name, renewal(&bad)).unwrap();
    assert_eq!(verdict(&mut stage, name, &bad), Err(Error::NotTaken));
}

#[test]
fn a_good_one_starts_no_call_until_its_party_has_a_server() {
    for wait_ms in [0, 3_000, 8_000] {
        let mut stage = Stage::new();
        let [first, other] = stage.world.mint_ice(VideoRate::NONE, HOMES);
        let browser = stage.world.browse(&other);
        stage.renew(&first);
        stage.world.run(ms(2_000));
        let good = fresh(&mut stage, &first.call);
        assert_ne!(first.ice.as_ref(), Some(&good));
        stage.put(&first.call, renewal(&good)).unwrap();
        assert_eq!(verdict(&mut stage, &first.call, &good), Ok(()));
        stage.world.run(ms(wait_ms));
        assert_eq!(stage.world.total(|it| it.counters.admitted), 0);

        let credential = Credential { ice: Some(good), ..first };
        let server = stage.world.serve(stage.sidecar, &credential, Lite);
        stage.world.run(ms(2_000));
        stage.assert_heard(&Call { credential, server, browser });
        assert!(stage.world.total(|it| it.counters.admitted) > 0);
    }
}
