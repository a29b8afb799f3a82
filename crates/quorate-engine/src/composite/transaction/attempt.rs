//! Drives one attempt: gather, run the members' functions, lock, validate, commit and clean up.

mod commit;
mod found;
mod functions;
mod gather;
mod keys;
mod members;
mod regain;
mod waits;

use std::cell::Ref;
use std::pin::pin;
use std::rc::Rc;

use futures_util::future::{maybe_done, select};
use smallvec::SmallVec;

use self::functions::Shortages;
use self::keys::{Key, Keys, Terms, Turns};
use super::groups::{self, Need};
use super::reading::{Clock, wait_out};
use super::recovery::{clean_up, in_background};
use super::scheduler::{Member, Retries, Seniority};
use super::status::{self, Choice};
use crate::composite::executor::Handle;
use crate::composite::held::Held;
use crate::error::Error;
use crate::transactions::cleanup::Cleanup;
use crate::transactions::status::AttemptId;
use quorate_protocol::map::GroupId;
use quorate_protocol::record::Id;
use quorate_protocol::register;
use quorate_protocol::time::{Micros, Now};

/// Why an attempt has not committed, or has gone on without a member.
#[derive(Clone)]
enum Halt {
    /// Another write got in its way.
    Conflict,
    /// A rival has one of a member's keys, and the others do not wait for that.
    Blocked,
    /// A caller has given up a transaction whose writes it holds.
    GivenUp,
    /// This key has failed validation, or would.
    Disturbed(Id),
    /// It was too slow for another client, or for its own limit.
    Aborted,
    /// A key's deadline is in doubt until about this time.
    Expiring(Micros),
    /// A value that it took for live may have expired before it was locked.
    Overdue,
    /// This group does not answer.
    Stalled(GroupId),
    /// Its keys hold too much.
    TooLarge(Error),
    /// This key can't be locked or validated.
    KeyFailed(Id, Error),
    /// It will never commit.
    Failed(Error),
    /// It may have committed, or may yet.
    Unknown(AttemptId, Error),
}

impl From<Error> for Halt {
    fn from(error: Error) -> Self {
        if error.is_conflict() { Self::Conflict } else { Self::Failed(error.into_not_applied()) }
    }
}

impl Halt {
    /// Has the next attempts lock a key that they only read.
    fn must_lock(handle: &Handle, key: Id) -> Self {
        handle.with(|it| it.scheduler.note_contention([key], handle.now().steady));
        Self::Disturbed(key)
    }

    fn blaming(key: Id) -> impl Fn(Error) -> Self {
        move |error| match error.into() {
            Self::Failed(error) => Self::KeyFailed(key, error),
            halt => halt,
        }
    }
}

/// What a member is told if the attempt commits.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Part {
    /// That it has committed with no change, which needs no id and has no certificate.
    Reads,
    Writes,
    /// That this key lacks its required version.
    Changed(Id),
}

struct Owner {
    handle: Handle,
    began: Now,
    turns: Rc<Turns>,
    /// The keys that the scheduler keeps for it, in order.
    taken: SmallVec<[Id; 8]>,
    groups: SmallVec<[GroupId; 8]>,
    /// How long a group may answer nothing before it counts as stalled.
    longest_silence: Micros,
    /// The members that it may yet commit.
    members: Vec<(Member, Part)>,
    /// The members that it has left for a later attempt.
    retries: Retries,
    deadlines: Deadlines,
    shortages: Shortages,
    /// What is left to do if it ends now.
    cleanup: Option<Cleanup>,
}

/// How an attempt judges its keys' deadlines. It takes effect between two of them.
#[derive(Default)]
struct Deadlines {
    clock: Clock,
    /// Its two times when it first read the clocks.
    earlier: Micros,
    later: Micros,
    /// The keys, in order, whose members wait alone unless they renew them in time.
    expiring: Vec<Id>,
    /// Values whose deadlines are up to this count as expired, once it has read the clocks.
    cutoff: Option<Micros>,
    /// It commits only once its earlier time has reached this, since it deletes those values.
    awaited: Option<(Micros, Id)>,
    /// Whether any member has written one.
    are_written: bool,
    /// The earliest that one member has written, and a later one has read.
    own: Option<Micros>,
}

