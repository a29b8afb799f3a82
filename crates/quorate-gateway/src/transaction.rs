//! The commands of a transaction, as a pure function of its keys' contents.

mod carried;
mod packed;

use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use quorate_client::{
    Declared, MAX_TRANSACTION_BYTES, MAX_TRANSACTION_KEYS, MAX_VALUE, Reason, Version,
};
use quorate_commands::{Effect, Gather, Pages, Value};
use quorate_protocol::time::Micros;

pub(crate) use self::carried::Mark;
pub(crate) use self::packed::Packed;
use crate::action::{Action, Cell, Reads};
use crate::effort::{Allows, Effort};
use crate::judge::Judge;
use crate::order::{Cutoffs, Reach, Received};
use crate::outcome::Failure;
use crate::reading::{Reading, no_earlier};
use crate::resp::Reply;
use crate::scripts::Eval;
use crate::unsettled::Unsettled;

/// The most that a transaction's requests may take, with [`OVERHEAD`] for each command and key.
const MAX_BYTES: usize = 4 << 20;
/// The most keys of one that is merged.
const MAX_MERGED: usize = 2048;
/// Roughly what a command and a key take on the way there, besides their arguments and names.
const FRAMING: usize = 40;
/// How much the keys of a transaction may hold, and those of one command, such as a `DEL` of large values.
pub(crate) const MAX_HELD: usize = 32 << 20;
const MAX_HELD_BY_ONE: usize = 128 << 20;
/// The same for the keys that a wave writes, each of whose values it sends to every server up to three times.
const MAX_REWRITTEN: usize = 4 << 20;
/// By how much its commands may grow the keys that they write, even if later ones delete those.
const MAX_GROWTH: usize = 32 << 20;
const OVERHEAD: usize = 128;
const DAMAGED: &str =
    "a collection that the transaction uses is DAMAGED; delete or overwrite its key";

/// Why a run has given no reply. It has changed nothing.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Halt {
    NoRoom,
    /// It would keep its thread for too long.
    Slow,
    /// A later command has ended it.
    Superseded,
}

/// The latest deadline of the `values` that a run has found alive, although its `time` was past that. They were read
/// before the run. A transaction that writes judges the deadlines again under its locks, and so has none.
pub(crate) fn outlived(values: &[Option<Value>], cells: &[Cell], time: Micros) -> Option<Micros> {
    let is_judged_again = cells.len() > 1 && cells.iter().any(|cell| cell.is_written);
    let deadlines = values.iter().flatten().filter_map(|value| value.deadline);
    deadlines.filter(|deadline| *deadline <= time).max().filter(|_| !is_judged_again)
}

/// Whether a script would break its connection's order by using a key that it has not declared.
pub(crate) type Taken = Arc<dyn Fn(&[u8]) -> bool + Send + Sync>;

/// A key's version at `WATCH`, once that has been read.
pub(crate) type Watched = Arc<OnceLock<Version>>;

#[derive(Clone, Default)]
pub(crate) struct Transaction {
    keys: Vec<Key>,
    places: HashMap<Bytes, usize>,
    commands: Vec<Command>,
    /// Earlier commands of its connection that run first, with their keys' places and what they end.
    carried: Vec<(usize, Action, Option<Reach>)>,
    bytes: usize,
    payload: usize,
    /// The payload up to which it absorbs others.
    most_payload: usize,
    /// The addresses of the scripts that `bytes` counts.
    scripts: HashSet<usize>,
    reading: Option<Reading>,
    /// Whether it is one command, whose reply is not put in an array.
    is_bare: bool,
    /// Whether its commands come from several transactions.
    pub(crate) is_merged: bool,
    /// Whether it fails where a snapshot would lock the keys that keep changing. A merged one always does.
    pub(crate) spares_locks: bool,
    /// [That](crate::reading::last_expiry) of its next run.
    pub(crate) last_expiry: Option<Micros>,
    /// In a wave, how large its connection's recent values were. That spares the rounds which would learn it.
    pub(crate) expected_bytes: Option<u32>,
    /// In a wave, whether smaller waves would have to share its timeout.
    pub(crate) has_one_timeout: bool,
    /// Whether it has absorbed an `EXEC`.
    has_exec: bool,
    /// Whether an unknown outcome must be resolved before it is answered, since its caller could take any
    /// error or lost connection for a transaction that did not run.
    pub(crate) must_resolve: bool,
    /// Whether it is a pop whose source has just been seen to have an element.
    pub(crate) has_looked: bool,
    /// Present once it has started.
    pub(crate) order: Option<(Judge, Received)>,
    /// Present if it runs as a barrier, and so may use keys that it has not declared.
    pub(crate) taken: Option<Taken>,
    /// Its connection's, once it has started. A home has none.
    pub(crate) unsettled: Option<Arc<Unsettled>>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Key<W = Watched> {
    name: Bytes,
    may_write: bool,
    /// Whether it is declared as written. A script's key is only if the script is likely to write.
    is_locked: bool,
    /// Which earlier writes a command other than a script ends by writing it.
    reach: Option<Reach>,
    /// Whether it is settled first, to end an earlier write of unknown outcome.
    must_settle: bool,
    watched: Option<W>,
}

/// Keys are given by their places.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Command<S = Arc<Eval>> {
    Data(Vec<usize>, Effect),
    Script(S),
    Answered(Reply),
}

