//! Callers who are not where the other sweeps have them: at one site with each other, or away from their credential's home.

use emulation::{Dice, Use};
use scenario::file::{Calls, File};

/// Adds calls whose two parties are at one site.
pub fn add_local_calls(file: &mut File) {
    let local = Calls { name: "local".into(), to: "same-site".into(), ..file.calls[0].clone() };
    file.calls.push(local);
}

/// Adds calls like those that cross from the first site, but whose first party the backend has placed at another of the `sites`.
pub fn add_misplaced_callers(file: &mut File, sites: &[String]) {
    let crossing = &file.calls[1];
    let others: Vec<_> = sites.iter().filter(|&site| crossing.from.single() != Some(site)).collect();
    let guessed_from = Dice::new(file.seed, Use::Sweep, 100).pick(&others).cloned();
    let count = crossing.count.div_ceil(4);
    file.calls.push(Calls { name: "misplaced".into(), count, guessed_from, ..crossing.clone() });
}
