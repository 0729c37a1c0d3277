//! The examples that mint credentials with other people's JWT libraries.

use std::process::Command;

use wire::{Claims, Invitation, Issuer, VideoRate};

use crate::conversation::Conversation;
use crate::deployment::{Deployment, ipv4, repository, succeed};

fn assert_mints_working_credentials(program: &str, script: &str) {
    let mut fleet = Deployment::plan(&["london", "london", "paris", "paris"], ipv4, "--lanes 3");
    let arguments =
        ["fleet/directory.toml", "fleet/issuer.key", "paris", "london", "a.json", "b.json", "900"];
    succeed(Command::new(program).arg(repository(script)).args(arguments).current_dir(&fleet.folder));

    let (theirs, directory) = (fleet.credentials(), fleet.listing().directory);
    let claims = |token: &str| Claims::verify(token.as_bytes(), &directory.issuers).unwrap();
    let Claims { call, exp, .. } = claims(&theirs[0].token);
    let homes = ["paris", "london"].map(|site| directory.site_named(site).unwrap());
    let invitation =
        Invitation { call, video: [VideoRate(900); 2], homes, expires: exp, secret: theirs[0].secret };
    let ours = Issuer::new(&daemon::secrets::read(&fleet.shared("issuer.key")).unwrap())
        .mint(&directory, &invitation);
    for (theirs, ours) in theirs.iter().zip(&ours) {
        assert_eq!(theirs.edges, ours.edges);
        assert_eq!(Claims { exp, ..claims(&theirs.token) }, claims(&ours.token));
    }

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
