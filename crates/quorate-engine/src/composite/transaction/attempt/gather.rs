//! An attempt's first round: it saves its entry, prepares the keys that it may lock, and gets the others.

use std::cell::Cell;
use std::pin::pin;

use futures_util::future::try_join;

use super::{Halt, Key, Owner};
use crate::client::{self, Growth, Operation, Write};
use crate::composite::transaction::groups::{self, Need};
use crate::composite::transaction::status::{self, Edit};
use crate::composite::transaction::{reading, version_under};
use crate::composite::turn::{Event, Offer, Turn};
use crate::envelope::Space;
use crate::error::{Error, ErrorKind, Reason};
use crate::transactions::cleanup::Cleanup;
use crate::transactions::plaintext::Plaintext;
use crate::transactions::status::{AttemptId, StatusCopy};
use crate::transactions::version::{Body, Premise, Version};
use crate::transactions::writes;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::record::Id;
use quorate_protocol::register::Parent;
use quorate_protocol::rules::clock::CLOCK_AGREEMENT;
use quorate_protocol::time::{Micros, SECOND};

/// The most by which an attempt puts off its limit, and so a sweep's rollback.
const LONGEST_LEEWAY: Micros = 600 * SECOND;

/// What a key held before the attempt.
pub(super) struct Found {
    pub(super) version: Version,
    pub(super) is_live: bool,
    pub(super) watermark: Ballot,
    /// Absent if it comes from a get.
    pub(super) prepare: Option<Prepare>,
}

pub(super) struct Prepare {
    pub(super) ballot: Ballot,
    /// As in its [`Parent`].
    pub(super) is_decided: bool,
    is_settled: bool,
    /// The parent's body, if that is an intent.
    pub(super) lock: Option<Box<Body>>,
    pub(super) is_full: bool,
    /// Absent if the attempt has left its turn, and must prepare the key again to lock it.
    pub(super) turn: Option<Turn>,
}

/// Whether a prepare keeps its turn until the key is locked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Keeping {
    Never,
    /// Other keys may be waiting for the place that the turn has in the executor's window.
    UnlessCongested,
    /// The same, for keys that are known to fit there, and which the client does not hold back.
    Together,
    /// It takes no place.
    Always,
}

impl Key {
    pub(super) fn take_in(&mut self, found: Result<Box<Found>, Box<Halt>>) {
        match found {
            Ok(found) => self.found = Some(found),
            Err(fault) => self.fault = Some(fault),
        }
    }
}

impl Found {
    /// The version under an intent is left to the caller.
    fn offered(name: &[u8], offer: &Offer) -> Result<Box<Self>, Error> {
        let (version, lock) = match body_of(name, offer)? {
            Body::Plain(version) => (version, None),
            locked => (Version::missing(Default::default()), Some(Box::new(locked))),
        };
        let Parent { ballot, is_decided, is_settled, watermark, .. } = offer.parent;
        let prepare =
            Prepare { ballot, is_decided, is_settled, lock, is_full: offer.is_full, turn: None };
        Ok(Box::new(Self { version, is_live: false, watermark, prepare: Some(prepare) }))
    }

    pub(super) fn premise(&self, key: Id) -> Premise {
        let Self { is_live: was_live, watermark, .. } = *self;
        Premise { key, stamp: self.version.stamp, was_live, watermark }
    }

    /// Whether it has a value that the attempt must delete.
    pub(super) fn has_expired(&self) -> bool {
        self.version.content.is_some() && !self.is_live
    }

    /// Whether the key surely held it at some time during the attempt, even if that writes nothing.
    pub(super) fn is_certain(&self) -> bool {
        let is_settled = |it: &Prepare| it.is_settled && it.lock.is_none();
        self.prepare.as_ref().is_none_or(is_settled) && !self.has_expired()
    }
}

