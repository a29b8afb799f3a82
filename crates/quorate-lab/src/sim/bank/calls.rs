//! The calls that users make on the bank's accounts, and what each tells the history.

use std::future::poll_fn;
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Poll;

use futures_channel::oneshot;
use futures_util::FutureExt;
use futures_util::future::{LocalBoxFuture, try_join_all};
use quorate_engine::composite::{
    Answer, Call, Declared, Keep, Mode, Provenance, Seen, Transaction, Update,
};
use quorate_engine::envelope::Content;
use quorate_engine::error::{Error, Reason};
use quorate_engine::transactions::id::TransactionId;
use quorate_engine::transactions::version::MAX_UNLOCKED;
use quorate_protocol::crypto::encode;
use quorate_protocol::record::Id;
use quorate_protocol::time::Micros;
use rand::seq::SliceRandom;

use super::Teller;
use super::expiry::Deadlines;
use crate::history::{Cells, Outcome, Value};
use crate::sim::env::Env;
use crate::sim::values::Lineage;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Get,
    Put,
    Update,
    /// A get, and then a swap on its version.
    Swap,
    Settle,
    Transact,
    Declared,
    /// A watch and a get, and then a transaction that requires the version.
    Watched,
    Snapshot,
    /// A transaction that writes nothing.
    Inspect,
    MultiGet,
    /// It resolves every transaction whose outcome was unknown.
    Resolve,
    Sweep,
    /// A transaction that writes every account, and so leaves no intent of another.
    Audit,
}

impl Kind {
    /// Draws the kinds of one run, each as often as it should come.
    pub fn mix(env: &mut Env) -> Vec<Self> {
        use Kind::*;
        let mut mix = vec![Transact, Declared, Get];
        for kind in [
            Get, Get, Put, Put, Update, Swap, Settle, Transact, Declared, Watched, Snapshot,
            Inspect, MultiGet, Resolve,
        ] {
            mix.extend(vec![kind; env.one_of([0, 0, 1, 3])]);
        }
        mix
    }

    pub fn for_a_reader(self) -> Self {
        match self {
            Self::Transact | Self::Inspect => Self::Inspect,
            Self::Declared | Self::Snapshot => Self::Snapshot,
            Self::Update | Self::MultiGet => Self::MultiGet,
            _ => Self::Get,
        }
    }

    pub fn is_transaction(self) -> bool {
        matches!(self, Self::Transact | Self::Declared | Self::Watched | Self::Audit)
    }

    /// An interactive transaction can only keep a deadline.
    pub fn sets_deadlines(self) -> bool {
        matches!(self, Self::Put | Self::Update | Self::Swap | Self::Declared | Self::Watched)
    }

    pub fn coverage(self, outcome: Outcome) -> &'static str {
        match (self, outcome) {
            (_, Outcome::Done) if self.is_transaction() => "bank: transaction committed",
            (_, Outcome::Unknown) if self.is_transaction() => "bank: transaction unknown",
            _ if self.is_transaction() => "bank: transaction not applied",
            (Self::Snapshot | Self::Inspect, Outcome::Done) => "bank: snapshot",
            (Self::MultiGet, Outcome::Done) => "bank: multi-get",
            (_, Outcome::Done) => "bank: other call",
            _ => "bank: other call failed",
        }
    }
}

/// What a call has done so far.
#[derive(Debug, Default)]
pub struct Notes {
    /// The reads and writes of each of its atomic steps.
    pub operations: Vec<(Cells, Cells)>,
    /// Places in the history, and whether each committed.
    pub resolved: Vec<(usize, bool)>,
    pub unresolvable: Vec<TransactionId>,
}

#[derive(Clone, Debug, Default)]
pub struct Record(Arc<Mutex<Notes>>);

impl Record {
    fn notes(&self) -> MutexGuard<'_, Notes> {
        self.0.lock().expect("a run has one thread")
    }

    pub fn operations(&self) -> Vec<(Cells, Cells)> {
        self.notes().operations.clone()
    }

    pub fn take(&self) -> Notes {
        std::mem::take(&mut self.notes())
    }
}

