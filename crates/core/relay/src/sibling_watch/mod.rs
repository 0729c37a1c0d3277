//! Which siblings are probed closely, for the callers whose edges they are and for the leases of WebRTC parties.
//!
//! A sibling is *up*, *suspect* or *down*, and only this lane's own trunk to it can say that it is down. In a small site
//! a lane probes each sibling that it relies on. In a large one that would grow with the square of the site, so:
//!
//! - the first lane probes its *wards*, which are its two neighbours on a [`ring`], and any other lane only the witness
//!   of its leases;
//! - a ward that misses a round of probes is suspect, and one signal tells each sibling so;
//! - a lane that relies on a suspect checks it at once, and counts the watcher's probes with its own. So its verdict comes
//!   no later than if it had been probing all along.
//!
//! The suspicion that others confirm is SWIM's (Das, Gupta and Motivala, 2002).

mod ring;

use std::collections::BTreeMap;

use trunk::{Health, Peer, Quality};
use wire::{Instant, LaneId, RelayId, STALL, Span};

use self::ring::{Ring, Standing};
use forward::neighbours::WATCHED_PROBE as ROUND;
use forward::parts::Parts;
use forward::signal::{Local, Signal};

/// A probe that is unanswered after this long has missed its round. It allows for a round that began late.
const MISSED: Span = Span(ROUND.0 * 3 / 4);

/// A watcher reports so many silences at once, and then one each `REPORT_PACE`. It reports the others only if they
/// outlast that ward's recent stalls. Each report goes to the whole site, and would make late hosts later.
const REPORT_BURST: u64 = 3;
const REPORT_PACE: Span = Span::from_secs(5);

/// How long a ward's longest stall is remembered.
const STALL_MEMORY: Span = Span::from_secs(10);

/// A failure is news for this long.
const FRESH: Span = Span::from_millis(300);

/// How long a lane probes a suspect that does not answer, or that is said to lose packets. By then the far edges have
/// heard of a dead one's successors.
const DOUBT: Span = Span::from_secs(1);

/// What is wrong with a suspect.
#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Silent,
    Lossy,
}

#[derive(Default)]
struct Ward {
    /// When the oldest probe was sent that it may not have answered.
    asked: Instant,
    /// What the siblings have been told of it, and when.
    reported: Option<(Fault, Instant)>,
    /// When its present silence was noticed.
    missed: Option<Instant>,
    /// The longest that a recent silence lasted after that, and when it ended.
    stall: (Span, Instant),
}

#[derive(Default)]
pub(crate) struct SiblingWatch {
    next_round: Option<Instant>,
    ring: Ring,
    wards: BTreeMap<RelayId, Ward>,
    /// The suspects that this lane relies on, and when it last heard of their faults.
    doubts: BTreeMap<RelayId, (Fault, Instant)>,
    /// When the token bucket for reports is full again.
    reports_paid_at: Instant,
    /// Whether the standbys renew this lane's leases themselves, since their witness does not.
    lacks_witness: bool,
}

impl SiblingWatch {
    pub fn deadline(&self) -> Instant {
        self.next_round.unwrap_or(Instant::NEVER)
    }

    /// Begins the rounds, if any are needed. They are on a grid, so that all of a lane's probes share one wake-up.
    pub fn wake(&mut self, now: Instant, parts: &Parts) {
        if self.next_round.is_none() && is_needed(parts) {
            self.next_round = Some(round_after(now));
        }
    }

    /// The trunk to `relay` has changed its health.
    pub fn on_health(&mut self, now: Instant, relay: RelayId) {
        if self.wards.contains_key(&relay) {
            self.next_round = Some(now);
        }
    }

    pub fn on_restart(&mut self, relay: RelayId) {
        self.ring.forget(relay);
    }

    /// Goes on duty, since a sibling or another lane is, and answers that.
    pub fn on_duty(&mut self, now: Instant, parts: &mut Parts, from: RelayId, lasts: Span) {
        if !self.ring.is_on_duty(now) || self.next_round.is_none() {
            self.next_round = Some(now);
        }
        self.ring.join(now, from, lasts);
        if from != parts.view.me {
            self.tell_of_duty(now, parts, from);
        }
    }

