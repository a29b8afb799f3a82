//! Makes one update of the commands that wait for the same key.
//!
//! The client's thread merges waiting updates anyway, but hands each the whole value as bytes. Here they
//! share one [`Cell`], so a collection is decoded and encoded once for all of them.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use futures_util::future::{self, BoxFuture, Shared};
use futures_util::{FutureExt, TryFutureExt};
use quorate_commands::{Cell, Value, convert};
use quorate_protocol::client::Cause;
use quorate_protocol::composite::Budget;
use quorate_protocol::envelope::{Envelope, MAX_ANNOTATION, Space};
use quorate_protocol::time::{MILLISECOND, Micros, Now};

use crate::client::{catch_panic, check_limits, vetoable};
use crate::pending::{Finish, Name};
use crate::{Client, Content, Error, Reason, Running};

/// The client's thread runs a group's functions without a break.
const MOST_MEMBERS: usize = 1024;

type Function = Box<dyn FnMut(&mut Cell, &mut Vec<u8>) -> bool + Send>;

pub(crate) struct Combiner {
    /// The latest group of each key, while somebody waits for it.
    groups: Mutex<HashMap<Name, Weak<Group>>>,
    budget: Budget,
}

struct Group {
    /// Taken when the update first runs them. Nobody can join after that.
    functions: Arc<Mutex<Option<Vec<Function>>>>,
    /// When its two timeouts end.
    deadlines: [Micros; 2],
    found: Shared<BoxFuture<'static, Result<Option<Value>, Error>>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("never poisoned")
}

impl Combiner {
    pub(crate) fn new(budget: Budget) -> Self {
        Self { groups: Mutex::default(), budget }
    }
}

impl Group {
    /// Gives the function back if the group has run, or would end much before or after its `timeouts`.
    fn join(&self, function: Function, now: Micros, timeouts: [Micros; 2]) -> Result<(), Function> {
        let is_timely = timeouts.into_iter().zip(self.deadlines).all(|(timeout, deadline)| {
            (now + timeout - timeout / 8..=now + timeout + MILLISECOND).contains(&deadline)
        });
        let has_room = |all: &&mut Vec<_>| is_timely && all.len() < MOST_MEMBERS;
        match lock(&self.functions).as_mut().filter(has_room) {
            Some(functions) if self.found.peek().is_none() => functions.push(function),
            _ => return Err(function),
        }
        Ok(())
    }

    fn start(client: &Client, name: &[u8], first: Function, deadlines: [Micros; 2]) -> Self {
        let functions = Arc::new(Mutex::new(Some(vec![first])));
        let (own_name, open, mut closed) = (Name::from_slice(name), functions.clone(), Vec::new());
        let (update, veto) = vetoable(move |found| {
            closed.extend(lock(&open).take().into_iter().flatten());
            let old = Envelope::of(Space::User, &own_name, found)?;
            let mut cell = Cell::new(old.content.map(|content| convert(content.owned())), None);
            let mut annotation = old.annotation.to_vec();
            let writes = closed.iter_mut().map(|function| function(&mut cell, &mut annotation));
            if !catch_panic(|| writes.fold(false, std::ops::BitOr::bitor))? {
                return Ok(None);
            } else if annotation.len() > MAX_ANNOTATION {
                return Err(Reason::ValueTooLong(annotation.len()));
            }
            let value = cell.into_value();
            let new = Envelope { content: value.as_ref().map(Content::borrowed), ..old };
            Ok(Some(new.annotated(&annotation).encode()))
        });
        let pending = client.submit(client.id(name), update, 0, Finish::previous(name, Some(veto)));
        let found = pending.map_ok(|found| found.map(convert)).boxed().shared();
        // An update that is refused at once must take no members.
        _ = found.clone().now_or_never();
        Self { functions, deadlines, found }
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
        let Combiner { groups, budget } = self.combiner();
        let overloaded = Reason::Protocol(Cause::Overloaded);
        let loan = match check_limits(name, [])
            .and_then(|own| budget(name, own + bytes).ok_or(overloaded))
        {
            Ok(loan) => loan,
            Err(reason) => return Running::new(future::err(Error::NotApplied(reason))),
        };
        let mut groups = lock(groups);
        let (now, timeouts) = (Now::read().steady, self.timeouts());
        let joined = match groups.get(name).and_then(Weak::upgrade) {
            Some(group) => group.join(Box::new(function), now, timeouts).map(|()| group),
            None => Err(Box::new(function) as Function),
        };
        let group = joined.unwrap_or_else(|function| {
            if groups.len() == groups.capacity() {
                groups.retain(|_, group| group.strong_count() > 0);
                let live = groups.len();
                groups.reserve(live);
            }
            let group = Arc::new(Group::start(self, name, function, timeouts.map(|it| now + it)));
            groups.insert(Name::from_slice(name), Arc::downgrade(&group));
            group
        });
        Running::new(group.found.clone().inspect(move |_| drop((group, loan))))
    }
}
