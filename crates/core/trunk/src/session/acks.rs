//! Records the datagrams received, to reject replays and to write selective acknowledgements.

use std::collections::VecDeque;

use wire::prefetch::Pass;
use wire::{Instant, Purpose, Span};

use crate::format::{Ack, MAX_PAYLOAD_AGE, Pressure, put_varint};
use crate::measure::Peak;

/// How far back an acknowledgement repeats earlier ones, so that losing a burst of them loses no information.
const COVERAGE: Span = Span::from_millis(100);
/// The bytes of the path MTU that an acknowledgement's runs leave for the rest of the datagram.
const BESIDE_RUNS: usize = 200;
/// The cap on the reordering window. Beyond it, retransmitting is better than waiting.
const MAX_REORDERING: Span = Span::from_millis(40);

/// An acknowledgement is routine once this many datagrams have arrived in sequence, and at a low rate: at most
/// `ROUTINE_STEP` between acknowledgements. It then need cover only those.
pub const ROUTINE_RUN: u8 = 16;
pub const ROUTINE_STEP: u64 = 4;

/// Bitmaps for 64 consecutive datagram numbers.
struct Word {
    /// The datagram itself arrived.
    seen: u64,
    /// Its content arrived: directly, by retransmission or from parity.
    filled: u64,
    opened: Instant,
}

pub struct Receipts {
    /// The replay window. It spans a time and not a count: one word on an idle trunk, thousands on a busy one.
    words: VecDeque<Word>,
    first_word: u64,
    most_words: usize,
    newest: u64,
    /// When that came, and when the newest before it did.
    arrivals: [Instant; 2],
    /// How long the newest waited in this host before it was read.
    pub waited: Span,
    count: u64,
    /// The value of `newest` at the last acknowledgement, and at the last gap, reordering or burst.
    acked: u64,
    irregular: u64,
    reordering: Peak<4>,
    /// Something has come since the last acknowledgement.
    news: bool,
    /// The deadline of the next acknowledgement, and the purpose to mark it with.
    owed: Option<(Instant, Purpose)>,
    is_urgent: bool,
    acked_at: Instant,
    last_ack_len: usize,
    /// The last acknowledgement said that the next may wait longer.
    pub delays_acks: bool,
}

impl Receipts {
    /// It remembers up to `capacity` datagrams.
    pub fn new(capacity: usize) -> Self {
        Self {
            words: VecDeque::new(),
            first_word: 0,
            most_words: capacity / 64,
            newest: 0,
            arrivals: [Instant(0); 2],
            waited: Span::ZERO,
            count: 0,
            acked: 0,
            irregular: 0,
            reordering: Peak::default(),
            news: false,
            owed: None,
            is_urgent: false,
            acked_at: Instant(0),
            last_ack_len: 0,
            delays_acks: false,
        }
    }

    #[inline]
    pub fn prefetch(&self, pass: Pass) {
        pass.fetch_ends(&self.words, 0);
    }

    pub fn newest(&self) -> u64 {
        self.newest
    }

    /// Records an authentic datagram. Returns false if it is a duplicate, or older than the replay window.
    pub fn see(&mut self, now: Instant, number: u64) -> bool {
        self.reach(now, number / 64);
        let Some(word) = self.word(number).filter(|word| word.seen & bit(number) == 0) else { return false };
        word.seen |= bit(number);
        self.count += 1;
        self.news = true;
        if number != self.newest + 1 || number > self.acked + ROUTINE_STEP {
            self.irregular = self.newest.max(number);
        }
        if number >= self.newest {
            (self.newest, self.arrivals) = (number, [now, self.arrivals[0]]);
        }
        true
    }

    /// Records that the content of datagram `number` has arrived. Returns false if it already had, or may have.
    pub fn fill(&mut self, number: u64) -> bool {
        self.word(number).is_some_and(|word| {
            let is_new = word.filled & bit(number) == 0;
            word.filled |= bit(number);
            is_new
        })
    }

    pub fn note_overtaken(&mut self, now: Instant, by: Span) {
        if by > Span::ZERO {
            self.reordering.note(now, by.min(MAX_REORDERING));
        }
    }

    /// Schedules an acknowledgement for `by` at the latest.
    pub fn owe(&mut self, by: Instant, purpose: Purpose) {
        let (earlier_by, earlier_purpose) = self.owed.unwrap_or((by, purpose));
        let keeps = earlier_purpose == Purpose::Traffic || purpose == Purpose::Probe;
        self.owed = Some((by.min(earlier_by), if keeps { earlier_purpose } else { purpose }));
    }

    /// Whether the acknowledgement that is owed was asked for at once.
    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    /// Schedules an acknowledgement for `now`.
    pub fn owe_at_once(&mut self, now: Instant, purpose: Purpose) {
        self.owe(now, purpose);
        self.is_urgent = true;
    }

    pub fn deadline(&self) -> Instant {
        self.owed.map_or(Instant::NEVER, |(by, _)| by)
    }

