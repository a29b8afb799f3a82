//! Reads a Redis database, a page of keys at a time. It sends no command that writes.

use anyhow::{Result, ensure};
use quorate_client::collections::Data;
use quorate_client::spooled::{Elements, ElementsWriter, Whole};
use quorate_client::{Client, Content, Entry, MAX_NAME, MAX_VALUE, Reason};
use quorate_commands::Unstorable;
use redis::{Cmd, Connection, Value, cmd, pipe};

use super::deadlines::{Deadlines, Expiry};
use super::server::{ClientCertificate, Info, connect};

const PAGE_KEYS: usize = 1000;
/// How much of the source's memory is read at once, besides one key. A larger list is read in parts.
const READ_BYTES: usize = 8 << 20;
/// About how much of that list one command reads.
const PART_BYTES: usize = 1 << 20;
/// A key that takes more of the source's memory can't fit a record, and is not read unless it is a list.
const LARGEST_USAGE: usize = 128 << 20;

/// A key, or its name and why it can't be copied.
pub(super) type Found = Result<Whole, (Vec<u8>, String)>;

pub(super) struct Source {
    connection: Connection,
    database: i64,
    /// `None` once the scan has ended.
    cursor: Option<u64>,
    /// The keys of the scan's last page that have yet to be read.
    listed: Vec<Listed>,
    /// How many keys it had at first.
    pub(super) size: usize,
    /// The other databases that have keys.
    pub(super) others: Vec<String>,
    deadlines: Deadlines,
    has_expiring_fields: bool,
}

struct Listed {
    name: Vec<u8>,
    kind: String,
    usage: usize,
}

impl Source {
    pub(super) fn connect(url: &str, certificate: &ClientCertificate) -> Result<Self> {
        let (mut connection, database) = connect(url, certificate)?;
        let info = Info::check(&mut connection)?;
        let others =
            Vec::from_iter(info.databases().filter(|it| *it != database).map(|it| it.to_string()));
        let size = cmd("DBSIZE").query(&mut connection)?;
        ensure!(
            size > 0 || others.is_empty(),
            "database {database} is empty, and these have keys: {}. Name one at the end of the URL",
            others.join(", ")
        );
        Ok(Self {
            deadlines: Deadlines::new(&mut connection),
            connection,
            database,
            cursor: Some(0),
            listed: Vec::new(),
            size,
            others,
            has_expiring_fields: false,
        })
    }

    /// The next keys, or `None` at the end. A key may come twice.
    pub(super) fn next(&mut self, client: &Client) -> Result<Option<Vec<Found>>> {
        let info = Info::check(&mut self.connection)?;
        self.has_expiring_fields = info.has_expiring_fields(self.database);
        while self.listed.is_empty() {
            let Some(cursor) = self.cursor else { return Ok(None) };
            self.list(cursor)?;
        }
        let (mut found, mut wanted, mut bytes) = (Vec::new(), Vec::new(), 0);
        let mut reads = pipe();
        // A source that is full would refuse a transaction.
        reads.ignore_errors();
        while let Some(key) = self.listed.pop_if(|_| bytes < READ_BYTES) {
            match key.read() {
                Err(cause) => found.push(Err((key.name, cause))),
                Ok(read) => {
                    reads.add_command(read).cmd("TYPE").arg(&key.name);
                    bytes += key.usage;
                    wanted.push(key);
                }
            }
        }
        if wanted.is_empty() {
            return Ok(Some(found));
        }
        let replies: Vec<(Value, String)> = reads.query(&mut self.connection)?;
        let names = Vec::from_iter(wanted.iter().map(|key| &key.name[..]));
        let expiries = self.deadlines.read(&mut self.connection, client, &names)?;
        ensure!(
            replies.len() == names.len() && expiries.len() == names.len(),
            "a reply is missing"
        );
        for ((key, (value, kind)), expiry) in wanted.into_iter().zip(replies).zip(expiries) {
            let Expiry::Lasts(deadline) = expiry else { continue };
            let whole = match &*kind {
                "none" => continue,
                _ if kind != key.kind => Err("its kind changed while it was read".into()),
                _ if key.is_long_list() => match self
                    .spool(&key, redis::from_redis_value(value)?)?
                {
                    Ok(Some(elements)) => Ok(Whole::spooled(key.name.clone(), deadline, elements)),
                    Ok(None) => continue,
                    Err(cause) => Err(cause),
                },
                _ => self.content(&key, value)?.map(|Content { kind, bytes, .. }| {
                    Whole::InMemory(Entry { name: key.name.clone(), kind, value: bytes, deadline })
                }),
            };
            found.push(whole.map_err(|cause| (key.name, cause)));
        }
        Ok(Some(found))
    }

