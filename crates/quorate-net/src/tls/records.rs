//! The records of a session whose handshake is done (RFC 8446, sections 5.2 to 5.5).
//!
//! rustls derives every key, and AWS-LC seals and opens. This only frames and numbers the records, as a kernel's TLS
//! does, so that each is sealed where it was encoded and opened where it will be decoded. See journal/records.md.

use aws_lc_rs::aead::{
    AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, TlsProtocolId, TlsRecordSealingKey, UnboundKey,
};
use rustls::client::ClientConnectionData;
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{ConnectionTrafficSecrets, Error, ExtractedSecrets, InvalidMessage, PeerMisbehaved};

/// The most content that a record has.
pub(crate) const RECORD: usize = 16 << 10;
pub(crate) const HEADER: usize = 5;
const TAG: usize = 16;
/// What follows a record's content: its type, and the tag.
pub(crate) const TRAILER: usize = 1 + TAG;
/// The outer type and the version that every record claims.
const OUTER: [u8; 3] = [APPLICATION_DATA, 3, 3];
const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
/// A KeyUpdate message, up to the byte that says whether the peer must send one too.
const KEY_UPDATE: [u8; 4] = [24, 0, 0, 1];
/// A key seals at most this many records. The RFC allows AES-GCM 2^24.5.
const MOST_RECORDS: u64 = 1 << 24;
/// A peer must use a key for this many, since each new one costs as much as dozens of records.
const LEAST_RECORDS: u64 = 1 << 8;

/// rustls's key schedule.
pub(super) enum Schedule {
    Dialled(KernelConnection<ClientConnectionData>),
    Accepted(KernelConnection<ServerConnectionData>),
}

/// The number of the next record, and the secrets that it takes.
type Secrets = (u64, ConnectionTrafficSecrets);

impl Schedule {
    fn next_to_seal(&mut self) -> Result<Secrets, Error> {
        match self {
            Self::Dialled(schedule) => schedule.update_tx_secret(),
            Self::Accepted(schedule) => schedule.update_tx_secret(),
        }
    }

    fn next_to_open(&mut self) -> Result<Secrets, Error> {
        match self {
            Self::Dialled(schedule) => schedule.update_rx_secret(),
            Self::Accepted(schedule) => schedule.update_rx_secret(),
        }
    }
}

struct Direction<Key> {
    key: Key,
    iv: [u8; NONCE_LEN],
    /// The number of the next record.
    number: u64,
}

impl<Key> Direction<Key> {
    fn new((number, secrets): Secrets, key_of: fn(&[u8]) -> Option<Key>) -> Result<Self, Error> {
        let unusable = || Error::General("the cipher is not AES-128-GCM".into());
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            return Err(unusable());
        };
        let iv = iv.as_ref().try_into().map_err(|_| unusable())?;
        Ok(Self { key: key_of(key.as_ref()).ok_or_else(unusable)?, iv, number })
    }

    fn next_nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        nonce[4..].iter_mut().zip(self.number.to_be_bytes()).for_each(|(iv, byte)| *iv ^= byte);
        self.number += 1;
        Nonce::assume_unique_for_key(nonce)
    }
}

/// This kind of key refuses a nonce that does not rise.
fn sealing_key(bytes: &[u8]) -> Option<TlsRecordSealingKey> {
    TlsRecordSealingKey::new(&AES_128_GCM, TlsProtocolId::TLS13, bytes).ok()
}

fn opening_key(bytes: &[u8]) -> Option<LessSafeKey> {
    UnboundKey::new(&AES_128_GCM, bytes).ok().map(LessSafeKey::new)
}

/// After any error, the session must end.
pub(crate) struct Records {
    sealing: Direction<TlsRecordSealingKey>,
    opening: Direction<LessSafeKey>,
    /// The number of the last record that the sealing key may seal, which replaces it.
    last_number: u64,
    schedule: Schedule,
}

impl Records {
    pub(super) fn new(secrets: ExtractedSecrets, schedule: Schedule) -> Result<Self, Error> {
        let sealing = Direction::new(secrets.tx, sealing_key)?;
        let opening = Direction::new(secrets.rx, opening_key)?;
        Ok(Self { sealing, opening, last_number: MOST_RECORDS - 1, schedule })
    }

