//! Load generators. Each is one thread that runs both parties of many calls, and their access legs.

mod access;
mod placements;
mod streams;
mod unread;

use std::collections::VecDeque;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

use check::{Recorder, Recording};
use emulation::{Call, Handset, Log, Minted, News, Script};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use scenario::ProfileId;
use wire::{Instant, Party, Span};

use crate::net::{Batch, Ends, Pace};
use crate::sizing::Sizing;
use crate::threads::{Stop, Threads, be_punctual, go_first};
use crate::time;
use crate::world::World;
use access::Access;
use placements::Placements;

/// Datagrams leave and arrive within half of this of their time. A run so large that its callers share addresses
/// needs the longer batches more than the precision.
fn tick(shared_addresses: bool) -> Span {
    Span::from_micros(if shared_addresses { 1_000 } else { 500 })
}

/// A call's handshakes cost as much as hundreds of packets, so calls that arrive all at once queue for this
/// long before the generator counts as late. Their set-up is timed from when they really join.
const JOINING_GRACE: Span = Span::from_secs(3);

/// However long its rounds are, a load generator can start a call this often, up to so many in a round.
const JOINING_INTERVAL: Span = Span::from_millis(2);
const MOST_JOINS_IN_A_ROUND: u64 = 8;

/// A load generator with no callers looks for new ones this often.
const IDLE: Span = Span::from_millis(5);

/// What lies between a load generator's callers and their edges. A caller is known to it by an address in 127/8.
pub trait Legs: Send + 'static {
    /// Takes a datagram from the caller at `from`, and gives the ends that its answers will have.
    fn send(&mut self, now: Instant, from: Ipv4Addr, to: SocketAddr, datagram: &[u8]) -> Option<Ends>;

    /// Whether any datagram is still on its way to a relay.
    fn is_sending(&self) -> bool;

    /// Hands to the relays what has come through.
    fn let_out(&mut self, pace: &mut Pace);

    /// Adds to `arrived` what has come through.
    fn let_in(&mut self, arrived: &mut Batch<Delivery>);
}

/// How a datagram came to a caller.
#[derive(Clone, Copy)]
pub struct Delivery {
    pub ends: Ends,
    /// The address by which callers know its sender.
    pub from: SocketAddr,
    pub due: Instant,
}

/// Gives the credentials of those of a call's parties that are played here.
pub type Casting = Arc<dyn Fn(&Call) -> Vec<Minted> + Send + Sync>;

/// How many load generators there are, and what they have in common.
pub struct Muster {
    pub loadgens: usize,
    pub lanes: u8,
    pub shared_addresses: bool,
    pub casting: Casting,
    /// Whether their threads go before all others. Only for a host that has cores to spare.
    pub real_time: bool,
}

enum Order {
    Place(Call),
    Offline((u32, Party), bool),
    Roam((u32, Party)),
    Access((u32, Party), ProfileId),
}

/// What becomes of what the parties experience.
#[derive(Clone)]
pub enum Audience {
    /// It is recorded, in memory: a write to a disk that etcd keeps syncing could hold up the whole load generator.
    Records,
    /// Some of it is passed on as it happens, and none is kept.
    Live(Sender<Vec<emulation::Glimpse>>),
}

/// What one load generator has to tell.
#[derive(Default)]
struct Bulletin {
    news: Vec<News>,
    pace: Pace,
    parties: usize,
}

/// All the load generators.
pub struct LoadGenerators {
    loadgens: Vec<(Sender<Order>, Arc<Mutex<Bulletin>>)>,
    threads: Threads<io::Result<Recording>>,
    lanes: u8,
    /// The load generator of each call, by the call's number.
    dealt: FxHashMap<u32, usize>,
}

impl LoadGenerators {
    pub fn start(world: &Arc<World>, script: &Arc<Script>, audience: &Audience) -> io::Result<Self> {
        let Sizing { loadgens, lanes, shared_addresses, .. } = world.sizing;
        let loadgens = if world.scenario.groups.is_empty() { 0 } else { loadgens };
        let minter = world.clone();
        let casting = Arc::new(move |call: &Call| minter.fleet.mint_for(call, World::validity()).into());
        let muster = Muster { loadgens, lanes, shared_addresses, casting, real_time: false };
        Self::gather(&muster, script, audience, || Access::bind(world.network.clone(), shared_addresses))
    }

    /// Starts load generators that reach their edges through `legs`.
    pub fn gather<L: Legs>(
        muster: &Muster,
        script: &Arc<Script>,
        audience: &Audience,
        mut legs: impl FnMut() -> io::Result<L>,
    ) -> io::Result<Self> {
        let (mut loadgens, mut threads) = (Vec::new(), Threads::new());
        for core in crate::usable_cores()?.into_iter().rev().cycle().take(muster.loadgens) {
            let ((order, orders), bulletin) = (channel(), Arc::<Mutex<Bulletin>>::default());
            let log = match audience {
                Audience::Records => Log::default(),
                Audience::Live(_) => Log::watched(),
            };
            let loadgen = LoadGenerator {
                access: legs()?,
                placements: Placements::new(muster.shared_addresses),
                arriving: VecDeque::new(),
                last_round: time::now(),
                casting: muster.casting.clone(),
                script: script.clone(),
                audience: audience.clone(),
                bulletin: bulletin.clone(),
                orders,
                log,
            };
            // In a large run each needs most of a core, and the kernel may put two on one while others are idle.
            let own_core = muster.shared_addresses.then_some([core]);
            let raise_priority = if muster.real_time { go_first } else { be_punctual };
            threads.spawn("loadgen", move |stop| {
                raise_priority();
                own_core.iter().try_for_each(|core| crate::confine(core))?;
                loadgen.run(stop)
            })?;
            loadgens.push((order, bulletin));
        }
        Ok(Self { loadgens, threads, lanes: muster.lanes, dealt: FxHashMap::default() })
    }

