//! Random faults, and then none: the fleet must heal. `SEEDS=100..200` chooses the seeds, and `TRACE=1` prints each fault.

use std::panic::{AssertUnwindSafe, catch_unwind};

use attack::{Handle, World, address, directory};
use emulation::{Dice, Use};
use wire::{Credential, Directory, Identity, Issuer, RelayId, Secret, SiteId, Span, VideoRate};

use crate::ms;

/// The longest that any state should outlast its cause: a hold-down of 20 s, and the moves that wait for it.
const HEALED_AFTER: Span = Span::from_secs(35);

const VIDEO: VideoRate = VideoRate::USUAL;

/// A sixth of the usual size.
const SMALL_PACKET: usize = 200;

struct Story {
    world: World,
    dice: Dice,
    relays: Vec<RelayId>,
    calls: Vec<([Credential; 2], [Handle; 2])>,
}

impl Story {
    fn new(seed: u64) -> Self {
        let mut dice = Dice::new(seed, Use::Sweep, 0);
        let sizes: Vec<u8> =
            (0..2 + dice.below(3)).map(|_| dice.pick(&[1, 2, 2, 3, 6, 8]).unwrap()).collect();
        let mut fleet = directory(&sizes, 100.0);
        fleet.sites.get_mut(&SiteId(0)).unwrap().neighbours = vec![SiteId(1)];
        trace(format_args!("sites of {sizes:?}"));
        let relays = fleet.relays().collect();
        let mut story = Self { world: World::new(fleet), dice, relays, calls: Vec::new() };
        (0..3).for_each(|_| story.call());
        story.world.run(Span::from_secs(2));
        story
    }

    fn relay(&mut self) -> RelayId {
        self.dice.pick(&self.relays).unwrap()
    }

    /// The parties are allowed video, but send only audio, which is cheaper to run.
    fn call(&mut self) {
        let homes = [self.relay().site.0, self.relay().site.0];
        let credentials = self.world.mint(VIDEO, homes);
        let parties = credentials.each_ref().map(|it| self.world.join(it, VideoRate::NONE));
        trace(format_args!("a call between {homes:?}"));
        self.calls.push((credentials, parties));
    }

    /// One fault, which comes up to three times, and is over when this returns.
    fn fault(&mut self) {
        let (one, kind) = (self.relay(), self.dice.below(10));
        let (call, party) = (self.dice.below(self.calls.len()), self.dice.below(2));
        let site: Vec<_> = self.world.directory.relays_at(one.site).collect();
        let (far, some) = (self.relay().site, self.dice.bits());
        let is_among = |&it: &RelayId| it == one || it.site == one.site && some >> it.index & 3 == 0;
        let (ours, theirs): (Vec<RelayId>, Vec<_>) = match kind {
            0 | 1 => self.relays.iter().partition(|it| is_among(it)),
            2 => (site.clone(), self.world.directory.relays_at(far).filter(|_| far != one.site).collect()),
            _ => (vec![one], self.relays.clone()),
        };
        let paths = ours.iter().flat_map(|&a| theirs.iter().map(move |&b| [a, b].map(address)));
        let paths: Vec<_> = paths.collect();
        let times = self.dice.pick(&[1, 1, 3]).unwrap();
        for _ in 0..times {
            let (lasts, phone) = (self.dice.within(Span::from_secs(7 / times)), self.calls[call].1[party]);
            trace(format_args!(
                "{:?}: fault {kind} of {ours:?} or {call}/{party}, far {far:?}, for {lasts:?}",
                self.world.now
            ));
            let world = &mut self.world;
            match kind {
                0 => world.broken_paths.extend(&paths),
                1 | 2 => world.broken_paths.extend(paths.iter().flat_map(|&[a, b]| [[a, b], [b, a]])),
                3 => world.slow_paths.extend(paths.iter().map(|&path| (path, ms(450)))),
                4 => world.pause(address(one)),
                5 => world.kill(address(one)),
                6 => site.iter().for_each(|&it| world.kill(address(it))),
                7 => {
                    // It is paused in its handshakes.
                    world.start(one);
                    world.run(self.dice.within(ms(40)));
                    world.pause(address(one));
                }
                _ => world.pause(phone),
            }
            world.run(lasts);
            world.broken_paths.clear();
            world.slow_paths.clear();
            [address(one), phone].into_iter().for_each(|host| world.wake(host));
            match kind {
                5 => world.start(one),
                6 => site.iter().for_each(|&it| world.start(it)),
                9 => {
                    let (saved, (credentials, parties)) =
                        (world.phone(phone).caller.checkpoint(), &mut self.calls[call]);
                    world.kill(phone);
                    parties[party] = world.resume(&credentials[party], VideoRate::NONE, saved);
                }
                _ => {}
            }
            world.run(self.dice.within(Span::from_secs(2)));
        }
    }

