//! A command's entry in the table, and a command that has been parsed.

use std::borrow::Cow;
use std::io;
use std::ops::{Deref, Index, IndexMut};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use quorate_engine::error::Reason;
use quorate_protocol::record::MAX_NAME;

use crate::{Action, Cell, Reply, find, lcs, members, quote};

/// What the table says of a command.
pub struct Spec {
    /// In lower case.
    pub name: &'static str,
    /// Redis's convention: the number of words with the name, or if negative the least number.
    pub arity: i64,
    /// Which of its arguments are keys.
    pub keys: Keys,
    pub(crate) flags: u16,
    pub(crate) handler: Handler,
}

/// It may change its first key.
pub(crate) const STORE: u16 = 1;
/// It may change its other keys.
pub(crate) const COPY: u16 = 2;
pub(crate) const WRITE: u16 = STORE | COPY;
/// With one key, its reply may be as large as a value.
pub(crate) const VALUE: u16 = 4;
/// It has several keys, and needs the time.
pub(crate) const TIME: u16 = 8;
/// With one key, it takes that for a list.
pub(crate) const LIST: u16 = 16;
/// It goes through every member of its sources.
pub(crate) const COMBINE: u16 = 32;
/// It looks for the members of its smallest source in each of them.
pub(crate) const INTERSECT: u16 = 64;
/// It looks for an element of a list.
pub(crate) const SEARCH: u16 = 128;
/// It looks for the members of its first source in each of them, or else goes through them all.
pub(crate) const SUBTRACT: u16 = 256;

/// How many times longer it takes to search for each member of a set than to go through its bytes.
const SEARCH_COST: usize = 7;

/// Which of a command's arguments are keys.
#[derive(Clone, Copy, Debug)]
pub enum Keys {
    /// The first.
    One,
    /// The first two.
    Two,
    /// All of them.
    All,
    /// All but the last.
    AllButLast,
    /// Every other one, from the first.
    Pairs,
    /// An argument says how many there are.
    Movable(FindKeys),
}

/// Is given a command's name and arguments.
type FindKeys = fn(&str, &[Bytes]) -> Result<Vec<Bytes>, Reply>;

pub(crate) type Outcome = Result<Reply, Reply>;

pub(crate) enum Handler {
    /// Makes an action of the arguments after the key.
    Action(fn(&[Bytes]) -> Result<Action, Reply>),
    /// Does the same to each key.
    Each(fn() -> Action, Gather),
    /// A function of its one key, given all its arguments.
    One(fn(&mut Cell, &Invocation) -> Outcome),
    /// A function of all its keys, given all its arguments.
    Joint(fn(&mut Cells, &Invocation) -> Outcome),
}

/// A command that has been parsed.
#[derive(Clone, Debug)]
pub struct Command<'a> {
    /// The keys in the order of the arguments, so one may come twice.
    pub keys: Cow<'a, [Bytes]>,
    /// What it does to them.
    pub effect: Effect,
}

/// What a command does to its keys.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Effect {
    /// The same to each key, whatever the others hold.
    Each(Action, Gather),
    /// Something to all of them together.
    Joint(Arc<Invocation>),
}

/// How the replies for a command's keys make its own.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum Gather {
    /// There is one key.
    Only,
    /// An array.
    List,
    /// How many of them are 1.
    Count,
    /// A count of writes, so that failing on one key does not mean that nothing was applied.
    Deleted,
}

/// A command's function and its arguments. As in Redis, the function checks those as it goes.
#[derive(Clone)]
pub struct Invocation {
    pub(crate) spec: &'static Spec,
    arguments: Box<[Bytes]>,
    /// Decides its random choices, so that it does the same whenever it is run.
    pub(crate) seed: u64,
}

/// A command's keys' cells, in the order of its keys.
pub(crate) struct Cells<'a> {
    all: &'a mut [Cell],
    places: &'a [usize],
}

/// Parses a command's name and arguments. `seed` decides its random choices.
pub fn parse(words: &[Bytes], seed: u64) -> Result<Command<'_>, Reply> {
    let (name, arguments) = words.split_first().ok_or_else(Reply::syntax_error)?;
    let unknown = || Reply::error(format_args!("unknown command {}", quote(name)));
    find(name).ok_or_else(unknown)?.parse(arguments, seed)
}

/// Every key is checked first, so that a bad one stops the whole command.
pub fn check_keys<'a>(keys: impl IntoIterator<Item = &'a Bytes>) -> Result<(), Reply> {
    match keys.into_iter().map(Bytes::len).find(|length| *length > MAX_NAME) {
        None => Ok(()),
        Some(length) => Err(Reply::error(Reason::NameTooLong(length))),
    }
}

impl Spec {
    /// Whether it never changes a key.
    pub fn is_read(&self) -> bool {
        self.flags & WRITE == 0
    }

    /// Whether its reply may be as large as a value.
    pub fn returns_value(&self) -> bool {
        self.flags & VALUE != 0
    }

