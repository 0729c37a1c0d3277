//! A holder's term: its records, its choice of an heir, and when a write counts as saved.

use std::collections::{BTreeMap, VecDeque};

use wire::{Deadline, Instant, RelayId, Span};

use crate::heir::{Heir, Origin};
use crate::message::{Appointment, Standing};
use crate::siblings::{Heard, Siblings};
use crate::stream::{Records, Sender, Stored};
use crate::{Context, GRACE, Key, LEASE, Shard, Write};

/// A better relay becomes the heir, and gets the address back, once it has been fit for this long.
const SETTLED: Span = Span::from_secs(10);

/// By then the shards have named a new heir as their calls' standby, to which gateways turn the packets that miss the holder.
const ANNOUNCED: Span = Span::from_secs(2);

/// An heir is dismissed if it takes this long to acknowledge a write.
const SLOWEST: Span = Span::from_secs(1);

/// The least time between two appointments, each of which copies every record.
const BETWEEN_HEIRS: Span = Span::from_millis(100);

pub struct Holder {
    pub term: u64,
    began: Instant,
    /// Where its first records came from, if it had any.
    origin: Option<Origin>,
    /// No other relay has had the lease since then.
    pub from: Option<Instant>,
    pub records: Records,
    pub heir: Option<Appointee>,
    next_appointment: Instant,
    /// The writes that are not saved yet, oldest first.
    unsaved: VecDeque<Unsaved>,
    /// Another relay has a later term. This one ends at its lease's horizon.
    pub is_superseded: bool,
}

struct Unsaved {
    shard: Shard,
    mark: u64,
    at: Instant,
    /// Where it ends in the heir's stream.
    offset: u64,
    /// The record that it has made, if there was none.
    made: Option<Key>,
}

/// The heir, as its holder knows it.
pub struct Appointee {
    pub relay: RelayId,
    run: u64,
    appointed: Instant,
    /// The latest term that it had held when it was appointed.
    held: u64,
    pub stream: Sender,
    /// Where the stream ended when it had all the records.
    filled_at: Option<u64>,
    /// See [`Appointment::continues`].
    continues: Option<u64>,
    /// It has accepted the appointment. Before that it would drop the records.
    pub has_answered: bool,
    is_ready: bool,
    /// When it was first told that it is the heir no longer.
    dismissed: Option<Instant>,
}

impl Holder {
    pub fn new(now: Instant, term: u64, origin: Option<Origin>, records: Records) -> Self {
        let (from, heir, unsaved) = (None, None, VecDeque::new());
        Self {
            term,
            began: now,
            origin,
            from,
            records,
            heir,
            next_appointment: now,
            unsaved,
            is_superseded: false,
        }
    }

    /// It has the lease `from` then. If it `has_claimed` the address back, a relay with other records may have had it meanwhile.
    pub fn on_leased(&mut self, from: Instant, has_claimed: bool) {
        if self.from.is_none() || has_claimed {
            self.from = Some(from);
        }
    }

    /// When its lease began, or the earliest that it can.
    pub fn leased_from(&self) -> Instant {
        self.from.unwrap_or(self.began + LEASE)
    }

    pub fn trusts_floors(&self) -> bool {
        self.origin.is_some_and(|it| self.leased_from() <= it.floors_until)
    }

    /// Whether it is taking over from the term that a sibling reports, whose lease has yet to run out.
    pub fn is_succeeding(&self, now: Instant, relay: RelayId, heard: &Heard) -> bool {
        let origin = self.origin.filter(|it| now < it.whole_until);
        origin.is_some_and(|it| (it.holder, it.run, it.term) == (relay, heard.run, heard.report.held))
    }

    pub fn write(&mut self, now: Instant, Write { shard, mark, key, record, .. }: Write) {
        let before = match record {
            Some(bytes) => {
                self.records.insert(key, Stored { term: self.term, written: now, bytes: bytes.into() })
            }
            None => self.records.remove(&key),
        };
        let offset =
            self.heir.as_mut().filter(|it| it.is_bound() || it.stream.has_begun()).map_or(0, |heir| {
                heir.stream.push(now, key, self.records.get(&key));
                heir.stream.end()
            });
        self.unsaved.push_back(Unsaved {
            shard,
            mark,
            at: now,
            offset,
            made: before.is_none().then_some(key),
        });
    }

    /// The heir that writes wait for, since it may claim.
    pub fn bound_heir(&self) -> Option<&Appointee> {
        self.heir.as_ref().filter(|it| it.is_bound())
    }

    /// The relay to which gateways should turn. A former holder is more likely dead, until it answers.
    pub fn standby(&self) -> Option<RelayId> {
        self.heir.as_ref().filter(|it| it.continues.is_none() || it.has_answered).map(|it| it.relay)
    }

