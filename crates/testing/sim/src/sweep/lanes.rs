//! Relays of different sizes, for any of the sweeps' scenarios.

use emulation::{Dice, Use};
use scenario::file::{File, Site};

use super::invent::Inventor;

/// No lane has less of its relay's rate than this, in Mbit/s. The sweeps' relays are far slower than real ones.
const LEAST_MBPS: f64 = 25.0;

/// Gives each relay of `file` from one to eight lanes. All else stays, so that a seed can be run with and without.
pub fn mix(file: &mut File, sites: &[String]) {
    let (mut inventor, world) = (Inventor::new(Dice::new(file.seed, Use::Sweep, 3)), &mut file.world);
    for name in sites {
        if !world.site_overrides.iter().any(|site| site.name == *name) {
            world.site_overrides.push(Site { name: name.clone(), ..Site::default() });
        }
    }
    for site in &mut world.site_overrides {
        let most = (site.relay_mbps.unwrap_or(world.relay_mbps) / LEAST_MBPS).max(1.0) as u8;
        let relays = site.relays.unwrap_or(world.relays_per_site);
        site.lanes = (0..relays).map(|_| inventor.pick(&[1, 2, 3, 4, 8]).min(most)).collect();
    }
}
