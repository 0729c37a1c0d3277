//! The fluid model, for the calls that are not in the sample.
//!
//! Their parties are [embedded](wire::embedded): the shipped code finds, admits and reroutes each one.
//! What is modelled is the caller (`extras`), and its media, which is a rate (`currents`). Both take
//! processor time (`prices`).

mod currents;
mod extras;
mod prices;
mod trails;

use std::net::SocketAddrV4;
use std::sync::Arc;

use emulation::{Fleet, SiteNet};
use scenario::Scenario;
use serde::{Deserialize, Serialize};
use wire::embedded::Item;
use wire::{Instant, RelayId, SiteId, Span};

use self::currents::{Current, Currents};
use self::extras::{Extra, Extras};
pub use self::trails::trails;
use crate::engine::{Alarms, Envelope, Post, Tick};
use crate::layout::{Address, Layout};
use crate::machine::Machine;

/// Rates follow the gateways and the edges this often: as often as a trunk sends a bundle.
const FOLLOW_TICKS: u64 = 10;

/// They are added to the report's counters this often, which divides its windows evenly.
const TALLY_TICKS: u64 = 500;

/// What one site's fluid model tells another's. It travels as fast as media would, and takes no bandwidth.
#[derive(Serialize, Deserialize)]
enum Word {
    /// These currents into the site have changed by so many kbit/s.
    Ripples(Vec<(Current, i64)>),
    /// A party whose own site is dark.
    Displaced(Extra),
}

/// What a fluid model needs of its site.
pub struct Ground<'a> {
    pub now: Instant,
    pub site: SiteId,
    pub machines: &'a mut [Machine],
    pub alarms: &'a mut Alarms,
    pub net: &'a mut SiteNet,
    pub post: &'a mut Post,
}

impl Ground<'_> {
    /// A host, which will be advanced as soon as it can be.
    fn stir(&mut self, index: u8) -> &mut Machine {
        self.alarms.stir(index.into());
        &mut self.machines[usize::from(index)]
    }

    fn tell(&mut self, site: SiteId, after: Span, word: &Word) {
        let [from, to] = [self.site, site].map(|site| SocketAddrV4::from(Address::FluidModel(site)));
        let envelope = Envelope { at: Tick::nearest(self.now + after), from, to };
        self.post.send(Layout::site(site), envelope, &wire::encode(word));
    }
}

/// The fluid model of one site.
pub struct FluidModel {
    /// The parties.
    pub extras: Extras,
    /// Their media, and that of others which passes through.
    pub currents: Currents,
    /// A fault has just begun or been undone.
    pub is_shaken: bool,
    /// By number, whether each relay is of use to callers and to its neighbours.
    serving: Vec<bool>,
}

impl FluidModel {
    /// An empty fluid model, beside a sample of this `share` of the calls.
    pub fn new(scenario: &Scenario, site: SiteId, fleet: &Arc<Fleet>, share: f64) -> Self {
        let relays = usize::from(scenario.world.site(site).relays);
        Self {
            extras: Extras::new(scenario, site, fleet.clone()),
            currents: Currents::new(scenario, site, &fleet.directory, share),
            is_shaken: false,
            serving: vec![false; relays],
        }
    }

    /// Handles a message from the fluid model at another site.
    pub fn hear(&mut self, ground: &mut Ground, from: SiteId, word: &[u8]) {
        match wire::decode(word).expect("no link touches it") {
            Word::Ripples(ripples) => self.currents.receive(ground, from, &ripples),
            Word::Displaced(extra) => self.extras.add_party(ground.now, extra),
        }
    }

    /// Does what is due, before the relays are advanced.
    pub fn tick(&mut self, ground: &mut Ground, now: Tick) {
        let is_tally = now.0.is_multiple_of(TALLY_TICKS);
        if std::mem::take(&mut self.is_shaken) || is_tally {
            self.follow_relays(ground);
        }
        if now.0.is_multiple_of(FOLLOW_TICKS) {
            self.currents.follow(ground, is_tally);
        }
        self.extras.advance(ground, &self.serving, &mut self.currents);
        if is_tally {
            self.currents.tally(ground);
        }
    }

    /// Gives the parties the signals of a relay that has just been advanced.
    pub fn obey(&mut self, ground: &mut Ground, index: usize) {
        let Some((relay, _)) = ground.machines[index].running(ground.now) else { return };
        let mut batch = relay.embedded_outboxes().first_mut().map(std::mem::take).unwrap_or_default();
        batch.drain(|item| {
            if let Item::Message(it) = item {
                self.extras.obey(
                    ground,
                    index as u8,
                    (it.leg, it.message),
                    &self.serving,
                    &mut self.currents,
                );
            }
        });
    }

    fn follow_relays(&mut self, ground: &mut Ground) {
        let is_serving = |machine: &Machine| machine.is_serving() && !ground.net.is_isolated(machine.id);
        if ground.machines.iter().map(is_serving).eq(self.serving.iter().copied()) {
            return;
        }
        self.serving = ground.machines.iter().map(is_serving).collect();
        self.currents.choose_gateways(ground, &self.serving);
        self.extras.flee(ground, &self.serving, &mut self.currents);
    }
}

fn relay(site: SiteId, index: u8) -> RelayId {
    RelayId { site, index }
}
