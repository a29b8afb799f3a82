//! Hashes, lists, sets and sorted sets.
//!
//! A [`Hash`](struct@Hash), [`List`], [`Set`] or [`SortedSet`] names a key, and its methods make [`Command`]s. A command does
//! nothing until [`Client::execute`] runs it, or [`Execute::execute`] in a transaction. It is then atomic, and
//! does exactly what the Redis command does that its documentation names.
//!
//! ```
//! # #[allow(dead_code)]
//! # mod fixture { include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/support/cluster.rs")); }
//! # #[tokio::main]
//! # async fn main() -> anyhow::Result<()> {
//! # let cluster = fixture::TestCluster::start(1);
//! # let client = cluster.client();
//! use quorate_client::Transaction;
//! use quorate_client::collections::{Execute, Hash, List};
//!
//! let (account, history) = (Hash::new("account:ann"), List::new("history:ann"));
//! client.execute(account.set([("name", "Ann"), ("balance", "100")])).await?;
//!
//! let spend = async |tx: &mut Transaction| {
//!     let balance = tx.execute(account.increment("balance", -25)).await?;
//!     anyhow::ensure!(balance >= 0, "the balance is too low");
//!     tx.execute(history.push_front(["spent 25"])).await?;
//!     Ok(balance)
//! };
//! assert_eq!(client.transact(spend).await?.value, 75);
//! assert_eq!(client.execute(history.range(0, 19)).await?, [b"spent 25"]);
//! # Ok(())
//! # }
//! ```
//!
//! A list of over 8 KiB becomes *long*: its key holds only a *head*, and most elements are in hidden records. The
//! calls whose names end in `content` give that head, which is valid only under its own key. Copy a long list with
//! `COPY`, or with [`Client::get_whole`] and [`Client::put_whole`].

mod combiner;
mod kinds;
mod replies;

use std::any::Any;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures_util::{FutureExt, TryFutureExt, future};
use quorate_commands::{Cell, Effect, Pages, Value};
pub use quorate_commands::{Data, Reply, Unstorable};

pub(crate) use self::combiner::Combiner;
pub use self::kinds::{Hash, List, Set, SortedSet};
use self::replies::FromReply;
pub(crate) use self::replies::reason_of;
use crate::{Client, Declared, Error, Pager, Reason, Running, Transaction};

/// A command on one key or several, whose result is a `T`.
#[must_use = "a command does nothing until it is executed"]
#[derive(Clone, Debug)]
pub struct Command<T> {
    plan: Result<Plan, Reason>,
    output: fn(Reply) -> T,
}

#[derive(Clone, Debug)]
struct Plan {
    /// Each once.
    keys: Vec<Declared>,
    /// Where each of the command's keys is among those.
    places: Vec<usize>,
    effect: Effect,
}

impl Command<Reply> {
    /// Any of the gateway's commands on keys, by its words, such as `["ZUNION", "2", "a", "b"]`.
    /// Those that need the time are refused: [`Client::expire`] sets a deadline.
    pub fn raw(words: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Self {
        Self::new(&Vec::from_iter(words.into_iter().map(word)))
    }
}

impl<T> Command<T> {
    fn new(words: &[Bytes]) -> Self
    where
        T: FromReply,
    {
        Self { plan: Plan::new(words), output: T::from_reply }
    }
}

fn word(bytes: impl AsRef<[u8]>) -> Bytes {
    Bytes::copy_from_slice(bytes.as_ref())
}

impl Plan {
    fn new(words: &[Bytes]) -> Result<Self, Reason> {
        let refusal = |error| Reason::Refused(replies::message(error));
        let command = quorate_commands::parse(words, rand::random()).map_err(refusal)?;
        if command.effect.needs_time() {
            return Err(Reason::Refused("the library runs no command that needs the time".into()));
        }
        let (mut keys, mut known) = (Vec::new(), std::collections::HashMap::new());
        let place = |(position, name): (_, &Bytes)| {
            let place = *known.entry(name.clone()).or_insert_with(|| {
                keys.push(Declared { name: name.to_vec(), may_write: false, required: None });
                keys.len() - 1
            });
            keys[place].may_write |= command.effect.writes(position);
            place
        };
        let places = command.keys.iter().enumerate().map(place).collect();
        Ok(Self { keys, places, effect: command.effect })
    }

