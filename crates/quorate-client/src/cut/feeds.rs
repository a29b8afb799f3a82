//! Follows the feeds of one group's members, on a thread and sessions of its own.

use std::collections::BTreeSet;
use std::io;
use std::sync::mpsc::{Receiver, Sender, TryRecvError, channel};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::JoinHandle;

use quorate_net::{Endpoint, Event};
use quorate_protocol::crypto::SecretKey;
use quorate_protocol::listing::{Ending, Listing, Pass, Witnesses};
use quorate_protocol::map::Map;
use quorate_protocol::rotation::Decree;
use quorate_protocol::time::Now;
use quorate_protocol::wire::{Refusal, Reply, Request, RequestId};

use super::views::Views;
use super::{Copy, TICK};
use crate::driver::client_event;
use crate::error::Reason;

/// The id of every request for a hold. A listing's own ids count up from 1.
const HOLD: RequestId = RequestId::MAX;

/// What is known of a group.
pub(super) struct State {
    pub(super) views: Views<Copy>,
    /// The number of the round that the next four fields speak of.
    pub(super) round: u64,
    /// The members whose lists have reached their ends in answer to requests of that round.
    pub(super) finished: Witnesses,
    /// Whether any other member may still do so.
    pub(super) has_stragglers: bool,
    pub(super) failure: Option<Reason>,
    /// An honest member has listed this many ids.
    pub(super) attested: u64,
    pub(super) newer_map: Option<Map>,
    pub(super) rotation: Option<Decree>,
    /// How many members run a release that has no holds, or say so.
    pub(super) old_members: usize,
}

/// The next round, and whether to ask for a hold with it.
struct Order {
    round: u64,
    is_held: bool,
}

/// Dropping it ends the hold and the thread.
pub(super) struct Feeds {
    state: Arc<Mutex<State>>,
    orders: Option<Sender<Order>>,
    thread: Option<JoinHandle<()>>,
}

fn lock(state: &Mutex<State>) -> MutexGuard<'_, State> {
    state.lock().expect("no thread panics")
}

impl Feeds {
    /// Begins round 0, in which each list begins at its start.
    pub(super) fn spawn(key: SecretKey, map: Map, pass: Pass) -> io::Result<Self> {
        let state = Arc::new(Mutex::new(State {
            views: Views::new(map.quorum()),
            round: 0,
            finished: 0,
            has_stragglers: true,
            failure: None,
            attested: 0,
            newer_map: None,
            rotation: None,
            old_members: 0,
        }));
        let (endpoint, shared, (orders, inbox)) = (Endpoint::new(&key)?, state.clone(), channel());
        let thread = std::thread::Builder::new().name("quorate-feeds".into()).spawn(move || {
            if let Err(error) = follow(endpoint, (map, pass), &shared, &inbox) {
                let mut state = lock(&shared);
                (state.round, state.failure) = (u64::MAX, Some(error.into()));
            }
        })?;
        Ok(Self { state, orders: Some(orders), thread: Some(thread) })
    }

    pub(super) fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.state)
    }

    pub(super) fn begin(&self, round: u64, is_held: bool) {
        self.orders.iter().for_each(|orders| _ = orders.send(Order { round, is_held }));
    }

    /// Ends the hold without waiting.
    pub(super) fn stop(&mut self) {
        self.orders = None;
    }
}

impl Drop for Feeds {
    fn drop(&mut self) {
        self.stop();
        _ = self.thread.take().map(JoinHandle::join);
    }
}

fn follow(
    mut endpoint: Endpoint,
    (map, pass): (Map, Pass),
    state: &Mutex<State>,
    inbox: &Receiver<Order>,
) -> io::Result<()> {
    let mut listing = Listing::new(Now::read().steady, map.clone(), pass).with_fingerprints();
    listing.members().for_each(|node| endpoint.connect(node, &map.nodes[&node]));
    let (mut connected, mut old) = (BTreeSet::new(), BTreeSet::new());
    let (mut requests, mut holds, mut pages, mut round) = (Vec::new(), Vec::new(), Vec::new(), 0);
    loop {
        let (now, order) = (Now::read().steady, inbox.try_recv());
        let is_over = matches!(order, Err(TryRecvError::Disconnected));
        if let Ok(order) = &order {
            round = order.round;
            listing.go_on(now);
        }
        if is_over || order.is_ok_and(|order| order.is_held) {
            holds.extend(connected.iter().map(|&node| (node, !is_over)));
        }
        let ending = listing.poll(now, &mut requests);
        let hold = |(node, is_on)| (node, Request::Hold { request: HOLD, is_on });
        requests.extend(holds.drain(..).map(hold));
        requests.drain(..).for_each(|(node, request)| endpoint.send(node, &request));
        endpoint.flush();
        if is_over {
            return Ok(());
        }

        let mut state = lock(state);
        pages.drain(..).for_each(|page| state.views.add(page));
        (state.round, state.finished, state.failure) = (round, listing.finished(), None);
        (state.has_stragglers, state.attested) = (listing.has_stragglers(), listing.attested());
        (state.rotation, state.old_members) = (listing.rotation().cloned(), old.len());
        match ending {
            Some(Ending::Moved(map)) => state.newer_map = Some(map),
            Some(Ending::Failed(cause)) => state.failure = Some(Reason::Protocol(cause)),
            Some(Ending::Listed(_)) | None => {}
        }
        drop(state);

        endpoint.poll(Some(TICK), |event| {
            match event {
                // Ending a hold that was never begun shows whether the member has holds.
                Event::Connected(node) => {
                    connected.insert(node);
                    old.remove(&node);
                    holds.push((node, false));
                }
                Event::Disconnected(node, _) => {
                    connected.remove(&node);
                    holds.retain(|(to, _)| *to != node);
                }
                Event::Reply(node, Reply::Refused { request: HOLD, why: Refusal::Unsupported }) => {
                    old.insert(node);
                }
                _ => {}
            }
            let now = Now::read().steady;
            pages.extend(client_event(event).and_then(|event| listing.handle_page(now, event)));
        })?;
    }
}
