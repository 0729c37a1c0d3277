//! The `meshline` commands, and nothing else.
//!
//! Each command is one file, with an `Args` for clap and a `fn run(self) -> Outcome`.

#[macro_use]
mod printing;

#[cfg(feature = "test-rigs")]
mod bench;
#[cfg(feature = "test-rigs")]
mod check;
mod connect;
mod dashboard;
#[cfg(feature = "test-rigs")]
mod demo;
mod deny;
mod drain;
mod enrol;
mod fleet;
#[cfg(feature = "test-rigs")]
mod forward;
mod join;
mod keygen;
#[cfg(feature = "test-rigs")]
mod lab;
mod leave;
#[cfg(feature = "test-rigs")]
mod load;
mod mint;
mod minter;
#[cfg(feature = "test-rigs")]
mod netem;
mod plan;
mod publish;
mod relay;
mod renew;
mod route;
mod sidecar;
#[cfg(feature = "test-rigs")]
mod sim;
mod status;
mod store;
mod trace;

mod arguments;
mod holders;
mod operator;
mod outcome;

use std::io::IsTerminal;
use std::process::ExitCode;

use clap::Parser;
use nix::sys::signal::{SigHandler, Signal, signal};
use outcome::{Exit, Outcome};

/// Simulating the planet spends a tenth of its time in the system's allocator, and far less in this one.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Stops the allocator from giving memory back to the kernel, or lets it do that again.
fn keep_freed_memory(is_kept: bool) {
    /// `mi_option_purge_delay` in `mimalloc.h`. The Rust bindings have no name for it.
    const PURGE_DELAY: std::ffi::c_int = 15;
    static USUAL: std::sync::LazyLock<std::ffi::c_long> =
        std::sync::LazyLock::new(|| mi_option_get(PURGE_DELAY));
    unsafe extern "C" {
        safe fn mi_option_get(option: std::ffi::c_int) -> std::ffi::c_long;
        safe fn mi_option_set(option: std::ffi::c_int, value: std::ffi::c_long);
    }
    let usual = *USUAL;
    mi_option_set(PURGE_DELAY, if is_kept { -1 } else { usual });
}

/// A relay overlay that keeps live voice and video flowing through failures.
#[derive(Parser)]
#[command(name = "meshline", version)]
enum Command {
    /// Start a small world with calls and a dashboard, kill a relay, and show what the calls felt
    #[cfg(feature = "test-rigs")]
    Demo(demo::Args),
    /// Judge a run again from its raw records, merging those of several machines
    #[cfg(feature = "test-rigs")]
    Check(check::Args),
    /// Run one relay
    Relay(relay::Args),
    /// Stand in for a relay in `lab run --plain`
    #[command(hide = true)]
    #[cfg(feature = "test-rigs")]
    Forward(forward::Args),
    /// Turn a list of hosts into a directory, and a folder of keys and configuration for each host
    Fleet(fleet::Args),
    /// Run the registrar, which lets hosts join and leave the fleet, and replaces silent voters
    Enrol(enrol::Args),
    /// On a new host: make its key, join the fleet, and write its configuration
    Join(join::Args),
    /// On a host: take its relay out of the fleet for good
    Leave(leave::Args),
    /// Sign the directory and give it to one relay, from which it spreads to all
    Publish(publish::Command),
    /// End calls and shut users out, by publishing a directory that lists them
    Deny(deny::Args),
    /// Take relays, links or sites out of use while they keep running
    Drain(drain::Args),
    /// Have a mailbox cell that may have lost mail acknowledge new calls again, by publishing another number for it
    Renew(renew::Args),
    /// Write the two parties' credentials for a new call
    Mint(mint::Args),
    /// Mint and renew credentials for the app's backend, over HTTP
    Minter(minter::Args),
    /// Join a call, and carry datagrams between local ports and the other party
    Connect(connect::Args),
    /// Make an unmodified WebRTC server a party of many calls, each with a standby
    Sidecar(sidecar::Args),
    /// Show the state of every relay; exits with 1 unless all are ready, and their cells answer
    Status(status::Args),
    /// Show the path and the backup that a new call between two sites would get
    Route(route::Args),
    /// Say how many of the expected calls fit after any single failure, what fills first, and what the bytes cost
    Plan(plan::Args),
    /// Follow a live call hop by hop, or explain past calls
    Trace(trace::Args),
    /// Serve a live map of a fleet, for a browser
    Dashboard(dashboard::Args),
    /// Make a secret, and print the public keys that go with it
    Keygen(keygen::Args),
    /// Run scenarios on real processes, over an emulated network
    #[command(subcommand)]
    #[cfg(feature = "test-rigs")]
    Lab(lab::Args),
    /// Place a scenario's calls, or this host's share of them, on a fleet that is running
    #[cfg(feature = "test-rigs")]
    Load(load::Args),
    /// Print or apply the `tc` rules that give this host the links of a scenario's world
    #[cfg(feature = "test-rigs")]
    Netem(netem::Args),
    /// Run scenarios in virtual time
    #[command(subcommand)]
    #[cfg(feature = "test-rigs")]
    Sim(sim::Args),
    /// Run one etcd node of a cell, behind the gate that makes it safe to restart with any disk
    Store(store::Args),
    /// Serve a mailbox of one file to the relays of a lab
    #[command(hide = true)]
    FileStore(store::Args),
    /// Measure one part of Meshline on this machine
    #[command(subcommand)]
    #[cfg(feature = "test-rigs")]
    Bench(bench::Args),
}

