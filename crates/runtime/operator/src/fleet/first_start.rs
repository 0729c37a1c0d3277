//! What keeps a cell from being founded as new for a second time, which would hide the loss of all its mail.
//!
//! Once the cell has served, the directory records an epoch that it has had, and the operator's copies of the file `new` go.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use mailbox::store;
use wire::{CellId, Directory};

use super::cells::store_name;
use crate::admin::{Client, Console};
use crate::document::folder_of;
use crate::publish::preamble;
use crate::{CellEpoch, Listing};

/// The latest epoch that any proxy has `seen` of each cell of which the directory's `file` records none.
pub fn unrecorded_epochs(file: &str, seen: &[CellEpoch]) -> BTreeMap<CellId, u64> {
    let recorded = preamble::witnessed_epochs(file);
    let epochs = seen.iter().filter_map(|it| Some((it.cell, u64::from_str_radix(&it.epoch, 16).ok()?)));
    let mut epochs = Vec::from_iter(epochs.filter(|(cell, _)| !recorded.contains_key(cell)));
    epochs.sort();
    epochs.into_iter().collect()
}

/// Asks the proxies of the `directory` in that `file` for those. The `console` is opened only if there is such a cell.
pub fn ask_for_epochs(
    (file, directory): (&str, &Directory),
    console: impl FnOnce() -> Option<Console>,
) -> BTreeMap<CellId, u64> {
    let recorded = preamble::witnessed_epochs(file);
    let cells = directory
        .cells
        .iter()
        .filter(|it| !recorded.contains_key(it.0) && !directory.one_file.contains(it.0));
    let proxies = Vec::from_iter(cells.flat_map(|(_, cell)| cell.proxies.clone()));
    let console = (!proxies.is_empty()).then(console).flatten();
    let reports = console.map(|it| it.ask_each(proxies, Client::status)).unwrap_or_default();
    unrecorded_epochs(file, &Vec::from_iter(reports.into_values().flatten().flat_map(|it| it.epochs)))
}

/// Deletes the files `new` beside the directory at `path`, for each cell of which the published `file` has an epoch.
/// Returns a note on each cell that keeps them.
pub fn delete_new_marks(path: &Path, file: &str) -> Vec<String> {
    let cells = Listing::parse(path, file.into()).map(|it| it.directory.cells).unwrap_or_default();
    let served = preamble::witnessed_epochs(file);
    let delete = |id: CellId| {
        let marks = marks(folder_of(path), id);
        let left = marks.iter().filter(|mark| !served.contains_key(&id) || fs::remove_file(mark).is_err());
        let left = Vec::from_iter(left.map(|mark| mark.display().to_string())).join(", ");
        (!left.is_empty()).then(|| format!("Once cell {} has served, publish again, or delete {left}.", id.0))
    };
    cells.into_keys().filter_map(delete).collect()
}

fn marks(out: &Path, id: CellId) -> Vec<PathBuf> {
    let configs =
        (0..3).flat_map(|node| store::Config::read(&out.join(store_name(id, node)).join("store.toml")));
    // A `data_dir` elsewhere is no copy.
    configs.map(|it| it.new_mark()).filter(|mark| mark.starts_with(out) && mark.exists()).collect()
}
