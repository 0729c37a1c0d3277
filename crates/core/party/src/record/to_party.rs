//! A packet for the party: whether it is a copy, and whether it is still in time.

use std::ops::Deref;

use rtp::Protocol;
use rtp::age::STOPPED;
use wire::{Instant, Kind, Span};

use super::{DTLS_LIFETIME, MediaRecord, classify};
use crate::downlink::Downlink;
use crate::{LastMile, Terms};

/// A party that is away gets no video while its link has this much queue, as with the library. Video can fill a queue
/// faster than challenges can follow it, and nothing else limits it if the relays at the party's home are down.
const VIDEO_QUEUE: Span = Span::from_millis(70);

/// The operator is told once all packets for a party have been late for this long.
const LATE_FOR: Span = Span::from_secs(1);

/// Bounds what waits for one party: a third of a second of video at 3 Mbit/s each way.
pub const MOST_HELD: usize = 256;

/// What becomes of a packet for the party.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sending {
    /// It has left, or waits briefly for the one before it.
    Sent,
    /// It is a copy from a handshake that has finished, and is dropped.
    Repeat,
    /// It would be late, or would add to the queue of a link, and is dropped.
    Late {
        /// All have been for so long that the operator should now be told.
        is_lasting: bool,
    },
}

impl MediaRecord {
    /// Whether a packet that came now would be the first for long.
    #[inline]
    pub fn would_resume(&self, now: Instant) -> bool {
        now >= self.last_delivery + STOPPED
    }

    /// Whether a `packet` that was `sent` then has been here before. One that was lent may come back, if it `is_handed` here.
    #[inline(always)]
    pub fn is_copy_for_party(&mut self, sent: Instant, packet: &[u8], is_handed: bool) -> bool {
        let downlink = &mut self.downlink;
        if let Some(lent) = downlink.lent.as_mut().filter(|_| is_handed) {
            lent.remove(packet);
        }
        downlink.recent.allow_retransmission(sent, packet);
        downlink.recent.contains(packet) || downlink.is_lent(packet)
    }

    /// Notes a `packet` that is lent to the standby.
    pub fn note_lent(&mut self, now: Instant, packet: &[u8]) {
        in_use(&mut self.downlink).lend(now, packet);
    }

    /// Notes one that is handed on to the party's edge.
    pub fn note_handed_on(&mut self, now: Instant, packet: &[u8]) {
        in_use(&mut self.downlink).recent.insert(now, packet);
    }

    /// Takes a `piece` of a packet, and gives that packet if it is now whole.
    pub fn join(&mut self, now: Instant, piece: &[u8]) -> Option<impl Deref<Target = [u8]> + use<>> {
        let downlink = in_use(&mut self.downlink);
        downlink.is_new(now, piece).then(|| downlink.joiner.join(now, piece)).flatten()
    }

    /// Keeps a `packet` until the party has proved itself, and says whether there was room.
    pub fn withhold(&mut self, sent: Instant, packet: &[u8]) -> bool {
        let withheld = &mut in_use(&mut self.downlink).withheld;
        let has_room = withheld.len() < MOST_HELD;
        withheld.extend(has_room.then(|| (sent, packet.to_vec())));
        self.withholds = true;
        has_room
    }

    /// Whether it may keep any.
    pub fn withholds(&self) -> bool {
        self.withholds
    }

    /// Those packets, each with its send time.
    pub fn take_withheld(&mut self) -> Vec<(Instant, Vec<u8>)> {
        if std::mem::take(&mut self.withholds) {
            std::mem::take(&mut self.downlink.withheld)
        } else {
            Vec::new()
        }
    }

    /// Passes to `send` a whole `packet` that the other party `sent` then, with the time when it would be late on this `last_mile`.
    #[inline(always)]
    pub fn send(
        &mut self,
        (now, sent): (Instant, Instant),
        terms: &Terms,
        last_mile: &LastMile,
        packet: &[u8],
        send: impl FnMut(&[u8], Instant),
    ) -> Sending {
        let (downlink, is_away) = (in_use(&mut self.downlink), terms.link.is_some());
        let is_video = classify(&mut downlink.classifier, now, packet) == Some(Kind::Video);
        let sent = if is_video { sent } else { downlink.overtaking.date(now, sent, packet) };
        // A failover replays to all parties at once. No challenge has met the queue that this makes on a full link.
        let took_over = if terms.is_edge { self.took_over } else { now };
        let replay_queue = if is_away { took_over - sent } else { Span::ZERO };
        let way_down = last_mile.downlink_delay(now, terms.link) + replay_queue + self.stalls.margin();
        let expires = match Protocol::of(packet) {
            Protocol::Dtls if !rtp::is_channel_data(packet) => sent + DTLS_LIFETIME + terms.deadline.extra(),
            _ => sent + (terms.deadline.span() - way_down),
        };
        let is_lasting = self.late.is_some_and(|(first, last)| (last..now).contains(&(first + LATE_FOR)));
        self.late = (now >= expires).then(|| (self.late.map_or(now, |(first, _)| first), now));
        if now >= expires || (is_video && is_away && last_mile.downlink_queue(now) >= VIDEO_QUEUE) {
            return Sending::Late { is_lasting: is_lasting && now >= expires };
        } else if self.handshake.is_copy(packet) {
            return Sending::Repeat;
        }
        downlink.push(now, packet, is_video, expires, send);
        if is_video {
            self.reordered_until = downlink.resequencer.deadline();
        }
        Sending::Sent
    }

    /// Passes to `send` what has waited long enough for its turn. If the party can't be reached, all that waits is dropped.
    pub fn release_reordered(&mut self, now: Instant, send: Option<impl FnMut(&[u8], Instant)>) {
        let downlink = &mut self.downlink;
        match send {
            Some(_) if now < self.reordered_until => return,
            Some(send) => downlink.resequencer.release(now, send),
            None => downlink.resequencer = Default::default(),
        }
        self.reordered_until = downlink.resequencer.deadline();
    }

    /// Frees what only an edge needs, once no copy could still be in time.
    pub fn drop_idle_downlink(&mut self, now: Instant) {
        if self.downlink.is_used && self.downlink.is_idle(now) {
            self.downlink = Downlink::new(self.downlink.recent.memory());
        }
    }
}

#[inline(always)]
fn in_use(downlink: &mut Downlink) -> &mut Downlink {
    downlink.is_used = true;
    downlink
}
