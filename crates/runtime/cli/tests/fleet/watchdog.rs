//! A relay ends itself when a lane or a TURN worker is stuck. The test stops single threads, as a debugger would.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use nix::sys::ptrace;
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;

use crate::admin::status_of;
use crate::conversation::Conversation;
use crate::deployment::{Deployment, eventually, ipv4};

/// The system calls in which a lane sleeps, and a thread that serves TCP.
const SLEEPS: &[i64] = &[
    nix::libc::SYS_ppoll,
    nix::libc::SYS_epoll_pwait,
    #[cfg(target_arch = "x86_64")]
    nix::libc::SYS_epoll_wait,
];

/// A thread of a relay's, which is stopped until this is dropped.
struct Stopped(Pid);

impl Stopped {
    fn new(fleet: &Deployment, relay: &str, name: &str) -> Self {
        let mut threads = fs::read_dir(format!("/proc/{}/task", fleet.pid(relay))).unwrap().flatten();
        let is_named =
            |it: &fs::DirEntry| fs::read_to_string(it.path().join("comm")).is_ok_and(|it| it.trim() == name);
        let thread =
            Pid::from_raw(threads.find(is_named).unwrap().file_name().to_str().unwrap().parse().unwrap());
        // Anywhere but in its sleep it might hold a lock, such as the allocator's, and so stop the other threads too.
        for _ in 0..2_000 {
            ptrace::seize(thread, ptrace::Options::empty()).and_then(|()| ptrace::interrupt(thread)).unwrap();
            waitpid(thread, Some(WaitPidFlag::__WALL)).unwrap();
            let stopped = Self(thread);
            let call = fs::read_to_string(format!("/proc/{thread}/syscall"));
            if call.ok().is_none_or(|call| SLEEPS.iter().any(|it| call.starts_with(&format!("{it} ")))) {
                return stopped;
            }
            drop(stopped);
            sleep(Duration::from_millis(7));
        }
        panic!("`{name}` never sleeps");
    }

    /// The status with which its process has exited, if it has.
    fn exit_status(&self) -> Option<i32> {
        match waitpid(self.0, Some(WaitPidFlag::__WALL | WaitPidFlag::WNOHANG)) {
            Ok(WaitStatus::Exited(_, status)) => Some(status),
            _ => None,
        }
    }
}

impl Drop for Stopped {
    fn drop(&mut self) {
        ptrace::detach(self.0, None).ok();
    }
}

fn health(fleet: &Deployment, relay: &str) -> u16 {
    status_of(&fleet.url(relay), "/healthz", "accept", "*/*")
}

#[test]
fn a_stuck_lane_fails_the_health_check_and_ends_its_relay() {
    let mut fleet = Deployment::plan(&["london", "paris"], ipv4, "--turn --unsigned-names");
    fleet.start();
    eventually("it is healthy", || health(&fleet, "paris/0") == 200);
    let thread = Stopped::new(&fleet, "paris/0", "lane-0");
    assert_eq!(health(&fleet, "paris/0"), 503);
    eventually("the relay exits", || thread.exit_status() == Some(2));
    assert!(fleet.log("paris/0").contains("has crashed or hung"));
}

#[test]
fn a_stuck_thread_that_serves_tcp_ends_its_relay() {
    let mut fleet = Deployment::plan(&["london tcp=7443"; 5], ipv4, "--turn --unsigned-names");
    fleet.start();
    let threads =
        ["web", "tunnel", "turn-streams", "tcp-accept", "turn-accept"].into_iter().zip(fleet.names());
    for (name, thread) in
        Vec::from_iter(threads.map(|(name, relay)| (name, Stopped::new(&fleet, &relay, name))))
    {
        eventually(name, || thread.exit_status() == Some(2));
    }
}

/// The main thread stands still too, as it would if it needed a lock that the lane holds.
#[test]
fn a_stuck_lane_ends_its_relay_even_if_nothing_else_can_run() {
    let mut fleet = Deployment::plan(&["london", "paris"], ipv4, "--turn --unsigned-names");
    fleet.start();
    let lane = Stopped::new(&fleet, "paris/0", "lane-0");
    let main = Pid::from_raw(fleet.pid("paris/0").to_string().parse().unwrap());
    ptrace::seize(main, ptrace::Options::empty()).and_then(|()| ptrace::interrupt(main)).unwrap();
    waitpid(main, Some(WaitPidFlag::__WALL)).unwrap();
    let _main = Stopped(main);
    eventually("the relay exits", || lane.exit_status() == Some(2));
}

#[test]
fn a_pause_of_the_whole_process_or_a_very_slow_lane_does_not_end_a_relay() {
    let mut fleet = Deployment::plan(&["london", "paris"], ipv4, "--turn --unsigned-names");
    fleet.start();
    fleet.signal("london/0", SIGSTOP);
    for _ in 0..5 {
        let stopped = Stopped::new(&fleet, "paris/0", "lane-0");
        sleep(Duration::from_secs(4));
        drop(stopped);
        eventually("it turns", || health(&fleet, "paris/0") == 200);
    }
    fleet.signal("london/0", SIGCONT);
    eventually("it turns", || health(&fleet, "london/0") == 200);
    fleet.wait_until_ready();
    Conversation::start(fleet.mint("london", "paris")).finish();
}
