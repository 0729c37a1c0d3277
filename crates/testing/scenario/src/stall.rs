//! The stalls of a noisy host, for the simulator. The lab has those of the machine that it runs on.

use serde::{Deserialize, Serialize};
use wire::Span;

use crate::error::{Key, Mistake};
use crate::{Stalled, file};

/// Something stops now and then, and afterwards does at once all that it should have done meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stall {
    /// What stops.
    pub of: Stalled,
    /// Each such thing stops once in every period of this length, at a random moment.
    pub every: Span,
    /// The longest that it stops for.
    pub longest: Span,
}

impl Stall {
    pub(crate) fn resolve_all(files: &[file::Stall]) -> Result<Vec<Self>, Mistake> {
        let resolve = |(index, file): (usize, &file::Stall)| {
            let key = Key::top("stall").at(index);
            let every = key.at("every_s").period(file.every_s)?;
            let longest = key.at("longest_ms").within(file.longest_ms, 0.0, every.as_millis_f64() / 2.0)?;
            Ok(Self { of: file.of, every, longest: Span::from_millis_f64(longest) })
        };
        files.iter().enumerate().map(resolve).collect()
    }
}