    /// Runs it on its one key.
    fn run_on(&self, cell: &mut Cell) -> Result<Reply, Reason> {
        let cells = std::slice::from_mut(cell);
        replies::check(self.effect.run(cells, &self.places), cells)
    }

    /// Runs it on its keys' contents. Also says which of them must be written.
    fn run(
        &self,
        contents: &mut [Option<Value>],
        pages: &Pages,
    ) -> (Result<Reply, Reason>, Vec<bool>) {
        let mut cells = Vec::from_iter(
            contents.iter_mut().map(|it| Cell::new(it.take(), None).with_pages(pages)),
        );
        let reply = self.effect.run(&mut cells, &self.places);
        let (result, written) =
            (replies::check(reply, &cells), cells.iter().map(|it| it.is_written).collect());
        for (content, cell) in contents.iter_mut().zip(cells) {
            *content = cell.into_value();
        }
        (result, written)
    }
}

impl Client {
    /// Runs a command on a [collection](crate::collections). A command on one key costs what a get or
    /// an update does, and one on several is a transaction.
    pub fn execute<T: Send + 'static>(&self, Command { plan, output }: Command<T>) -> Running<T> {
        let reply = match plan {
            Err(reason) => future::ok(Err(reason)).boxed(),
            Ok(plan) => match &plan.keys[..] {
                [Declared { name, may_write: false, .. }] => {
                    let (pager, name) = (Pager::new(self), name.clone());
                    let read = pager.read(&name, move |cell| plan.run_on(cell)).map_ok(|it| it.0);
                    self.spawner().spawn(read).map_err(Error::into_not_applied).boxed()
                }
                [_] => self.execute_update(plan).boxed(),
                keys => {
                    let (pager, keys) = (Pager::new(self), keys.to_vec());
                    let pages = pager.pages().clone();
                    pager
                        .transact((usize::MAX, None), keys, move |_, contents, _, marks, _| {
                            let (reply, written) = plan.run(contents, &pages);
                            marks.copy_from_slice(&written);
                            reply.into()
                        })
                        .map_ok(|committed| committed.expect("no version is required").value)
                        .boxed()
                }
            },
        };
        Running::new(reply.map(move |reply| reply?.map(output).map_err(Error::NotApplied)))
    }
}

impl Client {
    fn execute_update(
        &self,
        plan: Plan,
    ) -> impl Future<Output = Result<Result<Reply, Reason>, Error>> + use<> {
        // Only the last run counts.
        let last = Arc::new(Mutex::new(None));
        let own = last.clone();
        let (name, bytes) = (plan.keys[0].name.clone(), plan.effect.size());
        let is_for_lists = matches!(&plan.effect, Effect::Each(it, _) if it.is_for_lists());
        // `LMOVE` and `LMPOP` may name only one key.
        let is_for_lists = is_for_lists || matches!(plan.effect, Effect::Joint(_));
        let run = move |cell: &mut Cell, _: &mut Vec<u8>| {
            *own.lock().expect("never poisoned") = Some(plan.run_on(cell));
            std::mem::take(&mut cell.is_written)
        };
        let update = match is_for_lists {
            true => Pager::new(self).update(&name, (bytes, false), run),
            false => self.update_cell(&name, bytes, run),
        };
        update.map_ok(move |_| last.lock().expect("never poisoned").take().expect("it has run"))
    }
}

/// Runs [commands](Command) in a transaction.
pub trait Execute {
    /// It sees this run's own writes, and its own take effect if the transaction commits.
    ///
    /// It fails if the run has been shown a long list that has changed since, and the function then runs
    /// again whatever it returns. A run that finds a collection damaged never commits.
    fn execute<T>(&mut self, command: Command<T>) -> impl Future<Output = Result<T, Error>> + Send;
}

impl Execute for Transaction {
    async fn execute<T>(&mut self, Command { plan, output }: Command<T>) -> Result<T, Error> {
        let plan = plan.map_err(Error::NotApplied)?;
        let kept = self.kept.as_deref().and_then(|kept| (kept as &dyn Any).downcast_ref::<Pager>());
        let pager = kept.expect("`Client::transact` gives it one").clone();
        let names = plan.keys.iter().map(|key| key.name.clone()).collect();
        let reply = pager.step(self, names, |contents| plan.run(contents, pager.pages())).await?;
        if reply == Err(Reason::Malformed) {
            self.refuse(&Error::NotApplied(Reason::Malformed));
        }
        reply.map(output).map_err(Error::NotApplied)
    }
}
