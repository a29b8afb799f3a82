// Real replicas on threads of this process, with real sockets and disks. The documentation's
// examples include this file, so it can have no inner attributes.

use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use quorate_client::admin::Admin;
use quorate_client::keys::{Access, Owner, Role};
use quorate_client::{Client, Options};
use quorate_member::{Event, Machine, Output};
use quorate_protocol::credential::{Holder, Revocation};
use quorate_protocol::crypto::{Cluster, PublicKey, SecretKey, Signed};
use quorate_protocol::fact::Fact;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::{Map, Node};
use quorate_protocol::placement;
use quorate_protocol::status::Status;
use quorate_protocol::time::{Micros, Now};
use quorate_replica::{Config, Replica};
use rand::RngExt;

/// Generous, since tests assert no speed.
pub const PATIENCE: Duration = Duration::from_secs(30);

/// A cluster with one namespace.
pub struct TestCluster {
    pub map: Map,
    pub operator: SecretKey,
    pub owner: Owner,
    pub servers: Vec<Server>,
    pub dir: tempfile::TempDir,
}

pub struct Server {
    pub node: Node,
    pub config: Config,
    running: Option<(Arc<AtomicBool>, JoinHandle<()>)>,
    _memory: tempfile::TempDir,
}

impl TestCluster {
    /// Starts a cluster with f = 1.
    pub fn start(groups: usize) -> Self {
        Self::tolerating(1, groups)
    }

    /// Returns once every replica votes.
    pub fn tolerating(faults: u8, groups: usize) -> Self {
        let size = (3 * usize::from(faults) + 1) * groups;
        let dir = tempfile::tempdir().unwrap();
        let operator = SecretKey::generate(&mut rand::rng());
        let cluster = Cluster { operator: operator.public(), nonce: rand::rng().random() };
        let servers: Vec<Server> = (0..size).map(|i| Server::new(&dir, i)).collect();
        let nodes: Vec<Node> = servers.iter().map(|server| server.node.clone()).collect();
        let map =
            Map::sign(placement::first_map(cluster, faults, &nodes).unwrap(), &operator).unwrap();
        quorate_files::write_map(&dir.path().join("cluster.map"), &map).unwrap();
        let owner = Owner::create(&cluster, &operator).unwrap();
        owner.issue(Role::Writer, None).save(&dir.path().join("app.credential")).unwrap();

        let mut this = Self { map, operator, owner, servers, dir };
        let config = "map_file = 'cluster.map'\ncredential_file = 'app.credential'\n";
        std::fs::write(this.config(), format!("{config}timeout_ms = 30000\n")).unwrap();
        for server in &mut this.servers {
            quorate_replica::format(&server.config).unwrap();
            server.start(|replica| replica);
        }
        this.wait_until_voting();
        this
    }

    /// A writer's configuration file.
    pub fn config(&self) -> PathBuf {
        self.dir.path().join("client.toml")
    }

    pub fn client(&self) -> Client {
        Client::open(self.config()).unwrap()
    }

    pub fn client_with(&self, access: &Access) -> Client {
        let options = Options { timeout: PATIENCE, ..Options::default() };
        Client::new(self.map.clone(), access, options).unwrap()
    }

    pub fn admin(&self) -> Admin {
        Admin::as_operator(self.map.clone(), &self.operator).unwrap()
    }

    /// The fact that only ends a credential's sessions, as an unfinished revocation leaves it.
    #[allow(dead_code, reason = "only some of the tests that include this file use it")]
    pub fn revocation(&self, key: PublicKey) -> Fact {
        let Access { cluster, credential, key: owner, .. } = &self.owner.own_access();
        let revocation = Revocation(Holder { namespace: self.owner.namespace(), key });
        Fact::Revoked(Box::new((
            credential.admission.clone(),
            Signed::new(cluster, owner, revocation),
        )))
    }

    pub fn wait_until_voting(&self) {
        let (mut admin, started) = (self.admin(), Instant::now());
        loop {
            let statuses = admin.statuses(PATIENCE);
            let mut conditions =
                statuses.values().map(|s| s.as_ref().map(|s| s.standing.condition));
            if conditions.all(|condition| condition == Ok(Condition::Voting)) {
                return;
            }
            assert!(started.elapsed() < PATIENCE, "not every replica votes: {statuses:#?}");
            std::thread::sleep(Duration::from_millis(20));
        }
    }
}

impl Server {
    pub fn new(dir: &tempfile::TempDir, index: usize) -> Self {
        let path = |name: &str| dir.path().join(format!("{index}.{name}"));
        let key = SecretKey::generate(&mut rand::rng());
        quorate_files::write_key(&path("key"), quorate_files::NODE_KEY, &key).unwrap();
        // On a loopback address of its own, no other socket takes the port while it is stopped.
        let [a, b, c] = [(); 3].map(|()| rand::rng().random_range(2..255));
        let listener = TcpListener::bind((Ipv4Addr::new(127, a, b, c), 0)).unwrap();
        let listen = listener.local_addr().unwrap();
        let node = Node {
            name: format!("server-{index}"),
            provider: format!("provider-{}", index % 4),
            address: listen.to_string(),
            key: key.public(),
        };
        let memory = tempfile::tempdir_in("/dev/shm").unwrap();
        let config = Config {
            key_file: path("key"),
            key_command: Vec::new(),
            format_record: None,
            map_file: dir.path().join("cluster.map"),
            data_dir: path("data"),
            runtime_dir: memory.path().join("run"),
            listen,
            metrics: None,
            tuning: quorate_replica::Tuning { page_records: 100, ..Default::default() },
        };
        Self { node, config, running: None, _memory: memory }
    }

    /// Starts or restarts it, with its state machine wrapped.
    pub fn start<M: Machine>(&mut self, wrap: impl FnMut(Replica) -> M + Send + 'static) {
        self.stop();
        // A child that another test's thread is starting has a copy of the old listener until its exec.
        let started = Instant::now();
        while TcpStream::connect(self.config.listen).is_ok() {
            assert!(started.elapsed() < PATIENCE, "its address is still taken");
            std::thread::sleep(Duration::from_millis(5));
        }
        let (config, stop) = (self.config.clone(), Arc::new(AtomicBool::new(false)));
        let flag = stop.clone();
        let serve = move || quorate_replica::serve_until(&config, &flag, wrap).unwrap();
        self.running = Some((stop, std::thread::spawn(serve)));
        while TcpStream::connect(self.config.listen).is_err() {
            assert!(started.elapsed() < PATIENCE, "it does not listen");
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    pub fn stop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            stop.store(true, Ordering::Relaxed);
            assert!(thread.join().is_ok() || std::thread::panicking(), "a replica failed");
        }
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.stop();
    }
}

/// Comes between a replica and its driver.
pub trait Meddler {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        replica.handle(now, event);
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>);

    fn next_wake(&self) -> Micros {
        Micros::MAX
    }
}

/// A replica with a [`Meddler`], for [`Server::start`].
pub struct Meddled<M>(pub Replica, pub M);

impl<M: Meddler> Machine for Meddled<M> {
    fn handle(&mut self, now: Now, event: Event) {
        self.1.handle(&mut self.0, now, event);
    }

    fn poll(&mut self, now: Now, outputs: &mut Vec<Output>) {
        self.1.poll(&mut self.0, now, outputs);
    }

    fn next_wake(&self) -> Micros {
        self.0.next_wake().min(self.1.next_wake())
    }

    fn status(&self) -> Status {
        self.0.status()
    }

    fn map(&self) -> &Map {
        self.0.map()
    }
}
