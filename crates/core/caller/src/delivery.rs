//! Where the receiver drops media that is late or a duplicate, and reassembles large packets.

use std::ops::Range;

use wire::replay_window::Seen;
use wire::{Deadline, Instant, Span, Timestamp};

use crate::seal::{Form, MAX_PLAIN, Opened};
use crate::sender_clock::{SenderClock, Stamp};
use crate::{Stream, Summary};

/// The largest payload that is not split. It leaves space for the timestamp and for audio's one-byte trailer.
pub const MAX_WHOLE: usize = MAX_PLAIN - size_of::<Stamp>() - 1;

/// Each piece starts with its index and the number of pieces.
const PIECE: usize = MAX_WHOLE - 2;

/// A margin added to every age, for what no hop can measure: a small asymmetry between a path's two directions.
const MARGIN: Span = Span::from_millis(1);

/// Media counts as interrupted once all of it has been late for this long, and until none has come for this long.
const LATE_FOR: Span = Span::from_secs(1);

/// The most payloads under reassembly. About 60 video packets are sent in one lifetime, and few are incomplete at once.
const MAX_INCOMPLETE: usize = 64;

/// Splits a payload that is too large for one sealed packet. The last piece is never full, so edges can tell where it ends.
pub fn pieces(payload: &[u8]) -> impl Iterator<Item = ([u8; 2], &[u8])> {
    let count = piece_count(payload.len()) as u8;
    (0..count).map(move |index| [index, count]).zip(payload.chunks(PIECE).chain([&[][..]]))
}

/// How many sealed packets a payload of so many `bytes` takes.
pub fn piece_count(bytes: usize) -> usize {
    if bytes > MAX_WHOLE { bytes / PIECE + 1 } else { 1 }
}

/// The sequence numbers of the whole payload that `packet` is of.
pub fn extent(packet: &Opened) -> Range<u32> {
    let head = packet.plain.get(size_of::<Stamp>()..).and_then(<[u8]>::first_chunk);
    let [index, count] = head.filter(|_| packet.form == Form::Piece).map_or([0, 1], |it| it.map(u32::from));
    let first = packet.sequence.saturating_sub(index);
    first..first + count.max(1)
}

struct Incomplete {
    /// The stream, the sender's incarnation and the first piece's sequence number.
    name: (Stream, u64, u32),
    missing: u8,
    payload: Vec<u8>,
}

/// Decides which arriving media packets are delivered, and counts the rest.
pub struct Arrivals {
    started: Instant,
    deadline: Deadline,
    /// The other party's most recently heard incarnation, and what is known of its clock.
    sender: (u64, SenderClock),
    incomplete: Vec<Incomplete>,
    /// When the first and the last late packet came, of those since the last that was delivered.
    late: Option<(Instant, Instant)>,
}

impl Arrivals {
    pub fn new(now: Instant, deadline: Deadline) -> Self {
        let sender = (0, SenderClock::new(deadline));
        Self { started: now, deadline, sender, incomplete: Vec::new(), late: None }
    }

    /// Since when all media has been late, if that has gone on for long.
    pub fn late_since(&self, now: Instant) -> Option<Instant> {
        self.late.filter(|&(first, last)| last - first >= LATE_FOR && now - last < LATE_FOR).map(|it| it.0)
    }

    /// One that predates this incarnation and is not bound to it is not, since the previous one may have delivered it.
    pub fn is_for_us(&self, hops: Timestamp, packet: &Opened) -> bool {
        packet.bound || hops.earliest() >= self.started
    }

    /// The payload to deliver and when it was sent, if `packet` completes one that may be delivered.
    pub fn judge(
        &mut self,
        now: Instant,
        hops: Timestamp,
        stream: Stream,
        mut packet: Opened,
        summary: &mut Summary,
    ) -> Option<(Vec<u8>, Instant)> {
        let stamp: Stamp = *packet.plain.first_chunk()?;
        packet.plain.drain(..stamp.len());
        let counts = u64::from(packet.form != Form::Piece || packet.plain.first() == Some(&0));
        match packet.seen {
            Seen::Before => summary.duplicates_dropped += counts,
            Seen::Unknown => summary.late_dropped += counts,
            Seen::Never if !self.is_for_us(hops, &packet) => summary.unreadable_dropped += counts,
            Seen::Never => {
                if self.sender.0 != packet.incarnation {
                    self.sender = (packet.incarnation, SenderClock::new(self.deadline));
                }
                let said = self.sender.1.earliest(now, hops, stamp);
                let sent_at = self.sender.1.in_order(now, stream, packet.sequence, stamp, said) - MARGIN;
                let payload =
                    if packet.form == Form::Piece { self.join(stream, &packet)? } else { packet.plain };
                if now - sent_at <= self.deadline.span() {
                    (summary.received, self.late) = (summary.received + 1, None);
                    return Some((payload, sent_at));
                }
                summary.late_dropped += 1;
                self.late = Some((self.late.map_or(now, |(first, _)| first), now));
            }
        }
        None
    }

    fn join(&mut self, stream: Stream, packet: &Opened) -> Option<Vec<u8>> {
        let (&[index, count], bytes) = packet.plain.split_first_chunk()?;
        let name = (stream, packet.incarnation, packet.sequence.checked_sub(index.into())?);
        let at = self.incomplete.iter().position(|other| other.name == name).unwrap_or_else(|| {
            if self.incomplete.len() == MAX_INCOMPLETE {
                self.incomplete.remove(0);
            }
            self.incomplete.push(Incomplete { name, missing: count.max(1), payload: Vec::new() });
            self.incomplete.len() - 1
        });
        let Incomplete { missing, payload, .. } = &mut self.incomplete[at];
        let start = usize::from(index) * PIECE;
        payload.resize(payload.len().max(start + bytes.len()), 0);
        payload[start..start + bytes.len()].copy_from_slice(bytes);
        *missing -= 1;
        (*missing == 0).then(|| self.incomplete.remove(at).payload)
    }
}
