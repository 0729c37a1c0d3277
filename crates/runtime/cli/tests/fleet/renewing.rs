//! A cell that may have lost mail, and `meshline renew`.

use std::process::Command;

use mailbox::store::{Config, LocalCell};
use nix::sys::signal::Signal::SIGKILL;
use sdk::{Call, Event};
use serde_json::json;
use wire::Claims;

use crate::admin::fetch;
use crate::amending::{edit, file};
use crate::deployment::{Deployment, PATIENCE, eventually, ipv4, repository, succeed};
use crate::joining::Registrar;

/// The cell's number in a new call's token, and whether the mailbox acknowledges a message for a party who is away.
pub fn ring(fleet: &Deployment) -> (u16, bool) {
    let [credential, _] = fleet.mint("london", "london");
    let call = Call::join(&credential, sdk::Config::default()).unwrap();
    call.try_send_message(b"ring").unwrap();
    let verdict = |event| match event {
        Event::Acked(_) => Some(true),
        Event::ControlFailed(_) => Some(false),
        _ => None,
    };
    let is_acked = std::iter::from_fn(|| call.next_event(Some(PATIENCE))).find_map(verdict);
    (Claims::peek(&credential.token).unwrap().cell.unwrap().0, is_acked.expect("the mailbox answers"))
}

#[test]
fn after_each_power_cut_of_everything_one_command_has_the_cell_acknowledge_again() {
    let (mut fleet, mut cell) = with_a_cell();
    let start = |fleet: &mut Deployment, cell: &mut LocalCell| {
        (0..3).for_each(|place| cell.start(place).unwrap());
        cell.settle(3 * PATIENCE).unwrap();
        fleet.start();
    };
    let shows_doubt = |fleet: &Deployment| {
        fetch("GET", &format!("{}/metrics", fleet.url("london/0"))).contains("in_doubt{cell=\"0\"} 1")
    };
    start(&mut fleet, &mut cell);
    assert!(fleet.run("renew").contains("no cell is in doubt"));
    assert_eq!(ring(&fleet), (0, true));

    let mut numbers = vec![0];
    for tunnel in [String::new(), format!("--to {}", fleet.url("london/1"))] {
        (0..3).for_each(|place| cell.crash(place));
        fleet.names().iter().for_each(|name| _ = fleet.stop(name, SIGKILL));
        start(&mut fleet, &mut cell);
        eventually("the alert is raised", || shows_doubt(&fleet));
        assert_eq!(ring(&fleet), (numbers[numbers.len() - 1], false));

        fleet.run(&format!("renew --wait {tunnel}"));
        let (number, is_acked) = ring(&fleet);
        assert!(is_acked && !numbers.contains(&number) && !shows_doubt(&fleet));
        numbers.push(number);
    }
    // The list of hosts still calls it cell 0.
    fleet.run("fleet hosts");
    fleet.run("publish --wait");
    assert_eq!(ring(&fleet), (numbers[2], true));
}

/// Two proxies, and a cell that has yet to start.
pub fn with_a_cell() -> (Deployment, LocalCell) {
    let hosts = ["london", "london", "london store=0", "london store=0", "london store=0"];
    let fleet = Deployment::plan(&hosts, ipv4, "");
    let config = |place| Config::read(&fleet.shared(&format!("store-0-{place}/store.toml"))).unwrap();
    let cell = LocalCell::new(env!("CARGO_BIN_EXE_meshline"), [0, 1, 2].map(config));
    (fleet, cell)
}

fn start_stores(cell: &mut LocalCell) {
    (0..3).for_each(|place| cell.start(place).unwrap());
    cell.settle(3 * PATIENCE).unwrap();
}

#[test]
fn the_operators_copies_of_the_file_new_go_once_their_cell_has_served() {
    let (mut fleet, at_home) = with_a_cell();
    // The stores run on copies of their folders, as on other hosts.
    let copy = |place| {
        let (home, host) = (format!("store-0-{place}"), fleet.folder.path().join(format!("host-{place}")));
        succeed(Command::new("cp").arg("-a").args([&fleet.shared(&home), &host]));
        Config::read(&host.join("store.toml")).unwrap()
    };
    let mut cell = LocalCell::new(env!("CARGO_BIN_EXE_meshline"), [0, 1, 2].map(copy));
    let marks = || [0, 1, 2].map(|place| at_home.config(place).new_mark().exists());
    fleet.start();
    let said = String::from_utf8(fleet.attempt("publish").stderr).unwrap();
    assert!(marks() == [true; 3] && said.contains("Once cell 0 has served"), "{said}");
    start_stores(&mut cell);
    assert_eq!(ring(&fleet), (0, true));
    eventually("a proxy has seen it", || !fleet.report("london/0").epochs.is_empty());
    fleet.run("publish");
    assert_eq!(marks(), [false; 3]);
}

