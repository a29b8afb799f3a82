//! Follows the feeds of one group's members, on threads and sessions of its own.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::mpsc::{Receiver, Sender, SyncSender, TryRecvError, TrySendError};
use std::sync::mpsc::{channel, sync_channel};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{Builder, JoinHandle};

use quorate_engine::client;
use quorate_engine::listing::{Ending, Listing, Page, Pass, Witnesses};
use quorate_net::{Endpoint, Event};
use quorate_protocol::crypto::SecretKey;
use quorate_protocol::map::{Map, NodeId};
use quorate_protocol::time::{Micros, Now};
use quorate_protocol::wire::{Reply, Request, RequestId};

use super::TICK;
use super::floor::{Claims, Floor};
use super::views::{Lists, Mentions};
use crate::driver::client_event;
use crate::error::Reason;
use crate::roll::Roll;

/// The id of every request for a hold. A listing's own ids count up from 1.
const HOLD: RequestId = RequestId::MAX;
const NOTES_WAITING: usize = 8;

/// What is known of a group.
pub(super) struct State {
    /// The number of the round that the next five fields speak of.
    pub(super) round: u64,
    /// It may be out of date. Only the lists that [`Feeds::take`] asks for confirm anything.
    pub(super) lists: Lists,
    /// Whether any list that is unfinished may still finish.
    pub(super) has_stragglers: bool,
    /// An honest member has listed this many ids.
    pub(super) listed: u64,
    pub(super) failure: Option<Reason>,
    /// Whether an honest member has refused the round's hold.
    pub(super) is_unheld: bool,
    /// Why a thread has ended.
    pub(super) breakdown: Option<Reason>,
    pub(super) newer_map: Option<Map>,
    /// Whether the lists can't show all that has changed since the floor.
    pub(super) has_gap: bool,
    /// How many ids a member may list in this round, beyond twice what an honest one has. A page
    /// that has more waits, so that a liar can't make every round long.
    pub(super) spare: u64,
}

enum Order {
    /// It asks for a hold of this length, if any.
    Begin {
        round: u64,
        hold: Option<Micros>,
    },
    Take,
    Release,
}

/// What goes to the thread that sorts the ids. Its files can take seconds to merge, and replicas drop
/// a session that is left unread for so long.
enum Note {
    Page(Page),
    /// The round's lists are those so far, and this says which are finished and how.
    End(Lists),
}

/// The lists of a round, and what they have said since those of the last.
pub(super) type Taken = (Lists, Roll<Mentions>);

/// Dropping it ends the hold and the threads.
pub(super) struct Feeds {
    state: Arc<Mutex<State>>,
    orders: Option<Sender<Order>>,
    pub(super) taken: Receiver<Taken>,
    thread: Option<JoinHandle<()>>,
}

fn lock(state: &Mutex<State>) -> MutexGuard<'_, State> {
    state.lock().expect("no thread panics")
}

impl Feeds {
    /// Begins `round`, in which each list begins at its start. `age` counts the lists that begin.
    pub(super) fn spawn(
        key: &SecretKey,
        (map, pass, floor): (Map, Pass, Option<Floor>),
        (round, age): (u64, Arc<AtomicU32>),
        new_roll: impl Fn() -> Roll<Mentions> + Send + 'static,
    ) -> io::Result<Self> {
        let state = Arc::new(Mutex::new(State {
            round,
            lists: Lists { quorum: map.quorum() as u32, ..Lists::default() },
            has_stragglers: true,
            listed: 0,
            failure: None,
            is_unheld: false,
            breakdown: None,
            newer_map: None,
            has_gap: false,
            spare: u64::MAX,
        }));
        let (shared, (sorter, notes), (giver, taken)) =
            (state.clone(), sync_channel(NOTES_WAITING), channel());
        Builder::new().name("quorate-roll".into()).spawn(move || {
            if let Err(error) = sort(&notes, &shared, &age, new_roll, &giver) {
                lock(&shared).breakdown = Some(error.into());
            }
        })?;
        let (endpoint, shared, (orders, inbox)) = (Endpoint::new(key)?, state.clone(), channel());
        let thread = Builder::new().name("quorate-feeds".into()).spawn(move || {
            if let Err(error) = follow(endpoint, (map, pass, floor), &shared, &inbox, &sorter) {
                lock(&shared).breakdown = Some(error.into());
            }
        })?;
        Ok(Self { state, orders: Some(orders), taken, thread: Some(thread) })
    }

