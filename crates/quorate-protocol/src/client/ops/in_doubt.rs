//! Puts that were signed and sent, and then ended with an unknown outcome.
//!
//! Some replica may hold such a put, and spread it at any time. So the client keeps it until it or
//! a higher record is saved, and meanwhile:
//!
//! - puts that key at a higher counter;
//! - stores the put before it updates that key;
//! - sends it again in the background, which is what empties this table.
//!
//! A client may also adopt another's put in doubt, and then treats it as its own.
//!
//! No put is ever forgotten to make room. A group with too many gets no new put signed instead.

use std::collections::{BTreeMap, BTreeSet};

use super::task::Task;
use crate::batch::{Item, MAX_ITEMS};
use crate::client::context::Context;
use crate::client::jobs::{Completion, Job, JobId};
use crate::client::{Cause, Cipher, Client, Output};
use crate::credential::Role;
use crate::map::GroupId;
use crate::record::{Height, Id, Version};
use crate::table::{Table, table};
use crate::time::{MILLISECOND, Micros, Now, SECOND};
use crate::wire::RequestId;

/// A batch that is refused is sent several times, so it is kept small.
const BATCH_BYTES: usize = 256 << 10;
/// After this long a batch makes way for the next, unless the answers that it is owed could save it.
const BATCH_TIMEOUT: Micros = 5 * SECOND;
/// The pause after a refused batch. It doubles, up to `MAX_DOUBLINGS` times.
const FIRST_PAUSE: Micros = 250 * MILLISECOND;
const MAX_DOUBLINGS: u32 = 4;

/// A signed put.
#[derive(Clone)]
pub struct Put {
    pub(crate) item: Item,
    /// Deletes have room of their own, so that a namespace whose puts are refused can free space.
    pub(crate) is_delete: bool,
}

impl Put {
    /// The version that it was signed with.
    pub fn version(&self) -> Version {
        self.item.version
    }

    fn weight(&self) -> usize {
        self.item.ciphertext.len() + 2 * size_of::<Self>()
    }
}

/// One group's puts of the current generation.
#[derive(Default)]
struct Backlog {
    ids: BTreeSet<Id>,
    /// Where the next batch starts, so that a put that is always refused holds up no other.
    next: Option<Id>,
    /// What the puts weigh, and what the deletes weigh.
    bytes: [usize; 2],
    /// The job of the batch that is under way.
    resend: Option<JobId>,
    /// The round that carries it.
    request: RequestId,
    /// When that batch times out, or the next is due.
    due: Micros,
    /// Batches in a row that were refused.
    refusals: u32,
}

pub(crate) struct InDoubt {
    /// The highest of each key.
    puts: Table<Id, Put>,
    backlogs: BTreeMap<GroupId, Backlog>,
}

impl InDoubt {
    pub(crate) fn new(seed: u64) -> Self {
        Self { puts: table(seed), backlogs: BTreeMap::new() }
    }

    pub(crate) fn get(&self, id: &Id) -> Option<&Item> {
        self.puts.get(id).map(|put| &put.item)
    }

    /// The least height at which a new put of `id` outranks the one in doubt, if there is one.
    pub(crate) fn above(&self, id: &Id) -> Option<Height> {
        let Height { generation, counter } = self.get(id)?.version.height();
        Some(Height { generation, counter: counter.saturating_add(1) })
    }

    pub(crate) fn next_wake(&self) -> Micros {
        self.backlogs.values().map(|backlog| backlog.due).min().unwrap_or(Micros::MAX)
    }

    /// Notes how a group's batch ended.
    fn resent(&mut self, now: Micros, group: GroupId, was_saved: bool) {
        let Some(backlog) = self.backlogs.get_mut(&group) else { return };
        let pause = if was_saved { 0 } else { FIRST_PAUSE << backlog.refusals.min(MAX_DOUBLINGS) };
        backlog.refusals = if was_saved { 0 } else { backlog.refusals.saturating_add(1) };
        (backlog.resend, backlog.due) = (None, now + pause);
    }
}

impl<C: Cipher> Context<C> {
    /// Takes in the puts that have just failed. Call it before their callers are told.
    pub(crate) fn keep_failed_puts(&mut self) {
        while let Some(put) = self.jobs.failed_puts.pop() {
            let Item { id, version, .. } = put.item;
            if self.in_doubt.get(&id).is_none_or(|kept| kept.version < version) {
                self.take_put(id);
                self.keep_put(put);
            }
        }
    }

    fn keep_put(&mut self, put: Put) {
        let Item { id, version, .. } = put.item;
        let is_void = self.generations.is_void(&version);
        self.links.outputs.push(Output::InDoubt(id, !is_void));
        // A proposal to carry it may outlive its rotation, though not the next.
        if is_void && version.generation < self.generations.previous() {
            return;
        }
        // A closed generation's put can't be sent again, but an update of its key carries it over.
        if !self.generations.is_old(&version) {
            let group = self.group_of(&id);
            let backlog = self.in_doubt.backlogs.entry(group).or_default();
            backlog.ids.insert(id);
            backlog.bytes[usize::from(put.is_delete)] += put.weight();
        }
        self.in_doubt.puts.insert(id, put);
    }

