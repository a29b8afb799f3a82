//! Groups whose disks are restored from copies, by the procedure in docs/recovery.md and without it.

use std::fs;
use std::time::{Duration, Instant};

use quorate::dev::{NodeEntry, operator_home};
use quorate::operator::{Home, Ledger};
use quorate_client::admin::Admin;
use quorate_client::keys::Owner;
use quorate_client::rotation::Rotator;
use quorate_client::{Certificate, Change, Client};
use quorate_protocol::placement;
use quorate_protocol::quota::Terms;
use quorate_protocol::storage::{Commit, Storage};
use rustix::process::Signal;

use crate::changes::copy_directory;
use crate::drops::await_records;
use crate::harness::{Background, Dev, empty, eventually, kill, signal};
use crate::rotation::restores::{end_restore, hide_copy, mark, restore_files};

const KEYS: usize = 40;
const FIRST_MAP: &str = "cluster/operator/maps/000001.map";

fn client(dev: &Dev) -> Client {
    Client::open(dev.manifest().client_config).unwrap().with_timeout(Duration::from_secs(60))
}

fn put_all(dev: &Dev, value: &str) {
    let client = client(dev);
    (0..KEYS).for_each(|key| drop(client.put(format!("key{key}"), value).wait().unwrap()));
}

/// How many of the keys have this value.
fn count(dev: &Dev, value: &str) -> usize {
    let client = client(dev);
    let get = |key| client.get(format!("key{key}")).wait().unwrap();
    (0..KEYS).filter(|key| get(*key).as_deref() == Some(value.as_bytes())).count()
}

fn group(dev: &Dev, group: u16) -> Vec<NodeEntry> {
    dev.manifest().nodes.into_iter().filter(|node| node.group == group).collect()
}

fn copy_disks(dev: &mut Dev) {
    dev.stop();
    for node in dev.manifest().nodes {
        copy_directory(&node.data_dir, &node.data_dir.with_added_extension("copy"));
    }
    dev.resume("");
}

/// Nothing shows that the disk is a copy, as with a volume's snapshot.
fn restore_disk(node: &NodeEntry) {
    empty(&node.data_dir);
    copy_directory(&node.data_dir.with_added_extension("copy"), &node.data_dir);
    hide_copy(node);
    empty(&node.runtime_dir);
}

/// Starts a server with the first map as its `map_file`.
fn start_with_first_map(dev: &Dev, node: &NodeEntry) -> Background {
    let mut node = node.clone();
    let path = node.command.last_mut().unwrap();
    let config = fs::read_to_string(&path).unwrap();
    assert!(config.contains("cluster.map"));
    path.push_str(".first");
    fs::write(path, config.replace("cluster.map", "maps/000001.map")).unwrap();
    dev.restart(&node)
}

#[test]
fn a_group_from_before_it_gained_keys_waits_for_salvage() {
    let mut dev = Dev::start("--groups 2 --gateways 0");
    put_all(&dev, "saved");
    copy_disks(&mut dev);
    let leaving = group(&dev, 1);
    crate::changes::edit(&dev, |all| all.retain(|it| leaving.iter().all(|l| l.name != it.name)));
    dev.run("cluster apply").ok();
    eventually("dev.json shows it", || dev.manifest().nodes.len() == 4);

    let nodes = group(&dev, 0);
    nodes.iter().for_each(|node| kill(node.pid));
    nodes.iter().for_each(restore_disk);
    let _running: Vec<_> = nodes.iter().map(|node| dev.restart(node)).collect();
    let asks_for_salvage = |node: &NodeEntry| {
        let status = dev.status_of(&node.name);
        assert_ne!(status["state"], "voting");
        status["waits_for"].as_str().is_some_and(|wait| wait.contains("lost"))
    };
    eventually("it waits", || nodes.iter().all(asks_for_salvage));
    eventually("it is salvaged", || dev.run("salvage --group 0 --accept-loss").code == 0);
    dev.reopen();
    assert!((1..KEYS).contains(&count(&dev, "saved")));
}

