//! Lists a namespace's ids in one group, so that no liar can hide a saved key.
//!
//! A saved record is on 2f+1 members, so any 2f+1 members that list all they hold include an honest
//! one that has it. The union of their lists may also hold ids that liars made up; reading each id
//! weeds those out.
//!
//! A member's list is capped. When it outgrows the cap it gives up its highest slots, and the
//! caller lists those in a later pass.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use crate::client::{Cause, Event, Obstacle};
use crate::incarnation::{Condition, Incarnations, Standing};
use crate::map::{GroupId, Map, NodeId, SLOTS, SlotSet, slot};
use crate::record::Id;
use crate::time::{MILLISECOND, Micros};
use crate::wire::{Refusal, Reply, Request, RequestId};

/// The pause before asking a member that refused.
const RETRY: Micros = 50 * MILLISECOND;
/// An honest list rarely exceeds the median by more than an eighth and this many ids.
const SLACK: usize = 1024;
/// The last f members get this many times as long as the others took, since only time tells a slow
/// list from an endless one.
const PATIENCE: u64 = 8;

/// What one pass lists.
#[derive(Clone, Debug)]
pub struct Pass {
    /// The group to ask.
    pub group: GroupId,
    /// Slots that it holds. There is at least one.
    pub slots: SlotSet,
    /// The most ids to keep from one member. No slot may have more.
    pub max_ids: usize,
    /// How long a member may take to send a page.
    pub timeout: Micros,
}

/// What a pass found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    /// The slots covered: the lowest of those asked for, and at least one.
    pub slots: SlotSet,
    /// Sorted. It has every id in those slots that was saved before the pass began.
    pub ids: Vec<Id>,
}

/// One member's list.
struct Member {
    standing: Option<Arc<Standing>>,
    ids: Vec<Id>,
    /// It has given up this slot and those above.
    end: usize,
    state: State,
    /// When it last sent a page, or the pass began.
    heard: Micros,
    obstacle: Option<Obstacle>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// To be asked for its first page at this time, if it is voting in the pass's epoch.
    Start(Micros),
    /// To be asked for its next page.
    Continue,
    Asked(RequestId),
    Finished,
    /// One slot alone is over the cap.
    Overflowed,
}

impl Member {
    fn restart(&mut self, at: Micros) {
        if self.state != State::Overflowed {
            (self.ids, self.end, self.state) = (Vec::new(), SLOTS, State::Start(at));
        }
    }

    /// Sorts the list, and cuts it to `max_ids` at a slot's boundary.
    fn compact(&mut self, pass: &Pass) {
        self.ids.sort_unstable();
        self.ids.dedup();
        let Some(excess) = self.ids.get(pass.max_ids) else { return };
        self.end = slot(excess);
        self.ids.truncate(self.count_below(self.end));
        if !(0..self.end).any(|slot| pass.slots.contains(slot)) {
            self.state = State::Overflowed;
        }
    }

    fn count_below(&self, end: usize) -> usize {
        self.ids.partition_point(|id| slot(id) < end)
    }
}

/// One pass, in one epoch. Its driver opens a session to each member, and begins another pass if
/// it learns of a newer map.
pub struct Listing {
    map: Map,
    pass: Pass,
    members: BTreeMap<NodeId, Member>,
    incarnations: Incarnations,
    began: Micros,
    /// When to settle for an uneven quorum.
    settle_at: Option<Micros>,
    /// When to stop waiting for the last f members.
    give_up_at: Option<Micros>,
    last_request: RequestId,
}

impl Listing {
    /// Begins a pass. All times are on the steady clock.
    pub fn new(now: Micros, map: Map, pass: Pass) -> Self {
        let member = || Member {
            standing: None,
            ids: Vec::new(),
            end: SLOTS,
            state: State::Start(now),
            heard: now,
            obstacle: None,
        };
        Self {
            members: map.layout.members(pass.group).iter().map(|&id| (id, member())).collect(),
            map,
            pass,
            incarnations: Incarnations::default(),
            began: now,
            settle_at: None,
            give_up_at: None,
            last_request: 0,
        }
    }

    /// Takes in an event.
    pub fn handle(&mut self, now: Micros, event: Event) {
        let (Event::Connected(node) | Event::Disconnected(node, _) | Event::Reply(node, _)) = event;
        if let Event::Reply(_, Reply::Standing(standing)) = &event {
            for claimed in standing.incarnations.iter().take(self.map.most_mates()) {
                self.incarnations.learn(&self.map, claimed);
            }
        }
        let Some(member) = self.members.get_mut(&node) else { return };
        match event {
            Event::Disconnected(_, why) => {
                if !matches!(member.obstacle, Some(Obstacle::Denied(_))) {
                    member.obstacle = Some(Obstacle::Unreachable(why));
                }
                member.standing = None;
                member.restart(now);
            }
            Event::Reply(_, Reply::Denied(why)) => member.obstacle = Some(Obstacle::Denied(why)),
            Event::Reply(_, Reply::Standing(standing)) => {
                let life = |s: &Standing| (s.epoch, s.condition, s.incarnation(node).copied());
                if member.standing.as_deref().map(life) != Some(life(&standing)) {
                    member.restart(now);
                }
                let voting = standing.condition == Condition::Voting;
                member.obstacle = (!voting).then_some(Obstacle::Refused(Refusal::CatchingUp));
                member.standing = Some(standing);
            }
            Event::Reply(_, Reply::Refused { request, why })
                if member.state == State::Asked(request) =>
            {
                member.obstacle = Some(Obstacle::Refused(why));
                member.restart(now + RETRY);
            }
            Event::Reply(_, Reply::Listed { request, ids, more })
                if member.state == State::Asked(request) =>
            {
                let end = member.end;
                let wanted = |id: &Id| slot(id) < end && self.pass.slots.contains(slot(id));
                member.ids.extend(ids.into_iter().filter(wanted));
                (member.heard, member.obstacle) = (now, None);
                member.state = if more { State::Continue } else { State::Finished };
                if !more || member.ids.len() > self.pass.max_ids + self.pass.max_ids / 2 {
                    member.compact(&self.pass);
                }
            }
            _ => {}
        }
    }

