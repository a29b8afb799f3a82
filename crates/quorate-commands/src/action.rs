//! What a command does to one key.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use quorate_engine::envelope::Kind;
use quorate_protocol::time::MILLISECOND;

use crate::command::{LIST, SEARCH};
use crate::{Cell, Expiry, Guard, Invocation, Reply, integer};

/// One command's work on one key. The most used commands have variants of their own, which need no
/// allocation, and show a caller which writes are blind.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the variants are named for their commands")]
pub enum Action {
    Get,
    /// What `MGET` does, which gives null for a collection.
    GetIfString,
    Exists,
    Length,
    Type,
    /// Replies with the key's deadline or the time left until it, in units of this many milliseconds.
    Deadline {
        is_relative: bool,
        unit: u16,
    },
    /// Stores a string, or deletes the key, if the condition holds.
    Write {
        value: Option<Bytes>,
        condition: Condition,
        answer: Answer,
        expiry: Expiry,
    },
    Add(i64),
    Append(Bytes),
    /// Changes the deadline of a key that is present.
    Expire {
        expiry: Expiry,
        guard: Guard,
        answer: Answer,
    },
    /// Any other command on one key.
    Invoke(Arc<Invocation>),
}

/// What must hold for a write to be made.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Condition {
    /// Nothing.
    Always,
    /// The key is absent.
    Absent,
    /// The key is present.
    Present,
    /// The key holds this string.
    Equals(Bytes),
}

/// What a write replies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    /// OK, or null if the condition failed.
    Status,
    /// 1, or 0 if the condition failed.
    Count,
    /// The value that it found.
    Previous,
}

impl Action {
    /// Whether it never changes its key.
    pub fn is_read(&self) -> bool {
        match self {
            Self::Get | Self::GetIfString | Self::Length => true,
            Self::Exists | Self::Type | Self::Deadline { .. } => true,
            Self::Write { .. } | Self::Add(_) | Self::Append(_) | Self::Expire { .. } => false,
            Self::Invoke(invocation) => invocation.spec.is_read(),
        }
    }

    /// Whether its reply may be as large as the key's value.
    pub fn returns_value(&self) -> bool {
        match self {
            Self::Write { answer, .. } | Self::Expire { answer, .. } => *answer == Answer::Previous,
            Self::Invoke(invocation) => invocation.spec.returns_value(),
            _ => matches!(self, Self::Get | Self::GetIfString),
        }
    }

    /// Whether it works on a list, and so may need [`Pages`](crate::Pages) or a [spill](crate::List::spill).
    pub fn is_for_lists(&self) -> bool {
        matches!(self, Self::Invoke(invocation) if invocation.spec.flags & LIST != 0)
    }

    /// Whether it goes through a list from one end, until it has found an element.
    pub fn is_search(&self) -> bool {
        matches!(self, Self::Invoke(invocation) if invocation.spec.flags & SEARCH != 0)
    }

    /// The bytes of its arguments.
    pub fn size(&self) -> usize {
        match self {
            Self::Write { value, condition, .. } => {
                let expected = if let Condition::Equals(it) = condition { it.len() } else { 0 };
                expected + value.as_ref().map_or(0, Bytes::len)
            }
            Self::Append(value) => value.len(),
            Self::Invoke(invocation) => invocation.size(),
            _ => 0,
        }
    }

    /// How many bytes of its key it may have to go through.
    pub fn cost(&self, cell: &Cell) -> usize {
        match self {
            Self::Append(_) => cell.size(),
            Self::Invoke(invocation) => invocation.cost([cell].into_iter()),
            _ => 0,
        }
    }

    /// Whether its cell must have the time.
    pub fn needs_time(&self) -> bool {
        match self {
            Self::Write { expiry, .. } | Self::Expire { expiry, .. } => expiry.needs_time(),
            _ => matches!(self, Self::Deadline { is_relative: true, .. }),
        }
    }

    /// Whether it may make a key outlive its deadline, unless it is blind. The client then runs a transaction.
    pub fn may_renew(&self) -> bool {
        match self {
            Self::Write { value: Some(_), condition, expiry, .. } => {
                *condition != Condition::Absent && *expiry != Expiry::Keep
            }
            _ => matches!(self, Self::Expire { .. }),
        }
    }

    /// Whether it is a write whose effect and reply don't depend on the value before it.
    pub fn is_blind(&self) -> bool {
        matches!(self, Self::Write { condition: Condition::Always, answer: Answer::Status, expiry, .. } if *expiry != Expiry::Keep)
    }

