//! Each call of the library, against a running cluster.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::mpsc;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use quorate_client::keys::Role;
use quorate_client::rotation::Rotator;
use quorate_client::{
    Cause, Change, Client, Content, Entry, Error, ErrorKind, Loader, MAX_NAME, MAX_VALUE, Options,
    Queue, Reason, Tuning,
};
use quorate_protocol::certificate::CertificateError;

use crate::support::{PATIENCE, TestCluster};

fn some(text: &str) -> Option<Vec<u8>> {
    Some(text.into())
}

fn increment(value: Option<&[u8]>) -> Change {
    let count = value.map_or(0, |bytes| u64::from_le_bytes(bytes.try_into().unwrap()));
    Change::Set((count + 1).to_le_bytes().into())
}

/// Waits for all of the queue's results, and sorts them by tag.
async fn results(queue: &mut Queue) -> Vec<Result<Option<Vec<u8>>, Error>> {
    let mut results = BTreeMap::new();
    std::future::poll_fn(|context| {
        queue.poll(context.waker(), |tag, result| assert!(results.insert(tag, result).is_none()));
        if queue.is_empty() { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
    results.into_values().map(|result| Ok(result?.map(|content| content.bytes))).collect()
}

#[tokio::test]
async fn a_queue_gives_each_result_once_and_none_of_a_queue_that_was_dropped() {
    let cluster = TestCluster::start(1);
    let (client, deadline) = (cluster.client(), Instant::now() + PATIENCE);
    let mut dropped = client.queue();
    (0..100).for_each(|tag| {
        dropped.put(tag, deadline, &tag.to_le_bytes(), Some(Content::string(b"dropped")))
    });
    dropped.poll(Waker::noop(), |_, _| {});
    drop(dropped);

    let mut queue = client.queue();
    for (tag, name) in (0..).zip([b"a", b"b", b"c", b"d"]) {
        queue.put(tag, deadline, name, Some(Content::string(name)));
    }
    assert_eq!(results(&mut queue).await, [Ok(None), Ok(None), Ok(None), Ok(None)]);
    queue.get(0, deadline, b"a");
    queue.update(1, deadline, b"b", |it| *it = Some(Content::string("new".into())));
    queue.settle(2, deadline, b"c");
    queue.put(3, deadline, b"d", None);
    queue.get(4, deadline, &[0; MAX_NAME + 1]);
    queue.update(5, deadline, b"e", |it| *it = Some(Content::string(vec![0; MAX_VALUE + 1])));
    let refusals = [Reason::NameTooLong(MAX_NAME + 1), Reason::ValueTooLong(MAX_VALUE + 1)];
    let expected = [some("a"), some("b"), some("c"), None].map(Ok).into_iter();
    let expected: Vec<_> = expected.chain(refusals.map(Error::NotApplied).map(Err)).collect();
    assert_eq!(results(&mut queue).await, expected);
    assert_eq!(client.multi_get(["b", "d"]).await, [Ok(some("new")), Ok(None)]);
}

#[tokio::test]
async fn another_client_sees_puts_and_deletes() -> Result<(), Error> {
    let cluster = TestCluster::start(1);
    let (writer, reader) = (cluster.client(), cluster.client());
    assert_eq!(reader.get("k").await?, None);
    for value in ["first", "", "third"] {
        writer.put("k", value).await?;
        assert_eq!(reader.get("k").await?, some(value));
    }
    writer.delete("k").await?;
    assert_eq!(reader.get("k").await?, None);
    writer.put("", [0, 255]).await?;
    assert_eq!(reader.get("").await?, Some(vec![0, 255]));
    assert!(writer.traffic().bytes_sent > 0 && writer.counters().items >= 5);
    Ok(())
}

#[test]
fn conditional_writes_compare_first() -> Result<(), Error> {
    let cluster = TestCluster::start(1);
    let client = cluster.client();
    let swap = |expected: Option<&str>, new: Option<&str>| {
        let swap =
            client.compare_and_swap("k", expected.map(str::as_bytes), new.map(str::as_bytes));
        swap.wait().map(|updated| (updated.wrote(), updated.previous))
    };
    assert_eq!(swap(Some(""), Some("a"))?, (false, None));
    assert!(client.create("k", "a").wait()?.wrote());
    assert!(!client.create("k", "b").wait()?.wrote());
    assert_eq!(swap(Some("b"), Some("c"))?, (false, some("a")));
    assert_eq!(swap(Some("a"), Some("c"))?, (true, some("a")));
    assert_eq!(swap(Some("c"), None)?, (true, some("c")));
    assert!(client.create("k", "d").wait()?.wrote(), "a deleted key is absent");

    let kept = client.update("k", |_| Change::Keep).wait()?;
    assert_eq!((kept.wrote(), kept.previous), (false, some("d")));
    assert!(client.update("k", |_| Change::Delete).wait()?.wrote());
    assert_eq!(client.get("k").wait()?, None);
    Ok(())
}

#[tokio::test]
async fn contended_updates_each_apply_once() -> Result<(), Error> {
    let cluster = TestCluster::start(1);
    let clients: Vec<Client> = (0..8).map(|_| cluster.client()).collect();
    let mut seen = Vec::new();
    for _ in 0..5 {
        let updates = clients.iter().cycle().take(80).map(|client| client.update("n", increment));
        for updated in join_all(updates).await {
            seen.push(updated?.previous.map_or(0, |v| u64::from_le_bytes(v.try_into().unwrap())));
        }
    }
    seen.sort_unstable();
    assert_eq!(seen, Vec::from_iter(0..400));
    assert_eq!(clients[0].get("n").await?, Some(400u64.to_le_bytes().into()));
    Ok(())
}

#[tokio::test]
async fn a_multi_get_keeps_its_order_across_groups_and_fails_key_by_key() -> Result<(), Error> {
    let cluster = TestCluster::start(2);
    let client = cluster.client();
    let mut names: Vec<String> = (0..3000).map(|n| format!("key-{n}")).collect();
    for put in join_all(names.iter().step_by(2).map(|name| client.put(name, name))).await {
        put?;
    }
    names.push("x".repeat(MAX_NAME + 1));
    let mut results = client.multi_get(&names).await;
    assert_eq!(results.pop(), Some(Err(Error::NotApplied(Reason::NameTooLong(MAX_NAME + 1)))));
    assert_eq!(results.len(), 3000);
    for (n, result) in results.into_iter().enumerate() {
        assert_eq!(result?, some(&names[n]).filter(|_| n % 2 == 0));
    }
    assert_eq!(client.multi_get([""; 0]).await, []);
    Ok(())
}

#[test]
fn the_limits_are_exact() -> Result<(), Error> {
    let cluster = TestCluster::start(1);
    let client = cluster.client();
    let (name, value) = (vec![7; MAX_NAME], vec![9; MAX_VALUE]);
    client.put(&name, &value).wait()?;
    assert!(client.compare_and_swap(&name, Some(&value), Some(&value)).wait()?.wrote());

    let long = vec![0; MAX_VALUE + 1];
    let refusal = Some(Error::NotApplied(Reason::ValueTooLong(MAX_VALUE + 1)));
    assert_eq!(client.put(&name, &long).wait().err(), refusal);
    assert_eq!(client.create("other", &long).wait().err(), refusal);
    assert_eq!(client.update(&name, move |_| Change::Set(long.clone())).wait().err(), refusal);
    assert!(client.get(&name).wait()? == Some(value));
    Ok(())
}

#[test]
fn a_panic_fails_only_its_own_update() -> Result<(), Error> {
    let cluster = TestCluster::start(1);
    let client = cluster.client();
    let before = client.update("n", increment);
    let panicking = client.update("n", |_| panic!("a bug in the application"));
    let after = client.update("n", increment);
    assert_eq!(panicking.wait(), Err(Error::NotApplied(Reason::Panicked)));
    assert!(before.wait()?.wrote() && after.wait()?.wrote());
    assert_eq!(client.get("n").wait()?, Some(2u64.to_le_bytes().into()));
    Ok(())
}

#[test]
fn operations_outlive_their_futures_and_their_client() -> Result<(), Error> {
    let cluster = TestCluster::start(1);
    let client = cluster.client();
    (0..100).for_each(|_| drop(client.update("n", increment)));
    let last = client.put("k", "v");
    drop(client);
    last.wait()?;

    let (reader, started) = (cluster.client(), Instant::now());
    while reader.get("n").wait()? != Some(100u64.to_le_bytes().into()) {
        assert!(started.elapsed() < PATIENCE, "the dropped updates did not each apply once");
    }
    Ok(())
}

#[test]
fn bytes_in_flight_are_bounded() -> Result<(), Error> {
    let cluster = TestCluster::start(1);
    let tuning = Tuning { max_bytes_in_flight: NonZeroUsize::new(10_000), ..Tuning::default() };
    let options = Options { timeout: PATIENCE, tuning, ..Options::default() };
    let access = cluster.owner.issue(Role::Writer, None);
    let client = Client::new(cluster.map.clone(), &access, options).unwrap();
    // Holds the client's thread, so that nothing ends.
    let ((entered, held), (release, released)) = (mpsc::channel(), mpsc::channel::<()>());
    let blocker = client.update("b", move |_| {
        _ = (entered.send(()), released.recv());
        Change::Keep
    });
    held.recv().unwrap();
    let big = client.put("k", [0; 10_000]);
    let overloaded = Error::NotApplied(Reason::Protocol(Cause::Overloaded));
    assert_eq!(client.get("k").wait(), Err(overloaded));
    drop(release);
    blocker.wait()?;
    big.wait()?;
    assert_eq!(client.get("k").wait()?, Some(vec![0; 10_000]));
    Ok(())
}

#[test]
fn a_certificate_verifies_with_the_cluster_gone() -> Result<(), Error> {
    let mut cluster = TestCluster::start(1);
    let client = cluster.client();
    let put = client.put("k", "v").wait()?;
    let created = client.create("c", "v").wait()?.certificate.unwrap();
    cluster.servers.clear();

    for (name, mut certificate) in [("k", put), ("c", created)] {
        assert_eq!(certificate.key.id, client.id(name));
        assert_eq!(certificate.verify(&cluster.map), Ok(()));
        certificate.chosen.header.ballot.counter += 1;
        assert!(matches!(certificate.verify(&cluster.map), Err(CertificateError::BadVote(_))));
    }
    Ok(())
}

#[test]
fn too_many_servers_down_is_an_error_that_names_them() -> Result<(), Error> {
    let mut cluster = TestCluster::start(1);
    cluster.servers[0].stop();
    cluster.client().put("k", "v").wait()?;
    cluster.servers[1].stop();

    // With an hour's timeout, only a client that gives up early lets this test end.
    let client = cluster.client().with_timeout(Duration::from_secs(3600));
    for error in [client.get("k").wait().unwrap_err(), client.put("k", "w").wait().unwrap_err()] {
        assert!(matches!(error, Error::NotApplied(Reason::Protocol(Cause::Unavailable { .. }))));
        assert!(error.kind() == ErrorKind::Unavailable && error.is_retryable());
        let text = error.to_string();
        assert!(text.contains("server-0") && text.contains("server-1"), "{text}");
    }

    cluster.servers[0].start(|replica| replica);
    let started = Instant::now();
    while client.get("k").wait() != Ok(some("v")) {
        assert!(started.elapsed() < PATIENCE, "one restart did not restore service");
    }
    Ok(())
}

fn logging_client(cluster: &TestCluster, log: &std::path::Path) -> Client {
    let options =
        Options { timeout: PATIENCE, certificate_log: Some(log.into()), ..Options::default() };
    Client::new(cluster.map.clone(), &cluster.owner.issue(Role::Writer, None), options).unwrap()
}

#[test]
fn a_certificate_log_that_cannot_be_written_fails_no_write() {
    let cluster = TestCluster::start(1);
    let path = cluster.dir.path().join("missing/log");
    let client = logging_client(&cluster, &path);
    for value in ["1", "2"] {
        client.put("k", value).wait().unwrap();
        assert_eq!(client.get("k").wait().unwrap(), Some(value.into()));
    }
    assert!(!path.exists());
}

#[test]
fn a_certificate_log_that_is_started_again_gets_the_map_again() {
    let cluster = TestCluster::start(1);
    let path = cluster.dir.path().join("log");
    let client = logging_client(&cluster, &path);
    let logs = || {
        let certificate = client.put("k", "v").wait().unwrap();
        let logged = quorate_client::read_certificate_log(&path).unwrap();
        assert_eq!(logged.certificates.last(), Some(&certificate));
        assert!(logged.maps.contains(cluster.map.signed()));
        logged.maps.len()
    };
    logs();
    assert_eq!(logs(), logs());
    std::fs::remove_file(&path).unwrap();
    logs();
    std::fs::write(&path, "").unwrap();
    logs();
    // As when a process with another epoch's map has filled the next file further.
    std::fs::remove_file(&path).unwrap();
    std::fs::write(&path, "\n".repeat(1 << 20)).unwrap();
    logs();
}

#[test]
fn small_limits_on_what_is_in_flight_only_slow_bulk_work() {
    let cluster = TestCluster::start(3);
    let names: Vec<String> = (0..60).map(|n| format!("{n:0500}")).collect();
    let (owner, map) = (&cluster.owner, || cluster.map.clone());
    let mut saved = 0;
    for (operations, bytes) in [(1, 0), (2, 0), (13, 0), (0, 1), (0, 5000)] {
        let [max_in_flight, max_bytes_in_flight] = [operations, bytes].map(NonZeroUsize::new);
        let tuning = Tuning { max_in_flight, max_bytes_in_flight, ..Tuning::default() };
        let options = || Options { timeout: PATIENCE, tuning, ..Options::default() };
        let access = owner.issue(Role::Writer, None);

        let mut rotator = Rotator::open(owner, map(), options(), None).unwrap();
        rotator.latest().unwrap();
        rotator.begin(&[access.key.public()]).unwrap();
        assert_eq!(rotator.finish(None, |_, _| {}).unwrap(), saved);
        saved = names.len() as u64;

        let client = Client::new(map(), &access, options()).unwrap();
        let (mut loader, value) = (Loader::new(&client), format!("{tuning:?}").into_bytes());
        for name in &names {
            loader
                .put(Entry { name: name.clone().into(), value: value.clone(), ..Entry::default() })
                .unwrap();
        }
        loader.drain().unwrap();
        assert_eq!(client.multi_get(&names).wait(), vec![Ok(Some(value)); names.len()]);
        let mut scan = client.scan();
        let scanned = std::iter::from_fn(|| scan.wait_next()).map(Result::unwrap).count();
        assert_eq!(scanned, names.len());
    }
}

#[test]
fn a_swap_on_a_version_notices_a_value_that_came_back() -> Result<(), Error> {
    let cluster = TestCluster::start(1);
    let (client, other) = (cluster.client(), cluster.client());
    let version = || other.get_versioned("k").wait().unwrap().version;
    let swap = |version, new: &str| client.swap_if_version("k", version, Some(new.as_bytes()));

    let absent = version();
    assert!(swap(absent, "a").wait()?.wrote());
    let first = other.get_versioned("k").wait()?;
    assert_eq!((first.value, first.version), (some("a"), version()));
    client.put("k", "a").wait()?;
    let refused = swap(first.version, "b").wait()?;
    assert_eq!((refused.wrote(), refused.previous), (false, some("a")));

    // Updates that a client applies together start from one version, which only the first finds.
    let current = version();
    let swaps: Vec<_> = (0..20).map(|_| swap(current, "a")).collect();
    assert_eq!(swaps.into_iter().map(|swap| swap.wait().unwrap()).filter(|u| u.wrote()).count(), 1);

    let deleted = client.swap_if_version("k", version(), None).wait()?.certificate.unwrap();
    assert_eq!(deleted.verify(deleted.map().unwrap()), Ok(()));
    assert_eq!(other.get_versioned("k").wait()?.value, None);
    assert!(!swap(absent, "c").wait()?.wrote(), "the key has been created and deleted since");
    assert!(swap(version(), "c").wait()?.wrote());
    Ok(())
}

#[test]
fn swaps_on_versions_work_during_a_rotation() -> Result<(), Error> {
    let cluster = TestCluster::start(1);
    let access = cluster.owner.issue(Role::Writer, None);
    let client = cluster.client_with(&access);
    client.put("old", "value").wait()?;
    let absent = client.get_versioned("k").wait()?.version;
    let rotator = Rotator::open(&cluster.owner, cluster.map.clone(), Options::default(), None);
    rotator.unwrap().begin(&[access.key.public()]).unwrap();
    assert!(client.swap_if_version("k", absent, Some(b"new")).wait()?.wrote());
    for name in ["k", "old"] {
        client.update(name, |_| Change::Keep).wait()?;
        let version = client.get_versioned(name).wait()?.version;
        assert!(client.swap_if_version(name, version, Some(b"new")).wait()?.wrote());
    }
    Ok(())
}

#[tokio::test]
async fn async_updates_each_return_the_value_that_they_replaced() {
    let cluster = TestCluster::start(1);
    let clients = [(); 3].map(|()| cluster.client());
    let tasks = (0..300).map(|index| {
        let client = clients[index % 3].clone();
        tokio::spawn(async move {
            let next = async |value: Option<Vec<u8>>| {
                tokio::task::yield_now().await;
                (increment(value.as_deref()), value)
            };
            let (seen, updated) = client.update_async("count", next).await.unwrap();
            assert!(updated.wrote() && updated.previous == seen);
            seen.map_or(0, |bytes| u64::from_le_bytes(bytes.try_into().unwrap()))
        })
    });
    let mut seen: Vec<u64> = join_all(tasks).await.into_iter().map(Result::unwrap).collect();
    seen.sort_unstable();
    assert_eq!(seen, Vec::from_iter(0..300));
}

#[tokio::test]
async fn an_async_function_may_use_its_own_key_and_runs_again_if_that_changes() -> Result<(), Error>
{
    let cluster = TestCluster::start(1);
    let (client, mut calls) = (cluster.client(), Vec::new());
    let function = async |value: Option<Vec<u8>>| {
        calls.push(value.clone());
        // This waits behind the update that has called it.
        client.create("k", "inner").await.unwrap();
        (Change::Set([value.unwrap_or_default(), b"+".into()].concat()), calls.len())
    };
    assert_eq!(client.update_async("k", function).await?.0, 2);
    assert_eq!(calls, [None, some("inner")]);
    assert_eq!(client.get("k").await?, some("inner+"));

    let slow = async |_| {
        tokio::time::sleep(Duration::from_millis(300)).await;
        (Change::Delete, ())
    };
    assert_eq!(client.update_async("k", slow).await?.1.previous, some("inner+"));

    let hasty = client.with_timeout(Duration::from_millis(400));
    let endless = async |_| (Change::Set("never".into()), std::future::pending::<()>().await);
    let error = hasty.update_async("k", endless).await.unwrap_err();
    assert!(error.kind() == ErrorKind::Timeout && error.is_retryable(), "{error}");
    let long = async |_| (Change::Set(vec![0; MAX_VALUE + 1]), ());
    assert_eq!(client.update_async("k", long).await.unwrap_err().kind(), ErrorKind::InvalidInput);
    assert_eq!(client.get("k").await?, None);
    Ok(())
}

#[test]
fn a_settle_keeps_the_version_of_a_present_a_deleted_and_a_missing_key() -> Result<(), Error> {
    let cluster = TestCluster::start(1);
    let client = cluster.client();
    client.put("present", "v").wait().and(client.delete("deleted").wait())?;
    for name in ["present", "deleted", "missing"] {
        let before = client.get_versioned(name).wait()?;
        client.settle(name).wait()?;
        assert_eq!(client.get_versioned(name).wait()?, before);
        assert!(client.swap_if_version(name, before.version, None).wait()?.wrote());
        assert_ne!(client.get_versioned(name).wait()?.version, before.version);
    }
    Ok(())
}

#[tokio::test]
async fn a_multi_get_gives_each_key_its_own_value_beside_collections() -> Result<(), Error> {
    let cluster = TestCluster::start(1);
    let client = cluster.client();
    client.execute(quorate_client::collections::Command::raw(["HSET", "hash", "a", "1"])).await?;
    for name in ["ann", "bob", "eve"] {
        client.put(name, name).await?;
    }
    let too_long = "x".repeat(MAX_NAME + 1);
    let names = ["hash", "ann", &too_long, "bob", "absent", "hash", "eve"];
    let alone = join_all(names.map(|name| client.get(name))).await;
    assert_eq!(alone[3], Ok(some("bob")));
    assert_eq!(client.multi_get(names).await, alone);
    Ok(())
}

/// A home judges its load by this. The function's sleep stands for a wait for the core, which takes no CPU time.
#[test]
fn the_time_awake_counts_a_thread_that_is_held_up_and_not_one_that_is_idle() {
    const PAUSE: Duration = Duration::from_secs(1);
    let (cluster, began) = (TestCluster::start(1), Instant::now());
    let client = cluster.client();
    client.get("k").wait().unwrap();
    std::thread::sleep(2 * PAUSE);
    let mut pause = PAUSE;
    let held_up = move |_: Option<&[u8]>| {
        std::thread::sleep(std::mem::take(&mut pause));
        Change::Keep
    };
    client.update("k", held_up).wait().unwrap();
    // Its report follows a call by a tenth of a second.
    while client.time_awake() < PAUSE {
        assert!(began.elapsed() < 3 * PAUSE + PATIENCE, "{:?}", client.time_awake());
        client.get("k").wait().unwrap();
        std::thread::sleep(PAUSE / 5);
    }
    assert!(client.time_awake() + PAUSE < began.elapsed());
}