impl Transaction {
    /// One command that needs all of its keys at one instant.
    pub(crate) fn bare(keys: &[Bytes], effect: Effect) -> Result<Self, Reply> {
        let mut transaction = Self { is_bare: true, ..Self::default() };
        transaction.add(keys, effect);
        transaction.check_size().map(|()| transaction)
    }

    /// One script.
    pub(crate) fn of_script(eval: Eval) -> Result<Self, Reply> {
        let must_resolve = eval.has_fallback();
        let mut transaction = Self { is_bare: true, must_resolve, ..Self::default() };
        transaction.add_script(eval.into());
        transaction.check_size().map(|()| transaction)
    }

    /// An empty one that is to [absorb](Self::absorb) others, and give all their commands' replies in one array.
    pub(crate) fn for_merging(must_resolve: bool, most_payload: usize) -> Self {
        Self { is_merged: true, must_resolve, most_payload, ..Self::default() }
    }

    /// Adds the commands of `other`, if those can share its outcome and there is room. Returns whether it did.
    pub(crate) fn absorb(&mut self, other: &Self) -> bool {
        let can_share = !other.has_watch() && (self.must_resolve || !other.must_resolve);
        if !can_share || !self.has_room(other.keys.len(), other.payload) {
            return false;
        }
        for command in other.commands.iter().cloned() {
            match command {
                Command::Data(places, effect) => {
                    let names = places.into_iter().map(|place| other.keys[place].name.clone());
                    self.add(&Vec::from_iter(names), effect);
                }
                Command::Script(eval) => self.add_script(eval),
                Command::Answered(reply) => self.add_reply(reply),
            }
        }
        self.has_exec |= other.queued().is_some();
        true
    }

    /// The same for one command, which keeps the `reach` that it has outside a transaction.
    pub(crate) fn absorb_command(
        &mut self,
        keys: &[Bytes],
        effect: Effect,
        reach: Option<Reach>,
    ) -> bool {
        let names: usize = keys.iter().map(|key| FRAMING + key.len()).sum();
        if !self.has_room(keys.len(), names + FRAMING + effect.size()) {
            return false;
        }
        self.add(keys, effect);
        keys.iter().for_each(|key| self.extend_reach(key, reach));
        true
    }

    fn has_room(&self, keys: usize, bytes: usize) -> bool {
        self.keys.len() + keys <= MAX_MERGED && self.payload + bytes <= self.most_payload
    }

    /// Has it lock the keys that it only reads, so that they hold still, and it can go to their home.
    pub(crate) fn lock_reads(&mut self) {
        self.keys.iter_mut().for_each(|key| key.is_locked = true);
    }

    /// Has it lock the keys of the scripts that have turned out to write.
    pub(crate) fn lock_likely_writes(&mut self) {
        let writers = self.scripts().filter(|eval| eval.is_likely_to_write());
        let places = Vec::from_iter(writers.flat_map(Eval::keys).map(|name| self.places[name]));
        places.into_iter().for_each(|place| self.keys[place].is_locked = true);
    }

