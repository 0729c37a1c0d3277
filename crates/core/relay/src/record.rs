//! A call's record: how each party's media fared, and what was to blame if it was unusable.
//!
//! Each direction is measured at three points. Harm that is first seen at the sender's edge was done by its last mile,
//! at the receiver's edge by the overlay, and at the receiver by that party's last mile.

use serde::{Deserialize, Serialize};
use wire::access::Epoch;
use wire::reception::Reception;
use wire::{Address, CallId, Directory, Instant, Leg, Party, STALL, Span, mix};

use crate::edge::History;
use crate::signal::Signal;
use crate::{Ending, Relay};

/// The role of a site's keeper of the record of `call`. With the call's own hash, that would be its first edge.
pub(crate) fn keeper_role(call: CallId) -> u64 {
    mix(call.0, 1)
}

impl Relay {
    /// Sends `report` to its keeper if this relay only stood in for that, and says whether it did.
    pub fn return_report(&mut self, now: Instant, report: LegReport) -> bool {
        let (me, neighbours) = (self.parts.view.me, &self.parts.neighbours);
        let keeper = neighbours.holder(now, keeper_role(report.call()));
        let is_back = keeper != me && !neighbours.is_leaving(now, me);
        if is_back {
            self.parts.out.signal(me.site, Address::Relay(keeper.index), Signal::LegEnded(report.into()));
            self.handle_signals(now);
        }
        is_back
    }
}

/// One party's half of a record, which its last edge sends to the record's keepers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LegReport {
    pub(crate) leg: Leg,
    pub(crate) epoch: Epoch,
    /// The other party's, as far as this edge knew.
    pub(crate) peer_epoch: Option<Epoch>,
    pub(crate) ending: Ending,
    pub(crate) ended: u64,
    pub(crate) history: History,
    pub(crate) at_party: Option<Reception>,
    /// Another keeper logs and counts the call.
    pub(crate) is_spare: bool,
    /// When the other party or its edge was last heard, in seconds since 1970, or 0.
    #[serde(default)]
    pub(crate) peer_heard: u64,
    /// Both WebRTC parties fell silent together, and the edge has been in touch with both their sites since. So the call
    /// is over, even if the other edge never says so.
    #[serde(default)]
    pub(crate) is_deserted: bool,
    /// It is a TURN call's, whose name the next call between the same two allocations has too.
    #[serde(default)]
    pub(crate) is_turn: bool,
}

impl LegReport {
    /// The call.
    pub fn call(&self) -> CallId {
        self.leg.call
    }

    /// Whether another keeper logs and counts the call.
    pub fn is_spare(&self) -> bool {
        self.is_spare
    }

    /// When its party left, in seconds since 1970.
    pub fn ended(&self) -> u64 {
        self.ended
    }

    /// The longest for which its party may have sent nothing, at that second since 1970.
    fn idle_at(&self, time: u64) -> Span {
        let idle = u64::from(self.history.from_party.0.final_silence_ms);
        let ms = |seconds: u64| seconds.min(u32::MAX.into()) * 1_000;
        Span::from_millis((idle + ms(time) + 1_000).saturating_sub(ms(self.ended)))
    }
}

/// The reports that a keeper has of one call.
#[derive(Debug, Default)]
pub struct Reports {
    parties: [Option<LegReport>; 2],
    /// The longest for which each party was silent at a sound edge, which gave it up, before it came back.
    absences: [Span; 2],
    is_counted: bool,
    /// Its half was passed on to the keeper that this relay stood in for.
    is_returned: bool,
}

impl Reports {
    /// Adds a report, and says whether it is news. An edge that was cut off may take its party for vanished when it has
    /// only moved, so such a report yields to a later one.
    pub fn add(&mut self, report: LegReport) -> bool {
        let known = &mut self.parties[report.leg.party as usize];
        let is_news = known.as_ref().is_none_or(|known| {
            let has_moved = known.epoch != report.epoch && !report.epoch.is_before(known.epoch);
            // A WebRTC party that is admitted again starts its moves afresh.
            let is_back = report.history.began >= known.ended && report.ended > known.ended;
            known.ending == Ending::Vanished && (has_moved || is_back)
        });
        if is_news {
            if let Some(known) =
                known.as_ref().filter(|it| it.history.has_lost_edge >= report.history.has_lost_edge)
            {
                let absence = &mut self.absences[report.leg.party as usize];
                *absence = known.history.from_party.0.final_silence().max(*absence);
            }
            *known = Some(report);
        }
        is_news
    }

