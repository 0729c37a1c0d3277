//! The summary of a measured call, which is all that is kept once its packets have been examined.

use super::call::Examination;
use super::census::Head;
use super::control::Messages;
use super::queues::Place;
use super::stats::{Histogram, Weight};
use super::stream::{Gap, completed};
use super::time::{MS, Period, RECOVERY, Time, millis};
use super::timeline::TimeSeries;
use super::{Setting, blame, edges, hit};
use crate::{CallVerdict, Case, HitVerdict, Stream};

/// Delays in the report are to a tenth of a millisecond.
pub type Delays = Histogram<{ MS / 10 }>;

pub struct Outcome<'a> {
    pub head: &'a Head<'a>,
    /// The call's quality over its whole lifetime, unless it was never admitted or is wholly left out.
    pub whole: Option<Experience>,
    /// Its quality in each fault's window, if the fault hit it or it was up then.
    pub windows: Vec<Option<Experience>>,
    /// What each fault that hit it did, apart from the others.
    hits: Vec<HitVerdict>,
    /// Its worst stream, if it was unusable.
    case: Option<Box<Case>>,
    pub stretch: Option<Time>,
    pub counts: Counts,
    pub messages: Messages,
    pub needless_edge_changes: u64,
    pub offline: Time,
    pub no_path: Time,
    /// A gap that breaks the promise of recovery.
    pub unrecovered: Option<Gap>,
    /// A time in which too little audio arrived to keep that promise.
    pub trickle: Option<Gap>,
    /// What made it unusable, apart from the faults that hit it.
    pub crowded_out: Option<(Culprit, Box<Case>)>,
    /// Whether its audio was usable over its whole lifetime.
    pub audio_usable: bool,
}

/// What broke the promise of admission for a call.
#[derive(Clone, Copy)]
pub enum Culprit {
    /// An overfilled queue of the network.
    Queue(Place),
    /// Relays dropped, held up or slowed its media themselves.
    Relays,
}

/// A call's quality over some period.
#[derive(Clone, Copy)]
pub struct Experience {
    pub hit: bool,
    pub usable: bool,
    pub gap: Time,
    pub audio_gap: Time,
    pub lost: u64,
}

/// A call's packet and byte counts.
#[derive(Default)]
pub struct Counts {
    pub sent: u64,
    pub delivered: u64,
    pub left_out: u64,
    pub late_dropped: u64,
    pub webrtc_repeats: u64,
    pub duplicates: u64,
    pub foreign: u64,
    pub corrupt: u64,
    pub late: u64,
    pub bytes_delivered: u64,
    pub lost_on_uplinks: u64,
    /// For each sender, all its packets of audio and those that were delivered.
    pub audio_sent: [u64; 2],
    pub audio_delivered: [u64; 2],
    /// What its video would have been at the senders' full rate.
    pub video_bytes: u64,
    /// The bytes of its complete frames.
    pub frame_bytes: u64,
    /// Each payload's size, times the links of the path that its sender had been told.
    pub byte_links: u64,
}

/// What is summed over packets, and so can't wait until all calls have been examined.
pub struct Tally {
    /// For each group.
    pub delays: Vec<Delays>,
    pub time_series: TimeSeries,
}

impl Tally {
    pub fn new(setting: &Setting) -> Self {
        Self {
            delays: vec![Delays::default(); setting.scenario.groups.len()],
            time_series: TimeSeries::new(setting.curtain),
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.delays.iter_mut().zip(&other.delays).for_each(|(mine, theirs)| mine.merge(theirs));
        self.time_series.merge(&other.time_series);
    }
}

impl<'a> Outcome<'a> {
    pub fn of(head: &'a Head, setting: &Setting, tally: &mut Tally) -> Self {
        let mut call = Examination::new(head, setting);
        let lifetime = call.terms.lifetime;
        let hitting = setting.faults.hitting(head.call.number);
        let was_hit = hitting.clone().next().is_some();
        let excused = hitting.clone().filter_map(|fault| setting.faults.strikes[fault].excuses()).collect();
        let windows = setting.faults.strikes.iter().enumerate().map(|(index, strike)| {
            let hit = hitting.clone().any(|fault| fault == index);
            let counts = call.terms.judges(if hit { lifetime } else { strike.window });
            counts.then(|| experience(&call, hit, Some(strike.window)))
        });
        let hits = hitting.clone().filter(|_| call.terms.judges(lifetime));
        let (counts, median) = count(&call, head.weight, tally);
        let mut outcome = Self {
            head,
            whole: call.terms.judges(lifetime).then(|| experience(&call, was_hit, None)),
            windows: windows.collect(),
            hits: hits.map(|fault| hit::verdict(&call, &setting.faults, fault)).collect(),
            stretch: median.map(|median| median - call.terms.best),
            counts,
            messages: Messages::of(&call.story, setting.mail),
            needless_edge_changes: edges::needless_changes(&call, &setting.faults),
            offline: call.offline.overlap(lifetime),
            no_path: call.no_path.overlap(lifetime),
            unrecovered: call.unexcused_gap(RECOVERY),
            trickle: call.unexcused_trickle(RECOVERY),
            audio_usable: call.is_audio_usable(),
            crowded_out: None,
            case: None,
        };
        // The figures above are what the parties heard. The promises are only about what the relays did.
        let is_usable = call.is_usable(None);
        outcome.case = (!is_usable && outcome.whole.is_some()).then(|| Box::new(call.case(None)));
        if !is_usable || outcome.trickle.is_some() {
            call.leave_out_last_miles();
            // The library repairs its last miles, and so must recover in spite of them.
            if call.is_webrtc {
                outcome.unrecovered = outcome.unrecovered.and(call.unexcused_gap(RECOVERY));
                outcome.trickle = outcome.trickle.and(call.unexcused_trickle(RECOVERY));
            }
        }
        if !is_usable {
            outcome.crowded_out = culprit(&call.leaving_out(excused), setting);
        }
        outcome
    }

