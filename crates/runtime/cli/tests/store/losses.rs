//! A cell that has lost mail says so, one that has not goes on acknowledging, and one damaged database decides nothing.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::path::Path;

use wire::mail::{Assurance, Validity};

use super::*;

pub fn quick(config: Config) -> Config {
    Config { election_ms: 200, ..config }
}

pub fn witnessed(config: Config) -> Config {
    Config { witness: Some(config.data_dir.with_extension("served")), ..quick(config) }
}

/// The token of a call that is placed now.
pub fn token() -> Validity {
    Validity { since: std::time::UNIX_EPOCH.elapsed().unwrap().as_secs(), lasts_s: 3_600, overdue_s: 0 }
}

/// Asks until there is an answer.
fn ask(proxy: &Mailbox, asker: Leg, token: Validity, request: Request) -> Vec<Reply> {
    let began = Instant::now();
    loop {
        let (sender, answer) = mpsc::channel();
        proxy.ask(asker, Some(token), request.clone(), move |replies| _ = sender.send(replies));
        match answer.recv().unwrap() {
            replies if replies.is_empty() => assert!(began.elapsed() < AGES, "the cell never answered"),
            replies => return replies,
        }
    }
}

/// Places `call`, and has its first fragment acknowledged.
pub fn ring(proxy: &Mailbox, call: u64) -> Validity {
    let token = token();
    assert_eq!(
        ask(proxy, sender(call), token, Request::put(fragment(call, 1))),
        [fragment(call, 1).stored()]
    );
    token
}

/// Whether the receiver of `call` gets its first fragment, and what it is told of the rest.
pub fn collect(proxy: &Mailbox, call: u64, token: Validity) -> (bool, Assurance) {
    let replies = ask(proxy, sender(call).other(), token, Request::fetch(1));
    let Some(&Reply::Fetched { found, assurance, .. }) = replies.last() else { panic!("{replies:?}") };
    (found, assurance)
}

/// The fragment of call 1 is gone. Its parties are told, and new calls are acknowledged.
fn assert_loss_is_told(proxy: &Mailbox, lost: Validity) {
    assert_eq!(collect(proxy, 1, lost), (false, Assurance::Unknown), "a store that has lost mail says so");
    assert_eq!(ask(proxy, sender(1), lost, Request::put(fragment(1, 2))), [fragment(1, 2).carried()]);
    wait_until("new calls to be known", || collect(proxy, 2, token()).1 == Assurance::Replicated);
    let new = ring(proxy, 2);
    assert_eq!(collect(proxy, 2, new), (true, Assurance::Replicated));
}

/// Backs up all three disks, and then rings call 1 through the proxy that it returns.
fn back_up_and_ring(rig: &Rig) -> (Mailbox, Validity) {
    let proxy = rig.proxy(0, 3);
    ring(&proxy, 0);
    (0..3).for_each(|place| rig.back_up(place));
    let token = ring(&proxy, 1);
    (proxy, token)
}

#[test]
fn a_crash_of_all_three_with_one_bad_disk_is_no_loss() {
    let mut rig = Rig::serving(witnessed);
    let (proxy, token) = back_up_and_ring(&rig);
    for disk in [Disk::Kept, Disk::Old, Disk::Empty] {
        rig.restart_all([disk, Disk::Kept, Disk::Kept]);
        assert_eq!(collect(&proxy, 1, token), (true, Assurance::Replicated), "{disk:?}");
    }
}

#[test]
fn a_cell_that_is_founded_anew_knows_nothing_of_earlier_calls() {
    let mut rig = Rig::serving(quick);
    let lost = ring(&rig.proxy(0, 3), 1);
    wait_until("the next second", || token().since > lost.since);
    rig.restart_all([Disk::Empty; 3]);
    assert_loss_is_told(&rig.proxy(0, 3), lost);
}

#[test]
fn two_empty_disks_beside_one_that_lagged_are_a_loss() {
    let mut rig = Rig::serving(quick);
    ring(&rig.proxy(2, 3), 0);
    rig.crash(2, Disk::Kept);
    let lost = ring(&rig.proxy(0, 3), 1);
    (0..2).for_each(|place| rig.crash(place, Disk::Empty));
    // This proxy asks from the first moment, before the cell can have recorded anything.
    let proxy = rig.proxy(0, 3);
    (0..3).for_each(|place| rig.start(place));
    assert_loss_is_told(&proxy, lost);
}

#[test]
fn a_witness_shows_that_three_disks_were_restored() {
    let mut rig = Rig::serving(witnessed);
    let (proxy, lost) = back_up_and_ring(&rig);
    // Each report follows a look at etcd, so after the second change the witness is later than the fragment.
    let witness = || std::fs::read(rig.cell.config(0).witness.as_ref().unwrap()).unwrap();
    for call in [10, 11] {
        let before = witness();
        ring(&proxy, call);
        wait_until("the witness to be written", || witness() != before);
    }
    drop(proxy);
    rig.restart_all([Disk::Old; 3]);
    assert_loss_is_told(&rig.proxy(0, 3), lost);
}

#[test]
fn a_proxy_remembers_that_a_restored_cell_had_come_further_and_tells_the_others() {
    let mut rig = Rig::serving(quick);
    let (proxy, lost) = back_up_and_ring(&rig);
    rig.restart_all([Disk::Old; 3]);
    assert_loss_is_told(&proxy, lost);
    assert_eq!(collect(&rig.proxy(1, 3), 1, lost), (false, Assurance::Unknown));
}

