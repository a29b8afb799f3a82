//! What a comparison with Valkey can't show: limits, damage, chance, and which keys are written.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use quorate_commands::{Cell, Pattern, Reply, SPECS, Value, format_double, parse};
use quorate_engine::envelope::Kind;
use quorate_protocol::record::MAX_VALUE;

/// Stores each key again after each command.
#[derive(Clone, Default)]
struct Keys {
    values: BTreeMap<Bytes, Value>,
    seed: u64,
    /// What the last command said of its keys.
    is_written: bool,
    has_overflowed: bool,
}

impl Keys {
    fn with(lines: &[&str]) -> Self {
        let mut keys = Self::default();
        for line in lines {
            assert!(!matches!(keys.run(line), Reply::Error(_)), "{line:.40}");
        }
        keys
    }

    fn run(&mut self, line: &str) -> Reply {
        let words = Vec::from_iter(line.split(' ').map(|word| Bytes::from(word.to_owned())));
        let command = match parse(&words, self.seed) {
            Ok(command) => command,
            Err(error) => return error,
        };
        let names = Vec::from_iter(BTreeSet::from_iter(command.keys.iter()));
        let places =
            Vec::from_iter(command.keys.iter().map(|it| names.binary_search(&it).unwrap()));
        let mut cells =
            Vec::from_iter(names.iter().map(|it| Cell::new(self.values.remove(*it), None)));
        let reply = command.effect.run(&mut cells, &places);
        self.is_written = cells.iter().any(|cell| cell.is_written);
        self.has_overflowed = cells.iter().any(|cell| cell.has_overflowed);
        for (place, cell) in cells.into_iter().enumerate() {
            let may_write =
                (0..places.len()).any(|it| places[it] == place && command.effect.writes(it));
            assert!(may_write || !cell.is_written, "{line:.40} wrote a key that it only reads");
            self.values.extend(cell.into_value().map(|value| (names[place].clone(), value)));
        }
        reply
    }
}

#[test]
fn each_name_is_in_the_table_once() {
    assert_eq!(BTreeSet::from_iter(SPECS.iter().map(|spec| spec.name)).len(), SPECS.len());
}

#[test]
fn a_collection_that_would_outgrow_its_record_stays_as_it_was() {
    let (most, more) = ("x".repeat(MAX_VALUE - 100), "y".repeat(100));
    let mut keys = Keys::with(&[
        &format!("HSET h a {most} b 1"),
        &format!("RPUSH l {most} b"),
        &format!("SADD s {most}"),
        &format!("ZADD z 1 {most}"),
        &format!("SADD s2 {more}"),
        "SET target 1",
    ]);
    let before = keys.values.clone();
    for line in [
        "HSET h b 2 c MORE",
        "HSETNX h c MORE",
        "HINCRBY h MORE 1",
        "HINCRBYFLOAT h b 1e200",
        "LPUSH l a HUGE",
        "LSET l 1 HUGE",
        "LINSERT l AFTER b HUGE",
        "SADD s a MORE",
        "SMOVE s2 s MORE",
        "SUNIONSTORE target s s2",
        "ZADD z 2 a 3 MORE",
        "ZINCRBY z 1 MORE",
        "ZUNIONSTORE target 2 z s2",
    ] {
        // A list has no limit, but each of its elements must fit a page.
        let whole = line.replace("MORE", &more).replace("HUGE", &"z".repeat(MAX_VALUE));
        assert_eq!(keys.run(&whole), Reply::too_large(), "{line}");
        assert!(keys.has_overflowed && !keys.is_written && keys.values == before, "{line}");
    }
    for line in [
        "SETRANGE target 1048576 a",
        "SETBIT target 8388608 1",
        "SETRANGE new 9223372036854775807 a",
    ] {
        assert!(
            matches!(keys.run(line), Reply::Error(text) if text.contains("maximum allowed size"))
        );
        assert!(keys.has_overflowed && keys.values == before, "{line}");
    }
    // A full collection can still turn, and trade one value for another.
    assert_eq!(keys.run("RPOPLPUSH l l"), Reply::text("b"));
    assert_eq!(keys.run(&format!("HSET h a 1 b {most}")), Reply::Integer(0));
}

#[test]
fn a_damaged_collection_gets_an_error_and_can_be_replaced() {
    let mut keys = Keys::default();
    let rubbish = Value { kind: Kind::Set, deadline: None, bytes: "rubbish".into() };
    keys.values.insert("s".into(), rubbish.clone());
    for line in ["SCARD s", "SADD s a", "SREM s a", "SPOP s", "SUNION t s", "ZUNIONSTORE t 1 s"] {
        assert_eq!(keys.run(line), Reply::damaged(), "{line}");
        assert!(!keys.is_written && keys.values[&b"s"[..]] == rubbish);
    }
    assert_eq!(keys.run("TYPE s"), Reply::status("set"));
    assert_eq!(keys.clone().run("SET s 1"), Reply::OK);
    assert_eq!(keys.run("DEL s"), Reply::Integer(1));
}

