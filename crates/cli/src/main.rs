//! The `meshline` commands, and nothing else.
//!
//! Each command is one file, with an `Args` for clap and a `fn run(self) -> Outcome`.

mod bench;
mod check;
mod keygen;
mod store;

mod outcome;

use std::process::ExitCode;

use clap::Parser;
use outcome::{Exit, Outcome};

/// A relay overlay that keeps live voice and video flowing through failures.
#[derive(Parser)]
#[command(name = "meshline", version)]
enum Command {
    /// Judge a run again from its raw records, merging those of several machines
    Check(check::Args),
    /// Make a secret, and print the public keys that go with it
    Keygen(keygen::Args),
    /// Run one etcd node of a cell, behind the gate that makes it safe to restart with any disk
    Store(store::Args),
    /// Measure one part of Meshline on this machine
    #[command(subcommand)]
    Bench(bench::Args),
}

fn main() -> ExitCode {
    outcome::conclude(match Command::parse() {
        Command::Check(args) => args.run(),
        Command::Keygen(args) => args.run(),
        Command::Store(args) => args.run(),
        Command::Bench(args) => args.run(),
    })
}
