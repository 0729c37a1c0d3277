//! The examples that mint credentials with other people's JWT libraries.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use operator::publish;
use wire::{Cell, CellId, Claims, Floating, IceKey, Identity, Invitation, Issuer, Member, Rate, VideoRate};

use crate::conversation::Conversation;
use crate::deployment::{Deployment, eventually, ipv4, repository, succeed};

fn assert_mints_working_credentials(program: &str, script: &str) {
    let mut fleet = Deployment::plan(&["london", "london", "paris", "paris"], ipv4, "--lanes 3");
    // Only the backend's copy of the directory gives relays every kind of address.
    let mut listing = fleet.listing();
    let members = listing.directory.sites.values_mut().flat_map(|site| site.relays.values_mut());
    for (number, member) in (1..).zip(members) {
        member.ipv6 = (number != 2).then(|| format!("2001:db8::{number}").parse().unwrap());
        let (second, count) = (member.ipv6.is_some(), if number <= 2 { 3 } else { 0 });
        let floating = |last| Floating {
            address: [127, 8, number, last].into(),
            ipv6: second.then(|| format!("2001:db8:{number}::{last}").parse().unwrap()),
        };
        member.floating = (1..=count).map(floating).collect();
        member.tcp_port = (number != 3).then_some(443);
        member.web = Some(format!("wss://relay-{number}.example"));
    }
    // And a site that is large enough for spares.
    let paris = listing.site("paris").unwrap();
    listing.directory.sites.get_mut(&paris).unwrap().relays.extend((2..24).map(|index| {
        let identity = Identity::new(&daemon::secrets::random());
        (index, Member::new(([127, 9, 0, index], 7_400).into(), &identity, Rate::from_mbps(1.0)))
    }));
    fleet.start();
    listing.write(&fleet.shared("directory.toml")).unwrap();
    let signed = publish::sign(&fleet.shared("directory.toml"), None).unwrap().file();
    let mint = |urls: &[String]| {
        let mut command = Command::new(program);
        command.arg(repository(script)).arg(urls.join(",")).current_dir(&fleet.folder);
        command.args(["fleet/issuer.key", "paris", "london", "a.json", "b.json", "900"]).env("no_proxy", "*");
        command
    };
    let forgeries = [signed.replace("relay-1", "thief-1"), signed.replace("serial=2", "serial=3")].map(serve);
    assert!(!mint(&forgeries).output().unwrap().status.success());
    succeed(&mut mint(&[fleet.url("london/0")]));
    assert_eq!(Conversation::start(fleet.credentials()).finish().lost, 0);
    let file = fleet.folder.path().join("a.json");
    std::fs::set_permissions(&file, PermissionsExt::from_mode(0o644)).unwrap();
    // The newest that is genuine wins, and a relay that is down does no harm.
    succeed(&mut mint(&[serve(signed), fleet.url("london/0"), format!("http://{}", ipv4())]));
    assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o600);

    let (theirs, directory) = (fleet.credentials(), fleet.listing().directory);
    let claims = |token: &str| directory.verify(token.as_bytes()).unwrap();
    let Claims { call, exp, since, .. } = claims(&theirs[0].token);
    let homes = ["paris", "london"].map(|site| directory.site_named(site).unwrap());
    let invitation = Invitation {
        call,
        video: [VideoRate(900); 2],
        homes,
        since: since.unwrap(),
        expires: exp,
        secret: theirs[0].secret,
    };
    let issuer = Issuer::new(&daemon::secrets::read(&fleet.shared("issuer.key")).unwrap());
    let ours = issuer.mint(&directory, &invitation).map(|credential| issuer.first(credential, false));
    let ice_key = IceKey::of_fleet(&daemon::secrets::read(&fleet.shared("fleet.key")).unwrap());
    assert_eq!(theirs.each_ref().map(|it| it.spares.len()), [16, 0]);
    assert!(theirs[1].ice.as_ref().unwrap().candidates[0].contains(" 127.8."));
    for (theirs, ours) in theirs.iter().zip(&ours) {
        assert_eq!((&theirs.edges, &theirs.spares), (&ours.edges, &ours.spares));
        assert_eq!(Claims { exp, ..claims(&theirs.token) }, claims(&ours.token));
        assert_eq!(
            theirs.ice,
            theirs.clone().with_ice(&ice_key, &issuer).at_floating(&directory, |_| true).ice
        );
    }
}

