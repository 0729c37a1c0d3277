//! `meshline minter`

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;

use daemon::Problem;
use minter::{Config, Service, TurnSetup};

use crate::arguments::USUAL_DIRECTORY;
use crate::{Exit, Outcome};

#[derive(clap::Args)]
pub struct Args {
    /// The bearer token that requests must have, as `meshline keygen --kind shared` writes it
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
    /// Where to serve. Answers hold calls' secrets, so other hosts must use HTTPS, on the same port
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:9402")]
    listen: SocketAddr,
    /// A copy of the directory. Newer ones are fetched from the relays that it lists
    #[arg(long, value_name = "FILE", default_value = USUAL_DIRECTORY)]
    directory: PathBuf,
    /// The folder with issuer.key, ice.key, publisher.pub and, for TURN, turn.secret [default: that of the directory]
    #[arg(long, value_name = "DIR")]
    keys: Option<PathBuf>,
    /// A relay's admin URL to fetch the directory from, beside that copy or in its place. It may be repeated
    #[arg(long = "relay", value_name = "URL", value_parser = admin_url)]
    relays: Vec<String>,
    #[command(flatten)]
    turn: TurnUrls,
}

#[derive(clap::Args)]
pub struct TurnUrls {
    /// A URL of each relay's TURN server, in which {ip}, {ipv6}, {web}, {site} and {number} are replaced. One with {ipv6} is only for relays that have such a second address, and one with {web} for those whose wss: URL is on their TCP port. It may be repeated
    #[arg(long = "turn-url", value_name = "URL", value_parser = turn_url, default_values = TurnSetup::USUAL_URLS)]
    pub turn_urls: Vec<String>,
}

impl Args {
    pub fn run(self) -> Outcome {
        let Self { token_file, listen, directory, keys, relays, turn: TurnUrls { turn_urls } } = self;
        let _log = crate::outcome::show_logs();
        let keys = keys.unwrap_or_else(|| directory.with_file_name(""));
        let service = Service::open(Config { directory, keys, token_file, relays, turn_urls })?;
        let listener = TcpListener::bind(listen).map_err(|it| Problem::listening("--listen", listen, &it))?;
        let scheme = if listen.ip().is_loopback() { "http" } else { "https" };
        println!("The minting service is at {scheme}://{}", listener.local_addr()?);
        service.serve(listener)?;
        Ok(Exit::OK)
    }
}

fn admin_url(text: &str) -> Result<String, &'static str> {
    text.starts_with("http://").then(|| text.into()).ok_or("write it as http://HOST:9400")
}

fn turn_url(text: &str) -> Result<String, &'static str> {
    let rest = TurnSetup::FIELDS.iter().fold(text.to_owned(), |rest, it| rest.replace(it, ""));
    let is_good = matches!(text.split_once(':'), Some(("turn" | "turns", _))) && !rest.contains(['{', '}']);
    is_good.then(|| text.into()).ok_or("write it as turn:{ip}:3478 or turns:{site}-{number}.example.com")
}
