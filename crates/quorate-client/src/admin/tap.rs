//! Lets a checkup see a running client's lookups, and every member's answers to them.
//!
//! The client itself stops listening once a quorum has agreed.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::thread::sleep;
use std::time::{Duration, Instant};

use quorate_engine::client::{Event, Operation};
use quorate_protocol::map::NodeId;
use quorate_protocol::record::{Fingerprint, Id};
use quorate_protocol::wire::{Reply, Request, RequestId};
use rand::seq::IndexedRandom;

use super::RETRY;
use super::ordinary::Shown;
use super::sampler::SAMPLE;
use crate::Client;

#[derive(Default)]
pub(crate) struct Tap {
    /// While it is off, the client's thread takes no lock.
    is_on: AtomicBool,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    /// A uniform sample of one key from each lookup, and how many lookups there were.
    sample: Vec<Id>,
    lookups: usize,
    /// The keys that are being watched, with the answers so far.
    shown: Shown,
    /// Where those keys are in each lookup that has yet to be answered.
    awaited: BTreeMap<(NodeId, RequestId), Vec<(usize, Id)>>,
}

impl Tap {
    pub(crate) fn sent(&self, node: NodeId, request: &Request) {
        let Request::Lookup { request, lookup, .. } = request else { return };
        if !self.is_on.load(Ordering::Relaxed) {
            return;
        }
        let seen = &mut *self.seen();
        if let Some(&id) = lookup.reads.choose(&mut rand::rng()) {
            seen.lookups += 1;
            match seen.sample.len() {
                ..SAMPLE => seen.sample.push(id),
                _ => {
                    let place = seen.sample.get_mut(rand::random_range(..seen.lookups));
                    place.into_iter().for_each(|place| *place = id);
                }
            }
        }
        // An honest member may leave a prepare unanswered.
        for (number, id) in lookup.reads.iter().enumerate().filter(|_| lookup.prepare.is_none()) {
            if let Some(answers) = seen.shown.get_mut(id).filter(|it| !it.contains_key(&node)) {
                answers.insert(node, Fingerprint::NO_ANSWER);
                seen.awaited.entry((node, *request)).or_default().push((number, *id));
            }
        }
    }

    pub(crate) fn saw(&self, event: &Event) {
        if self.is_on.load(Ordering::Relaxed)
            && let Event::Reply(node, Reply::Found { request, found }) = event
        {
            let seen = &mut *self.seen();
            for (number, id) in seen.awaited.remove(&(*node, *request)).unwrap_or_default() {
                let answer = found.fingerprints.get(number).map(|&it| (*node, it));
                seen.shown.entry(id).or_default().extend(answer);
            }
        }
    }

    fn seen(&self) -> MutexGuard<'_, Seen> {
        self.seen.lock().expect("never poisoned")
    }

    /// What it sees while `run` runs, with these keys watched.
    fn during(&self, watched: &[Id], run: impl FnOnce()) -> Seen {
        let shown = watched.iter().map(|&id| (id, BTreeMap::new())).collect();
        *self.seen() = Seen { shown, ..Seen::default() };
        self.is_on.store(true, Ordering::Relaxed);
        run();
        self.is_on.store(false, Ordering::Relaxed);
        std::mem::take(&mut self.seen())
    }
}

/// Some of the keys that `client` reads or updates in the next `span`.
pub(super) fn sample(client: &Client, span: Duration) -> Vec<Id> {
    let tap = client.link().report().tap.clone();
    tap.during(&[], || sleep(span)).sample
}

/// Has `client` get these keys, and gives the members `patience` to answer.
pub(super) fn read(client: &Client, ids: &[Id], patience: Duration) -> Shown {
    let tap = client.link().report().tap.clone();
    let client = client.with_timeout(patience);
    let get = |&id: &Id| client.raw(id, Operation::Get);
    let run = || {
        Vec::from_iter(ids.iter().map(get)).into_iter().for_each(|get| drop(get.wait()));
        let began = Instant::now();
        while !tap.seen().awaited.is_empty() && began.elapsed() < patience {
            sleep(RETRY);
        }
    };
    tap.during(ids, run).shown
}