    /// Begins a record at the end of `out`, and returns where. The caller appends its content.
    pub(crate) fn begin(&mut self, out: &mut Vec<u8>) -> Result<usize, Error> {
        if self.sealing.number >= self.last_number {
            let start = out.len();
            out.extend([0; HEADER].into_iter().chain(KEY_UPDATE).chain([0]));
            self.seal_as(HANDSHAKE, out, start)?;
            self.sealing = Direction::new(self.schedule.next_to_seal()?, sealing_key)?;
            self.last_number = MOST_RECORDS - 1;
        }
        out.extend_from_slice(&[0; HEADER]);
        Ok(out.len() - HEADER)
    }

    /// Seals the record that was begun at `start`, and ends `out`.
    pub(crate) fn seal(&mut self, out: &mut Vec<u8>, start: usize) -> Result<(), Error> {
        self.seal_as(APPLICATION_DATA, out, start)
    }

    fn seal_as(&mut self, kind: u8, out: &mut Vec<u8>, start: usize) -> Result<(), Error> {
        out.push(kind);
        let (header, inner) = out[start..].split_at_mut(HEADER);
        assert!(inner.len() <= RECORD + 1);
        header[..3].copy_from_slice(&OUTER);
        header[3..].copy_from_slice(&((inner.len() + TAG) as u16).to_be_bytes());
        let nonce = self.sealing.next_nonce();
        let tag = self.sealing.key.seal_in_place_separate_tag(nonce, Aad::from(header), inner);
        out.extend_from_slice(tag.map_err(|_| Error::EncryptError)?.as_ref());
        Ok(())
    }

    /// Appends to `plaintext` the content of the record that `bytes` start with. Returns its length, if it is whole.
    pub(crate) fn open(
        &mut self,
        bytes: &[u8],
        plaintext: &mut Vec<u8>,
    ) -> Result<Option<usize>, Error> {
        let Some((header, rest)) = bytes.split_first_chunk::<HEADER>() else { return Ok(None) };
        let length = usize::from(u16::from_be_bytes([header[3], header[4]]));
        if header[..3] != OUTER || !(TRAILER..=RECORD + TRAILER).contains(&length) {
            return Err(InvalidMessage::InvalidContentType.into());
        }
        let Some(body) = rest.get(..length) else { return Ok(None) };
        let start = plaintext.len();
        let content = self.open_into(header, body, plaintext);
        // Nothing stays that is not authentic, or is not data.
        plaintext.truncate(start + content.as_ref().map_or(0, |length| *length));
        content.map(|_| Some(HEADER + length))
    }

