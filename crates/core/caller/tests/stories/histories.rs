//! Random histories, judged only by what the two apps sent and saw.
//!
//! `MESHLINE_HISTORIES=FIRST..END` chooses other seeds. A single seed also prints its history.
//! `MESHLINE_WINDOW=N` gives each incarnation that window, and 0 gives each another.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use meshline_caller::{Checkpoint, ControlError, EndReason, Event, MAX_MESSAGE};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::Instant;
use wire::access::Reason;
use wire::mail::{Assurance, Rejection};

use crate::app::App;
use crate::edge::Mood;
use crate::store::Store;
use crate::world::{A, B, Weather, World, ms};

thread_local! {
    static WINDOW: Cell<u16> = std::env::var("MESHLINE_WINDOW").map_or(1, |it| it.parse().unwrap()).into();
}

/// The longest that a caller waits before it asks a silent mailbox again, and the time for an answer.
const LONGEST_RETRY: wire::Span = wire::Span::from_millis(3_500);

/// At this loss a read and its retry both fail one time in five, so the mailbox can seem down for a moment.
const HEAVY_LOSS: f64 = 0.25;

/// The most messages that such moments may have marked for one incarnation. No history has needed more than one.
const MARKED_BY_LOSS: usize = 3;

/// A message is its number in the history, padded to some size.
type Id = u32;