    pub(super) fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.state)
    }

    pub(super) fn begin(&self, round: u64, hold: Option<Micros>) {
        self.orders.iter().for_each(|orders| _ = orders.send(Order::Begin { round, hold }));
    }

    /// Has the round's lists sent to [`Feeds::taken`], as soon as 2f+1 are finished.
    pub(super) fn take(&self) {
        self.orders.iter().for_each(|orders| _ = orders.send(Order::Take));
    }

    /// Ends the hold without waiting.
    pub(super) fn release(&self) {
        self.orders.iter().for_each(|orders| _ = orders.send(Order::Release));
    }
}

impl Drop for Feeds {
    fn drop(&mut self) {
        self.orders = None;
        _ = self.thread.take().map(JoinHandle::join);
    }
}

fn sort(
    notes: &Receiver<Note>,
    state: &Mutex<State>,
    age: &AtomicU32,
    new_roll: impl Fn() -> Roll<Mentions>,
    giver: &Sender<Taken>,
) -> io::Result<()> {
    let (mut roll, mut begun): (_, Witnesses) = (new_roll(), 0);
    for note in notes {
        match note {
            Note::Page(Page { member, ids, fingerprints, is_first, .. }) => {
                if is_first {
                    lock(state).lists.begin(member, age.fetch_add(1, Ordering::SeqCst) + 1);
                    begun |= member;
                }
                let age = age.load(Ordering::SeqCst);
                let mentions = fingerprints.into_iter().map(|it| Mentions::one(member, it, age));
                roll.add(ids.into_iter().zip(mentions))?;
            }
            Note::End(ended) => {
                let (age, new_lists) =
                    (age.load(Ordering::SeqCst), std::mem::take(&mut begun).count_ones());
                let Lists { quorum, began_at, .. } = lock(state).lists.clone();
                let lists = Lists { quorum, began_at, age, new_lists, ..ended };
                _ = giver.send((lists, std::mem::replace(&mut roll, new_roll())));
            }
        }
    }
    Ok(())
}

/// Keeps back the page of a member that lists far more than the others. To the listing, it is slow.
#[derive(Default)]
struct Gate(BTreeMap<NodeId, (u64, Option<Reply>)>);

fn length(page: Option<&Reply>) -> u64 {
    if let Some(Reply::Listed { ids, .. }) = page { ids.len() as u64 } else { 0 }
}

impl Gate {
    fn begin_round(&mut self) {
        self.0.values_mut().for_each(|(passed, _)| *passed = 0);
    }

    fn keep(&mut self, node: NodeId, page: Reply) {
        self.0.entry(node).or_default().1 = Some(page);
    }

    fn pass(&mut self, faults: usize, spare: u64) -> impl Iterator<Item = client::Event> {
        let offered = self.0.values().map(|(passed, page)| passed + length(page.as_ref()));
        let mut offered = Vec::from_iter(offered);
        offered.sort_unstable();
        let limit = spare.saturating_add(2 * offered.iter().nth_back(faults).unwrap_or(&0));
        self.0.iter_mut().filter_map(move |(&node, (passed, page))| {
            let page = page.take_if(|page| *passed + length(Some(page)) <= limit)?;
            *passed += length(Some(&page));
            Some(client::Event::Reply(node, page))
        })
    }
}

