//! Sending: `sendmmsg`, where each message may be a run of datagrams to one peer (GSO).

use std::hash::BuildHasher;
use std::io::{self, IoSlice};
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustc_hash::FxBuildHasher;

use super::address::RawAddress;
use super::{Controls, Plain, Socket, WithoutOffload, source};
use crate::{expiry, since_boot};

/// Datagrams handed over by one call. Their list lives on the stack, at 16 bytes each.
const BATCH: usize = 256;

/// Most datagrams in a run: `UDP_MAX_SEGMENTS` in the first kernels that had GSO.
const RUN_DATAGRAMS: usize = 64;

/// Most bytes in a run. A run crosses the kernel as one IP packet, whose length has 16 bits and counts the headers.
const RUN_BYTES: usize = 65_000;

/// A buffer for one batch of output. One serves any number of sockets, in turn.
#[derive(Default)]
pub struct Sender {
    /// A sort key for each datagram: a hash of its peer in the high bits, and its index in the batch in the low bits.
    order: Vec<u32>,
    /// For each datagram, its peer and when it expires.
    peers: Vec<(SocketAddr, Duration)>,
    runs: Vec<Run>,
    headers: Vec<libc::mmsghdr>,
    /// The source for each family, during [`Sender::send_from`].
    sources: Vec<IpAddr>,
}

// SAFETY: the raw pointers are set afresh by each `flush`, and only the kernel follows them, during it.
unsafe impl Send for Sender {}

/// Consecutive datagrams to one peer, all of one size but the last, which may be shorter.
struct Run {
    to: SocketAddr,
    /// The hash of that address, by which the batch is sorted.
    peer: u32,
    datagrams: Range<usize>,
    size: usize,
    bytes: usize,
    /// When the first of them expires.
    expires: Duration,
    address: RawAddress,
    /// The kernel chooses if there is none.
    source: Option<IpAddr>,
    controls: Controls,
}

impl Run {
    fn starting(at: usize, to: SocketAddr, size: usize, expires: Duration) -> Self {
        Self {
            to,
            peer: 0,
            datagrams: at..at + 1,
            size,
            bytes: size,
            expires,
            address: Plain::zeroed(),
            source: None,
            controls: Controls::default(),
        }
    }

    /// Its datagram `at` this place in the `batch`, alone.
    fn part(&self, at: usize, batch: &[IoSlice]) -> Self {
        Self { source: self.source, ..Self::starting(at, self.to, batch[at].len(), self.expires) }
    }

    /// Adds the peer's next datagram, if it can be part of this run.
    fn extend(&mut self, size: usize, expires: Duration) -> bool {
        let fits = (1..=self.size).contains(&size)
            && self.bytes == self.size * self.datagrams.len()
            && self.bytes + size <= RUN_BYTES
            && self.datagrams.len() < RUN_DATAGRAMS;
        if fits {
            self.datagrams.end += 1;
            self.bytes += size;
            self.expires = self.expires.min(expires);
        }
        fits
    }

    fn header(&mut self, batch: &[IoSlice]) -> libc::mmsghdr {
        let mut header = libc::mmsghdr::zeroed();
        let (message, datagrams) = (&mut header.msg_hdr, &batch[self.datagrams.clone()]);
        self.address.set(self.to);
        (message.msg_name, message.msg_namelen) = ((&raw mut self.address).cast(), RawAddress::LEN);
        (message.msg_iov, message.msg_iovlen) = (datagrams.as_ptr().cast_mut().cast(), datagrams.len() as _);
        self.controls.len = 0;
        if datagrams.len() > 1 {
            self.controls.push(libc::SOL_UDP, libc::UDP_SEGMENT, self.size as u16);
        }
        self.source.into_iter().for_each(|ip| source::write(&mut self.controls, ip));
        (message.msg_control, message.msg_controllen) =
            ((&raw mut self.controls.words).cast(), self.controls.len as _);
        header
    }
}

