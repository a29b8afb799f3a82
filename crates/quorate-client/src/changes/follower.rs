//! The thread of a stream of changes. It gets the keys that the groups' trackers name.

use std::time::Duration;

use futures_channel::mpsc::Sender;
use futures_util::future::{LocalBoxFuture, poll_fn};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use pollster::block_on;
use quorate_net::Endpoint;
use quorate_protocol::changes::{REVIEW_INTERVAL, Reading};
use quorate_protocol::client;
use quorate_protocol::composite::{Answer, Runtime};
use quorate_protocol::envelope::Space;
use quorate_protocol::listing::Ending;
use quorate_protocol::map::{Map, SLOTS, SlotSet};
use quorate_protocol::record::{Id, MAX_VALUE};
use quorate_protocol::time::{Micros, Now};

use super::group::Group;
use super::{ChangesError, Cursor, Event, Item};
use crate::client::Direct;
use crate::driver::client_event;
use crate::lister::first_id;
use crate::{Client, Entry, Error, ErrorKind, Reason};

const TICK: Duration = Duration::from_millis(5);
/// The most gets that end together, and that are under way. They share the bytes.
const BATCH: usize = 1024;
const MOST_GETS: usize = 8192;
const MOST_BYTES: usize = 16 << 20;

type Outlet = Sender<Vec<Item>>;
type Got = Result<(Reading, Option<Event>), Error>;

pub(super) fn run(client: &Client, cursor: Option<Cursor>, mut outlet: Outlet) {
    let cursor = begin(client, cursor, &mut outlet);
    if let Err(error) = cursor.and_then(|it| follow(client, it, &mut outlet, Goal::Stream)) {
        _ = send(&mut outlet, vec![Err(error)]);
    }
}

fn stopped() -> ChangesError {
    ChangesError::Failed(Error::NotApplied(Reason::Stopped))
}

/// Waits for room.
fn send(outlet: &mut Outlet, chunk: Vec<Item>) -> Result<(), ChangesError> {
    let ready = block_on(poll_fn(|context| outlet.poll_ready(context)));
    ready.and_then(|()| outlet.start_send(chunk)).map_err(|_| stopped())
}

/// Fails if trying again can't help.
fn delay(error: Error) -> Result<Item, ChangesError> {
    match error.kind() {
        ErrorKind::Denied | ErrorKind::System => Err(ChangesError::Failed(error)),
        _ => Ok(Err(ChangesError::Delayed(error))),
    }
}

/// Scans the namespace, unless that has been done. The cursor is found first, so that the scan sees every
/// write below it. It is given first too, so that a stream which resumes has the deletes of the keys so far.
fn begin(
    client: &Client,
    cursor: Option<Cursor>,
    outlet: &mut Outlet,
) -> Result<Cursor, ChangesError> {
    let cursor = match cursor {
        Some(it) if it.subject != (client.map().cluster, client.namespace()) => {
            return Err(ChangesError::Foreign);
        }
        Some(it) if it.has_scanned => return Ok(it),
        Some(it) => it,
        None => follow(client, guess_cursor(client)?, outlet, Goal::Cursor)?,
    };
    send(outlet, vec![Ok(Event::Cursor(cursor.clone()))])?;
    let mut entries = client.scan().ready_chunks(BATCH / 16);
    while let Some(chunk) = block_on(entries.next()) {
        let item = |entry: Result<Entry, Error>| match entry {
            Ok(entry) => Ok(Ok(Event::Written(entry))),
            Err(error) if error.is_retryable() => delay(error),
            Err(error) => Err(ChangesError::Failed(error)),
        };
        send(outlet, chunk.into_iter().map(item).collect::<Result<_, _>>()?)?;
    }
    Ok(Cursor { has_scanned: true, ..cursor })
}

fn id_in(slots: &SlotSet) -> Option<Id> {
    (0..SLOTS).find(|slot| slots.contains(*slot)).map(first_id)
}

