//! Frames over TLS over one non-blocking socket.

use std::io::{self, ErrorKind, Read};
use std::net::Shutdown;

use borsh::{BorshDeserialize, BorshSerialize};
use mio::net::TcpStream;
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::wire::{self, FrameError, VERSION};
use rustls::AlertDescription;

use crate::Traffic;
use crate::outbox::{Outbox, Spares};
use crate::tls::{self, HEADER, Handshake, Outputs, RECORD, Records, TRAILER};

/// The most that one connection reads in one turn.
const READ_BUDGET: usize = 256 << 10;
/// Room is made for the rest of a frame, but for at most this many times what has come of it.
const MAX_RESERVE: usize = 16;
/// The most that a peer may send to finish a handshake. Each side's takes under 600 bytes, but
/// rustls would keep 64 KiB of an unfinished one.
const MAX_HANDSHAKE: usize = 4 << 10;
/// The most that it may send afterwards in a row of whole records that have no plaintext.
const MAX_FRUITLESS: usize = 1 << 10;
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
            rustls::Error::AlertReceived(AlertDescription::CloseNotify) => Self::Closed,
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
    spares: Spares,
}

impl Shared {
    pub(crate) fn new() -> Self {
        let ciphertext = vec![0; HEADER + RECORD + TRAILER + READ_BUDGET].into();
        let (traffic, plaintext, spares) = Default::default();
        Self { traffic, ciphertext, plaintext, spares }
    }
}

enum Layer {
    Handshake(Box<Handshake>),
    Records(Box<Records>),
    Failed,
}

pub(crate) struct Stream {
    socket: TcpStream,
    tls: Layer,
    /// Ciphertext left over from earlier turns, which is at most a record.
    undecrypted: Vec<u8>,
    /// How much has come for the handshake, or afterwards since the last plaintext.
    fruitless: usize,
    /// Plaintext left over from earlier turns.
    inbox: Vec<u8>,
    /// If `inbox` may hold a whole frame, where that starts.
    undelivered: Option<usize>,
    outbox: Outbox,
    readable: bool,
    writable: bool,
    /// The socket's end is in sight, and no further event will announce it.
    hung_up: bool,
    /// Why a frame was cut short. The next flush reports it.
    broken: Option<io::Error>,
}

impl Stream {
    pub(crate) fn new(socket: TcpStream, mut handshake: Handshake) -> io::Result<Self> {
        let (mut outbox, mut inbox) = (Outbox::default(), Vec::new());
        let outputs = Outputs { ciphertext: outbox.raw(), plaintext: &mut inbox };
        handshake.advance(&mut Vec::new(), outputs).map_err(io::Error::other)?;
        Ok(Self {
            socket,
            tls: Layer::Handshake(handshake.into()),
            undecrypted: Vec::new(),
            fruitless: 0,
            inbox,
            undelivered: None,
            outbox,
            readable: false,
            writable: false,
            hung_up: false,
            broken: None,
        })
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
        !self.inbox.is_empty() || !self.undecrypted.is_empty()
    }

    pub(crate) fn can_flush(&self) -> bool {
        self.writable && self.queued() > 0
    }

    pub(crate) fn queued(&self) -> usize {
        self.outbox.len()
    }

    pub(crate) fn buffered(&self) -> usize {
        let handshake = if matches!(self.tls, Layer::Handshake(_)) { HANDSHAKE_STATE } else { 0 };
        self.queued() + self.inbox.capacity() + self.undecrypted.len() + handshake
    }

