//! What commands do to one key's value, as pure functions.

use borsh::BorshSerialize;
use bytes::{Bytes, BytesMut};
use quorate_client::{Content, MAX_VALUE};
use quorate_protocol::client::Times;
use quorate_protocol::time::{MILLISECOND, Micros};

use crate::expiry::{Expiry, Guard};
use crate::resp::{Reply, integer};

/// What a key holds.
pub(crate) type Value = Content<Bytes>;

/// One command's work on one key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub(crate) enum Action {
    Get,
    Exists,
    Length,
    Type,
    /// Replies with the key's deadline or the time left until it, in units of this many milliseconds.
    Deadline {
        is_relative: bool,
        unit: u16,
    },
    /// Reads the value, after making sure that no earlier update can still change it.
    Settle,
    /// Stores a value, or deletes the key, if the condition holds.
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
    /// Holds the key's lane for a call.
    Join,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub(crate) enum Condition {
    Always,
    Absent,
    Present,
    Equals(Bytes),
}

/// What a write replies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub(crate) enum Answer {
    /// OK, or null if the condition failed.
    Status,
    /// 1, or 0 if the condition failed.
    Count,
    /// The value that it found.
    Previous,
}

/// The kinds of operation that the store has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Method {
    Get,
    /// An update that begins with a blind write.
    Overwrite,
    Update,
    Settle,
    /// Reads the time.
    Clock,
    Call,
}

impl Method {
    pub(crate) const ALL: [Self; 6] =
        [Self::Get, Self::Overwrite, Self::Update, Self::Settle, Self::Clock, Self::Call];

    /// Whether it changes no value, so that it can be run again if its replies don't fit.
    pub(crate) fn is_repeatable(self) -> bool {
        matches!(self, Self::Get | Self::Settle | Self::Clock)
    }

    /// Whether an `operation` that serves the steps before one that needs this can serve it too.
    pub(crate) fn can_ride_on(self, operation: Self) -> bool {
        match (self, operation) {
            // What follows a call or a settle may run much later, and reads the time then.
            (Self::Call | Self::Settle, Self::Clock) => false,
            (_, Self::Clock) => true,
            (Self::Clock | Self::Call, _) | (_, Self::Call) => false,
            (Self::Get, _) | (Self::Settle, Self::Settle) => true,
            // Reads go without the writes behind them, since those may then need no consensus.
            (Self::Settle, _) | (_, Self::Get | Self::Settle) => false,
            // A blind write must be saved even if it changes nothing, or the old value is unreadable.
            (Self::Overwrite, Self::Update) => false,
            (Self::Overwrite | Self::Update, _) => true,
        }
    }
}

/// A key's value as a run of actions goes by.
pub(crate) struct Cell {
    pub(crate) value: Option<Value>,
    /// Whether a write has succeeded, even one that left the value as it was.
    pub(crate) is_written: bool,
    /// Whether a write has failed because the value would have been too long.
    pub(crate) has_overflowed: bool,
    /// The instant at which the actions take effect, if one of them needs it.
    times: Option<Times>,
}

impl Action {
    pub(crate) fn is_read(&self) -> bool {
        matches!(self, Self::Get | Self::Exists | Self::Length | Self::Type | Self::Deadline { .. })
    }

    /// Whether its reply is the key's value.
    pub(crate) fn returns_value(&self) -> bool {
        match self {
            Self::Write { answer, .. } | Self::Expire { answer, .. } => *answer == Answer::Previous,
            _ => matches!(self, Self::Get | Self::Settle),
        }
    }

    /// The length of the value that it stores.
    pub(crate) fn size(&self) -> usize {
        if let Self::Write { value: Some(value), .. } | Self::Append(value) = self {
            value.len()
        } else {
            0
        }
    }

    pub(crate) fn needs_time(&self) -> bool {
        match self {
            Self::Write { expiry, .. } | Self::Expire { expiry, .. } => expiry.needs_time(),
            _ => matches!(self, Self::Deadline { is_relative: true, .. }),
        }
    }

    /// Whether it may make a key outlive its deadline, unless it is blind. The client then runs a transaction.
    pub(crate) fn may_renew(&self) -> bool {
        match self {
            Self::Write { value: Some(_), condition, expiry, .. } => {
                *condition != Condition::Absent && *expiry != Expiry::Keep
            }
            _ => matches!(self, Self::Expire { .. }),
        }
    }

    /// The cheapest operation that serves it, once it has the time.
    pub(crate) fn method(&self) -> Method {
        match self {
            _ if self.is_read() => Method::Get,
            Self::Settle => Method::Settle,
            Self::Join => Method::Call,
            _ if self.is_blind() => Method::Overwrite,
            _ => Method::Update,
        }
    }

