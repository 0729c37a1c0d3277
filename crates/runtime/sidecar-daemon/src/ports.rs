//! The parties' UDP sockets, and the epoll that says which have input.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use daemon::Problem;
use net::{Sender, Socket};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};
use nix::sys::resource::{Resource, getrlimit};
use sidecar::Side;
use wire::Instant;

use crate::claim::Claim;

/// The descriptors that parties may not take, so that the API and the folder still work.
const RESERVED_FILES: u64 = 320;

/// The most ports tried for a new party, when others have claimed them.
const MOST_TRIES: usize = 100;

pub(crate) struct Ports {
    /// Each socket is registered with its index in `sockets`.
    pub epoll: Epoll,
    /// Datagrams that the kernel refused, or that expired on their way to it.
    pub unsent: u64,
    /// Two for each slot.
    sockets: Vec<Option<(Socket, Option<Claim>)>>,
    most_sockets: usize,
    ips: [IpAddr; 2],
    sender: Sender,
}

impl Ports {
    pub fn new(ips: [IpAddr; 2]) -> Result<Self, Problem> {
        if ips[0].is_unspecified() {
            let what = format!("a server can't send to {}", ips[0]);
            return Err(Problem::new(what, "give `--server-side` one address of this host"));
        }
        for (flag, ip) in ["--server-side", "--overlay-side"].into_iter().zip(ips) {
            Socket::bind((ip, 0).into()).map_err(|error| Problem::listening(flag, (ip, 0).into(), &error))?;
        }
        net::open_more_files().ok();
        let files = getrlimit(Resource::RLIMIT_NOFILE).map_or(1_024, |(soft, _)| soft);
        // A claim is each party's third file.
        let most_sockets = files.saturating_sub(RESERVED_FILES) as usize / 3 * 2;
        let epoll =
            Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC).map_err(|it| Problem::exhausted(it.into()))?;
        Ok(Self { epoll, unsent: 0, sockets: Vec::new(), most_sockets, ips, sender: Sender::default() })
    }

    /// The socket that is registered with this `index`, and whose it is.
    pub fn get(&self, index: usize) -> Option<(&Socket, (usize, Side))> {
        Some((&self.sockets.get(index)?.as_ref()?.0, (index / 2, Side::BOTH[index % 2])))
    }

    /// A socket at `port`, or at any that no server may still send to.
    fn bind(&self, side: Side, port: u16) -> io::Result<(Socket, Option<Claim>)> {
        // These stay open, so that the kernel offers none of them again.
        let mut claimed = Vec::new();
        loop {
            let socket = Socket::bind((self.ips[side as usize], port).into())?;
            let claim = (side == Side::Server).then(|| Claim::new(socket.local_addr()?, port != 0));
            match claim.transpose() {
                Ok(claim) => return Ok((socket, claim)),
                // Another port would end its call.
                Err(_) if port != 0 => return Ok((socket, None)),
                Err(it) if it.kind() == io::ErrorKind::AddrInUse && claimed.len() < MOST_TRIES => {
                    claimed.push(socket)
                }
                Err(error) => return Err(error),
            }
        }
    }
}

impl sidecar::Sockets for Ports {
    fn open(&mut self, slot: usize, side: Side, port: u16) -> Result<u16, String> {
        let index = slot * 2 + side as usize;
        if index >= self.most_sockets {
            return Err("the limit on open files is reached; raise it".into());
        }
        let open = || {
            let (socket, claim) = self.bind(side, port)?;
            self.epoll.add(&socket, EpollEvent::new(EpollFlags::EPOLLIN, index as u64))?;
            Ok((socket.local_addr()?.port(), (socket, claim)))
        };
        let (port, socket) = open().map_err(|error: io::Error| error.to_string())?;
        self.sockets.resize_with(self.sockets.len().max(index + 1), || None);
        self.sockets[index] = Some(socket);
        Ok(port)
    }

    fn swap(&mut self, slots: [usize; 2]) {
        let indices = slots.map(|slot| slot * 2 + Side::Server as usize);
        self.sockets.swap(indices[0], indices[1]);
        for index in indices {
            let (socket, _) = self.sockets[index].as_ref().expect("both are open");
            let mut input = EpollEvent::new(EpollFlags::EPOLLIN, index as u64);
            self.epoll.modify(socket, &mut input).expect("it is registered");
        }
    }

    fn close(&mut self, slot: usize) {
        self.sockets.iter_mut().skip(slot * 2).take(2).for_each(|socket| *socket = None);
    }

    fn send(&mut self, slot: usize, side: Side, to: SocketAddr, datagram: &[u8], expires: Instant) {
        let Some((socket, _)) = &self.sockets[slot * 2 + side as usize] else { return };
        self.unsent += match expires {
            Instant::NEVER => self.sender.send(socket, [(to, datagram)]),
            _ => self.sender.send_in_time(socket, [(to, datagram, Duration::from_micros(expires.0))]),
        } as u64;
    }
}
