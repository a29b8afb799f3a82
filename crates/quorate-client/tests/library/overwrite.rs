//! The update that stores a value whatever the key holds, as the gateway's `SET` does.

use std::future::poll_fn;
use std::task::{Context, Poll};
use std::time::Instant;

use quorate_client::keys::Role;
use quorate_client::{Client, Content, Declared, Error, ErrorKind, Provenance, Queue, Rewrite};

use crate::support::rubbish::plant_rubbish;
use crate::support::{PATIENCE, TestCluster};

/// The provenance of what each operation found, in the order of their tags.
async fn results(mut queue: Queue) -> Vec<Result<Provenance, Error>> {
    let mut results = std::collections::BTreeMap::new();
    poll_fn(|cx| {
        queue.poll_with_provenance(cx.waker(), |tag, result, provenance| {
            results.insert(tag, result.map(|_| provenance.unwrap()));
        });
        if queue.is_empty() { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
    results.into_values().collect()
}

fn overwriting(client: &Client, name: &[u8]) -> Queue {
    let mut queue = client.queue();
    queue.overwrite(0, Instant::now() + PATIENCE, name, 3, || Some(Content::string("new")));
    queue
}

#[tokio::test]
async fn it_replaces_a_record_that_does_not_decrypt_and_no_other_update_does() {
    let cluster = TestCluster::start(1);
    let (client, thief) = (cluster.client(), cluster.owner.issue(Role::Writer, None));
    plant_rubbish(&cluster, &thief, client.id("k"), 1);
    assert_eq!(client.settle("k").await.unwrap_err().kind(), ErrorKind::BadRecord);
    assert_eq!(client.create("k", "v").await.unwrap_err().kind(), ErrorKind::BadRecord);

    assert!(results(overwriting(&client, b"k")).await[0].is_ok());
    assert_eq!(client.get("k").await, Ok(Some("new".into())));
}

#[tokio::test]
async fn it_replaces_an_expired_key_and_its_deadline() {
    let cluster = TestCluster::start(1);
    let client = cluster.client();
    client.put_content("k", Content { deadline: Some(1), ..Content::string("old") }).await.unwrap();
    assert!(results(overwriting(&client, b"k")).await[0].is_ok());
    assert_eq!(client.get_content("k").await, Ok(Some(Content::string("new".into()))));
}

#[tokio::test]
async fn every_kind_of_write_keeps_an_annotation_and_a_transaction_may_change_it() {
    let cluster = TestCluster::start(1);
    let client = cluster.client();
    // Gives the key's annotation, and leaves `new` in its place.
    let exchange = async |new: u8| {
        let (mut queue, (sender, found)) = (client.queue(), std::sync::mpsc::channel());
        queue.rewrite(0, Instant::now() + PATIENCE, b"k", Rewrite::Settle, move |key| {
            sender.send(std::mem::replace(&mut key.annotation, vec![new])).is_ok()
        });
        assert!(results(queue).await[0].is_ok());
        found.try_iter().last().unwrap()
    };
    assert_eq!(exchange(1).await, []);
    client.put_expiring("k", "1", PATIENCE).await.unwrap();
    assert!(client.expire("k", None).await.unwrap());
    client.delete("k").await.unwrap();
    client.create("k", "2").await.unwrap();
    let set = client.transact(async |transaction| {
        transaction.set("k", "3");
        Ok::<_, Error>(())
    });
    set.await.unwrap();
    client.put_content("k", Content { deadline: Some(1), ..Content::string("4") }).await.unwrap();
    assert_eq!(client.get("k").await, Ok(None));
    assert_eq!(exchange(2).await, [1]);

    // The first transaction deletes a key that has expired.
    client.put_content("k", Content { deadline: Some(1), ..Content::string("5") }).await.unwrap();
    for _ in 0..2 {
        let key = Declared { name: "k".into(), may_write: true, required: None };
        let count = |_: &mut Context, _: &mut [_], annotations: &mut [Vec<u8>], _: &mut [_]| {
            annotations[0][0] += 1;
            Poll::Ready(())
        };
        client.transact_annotated(usize::MAX, vec![key], count).await.unwrap();
    }
    assert_eq!((exchange(0).await, client.get("k").await), (vec![4], Ok(None)));
}
