//! The party record: a log of what one party of one call sent, received and was told.

use scenario::ProfileId;
use serde::{Deserialize, Serialize};
use wire::prefetch::Pass;
use wire::{Instant, Party, RelayId, SiteId, Span, VideoRate};

use super::packets::{Cursor, Stream};
use super::payload::{CONTROL, Label};
use super::recording::{Heading, Recorder, Topic};

/// The page size: small enough that 80,000 open party records fit in memory, and large enough that their index does
/// too.
const PAGE: usize = 2_048;

/// About the size of "mute", or of one ICE candidate.
const CONTROL_BODY: usize = 64;

/// What is known of a call before it is placed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    /// No other call of the run has it, on any machine. A retry is a new call.
    pub number: u32,
    /// Its group's index in the scenario.
    pub group: usize,
    /// The video that each party sends at its full rate.
    pub video: VideoRate,
    /// The sites of parties A and B.
    pub homes: [SiteId; 2],
}

/// A datagram of the library that a last mile held or lost. It is encrypted, so nobody knows which packets it had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Datagram {
    /// Whether it was on its way from the party.
    pub is_uplink: bool,
    /// Its bytes, without IP and UDP headers.
    pub size: u16,
    /// How long ago it came to the last mile.
    pub age: Span,
    /// How long jitter, queues and stalls held it, unless it was lost.
    pub held: Option<Span>,
}

/// Everything in a party record but the ordinary media packets.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Entry {
    Joined(Call),
    Measured { weight: f64 },
    Admitted,
    Refused,
    Route { edge: Option<RelayId>, path: Vec<SiteId> },
    Offline(bool),
    LastMile { profile: ProfileId, position: Span },
    Held { sender: Party, channel: u8, number: u32, by: Span },
    LostOnUplink { bytes: u64 },
    Edge { relay: RelayId, is_first_choice: bool },
    HungUp,
    Dropped,
    LateDropped(u64),
    Foreign,
    Corrupt,
    ControlOffered { seq: Option<u64> },
    ControlAcked { seq: u64 },
    ControlReceived { seq: u64 },
    ControlGarbled,
    WebRtcRepeats(u64),
    Upgrade { is_granted: bool },
    Withheld { bytes: u32 },
    Ended { is_settled: bool },
    Overtime,
    Lost { sender: Party, channel: u8, number: u32 },
    Crossed(Datagram),
}

/// The record that one party keeps. It makes the payloads that the party sends, and examines those it gets.
#[derive(Debug)]
pub struct PartyRecord {
    call: u32,
    party: Party,
    entries: Vec<u8>,
    packets: Vec<u8>,
    cursor: Cursor,
    sent: [u32; 2],
    controls_taken: u32,
    pages: u32,
}

impl PartyRecord {
    /// The party record of a party that joins `call` now.
    pub fn new(now: Instant, call: Call, party: Party) -> Self {
        let mut party_record = Self::reopen(call.number, party, 0);
        party_record.note(now, &Entry::Joined(call));
        party_record
    }

    /// More of a party record that has been closed so many times, and that follows no packets.
    pub fn reopen(call: u32, party: Party, pages: u32) -> Self {
        Self {
            call,
            party,
            entries: Vec::new(),
            packets: Vec::new(),
            cursor: Cursor::default(),
            sent: [0; 2],
            controls_taken: 0,
            pages,
        }
    }

    /// From now on every packet is followed. `weight` is 1 over the call's chance of being in the sample.
    pub fn measured(&mut self, now: Instant, weight: f64) {
        self.note(now, &Entry::Measured { weight });
    }

    /// The party was told that the call is admitted.
    pub fn admitted(&mut self, now: Instant) {
        self.note(now, &Entry::Admitted);
    }

    /// The party was told that the call is refused.
    pub fn refused(&mut self, now: Instant) {
        self.note(now, &Entry::Refused);
    }

    /// The party was told its edge, and the sites that its media now takes.
    pub fn route(&mut self, now: Instant, edge: Option<RelayId>, path: &[SiteId]) {
        self.note(now, &Entry::Route { edge, path: path.to_vec() });
    }

    /// A `caller-offline` fault cut the party off, or let it back.
    pub fn offline(&mut self, now: Instant, offline: bool) {
        self.note(now, &Entry::Offline(offline));
    }

    /// From now on the party has this kind of last mile, and is at this `position` in its traces.
    pub fn last_mile(&mut self, now: Instant, profile: ProfileId, position: Span) {
        self.note(now, &Entry::LastMile { profile, position });
    }

    /// The jitter, queues and stalls of a WebRTC party's last mile held this `payload`, in either direction, `by` so long.
    pub fn held(&mut self, now: Instant, payload: &[u8], by: Span) {
        if let Some(Label { party, channel, number, .. }) =
            Label::read(payload).filter(|it| it.call == self.call)
        {
            self.note(now, &Entry::Held { sender: party, channel, number, by });
        }
    }

    /// A WebRTC party's last mile lost this `payload`, in either direction.
    pub fn lost(&mut self, now: Instant, payload: &[u8]) {
        if let Some(label) = Label::read(payload).filter(|it| it.call == self.call) {
            self.note(
                now,
                &Entry::Lost { sender: label.party, channel: label.channel, number: label.number },
            );
        }
    }

    /// The last mile of a party that uses the library has just passed this `datagram` on, or has lost it.
    pub fn crossed(&mut self, now: Instant, datagram: Datagram) {
        self.note(now, &Entry::Crossed(datagram));
    }

    /// The party's last mile lost so many of the `bytes` that it sent, which no other counter saw.
    pub fn lost_on_uplink(&mut self, now: Instant, bytes: u64) {
        self.note(now, &Entry::LostOnUplink { bytes });
    }

