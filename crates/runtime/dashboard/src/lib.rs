//! A live map of a fleet, in a browser. The page is in `web/`, and is compiled into the program.
//!
//! ```text
//!  page ── guard ── api ─┬─ links ── one relay's link table
//!                        ├─ rounds ─ a few dozen relays a second ─ news
//!                        └─ a lab, if there is one: faults and calls
//! ```
//!
//! Relays are asked only while a page is open, and only through their admin APIs.

mod api;
mod assets;
mod guard;
mod links;
mod news;
mod rounds;

use std::net::SocketAddr;

use daemon::Problem;
use daemon::admin::Console;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use wire::Credential;

use guard::Guard;

/// A browser opens up to six.
const MOST_CONNECTIONS: usize = 512;

/// Actions that a visitor can take in a lab. A real fleet offers none of them.
pub trait Playground: Send + Sync {
    /// Starts a fault, written as in a scenario. Returns a description of what it hit, or of why it could not start.
    fn fault(&self, line: &str) -> Result<String, String>;

    /// The credentials of a new video call between two sites, or why there can be none.
    fn call(&self, from: &str, to: &str) -> Result<[Credential; 2], String>;
}

/// A running dashboard. Dropping it stops it.
pub struct Dashboard {
    address: SocketAddr,
    _runtime: Runtime,
}

impl Dashboard {
    /// Serves the fleet of `console` at `listen`, on threads of its own.
    pub fn start(
        listen: SocketAddr,
        console: Console,
        lab: Option<Box<dyn Playground>>,
    ) -> Result<Self, Problem> {
        let guard = Guard::new(listen.ip(), console.dashboard_password().as_deref())?;
        let policy = if lab.is_some() { guard::LAB_POLICY } else { guard::CONTENT_POLICY };
        let app = api::router(console, lab).merge(assets::router());
        let tls = daemon::self_signed().map_err(|error| Problem::new(error, "report this"))?;
        let serve = || {
            let mut builder = Builder::new_multi_thread();
            let runtime = builder.worker_threads(1).thread_name("dashboard").enable_all().build()?;
            let listener = runtime.block_on(TcpListener::bind(listen))?;
            let address = listener.local_addr()?;
            let app = guard.protect(app, policy);
            runtime.spawn(daemon::admin::serve_privately(MOST_CONNECTIONS, listener, app, tls));
            std::io::Result::Ok(Self { address, _runtime: runtime })
        };
        serve().map_err(|error| {
            let remedy = "choose an address of this host whose port is free";
            Problem::new(format!("cannot serve the dashboard at {listen}: {error}"), remedy)
        })
    }

    /// Where a browser finds it.
    pub fn url(&self) -> String {
        format!("{}://{}", if self.address.ip().is_loopback() { "http" } else { "https" }, self.address)
    }
}
