//! The commands on the whole namespace: SCAN, KEYS, DBSIZE and FLUSHDB.
//!
//! Servers know keys only by keyed hashes, so each of these reads every key.

mod cursors;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryFutureExt};
use quorate_client::{Client, Entry, Scan, ScanPosition};
use quorate_commands::{Cell, Pattern, is};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until, timeout_at};

use self::cursors::Cursors;
use crate::clients::Current;
use crate::judge::Judge;
use crate::order::{Cutoffs, Reach, Received, SUPERSEDED};
use crate::outcome::{Failure, NO_ROOM, Outcome, PARTLY_FLUSHED};
use crate::resources::Resources;
use crate::resp::{Reply, integer};
use crate::transact::Fits;
use crate::unsettled::Unsettled;
use crate::users::Rights;

/// Each scan has threads and sessions of its own.
const MOST_RUNNING: usize = 4;
/// How many ids a scan keeps in memory.
const MAX_IDS: usize = 250_000;
/// How many keys a `SCAN` looks at, whatever its `COUNT`. Few calls then need a cursor at all.
const PAGE: (usize, usize) = (1000, 10_000);
const DELETES_AT_ONCE: usize = 1024;
const KINDS: [&str; 6] = ["string", "hash", "list", "set", "zset", "stream"];

const BUSY: &str = "other listings took the whole timeout";
const LEFT: &str = "the connection is closing";
const TOO_MANY: &str = "the namespace can't be read within the timeout; use SCAN";
const UNKNOWN_CURSOR: &str =
    "invalid cursor: it is from another gateway or an earlier run, or is too old; begin again at 0";

/// What a gateway's listings share.
pub(crate) struct Listings {
    may_flush: bool,
    running: Semaphore,
    cursors: Arc<Cursors>,
    /// How far the last flush came, if it did not finish.
    flushed: Mutex<Option<ScanPosition>>,
}

pub(crate) struct Listing {
    shared: Arc<Listings>,
    purpose: Purpose,
    /// Present once it has started.
    pub(crate) order: Option<Order>,
}

/// What keeps a flush's deletes in order with other commands.
type Order = (Judge, Received, Arc<Unsettled>);

enum Purpose {
    Page { cursor: u64, count: usize, filter: Filter },
    Keys(Filter),
    Count(Filter),
    Flush,
}

struct Filter {
    /// The command, and the rights of its user.
    asker: (&'static str, Arc<Rights>),
    pattern: Option<Pattern>,
    kind: Option<&'static str>,
}

impl Filter {
    fn admit(&self, Entry { name, kind, .. }: Entry) -> Option<Reply> {
        let is_wanted = self.kind.is_none_or(|wanted| wanted == kind.name())
            && self.pattern.as_ref().is_none_or(|pattern| pattern.matches(&name))
            && self.asker.1.may_list(self.asker.0, &name);
        is_wanted.then(|| Reply::Bulk(name.into()))
    }
}

impl Listings {
    pub(crate) fn new(may_flush: bool) -> Self {
        let (cursors, flushed) = Default::default();
        Self { may_flush, running: Semaphore::new(MOST_RUNNING), cursors, flushed }
    }

