//! A gate's port. The protocol has no commands: connect, and read a report, which is a line of JSON.

use std::io;
use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::connection::{Connection, read_line, write_line};
use super::copy::Lender;
use super::report::Report;

/// Three round trips, which is what TLS takes, on a link that has been rerouted the long way round.
const SLOWEST_REPORT: Duration = Duration::from_secs(3);
/// A round trip and a lost packet. One who reads to the end must still have its report within the time above.
const SLOWEST_REQUEST: Duration = Duration::from_secs(2);

/// Gives the current report to everyone who connects, and passes those who then ask for the log to the `lender`.
pub async fn publish(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    report: watch::Receiver<Report>,
    lender: Lender,
) {
    let mut readers = JoinSet::new();
    loop {
        while readers.try_join_next().is_some() {}
        let Ok((stream, _)) = listener.accept().await else {
            // Out of descriptors: the readers in hand will have let go of theirs by then.
            sleep(SLOWEST_REPORT).await;
            continue;
        };
        let (tls, report, lender) = (tls.clone(), report.borrow().clone(), lender.clone());
        readers.spawn(async move {
            let mut reader = timeout(SLOWEST_REPORT, greet(stream, tls, &report)).await??;
            match timeout(SLOWEST_REQUEST, read_line(&mut reader)).await {
                Ok(landmark) => lender.lend(reader, landmark?).await,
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

/// The report of the gate at `address`, which was true at some moment during this call, and the way to ask for more.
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
        Ok((read_line(&mut gate).await?, gate))
    };
    timeout(SLOWEST_REPORT, exchange).await?
}
