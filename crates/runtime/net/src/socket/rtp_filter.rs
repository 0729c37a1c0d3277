//! A socket filter (classic BPF) that drops the RTP of some clients before it is queued. It needs no privilege.
//!
//! Reading a datagram only to drop it costs a fifth to a third of carrying it, which an overloaded lane can't afford.
//! STUN, DTLS and RTCP always pass, and so does one RTP packet in eight. The client then still shows that it is there.

use std::net::{IpAddr, SocketAddr, UdpSocket};

use libc::{
    BPF_A, BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_H, BPF_IMM, BPF_IND, BPF_JA, BPF_JEQ, BPF_JGE, BPF_JGT,
    BPF_JMP, BPF_JSET, BPF_LD, BPF_LDX, BPF_LEN, BPF_LSH, BPF_MEM, BPF_OR, BPF_RET, BPF_RSH, BPF_ST, BPF_STX,
    BPF_SUB, BPF_W, BPF_X, BPF_XOR,
};
use socket2::{SockFilter, SockRef};

use super::memory_info;

/// A client whose RTP is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RtpSource {
    /// Its short packets pass. If the clients are too many, these are left out first.
    pub only_long: bool,
    /// Where it sends from.
    pub address: SocketAddr,
    /// The number of its TURN channel, if its RTP comes in one.
    pub channel: Option<u16>,
}

/// Its [`words`], and whether its short packets pass.
type Client = (Vec<u32>, bool);

/// The word of memory that holds the verdict for such a client. Those before it are for its words.
const VERDICT: u32 = 4;

/// The kernel takes 4,096 instructions. This many are left for the clients: 1,180 of IPv4, or 420 of IPv6.
const MOST_INSTRUCTIONS: usize = 4_000;

/// So many clients are compared in turn, at the end of a binary search. A conditional jump reaches only 255 instructions.
const LEAF: usize = 16;

/// A filter sees a datagram from its UDP header on.
const PAYLOAD: u32 = 8;

/// The lengths that are looked at. The least has the headers of a channel and of RTP, since a load beyond the end would drop
/// the datagram. A longer one than the most is a run (GRO), which may end with a check.
const LENGTHS: (u32, u32) = (PAYLOAD + 4 + 12, 1_500);

const DROP: SockFilter = op(BPF_RET, 0);
const ACCEPT: SockFilter = op(BPF_RET, u32::MAX);

/// The kernel counts a filter's drops with a socket's overflows. This tells them apart.
#[derive(Debug, Default)]
pub(super) struct RtpFilter {
    /// Sorted. There are none while no filter is attached.
    sources: Vec<RtpSource>,
    /// The kernel's count when it was last read. It wraps.
    drops: u32,
    overflows: u64,
    filtered: u64,
}

impl RtpFilter {
    /// The datagrams that have overflowed, and those that were filtered. While there is a filter, drops are taken for its
    /// own unless the buffer is over half full.
    pub fn count(&mut self, socket: &UdpSocket) -> (u64, u64) {
        let info = memory_info(socket);
        let [drops, queued, room] =
            [libc::SK_MEMINFO_DROPS, libc::SK_MEMINFO_RMEM_ALLOC, libc::SK_MEMINFO_RCVBUF]
                .map(|it| info[it as usize]);
        let is_filter = !self.sources.is_empty() && queued < room / 2;
        *if is_filter { &mut self.filtered } else { &mut self.overflows } +=
            u64::from(drops.wrapping_sub(std::mem::replace(&mut self.drops, drops)));
        (self.overflows, self.filtered)
    }

    pub fn set(&mut self, socket: &UdpSocket, mut sources: Vec<RtpSource>, short: usize) {
        sources.sort_unstable();
        if sources == self.sources {
            return;
        }
        // The old one would count against `net.core.optmem_max`, which before Linux 6.9 has room for only a few hundred clients.
        SockRef::from(socket).detach_filter().ok();
        self.count(socket);
        let sizes = std::iter::successors(Some(MOST_INSTRUCTIONS), |it| Some(it / 2));
        _ = sizes
            .take(if sources.is_empty() { 0 } else { 4 })
            .find(|&most| SockRef::from(socket).attach_filter(&program(&sources, short, most)).is_ok());
        self.sources = sources;
    }
}

