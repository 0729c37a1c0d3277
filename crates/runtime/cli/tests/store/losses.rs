//! A cell that may have lost mail says so, whatever its clocks say, and one that has not goes on acknowledging.

use mailbox::Role;
use wire::mail::{Assurance, Validity};

use super::calls::*;
use super::*;

/// The fragment of call 1 is gone, and its parties are told. Mail is carried, and acknowledged again after a renewal.
fn assert_loss_is_told(proxy: &Mailbox, lost: Token) {
    assert_eq!(collect(proxy, 1, lost), (false, Assurance::Unknown), "a store that has lost mail says so");
    assert_eq!(ask(proxy, sender(1), lost, Request::put(fragment(1, 2))), [fragment(1, 2).carried()]);
    assert!(proxy.history().unwrap().is_in_doubt(lost.numbering));
    let new = ring_with(proxy, 2, renewed(proxy));
    assert_eq!(collect(proxy, 2, new), (true, Assurance::Replicated));
    assert_eq!(collect(proxy, 1, lost).1, Assurance::Unknown, "a renewal hides no loss");
}

/// Backs up all three disks, and then rings call 1 through the proxy that it returns.
fn back_up_and_ring(rig: &Rig) -> (Mailbox, Token) {
    let proxy = rig.proxy(0, 3);
    ring(&proxy, 0);
    (0..3).for_each(|place| rig.back_up(place));
    let token = ring(&proxy, 1);
    (proxy, token)
}

/// One of a cell's so many proxies.
fn one_of(voters: usize, rig: &Rig) -> Mailbox {
    Mailbox::open_as(
        &mailbox::Config::etcd(rig.cell.endpoints(0)),
        Role { voters: Some(voters), ..Role::ALONE },
    )
    .unwrap()
}

/// Three serving stores, each of which is run by this script from the tests' folder.
fn wrapped(script: &str) -> Rig {
    let mut rig = Rig::new(&format!("{}/tests/store/{script}", env!("CARGO_MANIFEST_DIR")), quick);
    std::os::unix::fs::symlink(env!("CARGO_BIN_EXE_meshline"), rig.dir.path().join("meshline")).unwrap();
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/lab/src/hosts/clock.c");
    let library = rig.dir.path().join("clock.so");
    run(Command::new("cc").args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(library));
    start_with_clocks(&mut rig, [0; 3]);
    rig
}

