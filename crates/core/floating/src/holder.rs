//! A holder's term: its records, its choice of an heir, and when a write counts as saved.

use std::cmp::Ordering;
use std::collections::{BTreeMap, VecDeque};

use wire::{Deadline, Instant, RelayId, Span};

use crate::appointee::Appointee;
use crate::heir::{Heir, Origin, Source};
use crate::lineage::Lineage;
use crate::message::{Appointment, Relief, Standing};
use crate::siblings::{Heard, Siblings};
use crate::stalls::Stalls;
use crate::stream::{Records, Stored};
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
    pub lineage: Lineage,
    pub heir: Option<Appointee>,
    /// A better sibling, which is filled before the heir is dismissed for it. It can't claim until then.
    relief: Option<Appointee>,
    next_appointment: Instant,
    /// The writes that are not saved yet, oldest first.
    unsaved: VecDeque<Unsaved>,
    /// Another relay has a later term. This one ends at its lease's horizon.
    pub is_superseded: bool,
    /// Until then it is [on trial](Standing::Holder), and for as long after that as it lacks the lease.
    pub trial: Option<Instant>,
    /// An heir that was given up unheard. Its claim may still take effect.
    pub lost_heir: Option<Appointee>,
}

struct Unsaved {
    shard: Shard,
    mark: u64,
    at: Instant,
    /// Where it ends in the heir's stream, and in the relief's.
    offsets: [u64; 2],
    /// The record that it has made, if there was none.
    made: Option<Key>,
}

impl Holder {
    pub fn new(now: Instant, term: u64, origin: Option<Origin>, records: Records, cx: &mut Context) -> Self {
        Self {
            term,
            began: now,
            origin,
            from: None,
            records,
            lineage: origin
                .and_then(|it| it.lineage)
                .unwrap_or_else(|| Lineage::new(now, cx.next_id() as u32)),
            heir: None,
            relief: None,
            next_appointment: now,
            unsaved: VecDeque::new(),
            is_superseded: false,
            trial: None,
            lost_heir: None,
        }
    }

    /// The heir, and its relief.
    pub fn appointees(&self) -> impl Iterator<Item = &Appointee> {
        self.heir.iter().chain(&self.relief)
    }

    pub fn appointees_mut(&mut self) -> impl Iterator<Item = &mut Appointee> {
        self.heir.iter_mut().chain(&mut self.relief)
    }

    /// Those of them that may claim the address.
    pub fn claimants(&self) -> impl Iterator<Item = &Appointee> {
        self.heir
            .iter()
            .chain(self.relief.iter().filter(|_| self.is_heir_dismissed()))
            .filter(|it| it.is_bound())
    }

    /// Changes whenever the heir or the relief must be told something at once.
    pub fn stage(&self) -> [Option<(u64, bool, bool)>; 2] {
        [&self.heir, &self.relief]
            .map(|it| it.as_ref().map(|it| (it.stream.id, it.is_bound(), it.dismissed.is_some())))
    }

    fn is_heir_dismissed(&self) -> bool {
        self.heir.as_ref().is_some_and(|it| it.dismissed.is_some())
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
        let offsets = [&mut self.heir, &mut self.relief].map(|it| {
            it.as_mut().filter(|it| it.is_bound() || it.stream.has_begun()).map_or(0, |it| {
                it.stream.push(now, key, self.records.get(&key));
                it.stream.end()
            })
        });
        self.unsaved.push_back(Unsaved {
            shard,
            mark,
            at: now,
            offsets,
            made: before.is_none().then_some(key),
        });
    }

    /// The relay to which gateways should turn. A former holder is more likely dead, until it answers.
    pub fn standby(&self) -> Option<RelayId> {
        self.heir.as_ref().filter(|it| it.continues.is_none() || it.has_answered).map(|it| it.relay)
    }

    /// What it becomes when its term ends: the heir of the relay that has taken over, if that has asked it to keep its records.
    pub fn into_heir(self, run: u64, siblings: &Siblings) -> Option<Heir> {
        let (successor, heard, appointment) = self.appointees().find_map(|successor| {
            let heard = siblings.heard(successor.relay)?;
            let Standing::Holder { appointment: Some(it), .. } = heard.report.standing else { return None };
            ((it.run, it.continues) == (run, Some(successor.stream.id))).then_some((
                successor.relay,
                heard,
                it,
            ))
        })?;
        let source = if self.from.is_some() { Source::LeasedTerm } else { Source::UnleasedTerm };
        Some(Heir::new(successor, heard, appointment, source, self.into_saved()))
    }

    /// The heir that has promised to keep this relay, if no other can have taken over, and it has fallen silent or has got the title.
    pub fn presumed_successor(&self, now: Instant, siblings: &Siblings) -> Option<(RelayId, Heard, u64)> {
        let heir =
            self.heir.as_ref().filter(|it| it.keeps_holder && it.is_ready && it.dismissed.is_none())?;
        // One that has restarted can't say what it did before.
        let heard = *heir.heard(siblings).filter(|it| self.is_superseded || !it.is_recent(now))?;
        self.from.is_some().then_some((heir.relay, heard, heir.stream.id))
    }

