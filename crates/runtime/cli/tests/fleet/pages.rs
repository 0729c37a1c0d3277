//! Pages' WebSockets, under TLS on a relay's shared port.

use std::fs;
use std::net::TcpStream;
use std::sync::Arc;

use daemon::secrets;
use serde_json::{Value, json};
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use tungstenite::{Message, WebSocket};
use wire::Credential;

use crate::deployment::{Deployment, PATIENCE, eventually, ipv4};

const RELAY: &str = "london/0";
const NAME: &str = "london-0.example";

/// Tests need not be root, so this stands for 443.
const PORT: u16 = 7443;

struct Page(WebSocket<StreamOwned<ClientConnection, TcpStream>>);

impl Page {
    /// Nothing unless the relay shows the `trusted` certificate.
    fn open(credential: &Credential, trusted: &CertificateDer<'static>) -> Option<Self> {
        let (edge, mut roots) = (&credential.edges[0], RootCertStore::empty());
        roots.add(trusted.clone()).unwrap();
        let builder = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()));
        let builder = builder.with_safe_default_protocol_versions().unwrap();
        let config = builder.with_root_certificates(roots).with_no_client_auth();
        let tls = ClientConnection::new(config.into(), NAME.try_into().unwrap()).unwrap();
        let tcp = TcpStream::connect((edge.address.ip(), PORT)).unwrap();
        tcp.set_read_timeout(Some(PATIENCE)).unwrap();
        let (mut socket, _) = tungstenite::client(edge.web.as_ref()?, StreamOwned::new(tls, tcp)).ok()?;
        socket.send(Message::text(&credential.token)).unwrap();
        Some(Self(socket))
    }

    fn send(&mut self, message: Value) {
        self.0.send(Message::text(message.to_string())).unwrap();
    }

    fn read(&mut self) -> Value {
        serde_json::from_str(self.0.read().unwrap().to_text().unwrap()).unwrap()
    }

    /// Returns once the relay has read all that was sent. Nothing else may come first.
    fn flush(&mut self) {
        self.send(json!({ "type": "status", "stand_by": false }));
        assert_eq!(self.read()["type"], "status");
    }
}

/// Puts a new certificate where the relay's configuration looks for one, as an ACME client would.
fn renew(fleet: &Deployment) -> CertificateDer<'static> {
    let made = rcgen::generate_simple_self_signed([NAME.to_owned()]).unwrap();
    fs::write(fleet.file(RELAY, "fullchain.pem"), made.cert.pem()).unwrap();
    fs::write(fleet.file(RELAY, "privkey.pem"), made.signing_key.serialize_pem()).unwrap();
    made.cert.into()
}

fn start() -> (Deployment, CertificateDer<'static>) {
    let mut fleet =
        Deployment::plan(&[&format!("london tcp={PORT} web=wss://{NAME}:{PORT}")], ipv4, "--lanes 3");
    let certificate = renew(&fleet);
    fleet.start();
    (fleet, certificate)
}

#[test]
fn a_renewed_certificate_is_taken_up_under_an_open_socket() {
    let (fleet, first) = start();
    let [a, b] = fleet.mint("london", "london");
    let mut early = Page::open(&a, &first).unwrap();
    early.flush();

    let second = renew(&fleet);
    eventually("the files are taken up", || fleet.report(RELAY).reloads.accepted > 0);
    assert!(Page::open(&b, &first).is_none());
    Page::open(&b, &second).unwrap().send(json!({ "type": "note", "body": "aGk=" }));
    assert_eq!(early.read()["body"], "aGk=");
}

