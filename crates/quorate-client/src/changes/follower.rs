//! The thread of a stream of changes. It gives every key once, and then what the groups' trackers name.

use std::time::{Duration, Instant};

use futures_channel::mpsc::Sender;
use futures_util::StreamExt;
use futures_util::future::poll_fn;
use pollster::block_on;
use quorate_engine::changes::REVIEW_INTERVAL;
use quorate_engine::client;
use quorate_engine::composite::Runtime;
use quorate_engine::listing::Ending;
use quorate_net::Endpoint;
use quorate_protocol::map::{Map, SLOTS, SlotSet};
use quorate_protocol::record::Id;
use quorate_protocol::time::{Micros, Now};

use super::ceilings::Ceilings;
use super::gets::{BATCH, Gets};
use super::group::Group;
use super::suspects::Suspects;
use super::{ChangesError, Cursor, Event, Item, Scanned, Spooled};
use crate::client::Direct;
use crate::driver::client_event;
use crate::lister::first_id;
use crate::spooled::{Head, Whole};
use crate::{Client, Error, ErrorKind, Reason};

const TICK: Duration = Duration::from_millis(5);
/// A scan's turn lasts this long, or this many times as long as the changes took before it.
const LEAST_TURN: Duration = Duration::from_secs(10);
const SCAN_SHARE: u32 = 4;
const CURSOR_INTERVAL: Duration = Duration::from_micros(REVIEW_INTERVAL);

type Outlet = Sender<Vec<Item>>;

pub(super) fn run(
    client: &Client,
    (cursor, gives_tails): (Option<Cursor>, bool),
    mut outlet: Outlet,
) {
    let cursor = begin(client, cursor, &mut outlet);
    if let Err(error) =
        cursor.and_then(|it| follow(client, it, &mut outlet, Goal::Stream { gives_tails }))
    {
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
///
/// The scan takes turns with the changes, which keeps the cursor within the grace. Each turn begins its own gets,
/// so no key goes backward.
fn begin(
    client: &Client,
    cursor: Option<Cursor>,
    outlet: &mut Outlet,
) -> Result<Cursor, ChangesError> {
    let mut cursor = match cursor {
        Some(it) if it.subject != (client.map().cluster, client.namespace()) => {
            return Err(ChangesError::Foreign);
        }
        Some(it) => it,
        None => {
            let cursor = follow(client, guess_cursor(client)?, outlet, Goal::Cursor)?;
            send(outlet, vec![Ok(Spooled::Other(Event::Cursor(cursor.clone())))])?;
            scan(client, cursor, outlet, LEAST_TURN)?
        }
    };
    while cursor.scan != Scanned::All {
        let began = Instant::now();
        cursor = follow(client, cursor, outlet, Goal::Turn)?;
        cursor = scan(client, cursor, outlet, LEAST_TURN.max(began.elapsed() * SCAN_SHARE))?;
    }
    Ok(cursor)
}

/// Goes on with the cursor's scan for a `turn`, and gives a cursor now and then.
fn scan(
    client: &Client,
    mut cursor: Cursor,
    outlet: &mut Outlet,
    turn: Duration,
) -> Result<Cursor, ChangesError> {
    let position =
        if let Scanned::Until(it) = &cursor.scan { it.clone() } else { Default::default() };
    let mut scan = client.scan_from(position).heads_only().ready_chunks(BATCH / 16);
    let (began, mut given) = (Instant::now(), Instant::now());
    while let Some(entries) = block_on(scan.next()) {
        let (mut chunk, mut heads) = (Vec::new(), Vec::new());
        for entry in entries {
            match entry.map(Whole::of) {
                Ok(Ok(whole)) => chunk.push(Ok(Spooled::Written(whole))),
                Ok(Err(head)) => heads.push(head),
                Err(error) => chunk.push(delay_scan(error)?),
            }
        }
        send(outlet, chunk)?;
        give_lists(client, heads, outlet)?;
        if given.elapsed() >= CURSOR_INTERVAL {
            (cursor.scan, given) = (Scanned::Until(scan.get_ref().position()), Instant::now());
            send(outlet, vec![Ok(Spooled::Other(Event::Cursor(cursor.clone())))])?;
            if began.elapsed() >= turn {
                return Ok(cursor);
            }
        }
    }
    Ok(Cursor { scan: Scanned::All, ..cursor })
}

/// A scan can't get past a key, so it fails unless that may be read the next time.
fn delay_scan(error: Error) -> Result<Item, ChangesError> {
    if error.is_retryable() { delay(error) } else { Err(ChangesError::Failed(error)) }
}

fn give_lists(
    client: &Client,
    mut left: Vec<Head>,
    outlet: &mut Outlet,
) -> Result<(), ChangesError> {
    while let heads = std::mem::take(&mut left)
        && !heads.is_empty()
    {
        for (head, read) in heads.iter().zip(client.read_lists(&heads)) {
            left.extend(read.is_err().then(|| head.clone()));
            match read {
                Ok(None) => {}
                Ok(Some(whole)) => send(outlet, vec![Ok(Spooled::Written(whole))])?,
                Err(error) => send(outlet, vec![delay_scan(error)?])?,
            }
        }
    }
    Ok(())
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
        scan: Scanned::Nothing,
    })
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Goal {
    /// It gives no event, and ends once members have vouched for its cursor.
    Cursor,
    /// It ends once it has caught up, and does not say so, since a scan has yet to end.
    Turn,
    Stream {
        gives_tails: bool,
    },
}

fn follow(
    client: &Client,
    cursor: Cursor,
    outlet: &mut Outlet,
    goal: Goal,
) -> Result<Cursor, ChangesError> {
    let mut map = client.map();
    let (unsent, given_cursor, has_caught_up) = Default::default();
    let mut follower =
        Follower { client, outlet, goal, cursor, unsent, given_cursor, has_caught_up };
    while let Some(newer) = follower.follow_map(&map)? {
        map = newer;
    }
    if goal == Goal::Turn {
        send(follower.outlet, follower.unsent)?;
    }
    Ok(follower.cursor)
}

struct Follower<'a> {
    client: &'a Client,
    outlet: &'a mut Outlet,
    goal: Goal,
    cursor: Cursor,
    /// No get begins while these wait for the consumer.
    unsent: Vec<Item>,
    given_cursor: Option<Cursor>,
    has_caught_up: bool,
}

