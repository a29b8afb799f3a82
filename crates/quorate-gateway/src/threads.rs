//! The threads that serve connections.
//!
//! A connection stays on one thread, which has a runtime of its own, so that no thread wakes another
//! to share out work. The fewest threads that keep up cost the least, so they fill one by one.

use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;

use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::task::TaskTracker;

/// Unless told otherwise, it uses up to this many threads.
const MOST: usize = 8;
/// It starts another when each has this many connections. A thread takes about 40,000 unpipelined
/// commands a second, and a busy connection sends a few hundred.
const CROWD: usize = 256;

pub(crate) struct Threads {
    /// Each with a token that its connections hold.
    runtimes: Vec<(Runtime, Arc<()>)>,
    most: usize,
    crowd: usize,
}

impl Threads {
    /// With `count`, connections are spread over that many from the start.
    pub(crate) fn new(count: Option<NonZeroUsize>) -> io::Result<Self> {
        let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let (most, crowd) = count.map_or((cores.min(MOST), CROWD), |count| (count.get(), 1));
        Ok(Self { runtimes: vec![start()?], most, crowd })
    }

    /// The thread that also accepts connections.
    pub(crate) fn first(&self) -> Handle {
        self.runtimes[0].0.handle().clone()
    }

    /// Runs a connection on the first thread that has room, or else on the one that has fewest.
    pub(crate) fn spawn(
        &mut self,
        tracker: &TaskTracker,
        task: impl Future<Output = ()> + Send + 'static,
    ) {
        let load = |(_, token): &&(Runtime, Arc<()>)| Arc::strong_count(token) - 1;
        let has_room = |runtime: &&(Runtime, Arc<()>)| load(runtime) < self.crowd;
        if self.runtimes.len() < self.most && self.runtimes.iter().find(has_room).is_none() {
            match start() {
                Ok(runtime) => self.runtimes.push(runtime),
                Err(error) => tracing::warn!(%error, "can't start another thread"),
            }
        }
        let chosen = self.runtimes.iter().find(has_room).or(self.runtimes.iter().min_by_key(load));
        let (runtime, token) = chosen.expect("there is a runtime");
        let token = token.clone();
        let counted = async move {
            task.await;
            drop(token);
        };
        tracker.spawn_on(counted, runtime.handle());
    }
}

/// A current-thread runtime would make a system call for every result that a client's thread hands
/// it. This kind makes one only if its worker sleeps.
fn start() -> io::Result<(Runtime, Arc<()>)> {
    let runtime = Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("gateway")
        .enable_all()
        .build()?;
    Ok((runtime, Arc::default()))
}
