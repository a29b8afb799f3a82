//! A cluster with f = 1, each server on a thread of the test's process.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use quorate_protocol::crypto::{self, SecretKey};
use quorate_protocol::map::{Map, Node};
use quorate_protocol::placement;
use quorate_replica::{Config, Tuning};
use tempfile::TempDir;

pub const PATIENCE: Duration = Duration::from_secs(30);

pub fn key(name: u8) -> SecretKey {
    SecretKey::from_seed([name; 32])
}

pub fn operator() -> SecretKey {
    key(100)
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "never: {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub struct Server {
    pub config: Config,
    pub node: Node,
    running: Option<(Arc<AtomicBool>, JoinHandle<anyhow::Result<()>>)>,
    _memory: TempDir,
}

impl Server {
    /// A formatted server that is not running.
    pub fn new(dir: &TempDir, name: u8) -> Self {
        // Each has a loopback address to itself, so that nothing takes its ports while it is down.
        static NEXT: AtomicU8 = AtomicU8::new(1);
        let [.., high, low] = std::process::id().to_be_bytes();
        let ip = Ipv4Addr::new(127, high | 0x80, low, NEXT.fetch_add(1, Ordering::Relaxed));
        let free = [(); 2].map(|()| TcpListener::bind((ip, 0)).unwrap());
        let [listen, metrics] = free.map(|listener| listener.local_addr().unwrap());
        let path = |what| dir.path().join(format!("{what}{name}"));
        let memory = tempfile::tempdir_in("/dev/shm").unwrap();
        let config = Config {
            key_file: path("key"),
            key_command: Vec::new(),
            format_record: None,
            map_file: dir.path().join("map"),
            data_dir: path("data"),
            runtime_dir: memory.path().join("run"),
            listen,
            metrics: Some(metrics),
            tuning: Tuning { pull_interval_us: 50_000, ..Tuning::default() },
        };
        quorate_files::write_key(&config.key_file, quorate_files::NODE_KEY, &key(name)).unwrap();
        quorate_replica::format(&config).unwrap();
        let node = Node {
            name: format!("s\"{name}"),
            provider: format!("p{name}"),
            address: listen.to_string(),
            key: key(name).public(),
        };
        Self { config, node, running: None, _memory: memory }
    }

    pub fn start(&mut self) {
        let stop = Arc::new(AtomicBool::new(false));
        let (config, flag) = (self.config.clone(), stop.clone());
        let thread =
            std::thread::spawn(move || quorate_replica::serve_until(&config, &flag, |r| r));
        self.running = Some((stop, thread));
    }

    pub fn has_exited(&self) -> bool {
        self.running.as_ref().is_none_or(|(_, thread)| thread.is_finished())
    }

    pub fn stop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            stop.store(true, Ordering::Relaxed);
            let result = thread.join();
            if !std::thread::panicking() {
                result.unwrap().unwrap();
            }
        }
    }

    /// The whole HTTP response, or nothing if the server is not listening.
    pub fn http(&self, path: &str) -> String {
        let mut response = String::new();
        if let Ok(mut stream) = TcpStream::connect(self.config.metrics.unwrap()) {
            write!(stream, "GET {path} HTTP/1.1\r\nHost: test\r\n\r\n").unwrap();
            stream.read_to_string(&mut response).unwrap();
        }
        response
    }

    pub fn metric(&self, name: &str) -> Option<u64> {
        let prefix = format!("quorate_replica_{name} ");
        self.http("/metrics").lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
    }

    #[track_caller]
    pub fn wait_until_ready(&self) {
        eventually("ready", || self.http("/readyz").starts_with("HTTP/1.1 200"));
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.stop();
    }
}

pub struct Cluster {
    pub servers: Vec<Server>,
    pub map: Map,
    pub dir: TempDir,
}

impl Cluster {
    pub fn formatted() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let servers: Vec<_> = (0..4).map(|name| Server::new(&dir, name)).collect();
        let nodes: Vec<_> = servers.iter().map(|server| server.node.clone()).collect();
        let cluster = crypto::Cluster { operator: operator().public(), nonce: 1 };
        let body = placement::first_map(cluster, 1, &nodes).unwrap();
        let map = Map::sign(body, &operator()).unwrap();
        quorate_files::write_map(&servers[0].config.map_file, &map).unwrap();
        Self { servers, map, dir }
    }

    pub fn voting() -> Self {
        let mut cluster = Self::formatted();
        cluster.servers.iter_mut().for_each(Server::start);
        cluster.servers.iter().for_each(Server::wait_until_ready);
        cluster
    }
}
