//! This party's side of the mailbox: its `record` there, and what the answers have shown.

pub mod continuity;
pub mod record;

use std::collections::BTreeMap;

use wire::Instant;
use wire::mail::Assurance;

use self::continuity::Versions;
use self::record::Recorder;
use super::Cause;
use super::slot::Slot;
use crate::event::{ControlError, Event, Events};

/// Whether, and when, fragments go to the mailbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mailbox {
    /// The call has none, so it carries no messages.
    Absent,
    Fallback,
    Always,
}

pub struct StoreClient {
    pub mailbox: Mailbox,
    pub recorder: Recorder,
    pub findings: Findings,
}

impl StoreClient {
    /// Goes on from the versions that earlier incarnations have `seen`.
    pub fn new(mailbox: Mailbox, is_resumed: bool, seen: Versions) -> Self {
        Self { mailbox, recorder: Recorder::new(!is_resumed, seen), findings: Findings::default() }
    }

    /// Whether this party can keep a record. Messages need one, to be neither repeated nor overtaken.
    pub fn keeps_record(&self) -> bool {
        self.mailbox != Mailbox::Absent && !self.findings.is_ours_foreign
    }
}

/// What the mailbox has shown so far.
#[derive(Default)]
pub struct Findings {
    /// The weakest that any answer has given. Every mailbox is used alike, but only `Replicated` acknowledges.
    assurance: Assurance,
    /// It may have lost our fragments, and they have yet to be stored again.
    pub may_lack_ours: bool,
    /// It is one file, and may have gone back to an old copy since the call began.
    pub is_reopened: bool,
    /// It has taken a put without acknowledging it.
    pub has_carried: bool,
    /// This party's record is that of another call with the same name. So this one has none, and can store nothing.
    pub is_ours_foreign: bool,
    /// The same of the other party's.
    pub is_theirs_foreign: bool,
    /// It holds mail of an earlier version, which may have been acknowledged.
    pub has_unreadable: bool,
    /// A fetch has been answered.
    pub is_read: bool,
    /// The last answer had nothing of the other party.
    pub is_peer_vacant: bool,
    /// Present if the other party's record has a goodbye.
    pub their_goodbye: Option<Cause>,
    /// A fetch came back empty after closing began.
    pub saw_empty_mailbox: bool,
    /// A fetch came back empty after our goodbye was recorded.
    pub saw_empty_after_goodbye: bool,
    /// The other party's highest number, when a fetch first showed our goodbye.
    pub highest_at_goodbye: Option<u64>,
    /// The other party's stream, if its record has a goodbye.
    pub closed_stream: Slot,
    /// The other party's streams that it has shown a fragment of, by their numbers there.
    pub streams: BTreeMap<u64, Slot>,
    /// The slot of the fragment that it last gave under the number that was wanted.
    pub given: Slot,
    /// When a write of our record was last found to have succeeded.
    pub recorded_at: Instant,
}

impl Findings {
    /// Notes what an answer promises, and tells the owner once if mail may be lost.
    pub fn handle_assurance(&mut self, assurance: Assurance, events: &mut Events) {
        if assurance == Assurance::Replicated || self.may_have_lost() {
            return;
        }
        self.assurance = assurance;
        if self.may_have_lost() {
            self.may_lack_ours = true;
            events.push_back(Event::ControlFailed(ControlError::Forgotten));
        }
    }

    /// Whether it is sure to have all that it was ever given.
    pub fn is_replicated(&self) -> bool {
        self.assurance == Assurance::Replicated
    }

    /// Whether it may have lost mail that it had acknowledged. One file acknowledges none.
    pub fn may_have_lost(&self) -> bool {
        self.assurance == Assurance::Unknown
    }

    /// It acknowledges none of the other party's numbers beyond this one.
    pub fn last_to_acknowledge(&self) -> u64 {
        match self.assurance {
            Assurance::OneCopy => 0,
            Assurance::Replicated => self.highest_at_goodbye.unwrap_or(u64::MAX),
            Assurance::Unknown => u64::MAX,
        }
    }

    /// Whether it is sure to hold nothing more that was, or ever will be, acknowledged.
    pub fn has_everything(&self) -> bool {
        let may_lack = self.may_have_lost() || self.has_unreadable && self.is_replicated();
        self.saw_empty_after_goodbye && !may_lack
    }
}
