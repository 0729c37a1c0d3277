//! Listener of the admin port. Connecting needs no token, so the number of connections and their memory are bounded.

use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;

use crate::tcp::{self, BoundedTasks};

/// Connection limit: an eighth of the usual 1,024 descriptors, and many times what scrapers and dashboards use.
const MOST_CONNECTIONS: usize = 128;

/// Timeout for a request's first line and headers, and also the idle timeout. It is longer than the 15 s for which
/// [`super::Client`] reuses a connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(20);
const MOST_HEADER_BYTES: usize = 16 * 1_024;

/// Serves `router` for ever.
pub async fn serve(listener: TcpListener, router: Router) {
    serve_at_most(MOST_CONNECTIONS, listener, router).await;
}

/// The same, with another limit on connections.
pub async fn serve_at_most(most: usize, listener: TcpListener, router: Router) {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT).max_buf_size(MOST_HEADER_BYTES);
    let mut connections = BoundedTasks::new(most);
    loop {
        let (stream, from) = tcp::accept(&listener).await;
        let service = TowerToHyperService::new(router.clone());
        connections.spawn(from.ip(), http.serve_connection(TokioIo::new(stream), service));
    }
}
