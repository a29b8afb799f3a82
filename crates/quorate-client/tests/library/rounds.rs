//! How many rounds each call on one key takes.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use pollster::block_on;
use quorate_client::{Change, Client, Error};
use quorate_protocol::formats::messages::Ask;
use quorate_protocol::replica::{Event, Machine, Output};
use quorate_protocol::time::Now;
use quorate_protocol::wire::Request;
use quorate_replica::Replica;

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

#[test]
fn a_get_takes_one_round_and_a_write_two_even_with_a_deadline() {
    let (mut cluster, count) = (TestCluster::start(1), Arc::<AtomicUsize>::default());
    let own = count.clone();
    cluster.servers[0].start(move |replica| Meddled(replica, Counter(own.clone())));
    cluster.wait_until_voting();
    // Every round now needs the first server.
    cluster.servers[3].stop();
    let client = cluster.client();
    type Call = fn(&Client) -> Result<(), Error>;
    let calls: [(&str, usize, Call); 9] = [
        ("get", 1, |it| it.get("k").wait().map(drop)),
        ("failed swap", 1, |it| it.create("k", "w").wait().map(drop)),
        ("put", 2, |it| it.put("k", "w").wait().map(drop)),
        ("put_expiring", 2, |it| block_on(it.put_expiring("k", "w", PATIENCE)).map(drop)),
        ("update", 2, |it| it.update("k", |_| Change::Set("w".into())).wait().map(drop)),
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
