//! A media packet's way from the app to the trunk, and a payload's way from the trunk to the app.

use trunk::Peer;
use wire::reception::{Meter, Sample};
use wire::replay_window::Seen;
use wire::{Instant, Kind, MAX_SEALED, Span, Timestamp};

use crate::ending::Phase;
use crate::seal::{Form, Opened};
use crate::{
    Caller, Event, MAX_PAYLOAD, SendError, Stream, attachment, circuit_breaker, delivery, sender_clock,
};

/// Longer than the gap of a failover, and short enough for two tries within a second.
const RECLAIM_AFTER: Span = Span::from_millis(400);

impl Caller {
    /// Sends a media packet.
    pub fn send_media(&mut self, now: Instant, stream: Stream, payload: &[u8]) -> Result<(), SendError> {
        self.send_media_stamped(now, now, stream, payload)
    }

    /// Sends a media packet that has been waiting since `sent_at`, which counts against its lifetime.
    pub fn send_media_stamped(
        &mut self,
        now: Instant,
        sent_at: Instant,
        stream: Stream,
        payload: &[u8],
    ) -> Result<(), SendError> {
        if self.phase != Phase::Live {
            return Err(SendError::Ended);
        } else if !self.is_admitted() {
            return Err(SendError::NotAdmitted);
        } else if payload.len() > MAX_PAYLOAD {
            return Err(SendError::TooLarge);
        } else if stream == Stream::Video
            && !self.attachment.admission.admits_video(now, sent_at, payload.len())
        {
            if !self.attachment.admission.is_video_limited() {
                // Its edge would have dropped it. An empty packet takes its place, so that the receiver counts the loss.
                let mut buffer = [0; MAX_SEALED];
                self.attachment.admission.cost.note(now, true, 0, true);
                self.attachment.send(
                    now,
                    sent_at,
                    Kind::Video,
                    self.seal.seal(Kind::Video, Form::Full, &[], &mut buffer),
                );
            }
            return Ok(());
        } else if stream == Stream::Audio {
            self.attachment.admission.cost.note(now, false, payload.len(), true);
        }
        let (stamp, sent_at) = sender_clock::stamp(sent_at);
        let (kind, mut buffer) = (stream.into(), [0; MAX_SEALED]);
        // Video that is queued for the uplink must not be counted as lost.
        if !self.attachment.is_video_waiting() {
            self.video_sent = self.seal.count(Kind::Video) as u8;
        }
        if stream == Stream::Video {
            self.reports_video_until = now + circuit_breaker::REPORT_FOR;
        }
        let is_short = stream == Stream::Audio && now >= self.reports_video_until && self.seal.allows_short();
        let trailer =
            [circuit_breaker::trailer(self.video_sent, self.attachment.admission.is_access_limited())];
        let trailer = if stream == Stream::Audio { &trailer[..] } else { &[] };
        let mut send = |form, parts: &[&[u8]]| {
            self.attachment.send(now, sent_at, kind, self.seal.seal(kind, form, parts, &mut buffer));
        };
        if payload.len() > delivery::MAX_WHOLE {
            delivery::pieces(payload)
                .for_each(|(head, piece)| send(Form::Piece, &[&stamp, &head, piece, trailer]));
        } else if is_short {
            send(Form::Short, &[&stamp, payload]);
        } else {
            send(Form::Full, &[&stamp, payload, trailer]);
        }
        // Video may be shed on the way, so only audio shows the other party that we are here.
        if stream == Stream::Audio {
            self.control.spoke(now);
        }
        Ok(())
    }

