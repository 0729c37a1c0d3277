//! A gate's TCP port. Whoever connects gets a report, as one line of JSON, and may then request the log.

use std::io;
use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::connection::{Connection, read_line, write_line};
use super::copy::Lender;
use super::report::Report;

/// Timeout for a report: three RTTs, which TLS needs, on a link that has been rerouted over a long path.
const SLOWEST_REPORT: Duration = Duration::from_secs(3);
/// How long to wait for a request for the log: one RTT and one lost packet. It is below [`SLOWEST_REPORT`], so that a
/// client that reads until the connection closes is still in time.
const SLOWEST_REQUEST: Duration = Duration::from_secs(2);

/// Gives the current report to everyone who connects, and passes those who then request the log to the `lender`.
pub async fn publish(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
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
        let report = Report {
            uptime_ms: Some(began.elapsed().as_millis() as u64),
            ..report.borrow().clone().told_at(Instant::now())
        };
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

async fn greet(stream: TcpStream, tls: Option<TlsAcceptor>, report: &Report) -> io::Result<Connection> {
    stream.set_nodelay(true)?;
    let mut reader = Connection::new(match tls {
        Some(tls) => Box::new(tls.accept(stream).await?),
        None => Box::new(stream),
    });
    write_line(&mut reader, report).await?;
    Ok(reader)
}

/// Connects to the gate at `address`. Returns its report, which was true at some moment during this call, and the open
/// connection.
pub async fn ask(address: &str, tls: Option<&TlsConnector>) -> io::Result<(Report, Connection)> {
    let exchange = async {
        let stream = TcpStream::connect(address).await?;
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
        let mut gate = Connection::new(match tls {
            Some(tls) => {
                Box::new(tls.connect(host.to_owned().try_into().map_err(io::Error::other)?, stream).await?)
            }
            None => Box::new(stream),
        });
        Ok((read_line::<Report>(&mut gate).await?.without_disguise(), gate))
    };
    timeout(SLOWEST_REPORT, exchange).await?
}