    /// `name` is that of one of this module's commands. Returns `None` if the gateway does not allow it.
    pub(crate) fn parse(
        self: Arc<Self>,
        name: &'static str,
        arguments: &[Bytes],
        rights: Arc<Rights>,
    ) -> Result<Option<Listing>, Reply> {
        let filter = Filter { asker: (name, rights), pattern: None, kind: None };
        let purpose = match (name, arguments) {
            ("scan", [cursor, options @ ..]) => page(cursor, options, filter)?,
            ("keys", [pattern]) => {
                Purpose::Keys(Filter { pattern: Some(Pattern::new(pattern)?), ..filter })
            }
            ("dbsize", _) => Purpose::Count(filter),
            _ if !self.may_flush => return Ok(None),
            (_, []) => Purpose::Flush,
            (_, [mode]) if is(mode, "sync") || is(mode, "async") => Purpose::Flush,
            _ => return Err(Reply::syntax_error()),
        };
        Ok(Some(Listing { shared: self, purpose, order: None }))
    }
}

fn page(cursor: &[u8], options: &[Bytes], mut filter: Filter) -> Result<Purpose, Reply> {
    let (cursor, mut count) = (quorate_commands::cursor(cursor)?, 0);
    for option in options.chunks(2) {
        match option {
            [word, pattern] if is(word, "match") => filter.pattern = Some(Pattern::new(pattern)?),
            [word, number] if is(word, "count") => {
                match integer(number).ok_or_else(Reply::not_an_integer)? {
                    number @ 1.. => count = number as usize,
                    _ => return Err(Reply::syntax_error()),
                }
            }
            [word, name] if is(word, "type") => {
                let unknown =
                    || Reply::error(format_args!("unknown type name {}", crate::resp::quote(name)));
                filter.kind =
                    Some(KINDS.into_iter().find(|kind| is(name, kind)).ok_or_else(unknown)?);
            }
            _ => return Err(Reply::syntax_error()),
        }
    }
    Ok(Purpose::Page { cursor, count: count.clamp(PAGE.0, PAGE.1), filter })
}

fn open(client: &Client, position: ScanPosition) -> Scan {
    client.scan_from(position).max_ids(MAX_IDS).heads_only()
}

/// The scan's next entry. It fails if that has not come by `stop`.
async fn next(scan: &mut Scan, stop: Instant) -> Result<Option<Entry>, Failure> {
    // Entries that are ready would otherwise be taken for ever, and leave no turn for other connections.
    tokio::task::consume_budget().await;
    match timeout_at(stop, scan.next()).await {
        Ok(entry) if Instant::now() < stop => Ok(entry.transpose()?),
        _ => Err(Failure::not_applied(TOO_MANY)),
    }
}

impl Listing {
    pub(crate) fn may_write(&self) -> bool {
        matches!(self.purpose, Purpose::Flush)
    }

