//! Fleets written into a temporary folder, and written again as their hosts change.

#[path = "../../../sdk/tests/ports/mod.rs"]
mod ports;

use std::time::Instant;

use daemon::Settings;
use mailbox::{Backend, Mailbox, store};
use tempfile::TempDir;
use wire::mail::Request;
use wire::{CallId, Leg, Party, SiteId};

use super::*;
use crate::Config;

const THREE: &str = "
192.0.2.1 london at=51.5,-0.1   # the first host has the mailbox
192.0.2.2 london mbps=250
2001:db8::3 tokyo at=35.7,139.7
";

fn run(folder: &TempDir, hosts: &str) -> Result<Listing, Problem> {
    let (list, out) = (folder.path().join("hosts"), folder.path().join("out"));
    fs::write(&list, hosts).unwrap();
    let placed =
        write(&list, &out, &Options { lanes: Some(2), open_admin: true, ..Options::default() })?.placed;
    for placed in placed.iter().filter(|placed| !placed.name.starts_with("store-")) {
        Settings::load(&placed.folder.join("relay.toml")).expect("each folder is enough to start its relay");
    }
    Listing::read(&out.join("directory.toml"))
}

fn names(directory: &Directory) -> Vec<String> {
    directory.relays().map(|id| directory.relay_name(id)).collect()
}

#[test]
fn hosts_come_and_go_while_the_rest_keep_their_names_and_keys() {
    let folder = TempDir::new().unwrap();
    let before = run(&folder, THREE).unwrap().directory;
    assert_eq!(names(&before), ["london/0", "london/1", "tokyo/0"]);

    let changed = "192.0.2.9 paris at=48.9,2.3\n2001:db8::3 tokyo\n192.0.2.7 london\n192.0.2.1 london\n";
    let after = run(&folder, changed).unwrap().directory;
    assert_eq!(names(&after), ["london/0", "london/2", "tokyo/0", "paris/0"]);
    for stayer in ["london/0", "tokyo/0"].map(|name| before.relay_named(name).unwrap()) {
        assert_eq!(after.member(stayer), before.member(stayer));
    }
    assert_eq!((&after.issuers, &after.cells), (&before.issuers, &before.cells));
    let london = &after.sites[&after.site_named("london").unwrap()];
    assert_eq!(
        london.neighbours.iter().map(|&site| after.site_name(site)).collect::<Vec<_>>(),
        ["paris", "tokyo"]
    );
}

#[test]
fn one_word_gives_a_relay_floating_addresses_and_can_move_to_another_line() {
    let folder = TempDir::new().unwrap();
    let plain = run(&folder, THREE).unwrap();
    assert!(!plain.text().contains("floating"));
    let with = |first: &str, second: &str| {
        let list = THREE.replace("-0.1 ", &format!("-0.1 {first}")).replace("250", &format!("250 {second}"));
        let directory = run(&folder, &list)?.directory;
        let show =
            |it: wire::Succession| format!("{} {}{}", it.floating, it.relays[0].index, it.relays.len());
        Ok(Vec::from_iter(directory.floating_at(SiteId(0)).into_iter().map(show)))
    };
    let both = with("floating=192.0.2.8,192.0.2.9", "floating=192.0.2.7").unwrap();
    assert_eq!(both, ["192.0.2.8 02", "192.0.2.9 02", "192.0.2.7 12"]);
    assert_eq!(with("", "floating=192.0.2.7,192.0.2.8").unwrap(), ["192.0.2.7 11", "192.0.2.8 11"]);
    let notes =
        write(&folder.path().join("hosts"), &folder.path().join("out"), &Options::default()).unwrap().notes;
    assert!(notes.iter().any(|it| it.contains("london/1 have NO HEIR")), "{notes:?}");
    for (word, mistake) in [
        ("floating=192.0.2.7", "192.0.2.7 can't float, since london/0 has it already"),
        ("floating=192.0.2.2", "192.0.2.2 can't float, since london/1 has it already"),
        ("floating=2001:db8::9", "is not of the families"),
        ("floating=192.0.2.9+2001:db8::9", "is not of the families"),
        ("floating=192.0.2.9/24", "is no floating address"),
        ("floating=", "is no floating address"),
    ] {
        let problem: Problem = with(word, "floating=192.0.2.7,192.0.2.8").unwrap_err();
        assert!(problem.to_string().contains(mistake), "{problem}");
    }
    assert!(with("", "").unwrap().is_empty());
    assert_eq!(run(&folder, THREE).unwrap(), plain);
}

