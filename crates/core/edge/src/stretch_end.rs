//! The end of a leg's stretch at this edge: what it takes to say how it ended, and its line for the log.
//!
//! A stock client can't say that it leaves, and a meter can't tell a final silence from a hang-up. So while a leg lasts
//! its edge notes when the party was last there, and whether the far edge still answered when the media stopped.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use ice::{Message, Watched};
use wire::access::Isolation;
use wire::reception::PACKET_MS;
use wire::{Address, Instant, Leg, RelayId, Span};

use super::{CallLeg, Context, Edge};
use forward::Event;
use forward::flow::{Access, Flow};
use forward::parts::Parts;
use forward::signal::Signal;
use record::{Cause, Ending, Stretch, Timing, Unheard};

/// The other party sends something each second, and a failover takes less. So after this long its edge is pinged.
const SILENT: Span = Span::from_millis(1_500);

/// That edge is pinged at most this often, for all legs together, and is lost if it does not answer for the second span.
const PINGS: (Span, Span) = (Span::from_millis(400), Span::from_secs(2));

/// A TURN server sends a note each second. One that has sent none for this long is dead, or cut off.
const NOTE_MISSED: Span = Span::from_millis(1_200);

/// A muted Opus sender sends a packet every 400 ms.
const PAUSE: Span = Span::from_millis(500);

/// A party that talks on for this long after the other's media has stopped did not just hang up together with it.
const TALKS_ON: Span = Span::from_secs(1);

/// A leg that was not reviewed for this long has been through a pause of its relay.
const PAUSED: Span = Span::from_millis(2_500);

/// After a pause or a cut, an edge needs this long to find out whether its party has moved.
const CATCHING_UP: Span = Span::from_secs(3);

/// A page's last packets may come this long after its goodbye.
const LAST_PACKETS: Span = Span::from_secs(2);

/// A change of the far edge with such a gap was a failover. A planned move leaves none, and an absence a longer one.
const FAILOVER_GAP_MS: Range<u32> = 3 * PACKET_MS..3_000;

/// A TURN call is logged provisionally once it has been silent for this long, after so many packets. Its server waits for
/// a minute, and may die meanwhile. The checks of a pair that ICE only keeps in reserve come too seldom for many lines.
const IDLE: (Span, u32) = (Span::from_secs(1), 10);

/// A party has shown how often it answers once so many reviews have found answers.
const PACE_SHOWN: u8 = 3;

/// How many [`SilentRuns`] an edge keeps. Each is needed only until its party is admitted again.
const SILENT_RUNS_KEPT: usize = 64;

/// What an edge has noted about how a leg may end.
#[derive(Default)]
pub(super) struct Signs {
    reviewed: Option<Instant>,
    /// When the edge was last found to be cut off, or to have been paused.
    interrupted: Option<Instant>,
    /// When the party was last heard, as of the last review.
    heard: Instant,
    /// The packets of audio that had come for the party at the last review: before it was last heard, and in all.
    sent_down: [u32; 2],
    /// What the party's previous run left unheard.
    unheard_before: Option<Unheard>,
    /// When its page said that it had hung up.
    goodbye: Option<Instant>,
    far_edge: Option<RelayId>,
    has_far_edge_changed: bool,
    far_silence: FarSilence,
    /// The longest that the party has talked on after the overlay had cut off the other's media.
    unanswered: Span,
    /// When a stock party last answered a challenge, the longest time between two answers, and how many times it has.
    answers: (Instant, Span, u8),
    /// The packets that the leg had carried at its last provisional line.
    logged: u32,
}

/// Why nothing comes from the other party.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum FarSilence {
    /// Something does.
    #[default]
    None,
    /// Its edge has been pinged since then.
    Asking(Instant),
    /// Its edge answers, so the party has left or is silent.
    OfParty,
    /// Its edge does not.
    OfOverlay,
}

/// When each far edge was last pinged, and when it last answered.
pub(super) type FarEdges = BTreeMap<RelayId, [Instant; 2]>;

/// The latest parties that had fallen silent before a new session replaced theirs, with their incarnations, and when.
pub(super) type SilentRuns = VecDeque<(Leg, u32, Instant, Unheard)>;

pub(super) fn as_ms(span: Span) -> u32 {
    span.as_millis_f64() as u32
}

impl Edge {
    /// Notes that the page of `leg` has hung up.
    pub fn note_page_goodbye(&mut self, now: Instant, parts: &mut Parts, leg: Leg) {
        if let Some(&Flow { id, access: Access::Ice, .. }) = parts.flows.get(&leg) {
            self.with(now, parts, id, |client, _| {
                client.call_leg.iter_mut().for_each(|it| it.recorder.signs.goodbye = Some(now));
            });
        }
    }

