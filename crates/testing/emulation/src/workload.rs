//! The workload: who calls whom, and when.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::sync::Arc;

use routing::Placement;
use scenario::{Client, Group, Scenario, World};
use wire::{CallId, Deadline, Directory, Instant, Party, RelayId, SiteId, Span, VideoRate};

use crate::{Dice, Use};

/// How long after a refusal a new call, or video, is asked for again, from the scenario format.
pub const RETRY: Span = Span::from_secs(5);

/// One call, as it is planned.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Call {
    /// Calls are numbered from 0, in the order in which they join.
    pub number: u32,
    /// Its own number, or that of the call whose name it has [taken over](Workload::replace).
    pub named_after: u32,
    /// Which [variant](Placement::variant) of that name it has.
    pub variant: u16,
    /// The index of its group.
    pub group: usize,
    /// The video that each party sends at its full rate.
    pub video: VideoRate,
    /// What both parties talk through.
    pub client: Client,
    /// If it begins as audio: how long after admission it asks for that video.
    pub video_from: Option<Span>,
    /// Where parties A and B are.
    pub homes: [SiteId; 2],
    /// Where their credentials say that they are.
    pub guessed_homes: [SiteId; 2],
    /// What they ask for.
    pub deadline: Deadline,
    /// When both parties join.
    pub join: Instant,
    /// How long after that they hang up. Without a length it lasts to the end.
    pub length: Option<Span>,
    /// Control messages a second from each party.
    pub control_per_s: f64,
    /// Fixes its parties' random choices.
    pub seed: u64,
}

impl Call {
    /// The name under which its credentials are minted.
    pub fn name(&self) -> String {
        Placement::variant(&format!("call-{}-{:016x}", self.named_after, self.seed), self.variant)
    }

    /// The name by which the app knows one of its parties.
    pub fn user(&self, party: Party) -> String {
        format!("{}-{party:?}", self.name())
    }

    /// The video that it asks for at admission.
    pub fn first_video(&self) -> VideoRate {
        if self.video_from.is_some() { VideoRate::NONE } else { self.video }
    }

    /// What relays know it as.
    pub fn id(&self) -> CallId {
        CallId::named(&self.name())
    }
}

/// What a party has to tell the workload about the call with this number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum News {
    /// It was admitted.
    Admitted(u32),
    /// It was refused, at this time.
    Refused(u32, Instant),
    /// It was hung up or dropped, at this time.
    Ended(u32, Instant),
}

#[derive(Debug)]
struct Placed {
    call: Call,
    id: CallId,
    admitted: bool,
}

/// Each group has `count` slots, and tries to keep a call in every one.
#[derive(Debug)]
pub struct Workload {
    world: World,
    groups: Vec<(Group, Dice)>,
    end: Instant,
    /// When each empty slot is next filled, and its group.
    vacancies: BinaryHeap<Reverse<(Instant, usize)>>,
    placed: BTreeMap<u32, Placed>,
    /// Calls to be placed again, in the order in which they join.
    replacements: VecDeque<Call>,
    next_number: u32,
    /// The fleet in which calls are placed on gateways, for the groups that ask for it.
    directory: Option<Arc<Directory>>,
    /// The relays that those calls avoid.
    pub shunned: BTreeSet<RelayId>,
}

impl Workload {
    /// The calls of `scenario`, whose time 0 is `zero`.
    pub fn new(scenario: &Scenario, zero: Instant) -> Self {
        let (mut groups, mut vacancies) = (Vec::new(), BinaryHeap::new());
        for (index, group) in scenario.groups.iter().enumerate() {
            let mut dice = Dice::new(scenario.seed, Use::Calls, index as u64);
            let arrival = |_| Reverse((zero + group.start + dice.within(group.ramp), index));
            vacancies.extend((0..group.count).map(arrival));
            groups.push((group.clone(), dice));
        }
        let (world, end) = (scenario.world.clone(), zero + scenario.duration);
        Self {
            world,
            groups,
            end,
            vacancies,
            placed: BTreeMap::new(),
            replacements: VecDeque::new(),
            next_number: 0,
            directory: None,
            shunned: BTreeSet::new(),
        }
    }

