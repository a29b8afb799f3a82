//! Lists that have pages, on a real cluster.

use std::future::poll_fn;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::task::Poll;
use std::thread;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use pollster::block_on;
use quorate_client::collections::{Command, Data, Execute, List, Reply};
use quorate_client::{
    Annotated, Client, Content, Declared, Entry, Kind, Loader, MAX_VALUE, Pager, Reason, Rewrite,
    Transaction,
};
use quorate_engine::composite::on_copies;

use crate::support::{PATIENCE, TestCluster};

pub fn lines(numbers: Range<usize>) -> Vec<Vec<u8>> {
    numbers.map(|number| format!("{number:099}").into()).collect()
}

fn run<T: Send + 'static>(client: &Client, command: Command<T>) -> T {
    client.execute(command).wait().unwrap()
}

fn say(client: &Client, command: &str) -> Reply {
    run(client, Command::raw(command.split(' ')))
}

fn whole(client: &Client, name: &str) -> Vec<Vec<u8>> {
    let content = client.get_whole(name).wait().unwrap().0.unwrap();
    let Some(Data::List(elements)) = Data::decode(content.kind, content.bytes) else { panic!() };
    elements
}

/// How many anchors and pages are left after a sweep.
fn swept(client: &Client) -> usize {
    // The first may meet one that the client has begun by itself.
    (0..2).for_each(|_| client.sweep_lists().wait().unwrap());
    let mut scan = client.scan().with_hidden_keys();
    let entries = std::iter::from_fn(|| scan.wait_next()).map(Result::unwrap);
    // One says how many slots there are.
    entries.filter(|entry| entry.kind == Kind::Hidden).count() - 1
}

#[test]
fn no_page_outlives_its_list_however_that_ends() {
    let cluster = TestCluster::start(2);
    let client = &cluster.client();
    let endings: [fn(&Client); 7] = [
        |it| _ = it.delete("k").wait().unwrap(),
        |it| _ = it.put("k", "a blind put").wait().unwrap(),
        |it| {
            assert!(block_on(it.expire("k", Some(Duration::from_millis(300)))).unwrap());
            while it.get_content("k").wait().unwrap().is_some() {}
        },
        |it| _ = say(it, "LTRIM k 1 0"),
        |it| _ = say(it, "RPOP k 1000"),
        |it| _ = [say(it, "SET j 1"), say(it, "RENAME j k")],
        |it| _ = [say(it, "RENAME k j"), say(it, "COPY j i"), say(it, "DEL i j")],
    ];
    for end in endings {
        run(client, List::new("k").push_back(lines(0..1000)));
        assert!(swept(client) > 40);
        assert_eq!(whole(client, "k"), lines(0..1000));
        end(client);
        assert_eq!(swept(client), 0);
        client.delete("k").wait().unwrap();
    }
}

#[test]
fn a_copy_and_its_source_go_their_own_ways() {
    let cluster = TestCluster::start(1);
    let client = &cluster.client();
    run(client, List::new("a").push_back(lines(0..1000)));
    let before = swept(client);
    _ = [say(client, "COPY a b"), say(client, "RENAME a c")];
    let keys = ["c", "d"].map(|it| Declared { name: it.into(), may_write: true, required: None });
    client.transact_declared(keys.into(), |contents| contents.swap(0, 1)).wait().unwrap();
    assert_eq!(swept(client), before, "they share their pages");
    run(client, List::new("b").push_back(lines(1000..1500)));
    run(client, List::new("d").push_back(lines(2000..2500)));
    run(client, List::new("b").trim(900, -1));
    assert!(swept(client) > before);
    assert_eq!(whole(client, "d"), [lines(0..1000), lines(2000..2500)].concat());
    client.delete("d").wait().unwrap();
    assert!(swept(client) < before * 2 / 3);
    assert_eq!(whole(client, "b"), lines(900..1500));

    // An anchor has room for 256 owners.
    let copy = |n| client.execute(Command::raw(["COPY", "b", &format!("{n:0999}")]));
    assert!(block_on(join_all((0..300).map(copy))).iter().all(|it| *it == Ok(Reply::Integer(1))));
    client.delete("b").wait().unwrap();
    swept(client);
    assert!((0..300).all(|n| whole(client, &format!("{n:0999}")) == lines(900..1500)));
}