impl Follower<'_> {
    /// Returns a newer map, or none at its goal.
    fn follow_map(&mut self, map: &Map) -> Result<Option<Map>, ChangesError> {
        let mut next_review = Now::read().steady;
        let group = |id: &_| Group::new(next_review, self.client, (map, *id), &self.cursor.ballots);
        let mut groups = Vec::from_iter(map.layout.groups.keys().filter_map(group));
        let gives_tails = self.goal == Goal::Stream { gives_tails: true };
        let of_group = |_| Gets::new(next_review, self.client, groups.len(), gives_tails);
        let mut gets = Vec::from_iter(groups.iter().map(of_group));
        let mut endpoint = Endpoint::new(&self.client.access().key)?;
        groups.iter().flat_map(Group::members).for_each(|it| endpoint.connect(it, &map.nodes[&it]));
        let mut ceilings = Ceilings::new(map, self.client.namespace());
        let mut suspects = Suspects::new(self.goal != Goal::Cursor);
        while !self.outlet.is_closed() {
            let now = Now::read().steady;
            if next_review <= now {
                next_review = now + REVIEW_INTERVAL;
                let failure = suspects.poll(now, self.client, &mut groups).err();
                self.unsent.extend(failure.map(delay).transpose()?);
                let had_caught_up = self.has_caught_up;
                self.review(now, &mut groups, &mut ceilings, &suspects)?;
                ceilings.pass_on(Now::read(), &mut endpoint, self.has_caught_up && !had_caught_up);
                if self.goal == Goal::Cursor && groups.iter().all(Group::has_a_cursor)
                    || self.goal == Goal::Turn && self.has_caught_up
                {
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
            for (group, gets) in groups.iter_mut().zip(&mut gets) {
                self.end_gets(now, group, gets)?;
            }
            self.pass_on();
            for (group, gets) in groups.iter_mut().zip(&mut gets).filter(|_| self.unsent.is_empty())
            {
                gets.begin(now, &mut group.tracker);
            }
            endpoint.flush();
            endpoint.poll(Some(TICK), |event| {
                use client::Event::{Connected, Disconnected, Reply};
                if let quorate_net::Event::Receiving(node) = event {
                    return groups.iter_mut().for_each(|group| group.receiving(now, node));
                }
                if let Some(event @ (Connected(node) | Disconnected(node, _) | Reply(node, _))) =
                    client_event(event)
                    && let Some(group) =
                        groups.iter_mut().find(|it| it.members().any(|it| it == node))
                {
                    ceilings.hear(&event);
                    group.hear(now, event);
                }
            })?;
        }
        Err(stopped())
    }

    fn review(
        &mut self,
        now: Micros,
        groups: &mut [Group],
        ceilings: &mut Ceilings,
        suspects: &Suspects,
    ) -> Result<(), ChangesError> {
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
        let catches_up = !self.has_caught_up
            && suspects.are_known()
            && groups.iter().all(|it| it.tracker.has_caught_up())
            && !ceilings.are_awaited(Now::read(), groups);
        if (catches_up || self.unsent.len() < BATCH)
            && self.given_cursor.as_ref() != Some(&self.cursor)
        {
            let cursor = self.given_cursor.insert(self.cursor.clone()).clone();
            self.unsent.push(Ok(Spooled::Other(Event::Cursor(cursor))));
        }
        self.has_caught_up |= catches_up;
        if catches_up && matches!(self.goal, Goal::Stream { .. }) {
            self.unsent.push(Ok(Spooled::Other(Event::CaughtUp)));
        }
        Ok(())
    }

    fn pass_on(&mut self) {
        self.unsent.retain(|item| self.goal != Goal::Cursor || item.is_err());
        if !self.unsent.is_empty()
            && let Err(refused) = self.outlet.try_send(std::mem::take(&mut self.unsent))
        {
            self.unsent = refused.into_inner();
        }
    }

    fn end_gets(
        &mut self,
        now: Micros,
        Group { tracker, .. }: &mut Group,
        gets: &mut Gets,
    ) -> Result<(), ChangesError> {
        let mut failure = None;
        for (id, got) in gets.end(now) {
            match got {
                Ok((reading, change)) => {
                    let is_change = tracker.got(id, Some(reading));
                    self.unsent
                        .extend(change.filter(|_| is_change).map(|it| Ok(gets.give(id, it))));
                }
                Err(error) => {
                    failure = tracker.has_tried(&id).then_some(error).or(failure);
                    tracker.got(id, None);
                }
            }
        }
        self.unsent.extend(failure.map(delay).transpose()?);
        Ok(())
    }
}