    /// Whether it takes this many arguments.
    pub fn accepts(&self, arguments: usize) -> bool {
        let words = 1 + arguments as i64;
        words == self.arity || (self.arity < 0 && words >= -self.arity)
    }

    /// The keys among its arguments.
    pub fn keys_of<'a>(&self, arguments: &'a [Bytes]) -> Result<Cow<'a, [Bytes]>, Reply> {
        let is_unpaired = matches!(self.keys, Keys::Pairs) && !arguments.len().is_multiple_of(2);
        if !self.accepts(arguments.len()) || is_unpaired {
            return Err(Reply::wrong_arity(self.name));
        }
        Ok(match self.keys {
            Keys::One => arguments[..1].into(),
            Keys::Two => arguments[..2].into(),
            Keys::All => arguments.into(),
            Keys::AllButLast => arguments[..arguments.len() - 1].into(),
            Keys::Movable(find) => find(self.name, arguments)?.into(),
            Keys::Pairs => arguments.iter().step_by(2).cloned().collect(),
        })
    }

    /// Parses the arguments after its name. `seed` decides the command's random choices.
    pub fn parse<'a>(
        &'static self,
        arguments: &'a [Bytes],
        seed: u64,
    ) -> Result<Command<'a>, Reply> {
        let keys = self.keys_of(arguments)?;
        check_keys(keys.iter())?;
        let invocation = || Arc::new(Invocation { spec: self, arguments: arguments.into(), seed });
        let effect = match &self.handler {
            Handler::Action(parse) => Effect::Each(parse(&arguments[1..])?, Gather::Only),
            Handler::Each(action, gather) => Effect::Each(action(), *gather),
            Handler::One(_) => Effect::Each(Action::Invoke(invocation()), Gather::Only),
            // An update of its one key costs less than a transaction.
            Handler::Joint(_) if matches!((self.keys, keys.len()), (Keys::AllButLast, 1)) => {
                Effect::Each(Action::Invoke(invocation()), Gather::Only)
            }
            Handler::Joint(_) => Effect::Joint(invocation()),
        };
        Ok(Command { keys, effect })
    }
}

impl Effect {
    /// Whether it may change the key at this position among the command's keys.
    pub fn writes(&self, position: usize) -> bool {
        match self {
            Self::Each(action, _) => !action.is_read(),
            Self::Joint(invocation) => invocation.writes(position),
        }
    }

    /// Whether it shows or copies what a key holds.
    pub fn reads(&self) -> bool {
        match self {
            Self::Each(action, _) => action.is_read() || action.returns_value(),
            Self::Joint(_) => !self.is_blind(),
        }
    }

    /// Whether its cells must have the time.
    pub fn needs_time(&self) -> bool {
        match self {
            Self::Each(action, _) => action.needs_time(),
            Self::Joint(invocation) => invocation.spec.flags & TIME != 0,
        }
    }

    /// The bytes of its arguments.
    pub fn size(&self) -> usize {
        match self {
            Self::Each(action, _) => action.size(),
            Self::Joint(invocation) => invocation.size(),
        }
    }

    /// How many bytes of its keys [running](Self::run) it may have to go through.
    pub fn cost(&self, cells: &[Cell], places: &[usize]) -> usize {
        let cells = places.iter().map(|&place| &cells[place]);
        match self {
            Self::Each(action, _) => cells.map(|cell| action.cost(cell)).sum(),
            Self::Joint(invocation) => invocation.cost(cells),
        }
    }

    /// Whether it writes all of its keys, whatever they hold.
    pub fn is_blind(&self) -> bool {
        match self {
            Self::Each(action, _) => action.is_blind(),
            Self::Joint(invocation) => invocation.spec.name == "mset",
        }
    }

    /// The memory of the keys that it may change.
    pub fn written_size(&self, cells: &[Cell], places: &[usize]) -> usize {
        let written = places.iter().enumerate().filter(|(position, _)| self.writes(*position));
        written.map(|(_, &place)| cells[place].size()).sum()
    }

    /// Runs it. `places` says where each of the command's keys is in `cells`, and equal keys have one
    /// place. A reply that is an error has changed nothing.
    pub fn run(&self, cells: &mut [Cell], places: &[usize]) -> Reply {
        match self {
            Self::Each(action, Gather::Only) => action.apply(&mut cells[places[0]]),
            Self::Each(action, gather) => gather
                .combine(places.iter().map(|&place| action.apply(&mut cells[place])).collect()),
            Self::Joint(invocation) => invocation.run(cells, places),
        }
    }
}

impl Gather {
    /// The command's reply, given those for its keys.
    pub fn combine(self, mut replies: Vec<Reply>) -> Reply {
        match self {
            Self::Only => replies.swap_remove(0),
            Self::List => Reply::Array(replies),
            Self::Count | Self::Deleted => {
                Reply::count(replies.iter().filter(|it| **it == Reply::Integer(1)).count())
            }
        }
    }
}

impl Invocation {
    /// Whether it is the same command, apart from its random choices.
    pub fn repeats(&self, other: &Self) -> bool {
        (self.spec.name, &self.arguments) == (other.spec.name, &other.arguments)
    }

