//! An heir: its copy of the holder's records, and whether it can be sure that the copy is whole.
//!
//! A holder answers clients without its heir only a [`GRACE`] after it has last heard it, and gives notice first. So the copy is
//! whole for that long after the last report that the holder has echoed, and then for as long as the heir would have heard a notice.

use wire::{Instant, RelayId, STALL, Span};

use crate::GRACE;
use crate::appointee::Appointee;
use crate::lineage::{Lineage, Seniority};
use crate::message::{Appointment, Fitness, Standing};
use crate::probes::LEASE;
use crate::siblings::Heard;
use crate::stream::{Receiver, Records};

/// An heir waits this much longer than its holder's lease, so that a stall of 50 ms moves nothing. Rented hosts often stall so, and a
/// move costs every call there about 0.1 s. The holder's last report may have left 10 ms before the stall, with 30 ms of lease.
const PATIENCE: Span = Span::from_millis(35);

/// A holder that has lost its address gets this long to take it back. Then its hook may be at fault.
const RECLAIM: Span = Span::from_secs(1);

pub struct Heir {
    /// Whose heir it is, and in which run and term of that relay.
    pub holder: RelayId,
    pub run: u64,
    pub term: u64,
    pub appointment: Appointment,
    pub copy: Receiver,
    source: Source,
    /// That of the records. A holder of version 0.3.0 does not say.
    lineage: Option<Lineage>,
    /// See [`Standing::Heir`].
    keeps_holder: bool,
    /// The holder has heard this relay since then.
    confirmed: Instant,
    whole_until: Instant,
    /// When the holder's lease ends, by its last report.
    holder_until: Instant,
    /// Until then the holder is taking the address back from a stray claim. A second claim would only lengthen the gap.
    reclaiming_until: Instant,
}

/// What an heir's copy began with.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    Nothing,
    /// Its own records, from a term in which it never had the lease. The holder before it may still go on.
    UnleasedTerm,
    /// Its own records, from a term with the lease. Only its successor can make them old.
    LeasedTerm,
}

/// What a new holder keeps of its time as the heir.
#[derive(Clone, Copy)]
pub struct Origin {
    pub holder: RelayId,
    pub run: u64,
    pub term: u64,
    pub stream: u64,
    /// It had asked this relay to take over.
    pub has_asked: bool,
    /// It has been promised to be this relay's first heir.
    pub is_kept: bool,
    pub lineage: Option<Lineage>,
    /// Until then the former holder surely answered no client without this relay.
    pub whole_until: Instant,
    /// Until then it surely sent no packet under a lower floor than the records have.
    pub floors_until: Instant,
}

impl Origin {
    /// That of a term which carries on this relay's own records, after an `heir` may have begun this `term` unheard.
    pub fn after(heir: &Appointee, term: u64, lineage: Lineage) -> Self {
        Self {
            holder: heir.relay,
            run: heir.run,
            term,
            stream: heir.stream.id,
            has_asked: false,
            is_kept: false,
            lineage: Some(lineage),
            whole_until: Instant::NEVER,
            floors_until: Instant(0),
        }
    }
}

impl Heir {
    /// It has its `own` records if the appointment [continues](Appointment::continues) them.
    pub fn new(
        holder: RelayId,
        heard: &Heard,
        appointment: Appointment,
        source: Source,
        own: Records,
    ) -> Self {
        let (run, term, time) = (heard.run, heard.report.held, Instant(0));
        let mut heir = Self {
            holder,
            run,
            term,
            appointment,
            source,
            lineage: None,
            keeps_holder: false,
            copy: Receiver::over(own),
            confirmed: time,
            whole_until: time,
            holder_until: time,
            reclaiming_until: time,
        };
        heir.on_confirmed(heard, appointment);
        heir
    }

    /// A former holder whose `successor` has claimed the address and fallen silent, and may have begun this `term`. That has
    /// promised to keep it as its heir, and can't have had the lease before this relay's own ended, `until` then.
    pub fn presumed(
        (successor, heard): (RelayId, &Heard),
        (stream, term): (u64, u64),
        until: Instant,
        (lineage, own): (Lineage, Records),
    ) -> Self {
        Self {
            holder: successor,
            run: heard.run,
            term,
            appointment: Appointment { stream, continues: Some(stream), ..Appointment::default() },
            copy: Receiver::over(own),
            source: Source::LeasedTerm,
            lineage: Some(lineage),
            keeps_holder: false,
            confirmed: heard.after,
            whole_until: heard.after.max(until) + GRACE,
            holder_until: until,
            reclaiming_until: until,
        }
    }

