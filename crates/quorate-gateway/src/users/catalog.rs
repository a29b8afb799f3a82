//! The names that a rule can give: each command with its categories, and what it needs of its keys.
//!
//! tests/redis-clients/differential_users.py compares it with what Valkey allows.

use std::borrow::Cow;
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use quorate_commands::{Index, Spec, integer, is};

/// What a pattern grants on a key, or what a command needs of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Access {
    pub(super) reads: bool,
    pub(super) writes: bool,
}

/// Either right is enough to learn that a key exists and how large it is, since writes' replies tell that too.
const ANY: Access = Access { reads: false, writes: false };
pub(super) const R: Access = Access { reads: true, writes: false };
pub(super) const W: Access = Access { reads: false, writes: true };
pub(super) const RW: Access = Access { reads: true, writes: true };

impl Access {
    pub(super) fn covers(self, need: Self) -> bool {
        self.reads >= need.reads && self.writes >= need.writes
    }
}

pub(crate) const CATEGORIES: &str = "keyspace read write set sortedset list hash string bitmap \
    hyperloglog geo stream pubsub admin fast slow blocking dangerous connection transaction scripting";

/// Commands' categories, what they need of their first key and of the others, and their names. A command that is
/// not `fast` is `slow`. A new command goes at the end, since gateways send each other rights by place.
#[rustfmt::skip]
const ROWS: &[(&str, [Access; 2], &str)] = &[
    ("keyspace read fast", [ANY; 2], "exists touch type dbsize"),
    ("keyspace read fast", [R; 2], "expiretime pexpiretime pttl ttl"),
    ("keyspace read", [R; 2], "scan"),
    ("keyspace read dangerous", [R; 2], "keys"),
    ("keyspace write fast", [W; 2], "expire expireat persist pexpire pexpireat unlink erase"),
    ("keyspace write fast", [RW, W], "renamenx settle"),
    ("keyspace write", [RW, W], "rename"),
    ("keyspace write", [R, W], "copy"),
    ("keyspace write", [W; 2], "del"),
    ("keyspace write dangerous", [W; 2], "flushall flushdb"),
    ("read", [ANY; 2], "memory|usage"),

    ("string read fast", [ANY; 2], "strlen"),
    ("string read fast", [R; 2], "get mget"),
    ("string read", [R; 2], "getrange lcs substr"),
    ("string write fast", [RW; 2], "decr decrby delifeq getdel getex getset incr incrby incrbyfloat"),
    ("string write fast", [W; 2], "append setnx"),
    ("string write", [W; 2], "mset msetex msetnx psetex set setex setrange"),
    ("bitmap read fast", [R; 2], "getbit"),
    ("bitmap read", [R; 2], "bitcount bitpos"),
    ("bitmap write", [RW; 2], "setbit"),
    ("bitmap write", [W, R], "bitop"),

    ("hash read fast", [ANY; 2], "hlen"),
    ("hash read fast", [R; 2], "hexists hget hmget hstrlen"),
    ("hash read", [R; 2], "hgetall hkeys hrandfield hscan hvals"),
    ("hash write fast", [RW; 2], "hgetdel hincrby hincrbyfloat"),
    ("hash write fast", [W; 2], "hdel hmset hset hsetnx"),

    ("list read fast", [ANY; 2], "llen"),
    ("list read", [R; 2], "lindex lpos lrange"),
    ("list write fast", [RW; 2], "lpop rpop"),
    ("list write fast", [W; 2], "lpush lpushx rpush rpushx"),
    ("list write", [W; 2], "linsert lrem lset ltrim"),
    ("list write", [RW; 2], "lmpop"),
    ("list write", [RW, W], "lmove rpoplpush"),
    ("list write blocking", [RW; 2], "blmpop blpop brpop"),
    ("list write blocking", [RW, W], "blmove brpoplpush"),

    ("set read fast", [ANY; 2], "scard"),
    ("set read fast", [R; 2], "sismember smismember"),
    ("set read", [R; 2], "sdiff sinter sintercard smembers srandmember sscan sunion"),
    ("set write fast", [RW, W], "smove spop"),
    ("set write fast", [W; 2], "sadd srem"),
    ("set write", [W, R], "sdiffstore sinterstore sunionstore"),

    ("sortedset read fast", [ANY; 2], "zcard"),
    ("sortedset read fast", [R; 2], "zcount zlexcount zmscore zrank zrevrank zscore"),
    ("sortedset read", [R; 2], "zdiff zinter zintercard zrandmember zrange zrangebylex zrangebyscore"),
    ("sortedset read", [R; 2], "zrevrange zrevrangebylex zrevrangebyscore zscan zunion"),
    ("sortedset write fast", [RW; 2], "zincrby zpopmax zpopmin"),
    ("sortedset write fast", [W; 2], "zadd zrem"),
    ("sortedset write", [W; 2], "zremrangebylex zremrangebyrank zremrangebyscore"),
    ("sortedset write", [RW; 2], "zmpop"),
    ("sortedset write", [W, R], "zdiffstore zinterstore zrangestore zunionstore"),
    ("sortedset write blocking fast", [RW; 2], "bzpopmax bzpopmin"),
    ("sortedset write blocking", [RW; 2], "bzmpop"),

    ("scripting", [RW; 2], "eval evalsha"),
    ("scripting", [R; 2], "eval_ro evalsha_ro"),
    ("scripting", [ANY; 2], "script|exists script|flush script|kill script|load script|show"),
    ("transaction fast", [ANY; 2], "discard multi unwatch watch"),
    ("transaction", [ANY; 2], "exec quorate.resolve"),
    ("connection fast", [ANY; 2], "auth echo hello ping quit reset select"),
    ("connection", [ANY; 2], "client|getname client|id client|reply client|setinfo client|setname"),
    ("connection", [ANY; 2], "client|tracking command command|count command|docs command|getkeys"),
    ("connection", [ANY; 2], "command|info command|list"),
    ("connection blocking", [ANY; 2], "wait waitaof"),
    ("connection admin dangerous", [ANY; 2], "client|kill"),
    ("admin dangerous", [ANY; 2], "config|get"),
    ("dangerous", [ANY; 2], "info"),
    ("fast", [ANY; 2], "time"),
    ("", [ANY; 2], "acl acl|cat acl|whoami client config memory script"),
];

