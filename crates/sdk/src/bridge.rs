//! Joins a call to local UDP ports, so that any program that speaks RTP can use it.

use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use mio::{Events, Poll, Token, Waker};
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::{TimeVal, TimeValLike};

use crate::outlet::Outlet;
use crate::{Call, Error, MAX_PAYLOAD, Stream, network};

/// One stream's ports, at 127.0.0.1.
#[derive(Clone, Copy, Debug)]
pub struct Ports {
    /// The stream.
    pub stream: Stream,
    /// Datagrams sent here go to the other party.
    pub input: u16,
    /// The other party's are sent here.
    pub output: u16,
}

/// Local ports, and the loops that move packets between them and a call.
pub struct Bridge {
    inputs: Vec<(Ports, mio::net::UdpSocket)>,
    poll: Mutex<Poll>,
    waker: Waker,
    /// Held while a datagram is between its socket and the call, so that a flush leaves none behind.
    buffer: Mutex<Vec<u8>>,
    open: AtomicBool,
    closed: AtomicBool,
    stale: AtomicU64,
}

impl Bridge {
    /// Listens at the input ports. What arrives waits there, and ages, until [`Self::open`].
    /// Call it before starting any thread.
    pub fn bind(streams: impl IntoIterator<Item = Ports>) -> Result<Self, Error> {
        Outlet::reserve_signal().map_err(Error::System)?;
        let poll = Poll::new().map_err(Error::System)?;
        let listen = |ports: Ports| {
            let stamped = network::listen(&poll, local(ports.input)).and_then(|socket| {
                setsockopt(&socket, sockopt::ReceiveTimestamp, &true)?;
                Ok((ports, socket))
            });
            stamped.map_err(|why| Error::Port { port: ports.input, why })
        };
        Ok(Self {
            inputs: streams.into_iter().map(listen).collect::<Result<_, _>>()?,
            waker: Waker::new(poll.registry(), Token(1)).map_err(Error::System)?,
            poll: poll.into(),
            buffer: vec![0; MAX_PAYLOAD].into(),
            open: false.into(),
            closed: false.into(),
            stale: 0.into(),
        })
    }

    /// The call was admitted, so input can be sent.
    pub fn open(&self) {
        self.open.store(true, Ordering::Release);
        self.waker.wake().ok();
    }

    /// Makes [`Self::carry_input`] return.
    pub fn close(&self) {
        self.closed.store(true, Ordering::Release);
        self.waker.wake().ok();
    }

    /// Sends what arrives at the input ports, until [`Self::close`].
    pub fn carry_input(&self, call: &Call) {
        let (mut poll, mut ready) =
            (self.poll.lock().expect("nothing panics here"), Events::with_capacity(4));
        while !self.closed.load(Ordering::Acquire) {
            self.flush(call);
            // A signal ends the sleep early, which does no harm.
            poll.poll(&mut ready, None).ok();
        }
    }

    /// Sends what is waiting at the input ports now.
    pub fn flush(&self, call: &Call) {
        if !self.open.load(Ordering::Acquire) {
            return;
        }
        let mut buffer = self.buffer.lock().expect("nothing panics here");
        let mut carry_one = |(ports, socket): &&(Ports, mio::net::UdpSocket)| {
            let Ok((len, age)) = socket.try_io(|| receive(socket, &mut buffer)) else { return false };
            if age > wire::MAX_AGE.into() {
                self.stale.fetch_add(1, Ordering::Relaxed);
            } else {
                // It fails only once the call is over, when the packet is of no use.
                call.send_aged_media(ports.stream, &buffer[..len], age).ok();
            }
            true
        };
        // The streams take turns, so that a burst of video does not hold audio up.
        while self.inputs.iter().filter(&mut carry_one).count() > 0 {}
    }

    /// Passes the other party's media to the output ports, until the call is over. It takes over `SIGURG` and `SIGCONT`.
    pub fn carry_output(&self, call: &Call) -> Result<(), Error> {
        let mut outlet = Outlet::open().map_err(Error::System)?;
        while let Some(packet) = call.next_media(None) {
            if let Some((ports, _)) = self.inputs.iter().find(|(ports, _)| ports.stream == packet.stream)
                && !outlet.send(ports.output, &packet.payload, packet.due())
            {
                call.count_as_late();
            }
        }
        Ok(())
    }

    /// How many datagrams grew too old at the input ports, before admission or while this process was paused.
    pub fn stale_input(&self) -> u64 {
        self.stale.load(Ordering::Relaxed)
    }
}

fn local(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

/// Reads a datagram, and returns its length and how long it lay in the socket.
fn receive(socket: &impl AsRawFd, buffer: &mut [u8]) -> io::Result<(usize, Duration)> {
    let (mut slices, mut control) = ([IoSliceMut::new(buffer)], nix::cmsg_space!(TimeVal));
    let message = recvmsg::<()>(socket.as_raw_fd(), &mut slices, Some(&mut control), MsgFlags::empty())?;
    let arrived = message.cmsgs()?.find_map(|control| match control {
        ControlMessageOwned::ScmTimestamp(time) => {
            Some(Duration::from_micros(time.num_microseconds() as u64))
        }
        _ => None,
    });
    // The kernel stamps by the wall clock. A step of it misjudges only what is in the socket at that moment.
    let age = arrived.and_then(|arrived| (SystemTime::UNIX_EPOCH + arrived).elapsed().ok());
    Ok((message.bytes, age.unwrap_or_default()))
}
