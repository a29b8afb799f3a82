//! The two ways in to the store, the library and a gateway, behind one set of operations.

use std::time::Duration;

use quorate_client::{Change, Client};
use redis::{Connection, RedisError};

use crate::history::{Action, Value};

/// Longer than a gateway's own deadline, so that its verdict is usually heard.
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(10);
/// What is recorded for bytes that no client writes. The checker will find that nobody wrote it.
const GARBAGE: Value = Value::MAX;
pub(super) const NAME_PREFIX: &str = "chaos:key:";
/// Most values hold this.
pub(super) const VALUE_PIECE: &str = "ABCDEFGHIJKLMNOP";

#[derive(Clone, Copy, Debug)]
pub(super) enum Operation {
    Get,
    Put(Value),
    Delete,
    Swap {
        expected: Option<Value>,
        new: Value,
    },
    /// Writes, and learns the value that it replaced.
    Replace(Value),
    Increment,
}

impl Operation {
    /// What is known of it before it returns.
    pub fn intent(self) -> Action {
        match self {
            Self::Get => Action::Get { found: None },
            Self::Put(value) | Self::Replace(value) => Action::Put { value },
            Self::Delete => Action::Delete,
            Self::Swap { expected, new } => Action::Update { read: expected, wrote: Some(new) },
            Self::Increment => Action::Increment { result: None },
        }
    }
}

#[derive(Debug)]
pub(super) struct Failed {
    pub may_apply: bool,
    pub why: String,
}

impl From<quorate_client::Error> for Failed {
    fn from(error: quorate_client::Error) -> Self {
        Self { may_apply: error.is_outcome_unknown(), why: error.to_string() }
    }
}

impl From<RedisError> for Failed {
    fn from(error: RedisError) -> Self {
        Self { may_apply: error.code() != Some("NOTAPPLIED"), why: error.to_string() }
    }
}

pub(super) fn name(key: u64) -> String {
    format!("{NAME_PREFIX}{key}")
}

/// Most values are small, and one in 64 is up to 64 KiB.
fn encode(value: Value) -> Vec<u8> {
    let hash = value.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
    let padding = if hash.is_multiple_of(64) { hash >> 16 } else { hash >> 23 };
    let mut bytes = format!("{value}:").into_bytes();
    bytes.extend((0..padding).map(|at| (hash + at) as u8));
    bytes
}

/// Reads what [`encode`] wrote, or a counter.
fn decode(bytes: &[u8]) -> Value {
    let digits = bytes.split(|&byte| byte == b':').next().unwrap_or_default();
    let value = str::from_utf8(digits).ok().and_then(|digits| digits.parse().ok());
    value.filter(|&value| digits == bytes || encode(value) == bytes).unwrap_or(GARBAGE)
}

fn decoded(found: Option<Vec<u8>>) -> Option<Value> {
    found.as_deref().map(decode)
}

pub(super) enum Door {
    Library(Client),
    Gateway(Box<redis::Client>, Option<Box<Connection>>),
}

impl Door {
    pub fn gateway(address: &str) -> anyhow::Result<Self> {
        Ok(Self::Gateway(redis::Client::open(format!("redis://{address}"))?.into(), None))
    }

    /// Does `operation` once, and says what happened.
    pub fn perform(&mut self, key: u64, operation: Operation) -> Result<Action, Failed> {
        match self {
            Self::Library(client) => through_library(client, &name(key), operation),
            Self::Gateway(gateway, open) => {
                let connection = match open {
                    Some(connection) => connection,
                    None => open.insert(connect(gateway)?.into()),
                };
                let result = through_gateway(connection, &name(key), operation);
                // After a timeout, the next reply on this connection would be the late one.
                open.take_if(|_| result.is_err());
                result
            }
        }
    }
}

fn connect(gateway: &redis::Client) -> Result<Connection, Failed> {
    let connection = gateway.get_connection_with_timeout(GATEWAY_TIMEOUT).and_then(|connection| {
        connection.set_read_timeout(Some(GATEWAY_TIMEOUT)).map(|()| connection)
    });
    connection.map_err(|error| Failed { may_apply: false, why: error.to_string() })
}

fn through_library(client: &Client, name: &str, operation: Operation) -> Result<Action, Failed> {
    match operation {
        Operation::Get => return Ok(Action::Get { found: decoded(client.get(name).wait()?) }),
        Operation::Put(value) => drop(client.put(name, encode(value)).wait()?),
        Operation::Delete => drop(client.delete(name).wait()?),
        Operation::Swap { expected, new } => {
            let (expected, new) = (expected.map(encode), encode(new));
            let updated = client.compare_and_swap(name, expected.as_deref(), Some(&new)).wait()?;
            if !updated.wrote() {
                return Ok(Action::Get { found: decoded(updated.previous) });
            }
        }
        Operation::Replace(value) => {
            let updated = client.update(name, move |_| Change::Set(encode(value))).wait()?;
            return Ok(Action::Update { read: decoded(updated.previous), wrote: Some(value) });
        }
        Operation::Increment => {
            let next = |found: Option<&[u8]>| found.map_or(0, decode).saturating_add(1);
            let add = move |found: Option<&[u8]>| Change::Set(next(found).to_string().into());
            let updated = client.update(name, add).wait()?;
            return Ok(Action::Increment { result: Some(next(updated.previous.as_deref())) });
        }
    }
    Ok(operation.intent())
}

fn through_gateway(
    connection: &mut Connection,
    name: &str,
    operation: Operation,
) -> Result<Action, Failed> {
    let command = |verb| redis::cmd(verb).arg(name).clone();
    match operation {
        Operation::Get => {
            return Ok(Action::Get { found: decoded(command("GET").query(connection)?) });
        }
        Operation::Put(value) => command("SET").arg(encode(value)).exec(connection)?,
        Operation::Delete => command("DEL").exec(connection)?,
        Operation::Swap { expected, new } => {
            let mut set = command("SET");
            match expected {
                None => set.arg(encode(new)).arg("NX"),
                Some(old) => set.arg(encode(new)).arg("IFEQ").arg(encode(old)),
            };
            if set.query::<Option<String>>(connection)?.is_none() {
                return Ok(Action::Mismatch { expected });
            }
        }
        Operation::Replace(value) => {
            let found = command("SET").arg(encode(value)).arg("GET").query(connection)?;
            return Ok(Action::Update { read: decoded(found), wrote: Some(value) });
        }
        Operation::Increment => {
            return Ok(Action::Increment { result: Some(command("INCR").query(connection)?) });
        }
    }
    Ok(operation.intent())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_changed_value_reads_as_garbage() {
        for value in 1..1000 {
            let mut bytes = encode(value);
            assert_eq!(decode(&bytes), value);
            *bytes.last_mut().unwrap() ^= 0x80;
            assert_eq!(decode(&bytes), GARBAGE);
        }
        assert_eq!(decode(b"17"), 17);
    }

    #[test]
    fn most_values_hold_the_piece_that_is_searched_for() {
        let holds = |&value: &Value| String::from_utf8_lossy(&encode(value)).contains(VALUE_PIECE);
        assert!((0..1000).filter(holds).count() > 500);
    }
}
