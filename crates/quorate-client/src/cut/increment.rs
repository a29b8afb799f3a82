//! Copies what has changed since a [`Mark`], as it was at one instant.
//!
//! It runs a cut's rounds on lists that leave out the tops below the mark's [floor](super::floor). Where 2f+1
//! lists lack a key, that key is unchanged. Only an intent can come to mean another value with no write of its
//! key, so a mark names the keys that may have one, and the next increment reads them again.

use std::sync::Arc;
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use pollster::block_on;
use quorate_engine::composite::{Copied, Entry};
use quorate_engine::envelope::Space;
use quorate_engine::transactions::plaintext::Plaintext;
use quorate_engine::transactions::resolve::receipt_keys;
use quorate_engine::transactions::status::Status;
use quorate_engine::transactions::version::Body;
use quorate_protocol::formats::ballot::Rank;
use quorate_protocol::record::{Fingerprint, Id};
use quorate_protocol::time::{Micros, Now};

use super::floor::Floor;
use super::record::Record;
use super::rounds::{Rounds, Stop};
use super::suspects::Suspects;
use super::views::Copy;
use super::{Rows, Settings, Unavailable};
use crate::error::Error;
use crate::{Client, Content};

/// The most writes that a mark remembers.
const MOST_GIVEN: usize = 1 << 20;
/// How often rounds go on after they have given up. They keep each write that they get, and not only a key's last.
const MOST_MISSES: u32 = 30;

/// Whatever is read after a mark was made stays right until an increment from that mark gives its key. Backups store
/// its [`borsh`] encoding.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    floor: Floor,
    /// The keys that may hold intents.
    locked: Vec<Id>,
    /// Some of the writes that have been given, and that the next lists show again, in order. A floor trails the
    /// writes by over ten seconds.
    #[borsh(skip)]
    given: Arc<Vec<(Id, Fingerprint)>>,
    /// Without them, each liar could spoil a hold of every increment.
    #[borsh(skip)]
    suspects: Suspects,
    /// Absent once it has been stored.
    #[borsh(skip)]
    made_at: Option<Instant>,
}

impl Mark {
    fn new(floor: Floor, locked: Vec<Id>) -> Self {
        let (given, suspects) = Default::default();
        Self { floor, locked, given, suspects, made_at: Some(Instant::now()) }
    }

    /// Makes a first one.
    pub fn now(client: &Client, settings: &Settings) -> Result<Result<Self, Unavailable>, Error> {
        let base = Base::new(client, &Self::new(Floor::above_all(), Vec::new()));
        let floor = match Rounds::new(client, settings, Some(base)).and_then(Rounds::first_floor) {
            Ok(floor) => floor,
            Err(stop) => return stop.outcome().map(Err),
        };
        // An intent below the floor was saved after its transaction's entry, which stays until the intent goes.
        let deadline = Now::read().steady + client.timeout_micros();
        let listed = block_on(client.spawner().listed_keys(deadline, (0..=u8::MAX).collect()))?;
        let locked = listed.into_iter().collect::<Result<Vec<_>, _>>()?.concat();
        Ok(Ok(Self::new(floor, locked)))
    }
}

/// What the rounds of an increment know of its mark.
pub(super) struct Base {
    pub(super) floor: Floor,
    client: Client,
    /// The ids that the next round gets, even if nobody lists them.
    pub(super) wanted: Vec<Id>,
    pub(super) suspects: Suspects,
    /// When the changes began. A mark of unknown age counts as new, so that its increment hurries.
    pub(super) since: Instant,
}

impl Base {
    fn new(client: &Client, mark: &Mark) -> Self {
        let Mark { floor, locked, suspects, made_at, .. } = mark.clone();
        let since = made_at.unwrap_or_else(Instant::now);
        Self { floor, client: client.clone(), wanted: locked, suspects, since }
    }

    /// Takes in a write that has been copied. The records that say what an intent stands for may be unchanged.
    pub(super) fn note(&mut self, body: &Body) {
        let Self { client, wanted, .. } = self;
        match body {
            Body::Plain(_) => {}
            Body::OldIntent(id, _) => wanted.push(client.id_in(Space::Status, &[id.status])),
            Body::Intent(intent) => {
                wanted.push(client.id_in(Space::Status, &Status::name(intent.id.record)));
                wanted.extend(receipt_keys(intent.id, |space, name| client.id_in(space, name)));
                wanted.extend(intent.premises.unlocked.iter().map(|it| it.key));
            }
        }
    }
}

/// What was copied for an increment that could not catch up, if anything.
#[derive(Default)]
pub struct Missed(Option<(Rounds, u32)>);

