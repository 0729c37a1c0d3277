//! The calls of one thread: it places them, keeps them talking, and says how each fared.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::Relaxed;

use wire::{CallId, Instant, LIFETIME, Lane, Span};

use super::herd::Legs;
use super::machine::{LATE_TURN, Turns};
use super::party::Party;
use super::phases::Recovery;
use super::{Progress, Setting};
use crate::parties::{Parties, Phone, State};
use crate::talk::{Delays, Fate, Talk, Tracks};
use crate::{Tally, now, seed, sleep_until};

const TURN: Span = Span::from_millis(1);

/// The time spent placing calls in each turn, so that the calls that are up go on meanwhile.
const PLACING: Span = Span::from_micros(500);

/// A call that is not up after this long counts as refused.
const JOINING_LIMIT: Span = Span::from_secs(5);

/// Each refusal holds the next call back by so many turns to join. A full relay would otherwise have a storm of them.
const BACK_OFF: u64 = 8;

/// A packet that takes this much longer than its path has waited in a backlog.
const WAIT: Span = Span::from_millis(30);

/// Each of the library's callers sends a control message this often.
const MESSAGE_EVERY: Span = Span::from_secs(2);

/// A message is lost if it has not come this long after the end, as the judge has it.
const MESSAGES_LIMIT: Span = Span::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallKind {
    pub is_library: bool,
    pub has_video: bool,
}

impl CallKind {
    const ALL: [Self; 4] = [
        Self { is_library: false, has_video: false },
        Self { is_library: false, has_video: true },
        Self { is_library: true, has_video: false },
        Self { is_library: true, has_video: true },
    ];

    /// Its place in [`Self::ALL`].
    fn group(self) -> u8 {
        u8::from(self.is_library) * 2 + u8::from(self.has_video)
    }
}

/// What is between a thread's parties and the victim.
pub trait Ground {
    /// Adds a call to the `parties`, and returns its number and its id.
    fn place(&mut self, parties: &mut Parties<Party>, kind: CallKind) -> (usize, CallId);

    /// Delivers what has come, runs the timers, and sends what `talk` has to say if the parties `are_talking`.
    fn turn(&mut self, parties: &mut Parties<Party>, talk: &mut Talk, are_talking: bool);

    /// Whether the victim carries this party's media.
    fn is_hit(&self, party: &Party) -> bool;

    /// When the `fault` was first noticed for a party of this `call`, and which of the siblings' lanes has it now.
    fn failover(&self, party: &Party, call: CallId, fault: Instant) -> (Option<Instant>, Option<usize>);

    /// How many datagrams the rig itself has lost.
    fn losses(&self) -> u64 {
        0
    }
}

/// What became of one call that was admitted.
#[derive(Clone, Copy, Debug)]
pub struct Outcome {
    pub kind: CallKind,
    pub is_hit: bool,
    pub is_dropped: bool,
    pub fate: Fate,
}

/// What some of the rig's threads have found.
#[derive(Default)]
pub struct Harvest {
    pub calls: Vec<Outcome>,
    /// The parties that the fault hit, and the delays after it.
    pub recoveries: Vec<Recovery>,
    pub delays: BTreeMap<CallKind, Delays>,
    pub legs: Legs,
    pub refused: usize,
    pub tally: Tally,
    /// The control messages that were sent, and the parties that were not handed exactly those, in order.
    pub messages: usize,
    pub misinformed: usize,
    /// The turns of the parties' threads, and of the links'.
    pub party_turns: Turns,
    pub link_turns: Turns,
    pub own_losses: u64,
}

impl Harvest {
    pub fn merge(mut self, other: Self) -> Self {
        self.calls.extend(other.calls);
        self.recoveries.extend(other.recoveries);
        self.legs.add(&other.legs);
        other.delays.iter().for_each(|(&kind, it)| self.delays.entry(kind).or_default().add(it));
        Self {
            calls: self.calls,
            recoveries: self.recoveries,
            delays: self.delays,
            legs: self.legs,
            refused: self.refused + other.refused,
            tally: self.tally.merge(other.tally),
            messages: self.messages + other.messages,
            misinformed: self.misinformed + other.misinformed,
            party_turns: self.party_turns.merge(other.party_turns),
            link_turns: self.link_turns.merge(other.link_turns),
            own_losses: self.own_losses + other.own_losses,
        }
    }
}