/// The groups' watermarks, for which nobody has vouched yet.
fn guess_cursor(client: &Client) -> Result<Cursor, ChangesError> {
    let (map, mut ballots) = (client.map(), Vec::new());
    for group in map.layout.groups.keys() {
        let slots = SlotSet::from_fn(|slot| map.layout.slots[slot] == *group);
        let Some(id) = id_in(&slots) else { continue };
        let deadline = Now::read().steady + client.timeout_micros();
        let read = block_on(client.spawner().read_records(deadline, vec![id]));
        let read = read.and_then(|mut all| all.remove(0)).map_err(ChangesError::Failed)?;
        ballots.push((slots, read.source.expect("a read has a source").watermark));
    }
    let recovered = client.eras().and_then(|it| it.last_recovery());
    Ok(Cursor {
        subject: (map.cluster, client.namespace()),
        recovered,
        ballots,
        has_scanned: false,
    })
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Goal {
    /// It gives no event, and ends once members have vouched for its cursor.
    Cursor,
    Stream,
}

fn follow(
    client: &Client,
    cursor: Cursor,
    outlet: &mut Outlet,
    goal: Goal,
) -> Result<Cursor, ChangesError> {
    let mut map = client.map();
    let (unsent, given_cursor, has_caught_up, gets, in_flight) = Default::default();
    let largest = MAX_VALUE;
    let mut follower = Follower {
        client,
        outlet,
        goal,
        cursor,
        unsent,
        given_cursor,
        has_caught_up,
        gets,
        in_flight,
        largest,
    };
    while let Some(newer) = follower.follow_map(&map)? {
        (map, follower.gets, follower.in_flight) = (newer, FuturesUnordered::new(), 0);
    }
    Ok(follower.cursor)
}

/// The results of some gets, and the place of their group.
type Batch = (usize, Vec<(Id, Got)>);

struct Follower<'a> {
    client: &'a Client,
    outlet: &'a mut Outlet,
    goal: Goal,
    cursor: Cursor,
    /// No get begins while these wait for the consumer.
    unsent: Vec<Item>,
    given_cursor: Option<Cursor>,
    has_caught_up: bool,
    gets: FuturesUnordered<LocalBoxFuture<'a, Batch>>,
    in_flight: usize,
    /// The length of the longest value lately.
    largest: usize,
}

