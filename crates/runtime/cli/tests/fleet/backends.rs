//! The examples that mint credentials with other people's JWT libraries.

use std::process::Command;

use wire::{Claims, IceKey, Invitation, Issuer, VideoRate};

use crate::conversation::Conversation;
use crate::deployment::{Deployment, ipv4, repository, succeed};

fn assert_mints_working_credentials(program: &str, script: &str) {
    let mut fleet = Deployment::plan(&["london", "london", "paris", "paris"], ipv4, "--lanes 3");
    // Only the backend's copy of the directory gives relays every kind of address.
    let mut listing = fleet.listing();
    let members = listing.directory.sites.values_mut().flat_map(|site| site.relays.values_mut());
    for (number, member) in (1..).zip(members) {
        member.ipv6 = (number != 2).then(|| format!("2001:db8::{number}").parse().unwrap());
        member.tcp_port = (number != 3).then_some(443);
        member.web = Some(format!("wss://relay-{number}.example"));
    }
    listing.write(&fleet.shared("directory.toml")).unwrap();
    let arguments =
        ["fleet/directory.toml", "fleet/issuer.key", "paris", "london", "a.json", "b.json", "900"];
    succeed(Command::new(program).arg(repository(script)).args(arguments).current_dir(&fleet.folder));

    let (mut theirs, directory) = (fleet.credentials(), fleet.listing().directory);
    let claims = |token: &str| Claims::verify(token.as_bytes(), &directory.issuers).unwrap();
    let Claims { call, exp, .. } = claims(&theirs[0].token);
    let homes = ["paris", "london"].map(|site| directory.site_named(site).unwrap());
    let invitation =
        Invitation { call, video: [VideoRate(900); 2], homes, expires: exp, secret: theirs[0].secret };
    let ours = Issuer::new(&daemon::secrets::read(&fleet.shared("issuer.key")).unwrap())
        .mint(&directory, &invitation);
    let ice_key = IceKey::of_fleet(&daemon::secrets::read(&fleet.shared("fleet.key")).unwrap());
    for (theirs, ours) in theirs.iter().zip(&ours) {
        assert_eq!(theirs.edges, ours.edges);
        assert_eq!(Claims { exp, ..claims(&theirs.token) }, claims(&ours.token));
        assert_eq!(theirs.ice, theirs.clone().with_ice(&ice_key).ice);
    }

    theirs.iter_mut().flat_map(|it| &mut it.edges).for_each(|edge| (edge.ipv6, edge.tcp_port) = (None, None));
    fleet.start();
    assert_eq!(Conversation::start(theirs).finish().lost, 0);
}

#[test]
fn python_mints_a_call() {
    // The system's own interpreter is the one that sees the system's PyJWT.
    assert_mints_working_credentials("/usr/bin/python3", "examples/python/mint.py");
}

#[test]
fn javascript_mints_a_call() {
    assert_mints_working_credentials("node", "examples/javascript/mint.mjs");
}
