//! Relays that lose other relays, but not their callers, for any of the sweeps' scenarios.

use emulation::{Dice, Use};
use scenario::file::{Fault, File};

use super::invent::Inventor;

/// Turns every fault of `file` into a `sever` at the same time, and makes some worlds' sites larger than a link's gateways.
pub fn sever(file: &mut File) {
    let mut inventor = Inventor::new(Dice::new(file.seed, Use::Sweep, 31));
    file.world.relays_per_site = file.world.relays_per_site.max(inventor.pick(&[1, 1, 4, 6]));
    for fault in &mut file.faults {
        *fault = Fault {
            at_s: fault.at_s,
            for_s: fault.for_s.or(Some(2.0)),
            kind: "sever".into(),
            target: Some(inventor.pick(&["any", "busiest-edge", "busiest-edge"]).into()),
            from: Some(inventor.pick(&["relays", "relays", "siblings", "other-sites", "half"]).into()),
            direction: Some(inventor.pick(&["both", "both", "in", "out"]).into()),
            ..Fault::default()
        };
    }
}