/// Nothing else shows the loss: the call's `since` is after the second founding, as it is to stores whose clocks are slow.
#[test]
fn the_directory_shows_a_cell_that_is_founded_again_from_its_first_files() {
    for has_registrar in [false, true] {
        let (mut fleet, mut cell) = with_a_cell();
        start_stores(&mut cell);
        fleet.start();
        assert_eq!(ring(&fleet), (0, true));
        eventually("a proxy has seen it", || !fleet.report("london/0").epochs.is_empty());
        let registrar = has_registrar.then(|| Registrar::with(&fleet, ""));
        if !has_registrar {
            fleet.run("publish --wait");
        }
        let has_epoch = |relay| fetch("GET", &format!("{}/v1/directory", fleet.url(relay))).contains("epoch");
        eventually("its epoch is published", || ["london/0", "london/1"].into_iter().all(has_epoch));
        drop((operator::publish::lock(&fleet.shared("directory.toml")), registrar));
        assert_eq!(ring(&fleet), (0, true));

        for name in fleet.names() {
            fleet.stop(&name, SIGKILL);
            std::fs::remove_file(fleet.file(&name, "cell-0.mark")).ok();
        }
        (0..3).for_each(|place| cell.crash(place));
        for config in [0, 1, 2].map(|place| cell.config(place)) {
            std::fs::remove_dir_all(&config.data_dir).unwrap();
            std::fs::remove_file(config.witness.as_ref().unwrap()).unwrap();
            config.mark_as_new().unwrap();
        }
        start_stores(&mut cell);
        fleet.start();
        assert_eq!(ring(&fleet), (0, false));
        fleet.run("renew --wait");
        assert!(ring(&fleet).1);
    }
}

#[test]
fn the_alert_on_doubt_takes_most_proxies_until_the_cell_has_had_a_loss() {
    let rules = repository("deploy/alerts.yml");
    // Each proxy's `in_doubt`, `had_loss` and `down`. One of an earlier version has no `had_loss`.
    let case = |(proxies, fires): (&[[&str; 3]], bool)| {
        let series = proxies.iter().enumerate().flat_map(|(proxy, values)| {
            ["in_doubt", "had_loss", "down"].into_iter().zip(values).map(move |(name, values)| {
                json!({ "series": format!("meshline_mailbox_{name}{{cell='0',instance='{proxy}'}}"), "values": values })
            })
        });
        let query = json!({
            "expr": "count(ALERTS{alertname='MeshlineCellInDoubt'}) or vector(0)",
            "exp_samples": [{ "labels": "{}", "value": u8::from(fires) }],
        });
        json!({ "name": format!("{proxies:?}"), "input_series": Vec::from_iter(series), "promql_expr_test": [query] })
    };
    let [sound, slow, cut_off] = [["0", "0", "0"], ["1", "0", "0"], ["0", "0", "1"]];
    let cases = [
        (&[slow, sound][..], false),
        (&[slow, sound, sound], false),
        (&[slow, slow, sound], true),
        (&[slow, cut_off], true),
        (&[["1", "1", "0"], sound, cut_off], true),
        (&[["1", "_", "0"], sound, sound], true),
        (&[["0", "1", "0"], ["0", "1", "0"]], false),
    ];
    let tests = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&tests, json!({ "rule_files": [rules], "tests": cases.map(case) }).to_string()).unwrap();
    succeed(Command::new("promtool").args(["test", "rules"]).arg(tests.path()));
}

#[test]
fn the_registrar_renews_a_cell_after_a_power_cut_and_earlier_calls_are_told() {
    let (mut fleet, mut cell) = with_a_cell();
    start_stores(&mut cell);
    fleet.start();
    assert_eq!(ring(&fleet), (0, true));
    let [earlier, _] = fleet.mint("london", "london");

    (0..3).for_each(|place| cell.crash(place));
    fleet.names().iter().for_each(|name| _ = fleet.stop(name, SIGKILL));
    let _registrar = Registrar::with(&fleet, "");
    start_stores(&mut cell);
    fleet.start();
    eventually("a renewal", || !fleet.listing().directory.renewals.is_empty());
    assert!(ring(&fleet).1, "a new call is acknowledged");
    let call = Call::join(&earlier, sdk::Config::default()).unwrap();
    assert!(
        std::iter::from_fn(|| call.next_event(Some(PATIENCE)))
            .any(|it| matches!(it, Event::ControlFailed(_)))
    );
}

