//! HAProxy's PROXY protocol, versions 1 and 2: a header in which a proxy names its client.

use std::net::SocketAddr;

use ppp::{v1, v2};
use tokio::io::{AsyncRead, AsyncReadExt};

/// The longest header of version 1, and the fixed part of one of version 2.
const LONGEST_LINE: usize = 107;
const FIXED: usize = 16;

/// Whether a connection that begins with this `head` begins with such a header.
pub(super) fn begins(head: &[u8; 8]) -> bool {
    head.starts_with(b"PROXY ") || v2::PROTOCOL_PREFIX.starts_with(head)
}

/// Reads the header, and not a byte more. Returns the client that it names, or the `proxy` itself for a health check.
pub(super) async fn client_of(
    stream: &mut (impl AsyncRead + Unpin),
    proxy: SocketAddr,
) -> Option<SocketAddr> {
    let mut head = [0; 8];
    stream.read_exact(&mut head).await.ok().filter(|_| begins(&head))?;
    let mut header = head.to_vec();
    let client: SocketAddr = if head[0] == b'P' {
        while !header.ends_with(b"\n") && header.len() < LONGEST_LINE {
            header.push(stream.read_u8().await.ok()?);
        }
        match v1::Header::try_from(&header[..]).ok()?.addresses {
            v1::Addresses::Tcp4(it) => (it.source_address, it.source_port).into(),
            v1::Addresses::Tcp6(it) => (it.source_address, it.source_port).into(),
            v1::Addresses::Unknown => proxy,
        }
    } else {
        header.resize(FIXED, 0);
        stream.read_exact(&mut header[head.len()..]).await.ok()?;
        header.resize(FIXED + usize::from(u16::from_be_bytes(*header.last_chunk()?)), 0);
        stream.read_exact(&mut header[FIXED..]).await.ok()?;
        let header = v2::Header::try_from(&header[..]).ok()?;
        match (header.command, header.addresses) {
            (v2::Command::Proxy, v2::Addresses::IPv4(it)) => (it.source_address, it.source_port).into(),
            (v2::Command::Proxy, v2::Addresses::IPv6(it)) => (it.source_address, it.source_port).into(),
            _ => proxy,
        }
    };
    Some((client.ip().to_canonical(), client.port()).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn both_versions_name_the_client_and_leave_what_follows() {
        let binary = |rest: &[u8]| [v2::PROTOCOL_PREFIX, rest].concat();
        for (header, client) in [
            (b"PROXY TCP4 192.0.2.7 192.0.2.1 258 443\r\n".to_vec(), Some("192.0.2.7:258")),
            (b"PROXY TCP6 2001:db8::7 2001:db8::1 258 443\r\n".to_vec(), Some("[2001:db8::7]:258")),
            (binary(&[0x21, 0x11, 0, 12, 192, 0, 2, 7, 192, 0, 2, 1, 1, 2, 1, 187]), Some("192.0.2.7:258")),
            (binary(&[0x20, 0, 0, 0]), Some("127.0.0.1:1")),
            (b"GET / HTTP/1.1\r\n".to_vec(), None),
            ([&b"PROXY "[..], &[b'x'; 200]].concat(), None),
        ] {
            let mut stream = &[&header[..], b"rest"].concat()[..];
            let named = client_of(&mut stream, ([127, 0, 0, 1], 1).into()).await;
            assert_eq!(named, client.map(|it| it.parse().unwrap()));
            assert!(named.is_none() || stream == b"rest");
        }
    }
}