#[test]
fn a_leaving_group_from_before_it_gained_keys_shows_as_lost() {
    let mut dev = Dev::start("--gateways 0");
    dev.run("dev grow --dir cluster").ok();
    put_all(&dev, "saved");
    dev.stop();
    let (staying, leaving) = (group(&dev, 0), group(&dev, 1));
    let home = Home::new(dev.path("cluster/operator"));
    let (mut ledger, key) = (Ledger::open(&home).unwrap(), home.read_key().unwrap());
    // These are the disks that a copy would have had, had it been made before the group was added.
    let first = quorate_files::read_map(&dev.path(FIRST_MAP)).unwrap();
    quorate_files::write_map(&home.map_file(), &first).unwrap();
    leaving.iter().for_each(|node| crate::founding::format_as_new(&dev, node));
    let mut servers = placement::servers(ledger.newest());
    servers.retain(|server| staying.iter().any(|node| node.name == server.name));
    ledger.sign(placement::revise(ledger.newest(), &servers).unwrap().unwrap(), &key).unwrap();
    ledger.sign(placement::proceed(ledger.newest()).unwrap(), &key).unwrap();

    let _running: Vec<_> = staying.iter().chain(&leaving).map(|node| dev.restart(node)).collect();
    for node in &leaving {
        let waits = || dev.status_of(&node.name)["waits_for"].to_string().contains("lost");
        eventually("it waits for salvage", waits);
        assert_eq!(dev.status_of(&node.name)["state"], "lost");
    }
}

#[test]
fn a_restored_group_hears_from_the_next_that_it_gave_keys_away() {
    let mut dev = Dev::start("--gateways 0");
    copy_disks(&mut dev);
    dev.run("dev grow --dir cluster").ok();
    let nodes = group(&dev, 0);
    nodes.iter().for_each(|node| kill(node.pid));
    nodes.iter().for_each(restore_disk);
    let _running: Vec<_> = nodes.iter().map(|node| start_with_first_map(&dev, node)).collect();

    let key = Home::new(dev.path("cluster/operator")).read_key().unwrap();
    eventually("they have the newest map", || {
        let map = quorate_files::read_map(&dev.path(FIRST_MAP)).unwrap();
        let statuses = Admin::as_operator(map, &key).unwrap().statuses(Duration::from_secs(1));
        statuses.values().flatten().filter(|status| status.standing.epoch == 4).count() >= 4
    });
}

/// Writes `first.toml`, for a client that begins with the first map.
fn configure_with_first_map(dev: &Dev) {
    let config = format!(
        "map_file = {FIRST_MAP:?}\nmap_cache_file = \"/dev/null\"\ntimeout_ms = 60000\n\
         credential_file = \"cluster/client/dev.credential\"\n"
    );
    fs::write(dev.path("first.toml"), config).unwrap();
}

#[test]
fn a_restored_group_serves_no_key_that_it_gave_away_while_another_group_runs() {
    let mut dev = Dev::start("--gateways 0");
    put_all(&dev, "copied");
    copy_disks(&mut dev);
    dev.run("dev grow --dir cluster").ok();
    put_all(&dev, "later");
    let (nodes, client) = (group(&dev, 0), client(&dev));
    let map = operator_home(&dev.path("cluster")).newest_map().unwrap();
    let mut keys = (0..KEYS).map(|key| format!("key{key}"));
    let moved = keys.find(|key| map.layout.group_of(&client.id(key)) == 1).unwrap();
    drop(client);
    configure_with_first_map(&dev);

    // The other group is later than its pauses between attempts to dial can make it.
    let others = |which| group(&dev, 1).iter().for_each(|node| signal(node.pid, which));
    others(Signal::STOP);
    nodes.iter().for_each(|node| kill(node.pid));
    nodes.iter().for_each(restore_disk);
    let began = Instant::now();
    let _running: Vec<_> = nodes.iter().map(|node| start_with_first_map(&dev, node)).collect();
    let get = |patience| {
        Client::open(dev.path("first.toml")).unwrap().with_timeout(patience).get(&moved).wait()
    };
    while began.elapsed() < Duration::from_millis(900) {
        let found = get(Duration::from_millis(100));
        assert!(found.is_err() || began.elapsed() >= Duration::from_secs(1), "it served {found:?}");
    }
    others(Signal::CONT);
    eventually("it hears", || get(Duration::from_secs(5)) == Ok(Some(b"later".into())));
}

