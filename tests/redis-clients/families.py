"""Random commands on collections, bits and parts of strings, for the differential test."""

import random
import re

# A word that begins with `$` is drawn from these. Each kind mostly meets its own keys.
ANY = b"h1 h2 l1 l2 s1 s2 z1 z2 t1 t2 differential:a".split()
SCORES = (
    b"0 1 2 3 -1 1.5 0.1 0.2 -2.25 1e3 .5 5. +4 inf -inf +inf 1e-7 0.00001234 1e22 1.5e300 "
    b"1700000000123 9007199254740993 123456789012345678901 4611686018427387904 1234.56789012"
).split()
WORDS: dict[bytes, list[bytes]] = {
    b"$any": ANY,
    **{b"$%c" % kind: [b"%c1" % kind, b"%c2" % kind] * 40 + ANY for kind in b"hlszt"},
    b"$zs": b"z1 z2 z1 z2 s1 lex".split() * 10 + ANY,
    b"$m": [*b"a b c ab ba 1 2 10 -3".split(), b"", b"\x00\xff", b"long" * 40],
    b"$v": b"0 1 -7 2.5 1e2 x 9223372036854775807".split(),
    b"$i": b"0 0 1 2 3 5 -1 -1 -2 -3 -6 17 100 -100".split(),
    b"$n": b"0 1 1 2 3 100".split(),
    b"$score": SCORES,
    b"$float": [*SCORES, b"-0.3", b"5000.1", b"1e-18", b"-1e22", b"1e4000"],
    b"$bound": SCORES + [b"(" + score for score in SCORES] + [b"-inf", b"+inf"] * 12,
    b"$lex": b"- + - + [a (a [b (b [ab (c [ ( [1".split(),
    b"$pattern": rb"* a* *a ? ?? [a-b]* [^a]* *[0-9] \a [ab l*g*g [b-a] [] a\ **b".split(),
}
JUNK = [
    *b"x nan 1e999 1e-999 -1 0 1 2 1.0 ( [ COUNT LIMIT WITHSCORES NX MATCH".split(),
    *(b"%d" % number for number in (2**63 - 1, -(2**63), 2**63)),
    *(b"", b" 1", b"1 "),
]

# `{...}` may be left out, and `a|b` is either. A form with `+` comes four times as often.
FORMS = b"""
+HSET|HMSET $h $m $v {$m $v} {$m $v} {$m $v}
HSETNX $h $m $v
HINCRBY $h $m $v
HINCRBYFLOAT $h $m $float
HGET|HEXISTS|HSTRLEN $h $m
HMGET|HDEL $h $m {$m} {$m}
HGETDEL $h FIELDS 2 $m $m
HLEN|HKEYS|HVALS|HGETALL $h
HRANDFIELD $h {$i} {WITHVALUES}
HSCAN $h 0 {MATCH $pattern} COUNT 1000 {NOVALUES}
+LPUSH|RPUSH|LPUSHX|RPUSHX $l $m {$m} {$m} {$m}
LPOP|RPOP $l {$n}
LLEN $l
LINDEX $l $i
LSET|LREM $l $i $m
LRANGE|LTRIM $l $i $i
LRANGE $l 0 -1
LINSERT $l BEFORE|after $m $m
LPOS $l $m {RANK $i} {COUNT $n} {MAXLEN $n}
LMOVE $l $l LEFT|right left|RIGHT
RPOPLPUSH $l $l
LMPOP 2 $l $l LEFT|RIGHT {COUNT $n}
BLPOP|BRPOP $l {$l} 0.001
BLMOVE $l $l LEFT|right left|RIGHT 0.001
BRPOPLPUSH $l $l 0.001
BLMPOP 0.001 2 $l $l LEFT|RIGHT {COUNT $n}
+SADD $s $m {$m} {$m} {$m}
SREM|SMISMEMBER $s $m {$m}
SISMEMBER $s $m
SCARD|SMEMBERS $s
SRANDMEMBER $s {$i}
SPOP $s {$n}
SSCAN $s 0 {MATCH $pattern} COUNT 1000
SMOVE $s $s $m
SINTER|SUNION|SDIFF $s {$s} {$s}
SINTERSTORE|SUNIONSTORE|SDIFFSTORE $s $s {$s} {$s}
SINTERCARD 2 $s $s {LIMIT $n}
+ZADD $z $score $m {$score $m} {$score $m} {$score $m}
+ZADD $z {NX|XX} {GT|LT} {CH} {INCR} $score $m {$score $m}
ZINCRBY $z $score $m
ZREM|ZMSCORE $z $m {$m}
ZSCORE $z $m
ZCARD $z
ZRANK|ZREVRANK $z $m {WITHSCORE}
ZCOUNT|ZREMRANGEBYSCORE $z $bound $bound
ZREMRANGEBYRANK $z $i $i
ZRANGE $z 0 -1 WITHSCORES
ZRANGE $z $i $i {REV} {WITHSCORES}
ZREVRANGE $z $i $i {WITHSCORES}
ZRANGE $z $bound $bound BYSCORE {REV} {LIMIT $i $i} {WITHSCORES}
ZRANGEBYSCORE|ZREVRANGEBYSCORE $z $bound $bound {WITHSCORES} {LIMIT $i $i}
ZRANGESTORE $z $z $i $i {REV}
ZRANGESTORE $z $z $bound $bound BYSCORE {REV} {LIMIT $i $i}
ZPOPMIN|ZPOPMAX $z {$n}
ZMPOP 2 $z $z MIN|max {COUNT $n}
BZPOPMIN|BZPOPMAX $z {$z} 0.001
BZMPOP 0.001 2 $z $z MIN|max {COUNT $n}
ZRANDMEMBER $z {$i} {WITHSCORES}
ZSCAN $z 0 {MATCH $pattern} COUNT 1000 {NOSCORES}
ZUNION|ZINTER 2 $zs $zs {WEIGHTS $score $score} {AGGREGATE SUM|MIN|MAX} {WITHSCORES}
ZUNIONSTORE|ZINTERSTORE $z 3 $zs $zs $zs {WEIGHTS $score $score $score} {AGGREGATE SUM|MIN|MAX}
ZDIFF 2 $zs $zs {WITHSCORES}
ZDIFFSTORE $z 2 $zs $zs
ZINTERCARD 2 $zs $zs {LIMIT $n}
ZADD lex 0 $m 0 $m 0 $m
ZLEXCOUNT|ZREMRANGEBYLEX lex $lex $lex
ZRANGEBYLEX|ZREVRANGEBYLEX lex $lex $lex {LIMIT $i $i}
ZRANGE lex $lex $lex BYLEX {REV} {LIMIT $i $i}
ZRANGESTORE $z lex $lex $lex BYLEX {REV} {LIMIT $i $i}
SET $t $v|$m {NX|XX} {GET}
SET $t $v IFEQ $v
GET|STRLEN|GETDEL|GETEX|INCR $t
APPEND|GETSET|DELIFEQ $t $v
INCRBYFLOAT $t $float
GETRANGE|SUBSTR $t $i $i
SETRANGE $t $n $m
SETBIT $t $i 0|1
GETBIT $t $i
BITCOUNT $t {$i $i} {BYTE|BIT}
BITPOS $t 0|1 {$i} {$i} {BYTE|BIT}
BITOP AND|OR|XOR|NOT $t $t {$t}
LCS $t $t {LEN} {IDX} {MINMATCHLEN $n} {WITHMATCHLEN}
MEMORY USAGE $any {SAMPLES $i}
MSETEX 2 $t $v $t $v {NX|XX} {KEEPTTL}
MSETEX 1 $t $v EXAT|PXAT 1|4000000001500
MGET|EXISTS|TOUCH $any $any {$any}
+DEL $any
TYPE|PEXPIRETIME|PERSIST $any
PEXPIREAT $any 4000000001500
RENAME|RENAMENX $any $any
COPY $any $any {REPLACE}
COPY $any $any DB 0 {REPLACE}
""".strip().splitlines()
FORMS += [form for form in FORMS if form.startswith(b"+")] * 3

