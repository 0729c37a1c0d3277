//! A lane's input and output: the kernel's, and a test rig's if it has one.

use std::net::SocketAddr;
use std::time::Duration;

use net::{Inbox, Incoming, LaneIo, Outgoing, Received, Sender, Sent};
use relay::Pulse;

/// A test rig's stand-in for the last miles of one lane, which spares both ends the kernel.
///
/// `meshline relay` has none. With them one machine can hold an edge of 40,000 parties, and the parties too. See
/// `journal/decisions/testing/a-relay-of-40000-calls-on-one-machine.md`. Times are counted from boot.
pub trait LastMiles: Send {
    /// Gives `take` one batch of what has arrived, each with its time and its sender. Says whether more may be waiting.
    /// The lane looks at each beat, and every 2 ms while it has none.
    fn receive(&mut self, take: &mut dyn FnMut(Duration, SocketAddr, &[u8])) -> bool;

    /// Whether datagrams for this address go this way.
    fn reaches(&self, to: SocketAddr) -> bool;

    /// Sends the `datagrams`, and returns how many had expired or found no room.
    fn send(&mut self, datagrams: &mut dyn Iterator<Item = Outgoing<'_>>) -> usize;

    /// How many datagrams have been dropped because the lane did not read them in time.
    fn overflows(&self) -> u64;

    /// Ends a turn of the lane, on its thread.
    fn end_turn(&mut self, spent: &Spent, pulse: &dyn Fn() -> Pulse);
}

/// The time that a lane with a rig has spent so far on all but computing.
#[derive(Default)]
pub struct Spent {
    /// Reading from the kernel.
    pub receiving: Duration,
    /// Writing to it.
    pub sending: Duration,
    /// Doing either with the rig.
    pub in_rig: Duration,
    /// Waiting for input or a timer.
    pub sleeping: Duration,
}

/// Does some `work`, and adds its time to a `total`.
fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let began = net::since_boot();
    let result = work();
    *total += net::since_boot() - began;
    result
}

/// Makes the [`LastMiles`] of each lane.
pub type Rig<'a> = &'a dyn Fn(wire::Lane) -> Box<dyn LastMiles>;

/// Nothing wakes a lane for a rig's input, so it looks this often.
pub(super) const LOOK_AT_RIG: Duration = Duration::from_millis(2);

pub(super) struct Io {
    pub kernel: LaneIo,
    rig: Option<Box<dyn LastMiles>>,
    from_rig: Copied,
    spent: Spent,
}

/// One batch from a rig.
#[derive(Default)]
struct Copied {
    bytes: Vec<u8>,
    datagrams: Vec<(Duration, SocketAddr, usize)>,
    has_more: bool,
}

/// One batch of input.
pub(super) struct Input<'a> {
    pub kernel: Received<'a>,
    from_rig: &'a mut Copied,
}

impl Input<'_> {
    /// Whether more may be waiting.
    pub fn is_full(&self) -> bool {
        self.kernel.is_full() || self.from_rig.has_more
    }

    pub fn datagrams(&mut self) -> impl Iterator<Item = Incoming<'_>> {
        let mut rest = &mut self.from_rig.bytes[..];
        let cut = move |&(arrived, from, len)| Some((arrived, from, rest.split_off_mut(..len)?));
        self.kernel.datagrams().chain(self.from_rig.datagrams.iter().filter_map(cut))
    }
}

impl Io {
    pub fn new(kernel: LaneIo, rig: Option<Box<dyn LastMiles>>) -> Self {
        Self { kernel, rig, from_rig: Copied::default(), spent: Spent::default() }
    }

    pub fn has_rig(&self) -> bool {
        self.rig.is_some()
    }

    pub fn receive<'a>(&'a mut self, inbox: &'a mut Inbox) -> Input<'a> {
        let Self { kernel, rig, from_rig, spent } = self;
        let Some(rig) = rig else { return Input { kernel: kernel.receive(inbox), from_rig } };
        let Copied { bytes, datagrams, has_more } = from_rig;
        bytes.clear();
        datagrams.clear();
        *has_more = timed(&mut spent.in_rig, || {
            rig.receive(&mut |arrived, from, datagram| {
                bytes.extend_from_slice(datagram);
                datagrams.push((arrived, from, datagram.len()));
            })
        });
        Input { kernel: timed(&mut spent.receiving, || kernel.receive(inbox)), from_rig }
    }

    pub fn send<'a>(&mut self, sender: &mut Sender, datagrams: impl Iterator<Item = Outgoing<'a>>) -> Sent {
        let Some(rig) = &mut self.rig else { return self.kernel.send(sender, datagrams) };
        let (own, others): (Vec<_>, Vec<_>) = datagrams.partition(|it| rig.reaches(it.to));
        let refused = timed(&mut self.spent.in_rig, || rig.send(&mut own.into_iter()));
        let sent = timed(&mut self.spent.sending, || self.kernel.send(sender, others.into_iter()));
        Sent { refused: sent.refused + refused, ..sent }
    }

    /// Tells a rig that a turn has ended, with the time that was `slept` after it.
    pub fn end_turn(&mut self, slept: Duration, pulse: &dyn Fn() -> Pulse) {
        if let Some(rig) = &mut self.rig {
            self.spent.sleeping += slept;
            rig.end_turn(&self.spent, pulse);
        }
    }

    pub fn overflows(&self) -> u64 {
        self.kernel.overflows() + self.rig.as_ref().map_or(0, |rig| rig.overflows())
    }
}