#[test]
fn a_salvaged_group_gets_its_keys_back_from_their_restored_old_owners() {
    let mut dev = Dev::start("--gateways 0");
    put_all(&dev, "copied");
    copy_disks(&mut dev);
    dev.run("dev grow --dir cluster").ok();
    put_all(&dev, "later");
    dev.stop();
    let (old, new) = (group(&dev, 0), group(&dev, 1));
    old.iter().for_each(restore_disk);
    new.iter().for_each(|node| empty(&node.data_dir));
    let start = |nodes: &[NodeEntry]| Vec::from_iter(nodes.iter().map(|node| dev.restart(node)));
    let all_show = |nodes: &[NodeEntry], field: &str, text: &str| {
        nodes.iter().all(|node| dev.status_of(&node.name)[field].to_string().contains(text))
    };

    // The old owners learn the map beside lost owners, and are down when those are salvaged.
    let (running, _new) = (start(&old), start(&new));
    eventually("the old owners vote", || all_show(&old, "state", "voting"));
    eventually("the new ones wait", || all_show(&new, "advice", "salvage"));
    // A replica reviews its leftovers once a second.
    std::thread::sleep(Duration::from_millis(2500));
    drop(running);
    // A salvage's era must begin in every group, so only one that is signed elsewhere gets through.
    dev.run("salvage --group 1 --accept-loss").fails(3, "group 0 has no quorum");
    for NodeEntry { name, .. } in &new {
        let ticket = dev.status_of(name)["ticket"].to_string();
        let ticket = ticket.trim_matches('"');
        dev.run(&format!("salvage {name} --accept-loss --ticket {ticket} --out {name}.order")).ok();
        dev.run(&format!("cluster deliver {name}.order")).ok();
    }
    eventually("they wait for the old owners", || all_show(&new, "waits_for", &old[0].name));
    let _old = start(&old);
    eventually("the new ones vote", || all_show(&new, "state", "restored"));
    eventually("the restore ends", || dev.run("cluster restore --group 1").code == 0);
    dev.reopen();
    eventually("all vote", || dev.run("cluster status --strict").code == 0);
    assert_eq!(count(&dev, "copied"), KEYS);

    // The search after a restore leaves one note, and `reopen` has written the owner's register.
    eventually("the search is over", || client(&dev).sweep_lists().wait().is_ok());
    let mut admin = operator_home(&dev.path("cluster")).admin().unwrap();
    eventually("the old owners let go", || {
        let usages = admin.usage(None, Duration::from_secs(2));
        let keys = usages.values().flatten().flatten().map(|usage| usage.keys as usize);
        usages.values().all(Result::is_ok) && keys.sum::<usize>() == 4 * (KEYS + 2)
    });
}

/// The added group has no marks, and would serve the keys to credentials whose revocations the copies lack.
fn salvage_beside_marked_old_owners(restored: &[u16]) {
    let mut dev = Dev::start("--gateways 0");
    put_all(&dev, "copied");
    await_records(&dev, KEYS);
    copy_disks(&mut dev);
    dev.run("dev grow --dir cluster").ok();
    dev.stop();
    let (old, new) = (group(&dev, 0), group(&dev, 1));
    old.iter().for_each(restore_disk);
    old.iter().for_each(|node| _ = mark(node).ok());
    new.iter().for_each(|node| empty(&node.data_dir));
    let _running = Vec::from_iter(old.iter().chain(&new).map(|node| dev.restart(node)));
    let is = |node: &NodeEntry, state: &str| dev.status_of(&node.name)["state"] == state;
    eventually("the old owners have merged", || old.iter().all(|it| is(it, "restored")));
    eventually("it is salvaged", || dev.run("salvage --group 1 --accept-loss").code == 0);
    std::thread::sleep(Duration::from_secs(8));
    assert!(new.iter().all(|it| is(it, "lost")), "it votes before the restore has ended");
    for id in restored {
        dev.run(&format!("cluster restore --group {id} --timeout 10s")).ok();
    }
    dev.reopen();
    assert_eq!(count(&dev, "copied"), KEYS);
}

#[test]
fn marked_old_owners_give_a_salvaged_group_its_keys_only_once_they_are_released() {
    salvage_beside_marked_old_owners(&[0]);
}

#[test]
fn a_salvaged_group_that_is_restored_before_its_old_owners_still_gets_its_keys() {
    salvage_beside_marked_old_owners(&[1, 0]);
}

/// Restores everything from before some servers were replaced and a group was added.
fn salvage_beside_few_old_owners(replaced: usize) {
    let mut dev = Dev::start("--gateways 0");
    put_all(&dev, "copied");
    await_records(&dev, KEYS);
    copy_disks(&mut dev);
    (0..replaced)
        .for_each(|it| drop(dev.run(&format!("dev replace node-{it} --dir cluster")).ok()));
    dev.run("dev grow --dir cluster").ok();
    dev.stop();
    for node in dev.manifest().nodes {
        fs::create_dir_all(node.data_dir.with_added_extension("copy")).unwrap();
        restore_disk(&node);
    }
    let _running = Vec::from_iter(dev.manifest().nodes.iter().map(|node| dev.restart(node)));
    for id in [0, 1] {
        eventually("it is salvaged", || {
            dev.run(&format!("salvage --group {id} --accept-loss"));
            group(&dev, id).iter().all(|node| dev.status_of(&node.name)["state"] == "voting")
        });
    }
    dev.reopen();
    assert_eq!(count(&dev, "copied"), KEYS);
}

