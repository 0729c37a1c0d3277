//! The benchmark's experiments: maximum load, idle cost, a burst of handshakes, and many callers at one edge.

use std::path::Path;

use anyhow::{Context, Result};
use wire::Span;

use crate::fleet::Fleet;
use crate::load::Load;
use crate::rig::{await_calls, phone_threads};
use crate::{Media, Reading, Rig, Role, callers, now};

/// Each step of a climb is measured for one cycle of key frames.
const STEP: Span = Span::from_secs(2);

/// The least and the greatest factor by which a step multiplies the calls, according to how busy the server is. A step
/// goes half of the way to full load, since there is no stepping back from an overload.
const GROWTH: (f64, f64) = (1.12, 3.0);

/// The calls that talk all through a burst: about a quarter of what four lanes can carry.
const TALKERS: usize = 1_000;

/// A load generator's callers share sockets, so that a usual limit on open files is enough.
const CROWD_PER_SOCKET: usize = 8;
const CROWD_LIMIT: Span = Span::from_secs(30);

/// Callers that join in one wave would stall their own load generator.
const CROWD_WAVES: usize = 10;

/// Calls that keep one thread about half busy. Servers that are compared with each other get the same number.
fn moderate_load(role: Role, media: Media) -> f64 {
    match (role, media) {
        (Role::Transit(_), Media::Video) => 600.0,
        (Role::Transit(_), _) => 8_000.0,
        (_, Media::Video) => 200.0,
        _ => 500.0,
    }
}

/// Measures at a moderate load, which is quicker than finding the [`limit`]. A packet costs more there.
pub fn fixed_load(program: &Path, role: Role, media: Media) -> Result<Reading> {
    let mut rig = Rig::start(program, role, media)?;
    rig.grow(usize::from(role.threads()) * moderate_load(role, media) as usize)?;
    rig.read(STEP * 2)
}

/// Adds calls until they are no longer carried, and gives the reading of the most that were. One hiccup
/// of the machine must not end the climb, so a step has two tries. `show` is given every reading.
pub fn limit(program: &Path, role: Role, media: Media, mut show: impl FnMut(&Reading)) -> Result<Reading> {
    let (mut rig, threads) = (Rig::start(program, role, media)?, f64::from(role.threads()));
    let mut calls = threads * moderate_load(role, media) / 2.0;
    let mut best = None;
    loop {
        rig.grow(calls as usize)?;
        let mut read = || rig.read(STEP).inspect(&mut show);
        let first = read()?;
        let reading = if first.is_carried() { first } else { read()? };
        if !reading.is_carried() {
            return best.context("even the lightest load was not carried: is the machine busy?");
        }
        calls *= (0.95 * threads / reading.cores).sqrt().clamp(GROWTH.0, GROWTH.1);
        best = Some(reading);
    }
}

/// The cores that a relay uses with no calls, in a fleet of twelve sites of three.
pub fn idle(program: &Path, lanes: u8) -> Result<f64> {
    let mut rig = Rig::of_edges(program, Fleet::new(&[3; 12], lanes)?, Media::Audio, 0, 1)?;
    rig.grow(0)?;
    Ok(rig.read(STEP * 2)?.cores)
}

/// What a burst of handshakes did to the calls that a relay already had.
#[derive(Clone, Debug)]
pub struct Burst {
    /// Those calls before it.
    pub before: Reading,
    /// Those calls while it lasted.
    pub during: Reading,
    /// How many of its callers were let in.
    pub welcomed: usize,
    /// How long that took.
    pub took: Span,
}

/// Has so many `callers` take the same relay for their standby at once.
pub fn burst(program: &Path, lanes: u8, callers: usize) -> Result<Burst> {
    let (fleet, threads) = (Fleet::new(&[1], lanes)?, phone_threads().div_ceil(2));
    let crews = (0..threads).map(|_| callers::standbys(&fleet, CROWD_PER_SOCKET));
    let mut crowd = Load::start(Media::Murmur, crews.collect::<Result<_>>()?)?;
    let mut rig = Rig::of_edges(program, fleet, Media::Audio, threads, 1)?;
    rig.grow(TALKERS)?;
    let before = rig.read(STEP)?;

    let (mut welcomed, mut took) = (0, Span::ZERO);
    let during = rig.read_during(|| {
        let began = now();
        crowd.grow(callers / 2);
        welcomed = 2 * await_calls(&mut crowd, callers / 2, began + CROWD_LIMIT)?;
        took = now() - began;
        Ok(())
    })?;
    Ok(Burst { before, during, welcomed, took })
}

/// Makes one relay the edge of so many murmuring `callers`, in calls with each other.
pub fn crowd(program: &Path, lanes: u8, callers: usize) -> Result<Reading> {
    let fleet = Fleet::new(&[1], lanes)?;
    let mut rig = Rig::of_edges(program, fleet, Media::Murmur, phone_threads(), CROWD_PER_SOCKET)?;
    (1..=CROWD_WAVES).try_for_each(|wave| rig.grow(callers / 2 * wave / CROWD_WAVES))?;
    rig.read(STEP * 2)
}
