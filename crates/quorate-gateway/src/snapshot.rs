//! An `MGET` or an `EXISTS` of many keys. It gets each key to learn its size, and then reads them until they show one instant.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use foldhash::HashMap;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use quorate_client::{Cause, Client, Content, Provenance};
use quorate_commands::{Effect, Gather};
use quorate_engine::composite::{Keep, Locker, MAX_BYTES};
use tokio::runtime::Handle;
use tokio::time::Instant;

use crate::action::{Cell, KeyAction, Value, convert};
use crate::found::{Done, Found};
use crate::judge::Judge;
use crate::order::Received;
use crate::outcome::Failure;
use crate::resp::Reply;
use crate::transaction::Transaction;

/// Runs a transaction whose keys hold so many bytes at their home. It gives `None` if that is not another gateway.
pub(crate) type AtHome =
    Arc<dyn Fn(Transaction, usize) -> BoxFuture<'static, Option<Found>> + Send + Sync>;

pub(crate) struct Snapshot {
    pub(crate) keys: Vec<Bytes>,
    /// The read that it makes of each.
    action: KeyAction,
    gather: Gather,
    /// How many bytes it may have in flight, and how large it expects a value to be.
    pub(crate) window: (usize, usize),
    /// Present once it has started.
    pub(crate) order: Option<(Judge, Received)>,
    pub(crate) at_home: Option<AtHome>,
}

/// Each key once, however often the command names it, and what its get found.
pub(crate) type Gets = Vec<(Vec<u8>, Provenance)>;

impl Snapshot {
    pub(crate) fn new(keys: &[Bytes], action: KeyAction, gather: Gather) -> Self {
        Self { keys: keys.into(), action, gather, window: (0, 1), order: None, at_home: None }
    }

    pub(crate) fn effect(&self) -> Effect {
        Effect::Each(self.action.clone(), self.gather)
    }

    /// How many gets it starts before it knows any size.
    pub(crate) fn first_gets(&self) -> usize {
        (self.window.0 / self.window.1).max(1)
    }

    /// If not, an empty value stands for each that is present.
    fn wants_values(&self) -> bool {
        self.action != KeyAction::Exists
    }

    /// Gets the keys, and keeps none of their values. It gives `None` as soon as the reply no longer `fits`.
    pub(crate) async fn measure(
        &self,
        client: Client,
        deadline: Instant,
        mut fits: impl FnMut(usize) -> bool,
    ) -> Result<Option<Gets>, Failure> {
        let mut gets = Gets::new();
        self.places().into_iter().zip(&self.keys).for_each(|(place, key)| {
            gets.extend((place == gets.len()).then(|| (key.to_vec(), Provenance::default())));
        });
        let (mut queue, mut at_once, mut bytes) = (client.queue(), self.first_gets(), 0);
        let mut left = &mut gets[..];
        while !left.is_empty() {
            let (round, mut failure);
            ((round, left), failure) = (left.split_at_mut(at_once.min(left.len())), None);
            (0..).zip(&*round).for_each(|(tag, get)| queue.get(tag, deadline.into(), &get.0));
            poll_fn(|cx| {
                queue.poll_with_provenance(cx.waker(), |tag, found, provenance| match found {
                    Ok(found) => {
                        round[tag as usize].1 = provenance.unwrap_or_default();
                        bytes += found.map_or(0, |it| it.bytes.len());
                    }
                    Err(error) => failure = Some(error),
                });
                if queue.is_empty() { Poll::Ready(()) } else { Poll::Pending }
            })
            .await;
            failure.map_or(Ok(()), Err)?;
            if self.wants_values() && !fits(bytes) {
                return Ok(None);
            }
            let largest = round.iter().map(|get| get.1.bytes_read()).max().unwrap_or(0);
            at_once = (self.window.0 / largest.max(crate::window::LEAST_BYTES)).max(1);
        }
        Ok(Some(gets))
    }

    /// Each key's place among the distinct ones.
    fn places(&self) -> Vec<usize> {
        let mut places = HashMap::default();
        let place = |key| {
            let next = places.len();
            *places.entry(key).or_insert(next)
        };
        self.keys.iter().map(place).collect()
    }

    /// How many bytes of values it holds at once, if they are as its gets found them.
    pub(crate) fn bytes_held(&self, gets: &Gets) -> usize {
        let all = gets.iter().map(|get| get.1.bytes_read()).sum();
        if self.wants_values() { all } else { MAX_BYTES.min(all) }
    }

    pub(crate) async fn read(&self, client: Client, gets: Gets) -> Result<Reply, Failure> {
        let keep = if self.wants_values() { Keep::Value } else { Keep::Presence };
        let seen = client.snapshot_after(gets, keep, self.locker()).await?;
        let values = Vec::from_iter(seen.into_iter().map(|seen| seen.content.map(convert)));
        Ok(self.reply(self.places().into_iter().map(|place| values[place].clone())))
    }

    /// Has the keys that keep changing locked at their home, whose writes would wait for a lock from here.
    fn locker(&self) -> Option<Locker> {
        let (at_home, order) = self.at_home.clone().zip(self.order.clone())?;
        let (action, runtime) = (self.action.clone(), Handle::current());
        Some(Box::new(move |names, bytes| {
            let keys = Vec::from_iter(names.iter().copied().map(Bytes::copy_from_slice));
            let effect = Effect::Each(action.clone(), Gather::List);
            let (at_home, order) = (at_home.clone(), order.clone());
            let read = runtime.spawn(async move {
                let mut transaction = Transaction::bare(&keys, effect).ok()?;
                transaction.lock_reads();
                transaction.order = Some(order);
                at_home(transaction, bytes).await
            });
            let contents = |found| match found {
                Ok(Some(Ok(Done::Reply(Reply::Array(replies))))) => {
                    Ok(replies.into_iter().map(stand_in).collect())
                }
                Ok(Some(Err(Failure { is_overload: true, .. }))) => Err(Cause::Overloaded.into()),
                Ok(Some(Err(Failure { is_timeout: true, .. }))) => Err(Cause::Locked.into()),
                _ => Ok(None),
            };
            read.map(contents).boxed()
        }))
    }

    /// Its reply, given a value for each of its keys.
    pub(crate) fn reply(&self, values: impl Iterator<Item = Option<Value>>) -> Reply {
        self.gather.combine(values.map(|it| self.action.apply(&mut Cell::new(it, None))).collect())
    }
}

/// What a key could hold for which a snapshot's read has this `reply`.
fn stand_in(reply: Reply) -> Option<Option<Content<Bytes>>> {
    match reply {
        Reply::Null | Reply::Integer(0) => Some(None),
        Reply::Integer(1) => Some(Some(Content::string(Bytes::new()))),
        Reply::Bulk(bytes) => Some(Some(Content::string(bytes))),
        _ => None,
    }
}

#[test]
fn a_key_that_is_named_twice_is_read_once() {
    let keys = ["a", "b", "a", "c"].map(Bytes::from);
    assert_eq!(Snapshot::new(&keys, KeyAction::GetIfString, Gather::List).places(), [0, 1, 0, 2]);
}
