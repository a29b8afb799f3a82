//! Frames over TLS over one non-blocking socket.

use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::net::Shutdown;

use borsh::{BorshDeserialize, BorshSerialize};
use mio::net::TcpStream;
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::wire::{self, FrameError, VERSION};
use rustls::AlertDescription;

use crate::{Traffic, tls};

/// The most that one connection reads in one turn.
const READ_BUDGET: usize = 256 << 10;
const SPARE_BUFFERS: usize = 64;
const SPARE_CAPACITY: usize = 256 << 10;
pub(crate) const RECORD: usize = 16 << 10;
/// A TLS 1.3 record's header, content type and tag.
const RECORD_OVERHEAD: usize = 22;
/// Room is made for the rest of a frame, but for at most this many times what has come of it.
const MAX_RESERVE: usize = 16;
/// The most that a peer may send to finish a handshake. Each side's takes under 600 bytes, but
/// rustls would keep 64 KiB of an unfinished one.
const MAX_HANDSHAKE: usize = 4 << 10;
/// The most that it may send afterwards without finishing a record of plaintext.
const MAX_UNDECRYPTED: usize = RECORD + (1 << 10);
/// About what rustls keeps for a handshake, with its buffer for input.
const HANDSHAKE_STATE: usize = 8 << 10;

/// Why a connection ended.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("TLS failed: {0}")]
    Tls(rustls::Error),
    #[error("the server's key is not the one in the map")]
    WrongKey,
    #[error("it runs another release, whose wire version is not {VERSION}")]
    OtherVersion,
    #[error("a TLS message was too long")]
    LongMessage,
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error("the peer closed the connection")]
    Closed,
    #[error("timed out")]
    TimedOut,
    #[error("the connection fell silent, and a new one works")]
    Silent,
    #[error("too many bytes were waiting in the connection's buffers")]
    Backlog,
    #[error("too many connections")]
    Crowded,
    #[error("the map gave the server a new address")]
    Moved,
}

impl From<rustls::Error> for Failure {
    fn from(error: rustls::Error) -> Self {
        match error {
            rustls::Error::NoApplicationProtocol
            | rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol) => {
                Self::OtherVersion
            }
            _ if tls::is_wrong_key(&error) => Self::WrongKey,
            _ => Self::Tls(error),
        }
    }
}

/// What an endpoint's streams share, so that an idle one holds no buffer of its own.
pub(crate) struct Shared {
    pub(crate) traffic: Traffic,
    ciphertext: Box<[u8]>,
    plaintext: Vec<u8>,
    spare: Vec<Vec<u8>>,
}

impl Shared {
    pub(crate) fn new() -> Self {
        let ciphertext = vec![0; READ_BUDGET].into();
        Self { traffic: Traffic::default(), ciphertext, plaintext: Vec::new(), spare: Vec::new() }
    }
}

pub(crate) struct Stream {
    socket: TcpStream,
    tls: rustls::Connection,
    /// Plaintext left over from earlier turns.
    inbox: Vec<u8>,
    /// If `inbox` may hold a whole frame, where that starts.
    undelivered: Option<usize>,
    /// Frames queued since the last flush.
    outbox: Vec<u8>,
    /// Ciphertext that waits inside `tls`.
    sealed: usize,
    /// What `tls` has been given since it last yielded plaintext or finished the handshake.
    undecrypted: usize,
    readable: bool,
    writable: bool,
    /// The socket's end is in sight, and no further event will announce it.
    hung_up: bool,
    /// Why a frame was cut short. The next flush reports it.
    broken: Option<io::Error>,
}

impl Stream {
    pub(crate) fn new(socket: TcpStream, mut tls: rustls::Connection) -> Self {
        tls.set_buffer_limit(None);
        Self {
            socket,
            tls,
            inbox: Vec::new(),
            undelivered: None,
            outbox: Vec::new(),
            sealed: 0,
            undecrypted: 0,
            readable: false,
            writable: false,
            hung_up: false,
            broken: None,
        }
    }

    pub(crate) fn note(&mut self, event: &mio::event::Event) {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.hung_up;
        self.writable |= event.is_writable() || event.is_error();
    }

