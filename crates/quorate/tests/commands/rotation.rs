//! Rotating a namespace's data key.

mod carries;
mod endings;
mod erased;
mod expired;
mod forgotten;
mod interrupted;
mod lockout;
mod owners;
mod records;
pub(crate) mod restores;
mod returns;
mod salvages;

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use quorate_client::keys::Owner;
use quorate_client::rotation::{Charter, Rotator};
use quorate_client::{Cause, Change, Client, Error, Options, Reason};

use crate::harness::{Background, Dev, Ran, eventually};

pub const OWNER: &str = "--owner cluster/client/dev.owner";
const KEYS: usize = 6000;

/// Issues a credential in the file `name`, and opens a client with it.
fn issue(dev: &Dev, name: &str, role: &str) -> (String, Client) {
    let key = dev.run(&format!("namespace issue {name} {OWNER} --role {role}")).ok();
    let config = dev.path(&format!("{name}.toml"));
    let text = format!("map_file = 'cluster/operator/cluster.map'\ncredential_file = '{name}'");
    fs::write(&config, text).unwrap();
    (key, open(dev, name))
}

/// A new client with a credential that has been issued.
fn open(dev: &Dev, name: &str) -> Client {
    Client::open(dev.path(&format!("{name}.toml"))).unwrap().with_timeout(Duration::from_secs(60))
}

fn rotator(dev: &Dev) -> (Owner, Rotator) {
    let owner = Owner::load(&dev.path("cluster/client/dev.owner")).unwrap();
    let map = Client::open(dev.manifest().client_config).unwrap().map();
    let options = Options { timeout: Duration::from_secs(60), ..Options::default() };
    let mut rotator = Rotator::open(&owner, map, options, None).unwrap();
    rotator.latest().unwrap();
    (owner, rotator)
}

fn number(value: Option<&[u8]>) -> u64 {
    value.map_or(0, |value| u64::from_le_bytes(value.try_into().unwrap()))
}

fn latest(dev: &Dev) -> Charter {
    rotator(dev).1.charter().clone()
}

/// Begins a rotation that keeps `key`, and encrypts nothing again.
fn begin_rotation(dev: &Dev, key: &str) {
    rotator(dev).1.begin(&[key.parse().unwrap()]).unwrap();
}

/// The generation of the current data key.
fn generation(dev: &Dev) -> u32 {
    latest(dev).keyring.current.0
}

fn left_behind(dev: &Dev) -> Error {
    Error::NotApplied(Reason::Protocol(Cause::LeftBehind(generation(dev))))
}

/// Checks that a command began one generation after `last`, and named it. Returns that generation.
#[track_caller]
fn follows(dev: &Dev, ran: Ran, last: u32) -> u32 {
    let (said, keyring) = (ran.ok(), latest(dev).keyring);
    assert!(said.starts_with(&format!("rotated to generation {};", keyring.current.0)), "{said}");
    assert_eq!(keyring.previous.0, last);
    assert!(keyring.current.0 > last.max(1 << 30), "its number is a time");
    keyring.current.0
}

/// Increments a shared counter and overwrites a key of its own until told to stop. Returns how many
/// increments succeeded, and how many have an unknown outcome.
fn work(client: &Client, own: &str, stop: &AtomicBool) -> (u64, u64) {
    let (mut applied, mut unknown) = (0u64, 0);
    while !stop.load(Ordering::Relaxed) {
        let increment = |old: Option<&[u8]>| Change::Set((number(old) + 1).to_le_bytes().into());
        let (update, put) =
            (client.update("counter", increment), client.put(own, applied.to_le_bytes()));
        put.wait().unwrap();
        assert_eq!(number(client.get(own).wait().unwrap().as_deref()), applied);
        match update.wait() {
            Ok(_) => applied += 1,
            Err(Error::OutcomeUnknown(Reason::Protocol(Cause::Forgotten))) => unknown += 1,
            Err(error) => panic!("{error}"),
        }
    }
    (applied, unknown)
}

