//! Joins a call to local UDP ports, so that any program that speaks RTP can use it.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use mio::{Events, Interest, Poll, Token, Waker};
use nix::sys::socket::{setsockopt, sockopt};
use sdk::{Call, MAX_PAYLOAD, Stream};

use crate::Error;
use crate::arrival::{self, Readings};
use crate::outlet::Outlet;

/// Receive buffer size: several packet lifetimes of video, including the kernel's overhead.
const BUFFER_BYTES: usize = 2 << 20;

/// The most that a UDP datagram holds over IPv4. The libraries can send a little more.
const LARGEST_DATAGRAM: usize = 65_507;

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
    intake: Mutex<Intake>,
    closed: AtomicBool,
    stale: AtomicU64,
    too_large: AtomicU64,
}

struct Intake {
    buffer: Vec<u8>,
    /// Clock readings from before the sockets were last emptied.
    readings: Readings,
}

impl Bridge {
    /// Listens at the input ports. What arrives waits there, and ages, until the call is admitted.
    /// Call it before starting any thread.
    pub fn bind(streams: impl IntoIterator<Item = Ports>) -> Result<Self, Error> {
        Outlet::reserve_signal().map_err(Error::System)?;
        let poll = Poll::new().map_err(Error::System)?;
        let intake = Intake { buffer: vec![0; MAX_PAYLOAD], readings: Readings::now() };
        let listen = |ports: Ports| {
            let stamped = mio::net::UdpSocket::bind(local(ports.input)).and_then(|mut socket| {
                // A system that refuses this size keeps its default, which only holds less.
                setsockopt(&socket, sockopt::RcvBuf, &BUFFER_BYTES).ok();
                poll.registry().register(&mut socket, Token(0), Interest::READABLE)?;
                setsockopt(&socket, sockopt::ReceiveTimestamp, &true)?;
                Ok((ports, socket))
            });
            stamped.map_err(|why| Error::Port { port: ports.input, why })
        };
        Ok(Self {
            inputs: streams.into_iter().map(listen).collect::<Result<_, _>>()?,
            waker: Waker::new(poll.registry(), Token(1)).map_err(Error::System)?,
            poll: poll.into(),
            intake: intake.into(),
            closed: false.into(),
            stale: 0.into(),
            too_large: 0.into(),
        })
    }

    /// Makes [`Self::carry_input`] return, once the call is admitted or over.
    pub fn close(&self) {
        self.closed.store(true, Ordering::Release);
        self.waker.wake().ok();
    }

    /// Sends what arrives at the input ports, until [`Self::close`]. It does not wait for the app to take any event.
    pub fn carry_input(&self, call: &Call) {
        call.is_admitted_within(None);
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
        if !call.is_admitted_within(Some(Duration::ZERO)) {
            return;
        }
        let Intake { buffer, readings } = &mut *self.intake.lock().expect("nothing panics here");
        let before = std::mem::replace(readings, Readings::now());
        let max_age = call.deadline().max_age().into();
        let mut carry_one = |(ports, socket): &&(Ports, mio::net::UdpSocket)| {
            let Ok((len, came)) = socket.try_io(|| arrival::receive(socket, buffer, before)) else {
                return false;
            };
            if let Some(came) = came.filter(|came| came.elapsed() <= max_age) {
                // This fails only once the call is over, when the packet is of no use.
                call.send_media_made_at(came, ports.stream, &buffer[..len]).ok();
            } else {
                self.stale.fetch_add(1, Ordering::Relaxed);
            }
            true
        };
        // The streams take turns, so that a burst of video does not hold audio up.
        while self.inputs.iter().filter(&mut carry_one).count() > 0 {}
    }

    /// Passes the other party's media to the output ports, until the call is over.
    /// It takes over `SIGURG` and `SIGCONT`.
    pub fn carry_output(&self, call: &Call) -> Result<(), Error> {
        let mut outlet = Outlet::open().map_err(Error::System)?;
        while let Some(packet) = call.next_media(None) {
            let Some((ports, _)) = self.inputs.iter().find(|(ports, _)| ports.stream == packet.stream) else {
                continue;
            };
            if packet.payload.len() > LARGEST_DATAGRAM {
                self.too_large.fetch_add(1, Ordering::Relaxed);
            } else if !outlet.send(ports.output, &packet.payload, packet.due()) {
                call.count_as_late();
            }
        }
        Ok(())
    }

    /// How many of the other party's packets were too large for a datagram.
    pub fn too_large(&self) -> u64 {
        self.too_large.load(Ordering::Relaxed)
    }

    /// How many datagrams grew too old at the input ports, before admission or while this process was paused.
    pub fn stale_input(&self) -> u64 {
        self.stale.load(Ordering::Relaxed)
    }
}

fn local(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}
