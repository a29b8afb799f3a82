//! What commands do to one key's value, as pure functions.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::resp::{Reply, integer};

/// One command's work on one key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Action {
    Get,
    Exists,
    /// Reads the value, after making sure that no earlier update can still change it.
    Settle,
    /// Stores a value, or deletes the key, if the condition holds.
    Write {
        value: Option<Bytes>,
        condition: Condition,
        answer: Answer,
    },
    Add(i64),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Condition {
    Always,
    Absent,
    Present,
    Equals(Bytes),
}

/// What a write replies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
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
    Put,
    Update,
    Settle,
}

impl Method {
    pub(crate) const ALL: [Self; 4] = [Self::Get, Self::Put, Self::Update, Self::Settle];

    /// Whether it changes no value, so that it can be run again if its replies don't fit.
    pub(crate) fn is_repeatable(self) -> bool {
        matches!(self, Self::Get | Self::Settle)
    }
}

/// A key's value as a run of actions goes by.
pub(crate) struct Cell {
    pub(crate) value: Option<Bytes>,
    pub(crate) written: bool,
}

impl Action {
    pub(crate) fn is_read(&self) -> bool {
        matches!(self, Self::Get | Self::Exists)
    }

    /// Whether its reply is the key's value.
    pub(crate) fn returns_value(&self) -> bool {
        matches!(self, Self::Get | Self::Settle | Self::Write { answer: Answer::Previous, .. })
    }

    /// The length of the value that it stores.
    pub(crate) fn size(&self) -> usize {
        if let Self::Write { value: Some(value), .. } = self { value.len() } else { 0 }
    }

    /// The cheapest operation that serves it.
    pub(crate) fn method(&self) -> Method {
        match self {
            Self::Get | Self::Exists => Method::Get,
            Self::Settle => Method::Settle,
            // Neither its effect nor its reply depends on the value before it.
            Self::Write { condition: Condition::Always, answer: Answer::Status, .. } => Method::Put,
            Self::Write { .. } | Self::Add(_) => Method::Update,
        }
    }

    /// Whether an operation that serves the actions before this one can serve it too.
    pub(crate) fn can_ride_on(&self, method: Method) -> bool {
        match (self.method(), method) {
            (Method::Get, _) | (Method::Settle, Method::Settle) => true,
            // Reads go without the writes behind them, since those may then need no consensus.
            (Method::Settle, _) | (_, Method::Get | Method::Settle) => false,
            // A blind write must outrank unknown writes, and only a put's version does.
            (Method::Put, Method::Update) => false,
            (Method::Put | Method::Update, _) => true,
        }
    }
}

impl Cell {
    pub(crate) fn new(value: Option<Bytes>) -> Self {
        Self { value, written: false }
    }

    /// The length of the value that `action` would reply with.
    pub(crate) fn reply_size(&self, action: &Action) -> usize {
        self.value.as_ref().filter(|_| action.returns_value()).map_or(0, Bytes::len)
    }

    pub(crate) fn apply(&mut self, action: &Action) -> Reply {
        match action {
            Action::Get | Action::Settle => Reply::optional(self.value.clone()),
            Action::Exists => Reply::Integer(self.value.is_some().into()),
            Action::Write { value, condition, answer } => {
                let holds = match condition {
                    Condition::Always => true,
                    Condition::Absent => self.value.is_none(),
                    Condition::Present => self.value.is_some(),
                    Condition::Equals(expected) => self.value.as_ref() == Some(expected),
                };
                let previous = if holds { self.write(value.clone()) } else { self.value.clone() };
                match answer {
                    Answer::Status if holds => Reply::OK,
                    Answer::Status => Reply::Null,
                    Answer::Count => Reply::Integer(holds.into()),
                    Answer::Previous => Reply::optional(previous),
                }
            }
            Action::Add(amount) => {
                let Some(number) = self.value.as_deref().map_or(Some(0), integer) else {
                    return Reply::not_an_integer();
                };
                let Some(sum) = number.checked_add(*amount) else {
                    return Reply::error("increment or decrement would overflow");
                };
                let text = Bytes::copy_from_slice(itoa::Buffer::new().format(sum).as_bytes());
                self.write(Some(text));
                Reply::Integer(sum)
            }
        }
    }

    fn write(&mut self, value: Option<Bytes>) -> Option<Bytes> {
        self.written = true;
        std::mem::replace(&mut self.value, value)
    }
}