    /// Appends all that `body` encrypts, and returns how much of that is data.
    fn open_into(&mut self, header: &[u8], body: &[u8], out: &mut Vec<u8>) -> Result<usize, Error> {
        let ((sealed, tag), start) = (body.split_at(body.len() - TAG), out.len());
        out.resize(start + sealed.len(), 0);
        let (nonce, inner) = (self.opening.next_nonce(), &mut out[start..]);
        let opened =
            self.opening.key.open_separate_gather(nonce, Aad::from(header), sealed, tag, inner);
        opened.map_err(|_| Error::DecryptError)?;
        // Zeros after the type are padding.
        let length = inner.iter().rposition(|&byte| byte != 0).unwrap_or(0);
        match (inner[length], &inner[..length]) {
            (APPLICATION_DATA, _) => Ok(length),
            (ALERT, &[_, description]) => Err(Error::AlertReceived(description.into())),
            (HANDSHAKE, &[ref kind @ .., is_asked @ (0 | 1)]) if kind == KEY_UPDATE => {
                if self.opening.number < LEAST_RECORDS {
                    return Err(PeerMisbehaved::TooManyKeyUpdateRequests.into());
                }
                self.opening = Direction::new(self.schedule.next_to_open()?, opening_key)?;
                if is_asked == 1 {
                    self.last_number = self.last_number.min(LEAST_RECORDS);
                }
                Ok(0)
            }
            _ => Err(InvalidMessage::InvalidContentType.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::Ipv4Addr;

    use quorate_protocol::crypto::SecretKey;
    use rustls::ServerConnection;

    use super::super::{Outputs, Tls};
    use super::*;

    /// These records at one end, and rustls's own at the other.
    fn session() -> (Records, ServerConnection) {
        let key = SecretKey::from_seed([1; 32]);
        let tls = Tls::new(&key).unwrap();
        let mut ours = tls.dial(key.public(), Ipv4Addr::LOCALHOST.into()).unwrap();
        let (mut theirs, mut input) = (ServerConnection::new(tls.server).unwrap(), Vec::new());
        while !ours.is_done() {
            let (ciphertext, plaintext) = (&mut Vec::new(), &mut Vec::new());
            ours.advance(&mut input, Outputs { ciphertext, plaintext }).unwrap();
            receive(&mut theirs, ciphertext);
            input.extend(sent(&mut theirs, &[]));
        }
        (ours.finish().unwrap().1, theirs)
    }

    fn receive(theirs: &mut ServerConnection, mut bytes: &[u8]) -> Vec<u8> {
        let mut plaintext = Vec::new();
        while !bytes.is_empty() {
            theirs.read_tls(&mut bytes).unwrap();
            theirs.process_new_packets().unwrap();
            _ = theirs.reader().read_to_end(&mut plaintext);
        }
        plaintext
    }

    fn sent(theirs: &mut ServerConnection, content: &[u8]) -> Vec<u8> {
        theirs.writer().write_all(content).unwrap();
        let mut bytes = Vec::new();
        while theirs.wants_write() {
            theirs.write_tls(&mut bytes).unwrap();
        }
        bytes
    }

    fn sealed(ours: &mut Records, content: &[u8]) -> Vec<u8> {
        let mut out = Vec::new();
        let start = ours.begin(&mut out).unwrap();
        out.extend_from_slice(content);
        ours.seal(&mut out, start).unwrap();
        out
    }

    fn opened(ours: &mut Records, mut bytes: &[u8]) -> Result<Vec<u8>, Error> {
        let mut plaintext = Vec::new();
        while let Some(length) = ours.open(bytes, &mut plaintext)? {
            bytes = &bytes[length..];
        }
        Ok(plaintext)
    }

    #[test]
    fn they_are_rustlss_records_through_updates_of_both_keys() {
        let (mut ours, mut theirs) = session();
        let mut ivs = std::collections::BTreeSet::new();
        for round in 1..=1000 {
            let content = vec![round as u8; if round % 100 == 0 { RECORD } else { round }];
            if round % 300 == 0 {
                theirs.refresh_traffic_keys().unwrap();
            }
            assert_eq!(opened(&mut ours, &sent(&mut theirs, &content)).unwrap(), content);
            assert_eq!(receive(&mut theirs, &sealed(&mut ours, &content)), content);
            ivs.extend([ours.sealing.iv, ours.opening.iv]);
        }
        assert_eq!(ivs.len(), 8);
    }

    #[test]
    fn a_key_is_replaced_before_it_is_worn_out() {
        let (mut ours, _) = session();
        sealed(&mut ours, b"first");
        ours.sealing.number = MOST_RECORDS - 2;
        let iv = ours.sealing.iv;
        sealed(&mut ours, b"last");
        assert_eq!(ours.sealing.iv, iv);
        sealed(&mut ours, b"next");
        assert!(ours.sealing.iv != iv && ours.sealing.number == 1);
    }

    #[test]
    fn an_altered_repeated_or_skipped_record_yields_nothing() {
        for at in 0..HEADER + 4 + TRAILER {
            let (mut ours, mut theirs) = session();
            let (mut record, mut plaintext) = (sent(&mut theirs, b"data"), Vec::new());
            record[at] ^= 1;
            record.resize(1000, 0);
            assert!(ours.open(&record, &mut plaintext).is_err() && plaintext.is_empty());
        }
        let (mut ours, mut theirs) = session();
        let record = sent(&mut theirs, b"data");
        assert_eq!(opened(&mut ours, &record.repeat(2)), Err(Error::DecryptError));
        let (mut ours, mut theirs) = session();
        sent(&mut theirs, b"skipped");
        assert_eq!(opened(&mut ours, &sent(&mut theirs, b"data")), Err(Error::DecryptError));
    }

    #[test]
    fn an_alert_or_a_needless_update_of_a_key_is_an_error() {
        let (mut ours, mut theirs) = session();
        theirs.send_close_notify();
        let alert = Error::AlertReceived(rustls::AlertDescription::CloseNotify);
        assert_eq!(opened(&mut ours, &sent(&mut theirs, &[])), Err(alert));
        let (mut ours, mut theirs) = session();
        theirs.refresh_traffic_keys().unwrap();
        assert!(opened(&mut ours, &sent(&mut theirs, b"data")).is_err());
    }
}
