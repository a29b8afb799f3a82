//! Which server and database an import reaches, and whether that has the data that was meant.

use std::time::Instant;

use super::super::cluster::PATIENCE;
use super::*;

/// A server that replicas can reach, and its port.
fn listening(here: &Path, options: &str) -> (Valkey, u16) {
    let port = free_port();
    let own = format!("--port {port} --bind 127.0.0.1 --repl-diskless-sync-delay 0");
    (Valkey::start(here, &format!("{own} --repl-ping-replica-period 1 {options}")), port)
}

fn replica_of(here: &Path, port: u16) -> (Valkey, u16) {
    let mut replica =
        listening(here, &format!("--replicaof 127.0.0.1 {port} --masterauth {PASSWORD}"));
    await_link(&mut replica.0, "up");
    replica
}

fn await_link(replica: &mut Valkey, status: &str) {
    let began = Instant::now();
    while replica.field("master_link_status") != status {
        assert!(began.elapsed() < PATIENCE, "the link is not {status}");
        sleep(Duration::from_millis(20));
    }
}

#[test]
fn a_replica_is_copied_only_while_it_hears_from_its_master() {
    let cluster = TestCluster::start(1);
    let here = cluster.dir.path();
    let (mut master, port) = listening(here, "");
    master.run("SET balance 100");
    let (mut replica, port) = replica_of(here, port);
    let (mut its_replica, _) = replica_of(here, port);
    succeeds(its_replica.import(&cluster, ""));
    delete_all(&cluster);

    master.run("CONFIG SET requirepass changed|CLIENT KILL TYPE replica|SET balance 40");
    await_link(&mut replica, "down");
    fails(replica.import(&cluster, ""), "has lost its master");
    // Nothing in its INFO shows that, as when a master has only just fallen silent.
    assert_eq!(its_replica.field("master_link_status"), "up");
    fails(its_replica.import(&cluster, ""), "has lost its master");
    assert!(contents(&cluster).is_empty());
    replica.run("REPLICAOF NO ONE");
    succeeds(replica.import(&cluster, ""));
}

#[test]
fn it_stops_if_a_replica_loses_its_master_meanwhile() {
    let mut cluster = TestCluster::start(1);
    let (mut master, port) = listening(cluster.dir.path(), "");
    master.run("SET balance 100");
    let (replica, _) = replica_of(cluster.dir.path(), port);
    let output =
        import_around(&mut cluster, replica, "CONFIG SET masterauth old|CLIENT KILL TYPE master");
    fails(output, "has lost its master");
}

#[test]
fn it_copies_no_database_but_the_one_that_was_meant() {
    let cluster = TestCluster::start(1);
    let (mut source, port) = listening(cluster.dir.path(), "");
    let import = |rest: &str| {
        let line = format!("import --from redis://:{PASSWORD}@127.0.0.1:{port}{rest}");
        quorate(&cluster, cluster.dir.path(), &line)
    };
    assert!(succeeds(import("")).contains("Imported 0 keys"));
    source.run("SELECT 2|SET k meant");
    fails(import(""), "database 0 is empty, and these have keys: 2");
    source.run("SELECT 0|SET k other");
    for rest in ["?db=2", "/0?db=2", "/2?ssl=true", "#/2", "/?secret"] {
        let output = import(rest);
        assert!(!String::from_utf8_lossy(&output.stderr).contains("secret"));
        fails(output, "redis://HOST:PORT/DATABASE");
    }
    let misspelt = format!("import --from {}&pass={PASSWORD}&database=2", source.url);
    fails(quorate(&cluster, cluster.dir.path(), &misspelt), "redis://HOST:PORT/DATABASE");
    assert!(contents(&cluster).is_empty());
    succeeds(import("/2"));
    assert_eq!(contents(&cluster)[&b"k"[..]], b"meant");
}

#[test]
fn it_shows_a_client_certificate_and_says_why_it_refuses_a_servers() {
    let cluster = TestCluster::start(1);
    let here = cluster.dir.path();
    let certificates = "for name in authority server client; do
        openssl req -x509 -newkey ed25519 -nodes -subj /CN=$name -addext subjectAltName=IP:127.0.0.1 \
            -keyout $name.key -out $name.crt $issuer
        issuer='-CA authority.crt -CAkey authority.key -addext basicConstraints=CA:FALSE'
    done";
    succeeds(pipes::shell(&cluster, certificates));
    let import = |name: &str, options: &str| {
        let (port, dir) = (free_port(), here.display());
        let files = format!("--tls-cert-file {dir}/{name}.crt --tls-key-file {dir}/{name}.key");
        let own =
            format!("--tls-port {port} --bind 127.0.0.1 --tls-ca-cert-file {dir}/authority.crt");
        let mut source = Valkey::start(here, &format!("{own} {files}"));
        source.run("SET k v");
        let line = format!("import --from rediss://:{PASSWORD}@127.0.0.1:{port}/0{options}");
        command(&cluster, here, &line).env("SSL_CERT_FILE", "authority.crt").output().unwrap()
    };
    let client = " --tls-cert client.crt --tls-key client.key";
    fails(import("authority", client), "basicConstraints=CA:FALSE");
    fails(import("server", ""), "can't read from Redis");
    assert!(contents(&cluster).is_empty());
    succeeds(import("server", client));
    assert_eq!(contents(&cluster).len(), 1);
}