    /// A party mutes or speaks, and sends video in small packets or none.
    fn change_media(&mut self) {
        let (call, party) = (self.dice.below(self.calls.len()), self.dice.below(2));
        let phone = self.world.phone(self.calls[call].1[party]);
        (phone.is_muted, phone.has_video) = (self.dice.below(3) > 0, self.dice.below(2) > 0);
        phone.video_bytes = SMALL_PACKET;
        trace(format_args!("{call}/{party} is muted: {}, has video: {}", phone.is_muted, phone.has_video));
    }

    fn publish(&mut self, change: impl FnOnce(&mut Directory)) {
        let mut next = Directory::clone(&self.world.directory);
        change(&mut next);
        self.relays = next.relays().collect();
        self.world.reload(next);
        self.world.run(Span::from_secs(3));
    }

    fn stop(&mut self, relay: RelayId) {
        let now = self.world.now;
        self.world.relay(relay).drain(now);
        while !self.world.relay(relay).is_drained() {
            self.world.run(ms(50));
        }
        self.world.kill(address(relay));
    }

    /// One of the runbook's procedures. A fault may come between its steps.
    fn upkeep(&mut self) {
        let (one, kind, key) =
            (self.relay(), self.dice.below(5), Secret([5; 32]).derive(&self.dice.bits().to_le_bytes()));
        trace(format_args!("{:?}: upkeep {kind} of {one:?}", self.world.now));
        match kind {
            0 => self.replace(one),
            1 => {
                let site: Vec<_> = self.world.directory.relays_at(one.site).take(3).collect();
                site.into_iter().for_each(|it| self.replace(it));
            }
            2 => {
                self.stop(one);
                self.world.identities.insert(one, key);
                let keys = Identity::new(&key);
                self.publish(|next| {
                    let member = next.sites.get_mut(&one.site).unwrap().relays.get_mut(&one.index).unwrap();
                    (member.exchange_key, member.signing_key) = (keys.exchange_key(), keys.signing_key());
                });
            }
            3 => {
                let issuer = Issuer::new(&key).public_key();
                self.publish(|next| next.issuers.push(issuer));
                self.world.app_key = key;
                self.perhaps_fault();
                self.publish(|next| next.issuers = vec![issuer]);
            }
            _ => {
                let old = self.world.fleet_secrets[0];
                for (secrets, wait_s) in [(vec![old, key], 1), (vec![key, old], 60), (vec![key], 1)] {
                    self.relays
                        .iter()
                        .for_each(|&it| self.world.relay(it).set_fleet_secrets(secrets.clone()));
                    self.world.fleet_secrets = secrets;
                    self.perhaps_fault();
                    self.world.run(Span::from_secs(wait_s));
                }
            }
        }
    }

    fn perhaps_fault(&mut self) {
        if self.dice.below(3) == 0 {
            self.fault();
        }
    }