/// Redis's commands that nobody can run here, so that any rule about them holds. Other names are mistakes.
const LACKING: &str = "asking bgrewriteaof bgsave bitfield bitfield_ro cluster clusterscan commandlog \
    debug dump failover fcall fcall_ro function geoadd geodist geohash geopos georadius georadius_ro \
    georadiusbymember georadiusbymember_ro geosearch geosearchstore hexpire hexpireat hexpiretime hgetex \
    hpersist hpexpire hpexpireat hpexpiretime hpttl hsetex httl lastsave latency lolwut migrate module \
    monitor move object pfadd pfcount pfdebug pfmerge pfselftest psubscribe psync publish pubsub \
    punsubscribe randomkey readonly readwrite replconf replicaof restore restore-asking role save shutdown \
    slaveof slowlog sort sort_ro spublish ssubscribe subscribe sunsubscribe swapdb sync unsubscribe \
    xack xadd xautoclaim xclaim xdel xgroup xinfo xlen xpending xrange xread xreadgroup xrevrange \
    xsetid xtrim acl|deluser acl|dryrun acl|genpass acl|getuser acl|help acl|list acl|load acl|log acl|save \
    acl|setuser acl|users client|caching client|capa client|getredir client|help client|import-source \
    client|info client|list client|no-evict client|no-touch client|pause client|trackinginfo \
    client|unblock client|unpause command|getkeysandflags command|help config|help config|resetstat \
    config|rewrite config|set memory|doctor memory|help memory|malloc-stats memory|purge memory|stats \
    script|debug script|help";

pub(super) struct Entry {
    /// In lower case, with `|` before a subcommand.
    pub(super) name: &'static str,
    categories: &'static str,
    needs: [Access; 2],
    spec: Option<&'static Spec>,
    has_subcommands: bool,
}

/// The first stands for any other command, which only `+@all` allows.
pub(super) static ENTRIES: LazyLock<Vec<Entry>> = LazyLock::new(|| {
    let names = || ROWS.iter().flat_map(|row| row.2.split(' ').map(move |name| (name, row)));
    let entry = |name: &'static str, categories, needs| Entry {
        name,
        categories,
        needs,
        spec: quorate_commands::find(parent(name).unwrap_or(name).as_bytes()),
        has_subcommands: names().any(|(other, _)| parent(other) == Some(name)),
    };
    let known = names().map(|(name, (categories, needs, _))| entry(name, *categories, *needs));
    [entry("", "", [RW; 2])].into_iter().chain(known).collect()
});