    /// Whether a `report` is of a later call with the same name.
    pub fn is_followed_by(&self, report: &LegReport) -> bool {
        let is_over = |known: &LegReport| {
            known.ended <= report.history.began
                && known.epoch != report.epoch
                && Some(known.epoch) != report.peer_epoch
        };
        report.is_turn && self.all().any(is_over)
    }

    /// The report, if there is only one.
    pub fn half(&self) -> Option<&LegReport> {
        self.parties[0].as_ref().xor(self.parties[1].as_ref())
    }

    /// That report, if it has been neither counted nor passed on.
    pub fn open_half(&self) -> Option<&LegReport> {
        self.half().filter(|_| !self.is_counted && !self.is_returned)
    }

    /// Every report.
    pub fn all(&self) -> impl Iterator<Item = &LegReport> {
        self.parties.iter().flatten()
    }

    /// Leaves the call to the keeper that was sent its half, unless the other half comes here too: that keeper is gone again.
    pub fn note_returned(&mut self) {
        self.is_returned = true;
    }

    /// Whether it is settled which keeper counts the call.
    pub fn is_counted(&self) -> bool {
        self.is_counted
    }

    /// Notes that an earlier run of this keeper has settled who counts the call.
    pub fn leave_count(&mut self) {
        self.is_counted = true;
    }

    /// Whether both parties have reported, and neither is known to have gone on afterwards.
    pub fn is_complete(&self) -> bool {
        let [Some(a), Some(b)] = &self.parties else { return false };
        let went_on = |one: &LegReport, other: &LegReport| {
            // Two incarnations have no order, so only the time shows which was the later.
            let is_back = |it: Epoch| it.incarnation != one.epoch.incarnation && other.peer_heard > one.ended;
            one.ending == Ending::Vanished
                && other.peer_epoch.is_some_and(|later| one.epoch.is_before(later) || is_back(later))
        };
        !went_on(a, b) && !went_on(b, a)
    }

    /// Whether this keeper is the one to log and count the call, and the call is known to be over. The edges may have
    /// chosen differently, so party A's decides. That is settled once, though later reports may mend the record: a spare
    /// that was told that another keeper counts the call never counts it.
    pub fn take_count(&mut self) -> bool {
        if self.is_returned && self.half().is_some() {
            return false;
        }
        let reports = || self.parties.iter().flatten();
        // A half that can be counted alone has reached the first keeper, whatever the other edge could reach.
        let is_first = reports().min_by_key(|it| !it.is_deserted).is_some_and(|it| !it.is_spare);
        let is_over = self.is_complete()
            || self.half().is_some_and(|it| it.is_deserted)
            || reports().any(|it| it.ending != Ending::Vanished);
        is_over && !std::mem::replace(&mut self.is_counted, true) && is_first
    }

    /// The record that they make.
    pub fn record(&self, call: CallId, directory: &Directory) -> CallRecord {
        let ([a, b], reports) =
            (self.parties.each_ref().map(Option::as_ref), || self.parties.iter().flatten());
        let parties = [(a, b), (b, a)].map(|(own, other)| {
            let absence = self.absences[own?.leg.party.other() as usize];
            Some(PartyRecord::new(own?, other, absence, directory))
        });
        let parties: Vec<_> = parties.into_iter().flatten().collect();
        // A party that joins again without its state is admitted anew.
        let began = reports().map(|it| it.history.began).min().unwrap_or_default();
        let was_silenced = |(report, party): (&LegReport, &PartyRecord)| {
            report.history.for_party.0.final_silence() >= STALL && party.blame == Some(Blame::Overlay)
        };
        CallRecord {
            call: call.to_string(),
            began,
            seconds: reports().map(|it| it.ended).min().unwrap_or_default().saturating_sub(began),
            is_hit: reports().any(|it| it.history.is_hit) || reports().zip(&parties).any(was_silenced),
            blame: parties.iter().filter_map(|party| party.blame).min(),
            parties,
        }
    }
}

