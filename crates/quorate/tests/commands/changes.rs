//! Changing the servers of a running cluster.

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use quorate::operator::{Home, Ledger, ServerList};
use quorate_client::{Change, Client};
use quorate_protocol::map::{Node, Phase};

use crate::harness::{Background, Dev, empty, eventually, is_alive, kill, run};

const COUNTERS: usize = 32;
const COLD_KEYS: usize = 500;

/// Increments counters until told to stop. No operation may fail, and none may be lost or repeated.
struct Load {
    stop: Arc<AtomicBool>,
    rounds: JoinHandle<u64>,
}

fn client(dev: &Dev) -> Client {
    Client::open(dev.manifest().client_config).unwrap().with_timeout(Duration::from_secs(30))
}

fn number(value: Option<&[u8]>) -> u64 {
    value.map_or(0, |bytes| u64::from_le_bytes(bytes.try_into().unwrap()))
}

impl Load {
    fn start(dev: &Dev) -> Self {
        let (client, stop) = (client(dev), Arc::new(AtomicBool::new(false)));
        let cold: Vec<_> =
            (0..COLD_KEYS).map(|key| client.put(format!("cold{key}"), "v")).collect();
        cold.into_iter().for_each(|put| drop(put.wait().unwrap()));
        let stopped = stop.clone();
        let rounds = thread::spawn(move || {
            let increment =
                |old: Option<&[u8]>| Change::Set((number(old) + 1).to_le_bytes().into());
            let mut round = 0;
            while !stopped.load(Ordering::Relaxed) {
                let update = |key| client.update(format!("counter{key}"), increment);
                let put = client.put("round", round.to_string());
                for update in (0..COUNTERS).map(update).collect::<Vec<_>>() {
                    assert_eq!(number(update.wait().unwrap().previous.as_deref()), round);
                }
                put.wait().unwrap();
                assert_eq!(client.get("round").wait().unwrap(), Some(round.to_string().into()));
                round += 1;
            }
            round
        });
        Self { stop, rounds }
    }

    /// Returns how many rounds it did.
    fn stop(self) -> u64 {
        self.stop.store(true, Ordering::Relaxed);
        self.rounds.join().unwrap()
    }
}

fn check_data(dev: &Dev, rounds: u64) {
    assert!(rounds > 0);
    let client = client(dev);
    for key in 0..COUNTERS {
        assert_eq!(number(client.get(format!("counter{key}")).wait().unwrap().as_deref()), rounds);
    }
    let cold: Vec<_> = (0..COLD_KEYS).map(|key| client.get(format!("cold{key}"))).collect();
    cold.into_iter().for_each(|get| assert_eq!(get.wait().unwrap().unwrap(), b"v"));
}

pub fn edit(dev: &Dev, change: impl FnOnce(&mut Vec<Node>)) {
    let path = dev.path("cluster/operator/servers.toml");
    let mut list = ServerList::load(&path).unwrap();
    change(&mut list.servers);
    list.save(&path).unwrap();
}

fn names(dev: &Dev) -> String {
    let names: Vec<String> = dev.manifest().nodes.into_iter().map(|node| node.name).collect();
    names.join(" ").replace("node-", "")
}

fn phase(dev: &Dev) -> Phase {
    quorate_files::read_map(&dev.path("cluster/operator/cluster.map")).unwrap().phase.clone()
}

#[test]
fn replacing_growing_and_draining_under_writes_lose_nothing() {
    let mut dev = Dev::start("");
    let load = Load::start(&dev);

    let old = dev.node("node-0");
    dev.run("dev replace node-0 --dir cluster").ok();
    assert!(!is_alive(old.pid) && !dev.path("cluster/nodes/node-0/node.key").exists());
    kill(dev.node("node-1").pid);
    dev.run("dev replace node-1 --dir cluster").ok();
    dev.run("dev replace node-1 --dir cluster").fails(2, "no server called");
    dev.run("dev grow --dir cluster").ok();
    assert_eq!(names(&dev), "2 3 4 5 6 7 8 9");

    let first: Vec<_> = dev.manifest().nodes.into_iter().filter(|node| node.group == 0).collect();
    edit(&dev, |servers| servers.retain(|server| first.iter().all(|old| old.name != server.name)));
    assert!(dev.run("cluster preview").ok().contains("50.0% of the keys change group"));
    dev.run("cluster apply").ok();
    eventually("dev.json shows it", || names(&dev) == "6 7 8 9");

    edit(&dev, |servers| servers[0].address = servers[0].address.replace("127.0.0.1", "localhost"));
    dev.run("cluster apply").ok();
    eventually("dev.json shows it", || dev.manifest().epoch == 14);
    let rounds = load.stop();
    check_data(&dev, rounds);
    dev.stop();
    dev.resume("");
    assert_eq!(names(&dev), "6 7 8 9");
    check_data(&dev, rounds);
}

