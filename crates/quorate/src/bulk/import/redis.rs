//! Reads a Redis database, a page of keys at a time. It sends no command that writes.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quorate_client::collections::Data;
use quorate_client::spooled::{Elements, ElementsWriter, Whole};
use quorate_client::{Client, Content, Entry, MAX_NAME, Reason};
use quorate_commands::Unstorable;
use quorate_protocol::time::{MILLISECOND, Micros, Now};
use redis::{Cmd, Connection, InfoDict, IntoConnectionInfo, ProtocolVersion, Value, cmd, pipe};

const TIMEOUT: Duration = Duration::from_secs(60);
const PAGE_KEYS: usize = 1000;
/// How much of the source's memory is read at once, besides one key. A larger list is read in parts.
const READ_BYTES: usize = 8 << 20;
/// About how much of that list one command reads.
const PART_BYTES: usize = 1 << 20;
/// What the source gives as the deadline of an absent key.
const ABSENT: i64 = -2;
/// A key that takes more of the source's memory can't fit a record, and is not read unless it is a list.
const LARGEST_USAGE: usize = 128 << 20;
/// The most that the source's clock may differ, for its deadlines to be taken as they are.
const CLOCK_AGREEMENT: Micros = 100 * MILLISECOND;

/// A key, or its name and why it can't be copied.
pub(super) type Found = Result<Whole, (Vec<u8>, String)>;

pub(super) struct Source {
    connection: Connection,
    /// `None` once the scan has ended.
    cursor: Option<u64>,
    /// The keys of the scan's last page that have yet to be read.
    listed: Vec<Listed>,
    /// How many keys it had at first.
    pub(super) size: usize,
    /// The other databases that have keys.
    pub(super) others: Vec<String>,
    /// Whether it can tell deadlines by this machine's clock. Otherwise they are worked out from lifetimes,
    /// and so differ a little in each run.
    pub(super) tells_deadlines: bool,
    has_expiring_fields: bool,
}

struct Listed {
    name: Vec<u8>,
    kind: String,
    usage: usize,
}

impl Source {
    /// No error quotes `url`, which may have a password.
    pub(super) fn connect(url: &str) -> Result<Self> {
        let expected =
            "--from needs a URL such as redis://HOST:PORT/DATABASE, or rediss:// for TLS";
        let address = url.into_connection_info().ok().context(expected)?;
        let mut settings = address.redis_settings().clone().set_protocol(ProtocolVersion::RESP2);
        if let (None, Ok(password)) = (settings.password(), std::env::var("REDISCLI_AUTH")) {
            settings = settings.set_password(password);
        }
        let database = format!("db{}", settings.db());
        let client = redis::Client::open(address.set_redis_settings(settings))?;
        let mut connection = client.get_connection_with_timeout(TIMEOUT)?;
        connection.set_read_timeout(Some(TIMEOUT))?;
        connection.set_write_timeout(Some(TIMEOUT))?;
        refuse_eviction(&mut connection)?;

        let info: String = cmd("INFO").query(&mut connection)?;
        let fields = || info.lines().filter_map(|line| line.split_once(':'));
        ensure!(
            !fields().any(|field| field == ("cluster_enabled", "1")),
            "it is part of a Redis Cluster, and only a single server can be imported"
        );
        let is_database =
            |name: &str| name.strip_prefix("db").is_some_and(|n| n.parse::<u32>().is_ok());
        let others = fields().filter(|(name, _)| is_database(name) && *name != database);
        let counts = fields().filter(|(name, _)| *name == database).flat_map(|it| it.1.split(','));
        let has_expiring_fields =
            counts.filter_map(|count| count.split_once('=')).any(|(name, count)| {
                ["subexpiry", "keys_with_volatile_items"].contains(&name) && count != "0"
            });

        let asked = Now::read().wall;
        let (seconds, micros): (Micros, Micros) = cmd("TIME").query(&mut connection)?;
        let agreeing = asked - CLOCK_AGREEMENT..Now::read().wall + CLOCK_AGREEMENT;
        // Redis 6 lacks this command.
        let tells_deadlines = agreeing.contains(&(seconds * 1_000_000 + micros))
            && cmd("PEXPIRETIME").arg("").exec(&mut connection).is_ok();
        Ok(Self {
            size: cmd("DBSIZE").query(&mut connection)?,
            others: others.map(|(name, _)| name["db".len()..].into()).collect(),
            connection,
            cursor: Some(0),
            listed: Vec::new(),
            tells_deadlines,
            has_expiring_fields,
        })
    }

    /// The next keys, or `None` at the end. A key may come twice.
    pub(super) fn next(&mut self, client: &Client) -> Result<Option<Vec<Found>>> {
        // Its settings can change at any time.
        refuse_eviction(&mut self.connection)?;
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
                    reads
                        .cmd(if self.tells_deadlines { "PEXPIRETIME" } else { "PTTL" })
                        .arg(&key.name);
                    bytes += key.usage;
                    wanted.push(key);
                }
            }
        }
        if wanted.is_empty() {
            return Ok(Some(found));
        }
        let replies: Vec<(Value, String, i64)> = reads.query(&mut self.connection)?;
        ensure!(replies.len() == wanted.len(), "a reply is missing");
        // This fails on a clock that is far from the replicas', even if the source shares it.
        let has_deadline = replies.iter().any(|(.., millis)| *millis >= 0);
        let now = if has_deadline { client.times(&wanted[0].name).wait()?.later } else { 0 };
        let origin = if self.tells_deadlines { 0 } else { now };
        for (key, (value, kind, millis)) in wanted.into_iter().zip(replies) {
            let deadline = Micros::try_from(millis).ok();
            let deadline = deadline.map(|it| it.saturating_mul(MILLISECOND).saturating_add(origin));
            let whole = match &*kind {
                _ if kind == "none" || millis == ABSENT => continue,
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
        let present = names.into_iter().zip(probed).filter(|(_, (kind, _))| kind != "none");
        let listed = |(name, (kind, usage)): (_, (_, Option<_>))| Listed {
            name,
            kind,
            usage: usage.unwrap_or(0),
        };
        self.listed.extend(present.map(listed));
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

/// Redis counts unsent replies as used memory, and evicts keys to make room for them. No free memory is
/// surely enough: a key's usage is only an estimate, and its reply can be many times larger.
fn refuse_eviction(connection: &mut Connection) -> Result<()> {
    let info: InfoDict = cmd("INFO").arg("memory").query(connection)?;
    ensure!(
        info.get("maxmemory") == Some(0u64)
            || info.get::<String>("maxmemory_policy").is_none_or(|it| it == "noeviction"),
        "it evicts keys at its maxmemory, and reading it takes memory. Run `CONFIG SET \
         maxmemory-policy noeviction` or `CONFIG SET maxmemory 0` on it, and undo that after the import"
    );
    Ok(())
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
