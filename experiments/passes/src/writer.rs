//! A writer's two rounds for one batch. It never retries, and may stop at any point.

use std::collections::BTreeSet;

use crate::formats::*;
use crate::liar::Conduct;
use crate::tally::Tally;
use crate::world::World;

#[derive(Clone, Copy, PartialEq)]
pub enum Change {
    Put,
    Delete,
    PutUntil(Time),
    Identity,
}

struct Item {
    key: Key,
    change: Change,
    promises: Tally,
    votes: Tally,
    is_saved: bool,
}

pub struct Call {
    ballot: Ballot,
    items: Vec<Item>,
    signed_votes: Vec<(Standing, Bitmap)>,
    pub is_signed: bool,
}

impl World {
    pub fn begin_call(&mut self, changes: impl IntoIterator<Item = (Key, Change)>) -> Call {
        let item = |(key, change)| Item {
            key,
            change,
            promises: Tally::default(),
            votes: Tally::default(),
            is_saved: false,
        };
        self.cx.batches.push(Vec::new());
        let items = changes.into_iter().map(item).collect();
        Call {
            ballot: self.cx.batches.len() - 1,
            items,
            signed_votes: Vec::new(),
            is_signed: false,
        }
    }

    /// Sends the call's present round to one member.
    pub fn send(&mut self, call: &mut Call, member: Member) {
        match (self.is_away[member], call.is_signed) {
            (true, _) => {}
            (false, false) => self.send_prepare(call, member),
            (false, true) => self.send_accept(call, member),
        }
    }

    fn send_prepare(&mut self, call: &mut Call, member: Member) {
        let has_room = self.replicas.get(member).is_some_and(|it| it.has_room(&self.cx));
        for item in &mut call.items {
            let promise = match self.replicas.get_mut(member) {
                Some(replica) if has_room || item.change == Change::Identity => {
                    replica.prepare(item.key, call.ballot)
                }
                Some(_) => None,
                None => self.lie_to_client(member, item.key),
            };
            promise.into_iter().for_each(|it| item.promises.add(it));
        }
    }

    /// Signs a write for each key that has a current parent.
    pub fn sign(&mut self, call: &mut Call) {
        call.is_signed = true;
        call.items.retain(|item| {
            let Some((parent, _)) =
                item.promises.best(&self.cx).filter(|it| ballot_of(it.0) < call.ballot)
            else {
                return false;
            };
            let discard_time = match item.change {
                Change::Put => None,
                Change::Delete => Some(0),
                Change::PutUntil(time) => Some(time),
                Change::Identity => parent.map_or(Some(0), |it| it.discard_time),
            };
            let batch = &mut self.cx.batches[call.ballot];
            let (bit, parent) = (1 << batch.len(), ballot_of(parent));
            let write = Write { ballot: call.ballot, key: item.key, bit, parent, discard_time };
            batch.push(write);
            self.history[item.key].signed.insert(write);
            self.cx.meter.identity_writes += usize::from(item.change == Change::Identity);
            true
        });
    }

    fn send_accept(&mut self, call: &mut Call, member: Member) {
        let (accepted, from) = match self.replicas.get_mut(member) {
            Some(replica) => {
                (replica.accept(call.ballot, Bitmap::MAX, &self.cx), replica.standing())
            }
            None if self.conduct == Conduct::Silent => return,
            None => (Bitmap::MAX, Standing { member, ..Standing::default() }),
        };
        call.signed_votes.push((from, accepted));
        for write in self.cx.writes(call.ballot, accepted) {
            let item = &mut call.items[write.bit.ilog2() as usize];
            item.votes.add(Answer { from, top: Some(write), state: State::Accepted });
            if !item.is_saved && item.votes.is_decided(Some(write), &self.cx) {
                item.is_saved = true;
                self.saved_writes += usize::from(item.change != Change::Identity);
                self.history[write.key].decided.insert(write);
            }
        }
    }

    /// Gives the batch's signed votes to a replica at which it is still open.
    pub fn forward_votes(&mut self, call: &Call, member: Member) {
        let replica = &mut self.replicas[member];
        if !self.is_away[member] && replica.open().any(|(_, it)| it.ballot == call.ballot) {
            for &(from, accepted) in &call.signed_votes {
                replica.read_vote(from, Receipt { batch: call.ballot, accepted }, &mut self.cx);
            }
        }
    }

    /// Stands for a refusal, after which the writer takes a higher ballot.
    pub fn pass_seals(&mut self) {
        let next = self.replicas.iter().map(|it| it.seal).fold(self.cx.batches.len(), Ballot::max);
        self.cx.batches.resize(next, Vec::new());
    }

    /// Both rounds at once, with no message lost.
    pub fn write(&mut self, changes: impl IntoIterator<Item = (Key, Change)>) -> Call {
        self.pass_seals();
        let mut call = self.begin_call(changes);
        self.broadcast(&mut call, 100);
        self.sign(&mut call);
        self.broadcast(&mut call, 100);
        call
    }

    /// Reaches every liar, and each honest member with this chance.
    pub fn broadcast(&mut self, call: &mut Call, percent: usize) {
        for member in 0..self.cx.members() {
            if self.is_liar(member) || self.random.percent(percent) {
                self.send(call, member);
            }
        }
    }

    pub fn serve_offers(&mut self, member: Member) {
        let keys = Vec::from_iter(std::mem::take(&mut self.replicas[member].offers));
        for batch in keys.chunks(Bitmap::BITS as usize) {
            self.write(batch.iter().map(|&key| (key, Change::Identity)));
        }
    }

    pub fn distinct_keys(&mut self, count: usize) -> BTreeSet<Key> {
        let mut keys = BTreeSet::new();
        while keys.len() < count.min(self.history.len()) {
            keys.insert(self.random.below(self.history.len()));
        }
        keys
    }
}
