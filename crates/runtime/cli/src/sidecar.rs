//! `meshline sidecar`

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use sidecar_daemon::{Options, Settings};

use crate::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// The folder for the API's socket, api.sock, and for the parties, which outlive a restart
    #[arg(long)]
    dir: PathBuf,
    /// Serve the API at this loopback address too. Every user of this host can then use it, but no web page
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// Serve only /metrics and /healthz at this address
    #[arg(long, value_name = "ADDRESS")]
    metrics: Option<SocketAddr>,
    /// The address of this host that the server sends its media to
    #[arg(long, value_name = "IP", default_value = "127.0.0.1")]
    server_side: IpAddr,
    /// The address of this host from which edges are reached. Give :: for IPv6
    #[arg(long, value_name = "IP", default_value = "0.0.0.0")]
    overlay_side: IpAddr,
    /// Refuse more parties than this. The default is the legs of audio that fit one core
    #[arg(long, default_value_t = 800, value_parser = clap::value_parser!(u16).range(1..))]
    parties: u16,
}

impl Args {
    pub fn run(self) -> Outcome {
        let Self { dir, listen, metrics, server_side, overlay_side, parties } = self;
        let settings = Settings { ips: [server_side, overlay_side], most_parties: parties.into() };
        sidecar_daemon::run(&Options { dir, listen, metrics, settings })?;
        Ok(Exit::OK)
    }
}