fn body(id: Id) -> Vec<u8> {
    id.to_be_bytes().repeat([1, 1, 1, 1, 1, 275, 276, 700][id as usize % 8])
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stores {
    Absent,
    /// One disk, which may come back old or empty.
    OneCopy,
    Replicated,
    /// Replicated, until it loses its disks.
    Doomed,
    /// Replicated, until a long power cut puts it in doubt. It keeps all its mail.
    Doubted,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    Kept,
    Old,
    Missing,
}

/// One incarnation of a party, as its app knows it.
struct Life {
    party: usize,
    born: Instant,
    ran_until: Instant,
    state: State,
    has_resumed: bool,
    /// The incarnation whose state it resumed from, and the messages that this state had been handed.
    parent: Option<usize>,
    had: Vec<Id>,
    /// The last old copy that its state has gone back to.
    old_copy: Option<Checkpoint>,
    /// Its messages by number, including those of the state that it resumed from.
    sent: Vec<Id>,
    events: Vec<(Instant, Event)>,
    window: u16,
    is_first_join: bool,
    /// The messages that it was told may be repeats.
    doubtful: Vec<Vec<u8>>,
    /// How many of those it was given while the mailbox may have seemed down.
    marked_in_outage: usize,
    /// When its app first hung up.
    hung_up: Option<Instant>,
}

impl Life {
    fn own(&self, pick: impl Fn(&Event) -> Option<u64>) -> Vec<(Instant, Id)> {
        self.events
            .iter()
            .filter_map(|(at, event)| Some((*at, self.sent[pick(event)? as usize - 1])))
            .collect()
    }

    fn acked(&self) -> Vec<(Instant, Id)> {
        self.own(|event| if let Event::Acked { seq } = event { Some(*seq) } else { None })
    }

    fn got(&self) -> Vec<(Instant, Id)> {
        let read = |(at, event): &(Instant, Event)| {
            let Event::Control { body: text, .. } = event else { return None };
            let id = Id::from_be_bytes(*text.first_chunk().expect("a message came that nobody sent"));
            assert!(*text == body(id), "a message came that nobody sent");
            Some((*at, id))
        };
        self.events.iter().filter_map(read).collect()
    }

    /// The messages that its state had been handed, after so many `events`.
    fn had_after(&self, events: usize) -> Vec<Id> {
        let count =
            self.events.iter().take(events).filter(|it| matches!(it.1, Event::Control { .. })).count();
        self.had.iter().copied().chain(self.got().into_iter().take(count).map(|it| it.1)).collect()
    }

    /// When it first had a message or an acknowledgement.
    fn at_work(&self) -> Option<Instant> {
        self.acked().into_iter().chain(self.got()).map(|it| it.0).min()
    }

    fn is_stale(&self) -> bool {
        self.events.iter().any(|it| it.1 == Event::ControlFailed(ControlError::StaleState))
    }

    fn settled_at(&self) -> Option<Instant> {
        self.events
            .iter()
            .find(|(_, it)| matches!(it, Event::Ended(summary) if summary.settled))
            .map(|it| it.0)
    }
}

struct History {
    world: World,
    random: ChaCha8Rng,
    stores: Stores,
    lives: Vec<Life>,
    /// Each party's running incarnation, and one that is paused.
    running: [usize; 2],
    paused: [Option<(usize, App)>; 2],
    /// Every state that each party has had on its disk, whose it was, and how many events that incarnation had had.
    backups: [Vec<((usize, usize), Checkpoint)>; 2],
    /// A copy of the store, and when it was taken.
    store_backup: (Store, Instant),
    /// Each time that the store went back: to when, and from when.
    losses: Vec<(Instant, Instant)>,
    /// Each message's sender and time.
    sent: Vec<(usize, Instant)>,
    /// Parties that have ever restarted without their latest state, or had two incarnations at once.
    is_forgetful: [bool; 2],
    /// When all began to be well for a while, and when that ended.
    calms: Vec<(Instant, Instant)>,
    /// An incarnation that is replaced runs on, each may reach only the store or only the other party, and the store may fill.
    is_split: bool,
    is_denied: bool,
    /// The edges have refused calls at some time.
    has_refused: bool,
    /// The parties that are denied, or whose tokens have expired.
    is_shut_out: [bool; 2],
    /// Until when each party may find the mailbox silent.
    outage_until: [Instant; 2],
    has_heavy_loss: bool,
    is_loud: bool,
}

impl History {
    fn new(seed: u64, is_split: bool, is_loud: bool) -> Self {
        Self::with_seeds(seed, is_split, is_loud, Vec::new())
    }

    fn with_seeds(seed: u64, is_split: bool, is_loud: bool, seeds: Vec<[u8; 32]>) -> Self {
        Self::with_stores(seed, is_split, is_loud, seeds, None)
    }

    /// If it is given one file, every message goes there.
    fn with_stores(
        seed: u64,
        is_split: bool,
        is_loud: bool,
        seeds: Vec<[u8; 32]>,
        only: Option<Stores>,
    ) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let stores = only.unwrap_or(match random.random_range(0..10) {
            0 => Stores::Absent,
            1 => Stores::OneCopy,
            2 => Stores::Doomed,
            _ => Stores::Replicated,
        });
        let mut world = World::new(1, stores != Stores::Absent, seed);
        world.store.drops_collected = true;
        world.seeds = seeds;
        let loss = [0.0, 0.03, HEAVY_LOSS][random.random_range(0..3)];
        world.weather =
            Weather { delay: ms(20), jitter: ms(random.random_range(0..200)), loss, duplication: 0.1 };
        (world.options.linger, world.options.is_first_join) = (ms(12_000), random.random_bool(0.2));
        world.options.always_store = random.random_bool(0.05) || only == Some(Stores::OneCopy);
        if stores == Stores::OneCopy {
            world.store.assurance = Assurance::OneCopy;
        }
        let (lives, running, paused, backups, sent, is_forgetful, calms) = Default::default();
        let store_backup = (world.store.clone(), Instant::default());
        let mut history = Self {
            world,
            random,
            stores,
            lives,
            running,
            paused,
            backups,
            store_backup,
            losses: Vec::new(),
            sent,
            is_forgetful,
            calms,
            is_split,
            is_denied: false,
            has_refused: false,
            is_shut_out: [false; 2],
            outage_until: [Instant::default(); 2],
            has_heavy_loss: false,
            is_loud,
        };
        history
            .say(format_args!("{stores:?}, loss {loss}, first join {}", history.world.options.is_first_join));
        for party in [A, B] {
            history.start(party, State::Kept);
        }
        history.world.options.is_first_join = false;
        history
    }

    fn say(&self, what: std::fmt::Arguments) {
        if self.is_loud {
            println!("{:>8} {what}", self.world.now.0 / 1_000);
        }
    }

    fn start(&mut self, party: usize, state: State) {
        let is_first = self.lives.len() < 2;
        let backups = &self.backups[party];
        let disk = match state {
            State::Kept => {
                self.world.apps[party].disk.clone().map(|disk| ((self.running[party], usize::MAX), disk))
            }
            State::Old if !backups.is_empty() => {
                Some(backups[self.random.random_range(0..backups.len())].clone())
            }
            _ => None,
        };
        let state = if disk.is_none() && !is_first { State::Missing } else { state };
        self.is_forgetful[party] |= state != State::Kept;
        let sent =
            disk.as_ref().map(|((life, _), disk)| self.lives[*life].sent[..disk.sent() as usize].to_vec());
        let parent = disk.as_ref().map(|it| it.0.0);
        let had = disk.as_ref().map_or(Vec::new(), |&((life, events), _)| self.lives[life].had_after(events));
        let has_resumed = disk.is_some();
        let old_copy = disk.as_ref().and_then(|((life, _), disk)| {
            if state == State::Old { Some(disk.clone()) } else { self.lives[*life].old_copy.clone() }
        });
        let app = &mut self.world.apps[party];
        (app.talks, app.durable) = (false, disk.is_some() || self.random.random_bool(0.7));
        (app.pace, app.disk) =
            (Some(ms([0, 0, 5, 300][self.random.random_range(0..4)])), disk.map(|it| it.1));
        // A receiver whose store is full takes all at once, and the world takes many turns in no time for a loop.
        app.pace = app.pace.max(self.is_split.then_some(ms(1)));
        app.address.set_port(5_000 + self.lives.len() as u16);
        let durable = app.durable;
        let any = [1, 3, 256, 2, 8]
            [(self.lives.len() + self.sent.len() + self.world.weather.jitter.0 as usize / 1_000) % 5];
        self.world.options.window = Some(WINDOW.get()).filter(|&it| it > 0).unwrap_or(any);
        self.world.join(party);
        self.running[party] = self.lives.len();
        let (born, sent) = (self.world.now, sent.unwrap_or_default());
        self.say(format_args!(
            "{party} starts life {}: {state:?}, durable {durable}, {sent:?}",
            self.lives.len()
        ));
        self.lives.push(Life {
            party,
            born,
            ran_until: born,
            state,
            has_resumed,
            parent,
            had,
            old_copy,
            sent,
            events: Vec::new(),
            window: self.world.options.window,
            is_first_join: self.world.options.is_first_join,
            doubtful: Vec::new(),
            marked_in_outage: 0,
            hung_up: None,
        });
    }

    fn run(&mut self, millis: u64) {
        let others = self.paused.iter_mut().filter_map(|it| it.take_if(|_| self.is_split));
        let lives: Vec<_>;
        (lives, self.world.replaced) = others.unzip();
        let World { store, apps, replaced, weather, now, .. } = &self.world;
        self.has_heavy_loss |= weather.loss >= HEAVY_LOSS;
        for (&life, app) in self.running.iter().chain(&lives).zip(apps.iter().chain(replaced)) {
            if store.down || app.lacks_store {
                self.outage_until[self.lives[life].party] = *now + ms(millis) + LONGEST_RETRY;
            }
        }
        self.world.run(ms(millis));
        let World { apps, replaced, now, .. } = &mut self.world;
        for (&life, app) in self.running.iter().chain(&lives).zip(apps.iter_mut().chain(&mut *replaced)) {
            let party = self.lives[life].party;
            if app.caller.is_some() {
                self.lives[life].ran_until = *now;
            }
            for (at, event) in app.events.iter().filter(|_| self.is_loud) {
                println!("{:>8}     life {life}: {:.90}", at.0 / 1_000, format!("{event:?}"));
            }
            let is_marked_in_outage = |(at, event): &&(Instant, Event)| {
                *at <= self.outage_until[party]
                    && matches!(event, Event::Control { body, .. } if app.doubtful.contains(body))
            };
            self.lives[life].marked_in_outage += app.events.iter().filter(is_marked_in_outage).count();
            self.lives[life].events.append(&mut app.events);
            self.lives[life].doubtful.append(&mut app.doubtful);
            self.backups[party]
                .extend(app.disk.clone().map(|disk| ((life, self.lives[life].events.len()), disk)));
        }
        for (life, app) in lives.into_iter().zip(replaced.drain(..)) {
            self.paused[self.lives[life].party] = Some((life, app));
        }
    }

    fn has_ended(&self, party: usize) -> bool {
        self.lives[self.running[party]].events.iter().any(|(_, event)| matches!(event, Event::Ended(_)))
    }

    fn is_up(&self, party: usize) -> bool {
        self.world.apps[party].caller.is_some() && !self.has_ended(party)
    }

    fn send(&mut self, party: usize) {
        let (now, id) = (self.world.now, self.sent.len() as Id);
        let Some(caller) = &mut self.world.apps[party].caller else { return };
        if let Ok(seq) = caller.send_control(now, &body(id)) {
            self.say(format_args!("{party} sends {id} as {seq}"));
            let sent = &mut self.lives[self.running[party]].sent;
            sent.push(id);
            assert_eq!(sent.len() as u64, seq);
            self.sent.push((self.running[party], now));
        }
    }

    fn hang_up(&mut self, party: usize) {
        self.say(format_args!("{party} hangs up"));
        self.world.hang_up(party);
        self.lives[self.running[party]].hung_up.get_or_insert(self.world.now);
    }

    fn deny_silently(&mut self, party: usize) {
        self.say(format_args!("{party} is denied, and told later"));
        (self.is_denied, self.is_shut_out[party]) = (true, true);
        self.world.deny_silently(party, ms(self.random.random_range(0..800)));
    }

    /// Only a party that has a record is promised its mail.
    fn expire(&mut self, party: usize) {
        if self.world.store.records[party].is_some() && self.stores != Stores::Doomed {
            self.say(format_args!("the token of {party} expires"));
            self.is_shut_out[party] = true;
            self.world.set_expired(party, true);
        }
    }

    /// A party that is shut out has all that was acknowledged once its command has been run again.
    fn collect_without_hanging_up(&mut self) {
        self.is_split = false;
        for party in [A, B].into_iter().filter({
            let it = self.is_shut_out;
            move |&party| it[party]
        }) {
            let others = self.lives.iter().filter(|it| it.party != party);
            let acked: Vec<_> = others.flat_map(Life::acked).collect();
            let state = if self.random.random_bool(0.5) { State::Kept } else { State::Missing };
            let writer = self.world.store.records[party].as_ref().map(|it| it.1);
            let is_heir = state == State::Kept
                && writer.is_some_and(|mark| {
                    let is_from_writer =
                        |disk: &Option<Checkpoint>| disk.as_ref().is_some_and(|it| it.is_from(mark));
                    is_from_writer(&self.world.apps[party].disk)
                        && !is_from_writer(&self.lives[self.running[party]].old_copy)
                });
            self.start(party, state);
            // Only a run that is refused as expired, and lacks the latest state of the record's writer, waits for the lease.
            let lease = if self.world.is_expired(party) && !is_heir { 65_000 } else { 0 };
            self.run(lease + 5_000 + 500 * self.sent.len() as u64);
            // Another incarnation's first write may have been on its way as this one started.
            let newcomer =
                self.world.store.records[party].as_ref().map(|it| it.1).filter(|&it| Some(it) != writer);
            let disk = self.world.apps[party].disk.as_ref();
            let is_outdated = newcomer.zip(disk).is_some_and(|(mark, disk)| !disk.is_from(mark));
            if self.world.is_expired(party) && is_heir && is_outdated {
                self.run(65_000);
            }
            let got: Vec<_> = self.lives.iter().flat_map(Life::got).map(|it| it.1).collect();
            for (at, id) in acked {
                assert!(got.contains(&id) || self.may_have_lost(id, at), "message {id} can't be collected");
            }
        }
    }

    fn heal(&mut self) {
        (self.world.store.down, self.world.store.rejects) = (false, None);
        let others = self.paused.iter_mut().flatten().map(|(_, app)| app).filter(|_| self.is_split);
        for app in self.world.apps.iter_mut().chain(others) {
            (app.offline, app.lacks_store, app.lacks_peer, app.is_disk_full) = (false, false, false, false);
        }
        self.world.edges.values_mut().for_each(|edge| edge.mood = Mood::Willing);
        self.world.weather.loss = 0.0;
    }

    fn step(&mut self) {
        self.step_of(|kind| kind);
    }

    fn step_of(&mut self, choose: impl Fn(usize) -> usize) {
        let (party, kind, is_on) = (
            self.random.random_range(A..=B),
            choose(self.random.random_range(0..if self.is_split { 260 } else { 200 })),
            self.random.random_bool(0.45),
        );
        match kind {
            0..80 => (0..[1, 1, 2, 12][kind % 4]).for_each(|_| self.send(party)),
            80..100 => self.start(party, State::Kept),
            100..108 => self.start(party, State::Old),
            108..116 => self.start(party, State::Missing),
            116..126 => {
                self.say(format_args!("{party} is killed"));
                self.world.apps[party].caller = None;
            }
            126..138 => self.pause_or_wake(party),
            138..158 => {
                self.say(format_args!("{party} is offline: {is_on}"));
                self.world.apps[party].offline = is_on;
            }
            158..174 => {
                self.say(format_args!("the store is down: {is_on}"));
                self.world.store.down = is_on;
            }
            174..179 if self.world.apps[party].caller.is_some() => {
                self.hang_up(party);
            }
            179 => {
                self.say(format_args!("{party} is denied"));
                self.is_denied = true;
                self.world.deny(party);
            }
            180..182 => {
                self.say(format_args!("edges refuse calls: {is_on}"));
                self.has_refused |= is_on;
                let mood = if is_on { Mood::Refusing(Reason::Capacity) } else { Mood::Willing };
                self.world.edges.values_mut().for_each(|edge| edge.mood = mood);
            }
            182..186 => self.world.start_relay(self.world.ranked(party)),
            186..190 => self.store_backup = (self.world.store.clone(), self.world.now),
            190..195 if matches!(self.stores, Stores::OneCopy | Stores::Doomed) => {
                self.say(format_args!("the store's disk is old, or else empty: {is_on}"));
                let (store, taken) = if is_on { self.store_backup.clone() } else { Default::default() };
                self.world.store = store;
                self.losses.push((taken, self.world.now));
                let is_one_copy = self.stores == Stores::OneCopy;
                self.world.store.assurance =
                    if is_one_copy { Assurance::OneCopy } else { Assurance::Unknown };
            }
            190..195 if self.stores == Stores::Doubted => {
                self.say(format_args!("the store is in doubt"));
                self.world.store.assurance = Assurance::Unknown;
            }
            195..200 => self.calm(),
            200..230 => self.pause_or_wake(party),
            230..257 => {
                let app = &mut self.world.apps[party];
                (app.lacks_store, app.lacks_peer) = (is_on, !is_on && kind % 2 == 0);
                let lacks = (app.lacks_store, app.lacks_peer);
                self.say(format_args!("{party} lacks the store and the other party: {lacks:?}"));
            }
            257.. => {
                self.say(format_args!("the store is full: {is_on}"));
                self.world.store.rejects = is_on.then_some(Rejection::DiskFull);
            }
            _ => {}
        }
        let longest = [50, 50, 400, 400, 1_500, 4_000][self.random.random_range(0..6)];
        let pause = self.random.random_range(0..longest);
        self.run(pause);
    }

    /// Stops the running incarnation, and wakes the one that was stopped before or else starts another.
    fn pause_or_wake(&mut self, party: usize) {
        let stopped = (self.running[party], self.world.apps[party].pause());
        self.say(format_args!("life {} is paused", stopped.0));
        self.is_forgetful[party] = true;
        match self.paused[party].replace(stopped) {
            Some((life, app)) => (self.running[party], self.world.apps[party]) = (life, app),
            None => self
                .start(party, if self.lives.len().is_multiple_of(2) { State::Old } else { State::Missing }),
        }
    }

    fn calm(&mut self) {
        self.say(format_args!("all is well for a while"));
        let (since, loss) = (self.world.now, self.world.weather.loss);
        self.heal();
        self.run(12_000);
        self.world.weather.loss = loss;
        if self.is_up(A) && self.is_up(B) && !self.is_denied && self.is_shut_out == [false; 2] {
            self.calms.push((since, self.world.now));
        }
    }

    /// Heals everything, and has each party in turn come back if it must, and hang up.
    fn finish(&mut self) {
        self.say(format_args!("the end"));
        self.heal();
        // Whatever still runs is stopped for good.
        self.is_split = false;
        self.world.options.linger = ms(60_000);
        if self.random.random_bool(0.5) {
            self.check_that_messages_flow();
        }
        let first = self.random.random_range(A..=B);
        let first = if self.world.is_expired(first) { 1 - first } else { first };
        if self.random.random_bool(0.5) {
            self.world.apps[1 - first].caller = None;
        }
        for party in [first, 1 - first] {
            for _ in 0..2 {
                if self.lives[self.running[party]].settled_at().is_some() {
                    break;
                } else if !self.is_up(party) {
                    self.start(party, State::Kept);
                }
                self.hang_up(party);
                for _ in 0..100 {
                    if !self.has_ended(party) {
                        self.run(1_000);
                    }
                }
                assert!(self.has_ended(party), "party {party} never ends");
            }
            let is_settled = self.lives[self.running[party]].settled_at().is_some();
            assert!(is_settled || self.is_in_doubt(), "party {party} can't settle though all is well");
            if self.random.random_bool(0.3) {
                self.start(party, State::Missing);
                self.run(4_000);
                self.world.apps[party].caller = None;
            }
        }
    }

    /// Doing nothing is no way to keep the promise.
    fn check_that_messages_flow(&mut self) {
        let first = self.sent.len();
        self.run(8_000);
        [A, B].into_iter().for_each(|party| self.send(party));
        self.run(8_000);
        for (id, &(life, _)) in self.sent.iter().enumerate().skip(first) {
            let (life, peer) = (&self.lives[life], 1 - self.lives[life].party);
            let is_busy =
                |it: &Life| it.events.last().is_some_and(|(at, _)| self.world.now - *at < ms(1_000));
            let is_over = [A, B].iter().any(|&it| !self.is_up(it) || self.is_shut_out[it]) || self.is_denied;
            let is_acked = life.acked().iter().any(|it| it.1 == id as Id);
            let is_excused =
                is_over || life.is_stale() || is_busy(life) || is_busy(&self.lives[self.running[peer]]);
            assert!(is_acked || is_excused, "message {id} is not acknowledged though all is well");
        }
    }

    fn is_in_doubt(&self) -> bool {
        self.world.store.assurance == Assurance::Unknown
    }

    /// Whether the mailbox has kept all that it was given, even if it can't vouch for that.
    fn has_sound_mailbox(&self) -> bool {
        self.losses.is_empty()
    }

    /// Whether the mailbox lost nothing between these times.
    fn is_sound_during(&self, from: Instant, to: Instant) -> bool {
        !self.losses.iter().any(|it| (from..=to).contains(&it.1))
    }

    /// Whether the cell has lost anything that was written after `time`.
    fn has_lost_since(&self, time: Instant) -> bool {
        self.losses.iter().any(|&(_, from)| time <= from)
    }

    /// Whether the store can have lost a message that was acknowledged at this time.
    fn may_have_lost(&self, id: Id, acked_at: Instant) -> bool {
        self.losses.iter().any(|&(to, from)| to < acked_at && self.sent[id as usize].1 <= from)
    }

    /// Judges what `party` got, and returns how many of the other's messages were acknowledged.
    fn judge(&self, party: usize) -> usize {
        let of = |party| self.lives.iter().filter(move |life| life.party == party);
        let is_told_old = of(party)
            .flat_map(|life| &life.events)
            .any(|(_, event)| matches!(event, Event::ControlFailed(ControlError::StaleState)));
        // Only the other party's state can show that one which was resumed is the latest.
        // A cell's record does as well.
        let needs_proof = |it: &Life| it.has_resumed && !self.has_sound_mailbox();
        let is_unproven = of(party).any(needs_proof) && of(1 - party).any(|it| it.state == State::Missing);
        assert!(
            self.is_forgetful[party] || is_unproven || !is_told_old,
            "party {party} kept its state, and was told otherwise"
        );
        self.judge_states(party, |_| Instant::default());
        let mut acked = BTreeMap::new();
        for (at, id) in of(1 - party).flat_map(Life::acked) {
            acked.entry(id).and_modify(|first| *first = at.min(*first)).or_insert(at);
        }
        let mut all: Vec<_> =
            of(party).flat_map(|life| life.got().into_iter().map(move |it| (it, life))).collect();
        all.sort_by_key(|((at, _), _)| *at);
        let mut got = BTreeMap::new();
        for (place, &((at, id), life)) in all.iter().enumerate() {
            assert_eq!(self.lives[self.sent[id as usize].0].party, 1 - party, "message {id} came back");
            let &mut (first_place, first_at) = got.entry(id).or_insert((place, at));
            if first_place < place {
                assert!(self.is_forgetful[party], "message {id} came twice, to a party that kept its state");
                assert!(
                    life.got().iter().filter(|it| it.1 == id).count() == 1,
                    "message {id} came twice in a life"
                );
                let was_stored = acked.get(&id).is_some_and(|&acked_at| acked_at < first_at);
                assert!(!life.had.contains(&id), "message {id} came twice to one state");
                let is_safe = self.is_sound_during(all[first_place].1.born, at);
                let mut ends =
                    of(party).filter(|it| it.got().contains(&(first_at, id))).filter_map(Life::settled_at);
                let is_recorded = (was_stored || is_safe)
                    && ends.any(|end| end < life.born && !self.has_lost_since(first_at));
                assert!(!is_recorded, "message {id} came again after its receiver had ended settled");
                // Its sender has had the receipt, and the mailbox knows.
                let was_known = self.calms.iter().any(|&(from, to)| first_at < from && to < life.born);
                assert!(!(was_known && is_safe), "message {id} came again long after its receipt");
            }
        }
        self.judge_repeats(party, &got, |place| all[place].1);

        of(party).for_each(|life| self.judge_skips(life, &got));
        of(party).for_each(|life| self.judge_ending(life, &got));

        let has_by = |id: &Id, time: Instant| got.get(id).is_some_and(|&(_, at)| at <= time);
        for settled in of(party).filter_map(Life::settled_at) {
            let lacking: Vec<_> = acked
                .keys()
                .filter(|id| !has_by(id, settled))
                .filter(|id| {
                    self.is_sound_during(Instant::default(), acked[id])
                        || !self.is_by_receipt(id, &acked, &got)
                })
                .collect();
            assert!(lacking.is_empty(), "party {party} ended settled without the acknowledged {lacking:?}");
        }
        for life in of(1 - party) {
            for (at, id) in life.own(|it| if let Event::Delivered { seq } = it { Some(*seq) } else { None }) {
                assert!(has_by(&id, at), "message {id} was said to be delivered, and was not");
            }
        }
        if matches!(self.stores, Stores::Absent | Stores::OneCopy) {
            assert!(acked.iter().all(|(id, &at)| has_by(id, at)), "only a receipt can acknowledge here");
        }
        self.judge_losses(party, &acked, &got);
        acked.retain(|id, _| got.contains_key(id));
        self.judge_order(&acked, &got);
        self.judge_succession(1 - party, &acked);
        self.judge_carried(1 - party, &acked, &got);
        acked.len()
    }

    /// Whatever a party did before, a state that has been at work, and was then always kept and used alone, is not called old.
    /// That is owed while the cell has lost nothing `since` a time, which may depend on the first to have the state.
    fn judge_states(&self, party: usize, since: impl Fn(&Life) -> Instant) {
        for (last, life) in self.lives.iter().enumerate().filter(|(_, it)| it.party == party && it.is_stale())
        {
            let kept = |&it: &usize| self.lives[it].parent.filter(|_| self.lives[it].state == State::Kept);
            let line: Vec<_> = std::iter::successors(Some(last), kept).collect();
            let first = &self.lives[line[line.len() - 1]];
            let mut others =
                self.lives.iter().enumerate().filter(|(at, it)| it.party == party && !line.contains(at));
            let is_alone = !first.has_resumed
                && others.all(|(_, it)| it.ran_until <= first.born || it.born > life.ran_until);
            let has_worked = first.at_work().is_some();
            let is_sound = self.is_sound_during(since(first), life.ran_until);
            assert!(
                !(is_alone && has_worked && is_sound),
                "life {last} had the latest state, and was told otherwise"
            );
        }
    }

    /// An acknowledged message fails to come only if no copy of it was left, and then its receiver is told.
    fn judge_losses(
        &self,
        party: usize,
        acked: &BTreeMap<Id, Instant>,
        got: &BTreeMap<Id, (usize, Instant)>,
    ) {
        let is_warned = self
            .lives
            .iter()
            .filter(|life| life.party == party)
            .flat_map(|life| &life.events)
            .any(|(_, event)| *event == Event::ControlFailed(ControlError::Forgotten));
        for (&id, &at) in acked.iter().filter(|(id, _)| !got.contains_key(id)) {
            assert!(
                self.may_have_lost(id, at),
                "the acknowledged message {id} was lost, though a copy was left"
            );
            assert!(is_warned, "party {party} was not told that message {id} may be lost");
        }
    }

    /// Of the messages that one incarnation was the first to get, another gets at most the earlier one's window again,
    /// and is warned of each, unless the cell has lost something since the first began.
    fn judge_repeats<'a>(
        &self,
        party: usize,
        got: &BTreeMap<Id, (usize, Instant)>,
        receiver_at: impl Fn(usize) -> &'a Life,
    ) {
        let of = |party| self.lives.iter().filter(move |life| life.party == party);
        let is_repeat = |&(at, id): &(Instant, Id)| {
            got[&id].1 < at && self.is_sound_during(receiver_at(got[&id].0).born, at)
        };
        for life in of(party) {
            let mut again = BTreeMap::new();
            for (_, id) in life.got().into_iter().filter(is_repeat) {
                let first = receiver_at(got[&id].0);
                let count = again.entry(std::ptr::from_ref(first)).or_insert(0);
                *count += 1;
                let window = if life.born < first.born { life.window } else { first.window };
                assert!(*count <= window, "message {id} is one too many of one incarnation's to come again");
                // A first join may leave no trace.
                let is_owed = !(first.is_first_join && *count == 1);
                assert!(
                    !is_owed || life.doubtful.contains(&body(id)),
                    "message {id} came again without a warning"
                );
            }
            let widest = of(party).map(|it| usize::from(it.window)).max();
            let excused = life.marked_in_outage + if self.has_heavy_loss { MARKED_BY_LOSS } else { 0 };
            let warnings = life.doubtful.len().saturating_sub(excused);
            let forgotten = Event::ControlFailed(ControlError::Forgotten);
            if let Some(&(told, _)) = life.events.iter().find(|it| it.1 == forgotten) {
                // Any number can come again, so any number needs the warning.
                for (_, id) in life.got().into_iter().filter(|(at, id)| *at >= told && got[id].1 < life.born)
                {
                    let is_warned = life.doubtful.contains(&body(id));
                    assert!(is_warned, "message {id} came again after a loss, without a warning");
                }
            } else {
                assert!(Some(warnings) <= widest, "too many messages came with a warning");
            }
            let is_alone = of(party).count() == 1 && !self.is_in_doubt();
            assert!(!is_alone || warnings == 0, "a party that never restarted was warned");
        }
    }

    /// A reason names a party that did hang up, and `PeerHungUp` stands after that party's last message.
    fn judge_ending(&self, life: &Life, got: &BTreeMap<Id, (usize, Instant)>) {
        let leavers = |party, at| {
            self.lives.iter().filter(move |it| it.party == party && it.hung_up.is_some_and(|it| it <= at))
        };
        let is_refused = self.is_denied || self.has_refused;
        let (party, peer) = (life.party, 1 - life.party);
        for (place, &(at, ref event)) in life.events.iter().enumerate() {
            match event {
                Event::Ended(end) if matches!(end.reason, EndReason::HungUp | EndReason::PeerHungUp) => {
                    let named = if end.reason == EndReason::HungUp { party } else { peer };
                    assert!(
                        leavers(named, at).count() > 0,
                        "party {party} ended as {:?}, untruly",
                        end.reason
                    );
                }
                Event::PeerHungUp => {
                    let is_answer = leavers(party, at).count() > 0;
                    let has_come = |id| got.get(id).is_some_and(|it| it.1 <= at);
                    let is_whole = leavers(peer, at).any(|it| it.sent.last().is_none_or(has_come));
                    assert!(is_whole || is_answer || is_refused, "party {party} had `PeerHungUp` too early");
                    // A cell may acknowledge the message of a run that knows of no goodbye, and then it must come.
                    let may_follow = self.is_forgetful[peer] && self.stores != Stores::OneCopy;
                    let follows = life.events[place..].iter().any(|it| matches!(it.1, Event::Control { .. }));
                    assert!(!follows || may_follow, "party {party} had a message after `PeerHungUp`");
                }
                _ => {}
            }
        }
    }

    /// `AlreadyDelivered` names a message that has come. A cell keeps streams in order, so there it names none that came
    /// before one which this incarnation knows of.
    fn judge_skips(&self, life: &Life, got: &BTreeMap<Id, (usize, Instant)>) {
        let (mut known, mut handed) = (None, life.got().into_iter());
        for (_, event) in &life.events {
            if let Event::Control { .. } = event {
                known = handed.next().map(|(_, id)| got[&id].0);
            } else if let &Event::ControlFailed(ControlError::AlreadyDelivered { seq }) = event {
                let senders = self.lives.iter().filter(|it| it.party != life.party);
                let named = senders.filter_map(|it| Some(got.get(it.sent.get(seq as usize - 1)?)?.0));
                let is_ordered = self.has_sound_mailbox();
                known = named.filter(|&place| Some(place) > known || !is_ordered).min();
                assert!(known.is_some(), "`AlreadyDelivered` goes back to message {seq}");
            }
        }
    }

    /// After a loss of disks, a party that has left can be started again without its state, and give a receipt for a message that nothing had acknowledged.
    fn is_by_receipt(
        &self,
        id: &Id,
        acked: &BTreeMap<Id, Instant>,
        got: &BTreeMap<Id, (usize, Instant)>,
    ) -> bool {
        got.get(id).is_some_and(|&(_, at)| at <= acked[id])
    }

    /// Of two acknowledged messages, one comes first if it was before the other in a sender's list, or was
    /// acknowledged before the other was sent.
    fn judge_order(&self, acked: &BTreeMap<Id, Instant>, got: &BTreeMap<Id, (usize, Instant)>) {
        for (earlier, &acked_at) in acked {
            for later in acked.keys().filter(|&later| later > earlier) {
                let (life, sent_at) = self.sent[*later as usize];
                // A backup can bring a message back that was on no disk when the later one came.
                let is_back = self.stores == Stores::Doomed
                    && self.may_have_lost(*earlier, acked_at)
                    && self.losses.iter().any(|it| (got[later].1..=got[earlier].1).contains(&it.1));
                if (acked_at < sent_at || self.lives[life].sent.contains(earlier)) && !is_back {
                    assert!(got[earlier].0 < got[later].0, "message {later} overtook {earlier}");
                }
            }
        }
    }

    /// A message that was carried over does not come after those of an incarnation that began after its own had stopped.
    fn judge_carried(
        &self,
        party: usize,
        acked: &BTreeMap<Id, Instant>,
        got: &BTreeMap<Id, (usize, Instant)>,
    ) {
        for earlier in acked.keys() {
            for later in acked.keys().filter(|&later| got[later].0 < got[earlier].0) {
                let between = self.lives[self.sent[*later as usize].0].born;
                let mut holders =
                    self.lives.iter().filter(|it| it.party == party && it.sent.contains(earlier));
                let ran_beside = holders.any(|it| it.born < acked[later] && it.ran_until > between);
                let is_owed = self.is_sound_during(
                    self.lives[self.sent[*earlier as usize].0].born,
                    got[earlier].1.max(acked[earlier]),
                );
                assert!(
                    later < earlier || ran_beside || !is_owed,
                    "message {earlier} was carried over behind {later}"
                );
            }
        }
    }

    /// Once a later incarnation is at work, nothing more that an earlier one sends is acknowledged.
    fn judge_succession(&self, party: usize, acked: &BTreeMap<Id, Instant>) {
        for (id, &acked_at) in acked {
            let (life, sent_at) = self.sent[*id as usize];
            let is_owed = self.is_sound_during(self.lives[life].born, acked_at);
            let Some(since) = self.lives[life].at_work().filter(|_| is_owed) else { continue };
            let mut later = self.lives.iter().filter(|it| it.party == party && it.born > since);
            let is_superseded = later.any(|it| it.at_work().is_some_and(|at| at < sent_at));
            assert!(!is_superseded, "message {id} of a superseded incarnation was acknowledged");
        }
    }
}

