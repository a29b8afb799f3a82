//! Runs an origin's jobs at a home. Each write waits for its consent.

use std::sync::{Arc, Mutex, Weak};
use std::task::{Context, Poll};

use bytes::Bytes;
use foldhash::HashMap;
use quorate_client::{
    Annotated, Cause, Client, Content, Declared, Error, Id, Kind, Pager, Rewrite, Times,
};
use quorate_commands::Pages;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::{Finish, Homes, Job, MAX_FORWARDED, MAX_UPDATED, Work, checks, hot};
use crate::batch::Batch;
use crate::budget::Account;
use crate::call::run_transaction;
use crate::found::Done;
use crate::guest::{Guest, Questions};
use crate::judge::Judge;
use crate::limits::WORKERS;
use crate::outcome::{Failure, Outcome, size};
use crate::reading::Reading;
use crate::resources::Resources;
use crate::scripts::Scripts;
use crate::transact::{Proposed, latest, transact};
use crate::transaction::MAX_HELD;

/// Roughly the memory that a job takes beyond its request.
const OVERHEAD: usize = 1 << 10;

/// One origin's place at a home.
pub(super) struct Host {
    pub(super) homes: Arc<Homes>,
    pub(super) resources: Resources,
    pub(super) scripts: Arc<Scripts>,
    /// The origin may hold as much memory as one connection.
    pub(super) account: Account,
    /// Tells it from the other origins.
    pub(super) origin: u64,
    pub(super) workers: Workers,
}

/// The [workers](Resources::workers) of each of an origin's connections that has a call here.
#[derive(Default)]
pub(super) struct Workers(Mutex<HashMap<u32, Weak<Semaphore>>>);

impl Workers {
    fn of(&self, connection: u32) -> Arc<Semaphore> {
        let all = &mut *self.0.lock().expect("never poisoned");
        if all.len() == all.capacity() {
            all.retain(|_, workers| workers.strong_count() > 0);
            all.reserve(all.len());
        }
        let known = all.entry(connection).or_default();
        let workers = known.upgrade().unwrap_or_else(|| Semaphore::new(WORKERS).into());
        *known = Arc::downgrade(&workers);
        workers
    }
}

impl Proposed for Vec<Outcome> {
    fn replies(&self) -> Vec<Outcome> {
        self.clone()
    }
}

impl Host {
    pub(super) async fn run(
        &self,
        (number, job): (u64, Job),
        questions: Questions,
        deadline: Instant,
    ) -> Finish {
        let (hot, caller, work) = match job {
            Job::Write { hot, caller, work } => (hot, caller, work),
            Job::Check(keys) => {
                return checks::answer(self.resources.client_until(deadline), keys).await;
            }
            Job::Resolve(effect) => {
                let client = self.resources.client_until(deadline);
                return match self.homes.resolver.resolve(client, &effect).await {
                    Ok(true) => Finish::Committed,
                    Ok(false) => Finish::Declined,
                    Err(_) => Finish::Unknown,
                };
            }
        };
        self.homes.hosted.inc();
        let mut held = self.account.reservation();
        if !borsh::object_length(&work).is_ok_and(|bytes| held.grow(OVERHEAD + bytes, true)) {
            return Finish::Failed(Error::from(Cause::Overloaded).into());
        }
        let guest = Guest::new(number, caller, questions);
        let judge = (Judge::Guest(guest.clone()), caller.source.connection);
        let ended = self.write((work, hot), judge, deadline).await;
        if hot.is_some() && ended.as_ref().is_err_and(|it| it.is_overload || it.is_timeout) {
            self.homes.note_failure();
        }
        match ended {
            _ if guest.has_written() => Finish::Committed,
            Err(failure) if failure.outcome_unknown => Finish::Unknown,
            _ if guest.is_dismissed() => Finish::Dismissed,
            Ok(replies) if replies.is_empty() => Finish::Declined,
            Ok(replies) => Finish::Read(replies),
            Err(failure) => Finish::Failed(failure),
        }
    }

