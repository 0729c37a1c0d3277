//! Which of a party's paths to send on, and which are copies of another.

use std::net::{IpAddr, SocketAddr};
use std::ops::Range;

use party::AWAY_INTERVAL;
use wire::{Instant, Span};

use super::{CHECK_INTERVAL, Path, Paths};

/// Beyond a round trip, the time for a party to get a packet of audio on a new path and to send its next there.
const FOLLOWING: Span = Span::from_millis(100);

/// A party is drawn to a newer path for at most this long.
const LONGEST_DRAW: Span = Span::from_millis(600);

impl Path {
    /// Whether the party has yet to send media on it.
    pub fn is_unused(&self) -> bool {
        self.sent == Instant(0)
    }
}

impl Paths {
    /// The path to send on: in the party's newest generation, the one that it sends from, or else that it prefers.
    ///
    /// A party never leaves a working path by itself, and a takeover may have left it on TCP or a mobile network. A
    /// path with a higher priority is therefore used as soon as it echoes, for long enough that the party can follow.
    #[inline]
    pub fn best(&mut self, now: Instant) -> Option<&mut Path> {
        let index = self.best_index(now)?;
        Some(&mut self.all[index])
    }

    /// The same, only to be read.
    #[inline]
    pub fn peek_best(&self, now: Instant) -> Option<&Path> {
        Some(&self.all[self.best_index(now)?])
    }

    #[inline]
    pub(super) fn best_index(&self, now: Instant) -> Option<usize> {
        match &self.all[..] {
            [only] => only.has_consent(now).then_some(0),
            _ => self.best_of_several(now),
        }
    }

    fn best_of_several(&self, now: Instant) -> Option<usize> {
        let favourite = self.favourite(now)?;
        // Whoever has been given an old address may echo too, so the party must also have been checking from it.
        let works = |&index: &usize| {
            let path = &self.all[index];
            now < path.worked + FOLLOWING && !path.may_be_anothers(now)
        };
        let best = self.originals(now, favourite).find(works).unwrap_or(favourite);
        // Time for the party to follow, and for the old path to count as silent.
        let draw = || (self.all[best].round_trip() + FOLLOWING * 2).min(LONGEST_DRAW);
        if best == 0 || self.drawn.is_some_and(|drawn| now < drawn + draw()) {
            return Some(best);
        }
        Some(self.oldest_sending(now).map_or(best, |sending| sending.min(best)))
    }

    pub(super) fn oldest_sending(&self, now: Instant) -> Option<usize> {
        self.all.iter().position(|path| path.has_consent(now) && now < path.sent + FOLLOWING)
    }

    /// The best path, if all are the party's own.
    fn favourite(&self, now: Instant) -> Option<usize> {
        let usable = || self.all.iter().enumerate().filter(|(_, path)| path.has_consent(now));
        let newest = usable().next_back()?.1.origin.generation;
        let merit = |(_, path): &(usize, &Path)| {
            let sent = (self.source == Some(path.address)).then(|| self.last_media());
            let is_recent = |at: Instant| now < at + CHECK_INTERVAL;
            let is_source = sent.is_some_and(is_recent);
            let works = (is_source && path.answers(now)) || now < path.worked + path.round_trip() + FOLLOWING;
            (
                is_source || is_recent(path.heard),
                path.origin.generation == newest,
                works,
                works || is_source,
                path.origin.priority,
                is_source,
                path.heard,
            )
        };
        usable().max_by_key(merit).map(|(index, _)| index)
    }

    /// The older paths of the same socket of the party's. Either a NAT has given that socket a new port, and they are
    /// dead, or else this one is a copy, made by replaying a check.
    pub(super) fn originals(&self, now: Instant, index: usize) -> impl Iterator<Item = usize> {
        let origin = self.all[index].origin;
        (0..index).filter(move |&older| self.all[older].origin == origin && self.all[older].has_consent(now))
    }

