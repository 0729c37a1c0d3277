//! The stores' TCP connections, carried across the emulated network.
//!
//! Bytes are delayed as their link would delay them, and wait while it is cut, as TCP's would. Before
//! time 0 they are not delayed: founding a cell takes dozens of round trips, and is no part of a scenario.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use emulation::StoreNode;
use socket2::{Domain, Type};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::mpsc;
use tokio::time::sleep;
use wire::{Instant, SiteId};

use super::Network;
use crate::addresses::{Service, store_at};
use crate::time;

/// How soon a stalled connection notices that its way is clear. TCP's own least timeout is 200 ms.
const RETRY: Duration = Duration::from_millis(100);

/// The most read at once, and how many such pieces may be on their way: a window far above the stores' needs.
const PIECE: usize = 32 << 10;
const WINDOW: usize = 4_096;

/// Carries the connections until it is dropped.
pub struct Tunnels {
    _runtime: Runtime,
}

/// One direction of one connection.
#[derive(Clone, Copy)]
struct Way {
    from: SiteId,
    to: SiteId,
    /// The node that was dialled.
    node: StoreNode,
}

impl Tunnels {
    pub fn open(network: &Arc<Network>) -> io::Result<Self> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).thread_name("tunnels").enable_all().build()?;
        for service in Service::ALL {
            let _inside = runtime.enter();
            let (listener, network) = (listen(network.addresses.tunnel_port(service))?, network.clone());
            runtime.spawn(async move {
                loop {
                    match listener.accept().await {
                        Ok((dialler, _)) => drop(tokio::spawn(connect(network.clone(), service, dialler))),
                        Err(_) => sleep(RETRY).await,
                    }
                }
            });
        }
        Ok(Self { _runtime: runtime })
    }
}

fn listen(port: u16) -> io::Result<TcpListener> {
    let socket = super::socket::on_loopback(socket2::Socket::new(Domain::IPV4, Type::STREAM, None)?);
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&SocketAddr::from((Ipv4Addr::UNSPECIFIED, port)).into())?;
    socket.listen(libc::SOMAXCONN)?;
    TcpListener::from_std(socket.into())
}

async fn connect(network: Arc<Network>, service: Service, dialler: TcpStream) -> Option<()> {
    let IpAddr::V4(ip) = dialler.local_addr().ok()?.ip() else { return None };
    let (node, home) = store_at(ip)?;
    let to = site_of(&network, node)?;
    let from = match home {
        Some(home) => Some(home).filter(|&home| network.has_site(home))?,
        None => dialling_peer(&dialler).await.and_then(|peer| site_of(&network, peer)).unwrap_or(to),
    };
    let (there, back) = (Way { from, to, node }, Way { from: to, to: from, node });

    // TCP's handshake.
    sleep_until(there.cross(&network).await).await;
    sleep_until(back.cross(&network).await).await;
    let store = TcpStream::connect(network.addresses.store(node, service)).await.ok()?;
    store.set_nodelay(true).and(dialler.set_nodelay(true)).ok()?;
    let ((from_dialler, to_dialler), (from_store, to_store)) = (dialler.into_split(), store.into_split());
    tokio::join!(there.carry(&network, from_dialler, to_store), back.carry(&network, from_store, to_dialler));
    Some(())
}

/// All of a cell's nodes must know a peer by one address, so it can't tell who dialled. Every request that
/// carries Raft messages names its sender in a header, though. The rest (versions, pings) go undelayed.
async fn dialling_peer(dialler: &TcpStream) -> Option<StoreNode> {
    let mut head = [0; 1_024];
    let length = dialler.peek(&mut head).await.ok()?;
    let head = String::from_utf8_lossy(&head[..length]).to_ascii_lowercase();
    let (ip, _) = head.split_once("\r\nx-peerurls: http://")?.1.split_once(':')?;
    store_at(ip.parse().ok()?).map(|(node, _)| node)
}

fn site_of(network: &Network, node: StoreNode) -> Option<SiteId> {
    network.world.stores.get(node.cell)?.get(node.node).copied()
}

impl Way {
    /// Waits until bytes can set out, and gives the time at which they arrive.
    async fn cross(self, network: &Network) -> Instant {
        if !network.has_begun.load(Ordering::Relaxed) {
            return time::now();
        }
        loop {
            let answers = !network.dark.lock().contains(&self.node);
            let set_out = || network.sites[self.from.index()].lock().transit(time::now(), self.to);
            match answers.then(set_out).flatten() {
                Some(arrival) => return arrival,
                None => sleep(RETRY).await,
            }
        }
    }

    /// The end of the stream travels like any piece, so nobody hears of a crash until the host is back.
    async fn carry(self, network: &Network, mut source: OwnedReadHalf, mut sink: OwnedWriteHalf) {
        let (setting_out, mut arriving) = mpsc::channel::<(Instant, Vec<u8>)>(WINDOW);
        let read = async move {
            let mut buffer = vec![0; PIECE];
            loop {
                let length = source.read(&mut buffer).await.unwrap_or(0);
                let arrival = self.cross(network).await;
                if setting_out.send((arrival, buffer[..length].to_vec())).await.is_err() || length == 0 {
                    break;
                }
            }
        };
        let write = async move {
            while let Some((arrival, piece)) = arriving.recv().await {
                sleep_until(arrival).await;
                if sink.write_all(&piece).await.is_err() {
                    break;
                }
            }
        };
        tokio::join!(read, write);
    }
}

async fn sleep_until(then: Instant) {
    sleep((then - time::now()).into()).await;
}
