//! Whole connections, over an in-memory pipe and a scripted store, in virtual time.

/// Makes a test that runs in virtual time, on gateways whose pipelines are ordered or not.
macro_rules! in_mode {
    ($is_ordered:literal $(#[$attribute:meta])* async fn $name:ident() $body:block) => {
        $(#[$attribute])*
        #[tokio::test(start_paused = true)]
        async fn $name() {
            crate::tests::IS_ORDERED.set($is_ordered);
            $body
        }
    };
}

/// For a test of what only `--unordered-pipelines` does.
macro_rules! unordered {
    ($($test:tt)*) => { in_mode!(false $($test)*); };
}

/// For a test of what holds with that option and without it.
macro_rules! both_modes {
    ($(#[$attribute:meta])* async fn $name:ident() $body:block) => {
        mod $name {
            use super::*;
            in_mode!(true $(#[$attribute])* async fn ordered() $body);
            in_mode!(false $(#[$attribute])* async fn unordered() $body);
        }
    };
}

mod blocking;
mod closes;
mod collections;
mod commands;
mod crowds;
mod cutoffs;
mod deadlines;
mod failed_exec;
mod given_up;
mod jobs;
mod lifetimes;
mod limits;
mod logins;
mod memory;
mod ordering;
mod pacing;
mod pauses;
mod quotas;
mod refusals;
mod remedies;
mod restarts;
mod retirement;
mod snapshots;
mod stalls;
mod transactions;
mod turns;
mod unread;
mod users;
mod waves;

use std::cell::Cell;
use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{BoxFuture, join_all};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use macro_rules_attribute::apply;
use quorate_client::{Annotated, Cause, Error, Provenance};
use quorate_engine::client::Times;
use quorate_engine::composite::Answer;
use quorate_protocol::time::{Micros, SECOND};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, DuplexStream};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::action::{Value, convert};
use crate::budget::Budget;
use crate::call::Call;
use crate::connection::{self, Accepted, Shared};
use crate::found::{Done, Ended, Found};
use crate::guesses::Source;
use crate::heartbeat::Heartbeat;
use crate::limits::{DEFAULT_TIMEOUT, SHARED_BYTES};
use crate::listing::Listings;
use crate::metrics::Metrics;
use crate::order::{Arrivals, SUPERSEDED, Sender};
use crate::outcome::{Failure, NO_ROOM};
use crate::reading::Reading;
use crate::resp::{Protocol, Reply};
use crate::store::{Operation, Queue, Store};
use crate::transact::latest;
use crate::transaction::Halt;
use crate::users::Users;
use crate::window::InFlight;

thread_local! {
    /// The mode of the gateways that this thread's test makes.
    static IS_ORDERED: Cell<bool> = const { Cell::new(true) };
}

pub(crate) fn request(words: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let words = words.iter().map(|word| Reply::Bulk(Bytes::copy_from_slice(word.as_ref())));
    let mut encoded = Vec::new();
    Reply::Array(words.collect()).encode(Protocol::Resp2, &mut encoded);
    encoded
}

/// One inline command for each of the keys `0`, `1` and so on.
fn each(command: &str, keys: usize) -> String {
    (0..keys).map(|key| format!("{command} {key}\n")).collect()
}

/// What becomes of one operation.
#[derive(Clone, Copy, Debug)]
enum Fate {
    /// It takes effect after this many milliseconds.
    After(u64),
    /// The same, and later operations of its key don't wait for it, as when it has met a lock.
    Overtaken(u64),
    /// It fails by its own fault.
    NotApplied,
    WrongClock,
    /// A full namespace refuses it.
    NoRoom,
    /// The same, only if it leaves a value of more bytes than this.
    RoomFor(usize),
    /// It fails after a second, since too many replicas are down.
    Outage,
    /// The client refuses it as too much, after this many milliseconds in its queue.
    Shed(u64),
    /// It takes effect, and is reported as unknown.
    Unknown,
    /// It is reported as unknown at its deadline.
    Stalled,
    /// It is reported as unknown at once, with a transaction's id.
    Undecided,
    /// It takes effect after waiting this many microseconds for each operation in flight.
    Queued(u64),
    /// It never ends.
    Hung,
    /// It takes so many milliseconds, and is not applied if its deadline comes first.
    Needs(u64),
}

type Values = HashMap<Bytes, Option<Value>>;

/// The time that the store always gives.
const TIMES: Times = Times { earlier: 1_000_000_000, later: 1_001_000_000 };

fn reading() -> Reading {
    Reading { times: TIMES, at: Instant::now() }
}

#[derive(Default)]
struct State {
    values: Values,
    annotations: HashMap<Bytes, Vec<u8>>,
    /// Is cancelled when the last update of a key has ended, or with `true` its last transaction.
    last: HashMap<(Bytes, bool), CancellationToken>,
    /// For the next operations to start.
    fates: VecDeque<Fate>,
    /// For those after them, which otherwise take a millisecond.
    usual_fate: Option<Fate>,
    /// Whether it refuses merged writes at once, as if that were too large.
    refuses_merges: bool,
    reply_room: Option<usize>,
    connections: u64,
    in_flight: usize,
    /// The same, where a merged transaction counts once for each key.
    load: usize,
    /// How many keys the operations that have started may write, in all.
    keys_to_write: usize,
    most_in_flight: usize,
    /// The most keys that one call has used.
    most_keys: usize,
    /// The length of the expired value that each operation reads first.
    expired_bytes: usize,
    /// How many keys each transaction had to settle. It has the time for two.
    unsettled: Vec<usize>,
    /// The keys that have been settled to end a doubt.
    settled: Vec<Bytes>,
    started: Vec<&'static str>,
}

#[derive(Clone, Default)]
struct Memory(Arc<Mutex<State>>);

impl Memory {
    fn run(
        &self,
        (kind, load): (&'static str, usize),
        written: Vec<Bytes>,
        deadline: Instant,
        effect: impl FnOnce(&mut State) -> Found + Send + 'static,
    ) -> BoxFuture<'static, Found> {
        let memory = self.clone();
        let mut state = self.0.lock().unwrap();
        state.started.push(kind);
        state.in_flight += 1;
        state.most_in_flight = state.most_in_flight.max(state.in_flight);
        let fate = state.fates.pop_front().or(state.usual_fate).unwrap_or(Fate::After(1));
        let is_hopeless = matches!(fate, Fate::Needs(it) if Instant::now() + Duration::from_millis(it) > deadline);
        state.load += load;
        let queue = state.load as u64;
        // Like a client, it keeps the order of a key's updates, and lets no transaction pass anything.
        let (ended, mut ahead, is_call) = (CancellationToken::new(), Vec::new(), kind == "call");
        for key in written.into_iter().filter(|_| matches!(fate, Fate::After(_) | Fate::Unknown)) {
            ahead.extend(state.last.get(&(key.clone(), false)).cloned());
            ahead.extend(state.last.insert((key, is_call), ended.clone()));
        }
        let operation = tokio::spawn(async move {
            let _ended = ended.drop_guard();
            match fate {
                Fate::After(delay) | Fate::Overtaken(delay) | Fate::Shed(delay) => {
                    sleep(Duration::from_millis(delay)).await
                }
                Fate::NotApplied
                | Fate::WrongClock
                | Fate::NoRoom
                | Fate::RoomFor(_)
                | Fate::Unknown
                | Fate::Undecided => sleep(Duration::from_millis(10)).await,
                Fate::Outage => {
                    sleep_until(deadline.min(Instant::now() + Duration::from_secs(1))).await
                }
                Fate::Queued(each) => sleep(Duration::from_micros(each * queue)).await,
                Fate::Needs(time) => {
                    sleep_until(deadline.min(Instant::now() + Duration::from_millis(time))).await
                }
                Fate::Stalled => sleep_until(deadline).await,
                Fate::Hung => std::future::pending().await,
            }
            join_all(ahead.iter().map(CancellationToken::cancelled)).await;
            let mut state = memory.0.lock().unwrap();
            (state.in_flight, state.load) = (state.in_flight - 1, state.load - load);
            let before = match fate {
                Fate::RoomFor(room) => {
                    Some((room, state.values.clone(), state.annotations.clone()))
                }
                _ => None,
            };
            let apply = || effect(&mut state);
            let full = Failure { lacks_room: true, ..Failure::own_fault("full") };
            let unknown = Failure::unknown("deadline");
            match fate {
                Fate::Needs(_) if is_hopeless => Err(Failure::not_applied("deadline")),
                Fate::After(_) | Fate::Overtaken(_) | Fate::Queued(_) | Fate::Needs(_) => apply(),
                Fate::Outage => Err(Failure { is_outage: true, ..Failure::not_applied("down") }),
                Fate::Shed(_) => Err(Failure { is_overload: true, ..Failure::not_applied("busy") }),
                Fate::NoRoom => Err(full),
                Fate::RoomFor(_) => {
                    let (done, before) = (apply(), before.expect("it was copied"));
                    if state.values.values().flatten().all(|it| it.bytes.len() <= before.0) {
                        return done;
                    }
                    (_, state.values, state.annotations) = before;
                    Err(full)
                }
                Fate::NotApplied => Err(Failure::own_fault("no\r\nquorum")),
                Fate::WrongClock => {
                    Err(Error::from(Cause::ClockSkew { group: 0, millis: 9000 }).into())
                }
                Fate::Unknown => {
                    _ = apply();
                    Err(unknown)
                }
                Fate::Stalled | Fate::Hung => Err(unknown),
                Fate::Undecided => Err(Failure::undecided("lost", "0".repeat(80).parse().unwrap())),
            }
        });
        operation.map(Result::unwrap).boxed()
    }
}

impl Store for Memory {
    type Queue = Calls;

    fn reply_room(&self) -> usize {
        self.0.lock().unwrap().reply_room.unwrap_or(usize::MAX)
    }

    fn queue(&self) -> Calls {
        Calls(self.clone(), FuturesUnordered::new())
    }
}

struct Calls(Memory, FuturesUnordered<BoxFuture<'static, (u64, Found)>>);

impl Queue for Calls {
    fn push(&mut self, tag: u64, key: &Bytes, operation: Operation, deadline: Instant) {
        if matches!(&operation, Operation::Call(Call::Transact(it), _) if it.is_merged && it.may_write())
            && self.0.0.lock().unwrap().refuses_merges
        {
            return self
                .1
                .push(async move { (tag, Err(Failure::not_applied("too large"))) }.boxed());
        }
        let kind = match operation {
            Operation::Get | Operation::Read(_) => "get",
            Operation::Settle(_) | Operation::Call(Call::Settle(_), _) => "settle",
            Operation::Overwrite(_) => "overwrite",
            Operation::Update(ref batch) if batch.must_write => "rewrite",
            Operation::Update(_) => "update",
            Operation::Clock => "clock",
            Operation::Call(Call::Resolve(_), _) => "resolve",
            Operation::Call(..) => "call",
        };
        if let Operation::Call(call, _) = &operation {
            let most = &mut self.0.0.lock().unwrap().most_keys;
            *most = call.key_count().max(*most);
        }
        let bytes_read = self.0.0.lock().unwrap().expired_bytes;
        let answer = Answer { bytes_read, ..Answer::default() };
        let provenance = (bytes_read > 0).then(|| Provenance::of(&answer));
        let written = match &operation {
            Operation::Call(Call::Transact(transaction), _) => {
                let unsettled = transaction.unsettled();
                unsettled.iter().take(2).for_each(|key| transaction.note_settled(key));
                self.0.0.lock().unwrap().unsettled.push(unsettled.len());
                transaction.keys().cloned().collect()
            }
            Operation::Call(Call::Settle(keys), _) => {
                self.0.0.lock().unwrap().settled.extend_from_slice(keys);
                keys.clone()
            }
            Operation::Get | Operation::Read(_) | Operation::Clock | Operation::Call(..) => {
                Vec::new()
            }
            _ => vec![key.clone()],
        };
        let (load, keys_to_write) = match &operation {
            Operation::Call(Call::Transact(it), _) => (
                if it.is_merged { written.len() } else { 1 },
                it.parts().filter(|part| part.1).count(),
            ),
            _ => (1, written.len()),
        };
        self.0.0.lock().unwrap().keys_to_write += keys_to_write;
        // A real call watches its own deadline.
        let gives_up = matches!(&operation, Operation::Call(Call::Transact(it), _) if it.is_merged && !it.must_resolve)
            || matches!(&operation, Operation::Call(Call::Settle(_), _));
        let fits = match &operation {
            Operation::Call(call, room) => Some(call.fits(room.another())),
            _ => None,
        };
        let (key, began) = (key.clone(), reading());
        let call = self.0.run(
            (kind, load),
            written,
            deadline,
            move |State { values, annotations, .. }| {
                let found = values.get(&key).cloned().flatten();
                let annotation_of = |key: &Bytes| annotations.get(key).cloned().unwrap_or_default();
                match operation {
                    Operation::Get => {}
                    Operation::Read(batch) => {
                        _ = batch.apply(&mut found.clone().map(convert).into(), None)
                    }
                    Operation::Settle(batch)
                    | Operation::Overwrite(batch)
                    | Operation::Update(batch) => {
                        let content = found.clone().filter(|_| kind != "overwrite").map(convert);
                        let mut new = Annotated { content, annotation: annotation_of(&key) };
                        if batch.apply(&mut new, batch.needs_time().then(|| began.now())) {
                            values.insert(key.clone(), new.content.map(convert));
                            annotations.insert(key, new.annotation);
                        }
                    }
                    Operation::Clock => return Ok(Done::Reading(reading())),
                    Operation::Call(Call::Transact(mut transaction), room) => {
                        if transaction.lacks_time() {
                            transaction.set_time(began);
                        }
                        let read = |key| values.get(key).cloned().flatten();
                        let mut contents: Vec<_> = transaction.keys().map(read).collect();
                        let sizes = || contents.iter().flatten().map(|it| it.bytes.len());
                        if sizes().sum::<usize>() > transaction.max_held() {
                            return Err(Failure::own_fault("its keys hold too much"));
                        }
                        room.saw(sizes());
                        let mut new = Vec::from_iter(transaction.keys().map(annotation_of));
                        let written = &mut vec![false; new.len()];
                        let (pages, fits) = (Default::default(), fits.expect("it is a call"));
                        let reply =
                            match transaction.run(&mut contents, &mut new, (written, &pages), fits)
                            {
                                Err(Halt::NoRoom) => return Err(Failure::not_applied(NO_ROOM)),
                                Err(Halt::Superseded) => {
                                    return Err(Failure::not_applied(SUPERSEDED));
                                }
                                reply => reply.unwrap(),
                            };
                        annotations.extend(transaction.keys().cloned().zip(new));
                        values.extend(transaction.keys().cloned().zip(contents));
                        return Ok(Done::Reply(reply));
                    }
                    Operation::Call(Call::Snapshot(it), _) => {
                        let reply = it.reply(it.keys.iter().map(|it| values.get(it).cloned()?));
                        let fits = fits.expect("it is a call")(reply.size());
                        return fits
                            .then_some(Done::Reply(reply))
                            .ok_or(Failure::not_applied(NO_ROOM));
                    }
                    Operation::Call(Call::Settle(_), _) => return Ok(Done::Reply(Reply::OK)),
                    Operation::Call(Call::Resolve(_), _) => {
                        return Ok(Done::Reply(Reply::Integer(0)));
                    }
                    Operation::Call(..) => unimplemented!("only a cluster has versions and marks"),
                }
                Ok(Done::Value(found, provenance))
            },
        );
        let call = match gives_up {
            true => timeout_at(latest(deadline), call)
                .map(|ended| ended.unwrap_or(Err(Failure::unknown("deadline"))))
                .boxed(),
            false => call,
        };
        self.1.push(call.map(move |found| (tag, found)).boxed());
    }

    fn poll(&mut self, waker: &Waker, ended: &mut Ended) {
        while let Poll::Ready(Some(one)) = self.1.poll_next_unpin(&mut Context::from_waker(waker)) {
            ended.push(one);
        }
    }
}

/// Its wall clock follows the virtual time.
fn arrivals(timeout: Duration, millis_ahead: i64) -> Arc<Arrivals> {
    arrivals_with(timeout, Arc::new(millis_ahead.into()))
}

fn arrivals_with(timeout: Duration, millis_ahead: Arc<AtomicI64>) -> Arc<Arrivals> {
    thread_local!(static EPOCH: Instant = Instant::now());
    let (epoch, origin) = (EPOCH.with(|it| *it), 1_800_000_000 * SECOND);
    let wall = move || {
        (origin + epoch.elapsed().as_micros() as Micros)
            .saturating_add_signed(1000 * millis_ahead.load(SeqCst))
    };
    Arrivals::new(timeout, wall, || u64::MAX).unwrap()
}

struct Gateway(Arc<Shared<Memory>>, Arc<Heartbeat>);

impl Gateway {
    /// One on which a pipeline's transactions take turns.
    fn unmerged() -> Self {
        let gateway = Self::new();
        gateway.state().refuses_merges = true;
        gateway
    }

    fn new() -> Self {
        Self::with(|_| {})
    }

    fn with(configure: impl FnOnce(&mut Shared<Memory>)) -> Self {
        let stopping = tokio_util::sync::CancellationToken::new();
        let mut shared = Shared {
            store: Memory::default(),
            timeout: DEFAULT_TIMEOUT,
            users: Users::sole(None),
            is_ordered: IS_ORDERED.get(),
            in_flight: InFlight::new(IS_ORDERED.get()).into(),
            arrivals: arrivals(DEFAULT_TIMEOUT, 0),
            scripts: Arc::default(),
            strangers: Default::default(),
            budget: Budget::new(SHARED_BYTES),
            listings: Listings::new(false).into(),
            lookout: Arc::default(),
            metrics: Metrics::new(&mut Default::default()).into(),
            draining: stopping.child_token(),
            restart: Default::default(),
            stopping,
        };
        configure(&mut shared);
        shared.arrivals = arrivals(shared.timeout, 0);
        Self(Arc::new(shared), Heartbeat::start(&tokio::runtime::Handle::current()))
    }

    /// Another gateway of its cluster, whose clock is ahead by so many milliseconds.
    fn sibling(&self, ahead: i64) -> Self {
        self.sibling_with(Arc::new(ahead.into()))
    }

    /// The same, for a clock that may be set.
    fn sibling_with(&self, ahead: Arc<AtomicI64>) -> Self {
        let mut sibling = Self::with(|shared| shared.store = self.0.store.clone());
        Arc::get_mut(&mut sibling.0).unwrap().arrivals = arrivals_with(DEFAULT_TIMEOUT, ahead);
        sibling
    }

    /// For tests whose operations take seconds.
    fn patient() -> Self {
        Self::with(|shared| shared.timeout = Duration::from_secs(10))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.store.0.lock().unwrap()
    }

    /// Gives each of the keys `0`, `1` and so on a value of `length` bytes.
    fn fill(&self, keys: usize, length: usize) {
        let value = Some(Value::string(Bytes::from(vec![b'v'; length])));
        self.state().values.extend((0..keys).map(|key| (key.to_string().into(), value.clone())));
    }

    fn script(&self, fates: impl IntoIterator<Item = Fate>) {
        self.state().fates.extend(fates);
    }

    /// The operations that have started since it was last asked.
    fn started(&self) -> Vec<&'static str> {
        std::mem::take(&mut self.state().started)
    }

    fn connect(&self) -> Peer {
        self.connect_as(self.sender())
    }

    /// Its connections' ids count from 7.
    fn sender(&self) -> Arc<Sender> {
        self.state().connections += 1;
        self.0.arrivals.sender(6 + self.state().connections, &self.0.stopping)
    }

    /// Gives a peer whose pipeline has failed the connection on which it can write again.
    fn renew(&self, peer: &mut Peer) {
        if self.0.is_ordered {
            *peer = self.connect();
        }
    }

    fn connect_as(&self, sender: Arc<Sender>) -> Peer {
        let (stream, theirs) = tokio::io::duplex(1 << 16);
        Peer { stream, task: tokio::spawn(self.serve(theirs, sender)) }
    }

    fn serve(
        &self,
        socket: DuplexStream,
        sender: Arc<Sender>,
    ) -> impl Future<Output = io::Result<()>> + Unpin + use<> {
        let (shared, watch) = (self.0.clone(), self.1.watch());
        let accepted =
            Accepted { watch: watch.clone(), delay: Duration::ZERO, source: Source::LOCAL };
        let task =
            Box::pin(async move { connection::serve(socket, accepted, sender, &shared).await });
        watch.run(task).map(|ended| ended.expect("it is not evicted").map(drop))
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

    /// The same, for all that comes before the connection closes.
    async fn replies_until_closed(&mut self) -> String {
        let mut replies = String::new();
        let read = timeout(Duration::from_secs(3600), self.stream.read_to_string(&mut replies));
        read.await.expect("it closes").unwrap();
        replies.replace("\r\n", "|")
    }

    /// The first lines of the next `count` replies, none of which may be an array.
    async fn first_lines(&mut self, count: usize) -> Vec<String> {
        let (mut reader, mut lines) = (BufReader::new(&mut self.stream), Vec::new());
        for _ in 0..count {
            let mut line = String::new();
            let read = timeout(Duration::from_secs(2), reader.read_line(&mut line)).await;
            read.expect("a stock client has given up").unwrap();
            line.truncate(line.trim_end().len());
            if let Some(Ok(length)) = line.strip_prefix('$').map(str::parse::<usize>) {
                reader.read_exact(&mut vec![0; length + 2]).await.unwrap();
            }
            lines.push(line);
        }
        lines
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

impl crate::listener::Transport for DuplexStream {
    fn has_unread(&self) -> bool {
        false
    }

    fn has_undelivered(&self) -> bool {
        false
    }

    fn cork(&self, _: bool) {}
}
