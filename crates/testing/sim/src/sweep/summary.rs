//! The summary of a sweep's trials.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display, Formatter};

use super::{Trial, Usable};

/// It displays the main number, and the failures by promise, by fault and by kind of world.
pub struct Summary<'a>(pub &'a [Trial]);

impl Display for Summary<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let trials = || self.0.iter();
        self.by_world(f)?;
        self.by_fault(f)?;
        let exercised = |promise: usize| trials().filter(|trial| trial.exercised[promise]).count();
        let [recovery, at_most_once, control, admission] = [0, 1, 2, 3].map(exercised);
        writeln!(
            f,
            "\nSeeds that exercised each promise: recovery {recovery}, at_most_once {at_most_once}, \
             control {control}, admission {admission}."
        )?;
        writeln!(f, "Seeds that failed each check: {}.", counts(trials().flat_map(Trial::failed)))?;
        let admitted: Usable = trials().map(|trial| trial.calls).sum();
        let refused: u64 = trials().map(|trial| trial.refused).sum();
        writeln!(f, "Usable, of admitted calls: {admitted}. Refused: {refused}.")?;
        let hit: Usable = trials().map(Trial::calls_hit).sum();
        writeln!(f, "Usable, of calls hit by a single failure: {hit}.")?;
        writeln!(f, "{} of {} seeds failed.", failed(trials()), self.0.len())
    }
}

impl Summary<'_> {
    fn by_world(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "\n{:<18}{:>7}{:>8}  usable, of calls hit", "world", "seeds", "failed")?;
        for name in self.0.iter().flat_map(|trial| &trial.traits).collect::<BTreeSet<_>>() {
            let trials = || self.0.iter().filter(|trial| trial.traits.contains(name));
            let hit: Usable = trials().map(Trial::calls_hit).sum();
            writeln!(f, "{name:<18}{:>7}{:>8}  {hit}", trials().count(), failed(trials()))?;
        }
        Ok(())
    }

    fn by_fault(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "\n{:<18}{:>7}  {:<22}likely cause of", "fault", "starts", "usable, of calls hit")?;
        let all = || self.0.iter().flat_map(|trial| &trial.hits);
        let causes = self.0.iter().filter_map(|trial| trial.cause);
        for kind in all().map(|hit| hit.kind).chain(causes).collect::<BTreeSet<_>>() {
            let hits = || all().filter(|hit| hit.kind == kind);
            let calls = hits().map(|hit| hit.calls).sum::<Usable>().to_string();
            let caused = self.0.iter().filter(|trial| trial.cause == Some(kind)).flat_map(Trial::failed);
            writeln!(f, "{kind:<18}{:>7}  {calls:<22}{}", hits().count(), counts(caused))?;
        }
        Ok(())
    }
}

fn failed<'a>(trials: impl Iterator<Item = &'a Trial>) -> usize {
    trials.filter(|trial| !trial.failures.is_empty()).count()
}

/// How often each name occurs, such as `admission 2, recovery 5`.
pub fn counts<'a>(names: impl Iterator<Item = &'a str>) -> String {
    let mut counts = BTreeMap::<_, usize>::new();
    names.for_each(|name| *counts.entry(name).or_default() += 1);
    let each: Vec<_> = counts.iter().map(|(name, count)| format!("{name} {count}")).collect();
    if each.is_empty() { "none".into() } else { each.join(", ") }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sweep::Hit;

    #[test]
    fn calls_are_pooled_over_seeds_and_a_seed_counts_once_for_each_promise() {
        let hit = |kind, is_single_failure, all, usable| Hit {
            kind,
            is_single_failure,
            calls: Usable { all, usable },
        };
        let good = Trial { hits: vec![hit("cut", true, 30, 30)], traits: vec!["hubs"], ..Trial::default() };
        let bad = Trial {
            seed: 1,
            failures: ["recovery: call 1", "recovery: call 2", "admission: call 3"].map(String::from).into(),
            cause: Some("cut"),
            hits: vec![hit("cut", true, 10, 0), hit("outage", false, 50, 5)],
            ..good.clone()
        };
        assert_eq!(bad.to_string(), "1\trecovery,admission\tcut\t10\t0\t0\t0\t0\t0.000\thubs\tcut,outage");
        let text = Summary(&[good, bad]).to_string().split_whitespace().collect::<Vec<_>>().join(" ");
        for part in [
            "hubs 2 1 75.00% of 40",
            "cut 2 75.00% of 40 admission 1, recovery 1",
            "outage 1 10.00% of 50 none",
            "single failure: 75.00% of 40. 1 of 2 seeds failed.",
        ] {
            assert!(text.contains(part), "{part}: {text}");
        }
    }
}
