//! The gateway's command line.

use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::str::FromStr;

use quorate_net::listen_address;

/// Serve the Redis protocol, using the keys in the client configuration.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Where to listen: IP:PORT or unix:PATH. Anything but loopback needs a password and TLS.
    /// Without a password, only the gateway's own user is served
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:6380")]
    pub listen: Listen,
    /// Let this group's members use the Unix socket. The gateway's user must be one of them
    #[arg(long, value_name = "GROUP", value_parser = group_id)]
    pub socket_group: Option<u32>,
    /// A file whose one line is the password that clients must give
    #[arg(long, value_name = "PATH")]
    pub password_file: Option<PathBuf>,
    /// A file of users with their passwords and rights, in the syntax of Valkey's ACL files
    #[arg(long, value_name = "PATH", conflicts_with = "password_file")]
    pub users_file: Option<PathBuf>,
    /// The certificate chain to serve TLS with, as PEM
    #[arg(long, value_name = "PATH", requires = "tls_key")]
    pub tls_cert: Option<PathBuf>,
    /// The certificate's private key, as PEM
    #[arg(long, value_name = "PATH", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,
    /// Serve /metrics, /livez and /readyz over HTTP at this IP:PORT
    #[arg(long, value_name = "ADDRESS", value_parser = listen_address)]
    pub metrics: Option<SocketAddr>,
    /// Let FLUSHDB and FLUSHALL delete every key of the namespace
    #[arg(long)]
    pub allow_flush: bool,
    /// Run a connection's commands on different keys concurrently, and so in any order. Pipelines
    /// are then faster, but a caller must wait for each reply that a later command depends on
    #[arg(long)]
    pub unordered_pipelines: bool,
    /// Spread connections over this many threads [default: as many as are needed, up to 8]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    /// Spread keys over this many threads that talk to the replicas [default: as many as are needed, up to 4]
    #[arg(long, value_name = "N")]
    pub client_threads: Option<NonZeroUsize>,
    /// Forward each read to the one of these gateways that serves its key's group. Give every
    /// gateway the same list, itself included, and the same credential. It helps with tens of groups
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', value_parser = peer)]
    pub peers: Vec<String>,
    /// Take other gateways' commands at this IP:PORT, over TLS under the credential's key
    /// [default: a free port at the IP address of --listen, or on loopback]
    #[arg(long, value_name = "ADDRESS", value_parser = listen_address)]
    pub peer_listen: Option<SocketAddr>,
    /// Run every write here, even if other gateways contend for its key. Without --peer-listen, no
    /// port is then opened for them
    #[arg(long)]
    pub no_homes: bool,
    /// Only check that the gateway could restart with these options and files, as SIGUSR2 does first
    #[arg(long, hide = true)]
    pub check: bool,
}

impl Args {
    /// Where to take other gateways' links. By default that is open to no machine that `listen` is closed to.
    pub(crate) fn peer_address(&self, may_write: bool) -> Option<SocketAddr> {
        let ip = match self.listen {
            Listen::Tcp(address) => address.ip(),
            Listen::Unix(_) => Ipv4Addr::LOCALHOST.into(),
        };
        self.peer_listen.or((may_write && !self.no_homes).then_some(SocketAddr::new(ip, 0)))
    }
}

fn peer(text: &str) -> Result<String, &'static str> {
    match text.trim().rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => {
            Ok(text.trim().into())
        }
        _ => Err("expected HOST:PORT"),
    }
}

fn group_id(name: &str) -> Result<u32, String> {
    match nix::unistd::Group::from_name(name) {
        Ok(Some(group)) => Ok(group.gid.as_raw()),
        _ => name.parse().map_err(|_| "there is no such group".into()),
    }
}

/// An address to listen on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Listen {
    /// A TCP port.
    Tcp(SocketAddr),
    /// A Unix socket.
    Unix(PathBuf),
}

impl FromStr for Listen {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.strip_prefix("unix:") {
            Some("") => Err("expected a path after unix:".into()),
            Some(path) => Ok(Self::Unix(path.into())),
            None => {
                listen_address(text).map(Self::Tcp).map_err(|why| format!("{why}, or unix:PATH"))
            }
        }
    }
}

impl fmt::Display for Listen {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Tcp(address) => address.fmt(f),
            Self::Unix(path) => write!(f, "unix:{}", path.display()),
        }
    }
}
