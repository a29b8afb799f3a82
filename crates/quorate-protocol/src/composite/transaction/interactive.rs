//! Transactions whose functions find their keys as they go, and run in their callers' tasks.
//!
//! The first run shows which keys the function needs. If those hold other contents once they are
//! locked, the attempt asks the caller for another run.

use std::collections::{BTreeMap, BTreeSet};

use futures_channel::{mpsc, oneshot};
use futures_util::future::{self, Either, select};
use futures_util::{FutureExt, StreamExt};

use super::scheduler::{self, Claim, Ending, Function, Seniority, Turn};
use super::snapshot::{OPTIMISTIC_PASSES, back_off, changed, get_all, is_between};
use super::{Committed, Declared, check_names, cost, intent};
use crate::client::Operation;
use crate::composite::executor::{Handle, Spawned, Spawner, all};
use crate::composite::expiry;
use crate::composite::resolve::Seen;
use crate::envelope::{Content, Space};
use crate::error::Error;
use crate::time::Micros;

type Name = Vec<u8>;
type Reply = oneshot::Sender<Vec<Option<Content>>>;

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
    /// Present while an attempt holds its locks for this run's result.
    reply: Option<Reply>,
    /// A run whose read has failed can't commit, whatever the function makes of the error.
    failure: Option<Error>,
    /// The keys that the last check read, and those of them that had changed, while `known` is its result.
    checked: Option<(Vec<Name>, BTreeSet<Name>)>,
}

impl Transaction {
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
        let read = self.known.get(name).filter(|_| self.reads.contains(name));
        let old = self.writes.get(name).or(read.map(|seen| &seen.content));
        let deadline = old.and_then(|content| content.as_ref()?.deadline);
        let content = Content { deadline, ..Content::string(value.as_ref().to_vec()) };
        self.writes.insert(name.to_vec(), Some(content));
    }

    /// Deletes the key if the transaction commits.
    pub fn delete(&mut self, name: impl AsRef<[u8]>) {
        self.writes.insert(name.as_ref().to_vec(), None);
    }

    /// Writes a value of any kind with its deadline, or deletes the key, if the transaction commits.
    pub fn set_content(&mut self, name: impl AsRef<[u8]>, content: Option<Content>) {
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
                    .run((self.deadline, Error::NotApplied), |handle| glance(handle, new))
                    .await
            };
            let fetched = fetched.await.inspect_err(|error| self.failure = Some(error.clone()))?;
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
        (self.reads, self.writes) = Default::default();
        match (function(self).await, self.failure.take()) {
            (Err(error), Some(_)) => Err(error),
            (Ok(_), Some(failure)) => Err(failure.into()),
            (result, None) => Ok(result.inspect_err(|_| self.writes.clear())),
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
            get_all(&handle, &own).await
        });
        let again = again.await?;
        let after = changed(&names, self.seen().map(|(_, seen)| seen), &again);
        let after = BTreeSet::from_iter(after.into_iter().cloned());
        let is_snapshot = after.is_empty()
            || self
                .checked
                .as_ref()
                .is_some_and(|(all, before)| *all == names && is_between(before, &after));
        self.known = names.iter().cloned().zip(again).collect();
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
        let run = keys.iter().map(|key| (read(key).cloned(), self.writes.get(&key.name).cloned()));
        let (keys, run) = (keys.to_vec(), Vec::from_iter(run));
        let contents = self.seen().map(|(_, seen)| &seen.content).chain(self.writes.values());
        let values = contents.flatten().map(|content| content.bytes.len()).sum();
        self.spawner.run_charged(cost(self.deadline, &keys, values), async move |handle| {
            let claim =
                |(key, (read, _)): (_, &(Option<Seen>, _))| Claim::new(&handle, key, read.clone());
            let mut claims = Vec::from_iter(keys.into_iter().zip(&run).map(claim));
            claims.iter_mut().for_each(|claim| claim.locks |= locks_reads);
            let mut last = Some(run);
            let function: Function<_> = Box::new(move |seen| {
                let is_same = |((read, _), now): (&(Option<Seen>, _), &Seen)| {
                    read.as_ref().is_none_or(|read| read.content == now.content)
                };
                last.take_if(|run| !run.iter().zip(&seen).all(is_same));
                let Some(run) = &last else {
                    let (reply, contents) = oneshot::channel();
                    _ = reruns.unbounded_send((seen, reply));
                    return contents.map(|contents| Ok(contents.ok())).boxed_local();
                };
                let contents =
                    run.iter().zip(seen).map(|((_, new), old)| new.clone().unwrap_or(old.content));
                future::ready(Ok(Some(contents.collect()))).boxed_local()
            });
            scheduler::submit(
                &handle,
                claims,
                (function, Turn::InOrder),
                (seniority, Default::default()),
            )
            .await
        })
    }

    /// Gives the attempt that waits for it this run's result, unless it writes a key that is not locked.
    fn answer(&mut self, keys: &[Declared]) {
        let is_written = |key: &&Declared| key.may_write && self.writes.contains_key(&key.name);
        let fits = keys.iter().filter(is_written).count() == self.writes.len();
        if let Some(reply) = self.reply.take().filter(|_| fits) {
            let content = |name| self.writes.get(name).unwrap_or_else(|| &self.known[name].content);
            _ = reply.send(keys.iter().map(|key| content(&key.name).clone()).collect());
        }
    }
}

/// Reads keys for a run, and takes the old content under any intent. The commit checks them anyway.
async fn glance(handle: Handle, names: Vec<Name>) -> Result<Vec<(Name, Seen)>, Error> {
    let read = async |name: Name| {
        let (id, began) = (handle.id(Space::User, &name), handle.now());
        let found = intent::unlocked(id, handle.start(id, Operation::Get).await?, None);
        let found = expiry::read_through(&handle, (id, began), found).await?;
        Seen::new(&name, &found).map(|seen| (name, seen))
    };
    all(names.into_iter().map(read)).await
}

impl Spawner {
    /// Runs `function` until a run commits. A run that fails or writes nothing is checked as a snapshot.
    pub async fn transact<T, E: From<Error>>(
        self,
        (deadline, may_write): (Micros, bool),
        mut function: impl AsyncFnMut(&mut Transaction) -> Result<T, E>,
    ) -> Result<Committed<T>, E> {
        let (known, reads, writes, reply, failure, checked) = Default::default();
        let mut run =
            Transaction { spawner: self, deadline, known, reads, writes, reply, failure, checked };
        let (mut seniority, mut passes) = (Seniority::default(), 0);
        let mut result = run.run(&mut function).await?;
        let certificates = 'commit: loop {
            let locks_reads = run.writes.is_empty() && may_write && passes >= OPTIMISTIC_PASSES;
            if run.writes.is_empty() && !locks_reads {
                if run.check(passes).await? {
                    break Vec::new();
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
        result.map(|value| Committed { value, certificates })
    }
}
