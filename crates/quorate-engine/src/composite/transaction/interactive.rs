//! Transactions whose functions find their keys as they go, and run in their callers' tasks.
//!
//! The first run shows which keys the function needs. If those hold other contents once they are
//! prepared, the attempt asks the caller for another run.

use std::any::Any;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::task::{Context, Poll, ready};

use futures_channel::{mpsc, oneshot};
use futures_util::future::{Either, select};
use futures_util::{FutureExt, StreamExt};

use super::scheduler::{self, Claim, Ending, Seniority, Shown};
use super::snapshot::{OPTIMISTIC_PASSES, Seen, back_off, get_all, has_changed, keys_of};
use super::{Committed, Declared, check_names, cost};
use crate::client::Cause;
use crate::composite::executor::{Handle, Spawned, Spawner};
use crate::envelope::Content;
use crate::error::Error;
use crate::transactions::version::Change;
use quorate_protocol::time::Micros;

type Name = Vec<u8>;
type Reply = oneshot::Sender<Vec<Option<Change>>>;

/// One run of a transaction's function. It reads keys, and buffers writes until the commit.
///
/// A run may be given values that are stale or don't fit together. Such a run does not count.
pub struct Transaction {
    spawner: Spawner,
    deadline: Micros,
    /// What it can read without asking.
    known: BTreeMap<Name, Seen>,
    reads: BTreeSet<Name>,
    writes: BTreeMap<Name, Option<Content>>,
    /// Present while an attempt keeps its turns for this run's result.
    reply: Option<Reply>,
    /// A run whose read has failed can't commit, whatever the function makes of the error.
    failure: Option<Failure>,
    /// The keys that the last check read, and those of them that had changed, while `known` is its result.
    checked: Option<(Vec<Name>, BTreeSet<Name>)>,
    /// What the library keeps from one run to the next.
    #[doc(hidden)]
    pub kept: Option<Box<dyn Kept>>,
}

/// What the library keeps in a [`Transaction`].
#[doc(hidden)]
pub trait Kept: Any + Send + Sync {
    /// Whether a function may write `new` to a key that it has seen hold `old`.
    fn check(&self, old: Option<&Content>, new: &Content) -> Result<(), Error>;
}

/// Why a run can't commit.
enum Failure {
    /// This ends the transaction.
    Final(Error),
    /// This ends it if the run's reads were a snapshot, as an error of the function does.
    Refusal(Error),
    /// The run has read something that is not current, and can't go on from it.
    Stale,
}

impl Transaction {
    /// Keeps this run from committing, since a step of it has failed.
    #[doc(hidden)]
    pub fn fail(&mut self, error: &Error) {
        self.failure = Some(Failure::Final(error.clone()));
    }

    /// Keeps this run from committing, for something that it has read.
    #[doc(hidden)]
    pub fn refuse(&mut self, error: &Error) {
        self.failure.get_or_insert_with(|| Failure::Refusal(error.clone()));
    }

    /// Has the function run again on fresh reads, whatever this run returns. Gives the error for its step.
    #[doc(hidden)]
    pub fn discard_run(&mut self) -> Error {
        self.reply = None;
        self.failure.get_or_insert(Failure::Stale);
        Cause::Locked.into()
    }

    /// What this run has written to a key.
    #[doc(hidden)]
    pub fn written(&self, name: &[u8]) -> Option<&Content> {
        self.writes.get(name)?.as_ref()
    }

    /// Reads a key. It sees this run's own writes.
    pub async fn get(&mut self, name: impl AsRef<[u8]>) -> Result<Option<Vec<u8>>, Error> {
        self.get_many([name]).await.map(|[value]| value)
    }

    /// Reads several keys in one round.
    pub async fn get_many<const N: usize>(
        &mut self,
        names: [impl AsRef<[u8]>; N],
    ) -> Result<[Option<Vec<u8>>; N], Error> {
        Ok(self.get_all(names).await?.try_into().expect("each name has a value"))
    }

