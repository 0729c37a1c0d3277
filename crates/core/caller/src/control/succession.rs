//! Which incarnation of this party is the live one.
//!
//! An incarnation sends and takes no message until it has a stream that is later than all before it. It gets one by
//! writing its party's record. Only a fresh start may replace whichever incarnation it finds there: see [`Standing`].

use std::cmp::Ordering;
use std::collections::BTreeMap;

use wire::sightings::{Rival, Sightings};
use wire::{Instant, Span};

use super::fragment::MessageStreamId;
use super::sender::check::LEASE;
use super::slot::{self, Slot};
use super::store_client::record::{Record, Writer};
use super::uptime::Uptime;
use super::{AWAY, former};
use crate::event::EndReason;
use crate::{Checkpoint, Options};

/// How long the write of an incarnation that was killed may still be on its way: a proxy's timeout. To lose the race to
/// such a write must not end the only one that is left.
const WRITE_IN_FLIGHT: Span = Span::from_secs(3);

fn millis(span: Span) -> i64 {
    (span.0 / 1_000).cast_signed()
}

/// An incarnation's right to its party's record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Standing {
    /// It has just started, so any record that it finds is an earlier incarnation's, unless that is known to have started later.
    Fresh,
    /// It has read the record, and is as good as fresh `until` then. It has `known` of streams up to this one.
    Racing { until: Instant, known: Slot },
    /// It was paused or offline before its first record, or is slow to write that. A stream after `known` may be a
    /// later incarnation's, so it does not replace that, and ends for the reason `or_else`.
    Delayed { known: Slot, or_else: EndReason },
    /// The record has named it.
    Recorded,
    /// It has left the call to another incarnation.
    Yielded(EndReason),
}

pub struct Succession {
    standing: Standing,
    /// The marks of the incarnations that have handed the state down, up to our own. None is forgotten, since the
    /// record or the other party may name any of them as the last that they heard of.
    pub lineage: Vec<MessageStreamId>,
    mark: MessageStreamId,
    /// The latest stream that another incarnation is known to have begun.
    pub rival: Slot,
    /// The latest stream that this incarnation has asked for, or 0.
    asked: Slot,
    /// When it first did so.
    asked_at: Instant,
    /// The last slot that the lineage is known to have written, or 0.
    pub inherited: Slot,
    /// While it has written none: the latest stream that is known to have begun before its carried messages were written.
    pub predecessor: Slot,
    /// See [`Checkpoint::written_since`].
    pub written_since: Option<Uptime>,
    /// The device's uptime when this incarnation started.
    uptime: Option<Uptime>,
    /// The latest [`Checkpoint::generation`] that is on disk.
    pub generation: u64,
    /// When this incarnation started, by its own clock and since 1970.
    started: Option<(Instant, Span)>,
    /// The other incarnations that its relays have seen.
    pub sightings: Sightings,
    /// Those of them that are sure to have started before it, and by how many milliseconds at least.
    earlier: BTreeMap<MessageStreamId, i64>,
    /// The writer of a record that it may replace, and until when it waits for the relays to say which of them is the later.
    undated: Option<(MessageStreamId, Instant)>,
    /// A checkpoint names this incarnation, or none is kept. Were it to take over before that, its checkpoints would
    /// look out of date.
    pub is_saved: bool,
    /// The other party has taken this incarnation for the live one.
    pub is_accepted: bool,
    /// The other party has told us the latest stream that it knows.
    pub has_heard: bool,
    /// Until when the other party may still trust receipts of the incarnation that this one has replaced.
    pub rivals_lease: Option<Instant>,
}

impl Succession {
    /// Goes on from `checkpoint`, as the incarnation `mark`.
    pub fn new(now: Instant, checkpoint: &Checkpoint, mark: MessageStreamId, options: &Options) -> Self {
        let Checkpoint { slot: inherited, predecessor, generation, .. } = *checkpoint;
        let (lineage, rival) = ([&checkpoint.lineage[..], &[mark]].concat(), slot::stream_of(inherited));
        Self {
            standing: Standing::Fresh,
            lineage,
            mark,
            rival,
            asked: 0,
            asked_at: now,
            inherited,
            predecessor,
            written_since: if checkpoint.sent.fragments.is_empty() {
                options.uptime
            } else {
                checkpoint.written_since
            },
            uptime: options.uptime,
            generation,
            started: options.unix_time.map(|time| (now, time)),
            sightings: Sightings::default(),
            earlier: BTreeMap::new(),
            undated: None,
            is_saved: !options.durable,
            is_accepted: false,
            has_heard: false,
            rivals_lease: None,
        }
    }

