//! Mistakes and strangers get a quick refusal that names the cause.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::AtomicBool;

use quorate_protocol::formats::pass;
use quorate_protocol::record::{Id, Namespace};
use quorate_protocol::wire::{MAX_FRAME, Refusal, Reply, Request};
use quorate_replica::{Config, Tuning};

use crate::caller::Caller;
use crate::cluster::{Cluster, key};

const MINIMAL: &str = "key_file = 'key'\nmap_file = '/etc/map'\ndata_dir = 'data'\n\
                       runtime_dir = 'run'\nlisten = '127.0.0.1:7400'\n";

#[track_caller]
fn assert_refused(config: &Config, cause: &str) {
    let result = quorate_replica::serve_until(config, &AtomicBool::new(true), |replica| replica);
    let error = format!("{:#}", result.unwrap_err());
    assert!(error.contains(cause), "{error}");
}

#[test]
fn a_configuration_is_relative_to_its_file_and_round_trips() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("replica.toml");
    fs::write(&path, format!("{MINIMAL}[tuning]\ncommit_interval_us = 0")).unwrap();
    let config = Config::load(&path).unwrap();
    assert_eq!(config.key_file, dir.path().join("key"));
    assert_eq!(config.map_file.to_str(), Some("/etc/map"));
    assert_eq!(config.tuning, Tuning { commit_interval_us: 0, ..Tuning::default() });
    fs::write(&path, toml::to_string(&config).unwrap()).unwrap();
    assert_eq!(Config::load(&path).unwrap(), config);
}

#[test]
fn a_bad_configuration_is_explained() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("replica.toml");
    for (text, cause) in [
        (format!("{MINIMAL}metrix = '127.0.0.1:1'"), "replica.toml:6: unknown field `metrix`"),
        (MINIMAL.replace(":7400", ""), "replica.toml:5: expected IP:PORT"),
        (format!("{MINIMAL}metrics = 'localhost:1'"), "replica.toml:6: a host name can't be"),
        (MINIMAL.replace("127.0.0.1", "localhost"), "replica.toml:5: a host name can't be"),
        (MINIMAL.replace("'run'", "'data/run'"), "runtime_dir must be outside data_dir"),
        (format!("{MINIMAL}[tuning]\npage_records = 0"), "tuning.page_records is 0"),
    ] {
        fs::write(&path, text).unwrap();
        let error = format!("{:#}", Config::load(&path).unwrap_err());
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn a_server_that_cannot_start_says_why() {
    let cluster = Cluster::formatted();
    let (config, other) = (&cluster.servers[0].config, &cluster.servers[1].config);
    let again = quorate_replica::format(config).unwrap_err();
    assert!(again.to_string().contains("not empty"), "{again}");

    let with_key = |path: &std::path::Path| Config { key_file: path.into(), ..config.clone() };
    assert_refused(&with_key(&other.key_file), "the store belongs to another server");
    assert_refused(&with_key(&config.map_file), "`node-key` is needed");
    let taken = TcpListener::bind(config.listen).unwrap();
    assert_refused(config, &format!("can't listen on {}: Address already in use", config.listen));
    drop(taken);
    quorate_replica::serve_until(config, &AtomicBool::new(true), |replica| replica).unwrap();
}

#[test]
fn a_marker_inside_the_store_is_refused_however_its_path_is_spelled() {
    let cluster = Cluster::formatted();
    let config = &cluster.servers[0].config;
    let link = cluster.dir.path().join("link");
    std::os::unix::fs::symlink(&config.data_dir, &link).unwrap();
    for runtime_dir in [link.join("run"), cluster.dir.path().join("data1/../data0/run")] {
        let config = Config { runtime_dir, ..config.clone() };
        assert_refused(&config, "runtime_dir must be outside data_dir");
    }
}

/// A replica takes in writes until twice its limit waits, and one commit may have them all.
#[test]
fn no_setting_lets_a_commit_outgrow_the_store() {
    let largest = Tuning { max_staged_bytes: 64 << 30, ..Tuning::default() };
    let limit = quorate_member::Tuning::from(largest).max_staged_bytes;
    assert!(2 * limit + MAX_FRAME <= quorate_store::MAX_COMMIT_BYTES);
}

#[test]
fn the_largest_budgets_and_a_full_index_fit_a_small_memory() {
    for memory_bytes in [512 << 20, 1 << 30, 4 << 30] {
        let it = quorate_member::Tuning::from(Tuning { memory_bytes, ..Tuning::default() });
        let kept = it.passes.acceptor.batch_bytes + it.passes.acceptor.deferred_bytes;
        // Shared budgets may reach twice their limits, and a commit is encoded beside its writes.
        let budgets = 4 * it.max_staged_bytes + 2 * it.limits.turn_record_bytes + 4 * kept;
        let index = it.max_keys.unwrap() / 16 * 17 * 52;
        assert!(index + (budgets + it.value_cache_bytes) as u64 <= memory_bytes);
    }
}

/// It keeps every credential in memory, and each open write with at least its rank and state.
#[test]
#[should_panic(expected = "may take")]
fn known_issue_credentials_and_open_writes_do_not_fit_a_small_memory() {
    let memory_bytes = 512 << 20;
    let it = quorate_member::Tuning::from(Tuning { memory_bytes, ..Tuning::default() });
    let open_writes =
        2 * it.passes.acceptor.open_writes * size_of::<quorate_member::acceptor::Top>();
    let bytes = it.limits.fact_bytes + open_writes as u64;
    assert!(bytes <= memory_bytes, "they may take {} MiB", bytes >> 20);
}

#[test]
fn strangers_and_malformed_frames_harm_nothing() {
    let cluster = Cluster::voting();
    let server = &cluster.servers[0];
    let mut honest = Caller::writer(&cluster, 0);
    honest.write(0..1);

    for address in [server.config.listen, server.config.metrics.unwrap()] {
        let mut noise = TcpStream::connect(address).unwrap();
        noise.write_all(&[0xff; 1000]).unwrap();
        let _ = noise.read_to_end(&mut Vec::new());
    }
    let stolen = Box::new(honest.credential());
    for hello in [None, Some(stolen)] {
        let mut stranger = Caller::silent(&cluster, server, &key(200));
        if hello.is_some() {
            stranger.send(Request::Hello { credential: hello, epoch: 1 });
        }
        assert!(matches!(stranger.read(0), Some(Reply::Denied(_))));
        assert_eq!(stranger.reply(), None);
    }
    // An unknown key with no credential may be a server that is joining, so it is kept a while.
    let mut unknown = Caller::silent(&cluster, server, &key(200));
    unknown.send(Request::Hello { credential: None, epoch: 1 });
    let asked = unknown.ask(Request::Status { request: 0 });
    assert_eq!(asked, Some(Reply::Refused { request: 0, why: Refusal::Inapplicable }));

    let message =
        Box::new(pass::Request::Fetch(Namespace([0; 8]), vec![Id([0; 16]); MAX_FRAME / 16]));
    assert_eq!(
        Caller::writer(&cluster, 0).ask(Request::Pass { request: 1, slot: 0, message }),
        None
    );

    assert!(honest.shows(0));
    honest.write(1..2);
}