    /// Like [`get_many`](Self::get_many), for any number of keys.
    pub fn get_all(
        &mut self,
        names: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> impl Future<Output = Result<Vec<Option<Vec<u8>>>, Error>> {
        let contents =
            self.get_contents(names.into_iter().map(|name| name.as_ref().to_vec()).collect());
        let string = |content: Option<Content>| content.map(Content::into_string).transpose();
        contents.map(move |contents| {
            contents?
                .into_iter()
                .map(|content| string(content).map_err(Error::NotApplied))
                .collect()
        })
    }

    /// Writes `value` if the transaction commits. If this run has read the key, it keeps its deadline,
    /// as in an update. Otherwise it has none, as after a put.
    pub fn set(&mut self, name: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        let name = name.as_ref();
        let deadline = self.shown(name).and_then(|content| content.deadline);
        let content = Content { deadline, ..Content::string(value.as_ref().to_vec()) };
        self.writes.insert(name.to_vec(), Some(content));
    }

    /// What a key holds, if this run has read or written it.
    fn shown(&self, name: &[u8]) -> Option<&Content> {
        let read = self.known.get(name).filter(|_| self.reads.contains(name));
        self.writes.get(name).or(read.map(|seen| &seen.content))?.as_ref()
    }

    /// Deletes the key if the transaction commits.
    pub fn delete(&mut self, name: impl AsRef<[u8]>) {
        self.writes.insert(name.as_ref().to_vec(), None);
    }

    /// Writes a value of any kind with its deadline, or deletes the key, if the transaction commits. It does not
    /// commit with the head of a long list, unless this run has read that from the same key.
    pub fn set_content(&mut self, name: impl AsRef<[u8]>, content: Option<Content>) {
        if let Some((kept, new)) = self.kept.as_ref().zip(content.as_ref())
            && let Err(error) = kept.check(self.shown(name.as_ref()), new)
        {
            self.refuse(&error);
        }
        self.set_unchecked(name, content);
    }

    /// The same, for the library's own code.
    #[doc(hidden)]
    pub fn set_unchecked(&mut self, name: impl AsRef<[u8]>, content: Option<Content>) {
        self.writes.insert(name.as_ref().to_vec(), content);
    }

    /// Like [`get_all`](Self::get_all), with the keys' deadlines, and for values of any kind.
    pub async fn get_contents(
        &mut self,
        names: Vec<Vec<u8>>,
    ) -> Result<Vec<Option<Content>>, Error> {
        self.reads.extend(names.iter().filter(|name| !self.writes.contains_key(*name)).cloned());
        let is_new =
            |name: &&Name| !self.writes.contains_key(*name) && !self.known.contains_key(*name);
        let new = Vec::from_iter(names.iter().filter(is_new).cloned());
        if !new.is_empty() {
            // The attempt has not locked these keys, so it need not wait for this run.
            self.reply = None;
            let fetched = async {
                check_names(self.reads.iter())?;
                self.spawner
                    .run((self.deadline, Error::NotApplied), |handle| read(handle, new))
                    .await
            };
            let fetched = fetched.await.inspect_err(|error| self.fail(error))?;
            self.known.extend(fetched);
        }
        let content = |name| self.writes.get(name).unwrap_or_else(|| &self.known[name].content);
        Ok(names.iter().map(|name| content(name).clone()).collect())
    }

    /// What it has read. A read that was dropped before it ended gave the function nothing.
    fn seen(&self) -> impl Iterator<Item = (&Name, &Seen)> {
        self.reads.iter().filter_map(|name| self.known.get_key_value(name))
    }

    async fn run<T, E: From<Error>>(
        &mut self,
        function: &mut impl AsyncFnMut(&mut Self) -> Result<T, E>,
    ) -> Result<Result<T, E>, E> {
        loop {
            (self.reads, self.writes) = Default::default();
            let result = match (function(self).await, self.failure.take()) {
                (Err(error), Some(Failure::Final(_))) => return Err(error),
                (Ok(_), Some(Failure::Final(failure))) => return Err(failure.into()),
                (result, Some(Failure::Refusal(refusal))) => result.and(Err(refusal.into())),
                (result, None) => result,
                (_, Some(Failure::Stale)) => {
                    (self.known, self.checked) = Default::default();
                    continue;
                }
            };
            return Ok(result.inspect_err(|_| self.writes.clear()));
        }
    }

    /// Whether its reads were a snapshot. If they were not, it knows newer contents afterwards.
    async fn check(&mut self, passes: u32) -> Result<bool, Error> {
        let names = Vec::from_iter(self.seen().map(|(name, _)| name.clone()));
        let own = names.clone();
        let again = self.spawner.run((self.deadline, Error::NotApplied), async move |handle| {
            if passes > OPTIMISTIC_PASSES {
                back_off(&handle, passes).await?;
            }
            read(handle, own).await
        });
        let again = again.await?;
        let changed =
            self.seen().filter(|(name, seen)| has_changed(seen.version, again[*name].version));
        let after = BTreeSet::from_iter(changed.map(|(name, _)| name.clone()));
        // One key may have changed before and after the run's reads, since the others held when it was read.
        let is_between =
            |(all, before): &(_, BTreeSet<_>)| *all == names && before.union(&after).count() <= 1;
        let is_snapshot = after.is_empty() || self.checked.as_ref().is_some_and(is_between);
        self.known = again;
        self.checked = Some((names, after));
        Ok(is_snapshot)
    }

    /// Submits the last run. The attempts send `reruns` what the keys hold when they need another.
    fn submit(
        &self,
        (keys, locks_reads): (&[Declared], bool),
        seniority: Seniority,
        reruns: mpsc::UnboundedSender<(Vec<Seen>, Reply)>,
    ) -> Spawned<Ending> {
        let read =
            |key: &Declared| self.known.get(&key.name).filter(|_| self.reads.contains(&key.name));
        let change = |key: &Declared| self.writes.get(&key.name).cloned().map(Change::from);
        let run = keys.iter().map(|key| (read(key).map(|seen| seen.content.clone()), change(key)));
        let (keys, run) = (keys.to_vec(), Vec::from_iter(run));
        let contents = self.seen().map(|(_, seen)| &seen.content).chain(self.writes.values());
        let values = contents.flatten().map(|content| content.bytes.len()).sum();
        self.spawner.run_charged(cost(self.deadline, &keys, values), async move |handle| {
            let mut claims = Vec::from_iter(keys.iter().map(|key| Claim::new(&handle, key)));
            claims.iter_mut().for_each(|claim| claim.locks |= locks_reads);
            let (mut last, mut rerun) = (Some(run), None);
            let function = move |context: &mut Context, shown: &[Shown]| {
                let is_same = |((read, _), now): (&(Option<Option<Content>>, _), &Shown)| {
                    let now = now.version.content.as_ref().map(Content::borrowed);
                    read.as_ref().is_none_or(|read| read.as_ref().map(Content::borrowed) == now)
                };
                last.take_if(|run| !run.iter().zip(shown).all(is_same));
                if let Some(run) = &last {
                    return Poll::Ready(Ok(Some(
                        run.iter().map(|(_, change)| change.clone()).collect(),
                    )));
                }
                let changes = rerun.get_or_insert_with(|| {
                    // What an attempt shows may not have taken effect, so no later check may rest on it.
                    let unsure =
                        |shown: &Shown| Seen { version: None, ..Seen::from(shown.clone()) };
                    let (reply, changes) = oneshot::channel();
                    _ = reruns.unbounded_send((shown.iter().map(unsure).collect(), reply));
                    changes
                });
                let changes = ready!(changes.poll_unpin(context));
                rerun = None;
                Poll::Ready(Ok(changes.ok()))
            };
            let standing = (seniority, Default::default());
            scheduler::submit(&handle, claims, Rc::new(RefCell::new(function)), standing).await
        })
    }

    /// Gives the attempt that waits for it this run's result, unless it writes a key that is not locked.
    fn answer(&mut self, keys: &[Declared]) {
        let is_written = |key: &&Declared| key.may_write && self.writes.contains_key(&key.name);
        let fits = keys.iter().filter(is_written).count() == self.writes.len();
        if let Some(reply) = self.reply.take().filter(|_| fits) {
            let change = |key: &Declared| self.writes.get(&key.name).cloned().map(Change::from);
            _ = reply.send(keys.iter().map(change).collect());
        }
    }
}

async fn read(handle: Handle, names: Vec<Name>) -> Result<BTreeMap<Name, Seen>, Error> {
    let seen = get_all(&handle, &keys_of(&handle, &names)).await?;
    Ok(names.into_iter().zip(seen.into_iter().map(|seen| Shown::from(seen).into())).collect())
}

impl Spawner {
    /// Runs `function` until a run commits. A run that fails or writes nothing is checked as a snapshot.
    pub async fn transact<T, E: From<Error>>(
        self,
        terms: (Micros, bool),
        function: impl AsyncFnMut(&mut Transaction) -> Result<T, E>,
    ) -> Result<Committed<T>, E> {
        self.transact_keeping(None, terms, function).await
    }