/// A proxy with a disk.
pub fn remembering(cell: &LocalCell, rig: &Rig) -> Mailbox {
    Mailbox::open_remembering(&mailbox::Config::etcd(cell.endpoints(0)), Some(rig.dir.path().join("mark")))
        .unwrap()
}

/// Waits until that proxy has saved what it knows in this second, and has seen the cell in the next.
pub fn wait_for_mark(rig: &Rig) {
    let (now, mark) =
        (token().since, || std::fs::read_to_string(rig.dir.path().join("mark")).unwrap_or_default());
    wait_until("the proxy to save", || {
        mark().split(' ').nth(2).and_then(|seen| seen.parse().ok()) > Some(now)
    });
}

#[test]
fn a_proxy_remembers_that_through_its_own_restart() {
    let mut rig = Rig::serving(quick);
    let ((_, lost), proxy) = (back_up_and_ring(&rig), remembering(&rig.cell, &rig));
    wait_for_mark(&rig);
    drop(proxy);
    rig.restart_all([Disk::Old; 3]);
    assert_loss_is_told(&remembering(&rig.cell, &rig), lost);
}

/// Writes to the cell until its revision is far beyond any that it had before.
pub fn overtake(proxy: &Mailbox) {
    (1..=40).for_each(|number| store(proxy, &[(50, number)].into()));
}

#[test]
fn a_proxy_notices_a_restore_however_far_others_have_taken_the_cell_since() {
    let mut rig = Rig::serving(quick);
    let ((_, lost), proxy) = (back_up_and_ring(&rig), remembering(&rig.cell, &rig));
    wait_for_mark(&rig);
    drop(proxy);
    rig.restart_all([Disk::Old; 3]);
    overtake(&rig.proxy(1, 3));
    assert_loss_is_told(&remembering(&rig.cell, &rig), lost);
}

#[test]
fn a_proxys_own_waiting_puts_do_not_hide_a_restore_from_it() {
    let mut rig = Rig::serving(quick);
    let (proxy, lost) = back_up_and_ring(&rig);
    (0..3).for_each(|place| rig.crash(place, Disk::Old));
    std::thread::scope(|scope| {
        scope.spawn(|| store(&proxy, &(100..200).map(|call| (call, 1)).collect()));
        (0..3).for_each(|place| rig.start(place));
    });
    assert_loss_is_told(&proxy, lost);
}

#[test]
fn files_that_are_copied_back_are_noticed_however_young_they_are() {
    let mut rig = Rig::serving(quick);
    let (_, lost) = back_up_and_ring(&rig);
    rig.restart_all([Disk::Copied, Disk::Kept, Disk::Kept]);
    assert_eq!(collect(&rig.proxy(0, 3), 1, lost), (true, Assurance::Replicated), "one old disk is no loss");
    rig.restart_all([Disk::Copied; 3]);
    assert_loss_is_told(&rig.proxy(0, 3), lost);
}

/// No witness is set, and no proxy outlives it.
#[test]
fn a_plain_copy_into_etcds_folder_is_noticed_at_once_even_while_its_store_waits() {
    let mut rig = Rig::serving(quick);
    let (proxy, lost) = back_up_and_ring(&rig);
    wait_for_notes(proxy, &rig.cell.config(0).data_dir.join("reached"));
    (0..3).for_each(|place| rig.crash(place, Disk::Kept));
    rig.start(0);
    for place in 0..3 {
        let (from, to) =
            (rig.old_disk(place).join("member/."), rig.cell.config(place).data_dir.join("member"));
        run(Command::new("cp").arg("-r").args([from, to]));
    }
    (1..3).for_each(|place| rig.start(place));
    assert_loss_is_told(&rig.proxy(0, 3), lost);
}

/// Each write of the `note` follows a look at etcd, so the second is later than all that was stored before.
fn wait_for_notes(proxy: Mailbox, note: &Path) {
    for call in [10, 11] {
        let before = std::fs::read(note).ok();
        ring(&proxy, call);
        wait_until("the note to be written", || std::fs::read(note).ok() != before);
    }
}

#[test]
fn young_snapshots_of_all_disks_are_noticed_if_a_machine_was_not_rebooted() {
    let mut rig = Rig::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/store/under-systemd"), quick);
    std::os::unix::fs::symlink(env!("CARGO_BIN_EXE_meshline"), rig.dir.path().join("meshline")).unwrap();
    (0..3).for_each(|place| rig.start(place));
    rig.settle();
    let (proxy, lost) = back_up_and_ring(&rig);
    wait_for_notes(proxy, &rig.dir.path().join(format!("{}.reached", rig.cell.config(0).listen.gate)));
    rig.restart_all([Disk::Old; 3]);
    assert_loss_is_told(&rig.proxy(0, 3), lost);
}

#[test]
fn witnesses_that_can_not_be_written_stop_no_store_and_hide_no_restore() {
    let mut rig = Rig::serving(|config| Config {
        witness: Some(config.data_dir.join("no/such/folder")),
        ..quick(config)
    });
    let (_, lost) = back_up_and_ring(&rig);
    let log = std::fs::read_to_string(rig.cell.config(0).data_dir.with_extension("log")).unwrap();
    assert!(log.contains("the witness can't be written"));
    rig.restart_all([Disk::Old; 3]);
    assert_loss_is_told(&rig.proxy(0, 3), lost);
}