    /// Its records, without the new ones that a successor may lack, and would then never delete. No client has been answered on those.
    pub fn into_saved(mut self) -> Records {
        self.unsaved.iter().filter_map(|it| it.made).for_each(|key| _ = self.records.remove(&key));
        self.records
    }

    /// The heir that has every record.
    pub fn ready_heir(&self) -> Option<RelayId> {
        self.heir.as_ref().filter(|it| it.is_ready && it.dismissed.is_none()).map(|it| it.relay)
    }

    /// How much of its stream the heir has, and the relief. One that writes do not wait for has all.
    fn acknowledged(&self) -> [u64; 2] {
        [&self.heir, &self.relief]
            .map(|it| it.as_ref().filter(|it| it.is_bound()).map_or(u64::MAX, |it| it.stream.acknowledged()))
    }

    /// The last mark of each shard that has just been saved.
    pub fn take_saved(&mut self) -> BTreeMap<Shard, u64> {
        let [heir, relief] = self.acknowledged();
        let is_saved = |it: &&Unsaved| {
            it.offsets[0] <= heir && it.offsets[1] <= relief && !self.is_superseded && self.trial.is_none()
        };
        let count = self.unsaved.iter().take_while(is_saved).count();
        self.unsaved.drain(..count).map(|it| (it.shard, it.mark)).collect()
    }

    /// Takes a sibling's report. If that is the heir and it has taken over, returns its stream.
    pub fn on_report(&mut self, now: Instant, from: RelayId, heard: &Heard) -> Option<u64> {
        if let Some(origin) = self.origin.as_mut().filter(|it| heard.report.yielded_to == Some(it.stream)) {
            (origin.whole_until, self.trial) = (Instant::NEVER, None);
        }
        // A former holder that has restarted can't come back for the address.
        self.trial.take_if(|_| self.origin.is_some_and(|it| it.holder == from && it.run != heard.run));
        self.lost_heir.take_if(|it| it.relay == from && !it.may_have_claimed(heard));
        let has_records =
            matches!(heard.report.standing, Standing::Holder { .. } | Standing::Heir { is_ready: true, .. });
        if self.trial.is_some()
            && self.origin.is_some_and(|it| it.holder == from)
            && self.appointees().all(|it| it.relay != from)
        {
            self.is_superseded |= has_records && heard.report.is_claiming && !heard.is_on_trial();
        }
        let heir = self.appointees_mut().find(|it| (it.relay, it.run) == (from, heard.run))?;
        let stream = heir.on_report(now, heard).then_some(heir.stream.id);
        self.is_superseded |= stream.is_some();
        stream
    }

    /// Whether no other relay had served these clients, at some time after `since`: not its heir, nor the former holder.
    pub fn is_unchallenged(&self, now: Instant, siblings: &Siblings, since: Instant) -> bool {
        self.claimants().all(|it| it.heard(siblings).is_some_and(|it| it.after >= since))
            && (self.from.is_some() || self.origin.is_none() || self.is_new(now))
    }

    /// Dismisses, relieves or releases its heir. This relay has had the lease since `leased_from`, so none has served meanwhile.
    pub fn review_heir(&mut self, now: Instant, leased_from: Instant, siblings: &Siblings, cx: &mut Context) {
        let (acknowledged, is_dismissed) = (self.acknowledged(), self.is_heir_dismissed());
        let [is_heir_slow, is_relief_slow] = [0, 1].map(|place| {
            let oldest = self.unsaved.front().filter(|it| it.offsets[place] > acknowledged[place]);
            oldest.is_some_and(|it| now >= it.at.max(leased_from) + SLOWEST)
        });
        let Some(heir) = &mut self.heir else { return };
        let better = better_than(heir, now, siblings, cx);
        let is_unwanted = |it: &mut Appointee| {
            is_relief_slow
                || it.has_failed(now, siblings, cx)
                || better.is_none_or(|better| better.0 != it.relay)
        };
        if !is_dismissed && self.relief.take_if(is_unwanted).is_some() {
            self.unsaved.iter_mut().for_each(|it| it.offsets[1] = 0);
        }
        let is_relieved =
            self.relief.as_ref().is_some_and(Appointee::has_all) || (better.is_some() && !heir.is_bound());
        let is_gone = |it: &Appointee, cx: &Context| it.is_gone(now, leased_from, cx.grace(), siblings);
        if !is_dismissed
            && (is_relieved || is_heir_slow || is_gone(heir, cx) || heir.has_failed(now, siblings, cx))
        {
            heir.dismissed = Some(now);
            cx.counters.dismissed += 1;
        }
        if is_gone(heir, cx) {
            let gone = std::mem::replace(&mut self.heir, self.relief.take());
            let is_unheard =
                |it: &Appointee| it.is_bound() && it.heard(siblings).is_some_and(|it| !it.is_recent(now));
            self.lost_heir = gone.filter(is_unheard).or(self.lost_heir.take());
            self.heir.iter_mut().for_each(|it| it.appointed = now);
            self.unsaved.iter_mut().for_each(|it| it.offsets = [it.offsets[1], 0]);
        } else if let Some(better) = better
            && (heir.dismissed.is_none() && self.relief.is_none() && now >= self.next_appointment)
        {
            self.relief = Some(self.appoint(now, better, None, cx));
        }
    }

