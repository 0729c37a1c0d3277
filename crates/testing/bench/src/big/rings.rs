//! Last miles in shared memory, between the threads of a rig and the lanes of one relay.
//!
//! A thread and a lane that share any calls have a ring each way, with one writer and one reader. A datagram can't be
//! read before its time, so a ring is the last mile's delay too. The memory is no file's, so it never waits for a disk.

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use anyhow::{Context, Result};
use memmap2::{Advice, MmapRaw};
use net::Outgoing;
use nix::sys::memfd::{MFdFlags, memfd_create};
use wire::Lane;

use super::timesheet::Clerk;

/// Its delay, each way.
pub const LAST_MILE: Duration = Duration::from_millis(10);

/// A ring holds about as many of a lane's datagrams as its socket would.
const BYTES: usize = 4 << 20;

/// Each ring has a page of counters after its datagrams. These are their places, which are cache lines apart.
const SIZE: usize = BYTES + 4_096;
const WRITTEN: usize = 0;
const READ: usize = 128;
const DROPPED: usize = 256;

/// A lane reads so many from each ring at a time, as it does from a socket.
const BATCH: usize = 64;

/// The parties' addresses are of 10.0.0.0/8, and never reach the kernel. So many bits are a party's number in its thread.
const PARTY_BITS: u32 = 18;
const NETWORK: u8 = 10;
const PORT: u16 = 5_000;

/// The address of a `party` of one `thread`.
pub fn address(thread: Lane, party: usize) -> Ipv4Addr {
    assert!(party >> PARTY_BITS == 0, "a thread has too many parties");
    Ipv4Addr::from_bits(u32::from(NETWORK) << 24 | u32::from(thread.index()) << PARTY_BITS | party as u32)
}

/// The inverse of [`address`].
pub fn party_at(ip: Ipv4Addr) -> (u8, usize) {
    (((ip.to_bits() & 0xff_ffff) >> PARTY_BITS) as u8, ip.to_bits() as usize % (1 << PARTY_BITS))
}

/// Runs the relay that `config` describes, with the [`Rings`] at `path` for the last miles of so many `threads`.
pub fn run_relay(config: &Path, path: &Path, threads: u8) -> Result<()> {
    let file = File::options().read(true).write(true).open(path).context("opening the rig's rings")?;
    let rings = Rings::map(file, threads)?;
    let end = |lane: Lane| -> Box<dyn daemon::LastMiles> {
        let own = rings.pairs(lane.count()).filter(|it| it.lane == lane);
        let ends = own.map(|it| (it.thread.index(), Reader::new(it.up), Writer::new(it.down)));
        Box::new(LaneEnd(ends.collect(), Clerk::of_lane(lane.index())))
    };
    Ok(daemon::run_in(config, Some(&end))?)
}

/// A path by which another process of this user can open a `file`.
pub fn path_of(file: &File) -> PathBuf {
    format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd()).into()
}

/// All the rings of one relay.
pub struct Rings {
    file: File,
    map: Arc<MmapRaw>,
    threads: u8,
}

/// The rings between one thread and one lane.
pub struct Pair {
    pub thread: Lane,
    pub lane: Lane,
    pub up: Ring,
    pub down: Ring,
}

impl Rings {
    pub fn create(lanes: u8, threads: u8) -> Result<Self> {
        let file = File::from(memfd_create("rings", MFdFlags::MFD_CLOEXEC)?);
        file.set_len((neighbours(lanes, threads).count() * 2 * SIZE) as u64)?;
        Self::map(file, threads)
    }

    fn map(file: File, threads: u8) -> Result<Self> {
        let map = MmapRaw::map_raw(&file)?;
        // Before Linux 5.14 the pages are mapped as they are first used, which only makes a run likelier to be invalid.
        map.advise(Advice::PopulateWrite).ok();
        Ok(Self { file, map: map.into(), threads })
    }

    pub fn path(&self) -> PathBuf {
        path_of(&self.file)
    }

    /// All of them, for a relay of so many `lanes`. Each ring must be given one reader and one writer.
    pub fn pairs(&self, lanes: u8) -> impl Iterator<Item = Pair> {
        let ring = |number: usize| {
            assert!((number + 1) * SIZE <= self.map.len(), "the rings are for another number of lanes");
            Ring { map: self.map.clone(), start: number * SIZE }
        };
        let pair =
            move |(nth, (lane, thread))| Pair { thread, lane, up: ring(nth * 2), down: ring(nth * 2 + 1) };
        neighbours(lanes, self.threads).enumerate().map(pair)
    }
}

