//! A connection between two store nodes, which carries one JSON value a line.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufStream};

/// Longest accepted line: ten times the longest report.
const LONGEST_LINE: u64 = 8_192;

/// A connection between two gates, with or without TLS.
pub type Connection = BufStream<Box<dyn Stream>>;

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

pub async fn read_line<T: DeserializeOwned>(from: &mut Connection) -> io::Result<T> {
    let mut text = Vec::new();
    from.take(LONGEST_LINE).read_until(b'\n', &mut text).await?;
    Ok(serde_json::from_slice(&text)?)
}

pub async fn write_line(to: &mut Connection, value: &impl Serialize) -> io::Result<()> {
    to.write_all((serde_json::to_string(value)? + "\n").as_bytes()).await?;
    to.flush().await
}