    /// The party was seen to send its media to `relay` from now on. Its first choice is the first in its
    /// credential, or the one to which it was sent to even out the relays' load.
    pub fn edge(&mut self, now: Instant, relay: RelayId, is_first_choice: bool) {
        self.note(now, &Entry::Edge { relay, is_first_choice });
    }

    /// This party chose to hang up.
    pub fn hung_up(&mut self, now: Instant) {
        self.note(now, &Entry::HungUp);
    }

    /// The call ended for this party, by anything but a hang-up or a refusal.
    pub fn dropped(&mut self, now: Instant) {
        self.note(now, &Entry::Dropped);
    }

    /// The party's caller has ended. It `is_settled` if it is sure that it has had every acknowledged message.
    pub fn ended(&mut self, now: Instant, is_settled: bool) {
        self.note(now, &Entry::Ended { is_settled });
    }

    /// The time for collecting control messages is over, so any that follow come too late to count as delivered.
    pub fn overtime(&mut self, now: Instant) {
        self.note(now, &Entry::Overtime);
    }

    /// The system's own count, so far, of the packets for this party that it dropped as late.
    pub fn late_dropped(&mut self, now: Instant, count: u64) {
        self.note(now, &Entry::LateDropped(count));
    }

    /// How many packets a WebRTC party has dropped so far because it had them already.
    pub fn webrtc_repeats(&mut self, now: Instant, count: u64) {
        self.note(now, &Entry::WebRtcRepeats(count));
    }

    /// Replaces `payload` with the stream's next packet, which counts as sent now.
    pub fn send(&mut self, now: Instant, stream: Stream, len: usize, payload: &mut Vec<u8>) {
        self.label(self.party, stream as u8, self.sent[stream as usize]).write(len, payload);
        self.sent[stream as usize] += 1;
        self.cursor.sent(now, stream, len as u16, &mut self.packets);
    }

    /// The party made a video frame smaller by so many `bytes`, or left it out, because it was told a lower rate.
    pub fn withheld(&mut self, now: Instant, bytes: usize) {
        self.note(now, &Entry::Withheld { bytes: bytes as u32 });
    }

    /// The party was given the answer to its call's request for video.
    pub fn upgrade(&mut self, now: Instant, is_granted: bool) {
        self.note(now, &Entry::Upgrade { is_granted });
    }

    /// The party was handed `payload` as part of `stream`.
    pub fn receive(&mut self, now: Instant, stream: Stream, payload: &[u8]) {
        match Label::read(payload) {
            None => self.note(now, &Entry::Corrupt),
            Some(label) if label == self.label(self.party.other(), stream as u8, label.number) => {
                self.cursor.received(now, stream, label.number, &mut self.packets);
            }
            Some(_) => self.note(now, &Entry::Foreign),
        }
    }

    /// Offers the next control message to `send`, which gives its `seq`, or `None` if it was not taken.
    pub fn offer_control(&mut self, now: Instant, send: impl FnOnce(&[u8]) -> Option<u64>) {
        let mut body = Vec::new();
        self.label(self.party, CONTROL, self.controls_taken + 1).write(CONTROL_BODY, &mut body);
        let seq = send(&body);
        self.controls_taken += u32::from(seq.is_some());
        self.note(now, &Entry::ControlOffered { seq });
    }

    /// The party was told that its message `seq` is safe.
    pub fn control_acked(&mut self, now: Instant, seq: u64) {
        self.note(now, &Entry::ControlAcked { seq });
    }

    /// The party was handed `body` as the other's message `seq`.
    pub fn control_received(&mut self, now: Instant, seq: u64, body: &[u8]) {
        let expected = u32::try_from(seq).map(|number| self.label(self.party.other(), CONTROL, number));
        let genuine = expected.is_ok_and(|expected| Label::read(body) == Some(expected));
        self.note(now, &if genuine { Entry::ControlReceived { seq } } else { Entry::ControlGarbled });
    }

    /// Prefetches the memory in which the next packet will be noted.
    pub fn prefetch(&self, pass: Pass) {
        pass.fetch_end(&self.packets, 1);
    }

    /// Hands over a page, if one is full. It is cheap enough to call after every packet.
    pub fn spill(&mut self, recorder: &mut Recorder) {
        if self.entries.len() + self.packets.len() >= PAGE {
            self.close(recorder);
        }
    }

    /// Hands over all that is left.
    pub fn close(&mut self, recorder: &mut Recorder) {
        for (topic, page) in [(Topic::Entries, &mut self.entries), (Topic::Packets, &mut self.packets)] {
            if !page.is_empty() {
                recorder
                    .append(Heading { call: self.call, party: self.party, topic, page: self.pages }, page);
                page.clear();
            }
        }
        self.pages += 1;
    }

    fn label(&self, party: Party, channel: u8, number: u32) -> Label {
        Label { call: self.call, party, channel, number }
    }

    fn note(&mut self, now: Instant, entry: &Entry) {
        postcard::to_io(&(now, entry), &mut self.entries).expect("entries are plain data");
    }
}

/// Reads a party record's entries back, in microseconds since time 0, which is `zero` on the writer's clock.
pub(crate) fn read<'a>(pages: impl Iterator<Item = &'a [u8]>, zero: i64) -> Option<Vec<(i64, Entry)>> {
    let mut entries = Vec::new();
    for mut page in pages {
        while !page.is_empty() {
            let ((time, entry), rest) = postcard::take_from_bytes::<(Instant, Entry)>(page).ok()?;
            entries.push(((time.0 as i64).wrapping_sub(zero), entry));
            page = rest;
        }
    }
    Some(entries)
}
