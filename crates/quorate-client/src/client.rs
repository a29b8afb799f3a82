//! The handle that applications hold.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorate_engine::client::{Counters, Operation, Reputation};
use quorate_engine::composite::{
    self, Answer, Call, Mode, Purpose, Runtime, Spawner, Update, Verdict,
};
use quorate_engine::envelope::{Content, Space};
use quorate_engine::transactions::writes::ANNOTATION_LIFE;
use quorate_net::Traffic;
use quorate_protocol::certificate::Certificate;
use quorate_protocol::map::{Epoch, Map, NodeId};
use quorate_protocol::record::{Id, MAX_NAME, MAX_VALUE, Namespace};
use quorate_protocol::rules::eras::Eras;
use quorate_protocol::time::{Micros, Now};

use crate::collections::Combiner;
use crate::config::{ClientConfig, Options};
use crate::driver;
use crate::error::{Error, OpenError, Reason};
use crate::health::Health;
use crate::keys::Access;
use crate::link::{Link, Submission};
use crate::lists::Lists;
use crate::multi_get::MultiGet;
use crate::pending::{Finish, Name, Pending, Updated};
use crate::queue::Queue;
use crate::restored_locks::Search;
use crate::room::Room;
use crate::scan::{Scan, ScanPosition};
use crate::seal::Namer;
use crate::version::{Version, Versioned};

/// Longer timeouts are cut to this, so that deadlines can't overflow.
const LONGEST_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

/// What an update's function decides.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Change {
    /// Write nothing.
    Keep,
    /// Write this value.
    Set(Vec<u8>),
    /// Delete the key.
    Delete,
}

impl Change {
    /// A new value keeps the old one's `deadline`.
    fn into_verdict(self, deadline: Option<Micros>) -> Verdict {
        let value = match self {
            Self::Keep => return Ok(None),
            Self::Delete => None,
            Self::Set(value) => Some(value),
        };
        Ok(Some(value.map(|bytes| Content { deadline, ..Content::string(bytes) }).into()))
    }

    fn to(value: Option<&[u8]>) -> Self {
        value.map_or(Self::Delete, |value| Self::Set(value.into()))
    }
}

/// A client of one namespace. Clones are cheap, and share one thread and its sessions.
///
/// A method starts its operation at once, and returns a future of the result. Only an `async fn`
/// waits to be polled, as do a [`multi_get`](Self::multi_get)'s reads past the first 1,024.
/// Operations that overlap are concurrent, even on one key: to order two, await the first.
///
/// The thread ends once every clone is dropped and the operations in flight have ended.
#[derive(Clone)]
pub struct Client {
    shared: Arc<Shared>,
    timeout: Duration,
    /// For an update that advances in a line.
    longest: Duration,
    /// For each bulk job.
    room: Room,
    /// See [`Client::uncertified`] and [`Client::expecting`].
    pub(crate) is_certified: bool,
    pub(crate) expected: Option<usize>,
}

struct Shared {
    access: Access,
    options: Options,
    namer: Namer,
    link: Link,
    spawner: Spawner,
    combiner: Combiner,
    lists: Lists,
    search: Search,
}

impl Client {
    /// Opens the client that a configuration file describes. It dials a group when it first needs
    /// it, so this succeeds while the cluster is down.
    pub fn open(config: impl AsRef<Path>) -> Result<Self, OpenError> {
        Self::from_config(&ClientConfig::load(config.as_ref())?)
    }

    /// Like [`Client::open`], for a configuration that is already loaded.
    pub fn from_config(config: &ClientConfig) -> Result<Self, OpenError> {
        Self::new(config.newest_map()?, &config.access()?, config.options())
    }

    /// Like [`Client::open`], with no files.
    pub fn new(map: Map, access: &Access, options: Options) -> Result<Self, OpenError> {
        Self::knowing(map, access, options, None)
    }

