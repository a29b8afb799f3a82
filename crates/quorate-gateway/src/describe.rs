//! What the gateway says about itself: COMMAND and CONFIG GET.

use bytes::Bytes;
use quorate_commands::{Keys, Pattern};
use quorate_protocol::record::MAX_VALUE;
pub(crate) use quorate_scripts::REDIS_VERSION;

use crate::command::{self, COMMANDS, Command, Handler, is};
use crate::limits::MAX_CONNECTIONS;
use crate::resp::{Reply, unknown_subcommand};
use crate::scripts::split_keys;

pub(crate) fn command(arguments: &[Bytes]) -> Reply {
    let all = || Reply::Array(COMMANDS.iter().map(entry).collect());
    match arguments {
        [] => all(),
        [word] if is(word, "info") => all(),
        [word, names @ ..] if is(word, "info") => {
            let describe = |name: &Bytes| command::find(name).map(|index| entry(&COMMANDS[index]));
            Reply::Array(names.iter().map(|name| describe(name).unwrap_or(Reply::Null)).collect())
        }
        [word] if is(word, "count") => Reply::Integer(COMMANDS.len() as i64),
        [word, filter @ ..] if is(word, "list") => list(filter),
        [word, words @ ..] if is(word, "getkeys") => keys(words),
        [word, ..] if is(word, "count") => Reply::wrong_arity("command|count"),
        [word, ..] if is(word, "docs") => Reply::Map(Vec::new()),
        [word, ..] => unknown_subcommand(word),
    }
}

/// Redis's patterns ignore case here.
fn pattern(word: &[u8]) -> Result<Pattern, Reply> {
    Pattern::new(&word.to_ascii_lowercase())
}

fn list(filter: &[Bytes]) -> Reply {
    let pattern = match filter {
        [] => pattern(b"*"),
        [by, kind, word] if is(by, "filterby") && is(kind, "pattern") => pattern(word),
        [by, kind, _] if is(by, "filterby") && (is(kind, "module") || is(kind, "aclcat")) => {
            return Reply::Array(Vec::new());
        }
        _ => return Reply::syntax_error(),
    };
    let names = COMMANDS.iter().map(|command| command.name);
    pattern.map_or_else(
        |error| error,
        |it| {
            Reply::Array(
                names.filter(|name| it.matches(name.as_bytes())).map(Reply::text).collect(),
            )
        },
    )
}

fn keys(words: &[Bytes]) -> Reply {
    let Some((name, arguments)) = words.split_first() else {
        return Reply::wrong_arity("command|getkeys");
    };
    let Some(command) = command::find(name).map(|index| &COMMANDS[index]) else {
        return Reply::error("Invalid command specified");
    };
    let keys = match command.handler {
        Handler::Local | Handler::Session | Handler::List | Handler::Scripted
            if command.name != "watch" =>
        {
            return Reply::error("The command has no key arguments");
        }
        _ if !command.accepts(words.len()) => {
            return Reply::error("Invalid number of arguments specified for command");
        }
        Handler::Data(spec) => spec.keys_of(arguments),
        Handler::Script(_) => split_keys(arguments).map(|(keys, _)| keys.into()),
        _ => Ok(arguments.into()),
    };
    match keys {
        Ok(keys) => Reply::Array(keys.iter().cloned().map(Reply::Bulk).collect()),
        Err(_) => Reply::error("Invalid arguments specified for command"),
    }
}

/// Name, arity, flags, first key, last key and step, then four sets that are empty here.
fn entry(command: &Command) -> Reply {
    let (keys, is_read) = match &command.handler {
        Handler::Data(spec) => {
            let keys = match spec.keys {
                Keys::One => [1, 1, 1],
                Keys::Two => [1, 2, 1],
                Keys::Movable(_) => [0, 0, 0],
                Keys::All => [1, -1, 1],
                Keys::AllButLast => [1, -2, 1],
                Keys::Pairs => [1, -1, 2],
            };
            (keys, Some(spec.is_read()))
        }
        Handler::Script(form) => ([0, 0, 0], form.is_read_only.then_some(true)),
        Handler::List => ([0, 0, 0], Some(!command.name.starts_with("flush"))),
        Handler::Remedy(_) => ([1, 1, 1], Some(false)),
        Handler::Session if command.name == "watch" => ([1, -1, 1], None),
        Handler::Session | Handler::Local | Handler::Scripted => ([0, 0, 0], None),
    };
    // Clients and proxies go by these flags to route a command, or to send it again.
    let flag = is_read.map(|is_read| if is_read { "readonly" } else { "write" });
    let is_movable =
        matches!(command.handler, Handler::Data(spec) if matches!(spec.keys, Keys::Movable(_)));
    let flags = Reply::Set(
        flag.into_iter().chain(is_movable.then_some("movablekeys")).map(Reply::status).collect(),
    );
    let mut fields = vec![Reply::text(command.name), Reply::Integer(command.arity), flags];
    fields.extend(keys.map(Reply::Integer));
    fields.resize(10, Reply::Set(Vec::new()));
    Reply::Array(fields)
}

pub(crate) fn config(arguments: &[Bytes]) -> Reply {
    let (word, asked) = (&arguments[0], &arguments[1..]);
    if !is(word, "get") {
        return unknown_subcommand(word);
    }
    if asked.is_empty() {
        return Reply::wrong_arity("config|get");
    }
    // The settings under which Redis comes nearest to what the store does.
    let settings = [
        ("appendfsync", "always".to_owned()),
        ("appendonly", "yes".to_owned()),
        ("databases", "1".to_owned()),
        ("maxclients", MAX_CONNECTIONS.to_string()),
        ("maxmemory", "0".to_owned()),
        ("maxmemory-policy", "noeviction".to_owned()),
        ("proto-max-bulk-len", MAX_VALUE.to_string()),
        ("save", String::new()),
        ("timeout", "0".to_owned()),
    ];
    let show = |(name, value): (&'static str, String)| {
        let word =
            asked.iter().find(|word| pattern(word).is_ok_and(|it| it.matches(name.as_bytes())))?;
        // A name that is spelled out comes back as it was spelled.
        let name = if is(word, name) {
            Reply::Bulk(Bytes::copy_from_slice(word))
        } else {
            Reply::text(name)
        };
        Some((name, Reply::Bulk(value.into())))
    };
    Reply::Map(settings.into_iter().filter_map(show).collect())
}
