//! What gates tell each other. The protocol has no commands: connect, and read one report in JSON.

use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::node::Start;
use super::wal::Log;

/// Three round trips, which is what TLS takes, on a link that has been rerouted the long way round.
const SLOWEST_REPORT: Duration = Duration::from_secs(3);
/// Ten times the longest report.
const MAX_REPORT: u64 = 8_192;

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

/// Gives the current report to everyone who connects.
pub async fn publish(listener: TcpListener, tls: Option<TlsAcceptor>, report: watch::Receiver<Report>) {
    let mut readers = JoinSet::new();
    loop {
        while readers.try_join_next().is_some() {}
        let Ok((stream, _)) = listener.accept().await else {
            // Out of descriptors: the readers in hand will have let go of theirs by then.
            sleep(SLOWEST_REPORT).await;
            continue;
        };
        let (tls, text) =
            (tls.clone(), serde_json::to_vec(&*report.borrow()).expect("a report is plain data"));
        readers.spawn(timeout(SLOWEST_REPORT, async move {
            match tls {
                Some(tls) => write(tls.accept(stream).await?, &text).await,
                None => write(stream, &text).await,
            }
        }));
    }
}

async fn write(mut stream: impl AsyncWrite + Unpin, text: &[u8]) -> io::Result<()> {
    stream.write_all(text).await?;
    stream.shutdown().await
}

/// The report of the gate at `address`. It was true at some moment during this call.
pub async fn ask(address: &str, tls: Option<&TlsConnector>) -> io::Result<Report> {
    let exchange = async {
        let stream = TcpStream::connect(address).await?;
        let Some(tls) = tls else { return read(stream).await };
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
        read(tls.connect(host.to_owned().try_into().map_err(io::Error::other)?, stream).await?).await
    };
    timeout(SLOWEST_REPORT, exchange).await?
}

async fn read(stream: impl AsyncRead + Unpin) -> io::Result<Report> {
    let mut text = Vec::new();
    stream.take(MAX_REPORT).read_to_end(&mut text).await?;
    Ok(serde_json::from_slice(&text)?)
}