    /// Checks those of a watcher's `suspects` that this lane relies on.
    pub fn on_suspects(
        &mut self,
        now: Instant,
        parts: &mut Parts,
        watcher: LaneId,
        suspects: &[RelayId],
        are_lossy: bool,
    ) {
        for &suspect in suspects {
            if watcher.relay != parts.view.me && parts.neighbours.siblings.contains(&suspect) {
                parts.webrtc.agent.handle_report(now, suspect);
            }
            if !parts.webrtc.agent.watches(suspect) && !parts.neighbours.is_watched(suspect) {
                continue;
            }
            self.doubts.insert(suspect, (if are_lossy { Fault::Lossy } else { Fault::Silent }, now));
            // A trunk that has its own evidence, either way, needs no other.
            let has_no_evidence = |trunk: Quality| {
                trunk.health < Health::Silent
                    && now >= trunk.confirmed + ROUND
                    && now - trunk.awaited < MISSED
            };
            if !are_lossy
                && watcher != parts.view.id()
                && parts.neighbours.quality(suspect).is_some_and(has_no_evidence)
            {
                parts.neighbours.endpoint.probe_suspect(now, Peer::Relay(suspect));
            }
        }
        self.wake(now, parts);
    }

    /// Sends a round of probes, if one is due.
    pub fn advance(&mut self, now: Instant, parts: &mut Parts) {
        if now < self.deadline() {
            return;
        }
        let is_needed = is_needed(parts);
        if parts.neighbours.shares_watch() {
            self.renew_duty(now, parts, is_needed);
            self.choose_wards(now, parts);
            self.report_suspects(now, parts);
            self.keep_leases(now, parts);
            self.check_wards(now, parts);
            self.check_suspects(now, parts);
        } else {
            self.wards.clear();
            for sibling in Vec::from_iter(parts.webrtc.agent.watched_siblings()) {
                check_edge(now, parts, sibling, now - ROUND / 2);
            }
        }
        self.next_round = (is_needed || !self.wards.is_empty()).then(|| round_after(now));
    }

    fn renew_duty(&mut self, now: Instant, Parts { view, out, .. }: &mut Parts, is_needed: bool) {
        if is_needed && self.ring.need(now) && !view.lane.is_first() {
            out.tell(view.me, Signal::Local(Local::OnDuty { lasts: ring::DUTY }));
        }
    }

    fn tell_of_duty(&mut self, now: Instant, parts: &mut Parts, sibling: RelayId) {
        if let Some(lasts) = self.ring.news_for(now, sibling) {
            parts.out.tell(sibling, Signal::Local(Local::OnDuty { lasts }));
        }
    }

    fn choose_wards(&mut self, now: Instant, parts: &mut Parts) {
        let Parts { view, neighbours, .. } = &*parts;
        let standing = |sibling| match self.wards.get(&sibling).and_then(|it| it.reported) {
            _ if !neighbours.has_failed(sibling) => Standing::Works,
            Some((Fault::Silent, at)) if now < at + FRESH => Standing::HasJustFailed,
            _ => Standing::HasFailed,
        };
        let confirmed = |sibling| neighbours.quality(sibling).map_or(Instant(0), |it| it.confirmed);
        let wards = match view.lane.is_first() && self.ring.is_on_duty(now) {
            true => self.ring.wards(view.me, &neighbours.siblings, standing, confirmed),
            false => witness(parts).into_iter().collect(),
        };
        if !wards.iter().eq(self.wards.keys()) {
            self.wards.retain(|it, _| wards.contains(it));
            wards.iter().for_each(|&it| _ = self.wards.entry(it).or_default());
            parts.neighbours.set_wards(now, wards.clone());
        }
        for ward in wards {
            if parts.view.lane.is_first() && parts.neighbours.health(ward) < Health::Silent {
                self.tell_of_duty(now, parts, ward);
            }
        }
    }

