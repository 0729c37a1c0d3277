//! The file format, from the outside.

use std::path::Path;

use meshline_scenario::{Action, Atlas, Error, LinkHarm, LinkTarget, Scenario, file};
use wire::{SiteId, Span};

/// Six lines, so that what a test adds begins on the seventh.
const WORLD: &str = r#"duration_s = 40
[world]
sites = ["london", "new-york", "paris", "tokyo"]
relays_per_site = 3
relay_mbps = 2000
link_mbps = 1000
"#;

fn parse(more: &str) -> Result<Scenario, Error> {
    Scenario::parse(&format!("{WORLD}{more}"), Path::new("story.toml"), Atlas::built_in())
}

#[test]
fn every_shipped_scenario_loads_and_survives_being_printed() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../scenarios");
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let paths: Vec<_> = paths.filter(|path| path.extension().is_some_and(|end| end == "toml")).collect();
    assert!(paths.len() >= 10);
    for path in paths {
        let scenario = Scenario::load(&path, None).unwrap_or_else(|error| panic!("{error}"));
        let file: file::File = toml::from_str(&std::fs::read_to_string(&path).unwrap()).unwrap();
        assert_eq!(Scenario::parse(&file.to_string(), &path, Atlas::built_in()).unwrap(), scenario);
    }
}

#[test]
fn each_mistake_names_its_line_and_a_remedy() {
    let fault = |keys: &str| format!("[[fault]]\nat_s = 1\n{keys}");
    let calls = |keys: &str| format!("[[calls]]\nname = 'a'\ncount = 1\n{keys}");
    for (text, line, words) in [
        ("jiter_ms = 1".into(), 7, "jitter_ms"),
        ("loss_percent = 101".into(), 7, "from 0 to 100"),
        ("stores = [['oslo']]".into(), 7, "unknown site \"oslo\""),
        ("[[world.link]]\nbetween = ['london',\n'pariss']".into(), 9, "did you mean \"paris\""),
        (calls("from = 'any'\nto = 'africa'"), 11, "none of the world's sites"),
        (calls("from = 'any'"), 7, "missing key `to`"),
        (calls("from = 'any'\nto = 'any'\ntransport = 'tcp'"), 12, "add client = \"turn\""),
        (fault("kind = 'smash'"), 9, "did you mean \"crash\""),
        (fault("kind = 'crash'\ntarget = 'london/3'"), 10, "london/0 to london/2"),
        (fault("kind = 'crash'\ntarget = 'any'\none_way = true"), 11, "takes target, disk"),
        (fault("kind = 'crash'\ntarget = 'any'\nrepeat = 2"), 7, "needs `every_s`"),
        (fault("kind = 'congest'\ntarget = 'any'"), 7, "`mbps` or `load_share`"),
        (fault("kind = 'caller-roam'\ntarget = 'nobody'"), 10, "unknown group"),
        (fault("kind = 'partition'\nsides = [['europe'], ['paris']]"), 10, "both sides"),
        (calls("from = 'any'\nto = 'any'\naccess = 'lte'"), 12, "add that [[access]] to the scenario"),
        ("[[access]]\nname = 'a'\ntrace = 'drive'".into(), 9, "drive.up"),
        ("[[access]]\nname = 'a'\ntrace = 'drive'\nup_mbps = 1".into(), 10, "takes the place of both rates"),
        ("[[access]]\nname = 'a'\nstall_ms = 80".into(), 7, "`stall_every_s`"),
        (fault("kind = 'access'\ntarget = 'a'"), 7, "needs `profile`"),
        ("queue = 'red'".into(), 7, "`tail-drop`, `codel`, `policer`"),
        (fault("kind = 'cut'\ntarget = 'risk:cable'"), 10, "unknown risk \"cable\""),
        (fault("kind = 'degrade'\ntarget = 'any'\nflows_percent = 101"), 11, "from 0 to 100"),
        ("[expect]\n'gap_ms.mux' = '< 1'".into(), 8, "did you mean \"gap_ms.max\""),
        ("[expect]\n'gap_ms.max' = '= 1'".into(), 8, "begin it with"),
        ("[expect]\n'faults.0.calls_hit' = '> 1'".into(), 8, "no fault 0"),
        ("[expect]\n'promises.control' = '== hold'".into(), 8, "did you mean \"held\""),
    ] {
        let message = parse(&text).expect_err(&text).to_string();
        assert!(message.starts_with(&format!("story.toml:{line}:")) && message.contains(words), "{message}");
    }
}

