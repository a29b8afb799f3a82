//! Runs one pass of a listing, on a thread and sessions of its own, so that long lists don't delay
//! the client's other operations.

use std::io;
use std::time::Duration;

use futures_channel::oneshot;
use quorate_net::Endpoint;
use quorate_protocol::client::Event;
use quorate_protocol::fact::Fact;
use quorate_protocol::listing::{ListError, Listed, Listing, Pass};
use quorate_protocol::map::{Map, SlotSet};
use quorate_protocol::rotation::Decree;
use quorate_protocol::time::{Micros, Now};
use quorate_protocol::wire::{Reply, Request};

use crate::driver::client_event;
use crate::error::Reason;
use crate::keys::Access;

const TICK: Duration = Duration::from_millis(10);

pub(crate) type Outcome = Result<Listed, Reason>;

pub(crate) struct Lister {
    pub(crate) access: Access,
    pub(crate) map: Map,
    /// Offered first, so that no list ends before its replica has closed the old generation.
    pub(crate) rotation: Option<Decree>,
    /// The pass covers this slot, and perhaps later ones of `wanted` in the same group.
    pub(crate) first: usize,
    pub(crate) wanted: SlotSet,
    pub(crate) max_ids: usize,
    pub(crate) timeout: Micros,
}

impl Lister {
    /// Dropping the receiver ends the thread.
    pub(crate) fn spawn(mut self) -> io::Result<oneshot::Receiver<Outcome>> {
        let (sender, receiver) = oneshot::channel();
        std::thread::Builder::new().name("quorate-list".into()).spawn(move || {
            // Only a newer map makes it go round again.
            while !sender.is_canceled() {
                let outcome = self.run(&sender).unwrap_or_else(|error| Some(Err(error.into())));
                if let Some(outcome) = outcome {
                    _ = sender.send(outcome);
                    return;
                }
            }
        })?;
        Ok(receiver)
    }

    /// Returns `None` if the map changed or the caller left.
    fn run(&mut self, caller: &oneshot::Sender<Outcome>) -> io::Result<Option<Outcome>> {
        let map = self.map.clone();
        let group = map.layout.slots[self.first];
        let slots = SlotSet::from_fn(|slot| {
            slot >= self.first && self.wanted.contains(slot) && map.layout.slots[slot] == group
        });
        let pass = Pass { group, slots, max_ids: self.max_ids, timeout: self.timeout };
        let mut listing = Listing::new(Now::read().steady, map.clone(), pass);
        let mut endpoint = Endpoint::new(&self.access.key)?;
        map.layout.members(group).iter().for_each(|id| endpoint.connect(*id, &map.nodes[id]));
        let credential = Some(Box::new(self.access.credential.clone()));
        let hello = Request::Hello { credential, epoch: map.epoch() };
        let offer = self.rotation.clone().map(|decree| Request::Learn(Fact::Rotation(decree)));

        let mut requests = Vec::new();
        while self.map.epoch() == map.epoch() && !caller.is_canceled() {
            if let Some(result) = listing.poll(Now::read().steady, &mut requests) {
                return Ok(Some(result.map_err(|error| match error {
                    ListError::NoQuorum(cause) => Reason::Protocol(cause),
                    ListError::SlotTooLarge(limit) => Reason::SlotTooLarge(limit),
                })));
            }
            requests.drain(..).for_each(|(node, request)| endpoint.send(node, &request));
            endpoint.flush();
            endpoint.poll(Some(TICK), |event| {
                let Some(event) = client_event(event) else { return };
                match &event {
                    Event::Connected(node) => {
                        requests.push((*node, hello.clone()));
                        requests.extend(offer.clone().map(|offer| (*node, offer)));
                    }
                    Event::Reply(node, Reply::Standing(s)) if s.epoch < map.epoch() => {
                        requests.push((*node, Request::Map(map.signed().clone())));
                    }
                    Event::Reply(_, Reply::Map(newer)) => {
                        if let Ok(newer) = self.map.advance(newer.clone()) {
                            self.map = newer;
                        }
                    }
                    _ => {}
                }
                listing.handle(Now::read().steady, event);
            })?;
        }
        Ok(None)
    }
}