/// Returns how many messages were acknowledged, and the ways in which incarnations ended.
fn play(seed: u64, is_split: bool, is_loud: bool) -> (usize, Vec<EndReason>) {
    play_out(History::new(seed, is_split, is_loud))
}

/// No step lasts long enough for a call to be given up as lost, so these histories have one that does.
fn play_with_a_long_cut(seed: u64, is_split: bool, is_loud: bool) -> Vec<EndReason> {
    let mut history = History::new(seed, is_split, is_loud);
    (0..history.random.random_range(5..20)).for_each(|_| history.step());
    history.say(format_args!("0 is offline for long"));
    history.world.apps[A].offline = true;
    history.run(70_000);
    history.world.apps[A].offline = false;
    play_out(history).1
}

fn play_out(mut history: History) -> (usize, Vec<EndReason>) {
    for _ in 0..history.random.random_range(5..60) {
        history.step();
    }
    history.finish();
    let events = history.lives.iter().flat_map(|life| &life.events);
    let endings = events.filter_map(|(_, it)| if let Event::Ended(it) = it { Some(it.reason) } else { None });
    (history.judge(A) + history.judge(B), endings.collect())
}

#[test]
fn nothing_that_was_acknowledged_is_lost_repeated_or_reordered() {
    play_all(false);
}