/// Each lane, with each thread that shares calls with it.
fn neighbours(lanes: u8, threads: u8) -> impl Iterator<Item = (Lane, Lane)> {
    Lane::all(lanes)
        .flat_map(move |lane| Lane::covering(lane.keys(), threads).map(move |thread| (lane, thread)))
}

pub struct Ring {
    map: Arc<MmapRaw>,
    start: usize,
}

/// What comes before each datagram. One with the length [`Self::SKIP`] fills the end of the ring.
#[derive(Clone, Copy)]
#[repr(C)]
struct Head {
    due_us: u64,
    ip: u32,
    len: u32,
}

impl Head {
    const SKIP: u32 = u32::MAX;

    /// The room for a datagram of `len` bytes. It keeps every head aligned.
    fn room(len: usize) -> usize {
        (size_of::<Self>() + len).next_multiple_of(size_of::<Self>())
    }
}

impl Ring {
    fn counter(&self, place: usize) -> &AtomicU64 {
        // SAFETY: it lies within the map and is aligned, and both processes use it only as an atomic.
        unsafe { AtomicU64::from_ptr(self.map.as_mut_ptr().add(self.start + BYTES + place).cast()) }
    }

    /// The head at a position in the stream of bytes, which must be a multiple of its size.
    fn head(&self, at: usize) -> *mut Head {
        self.map.as_mut_ptr().wrapping_add(self.start + at % BYTES).cast()
    }
}

pub struct Writer {
    ring: Ring,
    at: usize,
    /// How far it may write, by what it last saw of the reader.
    limit: usize,
}

impl Writer {
    pub fn new(ring: Ring) -> Self {
        Self { ring, at: 0, limit: BYTES }
    }

    /// Sends a datagram from or to the party at `ip`, `now`. Says whether there was room.
    pub fn push(&mut self, now: Duration, ip: Ipv4Addr, datagram: &[u8]) -> bool {
        let room = Head::room(datagram.len());
        let start = if self.at % BYTES + room > BYTES { self.at.next_multiple_of(BYTES) } else { self.at };
        if start + room > self.limit {
            self.limit = self.ring.counter(READ).load(Acquire) as usize + BYTES;
        }
        if start + room > self.limit || room > BYTES {
            self.ring.counter(DROPPED).fetch_add(1, Relaxed);
            return false;
        }
        let head = Head {
            due_us: (now + LAST_MILE).as_micros() as u64,
            ip: ip.to_bits(),
            len: datagram.len() as u32,
        };
        // SAFETY: all from `at` to `limit` is the writer's own, and the datagram ends before the ring does.
        unsafe {
            self.ring.head(self.at).write(Head { len: Head::SKIP, ..head });
            self.ring.head(start).write(head);
            self.ring
                .head(start)
                .add(1)
                .cast::<u8>()
                .copy_from_nonoverlapping(datagram.as_ptr(), datagram.len());
        }
        self.at = start + room;
        self.ring.counter(WRITTEN).store(self.at as u64, Release);
        true
    }
}

pub struct Reader {
    ring: Ring,
    at: usize,
}

impl Reader {
    pub fn new(ring: Ring) -> Self {
        Self { ring, at: 0 }
    }

    /// Gives `take` one batch of what has arrived by `now`, each with its time. Says whether more may be waiting.
    pub fn read(&mut self, now: Duration, mut take: impl FnMut(Duration, Ipv4Addr, &mut [u8])) -> bool {
        let (mut end, mut count) = (self.at, 0);
        for (at, Head { due_us, ip, len }) in self.batch(now) {
            // SAFETY: it has been written, ends before the ring does, and is the reader's own until it moves its counter.
            let datagram =
                unsafe { std::slice::from_raw_parts_mut(self.ring.head(at).add(1).cast(), len as usize) };
            take(Duration::from_micros(due_us), Ipv4Addr::from_bits(ip), datagram);
            (end, count) = (at + Head::room(len as usize), count + 1);
        }
        self.at = end;
        self.ring.counter(READ).store(end as u64, Release);
        count == BATCH
    }

    /// The parties of the batch that would be read next.
    pub fn peek(&self, now: Duration) -> impl Iterator<Item = Ipv4Addr> {
        self.batch(now).map(|(_, head)| Ipv4Addr::from_bits(head.ip))
    }

