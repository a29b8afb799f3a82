//! Reaches the Redis database that an import is to copy, and refuses a server whose copy would be wrong.

use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use redis::{
    ClientTlsConfig, Connection, ConnectionAddr, IntoConnectionInfo, ProtocolVersion,
    TlsCertificates, cmd,
};

const TIMEOUT: Duration = Duration::from_secs(60);
/// An idle master sends its replicas a ping every ten seconds.
const LONGEST_SILENCE: Duration = Duration::from_secs(25);
const POLL: Duration = Duration::from_millis(100);

const BAD_URL: &str = "--from needs a URL such as redis://HOST:PORT/DATABASE, or rediss:// for \
    TLS, with no `?` or `#`. Percent-encode those in a password";

const LOST_MASTER: &str = "it is a replica that has lost its master, so its keys may be old or \
    missing. Import from the master. If that is gone for good, run `REPLICAOF NO ONE` on the replica";

const IS_AN_AUTHORITY: &str = "the server's certificate is marked as an authority's, as openssl's \
    self-signed ones are by default, and such a one may only sign others. Give the server one that \
    was made with `-addext basicConstraints=CA:FALSE`";

/// The certificate that an import shows to a server which asks for one.
#[derive(Debug, clap::Args)]
pub(super) struct ClientCertificate {
    /// With rediss://, a PEM file with the client's certificate
    #[arg(long, value_name = "PATH", requires = "tls_key", conflicts_with = "file")]
    tls_cert: Option<PathBuf>,
    /// A PEM file with that certificate's key
    #[arg(long, value_name = "PATH", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
}

impl ClientCertificate {
    fn load(&self) -> Result<Option<ClientTlsConfig>> {
        let Some((cert, key)) = self.tls_cert.as_ref().zip(self.tls_key.as_ref()) else {
            return Ok(None);
        };
        let read = |path: &Path| quorate_files::read_text(path).map(|it| it.as_bytes().to_vec());
        let loaded = ClientTlsConfig { client_cert: read(cert)?, client_key: read(key)? };
        quorate_files::ensure_private(key)?;
        Ok(Some(loaded))
    }
}

/// A connection to the database, and the database's number. No error quotes `url`, which may have a password.
pub(super) fn connect(url: &str, certificate: &ClientCertificate) -> Result<(Connection, i64)> {
    let url = redis::parse_redis_url(url).context(BAD_URL)?;
    let address = url.clone().into_connection_info().ok().context(BAD_URL)?;
    // The library ignores any other option, such as the `?db=2` by which some clients choose a database.
    let known: &[_] = match address.addr() {
        ConnectionAddr::Unix(_) => &["protocol", "db", "user", "pass"],
        _ => &["protocol"],
    };
    let is_understood = url.query_pairs().all(|(name, _)| known.contains(&&*name));
    ensure!(is_understood && url.fragment().is_none(), BAD_URL);

    let mut settings = address.redis_settings().clone().set_protocol(ProtocolVersion::RESP2);
    if let (None, Ok(password)) = (settings.password(), std::env::var("REDISCLI_AUTH")) {
        settings = settings.set_password(password);
    }
    let (database, address) = (settings.db(), address.set_redis_settings(settings));
    let client = match certificate.load()? {
        None => redis::Client::open(address)?,
        client_tls => {
            redis::Client::build_with_tls(address, TlsCertificates { client_tls, root_cert: None })?
        }
    };
    let mut connection = client.get_connection_with_timeout(TIMEOUT).map_err(|error| {
        // The library keeps only the text of that error.
        match error.to_string().contains("CaUsedAsEndEntity") {
            true => anyhow!(IS_AN_AUTHORITY),
            false => error.into(),
        }
    })?;
    connection.set_read_timeout(Some(TIMEOUT))?;
    connection.set_write_timeout(Some(TIMEOUT))?;
    await_master(&mut connection)?;
    Ok((connection, database))
}

/// Waits until a replica has heard from its master. Its link counts as up for a minute after that has fallen
/// silent, and for ever if that is itself a replica which has lost its master.
fn await_master(connection: &mut Connection) -> Result<()> {
    let (first, began) = (Info::check(connection)?, Instant::now());
    let Some(offset) = first.get("slave_repl_offset") else { return Ok(()) };
    while Info::check(connection)?.get("slave_repl_offset") == Some(offset) {
        ensure!(began.elapsed() < LONGEST_SILENCE, LOST_MASTER);
        sleep(POLL);
    }
    Ok(())
}

/// The reply to `INFO`.
pub(super) struct Info(String);

impl Info {
    /// Fails unless the server can be copied. That can change at any time.
    pub(super) fn check(connection: &mut Connection) -> Result<Self> {
        let info = Self(cmd("INFO").query(connection)?);
        // Redis counts unsent replies as used memory, and evicts keys to make room for them. No free memory is
        // surely enough: a key's usage is only an estimate, and its reply can be many times larger.
        ensure!(
            info.get("maxmemory") == Some("0")
                || info.get("maxmemory_policy").is_none_or(|it| it == "noeviction"),
            "it evicts keys at its maxmemory, and reading it takes memory. Run `CONFIG SET \
             maxmemory-policy noeviction` or `CONFIG SET maxmemory 0` on it, and undo that after the import"
        );
        ensure!(
            info.get("cluster_enabled") != Some("1"),
            "it is part of a Redis Cluster, and only a single server can be imported"
        );
        ensure!(info.get("master_link_status").is_none_or(|it| it == "up"), LOST_MASTER);
        Ok(info)
    }

    fn fields(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.lines().filter_map(|line| line.split_once(':'))
    }

    fn get(&self, name: &str) -> Option<&str> {
        self.fields().find(|field| field.0 == name).map(|field| field.1)
    }

    /// The numbers of the databases that have keys.
    pub(super) fn databases(&self) -> impl Iterator<Item = i64> {
        self.fields().filter_map(|(name, _)| name.strip_prefix("db")?.parse().ok())
    }

    /// Whether any hash of the database has fields with deadlines of their own.
    pub(super) fn has_expiring_fields(&self, database: i64) -> bool {
        let counts = self.get(&format!("db{database}")).unwrap_or_default().split(',');
        counts.filter_map(|count| count.split_once('=')).any(|(name, count)| {
            ["subexpiry", "keys_with_volatile_items"].contains(&name) && count != "0"
        })
    }
}
