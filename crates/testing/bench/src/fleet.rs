//! A directory of relays, some of which are really started.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::Result;
use daemon::admin::Client;
use daemon::{Listing, secrets};
use operator::publish;
use tempfile::TempDir;
use wire::{
    Credential, Directory, IceKey, Identity, Invitation, Issuer, Member, Rate, RelayId, Secret, Site, SiteId,
    VideoRate,
};

use crate::connections::CERTIFICATE;
use crate::network::{Host, Network, VETH_ADDRESSES};
use crate::process::Process;

/// More than any machine can carry, so that the processor is the only limit.
pub const CAPACITY: Rate = Rate::from_kbps(1_000_000_000);

const PORT: u16 = 7_400;
pub const TCP_PORT: u16 = 7_443;
pub const TURN_PORT: u16 = 3_478;

/// When every credential expires: the start of the year 2100, in seconds since 1970.
pub const EXPIRY: u64 = 4_102_444_800;

/// The TURN servers listen only on loopback or in their own namespaces, and only while they are measured.
pub const TURN_SECRET: &str = "benchmark";

pub struct Fleet {
    pub directory: Arc<Directory>,
    pub backend: Backend,
    /// Whether its relays run their TURN servers.
    pub serves_turn: bool,
    /// Whether they take TCP and TLS connections.
    pub serves_tcp: bool,
    /// Whether they refuse calls for lack of processor time. A limit is found by going beyond it, which they would not
    /// let happen.
    pub refuses_calls: bool,
    root: Secret,
    pub folder: TempDir,
}

/// The app's backend.
#[derive(Clone)]
pub struct Backend {
    directory: Arc<Directory>,
    issuer: Issuer,
    ice_key: IceKey,
}

impl Backend {
    /// The credentials of both parties, for the library and for WebRTC alike.
    pub fn mint(&self, call: String, homes: [SiteId; 2], has_video: bool) -> [Credential; 2] {
        let (video, secret) = ([video_rate(has_video); 2], secrets::random());
        let invitation = Invitation { call, video, homes, since: EXPIRY, expires: EXPIRY, secret };
        self.issuer.mint(&self.directory, &invitation).map(|it| it.with_ice(&self.ice_key, &self.issuer))
    }
}

pub fn video_rate(has_video: bool) -> VideoRate {
    if has_video { VideoRate::USUAL } else { VideoRate::NONE }
}

impl Fleet {
    /// A fleet with so many `relays` at each site, which falls back to the next two. `ip` gives their addresses, by their
    /// place in the directory.
    pub fn new(relays: &[u8], lanes: u8, ip: impl Fn(u8) -> Ipv4Addr) -> Result<Self> {
        let lanes: Vec<_> = relays.iter().map(|&count| vec![lanes; count.into()]).collect();
        let fall_back = |directory: &mut Directory| {
            for site in 0..relays.len() {
                let next = (1..relays.len()).take(2).map(|step| SiteId(((site + step) % relays.len()) as u8));
                directory.sites.get_mut(&SiteId(site as u8)).expect("it is listed").neighbours =
                    next.collect();
            }
        };
        Self::amended(&lanes, ip, fall_back, None)
    }

    /// A fleet whose sites have relays with so many `lanes`, and a directory that `amend` has changed. It has the usual
    /// voters, unless a sole `voter` is named.
    pub fn amended(
        lanes: &[Vec<u8>],
        ip: impl Fn(u8) -> Ipv4Addr,
        amend: impl FnOnce(&mut Directory),
        voter: Option<RelayId>,
    ) -> Result<Self> {
        let (root, mut numbers) = (secrets::random(), 0..);
        let mut member = |id: RelayId, lanes| {
            let identity = Identity::new(&secret(&root, id));
            let address = (ip(numbers.next().expect("a fleet is small")), PORT).into();
            (id.index, Member { lanes, ..Member::new(address, &identity, CAPACITY) })
        };
        let site = |(site, lanes): (SiteId, &Vec<u8>)| {
            let relays = lanes.iter().zip(0..).map(|(&it, index)| member(RelayId { site, index }, it));
            (site, Site::new(format!("site-{}", site.0), relays.collect()))
        };
        let issuer = Issuer::new(&root.derive(b"issuer"));
        let (sites, issuers) = ((0..).map(SiteId).zip(lanes).map(site).collect(), vec![issuer.public_key()]);
        let mut directory = Directory { issuers, ..Directory::new(sites, CAPACITY) };
        amend(&mut directory);

        let folder = tempfile::tempdir()?;
        let file = folder.path().join("directory.toml");
        Listing { directory: directory.clone(), admin: Default::default() }.write(&file)?;
        if let Some(voter) = voter {
            let others = directory.relays().filter(|&it| it != voter).map(|it| directory.relay_name(it));
            let (others, text) = (others.collect::<Vec<_>>().join(" "), std::fs::read_to_string(&file)?);
            std::fs::write(&file, format!("# non-voters {others}\n{text}"))?;
        }
        secrets::write(&folder.path().join(publish::KEY_FILE), &root.derive(b"publisher"))?;
        publish::sign(&file, None)?;
        secrets::write(&folder.path().join("fleet.key"), &root.derive(b"fleet"))?;
        secrets::write_private(&folder.path().join("turn.secret"), TURN_SECRET)?;
        let (directory, ice_key) = (Arc::new(directory), IceKey::of_fleet(&root.derive(b"fleet")));
        let backend = Backend { directory: directory.clone(), issuer, ice_key };
        Ok(Self {
            directory,
            backend,
            serves_turn: false,
            serves_tcp: false,
            refuses_calls: false,
            root,
            folder,
        })
    }

