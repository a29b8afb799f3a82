//! Hashes, lists, sets and sorted sets on a real cluster.

use std::sync::mpsc::channel;
use std::time::Duration;

use futures_util::future::join_all;
use quorate_client::collections::{Command, Data, Execute, Hash, List, Reply, Set, SortedSet};
use quorate_client::{Change, Client, Content, Error, Kind, MAX_VALUE, Reason, Transaction};
use quorate_commands::{Cell, parse};

use crate::support::TestCluster;

fn run<T: Send + 'static>(client: &Client, command: Command<T>) -> T {
    client.execute(command).wait().unwrap()
}

fn refusal<T: Send + 'static>(client: &Client, command: Command<T>) -> Reason {
    let Err(Error::NotApplied(reason)) = client.execute(command).wait() else { panic!() };
    reason
}

#[test]
fn each_method_is_its_command() {
    let cluster = TestCluster::start(2);
    let client = &cluster.client();
    let some = |text: &str| Some(Vec::from(text));

    let hash = Hash::new("hash");
    assert_eq!(run(client, hash.set([("a", "1"), ("b", "2")])), 2);
    assert!(!run(client, hash.create("a", "3")) && run(client, hash.create("c", "3")));
    assert_eq!(run(client, hash.increment("a", -5)), -4);
    assert_eq!(run(client, hash.remove(["b", "z"])), 1);
    assert_eq!((run(client, hash.get("c")), run(client, hash.count())), (some("3"), 2));
    assert_eq!(run(client, hash.get_many(["b", "a"])), [None, some("-4")]);
    assert_eq!(run(client, hash.get_all()), [("a".into(), "-4".into()), ("c".into(), "3".into())]);
    assert!(run(client, hash.contains("a")) && !run(client, hash.contains("b")));

    let (list, done) = (List::new("list"), List::new("done"));
    assert_eq!(run(client, list.push_back(["c", "d", "c", "e", "f", "g"])), 6);
    assert_eq!(run(client, list.push_front(["b", "a"])), 8);
    assert_eq!(
        (run(client, list.pop_front()), run(client, list.pop_back())),
        (some("a"), some("g"))
    );
    assert_eq!(run(client, list.remove("c")), 2);
    run(client, list.trim(0, -2));
    run(client, list.set(-1, "z"));
    assert_eq!(run(client, list.move_to(&done)), some("b"));
    assert_eq!(run(client, list.range(0, -1)), [b"d", b"z"]);
    assert_eq!((run(client, done.get(0)), run(client, done.count())), (some("b"), 1));

    let (set, other) = (Set::new("set"), Set::new("other"));
    assert_eq!(run(client, set.add(["a", "b", "c", "d", "a"])), 4);
    assert_eq!(run(client, set.remove(["d"])) + run(client, other.add(["b"])), 2);
    assert!(run(client, set.move_to(&other, "c")) && run(client, other.contains("c")));
    assert_eq!(run(client, set.union(&[&other, &set])), [b"a", b"b", b"c"]);
    assert_eq!(run(client, set.intersection(&[&other])), [b"b"]);
    assert_eq!(run(client, set.difference(&[&other])), [b"a"]);
    assert!(run(client, set.members()).contains(&run(client, set.pop()).unwrap()));
    assert_eq!(run(client, set.count()), 1);

    let sorted = SortedSet::new("sorted");
    let scored = |name: &str, score| (Vec::from(name), score);
    let members = [("a", f64::NEG_INFINITY), ("b", 1e-300), ("c", 2.0), ("d", 3.0), ("e", 4.0)];
    assert_eq!(run(client, sorted.add(members)), 5);
    assert_eq!(run(client, sorted.increment("c", 0.5)), 2.5);
    assert_eq!(
        (run(client, sorted.score("b")), run(client, sorted.rank("c"))),
        (Some(1e-300), Some(2))
    );
    assert_eq!(run(client, sorted.count_by_score(2.5..4.0)), 2);
    assert_eq!(run(client, sorted.range_by_score(1.0.., 1)), [scored("c", 2.5)]);
    assert_eq!(run(client, sorted.pop_lowest(1)), [scored("a", f64::NEG_INFINITY)]);
    assert_eq!(run(client, sorted.pop_highest(1)), [scored("e", 4.0)]);
    assert_eq!(run(client, sorted.remove_by_score(..=1.0)) + run(client, sorted.remove(["c"])), 2);
    assert_eq!(
        (run(client, sorted.range(0, -1)), run(client, sorted.count())),
        (vec![scored("d", 3.0)], 1)
    );

    assert_eq!(run(client, Command::raw(["RENAME", "sorted", "hash"])), Reply::OK);
    assert_eq!(run(client, Command::raw(["TYPE", "hash"])), Reply::status("zset"));
}

