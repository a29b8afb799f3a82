//! The operations that span several keys, and how the library runs them.

use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::join_all;
use quorate_client::{Declared, Pager, TransactionId};
use quorate_commands::{Pages, Value};
use tokio::time::Instant;

use crate::action::Reads;
use crate::budget::Reservation;
use crate::clients::Current;
use crate::found::{Done, Found};
use crate::limits::ALLOWANCE;
use crate::listing::Listing;
use crate::order::SUPERSEDED;
use crate::outcome::{FAILED_WATCH, Failure, NO_ROOM, OVERDUE};
use crate::reading::{EarlyReading, last_expiry};
use crate::resources::Resources;
use crate::resp::Reply;
use crate::snapshot::Snapshot;
use crate::transact::{Fits, by, charge, latest, pager, settle, settle_all, transact};
use crate::transaction::{Halt, Transaction, Watched};
use crate::{runs, scripts};

pub(crate) enum Call {
    Transact(Box<Transaction>),
    Watch(Vec<(Bytes, Watched)>),
    Snapshot(Box<Snapshot>),
    /// Ends the earlier writes of these keys, and no other connection's.
    Settle(Vec<Bytes>),
    Resolve(TransactionId),
    List(Box<Listing>),
}

impl Call {
    /// It runs after the connection's earlier commands on these keys, and before its later ones.
    pub(crate) fn keys(&self) -> Vec<Bytes> {
        match self {
            Self::Transact(transaction) => transaction.keys().cloned().collect(),
            Self::Watch(keys) => keys.iter().map(|(key, _)| key.clone()).collect(),
            Self::Snapshot(snapshot) => snapshot.keys.clone(),
            Self::Settle(keys) => keys.clone(),
            Self::Resolve(_) | Self::List(_) => Vec::new(),
        }
    }

    pub(crate) fn key_count(&self) -> usize {
        match self {
            Self::Transact(transaction) => transaction.keys().count(),
            _ => self.keys().len(),
        }
    }

    pub(crate) fn may_write(&self) -> bool {
        matches!(self, Self::Transact(transaction) if transaction.may_write())
            || matches!(self, Self::List(listing) if listing.may_write())
    }

    pub(crate) fn reads(&self) -> Reads {
        if let Self::Transact(transaction) = self { transaction.reads() } else { Reads::NamedKeys }
    }

    /// Whether it should run as a barrier, since it may well use other keys.
    pub(crate) fn is_likely_to_stray(&self) -> bool {
        matches!(self, Self::Transact(it) if it.scripts().any(scripts::Eval::is_likely_to_stray))
            || matches!(self, Self::List(_))
    }

    /// The memory that it holds beyond its own request.
    pub(crate) fn bytes(&self) -> usize {
        if let Self::Transact(transaction) = self { transaction.memory() } else { 0 }
    }

    /// Merged commands can start again by themselves, and so take little of what is kept for the oldest.
    pub(crate) fn fits(&self, mut room: Reservation) -> Fits {
        let is_merged = matches!(self, Self::Transact(it) if it.is_merged);
        Box::new(move |bytes| {
            room.clear();
            room.grow(bytes, !is_merged || bytes <= ALLOWANCE)
        })
    }

    /// Its reply must fit in `room`. A transaction makes sure of that before it writes. It ends soon
    /// after `deadline`, even if the client's thread is late.
    pub(crate) async fn run(self, clients: Current, deadline: Instant, room: Reservation) -> Found {
        let resources = &Resources::new(clients, &room);
        let client = || resources.client_until(deadline);
        let latest = latest(deadline);
        let mut fits = self.fits(room);
        let reply = match self {
            Self::Transact(transaction) => {
                return run_transaction(*transaction, resources, deadline, fits).await;
            }
            Self::Watch(keys) => {
                let charge = charge(resources, keys.iter().map(|it| it.0.len()), 0, latest).await?;
                // The reads run on after one has failed or the time is up, so their charge must too.
                let reads = join_all(keys.iter().map(|(key, _)| client().watch(key)));
                let reads = tokio::spawn(reads.inspect(|_| drop(charge)));
                let reads = by(latest, reads).await?.map_err(|_| Failure::not_applied(OVERDUE))?;
                let versions = reads.into_iter().collect::<Result<Vec<_>, _>>()?;
                keys.iter()
                    .zip(versions)
                    .for_each(|((_, watched), version)| _ = watched.set(version));
                Some(Reply::OK)
            }
            Self::Snapshot(snapshot) => {
                let gets = by(latest, snapshot.measure(client(), deadline, &mut fits)).await??;
                let gets = gets.ok_or_else(|| Failure::not_applied(NO_ROOM))?;
                resources.room.saw(gets.iter().map(|get| get.1.bytes_read()));
                // The charge takes the place of that room.
                fits(0);
                let names = Vec::from_iter(gets.iter().map(|get| get.0.len()));
                let _charge = charge(resources, names, snapshot.bytes_held(&gets), latest).await?;
                Some(by(latest, snapshot.read(client(), gets)).await??).filter(|it| fits(it.size()))
            }
            Self::Settle(keys) => {
                by(latest, settle_all(&keys, resources, deadline, |_| ())).await??;
                Some(Reply::OK)
            }
            Self::List(listing) => Some(listing.run(resources, deadline, fits).await?),
            Self::Resolve(id) => {
                Some(Reply::Integer(by(latest, client().resolve(id)).await??.into()))
            }
        };
        reply.map(Done::Reply).ok_or_else(|| Failure::not_applied(NO_ROOM))
    }
}