#[test]
fn a_salvage_takes_the_keys_that_two_old_owners_hold() {
    salvage_beside_few_old_owners(2);
}

#[test]
fn a_salvage_takes_the_keys_that_one_old_owner_holds() {
    salvage_beside_few_old_owners(3);
}

#[test]
fn a_salvage_waits_for_a_silent_server_that_may_hold_the_last_copies() {
    let mut dev = Dev::start("--gateways 0");
    put_all(&dev, "copied");
    await_records(&dev, KEYS);
    copy_disks(&mut dev);
    dev.run("dev grow --dir cluster").ok();
    await_records(&dev, KEYS);
    dev.stop();
    let (old, new) = (group(&dev, 0), group(&dev, 1));
    restore_disk(&old[0]);
    new.iter().for_each(|node| empty(&node.data_dir));
    let _running = Vec::from_iter(old[1..].iter().chain(&new).map(|node| dev.restart(node)));
    eventually("they wait for it", || {
        dev.run("salvage --group 1 --accept-loss");
        new.iter().map(|node| dev.status_of(&node.name)).all(|status| {
            assert_ne!(status["state"], "voting");
            status["waits_for"].to_string().contains(&old[0].name)
        })
    });
    let _last = dev.restart(&old[0]);
    eventually("all vote", || new.iter().all(|it| dev.status_of(&it.name)["state"] == "voting"));
    dev.reopen();
    assert_eq!(count(&dev, "copied"), KEYS);
}

#[test]
fn the_manuals_procedure_brings_back_every_key_of_copies_from_before_a_change() {
    let mut dev = Dev::start("--gateways 0");
    put_all(&dev, "copied");
    copy_disks(&mut dev);
    dev.run("dev grow --dir cluster").ok();
    put_all(&dev, "later");
    dev.stop();

    let (old, new) = (group(&dev, 0), group(&dev, 1));
    old.iter().for_each(restore_disk);
    let running: Vec<_> = old.iter().map(|node| start_with_first_map(&dev, node)).collect();
    configure_with_first_map(&dev);
    dev.run("backup-key key").ok();
    dev.run("--config first.toml backup rescued --recipient key.pub").ok();
    drop(running);

    let _running: Vec<_> = old.iter().chain(&new).map(|node| dev.restart(node)).collect();
    eventually("all vote", || dev.run("cluster status --strict").code == 0);
    assert!(count(&dev, "copied") < KEYS);
    dev.run("restore rescued --identity key --overwrite").ok();
    assert_eq!(count(&dev, "copied"), KEYS);
}

fn put_as_a_new_writer(dev: &Dev) -> Certificate {
    dev.run("namespace issue new.credential --owner cluster/client/dev.owner --role writer").ok();
    let config = "map_file = 'cluster/operator/cluster.map'\ncredential_file = 'new.credential'";
    fs::write(dev.path("new.toml"), config).unwrap();
    let client = Client::open(dev.path("new.toml")).unwrap().with_timeout(Duration::from_secs(60));
    client.put("key", "later").wait().unwrap()
}

/// Only one server is left with a new writer's put, and it has lost its notes, as damage may leave it.
#[test]
fn a_saved_write_outlives_a_record_whose_credential_is_lost() {
    let mut dev = Dev::start("--gateways 0");
    let saved = client(&dev).put("key", "saved").wait().unwrap();
    copy_disks(&mut dev);
    let later = put_as_a_new_writer(&dev);
    dev.stop();
    let open = |node: &NodeEntry| quorate_store::open(&node.data_dir, Default::default()).unwrap();
    let write = |node: &NodeEntry| open(node).reader.write(&saved.key).unwrap().map(|it| it.write);
    let held = |node: &NodeEntry| write(node).map(|it| it.header);
    let mut nodes = dev.manifest().nodes;
    let damaged = nodes
        .remove(nodes.iter().position(|it| held(it) == Some(later.chosen.header.clone())).unwrap());
    nodes.iter().for_each(restore_disk);
    let value = nodes.iter().find_map(write).filter(|it| it.header == saved.chosen.header).unwrap();
    let mut store = open(&damaged);
    let notes = store.reader.notes().unwrap().into_iter().map(|(name, _)| (name, None)).collect();
    store.writer.commit(&Commit { notes, ..Commit::default() }, || Ok(())).unwrap();
    drop(store);

    dev.resume("");
    // If the other three vote first, the key may need a writer, who proposes it again.
    let writer = client(&dev);
    writer.get("other").wait().unwrap();
    eventually("all vote", || dev.run("cluster status --strict").code == 0);
    dev.stop();
    assert_eq!(write(&damaged).unwrap().ciphertext, value.ciphertext);
}

