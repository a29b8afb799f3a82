//! Writes many entries, with a bounded number in flight.

use std::collections::{HashSet, VecDeque};
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use futures_util::TryFutureExt;
use quorate_commands::List;
use quorate_engine::composite::{Mode, Update, Window};
use quorate_protocol::record::Fingerprint;
use quorate_protocol::time::{Micros, Now};

use crate::known::Known;
use crate::lanes::Lanes;
use crate::lists::{self, LARGEST_PUT, check_head};
use crate::pending::Finish;
use crate::sorted::Sorter;
use crate::{Client, Content, Entry, Error, Kind, Pending, Running, Updated, Version};

/// Puts many keys, about as fast as the cluster takes them. Its methods block this thread.
///
/// ```
/// # #[allow(dead_code)]
/// # mod fixture { include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/support/cluster.rs")); }
/// # let cluster = fixture::TestCluster::start(1);
/// # let client = cluster.client();
/// use quorate_client::{Entry, Loader};
///
/// let mut loader = Loader::new(&client);
/// for value in ["first", "last"] {
///     loader.put(Entry { name: "a".into(), value: value.into(), ..Entry::default() })?;
/// }
/// loader.drain()?;
/// assert_eq!(client.get("a").wait()?, Some("last".into()));
/// # anyhow::Ok(())
/// ```
#[must_use = "only `drain` says whether the last writes were saved"]
pub struct Loader {
    client: Client,
    lanes: Lanes,
    window: Window,
    running: VecDeque<Write>,
    names: HashSet<Vec<u8>>,
    begun: u64,
    bytes: usize,
    refused: Vec<Vec<u8>>,
    /// The entries' writes, if it is to remember them.
    written: Option<Sorter<Fingerprint>>,
}

struct Write {
    name: Vec<u8>,
    bytes: usize,
    began: Micros,
    call: Call,
}

enum Call {
    Plain(Running<()>),
    /// The write of an entry that fits one record.
    Entry(Pending<Option<Fingerprint>>, Option<Arc<Mutex<Replacement>>>),
    /// Its result is whether the key took the content.
    Decided(Running<bool>),
}

type Condition = Box<dyn Fn(Option<&Content>) -> bool + Send>;

struct Replacement {
    content: Content<Bytes>,
    may_replace: Condition,
    /// The result of the latest test. It has none if it found only the head of a long list.
    is_allowed: Option<bool>,
}

