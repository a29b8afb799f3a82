//! The threads that serve connections.
//!
//! A connection stays on one thread, which has a runtime of its own, so that no thread wakes another
//! to share out work. The fewest threads that keep up cost the least, so they fill one by one.

use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;

use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::task::TaskTracker;

use crate::heartbeat::{Heartbeat, Watch};
use crate::limits::MAX_CONNECTIONS;

/// Unless told otherwise, it uses up to this many threads.
const MOST: usize = 8;
/// It starts another when each has this many connections. A thread takes about 40,000 unpipelined
/// commands a second, and a busy connection sends a few hundred.
const CROWD: usize = 256;

pub(crate) struct Threads {
    threads: Vec<Thread>,
    most: usize,
    crowd: usize,
}

struct Thread {
    runtime: Runtime,
    heartbeat: Arc<Heartbeat>,
    /// Each of its connections holds a clone.
    token: Arc<()>,
}

impl Threads {
    /// With `count`, connections are spread over that many from the start.
    pub(crate) fn new(count: Option<NonZeroUsize>) -> io::Result<Self> {
        let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let (most, crowd) = count.map_or((cores.min(MOST), CROWD), |count| (count.get(), 1));
        Ok(Self { threads: vec![start()?], most, crowd })
    }

    /// The thread that also watches the listening socket.
    pub(crate) fn first(&self) -> (Handle, Arc<Heartbeat>) {
        (self.threads[0].runtime.handle().clone(), self.threads[0].heartbeat.clone())
    }

    /// Runs a connection on the first thread that has room, or else on the one that has fewest.
    pub(crate) fn spawn<F: Future<Output = ()> + Send + 'static>(
        &mut self,
        tracker: &TaskTracker,
        task: impl FnOnce(Arc<Watch>) -> F,
    ) {
        let load = |thread: &&Thread| Arc::strong_count(&thread.token) - 1;
        let has_room = |thread: &&Thread| load(thread) < self.crowd;
        if self.threads.len() < self.most && self.threads.iter().find(has_room).is_none() {
            match start() {
                Ok(thread) => self.threads.push(thread),
                Err(error) => tracing::warn!(%error, "can't start another thread"),
            }
        }
        let chosen = self.threads.iter().find(has_room).or(self.threads.iter().min_by_key(load));
        let Thread { runtime, heartbeat, token } = chosen.expect("there is a thread");
        let (task, token) = (task(heartbeat.watch()), token.clone());
        let counted = async move {
            task.await;
            drop(token);
        };
        tracker.spawn_on(counted, runtime.handle());
    }
}

/// A current-thread runtime would make a system call for every result that a client's thread hands
/// it. This kind makes one only if its worker sleeps.
pub(crate) fn runtime(name: &str) -> io::Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    // A heartbeat relies on each poll to report every socket that is ready.
    builder.max_io_events_per_tick(2 * MAX_CONNECTIONS);
    builder.worker_threads(1).thread_name(name).enable_all().build()
}

fn start() -> io::Result<Thread> {
    let runtime = runtime("gateway")?;
    Ok(Thread { heartbeat: Heartbeat::start(runtime.handle()), runtime, token: Arc::default() })
}