fn update_all(dev: &Dev, value: &'static str) {
    let client = client(dev);
    let update =
        |key| client.update(format!("key{key}"), move |_| Change::Set(value.into())).wait();
    (0..KEYS).for_each(|key| drop(update(key).unwrap()));
}

/// One server comes back with the disk that it had before the restore, as a liar could at any time.
fn update_after_a_restore(is_ended: bool, update: Option<&'static str>) {
    let mut dev = Dev::start("--gateways 0");
    put_all(&dev, "copied");
    copy_disks(&mut dev);
    (0..3).for_each(|_| update_all(&dev, "erased"));
    dev.stop();
    let nodes = dev.manifest().nodes;
    let kept = nodes[0].data_dir.with_added_extension("kept");
    copy_directory(&nodes[0].data_dir, &kept);
    nodes.iter().for_each(restore_disk);
    nodes.iter().filter(|_| is_ended).for_each(|node| _ = mark(node).ok());

    dev.resume("");
    if is_ended {
        end_restore(&dev, 0);
    }
    assert_eq!(count(&dev, "copied"), KEYS);
    if let Some(value) = update {
        update_all(&dev, value);
    }
    dev.stop();

    empty(&nodes[0].data_dir);
    copy_directory(&kept, &nodes[0].data_dir);
    empty(&nodes[0].runtime_dir);
    dev.resume("");
    eventually("all vote", || dev.run("cluster status --strict").code == 0);
    kill(dev.manifest().nodes[1].pid);
    assert_eq!(count(&dev, update.unwrap_or("copied")), KEYS, "erased records have returned");
}

#[test]
fn after_the_manuals_procedure_no_record_that_the_restore_erased_outranks_an_update() {
    update_after_a_restore(true, Some("saved"));
}

#[test]
fn after_the_manuals_procedure_no_record_that_the_restore_erased_returns() {
    update_after_a_restore(true, None);
}

#[test]
fn no_erased_record_outranks_an_update_on_bare_copies() {
    update_after_a_restore(false, Some("saved"));
}

#[test]
fn marked_copies_serve_nobody_until_the_restores_command_even_after_a_restart() {
    let mut dev = Dev::start("--gateways 0");
    put_all(&dev, "copied");
    copy_disks(&mut dev);
    put_all(&dev, "erased");
    let nodes = dev.manifest().nodes;
    mark(&nodes[0]).fails(2, "stop the server first");
    dev.stop();
    for node in &nodes {
        crate::rotation::restores::restore(node);
        mark(node).ok();
    }
    dev.resume("");
    dev.stop();
    dev.resume("");
    assert_eq!(dev.status_of(&nodes[0].name)["state"], "restored");
    let early = client(&dev).with_timeout(Duration::from_millis(500));
    assert!(early.get("key0").wait().is_err() && early.put("key0", "early").wait().is_err());

    assert_eq!(dev.run("--json cluster restore --group 0").json()["held"], serde_json::json!([]));
    dev.reopen();
    assert_eq!(count(&dev, "copied"), KEYS);
    dev.stop();
    dev.resume("");
    assert_eq!(dev.run("list").ok().lines().count(), KEYS);
}

