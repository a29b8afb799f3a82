//! One run of a transaction that has scripts, as a pure function of what its keys hold.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use foldhash::HashMap;
use quorate_client::{Declared, History};
use quorate_commands::{
    Cell, Effect, List, Pages, Spec, Value, check_keys, find, integer, is, quote, too_distant,
};
use quorate_engine::client::{CLOCK_TOLERANCE, Times};
use quorate_protocol::time::{Micros, SECOND};
use quorate_scripts::{Host, Limits, Stop};

use super::time::Aim;
use crate::effort::Allows;
use crate::outcome::Failure;
use crate::resources::Resources;
use crate::resp::{self, Reply};
use crate::scripts::Eval;
use crate::transaction::{Halt, Mark, Transaction, outlived};

/// The most keys that a script may use, if any is undeclared.
const MAX_KEYS: usize = 1024;
/// How many commands a run may go on for, to find more keys, once it has missed one.
const MAX_GUESSES: usize = 4 * MAX_KEYS;
/// How many bytes of pages a run may want from a list that it has yet to come to, and up to what total.
const LOOK_AHEAD: (usize, usize) = (64 << 10, 8 << 20);

/// A transaction, and the keys that its runs are given.
pub(super) struct Scope {
    pub(super) transaction: Arc<Transaction>,
    /// The transaction's own, and then those that the last run used besides.
    pub(super) keys: Arc<[Declared]>,
    /// How many are its own.
    pub(super) declared: usize,
    pub(super) pages: Pages,
    pub(super) resources: Resources,
}

/// What a run is shown of its keys.
pub(super) struct Shown {
    pub(super) values: Vec<Option<Value>>,
    pub(super) histories: Vec<History>,
}

/// What a run leaves in a key that it has written or settled.
#[derive(Clone)]
pub(super) struct Written {
    pub(super) value: Option<Value>,
    pub(super) mark: Mark,
    /// The time of the last script that has both read the time and written the key.
    pub(super) script_time: Option<Micros>,
}

#[derive(Clone)]
pub(super) enum Ran {
    /// This counts, if the keys are still as the run was shown them.
    Done(Arc<Reply>, Vec<(usize, Written)>),
    /// It must run again, with these keys. It has the run's time if their names may depend on that.
    NeedsKeys(Vec<Declared>, Option<Aim>),
    /// It writes the keys at these places, which were only read.
    NeedsLocks(Vec<usize>),
    NeedsTime,
    /// It must run again after this time, which a key's version has.
    TooEarly(Micros),
    /// It must run again once this deadline has surely passed. It has the run's times if the deadline may
    /// depend on that.
    InDoubt(Micros, Option<Times>),
    /// It has passed a limit of its thread's, which another may not have.
    Stopped(Stop),
    /// It can't do what it would have done in Redis, so none of it is applied.
    Refused(Failure),
}

impl Ran {
    pub(super) fn refused(cause: &str) -> Self {
        Self::Refused(Failure::not_applied(cause))
    }

    fn at_fault(cause: &str) -> Self {
        Self::Refused(Failure::own_fault(cause))
    }

    pub(super) fn overloaded(cause: &str) -> Self {
        Self::Refused(Failure { is_overload: true, ..Failure::not_applied(cause) })
    }
}

