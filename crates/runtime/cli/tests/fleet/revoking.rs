//! A removed proxy's certificate, on a cell with TLS.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::mpsc;

use mailbox::Mailbox;
use mailbox::store::{Config, LocalCell};
use nix::sys::signal::Signal;
use rcgen::{CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, Issuer, KeyPair};
use wire::mail::Request;
use wire::{CallId, Leg, Numbering, Party};

use crate::deployment::{Deployment, eventually, ipv4, ipv6};
use crate::renewing::ring;

/// Only a cell beyond loopback gets certificates. Those name loopback too, where its stores then run.
const LISTED: &str = "192.0.2.1";

const SERIAL: &[u8] = b"made by hand";

fn move_to_loopback(file: &Path) {
    let text = fs::read_to_string(file).unwrap();
    fs::write(file, text.replace(LISTED, "127.0.0.1").replace("0.0.0.0", "127.0.0.1")).unwrap();
}

/// Gives a proxy a certificate whose serial number says nothing, as `6a4c57e6` and `openssl` make them.
fn certify_by_hand(fleet: &Deployment, relay: &str) {
    let named = |name| {
        let (mut params, mut subject) = (CertificateParams::default(), DistinguishedName::new());
        subject.push(DnType::CommonName, name);
        (params.distinguished_name, params.extended_key_usages) =
            (subject, vec![ExtendedKeyUsagePurpose::ClientAuth]);
        params
    };
    let [authority, own] = [fleet.shared("cell-0-ca.key"), fleet.file(relay, "cell-0.key")]
        .map(|file| KeyPair::from_pem(&fs::read_to_string(file).unwrap()).unwrap());
    let mut params = named(relay);
    params.serial_number = Some(SERIAL.to_vec().into());
    let signed = params.signed_by(&own, &Issuer::new(named("cell-0 authority"), authority)).unwrap();
    fs::write(fleet.file(relay, "cell-0.pem"), signed.pem()).unwrap();
}

/// A connection to the cell with a proxy's files, which outlives that proxy.
fn connect_as(fleet: &Deployment, relay: &str) -> Mailbox {
    let mut config = daemon::Config::read(&fleet.file(relay, "relay.toml")).unwrap().mailbox.remove(0).store;
    let mailbox::Backend::Etcd { tls: Some(tls), .. } = &mut config.backend else { panic!("{config:?}") };
    [&mut tls.ca, &mut tls.cert, &mut tls.key]
        .into_iter()
        .for_each(|it| *it = fleet.file(relay, it.to_str().unwrap()));
    Mailbox::open(&config).unwrap()
}

fn is_answered(mailbox: &Mailbox) -> bool {
    let (leg, (sender, answer)) = (Leg { call: CallId(1), party: Party::A }, mpsc::channel());
    mailbox.ask(leg, Numbering::First, None, Request::fetch(1), move |it| _ = sender.send(it));
    !answer.recv().unwrap().is_empty()
}

/// How many of the nine ports of the `cell` answer a new connection with a proxy's certificate.
fn open_ports(fleet: &Deployment, relay: &str, cell: &LocalCell) -> usize {
    let answers = |address: &&String| {
        let files = "--cacert cell-0-ca.pem --cert cell-0.pem --key cell-0.key";
        let mut curl = Command::new("curl");
        curl.args(
            format!("-s --noproxy * --http0.9 --no-alpn -m 10 {files} https://{address}/version").split(' '),
        );
        curl.current_dir(fleet.file(relay, "")).output().unwrap().stdout.starts_with(b"{")
    };
    cell.config(0).nodes.iter().flat_map(|it| [&it.client, &it.peer, &it.gate]).filter(answers).count()
}

/// Five relays, of which the last two are london/1 and paris/1, and their cell. Nothing runs yet. The function lists the
/// first so many relays.
fn with_tls() -> (Deployment, LocalCell, impl Fn(&Deployment, usize)) {
    let fleet = Deployment::empty();
    let sites = ["london", "paris", "frankfurt"];
    let relays = [0, 1, 2, 0, 1].map(|site| format!("{} {}\n", ipv4(), sites[site]));
    let stores =
        sites.map(|site| format!("{LISTED}:{} {site} store=0\n", [(); 3].map(|()| ipv6())[0].port()));
    let list = move |fleet: &Deployment, count: usize| {
        fs::write(fleet.folder.path().join("hosts"), [&relays[..count], &stores].concat().concat()).unwrap();
        fleet.run("fleet hosts");
    };
    list(&fleet, 5);
    fleet.names().iter().for_each(|name| move_to_loopback(&fleet.file(name, "relay.toml")));
    let files = [0, 1, 2].map(|place| fleet.shared(&format!("store-0-{place}/store.toml")));
    files.iter().for_each(|file| move_to_loopback(file));
    let cell = LocalCell::new(env!("CARGO_BIN_EXE_meshline"), files.map(|it| Config::read(&it).unwrap()));
    (fleet, cell, list)
}

