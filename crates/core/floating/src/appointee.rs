//! An heir, as its holder knows it: how much of the records it has, and when it is given up.

use wire::{Instant, RelayId, Span};

use crate::Context;
use crate::message::{Fitness, Standing};
use crate::siblings::{Heard, Siblings};
use crate::stream::{Records, Sender};

pub struct Appointee {
    pub relay: RelayId,
    pub run: u64,
    /// When it became the heir.
    pub appointed: Instant,
    /// The latest term that it had held when it was appointed.
    held: u64,
    pub stream: Sender,
    /// Where the stream ended when it had all the records.
    filled_at: Option<u64>,
    /// See [`Appointment::continues`](crate::message::Appointment::continues).
    pub continues: Option<u64>,
    /// It has accepted the appointment. Before that it would drop the records.
    pub has_answered: bool,
    pub is_ready: bool,
    /// It has promised to keep this relay as its heir, if it takes over.
    pub keeps_holder: bool,
    /// When it was first told that it is the heir no longer.
    pub dismissed: Option<Instant>,
}

impl Appointee {
    pub fn new(
        now: Instant,
        (relay, heard): (RelayId, &Heard),
        continues: Option<u64>,
        cx: &mut Context,
    ) -> Self {
        Self {
            relay,
            run: heard.run,
            appointed: now,
            held: heard.report.held,
            stream: Sender::new(cx.next_id()),
            filled_at: None,
            continues,
            has_answered: false,
            is_ready: false,
            keeps_holder: false,
            dismissed: None,
        }
    }

    /// Its latest report, unless it has restarted.
    pub fn heard<'a>(&self, siblings: &'a Siblings) -> Option<&'a Heard> {
        siblings.heard(self.relay).filter(|it| it.run == self.run)
    }

    /// Whether it has had every record, so that writes wait for it.
    pub fn is_bound(&self) -> bool {
        self.filled_at.is_some() || self.continues.is_some()
    }

    /// See [`Appointment::needs`](crate::message::Appointment::needs).
    pub fn needs(&self) -> Option<u64> {
        self.filled_at.map(|it| it.max(self.stream.acknowledged()))
    }

    /// Whether it has all that any client has been answered on.
    pub fn has_all(&self) -> bool {
        self.needs() == Some(self.stream.acknowledged())
    }

    /// Copies more records to it.
    pub fn fill(&mut self, now: Instant, records: &Records) {
        if self.dismissed.is_none() && self.has_answered {
            self.stream.fill(now, records);
            if self.filled_at.is_none() && self.stream.is_filled() {
                self.filled_at = Some(self.stream.end());
            }
        }
    }

    /// Takes its report, and returns whether it has taken over.
    pub fn on_report(&mut self, now: Instant, heard: &Heard) -> bool {
        self.is_ready = false;
        if let Standing::Heir { stream, received, is_ready, keeps_holder } = heard.report.standing
            && stream == self.stream.id
        {
            self.stream.on_acknowledged(now, received);
            (self.has_answered, self.is_ready, self.keeps_holder) = (true, is_ready, keeps_holder);
        }
        heard.report.held != self.held
    }

    /// Whether it has neither restarted, nor left without taking over.
    pub fn may_have_claimed(&self, heard: &Heard) -> bool {
        heard.run == self.run && (heard.report.held != self.held || self.received(heard).is_some())
    }

    /// How much of this stream it says that it has.
    fn received(&self, heard: &Heard) -> Option<u64> {
        match heard.report.standing {
            Standing::Heir { stream, received, .. } if stream == self.stream.id => Some(received),
            _ => None,
        }
    }

    /// Whether it is of no use as an heir.
    pub fn has_failed(&self, now: Instant, siblings: &Siblings, cx: &Context) -> bool {
        let Some(heard) = self.heard(siblings) else { return true };
        let has_lost_copy = match self.received(heard) {
            Some(received) => received < self.stream.acknowledged(),
            None => self.filled_at.is_some() || self.stream.acknowledged() > 0,
        };
        // An heir that can't claim yet is replaced as soon as it is silent.
        let is_useless = !self.is_bound() && !heard.is_recent(now);
        is_useless
            || has_lost_copy
            || heard.report.fitness == Fitness::Unfit
            || !cx.seals.is_member(self.relay)
    }

    /// Whether it can no longer claim, at a holder that has had the lease since `leased_from`, and waits a `grace` for its word.
    pub fn is_gone(&self, now: Instant, leased_from: Instant, grace: Span, siblings: &Siblings) -> bool {
        let Some(heard) = self.heard(siblings) else { return true };
        let is_over = |since: Instant| now >= since.max(leased_from) + grace;
        let has_left = |since| heard.after >= since && self.received(heard).is_none();
        is_over(heard.at) || self.dismissed.is_some_and(|it| !self.is_bound() || has_left(it) || is_over(it))
    }
}
