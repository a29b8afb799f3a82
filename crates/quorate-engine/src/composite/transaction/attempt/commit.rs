//! An attempt's later rounds: it locks, validates and commits. It waits for no other attempt in them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::pin;

use bytes::Bytes;
use futures_util::future::{Either, join_all, select};

use super::gather::{Keeping, Prepare, body_of};
use super::{Halt, Key, Owner, Part};
use crate::client::{Cause, Decision};
use crate::composite::executor::all;
use crate::composite::transaction::groups::{self, Need};
use crate::composite::transaction::reading::{self, UNKNOWN_TIMES};
use crate::composite::transaction::recovery::{receipt_stamp, resolver};
use crate::composite::transaction::status::{self, Edit};
use crate::composite::transaction::turn::Event;
use crate::envelope::Space;
use crate::error::{Error, ErrorKind};
use crate::transactions::attempt::{Attempt, AttemptStep, Prepared};
use crate::transactions::id::TransactionId;
use crate::transactions::plaintext::Plaintext;
use crate::transactions::resolve::Resolution;
use crate::transactions::status::{AttemptId, StatusCopy};
use crate::transactions::version::{Body, MAX_UNLOCKED, Premise, Premises};
use crate::transactions::writes;
use quorate_protocol::certificate::Certificate;
use quorate_protocol::record::Id;
use quorate_protocol::register::{Goal, Purpose};

fn blame(key: Id) -> impl Fn(Error) -> Halt {
    move |error| match error.into() {
        Halt::Failed(error) => Halt::KeyFailed(key, error),
        halt => halt,
    }
}

impl Owner {
    /// Whether the members have written nothing, and what they were shown has held at one instant.
    pub(super) async fn is_confirmed_without_locks(&self) -> bool {
        let is_read = |key: &Key| {
            let is_decided = key.found().prepare.iter().all(|it| it.parent.is_decided);
            key.change.is_none() && is_decided && !key.found().has_expired()
        };
        let holds = async |(&id, key): (&Id, &Key)| {
            if self.keys.len() == 1 && key.found().is_certain() {
                return true;
            }
            let later = Box::pin(reading::validate(&self.handle, id)).await.ok().flatten();
            later.is_some_and(|later| key.found().premise(id).is_confirmed_by(&later))
        };
        let all_hold = async { Ok(!join_all(self.keys.iter().map(holds)).await.contains(&false)) };
        self.keys.values().all(is_read) && matches!(self.unless_stalled(all_hold).await, Ok(true))
    }

    /// Gives the certificate of the decision.
    pub(super) async fn commit(
        &mut self,
        id: AttemptId,
        opened: &StatusCopy,
    ) -> Result<Certificate, Halt> {
        let (attempt, prepares) = self.plan(id, opened);
        let (mut attempt, began) = (RefCell::new(attempt), self.handle.now().steady);
        let was_unloaded = self.handle.with(|it| it.admission.is_unloaded());
        let mut answers = self.ask(id, attempt.get_mut());
        let mut result = self.lock_all(&attempt, prepares).await;
        let attempt = attempt.get_mut();
        if result.is_ok() {
            if attempt.must_ask_again() {
                answers = self.ask(id, attempt);
            }
            result = answers.await;
        }
        if result.is_ok() {
            result = self.validate(attempt).await;
        }
        let result = match result {
            Ok(()) => self.decide(id, attempt).await,
            Err(halt) => Err(halt),
        };
        attempt.give_up();
        self.cleanup = attempt.cleanup();
        let duration = self.handle.now().steady - began;
        let places = self.members.iter().map(|(member, _)| member.claims.len()).sum();
        self.handle.with(|it| match &result {
            Ok(_) if self.deadlines.awaited.is_none() => {
                it.admission.time(places, duration, (was_unloaded, !it.scheduler.is_backed_up()))
            }
            Err(Halt::KeyFailed(_, error) | Halt::Unknown(_, error))
                if matches!(error.kind(), ErrorKind::Timeout | ErrorKind::Overloaded) =>
            {
                it.admission.shrink(places);
            }
            _ => {}
        });
        result
    }

