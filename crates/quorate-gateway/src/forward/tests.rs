//! An origin whose agent is scripted, in a cluster whose servers never answer unless a test needs them to.

#[path = "../../../quorate-client/tests/support/cluster.rs"]
#[allow(dead_code, reason = "the library's tests use the rest")]
mod cluster;
mod errands;
mod hosts;
mod late_origins;
mod releases;

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use prometheus_client::registry::Registry;
use quorate_client::Options;
use quorate_client::keys::Role;
use quorate_protocol::crypto::SecretKey;
use quorate_protocol::wire::write_frame;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_rustls::TlsAcceptor;

use self::cluster::TestCluster;
use super::pipe::Pipe;
use super::{Ending, Homes, Lease, Origin, PROTOCOL, Request, Response, Settings};
use crate::action::Value;
use crate::clients::Clients;
use crate::clients::tests::of_silent_groups;
use crate::found::Done;
use crate::lease::TERM;
use crate::store::{Operation, Queue, Store};

const PATIENCE: Duration = Duration::from_secs(60);

/// Answers every get with a value that nobody has written.
async fn invent_values(listener: TcpListener, key: SecretKey) -> std::io::Result<()> {
    let tls = TlsAcceptor::from(quorate_net::twin_tls(&key, PROTOCOL).unwrap().1);
    let mut pipe = Pipe::new(tls.accept(listener.accept().await?.0).await?);
    write_frame(&mut pipe.output, &Response::Hello(1));
    std::future::poll_fn(|cx| {
        let mut asked = Vec::new();
        pipe.receive(cx, |request| {
            if let Request::Get(id, _) = request {
                asked.push(id);
            }
        })?;
        for id in asked {
            let found = Ending::Found(Some(Value::string("invented".into())), None);
            write_frame(&mut pipe.output, &Response::Ended(id, found));
        }
        pipe.send(cx)?;
        Poll::Pending
    })
    .await
}

/// A gateway with a credential of `role`, and a new lease.
fn gateway(role: Role) -> (Arc<Homes>, impl Sized) {
    gateway_of(role, 1)
}

fn gateway_of(role: Role, groups: u8) -> (Arc<Homes>, impl Sized) {
    let (clients, silent) = of_silent_groups(role, 1, groups);
    let (homes, renewals) = gateway_with(clients, PATIENCE);
    (homes, (renewals, silent))
}

/// A writer's gateway, whose servers answer. Only its links and checks go by `timeout`.
fn served_gateway(timeout: Duration) -> (Arc<Homes>, impl Sized) {
    let cluster = TestCluster::start(1);
    let access = cluster.owner.issue(Role::Writer, None);
    let options = Options { timeout: PATIENCE, ..Options::default() };
    let clients = Clients::open(&cluster.map, &access, &options, 1).unwrap();
    let (homes, renewals) = gateway_with(clients, timeout);
    (homes, (renewals, cluster))
}

fn gateway_with(clients: Clients, timeout: Duration) -> (Arc<Homes>, watch::Sender<Arc<Clients>>) {
    let access = clients.access.clone();
    let (renewals, clients) = watch::channel(Arc::new(clients));

    let lease = Lease::default();
    // It is dated ahead, so that it lasts however busy the machine is.
    lease.renew(&access, Some(Instant::now() + PATIENCE));
    let settings = Settings { clients, lease, timeout, nonce: 0 };
    (Homes::new(settings, &mut Registry::default()), renewals)
}

/// An origin whose agent has the same credential.
async fn origin(role: Role) -> (Origin, Lease, impl Sized) {
    let ((homes, cluster), listener) =
        (gateway(role), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (peers, lease) =
        ([listener.local_addr().unwrap().to_string()], homes.settings.lease.clone());
    tokio::spawn(invent_values(listener, homes.settings.clients.borrow().access.key.clone()));
    (Origin::start(homes, &peers, &mut Registry::default()), lease, cluster)
}

/// Whether one of so many gets is answered. One that goes to the servers fails.
async fn believes(origin: &Origin, gets: u32) -> bool {
    let (mut queue, mut ended) = (origin.queue(), crate::found::Ended::new());
    for _ in 0..gets {
        queue.push(0, &"key".into(), Operation::Get, Instant::now() + Duration::from_secs(1));
        tokio::time::sleep(Duration::from_millis(20)).await;
        queue.poll(std::task::Waker::noop(), &mut ended);
        if ended.drain(..).any(|(_, found)| matches!(found, Ok(Done::Value(..)))) {
            return true;
        }
    }
    false
}

#[tokio::test]
async fn an_origin_believes_no_agent_that_has_only_a_readers_credential() {
    let (origin, _, _renewals) = origin(Role::Reader).await;
    assert!(!believes(&origin, 50).await);
}

#[tokio::test]
async fn an_origin_believes_no_agent_once_its_probe_fails_or_is_overdue() {
    for last_probe in [None, Some(Instant::now() - TERM)] {
        let (origin, lease, _renewals) = origin(Role::Writer).await;
        assert!(believes(&origin, 3000).await);
        lease.renew(&origin.clients.borrow().access, last_probe);
        assert!(!believes(&origin, 10).await);
    }
}