/// Nobody has marked the copies or given them the current map, and the other group is down.
#[test]
fn copied_files_with_their_old_map_take_no_write_until_the_restores_command() {
    let mut dev = Dev::start("--gateways 0");
    copy_disks(&mut dev);
    dev.run("dev grow --dir cluster").ok();
    dev.stop();
    let (old, new) = (group(&dev, 0), group(&dev, 1));
    for node in &old {
        restore_files(node);
        empty(&node.runtime_dir);
    }
    let _old: Vec<_> = old.iter().map(|node| start_with_first_map(&dev, node)).collect();
    let key = Home::new(dev.path("cluster/operator")).read_key().unwrap();
    eventually("they have merged", || {
        let map = quorate_files::read_map(&dev.path(FIRST_MAP)).unwrap();
        let statuses = Admin::as_operator(map, &key).unwrap().statuses(Duration::from_secs(1));
        statuses.values().flatten().filter(|status| status.standing.is_voting()).count() == 4
    });
    configure_with_first_map(&dev);
    let early = Client::open(dev.path("first.toml")).unwrap().with_timeout(Duration::from_secs(3));
    assert!(early.put("key", "early").wait().is_err(), "a copy took a write");
    drop(early);

    let _new: Vec<_> = new.iter().map(|node| dev.restart(node)).collect();
    eventually("the restore ends", || dev.run("cluster restore --group 0").code == 0);
    dev.reopen();
    put_all(&dev, "saved");
    assert_eq!(count(&dev, "saved"), KEYS);
}

#[test]
fn servers_whose_files_are_moved_one_at_a_time_need_no_operator() {
    let dev = Dev::start("--gateways 0");
    put_all(&dev, "saved");
    let move_files = |node: &NodeEntry| {
        kill(node.pid);
        crate::rotation::restores::copy(node);
        restore_files(node);
        let running = dev.restart(node);
        eventually("it serves", || dev.status_of(&node.name)["state"] == "voting");
        running
    };
    let _running = Vec::from_iter(dev.manifest().nodes.iter().map(move_files));
    assert_eq!(count(&dev, "saved"), KEYS);
}

#[test]
fn copies_from_both_sides_of_a_reboot_are_restored_after_a_salvage() {
    restore_from_both_sides_of_a_reboot(true);
}

#[test]
fn unmarked_copies_from_both_sides_of_a_reboot_are_restored_after_a_salvage() {
    restore_from_both_sides_of_a_reboot(false);
}

fn restore_from_both_sides_of_a_reboot(is_marked: bool) {
    let mut dev = Dev::start("--gateways 0");
    put_all(&dev, "copied");
    copy_disks(&mut dev);
    crate::rotation::restores::with_each_disk(&mut dev, |_| {});
    dev.stop();
    let nodes = dev.manifest().nodes;
    nodes[1..].iter().for_each(restore_disk);
    empty(&nodes[0].runtime_dir);
    nodes.iter().filter(|_| is_marked).for_each(|node| _ = mark(node).ok());
    let _running: Vec<_> = nodes.iter().map(|node| dev.restart(node)).collect();
    let asks =
        |node: &NodeEntry| dev.status_of(&node.name)["advice"].to_string().contains("salvage");
    eventually("they wait", || nodes.iter().all(asks));
    dev.run("cluster restore --group 0").fails(2, "quorate salvage --group 0");
    dev.run("salvage --group 0 --accept-loss").ok();
    eventually("they have caught up", || dev.run("cluster restore --group 0").code == 0);
    dev.reopen();
    assert_eq!(count(&dev, "copied"), KEYS);
}

#[test]
fn a_client_decides_every_key_of_copies_of_different_ages() {
    decide_copies_of_different_ages(true);
}

#[test]
fn a_client_decides_every_key_of_unmarked_copies_of_different_ages() {
    decide_copies_of_different_ages(false);
}

/// No two copies agree on any key, so a writer must decide them all.
fn decide_copies_of_different_ages(is_marked: bool) {
    let mut dev = Dev::start("--gateways 0");
    let (client, names) = (client(&dev), Vec::from_iter((0..6000).map(|key| format!("key{key}"))));
    for round in 0..4 {
        let puts: Vec<_> = names.iter().map(|name| client.put(name, [round])).collect();
        puts.into_iter().for_each(|put| drop(put.wait().unwrap()));
        dev.stop();
        let node = dev.manifest().nodes.remove(round.into());
        copy_directory(&node.data_dir, &node.data_dir.with_added_extension("copy"));
        dev.resume("");
    }
    crate::rotation::restores::with_each_disk(&mut dev, |node| {
        restore_disk(node);
        if is_marked {
            mark(node).ok();
        }
    });
    end_restore(&dev, 0);
    client.put("another", "key").wait().unwrap();
    assert_eq!(dev.run("list").ok().lines().count(), names.len() + 1);
    assert!(client.multi_get(&names).wait().into_iter().all(|value| value.unwrap().is_some()));
}