pub struct Crowd<'a> {
    progress: &'a Progress,
    parties: Parties<Party>,
    talk: Talk,
    /// Of each call that was placed.
    ids: Vec<CallId>,
    /// The calls that are yet to be placed, the time between two, and when the next is due.
    waiting: VecDeque<CallKind>,
    spacing: Span,
    next_call: Instant,
    /// Those that are not up yet, each with the time when it was placed.
    joining: Vec<(usize, CallKind, Instant)>,
    /// Those that were admitted, each with whether the fault hit it.
    admitted: Vec<(usize, CallKind, bool)>,
    /// The library's callers, each with when its next message is due and how many it has sent.
    writers: VecDeque<(Instant, usize, usize)>,
    harvest: Harvest,
}

impl<'a> Crowd<'a> {
    pub fn new(setting: &Setting, thread: Lane, progress: &'a Progress) -> Self {
        let waiting = mix_of(setting, thread);
        let mut talk = Talk::new(now(), seed());
        (talk.waited_from, talk.delays) =
            (setting.victim.path() + WAIT, CallKind::ALL.map(|_| Delays::default()).into());
        Self {
            progress,
            parties: Parties::new(),
            talk,
            ids: Vec::new(),
            spacing: setting.spans[0] / waiting.len().max(1) as u64,
            waiting,
            next_call: Instant(0),
            joining: Vec::new(),
            admitted: Vec::new(),
            writers: VecDeque::new(),
            harvest: Harvest::default(),
        }
    }

    pub fn run(mut self, mut ground: impl Ground) -> Harvest {
        let (mut last_turn, mut end) = (now(), Instant::NEVER);
        while !self.progress.is_over.load(Relaxed) && !self.is_done(end) {
            let (began, start) = (now(), self.progress.start.get().copied().unwrap_or(Instant::NEVER));
            let [closing, fault, last] = self.progress.times.get().copied().unwrap_or([Instant::NEVER; 3]);
            (self.talk.window, self.talk.fault, end) = (start..last, fault, last);
            if self.talk.window.contains(&began) {
                self.harvest.party_turns.note(began - last_turn);
                self.write_messages(began);
            }
            if (start..closing).contains(&began) {
                self.place(began, &mut ground);
                self.review_joining(began);
            }
            if (last_turn..began).contains(&fault) {
                for (call, _, is_hit) in &mut self.admitted {
                    *is_hit = self.parties.of_call(*call).into_iter().any(|party| ground.is_hit(party));
                }
            }
            ground.turn(&mut self.parties, &mut self.talk, began < end);
            last_turn = began;
            sleep_until(began + TURN);
        }
        self.harvest.own_losses = ground.losses();
        self.harvest.recoveries = self.recoveries(&ground, end);
        self.reap(end)
    }

    fn place(&mut self, began: Instant, ground: &mut impl Ground) {
        // Calls that the rig had no time for don't all come at once.
        self.next_call = self.next_call.max(began - LATE_TURN);
        while self.next_call <= began
            && now() < began + PLACING
            && let Some(kind) = self.waiting.pop_front()
        {
            let (call, id) = ground.place(&mut self.parties, kind);
            self.joining.push((call, kind, began));
            self.ids.push(id);
            self.talk.groups.push(kind.group());
            self.next_call += self.spacing;
        }
    }

    fn review_joining(&mut self, now: Instant) {
        for (call, kind, since) in std::mem::take(&mut self.joining) {
            let parties = self.parties.of_call(call);
            if self.parties.is_up(call) {
                let tracks = Tracks::call(kind.has_video);
                self.talk.begin(
                    now,
                    call,
                    if parties[0].is_stock() { tracks.with_reports() } else { tracks },
                );
                self.admitted.push((call, kind, false));
                let writers = [0, 1].map(|side| (now + MESSAGE_EVERY, call * 2 + side, 0));
                self.writers.extend(writers.into_iter().filter(|_| kind.is_library));
                self.progress.up.fetch_add(1, Relaxed);
            } else if now >= since + JOINING_LIMIT || parties.iter().any(|it| it.state() == State::Over) {
                (0..2).for_each(|side| *self.parties.get_mut(call * 2 + side) = Party::Gone);
                self.harvest.refused += 1;
                self.waiting.push_back(kind);
                self.next_call += self.spacing * BACK_OFF;
            } else {
                self.joining.push((call, kind, since));
            }
        }
    }