    /// See [`super::store_client::record::Writer::started_ms`].
    pub fn started_ms(&self) -> u64 {
        self.started.map_or(0, |(_, time)| time.0 / 1_000)
    }

    /// What its record says of this incarnation.
    pub fn writer(&self, extra_window: u16) -> Writer {
        let bid_after_ms = self.started.and_then(|(at, _)| millis(self.asked_at - at).try_into().ok());
        let (started_ms, generation) = (self.started_ms(), self.generation);
        Writer { started_ms, generation, extra_window, bid_after_ms, uptime: self.uptime }
    }

    /// Whether the writer of `record` is sure to have asked for its stream before any message that this state carries was
    /// written. The device's uptime shows that, with a relay's word if the writer ran elsewhere. No wall clock counts.
    pub fn precedes_messages(&self, record: &Record) -> bool {
        let Some((since, bid_after_ms)) = self.written_since.zip(record.writer.bid_after_ms) else {
            return false;
        };
        let by_relay = || self.earlier.get(&record.mark)?.checked_sub(self.uptime?.ms_after(since)?);
        let lead_ms = record.writer.uptime.and_then(|it| since.ms_after(it)).or_else(by_relay);
        lead_ms > Some(bid_after_ms.into())
    }

    /// How the start of the incarnation `mark` compares with this one's, if a relay has seen both.
    fn order_by_relays(&self, mark: MessageStreamId) -> Option<Ordering> {
        Some(self.sightings.get(mark)?.started_ms?.cmp(&0))
    }

    /// Handles a relay's word of other incarnations, in answer to an introduction that was sent at this `age`.
    pub fn handle_rivals(&mut self, now: Instant, age: Span, rivals: Vec<Rival>) {
        // The relay may have dated this one's start too late, by at most the round trip.
        let error_ms = self.started.map_or(i64::MAX, |(at, _)| millis(now - (at + age)) + 1);
        for (mark, at) in rivals.iter().filter_map(|it| Some((it.incarnation, it.started_ms?))) {
            if at < -error_ms {
                let by = self.earlier.entry(mark).or_default();
                *by = (-error_ms).saturating_sub(at).max(*by);
            }
        }
        rivals.into_iter().for_each(|it| self.sightings.merge(it));
        self.earlier.retain(|&mark, _| self.sightings.get(mark).is_some());
        let is_later = self.undated.and_then(|it| self.order_by_relays(it.0)) == Some(Ordering::Greater);
        if is_later && !self.was_recorded() && self.yielded().is_none() {
            self.give_way(EndReason::Superseded);
        }
    }

    /// Until when its first write waits for that word.
    pub fn awaits_word(&self, now: Instant) -> Option<Instant> {
        let (mark, until) = self.undated.filter(|_| !self.was_recorded())?;
        (now < until && self.order_by_relays(mark).is_none()).then_some(until)
    }

    /// Whether a relay has seen an incarnation that may have taken over since the record named this one, at `time`.
    pub fn has_rival_since(&self, time: Instant) -> bool {
        let since_ms = self.started.map_or(0, |(at, _)| millis(time - at));
        let in_flight =
            |it: &Rival| if it.started_ms > Some(0) { millis(WRITE_IN_FLIGHT + LEASE) } else { 0 };
        self.sightings.all().iter().any(|it| it.heard_ms.saturating_add(in_flight(it)) > since_ms)
    }

    /// Whether a relay shows that the writer of `record` had been silent for a while when this incarnation started.
    pub fn has_gone(&self, record: &Record) -> bool {
        self.sightings.get(record.mark).is_some_and(|it| it.heard_ms <= -millis(AWAY))
    }

