//! Reading the replicas' clocks.
//!
//! Every answer to a lookup has its member's clock. So a call that has just read a key already has
//! the times, and others send an empty lookup.

use std::collections::BTreeMap;

use super::round::Round;
use super::task::Phase;
use crate::client::context::Context;
use crate::client::jobs::{Completion, JobId};
use crate::client::{Cause, Cipher, Client, Progress, Success};
use crate::map::GroupId;
use crate::record::Id;
use crate::rules::clock::{self, CLOCK_AGREEMENT, Times};
use crate::time::{MILLISECOND, Micros, Now, SECOND};
use crate::wire::{Lookup, Request};

/// How long the last members get to show that the others' clocks are the wrong ones.
const GRACE: Micros = SECOND;

/// A round that asks a group for the time.
pub(crate) struct Clock {
    pub(crate) jobs: Vec<(JobId, Id)>,
    began: Now,
    quorate_at: Option<Micros>,
}

impl<C: Cipher> Context<C> {
    /// Judges the clocks that a group's members have shown in rounds that began at `since` or later.
    fn times(&mut self, group: GroupId, since: Now) -> Option<Result<Times, Micros>> {
        let links = self.group(group).links.iter().enumerate();
        let clocks = links.filter_map(|(place, link)| {
            let (asked, clock) = link.session.as_ref()?.clock?;
            (asked >= since.steady).then_some((place, clock))
        });
        let mut clocks = smallvec::SmallVec::<[_; 10]>::from_iter(clocks);
        clock::times(self.threshold(), &mut clocks, since.wall..=self.now.wall)
    }

    fn tell_times(&mut self, job: JobId, times: Times) {
        self.jobs.succeed(job, Success { times: Some(Box::new(times)), ..Success::default() });
    }
}

impl<C: Cipher> Client<C> {
    pub(crate) fn read_clocks(&mut self, job: JobId, id: Id, since: Now) {
        match self.cx.times(self.cx.group_of(&id), since) {
            Some(Ok(times)) => self.cx.tell_times(job, times),
            _ => self.clock_jobs.push((job, id)),
        }
    }

    /// Starts one round in each group for the jobs that wait for the time.
    pub(crate) fn ask_for_clocks(&mut self) {
        let mut by_group = BTreeMap::<_, Vec<_>>::new();
        for (job, id) in self.clock_jobs.drain(..) {
            by_group.entry(self.cx.group_of(&id)).or_default().push((job, id));
        }
        for (group, jobs) in by_group {
            self.start(group, |cx, _| {
                Phase::Clock(Box::new(Clock { jobs, began: cx.now, quorate_at: None }))
            });
        }
    }
}

impl Clock {
    pub(crate) fn advance(&mut self, cx: &mut Context<impl Cipher>, round: &mut Round) -> Progress {
        for place in round.recruits(cx) {
            let (request, lookup) = (round.request, Lookup::default().into());
            round.ask(cx, place, Request::Lookup { request, lookup, values: (0, 0) });
        }
        let now = cx.now.steady;
        match cx.times(round.group, self.began) {
            None => return Progress::Waiting,
            // The last members may end a doubt that a liar keeps up. They get at least as long again.
            Some(Ok(times))
                if times.later - times.earlier > CLOCK_AGREEMENT
                    && round.is_waiting()
                    && now + self.began.steady <= 2 * *self.quorate_at.get_or_insert(now) =>
            {
                return Progress::Waiting;
            }
            Some(Ok(times)) => self.jobs.iter().for_each(|&(job, _)| cx.tell_times(job, times)),
            Some(Err(_))
                if round.is_waiting() && now < *self.quorate_at.get_or_insert(now) + GRACE =>
            {
                return Progress::Waiting;
            }
            Some(Err(gap)) => {
                let cause = Cause::ClockSkew { group: round.group, millis: gap / MILLISECOND };
                self.jobs
                    .iter()
                    .for_each(|&(job, _)| cx.jobs.report(job, Completion::Failed(cause.clone())));
            }
        }
        Progress::Finished
    }
}
