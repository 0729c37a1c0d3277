//! A stream whose first bytes have been read, and are to be read again.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// Tokio's `chain` only reads. To split a stream for that, and join it again, would put two more pointers and a lock in the
/// way of every frame.
pub(super) struct Rewound<S> {
    head: Vec<u8>,
    stream: S,
}

impl<S> Rewound<S> {
    pub fn new(head: &[u8], stream: S) -> Self {
        Self { head: head.into(), stream }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Rewound<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.head.is_empty() {
            return Pin::new(&mut self.stream).poll_read(cx, into);
        }
        let length = self.head.len().min(into.remaining());
        into.put_slice(self.head.drain(..length).as_slice());
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Rewound<S> {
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

#[tokio::test]
async fn the_head_comes_first_however_little_is_read_at_once() {
    use tokio::io::AsyncReadExt;
    let (mut stream, mut start, mut rest) = (Rewound::new(b"head", &b" and tail"[..]), [0; 3], String::new());
    stream.read_exact(&mut start).await.unwrap();
    stream.read_to_string(&mut rest).await.unwrap();
    assert_eq!((&start, rest.as_str()), (b"hea", "d and tail"));
}