#[test]
fn a_sweep_frees_no_page_of_a_list_that_moves_meanwhile() {
    let cluster = TestCluster::start(1);
    let (client, is_over) = (&cluster.client(), &AtomicBool::new(false));
    run(client, List::new("a").push_back(lines(0..200)));
    thread::scope(|scope| {
        for sweeper in [(); 2].map(|()| cluster.client()) {
            scope.spawn(move || {
                while !is_over.load(SeqCst) {
                    _ = sweeper.sweep_lists().wait();
                }
            });
        }
        let moves = ["COPY a b", "LTRIM a 0 0", "RENAME b c", "RENAME c a"].repeat(60);
        let moved = moves
            .iter()
            .try_for_each(|it| client.execute(Command::raw(it.split(' '))).wait().map(drop));
        is_over.store(true, SeqCst);
        moved.unwrap();
    });
    assert_eq!(whole(client, "a"), lines(0..200));
}

#[tokio::test]
async fn racing_pushes_and_pops_each_take_effect_once() {
    let cluster = TestCluster::start(1);
    let (clients, list) = (&[cluster.client(), cluster.client()], &List::new("k"));
    let push = async |number: usize| {
        let (client, command) =
            (&clients[number % 2], || list.push_back(lines(number..number + 1)));
        if !number.is_multiple_of(3) {
            return client.execute(command()).await.unwrap();
        }
        client
            .transact(async |tx: &mut Transaction| tx.execute(command()).await)
            .await
            .unwrap()
            .value
    };
    let pushes = join_all((0..50).map(async |caller| {
        let mut lengths = Vec::new();
        for number in 30 * caller..30 * (caller + 1) {
            lengths.push(push(number).await);
        }
        lengths
    }));
    let (lengths, stored) = (pushes.await.concat(), whole(&clients[0], "k"));
    assert!(lengths.iter().map(|length| &stored[length - 1]).eq(&lines(0..1500)));
    assert!(stored.len() == 1500 && swept(&clients[0]) > 30);

    let pops = join_all((0..50).map(async |caller| {
        let mut popped = Vec::new();
        let pop = || if caller % 4 < 2 { list.pop_front() } else { list.pop_back() };
        while let Some(element) = clients[caller % 2].execute(pop()).await.unwrap() {
            popped.push(element);
            drop((caller == 0).then(|| clients[0].sweep_lists()));
        }
        popped
    }));
    let mut popped = pops.await.concat();
    popped.sort();
    assert!(popped == lines(0..1500) && swept(&clients[0]) == 0);
}

#[test]
fn a_list_that_fits_no_transaction_is_scanned_loaded_and_edited_whole() {
    let cluster = TestCluster::start(1);
    let client = &cluster.client().with_timeout(4 * PATIENCE);
    let mut elements = [lines(0..30_000), vec![vec![7; MAX_VALUE - 5]; 2], lines(0..9)].concat();
    let Content { kind, bytes, .. } = Data::List(elements.clone()).encode().unwrap();
    let entry = Entry { name: "k".into(), kind, value: bytes, deadline: Some(9 << 50) };
    let mut loader = Loader::new(client);
    loader.put(entry.clone()).unwrap();
    loader
        .put_if(Entry { name: "k".into(), ..Entry::default() }, |held| {
            held.is_some_and(|it| it.bytes.len() < MAX_VALUE)
        })
        .unwrap();
    loader.drain().unwrap();
    assert_eq!(loader.take_refused(), [b"k"], "the condition is shown all of it");
    let mut scan = client.scan();
    assert!(scan.wait_next() == Some(Ok(entry)) && scan.wait_next().is_none());

    let head = client.get_content("k").wait().unwrap().unwrap();
    assert!(matches!(
        client.put_content("j", head).wait().unwrap_err().reason(),
        Reason::Refused(_)
    ));
    let (list, fifth) = (List::new("k"), elements[5].clone());
    assert_eq!(run(client, list.remove(&fifth)), 2);
    run(client, list.set(20_000, "new"));
    elements.retain(|element| *element != fifth);
    elements[20_000] = "new".into();
    swept(client);
    assert!(whole(client, "k") == elements);
}