    /// Appends what to send, and returns the result once there is one. Call it after each burst of
    /// events, and every few milliseconds.
    pub fn poll(
        &mut self,
        now: Micros,
        requests: &mut Vec<(NodeId, Request)>,
    ) -> Option<Result<Listed, ListError>> {
        for (&node, member) in &mut self.members {
            let counts = member.standing.as_ref().is_some_and(|standing| {
                standing.map == self.map.digest()
                    && standing.condition == Condition::Voting
                    && standing.number(node) >= self.incarnations.number(node)
            });
            let restart = match member.state {
                _ if !counts => {
                    member.restart(now);
                    continue;
                }
                State::Start(at) if at <= now => true,
                State::Continue => false,
                _ => continue,
            };
            self.last_request += 1;
            let (request, end) = (self.last_request, member.end);
            member.state = State::Asked(request);
            let slots = SlotSet::from_fn(|slot| slot < end && self.pass.slots.contains(slot));
            requests.push((node, Request::List { request, slots, restart }));
        }
        self.conclude(now)
    }

    fn conclude(&mut self, now: Micros) -> Option<Result<Listed, ListError>> {
        let Pass { timeout, .. } = self.pass;
        let count =
            |test: &dyn Fn(&Member) -> bool| self.members.values().filter(|m| test(m)).count();
        let finished = count(&|member| member.state == State::Finished);
        let active = count(&|member| {
            !matches!(member.state, State::Finished | State::Overflowed)
                && !matches!(member.obstacle, Some(Obstacle::Denied(_)))
                && now < member.heard + timeout
        });
        let elapsed = now - self.began;
        if finished >= self.map.quorum() {
            let settle_at = *self.settle_at.get_or_insert(now + elapsed.max(timeout));
            return self.union(active == 0 || now >= settle_at).map(Ok);
        }
        // While more than f are active, one of them is honest and will finish.
        if active <= self.map.faults() {
            self.give_up_at.get_or_insert(now + PATIENCE * elapsed.max(timeout));
        }
        let hopeless = finished + active < self.map.quorum();
        (hopeless || self.give_up_at.is_some_and(|at| now >= at)).then(|| Err(self.error()))
    }

    /// Joins the 2f+1 finished lists that reach furthest and are shortest. Unless it must `settle`,
    /// it declines while one of them looks padded, since honest ones may yet finish.
    fn union(&self, settle: bool) -> Option<Listed> {
        let mut lists: Vec<&Member> =
            self.members.values().filter(|member| member.state == State::Finished).collect();
        lists.sort_by_key(|member| (Reverse(member.end), member.ids.len()));
        lists.truncate(self.map.quorum());
        let end = lists.last()?.end;
        let mut counts: Vec<usize> = lists.iter().map(|member| member.count_below(end)).collect();
        counts.sort_unstable();
        let median = counts[self.map.faults()];
        let plausible = median + median / 8 + SLACK;
        let cut_short = end < SLOTS && lists[self.map.faults()].end == SLOTS;
        if !settle && (cut_short || counts.last() > Some(&plausible)) {
            return None;
        }
        let mut ids = Vec::new();
        for member in lists {
            ids.extend_from_slice(&member.ids[..member.count_below(end)]);
            // The stable sort merges two sorted runs in linear time.
            ids.sort();
            ids.dedup();
        }
        let slots = SlotSet::from_fn(|slot| slot < end && self.pass.slots.contains(slot));
        Some(Listed { slots, ids })
    }

    fn error(&self) -> ListError {
        let overflowed = self.members.values().filter(|m| m.state == State::Overflowed).count();
        if overflowed > self.map.faults() {
            return ListError::SlotTooLarge(self.pass.max_ids);
        }
        let unfinished = self.members.iter().filter(|(_, member)| member.state != State::Finished);
        let obstacles = unfinished.map(|(node, member)| {
            let unknown = || Obstacle::Unreachable("it did not finish its list".into());
            (self.map.nodes[node].name.clone(), member.obstacle.clone().unwrap_or_else(unknown))
        });
        let (group, obstacles) = (self.pass.group, obstacles.collect());
        ListError::NoQuorum(Cause::Unavailable { group, obstacles })
    }
}

/// Why a pass failed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ListError {
    /// Fewer than 2f+1 members finished their lists.
    NoQuorum(Cause),
    /// One slot has more ids than this cap.
    SlotTooLarge(usize),
}
