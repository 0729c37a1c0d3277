//! The parties' sockets and timers, whichever protocol the parties use.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::{SocketAddr, UdpSocket};

use anyhow::{Context, Result};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use rustc_hash::FxHashMap;
use wire::{Instant, MAX_DATAGRAM, Outbox};

use crate::load::Crew;
use crate::talk::Talk;
use crate::{Media, now};

/// Sockets read for each look at which are ready, and looks in a round.
const READY: usize = 256;
const LOOKS: usize = 32;

/// One party's end of a protocol.
pub trait Phone: Send + 'static {
    fn is_up(&self) -> bool;

    fn say(&mut self, now: Instant, media: Media, packet: &[u8], out: &mut Outbox);

    /// Takes a datagram, and gives `hear` the packets in it.
    fn receive(&mut self, now: Instant, from: SocketAddr, datagram: &mut [u8], hear: impl FnMut(&[u8]));

    /// Does what is due, and says when to come again.
    fn advance(&mut self, now: Instant, out: &mut Outbox) -> Instant;
}

/// Makes the two phones of a call, which will use these sockets.
pub type Exchange<P> = Box<dyn FnMut([&UdpSocket; 2]) -> Result<[P; 2]> + Send>;

pub struct Phones<P> {
    exchange: Exchange<P>,
    /// By voice, each with the time of its entry in `alarms`.
    phones: Vec<(P, Instant)>,
    alarms: BinaryHeap<Reverse<(Instant, usize)>>,
    sockets: Vec<UdpSocket>,
    per_socket: usize,
    /// Who has which trunk, where callers share sockets.
    sessions: FxHashMap<(usize, u32), usize>,
    epoll: Epoll,
    outbox: Outbox,
}

impl<P: Phone> Phones<P> {
    /// Only Meshline's callers can be more than one `per_socket`.
    pub fn new(exchange: Exchange<P>, per_socket: usize) -> Result<Self> {
        let (phones, alarms, sockets, sessions, outbox) = Default::default();
        let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        Ok(Self { exchange, phones, alarms, sockets, per_socket, sessions, epoll, outbox })
    }

    fn listen(&mut self, talk: &mut Talk) {
        let (mut ready, mut buffer) = ([EpollEvent::empty(); READY], [0; MAX_DATAGRAM]);
        for _ in 0..LOOKS {
            let Ok(count @ 1..) = self.epoll.wait(&mut ready, EpollTimeout::ZERO) else { return };
            for socket in ready[..count].iter().map(|event| event.data() as usize) {
                let Ok((len, from)) = self.sockets[socket].recv_from(&mut buffer) else { continue };
                let Some(voice) = self.owner(socket, &buffer[..len]) else { continue };
                let now = now();
                self.phones[voice]
                    .0
                    .receive(now, from, &mut buffer[..len], |packet| talk.hear(now, voice, packet));
                self.run(now, voice);
            }
        }
    }

    fn owner(&self, socket: usize, datagram: &[u8]) -> Option<usize> {
        if self.per_socket == 1 {
            return Some(socket);
        }
        self.sessions.get(&(socket, trunk::session_of(datagram)?)).copied()
    }

    fn run(&mut self, now: Instant, voice: usize) {
        let (phone, alarm) = &mut self.phones[voice];
        let (deadline, socket) = (phone.advance(now, &mut self.outbox), voice / self.per_socket);
        if deadline < *alarm {
            *alarm = deadline;
            self.alarms.push(Reverse((deadline, voice)));
        }
        for (to, datagram) in self.outbox.iter() {
            if self.per_socket > 1 {
                self.sessions.extend(trunk::session_of(datagram).map(|session| ((socket, session), voice)));
            }
            // One that the kernel refuses shows as lost.
            self.sockets[socket].send_to(datagram, to).ok();
        }
        self.outbox.clear();
    }
}

impl<P: Phone> Crew for Phones<P> {
    fn place(&mut self) -> Result<()> {
        let voices = [self.phones.len(), self.phones.len() + 1];
        while self.sockets.len() * self.per_socket <= voices[1] {
            let socket = UdpSocket::bind("127.0.0.1:0").context("opening a party's socket")?;
            self.epoll.add(&socket, EpollEvent::new(EpollFlags::EPOLLIN, self.sockets.len() as u64))?;
            self.sockets.push(socket);
        }
        let sockets = voices.map(|voice| &self.sockets[voice / self.per_socket]);
        self.phones.extend((self.exchange)(sockets)?.map(|phone| (phone, Instant::NEVER)));
        sockets.iter().try_for_each(|socket| socket.set_nonblocking(true))?;
        voices.into_iter().for_each(|voice| self.run(now(), voice));
        Ok(())
    }

    fn calls_up(&self) -> usize {
        self.phones.chunks(2).filter(|call| call.iter().all(|(phone, _)| phone.is_up())).count()
    }

    fn round(&mut self, talk: &mut Talk) {
        self.listen(talk);
        let (began, media) = (now(), talk.media);
        talk.speak(began, |voice, packet| {
            let now = now();
            self.phones[voice].0.say(now, media, packet, &mut self.outbox);
            self.run(now, voice);
        });
        while let Some(&Reverse((at, voice))) = self.alarms.peek().filter(|alarm| alarm.0.0 < began) {
            self.alarms.pop();
            if self.phones[voice].1 == at {
                self.phones[voice].1 = Instant::NEVER;
                self.run(now(), voice);
            }
        }
    }
}
