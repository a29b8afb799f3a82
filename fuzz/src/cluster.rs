//! Four live replicas and a client, with the fuzzer editing what goes into or out of one replica.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use quorate_engine::client::{self, Cipher, Client, Failure, Operation, Success};
use quorate_member::{Disk, Event, Machine, Output, Replica};
use quorate_protocol::crypto::encode;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::map::NodeId;
use quorate_protocol::record::Key;
use quorate_protocol::time::{MILLISECOND, Micros, Now, SECOND};
use quorate_protocol::wire::{Reply, Request};

use crate::Edit;
use crate::asides;
use crate::disk::Store;
use crate::keys::{CREDENTIAL, KEY, KEYS, MAP, WRITER};

/// The replica whose messages are edited.
const VICTIM: usize = 0;

const PATIENCE: Micros = 5 * SECOND;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Edited {
    Requests,
    Replies,
}

struct Plain;

impl Cipher for Plain {
    fn keyed_hash(&self, _: &[u8; 16]) -> u32 {
        0
    }

    fn seal(&mut self, _: &Key, _: Ballot, plaintext: &[u8]) -> Bytes {
        Bytes::copy_from_slice(plaintext)
    }

    fn open(&mut self, _: &Key, _: Ballot, ciphertext: &[u8]) -> Option<Vec<u8>> {
        Some(ciphertext.to_vec())
    }
}

/// A session is named by its dialler: a replica's index, or [`WRITER`].
enum Delivery {
    Replica(usize, Event),
    Client(client::Event),
}

struct Cluster<'a> {
    now: Now,
    replicas: Vec<(Replica<Store>, Store)>,
    client: Client<Plain>,
    queue: VecDeque<Delivery>,
    edited: Edited,
    edits: &'a [Edit],
    has_asides: bool,
    messages: usize,
    result: Option<Result<Success, Failure>>,
}

