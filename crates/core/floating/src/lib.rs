//! Floating addresses as a state machine: which relay may send from each, and the copy of its clients' state at its heir.
//!
//! A relay runs one [`Addresses`]. Each lane and TURN worker that serves an address keeps a [`Holding`] of it.
//! `docs/design/floating-addresses.md` has the rules and their reasons.
//!
//! - `probes`: the lease, from probes that come back through the routers
//! - `promises`: the lease while the routers drop those
//! - `address`: one address at one relay, whose role there is `holder`, `heir` or neither
//! - `appointee`: an heir, as its holder knows it
//! - `lineage`: which of two terms gives way, if their records have no common source
//! - `siblings`: what the other relays of an address have reported
//! - `stalls`: keeps an address away from a sibling that loses it again and again
//! - `stream`: the records on their way from the holder to the heir
//! - `holding`, `floor`: what a lane or a TURN worker keeps, so as to answer in time and send no packet twice
//! - `message`, `seal`: the datagrams

mod address;
mod appointee;
mod floor;
mod heir;
mod holder;
mod holding;
mod lineage;
mod message;
mod probes;
mod promises;
mod seal;
mod siblings;
mod stalls;
mod stream;

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;

use wire::{Directory, Floating, Identity, Instant, RelayId, Secret, Span};

use crate::address::Address;
pub use crate::floor::{Floor, Right};
pub use crate::holding::{Holding, Key, Lease, Record, Shard, Term, Write};
use crate::message::{Body, Message};
pub use crate::probes::{INTERVAL, LEASE};
use crate::seal::Seals;

/// The UDP port of probes, reports and records.
pub const PORT: u16 = 3_479;

/// What a relay knows of itself.
pub struct Settings {
    /// The relay.
    pub me: RelayId,
    /// Its keys.
    pub identity: Identity,
    /// Every router by which clients reach the site, in both families. All its relays must list the same ones.
    pub routers: Vec<IpAddr>,
    /// A hook moves addresses, and not ARP. A sibling's claim may then take effect much later.
    pub has_hook: bool,
}

/// A datagram that must leave by the wire, even if it is for this host.
#[derive(Clone, Debug)]
pub struct Transmit {
    /// The next hop. With none it goes to a sibling by the host's own routes, which on one segment pass no router.
    pub router: Option<IpAddr>,
    /// Its destination, at [`PORT`], or at the next port if it has no router.
    pub to: IpAddr,
    /// Its payload.
    pub datagram: Vec<u8>,
}

/// Something for the host to do, or to pass on.
#[derive(Clone, Debug)]
pub enum Event {
    /// Have the routers send this address here, and then call [`Addresses::handle_claimed`].
    Claim(Floating),
    /// This relay now serves an address. Tell every lane and TURN worker.
    Began(Term),
    /// It no longer does. Tell them that too.
    Ended {
        /// The address.
        address: IpAddr,
        /// The term's number.
        number: u64,
    },
    /// The heir has a shard's writes up to a mark, or there is no heir to wait for. See [`Holding::on_saved`].
    Saved {
        /// The address.
        address: IpAddr,
        /// The term's number.
        term: u64,
        /// Who wrote them.
        shard: Shard,
        /// The last of them.
        mark: u64,
    },
}

/// What a relay is to an address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It serves the address.
    Holder,
    /// It has every record, and would take over.
    Heir,
    /// It is being sent the records, or can't be sure that it has them all.
    Filling,
    /// None of those.
    Spare,
}

/// One address, as this relay sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// The address.
    pub floating: Floating,
    /// This relay's role.
    pub role: Role,
    /// The relay that has its lease, as far as this one has heard.
    pub holder: Option<RelayId>,
    /// The relay that has every record. Only the holder and the heir know.
    pub heir: Option<RelayId>,
    /// The latest term that is known here.
    pub term: u64,
    /// How many clients' records this relay has.
    pub records: usize,
    /// Some of those are of TURN's allocations.
    pub has_allocations: bool,
    /// The routers through which this relay does not reach itself.
    pub silent_routers: Vec<IpAddr>,
    /// This relay has claimed it again and again, and a router still sends it elsewhere.
    pub is_claimed_in_vain: bool,
}

/// What has happened so far, to all of a relay's addresses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Claims made, with repeats.
    pub claims: u64,
    /// Terms begun with a former holder's records.
    pub inherited: u64,
    /// Terms begun with none: at a site's start, or when no heir was ready.
    pub begun_empty: u64,
    /// Terms ended.
    pub ended: u64,
    /// Times that a holder's lease ran out.
    pub lapses: u64,
    /// Heirs that were given up, or replaced.
    pub dismissed: u64,
    /// Datagrams that were malformed, or not a sibling's.
    pub rejected: u64,
}

