//! Release `61ee3f41` kept its latest records in a file beside the directory when it stopped. They are logged once more,
//! in today's form, so that `trace` finds them. That release has counted them.

use std::io::ErrorKind;

use relay::Half;
use tracing::warn;

use crate::node::Node;

/// Logs the file's stretches, and removes it. A file that can't be read is left as it is.
pub(crate) fn log_halves(node: &Node) {
    let settings = node.settings();
    let file = settings.config.directory.with_added_extension("halves");
    let halves = match std::fs::read(&file) {
        Err(error) if error.kind() == ErrorKind::NotFound => return,
        Err(error) => Err(error.to_string()),
        Ok(bytes) => wire::decode::<Vec<Half>>(&bytes).map_err(|error| error.to_string()),
    };
    let outcome = halves.and_then(|halves| {
        halves.iter().for_each(|half| node.records().keep(half.stretch(&settings.listing.directory)));
        std::fs::remove_file(&file).map_err(|error| error.to_string())
    });
    if let Err(reason) = outcome {
        warn!(file = %file.display(), reason, "cannot log and remove the last release's call records");
    }
}
