//! Reads the deadlines of a Redis database's keys, so that two readings of an unchanged key are equal.

use anyhow::{Result, ensure};
use quorate_client::Client;
use quorate_protocol::time::{MILLISECOND, Micros, Now, SECOND};
use redis::{Connection, Value, cmd, pipe};

/// What the source gives as the deadline of an absent key.
const ABSENT: i64 = -2;
/// The most that the source's clock may differ, for its deadlines to be taken as they are.
const CLOCK_AGREEMENT: Micros = 100 * MILLISECOND;
/// How often it asks for a key's lifetime, until the source's clock shows one millisecond before and after.
const TRIES: usize = 100;

/// The reply to `TIME`.
type Time = (Micros, Micros);

fn micros((seconds, micros): Time) -> Micros {
    seconds.saturating_mul(SECOND).saturating_add(micros)
}

pub(super) enum Expiry {
    /// The key is absent.
    Gone,
    Lasts(Option<Micros>),
}

pub(super) struct Deadlines {
    /// Redis 6 lacks `PEXPIRETIME`, and tells only lifetimes.
    has_command: bool,
    /// What turns a time of the source into one of the cluster. It is found at the first deadline.
    shift: Option<i64>,
}

impl Deadlines {
    pub(super) fn new(connection: &mut Connection) -> Self {
        Self { has_command: cmd("PEXPIRETIME").arg("").exec(connection).is_ok(), shift: None }
    }

    pub(super) fn read(
        &mut self,
        connection: &mut Connection,
        client: &Client,
        names: &[&[u8]],
    ) -> Result<Vec<Expiry>> {
        let deadlines: Vec<i64> = if self.has_command {
            let mut asks = pipe();
            names.iter().for_each(|name| _ = asks.cmd("PEXPIRETIME").arg(name));
            asks.query(connection)?
        } else {
            from_lifetimes(connection, names)?
        };
        let convert = |millis: i64| {
            let Ok(millis) = Micros::try_from(millis) else {
                return Ok(if millis == ABSENT { Expiry::Gone } else { Expiry::Lasts(None) });
            };
            let shift = match self.shift {
                Some(shift) => shift,
                None => *self.shift.insert(find_shift(connection, client, names[0])?),
            };
            Ok(Expiry::Lasts(Some(millis.saturating_mul(MILLISECOND).saturating_add_signed(shift))))
        };
        deadlines.into_iter().map(convert).collect()
    }
}

fn find_shift(connection: &mut Connection, client: &Client, name: &[u8]) -> Result<i64> {
    let asked = Now::read().wall;
    let source = micros(cmd("TIME").query(connection)?);
    let agrees = (asked - CLOCK_AGREEMENT..Now::read().wall + CLOCK_AGREEMENT).contains(&source);
    // This fails on a clock that is far from the replicas', even if the source shares it.
    let cluster = client.times(name).wait()?.later;
    Ok(if agrees { 0 } else { cluster.wrapping_sub(source).cast_signed() })
}

/// The replies that `PEXPIRETIME` would give. A lifetime is exact if the millisecond of its reply is known.
fn from_lifetimes(connection: &mut Connection, names: &[&[u8]]) -> Result<Vec<i64>> {
    let (mut deadlines, mut unknown) = (vec![ABSENT; names.len()], Vec::from_iter(0..names.len()));
    for _ in 0..TRIES {
        let mut asks = pipe();
        unknown.iter().for_each(|&at| _ = asks.cmd("TIME").cmd("PTTL").arg(names[at]).cmd("TIME"));
        let replies: Vec<Value> = asks.query(connection)?;
        for (at, reply) in std::mem::take(&mut unknown).into_iter().zip(replies.chunks(3)) {
            let (before, lifetime, after): (Time, i64, Time) =
                redis::from_redis_value(Value::Array(reply.into()))?;
            let [before, after] = [before, after].map(|time| micros(time) / MILLISECOND);
            match lifetime {
                ..0 => deadlines[at] = lifetime,
                _ if before == after => deadlines[at] = lifetime.saturating_add_unsigned(before),
                _ => unknown.push(at),
            }
        }
        if unknown.is_empty() {
            break;
        }
    }
    ensure!(unknown.is_empty(), "it is too slow to tell a key's deadline");
    Ok(deadlines)
}
