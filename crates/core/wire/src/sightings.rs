//! What one relay has seen of a party's incarnations.
//!
//! Each incarnation tells its relays how long it has been running. So a relay that two of them reach can order their starts
//! on its own monotonic clock, whatever any wall clock says.

use serde::{Deserialize, Serialize};

use crate::Instant;
use crate::access::Down;

/// How many incarnations of one party are remembered.
pub const MOST_RIVALS: usize = 8;

/// What an incarnation tells a relay of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Introduction {
    /// See [`crate::access::Epoch::incarnation`].
    pub incarnation: u32,
    /// For how long it had been running when it sent this.
    pub age_ms: u32,
    /// It wants an answer even if the relay has seen no other incarnation.
    pub wants_answer: bool,
}

/// Another incarnation of a party. Its times count from the start of the one that is told, so earlier ones are negative.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rival {
    /// See [`crate::access::Epoch::incarnation`].
    pub incarnation: u32,
    /// When it started, if it has told this relay.
    pub started_ms: Option<i64>,
    /// When there was last a sign of it.
    pub heard_ms: i64,
}

/// A party's last incarnations. A relay counts their times from its clock's origin, and a caller from its own start.
#[derive(Clone, Debug, Default)]
pub struct Sightings(Vec<Rival>);

fn millis(time: Instant) -> i64 {
    (time.0 / 1_000).cast_signed()
}

impl Sightings {
    /// All that are remembered.
    pub fn all(&self) -> &[Rival] {
        &self.0
    }

    /// What is known of one.
    pub fn get(&self, incarnation: u32) -> Option<Rival> {
        self.0.iter().copied().find(|it| it.incarnation == incarnation)
    }

    /// Adds what is known of one. A delay on the way can only make a start seem later, so the earliest stands.
    pub fn merge(&mut self, news: Rival) {
        if let Some(known) = self.0.iter_mut().find(|it| it.incarnation == news.incarnation) {
            known.started_ms = known.started_ms.into_iter().chain(news.started_ms).min();
            known.heard_ms = known.heard_ms.max(news.heard_ms);
        } else if self.0.len() < MOST_RIVALS {
            self.0.reserve_exact(1);
            self.0.push(news);
        } else if let Some(oldest) = self.0.iter_mut().min_by_key(|it| it.heard_ms) {
            *oldest = std::cmp::max_by_key(*oldest, news, |it| it.heard_ms);
        }
    }

    /// Notes a sign of an `incarnation` at this `time`.
    pub fn note_heard(&mut self, incarnation: u32, time: Instant) {
        self.merge(Rival { incarnation, started_ms: None, heard_ms: millis(time) });
    }

    /// Handles an `introduction` that was `sent_by` this time at the latest, and returns the answer if one is due.
    ///
    /// No start is then dated too early, so an incarnation never seems to be older than one that was heard before it began.
    pub fn handle_introduction(&mut self, sent_by: Instant, introduction: Introduction) -> Option<Down> {
        let Introduction { incarnation, age_ms, wants_answer } = introduction;
        let heard_ms = millis(sent_by);
        self.merge(Rival { incarnation, started_ms: Some(heard_ms - i64::from(age_ms)), heard_ms });
        let origin = self.get(incarnation)?.started_ms?;
        let shifted = |it: &Rival| Rival {
            started_ms: it.started_ms.map(|at| at - origin),
            heard_ms: it.heard_ms - origin,
            ..*it
        };
        let rivals: Vec<_> = self.0.iter().filter(|it| it.incarnation != incarnation).map(shifted).collect();
        (wants_answer || !rivals.is_empty()).then_some(Down::Rivals { age_ms, rivals })
    }
}
