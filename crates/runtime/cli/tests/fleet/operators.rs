//! Two operators change a running fleet at random, from folders that go back in time or lose their parts. Their commands are
//! killed, and so are relays. After each step the directory in force differs by exactly what the step named.
//!
//! A second history also has relays that answer nobody during a step, new publishers' keys, and edits of the other settings.
//! A third has hosts that leave, drains, and sites that have used up their numbers.
//!
//! `MESHLINE_OPERATORS=SEED,STEPS` runs other histories.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use daemon::Listing;
use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP};
use wire::{Identity, Issuer, Member, PublicKey, Rate, RelayId, Secret, UserId};

use crate::confirming::{copy_the_folder, in_force, start};
use crate::deployment::{Deployment, eventually, ipv4, succeed};
use crate::joining::Registrar;

/// The relays that run. Those that are added later never do.
const VOTERS: [&str; 3] = ["london/0", "london/1", "paris/0"];

struct World {
    fleet: Deployment,
    /// What the fleet should have.
    model: Listing,
    /// Every name that has been given out, with its generation.
    names: Vec<String>,
    /// The folder of each host that has joined, by its key.
    homes: BTreeMap<PublicKey, String>,
    dice: Secret,
    /// The folder of the operator whose turn it is. Its list of hosts is in there too.
    office: &'static str,
}

fn member(listing: &mut Listing, id: RelayId) -> &mut Member {
    listing.directory.sites.get_mut(&id.site).unwrap().relays.get_mut(&id.index).unwrap()
}

impl World {
    fn roll(&mut self, sides: usize) -> usize {
        self.dice = self.dice.derive(b"next");
        usize::from(u16::from_be_bytes([self.dice.0[0], self.dice.0[1]])) % sides
    }

    fn path(&self, file: &str) -> PathBuf {
        self.fleet.folder.path().join(self.office).join(file)
    }

    fn held(&self) -> Listing {
        let mut listing = Listing::parse("directory", in_force(&self.fleet, VOTERS[0])).unwrap();
        // These follow from the capacities.
        listing.directory.sites.values_mut().for_each(|site| site.spread = 1);
        listing
    }

    fn fetch(&self) {
        fs::write(self.path("directory.toml"), in_force(&self.fleet, VOTERS[0])).unwrap();
    }

    /// Runs a command to its end, perhaps after a try that is killed.
    fn run(&mut self, arguments: &str) -> Result<(), String> {
        if self.roll(3) == 0 {
            let mut child =
                self.fleet.command(arguments).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
            sleep(Duration::from_millis(self.roll(80) as u64));
            child.kill().and_then(|()| child.wait()).unwrap();
        }
        let said = self.fleet.attempt(arguments);
        said.status.success().then_some(()).ok_or(String::from_utf8(said.stderr).unwrap())
    }

    /// Makes an `edit` and publishes it. If the file is behind, it does so again in the fleet's.
    fn publish(&mut self, edit: impl Fn(&mut Self) -> bool) -> bool {
        let publish = format!("publish --directory {}/directory.toml", self.office);
        if edit(self) && self.run(&publish).map_err(|said| assert!(said.contains("newer"), "{said}")).is_ok()
        {
            return true;
        }
        self.fetch();
        edit(self) && self.run(&publish).map(|()| true).unwrap()
    }

    fn merge(&mut self) -> bool {
        self.run(&format!("fleet {0}/hosts --out {0}", self.office)).is_ok()
    }

    fn any_relay(&mut self, first: usize) -> Option<RelayId> {
        let directory = &self.model.directory;
        let (voters, others): (Vec<_>, Vec<_>) =
            directory.relays().partition(|&id| VOTERS.contains(&&*directory.relay_name(id)));
        let relays = [voters, others].concat().split_off(first);
        relays.get(self.roll(relays.len().max(1))).copied()
    }

    /// Takes the relay at `address` into the model as the fleet has it. It must have a new name.
    fn expect_relay(&mut self, address: SocketAddr) {
        let held = self.held();
        let id = held
            .directory
            .relays()
            .find(|&id| held.directory.member(id).unwrap().address == address)
            .unwrap();
        assert!(!self.names.contains(&held.directory.unique_name(id)));
        self.names.push(held.directory.unique_name(id));
        self.model
            .directory
            .sites
            .get_mut(&id.site)
            .unwrap()
            .relays
            .insert(id.index, held.directory.member(id).unwrap().clone());
        self.model.admin.insert(id, held.admin[&id].clone());
    }