#[test]
fn nor_is_it_while_replaced_incarnations_run_on_in_a_split_network() {
    play_all(true);
}

#[test]
fn nor_is_more_repeated_than_a_window_and_each_repeat_has_its_warning() {
    WINDOW.set(0);
    play_each("0..1500", 8, |seed, is_loud| play(seed, seed % 2 == 1, is_loud).0);
}

/// The cell is put in doubt more often here, with all, some or none of its mail.
#[test]
fn nor_is_it_if_a_copy_is_left_in_a_cell_that_is_in_doubt() {
    play_each("0..1500", 5, play_in_doubt);
}

/// Two incarnations of the receiver run, and one holds a message that the cell then loses. The other takes a later one first.
#[test]
fn a_replaced_receiver_hands_over_no_lost_mail_after_its_rival_has_had_later_mail() {
    let mut history = History::with_stores(1, true, false, Vec::new(), Some(Stores::Doomed));
    history.world.weather = Weather { delay: ms(20), jitter: ms(0), loss: 0.0, duplication: 0.0 };
    while !history.world.apps[B].durable {
        history.start(B, State::Missing);
    }
    history.run(3_000);
    history.world.apps[B].is_disk_full = true;
    history.send(A);
    history.run(3_000);
    history.world.apps[B].offline = true;
    history.world.store = Store { assurance: Assurance::Unknown, ..Store::default() };
    history.losses.push((Instant::default(), history.world.now));
    history.pause_or_wake(B);
    [A, B].into_iter().for_each(|party| history.start(party, State::Missing));
    history.send(A);
    history.run(3_000);
    history.paused[B].as_mut().unwrap().1.is_disk_full = false;
    history.run(100);
    history.judge(B);
    history.heal();
    history.run(10_000);
    history.judge(B);
}

