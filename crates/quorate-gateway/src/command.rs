//! The table of commands: those of `quorate_commands`, and the gateway's own.

use std::sync::LazyLock;

use bytes::Bytes;
use quorate_commands::{Answer, Condition, Expiry, Index, Keys, SPECS, Spec};
pub(crate) use quorate_commands::{Gather, check_keys, is};

use crate::action::{Action, KeyAction};
use crate::call::Call;
use crate::resp::{Reply, quote};
use crate::scripts::{Form, split_keys};

pub(crate) struct Command {
    pub(crate) name: &'static str,
    /// Redis's convention: the number of words, or if negative the least number.
    pub(crate) arity: i64,
    pub(crate) handler: Handler,
}

pub(crate) enum Handler {
    /// Is a function of its keys' contents.
    Data(&'static Spec),
    /// Does this to its key, to end the earlier writes of unknown outcome.
    Remedy(Action),
    /// Runs a script.
    Script(Form),
    /// Has no key, but asks the cluster. It runs as a script that calls it, and so takes its turn like one.
    Scripted,
    /// Goes through the whole namespace.
    List,
    /// May begin a call.
    Session,
    /// Concerns the connection alone.
    Local,
}

/// What a command asks of the cluster.
pub(crate) enum Work<'a> {
    /// An action on each of some keys.
    Each {
        keys: &'a [Bytes],
        action: Action,
        gather: Gather,
    },
    Call(Call),
}

/// What a request comes to.
pub(crate) struct Plan<'a> {
    /// Its place in [`COMMANDS`].
    pub(crate) command: Option<usize>,
    /// Work for the cluster, or else the reply.
    pub(crate) work: Result<Work<'a>, Reply>,
}

/// A blind delete. It can't say whether the key was present, so it can't serve as DEL or UNLINK.
const ERASE: Action = Action::Apply(KeyAction::Write {
    value: None,
    condition: Condition::Always,
    answer: Answer::Status,
    expiry: Expiry::Never,
});

pub(crate) static COMMANDS: LazyLock<Vec<Command>> = LazyLock::new(|| {
    use Handler::{Data, Local, Remedy};
    let command = |name, arity, handler| Command { name, arity, handler };
    let script = |by_digest, is_read_only| Handler::Script(Form { by_digest, is_read_only });
    let own = [
        command("eval", -3, script(false, false)),
        command("evalsha", -3, script(true, false)),
        command("eval_ro", -3, script(false, true)),
        command("evalsha_ro", -3, script(true, true)),
        command("script", -2, Local),
        command("time", 1, Handler::Scripted),
        command("wait", 3, Handler::Scripted),
        command("waitaof", 4, Handler::Scripted),
        command("scan", -2, Handler::List),
        command("keys", 2, Handler::List),
        command("dbsize", 1, Handler::List),
        command("flushdb", -1, Handler::List),
        command("flushall", -1, Handler::List),
        command("watch", -2, Handler::Session),
        command("unwatch", 1, Local),
        command("quorate.resolve", 2, Handler::Session),
        command("settle", 2, Remedy(Action::Settle)),
        command("erase", 2, Remedy(ERASE)),
        command("ping", -1, Local),
        command("echo", 2, Local),
        command("hello", -1, Local),
        command("auth", -2, Local),
        command("acl", -2, Local),
        command("client", -2, Local),
        command("select", 2, Local),
        command("quit", -1, Local),
        command("reset", 1, Local),
        command("multi", 1, Local),
        command("exec", 1, Handler::Session),
        command("discard", 1, Local),
        command("command", -1, Local),
        command("config", -2, Local),
        command("info", -1, Local),
    ];
    SPECS.iter().map(|spec| command(spec.name, spec.arity, Data(spec))).chain(own).collect()
});

/// A command's place in [`COMMANDS`].
pub(crate) fn find(name: &[u8]) -> Option<usize> {
    static INDEX: LazyLock<Index> = LazyLock::new(|| Index::new(COMMANDS.iter().map(|it| it.name)));
    INDEX.find(name)
}

/// The families of commands that programs often expect beside those on collections.
const LEFT_OUT: [(&str, &str); 3] = [
    (
        "streams",
        "xadd xread xreadgroup xgroup xrange xrevrange xlen xack xdel xtrim xinfo xpending",
    ),
    ("publishing", "publish spublish subscribe psubscribe ssubscribe pubsub"),
    (
        "deadlines for fields",
        "hexpire hpexpire hexpireat hpexpireat hsetex hgetex httl hpttl hpersist",
    ),
];

/// The key that a command which is not in the table would have read in Redis, if it is known to read one.
pub(crate) fn key_of_left_out<'a>(name: &[u8], arguments: &'a [Bytes]) -> Option<&'a Bytes> {
    arguments.first().filter(|_| quorate_scripts::is_left_out_read(name))
}

/// Why a command that is not in the table is refused. Callers look for these words, and then fall back.
pub(crate) fn unknown(name: &[u8]) -> String {
    // Redis also quotes the arguments. They may be values or a password, and errors get logged.
    let unknown = format!("unknown command {}", quote(name));
    match LEFT_OUT.iter().find(|(_, names)| names.split(' ').any(|known| is(name, known))) {
        Some((family, _)) => format!("{unknown}: the gateway has no {family}"),
        None => unknown,
    }
}

impl Command {
    /// Whether it is meant to show or copy what its keys hold, as far as these `arguments` tell.
    pub(crate) fn reads(&self, arguments: &[Bytes]) -> bool {
        match self.handler {
            Handler::Data(spec) => match spec.name {
                "set" => arguments.iter().skip(2).any(|word| is(word, "get")),
                "del" | "unlink" | "mset" | "msetnx" | "msetex" => false,
                _ => spec.is_read() || spec.returns_value() || !matches!(spec.keys, Keys::One),
            },
            Handler::Script(_) => true,
            _ => false,
        }
    }

    /// The keys that these `arguments` name, if it uses data.
    pub(crate) fn keys(&self, arguments: &[Bytes]) -> Vec<Bytes> {
        match self.handler {
            Handler::Data(spec) => spec.keys_of(arguments).map(|keys| keys.to_vec()),
            Handler::Script(_) => split_keys(arguments).map(|(keys, _)| keys.to_vec()),
            _ => Ok(Vec::new()),
        }
        .unwrap_or_default()
    }

    pub(crate) fn accepts(&self, words: usize) -> bool {
        let words = words as i64;
        words == self.arity || (self.arity < 0 && words >= -self.arity)
    }
}
