//! Who may reach the gateway, which holds the keys to a whole namespace.

mod own_user;

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use anyhow::{Context, anyhow, ensure};
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;
use x509_cert::certificate::{CertificateInner, Raw};
use x509_cert::der::Decode;

pub(crate) use self::own_user::OwnUser;
use crate::users::{Definition, Users, UsersFile};
use crate::{Args, Listen};

pub(crate) struct Security {
    pub(crate) users: Arc<Users>,
    /// With whether something other than passwords guards the listener.
    pub(crate) users_file: Option<(UsersFile, bool)>,
    pub(crate) tls: Option<Tls>,
    /// Guards a TCP port at which some user needs no password. A Unix socket is guarded by its file's mode.
    pub(crate) own_user: Option<OwnUser>,
}

impl Security {
    /// The last run may have served with a secret that others can read, and has ended if this `is_restart`. As at a
    /// reload, such a secret is then logged, and stays in use.
    pub(crate) fn load(args: &Args, is_restart: bool) -> anyhow::Result<Self> {
        let tls_files = args.tls_cert.as_deref().zip(args.tls_key.as_deref());
        let file = args.users_file.clone().map(UsersFile::Users);
        let file = file.or(args.password_file.clone().map(UsersFile::Password));
        let exposed = match args.listen {
            Listen::Tcp(address) if !address.ip().to_canonical().is_loopback() => Some(address),
            _ => None,
        };
        if let Some(address) = exposed {
            ensure!(
                file.is_some() && tls_files.is_some(),
                "{address} is not a loopback address, and the gateway holds the keys: give \
                 --password-file or --users-file, --tls-cert and --tls-key, or listen on 127.0.0.1"
            );
        }
        let users = match &file {
            Some(file) => file.read(exposed.is_none(), is_restart)?,
            None => vec![Definition::sole(None)],
        };
        let mut own_user = None;
        if let Listen::Tcp(address) = args.listen {
            ensure!(args.socket_group.is_none(), "--socket-group needs --listen unix:PATH");
            if !users.iter().all(Definition::needs_password) {
                own_user = Some(OwnUser::new(address).with_context(|| {
                    format!(
                        "can't tell which user connects to {address}: give --password-file, or \
                         --listen unix:PATH"
                    )
                })?);
            }
        }
        let is_guarded = own_user.is_some() || matches!(args.listen, Listen::Unix(_));
        Ok(Self {
            users: Users::new(users),
            users_file: file.map(|file| (file, is_guarded)),
            tls: tls_files.map(|(chain, key)| Tls::load(chain, key, is_restart)).transpose()?,
            own_user,
        })
    }
}

/// The certificate that new connections are served with.
pub(crate) struct Tls {
    chain: PathBuf,
    key: PathBuf,
    acceptor: Mutex<TlsAcceptor>,
}

impl Tls {
    fn load(chain: &Path, key: &Path, is_restart: bool) -> anyhow::Result<Self> {
        let (acceptor, certificates) = acceptor(chain, key, is_restart)?;
        // There is no older one to serve, and callers that pin it still connect.
        if let Err(cause) = check_dates(&certificates) {
            tracing::error!(%cause, "callers that check the TLS certificate will refuse it");
        }
        Ok(Self { chain: chain.into(), key: key.into(), acceptor: acceptor.into() })
    }

    /// A function that reads the files again, on any thread.
    pub(crate) fn reader(&self) -> impl FnOnce() -> anyhow::Result<TlsAcceptor> + use<> {
        let (chain, key) = (self.chain.clone(), self.key.clone());
        move || {
            let (acceptor, certificates) = acceptor(&chain, &key, false)?;
            check_dates(&certificates).with_context(|| chain.display().to_string())?;
            Ok(acceptor)
        }
    }

    pub(crate) fn replace(&self, acceptor: TlsAcceptor) {
        *self.acceptor.lock().expect("never poisoned") = acceptor;
    }

    pub(crate) fn acceptor(&self) -> TlsAcceptor {
        self.acceptor.lock().expect("never poisoned").clone()
    }
}

/// Fails if a certificate of the chain shows that it is not valid now.
fn check_dates(chain: &[CertificateDer]) -> anyhow::Result<()> {
    for (certificate, number) in chain.iter().zip(1..) {
        // This parser refuses some private extensions that callers pass over.
        let Ok(certificate) = CertificateInner::<Raw>::from_der(certificate) else { continue };
        let (validity, now) = (certificate.tbs_certificate().validity(), SystemTime::now());
        let (first, last) = (validity.not_before, validity.not_after);
        let name = format!("certificate {number} of the chain");
        ensure!(first.to_system_time() <= now, "{name} is not valid before {first}");
        ensure!(now <= last.to_system_time(), "{name} expired at {last}");
    }
    Ok(())
}

