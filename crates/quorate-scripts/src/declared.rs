//! Tells from a script's source which keys a run of it could read.

use quorate_commands::{Keys, find, is};

use crate::source::tokens;

/// Commands of Redis that the gateway lacks, and that show or copy the key which they name first.
const LEFT_OUT_READS: &str =
    "dump sort sort_ro move bitfield bitfield_ro pfcount geopos geosearch xrange xrevrange hgetex";

/// Whether the gateway lacks this command, which would have shown or copied its first key in Redis.
pub fn is_left_out_read(name: &[u8]) -> bool {
    LEFT_OUT_READS.split(' ').any(|known| is(name, known))
}

/// Which keys' contents a script or a command could show or copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reads {
    /// It only writes.
    Nothing,
    /// Those that it is given as keys.
    NamedKeys,
    /// Nothing shows that it keeps to those.
    AnyKey,
}

impl From<bool> for Reads {
    fn from(reads: bool) -> Self {
        if reads { Self::NamedKeys } else { Self::Nothing }
    }
}

/// It could read any key, unless each command is named in its call, and each that reads has the form
/// `redis.call('GET', KEYS[1], ...)`.
pub fn reads_of(source: &[u8]) -> Reads {
    let is_code = |token: &&[u8]| !token[0].is_ascii_whitespace() && !token.starts_with(b"--");
    let tokens = Vec::from_iter(tokens(source).filter(is_code));
    let (mut rest, mut reads, mut may_change_keys) = (&tokens[..], false, false);
    loop {
        rest = match rest {
            [] if reads && may_change_keys => return Reads::AnyKey,
            [] => return reads.into(),
            [b"redis" | b"server", b".", b"call" | b"pcall", call @ ..] => {
                let Some((is_read, rest)) = parse_call(call) else { return Reads::AnyKey };
                reads |= is_read;
                rest
            }
            // A concatenation gives the table to the other side's metamethod.
            [b"redis" | b"server", b".", b".", ..] => return Reads::AnyKey,
            [b"redis" | b"server", b".", rest @ ..] | [b"#", b"KEYS", rest @ ..] => rest,
            [b"redis" | b"server" | b"_G", ..] => return Reads::AnyKey,
            // In Redis, these run source that is not in sight.
            [b"loadstring", ..] | [b"load", b"(", ..] => return Reads::AnyKey,
            [token, rest @ ..] => {
                may_change_keys |= token == b"KEYS";
                rest
            }
        };
    }
}

/// Whether a call reads, and what follows its start. It is `None` if it may read an undeclared key.
fn parse_call<'a>(call: &'a [&'a [u8]]) -> Option<(bool, &'a [&'a [u8]])> {
    let [b"(", [b'"' | b'\'', name @ .., _], b"," | b")", rest @ ..] = call else { return None };
    let Some(spec) = find(name) else {
        let is_no_read = name.iter().all(u8::is_ascii_alphabetic) && !is_left_out_read(name);
        return is_no_read.then_some((false, rest));
    };
    match (spec.keys, rest) {
        (Keys::One, [b"KEYS", b"[", _, b"]", b",", rest @ ..])
        | (_, [b"KEYS", b"[", _, b"]", b")", rest @ ..]) => {
            Some((spec.is_read() || spec.returns_value(), rest))
        }
        (Keys::One, _) if !spec.is_read() && !spec.returns_value() => Some((false, rest)),
        _ => None,
    }
}

#[test]
fn only_plain_calls_on_declared_keys_pass() {
    let sure = [
        "return #redis.call('LRANGE', KEYS[1], 0, -1) -- redis.call(ARGV[1])",
        "if redis.call(\"get\",KEYS[1]) == ARGV[1] then return server.pcall('del', KEYS[1]) end",
        "for i = 1, #KEYS do redis.call('HSET', KEYS[i], 'at', redis.call('TIME')[1]) end",
        "for _, key in ipairs(KEYS) do redis.call('RPUSH', key .. ':log', 1) end",
        "return redis.error_reply('KEYS')",
        "local load = 1 return redis.pcall('PUBLISH', KEYS[1], load)",
    ];
    let unsure = [
        "return redis.call('GET', ARGV[1])",
        "return redis.call('GET', KEYS[1] or ARGV[1])",
        "return redis.call('GET', KEYS[1] .. ':more')",
        "return redis.call('MGET', KEYS[1], 'other')",
        "return redis.call('HGET', KEYS[1], redis.call('GET', 'other'))",
        "return redis.call('GE' .. 'T', 'other')",
        "return redis.call('GE\\84', 'other')",
        "return redis.call('LPOP', 'other')",
        "return redis.call('COPY', 'other', KEYS[1])",
        "return redis.call(unpack(ARGV))",
        "KEYS[1] = 'other' return redis.call('GET', KEYS[1])",
        "local KEYS = ARGV return redis.call('GET', KEYS[1])",
        "local call = redis.call return call('GET', 'other')",
        "return redis['call']('GET', 'other')",
        "return redis. --[[ a comment ]] call('GET', 'other')",
        "return redis .. setmetatable({}, {__concat = function(it) return it.call('GET', 'a') end})",
        "return _G['redis'].call('GET', 'other')",
        "return redis.call('SORT', KEYS[1], 'ALPHA')",
        "return redis.call('dump', KEYS[1])",
        "return loadstring(ARGV[1])()",
        "return load(function() return table.remove(ARGV) end)()",
    ];
    let (reading, writing) = sure.split_at(2);
    for (sources, reads) in
        [(writing, Reads::Nothing), (reading, Reads::NamedKeys), (&unsure, Reads::AnyKey)]
    {
        sources.iter().for_each(|it| assert_eq!(reads_of(it.as_bytes()), reads, "{it}"));
    }
}
