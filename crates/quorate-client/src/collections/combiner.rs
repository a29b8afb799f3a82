//! Makes one update of the commands that wait for the same key.
//!
//! The client's thread merges waiting updates anyway, but hands each the whole value as bytes. Here they
//! share one [`Cell`], so a collection is decoded and encoded once for all of them.
//!
//! Commands gather in a *group* while an earlier group of their key is running. A group takes no members
//! once it has been submitted, since its update may then have read the key before they were called.
//! If a full namespace refuses a group, its members start again, each as an update of its own.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};

use futures_channel::oneshot;
use futures_util::{FutureExt, future};
use quorate_commands::{Cell, Value, convert};
use quorate_engine::client::Cause;
use quorate_engine::composite::{Budget, Mode, Update};
use quorate_engine::transactions::version::{Change, Version};
use quorate_protocol::time::{MILLISECOND, Micros, Now};

use crate::client::check_limits;
use crate::pending::{Finish, Name};
use crate::{Client, Content, Error, ErrorKind, Pending, Reason, Running};

/// The client's thread runs a group's functions without a break.
const MOST_MEMBERS: usize = 1024;

type Function = dyn FnMut(&mut Cell, &mut Vec<u8>) -> bool + Send;
/// Where a member's result goes, and its share of the client's budget.
type Caller = (oneshot::Sender<Result<Option<Value>, Error>>, Box<dyn Send>);
/// When a call's timeout ends, and the longer one of an update that advances in a line.
type Deadlines = [Micros; 2];

pub(crate) struct Combiner {
    /// The keys that have a leading group.
    lines: Mutex<HashMap<Name, Line>>,
    budget: Budget,
}

struct Line {
    /// Those of the leading group.
    deadlines: Deadlines,
    /// It is submitted when that one ends, and then leads.
    next: Option<Group>,
}

struct Group {
    functions: Vec<Arc<Mutex<Function>>>,
    callers: Vec<Caller>,
    /// Those of its first member.
    deadlines: Deadlines,
    timeout: Micros,
    needs_times: bool,
}

/// A group that has been submitted. It is its own waker, so that the next one starts even if no
/// caller polls.
struct Flight {
    client: Client,
    name: Name,
    is_leading: bool,
    running: Mutex<Option<Submitted>>,
}

type Submitted = (Pending<Option<Content>>, Group);

fn lock<T: ?Sized>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("never poisoned")
}

/// Whether a call with the deadlines `own` can wait for one with `other`.
fn outlasts(own: Deadlines, other: Deadlines) -> bool {
    own.into_iter().zip(other).all(|(own, other)| other <= own + MILLISECOND)
}

impl Combiner {
    pub(crate) fn new(budget: Budget) -> Self {
        Self { lines: Mutex::default(), budget }
    }

    /// Takes a group of one. Returns a group that must start now, and whether it leads.
    fn add(&self, name: &[u8], new: Group) -> Option<(Group, bool)> {
        let mut lines = lock(&self.lines);
        let Some(line) = lines.get_mut(name) else {
            lines.insert(Name::from_slice(name), Line { deadlines: new.deadlines, next: None });
            return Some((new, true));
        };
        match &mut line.next {
            Some(next) if next.suits(&new) => {
                next.functions.extend(new.functions);
                next.callers.extend(new.callers);
                None
            }
            _ if !outlasts(new.deadlines, line.deadlines) => Some((new, false)),
            next => next.replace(new).map(|earlier| (earlier, false)),
        }
    }

    /// Ends a key's leading group, and returns the one that leads now.
    fn advance(&self, name: &[u8], has_succeeded: bool) -> Option<Group> {
        let mut lines = lock(&self.lines);
        let line = lines.get_mut(name).expect("it has a leading group");
        let Some(mut next) = line.next.take() else {
            lines.remove(name);
            return None;
        };
        if has_succeeded {
            // It has advanced in a line.
            next.deadlines[0] = next.deadlines[1].min(Now::read().steady + next.timeout);
        }
        line.deadlines = next.deadlines;
        Some(next)
    }
}

impl Group {
    /// Whether `new` can join, and lose no more than an eighth of its time.
    fn suits(&self, new: &Self) -> bool {
        self.functions.len() < MOST_MEMBERS
            && self.needs_times == new.needs_times
            && outlasts(new.deadlines, self.deadlines)
            && outlasts(self.deadlines.map(|it| it + new.timeout / 8), new.deadlines)
    }

