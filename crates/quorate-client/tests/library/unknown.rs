//! What becomes of writes whose outcome is unknown.

use std::time::Duration;

use quorate_client::cut::{Cut, Settings, Unavailable};
use quorate_client::keys::Role;
use quorate_client::{Cause, Change, Client, Error, MAX_VALUE, Pending, Reason};
use quorate_member::{Event, Machine, Output};
use quorate_protocol::time::Now;
use quorate_protocol::wire::Request;
use quorate_replica::Replica;

use crate::support::{Meddled, Meddler, PATIENCE, TestCluster};

/// Loses the requests that it picks.
pub struct Loses<F>(pub F);

impl<F: Fn(&Request) -> bool + Send + 'static> Meddler for Loses<F> {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        if !matches!(&event, Event::Request(_, request) if self.0(request)) {
            replica.handle(now, event);
        }
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
    }
}

/// Only the first server takes writes, and it passes none on.
fn begin_outage(cluster: &mut TestCluster) {
    let is_pull: fn(&Request) -> bool = |request| matches!(request, Request::Pass { .. });
    let is_write: fn(&Request) -> bool = |request| matches!(request, Request::Write { .. });
    for (index, server) in cluster.servers.iter_mut().enumerate() {
        server.start(move |r| Meddled(r, Loses(if index == 0 { is_pull } else { is_write })));
    }
    cluster.wait_until_voting();
}

/// Restarts every server but `down`, which stops.
fn run_without(cluster: &mut TestCluster, down: usize) {
    cluster.servers.iter_mut().for_each(|server| server.stop());
    let others = cluster.servers.iter_mut().enumerate().filter(|(index, _)| *index != down);
    others.for_each(|(_, server)| server.start(|replica| replica));
}

/// Repeats a write, with ever more time, for as long as it is not applied in that time.
fn fail<T: std::fmt::Debug>(client: &Client, write: impl Fn(&Client) -> Pending<T>) -> Error {
    let mut timeout = Duration::from_millis(250);
    loop {
        match write(&client.with_timeout(timeout)).wait().unwrap_err() {
            Error::NotApplied(Reason::Protocol(
                Cause::Deadline { .. } | Cause::Unavailable { .. },
            )) if timeout < PATIENCE => timeout *= 2,
            error => return error,
        }
    }
}

pub fn append(value: Option<&[u8]>) -> Change {
    Change::Set([value.unwrap_or_default(), b"+"].concat())
}

#[test]
fn no_unknown_update_takes_effect_after_a_settle() {
    let mut cluster = TestCluster::start(1);
    cluster.client().put("present", "v").wait().unwrap();
    begin_outage(&mut cluster);
    for name in ["present", "absent"] {
        let error = fail(&cluster.client(), |client| client.update(name, append));
        assert!(error.is_outcome_unknown() && error.to_string().contains("`settle`"), "{error}");
    }

    run_without(&mut cluster, 0);
    let client = cluster.client();
    assert_eq!(client.settle("present").wait(), Ok(Some(b"v".to_vec())));
    assert_eq!(client.settle("absent").wait(), Ok(None));

    run_without(&mut cluster, 1);
    let client = cluster.client();
    assert_eq!(client.update("present", append).wait().unwrap().previous, Some(b"v".to_vec()));
    assert_eq!(client.update("absent", append).wait().unwrap().previous, None);
}

/// Leaves a put of each name on the first server alone, and runs `later` without that server. The
/// client that gave the puts up lives on. Returns what the keys hold once the server is back.
fn after_unknown_puts<const N: usize>(
    mut cluster: TestCluster,
    names: [&str; N],
    later: impl FnOnce(&Client, &Client),
) -> [Option<Vec<u8>>; N] {
    begin_outage(&mut cluster);
    let own = cluster.client();
    for name in names {
        assert!(fail(&own, |client| client.put(name, "unknown")).is_outcome_unknown());
    }
    run_without(&mut cluster, 0);
    later(&own, &cluster.client());
    run_without(&mut cluster, 1);
    // A settle finishes any write that can still take effect.
    names.map(|name| own.settle(name).wait().unwrap())
}