/// Gives out the values. Each is a lineage, whose last number stands for it.
#[derive(Clone, Default)]
pub struct Ledger(Arc<Mutex<Books>>);

#[derive(Default)]
pub struct Books {
    /// Whether values come back, which only a comparison of versions notices.
    pub repeats: bool,
    /// Whether some declared transactions read more keys than an intent lists, as a gateway's waves do.
    pub has_waves: bool,
    /// How many times a write's function has run.
    runs: Value,
    pub deadlines: Deadlines,
}

impl Books {
    fn deadline(&self, key: &Use, value: &Bytes) -> Option<Micros> {
        self.deadlines.get(&(key.account, cell(key, value).1?)).copied()
    }
}

impl Ledger {
    pub fn books(&self) -> MutexGuard<'_, Books> {
        self.0.lock().expect("a run has one thread")
    }

    /// A value of `key`, with the deadline that it was given.
    fn content(&self, key: &Use, value: Bytes) -> Option<Content> {
        let deadline = self.books().deadline(key, &value);
        value.map(|bytes| Content { deadline, ..Content::string(bytes) })
    }
}

/// What a call does with one account.
#[derive(Clone)]
struct Use {
    account: u64,
    id: Id,
    name: Vec<u8>,
    reads: bool,
    writes: bool,
    deletes: bool,
    /// That of the value that it writes, unless it keeps the one of the value that it has read.
    deadline: Option<Micros>,
    keeps_deadline: bool,
}

type Bytes = Option<Vec<u8>>;

fn lineage(value: &Bytes) -> Lineage {
    value.as_ref().map_or(Vec::new(), |bytes| borsh::from_slice(bytes).unwrap_or(vec![Value::MAX]))
}

/// The number that stands for a value in the history.
pub fn number(value: &Bytes) -> Option<Value> {
    lineage(value).last().copied()
}

fn cell(key: &Use, value: &Bytes) -> (u64, Option<Value>) {
    (key.account, number(value))
}

fn bytes(seen: Seen) -> Bytes {
    seen.content.map(|content| content.bytes)
}

/// The function of every write. It records its latest run, and returns the keys' new values.
fn apply((ledger, record): &(Ledger, Record), keys: &[Use], old: &[Bytes]) -> Vec<Bytes> {
    let mut books = ledger.books();
    let (number, uses) = (books.runs, || keys.iter().zip(old));
    let read = |(key, old): (&Use, &Bytes)| if key.reads { lineage(old) } else { Vec::new() };
    books.runs += 1;
    let new = Vec::from_iter(uses().map(|(key, old)| match key {
        Use { writes: false, .. } => old.clone(),
        Use { deletes: true, .. } => None,
        _ if books.repeats => Some(encode(&vec![1 - read((key, old)).last().unwrap_or(&0)])),
        _ => Some(encode(&[read((key, old)), vec![number]].concat())),
    }));
    for (key, old) in uses().filter(|it| it.0.writes) {
        let kept = books.deadline(key, old).filter(|_| key.reads);
        let deadline = if key.keeps_deadline { kept } else { key.deadline };
        books.deadlines.extend(deadline.map(|deadline| ((key.account, number), deadline)));
    }
    let reads = uses().filter(|it| it.0.reads).map(|(key, old)| cell(key, old));
    let writes = keys.iter().zip(&new).filter(|it| it.0.writes).map(|(key, new)| cell(key, new));
    record.notes().operations = vec![(reads.collect(), writes.collect())];
    new
}

pub struct Caller {
    pub teller: Rc<Teller>,
    pub deadline: Micros,
    pub record: Record,
    pub ledger: Ledger,
    pub start: u64,
    /// The deadline of the values that it writes, if they get a new one.
    pub expiry: Option<Micros>,
}

