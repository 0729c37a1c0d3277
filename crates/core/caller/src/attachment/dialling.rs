//! Which relays to keep a trunk to: the edge, the standby and a fallback, and more only while one of them is suspect.

use trunk::Peer;
use wire::access::{Reason, Up, Voucher};
use wire::{EdgeHint, Instant, MAX_TOKEN, Span};

use super::Attachment;
use super::edges::{Edge, Fitness, Preference, Session};
use super::failure_detection::HEARD_EVERY;
use crate::backoff::Backoff;

/// The backoff between rounds of dials while none is answered. Each hello costs both ends a key exchange, which would
/// make slow relays slower still. The longest pause ends just before the trunks would restart their handshakes.
const BETWEEN_ROUNDS: [Span; 2] = [Span::from_millis(500), Span::from_millis(2_900)];

/// The range of delays before a lost standby is replaced. The minimum lets a false alarm clear. The spread keeps all
/// the callers that lost the same relay from starting handshakes together.
const STANDBY_DELAY: [Span; 2] = [Span::from_millis(150), Span::from_millis(1_000)];

/// The handshake timeout. It is well over the one second of backlog that a relay may have.
const RINGING: Span = Span::from_millis(2_500);

/// How long a trunk that is no longer needed stays open, so that the other party's edge can learn of the move.
const LINGER: Span = Span::from_millis(1_500);

/// The backoff before a dead or draining relay is dialled again. The first pause is about the time of a restart.
const REDIAL: [Span; 2] = [Span::from_secs(1), Span::from_secs(16)];

/// The probe interval on an idle trunk, by its role. Probes also keep a NAT mapping open, which lasts at least 30 s.
///
/// A muted party sends at most 8 datagrams a second, and still leaves a dead edge within half a second. A dead standby
/// must be detected before it is needed. While the call rings the party sends 2, since a failure only delays it.
const EDGE_PROBE: Span = Span::from_millis(180);
const STANDBY_PROBE: Span = Span::from_secs(2);
const FALLBACK_PROBE: Span = Span::from_secs(10);
const EDGE_PROBE_WHILE_WAITING: Span = Span::from_millis(1_600);
const STANDBY_PROBE_WHILE_WAITING: Span = Span::from_secs(8);

/// A merit that is worse than every relay's.
const NOWHERE: Preference = (usize::MAX, 0);

/// Which trunk the caller lacks, least urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    Nothing,
    /// There is a standby, but a nearer or healthier one may be available.
    BetterStandby,
    Standby,
    /// The edge should be left, and no other connected relay is as near.
    Successor,
    /// No relay answers.
    Anything,
}

impl Attachment {
    /// Opens and closes trunks according to the current [`Need`].
    pub(super) fn tend_sessions(&mut self, now: Instant) {
        let runner_up = self
            .runner_up(now)
            .map(|index| &self.candidates[index])
            .filter(|it| !it.has_rejected() && !it.is_isolated(now));
        let reach = runner_up.map_or(NOWHERE, |it| match it.fitness(now) {
            Fitness::Fit => it.preference(),
            Fitness::Poor | Fitness::Dead => (it.distance + 1, 0),
        });
        let need = self.need(now, reach);
        // When the caller's own network returns, the standby may need a moment longer than the edge to answer.
        let has_returned = self.need == Need::Anything && need < Need::Successor;
        if need > self.need || has_returned {
            let [least, most] = STANDBY_DELAY;
            let urgent = need >= Need::Successor;
            let first = if urgent { now } else { now + least + (most - least).scaled(self.jitter) };
            self.rounds = Backoff::starting(first);
            // A trunk that keeps falling silent for a moment must not start a fresh burst of dials each time.
            if need == Need::Anything {
                self.rounds.at = first.max(self.stranded + BETWEEN_ROUNDS[0] * 2);
                self.stranded = now;
            }
        }
        // If the fault is on our side, any relay may be the first to answer, and then the rest will too.
        if self.need == Need::Anything && need < Need::Anything {
            for session in self.candidates.iter().filter_map(|edge| edge.session.as_ref()) {
                self.trunks.probe(now, Peer::Access(session.id));
            }
        }
        self.need = need;
        (0..self.candidates.len()).for_each(|index| self.drop_if_useless(now, index, reach));
        if need > Need::Nothing && self.rounds.is_due(now) {
            self.dial_more(now, reach);
        }
        self.tend_fallback(now);
    }

