//! Frames over a link between two gateways.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use borsh::BorshDeserialize;
use bytes::{Buf, BytesMut};
use quorate_protocol::wire::{MAX_FRAME, read_frame_or};
use tokio::io::AsyncWrite;
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;
use tokio_util::io::poll_read_buf;

const READ_BYTES: usize = 16 << 10;

pub(super) trait Message: BorshDeserialize {
    /// What stands for a frame's body that does not decode. With none, the link ends.
    fn stand_in(_body: &[u8]) -> Option<Self> {
        None
    }
}

pub(super) struct Pipe {
    socket: TlsStream<TcpStream>,
    input: BytesMut,
    /// Frames that have yet to be sent.
    pub(super) output: Vec<u8>,
}

impl Pipe {
    pub(super) fn new(socket: impl Into<TlsStream<TcpStream>>) -> Self {
        Self { socket: socket.into(), input: BytesMut::new(), output: Vec::new() }
    }

    /// Passes on each message that has come. The end of the link is an error.
    pub(super) fn receive<T: Message>(
        &mut self,
        cx: &mut Context,
        mut each: impl FnMut(T),
    ) -> io::Result<()> {
        loop {
            self.input.reserve(READ_BYTES);
            match poll_read_buf(Pin::new(&mut self.socket), cx, &mut self.input)? {
                Poll::Ready(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Poll::Ready(_) => {}
                Poll::Pending => return Ok(()),
            }
            while let Some((message, length)) =
                read_frame_or(&self.input, MAX_FRAME, T::stand_in).map_err(io::Error::other)?
            {
                self.input.advance(length);
                each(message);
            }
        }
    }

    /// Writes what the socket takes.
    pub(super) fn send(&mut self, cx: &mut Context) -> io::Result<()> {
        let mut sent = 0;
        while sent < self.output.len()
            && let Poll::Ready(taken @ 1..) =
                Pin::new(&mut self.socket).poll_write(cx, &self.output[sent..])?
        {
            sent += taken;
        }
        self.output.drain(..sent);
        _ = Pin::new(&mut self.socket).poll_flush(cx)?;
        Ok(())
    }
}
