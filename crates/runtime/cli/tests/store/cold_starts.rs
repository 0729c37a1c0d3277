//! A cell comes back from a cold start, and answers its callers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};

use wire::mail::Assurance;

use super::calls::{collect, renewed, ring, ring_with, token};
use super::sound_disks::{file, post};
use super::*;

#[test]
fn a_cold_start_ends_though_each_request_is_slow() {
    let is_slow = Arc::new(AtomicBool::new(false));
    let mut rig = Rig::serving(|mut config| {
        let is_slow = is_slow.clone();
        links::divert(&mut config.listen.peer, move |_| {
            sleep(Duration::from_millis(if is_slow.load(Relaxed) { 100 } else { 0 }));
            true
        });
        config
    });
    let proxy = rig.proxy(0, 3);
    let token = ring(&proxy, 1);
    (0..3).for_each(|place| rig.crash(place, Disk::Kept));
    is_slow.store(true, Relaxed);
    (0..3).for_each(|place| rig.start(place));
    wait_until("two stores to serve", || {
        (0..3).filter(|&place| rig.cell.store_status(place).serving).count() > 1
    });
    is_slow.store(false, Relaxed);
    assert_eq!(collect(&proxy, 1, token), (true, Assurance::Replicated));
}

#[test]
fn a_cold_start_under_load_ends_with_nothing_lost() {
    let mut rig = Rig::serving(|config| config);
    let (proxy, token) = (rig.proxy(0, 3), token());
    ring_with(&proxy, 0, token);
    let (acknowledge, acknowledged) = mpsc::channel();
    scope(|scope| {
        let (_running, stop) = mpsc::channel::<()>();
        let proxy = &proxy;
        scope.spawn(move || {
            let goes_on =
                |_: &u64| stop.recv_timeout(Duration::from_millis(1)) == Err(mpsc::RecvTimeoutError::Timeout);
            for call in (100..).take_while(goes_on) {
                let acknowledge = acknowledge.clone();
                let put = Request::put(fragment(call, 1));
                proxy.ask(sender(call), token.numbering, Some(token.validity), put, move |replies| {
                    if replies == [fragment(call, 1).stored()] {
                        _ = acknowledge.send((call, 1));
                    }
                });
            }
        });
        sleep(Duration::from_secs(1));
        (0..3).for_each(|place| rig.crash(place, Disk::Kept));
        wait_until("the proxy to say so", || proxy.is_down() && proxy.history().is_none());
        (0..3).for_each(|place| rig.start(place));
        rig.settle();
        ring_with(proxy, 1, token);
    });
    assert_eq!(count_lost(&proxy, &acknowledged.try_iter().chain([(0, 1)]).collect()), 0);
}

/// Two gates of 0.2.0 could leave it so.
#[test]
fn a_history_that_is_damaged_on_every_node_is_shown_and_then_ends_as_a_loss() {
    let mut rig = Rig::serving(|config| config);
    let proxy = rig.proxy(0, 3);
    let token = ring(&proxy, 1);
    wait_until("the first comparisons", || (0..3).all(|place| file(&rig, place, "member/copied").exists()));
    // The date's copy becomes 1.
    post(rig.cell.config(0).listen.client, "put", r#"{"key":"ZA==","value":"MQ=="}"#).unwrap();
    wait_until("the proxy to say so", || proxy.is_down() && proxy.history().is_none());
    rig.crash(2, Disk::Kept);
    rig.start(2);
    assert_eq!(collect(&proxy, 1, token), (true, Assurance::Unknown));
    ring_with(&proxy, 2, renewed(&proxy));
}
