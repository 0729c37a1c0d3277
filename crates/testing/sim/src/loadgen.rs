//! A load generator: an island that runs some of one site's callers.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use emulation::{Call, Fleet, Handset, Log, Script, Signal};
use scenario::{ProfileId, Scenario, Stalled};
use wire::{Instant, Outbox, Party, SiteId, SourcePort, Span};

use crate::engine::{Alarms, Envelope, Island, Post, Sack, Tick};
use crate::layout::{Address, Layout, Placement, v4};
use crate::machine::unix_time;
use crate::stalls::Stalls;

/// Tokens are good for an hour, as an app might make them.
const TOKEN_SECONDS: u64 = 3_600;

/// Ports below this are not given to applications.
const FIRST_PORT: u16 = 1_024;

/// One party of one call, by the call's number.
pub type Who = (u32, Party);

struct Place {
    /// With the first of its ports.
    placement: Placement,
    /// How many more it has.
    more_ports: u8,
    taken_by: Option<(Who, Box<Handset>)>,
}

/// An island of callers.
pub struct LoadGenerator {
    /// Its records, and its news for the workload.
    pub log: Log,
    first_placement: Placement,
    access: Span,
    fleet: Arc<Fleet>,
    expected: VecDeque<(Call, Party, Arc<Script>)>,
    places: Vec<Place>,
    free: Vec<usize>,
    seated: BTreeMap<Who, usize>,
    alarms: Alarms,
    outbox: Outbox,
    stalls: Stalls,
    /// What has come since a stall began.
    unread: Sack,
}

impl LoadGenerator {
    /// The load generator with this number at `site`.
    pub fn new(scenario: &Scenario, fleet: Arc<Fleet>, site: SiteId, loadgen: u8) -> Self {
        Self {
            log: Log::default(),
            first_placement: Placement { site, loadgen, number: 0, port: FIRST_PORT },
            access: scenario.world.shortest_access(),
            fleet,
            expected: VecDeque::new(),
            places: Vec::new(),
            free: Vec::new(),
            seated: BTreeMap::new(),
            alarms: Alarms::default(),
            outbox: Outbox::default(),
            stalls: Stalls::new(scenario, Stalled::Callers, u16::from_be_bytes([site.0, loadgen]).into()),
            unread: Sack::default(),
        }
    }

    /// Has a party join when its call says. Calls must be given in that order.
    pub fn expect(&mut self, call: Call, party: Party, script: &Arc<Script>) {
        self.expected.push_back((call, party, script.clone()));
    }

    /// Whether everyone has left.
    pub fn is_empty(&self) -> bool {
        self.seated.is_empty() && self.expected.is_empty()
    }

    /// Cuts a party off or lets it back, if it is here.
    pub fn set_offline(&mut self, now: Instant, who: Who, offline: bool) {
        if let Some((_, handset)) =
            self.seated.get(&who).and_then(|&place| self.places[place].taken_by.as_mut())
        {
            handset.set_offline(now, offline);
        }
    }

    /// Gives a party another last mile, if it is here.
    pub fn set_profile(&mut self, now: Instant, who: Who, profile: ProfileId) {
        let Some(&place) = self.seated.get(&who) else { return };
        if let Some((_, handset)) = &mut self.places[place].taken_by {
            handset.set_profile(now, profile);
            self.alarms.stir(place);
        }
    }

    /// Moves a party to another address without telling it, if it is here.
    pub fn roam(&mut self, now: Instant, who: Who) {
        let Some(old) = self.seated.get(&who).copied() else { return };
        if let Some((who, mut handset)) = self.places[old].taken_by.take() {
            handset.roam(now);
            self.add_party(Tick::not_before(now), who, handset);
            self.free.push(old);
        }
    }

    /// Closes the party records of those who are still here, and sends them away.
    pub fn finish(&mut self, now: Instant) {
        self.seated.clear();
        for (_, mut handset) in self.places.iter_mut().filter_map(|place| place.taken_by.take()) {
            handset.finish(now, &mut self.log);
        }
    }

