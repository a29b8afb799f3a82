//! Times each kind of collection at several sizes, and checks every reply. `bench/collections` runs it.
//!
//! Its arguments are a name, a `redis://` address or a client configuration, and the sizes.

use std::sync::Barrier;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use quorate_client::Client;
use quorate_client::collections::{Command, Reply};
use redis::Value;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PHASE: Duration = Duration::from_millis(500);
const WRITERS: usize = 50;
const BURST: usize = 500;
/// The length of the list that it only appends to.
const HISTORY: usize = 1_000_000;
const ENTRY: &str = "0123456789";

/// A command's words, and its reply as text. Rivals make some replies unpredictable.
type Step = (String, Option<String>);

#[derive(Clone)]
enum Target {
    Redis(redis::Client),
    Library(Client),
}

enum Caller {
    Redis(Box<redis::Connection>),
    Library(Client),
}

impl Target {
    fn connect(&self) -> Result<Caller> {
        Ok(match self {
            Self::Redis(client) => Caller::Redis(client.get_connection()?.into()),
            Self::Library(client) => Caller::Library(client.clone()),
        })
    }
}

fn text(value: Value) -> String {
    match value {
        Value::Array(items) => items.into_iter().map(text).collect(),
        value => redis::from_redis_value(value).expect("it is a string or a number"),
    }
}

fn library_text(reply: Reply) -> String {
    match reply {
        Reply::Array(items) => items.into_iter().map(library_text).collect(),
        Reply::Bulk(bytes) | Reply::Status(bytes) => String::from_utf8_lossy(&bytes).into(),
        Reply::Integer(number) => number.to_string(),
        Reply::Double(number) => number.to_string(),
        other => format!("{other:?}"),
    }
}

impl Caller {
    /// Sends the steps together.
    fn run(&mut self, steps: &[Step]) -> Result<()> {
        let words = steps.iter().map(|(line, _)| line.split(' '));
        let replies: Vec<String> = match self {
            Self::Redis(connection) => {
                let mut pipeline = redis::pipe();
                words.for_each(|words| {
                    _ = pipeline
                        .cmd(words.clone().next().unwrap_or(""))
                        .arg(Vec::from_iter(words.skip(1)))
                });
                pipeline.query::<Vec<Value>>(connection)?.into_iter().map(text).collect()
            }
            Self::Library(client) => {
                let calls = Vec::from_iter(words.map(|words| client.execute(Command::raw(words))));
                calls
                    .into_iter()
                    .map(|call| call.wait().map(library_text))
                    .collect::<Result<_, _>>()?
            }
        };
        for ((line, expected), reply) in steps.iter().zip(replies) {
            ensure!(expected.as_ref().is_none_or(|it| *it == reply), "{line:.60} gave {reply:.60}");
        }
        Ok(())
    }
}

/// One key. Each entry takes about 22 bytes.
#[derive(Clone, Copy)]
struct Key<'a> {
    kind: &'a str,
    size: usize,
}