#[test]
fn a_wrong_list_is_explained_and_changes_nothing() {
    let folder = TempDir::new().unwrap();
    let before = run(&folder, THREE).unwrap();
    let mistakes = [
        (format!("{THREE}192.0.2.4"), "hosts:5: this host has no site"),
        (format!("{THREE}192.0.2.4 rome mbps=fast"), "hosts:5: cannot make sense of `mbps=fast`"),
        (format!("{THREE}192.0.2.4 rome mbps=1 mbps=2"), "hosts:5: this line has `mbps=` twice"),
        (format!("{THREE}192.0.2.010 rome"), "hosts:5: `192.0.2.010` is not an address"),
        (format!("{THREE}192.0.2:7400 rome"), "hosts:5: `192.0.2:7400` is not an address"),
        (format!("{THREE}0xc0000204 rome"), "hosts:5: `0xc0000204` is not an address"),
        (format!("{THREE}192.0.2.4 syd1"), "hosts:5: it is not known where `syd1` is"),
        (format!("{THREE}192.0.2.4 London"), "hosts:5: `London` would be a second site beside `london`"),
        (format!("{THREE}192.0.2.4 london at=43,-81"), "hosts:5: the site `london` is at=51.5,-0.1"),
        (format!("{THREE}192.0.2.1 rome"), "hosts:5: this host is listed twice"),
        (format!("{THREE}192.0.2.1:7401 rome"), "london/0 has port 7401"),
        (THREE.replace("192.0.2.1", "192.0.2.4"), "london/0 is the last proxy of cell 0"),
    ];
    for (hosts, expected) in mistakes {
        let said = run(&folder, &hosts).unwrap_err().to_string();
        assert!(said.contains(expected), "{said}");
    }
    assert_eq!(run(&folder, THREE).unwrap(), before);
}

#[test]
fn a_list_means_the_same_however_it_was_saved_or_its_cities_are_spelt() {
    let plain = "192.0.2.1 new-york # the first\n192.0.2.2 sydney mbps=250\n";
    let read = |hosts: &str| {
        let directory = run(&TempDir::new().unwrap(), hosts).unwrap().directory;
        let sites = directory.sites.values().cloned();
        Vec::from_iter(sites.map(|site| (site.position, site.relays[&0].address, site.relays[&0].rate)))
    };
    let expected = read(plain);
    assert!(expected.len() == 2 && wire::distance_km(expected[1].0, (-33.9, 151.2)) < 20.0);
    let saved = [format!("\u{feff}{plain}"), plain.replace('\n', "\r\n"), plain.replace('\n', "\r")];
    let spelt = [plain.replace("sydney", "Sydney"), plain.replace("new-york", "New_York")];
    saved.iter().chain(&spelt).for_each(|hosts| assert_eq!(read(hosts), expected, "{hosts:?}"));
}