#[test]
fn the_registrar_renews_a_cell_while_the_operators_file_has_a_typo() {
    let (mut fleet, mut cell) = with_a_cell();
    // Without this file, a new cell starts in doubt.
    std::fs::remove_file(cell.config(0).data_dir.join("new")).unwrap();
    start_stores(&mut cell);
    fleet.start();
    let urls = ["london/0", "london/1"].map(|it| format!("{}/v1/directory", fleet.url(it)));
    edit(&fleet, "lanes = 1", "lanes = 1,");
    let mistaken = file(&fleet);
    let (first, path) = (fetch("GET", &urls[0]), fleet.shared("directory.toml"));
    let _registrar = Registrar::with(&fleet, "");
    eventually("a renewal", || urls.iter().all(|it| fetch("GET", it) != first));
    // The registrar holds this until it has finished.
    drop(operator::publish::lock(&path).unwrap());
    assert_eq!(file(&fleet), mistaken);
    std::fs::write(path, fetch("GET", &urls[0])).unwrap();
    assert!(ring(&fleet).1, "a new call is acknowledged");
}

#[test]
fn an_old_file_that_overrules_the_fleet_keeps_its_later_cells_and_numbers() {
    let mut fleet = Deployment::plan(&["london", "paris"], ipv4, "");
    fleet.leave_home();
    fleet.start();
    let (first, mut old_files) = (wire::CellId(0), Vec::new());
    for (number, superseded) in [(1_001, vec![]), (1_002, vec![wire::CellId(1_001)])] {
        old_files.push(file(&fleet));
        let mut listing = fleet.listing();
        let number = wire::CellId(number);
        listing
            .directory
            .renewals
            .insert(first, wire::Renewal { number, epoch: number.0.into(), superseded });
        listing.write(&fleet.shared("directory.toml")).unwrap();
        fleet.run("publish");
    }
    let latest = fleet.listing().directory;
    for old in old_files {
        std::fs::write(fleet.shared("directory.toml"), old).unwrap();
        fleet.run("publish --serial 1");
        let kept = fleet.listing().directory;
        assert_eq!((&kept.cells, &kept.renewals), (&latest.cells, &latest.renewals));
    }

    let (old, mut listing) = (file(&fleet), fleet.listing());
    let proxies = vec![listing.relay("paris/0").unwrap()];
    listing.directory.cells.insert(wire::CellId(1), wire::Cell { proxies });
    listing.write(&fleet.shared("directory.toml")).unwrap();
    fleet.run("publish");
    let present = file(&fleet);
    let undone = format!("{}\n{}", present.lines().next().unwrap(), old.split_once('\n').unwrap().1);
    std::fs::write(fleet.shared("directory.toml"), undone).unwrap();
    for command in ["publish --serial 1", "publish --serial 1 --sign-only"] {
        assert!(String::from_utf8(fleet.attempt(command).stderr).unwrap().contains("cell 1 is in use"));
    }
    std::fs::write(fleet.shared("directory.toml"), old).unwrap();
    assert!(
        String::from_utf8(fleet.attempt("publish --serial 1").stderr).unwrap().contains("older than cell 1")
    );
    let signing = fleet.attempt("publish --serial 1 --sign-only");
    assert!(String::from_utf8(signing.stderr).unwrap().contains("older than cell 1"));
}

#[test]
fn the_registrar_says_that_it_can_ask_no_proxy() {
    let (fleet, _cell) = with_a_cell();
    let log = fleet.shared("enrol.log");
    let mut command = fleet.command("enrol hosts --listen 127.0.0.1:0");
    let _registrar = Registrar::spawn(command.stderr(std::fs::File::create(&log).unwrap()));
    eventually("a warning", || std::fs::read_to_string(&log).unwrap().contains("no cell will be renewed"));
}

