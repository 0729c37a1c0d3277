//! Expectations, exit statuses, and records on disk.

use std::fs;

use meshline_check::{Error, Mode, Recorder, clear, conclude, read, save};
use wire::{Party, Span};

use crate::play::*;

const BOTH: &[Party] = &[Party::A, Party::B];

/// Enough calls for several threads to share, and a fault.
fn eventful() -> Play {
    let mut play = Play::new();
    for call in 0..600 {
        play.call(|sent| lost_in(5_000..5_000 + call)(sent).map(|delay| delay + wire::mix(call, sent) % 9));
    }
    play.strike(5_000, "kind = 'crash', target = 'london/0', for_s = 1", &[1, 200, 400]);
    play.run.network.links.entry([LONDON, NEW_YORK]).or_default().carried(Span::from_secs(3), 1_234);
    play
}

#[test]
fn the_report_has_every_key_that_a_scenario_may_bound() {
    let play = eventful();
    let keys = scenario::report_keys(&play.run.scenario.groups, 1);
    let report = play.report();
    assert_eq!(keys.iter().find(|key| report.get(key).is_none()), None);
}

#[test]
fn a_missed_expectation_gives_status_1_and_an_invalid_run_status_2() {
    let status = |expectation: &str, mode, invalid: &[&str]| {
        let mut play = Play::with(&format!("[expect]\n{expectation}"));
        play.call(prompt);
        play.run.mode = mode;
        play.run.invalid = invalid.iter().map(|&why| why.into()).collect();
        play.report().exit_status()
    };
    for (expectation, wanted) in [
        ("'gap_ms.max' = '<= 20'", 0),
        ("'gap_ms.max' = '< 20'", 1),
        ("'groups.atlantic.calls.refused' = '== 0'", 0),
        ("'groups.atlantic.calls.refused' = '> 0'", 1),
        ("'promises.control' = '== not exercised'", 0),
        ("'promises.control' = '== held'", 1),
        ("'control.ack_ms.p50' = '< 300'", 1),
        ("'cpu.calls_per_core' = '>= 1'", 1),
    ] {
        assert_eq!(status(expectation, Mode::Lab, &[]), wanted, "{expectation}");
    }
    assert_eq!(status("'cpu.calls_per_core' = '>= 1'", Mode::Sim, &[]), 0);
    assert_eq!(status("'gap_ms.max' = '< 20'", Mode::Lab, &["the load generator fell behind"]), 2);
}

#[test]
fn saved_records_give_the_same_report_and_take_about_three_bytes_a_packet() {
    let (dir, mut play) = (tempfile::tempdir().unwrap(), eventful());
    let dir = dir.path();
    clear(dir).unwrap();
    let recordings = [
        play.recording(Recorder::create(dir, "a").unwrap(), &[Party::A]),
        play.recording(Recorder::default(), BOTH),
    ];
    let report = conclude(dir, &play.run, &recordings).unwrap();
    let written = fs::read_to_string(dir.join("report.json")).unwrap();
    assert_eq!(written, read(&[dir]).unwrap().to_json());
    assert_eq!(written, eventful().report().to_json());
    assert!(fs::read_to_string(dir.join("report.html")).unwrap().contains("london → new-york"));

    let files = fs::read_dir(dir.join("records")).unwrap();
    let bytes: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
    assert!(bytes * 10 < (report.all.media.sent + report.all.media.delivered) * 32, "{bytes}");
    clear(dir).unwrap();
    assert!(matches!(read(&[dir]), Err(Error::Read { .. })));
}

#[test]
fn records_with_a_part_missing_make_the_run_invalid() {
    let (dir, mut play) = (tempfile::tempdir().unwrap(), Play::new());
    play.call(prompt);
    let recording = play.recording(Recorder::default(), &[Party::A]);
    assert_eq!(conclude(dir.path(), &play.run, &[recording]).unwrap().exit_status(), 2);

    play.recording(Recorder::create(dir.path(), "b").unwrap(), &[Party::B]);
    assert_eq!(read(&[dir.path()]).unwrap().exit_status(), 0);

    drop(Recorder::create(dir.path(), "never-finished").unwrap());
    assert_eq!(read(&[dir.path()]).unwrap().exit_status(), 2);
}

#[test]
fn machines_are_merged_with_their_clocks_brought_into_line() {
    let merged = |ahead: u64, recorded: Option<Span>| {
        let (dirs, mut play) = ([(); 2].map(|()| tempfile::tempdir().unwrap()), Play::new());
        play.call(prompt);
        play.run.clock_error = recorded;
        for (dir, &party) in dirs.iter().zip(BOTH) {
            let recording = play.recording(Recorder::default(), &[party]);
            save(dir.path(), &play.run, &[recording]).unwrap();
            play.run.zero = play.run.zero - Span::from_millis(ahead);
        }
        let report = read(&dirs).unwrap();
        let clocks = report.clocks.unwrap();
        (clocks.offsets_ms[1], clocks.error_ms, report.all.delay_ms.max)
    };
    assert_eq!(merged(900, None), (900.0, Some(55.0), Some(55.0)));
    assert_eq!(merged(1, Some(Span::from_millis(1))), (0.0, Some(2.0), Some(56.0)));
}

#[test]
fn a_run_that_lacks_a_machines_folder_is_invalid() {
    let is_missed = |parties| {
        let (dir, mut play) = (tempfile::tempdir().unwrap(), Play::new());
        play.call(prompt);
        play.run.parties = parties;
        let recording = play.recording(Recorder::default(), BOTH);
        save(dir.path(), &play.run, &[recording]).unwrap();
        read(&[dir]).unwrap().invalid.iter().any(|it| it.contains("whose folder is missing"))
    };
    assert_eq!([(2, 2), (2, 4)].map(is_missed), [false, true]);
}

#[test]
fn folders_of_different_runs_are_not_merged() {
    let (dirs, mut play) = ([(); 2].map(|()| tempfile::tempdir().unwrap()), Play::new());
    for dir in &dirs {
        play.run.scenario.seed += 1;
        save(dir.path(), &play.run, &[]).unwrap();
    }
    assert!(matches!(read(&dirs), Err(Error::AnotherRun(_))));
}
