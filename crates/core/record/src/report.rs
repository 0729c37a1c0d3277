//! The kinds of line that relays log about calls, and all that such lines tell of each call.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use wire::{Leg, Party, Trouble, UserId};

use crate::merge::ANOTHER_CALL_S;
use crate::{Blame, CallRecord, Stretch, merge};

/// A relay's log dates an admission a moment after its edge has.
const LOGGED_WITHIN_S: u64 = 2;

/// One line about a call.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "kebab-case")]
pub enum Line {
    /// An edge has ceased to carry a party.
    Stretch(Box<Stretch>),
    /// It has admitted one.
    Admission(AdmissionRecord),
    /// A relay has refused one.
    Refusal(RefusalRecord),
    /// A whole record, as release `61ee3f41` logged it.
    Record(Box<CallRecord>),
}

impl Line {
    /// The call's identifier, and the user's if the line names one.
    pub fn ids(&self) -> (&str, Option<&str>) {
        match self {
            Self::Stretch(it) => (&it.call, it.user.as_deref()),
            Self::Admission(it) => (&it.call, it.user.as_deref()),
            Self::Refusal(it) => (&it.call, it.user.as_deref()),
            Self::Record(it) => (&it.call, None),
        }
    }

    /// The time that it tells of, in seconds since 1970.
    pub fn period(&self) -> RangeInclusive<u64> {
        match self {
            Self::Stretch(it) => it.admitted..=it.ended,
            Self::Admission(it) => it.at..=it.at,
            Self::Refusal(it) => it.at..=it.at,
            Self::Record(it) => it.began..=it.began.saturating_add(it.seconds),
        }
    }
}

/// An edge's admission of a party. It is all that is left of a leg whose relays all die.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AdmissionRecord {
    /// The call's identifier, in hexadecimal.
    pub call: String,
    /// When, in seconds since 1970.
    pub at: u64,
    /// Which end.
    pub party: Party,
    /// The hash of its user's name, in hexadecimal, if its credential has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub user: Option<String>,
    /// The edge.
    pub edge: String,
}

impl AdmissionRecord {
    /// That of a `leg`.
    pub fn new(leg: Leg, user: Option<UserId>, edge: String, at: u64) -> Self {
        Self { call: leg.call.to_string(), at, party: leg.party, user: user.map(|it| it.to_string()), edge }
    }

    /// The record of a call of which no more is known.
    fn record(&self) -> CallRecord {
        CallRecord {
            call: self.call.clone(),
            began: self.at,
            seconds: 0,
            is_length_by_dates: false,
            is_complete: false,
            is_hit: false,
            blame: Some(Blame::Unknown),
            deadline: wire::Deadline::USUAL,
            parties: Vec::new(),
        }
    }
}

/// One relay's refusal of a party whose credential is authentic. The party may have been admitted later, or elsewhere.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RefusalRecord {
    /// The call's identifier, in hexadecimal.
    pub call: String,
    /// When, in seconds since 1970.
    pub at: u64,
    /// Which end.
    pub party: Party,
    /// The hash of its user's name, in hexadecimal, if its credential has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub user: Option<String>,
    /// The relay.
    pub edge: String,
    /// See [`Trouble::refusal`].
    pub reason: String,
    /// For `slow`, the age that packets would have been counted as.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub age_ms: Option<u16>,
}

impl RefusalRecord {
    /// That of a `trouble`, if it is a refusal.
    pub fn new(leg: Leg, user: Option<UserId>, trouble: Trouble, edge: String, at: u64) -> Option<Self> {
        Some(Self {
            call: leg.call.to_string(),
            at,
            party: leg.party,
            user: user.map(|it| it.to_string()),
            edge,
            reason: trouble.refusal()?.to_owned(),
            age_ms: if let Trouble::Refused(reason) = trouble { reason.age_ms() } else { None },
        })
    }
}

