//! Callers that try to take every connection that a replica has.

use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use quorate_client::keys::{Access, Owner, Role};
use quorate_net::{Endpoint, Event};
use quorate_protocol::map::NodeId;
use quorate_protocol::record::Namespace;
use quorate_protocol::wire::Request;

use crate::harness::{Background, Dev, eventually, kill};

/// A replica gives callers three quarters of its descriptors.
const DESCRIPTORS: usize = 128;

/// Has a reader's key crowd two of the four replicas, greeting with what `hellos` makes for each
/// session. Everybody else must still get in, and the owner must be able to revoke it.
fn others_get_in(hellos: impl Fn(&Access, u32) -> Vec<Request> + Sync) {
    let dev = Dev::start("--gateways 0");
    let _limited = ["node-0", "node-1"].map(|name| {
        let node = dev.node(name);
        kill(node.pid);
        let script = format!(r#"ulimit -n {DESCRIPTORS} && exec "$@""#);
        Background::start(
            Command::new("sh").args(["-c", &script, "sh"]).args(&node.command),
            &node.log,
        )
    });
    eventually("all vote", || dev.run("status --strict").code == 0);
    let reader =
        Owner::load(&dev.path("cluster/client/dev.owner")).unwrap().issue(Role::Reader, None);
    reader.save(&dev.path("hog.credential")).unwrap();
    let map = quorate_files::read_map(&dev.path("cluster/operator/cluster.map")).unwrap();
    let mut hog = Endpoint::new(&reader.key).unwrap();
    let targets = map.nodes.values().filter(|node| ["node-0", "node-1"].contains(&&*node.name));
    let sessions = (0..).map(NodeId).zip(targets.cycle().take(2 * DESCRIPTORS));
    sessions.for_each(|(id, node)| hog.connect(id, node));

    let refused = AtomicUsize::new(0);
    thread::scope(|scope| {
        let others = scope.spawn(|| {
            // Each session that does not fit has been refused several times.
            eventually("the replicas are full", || {
                refused.load(Ordering::Relaxed) > 2 * DESCRIPTORS
            });
            dev.run("put k v").ok();
            assert!(!dev.run("cluster status").ok().contains("unreachable"));
            dev.run("namespace revoke hog.credential --owner cluster/client/dev.owner").ok();
        });
        while !others.is_finished() {
            let mut opened = Vec::new();
            let polled = hog.poll(Some(Duration::from_millis(10)), |event| match event {
                Event::Connected(id) => opened.push(id),
                Event::Disconnected(..) => _ = refused.fetch_add(1, Ordering::Relaxed),
                _ => {}
            });
            polled.unwrap();
            for id in opened {
                hellos(&reader, id.0).iter().for_each(|hello| hog.send(id, hello));
            }
            hog.flush();
        }
    });
}

#[test]
fn one_reader_cannot_take_every_connection() {
    others_get_in(|reader, _| {
        vec![Request::Hello { credential: Some(reader.credential.clone().into()), epoch: 1 }]
    });
}

#[test]
fn a_second_hello_with_a_forged_credential_wins_no_place() {
    others_get_in(|reader, session| {
        let mut forged = Box::new(reader.credential.clone());
        forged.grant.body.namespace = Namespace(u64::from(session).to_le_bytes());
        [None, Some(forged)].map(|credential| Request::Hello { credential, epoch: 1 }).into()
    });
}