    /// Runs it. A reply that is an error has changed nothing.
    pub fn apply(&self, cell: &mut Cell) -> Reply {
        self.try_apply(cell).unwrap_or_else(|error| error)
    }

    fn try_apply(&self, cell: &mut Cell) -> Result<Reply, Reply> {
        Ok(match self {
            Self::Get => Reply::optional(cell.string()?.cloned()),
            Self::GetIfString => Reply::optional(cell.string().unwrap_or(None).cloned()),
            Self::Exists => Reply::Integer(cell.is_present().into()),
            Self::Length => Reply::count(cell.string()?.map_or(0, Bytes::len)),
            Self::Type => Reply::status(cell.kind().map_or("none", Kind::name)),
            Self::Deadline { is_relative, unit } => Reply::Integer(match cell.deadline() {
                None if cell.is_present() => -1,
                None => -2,
                Some(deadline) => {
                    let now = cell.times.filter(|_| *is_relative).map(|times| times.later);
                    let origin = now.map_or(0, |now| now.next_multiple_of(MILLISECOND));
                    let millis = deadline.saturating_sub(origin) / MILLISECOND;
                    (millis as i64 + i64::from(unit / 2)) / i64::from(*unit)
                }
            }),
            Self::Write { value, condition, answer, expiry } => {
                let holds = condition.holds(cell)?;
                let reply = answer.reply(holds, cell)?;
                cell.is_written |= value.is_none() && *condition == Condition::Present;
                match value {
                    _ if !holds => {}
                    Some(value) => {
                        cell.store(value.clone());
                        expiry.apply(cell);
                    }
                    None => cell.delete(),
                }
                reply
            }
            Self::Expire { expiry, guard, answer } => {
                let (new, has_passed) = expiry.after(cell.deadline(), cell.times);
                let is_allowed = guard.allows(cell.deadline(), new);
                let holds = cell.is_present() && is_allowed;
                let reply = answer.reply(holds, cell)?;
                // A deadline that only the later time has reached may have passed too.
                let is_in_doubt = expiry.needs_time()
                    && new.zip(cell.times).is_some_and(|(new, now)| new <= now.later);
                let is_delete = (has_passed || is_in_doubt) && is_allowed;
                cell.is_written |= is_delete || *expiry == Expiry::Never;
                cell.was_deleted |= is_delete;
                if holds {
                    expiry.apply(cell);
                }
                reply
            }
            Self::Add(amount) => {
                let number = cell.string()?.map_or(Some(0), |text| integer(text));
                let sum = number.ok_or_else(Reply::not_an_integer)?.checked_add(*amount);
                let sum = sum.ok_or_else(Reply::overflow)?;
                cell.store(Bytes::copy_from_slice(itoa::Buffer::new().format(sum).as_bytes()));
                Reply::Integer(sum)
            }
            Self::Append(more) => {
                let old = cell.string()?.map_or(0, Bytes::len);
                cell.edit(old + more.len(), |bytes| bytes[old..].copy_from_slice(more))?;
                Reply::count(old + more.len())
            }
            Self::Invoke(invocation) => invocation.run(std::slice::from_mut(cell), &[0]),
        })
    }
}

impl Condition {
    pub(crate) fn holds(&self, cell: &Cell) -> Result<bool, Reply> {
        Ok(match self {
            Self::Always => true,
            Self::Absent => !cell.is_present(),
            Self::Present => cell.is_present(),
            Self::Equals(expected) => cell.string()? == Some(expected),
        })
    }
}

impl Answer {
    fn reply(self, holds: bool, before: &Cell) -> Result<Reply, Reply> {
        Ok(match self {
            Self::Status if holds => Reply::OK,
            Self::Status => Reply::Null,
            Self::Count => Reply::Integer(holds.into()),
            Self::Previous => Reply::optional(before.string()?.cloned()),
        })
    }
}

#[test]
fn a_deadline_that_either_time_has_reached_counts_as_a_delete() {
    let times = quorate_engine::client::Times { earlier: 1_000_000, later: 2_000_000 };
    for (millis, is_delete) in [(500, true), (1500, true), (2500, false)] {
        for is_present in [false, true] {
            let value = crate::Value { kind: Kind::String, deadline: None, bytes: Bytes::new() };
            let mut cell = Cell::new(is_present.then_some(value), Some(times));
            let (expiry, guard) = (Expiry::At(millis), Guard::default());
            Action::Expire { expiry, guard, answer: Answer::Status }.apply(&mut cell);
            assert_eq!(cell.is_written && cell.was_deleted, is_delete, "{millis} {is_present}");
        }
    }
}
