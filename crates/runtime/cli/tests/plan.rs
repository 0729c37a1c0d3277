//! `meshline plan`, beside what simulated relays admit.

use std::fmt::Write;
use std::path::Path;
use std::process::{Command, Output};

use scenario::{Atlas, Scenario};
use serde_json::Value;

/// Calls with video: from, to, and how many.
type Rows<'a> = &'a [(&'a str, &'a str, u32)];

fn scenario(world: &str, rows: Rows) -> Scenario {
    let mut text = format!("seed = 1\nduration_s = 9\n[world]\naccess_ms = 10\n{world}\n");
    for (from, to, count) in rows {
        let ends = format!("name = '{from}-{to}'\nfrom = '{from}'\nto = '{to}'");
        writeln!(text, "[[calls]]\n{ends}\ncount = {count}\nvideo_share = 1.0\nramp_s = 6").unwrap();
    }
    Scenario::parse(&text, Path::new("plan.toml"), Atlas::built_in()).unwrap()
}

/// Whether all fits, and what the command prints.
fn plan(scenario: &Scenario, rows: Rows, flags: &[&str]) -> (bool, String) {
    let output = plan_edited(scenario, rows, flags, |same| same);
    assert!(output.stderr.is_empty(), "{}", String::from_utf8_lossy(&output.stderr));
    (output.status.success(), String::from_utf8(output.stdout).unwrap())
}

/// Runs the command after an `edit` of the directory.
fn plan_edited(
    scenario: &Scenario,
    rows: Rows,
    flags: &[&str],
    edit: impl Fn(wire::Directory) -> wire::Directory,
) -> Output {
    let folder = tempfile::tempdir().unwrap();
    let address = |id: wire::RelayId| ([127, 0, id.site.0, id.index + 1], 7400).into();
    let fleet = emulation::Fleet::new(scenario, wire::Secret([1; 32]), |_| 1, address);
    let listing = daemon::Listing { directory: edit((*fleet.directory).clone()), admin: Default::default() };
    listing.write(&folder.path().join("directory.toml")).unwrap();
    let lines: Vec<_> = rows.iter().map(|(from, to, count)| format!("{from},{to},{count},100%")).collect();
    std::fs::write(
        folder.path().join("calls.csv"),
        format!("\u{feff}from,to,calls,video_share\n{}", lines.join("\n")),
    )
    .unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_meshline"));
    command.args(["plan", "calls.csv", "--dir", "."]).args(flags).current_dir(&folder).output().unwrap()
}

#[test]
fn it_is_within_a_tenth_of_what_relays_admit() {
    let sites = "sites = ['london', 'paris', 'madrid', 'new-york']\nrelays_per_site = 3";
    let rows = [("london", "new-york", 50), ("paris", "madrid", 30), ("london", "paris", 20)];
    for (sizes, full) in [
        ("relay_mbps = 1000\nlink_mbps = 25", "the link from"),
        ("relay_mbps = 70\nlink_mbps = 1000", "the relays at london"),
    ] {
        let scenario = scenario(&format!("{sites}\n{sizes}"), &rows);
        let (run, records) = sim::run(&scenario, Default::default(), 1, &mut ());
        let admitted = check::judge(&run, &records).all.calls.admitted as f64;
        let (fits, printed) = plan(&scenario, &rows, &["--json"]);
        let plan: Value = serde_json::from_str(&printed).unwrap();
        let planned = plan["admitted"].as_f64().unwrap();
        assert!(
            !fits && admitted < 85.0 && (planned / admitted - 1.0).abs() <= 0.1,
            "{planned}, not {admitted}"
        );
        assert!(plan["limit"]["full"].as_str().unwrap().starts_with(full), "{}", plan["limit"]);
    }
}