impl Scope {
    /// The first script that reads the time gets the later of `times`, and each further one a microsecond more.
    pub(super) fn run(
        &self,
        Shown { values, histories }: &Shown,
        times: Option<Times>,
        (limits, allows): (Limits, Allows),
    ) -> Ran {
        let began = Instant::now();
        let strays = self.keys[self.declared..].iter().map(|key| Bytes::copy_from_slice(&key.name));
        let mut run = Run {
            transaction: &self.transaction,
            strays: strays.zip(self.declared..).collect(),
            places: Vec::new(),
            used: BTreeMap::new(),
            replaced: BTreeSet::new(),
            given: self.keys.len(),
            declared: self.declared,
            is_combined: self.transaction.is_combined(),
            times,
            resources: &self.resources,
            values,
            histories,
            script_time: None,
            script_times: BTreeMap::new(),
            lacks_pages: false,
            guesses: 0,
            room: limits.memory,
            allows,
            ending: None,
        };
        let mut cells = Vec::from_iter(
            values.iter().map(|value| Cell::new(value.clone(), times).with_pages(&self.pages)),
        );
        let mut prelude = self.transaction.run_carried(&mut cells);
        let fits = |bytes| bytes <= limits.memory;
        let reply = self.transaction.evaluate(&mut cells, (fits, allows), |eval, cells| {
            let limits = Limits { cpu: limits.cpu.saturating_sub(began.elapsed()), ..limits };
            run.script(eval, cells, limits)
        });
        let has_missed = cells.len() > self.keys.len();
        let doubted = cells.iter().filter_map(|cell| cell.doubted_deadline).max();
        let told = times.filter(|_| run.times != times);
        // A command that reads one key's lifetime tells the time too.
        let time = run.script_time.or(times.filter(|_| cells.len() > 1).map(|it| it.later));
        let outlived = time.and_then(|time| outlived(values, &cells, time));
        match (run.ending.take(), reply) {
            (Some(ending @ (Ran::NeedsTime | Ran::TooEarly(_))), _) => ending,
            _ if let Some(deadline) = doubted => Ran::InDoubt(deadline, told),
            (Some(ending), _) if !has_missed => ending,
            (_, Err(Halt::NoRoom)) if !has_missed => Ran::Stopped(Stop::Memory),
            (_, Err(Halt::Slow)) if !has_missed => Ran::Stopped(Stop::Time),
            (_, Ok(Err(cause))) if !has_missed => Ran::at_fault(&cause),
            _ if let Some(deadline) = outlived.filter(|_| !has_missed) => {
                Ran::InDoubt(deadline, None)
            }
            (_, Ok(Ok(reply))) if !has_missed => {
                let reply = prelude.reply(reply);
                let written = cells.into_iter().enumerate().filter_map(|(place, cell)| {
                    let mut mark = prelude.marks.remove(&place);
                    if cell.is_written {
                        let is_replaced = cell.was_deleted || run.replaced.contains(&place);
                        mark.get_or_insert_default()
                            .add(true, self.transaction.reach(place, is_replaced));
                    }
                    let script_time = run.script_times.get(&place).copied();
                    mark.map(|mark| {
                        (place, Written { value: cell.into_value(), mark, script_time })
                    })
                });
                Ran::Done(reply.into(), written.collect())
            }
            _ => {
                Ran::NeedsKeys(self.next_keys(&run.used, &cells), told.map(|it| Aim::at(it.later)))
            }
        }
    }

    /// It drops the undeclared keys that the run has not used, since their names came from stale data.
    fn next_keys(&self, used: &BTreeMap<usize, Bytes>, cells: &[Cell]) -> Vec<Declared> {
        let next = |place: usize| {
            let new = || Declared { name: used[&place].to_vec(), may_write: false, required: None };
            let mut key = self.keys.get(place).cloned().unwrap_or_else(new);
            key.may_write |= cells[place].is_written;
            key
        };
        (0..self.declared).chain(used.keys().copied()).map(next).collect()
    }
}

struct Run<'a> {
    transaction: &'a Transaction,
    /// Where the cell of each undeclared key is. One that the run was not given is taken for absent, so that one
    /// run finds many of them.
    strays: HashMap<Bytes, usize>,
    /// Room for the places of a command's keys.
    places: Vec<usize>,
    /// The undeclared keys that it has used, by their places.
    used: BTreeMap<usize, Bytes>,
    /// The places of the keys that a script has replaced whole.
    replaced: BTreeSet<usize>,
    given: usize,
    declared: usize,
    /// Whether it serves several requests. A script is then in order only on the keys that it declares.
    is_combined: bool,
    /// Those of the current script.
    times: Option<Times>,
    resources: &'a Resources,
    values: &'a [Option<Value>],
    histories: &'a [History],
    /// See [`Written::script_time`].
    script_times: BTreeMap<usize, Micros>,
    /// The last time that a script has read.
    script_time: Option<Micros>,
    /// Whether a command has lacked the pages of a list. The run then goes on only to find more of them.
    lacks_pages: bool,
    guesses: usize,
    /// By how many bytes its cells may still grow.
    room: usize,
    allows: Allows<'a>,
    ending: Option<Ran>,
}

impl Run<'_> {
    /// `None` ends the run.
    fn script(&mut self, eval: &Eval, cells: &mut Vec<Cell>, limits: Limits) -> Option<Reply> {
        eval.permit.begin_run();
        let seed = u64::from_le_bytes(eval.invocation.seed.as_chunks().0[1]);
        let (told_time, refusal, touched) = Default::default();
        let mut host = Commands { run: self, eval, cells, seed, told_time, refusal, touched };
        let ended = eval.invocation.run(&mut host, limits);
        let Commands { told_time, refusal, touched, .. } = host;
        told_time.into_iter().for_each(|time| self.note_time(time, &touched));
        let ending = match (ended, refusal) {
            (Ok(Reply::Error(_)), Some(cause)) => Ran::at_fault(&cause),
            (Ok(reply), _) => {
                eval.habits.has_run.set(true);
                return Some(reply);
            }
            (Err(stop), _) => Ran::Stopped(stop),
        };
        self.ending.get_or_insert(ending);
        None
    }

    /// Notes that a script has read this time, and moves on to the next.
    fn note_time(&mut self, time: Micros, touched: &BTreeMap<usize, bool>) {
        let written = touched.iter().filter(|(_, may_write)| **may_write);
        self.script_times.extend(written.map(|(&place, _)| (place, time)));
        self.script_time = Some(time);
        self.times = self.times.map(|times| Times { later: time + 1, ..times });
    }

    fn end<T>(&mut self, ending: Ran) -> Option<T> {
        self.ending = Some(ending);
        None
    }
}