#[test]
fn a_token_opens_only_its_own_call_and_a_forged_one_nothing() {
    let (fleet, certificate) = start();
    let ([a, b], [_, stranger]) = (fleet.mint("london", "london"), fleet.mint("london", "london"));
    let [mut a_page, mut b_page, mut strangers_page] =
        [&a, &b, &stranger].map(|credential| Page::open(credential, &certificate).unwrap());
    [&mut b_page, &mut strangers_page].into_iter().for_each(Page::flush);

    a_page.send(json!({ "type": "note", "body": "aGk=" }));
    assert_eq!(b_page.read()["body"], "aGk=");
    strangers_page.flush();

    let (claims, signature) =
        (b.token.rsplit_once('.').unwrap().0, stranger.token.rsplit_once('.').unwrap().1);
    let forged = Credential { token: format!("{claims}.{signature}"), ..b.clone() };
    let answer = Page::open(&forged, &certificate).unwrap().0.read().unwrap();
    assert!(matches!(answer, Message::Close(Some(frame)) if u16::from(frame.code) == 4_001));
    b_page.flush();
}

#[test]
fn a_socket_that_is_replaced_is_told_by_which_load() {
    let (fleet, certificate) = start();
    let [mut a, _] = fleet.mint("london", "london");
    let mut earlier = Page::open(&a, &certificate).unwrap();
    earlier.flush();
    a.edges[0].web = Some(format!("wss://{NAME}:{PORT}/?load=later.5"));
    Page::open(&a, &certificate).unwrap().flush();
    let Ok(Message::Close(Some(frame))) = earlier.0.read() else { panic!("it was not told") };
    assert_eq!((u16::from(frame.code), frame.reason.as_str()), (4_002, "later.5"));
}

#[test]
fn a_summary_replaces_the_last_unless_it_is_late_and_both_pages_can_read_it() {
    let (fleet, certificate) = start();
    let [a, b] = fleet.mint("london", "london");
    let [mut writer, mut reader] = [&a, &b].map(|credential| Page::open(credential, &certificate).unwrap());
    for (number, body, is_taken) in
        [(1, "MQ==", false), (2, "Mg==", false), (1, "MQ==", true), (2, "Mw==", true)]
    {
        let put = json!({ "type": "put", "attempt": 0, "state": 1, "number": number, "body": body, "is_summary": true });
        writer.send(put);
        let answer = writer.read();
        assert_eq!((&answer["number"], answer["is_taken"] == true), (&json!(0), is_taken));
    }
    writer.send(json!({ "type": "recall", "attempt": 0, "copy": 0, "number": 1 }));
    reader.send(json!({ "type": "fetch", "attempt": 0, "copy": 0, "from": 1 }));
    let [recalled, fetched] = [writer.read(), reader.read()];
    assert_eq!(recalled["summary"], json!({ "number": 2, "body": "Mg==" }));
    assert_eq!(fetched["summary"], recalled["summary"]);
    assert!(fetched["highest"] == 2 && fetched["expired"] == false);
}

#[test]
fn a_page_collects_after_both_its_issuer_and_the_secret_of_its_proof_have_gone() {
    let (fleet, certificate) = start();
    let [a, mut b] = fleet.mint("london", "london");
    let [mut writer, mut reader] = [&a, &b].map(|credential| Page::open(credential, &certificate).unwrap());
    reader.send(json!({ "type": "status", "stand_by": false }));
    let proof = reader.read()["joined"].as_str().unwrap().to_owned();
    for (page, is_summary) in [(&mut reader, true), (&mut writer, false)] {
        page.send(json!({ "type": "put", "attempt": 0, "state": 1, "number": 1, "body": "aGk=", "is_summary": is_summary }));
        assert_eq!(page.read()["type"], "carried", "the cell is one file");
    }
    drop((writer, reader));

    let reloads = fleet.report(RELAY).reloads.accepted;
    secrets::create(&fleet.file(RELAY, "next.key")).unwrap();
    fleet.configure(RELAY, |it| it.fleet_secret_files = vec!["next.key".into()]);
    eventually("it has reloaded", || fleet.report(RELAY).reloads.accepted > reloads);
    let mut listing = fleet.listing();
    listing.directory.issuers = vec![wire::Issuer::new(&secrets::random()).public_key()];
    fleet.publish(&listing);

    b.edges[0].web = Some(format!("wss://{NAME}:{PORT}/?member={proof}"));
    let fetch = |credential: &Credential| {
        let mut page = Page::open(credential, &certificate).unwrap();
        page.send(json!({ "type": "fetch", "attempt": 0, "copy": 0, "from": 1 }));
        page.0.read().is_ok_and(|it| it.is_text() && it.to_text().unwrap().contains("aGk="))
    };
    eventually("the mail comes", || fetch(&b));
    let claims = wire::Claims::peek(&b.token).unwrap();
    let thief = wire::Issuer::new(&secrets::read(&fleet.shared("issuer.key")).unwrap());
    let token = thief.sign(&wire::Claims { exp: claims.exp + 1, ..claims });
    assert!(!fetch(&Credential { token, ..b }));
}

