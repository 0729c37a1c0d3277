//! How two holders divide a call's packets, so that none is sent twice. A stock client drops no copies.
//!
//! Gateways replay what a failed relay has not acknowledged, so its heir gets packets that it may have sent. To drop all that
//! were sent before the old lease ended would lengthen the gap by the whole path. So each call has a *floor*, which is about the
//! least age of its packets, and which the heir has in its record. A packet belongs to the lease before whose horizon it reaches that age.

use wire::{Instant, Span, Timestamp};

use crate::{Holding, Lease};

/// A floor falls only by more than this, so that a usual packet changes no record.
const SLACK: Span = Span::from_millis(5);

/// A call's first floor is the least age over this long. Its first packets have waited for admission.
const OBSERVED: Span = Span::from_millis(500);

/// What a holder may do with a packet for a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Right {
    /// Send it, before the lease ends.
    Send,
    /// Keep it, and ask again with the next lease.
    Wait,
    /// Drop it: a former holder may have sent it, or the lease has long run out.
    Drop,
}

/// The floor of one call, in the direction of this relay's client.
#[derive(Clone, Copy, Debug, Default)]
pub struct Floor {
    /// That of the former holder.
    inherited: Span,
    /// The one for the record, and the mark of the write that has it.
    named: Option<Span>,
    mark: Option<u64>,
    /// The highest that an heir may have.
    highest: Span,
    /// Before one is named: when the first packet came, and the least age since.
    observed: Option<(Instant, Span)>,
}

impl Floor {
    /// The floor of a call whose record has `named` this one.
    pub fn inherit(named: Option<Span>) -> Self {
        let floor = named.unwrap_or_default();
        Self { inherited: floor, named, mark: Some(0), highest: floor, observed: None }
    }

    /// What may be done with a packet that was `sent`, and first `arrived` here, at these times.
    #[inline]
    pub fn right(&mut self, (now, arrived): (Instant, Instant), sent: Timestamp, holding: &Holding) -> Right {
        let (lease, latest) = (holding.lease(), sent.latest(arrived));
        self.observe(now, arrived - latest);
        if self.mark.is_some_and(|mark| holding.is_saved(mark)) {
            self.highest = self.named.unwrap_or_default();
        }
        if !self.is_too_new_for_others(sent, lease) {
            Right::Drop
        } else if (latest + self.highest).max(arrived) < lease.horizon() && now < lease.until {
            Right::Send
        } else if now < holding.waits_until {
            Right::Wait
        } else {
            Right::Drop
        }
    }

    /// Whether no holder before this `lease` can have sent a packet that was `sent` then.
    #[inline]
    pub fn is_too_new_for_others(&self, sent: Timestamp, lease: &Lease) -> bool {
        sent.earliest() + if lease.trusts_floors { self.inherited } else { Span::ZERO } >= lease.from
    }

    #[inline]
    fn observe(&mut self, now: Instant, age: Span) {
        match self.named {
            Some(named) if age + SLACK < named => (self.named, self.mark) = (Some(age), None),
            Some(_) => {}
            None => {
                let (since, least) =
                    self.observed.map_or((now, age), |(since, least)| (since, least.min(age)));
                self.observed = Some((since, least));
                if now >= since + OBSERVED {
                    (self.named, self.mark, self.highest) = (Some(least), None, least);
                }
            }
        }
    }

    /// The floor for the call's record.
    pub fn named(&self) -> Option<Span> {
        self.named
    }

    /// Whether the record must be written again.
    #[inline]
    pub fn has_changed(&self) -> bool {
        self.named.is_some() && self.mark.is_none()
    }

    /// The record has been written with this `mark`.
    pub fn on_written(&mut self, mark: u64) {
        if self.has_changed() {
            self.mark = Some(mark);
        }
    }
}