#[test]
fn a_key_that_was_removed_after_an_unknown_put_stays_absent() {
    let names = ["own", "delete", "update", "swap", "transaction", "expire"];
    let found = after_unknown_puts(TestCluster::start(1), names, |own, other| {
        own.update("own", |_| Change::Delete).wait().unwrap();
        other.delete("delete").wait().unwrap();
        other.update("update", |_| Change::Delete).wait().unwrap();
        assert!(other.compare_and_swap("swap", None, None).wait().unwrap().wrote());
        let remove = other.transact(async |transaction| {
            transaction.delete("transaction");
            Ok::<_, Error>(())
        });
        pollster::block_on(remove).unwrap();
        assert_eq!(pollster::block_on(other.expire("expire", Some(Duration::ZERO))), Ok(false));
    });
    assert_eq!(found, [const { None }; 6]);
}

/// Each call finds no value, and has nothing of its own to write.
#[test]
fn an_update_that_keeps_the_value_ends_an_unknown_put_of_its_process() {
    let names = ["login", "sibling", "swap"];
    let found = after_unknown_puts(TestCluster::start(1), names, |own, sibling| {
        let remove = |value: Option<&[u8]>| value.map_or(Change::Keep, |_| Change::Delete);
        own.update("login", remove).wait().unwrap();
        sibling.update("sibling", remove).wait().unwrap();
        let swap = own.compare_and_swap("swap", Some(b"unknown"), None).wait().unwrap();
        assert!(!swap.wrote());
    });
    assert_eq!(found, [None, None, None], "the key has come back");
}

#[test]
fn an_unknown_put_replaces_no_later_write_of_another_client() {
    let cluster = TestCluster::start(1);
    cluster.client().put("update", "v").wait().unwrap();
    cluster.client().put("persist", "v").wait().unwrap();
    let found = after_unknown_puts(cluster, ["update", "put", "persist"], |_, other| {
        assert_eq!(pollster::block_on(other.expire("persist", None)), Ok(true));
        other.update("update", append).wait().unwrap();
        other.put("put", "later").wait().unwrap();
    });
    assert_eq!(found, [Some(b"v+".to_vec()), Some(b"later".to_vec()), Some(b"v".to_vec())]);
}

#[test]
fn large_unknown_puts_hold_up_no_later_write() {
    let mut cluster = TestCluster::start(1);
    begin_outage(&mut cluster);
    let (client, value) = (cluster.client(), vec![7; MAX_VALUE]);
    let names: Vec<String> = (0..16).map(|index| format!("key-{index}")).collect();
    // Sent together, most would be refused unsigned.
    for name in &names {
        assert!(fail(&client, |client| client.put(name.as_str(), &value)).is_outcome_unknown());
    }
    assert!(fail(&client, |client| client.delete("makes room")).is_outcome_unknown());

    run_without(&mut cluster, 1);
    client.put("one more", "v").wait().unwrap();
    let settled = |name| client.settle(name).wait().unwrap();
    assert!(names.iter().all(|name| settled(name).as_ref() == Some(&value)));
}

#[test]
fn a_put_that_waited_out_its_timeout_for_the_clients_thread_is_not_applied() {
    let cluster = TestCluster::start(1);
    let (client, (entered, is_held)) = (cluster.client(), std::sync::mpsc::channel());
    let (release, released) = std::sync::mpsc::channel::<()>();
    let holder = client.update("other", move |_| {
        _ = (entered.send(()), released.recv());
        Change::Keep
    });
    is_held.recv().unwrap();
    let timeout = Duration::from_millis(500);
    let put = client.with_timeout(timeout).put("key", "late");
    std::thread::sleep(timeout);
    drop(release);
    holder.wait().unwrap();
    assert!(matches!(put.wait(), Err(Error::NotApplied(_))));
    assert_eq!(client.get("key").wait(), Ok(None));
}

/// The key `k` holds "old", and only the first server has a put of "new". The second is down.
fn with_an_undecided_put() -> TestCluster {
    let mut cluster = TestCluster::start(1);
    cluster.client().put("k", "old").wait().unwrap();
    begin_outage(&mut cluster);
    assert!(fail(&cluster.client(), |client| client.put("k", "new")).is_outcome_unknown());
    run_without(&mut cluster, 1);
    cluster
}