    /// What it becomes when its term ends: the heir of the relay that has taken over, if that has asked it to keep its records.
    pub fn into_heir(mut self, run: u64, siblings: &Siblings) -> Option<Heir> {
        let successor = self.heir?;
        let heard = siblings.heard(successor.relay)?;
        let Standing::Holder { appointment: Some(appointment), .. } = heard.report.standing else {
            return None;
        };
        // The successor may lack these, and would then never delete them. No client has been answered on them.
        self.unsaved.iter().filter_map(|it| it.made).for_each(|key| _ = self.records.remove(&key));
        // Its successor's records may become old only if this relay goes on, or one before it that it has not yet outlasted.
        let whole_for =
            if self.from.is_some() { appointment.whole_for.map(|_| GRACE) } else { appointment.whole_for };
        let appointment = Appointment { whole_for, ..appointment };
        ((appointment.run, appointment.continues) == (run, Some(successor.stream.id)))
            .then(|| Heir::new(successor.relay, heard, appointment, Some(self.records)))
    }

    /// The heir that has every record.
    pub fn ready_heir(&self) -> Option<RelayId> {
        self.heir.as_ref().filter(|it| it.is_ready && it.dismissed.is_none()).map(|it| it.relay)
    }

    /// The last mark of each shard that has just been saved.
    pub fn take_saved(&mut self) -> BTreeMap<Shard, u64> {
        let saved = self.bound_heir().map_or(u64::MAX, |it| it.stream.acknowledged());
        let count = self.unsaved.iter().take_while(|it| it.offset <= saved && !self.is_superseded).count();
        self.unsaved.drain(..count).map(|it| (it.shard, it.mark)).collect()
    }

    /// Takes a sibling's report. If that is the heir and it has taken over, returns its stream.
    pub fn on_report(&mut self, now: Instant, from: RelayId, heard: &Heard) -> Option<u64> {
        if let Some(origin) = self.origin.as_mut().filter(|it| heard.report.yielded_to == Some(it.stream)) {
            origin.whole_until = Instant::NEVER;
        }
        let heir = self.heir.as_mut().filter(|it| (it.relay, it.run) == (from, heard.run))?;
        heir.has_answered |= heir.progress(heard).is_some();
        let (received, is_ready) = heir.progress(heard).unwrap_or_default();
        heir.stream.on_acknowledged(now, received);
        heir.is_ready = is_ready;
        let has_taken_over = heard.report.held != heir.held;
        self.is_superseded |= has_taken_over;
        has_taken_over.then_some(heir.stream.id)
    }

    /// Whether no other relay had served these clients, at some time after `since`: not its heir, nor the former holder.
    pub fn is_unchallenged(&self, now: Instant, siblings: &Siblings, since: Instant) -> bool {
        let denies = |heir: &Appointee| {
            siblings.heard(heir.relay).is_some_and(|it| it.run == heir.run && it.after >= since)
        };
        self.bound_heir().is_none_or(denies)
            && (self.from.is_some() || self.origin.is_none_or(|it| now < it.whole_until))
    }

    /// Dismisses or releases its heir. This relay has had the lease since `leased_from`, so none has served meanwhile.
    pub fn review_heir(&mut self, now: Instant, leased_from: Instant, siblings: &Siblings, cx: &mut Context) {
        let is_slow = self.unsaved.front().is_some_and(|it| now >= it.at.max(leased_from) + SLOWEST);
        if let Some(heir) = &mut self.heir {
            let heard = siblings.heard(heir.relay).filter(|it| it.run == heir.run);
            let is_gone = heard.is_none_or(|it| now >= it.at.max(leased_from) + GRACE);
            if heir.dismissed.is_none() && (is_slow || is_gone || heir.should_go(now, heard, siblings, cx)) {
                heir.dismissed = Some(now);
                cx.counters.dismissed += 1;
            }
            let has_left = |since| heard.is_none_or(|it| it.after >= since && heir.progress(it).is_none());
            let is_over =
                |since: Instant| !heir.is_bound() || has_left(since) || now >= since.max(leased_from) + GRACE;
            if is_gone || heir.dismissed.is_some_and(is_over) {
                self.heir = None;
                self.unsaved.iter_mut().for_each(|it| it.offset = 0);
            }
        }
    }

    /// Whether it has inherited whole records, and has yet to get its lease. It fills its own heir meanwhile.
    pub fn is_new(&self, now: Instant) -> bool {
        self.from.is_none() && self.origin.is_some_and(|it| now < it.whole_until)
    }

    /// At the start of a term with no sibling free: appoints the former holder, which may only have stalled. It keeps its records,
    /// so the clients outlive this relay even before they can be copied. The price is that answers wait a [`GRACE`] if it is dead.
    pub fn keep_former_holder(&mut self, now: Instant, siblings: &Siblings, cx: &mut Context) {
        if !siblings.fit(now).any(|it| it.1.is_free())
            && let Some((relay, heard)) = siblings.fit(now).find(|it| self.is_succeeding(now, it.0, it.1))
        {
            self.appoint(now, relay, heard, self.origin.map(|it| it.stream), cx);
        }
    }

