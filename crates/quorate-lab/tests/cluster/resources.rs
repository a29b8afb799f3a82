//! Too little disk, and too much load.

use std::process::Command;
use std::time::Duration;
use std::{env, thread};

use quorate_client::keys::{Owner, Role};
use quorate_client::{Cause, Client, Error, Options, Reason};

use crate::fixture::{Fixture, PATIENCE, expect_all, name, names, put_all};

#[test]
fn overload_is_shed_and_a_flood_starves_nobody() {
    let mut cluster = Fixture::start(1, |args| {
        args.dev.replica_tuning.push(format!("max_staged_bytes={}", 16 << 20));
    });
    let polite = cluster.client();
    let owner = Owner::load(&cluster.dir.path().join("client/dev.owner")).unwrap();
    let access = owner.issue(Role::Writer, None);
    let flooder = Client::new(polite.map(), &access, Options::default()).unwrap();
    let large = vec![7; 1 << 20];
    let flood = || {
        let puts: Vec<_> = (0..400).map(|key| flooder.put(name(100 + key % 16), &large)).collect();
        puts.into_iter().filter_map(|put| put.wait().err()).collect::<Vec<_>>()
    };
    let (mut round, mut errors) = (0, Vec::new());
    cluster.eventually("the client and the replicas both shed load", |cluster| {
        thread::scope(|scope| {
            let flood = scope.spawn(flood);
            while !flood.is_finished() {
                put_all(&polite, 0..8, round);
                expect_all(&polite, 0..8, Some(round));
                round += 1;
            }
            errors.extend(flood.join().unwrap());
        });
        let statuses = cluster.statuses(PATIENCE);
        let is_refusal = |error: &Error| error.reason() == &Reason::Protocol(Cause::Overloaded);
        errors.iter().any(is_refusal)
            && statuses.values().any(|(_, status)| status.counters.refused > 0)
    });
    for cause in errors.iter().map(ToString::to_string) {
        let is_shed = cause.contains("too many operations") || cause.contains("overloaded");
        assert!(is_shed || cause.contains("deadline"), "{cause}");
    }
    flooder.put("afterwards", "works").wait().unwrap();
}

/// Runs the test below with its temporary directory on a file system that only it can see.
#[test]
fn a_full_disk_refuses_writes_serves_reads_and_recovers() {
    let dir = tempfile::tempdir().unwrap();
    let script = r#"mount -t tmpfs -o size=4g small "$TMPDIR" && exec "$@""#;
    let output = Command::new("unshare")
        .args(["--user", "--map-root-user", "--mount", "sh", "-c", script, "sh"])
        .arg(env::current_exe().unwrap())
        .args(["--ignored", "--exact", "resources::on_a_small_disk"])
        .envs([("TMPDIR", dir.path()), ("SMALL_DISK", dir.path())])
        .output()
        .unwrap();
    let text = [output.stdout, output.stderr].concat();
    let text = String::from_utf8_lossy(&text);
    assert!(output.status.success() && text.contains("1 passed"), "{text}");
}

#[test]
#[ignore = "shrinks its file system, so the test above gives it one"]
fn on_a_small_disk() {
    let disk = env::var("SMALL_DISK").expect("only the test above may run this");
    let mut cluster = Fixture::honest(1);
    let client = cluster.client();
    put_all(&client, 0..100, 0);

    let resize = |bytes: u64| {
        let options = format!("remount,size={bytes}");
        assert!(Command::new("mount").args(["-o", &options, &disk]).status().unwrap().success());
    };
    let space = rustix::fs::statvfs(&disk).unwrap();
    resize((space.f_blocks - space.f_bfree) * space.f_frsize + (2 << 20));
    let hasty = client.with_timeout(Duration::from_secs(2));
    let mut serial = 0;
    cluster.eventually("a write is refused", |_| {
        // Overwriting one key would never fill the disk, since compaction keeps up.
        serial += 1;
        let result = hasty.put(format!("large:{serial}"), vec![1; 1 << 20]).wait();
        result.is_err_and(|error| error.to_string().contains("disk is full"))
    });
    expect_all(&client, 0..100, Some(0));

    let nodes = names(&cluster.nodes());
    cluster.kill(&nodes).unwrap();
    nodes.iter().for_each(|name| cluster.revive(name).unwrap());
    cluster.wait_until_voting(PATIENCE).unwrap();
    expect_all(&cluster.client(), 0..100, Some(0));

    resize(space.f_blocks * space.f_frsize);
    cluster.eventually("a write is saved", |_| hasty.put("large", "small").wait().is_ok());
    put_all(&client, 0..100, 1);
    expect_all(&client, 0..100, Some(1));
}