#[test]
fn a_restored_group_that_waits_for_a_writer_is_not_called_unavailable() {
    let mut dev = Dev::start("--gateways 0");
    dev.run("put key old").ok();
    copy_disks(&mut dev);
    dev.run("put key new").ok();
    dev.stop();
    let nodes = dev.manifest().nodes;
    nodes[1..].iter().for_each(restore_disk);
    nodes.iter().for_each(|node| _ = mark(node).ok());
    let _running = Vec::from_iter(nodes.iter().map(|node| dev.restart(node)));
    eventually("they have merged", || {
        nodes.iter().all(|it| dev.status_of(&it.name)["state"] == "restored")
    });
    let report = dev.run("--json cluster restore --group 0 --timeout 5s").json();
    assert_ne!(report["unfinished"], serde_json::json!([]));
    // Unlike the command, this does not stay to decide the key.
    let owner = Owner::load(&dev.path("cluster/client/dev.owner")).unwrap();
    let rotator = Rotator::open(&owner, client(&dev).map(), Default::default(), None);
    rotator.unwrap().reopen(None).unwrap();
    eventually("all count as voters", || {
        dev.run("status --json").json()["groups"][0]["voting"] == 4
    });
    assert_eq!(dev.run("get key").ok(), "new");
}

/// The put is on three servers. One of them is silent, and the other two come back with older disks.
#[test]
#[should_panic(expected = "a saved put is lost")]
fn known_issue_vouching_for_old_disks_loses_a_write() {
    let mut dev = Dev::start("--gateways 0");
    dev.run("put k old").ok();
    copy_disks(&mut dev);
    let nodes = dev.manifest().nodes;
    eventually("all vote", || dev.run("cluster status --strict").code == 0);
    kill(nodes[3].pid);
    dev.run("put k saved").ok();
    nodes[..3].iter().for_each(|node| kill(node.pid));
    nodes[1..3].iter().for_each(restore_disk);
    let _running: Vec<_> = nodes[1..].iter().map(|node| dev.restart(node)).collect();
    for NodeEntry { name, .. } in &nodes[1..3] {
        let vouch = format!("vouch {name} --only-copy");
        eventually("it takes the operator's word", || dev.run(&vouch).code == 0);
    }
    let value = client(&dev).get("k").wait().unwrap();
    assert_eq!(value.as_deref(), Some(&b"saved"[..]), "a saved put is lost");
}

#[test]
fn a_restore_beside_a_declared_member_serves_readers() {
    let mut dev = Dev::start("--gateways 0");
    put_all(&dev, "copied");
    await_records(&dev, KEYS);
    dev.stop();
    let mut nodes = dev.manifest().nodes;
    let dead = nodes.remove(3);
    nodes.iter().for_each(|node| _ = mark(node).ok());
    let _running: Vec<_> = nodes.iter().map(|node| dev.restart(node)).collect();
    eventually("they have merged", || {
        dev.run(&format!("declare --group 0 --faulty {}", dead.name));
        nodes.iter().all(|node| dev.status_of(&node.name)["state"] == "restored")
    });
    dev.run("cluster restore --group 0").fails(2, "node-3 was declared faulty");
    dev.run("cluster restore --group 0 --accept-deleted-keys").ok();
    dev.reopen();
    eventually("it lists", || dev.run("list").code == 0);
    assert_eq!(count(&dev, "copied"), KEYS);

    empty(&dead.data_dir);
    let _back = dev.restart(&dead);
    eventually("all vote", || dev.run("cluster status --strict").code == 0);
    assert_eq!(dev.run("list").ok().lines().count(), KEYS);
}

#[test]
fn status_ends_a_restore_whose_command_came_before_the_declaration() {
    let mut dev = Dev::start("--gateways 0");
    put_all(&dev, "copied");
    await_records(&dev, KEYS);
    dev.stop();
    let nodes = &dev.manifest().nodes[..3];
    nodes.iter().for_each(|node| _ = mark(node).ok());
    let _running: Vec<_> = nodes.iter().map(|node| dev.restart(node)).collect();
    let advises = |text| {
        eventually(text, || {
            String::from_utf8_lossy(&dev.run("cluster status").stdout).contains(text)
        })
    };
    let restore = "cluster restore --group 0 --accept-deleted-keys";
    eventually("the command ends", || dev.run(&format!("{restore} --timeout 2s")).code == 0);
    advises("declare --group 0 --faulty node-3");
    dev.run("declare --group 0 --faulty node-3").ok();
    advises("`quorate cluster restore` again");
    dev.run(restore).ok();
    dev.reopen();
    eventually("it lists", || dev.run("list").code == 0);
}

