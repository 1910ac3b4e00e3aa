//! Reads a busy socket in large pieces. By itself, rustls makes a system call for every 4 KiB.
//! It also joins the small writes with which a dialler opens a connection.

use std::{
    io,
    pin::{Pin, pin},
    task::{Context, Poll, ready},
};

use bytes::{Buf, BytesMut};
use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf},
    net::TcpStream,
};

use super::notices::NoticeReader;

const BUFFER_BYTES: usize = 64 << 10;
/// A shorter read only completes a TLS record, so filling it is no sign that data is streaming in.
const MIN_STREAMING_READ_BYTES: usize = 1024;

/// Unlike Tokio's `BufReader`, it has a buffer only while data streams in. Most connections are idle.
pub(super) struct Buffered {
    /// It is `None` only after a move to another runtime has failed.
    socket: Option<TcpStream>,
    unread: BytesMut,
    is_streaming: bool,
    /// Set while a dialled node has yet to answer the handshake.
    notices: Option<NoticeReader>,
    opening: Opening,
}

/// A dialler writes the end of its handshake, its hello and its first request before it waits for an answer.
/// The kernel is told to send those as one packet, which wakes the other end once and not three times.
#[derive(Clone, Copy, PartialEq)]
enum Opening {
    /// The dialled node has answered, and nothing has been written since.
    Answered,
    /// Writes are held until the next read, or for the 200 ms that the kernel allows.
    Corked,
    /// It is too early or too late, or this side has not dialled.
    Other,
}

impl Buffered {
    pub fn new(socket: TcpStream) -> Self {
        let (socket, unread) = (Some(socket), BytesMut::new());
        Self { socket, unread, is_streaming: false, notices: None, opening: Opening::Other }
    }

    pub fn with_notices(self, reader: NoticeReader) -> Self {
        Self { notices: Some(reader), ..self }
    }

    pub fn socket(&mut self) -> &mut TcpStream {
        self.socket.as_mut().expect("a connection that could not be moved is dropped")
    }

    fn socket_for_write(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if self.opening == Opening::Answered {
            self.opening = Opening::Corked;
            SockRef::from(&*self.socket()).set_tcp_cork(true)?;
        }
        Ok(Pin::new(self.socket()))
    }

    /// Has the current runtime watch the socket, in place of the one that accepted it. Otherwise a
    /// storm of handshakes would still delay its wake-ups. It keeps its descriptor.
    pub fn move_to_this_runtime(&mut self) -> io::Result<()> {
        let socket = self.socket.take().ok_or(io::ErrorKind::NotConnected)?;
        self.socket = Some(TcpStream::from_std(socket.into_std()?)?);
        Ok(())
    }
}

impl AsyncRead for Buffered {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, to: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { socket, unread, is_streaming, notices, opening } = self.get_mut();
        let socket = socket.as_mut().ok_or(io::ErrorKind::NotConnected)?;
        if let Some(reader) = notices {
            ready!(reader.poll_skip(socket, cx))?;
            (*notices, *opening) = (None, Opening::Answered);
        } else if *opening == Opening::Corked {
            *opening = Opening::Other;
            SockRef::from(&*socket).set_tcp_cork(false)?;
        }
        if unread.is_empty() && !*is_streaming {
            let wanted_bytes = to.remaining();
            ready!(Pin::new(socket).poll_read(cx, to))?;
            *is_streaming = wanted_bytes >= MIN_STREAMING_READ_BYTES && to.remaining() == 0;
            return Poll::Ready(Ok(()));
        }
        if unread.is_empty() {
            unread.reserve(BUFFER_BYTES);
            if pin!(socket.read_buf(unread)).poll(cx)?.is_pending() {
                (*unread, *is_streaming) = (BytesMut::new(), false);
                return Poll::Pending;
            }
        }
        let len_bytes = unread.len().min(to.remaining());
        to.put_slice(&unread[..len_bytes]);
        unread.advance(len_bytes);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Buffered {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.get_mut().socket_for_write()?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.get_mut().socket_for_write()?.poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.as_ref().is_some_and(TcpStream::is_write_vectored)
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(self.get_mut().socket()).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(self.get_mut().socket()).poll_shutdown(cx)
    }
}
