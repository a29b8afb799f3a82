//! The commands of a transaction, as a pure function of its keys' contents.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use foldhash::HashMap;
use quorate_client::{Content, Declared, MAX_TRANSACTION_KEYS, MAX_VALUE, Version};
use quorate_commands::{Action as KeyAction, Effect};

use crate::action::{Cell, convert};
use crate::command::Gather;
use crate::order::{Cutoffs, Judge, Reach, Received, SUPERSEDED};
use crate::reading::Reading;
use crate::resp::Reply;
use crate::store::Failure;

/// The most that a transaction's requests may take, with [`OVERHEAD`] for each command and key.
const MAX_BYTES: usize = 4 << 20;
const OVERHEAD: usize = 128;

/// A key's version at `WATCH`, once that has been read.
pub(crate) type Watched = Arc<OnceLock<Version>>;

#[derive(Default)]
pub(crate) struct Transaction {
    keys: Vec<Key>,
    places: HashMap<Bytes, usize>,
    commands: Vec<Command>,
    bytes: usize,
    reading: Option<Reading>,
    /// Whether it is one command, whose reply is not put in an array.
    is_bare: bool,
    /// Whether an unknown outcome must be resolved before it is answered, since its caller could take any
    /// error or lost connection for a transaction that did not run.
    pub(crate) must_resolve: bool,
    /// Present once it has started.
    pub(crate) order: Option<(Judge, Received)>,
}

struct Key {
    name: Bytes,
    may_write: bool,
    /// Whether writing it ends the earlier writes that were given up.
    may_replace: bool,
    watched: Option<Watched>,
}

/// Keys are given by their places.
enum Command {
    Data(Vec<usize>, Effect),
    Answered(Reply),
}

