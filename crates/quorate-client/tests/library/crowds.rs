//! The work for each of a crowd's calls on one key does not grow with the crowd.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::task::Poll;

use bytes::Bytes;
use futures_channel::oneshot;
use futures_util::FutureExt;
use futures_util::future::try_join_all;
use quorate_client::collections::List;
use quorate_client::{Client, Content, Declared, Pager};
use quorate_commands::{Cell, convert, parse};
use quorate_engine::composite::Consent;

use crate::support::{PATIENCE, TestCluster};

const PUSHERS: usize = 5000;

fn key() -> Vec<Declared> {
    vec![Declared { name: "k".into(), may_write: true, required: None }]
}

fn element(caller: usize) -> Vec<u8> {
    format!("{caller:0400}").into()
}

fn push(cell: &mut Cell, caller: usize, runs: &AtomicUsize) {
    runs.fetch_add(1, SeqCst);
    let words = ["rpush".into(), "k".into(), Bytes::from(element(caller))];
    parse(&words, 0).unwrap().effect.run(std::slice::from_mut(cell), &[0]);
}

async fn check_pushes(client: &Client, runs: &AtomicUsize) {
    let mut stored = client.execute(List::new("k").range(0, -1)).await.unwrap();
    stored.sort();
    assert!(stored.into_iter().eq((0..PUSHERS).map(element)));
    println!("{runs:?} runs");
    assert!(runs.load(SeqCst) < 5 * PUSHERS, "{runs:?} runs");
}

#[tokio::test]
async fn a_crowd_of_pushes_shares_its_spills() {
    let cluster = TestCluster::start(1);
    let (client, runs) =
        (cluster.client().with_timeout(4 * PATIENCE), Arc::<AtomicUsize>::default());
    let pushes = (0..PUSHERS).map(|caller| {
        let runs = runs.clone();
        Pager::new(&client).update(b"k", (0, false), move |cell, _| {
            push(cell, caller, &runs);
            true
        })
    });
    try_join_all(pushes).await.unwrap();
    check_pushes(&client, &runs).await;
}

#[tokio::test]
async fn a_crowd_of_transactions_shares_its_spills() {
    let cluster = TestCluster::start(1);
    let (client, runs) =
        (cluster.client().with_timeout(4 * PATIENCE), Arc::<AtomicUsize>::default());
    let pushes = (0..PUSHERS).map(|caller| {
        let (pager, runs) = (Pager::new(&client), runs.clone());
        let pages = pager.pages().clone();
        pager.transact((usize::MAX, None), key(), move |_, own, _, _, _| {
            let mut cell = Cell::new(own[0].take().map(convert), None).with_pages(&pages);
            push(&mut cell, caller, &runs);
            own[0] = cell.into_value().map(convert);
            Poll::Ready(())
        })
    });
    try_join_all(pushes).await.unwrap();
    check_pushes(&client, &runs).await;
}

#[tokio::test]
async fn renewals_pass_an_intent_together() {
    const UPDATES: usize = 300;
    let cluster = TestCluster::start(1);
    let (client, runs) = (cluster.client(), Arc::<AtomicUsize>::default());
    let timed = Content { deadline: Some(9 << 50), ..Content::string("0") };
    client.put_content("k", timed).await.unwrap();
    // Its transaction locks the key and waits for this, until the updates abort it.
    let (_never, answer) = oneshot::channel::<()>();
    let answer = answer.shared();
    let consent: Consent = Arc::new(move |_| answer.clone().map(|_| false).boxed());
    let _locker = Pager::new(&cluster.client()).transact(
        (usize::MAX, Some(consent)),
        key(),
        |_, own, _, _, _| {
            own[0] = Some(Content::string("locked".into()));
            Poll::Ready(())
        },
    );
    while !client.is_locked("k").await.unwrap() {}
    let updates = (0..UPDATES).map(|_| {
        let runs = runs.clone();
        client.update_content("k", move |content| {
            runs.fetch_add(1, SeqCst);
            *content.as_mut().unwrap().deadline.as_mut().unwrap() += 1_000_000;
        })
    });
    try_join_all(updates).await.unwrap();
    assert!(runs.load(SeqCst) < 10 * UPDATES, "{runs:?} runs");
}