    fn knowing(
        map: Map,
        access: &Access,
        options: Options,
        eras: Option<Arc<Eras>>,
    ) -> Result<Self, OpenError> {
        access.check(&map.cluster)?;
        let (timeout, longest) = (options.timeout, options.longest());
        let room = Room::new(&options.tuning);
        let (spawner, jobs) = Spawner::new();
        let link = driver::spawn(map, access, (options.clone(), jobs), eras)?;
        let spawner = spawner.within(link.budget(Namer::new(&access.secrets)));
        let shared = Shared {
            access: access.clone(),
            options,
            namer: Namer::new(&access.secrets),
            combiner: Combiner::new(link.budget(Namer::new(&access.secrets))),
            lists: Lists::new(&Namer::new(&access.secrets), room),
            search: Search::default(),
            link,
            spawner,
        };
        Ok(Self {
            shared: Arc::new(shared),
            timeout,
            longest,
            room,
            is_certified: true,
            expected: None,
        })
    }

    /// A client like it, with a thread and sessions of its own.
    #[doc(hidden)]
    pub fn sibling(&self) -> Result<Self, OpenError> {
        let options = self.shared.options.clone();
        let Self { shared, .. } = Self::knowing(self.map(), self.access(), options, self.eras())?;
        Ok(Self { shared, ..*self })
    }

