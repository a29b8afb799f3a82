//! Transactions and snapshots on a real cluster.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::future::{join, join_all};
use quorate_client::protocol::credential::Role;
use quorate_client::{
    Change, Client, Content, Declared, Error, ErrorKind, MAX_TRANSACTION_BYTES, MAX_VALUE, Reason,
    Transaction,
};

use crate::support::TestCluster;

fn number(value: &Option<Vec<u8>>) -> i64 {
    value.as_ref().map_or(0, |bytes| str::from_utf8(bytes).unwrap().parse().unwrap())
}

async fn transfer(client: Client, from: String, to: String) -> Result<(), Error> {
    let function = async move |tx: &mut Transaction| {
        let [payer, payee] = tx.get_many([&from, &to]).await?;
        tx.set(&from, (number(&payer) - 1).to_string());
        tx.set(&to, (number(&payee) + 1).to_string());
        Ok(())
    };
    client.transact(function).await.map(drop)
}

fn writable(name: &str) -> Declared {
    Declared { name: name.into(), may_write: true, required: None }
}

#[tokio::test]
async fn a_commit_is_certified_and_an_error_writes_nothing() -> anyhow::Result<()> {
    let cluster = TestCluster::start(1);
    let (client, other) = (cluster.client(), cluster.client());
    client.put("old", "1").await?;
    let rename = async |tx: &mut Transaction| {
        let value = tx.get("old").await?.ok_or(anyhow::anyhow!("no such key"))?;
        tx.set("new", value);
        tx.delete("old");
        anyhow::Ok(tx.get_many(["old", "new"]).await?)
    };
    let committed = client.transact(rename).await?;
    assert_eq!(committed.value, [None, Some("1".into())]);
    assert_eq!(committed.certificates.len(), 3);
    assert!(committed.certificates.iter().all(|it| it.verify(&cluster.map).is_ok()));
    assert_eq!(other.snapshot(["old", "new"]).await?, committed.value);
    assert_eq!(other.transact(rename).await.unwrap_err().to_string(), "no such key");

    let regret = async |tx: &mut Transaction| {
        tx.delete("new");
        Err::<(), _>(anyhow::anyhow!("changed my mind"))
    };
    assert!(client.transact(regret).await.is_err());
    // The status record is hidden.
    let mut scan = other.scan();
    let names = std::iter::from_fn(|| scan.wait_next()).map(|entry| entry.unwrap().name);
    assert_eq!(Vec::from_iter(names), [b"new"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_read_shows_half_of_a_transfer() -> Result<(), Error> {
    let cluster = TestCluster::start(2);
    let clients = [(); 3].map(|()| cluster.client().with_timeout(Duration::from_secs(60)));
    let names = ["a", "b", "c", "d"];
    let transfers = (0..240).map(|n: usize| {
        let (from, to) = (names[n % 4], names[(n % 4 + 1 + n / 4 % 3) % 4]);
        let client = clients[n / 12 % 3].clone();
        async move {
            tokio::time::sleep(Duration::from_millis(2 * n as u64)).await;
            tokio::spawn(transfer(client, from.into(), to.into())).await.unwrap()
        }
    });
    let is_done = AtomicBool::new(false);
    let write = async {
        let results = join_all(transfers).await;
        is_done.store(true, Ordering::Relaxed);
        results
    };
    let reader = cluster.client_with(&cluster.owner.issue(Role::Reader, None));
    let auditors = [reader, cluster.client()].map(|it| it.with_timeout(Duration::from_secs(60)));
    let audit = async |client: &Client| {
        while !is_done.load(Ordering::Relaxed) {
            assert_eq!(client.snapshot(names).await.unwrap().iter().map(number).sum::<i64>(), 0);
            let values = client.multi_get(names).await.into_iter();
            assert_eq!(values.map(|value| number(&value.unwrap())).sum::<i64>(), 0);
        }
    };
    join(write, join_all(auditors.iter().map(audit))).await.0.into_iter().try_for_each(|it| it)?;
    // Each account paid and was paid 60 times.
    assert!(clients[0].snapshot(names).await?.iter().all(|value| value.as_deref() == Some(b"0")));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hot_key_takes_merged_transactions_beside_updates() -> Result<(), Error> {
    let cluster = TestCluster::start(1);
    let clients = [(); 2].map(|()| cluster.client().with_timeout(Duration::from_secs(60)));
    let pay = |n: usize| transfer(clients[n % 2].clone(), format!("payer {n}"), "shop".into());
    let add =
        |old: Option<&[u8]>| Change::Set((number(&old.map(Vec::from)) + 1).to_string().into());
    let updates = async {
        for _ in 0..20 {
            clients[0].update("shop", add).await.unwrap();
        }
    };
    join(join_all((0..600).map(pay)), updates).await.0.into_iter().try_for_each(|it| it)?;
    let shop = clients[1].get_versioned("shop").await?;
    assert_eq!(number(&shop.value), 620);
    // Alone, each would lock and tidy two keys.
    let writes: u64 = clients.iter().map(|client| client.counters().items).sum();
    assert!(writes < 4 * 600, "nothing was merged");
    Ok(())
}

#[tokio::test]
async fn a_watch_notices_only_writes_that_follow_it() -> Result<(), Error> {
    let cluster = TestCluster::start(1);
    let (client, other) = (cluster.client(), cluster.client());
    let set = |required, value: &'static str| {
        let keys = vec![Declared { required, ..writable("a") }, writable("b")];
        client.transact_declared(keys, move |contents| {
            contents.fill(Some(Content::string(value.into())))
        })
    };
    assert!(set(None, "1").await?.is_some());
    assert!(set(Some(client.watch("a").await?), "2").await?.is_some());
    let version = client.watch("a").await?;
    other.put("a", "2").await?;
    assert!(set(Some(version), "3").await?.is_none());
    assert_eq!(other.snapshot(["a", "b"]).await?, [Some("2".into()), Some("2".into())]);
    Ok(())
}

#[tokio::test]
async fn mistakes_are_refused_and_write_nothing() -> Result<(), Error> {
    let cluster = TestCluster::start(1);
    let client = cluster.client();
    let fill = |length| {
        move |all: &mut [Option<Content>]| all.fill(Some(Content::string(vec![0; length])))
    };
    let read_only = Declared { may_write: false, ..writable("b") };
    let many = Vec::from_iter((0..8193).map(|n| writable(&n.to_string())));
    for (keys, length, reason) in [
        (many[..5].into(), MAX_TRANSACTION_BYTES / 5 + 1, Reason::TransactionTooLarge),
        (many[..2].into(), MAX_VALUE + 1, Reason::ValueTooLong(MAX_VALUE + 1)),
        (many.clone(), 1, Reason::TransactionTooLarge),
        (vec![writable("a"), writable("a")], 1, Reason::Undeclared),
        (vec![writable("a"), read_only], 1, Reason::Undeclared),
        (vec![writable(&"a".repeat(1025))], 1, Reason::NameTooLong(1025)),
    ] {
        assert_eq!(
            client.transact_declared(keys, fill(length)).await,
            Err(Error::NotApplied(reason))
        );
    }
    let panics = client.transact_declared(vec![writable("a")], |_| panic!("on purpose")).await;
    assert_eq!(panics.map(drop), Err(Error::NotApplied(Reason::Panicked)));
    let reader = cluster.client_with(&cluster.owner.issue(Role::Reader, None));
    assert_eq!(
        transfer(reader, "a".into(), "b".into()).await.unwrap_err().kind(),
        ErrorKind::Denied
    );
    assert_eq!(client.snapshot(["a", "b"]).await?, [None, None]);

    assert!(client.transact_declared(many[1..].to_vec(), fill(32)).await?.is_some());
    assert_eq!(cluster.client().get("8192").await?, Some(vec![0; 32]));
    assert!(!client.resolve("00".repeat(23).parse().unwrap()).await?);
    Ok(())
}

/// Each intent holds two values that have nothing in common, the longest name, and as many premises as it can list.
#[tokio::test]
async fn a_transaction_replaces_the_longest_values_however_many_they_are() {
    let cluster = TestCluster::start(1);
    let client = cluster.client().with_timeout(std::time::Duration::from_secs(120));
    let names = Vec::from_iter((0..6).map(|key| key.to_string().repeat(1024)));
    let read = |key: usize| Declared { may_write: false, ..writable(&key.to_string()) };
    let keys = Vec::from_iter(names.iter().map(|name| writable(name)).chain((0..32).map(read)));
    for name in &names {
        client.put(name, vec![0; MAX_VALUE]).await.unwrap();
    }
    for (byte, length) in [(1, MAX_VALUE), (2, MAX_VALUE - 1)] {
        let new = Some(Content::string(vec![byte; length]));
        let replace = move |all: &mut [Option<Content>]| all[..6].fill(new.clone());
        client.transact_declared(keys.clone(), replace).await.unwrap().unwrap();
        assert!(client.get(&names[5]).await.unwrap() == Some(vec![byte; length]));
    }
}