impl Follower<'_> {
    /// Returns a newer map, or none at its goal.
    fn follow_map(&mut self, map: &Map) -> Result<Option<Map>, ChangesError> {
        let mut next_review = Now::read().steady;
        let group = |id: &_| Group::new(next_review, self.client, (map, *id), &self.cursor.ballots);
        let mut groups = Vec::from_iter(map.layout.groups.keys().filter_map(group));
        let mut endpoint = Endpoint::new(&self.client.access().key)?;
        groups.iter().flat_map(Group::members).for_each(|it| endpoint.connect(it, &map.nodes[&it]));
        while !self.outlet.is_closed() {
            let now = Now::read().steady;
            if next_review <= now {
                next_review = now + REVIEW_INTERVAL;
                self.review(now, &mut groups)?;
                if self.goal == Goal::Cursor && groups.iter().all(Group::has_a_cursor) {
                    return Ok(None);
                } else if self.client.map().epoch() > map.epoch() {
                    return Ok(Some(self.client.map()));
                }
            }
            for group in &mut groups {
                match group.poll(now, &mut endpoint) {
                    Some(Ending::Moved(newer)) => return Ok(Some(newer)),
                    Some(Ending::Failed(cause)) => {
                        // A call has the client learn a newer map, from other groups if this one is gone.
                        drop(Direct(self.client).start(
                            id_in(&group.slots).expect("it has slots"),
                            client::Operation::Peek.into(),
                        ));
                        self.unsent.push(delay(cause.into())?);
                    }
                    _ => {}
                }
            }
            self.end_gets(&mut groups)?;
            self.pass_on();
            self.begin_gets(now, &mut groups);
            endpoint.flush();
            endpoint.poll(Some(TICK), |event| {
                use client::Event::{Connected, Disconnected, Reply};
                if let Some(event @ (Connected(node) | Disconnected(node, _) | Reply(node, _))) =
                    client_event(event)
                    && let Some(group) =
                        groups.iter_mut().find(|it| it.members().any(|it| it == node))
                {
                    group.hear(now, event);
                }
            })?;
        }
        Err(stopped())
    }

    fn review(&mut self, now: Micros, groups: &mut [Group]) -> Result<(), ChangesError> {
        groups.iter_mut().for_each(|group| group.review(now));
        let recovered = groups.iter().filter_map(Group::last_recovery).max();
        if self.goal == Goal::Cursor {
            self.cursor.recovered = self.cursor.recovered.max(recovered);
        }
        if recovered > self.cursor.recovered {
            return Err(ChangesError::Restored);
        } else if groups.iter().any(|it| it.tracker.is_too_old()) {
            return Err(ChangesError::TooOld);
        }
        self.cursor.ballots = groups.iter().flat_map(Group::ballots).collect();
        let catches_up = !self.has_caught_up && groups.iter().all(|it| it.tracker.has_caught_up());
        if (catches_up || self.unsent.len() < BATCH)
            && self.given_cursor.as_ref() != Some(&self.cursor)
        {
            self.unsent
                .push(Ok(Event::Cursor(self.given_cursor.insert(self.cursor.clone()).clone())));
        }
        self.has_caught_up |= catches_up;
        self.unsent.extend(catches_up.then_some(Ok(Event::CaughtUp)));
        Ok(())
    }

    fn pass_on(&mut self) {
        self.unsent.retain(|item| self.goal == Goal::Stream || item.is_err());
        if !self.unsent.is_empty()
            && let Err(refused) = self.outlet.try_send(std::mem::take(&mut self.unsent))
        {
            self.unsent = refused.into_inner();
        }
    }

    /// The groups take turns. A first try has little time, since its batch ends together.
    fn begin_gets(&mut self, now: Micros, groups: &mut [Group]) {
        let window =
            (MOST_BYTES / self.largest.max(1)).min(self.client.room().count(0)).clamp(1, MOST_GETS);
        let (share, timeout) = ((window / 4).clamp(1, BATCH), self.client.timeout_micros());
        let first = rand::random_range(0..groups.len());
        for place in
            (0..groups.len()).cycle().skip(first).take(groups.len() * window.div_ceil(share))
        {
            if self.in_flight + share > window || !self.unsent.is_empty() {
                return;
            }
            let due = std::iter::from_fn(|| groups[place].tracker.next_get()).take(share);
            let (again, new): (Vec<_>, Vec<_>) = due.partition(|(_, is_again)| *is_again);
            for (ids, time) in [(new, timeout / 8), (again, timeout)] {
                if !ids.is_empty() {
                    self.in_flight += ids.len();
                    let gets =
                        get_all(self.client, ids.into_iter().map(|it| it.0).collect(), now + time);
                    self.gets.push(gets.map(move |all| (place, all)).boxed_local());
                }
            }
        }
    }

    fn end_gets(&mut self, groups: &mut [Group]) -> Result<(), ChangesError> {
        while let Some(Some((place, all))) = self.gets.next().now_or_never() {
            (self.in_flight, self.largest) = (self.in_flight - all.len(), self.largest / 2);
            let (tracker, mut failure) = (&mut groups[place].tracker, None);
            for (id, got) in all {
                match got {
                    Ok((reading, event)) => {
                        if let Some(Event::Written(entry)) = &event {
                            self.largest = self.largest.max(entry.value.len());
                        }
                        let is_change = tracker.got(id, Some(reading));
                        self.unsent.extend(event.filter(|_| is_change).map(Ok));
                    }
                    Err(error) => {
                        failure = tracker.has_tried(&id).then_some(error).or(failure);
                        tracker.got(id, None);
                    }
                }
            }
            self.unsent.extend(failure.map(delay).transpose()?);
        }
        Ok(())
    }
}

fn get_all(
    client: &Client,
    ids: Vec<Id>,
    deadline: Micros,
) -> impl Future<Output = Vec<(Id, Got)>> {
    let reads = client.spawner().read_changes(deadline, ids.clone());
    async move {
        let reads = reads.await.unwrap_or_else(|error| vec![Err(error); ids.len()]);
        let mut all = Vec::with_capacity(ids.len());
        for (id, read) in ids.into_iter().zip(reads) {
            all.push((
                id,
                match read {
                    Ok((reading, answer)) => {
                        event_of(client, id, answer).await.map(|it| (reading, it))
                    }
                    Err(error) => Err(error),
                },
            ));
        }
        all
    }
}

/// A hidden key has none.
async fn event_of(client: &Client, id: Id, answer: Answer) -> Result<Option<Event>, Error> {
    let Some((Space::User, name)) = answer.name.clone() else { return Ok(None) };
    if client.lists().record(&name).is_some() {
        return Ok(None);
    }
    let (head, whole) = client.complete(&name, answer).await?;
    let answer = Answer { content: whole.or(head.content), ..head };
    let entry = Entry::of(&Direct(client), id, answer)?;
    Ok(Some(entry.map_or_else(|| Event::Deleted(name.into_vec()), Event::Written)))
}