#[test]
fn a_list_that_replaces_one_which_its_anchor_has_forgotten_keeps_its_pages() {
    let cluster = TestCluster::start(1);
    let client = &cluster.client();
    for replace in [&["RENAME k j"][..], &["COPY k j REPLACE", "DEL k"]] {
        run(client, List::new("k").push_back(lines(0..1000)));
        let mut scan = client.scan().with_hidden_keys();
        let mut entries = std::iter::from_fn(|| scan.wait_next()).map(Result::unwrap);
        let anchor = entries.find(|it| it.value.starts_with(b"\x01\0\0\0\x01\0\0\0k")).unwrap();
        _ = [say(client, "COPY k j"), say(client, "LPOP j")];
        // So does a restore of the anchor's group.
        client.put(anchor.name, anchor.value).wait().unwrap();
        replace.iter().for_each(|command| _ = say(client, command));
        swept(client);
        assert_eq!(whole(client, "j"), lines(0..1000));
        client.delete("j").wait().unwrap();
        assert_eq!(swept(client), 0);
    }
}

#[test]
fn an_anchor_that_names_endless_pages_does_not_hold_up_a_sweep() {
    let cluster = TestCluster::start(1);
    let client = &cluster.client();
    run(client, List::new("k").push_back(lines(0..100)));
    let mut scan = client.scan().with_hidden_keys();
    let mut entries = std::iter::from_fn(|| scan.wait_next()).map(Result::unwrap);
    let mut anchor = entries.find(|it| it.value.starts_with(b"\x01\0\0\0\x01\0\0\0k")).unwrap();
    // That is the highest byte of the end of its pages' numbers.
    *anchor.value.last_mut().unwrap() = 1;
    client.put(anchor.name, anchor.value).wait().unwrap();
    client.sweep_lists().wait().unwrap();
    assert_eq!(whole(client, "k"), lines(0..100));
}

#[tokio::test]
async fn no_call_stores_a_head_whose_pages_nothing_keeps() {
    let cluster = TestCluster::start(1);
    let client = &cluster.client();
    run(client, List::new("k").push_back(lines(0..500)));
    let old = client.get_content("k").await.unwrap();
    run(client, List::new("k").trim(250, -1));
    for name in ["other", "k"] {
        let key = || vec![Declared { name: name.into(), may_write: true, required: None }];
        let set = async |tx: &mut Transaction| {
            tx.get_contents(vec![name.into()]).await.map(|_| tx.set_content(name, old.clone()))
        };
        let [a, b, c] = [(); 3].map(|()| old.clone());
        for refusal in [
            client.transact(set).await.err(),
            client.update_content(name, move |it| it.clone_from(&a)).await.err(),
            client.transact_declared(key(), move |it| it[0].clone_from(&b)).await.err(),
            client
                .transact_annotated(usize::MAX, key(), move |_, it, _, _| {
                    it[0].clone_from(&c);
                    std::task::Poll::Ready(())
                })
                .await
                .err(),
        ] {
            assert!(matches!(refusal.unwrap().reason(), Reason::Refused(_)));
        }
    }
    // A key's own head may get a deadline.
    let expire = async |tx: &mut Transaction| {
        let head = tx.get_contents(vec!["k".into()]).await?.remove(0);
        tx.set_content("k", head.map(|it| Content { deadline: Some(9 << 50), ..it }));
        Ok::<_, quorate_client::Error>(())
    };
    client.transact(expire).await.unwrap();
    client.update_content("k", |it| it.as_mut().unwrap().deadline = Some(8 << 50)).await.unwrap();
    assert!(whole(client, "k") == lines(250..500));
    assert_eq!(client.get_content("other").await, Ok(None));
}

