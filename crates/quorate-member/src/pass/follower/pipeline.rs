//! The requests that are in flight on one session. Their replies come, and are read, in order.

use std::collections::VecDeque;
use std::mem::replace;
use std::sync::Arc;

use crate::pass::check::CheckedReply;
use crate::pass::lookup::Question;
use crate::pass::view::Context;
use quorate_protocol::crypto::Digest;
use quorate_protocol::formats::pass::{MAX_IN_FLIGHT, Reply};
use quorate_protocol::offence::Offence;
use quorate_protocol::record::{Id, Namespace};
use quorate_protocol::time::Micros;

#[derive(Debug)]
pub(super) enum Asked {
    Page { has_entries: bool },
    Lookup(u64, Arc<Question>),
    Fetch(u64, Namespace, Vec<(usize, Id)>),
    Batches(Vec<(Namespace, Digest)>),
}

impl Asked {
    /// Whether reading its reply counts toward repair's share. Live writes wait for receipts and batches.
    pub(super) fn is_repair(&self) -> bool {
        !matches!(self, Self::Page { has_entries: false } | Self::Batches(_))
    }
}

enum Stage {
    Sent(Micros),
    /// It waits for a poll, or for the signature of an incarnation that it names.
    Received(Micros, Box<Reply>),
    Checking(u64),
    Checked(Box<Result<CheckedReply, Offence>>),
}

pub(super) struct Pipeline {
    requests: VecDeque<(Asked, Stage)>,
    /// How many replies are still to come on a session that has been given up.
    void: usize,
    /// How many requests may be in flight. It grows until they wait for each other, so that it fills a long
    /// link, and holds up no receipts on a slow one.
    window: usize,
    shortest_round_trip: Micros,
}

impl Default for Pipeline {
    fn default() -> Self {
        Self { requests: VecDeque::new(), void: 0, window: 2, shortest_round_trip: Micros::MAX }
    }
}

impl Pipeline {
    /// The pipeline of the next session on the same link.
    pub(super) fn successor(&self) -> Self {
        let sent = self.requests.iter().filter(|it| matches!(it.1, Stage::Sent(_))).count();
        Self { void: self.void + sent, ..Self::default() }
    }

    pub(super) fn has_room(&self) -> bool {
        self.void == 0 && self.requests.len() < self.window
    }

    pub(super) fn in_flight(&self) -> impl ExactSizeIterator<Item = &Asked> {
        self.requests.iter().map(|(asked, _)| asked)
    }

    /// The batches that it has been asked for.
    pub(super) fn batches(&self) -> Option<&[(Namespace, Digest)]> {
        self.in_flight().find_map(|asked| match asked {
            Asked::Batches(roots) => Some(&roots[..]),
            _ => None,
        })
    }

    pub(super) fn send(&mut self, now: Micros, asked: Asked) {
        self.requests.push_back((asked, Stage::Sent(now)));
    }

    pub(super) fn receive(&mut self, reply: Reply) {
        if self.void > 0 {
            return self.void -= 1;
        }
        for (_, stage) in &mut self.requests {
            if let Stage::Sent(at) = *stage {
                return *stage = Stage::Received(at, Box::new(reply));
            }
        }
    }

    /// The first reply whose check has not begun.
    pub(super) fn received(&self) -> Option<&Reply> {
        self.requests.iter().find_map(|(_, stage)| match stage {
            Stage::Received(_, reply) => Some(&**reply),
            _ => None,
        })
    }

    /// Takes that reply, for the check with this serial number.
    pub(super) fn begin_check(&mut self, cx: Context, serial: u64) -> Option<(&Asked, Reply)> {
        let is_in_use = 2 * self.requests.len() > self.window;
        let is_received = |it: &&mut (Asked, Stage)| matches!(it.1, Stage::Received(..));
        let (asked, stage) = self.requests.iter_mut().find(is_received)?;
        let Stage::Received(sent_at, reply) = replace(stage, Stage::Checking(serial)) else {
            unreachable!("it was just matched")
        };
        self.shortest_round_trip = self.shortest_round_trip.min(cx.now - sent_at);
        let is_prompt = cx.now - sent_at <= self.shortest_round_trip + cx.view.settings.patience;
        let window = if is_prompt { self.window + usize::from(is_in_use) } else { self.window - 1 };
        self.window = window.clamp(1, MAX_IN_FLIGHT);
        Some((asked, *reply))
    }

    pub(super) fn end_check(&mut self, serial: u64, reply: Result<CheckedReply, Offence>) {
        let is_awaited = |it: &&mut Stage| matches!(it, Stage::Checking(other) if *other == serial);
        if let Some(stage) = self.requests.iter_mut().map(|(_, stage)| stage).find(is_awaited) {
            *stage = Stage::Checked(Box::new(reply));
        }
    }

    /// The oldest request, if its reply has been checked.
    pub(super) fn pop(&mut self) -> Option<(Asked, Result<CheckedReply, Offence>)> {
        match self.requests.pop_front_if(|it| matches!(it.1, Stage::Checked(_)))? {
            (asked, Stage::Checked(reply)) => Some((asked, *reply)),
            _ => unreachable!("it was just matched"),
        }
    }
}
