//! One file, served by a process of its own to several proxies on the same machine.
//!
//! Messages wait while their mailbox is down. So a lab without etcd keeps its file apart from the relays that it kills.
//! A request is one loopback datagram, and so is its answer. Nothing is sent again, since callers retry.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use wire::mail::{Reply, Request, Validity};
use wire::{Leg, Numbering};

use crate::job::{Job, REQUEST_TIMEOUT};
use crate::{Config, Error, Mailbox};

/// The largest datagram. The answer to a fetch has some 40 kB.
const MAX_DATAGRAM: usize = 65_536;

#[derive(Serialize, Deserialize)]
struct Question {
    id: u64,
    asker: Leg,
    validity: Option<Validity>,
    request: Request,
}

/// The settings of `meshline file-store`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FileStore {
    /// A loopback address.
    pub listen: SocketAddrV4,
    /// The file. It is created if it is not there.
    pub path: PathBuf,
}

impl FileStore {
    /// Reads the settings in the TOML file at `path`.
    pub fn read(path: &Path) -> Result<Self, Error> {
        let text = std::fs::read_to_string(path).map_err(Error::file(path))?;
        toml::from_str(&text).map_err(|error| Error::Setting(format!("{}: {error}", path.display())))
    }

    /// Answers proxies for as long as its socket works.
    pub fn serve(&self) -> Result<(), Error> {
        check_address(self.listen)?;
        let socket = Arc::new(UdpSocket::bind(self.listen).map_err(Error::system("listen for proxies"))?);
        let (mailbox, mut buffer) = (Mailbox::open(&Config::redb(&self.path))?, vec![0; MAX_DATAGRAM]);
        loop {
            let (len, proxy) = socket.recv_from(&mut buffer).map_err(Error::system("read a request"))?;
            let Ok(Question { id, asker, validity, request }) = wire::decode(&buffer[..len]) else {
                continue;
            };
            let socket = socket.clone();
            let answer = move |replies| _ = socket.send_to(&wire::encode(&(id, replies)), proxy);
            mailbox.ask(asker, Numbering::First, validity, request, answer);
        }
    }
}

/// Nothing here is authenticated, so it must not leave the machine.
pub fn check_address(address: SocketAddrV4) -> Result<(), Error> {
    let advice = || Error::Setting(format!("{address}: a file store must have a loopback address"));
    address.ip().is_loopback().then_some(()).ok_or_else(advice)
}

/// Opens a proxy's socket to the store at `address`.
pub fn connect(address: SocketAddrV4) -> Result<UdpSocket, Error> {
    let open = || {
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
        socket.connect(address)?;
        socket.set_nonblocking(true).map(|()| socket)
    };
    open().map_err(Error::system("open a socket to the file store"))
}

/// Passes a proxy's jobs to the store, and finishes each with its answer.
pub async fn forward(socket: UdpSocket, mut queue: mpsc::Receiver<Job>) {
    let Ok(socket) = tokio::net::UdpSocket::from_std(socket) else { return };
    let (mut waiting, mut buffer, mut id) = (BTreeMap::<u64, Job>::new(), vec![0; MAX_DATAGRAM], 0);
    let mut sweep = tokio::time::interval(REQUEST_TIMEOUT / 10);
    loop {
        tokio::select! {
            job = queue.recv() => {
                let Some(job) = job else { return };
                id += 1;
                let question = Question { id, asker: job.asker, validity: job.validity, request: job.request.clone() };
                _ = socket.send(&wire::encode(&question)).await;
                waiting.insert(id, job);
            }
            // An error only says that the store is down.
            len = socket.recv(&mut buffer) => {
                let answer = len.ok().and_then(|len| wire::decode::<(u64, Vec<Reply>)>(&buffer[..len]).ok());
                if let Some((id, replies)) = answer && let Some(mut job) = waiting.remove(&id) {
                    job.finish(replies);
                }
            }
            _ = sweep.tick() => waiting.retain(|_, job| job.is_open()),
        }
    }
}
