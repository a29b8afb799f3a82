//! Drives one attempt: gather, run the members' functions, lock, validate, commit and clean up.

mod commit;
mod functions;
mod gather;
mod members;
mod regain;

use std::ops::{Index, IndexMut};
use std::pin::pin;

use futures_util::future::{maybe_done, select};
use smallvec::SmallVec;

use self::functions::Shortages;
use self::gather::Found;
use super::groups::{self, Need};
use super::reading::Clock;
use super::recovery::{clean_up, in_background};
use super::scheduler::{Member, Retries, Seniority};
use super::status::{self, Choice};
use crate::composite::Name;
use crate::composite::executor::Handle;
use crate::composite::held::Held;
use crate::error::Error;
use crate::transactions::cleanup::Cleanup;
use crate::transactions::status::AttemptId;
use crate::transactions::version::Change;
use quorate_protocol::map::GroupId;
use quorate_protocol::record::Id;
use quorate_protocol::register;
use quorate_protocol::time::{Micros, Now};

/// Why an attempt has not committed, or has gone on without a member.
#[derive(Clone)]
enum Halt {
    /// Another write got in its way.
    Conflict,
    /// A caller has given up a transaction whose writes it holds.
    GivenUp,
    /// This key failed validation.
    Disturbed(Id),
    /// It was too slow for another client, or for its own limit.
    Aborted,
    /// A key's deadline is in doubt.
    Expiring,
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

struct Key {
    id: Id,
    name: Name,
    /// Whether it is prepared, so that it may be locked.
    locks: bool,
    found: Option<Box<Found>>,
    /// Why no member that claims it can commit in this attempt.
    fault: Option<Box<Halt>>,
    /// What the members have written.
    change: Option<Change>,
    certificate: Option<register::Saved>,
}

/// An attempt's keys, in the order of their ids.
#[derive(Default)]
struct Keys(Vec<Key>);

impl Keys {
    fn place(&self, id: &Id) -> usize {
        self.0.binary_search_by(|key| key.id.cmp(id)).expect("it has the keys of its members")
    }

    fn iter(&self) -> std::slice::Iter<'_, Key> {
        self.0.iter()
    }
}

impl Index<&Id> for Keys {
    type Output = Key;

    fn index(&self, id: &Id) -> &Key {
        &self.0[self.place(id)]
    }
}

impl IndexMut<&Id> for Keys {
    fn index_mut(&mut self, id: &Id) -> &mut Key {
        let place = self.place(id);
        &mut self.0[place]
    }
}

impl Key {
    fn found(&self) -> &Found {
        self.found.as_ref().expect("each key of a member has been read or prepared")
    }

