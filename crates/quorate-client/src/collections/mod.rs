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

mod combiner;
mod kinds;
mod replies;

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures_util::{FutureExt, TryFutureExt, future};
use quorate_commands::{Cell, Effect, convert};
pub use quorate_commands::{Data, Reply, Unstorable};

pub(crate) use self::combiner::Combiner;
pub use self::kinds::{Hash, List, Set, SortedSet};
use self::replies::FromReply;
use crate::{Client, Content, Declared, Error, Reason, Running, Transaction};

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

    /// Runs it on its keys' contents. Also says which of them must be written.
    fn run(&self, contents: &mut [Option<Content>]) -> (Result<Reply, Reason>, Vec<bool>) {
        let mut cells =
            Vec::from_iter(contents.iter_mut().map(|it| Cell::new(it.take().map(convert), None)));
        let reply = self.effect.run(&mut cells, &self.places);
        let (result, written) =
            (replies::check(reply, &cells), cells.iter().map(|it| it.is_written).collect());
        for (content, cell) in contents.iter_mut().zip(cells) {
            *content = cell.into_value().map(convert);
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
                    self.get_content(name).map_ok(move |found| plan.run(&mut [found]).0).boxed()
                }
                [_] => self.execute_update(plan).boxed(),
                keys => self
                    .transact_declared(keys.to_vec(), move |contents| plan.run(contents).0)
                    .map_ok(|committed| committed.expect("no version is required").value)
                    .boxed(),
            },
        };
        Running::new(reply.map(move |reply| reply?.map(output).map_err(Error::NotApplied)))
    }
}

impl Client {
    fn execute_update(
        &self,
        Plan { keys, places, effect }: Plan,
    ) -> impl Future<Output = Result<Result<Reply, Reason>, Error>> + use<> {
        // Only the last run counts.
        let last = Arc::new(Mutex::new(None));
        let own = last.clone();
        let update = self.update_cell(&keys[0].name, effect.size(), move |cell, _| {
            let cells = std::slice::from_mut(cell);
            let result = replies::check(effect.run(cells, &places), cells);
            *own.lock().expect("never poisoned") = Some(result);
            std::mem::take(&mut cells[0].is_written)
        });
        update.map_ok(move |_| last.lock().expect("never poisoned").take().expect("it has run"))
    }
}

/// Runs [commands](Command) in a transaction.
pub trait Execute {
    /// It sees this run's own writes, and its own take effect if the transaction commits.
    fn execute<T>(&mut self, command: Command<T>) -> impl Future<Output = Result<T, Error>> + Send;
}

impl Execute for Transaction {
    async fn execute<T>(&mut self, Command { plan, output }: Command<T>) -> Result<T, Error> {
        let plan = plan.map_err(Error::NotApplied)?;
        let mut contents =
            self.get_contents(plan.keys.iter().map(|key| key.name.clone()).collect()).await?;
        let (reply, written) = plan.run(&mut contents);
        for ((key, content), is_written) in plan.keys.iter().zip(contents).zip(written) {
            if is_written {
                self.set_content(&key.name, content);
            }
        }
        reply.map(output).map_err(Error::NotApplied)
    }
}
