//! The records of ended calls that this relay keeps, and the totals from which the fleet's main number is computed.

use std::collections::{HashMap, VecDeque};

use relay::{Blame, CallRecord, LegReport, Reports};
use serde::Serialize;
use wire::{CallId, Directory, Instant, Span};

/// The most calls remembered, in about 1 kB each. The log has them all.
const KEPT: usize = 16_384;

/// How long the other party's report is waited for. A caller gives a call up after a minute of silence.
const PATIENCE: Span = Span::from_secs(90);

/// For how many seconds after its party left a half that was logged is remembered across a restart.
const SAVED_FOR_S: u64 = 600;

/// The same for a whole record. A party that is still closing moves, and its next edge reports it again.
const WHOLE_SAVED_FOR_S: u64 = 120;

/// Counts of ended calls. Each is counted by one relay, so they can be summed over the fleet.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Totals {
    ended: u64,
    usable: u64,
    hit: u64,
    hit_usable: u64,
    bad_overlay: u64,
    bad_last_mile: u64,
    bad_unknown: u64,
}

#[derive(Default)]
pub(crate) struct Records {
    calls: HashMap<CallId, Reports>,
    /// Those calls, oldest first.
    order: VecDeque<CallId>,
    /// The newest of them, and until when each may wait for its second report.
    waiting: VecDeque<(Instant, CallId)>,
    pub totals: Totals,
}

impl Records {
    /// Keeps a report. Returns the record to log, if this completes it, or shows that an earlier call of that name is over.
    pub fn add(&mut self, now: Instant, report: LegReport, directory: &Directory) -> Option<CallRecord> {
        let call = report.call();
        if self.calls.get(&call).is_some_and(|earlier| earlier.is_followed_by(&report)) {
            let overdue = self.count(call, directory);
            self.calls.remove(&call);
            self.order.retain(|&it| it != call);
            self.waiting.retain(|&(_, it)| it != call);
            return self.add(now, report, directory).or(overdue);
        }
        if !self.calls.contains_key(&call) {
            if self.order.len() == KEPT {
                let oldest = self.order.pop_front()?;
                self.calls.remove(&oldest);
                self.waiting.pop_front_if(|(_, call)| *call == oldest);
            }
            self.order.push_back(call);
            self.waiting.push_back((now + PATIENCE, call));
        }
        let reports = self.calls.entry(call).or_default();
        (reports.add(report) && reports.is_complete()).then(|| self.count(call, directory))?
    }

    /// Returns the next record to log without its other party's report, which is overdue.
    pub fn give_up(&mut self, now: Instant, directory: &Directory) -> Option<CallRecord> {
        loop {
            let (_, call) = self.waiting.pop_front_if(|(until, _)| now >= *until)?;
            if !self.calls[&call].is_complete()
                && let Some(record) = self.count(call, directory)
            {
                return Some(record);
            }
        }
    }

    /// The reports that are still waiting for the other party's.
    pub fn open_halves(&self) -> Vec<LegReport> {
        self.waiting.iter().filter_map(|(_, call)| self.calls[call].open_half()).cloned().collect()
    }

    /// Notes that the half of `call` has been sent to its keeper.
    pub fn note_returned(&mut self, call: CallId) {
        self.calls.get_mut(&call).into_iter().for_each(Reports::note_returned);
    }

    /// What the next run must know, or it would log a call again when a half comes.
    pub fn save(&self, unix_time: u64) -> Vec<LegReport> {
        let counted = || self.calls.values().filter(|it| it.is_counted());
        let halves = counted().filter_map(Reports::half).filter(|it| is_recent(it, unix_time));
        let is_young = |it: &LegReport| unix_time.saturating_sub(it.ended()) < WHOLE_SAVED_FOR_S;
        let wholes = counted().filter(|it| it.half().is_none() && it.all().any(is_young));
        halves.chain(wholes.flat_map(Reports::all)).cloned().collect()
    }

    /// Takes up what the last run has saved.
    pub fn restore(&mut self, halves: Vec<LegReport>, unix_time: u64) {
        for half in halves.into_iter().filter(|it| is_recent(it, unix_time)).take(KEPT) {
            let reports = self.calls.entry(half.call()).or_insert_with(|| {
                self.order.push_back(half.call());
                Reports::default()
            });
            reports.add(half);
            reports.leave_count();
        }
    }

    pub fn find(&self, call: CallId, directory: &Directory) -> Option<CallRecord> {
        Some(self.calls.get(&call)?.record(call, directory))
    }

    fn count(&mut self, call: CallId, directory: &Directory) -> Option<CallRecord> {
        let reports = self.calls.get_mut(&call)?;
        let record = reports.take_count().then(|| reports.record(call, directory))?;
        let totals = &mut self.totals;
        totals.ended += 1;
        totals.hit += u64::from(record.is_hit);
        totals.hit_usable += u64::from(record.is_hit && record.blame.is_none());
        *match record.blame {
            None => &mut totals.usable,
            Some(Blame::Overlay) => &mut totals.bad_overlay,
            Some(Blame::LastMile(_)) => &mut totals.bad_last_mile,
            Some(Blame::Unknown) => &mut totals.bad_unknown,
        } += 1;
        Some(record)
    }
}

fn is_recent(half: &LegReport, unix_time: u64) -> bool {
    unix_time.saturating_sub(half.ended()) < SAVED_FOR_S
}