/// The stores are back within a second or two, and the call claims to have begun later than that.
#[test]
fn a_backend_whose_clock_is_two_seconds_ahead_hides_no_quick_loss() {
    let mut rig = Rig::serving(quick);
    back_up_and_ring(&rig);
    (0..3).for_each(|place| rig.crash(place, Disk::Copied));
    let ahead = Validity { since: token().since + 2, ..token() };
    (0..3).for_each(|place| rig.start(place));
    rig.settle();
    let proxy = rig.proxy(0, 3);
    assert_eq!(collect(&proxy, 1, ahead), (false, Assurance::Unknown));
    ring(&proxy, 2);
}

/// The second cell was founded before the call began, so its own record does not show that it lacks anything.
#[test]
fn a_proxy_notices_that_another_cell_has_taken_the_place_of_its_own() {
    let (rig, dir) = (Rig::serving(quick), tempfile::tempdir().unwrap());
    let proxy = remembering(&rig.cell, &rig);
    wait_for_mark(&rig);
    let mut other = LocalCell::new(env!("CARGO_BIN_EXE_meshline"), Config::local(dir.path()).map(quick));
    (0..3).for_each(|place| other.start(place).unwrap());
    other.settle(AGES).unwrap();
    let lost = ring(&proxy, 1);
    wait_for_mark(&rig);
    drop(proxy);
    assert_loss_is_told(&remembering(&other, &rig), lost);
}

#[test]
fn a_backend_whose_clock_is_ahead_hides_no_loss() {
    let mut rig = Rig::serving(quick);
    let (proxy, ahead) = (rig.proxy(0, 3), |by: u64| Validity { since: token().since + by, ..token() });
    let put = |call, token| ask(&proxy, sender(call), token, Request::put(fragment(call, 1)));
    assert_eq!(put(2, ahead(1)), [fragment(2, 1).stored()], "a second is no matter");
    let early = ahead(3_600);
    let is_acknowledged = put(1, early) == [fragment(1, 1).stored()];
    assert!(collect(&proxy, 1, early).0, "the mail is carried in any case");
    rig.restart_all([Disk::Empty; 3]);
    let is_told = collect(&proxy, 1, early).1 == Assurance::Unknown;
    assert!(is_told || !is_acknowledged, "a store that has lost acknowledged mail says so");
}

/// Three stores, not yet started, whose clocks [`start_with_clocks`] sets.
fn skewed() -> Rig {
    skewed_with(quick)
}

fn skewed_with(adjust: impl Fn(Config) -> Config) -> Rig {
    let rig = Rig::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/store/skewed"), adjust);
    std::os::unix::fs::symlink(env!("CARGO_BIN_EXE_meshline"), rig.dir.path().join("meshline")).unwrap();
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/lab/src/hosts/clock.c");
    run(Command::new("cc")
        .args(["-shared", "-fPIC", source, "-ldl", "-o"])
        .arg(rig.dir.path().join("clock.so")));
    rig
}

/// Starts the three with their clocks so many hours ahead, and waits until they serve.
fn start_with_clocks(rig: &mut Rig, hours: [i64; 3]) {
    launch_with_clocks(rig, hours);
    rig.settle();
}

fn launch_with_clocks(rig: &mut Rig, hours: [i64; 3]) {
    for (place, hours) in hours.into_iter().enumerate() {
        let file = rig.cell.config(place).data_dir.with_extension("clock");
        std::fs::write(file, (hours * 3_600).to_ne_bytes()).unwrap();
        rig.start(place);
    }
}

/// Rings call 1, and starts the cell again with such disks and clocks. No proxy outlives that.
fn lose_with_clocks(rig: &mut Rig, disk: Disk, hours: [i64; 3]) -> Validity {
    start_with_clocks(rig, [0; 3]);
    let (_, lost) = back_up_and_ring(rig);
    (0..3).for_each(|place| rig.crash(place, disk));
    wait_until("the next second", || token().since > lost.since);
    start_with_clocks(rig, hours);
    lost
}

#[test]
fn two_stores_whose_clocks_are_behind_hide_no_loss_of_all_disks() {
    let mut rig = skewed();
    let lost = lose_with_clocks(&mut rig, Disk::Empty, [-1, -1, 0]);
    assert_loss_is_told(&rig.proxy(0, 3), lost);
}

#[test]
fn two_stores_whose_clocks_are_behind_hide_no_restore() {
    let mut rig = skewed();
    let lost = lose_with_clocks(&mut rig, Disk::Old, [0, -1, -1]);
    assert_loss_is_told(&rig.proxy(0, 3), lost);
}

/// How many entries the etcd at `place` has committed, if it answers.
fn committed(rig: &Rig, place: usize) -> Option<u64> {
    let (mut etcd, mut page) =
        (TcpStream::connect(rig.cell.config(place).listen.client).ok()?, String::new());
    etcd.set_read_timeout(Some(AGES)).ok()?;
    etcd.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").and_then(|()| etcd.read_to_string(&mut page)).ok()?;
    page.lines().find_map(|line| line.strip_prefix("etcd_server_proposals_committed_total ")?.parse().ok())
}

