//! Mutual TLS 1.3 with raw Ed25519 public keys (RFC 7250).

mod handshake;
mod records;

use std::io;
use std::sync::Arc;

use quorate_protocol::crypto::{PublicKey, SecretKey};
use quorate_protocol::wire::VERSION;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption, UnbufferedClientConnection};
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, kx_group};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms};
use rustls::pki_types::{
    CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime,
};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{
    AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage, UnbufferedServerConnection,
};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};

pub(crate) use handshake::{Handshake, Outputs};
pub(crate) use records::{HEADER, RECORD, Records, TRAILER};

/// The DER that precedes an Ed25519 seed in PKCS #8 (RFC 8410).
const PRIVATE_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// The DER that precedes an Ed25519 key in a SubjectPublicKeyInfo.
const PUBLIC_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// One key's TLS settings, for both directions.
pub(crate) struct Tls {
    client: ClientConfig,
    server: Arc<ServerConfig>,
}

impl Tls {
    pub(crate) fn new(key: &SecretKey) -> Result<Self, Error> {
        Self::admitting(key, None, VERSION)
    }

    /// Talks only to the holder of `pinned`, if that is given.
    fn admitting(
        key: &SecretKey,
        pinned: Option<PublicKey>,
        protocol: &str,
    ) -> Result<Self, Error> {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![kx_group::X25519],
            ..default_provider()
        });
        let private = PrivatePkcs8KeyDer::from([PRIVATE_PREFIX, key.seed()].concat());
        let identity = Arc::new(CertifiedKey::new(
            vec![[PUBLIC_PREFIX, &key.public().0].concat().into()],
            provider.key_provider.load_private_key(private.into())?,
        ));

        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(Verifier::new(&provider, pinned))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity.clone())));
        server.alpn_protocols = vec![protocol.into()];
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        server.enable_secret_extraction = true;

        // `dial` replaces this verifier with one that pins the replica's key.
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Verifier::new(&provider, pinned))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(identity)));
        client.alpn_protocols = vec![protocol.into()];
        client.resumption = Resumption::disabled();
        client.enable_sni = false;
        client.enable_secret_extraction = true;
        Ok(Self { client, server: Arc::new(server) })
    }

    pub(crate) fn accept(&self) -> io::Result<Handshake> {
        let connection = UnbufferedServerConnection::new(self.server.clone());
        connection.map(Handshake::Accepting).map_err(io::Error::other)
    }

    /// A handshake that succeeds only with the holder of `key`.
    pub(crate) fn dial(&self, key: PublicKey, ip: std::net::IpAddr) -> io::Result<Handshake> {
        let mut config = self.client.clone();
        let verifier = Verifier::new(config.crypto_provider(), Some(key));
        config.dangerous().set_certificate_verifier(verifier);
        let connection = UnbufferedClientConnection::new(Arc::new(config), ip.into());
        connection.map(Handshake::Dialling).map_err(io::Error::other)
    }
}

/// Sets up this thread's random numbers. AWS-LC aborts a process that is exiting if a thread does so then.
pub fn prepare_thread() {
    // A handshake would report the same failure.
    _ = default_provider().secure_random.fill(&mut [0]);
}

/// Settings for another `protocol`, for the end that dials and the end that accepts. A handshake
/// succeeds only if the other end proves that it holds `key` too.
pub fn twin_tls(
    key: &SecretKey,
    protocol: &str,
) -> Result<(Arc<ClientConfig>, Arc<ServerConfig>), Error> {
    let Tls { client, server } = Tls::admitting(key, Some(key.public()), protocol)?;
    Ok((client.into(), server))
}

/// Whether a handshake failed because the replica showed another key than the one pinned.
pub(crate) fn is_wrong_key(error: &Error) -> bool {
    matches!(error, Error::InvalidCertificate(CertificateError::ApplicationVerificationFailure))
}

fn parse_key(der: &[u8]) -> Result<PublicKey, Error> {
    let key = der.strip_prefix(PUBLIC_PREFIX).and_then(|key| key.try_into().ok());
    key.map(PublicKey).ok_or(CertificateError::BadEncoding.into())
}

/// Takes a replica's key only if it is the pinned one, and any Ed25519 key from a caller unless one
/// is pinned. Either must sign the handshake. What a caller's key allows is for the replica to decide.
#[derive(Debug)]
struct Verifier {
    algorithms: WebPkiSupportedAlgorithms,
    pinned: Option<PublicKey>,
}

impl Verifier {
    fn new(provider: &CryptoProvider, pinned: Option<PublicKey>) -> Arc<Self> {
        Arc::new(Self { algorithms: provider.signature_verification_algorithms, pinned })
    }
}

/// The methods that both of rustls's verifier traits have.
macro_rules! handshake_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = SubjectPublicKeyInfoDer::from(key.as_ref());
            let algorithms = &self.algorithms;
            rustls::crypto::verify_tls13_signature_with_raw_key(
                message, &key, signature, algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if Some(parse_key(key)?) != self.pinned {
            return Err(CertificateError::ApplicationVerificationFailure.into());
        }
        Ok(ServerCertVerified::assertion())
    }

    handshake_signatures!();
}

impl ClientCertVerifier for Verifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let shown = parse_key(key)?;
        if self.pinned.is_some_and(|pinned| pinned != shown) {
            return Err(CertificateError::ApplicationVerificationFailure.into());
        }
        Ok(ClientCertVerified::assertion())
    }

    handshake_signatures!();
}

#[cfg(test)]
mod tests {
    use rustls::{ClientConnection, Connection, ServerConnection};

    use super::*;

    /// Whether a handshake between these two ends completes on both.
    fn links(client: Arc<ClientConfig>, server: Arc<ServerConfig>) -> bool {
        let client = ClientConnection::new(client, std::net::Ipv4Addr::LOCALHOST.into()).unwrap();
        let mut ends: [Connection; 2] =
            [client.into(), ServerConnection::new(server).unwrap().into()];
        (0..4).all(|_| {
            let mut flight = Vec::new();
            while ends[0].wants_write() {
                ends[0].write_tls(&mut flight).unwrap();
            }
            ends.reverse();
            ends[0].read_tls(&mut &flight[..]).unwrap();
            ends[0].process_new_packets().is_ok()
        })
    }

    #[test]
    fn twins_link_only_to_the_same_key_and_protocol() {
        let [key, other] = [1, 2].map(|byte| SecretKey::from_seed([byte; 32]));
        let (client, server) = twin_tls(&key, "twins").unwrap();
        assert!(links(client.clone(), server.clone()));
        // This stranger is content with the twin's key, so only the twin can refuse.
        let stranger = Tls::admitting(&other, Some(key.public()), "twins").unwrap();
        assert!(!links(stranger.client.into(), server.clone()));
        assert!(!links(client, stranger.server));
        assert!(!links(twin_tls(&key, "another").unwrap().0, server));
    }
}