/// The other party's old state knows a stream from before the cell's loss, whose turn is higher than those since.
#[test]
fn a_stream_from_before_a_loss_can_make_the_latest_state_look_old_but_takes_nothing_back() {
    play_in_doubt(1_021_438, false);
}

fn play_in_doubt(seed: u64, is_loud: bool) -> usize {
    let history = history_in_doubt(seed, is_loud);
    history.judge(A) + history.judge(B)
}

fn history_in_doubt(seed: u64, is_loud: bool) -> History {
    let stores = if seed % 4 < 2 { Stores::Doubted } else { Stores::Doomed };
    let mut history = History::with_stores(seed, seed % 2 == 1, is_loud, Vec::new(), Some(stores));
    for _ in 0..history.random.random_range(5..40) {
        history.step_of(|kind| match kind {
            0..6 => 186,
            6..12 => 190,
            _ => kind,
        });
    }
    history.finish();
    history
}

/// A party has to collect its mail as it is. Only then may a token be minted again.
#[test]
fn nor_is_it_if_tokens_expire_and_parties_are_denied_at_any_moment() {
    play_each("0..1000", 3, play_with_expiries);
}

#[test]
fn a_denied_party_collects_though_it_has_inherited_an_unheard_hang_up() {
    play_each("83003831..83003832", 0, play_with_expiries);
}

