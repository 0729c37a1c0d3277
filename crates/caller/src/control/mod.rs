//! Call control: each party's messages reach the other exactly once and in order.
//!
//! A message is cut into `letter`s. They wait in `outgoing`, and leave by `direct` or else by `storing`.
//! At the far end `incoming` puts them in order, whether they came in a note or through `collecting`.

mod checkpoint;
mod collecting;
mod direct;
mod incoming;
mod letter;
mod outgoing;
mod post;
mod storing;

use wire::access::{Refusal, Ticket};
use wire::mail::Reply;
use wire::prefetch::Pass;
use wire::{Instant, Span};

pub use self::checkpoint::Checkpoint;
use self::checkpoint::Sent;
use self::collecting::Collecting;
use self::direct::Direct;
use self::incoming::Incoming;
use self::letter::Note;
pub use self::letter::{Envelopes, MAX_MESSAGE};
use self::outgoing::Outgoing;
pub use self::post::{Pace, Post};
use self::storing::Fence;
use crate::backoff::Backoff;
use crate::event::{Event, Events, SendError};
use crate::seal::Seal;

/// Pauses before the mailbox is asked again: a far office's round trip and a sync, up to an election.
const MAIL_RETRY: [Span; 2] = [Span::from_millis(600), Span::from_millis(1_500)];

/// A party with nothing to send sends a note this often, so that the edges and the other know it is there.
const HEARTBEAT: Span = Span::from_secs(1);

/// Pauses between notes until the other party has echoed our salt.
const GREETING: [Span; 2] = [Span::from_millis(50), HEARTBEAT];

/// The other party is away when two heartbeats in a row have failed to come.
const AWAY: Span = Span::from_millis(2_500);

/// A party that was cut off waits this long to hear the other before it turns to the mailbox.
const BENEFIT_OF_DOUBT: Span = Span::from_millis(400);

/// Whether, and when, letters go to the mailbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mailbox {
    /// The call has none.
    Absent,
    Fallback,
    Always,
}

/// Both directions of call control.
pub struct Control {
    mailbox: Mailbox,
    durable: bool,
    outgoing: Outgoing,
    direct: Direct,
    fence: Fence,
    incoming: Incoming,
    collecting: Collecting,
    /// The other party is taken to be there until then.
    present_until: Instant,
    /// When anything last went to it.
    spoke: Instant,
    greeting: Backoff,
    owes_note: bool,
    due: Instant,
}

impl Control {
    /// Carries on from `checkpoint`, in the life named by `mark`.
    pub fn new(checkpoint: Checkpoint, mark: u32, mailbox: Mailbox, durable: bool) -> Self {
        let incoming = Incoming::new(&checkpoint.received, durable);
        Self {
            mailbox,
            durable,
            outgoing: Outgoing::new(mark, checkpoint.sent),
            direct: Direct::new(),
            fence: Fence::default(),
            collecting: Collecting::new(&incoming),
            incoming,
            present_until: Instant::default(),
            spoke: Instant::default(),
            greeting: Backoff::default(),
            owes_note: false,
            due: Instant::default(),
        }
    }

    pub fn send(&mut self, now: Instant, body: &[u8], events: &mut Events) -> Result<u64, SendError> {
        let seq = self.outgoing.write(body)?;
        self.wrote(now, events);
        Ok(seq)
    }

    /// Says goodbye, after all that was sent.
    pub fn close(&mut self, now: Instant, refusal: Option<Refusal>, events: &mut Events) {
        self.outgoing.close(&refusal.map(|refusal| wire::encode(&refusal)).unwrap_or_default());
        self.wrote(now, events);
    }

    fn wrote(&mut self, now: Instant, events: &mut Events) {
        if self.durable {
            events.push_back(Event::Save);
        } else {
            (self.outgoing.saved, self.due) = (self.outgoing.written.number, now);
        }
    }

    pub fn has_hung_up(&self) -> bool {
        self.outgoing.written.closed
    }

    pub fn peer_has_hung_up(&self) -> bool {
        self.incoming.is_closed()
    }

    pub fn peer_refusal(&self) -> Option<Refusal> {
        self.incoming.refusal()
    }

