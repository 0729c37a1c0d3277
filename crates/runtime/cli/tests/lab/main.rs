//! The lab, driven from outside through the `meshline` program.
//!
//! These tests use real time on what may be a small, busy machine. So they check what happens, and give it
//! seconds to happen in; how fast it happens is checked in virtual time.

mod browsers;
mod by_turn;
mod bytes;
mod chromium;
mod connect;
mod dashboard;
mod harness;
mod pages;
#[path = "../../../sdk/tests/ports/mod.rs"]
mod ports;
mod readers;
mod records;
mod run;
mod sidecar;
mod stacks;
mod starved;
mod up;
mod webrtc;