    pub fn on_pong(&mut self, now: Instant, from: RelayId) {
        self.edge_state.far_edges.entry(from).and_modify(|[_, answered]| *answered = now);
    }

    pub fn take_last_stretches(&mut self, now: Instant, parts: &mut Parts) -> Vec<Stretch> {
        let cx = &mut Context::new(now, parts, &mut self.edge_state);
        let call_legs = self.clients.iter().flatten().filter_map(|client| client.call_leg.as_deref());
        call_legs.filter_map(|it| it.take_stretch(cx, Ending::Interrupted)).collect()
    }
}

impl CallLeg {
    pub fn review_signs(&mut self, cx: &mut Context) {
        self.recorder.signs.sent_down =
            [self.sent_while_there(cx), self.carried(cx.flows).for_party.audio.received];
        let (signs, far_edge) = (&mut self.recorder.signs, self.contact.peer.map(|it| it.location.edge));
        if signs.is_out_of_touch(cx) {
            signs.interrupted = Some(cx.now);
        }
        signs.reviewed = Some(cx.now);
        if self.route_state.is_none() {
            return;
        }
        let before = std::mem::replace(&mut signs.far_edge, far_edge);
        signs.has_far_edge_changed |= before.is_some() && before != far_edge;
        let last_media = self.last_media(cx).filter(|&it| cx.now < it + PAUSE);
        self.recorder.signs.heard = last_media.unwrap_or_else(|| self.last_heard(cx));
        self.recorder.signs.far_silence = self.explain_far_silence(cx);
        self.recorder.signs.unanswered = self.unanswered(cx);
        // A relay that is short of time sends no challenges.
        if cx.load.cpu_overload.wait_if_overloaded(cx.now).is_some() {
            self.recorder.signs.answers = Default::default();
        }
        self.log_if_idle(cx);
        self.log_if_page_has_left(cx);
    }

    /// Logs what a TURN call has carried so far, if it has just fallen silent.
    fn log_if_idle(&mut self, cx: &mut Context) -> Option<()> {
        let flow = cx.flows.get(&self.pass.leg).filter(|it| it.access == Access::Turn)?;
        let meters = [&flow.meter.as_ref()?.meter, &self.uplink(cx.flows)?.meter];
        let packets = meters.iter().fold(0u32, |sum, it| sum.saturating_add(it.reception().audio.received));
        let is_idle = meters.iter().all(|it| it.idle(cx.now).is_none_or(|idle| idle >= IDLE.0));
        if is_idle && packets >= self.recorder.signs.logged.saturating_add(IDLE.1) {
            let stretch = self.stretch(cx, Ending::Vanished)?;
            let stretch = Stretch { is_provisional: true, ending: Ending::Interrupted, ..stretch };
            cx.out.events.push_back(Event::Stretch(stretch.into()));
            self.recorder.signs.logged = packets;
        }
        Some(())
    }

    /// Logs the stretch of a page that has hung up and fallen silent, since its session lasts for 20 s more.
    fn log_if_page_has_left(&mut self, cx: &mut Context) -> Option<()> {
        self.page_goodbye(cx).filter(|_| cx.now >= self.last_sent(cx) + PAUSE)?;
        let packets = self.uplink(cx.flows)?.meter.reception().audio.received.saturating_add(1);
        if packets > self.recorder.signs.logged {
            let stretch = Stretch { is_provisional: true, ..self.stretch(cx, Ending::Vanished)? };
            cx.out.events.push_back(Event::Stretch(stretch.into()));
            self.recorder.signs.logged = packets;
        }
        Some(())
    }

    /// For how long a stock party has gone on sending since an answer to a challenge was due, by its own pace.
    fn deafness(&self, cx: &Context) -> Span {
        let (last, longest, count) = self.recorder.signs.answers;
        if count < PACE_SHOWN { Span::ZERO } else { self.last_sent(cx) - (last + longest * 2 + TALKS_ON) }
    }

    /// The packets of audio that had come for the party before it was last heard.
    fn sent_while_there(&self, cx: &Context) -> u32 {
        let (signs, heard) = (&self.recorder.signs, self.last_heard(cx));
        let ([while_there, in_all], reviewed) = (signs.sent_down, signs.reviewed.unwrap_or(self.started));
        let flow =
            cx.flows.get(&self.pass.leg).and_then(|it| it.meter.as_ref()).filter(|_| heard >= reviewed);
        flow.map_or(while_there, |it| it.meter.audio_by(heard, (reviewed, in_all)))
    }

