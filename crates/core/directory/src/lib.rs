//! The signed directory, and its spread from relay to relay. `docs/operate/directory.md` has the design.
//!
//! The directory is text, whose meaning is not this crate's concern. The operator's key signs a [`Head`], which holds a
//! serial number and the root of a hash tree over that text. Each relay has a [`Replica`], which announces its head to
//! its neighbours and fetches the pieces that it lacks of any newer one.
//!
//! - `head`: what is signed, and the order of versions
//! - `signed`, `pieces`: the hash tree, and the file
//! - `replica`, `peer`, `message`: announcements, and catching up after a start
//! - `fetch`: one download, from several neighbours at once
//! - `lease`, `poll_quota`: how a relay knows that it lacks no confirmed change
//! - `vote`, `proposer`: how a change is confirmed
//! - `voters`: whose answers count

mod fetch;
mod head;
mod lease;
mod message;
mod peer;
mod pieces;
mod poll_quota;
mod proposer;
mod replica;
mod signed;
mod vote;
mod voters;

pub use head::{Head, LEAP, Refusal, Version, highest_serial};
pub use lease::{Grant, LEASE, Poll, Standing, Subscription};
pub use message::{Message, Stage, Status};
pub use pieces::Hash;
pub use proposer::{Basis, Failure, LEASES_END, Proposal, Proposer, Step};
pub use replica::{Counters, Event, LOOK_EVERY, Replica};
pub use signed::Signed;
pub use vote::{Ballot, Fingerprints, Vote, Votes};
pub use voters::{Candidate, Claim, MOST_VOTERS, Voters};
