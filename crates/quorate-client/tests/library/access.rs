//! Credentials, namespaces and configuration files.

use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, Instant, SystemTime};

use quorate_client::admin::{Admin, Delivery, Problem};
use quorate_client::keys::{Access, NamespaceSecrets, Owner, Role};
use quorate_client::{
    Cause, Client, ClientConfig, Denial, Error, OpenError, Options, Reason, Refusal,
};
use quorate_net::Event;
use quorate_protocol::crypto::{Cluster, SecretKey, Signed};
use quorate_protocol::incarnation::{Override, Remedy};
use quorate_protocol::map::{Map, MapBody};
use quorate_protocol::status::Status;
use quorate_protocol::wire::{Reply, Request};

use crate::support::{PATIENCE, TestCluster};

fn refusal(cause: Cause) -> Option<Error> {
    Some(Error::NotApplied(Reason::Protocol(cause)))
}

fn wait_for_denial(client: &Client, denial: Denial) {
    let started = Instant::now();
    loop {
        let result = client.get("k").wait();
        if result.clone().err() == refusal(Cause::Denied(denial)) {
            return;
        }
        assert!(started.elapsed() < PATIENCE, "still {result:?}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn a_reader_only_reads() -> Result<(), Error> {
    let cluster = TestCluster::start(1);
    cluster.client().put("k", "v").wait()?;
    let reader = cluster.client_with(&cluster.owner.issue(Role::Reader, None));
    assert_eq!(reader.put("k", "w").wait().err(), refusal(Cause::ReadOnly));
    let error = reader.delete("k").wait().unwrap_err();
    assert!(error.kind() == quorate_client::ErrorKind::Denied && !error.is_retryable());
    assert_eq!(reader.create("c", "w").wait().err(), refusal(Cause::ReadOnly));
    assert_eq!(reader.get("k").wait()?, Some("v".into()));
    Ok(())
}

#[test]
fn namespaces_do_not_touch() -> Result<(), Error> {
    let cluster = TestCluster::start(1);
    let other = Owner::create(&cluster.map.cluster, &cluster.operator).unwrap();
    let (ours, theirs) = (cluster.client(), cluster.client_with(&other.issue(Role::Writer, None)));
    ours.put("k", "ours").wait()?;
    assert_eq!(theirs.get("k").wait()?, None);
    theirs.delete("k").wait()?;
    assert_eq!(ours.get("k").wait()?, Some("ours".into()));
    Ok(())
}

#[test]
fn expiry_ends_sessions_and_keeps_writes() -> Result<(), Error> {
    let cluster = TestCluster::start(1);
    let until = |time| cluster.client_with(&cluster.owner.issue(Role::Writer, Some(time)));
    wait_for_denial(&until(SystemTime::now() - Duration::from_secs(1)), Denial::Expired);
    let brief = until(SystemTime::now() + Duration::from_secs(4));
    brief.put("k", "v").wait()?;
    wait_for_denial(&brief, Denial::Expired);
    assert_eq!(cluster.client().get("k").wait()?, Some("v".into()));
    Ok(())
}

#[test]
fn revocation_ends_sessions_keeps_writes_and_survives_restarts() -> Result<(), Error> {
    let mut cluster = TestCluster::start(1);
    let [stolen, lost, kept] = [(); 3].map(|()| cluster.owner.issue(Role::Writer, None));
    let thief = cluster.client_with(&stolen);
    thief.put("k", "v").wait()?;

    let answers = cluster.admin().deliver(&cluster.revocation(stolen.key.public()), PATIENCE);
    assert_eq!(Vec::from_iter(answers.into_values()), vec![Ok(Delivery::Confirmed); 4]);
    wait_for_denial(&thief, Denial::Revoked);

    let mut admin = Admin::as_client(cluster.map.clone(), &kept).unwrap();
    let answers = admin.deliver(&cluster.revocation(lost.key.public()), PATIENCE);
    assert_eq!(Vec::from_iter(answers.into_values()), vec![Ok(Delivery::Received); 4]);
    wait_for_denial(&cluster.client_with(&lost), Denial::Revoked);

    cluster.servers.iter_mut().for_each(|server| server.start(|replica| replica));
    cluster.wait_until_voting();
    let statuses = Admin::as_client(cluster.map.clone(), &stolen).unwrap().statuses(PATIENCE);
    assert_eq!(
        Vec::from_iter(statuses.into_values()),
        vec![Err(Problem::Denied(Denial::Revoked)); 4]
    );
    assert_eq!(cluster.client_with(&kept).get("k").wait()?, Some("v".into()));
    Ok(())
}

#[test]
fn mismatched_secrets_keys_and_clusters_are_named_at_open() {
    let cluster = TestCluster::start(1);
    let open = |access: Access| Client::new(cluster.map.clone(), &access, Options::default());
    let good = || cluster.owner.issue(Role::Reader, None);

    let secrets = NamespaceSecrets::generate();
    assert!(matches!(open(Access { secrets, ..good() }), Err(OpenError::WrongSecret)));
    assert!(matches!(open(Access { key: good().key, ..good() }), Err(OpenError::WrongKey)));
    let mut promoted = good();
    promoted.credential.grant.body.role = Role::Writer;
    assert!(matches!(open(promoted), Err(OpenError::BadCredential)));
    let elsewhere = Cluster { nonce: !cluster.map.cluster.nonce, ..cluster.map.cluster };
    let foreign = Owner::create(&elsewhere, &cluster.operator).unwrap().issue(Role::Reader, None);
    assert!(matches!(open(foreign), Err(OpenError::WrongCluster)));
    assert!(Owner::create(&elsewhere, &SecretKey::from_seed([1; 32])).is_err());
}

#[test]
fn files_are_private_and_their_mistakes_are_located() -> Result<(), Error> {
    let cluster = TestCluster::start(1);
    let path = cluster.dir.path().join("owner");
    cluster.owner.save(&path).unwrap();
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert!(cluster.owner.save(&path).is_err());
    cluster
        .client_with(&Owner::load(&path).unwrap().issue(Role::Writer, None))
        .put("k", "v")
        .wait()?;
    assert_eq!(cluster.client().get("k").wait()?, Some("v".into()));

    for (rest, complaint) in [
        ("credential_file = 'owner'", "`namespace-owner`, but `credential`"),
        ("credential_file = 'app.credential'\r\ntimeout = 5", "client.toml:3"),
        ("credential_file = 'app.credential'\r\ntimeout_ms = 0", "client.toml:3"),
    ] {
        std::fs::write(cluster.config(), format!("\u{feff}map_file = 'cluster.map'\r\n{rest}"))
            .unwrap();
        let error = Client::open(cluster.config()).unwrap_err().to_string();
        assert!(error.contains(complaint), "{error}");
    }
    Ok(())
}

#[test]
fn a_restarted_client_begins_from_the_newest_map_that_it_learned() -> Result<(), Error> {
    let mut cluster = TestCluster::start(1);
    // This one has no cache. Its thread may outlast it, and hear of the next map.
    cluster.client_with(&cluster.owner.own_access()).put("k", "v").wait()?;
    let second = Map::sign(cluster.map.draft_next(), &cluster.operator).unwrap();
    let answers = cluster.admin().offer_map(&second, PATIENCE).unwrap();
    assert_eq!(Vec::from_iter(answers.into_values()), vec![Ok(()); 4]);

    let client = cluster.client();
    assert_eq!(client.map().epoch(), 1);
    assert_eq!(client.get("k").wait()?, Some("v".into()));
    assert_eq!(client.map().epoch(), 2);

    cluster.servers[3].stop();
    let mut admin = cluster.admin();
    let statuses = admin.statuses(PATIENCE);
    assert_eq!(admin.map().epoch(), 2);
    assert_eq!(statuses.values().filter(|status| status.is_ok()).count(), 3);
    assert!(statuses.values().any(|status| matches!(status, Err(Problem::Unreachable(_)))));

    cluster.servers.clear();
    assert_eq!(cluster.client().map().epoch(), 2);
    let cache = ClientConfig::load(&cluster.config()).unwrap().map_cache_file.unwrap();
    std::fs::write(cache, "damaged").unwrap();
    assert_eq!(cluster.client().map().epoch(), 1);
    Ok(())
}

#[test]
fn clients_that_have_learned_wrong_addresses_learn_the_map_that_corrects_them() -> Result<(), Error>
{
    let cluster = TestCluster::start(1);
    // This one has no files.
    let running = cluster.client_with(&cluster.owner.own_access());
    running.put("k", "v").wait()?;
    let mut wrong = cluster.map.draft_next();
    for node in wrong.nodes.values_mut() {
        let closed = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        node.address = closed.local_addr().unwrap().to_string();
        std::thread::spawn(move || closed.incoming().for_each(drop));
    }
    let wrong = Map::sign(wrong, &cluster.operator).unwrap();
    // An admin would dial the addresses in the map that it offers.
    let tell = |map: &Map| {
        let mut endpoint = quorate_net::Endpoint::new(&cluster.operator).unwrap();
        cluster.map.nodes.iter().for_each(|(id, node)| endpoint.connect(*id, node));
        let (mut told, began) = (std::collections::BTreeSet::new(), Instant::now());
        while told.len() < 4 {
            assert!(began.elapsed() < PATIENCE, "the servers do not take the map");
            let mut events = Vec::new();
            endpoint.poll(Some(Duration::from_millis(20)), |event| events.push(event)).unwrap();
            for event in events {
                match event {
                    Event::Connected(id) => {
                        endpoint.send(id, &Request::Hello { credential: None, epoch: 1 });
                        endpoint.send(id, &Request::Map(map.signed().clone()));
                    }
                    Event::Reply(id, Reply::Standing(it)) if it.epoch == map.epoch() => {
                        told.insert(id);
                    }
                    _ => {}
                }
            }
            endpoint.flush();
        }
    };
    tell(&wrong);
    let began = Instant::now();
    while running.map().epoch() < wrong.epoch() {
        assert!(began.elapsed() < PATIENCE, "the client does not learn the map");
        _ = running.with_timeout(Duration::from_millis(100)).get("k").wait();
    }
    let cache = ClientConfig::load(&cluster.config()).unwrap().map_cache_file.unwrap();
    quorate_files::write_map(&cache, &wrong).unwrap();

    let corrected = MapBody { nodes: cluster.map.nodes.clone(), ..wrong.draft_next() };
    tell(&Map::sign(corrected, &cluster.operator).unwrap());
    for client in [running, cluster.client()] {
        let began = Instant::now();
        while client.get("k").wait().is_err() {
            assert!(began.elapsed() < PATIENCE, "the client is stranded");
        }
        assert_eq!(client.map().epoch(), 3);
    }
    Ok(())
}

#[test]
fn an_override_ends_one_wait_of_one_replica() -> Result<(), Error> {
    let mut cluster = TestCluster::start(1);
    cluster.client().put("k", "v").wait()?;
    // With a peer silent, a rebooted replica can't merge.
    cluster.servers[0].stop();
    cluster.servers[1].stop();
    std::fs::remove_dir_all(&cluster.servers[1].config.runtime_dir).unwrap();
    cluster.servers[1].start(|replica| replica);
    let node = cluster.map.node_with_key(&cluster.servers[1].node.key).unwrap();
    let (mut admin, started) = (cluster.admin(), Instant::now());
    let ticket = loop {
        if let Some(Ok(Status { wait: Some(wait), .. })) = admin.statuses(PATIENCE).remove(&node) {
            break wait.ticket;
        }
        assert!(started.elapsed() < PATIENCE, "it reports no wait");
    };
    let mut vouch = |ticket| {
        let order = Override { node, ticket, remedy: Remedy::Vouch };
        admin
            .deliver_override(Signed::new(&cluster.map.cluster, &cluster.operator, order), PATIENCE)
    };
    assert_eq!(vouch(!ticket), Err(Problem::Refused(Refusal::Inapplicable)));
    assert_eq!(vouch(ticket), Ok(()));
    while cluster.client().get("k").wait() != Ok(Some("v".into())) {
        assert!(started.elapsed() < PATIENCE, "it does not vote");
    }
    Ok(())
}

#[test]
fn a_credential_comes_from_a_command_each_time_and_no_error_shows_it() {
    let cluster = TestCluster::start(1);
    let (plain, dir) =
        (ClientConfig::load(&cluster.config()).unwrap(), tempfile::tempdir().unwrap());
    let (path, vault) = (dir.path().join("client.toml"), dir.path().join("vault"));
    let load = |settings: String| {
        std::fs::write(&path, format!("map_file = {:?}\n{settings}", plain.map_file)).unwrap();
        ClientConfig::load(&path)
    };
    let secret = std::fs::read_to_string(&plain.credential_file).unwrap();
    let config = load(format!("credential_command = ['cat', {vault:?}]")).unwrap();
    assert!(config.access().is_err());
    std::fs::write(&vault, &secret).unwrap();
    assert_eq!(config.access().unwrap().credential, plain.access().unwrap().credential);
    Client::open(&path).unwrap().with_timeout(PATIENCE).put("k", "v").wait().unwrap();

    for (settings, expected) in [
        (format!("credential_command = ['cat', {vault:?}, '/']"), "the program failed"),
        (format!("credential_command = ['cut', '-c-99', {vault:?}]"), "damaged"),
        ("credential_command = 'yes'".into(), "larger than"),
        ("credential_command = 'cat'\ncredential_file = 'too'".into(), "exactly one"),
        (String::new(), "exactly one"),
    ] {
        let error = load(settings).and_then(|it| it.access()).err().unwrap().to_string();
        assert!(error.contains(expected) && !error.contains(&secret[50..70]), "{error}");
    }
}