    fn submit(self, client: Client, name: Name, is_leading: bool) {
        let Self { deadlines: [first, last], needs_times, .. } = self;
        let functions = self.functions.clone();
        let run = move |found: &Version, times| {
            let mut cell = Cell::new(found.content.clone(), times);
            let mut annotation = found.annotation.to_vec();
            let writes =
                functions.iter().map(|function| lock(function)(&mut cell, &mut annotation));
            let writes = writes.fold(false, std::ops::BitOr::bitor);
            Ok(writes.then(|| Change { annotation: annotation.into(), ..cell.into_value().into() }))
        };
        let update = match needs_times {
            true => Update::timed(&name, Mode::Modify, move |found, times| run(found, Some(times))),
            false => Update::new(&name, Mode::Modify, move |found| run(found, None)),
        };
        let (update, finish) = (update.into(), Finish::previous());
        let pending = client.submit_until(client.id(&name), (update, 0), first..=last, finish);
        Arc::new(Flight { client, name, is_leading, running: Some((pending, self)).into() }).wake();
    }

    /// The client's thread still makes one write of them, but judges each one's growth.
    fn submit_singly(self, client: &Client, name: &Name, is_leading: bool) {
        let count = self.callers.len();
        for (number, (function, caller)) in (1..).zip(self.functions.into_iter().zip(self.callers))
        {
            let alone = Self { functions: vec![function], callers: vec![caller], ..self };
            alone.submit(client.clone(), name.clone(), is_leading && number == count);
        }
    }
}

impl Wake for Flight {
    fn wake(self: Arc<Self>) {
        let (waker, mut running) = (Waker::from(self.clone()), lock(&self.running));
        let Some((pending, _)) = &mut *running else { return };
        let Poll::Ready(found) = pending.poll_unpin(&mut Context::from_waker(&waker)) else {
            return;
        };
        let (_, group) = running.take().expect("it was running");
        drop(running);
        let lacks_room = |it: &Error| it.kind() == ErrorKind::NoRoom && !it.is_outcome_unknown();
        if group.callers.len() > 1 && found.as_ref().is_err_and(lacks_room) {
            return group.submit_singly(&self.client, &self.name, self.is_leading);
        }
        // Their memory is free before their loans are.
        drop(group.functions);
        let found = found.map(|found| found.map(convert));
        for (sender, loan) in group.callers {
            drop(loan);
            _ = sender.send(found.clone());
        }
        if self.is_leading
            && let Some(next) = self.client.combiner().advance(&self.name, found.is_ok())
        {
            next.submit(self.client.clone(), self.name.clone(), true);
        }
    }
}

impl Client {
    /// An update whose `function` changes the key's cell and [annotation](crate::Annotated), and returns
    /// whether to write them. The cell has no time. `bytes` is the memory that the function holds.
    ///
    /// It shares the cell with the other such updates that wait for the key, and the result is what the
    /// first of them found.
    #[doc(hidden)]
    pub fn update_cell(
        &self,
        name: &[u8],
        bytes: usize,
        function: impl FnMut(&mut Cell, &mut Vec<u8>) -> bool + Send + 'static,
    ) -> Running<Option<Value>> {
        self.combine(name, (bytes, false), function)
    }

    /// The same, for a cell that may need the times.
    pub(crate) fn combine(
        &self,
        name: &[u8],
        (bytes, needs_times): (usize, bool),
        function: impl FnMut(&mut Cell, &mut Vec<u8>) -> bool + Send + 'static,
    ) -> Running<Option<Value>> {
        let (combiner, overloaded) = (self.combiner(), Reason::Protocol(Cause::Overloaded));
        let charge = |own| (combiner.budget)(name, own + bytes).ok_or(overloaded);
        let loan = match check_limits(name, []).and_then(charge) {
            Ok(loan) => loan,
            Err(reason) => return Running::new(future::err(Error::NotApplied(reason))),
        };
        let ((sender, result), timeouts, now) =
            (oneshot::channel(), self.timeouts(), Now::read().steady);
        let alone = Group {
            functions: vec![Arc::new(Mutex::new(function))],
            callers: vec![(sender, loan)],
            deadlines: timeouts.map(|timeout| now + timeout),
            timeout: timeouts[0],
            needs_times,
        };
        if let Some((group, is_leading)) = combiner.add(name, alone) {
            group.submit(self.clone(), Name::from_slice(name), is_leading);
        }
        Running::new(
            result.map(|result| result.unwrap_or(Err(Error::OutcomeUnknown(Reason::Stopped)))),
        )
    }
}