    /// Whether its first run locks any key.
    pub(crate) fn locks(&self) -> bool {
        self.keys.iter().any(|key| key.is_locked)
    }

    /// Whether it locks any key that it only reads.
    pub(crate) fn locks_reads(&self) -> bool {
        self.keys.iter().any(|key| key.is_locked && !key.may_write)
    }

    /// Takes its own reply from those of a transaction that has absorbed it.
    pub(crate) fn reply_from(&self, replies: impl Iterator<Item = Reply>) -> Reply {
        let gather = if self.is_bare { Gather::Only } else { Gather::List };
        gather.combine(replies.take(self.commands.len()).collect())
    }

    /// Whether it has the commands of several requests.
    pub(crate) fn is_combined(&self) -> bool {
        self.is_merged || !self.carried.is_empty()
    }

    /// Whether it is a wave of commands that each have one key. A home is not told whether a wave has an `EXEC`.
    pub(crate) fn has_separate_keys(&self) -> bool {
        let has_one = |command: &Command| match command {
            Command::Data(places, _) => places.len() == 1,
            Command::Script(_) => false,
            Command::Answered(_) => true,
        };
        let is_guest = matches!(self.order, Some((Judge::Guest(_), _)));
        self.is_merged && !is_guest && !self.has_exec && self.commands.iter().all(has_one)
    }

    /// How much its keys may hold.
    pub(crate) fn max_held(&self) -> usize {
        match self.keys.iter().filter(|key| key.may_write).count() {
            // The client counts all keys together, so those that are only read are taken to be as large.
            written @ 1.. if self.is_merged && !self.has_one_timeout => {
                MAX_HELD.min(MAX_REWRITTEN * self.keys.len() / written)
            }
            _ if self.is_bare && self.scripts().next().is_none() => MAX_HELD_BY_ONE,
            _ => MAX_HELD,
        }
    }

    pub(crate) fn has_watch(&self) -> bool {
        self.keys.iter().any(|key| key.watched.is_some())
    }

    pub(crate) fn scripts(&self) -> impl Iterator<Item = &Eval> {
        self.commands.iter().filter_map(|command| match command {
            Command::Script(eval) => Some(&**eval),
            _ => None,
        })
    }

    /// Roughly its length on the way to a home, where each key's name is sent once.
    pub(crate) fn payload(&self) -> usize {
        self.payload
    }

    /// Its bytes, with its tables.
    pub(crate) fn memory(&self) -> usize {
        self.bytes
            + self.keys.capacity() * size_of::<Key>()
            + self.commands.capacity() * size_of::<Command>()
    }

    /// How many commands were queued, if it is an `EXEC`.
    pub(crate) fn queued(&self) -> Option<usize> {
        (!self.is_bare && !self.is_merged).then_some(self.commands.len())
    }

    /// Whether an update of its one key can serve it. Only a transaction has an id to resolve, and follows the
    /// running ones whose writes it would end.
    pub(crate) fn may_update(&self) -> bool {
        matches!(self.keys[..], [Key { reach: None, .. }])
            && self.queued().is_none()
            && !self.has_exec
            && !self.must_resolve
            && self.carried.is_empty()
    }

    /// If it is one pop that may well find nothing: its sources, and its reply if those are all absent.
    pub(crate) fn pop_of_nothing(&self) -> Option<(Vec<Declared>, Reply)> {
        let [Command::Data(places, effect)] = &self.commands[..] else { return None };
        let is_alone = self.is_bare && !self.is_combined() && !self.has_looked;
        let (sources, reply) = is_alone.then(|| effect.pop_of_nothing(places.len())).flatten()?;
        // Keys have their places in the order of their first mention.
        let keys = self.keys[..=*places[..sources].iter().max()?].iter();
        let read =
            |key: &Key| Declared { name: key.name.to_vec(), may_write: false, required: None };
        Some((keys.map(read).collect(), reply))
    }

