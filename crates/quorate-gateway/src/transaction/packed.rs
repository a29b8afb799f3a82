//! A transaction on its way to another gateway.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::Version;

use super::{Command, Key, Transaction};
use crate::action::Action;
use crate::judge::Judge;
use crate::limits::SETTLES_AT_ONCE;
use crate::order::{Reach, Received};
use crate::reading::Reading;
use crate::scripts::{Eval, PackedEval, Scripts};

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Packed {
    keys: Vec<Key<Version>>,
    commands: Vec<Command<PackedEval>>,
    carried: Vec<(usize, Action, Option<Reach>)>,
    reading: Option<Reading>,
    received: Received,
    is_bare: bool,
    is_merged: bool,
    /// Whether it has looked if it is a pop, and whether it has one timeout if it is a wave. A home of 0.5.0 ignores the latter.
    flag: bool,
    expected_bytes: Option<u32>,
}

impl<W> Key<W> {
    fn with<V>(&self, watched: Option<V>) -> Key<V> {
        let Self { may_write, is_locked, reach, must_settle, .. } = *self;
        Key { name: self.name.clone(), may_write, is_locked, reach, must_settle, watched }
    }
}

impl<S> Command<S> {
    fn convert<T>(self, script: impl FnOnce(S) -> Option<T>) -> Option<Command<T>> {
        Some(match self {
            Self::Data(places, effect) => Command::Data(places, effect),
            Self::Script(eval) => Command::Script(script(eval)?),
            Self::Answered(reply) => Command::Answered(reply),
        })
    }
}

impl Transaction {
    /// It is `None` for one that must run here: a script that may stray needs its connection's lanes, one that is slow to compile would
    /// hold up the home, and one that locks nothing gains nothing there. Nor could a home that runs out of
    /// time say which of many keys it has settled.
    pub(crate) fn pack(&self) -> Option<Packed> {
        if self.unsettled().len() > SETTLES_AT_ONCE {
            return None;
        }
        let declared = self.declare().filter(|_| self.locks());
        let may_stray = self.taken.is_some() && self.scripts().any(Eval::is_likely_to_stray);
        let keys = self.keys.iter().zip(declared.filter(|_| !may_stray)?);
        let commands = self.commands.iter().map(|it| it.clone().convert(|eval| eval.pack()));
        Some(Packed {
            keys: keys.map(|(key, declared)| key.with(declared.required)).collect(),
            commands: commands.collect::<Option<_>>()?,
            carried: self.carried.clone(),
            reading: self.reading,
            received: self.order.as_ref()?.1,
            is_bare: self.is_bare,
            is_merged: self.is_merged,
            flag: if self.is_merged { self.has_one_timeout } else { self.has_looked },
            expected_bytes: self.expected_bytes,
        })
    }
}

impl Packed {
    /// It is `None` if a script does not compile.
    pub(crate) fn unpack(self, scripts: &Scripts, judge: Judge) -> Option<Transaction> {
        let Self {
            keys,
            commands,
            carried,
            reading,
            received,
            is_bare,
            is_merged,
            flag,
            expected_bytes,
        } = self;
        let key =
            |key: &Key<Version>| key.with(key.watched.map(|version| Arc::new(version.into())));
        let command = |it: Command<_>| it.convert(|eval| scripts.unpack(eval).map(Arc::new));
        Some(Transaction {
            places: keys.iter().map(|key| key.name.clone()).zip(0..).collect(),
            keys: keys.iter().map(key).collect(),
            commands: commands.into_iter().map(command).collect::<Option<_>>()?,
            order: Some((judge, received)),
            carried,
            reading,
            is_bare,
            is_merged,
            has_looked: flag && !is_merged,
            has_one_timeout: flag && is_merged,
            expected_bytes,
            ..Transaction::default()
        })
    }
}

#[test]
fn a_scripts_first_call_can_go_home_once_it_has_written_only_its_own_keys() {
    let mut eval = Scripts::default().calling("time", &[]);
    (eval.invocation.keys, eval.is_read_only) = (vec!["a".into(), "b".into()], false);
    let habits = eval.habits.clone();
    [&habits.has_run, &habits.writes].into_iter().for_each(|it| it.set(false));
    let mut transaction = Transaction::of_script(eval).unwrap();
    let (write, questions) =
        (crate::order::Write::SAMPLE, tokio::sync::mpsc::unbounded_channel().0);
    let judge = Judge::Guest(crate::guest::Guest::new(0, write, questions));
    transaction.order = Some((judge, Received::default()));
    transaction.taken = Some(Arc::new(|_| false));
    let verdicts = [&habits.writes, &habits.has_run, &habits.strays].map(|habit| {
        habit.set(true);
        transaction.lock_likely_writes();
        transaction.pack().is_some()
    });
    assert_eq!(verdicts, [false, true, false]);
}

#[test]
fn a_wave_may_hold_as_much_at_a_home_as_at_its_origin() {
    let words = ["incr", "a"].map(bytes::Bytes::from);
    let command = quorate_commands::parse(&words, 0).unwrap();
    let mut wave = Transaction::for_merging(false, usize::MAX);
    assert!(wave.absorb(&Transaction::bare(&command.keys, command.effect).unwrap()));
    let questions = tokio::sync::mpsc::unbounded_channel().0;
    let judge = Judge::Guest(crate::guest::Guest::new(0, crate::order::Write::SAMPLE, questions));
    wave.order = Some((judge.clone(), Received::default()));
    for has_one_timeout in [false, true] {
        wave.has_one_timeout = has_one_timeout;
        let hosted = wave.pack().unwrap().unpack(&Scripts::default(), judge.clone()).unwrap();
        assert_eq!(hosted.max_held(), wave.max_held());
    }
}