/// How a call went.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CallRecord {
    /// The call's identifier, in hexadecimal.
    pub call: String,
    /// When it was admitted, in seconds since 1970.
    pub began: u64,
    /// How long it lasted.
    pub seconds: u64,
    /// Whether a failure in the overlay touched it.
    pub is_hit: bool,
    /// What made it unusable, if it was. If both directions were, the overlay's fault is named first.
    pub blame: Option<Blame>,
    /// Both parties, or one if the other's edge has not reported.
    pub parties: Vec<PartyRecord>,
}

/// Where one party was, and what it received.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartyRecord {
    /// Which end.
    pub party: Party,
    /// How it left.
    pub ending: Ending,
    /// Its first edge and path, and its latest few.
    pub placements: Vec<Placement>,
    /// How often it changed either.
    pub moves: u32,
    /// The other party's media as it reached that party's own edge.
    pub at_far_edge: Option<Reception>,
    /// As it reached this party's edge.
    pub at_edge: Reception,
    /// As it reached this party, unless that is a WebRTC client, which does not say.
    pub at_party: Option<Reception>,
    /// What made that media unusable, if it was.
    pub blame: Option<Blame>,
}

impl PartyRecord {
    fn new(own: &LegReport, other: Option<&LegReport>, others_absence: Span, directory: &Directory) -> Self {
        let history = &own.history;
        let placements = history.moves.iter().map(|it| Placement {
            after_s: it.after_s,
            cause: it.cause,
            edge: directory.relay_name(it.edge),
            path: it.path.sites().iter().map(|&site| directory.site_name(site).to_owned()).collect(),
        });
        let (mut at_far_edge, mut at_edge) = (other.map(|it| it.history.from_party.0), history.for_party.0);
        // No meter at the sender's edge saw both ends of its absence, and that edge saw only the beginning.
        let gap = Span::from_millis(at_edge.audio.worst_gap_ms.into());
        if others_absence > Span::ZERO && gap + STALL >= others_absence {
            at_far_edge.iter_mut().for_each(|it| it.audio.note_gap(gap));
        }
        // What the party missed at the end is no gap at its edge if the sender had paused, or had left.
        let silence = at_edge.final_silence();
        if silence > other.map_or(Span::ZERO, |other| other.idle_at(own.ended)) {
            at_edge.audio.note_gap(silence);
        } else if other.is_some_and(|it| it.ending == Ending::Vanished) {
            at_far_edge.iter_mut().chain([&mut at_edge]).for_each(|it| it.audio.note_gap(silence));
        }
        let blame = blame(own, at_far_edge.unwrap_or_default(), at_edge);
        // Without the sender's half, only a failure tells the overlay's harm from that of the sender's last mile.
        let is_guess = other.is_none() && !history.is_hit && silence < STALL && blame == Some(Blame::Overlay);
        Self {
            party: own.leg.party,
            ending: own.ending,
            placements: placements.collect(),
            moves: history.move_count,
            at_far_edge,
            at_edge,
            at_party: own.at_party,
            blame: if is_guess { Some(Blame::Unknown) } else { blame },
        }
    }
}

/// How many packets of audio an edge may have sent since its party last counted: those of a second.
const UNDER_WAY: u64 = 50;

/// How many packets of audio a meter has accounted for.
fn packets(reception: Reception) -> u64 {
    u64::from(reception.audio.received) + u64::from(reception.audio.lost)
}

/// The stretch of the way that added the most harm, if what the `receiver` got was unusable.
fn blame(receiver: &LegReport, at_far_edge: Reception, at_edge: Reception) -> Option<Blame> {
    let (party, history) = (receiver.leg.party, &receiver.history);
    let mut in_all = receiver.at_party.unwrap_or(history.for_party.0).harm();
    // A party that has restarted knows nothing of what it missed before.
    if receiver.at_party.is_some_and(|it| packets(it) + UNDER_WAY < packets(history.for_party.0)) {
        in_all = in_all.max(history.for_party.0.harm());
    }
    // No edge sees the silence between a failed edge and its successor, so the last mile is not blamed for that.
    let at_edge = if history.has_lost_edge { in_all } else { at_edge.harm().min(in_all) };
    let at_far_edge = at_far_edge.harm().min(at_edge);
    let added = [
        (at_far_edge, Blame::LastMile(party.other())),
        (in_all - at_edge, Blame::LastMile(party)),
        (at_edge - at_far_edge, Blame::Overlay),
    ];
    added.into_iter().max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, blame)| blame).filter(|_| in_all >= 1.0)
}

