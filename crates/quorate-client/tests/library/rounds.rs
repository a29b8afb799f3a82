//! How many rounds each call on one key takes.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use pollster::block_on;
use quorate_client::collections::{Data, List};
use quorate_client::{Change, Client, Error};
use quorate_member::{Event, Machine, Output};
use quorate_protocol::formats::messages::Ask;
use quorate_protocol::time::Now;
use quorate_protocol::wire::Request;
use quorate_replica::Replica;

use crate::long_lists::lines;
use crate::support::{Meddled, Meddler, PATIENCE, TestCluster};

/// Counts the requests whose answers a client waits for.
struct Counter(Arc<AtomicUsize>);

impl Meddler for Counter {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        if let Event::Request(
            _,
            Request::Lookup { .. }
            | Request::Ask(_, Ask::Read { .. } | Ask::Prepare(_))
            | Request::Write { .. }
            | Request::Clock { .. },
        ) = event
        {
            self.0.fetch_add(1, SeqCst);
        }
        replica.handle(now, event);
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
    }
}

/// A cluster, and the number of rounds that its clients have taken.
fn counting() -> (TestCluster, Arc<AtomicUsize>) {
    let (mut cluster, count) = (TestCluster::start(1), Arc::<AtomicUsize>::default());
    let own = count.clone();
    cluster.servers[0].start(move |replica| Meddled(replica, Counter(own.clone())));
    cluster.wait_until_voting();
    // Every round now needs the first server.
    cluster.servers[3].stop();
    (cluster, count)
}

#[test]
fn any_twenty_elements_of_a_long_list_take_two_rounds_and_so_does_an_append() {
    let ((cluster, count), list) = (counting(), List::new("k"));
    let client = cluster.client();
    client.put_whole("k", Data::List(lines(0..20_000)).encode().unwrap()).wait().unwrap();
    let fewest = |call: &dyn Fn()| {
        let measure = |_| {
            count.store(0, SeqCst);
            call();
            count.load(SeqCst)
        };
        (0..10).map(measure).min().unwrap()
    };
    for first in (0..19_980).step_by(499) {
        let read = || client.execute(list.range(first as i64, first as i64 + 19)).wait().unwrap();
        assert!(fewest(&|| assert_eq!(read(), lines(first..first + 20))) <= 2);
    }
    assert!(fewest(&|| _ = client.execute(list.push_back(["new"])).wait().unwrap()) <= 2);
}

#[test]
fn a_get_takes_one_round_and_a_write_two_even_with_a_deadline() {
    let (cluster, count) = counting();
    let client = cluster.client();
    type Call = fn(&Client) -> Result<(), Error>;
    let calls: [(&str, usize, Call); 10] = [
        ("get", 1, |it| it.get("k").wait().map(drop)),
        ("failed swap", 1, |it| it.create("k", "w").wait().map(drop)),
        ("put", 2, |it| it.put("k", "w").wait().map(drop)),
        ("put_expiring", 2, |it| block_on(it.put_expiring("k", "w", PATIENCE)).map(drop)),
        ("update", 2, |it| it.update("k", |_| Change::Set("w".into())).wait().map(drop)),
        ("update_async", 2, |it| {
            block_on(it.update_async("k", async |_| (Change::Set("w".into()), ()))).map(drop)
        }),
        ("swap", 2, |it| it.compare_and_swap("k", Some(b"v"), None).wait().map(drop)),
        ("delete", 2, |it| it.delete("k").wait().map(drop)),
        ("settle", 2, |it| it.settle("k").wait().map(drop)),
        ("expire", 2, |it| block_on(it.expire("k", Some(PATIENCE))).map(drop)),
    ];
    for (name, expected, call) in calls {
        let measure = |_| {
            block_on(client.put_expiring("k", "v", 100 * PATIENCE)).unwrap();
            count.store(0, SeqCst);
            call(&client).unwrap();
            count.load(SeqCst)
        };
        // A busy machine can make a client ask again.
        assert_eq!((0..10).map(measure).min(), Some(expected), "{name}");
    }
}