    /// Probes each relay only as often as its role needs.
    pub(super) fn set_idle_probes(&mut self, now: Instant) {
        let (is_waiting, fallback) = (self.admission.is_waiting(), self.fallback());
        let (is_cut_off, is_overdue) = (self.is_cut_off(), self.is_edge_overdue(now));
        for (index, edge) in self.candidates.iter().enumerate() {
            let every = match Some(index) {
                role if role == self.active && is_waiting => EDGE_PROBE_WHILE_WAITING,
                role if role == self.active => EDGE_PROBE,
                role if role == self.standby && is_overdue => HEARD_EVERY,
                role if role == fallback || role != self.standby && edge.distance > 0 && is_cut_off => {
                    FALLBACK_PROBE
                }
                _ if is_waiting => STANDBY_PROBE_WHILE_WAITING,
                _ => STANDBY_PROBE,
            };
            edge.session.iter().for_each(|session| self.trunks.set_idle_probe(now, session.id, every));
        }
    }

    /// Works out the current need. `reach` is the merit of the best relay that could take over now.
    fn need(&self, now: Instant, reach: Preference) -> Need {
        let Some(edge) = self.active.map(|index| &self.candidates[index]) else {
            return if self.runner_up(now).is_some() { Need::Standby } else { Need::Anything };
        };
        let mut others = self.candidates.iter().filter(|other| other.hint.id != edge.hint.id);
        match edge.fitness(now) {
            Fitness::Dead if self.active.is_some_and(|index| self.awaits_witness(now, index)) => self.need,
            Fitness::Dead => Need::Anything,
            Fitness::Poor if reach.0 > edge.distance => Need::Successor,
            _ if self.admission.is_late && edge.distance > 0 => Need::Successor,
            _ if !others.any(|other| other.preference() < reach) => Need::Nothing,
            _ if reach == NOWHERE => Need::Standby,
            _ => Need::BetterStandby,
        }
    }

    fn dial_more(&mut self, now: Instant, reach: Preference) {
        let connecting = self.candidates.iter().filter(|edge| edge.is_connecting()).count();
        // Hellos are large, and audio would queue behind them when the caller's own network recovers.
        let is_cut_off = self.need == Need::Anything && self.is_cut_off();
        if (self.need == Need::BetterStandby || is_cut_off) && connecting > 0 {
            return;
        }
        let urgent = self.need >= Need::Successor;
        let has_more_abroad = self.candidates.iter().any(|it| it.distance > 0 && it.session.is_none());
        let is_wanted = |edge: &Edge| {
            edge.preference() < reach && !edge.is_isolated(now) && (urgent || edge.redial.is_due(now))
        };
        self.dial_first(now, |edge| {
            is_wanted(edge) && (!is_cut_off || edge.distance > 0 || !has_more_abroad)
        });
        if self.need == Need::Anything && !is_cut_off {
            self.dial_first(now, |edge| edge.distance == 0);
            // Siblings that fall silent together are likely to have lost their whole site.
            let tried: Vec<_> =
                self.candidates.iter().filter(|it| it.session.is_some()).map(|it| it.distance).collect();
            self.dial_first(now, |edge| !tried.contains(&edge.distance));
        }
        if self.candidates.iter().filter(|edge| edge.is_connecting()).count() > connecting {
            self.dialled(now);
        }
    }

    /// Delays the next round of dials.
    pub(super) fn dialled(&mut self, now: Instant) {
        self.rounds.tried(now, [BETWEEN_ROUNDS[0], BETWEEN_ROUNDS[1].scaled(1.0 - self.jitter / 8.0)]);
    }