    /// A message leaves with its sender's next packet.
    fn write_messages(&mut self, now: Instant) {
        while let Some((_, party, sent)) = self.writers.pop_front_if(|it| it.0 <= now) {
            let Party::Library(writer) = self.parties.get_mut(party) else { continue };
            let is_taken = writer.caller.send_control(now, &message(party, sent)).is_ok();
            self.writers.push_back((now + MESSAGE_EVERY, party, sent + usize::from(is_taken)));
        }
    }

    /// Each of the library's callers with how many messages it has sent, and those that the other party was handed.
    fn mail(&self) -> impl Iterator<Item = (usize, usize, &[Vec<u8>])> {
        self.writers.iter().map(|&(_, party, sent)| match self.parties.of_call(party / 2)[!party % 2] {
            Party::Library(reader) => (party, sent, &reader.messages[..]),
            _ => unreachable!("both parties of a call are of one kind"),
        })
    }

    fn is_done(&self, end: Instant) -> bool {
        let has_all_mail = || self.mail().all(|(_, sent, read)| read.len() >= sent);
        let since = now() - end;
        since >= MESSAGES_LIMIT || since > LIFETIME && has_all_mail()
    }

    fn recoveries(&self, ground: &impl Ground, end: Instant) -> Vec<Recovery> {
        let (fault, hit) = (self.talk.fault, self.admitted.iter().filter(|it| it.2));
        let recovery = |call: usize, kind, side: usize| {
            let (detected, lane) = ground.failover(self.parties.of_call(call)[side], self.ids[call], fault);
            let [heard, caught_up] = self.talk.recovery(call * 2 + side, end);
            let moves = self.parties.of_call(call)[side].moves().map_or(0, |it| it.since(fault).count());
            Recovery { kind, lane, moves, detected: detected.map(|it| it - fault), heard, caught_up }
        };
        hit.flat_map(|&(call, kind, _)| [0, 1].map(|side| recovery(call, kind, side))).collect()
    }

    fn reap(mut self, end: Instant) -> Harvest {
        let outcome = |&(call, kind, is_hit): &(usize, _, _)| Outcome {
            kind,
            is_hit,
            is_dropped: !self.parties.is_up(call),
            fate: self.talk.fate(call, end),
        };
        let is_wrong = |&(party, sent, read): &(_, _, &[Vec<u8>])| {
            !read.iter().cloned().eq((0..sent).map(|number| message(party, number)))
        };
        Harvest {
            calls: self.admitted.iter().map(outcome).collect(),
            messages: self.mail().map(|(_, sent, _)| sent).sum(),
            misinformed: self.mail().filter(is_wrong).count(),
            tally: self.talk.take_tally(),
            delays: CallKind::ALL.into_iter().zip(self.talk.delays).collect(),
            ..self.harvest
        }
    }
}

fn message(party: usize, number: usize) -> Vec<u8> {
    format!("message {number} of party {party}").repeat(4).into_bytes()
}

/// One thread's part of the calls, with each kind spread evenly among the others.
fn mix_of(setting: &Setting, thread: Lane) -> VecDeque<CallKind> {
    let (index, threads) = (usize::from(thread.index()), usize::from(thread.count()));
    let kinds = [(false, setting.calls), (true, setting.library_calls)].map(|(is_library, calls)| {
        let own = calls * index / threads..calls * (index + 1) / threads;
        let with_video = move |calls: usize| (calls as f64 * setting.video) as usize;
        own.clone().map(move |nth| {
            let kind = CallKind { is_library, has_video: with_video(nth + 1) > with_video(nth) };
            (((nth - own.start) << 32) / own.len(), kind)
        })
    });
    let mut calls: Vec<_> = kinds.into_iter().flatten().collect();
    calls.sort();
    calls.into_iter().map(|(_, kind)| kind).collect()
}