# Redis gives these in no fixed order, and these at random.
UNORDERED = b"HKEYS HVALS HGETALL HSCAN SMEMBERS SSCAN SINTER SUNION SDIFF ZSCAN SCAN KEYS".split()
RANDOM = b"HRANDFIELD SRANDMEMBER SPOP ZRANDMEMBER".split()


def listings(chance: random.Random) -> list[list[bytes]]:
    """Commands on the whole namespace. The first makes Valkey drop its expired keys."""
    pattern, kind = chance.choice([b"*", b"?1", b"[^hl]*"]), chance.choice([b"zset", b"HASH", b"x"])
    scan = [b"SCAN", b"0", b"COUNT", b"1000"]
    filtered = [[*scan, b"MATCH", pattern], [*scan, b"TYPE", kind], [b"KEYS", pattern]]
    return [scan, *filtered, [b"DBSIZE"], [chance.choice([b"FLUSHDB", b"FLUSHALL"])], [b"DBSIZE"]]


def commands(chance: random.Random) -> list[list[bytes]]:
    """One command, which may have a mistake, and what must go with it."""
    form = chance.choice(FORMS).removeprefix(b"+")
    chosen = re.sub(rb" \{(.*?)\}", lambda part: chance.choice([b"", b" " + part[1]]), form)
    words = [chance.choice(word.split(b"|")) for word in chosen.split()]
    words = [chance.choice(WORDS.get(word, [word])) for word in words]
    # Ranges of names are defined only among equal scores, and Valkey has more databases
    # and later deadlines. A blocking pop would take a number for its timeout.
    if (
        chance.random() < 0.15
        and not form.startswith(b"ZADD lex")
        and not re.search(rb"DB|EXAT|EXPIRE|0\.001", form)
    ):
        place, junk = chance.randint(2, len(words)), chance.choice(JUNK)
        words[place : place + chance.randrange(2)] = [junk] * chance.randrange(2)
    if words[0] == b"MEMORY" and len(words) > 2:
        # Valkey counts a key that has expired until some other command looks at it.
        return [[b"EXISTS", words[2]], words]
    if words[0] == b"LCS":
        # INCRBYFLOAT can leave thousands of digits, which is past the gateway's limit for LCS.
        texts = [[b"SET", key, bytes(chance.choices(b"abc", k=12))] for key in words[1:3]]
        return [*texts, words]
    return [words, [b"DEL", words[1]]] if words[0] == b"SPOP" else [words]