    pub(crate) fn has_input(&self) -> bool {
        self.readable || self.undelivered.is_some()
    }

    /// Whether some of a frame has come, and has not been delivered.
    pub(crate) fn is_mid_frame(&self) -> bool {
        !self.inbox.is_empty() || self.undecrypted > 0
    }

    pub(crate) fn can_flush(&self) -> bool {
        self.writable && (self.tls.wants_write() || !self.outbox.is_empty())
    }

    pub(crate) fn queued(&self) -> usize {
        self.outbox.len() + self.sealed
    }

    pub(crate) fn buffered(&self) -> usize {
        let handshake = if self.tls.is_handshaking() { HANDSHAKE_STATE } else { 0 };
        self.queued() + self.inbox.capacity() + self.undecrypted + handshake
    }

    /// Advances the handshake, and returns the peer's key once it is proved.
    pub(crate) fn handshake(&mut self, shared: &mut Shared) -> Result<Option<PublicKey>, Failure> {
        shared.plaintext.clear();
        self.decrypt(shared)?;
        self.inbox.extend_from_slice(&shared.plaintext);
        self.undelivered = (!self.inbox.is_empty()).then_some(0);
        if self.tls.is_handshaking() {
            return Ok(None);
        }
        tls::check_version(&self.tls)?;
        Ok(Some(tls::peer_key(&self.tls)?))
    }

    /// Delivers up to `budget` frames of at most `limit` bytes, and says how many. It reads the
    /// socket at most once, and only if no frame is left over. See [`wire::read_frame_or`] for `stand_in`.
    pub(crate) fn receive<T: BorshDeserialize>(
        &mut self,
        shared: &mut Shared,
        budget: usize,
        limit: usize,
        stand_in: fn(&[u8]) -> Option<T>,
        mut deliver: impl FnMut(T),
    ) -> Result<usize, Failure> {
        shared.plaintext.clear();
        let fresh = self.inbox.is_empty();
        let read = if self.undelivered.is_some() { Ok(()) } else { self.decrypt(shared) };
        let start = self.undelivered.unwrap_or(0);
        let mut rest = if fresh { &shared.plaintext[..] } else { &self.inbox[start..] };
        let mut frames = 0;
        while frames < budget
            && let Some((message, length)) = wire::read_frame_or(rest, limit, stand_in)?
        {
            deliver(message);
            rest = &rest[length..];
            frames += 1;
        }
        let has_more = frames == budget && !rest.is_empty();
        // A backlog is delivered over many turns, and is not copied at each.
        if fresh || !has_more && rest.len() < self.inbox.len() {
            self.undelivered = has_more.then_some(0);
            self.inbox = keep(rest, limit);
        } else {
            self.undelivered = has_more.then(|| self.inbox.len() - rest.len());
        }
        read.map(|()| frames)
    }

    /// Reads and drops input. Closing a socket with some unread would reset the connection, and
    /// could lose the last replies.
    pub(crate) fn discard(&mut self, shared: &mut Shared) -> Result<(), Failure> {
        (self.inbox, self.undelivered) = (Vec::new(), None);
        self.read(shared).map(drop)
    }

    fn read(&mut self, shared: &mut Shared) -> Result<usize, Failure> {
        if !self.readable {
            return Ok(0);
        }
        let length = match self.socket.read(&mut shared.ciphertext) {
            Ok(0) => return Err(Failure::Closed),
            Ok(length) => length,
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            Err(error) => return Err(error.into()),
        };
        // A short read has drained the socket (epoll(7)), so there is no need to try again.
        self.readable = length == READ_BUDGET || (self.hung_up && length > 0);
        shared.traffic.bytes_received += length as u64;
        Ok(length)
    }

