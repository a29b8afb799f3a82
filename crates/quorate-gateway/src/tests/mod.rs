//! Whole connections, over an in-memory pipe and a scripted store, in virtual time.

mod commands;
mod limits;
mod ordering;

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::action::fold;
use crate::connection::{self, Shared};
use crate::limits::{Budget, SHARED_BYTES};
use crate::metrics::Metrics;
use crate::resp::{Protocol, Reply};
use crate::store::{Failure, Operation, Store};

pub(crate) fn request(words: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let words = words.iter().map(|word| Reply::Bulk(Bytes::copy_from_slice(word.as_ref())));
    let mut encoded = Vec::new();
    Reply::Array(words.collect()).encode(Protocol::Resp2, &mut encoded);
    encoded
}

/// What becomes of one operation.
#[derive(Clone, Copy, Debug)]
enum Fate {
    /// It takes effect after this many milliseconds.
    After(u64),
    NotApplied,
    /// It takes effect, and is reported as unknown.
    Unknown,
}

#[derive(Default)]
struct State {
    values: HashMap<Bytes, Option<Bytes>>,
    /// For the next operations to start. Those after them take a millisecond.
    fates: VecDeque<Fate>,
    started: Vec<&'static str>,
}

#[derive(Clone, Default)]
struct Memory(Arc<Mutex<State>>);

impl Memory {
    fn run(
        &self,
        kind: &'static str,
        key: &[u8],
        effect: impl FnOnce(&mut Option<Bytes>) -> Option<Bytes> + Send + 'static,
    ) -> <Self as Store>::Call {
        let (memory, key) = (self.clone(), Bytes::copy_from_slice(key));
        let mut state = self.0.lock().unwrap();
        state.started.push(kind);
        let fate = state.fates.pop_front().unwrap_or(Fate::After(1));
        let operation = tokio::spawn(async move {
            sleep(Duration::from_millis(if let Fate::After(delay) = fate { delay } else { 10 }))
                .await;
            let apply = || effect(memory.0.lock().unwrap().values.entry(key).or_default());
            match fate {
                Fate::After(_) => Ok(apply()),
                Fate::NotApplied => Err(Failure::not_applied("no\r\nquorum")),
                Fate::Unknown => {
                    apply();
                    Err(Failure { outcome_unknown: true, cause: "deadline".into() })
                }
            }
        });
        operation.map(Result::unwrap).boxed()
    }
}

impl Store for Memory {
    type Call = BoxFuture<'static, Result<Option<Bytes>, Failure>>;

    fn start(&self, key: &Bytes, operation: Operation) -> Self::Call {
        match operation {
            Operation::Get => self.run("get", key, |stored| stored.clone()),
            Operation::Put(value) => self.run("put", key, |stored| {
                *stored = value;
                None
            }),
            Operation::Update(actions) => self.run("update", key, move |stored| {
                std::mem::replace(stored, fold(stored.clone(), actions.iter()).value)
            }),
        }
    }
}

struct Gateway(Arc<Shared<Memory>>);

impl Gateway {
    fn new() -> Self {
        Self::with(|_| {})
    }

    fn with(configure: impl FnOnce(&mut Shared<Memory>)) -> Self {
        let mut shared = Shared {
            store: Memory::default(),
            password: None,
            budget: Budget::new(SHARED_BYTES),
            metrics: Metrics::new(&mut Default::default()),
            stopping: Default::default(),
        };
        configure(&mut shared);
        Self(Arc::new(shared))
    }

    fn script(&self, fates: impl IntoIterator<Item = Fate>) {
        self.0.store.0.lock().unwrap().fates.extend(fates);
    }

    /// The operations that have started since it was last asked.
    fn started(&self) -> Vec<&'static str> {
        std::mem::take(&mut self.0.store.0.lock().unwrap().started)
    }

    fn connect(&self) -> Peer {
        let (stream, theirs) = tokio::io::duplex(1 << 16);
        let shared = self.0.clone();
        let task = tokio::spawn(async move { connection::serve(theirs, 7, &shared).await });
        Peer { stream, task }
    }
}

struct Peer {
    stream: DuplexStream,
    task: JoinHandle<io::Result<()>>,
}

impl Peer {
    async fn send(&mut self, bytes: impl AsRef<[u8]>) {
        self.stream.write_all(bytes.as_ref()).await.unwrap();
    }

    /// All that comes before a second's silence, with `|` for each line break.
    async fn replies(&mut self) -> String {
        let mut bytes = Vec::new();
        while let Ok(Ok(1..)) =
            timeout(Duration::from_secs(1), self.stream.read_buf(&mut bytes)).await
        {}
        String::from_utf8(bytes).unwrap().replace("\r\n", "|")
    }

    /// Pipelines inline commands, which `|` separates.
    async fn ask(&mut self, commands: &str) -> String {
        self.send(commands.replace('|', "\r\n") + "\r\n").await;
        self.replies().await
    }

    async fn closed(self) -> io::Result<()> {
        timeout(Duration::from_secs(3600), self.task).await.expect("it closes").unwrap()
    }
}
