//! The whole of `meshline sidecar`: all I/O for the [`sidecar`] core.
//!
//! It has three threads. `media` owns the core and the parties' `ports`. `api` serves HTTP, and `folder` writes what
//! must outlive a restart, so that neither a client nor a disk can delay a packet.

mod api;
mod claim;
mod folder;
mod media;
mod ports;

use std::fs::{Permissions, set_permissions};
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use daemon::{LogFormat, Problem};
pub use sidecar::Settings;
use tokio::net::{TcpListener, UnixListener};
use tokio::signal::unix::{SignalKind, signal};

use self::folder::Folder;

/// How a sidecar is run.
pub struct Options {
    /// The folder for its API's socket and its parties.
    pub dir: PathBuf,
    /// A loopback address at which to serve the API as well.
    /// It is off because every user of the host could use it. Set it for a server that can't use a Unix socket. See
    /// `journal/decisions/clients/a-sidecar-for-servers.md`.
    pub listen: Option<SocketAddr>,
    /// Any address at which to serve only its metrics and its health.
    /// It is off so that no port is opened unasked. Set it where Prometheus watches the sidecar. See
    /// `journal/decisions/operations/switches-that-are-off.md`.
    pub metrics: Option<SocketAddr>,
    /// Those of the core.
    pub settings: Settings,
}

/// Runs until SIGTERM or SIGINT. Once the API is served, one line of JSON on standard output says where.
pub fn run(options: &Options) -> Result<(), Problem> {
    if let Some(address) = options.listen.filter(|it| !it.ip().is_loopback()) {
        let what = format!("whoever reaches {address} could take this server's calls");
        return Err(Problem::new(what, "give `--listen` a loopback address, or use `--metrics`"));
    }
    let _log = daemon::start_log(LogFormat::Text);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.map_err(Problem::exhausted)?.block_on(serve(options))
}

async fn serve(options: &Options) -> Result<(), Problem> {
    let mut terminate = signal(SignalKind::terminate()).map_err(Problem::exhausted)?;
    let folder = Folder::open(&options.dir)?;
    let path = folder.vacate_socket();
    let socket = UnixListener::bind(&path)
        .and_then(|it| set_permissions(&path, Permissions::from_mode(0o660)).map(|()| it))
        .map_err(|error| {
            Problem::new(format!("cannot listen at {}: {error}", path.display()), "give `--dir` a short path")
        })?;
    let listeners = [bind("--listen", options.listen).await?, bind("--metrics", options.metrics).await?];
    let [listen, metrics] = listeners.each_ref().map(|it| it.as_ref()?.local_addr().ok());
    let media = media::start(options.settings, folder)?;
    for (listener, router) in
        listeners.into_iter().zip([api::for_loopback(&media), api::for_monitors(&media)])
    {
        listener.map(|listener| tokio::spawn(daemon::admin::serve(listener, router)));
    }
    tokio::spawn(axum::serve(socket, api::for_apps(&media)).into_future());
    println!(
        "{}",
        serde_json::json!({ "socket": path.to_string_lossy(), "listen": listen, "metrics": metrics })
    );
    tokio::select! {
        _ = terminate.recv() => {}
        _ = tokio::signal::ctrl_c() => {}
        () = media.ended() => return Err(Problem::new("the media thread has failed", "report this")),
    }
    // An answer comes only when all earlier changes are saved.
    media.ask(|_, _| ()).await;
    Ok(())
}

async fn bind(flag: &str, address: Option<SocketAddr>) -> Result<Option<TcpListener>, Problem> {
    let Some(address) = address else { return Ok(None) };
    TcpListener::bind(address).await.map(Some).map_err(|error| Problem::listening(flag, address, &error))
}