/// Also returns the chain.
fn acceptor(
    chain_path: &Path,
    key_path: &Path,
    is_restart: bool,
) -> anyhow::Result<(TlsAcceptor, Vec<CertificateDer<'static>>)> {
    let no_chain = || format!("{}: expected certificates in PEM", chain_path.display());
    let chain: Vec<CertificateDer> =
        CertificateDer::pem_slice_iter(quorate_files::read_text(chain_path)?.as_bytes())
            .collect::<Result<_, _>>()
            .with_context(no_chain)?;
    ensure!(!chain.is_empty(), no_chain());
    let key_text = quorate_files::read_text(key_path)?;
    ensure!(
        !["BEGIN ENCRYPTED PRIVATE KEY", "Proc-Type: 4,ENCRYPTED"]
            .iter()
            .any(|mark| key_text.contains(mark)),
        "{}: the private key is encrypted, and the gateway can't ask for a passphrase: \
         decrypt it with `openssl pkey`",
        key_path.display()
    );
    // The parser's error is dropped, because it can quote the file.
    let key = PrivateKeyDer::from_pem_slice(key_text.as_bytes())
        .ok()
        .with_context(|| format!("{}: expected a private key in PEM", key_path.display()))?;
    crate::users::ensure_guarded(key_path, true, is_restart)?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain.clone(), key)
        .map_err(explain)
        .with_context(|| {
            format!("can't serve TLS with {} and {}", chain_path.display(), key_path.display())
        })?;
    Ok((Arc::new(config).into(), chain))
}

/// Rustls words this fault as one of a peer's certificate, and gives it no variant of its own.
fn explain(error: rustls::Error) -> anyhow::Error {
    if format!("{error:?}").contains("UnsupportedCertVersion") {
        anyhow!(
            "the certificate is X.509 version 1: issue it again as version 3, with a subjectAltName"
        )
    } else {
        error.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::guesses::Source;

    fn args(listen: &str, password_file: Option<&Path>) -> Args {
        Args {
            listen: listen.parse().unwrap(),
            socket_group: None,
            password_file: password_file.map(Into::into),
            users_file: None,
            tls_cert: None,
            tls_key: None,
            metrics: None,
            allow_flush: false,
            unordered_pipelines: false,
            threads: None,
            peers: Vec::new(),
            peer_listen: None,
            no_homes: false,
            check: false,
            client_threads: None,
        }
    }

    fn refusal(args: &Args) -> String {
        format!("{:#}", Security::load(args, false).err().expect("refused"))
    }

    #[test]
    fn other_addresses_need_both_a_password_and_tls() {
        for local in ["127.0.0.1:0", "[::1]:0", "[::ffff:127.0.0.1]:0", "unix:socket"] {
            assert!(Security::load(&args(local, None), false).is_ok(), "{local}");
        }
        let file = Path::new("unread");
        let tls_only = Args {
            tls_cert: Some(file.into()),
            tls_key: Some(file.into()),
            ..args("[::]:0", None)
        };
        for open in [args("0.0.0.0:0", None), args("0.0.0.0:0", Some(file)), tls_only] {
            assert!(refusal(&open).contains("not a loopback address"));
        }
    }

    #[test]
    fn an_old_certificate_or_an_encrypted_key_is_named_as_the_cause() {
        const VERSION_1: &str = "MIHSMIGFAhQqkoEgO4YFua5aQp2cm82xfhVU5TAFBgMrZXAwDDEKMAgGA1UEAwwB\
            eDAeFw0yNzAxMDYxMTU0MzRaFw0yNzAyMDUxMTU0MzRaMAwxCjAIBgNVBAMMAXgw\
            KjAFBgMrZXADIQAcgIggSVhvVgGdi5s9VxAk25i9+Zo0LUy1uORThitRRDAFBgMr\
            ZXADQQCDe4PajzhMFKaP6vh14ogImQohaJYQ+/mnMJc/3dIPKxdapge48z5HbeUN\
            wtS6k42DRnlJbLLXJ8DlwjQSGvQD";
        let directory = tempfile::tempdir().unwrap();
        let [chain, key] = ["chain", "key"].map(|name| directory.path().join(name));
        let pem = |label, body| format!("-----BEGIN {label}-----\n{body}\n-----END {label}-----\n");
        quorate_files::create_private(&key, b"").unwrap();
        std::fs::write(&chain, pem("CERTIFICATE", VERSION_1)).unwrap();
        let args =
            Args { tls_cert: Some(chain), tls_key: Some(key.clone()), ..args("[::1]:0", None) };
        let zero_key = format!("MC4CAQAwBQYDK2VwBCIEI{}", "A".repeat(43));
        for (label, body, cause) in [
            ("PRIVATE KEY", &zero_key[..], "X.509 version 1"),
            ("ENCRYPTED PRIVATE KEY", "AAAA", "key is encrypted"),
            ("RSA PRIVATE KEY", "Proc-Type: 4,ENCRYPTED\n\nAAAA", "key is encrypted"),
        ] {
            std::fs::write(&key, pem(label, body)).unwrap();
            assert!(refusal(&args).contains(cause), "{}", refusal(&args));
        }
    }

    #[test]
    fn a_password_file_is_one_line_however_it_was_saved() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let args = args("127.0.0.1:0", Some(file.path()));
        for saved in ["a secret", "a secret\n", "\u{feff}a secret\r\n\r\n"] {
            std::fs::write(&file, saved).unwrap();
            let users = Security::load(&args, false).unwrap().users;
            let is_taken =
                |it: &str| users.log_in((1, Source::LOCAL), b"default", it.as_bytes()).is_ok();
            assert_eq!(["a secret", "a secre"].map(is_taken), [true, false]);
        }
        for saved in ["", "\n", "two\nlines"] {
            std::fs::write(&file, saved).unwrap();
            assert!(refusal(&args).contains("on one line"));
        }
    }
}
