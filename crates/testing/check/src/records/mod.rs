//! Raw records: what was seen, with no judgement in it.
//!
//! Each party keeps a [`PartyRecord`], which spills its pages onto its thread's [`Recorder`]. What happened
//! to the world, rather than to one call, is in the [`Run`].

pub(crate) mod folder;
pub(crate) mod imposed;
pub(crate) mod network;
pub(crate) mod packets;
pub(crate) mod party_record;
pub(crate) mod payload;
pub(crate) mod recording;
pub(crate) mod run;