    /// The audio that has come for the library's party since it fell silent.
    fn unheard(&self, cx: &Context) -> Option<Unheard> {
        let flow = cx.flows.get(&self.pass.leg).filter(|it| it.access == Access::Trunk)?;
        let (meter, heard, signs) = (&flow.meter.as_ref()?.meter, self.last_heard(cx), &self.recorder.signs);
        let span = cx.now - meter.idle(cx.now)? - heard;
        let counted = meter.reception().audio.received.saturating_sub(self.sent_while_there(cx));
        let packets = counted.min(as_ms(span) / meter.packet_ms());
        let was_listening = !signs.is_out_of_touch(cx) && signs.interrupted.is_none_or(|at| at < heard);
        (span >= PAUSE && was_listening).then(|| Unheard { packets, ms: packets * meter.packet_ms() })
    }

    /// Takes up what the party's previous run has just left unheard here, since a leg is counted by its last stretch alone.
    pub(super) fn recall_silent_run(&mut self, cx: &mut Context) {
        let runs = &mut cx.edge_state.silent_runs;
        let run = runs.iter().rposition(|it| it.0 == self.pass.leg).and_then(|at| runs.remove(at));
        self.recorder.signs.unheard_before = run.and_then(|(_, incarnation, ended, unheard)| {
            (incarnation != self.epoch.incarnation && cx.now < ended + CATCHING_UP).then_some(unheard)
        });
    }

    /// When the party's last media came.
    fn last_media(&self, cx: &Context) -> Option<Instant> {
        Some(cx.now - self.uplink(cx.flows)?.meter.idle(cx.now)?)
    }

    /// The same, or else when this edge took it.
    fn last_sent(&self, cx: &Context) -> Instant {
        self.last_media(cx).unwrap_or(self.started)
    }

    /// When the party was last there. A TURN server keeps a call for a minute after its clients' last packet.
    /// A party of ICE that came with its floating address may have left before this edge took it.
    fn last_heard(&self, cx: &Context) -> Instant {
        let silence = match cx.flows.get(&self.pass.leg) {
            Some(flow) if flow.access == Access::Ice => cx.webrtc.agent.silence(cx.now, self.pass.leg),
            Some(flow) if flow.access == Access::Turn => {
                flow.meter.as_ref().and_then(|it| it.meter.idle(cx.now))
            }
            _ => cx.neighbours.endpoint.quality(trunk::Peer::Access(self.id)).map(|_| self.silence(cx)),
        };
        let heard =
            silence.map(|it| cx.now - it).or(Some(self.recorder.signs.heard).filter(|&it| it > Instant(0)));
        let media = if self.is_webrtc(cx) { self.last_media(cx) } else { Some(self.last_sent(cx)) };
        heard.max(media).unwrap_or(self.started)
    }

    fn explain_far_silence(&self, cx: &mut Context) -> FarSilence {
        let state = self.recorder.signs.far_silence;
        let (Some(flow), Some(peer)) = (cx.flows.get(&self.pass.leg), self.contact.peer) else {
            return state;
        };
        let (silence, far_edge) = (cx.now - flow.last_packet.max(self.started), peer.location.edge);
        if silence < SILENT || far_edge == cx.view.me || flow.access == Access::Turn {
            return FarSilence::None;
        }
        let talks_on = self.last_sent(cx) >= flow.last_packet + TALKS_ON;
        let since = match state {
            FarSilence::None if peer.is_admitted() && talks_on => cx.now,
            FarSilence::Asking(since) => since,
            _ => return state,
        };
        let [pinged, answered] = cx.edge_state.far_edges.entry(far_edge).or_default();
        if *answered >= since {
            return FarSilence::OfParty;
        } else if cx.now >= since + PINGS.1 {
            return FarSilence::OfOverlay;
        }
        if cx.now >= *pinged + PINGS.0 {
            *pinged = cx.now;
            let ping = Signal::Ice(Message::Ping(Watched::Relay(far_edge)));
            cx.out.signal_of_call(far_edge.site, Address::Relay(far_edge.index), ping, false);
        }
        FarSilence::Asking(since)
    }

