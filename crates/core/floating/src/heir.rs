//! An heir: its copy of the holder's records, and whether it can be sure that the copy is whole.
//!
//! A holder answers clients without its heir only a [`GRACE`] after it has last heard it, and gives notice first. So the copy is
//! whole for that long after the last report that the holder has echoed, and then for as long as the heir would have heard a notice.

use wire::{Instant, RelayId, STALL, Span};

use crate::GRACE;
use crate::message::{Appointment, Standing};
use crate::probes::INTERVAL;
use crate::siblings::Heard;
use crate::stream::{Receiver, Records};

pub struct Heir {
    /// Whose heir it is, and in which run and term of that relay.
    pub holder: RelayId,
    pub run: u64,
    pub term: u64,
    pub appointment: Appointment,
    pub copy: Receiver,
    /// The copy began as its own records, from when it was the holder.
    is_former_holder: bool,
    /// The holder has heard this relay since then.
    confirmed: Instant,
    whole_until: Instant,
    /// When the holder's lease ends, by its last report.
    holder_until: Instant,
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
    /// Until then the former holder surely answered no client without this relay.
    pub whole_until: Instant,
    /// Until then it surely sent no packet under a lower floor than the records have.
    pub floors_until: Instant,
}

impl Heir {
    /// It has its `own` records if the appointment [continues](Appointment::continues) them.
    pub fn new(holder: RelayId, heard: &Heard, appointment: Appointment, own: Option<Records>) -> Self {
        let (run, term, time) = (heard.run, heard.report.held, Instant(0));
        let mut heir = Self {
            holder,
            run,
            term,
            appointment,
            is_former_holder: own.is_some(),
            copy: Receiver::over(own.unwrap_or_default()),
            confirmed: time,
            whole_until: time,
            holder_until: time,
        };
        heir.on_confirmed(heard, appointment);
        heir
    }

    pub fn on_confirmed(&mut self, heard: &Heard, appointment: Appointment) {
        (self.appointment, self.confirmed) = (appointment, heard.after);
        if appointment.whole_for.is_some() {
            self.whole_until = self.whole_until.min(heard.after + GRACE);
        }
        self.whole_until = self.whole_until.max(heard.after + appointment.whole_for.unwrap_or(GRACE));
        if heard.report.left > Span::ZERO {
            self.holder_until = heard.at + heard.report.left;
        }
    }

    /// This relay could hear its siblings `at` that time.
    pub fn on_connected(&mut self, now: Instant, at: Instant) {
        if now < self.whole_until && self.appointment.whole_for.is_none() {
            self.whole_until = self.whole_until.max(at + STALL);
        }
    }

    pub fn is_ready(&self, now: Instant) -> bool {
        now < self.whole_until && (self.is_former_holder || self.is_filled())
    }

    fn is_filled(&self) -> bool {
        self.appointment.needs.is_some_and(|needs| self.copy.received >= needs)
    }

    /// Whether the holder has asked it to take over, or had lost its lease when this relay was last `connected`.
    pub fn is_due(&self, connected: Instant) -> bool {
        self.appointment.is_asked || connected >= self.due()
    }

    /// When the holder has been silent for a lease.
    pub fn due(&self) -> Instant {
        self.holder_until + INTERVAL
    }

    pub fn origin(&self) -> Origin {
        let Self { holder, run, term, whole_until, .. } = *self;
        // Its own records may have floors that the holder never got.
        let has_floors = self.appointment.vouches_for_floors && self.is_filled();
        let floors_until = if has_floors { self.confirmed + GRACE } else { Instant(0) };
        Origin {
            holder,
            run,
            term,
            stream: self.appointment.stream,
            has_asked: self.appointment.is_asked,
            whole_until,
            floors_until,
        }
    }

    pub fn standing(&self, now: Instant) -> Standing {
        Standing::Heir {
            stream: self.appointment.stream,
            received: self.copy.received,
            is_ready: self.is_ready(now),
        }
    }
}
