//! Runs a job's calls on its lanes in runs, with no future, lock or wake-up for each.

use std::task::{Poll, Waker};

use quorate_engine::composite::{Answer, Call};
use quorate_protocol::record::Id;
use quorate_protocol::time::{Micros, Now};
use slab::Slab;

use super::{Lanes, RUN};
use crate::link::{Completion, Ended, Submission};
use crate::{Client, Error, Reason};

pub(crate) struct Calls {
    lanes: Lanes,
    /// One for each lane that has been used.
    mailboxes: Vec<Mailbox>,
    noted: Vec<(u64, Id, Call)>,
    /// The results that it has yet to give, with their tags. The next is last.
    ended: Vec<(u64, Result<Answer, Error>)>,
    /// When it last looked for results.
    pub(crate) now: Micros,
}

struct Mailbox {
    client: Client,
    number: usize,
    tags: Slab<u64>,
    submissions: Vec<Submission>,
    ended: Vec<Ended>,
}

impl Drop for Mailbox {
    fn drop(&mut self) {
        self.client.link().close_mailbox(self.number);
    }
}

impl Calls {
    pub(crate) fn new(lanes: Lanes) -> Self {
        let (mailboxes, noted, ended) = Default::default();
        Self { lanes, mailboxes, noted, ended, now: Now::read().steady }
    }

    pub(crate) fn note(&mut self, tag: u64, id: Id, call: Call) {
        self.noted.push((tag, id, call));
    }

    /// Gives a result. The calls that were noted start once they fill a run, or no result is left.
    pub(crate) fn poll(&mut self, waker: &Waker) -> Poll<(u64, Result<Answer, Error>)> {
        if self.ended.is_empty() || self.noted.len() >= RUN {
            self.exchange(waker);
        }
        self.ended.pop().map_or(Poll::Pending, Poll::Ready)
    }

    fn exchange(&mut self, waker: &Waker) {
        let mut in_flight = self.mailboxes.iter().map(|it| it.tags.len()).sum();
        while let Some(&(_, first, _)) = self.noted.first() {
            let count = self.noted.len().min(RUN);
            let lane = self.lanes.next((count, in_flight), || first);
            let at =
                self.mailboxes.iter().position(|it| std::ptr::eq(it.client.link(), lane.link()));
            let at = at.unwrap_or_else(|| {
                let (client, number) = (lane.clone(), lane.link().open_mailbox());
                let (tags, submissions, ended) = Default::default();
                self.mailboxes.push(Mailbox { client, number, tags, submissions, ended });
                self.mailboxes.len() - 1
            });
            let (Mailbox { number, tags, submissions, .. }, deadlines) =
                (&mut self.mailboxes[at], lane.deadlines());
            submissions.extend(self.noted.drain(..count).map(|(tag, id, call)| {
                let completion = Completion::Queue { mailbox: *number, slot: tags.insert(tag) };
                Submission { id, call, deadlines: deadlines.clone(), bytes: 0, completion }
            }));
            in_flight += count;
        }
        let earlier = self.ended.len();
        for Mailbox { client, number, tags, submissions, ended } in &mut self.mailboxes {
            if tags.is_empty() {
                continue;
            }
            let is_running = client.link().exchange(*number, submissions, ended, waker);
            self.ended.extend(ended.drain(..).rev().map(|(slot, it)| (tags.remove(slot), it)));
            if !is_running {
                let stopped = |tag| (tag, Err(Error::OutcomeUnknown(Reason::Stopped)));
                self.ended.extend(tags.drain().map(stopped));
            }
        }
        self.ended.rotate_left(earlier);
        self.now = Now::read().steady;
    }
}