impl Caller {
    pub fn call(
        self,
        env: &mut Env,
        kind: Kind,
        accounts: &[Id],
        unresolved: &[(TransactionId, usize)],
    ) -> LocalBoxFuture<'static, Result<(), Error>> {
        let is_audit = kind == Kind::Audit;
        let mut keys = Vec::from_iter((0..).zip(accounts).map(|(account, &id)| {
            let (reads, writes) = env.one_of([
                (true, true),
                (true, true),
                (true, true),
                (true, false),
                (false, true),
            ]);
            let (name, deletes) = ([&id.0[..], b"$"].concat(), env.chance(0.1));
            let (reads, writes) = (reads || is_audit, writes || is_audit);
            let keeps_deadline = !kind.sets_deadlines() || self.expiry.is_some() && env.chance(0.2);
            Use { account, id, name, reads, writes, deletes, deadline: self.expiry, keeps_deadline }
        }));
        keys.shuffle(&mut env.rng);
        keys.truncate(if is_audit { accounts.len() } else { env.one_of([1, 2, 2, 2, 3, 4]) });
        keys[0].writes = true;
        keys[0].reads = kind != Kind::Put;
        let (delay, unresolved) =
            (env.one_of([0, 0, 0, 1]) * env.between(1, 20_000), unresolved.to_vec());
        async move {
            let (spawner, deadline) = (&self.teller.spawner, self.deadline);
            match kind {
                Kind::Get => self.read(&keys[0], Call::Get).await.map(drop),
                Kind::Settle => {
                    self.read(&keys[0], Update::settle(&keys[0].name).into()).await.map(drop)
                }
                Kind::Put => {
                    let value = apply(&self.books(), &keys[..1], &[None]).remove(0);
                    let content = self.ledger.content(&keys[0], value).map(|it| it.map(Into::into));
                    self.start(keys[0].id, Update::put(&keys[0].name, content).into())
                        .await
                        .map(drop)
                }
                Kind::Update => self.read(&keys[0], self.update(&keys[0]).into()).await.map(drop),
                Kind::Swap => {
                    let required = self.start(keys[0].id, Call::Get).await?.version;
                    self.read(&keys[0], Update { required, ..self.update(&keys[0]) }.into())
                        .await
                        .map(drop)
                }
                Kind::Transact | Kind::Audit => self.transact(keys, delay).await,
                Kind::Inspect => {
                    keys.iter_mut().for_each(|key| (key.reads, key.writes) = (true, false));
                    self.transact(keys, delay).await
                }
                Kind::Declared | Kind::Watched => self.declared(keys, kind == Kind::Watched).await,
                Kind::Snapshot => {
                    let names = keys.iter().map(|key| key.name.clone()).collect();
                    let seen = spawner.snapshot(deadline, names).await?;
                    let reads = keys.iter().zip(seen).map(|(key, seen)| cell(key, &bytes(seen)));
                    self.record.notes().operations = vec![(reads.collect(), Vec::new())];
                    Ok(())
                }
                Kind::MultiGet => self.multi_get(&keys).await,
                Kind::Resolve => {
                    for (id, place) in unresolved {
                        match spawner.resolve(deadline, id).await {
                            Err(Error::NotApplied(Reason::Unresolvable)) => {
                                self.record.notes().unresolvable.push(id)
                            }
                            answer => self.record.notes().resolved.push((place, answer?)),
                        }
                    }
                    Ok(())
                }
                Kind::Sweep => spawner.sweep(deadline).await,
            }
        }
        .boxed_local()
    }

    fn books(&self) -> (Ledger, Record) {
        (self.ledger.clone(), self.record.clone())
    }

    fn start(&self, id: Id, call: Call) -> impl Future<Output = Result<Answer, Error>> + use<> {
        let (answer, result) = oneshot::channel();
        self.teller.started.borrow_mut().push((id, call, self.deadline, answer));
        result.map(|result| result.expect("a call dies with its client"))
    }

    async fn sleep(&self, duration: Micros) {
        let (Teller { now, wake, .. }, end) = (&*self.teller, self.teller.now.get() + duration);
        poll_fn(|_| {
            wake.set(wake.get().into_iter().chain((now.get() < end).then_some(end)).min());
            if now.get() < end { Poll::Pending } else { Poll::Ready(()) }
        })
        .await;
    }

    /// Runs an operation, and records it as a read unless its function has written.
    async fn read(&self, key: &Use, call: Call) -> Result<Bytes, Error> {
        let is_settle = matches!(call, Call::Update(Update { mode: Mode::Settle, .. }));
        let Answer { content, certificate, .. } = self.start(key.id, call).await?;
        let value = content.map(|content| content.bytes);
        if certificate.is_none() || is_settle {
            self.record.notes().operations = vec![(vec![cell(key, &value)], Vec::new())];
        }
        Ok(value)
    }

    fn update(&self, key: &Use) -> Update {
        let (books, keys) = (self.books(), [key.clone()]);
        Update::new(&key.name, Mode::Modify, move |found| {
            let old = found.content.as_ref().map(|content| content.bytes.to_vec());
            let new = apply(&books, &keys, &[old]).remove(0);
            Ok(Some(books.0.content(&keys[0], new).into()))
        })
    }

    /// With an odd start, the first value decides whether it uses the last key.
    async fn transact(&self, keys: Vec<Use>, delay: Micros) -> Result<(), Error> {
        let is_fickle = self.start % 2 == 1
            && keys.len() > 1
            && !keys.iter().all(|key| key.writes && key.reads);
        let function = async |tx: &mut Transaction| {
            let mut keys = &keys[..];
            if is_fickle && cell(&keys[0], &tx.get(&keys[0].name).await?).1.unwrap_or(0) % 2 == 1 {
                keys = &keys[..keys.len() - 1];
            }
            let read = keys.iter().filter(|key| key.reads).map(|key| &key.name);
            let mut values = tx.get_all(read).await?.into_iter();
            let old = Vec::from_iter(
                keys.iter().map(|key| key.reads.then(|| values.next()).flatten().flatten()),
            );
            self.sleep(delay).await;
            for (key, new) in
                keys.iter().zip(apply(&self.books(), keys, &old)).filter(|it| it.0.writes)
            {
                match new {
                    Some(value) => tx.set(&key.name, value),
                    None => tx.delete(&key.name),
                }
            }
            Ok::<_, Error>(())
        };
        let terms = (self.deadline, self.teller.may_write);
        self.teller.spawner.clone().transact(terms, function).await.map(drop)
    }

    async fn declared(&self, keys: Vec<Use>, is_watched: bool) -> Result<(), Error> {
        let declare =
            |key: &Use| Declared { name: key.name.clone(), may_write: key.writes, required: None };
        let (mut declared, mut watched) = (Vec::from_iter(keys.iter().map(declare)), None);
        if let Some((key, last)) = keys.last().zip(declared.last_mut()).filter(|_| is_watched) {
            last.required = Some(self.teller.spawner.watch(self.deadline, key.name.clone()).await?);
            watched = Some(cell(key, &self.read(key, Call::Get).await?));
        }
        let is_wave = self.ledger.books().has_waves && self.start.is_multiple_of(2);
        let idle =
            |key: usize| Declared { name: vec![key as u8; 17], may_write: false, required: None };
        declared.extend((0..=MAX_UNLOCKED).filter(|_| is_wave).map(idle));
        let (books, spawner) = (self.books(), self.teller.spawner.clone().divisible(is_wave));
        let function = move |contents: &mut [Option<Content>]| {
            let old = Vec::from_iter(contents.iter().map(|it| it.clone().map(|it| it.bytes)));
            let new = keys.iter().zip(apply(&books, &keys, &old));
            let new = new.map(|(key, new)| books.0.content(key, new));
            contents.iter_mut().zip(new).for_each(|(content, new)| *content = new);
            // What was read under the watch must still be there at the commit.
            books.1.notes().operations[0].0.extend(watched);
        };
        if spawner.transact_declared(self.deadline, declared, function).await?.is_none() {
            self.record.take();
        }
        Ok(())
    }

    async fn multi_get(&self, keys: &[Use]) -> Result<(), Error> {
        let first = try_join_all(keys.iter().map(|key| self.start(key.id, Call::Get))).await?;
        let gets = keys.iter().zip(&first).map(|(key, it)| (key.name.clone(), Provenance::of(it)));
        let seen = self.teller.spawner.snapshot_after(self.deadline, gets.collect(), Keep::Value);
        let reads = keys.iter().zip(seen.await?).map(|(key, seen)| cell(key, &bytes(seen)));
        self.record.notes().operations = vec![(reads.collect(), Vec::new())];
        Ok(())
    }
}