    /// Adds what has come to the inbox, or if that is empty, to the shared plaintext.
    fn decrypt(&mut self, shared: &mut Shared) -> Result<(), Failure> {
        let length = self.read(shared)?;
        let plaintext = if self.inbox.is_empty() { &mut shared.plaintext } else { &mut self.inbox };
        let mut ciphertext = &shared.ciphertext[..length];
        while !ciphertext.is_empty() {
            let (was_handshaking, had) = (self.tls.is_handshaking(), plaintext.len());
            match self.tls.read_tls(&mut ciphertext)? {
                0 => return Err(Failure::Closed),
                length => self.undecrypted += length,
            }
            let state = self.tls.process_new_packets().inspect_err(|_| {
                // The alert tells the peer why, if it fits in the socket.
                let _ = self.tls.write_tls(&mut self.socket);
            })?;
            self.sealed = state.tls_bytes_to_write();
            let mut reader = self.tls.reader();
            while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
                plaintext.extend_from_slice(chunk);
                let length = chunk.len();
                reader.consume(length);
            }
            let is_handshaking = self.tls.is_handshaking();
            if plaintext.len() > had || was_handshaking != is_handshaking {
                self.undecrypted = 0;
            } else if self.undecrypted
                >= if is_handshaking { MAX_HANDSHAKE } else { MAX_UNDECRYPTED }
            {
                return Err(Failure::LongMessage);
            }
        }
        Ok(())
    }

    pub(crate) fn queue(&mut self, shared: &mut Shared, message: &impl BorshSerialize) {
        if self.outbox.capacity() == 0 {
            self.outbox = shared.spare.pop().unwrap_or_default();
        }
        let length = borsh::object_length(message).expect("counting can't fail");
        if length < RECORD {
            return wire::write_frame(&mut self.outbox, message);
        }
        let frame = (length as u32, message);
        if let Err(error) = frame.serialize(&mut Direct(self)) {
            self.broken = Some(error);
        }
    }

    /// Encrypts the queued bytes, and then `more`.
    fn seal(&mut self, more: &[u8]) -> io::Result<()> {
        let parts = [IoSlice::new(&self.outbox), IoSlice::new(more)];
        let length = self.outbox.len() + more.len();
        if self.tls.writer().write_vectored(&parts[..1 + usize::from(!more.is_empty())])? < length {
            return Err(ErrorKind::WriteZero.into());
        }
        self.sealed += length + length.div_ceil(RECORD) * RECORD_OVERHEAD;
        self.outbox.clear();
        Ok(())
    }

    /// Encrypts the queued frames together, and writes as much as the socket takes.
    pub(crate) fn flush(&mut self, shared: &mut Shared) -> Result<(), Failure> {
        self.broken.take().map_or(Ok(()), Err)?;
        if !self.outbox.is_empty() {
            self.seal(&[])?;
        }
        let used = std::mem::take(&mut self.outbox);
        if (1..=SPARE_CAPACITY).contains(&used.capacity()) && shared.spare.len() < SPARE_BUFFERS {
            shared.spare.push(used);
        }
        while self.writable && self.tls.wants_write() {
            match self.tls.write_tls(&mut self.socket) {
                Ok(0) => return Err(Failure::Closed),
                Ok(length) => {
                    self.sealed = self.sealed.saturating_sub(length);
                    shared.traffic.bytes_sent += length as u64;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.writable = false,
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// Tells the peer that nothing more will come, if all has been sent. Frames carry their
    /// lengths and a cut session means nothing, so TLS's own closing alert would add nothing.
    pub(crate) fn finish(&mut self) -> Result<(), Failure> {
        if self.outbox.is_empty() && !self.tls.wants_write() {
            self.socket.shutdown(Shutdown::Write)?;
        }
        Ok(())
    }
}

/// Copies the start of a frame. A long one gets room for its rest and for the read that ends it.
fn keep(start: &[u8], limit: usize) -> Vec<u8> {
    let whole = start.first_chunk().map_or(0, |length| u32::from_le_bytes(*length) as usize);
    let room = (whole + whole.min(READ_BUDGET + RECORD)).min(start.len() * MAX_RESERVE);
    let is_long = start.len() >= RECORD && (start.len()..=limit).contains(&whole);
    let mut kept = Vec::with_capacity(if is_long { room } else { start.len() });
    kept.extend_from_slice(start);
    kept
}

/// Queues bytes, but encrypts a large value from where it lies.
struct Direct<'a>(&'a mut Stream);

impl Write for Direct<'_> {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        if bytes.len() < RECORD { self.0.outbox.write_all(bytes) } else { self.0.seal(bytes) }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
