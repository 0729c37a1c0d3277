//! Round trips for the built-in world. They are modelled from distance; nothing here was measured.

use wire::{Span, mix};

use crate::City;

const EARTH_RADIUS_KM: f64 = 6_371.0;

/// Light in glass goes at about two thirds of its speed in a vacuum.
const FIBRE_KM_PER_MS: f64 = 204.0;

/// Routers and city rings at the two ends.
const TERMINAL_MS: f64 = 2.0;

/// The most that poor peering adds to a pair's route. Few pairs get near it, and a detour beats them.
const WORST_PEERING: f64 = 0.4;

pub(crate) fn rtt(a: &City, b: &City) -> Span {
    let light_ms = 2.0 * great_circle_km(a, b) / FIBRE_KM_PER_MS;
    let luck = (mix(fingerprint(a) ^ fingerprint(b), 0) % 1_000) as f64 / 1e3;
    let millis = TERMINAL_MS + light_ms * cable_winding(a, b) * (1.0 + WORST_PEERING * luck.powi(5));
    // Tenths of a millisecond, so that the last digits of a platform's sine can't change a run.
    Span::from_micros((millis * 10.0).round() as u64 * 100)
}

fn great_circle_km(a: &City, b: &City) -> f64 {
    let haversine = |degrees: f64| (degrees.to_radians() / 2.0).sin().powi(2);
    let narrowing = a.lat.to_radians().cos() * b.lat.to_radians().cos();
    2.0 * EARTH_RADIUS_KM * (haversine(a.lat - b.lat) + narrowing * haversine(a.lon - b.lon)).sqrt().asin()
}

/// How much longer than the great circle a good route is: a judgement of where the cables lie.
fn cable_winding(a: &City, b: &City) -> f64 {
    let mut continents = [a.continent.as_str(), b.continent.as_str()];
    continents.sort_unstable();
    match continents {
        ["europe", "north-america"] | ["north-america", "oceania"] => 1.3,
        ["europe" | "north-america" | "oceania", "europe" | "north-america" | "south-america"] => 1.45,
        ["asia", "north-america" | "oceania"] | ["oceania", "oceania"] => 1.5,
        ["africa", "europe" | "north-america"] | ["europe", "oceania"] => 1.6,
        ["africa", "africa" | "asia" | "oceania" | "south-america"] => 2.1,
        _ => 1.75,
    }
}

fn fingerprint(city: &City) -> u64 {
    city.name.bytes().fold(0, |hash, byte| mix(hash, byte.into()))
}