    /// The heads of that batch, with their positions.
    fn batch(&self, now: Duration) -> impl Iterator<Item = (usize, Head)> {
        let (mut at, end) = (self.at, self.ring.counter(WRITTEN).load(Acquire) as usize);
        // SAFETY: all from the reader's position to `end` has been written.
        let head_at = move |at| (at < end).then(|| unsafe { self.ring.head(at).read() });
        let next = move || {
            if head_at(at)?.len == Head::SKIP {
                at = at.next_multiple_of(BYTES);
            }
            let head = head_at(at).filter(|head| Duration::from_micros(head.due_us) <= now)?;
            let room = Head::room(head.len as usize);
            assert!(at % BYTES + room <= BYTES, "a ring is damaged");
            at += room;
            Some((at - room, head))
        };
        std::iter::from_fn(next).take(BATCH)
    }

    /// How many datagrams have found no room.
    pub fn dropped(&self) -> u64 {
        self.ring.counter(DROPPED).load(Relaxed)
    }
}

/// A lane's ends of its rings, each with its thread's number, and of its timesheet.
struct LaneEnd(Vec<(u8, Reader, Writer)>, Option<Clerk>);

impl daemon::LastMiles for LaneEnd {
    fn receive(&mut self, take: &mut dyn FnMut(Duration, SocketAddr, &[u8])) -> bool {
        let (now, mut has_more) = (net::since_boot(), false);
        for (_, up, _) in &mut self.0 {
            has_more |= up.read(now, |arrived, ip, datagram| take(arrived, (ip, PORT).into(), datagram));
        }
        has_more
    }

    fn reaches(&self, to: SocketAddr) -> bool {
        matches!(to, SocketAddr::V4(to) if to.ip().octets()[0] == NETWORK)
    }

    fn send(&mut self, datagrams: &mut dyn Iterator<Item = Outgoing<'_>>) -> usize {
        let (mut now, mut refused) = (Duration::ZERO, 0);
        for (nth, Outgoing { to, bytes, expires, .. }) in datagrams.enumerate() {
            let SocketAddr::V4(to) = to else { unreachable!("it reaches only IPv4") };
            if nth % BATCH == 0 {
                now = net::since_boot();
            }
            let ring = self.0.iter_mut().find(|it| it.0 == party_at(*to.ip()).0);
            let is_sent =
                expires.is_none_or(|at| now < at) && ring.is_some_and(|it| it.2.push(now, *to.ip(), bytes));
            refused += usize::from(!is_sent);
        }
        refused
    }

    fn overflows(&self) -> u64 {
        self.0.iter().map(|(_, up, _)| up.dropped()).sum()
    }

    fn end_turn(&mut self, spent: &daemon::Spent, pulse: &dyn Fn() -> relay::Pulse) {
        self.1.as_mut().and_then(|clerk| clerk.note(spent, pulse));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ends() -> (Writer, Reader) {
        let rings = Rings::create(1, 1).unwrap();
        let other =
            Rings::map(File::options().read(true).write(true).open(rings.path()).unwrap(), 1).unwrap();
        let up = |rings: &Rings| rings.pairs(1).next().unwrap().up;
        (Writer::new(up(&rings)), Reader::new(up(&other)))
    }

    #[test]
    fn datagrams_come_whole_in_order_and_not_before_their_time_however_often_the_ring_wraps() {
        let ((mut writer, mut reader), mut next) = (ends(), 0);
        let datagram = |nth: u32| vec![nth as u8; nth as usize % 1_400];
        for nth in 0..40_000 {
            let now = Duration::from_millis(nth.into());
            assert!(writer.push(now, nth.into(), &datagram(nth)));
            reader.read(now, |arrived, ip, bytes| {
                assert_eq!((arrived, ip, bytes.to_vec()), (now, next.into(), datagram(next)));
                next += 1;
            });
        }
        assert_eq!(next, 40_000 - 10);
    }

    #[test]
    fn a_full_ring_drops_and_counts_what_comes_and_spoils_nothing() {
        let ((mut writer, mut reader), mut read) = (ends(), Vec::new());
        let mut push = |nth: u32| writer.push(Duration::ZERO, nth.into(), &[nth as u8; 1_000]);
        let fitted = (0..5_000).filter(|&nth| push(nth)).count();
        while reader.read(LAST_MILE, |_, ip, it| read.push((ip.to_bits(), it == [ip.to_bits() as u8; 1_000])))
        {
        }
        assert_eq!((fitted, reader.dropped()), (4_096, 904));
        assert!(read.into_iter().eq((0..4_096).map(|nth| (nth, true))) && push(0));
    }
}