    /// A clone whose operations have another timeout, which holds even for an update in a line.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, longest: timeout, ..self.clone() }
    }

    /// The same, whose declared transactions give no certificates.
    #[doc(hidden)]
    #[must_use]
    pub fn uncertified(self) -> Self {
        Self { is_certified: false, ..self }
    }

    /// The same, whose declared transactions and snapshots expect so many `bytes` in each key, and so need no
    /// round to learn that.
    #[doc(hidden)]
    #[must_use]
    pub fn expecting(self, bytes: Option<usize>) -> Self {
        Self { expected: bytes, ..self }
    }

    /// Whether new operations wait for a later batch, so that its caller loses little by gathering them too.
    #[doc(hidden)]
    pub fn is_gathering(&self) -> bool {
        self.shared.link.is_gathering()
    }

    /// A clone with the timeout of its options, for work that outlasts a call.
    pub(crate) fn with_own_timeout(&self) -> Self {
        self.with_timeout(self.shared.options.timeout)
    }

    pub(crate) fn lists(&self) -> &Lists {
        &self.shared.lists
    }

    pub(crate) fn search(&self) -> &Search {
        &self.shared.search
    }

    pub(crate) fn room(&self) -> Room {
        self.room
    }

    /// Reads the latest saved value of `name`, or a newer one. Like every call that reads a string, it
    /// fails with [`Reason::WrongKind`] if the key holds a [collection](crate::collections).
    pub fn get(&self, name: impl AsRef<[u8]>) -> Pending<Option<Vec<u8>>> {
        let name = name.as_ref();
        self.start(name, [], || (Call::Get, Finish::get(name)))
    }

    /// Like [`get`](Self::get), with the version for [`swap_if_version`](Self::swap_if_version).
    pub fn get_versioned(&self, name: impl AsRef<[u8]>) -> Pending<Versioned> {
        let name = name.as_ref();
        self.start(name, [], || (Call::Get, Finish::versioned(name)))
    }

    /// Reads any number of keys as they all were at one instant, like a [`snapshot`](Self::snapshot).
    /// It gives a result for each, so a key that can't be read does not fail the others.
    pub fn multi_get(&self, names: impl IntoIterator<Item = impl AsRef<[u8]>>) -> MultiGet {
        let names = names.into_iter().map(|name| Name::from_slice(name.as_ref())).collect();
        MultiGet::new(self.clone(), names)
    }

    /// Writes `value`, whatever the key holds. Concurrent puts of a key may share the certificate of the
    /// one that comes last.
    pub fn put(&self, name: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Pending<Certificate> {
        self.write(name.as_ref(), Some(Content::string(value.as_ref())))
    }

    /// Deletes the key, whatever it holds. It writes even if the key is absent, so that no earlier
    /// write of unknown outcome can bring the key back.
    pub fn delete(&self, name: impl AsRef<[u8]>) -> Pending<Certificate> {
        self.write(name.as_ref(), None)
    }

    /// Writes `value` if the key is absent.
    pub fn create(&self, name: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Pending<Updated> {
        self.compare_and_swap(name, None, Some(value.as_ref()))
    }

    /// Writes `new` if the key holds `expected`. `None` stands for an absent key, in both.
    pub fn compare_and_swap(
        &self,
        name: impl AsRef<[u8]>,
        expected: Option<&[u8]>,
        new: Option<&[u8]>,
    ) -> Pending<Updated> {
        let name = name.as_ref();
        self.start(name, [expected, new], || {
            let (expected, new) = (expected.map(<[u8]>::to_vec), Change::to(new));
            let swap = update_of_string(name, move |found| {
                if found == expected.as_deref() { new.clone() } else { Change::Keep }
            });
            (swap.into(), Finish::update())
        })
    }

    /// Writes `new`, or deletes the key if that is `None`, if the key still has `version`. Unlike
    /// [`compare_and_swap`](Self::compare_and_swap), it notices a value that changed and came back.
    pub fn swap_if_version(
        &self,
        name: impl AsRef<[u8]>,
        version: Version,
        new: Option<&[u8]>,
    ) -> Pending<Updated> {
        let name = name.as_ref();
        self.start(name, [new], || {
            let new = Change::to(new);
            let swap = update_of_string(name, move |_| new.clone());
            (Update { required: Some(version.0), ..swap }.into(), Finish::update())
        })
    }

    /// Passes the key's value to `function`, and makes its change directly after that value, at
    /// most once.
    ///
    /// Under contention the function runs many times, and only its last call counts, so it should
    /// have no other effect. It runs on the client's thread: it must be quick, and must not wait
    /// for this client. If it panics, the update fails with [`Reason::Panicked`].
    pub fn update(
        &self,
        name: impl AsRef<[u8]>,
        function: impl FnMut(Option<&[u8]>) -> Change + Send + 'static,
    ) -> Pending<Updated> {
        let name = name.as_ref();
        self.start(name, [], || (update_of_string(name, function).into(), Finish::update()))
    }

    /// Like [`update`](Self::update), but the function is async, runs in the caller's task, and
    /// returns a result beside its change. This gives the result of the call that counted.
    ///
    /// The update reads the key and keeps its turn in one round, so it costs no more than `update`. If
    /// the function takes over 100 ms, other updates of the key go first, and it runs again if they
    /// change the value. Unlike other calls, this does nothing until it is polled.
    pub async fn update_async<T>(
        &self,
        name: impl AsRef<[u8]>,
        mut function: impl AsyncFnMut(Option<Vec<u8>>) -> (Change, T),
    ) -> Result<(T, Updated), Error> {
        let name = name.as_ref();
        check_limits(name, []).map_err(Error::NotApplied)?;
        let decide = async move |found: Option<Content<Bytes>>| {
            let deadline = found.as_ref().and_then(|content| content.deadline);
            match found.map(Content::into_string).transpose() {
                Ok(value) => {
                    let (change, result) = function(value.map(Vec::from)).await;
                    (change.into_verdict(deadline), Some(result))
                }
                Err(reason) => (Err(reason), None),
            }
        };
        let deadline = Now::read().steady + self.timeout_micros();
        let (result, answer) =
            composite::update(&mut Direct(self), (name, deadline), decide).await?;
        Ok((result.expect("the update has not failed"), Finish::update().output(Ok(answer))?))
    }

    /// Learns how the key's writes of unknown outcome ended, and returns its value.
    ///
    /// A read can't do that, since a write that only a few replicas accepted may take effect
    /// later. This writes the key again as it is, and leaves its version unchanged.
    /// Once it has succeeded, no write of the key can take effect any more whose client had died
    /// or answered before this call began. Any other write that is saved has the same effect.
    ///
    /// It changes no value, so every failure is [`Error::NotApplied`].
    pub fn settle(&self, name: impl AsRef<[u8]>) -> Pending<Option<Vec<u8>>> {
        let name = name.as_ref();
        self.start(name, [], || (Update::settle(name).into(), Finish::get(name)))
    }

    /// A queue, which is cheaper than a future for each of many operations.
    pub fn queue(&self) -> Queue {
        Queue::new(self.clone())
    }

    /// Streams the namespace's keys and values, each at most once, in no useful order.
    ///
    /// It gives every key that exists from its start to its end, whatever f liars do. Each value is
    /// read linearizably when its turn comes, so the whole is not a snapshot.
    pub fn scan(&self) -> Scan {
        self.scan_from(ScanPosition::default())
    }

    /// Resumes a scan from [`Scan::position`].
    pub fn scan_from(&self, position: ScanPosition) -> Scan {
        Scan::new(self, &position, Purpose::Read)
    }

    /// The namespace that it reads and writes.
    pub fn namespace(&self) -> Namespace {
        self.access().credential.holder().namespace
    }

    /// What servers and certificates call the key `name`.
    pub fn id(&self, name: impl AsRef<[u8]>) -> Id {
        self.id_in(Space::User, name.as_ref())
    }

    pub(crate) fn id_in(&self, space: Space, name: &[u8]) -> Id {
        self.shared.namer.id(space, name)
    }

    /// The newest map that it knows.
    pub fn map(&self) -> Map {
        self.shared.link.report().map.clone()
    }

    /// The map of `epoch`, if that is among the last 64 that it has worked under. This is the one
    /// that checks a certificate, since [`Client::map`] may be newer as soon as a write has ended.
    pub fn map_of(&self, epoch: Epoch) -> Option<Map> {
        self.shared.link.report().map_of(epoch).cloned()
    }

    /// What it thinks of each replica that it has dialled, as of a fraction of a second ago.
    pub fn reputations(&self) -> Vec<(NodeId, Reputation)> {
        self.shared.link.report().reputations.clone()
    }

    /// Whether each replica that it has dialled answers, as of a fraction of a second after its
    /// latest operation.
    pub fn health(&self) -> Vec<(NodeId, Health)> {
        self.shared.link.report().health.clone()
    }

    /// Whether its thread has died. Every call then fails with [`Reason::Stopped`], so a service should
    /// open another client, or exit.
    pub fn has_stopped(&self) -> bool {
        self.shared.link.is_closed()
    }

    /// Its totals.
    pub fn counters(&self) -> Counters {
        self.shared.link.report().counters
    }

    /// The bytes that it has exchanged with replicas.
    pub fn traffic(&self) -> Traffic {
        self.shared.link.report().traffic
    }

    /// The CPU time that its thread has used, as of a fraction of a second ago.
    pub fn cpu_time(&self) -> Duration {
        self.shared.link.report().cpu_time
    }

    /// The same, with the time for which the thread has been kept from its core in the middle of its work.
    #[doc(hidden)]
    pub fn time_awake(&self) -> Duration {
        self.shared.link.report().time_awake
    }

    /// How long a dead key is sure to keep its [annotation](crate::Annotated) after its last write, in the groups
    /// that the client has used.
    pub fn annotation_life(&self) -> Duration {
        let grace = Duration::from_secs(self.shared.link.report().shortest_grace.into());
        grace.max(Duration::from_micros(ANNOTATION_LIFE))
    }

    pub(crate) fn eras(&self) -> Option<Arc<Eras>> {
        self.shared.link.report().eras.clone()
    }

    /// Runs an operation whose plaintext is opaque.
    pub(crate) fn raw(&self, id: Id, operation: Operation) -> Pending<Answer> {
        self.submit(id, operation.into(), 0, Finish::raw())
    }

    pub(crate) fn link(&self) -> &Link {
        &self.shared.link
    }

    pub(crate) fn spawner(&self) -> &Spawner {
        &self.shared.spawner
    }

    pub(crate) fn combiner(&self) -> &Combiner {
        &self.shared.combiner
    }

    /// Its timeout, and that of an update which advances in a line.
    pub(crate) fn timeouts(&self) -> [Micros; 2] {
        [self.timeout, self.longest].map(micros)
    }

    pub(crate) fn access(&self) -> &Access {
        &self.shared.access
    }

    pub(crate) fn timeout_micros(&self) -> Micros {
        micros(self.timeout)
    }

    pub(crate) fn write(
        &self,
        name: &[u8],
        content: Option<Content<&[u8]>>,
    ) -> Pending<Certificate> {
        self.start(name, [content.map(|it| it.bytes)], || (put(name, content), Finish::put()))
    }

    /// Checks the limits before `prepare` copies anything.
    pub(crate) fn start<T, const N: usize>(
        &self,
        name: &[u8],
        values: [Option<&[u8]>; N],
        prepare: impl FnOnce() -> (Call, Finish<T>),
    ) -> Pending<T> {
        match check_limits(name, values) {
            Ok(bytes) => {
                let (call, finish) = prepare();
                self.submit(self.id(name), call, bytes, finish)
            }
            Err(reason) => Pending::refused(reason),
        }
    }

    pub(crate) fn submit<T>(
        &self,
        id: Id,
        call: Call,
        bytes: usize,
        finish: Finish<T>,
    ) -> Pending<T> {
        self.submit_until(id, (call, bytes), self.deadlines(), finish)
    }

    /// Those of a call that begins now.
    pub(crate) fn deadlines(&self) -> RangeInclusive<Micros> {
        let now = Now::read().steady;
        now + self.timeout_micros()..=now + micros(self.longest)
    }

    pub(crate) fn submit_until<T>(
        &self,
        id: Id,
        (call, bytes): (Call, usize),
        deadlines: RangeInclusive<Micros>,
        finish: Finish<T>,
    ) -> Pending<T> {
        let (completion, pending) = Pending::new(finish);
        match self.shared.link.submit(Submission { id, call, deadlines, bytes, completion }) {
            Ok(()) => pending,
            Err(reason) => Pending::refused(reason),
        }
    }
}

/// Runs a composite operation on one client.
pub(crate) struct Direct<'a>(pub(crate) &'a Client);