#[tokio::test]
async fn a_call_on_strings_neither_shows_nor_changes_a_collection() {
    let cluster = TestCluster::start(1);
    let (client, list) = (cluster.client(), List::new("k"));
    client.execute(list.push_back(["a"])).await.unwrap();
    let (stored, version) = client.get_versioned_content("k").await.unwrap();
    let errors = [
        client.get("k").await.err(),
        client.get_versioned("k").await.err(),
        client.multi_get(["k"]).await.remove(0).err(),
        client.snapshot(["other", "k"]).await.err(),
        client.create("k", "v").await.err(),
        client.compare_and_swap("k", Some(&stored.as_ref().unwrap().bytes), None).await.err(),
        client.swap_if_version("k", version, None).await.err(),
        client.update("k", |_| Change::Delete).await.err(),
        client.update_async("k", async |_| (Change::Delete, ())).await.err(),
        client.transact(async |tx: &mut Transaction| tx.get("k").await).await.err(),
        client.settle("k").await.err(),
        client.execute(Set::new("absent").union(&[&Set::new("k")])).await.err(),
    ];
    assert_eq!(errors, [(); 12].map(|()| Some(Error::NotApplied(Reason::WrongKind(Kind::List)))));
    assert_eq!(client.settle_content("k").await, Ok(stored));

    assert_eq!(client.expire("k", Some(Duration::from_secs(3600))).await, Ok(true));
    assert_eq!(client.execute(list.push_back(["b"])).await, Ok(2));
    assert!(client.get_content("k").await.unwrap().unwrap().deadline.is_some());
    assert_eq!(client.expire("k", None).await, Ok(true));
    assert_eq!(client.execute(list.count()).await, Ok(2));
    client.put("k", "v").await.unwrap();
    assert_eq!(
        client.execute(list.count()).await,
        Err(Error::NotApplied(Reason::WrongKind(Kind::String)))
    );
}

#[test]
fn a_refused_command_says_why_and_changes_nothing() {
    let cluster = TestCluster::start(1);
    let (client, hash) = (&cluster.client(), Hash::new("k"));
    run(client, hash.set([("word", vec![b'x'; MAX_VALUE / 2])]));
    let before = client.get_versioned_content("k").wait().unwrap();
    let refused = |message: &str| Reason::Refused(message.into());
    assert_eq!(
        refusal(client, hash.set([("more", vec![0; MAX_VALUE / 2])])),
        Reason::WouldOverflow
    );
    assert_eq!(refusal(client, hash.increment("word", 1)), refused("hash value is not an integer"));
    assert_eq!(
        refusal(client, SortedSet::new("z").add([("a", f64::NAN)])),
        refused("value is not a valid float")
    );
    assert!(refusal(client, Hash::new([0; 1025]).count()).to_string().contains("1025 bytes"));
    assert!(matches!(refusal(client, Command::raw(["EXPIRE", "k", "1"])), Reason::Refused(_)));
    assert_eq!(client.get_versioned_content("k").wait().unwrap(), before);

    client
        .put_content("k", Content { kind: Kind::Hash, ..Content::string("rubbish") })
        .wait()
        .unwrap();
    assert_eq!(refusal(client, hash.get("word")), Reason::Malformed);
}

