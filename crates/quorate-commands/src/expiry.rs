//! The deadlines that commands give keys, and the syntax of those commands.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use quorate_engine::client::Times;
use quorate_protocol::time::{MILLISECOND, Micros};

use crate::words::number;
use crate::{Action, Answer, Cell, Reply, is};

/// In milliseconds since the Unix epoch. A record's deadline can be only a little later.
const YEAR_500_000: i64 = (500_000 - 1970) * 31_556_952_000;
/// A lifetime is parsed without a clock, and checked as if it began at this time.
const YEAR_2100: i64 = (2100 - 1970) * 31_556_952_000;

/// What a write does to its key's deadline. Times are in milliseconds. A lifetime counts from the
/// moment at which the write is applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Expiry {
    /// A lifetime.
    After(i64),
    /// A time since the Unix epoch.
    At(i64),
    /// It removes the deadline.
    Never,
    /// It leaves the deadline.
    Keep,
}

/// How a command gives a time.
#[derive(Clone, Copy)]
pub(crate) enum Unit {
    Seconds,
    Millis,
    UnixSeconds,
    UnixMillis,
}

/// The options of `EXPIRE`. Each that is set must hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Guard {
    has_none: bool,
    has_one: bool,
    is_later: bool,
    is_sooner: bool,
}

impl Expiry {
    pub(crate) fn needs_time(self) -> bool {
        matches!(self, Self::After(_) | Self::At(_))
    }

    /// Changes the deadline of a key that is present.
    pub(crate) fn apply(self, cell: &mut Cell) {
        match self.after(cell.deadline(), cell.times) {
            (_, true) => cell.delete(),
            (deadline, false) => {
                let doubted = deadline.filter(|it| cell.times.is_some_and(|now| *it <= now.later));
                if self.needs_time() {
                    cell.doubted_deadline = cell.doubted_deadline.max(doubted);
                }
                cell.set_deadline(deadline);
            }
        }
    }

    /// The deadline that follows `old`, and whether it has passed, so that the write deletes the key.
    pub(crate) fn after(self, old: Option<Micros>, times: Option<Times>) -> (Option<Micros>, bool) {
        let micros = |millis: i64| (millis.max(0) as Micros).saturating_mul(MILLISECOND);
        let times = || times.expect("the time is read before an action that needs it");
        match self {
            Self::After(millis) => {
                let now = times().later.div_ceil(MILLISECOND) as i64;
                (Some(micros(now.saturating_add(millis))), millis <= 0)
            }
            Self::At(millis) => (Some(micros(millis)), times().has_passed(micros(millis))),
            Self::Never => (None, false),
            Self::Keep => (old, false),
        }
    }
}

/// The reply to a deadline that Redis would take, and that a record can't hold.
pub fn too_distant() -> Reply {
    Reply::error("invalid expire time: a deadline must be before the year 500,000")
}

impl Guard {
    pub(crate) fn allows(self, old: Option<Micros>, new: Option<Micros>) -> bool {
        let [was, will_be] = [old, new].map(|deadline| deadline.map_or(u128::MAX, u128::from));
        (!self.has_none || old.is_none())
            && (!self.has_one || old.is_some())
            && (!self.is_later || will_be > was)
            && (!self.is_sooner || will_be < was)
    }
}

impl Unit {
    /// The unit that an option of `SET` or `GETEX` names.
    pub(crate) fn of(option: &[u8]) -> Option<Self> {
        let all = [
            ("ex", Self::Seconds),
            ("px", Self::Millis),
            ("exat", Self::UnixSeconds),
            ("pxat", Self::UnixMillis),
        ];
        all.into_iter().find(|(name, _)| is(option, name)).map(|(_, unit)| unit)
    }

    /// Parses a time that is at least `least`.
    fn parse(self, word: &[u8], least: i64, command: &str) -> Result<Expiry, Reply> {
        let number = number(word)?;
        let scale = if matches!(self, Self::Seconds | Self::UnixSeconds) { 1000 } else { 1 };
        let millis = number.checked_mul(scale).filter(|_| number >= least);
        let (origin, expiry): (_, fn(i64) -> Expiry) = match self {
            Self::Seconds | Self::Millis => (YEAR_2100, Expiry::After),
            Self::UnixSeconds | Self::UnixMillis => (0, Expiry::At),
        };
        match millis.and_then(|millis| Some((millis, millis.checked_add(origin)?))) {
            Some((millis, ..YEAR_500_000)) => Ok(expiry(millis)),
            Some(_) => Err(too_distant()),
            None => Err(Reply::error(format_args!("invalid expire time in '{command}' command"))),
        }
    }

    pub(crate) fn positive(self, word: &[u8], command: &str) -> Result<Expiry, Reply> {
        self.parse(word, 1, command)
    }
}

pub(crate) const PERSIST: Action = Action::Expire {
    expiry: Expiry::Never,
    guard: Guard { has_none: false, has_one: true, is_later: false, is_sooner: false },
    answer: Answer::Count,
};

/// `EXPIRE` and its three variants.
pub(crate) fn expire(rest: &[Bytes], unit: Unit, command: &str) -> Result<Action, Reply> {
    let mut guard = Guard::default();
    for option in &rest[1..] {
        *match () {
            () if is(option, "nx") => &mut guard.has_none,
            () if is(option, "xx") => &mut guard.has_one,
            () if is(option, "gt") => &mut guard.is_later,
            () if is(option, "lt") => &mut guard.is_sooner,
            () => {
                let option = option[..option.len().min(128)].escape_ascii();
                return Err(Reply::error(format_args!("Unsupported option {option}")));
            }
        } = true;
    }
    if guard.has_none && (guard.has_one || guard.is_later || guard.is_sooner) {
        return Err(Reply::error(
            "NX and XX, GT or LT options at the same time are not compatible",
        ));
    }
    if guard.is_later && guard.is_sooner {
        return Err(Reply::error("GT and LT options at the same time are not compatible"));
    }
    let expiry = unit.parse(&rest[0], i64::MIN, command)?;
    Ok(Action::Expire { expiry, guard, answer: Answer::Count })
}

pub(crate) fn getex(rest: &[Bytes]) -> Result<Action, Reply> {
    // An option may be repeated, and its last time counts.
    let expiry = match rest {
        [] => return Ok(Action::Get),
        _ if rest.iter().all(|option| is(option, "persist")) => Expiry::Never,
        [.., option, time]
            if rest
                .chunks(2)
                .all(|pair| pair.len() == 2 && pair[0].eq_ignore_ascii_case(option)) =>
        {
            Unit::of(option).ok_or_else(Reply::syntax_error)?.positive(time, "getex")?
        }
        _ => return Err(Reply::syntax_error()),
    };
    Ok(Action::Expire { expiry, guard: Guard::default(), answer: Answer::Previous })
}