#[test]
fn a_state_that_a_write_in_flight_outdates_collects_after_the_lease() {
    play_with_expiries(22_000_555, false);
}

/// Its own goodbye is not in its record, and the other party's follows messages that never come.
#[test]
fn a_party_with_an_expired_token_settles_though_its_goodbye_was_not_recorded() {
    play_with_expiries(6_018_010, false);
    let mut world = World::talking(2);
    (world.apps[B].caller, world.store.quota, world.options.linger) = (None, Some(1), ms(3_000));
    world.join(A);
    [b"one", b"two"].into_iter().for_each(|body| world.send(A, body));
    world.run(ms(2_000));
    world.hang_up(A);
    world.run(ms(8_000));
    world.set_expired(B, true);
    world.join(B);
    world.run(ms(10_000));
    assert_eq!((world.apps[A].acked(), world.apps[B].messages()), (1, vec![b"one".to_vec()]));
    assert!(world.apps[B].ended().is_some_and(|it| it.settled));
}

/// The receipt is from a receiver that was replaced, and has yet to learn of it.
#[test]
fn a_replaced_receiver_acknowledges_no_message_after_its_party_has_ended_settled() {
    play_with_expiries(99_037_183, false);
    [false, true].into_iter().for_each(|resumes| play_with_a_replaced_receiver(false, resumes));
}

#[test]
fn nor_one_that_was_checked_and_then_held_up() {
    play_with_a_replaced_receiver(true, false);
}

/// B joins again, hangs up and ends, unheard by A and by its earlier incarnation. That is then given a message.
fn play_with_a_replaced_receiver(is_sent_before: bool, resumes: bool) {
    [false, true].into_iter().for_each(|is_unseen| replace_receiver(is_sent_before, resumes, is_unseen));
}

/// Unless the later incarnation `is_unseen` by the relays, the earlier one may learn of it and take no message.
fn replace_receiver(is_sent_before: bool, resumes: bool, is_unseen: bool) {
    let mut history = History::with_stores(1, true, false, Vec::new(), Some(Stores::Replicated));
    history.world.weather = Weather { delay: ms(20), jitter: ms(0), loss: 0.0, duplication: 0.0 };
    (history.world.options.always_store, history.world.apps[A].durable) = (false, true);
    if is_unseen {
        history.world.ignore_introductions();
    }
    history.start(A, State::Kept);
    history.run(3_000);
    history.world.apps[A].lacks_peer = true;
    if is_sent_before {
        history.send(A);
    }
    history.run(150);
    (history.world.apps[A].lacks_store, history.world.apps[B].lacks_store) = (true, true);
    history.world.apps[B].offline = true;
    history.pause_or_wake(B);
    history.world.apps[B].lacks_peer = true;
    history.run(100);
    history.hang_up(B);
    history.run(700);
    assert!(history.lives[history.running[B]].settled_at().is_some());
    history.world.apps[A].lacks_peer = false;
    history.paused[B].as_mut().unwrap().1.offline = false;
    if !is_sent_before {
        history.send(A);
    }
    history.run(3_000);
    assert!(!is_unseen || history.lives.iter().any(|life| !life.got().is_empty()));
    if resumes {
        history.start(A, State::Kept);
    }
    history.finish();
    history.judge(B);
}

fn play_with_expiries(seed: u64, is_loud: bool) -> usize {
    let mut history = History::new(seed, seed % 2 == 1, is_loud);
    for _ in 0..history.random.random_range(5..40) {
        let party = history.random.random_range(A..=B);
        match history.random.random_range(0..40) {
            0 => history.deny_silently(party),
            1..4 => history.expire(party),
            _ => history.step(),
        }
    }
    history.heal();
    history.collect_without_hanging_up();
    // An expired token can't hang up. But once a cell has the other party's goodbye, it must settle as it is.
    if history.stores == Stores::OneCopy {
        [A, B].into_iter().for_each(|party| history.world.set_expired(party, false));
    } else if history.world.is_expired(A) && history.world.is_expired(B) {
        let party = history.random.random_range(A..=B);
        history.world.set_expired(party, false);
    }
    history.finish();
    history.judge(A) + history.judge(B)
}