impl Transaction {
    /// One command that needs all of its keys at one instant.
    pub(crate) fn bare(keys: &[Bytes], effect: Effect) -> Result<Self, Reply> {
        let mut transaction = Self { is_bare: true, ..Self::default() };
        transaction.add(keys, effect);
        transaction.check_size().map(|()| transaction)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// How many commands were queued, if it is an `EXEC`.
    pub(crate) fn queued(&self) -> Option<usize> {
        (!self.is_bare).then_some(self.commands.len())
    }

    pub(crate) fn check_size(&self) -> Result<(), Reply> {
        if self.keys.len() <= MAX_TRANSACTION_KEYS && self.bytes <= MAX_BYTES {
            return Ok(());
        }
        Err(Reply::error(format_args!(
            "a transaction may have {MAX_TRANSACTION_KEYS} keys and {MAX_BYTES} bytes of commands; \
             use a pipeline without a transaction"
        )))
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = &Bytes> {
        self.keys.iter().map(|key| &key.name)
    }

    pub(crate) fn may_write(&self) -> bool {
        self.keys.iter().any(|key| key.may_write)
    }

    /// Returns where the key's version is to go, unless it is watched already.
    pub(crate) fn watch(&mut self, name: &Bytes) -> Option<Watched> {
        // A copy, since a watch may last long, and should keep no input in memory.
        let place = self.place(&Bytes::copy_from_slice(name), false);
        let watched = &mut self.keys[place].watched;
        watched.is_none().then(|| watched.insert(Watched::default()).clone())
    }

    pub(crate) fn add(&mut self, keys: &[Bytes], effect: Effect) {
        let place = |(position, key)| self.place(key, effect.writes(position));
        let (places, bytes) = (keys.iter().enumerate().map(place).collect(), effect.size());
        self.note_replaced(keys, &effect);
        self.push(Command::Data(places, effect), bytes);
    }

    fn note_replaced(&mut self, keys: &[Bytes], effect: &Effect) {
        if matches!(effect, Effect::Each(KeyAction::Write { .. }, _) | Effect::Joint(_)) {
            for (position, key) in keys.iter().enumerate() {
                self.keys[self.places[key]].may_replace |= effect.writes(position);
            }
        }
    }

    /// Whether it may write a key, and which earlier writes that ends.
    pub(crate) fn part(&self, key: &Bytes) -> (bool, Option<Reach>) {
        let key = &self.keys[self.places[key]];
        (key.may_write, key.may_replace.then_some(Reach::GivenUp))
    }

    pub(crate) fn add_reply(&mut self, reply: Reply) {
        let bytes = reply.size();
        self.push(Command::Answered(reply), bytes);
    }

    /// A key whose group can give the time, if a command needs it.
    pub(crate) fn timed_key(&self) -> Option<&Bytes> {
        self.commands.iter().find_map(|command| match command {
            Command::Data(places, effect) if effect.needs_time() => {
                Some(&self.keys[places[0]].name)
            }
            _ => None,
        })
    }

    pub(crate) fn set_time(&mut self, reading: Reading) {
        self.reading = Some(reading);
    }

    /// Its keys, or `None` if a `WATCH` of one has failed.
    pub(crate) fn declare(&self) -> Option<Vec<Declared>> {
        let declare = |Key { name, may_write, watched, .. }: &Key| {
            let required = match watched {
                Some(version) => Some(*version.get()?),
                None => None,
            };
            Some(Declared { name: name.to_vec(), may_write: *may_write, required })
        };
        self.keys.iter().map(declare).collect()
    }

    /// Applies the commands to `contents` and `annotations`, which are in the order of its keys. It changes nothing and
    /// returns `None` unless the size of the reply `fits`.
    pub(crate) fn run(
        &self,
        contents: &mut [Option<Content>],
        annotations: &mut [Vec<u8>],
        mut fits: impl FnMut(usize) -> bool,
    ) -> Option<Reply> {
        let (judge, received) = self.order.as_ref().expect("it has started");
        let mut written = self.keys.iter().zip(&*annotations).filter(|(key, _)| key.may_write);
        if !written.all(|(_, annotation)| judge.admits(*received, &Cutoffs::decode(annotation))) {
            return Some(Failure::not_applied(SUPERSEDED).into_reply());
        }
        let times = self.reading.as_ref().map(Reading::now);
        let mut values = Vec::from_iter(contents.iter_mut().map(|it| it.take().map(convert)));
        let mut cells = Vec::from_iter(values.iter().map(|value| Cell::new(value.clone(), times)));
        // Each reply may keep a copy of a value alive, so the first that does not fit ends the run.
        let mut bytes = 0;
        let replies = self.commands.iter().map(|command| {
            let reply = command.run(&mut cells);
            bytes += size_of::<Reply>() + reply.size();
            fits(bytes).then_some(reply)
        });
        let reply = replies.collect::<Option<Vec<_>>>().map(|replies| {
            // Redis has no such limit, so a program that is right there expects no command to fail for it.
            if cells.iter().any(|cell| cell.has_overflowed) {
                let cause =
                    format!("the transaction would make a value longer than {MAX_VALUE} bytes");
                return Failure::not_applied(&cause).into_reply();
            }
            for ((key, cell), annotation) in self.keys.iter().zip(&cells).zip(annotations) {
                if key.may_replace && cell.is_written {
                    let mut cutoffs = Cutoffs::decode(annotation);
                    judge.raise(*received, Reach::GivenUp, &mut cutoffs);
                    *annotation = cutoffs.encode();
                }
            }
            values = cells.drain(..).map(Cell::into_value).collect();
            if self.is_bare { Gather::Only } else { Gather::List }.combine(replies)
        });
        drop(cells);
        for (content, value) in contents.iter_mut().zip(values) {
            *content = value.map(convert);
        }
        reply
    }

    fn place(&mut self, name: &Bytes, may_write: bool) -> usize {
        self.bytes += OVERHEAD + name.len();
        let place = *self.places.entry(name.clone()).or_insert_with(|| {
            self.keys.push(Key {
                name: name.clone(),
                may_write,
                may_replace: false,
                watched: None,
            });
            self.keys.len() - 1
        });
        self.keys[place].may_write |= may_write;
        place
    }

    fn push(&mut self, command: Command, bytes: usize) {
        self.bytes += OVERHEAD + bytes;
        self.commands.push(command);
    }
}

impl Command {
    fn run(&self, cells: &mut [Cell]) -> Reply {
        match self {
            Self::Data(places, effect) => effect.run(cells, places),
            Self::Answered(reply) => reply.clone(),
        }
    }
}