    fn writes(&self, position: usize) -> bool {
        self.spec.flags & if position == 0 { STORE } else { COPY } != 0
    }

    pub(crate) fn size(&self) -> usize {
        self.arguments.iter().map(|word| size_of::<Bytes>() + word.len()).sum()
    }

    /// How many bytes it may have to go through or to make, given its keys' cells.
    pub(crate) fn cost<'a>(&self, cells: impl ExactSizeIterator<Item = &'a Cell> + Clone) -> usize {
        let (flags, sizes) = (self.spec.flags, cells.clone().map(Cell::size));
        let sources = sizes.clone().skip((flags & STORE != 0).into());
        let more = match self.spec.name {
            _ if flags & COMBINE != 0 => SEARCH_COST * sources.sum::<usize>(),
            _ if flags & INTERSECT != 0 => SEARCH_COST * sources.len() * sources.min().unwrap_or(0),
            _ if flags & SUBTRACT != 0 => {
                let searched = sources.len() * sources.clone().next().unwrap_or(0);
                SEARCH_COST * searched.min(sources.sum())
            }
            "lpos" | "lrem" | "linsert" | "lrange" | "lpop" | "rpop" | "lmpop" | "blmpop" => {
                cells.map(Cell::paged_size).sum()
            }
            "lcs" => sizes.clone().product::<usize>().min(lcs::MAX_PRODUCT),
            "hrandfield" | "srandmember" | "zrandmember" => members::cost_of_repeats(self),
            _ => 0,
        };
        sizes.sum::<usize>() + more
    }

    pub(crate) fn run(&self, all: &mut [Cell], places: &[usize]) -> Reply {
        let outcome = match self.spec.handler {
            Handler::One(function) => function(&mut all[places[0]], self),
            Handler::Joint(function) => function(&mut Cells { all, places }, self),
            Handler::Action(_) | Handler::Each(..) => unreachable!("these parse into actions"),
        };
        all[places[0]].has_overflowed |= outcome.as_ref().is_err_and(Reply::is_past_limit);
        all[places[0]].has_met_damage |= outcome.as_ref().is_err_and(|it| *it == Reply::damaged());
        outcome.unwrap_or_else(|error| error)
    }
}

impl Deref for Invocation {
    type Target = [Bytes];

    fn deref(&self) -> &[Bytes] {
        &self.arguments
    }
}

impl BorshSerialize for Invocation {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.spec.name, &self.arguments, self.seed).serialize(writer)
    }
}

impl BorshDeserialize for Invocation {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (name, arguments, seed) = <(Vec<u8>, Box<[Bytes]>, u64)>::deserialize_reader(reader)?;
        let spec = find(&name).filter(|spec| spec.accepts(arguments.len()));
        Ok(Self { spec: spec.ok_or(io::ErrorKind::InvalidData)?, arguments, seed })
    }
}

impl PartialEq for Invocation {
    fn eq(&self, other: &Self) -> bool {
        self.repeats(other) && self.seed == other.seed
    }
}

/// The arguments are left out, since they are private.
impl std::fmt::Debug for Invocation {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.spec.name)
    }
}

impl Cells<'_> {
    pub(crate) fn len(&self) -> usize {
        self.places.len()
    }

    /// Whether the keys at two positions are the same.
    pub(crate) fn are_one(&self, first: usize, second: usize) -> bool {
        self.places[first] == self.places[second]
    }
}

impl Index<usize> for Cells<'_> {
    type Output = Cell;

    fn index(&self, position: usize) -> &Cell {
        &self.all[self.places[position]]
    }
}

impl IndexMut<usize> for Cells<'_> {
    fn index_mut(&mut self, position: usize) -> &mut Cell {
        &mut self.all[self.places[position]]
    }
}

#[test]
fn only_the_sets_that_a_command_walks_cost_more_than_their_size() {
    let effect = |line: &str| {
        let words = Vec::from_iter(line.split(' ').map(|word| Bytes::from(word.to_owned())));
        parse(&words, 0).unwrap().effect
    };
    let mut cells = vec![Cell::new(None, None); 3];
    let members = String::from_iter((0..4000).map(|member| format!(" {member}")));
    effect("SADD small 1").run(&mut cells, &[1]);
    effect(&format!("SADD large{members}")).run(&mut cells, &[2]);
    for (line, places, is_costly) in [
        ("SINTER small large", &[1, 2][..], false),
        ("ZINTERSTORE out 2 small large", &[0, 1, 2], false),
        ("SMOVE large small 2", &[2, 1], false),
        ("RENAME large out", &[2, 0], false),
        ("SINTERSTORE out large large", &[0, 2, 2], true),
        ("SUNION small large", &[1, 2], true),
        ("ZDIFF 2 small large", &[1, 2], false),
        ("SDIFFSTORE out small large", &[0, 1, 2], false),
        ("SDIFF large small", &[2, 1], true),
    ] {
        assert_eq!(effect(line).cost(&cells, places) > 4 * cells[2].size(), is_costly, "{line}");
    }
}
