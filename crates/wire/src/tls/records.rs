//! A socket with TLS over it, as a stream of plain bytes.
//!
//! Buffers are borrowed from the thread while bytes are moving. So they stay in the processor's
//! cache, and an idle connection holds none.

#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use rustls::ContentType;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::frame::MAX_CHUNK_BYTES;
use crate::tls::TlsResult;
use crate::tls::keys::{Keys, MAX_RECORD_BYTES, first_record_bytes};

/// A whole frame, after what was left of the one before.
const BUFFER_BYTES: usize = MAX_CHUNK_BYTES + 2 * MAX_RECORD_BYTES;
const MAX_WRITE_BYTES: usize = MAX_CHUNK_BYTES + MAX_RECORD_BYTES;

thread_local! {
    static SPARE_FOR_READING: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
    static SPARE_FOR_WRITING: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// What is written leaves at the next flush.
pub(crate) struct Records<S> {
    pub socket: S,
    keys: Keys,
    received: Vec<u8>,
    unopened: Range<usize>,
    /// What is left of the last record that was opened. Nothing is received until it has been read.
    unread: Range<usize>,
    /// Why nothing more will be read.
    end: Option<TlsResult<()>>,
    sealed: Vec<u8>,
    sent_bytes: usize,
    has_sealed_end: bool,
}

pub(crate) fn broken(error: rustls::Error) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

impl<S> Records<S> {
    /// `received` came behind the handshake.
    pub fn new(socket: S, keys: Keys, received: Vec<u8>) -> Self {
        Self {
            socket,
            keys,
            unopened: 0..received.len(),
            received,
            unread: 0..0,
            end: None,
            sealed: Vec::new(),
            sent_bytes: 0,
            has_sealed_end: false,
        }
    }

    pub fn seal(&mut self, kind: ContentType, content: &[u8]) -> io::Result<()> {
        if self.sealed.capacity() == 0 {
            self.sealed = SPARE_FOR_WRITING.take();
        }
        self.sealed.reserve(content.len() + MAX_RECORD_BYTES / 16);
        self.keys.seal(kind, content, &mut self.sealed).map_err(broken)
    }

    /// Returns whether a whole record had arrived.
    fn open_next(&mut self) -> TlsResult<bool> {
        let (start, unopened) = (self.unopened.start, &mut self.received[self.unopened.clone()]);
        let Some(record_bytes) = first_record_bytes(unopened)? else { return Ok(false) };
        self.unopened.start += record_bytes;
        match self.keys.open(&mut unopened[..record_bytes])? {
            Some(data) => self.unread = start + data.start..start + data.end,
            None => self.end = Some(Ok(())),
        }
        Ok(true)
    }
}

impl<S: AsyncRead + Unpin> Records<S> {
    fn poll_receive(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let kept_bytes = self.unopened.len();
        let kept = std::mem::replace(&mut self.unopened, 0..kept_bytes);
        if self.received.len() == BUFFER_BYTES {
            self.received.copy_within(kept, 0);
        } else {
            let mut buffer = SPARE_FOR_READING.take();
            buffer.resize(BUFFER_BYTES, 0);
            buffer[..kept_bytes].copy_from_slice(&self.received[kept]);
            self.received = buffer;
        }
        let mut room = ReadBuf::new(&mut self.received[kept_bytes..]);
        if Pin::new(&mut self.socket).poll_read(context, &mut room)?.is_pending() {
            let kept = self.received[..kept_bytes].to_vec();
            SPARE_FOR_READING.set(std::mem::replace(&mut self.received, kept));
            return Poll::Pending;
        }
        self.unopened.end += room.filled().len();
        Poll::Ready(match room.filled() {
            [] => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        })
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Records<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let wanted_bytes = into.remaining();
        while into.remaining() > 0 {
            let has_read = into.remaining() < wanted_bytes;
            if !self.unread.is_empty() {
                let bytes = self.unread.len().min(into.remaining());
                into.put_slice(&self.received[self.unread.start..][..bytes]);
                self.unread.start += bytes;
            } else if let Some(end) = &self.end {
                return Poll::Ready(if has_read { Ok(()) } else { end.clone().map_err(broken) });
            } else {
                match self.open_next() {
                    Ok(true) => {}
                    Ok(false) if has_read => break,
                    Ok(false) => ready!(self.poll_receive(context))?,
                    Err(error) => self.end = Some(Err(error)),
                }
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Records<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(data)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        ready!(self.as_mut().poll_flush(context))?;
        let mut taken_bytes = 0;
        for slice in slices {
            let data = &slice[..slice.len().min(MAX_WRITE_BYTES - taken_bytes)];
            self.seal(ContentType::ApplicationData, data)?;
            taken_bytes += data.len();
        }
        Poll::Ready(Ok(taken_bytes))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let Self { socket, sealed, sent_bytes, .. } = &mut *self;
        while *sent_bytes < sealed.len() {
            match ready!(Pin::new(&mut *socket).poll_write(context, &sealed[*sent_bytes..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                bytes => *sent_bytes += bytes,
            }
        }
        if std::mem::take(sent_bytes) > 0 {
            sealed.clear();
            SPARE_FOR_WRITING.set(std::mem::take(sealed));
        }
        Pin::new(socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let Self { keys, sealed, has_sealed_end, .. } = &mut *self;
        if !std::mem::replace(has_sealed_end, true) {
            keys.seal_end(sealed).map_err(broken)?;
        }
        ready!(self.as_mut().poll_flush(context))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
