//! The benchmark's experiments: maximum load, idle cost, a burst of handshakes, and many callers at one edge.

use anyhow::{Context, Result};
use wire::Span;

use crate::load::Load;
use crate::rig::await_calls;
use crate::{Media, Reading, Rig, Role, Testbed, Wiring, callers, now};

/// Each step of a climb is measured for one cycle of key frames.
const STEP: Span = Span::from_secs(2);

/// The least and the greatest factor by which a step multiplies the calls, according to how busy the server is. A step
/// goes most of the way to full load, since there is no stepping back from an overload.
const GROWTH: (f64, f64) = (1.1, 3.0);

/// The calls that talk all through a burst: about a quarter of what four lanes can carry.
const TALKERS: usize = 1_000;

/// How long the callers of a burst may take to be let in.
const CROWD_LIMIT: Span = Span::from_secs(30);

/// Callers that join in one wave would stall their own load generator.
const CROWD_WAVES: usize = 10;

/// Calls that keep the servers about half busy. Those that are compared with each other get the same number.
pub(crate) fn moderate_load(role: Role, media: Media) -> f64 {
    let for_one_lane = match (role, media) {
        (Role::Transit(_), Media::Video) => 600.0,
        (Role::Transit(_), Media::Mixed) => 1_800.0,
        (Role::Transit(_), _) => 8_000.0,
        (_, Media::Video) => 200.0,
        (_, Media::Mixed) => 300.0,
        _ => 500.0,
    };
    for_one_lane * f64::from(role.threads()) * f64::from(role.servers().max(2)) / 2.0
}

/// Measures so many `calls` for `span`, or a moderate load. That is quicker than finding the [`limit`], where a packet
/// costs less.
pub fn fixed_load(
    bed: &Testbed,
    role: Role,
    media: Media,
    calls: Option<usize>,
    span: Span,
) -> Result<Reading> {
    let mut rig = Rig::start(bed, role, media)?;
    rig.grow(calls.unwrap_or(moderate_load(role, media) as usize))?;
    rig.read(span)
}

/// Adds calls until they are no longer carried. Returns the reading of the most that were, and that of the step after.
/// One hiccup of the machine must not end the climb, so a step has two tries. `show` is given every reading.
pub fn limit(
    bed: &Testbed,
    role: Role,
    media: Media,
    mut show: impl FnMut(&Reading),
) -> Result<[Reading; 2]> {
    let (mut rig, threads) = (Rig::start(bed, role, media)?, f64::from(role.threads()));
    let mut calls = moderate_load(role, media) / 2.0;
    let mut best = None;
    loop {
        rig.grow(calls as usize)?;
        let mut read = || rig.read(STEP).inspect(&mut show);
        let first = read()?;
        let reading = if first.is_carried() { first } else { read()? };
        if !reading.is_carried() {
            return Ok([
                best.context("even the lightest load was not carried: is the machine busy?")?,
                reading,
            ]);
        }
        calls *= (0.95 * threads / reading.cores).powf(0.8).clamp(GROWTH.0, GROWTH.1);
        best = Some(reading);
    }
}

/// The cores that a relay uses with no calls, in a fleet of twelve sites of three. So many veths would keep the router
/// busy polling, so that is on loopback, and on AF_XDP there are only two relays.
pub fn idle(bed: &Testbed, lanes: u8) -> Result<f64> {
    let (wiring, relays) = match bed.wiring {
        Wiring::Xdp => (Wiring::Xdp, &[1; 2][..]),
        Wiring::Veth | Wiring::Loopback => (Wiring::Loopback, &[3; 12][..]),
    };
    let bed = &Testbed { wiring, ..bed.clone() };
    let mut rig = Rig::of(bed, bed.fleet(relays, lanes)?, Media::Audio, callers::crew)?;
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
pub fn burst(bed: &Testbed, lanes: u8, callers: usize) -> Result<Burst> {
    let (network, fleet) = bed.fleet(&[1], lanes)?;
    let threads = network.party_threads().div_ceil(3);
    let mut crowd = Load::start(&network, Media::Murmur, threads, |_| callers::standbys(&network, &fleet))?;
    let mut rig = Rig::of(bed, (network, fleet), Media::Audio, callers::crew)?;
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
pub fn crowd(bed: &Testbed, lanes: u8, callers: usize) -> Result<Reading> {
    let mut rig = Rig::of(bed, bed.fleet(&[1], lanes)?, Media::Murmur, callers::crew)?;
    (1..=CROWD_WAVES).try_for_each(|wave| rig.grow(callers / 2 * wave / CROWD_WAVES))?;
    rig.read(STEP * 2)
}
