//! `meshline fleet`

use std::path::PathBuf;

use operator::fleet::{self, Options, Written};
use wire::Rate;

use crate::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// One host a line: HOST[:PORT] SITE [at=NORTH,EAST] [mbps=N] [lanes=N] [private=ADDRESS] [ipv6=ADDRESS] [floating=ADDRESS,ADDRESS] [tcp=PORT] [web=URL] [store=CELL]
    #[arg(verbatim_doc_comment)]
    pub hosts: PathBuf,
    /// Where to write. A fleet that is there gets only the changes of the list, and remembers the options below
    #[arg(long, default_value = "fleet")]
    pub out: PathBuf,
    /// What a relay may send, unless its line says otherwise [at first: 1000]
    #[arg(long)]
    relay_mbps: Option<f64>,
    /// What each direction between two sites can carry [at first: 1000]
    #[arg(long)]
    link_mbps: Option<f64>,
    /// How many cores, and consecutive UDP ports, a relay uses, unless its line says otherwise [at first: 1]
    #[arg(long)]
    lanes: Option<u8>,
    /// Let other machines reach the admin API of new relays, each with a token derived from OUT/admin.key
    #[arg(long)]
    open_admin: bool,
    /// Have new relays serve STUN and TURN at port 3478, with the shared secret in OUT/turn.secret
    #[arg(long)]
    turn: bool,
    /// Have their TURN take unsigned user names too, as from a backend for coturn. A stolen relay can mint those
    #[arg(long)]
    unsigned_names: bool,
    /// Where new relays keep the files that they write, such as /var/lib/meshline [default: their own folders]
    #[arg(long, value_name = "DIR")]
    state: Option<PathBuf>,
}

impl Args {
    pub fn options(&self) -> Options {
        Options {
            relay_rate: self.relay_mbps.map(Rate::from_mbps),
            link_rate: self.link_mbps.map(Rate::from_mbps),
            lanes: self.lanes,
            open_admin: self.open_admin,
            turn: self.turn,
            unsigned_names: self.unsigned_names,
            state: self.state.clone(),
            asks_relays: true,
        }
    }

    pub fn run(self) -> Outcome {
        let Written { placed, changes, notes } = fleet::write(&self.hosts, &self.out, &self.options())?;
        for relay in placed {
            let change = if relay.is_new { "new" } else { "kept" };
            println!("{:<20} {:<24} {change:<4} {}", relay.name, relay.address, relay.folder.display());
        }
        changes.iter().for_each(|change| eprintln!("Changed: {change}"));
        notes.iter().for_each(|note| eprintln!("{note}"));
        let directory = daemon::Listing::read(&self.out.join("directory.toml"))?.directory;
        fleet::warnings(&directory, &self.out).iter().for_each(|warning| eprintln!("{warning}"));
        eprintln!("Copy each new folder to its host. If the fleet is running, first run `meshline publish`.");
        Ok(Exit::OK)
    }
}