    /// See [`Signs::unanswered`]. No meter sees that gap, unless the media comes back.
    fn unanswered(&self, cx: &Context) -> Span {
        let signs = &self.recorder.signs;
        let present = cx.flows.get(&self.pass.leg).and_then(|flow| {
            let is_cut = match flow.access == Access::Turn {
                true => cx.now >= flow.last_packet + NOTE_MISSED && self.contact.peer?.is_admitted(),
                false => signs.far_silence == FarSilence::OfOverlay,
            };
            let last_media = cx.now - flow.meter.as_ref().filter(|_| is_cut)?.meter.idle(cx.now)?;
            (last_media + PAUSE >= flow.last_packet).then(|| self.last_sent(cx) - flow.last_packet)
        });
        signs.unanswered.max(present.unwrap_or_default())
    }

    /// Stops measuring, and logs the stretch.
    pub fn end_stretch(&mut self, cx: &mut Context, ending: Ending) {
        self.collect_echoes(cx);
        self.count_failover_loss(cx);
        if let Some(stretch) = self.take_stretch(cx, ending) {
            if let Some(unheard) = stretch.unheard.filter(|_| !stretch.ending.is_final()) {
                let runs = &mut cx.edge_state.silent_runs;
                if runs.len() == SILENT_RUNS_KEPT {
                    runs.pop_front();
                }
                runs.push_back((self.pass.leg, self.epoch.incarnation, cx.now, unheard));
            }
            cx.out.events.push_back(Event::Stretch(stretch.into()));
        }
    }

    fn take_stretch(&self, cx: &mut Context, ending: Ending) -> Option<Stretch> {
        let stretch = self.stretch(cx, ending)?;
        cx.flows.get_mut(&self.pass.leg)?.meter = None;
        Some(stretch)
    }

    fn stretch(&self, cx: &Context, ending: Ending) -> Option<Stretch> {
        let flow = cx.flows.get(&self.pass.leg).filter(|_| self.route_state.is_some())?;
        let (recorder, far_idle) = (&self.recorder, flow.meter.as_ref()?.meter.idle(cx.now));
        let (mut carried, (_, mut is_hit)) = (self.carried(cx.flows), self.measure(cx));
        let audio = &mut carried.for_party.audio;
        let talked =
            Span::from_millis(u64::from(audio.received) * u64::from(flow.meter.as_ref()?.meter.packet_ms()));
        let is_stranded = flow.access == Access::Ice
            && recorder.cause != Cause::Admitted
            && self.uplink(cx.flows).is_none_or(|it| it.packets == 0)
            && talked >= TALKS_ON;
        let (ending, left) = self.explain_ending(cx, ending, is_stranded, flow.access == Access::Turn);

        // An edge that lost its party may itself have been the one that was cut off.
        let unanswered = if ending.is_final() { self.unanswered(cx) } else { Span::ZERO };
        if recorder.at_party.is_none() {
            audio.note_gap(unanswered);
        }
        if ending == Ending::Stranded {
            audio.note_gap(talked);
        }
        is_hit |= unanswered >= wire::STALL || ending == Ending::Stranded;
        let may_be_far_failover =
            recorder.signs.has_far_edge_changed && FAILOVER_GAP_MS.contains(&audio.worst_gap_ms);

        if ending.is_final() {
            carried.echoes.worst_delay_ms = carried.echoes.worst_delay_ms.max(as_ms(self.deafness(cx)));
        }

        let missed = recorder.at_party.unwrap_or_default().final_silence();
        let (end, directory) = ((ending, cx.unix_time()), &cx.view.directory);
        Some(Stretch {
            user: self.pass.user.map(|it| it.to_string()),
            edge: directory.relay_name(cx.view.me),
            began: cx.unix_time().saturating_sub(u64::from(as_ms(cx.now - self.started) / 1_000)),
            timing: Some(Timing {
                after_ms: (recorder.taken.1 - (recorder.taken.0 - left)).0 / 1_000,
                lasted_ms: (left - recorder.taken.0).0 / 1_000,
            }),
            cause: recorder.cause,
            gone_ms: as_ms(cx.now - left),
            idle_ms: self.uplink(cx.flows).and_then(|it| it.meter.idle(cx.now)).map(as_ms),
            missed_ms: as_ms(missed),
            missed_at_edge_ms: as_ms(far_idle.unwrap_or(missed).min(missed)),
            unheard: self.unheard(cx).filter(|_| matches!(ending, Ending::Moved | Ending::Vanished)),
            unheard_before: recorder.signs.unheard_before,
            packet_ms: self.uplink(cx.flows).map(|it| it.meter.packet_ms()).filter(|&it| it > PACKET_MS),
            has_paused: self.uplink(cx.flows).is_some_and(|it| it.meter.has_paused()),
            has_far_paused: flow.meter.as_ref()?.meter.has_paused(),
            is_hit,
            may_be_far_failover,
            is_far_silent: far_idle.is_none_or(|it| it >= SILENT),
            expires: self.pass.expires,
            deadline: self.pass.deadline,
            round_trips: recorder.round_trips.totals(),
            carried,
            besides_handshakes: self.uplink(cx.flows).and_then(|it| it.meter.besides_handshakes()),
            restarts_ms: self.restarts_ms(cx),
            reports: recorder.reports.clone(),
            at_party: recorder.at_party.map(|it| wire::reception::Reception { final_silence_ms: 0, ..it }),
            ..Stretch::of_history(self.pass.leg, self.epoch, &recorder.history, end, directory)
        })
    }