#[test]
fn a_change_resumes_after_every_process_is_stopped() {
    let mut dev = Dev::start("--gateways 0");
    let load = Load::start(&dev);
    dev.run("put k v").ok();
    let rounds = load.stop();
    // With two of four down the newcomers can't copy, so the change is sure to be unfinished.
    [dev.node("node-0").pid, dev.node("node-1").pid].into_iter().for_each(kill);
    let grow = Background::start(&mut dev.command("dev grow --dir cluster"), &dev.path("grow.log"));
    eventually("it is copying", || phase(&dev) != Phase::Settled);
    dev.run("cluster apply").fails(2, "another command is changing");
    grow.kill();
    dev.stop();

    dev.resume("");
    dev.run("dev grow --dir cluster").ok();
    assert_eq!((names(&dev).as_str(), dev.manifest().epoch), ("0 1 2 3 4 5 6 7", 4));
    check_data(&dev, rounds);
}

/// Lists a server that hangs up on everyone in the given place.
pub fn list_a_dead_newcomer(dev: &Dev, name: &str, place: usize) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let key = dev.run(&format!("keygen {name}.key")).ok().parse().unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || listener.incoming().for_each(drop));
    edit(dev, |servers| {
        servers[place] = Node { name: name.into(), key, address, ..servers[place].clone() }
    });
}

#[test]
fn a_dead_newcomer_is_named_and_can_be_abandoned_or_swapped() {
    let dev = Dev::start("--gateways 0");
    let load = Load::start(&dev);
    list_a_dead_newcomer(&dev, "ghost", 0);
    dev.run("cluster apply --timeout 1ms").fails(3, "ghost does not answer");
    dev.run("cluster abandon").ok();
    fs::write(dev.path("cluster/operator/servers.toml"), dev.run("cluster show").ok()).unwrap();
    assert!(dev.run("cluster preview").ok().contains("matches the list"));

    list_a_dead_newcomer(&dev, "wraith", 0);
    dev.run("cluster apply --skip-copy --timeout 1ms").fails(3, "list a new server in its place");
    assert!(matches!(phase(&dev), Phase::Switching { .. }));
    dev.run("cluster abandon").fails(2, "still copying");
    dev.run("dev replace wraith --dir cluster").ok();
    assert_eq!(names(&dev), "1 2 3 4");
    check_data(&dev, load.stop());
}

#[test]
fn a_copy_is_not_skipped_for_more_absent_newcomers_than_can_be_swapped() {
    let dev = Dev::start("--gateways 0");
    dev.run("put k v").ok();
    edit(&dev, |servers| {
        for mut server in servers.clone() {
            server.name = format!("ghost-{}", server.name);
            server.key = dev.run(&format!("keygen {}", server.name)).ok().parse().unwrap();
            server.address =
                TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
            servers.push(server);
        }
    });
    dev.run("cluster apply --skip-copy --timeout 1ms").fails(3, "does not answer");
    assert!(matches!(phase(&dev), Phase::Copying { .. }));
    dev.run("cluster abandon").ok();
    assert_eq!(dev.run("get k").ok(), "v");
}

#[test]
fn a_second_swap_is_refused_until_the_first_has_merged() {
    let dev = Dev::start("--gateways 0");
    dev.run("put k v").ok();
    list_a_dead_newcomer(&dev, "ghost", 0);
    dev.run("cluster apply --skip-copy --timeout 1ms").fails(3, "ghost does not answer");
    list_a_dead_newcomer(&dev, "wraith", 0);
    dev.run("cluster apply --timeout 1ms").fails(3, "wraith does not answer");
    assert!(matches!(phase(&dev), Phase::Switching { .. }));

    let signed = dev.run("cluster show").ok();
    list_a_dead_newcomer(&dev, "spectre", 1);
    dev.run("cluster apply --timeout 1ms").fails(2, "until these newcomers have merged: wraith;");
    assert_eq!(dev.run("cluster show").ok(), signed);

    fs::write(dev.path("cluster/operator/servers.toml"), signed).unwrap();
    dev.run("dev replace wraith --dir cluster").ok();
    assert_eq!(names(&dev), "1 2 3 4");
    assert_eq!(dev.run("get k").ok(), "v");
}

