//! TURN servers and real relays on a network in virtual time, as their clients find them.

mod ages;
mod authenticator;
mod client;
mod last_mile;
mod load;
mod overlay;
mod protocol;
mod quotas;
mod records;
mod routes;
mod world;
