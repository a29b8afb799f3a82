//! A copy that is kept by the stream of changes.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use quorate_client::changes::{Changes, ChangesError, Cursor, Event};
use quorate_client::{Client, Error};

use crate::fixture::{Fixture, PROGRAMS, name, put_all};

#[derive(Default)]
struct Copy {
    keys: BTreeMap<Vec<u8>, Vec<u8>>,
    cursor: Option<Cursor>,
}

impl Copy {
    fn follow(&mut self, changes: &mut Changes, is_enough: impl Fn(&Self, &Event) -> bool) {
        loop {
            let event = match changes.wait_next().unwrap() {
                Err(ChangesError::Delayed(_)) => continue,
                event => event.unwrap(),
            };
            match event.clone() {
                Event::Written(it) => {
                    let (is_counter, last) =
                        (it.name.len() == 1, self.keys.insert(it.name, it.value.clone()));
                    assert!(!is_counter || last <= Some(it.value), "a key went backward");
                }
                Event::Deleted(name) => _ = self.keys.remove(&name),
                Event::Cursor(cursor) => self.cursor = Some(cursor),
                Event::CaughtUp => {}
            }
            if is_enough(self, &event) {
                return;
            }
        }
    }

    fn catch_up(&mut self, client: &Client) -> Changes {
        let mut changes = client.changes(self.cursor.clone());
        self.follow(&mut changes, |_, event| *event == Event::CaughtUp);
        changes
    }
}

fn stored(client: &Client) -> BTreeMap<Vec<u8>, Vec<u8>> {
    let mut scan = client.scan();
    std::iter::from_fn(|| scan.wait_next())
        .map(Result::unwrap)
        .map(|it| (it.name, it.value))
        .collect()
}

fn quorate(cluster: &Fixture, arguments: &str) -> Command {
    let mut command = Command::new(&PROGRAMS.quorate);
    command.env("QUORATE_CONFIG", cluster.manifest().client_config).current_dir(cluster.dir.path());
    command.args(arguments.split(' '));
    command
}

fn grow(cluster: &mut Fixture) -> bool {
    let mut grow = quorate(cluster, "dev grow --dir .").spawn().unwrap();
    cluster.eventually("the group is added", |_| grow.try_wait().unwrap().is_some());
    grow.wait().unwrap().success()
}

fn start(attack: &str, tuning: &[&str]) -> Fixture {
    let cluster = Fixture::start(1, |args| {
        (args.liars, args.attack) = (1, Some(attack.into()));
        args.dev.replica_tuning.extend(tuning.iter().map(|it| (*it).into()));
    });
    cluster.once_liars_vote()
}

#[test]
fn a_copy_equals_the_store_after_transactions_kills_a_liar_and_an_added_group() {
    let mut cluster = start("omitting-feed", &[]);
    let (client, mut copy, is_over) = (cluster.client(), Copy::default(), AtomicBool::new(false));
    put_all(&client, 0..500, 0);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for round in (1..3000).take_while(|_| !is_over.load(Relaxed)) {
                let both = client.transact(async move |transaction| {
                    ["a", "b"]
                        .into_iter()
                        .for_each(|it| transaction.set(it, format!("{round:09}")));
                    transaction.delete(name(round * 7 % 500));
                    Ok::<_, Error>(())
                });
                _ = futures_executor::block_on(both);
                _ = client.put(name(round * 3 % 600), round.to_string()).wait();
                std::thread::sleep(Duration::from_millis(10));
            }
        });
        drop(copy.catch_up(&client));
        let victim = cluster.honest_nodes().remove(0).name;
        cluster.kill(&[&victim]).unwrap();
        drop(copy.catch_up(&client));
        cluster.revive(&victim).unwrap();
        let mut changes = copy.catch_up(&client);
        let has_grown = grow(&mut cluster);
        client.put("grown", "yes").wait().unwrap();
        copy.follow(&mut changes, |copy, _| copy.keys.contains_key(&b"grown"[..]));
        is_over.store(true, Relaxed);
        assert!(has_grown);
    });
    drop(copy.catch_up(&cluster.client()));
    assert!(copy.keys == stored(&client) && copy.keys[&b"a"[..]] == copy.keys[&b"b"[..]]);
}