    /// The same, with something for its runs to [keep](Transaction::kept).
    pub async fn transact_keeping<T, E: From<Error>>(
        self,
        kept: Option<Box<dyn Kept>>,
        (deadline, may_write): (Micros, bool),
        mut function: impl AsyncFnMut(&mut Transaction) -> Result<T, E>,
    ) -> Result<Committed<T>, E> {
        let (known, reads, writes, reply, failure, checked) = Default::default();
        let mut run = Transaction {
            spawner: self,
            deadline,
            known,
            reads,
            writes,
            reply,
            failure,
            checked,
            kept,
        };
        let (mut seniority, mut passes) = (Seniority::default(), 0);
        let mut result = run.run(&mut function).await?;
        let certificates = 'commit: loop {
            let locks_reads = run.writes.is_empty() && may_write && passes >= OPTIMISTIC_PASSES;
            if run.writes.is_empty() && !locks_reads {
                if run.check(passes).await? {
                    break None;
                }
                passes += 1;
                result = run.run(&mut function).await?;
                continue;
            }
            let names =
                BTreeSet::from_iter(run.seen().map(|(name, _)| name).chain(run.writes.keys()));
            check_names(names.iter().copied())?;
            let keys = Vec::from_iter(names.into_iter().map(|name| {
                let may_write = run.writes.contains_key(name);
                Declared { name: name.clone(), may_write, required: None }
            }));
            let (sender, mut reruns) = mpsc::unbounded();
            run.checked = None;
            let mut ending = run.submit((&keys, locks_reads), seniority, sender);
            let ending = loop {
                let (seen, reply) = match select(&mut ending, reruns.next()).await {
                    Either::Left((ending, _)) => break ending,
                    Either::Right((None, ending)) => break ending.await,
                    Either::Right((Some(rerun), _)) => rerun,
                };
                run.known = keys.iter().map(|key| key.name.clone()).zip(seen).collect();
                run.reply = Some(reply);
                result = run.run(&mut function).await?;
                run.answer(&keys);
            };
            match ending? {
                Ending::Committed(certificates) => break 'commit certificates,
                Ending::Withdrawn(kept) => seniority = kept,
                Ending::Changed => unreachable!("no version is required"),
            }
        };
        result.map(|value| Committed::new(value, certificates))
    }
}
