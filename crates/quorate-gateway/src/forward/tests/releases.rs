//! Links between gateways of different releases.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use borsh::BorshSerialize;
use bytes::Bytes;
use quorate_client::keys::Role;
use quorate_client::{Id, Kind};
use quorate_commands::Effect;
use quorate_protocol::crypto::encode;
use quorate_protocol::wire::{VERSION, write_frame};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tokio_util::sync::CancellationToken;

use super::{PATIENCE, gateway};
use crate::action::{Action, Value};
use crate::batch::Item;
use crate::budget::Budget;
use crate::forward::pipe::Pipe;
use crate::forward::share::Share;
use crate::forward::{Agent, Ending, Finish, Homes, Job, PROTOCOL, Request, Response, Work};
use crate::guest::{Guest, Proposal, Question};
use crate::judge::Judge;
use crate::order::{Reach, Received, Write};
use crate::outcome::Failure;
use crate::probe::Probe;
use crate::resp::Reply;
use crate::scripts::Scripts;
use crate::transaction::Transaction;

const RECEIVED: Received = Received { at: 9, earliest: 8 };
/// Between them, they have every kind of action, condition, answer, expiry and effect.
const COMMANDS: &str = "get k,mget k j,exists k j,strlen k,type k,pttl k,set k v,set k v nx ex 2,\
    set k v xx get pxat 3,set k v ifeq w keepttl,del k j,incrby k 4,append k v,expire k 5 nx,\
    expire k 5 xx gt,expire k 5 lt,persist k,hset k f v,rename k j";

pub(super) fn parse(command: &str) -> (Vec<Bytes>, Effect) {
    let words = Vec::from_iter(command.split(' ').map(|it| Bytes::from(it.to_owned())));
    let command = quorate_commands::parse(&words, 6).unwrap();
    (command.keys.to_vec(), command.effect)
}

/// A value whose fields are private, from these in their order.
fn made_of<T: borsh::BorshDeserialize>(fields: impl BorshSerialize) -> T {
    borsh::from_slice(&encode(&fields)).unwrap()
}

fn write(number: u64, work: Work) -> Request {
    Request::Run(number, 2, Job::Write { hot: Some(Id([3; 16])), caller: Write::SAMPLE, work })
}

pub(super) fn update(action: Action, reach: Option<Reach>) -> Work {
    let items = vec![Item { action, is_oldest: true, received: RECEIVED, reach }];
    Work::Update { key: "k".into(), items, must_write: false, reading: None }
}

fn transaction() -> Work {
    let mut transaction = Transaction::default();
    let version = made_of((1u32, 2u64, 3u64, 4u64));
    transaction.watch(&"w".into()).unwrap().set(version).unwrap();
    let (keys, effect) = parse("set k v");
    transaction.add(&keys, effect);
    transaction.add_script(Scripts::default().calling("time", &["a".into()]).into());
    transaction.add_reply(Reply::OK);
    transaction.carry(&keys[0], Action::Settle, Some(Reach::All));
    let guest = Guest::new(0, Write::SAMPLE, tokio::sync::mpsc::unbounded_channel().0);
    (transaction.order, transaction.is_merged) = (Some((Judge::Guest(guest), RECEIVED)), true);
    Work::Transact(transaction.pack().unwrap())
}

fn replies() -> Reply {
    let pairs = || vec![(Reply::Null, Reply::NullArray)];
    Reply::Array(vec![
        Reply::OK,
        Reply::Error("E".into()),
        Reply::Integer(1),
        Reply::Double(2.0),
        Reply::Boolean(true),
        Reply::BigNumber("3".into()),
        Reply::Bulk("4".into()),
        Reply::Set(Vec::new()),
        Reply::Map(pairs()),
        Reply::Pairs(pairs()),
        Reply::Verbatim("5".into()),
    ])
}

fn line(name: &str, message: &impl BorshSerialize) -> String {
    format!("{name} {}\n", hex::encode(encode(message)))
}