    /// A number that grows whenever a letter gets anywhere.
    pub fn progress(&self) -> u64 {
        self.outgoing.acked.number + self.incoming.wanted().sum::<u64>()
    }

    pub fn checkpoint(&self, leg: wire::Leg, ticket: Option<Ticket>, refusal: Option<Refusal>) -> Checkpoint {
        Checkpoint {
            leg,
            ticket,
            sent: self.outgoing.snapshot(),
            received: self.incoming.snapshot(),
            refusal,
        }
    }

    pub fn handled(&mut self) {
        self.incoming.handled();
    }

    pub fn saved(&mut self, now: Instant, checkpoint: &Checkpoint) {
        self.outgoing.saved = self.outgoing.saved.max(checkpoint.sent.written.number);
        self.owes_note |= self.incoming.saved(&checkpoint.received);
        self.due = now;
    }

    /// Media went to the other party, which is as good as a heartbeat.
    pub fn spoke(&mut self, now: Instant) {
        self.spoke = now;
    }

    /// Something new came from the other party.
    pub fn heard(&mut self, now: Instant) {
        if now >= self.present_until {
            self.expect(now);
        }
        self.present_until = now + AWAY;
    }

    /// There is new reason to think that the other party can be reached.
    pub fn expect(&mut self, now: Instant) {
        self.present_until = self.present_until.max(now + BENEFIT_OF_DOUBT);
        self.direct.restart();
        (self.greeting, self.due) = (Backoff::starting(now), now);
    }

    /// There is an edge again, and whatever was sent to the last may be lost.
    pub fn online(&mut self, now: Instant) {
        self.fence.hurry(&mut self.outgoing);
        self.collecting.reset();
        self.expect(now);
    }

    /// Makes the next [`Self::advance`] send a note.
    pub fn owe_note(&mut self, now: Instant) {
        (self.owes_note, self.due) = (true, now);
    }

    pub fn handle_note(&mut self, now: Instant, plain: &[u8], seal: &mut Seal, events: &mut Events) {
        let Ok(note) = wire::decode::<Note>(plain) else { return };
        seal.handle_echo(note.echo);
        self.owes_note |= note.wants_echo || !note.letters.is_empty();
        self.due = now;

        let (lines, last_wanted) = (self.incoming.wanted().len(), self.incoming.wanted().last());
        self.incoming.handle_offer(note.delivered, note.holds, events);
        if let Some(number) = last_wanted.filter(|_| self.incoming.wanted().len() > lines) {
            // The sender has forgotten its last line, the end of which may be in the mailbox.
            self.collecting.owe(number);
        }
        for letter in note.letters {
            if self.incoming.handle_letter(note.delivered.line, letter, events) {
                self.collecting.reset();
            }
        }
        if let Some(receipt) = note.receipt.filter(|it| it.cursor.line == self.outgoing.written.line) {
            let before = self.outgoing.delivered;
            self.outgoing.handle_receipt(receipt.cursor, events);
            self.direct.handle_progress(
                now,
                &self.outgoing,
                receipt.arrived,
                self.outgoing.delivered != before,
            );
        }
    }

    pub fn handle_mail(&mut self, now: Instant, reply: Reply, envelopes: &Envelopes, events: &mut Events) {
        self.due = now;
        match reply {
            Reply::Stored(number) => {
                self.outgoing.get_mut(number).into_iter().for_each(|it| it.stored = true)
            }
            Reply::Rejected(number, why) => {
                storing::handle_rejection(now, &mut self.outgoing, number, why, events)
            }
            Reply::Letter(envelope) => {
                let Some((line, letter)) = envelopes.open(envelope) else { return };
                if self.incoming.handle_letter(line, letter, events) {
                    self.collecting.handle_news(now);
                    self.owes_note = true;
                }
            }
            Reply::Fetched { from, highest, expired } => {
                self.collecting.handle_highest(now, highest, &self.incoming);
                let was_fenced = self.is_fenced_to_the_end();
                if !self.fence.handle_fetched(&self.outgoing, from, highest) {
                    self.collecting.handle_fetched(from);
                } else if self.is_fenced_to_the_end() && !was_fenced && highest > 0 {
                    // A line that we never heard of, from a life without its state, would start at 1.
                    self.collecting.owe(1);
                }
                if let Some(seq) = self.incoming.awaiting(from, now < self.present_until).filter(|_| expired)
                {
                    self.collecting.handle_expiry(seq, events);
                }
            }
        }
    }