fn lock(replacement: &Mutex<Replacement>) -> MutexGuard<'_, Replacement> {
    replacement.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Loader {
    /// A loader for the client's namespace. A long load opens up to four more clients like it.
    pub fn new(client: &Client) -> Self {
        Self {
            client: client.clone(),
            lanes: Lanes::to_all_groups(client),
            window: Window::of_puts(Now::read().steady),
            running: VecDeque::new(),
            names: HashSet::new(),
            begun: 0,
            bytes: 0,
            refused: Vec::new(),
            written: None,
        }
    }

    /// Keeps more writes in flight, which makes it faster and each write cheaper. The servers' other clients may
    /// wait 50 ms longer.
    pub fn hurried(self) -> Self {
        Self { window: self.window.hurried(), ..self }
    }

    /// Has it remember its entries' writes, in temporary files.
    #[doc(hidden)]
    pub fn remember(&mut self, directory: &Path) {
        self.written = Some(Sorter::new(directory));
    }

    /// Most of those that have ended.
    #[doc(hidden)]
    pub fn take_written(&mut self) -> io::Result<Option<Known>> {
        self.written.take().map(|it| it.into_table().map(Known::new)).transpose()
    }

    /// Starts a put, once there is room. Writes of one key take effect in order.
    ///
    /// An error is that of an earlier write, and this one has then not been started.
    pub fn put(&mut self, entry: Entry) -> Result<(), Error> {
        let (name, content) = split(entry);
        self.start(name, content.bytes.len(), |client, name| {
            if is_long(&content) {
                return Call::Plain(client.put_whole(name, content));
            }
            let put = |content| Update::put(name, Some(content));
            Call::Entry(write(client, name, content.map(Bytes::from), put), None)
        })
    }

    /// Like [`put`](Self::put), but it writes only if `may_replace` accepts what the key holds at
    /// that moment. That function runs as [an update's](Client::update) does.
    /// [`take_refused`](Self::take_refused) names the keys that kept something other than `entry`.
    pub fn put_if(
        &mut self,
        entry: Entry,
        may_replace: impl Fn(Option<&Content>) -> bool + Send + 'static,
    ) -> Result<(), Error> {
        let (name, content) = split(entry);
        let bytes = content.bytes.len();
        if is_long(&content) {
            return self.start(name, bytes, |client, name| {
                Call::Decided(client.replace_whole(name.into(), content, Some(may_replace)))
            });
        }
        let (content, may_replace) = (content.map(Bytes::from), Box::new(may_replace));
        let replacement = Replacement { content: content.clone(), may_replace, is_allowed: None };
        let replacement = Arc::new(Mutex::new(replacement));
        let own = replacement.clone();
        let replace = move |held: Option<&Content<Bytes>>| {
            let Replacement { content, may_replace, is_allowed } = &mut *lock(&own);
            let (is_same, held) = (held == Some(content), held.map(|it| it.borrowed().owned()));
            let allows = || is_same || may_replace(held.as_ref());
            *is_allowed = held.as_ref().and_then(List::slot_of).is_none().then(allows);
            Ok((*is_allowed == Some(true) && !is_same).then(|| Some(content.clone()).into()))
        };
        self.start(name, bytes, |client, name| {
            let update = Update::new(name, Mode::Modify, move |it| replace(it.content.as_ref()));
            let update = Update { bytes: name.len() + bytes, ..update };
            Call::Entry(write(client, name, content, |_| update), Some(replacement))
        })
    }

    /// Like [`put_if`](Self::put_if), but it leaves a key that has been written `since` it had that version,
    /// whatever it holds. An expiry is no write, and nor is one that has been deleted and dropped.
    #[doc(hidden)]
    pub fn put_unless_written(&mut self, entry: Entry, since: Version) -> Result<(), Error> {
        let (name, content) = split(entry);
        self.start(name, content.bytes.len(), |client, name| {
            if is_long(&content) {
                let (own, name) = (client.clone(), name.to_vec());
                return Call::Decided(Running::new(client.spawner().spawn(async move {
                    own.replace_unless_written(&name, lists::Replacement::of(content)?, since).await
                })));
            }
            let put = Update::new(name, Mode::Modify, move |found| {
                Ok((!since.is_replaced_by(found)).then(|| Some(content.clone()).into()))
            });
            Call::Decided(Running::new(update(client, name, put).map_ok(|it| it.wrote())))
        })
    }

    /// Writes a key again as it is, which outranks its writes of unknown outcome. A long list keeps its pages.
    #[doc(hidden)]
    pub fn rewrite(&mut self, name: Vec<u8>, bytes: usize) -> Result<(), Error> {
        self.start(name, bytes, |client, name| {
            let same = Update::new(name, Mode::Modify, |it| Ok(Some(it.content.clone().into())));
            Call::Plain(Running::new(update(client, name, same).map_ok(drop)))
        })
    }

    /// Like [`put`](Self::put), for a delete.
    pub fn delete(&mut self, name: Vec<u8>) -> Result<(), Error> {
        self.start(name, 0, |client, name| {
            Call::Plain(Running::new(client.delete(name).map_ok(drop)))
        })
    }

    /// Returns once every write has ended, or one has failed.
    pub fn drain(&mut self) -> Result<(), Error> {
        (0..self.running.len()).try_for_each(|_| self.finish_oldest())
    }

    /// The keys that [`put_if`](Self::put_if) is known to have left alone since the last call.
    /// After [`drain`](Self::drain) that is all of them.
    pub fn take_refused(&mut self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.refused)
    }

    /// How many writes it has begun, and how many of the first of those have ended.
    #[doc(hidden)]
    pub fn counts(&self) -> (u64, u64) {
        (self.begun, self.begun - self.running.len() as u64)
    }

    fn start(
        &mut self,
        name: Vec<u8>,
        value_bytes: usize,
        call: impl FnOnce(&Client, &[u8]) -> Call,
    ) -> Result<(), Error> {
        while self.running.len() >= self.window.size()
            || self.bytes >= self.window.bytes()
            || self.client.room().is_full(self.running.len(), self.bytes)
            || self.names.contains(&name)
        {
            self.finish_oldest()?;
        }
        let (bytes, began) = (name.len() + value_bytes, Now::read().steady);
        let call = call(self.lanes.next((1, self.running.len()), || self.client.id(&name)), &name);
        (self.begun, self.bytes) = (self.begun + 1, self.bytes + bytes);
        self.names.insert(name.clone());
        self.running.push_back(Write { name, bytes, began, call });
        Ok(())
    }

    fn replace_long_list(&self, name: &[u8], new: Arc<Mutex<Replacement>>) -> Result<bool, Error> {
        let content = lock(&new).content.borrowed().owned();
        let may_replace = move |held: Option<&Content>| (lock(&new).may_replace)(held);
        self.client.replace_whole(name.into(), content, Some(may_replace)).wait()
    }

    fn finish_oldest(&mut self) -> Result<(), Error> {
        if let Some(Write { name, bytes, began, call }) = self.running.pop_front() {
            self.bytes -= bytes;
            self.names.remove(&name);
            let is_taken = match call {
                Call::Plain(running) => running.wait().map(|()| true)?,
                Call::Decided(running) => running.wait()?,
                Call::Entry(pending, replacement) => {
                    if let Some((fingerprint, all)) = pending.wait()?.zip(self.written.as_mut()) {
                        let pushed = all.push(self.client.id(&name), fingerprint);
                        pushed.map_err(|error| Error::OutcomeUnknown(error.into()))?;
                    }
                    replacement.map_or(Ok(true), |it| {
                        let is_allowed = lock(&it).is_allowed;
                        is_allowed.map_or_else(|| self.replace_long_list(&name, it), Ok)
                    })?
                }
            };
            self.refused.extend((!is_taken).then_some(name));
            self.window.ended(began, Now::read().steady, bytes);
        }
        Ok(())
    }
}

fn is_long(content: &Content) -> bool {
    content.kind == Kind::List && content.bytes.len() > LARGEST_PUT
}

/// Starts the update that writes `content`. It gives that write's fingerprint, if it knows it.
fn write(
    client: &Client,
    name: &[u8],
    content: Content<Bytes>,
    update: impl FnOnce(Content<Bytes>) -> Update,
) -> Pending<Option<Fingerprint>> {
    match check_head(Some(content.borrowed()), None) {
        Ok(()) => client.start(name, [Some(&content.bytes.clone())], || {
            (update(content).into(), Finish::fingerprint())
        }),
        Err(reason) => Pending::refused(reason),
    }
}

fn update(client: &Client, name: &[u8], update: Update) -> Pending<Updated> {
    client.start(name, [], || (update.into(), Finish::update_content()))
}

fn split(Entry { name, kind, value, deadline }: Entry) -> (Vec<u8>, Content) {
    (name, Content { kind, deadline, bytes: value })
}
