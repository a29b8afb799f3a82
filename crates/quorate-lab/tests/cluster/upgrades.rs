//! A cluster changes its release one process at a time, as docs/upgrading.md says, and no call fails.
//!
//! The earlier release is the lab's replica, which lacks one kind of request.

use std::fs;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, RwLock};
use std::thread::{self, ScopedJoinHandle};
use std::time::Duration;

use quorate::dev::{self, NodeEntry};
use quorate_client::Client;
use quorate_client::admin::Problem;
use quorate_lab::cluster::Rig;
use quorate_protocol::crypto::encode;
use quorate_protocol::wire::{Lookup, Refusal, Request};
use redis::{Commands, Connection};

use crate::fixture::{Fixture, PATIENCE, PROGRAMS, expect_all, name, put_all, value};
use crate::scripts::{connect, eval, make_patient};
use crate::status::run;

const GATEWAYS: usize = 2;
/// The even ones use the library.
const CALLERS: usize = 12;
const PAY: &str = "redis.call('DECR', KEYS[1]) return redis.call('INCR', KEYS[2])";

/// Restarts a server once its group can spare it.
fn restart(cluster: &mut Fixture, node: &NodeEntry, command: Vec<String>) {
    cluster.eventually("it can stop", |cluster| run(cluster, &["can-stop", &node.name]).0 == 0);
    cluster.restart_as(&node.name, command).unwrap();
    cluster.wait_until_voting(PATIENCE).unwrap();
}

/// The command of a release that lacks this kind of request.
fn lacking(request: &Request, node: &NodeEntry) -> Vec<String> {
    let config = node.command.iter().skip_while(|word| *word != "--config").nth(1).unwrap();
    let (lab, kind) = (PROGRAMS.lab.to_str().unwrap(), encode(request)[0].to_string());
    [lab, "replica", "--config", config, "--lacks", &kind].map(String::from).into()
}

#[derive(Default)]
struct Load {
    /// A call holds its gateway's lock, so that one is drained before it stops, as by a load balancer.
    /// Each counts its gateway's restarts.
    gateways: [RwLock<u32>; GATEWAYS],
    rounds: [AtomicU64; CALLERS],
    /// The balance that each payment was told.
    balances: Mutex<Vec<i64>>,
    is_over: AtomicBool,
}

/// Ends the callers, also when the test panics.
struct Stop<'a>(&'a Load);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.is_over.store(true, Ordering::Relaxed);
    }
}

impl Load {
    fn repeat(&self, caller: usize, mut calls: impl FnMut(u32)) {
        for round in (0..).take_while(|_| !self.is_over.load(Ordering::Relaxed)) {
            calls(round);
            self.rounds[caller].fetch_add(1, Ordering::Relaxed);
            thread::sleep(Duration::from_millis(5));
        }
    }

    fn use_library(&self, caller: usize, client: &Client) {
        let keys = caller as u32 * 100..caller as u32 * 100 + 4;
        self.repeat(caller, |round| {
            put_all(client, keys.clone(), round);
            expect_all(client, keys.clone(), Some(round));
        })
    }

    fn use_gateways(&self, caller: usize, gateways: &[dev::GatewayEntry]) {
        let (key, mut open) = (caller as u32 * 100, None::<((usize, u32), Connection)>);
        self.repeat(caller, |round| {
            let in_service = |place: usize| Some((place, self.gateways[place].try_read().ok()?));
            let mut places = (caller / 2..).map(|place| place % GATEWAYS);
            let (place, restarts) = places.find_map(in_service).unwrap();
            let process = (place, *restarts);
            open.take_if(|(old, _)| *old != process);
            let (_, connection) =
                open.get_or_insert_with(|| (process, connect(gateways[place].address).unwrap()));
            let earlier = round.checked_sub(1).map(|round| value(key, round));
            assert_eq!(connection.get::<_, Option<Vec<u8>>>(name(key)).unwrap(), earlier);
            let () = connection.set(name(key), value(key, round)).unwrap();
            let balance = eval(PAY, &["payer", "merchant"]).query(connection).unwrap();
            self.balances.lock().unwrap().push(balance);
        })
    }

    /// Waits until every caller has made more calls. One that has failed has panicked.
    fn await_calls(&self, cluster: &mut Fixture, callers: &[ScopedJoinHandle<()>]) {
        for (rounds, caller) in self.rounds.iter().zip(callers) {
            let before = rounds.load(Ordering::Relaxed);
            cluster.eventually("calls go on", |_| {
                assert!(!caller.is_finished(), "a call has failed");
                rounds.load(Ordering::Relaxed) > before + 1
            });
        }
    }
}