pub(super) fn body_of(name: &[u8], offer: &Offer) -> Result<Body, Error> {
    let body = match &offer.found {
        client::Found::Plaintext(it) => Plaintext::body_of((Space::User, name), it, offer.origin),
        _ => writes::missing(&offer.parent).map(Body::Plain).ok_or(Reason::Malformed),
    };
    body.map_err(Error::NotApplied)
}

impl Owner {
    /// Gives the attempt's id, and the record in which its entry was saved.
    pub(super) async fn gather(&mut self, record: u8) -> Result<(AttemptId, StatusCopy), Halt> {
        let id = Cell::new(None);
        let gathered = {
            let locked = self.keys.iter().filter(|key| key.locks).map(|key| key.id);
            // An earlier attempt may have passed its limit, as one that locks many keys over a slow link does.
            let left = self.handle.deadline.saturating_sub(self.began.steady).min(LONGEST_LEEWAY);
            let leeway = if self.most(|it| it.failures) > 0 { left } else { self.patience };
            let edit = Edit::Open { patience: self.patience, leeway, keys: locked.collect() };
            let saved = status::edit(&self.handle, record, edit);
            let open = async {
                let saved = saved.await?;
                id.set(saved.opened);
                Ok((saved.opened.ok_or(Halt::Conflict)?, saved.copy))
            };
            let first_wave = self.first_wave();
            let keeping =
                if first_wave.is_some() { Keeping::Never } else { Keeping::UnlessCongested };
            let found =
                self.held.in_waves(first_wave, self.keys.iter().map(|key| self.find(key, keeping)));
            self.unless_stalled(pin!(try_join(open, found))).await
        };
        self.cleanup = id.get().map(|id| Cleanup::by_owner(id, &[], false));
        let (opened, found) = gathered?;
        self.keys.0.iter_mut().zip(found).for_each(|(key, found)| key.take_in(found));
        let busy = self.busy_keys();
        if !busy.is_empty() || self.first_wave().is_some() {
            Box::pin(self.regain_turns(busy)).await?;
        }
        Ok(opened)
    }

    /// Present if it must learn its values' sizes from a few. Many small members go at once, as they would by
    /// themselves.
    fn first_wave(&self) -> Option<usize> {
        self.members.iter().filter_map(|(it, _)| it.terms.first_wave(it.claims.len())).min()
    }

    /// If this key alone is to blame for a failure, the attempt goes on.
    pub(super) async fn find(
        &self,
        key: &Key,
        keeping: Keeping,
    ) -> Result<Result<Box<Found>, Box<Halt>>, Halt> {
        let found = match key.locks {
            true => self.prepare(key, keeping).await,
            false => Box::pin(reading::get(&self.handle, key.id, &key.name)).await.map(|seen| {
                let (version, is_live, watermark) = (seen.version, seen.is_live, seen.watermark);
                Box::new(Found { version, is_live, watermark, prepare: None })
            }),
        };
        match &found {
            Ok(found) => {
                self.held.add(&found.version, self.handle.now().wall).map_err(Halt::TooLarge)?;
            }
            Err(error) if self.is_merged && error.kind() == ErrorKind::BadRecord => {}
            Err(error) if self.is_merged && error.kind() == ErrorKind::Clock => {}
            Err(error) if self.is_merged && error.kind() == ErrorKind::Unavailable => {}
            Err(error) => return Err(error.clone().into()),
        }
        Ok(found.map_err(|error| Box::new(error.into())))
    }

    /// Starts the write of a key's intent. Whether the key may grow has been checked before it is sent.
    pub(super) fn turn(&self, key: Id, keeping: Keeping) -> Turn {
        let turn = self.is_slow.then_some(self.patience);
        // Its first keys keep their places in the client's window until the last is prepared. So an attempt
        // that is larger than that window would be refused for ever.
        let is_admitted = self.is_merged || keeping == Keeping::Together;
        Turn::start(&self.handle.admitting(is_admitted), key, |write| {
            let write =
                Write { keeps_promise: true, longest_hold: 2 * self.patience, turn, ..write };
            let write = Operation::Overdraw(Growth::Create, Box::new(write.into()));
            if keeping == Keeping::Always { Operation::Admitted(write.into()) } else { write }
        })
    }