    /// The purpose of a datagram that would carry only the acknowledgement.
    pub fn purpose(&self) -> Purpose {
        self.owed.map_or(Purpose::Probe, |(_, purpose)| purpose)
    }

    /// Whether there is something to acknowledge, and the last acknowledgement is `spacing` old.
    pub fn has_news(&self, now: Instant, spacing: Span) -> bool {
        self.news && now - self.acked_at >= spacing
    }

    /// The next acknowledgement, which fits a datagram of `mtu` bytes. It is taken to be sent.
    pub fn take_ack<'a>(
        &mut self,
        now: Instant,
        (pressure, waited): (Pressure, Option<Span>),
        delays_acks: bool,
        mtu: usize,
        runs: &'a mut Vec<u8>,
    ) -> Ack<'a> {
        runs.clear();
        self.write_runs(now, mtu - BESIDE_RUNS, runs);
        let (ack_delay, reordering) =
            ((now - self.arrivals[0]) / Ack::ACK_DELAY_UNIT * Ack::ACK_DELAY_UNIT, self.reordering.get(now));
        let ack = Ack {
            newest: self.newest as u32,
            ack_delay,
            count: self.count as u16,
            reordering,
            pressure,
            waited,
            delays_acks,
            runs,
        };
        (self.delays_acks, self.acked, self.is_urgent) = (delays_acks, self.newest, false);
        (self.news, self.owed, self.acked_at, self.last_ack_len) = (false, None, now, ack.encoded_len());
        ack
    }

    /// Whether the last [`ROUTINE_RUN`] datagrams have left nothing to report.
    pub fn is_routine(&self) -> bool {
        self.newest >= self.irregular + u64::from(ROUTINE_RUN)
    }

    /// Whether the next acknowledgement may be a brief one, and may wait as usual.
    pub fn has_nothing_to_report(&self, now: Instant) -> bool {
        self.is_routine() && !self.is_urgent && !self.delays_acks && self.reordering.get(now) == Span::ZERO
    }

    pub fn last_arrivals(&self) -> [Instant; 2] {
        self.arrivals
    }

    /// The newest datagram that has been acknowledged.
    pub fn acked(&self) -> u64 {
        self.acked
    }

    /// The low bits of the count of datagrams that never came.
    pub fn missed(&self) -> u16 {
        (self.newest + 1).wrapping_sub(self.count) as u16
    }

    /// Records that all up to `newest` have come in sequence, and that those after `acked` must be acknowledged `by` then.
    pub fn catch_up(&mut self, newest: u64, arrivals: [Instant; 2], acked: u64, by: Instant) {
        while self.newest < newest {
            let (first, last) = (self.newest + 1, newest.min((self.newest + 1) | 63));
            self.reach(arrivals[0], first / 64);
            let (word, bits) =
                (self.word(first).expect("the window has reached it"), (bit(last) - bit(first)) | bit(last));
            (word.seen, word.filled) = (word.seen | bits, word.filled | bits);
            (self.count, self.newest) = (self.count + last - self.newest, last);
        }
        (self.arrivals, self.acked, self.news) = (arrivals, acked, acked < newest);
        self.owed = (by != Instant::NEVER).then_some((by, Purpose::Traffic));
    }

    pub fn last_ack_len(&self) -> usize {
        self.last_ack_len
    }

    fn write_runs(&self, now: Instant, most: usize, out: &mut Vec<u8>) {
        let (mut filled, mut run) = (true, 0);
        let mut left = (self.newest % 64) as u32 + 1;
        // What arrived just before the last acknowledgement is repeated, even if that was long ago.
        let since = self.acked_at.min(now) - COVERAGE;
        for word in self.words.iter().rev() {
            while left > 0 && out.len() < most {
                let bits = word.filled << (64 - left);
                let same = if filled { bits.leading_ones() } else { bits.leading_zeros() }.min(left);
                (run, left) = (run + u64::from(same), left - same);
                if left > 0 {
                    put_varint(out, std::mem::take(&mut run));
                    filled = !filled;
                }
            }
            if word.opened < since || left > 0 {
                break;
            }
            left = 64;
        }
        if filled {
            put_varint(out, run);
        }
    }

    fn word(&mut self, number: u64) -> Option<&mut Word> {
        self.words.get_mut((number / 64).checked_sub(self.first_word)? as usize)
    }

    /// Slides the window until it holds word `last`.
    fn reach(&mut self, now: Instant, last: u64) {
        if last >= self.first_word + (self.words.len() + self.most_words) as u64 {
            self.words.clear();
            self.first_word = last + 1 - self.most_words as u64;
        }
        while last >= self.first_word + self.words.len() as u64 {
            self.words.push_back(Word { seen: 0, filled: 0, opened: now });
            while self.words.len() > self.most_words
                || self.words.get(1).is_some_and(|next| now - next.opened > MAX_PAYLOAD_AGE)
            {
                self.words.pop_front();
                self.first_word += 1;
            }
        }
    }
}

fn bit(number: u64) -> u64 {
    1 << (number % 64)
}