    /// Dials the most promising of the relays that are `wanted` and have no trunk.
    pub(super) fn dial_first(&mut self, now: Instant, wanted: impl Fn(&Edge) -> bool) {
        // In a surge, the hellos of all who are kept waiting would fill the links to other sites.
        let stays_home = self.admission.ticket.is_none() && self.nearest_site.is_home_busy(now);
        let is_free = |edge: &Edge| edge.session.is_none() && !(stays_home && edge.distance > 0);
        let free = self.candidates.iter_mut().filter(|edge| is_free(edge) && wanted(edge));
        // When no relay answers, try them all in turn, whatever their distance.
        let by_distance = usize::from(self.need < Need::Anything);
        let promise = |edge: &&mut Edge| {
            let is_unlisted = by_distance > 0 && !self.listed.contains(&edge.hint.id);
            (!edge.redial.is_due(now), edge.distance * by_distance, is_unlisted, edge.redial.at)
        };
        let Some(edge) = free.min_by_key(promise) else { return };
        let key = edge.prepare_dial(self.need == Need::Anything);
        // While an edge has the call it vouches. The voucher is a last resort, since it outlasts a hang-up that this relay
        // may have missed.
        let is_stranded = self.need == Need::Anything && now >= self.stranded + RINGING;
        // A blank must leave room for the cookie that a busy relay asks for.
        let blank = (self.greeting.len() + size_of::<Voucher>() < MAX_TOKEN).then_some(Voucher::BLANK);
        let voucher = self.voucher.or(blank).filter(|_| is_stranded || edge.refused == Some(Reason::Expired));
        let vouched = voucher.map(|it| it.before(&self.greeting));
        let id = self.trunks.dial(now, edge.hint.address, key, vouched.as_ref().unwrap_or(&self.greeting));
        edge.session = Some(Session::new(now, id, key));
    }

    /// When the dial of the relay at `index` times out, or the next may begin.
    pub(super) fn dial_deadline(&self, index: usize) -> Instant {
        let edge = &self.candidates[index];
        edge.session.as_ref().map_or(edge.redial.at, |session| session.since + RINGING)
    }

    /// The relays that it may dial, at their present addresses.
    pub fn edges(&self) -> impl Iterator<Item = &EdgeHint> {
        self.candidates.iter().map(|edge| &edge.hint)
    }

    fn drop_if_useless(&mut self, now: Instant, index: usize, reach: Preference) {
        let has_role =
            [self.active, self.standby].contains(&Some(index)) || self.is_kept_as_fallback(now, index);
        let unsettled = self.need == Need::Anything || !self.is_online();
        let edge = &mut self.candidates[index];
        let (fitness, preference) = (edge.fitness(now), edge.preference());
        let Some(session) = &mut edge.session else { return };
        if has_role || unsettled {
            session.needed = now;
        }
        if session.connected.is_some() {
            if now - session.needed >= LINGER {
                self.drop_session(now, index, fitness != Fitness::Fit);
            }
        } else if self.need == Need::Anything {
            // Our own network may be at fault. Do not blame the relay, and keep dialling it until the next round.
            if now - session.since >= RINGING && self.rounds.is_due(now) {
                edge.redial.at = edge.redial.at.max(now);
                self.drop_session(now, index, false);
            }
        } else if now - session.since >= RINGING {
            self.ask_about(now, index);
            self.drop_session(now, index, true);
        } else if preference >= reach && !unsettled && !has_role {
            self.drop_session(now, index, false);
        }
    }

    /// Closes the trunk to a relay. One that is `to_blame` is not dialled again soon.
    pub(super) fn drop_session(&mut self, now: Instant, index: usize, to_blame: bool) {
        self.tell(now, index, &Up::Leave);
        let edge = &mut self.candidates[index];
        let Some(session) = edge.session.take() else { return };
        self.trunks.close(session.id);
        if session.connected.is_some() && session.rejected_at.is_none() {
            edge.redial = Backoff::default();
        }
        if to_blame {
            edge.redial.tried(now, REDIAL.map(|pause| pause.scaled(1.0 + self.jitter / 2.0)));
        }
        if self.active == Some(index) {
            self.active = None;
        }
        if self.standby == Some(index) {
            self.standby = None;
            self.admission.start_epoch(now);
        }
    }
}
