//! What one fault did to one call that it hit, apart from any other faults that hit that call.

use super::call::{Examination, Flow};
use super::faults::Faults;
use super::stream::{AUDIBLE_GAP, is_too_lossy, is_too_slow};
use super::time::{LIFETIME, Periods, Time, millis};
use crate::{Harm, HitVerdict, Stream, Target};

/// Judges gaps in the window of fault `index`, and loss and delay over the whole call. The windows of the call's other
/// faults count as its quiet time did, so that the harm of several is not added up.
pub fn verdict(call: &Examination, faults: &Faults, index: usize) -> HitVerdict {
    let (strike, terms) = (&faults.strikes[index], &call.terms);
    let sending = |fault: usize| faults.strikes[fault].window.widened(LIFETIME, -LIFETIME);
    let (own, all) =
        (sending(index), Periods::from_iter(faults.hitting(call.story.call.number).map(sending)));
    let outside = |covered: Time| (terms.lifetime.len() - covered).max(1) as f64;
    let stretch = outside(own.overlap(terms.lifetime)) / outside(all.overlap(terms.lifetime));
    let weight = |sent: Time| match (own.contains(sent), all.contains(sent)) {
        (true, _) => 1.0,
        (false, true) => 0.0,
        (false, false) => stretch,
    };
    // A short quiet time is a poor sample, so it never makes for more than the whole call had.
    let weigh = |moments: &mut dyn Iterator<Item = Time>| {
        let (sum, count) = moments.fold((0.0, 0.0), |(sum, count), sent| (sum + weight(sent), count + 1.0));
        f64::min(sum, count)
    };
    let harms_of = |Flow { stream, trace, findings, .. }: &Flow| {
        let lost = weigh(&mut findings.lost.iter().copied());
        let withheld = weigh(&mut trace.withheld_packets(terms));
        let slow = trace.fates.iter().filter(|it| it.in_time() >= Some(call.slow()));
        let slow = weigh(&mut slow.filter(|it| terms.counts(it)).map(|it| it.sent));
        let is_lossy = is_too_lossy(lost - withheld, findings.owed);
        let found = [
            (Harm::Gap, findings.longest_gap(Some(strike.window)).is_some_and(|it| it.len() >= AUDIBLE_GAP)),
            (Harm::Loss, is_lossy),
            (Harm::Withheld, !is_lossy && is_too_lossy(lost, findings.owed)),
            (Harm::Slow, is_too_slow(slow, findings.delivered)),
        ];
        found.map(|(harm, is_found)| is_found.then_some((*stream, harm)))
    };
    let mut harms: Vec<_> = call.flows.iter().flat_map(harms_of).flatten().collect();
    harms.sort_by_key(|&(stream, harm)| (stream as u8, harm as u8));
    harms.dedup();
    let is_usable = harms.is_empty() && call.story.dropped().is_none();
    let mut edges = call.story.sides.iter().filter_map(|side| side.route_at(strike.in_force.start)?.edge);
    HitVerdict {
        fault: index,
        is_at_edge: edges.any(|edge| strike.struck.target == Target::Relay(edge)),
        is_usable,
        harms,
        gap_ms: millis(call.longest_gap(None, Some(strike.window))),
        audio_gap_ms: millis(call.longest_gap(Some(Stream::Audio), Some(strike.window))),
        case: (!is_usable).then(|| Box::new(call.case(Some(strike.window)))),
    }
}