    pub fn identity(&self, relay: RelayId) -> Identity {
        Identity::new(&secret(&self.root, relay))
    }

    pub fn shared_secret(&self) -> Secret {
        self.root.derive(b"fleet")
    }

    /// Starts `program` as one of the relays.
    pub fn start(&self, program: &Path, host: Host, relay: RelayId) -> Result<Process> {
        let file = self.configure(relay, host.xdp_device.as_deref())?;
        let mut command = Command::new(program);
        Process::start(host, command.args(["relay", "--config"]).arg(file).env("MESHLINE_LOG", "error"))
    }

    /// Writes a relay's key and its configuration, and returns the path of that.
    ///
    /// It is written as text, with only the keys that differ from their defaults. So an earlier program can read it too.
    pub fn configure(&self, relay: RelayId, xdp_device: Option<&str>) -> Result<PathBuf> {
        let (name, listen) = (self.directory.relay_name(relay), self.address(relay));
        let admin = self.admin_address(relay);
        let publisher = String::from(Identity::new(&self.root.derive(b"publisher")).signing_key());
        let mut text = format!(
            r#"name = "{name}"
            listen = "{listen}"
            key_file = "relay.key"
            fleet_secret_files = ["../fleet.key"]
            publishers = ["{publisher}"]
            directory = "directory.toml"
            admin.listen = "{admin}"
            "#
        );
        text.extend(xdp_device.map(|device| format!("device = \"{device}\"\n")));
        if !self.refuses_calls {
            text += "is_test_rig = true\npolicy.most_busy = inf\n";
        }
        if self.serves_tcp {
            let ip = listen.ip();
            let pem = CERTIFICATE.cert.pem() + &CERTIFICATE.signing_key.serialize_pem();
            std::fs::write(self.folder.path().join("tls.pem"), pem)?;
            text += &format!(
                "tcp.listen = ['{ip}:{TCP_PORT}']\ntcp.tls = {{ cert = '../tls.pem', key = '../tls.pem' }}\n"
            );
        }
        if self.serves_turn {
            // Its ports are below those that Linux gives to the parties' sockets.
            text += &format!(
                r#"turn.listen = "{}:{TURN_PORT}"
                turn.secret_files = ["../turn.secret"]
                turn.rules.ports = [10000, 32767]
                turn.rules.allocations = 20000
                turn.rules.allow_peers = ["127.0.0.0/8", "{VETH_ADDRESSES}"]
                "#,
                listen.ip()
            );
        }
        for (id, _) in self.directory.cells.iter().filter(|(_, cell)| cell.proxies.contains(&relay)) {
            text += &format!("[[mailbox]]\ncell = {}\nbackend = \"redb\"\npath = \"mailbox.redb\"\n", id.0);
        }
        // A relay keeps its notes beside its copy of the directory, so each has a folder.
        let folder = self.folder.path().join(format!("{}-{}", relay.site.0, relay.index));
        std::fs::create_dir(&folder)?;
        std::fs::copy(self.folder.path().join("directory.toml"), folder.join("directory.toml"))?;
        secrets::write(&folder.join("relay.key"), &secret(&self.root, relay))?;
        let file = folder.join("relay.toml");
        std::fs::write(&file, text)?;
        Ok(file)
    }

    /// Starts all the relays, and waits until calls can be placed.
    pub fn start_all(&self, program: &Path, network: &Network) -> Result<Vec<Process>> {
        let start = |(relay, number)| self.start(program, network.host(number)?, relay);
        let mut all = self.directory.relays().zip(0..).map(start).collect::<Result<Vec<_>>>()?;
        for (relay, process) in self.directory.relays().zip(&mut all) {
            self.await_ready(relay, process)?;
            process.pin_lanes()?;
        }
        Ok(all)
    }

    pub fn await_ready(&self, relay: RelayId, process: &mut Process) -> Result<()> {
        let admin = Client::new(&format!("http://{}", self.admin_address(relay)), None);
        process.wait_until(|| admin.is_ready())
    }

    /// The admin API needs no token on loopback.
    pub fn admin_address(&self, relay: RelayId) -> SocketAddr {
        Some(self.address(relay))
            .filter(|it| it.ip().is_loopback())
            .unwrap_or((Ipv4Addr::LOCALHOST, PORT).into())
    }

    pub fn address(&self, relay: RelayId) -> SocketAddr {
        self.directory.member(relay).expect("it is of this fleet").address
    }
}

fn secret(root: &Secret, relay: RelayId) -> Secret {
    root.derive(&[relay.site.0, relay.index])
}