impl Command {
    /// Whether it runs until it is stopped, and usually unattended.
    fn is_service(&self) -> bool {
        use Command::{Dashboard, Enrol, FileStore, Minter, Relay, Sidecar, Store};
        matches!(self, Relay(_) | Store(_) | FileStore(_) | Minter(_) | Sidecar(_) | Enrol(_) | Dashboard(_))
    }
}

/// Ignores SIGHUP, which service managers and log rotation send. A store's etcd inherits that, and a relay goes on to reload
/// at it. A command in a terminal is left to end with that, so that no registrar stays open unseen.
fn outlive_sighup() {
    if !std::io::stderr().is_terminal() {
        // SAFETY: no handler is installed, so no code runs at the signal.
        unsafe { signal(Signal::SIGHUP, SigHandler::SigIgn) }.ok();
    }
}

fn main() -> ExitCode {
    let command = Command::parse();
    // The first touch of a huge page can stop a thread for long enough to be heard, above all in a virtual machine.
    // Only the simulator can afford that. See journal/decisions/speed/huge-pages-and-stalls.md.
    #[cfg(feature = "test-rigs")]
    let is_simulation = matches!(command, Command::Sim(_));
    #[cfg(not(feature = "test-rigs"))]
    let is_simulation = false;
    if !is_simulation {
        nix::sys::prctl::set_thp_disable(true).ok();
    }
    // The heap that a lab has warmed must stay warm, and giving memory back stops all of a big rig's threads. Only the
    // first switch counts.
    #[cfg(feature = "test-rigs")]
    if matches!(command, Command::Lab(_) | Command::Bench(bench::Args::Big(_))) {
        keep_freed_memory(true);
        daemon::set_allocator_switch(|_| {});
    }
    daemon::set_allocator_switch(keep_freed_memory);
    let is_service = command.is_service();
    if is_service {
        outlive_sighup();
    }
    if is_service || matches!(command, Command::Connect(_)) {
        daemon::exit_on_panic();
    }
    let outcome = match command {
        #[cfg(feature = "test-rigs")]
        Command::Demo(args) => args.run(),
        #[cfg(feature = "test-rigs")]
        Command::Check(args) => args.run(),
        Command::Relay(args) => args.run(),
        #[cfg(feature = "test-rigs")]
        Command::Forward(args) => args.run(),
        Command::Fleet(args) => args.run(),
        Command::Enrol(args) => args.run(),
        Command::Join(args) => args.run(),
        Command::Leave(args) => args.run(),
        Command::Publish(args) => args.run(),
        Command::Deny(args) => args.run(),
        Command::Drain(args) => args.run(),
        Command::Renew(args) => args.run(),
        Command::Mint(args) => args.run(),
        Command::Minter(args) => args.run(),
        Command::Connect(args) => args.run(),
        Command::Sidecar(args) => args.run(),
        Command::Status(args) => args.run(),
        Command::Route(args) => args.run(),
        Command::Plan(args) => args.run(),
        Command::Trace(args) => args.run(),
        Command::Dashboard(args) => args.run(),
        Command::Keygen(args) => args.run(),
        #[cfg(feature = "test-rigs")]
        Command::Lab(args) => args.run(),
        #[cfg(feature = "test-rigs")]
        Command::Load(args) => args.run(),
        #[cfg(feature = "test-rigs")]
        Command::Netem(args) => args.run(),
        #[cfg(feature = "test-rigs")]
        Command::Sim(args) => args.run(),
        Command::Store(args) => args.run(),
        Command::FileStore(args) => args.serve_file(),
        #[cfg(feature = "test-rigs")]
        Command::Bench(args) => args.run(),
    };
    outcome::conclude(outcome, is_service)
}
