//! TURN servers and real relays on a network in virtual time, as their clients find them.

mod client;
mod gate;
mod overlay;
mod protocol;
mod quotas;
mod world;
