//! Two operators deny, remove, overrule and rotate at random, from folders that go back in time, while relays restart, are
//! restored and return. No confirmed denial or removal is ever missing from a fleet that has a disk with it.
//!
//! `MESHLINE_EXCLUSIONS=SEED,STEPS` runs other histories.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use daemon::{Listing, secrets};
use nix::sys::signal::Signal::SIGKILL;
use wire::{Identity, Issuer, PublicKey, UserId};

use crate::confirming::{copy_the_folder, in_force, start};
use crate::deployment::{Deployment, eventually, ipv4, succeed};
use crate::joining::Registrar;
use crate::overruling::{add_a_publisher, agree, believe};

/// The relays that run. Those that join never do.
const RELAYS: [&str; 3] = ["london/0", "paris/0", "rome/0"];
const OFFICES: [&str; 2] = ["fleet", "other"];

type Action = (&'static str, fn(&mut World));

const ACTIONS: [Action; 12] = [
    ("deny", |it| it.deny("")),
    ("undo", World::undo),
    ("drain", World::drain),
    ("publish", World::publish),
    ("leave", |it| it.join_and_go(true)),
    ("remove", |it| it.join_and_go(false)),
    ("issuer", World::replace_the_issuer),
    ("publisher", World::replace_the_publisher),
    ("resize", World::resize),
    ("old folder", World::swap_with_the_backup),
    ("overrule", World::overrule_voters_that_return),
    ("restore", World::restore_the_relays),
];

struct World {
    fleet: Deployment,
    dice: u64,
    /// The folder of the operator whose turn it is, and the other's.
    offices: [&'static str; 2],
    denied: BTreeSet<String>,
    /// The keys of relays and of issuers.
    removed: Vec<PublicKey>,
}

impl World {
    fn roll(&mut self, sides: usize) -> usize {
        self.dice = wire::mix(self.dice, 1);
        self.dice as usize % sides
    }

    fn path(&self, file: &str) -> PathBuf {
        self.fleet.folder.path().join(self.offices[0]).join(file)
    }

    fn fetch(&self, edit: impl FnOnce(String) -> String) {
        fs::write(self.path("directory.toml"), edit(in_force(&self.fleet, RELAYS[0]))).unwrap();
    }

    /// Runs a command. If its refusal offers `--serial`, the operator takes that advice.
    fn run(&self, command: &str) -> Result<(), String> {
        let said = self.fleet.attempt(&format!("{command} --directory {}/directory.toml", self.offices[0]));
        let refusal = String::from_utf8(said.stderr).unwrap();
        if said.status.success() {
            return Ok(());
        }
        if command.contains("--serial") || !refusal.contains("--serial") {
            return Err(refusal);
        }
        self.run(&format!("{command} {}", self.overruling()))
    }

    /// With one more than the relays show.
    fn overruling(&self) -> String {
        let serials =
            RELAYS.iter().filter_map(|it| Some(self.fleet.admin(it).status().ok()?.directory_serial));
        format!("--serial {}", serials.max().unwrap() + 1)
    }

    fn deny(&mut self, options: &str) {
        let user = format!("user-{}", self.roll(usize::MAX));
        self.run(&format!("deny --user {user} {options}")).unwrap();
        self.denied.insert(user);
    }

    fn undo(&mut self) {
        let Some(user) = self.denied.pop_first() else { return };
        self.run(&format!("deny --undo --user {user}")).unwrap();
        assert!(!crate::confirming::denies(in_force(&self.fleet, RELAYS[0]), &user));
    }

    fn drain(&mut self) {
        self.run(&format!("drain --link london paris {}", self.overruling())).unwrap();
        self.run("drain --undo --link london paris").unwrap();
    }

    /// However old the file is.
    fn publish(&mut self) {
        if let Err(refusal) = self.run("publish") {
            assert!(refusal.contains("has been removed"), "{refusal}");
            self.fetch(|it| it);
            self.run("publish").unwrap();
        }
    }

    /// A host joins, and the other operator catches up. Then the host `leaves`, or else its line is taken out.
    fn join_and_go(&mut self, leaves: bool) {
        self.fetch(|it| it);
        let (folder, address) = (format!("{0}/hosts --out {0}", self.offices[0]), ipv4());
        let registrar = Registrar::at(&self.fleet, &folder);
        self.fleet.run(&format!("{} --out homes/{address} {address} paris", registrar.1));
        fs::write(
            self.path(&format!("../{}/directory.toml", self.offices[1])),
            in_force(&self.fleet, RELAYS[0]),
        )
        .unwrap();
        if leaves {
            let url = registrar.1.split(' ').nth(1).unwrap();
            self.fleet.run(&format!("leave {url} --config homes/{address}/relay.toml"));
        } else {
            let hosts = fs::read_to_string(self.path("hosts")).unwrap();
            let rest = hosts.split_inclusive('\n').filter(|it| !it.starts_with(&address.to_string()));
            fs::write(self.path("hosts"), String::from_iter(rest)).unwrap();
            self.fleet.run(&format!("fleet {folder}"));
            self.run("publish").unwrap();
        }
        let key = secrets::read(&self.path(&format!("../homes/{address}/relay.key"))).unwrap();
        self.removed.push(Identity::new(&key).exchange_key());
    }

    fn replace_the_issuer(&mut self) {
        let old = Listing::parse("directory", in_force(&self.fleet, RELAYS[0])).unwrap().directory.issuers[0];
        let new = Issuer::new(&secrets::random()).public_key();
        self.fetch(|file| file.replace(&String::from(old), &String::from(new)));
        self.run("publish").unwrap();
        self.removed.push(old);
    }

    /// As the runbook says, while the other operator denies a user. Backups get the new key too.
    fn replace_the_publisher(&mut self) {
        let key = add_a_publisher(&self.fleet, &RELAYS);
        self.offices.reverse();
        self.deny("");
        self.offices.reverse();
        fs::rename(self.fleet.shared("next.key"), self.path("publisher.key")).unwrap();
        self.publish();
        let secret = fs::read(self.path("publisher.key")).unwrap();
        for office in OFFICES.iter().flat_map(|it| [format!("../{it}"), format!("../{it}.backup")]) {
            fs::write(self.path(&office).join("publisher.key"), &secret).unwrap();
            fs::write(self.path(&office).join("publisher.pub"), String::from(key)).unwrap();
        }
        believe(&self.fleet, &RELAYS, |keys| *keys = vec![key]);
    }

    /// Takes the directory to the other side of 64 KB.
    fn resize(&mut self) {
        let padding = String::from_iter((0..9_000).map(|n| format!("# padding {:x}\n", wire::mix(n, 0))));
        self.fetch(|file| if file.contains(&padding) { file.replace(&padding, "") } else { file + &padding });
        self.run("publish").unwrap();
    }

    fn swap_with_the_backup(&mut self) {
        let [own, backup, spare] = ["", ".backup", ".spare"]
            .map(|it| self.fleet.folder.path().join(self.offices[0].to_owned() + it));
        [(&own, &spare), (&backup, &own), (&spare, &backup)]
            .iter()
            .for_each(|(from, to)| fs::rename(from, to).unwrap());
        // Otherwise the list of hosts is refused for its date.
        succeed(Command::new("touch").arg(self.path("hosts")));
    }

    /// One relay misses two denials, and is then all that the other operator finds.
    fn overrule_voters_that_return(&mut self) {
        let mut relays = RELAYS;
        relays.rotate_left(self.roll(RELAYS.len()));
        self.fleet.stop(relays[0], SIGKILL);
        (0..2).for_each(|_| self.deny(""));
        relays[1..].iter().for_each(|relay| _ = self.fleet.stop(relay, SIGKILL));
        self.fleet.spawn(relays[0]);
        eventually("it runs", || self.fleet.admin(relays[0]).status().is_ok());
        self.offices.reverse();
        self.deny(&self.overruling());
        self.restart(|_| ());
        self.deny("");
    }

    /// Every relay goes back, so that two denials are left only in one operator's file.
    fn restore_the_relays(&mut self) {
        let backup = in_force(&self.fleet, RELAYS[0]);
        self.fetch(|it| it);
        (0..2).for_each(|_| self.deny(""));
        self.restart(|home| {
            fs::write(home.join("directory.toml"), &backup).unwrap();
            ["promise", "patch"]
                .iter()
                .for_each(|it| _ = fs::remove_file(home.join(format!("directory.toml.{it}"))));
        });
        for _ in OFFICES {
            self.offices.reverse();
            self.deny("");
        }
    }

    /// Kills the relays that run, has each one's folder `disturbed`, and starts all.
    fn restart(&mut self, disturbed: impl Fn(PathBuf)) {
        for relay in RELAYS {
            if self.fleet.admin(relay).status().is_ok() {
                self.fleet.stop(relay, SIGKILL);
            }
            disturbed(self.fleet.file(relay, ""));
        }
        RELAYS.iter().for_each(|relay| self.fleet.spawn(relay));
        agree(&self.fleet, &RELAYS);
    }

    fn check(&self) {
        for relay in RELAYS {
            let held = Listing::parse("directory", in_force(&self.fleet, relay)).unwrap().directory;
            let lost = self.denied.iter().find(|it| !held.denied.users.contains(&UserId::named(it)));
            assert_eq!(lost, None, "{relay} lacks a confirmed denial");
            let mut keys =
                held.relays().map(|id| held.member(id).unwrap().exchange_key).chain(held.issuers.clone());
            assert_eq!(keys.find(|it| self.removed.contains(it)), None, "{relay} lists a removed key");
        }
    }
}

#[test]
fn no_confirmed_denial_or_removal_is_lost() {
    play("1,12");
}

#[test]
fn nor_in_another_history() {
    play("2,12");
}

/// Each action comes once before any comes again, and a power cut follows half of them.
fn play(usual: &str) {
    let chosen = std::env::var("MESHLINE_EXCLUSIONS").unwrap_or(usual.into());
    let (seed, steps) = chosen.split_once(',').unwrap();
    let fleet = start(&["london", "paris", "rome"]);
    fs::copy(fleet.folder.path().join("hosts"), fleet.shared("hosts")).unwrap();
    ["other", "fleet.backup", "other.backup"].iter().for_each(|it| copy_the_folder(&fleet, it));
    let (denied, removed) = Default::default();
    let (mut world, mut deck) =
        (World { fleet, dice: seed.parse().unwrap(), offices: OFFICES, denied, removed }, Vec::new());
    for step in 0..steps.parse().unwrap() {
        if deck.is_empty() {
            deck = ACTIONS.to_vec();
        }
        let ((name, action), turn) = (deck.swap_remove(world.roll(deck.len())), world.roll(2));
        world.offices.rotate_left(turn);
        println!("step {step}: {name} in {}", world.offices[0]);
        action(&mut world);
        world.check();
        if world.roll(2) == 0 {
            world.restart(|_| ());
            world.check();
        }
    }
}