#[test]
fn a_change_that_is_short_of_a_quorum_names_its_override() {
    let dev = Dev::start("--gateways 0");
    dev.run("put k v").ok();
    [dev.node("node-0").pid, dev.node("node-1").pid].into_iter().for_each(kill);
    let mut replace = dev.command("dev replace node-0 --dir cluster");
    let replace = Background::start(&mut replace, &dev.path("replace.log"));
    eventually("it is copying", || phase(&dev) != Phase::Settled);
    replace.kill();
    eventually("the newcomer is up", || dev.status_of("node-4")["state"] == "joining");
    dev.run("cluster apply --timeout 1ms").fails(3, "`quorate declare node-4");
    dev.run("declare node-4 --faulty node-1").ok();

    // The declaration ends with the wait that it was given for, so the switch needs its own.
    let mut apply = dev.command("cluster apply --assume-newest");
    let mut apply = Background::start(&mut apply, &dev.path("apply.log"));
    eventually("it waits at the switch", || {
        let status = dev.status_of("node-4");
        status["epoch"] == 3
            && status["waits_for"] == "needs 1 more voting peer among node-0, node-1"
    });
    dev.run("declare node-4 --faulty node-1").ok();
    assert!(apply.0.wait().unwrap().success());
    assert_eq!(dev.run("get k").ok(), "v");
}

/// A machine with no network that has the operator's key.
pub struct Vault {
    dir: PathBuf,
    online: PathBuf,
}

impl Vault {
    pub fn take_key(dev: &Dev) -> Self {
        let (online, dir) = (dev.path("cluster/operator"), dev.path("vault"));
        fs::create_dir(&dir).unwrap();
        fs::rename(online.join("operator.key"), dir.join("operator.key")).unwrap();
        fs::copy(online.join("cluster.map"), dir.join("cluster.map")).unwrap();
        Self { dir, online }
    }

    pub fn return_key(self) {
        fs::rename(self.dir.join("operator.key"), self.online.join("operator.key")).unwrap();
    }

    /// Makes one trip with the draft, and returns what `sign` printed.
    pub fn sign(&self) -> String {
        let said = run(&self.dir, "cluster sign ../cluster/operator/next.draft").ok();
        let signed = fs::read(self.dir.join("cluster.map")).unwrap();
        quorate_files::replace(&self.online.join("cluster.map"), &signed).unwrap();
        said
    }
}

#[test]
fn a_newcomer_that_dies_once_its_switch_is_signed_can_still_be_swapped() {
    let dev = Dev::start("--gateways 0");
    let vault = Vault::take_key(&dev);
    list_a_dead_newcomer(&dev, "ghost", 0);
    for _ in ["copying", "switching"] {
        dev.run("cluster apply --skip-copy").exits(5);
        vault.sign();
    }
    dev.run("cluster apply --timeout 1ms").fails(3, "`apply --skip-copy` delivers it");
    assert!(matches!(phase(&dev), Phase::Copying { .. }));
    dev.run("cluster apply --skip-copy --timeout 1ms").fails(3, "list a new server in its place");
    vault.return_key();
    dev.run("dev replace ghost --dir cluster").ok();
}

#[test]
fn no_apply_begins_an_abandoned_change_again() {
    let dev = Dev::start("--groups 2 --gateways 0");
    let (vault, whole) = (Vault::take_key(&dev), dev.run("cluster show").ok());
    let list = dev.path("cluster/operator/servers.toml");
    let second = Vec::from_iter(dev.manifest().nodes.into_iter().filter(|node| node.group == 1));
    let begin_removal = || {
        edit(&dev, |servers| servers.retain(|it| second.iter().all(|old| old.name != it.name)));
        dev.run("cluster apply").exits(5);
        vault.sign();
        dev.run("cluster abandon").exits(5);
        vault.sign();
    };
    for delivery in ["apply", "abandon"] {
        begin_removal();
        fs::write(&list, dev.run("cluster show").ok()).unwrap();
        dev.run(&format!("cluster {delivery}")).ok();
        dev.run("cluster apply").ok();
        assert_eq!(dev.run("cluster show").ok(), whole, "{delivery}");
    }

    begin_removal();
    edit(&dev, |servers| servers[0].provider = "moved".into());
    dev.run("cluster apply").fails(2, "servers.toml.stale-3");
    assert_eq!(dev.run("cluster show").ok(), whole);

    fs::write(&list, &whole).unwrap();
    vault.return_key();
    list_a_dead_newcomer(&dev, "ghost", 0);
    dev.run("cluster apply --timeout 1ms").fails(3, "ghost does not answer");
    dev.run("cluster abandon").ok();
    dev.run("cluster apply").ok();
    assert_eq!(dev.run("cluster show").ok(), whole);
}

