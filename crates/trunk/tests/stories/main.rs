//! Stories of one trunk over a seeded network, in virtual time.

mod repair;
#[allow(dead_code)]
mod rig;