    /// Has a call join at its time. Calls must come in the order in which they join.
    pub fn place(&mut self, call: Call) {
        // A load generator that keeps to one lane talks to fewer sockets, and so in longer runs.
        let (lane, lanes) = (usize::from(call.id().lane(self.lanes)), usize::from(self.lanes));
        self.dealt.insert(call.number, (lane + lanes * self.dealt.len()) % self.loadgens.len());
        self.order(call.number, Order::Place(call));
    }

    pub fn set_offline(&self, legs: &[(u32, Party)], offline: bool) {
        legs.iter().for_each(|&leg| self.order(leg.0, Order::Offline(leg, offline)));
    }

    pub fn roam(&self, legs: &[(u32, Party)]) {
        legs.iter().for_each(|&leg| self.order(leg.0, Order::Roam(leg)));
    }

    pub fn set_profiles(&self, legs: &[((u32, Party), ProfileId)]) {
        legs.iter().for_each(|&(leg, profile)| self.order(leg.0, Order::Access(leg, profile)));
    }

    pub fn take_news(&self) -> Vec<News> {
        self.loadgens.iter().flat_map(|(_, bulletin)| std::mem::take(&mut bulletin.lock().news)).collect()
    }

    pub fn pace(&self) -> Pace {
        let mut pace = Pace::default();
        self.loadgens.iter().for_each(|(_, bulletin)| pace.merge(bulletin.lock().pace));
        pace
    }

    /// How many parties have joined and are not done.
    pub fn parties(&self) -> usize {
        self.loadgens.iter().map(|(_, bulletin)| bulletin.lock().parties).sum()
    }

    pub fn have_failed(&self) -> bool {
        self.threads.any_has_ended()
    }

    /// Ends every call where it stands, and gives the records.
    pub fn finish(self) -> io::Result<Vec<Recording>> {
        self.threads.finish().into_iter().collect()
    }

    fn order(&self, call: u32, order: Order) {
        let Some(&loadgen) = self.dealt.get(&call) else { return };
        // A load generator stops listening only by panicking, which `finish` passes on.
        let _ = self.loadgens[loadgen].0.send(order);
    }
}

struct LoadGenerator<L> {
    casting: Casting,
    script: Arc<Script>,
    audience: Audience,
    orders: Receiver<Order>,
    bulletin: Arc<Mutex<Bulletin>>,
    arriving: VecDeque<Call>,
    last_round: Instant,
    placements: Placements,
    access: L,
    log: Log,
}

impl<L: Legs> LoadGenerator<L> {
    fn run(mut self, stop: &Stop) -> io::Result<Recording> {
        let mut arrived = Batch::default();
        while !stop.is_asked() {
            let mut pace = Pace::default();
            self.take_orders();
            self.let_join(&mut pace);
            // Input comes before timers, or a late round would look to the callers like a silent edge.
            self.access.let_in(&mut arrived);
            self.placements.deliver(&mut arrived, &mut self.log, &mut pace);
            self.placements.advance(&mut self.access, &mut self.log, &mut pace);
            self.access.let_out(&mut pace);
            self.publish(pace);
            let is_idle =
                self.placements.taken() == 0 && self.arriving.is_empty() && !self.access.is_sending();
            time::sleep_until(if is_idle { time::now() + IDLE } else { self.placements.next_tick() });
        }
        self.placements.finish(&mut self.log);
        self.log.recorder.finish()
    }

    fn take_orders(&mut self) {
        for order in self.orders.try_iter() {
            match order {
                Order::Place(call) => self.arriving.push_back(call),
                Order::Offline(leg, offline) => self.placements.set_offline(leg, offline, &mut self.log),
                Order::Roam(leg) => self.placements.roam(leg, &mut self.log),
                Order::Access(leg, profile) => self.placements.set_profile(leg, profile, &mut self.log),
            }
        }
    }

    /// Lets one call join, or a few after a long round. More would hold up the packets of the calls that are up.
    fn let_join(&mut self, pace: &mut Pace) {
        let now = time::now();
        let round = now - std::mem::replace(&mut self.last_round, now);
        (0..(round.0 / JOINING_INTERVAL.0).clamp(1, MOST_JOINS_IN_A_ROUND))
            .for_each(|_| self.let_one_join(pace));
    }

    fn let_one_join(&mut self, pace: &mut Pace) {
        let now = time::now();
        let Some(call) = self.arriving.pop_front_if(|call| call.join <= now) else { return };
        pace.note(1, now - (call.join + JOINING_GRACE));
        for minted in &(self.casting)(&call) {
            let handset = Handset::new(time::now(), call, minted, &self.script);
            self.placements.add_party(&call, minted.credential.party, handset, self.script.plain);
        }
    }

    fn publish(&mut self, pace: Pace) {
        if let Audience::Live(audience) = &self.audience {
            self.log.recorder = Recorder::default();
            if let Some(glimpses) = self.log.glimpses.as_mut().filter(|glimpses| !glimpses.is_empty()) {
                // The run continues if nobody is watching.
                let _ = audience.send(std::mem::take(glimpses));
            }
        }
        let mut bulletin = self.bulletin.lock();
        bulletin.news.append(&mut self.log.news);
        bulletin.pace.merge(pace);
        bulletin.parties = self.placements.taken();
    }
}