/// What tells a client: its port and channel, and then its address. The last word is that of the address, XOR the first.
/// It is the key of the search, and the program keeps the others in its memory.
fn words(RtpSource { address, channel, .. }: RtpSource) -> Vec<u32> {
    let first = u32::from(address.port()) << 16 | u32::from(channel.unwrap_or(0));
    let mut words = match address.ip().to_canonical() {
        IpAddr::V4(ip) => vec![first, ip.to_bits()],
        IpAddr::V6(ip) => {
            [first].into_iter().chain([96, 64, 32, 0].map(|it| (ip.to_bits() >> it) as u32)).collect()
        }
    };
    words.last_mut().into_iter().for_each(|last| *last ^= first);
    words
}

/// The program for as many of the `sources` as fit in the `most` instructions.
fn program(sources: &[RtpSource], short: usize, most: usize) -> Vec<SockFilter> {
    let mut left = most * LEAF;
    let fits = |(words, _): &Client| {
        left.checked_sub((2 * words.len() - 1) * LEAF + 6).map(|it| left = it).is_some()
    };
    let mut clients: Vec<_> = sources.iter().map(|&it| (words(it), it.only_long)).take_while(fits).collect();
    clients.sort_unstable_by_key(|(words, _)| words.last().copied());
    let (ipv4, ipv6): (Vec<_>, Vec<_>) = clients.into_iter().partition(|(words, _)| words.len() == 2);
    let of_ip =
        |width, offset: i32| op(BPF_LD | width | BPF_ABS, (libc::SKF_NET_OFF + offset).cast_unsigned());
    let key = |offset| [of_ip(BPF_W, offset), op(BPF_LDX | BPF_MEM, 0), op(BPF_ALU | BPF_XOR | BPF_X, 0)];
    let of_ipv4 = key(12).into_iter().chain(search(&ipv4));
    let of_ipv6 = (1..4).flat_map(|word| [of_ip(BPF_W, 4 + 4 * word), op(BPF_ST, word.cast_unsigned())]);
    let of_ipv6 = of_ipv6.chain(key(20)).chain(search(&ipv6));
    let mut code = only_rtp(short as u32);
    code.extend([of_ip(BPF_B, 0), op(BPF_ALU | BPF_RSH, 4)]);
    code.extend(either(BPF_JEQ, 6, of_ipv6.collect(), of_ipv4.collect()));
    code
}

/// Accepts all that must pass. Otherwise it leaves a client's first word in memory, and the verdict by length.
fn only_rtp(short: u32) -> Vec<SockFilter> {
    let accept_if = |test, value| vec![jump(test, value, 0, 1), ACCEPT];
    let accept_unless = |test, value| vec![jump(test, value, 1, 0), ACCEPT];
    let bits =
        |offset, mask| vec![op(BPF_LD | BPF_B | BPF_IND, PAYLOAD + offset), op(BPF_ALU | BPF_AND, mask)];
    let code = [
        vec![op(BPF_LD | BPF_LEN, 0)],
        accept_unless(BPF_JGE, LENGTHS.0),
        accept_if(BPF_JGT, LENGTHS.1),
        // The channel goes to memory, and the length of its header to the index (RFC 8656, section 12.4).
        vec![op(BPF_LD | BPF_IMM, 0), op(BPF_ST, 0), op(BPF_LDX | BPF_IMM, 0)],
        bits(0, 0xc0),
        vec![jump(BPF_JEQ, 0x40, 0, 3)],
        vec![op(BPF_LD | BPF_H | BPF_ABS, PAYLOAD), op(BPF_ST, 0), op(BPF_LDX | BPF_IMM, 4)],
        // RTP's version (RFC 7983), RTCP's types (RFC 5761), and the sequence number.
        bits(0, 0xc0),
        accept_unless(BPF_JEQ, 0x80),
        bits(1, 0xe0),
        accept_if(BPF_JEQ, 0xc0),
        vec![op(BPF_LD | BPF_B | BPF_IND, PAYLOAD + 3)],
        accept_unless(BPF_JSET, 7),
        vec![op(BPF_LD | BPF_LEN, 0), op(BPF_ALU | BPF_SUB | BPF_X, 0), op(BPF_LDX | BPF_IMM, u32::MAX)],
        vec![jump(BPF_JGT, PAYLOAD + short, 0, 1), op(BPF_LDX | BPF_IMM, 0), op(BPF_STX, VERDICT)],
        vec![op(BPF_LD | BPF_H | BPF_ABS, 0), op(BPF_ALU | BPF_LSH, 16)],
        vec![op(BPF_LDX | BPF_MEM, 0), op(BPF_ALU | BPF_OR | BPF_X, 0), op(BPF_ST, 0)],
    ];
    code.into_iter().flatten().collect()
}