    /// Whether it is a write whose effect and reply don't depend on the value before it.
    pub(crate) fn is_blind(&self) -> bool {
        matches!(self, Self::Write { condition: Condition::Always, answer: Answer::Status, expiry, .. } if *expiry != Expiry::Keep)
    }
}

impl Cell {
    pub(crate) fn new(value: Option<Value>, times: Option<Times>) -> Self {
        Self { value, is_written: false, has_overflowed: false, times }
    }

    /// The length of the value that `action` would reply with.
    pub(crate) fn reply_size(&self, action: &Action) -> usize {
        self.bytes().filter(|_| action.returns_value()).map_or(0, Bytes::len)
    }

    pub(crate) fn apply(&mut self, action: &Action) -> Reply {
        let deadline = self.value.as_ref().and_then(|value| value.deadline);
        match action {
            Action::Get | Action::Settle => Reply::optional(self.bytes().cloned()),
            Action::Exists => Reply::Integer(self.value.is_some().into()),
            Action::Length => Reply::Integer(self.bytes().map_or(0, Bytes::len) as i64),
            Action::Type => Reply::Status(if self.value.is_some() { "string" } else { "none" }),
            Action::Deadline { is_relative, unit } => Reply::Integer(match deadline {
                None => {
                    if self.value.is_some() {
                        -1
                    } else {
                        -2
                    }
                }
                Some(deadline) => {
                    let now = self.times.filter(|_| *is_relative).map(|times| times.later);
                    let origin = now.map_or(0, |now| now.next_multiple_of(MILLISECOND));
                    let millis = deadline.saturating_sub(origin) / MILLISECOND;
                    (millis as i64 + i64::from(unit / 2)) / i64::from(*unit)
                }
            }),
            Action::Write { value, condition, answer, expiry } => {
                let holds = match condition {
                    Condition::Always => true,
                    Condition::Absent => self.value.is_none(),
                    Condition::Present => self.value.is_some(),
                    Condition::Equals(expected) => self.bytes() == Some(expected),
                };
                self.write_if(holds, value.clone(), *expiry, *answer)
            }
            Action::Expire { expiry, guard, answer } => {
                let (new, _) = expiry.after(deadline, self.times);
                let holds = self.value.is_some() && guard.allows(deadline, new);
                self.write_if(holds, self.bytes().cloned(), *expiry, *answer)
            }
            Action::Add(amount) => {
                let Some(number) = self.bytes().map_or(Some(0), |text| integer(text)) else {
                    return Reply::not_an_integer();
                };
                let Some(sum) = number.checked_add(*amount) else {
                    return Reply::error("increment or decrement would overflow");
                };
                let bytes = Bytes::copy_from_slice(itoa::Buffer::new().format(sum).as_bytes());
                self.store(Some(bytes), deadline);
                Reply::Integer(sum)
            }
            Action::Append(more) => {
                let length = self.bytes().map_or(0, Bytes::len) + more.len();
                if length > MAX_VALUE {
                    self.has_overflowed = true;
                    return Reply::error(
                        "string exceeds maximum allowed size (proto-max-bulk-len)",
                    );
                }
                let mut bytes =
                    self.value.take().map_or_else(BytesMut::new, |old| old.bytes.into());
                bytes.extend_from_slice(more);
                self.store(Some(bytes.freeze()), deadline);
                Reply::Integer(length as i64)
            }
            Action::Join => unreachable!("a call is not applied to one key"),
        }
    }

    fn bytes(&self) -> Option<&Bytes> {
        self.value.as_ref().map(|value| &value.bytes)
    }

    fn store(&mut self, bytes: Option<Bytes>, deadline: Option<Micros>) {
        self.value = bytes.map(|bytes| Value { deadline, ..Value::string(bytes) });
        self.is_written = true;
    }

    fn write_if(
        &mut self,
        holds: bool,
        bytes: Option<Bytes>,
        expiry: Expiry,
        answer: Answer,
    ) -> Reply {
        let reply = match answer {
            Answer::Status if holds => Reply::OK,
            Answer::Status => Reply::Null,
            Answer::Count => Reply::Integer(holds.into()),
            Answer::Previous => Reply::optional(self.bytes().cloned()),
        };
        if holds {
            let old = self.value.as_ref().and_then(|old| old.deadline);
            let (deadline, has_passed) = expiry.after(old, self.times);
            self.store(bytes.filter(|_| !has_passed), deadline);
        }
        reply
    }
}

/// Moves a content's bytes into another kind of buffer.
pub(crate) fn convert<A: Into<B>, B>(Content { kind, deadline, bytes }: Content<A>) -> Content<B> {
    Content { kind, deadline, bytes: bytes.into() }
}