/// Plays the chosen seeds. On average each must have more than `least` messages acknowledged.
fn play_each(usual: &str, least: usize, play: impl Fn(u64, bool) -> usize) {
    let chosen = seeds(usual);
    let (count, mut acked, mut broken) = (chosen.clone().count(), 0, Vec::new());
    for seed in chosen {
        match std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| play(seed, count == 1))) {
            Ok(more) => acked += more,
            Err(_) => broken.push(seed),
        }
    }
    assert!(broken.is_empty(), "the promise broke with {} seeds: {broken:?}", broken.len());
    assert!(count < 1_000 || acked > least * count, "{acked} acknowledged");
}

/// Seeds whose incarnations have different marks, which all have the same tag.
fn seeds_with_one_tag() -> Vec<[u8; 32]> {
    let seed = |number: u32| std::array::from_fn(|at| number.to_be_bytes()[at % 4]);
    let mut seeds = BTreeMap::new();
    for seed in (0..).map(seed) {
        let drawn = wire::Secret(seed).derive(b"life").0;
        if drawn[10..12] == [7, 7] && seeds.insert([drawn[8], drawn[9]], seed).is_none() && seeds.len() == 48
        {
            break;
        }
    }
    seeds.into_values().collect()
}

/// A cell that keeps its disks gives each turn to one incarnation, so most histories with one are left out.
#[test]
fn nor_is_it_if_all_incarnations_have_the_same_tag() {
    let (marks, chosen) = (seeds_with_one_tag(), seeds("0..4000"));
    let (count, mut acked, mut broken) = (chosen.clone().count(), 0, Vec::new());
    // In the last, two incarnations once stored fragments under the same numbers.
    for seed in chosen.chain((count > 1).then_some(98_654)) {
        let mut marks = marks.clone();
        marks.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
        let history = History::with_seeds(seed, seed % 2 == 1, count == 1, marks);
        if history.stores == Stores::Replicated && seed % 8 > 1 && count > 1 {
            continue;
        }
        match std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| play_out(history))) {
            Ok((more, _)) => acked += more,
            Err(_) => broken.push(seed),
        }
    }
    assert!(broken.is_empty(), "the promise broke with {} seeds: {broken:?}", broken.len());
    assert!(count < 1_000 || acked > 3 * count, "{acked} acknowledged");
}

/// A cell that is at etcd's own quota takes nothing at all.
#[test]
fn nor_is_it_if_a_full_cell_refuses_records_too() {
    let mut acked = 0;
    for seed in 0..1_500 {
        println!("seed {seed}");
        let mut history = History::new(seed, true, false);
        for _ in 0..history.random.random_range(5..60) {
            history.world.store.lacks_reserve = true;
            history.step();
        }
        history.finish();
        acked += history.judge(A) + history.judge(B);
    }
    assert!(acked > 8 * 1_500, "{acked} acknowledged");
}

#[test]
fn nor_is_it_if_the_parties_disks_fill() {
    play_each("0..1000", 5, play_with_full_disks);
}

/// The sender believes a late answer of one file just as a second receiver takes over.
#[test]
fn an_echo_never_goes_back() {
    play_with_full_disks(8_105_703, false);
}

/// One file has gone back, and its record has come to the very version that a sleeper last knew.
#[test]
fn an_incarnation_that_wakes_reads_the_record_before_it_writes() {
    WINDOW.set(256);
    play_with_full_disks(10_412_384, false);
}

/// The mailbox's answers go to its successor, and then a note gets through.
#[test]
fn a_replaced_incarnation_does_not_take_its_own_deafness_for_an_outage() {
    play_with_full_disks(31_010_087, false);
}

#[test]
fn a_hang_up_is_void_in_a_run_that_starts_as_soon_as_the_last_was_superseded() {
    play_with_full_disks(31_000_775, false);
}

fn play_with_full_disks(seed: u64, is_loud: bool) -> usize {
    let mut history = History::new(seed, seed % 2 == 1, is_loud);
    for _ in 0..history.random.random_range(5..40) {
        let (party, is_full) = (history.random.random_range(A..=B), history.random.random_bool(0.3));
        history.say(format_args!("{party} has a full disk: {is_full}"));
        history.world.apps[party].is_disk_full = is_full;
        history.step();
    }
    history.finish();
    history.judge(A) + history.judge(B)
}

/// With `always_store` no message leaves until the file has it, so a file that goes back could stop them for good.
#[test]
fn messages_that_are_always_stored_flow_after_one_file_has_gone_back_again_and_again() {
    let (marks, chosen) = (seeds_with_one_tag(), seeds("0..200"));
    let (count, mut broken) = (chosen.clone().count(), Vec::new());
    for seed in chosen {
        let mut marks = if seed % 4 >= 2 { marks.clone() } else { Vec::new() };
        marks.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
        let play = || play_with_a_file_that_goes_back(seed, marks, count == 1);
        broken.extend(std::panic::catch_unwind(play).err().map(|_| seed));
    }
    assert!(broken.is_empty(), "messages stopped with {} seeds: {broken:?}", broken.len());
}

fn play_with_a_file_that_goes_back(seed: u64, marks: Vec<[u8; 32]>, is_loud: bool) {
    let mut history =
        History::with_stores(seed, !seed.is_multiple_of(8), is_loud, marks, Some(Stores::OneCopy));
    let mut files = vec![history.world.store.clone()];
    let mut go_back = |history: &mut History| {
        let pause = history.random.random_range(0..250);
        history.run(pause);
        files.push(history.world.store.clone());
        let oldest = if seed % 7 < 3 { files.len().saturating_sub(5) } else { 0 };
        let copy = history.random.random_range(oldest..files.len());
        history.say(format_args!("the file goes back to copy {copy}"));
        history.world.store = files[copy].clone();
        history.losses.push((Instant::default(), history.world.now));
    };
    for _ in 0..history.random.random_range(3..30) {
        // A call that is over shows no stall, so most have no hang-up, denial or refusal.
        history.step_of(|kind| if !seed.is_multiple_of(3) && (174..182).contains(&kind) { 0 } else { kind });
        (0..[0, 0, 1, 4][history.random.random_range(0..4)]).for_each(|_| go_back(&mut history));
    }
    history.is_split = false;
    for _ in 0..2 {
        for _ in 0..[0, 3][history.random.random_range(0..2)] {
            [A, B].into_iter().for_each(|party| history.send(party));
            go_back(&mut history);
        }
        history.heal();
        history.check_that_messages_flow();
        for party in [A, B] {
            let is_stale = history.lives[history.running[party]].is_stale();
            if is_stale || !history.is_up(party) {
                history.start(party, if is_stale { State::Missing } else { State::Kept });
            }
        }
    }
    history.finish();
    history.judge(A);
    history.judge(B);
}

/// Each message of a burst waits for a record, and no fault may leave both parties waiting for good. One may hang up.
#[test]
fn bursts_both_ways_go_on_after_any_fault() {
    let mut broken = Vec::new();
    for seed in seeds("0..300") {
        broken.extend(std::panic::catch_unwind(|| play_bursts(seed)).err().map(|_| seed));
    }
    assert!(broken.is_empty(), "messages stopped with {} seeds: {broken:?}", broken.len());
}