    /// Asks for the consent that its members need, and ends once all have answered.
    fn ask(
        &self,
        id: AttemptId,
        attempt: &mut Attempt,
    ) -> impl Future<Output = Result<(), Halt>> + use<> {
        let ask = |member: &super::Member| member.commitment.ask(TransactionId::Attempt(id));
        let (answers, handle) =
            (Vec::from_iter(self.writers().filter_map(ask)), self.handle.clone());
        if !answers.is_empty() {
            attempt.disclosed();
        }
        async move {
            match select(pin!(join_all(answers)), handle.sleep_until(handle.deadline)).await {
                Either::Left(_) => Ok(()),
                Either::Right(_) => Err(Halt::Aborted),
            }
        }
    }

    fn plan(&mut self, id: AttemptId, opened: &StatusCopy) -> (Attempt, Vec<(Id, Prepare)>) {
        let (mut locked, mut unlocked, mut prepares) = (BTreeMap::new(), Vec::new(), Vec::new());
        let read = self.keys.values().filter(|key| !key.claim.locks).count();
        // A delete must be saved even there, or it would end no unknown write.
        let stays_missing = |key: &&Key| {
            key.claim.locks && self.why_unlockable(&key.claim).is_some() && key.change.is_none()
        };
        let spared = self.keys.values().filter(stays_missing).take(MAX_UNLOCKED - read);
        let spared = Vec::from_iter(spared.map(|key| key.claim.id));
        for (&id, Key { found, change, .. }) in &mut self.keys {
            let found = found.as_mut().expect("each key of a member has been found");
            let Some(prepare) = found.prepare.take().filter(|_| !spared.contains(&id)) else {
                unlocked.push(found.premise(id));
                continue;
            };
            let (ballot, version) = (prepare.parent.ballot, found.version.clone());
            locked.insert(
                id,
                Prepared { ballot, version, is_live: found.is_live, change: change.take() },
            );
            prepares.push((id, prepare));
        }
        (Attempt::new((id, opened), locked, unlocked, self.deadlines.own), prepares)
    }

    async fn lock_all(
        &mut self,
        attempt: &RefCell<Attempt>,
        prepares: Vec<(Id, Prepare)>,
    ) -> Result<(), Halt> {
        if matches!(attempt.borrow().step(), AttemptStep::Answer(_)) {
            return Err(Halt::Aborted);
        }
        let lock = async |(key, prepare)| {
            let saved = self.lock(attempt, key, prepare).await.map_err(blame(key))?;
            Ok((key, saved.ok_or(Halt::Conflict)?))
        };
        for (key, certificate) in self.unless_stalled(all(prepares.into_iter().map(lock))).await? {
            attempt.borrow_mut().saved_intent(key);
            self.keys.entry(key).and_modify(|key| key.certificate = Some(*certificate));
        }
        Ok(())
    }

    /// Saves a key's intent. It gives nothing if the key has changed since it was prepared.
    async fn lock(
        &self,
        attempt: &RefCell<Attempt>,
        key: Id,
        Prepare { body: first, turn, .. }: Prepare,
    ) -> Result<Option<Box<Certificate>>, Error> {
        let (handle, name) = (&self.handle, &self.keys[&key].claim.name);
        let new_turn = || self.turn(key, Keeping::Never);
        let (mut is_offered, mut turn) = (turn.is_some(), turn.unwrap_or_else(new_turn));
        loop {
            if std::mem::take(&mut is_offered) {
                let Some((ballot, intent)) = attempt.borrow().intent(key) else { return Ok(None) };
                let (name, body) = (Bytes::copy_from_slice(name), Body::Intent(intent.into()));
                let (intent, wall) =
                    (Plaintext { space: Space::User, name, body }, handle.now().wall);
                let write =
                    writes::replacement(&intent, ballot, Goal::Update, Purpose::Effect, wall);
                turn.answer(Decision::Write(write));
            }
            match groups::expect(handle, (key, Need::Writes), turn.next()).await? {
                Event::Saved(certificate) => return Ok(Some(certificate)),
                Event::Lapsed => turn = new_turn(),
                Event::Offered(offer) => {
                    let mut body = body_of(name, &offer)?;
                    if body == first {
                        body = Body::Plain(self.keys[&key].found().version.clone());
                    } else {
                        self.note_rival();
                    }
                    let (ballot, mut attempt) = (offer.parent.ballot, attempt.borrow_mut());
                    handle
                        .with(|it| attempt.prepared_again(key, ballot, &body, &it.statuses.copies));
                    is_offered = true;
                }
            }
        }
    }

