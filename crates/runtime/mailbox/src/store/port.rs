//! A gate's TCP port. Whoever connects gets a report, as one line of JSON, and may then request the log.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::connection::{Connection, read_line, write_line};
use super::copy::Lender;
use super::report::Report;
use super::revocation::Revoked;
use crate::tls::{GateTls, serial_of};

/// Timeout for a report: three RTTs, which TLS needs, on a link that has been rerouted over a long path.
const SLOWEST_REPORT: Duration = Duration::from_secs(3);
/// How long to wait for a request for the log: one RTT and one lost packet. It is below [`SLOWEST_REPORT`], so that a
/// client that reads until the connection closes is still in time.
const SLOWEST_REQUEST: Duration = Duration::from_secs(2);

/// Timeout for the answer of an etcd on this machine. One that is still loading its disk is asked again.
const SLOWEST_PAGE: Duration = Duration::from_secs(1);

/// Gives the current report to everyone who connects, and passes those who then request the log to the `lender`.
pub async fn publish(
    listener: TcpListener,
    tls: Option<(GateTls, Revoked)>,
    report: watch::Receiver<Report>,
    lender: Lender,
) {
    let (mut readers, began) = (JoinSet::new(), Instant::now());
    loop {
        while readers.try_join_next().is_some() {}
        let Ok((stream, _)) = listener.accept().await else {
            // Out of descriptors. The open connections will have released theirs after this pause.
            sleep(SLOWEST_REPORT).await;
            continue;
        };
        let report = Report { uptime_ms: began.elapsed().as_millis() as u64, ..report.borrow().clone() };
        let (tls, lender) = (tls.clone(), lender.clone());
        readers.spawn(async move {
            let mut reader = timeout(SLOWEST_REPORT, greet(stream, tls, &report)).await??;
            match timeout(SLOWEST_REQUEST, read_line(&mut reader)).await {
                Ok(landmark) => lender.lend(reader, landmark?, report.lends_all()).await,
                Err(_) => timeout(SLOWEST_REPORT, reader.shutdown()).await?,
            }
        });
    }
}

async fn greet(
    stream: TcpStream,
    tls: Option<(GateTls, Revoked)>,
    report: &Report,
) -> io::Result<Connection> {
    stream.set_nodelay(true)?;
    let mut reader = Connection::new(match tls {
        Some((tls, revoked)) => {
            let stream = tls.get().1.accept(stream).await?;
            let serial = stream.get_ref().1.peer_certificates().and_then(|chain| serial_of(chain.first()?));
            if serial.is_some_and(|it| revoked.borrow().serials.contains(&it)) {
                return Err(io::ErrorKind::PermissionDenied.into());
            }
            Box::new(stream)
        }
        None => Box::new(stream),
    });
    write_line(&mut reader, report).await?;
    Ok(reader)
}

/// Connects to the gate at `address`. Returns its report, which was true at some moment during this call, and the open
/// connection.
pub async fn ask(address: &str, tls: Option<&GateTls>) -> io::Result<(Report, Connection)> {
    let exchange = async {
        let mut gate = secure(TcpStream::connect(address).await?, address, tls).await?;
        Ok((read_line(&mut gate).await?, gate))
    };
    timeout(SLOWEST_REPORT, exchange).await?
}

/// Whether an etcd answers on the peer port at `address`, which the other nodes call `name`.
pub async fn is_etcd(address: SocketAddr, name: &str, tls: Option<&GateTls>) -> bool {
    get(address, name, tls, "/version").await.is_some()
}

/// The whole answer of such an etcd to an HTTP request for `path`, if that succeeds.
pub async fn get(address: SocketAddr, name: &str, tls: Option<&GateTls>, path: &str) -> Option<String> {
    let mut answer = Vec::new();
    let exchange = async {
        let mut etcd = secure(TcpStream::connect(address).await?, name, tls).await?;
        etcd.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await?;
        etcd.flush().await?;
        // etcd may keep the connection open for 5 s after its answer.
        while !is_whole(&answer) && etcd.read_buf(&mut answer).await? > 0 {}
        io::Result::Ok(())
    };
    // It is no failure if the connection is closed without TLS's goodbye.
    _ = timeout(SLOWEST_PAGE, exchange).await.ok()?;
    String::from_utf8(answer).ok().filter(|it| it.split(' ').nth(1) == Some("200"))
}

/// Whether an HTTP `answer` has all of the body that its header announces.
fn is_whole(answer: &[u8]) -> bool {
    let text = String::from_utf8_lossy(answer);
    let Some((header, body)) = text.split_once("\r\n\r\n") else { return false };
    let length = header.lines().find_map(|line| line.strip_prefix("Content-Length: ")?.parse().ok());
    length.is_some_and(|length: usize| body.len() >= length)
}

/// Adds `tls` to a connection with the host of this `address`.
async fn secure(stream: TcpStream, address: &str, tls: Option<&GateTls>) -> io::Result<Connection> {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
    Ok(Connection::new(match tls {
        Some(tls) => Box::new(
            tls.get().0.connect(host.to_owned().try_into().map_err(io::Error::other)?, stream).await?,
        ),
        None => Box::new(stream),
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_answer_counts_although_etcd_keeps_the_connection_open() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let parts = ["HTTP/1.0 200 OK\r\nContent-Length: 4\r\n\r\n12", "34"];
        let etcd = async {
            let (mut stream, _) = listener.accept().await.unwrap();
            for part in parts {
                stream.write_all(part.as_bytes()).await.unwrap();
                tokio::task::yield_now().await;
            }
            stream
        };
        let (answer, _open) = tokio::join!(get(listener.local_addr().unwrap(), "", None, "/version"), etcd);
        assert_eq!(answer, Some(parts.concat()));
    }
}