    /// Advances the handshake, and returns the peer's key once it is proved.
    pub(crate) fn handshake(&mut self, shared: &mut Shared) -> Result<Option<PublicKey>, Failure> {
        let length = self.read(shared, 0, MAX_HANDSHAKE - self.fruitless)?;
        let Layer::Handshake(mut handshake) = std::mem::replace(&mut self.tls, Layer::Failed)
        else {
            return Err(Failure::Closed);
        };
        self.undecrypted.extend_from_slice(&shared.ciphertext[..length]);
        self.fruitless += length;
        let outputs = Outputs { ciphertext: self.outbox.raw(), plaintext: &mut self.inbox };
        if let Err(error) = handshake.advance(&mut self.undecrypted, outputs) {
            // The alert tells the peer why, if it fits in the socket.
            _ = self.outbox.write_to(&self.socket, &mut shared.spares);
            return Err(error.into());
        }
        if !handshake.is_done() {
            self.tls = Layer::Handshake(handshake);
            return if self.fruitless < MAX_HANDSHAKE {
                Ok(None)
            } else {
                Err(Failure::LongMessage)
            };
        }
        let (key, records) = handshake.finish()?;
        (self.tls, self.fruitless) = (Layer::Records(records.into()), 0);
        self.undecrypted.shrink_to_fit();
        self.undelivered = (!self.inbox.is_empty()).then_some(0);
        Ok(Some(key))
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
        self.read(shared, 0, READ_BUDGET).map(drop)
    }

    /// Reads at `most` so many bytes into the shared ciphertext, from `start` on.
    fn read(&mut self, shared: &mut Shared, start: usize, most: usize) -> Result<usize, Failure> {
        if !self.readable {
            return Ok(0);
        }
        let length = match self.socket.read(&mut shared.ciphertext[start..start + most]) {
            Ok(0) => return Err(Failure::Closed),
            Ok(length) => length,
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            Err(error) => return Err(error.into()),
        };
        // A short read has drained the socket (epoll(7)), so there is no need to try again.
        self.readable = length == most || (self.hung_up && length > 0);
        shared.traffic.bytes_received += length as u64;
        Ok(length)
    }

    /// Adds what has come to the inbox, or if that is empty, to the shared plaintext.
    fn decrypt(&mut self, shared: &mut Shared) -> Result<(), Failure> {
        let start = self.undecrypted.len();
        let length @ 1.. = self.read(shared, start, READ_BUDGET)? else { return Ok(()) };
        let Layer::Records(records) = &mut self.tls else { return Err(Failure::Closed) };
        shared.ciphertext[..start].copy_from_slice(&self.undecrypted);
        let plaintext = if self.inbox.is_empty() { &mut shared.plaintext } else { &mut self.inbox };
        let (mut ciphertext, mut had) = (&shared.ciphertext[..start + length], plaintext.len());
        while let Some(length) = records.open(ciphertext, plaintext)? {
            ciphertext = &ciphertext[length..];
            self.fruitless = if plaintext.len() > had { 0 } else { self.fruitless + length };
            had = plaintext.len();
            if self.fruitless >= MAX_FRUITLESS {
                return Err(Failure::LongMessage);
            }
        }
        self.undecrypted = ciphertext.to_vec();
        Ok(())
    }

    /// Queues a frame. The handshake must be done.
    pub(crate) fn queue(&mut self, shared: &mut Shared, message: &impl BorshSerialize) {
        if let Layer::Records(records) = &mut self.tls
            && let Err(error) = self.outbox.queue((records, &mut shared.spares), message)
        {
            self.broken = Some(error);
        }
    }

    /// Seals the last record, and writes as much as the socket takes.
    pub(crate) fn flush(&mut self, shared: &mut Shared) -> Result<(), Failure> {
        self.broken.take().map_or(Ok(()), Err)?;
        if let Layer::Records(records) = &mut self.tls {
            self.outbox.seal(records)?;
        }
        while self.can_flush() {
            match self.outbox.write_to(&self.socket, &mut shared.spares) {
                Ok(0) => return Err(Failure::Closed),
                Ok(length) => shared.traffic.bytes_sent += length as u64,
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.writable = false,
                Err(error) => return Err(error.into()),
            }
        }
        self.outbox.shrink();
        Ok(())
    }

    /// Tells the peer that nothing more will come, if all has been sent. Frames carry their
    /// lengths and a cut session means nothing, so TLS's own closing alert would add nothing.
    pub(crate) fn finish(&mut self) -> Result<(), Failure> {
        if self.queued() == 0 {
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