    /// Prepares a key, and waits for the decision of any attempt that has locked it.
    async fn prepare(&self, key: &Key, keeping: Keeping) -> Result<Box<Found>, Error> {
        let (handle, mut kept) = (&self.handle, None);
        loop {
            let turn = kept.take().unwrap_or_else(|| self.turn(key.id, keeping));
            let mut found = match groups::expect(handle, (key.id, Need::Turns), turn.next()).await?
            {
                Event::Offered(offer) => Found::offered(&key.name, &offer)?,
                _ => continue,
            };
            kept = Some(turn).filter(|_| match keeping {
                Keeping::Never => false,
                Keeping::UnlessCongested | Keeping::Together => !handle.is_congested(&key.id, 0),
                Keeping::Always => true,
            });
            let prepare = found.prepare.as_mut().expect("it was offered");
            if let Some(lock) = &prepare.lock {
                let is_own = matches!(&**lock, Body::Intent(it) if it.id.serial.ballot.writer == prepare.ballot.writer);
                if !is_own {
                    self.note_rival();
                }
                found.version = Box::pin(version_under(handle, key.id, lock)).await?;
            }
            if !kept.as_ref().is_some_and(Turn::has_offer) {
                handle.with(|it| it.statuses.highest = it.statuses.highest.max(prepare.ballot));
                (prepare.turn, found.is_live) = (kept, found.version.content.is_some());
                return Ok(found);
            }
        }
    }

    /// How far ahead the attempt takes effect. One that has been overtaken by a deadline leaves itself time
    /// to lock, or a transaction whose many keys keep expiring would starve.
    fn lead(&self) -> Micros {
        let round = self.handle.with(|it| it.pace.round);
        Micros::from(self.most(|it| it.overdue)).saturating_mul(3 * round).min(self.patience / 2)
    }

    /// The latest deadline that counts as passed, by the clocks of this key's group.
    pub(super) async fn cutoff(&mut self, key: Id) -> Result<Micros, Error> {
        if let Some(cutoff) = self.deadlines.cutoff {
            return Ok(cutoff);
        }
        let times = self.deadlines.clock.read(&self.handle, key, self.began).await?;
        self.deadlines.earlier = times.earlier;
        Ok(*self.deadlines.cutoff.insert(times.later + self.lead()))
    }

    /// Takes the prepared values that are due for absent. If that is in doubt for only a short time, the
    /// commit waits it out.
    pub(super) async fn judge_deadlines(&mut self) {
        let is_timed =
            |found: &Found| found.prepare.is_some() && found.version.deadline().is_some();
        let timed = self.keys.iter().find(|key| key.found.as_deref().is_some_and(is_timed));
        let Some(timed) = timed.map(|key| key.id) else { return };
        let cutoff = self.cutoff(timed).await;
        let earlier = self.deadlines.earlier;
        let longest = earlier + CLOCK_AGREEMENT * 3 / 2 + self.lead();
        for key in &mut self.keys.0 {
            let id = key.id;
            let Some(found) = key.found.as_mut().filter(|found| is_timed(found)) else { continue };
            match (&cutoff, found.version.deletable_from()) {
                (Err(error), _) => key.fault = Some(Box::new(error.clone().into())),
                (&Ok(cutoff), _) if found.version.deadline() > Some(cutoff) => {}
                (_, Some(from)) if from <= longest => {
                    found.is_live = false;
                    let awaited = (from > earlier).then_some((from, id));
                    self.deadlines.awaited = self.deadlines.awaited.max(awaited);
                }
                _ => key.fault = Some(Box::new(Halt::Expiring)),
            }
        }
    }
}