    /// It gives no reply if the origin must run it.
    async fn write(
        &self,
        (work, hot): (Work, Option<Id>),
        (judge, connection): (Judge, u32),
        deadline: Instant,
    ) -> Result<Vec<Outcome>, Failure> {
        let mut room = self.account.reservation();
        let packed = match work {
            Work::Transact(packed) => packed,
            Work::Update { key, items, must_write, reading } => {
                self.homes.host(([&key].into_iter(), hot::Kind::Update), (self.origin, hot));
                let batch = Batch::new(items.into(), judge, must_write, reading, room);
                return match batch.is_for_lists() {
                    true => update_list(key, batch, &self.resources, deadline).await,
                    false => update(self.writer_until(&key, deadline), key, batch).await,
                };
            }
        };
        let Some(transaction) = packed.unpack(&self.scripts, judge) else { return Ok(Vec::new()) };
        self.homes.host((transaction.keys(), hot::Kind::of(&transaction)), (self.origin, hot));
        // A follower gains little here, and its origin has cores of its own.
        if hot.is_none() && transaction.scripts().any(|eval| eval.habits.is_slow.get()) {
            return Ok(Vec::new());
        }
        let fits = move |bytes| {
            room.clear();
            bytes <= MAX_FORWARDED && room.grow(bytes, true)
        };
        let resources =
            Resources { workers: self.workers.of(connection), ..self.resources.clone() };
        match run_transaction(transaction, &resources, deadline, Box::new(fits)).await? {
            Done::Reply(reply) => Ok(vec![Ok(reply)]),
            _ => Ok(Vec::new()),
        }
    }

    /// The client that has the other updates of `key`.
    fn writer_until(&self, key: &[u8], deadline: Instant) -> Client {
        let clients = self.resources.clients.borrow().clone();
        clients
            .at(self.homes.place_of_update(&clients, key))
            .with_timeout(deadline - Instant::now())
    }
}

/// Runs a whole batch, and gives whether to write the key. It gives no reply if the origin must run the batch.
fn apply(
    batch: &Batch,
    key: &mut Annotated,
    times: Option<Times>,
    pages: &Pages,
) -> (bool, Vec<Outcome>) {
    let is_large = |it: &Content| it.bytes.len() > MAX_UPDATED && it.kind != Kind::List;
    if key.content.as_ref().is_some_and(is_large) {
        return Default::default();
    }
    let (is_written, replies) = (batch.apply_with(key, times, pages), batch.take_replies());
    let is_whole = replies.len() == batch.items.len()
        && replies.iter().map(size).sum::<usize>() <= MAX_FORWARDED;
    if is_whole { (is_written, replies.into_vec()) } else { Default::default() }
}

/// It shares one write with the key's other updates, wherever those come from.
async fn update(client: Client, key: Bytes, batch: Batch) -> Result<Vec<Outcome>, Failure> {
    let guest = batch.judge.guest().expect("it comes from an origin");
    let kind = if batch.is_blind() { Rewrite::Overwrite(batch.size()) } else { Rewrite::Update };
    let (terms, own) = ((kind, batch.needs_time()), guest.clone());
    let run = move |key: &mut Annotated, times| {
        own.begin_run();
        let (is_written, replies) = apply(&batch, key, times, &Pages::default());
        own.end_run(replies);
        is_written
    };
    if client.rewrite_for((&key, guest.clone().consent()), terms, run).await? {
        guest.note_commit();
    }
    Ok(guest.take_replies())
}

/// It is a transaction, since it may have to write the list's pages too.
async fn update_list(
    key: Bytes,
    mut batch: Batch,
    resources: &Resources,
    deadline: Instant,
) -> Result<Vec<Outcome>, Failure> {
    if batch.needs_time() {
        batch.reading = Some(Reading::take(resources.client_until(deadline), key.clone()).await?);
    }
    let (keys, judge) =
        (vec![Declared { name: key.into(), may_write: true, required: None }], batch.judge.clone());
    let pager = Pager::new(&resources.client_until(deadline));
    let pages = pager.pages().clone();
    let run = move |_: &mut Context,
                    contents: &mut [Option<Content<Bytes>>],
                    annotations: &mut [Vec<u8>],
                    written: &mut [bool],
                    _: &mut [_]| {
        let mut new = Annotated {
            content: contents[0].as_ref().map(Content::owned),
            annotation: annotations[0].clone(),
        };
        let (is_written, replies) = apply(&batch, &mut new, None, &pages);
        if is_written {
            (contents[0], annotations[0], written[0]) =
                (new.content.map(|it| it.map(Bytes::from)), new.annotation, true);
        }
        Poll::Ready(replies)
    };
    let replies = transact(
        (resources, pager),
        (&judge, false),
        (keys.into(), MAX_HELD),
        latest(deadline),
        run,
    )
    .await?;
    Ok(replies.expect("it watches no key"))
}

#[test]
fn each_of_an_origins_connections_has_its_own_workers_while_it_has_a_call() {
    let workers = Workers::default();
    let first = workers.of(0);
    assert!((1..1000).all(|connection| !Arc::ptr_eq(&workers.of(connection), &first)));
    assert!(Arc::ptr_eq(&workers.of(0), &first) && workers.0.lock().unwrap().len() < 100);
}
