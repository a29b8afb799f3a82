//! Which ids the operator's orders may name.

use quorate_protocol::record::Namespace;

use super::tenant;
use crate::harness::{Dev, empty, eventually};

#[test]
fn no_order_reaches_a_namespace_through_its_register() {
    let mut dev = Dev::start("--gateways 0");
    let (namespace, client) = tenant(&dev);
    client.put("key", "value").wait().unwrap();
    drop(client);
    let register = namespace.parse::<Namespace>().unwrap().register().to_string();
    dev.run(&format!("namespace evict {register} --destroy-data")).fails(2, &namespace);
    dev.run(&format!("namespace quota {register} 0B")).fails(2, &namespace);
    assert_eq!(dev.run("--config tenant.toml get key").ok(), "value");

    // A salvage gives every register an era.
    dev.stop();
    dev.manifest().nodes[..2].iter().for_each(|node| empty(&node.data_dir));
    let _servers = Vec::from_iter(dev.manifest().nodes.iter().map(|node| dev.restart(node)));
    eventually("it is salvaged", || dev.run("salvage --group 0 --accept-loss").code == 0);
    let listed = dev.run("namespace usage").ok();
    assert!(listed.contains(&namespace) && !listed.contains(&register), "{listed}");
}

#[test]
fn an_eviction_can_be_repeated() {
    let dev = Dev::start("--gateways 0");
    let (namespace, _) = tenant(&dev);
    for _ in 0..2 {
        dev.run(&format!("namespace evict {namespace} --destroy-data")).ok();
    }
}