    fn deny(&mut self) {
        let (user, undo) = (format!("user-{}", self.roll(4)), self.roll(3) == 0);
        let flag = if undo { "--undo" } else { "" };
        self.run(&format!("deny {flag} --user {user} --directory {}/directory.toml", self.office)).unwrap();
        let (users, user) = (&mut self.model.directory.denied.users, UserId::named(&user));
        _ = if undo { users.remove(&user) } else { users.insert(user) };
    }

    /// A new host joins, or the one that is the relay `id` gets a new key.
    fn join(&mut self, id: Option<RelayId>, options: &str) {
        let registrar = Registrar::at(&self.fleet, &format!("{0}/hosts --out {0}", self.office));
        let site = id.map_or("paris", |id| self.model.directory.site_name(id.site));
        let address = id.map_or(ipv4(), |id| self.model.directory.member(id).unwrap().address);
        let flag = match id.and_then(|id| self.model.directory.member(id)) {
            Some(member) if member.is_ephemeral => "--replace --ephemeral",
            Some(_) => "--replace",
            None => "",
        };
        let home = format!("homes/{}", ipv4());
        let join = format!("{} {flag} {options} --out {home} {address} {site}", registrar.1);
        if self.run(&join).is_err() {
            self.fetch();
            self.run(&join).unwrap();
        }
        let key = daemon::secrets::read(&self.fleet.folder.path().join(&home).join("relay.key")).unwrap();
        self.homes.insert(Identity::new(&key).exchange_key(), home);
        let Some(id) = id else { return self.expect_relay(address) };
        let (new, old) = (member(&mut self.held(), id).clone(), member(&mut self.model, id));
        assert_ne!(old.exchange_key, new.exchange_key);
        (old.exchange_key, old.signing_key) = (new.exchange_key, new.signing_key);
    }

    /// A host that has joined leaves, at either operator's registrar. It may have been removed already. Its key stays out.
    fn leave(&mut self) {
        let place = self.roll(self.homes.len().max(1));
        let Some(key) = self.homes.keys().nth(place).copied() else { return };
        let (home, registrar) = (
            self.homes.remove(&key).unwrap(),
            Registrar::at(&self.fleet, &format!("{0}/hosts --out {0}", self.office)),
        );
        self.run(&format!("leave {} --config {home}/relay.toml", registrar.1.split(' ').nth(1).unwrap()))
            .unwrap();
        assert!(self.run(&format!("{} --out {home} {} paris", registrar.1, ipv4())).is_err());
        let directory = &self.model.directory;
        let id = directory.relays().find(|&id| directory.member(id).unwrap().exchange_key == key);
        id.into_iter().for_each(|id| self.expect_removal(id));
    }

    fn expect_removal(&mut self, id: RelayId) {
        self.model.directory.sites.get_mut(&id.site).unwrap().relays.remove(&id.index);
        self.model.directory.drained.relays.remove(&id);
        self.model.admin.remove(&id);
    }

    fn drain(&mut self) {
        let (id, which, undo) = (self.any_relay(0).unwrap(), self.roll(3), self.roll(2) == 0);
        let (link, directory) = (self.model.link(["london", "paris"]).unwrap(), &mut self.model.directory);
        let (relay, site, drained) =
            (directory.relay_name(id), directory.site_name(id.site).to_owned(), &mut directory.drained);
        let (what, _) = match which {
            0 => (
                format!("--relay {relay}"),
                if undo { drained.relays.remove(&id) } else { drained.relays.insert(id) },
            ),
            1 => (
                format!("--site {site}"),
                if undo { drained.sites.remove(&id.site) } else { drained.sites.insert(id.site) },
            ),
            _ => (
                "--link paris london".into(),
                if undo { drained.links.remove(&link) } else { drained.links.insert(link) },
            ),
        };
        let flag = if undo { "--undo" } else { "" };
        self.run(&format!("drain {flag} {what} --directory {}/directory.toml", self.office)).unwrap();
    }