    fn join(&mut self, now: Tick, call: Call, party: Party, script: &Arc<Script>) {
        let since = unix_time(now.time());
        let minted = self.fleet.mint_for(&call, [since, since + TOKEN_SECONDS]);
        let handset = Handset::new(now.time(), call, &minted[party as usize], script);
        self.add_party(now, (call.number, party), Box::new(handset));
    }

    fn signal(&mut self, signal: Signal) {
        let Some(&place) = self.seated.get(&signal.to) else { return };
        self.places[place].taken_by.iter_mut().for_each(|(_, handset)| handset.handle_signal(signal));
        self.alarms.stir(place);
    }

    fn add_party(&mut self, now: Tick, who: Who, handset: Box<Handset>) {
        let index = self.free.pop().unwrap_or_else(|| {
            let number = self.places.len().try_into().expect("a crowd has at most 65,536 callers at once");
            self.places.push(Place {
                placement: Placement { number, ..self.first_placement },
                more_ports: 0,
                taken_by: None,
            });
            self.places.len() - 1
        });
        let place = &mut self.places[index];
        let last_used = place.placement.port + u16::from(place.more_ports);
        place.more_ports = if handset.has_many_sockets() { u8::MAX } else { 0 };
        let has_room = last_used < u16::MAX - u16::from(place.more_ports);
        place.placement.port = if has_room { last_used + 1 } else { FIRST_PORT };
        place.taken_by = Some((who, handset));
        self.seated.insert(who, index);
        self.alarms.set(index, now);
    }

    fn advance(&mut self, now: Tick, index: usize, post: &mut Post) {
        let place = &mut self.places[index];
        let Some((who, handset)) = &mut place.taken_by else { return };
        handset.advance(now.time(), &mut self.outbox, &mut self.log);
        let (site, at) = (Layout::site(place.placement.site), Tick::nearest(now.time() + self.access));
        for (socket, to, datagram) in self.outbox.with_ports() {
            let port = place.placement.port + u16::from(socket.0.min(place.more_ports));
            let from = Address::Caller(Placement { port, ..place.placement }).into();
            post.send(site, Envelope { at, from, to: v4(to) }, datagram);
        }
        for signal in self.log.signals.drain(..) {
            let to = Address::Signalling(signal.home, signal.to.0).into();
            post.send(site, Envelope { at, from: to, to }, &wire::encode(&signal));
        }
        self.outbox.clear();
        if handset.is_done() {
            self.seated.remove(who);
            place.taken_by = None;
            self.free.push(index);
        } else {
            self.alarms.set(index, Tick::not_before(handset.deadline()).max(now.next()));
        }
    }
}

impl Island for LoadGenerator {
    fn tick(&mut self, now: Tick, arrivals: &mut Sack, post: &mut Post) {
        if self.stalls.delay(now.time()) > now.time() {
            return arrivals.pour_into(&mut self.unread);
        }
        if !self.unread.is_empty() {
            arrivals.pour_into(&mut self.unread);
            *arrivals = std::mem::take(&mut self.unread);
        }
        while let Some((call, party, script)) = self.expected.pop_front_if(|next| next.0.join <= now.time()) {
            self.join(now, call, party, &script);
        }
        arrivals.drain(|envelope, datagram| {
            let Address::Caller(placement) = envelope.to.into() else {
                return self.signal(wire::decode(datagram).expect("signals are not damaged"));
            };
            let place = &mut self.places[usize::from(placement.number)];
            let socket = u8::try_from(placement.port.wrapping_sub(place.placement.port)).ok();
            if let Some(((_, handset), socket)) =
                place.taken_by.as_mut().zip(socket.filter(|&it| it <= place.more_ports))
            {
                handset.handle_datagram(now.time(), SourcePort(socket), envelope.from.into(), datagram);
                self.alarms.stir(placement.number.into());
            }
        });
        while let Some(index) = self.alarms.pop(now) {
            self.advance(now, index, post);
        }
    }
}