    pub(crate) fn judge(&self) -> &Judge {
        &self.order.as_ref().expect("it has started").0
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

    /// A key's place among its [keys](Self::keys).
    pub(crate) fn place_of(&self, key: &Bytes) -> Option<usize> {
        self.places.get(key).copied()
    }

    pub(crate) fn may_write(&self) -> bool {
        self.keys.iter().any(|key| key.may_write) || self.scripts().any(Eval::may_write)
    }

    pub(crate) fn reads(&self) -> Reads {
        let reads = self.commands.iter().map(|command| match command {
            Command::Data(_, effect) => effect.reads().into(),
            Command::Script(eval) => eval.script().reads(),
            Command::Answered(_) => Reads::Nothing,
        });
        reads.max().unwrap_or(Reads::Nothing)
    }

    /// Has it first settle each key that it may write, and that is `unsettled`. A key that it is sure to
    /// write needs none, since that write ends the earlier one too.
    pub(crate) fn settle_first(&mut self, unsettled: Arc<Unsettled>) {
        self.keys
            .iter_mut()
            .for_each(|it| it.must_settle = it.may_write && unsettled.has(&it.name));
        self.unsettled = Some(unsettled);
        if self.has_watch() {
            return;
        }
        for command in &self.commands {
            if let Command::Data(places, effect) = command
                && effect.is_blind()
            {
                places.iter().for_each(|&place| self.keys[place].must_settle = false);
            }
        }
    }

    pub(crate) fn unsettled(&self) -> Vec<Bytes> {
        self.keys.iter().filter(|key| key.must_settle).map(|key| key.name.clone()).collect()
    }

    /// Tells its connection that a key is settled, whatever becomes of the transaction.
    pub(crate) fn note_settled(&self, key: &Bytes) {
        self.unsettled.iter().for_each(|it| it.remove(key));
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

    pub(crate) fn add_script(&mut self, eval: Arc<Eval>) {
        for name in eval.keys() {
            let place = self.place(name, eval.is_likely_to_write());
            self.keys[place].may_write |= eval.may_write();
        }
        // It keeps the script in memory after the cache has dropped that.
        let is_new = self.scripts.insert(Arc::as_ptr(eval.script()).addr());
        let bytes = eval.size() + if is_new { eval.script().size() } else { 0 };
        self.push(Command::Script(eval), bytes);
    }

    fn note_replaced(&mut self, keys: &[Bytes], effect: &Effect) {
        for (position, key) in keys.iter().enumerate() {
            self.extend_reach(key, effect.replaces(position).then_some(Reach::GivenUp));
        }
    }

    fn extend_reach(&mut self, key: &Bytes, reach: Option<Reach>) {
        let own = &mut self.keys[self.places[key]].reach;
        *own = reach.max(*own);
    }

    /// Which earlier writes it ends by writing the key at this place. A script or a deadline decides whether it `is_replaced`.
    pub(crate) fn reach(&self, place: usize, is_replaced: bool) -> Option<Reach> {
        self.keys.get(place).and_then(|key| key.reach).max(is_replaced.then_some(Reach::GivenUp))
    }

    /// Its keys, with whether it may write each, and which earlier writes that ends.
    pub(crate) fn parts(&self) -> impl Iterator<Item = (&Bytes, bool, Option<Reach>)> {
        self.keys.iter().map(|it| (&it.name, it.may_write, it.reach))
    }

    pub(crate) fn add_reply(&mut self, reply: Reply) {
        let bytes = reply.size();
        self.push(Command::Answered(reply), bytes);
    }

    /// Whether a command other than a script needs the time.
    pub(crate) fn needs_time(&self) -> bool {
        self.commands.iter().any(|it| matches!(it, Command::Data(_, effect) if effect.needs_time()))
            || self.carried.iter().any(|(_, action, _)| action.needs_time())
    }

    pub(crate) fn lacks_time(&self) -> bool {
        self.reading.is_none() && self.needs_time()
    }

    pub(crate) fn set_time(&mut self, reading: Reading) {
        self.reading = Some(reading);
    }

    /// Its keys, or `None` if a `WATCH` of one has failed.
    pub(crate) fn declare(&self) -> Option<Vec<Declared>> {
        let declare = |Key { name, is_locked, may_write, watched, .. }: &Key| {
            let required = match watched {
                Some(version) => Some(*version.get()?),
                None => None,
            };
            Some(Declared { name: name.to_vec(), may_write: *is_locked && *may_write, required })
        };
        self.keys.iter().map(declare).collect()
    }

    /// Applies the commands to `contents` and `annotations`, which are in the order of its keys, and marks the keys that
    /// are `written`. It halts unless the size of the reply `fits`, and it is quick and need not wait for the time.
    pub(crate) fn run(
        &self,
        contents: &mut [Option<Value>],
        annotations: &mut [Vec<u8>],
        (written, pages): (&mut [bool], &Pages),
        mut fits: impl FnMut(usize) -> bool,
    ) -> Result<Reply, Halt> {
        let writable = self.keys.iter().zip(&*annotations).filter(|(key, _)| key.may_write);
        if !self.is_admitted(writable.map(|(_, annotation)| annotation)) {
            return Err(Halt::Superseded);
        }
        let times = self.reading.map(|it| no_earlier(it.now(), self.last_expiry));
        let mut cells = Vec::from_iter(
            contents.iter().map(|value| Cell::new(value.clone(), times).with_pages(pages)),
        );
        let mut prelude = self.run_carried(&mut cells);
        let carried: usize = prelude.replies.iter().map(Reply::size).sum();
        let fits = |bytes| fits(carried + bytes);
        let effort = Effort::default();
        let limits = (fits, &(|bytes| effort.allows(bytes)) as Allows);
        let mut outcome =
            self.evaluate(&mut cells, limits, |_, _| unreachable!("it has no script"));
        if cells.iter().any(|cell| cell.doubted_deadline.is_some())
            || times.is_some_and(|times| outlived(contents, &cells, times.later).is_some())
        {
            outcome = Err(Halt::Slow);
        }
        if let Ok(Ok(reply)) = &mut outcome {
            *reply = prelude.reply(std::mem::replace(reply, Reply::Null));
            written.iter_mut().zip(&cells).for_each(|(it, cell)| *it = cell.is_written);
            for (place, Mark { is_written, reach }) in prelude.marks {
                reach.into_iter().for_each(|reach| self.raise(&mut annotations[place], reach));
                written[place] |= is_written;
            }
            let is_blind = self.blind_keys();
            for (place, cell) in
                cells.iter().enumerate().filter(|(_, it)| it.is_written || it.was_deleted)
            {
                if let Some(reach) = self.reach(place, cell.was_deleted) {
                    self.leave_cutoff(&mut annotations[place], (reach, is_blind[place]));
                }
            }
            contents.iter_mut().zip(cells).for_each(|(it, cell)| *it = cell.into_value());
        }
        Ok(outcome?.unwrap_or_else(|cause| Failure::own_fault(&cause).into_reply()))
    }

    /// Runs the commands on `cells`, and gives the reply, or why none of it may be applied. It halts
    /// unless the size of the reply `fits`, its thread `allows` each command, and each `script` gives one.
    pub(crate) fn evaluate(
        &self,
        cells: &mut Vec<Cell>,
        (mut fits, allows): (impl FnMut(usize) -> bool, Allows),
        mut script: impl FnMut(&Eval, &mut Vec<Cell>) -> Option<Reply>,
    ) -> Result<Result<Reply, String>, Halt> {
        // Each reply may keep a copy of a value alive, so the first that does not fit ends the run.
        let (mut replies, mut bytes, mut growth) = (Vec::new(), 0, 0);
        // What one request removes must make no room for another. If none of it counts, each is within its own limit.
        let most_growth = if self.is_combined() { MAX_TRANSACTION_BYTES } else { MAX_GROWTH };
        for command in &self.commands {
            let reply = match command {
                Command::Data(places, effect) => {
                    let before = effect.written_size(cells, places);
                    if !allows(effect.cost(cells, places)) {
                        return Err(Halt::Slow);
                    }
                    let reply = effect.run(cells, places);
                    growth += effect.written_size(cells, places).saturating_sub(before);
                    reply
                }
                Command::Script(eval) => {
                    let before = self.size_of_keys(eval, cells);
                    let reply = script(eval, cells).ok_or(Halt::NoRoom)?;
                    growth += self.size_of_keys(eval, cells).saturating_sub(before);
                    reply
                }
                Command::Answered(reply) => reply.clone(),
            };
            bytes += size_of::<Reply>() + reply.size();
            if growth > most_growth {
                return Ok(Err(Reason::TransactionTooLarge.to_string()));
            }
            replies.push(fits(bytes).then_some(reply).ok_or(Halt::NoRoom)?);
        }
        if cells.iter().any(|cell| cell.has_met_damage) {
            return Ok(Err(DAMAGED.into()));
        }
        // Redis has no such limit, so a program that is right there expects no command to fail for it.
        Ok(match cells.iter().any(|cell| cell.has_overflowed) {
            true => Err(format!(
                "the transaction would make a value longer than {MAX_VALUE} bytes, or pass another \
                     limit of one command"
            )),
            false => Ok(self.reply_from(replies.into_iter())),
        })
    }

    /// The size of the keys that a script declares, if it shares the transaction and so can use no others.
    fn size_of_keys(&self, eval: &Eval, cells: &[Cell]) -> usize {
        let keys = eval.keys().iter().filter(|_| self.is_combined());
        keys.map(|key| cells[self.places[key]].size()).sum()
    }

    /// Whether it may write the keys that have these annotations.
    pub(crate) fn is_admitted<'a>(
        &self,
        mut annotations: impl Iterator<Item = &'a Vec<u8>>,
    ) -> bool {
        let (judge, received) = self.order.as_ref().expect("it has started");
        annotations.all(|annotation| judge.admits(*received, &Cutoffs::decode(annotation)))
    }

    /// Ends the earlier writes of the key that has this annotation, and that it may have read.
    pub(crate) fn raise(&self, annotation: &mut Vec<u8>, reach: Reach) {
        self.leave_cutoff(annotation, (reach, false));
    }

    fn leave_cutoff(&self, annotation: &mut Vec<u8>, cutoff: (Reach, bool)) {
        let (judge, received) = self.order.as_ref().expect("it has started");
        let mut cutoffs = Cutoffs::decode(annotation);
        judge.raise(*received, cutoff, &mut cutoffs);
        *annotation = cutoffs.encode();
    }

    /// For each key, whether neither a watch nor a command depends on what it held. It must have no script.
    fn blind_keys(&self) -> Vec<bool> {
        let mut is_blind = Vec::from_iter(self.keys.iter().map(|key| key.watched.is_none()));
        for command in &self.commands {
            if let Command::Data(places, effect) = command
                && !effect.is_blind()
            {
                places.iter().for_each(|&place| is_blind[place] = false);
            }
        }
        is_blind
    }

    fn place(&mut self, name: &Bytes, may_write: bool) -> usize {
        self.bytes += OVERHEAD + name.len();
        let place = *self.places.entry(name.clone()).or_insert_with(|| {
            self.payload += FRAMING + name.len();
            self.keys.push(Key {
                name: name.clone(),
                may_write,
                is_locked: may_write,
                reach: None,
                must_settle: false,
                watched: None,
            });
            self.keys.len() - 1
        });
        self.keys[place].may_write |= may_write;
        self.keys[place].is_locked |= may_write;
        place
    }

    fn push(&mut self, command: Command, bytes: usize) {
        self.bytes += OVERHEAD + bytes;
        self.payload += FRAMING + bytes;
        self.commands.push(command);
    }
}

#[test]
fn only_the_keys_of_separate_commands_may_expire_apart() {
    let are_separate = |line: &'static str, is_bare| {
        let words = Vec::from_iter(line.split(' ').map(Bytes::from));
        let command = quorate_commands::parse(&words, 0).unwrap();
        let own =
            Transaction { is_bare, ..Transaction::bare(&command.keys, command.effect).unwrap() };
        let mut wave = Transaction::for_merging(false, usize::MAX);
        assert!(!own.has_separate_keys() && wave.absorb(&own));
        let are_separate = wave.has_separate_keys();
        let questions = tokio::sync::mpsc::unbounded_channel().0;
        let guest = crate::guest::Guest::new(0, crate::order::Write::SAMPLE, questions);
        wave.order = Some((Judge::Guest(guest), Received::default()));
        assert!(!wave.has_separate_keys(), "a home can't tell whether it has an EXEC");
        are_separate
    };
    assert!(are_separate("set a 1 px 9", true));
    assert!(!are_separate("set a 1 px 9", false), "it is in an EXEC");
    assert!(!are_separate("copy a b", true));
}