    fn edit_the_directory(&mut self) {
        let (id, rate, which) =
            (self.any_relay(0).unwrap(), Rate::from_mbps(500.0 + self.roll(400) as f64), self.roll(3));
        let (address, is_voter) = (ipv4(), VOTERS.contains(&&*self.model.directory.relay_name(id)));
        let edit = |listing: &mut Listing| match which {
            0 => listing.directory.link_rate = rate,
            1 if !is_voter => member(listing, id).address = address,
            _ => member(listing, id).rate = rate,
        };
        assert!(self.publish(|this| {
            let mut listing = Listing::read(&this.path("directory.toml")).unwrap();
            let is_listed = listing.directory.member(id).is_some();
            is_listed.then(|| edit(&mut listing)).is_some()
                && listing.write(&this.path("directory.toml")).is_ok()
        }));
        edit(&mut self.model);
    }

    /// Adds a line, changes one, or takes one out. A conflict must change nothing, and the line is then put back.
    fn edit_the_list(&mut self) {
        let which = self.roll(3);
        let Some(id) = self.any_relay(if which == 2 { VOTERS.len() } else { 0 }) else { return };
        let (before, mbps, new) =
            (fs::read_to_string(self.path("hosts")).unwrap(), 100 + self.roll(300), ipv4());
        let start = format!("{} ", member(&mut self.model, id).address);
        let Some(line) = before.lines().find(|it| it.starts_with(&start)) else { return };
        let after = match which {
            0 => format!("{before}{new} london\n"),
            1 => before.replace(line, &format!("{} mbps={mbps}", line.split(" mbps=").next().unwrap())),
            _ => before.replace(line, ""),
        };
        if after == before {
            return;
        }
        fs::write(self.path("hosts"), after).unwrap();
        if !self.publish(Self::merge) {
            fs::write(self.path("hosts"), before).unwrap();
            self.merge();
            return;
        }
        match which {
            0 => self.expect_relay(new),
            1 => member(&mut self.model, id).rate = Rate::from_mbps(mbps as f64),
            _ => self.expect_removal(id),
        }
    }

    /// Backs the folder up, restores it, or loses its relays' folders.
    fn disturb_the_folder(&mut self) {
        let (office, backup) =
            (self.path(""), self.fleet.folder.path().join(format!("{}.backup", self.office)));
        let copy = |from: &PathBuf, to: &PathBuf| {
            fs::remove_dir_all(to).ok();
            succeed(Command::new("cp").arg("-rT").args([from, to]));
        };
        match self.roll(4) {
            0 => copy(&office, &backup),
            1 => fs::read_dir(office).unwrap().for_each(|it| _ = fs::remove_dir_all(it.unwrap().path())),
            _ if backup.exists() => copy(&backup, &office),
            _ => copy(&office, &backup),
        }
    }

    /// Edits a setting that no line of the list has.
    fn edit_another_setting(&mut self) {
        let (id, which, number) = (self.any_relay(0).unwrap(), self.roll(7), self.roll(1_000));
        let (sites, issuer) =
            (Vec::from_iter(self.model.directory.sites.keys().copied()), Issuer::new(&self.dice));
        let edit = |listing: &mut Listing| match which {
            0 => listing.directory.audience = Some(format!("audience-{number}")),
            1 => listing.directory.issuers = vec![listing.directory.issuers[0], issuer.public_key()],
            2 => listing.directory.signed_ufrags = number % 2 == 0,
            3 => {
                _ = listing.directory.links.insert((sites[0], sites[1]), Rate::from_mbps(1.0 + number as f64))
            }
            4 => _ = listing.directory.prices.insert((sites[0], sites[1]), 2.0 + (number % 5) as f64),
            5 => member(listing, id).web = Some(format!("wss://relay-{number}.example")),
            _ => member(listing, id).packets = Some(500_000 + number as u64),
        };
        assert!(self.publish(|this| {
            let mut listing = Listing::read(&this.path("directory.toml")).unwrap();
            let is_listed = listing.directory.member(id).is_some();
            is_listed.then(|| edit(&mut listing)).is_some()
                && listing.write(&this.path("directory.toml")).is_ok()
        }));
        edit(&mut self.model);
    }

