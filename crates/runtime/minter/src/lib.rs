//! Mints credentials: once for `meshline mint`, and as the HTTP service `meshline minter`.
//!
//! ```text
//!  key files ─────────────────┐
//!  relays' /v1/directory ─────┼─ follower ─ a snapshot ─ api ─ request ─ mint
//!  relays' /readyz ── health ─┘
//! ```
//!
//! The service keeps nothing about a call, so any number can run side by side. A request never waits for a relay.

mod api;
mod follower;
mod health;
mod ice_servers;
mod keys;
mod mint;
mod names;
mod places;
mod request;

use std::net::TcpListener;
use std::path::PathBuf;
use std::time::{SystemTime, UNIX_EPOCH};

use daemon::Problem;

use follower::Follower;
pub use ice_servers::TurnSetup;
pub use mint::{Mint, Order};

/// Room for the connection pools of dozens of backends. Beyond it, the host that has most loses its oldest.
const MOST_CONNECTIONS: usize = 2_048;

/// Where the service finds its keys and its fleet.
pub struct Config {
    /// A copy of the directory. It may be old, or absent if there are `relays`.
    pub directory: PathBuf,
    /// The folder with `issuer.key`, `ice.key`, `publisher.pub` and perhaps `turn.secret`.
    pub keys: PathBuf,
    /// The file with the bearer token.
    pub token_file: PathBuf,
    /// Admin URLs to fetch the directory from, beside those that it lists.
    pub relays: Vec<String>,
    /// See [`TurnSetup::urls`].
    pub turn_urls: Vec<String>,
}

/// The service, with its files read and checked.
pub struct Service(Follower);

impl Service {
    /// Reads the files that `config` names.
    pub fn open(config: Config) -> Result<Self, Problem> {
        Follower::open(config).map(Self)
    }

    /// Answers requests on a thread of its own, and follows the fleet on this one, for ever.
    pub fn serve(self, listener: TcpListener) -> std::io::Result<()> {
        net::open_more_files()?;
        // The standard library's backlog of 128 overflows when backends open their pools together.
        socket2::SockRef::from(&listener).listen(MOST_CONNECTIONS as i32)?;
        listener.set_nonblocking(true)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
        let (news, latest) = tokio::sync::watch::channel(self.0.snapshot());
        let router = api::router(latest.clone());
        let tls = daemon::admin::tls_by_token(move |_| latest.borrow().token.parse().ok());
        let serving = daemon::admin::serve_privately(MOST_CONNECTIONS, listener, router, tls);
        std::thread::Builder::new().name("api".into()).spawn(move || runtime.block_on(serving))?;
        self.0.run(&news)
    }
}

/// The present time, in seconds since 1970.
pub fn unix_time() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}