#[test]
fn a_socket_that_is_not_read_is_closed_when_another_replaces_it() {
    let (fleet, certificate) = start();
    let [a, b] = fleet.mint("london", "london");
    let [mut deaf, mut writer] = [&a, &b].map(|credential| Page::open(credential, &certificate).unwrap());
    socket2::SockRef::from(&deaf.0.get_ref().sock).set_recv_buffer_size(1_024).unwrap();
    deaf.flush();
    (0..150).for_each(|_| writer.send(json!({ "type": "note", "body": "AAAA".repeat(380) })));
    writer.flush();

    // The relay's end of that connection, by its inode. One that it has closed has none.
    let port = format!(":{:04X}", deaf.0.get_ref().sock.local_addr().unwrap().port());
    let is_held = || {
        let table = ["tcp", "tcp6"]
            .map(|it| fs::read_to_string(format!("/proc/net/{it}")).unwrap_or_default())
            .concat();
        let mut rows = table.lines().map(|line| line.split_whitespace().collect::<Vec<_>>());
        rows.any(|row| row[1].ends_with(&format!(":{PORT:04X}")) && row[2].ends_with(&port) && row[9] != "0")
    };
    eventually("it is listed", is_held);
    let mut next = Page::open(&a, &certificate).unwrap();
    next.flush();
    eventually("the old socket is closed", || !is_held());
    writer.send(json!({ "type": "note", "body": "aGk=" }));
    assert_eq!(next.read()["body"], "aGk=");
}

#[test]
fn connecting_again_wins_a_page_no_burst() {
    let (fleet, certificate) = start();
    let ([a, _], began) = (fleet.mint("london", "london"), std::time::Instant::now());
    for _ in 0..4 {
        let mut page = Page::open(&a, &certificate).unwrap();
        (0..160).for_each(|_| page.send(json!({ "type": "note", "body": "aGk=" })));
        page.flush();
    }
    assert!(began.elapsed().as_millis() >= 1_500, "640 messages were read in {:?}", began.elapsed());
}

#[test]
fn frames_that_end_no_message_are_paced_too() {
    let (fleet, certificate) = start();
    let [a, _] = fleet.mint("london", "london");
    let (mut page, began) = (Page::open(&a, &certificate).unwrap(), std::time::Instant::now());
    // An empty text, 300 kB of empty continuations, and the rest of the text. Each is masked with zeros.
    let status = br#"{"type":"status","stand_by":false}"#;
    let (first, last) = ([0x01, 0x80, 0, 0, 0, 0], [0x80, 0x80 | status.len() as u8, 0, 0, 0, 0]);
    let frames = [&first[..], &[0, 0x80, 0, 0, 0, 0].repeat(50_000), &last, status].concat();
    std::io::Write::write_all(page.0.get_mut(), &frames).unwrap();
    assert_eq!(page.read()["type"], "status");
    assert!(began.elapsed().as_millis() >= 1_500, "they were read in {:?}", began.elapsed());
}

#[test]
fn a_token_has_expired_only_for_a_page_that_came_too_late() {
    let (fleet, certificate) = start();
    fleet.run("mint --from london --to london --valid-s 6 a.json b.json");
    let [a, b] = fleet.credentials();
    let is_expired = |page: &mut Page| {
        page.send(json!({ "type": "status", "stand_by": false }));
        page.read()["is_expired"] == true
    };
    let mut ringing = Page::open(&a, &certificate).unwrap();
    assert!(!is_expired(&mut ringing));
    eventually("a new page is too late", || is_expired(&mut Page::open(&b, &certificate).unwrap()));
    assert!(!is_expired(&mut ringing));
    assert!(is_expired(&mut Page::open(&a, &certificate).unwrap()));
    assert!(!is_expired(&mut ringing), "a page that is too late does not take its place");
}

