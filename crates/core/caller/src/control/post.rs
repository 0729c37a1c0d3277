//! Sends notes and mailbox requests, paced to stay under the edge's policer.

use wire::access::Up;
use wire::mail::Request;
use wire::{Bucket, Instant, Kind, MAX_SEALED, Rate, Span};

use super::MAIL_RETRY;
use super::fragment::{Envelopes, Note};
use crate::attachment::Attachment;
use crate::seal::{Form, Seal};

/// The pacing rate: an eighth under the 256 kbit/s that edges allow, leaving headroom for the attachment's signals.
const RATE: Rate = Rate::from_kbps(224);

/// The burst allowance: 42 kB at that rate, of the edges' 64 KiB. The largest message can go direct and to the mailbox
/// at once.
const BURST: Span = Span::from_millis(1_500);

/// Edges count each payload as at least this many bytes.
const LEAST_COST: usize = 200;

/// The state of the pacer, and the choice of mailbox proxy.
#[derive(Default)]
pub struct Pace {
    bucket: Bucket,
    /// Selects the proxy. It changes only when a request times out.
    attempt: u8,
    rotated: Instant,
}

/// Borrows everything that is needed to send.
pub struct Post<'a> {
    pub attachment: &'a mut Attachment,
    pub seal: &'a mut Seal,
    pub envelopes: &'a Envelopes,
    pub pace: &'a mut Pace,
}

impl Post<'_> {
    /// When the next note or fragment may leave. Fetches are few, and never wait.
    pub fn opens_at(&self, now: Instant) -> Instant {
        now + (self.pace.bucket.debt(now) - BURST)
    }

    pub fn note(&mut self, now: Instant, note: &Note) {
        let mut buffer = [0; MAX_SEALED];
        let sealed = self.seal.seal(Kind::Control, Form::Full, &[&wire::encode(note)], &mut buffer);
        self.send(now, Kind::Control, sealed);
    }

    /// Sends a request to the mailbox. A `retry` of an unanswered request goes to the next proxy.
    pub fn mail(&mut self, now: Instant, request: Request, retry: bool) {
        // Requests that time out together count as one failure.
        if retry && now - self.pace.rotated >= MAIL_RETRY[0] {
            (self.pace.attempt, self.pace.rotated) = (self.pace.attempt.wrapping_add(1), now);
        }
        self.send(now, Kind::Signal, &wire::encode(&Up::Mail { attempt: self.pace.attempt, request }));
    }

    fn send(&mut self, now: Instant, kind: Kind, body: &[u8]) {
        self.pace.bucket.charge(now, body.len().max(LEAST_COST), RATE, BURST * 2);
        self.attachment.send(now, now, kind, body);
    }
}
