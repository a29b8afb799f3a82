//! The commands of each kind of collection, with Rust's types.

use std::ops::{Bound, RangeBounds};

use bytes::Bytes;

use super::replies::FromReply;
use super::{Command, word};

type Scored = Vec<(Vec<u8>, f64)>;

macro_rules! kind {
    ($(#[$doc:meta])* $kind:ident) => {
        $(#[$doc])*
        ///
        /// It only names a key. An absent key counts as empty, and a key is deleted with its last entry.
        #[derive(Clone, Debug, PartialEq, Eq)]
        pub struct $kind(Bytes);

        impl $kind {
            /// The one that the key `name` holds.
            pub fn new(name: impl AsRef<[u8]>) -> Self {
                Self(word(name))
            }

            /// Its key's name.
            pub fn name(&self) -> &[u8] {
                &self.0
            }

            fn command<T: FromReply>(&self, name: &'static str, rest: impl IntoIterator<Item = Bytes>) -> Command<T> {
                Command::new(&Vec::from_iter([name.into(), self.0.clone()].into_iter().chain(rest)))
            }
        }
    };
}

kind! {
    /// Fields with values.
    Hash
}
kind! {
    /// Elements in order. Positions count from 0 at the front, or from -1 at the back.
    List
}
kind! {
    /// Members, each once.
    Set
}
kind! {
    /// Members with scores, in the order of those. Ranks count from 0 at the lowest, or from -1 at the highest.
    SortedSet
}

fn text(number: impl ToString) -> Bytes {
    number.to_string().into()
}

/// A count for which there can't be too many entries.
fn count(count: usize) -> Bytes {
    text(count.min(u32::MAX as usize))
}

fn score(score: f64) -> Bytes {
    format!("{score:e}").into()
}

fn bounds(scores: impl RangeBounds<f64>) -> [Bytes; 2] {
    [(scores.start_bound(), "-inf"), (scores.end_bound(), "inf")].map(|bound| match bound {
        (Bound::Included(it), _) => score(*it),
        (Bound::Excluded(it), _) => format!("({it:e}").into(),
        (Bound::Unbounded, infinity) => infinity.into(),
    })
}

impl Hash {
    /// `HGET`: a field's value.
    pub fn get(&self, field: impl AsRef<[u8]>) -> Command<Option<Vec<u8>>> {
        self.command("hget", [word(field)])
    }

    /// `HMGET`: the values of one field or more.
    pub fn get_many(
        &self,
        fields: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Command<Vec<Option<Vec<u8>>>> {
        self.command("hmget", fields.into_iter().map(word))
    }

    /// `HGETALL`: every field with its value.
    pub fn get_all(&self) -> Command<Vec<(Vec<u8>, Vec<u8>)>> {
        self.command("hgetall", [])
    }

    /// `HEXISTS`: whether it has the field.
    pub fn contains(&self, field: impl AsRef<[u8]>) -> Command<bool> {
        self.command("hexists", [word(field)])
    }

    /// `HLEN`: how many fields it has.
    pub fn count(&self) -> Command<usize> {
        self.command("hlen", [])
    }

    /// `HSET`: sets one field or more, and gives how many are new.
    pub fn set(
        &self,
        fields: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
    ) -> Command<usize> {
        self.command(
            "hset",
            fields.into_iter().flat_map(|(field, value)| [word(field), word(value)]),
        )
    }

    /// `HSETNX`: sets a field that is absent, and gives whether it was.
    pub fn create(&self, field: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Command<bool> {
        self.command("hsetnx", [word(field), word(value)])
    }

    /// `HINCRBY`: adds to a field that is absent or holds a decimal integer, and gives the sum.
    pub fn increment(&self, field: impl AsRef<[u8]>, amount: i64) -> Command<i64> {
        self.command("hincrby", [word(field), text(amount)])
    }

    /// `HDEL`: removes one field or more, and gives how many were there.
    pub fn remove(&self, fields: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Command<usize> {
        self.command("hdel", fields.into_iter().map(word))
    }
}

impl List {
    /// `LINDEX`: the element at a position.
    pub fn get(&self, position: i64) -> Command<Option<Vec<u8>>> {
        self.command("lindex", [text(position)])
    }

    /// `LRANGE`: the elements from `first` to `last`, both included.
    pub fn range(&self, first: i64, last: i64) -> Command<Vec<Vec<u8>>> {
        self.command("lrange", [first, last].map(text))
    }

    /// `LLEN`: how many elements it has.
    pub fn count(&self) -> Command<usize> {
        self.command("llen", [])
    }

    /// `LPUSH`: puts one element or more at the front, each in turn, and gives the new length.
    pub fn push_front(
        &self,
        elements: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Command<usize> {
        self.command("lpush", elements.into_iter().map(word))
    }

    /// `RPUSH`: appends one element or more, and gives the new length.
    pub fn push_back(
        &self,
        elements: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Command<usize> {
        self.command("rpush", elements.into_iter().map(word))
    }

    /// `LPOP`: takes the first element.
    pub fn pop_front(&self) -> Command<Option<Vec<u8>>> {
        self.command("lpop", [])
    }

    /// `RPOP`: takes the last element.
    pub fn pop_back(&self) -> Command<Option<Vec<u8>>> {
        self.command("rpop", [])
    }

    /// `LSET`: replaces the element at a position, which must exist.
    pub fn set(&self, position: i64, element: impl AsRef<[u8]>) -> Command<()> {
        self.command("lset", [text(position), word(element)])
    }

    /// `LTRIM`: keeps only the elements from `first` to `last`, both included.
    pub fn trim(&self, first: i64, last: i64) -> Command<()> {
        self.command("ltrim", [first, last].map(text))
    }

    /// `LREM`: removes every element that equals this one, and gives how many did.
    pub fn remove(&self, element: impl AsRef<[u8]>) -> Command<usize> {
        self.command("lrem", [text(0), word(element)])
    }

    /// `LMOVE`: moves the first element to the back of `other`, and gives it.
    pub fn move_to(&self, other: &Self) -> Command<Option<Vec<u8>>> {
        self.command("lmove", [other.0.clone(), "left".into(), "right".into()])
    }
}

impl Set {
    /// `SISMEMBER`: whether it has the member.
    pub fn contains(&self, member: impl AsRef<[u8]>) -> Command<bool> {
        self.command("sismember", [word(member)])
    }

    /// `SMEMBERS`: every member.
    pub fn members(&self) -> Command<Vec<Vec<u8>>> {
        self.command("smembers", [])
    }

    /// `SCARD`: how many members it has.
    pub fn count(&self) -> Command<usize> {
        self.command("scard", [])
    }

    /// `SADD`: adds one member or more, and gives how many are new.
    pub fn add(&self, members: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Command<usize> {
        self.command("sadd", members.into_iter().map(word))
    }

    /// `SREM`: removes one member or more, and gives how many were there.
    pub fn remove(&self, members: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Command<usize> {
        self.command("srem", members.into_iter().map(word))
    }

    /// `SPOP`: takes a member at random.
    pub fn pop(&self) -> Command<Option<Vec<u8>>> {
        self.command("spop", [])
    }

    /// `SMOVE`: moves a member to `other`, and gives whether it was here.
    pub fn move_to(&self, other: &Self, member: impl AsRef<[u8]>) -> Command<bool> {
        self.command("smove", [other.0.clone(), word(member)])
    }

    /// `SUNION`: the members of this set or of any of `others`.
    pub fn union(&self, others: &[&Self]) -> Command<Vec<Vec<u8>>> {
        self.command("sunion", others.iter().map(|other| other.0.clone()))
    }

    /// `SINTER`: its members that all of `others` have too.
    pub fn intersection(&self, others: &[&Self]) -> Command<Vec<Vec<u8>>> {
        self.command("sinter", others.iter().map(|other| other.0.clone()))
    }

    /// `SDIFF`: its members that none of `others` has.
    pub fn difference(&self, others: &[&Self]) -> Command<Vec<Vec<u8>>> {
        self.command("sdiff", others.iter().map(|other| other.0.clone()))
    }
}

impl SortedSet {
    /// `ZSCORE`: a member's score.
    pub fn score(&self, member: impl AsRef<[u8]>) -> Command<Option<f64>> {
        self.command("zscore", [word(member)])
    }

    /// `ZRANK`: how many members are below this one.
    pub fn rank(&self, member: impl AsRef<[u8]>) -> Command<Option<usize>> {
        self.command("zrank", [word(member)])
    }

    /// `ZCARD`: how many members it has.
    pub fn count(&self) -> Command<usize> {
        self.command("zcard", [])
    }

    /// `ZCOUNT`: how many members have these scores.
    pub fn count_by_score(&self, scores: impl RangeBounds<f64>) -> Command<usize> {
        self.command("zcount", bounds(scores))
    }

    /// `ZRANGE`: the members from rank `first` to `last`, both included.
    pub fn range(&self, first: i64, last: i64) -> Command<Scored> {
        self.command("zrange", [text(first), text(last), "withscores".into()])
    }

    /// `ZRANGEBYSCORE`: the lowest members with these scores, up to `limit` of them.
    pub fn range_by_score(&self, scores: impl RangeBounds<f64>, limit: usize) -> Command<Scored> {
        let options = ["withscores".into(), "limit".into(), text(0), count(limit)];
        self.command("zrangebyscore", bounds(scores).into_iter().chain(options))
    }

    /// `ZADD`: sets the scores of one member or more, and gives how many are new.
    pub fn add(
        &self,
        members: impl IntoIterator<Item = (impl AsRef<[u8]>, f64)>,
    ) -> Command<usize> {
        self.command("zadd", members.into_iter().flat_map(|(member, it)| [score(it), word(member)]))
    }

    /// `ZINCRBY`: adds to a member's score, which begins at 0, and gives the sum.
    pub fn increment(&self, member: impl AsRef<[u8]>, amount: f64) -> Command<f64> {
        self.command("zincrby", [score(amount), word(member)])
    }

    /// `ZREM`: removes one member or more, and gives how many were there.
    pub fn remove(&self, members: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Command<usize> {
        self.command("zrem", members.into_iter().map(word))
    }

    /// `ZREMRANGEBYSCORE`: removes the members with these scores, and gives how many there were.
    pub fn remove_by_score(&self, scores: impl RangeBounds<f64>) -> Command<usize> {
        self.command("zremrangebyscore", bounds(scores))
    }

    /// `ZPOPMIN`: takes up to `limit` members, the lowest first.
    pub fn pop_lowest(&self, limit: usize) -> Command<Scored> {
        self.command("zpopmin", [count(limit)])
    }

    /// `ZPOPMAX`: takes up to `limit` members, the highest first.
    pub fn pop_highest(&self, limit: usize) -> Command<Scored> {
        self.command("zpopmax", [count(limit)])
    }
}