    /// Checks the attempt's premises, now that every intent is saved.
    async fn validate(&mut self, attempt: &mut Attempt) -> Result<(), Halt> {
        let AttemptStep::Validate(Premises { unlocked, deadline, .. }) = attempt.step() else {
            return Err(Halt::Conflict);
        };
        let (handle, clock) = (&self.handle, &mut self.deadlines.clock);
        let mut times = UNKNOWN_TIMES;
        if let (&Some(deadline), Some(&key)) = (deadline, self.keys.keys().next()) {
            times = clock.against(handle, key, deadline).await.unwrap_or(times);
            if !times.is_before(deadline) {
                return Err(Halt::Overdue);
            }
        }
        let mut earlier = self.deadlines.earlier + (handle.now().steady - self.began.steady);
        if let Some((awaited, key)) = self.deadlines.awaited {
            loop {
                handle.pause(awaited.saturating_sub(earlier)).await?;
                earlier = clock.read(handle, key, handle.now()).await.map_err(blame(key))?.earlier;
                if earlier >= awaited {
                    break;
                }
            }
        }
        let check = async |premise: &Premise| {
            let later = Box::pin(reading::validate(handle, premise.key)).await;
            let later = later.map_err(blame(premise.key))?;
            match later.as_ref().is_some_and(|later| premise.is_confirmed_by(later)) {
                true => Ok(later),
                false => Err(Halt::Disturbed(premise.key)),
            }
        };
        let later = self.unless_stalled(all(unlocked.iter().map(check))).await?;
        // An attempt that has disclosed no id leaves no receipt.
        if self.writers().any(|member| member.commitment.is_given_up()) {
            return Err(Halt::GivenUp);
        }
        attempt.validated(&later, times);
        if attempt.step() == AttemptStep::Commit { Ok(()) } else { Err(Halt::Conflict) }
    }

    fn writers(&self) -> impl Iterator<Item = &super::Member> {
        self.members.iter().filter(|(_, part)| *part == Part::Writes).map(|(member, _)| member)
    }

    async fn decide(&self, id: AttemptId, attempt: &mut Attempt) -> Result<Certificate, Halt> {
        // A caller that has given up has been told that nothing was applied.
        if self.writers().any(|member| !member.commitment.begin(TransactionId::Attempt(id))) {
            return Err(Halt::GivenUp);
        }
        let (handle, unknown) = (&self.handle, |error| Halt::Unknown(id, error));
        let saved =
            status::edit(handle, id.record, Edit::Commit(id.serial)).await.map_err(unknown)?;
        attempt.saved_commit(saved.copy.clone(), &resolver(handle, &saved));
        if attempt.step() == AttemptStep::ReadReceipt {
            let stamp = receipt_stamp(handle, id).await.map_err(unknown)?;
            attempt.read_receipt(stamp, &resolver(handle, &saved));
        }
        match attempt.step() {
            AttemptStep::Answer(Resolution::Committed) => {
                Ok(Certificate::clone(&saved.certificate))
            }
            AttemptStep::Answer(Resolution::Aborted) => Err(Halt::Aborted),
            _ => Err(unknown(Cause::Forgotten.into())),
        }
    }
}
