//! `status` names whoever holds a watermark back.

use serde_json::json;

use crate::fixture::{Fixture, put_all};
use crate::status::run;

#[test]
fn status_names_a_dead_member_that_holds_the_watermark_until_it_returns() {
    let mut cluster = Fixture::honest(1);
    let dead = cluster.nodes().remove(0).name;
    cluster.kill(&[&dead]).unwrap();
    put_all(&cluster.client(), 0..5, 0);
    cluster.eventually("status names it", |cluster| {
        let stuck = &run(cluster, &["status"]).1["stuck_watermarks"][0];
        stuck["cause"] == "unclaimed" && stuck["servers"] == json!([dead])
    });
    cluster.revive(&dead).unwrap();
    cluster.eventually("the watermark moves", |cluster| {
        let (_, report) = run(cluster, &["status"]);
        let mut nodes = report["nodes"].as_array().unwrap().iter();
        report["stuck_watermarks"] == json!([]) && nodes.all(|node| node["records"] == 5)
    });
}
