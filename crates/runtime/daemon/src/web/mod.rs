//! Call control for web pages, over WebSockets (RFC 6455), on a thread of its own. See `docs/use/pages.md`.
//!
//! - `socket`: one page's connection, from its token to its end
//! - `paced`: the limit on the bytes that are read from it
//! - `protocol`: the JSON on it
//! - `pages`: the table from call legs to sockets

mod paced;
mod pages;
mod protocol;
mod socket;

use std::sync::Arc;

pub(crate) use self::pages::Pages;
use crate::Problem;
use crate::node::Node;
use crate::tcp::{Accepted, Acceptor, BoundedTasks, Protocol, Service};

/// Most connections that have not yet shown a token. Each holds up to 70 kB, most of it for HTTP headers.
const MOST_STRANGERS: usize = 1_024;

/// Starts the thread, and returns where the TCP port should hand it connections.
pub(crate) fn start(node: Arc<Node>) -> Result<Service, Problem> {
    let (acceptor, service) = Acceptor::new(Protocol::Http);
    crate::watchdog::spawn("web", || Ok(serve(acceptor, node))).map(|()| service)
}

async fn serve(mut acceptor: Acceptor, node: Arc<Node>) {
    let mut strangers = BoundedTasks::new(MOST_STRANGERS);
    while let Some(Accepted { from, stream, .. }) = acceptor.next().await {
        let node = node.clone();
        strangers.spawn(from.ip(), async move {
            // An authenticated page gets a task outside the bounded set, so that a flood can't evict it.
            socket::accept(stream, node)
                .await
                .map(|socket| tokio::spawn(crate::panics::expendable(socket.serve())))
        });
    }
}