/// All that is known of one call.
#[derive(Clone, Debug, PartialEq)]
pub struct CallReport {
    /// Its identifier, in hexadecimal.
    pub call: String,
    /// From its first refusal or its admission to its last refusal or its end, in seconds since 1970.
    pub period: RangeInclusive<u64>,
    /// Its record, if it was admitted.
    pub record: Option<CallRecord>,
    /// The admissions that no stretch follows, earliest first.
    pub unlogged: Vec<AdmissionRecord>,
    /// Its refusals, earliest first.
    pub refusals: Vec<RefusalRecord>,
}

impl CallReport {
    /// Whether a `line` is of this call, and not of another that had the same name.
    pub fn covers(&self, line: &Line) -> bool {
        let is_near = |a: &RangeInclusive<u64>, b: &RangeInclusive<u64>| {
            *a.start() <= b.end().saturating_add(ANOTHER_CALL_S)
        };
        line.ids().0 == self.call
            && is_near(&line.period(), &self.period)
            && is_near(&self.period, &line.period())
    }

    fn add(&mut self, line: Line) {
        let (start, end) = line.period().into_inner();
        self.period = start.min(*self.period.start())..=end.max(*self.period.end());
        match line {
            Line::Refusal(refusal) => self.refusals.push(refusal),
            Line::Admission(admission) => {
                let record = self.record.get_or_insert_with(|| admission.record());
                record.is_complete = false;
                record.blame.get_or_insert(Blame::Unknown);
                self.unlogged.push(admission);
            }
            // During an upgrade, a call can be logged in both forms.
            Line::Record(new)
                if self.record.as_ref().is_none_or(|it| it.parties.len() < new.parties.len()) =>
            {
                self.record = Some(*new);
            }
            Line::Record(_) | Line::Stretch(_) => {}
        }
    }
}

/// The report of each call that has a line among these, by identifier and then by time. Repeats make no difference.
pub fn reports(lines: impl IntoIterator<Item = Line>) -> Vec<CallReport> {
    let (mut stretches, mut refusals, mut records) = (Vec::new(), Vec::new(), Vec::new());
    let mut admissions = BTreeSet::new();
    for line in lines {
        match line {
            Line::Stretch(stretch) => stretches.push(stretch),
            Line::Refusal(refusal) => refusals.push(refusal),
            Line::Admission(admission) => _ = admissions.insert(admission),
            Line::Record(_) => records.push(line),
        }
    }
    refusals.sort();
    refusals.dedup();
    let merged =
        merge(stretches.iter().map(Box::as_ref)).into_iter().map(|it| (Line::Record(it.into()), true));
    let mut logged = BTreeMap::<_, Vec<_>>::new();
    for it in &stretches {
        let period = it.admitted.saturating_sub(ANOTHER_CALL_S)..=it.ended.saturating_add(LOGGED_WITHIN_S);
        logged.entry((it.call.clone(), it.party)).or_default().push(period);
    }
    admissions.retain(|it| {
        logged.get(&(it.call.clone(), it.party)).into_iter().flatten().all(|period| !period.contains(&it.at))
    });
    records.extend(admissions.into_iter().map(Line::Admission));
    let others = records.into_iter().chain(refusals.into_iter().map(Line::Refusal)).map(|it| (it, false));
    let mut calls = BTreeMap::<String, Vec<CallReport>>::new();
    for (line, is_new_call) in merged.chain(others) {
        let call = line.ids().0.to_owned();
        let namesakes = calls.entry(call.clone()).or_default();
        let index = namesakes.iter().position(|it| !is_new_call && it.covers(&line)).unwrap_or_else(|| {
            namesakes.push(CallReport {
                call,
                period: line.period(),
                record: None,
                unlogged: Vec::new(),
                refusals: Vec::new(),
            });
            namesakes.len() - 1
        });
        namesakes[index].add(line);
    }
    calls.values_mut().for_each(|namesakes| namesakes.sort_by_key(|it| *it.period.start()));
    calls.into_values().flatten().collect()
}