    /// Whether it is [presumed](Self::presumed), and this is the appointment that it has been promised.
    pub fn has_awaited(&self, now: Instant, appointment: &Appointment) -> bool {
        let stream = Some(self.appointment.stream);
        self.is_ready(now) && (self.appointment.continues, appointment.continues) == (stream, stream)
    }

    pub fn on_confirmed(&mut self, heard: &Heard, mut appointment: Appointment) {
        // A holder with no lease yet doubts only whether this relay has gone on.
        if self.source == Source::LeasedTerm && !heard.is_leased() {
            appointment.whole_for = None;
        }
        (self.appointment, self.confirmed, self.term) = (appointment, heard.after, heard.report.held);
        self.lineage = heard.report.seniority.map(|it| Lineage::heard(heard.at, it));
        if appointment.whole_for.is_some() {
            self.whole_until = self.whole_until.min(heard.after + GRACE);
        }
        self.whole_until = self.whole_until.max(heard.after + appointment.whole_for.unwrap_or(GRACE));
        if heard.report.left > Span::ZERO {
            self.holder_until = heard.at + heard.report.left;
        }
        let is_reclaiming = heard.report.is_claiming && heard.report.left == Span::ZERO;
        self.reclaiming_until =
            if is_reclaiming { (heard.at + LEASE).min(self.holder_until + RECLAIM) } else { Instant(0) };
    }

    /// It is taking over from a `holder` that lives. Promises to keep that as its heir if it can be one, and says whether this is new.
    pub fn promise(&mut self, holder: &Heard) -> bool {
        holder.report.fitness > Fitness::Unfit && !std::mem::replace(&mut self.keeps_holder, true)
    }

    /// A sibling has left this `stream`.
    pub fn on_resigned(&mut self, stream: u64) {
        if let Some(relief) = self.appointment.relieves.filter(|it| it.stream == stream) {
            self.appointment.needs = Some(relief.needs);
        }
    }

    /// A relay with other records has had the lease, and has not kept to the floors in these.
    pub fn distrust_floors(&mut self) {
        self.appointment.vouches_for_floors = false;
    }

    pub fn seniority(&self, now: Instant) -> Option<Seniority> {
        let lineage = self.lineage.filter(|_| self.is_ready(now))?;
        Some(lineage.seniority(now, &self.copy.records, self.holder_until))
    }

    /// This relay could hear its siblings `at` that time.
    pub fn on_connected(&mut self, now: Instant, at: Instant) {
        if now < self.whole_until && self.appointment.whole_for.is_none() {
            self.whole_until = self.whole_until.max(at + STALL);
        }
    }

    pub fn is_ready(&self, now: Instant) -> bool {
        self.is_in_touch(now) && (self.source != Source::Nothing || self.is_filled())
    }

    /// Whether its holder, if that lives, has waited a `grace` for it by then, and answers clients alone.
    pub fn may_be_dismissed(&self, at: Instant, grace: Span) -> bool {
        !self.keeps_holder && self.source == Source::Nothing && at >= self.confirmed + grace
    }

    /// Whether its holder can't have given it up.
    pub fn is_in_touch(&self, now: Instant) -> bool {
        now < self.whole_until
    }

    fn is_filled(&self) -> bool {
        self.appointment.needs.is_some_and(|needs| self.copy.received >= needs)
    }

    /// Whether the holder has asked it to take over, or had lost its lease when this relay was last `connected`.
    pub fn is_due(&self, connected: Instant) -> bool {
        self.appointment.is_asked || connected >= self.due()
    }

    /// When the holder has been silent for longer than a short stall explains.
    pub fn due(&self) -> Instant {
        self.holder_until.max(self.reclaiming_until) + PATIENCE
    }

    pub fn origin(&self) -> Origin {
        let Self { holder, run, term, whole_until, lineage, .. } = *self;
        // Its own records may have floors that the holder never got.
        let has_floors = self.appointment.vouches_for_floors && self.is_filled();
        let floors_until = if has_floors { self.confirmed + GRACE } else { Instant(0) };
        Origin {
            holder,
            run,
            term,
            stream: self.appointment.stream,
            has_asked: self.appointment.is_asked,
            is_kept: self.keeps_holder,
            lineage,
            whole_until,
            floors_until,
        }
    }

    pub fn standing(&self, now: Instant) -> Standing {
        Standing::Heir {
            stream: self.appointment.stream,
            received: self.copy.received,
            is_ready: self.is_ready(now),
            keeps_holder: self.keeps_holder,
        }
    }
}