/// Beside a liar, a new server that passed for intact would release the copies.
#[test]
fn a_server_that_joins_unmarked_copies_waits_with_them() {
    let mut dev = Dev::start("--gateways 0");
    put_all(&dev, "copied");
    crate::rotation::restores::with_each_disk(&mut dev, |node| {
        crate::rotation::restores::copy(node);
        restore_files(node);
    });
    dev.run("dev replace node-3 --dir cluster").ok();
    for node in dev.manifest().nodes {
        assert_eq!(dev.status_of(&node.name)["state"], "restored", "{}", node.name);
    }
    end_restore(&dev, 0);
    eventually("all vote", || dev.run("cluster status --strict").code == 0);
    assert_eq!(count(&dev, "copied"), KEYS);
}

#[test]
fn a_marked_server_that_has_no_copy_starts_and_merges() {
    let mut dev = Dev::start("--gateways 0");
    put_all(&dev, "copied");
    dev.stop();
    let nodes = dev.manifest().nodes;
    std::fs::remove_dir_all(&nodes[0].data_dir).unwrap();
    std::fs::create_dir(&nodes[0].data_dir).unwrap();
    nodes.iter().for_each(|node| _ = mark(node).ok());
    let _running: Vec<_> = nodes.iter().map(|node| dev.restart(node)).collect();
    eventually("the restore ends", || dev.run("cluster restore --group 0").code == 0);
    dev.reopen();
    eventually("all vote", || dev.run("cluster status --strict").code == 0);
    assert_eq!(count(&dev, "copied"), KEYS);
}

/// The other group knows the members' earlier incarnations, and the salvage is what makes them ask it.
#[test]
fn one_salvage_brings_back_a_group_that_was_added() {
    let dev = Dev::start("--gateways 0");
    dev.run("dev grow --dir cluster").ok();
    put_all(&dev, "saved");
    group(&dev, 1).iter().for_each(|node| kill(node.pid));
    for node in group(&dev, 1) {
        [&node.data_dir, &node.runtime_dir].into_iter().for_each(|dir| empty(dir));
    }
    let _running = Vec::from_iter(group(&dev, 1).iter().map(|node| dev.restart(node)));
    let asks = |it: &NodeEntry| dev.status_of(&it.name)["advice"].to_string().contains("salvage");
    eventually("they wait", || group(&dev, 1).iter().all(asks));
    dev.run("salvage --group 1 --accept-loss").ok();
    eventually("all vote", || dev.run("cluster status --strict").code == 0);
    dev.reopen();
    put_all(&dev, "later");
}

#[test]
fn a_change_says_that_it_waits_for_a_restore_and_goes_on_after_it() {
    let mut dev = Dev::start("--groups 2 --gateways 0");
    put_all(&dev, "copied");
    dev.stop();
    let leaving = group(&dev, 1);
    leaving.iter().for_each(|node| _ = mark(node).ok());
    dev.resume("");
    crate::changes::edit(&dev, |all| all.retain(|it| leaving.iter().all(|l| l.name != it.name)));
    eventually("it names the command", || {
        let ran = dev.run("cluster apply --timeout 3s");
        assert_ne!(ran.code, 0, "keys have left a copy");
        ran.stderr.contains("cluster restore")
    });
    dev.run("cluster restore --group 1").ok();
    dev.run("cluster apply").ok();
    dev.reopen();
    assert_eq!(count(&dev, "copied"), KEYS);
}

#[test]
fn a_restored_group_gets_the_quotas_and_evictions_that_another_group_has() {
    let mut dev = Dev::start("--groups 2 --gateways 0");
    put_all(&dev, "copied");
    copy_disks(&mut dev);
    let listed = dev.run("namespace usage --json").json();
    let id = listed["namespaces"][0]["namespace"].as_str().unwrap();
    for (order, terms) in [
        (format!("quota {id} 100B"), Terms::Quota(100)),
        (format!("evict {id} --destroy-data"), Terms::Evicted),
    ] {
        dev.run(&format!("namespace {order}")).ok();
        dev.stop();
        for node in group(&dev, 0) {
            restore_disk(&node);
            mark(&node).ok();
        }
        dev.resume("");
        dev.run("cluster restore --group 0").ok();
        let mut admin = operator_home(&dev.path("cluster")).admin().unwrap();
        eventually("every server has the order", || {
            let usages = admin.usage(None, Duration::from_secs(2));
            let orders = usages.values().flatten().flatten().flat_map(|usage| &usage.order);
            orders.filter(|order| order.body.terms == terms).count() == 8
        });
    }
}