    /// Whether it has inherited whole records, and has yet to get its lease. It fills its own heir meanwhile.
    pub fn is_new(&self, now: Instant) -> bool {
        self.from.is_none() && self.origin.is_some_and(|it| now < it.whole_until)
    }

    /// At the start of a term: appoints the former holder, if that is known to live, or may only have stalled and no sibling is free.
    /// It keeps its records, so the clients outlive this relay even before they can be copied. If it is dead, answers wait a [`GRACE`].
    pub fn keep_former_holder(&mut self, now: Instant, siblings: &Siblings, cx: &mut Context) {
        let Some(origin) = self.origin else { return };
        let Some(heard) = siblings.heard(origin.holder).filter(|it| it.run == origin.run) else { return };
        let is_only_one = !siblings.candidates(now).any(|it| it.1.is_free())
            && siblings.candidates(now).any(|it| self.is_succeeding(now, it.0, it.1));
        if origin.is_kept || is_only_one {
            self.heir = Some(self.appoint(now, (origin.holder, heard), Some(origin.stream), cx));
        }
    }

    fn appoint(
        &mut self,
        now: Instant,
        sibling: (RelayId, &Heard),
        continues: Option<u64>,
        cx: &mut Context,
    ) -> Appointee {
        self.next_appointment = now + BETWEEN_HEIRS;
        Appointee::new(now, sibling, continues, cx)
    }

    /// Appoints an heir if it has none, and copies more records to it.
    pub fn fill_heir(&mut self, now: Instant, siblings: &Siblings, cx: &mut Context) {
        if self.heir.is_none()
            && now >= self.next_appointment
            && let Some(sibling) = siblings.candidates(now).find(|it| it.1.is_free())
        {
            self.heir = Some(self.appoint(now, sibling, None, cx));
        }
        self.heir.iter_mut().chain(&mut self.relief).for_each(|it| it.fill(now, &self.records));
    }

    /// Whether the `heir` comes before this relay, and is settled enough to get the address back. Any is, for a relay that sheds calls.
    pub fn is_outranked(
        &self,
        now: Instant,
        heir: RelayId,
        (siblings, stalls): (&Siblings, &Stalls),
        cx: &Context,
    ) -> bool {
        let is_known = self.heir.as_ref().is_some_and(|it| now >= it.appointed + ANNOUNCED);
        let is_settled =
            |it: &Heard| is_known && now >= it.steady_since.max(self.began) + SETTLED * stalls.factor(it.run);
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
        let heir = self.appointees().find(|it| it.relay == to && it.dismissed.is_none())?;
        let is_old = self.from.is_some_and(|from| now > from + Deadline::LONGEST.max_age());
        let relieved = self.heir.as_ref().filter(|it| it.relay != to);
        let doubt = self.origin.filter(|it| self.from.is_none() && it.whole_until != Instant::NEVER);
        Some(Appointment {
            run: heir.run,
            stream: heir.stream.id,
            needs: heir.needs().filter(|_| relieved.is_none()),
            vouches_for_floors: self.origin.is_none()
                || (self.from.is_some() && self.trusts_floors())
                || is_old,
            whole_for: doubt.map(|it| (it.whole_until - now).min(GRACE)).or(is_overdue.then_some(GRACE)),
            is_asked: is_asked && relieved.is_none(),
            continues: heir.continues,
            relieves: relieved
                .filter(|it| it.dismissed.is_some())
                .zip(heir.needs())
                .map(|(relieved, needs)| Relief { stream: relieved.stream.id, needs }),
        })
    }
}

/// The sibling that should replace an `heir`, if any.
fn better_than<'a>(
    heir: &Appointee,
    now: Instant,
    siblings: &'a Siblings,
    cx: &Context,
) -> Option<(RelayId, &'a Heard)> {
    heir.heard(siblings).filter(|it| !it.report.is_claiming)?;
    let (fitness, rank) = (siblings.fitness(heir.relay), siblings.rank(heir.relay));
    // A holder that sheds calls needs an heir that it can give the address back to.
    let is_needed =
        |relay| cx.is_shedding && (siblings.rank(relay) + 1..=rank).contains(&siblings.rank(cx.me));
    siblings.candidates(now).filter(|it| it.1.is_free()).find(|&(relay, it)| {
        match siblings.fitness(relay).cmp(&fitness) {
            Ordering::Equal => {
                siblings.rank(relay) < rank && (is_needed(relay) || now >= it.steady_since + SETTLED)
            }
            other => other.is_gt(),
        }
    })
}
