//! The download of one directory: down its hash tree a level at a time, asking only for pieces that are not here.

use std::collections::{BTreeMap, BTreeSet};

use wire::{Instant, RelayId, Span};

use crate::pieces::hash;
use crate::signed::Pieces;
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
    /// The pieces of this tree that are here.
    pieces: Pieces,
    /// Those of downloads that were given up for this one.
    spares: Pieces,
    /// The names of the level that is being fetched, and how many levels lie below it.
    level: Vec<Hash>,
    below: u8,
    /// What is missing of that level.
    unasked: BTreeSet<Hash>,
    asked: BTreeMap<Hash, (RelayId, Instant)>,
}

impl Fetch {
    /// Starts to fetch `head`, keeping what an `earlier` download had got.
    pub fn new(head: Head, held: &Signed, earlier: Option<Self>) -> Self {
        let spares = earlier.into_iter().flat_map(|it| it.spares.into_iter().chain(it.pieces)).collect();
        Self::with_spares(head, held, spares)
    }

    pub fn with_spares(head: Head, held: &Signed, spares: Pieces) -> Self {
        let (level, below) = (vec![head.root], head.depth);
        let (pieces, unasked, asked) = Default::default();
        let mut this = Self { head, pieces, spares, level, below, unasked, asked };
        this.find_missing(held);
        this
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
            let leaves = Vec::from_iter(self.level.iter().map(|name| self.pieces[name].clone()));
            let Some(below) = self.below.checked_sub(1) else {
                return Some(Signed {
                    head: self.head.clone(),
                    pieces: std::mem::take(&mut self.pieces),
                    leaves,
                });
            };
            (self.level, self.below) = (leaves.concat().as_chunks().0.to_vec(), below);
            self.find_missing(held);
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

    fn find_missing(&mut self, held: &Signed) {
        for name in &self.level {
            match held.pieces.get(name).or(self.spares.get(name)) {
                Some(piece) => drop(self.pieces.insert(*name, piece.clone())),
                None => drop(self.unasked.insert(*name)),
            }
        }
    }
}
