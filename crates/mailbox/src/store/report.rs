//! What gates tell each other. The protocol has no commands: connect, and read a report, which is a line of JSON.

use std::io;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufStream};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::copy::Lender;
use super::node::Start;
use super::wal::Log;

/// Three round trips, which is what TLS takes, on a link that has been rerouted the long way round.
const SLOWEST_REPORT: Duration = Duration::from_secs(3);
/// A round trip and a lost packet. One who reads to the end must still have its report within the time above.
const SLOWEST_REQUEST: Duration = Duration::from_secs(2);
/// Ten times the longest report.
const LONGEST_LINE: u64 = 8_192;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub cell: String,
    /// The node's place in the cell.
    pub place: usize,
    /// Whether it has a witness file.
    pub witness: bool,
    /// Whether it set out to trade its seat for a learner's, and has not served since. Only a hint.
    pub rejoining: bool,
    /// Whether its disk has a log that it could not read, and so says nothing of in `phase`.
    #[serde(default)]
    pub unreadable: bool,
    /// Whether it has left the gate, and is fetching what its log lacks before it starts etcd.
    #[serde(default)]
    pub copying: bool,
    pub phase: Phase,
    pub standing: Standing,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Phase {
    /// etcd may be running.
    Inside { invitation: Option<Invitation> },
    /// etcd is dead, and its disk holds `log`. `visit` is drawn afresh each time the node comes here.
    Waiting { visit: u64, log: Option<Log> },
}

/// The host's word that one waiting node may start beside it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Invitation {
    /// The guest's visit. It is no good for a later one, whose disk may be another.
    pub visit: u64,
    pub start: Start,
}

/// How a store is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// It is a voter, and knows a leader.
    pub serving: bool,
    /// It is the leader.
    pub leader: bool,
    /// The size of its database file.
    pub bytes: u64,
    /// How much of that is in use.
    pub used_bytes: u64,
}

impl Report {
    /// Its visit, if it is waiting.
    pub fn visit(&self) -> Option<u64> {
        match self.phase {
            Phase::Waiting { visit, .. } => Some(visit),
            Phase::Inside { .. } => None,
        }
    }

    pub fn log(&self) -> Option<&Log> {
        match &self.phase {
            Phase::Waiting { log, .. } => log.as_ref(),
            Phase::Inside { .. } => None,
        }
    }

    /// How it invites `visit` to start, if it does.
    pub fn invites(&self, visit: u64) -> Option<Start> {
        match self.phase {
            Phase::Inside { invitation: Some(invitation) } if invitation.visit == visit => {
                Some(invitation.start)
            }
            _ => None,
        }
    }
}

/// Between two gates, with or without TLS.
pub type Connection = BufStream<Box<dyn Stream>>;

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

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

pub async fn write_line(to: &mut Connection, value: &impl Serialize) -> io::Result<()> {
    to.write_all((serde_json::to_string(value)? + "\n").as_bytes()).await?;
    to.flush().await
}

pub async fn read_line<T: DeserializeOwned>(from: &mut Connection) -> io::Result<T> {
    let mut text = Vec::new();
    from.take(LONGEST_LINE).read_until(b'\n', &mut text).await?;
    Ok(serde_json::from_slice(&text)?)
}
