//! Limits the bytes that are read from a page, below its WebSocket. Frames need not add up to any message.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep};
use wire::Bucket;

use super::socket::{BURST, RATE};
use crate::node::Node;
use crate::tcp::Stream;

/// A stream that is read at no more than [`RATE`], after a [`BURST`].
pub(super) struct Paced {
    stream: Box<dyn Stream>,
    node: Arc<Node>,
    bucket: Bucket,
    pause: Option<Pin<Box<Sleep>>>,
}

impl Paced {
    pub fn new(stream: Box<dyn Stream>, node: Arc<Node>) -> Self {
        Self { stream, node, bucket: Bucket::default(), pause: None }
    }
}

impl AsyncRead for Paced {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        if let Some(pause) = &mut self.pause {
            ready!(pause.as_mut().poll(cx));
            self.pause = None;
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        let now = self.node.services.clock.now();
        self.bucket.charge(now, buffer.filled().len() - before, RATE, BURST * 2);
        let debt = self.bucket.debt(now);
        self.pause = (debt > BURST).then(|| Box::pin(sleep((debt - BURST).into())));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Paced {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