#[test]
fn a_page_that_came_in_time_may_open_another_socket() {
    let (fleet, certificate) = start();
    fleet.run("mint --from london --to london --valid-s 6 a.json b.json");
    let [a, b] = fleet.credentials();
    let status = |credential: &Credential, proof: &str| {
        let mut credential = credential.clone();
        credential.edges[0].web.iter_mut().for_each(|url| *url += &format!("/?joined={proof}"));
        let mut page = Page::open(&credential, &certificate).unwrap();
        page.send(json!({ "type": "status", "stand_by": false }));
        page.read()
    };
    let proof = status(&a, "")["joined"].as_str().unwrap().to_owned();
    eventually("the proof is of no use to another page", || status(&b, &proof)["is_expired"] == true);
    let [without, with] = ["", &proof].map(|proof| status(&a, proof));
    assert!(without["is_expired"] == true && without["joined"].is_null());
    assert!(with["is_expired"] == false);
}

#[test]
fn a_page_whose_home_is_not_listed_has_a_socket_only_at_the_edges_that_its_token_names() {
    let (fleet, certificate) = start();
    let [a, _] = fleet.mint("london", "london");
    let issuer = wire::Issuer::new(&daemon::secrets::read(&fleet.shared("issuer.key")).unwrap());
    let homeless = wire::Claims { home: wire::SiteId(9), ..wire::Claims::peek(&a.token).unwrap() };
    let open = |claims| Page::open(&Credential { token: issuer.sign(claims), ..a.clone() }, &certificate);
    open(&homeless).unwrap().flush();
    let stray = wire::Claims { edges: Vec::new(), ..homeless.clone() };
    assert!(matches!(open(&stray).unwrap().0.read().unwrap(), Message::Close(_)));
}

#[test]
fn a_page_is_told_once_of_the_relays_that_its_token_does_not_name() {
    let (fleet, certificate) = start();
    let [a, _] = fleet.mint("london", "london");
    let issuer = wire::Issuer::new(&daemon::secrets::read(&fleet.shared("issuer.key")).unwrap());
    let older = issuer.sign(&wire::Claims { edges: vec![9], ..wire::Claims::peek(&a.token).unwrap() });
    let told = [a.token.clone(), older].map(|token| {
        let mut page = Page::open(&Credential { token, ..a.clone() }, &certificate).unwrap();
        [(); 2].map(|()| {
            page.send(json!({ "type": "status", "stand_by": false }));
            page.read()["new_edges"].clone()
        })
    });
    assert_eq!(told, [[Value::Null, Value::Null], [json!(a.edges), Value::Null]]);
}

#[test]
#[should_panic(expected = "a page is told where its relay has moved")]
fn known_issue_a_page_is_not_told_of_a_relays_new_address() {
    let (fleet, certificate) = start();
    let [old, new] = [ipv4(), ipv4()].map(|it| it.to_string());
    crate::confirming::edit_hosts(&fleet, |hosts| format!("{hosts}{old} london\n"));
    fleet.run("fleet hosts");
    fleet.run("publish");
    let [a, _] = fleet.mint_at(RELAY, "ada");
    crate::amending::edit(&fleet, &old, &new);
    fleet.run("publish");
    let mut page = Page::open(&a, &certificate).unwrap();
    page.send(json!({ "type": "status", "stand_by": false }));
    let status = page.read();
    assert_eq!(status["type"], "status");
    assert!(status.to_string().contains(&new), "a page is told where its relay has moved");
}

#[test]
fn a_page_of_the_former_package_may_put_its_fragments_again() {
    let (fleet, certificate) = start();
    let mut page = Page::open(&fleet.mint("london", "london")[0], &certificate).unwrap();
    for number in [1, 2, 1] {
        page.send(json!({ "type": "put", "attempt": 0, "state": 1, "number": number, "body": "aGk=" }));
        assert_eq!(page.read()["type"], "carried");
    }
}