#[test]
fn calls_fit_only_if_they_would_outlive_any_single_failure() {
    let rows = [("london", "paris", 10)];
    for (world, should_fit, words) in [
        ("sites = ['london', 'paris', 'madrid']\nrelays_per_site = 2", true, "All 10 calls fit"),
        ("sites = ['london', 'paris']\nrelays_per_site = 2", false, "10 have no backup path"),
        (
            "sites = ['london', 'paris', 'madrid']\nrelays_per_site = 1",
            false,
            "only relay at: london, paris.",
        ),
    ] {
        let (fits, printed) =
            plan(&scenario(&format!("{world}\nrelay_mbps = 1000\nlink_mbps = 1000"), &rows), &rows, &[]);
        assert!(fits == should_fit && printed.contains(words), "{printed}");
        // Twenty streams of 1.74 Mbit/s, for an hour.
        assert!(printed.contains("15.7 GB to callers, and 15.7 GB between sites"), "{printed}");
    }
}

#[test]
fn a_drained_relay_is_no_standby_and_a_shared_cable_no_backup() {
    let rows = [("london", "paris", 10)];
    let sites = "sites = ['london', 'paris', 'madrid']\nrelays_per_site = 2";
    let scenario = scenario(&format!("{sites}\nrelay_mbps = 1000\nlink_mbps = 1000"), &rows);
    let says = |words: &str, edit: &dyn Fn(&mut wire::Directory)| {
        let output = plan_edited(&scenario, &rows, &[], |mut directory| {
            edit(&mut directory);
            directory
        });
        let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(!output.status.success() && printed.contains(words), "{printed}");
    };
    let site = wire::SiteId(0);
    for (drained, words) in [(1, "only relay at: london."), (2, "london is drained")] {
        says(words, &|it| it.drained.relays.extend((0..drained).map(|index| wire::RelayId { site, index })));
    }
    says("10 have no backup path", &|it| {
        it.risks.insert("cable".into(), [1, 2].map(|far| (site, wire::SiteId(far))).into());
    });
}

/// The direct link is the quickest, and costs ten times as much as any other.
#[test]
fn it_routes_by_the_price_that_the_relays_have() {
    let folder = tempfile::tempdir().unwrap();
    let run = |arguments: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_meshline"));
        command.args(arguments.split_whitespace()).current_dir(&folder).output().unwrap()
    };
    let hosts =
        ["london", "paris", "frankfurt"].iter().zip(1..).map(|(site, n)| format!("192.0.2.{n} {site}\n"));
    std::fs::write(folder.path().join("hosts"), String::from_iter(hosts)).unwrap();
    std::fs::write(folder.path().join("calls.csv"), "from,to,calls,video_share\nlondon,paris,5,100%")
        .unwrap();
    assert!(run("fleet hosts").status.success());
    let path = folder.path().join("fleet/directory.toml");
    let mut listing = daemon::Listing::read(&path).unwrap();
    let [london, paris] = ["london", "paris"].map(|it| listing.directory.site_named(it).unwrap());
    listing.directory.prices.insert((london.min(paris), london.max(paris)), 10.0);
    listing.write(&path).unwrap();
    let plan = |flags| String::from_utf8(run(&format!("plan calls.csv --json {flags}")).stdout).unwrap();
    let [thrifty, hasty] = ["", "--price-ms 0"].map(plan);
    assert!(thrifty != hasty && hasty.contains("admitted"), "{hasty}");

    let path = folder.path().join("fleet/london-0/relay.toml");
    let mut config = daemon::Config::read(&path).unwrap();
    config.policy.price_ms = 0.0;
    config.write(&path).unwrap();
    assert_eq!(["", "--price-ms 48"].map(plan), [hasty, thrifty]);
    assert!(!run("plan calls.csv --price-ms nan").stderr.is_empty());
}

#[test]
fn calls_do_not_fit_on_too_few_cores() {
    let rows = [("london", "paris", 2_000)];
    let world =
        "sites = ['london', 'paris', 'madrid']\nrelays_per_site = 2\nrelay_mbps = 25000\nlink_mbps = 25000";
    for (lanes, should_fit, words) in
        [(1, false, "at london need about 8 cores"), (4, true, "All 2000 calls fit")]
    {
        let output = plan_edited(&scenario(world, &rows), &rows, &[], |mut directory| {
            directory
                .sites
                .values_mut()
                .flat_map(|it| it.relays.values_mut())
                .for_each(|it| it.lanes = lanes);
            directory
        });
        let printed = String::from_utf8(output.stdout).unwrap();
        assert!(output.status.success() == should_fit && printed.contains(words), "{printed}");
    }
}