/// Starts the three, and waits until they serve. Under the script `skewed`, their clocks are so many hours ahead.
fn start_with_clocks(rig: &mut Rig, hours: [i64; 3]) {
    for (place, hours) in hours.into_iter().enumerate() {
        let file = rig.cell.config(place).data_dir.with_extension("clock");
        std::fs::write(file, (hours * 3_600).to_ne_bytes()).unwrap();
        rig.start(place);
    }
    rig.settle();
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
fn no_clock_and_no_copying_of_files_invents_a_loss() {
    let mut rig = wrapped("skewed");
    let (proxy, kept) = back_up_and_ring(&rig);
    for hours in [[24; 3], [-1, -1, 0]] {
        (0..3).for_each(|place| rig.crash(place, Disk::Kept));
        (0..3).for_each(|place| rig.back_up(place));
        (0..3).for_each(|place| rig.crash(place, Disk::Old));
        start_with_clocks(&mut rig, hours);
        assert_eq!(collect(&proxy, 1, kept), (true, Assurance::Replicated));
        ring(&proxy, 2);
    }
}

/// No witness is set, no proxy outlives the loss, and the clocks are set right before the next one comes.
#[test]
fn no_clock_hides_a_loss_or_outlasts_a_renewal() {
    for (disk, hours) in [(Disk::Empty, [-1; 3]), (Disk::Old, [-1; 3]), (Disk::Empty, [2; 3])] {
        let mut rig = wrapped("skewed");
        let (_, lost) = back_up_and_ring(&rig);
        (0..3).for_each(|place| rig.crash(place, disk));
        start_with_clocks(&mut rig, hours);
        (0..3).for_each(|place| rig.crash(place, Disk::Kept));
        start_with_clocks(&mut rig, [0; 3]);
        assert_loss_is_told(&rig.proxy(0, 3), lost);
    }
}

#[test]
fn a_backend_whose_clock_is_ahead_is_acknowledged_and_hides_no_loss() {
    let mut rig = Rig::serving(quick);
    let validity = Validity { since: token().validity.since + 3_600, ..token().validity };
    let lost = ring_with(&rig.proxy(0, 3), 1, Token { validity, ..token() });
    rig.restart_all([Disk::Empty; 3]);
    assert_loss_is_told(&rig.proxy(0, 3), lost);
}

#[test]
fn one_store_whose_clock_is_ahead_at_the_founding_keeps_no_call_from_being_acknowledged() {
    let mut rig = wrapped("skewed");
    found_as_new_again(&mut rig, [0, 1, 0]);
    ring(&rig.proxy(0, 3), 1);
}

#[test]
fn young_snapshots_that_nothing_outlives_are_noticed() {
    let mut rig = Rig::serving(quick);
    let (_, lost) = back_up_and_ring(&rig);
    rig.restart_all([Disk::Old; 3]);
    assert_loss_is_told(&rig.proxy(0, 3), lost);
}

/// That looks just like those snapshots.
#[test]
fn a_power_cut_of_stores_and_proxies_costs_acknowledgements_until_a_renewal_and_no_mail() {
    let mut rig = Rig::serving(witnessed);
    let earlier = ring(&rig.proxy(0, 3), 1);
    rig.restart_all([Disk::Kept; 3]);
    let proxy = rig.proxy(0, 3);
    assert_eq!(collect(&proxy, 1, earlier), (true, Assurance::Unknown));
    assert_eq!(ask(&proxy, sender(2), token(), Request::put(fragment(2, 1))), [fragment(2, 1).carried()]);
    assert_eq!(collect(&proxy, 2, token()), (true, Assurance::Unknown));

    let later = ring_with(&proxy, 3, renewed(&proxy));
    rig.restart_all([Disk::Kept; 3]);
    assert_eq!(collect(&proxy, 3, later), (true, Assurance::Replicated), "this proxy has run throughout");
}

#[test]
fn a_restore_after_a_renewal_is_told_whether_the_backup_is_from_before_that_or_after() {
    for is_from_before in [true, false] {
        let mut rig = Rig::serving(quick);
        back_up_and_ring(&rig);
        rig.restart_all([Disk::Old; 3]);
        let token = renewed(&rig.proxy(0, 3));
        if !is_from_before {
            (0..3).for_each(|place| rig.back_up(place));
        }
        let lost = ring_with(&rig.proxy(0, 3), 1, token);
        rig.restart_all([Disk::Old; 3]);
        assert_loss_is_told(&rig.proxy(0, 3), lost);
    }
}

/// The proxy has seen nothing since the first restore that the backup lacks.
#[test]
fn the_same_backup_does_not_bring_back_the_epoch_that_it_has_ended() {
    let mut rig = Rig::serving(quick);
    let (proxy, lost) = back_up_and_ring(&rig);
    for _ in 0..2 {
        rig.restart_all([Disk::Old; 3]);
        assert_eq!(collect(&proxy, 1, lost), (false, Assurance::Unknown));
    }
}

#[test]
fn a_cold_start_is_no_loss_only_if_all_proxies_have_run_throughout() {
    let mut rig = Rig::serving(quick);
    let mut proxies = vec![one_of(3, &rig), one_of(3, &rig), one_of(3, &rig)];
    let kept = ring(&proxies[0], 1);
    // The two that are left might have been cut off while the third acknowledged.
    for (left, assurance) in [(3, Assurance::Replicated), (2, Assurance::Unknown)] {
        proxies.iter().for_each(|proxy| _ = collect(proxy, 1, kept));
        proxies.truncate(left);
        rig.restart_all([Disk::Kept; 3]);
        proxies.resize_with(3, || one_of(3, &rig));
        assert_eq!(collect(&proxies[2], 1, kept), (true, assurance));
    }
}

/// The other two know only a store that has missed the write. The third dies with the cell, and may be taken out meanwhile.
#[test]
fn a_lost_write_that_only_one_proxy_of_three_had_seen_is_told() {
    for voters in [3, 2] {
        let mut rig = Rig::serving(quick);
        let (config, role) = (mailbox::Config::etcd(rig.cell.endpoints(2)[..1].to_vec()), |voters| Role {
            voters: Some(voters),
            ..Role::ALONE
        });
        let others = [(); 2].map(|()| Mailbox::open_as(&config, role(3)).unwrap());
        others.iter().for_each(|proxy| _ = ring(proxy, 0));
        rig.back_up(2);
        rig.crash(2, Disk::Kept);
        let third = one_of(3, &rig);
        ring(&third, 3);
        (0..2).for_each(|place| rig.back_up(place));
        let lost = ring(&third, 1);
        drop(third);
        others.iter().for_each(|proxy| proxy.take_role(role(voters)));
        rig.restart_all([Disk::Old; 3]);
        assert_loss_is_told(&others[0], lost);
    }
}

#[test]
fn stores_that_are_all_stopped_and_started_with_no_reboot_need_no_proxy_to_show_that_nothing_is_lost() {
    let mut rig = wrapped("under-systemd");
    let (_, token) = back_up_and_ring(&rig);
    (0..3).for_each(|place| rig.cell.stop(place));
    rig.restart_all([Disk::Kept; 3]);
    assert_eq!(collect(&rig.proxy(0, 3), 1, token), (true, Assurance::Replicated));

    (0..3).for_each(|place| rig.cell.stop(place));
    rig.restart_all([Disk::Old; 3]);
    assert_loss_is_told(&rig.proxy(0, 3), token);
}

/// Gives all three the empty folders that they had before their first start.
fn found_as_new_again(rig: &mut Rig, hours: [i64; 3]) {
    let now = token().validity.since;
    wait_until("the next second", || token().validity.since > now);
    for place in 0..3 {
        rig.crash(place, Disk::Empty);
        rig.cell.config(place).mark_as_new().unwrap();
    }
    start_with_clocks(rig, hours);
}

#[test]
fn a_cell_that_is_founded_as_new_again_is_noticed_by_its_date_or_by_a_proxy() {
    let mut rig = wrapped("skewed");
    let lost = ring(&rig.proxy(0, 3), 1);
    found_as_new_again(&mut rig, [0; 3]);
    let proxy = rig.proxy(0, 3);
    assert_eq!(collect(&proxy, 1, lost), (false, Assurance::Unknown));

    let lost = ring(&proxy, 1);
    found_as_new_again(&mut rig, [-1; 3]);
    assert_loss_is_told(&proxy, lost);
}

/// With that file, every disk, memory and clock is as at the cell's first start.
#[test]
fn a_cell_that_is_founded_again_with_slow_clocks_and_new_proxies_hides_its_loss_only_with_the_file_new() {
    let mut rig = wrapped("skewed");
    let lost = ring(&rig.proxy(0, 3), 1);
    found_as_new_again(&mut rig, [-1; 3]);
    assert_eq!(collect(&rig.proxy(0, 3), 1, lost), (false, Assurance::Replicated));

    (0..3).for_each(|place| rig.crash(place, Disk::Empty));
    start_with_clocks(&mut rig, [-1; 3]);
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

/// The third disk is known to be no backup, but has missed what the other two acknowledged.
#[test]
fn a_restore_of_two_disks_that_no_witness_and_no_proxy_outlives_is_noticed() {
    for second in [Disk::Old, Disk::Empty] {
        let mut rig = wrapped("under-systemd");
        ring(&rig.proxy(2, 3), 0);
        (0..2).for_each(|place| rig.back_up(place));
        rig.settle();
        rig.cell.stop(2);
        let lost = ring(&rig.proxy(0, 3), 1);
        rig.crash(0, Disk::Old);
        rig.crash(1, second);
        for config in [0, 1].map(|place| rig.cell.config(place)) {
            std::fs::remove_file(rig.dir.path().join(format!("{}.reached", config.listen.gate))).unwrap();
        }
        (0..3).for_each(|place| rig.start(place));
        assert_loss_is_told(&rig.proxy(0, 3), lost);
    }
}

/// A proxy that has no vote leaves a check open for ever, so only the gates can have recorded this loss.
#[test]
fn a_witness_shows_that_three_disks_were_restored() {
    let mut rig = Rig::serving(witnessed);
    let (_, lost) = back_up_and_ring(&rig);
    wait_for_note(&rig, rig.cell.config(0).witness.as_ref().unwrap());
    rig.restart_all([Disk::Old; 3]);
    let config = mailbox::Config::etcd(rig.cell.endpoints(0));
    assert_loss_is_told(&Mailbox::open_as(&config, Role { voters: None, ..Role::ALONE }).unwrap(), lost);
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

#[test]
fn a_proxy_remembers_that_a_restored_cell_had_come_further_and_tells_the_others() {
    let mut rig = Rig::serving(quick);
    let (proxy, lost) = back_up_and_ring(&rig);
    rig.restart_all([Disk::Old; 3]);
    assert_loss_is_told(&proxy, lost);
    assert_eq!(collect(&rig.proxy(1, 3), 1, lost), (false, Assurance::Unknown));
}

#[test]
fn a_proxy_that_returns_after_a_renewal_does_not_undo_it() {
    let mut rig = Rig::serving(quick);
    let ((_, lost), proxy) = (back_up_and_ring(&rig), remembering(&rig.cell, &rig));
    wait_for_note(&rig, &rig.dir.path().join("mark"));
    drop(proxy);
    rig.restart_all([Disk::Old; 3]);
    let other = rig.proxy(1, 3);
    let kept = ring_with(&other, 3, renewed(&other));
    overtake(&other);
    let proxy = remembering(&rig.cell, &rig);
    assert_loss_is_told(&proxy, lost);
    assert_eq!(collect(&proxy, 3, kept), (true, Assurance::Replicated));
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

/// The second cell was founded before the call began, so its own record does not show that it lacks anything.
#[test]
fn a_proxy_notices_through_its_own_restart_that_another_cell_has_taken_the_place_of_its_own() {
    let (rig, dir) = (Rig::serving(quick), tempfile::tempdir().unwrap());
    let proxy = remembering(&rig.cell, &rig);
    let mut other = LocalCell::new(env!("CARGO_BIN_EXE_meshline"), Config::local(dir.path()).map(quick));
    (0..3).for_each(|place| other.start(place).unwrap());
    other.settle(AGES).unwrap();
    let lost = ring(&proxy, 1);
    wait_for_note(&rig, &rig.dir.path().join("mark"));
    drop(proxy);
    overtake(&Mailbox::open(&mailbox::Config::etcd(other.endpoints(0))).unwrap());
    assert_loss_is_told(&remembering(&other, &rig), lost);
}

/// What an edge tells the store of a token with these times.
fn validity(times: serde_json::Value, request: &Request) -> Token {
    let mut claims =
        serde_json::json!({ "call": "", "party": "a", "video_kbps": 0, "home": 0, "peer_home": 0 });
    claims.as_object_mut().unwrap().extend(times.as_object().unwrap().clone());
    let term = serde_json::from_value::<wire::Claims>(claims).unwrap().term();
    Token { validity: term.validity(request, token().validity.since), ..token() }
}

/// Mail and its ledger are kept by the sender's token, which was not extended.
#[test]
fn a_token_that_is_extended_beyond_the_ledger_is_told_that_mail_may_be_gone() {
    let rig = Rig::serving(quick);
    let limits = mailbox::Limits { retention_s: 1, memory_s: 1, ..Default::default() };
    let proxy =
        Mailbox::open(&mailbox::Config { limits, ..mailbox::Config::etcd(rig.cell.endpoints(0)) }).unwrap();
    let (since, put) = (token().validity.since, Request::put(fragment(1, 1)));
    let first = Token { validity: Validity { lasts_s: 1, ..token().validity }, ..token() };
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
    let undated = validity(serde_json::json!({ "exp": token().validity.since + 86_400 }), &put);
    assert_eq!(ask(&proxy, sender(1), undated, put), [fragment(1, 1).carried()]);
    assert!(collect(&proxy, 1, token()).0);
    assert_eq!(proxy.counters().undated, 1, "the operator is alerted");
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
    // If the first election takes too long, the host invites the other store. So either may be the third.
    let freezes = [1, 2].map(|place| rig.cell.config(place).data_dir.with_extension("freeze"));
    freezes.iter().for_each(|freeze| std::fs::write(freeze, "").unwrap());
    (0..3).for_each(|place| rig.start(place));
    wait_until("the third gate to be frozen before it has a vote", || freezes.iter().any(|it| !it.exists()));
    let third = if freezes[0].exists() { 2 } else { 1 };
    freezes.iter().for_each(|freeze| _ = std::fs::remove_file(freeze));
    let fragments = [(1, 1)].into();
    store(&rig.proxy((third + 1) % 3, 2), &fragments);
    rig.restart_all([Disk::Kept, Disk::Old, Disk::Empty]);
    assert_eq!(count_lost(&rig.proxy(0, 3), &fragments), 0);
}
