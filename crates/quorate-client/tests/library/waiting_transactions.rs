//! Transactions count against the client's byte limit, and can be given up while its thread is late.

use std::num::NonZeroUsize;
use std::sync::mpsc;

use futures_util::FutureExt;
use quorate_client::protocol::credential::Role;
use quorate_client::{Change, Client, Content, Declared, Error, ErrorKind, Options, Transaction};

use crate::support::{PATIENCE, TestCluster};

/// Holds the client's thread until the result is dropped.
fn hold(client: &Client) -> mpsc::Sender<()> {
    let ((entered, held), (release, released)) = (mpsc::channel(), mpsc::channel());
    drop(client.update("blocker", move |_| {
        _ = (entered.send(()), released.recv());
        Change::Keep
    }));
    held.recv().unwrap();
    release
}

#[test]
fn a_waiting_transaction_takes_its_bytes_until_it_ends() {
    let cluster = TestCluster::start(1);
    let mut options = Options { timeout: PATIENCE, ..Options::default() };
    options.tuning.max_bytes_in_flight = NonZeroUsize::new(10_000);
    let access = cluster.owner.issue(Role::Writer, None);
    let client = Client::new(cluster.map.clone(), &access, options).unwrap();
    let write = async |tx: &mut Transaction| {
        tx.set("k", [0; 10_000]);
        Ok::<_, Error>(())
    };
    let held = hold(&client);
    let mut calls = [(); 2].map(|()| Box::pin(client.transact(write)));
    calls.iter_mut().for_each(|call| _ = call.now_or_never());
    let get = client.get("k");
    drop(held);
    let refusal = |result: Result<(), Error>| result.err().map(|error| error.kind());
    let [first, second] = calls.map(|call| refusal(futures_executor::block_on(call).map(drop)));
    let overloaded = Some(ErrorKind::Overloaded);
    assert_eq!([first, second, refusal(get.wait().map(drop))], [None, overloaded, overloaded]);
    assert!(client.get("k").wait().unwrap().is_some());
}

#[test]
fn a_transaction_that_is_given_up_before_its_thread_sees_it_never_commits() {
    let cluster = TestCluster::start(1);
    let client = cluster.client();
    let write = |value: &'static str| {
        let keys = vec![Declared { name: "k".into(), may_write: true, required: None }];
        client.transact_declared(keys, move |all| all[0].replace(Content::string(value.into())))
    };
    let held = hold(&client);
    assert!(write("first").give_up().is_ok_and(|error| !error.is_outcome_unknown()));
    drop(held);
    assert_eq!(write("second").wait().unwrap().unwrap().value, None);
}