    /// A host gets a successor at its site, and is then removed.
    fn replace(&mut self, old: RelayId) {
        let index = self.world.directory.relays_at(old.site).map(|it| it.index).max().unwrap() + 1;
        let sizes = vec![index + 1; old.site.index() + 1];
        let member = directory(&sizes, 100.0).member(RelayId { index, ..old }).cloned().unwrap();
        self.publish(|next| _ = next.sites.get_mut(&old.site).unwrap().relays.insert(index, member));
        self.perhaps_fault();
        self.stop(old);
        self.publish(|next| _ = next.sites.get_mut(&old.site).unwrap().relays.remove(&old.index));
    }

    fn check(&mut self) {
        self.call();
        self.world.run(Span::from_secs(1));
        let parties: Vec<_> = self.calls.iter().flat_map(|it| it.1).collect();
        let world = &mut self.world;
        let before: Vec<_> = parties.iter().map(|&it| world.phone(it).heard.len()).collect();
        let paths = |world: &mut World| {
            Vec::from_iter(parties.iter().flat_map(|&it| world.phone(it).placement.clone()).map(|it| it.path))
        };
        let earlier = paths(world);
        world.run(Span::from_secs(4));
        for (index, (&party, before)) in parties.iter().zip(before).enumerate() {
            let other = world.phone(parties[index ^ 1]);
            let each_frame = usize::from(!other.is_muted) + 3 * usize::from(other.has_video);
            let phone = world.phone(party);
            let at = phone.placement.as_ref().unwrap_or_else(|| panic!("party {index} is not admitted"));
            assert!(
                phone.heard.len() >= before + 199 * each_frame,
                "party {index} heard {} at {at:?}",
                phone.heard.len() - before
            );
            assert_eq!(phone.allowed, VIDEO, "party {index} lacks video at {at:?}");
        }
        assert_eq!(world.total(|status| status.callers), parties.len() as u64, "each party has one edge");
        let sites = world.directory.sites.len();
        assert_eq!(world.total(|status| usize::from(status.leader)), sites, "each site has one leader");
        assert!(self.relays.iter().all(|&it| world.relay(it).is_ready()), "every relay is ready");
        assert!(self.relays.iter().all(|&it| world.relay(it).links_down() == 0), "every link is up");
        // A call that goes back to a better path holds the old one too, for under a second.
        if paths(world) != earlier {
            world.run(Span::from_secs(2));
        }
        let hops: usize = paths(world).iter().map(|it| it.len() - 1).sum();
        assert_eq!(crate::streams_held(world), hops as f64, "the ledgers hold just the running calls");
    }
}

fn trace(what: std::fmt::Arguments) {
    std::env::var_os("TRACE").inspect(|_| println!("{what}"));
}

fn play(seed: u64) {
    let mut story = Story::new(seed);
    (0..1 + story.dice.below(4)).for_each(|_| story.fault());
    story.world.run(HEALED_AFTER);
    story.check();
}

fn play_with_upkeep(seed: u64) {
    let mut story = Story::new(seed);
    for _ in 0..2 + story.dice.below(3) {
        (0..2).for_each(|_| story.change_media());
        if story.dice.below(2) == 0 {
            story.upkeep();
        }
        story.fault();
    }
    story.world.run(HEALED_AFTER);
    story.check();
}

#[test]
fn a_fleet_heals_when_its_faults_have_ended() {
    assert_each_heals("0..24", play);
}

#[test]
fn so_it_does_with_muted_parties_small_packets_new_hosts_and_new_keys() {
    assert_each_heals("0..12", play_with_upkeep);
}

#[test]
fn a_call_that_goes_back_to_a_link_long_after_it_flapped_leaves_nothing_in_the_ledgers() {
    [672, 777].into_iter().for_each(play_with_upkeep);
}

fn assert_each_heals(seeds: &str, play: fn(u64)) {
    let seeds = std::env::var("SEEDS").unwrap_or(seeds.into());
    let [first, end] = <[_; 2]>::from(seeds.split_once("..").unwrap()).map(|it| it.parse::<u64>().unwrap());
    let failed: Vec<_> =
        (first..end).filter(|&seed| catch_unwind(AssertUnwindSafe(|| play(seed))).is_err()).collect();
    assert!(failed.is_empty(), "these seeds did not heal: {failed:?}");
}