impl Sender {
    /// Sends `datagrams`, in order for each peer, and returns how many the kernel refused. Those are dropped like any
    /// other loss: waiting for buffer space would delay all the others.
    pub fn send<'a>(
        &mut self,
        socket: &Socket,
        datagrams: impl IntoIterator<Item = (SocketAddr, &'a [u8])>,
    ) -> usize {
        self.send_batches(socket, datagrams.into_iter().map(|(to, it)| (to, it, Duration::MAX)), Self::flush)
    }

    /// The same for datagrams that each expire at a time, counted from boot. Those that have are counted as refused.
    ///
    /// Each run has a system call of its own, since a thread can be preempted between the messages of one call.
    pub fn send_in_time<'a>(
        &mut self,
        socket: &Socket,
        datagrams: impl IntoIterator<Item = (SocketAddr, &'a [u8], Duration)>,
    ) -> usize {
        let (now, mut expired) = (since_boot(), 0);
        let timely = datagrams.into_iter().filter(|&(.., expires)| {
            expired += usize::from(now >= expires);
            now < expires
        });
        self.send_batches(socket, timely, Self::flush_in_time) + expired
    }

    /// The same, from whichever of these `sources` is of each peer's family.
    pub fn send_from<'a>(
        &mut self,
        socket: &Socket,
        sources: impl IntoIterator<Item = IpAddr>,
        datagrams: impl IntoIterator<Item = (SocketAddr, &'a [u8], Duration)>,
    ) -> usize {
        self.sources.extend(sources);
        let refused = self.send_in_time(socket, datagrams);
        self.sources.clear();
        refused
    }

    fn send_batches<'a>(
        &mut self,
        socket: &Socket,
        datagrams: impl Iterator<Item = (SocketAddr, &'a [u8], Duration)>,
        flush: fn(&mut Self, &Socket, &[IoSlice]) -> usize,
    ) -> usize {
        let mut datagrams = datagrams.peekable();
        let mut refused = 0;
        while datagrams.peek().is_some() {
            let (can_segment, without_offload) = (socket.segments.load(Relaxed), WithoutOffload::latest());
            let takes_runs = |to| can_segment && !without_offload.as_ref().is_some_and(|it| it.contains(to));
            let mut given = [IoSlice::new(&[]); BATCH];
            self.peers.clear();
            for (place, (to, datagram, expires)) in given.iter_mut().zip(&mut datagrams) {
                *place = IoSlice::new(datagram);
                self.peers.push((to, expires));
            }
            let batch = self.form_runs(&given, takes_runs);
            if !self.sources.is_empty() {
                for run in &mut self.runs {
                    run.source = self.sources.iter().copied().find(|it| it.is_ipv4() == run.to.is_ipv4());
                }
            } else if let Some(sources) = socket.sources.get().map(|it| it.lock()) {
                self.runs.iter_mut().for_each(|run| run.source = sources.get(run.to));
            }
            refused += flush(self, socket, &batch);
        }
        refused
    }

    /// Groups the datagrams by peer, into runs. Many callers may share one peer address, as those of a TURN server do.
    fn form_runs<'a>(
        &mut self,
        given: &[IoSlice<'a>; BATCH],
        takes_runs: impl Fn(IpAddr) -> bool,
    ) -> [IoSlice<'a>; BATCH] {
        let key = |(to, place)| FxBuildHasher.hash_one(to) as u32 / BATCH as u32 * BATCH as u32 + place;
        self.order.clear();
        self.order.extend(self.peers.iter().map(|(to, _)| to).zip(0..).map(key));
        self.order.sort_unstable();

        let mut batch = [IoSlice::new(&[]); BATCH];
        self.runs.clear();
        for (at, &key) in self.order.iter().enumerate() {
            let (peer, place) = (key / BATCH as u32, key as usize % BATCH);
            let ((to, expires), size) = (self.peers[place], given[place].len());
            batch[at] = given[place];
            if !self
                .runs
                .last_mut()
                .is_some_and(|run| run.to == to && takes_runs(to.ip()) && run.extend(size, expires))
            {
                self.runs.push(Run { peer, ..Run::starting(at, to, size, expires) });
            }
        }
        batch
    }

