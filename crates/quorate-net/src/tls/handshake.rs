//! A handshake, which rustls runs on its caller's buffers.

use quorate_protocol::crypto::PublicKey;
use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus};
use rustls::{CommonState, Error};

use super::parse_key;
use super::records::{Records, Schedule};

pub(crate) enum Handshake {
    Dialling(UnbufferedClientConnection),
    Accepting(UnbufferedServerConnection),
}

/// Where a handshake puts what it has to send, and any plaintext that came with its end.
pub(crate) struct Outputs<'a> {
    pub(crate) ciphertext: &'a mut Vec<u8>,
    pub(crate) plaintext: &'a mut Vec<u8>,
}

impl Handshake {
    fn state(&self) -> &CommonState {
        match self {
            Self::Dialling(connection) => connection,
            Self::Accepting(connection) => connection,
        }
    }

    pub(crate) fn is_done(&self) -> bool {
        !self.state().is_handshaking()
    }

    /// Takes what it can off the front of `input`, and may change the rest, which the next call must be given again.
    /// After a failure, `outputs` has the alert that tells the peer why.
    pub(crate) fn advance(
        &mut self,
        input: &mut Vec<u8>,
        mut outputs: Outputs,
    ) -> Result<(), Error> {
        let advanced = self.run(input, &mut outputs);
        while advanced.is_err() && self.state().wants_write() {
            self.step(input, &mut outputs)?;
        }
        advanced
    }

    fn run(&mut self, input: &mut Vec<u8>, outputs: &mut Outputs) -> Result<(), Error> {
        while self.step(input, outputs)? {}
        Ok(())
    }

    /// Returns whether there may be another step without more input.
    fn step(&mut self, input: &mut Vec<u8>, outputs: &mut Outputs) -> Result<bool, Error> {
        let (taken, has_more) = match self {
            Self::Dialling(connection) => act(connection.process_tls_records(input), outputs),
            Self::Accepting(connection) => act(connection.process_tls_records(input), outputs),
        };
        input.drain(..taken);
        has_more
    }

    /// Ends one that is done. Returns the key that the peer has proved, and the session's records.
    pub(crate) fn finish(self) -> Result<(PublicKey, Records), Error> {
        // rustls refuses any wire version but the one that this side offered, and allows none.
        self.state().alpn_protocol().ok_or(Error::NoApplicationProtocol)?;
        let shown = self.state().peer_certificates().and_then(<[_]>::first);
        let key = parse_key(shown.ok_or(Error::NoCertificatesPresented)?)?;
        let (secrets, schedule) = match self {
            Self::Dialling(connection) => {
                let (secrets, schedule) = connection.dangerous_into_kernel_connection()?;
                (secrets, Schedule::Dialled(schedule))
            }
            Self::Accepting(connection) => {
                let (secrets, schedule) = connection.dangerous_into_kernel_connection()?;
                (secrets, Schedule::Accepted(schedule))
            }
        };
        Ok((key, Records::new(secrets, schedule)?))
    }
}

fn act<Side>(
    status: UnbufferedStatus<Side>,
    outputs: &mut Outputs,
) -> (usize, Result<bool, Error>) {
    let mut taken = status.discard;
    let has_more = status.state.and_then(|state| match state {
        ConnectionState::EncodeTlsData(mut data) => {
            if let Err(EncodeError::InsufficientSize(needed)) = data.encode(&mut []) {
                let start = outputs.ciphertext.len();
                outputs.ciphertext.resize(start + needed.required_size, 0);
                data.encode(&mut outputs.ciphertext[start..]).map_err(|_| Error::EncryptError)?;
            }
            Ok(true)
        }
        ConnectionState::TransmitTlsData(data) => {
            data.done();
            Ok(true)
        }
        ConnectionState::ReadTraffic(mut traffic) => {
            while let Some(record) = traffic.next_record().transpose()? {
                taken += record.discard;
                outputs.plaintext.extend_from_slice(record.payload);
            }
            Ok(true)
        }
        ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => Ok(false),
        _ => Err(Error::AlertReceived(rustls::AlertDescription::CloseNotify)),
    });
    (taken, has_more)
}
