//! Which of a cell's nodes hold the wanted fragment in a form that does not open.
//!
//! Mail of the former version is passed over if it can't be read. One damaged copy must not pass for all of them, however
//! late and often its answer comes, so that takes two nodes.

use std::collections::BTreeSet;

use wire::mail::{MessageFragment, Source};

/// More than a cell's nodes can give. Anything beyond it is forged.
const KEPT: usize = 256;

#[derive(Default)]
pub struct Copies {
    /// The digests of the bodies that did not open.
    unreadable: BTreeSet<u32>,
    sources: BTreeSet<Source>,
    /// The last answer named no node, as those of one file never do.
    is_unnamed: bool,
}

impl Copies {
    pub fn handle_unreadable(&mut self, fragment: &MessageFragment) {
        self.unreadable.extend((self.unreadable.len() < KEPT).then(|| fragment.digest()));
    }

    /// Handles the end of an answer to a fetch of the wanted fragment.
    pub fn handle_source(&mut self, source: Option<Source>) {
        self.is_unnamed = source.is_none();
        self.sources.extend(source.filter(|_| self.sources.len() < KEPT));
    }

    /// Whether all the failures so far may be those of one node.
    pub fn may_be_one(&self) -> bool {
        let mut nodes =
            self.sources.iter().filter(|it| self.unreadable.contains(&it.digest)).map(|it| it.node);
        !self.is_unnamed && nodes.next().is_none_or(|first| nodes.all(|node| node == first))
    }
}