fn samples() -> String {
    let attempt = format!("{:046}", 7).parse().unwrap();
    let effect = quorate_engine::composite::Effect::Attempt(attempt);
    let (failure, kind) = (Failure::not_applied("why"), Kind::Hash);
    let failed = |failure| Response::Finished(1, Finish::Failed(failure));
    let value = Value { kind, deadline: Some(2), bytes: "v".into() };
    let provenance = made_of((Some((1u32, 2u64, 3u64, 4u64)), 5u32));
    let replies = vec![Ok(replies()), Err(failure.clone())];
    let proposal = Proposal { admitted: vec![(RECEIVED, vec![6])], replies };
    let requests = [
        ("get", Request::Get(1, "k".into())),
        ("settle", write(1, update(Action::Settle, Some(Reach::GivenUp)))),
        ("overdue", write(1, update(Action::Settle, Some(Reach::Overdue)))),
        ("transaction", write(1, transaction())),
        ("resolve", Request::Run(1, 2, Job::Resolve(effect.clone()))),
        ("check", Request::Run(1, 2, Job::Check(vec!["k".into()]))),
        ("consent", Request::Consent(true)),
        ("ping", Request::Ping),
    ];
    let responses = [
        ("hello", Response::Hello(1)),
        ("found", Response::Ended(1, Ending::Found(Some(value), Some(provenance)))),
        ("get-declined", Response::Ended(1, Ending::Declined)),
        ("question", Response::Question(Question { number: 1, effect, proposal })),
        ("committed", Response::Finished(1, Finish::Committed)),
        ("read", Response::Finished(1, Finish::Read(vec![Ok(Reply::Null)]))),
        ("undecided", failed(Failure { attempt: Some(attempt), ..Failure::unknown("why") })),
        ("outage", failed(Failure { is_outage: true, ..failure.clone() })),
        ("overload", failed(Failure { is_overload: true, ..failure.clone() })),
        ("no-room", failed(Failure { lacks_room: true, ..failure.clone() })),
        ("own-fault", failed(Failure::own_fault("why"))),
        ("timeout", failed(Failure { is_timeout: true, ..failure })),
        ("declined", Response::Finished(1, Finish::Declined)),
        ("unknown", Response::Finished(1, Finish::Unknown)),
        ("unsupported", Response::Finished(1, Finish::Unsupported)),
        ("dismissed", Response::Finished(1, Finish::Dismissed)),
        ("hot", Response::Hot(vec![Id([1; 16])])),
        ("pong", Response::Pong),
        ("share", Response::Share(Share { part: 1, kept: Some(Id([2; 16])) })),
    ];
    let requests = requests.iter().map(|(name, it)| line(name, it));
    let responses = responses.iter().map(|(name, it)| line(name, it));
    let effects = COMMANDS.split(',').map(|command| line(command, &parse(command).1));
    requests.chain(responses).chain(effects).collect()
}

/// `QUORATE_UPDATE_FIXTURES=1` writes the file anew.
#[test]
fn the_link_is_pinned() {
    assert_eq!(PROTOCOL, format!("{VERSION}/forward"));
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/src/forward/tests/link.txt");
    if std::env::var_os("QUORATE_UPDATE_FIXTURES").is_some() {
        std::fs::write(path, samples()).unwrap();
    }
    let (samples, pinned) = (samples(), std::fs::read_to_string(path).unwrap());
    let changed =
        Vec::from_iter(samples.lines().filter(|it| !pinned.lines().any(|old| old == *it)));
    assert!(samples == pinned, "the link has changed; see CONTRIBUTING.md: {changed:#?}");
}

/// A link to a real agent.
pub(super) async fn link(homes: Arc<Homes>) -> Pipe {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (settings, address) = (homes.settings.clone(), listener.local_addr().unwrap());
    let key = settings.clients.borrow().access.key.clone();
    let (client, server) = quorate_net::twin_tls(&key, PROTOCOL).unwrap();
    let probe = Probe::new(Default::default(), CancellationToken::new());
    probe.assume_ready();
    let agent = Agent { homes, scripts: Arc::default(), budget: Budget::new(0), probe };
    tokio::spawn(async move {
        let socket = TlsAcceptor::from(server).accept(listener.accept().await?.0).await?;
        agent.serve(Pipe::new(socket), settings).await
    });
    let socket = TcpStream::connect(address).await.unwrap();
    let socket = TlsConnector::from(client).connect(address.ip().into(), socket).await.unwrap();
    Pipe::new(socket)
}

#[tokio::test]
async fn an_agent_refuses_what_a_later_release_has_added_and_keeps_the_link() {
    let Effect::Each(action, _) = parse("hset k f v").1 else { panic!("it has one key") };
    let mut later_command = encode(&write(3, update(Action::Apply(action), None)));
    let name = later_command.windows(4).position(|it| it == b"hset").unwrap();
    later_command[name] = b'?';
    let next_kind = encode(&Request::Unknown(0))[0];
    let later_request = encode(&(next_kind, 1u64, "more fields"));
    let later_job = encode(&(1u8, 2u64, 1_000_000u64, u8::MAX));

    let (homes, _cluster) = gateway(Role::Writer);
    let (mut pipe, mut responses) = (link(homes).await, Vec::new());
    // A list of bytes is encoded as a frame is.
    pipe.output = [later_request, later_job, later_command].iter().flat_map(encode).collect();
    let mut exchange = async |pipe: &mut Pipe, total| {
        let turn = poll_fn(|cx| {
            pipe.send(cx).unwrap();
            pipe.receive(cx, |response: Response| responses.push(encode(&response))).unwrap();
            if responses.len() < total { Poll::Pending } else { Poll::Ready(()) }
        });
        timeout(PATIENCE, turn).await.unwrap()
    };
    exchange(&mut pipe, 4).await;
    write_frame(&mut pipe.output, &Request::Ping);
    exchange(&mut pipe, 5).await;
    let refused = |number| Response::Finished(number, Finish::Unsupported);
    let expected = [Response::Hello(0), refused(1), refused(2), refused(3), Response::Pong];
    assert_eq!(responses, expected.map(|it| encode(&it)));
}
