//! The questions that are put to a rig.

use std::path::Path;

use anyhow::{Context, Result};
use wire::Span;

use crate::fleet::Fleet;
use crate::load::Load;
use crate::rig::{await_calls, phone_threads};
use crate::{Media, Reading, Rig, Role, callers, now};

/// Each step of a climb is measured for one cycle of key frames.
const STEP: Span = Span::from_secs(2);

/// Each step has between so many times the calls of the last, according to how busy that left the server.
const GROWTH: (f64, f64) = (1.12, 3.0);

/// The calls that talk all through a burst: about a sixth of what four lanes can carry.
const TALKERS: usize = 1_000;

/// A crowd's callers share sockets, so that a usual limit on open files is enough.
const CROWD_PER_SOCKET: usize = 8;
const CROWD_LIMIT: Span = Span::from_secs(30);

/// Adds calls until they are no longer carried, and gives the reading of the most that were. One hiccup
/// of the machine must not end the climb, so a step has two tries. `show` is given every reading.
pub fn limit(program: &Path, role: Role, media: Media, mut show: impl FnMut(&Reading)) -> Result<Reading> {
    let (mut rig, threads) = (Rig::start(program, role, media)?, f64::from(role.threads()));
    let audio_calls = if matches!(role, Role::Transit(_)) { 3_000.0 } else { 150.0 };
    let mut calls = threads * audio_calls / if media == Media::Video { 4.0 } else { 1.0 };
    let mut best = None;
    loop {
        rig.grow(calls as usize)?;
        let mut read = || rig.read(STEP).inspect(&mut show);
        let first = read()?;
        let reading = if first.is_carried() { first } else { read()? };
        if !reading.is_carried() {
            return best.context("even the lightest load was not carried: is the machine busy?");
        }
        calls *= (0.95 * threads / reading.cores).clamp(GROWTH.0, GROWTH.1);
        best = Some(reading);
    }
}

/// The cores that a relay uses with no calls, in a fleet of twelve sites of three.
pub fn idle(program: &Path, lanes: u8) -> Result<f64> {
    let mut rig = Rig::of_edges(program, Fleet::new(&[3; 12], lanes)?, Media::Audio, 0)?;
    rig.grow(0)?;
    Ok(rig.read(STEP * 2)?.cores)
}

/// What a crowd did to the calls that one relay already had.
#[derive(Clone, Debug)]
pub struct Burst {
    /// Those calls before the crowd came.
    pub before: Reading,
    /// While it shook hands and was admitted.
    pub during: Reading,
    /// With all of it in, and murmuring.
    pub after: Reading,
    /// How many of its callers got in.
    pub admitted: usize,
    /// How long that took.
    pub took: Span,
}

/// Has so many `callers` come all at once to one relay, which is the edge of both parties of every call.
pub fn burst(program: &Path, lanes: u8, callers: usize) -> Result<Burst> {
    let threads = phone_threads();
    let mut rig = Rig::of_edges(program, Fleet::new(&[1], lanes)?, Media::Audio, threads.div_ceil(3))?;
    rig.grow(TALKERS)?;
    let before = rig.read(STEP)?;

    let fleet = rig.fleet.as_ref().expect("edges have a fleet");
    let crews = (0..threads).map(|_| callers::crew(fleet, Media::Murmur, CROWD_PER_SOCKET));
    let mut crowd = Load::start(Media::Murmur, crews.collect::<Result<_>>()?)?;
    let (mut admitted, mut took) = (0, Span::ZERO);
    let during = rig.read_during(|| {
        let began = now();
        crowd.grow(callers / 2);
        admitted = 2 * await_calls(&mut crowd, callers / 2, began + CROWD_LIMIT)?;
        took = now() - began;
        Ok(())
    })?;
    let after = rig.read(STEP * 2)?;
    anyhow::ensure!(crowd.take_tally()?.wrong == 0, "the crowd was handed wrong packets");
    Ok(Burst { before, during, after, admitted, took })
}