fn play_bursts(seed: u64) {
    let body = |id: u64| if id % 13 == 5 { vec![id as u8; MAX_MESSAGE] } else { body(id as Id) };
    let (mut random, mut world) = (ChaCha8Rng::seed_from_u64(seed), World::new(1, true, seed));
    world.weather = Weather { delay: ms(20), jitter: ms(seed % 100), loss: 0.05, duplication: 0.1 };
    world.options.linger = ms(600_000);
    for party in [A, B] {
        let app = &mut world.apps[party];
        (app.durable, app.pace) = (party == A || random.random_bool(0.6), Some(ms(1)));
        app.talks = random.random_bool(0.2);
        world.join(party);
    }
    world.run(ms(2_000));
    let mut sent = [0; 2];
    for _ in 0..random.random_range(5..20) {
        let (party, is_on, now) = (random.random_range(A..=B), random.random_bool(0.5), world.now);
        let app = &mut world.apps[party];
        match random.random_range(0..14) {
            0..5 => (0..random.random_range(1..15)).for_each(|_| {
                let seq = app.caller.as_mut().unwrap().send_control(now, &body(sent[party]));
                sent[party] = seq.unwrap_or(sent[party]);
            }),
            5..8 if app.durable => {
                sent[party] = app.disk.as_ref().map_or(0, Checkpoint::sent);
                world.join(party);
            }
            8..10 => app.is_disk_full = is_on,
            10 => (app.lacks_store, app.lacks_peer) = (is_on, !is_on && random.random_bool(0.5)),
            11 => world.store.rejects = is_on.then_some(Rejection::DiskFull),
            12 => world.store_queue = ms(if is_on { 900 } else { 0 }),
            _ => world.store.down = is_on,
        }
        let longest = [100, 400, 3_000][random.random_range(0..3)];
        world.run(ms(random.random_range(20..longest)));
    }
    let leaver = random.random_bool(0.4).then(|| random.random_range(A..=B));
    if let Some(party) = leaver {
        world.hang_up(party);
        world.run(ms(random.random_range(0..5_000)));
    }
    (world.store.down, world.store.rejects, world.store_queue) = (false, None, ms(0));
    for app in &mut world.apps {
        (app.lacks_store, app.lacks_peer, app.is_disk_full) = (false, false, false);
    }
    world.weather.loss = 0.0;
    world.run(ms(20_000 + 500 * (sent[A] + sent[B])));
    for party in [A, B] {
        let (got, app) = (world.apps[1 - party].messages(), &world.apps[party]);
        let count = got.len() as u64;
        assert!(got.into_iter().eq((0..count).map(body)) && count >= app.acked(), "seed {seed}");
        if leaver.is_some() {
            assert!(app.ended().is_some_and(|it| it.settled), "seed {seed}: {party} {:?}", app.ended());
        } else {
            assert_eq!((count, app.acked()), (sent[party], sent[party]), "seed {seed}");
        }
    }
}

#[test]
fn histories_that_once_broke_it_hold() {
    for seed in [
        4_008, 12_931, 18_095, 36_950, 88_291, 202_525, 228_324, 229_562, 648_402, 683_245, 56_123,
        1_065_587, 1_208_406, 1_357_999, 1_453_723, 9_102_593, 20_003_190,
    ] {
        play(seed, true, false);
    }
    for seed in
        [54_237, 202_525, 229_562, 355_667, 388_714, 388_887, 393_361, 504_983, 516_178, 1_014_414, 1_103_906]
    {
        play(seed, false, false);
    }
}

/// Few histories need the check, since the write of a receipt does its work for a sender that keeps state.
#[test]
fn a_history_that_breaks_without_the_check_holds() {
    play(10_911, true, false);
}

/// Kills, cuts and outages cost only time: every message that was saved arrives, once and in order.
#[test]
fn parties_that_keep_their_state_skip_nothing() {
    for seed in seeds("0..300") {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut world = World::new(1, true, seed);
        if seed % 4 < 2 {
            world.store.assurance = Assurance::OneCopy;
        }
        world.weather = Weather { delay: ms(20), jitter: ms(seed % 200), loss: 0.05, duplication: 0.1 };
        for party in [A, B] {
            let app = &mut world.apps[party];
            (app.durable, app.pace, app.talks) = (true, Some(ms(1)), random.random_bool(0.3));
            world.join(party);
        }
        let mut sent = [0; 2];
        for _ in 0..random.random_range(5..30) {
            let (party, is_on, now) = (random.random_range(A..=B), random.random_bool(0.4), world.now);
            let app = &mut world.apps[party];
            match (random.random_range(0..10), &mut app.caller) {
                (0..4, Some(caller)) => (0..random.random_range(1..4)).for_each(|_| {
                    sent[party] = caller.send_control(now, &body(sent[party] as Id)).unwrap();
                }),
                (0..7, _) => {
                    sent[party] = app.disk.as_ref().map_or(0, Checkpoint::sent);
                    world.join(party);
                }
                (7, _) => app.caller = None,
                (8, _) => app.offline = is_on,
                _ => world.store.down = is_on,
            }
            let longest = [100, 400, 3_000][random.random_range(0..3)];
            world.run(ms(random.random_range(20..longest)));
        }
        (world.store.down, world.weather.loss) = (false, 0.0);
        for party in [A, B] {
            world.apps[party].offline = false;
            if world.apps[party].caller.is_none() {
                sent[party] = world.apps[party].disk.as_ref().map_or(0, Checkpoint::sent);
                world.join(party);
            }
        }
        world.run(ms(40_000));
        for party in [A, B] {
            let got = world.apps[1 - party].messages();
            assert!(
                got.iter().cloned().eq((0..sent[party] as Id).map(body)),
                "seed {seed}: {} of {sent:?}",
                got.len()
            );
            assert_eq!(world.apps[party].acked(), sent[party], "seed {seed}");
        }
    }
}

fn seeds(usual: &str) -> std::ops::Range<u64> {
    let chosen = std::env::var("MESHLINE_HISTORIES").unwrap_or(usual.into());
    let (first, end) = chosen.split_once("..").expect("the seeds are given as FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

fn play_all(is_split: bool) {
    let seeds = seeds("0..1500");
    let count = seeds.clone().count();
    let (mut acked, mut endings, mut broken) = (0, BTreeSet::new(), Vec::new());
    for seed in seeds {
        let play_both = || {
            let (acked, mut endings) = play(seed, is_split, count == 1);
            if seed % 20 == 0 {
                endings.extend(play_with_a_long_cut(seed, is_split, count == 1));
            }
            (acked, endings)
        };
        match std::panic::catch_unwind(play_both) {
            Ok((more, ways)) => {
                acked += more;
                endings.extend(ways.into_iter().map(|way| way as u8));
            }
            Err(_) => {
                println!("that was seed {seed}");
                broken.push(seed);
            }
        }
    }
    println!("{count} histories, with {acked} messages acknowledged");
    assert!(broken.is_empty(), "the promise broke with {} seeds: {broken:?}", broken.len());
    assert!(
        count < 1_000 || acked > if is_split { 8 } else { 10 } * count && endings.len() == 5,
        "{acked} acknowledged; endings {endings:?}"
    );
}

#[test]
fn a_receiver_with_a_backlog_does_not_pause_between_two_of_its_senders_restarts() {
    play_with_a_long_cut(4_003_640, false, false);
}

#[test]
fn a_replaced_run_that_hears_only_the_sender_repeats_nothing_without_a_mark() {
    play_each("47015057..47015058", 0, play_with_full_disks);
}

#[test]
fn a_party_whose_unheard_hang_up_is_void_settles_in_the_run_that_hangs_up_again() {
    play(47_010_693, false, false);
}

#[test]
fn a_successor_outwaits_the_lease_in_a_cell_that_is_in_doubt_too() {
    play_in_doubt(81_000_199, false);
}