    /// As the runbook says. Both operators get the new key, also in their backups.
    fn replace_the_publishers_key(&mut self) {
        let secret = self.dice.derive(b"publisher");
        let key = Identity::new(&secret).signing_key();
        let trust = |fleet: &Deployment, keeps_old: bool| {
            for relay in VOTERS {
                let reloads = fleet.report(relay).reloads.accepted;
                fleet.configure(relay, |config| {
                    config.publishers.retain(|_| keeps_old);
                    config.publishers.push(key);
                });
                eventually("it has reloaded", || fleet.report(relay).reloads.accepted > reloads);
            }
        };
        trust(&self.fleet, true);
        self.fetch();
        fs::write(self.path("publisher.key"), String::from(secret)).unwrap();
        self.run(&format!("publish --wait --directory {}/directory.toml", self.office)).unwrap();
        for office in ["fleet", "other", "fleet.backup", "other.backup"] {
            let office = self.fleet.folder.path().join(office);
            fs::write(office.join("publisher.key"), String::from(secret)).ok();
            fs::write(office.join("publisher.pub"), String::from(key)).ok();
        }
        trust(&self.fleet, false);
    }

    fn crash_a_relay(&mut self) {
        let relay = VOTERS[self.roll(VOTERS.len())];
        self.fleet.stop(relay, SIGKILL);
        self.fleet.spawn(relay);
        let (admin, id) = (self.fleet.admin(relay), self.model.relay(relay).unwrap());
        // A drained relay never calls itself ready, but it must have caught up, and hold a lease.
        eventually("it is back", || match self.model.directory.drained.has_relay(id) {
            true => admin.status().is_ok_and(|it| it.status.draining && it.directory.problem.is_none()),
            false => admin.is_ready(),
        });
    }
}

#[test]
fn each_step_changes_exactly_what_it_names() {
    play("1,24", 11);
}

#[test]
fn so_it_does_while_relays_are_cut_off_and_keys_are_replaced() {
    play("1,12", 15);
}

#[test]
fn so_it_does_while_hosts_leave_and_numbers_are_used_again() {
    play("1,24", 21);
}

/// Each step is one of the first so many `actions`.
fn play(usual: &str, actions: usize) {
    let chosen = std::env::var("MESHLINE_OPERATORS").unwrap_or(usual.into());
    let (seed, steps) = chosen.split_once(',').unwrap();
    let fleet = start(&["london", "london", "paris"]);
    if actions > 15 {
        [("london", 2), ("paris", 1)]
            .into_iter()
            .for_each(|(site, first)| crate::churn::use_up_numbers(&fleet, site, first));
    }
    fs::copy(fleet.folder.path().join("hosts"), fleet.shared("hosts")).unwrap();
    copy_the_folder(&fleet, "other");
    let (model, names, dice) = (fleet.listing(), fleet.names(), Secret([0; 32]).derive(seed.as_bytes()));
    let mut world = World { fleet, model, names, homes: BTreeMap::new(), dice, office: "fleet" };
    for step in 0..steps.parse().unwrap() {
        world.office = ["fleet", "other"][world.roll(2)];
        let action = world.roll(actions);
        let silent = (actions > 11 && !(8..15).contains(&action) && world.roll(3) == 0)
            .then(|| VOTERS[1 + world.roll(2)]);
        println!("step {step}: action {action} in {}, without {silent:?}", world.office);
        silent.inspect(|relay| world.fleet.signal(relay, SIGSTOP));
        match action {
            0 => world.deny(),
            1 => world.join(None, ""),
            2 => world.any_relay(VOTERS.len()).into_iter().for_each(|id| world.join(Some(id), "")),
            3 | 4 => world.edit_the_directory(),
            5..=7 => world.edit_the_list(),
            8 | 9 => world.disturb_the_folder(),
            10 => world.crash_a_relay(),
            11 => world.replace_the_publishers_key(),
            12..15 => world.edit_another_setting(),
            15 => world.join(None, "--ephemeral"),
            16..19 => world.leave(),
            _ => world.drain(),
        }
        if let Some(relay) = silent {
            world.fleet.signal(relay, SIGCONT);
            eventually("it has caught up", || {
                in_force(&world.fleet, relay) == in_force(&world.fleet, VOTERS[0])
            });
        }
        assert_eq!(world.held().text(), world.model.text(), "after step {step}");
    }
}
