//! Turns Lua's values into words and replies, and replies into values, as Redis does.

use bytes::{Bytes, BytesMut};
use mlua::{IntoLua, Lua, Result, Table, Value};
use quorate_commands::{Protocol, Reply, format_double};

use crate::libraries::number;
use crate::meter::{Meter, Stop};

/// The deepest nesting of a script's reply. Each level takes room on the stack of whoever encodes it.
const MAX_DEPTH: usize = 100;

/// Holds the words of one command after another.
#[derive(Default)]
pub(crate) struct Words {
    words: Vec<Bytes>,
    /// Short words share this, so one that a key keeps holds no more than [`Self::CHUNK`] in memory.
    chunk: BytesMut,
}

impl Words {
    const CHUNK: usize = 1 << 10;

    /// The words of a command, or the error for them.
    pub(crate) fn read(
        &mut self,
        meter: &Meter,
        values: impl Iterator<Item = Result<Value>>,
    ) -> Result<std::result::Result<&[Bytes], Reply>> {
        self.words.clear();
        let mut bytes = 0;
        for value in values {
            let value = value?;
            let word = match (&value, number(&value)) {
                (Value::String(string), _) => self.copy(&string.as_bytes()),
                // Adding zero takes the sign off a negative zero, which is no integer to a command.
                (_, Some(number)) => self.copy(format_double(number + 0.0).as_bytes()),
                _ => return Ok(Err(Reply::error("Command arguments must be strings or integers"))),
            };
            bytes += size_of::<Bytes>() + word.len();
            meter.fit(bytes)?;
            self.words.push(word);
        }
        Ok(match self.words.is_empty() {
            true => Err(Reply::error("Please specify at least one argument for this call")),
            false => Ok(&self.words),
        })
    }

    fn copy(&mut self, word: &[u8]) -> Bytes {
        if word.len() > Self::CHUNK / 4 {
            return Bytes::copy_from_slice(word);
        } else if word.len() > self.chunk.capacity() {
            self.chunk = BytesMut::with_capacity(Self::CHUNK);
        }
        self.chunk.extend_from_slice(word);
        self.chunk.split().freeze()
    }
}

/// What a script that has chosen `protocol` gets for a command's reply.
pub(crate) fn to_value(run: (&Lua, &Meter), protocol: Protocol, reply: Reply) -> Result<Value> {
    let (lua, meter) = run;
    // Lua compares each long string with the others that have its hash, which may be all of them.
    meter.tick()?;
    let string = |bytes: &[u8]| meter.string(lua, bytes).map(Value::String);
    let tagged = |tag: &str, value: Value| {
        meter.make(lua, || lua.create_table_from([(tag, value)]).map(Value::Table))
    };
    let list = |items: &mut dyn Iterator<Item = Reply>| {
        let table = lua.create_table_with_capacity(items.size_hint().0, 0)?;
        for (at, item) in items.enumerate() {
            table.raw_seti(at + 1, to_value(run, protocol, item)?)?;
        }
        Ok(Value::Table(table))
    };
    let map = |pairs: &mut dyn Iterator<Item = (Reply, Reply)>| {
        let table = lua.create_table()?;
        for (key, value) in pairs {
            table.raw_set(to_value(run, protocol, key)?, to_value(run, protocol, value)?)?;
        }
        table.into_lua(lua)
    };
    match (reply, protocol) {
        (Reply::Bulk(bytes), _) => string(&bytes),
        (Reply::Integer(whole), _) => Ok(Value::Number(whole as f64)),
        (Reply::Status(text), _) => tagged("ok", string(&text)?),
        (Reply::Error(text), _) => tagged("err", string(text.as_bytes())?),
        (Reply::Array(items), _) | (Reply::Set(items), Protocol::Resp2) => {
            list(&mut items.into_iter())
        }
        (Reply::Null | Reply::NullArray, Protocol::Resp2) => Ok(Value::Boolean(false)),
        (Reply::Double(number), Protocol::Resp2) => string(format_double(number).as_bytes()),
        (Reply::Boolean(is_true), Protocol::Resp2) => Ok(Value::Integer(is_true.into())),
        (Reply::BigNumber(digits), Protocol::Resp2) => string(&digits),
        (Reply::Verbatim(text), _) => string(text.as_bytes()),
        (Reply::Map(pairs) | Reply::Pairs(pairs), Protocol::Resp2) => {
            list(&mut pairs.into_iter().flat_map(<[Reply; 2]>::from))
        }
        (Reply::Null | Reply::NullArray, Protocol::Resp3) => Ok(Value::Nil),
        (Reply::Double(number), Protocol::Resp3) => tagged("double", Value::Number(number)),
        (Reply::Boolean(is_true), Protocol::Resp3) => Ok(Value::Boolean(is_true)),
        (Reply::BigNumber(digits), Protocol::Resp3) => tagged("big_number", string(&digits)?),
        (Reply::Map(pairs), Protocol::Resp3) => tagged("map", map(&mut pairs.into_iter())?),
        (Reply::Set(items), Protocol::Resp3) => {
            tagged("set", map(&mut items.into_iter().map(|item| (item, Reply::Boolean(true))))?)
        }
        (Reply::Pairs(pairs), Protocol::Resp3) => {
            list(&mut pairs.into_iter().map(|(first, second)| Reply::Array(vec![first, second])))
        }
    }
}

