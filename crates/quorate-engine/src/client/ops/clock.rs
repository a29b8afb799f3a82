//! Reading the replicas' clocks.
//!
//! Every answer has its member's clock. So a call that has just read a key already has
//! the times, and others send an empty lookup.

use std::collections::BTreeMap;

use super::round::Round;
use super::task::Phase;
use crate::client::context::Context;
use crate::client::jobs::{JobId, News};
use crate::client::{Cause, Cipher, Client, Progress, Success};
use quorate_protocol::map::GroupId;
use quorate_protocol::record::Id;
use quorate_protocol::rules::clock::{self, CLOCK_AGREEMENT, Times};
use quorate_protocol::time::{MILLISECOND, Micros, Now, SECOND};
use quorate_protocol::wire::{Lookup, Request};

/// How long the last members get to show that the others' clocks are the wrong ones.
const GRACE: Micros = SECOND;

/// A member's clock, as it last showed it.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    /// The member read it after this, on the client's steady clock.
    pub(crate) asked: Micros,
    received: Micros,
    clock: Micros,
}

/// A round that asks a group for the time.
pub(crate) struct Clock {
    pub(crate) jobs: Vec<(JobId, Id)>,
    began: Now,
    quorate_at: Option<Micros>,
}

impl<C: Cipher> Context<C> {
    /// Judges the clocks that a group's members have shown in rounds that began at `since` or later.
    pub(crate) fn times(&self, group: GroupId, since: Now) -> Option<Result<Times, Micros>> {
        let (now, links) = (self.now.steady, self.links.of(group).iter().enumerate());
        let clocks = links.filter_map(|(place, link)| {
            let Reading { asked, received, clock } = link.session.as_ref()?.clock?;
            (asked >= since.steady)
                .then(|| (place, clock.saturating_add(now.saturating_sub(received))))
        });
        let mut clocks = smallvec::SmallVec::<[_; 10]>::from_iter(clocks);
        clock::times(self.threshold(), &mut clocks, since.wall..=self.now.wall)
    }

    /// The same, unless the last members might end a doubt that a liar keeps up.
    pub(crate) fn agreed_times(&self, group: GroupId, since: Now) -> Option<Times> {
        self.times(group, since)?.ok().filter(|it| it.later - it.earlier <= CLOCK_AGREEMENT)
    }

    /// The times of a read that was sent at `began`. The earlier is from before that.
    pub(crate) fn read_times(&self, group: GroupId, began: Now) -> Option<Times> {
        let (times, taken) = (self.agreed_times(group, began)?, self.now.steady - began.steady);
        Some(Times { earlier: times.earlier.saturating_sub(taken), ..times })
    }

    /// Notes the clock in a member's answer to a question that was sent at `asked` or later.
    pub(crate) fn note_clock(
        &mut self,
        (group, place): (GroupId, usize),
        asked: Micros,
        clock: Micros,
    ) {
        let received = self.now.steady;
        if let Some(session) = &mut self.link(group, place).session {
            let asked = session.clock.map_or(asked, |last| last.asked.max(asked));
            session.clock = Some(Reading { asked, received, clock });
        }
    }

    fn tell_times(&mut self, job: JobId, times: Result<Times, Cause>) {
        match times {
            _ if self.jobs.row_of(job).is_some() => {
                self.jobs.tell(job, News::Clocks(times.map(drop)))
            }
            Ok(times) => {
                self.jobs.succeed(job, Success { times: Some(times), ..Success::default() })
            }
            Err(cause) => self.jobs.fail(job, cause),
        }
    }
}

impl<C: Cipher> Client<C> {
    pub(crate) fn read_clocks(&mut self, job: JobId, id: Id, since: Now) {
        match self.cx.times(self.cx.group_of(&id), since) {
            Some(Ok(times)) => self.cx.tell_times(job, Ok(times)),
            _ => self.cx.clock_jobs.push((job, id)),
        }
    }

    /// Starts one round in each group for the jobs that wait for the time.
    pub(crate) fn ask_for_clocks(&mut self) {
        let mut by_group = BTreeMap::<_, Vec<_>>::new();
        for (job, id) in std::mem::take(&mut self.cx.clock_jobs) {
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
            Some(Ok(times)) => self.jobs.iter().for_each(|&(job, _)| cx.tell_times(job, Ok(times))),
            Some(Err(_))
                if round.members.iter().any(|it| !it.asked || it.outstanding > 0)
                    && now < *self.quorate_at.get_or_insert(now) + GRACE =>
            {
                return Progress::Waiting;
            }
            Some(Err(gap)) => {
                let cause = Cause::ClockSkew { group: round.group, millis: gap / MILLISECOND };
                self.jobs.iter().for_each(|&(job, _)| cx.tell_times(job, Err(cause.clone())));
            }
        }
        Progress::Finished
    }
}