    /// See [`Stretch::restarts_ms`]. Without a new handshake, a new stream is only another track of the same page.
    fn restarts_ms(&self, cx: &Context) -> Option<[u32; 2]> {
        let (own, far) =
            (&self.uplink(cx.flows)?.meter, &cx.flows.get(&self.pass.leg)?.meter.as_ref()?.meter);
        own.besides_handshakes().map(|_| [own.restart_ms(), far.restart_ms()]).filter(|&it| it != [0; 2])
    }

    /// Notes that the party has a new credential. If neither party is sending, they are dialling the call again.
    pub(super) fn note_new_credential(&mut self, cx: &mut Context) {
        let far = cx.flows.get(&self.pass.leg).and_then(|it| it.meter.as_ref()?.meter.idle(cx.now));
        if cx.now >= self.last_sent(cx) + PAUSE && far.is_none_or(|it| it >= PAUSE) {
            self.skip_time_away(cx);
        }
    }

    /// When the party's page hung up, unless it has gone on sending.
    pub(super) fn page_goodbye(&self, cx: &Context) -> Option<Instant> {
        self.recorder.signs.goodbye.filter(|&at| self.last_heard(cx) <= at + LAST_PACKETS)
    }

    /// How the stretch really ended, where its session's `ending` only says that the party fell silent; and when.
    fn explain_ending(
        &self,
        cx: &Context,
        ending: Ending,
        is_stranded: bool,
        is_turn: bool,
    ) -> (Ending, Instant) {
        let (was_interrupted, heard) = (self.recorder.signs.was_interrupted(cx), self.last_heard(cx));
        match (ending, self.page_goodbye(cx)) {
            (Ending::Vanished | Ending::Interrupted | Ending::Denied, Some(at)) => (Ending::HungUp, at),
            // Another relay has said that it has the party.
            (Ending::Vanished, _) if self.refresh_from == Instant::NEVER => (Ending::Moved, heard),
            (Ending::Vanished, _) if was_interrupted => (Ending::Interrupted, heard),
            (Ending::Vanished, _) if is_stranded => (Ending::Stranded, self.started),
            (Ending::Vanished | Ending::Interrupted, _) => (ending, heard),
            // The agent has given it up with its floating address, whether or not it was still there.
            (Ending::Moved, _)
                if self.is_webrtc(cx) && cx.webrtc.agent.silence(cx.now, self.pass.leg).is_none() =>
            {
                (ending, heard)
            }
            (Ending::Moved, _) if !self.is_webrtc(cx) => (ending, heard),
            _ => (ending, if is_turn { heard } else { cx.now }),
        }
    }
}

impl Signs {
    /// For how long the party had been silent at the last review.
    pub fn silence(&self) -> Span {
        self.reviewed.filter(|_| self.heard > Instant(0)).map_or(Span::ZERO, |at| at - self.heard)
    }

    /// Whether the party's page has hung up, and had not gone on sending by the last review.
    pub fn has_page_hung_up(&self) -> bool {
        self.goodbye.is_some_and(|at| self.heard <= at + LAST_PACKETS)
    }

    /// Notes that a stock party has answered challenges.
    pub fn note_answer(&mut self, now: Instant) {
        let (last, longest, count) = self.answers;
        let wait = if count > 0 { now - last } else { Span::ZERO };
        self.answers = (now, longest.max(wait), count.saturating_add(1));
    }

    /// Whether the relay is out of touch, or has only just come back.
    pub fn was_interrupted(&self, cx: &Context) -> bool {
        self.is_out_of_touch(cx) || self.interrupted.is_some_and(|at| cx.now < at + CATCHING_UP)
    }

    /// Whether the relay is cut off, or has been paused since the last review.
    fn is_out_of_touch(&self, cx: &Context) -> bool {
        cx.edge_state.isolation != Isolation::None || self.reviewed.is_some_and(|at| cx.now >= at + PAUSED)
    }
}