    /// Whether the writer of `record` has the call from an incarnation of this device, which started at `since_ms` by the
    /// device's wall clock. Absent unless a relay has seen that writer.
    pub fn has_moved_since(&self, since_ms: u64, record: &Record) -> Option<bool> {
        let writer = self.sightings.get(record.mark)?;
        let since_ms = -self.started_ms().checked_sub(since_ms)?.cast_signed();
        // That clock may have been put back since, so a writer that is still there keeps the call in any case.
        let is_there = writer.heard_ms > since_ms + millis(LEASE) && !self.has_gone(record);
        Some(is_there || writer.started_ms? >= since_ms)
    }

    /// As [`Self::order_by_relays`], by the wall clocks. A start in the future is from a wrong clock, and must not keep
    /// every later incarnation out.
    fn order_by_clocks(&self, now: Instant, record: &Record) -> Option<Ordering> {
        let ((at, own), theirs) = (self.started?, Span(record.writer.started_ms.saturating_mul(1_000)));
        (Span::ZERO < theirs && theirs <= own + (now - at)).then(|| theirs.cmp(&own))
    }

    pub fn is_resumed(&self) -> bool {
        self.lineage.len() > 1
    }

    /// Whether `stream` is ours, and no later one is known.
    pub fn is_latest(&self, stream: Option<Slot>) -> bool {
        stream.is_some_and(|stream| stream > self.rival) && self.yielded().is_none()
    }

    /// Why this incarnation must end, if it has left the call to another.
    pub fn yielded(&self) -> Option<EndReason> {
        if let Standing::Yielded(reason) = self.standing { Some(reason) } else { None }
    }

    /// Whether the record has named this incarnation, and it has not yielded since.
    pub fn was_recorded(&self) -> bool {
        self.standing == Standing::Recorded
    }

    /// Notes that the record has been read.
    pub fn handle_read(&mut self, now: Instant) {
        if self.standing == Standing::Fresh {
            self.standing = Standing::Racing { until: now + WRITE_IN_FLIGHT, known: self.rival };
        }
    }

    /// Notes that time has passed in which another incarnation may have started.
    pub fn delay(&mut self) {
        // With no word from anyone, it can't tell a later incarnation's record from an earlier one's.
        let or_else = if self.has_heard { EndReason::Superseded } else { EndReason::Lost };
        self.standing = match self.standing {
            Standing::Fresh => Standing::Delayed { known: self.rival.max(self.predecessor), or_else },
            Standing::Racing { known, .. } => Standing::Delayed { known, or_else: EndReason::Superseded },
            standing => standing,
        };
    }

    /// Notes that the record names this incarnation.
    pub fn handle_own_record(&mut self, now: Instant) {
        if self.rival > 0 && !self.was_recorded() {
            self.rivals_lease = Some(now + LEASE);
        }
        if self.yielded().is_none() {
            self.standing = Standing::Recorded;
        }
    }

    /// Handles a `record` that another incarnation wrote, while our stream is `own`.
    pub fn handle_rival_record(
        &mut self,
        now: Instant,
        record: &Record,
        own: Option<Slot>,
        (holds_messages, has_hung_up): (bool, bool),
    ) {
        match &mut self.standing {
            Standing::Racing { until, known } if now < *until => *known = record.stream.max(*known),
            Standing::Racing { .. } => self.delay(),
            _ => {}
        }
        let is_declared_first = own.is_some_and(|own| slot::turn(own) == slot::DECLARED_FIRST);
        self.meet(record.stream, own, self.standing == Standing::Recorded || is_declared_first);
        // Only a later incarnation can know our mark, even if the answer to our own write never came.
        if record.origin == self.mark || record.replaced.contains(&self.mark) {
            self.standing = Standing::Yielded(EndReason::Superseded);
        } else if !self.lineage.contains(&record.mark) {
            let shown = self.order_by_relays(record.mark);
            let is_held_up = self.started.is_some_and(|(at, _)| now > at + LEASE);
            if self.undated.is_none_or(|it| it.0 != record.mark) {
                self.undated = Some((record.mark, if is_held_up { now + LEASE } else { now }));
            }
            // If the order is wrong, no message must come out of order, and no call be hung up.
            let may_go_on = if holds_messages {
                self.earlier.contains_key(&record.mark)
            } else {
                shown.is_some() || !has_hung_up
            };
            self.standing = match (self.standing, shown.or(self.order_by_clocks(now, record))) {
                (Standing::Delayed { .. }, Some(Ordering::Less)) if may_go_on => self.standing,
                (Standing::Delayed { known, or_else }, order) if record.stream > known => {
                    Standing::Yielded(if order == Some(Ordering::Less) { EndReason::Lost } else { or_else })
                }
                (Standing::Recorded | Standing::Yielded(_), _) => self.standing,
                (_, Some(Ordering::Greater)) => Standing::Yielded(EndReason::Superseded),
                _ => self.standing,
            };
        }
    }