pub(crate) async fn run_transaction(
    transaction: Transaction,
    resources: &Resources,
    deadline: Instant,
    fits: Fits,
) -> Found {
    settle(&transaction, &transaction.unsettled(), resources, deadline).await?;
    let keys = transaction.declare().map(Arc::from);
    let keys = keys.ok_or_else(|| Failure::not_applied(FAILED_WATCH))?;
    let deadlines = (deadline, latest(deadline));
    if let Some((sources, reply)) = transaction.pop_of_nothing()
        && are_absent(sources, &transaction, resources, deadline).await?
    {
        return Ok(Done::Reply(reply));
    } else if transaction.scripts().next().is_some() {
        return runs::run((transaction, keys), resources, deadlines, fits).await;
    }
    let fits = Arc::new(Mutex::new(fits));
    let fits = move |bytes| fits.lock().expect("never poisoned")(bytes);
    let transaction = Arc::new(Mutex::new(transaction));
    match run_quickly((&transaction, &keys), resources, deadlines, fits.clone()).await? {
        Ok(reply) => Ok(Done::Reply(reply)),
        Err(Halt::NoRoom) => Err(Failure::not_applied(NO_ROOM)),
        Err(Halt::Superseded) => Err(Failure::not_applied(SUPERSEDED)),
        Err(Halt::Slow) => {
            let transaction = transaction.lock().expect("never poisoned").clone();
            if transaction.is_combined() {
                // Its parts start again by themselves.
                return Err(Failure::not_applied(OVERDUE));
            }
            Box::pin(runs::run((transaction, keys), resources, deadlines, Box::new(fits))).await
        }
    }
}

/// Whether a pop's sources were all absent at one instant. The pop then takes effect at that instant, as a read
/// does, and need not lock its keys by writing them.
async fn are_absent(
    sources: Vec<Declared>,
    transaction: &Transaction,
    resources: &Resources,
    deadline: Instant,
) -> Result<bool, Failure> {
    let look =
        |_: &mut Context, contents: &mut [Option<Value>], _: &mut [_], _: &mut [_], _: &mut [_]| {
            Poll::Ready(contents.iter().all(Option::is_none))
        };
    let (pager, keys) =
        (Pager::new(&resources.client_until(deadline)), (sources.into(), transaction.max_held()));
    let seen =
        transact((resources, pager), (transaction.judge(), false), keys, latest(deadline), look);
    Ok(seen.await.map_err(|it| Failure { outcome_unknown: false, ..it })? == Some(true))
}

/// Runs a transaction that has no script on the client's thread.
async fn run_quickly(
    (transaction, keys): (&Arc<Mutex<Transaction>>, &Arc<[Declared]>),
    resources: &Resources,
    (deadline, latest): (Instant, Instant),
    mut fits: impl FnMut(usize) -> bool + Send + 'static,
) -> Result<Result<Reply, Halt>, Failure> {
    let (judge, must_resolve, lacks_time, max_held, pager) = {
        let it = transaction.lock().expect("never poisoned");
        if keys.is_empty() {
            return Ok(it.run(&mut [], &mut [], (&mut [], &Pages::default()), fits));
        }
        (
            it.judge().clone(),
            it.must_resolve,
            it.lacks_time(),
            it.max_held(),
            pager(&it, resources, deadline),
        )
    };
    let (client, transaction) = (resources.client_until(deadline), transaction.clone());
    let begin = || EarlyReading::begin(client.clone(), keys[0].name.clone().into());
    let mut reading = lacks_time.then(begin);
    let pages = pager.pages().clone();
    let run = move |cx: &mut Context,
                    contents: &mut [_],
                    annotations: &mut [_],
                    written: &mut [_],
                    histories: &mut [_]| {
        let mut transaction = transaction.lock().expect("a panic ends the call");
        transaction.last_expiry = last_expiry(histories);
        if let Some(reading) = &mut reading {
            transaction.set_time(ready!(reading.poll(cx))?);
        }
        Poll::Ready(Ok(transaction.run(contents, annotations, (written, &pages), &mut fits)))
    };
    let ended =
        transact((resources, pager), (&judge, must_resolve), (keys.clone(), max_held), latest, run);
    ended.await?.unwrap_or(Ok(Ok(Reply::NullArray)))
}
