//! Keys with deadlines, on replicas whose clocks the test sets.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::time::Duration;

use quorate_client::keys::Role;
use quorate_client::{Change, Client, Content, Declared, Error, ErrorKind, Transaction};
use quorate_member::{Machine, Output};
use quorate_protocol::time::{Micros, Now, SECOND};
use quorate_protocol::wire::Reply;
use quorate_replica::Replica;

use crate::support::{Meddled, Meddler, TestCluster};

const HOUR: Micros = 3600 * SECOND;

/// A replica that reports its clock so many milliseconds ahead.
struct Skewed(Arc<AtomicI64>);

impl Meddler for Skewed {
    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
        for output in outputs {
            let clock = match output {
                Output::Reply(_, Reply::Found { found, .. }) => &mut found.clock,
                Output::Reply(_, Reply::Tell { clock, .. }) => clock,
                _ => continue,
            };
            *clock = now.wall.saturating_add_signed(1000 * self.0.load(SeqCst));
        }
    }
}

/// A cluster, and a function that sets its replicas' leads in milliseconds.
fn skewed_cluster() -> (TestCluster, impl Fn([i64; 4])) {
    let (mut cluster, leads) =
        (TestCluster::start(1), [(); 4].map(|()| Arc::<AtomicI64>::default()));
    for (server, lead) in cluster.servers.iter_mut().zip(leads.clone()) {
        server.start(move |replica| Meddled(replica, Skewed(lead.clone())));
    }
    cluster.wait_until_voting();
    (cluster, move |new| leads.iter().zip(new).for_each(|(lead, new)| lead.store(new, SeqCst)))
}

fn put_until(client: &Client, name: &str, deadline: Micros) {
    let content = Content { deadline: Some(deadline), ..Content::string("old") };
    client.put_content(name, content).wait().unwrap();
}

fn deadline(client: &Client, name: &str) -> Option<Micros> {
    client.get_content(name).wait().unwrap().unwrap().deadline
}

#[tokio::test]
async fn updates_keep_a_deadline_and_puts_clear_it() -> Result<(), Error> {
    let cluster = TestCluster::start(1);
    let (client, began) = (cluster.client(), Now::read().wall);
    client.put_expiring("k", "a", Duration::from_micros(HOUR)).await?;
    let set = deadline(&client, "k");
    assert!((began + HOUR..=Now::read().wall + HOUR).contains(&set.unwrap()));

    assert!(client.update("k", |_| Change::Set("b".into())).await?.wrote());
    assert!(client.compare_and_swap("k", Some(b"b"), Some(b"c")).await?.wrote());
    let version = client.get_versioned("k").await?.version;
    assert!(client.swap_if_version("k", version, Some(b"d")).await?.wrote());
    assert!(client.update_async("k", async |_| (Change::Set("e".into()), ())).await?.1.wrote());
    assert_eq!(client.settle("k").await?, Some("e".into()));
    assert_eq!(client.scan().wait_next().unwrap()?.deadline, set);

    assert!(client.expire("k", None).await? && deadline(&client, "k").is_none());
    assert!(client.expire("k", Some(Duration::from_secs(60))).await?);
    assert!(deadline(&client, "k").is_some_and(|deadline| deadline < began + HOUR));
    client.put("k", "f").await?;
    assert_eq!(deadline(&client, "k"), None);
    assert!(!client.expire("absent", None).await?);
    Ok(())
}

#[tokio::test]
async fn no_call_finds_a_key_that_has_expired() -> Result<(), Error> {
    let cluster = TestCluster::start(1);
    let (client, reader) =
        (cluster.client(), cluster.client_with(&cluster.owner.issue(Role::Reader, None)));
    let expired = || put_until(&client, "k", 1);
    for caller in [&reader, &client] {
        expired();
        assert_eq!(caller.get("k").await?, None);
        expired();
        assert_eq!(caller.multi_get(["k"]).await, [Ok(None)]);
        expired();
        assert_eq!(caller.snapshot(["k", "other"]).await?, [None, None]);
        expired();
        assert!(caller.scan().wait_next().is_none());
        expired();
        let read = async |tx: &mut Transaction| tx.get("k").await;
        assert_eq!(caller.transact(read).await?.value, None);
    }
    expired();
    assert_eq!(client.settle("k").await?, None);
    expired();
    assert!(!client.expire("k", None).await?);
    expired();
    let created = client.create("k", "new").await?;
    assert!(created.wrote() && created.previous.is_none() && deadline(&client, "k").is_none());
    for may_write in [false, true] {
        expired();
        let key = |name: &str, may_write| Declared { name: name.into(), may_write, required: None };
        let copy = |contents: &mut [Option<Content>]| {
            contents[1] = Some(Content::string(Vec::from([contents[0].is_some().into()])));
        };
        client
            .transact_declared(vec![key("k", may_write), key("copy", true)], copy)
            .await?
            .unwrap();
        assert_eq!(client.get("copy").await?, Some(vec![0]));
    }
    Ok(())
}