fn follow(
    mut endpoint: Endpoint,
    (map, pass, floor): (Map, Pass, Option<Floor>),
    state: &Mutex<State>,
    inbox: &Receiver<Order>,
    sorter: &SyncSender<Note>,
) -> io::Result<()> {
    let (timeout, mut round_began, mut claims) = (pass.timeout, 0, Claims::default());
    let mut listing = Listing::new(0, map.clone(), pass).with_fingerprints();
    floor.iter().for_each(|floor| listing.leave_out_below(floor.lowest(listing.slots())));
    listing.members().for_each(|node| endpoint.connect(node, &map.nodes[&node]));
    let (mut connected, mut unheld, mut gate) = (BTreeSet::new(), BTreeSet::new(), Gate::default());
    let (mut requests, mut holds, mut notes) = (Vec::new(), Vec::new(), VecDeque::new());
    let (mut round, mut must_end, mut now) = (lock(state).round, false, 0);
    loop {
        let (began, order) = (Now::read().steady, inbox.try_recv());
        let is_over = matches!(order, Err(TryRecvError::Disconnected));
        let hold = match order {
            Ok(Order::Begin { hold, .. }) => hold,
            Ok(Order::Release) | Err(TryRecvError::Disconnected) => Some(0),
            Ok(Order::Take) | Err(TryRecvError::Empty) => None,
        };
        holds.extend(connected.iter().filter_map(|&node| Some((node, hold?))));
        match order {
            Ok(Order::Begin { round: next, .. }) => {
                (round, round_began) = (next, now);
                listing.go_on(now);
                gate.begin_round();
                unheld.clear();
            }
            Ok(Order::Take) => must_end = true,
            Ok(Order::Release) | Err(_) => {}
        }
        let spare = lock(state).spare;
        for page in gate.pass(map.faults(), spare) {
            let Some(page) = listing.handle_page(now, page) else { continue };
            floor.iter().for_each(|floor| claims.note(&page, (floor, listing.slots())));
            notes.push_back(Note::Page(page));
        }
        // While the sorter is behind, nothing is asked, and the listing's clock stands still.
        let is_behind = !pass_on(&mut notes, sorter);
        if !is_behind {
            let ending = listing.poll(now, &mut requests);
            let (finished, wait) =
                (listing.finished() & !claims.passed, timeout.max(now - round_began));
            let has_gap =
                floor.as_ref().is_some_and(|it| claims.have_gap((&listing, &map), it, (now, wait)));
            if must_end && !has_gap && finished.count_ones() as usize >= map.quorum() {
                must_end = false;
                let (claims, recovered) = (claims.all(), listing.last_recovery());
                notes.push_back(Note::End(Lists {
                    finished,
                    claims,
                    recovered,
                    ..Lists::default()
                }));
                pass_on(&mut notes, sorter);
            }
            let mut state = lock(state);
            (state.round, state.lists.finished, state.failure) = (round, finished, None);
            state.has_stragglers = listing.has_stragglers(now);
            state.is_unheld = unheld.len() > map.faults();
            state.has_gap |= has_gap;
            state.listed = listing.attested();
            match ending {
                Some(Ending::Moved(map)) => state.newer_map = Some(map),
                Some(Ending::Failed(cause)) => state.failure = Some(Reason::Protocol(cause)),
                Some(Ending::Listed(_)) | None => {}
            }
        }
        // A session's first request is the listing's hello.
        if !is_behind || is_over {
            let hold = |(node, time)| (node, Request::Hold { request: HOLD, time });
            requests.extend(holds.drain(..).map(hold));
        }
        requests.drain(..).for_each(|(node, request)| endpoint.send(node, &request));
        endpoint.flush();
        if is_over {
            return Ok(());
        }

        endpoint.poll(Some(TICK), |event| {
            match event {
                Event::Reply(node, page @ Reply::Listed { .. }) => return gate.keep(node, page),
                Event::Reply(node, Reply::Refused { request: HOLD, .. }) => _ = unheld.insert(node),
                Event::Receiving(node) => return listing.receiving(now, node),
                Event::Connected(node) => _ = connected.insert(node),
                Event::Disconnected(node, _) => {
                    connected.remove(&node);
                    holds.retain(|(to, _)| *to != node);
                }
                _ => {}
            }
            _ = client_event(event).and_then(|event| listing.handle_page(now, event));
        })?;
        now += if is_behind { 0 } else { Now::read().steady - began };
    }
}

/// Gives the sorter as many notes as it has room for. Says whether that was all.
fn pass_on(notes: &mut VecDeque<Note>, sorter: &SyncSender<Note>) -> bool {
    while let Some(note) = notes.pop_front() {
        // A sorter that has failed has said why.
        if let Err(TrySendError::Full(note) | TrySendError::Disconnected(note)) =
            sorter.try_send(note)
        {
            notes.push_front(note);
            return false;
        }
    }
    true
}

#[test]
fn a_page_waits_while_it_is_far_longer_than_those_of_the_honest_members() {
    let page = |length| Reply::Listed {
        request: 1,
        ids: vec![quorate_protocol::record::Id([0; _]); length],
        fingerprints: Vec::new(),
        next: quorate_protocol::wire::Cursor::default(),
        more: false,
    };
    let mut gate = Gate::default();
    gate.keep(NodeId(0), page(1000));
    gate.keep(NodeId(1), page(100));
    assert_eq!(gate.pass(1, 10).count(), 1);
    assert_eq!(gate.pass(1, 799).count(), 0);
    assert_eq!(gate.pass(1, 800).count(), 1);
    gate.begin_round();
    gate.keep(NodeId(1), page(1000));
    assert_eq!(gate.pass(1, 10).count(), 0);
    gate.keep(NodeId(2), page(1000));
    assert_eq!(gate.pass(1, 10).count(), 2);
}