    fn appoint(
        &mut self,
        now: Instant,
        relay: RelayId,
        heard: &Heard,
        continues: Option<u64>,
        cx: &mut Context,
    ) {
        self.next_appointment = now + BETWEEN_HEIRS;
        cx.streams += 1;
        self.heir = Some(Appointee {
            relay,
            run: heard.run,
            appointed: now,
            held: heard.report.held,
            stream: Sender::new(wire::mix(cx.run, cx.streams)),
            filled_at: None,
            continues,
            has_answered: false,
            is_ready: false,
            dismissed: None,
        });
    }

    /// Appoints an heir if it has none, and copies more records to it.
    pub fn fill_heir(&mut self, now: Instant, siblings: &Siblings, cx: &mut Context) {
        // A holder that has asked to be relieved is free in a moment, and would then displace any heir that comes after it.
        let is_leaving =
            |relay| self.from.is_none() && self.origin.is_some_and(|it| it.has_asked && it.holder == relay);
        if self.heir.is_none()
            && now >= self.next_appointment
            && let Some((relay, heard)) =
                siblings.fit(now).find(|it| it.1.is_free() || is_leaving(it.0)).filter(|it| it.1.is_free())
        {
            self.appoint(now, relay, heard, None, cx);
        }
        if let Some(heir) = self.heir.as_mut().filter(|it| it.dismissed.is_none() && it.has_answered) {
            heir.stream.fill(now, &self.records);
            if heir.filled_at.is_none() && heir.stream.is_filled() {
                heir.filled_at = Some(heir.stream.end());
            }
        }
    }

    /// Whether the `heir` comes before this relay, and is settled enough to get the address back. Any is, for a relay that sheds calls.
    pub fn is_outranked(&self, now: Instant, heir: RelayId, siblings: &Siblings, cx: &Context) -> bool {
        let is_known = self.heir.as_ref().is_some_and(|it| now >= it.appointed + ANNOUNCED);
        let is_settled = |it: &Heard| is_known && now >= it.steady_since.max(self.began) + SETTLED;
        siblings.rank(heir) < siblings.rank(cx.me)
            && (cx.is_shedding || siblings.heard(heir).is_some_and(is_settled))
    }

    /// What to tell a sibling, if it is the heir. One that `is_overdue` gets notice, but keeps its copy, since it may only have stalled.
    pub fn appointment(
        &self,
        now: Instant,
        to: RelayId,
        is_asked: bool,
        is_overdue: bool,
    ) -> Option<Appointment> {
        let heir = self.heir.as_ref().filter(|it| it.relay == to && it.dismissed.is_none())?;
        let is_old = self.from.is_some_and(|from| now > from + Deadline::LONGEST.max_age());
        Some(Appointment {
            run: heir.run,
            stream: heir.stream.id,
            needs: heir.filled_at.map(|it| it.max(heir.stream.acknowledged())),
            vouches_for_floors: self.origin.is_none()
                || (self.from.is_some() && self.trusts_floors())
                || is_old,
            whole_for: self
                .origin
                .filter(|_| self.from.is_none())
                .map(|it| (it.whole_until - now).min(GRACE))
                .or(is_overdue.then_some(GRACE)),
            is_asked,
            continues: heir.continues,
        })
    }
}

impl Appointee {
    /// Whether it may claim, so that writes wait for it.
    fn is_bound(&self) -> bool {
        self.filled_at.is_some() || self.continues.is_some()
    }

    /// How much of this stream it says that it has, and whether it is ready.
    fn progress(&self, heard: &Heard) -> Option<(u64, bool)> {
        match heard.report.standing {
            Standing::Heir { stream, received, is_ready } if stream == self.stream.id => {
                Some((received, is_ready))
            }
            _ => None,
        }
    }

    fn should_go(&self, now: Instant, heard: Option<&Heard>, siblings: &Siblings, cx: &Context) -> bool {
        let Some(heard) = heard else { return true };
        let has_lost_copy = match self.progress(heard) {
            Some((received, _)) => received < self.stream.acknowledged(),
            None => self.filled_at.is_some() || self.stream.acknowledged() > 0,
        };
        let mut better = siblings.fit(now).take_while(|it| it.0 != self.relay);
        // A holder that sheds calls needs an heir that it can give the address back to.
        let is_needed = |relay| {
            cx.is_shedding
                && (siblings.rank(relay) + 1..=siblings.rank(self.relay)).contains(&siblings.rank(cx.me))
        };
        let is_displaced = !heard.report.is_claiming
            && better.any(|(relay, it)| is_needed(relay) || now >= it.steady_since + SETTLED);
        // An heir that can't claim yet is replaced as soon as it is silent.
        let is_useless = !self.is_bound() && !heard.is_recent(now);
        is_useless || has_lost_copy || is_displaced || !heard.report.is_fit || !siblings.is_listed(self.relay)
    }
}