    /// Begins another scan, once the last has ended.
    pub(super) fn rewind(&mut self) {
        self.cursor = Some(0);
    }

    /// The elements of a long list, or why they can't be copied. There are none if it has expired meanwhile.
    fn spool(&mut self, key: &Listed, length: usize) -> Result<Result<Option<Elements>, String>> {
        let (mut elements, step) =
            (ElementsWriter::new()?, length / key.usage.div_ceil(PART_BYTES) + 1);
        for first in (0..length).step_by(step) {
            let mut read = cmd("LRANGE");
            read.arg(&key.name).arg(first).arg(first + step - 1);
            let part: Vec<Vec<u8>> = read.query(&mut self.connection)?;
            if part.is_empty()
                && !cmd("EXISTS").arg(&key.name).query::<bool>(&mut self.connection)?
            {
                return Ok(Ok(None));
            }
            if let Err(error) = part.into_iter().try_for_each(|element| elements.push(element)) {
                return Ok(Err(error.downcast::<Unstorable>()?.to_string()));
            }
        }
        Ok(Ok(elements.finish()?))
    }

    fn list(&mut self, cursor: u64) -> Result<()> {
        let (next, names): (u64, Vec<Vec<u8>>) =
            cmd("SCAN").arg(cursor).arg("COUNT").arg(PAGE_KEYS).query(&mut self.connection)?;
        self.cursor = (next != 0).then_some(next);
        if names.is_empty() {
            return Ok(());
        }
        let mut probes = pipe();
        for name in &names {
            probes.cmd("TYPE").arg(name).cmd("MEMORY").arg("USAGE").arg(name);
        }
        let probed: Vec<(String, Option<usize>)> = probes.query(&mut self.connection)?;
        for (name, (kind, mut usage)) in names.into_iter().zip(probed) {
            if usage > Some(LARGEST_USAGE) && kind != "list" {
                // That estimate is from five members. This many are all of any collection that fits.
                let mut measure = cmd("MEMORY");
                measure.arg("USAGE").arg(&name).arg("SAMPLES").arg(MAX_VALUE);
                usage = measure.query(&mut self.connection)?;
            }
            if kind != "none" {
                self.listed.push(Listed { name, kind, usage: usage.unwrap_or(0) });
            }
        }
        Ok(())
    }

    /// A key's stored form, or why it has none.
    fn content(&mut self, key: &Listed, value: Value) -> Result<Result<Content, String>> {
        let value = value.extract_error()?;
        let data = match &*key.kind {
            "string" => Data::String(redis::from_redis_value(value)?),
            "hash" => Data::Hash(redis::from_redis_value(value)?),
            "list" => Data::List(redis::from_redis_value(value)?),
            "set" => Data::Set(redis::from_redis_value(value)?),
            _ => Data::SortedSet(redis::from_redis_value(value)?),
        };
        if let (Data::Hash(fields), true) = (&data, self.has_expiring_fields) {
            let mut ask = cmd("HPTTL");
            ask.arg(&key.name).arg("FIELDS").arg(fields.len());
            fields.iter().for_each(|(field, _)| _ = ask.arg(field));
            if ask.query::<Vec<i64>>(&mut self.connection)?.iter().any(|&millis| millis != -1) {
                return Ok(Err("its fields have deadlines of their own".into()));
            }
        }
        Ok(data.encode().map_err(|cause| cause.to_string()))
    }
}

impl Listed {
    fn is_long_list(&self) -> bool {
        self.kind == "list" && self.usage > READ_BYTES
    }

    /// The command that reads all of it or a long list's length, or why it can't be copied.
    fn read(&self) -> Result<Cmd, String> {
        let (name, rest): (_, &[&str]) = match &*self.kind {
            _ if self.name.len() > MAX_NAME => {
                Err(Reason::NameTooLong(self.name.len()).to_string())?
            }
            "string" => ("GET", &[]),
            "hash" => ("HGETALL", &[]),
            "list" if self.is_long_list() => ("LLEN", &[]),
            "list" => ("LRANGE", &["0", "-1"]),
            "set" => ("SMEMBERS", &[]),
            "zset" => ("ZRANGE", &["0", "-1", "WITHSCORES"]),
            other => Err(format!("Quorate has no kind {other:?}"))?,
        };
        match self.usage <= LARGEST_USAGE || self.kind == "list" {
            true => Ok(cmd(name).arg(&self.name).arg(rest).clone()),
            false => Err(Unstorable::TooLarge.to_string()),
        }
    }
}