#[tokio::test(flavor = "multi_thread")]
async fn rival_commands_each_take_effect_once_and_get_their_own_results() {
    let cluster = TestCluster::start(2);
    let clients = [cluster.client(), cluster.client()];
    let (queue, done, total) = (List::new("queue"), List::new("done"), Hash::new("total"));
    let pushes = (0..200).map(|n| clients[n % 2].execute(queue.push_back([n.to_string()])));
    let lengths = join_all(pushes).await;
    let pushed = clients[0].execute(queue.range(0, -1)).await.unwrap();
    assert_eq!(pushed.len(), 200);
    for (n, length) in lengths.into_iter().enumerate() {
        assert_eq!(pushed[length.unwrap() - 1], n.to_string().as_bytes());
    }

    let work = |n: usize| {
        let (client, queue, done, total) =
            (clients[n % 2].clone(), queue.clone(), done.clone(), total.clone());
        let function = async move |tx: &mut Transaction| {
            tx.execute(queue.move_to(&done)).await?;
            let count = tx.execute(total.increment("count", 1)).await?;
            assert!(tx.execute(total.contains("count")).await?);
            Ok::<_, Error>(count)
        };
        tokio::spawn(async move { client.transact(function).await.unwrap().value })
    };
    let mut counts =
        Vec::from_iter(join_all((0..20).map(work)).await.into_iter().map(Result::unwrap));
    counts.sort();
    assert_eq!(counts, Vec::from_iter(1..=20));
    assert_eq!(clients[1].execute(done.range(0, -1)).await.unwrap(), pushed[..20]);
}

fn items(cell: &Cell) -> Reply {
    let words = ["LRANGE", "k", "0", "-1"].map(Into::into);
    parse(&words, 0).unwrap().effect.run(&mut [cell.clone()], &[0])
}

#[test]
fn waiting_commands_share_one_cell_but_join_no_update_that_has_begun() {
    let cluster = TestCluster::start(1);
    let client = cluster.client().with_timeout(Duration::from_secs(3600));
    let ((entered, has_entered), (release, released)) = (channel(), channel::<()>());
    let blocker = client.update("other", move |_| {
        _ = (entered.send(()), released.recv());
        Change::Keep
    });
    has_entered.recv().unwrap();

    // The first has been submitted, so it takes no members, and the rest gather behind it.
    let first = client.execute(List::new("k").push_back(["a"]));
    drop(client.execute(List::new("k").push_back(["b"])));
    let third = client.update_cell(b"k", 0, |cell, _| {
        assert_eq!(items(cell), Reply::Array(["a", "b"].map(Reply::text).into()));
        false
    });
    // A command with less time waits for none of them.
    let hurried = client.with_timeout(Duration::from_secs(600)).update_cell(b"k", 0, |cell, _| {
        assert_eq!(items(cell), Reply::Array(vec![Reply::text("a")]));
        false
    });
    drop(release);
    let found = third.wait().unwrap().expect("it ran in a later update than the first");
    assert_eq!(Data::decode(found.kind, found.bytes.into()), Some(Data::List(vec!["a".into()])));
    assert!(first.wait() == Ok(1) && hurried.wait().is_ok() && blocker.wait().is_ok());
}

#[test]
fn a_command_on_several_keys_writes_a_key_that_it_leaves_as_it_was() {
    let cluster = TestCluster::start(1);
    let client = cluster.client();
    let set = || client.execute(Command::raw(["MSET", "a", "1", "b", "1"])).wait().unwrap();
    set();
    let before = client.watch("a").wait().unwrap();
    set();
    assert_ne!(client.watch("a").wait().unwrap(), before);
}