    /// Tells the site of each silence once, and of loss for as long as it lasts.
    fn report_suspects(&mut self, now: Instant, Parts { view, neighbours, out, .. }: &mut Parts) {
        let (mut silent, mut lossy) = (Vec::new(), Vec::new());
        let patience = neighbours.endpoint.overload(now);
        let has_budget = self.reports_paid_at <= now + REPORT_PACE * (REPORT_BURST - 1);
        for (&sibling, ward) in &mut self.wards {
            let Some(trunk) = neighbours.quality(sibling) else { continue };
            let fault = ward.fault(now - patience, &trunk);
            let outlasts_stalls = ward.time_silence(now, fault == Some(Fault::Silent));
            let asked = ward.asked - ROUND / 2;
            // Otherwise this relay may be cut off, or the whole site late. Lateness excuses no more than a stall.
            let do_others_answer = || {
                let is_lasting = now >= neighbours.given_up_at(sibling);
                let others = neighbours.siblings.iter().filter(|&&it| it != sibling);
                others
                    .filter_map(|&it| neighbours.quality(it))
                    .any(|it| it.confirmed >= asked && (is_lasting || it.last_rtt < MISSED))
            };
            match (fault, ward.reported) {
                (None, _) => ward.reported = None,
                (Some(Fault::Silent), Some((Fault::Silent, _))) => {}
                (Some(Fault::Lossy), Some((Fault::Lossy, at))) if now < at + DOUBT / 2 => {}
                (Some(Fault::Silent), _) => {
                    let is_due = (has_budget || outlasts_stalls) && now - trunk.silent_since < DOUBT;
                    if is_due && do_others_answer() {
                        ward.reported = Some((Fault::Silent, now));
                        silent.push(sibling);
                    }
                }
                (Some(Fault::Lossy), _) => {
                    ward.reported = Some((Fault::Lossy, now));
                    lossy.extend((!neighbours.suspects_itself(now)).then_some(sibling));
                }
            }
        }
        if has_budget && !silent.is_empty() {
            self.reports_paid_at = self.reports_paid_at.max(now) + REPORT_PACE;
        }
        for (siblings, are_lossy) in [(silent, false), (lossy, true)] {
            if siblings.is_empty() {
                continue;
            }
            let signal = Signal::Local(Local::Suspects { siblings: siblings.clone(), are_lossy });
            out.tell(view.me, signal.clone());
            let listens = |it: &&RelayId| !siblings.contains(it) && neighbours.health(**it) < Health::Silent;
            neighbours.siblings.iter().filter(listens).for_each(|&it| out.tell(it, signal.clone()));
        }
    }

    /// One sibling's acknowledgements renew all of this lane's leases. While they are late, each standby's must.
    fn keep_leases(&mut self, now: Instant, parts: &mut Parts) {
        let Some(witness) = witness(parts) else { return };
        let trunk = parts.neighbours.quality(witness);
        let is_late = trunk.is_none_or(|trunk| {
            trunk.health >= Health::Silent
                || self.wards.get(&witness).is_some_and(|it| it.is_late(now, &trunk))
        });
        let was_late = std::mem::replace(&mut self.lacks_witness, is_late);
        let is_overloaded =
            parts.load.cpu_overload.is_overloaded(now) || trunk.is_some_and(|it| it.is_overloaded);
        if !is_late && !is_overloaded {
            return;
        }
        let standbys = parts.webrtc.agent.lease_givers();
        if is_overloaded {
            parts.webrtc.agent.expect_backlog(now, parts.view.lane.count(), |it| standbys.contains(&it));
        }
        for standby in standbys.into_iter().filter(|&it| is_late && it != witness) {
            // The leases end before the next round.
            if check(now, parts, standby, now - ROUND / 2) && !was_late {
                parts.webrtc.agent.await_renewal(now, standby);
            }
        }
    }

    fn check_wards(&mut self, now: Instant, parts: &mut Parts) {
        for (&sibling, ward) in &mut self.wards {
            let has_answered = parts.neighbours.quality(sibling).is_some_and(|it| it.confirmed >= ward.asked);
            if check(now, parts, sibling, now - ROUND / 2) && has_answered {
                ward.asked = now;
            }
        }
    }