    /// This workload in a fleet with that `directory`. Without one no call is placed on gateways.
    pub fn in_fleet(self, directory: Arc<Directory>) -> Self {
        Self { directory: self.groups.iter().any(|it| it.0.on_gateways).then_some(directory), ..self }
    }

    /// Whether it has any use for [`Self::shunned`].
    pub fn places_on_gateways(&self) -> bool {
        self.directory.is_some()
    }

    /// The next call that joins before `until`.
    pub fn next_call(&mut self, until: Instant) -> Option<Call> {
        let vacancy = self.vacancies.peek().map_or(Instant::NEVER, |next| next.0.0);
        if let Some(call) = self.replacements.pop_front_if(|call| call.join < until.min(vacancy)) {
            return Some(self.enrol(call));
        }
        if vacancy >= until.min(self.end) {
            return None;
        }
        let Reverse((join, index)) = self.vacancies.pop()?;
        let (group, dice) = &mut self.groups[index];
        let video = if dice.chance(group.video_share) { group.video_rate } else { VideoRate::NONE };
        let homes = group.draw_sites(&self.world, [dice.fraction(), dice.fraction()]);
        let mut call = Call {
            number: self.next_number,
            named_after: self.next_number,
            variant: 0,
            group: index,
            client: group.client,
            video,
            video_from: group.video_from.filter(|_| video.is_some()),
            homes,
            deadline: group.deadline,
            guessed_homes: [0, 1].map(|party| group.guessed_homes[party].unwrap_or(homes[party])),
            join,
            length: group.mean_length.map(|mean| dice.wait(mean)),
            control_per_s: if group.client == Client::Library { group.control_per_s } else { 0.0 },
            seed: dice.bits(),
        };
        if let Some(directory) = self.directory.as_ref().filter(|_| group.on_gateways) {
            let placement = Placement::new(directory, call.guessed_homes, |it| self.shunned.contains(&it));
            call.variant = placement.search(&call.name(), |_| true);
        }
        Some(self.enrol(call))
    }

    /// Strikes off a call that was to last beyond `needed`, and has a new one with the same name, and so the
    /// same relays, `join` in its place. Says whether it did.
    pub fn replace(&mut self, number: u32, join: Instant, needed: Instant) -> bool {
        let Some(&Placed { call, .. }) = self.placed.get(&number) else { return false };
        let ends = call.length.map(|length| call.join + length);
        if ends.is_some_and(|ends| ends <= needed) {
            return false;
        }
        self.placed.remove(&number);
        let place = self.replacements.partition_point(|other| other.join <= join);
        let (length, video_from) =
            (ends.map(|ends| ends - join), call.video_from.map(|from| call.join + from - join));
        self.replacements.insert(place, Call { join, length, video_from, ..call });
        true
    }

    fn enrol(&mut self, mut call: Call) -> Call {
        call.number = self.next_number;
        self.next_number += 1;
        self.placed.insert(call.number, Placed { call, id: call.id(), admitted: false });
        call
    }

    /// Takes in what a party found. Both parties may tell of the same end, and the first one counts.
    pub fn note(&mut self, now: Instant, news: News) {
        let (number, refill) = match news {
            News::Admitted(number) => {
                self.placed.entry(number).and_modify(|placed| placed.admitted = true);
                return;
            }
            News::Refused(number, at) => (number, at + RETRY),
            News::Ended(number, at) => (number, at),
        };
        if let Some(placed) = self.placed.remove(&number) {
            self.vacancies.push(Reverse((refill.max(now), placed.call.group)));
        }
    }

    /// The calls that have been admitted and have not ended.
    pub fn live(&self) -> impl Iterator<Item = &Call> {
        self.placed.values().filter(|placed| placed.admitted).map(|placed| &placed.call)
    }

    /// The calls that have joined and have not ended, under the names that relays know.
    pub(crate) fn by_id(&self) -> impl Iterator<Item = (CallId, &Call)> {
        self.placed.values().map(|placed| (placed.id, &placed.call))
    }
}
