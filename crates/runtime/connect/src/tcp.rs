//! Asks the kernel about the far end of a TCP connection, if that is on this host (sock_diag(7)).

use std::io;
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::os::fd::AsRawFd;

use nix::libc;
use nix::sys::socket::{AddressFamily, MsgFlags, SockFlag, SockProtocol, SockType, recv, send, socket};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const INET_DIAG_INFO: u16 = 2;
const TCP_LISTEN: u8 = 10;

/// A `nlmsghdr`, an `inet_diag_msg`, and attributes.
struct Answer([u8; 1_024]);

impl Answer {
    /// The field of `tcp_info` at this offset, if the kernel has it.
    fn info<const N: usize>(&self, offset: usize) -> Option<[u8; N]> {
        let mut rest = &self.0[88..];
        loop {
            let [len, kind] =
                [rest, rest.get(2..)?].map(|it| it.first_chunk().copied().map(u16::from_ne_bytes));
            let value = rest.get(4..len?.into())?;
            if kind == Some(INET_DIAG_INFO) {
                return value.get(offset..)?.first_chunk().copied();
            }
            rest = rest.get(4 + value.len().next_multiple_of(4)..)?;
        }
    }
}

/// A TCP connection whose reader is on this host. Only [`Self::find`] allocates.
#[derive(Clone, Copy, PartialEq)]
pub struct LocalConnection {
    writer: SocketAddr,
    reader: SocketAddr,
    /// The network device that the reader is bound to, or 0.
    device: u32,
}

impl LocalConnection {
    /// Looks for the far end of `socket` in this network namespace.
    pub fn find(socket: &TcpStream) -> Option<Self> {
        let (writer, reader) = (socket.local_addr().ok()?, socket.peer_addr().ok()?);
        let devices = nix::net::if_::if_nameindex().ok();
        let devices = [0].into_iter().chain(devices.iter().flatten().map(|it| it.index()));
        devices.map(|device| Self { writer, reader, device }).find(|it| matches!(it.unread(), Ok(Some(_))))
    }

    /// Whether the reader's socket is known to have had all that was written. Its acknowledgement may take 40 ms more.
    pub fn has_arrived(self) -> bool {
        let Self { writer, reader, device } = self;
        let counts = || {
            let (ours, theirs) = (ask(reader, writer, device).ok()??, ask(writer, reader, device).ok()??);
            // `tcpi_notsent_bytes` and `tcpi_bytes_retrans`, then `tcpi_bytes_sent` and `tcpi_bytes_received`.
            let is_plain = ours.info(144)? == [0; 4] && ours.info(208)? == [0; 8];
            Some(is_plain && ours.info::<8>(200)? == theirs.info(128)?)
        };
        counts() == Some(true)
    }

    /// How many bytes that socket has had, and not read. TCP acknowledges them all the same. It is absent if the socket has gone.
    pub fn unread(self) -> io::Result<Option<u32>> {
        let answer = ask(self.writer, self.reader, self.device)?;
        Ok(answer.map(|Answer(it)| u32::from_ne_bytes([it[72], it[73], it[74], it[75]])))
    }
}

/// Asks about the socket at `reader`.
fn ask(writer: SocketAddr, reader: SocketAddr, device: u32) -> io::Result<Option<Answer>> {
    // A `nlmsghdr`, and an `inet_diag_req_v2` for any state and any cookie.
    let mut request = [0; 72];
    let mut put = |at: usize, bytes: &[u8]| request[at..at + bytes.len()].copy_from_slice(bytes);
    put(0, &72_u32.to_ne_bytes());
    put(4, &SOCK_DIAG_BY_FAMILY.to_ne_bytes());
    put(6, &(libc::NLM_F_REQUEST as u16).to_ne_bytes());
    let family = if reader.ip().to_canonical().is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
    put(16, &[family as u8, libc::IPPROTO_TCP as u8, 1 << (INET_DIAG_INFO - 1)]);
    put(20, &[0xff; 4]);
    put(64, &[0xff; 8]);
    for (end, port, address) in [(reader, 24, 28), (writer, 26, 44)] {
        put(port, &end.port().to_be_bytes());
        match end.ip().to_canonical() {
            IpAddr::V4(ip) => put(address, &ip.octets()),
            IpAddr::V6(ip) => put(address, &ip.octets()),
        }
    }
    put(60, &device.to_ne_bytes());
    let kernel = socket(
        AddressFamily::Netlink,
        SockType::Datagram,
        SockFlag::SOCK_CLOEXEC,
        SockProtocol::NetlinkSockDiag,
    )?;
    send(kernel.as_raw_fd(), &request, MsgFlags::empty())?;
    // The kernel has written it by now.
    let mut answer = [0; 1_024];
    recv(kernel.as_raw_fd(), &mut answer, MsgFlags::MSG_DONTWAIT)?;
    if answer[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes() {
        return Ok((answer[17] != TCP_LISTEN).then_some(Answer(answer)));
    }
    match -i32::from_ne_bytes([answer[16], answer[17], answer[18], answer[19]]) {
        libc::ENOENT => Ok(None),
        error => Err(io::Error::from_raw_os_error(error)),
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn it_finds_what_a_reader_has_left_and_takes_no_listener_for_one() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let there = listener.local_addr().unwrap();
        let (mut writer, (mut reader, here)) =
            (TcpStream::connect(there).unwrap(), listener.accept().unwrap());
        writer.write_all(b"four").unwrap();
        reader.read_exact(&mut [0]).unwrap();
        let connection = LocalConnection::find(&writer).unwrap();
        assert_eq!((connection.unread().unwrap(), connection.has_arrived()), (Some(3), true));
        let from_afar = LocalConnection { writer: ([192, 0, 2, 1], here.port()).into(), ..connection };
        assert_eq!(from_afar.unread().unwrap(), None);
        writer.set_nonblocking(true).unwrap();
        while writer.write(&[0; 65_536]).is_ok() {}
        assert!(!connection.has_arrived());
    }
}