/// The keys that may have changed since a mark, in the order of their ids. Each comes with what it held, or with
/// the error of an unreadable record.
///
/// A key keeps a deadline that has passed, as it would if every client had crashed. So no clock must agree that
/// it has, which would make the hold longer.
pub struct Increment {
    rows: Rows,
    mark: Mark,
    /// Those of the last mark.
    given: Arc<Vec<(Id, Fingerprint)>>,
    time: Micros,
}

impl Increment {
    /// Reads the changes into encrypted files. It fails with [`Unavailable::Gap`] if the servers no longer have
    /// them all, and with an error if it needs the time and this machine's clock is far from theirs.
    pub fn take(
        client: &Client,
        settings: &Settings,
        since: &Mark,
        progress: impl FnMut(u64, f64),
    ) -> Result<Result<Self, Unavailable>, Error> {
        Self::go_on(client, settings, (since, &mut Missed::default()), progress)
    }

    /// The same, but it builds on `missed`, which must be from the same mark. If it can't catch up, it leaves its work
    /// there.
    pub fn go_on(
        client: &Client,
        settings: &Settings,
        (since, missed): (&Mark, &mut Missed),
        progress: impl FnMut(u64, f64),
    ) -> Result<Result<Self, Unavailable>, Error> {
        let new = || Ok((Rounds::new(client, settings, Some(Base::new(client, since)))?, 0));
        let (mut rounds, misses) = match missed.0.take().map_or_else(new, Ok) {
            Ok(begun) => begun,
            Err(stop) => return Stop::outcome(stop).map(Err),
        };
        rounds.settings = settings.clone();
        match rounds.run(progress) {
            Ok(()) => {
                let time = rounds.time().unwrap_or_default();
                let floor = rounds.raise(&since.floor);
                let mark =
                    Mark { suspects: rounds.next_suspects(), ..Mark::new(floor, Vec::new()) };
                let given = since.given.clone();
                Ok(Ok(Self { rows: Rows::new(client, rounds)?, mark, given, time }))
            }
            Err(stop) => {
                let can_go_on = rounds.next_round.is_some() && misses < MOST_MISSES;
                missed.0 = can_go_on.then_some((rounds, misses + 1));
                stop.outcome().map(Err)
            }
        }
    }

    /// Its instant, by the servers' clocks. That is known if its settings say that it needs the time.
    pub fn time(&self) -> Micros {
        self.time
    }

    /// Whether a record's deadline had passed at its instant, by every right clock.
    pub fn has_expired(&self, record: &Record) -> Result<bool, Error> {
        let Record::Key(_, Content { deadline: Some(deadline), .. }) = record else {
            return Ok(false);
        };
        Ok(self.rows.times.clone()?.has_passed_for_all(*deadline))
    }

    /// Where the next increment goes on.
    pub fn into_mark(mut self) -> Mark {
        assert!(self.rows.next().is_ok_and(|it| it.is_none()), "it has given all its keys");
        self.mark
    }

    /// The next key. An error that comes with no id ends the increment.
    #[allow(clippy::type_complexity)]
    pub fn next_key(&mut self) -> Result<Option<(Id, Result<Record, Error>)>, Error> {
        while let Some((id, copy)) = self.rows.next()? {
            let record = match (self.rows.read(copy), copy) {
                (Ok(Some(copied)), Copy::Write { rank, .. }) => self.resolve((id, rank), copied),
                (read, _) => read.map(|_| matches!(copy, Copy::Absent).then_some(Record::Absent)),
            };
            if let Some(record) = record.transpose() {
                return Ok(Some((id, record)));
            }
        }
        Ok(None)
    }

    /// It gives nothing for a record that a backup never has, or for a write that the last increment gave.
    fn resolve(&mut self, (id, rank): (Id, Rank), copied: Copied) -> Result<Option<Record>, Error> {
        let body = Plaintext::decode(&copied.0, copied.1).map(|it| it.body);
        let Mark { floor, locked, given, .. } = &mut self.mark;
        if matches!(body, Some(Body::Plain(_))) {
            if rank.ballot >= floor.of(&id) && given.len() < MOST_GIVEN {
                Arc::make_mut(given).push((id, rank.fingerprint));
            }
            if self.given.binary_search(&(id, rank.fingerprint)).is_ok() {
                return Ok(None);
            }
        } else {
            locked.push(id);
        }
        let Rows { client, gets, .. } = &self.rows;
        let answer = gets.decisions.resolve(id, copied).map_err(Error::NotApplied)?;
        let is_users = matches!(answer.name, Some((Space::User, _)));
        match Entry::of(|name| client.id(name), id, answer)? {
            Some(entry) => Record::of(client, entry),
            None => Ok(is_users.then_some(Record::Absent)),
        }
    }
}