/// The values in a reader's copy. `meanwhile` runs once a second round has read each of its `keys`.
fn readers_copy(
    cluster: &mut TestCluster,
    (keys, settings): (u64, Settings),
    meanwhile: impl Fn(&mut TestCluster),
) -> Result<Vec<Vec<u8>>, Unavailable> {
    let reader = cluster.client_with(&cluster.owner.issue(Role::Reader, None));
    reader.get("opens its sessions").wait().unwrap();
    let mut rounds = 0;
    let cut = Cut::take(&reader.with_timeout(Duration::from_secs(5)), &settings, |count, _| {
        rounds += u32::from(count == keys);
        if count == keys && rounds == 2 {
            meanwhile(cluster);
        }
    });
    Ok(Vec::from_iter(cut.unwrap()?.map(|it| it.unwrap().into_entry().unwrap().value)))
}

fn settings() -> Settings {
    Settings::new(std::env::temp_dir())
}

#[test]
fn a_readers_copy_fails_while_no_writer_decides_an_unfinished_put() {
    let mut cluster = with_an_undecided_put();
    let hasty = Settings { patience: Duration::from_secs(4), ..settings() };
    let error = readers_copy(&mut cluster, (1, hasty), |_| {}).unwrap_err();
    assert!(error.to_string().contains("a writer's credential"), "{error}");
    run_without(&mut cluster, 0);
    assert_eq!(cluster.client().settle("k").wait(), Ok(Some("old".into())), "the put has lost");
}

#[test]
fn a_readers_copy_keeps_an_unfinished_put_that_a_writer_finishes() {
    let get = |cluster: &mut TestCluster| drop(cluster.client().get("k").wait().unwrap());
    assert_eq!(readers_copy(&mut with_an_undecided_put(), (1, settings()), get).unwrap(), [b"new"]);
}

/// Only the oldest of them loses.
#[test]
fn a_copy_follows_more_undecided_writes_than_fit_in_its_memory() {
    let mut cluster = TestCluster::start(1);
    begin_outage(&mut cluster);
    for name in 0..8 {
        assert!(fail(&cluster.client(), |client| client.put([name], "new")).is_outcome_unknown());
    }
    // No watermark moves, so no writer is offered a key.
    let run_without = |cluster: &mut TestCluster, down: usize| {
        cluster.servers.iter_mut().for_each(|server| server.stop());
        for (_, server) in cluster.servers.iter_mut().enumerate().filter(|it| it.0 != down) {
            server
                .start(|it| Meddled(it, Loses(|it: &Request| matches!(it, Request::Pass { .. }))));
        }
    };
    run_without(&mut cluster, 1);
    let copy = readers_copy(&mut cluster, (8, Settings { max_ids: 16, ..settings() }), |cluster| {
        let client = cluster.client();
        let settle_others = || (1..8).for_each(|name| drop(client.settle([name]).wait().unwrap()));
        settle_others();
        run_without(cluster, 0);
        settle_others();
        assert_eq!(cluster.client().settle([0]).wait(), Ok(None));
    });
    assert_eq!(copy.unwrap(), [b"new"; 7]);
}

/// Takes a reader's copy while a put of "new" is undecided. Once the copy has read that put, its only holder
/// stops, and `meanwhile` runs.
fn copy_around_a_lost_put(meanwhile: impl Fn(&TestCluster)) -> Vec<Vec<u8>> {
    let mut cluster = with_an_undecided_put();
    let reader = cluster.client_with(&cluster.owner.issue(Role::Reader, None));
    let mut rounds = 0;
    let cut = Cut::take(&reader, &Settings::new(std::env::temp_dir()), |_, _| {
        rounds += 1;
        // The second round has changed nothing.
        if rounds == 2 {
            run_without(&mut cluster, 0);
            meanwhile(&cluster);
        }
    });
    Vec::from_iter(cut.unwrap().unwrap().map(|it| it.unwrap().into_entry().unwrap().value))
}

#[test]
fn a_copy_gives_up_an_undecided_write_that_loses_to_another() {
    let append = |cluster: &TestCluster| drop(cluster.client().update("k", append).wait().unwrap());
    assert_eq!(copy_around_a_lost_put(append), [b"old+"]);
}

#[test]
fn a_copy_gives_up_an_undecided_write_that_a_quorum_lacks() {
    let get = |cluster: &TestCluster| drop(cluster.client().get("k").wait().unwrap());
    assert_eq!(copy_around_a_lost_put(get), [b"old"]);
}