    /// Whether the attempt need not write it, if a later get confirms what it holds.
    fn is_idle(&self) -> bool {
        let is_decided = self.found().prepare.iter().all(|it| it.is_decided);
        self.change.is_none() && is_decided && !self.found().has_expired()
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
    keys: Keys,
    /// The keys that the scheduler keeps for it.
    taken: SmallVec<[Id; 8]>,
    groups: SmallVec<[GroupId; 8]>,
    /// How long a group may answer nothing before it counts as stalled.
    longest_silence: Micros,
    /// How long it keeps its turns, and asks others to wait at its intents.
    patience: Micros,
    /// The members that it may yet commit.
    members: Vec<(Member, Part)>,
    /// The members that it has left for a later attempt.
    retries: Retries,
    /// Whether it began with several members.
    is_merged: bool,
    /// Whether a function of theirs may outlast an ordinary turn.
    is_slow: bool,
    held: Held,
    deadlines: Deadlines,
    shortages: Shortages,
    /// What is left to do if it ends now.
    cleanup: Option<Cleanup>,
}

/// How an attempt judges its keys' deadlines. It takes effect between two of them.
#[derive(Default)]
struct Deadlines {
    clock: Clock,
    /// Its earlier time when it first read the clocks.
    earlier: Micros,
    /// Values whose deadlines are up to this count as expired, once it has read the clocks.
    cutoff: Option<Micros>,
    /// It commits only once its earlier time has reached this, since it deletes those values.
    awaited: Option<(Micros, Id)>,
    /// The earliest that one member has written, and a later one has read.
    own: Option<Micros>,
}

pub(super) async fn run(handle: Handle, members: Vec<Member>) {
    let mut owner = Owner::new(&handle, members);
    let result = owner.attempt().await;
    owner.report(&result);
    let (retries, cleanup) = (std::mem::take(&mut owner.retries), owner.cleanup.take());
    let needs =
        SmallVec::<[_; 8]>::from_iter(owner.groups.iter().map(|&group| (group, Need::Writes)));
    let taken = std::mem::take(&mut owner.taken);
    // The next attempt on a hot key tidies it, by replacing the intent with its own.
    let has_passed_on = matches!(result, Ok(Some(_))) && taken.is_empty();
    let passed_on = owner.keys.iter().filter(|key| has_passed_on && key.locks);
    let heirs = handle.with(|it| {
        passed_on.filter_map(|key| Some((key.id, it.scheduler.heir(&key.id)?))).collect()
    });
    let keys = owner.keys.0.len();
    let longest_silence = { owner }.longest_silence;
    let mut clean_up = pin!(maybe_done(async {
        if let Some(cleanup) = cleanup {
            let (listed, background) = ((cleanup.id().record, keys), in_background(&handle));
            _ = status::while_listed(&handle, listed, pin!(clean_up(&background, cleanup, heirs)))
                .await;
        }
    }));
    // Beside rivals the next attempt waits for the tidying. It must prepare all of its keys at one ballot, or they
    // would wait for each other's turns.
    let goes_on = pin!(async {
        if result.is_err() || has_rivals(&handle) {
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

fn has_rivals(handle: &Handle) -> bool {
    handle.with(|it| handle.now().steady < it.rivals_until)
}

impl Owner {
    fn new(handle: &Handle, mut members: Vec<Member>) -> Self {
        members.sort_by_key(|member| !member.terms.goes_first);
        let limit = members.iter().map(|it| it.terms.max_held).min().unwrap_or(usize::MAX);
        let held = handle.with(|it| Held::new(limit, &it.held));
        let left = handle.deadline.saturating_sub(handle.now().steady);
        let (keys, groups, patience, retries, deadlines, shortages, cleanup) = Default::default();
        let mut owner = Self {
            handle: handle.clone(),
            began: handle.now(),
            keys,
            taken: members.iter().flat_map(Member::locked).collect(),
            groups,
            longest_silence: handle.with(|it| it.pace.longest_silence(left)),
            patience,
            is_merged: members.len() > 1,
            is_slow: members.iter().any(|member| member.seniority.is_slow),
            members: members.into_iter().map(|member| (member, Part::Reads)).collect(),
            retries,
            held,
            deadlines,
            shortages,
            cleanup,
        };
        owner.excuse_hopeless();
        owner.patience = handle.with(|it| it.pace.patience(owner.most(|it| it.aborts)));
        let mut claims =
            SmallVec::<[_; 8]>::from_iter(owner.members.iter().flat_map(|it| &it.0.claims));
        claims.sort_unstable_by_key(|claim| claim.id);
        owner.keys.0.reserve_exact(claims.len());
        for same in claims.chunk_by(|a, b| a.id == b.id) {
            let (id, name, locks) =
                (same[0].id, same[0].name.clone(), same.iter().any(|it| it.locks));
            let (found, fault, change, certificate) = Default::default();
            owner.keys.0.push(Key { id, name, locks, found, fault, change, certificate });
            let group = handle.group_of(&id);
            owner.groups.extend((!owner.groups.contains(&group)).then_some(group));
        }
        drop(claims);
        owner
    }

    /// Notes that another client writes one of its keys. One that only passes by is soon forgotten.
    fn note_rival(&self) {
        let now = self.handle.now().steady;
        self.handle.with(|it| {
            it.rivals_until =
                (it.rivals_until.max(now) + 3 * it.pace.round).min(now + 4 * self.patience);
        });
    }

    fn most(&self, count: fn(Seniority) -> u32) -> u32 {
        self.members.iter().map(|(member, _)| count(member.seniority)).max().unwrap_or(0)
    }

    /// Lets go of the keys that no remaining member relies on. It fails if no member remains.
    fn drop_unclaimed(&mut self) -> Result<(), Halt> {
        let mut claimed = SmallVec::<[_; 64]>::from_elem(false, self.keys.0.len());
        for (member, part) in &self.members {
            match part {
                Part::Changed(key) => claimed[self.keys.place(key)] = true,
                _ => member
                    .claims
                    .iter()
                    .for_each(|claim| claimed[self.keys.place(&claim.id)] = true),
            }
        }
        let mut claimed = claimed.into_iter();
        self.keys.0.retain(|_| claimed.next() == Some(true));
        if self.members.is_empty() { Err(Halt::Conflict) } else { Ok(()) }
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
        self.run_functions().await;
        self.drop_unclaimed()?;
        if self.keys.iter().all(Key::is_idle) && Box::pin(self.is_confirmed_without_locks()).await {
            return Ok(None);
        }
        self.commit(id, &opened).await.map(Some)
    }
}