/// Drops the datagram if the accumulator has the key of one of these `clients`, and memory has its other words.
fn search(clients: &[Client]) -> Vec<SockFilter> {
    if clients.len() > LEAF {
        let (low, high) = clients.split_at(clients.len().div_ceil(LEAF) / 2 * LEAF);
        return either(BPF_JGE, high[0].0[high[0].0.len() - 1], search(high), search(low));
    }
    let end: usize = clients.iter().map(|(words, _)| 2 * words.len() - 1).sum();
    let mut code = Vec::with_capacity(end + 4);
    for (words, only_long) in clients {
        let (key, others) = words.split_last().expect("each has two or five");
        code.push(jump(BPF_JEQ, *key, 0, 2 * others.len()));
        for (place, &word) in others.iter().enumerate() {
            code.push(op(BPF_LD | BPF_MEM, place as u32));
            let to_accept = end - code.len() - 1;
            code.push(jump(
                BPF_JEQ,
                word,
                if place + 1 == others.len() { to_accept + 1 + usize::from(*only_long) } else { 0 },
                to_accept,
            ));
        }
    }
    code.extend([ACCEPT, DROP, op(BPF_LD | BPF_MEM, VERDICT), op(BPF_RET | BPF_A, 0)]);
    code
}

/// Runs `then` if the accumulator passes a `test` against this `value`. Both branches must return.
fn either(test: u32, value: u32, then: Vec<SockFilter>, otherwise: Vec<SockFilter>) -> Vec<SockFilter> {
    let skip = [jump(test, value, 1, 0), op(BPF_JMP | BPF_JA, then.len() as u32)];
    skip.into_iter().chain(then).chain(otherwise).collect()
}

const fn op(code: u32, value: u32) -> SockFilter {
    SockFilter::new(code as u16, 0, 0, value)
}