/// Answers one HTTP request with `file`, and returns the URL to ask.
fn serve(file: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        let (mut stream, _) = listener.accept().unwrap();
        BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
        write!(stream, "HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{file}", file.len()).unwrap();
    });
    url
}

fn assert_chooses_the_same_cells(program: &str, script: &str) {
    let fleet = Deployment::plan(&["london", "paris", "sydney", "singapore"], ipv4, "");
    let mut listing = fleet.listing();
    let cells = listing.directory.relays().map(|proxy| Cell { proxies: vec![proxy] });
    listing.directory.cells = (0..).map(CellId).zip(cells).collect();
    listing.directory.retiring = [CellId(3)].into();
    listing.write(&fleet.shared("directory.toml")).unwrap();
    let signed = publish::sign(&fleet.shared("directory.toml"), None).unwrap().file();
    for (from, to) in
        [("london", "sydney"), ("paris", "singapore"), ("singapore", "london"), ("sydney", "paris")]
    {
        let arguments = [&serve(signed.clone()), "fleet/issuer.key", from, to, "a.json", "b.json"];
        let mut command = Command::new(program);
        succeed(
            command.arg(repository(script)).args(arguments).current_dir(&fleet.folder).env("no_proxy", "*"),
        );
        let [a, b] = fleet.credentials().map(|credential| Claims::peek(&credential.token).unwrap());
        assert_eq!([a.cell, b.cell], [listing.directory.cell_for(a.home, a.leg().call); 2]);
    }
}

fn assert_skips_a_site_with_no_relay(program: &str, script: &str) {
    let fleet = Deployment::plan(&["london", "paris", "rome", "sydney"], ipv4, "");
    let mut listing = fleet.listing();
    let paris = listing.relay("paris/0").unwrap();
    listing.directory.sites.get_mut(&paris.site).unwrap().relays.clear();
    listing.admin.remove(&paris);
    listing.write(&fleet.shared("directory.toml")).unwrap();
    let url = serve(publish::sign(&fleet.shared("directory.toml"), None).unwrap().file());
    let mut command = Command::new(program);
    command.arg(repository(script)).args([&url, "fleet/issuer.key", "london", "rome", "a.json", "b.json"]);
    succeed(command.current_dir(&fleet.folder).env("no_proxy", "*"));
    assert!(fleet.credentials()[0].edges.iter().map(|it| &it.name).eq(["london/0", "rome/0", "sydney/0"]));
}

#[test]
fn python_mints_a_call() {
    // The system's own interpreter is the one that sees the system's PyJWT.
    assert_mints_working_credentials("/usr/bin/python3", "examples/python/mint.py");
    assert_chooses_the_same_cells("/usr/bin/python3", "examples/python/mint.py");
    assert_skips_a_site_with_no_relay("/usr/bin/python3", "examples/python/mint.py");
}

#[test]
fn javascript_mints_a_call() {
    assert_mints_working_credentials("node", "examples/javascript/mint.mjs");
    assert_chooses_the_same_cells("node", "examples/javascript/mint.mjs");
    assert_skips_a_site_with_no_relay("node", "examples/javascript/mint.mjs");
}

#[test]
fn a_relay_gives_backends_no_directory_until_it_has_caught_up() {
    let mut fleet = Deployment::plan(&["london", "paris", "rome"], ipv4, "");
    fleet.spawn("london/0");
    eventually("it runs", || fleet.admin("london/0").status().is_ok());
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let url = format!("{}/v1/directory", fleet.url("london/0"));
    assert!(matches!(agent.get(&url).call(), Err(ureq::Error::StatusCode(503))));
    assert!(agent.get(format!("{url}?any")).call().is_ok());
    assert!(agent.get(&url).header("if-none-match", "\"0-0\"").call().is_ok(), "a relay is refused");
    fleet.start();
    assert!(agent.get(&url).call().is_ok());
}