#[test]
fn maps_can_be_signed_on_a_machine_with_no_network() {
    let dev = Dev::start("--groups 2 --gateways 0");
    let load = Load::start(&dev);
    let vault = Vault::take_key(&dev);
    let second: Vec<_> = dev.manifest().nodes.into_iter().filter(|node| node.group == 1).collect();
    edit(&dev, |servers| servers.retain(|server| second.iter().all(|old| old.name != server.name)));

    for phase in ["copying", "switching", "settled"] {
        dev.run("cluster apply").fails(5, "quorate cluster sign");
        let signed = vault.sign();
        assert!(signed.contains(phase), "{signed}");
    }
    dev.run("cluster apply").ok();
    eventually("dev.json shows it", || dev.manifest().nodes.len() == 4);
    check_data(&dev, load.stop());
}

/// Copies the operator's directory onto another, as making or restoring a backup does.
pub fn copy_directory(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if from.is_dir() { copy_directory(&from, &to) } else { _ = fs::copy(from, to).unwrap() }
    }
}

#[test]
fn a_restored_directory_catches_up_before_it_signs() {
    let dev = Dev::start("--gateways 0");
    let (operator, backup) = (dev.path("cluster/operator"), dev.path("backup"));
    copy_directory(&operator, &backup);
    edit(&dev, |servers| servers[0].provider = "moved".into());
    dev.run("cluster apply").ok();
    fs::copy(operator.join("servers.toml"), backup.join("servers.toml")).unwrap();
    run(&backup, "cluster apply").ok();
    let list = fs::read_to_string(backup.join("servers.toml")).unwrap();
    fs::write(backup.join("servers.toml"), list.replace("moved", "elsewhere")).unwrap();
    run(&backup, "cluster apply").ok();
    let read = |dir: &Path| fs::read(dir.join("maps/000002.map")).unwrap();
    assert_eq!(read(&backup), read(&operator));
    assert_eq!(dev.run("status --json").json()["epoch"], 3);
}

#[test]
fn a_stale_list_undoes_nothing_however_its_directory_learns_of_later_maps() {
    let dev = Dev::start("--gateways 0");
    let (operator, backup) = (dev.path("cluster/operator"), dev.path("backup"));
    copy_directory(&operator, &backup);
    let stale = fs::read(backup.join("servers.toml")).unwrap();
    let map = quorate_files::read_map(&backup.join("cluster.map")).unwrap();
    edit(&dev, |servers| servers[0].provider = "moved".into());
    let draft = ServerList::load(&operator.join("servers.toml")).unwrap().revise(&map).unwrap();
    quorate_files::write_public(&dev.path("draft"), "map-draft", &draft.unwrap()).unwrap();
    dev.run("cluster apply").ok();
    let current = dev.run("cluster show").ok();

    let take_map = |dir: &Path| fs::copy(operator.join("cluster.map"), dir.join("cluster.map"));
    type Learn<'a> = &'a dyn Fn(&Path);
    let ways: [(&str, Learn); 5] = [
        ("from-the-replicas", &|_| {}),
        ("from-a-copied-map", &|dir| _ = take_map(dir).unwrap()),
        ("with-no-record", &|dir| {
            fs::remove_dir_all(dir.join("maps")).unwrap();
            take_map(dir).unwrap();
        }),
        ("restored-in-place", &|dir| copy_directory(&operator.join("maps"), &dir.join("maps"))),
        ("by-signing-a-draft", &|dir| drop(run(dir, "cluster sign ../draft --only-signer").ok())),
    ];
    for (way, learn) in ways {
        let restored = dev.path(way);
        copy_directory(&backup, &restored);
        learn(&restored);
        for _ in 0..2 {
            run(&restored, "cluster apply").fails(2, "quorate cluster show");
        }
        assert_eq!(fs::read(restored.join("servers.toml.stale-1")).unwrap(), stale, "{way}");
        assert_eq!(run(&restored, "cluster show").ok(), current, "{way}");
        fs::write(restored.join("servers.toml"), &current).unwrap();
        run(&restored, "cluster apply").ok();
        assert_eq!(dev.run("status --json").json()["epoch"], 2, "{way}");
    }
}