    fn flush(&mut self, socket: &Socket, batch: &[IoSlice]) -> usize {
        self.headers.clear();
        self.headers.extend(self.runs.iter_mut().map(|run| run.header(batch)));
        let (mut next, mut refused) = (0, 0);
        while next < self.headers.len() {
            let rest = &mut self.headers[next..];
            // SAFETY: the headers point into `self.runs` and `batch`, which stay as they are until we
            // return, and `IoSlice` is guaranteed to be laid out as `iovec`.
            let sent =
                unsafe { libc::sendmmsg(socket.socket.as_raw_fd(), rest.as_mut_ptr(), rest.len() as _, 0) };
            if sent > 0 {
                next += sent as usize;
            } else {
                let (run, error) = (&self.runs[next], io::Error::last_os_error());
                // SAFETY: the header points into the part and `batch`, which outlive the call.
                let send = |at| unsafe {
                    libc::sendmsg(socket.socket.as_raw_fd(), &run.part(at, batch).header(batch).msg_hdr, 0)
                        >= 0
                };
                refused += salvage(socket, run, &error, send);
                next += 1;
            }
        }
        refused
    }

    fn flush_in_time(&mut self, socket: &Socket, batch: &[IoSlice]) -> usize {
        let fd = socket.socket.as_raw_fd();
        let send = |run: &mut Run| match &batch[run.datagrams.clone()] {
            [only] if run.source.is_none() => {
                run.address.set(run.to);
                expiry::send_to(fd, only, run.address, run.expires)
            }
            // SAFETY: the header points into `run` and `batch`, as in `flush`.
            _ => unsafe { expiry::send(fd, &run.header(batch).msg_hdr, 0, run.expires) },
        };
        let refused = |run: &mut Run| match send(run) {
            None => run.datagrams.len(),
            Some(Ok(_)) => 0,
            Some(Err(error)) => {
                salvage(socket, run, &error, |at| matches!(send(&mut run.part(at, batch)), Some(Ok(_))))
            }
        };
        // A peer's runs go together, so that they keep their order.
        let short = socket.fragments.map_or(usize::MAX, |it| it.above);
        let mut send_all = |may_fragment: bool| {
            let mut peers = (self.runs.chunk_by_mut(|one, next| one.peer == next.peer))
                .filter(|runs| runs.iter().any(|it| it.size > short) == may_fragment)
                .peekable();
            peers.peek()?;
            Some(socket.with_fragments(may_fragment, || peers.flatten().map(refused).sum::<usize>()))
        };
        send_all(false).unwrap_or(0) + send_all(true).unwrap_or(0)
    }
}

/// Resends a refused run one datagram at a time, if GSO may have caused the error. Returns how many are lost.
fn salvage(socket: &Socket, run: &Run, error: &io::Error, send: impl Fn(usize) -> bool) -> usize {
    if run.source.is_some()
        && matches!(error.raw_os_error(), Some(libc::ENETUNREACH | libc::EINVAL))
        && run.datagrams.len() == 1
    {
        socket.sources.get().inspect(|sources| sources.lock().forget(run.to));
    }
    match error.raw_os_error() {
        _ if run.datagrams.len() == 1 => return 1,
        // The network card has no checksum offload, so turn GSO off.
        Some(libc::EIO) => socket.segments.store(false, Relaxed),
        // The segments exceed the MTU. The last may be shorter, and single datagrams may be fragmented.
        Some(libc::EINVAL | libc::EMSGSIZE) => {}
        _ => return run.datagrams.len(),
    }
    run.datagrams.clone().filter(|&at| !send(at)).count()
}
