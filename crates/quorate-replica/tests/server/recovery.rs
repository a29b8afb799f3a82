//! Restarts, reboots, lost disks and damage.

use std::fs;
use std::path::{Path, PathBuf};

use quorate_protocol::crypto::SecretKey;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::Map;
use quorate_protocol::placement;
use quorate_protocol::wire::Request;

use crate::caller::{Caller, value};
use crate::cluster::{Cluster, Server, eventually, operator};

const RECORDS: u8 = 40;

/// A cluster whose servers all hold the records, and have then been stopped.
fn stopped_with_records() -> Cluster {
    let mut cluster = Cluster::voting();
    (0..4).for_each(|server| Caller::writer(&cluster, server).write(0..RECORDS));
    cluster.servers.iter_mut().for_each(Server::stop);
    cluster
}

fn shows_all(cluster: &Cluster, server: usize) -> bool {
    let mut caller = Caller::writer(cluster, server);
    (0..RECORDS).all(|n| caller.shows(n))
}

/// Server 0 starts alone in `condition` and shows nothing, then merges once its peers return.
fn waits_then_merges(mut cluster: Cluster, condition: Condition) {
    cluster.servers[0].start();
    let mut caller = Caller::writer(&cluster, 0);
    assert_eq!(caller.condition, Some(condition));
    assert!(!caller.shows(0));
    assert!(cluster.servers[0].http("/readyz").starts_with("HTTP/1.1 503"));
    assert!(cluster.servers[0].http("/livez").starts_with("HTTP/1.1 200"));

    cluster.servers[1..].iter_mut().for_each(Server::start);
    cluster.servers[0].wait_until_ready();
    assert!(shows_all(&cluster, 0));
}