#[test]
fn keys_and_the_directory_mean_the_same_after_an_editor_on_windows_has_saved_them() {
    let folder = TempDir::new().unwrap();
    let (list, out) = (folder.path().join("hosts"), folder.path().join("out"));
    fs::write(&list, THREE).unwrap();
    write(&list, &out, &Options { turn: true, ..Options::default() }).unwrap();
    let read = || {
        let (relay, path) =
            (Settings::load(&out.join("tokyo-0/relay.toml")).unwrap(), out.join(DIRECTORY_FILE));
        let file = Edition::parse(&path, Document::read(&path).unwrap().text).unwrap();
        let turn_secrets = relay.turn().unwrap().1.shared_secrets.clone();
        (relay.fleet_secrets, turn_secrets, file.version, file.listing, publish::public_key(&path).unwrap())
    };
    let expected = read();
    for file in
        ["directory.toml", "publisher.pub", "tokyo-0/relay.toml", "tokyo-0/fleet.key", "tokyo-0/turn.secret"]
    {
        let text = fs::read_to_string(out.join(file)).unwrap();
        fs::write(out.join(file), format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    }
    assert!(read() == expected);
    fs::write(&list, b"\xff\xfe1\0").unwrap();
    assert!(write(&list, &out, &Options::default()).unwrap_err().to_string().contains("not text in UTF-8"));
}

#[test]
fn three_store_hosts_make_a_cell_whose_proxies_ask_their_own_site_first() {
    let folder = TempDir::new().unwrap();
    let stores = "192.0.2.1 london store=0\n192.0.2.5 paris store=0\n";
    let said = run(&folder, &format!("{THREE}{stores}")).unwrap_err().to_string();
    assert!(said.contains("hosts:5: cell 0 needs three hosts"), "{said}");

    let hosts = format!("{THREE}{stores}192.0.2.6:3000 tokyo store=0\n");
    let listing = run(&folder, &hosts).unwrap();
    let proxies = listing.directory.cells[&CellId(0)].proxies.iter();
    let proxies: Vec<_> = proxies.map(|&proxy| listing.directory.relay_name(proxy)).collect();
    assert_eq!(proxies, ["london/0", "tokyo/0", "london/1"]);
    let endpoints = ["192.0.2.6:3000", "192.0.2.1:2379", "192.0.2.5:2379"].map(String::from);
    let proxy = Config::read(&folder.path().join("out/tokyo-0/relay.toml")).unwrap();
    let Backend::Etcd { tls, .. } = proxy.mailbox[0].store.backend.clone() else { panic!("not a cell") };
    let backend = Backend::Etcd { endpoints: endpoints.clone().into(), tls };
    assert_eq!(
        proxy.mailbox[0].store,
        mailbox::Config { backend, ..mailbox::Config::etcd(endpoints.into()) }
    );
    let node = store::Config::read(&folder.path().join("out/store-0-2/store.toml")).unwrap();
    assert_eq!((node.listen.gate.port(), node.nodes[2].gate.as_str()), (3002, "192.0.2.6:3002"));
    assert_eq!(run(&folder, &hosts).unwrap(), listing);
}

#[tokio::test]
async fn a_cell_beyond_loopback_serves_its_proxies_and_no_stranger() {
    let folder = TempDir::new().unwrap();
    let stores = "192.0.2.1 london store=0\n192.0.2.5 london store=0\n192.0.2.6 london store=0\n";
    run(&folder, &format!("{THREE}{stores}")).unwrap();
    // A proxy's host is replaced, and the new one is certified by the authority that was saved.
    run(&folder, &format!("{}{stores}", THREE.replace("192.0.2.2", "192.0.2.7"))).unwrap();

    // The cell runs with the certificates that were written, but on loopback, for which they are good too.
    let (mut cell, mut endpoints) = (tokio::task::JoinSet::new(), Vec::new());
    let addresses = [(); 9].map(|()| std::net::SocketAddr::from(([127, 0, 0, 1], ports::reserve())));
    for (place, &[peer, client, gate]) in addresses.as_chunks().0.iter().enumerate() {
        let mut store =
            store::Config::read(&folder.path().join(format!("out/store-0-{place}/store.toml"))).unwrap();
        store.listen = store::Listen { peer, client, gate };
        for (node, addresses) in store.nodes.iter_mut().zip(addresses.as_chunks().0) {
            [node.peer, node.client, node.gate] = addresses.map(|address| address.to_string());
        }
        endpoints.push(client.to_string());
        cell.spawn(store::serve(store));
    }
    let open = |relay: &str, has_certificate: bool| {
        let config = Settings::load(&folder.path().join(format!("out/{relay}/relay.toml"))).unwrap().config;
        let Backend::Etcd { tls, .. } = config.mailbox[0].store.backend.clone() else { panic!("not a cell") };
        let backend = Backend::Etcd { endpoints: endpoints.clone(), tls: tls.filter(|_| has_certificate) };
        Mailbox::open(&mailbox::Config { backend, ..config.mailbox[0].store }).unwrap()
    };

    let (leg, began) = (Leg { call: CallId(1), party: Party::A }, Instant::now());
    for proxy in [open("london-0", true), open("london-2", true)] {
        while proxy.answer(leg, Request::fetch(1)).await.is_empty() {
            assert!(began.elapsed().as_secs() < 60, "the cell never served its proxy");
        }
    }
    assert_eq!(open("london-0", false).answer(leg, Request::fetch(1)).await, []);
}

const STORES: &str = "192.0.2.4 london store=1\n192.0.2.5 london store=1\n192.0.2.6 london store=1\n";

#[test]
fn the_one_file_mailbox_is_warned_of_and_is_retired_by_a_cell() {
    let (folder, call) = (TempDir::new().unwrap(), CallId);
    let (out, mut listing) = (folder.path().join("out"), run(&folder, THREE).unwrap());
    assert!(warnings(&listing.directory, &out)[0].contains("can't acknowledge"));

    let sound = listing.clone();
    let second = listing.directory.relay_named("london/1").unwrap();
    listing.directory.cells.get_mut(&CellId(0)).unwrap().proxies.push(second);
    listing.write(&out.join("directory.toml")).unwrap();
    assert!(run(&folder, THREE).unwrap_err().to_string().contains("each of its proxies would have its own"));
    sound.write(&out.join("directory.toml")).unwrap();

    let directory =
        run(&folder, &format!("{THREE}{STORES}192.0.2.7 london\n192.0.2.8 london")).unwrap().directory;
    assert!(directory.cells.contains_key(&CellId(0)) && warnings(&directory, &out).is_empty());
    assert!((0..50).all(|n| directory.cell_for(SiteId(0), call(n)) == Some(CellId(1))));
}

#[test]
fn a_file_that_an_earlier_version_listed_comes_to_say_that_it_is_one() {
    let folder = TempDir::new().unwrap();
    let mut listing = run(&folder, THREE).unwrap();
    listing.directory.one_file.clear();
    listing.write(&folder.path().join("out/directory.toml")).unwrap();
    assert!(run(&folder, THREE).unwrap().directory.one_file.contains(&CellId(0)));
}

#[test]
fn a_cell_keeps_its_addresses_its_number_and_two_proxies() {
    let (folder, hosts) = (TempDir::new().unwrap(), format!("{THREE}{STORES}"));
    let mut listing = run(&folder, &hosts).unwrap();
    let said = |hosts: &str| run(&folder, hosts).unwrap_err().to_string();
    assert!(said(&hosts.replace("192.0.2.6", "192.0.2.9")).contains("cell 1 was founded at other addresses"));
    assert!(said(&hosts.replace("192.0.2.2 london", "#")).contains("london/1 is the last proxy but one"));

    listing.directory.cells.clear();
    listing.write(&folder.path().join("out/directory.toml")).unwrap();
    assert!(said(&format!("{hosts}192.0.2.7 london")).contains("cell 1 was retired"));
}

#[test]
fn the_edges_in_a_credential_stay_near_when_nearer_sites_are_added() {
    let (folder, call) = (TempDir::new().unwrap(), CallId(1));
    let before = run(&folder, THREE).unwrap().directory;
    let more: String = (0..8).map(|n| format!("192.0.3.{} town{n} at=5{n},1\n", n + 1)).collect();
    let after = run(&folder, &format!("{THREE}{more}")).unwrap().directory;
    let london = before.site_named("london").unwrap();
    assert!(before.edges_for(london, call).all(|edge| after.is_near(london, call, edge)));
    assert!(after.edges_for(london, call).all(|edge| after.site_name(edge.site) != "tokyo"));
}

#[test]
fn the_id_of_the_newest_site_is_not_used_again_when_that_is_removed() {
    let folder = tempfile::tempdir().unwrap();
    let (list, out) = (folder.path().join("hosts"), folder.path().join("out"));
    for more in ["192.0.2.2 madrid", "", "192.0.2.3 tokyo"] {
        fs::write(&list, format!("192.0.2.1 london\n{more}")).unwrap();
        write(&list, &out, &Options::default()).unwrap();
    }
    assert_eq!(Listing::read(&out.join(DIRECTORY_FILE)).unwrap().site("tokyo").unwrap(), SiteId(2));
}