/// What one script's `redis.call` reaches.
struct Commands<'a, 'run> {
    run: &'a mut Run<'run>,
    eval: &'a Eval,
    cells: &'a mut Vec<Cell>,
    /// For the next command's random choices.
    seed: u64,
    /// What `TIME` has answered.
    told_time: Option<Micros>,
    /// The places of the keys that it has used, and whether a command may have written each.
    touched: BTreeMap<usize, bool>,
    /// Why a command failed that Redis might have run, or that its user may not. If the script then fails, it may be half done.
    refusal: Option<String>,
}

impl Host for Commands<'_, '_> {
    fn call(&mut self, words: &[Bytes]) -> Option<Reply> {
        self.run.guesses += usize::from(self.cells.len() > self.run.given || self.run.lacks_pages);
        if self.run.guesses > MAX_GUESSES {
            return None;
        }
        let (name, arguments) = words.split_first()?;
        if let Err(refusal) = self.eval.permit.check(name, arguments) {
            return Some(Reply::Error(self.refusal.insert(refusal).clone()));
        }
        let reply = match (find(name), arguments) {
            (Some(spec), _) if spec.accepts(arguments.len()) => {
                return self.on_keys(spec, arguments);
            }
            (None, _) if is(name, "ping") => resp::ping(arguments),
            (None, [text]) if is(name, "echo") => Reply::Bulk(text.clone()),
            (None, [database]) if is(name, "select") && database == "0" => Reply::OK,
            (None, [_]) if is(name, "select") => self.refuse("DB index is out of range".into()),
            (None, []) if is(name, "time") => {
                let now = self.tell_time()?;
                let parts = [now / SECOND, now % SECOND];
                Reply::Array(parts.map(|part| Reply::Bulk(part.to_string().into())).into())
            }
            (None, [_, _]) if is(name, "wait") => {
                self.copies(arguments).unwrap_or_else(|error| error)
            }
            (None, [_, _, _]) if is(name, "waitaof") => match self.copies(arguments) {
                Ok(copies) => Reply::Array(vec![Reply::Integer(1), copies]),
                Err(error) => error,
            },
            (None, _)
                if !["echo", "select", "time", "wait", "waitaof"]
                    .into_iter()
                    .any(|known| is(name, known)) =>
            {
                self.refusal = Some(format!("Unknown command called from script: {}", quote(name)));
                Reply::error("Unknown command called from script")
            }
            _ => Reply::error("Wrong number of args calling command from script"),
        };
        Some(reply)
    }
}

impl Commands<'_, '_> {
    fn on_keys(&mut self, spec: &'static Spec, arguments: &[Bytes]) -> Option<Reply> {
        if !spec.is_read() && self.eval.is_read_only {
            return Some(Reply::error("Write commands are not allowed from read-only scripts."));
        } else if !spec.is_read() {
            self.eval.habits.writes.set(true);
        }
        self.seed = self.seed.wrapping_add(1);
        let command = match spec.parse(arguments, self.seed) {
            Ok(command) => command,
            Err(error) => {
                let keys = spec.keys_of(arguments).unwrap_or_default();
                if let Reply::Error(cause) = &error
                    && (error == too_distant() || check_keys(keys.iter()).is_err())
                {
                    self.refusal = Some(cause.clone());
                }
                return Some(error);
            }
        };
        if command.effect.needs_time() {
            self.times()?;
        }
        let mut places = std::mem::take(&mut self.run.places);
        places.clear();
        for key in command.keys.iter() {
            places.push(self.place(key)?);
        }
        for (position, &place) in places.iter().enumerate() {
            self.cells[place].times = self.run.times;
            *self.touched.entry(place).or_default() |= command.effect.writes(position);
        }
        if !(self.run.allows)(command.effect.cost(self.cells, &places)) {
            return self.run.end(Ran::Stopped(Stop::Time));
        }
        let size = |cells: &[Cell]| places.iter().map(|&place| cells[place].size()).sum::<usize>();
        let before = size(self.cells);
        let reply = command.effect.run(self.cells, &places);
        // That frees what was set aside for the command, since the script may go on for long.
        (self.run.allows)(0);
        match self.run.room.checked_sub(size(self.cells).saturating_sub(before)) {
            Some(room) => self.run.room = room,
            None => return self.run.end(Ran::Stopped(Stop::Memory)),
        }
        let replaced = places.iter().enumerate().filter(|(at, _)| command.effect.replaces(*at));
        self.run.replaced.extend(replaced.map(|(_, place)| place));
        if reply.is_lack_of_pages() && !self.run.lacks_pages && places.len() == 1 {
            self.look_ahead(&command.effect, places[0]);
        }
        self.run.places = places;
        self.run.lacks_pages |= reply.is_lack_of_pages();
        Some(match spec.name {
            _ if !reply.is_lack_of_pages() => reply,
            "lrange" => Reply::Array(Vec::new()),
            _ => Reply::text(""),
        })
    }