/// How many links the gateways have opened to each other.
fn links(cluster: &Fixture) -> usize {
    let log = |index| cluster.dir.path().join(Rig::gateway_name(index)).with_extension("log");
    let logs = (0..GATEWAYS).map(|index| fs::read_to_string(log(index)).unwrap());
    logs.map(|log| log.matches(": forwarding to a peer").count()).sum()
}

fn assert_no_lies(cluster: &mut Fixture, client: &Client) {
    let opinions = client.reputations();
    assert!(opinions.len() == 4 && opinions.iter().all(|it| it.1.lies == 0), "{opinions:?}");
    for (name, (_, status)) in cluster.statuses(PATIENCE) {
        assert!(status.feeds.iter().all(|feed| feed.lies == 0), "{name}: {status:?}");
    }
}

#[test]
fn a_cluster_goes_back_a_release_and_is_upgraded_under_load() {
    let mut cluster = Fixture::start(1, |args| args.dev.gateways = Some(GATEWAYS as u16));
    let (client, nodes, gateways) =
        (cluster.client(), cluster.nodes(), cluster.manifest().gateways);
    make_patient(&mut cluster);
    let mut admin = dev::operator_home(cluster.dir.path()).admin().unwrap();
    let mut refusals_of_usage = || {
        let problems = admin.usage(None, PATIENCE).into_values().filter_map(Result::err);
        problems.map(|it| assert_eq!(it, Problem::Refused(Refusal::Unsupported))).count()
    };
    let load = Load::default();
    thread::scope(|scope| {
        let (_stop, load, client, gateways) = (Stop(&load), &load, &client, &gateways);
        let call = |caller| match caller % 2 {
            0 => scope.spawn(move || load.use_library(caller, client)),
            _ => scope.spawn(move || load.use_gateways(caller, gateways)),
        };
        let callers = Vec::from_iter((0..CALLERS).map(call));
        for (done, node) in (1..).zip(&nodes) {
            restart(&mut cluster, node, lacking(&Request::Usage { request: 0, only: None }, node));
            load.await_calls(&mut cluster, &callers);
            assert_eq!(refusals_of_usage(), done);
        }
        for (done, node) in (1..).zip(&nodes) {
            restart(&mut cluster, node, node.command.clone());
            load.await_calls(&mut cluster, &callers);
            assert_eq!(refusals_of_usage(), nodes.len() - done);
        }
        let mut earlier_links = 0;
        for (index, gateway) in gateways.iter().enumerate() {
            cluster.eventually("the gateways link", |cluster| links(cluster) > earlier_links);
            load.await_calls(&mut cluster, &callers);
            earlier_links = links(&cluster);
            let mut restarts = load.gateways[index].write().unwrap();
            cluster.restart_as(&Rig::gateway_name(index), gateway.command.clone()).unwrap();
            cluster.eventually("the gateway listens", |_| connect(gateway.address).is_ok());
            *restarts += 1;
        }
        load.await_calls(&mut cluster, &callers);
    });

    let mut balances = load.balances.into_inner().unwrap();
    balances.sort_unstable();
    let paid = balances.len() as i64;
    assert_eq!(balances, Vec::from_iter(1..=paid));
    let mut connection = connect(gateways[0].address).unwrap();
    assert_eq!(connection.mget::<_, [i64; 2]>(&["payer", "merchant"]).unwrap(), [-paid, paid]);
    assert_no_lies(&mut cluster, &client);
}

#[test]
fn a_server_that_refuses_lookups_as_unknown_is_named_and_is_no_liar() {
    let mut cluster = Fixture::honest(1);
    let nodes = cluster.nodes();
    let lookup = Lookup { reads: Vec::new(), patience: 0, prepare: None, blind: 0 }.into();
    let lookup = Request::Lookup { request: 0, lookup, values: (0, 0) };
    restart(&mut cluster, &nodes[0], lacking(&lookup, &nodes[0]));
    let client = cluster.client();
    put_all(&client, 0..20, 0);
    expect_all(&client, 0..20, Some(0));

    // No quorum can now do without it. The key is new, since a get of a contended one makes no lookup.
    cluster.kill(&[&nodes[1].name]).unwrap();
    let hasty = client.clone().with_timeout(Duration::from_secs(2));
    cluster.eventually("a get says why it fails", |_| {
        let error = hasty.get("new").wait().unwrap_err().to_string();
        error.contains("its release does not know the request")
    });
    cluster.revive(&nodes[1].name).unwrap();
    cluster.wait_until_voting(PATIENCE).unwrap();
    assert_no_lies(&mut cluster, &client);
}