#[test]
fn a_key_that_a_writer_has_seen_expire_never_comes_back() -> Result<(), Error> {
    let (cluster, set_leads) = skewed_cluster();
    let client = cluster.client();
    type Call = fn(&Client) -> Option<Vec<u8>>;
    let calls: [Call; 2] = [
        |client| client.get("k").wait().unwrap(),
        |client| client.update("k", |_| Change::Keep).wait().unwrap().previous,
    ];
    for call in calls {
        set_leads([0; 4]);
        put_until(&client, "k", Now::read().wall);
        assert_eq!(call(&client), None);
        // A key that was still there would be served now, or fail for the skew.
        set_leads([-3_600_000; 4]);
        assert_eq!(client.get("k").wait()?, None);
    }
    Ok(())
}

/// Only a write ends an earlier one of unknown outcome.
#[test]
fn an_expire_that_changes_nothing_still_writes() -> Result<(), Error> {
    let cluster = TestCluster::start(1);
    let client = cluster.client();
    client.put("k", "value").wait()?;
    let before = client.watch("k").wait()?;
    assert!(futures_executor::block_on(client.expire("k", None))?);
    assert_ne!(client.watch("k").wait()?, before);
    Ok(())
}

#[test]
fn a_wrong_clock_expires_nothing_early_and_serves_nothing_late() -> Result<(), Error> {
    let (cluster, set_leads) = skewed_cluster();
    let client = cluster.client();
    put_until(&client, "k", Now::read().wall + HOUR);
    client.put("plain", "value").wait()?;

    // A liar, and one replica that is a day ahead.
    set_leads([86_400_000, 86_400_000, 0, 0]);
    (0..20).for_each(|_| assert_eq!(client.get("k").wait(), Ok(Some("old".into()))));

    // To the client, this is as if its own clock were wrong.
    for lead in [86_400_000, -86_400_000] {
        set_leads([lead, lead, lead, 0]);
        assert_eq!(client.get("k").wait().map_err(|error| error.kind()), Err(ErrorKind::Clock));
        let error = client.create("k", "new").wait().unwrap_err();
        assert!(error.kind() == ErrorKind::Clock && !error.is_outcome_unknown());
        assert_eq!(client.get("plain").wait()?, Some("value".into()));
    }
    set_leads([0; 4]);
    assert_eq!(client.get("k").wait()?, Some("old".into()));

    set_leads([1500; 4]);
    let times = client.times("k").wait()?;
    assert!(times.earlier <= Now::read().wall && times.later > times.earlier);
    assert!(times.has_passed(times.earlier) && !times.has_passed(times.earlier + 1));
    Ok(())
}

/// To the client, its own clock is 1.9 s ahead, and has passed the deadline.
#[test]
fn a_fast_clock_delays_no_read_of_a_live_key_beside_a_deleted_one() -> Result<(), Error> {
    let (cluster, set_leads) = skewed_cluster();
    let client = cluster.client();
    // One member is a liar that backs the client.
    set_leads([-1900, -1900, -1900, 0]);
    let key = |name: &str| Declared { name: name.into(), may_write: true, required: None };
    let write = |lease: Option<Content>, gone: Option<Content>| {
        let set = move |all: &mut [_]| all.clone_from_slice(&[lease.clone(), gone.clone()]);
        futures_executor::block_on(client.transact_declared(vec![key("lease"), key("gone")], set))
    };
    // On a busy machine the key may really expire first.
    for _ in 0..5 {
        write(None, Some(Content::string(Vec::new())))?;
        let deadline = Some(Now::read().wall - SECOND / 100);
        write(Some(Content { deadline, ..Content::string(Vec::new()) }), None)?;
        let keys = vec![key("lease"), key("gone"), key("n")];
        let (snapshot, transaction) = futures_executor::block_on(futures_util::future::try_join(
            client.snapshot(["lease", "gone"]),
            client.transact_declared(keys, |all| all[0].is_some()),
        ))?;
        if snapshot[0].is_some() && transaction.is_some_and(|it| it.value) {
            return Ok(());
        }
    }
    panic!("the snapshot or the transaction always waited until the key had expired");
}
