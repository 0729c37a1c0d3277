//! The records of ended calls that this relay keeps, and the totals from which the fleet's main number is computed.

use std::collections::{HashMap, VecDeque};

use relay::{Blame, CallRecord, LegReport, Reports};
use serde::Serialize;
use wire::{CallId, Directory, Instant, Span};

/// The most calls remembered, in about 1 kB each. The log has them all.
const KEPT: usize = 16_384;

/// How long the other party's report is waited for. A caller gives a call up after a minute of silence.
const PATIENCE: Span = Span::from_secs(90);

/// For so long at the end of that wait, the edges are asked whether a party that vanished has only moved.
const ROLL_CALL: Span = Span::from_secs(35);

/// The most calls that are asked after at once, in about a dozen signals each.
const MOST_ASKED: usize = 1_024;

/// For how many seconds after its party left a half that was logged is remembered across a restart.
const SAVED_FOR_S: u64 = 600;

/// The same for one that is still in doubt. Any later, a sibling may have logged the call with the other half.
const DOUBT_SAVED_FOR_S: u64 = 80;

/// The same for a whole record. A party that is still closing moves, and its next edge reports it again.
const WHOLE_SAVED_FOR_S: u64 = 120;

/// What a run leaves for the next: the reports that it has logged, and the halves that are in doubt.
pub(crate) type Saved = [Vec<LegReport>; 2];

/// Counts of ended calls. Each is counted by one relay, so they can be summed over the fleet.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Totals {
    ended: u64,
    usable: u64,
    hit: u64,
    hit_usable: u64,
    bad_overlay: u64,
    bad_last_mile: u64,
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
    /// Keeps a report. Returns the record to log, if this completes it.
    pub fn add(&mut self, now: Instant, report: LegReport, directory: &Directory) -> Option<CallRecord> {
        let call = report.call();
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

    /// The halves that will soon be given up, and be dropped unless their calls are known to be over.
    pub fn halves_in_doubt(&self, now: Instant) -> Vec<LegReport> {
        let due = self.waiting.iter().take_while(|(until, _)| now + ROLL_CALL >= *until);
        due.filter_map(|(_, call)| self.calls[call].half_in_doubt()).take(MOST_ASKED).cloned().collect()
    }

    /// Notes that no edge has either party of `call`.
    pub fn note_deserted(&mut self, call: CallId) {
        self.calls.get_mut(&call).into_iter().for_each(Reports::note_deserted);
    }

    /// Notes that the half of `call` has been sent to its keeper.
    pub fn note_returned(&mut self, call: CallId) {
        self.calls.get_mut(&call).into_iter().for_each(Reports::note_returned);
    }

    /// What the next run must know, or it would log a call again when a half comes, or never log it.
    pub fn save(&self, unix_time: u64) -> Saved {
        let counted = || self.calls.values().filter(|it| it.is_counted());
        let halves = counted().filter_map(Reports::half).filter(|it| is_within(SAVED_FOR_S, it, unix_time));
        let is_recent = |it: &LegReport| is_within(WHOLE_SAVED_FOR_S, it, unix_time);
        let wholes = counted().filter(|it| it.half().is_none() && it.all().any(is_recent));
        let in_doubt = self.calls.values().filter_map(Reports::half_in_doubt);
        [
            halves.chain(wholes.flat_map(Reports::all)).cloned().collect(),
            in_doubt.filter(|it| is_within(DOUBT_SAVED_FOR_S, it, unix_time)).cloned().collect(),
        ]
    }

    /// Takes up what the last run has saved.
    pub fn restore(
        &mut self,
        now: Instant,
        [halves, in_doubt]: Saved,
        unix_time: u64,
        directory: &Directory,
    ) {
        for half in halves.into_iter().filter(|it| is_within(SAVED_FOR_S, it, unix_time)).take(KEPT) {
            let reports = self.calls.entry(half.call()).or_insert_with(|| {
                self.order.push_back(half.call());
                Reports::default()
            });
            reports.add(half);
            reports.leave_count();
        }
        for half in in_doubt.into_iter().filter(|it| is_within(DOUBT_SAVED_FOR_S, it, unix_time)) {
            self.add(now, half, directory);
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
        } += 1;
        Some(record)
    }
}

/// Whether its party left less than so many `seconds` ago.
fn is_within(seconds: u64, half: &LegReport, unix_time: u64) -> bool {
    unix_time.saturating_sub(half.ended()) < seconds
}