/// Sends the operator's map, in a session that must be kept until the server has it.
fn offer(cluster: &Cluster, server: &Server, map: &Map) -> Caller {
    let mut caller = Caller::silent(cluster, server, &operator());
    caller.send(Request::Hello { credential: None, epoch: map.epoch() });
    caller.send(Request::Map(map.signed().clone()));
    caller
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

/// Flips a bit in every stored copy of record `n`, in place.
fn damage(dir: &Path, n: u8) {
    use std::os::unix::fs::FileExt;
    let needle = &value(n)[..32];
    let mut copies = 0;
    for path in files(dir) {
        let Ok(bytes) = fs::read(&path) else { continue };
        for (at, _) in bytes.windows(needle.len()).enumerate().filter(|(_, w)| *w == needle) {
            let file = fs::File::options().write(true).open(&path).unwrap();
            file.write_all_at(&[bytes[at] ^ 1], at as u64).unwrap();
            copies += 1;
        }
    }
    assert!(copies > 0, "the record is not in the store's files");
}

#[test]
fn a_new_cluster_votes_and_reports() {
    let cluster = Cluster::voting();
    (0..3).for_each(|server| Caller::writer(&cluster, server).write(0..RECORDS));
    let left_out = &cluster.servers[3];
    eventually("repair", || left_out.metric("repaired_total") >= Some(RECORDS.into()));
    eventually("commit", || left_out.metric("store_keys") >= Some(RECORDS.into()));
    assert_eq!(left_out.metric("voting"), Some(1));
    assert_eq!(left_out.metric(r#"peer_connected{peer="s\"0"}"#), Some(1));
    assert!(left_out.metric("received_bytes_total") > Some(u64::from(RECORDS) * 2000));
    assert!(left_out.http("/other").starts_with("HTTP/1.1 404"));
}

#[test]
fn with_its_marker_a_server_votes_at_once_and_alone() {
    let mut cluster = stopped_with_records();
    cluster.servers[0].start();
    assert_eq!(Caller::writer(&cluster, 0).condition, Some(Condition::Voting));
    assert!(shows_all(&cluster, 0));
}

#[test]
fn after_a_reboot_a_server_merges_first() {
    let cluster = stopped_with_records();
    fs::remove_dir_all(&cluster.servers[0].config.runtime_dir).unwrap();
    waits_then_merges(cluster, Condition::Unproven);
}

#[test]
fn a_wiped_disk_is_lost_then_rebuilt() {
    let cluster = stopped_with_records();
    fs::remove_dir_all(&cluster.servers[0].config.data_dir).unwrap();
    waits_then_merges(cluster, Condition::Lost);
}

#[test]
fn a_rolled_back_disk_is_lost_then_rebuilt() {
    let mut cluster = Cluster::voting();
    let data = cluster.servers[0].config.data_dir.clone();
    cluster.servers[0].stop();
    let old: Vec<_> = files(&data).into_iter().map(|p| (fs::read(&p).unwrap(), p)).collect();
    cluster.servers[0].start();
    (0..4).for_each(|server| Caller::writer(&cluster, server).write(0..RECORDS));
    cluster.servers.iter_mut().for_each(Server::stop);
    files(&data).iter().for_each(|path| fs::remove_file(path).unwrap());
    old.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    waits_then_merges(cluster, Condition::Lost);
}

#[test]
fn a_file_damaged_at_rest_is_repaired_and_never_read_as_absent() {
    let mut cluster = stopped_with_records();
    damage(&cluster.servers[0].config.data_dir, 7);
    cluster.servers.iter_mut().for_each(Server::start);
    eventually("repair", || shows_all(&cluster, 0));
}

#[test]
fn damage_that_is_found_at_a_start_shows_in_the_metrics() {
    let mut cluster = stopped_with_records();
    let stored = files(&cluster.servers[0].config.data_dir);
    let segment = stored.iter().find(|path| path.extension().is_some_and(|it| it == "log"));
    fs::remove_file(segment.unwrap()).unwrap();
    cluster.servers.iter_mut().for_each(Server::start);
    for (server, expected) in cluster.servers.iter().zip([1, 0, 0, 0]) {
        server.wait_until_ready();
        assert_eq!(
            ["damage_total", "recent_damage"].map(|it| server.metric(it)),
            [Some(expected); 2]
        );
    }
}

#[test]
fn a_file_damaged_in_service_is_repaired_in_process() {
    let mut cluster = stopped_with_records();
    cluster.servers.iter_mut().for_each(Server::start);
    cluster.servers[0].wait_until_ready();
    damage(&cluster.servers[0].config.data_dir, 7);
    eventually("noticed", || {
        shows_all(&cluster, 0);
        cluster.servers[0].metric("damage_total") >= Some(1)
    });
    eventually("repair", || shows_all(&cluster, 0));
}

/// Replaces server 0, calls `meanwhile` with it while it still runs, and waits until it has exited.
fn replace_first_server(meanwhile: impl FnOnce(&mut Server)) -> Cluster {
    let mut cluster = stopped_with_records();
    cluster.servers.push(Server::new(&cluster.dir, 4));
    cluster.servers.iter_mut().for_each(Server::start);
    cluster.servers[0].wait_until_ready();
    meanwhile(&mut cluster.servers[0]);
    let nodes: Vec<_> = cluster.servers[1..].iter().map(|server| server.node.clone()).collect();
    let mut next = placement::revise(&cluster.map, &nodes).unwrap();
    while let Some(body) = next {
        let map = Map::sign(body, &operator()).unwrap();
        // The leaver comes first, or it could learn the last map from a peer and be gone.
        let _sessions: Vec<_> = cluster.servers.iter().map(|s| offer(&cluster, s, &map)).collect();
        for server in &cluster.servers[1..] {
            eventually("the map", || server.metric("epoch") == Some(map.epoch()));
        }
        if map.epoch() == 3 {
            cluster.servers[4].wait_until_ready();
            eventually("adoption", || cluster.servers[4].metric("adopting") == Some(0));
        }
        next = placement::proceed(&map);
    }
    eventually("retirement", || cluster.servers[0].has_exited());
    cluster
}

#[test]
fn a_replaced_server_erases_its_key_and_exits() {
    let cluster = replace_first_server(|_| {});
    assert!(!cluster.servers[0].config.key_file.exists());
    assert!(shows_all(&cluster, 4));
}

#[test]
fn a_replaced_server_whose_key_comes_from_a_command_exits_well() {
    let mut cluster = replace_first_server(|server| {
        server.stop();
        let vault = std::mem::take(&mut server.config.key_file);
        server.config.key_command = vec!["cat".into(), vault.display().to_string()];
        server.start();
        server.wait_until_ready();
    });
    // This fails if it has ended with an error, after which systemd would start it again.
    cluster.servers[0].stop();
    assert!(shows_all(&cluster, 4));
}

#[test]
fn a_replaced_server_leaves_another_key_at_its_path_alone() {
    let successor = SecretKey::from_seed([99; 32]);
    let cluster = replace_first_server(|Server { config, .. }| {
        fs::remove_file(&config.key_file).unwrap();
        quorate_files::write_key(&config.key_file, quorate_files::NODE_KEY, &successor).unwrap();
    });
    let left =
        quorate_files::read_key(&cluster.servers[0].config.key_file, quorate_files::NODE_KEY);
    assert_eq!(left.unwrap().public(), successor.public());
}

#[test]
fn servers_whose_provider_is_renamed_go_on_repairing_each_other() {
    let cluster = Cluster::voting();
    let mut nodes = placement::servers(&cluster.map);
    nodes.iter_mut().for_each(|node| node.provider.push('2'));
    let body = placement::revise(&cluster.map, &nodes).unwrap().unwrap();
    let map = Map::sign(body, &operator()).unwrap();
    let _session = offer(&cluster, &cluster.servers[0], &map);
    for server in &cluster.servers {
        eventually("the map", || server.metric("epoch") == Some(2));
    }
    (0..3).for_each(|server| Caller::writer(&cluster, server).write(0..RECORDS));
    for server in &cluster.servers[1..] {
        eventually("repair", || server.metric("store_keys") == Some(RECORDS.into()));
        assert_eq!(server.metric(r#"peer_connected{peer="s\"0"}"#), Some(1));
    }
}
