//! Hosts of `relay --join` come at once, crash, vanish, are replaced at their address and are cut off, at random. Meanwhile
//! `enrol` is killed, a permanent host is down, and the operator denies users.
//!
//! No confirmed denial may be lost, and `deny --wait` may succeed only if no relay that serves lacks it. Within a minute of the
//! last fault, just the hosts that run are listed, and all of them admit calls.
//!
//! `MESHLINE_AUTOSCALER=SEED,STEPS` runs other histories.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::thread::sleep;
use std::time::{Duration, Instant};

use daemon::Listing;
use daemon::admin::Client;
use directory::{Ballot, Version};
use nix::sys::signal::Signal::{self, SIGCONT, SIGKILL, SIGSTOP, SIGTERM};
use nix::sys::signal::kill;
use nix::unistd::Pid;
use wire::{Identity, Secret};

use crate::confirming::{denies, in_force, start};
use crate::deployment::{Deployment, PATIENCE, ipv4};
use crate::joining::Registrar;
use crate::self_joining::Container;

const SITES: [&str; 4] = ["london", "paris", "rome", "oslo"];
const MOST_HOSTS: usize = 5;

/// The only permanent host that fails. With two down, the fleet could lose most of its voters.
const REBOOTED: &str = "rome/0";

const RECOVERY: Duration = Duration::from_secs(60);

struct Host {
    address: SocketAddr,
    site: &'static str,
    process: Container,
    is_paused: bool,
}

struct World {
    fleet: Deployment,
    listen: SocketAddr,
    registrar: Option<Registrar>,
    hosts: Vec<Host>,
    is_rebooting: bool,
    denied: Vec<String>,
    dice: Secret,
}

impl Host {
    fn signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.process.0.id() as i32), signal).unwrap();
    }

    fn admin(&self) -> Client {
        Client::new(&format!("http://{}:{}", self.address.ip(), daemon::ADMIN_PORT), None)
    }
}

impl World {
    fn roll(&mut self, sides: usize) -> usize {
        self.dice = self.dice.derive(b"next");
        usize::from(u16::from_be_bytes([self.dice.0[0], self.dice.0[1]])) % sides
    }

    fn enrol(&self) -> Registrar {
        let command = format!("enrol hosts --listen {} --token-file token --forget-after 6", self.listen);
        Registrar::spawn(&mut self.fleet.command(&command))
    }