#[test]
fn a_stream_outlasts_drops_and_an_old_cursor_is_refused() {
    let mut cluster = start("stale", &["grace_seconds=10"]);
    let (client, mut copy) = (cluster.client(), Copy::default());
    let run = |cluster: &Fixture| {
        quorate(cluster, "changes --cursor cursor --until-now").output().unwrap()
    };
    client.put("gone", "1").wait().unwrap();
    assert!(run(&cluster).stdout.starts_with(b"{\"key\":\"gone\",\"value\":\"1\"}\n"));
    let mut changes = copy.catch_up(&client);
    client.delete("gone").wait().unwrap();
    let second = run(&cluster);
    assert_eq!(
        str::from_utf8(&second.stdout),
        Ok("{\"key\":\"gone\",\"deleted\":true}\n"),
        "{second:?}"
    );

    let old = copy.cursor.clone();
    cluster.eventually("the old cursor is refused", |_| {
        let value = copy.keys.get(&b"later"[..]).map_or(vec![0], |it| [it, &[0][..]].concat());
        client.put("later", &value).wait().unwrap();
        copy.follow(&mut changes, |copy, _| copy.keys.get(&b"later"[..]) == Some(&value));
        let (mut again, mut has_delete) = (client.changes(old.clone()), false);
        loop {
            match again.wait_next().unwrap() {
                Err(ChangesError::TooOld) => return true,
                Ok(Event::CaughtUp) => break,
                event => has_delete |= event == Ok(Event::Deleted(b"gone".into())),
            }
        }
        assert!(has_delete, "the stream has a gap");
        false
    });
    drop(copy.catch_up(&client));
    assert!(copy.keys == stored(&client));
}

#[test]
fn a_stream_that_stops_among_its_first_keys_resumes_with_their_deletes() {
    let cluster = Fixture::honest(1);
    let (client, mut copy) = (cluster.client(), Copy::default());
    put_all(&client, 0..10, 0);
    copy.follow(&mut client.changes(None), |copy, _| !copy.keys.is_empty());
    assert!(copy.cursor.is_some(), "a key came before any cursor");
    client.delete(copy.keys.keys().next().unwrap()).wait().unwrap();
    drop(copy.catch_up(&client));
    assert!(copy.keys.len() == 9 && copy.keys == stored(&client));
}

#[test]
fn a_fresh_cursor_holds_once_an_idle_groups_slots_join_a_busy_ones() {
    resume_after_idle_slots_move(true);
}

#[test]
fn a_short_streams_cursor_holds_once_an_idle_groups_slots_move() {
    resume_after_idle_slots_move(false);
}

fn resume_after_idle_slots_move(is_live: bool) {
    let mut cluster = Fixture::start(1, |args| {
        args.dev.groups = Some(2);
        args.dev.replica_tuning.push("grace_seconds=20".into());
    });
    let (client, mut copy) = (cluster.client(), Copy::default());
    // A writer that stayed connected to the idle group would keep its watermark moving.
    put_all(&cluster.client(), 0..50, 0);
    let mut changes = is_live.then(|| copy.catch_up(&cluster.client()));
    // The busy group's horizon passes the idle one's last ceiling.
    for round in 0..140 {
        client.put("busy", [round]).wait().unwrap();
        if let Some(changes) = &mut changes {
            copy.follow(changes, |copy, _| copy.keys.get(&b"busy"[..]) == Some(&vec![round]));
        }
        std::thread::sleep(Duration::from_millis(300));
    }
    if !is_live {
        drop(copy.catch_up(&cluster.client()));
    }
    assert!(grow(&mut cluster));
    for round in 1..10 {
        put_all(&client, 0..50, round);
        drop(Copy { cursor: copy.cursor.clone(), ..Copy::default() }.catch_up(&client));
        std::thread::sleep(Duration::from_millis(500));
    }
}

#[test]
fn a_quiet_namespaces_cursor_holds_at_a_move_though_one_group_was_written_last() {
    let mut cluster = Fixture::start(1, |args| {
        args.dev.groups = Some(2);
        args.dev.replica_tuning.push("grace_seconds=20".into());
    });
    put_all(&cluster.client(), 0..20, 0);
    std::thread::sleep(Duration::from_secs(3));
    cluster.client().delete("last").wait().unwrap();
    // That group's horizon passes the other's last ceiling, by only a few seconds.
    std::thread::sleep(Duration::from_secs(50));
    let mut copy = Copy::default();
    drop(copy.catch_up(&cluster.client()));
    assert!(grow(&mut cluster));
    for _ in 0..15 {
        drop(copy.catch_up(&cluster.client()));
        std::thread::sleep(Duration::from_secs(1));
    }
}