    pub(crate) async fn run(
        self,
        resources: &Resources,
        deadline: Instant,
        mut fits: Fits,
    ) -> Outcome {
        let stop = deadline - (deadline - Instant::now()) / 4;
        let turn = timeout_at(stop, self.shared.running.acquire()).await;
        let _turn = turn.map_err(|_| Failure::not_applied(BUSY))?;
        let whole = || open(&resources.client(), ScanPosition::default());
        match self.purpose {
            Purpose::Page { cursor, count, filter } => {
                let reply = scan(
                    &self.shared.cursors,
                    resources.clients.clone(),
                    (cursor, count),
                    &filter,
                    stop,
                )
                .await?;
                Some(reply)
                    .filter(|it| fits(it.size()))
                    .ok_or_else(|| Failure::not_applied(NO_ROOM))
            }
            Purpose::Keys(filter) => {
                let (mut scan, mut names, mut bytes) = (whole(), Vec::new(), 0);
                while let Some(entry) = next(&mut scan, deadline).await? {
                    let Some(name) = filter.admit(entry) else { continue };
                    bytes += size_of::<Reply>() + name.size();
                    names.push(
                        fits(bytes).then_some(name).ok_or_else(|| Failure::not_applied(NO_ROOM))?,
                    );
                }
                Ok(Reply::Array(names))
            }
            Purpose::Count(filter) => {
                let (mut scan, mut count) = (whole(), 0);
                while let Some(entry) = next(&mut scan, deadline).await? {
                    count += i64::from(filter.admit(entry).is_some());
                }
                Ok(Reply::Integer(count))
            }
            Purpose::Flush => {
                let order = self.order.expect("it has started");
                flush(resources, &self.shared.flushed, &order, stop).await
            }
        }
    }
}

/// The keys that have come by `stop`, and a cursor for the rest.
async fn scan(
    cursors: &Arc<Cursors>,
    mut clients: Current,
    (cursor, count): (u64, usize),
    filter: &Filter,
    stop: Instant,
) -> Outcome {
    let client = &clients.borrow_and_update().all[0].clone();
    let Some((position, idle)) = cursors.resume(cursor) else {
        return Ok(Reply::error(UNKNOWN_CURSOR));
    };
    let (mut scan, mut names) = (idle.unwrap_or_else(|| open(client, position)), Vec::new());
    let (mut is_finished, mut live) = (false, 0);
    // Dead keys count among the reads of a page, so it may take several to come to enough live ones.
    'pages: while live < count - count / 8 && !is_finished {
        let mut page = scan.page(count - live);
        while !is_finished {
            tokio::task::consume_budget().await;
            let Ok(next) = timeout_at(stop, page.next()).await else { break 'pages };
            let Some(entry) = next else { break };
            // After an error the cursor is still good, and its page can be asked for again.
            let entry = entry.transpose()?;
            (is_finished, live) = (entry.is_none(), live + 1);
            names.extend(entry.and_then(|entry| filter.admit(entry)));
            if Instant::now() >= stop {
                break 'pages;
            }
        }
    }
    let next = if is_finished { 0 } else { cursors.suspend(scan, cursor, clients) };
    Ok(Reply::Array(vec![Reply::Bulk(next.to_string().into()), Reply::Array(names)]))
}

/// Deletes a key, unless a command that came later has ended the flush for it. Returns whether it did.
fn delete(
    client: &Client,
    name: &[u8],
    (judge, received, unsettled): Order,
) -> impl Future<Output = Result<bool, Failure>> + use<> {
    let is_refused = Arc::new(AtomicBool::new(false));
    let verdict = is_refused.clone();
    let update = client.update_cell(name, 0, move |cell, annotation| {
        let mut cutoffs = Cutoffs::decode(annotation);
        let is_admitted = judge.admits(received, &cutoffs);
        if is_admitted {
            judge.raise(received, (Reach::GivenUp, true), &mut cutoffs);
            (*cell, *annotation) = (Cell::new(None, None), cutoffs.encode());
        }
        verdict.store(!is_admitted, Ordering::Release);
        is_admitted
    });
    let name = name.to_vec();
    let note = move |failure: &Failure| {
        if failure.outcome_unknown {
            unsettled.note_stray(&name);
        }
    };
    update.err_into().inspect_err(note).map_ok(move |_| !is_refused.load(Ordering::Acquire))
}

/// Deletes every key. It goes on past `stop` for as long as its caller waits, since deleted keys must be read
/// too, and so no number of tries would get through a large namespace.
async fn flush(
    resources: &Resources,
    flushed: &Mutex<Option<ScanPosition>>,
    order: &Order,
    stop: Instant,
) -> Outcome {
    let (mut deletes, mut has_begun, mut has_all) = (FuturesUnordered::new(), false, true);
    // It begins where the last stopped, so that callers who never wait get on too. Keys may have been written
    // behind that place, so only a whole pass ends it.
    let mut resumed = flushed.lock().expect("never poisoned").take();
    let mut clients = resources.clients.clone();
    let mut client = clients.borrow_and_update().all[0].clone();
    let mut scan = open(&client, resumed.clone().unwrap_or_default());
    let begin_all = async {
        loop {
            tokio::task::consume_budget().await;
            if clients.has_changed().unwrap_or(false) {
                client = clients.borrow_and_update().all[0].clone();
                scan = open(&client, scan.position());
            }
            if deletes.len() == DELETES_AT_ONCE {
                has_all &= deletes.next().await.expect("there are some")?;
            }
            match scan.next().await.transpose()? {
                Some(Entry { name, .. }) => {
                    deletes.push(delete(&client, &name, order.clone()));
                    has_begun = true;
                }
                None if resumed.take().is_some() => scan = open(&client, ScanPosition::default()),
                None => return Ok(()),
            }
        }
    };
    let left = async {
        sleep_until(stop).await;
        order.0.caller().expect("no flush is forwarded").sender.leaving.cancelled().await;
    };
    let mut result = tokio::select! {
        biased;
        () = left => Err(Failure::not_applied(LEFT)),
        result = begin_all => result,
    };
    *flushed.lock().expect("never poisoned") = result.is_err().then(|| scan.position());
    while let Some(delete) = deletes.next().await {
        result = result.and(delete.map(|is_deleted| has_all &= is_deleted));
    }
    let result = result.and(has_all.then_some(()).ok_or_else(|| Failure::not_applied(SUPERSEDED)));
    match result {
        Ok(()) => Ok(Reply::OK),
        Err(failure) if !has_begun => Err(failure),
        Err(Failure { cause, .. }) => Err(Failure::unknown(&format!("{PARTLY_FLUSHED}: {cause}"))),
    }
}
