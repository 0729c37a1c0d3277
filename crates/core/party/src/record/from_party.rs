//! A packet that is known to be the party's own: its age, and whether it goes on.

use rtp::age::{NOTABLE, PAUSE, STOPPED};
use rtp::{Protocol, is_handshake};
use wire::{Instant, Kind, Leg, Span, VideoRate};

use super::{MediaRecord, classify};
use crate::{LastMile, Terms, rate, shaper};

/// A packet from a party, to be carried to the other as it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Media {
    /// The party.
    pub leg: Leg,
    /// Its slot in the relay's flow table.
    pub flow: u32,
    /// What it seems to be.
    pub kind: Kind,
    /// When the party sent it, estimated from the RTT.
    pub sent: Instant,
    /// It is video beyond the party's rate, to be carried only where there is capacity to spare.
    pub is_excess: bool,
    /// Its party has another edge, which holds the reservation. It may go only as best effort.
    pub is_unreserved: bool,
}

/// What a packet is, and when it was sent.
#[derive(Clone, Copy)]
pub struct Dated {
    /// How long it seems to have waited, if only an echo can tell whether it has, and one is due.
    doubted_wait: Option<Span>,
    kind: Kind,
    /// The earliest that it was sent, and how far it is behind the newest of its stream.
    sent: Instant,
    lag: Span,
    /// What it adds to the rate that must be reserved.
    video_bytes: usize,
}

impl Dated {
    /// Whether the party should be challenged. Echoes wait in the relay's own `backlog` too, so that much proves nothing.
    #[inline]
    pub fn needs_echo(&self, backlog: Span) -> bool {
        self.doubted_wait.is_some_and(|wait| wait - backlog >= NOTABLE)
    }
}

/// What becomes of a packet from the party.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It goes on now.
    Pass(Media),
    /// It will come from [`MediaRecord::release_shaped`].
    Held,
    /// It is video beyond the party's rate, and is dropped.
    OverRate,
    /// It may have passed before, and is dropped.
    Repeat,
}

/// What a packet has shown that control must act on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum News {
    /// The party has repeated a packet after so long.
    Repeated(Span),
    /// It needs another [reservation](MediaRecord::follower).
    NewRate,
}

impl MediaRecord {
    /// Dates a `packet` that `arrived` by this `last_mile` then at the earliest, unless it is neither DTLS nor SRTP.
    /// It may have come over TCP, and across a [`link`](Terms::link).
    #[inline(always)]
    pub fn date(
        &mut self,
        (now, arrived): (Instant, Instant),
        last_mile: &mut LastMile,
        (is_tcp, link): (bool, Option<Span>),
        packet: &[u8],
    ) -> Option<Dated> {
        self.handshake.on_sent(packet);
        let stall = self.stalls.on_packet(arrived);
        let kind = classify(&mut self.classifier, arrived, packet)?;
        let video_bytes = rate::bytes_to_reserve(kind, packet, self.ssrc());
        if let Some(position @ (ssrc, _)) = rtp::position(packet)
            && (kind == Kind::Audio || self.ssrc() == Some(ssrc) || arrived >= self.positioned + STOPPED)
        {
            (self.position, self.positioned) = (Some(position), arrived);
        }
        // A backlog on TCP has one date, which would make later packets seem to wait. So timestamps are compared with the present.
        let timed = if is_tcp { now } else { arrived };
        let lag = self.uplink.lag(timed, packet);
        let longest = last_mile.longest_wait(timed);
        let wait = if Protocol::of(packet) == Protocol::Rtcp || rtp::is_channel_data(packet) {
            if rtp::is_channel_data(packet) && arrived >= self.positioned + PAUSE {
                last_mile.note_undated_data(now);
            }
            // No echo can be overdue at a relay to which the party has only just turned.
            let is_unasked = !last_mile.has_echoed_since(self.heard_since.unwrap_or(arrived));
            let is_overdue = is_unasked || last_mile.is_echo_overdue(now);
            let wait = self.uplink.wait_of_data(timed, longest.unwrap_or_default(), is_overdue);
            self.uplink.beside_audio(timed, wait.max(last_mile.queue(now)))
        } else {
            self.uplink.wait(timed, packet, kind == Kind::Video, longest)
        };
        let sent = (arrived - last_mile.uplink_delay(now, link) - stall)
            .min(timed - last_mile.uplink_delay_after(wait, link))
            - lag;
        // A connection's input is dated to the start of its backlog until something short comes by itself, as an echo does.
        let is_behind = now - arrived > wire::STALL && is_tcp;
        let doubted_wait = Some(if is_behind { Span(u64::MAX) } else { wait })
            .filter(|&wait| wait >= NOTABLE && last_mile.is_challenge_due(now));
        Some(Dated { doubted_wait, kind, sent, lag, video_bytes })
    }

