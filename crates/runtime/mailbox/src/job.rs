//! A request on its way from the frontend to a backend.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::Instant;
use wire::mail::{Claim, MessageFragment, RECORD, Rejection, Reply, Request, Validity};
use wire::{Leg, Numbering};

use crate::etcd::history::date_of_loss;
use crate::{Limits, unix_time};

/// Request timeout. It outlasts a leader election, and requesters have retried by then.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

type Then = Box<dyn FnOnce(Vec<Reply>) + Send>;

/// Counts the outcomes of requests.
#[derive(Default)]
pub struct Tally {
    pub stored: AtomicU64,
    pub undated: AtomicU64,
    pub rejected: AtomicU64,
    pub fetches: AtomicU64,
    pub unanswered: AtomicU64,
    pub shed: AtomicU64,
    /// Requests that have no outcome yet.
    pub open: AtomicU64,
}

/// A put's sender, fragment and claim.
pub type Posting<'a> = (Leg, &'a MessageFragment, Option<Claim>);

/// One pending request. Dropping it gives an empty answer, so no code path can leave a requester waiting.
pub struct Job {
    pub asker: Leg,
    pub request: Request,
    /// What the requester's token says, if that is known.
    pub validity: Option<Validity>,
    /// By which of its numbers that token names the cell.
    pub numbering: Numbering,
    /// The request's deadline.
    pub due: Instant,
    pub tally: Arc<Tally>,
    pub then: Option<Then>,
}

impl Job {
    pub fn new(
        asker: Leg,
        numbering: Numbering,
        validity: Option<Validity>,
        request: Request,
        tally: Arc<Tally>,
        then: Then,
    ) -> Self {
        tally.open.fetch_add(1, Relaxed);
        Self {
            asker,
            request,
            validity,
            numbering,
            due: Instant::now() + REQUEST_TIMEOUT,
            tally,
            then: Some(then),
        }
    }

    /// Gives no answer, because the cell has no time for it.
    pub fn shed(self) {
        self.tally.shed.fetch_add(1, Relaxed);
    }

    pub fn finish(&mut self, replies: Vec<Reply>) {
        let Some(then) = self.then.take() else { return };
        let counter = match replies.last() {
            None => Some(&self.tally.unanswered),
            Some(Reply::Stored(..) | Reply::Carried(..)) => Some(&self.tally.stored),
            Some(Reply::Rejected(_, why)) => (*why == Rejection::DiskFull).then_some(&self.tally.rejected),
            Some(Reply::MessageFragment(_) | Reply::Fetched { .. }) => Some(&self.tally.fetches),
        };
        counter.inspect(|it| _ = it.fetch_add(1, Relaxed));
        self.tally.open.fetch_sub(1, Relaxed);
        then(replies);
    }

    /// The put's contents, or `None` for a fetch.
    pub fn put(&self) -> Option<Posting<'_>> {
        match &self.request {
            Request::Put(fragment, claim) => Some((self.asker, fragment, *claim)),
            Request::Fetch { .. } => None,
        }
    }

    /// How many seconds to add to the retention, so that what is stored outlasts the requester's token. It is rounded
    /// up, so that many fragments can expire together.
    pub fn token_s(&self) -> u64 {
        let lifetime = |token: Validity| {
            // A backend whose clock is ahead mints tokens that are good for that much longer.
            let ahead_s = if token.since == Validity::UNDATED {
                0
            } else {
                token.since.saturating_sub(date_of_loss(unix_time()))
            };
            (u64::from(token.lasts_s) + ahead_s.min(u32::MAX.into())).next_power_of_two()
        };
        self.validity.map_or(0, lifetime)
    }

    /// The same, for a sender that has stored fragments. Those wait for as long as their receiver may come.
    pub fn mail_s(&self, limits: Limits) -> u64 {
        self.validity.map_or(0, |_| self.token_s() + limits.collection_s())
    }

    /// How many fragments the requester may have waiting. Those that are kept only for a late receiver must not use that up,
    /// so a long call gets the quota again for each retention.
    pub fn quota(&self, limits: Limits) -> u64 {
        let overdue_s = self.validity.map_or(0, |it| it.overdue_s).min(limits.collection_s());
        limits.quota.saturating_mul(1 + overdue_s.div_ceil(limits.outlasting(self.token_s()).retention_s))
    }

    /// Whether it replaces its party's record.
    pub fn is_record(&self) -> bool {
        self.put().is_some_and(|(_, fragment, claim)| fragment.number == RECORD && claim.is_some())
    }

    /// Whether the job is unanswered, and its deadline has not passed.
    pub fn is_open(&self) -> bool {
        self.then.is_some() && Instant::now() < self.due
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        self.finish(Vec::new());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_that_one_party_has_caused_is_no_failure_of_its_cell() {
        let leg = Leg { call: wire::CallId(1), party: wire::Party::A };
        let counted = |why| {
            let mut job =
                Job::new(leg, Numbering::First, None, Request::fetch(1), Arc::default(), Box::new(drop));
            job.finish(vec![Reply::Rejected(1, why)]);
            job.tally.rejected.load(Relaxed) + job.tally.unanswered.load(Relaxed)
        };
        let reasons = [Rejection::MailboxFull, Rejection::Overtaken(Claim::new(1, 0)), Rejection::DiskFull];
        assert_eq!(reasons.map(counted), [0, 0, 1]);
    }
}
