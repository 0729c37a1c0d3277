//! The operator's copies of the file `new`, with which a cell's stores found it without doubt.
//!
//! Stores that are set up from them a second time can hide the loss of all mail. So they go once the cell has served.

use std::fs;
use std::path::{Path, PathBuf};

use mailbox::store;
use wire::{Cell, CellId};

use super::cells::store_name;
use crate::Listing;
use crate::admin::{Client, Console};
use crate::document::folder_of;

/// Deletes them beside the directory at `path`, for each cell of the published `file` that one of its proxies has seen serve.
/// Those are asked through the `console`, which is opened only if there are any. Returns a note on each cell that keeps them.
pub fn delete_new_marks(path: &Path, file: &str, console: impl Fn() -> Option<Console>) -> Vec<String> {
    let cells = Listing::parse(path, file.into()).map(|it| it.directory.cells).unwrap_or_default();
    let delete = |(id, cell): (CellId, Cell)| {
        let marks = Some(marks(folder_of(path), id)).filter(|it| !it.is_empty())?;
        let reports = console().map(|it| it.ask_each(cell.proxies, Client::status)).unwrap_or_default();
        let has_served = reports.into_values().flatten().flat_map(|it| it.epochs).any(|it| it.cell == id);
        let left = marks.iter().filter(|mark| !has_served || fs::remove_file(mark).is_err());
        let left = Vec::from_iter(left.map(|mark| mark.display().to_string())).join(", ");
        (!left.is_empty()).then(|| format!("Once cell {} has served, publish again, or delete {left}.", id.0))
    };
    cells.into_iter().filter_map(delete).collect()
}

fn marks(out: &Path, id: CellId) -> Vec<PathBuf> {
    let configs =
        (0..3).flat_map(|node| store::Config::read(&out.join(store_name(id, node)).join("store.toml")));
    // A `data_dir` elsewhere is no copy.
    configs.map(|it| it.new_mark()).filter(|mark| mark.starts_with(out) && mark.exists()).collect()
}