#[test]
fn a_rotation_survives_writes_and_a_kill_and_locks_out_the_thief() {
    let dev = Dev::start("--groups 2");
    let [(_, first), (second_key, second), (thief_key, thief)] =
        ["first", "second", "thief"].map(|name| issue(&dev, name, "writer"));
    let (_, reader) = issue(&dev, "reader", "reader");
    let names: Vec<String> = (0..KEYS).map(|index| format!("key{index}")).collect();
    let puts: Vec<_> = names.iter().map(|name| thief.put(name, name)).collect();
    puts.into_iter().for_each(|put| drop(put.wait().unwrap()));
    thief.put("gone", "value").wait().unwrap();
    thief.delete("gone").wait().unwrap();
    let check = |client: &Client| {
        for (name, value) in names.iter().zip(client.multi_get(&names).wait()) {
            assert_eq!(value.unwrap().as_deref(), Some(name.as_bytes()));
        }
        assert_eq!(client.get("gone").wait(), Ok(None));
    };

    let stop = AtomicBool::new(false);
    let counts = thread::scope(|scope| {
        let workers = [(&first, "a"), (&second, "b")].map(|(client, own)| {
            let stop = &stop;
            scope.spawn(move || work(client, own, stop))
        });
        let rotate = scope.spawn(|| {
            let line = format!("namespace rotate {OWNER} --keep first reader {second_key}");
            let running = Background::start(&mut dev.command(&line), &dev.path("rotate.log"));
            eventually("the old key is closed", || thief.put("x", "y").wait().is_err());
            running.kill();
            assert_eq!(thief.put("x", "z").wait(), Err(left_behind(&dev)));
            check(&reader);

            let resumed = dev.run(&format!("namespace rotate {OWNER}"));
            assert!(resumed.stderr.contains("resuming"));
            let second = follows(&dev, resumed, 1);
            assert_eq!(thief.get("key0").wait(), Err(left_behind(&dev)));
            dev.run(&format!("namespace revoke {thief_key} {OWNER}")).ok();
            follows(&dev, dev.run(&line), second);
        });
        let rotated = rotate.join();
        stop.store(true, Ordering::Relaxed);
        rotated.unwrap();
        workers.map(|worker| worker.join().unwrap())
    });

    let (applied, unknown) = (counts[0].0 + counts[1].0, counts[0].1 + counts[1].1);
    let counter = number(reader.get("counter").wait().unwrap().as_deref());
    assert!(
        applied > 0 && (applied..=applied + unknown).contains(&counter),
        "{counts:?} {counter}"
    );
    check(&reader);
    check(&first);
}

#[test]
fn a_later_credential_needs_a_share_and_a_lost_ledger_does_no_harm() {
    let mut dev = Dev::start("");
    issue(&dev, "kept", "writer");
    dev.run("--config kept.toml put k before").ok();
    dev.run(&format!("namespace rotate {OWNER}")).fails(2, "--keep");
    dev.run(&format!("namespace rotate {OWNER} --keep nothing")).fails(2, "not a public key");
    dev.run("namespace create other").ok();
    dev.run("namespace rotate --owner other --keep kept").fails(2, "another namespace");
    dev.run(&format!("namespace rotate {OWNER} --keep kept")).ok();

    let (_, late) = issue(&dev, "late", "writer");
    assert_eq!(late.get("k").wait(), Err(left_behind(&dev)));
    dev.run("--config late.toml put k after").fails(2, "was not given it");
    fs::remove_file(dev.path("cluster/client/dev.owner.rotation")).unwrap();
    dev.run(&format!("namespace share late {OWNER}")).ok();
    assert_eq!(late.get("k").wait(), Ok(Some(b"before".into())));
    late.put("k", "after").wait().unwrap();

    dev.stop();
    dev.resume("");
    assert_eq!(dev.run("--config kept.toml get k").ok(), "after");
    let second = generation(&dev);
    follows(&dev, dev.run(&format!("namespace rotate {OWNER} --keep kept")), second);
    assert_eq!(dev.run("--config kept.toml get k").ok(), "after");
    dev.run("--config late.toml get k").fails(2, "was not given it");
}