    /// Whether any two paths are of one socket.
    pub fn has_copies(&self) -> bool {
        (1..self.all.len())
            .any(|index| self.all[..index].iter().any(|it| it.origin == self.all[index].origin))
    }

    /// Whether the party has moved to `address`, whose originals have this time of `grace` to answer. If so they are
    /// left. It is not known until one of them has answered, or `address` has and that time is over.
    pub fn settle_move(&mut self, now: Instant, address: SocketAddr, grace: &Range<Instant>) -> Option<bool> {
        let index = self.all.iter().position(|path| path.address == address)?;
        let originals: Vec<_> = self.originals(now, index).collect();
        if self.last_media() > grace.start || originals.iter().any(|&old| self.all[old].worked > grace.start)
        {
            return Some(false);
        }
        (now >= grace.end && self.all[index].has_consent(now)).then(|| {
            for old in originals {
                (self.all[old].worked, self.all[old].sent) = (Instant(0), Instant(0));
            }
            true
        })
    }

    /// The first address that the socket at `address` has had.
    pub fn first_address(&self, now: Instant, address: SocketAddr) -> SocketAddr {
        let index = self.all.iter().position(|path| path.address == address);
        index.and_then(|it| self.originals(now, it).next()).map_or(address, |first| self.all[first].address)
    }

    /// The best path, and those that are no copies.
    pub fn own_paths(&self, now: Instant) -> impl Iterator<Item = &Path> {
        let is_own = move |&index: &usize| {
            self.all[index].has_consent(now) && self.originals(now, index).next().is_none()
        };
        (0..self.all.len()).filter(is_own).chain(self.best_index(now)).map(|index| &self.all[index])
    }

    /// The paths of the party's other interfaces, while the best path owes an echo. It may have lost that network.
    pub fn alternatives(&mut self, now: Instant) -> impl Iterator<Item = &mut Path> {
        let is_failing = |it: &&mut Path| it.silence(now).min(it.last_mile.queue(now)) >= AWAY_INTERVAL;
        let mut seen = Vec::from_iter(self.best(now).filter(is_failing).map(|best| best.origin));
        self.all.iter_mut().filter(move |path| {
            let is_current = seen.first().is_some_and(|best| best.generation == path.origin.generation);
            let is_other = is_current && !seen.contains(&path.origin) && path.has_consent(now);
            seen.extend(is_other.then_some(path.origin));
            is_other && !path.may_be_anothers(now)
        })
    }

    /// Of two paths of one socket, makes the one at these `addresses` the original. An observer may have come first.
    pub fn put_first(&mut self, addresses: &[IpAddr]) {
        for index in 1..self.all.len() {
            let path = &self.all[index];
            let is_copy = |other: &Path| other.origin == path.origin && !addresses.contains(&other.ip());
            if let Some(copy) =
                self.all[..index].iter().position(is_copy).filter(|_| addresses.contains(&path.ip()))
            {
                self.all.swap(copy, index);
            }
        }
    }

    /// The paths that are due a challenge, because the one at `address`, or else the one in use, may be a copy of theirs.
    /// A party that sends no media can show only by its echoes that it is still there.
    pub fn originals_due(
        &mut self,
        now: Instant,
        address: Option<SocketAddr>,
    ) -> impl Iterator<Item = &mut Path> {
        let copy = match address {
            _ if self.all.len() == 1 => None,
            Some(address) => self.all.iter().position(|path| path.address == address),
            None => self.favourite(now),
        };
        let (index, origin) = (copy.unwrap_or(0), copy.map(|index| self.all[index].origin));
        self.all[..index].iter_mut().filter_map(move |path| {
            // One that has stopped answering is left alone.
            let is_due = now >= path.next_challenge && !path.last_mile.is_full();
            (is_due && Some(path.origin) == origin && path.has_consent(now)).then(|| {
                path.next_challenge = now + AWAY_INTERVAL;
                path
            })
        })
    }
}
