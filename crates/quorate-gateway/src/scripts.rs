//! `EVAL` and its family. The `cache` keeps the compiled scripts, and what their [runs](crate::runs) have shown.

mod cache;
mod compiler;
mod sent;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use quorate_commands::{check_keys, integer, is};
use quorate_scripts::{Invocation, Reads, Script, Seed, reads_of};

use self::cache::{Cache, Habits};
pub(crate) use self::compiler::Compiler;
pub(crate) use self::sent::Sent;
use crate::resp::{Reply, unknown_subcommand};
use crate::users::{PackedPermit, Permit};

/// The scripts with which django-redis increments a key, without their indentation. django-valkey has `server`
/// for `redis`.
const DJANGO_INCREMENTS: [&str; 2] = [
    "\nreturn redis.call('INCRBY', KEYS[1], ARGV[1])\n",
    "\nlocal exists = redis.call('EXISTS', KEYS[1])\nif (exists == 1) then\n\
     return redis.call('INCRBY', KEYS[1], ARGV[1])\nelse return false end\n",
];

/// No shorter source takes a millisecond to compile.
const SHORT: usize = 2 << 10;

/// What a gateway's connections share.
#[derive(Default)]
pub(crate) struct Scripts {
    cache: Cache,
    /// Its own, and those that other gateways have sent. Its callers are not shown them.
    hidden: Cache,
    /// The bytes of those that connections [keep](Sent).
    kept: Arc<AtomicUsize>,
}

/// Which of the four commands it is.
#[derive(Clone, Copy)]
pub(crate) struct Form {
    pub(crate) by_digest: bool,
    pub(crate) is_read_only: bool,
}

/// One `EVAL` that has been parsed.
pub(crate) struct Eval {
    pub(crate) invocation: Invocation,
    pub(crate) habits: Arc<Habits>,
    pub(crate) is_read_only: bool,
    pub(crate) permit: Permit,
}

/// The same, on its way to another gateway.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct PackedEval {
    source: Bytes,
    keys: Vec<Bytes>,
    arguments: Vec<Bytes>,
    seed: Seed,
    is_read_only: bool,
    permit: PackedPermit,
}

/// The keys among the arguments of an `EVAL`, and what follows them.
pub(crate) fn split_keys(arguments: &[Bytes]) -> Result<(&[Bytes], &[Bytes]), Reply> {
    let count = integer(&arguments[1]).ok_or_else(Reply::not_an_integer)?;
    let count =
        usize::try_from(count).map_err(|_| Reply::error("Number of keys can't be negative"))?;
    let too_many = || Reply::error("Number of keys can't be greater than number of args");
    arguments[2..].split_at_checked(count).ok_or_else(too_many)
}

/// Whether a script has been refused for a limit on its source, which Redis lacks.
pub(crate) fn is_too_large(error: &Reply) -> bool {
    matches!(error, Reply::Error(text) if text.starts_with("ERR a script may have "))
}

pub(crate) fn no_script() -> Reply {
    Reply::Error("NOSCRIPT No matching script.".into())
}

impl Scripts {
    /// A new connection's part.
    pub(crate) fn sent(&self) -> Sent {
        Sent::new(self.kept.clone())
    }

    /// Begins to compile the source in a request, if that is new and slow to compile, and its sender `is_allowed`.
    pub(crate) fn compile_aside(
        self: &Arc<Self>,
        words: &[Bytes],
        is_allowed: impl FnOnce() -> bool,
    ) -> Compiler {
        let source = match words {
            [_, source, _, ..]
                if source.len() > SHORT && (is(&words[0], "eval") || is(&words[0], "eval_ro")) =>
            {
                source
            }
            [name, word, source]
                if source.len() > SHORT && is(name, "script") && is(word, "load") =>
            {
                source
            }
            _ => return Compiler::Idle,
        };
        let is_slow =
            self.cache.with_source(source).is_none() && Script::is_slow_to_compile(source);
        if is_slow && is_allowed() {
            Compiler::begin(self.clone(), source.clone())
        } else {
            Compiler::Idle
        }
    }

    /// One that `is_queued` in a transaction may be among those that its connection has `sent`.
    pub(crate) fn parse(
        &self,
        (form, arguments): (Form, &[Bytes]),
        (sent, is_queued): (&mut Sent, bool),
        permit: Permit,
    ) -> Result<Eval, Reply> {
        let (keys, rest) = split_keys(arguments)?;
        check_keys(keys)?;
        let own = || sent.find(&arguments[0]).filter(|_| is_queued);
        let (script, habits) = match form.by_digest {
            true => self.cache.find(&arguments[0]).or_else(own).ok_or_else(no_script)?,
            false => {
                let entry = self.cache.add_by(&mut sent.compiler, &arguments[0], false);
                entry.inspect(|it| sent.keep(it))?
            }
        };
        let is_read_only = form.is_read_only || script.is_read_only();
        let (keys, arguments, seed) = (keys.into(), rest.into(), rand::random());
        let invocation = Invocation { script, keys, arguments, seed };
        Ok(Eval { invocation, habits, is_read_only, permit })
    }