#[test]
fn a_former_proxy_does_not_speak_for_its_cell() {
    let (mut fleet, mut cell) = with_a_cell();
    start_stores(&mut cell);
    fleet.start();
    eventually("the cell is seen", || !fleet.report("london/1").epochs.is_empty());
    let mut listing = fleet.listing();
    let proxies = vec![listing.directory.relay_named("london/0").unwrap()];
    listing.directory.cells.insert(wire::CellId(0), wire::Cell { proxies });
    fleet.publish(&listing);
    let report = fleet.report("london/1");
    assert!(report.epochs.is_empty() && report.stores_out.is_empty());
}

#[test]
fn turning_tls_on_has_no_disk_called_damaged() {
    let (fleet, mut cell) = with_a_cell();
    start_stores(&mut cell);
    (0..3).for_each(|place| cell.stop(place));
    let hosts = [0, 1, 2].map(|place| cell.config(place).listen.gate.ip().to_string());
    let (own, cert, key) = (
        rcgen::generate_simple_self_signed(hosts).unwrap(),
        fleet.shared("own.pem"),
        fleet.shared("own.key"),
    );
    std::fs::write(&cert, own.cert.pem()).unwrap();
    std::fs::write(&key, own.signing_key.serialize_pem()).unwrap();
    let tls = Some(mailbox::Tls { ca: cert.clone(), cert, key });
    let changed = [0, 1, 2].map(|place| Config { tls: tls.clone(), ..cell.config(place).clone() });
    let mut changed = LocalCell::new(env!("CARGO_BIN_EXE_meshline"), changed);
    (0..3).for_each(|place| changed.start(place).unwrap());
    let log = |place| std::fs::read_to_string(cell.config(place).data_dir.with_extension("log")).unwrap();
    eventually("the cause is named", || {
        let logs = [0, 1, 2].map(log).concat();
        assert!(!logs.contains("damaged"), "{logs}");
        logs.contains("`tls` can't be turned on or off")
    });
    (0..3).for_each(|place| changed.crash(place));
    start_stores(&mut cell);
}

#[test]
fn a_cell_that_is_down_or_in_doubt_is_shown_while_it_retires_and_not_once_it_is_gone() {
    let (mut fleet, mut cell) = with_a_cell();
    // Without this file, a new cell starts in doubt.
    std::fs::remove_file(cell.config(0).data_dir.join("new")).unwrap();
    (0..3).for_each(|place| cell.start(place).unwrap());
    cell.settle(3 * PATIENCE).unwrap();
    fleet.start();
    let mut listing = fleet.listing();
    listing.directory.retiring.insert(wire::CellId(0));
    fleet.publish(&listing);
    let metrics = format!("{}/metrics", fleet.url("london/0"));
    let shows = |series: &str| fetch("GET", &metrics).contains(&format!("\nmeshline_mailbox_{series}"));
    eventually("the doubt is shown", || shows("in_doubt{cell=\"0\"} 1") && shows("down{cell=\"0\"} 0"));
    assert!(shows("had_loss{cell=\"0\"} 1"));
    fleet.run("renew --wait");
    assert!(shows("in_doubt{cell=\"0\"} 0"));

    (0..3).for_each(|place| cell.crash(place));
    eventually("the outage is shown", || shows("down{cell=\"0\"} 1"));
    eventually("the status fails", || {
        let status = fleet.attempt("status");
        !status.status.success()
            && String::from_utf8_lossy(&status.stdout).contains("cell 0 answers no caller")
    });

    let mut listing = fleet.listing();
    (listing.directory.cells, listing.directory.retiring, listing.directory.renewals) = Default::default();
    fleet.publish(&listing);
    eventually("the cell is forgotten", || !shows("down{") && !shows("stores_out{"));
}

#[test]
fn an_old_folder_does_not_hide_a_cell_behind_a_tunnel() {
    let mut fleet = Deployment::plan(&["london", "london"], ipv4, "");
    fleet.start();
    let (file, tunnel) = (fleet.shared("directory.toml"), fleet.url("london/0"));
    let (old, mut new) = (std::fs::read_to_string(&file).unwrap(), fleet.listing());
    let proxies = vec![new.directory.relay_named("london/1").unwrap()];
    new.directory.cells.insert(wire::CellId(1), wire::Cell { proxies });
    new.write(&file).unwrap();
    // That cell's proxy has no such mailbox, so `--wait` would fail.
    fleet.run("publish");
    std::fs::write(&file, old.replace("\nadmin =", "\n# admin =")).unwrap();
    let said = fleet.attempt(&format!("renew --to {tunnel}"));
    assert!(String::from_utf8_lossy(&said.stderr).contains("has seen cell 1 serve"), "{said:?}");
}
