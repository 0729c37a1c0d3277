//! Real relay processes on loopback, set up and run as docs/operate/deploy.md says, with real calls on them.

mod admin;
mod amending;
mod backends;
mod calls;
mod changes;
mod confirming;
mod conversation;
mod deployment;
mod floods;
mod formats;
mod grafana;
mod hosts;
mod joining;
mod listeners;
mod load;
mod networks;
mod old_folders;
mod operators;
mod pages;
mod procedures;
mod publishing;
mod renewing;
mod returning;
mod tunnel;
mod turn;
mod watchdog;