/// Otherwise an earlier write of unknown outcome could undo it.
#[test]
fn a_write_whose_goal_holds_is_still_a_write() {
    let keys = Keys::with(&["HSET h a 1", "RPUSH l a", "SADD s a", "ZADD z 1 a"]);
    let writes = "DEL x,UNLINK x,GETDEL x,PERSIST h,PERSIST x,HSET h a 1,HDEL h b,HDEL x a,\
        HGETDEL x FIELDS 1 a,LREM l 0 b,LTRIM l 0 -1,LTRIM x 0 0,LSET l 0 a,SADD s a,SREM x a,\
        SINTERSTORE x s y,ZADD z 1 a,ZREM z b,ZREMRANGEBYSCORE x 0 1";
    let others = "HSETNX h a 2,LPOP x,LPOP l 0,LPUSHX x a,LINSERT l AFTER b c,SPOP x,SMOVE s x b,\
        ZADD z NX 2 a,ZADD z GT 0 a,ZPOPMIN x,RENAMENX h l,COPY h l,SADD h a,HINCRBY h a b";
    for (lines, is_written) in [(writes, true), (others, false)] {
        for line in lines.split(',') {
            let mut after = keys.clone();
            after.run(line);
            assert!(after.is_written == is_written && after.values == keys.values, "{line}");
        }
    }
}

#[test]
fn a_deadline_stays_with_its_collection_and_ends_with_it() {
    for (line, deadlines) in [
        ("RPUSH l b", &[Some(7)][..]),
        ("RPOPLPUSH l l", &[Some(7)]),
        ("RPOPLPUSH l m", &[None]),
        ("RENAME l m", &[Some(7)]),
        ("COPY l m", &[Some(7), Some(7)]),
        ("LPOP l", &[]),
    ] {
        let mut keys = Keys::with(&["RPUSH l a"]);
        keys.values.values_mut().for_each(|value| value.deadline = Some(7));
        keys.run(line);
        assert_eq!(Vec::from_iter(keys.values.values().map(|it| it.deadline)), deadlines, "{line}");
    }
}

#[test]
fn the_seed_alone_decides_what_is_drawn() {
    let keys = Keys::with(&["SADD s a b c", "HSET h a 1 b 2 c 3", "ZADD z 1 a 2 b 3 c"]);
    for line in ["SPOP s", "SRANDMEMBER s", "HRANDFIELD h", "ZRANDMEMBER z"] {
        let draw = |seed| format!("{:?}", Keys { seed, ..keys.clone() }.run(line));
        assert!((0..40).all(|seed| draw(seed) == draw(seed)));
        let all = ["a", "b", "c"].map(|it| format!("{:?}", Reply::text(it)));
        assert_eq!(BTreeSet::from_iter((0..40).map(draw)), all.into(), "{line}");
    }
    let mut keys = keys;
    let (Reply::Set(mut all), Reply::Set(left)) = (keys.run("SPOP s 2"), keys.run("SMEMBERS s"))
    else {
        panic!()
    };
    all.extend(left);
    assert!(all.len() == 3 && ["a", "b", "c"].iter().all(|it| all.contains(&Reply::text(it))));
}

#[test]
fn a_short_request_gets_no_boundless_work() {
    let members = String::from_iter((0..10_000).map(|member| format!(" {member}")));
    let mut keys =
        Keys::with(&[&format!("HSET h a {}", "x".repeat(1 << 19)), &format!("SADD s{members}")]);
    keys.run("SETRANGE long 500000 x");
    for (line, error) in [
        ("SRANDMEMBER s -9223372036854775807".into(), "the reply would be longer"),
        ("HRANDFIELD h -100 WITHVALUES".into(), "the reply would be longer"),
        (format!("HMGET h{}", " a".repeat(100_000)), "the reply would be longer"),
        (format!("SUNION{}", " s".repeat(30_000)), "may combine"),
        (format!("BITOP OR t{}", " long".repeat(200)), "may combine"),
        ("LCS long long".into(), "the product"),
        (format!("SSCAN s 0 MATCH {}", "*".repeat(1025)), "a pattern may have"),
    ] {
        assert!(
            matches!(keys.run(&line), Reply::Error(text) if text.contains(error)),
            "{line:.40}"
        );
        assert!(keys.has_overflowed, "{line:.40} would fail alone in a transaction");
    }
    let pattern = Pattern::new(&[b"a*".repeat(500), b"b".into()].concat()).unwrap();
    assert!(!pattern.matches(&[b'a'; 2000]));
}

#[test]
fn numbers_are_spelled_as_in_redis() {
    let spellings = "0 -0 1 -1.5 0.1 inf -inf 1700000000123 4611686018427387904 1e+22 0.000001 1e-7 \
        1.234e-5 1234.56789012 1.5e+300 5e-324";
    for text in spellings.split(' ') {
        assert_eq!(format_double(text.parse().unwrap()), text);
    }
    for (old, amount, sum) in [
        ("0.1", "0.2", "0.3"),
        ("5000", "0.1", "5000.10000000000000009"),
        ("1", "-1", "0"),
        ("0", "-1e-18", "0"),
        ("1e22", "1e22", "20000000000000000000000"),
        ("100", "0", "100"),
    ] {
        let mut keys = Keys::with(&[&format!("SET k {old}")]);
        assert_eq!(keys.run(&format!("INCRBYFLOAT k {amount}")), Reply::text(sum));
    }
}
