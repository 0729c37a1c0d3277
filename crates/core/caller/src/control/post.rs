//! Sends notes and mailbox requests, paced to stay under the edge's policer and within the uplink's [`UplinkWindow`].

use wire::access::Up;
use wire::mail::{Reply, Request};
use wire::{Bucket, Instant, Kind, MAX_SEALED, Rate, Span};

use super::MAIL_RETRY;
use super::farewell::Details;
use super::fragment::{Envelopes, Note};
use super::notes::Vouching;
use super::uplink::UplinkWindow;
use crate::attachment::Attachment;
use crate::seal::{Form, Seal};

/// The pacing rate: an eighth under the 256 kbit/s that edges allow, leaving headroom for the attachment's signals.
const RATE: Rate = Rate::from_kbps(224);

/// The burst allowance: 42 kB at that rate, of the edges' 64 KiB. The largest message can go direct and to the mailbox
/// at once.
const BURST: Span = Span::from_millis(1_500);

/// Edges count each payload as at least this many bytes.
const LEAST_COST: usize = 200;

/// How often a closed window is looked at.
const WINDOW_POLL: Span = Span::from_millis(5);

/// The longest that a proxy is given to answer, however slow its answers have been.
const LONGEST_ANSWER: Span = Span::from_secs(3);

/// While the mailbox stays silent, as one does that sheds load, the pause between tries grows to a third of that silence.
/// Each caller stops at a random value between these, so that they don't all return at once.
const LONGEST_PAUSE: [Span; 2] = [Span::from_secs(2), Span::from_secs(3)];

/// Times one request at a time, from its first try.
#[derive(Default)]
struct Stopwatch {
    /// What its answer is known by, and when it was sent.
    timed: Option<(u64, Instant)>,
    last: Option<Span>,
    /// The shorter of the last two times, since one may include a retry.
    usual: Span,
}

impl Stopwatch {
    /// Notes a request, and returns how long to wait for its answer.
    fn start(&mut self, now: Instant, key: u64) -> Span {
        self.timed.take_if(|&mut (_, sent)| now - sent > LONGEST_ANSWER * 2);
        self.timed.get_or_insert((key, now));
        (self.usual * 2).clamp(MAIL_RETRY[0], LONGEST_ANSWER)
    }

    fn stop(&mut self, now: Instant, key: u64) {
        if let Some((_, sent)) = self.timed.take_if(|it| it.0 == key) {
            let took = now - sent;
            self.usual = self.last.replace(took).map_or(took, |before| before.min(took));
        }
    }
}

/// The state of the pacer, and the choice of mailbox proxy.
#[derive(Default)]
pub struct Pace {
    bucket: Bucket,
    window: UplinkWindow,
    /// Selects the proxy. It changes only when a request times out.
    attempt: u8,
    rotated: Instant,
    puts: Stopwatch,
    fetches: Stopwatch,
    /// When the first request since the last answer was sent.
    silent_since: Option<Instant>,
    longest_pause: Span,
}

impl Pace {
    pub fn new(random: u32) -> Self {
        let [least, most] = LONGEST_PAUSE;
        Self { longest_pause: least + Span(u64::from(random) % (most - least).0), ..Self::default() }
    }

    /// Notes that there is an edge again, after a silence that has `lasted` so long.
    pub fn handle_silence(&mut self, lasted: Span) {
        self.window.handle_silence(lasted);
    }

    /// Learns from `reply` how long the mailbox takes.
    pub fn handle_reply(&mut self, now: Instant, reply: &Reply) {
        self.silent_since = None;
        match *reply {
            Reply::Stored(_, Some(stamp)) | Reply::Carried(_, stamp) => self.puts.stop(now, stamp.into()),
            Reply::Rejected(..) => self.puts.timed = None,
            Reply::Fetched { from, .. } => self.fetches.stop(now, from),
            Reply::Stored(_, None) | Reply::MessageFragment(_) => {}
        }
    }
}

/// Borrows everything that is needed to send.
pub struct Post<'a> {
    pub attachment: &'a mut Attachment,
    pub seal: &'a mut Seal,
    pub envelopes: &'a Envelopes,
    pub pace: &'a mut Pace,
}

impl Post<'_> {
    /// Opens the window as far as the edge has acknowledged.
    pub fn review(&mut self, now: Instant, has_hung_up: bool) {
        self.attachment.edge_quality().inspect(|trunk| self.pace.window.review(now, trunk, has_hung_up));
    }

    /// When the next note without fragments may leave. Fetches are few, and never wait.
    pub fn paces_until(&self, now: Instant) -> Instant {
        now + (self.pace.bucket.debt(now) - BURST)
    }

    /// When the next fragment may.
    pub fn opens_at(&self, now: Instant) -> Instant {
        let poll = if self.pace.window.is_open() { Span::ZERO } else { WINDOW_POLL };
        self.paces_until(now).max(now + poll)
    }

    /// Sends a note, with the `details` of the goodbye that it announces, and what follows those.
    pub fn note(&mut self, now: Instant, note: &Note, details: Option<Details>, vouching: Vouching) {
        let plain = match details {
            _ if vouching != Vouching::default() => {
                wire::encode(&(note, details.unwrap_or_default(), vouching))
            }
            Some(details) => wire::encode(&(note, details)),
            None => wire::encode(note),
        };
        let mut buffer = [0; MAX_SEALED];
        let sealed = self.seal.seal(Kind::Control, Form::Full, &[&plain], &mut buffer);
        self.send(now, Kind::Control, sealed);
    }

    /// Sends a request to the mailbox. A `retry` of an unanswered request goes to the next proxy, so the backoff that
    /// this returns outlasts an answer that is only slow.
    pub fn mail(&mut self, now: Instant, request: Request, retry: bool) -> [Span; 2] {
        let patience = match &request {
            Request::Put(fragment, _) => self.pace.puts.start(now, fragment.stamp().into()),
            Request::Fetch { from, .. } => self.pace.fetches.start(now, *from),
        };
        // Requests that time out together count as one failure.
        if retry && now - self.pace.rotated >= patience {
            (self.pace.attempt, self.pace.rotated) = (self.pace.attempt.wrapping_add(1), now);
        }
        if retry {
            // Another incarnation may have started meanwhile. The relays are nearer, so their word comes first.
            self.attachment.ask_for_rivals(now);
        }
        self.send(now, Kind::Signal, &wire::encode(&Up::Mail { attempt: self.pace.attempt, request }));
        let silence = now - *self.pace.silent_since.get_or_insert(now);
        [patience, patience.max((silence / 3).clamp(MAIL_RETRY[1], self.pace.longest_pause))]
    }

    fn send(&mut self, now: Instant, kind: Kind, body: &[u8]) {
        self.pace.bucket.charge(now, body.len().max(LEAST_COST), RATE, BURST * 2);
        self.pace.window.note_sent(now, body.len());
        self.attachment.send(now, now, kind, body);
    }
}