    /// Decides about a `packet` of an admitted party, which has just been `dated`. A relay that `is_overloaded` holds nothing back.
    #[inline(always)]
    pub fn judge(
        &mut self,
        (now, arrived): (Instant, Instant),
        terms: &Terms,
        Dated { kind, sent, lag, video_bytes, .. }: Dated,
        packet: &[u8],
        is_overloaded: bool,
    ) -> (Verdict, Option<News>) {
        let since = *self.heard_since.get_or_insert(arrived);
        self.passed_on.allow_retransmission(arrived, packet);
        if self.passed_on.contains(packet) {
            return (Verdict::Repeat, Some(News::Repeated(lag)));
        } else if self.may_have_passed_elsewhere(terms, (since, arrived), lag, packet)
            || self.classifier.is_surplus_resend(arrived, packet)
        {
            return (Verdict::Repeat, None);
        }
        let limit = terms.video_limit.min(VideoRate::MOST);
        let has_outgrown = limit != VideoRate::NONE && self.shaper.is_outgrown(now);
        let has_new_rate = self.follower.on_packet(now, video_bytes, has_outgrown, limit);
        let (leg, flow, is_unreserved) = (terms.leg, terms.flow, !terms.is_reserved);
        let media = Media { leg, flow, kind, sent, is_excess: false, is_unreserved };
        // Without video there is nothing to shape, and the packets of a high-rate audio codec may look like video.
        let shaped = (limit != VideoRate::NONE).then(|| self.shaper.offer(now, media, packet, is_overloaded));
        if shaped.is_some() {
            self.shaped_until = self.shaper.deadline();
        }
        let verdict = match shaped {
            None | Some(shaper::Verdict::Pass) => Verdict::Pass(media),
            Some(shaper::Verdict::Excess) => Verdict::Pass(Media { is_excess: true, ..media }),
            Some(shaper::Verdict::Held) => Verdict::Held,
            Some(shaper::Verdict::Dropped) => Verdict::OverRate,
        };
        if verdict != Verdict::OverRate && !is_handshake(packet) {
            self.passed_on.insert(now, packet);
        }
        (verdict, has_new_rate.then_some(News::NewRate))
    }

    /// The next packet that was [held](Verdict::Held), and has waited long enough.
    pub fn release_shaped(&mut self, now: Instant) -> Option<(Media, Vec<u8>)> {
        (now >= self.shaped_until).then_some(())?;
        let released = self.shaper.release(now);
        self.shaped_until = self.shaper.deadline();
        released
    }

    /// Whether the party's former edge may have passed on a `packet`. Its media has come here `since` then. The other party's
    /// edge can't be left to tell, since it may have changed at the same moment.
    ///
    /// Its first copy was sent a `lag` ago, if a newer packet shows that. Otherwise it was as long ago as its audio's clock
    /// says, or the party's habit allows.
    #[inline]
    fn may_have_passed_elsewhere(
        &mut self,
        terms: &Terms,
        (since, arrived): (Instant, Instant),
        lag: Span,
        packet: &[u8],
    ) -> bool {
        let is_new_here = arrived < since + terms.deadline.span();
        let by_clock = is_new_here.then(|| self.audio_clock.lag(arrived, packet)).flatten();
        !is_handshake(packet)
            && arrived - since < lag.max(terms.repeats_within).max(by_clock.unwrap_or_default())
    }
}
