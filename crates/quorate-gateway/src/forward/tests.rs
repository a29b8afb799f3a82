//! An origin whose agent is scripted, in a cluster whose servers never answer.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use prometheus_client::registry::Registry;
use quorate_client::Options;
use quorate_client::keys::{Owner, Role};
use quorate_protocol::crypto::{Cluster, SecretKey};
use quorate_protocol::map::{Map, Node};
use quorate_protocol::placement::first_map;
use quorate_protocol::wire::write_frame;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_rustls::TlsAcceptor;

use super::pipe::Pipe;
use super::{Ending, Origin, PROTOCOL, Request, Response};
use crate::action::Value;
use crate::clients::Clients;
use crate::store::{Done, Operation, Queue, Store};

const PATIENCE: Duration = Duration::from_secs(60);

/// Answers every get with a value that nobody has written.
async fn invent_values(listener: TcpListener, key: SecretKey) -> std::io::Result<()> {
    let tls = TlsAcceptor::from(quorate_net::twin_tls(&key, PROTOCOL).unwrap().1);
    let mut pipe = Pipe::new(tls.accept(listener.accept().await?.0).await?);
    write_frame(&mut pipe.output, &Response::Hello(1));
    std::future::poll_fn(|cx| {
        let mut asked = Vec::new();
        pipe.receive(cx, |Request { id, .. }| asked.push(id))?;
        for id in asked {
            let found = Ending::Found(Some(Value::string("invented".into())), None);
            write_frame(&mut pipe.output, &Response::Ended(id, found));
        }
        pipe.send(cx)?;
        Poll::Pending
    })
    .await
}

#[tokio::test]
#[should_panic(expected = "it believed its agent")]
async fn known_issue_an_origin_believes_an_agent_that_has_only_a_readers_credential() {
    let silent = [(); 4].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let node = |at: u8| Node {
        name: format!("s{at}"),
        provider: format!("p{at}"),
        address: silent[usize::from(at)].local_addr().unwrap().to_string(),
        key: SecretKey::from_seed([at; 32]).public(),
    };
    let operator = SecretKey::from_seed([9; 32]);
    let cluster = Cluster { operator: operator.public(), nonce: 0 };
    let map = Map::sign(first_map(cluster, 1, &[0, 1, 2, 3].map(node)).unwrap(), &operator);
    let reader = Owner::create(&cluster, &operator).unwrap().issue(Role::Reader, None);
    let clients = Clients::open(&map.unwrap(), &reader, &Options::default(), 1).unwrap();
    let (_renewals, clients) = watch::channel(Arc::new(clients));

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let peers = [listener.local_addr().unwrap().to_string()];
    tokio::spawn(invent_values(listener, reader.key.clone()));
    let origin = Origin::start(clients, &peers, PATIENCE, 0, &mut Registry::default());

    // A get that begins before the link is up goes to the servers, and fails.
    let (mut queue, mut ended, began) = (origin.queue(), Vec::new(), Instant::now());
    while began.elapsed() < PATIENCE {
        queue.push(0, &"key".into(), Operation::Get, Instant::now() + Duration::from_secs(1));
        tokio::time::sleep(Duration::from_millis(20)).await;
        queue.poll(std::task::Waker::noop(), &mut ended);
        let is_answered = ended.drain(..).any(|(_, found)| matches!(found, Ok(Done::Value(..))));
        assert!(!is_answered, "it believed its agent");
    }
}