    /// What the script with this source or digest could read. Every digest is unknown after a restart, so such a one
    /// must not hold every key.
    pub(crate) fn reads(&self, form: Form, word: &Bytes) -> Reads {
        match form.by_digest {
            true => self.cache.find(word).map_or(Reads::NamedKeys, |(script, _)| script.reads()),
            false => reads_of(word),
        }
    }

    /// A script that only calls a command with no key, which its user is known to be allowed.
    pub(crate) fn calling(&self, command: &str, arguments: &[Bytes]) -> Eval {
        let source = format!("return redis.pcall('{command}', unpack(ARGV))");
        let (script, habits) = self.hidden.add(source.as_bytes(), true).expect("it compiles");
        let invocation = Invocation {
            script,
            keys: Vec::new(),
            arguments: arguments.into(),
            seed: Seed::default(),
        };
        Eval { invocation, habits, is_read_only: true, permit: Permit::default() }
    }

    pub(crate) fn unpack(&self, packed: PackedEval) -> Option<Eval> {
        let PackedEval { source, keys, arguments, seed, is_read_only, permit } = packed;
        let (script, habits) = self.hidden.add(&source, false).ok()?;
        let invocation = Invocation { script, keys, arguments, seed };
        Some(Eval { invocation, habits, is_read_only, permit: Permit::unpack(permit) })
    }

    /// `SCRIPT`.
    pub(crate) fn manage(&self, arguments: &[Bytes], compiler: &mut Compiler) -> Reply {
        let (word, rest) = (&arguments[0], &arguments[1..]);
        let known = ["load", "exists", "show", "flush", "kill"];
        match (known.into_iter().find(|name| is(word, name)), rest) {
            (None, _) => unknown_subcommand(word),
            (Some("load"), [source]) => match self.cache.add_by(compiler, source, true) {
                Ok((script, _)) => Reply::Bulk(Bytes::copy_from_slice(script.digest())),
                Err(error) => error,
            },
            (Some("exists"), [_, ..]) => {
                let exists = |name: &Bytes| Reply::Integer(self.cache.find(name).is_some().into());
                Reply::Array(rest.iter().map(exists).collect())
            }
            (Some("show"), [name]) => self
                .cache
                .find(name)
                .map_or_else(no_script, |(script, _)| Reply::Bulk(script.source().clone())),
            (Some("flush"), [] | [_])
                if rest.iter().all(|it| is(it, "sync") || is(it, "async")) =>
            {
                self.cache.clear();
                Reply::OK
            }
            (Some("flush"), _) => Reply::error("SCRIPT FLUSH only support SYNC|ASYNC option"),
            // No script blocks the gateway, and each ends by its timeout.
            (Some("kill"), []) => Reply::Error("NOTBUSY No scripts in execution right now.".into()),
            (Some(name), _) => Reply::wrong_arity(&format!("script|{name}")),
        }
    }
}

impl Eval {
    pub(crate) fn keys(&self) -> &[Bytes] {
        &self.invocation.keys
    }

    /// It is `None` for a script that is slow to compile, since a home would do that on a shared thread.
    pub(crate) fn pack(&self) -> Option<PackedEval> {
        let Invocation { script, keys, arguments, seed } = &self.invocation;
        (!script.was_slow_to_compile()).then(|| PackedEval {
            source: script.source().clone(),
            keys: keys.clone(),
            arguments: arguments.clone(),
            seed: *seed,
            is_read_only: self.is_read_only,
            permit: self.permit.pack(),
        })
    }

    pub(crate) fn may_write(&self) -> bool {
        !self.is_read_only
    }

    /// Whether its first run should lock its keys. That is wasted if the run finds others.
    pub(crate) fn is_likely_to_write(&self) -> bool {
        self.may_write() && self.habits.writes.get() && !self.habits.strays.get()
    }

    /// Whether it may well use keys that it has not declared.
    pub(crate) fn is_likely_to_stray(&self) -> bool {
        self.habits.strays.get() || !self.habits.has_run.get()
    }

    /// Whether its last run was too slow for a thread that others need.
    pub(crate) fn is_slow(&self) -> bool {
        self.habits.is_slow.get()
    }

    /// Whether its sender takes any error for "not applied", and then writes the key by other means.
    pub(crate) fn has_fallback(&self) -> bool {
        let source = self.invocation.script.source();
        let plain =
            |line: &[u8]| String::from_utf8_lossy(line.trim_ascii()).replace("server", "redis");
        let is_it =
            |script: &&str| source.split(|it| *it == b'\n').map(plain).eq(script.split('\n'));
        source.starts_with(b"\n") && DJANGO_INCREMENTS.iter().any(is_it)
    }

    pub(crate) fn script(&self) -> &Arc<Script> {
        &self.invocation.script
    }

    /// The memory of its keys and arguments. That of its script is shared by all that run it.
    pub(crate) fn size(&self) -> usize {
        let words = self.invocation.keys.iter().chain(&self.invocation.arguments);
        words.map(|word| size_of::<Bytes>() + word.len()).sum()
    }
}