#[test]
fn repeats_are_spelled_out_in_order_of_time_until_the_end() {
    let faults =
        "[[fault]]\nat_s = 10\nkind = 'cut'\ntarget = 'any'\nrepeat = 9\nevery_s = 12\nsame_target = true
        [[fault]]\nat_s = 5\nkind = 'pause'\ntarget = 'any'\nrepeat = 2\nevery_s = 10";
    let faults = parse(faults).unwrap().faults;
    let starts: Vec<_> =
        faults.iter().map(|f| (f.at.0 / 1_000_000, f.action.kind(), f.same_target_as)).collect();
    let expected = [
        (5, "pause", None),
        (10, "cut", None),
        (15, "pause", None),
        (22, "cut", Some(1)),
        (34, "cut", Some(1)),
    ];
    assert_eq!(starts, expected);
}

#[test]
fn a_fault_can_be_given_on_one_line() {
    let scenario = parse("").unwrap();
    let faults = scenario.parse_fault(r#"kind = "cut", target = ["paris", "london"], for_s = 2"#).unwrap();
    let cut = Action::Link(LinkTarget::Between([SiteId(2), SiteId(0)]), LinkHarm::Cut { one_way: false });
    assert_eq!((&faults[0].action, faults[0].lasts), (&cut, Some(Span::from_secs(2))));
    assert!(scenario.parse_fault(r#"kind = "cut", target = "oslo""#).is_err());
}

#[test]
fn sites_are_drawn_by_weight() {
    let scenario = parse("[[calls]]\nname = 'a'\ncount = 1\nfrom = 'europe'\nto = 'same-continent'").unwrap();
    let draw = |n| scenario.groups[0].draw_sites(&scenario.world, [(f64::from(n) + 0.5) / 26.0, 0.999]);
    let from_london = (0..26).filter(|&n| draw(n) == [SiteId(0), SiteId(2)]).count();
    assert_eq!(from_london, 14, "London weighs 14 and Paris 12");
}

#[test]
fn the_whole_built_in_world_has_a_cell_on_each_continent_and_detours_that_win() {
    let text = WORLD.replace(r#"["london", "new-york", "paris", "tokyo"]"#, r#""all""#);
    let world = Scenario::parse(&text, Path::new("all.toml"), Atlas::built_in()).unwrap().world;
    assert_eq!((world.sites.len(), world.stores.len()), (140, 6));
    let delay = |a, b| world.link(a, b).delay;
    let pairs = world.ids().flat_map(|a| world.ids().map(move |b| (a, b)));
    let beaten = |&(a, b): &_| world.ids().any(|c| delay(a, c) + delay(c, b) + Span(2_500) < delay(a, b));
    let share = pairs.filter(beaten).count() as f64 / 140.0 / 140.0;
    assert!((0.2..0.7).contains(&share), "{share}");
}

#[test]
fn a_world_folder_gives_the_round_trips_and_its_mistakes_name_their_line() {
    let folder = tempfile::tempdir().unwrap();
    let write = |name, text| std::fs::write(folder.path().join(name), text).unwrap();
    write("sites.csv", "site,country,continent,lat,lon,weight\nx,XX,mu,0,0,1\ny,YY,mu,1,1,1\n");
    write("rtt.csv", "a,b,rtt_ms,measured\nx,y,12.5,1\n");
    assert_eq!(Atlas::open(Some(folder.path())).unwrap().rtt(1, 0), Some(Span(12_500)));
    write("rtt.csv", "a,b,rtt_ms,measured\nx,y,12.5,1\nx,z,3,1\n");
    let message = Atlas::open(Some(folder.path())).unwrap_err().to_string();
    assert!(message.contains("rtt.csv:3: unknown site \"z\""), "{message}");
}
