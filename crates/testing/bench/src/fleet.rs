//! A directory of relays, some of which are really started.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use anyhow::Result;
use daemon::admin::Client;
use daemon::{Config, Listing, TurnConfig, publish, secrets};
use tempfile::TempDir;
use wire::{Directory, IceKey, Identity, Issuer, Member, Rate, RelayId, Secret, Site, SiteId};

use crate::network::{Host, Network, VETH_ADDRESSES};
use crate::process::Process;

/// More than any machine can carry, so that no call is refused and the processor is the only limit.
const CAPACITY: Rate = Rate::from_kbps(1_000_000_000);

const PORT: u16 = 7_400;
pub const TURN_PORT: u16 = 3_478;

/// When every credential expires: the start of the year 2100, in seconds since 1970.
pub const EXPIRY: u64 = 4_102_444_800;

/// The TURN servers listen only on loopback or in their own namespaces, and only while they are measured.
pub const TURN_SECRET: &str = "benchmark";

pub struct Fleet {
    pub directory: Arc<Directory>,
    pub lanes: u8,
    pub issuer: Issuer,
    pub ice_key: IceKey,
    /// Whether its relays run their TURN servers.
    pub serves_turn: bool,
    root: Secret,
    pub folder: TempDir,
}

impl Fleet {
    /// A fleet with so many `relays` at each site. `ip` gives their addresses, by their place in the directory.
    pub fn new(relays: &[u8], lanes: u8, ip: impl Fn(u8) -> Ipv4Addr) -> Result<Self> {
        let (root, mut numbers) = (secrets::random(), 0..);
        let mut member = |id: RelayId| {
            let identity = Identity::new(&secret(&root, id));
            let address = (ip(numbers.next().expect("a fleet is small")), PORT).into();
            (id.index, Member { lanes, ..Member::new(address, &identity, CAPACITY) })
        };
        let ids = || (0..relays.len() as u8).map(SiteId);
        let site = |site: SiteId| {
            let relays = (0..relays[site.index()]).map(|index| member(RelayId { site, index })).collect();
            let neighbours = ids().filter(|&other| other != site).take(2).collect();
            (site, Site { neighbours, ..Site::new(format!("site-{}", site.0), relays) })
        };
        let issuer = Issuer::new(&root.derive(b"issuer"));
        let (sites, issuers) = (ids().map(site).collect(), vec![issuer.public_key()]);
        let directory = Directory { issuers, ..Directory::new(sites, CAPACITY) };
        let folder = tempfile::tempdir()?;
        Listing { directory: directory.clone(), admin: Default::default() }
            .write(&folder.path().join("directory.toml"))?;
        secrets::write(&folder.path().join(publish::KEY_FILE), &root.derive(b"publisher"))?;
        publish::sign(&folder.path().join("directory.toml"), None)?;
        secrets::write(&folder.path().join("fleet.key"), &root.derive(b"fleet"))?;
        secrets::write_private(&folder.path().join("turn.secret"), TURN_SECRET)?;
        let ice_key = IceKey::of_fleet(&root.derive(b"fleet"));
        Ok(Self { directory: Arc::new(directory), lanes, issuer, ice_key, serves_turn: false, root, folder })
    }

    pub fn identity(&self, relay: RelayId) -> Identity {
        Identity::new(&secret(&self.root, relay))
    }

    /// Starts `program` as one of the relays, with default settings but for one.
    pub fn start(&self, program: &Path, host: Host, relay: RelayId) -> Result<Process> {
        let file = self.folder.path().join(format!("{}-{}.toml", relay.site.0, relay.index));
        let publisher = Identity::new(&self.root.derive(b"publisher")).signing_key();
        let mut config = Config::new(self.directory.relay_name(relay), self.address(relay), publisher);
        (config.key_file, config.admin.listen) = (file.with_extension("key"), self.admin_address(relay));
        // A limit is found by going beyond it, which a relay would not let happen.
        (config.policy.most_busy, config.is_test_rig) = (f64::INFINITY, true);
        config.device = host.xdp_device.clone();
        config.turn = self.serves_turn.then(|| turn_config(self.turn_address(relay)));
        secrets::write(&config.key_file, &secret(&self.root, relay))?;
        config.write(&file)?;
        let command = || {
            let mut command = Command::new(program);
            command.args(["relay", "--config"]).arg(&file).env("MESHLINE_LOG", "error");
            command
        };
        // Earlier programs neither need that key nor know it.
        if !command().arg("--check").output().is_ok_and(|output| output.status.success()) {
            Config { is_test_rig: false, ..config }.write(&file)?;
        }
        Process::start(host, &mut command())
    }

    /// Starts all the relays, and waits until calls can be placed.
    pub fn start_all(&self, program: &Path, network: &Network) -> Result<Vec<Process>> {
        let start = |(relay, number)| self.start(program, network.host(number)?, relay);
        let mut all = self.directory.relays().zip(0..).map(start).collect::<Result<Vec<_>>>()?;
        for (relay, process) in self.directory.relays().zip(&mut all) {
            let admin = Client::new(&format!("http://{}", self.admin_address(relay)), None);
            process.wait_until(|| admin.is_ready())?;
            process.pin_lanes()?;
        }
        Ok(all)
    }

    /// The admin API needs no token on loopback.
    fn admin_address(&self, relay: RelayId) -> SocketAddr {
        Some(self.address(relay))
            .filter(|it| it.ip().is_loopback())
            .unwrap_or((Ipv4Addr::LOCALHOST, PORT).into())
    }

    fn turn_address(&self, relay: RelayId) -> SocketAddr {
        (self.address(relay).ip(), TURN_PORT).into()
    }

    fn address(&self, relay: RelayId) -> SocketAddr {
        self.directory.member(relay).expect("it is of this fleet").address
    }
}

fn turn_config(listen: SocketAddr) -> TurnConfig {
    let mut config = TurnConfig::new(listen, "turn.secret");
    // Below the ports that Linux gives to the parties' sockets.
    (config.rules.ports, config.rules.allocations) = ((10_000, 32_767), 20_000);
    config.rules.allow_peers =
        ["127.0.0.0/8", VETH_ADDRESSES].map(|it| it.parse().expect("a network")).into();
    config
}

fn secret(root: &Secret, relay: RelayId) -> Secret {
    root.derive(&[relay.site.0, relay.index])
}
