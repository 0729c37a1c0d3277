//! The cells and numbers that a directory keeps from another. Tokens name them, so mail is out of reach without them.

use wire::{Cell, CellId, Directory, Renewal};

use super::Edition;
use crate::{Listing, Problem};

/// Refuses a `base` that lacks a cell of the `newest` directory since it is older. It lacks that cell's proxies too.
/// Its head may not show its age, so it must have each cell that is in use whatever that says.
pub(super) fn check(base: &Edition, newest: &Edition) -> Result<(), Problem> {
    let mut cells = newest.listing.directory.cells.keys().filter(|_| base.version < newest.version);
    cells.find(|id| !base.listing.directory.cells.contains_key(id)).map_or(Ok(()), |id| {
        Err(Problem::new(
            format!("nothing was published: this file is older than cell {}, whose messages would be out of reach", id.0),
            "start from a relay's /v1/directory",
        ))
    })?;
    check_in_use(&newest.listing.directory, &base.listing.directory)
}

/// Refuses to drop a cell that backends are still giving calls to.
pub(super) fn check_in_use(old: &Directory, next: &Directory) -> Result<(), Problem> {
    match old.cells.keys().find(|id| !next.cells.contains_key(id) && !old.retiring.contains(id)) {
        None => Ok(()),
        Some(cell) => Err(Problem::new(
            format!("cell {} is in use, and its messages would be out of reach", cell.0),
            "first publish it with `retiring = true`, and wait until its calls have ended, its tokens and their mail have expired, and then `memory_s` has passed",
        )),
    }
}

/// Gives the `next` directory each cell that only an `overruled` one has, if it lists any of its proxies. That cell may have
/// been taken out meanwhile, so it is retiring: its mail is within reach, and it gets no new call.
pub(super) fn keep_cells(next: &mut Listing, overruled: &Directory) {
    for (id, cell) in lacking(&next.directory, overruled) {
        let proxies = Vec::from_iter(cell.proxies.iter().filter_map(|&it| next.counterpart(overruled, it)));
        if !proxies.is_empty() {
            next.directory.cells.insert(id, Cell { proxies });
            next.directory.retiring.insert(id);
            next.directory.one_file.extend(overruled.one_file.get(&id));
        }
    }
}

/// In words, each cell of an `overruled` directory that could not be `kept`.
pub(super) fn out_of_reach(kept: &Directory, overruled: &Directory) -> Vec<String> {
    let remark = |(id, cell): (CellId, &Cell)| {
        let proxies = Vec::from_iter(cell.proxies.iter().map(|&it| overruled.relay_name(it))).join(", ");
        format!(
            "Another directory has cell {}, and this one has none of its proxies: {proxies}. \
             Its mail is OUT OF REACH until you list one of them, and the cell, again",
            id.0
        )
    };
    lacking(kept, overruled).into_iter().map(remark).collect()
}

/// The cells of the `other` directory whose first numbers name none in this `one`.
fn lacking<'a>(one: &Directory, other: &'a Directory) -> Vec<(CellId, &'a Cell)> {
    let all = other.cells.iter().map(|(&id, cell)| (id, cell));
    all.filter(|&(id, _)| !one.cells.contains_key(&one.cell_named(id).0)).collect()
}

/// Gives the `next` directory each number that the `other` has for one of its cells.
pub(super) fn keep_numbers(next: &mut Directory, other: &Directory) {
    let is_free = |next: &Directory, number| !next.cells.contains_key(&next.cell_named(number).0);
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
