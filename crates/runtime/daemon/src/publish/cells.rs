//! The cells and numbers that a directory keeps from another. Tokens name them, so mail is out of reach without them.

use wire::{Cell, Directory, Renewal};

/// Gives the `next` directory each number that the `other` has for one of its cells. If it `is_older`, it can't have
/// removed a cell that it lacks, and gets that too.
pub(super) fn keep(next: &mut Directory, other: &Directory, is_older: bool) {
    let is_free = |next: &Directory, number| !next.cells.contains_key(&next.cell_named(number).0);
    for (&id, cell) in other.cells.iter().filter(|_| is_older) {
        let proxies = Vec::from_iter(cell.proxies.iter().copied().filter(|&it| next.member(it).is_some()));
        if is_free(next, id) && !proxies.is_empty() {
            next.cells.insert(id, Cell { proxies });
            next.retiring.extend(other.retiring.get(&id));
            next.one_file.extend(other.one_file.get(&id));
        }
    }
    for (&id, theirs) in &other.renewals {
        let numbers = theirs.superseded.iter().chain([&theirs.number]).copied();
        let lacking = Vec::from_iter(numbers.filter(|&it| is_free(next, it)));
        if lacking.is_empty() || !next.cells.contains_key(&id) {
            continue;
        }
        let own = next.renewals.remove(&id);
        // Of two that know nothing of each other, either may be for an epoch that is over. The cell is then renewed again.
        let present = own.as_ref().filter(|it| !theirs.superseded.contains(&it.number)).unwrap_or(theirs);
        let known = own.iter().flat_map(|it| it.superseded.iter().chain([&it.number]));
        let superseded = known.chain(&lacking).copied().filter(|&it| it != present.number).collect();
        next.renewals.insert(id, Renewal { superseded, ..*present });
    }
}
