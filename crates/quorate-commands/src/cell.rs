//! What a key holds while commands run on it.

use bytes::Bytes;
use quorate_protocol::client::Times;
use quorate_protocol::envelope::Content;
use quorate_protocol::time::Micros;

/// What a key holds.
pub type Value = Content<Bytes>;

/// One key's content, as a run of commands goes by.
#[derive(Clone)]
pub struct Cell {
    held: Option<Bytes>,
    deadline: Option<Micros>,
    /// Whether a write has succeeded, even one that left the value as it was.
    pub is_written: bool,
    /// Whether a write has failed because the value would have been too long. Redis has no such limit,
    /// so a transaction or script in which that happens should apply nothing.
    pub has_overflowed: bool,
    pub(crate) times: Option<Times>,
}

impl Cell {
    /// `times` is the instant at which the commands take effect. It must be present if one of them
    /// [needs it](crate::Effect::needs_time).
    pub fn new(value: Option<Value>, times: Option<Times>) -> Self {
        let deadline = value.as_ref().and_then(|value| value.deadline);
        let held = value.map(|value| value.bytes);
        Self { held, deadline, is_written: false, has_overflowed: false, times }
    }

    /// What the commands have left.
    pub fn into_value(self) -> Option<Value> {
        Some(Value { deadline: self.deadline, ..Value::string(self.held?) })
    }

    pub(crate) fn is_present(&self) -> bool {
        self.held.is_some()
    }

    pub(crate) fn deadline(&self) -> Option<Micros> {
        self.deadline
    }

    pub(crate) fn string(&self) -> Option<&Bytes> {
        self.held.as_ref()
    }

    /// Takes the string out, for a caller that stores another.
    pub(crate) fn take_string(&mut self) -> Option<Bytes> {
        self.held.take()
    }

    /// Stores a string, and keeps the deadline.
    pub(crate) fn store(&mut self, bytes: Bytes) {
        (self.held, self.is_written) = (Some(bytes), true);
    }

    pub(crate) fn set_deadline(&mut self, deadline: Option<Micros>) {
        (self.deadline, self.is_written) = (deadline, true);
    }

    pub(crate) fn delete(&mut self) {
        (self.held, self.deadline, self.is_written) = (None, None, true);
    }
}

/// Moves a content's bytes into another kind of buffer.
pub fn convert<A: Into<B>, B>(Content { kind, deadline, bytes }: Content<A>) -> Content<B> {
    Content { kind, deadline, bytes: bytes.into() }
}
