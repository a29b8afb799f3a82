//! The threads that serve connections.
//!
//! Each has a runtime of its own, so that no thread wakes another to share out work. There is one until that is fully
//! busy, and connections then move between two of their turns. See journal/threads-by-need.md.

use std::cell::RefCell;
use std::future::poll_fn;
use std::hash::BuildHasher;
use std::io;
use std::num::NonZeroUsize;
use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::Duration;

use foldhash::fast::FixedState;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::time::{Instant, sleep};

use crate::balance::{Balance, Move};
use crate::cache::prefetch;
use crate::heartbeat::{Heartbeat, Watch};
use crate::limits::MAX_CONNECTIONS;
use crate::{hub, naps};

/// Unless told otherwise, it uses up to this many threads.
const MOST: usize = 8;
const LOOK_EVERY: Duration = Duration::from_millis(250);

pub(crate) struct Threads {
    all: RefCell<Vec<(Runtime, Arc<Thread>)>>,
    /// Absent if their number is fixed.
    balance: Option<RefCell<Balance>>,
}

struct Thread {
    runtime: Handle,
    heartbeat: Arc<Heartbeat>,
    has_order: AtomicBool,
    order: Mutex<Option<Order>>,
}

/// Has a thread's connections move as they have their next turns.
struct Order {
    to: Arc<Thread>,
    /// Present if only half of them do. It decides which.
    seed: Option<u64>,
}

impl Threads {
    /// With `count`, connections are spread over that many, and stay.
    pub(crate) fn new(count: Option<NonZeroUsize>) -> io::Result<Self> {
        let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let all = (0..count.map_or(1, NonZeroUsize::get))
            .map(|_| start())
            .collect::<io::Result<Vec<_>>>()?;
        let balance = count.is_none().then(|| Balance::new(cores.div_ceil(2).min(MOST)).into());
        Ok(Self { all: all.into(), balance })
    }

    /// The thread that also watches the listening socket.
    pub(crate) fn first(&self) -> (Handle, Arc<Heartbeat>) {
        let first = &self.all.borrow()[0].1;
        (first.runtime.clone(), first.heartbeat.clone())
    }

    /// Runs a connection. Its task is given the watch that it must run under.
    pub(crate) fn spawn<F: Future<Output = ()> + Send + 'static>(
        &self,
        id: u64,
        task: impl FnOnce(Arc<Watch>) -> F,
    ) {
        let all = self.all.borrow();
        let in_use =
            self.balance.as_ref().map_or(all.len(), |it| it.borrow().in_use().min(all.len()));
        let thread = all[id as usize % in_use].1.clone();
        let watch = thread.heartbeat.watch();
        host(thread, (id, watch.clone()), Box::pin(task(watch)));
    }

    /// Keeps as many threads at work as are needed.
    pub(crate) async fn balance(&self) {
        let Some(balance) = &self.balance else { return std::future::pending().await };
        loop {
            sleep(LOOK_EVERY).await;
            let (mut all, mut balance) = (self.all.borrow_mut(), balance.borrow_mut());
            let change =
                balance.look(Instant::now(), all.iter().map(|it| it.1.heartbeat.cpu_time()));
            // A thread that has been folded still has connections that were silent.
            all.iter().take(balance.in_use()).for_each(|(_, thread)| thread.give(None));
            let Some(Move { from, to, is_whole }) = change else { continue };
            if to == all.len() {
                match start() {
                    Ok(thread) => all.push(thread),
                    Err(error) => {
                        tracing::warn!(%error, "can't start another thread");
                        continue;
                    }
                }
            }
            tracing::debug!(from, to, is_whole, "moving connections to another thread");
            all[from]
                .1
                .give(Some(Order { to: all[to].1.clone(), seed: (!is_whole).then(rand::random) }));
        }
    }
}

impl Thread {
    fn give(&self, order: Option<Order>) {
        self.has_order.store(order.is_some(), Relaxed);
        *self.order.lock().expect("never poisoned") = order;
    }