fn jump(test: u32, value: u32, if_so: usize, if_not: usize) -> SockFilter {
    SockFilter::new((BPF_JMP | test) as u16, if_so as u8, if_not as u8, value)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Inbox, Socket};

    const CHANNEL: u16 = 0x4001;

    fn rtp(sequence: u8) -> Vec<u8> {
        [&[0x80, 111, 0, sequence][..], &[9; 60]].concat()
    }

    fn in_channel(channel: u16, payload: &[u8]) -> Vec<u8> {
        [&channel.to_be_bytes()[..], &(payload.len() as u16).to_be_bytes(), payload].concat()
    }

    /// Whether a `datagram` is read. One that always passes follows it, so that nothing rests on time.
    fn passes(socket: &Socket, client: &UdpSocket, datagram: &[u8]) -> bool {
        let to = SocketAddr::new(client.local_addr().unwrap().ip(), socket.local_addr().unwrap().port());
        [datagram, b"end"].iter().for_each(|it| _ = client.send_to(it, to).unwrap());
        let (mut inbox, mut read) = (Inbox::default(), Vec::new());
        while read.last().is_none_or(|it| it != b"end") {
            socket.receive(&mut inbox);
            read.extend(inbox.datagrams().map(|(_, it)| it.to_vec()));
        }
        read.len() == 2
    }

    fn source(address: SocketAddr, channel: Option<u16>) -> RtpSource {
        RtpSource { only_long: false, address, channel }
    }

    #[test]
    fn it_can_spare_a_clients_short_packets() {
        for channel in [None, Some(CHANNEL)] {
            let (socket, client) = (listener(), UdpSocket::bind("127.0.0.1:0").unwrap());
            socket.drop_rtp_from(
                vec![RtpSource { only_long: true, ..source(client.local_addr().unwrap(), channel) }],
                700,
            );
            let passed = [700, 701].map(|length| {
                let packet = &rtp(1).repeat(20)[..length];
                passes(&socket, &client, &channel.map_or(packet.into(), |it| in_channel(it, packet)))
            });
            assert_eq!(passed, [true, false]);
        }
    }

    fn listener() -> Socket {
        Socket::bind("[::]:0".parse().unwrap()).unwrap()
    }

    #[test]
    fn it_drops_only_rtp_of_the_right_channel_and_lets_some_of_that_pass() {
        for (host, channel) in [("127.0.0.1:0", None), ("[::1]:0", None), ("127.0.0.1:0", Some(CHANNEL))] {
            let (socket, client) = (listener(), UdpSocket::bind(host).unwrap());
            let passes = |channel: Option<u16>, it: &[u8]| {
                passes(&socket, &client, &channel.map_or(it.into(), |channel| in_channel(channel, it)))
            };
            socket.drop_rtp_from(vec![source(client.local_addr().unwrap(), channel)], 700);
            assert!((0..=255).all(|sequence| passes(channel, &rtp(sequence)) == (sequence % 8 == 0)));
            for (first, second) in (0..=255).flat_map(|it| [(it, 111), (0x81, it)]) {
                let is_rtp = (128..192).contains(&first) && !(192..224).contains(&second);
                assert_eq!(passes(channel, &[&[first, second], &rtp(1)[2..]].concat()), !is_rtp);
            }
            assert!((1..12).all(|length| passes(channel, &rtp(1)[..length])));
            assert!(passes(channel, &rtp(1).repeat(30)) && passes(Some(CHANNEL + 1), &rtp(1)));
            assert_eq!(passes(None, &rtp(1)), channel.is_some());
            socket.drop_rtp_from(Vec::new(), 700);
            assert!(passes(channel, &rtp(1)));
            assert_eq!(
                (socket.overflows(), socket.filtered()),
                (0, 224 + 64 + 224 + u64::from(channel.is_none()))
            );
        }
    }

    #[test]
    fn it_drops_nothing_of_a_client_that_is_not_named_however_many_are() {
        let hosts =
            (0..300).map(|it| if it % 5 == 0 { "[::1]:0".into() } else { format!("127.0.{}.1:0", it % 7) });
        let clients: Vec<_> = hosts.map(|it: String| UdpSocket::bind(it).unwrap()).collect();
        let (socket, address) = (listener(), |nth: usize| clients[nth].local_addr().unwrap());
        // The others are named in all but one word of their address, or by another address that has their key.
        let name = |nth: usize| match address(nth) {
            it if nth.is_multiple_of(2) => it,
            SocketAddr::V4(it) => {
                (std::net::Ipv4Addr::from_bits(it.ip().to_bits() ^ 1 << 23), it.port() ^ 128).into()
            }
            SocketAddr::V6(it) => (std::net::Ipv6Addr::from_bits(1 | 2 << (nth % 4 * 32)), it.port()).into(),
        };
        let named = || (0..clients.len()).map(|nth| source(name(nth), None));
        socket.drop_rtp_from(named().collect(), 700);
        assert!(clients.iter().enumerate().all(|(nth, it)| passes(&socket, it, &rtp(1)) == (nth % 2 == 1)));
        let crowd = (1..5_000).map(|port| source(SocketAddr::from(([192, 0, 2, 1], port)), None));
        socket.drop_rtp_from(named().chain(crowd).collect(), 700);
        assert!(clients.iter().skip(1).step_by(2).all(|it| passes(&socket, it, &rtp(1))));
        assert!(!passes(&socket, &clients[14], &rtp(1)), "as many as fit are dropped");
    }

    #[test]
    fn an_overflow_is_counted_beside_it() {
        let (socket, client) = (listener().send_only().unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
        socket.drop_rtp_from(vec![source(client.local_addr().unwrap(), None)], 700);
        let to = ("127.0.0.1", socket.local_addr().unwrap().port());
        (0..100).for_each(|_| _ = client.send_to(&rtp(0), to).unwrap());
        assert!(socket.overflows() > 50 && socket.filtered() == 0);
    }
}