    /// Leaves the call to another incarnation, and ends for this `reason`.
    pub fn give_way(&mut self, reason: EndReason) {
        self.standing = Standing::Yielded(reason);
    }

    /// The stream to ask for. Its turn tells the other party whether an earlier incarnation `was_recorded`,
    /// or has left mail without a record.
    ///
    /// It never goes back: the other party may have read an earlier bid, in a record that the store has lost since.
    pub fn bid(&mut self, now: Instant, was_recorded: bool) -> Slot {
        let turn = (slot::turn(self.rival) + 1).max(slot::FOUND_FIRST + u64::from(was_recorded));
        let stream = slot::stream(turn, self.mark);
        if stream > self.asked {
            (self.asked, self.asked_at) = (stream, now);
        }
        self.asked
    }

    /// Whether the state was handed down by the last incarnation that had a stream. A lineage that never had one is as
    /// new as a party without state, unless it `carries` messages over: a stream that it had not heard of may be later than those.
    pub fn is_successor(&self, carries: bool) -> bool {
        let is_new = self.inherited == 0 && (!carries || self.rival <= self.predecessor);
        is_new || self.lineage.iter().any(|&mark| slot::is_mark(slot::writer(self.rival), mark))
    }

    /// Whether `record` was written from a later version of the same state, or from one that was found to be old, or
    /// from another that has replaced it. A mailbox that has lost disks gives out turns again, so if this state `carries`
    /// messages over, any other state's record may be later than they are.
    pub fn is_outdated_by(&self, record: &Record, carries: bool) -> bool {
        record.origin == self.lineage[0] && (record.is_stale || !self.lineage.contains(&record.mark))
            || record.replaced.contains(&self.lineage[0])
            || carries && self.inherited > 0 && !self.lineage.contains(&record.mark)
    }

    /// Whether the writer of `record` has handed this state down, and had saved no later one by then.
    pub fn has_latest_state_of(&self, record: &Record) -> bool {
        self.lineage.contains(&record.mark) && record.writer.generation <= self.generation
    }

    /// Whether a fragment in the slot `at` shows that the state is old. None leaves before it is saved.
    pub fn has_forgotten(&self, at: Slot) -> bool {
        !former::contains(at) && at > self.inherited && slot::stream_of(at) == slot::stream_of(self.inherited)
    }

    /// Handles the other party's word that `latest` is the latest stream, while ours is `own`.
    pub fn handle_word(&mut self, latest: Slot, own: Option<Slot>) {
        self.has_heard = true;
        // A stream that we have not asked for is not ours, even if it has our mark.
        let is_ours = slot::writer(latest) == self.mark && latest <= self.asked.max(own.unwrap_or(0));
        if former::contains(latest) || is_ours {
            self.is_accepted |= Some(latest) == own;
        } else {
            self.meet(latest, own, self.is_accepted);
        }
    }

    /// Handles the `stream` of another incarnation. If it is later than ours, it supersedes us only if it is known to
    /// have `come_after` us. Otherwise we ask for a later one still, and the record will show who is right.
    pub fn meet(&mut self, stream: Slot, own: Option<Slot>, came_after: bool) {
        self.rival = self.rival.max(stream.min(slot::LAST));
        if came_after && own.is_some_and(|own| stream > own) {
            self.standing = Standing::Yielded(EndReason::Superseded);
        }
    }
}