    /// Where a connection must move to.
    fn destination(&self, id: u64) -> Option<Arc<Self>> {
        if !self.has_order.load(Relaxed) {
            return None;
        }
        let order = self.order.lock().expect("never poisoned");
        let is_chosen = |seed| FixedState::with_seed(seed).hash_one(id).is_multiple_of(2);
        order.as_ref().filter(|it| it.seed.is_none_or(is_chosen)).map(|it| it.to.clone())
    }
}

/// Runs a connection's task on a thread, until it ends or must move.
fn host<F: Future<Output = ()> + Send + 'static>(
    thread: Arc<Thread>,
    (id, watch): (u64, Arc<Watch>),
    mut task: Pin<Box<F>>,
) {
    thread.runtime.clone().spawn(async move {
        let next = poll_fn(|cx| {
            prefetch(&*watch);
            prefetch(&*task);
            match task.as_mut().poll(cx) {
                Poll::Ready(()) => Poll::Ready(None),
                Poll::Pending => {
                    thread.destination(id).map_or(Poll::Pending, |it| Poll::Ready(Some(it)))
                }
            }
        });
        if let Some(next) = next.await {
            watch.move_to(&next.heartbeat);
            host(next, (id, watch), task);
        }
    });
}

/// A current-thread runtime would make a system call for every result that a client's thread hands
/// it. This kind makes one only if its worker sleeps.
pub(crate) fn runtime(name: &str) -> io::Result<Runtime> {
    builder(name).build()
}

fn builder(name: &str) -> Builder {
    let mut builder = Builder::new_multi_thread();
    // A heartbeat relies on each poll to report every socket that is ready.
    builder.max_io_events_per_tick(2 * MAX_CONNECTIONS);
    builder.worker_threads(1).thread_name(name).enable_all();
    builder
}

fn start() -> io::Result<(Runtime, Arc<Thread>)> {
    let nap = || {
        if hub::are_clients_gathering() {
            naps::take();
        }
    };
    let runtime = builder("gateway").on_thread_park(nap).build()?;
    let (heartbeat, (has_order, order)) = (Heartbeat::start(runtime.handle()), Default::default());
    let thread = Thread { runtime: runtime.handle().clone(), heartbeat, has_order, order };
    Ok((runtime, thread.into()))
}

#[test]
fn a_connection_loses_no_input_as_it_moves_between_threads() {
    use std::io::{Read, Write};

    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let threads = Threads::new(NonZeroUsize::new(2)).unwrap();
    let both = [0, 1].map(|at| threads.all.borrow()[at].1.clone());
    let (mut peer, own) = std::os::unix::net::UnixStream::pair().unwrap();
    own.set_nonblocking(true).unwrap();
    peer.set_read_timeout(Some(Duration::from_secs(600))).unwrap();
    let visited = Arc::new(Mutex::new(Vec::new()));
    let visits = visited.clone();
    let echo = async move {
        let stream = tokio::net::UnixStream::from_std(own).unwrap();
        let mut socket = crate::listener::Socket::new(tokio_util::either::Either::Right(stream));
        while let Ok(byte) = socket.read_u8().await {
            visits.lock().unwrap().push(std::thread::current().id());
            socket.write_u8(byte).await.unwrap();
        }
    };
    threads.spawn(0, |watch| async move { _ = watch.run(Box::pin(echo)).await });
    for byte in 0..=u8::MAX {
        let to = usize::from(byte / 8 % 2);
        both[to].give(None);
        both[1 - to].give(Some(Order { to: both[to].clone(), seed: None }));
        let mut echoed = [0];
        peer.write_all(&[byte]).and_then(|()| peer.read_exact(&mut echoed)).unwrap();
        assert_eq!(echoed, [byte]);
    }
    let mut visited = visited.lock().unwrap();
    visited.dedup();
    assert!(visited.len() > 1);
    both.iter().for_each(|thread| thread.give(None));
}
