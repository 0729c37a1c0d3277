//! The `meshline` commands, and nothing else.
//!
//! Each command is one file, with an `Args` for clap and a `fn run(self) -> Outcome`.

mod keygen;

mod outcome;

use std::process::ExitCode;

use clap::Parser;
use outcome::{Exit, Outcome};

/// A relay overlay that keeps live voice and video flowing through failures.
#[derive(Parser)]
#[command(name = "meshline", version)]
enum Command {
    /// Make a secret, and print the public keys that go with it
    Keygen(keygen::Args),
}

fn main() -> ExitCode {
    outcome::conclude(match Command::parse() {
        Command::Keygen(args) => args.run(),
    })
}