fn parent(name: &str) -> Option<&str> {
    name.split_once('|').map(|(parent, _)| parent)
}

fn find(name: &[u8]) -> Option<usize> {
    static INDEX: LazyLock<Index> = LazyLock::new(|| Index::new(ENTRIES.iter().map(|it| it.name)));
    INDEX.find(name)
}

/// The place of a request's command in [`ENTRIES`].
pub(super) fn place_of(name: &[u8], arguments: &[Bytes]) -> usize {
    let place = find(name).unwrap_or(0);
    let word = arguments.first().filter(|_| ENTRIES[place].has_subcommands);
    word.and_then(|word| find(&[name, b"|", word].concat())).unwrap_or(place)
}

/// The places of the commands that a rule means by `name`, which is in lower case. It is `None` for a mistake.
pub(super) fn select(name: &str) -> Option<Vec<usize>> {
    let places = |test: &dyn Fn(&Entry) -> bool| {
        Vec::from_iter((0..ENTRIES.len()).filter(|&place| test(&ENTRIES[place])))
    };
    match name.strip_prefix('@') {
        Some("all") => Some(places(&|_| true)),
        Some(category) => has(CATEGORIES, category).then(|| places(&|it| it.is_in(category))),
        None if name.is_empty() => None,
        None if has(LACKING, name) || parent(name).is_some_and(|it| has(LACKING, it)) => {
            Some(Vec::new())
        }
        None => Some(places(&|it| it.name == name || parent(it.name) == Some(name)))
            .filter(|places| !places.is_empty()),
    }
}

/// The commands of a category, if there is one with this name in lower case.
pub(crate) fn members(category: &str) -> Option<impl Iterator<Item = &'static str>> {
    let members = ENTRIES.iter().filter(|it| it.is_in(category)).map(|it| it.name);
    has(CATEGORIES, category).then_some(members)
}

fn has(words: &str, word: &str) -> bool {
    words.split(' ').any(|it| it == word)
}

impl Entry {
    fn is_in(&self, category: &str) -> bool {
        let is_slow = !has(self.categories, "fast") && !self.name.is_empty();
        has(self.categories, category) || category == "slow" && is_slow
    }

    /// Its keys. A command whose keys can't be found fails for that.
    pub(super) fn keys<'a>(&self, arguments: &'a [Bytes]) -> Cow<'a, [Bytes]> {
        let declared = || arguments.get(2..)?.get(..integer(&arguments[1])?.try_into().ok()?);
        match (self.spec, self.name) {
            (Some(spec), _) => spec.keys_of(arguments).unwrap_or_default(),
            (_, "watch" | "settle" | "erase") => arguments.into(),
            (_, "eval" | "evalsha" | "eval_ro" | "evalsha_ro") => {
                declared().unwrap_or_default().into()
            }
            _ => Cow::default(),
        }
    }

    /// What it needs of its first key, and of the others.
    pub(super) fn needs(&self, arguments: &[Bytes]) -> [Access; 2] {
        let after = |skipped| arguments.iter().skip(skipped);
        let shows_value = match self.name {
            "set" => after(2).any(|option| is(option, "get") || is(option, "ifeq")),
            // Its other options have two letters, and the first score ends them.
            "zadd" => after(1)
                .take_while(|word| {
                    word.len() == 2 && word[0].is_ascii_alphabetic() || is(word, "incr")
                })
                .any(|option| is(option, "incr")),
            _ => false,
        };
        if shows_value { [RW; 2] } else { self.needs }
    }

    /// Whether it may delete any key at all.
    pub(super) fn is_flush(&self) -> bool {
        matches!(self.name, "flushdb" | "flushall")
    }
}

#[test]
fn no_command_that_writes_its_key_needs_less_than_the_right_to() {
    for spec in quorate_commands::SPECS.iter().filter(|spec| spec.name != "memory") {
        let entry = &ENTRIES[find(spec.name.as_bytes()).expect(spec.name)];
        assert_eq!(entry.is_in("read"), spec.is_read(), "{}", spec.name);
        assert_eq!(entry.needs.iter().any(|need| need.writes), !spec.is_read(), "{}", spec.name);
    }
}

#[test]
fn the_places_of_commands_are_pinned() {
    let names = Vec::from_iter(ENTRIES.iter().map(|it| it.name));
    let pinned = [""].into_iter().chain(include_str!("places.txt").split_whitespace());
    assert_eq!(
        names,
        Vec::from_iter(pinned),
        "only a name added at the end keeps the wire version"
    );
}
