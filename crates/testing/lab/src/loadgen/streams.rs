//! Callers' TCP connections to TURN servers.
//!
//! The emulated network carries only datagrams. So TCP is [modelled](emulation::tcp) across it, and each connection goes on
//! from there to the relay as a real one, over loopback.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsRawFd, RawFd};

use emulation::tcp::{Event, Listener};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use rustc_hash::FxHashMap;
use socket2::{Domain, Socket, Type};
use wire::{Instant, LIFETIME, Span};

use crate::net::Ends;

/// A relay holds media back while a connection is stalled, and drops what grows late. It can't see a stall of the model,
/// so that is done here, without knowing each packet's age.
const LONGEST_WAIT: Span = Span(LIFETIME.0 / 4);

const READ_AT_ONCE: usize = 256;

/// A caller's address, and its server's.
type Key = (Ipv4Addr, SocketAddrV4);

struct Stream {
    socket: Socket,
    /// What has come of the next message, and what the kernel has not yet taken.
    input: Vec<u8>,
    output: Vec<u8>,
}

pub struct Streams {
    listener: Listener<Key>,
    streams: BTreeMap<Key, Stream>,
    keys: FxHashMap<RawFd, Key>,
    epoll: Epoll,
}

impl Streams {
    pub fn new() -> io::Result<Self> {
        let (listener, streams, keys) = Default::default();
        Ok(Self { listener, streams, keys, epoll: Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)? })
    }

    /// Takes a segment that has come through the network.
    pub fn handle(&mut self, now: Instant, Ends { local, remote }: Ends, segment: &[u8]) {
        self.listener.handle(now, (local, remote), segment);
    }

    /// Moves what there is both ways, and gives the segments for callers to `send`. A server that `is_down` sends none.
    ///
    /// Returns how many connections this host could not open.
    pub fn turn(
        &mut self,
        now: Instant,
        is_down: impl Fn(SocketAddrV4) -> bool,
        mut send: impl FnMut(Ends, &[u8]),
    ) -> u64 {
        let (mut events, mut failures) = ([EpollEvent::empty(); READ_AT_ONCE], 0);
        // After an interruption the next round will do.
        let ready =
            if self.streams.is_empty() { Ok(0) } else { self.epoll.wait(&mut events, EpollTimeout::ZERO) };
        for event in &events[..ready.unwrap_or(0)] {
            let Some(&key) = self.keys.get(&(event.data() as RawFd)) else { continue };
            if self.read(now, key).is_err() {
                self.remove(key);
                self.listener.close(key);
            }
        }
        self.listener.advance(now);
        while let Some((key @ (local, remote), event)) = self.listener.poll_event() {
            match event {
                Event::Segment(_) if is_down(remote) => {}
                Event::Segment(segment) => send(Ends { local, remote }, &segment),
                Event::Opened => {
                    if let Err(error) = self.open(key) {
                        failures += u64::from(error.kind() != ErrorKind::ConnectionRefused);
                        self.listener.close(key);
                    }
                }
                Event::Message(message) => {
                    self.streams.get_mut(&key).into_iter().for_each(|it| it.write(&message))
                }
                Event::Closed => self.remove(key),
            }
        }
        failures
    }

    fn open(&mut self, key @ (local, remote): Key) -> io::Result<()> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None)?;
        socket.set_tcp_nodelay(true)?;
        socket.bind(&SocketAddrV4::new(local, 0).into())?;
        match socket.connect(&remote.into()) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => return Err(error),
            _ => socket.take_error()?.map_or(Ok(()), Err)?,
        }
        let interest = EpollFlags::EPOLLIN | EpollFlags::EPOLLOUT | EpollFlags::EPOLLET;
        self.epoll.add(&socket, EpollEvent::new(interest, socket.as_raw_fd() as u64))?;
        self.keys.insert(socket.as_raw_fd(), key);
        self.streams.insert(key, Stream { socket, input: Vec::new(), output: Vec::new() });
        Ok(())
    }

    /// It is an error if the connection has ended.
    fn read(&mut self, now: Instant, key: Key) -> io::Result<()> {
        let stream = self.streams.get_mut(&key).expect("it has a key");
        stream.write(&[]);
        let outcome = stream.socket.read_to_end(&mut stream.input);
        while let Some(length) = stream.input.first_chunk().and_then(|&head| turn::framed_length(head))
            && length <= stream.input.len()
        {
            let message: Vec<u8> = stream.input.drain(..length).collect();
            // That is how a response of STUN begins.
            let is_response = message[0] == 1;
            self.listener.write(
                now,
                key,
                message,
                if is_response { Instant::NEVER } else { now + LONGEST_WAIT },
            );
        }
        match outcome {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(()),
            _ => Err(ErrorKind::ConnectionAborted.into()),
        }
    }

    fn remove(&mut self, key: Key) {
        if let Some(stream) = self.streams.remove(&key) {
            self.keys.remove(&stream.socket.as_raw_fd());
        }
    }
}

impl Stream {
    /// An error shows at the next read.
    fn write(&mut self, message: &[u8]) {
        self.output.extend(message);
        if !self.output.is_empty() {
            let written = self.socket.write(&self.output).unwrap_or(0);
            self.output.drain(..written);
        }
    }
}