/// The reply of a script that has chosen `protocol`, and returned `value`.
pub(crate) fn to_reply(meter: &Meter, protocol: Protocol, value: &Value) -> Result<Reply> {
    Replier { meter, protocol, bytes: 0 }.reply(value, MAX_DEPTH)
}

/// It reads tables raw, so that no code of the script's runs after it has returned.
struct Replier<'a> {
    meter: &'a Meter,
    protocol: Protocol,
    bytes: usize,
}

impl Replier<'_> {
    fn reply(&mut self, value: &Value, levels: usize) -> Result<Reply> {
        self.hold(size_of::<Reply>())?;
        Ok(match value {
            Value::String(string) => Reply::Bulk(self.copy(&string.as_bytes())?.into()),
            Value::Boolean(is_true) if self.protocol == Protocol::Resp3 => Reply::Boolean(*is_true),
            Value::Boolean(true) => Reply::Integer(1),
            Value::Table(_) if levels == 0 => return Err(self.meter.stop(Stop::Unsupported)),
            Value::Table(table) => self.table(table, levels - 1)?,
            _ => number(value).map_or(Reply::Null, |number| Reply::Integer(number as i64)),
        })
    }

    fn table(&mut self, table: &Table, levels: usize) -> Result<Reply> {
        if let Some(text) = self.line(table, "err")? {
            return Ok(Reply::Error(String::from_utf8_lossy(&text).into()));
        } else if let Some(text) = self.line(table, "ok")? {
            return Ok(Reply::Status(text));
        } else if let Some(number) = number(&table.raw_get("double")?) {
            return Ok(Reply::Double(number));
        } else if let Some(digits) = self.line(table, "big_number")? {
            return Ok(Reply::BigNumber(digits));
        } else if let Value::Table(verbatim) = table.raw_get("verbatim_string")?
            && let Value::String(text) = verbatim.raw_get("string")?
        {
            return self.reply(&Value::String(text), levels);
        } else if let Value::Table(map) = table.raw_get("map")? {
            let pairs = map.pairs().map(|pair| {
                let (key, value) = pair?;
                Ok((self.reply(&key, levels)?, self.reply(&value, levels)?))
            });
            return pairs.collect::<Result<_>>().map(Reply::Map);
        } else if let Value::Table(set) = table.raw_get("set")? {
            let items = set.pairs::<Value, Value>().map(|pair| self.reply(&pair?.0, levels));
            return items.collect::<Result<_>>().map(Reply::Set);
        }
        let items = table.sequence_values().map(|item| self.reply(&item?, levels));
        items.collect::<Result<_>>().map(Reply::Array)
    }

    /// A field that is a string, without its line breaks, which would forge another reply.
    fn line(&mut self, table: &Table, field: &str) -> Result<Option<Bytes>> {
        let Value::String(string) = table.raw_get(field)? else { return Ok(None) };
        let mut text = self.copy(&string.as_bytes())?;
        text.iter_mut().filter(|byte| matches!(byte, b'\r' | b'\n')).for_each(|byte| *byte = b' ');
        Ok(Some(text.into()))
    }

    fn copy(&mut self, bytes: &[u8]) -> Result<Vec<u8>> {
        self.hold(bytes.len()).map(|()| bytes.to_vec())
    }

    fn hold(&mut self, bytes: usize) -> Result<()> {
        self.bytes += bytes;
        self.meter.hold(self.bytes)
    }
}