/// The stores crash when their logs are too long for another founding, but have no record of the history.
#[test]
fn two_stores_whose_clocks_are_behind_hide_no_loss_if_the_founding_is_broken_off() {
    let etcd = PathBuf::from(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/store/rigged-etcd"));
    let mut rig = skewed_with(|config| Config { etcd: etcd.clone(), ..quick(config) });
    start_with_clocks(&mut rig, [0; 3]);
    let lost = ring(&rig.proxy(0, 3), 1);
    (0..3).for_each(|place| rig.crash(place, Disk::Empty));
    wait_until("the next second", || token().since > lost.since);
    let orders = [0, 1, 2].map(|place| rig.cell.config(place).data_dir.with_extension("refuse"));
    orders.iter().for_each(|order| std::fs::write(order, "").unwrap());
    launch_with_clocks(&mut rig, [-1, -1, 0]);
    wait_until("the founders to commit", || (0..2).all(|place| committed(&rig, place) > Some(6)));
    (0..3).for_each(|place| rig.crash(place, Disk::Kept));
    orders.iter().for_each(|order| std::fs::remove_file(order).unwrap());
    start_with_clocks(&mut rig, [-1, -1, 0]);
    assert_loss_is_told(&rig.proxy(0, 3), lost);
}

#[test]
fn three_stores_whose_clocks_are_behind_hide_no_loss() {
    let mut rig = skewed();
    let lost = lose_with_clocks(&mut rig, Disk::Empty, [-1; 3]);
    assert_loss_is_told(&rig.proxy(0, 3), lost);
}

#[test]
fn three_stores_whose_clocks_are_behind_hide_no_loss_if_they_restart_before_a_proxy_comes() {
    let mut rig = skewed();
    let lost = lose_with_clocks(&mut rig, Disk::Empty, [-1; 3]);
    rig.restart_all([Disk::Kept; 3]);
    assert_loss_is_told(&rig.proxy(0, 3), lost);
}

/// Steps the clock of a running store, and waits until its disk has that time.
fn set_clock(rig: &Rig, place: usize, hours: i64) {
    let data_dir = &rig.cell.config(place).data_dir;
    let file = std::fs::File::options().write(true).open(data_dir.with_extension("clock"));
    file.unwrap().write_all_at(&(hours * 3_600).to_ne_bytes(), 0).unwrap();
    let held = || std::fs::read_to_string(data_dir.join("held")).ok()?.split(' ').next()?.parse::<i64>().ok();
    wait_until("the store to see it", || {
        held().is_some_and(|held| held.abs_diff(token().since as i64 + hours * 3_600) < 60)
    });
}

#[test]
fn slow_clocks_hide_no_loss_if_they_are_set_right_and_restarted_before_a_proxy_comes() {
    let mut rig = skewed();
    let lost = lose_with_clocks(&mut rig, Disk::Empty, [-1; 3]);
    (0..3).for_each(|place| set_clock(&rig, place, 0));
    wait_until("two stores to note their steps", || {
        let bytes = std::fs::read(rig.cell.config(0).data_dir.join("member/snap/db")).unwrap();
        let has = |place| bytes.windows(7).any(|it| it[..6] == *b"e step" && it[6] == place);
        (0..3).filter(|&place| has(place)).count() > 1
    });
    rig.restart_all([Disk::Kept; 3]);
    assert_loss_is_told(&rig.proxy(0, 3), lost);
}

#[test]
fn clocks_that_were_slow_only_after_a_restart_invent_no_loss_when_they_are_set_right() {
    const SLOW_S: i64 = 9;
    let mut rig = skewed();
    start_with_clocks(&mut rig, [0; 3]);
    let call = token();
    wait_until("a slow clock to pass the founding", || token().since > call.since + SLOW_S as u64);
    for place in 0..3 {
        rig.crash(place, Disk::Kept);
        let file = rig.cell.config(place).data_dir.with_extension("clock");
        std::fs::write(file, (-SLOW_S * i64::from(place < 2)).to_ne_bytes()).unwrap();
        rig.start(place);
        rig.settle();
    }
    (0..2).for_each(|place| set_clock(&rig, place, 0));
    assert_eq!(collect(&rig.proxy(0, 3), 1, call).1, Assurance::Replicated);
}

/// The cell is then just like one that was founded an hour ago by clocks that were right, and has been off since.
#[test]
#[should_panic(expected = "a store that has lost mail says so")]
fn known_issue_slow_clocks_hide_a_loss_if_they_are_set_right_during_a_short_outage() {
    let mut rig = skewed_with(|config| Config { longest_outage_s: 2 * 3_600, ..quick(config) });
    let lost = lose_with_clocks(&mut rig, Disk::Empty, [-1; 3]);
    // A disk that has yet to note its time would count as a backup.
    (0..3).for_each(|place| set_clock(&rig, place, -1));
    (0..3).for_each(|place| rig.crash(place, Disk::Kept));
    start_with_clocks(&mut rig, [0; 3]);
    assert_loss_is_told(&rig.proxy(0, 3), lost);
}

/// The stores' and the backend's clocks are the right ones here, so this process is an hour ahead.
#[test]
#[should_panic(expected = "a call that nothing has struck is told of no loss")]
fn known_issue_a_first_proxy_whose_clock_is_ahead_reports_a_loss_to_new_calls() {
    let mut rig = skewed();
    start_with_clocks(&mut rig, [-1; 3]);
    let new = Validity { since: token().since - 3_600 + 1, ..token() };
    let told = collect(&rig.proxy(0, 3), 1, new).1;
    assert_eq!(told, Assurance::Replicated, "a call that nothing has struck is told of no loss");
}

/// Founds a cell with clocks that are an hour later than this process's, steps them back, and waits for the date to follow.
/// Returns a proxy, and a call that began before the founding by the first time.
fn bring_the_date_back(rig: &mut Rig) -> (Mailbox, Validity) {
    let earlier = Validity { since: token().since + 3_600 - 60, ..token() };
    start_with_clocks(rig, [1; 3]);
    let proxy = rig.proxy(0, 3);
    assert_eq!(collect(&proxy, 1, earlier).1, Assurance::Unknown);
    (0..3).for_each(|place| set_clock(rig, place, 0));
    wait_until("the date to be brought back", || collect(&proxy, 2, token()).1 == Assurance::Replicated);
    (proxy, earlier)
}

/// The first time is the right one here, so this process is behind too.
#[test]
#[should_panic(expected = "a recorded loss is still told")]
fn known_issue_a_recorded_loss_is_forgotten_while_the_stores_and_a_proxy_are_behind() {
    let mut rig = skewed();
    let (proxy, lost) = bring_the_date_back(&mut rig);
    assert_eq!(collect(&proxy, 1, lost).1, Assurance::Unknown, "a recorded loss is still told");
}

#[test]
fn a_date_that_was_brought_back_returns_though_the_stores_have_restarted_since() {
    let mut rig = skewed();
    let (proxy, lost) = bring_the_date_back(&mut rig);
    rig.restart_all([Disk::Kept; 3]);
    (0..2).for_each(|place| set_clock(&rig, place, 1));
    wait_until("the date to return", || collect(&proxy, 1, lost).1 == Assurance::Unknown);
}

#[test]
fn one_store_whose_clock_is_ahead_keeps_no_new_call_from_being_acknowledged() {
    let mut rig = skewed();
    start_with_clocks(&mut rig, [0, 1, 0]);
    let proxy = rig.proxy(0, 3);
    collect(&proxy, 0, token());
    let kept = ring(&proxy, 1);
    wait_until("the next second", || token().since > kept.since);
    rig.restart_all([Disk::Kept; 3]);
    assert_eq!(collect(&rig.proxy(1, 3), 1, kept), (true, Assurance::Replicated), "a crash is no loss");
}

#[test]
fn a_loss_that_wrong_clocks_dated_in_the_future_spares_new_calls_once_they_are_right() {
    let mut rig = skewed();
    let lost = lose_with_clocks(&mut rig, Disk::Old, [2; 3]);
    (0..3).for_each(|place| rig.crash(place, Disk::Kept));
    start_with_clocks(&mut rig, [0; 3]);
    let proxy = rig.proxy(0, 3);
    assert_loss_is_told(&proxy, lost);
    let kept = ring(&proxy, 3);
    wait_until("the next second", || token().since > kept.since);
    rig.restart_all([Disk::Kept; 3]);
    assert_eq!(collect(&proxy, 3, kept), (true, Assurance::Replicated), "the wrong date does not return");
}

#[test]
fn a_date_that_was_brought_back_returns_when_two_stores_clocks_are_put_forward_and_not_for_one() {
    let mut rig = skewed();
    start_with_clocks(&mut rig, [1; 3]);
    let set = |place: usize, hours: i64| {
        let file = std::fs::File::options()
            .write(true)
            .open(rig.cell.config(place).data_dir.with_extension("clock"));
        file.unwrap().write_all_at(&(hours * 3_600).to_ne_bytes(), 0).unwrap();
    };
    (0..3).for_each(|place| set(place, 0));
    let proxy = rig.proxy(0, 3);
    wait_until("new calls to be known", || collect(&proxy, 2, token()).1 == Assurance::Replicated);
    let kept = ring(&proxy, 1);
    set(0, 1);
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(collect(&proxy, 1, kept), (true, Assurance::Replicated));
    set(1, 1);
    wait_until("the date to return", || collect(&proxy, 1, kept).1 == Assurance::Unknown);
}

/// What an edge tells the store of a token with these times.
fn validity(times: serde_json::Value, request: &Request) -> Validity {
    let mut claims =
        serde_json::json!({ "call": "", "party": "a", "video_kbps": 0, "home": 0, "peer_home": 0 });
    claims.as_object_mut().unwrap().extend(times.as_object().unwrap().clone());
    serde_json::from_value::<wire::Claims>(claims).unwrap().term().validity(request, token().since)
}

/// Mail and its ledger are kept by the sender's token, which was not extended.
#[test]
fn a_token_that_is_extended_beyond_the_ledger_is_told_that_mail_may_be_gone() {
    let rig = Rig::serving(quick);
    let limits = mailbox::Limits { retention_s: 1, memory_s: 1, ..Default::default() };
    let proxy =
        Mailbox::open(&mailbox::Config { limits, ..mailbox::Config::etcd(rig.cell.endpoints(0)) }).unwrap();
    let (since, put) = (token().since, Request::put(fragment(1, 1)));
    let first = Validity { lasts_s: 1, ..token() };
    assert_eq!(ask(&proxy, sender(1), first, put), [fragment(1, 1).stored()]);
    let fetch = |call, first_exp: u64| {
        let times = serde_json::json!({ "since": since, "exp": since + 3_600, "first_exp": first_exp });
        let replies =
            ask(&proxy, sender(call).other(), validity(times, &Request::fetch(1)), Request::fetch(1));
        let Some(&Reply::Fetched { highest, assurance, .. }) = replies.last() else { panic!("{replies:?}") };
        (highest, assurance)
    };
    wait_until("the ledger to expire", || {
        let answer = fetch(1, since + 1);
        assert_ne!(answer, (0, Assurance::Replicated), "a store that has dropped mail says so");
        answer.0 == 0
    });
    assert_eq!(fetch(2, since + 3_600), (0, Assurance::Replicated), "a call that was booked ahead");
}

/// If it were minted again with a later `exp`, it would look like a new call's.
#[test]
fn mail_is_only_carried_for_a_token_that_does_not_say_when_its_call_began() {
    let rig = Rig::serving(quick);
    let (proxy, put) = (rig.proxy(0, 3), Request::put(fragment(1, 1)));
    let undated = validity(serde_json::json!({ "exp": token().since + 86_400 }), &put);
    assert_eq!(ask(&proxy, sender(1), undated, put), [fragment(1, 1).carried()]);
    assert!(collect(&proxy, 1, token()).0);
}

#[test]
fn a_restore_that_no_witness_and_no_proxy_outlives_is_noticed_by_its_age() {
    let mut rig = Rig::serving(|config| Config { longest_outage_s: 10, ..quick(config) });
    let (_, kept) = back_up_and_ring(&rig);
    rig.crash(2, Disk::Kept);
    let began = token().since;
    wait_until("the outage to be long", || token().since > began + 10);
    rig.crash(1, Disk::Kept);
    (1..3).for_each(|place| rig.start(place));
    rig.settle();
    let told = collect(&rig.proxy(0, 3), 1, kept);
    assert_eq!(told, (true, Assurance::Replicated), "only one disk may be a backup, so nothing is lost");
    rig.restart_all([Disk::Old; 3]);
    assert_loss_is_told(&rig.proxy(0, 3), kept);
}

/// The third disk is fresh, but has missed what the other two acknowledged.
#[test]
fn a_restore_of_two_disks_that_no_witness_and_no_proxy_outlives_is_noticed_by_its_age() {
    for second in [Disk::Old, Disk::Empty] {
        let mut rig = Rig::serving(|config| Config { longest_outage_s: 5, ..quick(config) });
        ring(&rig.proxy(2, 3), 0);
        (0..2).for_each(|place| rig.back_up(place));
        let backed_up = token().since;
        wait_until("the backups to be old", || token().since > backed_up + 5);
        rig.settle();
        rig.crash(2, Disk::Kept);
        let lost = ring(&rig.proxy(0, 3), 1);
        rig.crash(0, Disk::Old);
        rig.crash(1, second);
        (0..3).for_each(|place| rig.start(place));
        rig.settle();
        assert_loss_is_told(&rig.proxy(0, 3), lost);
    }
}

/// Every trace of the later state is gone, and the snapshots are young. So this looks just like a short power cut.
#[test]
#[should_panic(expected = "a store that has lost mail says so")]
fn known_issue_a_restore_that_no_witness_and_no_proxy_outlives_is_not_noticed() {
    let mut rig = Rig::serving(quick);
    let (_, lost) = back_up_and_ring(&rig);
    rig.restart_all([Disk::Old; 3]);
    assert_loss_is_told(&rig.proxy(0, 3), lost);
}

/// The cell is restored, and acknowledges. Before its third node has joined, a disk of the history that it left turns up.
#[test]
fn a_disk_of_the_abandoned_history_does_not_win_even_before_the_third_node_serves() {
    let etcd = PathBuf::from(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/store/rigged-etcd"));
    let mut rig = Rig::serving(|config| Config { etcd: etcd.clone(), ..quick(config) });
    ring(&rig.proxy(0, 3), 0);
    rig.back_up(0);
    for _ in 0..3 {
        rig.restart_all([Disk::Kept; 3]);
    }
    rig.back_up(1);
    (0..3).for_each(|place| rig.crash(place, if place == 0 { Disk::Old } else { Disk::Empty }));
    std::fs::create_dir(&rig.cell.config(2).data_dir).unwrap();
    let freeze = rig.cell.config(2).data_dir.with_extension("freeze");
    std::fs::write(&freeze, "").unwrap();
    (0..3).for_each(|place| rig.start(place));
    wait_until("the third gate to be frozen before it has a vote", || !freeze.exists());
    let fragments = [(1, 1)].into();
    store(&rig.proxy(0, 2), &fragments);
    rig.restart_all([Disk::Kept, Disk::Old, Disk::Empty]);
    assert_eq!(count_lost(&rig.proxy(0, 3), &fragments), 0);
}

/// Crashes the store at `place` once its database has committed all that was stored before, and gives that file.
fn crash_with_database(rig: &mut Rig, place: usize) -> PathBuf {
    let database = committed_database(rig, place);
    rig.crash(place, Disk::Kept);
    database
}

pub fn committed_database(rig: &Rig, place: usize) -> PathBuf {
    let database = rig.cell.config(place).data_dir.join("member/snap/db");
    // Pages are written before their transaction commits. A later one's pages show that the earlier one has.
    for call in [98, 99] {
        store(&rig.proxy(place, 3), &[(call, 1)].into());
        let (body, bytes) = (fragment(call, 1).body, || std::fs::read(&database).unwrap());
        wait_until("etcd to commit", || bytes().windows(32).any(|bytes| *bytes == body[..32]));
    }
    database
}

pub const ROTTEN: u64 = 0x0123_4567_89ab_cdef;

/// Stores a fragment, flips a bit in the key of its ledger on the first disk, and starts that store again.
fn flip_a_ledgers_key(rig: &mut Rig) {
    store(&rig.proxy(0, 3), &[(ROTTEN, 1)].into());
    flip_its_key(rig);
}

fn flip_its_key(rig: &mut Rig) {
    flip_its_key_in(&crash_with_database(rig, 0));
    rig.start(0);
    rig.settle();
}

pub fn flip_its_key_in(database: &Path) {
    // The key's field number and length come first, and a fragment's key is longer.
    flip_last_bit_of(&[&b"\n\nm"[..], &ROTTEN.to_be_bytes()].concat(), database);
}

fn flip_last_bit_of(key: &[u8], database: &Path) {
    let bytes = std::fs::read(database).unwrap();
    let places: Vec<_> = (key.len()..bytes.len()).filter(|&end| bytes[..end].ends_with(key)).collect();
    assert!(!places.is_empty());
    let file = std::fs::File::options().write(true).open(database).unwrap();
    places.into_iter().for_each(|end| file.write_all_at(&[bytes[end - 1] ^ 1], end as u64 - 1).unwrap());
}

#[test]
fn a_node_that_has_lost_a_ledger_decides_neither_a_fence_nor_a_put() {
    let mut rig = Rig::serving(quick);
    flip_a_ledgers_key(&mut rig);
    let proxy = rig.proxy(0, 3);
    // The proxy turns to its nearest node as soon as it has heard from it.
    for _ in 0..20 {
        let fence = ask(&proxy, sender(ROTTEN).other(), token(), Request::fetch(1 << 62));
        assert!(matches!(fence[..], [Reply::Fetched { highest: 1, .. }]), "{fence:?}");
    }
    store(&proxy, &[(ROTTEN, 2)].into());
    rig.crash(0, Disk::Kept);
    assert_eq!(count_lost(&proxy, &[(ROTTEN, 1), (ROTTEN, 2)].into()), 0);
}

#[test]
fn a_node_that_has_lost_a_ledger_does_not_refuse_a_put_by_itself() {
    let mut rig = Rig::serving(quick);
    let replace_record = |proxy: &Mailbox, after: u64| {
        let body = [&[wire::mail::OPEN][..], &after.to_le_bytes()].concat();
        let record = MessageFragment { number: wire::mail::RECORD, body };
        let put = Request::Put(record.clone(), Some(wire::mail::Claim { stream: 1, after }));
        assert_eq!(ask(proxy, sender(ROTTEN), token(), put), [record.stored()]);
    };
    replace_record(&rig.proxy(0, 3), 0);
    flip_its_key(&mut rig);
    let proxy = rig.proxy(0, 3);
    (1..10).for_each(|version| replace_record(&proxy, version));
}

/// etcd still finds the entry by its index in memory, and gives it with the wrong key.
#[test]
fn a_ledgers_key_that_is_damaged_under_a_running_node_decides_neither_a_fence_nor_a_put() {
    let rig = Rig::serving(quick);
    let proxy = rig.proxy(0, 3);
    store(&proxy, &[(ROTTEN, 1)].into());
    flip_its_key_in(&committed_database(&rig, 0));
    let fence = ask(&proxy, sender(ROTTEN).other(), token(), Request::fetch(1 << 62));
    assert!(matches!(fence[..], [Reply::Fetched { highest: 1, .. }]), "{fence:?}");
    store(&proxy, &[(ROTTEN, 2)].into());
}

#[test]
fn a_database_that_differs_from_the_other_two_is_replaced() {
    let mut rig = Rig::serving(quick);
    flip_a_ledgers_key(&mut rig);
    // This proxy knows only the damaged node, and so takes its word.
    let proxy = rig.proxy(0, 1);
    let fence = || ask(&proxy, sender(ROTTEN).other(), token(), Request::fetch(1 << 62));
    wait_until("the ledger to be back", || matches!(fence()[..], [Reply::Fetched { highest: 1, .. }]));
    let log = |place| std::fs::read_to_string(rig.cell.config(place).data_dir.with_extension("log")).unwrap();
    assert_eq!([0, 1, 2].map(|place| log(place).contains("differs")), [true, false, false]);
}

/// The damaged node finds no write's condition met.
#[test]
fn a_database_with_a_damaged_stamp_is_replaced() {
    let mut rig = Rig::serving(quick);
    let proxy = rig.proxy(1, 3);
    store(&proxy, &[(1, 1)].into());
    let database = committed_database(&rig, 0);
    rig.crash(0, Disk::Kept);
    let bytes = std::fs::read(&database).unwrap();
    let stamps: BTreeSet<_> = bytes.windows(11).filter(|key| key.starts_with(b"\n\tw")).collect();
    stamps.into_iter().for_each(|key| flip_last_bit_of(key, &database));
    rig.start(0);
    rig.settle();
    (2..5).for_each(|call| store(&proxy, &[(call, 1)].into()));
    let only_it = rig.proxy(0, 1);
    wait_until("it to have the later mail", || !fetch(&only_it, &[(4, 1)].into()).0.is_empty());
}

#[test]
fn a_database_whose_revisions_are_out_of_step_is_replaced() {
    let mut rig = Rig::serving(quick);
    flip_a_ledgers_key(&mut rig);
    // Writes `q` on each node that has that ledger.
    let txn = r#"{"compare":[{"key":"bQEjRWeJq83vAA==","result":"GREATER","target":"MOD","mod_revision":0}],
        "success":[{"request_put":{"key":"cQ=="}}]}"#;
    let post = |txn: &str| {
        let (mut etcd, mut answer) =
            (TcpStream::connect(rig.cell.config(1).listen.client).unwrap(), String::new());
        write!(etcd, "POST /v3/kv/txn HTTP/1.0\r\nContent-Length: {}\r\n\r\n{txn}", txn.len()).unwrap();
        etcd.read_to_string(&mut answer).is_ok() && answer.contains("succeeded")
    };
    // The first leaves the damaged node at a revision for which no compaction has left a hash.
    wait_until("the writes", || post(r#"{"success":[{"request_put":{"key":"cQ=="}}]}"#) && post(txn));
    let only_it = rig.proxy(0, 1);
    let fence = || ask(&only_it, sender(ROTTEN).other(), token(), Request::fetch(1 << 62));
    wait_until("the ledger to be back", || matches!(fence()[..], [Reply::Fetched { highest: 1, .. }]));
}

/// Both what etcd and what the store would go by are damaged: any lease, and each countdown.
#[test]
fn a_damaged_lifetime_on_the_leader_expires_no_mail_on_the_others() {
    let (mut rig, fragments) = (Rig::serving(quick), [(1, 1)].into());
    // With its margins this makes a lease of 66 s, which one bit turns into 2 s.
    let limits = mailbox::Limits { retention_s: 59, ..Default::default() };
    store(
        &Mailbox::open(&mailbox::Config { limits, ..mailbox::Config::etcd(rig.cell.endpoints(0)) }).unwrap(),
        &fragments,
    );
    let database = crash_with_database(&mut rig, 0);
    let mut bytes = std::fs::read(&database).unwrap();
    let places: Vec<_> = (1..bytes.len()).filter(|&at| bytes[at - 1..=at] == [0x10, 66]).collect();
    // A lease's record is its identifier, which takes up to nine bytes, and then its time.
    let places: Vec<_> =
        places.into_iter().filter(|&at| at > 11 && bytes[at - 11..at - 7].contains(&0x08)).collect();
    places.into_iter().for_each(|at| bytes[at] ^= 64);
    // No time is left, and even the checksum is right.
    let spent = [&[0; 16][..], &0x42709aea_u32.to_le_bytes()].concat();
    for key in (0..bytes.len() - 64).filter(|&at| bytes[at..].starts_with(b"\n\tg")).collect::<Vec<_>>() {
        // The key is followed by two revisions, a version and the value.
        if let Some(value) = (key + 17..key + 24).find(|&at| bytes[at..].starts_with(&[0x2a, 20])) {
            bytes[value + 2..value + 22].copy_from_slice(&spent);
        }
    }
    assert!(bytes != std::fs::read(&database).unwrap(), "nothing was damaged");
    std::fs::write(&database, bytes).unwrap();
    rig.start(0);
    while let leader @ 1.. = rig.settle() {
        rig.crash(leader, Disk::Kept);
        rig.start(leader);
    }
    let (proxy, began) = (rig.proxy(1, 3), Instant::now());
    while began.elapsed() < Duration::from_secs(20) {
        assert_eq!(count_lost(&proxy, &fragments), 0, "one damaged disk loses no acknowledged fragment");
    }
}

#[test]
fn a_garbled_database_under_the_highest_log_does_not_keep_the_cell_down() {
    let (mut rig, fragments) = (Rig::serving(quick), [(1, 1)].into());
    store(&rig.proxy(0, 3), &fragments);
    // The others go first, so that no log is higher than the first one's.
    rig.crash(2, Disk::Kept);
    store(&rig.proxy(0, 1), &[(2, 1)].into());
    rig.crash(1, Disk::Kept);
    rig.crash(0, Disk::Kept);
    std::fs::write(rig.cell.config(0).data_dir.join("member/snap/db"), [7; 65_536]).unwrap();
    let before = token();
    (0..3).for_each(|place| rig.start(place));
    rig.settle();
    assert_eq!(
        [1, 2].map(|call| collect(&rig.proxy(0, 3), call, before)),
        [(true, Assurance::Replicated); 2]
    );
}

/// A log learns only from its next entry that its last is committed.
fn lose_the_database_with_the_last_write(second: Disk) {
    let mut rig = Rig::serving(quick);
    let leader = rig.settle();
    let [old, lagging] = [1, 2].map(|places| (leader + places) % 3);
    let proxy = rig.proxy(leader, 3);
    ring(&proxy, 0);
    // The compaction that follows is an entry too.
    std::thread::sleep(Duration::from_millis(2_500));
    rig.back_up(old);
    rig.crash(lagging, Disk::Kept);
    let token = ring(&proxy, 1);
    rig.crash(leader, Disk::Kept);
    drop(proxy);
    rig.crash(old, second);
    std::fs::write(rig.cell.config(leader).data_dir.join("member/snap/db"), [7; 65_536]).unwrap();
    (0..3).for_each(|place| rig.start(place));
    assert_eq!(collect(&rig.proxy(0, 3), 1, token), (true, Assurance::Replicated));
}

#[test]
fn the_last_write_in_a_damaged_stores_log_is_kept_though_its_second_disk_has_gone_back() {
    lose_the_database_with_the_last_write(Disk::Old);
}

#[test]
fn a_damaged_stores_log_vouches_for_the_cell_beside_a_backup() {
    lose_the_database_with_the_last_write(Disk::Copied);
}

#[test]
fn one_stores_backup_can_be_restored_at_all_three() {
    let mut rig = Rig::serving(quick);
    let token = ring(&rig.proxy(0, 3), 1);
    collect(&rig.proxy(1, 1), 1, token);
    rig.back_up(1);
    for place in [0, 2] {
        run(Command::new("cp").arg("-a").args([rig.old_disk(1), rig.old_disk(place)]));
    }
    rig.restart_all([Disk::Copied; 3]);
    assert_eq!(collect(&rig.proxy(0, 3), 1, token), (true, Assurance::Unknown));
}