    /// Also wants the pages that a command would lack in the run's other long lists, if an earlier run has lacked some
    /// too. A script that fails on a guess would otherwise need a run for each list.
    fn look_ahead(&self, effect: &Effect, own: usize) {
        let pages = &self.cells[own].pages;
        if pages.version() == 0 {
            return;
        }
        let is_long = |value: &Option<Value>| value.as_ref().and_then(List::slot_of).is_some();
        let others = self.run.values.iter().enumerate().filter(|it| it.0 != own && is_long(it.1));
        for (place, _) in others.take_while(|_| pages.bytes() < LOOK_AHEAD.1) {
            if !(self.run.allows)(2 * effect.cost(self.cells, &[place])) {
                break;
            }
            let copy = |pages| [self.cells[place].clone().with_pages(pages)];
            let few = Pages::new(LOOK_AHEAD.0);
            if effect.run(&mut copy(&few), &[0]).is_lack_of_pages() {
                effect.run(&mut copy(pages), &[0]);
            }
        }
        (self.run.allows)(0);
    }

    /// How many servers have a write on their disks once it is answered. So nothing is left to wait for.
    fn copies(&self, arguments: &[Bytes]) -> Result<Reply, Reply> {
        let (timeout, counts) = arguments.split_last().expect("it has been counted");
        counts
            .iter()
            .try_for_each(|count| integer(count).map(drop).ok_or_else(Reply::not_an_integer))?;
        match integer(timeout) {
            Some(0..) => Ok(Reply::count(2 * self.run.resources.client().map().faults() + 1)),
            Some(_) => Err(Reply::error("timeout is negative")),
            None => Err(Reply::error("timeout is not an integer or out of range")),
        }
    }

    fn refuse(&mut self, cause: String) -> Reply {
        Reply::error(self.refusal.insert(cause))
    }

    fn times(&mut self) -> Option<Times> {
        self.eval.habits.needs_time.set(true);
        self.run.times.or_else(|| self.run.end(Ran::NeedsTime))
    }

    /// No gateway's time is further ahead than the tolerance, so only a thief stores one that is.
    fn tell_time(&mut self) -> Option<Micros> {
        if self.told_time.is_none() {
            let now = self.times()?.later;
            let stored = self.run.histories.iter().filter_map(|history| history.script_time);
            if let Some(ahead) = stored.filter(|it| (now..now + CLOCK_TOLERANCE).contains(it)).max()
            {
                return self.run.end(Ran::TooEarly(ahead));
            }
            self.told_time = Some(now);
        }
        self.told_time
    }

    fn place(&mut self, key: &Bytes) -> Option<usize> {
        let run = &mut *self.run;
        let place = run.transaction.place_of(key).or_else(|| run.strays.get(key).copied());
        if run.lacks_pages && place.is_none() {
            // Its name may come from a guess.
            return None;
        } else if run.is_combined && !self.eval.keys().contains(key) {
            self.eval.habits.strays.set(true);
            return run.end(Ran::refused("a merged script must run alone"));
        }
        let place = place.unwrap_or(self.cells.len());
        if place < run.declared || run.used.contains_key(&place) {
            return Some(place);
        }
        self.eval.habits.strays.set(true);
        if run.declared + run.used.len() >= MAX_KEYS {
            let cause = format!("a script may use {MAX_KEYS} keys");
            return run.end(Ran::at_fault(&cause));
        }
        if place == self.cells.len() {
            self.cells.push(Cell::new(None, run.times));
            run.strays.insert(key.clone(), place);
        }
        run.used.insert(place, key.clone());
        Some(place)
    }
}
