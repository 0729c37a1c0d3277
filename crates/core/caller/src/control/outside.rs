//! An incarnation that no edge has accepted, and how it collects its party's mail if its token has expired.
//!
//! To collect is to take over, and it can't carry the call on. So it must not replace an incarnation that can.

use wire::{Instant, Span};

use super::{Control, Mailbox, Post};
use crate::ending::LOST_AFTER;
use crate::event::Events;

/// The most that counts of the time between two answers. While the mailbox is down, nobody can collect from it.
const LONGEST_GAP: Span = Span::from_secs(3);

/// What such an incarnation has seen of its party's record.
#[derive(Default)]
pub struct Outside {
    /// Its version, and when it was last read.
    last: Option<(Option<u64>, Instant)>,
    /// For how long it has been seen not to change.
    pub watched: Span,
}

impl Outside {
    pub fn handle_read(&mut self, now: Instant, version: Option<u64>) {
        if let Some((before, then)) = self.last.replace((version, now)) {
            let gap = (now - then).min(LONGEST_GAP);
            self.watched = if version == before { self.watched + gap } else { Span::ZERO };
        }
    }
}

impl Control {
    pub fn is_outside(&self) -> bool {
        self.outside.is_some()
    }

    /// Reads the mailbox, and returns when to do so again.
    pub(super) fn look_in_mailbox(&mut self, now: Instant, post: &mut Post) -> Instant {
        if self.mailbox == Mailbox::Absent {
            return Instant::NEVER;
        }
        self.collecting.fetch(now, &self.incoming, (true, false), post)
    }

    /// Whether this incarnation is to take over and collect. Absent until that is known.
    pub fn may_collect(&self) -> Option<bool> {
        let outside = self.outside.as_ref()?;
        if !self.findings.is_read {
            return (self.mailbox == Mailbox::Absent).then_some(false);
        }
        let record = self.recorder.stored.as_ref();
        let has_joined = record.is_some() || self.succession.inherited > 0;
        let is_over = self.findings.is_theirs_closed || record.is_some_and(|it| it.goodbye.is_some());
        let has_mail = self.incoming.has_unread() || self.collecting.is_behind(&self.incoming);
        if !has_joined || is_over {
            return Some(has_joined);
        } else if !has_mail {
            return Some(false);
        }
        // An incarnation that has left mail waiting for this long has lost the call.
        let is_heir = record.is_none_or(|it| self.succession.lineage.contains(&it.mark));
        (is_heir || outside.watched > LOST_AFTER + LONGEST_GAP).then_some(true)
    }

    /// Takes part without the messages that this incarnation has written, and returns how many those were.
    pub fn collect_only(&mut self, now: Instant, events: &mut Events) -> u64 {
        let (before, mark) = (self.unacknowledged(), self.outgoing.mark);
        self.restart_outgoing(now, |writer| writer != mark, events);
        self.let_in(now);
        before - self.unacknowledged()
    }
}
