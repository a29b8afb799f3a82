//! The blocking calls work inside any executor.

use quorate_client::{Entry, Loader};

use crate::support::TestCluster;

#[test]
fn blocking_calls_work_inside_the_executor_of_the_futures_crate() {
    let cluster = TestCluster::start(1);
    let client = cluster.client();
    futures_executor::block_on(async {
        let mut loader = Loader::new(&client);
        loader.put(Entry { name: "k".into(), value: "v".into(), ..Entry::default() }).unwrap();
        loader.drain().unwrap();
        assert_eq!(client.get("k").wait().unwrap(), Some("v".into()));
        assert_eq!(client.multi_get(["k"]).wait().len(), 1);
        assert_eq!(client.snapshot(["k"]).wait().unwrap().len(), 1);
        assert!(client.scan().wait_next().is_some());
        assert_eq!(client.get("k").await.unwrap(), Some("v".into()));
    });
}
