//! The download of one directory: down its hash tree a level at a time, asking only for pieces that are not here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use wire::{Instant, RelayId, Span};

use crate::pieces::{Level, hash};
use crate::{Hash, Head, Signed};

/// How many pieces one request names, so that it fits a datagram.
const PER_REQUEST: usize = 32;

/// How many pieces may be awaited in all, and from one relay. One that withholds them can't fill the window.
const WINDOW: usize = 16 * PER_REQUEST;
const WINDOW_OF_ONE: usize = WINDOW / 2;

/// How long a piece is awaited: a little longer than a hop goes on repairing it.
const TIMEOUT: Span = Span::from_secs(1);

pub(crate) struct Fetch {
    pub head: Head,
    /// The pieces that have come, for this download and for those that were given up for it.
    pieces: BTreeMap<Hash, Arc<[u8]>>,
    /// The levels that are whole, and the names of the next.
    levels: Vec<Level>,
    names: Vec<Hash>,
    /// What is missing of that level.
    unasked: BTreeSet<Hash>,
    asked: BTreeMap<Hash, (RelayId, Instant)>,
}

impl Fetch {
    /// Starts to fetch `head`, keeping what an `earlier` download had got. [`Self::descend`] must follow.
    pub fn new(head: Head, earlier: Option<Self>) -> Self {
        Self::with_pieces(head, earlier.map(|it| it.pieces).unwrap_or_default())
    }

    pub fn with_pieces(head: Head, pieces: BTreeMap<Hash, Arc<[u8]>>) -> Self {
        let (levels, unasked, asked) = Default::default();
        Self { names: vec![head.root], head, pieces, levels, unasked, asked }
    }

    /// Takes a piece, and says whether it was one that is missing.
    pub fn handle_piece(&mut self, piece: &[u8]) -> bool {
        let name = hash(piece);
        let is_missing = self.asked.remove(&name).is_some() || self.unasked.remove(&name);
        if is_missing {
            self.pieces.insert(name, piece.into());
        }
        is_missing
    }

    /// Goes down the tree as far as it can, and returns the directory once it is whole.
    pub fn descend(&mut self, held: &Signed) -> Option<Signed> {
        while self.asked.is_empty() && self.unasked.is_empty() {
            let mut found = Vec::with_capacity(self.names.len());
            for name in &self.names {
                match held.piece(name).or_else(|| self.pieces.get(name)) {
                    Some(piece) => found.push(piece),
                    None => drop(self.unasked.insert(*name)),
                }
            }
            if !self.unasked.is_empty() {
                break;
            }
            let level = Level::new(std::mem::take(&mut self.names), found.into_iter().cloned().collect());
            if self.levels.len() == usize::from(self.head.depth) {
                return Some(Signed {
                    head: self.head.clone(),
                    levels: self.levels.drain(..).chain([level]).collect(),
                });
            }
            self.names = level.pieces.concat().as_chunks().0.to_vec();
            self.levels.push(level);
        }
        None
    }

    /// The next request, if the window has space for one. It goes to the least busy of `sources`.
    pub fn next_request(
        &mut self,
        now: Instant,
        sources: impl Iterator<Item = RelayId>,
    ) -> Option<(RelayId, Vec<Hash>)> {
        if self.unasked.is_empty() || self.asked.len() + PER_REQUEST > WINDOW {
            return None;
        }
        let awaited = |source| self.asked.values().filter(|&&(of, _)| of == source).count();
        let (awaited, source) = sources.map(|it| (awaited(it), it)).min_by_key(|&(awaited, _)| awaited)?;
        if awaited + PER_REQUEST > WINDOW_OF_ONE {
            return None;
        }
        let names: Vec<_> = std::iter::from_fn(|| self.unasked.pop_first()).take(PER_REQUEST).collect();
        self.asked.extend(names.iter().map(|&name| (name, (source, now + TIMEOUT))));
        Some((source, names))
    }

    /// Gives up on overdue pieces, so that they are asked for again. Returns the relays that owed them.
    pub fn expire(&mut self, now: Instant) -> BTreeSet<RelayId> {
        let overdue = self.asked.extract_if(.., |_, (_, deadline)| *deadline <= now);
        let (names, sources): (Vec<_>, _) = overdue.map(|(name, (source, _))| (name, source)).unzip();
        self.unasked.extend(names);
        sources
    }

    pub fn deadline(&self) -> Instant {
        self.asked.values().map(|&(_, deadline)| deadline).min().unwrap_or(Instant::NEVER)
    }
}