impl Runtime for Direct<'_> {
    type Call = Pending<Answer>;

    fn start(&mut self, id: Id, call: Call) -> Self::Call {
        self.0.submit(id, call, 0, Finish::raw())
    }

    fn start_until(&mut self, id: Id, call: Call, deadline: Micros) -> Self::Call {
        self.0.submit_until(id, (call, 0), deadline..=deadline, Finish::raw())
    }

    fn now(&self) -> Micros {
        Now::read().steady
    }

    fn id(&self, name: &[u8]) -> Id {
        self.0.id(name)
    }
}

impl std::fmt::Debug for Client {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Client").field("namespace", &self.namespace()).finish_non_exhaustive()
    }
}

pub(crate) fn micros(timeout: Duration) -> Micros {
    timeout.min(LONGEST_TIMEOUT).as_micros() as Micros
}

/// Returns the bytes of a call's arguments.
pub(crate) fn check_limits<const N: usize>(
    name: &[u8],
    values: [Option<&[u8]>; N],
) -> Result<usize, Reason> {
    let lengths = values.map(|value| value.map_or(0, <[u8]>::len));
    if name.len() > MAX_NAME {
        return Err(Reason::NameTooLong(name.len()));
    }
    match lengths.iter().find(|&&length| length > MAX_VALUE) {
        Some(&length) => Err(Reason::ValueTooLong(length)),
        None => Ok(name.len() + lengths.iter().sum::<usize>()),
    }
}

pub(crate) fn put(name: &[u8], content: Option<Content<&[u8]>>) -> Call {
    Update::put(name, content.map(|it| it.map(Bytes::copy_from_slice))).into()
}

/// An update that fails if it finds a collection.
fn update_of_string(
    name: &[u8],
    mut function: impl FnMut(Option<&[u8]>) -> Change + Send + 'static,
) -> Update {
    Update::new(name, Mode::Modify, move |found| {
        let value = found.content.as_ref().map(|it| it.borrowed().into_string()).transpose()?;
        function(value).into_verdict(found.deadline())
    })
}