/// What made media unusable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Blame {
    /// A relay or a link.
    Overlay,
    /// This party's own network or device.
    LastMile(Party),
    /// The overlay or the sender's last mile. The sender's edge has not reported.
    Unknown,
}

/// An edge and a path that a party had.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Placement {
    /// From how long after its admission.
    pub after_s: u64,
    /// Why it took them.
    pub cause: Cause,
    /// The edge.
    pub edge: String,
    /// The sites that its media crossed.
    pub path: Vec<String>,
}

/// Why a party took an edge or a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Cause {
    /// The call began.
    Admitted,
    /// Its edge, or its site, failed.
    EdgeFailed,
    /// Its edge was draining or busy, or a better one came back.
    EdgeChanged,
    /// Its path failed, or was congested.
    PathFailed,
    /// There was a better path, or one of the parties had changed site.
    PathChanged,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives `keeper` the report of a party that vanished after so many moves, and says whether it counts the call.
    fn counts(keeper: &mut Reports, party: Party, moves: u32, is_spare: bool) -> bool {
        keeper.add(report(party, moves, is_spare)) && keeper.is_complete() && keeper.take_count()
    }

    fn report(party: Party, moves: u32, is_spare: bool) -> LegReport {
        LegReport {
            leg: Leg { call: CallId(1), party },
            epoch: Epoch { incarnation: 1, moves },
            peer_epoch: None,
            ending: Ending::Vanished,
            ended: 0,
            history: History::default(),
            at_party: None,
            is_spare,
            peer_heard: 0,
            is_deserted: false,
            is_turn: false,
        }
    }

    /// Party A's edge was cut off from the first keeper, and took the spare for that.
    #[test]
    fn a_spare_leaves_a_deserted_call_to_the_first_keeper() {
        let counted = [false, true].map(|is_spare| {
            let mut keeper = Reports::default();
            keeper.add(LegReport { is_deserted: true, ..report(Party::B, 0, is_spare) });
            if is_spare {
                keeper.add(report(Party::A, 0, false));
            }
            keeper.take_count()
        });
        assert_eq!(counted, [true, false]);
    }

    #[test]
    fn a_call_whose_edges_keep_losing_its_parties_is_counted_once() {
        let (mut keeper, story) =
            (Reports::default(), [(Party::A, 0), (Party::B, 0), (Party::A, 1), (Party::B, 1)]);
        let counted = story.map(|(party, moves)| counts(&mut keeper, party, moves, false));
        assert_eq!(counted, [false, true, false, false]);
    }

    #[test]
    fn a_stand_in_that_has_returned_a_half_counts_the_call_only_if_the_other_half_comes_to_it_too() {
        let mut keeper = Reports::default();
        assert!(!counts(&mut keeper, Party::A, 0, false));
        keeper.note_returned();
        keeper.parties.iter_mut().flatten().for_each(|half| half.ending = Ending::HungUp);
        assert!(keeper.open_half().is_none() && !keeper.take_count());
        assert!(counts(&mut keeper, Party::B, 0, false));
    }

    /// Party A's second edge can't reach the first keeper's site, and so takes the spare for the first.
    #[test]
    fn a_call_is_counted_once_though_each_keeper_was_once_the_first() {
        let mut keepers = [Reports::default(), Reports::default()];
        let story = [
            (0, Party::A, 0, false),
            (1, Party::A, 0, true),
            (0, Party::B, 0, false),
            (1, Party::B, 0, true),
            (1, Party::A, 1, false),
        ];
        let counted = story
            .map(|(keeper, party, moves, is_spare)| counts(&mut keepers[keeper], party, moves, is_spare));
        assert_eq!(counted.iter().filter(|&&it| it).count(), 1, "each call is counted once");
    }

    /// The same, but a cut has kept A's first edge from the spare. To that keeper it looks as if the first were dead.
    #[test]
    #[should_panic(expected = "each call is counted once")]
    fn known_issue_a_call_is_counted_by_both_keepers_across_a_cut() {
        let mut keepers = [Reports::default(), Reports::default()];
        let story = [
            (0, Party::A, 0, false),
            (0, Party::B, 0, false),
            (1, Party::B, 0, true),
            (1, Party::A, 1, false),
        ];
        let counted = story
            .map(|(keeper, party, moves, is_spare)| counts(&mut keepers[keeper], party, moves, is_spare));
        assert_eq!(counted.iter().filter(|&&it| it).count(), 1, "each call is counted once");
    }
}