#[test]
fn no_call_of_a_queue_stores_a_head_whose_pages_nothing_keeps() {
    let cluster = TestCluster::start(1);
    let client = &cluster.client();
    run(client, List::new("k").push_back(lines(0..500)));
    let old = client.get_content("k").wait().unwrap();
    run(client, List::new("k").trim(250, -1));
    let (mut queue, by) = (client.queue(), Instant::now() + PATIENCE);
    for name in [&b"other"[..], b"k"] {
        let [a, b, c, d] = [(); 4].map(|()| old.clone());
        let set = |key: &mut Annotated, head: &Option<Content>| {
            key.content.clone_from(head);
            true
        };
        queue.put(0, by, name, old.as_ref().map(Content::borrowed));
        queue.update(0, by, name, move |it| it.clone_from(&a));
        queue.overwrite(0, by, name, 0, move || b.clone());
        queue.rewrite(0, by, name, Rewrite::Update, move |key| set(key, &c));
        queue.rewrite_timed(0, by, name, Rewrite::Update, move |key, _| set(key, &d));
    }
    // A key's own head may get a deadline.
    queue.update(1, by, b"k", |it| it.as_mut().unwrap().deadline = Some(8 << 50));
    block_on(poll_fn(|context| {
        queue.poll(context.waker(), |tag, result| match tag {
            0 => assert!(matches!(result.unwrap_err().reason(), Reason::Refused(_))),
            _ => drop(result.unwrap()),
        });
        if queue.is_empty() { Poll::Ready(()) } else { Poll::Pending }
    }));
    assert!(whole(client, "k") == lines(250..500));
    assert_eq!(client.get_content("other").wait(), Ok(None));
}

#[test]
fn the_short_runs_of_a_stack_are_joined() {
    let cluster = TestCluster::start(1);
    let (client, list) = (&cluster.client(), List::new("k"));
    let mut expected = Vec::new();
    for round in 0..120 {
        // A client that has just spilled a key lets it rest.
        let client = &cluster.client();
        let pushed = lines(70 * round..70 * (round + 1));
        let push = || list.push_back(&pushed);
        match round % 2 {
            0 => _ = run(client, push()),
            _ => _ = block_on(client.transact(async |tx| tx.execute(push()).await)).unwrap(),
        }
        run(client, list.trim(0, -41));
        expected.extend_from_slice(&pushed[..30]);
    }
    let head = client.get_content("k").wait().unwrap().unwrap().bytes;
    let runs = head.len() - quorate_commands::List::open(head.into()).unwrap().inline_bytes();
    assert!(runs < 2500, "its runs take {runs} bytes");
    swept(client);
    assert!(whole(client, "k") == expected);
}

#[test]
fn one_transaction_makes_more_lists_long_than_there_are_slots() {
    let cluster = TestCluster::start(1);
    let client = &cluster.client();
    let key = |it: usize| Declared { name: it.to_string().into(), may_write: true, required: None };
    let list = Data::List(lines(0..90)).encode().ok();
    let fill = move |contents: &mut [_]| contents.fill(list.clone());
    client.transact_declared((0..300).map(key).collect(), fill).wait().unwrap();
    assert!((0..300).all(|key| whole(client, &key.to_string()) == lines(0..90)));
}

/// Each spill adds an anchor and a page, so these would pass the limit on keys together.
#[test]
fn one_transaction_writes_thousands_of_lists_that_are_all_due_to_spill() {
    let cluster = TestCluster::start(1);
    let client = &cluster.client().with_timeout(Duration::from_secs(120));
    let key = |it: usize| Declared { name: it.to_string().into(), may_write: true, required: None };
    for count in [6, 9, 12] {
        let list = Data::List(vec![vec![1; 200]; count]).encode().ok();
        let fill = move |contents: &mut [_]| contents.fill(list.clone());
        client.transact_declared((0..3000).map(key).collect(), fill).wait().unwrap();
    }
    assert!(["0", "2999"].iter().all(|key| whole(client, key) == vec![vec![1; 200]; 12]));
}