    fn take_put(&mut self, id: Id) {
        let group = self.group_of(&id);
        if let Some(put) = self.in_doubt.puts.remove(&id)
            && let Some(backlog) = self.in_doubt.backlogs.get_mut(&group)
            && backlog.ids.remove(&id)
        {
            backlog.bytes[usize::from(put.is_delete)] -= put.weight();
        }
    }

    /// Notes that 2f+1 members hold `version` of `id`, or a higher one.
    pub(crate) fn end_doubt(&mut self, id: Id, version: Version) {
        if self.in_doubt.get(&id).is_some_and(|put| put.version <= version) {
            self.take_put(id);
            self.links.outputs.push(Output::InDoubt(id, false));
        }
    }

    /// Sorts the puts again, under a new map or rotation.
    pub(crate) fn regroup_doubts(&mut self) {
        let backlogs = std::mem::take(&mut self.in_doubt.backlogs);
        backlogs.into_values().filter_map(|b| b.resend).for_each(|job| self.jobs.cancel(job));
        for (_, put) in self.in_doubt.puts.drain().collect::<Vec<_>>() {
            self.keep_put(put);
        }
    }

    /// Fails the puts among `items` that are not signed yet, if the group has too many in doubt.
    pub(crate) fn refuse_excess_puts(&mut self, group: GroupId, items: &mut Vec<(JobId, Item)>) {
        let Some(backlog) = self.in_doubt.backlogs.get_mut(&group) else { return };
        let is_full = backlog.bytes.map(|bytes| bytes >= self.tuning.limits.in_doubt_bytes);
        items.retain(|&(job, _)| {
            let is_refused = self
                .jobs
                .unsigned_put(job)
                .is_some_and(|is_delete| is_full[usize::from(is_delete)]);
            if is_refused {
                self.jobs.report(job, Completion::Failed(Cause::TooManyInDoubt { group }));
            }
            !is_refused
        });
    }

    /// The next batch that is due to be sent again.
    fn next_resend(&mut self) -> Option<(GroupId, Vec<(JobId, Item)>)> {
        let (now, InDoubt { puts, backlogs }) = (self.now.steady, &mut self.in_doubt);
        backlogs.retain(|_, backlog| !backlog.ids.is_empty() || backlog.due > now);
        let (&group, backlog) = backlogs.iter_mut().find(|(_, backlog)| backlog.due <= now)?;
        let job = self.jobs.open(Job::Resend(group));
        backlog.due = now + BATCH_TIMEOUT;
        backlog.resend = Some(job);
        let first = backlog.next.filter(|&next| backlog.ids.last() >= Some(&next));
        let mut rest = backlog.ids.range(first.unwrap_or(Id([0; 16]))..);
        let (mut items, mut bytes) = (Vec::new(), 0);
        while items.len() < MAX_ITEMS
            && bytes < BATCH_BYTES
            && let Some(id) = rest.next()
        {
            bytes += puts[id].item.ciphertext.len();
            items.push((job, puts[id].item.clone()));
        }
        backlog.next = rest.next().copied();
        Some((group, items))
    }
}

impl<C: Cipher> Client<C> {
    /// Its put of `id` whose outcome is unknown, if it has one.
    pub fn put_in_doubt(&self, id: &Id) -> Option<&Put> {
        self.cx.in_doubt.puts.get(id)
    }

    /// Takes on a put in doubt of another client of its namespace. Returns false if it could not
    /// finish that put.
    pub fn adopt_put(&mut self, now: Now, put: &Put) -> bool {
        let may_finish = self.cx.credential.grant.body.role == Role::Writer
            && self.cx.check_has_key().is_ok()
            && put.version().generation <= self.cx.cipher.generation();
        if may_finish {
            // The write that it is adopted for usually ends the doubt, and should not compete with a resend.
            let (group, due) = (self.cx.group_of(&put.item.id), now.steady + BATCH_TIMEOUT);
            self.cx.in_doubt.backlogs.entry(group).or_insert(Backlog { due, ..Backlog::default() });
            self.cx.jobs.failed_puts.push(put.clone());
            self.cx.keep_failed_puts();
        }
        may_finish
    }

    /// Sends the puts in doubt again, one batch at a time for each group.
    pub(crate) fn resend_puts(&mut self) {
        let Context { now, jobs, in_doubt, links, .. } = &mut self.cx;
        for (group, was_saved) in jobs.resent.drain(..) {
            in_doubt.resent(now.steady, group, was_saved);
        }
        for backlog in in_doubt.backlogs.values_mut().filter(|backlog| backlog.due <= now.steady) {
            // A session delivers its requests or ends, so another copy could only wait behind this one.
            let may_be_saved =
                self.tasks.get(&backlog.request).is_some_and(|Task { round, .. }| {
                    let asked = round.members.iter().filter(|member| member.asked);
                    round.is_waiting() && asked.count() >= links.map.quorum()
                });
            if may_be_saved && backlog.resend.is_some() {
                backlog.due = now.steady + BATCH_TIMEOUT;
            } else if let Some(job) = backlog.resend.take() {
                jobs.cancel(job);
            }
        }
        while let Some((group, items)) = self.cx.next_resend() {
            self.start_write(group, items);
            self.cx.in_doubt.backlogs.entry(group).or_default().request = self.last_request;
        }
    }
}
