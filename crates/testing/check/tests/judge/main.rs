//! The checker is fed records that were made up to be right, or wrong in exactly one way.

mod admission;
mod control;
mod faults;
mod folders;
mod last_miles;
mod media;
mod play;
mod sampling;
mod tolls;