#[test]
fn a_read_of_a_long_list_does_not_wait_to_be_polled() {
    let cluster = TestCluster::start(1);
    let (client, list, timeout) = (cluster.client(), List::new("k"), Duration::from_secs(15));
    run(&client, list.push_back(lines(0..200)));
    let read = client.with_timeout(timeout).execute(list.range(0, -1));
    thread::sleep(timeout);
    assert_eq!(read.wait().unwrap(), lines(0..200));
}

#[test]
#[should_panic(expected = "the scan holds the whole list")]
fn known_issue_a_scan_holds_all_of_a_long_list() {
    let cluster = TestCluster::start(1);
    let client = cluster.client();
    client.put_whole("k", Data::List(lines(0..100_000)).encode().unwrap()).wait().unwrap();
    let held = client.scan().wait_next().unwrap().unwrap().value.len();
    assert!(held <= quorate_client::spooled::MOST_IN_MEMORY, "the scan holds the whole list");
}

#[test]
fn transactions_keep_a_head_small_although_updates_would_rest() {
    let cluster = TestCluster::start(1);
    let (client, list) = (&cluster.client(), List::new("k"));
    let key = |name: &str| Declared { name: name.into(), may_write: true, required: None };
    for number in 0..200 {
        let push = move |own: &mut [Option<Content>]| {
            let held = own[0].take().and_then(|it| quorate_commands::List::open(it.bytes.into()));
            let mut held = held.unwrap_or_default();
            held.append(&Vec::from_iter(lines(number..number + 1).into_iter().map(Into::into)));
            let bytes = held.encode().unwrap().into();
            own[0] = Some(Content { kind: Kind::List, deadline: None, bytes });
            std::task::Poll::Ready(())
        };
        let (pager, keys) = (Pager::new(client), [key("k"), key("other")]);
        let pushed =
            pager.transact((usize::MAX, None), keys, move |_, own, _, _, _| on_copies(own, push));
        pushed.wait().unwrap();
        let head = client.get_content("k").wait().unwrap().unwrap().bytes;
        assert!(number < 20 || head.len() < 1200, "{} bytes at line {number}", head.len());
    }
    assert_eq!(run(client, list.range(0, -1)), lines(0..200));
}

#[test]
fn a_busy_lists_spill_is_left_to_the_next_transaction_which_runs_once() {
    let cluster = TestCluster::start(1);
    let (client, runs) = (&cluster.client(), Arc::new(AtomicUsize::new(0)));
    let key = |name: &str| Declared { name: name.into(), may_write: true, required: None };
    client.put_whole("k", Data::List(lines(0..100)).encode().unwrap()).wait().unwrap();
    let push = |number: usize| {
        let runs = runs.clone();
        let push = move |own: &mut [Option<Content>]| {
            runs.fetch_add(1, SeqCst);
            let mut held =
                quorate_commands::List::open(own[0].take().unwrap().bytes.into()).unwrap();
            held.append(&Vec::from_iter(lines(number..number + 20).into_iter().map(Into::into)));
            own[0] = Some(Content {
                kind: Kind::List,
                deadline: None,
                bytes: held.encode().unwrap().into(),
            });
            std::task::Poll::Ready(())
        };
        let keys = [key("k"), key("other")];
        Pager::new(client)
            .transact((usize::MAX, None), keys, move |_, own, _, _, _| on_copies(own, &push))
    };
    // Each push fills a page, so each would run twice.
    (100..1100).step_by(20).for_each(|number| _ = push(number).wait().unwrap());
    assert!(runs.load(SeqCst) < 75, "50 pushes ran {runs:?} times");
    let head = client.get_content("k").wait().unwrap().unwrap().bytes.len();
    assert!(head < 6144, "{head} bytes are more than three pushes and a page");
    assert_eq!(run(client, List::new("k").range(0, -1)), lines(0..1100));
}