    pub(crate) fn handle_payload(&mut self, now: Instant, relay: Peer, sent_at: Timestamp, payload: &[u8]) {
        let Some((kind, body)) = attachment::split(payload) else { return };
        let stream = match kind {
            Kind::Audio => Stream::Audio,
            Kind::Video => Stream::Video,
            Kind::Signal => return self.handle_signal(now, relay, body),
            Kind::Control => {
                if let Some(note) = self.open(now, kind, body).filter(|note| note.seen == Seen::Never) {
                    let sent = (sent_at.earliest(), now - sent_at.earliest() <= self.media_deadline().span());
                    self.control.handle_note(now, sent, &note.plain, &mut self.seal, &mut self.events);
                }
                return;
            }
        };
        let packet = self.open(now, kind, body);
        // An incarnation that does not know us yet is being greeted anyway.
        if self.seal.is_known() && packet.as_ref().is_none_or(|it| it.seen == Seen::Never) {
            self.control.heard_media(now, packet.as_ref().map(|it| it.incarnation));
        }
        let Some(mut packet) = packet else { return };
        if self.control.has_predecessor() {
            self.reclaims_at = now + RECLAIM_AFTER;
        }
        if self.arrivals.is_for_us(sent_at, &packet) {
            self.loss.note(stream, &packet);
        }
        if stream == Stream::Audio
            && packet.form != Form::Short
            && let Some(trailer) = packet.plain.pop()
        {
            self.reception.note_audio(now, trailer, self.attachment.admission.round_trip_beyond_edge);
        }
        let (sequence, is_new, late_before) =
            (packet.sequence, packet.seen == Seen::Never, self.summary.late_dropped);
        let delivery = self.arrivals.judge(now, sent_at, stream, packet, &mut self.summary);
        let is_late = self.summary.late_dropped > late_before;
        let deadline = self.media_deadline();
        let sample = Sample::sealed(kind, deadline.sending_time(sent_at), body);
        if let Some(sample) = sample.filter(|_| is_new && !is_late) {
            // Harm is saved and reported at once, and not with the next ticket.
            let is_usable = |meter: &Meter| meter.reception().harm() < 1.0;
            let was_usable = is_usable(&self.attachment.meter);
            self.attachment.meter.note(now, deadline.for_meter(Sample { sent_at: sent_at.at, ..sample }));
            if was_usable && !is_usable(&self.attachment.meter) {
                self.events.extend(self.durable.then_some(Event::Save));
                self.attachment.admission.report_harm(now);
            }
        }
        match stream {
            Stream::Video if is_new => self.reception.note_video(sequence, !is_late),
            Stream::Audio if is_new => {
                let age = delivery.as_ref().map_or(Span::ZERO, |&(_, sent_at)| now - sent_at);
                let age = if is_late { wire::LIFETIME } else { age - deadline.extra() };
                self.reception.note_audio_sent(now, sent_at.at, age);
                self.attachment.admission.set_receivable(now, self.reception.limit(now));
            }
            _ => {}
        }
        if let Some((payload, sent_at)) = delivery {
            self.events.push_back(Event::Media { stream, payload, sent_at });
        }
    }

    /// Has the edge tell the far edge again where this party is, if the other's media has stopped. That sends to whichever
    /// incarnation attached last, and one that has been replaced fails over until it learns so.
    pub(crate) fn reclaim_media(&mut self, now: Instant) {
        if now >= self.reclaims_at {
            let is_last = now >= self.heard + RECLAIM_AFTER * 3 || now < self.heard + RECLAIM_AFTER;
            self.reclaims_at = if is_last { Instant::NEVER } else { now + RECLAIM_AFTER };
            if self.phase == Phase::Live && self.attachment.admission.is_answered() {
                self.attachment.admission.start_epoch(now);
            }
        }
    }

    fn open(&mut self, now: Instant, kind: Kind, sealed: &[u8]) -> Option<Opened> {
        let incarnation = self.seal.peer_salt();
        let opened = self.seal.open(kind, sealed);
        match &opened {
            None => self.summary.unreadable_dropped += 1,
            Some(packet) if packet.seen == Seen::Never => {
                self.heard = now;
                self.control.heard(now, incarnation != Some(packet.incarnation));
            }
            Some(_) => {}
        }
        opened
    }
}
