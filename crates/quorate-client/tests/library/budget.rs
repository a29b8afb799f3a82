//! What happens once a client's bytes in flight reach their limit.

use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{Sender, channel};
use std::task::Waker;
use std::time::Instant;

use futures_util::FutureExt;
use quorate_client::keys::Role;
use quorate_client::{Cause, Change, Client, Error, Options, Reason};
use quorate_member::{Event, Machine, Output};
use quorate_protocol::time::{MILLISECOND, Micros, Now};
use quorate_protocol::wire::{Refusal, Reply};
use quorate_replica::Replica;

use crate::support::{Meddled, Meddler, PATIENCE, TestCluster};

const BUDGET: usize = 1 << 20;
const VALUE: [u8; 16 << 10] = [7; 16 << 10];

/// Answers no request.
struct Stalled;

impl Meddler for Stalled {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        if !matches!(event, Event::Request(..)) {
            replica.handle(now, event);
        }
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        replica.poll(now, outputs);
    }
}

/// A client that has put values into a stalled group until it was refused, and the name of a key
/// for each group. The stalled group is the first.
fn crowded(cluster: &mut TestCluster) -> (Client, Vec<String>) {
    let mut options = Options { timeout: PATIENCE, ..Options::default() };
    options.tuning.max_bytes_in_flight = NonZeroUsize::new(BUDGET);
    let access = cluster.owner.issue(Role::Writer, None);
    let client = Client::new(cluster.map.clone(), &access, options).unwrap();
    let layout = &cluster.map.layout;
    let name_in = |&group| {
        let mut names = (0..).map(|number| format!("key-{number}"));
        names.find(|name| layout.group_of(&client.id(name.as_bytes())) == group).unwrap()
    };
    let names = Vec::from_iter(layout.groups.keys().map(name_in));
    let stalled = layout.groups.values().next().unwrap();
    for server in &mut cluster.servers {
        if stalled.contains(&cluster.map.node_with_key(&server.node.key).unwrap()) {
            server.start(|replica| Meddled(replica, Stalled));
        }
    }
    let refusal = std::iter::repeat_with(|| client.put(&names[0], VALUE).now_or_never());
    let refusal = refusal.flatten().next().unwrap().unwrap_err();
    assert_eq!(refusal, Error::NotApplied(Reason::Protocol(Cause::Overloaded)));
    (client, names)
}

#[test]
fn a_stalled_group_leaves_bytes_for_the_others() {
    let mut cluster = TestCluster::start(2);
    let (client, names) = crowded(&mut cluster);
    client.put(&names[1], VALUE).wait().unwrap();
}

#[test]
fn large_values_leave_bytes_for_small_ones() {
    let cluster = TestCluster::start(1);
    let mut options = Options { timeout: PATIENCE, ..Options::default() };
    options.tuning.max_bytes_in_flight = NonZeroUsize::new(8 * BUDGET);
    let access = cluster.owner.issue(Role::Writer, None);
    let client = Client::new(cluster.map.clone(), &access, options).unwrap();
    // Holds the client's thread, so that nothing ends.
    let ((entered, held), (release, released)) = (channel(), channel::<()>());
    let _blocker = client.update("blocker", move |_| {
        _ = (entered.send(()), released.recv());
        Change::Keep
    });
    held.recv().unwrap();
    while client.put("large", VALUE.repeat(8)).now_or_never().is_none() {}
    let small = client.put("small", "value");
    drop(release);
    small.wait().unwrap();
}

/// Calls its client as it is dropped, and then says so.
struct Guard(Client, Sender<()>);

impl Drop for Guard {
    fn drop(&mut self) {
        drop(self.0.delete("lease"));
        self.1.send(()).unwrap();
    }
}

#[test]
fn a_refused_function_may_call_the_client_as_it_is_dropped() {
    let mut cluster = TestCluster::start(1);
    let ((client, _), (sender, dropped)) = (crowded(&mut cluster), channel());
    let [first, second] = [(); 2].map(|()| Guard(client.clone(), sender.clone()));
    std::thread::spawn(move || {
        drop(client.update("key", move |_| (&first, Change::Keep).1));
        let mut queue = client.queue();
        queue.update(0, Instant::now() + PATIENCE, b"key", move |_| (&second, ()).1);
        queue.poll(Waker::noop(), |_, _| {});
    });
    (0..2).for_each(|_| dropped.recv_timeout(PATIENCE).expect("the client is deadlocked"));
}

/// Has a slow disk. It counts its votes, and its refusals for overload.
struct Refusals(Arc<[AtomicUsize; 2]>, VecDeque<(Micros, Event)>);

impl Meddler for Refusals {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        match event {
            Event::Committed { .. } => self.1.push_back((now.steady + 50 * MILLISECOND, event)),
            _ => replica.handle(now, event),
        }
    }

    fn next_wake(&self) -> Micros {
        self.1.front().map_or(Micros::MAX, |it| it.0)
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Output>) {
        while let Some((_, event)) = self.1.pop_front_if(|it| it.0 <= now.steady) {
            replica.handle(now, event);
        }
        replica.poll(now, outputs);
        for output in outputs {
            match output {
                Output::Reply(_, Reply::Voted(_)) => _ = self.0[0].fetch_add(1, SeqCst),
                Output::Reply(_, Reply::Refused { why: Refusal::Overloaded, .. }) => {
                    self.0[1].fetch_add(1, SeqCst);
                }
                _ => {}
            }
        }
    }
}

#[test]
fn a_client_sends_small_servers_little_more_than_they_have_room_for() {
    let (mut cluster, counts) = (TestCluster::start(1), Arc::<[AtomicUsize; 2]>::default());
    for server in &mut cluster.servers {
        let counts = counts.clone();
        server.config.tuning.memory_bytes = 512 << 20;
        server.start(move |replica| Meddled(replica, Refusals(counts.clone(), VecDeque::new())));
    }
    cluster.wait_until_voting();
    let client = cluster.client().with_timeout(4 * PATIENCE);
    let write = |times| {
        let put = |caller| client.put(format!("k{caller}"), vec![7; 500_000]).wait().unwrap();
        std::thread::scope(|scope| {
            (0..40).for_each(|caller| {
                _ = scope.spawn(move || (0..times).for_each(|_| _ = put(caller)))
            });
        });
        [0, 1].map(|at| counts[at].swap(0, SeqCst))
    };
    // The client learns of the servers' room only from refusals.
    write(3);
    let [votes, refusals] = write(5);
    assert!(refusals < votes / 6, "{refusals} refusals beside {votes} votes");
}
