//! A command that waits for its wave.

use std::sync::Arc;

use bytes::Bytes;
use quorate_commands::Effect;
use smallvec::SmallVec;
use tokio::time::Instant;

use crate::action::Action;
use crate::call::Call;
use crate::command::{Gather, Work};
use crate::order::{Reach, Received, Sender, Ticket};
use crate::resp::Reply;
use crate::scripts::Eval;
use crate::transaction::Transaction;
use crate::window::Size;

pub(crate) struct Request {
    pub(crate) task: Task,
    pub(crate) terms: Terms,
    pub(super) may_write: bool,
    pub(super) keys: usize,
    /// Its places in the gateway's line.
    tickets: Vec<Ticket>,
}

/// The [`Work`] of a command, with its own keys.
pub(crate) enum Task {
    Each {
        keys: SmallVec<[Bytes; 1]>,
        action: Action,
        gather: Gather,
    },
    Call(Call),
    /// Stands for a command that was refused on arrival, for lack of memory. It has no outcome.
    Shed,
}

/// When a command came, and how long it may take.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    /// When its timeout begins.
    pub(crate) arrived: Instant,
    /// When the gateway received it, if it may write.
    pub(crate) received: Received,
    /// Whether it is a write that may wait out a stall.
    pub(crate) is_patient: bool,
}

impl From<Work<'_>> for Task {
    fn from(work: Work) -> Self {
        match work {
            Work::Each { keys, action, gather } => Self::Each { keys: keys.into(), action, gather },
            Work::Call(call) => Self::Call(call),
        }
    }
}

impl Request {
    pub(super) fn new(task: Task, mut terms: Terms) -> Self {
        let (may_write, keys) = match &task {
            Task::Each { keys, action, .. } => (!action.is_read(), keys.len()),
            Task::Call(call) => (call.may_write(), call.key_count()),
            Task::Shed => (false, 0),
        };
        terms.is_patient &= may_write;
        Self { task, terms, may_write, keys, tickets: Vec::new() }
    }

    fn transaction(&self) -> Option<&Transaction> {
        if let Task::Call(Call::Transact(it)) = &self.task { Some(it) } else { None }
    }

    /// Its key, if it is an action on only one.
    pub(super) fn sole_key(&self) -> Option<&Bytes> {
        match &self.task {
            Task::Each { keys, .. } if keys.len() == 1 => keys.first(),
            _ => None,
        }
    }

    /// Whether it is a `SETTLE` or an `ERASE`.
    pub(super) fn is_remedy(&self) -> bool {
        matches!(&self.task, Task::Each { action, .. } if action.reach() == Some(Reach::All))
    }

    pub(super) fn transacts_on(&self, key: &Bytes) -> bool {
        self.transaction().is_some_and(|it| it.keys().any(|own| own == key))
    }

    pub(super) fn scripts(&self) -> usize {
        self.transaction().map_or(0, |it| it.scripts().count())
    }

    /// Whether it can share the transaction of a wave that begins with `first`, and so far `writes`.
    ///
    /// A script can't if its keys are unknown, and slow ones would add up to more than a timeout. A wave ends when
    /// its first command must, so no write joins one that may outlast it, and none that must be resolved joins
    /// one that need not be. A patient write gives its patience up only behind another write.
    pub(super) fn can_join(&self, first: &Self, writes: bool) -> bool {
        let is_plain = |eval: &Eval| !eval.is_likely_to_stray() && !eval.is_slow();
        let can_share = matches!(self.task, Task::Each { action: Action::Apply(_), .. })
            || self.transaction().is_some_and(|it| !it.has_watch() && it.scripts().all(is_plain));
        let can_wait = match (first.terms.is_patient, self.terms.is_patient) {
            (true, false) => !self.may_write,
            (false, true) => writes,
            _ => true,
        };
        can_share && can_wait && (first.must_resolve() || !self.must_resolve())
    }

    fn must_resolve(&self) -> bool {
        self.transaction().is_some_and(|it| it.must_resolve)
    }

    pub(super) fn added_to(&self, size: Size) -> Size {
        let returns_values =
            matches!(&self.task, Task::Each { action, .. } if action.returns_value());
        Size {
            commands: size.commands + 1,
            values: size.values + if returns_values { self.keys } else { 0 },
            may_write: size.may_write || self.may_write,
        }
    }

    /// An empty transaction for a wave that begins with it.
    pub(super) fn for_merging(&self) -> Transaction {
        let mut wave = self.transaction().unwrap_or(&Transaction::default()).for_merging();
        wave.is_wave = true;
        wave
    }

    /// Adds it to a wave's transaction, if that has room. Returns whether it did.
    pub(super) fn join(&self, wave: &mut Transaction, is_long: bool) -> bool {
        match &self.task {
            Task::Each { keys, action: own @ Action::Apply(action), gather } => {
                let reach = own.reach().map(|reach| reach.in_pipeline(is_long));
                wave.absorb_command(keys, Effect::Each(action.clone(), *gather), reach)
            }
            _ => self.transaction().is_some_and(|own| wave.absorb(own)),
        }
    }

    /// Takes its reply from those of a transaction that it has joined.
    pub(super) fn reply_from(&self, mut replies: impl Iterator<Item = Reply>) -> Reply {
        match self.transaction() {
            Some(own) => own.reply_from(replies),
            None => replies.next().expect("each command has a reply"),
        }
    }

    pub(super) fn line_up(&mut self, sender: &Arc<Sender>) {
        let enter = |key: &Bytes| sender.enter(key, self.terms.received);
        self.tickets = match &self.task {
            Task::Each { keys, action: Action::Apply(_), .. } if self.may_write => {
                keys.iter().map(enter).collect()
            }
            Task::Call(Call::Transact(own)) => {
                own.keys().filter(|key| own.part(key).0).map(enter).collect()
            }
            _ => Vec::new(),
        };
    }

    pub(super) fn note_transacting(&mut self) {
        self.tickets.iter_mut().for_each(|ticket| ticket.transact(false));
    }
}