pub(super) async fn run(handle: Handle, members: Vec<Member>) {
    let mut owner = Owner::new(&handle, members);
    let result = owner.attempt().await;
    let is_read = owner.writers().next().is_none();
    let (awaited, then) = (owner.deadlines.awaited, (owner.deadlines.earlier, owner.began));
    owner.report(&result);
    let (retries, cleanup) = (std::mem::take(&mut owner.retries), owner.cleanup.take());
    let needs =
        SmallVec::<[_; 8]>::from_iter(owner.groups.iter().map(|&group| (group, Need::Writes)));
    let taken = std::mem::take(&mut owner.taken);
    // The next attempt on a hot key tidies it, by replacing the intent with its own.
    let is_passed_on = |key: &&Key| {
        matches!(result, Ok(Some(_))) && key.locks && taken.binary_search(&key.id).is_err()
    };
    let heirs = handle.with(|it| {
        let keys = owner.keys();
        let passed_on = keys.iter().filter(is_passed_on);
        passed_on.filter_map(|key| Some((key.id, it.scheduler.heir(&key.id)?))).collect()
    });
    let keys = owner.keys().all.len();
    let longest_silence = owner.longest_silence;
    drop(owner);
    let mut clean_up = pin!(maybe_done(async {
        if let Some(cleanup) = cleanup {
            let (listed, background) = ((cleanup.id().record, keys), in_background(&handle));
            // The intents of mere reads only delete the values that they took for expired.
            let is_moot = async || match awaited.filter(|_| is_read) {
                Some(awaited) => wait_out(&background, awaited, then).await.is_ok(),
                None => is_read,
            };
            let clean_up = pin!(clean_up(&background, cleanup, heirs, is_moot));
            _ = status::while_listed(&handle, listed, clean_up).await;
        }
    }));
    // Beside rivals the next attempt waits for the tidying. It must prepare all of its keys at one ballot, or they
    // would wait for each other's turns.
    let goes_on = pin!(async {
        if result.is_err() || taken.iter().any(|key| has_rivals(&handle, key)) {
            groups::until_silent(&handle, &needs, longest_silence).await;
        }
    });
    select(&mut clean_up, goes_on).await;
    if result.is_err() && !retries.is_empty() {
        let round = handle.with(|it| it.pace.round);
        handle.sleep_until(handle.now().steady + 1 + handle.random() % (round + 1)).await;
    }
    handle.with(|it| {
        it.scheduler.release(&handle, &taken, |_| false);
        it.scheduler.end(&handle, retries);
    });
    clean_up.await;
}

fn has_rivals(handle: &Handle, key: &Id) -> bool {
    handle.with(|it| it.rivals.are_expected(key, handle.now().steady))
}

impl Drop for Owner {
    fn drop(&mut self) {
        self.turns.leave_all();
    }
}

impl Owner {
    fn new(handle: &Handle, mut members: Vec<Member>) -> Self {
        members.sort_by_key(|member| !member.terms.goes_first);
        let limit = members.iter().map(|it| it.terms.max_held).min().unwrap_or(usize::MAX);
        let held = handle.with(|it| Held::new(limit, &it.held));
        let left = handle.deadline.saturating_sub(handle.now().steady);
        let aborts = members.iter().map(|it| it.seniority.aborts).max().unwrap_or(0);
        let terms = Terms {
            patience: handle.with(|it| it.pace.patience(aborts)),
            is_merged: members.len() > 1,
            is_slow: members.iter().any(|member| member.seniority.is_slow),
            wants_certificates: members.iter().any(|member| member.terms.wants_certificates),
        };
        let (groups, retries, deadlines, shortages, cleanup) = Default::default();
        let turns = Turns::new(handle, (terms, held), members.iter().flat_map(|it| &it.claims));
        let taken = turns.keys().iter().filter(|key| key.locks).map(|key| key.id).collect();
        let mut owner = Self {
            handle: handle.clone(),
            began: handle.now(),
            turns,
            taken,
            groups,
            longest_silence: handle.with(|it| it.pace.longest_silence(left)),
            members: members.into_iter().map(|member| (member, Part::Reads)).collect(),
            retries,
            deadlines,
            shortages,
            cleanup,
        };
        owner.excuse_hopeless();
        for group in owner.turns.keys().iter().map(|key| handle.group_of(&key.id)) {
            owner.groups.extend((!owner.groups.contains(&group)).then_some(group));
        }
        owner
    }

    fn keys(&self) -> Ref<'_, Keys> {
        self.turns.keys()
    }

    fn patience(&self) -> Micros {
        self.turns.terms.patience
    }

    fn most(&self, count: fn(Seniority) -> u32) -> u32 {
        self.members.iter().map(|(member, _)| count(member.seniority)).max().unwrap_or(0)
    }

    /// Lets go of the keys that no remaining member relies on.
    fn drop_unclaimed(&mut self) {
        let keys = &mut *self.turns.keys_mut();
        let mut claimed = SmallVec::<[_; 64]>::from_elem(false, keys.all.len());
        for (member, part) in &self.members {
            match part {
                Part::Changed(key) => claimed[keys.place(key)] = true,
                _ => member.claims.iter().for_each(|claim| claimed[keys.place(&claim.id)] = true),
            }
        }
        keys.retain(&self.handle, &claimed);
    }

    /// Gives the certificate of the decision, if there is anything to decide.
    async fn attempt(&mut self) -> Result<Option<register::Saved>, Halt> {
        if self.members.is_empty() {
            return Err(Halt::Conflict);
        }
        let choice = Choice::new(&self.handle, &self.groups);
        let (id, opened) = self.gather(choice.record).await?;
        self.judge_deadlines().await;
        self.excuse_faults();
        self.excuse_late();
        self.run_functions().await;
        self.drop_unclaimed();
        if self.members.is_empty() {
            return Err(Halt::Conflict);
        }
        let is_idle = self.keys().iter().all(Key::is_idle);
        if is_idle && Box::pin(self.is_confirmed_without_locks()).await {
            return Ok(None);
        }
        self.commit(id, &opened).await.map(Some)
    }
}
