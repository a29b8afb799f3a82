//! Counts the rounds and writes of calls that have no rival.

use std::cell::Cell;
use std::pin::pin;

use super::history::Pairs;
use crate::protocol::envelope::Content;
use crate::protocol::status::Id;
use crate::protocol::transaction::{Caller, Request};
use crate::protocol::{Client, Namespace, Outcome};
use crate::sim::Sim;

/// Gives every key this content, and notes when it is answered.
struct Writing<'a>(Option<Content>, &'a Cell<bool>);

impl Caller for Writing<'_> {
    fn run(&self, found: Pairs) -> Pairs {
        found.into_iter().map(|(key, _)| (key, self.0)).collect()
    }

    fn disclose(&self, _: Id) {}

    fn answer(&self, _: Outcome) {
        self.1.set(true);
    }
}

struct Meter<'a> {
    sim: &'a Sim,
    is_answered: Cell<bool>,
}

impl Meter<'_> {
    fn measure<F: Future>(&self, name: &str, call: F) -> F::Output {
        self.sim.accepts.set(0);
        self.is_answered.set(false);
        let (mut call, mut waited) = (pin!(call), 0);
        for rounds in 0..200 {
            if let Some((output, _)) = self.sim.alone_for(0, call.as_mut()) {
                println!(
                    "{waited} rounds to answer, {rounds} in all, {} writes: {name}",
                    self.sim.accepts.get()
                );
                return output;
            }
            waited += u32::from(!self.is_answered.get());
        }
        unreachable!("a call with no rival ends")
    }
}

pub fn print() {
    let (sim, keys) = (&Sim::new(0, None), &[0, 1, 2, 3, 4]);
    let space = Namespace::new(keys.len(), 1_000);
    let meter = Meter { sim, is_answered: Cell::new(false) };
    let writing = |content| Writing(content, &meter.is_answered);
    let paying = writing(Some(Content { value: 1, deadline: None }));
    let client = || Client::new(sim, &space);
    let (payer, other) = (client(), client());
    let transfer = Request { locked: keys, ..Request::default() };
    let with_fee_table = Request { locked: &keys[1..], unlocked: &keys[..1], ..Request::default() };
    meter.measure("a new client's transfer", payer.transact(transfer, &paying));
    meter.measure("another client's get", other.get(0));
    let seen =
        meter.measure("that client's next get", other.get(1)).expect("no key has a deadline");
    meter.measure("its snapshot of fresh keys", other.snapshot(keys));
    meter.measure("its put", other.put(4, None));
    meter.measure("the first client's next transfer", payer.transact(transfer, &paying));
    meter.measure("a put by a client whose copy is too old", other.put(4, None));
    meter.measure(
        "a transfer that locks four keys and reads one",
        payer.transact(with_fee_table, &paying),
    );

    let mut paused = pin!(payer.transact(with_fee_table, &paying));
    sim.alone_for(3, paused.as_mut());
    meter
        .measure("a get while such a transfer is paused", other.get(1))
        .expect("the key that it read is unchanged");
    sim.alone(paused);

    let watching = Request { watches: &[seen], ..transfer };
    meter.measure(
        "a transfer whose watch fails, with its withdrawal",
        payer.transact(watching, &paying),
    );
    meter.measure("a new client's get of an intent from before that", client().get(0));

    let lease = |lifetime| Some(Content { value: 1, deadline: Some(sim.now() + lifetime) });
    sim.alone(payer.put(4, lease(500)));
    let one_key = Request { locked: &keys[4..], ..Request::default() };
    meter.measure(
        "a renewal that begins as a transaction",
        payer.transact(one_key, &writing(lease(700))),
    );
    let renewer = client();
    sim.alone(renewer.transact(one_key, &writing(lease(800))));
    meter.measure(
        "an update that turns out to be a renewal",
        renewer.update(4, &writing(lease(900))),
    );
    meter.measure("a delete of five keys", renewer.transact(transfer, &writing(None)));
    sim.alone(renewer.transact(transfer, &paying));
    space.keys.iter().for_each(|key| key.reclaim(sim, 0));
    let reader = client();
    meter.measure("a snapshot of old intents, by a client with no copies", reader.snapshot(keys));
    meter.measure("that client's next snapshot", reader.snapshot(keys));
}
