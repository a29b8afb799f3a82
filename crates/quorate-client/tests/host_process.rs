//! What the library may expect of the process that it runs in. This file has one test, because it
//! forks, and changes the process's limits.

mod support;

use std::io::{Read, Write};

use quorate_client::keys::{NamespaceSecrets, Owner, Role};
use quorate_protocol::crypto::{Cluster, SecretKey};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use support::TestCluster;

/// A line for each kind of secret or unique number that the library makes.
fn draw() -> String {
    let operator = SecretKey::from_seed([1; 32]);
    let owner =
        Owner::create(&Cluster { operator: operator.public(), nonce: 1 }, &operator).unwrap();
    let (access, secrets) = (owner.issue(Role::Writer, None), NamespaceSecrets::generate());
    let cluster = TestCluster::start(1);

    let lowered = Rlimit { current: Some(500), ..getrlimit(Resource::Nofile) };
    setrlimit(Resource::Nofile, lowered).unwrap();
    // It covers the ciphertext's nonce.
    let digest = cluster.client().put("k", "v").wait().unwrap().subject().digest;
    assert_eq!(getrlimit(Resource::Nofile), lowered);

    let (namespace, owner_key) = (owner.namespace(), access.credential.admission.body.owner);
    format!("{namespace}\n{owner_key}\n{}\n{secrets:?}\n{digest}\n", access.key.public())
}

#[test]
#[allow(unsafe_code)]
fn forked_processes_share_no_random_number_and_keep_their_limits() {
    unsafe extern "C" {
        fn fork() -> i32;
        fn _exit(status: i32) -> !;
    }
    // The child inherits the state of this thread's generator.
    let _: u64 = rand::random();
    let (mut reader, mut writer) = std::io::pipe().unwrap();
    // SAFETY: the only other thread is the harness's, which waits for this one and holds no lock.
    let child = unsafe { fork() };
    assert!(child >= 0, "can't fork");
    if child == 0 {
        let drawn = std::panic::catch_unwind(draw).unwrap_or_default();
        // SAFETY: the child has no harness to return to.
        unsafe { _exit(writer.write_all(drawn.as_bytes()).is_err().into()) }
    }
    drop(writer);
    let mut theirs = String::new();
    reader.read_to_string(&mut theirs).unwrap();
    let ours = draw();
    assert_eq!(ours.lines().count(), theirs.lines().count(), "the child failed");
    let repeated: Vec<_> = ours.lines().zip(theirs.lines()).filter(|(a, b)| a == b).collect();
    assert_eq!(repeated, []);
}
