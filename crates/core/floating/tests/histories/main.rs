//! A site's relays and routers in virtual time, with clients that are only records and numbered packets.
//!
//! `SEEDS=0..10000 cargo test -p meshline-floating --test histories random` runs more histories (or `records`, for those with one fault at a time), and `TRACE=1` tells what happens in each.

mod judge;
mod random;
mod records;
mod shard;
mod stories;
mod world;
