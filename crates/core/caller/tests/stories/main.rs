//! Two callers and a few scripted edges, in virtual time.

mod app;
mod control;
mod edge;
mod ending;
mod failover;
mod idle;
mod joining;
mod lives;
mod media;
mod quality;
mod world;
