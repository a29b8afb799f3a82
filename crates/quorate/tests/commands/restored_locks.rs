//! Locks that the restore of one group brings back, after their transactions were refused and rolled back.

use std::sync::{Arc, mpsc};
use std::task::Poll;
use std::time::Duration;

use futures_channel::oneshot;
use quorate_client::keys::Owner;
use quorate_client::{Client, Declared, Pager};
use quorate_engine::composite::{Consent, Effect};

use crate::harness::{Dev, eventually};
use crate::rotation::restores::{copy, end_restore, mark, restore, with_each_disk};

const PAIRS: usize = 48;
/// A client's transactions share a status record, and only one that the restore spares leaves locks for the search.
const OWNERS: usize = 12;

fn open(dev: &Dev) -> Client {
    Client::open(dev.manifest().client_config).unwrap().with_timeout(Duration::from_secs(60))
}

fn count_locks(client: &Client, names: &[String]) -> usize {
    names.iter().filter(|name| client.is_locked(name).wait().unwrap()).count()
}

fn sweep_away_locks(client: &Client, names: &[String]) {
    eventually("sweeps have ended every lock", || {
        client.sweep().wait().is_ok() && count_locks(client, names) == 0
    });
}

#[test]
fn sweeps_roll_back_the_locks_that_a_restore_has_brought_back() {
    restore_and_sweep("none");
}

#[test]
fn a_full_namespace_is_searched_for_restored_locks_too() {
    restore_and_sweep("100B");
}

fn restore_and_sweep(quota: &str) {
    let mut dev = Dev::start("--groups 2 --gateways 0");
    let names = Vec::from_iter((0..2 * PAIRS).map(|number| format!("k{number}")));
    let owners = [(); OWNERS].map(|()| open(&dev));
    let owner = &owners[0];
    names.iter().for_each(|name| drop(owner.put(name, "old").wait().unwrap()));
    // Each transaction locks its keys, and then waits for a consent that is refused once the disks are copied.
    let (ask, questions) = mpsc::channel();
    let consent: Consent = Arc::new(move |effect| {
        let Effect::Attempt(id) = effect else { unreachable!("they are transactions") };
        let (answerer, answer) = oneshot::channel();
        _ = ask.send((id, answerer));
        Box::pin(async { answer.await == Ok(true) })
    });
    let declare =
        |it: &String| Declared { name: it.clone().into(), may_write: true, required: None };
    let begin = |(pair, owner): (&[String], &Client)| {
        let keys = Vec::from_iter(pair.iter().map(declare));
        Pager::new(owner).transact((usize::MAX, Some(consent.clone())), keys, |_, all, _, _, _| {
            all.fill(None);
            Poll::Ready(())
        })
    };
    let calls = Vec::from_iter(names.chunks(2).zip(owners.iter().cycle()).map(begin));
    eventually("every key is locked", || count_locks(owner, &names) == names.len());
    with_each_disk(&mut dev, copy);
    let ids = Vec::from_iter(questions.try_iter().map(|(id, _)| id));
    drop(questions);
    assert!(calls.into_iter().all(|call| call.wait().is_err()));
    sweep_away_locks(owner, &names);
    // Each writes a status record, and so removes the entries that are finished.
    for owner in owners {
        assert!(ids.iter().all(|id| owner.resolve(*id).wait() == Ok(false)));
    }
    let namespace = Owner::load(&dev.path("cluster/client/dev.owner")).unwrap().namespace();
    dev.run(&format!("namespace quota {namespace} {quota}")).ok();

    with_each_disk(&mut dev, |node| {
        if node.group == 1 {
            restore(node);
            mark(node).ok();
        }
    });
    end_restore(&dev, 1);
    sweep_away_locks(&open(&dev), &names);
    let found = open(&dev).snapshot(&names).wait().unwrap();
    assert_eq!(found, vec![Some(b"old".to_vec()); names.len()]);
}