/// Where a message is to go.
#[derive(Clone, Copy)]
enum To {
    /// To the floating address, for this relay to read if it comes back.
    Floating(Floating),
    /// To a relay's own address.
    Relay(RelayId),
}

/// All that an address may touch beside itself.
struct Context {
    me: RelayId,
    /// A random number for this run of the program.
    run: u64,
    is_fit: bool,
    is_stopping: bool,
    is_shedding: bool,
    has_hook: bool,
    /// How many streams and lineages it has begun.
    ids: u64,
    seals: Seals,
    transmits: VecDeque<Transmit>,
    events: VecDeque<Event>,
    counters: Counters,
}

impl Context {
    fn next_id(&mut self) -> u64 {
        self.ids += 1;
        wire::mix(self.run, self.ids)
    }

    fn slowest_claim(&self) -> Span {
        if self.has_hook { SLOWEST_HOOK } else { Span::ZERO }
    }

    /// How long a holder waits for a silent heir. One that is only cut off from it will have taken the address by then.
    fn grace(&self) -> Span {
        GRACE.max(self.slowest_claim() + NOTICE)
    }

    fn send(&mut self, router: Option<IpAddr>, to: To, message: &Message) {
        let (reader, ips) = match to {
            To::Floating(it) => (self.me, [Some(it.address), it.ipv6.map(IpAddr::V6)]),
            To::Relay(relay) => (relay, self.seals.addresses(relay)),
        };
        if let Some(to) =
            ips.into_iter().flatten().find(|to| router.is_none_or(|it| it.is_ipv4() == to.is_ipv4()))
            && let Some(datagram) = self.seals.seal(reader, message)
        {
            self.transmits.push_back(Transmit { router, to, datagram });
        }
    }
}

/// All the floating addresses that one relay may hold.
pub struct Addresses {
    routers: Vec<IpAddr>,
    addresses: BTreeMap<IpAddr, Address>,
    /// The last term in which it held each address that it has since dropped. A former holder must still learn of that term.
    held: BTreeMap<IpAddr, u64>,
    /// The relays of each address of the site, by the last directory.
    listed: BTreeMap<IpAddr, Vec<RelayId>>,
    cx: Context,
}

impl Addresses {
    /// A relay that holds nothing, and is not yet [fit](Self::set_fit). The `seed` must be new at each start.
    pub fn new(now: Instant, settings: Settings, directory: &Directory, seed: [u8; 32]) -> Self {
        let Settings { me, identity, routers, has_hook } = settings;
        let run = u64::from_be_bytes(*Secret(seed).derive(b"run").0.first_chunk().expect("it has 32 bytes"));
        let cx = Context {
            me,
            run,
            is_fit: false,
            is_stopping: false,
            is_shedding: false,
            has_hook,
            ids: 0,
            seals: Seals::new(me, run, identity),
            transmits: VecDeque::new(),
            events: VecDeque::new(),
            counters: Counters::default(),
        };
        let mut this =
            Self { routers, addresses: BTreeMap::new(), held: BTreeMap::new(), listed: BTreeMap::new(), cx };
        this.follow(now, directory);
        this
    }

    /// Takes a new directory. An address for which it no longer lists this relay is handed over, and one that it lacks is dropped.
    pub fn follow(&mut self, now: Instant, directory: &Directory) {
        let cx = &mut self.cx;
        cx.seals.follow(now, directory);
        let mut former = std::mem::take(&mut self.addresses);
        let were_listed = std::mem::take(&mut self.listed);
        for succession in directory.floating_at(cx.me.site) {
            let floating = succession.floating;
            self.listed.insert(floating.address, succession.relays.clone());
            let mut address = match former.remove(&floating.address) {
                Some(address) => address,
                None if succession.relays.contains(&cx.me) => {
                    let mut address =
                        Address::new(now, floating, self.held.remove(&floating.address).unwrap_or(0));
                    were_listed.get(&floating.address).inspect(|it| address.ask_former(now, it, cx.me));
                    address
                }
                None => continue,
            };
            address.follow(succession, &directory.drained, &self.routers, cx);
            self.addresses.insert(floating.address, address);
        }
        for (ip, mut address) in former {
            address.step_down(cx);
            self.held.insert(ip, address.held);
        }
    }