/// A fleet with drained relays and a shared cable, and every single failure that it can have.
fn random_fleet(draw: &mut impl FnMut(u64) -> u64) -> (Vec<&'static str>, String, Vec<String>) {
    let sites = ["london", "paris", "madrid", "frankfurt", "new-york"][..3 + draw(3) as usize].to_vec();
    let mut world =
        format!("sites = {sites:?}\nrelays_per_site = 2\nrelay_mbps = 1\nlink_mbps = {}\n", 10 + draw(30));
    let (mut failures, cable) = (vec!["kind = 'cut'\ntarget = 'risk:cable'".to_owned()], [1, 2 + draw(5)]);
    let mut links = 0;
    for (index, site) in sites.iter().enumerate() {
        let (working, drained, mbps) = (2 + draw(2), draw(4).saturating_sub(1), 15 + draw(30));
        let relays = working + drained;
        writeln!(
            world,
            "[[world.site]]\nname = '{site}'\nrelays = {relays}\ndrained = {drained}\nrelay_mbps = {mbps}"
        )
        .unwrap();
        failures.extend((0..relays).map(|relay| format!("kind = 'crash'\ntarget = '{site}/{relay}'")));
        for far in &sites[..index] {
            links += 1;
            failures.push(format!("kind = 'cut'\ntarget = {:?}", [site, far]));
            if cable.contains(&links) {
                writeln!(world, "[[world.link]]\nbetween = {:?}\nrisks = ['cable']", [site, far]).unwrap();
            }
        }
    }
    (sites, world, failures)
}

/// Fills a random fleet as far as `plan` says that all fits. Returns its calls, and what went wrong under every `stride`th failure.
fn fill_and_fail(seed: u64, stride: usize) -> (u32, Vec<String>) {
    let mut turns = 0..;
    let mut draw = |below: u64| wire::mix(seed, turns.next().unwrap()) % below;
    let (sites, world, failures) = random_fleet(&mut draw);
    let pairs =
        [(0, 1), (1, sites.len() - 1), (2, 0)].map(|(from, to)| (sites[from], sites[to], 1 + draw(2) as u32));
    let rows_of = |times: u32| pairs.map(|(from, to, count)| (from, to, count * times));
    let fitting = (1..).map(rows_of).take_while(|rows| plan(&scenario(&world, rows), rows, &[]).0);
    let Some(rows) = fitting.last() else { return (0, Vec::new()) };
    let calls: u32 = rows.iter().map(|it| it.2).sum();
    let wrong = failures.iter().skip(seed as usize % stride).step_by(stride).filter_map(|failure| {
        let mut scenario = scenario(&format!("{world}\n[[fault]]\nat_s = 8\n{failure}"), &rows);
        scenario.duration = wire::Span::from_secs(14);
        let (run, records) = sim::run(&scenario, Default::default(), 1, &mut ());
        let report = check::judge(&run, &records);
        let admitted = report.all.calls.admitted;
        (!report.valid || admitted != u64::from(calls) || !report.broken.is_empty()).then(|| {
            format!(
                "seed {seed}, {failure:?}: {admitted} of {calls} admitted; {:?} {:?}",
                report.invalid,
                report.broken.first()
            )
        })
    });
    (calls, wrong.collect())
}

/// `FLEETS=50` tries so many fleets, and every failure of each.
#[test]
fn what_it_says_fits_is_admitted_and_outlives_single_failures() {
    let (fleets, stride) = std::env::var("FLEETS").map_or((4, 5), |it| (it.parse().unwrap(), 1));
    let filled =
        (1..=4 * fleets as u64).map(|seed| fill_and_fail(seed, stride)).filter(|(calls, _)| *calls > 0);
    let (calls, wrong): (Vec<_>, Vec<_>) = filled.take(fleets).unzip();
    println!("calls: {calls:?}");
    assert!(calls.len() == fleets && wrong.concat().is_empty(), "{:#?}", wrong.concat());
}

#[test]
fn the_last_calls_that_fit_are_admitted_beside_drained_relays() {
    let (calls, wrong) = fill_and_fail(15, 7);
    assert!(calls > 0 && wrong.is_empty(), "{calls}: {wrong:#?}");
}