#[test]
fn a_proxy_whose_removal_is_undone_gets_a_certificate_that_the_stores_accept() {
    let (mut fleet, mut cell, _) = with_tls();
    (0..3).for_each(|place| cell.start(place).unwrap());
    fleet.start();
    fleet.run("publish");
    let (victim, thief) = ("london/1", fleet.folder.path().join("thief"));
    eventually("its certificate works", || open_ports(&fleet, victim, &cell) == 9);
    fs::create_dir(&thief).unwrap();
    fs::copy(fleet.shared("publisher.key"), thief.join("publisher.key")).unwrap();
    let (file, address) = (fs::read_to_string(fleet.shared("directory.toml")).unwrap(), fleet.url(victim));
    let rest = Vec::from_iter(file.split("\n\n").filter(|table| !table.contains(&address))).join("\n\n");
    fs::write(thief.join("directory.toml"), rest.replace(&format!(", {victim:?}"), "")).unwrap();
    fleet.run("publish --directory thief/directory.toml");
    let ports = |fleet: &Deployment| ["london/0", victim].map(|relay| open_ports(fleet, relay, &cell));
    eventually("it is shut out", || ports(&fleet) == [9, 0]);

    let said = String::from_utf8(fleet.attempt("publish --serial 1 --after-theft").stderr).unwrap();
    assert!(said.contains("london/1 had been removed") && said.contains("Copy the NEW cell-0.pem"), "{said}");
    eventually("it is let in again", || ports(&fleet) == [9, 9]);
}

#[test]
fn the_stores_shut_out_a_removed_proxy_whether_or_not_it_ever_reached_them() {
    let (mut fleet, mut cell, list) = with_tls();
    let (stays, ran, never_came) = ("london/0", "london/1", "paris/1");
    certify_by_hand(&fleet, ran);
    (0..3).for_each(|place| cell.start(place).unwrap());
    let thieves = [ran, never_came].map(|relay| connect_as(&fleet, relay));
    fleet.configure(never_came, |it| {
        it.mailbox[0].store = mailbox::Config::etcd([(); 3].map(|()| ipv4().to_string()).into())
    });
    fleet.start();
    eventually("the certificates work", || thieves.iter().all(is_answered));
    eventually("on every port", || open_ports(&fleet, ran, &cell) == 9);
    let known = || fs::read(cell.config(0).data_dir.join("certificates")).unwrap_or_default();
    eventually("the cell knows whose it is", || known().windows(SERIAL.len()).any(|it| it == SERIAL));

    list(&fleet, 3);
    fleet.run("publish");
    eventually("their connections are dropped", || thieves.iter().all(|it| it.stores_out() == 3));
    let assert_shut_out = |cell: &LocalCell| {
        eventually("the stores are back", || open_ports(&fleet, stays, cell) == 9);
        assert_eq!([ran, never_came].map(|relay| open_ports(&fleet, relay, cell)), [0, 0]);
    };
    assert_shut_out(&cell);
    assert_eq!(ring(&fleet), (0, true));

    cell.crash(0);
    fs::remove_dir_all(&cell.config(0).data_dir).unwrap();
    cell.start(0).unwrap();
    assert_shut_out(&cell);

    // No store remembers, and nor does any process.
    let remaining = [stays, "paris/0", "frankfurt/0"];
    remaining.iter().for_each(|relay| _ = fleet.stop(relay, Signal::SIGKILL));
    for place in 0..3 {
        cell.crash(place);
        fs::remove_dir_all(&cell.config(place).data_dir).unwrap();
        fs::remove_file(cell.config(place).witness.as_ref().unwrap()).unwrap();
    }
    (0..3).for_each(|place| cell.start(place).unwrap());
    eventually("the empty cell serves", || open_ports(&fleet, ran, &cell) == 9);
    remaining.iter().for_each(|relay| fleet.spawn(relay));
    eventually("they are shut out again", || {
        [stays, ran, never_came].map(|relay| open_ports(&fleet, relay, &cell)) == [9, 0, 0]
    });
}