    fn run(&self, address: SocketAddr, site: &'static str) -> Host {
        let (ip, listen) = (address.ip(), self.listen);
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.fleet.folder.path().join(format!("{ip}.log")));
        let command = format!(
            "relay --join http://{listen} --token-file token --site {site} --address {ip} --dir {ip}"
        );
        let process = Container(self.fleet.command(&command).stderr(log.unwrap()).spawn().unwrap());
        Host { address, site, process, is_paused: false }
    }

    /// Lets some time pass, in which hosts that exit are started again. The registrar must not exit.
    fn supervise(&mut self, time: Duration) {
        let began = Instant::now();
        while began.elapsed() < time {
            sleep(Duration::from_millis(250));
            assert!(
                self.registrar.as_mut().is_none_or(|it| it.0.try_wait().unwrap().is_none()),
                "enrol has exited"
            );
            for at in 0..self.hosts.len() {
                if self.hosts[at].process.0.try_wait().unwrap().is_some() {
                    self.hosts[at] = self.run(self.hosts[at].address, self.hosts[at].site);
                }
            }
        }
    }

    fn add_hosts(&mut self) {
        for _ in 0..(1 + self.roll(3)).min(MOST_HOSTS - self.hosts.len()) {
            let site = SITES[self.roll(SITES.len())];
            self.hosts.push(self.run(ipv4(), site));
        }
    }

    fn disturb_a_host(&mut self, at: usize) {
        let (mut host, fault) = (self.hosts.remove(at), self.roll(6));
        let (address, site) = (host.address, host.site);
        println!(
            "  {address}: {}",
            ["crashes", "is replaced", "vanishes", "is told to stop"]
                .get(fault)
                .unwrap_or(&"pauses or wakes")
        );
        match fault {
            0 | 1 => {
                drop(host);
                if fault == 1 {
                    fs::remove_dir_all(self.fleet.folder.path().join(address.ip().to_string())).ok();
                }
                self.hosts.push(self.run(address, site));
            }
            2 => drop(host),
            3 => {
                [SIGCONT, SIGTERM].into_iter().for_each(|it| host.signal(it));
                host.process.0.wait().unwrap();
            }
            _ => {
                host.signal(if host.is_paused { SIGCONT } else { SIGSTOP });
                host.is_paused ^= true;
                self.hosts.push(host);
            }
        }
    }

    fn reboot(&mut self) {
        match self.is_rebooting {
            true => self.fleet.spawn(REBOOTED),
            false => _ = self.fleet.stop(REBOOTED, SIGKILL),
        }
        self.is_rebooting ^= true;
    }

    /// Denies a new user. A host that serves may first be paused, for so long that it is forgotten.
    fn deny(&mut self) {
        let serving = Vec::from_iter(
            (0..self.hosts.len())
                .filter(|&at| !self.hosts[at].is_paused && self.hosts[at].admin().is_ready()),
        );
        let pause = [None, None, Some(0), Some(14)][self.roll(4)].zip(serving.first().copied());
        if let Some((seconds, at)) = pause {
            self.hosts[at].signal(SIGSTOP);
            self.hosts[at].is_paused = true;
            self.supervise(Duration::from_secs(seconds));
        }
        let user = format!("user-{}", self.roll(60_000));
        let output = self.fleet.attempt(&format!("deny --wait --user {user}"));
        let said = String::from_utf8(output.stdout).unwrap();
        println!("  with {pause:?} paused: {:?} {said}", output.status.code());
        if output.status.success() {
            assert!(pause.is_none(), "a relay that is cut off can't have the denial");
            let publisher =
                Identity::new(&daemon::secrets::read(&self.fleet.shared("publisher.key")).unwrap());
            let serial: u64 = said
                .split(['-', ' ', ';'])
                .skip_while(|&it| it != "directory")
                .nth(1)
                .unwrap()
                .parse()
                .unwrap();
            for at in serving {
                let votes = self.hosts[at]
                    .admin()
                    .with_timeout(PATIENCE)
                    .vote(&Ballot::new(Version::default(), &publisher), false);
                assert!(votes.iter().flatten().all(|it| it.in_force.serial >= serial), "{votes:?}");
            }
        }
        self.denied.extend(said.contains("is spreading").then_some(user));
    }

    /// The addresses of the ephemeral relays in the fleet's directory.
    fn listed(&self) -> BTreeSet<SocketAddr> {
        let directory = Listing::parse("directory", in_force(&self.fleet, "london/0")).unwrap().directory;
        directory
            .relays()
            .filter_map(|id| directory.member(id).filter(|it| it.is_ephemeral).map(|it| it.address))
            .collect()
    }

    fn heal(&mut self) {
        self.hosts.iter().for_each(|it| it.signal(SIGCONT));
        self.fleet.spawn(REBOOTED);
        self.registrar = self.registrar.take().or_else(|| Some(self.enrol()));
        let (began, running) = (Instant::now(), BTreeSet::from_iter(self.hosts.iter().map(|it| it.address)));
        let is_well = |this: &Self| {
            this.listed() == running
                && this.hosts.iter().all(|it| it.admin().is_ready())
                && this.fleet.attempt("status").status.success()
        };
        while !is_well(self) {
            let status = || String::from_utf8(self.fleet.attempt("status").stdout).unwrap();
            assert!(
                began.elapsed() < RECOVERY,
                "{running:?} run, and {:?} are listed\n{}",
                self.listed(),
                status()
            );
            self.supervise(Duration::from_secs(1));
        }
        println!("well after {:?}", began.elapsed());
    }
}

impl Drop for World {
    fn drop(&mut self) {
        for ip in self.hosts.iter().map(|it| it.address.ip()).filter(|_| std::thread::panicking()) {
            eprintln!(
                "--- {ip}\n{}",
                fs::read_to_string(self.fleet.folder.path().join(format!("{ip}.log"))).unwrap_or_default()
            );
        }
    }
}

#[test]
fn denials_are_kept_and_told_truly_and_the_fleet_recovers() {
    let chosen = std::env::var("MESHLINE_AUTOSCALER").unwrap_or("1,16".into());
    let (seed, steps) = chosen.split_once(',').unwrap();
    let (fleet, dice) = (start(&SITES[..3]), Secret([0; 32]).derive(seed.as_bytes()));
    daemon::secrets::create(&fleet.folder.path().join("token")).unwrap();
    let (hosts, denied) = Default::default();
    let mut world =
        World { fleet, listen: ipv4(), registrar: None, hosts, is_rebooting: false, denied, dice };
    world.registrar = Some(world.enrol());
    for step in 0..steps.parse().unwrap() {
        let (action, at) = (world.roll(12), world.roll(world.hosts.len().max(1)));
        println!("step {step}: action {action}");
        match action {
            _ if world.hosts.is_empty() => world.add_hosts(),
            0 | 1 => world.add_hosts(),
            2..8 => world.disturb_a_host(at),
            8 => world.registrar = world.registrar.take().is_none().then(|| world.enrol()),
            9 => world.reboot(),
            _ => world.deny(),
        }
        let pause = [0, 300, 2_000, 5_000][world.roll(4)];
        world.supervise(Duration::from_millis(pause));
    }
    world.heal();
    let fleet = &world.fleet;
    fs::write(fleet.shared("directory.toml"), in_force(fleet, "london/0")).unwrap();
    for relay in fleet.names() {
        assert!(
            world.denied.iter().all(|user| denies(in_force(fleet, &relay), user)),
            "{relay} lacks a denial"
        );
        assert!(fleet.admits(&relay, "ada"), "{relay}");
    }
}
