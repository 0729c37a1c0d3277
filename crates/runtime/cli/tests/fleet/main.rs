//! Real relay processes on loopback, set up and run as docs/operate/deploy.md says, with real calls on them.

mod admin;
mod amending;
mod backends;
mod calls;
mod changes;
mod churn;
mod confirming;
mod conversation;
mod deployment;
mod exclusions;
mod floods;
mod formats;
mod grafana;
mod history;
mod hosts;
mod joining;
mod listeners;
mod lists;
mod load;
mod logs;
mod minter;
mod networks;
mod old_folders;
mod operators;
mod overruling;
mod pages;
#[path = "../../../sdk/tests/ports/mod.rs"]
mod ports;
mod procedures;
mod publishing;
mod renewing;
mod returning;
mod tunnel;
mod turn;
mod watchdog;
mod xdp;