    /// Sets whether this relay can take clients. One that can't is no heir, and hands over what it holds if it has an heir.
    pub fn set_fit(&mut self, is_fit: bool) {
        self.cx.is_fit = is_fit;
    }

    /// Sets whether this relay has been told to stop. It then hands over what it holds, and is the heir only if no sibling can be.
    pub fn set_stopping(&mut self, is_stopping: bool) {
        self.cx.is_stopping = is_stopping;
    }

    /// Sets whether the host drops what clients send to an `address`. Any other sibling is then a better holder, and a better heir.
    pub fn set_blocked(&mut self, address: IpAddr, is_blocked: bool) {
        self.addresses.get_mut(&address).into_iter().for_each(|it| it.is_blocked = is_blocked);
    }

    /// Sets whether this relay drops calls for lack of time. It then gives back at once what it holds for a sibling that is fit.
    pub fn set_shedding(&mut self, is_shedding: bool) {
        self.cx.is_shedding = is_shedding;
    }

    /// Takes a datagram that has come to [`PORT`].
    pub fn handle_datagram(&mut self, now: Instant, datagram: &[u8]) {
        let cx = &mut self.cx;
        let Some((from, run, Message { address, sent, body })) = cx.seals.open(datagram) else {
            return cx.counters.rejected += 1;
        };
        let Some(address) = self.addresses.get_mut(&address) else { return };
        match (body, from == cx.me) {
            (Body::Probe { router }, true) if run == cx.run => address.on_probe(now, router, sent, cx),
            (Body::Loop { router }, true) if run == cx.run => address.on_loop(now, router, sent, cx),
            (Body::Report(report), false) => address.on_report(now, from, (run, sent), report, cx),
            (Body::Segment(segment), false) => address.on_segment(now, (from, run), segment),
            _ => {}
        }
    }

    /// The last [`Event::Claim`] of an `address` is over, whether or not it has worked.
    pub fn handle_claimed(&mut self, now: Instant, address: IpAddr) {
        self.addresses.get_mut(&address).into_iter().for_each(|it| it.on_claimed(now));
    }

    /// Takes a change of a record. One from a term that has ended is dropped.
    pub fn write(&mut self, now: Instant, write: Write) {
        if let Some(address) = self.addresses.get_mut(&write.address) {
            address.write(now, write);
        }
    }

    /// Does what is due. Call it after any input, and at its [deadline](Self::deadline).
    pub fn advance(&mut self, now: Instant) {
        self.addresses.values_mut().for_each(|address| address.advance(now, &mut self.cx));
        self.cx.seals.forget_removed(now);
        let dropped = self.addresses.extract_if(.., |_, address| !address.is_needed(now, self.cx.me));
        self.held.extend(dropped.map(|(ip, address)| (ip, address.held)));
    }

    /// When [`Self::advance`] is next needed.
    pub fn deadline(&self) -> Instant {
        self.addresses.values().map(Address::deadline).min().unwrap_or(Instant::NEVER)
    }

    /// The next datagram to send.
    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.cx.transmits.pop_front()
    }

    /// The next event.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.cx.events.pop_front()
    }

    /// This relay's lease on an `address`. The default one allows nothing.
    pub fn lease(&self, address: IpAddr) -> Lease {
        self.addresses.get(&address).map(Address::lease).unwrap_or_default()
    }

    /// Whether to answer a router that asks for an `address`, by ARP or neighbour discovery.
    pub fn answers_arp(&self, now: Instant, address: IpAddr) -> bool {
        self.addresses.get(&address).is_some_and(|it| it.answers_arp(now))
    }

    /// Whether this relay has an address's records, and a fitter sibling has yet to take them over.
    pub fn is_handing_over(&self, now: Instant) -> bool {
        self.addresses.values().any(|it| it.is_handing_over(now, &self.cx))
    }

    /// Every address that this relay may hold, or still does.
    pub fn status(&self, now: Instant) -> Vec<Status> {
        self.addresses.values().map(|it| it.status(now, self.cx.me)).collect()
    }

    /// What has happened so far.
    pub fn counters(&self) -> Counters {
        self.cx.counters
    }
}

/// A holder answers no client without its heir for this long after it has last heard it, unless the heir says that it has left.
/// For the last 250 ms of that, it gives notice. So an heir may stall for nearly this long, and still take over.
const GRACE: Span = Span::from_millis(400);
const NOTICE: Span = Span::from_millis(250);

/// The slowest hook with which media flows again within a second.
const SLOWEST_HOOK: Span = Span::from_millis(750);
