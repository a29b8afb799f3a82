//! Runs on given contents, with no cluster.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorate_client::keys::Role;
use quorate_client::{Content, History, Kind, Times};
use quorate_commands::{Anchor, Data, Edition, List, PageId, Pages, Value};
use quorate_protocol::time::{Now, SECOND};
use quorate_scripts::Limits;
use tokio::time::Instant;

use super::run::{Ran, Scope, Shown};
use super::runner::Runner;
use super::threads::Job;
use super::time::Aim;
use crate::budget::{Account, Budget};
use crate::clients::tests::of_silent_servers;
use crate::judge::{Caller, Judge};
use crate::limits::{DEFAULT_TIMEOUT, SHARED_BYTES};
use crate::order::Arrivals;
use crate::reading::Reading;
use crate::resources::Resources;
use crate::resp::Reply;
use crate::scripts::{Form, Scripts};
use crate::transaction::Transaction;

/// A runner for the arguments of an `EVAL`.
fn runner(arguments: &[&'static str], clock: Option<Reading>) -> Runner {
    Runner::new(job(arguments), clock, None)
}

fn job(arguments: &[&'static str]) -> Job {
    let (clients, _servers) = of_silent_servers(Role::Writer, 1);
    let room = Account::new(Budget::new(SHARED_BYTES)).reservation();
    let resources = Resources::new(tokio::sync::watch::channel(clients.into()).1, &room);
    let form = Form { by_digest: false, is_read_only: false };
    let arguments = Vec::from_iter(arguments.iter().map(|&word| word.into()));
    let scripts = Scripts::default();
    let eval = scripts.parse((form, &arguments), (&mut scripts.sent(), false), Default::default());
    let eval = eval.unwrap();
    let transaction = Transaction::of_script(eval).unwrap();
    let keys = transaction.declare().unwrap();
    let (transaction, declared) = (transaction.into(), keys.len());
    let scope =
        Scope { transaction, keys: keys.into(), declared, pages: Pages::new(64 << 20), resources };
    Job::new(scope, Instant::now() + Duration::from_secs(3600))
}

#[tokio::test]
async fn a_slow_script_does_not_run_on_its_callers_thread() {
    for (source, is_quick) in [
        ("return 1", true),
        ("for i = 1, 1e6 do end return 1", false),
        ("return #string.rep('x', 2e6) / 2e6", false),
        ("return #string.rep('x', 2e7) / 2e7", false),
        ("return string.find(string.rep('x', 2e3), 'x*y') or 1", false),
    ] {
        let mut runner = runner(&[source, "0"], None);
        let shown = || Shown { values: Vec::new(), histories: Vec::new() };
        assert_eq!(runner.try_now(shown()).is_some(), is_quick, "{source}");
        let ran = poll_fn(|context| runner.poll(context, shown())).await;
        assert!(matches!(ran, Ran::Done(it, _) if *it == Reply::Integer(1)), "{source}");
    }
}

/// The key was alive when it was read.
#[tokio::test]
async fn a_script_finds_no_key_alive_whose_deadline_is_before_its_time() {
    let now = Now::read().wall;
    let clock = Reading { times: Times { earlier: now - SECOND, later: now }, at: Instant::now() };
    for (source, deadline, counts) in [
        ("redis.call('time') return redis.call('incr', KEYS[1])", now, false),
        ("redis.call('get', KEYS[1]) return redis.call('time')", now, false),
        // Another command of its transaction may read the key.
        ("return redis.call('time')", now, false),
        ("redis.call('time') return redis.call('incr', KEYS[1])", now + 3600 * SECOND, true),
        ("return redis.call('incr', KEYS[1])", now, true),
    ] {
        let value = Content { deadline: Some(deadline), ..Content::string("1".into()) };
        let history = History { written_at: None, script_time: None };
        let shown = || Shown { values: vec![Some(value.clone())], histories: vec![history] };
        let mut runner = runner(&[source, "1", "k"], Some(clock));
        match poll_fn(|context| runner.poll(context, shown())).await {
            Ran::InDoubt(doubted, None) => assert_eq!((doubted, counts), (deadline, false)),
            ran => assert!(counts && matches!(ran, Ran::Done(..)), "{source}"),
        }
    }
}

/// The lifetime that one key has left tells the time, and the other was alive when it was read.
#[tokio::test]
async fn a_get_behind_a_lifetime_finds_no_key_alive_whose_deadline_is_before_that_time() {
    let now = Now::read().wall;
    let clock = Reading { times: Times { earlier: now, later: now }, at: Instant::now() };
    let value =
        |deadline| Some(Content { deadline: Some(deadline), ..Content::string("1".into()) });
    for (deadline, counts) in [(now, false), (now + 3600 * SECOND, true)] {
        let values = vec![value(now + 3600 * SECOND), value(deadline)];
        let histories = vec![History { written_at: None, script_time: None }; 2];
        let shown = || Shown { values: values.clone(), histories: histories.clone() };
        let source = "return {redis.call('pttl', KEYS[1]), redis.call('get', KEYS[2])}";
        let mut runner = runner(&[source, "2", "a", "b"], Some(clock));
        let ran = poll_fn(|context| runner.poll(context, shown())).await;
        assert_eq!(matches!(ran, Ran::Done(..)), counts);

        let mut wave = Transaction::for_merging(false, usize::MAX);
        for words in [["pttl", "a"], ["get", "b"]] {
            let words = words.map(Into::into);
            let command = quorate_commands::parse(&words, 0).unwrap();
            wave.add(&command.keys, command.effect);
        }
        let arrivals = Arrivals::new(DEFAULT_TIMEOUT, || Now::read().wall, || u64::MAX).unwrap();
        let (sender, due) = (arrivals.sender(1, &Default::default()), Instant::now());
        let received = sender.receive(due);
        wave.order = Some((Judge::Own(Caller { sender, due }), received));
        wave.set_time(clock);
        let marks = (&mut [false; 2][..], &Default::default());
        let ran = wave.run(&mut values.clone(), &mut [Vec::new(), Vec::new()], marks, |_| true);
        assert_eq!(ran.is_ok(), counts);
    }
}

/// Runs a script until it is done, as the store gives it the keys and pages that it lacks. Returns its reply, how many runs
/// that took, and the most keys that one was given.
fn run_to_its_end(
    arguments: &[&'static str],
    value: impl Fn(&str) -> Option<Value>,
    stored: &BTreeMap<PageId, Bytes>,
) -> (Reply, usize, usize) {
    let mut scope = Arc::into_inner(job(arguments).scope).unwrap();
    let (cpu, mut most) = (Duration::from_secs(3600), 0);
    for runs in 1.. {
        let values =
            Vec::from_iter(scope.keys.iter().map(|key| value(str::from_utf8(&key.name).unwrap())));
        let histories = vec![History { written_at: None, script_time: None }; values.len()];
        let limits = Limits { deadline: (Instant::now() + cpu).into(), cpu, memory: 64 << 20 };
        most = most.max(values.len());
        let ran = scope.run(&Shown { values, histories }, None, (limits, &|_| true));
        let wanted = scope.pages.wanted();
        wanted.iter().for_each(|(page, _)| scope.pages.supply(*page, Some(stored[page].clone())));
        match ran {
            _ if !wanted.is_empty() => {}
            Ran::NeedsKeys(keys, _) => scope.keys = keys.into(),
            Ran::Done(reply, _) => return (Arc::unwrap_or_clone(reply), runs, most),
            _ => break,
        }
    }
    panic!("the script has failed")
}

/// No run gets past the empty string that stands for its first missing element.
#[tokio::test]
async fn a_script_that_uses_an_element_of_each_of_many_long_lists_needs_few_runs() {
    let mut stored = BTreeMap::new();
    let mut long_list = |slot| {
        let short = Data::List(vec![format!("[1{:200}]", "").into_bytes(); 5000]).encode().unwrap();
        let mut list = List::open(short.bytes.into()).unwrap();
        let edition = Edition { recovered: Default::default(), time: 1 };
        stored.extend(list.spill((slot, &mut Anchor::default()), (0, edition), |_| true));
        Some(Content { kind: Kind::List, deadline: None, bytes: list.encode().unwrap() })
    };
    let lists = Vec::from_iter((0..8).map(&mut long_list));
    // They fail on the guess, use it in an undeclared key's name, and return because of it.
    for source in [
        "local sum = 0 for _, key in ipairs(KEYS) do
        sum = sum + cjson.decode(redis.call('lindex', key, 2500))[1] end return sum",
        "for _, key in ipairs(KEYS) do
        redis.call('get', 'job:' .. redis.call('lindex', key, 2500)) end return 8",
        "for _, key in ipairs(KEYS) do
        if redis.call('lindex', key, 2500) == '' then return key end end return 8",
    ] {
        let arguments = [source, "8", "0", "1", "2", "3", "4", "5", "6", "7"];
        let list = |name: &str| lists[name.parse::<usize>().ok()?].clone();
        let (reply, runs, _) = run_to_its_end(&arguments, list, &stored);
        assert!(reply == Reply::Integer(8) && runs <= 4, "{reply:?} in {runs} runs: {source}");
    }
}

/// It runs as a transaction does, with the CPU limits of a quick run.
#[tokio::test]
async fn a_script_that_parses_an_element_of_each_of_many_long_lists_needs_few_runs() {
    let source = "local sum = 0
        for _, key in ipairs(KEYS) do sum = sum + redis.call('lindex', key, 2500) end return sum";
    let job = job(&[source, "8", "a", "b", "c", "d", "e", "f", "g", "h"]);
    let (pages, mut stored) = (job.scope.pages.clone(), BTreeMap::new());
    let mut long_list = |slot| {
        let short = Data::List(vec![b"1".to_vec(); 5000]).encode().unwrap();
        let mut list = List::open(short.bytes.into()).unwrap();
        let edition = Edition { recovered: Default::default(), time: 1 };
        stored.extend(list.spill((slot, &mut Anchor::default()), (0, edition), |_| true));
        Some(Content { kind: Kind::List, deadline: None, bytes: list.encode().unwrap() })
    };
    let values = Vec::from_iter((0..8).map(&mut long_list));
    let histories = vec![History { written_at: None, script_time: None }; 8];
    let shown = || Shown { values: values.clone(), histories: histories.clone() };
    let (mut runner, mut ran) = (Runner::new(job, None, None), None);
    for _ in 0..3 {
        for (page, _) in pages.wanted() {
            pages.supply(page, Some(stored[&page].clone()));
        }
        ran = Some(poll_fn(|context| runner.poll(context, shown())).await);
    }
    assert!(matches!(ran, Some(Ran::Done(sum, _)) if *sum == Reply::Integer(8)));
}

/// A key that it does not use could be busy or large, and so fail it.
#[tokio::test]
async fn a_script_that_stops_early_is_given_no_key_behind_its_end() {
    let source = "for n = 0, 59 do
        if cjson.decode(redis.call('get', 'worker:' .. n)).free then return n end end";
    let value =
        |name: &str| Some(Content::string(format!(r#"{{"free": {}}}"#, name == "worker:2").into()));
    let (reply, _, keys) = run_to_its_end(&[source, "0"], value, &BTreeMap::new());
    assert_eq!((reply, keys), (Reply::Integer(2), 3));
}

/// The last attempt took 1,000 s, so the next is expected to have its keys as long from now.
#[tokio::test]
async fn a_script_that_names_a_key_by_the_time_takes_those_of_the_next_times_if_they_are_few() {
    let source = "return redis.call('incr', math.floor(redis.call('time')[1] / ARGV[1]))";
    let now = Now::read().wall;
    let clock = Reading { times: Times { earlier: now, later: now }, at: Instant::now() };
    for (window, expected) in [("250", 5..=6), ("1", 1..=1)] {
        let aim = Some(Aim::at(now - 1000 * SECOND));
        let mut runner = Runner::new(job(&[source, "0", window]), Some(clock), aim);
        let shown = || Shown { values: Vec::new(), histories: Vec::new() };
        let ran = poll_fn(|context| runner.poll(context, shown())).await;
        let Ran::NeedsKeys(keys, _) = ran else { panic!("it has no key") };
        assert!(expected.contains(&keys.len()) && keys.iter().all(|it| it.may_write), "{keys:?}");
    }
}