impl Key<'_> {
    fn fill(self) -> Vec<Step> {
        let (command, entry): (_, fn(usize) -> String) = match self.kind {
            "hash" => ("HSET", |n| format!(" {n:010} {ENTRY}")),
            "list" => ("RPUSH", |_| format!(" {ENTRY}{ENTRY}")),
            "history" => ("RPUSH", |n| format!(" {n:020}")),
            "string" => ("SET", |_| format!(" {ENTRY}{ENTRY}")),
            "set" => ("SADD", |n| format!(" {n:020}")),
            _ => ("ZADD", |n| format!(" -{} {n:016}", n + 1)),
        };
        let entries = Vec::from_iter((0..self.size).map(entry));
        let parts = entries.chunks(5000).map(|part| format!("{command} bench{}", part.concat()));
        ["DEL bench".into()].into_iter().chain(parts).map(|line| (line, None)).collect()
    }

    /// A reader's `n`th read.
    fn read(self, n: usize) -> Step {
        let middle = self.size / 2;
        let (line, reply) = match self.kind {
            "hash" => (format!("HGET bench {middle:010}"), ENTRY.into()),
            "list" => ("LRANGE bench 0 9".into(), ENTRY.repeat(20)),
            "history" => {
                let first = n * 7919 % (self.size - 20);
                let lines = (first..first + 20).map(|n| format!("{n:020}"));
                (format!("LRANGE bench {first} {}", first + 19), lines.collect())
            }
            "string" => ("GET bench".into(), ENTRY.repeat(2)),
            "set" => (format!("SISMEMBER bench {middle:020}"), "1".into()),
            _ => {
                ("ZRANGE bench -10 -1".into(), (0..10).rev().map(|n| format!("{n:016}")).collect())
            }
        };
        (line, Some(reply))
    }

    /// A writer's `n`th write. They keep the key at its size, unless it is a history.
    fn write(self, writer: usize, n: usize) -> Step {
        let count = Some((n + 1).to_string());
        match (self.kind, n % 2) {
            ("hash", _) => (format!("HINCRBY bench w{writer} 1"), count),
            ("list", 0) => (format!("RPUSH bench {ENTRY}{ENTRY}"), None),
            ("list", _) => ("LPOP bench".into(), Some(ENTRY.repeat(2))),
            ("history", _) => (format!("RPUSH bench {ENTRY}{ENTRY}"), None),
            ("string", _) => (format!("SET bench {ENTRY}{ENTRY}"), Some("OK".into())),
            ("set", 0) => (format!("SADD bench w{writer}"), Some("1".into())),
            ("set", _) => (format!("SREM bench w{writer}"), Some("1".into())),
            _ => (format!("ZINCRBY bench 1 w{writer}"), count),
        }
    }
}

/// The commands a second of `callers`, each of which sends `depth` at a time.
fn rate(
    target: &Target,
    (callers, depth): (usize, usize),
    step: impl Fn(usize, usize) -> Step + Sync,
) -> Result<f64> {
    let ready = Barrier::new(callers);
    let call = |index, mut caller: Caller| -> Result<f64> {
        ready.wait();
        let (began, mut count) = (Instant::now(), 0);
        while began.elapsed() < PHASE {
            caller.run(&Vec::from_iter((count..count + depth).map(|n| step(index, n))))?;
            count += depth;
        }
        Ok(count as f64 / began.elapsed().as_secs_f64())
    };
    let callers = (0..callers).map(|_| target.connect()).collect::<Result<Vec<_>>>()?;
    thread::scope(|scope| {
        let call = &call;
        let threads =
            callers.into_iter().enumerate().map(|(index, it)| scope.spawn(move || call(index, it)));
        Vec::from_iter(threads).into_iter().map(|it| it.join().expect("it does not panic")).sum()
    })
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [name, address, sizes @ ..] = &arguments[..] else {
        anyhow::bail!("see bench/collections")
    };
    let target = match address.starts_with("redis") {
        true => Target::Redis(redis::Client::open(address.as_str())?),
        false => Target::Library(Client::open(address)?),
    };
    let mut keys = vec![Key { kind: "string", size: 1 }];
    for size in sizes {
        let size = size.parse()?;
        keys.extend(["hash", "list", "set", "zset"].map(|kind| Key { kind, size }));
    }
    for key @ Key { kind, size } in keys.into_iter().chain([Key { kind: "history", size: HISTORY }])
    {
        let (read, write) = (|_, n| key.read(n), |writer, n| key.write(writer, n));
        let fill = || key.fill().chunks(1).try_for_each(|step| target.connect()?.run(step));
        let writes = |shape| {
            (kind != "history").then(fill).transpose()?;
            rate(&target, shape, write)
        };
        fill()?;
        let (read, alone) = (1e3 / rate(&target, (1, 1), read)?, 1e3 / writes((1, 1))?);
        let (crowd, burst) = (writes((WRITERS, 1))?, writes((1, BURST))?);
        println!("{kind} of {size}, {name}\t{read:.2}\t{alone:.2}\t{crowd:.0}\t{burst:.0}");
    }
    Ok(())
}
