//! The receive window: how many messages may be handed over that only this incarnation knows of.
//!
//! A disk may be lost or go back. A later incarnation then goes on after the last receipt that the sender or the record
//! knows, so the window is also the most that it can be handed again.

use std::collections::VecDeque;

use crate::control::former;
use crate::control::fragment::MessageStreamId;
use crate::control::slot::{self, Slot};

/// The largest window. No sender has more messages unacknowledged.
pub const MAX_WINDOW: u16 = 1_024;

/// What a receiver is told before each delivery.
#[derive(Clone, Copy, Default)]
pub struct Limits {
    pub size: u16,
    /// The largest window that an earlier incarnation may have had, or 0 if there was none.
    pub earlier_size: u16,
    /// The slot that the sender had written when it took this incarnation for the live one.
    pub accepted_at: Slot,
}

#[derive(Default)]
pub struct Window {
    pub limits: Limits,
    /// The slots of the messages that were handed over, and that a later incarnation may not know of.
    unremembered: VecDeque<Slot>,
    /// An earlier incarnation's receipt that only an echo has shown. It stands for a whole window.
    adopted: Option<Slot>,
    /// How many this incarnation has handed over.
    pub handed: u64,
}

impl Window {
    /// If it is full, the slot of its oldest message.
    pub fn waits_for(&self) -> Option<Slot> {
        let is_full = self.unremembered.len() >= self.limits.size.into();
        self.adopted.or(self.unremembered.front().copied().filter(|_| is_full))
    }

    /// Notes that an echo has made this incarnation skip the messages up to `slot`.
    pub fn adopt(&mut self, slot: Slot) {
        self.adopted = self.adopted.max(Some(slot));
    }

    /// Adds the message that ends `at` this slot, which the incarnation `mark` wrote. Returns whether it may be a repeat.
    pub fn add(&mut self, at: Slot, mark: MessageStreamId) -> bool {
        self.unremembered.push_back(at);
        self.handed += 1;
        let Limits { earlier_size, accepted_at, .. } = self.limits;
        let is_only_for_us = slot::stream_of(at) == slot::stream_of(accepted_at)
            && at > accepted_at
            && mark == slot::writer(at);
        // The former version kept no record, so an earlier incarnation may have had any of its mail.
        self.handed <= earlier_size.into() && !is_only_for_us || former::contains(at)
    }

    /// Notes that the record has the receipt for `slot`.
    pub fn handle_recorded(&mut self, slot: Slot) {
        self.forget(|at| at <= slot);
    }

    /// Notes the sender's echo of the receipt for `slot`. A later incarnation may read the mailbox without hearing the
    /// sender, so that does not count for a message that may be `stored`.
    pub fn handle_echo(&mut self, slot: Slot, stored: u64) {
        self.forget(|at| at <= slot && slot::stored(at) > stored);
    }

    fn forget(&mut self, is_remembered: impl Fn(Slot) -> bool) {
        self.unremembered.retain(|&at| !is_remembered(at));
        self.adopted.take_if(|&mut at| is_remembered(at));
    }
}