    pub fn deadline(&self) -> Instant {
        self.due
    }

    pub fn prefetch(&self, pass: Pass) {
        self.incoming.prefetch(pass);
    }

    /// Sends whatever is due. It is called only while there is an edge to send through.
    pub fn advance(&mut self, now: Instant, post: &mut Post, events: &mut Events) {
        let present = now < self.present_until;
        self.direct.advance(now, &self.outgoing);
        let notes_due = self.send_notes(now, present, post);
        self.due = notes_due.min(self.use_mailbox(now, present, post, events));
        if present {
            self.due = self.due.min(self.present_until).min(self.direct.deadline());
        }
    }

    fn uses_mailbox(&self) -> bool {
        self.mailbox != Mailbox::Absent && !self.incoming.is_closed()
    }

    fn use_mailbox(&mut self, now: Instant, present: bool, post: &mut Post, events: &mut Events) -> Instant {
        if !self.uses_mailbox() {
            return Instant::NEVER;
        }
        let mut due = self.collecting.fetch(now, &self.incoming, present, post);
        if self.outgoing.stale {
            return due;
        }
        if self.mailbox == Mailbox::Always || !present || self.direct.is_stalled() {
            due = due.min(storing::put(now, &mut self.outgoing, post));
        }
        if self.incoming.is_open(self.fence.latest.theirs) {
            self.outgoing.ack_through(self.fence.latest.ours, events);
        }
        let safe = self.outgoing.safe();
        if safe > self.outgoing.acked.number || self.outgoing.acked.closed && !present {
            due = due.min(self.fence.ask(now, self.outgoing.written.line, safe, post));
        }
        due
    }

    fn send_notes(&mut self, now: Instant, present: bool, post: &mut Post) -> Instant {
        let limit = match self.mailbox {
            _ if !present || self.outgoing.stale => 0,
            Mailbox::Always if self.uses_mailbox() => self.outgoing.safe(),
            _ => self.outgoing.saved,
        };
        let limit = limit.min(self.direct.limit());
        while self.direct.has_letters(&self.outgoing, limit) && post.opens_at(now) <= now {
            let letters = self.direct.take_letters(now, &self.outgoing, limit);
            self.send_note(now, letters, post);
        }
        let next_note = |this: &Self, post: &Post| match post.seal.is_known() {
            true => this.spoke + HEARTBEAT,
            false => this.greeting.at,
        };
        self.owes_note |= now >= next_note(self, post);
        if self.owes_note && post.opens_at(now) <= now {
            self.send_note(now, Vec::new(), post);
        }
        let waiting = self.owes_note || self.direct.has_letters(&self.outgoing, limit);
        if waiting { post.opens_at(now) } else { next_note(self, post) }
    }

    fn send_note(&mut self, now: Instant, letters: Vec<letter::Letter>, post: &mut Post) {
        let note = Note {
            echo: post.seal.peer_salt(),
            wants_echo: !post.seal.is_known(),
            delivered: self.outgoing.delivered,
            holds: (self.outgoing.first(), self.outgoing.saved),
            receipt: self.incoming.receipt(),
            letters,
        };
        post.note(now, &note);
        if note.wants_echo {
            self.greeting.tried(now, GREETING);
        }
        (self.spoke, self.owes_note) = (now, false);
    }

    fn is_fenced_to_the_end(&self) -> bool {
        self.has_hung_up() && self.fence.latest.ours == self.outgoing.written.number
    }

    /// Whether a party that has hung up may leave: it has every message that will ever be acknowledged,
    /// and has done what it can for its own.
    pub fn is_settled(&self, now: Instant) -> bool {
        let present = now < self.present_until;
        let exchanged = if self.incoming.is_closed() {
            self.outgoing.delivered.closed || self.outgoing.stale || !present
        } else if self.mailbox == Mailbox::Absent {
            !present && self.outgoing.acked.seq == self.outgoing.written.seq
        } else {
            !present && self.is_fenced_to_the_end() && self.collecting.is_caught_up(&self.incoming)
        };
        exchanged && self.incoming.is_saved()
    }
}