#[test]
fn nothing_is_signed_until_servers_have_had_the_chance_to_show_a_newer_map() {
    let mut dev = Dev::start("--gateways 0");
    let (operator, backup) = (dev.path("cluster/operator"), dev.path("backup"));
    copy_directory(&operator, &backup);
    let list = fs::read_to_string(backup.join("servers.toml")).unwrap();
    fs::write(backup.join("servers.toml"), list.replace("east", "elsewhere")).unwrap();
    edit(&dev, |servers| servers[0].provider = "moved".into());
    dev.run("cluster apply").ok();
    dev.stop();
    run(&backup, "cluster apply --timeout 1ms").exits(3);
    assert!(!backup.join("maps/000002.map").exists());
    dev.resume("");
    run(&backup, "cluster apply").fails(2, "servers.toml.stale-1");
    assert_eq!(run(&backup, "cluster show").ok(), dev.run("cluster show").ok());
}

#[test]
fn servers_that_have_all_moved_are_asked_at_their_listed_addresses() {
    let dev = Dev::start("--gateways 0");
    let closed = [(); 4].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let home = Home::new(dev.path("cluster/operator"));
    let (mut ledger, key) = (Ledger::open(&home).unwrap(), home.read_key().unwrap());
    // Two maps, since `apply` also dials the addresses of the one before the newest.
    for _ in 0..2 {
        let mut body = ledger.newest().draft_next();
        for (node, listener) in body.nodes.values_mut().zip(&closed) {
            node.address = listener.local_addr().unwrap().to_string();
        }
        ledger.sign(body, &key).unwrap();
    }
    drop(ledger);
    closed.into_iter().for_each(|l| _ = thread::spawn(move || l.incoming().for_each(drop)));
    dev.run("cluster apply --timeout 30s").ok();
    assert_eq!(dev.run("status --json").json()["epoch"], 4);
}

#[test]
fn addresses_that_would_cost_a_group_its_quorum_are_not_signed() {
    let dev = Dev::start("--gateways 0");
    let swap = |servers: &mut Vec<Node>| {
        let [first, second, ..] = &mut servers[..] else { unreachable!() };
        std::mem::swap(&mut first.address, &mut second.address);
    };
    edit(&dev, swap);
    dev.run("cluster apply --timeout 1ms").fails(3, "the new addresses would leave a group");
    assert!(!dev.path("cluster/operator/maps/000002.map").exists());

    // The group can bear one server that has yet to move, but no second.
    edit(&dev, swap);
    let closed = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [first, second] = closed.each_ref().map(|it| it.local_addr().unwrap().to_string());
    closed.into_iter().for_each(|l| _ = thread::spawn(move || l.incoming().for_each(drop)));
    edit(&dev, |servers| servers[0].address = first);
    dev.run("cluster apply").ok();
    edit(&dev, |servers| servers[1].address = second.clone());
    dev.run("cluster apply --timeout 1ms").fails(3, &format!("at {second} to answer"));
    assert!(!dev.path("cluster/operator/maps/000003.map").exists());
}

#[test]
fn a_change_begins_without_a_quorum_only_on_the_operators_word() {
    let dev = Dev::start("--gateways 0");
    let signed = || dev.path("cluster/operator/maps/000002.map").exists();
    // A newer map could be on these two and on a liar.
    for name in ["node-2", "node-3"] {
        kill(dev.node(name).pid);
    }
    edit(&dev, |servers| servers[0].provider = "moved".into());
    dev.run("cluster apply --timeout 1ms").fails(3, "--assume-newest");
    assert!(!signed());

    empty(&dev.node("node-2").data_dir);
    let wiped = dev.restart(&dev.node("node-2"));
    eventually("it answers", || dev.status_of("node-2")["state"] == "lost");
    dev.run("cluster apply --timeout 1ms").exits(3);
    assert!(!signed(), "a server with no disk has forgotten its maps");
    wiped.kill();

    empty(&dev.node("node-3").runtime_dir);
    let _rebooted = dev.restart(&dev.node("node-3"));
    eventually("it answers", || dev.status_of("node-3")["state"] == "unproven");
    dev.run("cluster apply --timeout 1ms").exits(3);
    assert!(!signed(), "a rebooted server may have an old disk");

    dev.run("cluster apply --timeout 1ms --assume-newest");
    assert!(signed());
}

#[test]
fn a_copy_is_not_skipped_until_servers_have_had_the_chance_to_show_a_newer_map() {
    let mut dev = Dev::start("--gateways 0");
    let (operator, backup) = (dev.path("cluster/operator"), dev.path("backup"));
    list_a_dead_newcomer(&dev, "ghost", 0);
    dev.run("cluster apply --timeout 1ms").exits(3);
    copy_directory(&operator, &backup);
    dev.run("cluster abandon").ok();
    dev.stop();
    run(&backup, "cluster apply --skip-copy --timeout 1ms").exits(3);
    assert!(!backup.join("maps/000003.map").exists());
}