    fn check_suspects(&mut self, now: Instant, parts: &mut Parts) {
        self.doubts.retain(|&suspect, &mut (fault, since)| {
            let has_answered = parts.neighbours.quality(suspect).is_some_and(|it| it.confirmed >= since);
            now < since + DOUBT && (fault == Fault::Lossy || !has_answered)
        });
        for &suspect in self.doubts.keys() {
            check(now, parts, suspect, now - ROUND / 2);
            if parts.webrtc.agent.watches(suspect) {
                parts.webrtc.agent.ask_witness(now, suspect);
            }
        }
    }
}

impl Ward {
    /// Notes whether it `is_silent`, and says whether that has outlasted its recent stalls.
    fn time_silence(&mut self, now: Instant, is_silent: bool) -> bool {
        let longest = if now < self.stall.1 + STALL_MEMORY { self.stall.0 } else { Span::ZERO };
        if is_silent {
            return now >= *self.missed.get_or_insert(now) + longest;
        }
        if let Some(lasted) =
            self.missed.take().map(|since| now - since).filter(|it| (longest..STALL).contains(it))
        {
            self.stall = (lasted, now);
        }
        false
    }

    fn is_late(&self, now: Instant, trunk: &Quality) -> bool {
        trunk.confirmed < self.asked && now >= self.asked + MISSED
    }

    fn fault(&self, now: Instant, trunk: &Quality) -> Option<Fault> {
        let is_quiet = self.is_late(now, trunk) && trunk.heard < self.asked && !trunk.is_overloaded;
        match trunk.health {
            Health::Silent | Health::Down => Some(Fault::Silent),
            Health::Good | Health::Lossy if is_quiet => Some(Fault::Silent),
            Health::Lossy => Some(Fault::Lossy),
            Health::Good => None,
        }
    }
}

fn round_after(now: Instant) -> Instant {
    Instant((now.0 / ROUND.0 + 1) * ROUND.0)
}

/// Whether this lane relies on any sibling that its trunks don't probe by themselves.
fn is_needed(Parts { webrtc, neighbours, .. }: &Parts) -> bool {
    webrtc.agent.watched_siblings().next().is_some() || neighbours.shares_watch() && neighbours.watches_any()
}

/// The sibling that is the witness or the giver of each of this lane's leases, if it may have any.
fn witness(Parts { view, neighbours, webrtc, .. }: &Parts) -> Option<RelayId> {
    ring::after(view.me, &neighbours.siblings).next().filter(|&it| webrtc.agent.watches(it))
}

/// Gives the agent a reading of the trunk to a `sibling`. Probes that, and says so, `unless` it has confirmed a datagram
/// that was sent since then.
fn check(now: Instant, parts: &mut Parts, sibling: RelayId, unless: Instant) -> bool {
    let trunk = parts.neighbours.quality(sibling);
    parts.switch().read_trunk_for_agent(now, sibling);
    if parts.load.cpu_overload.is_overloaded(now) || trunk.is_some_and(|it| it.is_overloaded) {
        parts.webrtc.agent.expect_backlog(now, parts.view.lane.count(), |it| it == sibling);
    }
    let is_unproven = trunk.is_some_and(|it| it.health < Health::Silent && it.confirmed < unless);
    if is_unproven {
        parts.neighbours.endpoint.probe(now, Peer::Relay(sibling));
    }
    is_unproven
}

/// The same. Where this lane probes all that it relies on, a `sibling` that it has not heard is suspect by that alone.
pub(crate) fn check_edge(now: Instant, parts: &mut Parts, sibling: RelayId, unless: Instant) {
    check(now, parts, sibling, unless);
    let heard = parts.neighbours.quality(sibling).map(|it| it.heard);
    if !parts.neighbours.shares_watch() && heard.is_some_and(|heard| now < heard + DOUBT) {
        parts.webrtc.agent.ask_witness(now, sibling);
    }
}