    /// Its line in `verdicts.jsonl`, unless it was never admitted or is wholly left out.
    pub fn verdict(&self, scenario: &scenario::Scenario) -> Option<CallVerdict> {
        let (call, whole, lifetime) = (self.head.call, self.whole?, self.head.lifetime?);
        Some(CallVerdict {
            call: call.number,
            group: scenario.groups[call.group].name.clone(),
            video: call.video,
            from_ms: millis(lifetime.start),
            until_ms: millis(lifetime.end),
            setup_ms: millis(lifetime.start - self.head.joined),
            is_hit: whole.hit,
            is_usable: whole.usable,
            gap_ms: millis(whole.gap),
            lost: whole.lost,
            hits: self.hits.clone(),
            reroutes_ms: self.head.reroutes.iter().flatten().copied().map(millis).collect(),
            case: self.case.clone(),
        })
    }

    /// Over its whole lifetime, or in one fault's window.
    pub fn during(&self, fault: Option<usize>) -> Option<Experience> {
        fault.map_or(self.whole, |fault| self.windows[fault])
    }
}

fn culprit(call: &Examination, setting: &Setting) -> Option<(Culprit, Box<Case>)> {
    let relays =
        || (setting.can_blame_relays && blame::spoiled_by_relays(call, setting)).then_some(Culprit::Relays);
    Some((call.spoiled_by_overfilling().map(Culprit::Queue).or_else(relays)?, Box::new(call.case(None))))
}

fn experience(call: &Examination, hit: bool, window: Option<Period>) -> Experience {
    let lost = call.flows.iter().map(|flow| flow.findings.lost_in(window.unwrap_or(call.terms.lifetime)));
    Experience {
        hit,
        usable: call.is_usable(window),
        gap: call.longest_gap(None, window),
        audio_gap: call.longest_gap(Some(Stream::Audio), window),
        lost: lost.sum::<usize>() as u64,
    }
}

/// Counts the call's packets, adds them to `tally`, and finds their median delay.
fn count(call: &Examination, weight: Weight, tally: &mut Tally) -> (Counts, Option<Time>) {
    let (mut counts, mut delays) = (Counts::default(), Vec::new());
    for side in &call.story.sides {
        counts.late_dropped += side.late_dropped;
        counts.webrtc_repeats += side.webrtc_repeats;
        counts.foreign += side.foreign;
        counts.lost_on_uplinks += side.lost_on_uplink;
        counts.corrupt += side.corrupt;
    }
    for flow in &call.flows {
        counts.duplicates += flow.trace.duplicates;
        counts.late += flow.trace.late;
        counts.foreign += flow.trace.unsent;
        flow.findings.gaps.iter().for_each(|gap| tally.time_series.gap(gap));
        if flow.stream == Stream::Video {
            for frame in flow.trace.frames().filter(|frame| call.terms.counts(&frame[0])) {
                let bytes: u64 = frame.iter().map(|fate| u64::from(fate.size)).sum();
                counts.video_bytes += bytes;
                counts.frame_bytes += completed(frame).map_or(0, |_| bytes);
            }
        } else {
            let fates = &flow.trace.fates;
            counts.audio_sent[flow.sender as usize] += fates.len() as u64;
            counts.audio_delivered[flow.sender as usize] +=
                fates.chunks(1).filter_map(completed).count() as u64;
        }
        let withheld = flow.trace.withheld.iter().filter(|&&(at, _)| call.terms.counts_at(at));
        counts.video_bytes += withheld.map(|&(_, bytes)| u64::from(bytes)).sum::<u64>();
        counts.sent += flow.trace.withheld_packets(&call.terms).count() as u64;
        let sender = &call.story.sides[flow.sender as usize];
        for fate in &flow.trace.fates {
            let links = sender.route_at(fate.sent).map_or(0, |route| route.path.len() as u64 - 1);
            counts.byte_links += u64::from(fate.size) * links;
            counts.bytes_delivered += fate.delay.map_or(0, |_| fate.size.into());
            if !call.terms.counts(fate) {
                counts.left_out += 1;
                continue;
            }
            counts.sent += 1;
            tally.time_series.packet(fate, weight);
            if let Some(delay) = fate.delay {
                tally.delays[call.story.call.group].add(delay, weight);
                delays.push(delay);
            }
        }
    }
    counts.delivered = delays.len() as u64;
    let middle = delays.len().checked_sub(1).map(|last| last / 2);
    (counts, middle.map(|middle| *delays.select_nth_unstable(middle).1))
}