impl Cluster<'_> {
    fn start(&mut self, index: usize, seed: u8) {
        let store = Store::default();
        store.image.borrow_mut().apply(&quorate_member::format(&KEYS[index].public(), None));
        let (key, map, tuning) = (KEYS[index].clone(), MAP.clone(), Default::default());
        let config = quorate_member::Config { key, map, seed: [seed; 32], tuning };
        let (replica, _) =
            Replica::start(self.now, config, store.clone(), Disk::default()).unwrap();
        self.replicas.push((replica, store));
    }

    /// Returns `None` if the edited bytes no longer decode.
    fn edit<T: BorshSerialize + BorshDeserialize>(&mut self, message: T, it: bool) -> Option<T> {
        if !it {
            return Some(message);
        }
        self.messages += 1;
        let mut bytes = encode(&message);
        let edits = self.edits.iter().filter(|edit| usize::from(edit.target) == self.messages);
        edits.for_each(|edit| edit.apply(&mut bytes));
        T::deserialize(&mut &bytes[..]).ok()
    }

    fn connect(&mut self, from: usize, to: NodeId) {
        let opened = Event::Opened(from as u64, KEYS[from].public());
        self.queue.push_back(Delivery::Replica(to.0 as usize, opened));
        self.queue.push_back(match from {
            WRITER => Delivery::Client(client::Event::Connected(to)),
            _ => Delivery::Replica(from, Event::PeerConnected(to)),
        });
    }

    fn send(&mut self, from: usize, to: NodeId, request: Request) {
        let to = to.0 as usize;
        let has_asides = self.has_asides && (from, to) == (WRITER, VICTIM);
        let asides = if has_asides { asides::after(&request) } else { Vec::new() };
        for request in [request].into_iter().chain(asides) {
            let request = self.edit(request, to == VICTIM && self.edited == Edited::Requests);
            let event = request.map(|request| Event::Request(from as u64, request));
            self.queue.extend(event.map(|event| Delivery::Replica(to, event)));
        }
    }

    fn reply(&mut self, from: usize, to: usize, reply: Reply) {
        let (node, is_edited) =
            (NodeId(from as u32), from == VICTIM && self.edited == Edited::Replies);
        let asides = if self.has_asides && is_edited { asides::before(&reply) } else { Vec::new() };
        for reply in asides.into_iter().chain([reply]) {
            let reply = self.edit(reply, is_edited);
            self.queue.extend(reply.map(|reply| match to {
                WRITER => Delivery::Client(client::Event::Reply(node, reply)),
                _ => Delivery::Replica(to, Event::PeerReply(node, reply)),
            }));
        }
    }

    fn poll_replica(&mut self, index: usize) {
        let mut outputs = Vec::new();
        self.replicas[index].0.poll(self.now, &mut outputs);
        for output in outputs {
            match output {
                Output::Connect(to, _) => self.connect(index, to),
                Output::Send(to, request) => self.send(index, to, request),
                Output::Reply(to, reply) => self.reply(index, to as usize, reply),
                Output::Commit(commit, _) => {
                    self.replicas[index].1.image.borrow_mut().apply(&commit);
                    self.queue.push_back(Delivery::Replica(index, Event::Committed(Ok(()))));
                }
                Output::Check(check) => {
                    self.queue.push_back(Delivery::Replica(index, Event::Checked(check.run())));
                }
                Output::Admit(..) | Output::Close(_) | Output::Disconnect(_) => {}
                Output::Damaged(_) | Output::Retired => panic!("a message stopped a replica"),
                Output::Released => panic!("a replica with no mark was released"),
            }
        }
    }

    fn poll_client(&mut self) {
        let mut outputs = Vec::new();
        self.client.poll(self.now, &mut outputs);
        for output in outputs {
            match output {
                client::Output::Connect(to, _) => self.connect(WRITER, to),
                client::Output::Send(to, request) => self.send(WRITER, to, request),
                client::Output::Done(_, result) => self.result = Some(result),
                client::Output::Disconnect(_)
                | client::Output::NewMap(_)
                | client::Output::NewEras(_)
                | client::Output::NewGrace(_)
                | client::Output::Rival(_) => {}
            }
        }
    }

    /// Runs for `duration`, or until the operation under way ends.
    fn run(&mut self, duration: Micros) -> Option<Result<Success, Failure>> {
        let end = self.now.steady + duration;
        while self.result.is_none() && self.now.steady <= end {
            for delivery in std::mem::take(&mut self.queue) {
                match delivery {
                    Delivery::Replica(index, event) => {
                        self.replicas[index].0.handle(self.now, event)
                    }
                    Delivery::Client(event) => self.client.handle(self.now, event),
                }
            }
            (0..self.replicas.len()).for_each(|index| self.poll_replica(index));
            self.poll_client();
            let wakes = self.replicas.iter().map(|(replica, _)| replica.next_wake());
            let wake = wakes.chain(self.client.next_wake()).min().filter(|_| self.queue.is_empty());
            let steady = wake.unwrap_or(0).max(self.now.steady + MILLISECOND / 10);
            self.now = Now { steady, wall: SECOND + steady };
        }
        self.result.take()
    }

    fn perform(&mut self, operation: Operation) -> Success {
        self.client.submit(self.now, 0, KEY.id, operation, self.now.steady + PATIENCE);
        self.run(2 * PATIENCE).expect("it ends").expect("three replicas are enough")
    }
}

/// Starts the cluster and works on one key. Whatever one replica hears or says, the answers must
/// be right.
pub fn play(edited: Edited, (has_asides, edits): &(bool, Vec<Edit>)) {
    let (map, credential, key) = (MAP.clone(), CREDENTIAL.clone(), KEYS[WRITER].clone());
    let tuning = client::Tuning::default();
    let client = Client::new(client::Config { map, credential, key, seed: [9; 32], tuning }, Plain);
    let (now, replicas, queue) = Default::default();
    let (has_asides, messages, result) = (*has_asides, 0, None);
    let mut cluster =
        Cluster { now, replicas, client, queue, edited, edits, has_asides, messages, result };
    (0..4).for_each(|index| cluster.start(index, index as u8));
    cluster.run(300 * MILLISECOND);
    // A new cluster needs an honest answer from every member.
    if !cluster.replicas.iter().skip(1).all(|(replica, _)| replica.status().wait.is_none()) {
        return assert!(!edits.is_empty(), "the cluster did not start");
    }
    let append = || Operation::update(|old| Some([old?, b"+"].concat()));
    cluster.perform(Operation::put(b"a".to_vec()));
    cluster.perform(append());
    cluster.run(SECOND);
    cluster.perform(append());
    assert_eq!(cluster.perform(Operation::Get).found.as_deref(), Some(&b"a++"[..]));
    cluster.run(SECOND);
    assert_eq!(cluster.perform(Operation::Get).found.as_deref(), Some(&b"a++"[..]));
    assert!(
        !edits.is_empty() || cluster.messages <= u8::MAX.into(),
        "edits miss the last messages"
    );
}
