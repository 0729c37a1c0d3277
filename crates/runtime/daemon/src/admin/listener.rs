//! Listener of the admin port. Connecting needs no token, so the number of connections and their memory are bounded.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::{ContentType, ServerConfig};

use crate::tcp::{self, BoundedTasks};

/// Connection limit: an eighth of the usual 1,024 descriptors, and many times what scrapers and dashboards use.
pub(super) const MOST_CONNECTIONS: usize = 128;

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
    accept_all(most, listener, |stream, _| speak_http(stream, router.clone())).await;
}

/// The same, with a router that is made for each client's address.
pub async fn serve_each(most: usize, listener: TcpListener, router: impl Fn(IpAddr) -> Router) {
    accept_all(most, listener, |stream, from| speak_http(stream, router(from))).await;
}

/// The same, for a service with secrets. It takes `tls` on the same port, and plain HTTP only from loopback.
pub async fn serve_privately(most: usize, listener: TcpListener, router: Router, tls: Arc<ServerConfig>) {
    let refusal =
        Router::new().fallback((StatusCode::FORBIDDEN, "from another host, use HTTPS on this port\n"));
    serve_with_tls(most, listener, (router, tls), refusal).await;
}

/// Plain HTTP from beyond loopback goes to `in_clear`, and all else to `router`.
pub(super) async fn serve_with_tls(
    most: usize,
    listener: TcpListener,
    (router, tls): (Router, Arc<ServerConfig>),
    in_clear: Router,
) {
    let serve = |stream: TcpStream, from: IpAddr| {
        let plain = if from.is_loopback() { &router } else { &in_clear }.clone();
        let (router, tls) = (router.clone(), TlsAcceptor::from(tls.clone()));
        async move {
            let mut first = [0];
            timeout(HEADER_TIMEOUT, stream.peek(&mut first)).await.ok()?.ok()?;
            if first != [u8::from(ContentType::Handshake)] {
                return speak_http(stream, plain).await;
            }
            stream.set_nodelay(true).ok()?;
            speak_http(timeout(HEADER_TIMEOUT, tls.accept(stream)).await.ok()?.ok()?, router).await
        }
    };
    accept_all(most, listener, serve).await;
}

async fn accept_all<F>(most: usize, listener: TcpListener, serve: impl Fn(TcpStream, IpAddr) -> F)
where
    F: Future<Output = Option<()>> + Send + 'static,
{
    let mut connections = BoundedTasks::new(most);
    loop {
        let (stream, from) = tcp::accept(&listener).await;
        connections.spawn(from.ip(), serve(stream, from.ip()));
    }
}

async fn speak_http(stream: impl tcp::Stream + 'static, router: Router) -> Option<()> {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT).max_buf_size(MOST_HEADER_BYTES);
    http.serve_connection(TokioIo::new(stream), TowerToHyperService::new(router)).await.ok()
}
